//! Tracks which receivers are working. Now and then a message asks for an acknowledgement. A
//! receiver that sends none is *doubted*, and its last batch is rerouted.
//!
//! No write waits for this while any of its planes works. It only restores the redundancy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use foldhash::HashMap;

use super::abroad::UPLINK;
use super::mending::{Receiving, Sending};
use super::message::{Batch, Duty, Message, Offer, PLANES, Plane, fits_datagrams, is_bulk, size};
use super::room::{JAMMED, QUEUED, Quickest, RegionKey, Room, Rooms, Ways};
use super::trust::Trust;
use super::uplink::Uplink;
use super::weights::{Weights, divide};
use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::lane::Lane;
use crate::overlay::smooth;
use crate::txn::Fragment;

/// Allowed for an answer beyond the round trip and the link's own unevenness.
const SLACK: Micros = 50 * MILLI;
/// How many asks in a row must go unanswered. Together they also allow for dialling.
const TRIES: u8 = 3;
/// The most unevenness that a link is excused.
const MAX_JITTER: Micros = 300 * MILLI;
/// The round trip assumed until one is measured, unless the peer is known to be near.
const FAR: Micros = 300 * MILLI;
/// A later answer is one to this address's previous process, or has lain with a frozen peer.
const MAX_ROUND_TRIP: Micros = 5 * SECOND;
/// What a jammed link to another region is still given: this many bytes, and as many again in this
/// time. More would only wait in a queue, ahead of the pulls that bring each write just once.
const TRICKLE: (u64, Micros) = (64 << 10, 4 * SECOND);
/// A cut breaks a connection sooner than this. So a link that has neither answered nor broken for so
/// long works one way. No pull can cross it, and it is given everything.
const ONE_WAY: Micros = 6 * SECOND;
/// What was withheld from it goes at this fraction of the uplink, or less if more links share that.
/// The network would drop part of a burst, and no pull could fill the gap.
const RELEASE_SHARES: usize = 8;
/// Such a link is asked to answer at least once in this many bytes, so that a jam shows early.
const ASK_BYTES: usize = 32 << 10;
/// Up to this many regions, a node asks as the first of the next two says, and otherwise as the second.
const FEW_REGIONS: usize = 8;
/// How often it asks where writes depend on one link or its room is in question, and the slack before it
/// takes a detour. Seldom asks let a queue grow unseen, and a detour would add to that.
const WATCHES: [Watch; 2] = [
    Watch { gap: 40 * MILLI, slack: SLACK, spare_gap: 250 * MILLI },
    Watch { gap: 200 * MILLI, slack: 130 * MILLI, spare_gap: SECOND },
];
const REMEMBERED_ASKS: usize = 32;
/// On a thin link, a longer transaction would fill the queue by itself.
const THIN_TXN_BYTES: u32 = 16 << 10;
/// So would an origin of this weight, which is more than Larkspan's whole fleet has.
const THIN_WEIGHT: u64 = 384 << 10;
/// A link is given nothing more for its bulk lane once that is this far behind.
const LONGEST_BACKLOG: Micros = 4 * SECOND;
/// Tells an ask in that lane from others, by a time that is far too long ago.
const BULK_ASK: u32 = 1 << 31;
/// How long a link is distrusted once it works again: at first, and at most.
const DISTRUST: (Micros, Micros) = (4 * SECOND, 256 * SECOND);
/// How long the transport's word for a path counts.
const CLEAR: Micros = 4 * SECOND;
/// Timers fall on this grid, so that many share one wake-up.
const GRID: Micros = 20 * MILLI;

#[derive(Clone, Copy)]
struct Watch {
    gap: Micros,
    slack: Micros,
    /// How often it asks where spare copies go.
    spare_gap: Micros,
}

/// Where a message goes, and whether that is in the sender's own labelled region.
#[derive(Clone, Copy)]
pub struct Target {
    pub addr: Address,
    pub near: bool,
}

/// A batch for another region.
pub struct Cargo {
    pub batch: Batch,
    /// It takes only the room that others leave.
    pub is_heavy: bool,
    /// Its first sender could not get through, which a full link explains as well as a cut does.
    pub is_detour: bool,
}

struct Link<T> {
    near: bool,
    asked: Option<Micros>,
    bytes_since_ask: usize,
    watch: Watch,
    /// When the asks went that are later than the last to be answered. Only far links list them.
    asks: VecDeque<Micros>,
    /// When the latest ask went that has been answered.
    answered_up_to: Micros,
    /// When the ask went that is on its way in the bulk lane.
    bulk_asked: Option<Micros>,
    /// While an answer is awaited: until when, and after how many asks.
    awaited: Option<(Micros, u8)>,
    /// What was sent since the last ask that was answered, and when.
    unconfirmed: VecDeque<(Micros, T)>,
    answered: bool,
    doubted: bool,
    /// It has been given writes since it was doubted, so there seems to be no way round it.
    is_needed: bool,
    offer: Offer,
    tick_millis: u8,
    round_trip: Option<Micros>,
    /// The most that an answer has lately taken beyond `round_trip`.
    jitter: Micros,
    quickest: Quickest,
    /// What the last answer took beyond that.
    last_queue: Micros,
    ways: Ways,
    trust: Trust,
    /// Since when every answer has been late, or has not come.
    late_since: Option<Micros>,
    /// When the first ask since the last answer went.
    unanswered_since: Option<Micros>,
    /// Its peer does not answer pings. Nothing else shows that an idle link has been cut.
    is_missed: bool,
    /// When it will be taken to work one way, unless it answers or breaks.
    one_way_at: Option<Micros>,
    /// Until when the transport vouches that the path is not full.
    clear_until: Micros,
    /// Until when a late answer counts.
    jammed_until: Micros,
    /// When what it was given while jammed will have trickled through.
    trickles_until: Micros,
    sending: Sending,
    receiving: Receiving,
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        Self {
            near: false,
            asked: None,
            bytes_since_ask: 0,
            watch: WATCHES[0],
            asks: VecDeque::new(),
            answered_up_to: 0,
            bulk_asked: None,
            awaited: None,
            unconfirmed: VecDeque::new(),
            answered: false,
            doubted: false,
            is_needed: false,
            offer: Offer::Willing,
            round_trip: None,
            jitter: 0,
            tick_millis: 0,
            quickest: Quickest::default(),
            last_queue: 0,
            ways: Ways::default(),
            trust: Trust::default(),
            late_since: None,
            unanswered_since: None,
            is_missed: false,
            one_way_at: None,
            clear_until: 0,
            jammed_until: 0,
            trickles_until: 0,
            sending: Sending::default(),
            receiving: Receiving::default(),
        }
    }
}

impl<T> Link<T> {
    /// Starts to wait for an answer, and returns until when.
    fn wait(&mut self, now: Micros, tries: u8, rooms: &Rooms) -> Micros {
        let round_trip = self.round_trip.unwrap_or(if self.near { 0 } else { FAR });
        let slack = match tries {
            _ if rooms.any(self.ways, |it| it.is_congested(now)) => JAMMED,
            1 => self.watch.slack,
            _ => SLACK,
        };
        let due = (now + round_trip + self.jitter + slack).next_multiple_of(GRID);
        self.awaited = Some((due, tries));
        due
    }

    fn is_ask_due(&self, now: Micros, duty: &Duty, rooms: &Rooms) -> bool {
        let gap = duty.ask_gap().min(match duty.plane().filter(|_| !self.near) {
            None => Micros::MAX,
            Some(Plane::First) => self.watch.gap,
            Some(_) if rooms.any(self.ways, |it| it.is_in_question(now)) => self.watch.gap,
            Some(_) => self.watch.spare_gap,
        });
        self.bytes_since_ask >= ASK_BYTES || self.asked.is_none_or(|at| now >= at + gap)
    }

    /// Whether an ask has gone unanswered for longer than this link's answers take.
    fn is_overdue(&self) -> bool {
        self.awaited.is_some_and(|(_, tries)| tries > 1)
    }

    /// Whether a batch is worth sending. Repair brings one that is not.
    fn takes(&mut self, now: Micros, duty: &Duty, batch: &Batch) -> bool {
        let grace = if duty.is_spare(batch) { SLACK } else { JAMMED };
        let patience = self.round_trip.unwrap_or(FAR) + grace;
        let is_silent =
            self.is_missed || self.unanswered_since.is_some_and(|since| now > since + patience);
        let is_one_way = self.one_way_at.is_some_and(|at| now >= at);
        if self.near || batch.is_empty() || is_one_way || !is_silent && now >= self.jammed_until {
            return true;
        }
        let (bytes, time) = TRICKLE;
        let has_room = self.trickles_until < now + time;
        if has_room {
            self.trickles_until = self.trickles_until.max(now) + size(batch) as u64 * time / bytes;
        }
        has_room
    }

    fn doubt(&mut self) -> impl Iterator<Item = T> {
        (self.doubted, self.answered, self.awaited) = (true, false, None);
        self.bulk_asked = None;
        self.unconfirmed.drain(..).map(|(_, fallback)| fallback)
    }
}

/// `T` is what the sender wants back if the receiver turns out to have been silent.
pub struct Links<T> {
    /// Nothing depends on its order.
    links: HashMap<Address, Link<T>>,
    timers: BinaryHeap<Reverse<(Micros, Address)>>,
    /// What silent links have not taken, and when the next of it goes after all.
    withheld: BTreeMap<Address, (Micros, VecDeque<(Duty, Batch)>)>,
    pub weights: Weights,
    /// It is lacking while this region's own link to the others counts as thin.
    pub own_link: Trust,
    rooms: Rooms,
    uplinks: [Uplink; PLANES.len()],
    /// How many the fleet has.
    pub regions: usize,
    me: Address,
    /// This node's own.
    pub offer: Offer,
    /// The tick that this node would like.
    pub tick_millis: u8,
    /// Whether this node is in the middle of a long run of pulls over a full link.
    pub is_behind: bool,
    pub out: Vec<(Address, Message)>,
}

/// What some links have not confirmed.
pub struct Unconfirmed<T> {
    /// Their answers are overdue, so it should go another way too.
    pub overdue: Vec<T>,
    /// They are now doubted.
    pub lost: Vec<T>,
}

impl<T: Clone> Links<T> {
    pub fn new(me: Address) -> Self {
        let (links, timers, withheld, weights, rooms, offer, out) = Default::default();
        Self {
            links,
            timers,
            withheld,
            weights,
            own_link: Trust::default(),
            rooms,
            uplinks: Default::default(),
            regions: 1,
            me,
            offer,
            tick_millis: 0,
            is_behind: false,
            out,
        }
    }

    /// The latest offer of a peer, or of this node.
    pub fn offer_of(&self, addr: Address) -> Offer {
        match self.links.get(&addr) {
            _ if addr == self.me => self.offer,
            link => link.map(|link| link.offer).unwrap_or_default(),
        }
    }

    /// The tick that a peer would like, if it answers.
    pub fn tick_millis_of(&self, addr: Address) -> Option<u8> {
        self.links.get(&addr).filter(|link| link.answered).map(|link| link.tick_millis)
    }

    /// Whether no answer of the peer's has been prompt since then.
    pub fn is_late_since(&self, addr: Address, then: Micros) -> bool {
        self.links.get(&addr).and_then(|link| link.late_since).is_some_and(|since| since <= then)
    }

    /// Whether the peer failed to answer, and has not answered since.
    pub fn is_doubted(&self, addr: Address) -> bool {
        self.links.get(&addr).is_some_and(|link| link.doubted)
    }

    /// Whether what is sent to a peer should go another way too: its answer is overdue, or the link has
    /// lately failed.
    pub fn is_shaky(&self, now: Micros, addr: Address) -> bool {
        self.links.get(&addr).is_some_and(|link| link.is_overdue() || link.trust.is_lacking(now))
    }

    /// Whether the link to a peer has failed again and again.
    pub fn flaps(&self, now: Micros, addr: Address) -> bool {
        self.links.get(&addr).is_some_and(|link| link.trust.is_chronic(now, DISTRUST))
    }

    /// Whether the link to a peer has no room for other regions' work.
    pub fn is_thin(&self, now: Micros, addr: Address) -> bool {
        self.links.get(&addr).is_some_and(|link| self.rooms.any(link.ways, |it| it.is_thin(now)))
    }

    /// What the ways to these regions show of the link that they share.
    pub fn uplink(
        &mut self,
        now: Micros,
        plane: Plane,
        regions: impl ExactSizeIterator<Item = RegionKey>,
    ) -> &Uplink {
        let uplink = &mut self.uplinks[plane as usize];
        uplink.review(now, (&self.rooms, plane), self.own_link.is_lacking(now), regions);
        uplink
    }

    pub fn has_many_regions(&self) -> bool {
        self.regions > FEW_REGIONS
    }

    pub fn hands_over(&self, now: Micros) -> bool {
        self.uplinks.iter().any(|it| it.hands_over(now))
    }

    pub fn room(&self, region: RegionKey, plane: Plane) -> Option<&Room> {
        self.rooms.get(region, plane)
    }

    /// The doubted peers, in no order, and whether writes go to each over a link that works one way.
    pub fn unanswered(&self, now: Micros) -> impl Iterator<Item = (Address, bool)> {
        self.links.iter().filter(|(_, link)| link.doubted).map(move |(addr, link)| {
            (*addr, link.is_needed && link.one_way_at.is_some_and(|at| now >= at))
        })
    }

    /// Whether a node is neither doubted nor declining.
    pub fn is_available(&self, addr: Address) -> bool {
        match self.links.get(&addr) {
            _ if addr == self.me => self.offer != Offer::Declining,
            link => link.is_none_or(|link| !link.doubted && link.offer != Offer::Declining),
        }
    }

    /// The round trip to a peer that has answered since it was last doubted.
    pub fn proven(&self, addr: Address) -> Option<Micros> {
        let link = self.links.get(&addr).filter(|link| link.answered)?;
        Some(link.round_trip.unwrap_or(FAR))
    }

    /// The longest that such a peer has lately taken to answer, or is taking now.
    pub fn worst_round_trip(&self, now: Micros, addr: Address) -> Option<Micros> {
        let (usual, link) = (self.proven(addr)?, self.links.get(&addr)?);
        Some((usual + link.jitter).max(link.unanswered_since.map_or(0, |since| now - since)))
    }

    /// Sends what the link has room for of a batch for another region.
    pub fn send_abroad(
        &mut self,
        now: Micros,
        (region, addr, duty): (RegionKey, Address, Duty),
        Cargo { batch, is_heavy, is_detour }: Cargo,
        mut fallback: Option<T>,
    ) {
        let watch = WATCHES[usize::from(self.has_many_regions())];
        let (to, link) = (Target { addr, near: false }, self.links.entry(addr).or_default());
        let (is_spare, plane) = (duty.is_spare(&batch), duty.plane().unwrap_or(Plane::First));
        let weight = |fragment: &_| self.weights.of(now, plane, fragment);
        let room = self.rooms.get_mut(region, plane);
        room.lift_lapsed_limit(now);
        link.watch = watch;
        (link.ways.region, link.ways.planes[plane as usize]) = (region, true);
        let parts = if is_spare && !room.takes_spare(now) {
            [None, None]
        } else if room.is_thin(now) {
            let [pushed, _] = divide(&batch, |it| weight(it) > room.limit());
            let yields = |it: &Fragment| it.total > THIN_TXN_BYTES || weight(it) > THIN_WEIGHT;
            pushed.map_or([None, None], |pushed| divide(&pushed, |it| is_heavy || yields(it)))
        } else if is_heavy {
            [None, Some(batch)]
        } else {
            [Some(batch), None]
        };
        let is_expendable = is_spare || is_detour && !room.is_clear(now);
        let [light, heavy] = parts;
        let heavy = heavy.filter(|_| !is_spare);
        let asks_apart = light.is_none() && heavy.is_none() || is_spare && room.is_in_question(now);
        if asks_apart && link.is_ask_due(now, &duty, &self.rooms) {
            self.probe(now, to);
        }
        if let Some(batch) = light {
            let lane = if is_expendable { Lane::Spare } else { Lane::Datagram };
            self.send_on(now, (to, Some(lane)), duty.clone(), batch, fallback.take());
        }
        if let Some(batch) = heavy {
            self.send_on(now, (to, Some(Lane::Bulk)), duty, batch, fallback);
        }
    }

    pub fn send(&mut self, now: Micros, to: Target, duty: Duty, batch: Batch, fallback: Option<T>) {
        self.send_on(now, (to, is_bulk(&batch).then_some(Lane::Bulk)), duty, batch, fallback);
    }

    fn send_on(
        &mut self,
        now: Micros,
        (to, lane): (Target, Option<Lane>),
        duty: Duty,
        batch: Batch,
        fallback: Option<T>,
    ) {
        let link = self.links.entry(to.addr).or_default();
        link.near = to.near;
        link.is_needed |= link.doubted && !batch.is_empty();
        if !link.takes(now, &duty, &batch) {
            let asks = link.is_ask_due(now, &duty, &self.rooms);
            if let Some(at) = link.one_way_at {
                let (_, work) = self.withheld.entry(to.addr).or_insert((at, VecDeque::new()));
                work.push_back((duty, batch));
            }
            if asks {
                self.probe(now, to);
            }
            return;
        }
        if lane == Some(Lane::Bulk) {
            // It may wait long in its lane, so its own ask shows only how far behind that is.
            let is_new = !to.near && link.bulk_asked.is_none();
            let ask = is_new.then(|| *link.bulk_asked.insert(now) as u32 ^ BULK_ASK);
            self.out
                .push((to.addr, Message::Work { ask, number: 0, duty, batch, lane, full: vec![] }));
            return self.send(now, to, Duty::Probe, Batch::default(), fallback);
        }
        link.bytes_since_ask += if to.near { 0 } else { size(&batch) };
        let asks = link.is_ask_due(now, &duty, &self.rooms);
        if asks {
            (link.asked, link.bytes_since_ask) = (Some(now), 0);
            link.unanswered_since.get_or_insert(now);
            link.one_way_at.get_or_insert(now + ONE_WAY);
            link.asks.extend((!to.near && link.asks.len() < REMEMBERED_ASKS).then_some(now));
        }
        if !link.doubted {
            link.unconfirmed.extend(fallback.map(|fallback| (now, fallback)));
            if asks && link.awaited.is_none() {
                self.timers.push(Reverse((link.wait(now, 1, &self.rooms), to.addr)));
            }
        }
        let mut number = 0;
        if !matches!(duty, Duty::Probe) && fits_datagrams(&duty, &batch) {
            number = link.sending.keep(now, duty.clone(), batch.clone());
            self.rooms.each(link.ways, Room::on_sent);
        }
        let ask = asks.then_some(now as u32);
        // The transport drops a spare copy at a queue, and would so drop the ask that shows that queue.
        let lane = if asks && lane == Some(Lane::Spare) { Some(Lane::Datagram) } else { lane };
        let first =
            (asks && link.ways.planes[0]).then(|| self.rooms.get(link.ways.region, Plane::First));
        let full = Vec::from_iter(
            first
                .flatten()
                .filter(|it| it.is_full(now))
                .map(|it| (String::new(), it.is_overloaded())),
        );
        self.out.push((to.addr, Message::Work { ask, number, duty, batch, lane, full }));
    }

    /// Asks a peer for what its numbered batch shows to be missing.
    pub fn on_numbered(&mut self, from: Address, number: u16) {
        let missing = self.links.entry(from).or_default().receiving.on_batch(number);
        self.out.extend((!missing.is_empty()).then_some((from, Message::Missing(missing))));
    }

    pub fn on_missing(&mut self, now: Micros, from: Address, numbers: &[u16]) {
        let Some(link) = self.links.get_mut(&from) else { return };
        let news = numbers.iter().filter(|it| link.sending.is_news(**it)).count();
        // The batch after the last that is missing has just made a round trip.
        let shown_by = numbers.last().filter(|it| link.sending.is_news(**it));
        let sent = shown_by.and_then(|it| link.sending.sent_at(it.wrapping_add(1)));
        let sent = sent.filter(|at| *at >= link.answered_up_to);
        if now >= link.clear_until {
            self.rooms.each(link.ways, |room| room.on_missed(now, news, sent.map(|at| now - at)));
        }
        for &number in numbers {
            // What a full link has dropped, it would drop again.
            if let Some((duty, batch)) =
                link.sending.recall(now, number, link.round_trip.unwrap_or(0))
                && !self.rooms.any(link.ways, |it| it.is_congested(now))
            {
                let lane = (!link.near && duty.is_spare(&batch)).then_some(Lane::Spare);
                self.out.push((
                    from,
                    Message::Work { ask: None, number, duty, batch, lane, full: vec![] },
                ));
            }
        }
    }

    pub fn probe(&mut self, now: Micros, to: Target) {
        self.send(now, to, Duty::Probe, Batch::default(), None);
    }

    pub fn answer(&mut self, to: Address, ask: u32) {
        let Self { offer, tick_millis, is_behind, .. } = *self;
        self.out.push((to, Message::Answer { ask, offer, tick_millis, is_behind }));
    }

    pub fn on_answer(
        &mut self,
        now: Micros,
        from: Address,
        ask: u32,
        (offer, tick_millis, is_behind): (Offer, u8, bool),
    ) {
        self.leave_to_repair(from);
        let sample = Micros::from((now as u32).wrapping_sub(ask));
        let Some(link) = self.links.get_mut(&from) else { return };
        if link.bulk_asked.take_if(|at| *at as u32 ^ BULK_ASK == ask).is_some()
            || sample > MAX_ROUND_TRIP
        {
            return;
        }
        if link.bulk_asked.take_if(|at| now >= *at + LONGEST_BACKLOG).is_some() {
            self.rooms.each(link.ways, |it| it.on_backlog(now));
        }
        let asked_at = now.saturating_sub(sample);
        // A queue keeps the order. An answer that was overtaken has been lost, and sent again.
        if !link.near && link.answered && asked_at < link.answered_up_to {
            return;
        }
        link.answered_up_to = asked_at;
        // What a full link does not drop, it delays. Inside a region, a route is never much longer.
        if link.near || self.rooms.any(link.ways, |it| it.overflows(now)) {
            link.quickest.0.prove_queue();
        }
        let (extra, is_path_clear) = (link.quickest.0.add(now, sample), now < link.clear_until);
        let queue = if is_path_clear { 0 } else { extra };
        let is_late = queue > QUEUED;
        // A peer that only stood still answers the earliest asks first, and a full link loses asks too.
        let lost_asks = link.asks.iter().take_while(|at| **at < asked_at).count();
        let was_out = link.doubted
            || link.awaited.is_some_and(|(_, tries)| tries >= TRIES)
            || link.is_overdue() && lost_asks > 1 && !is_late;
        let has_lost_asks = link.unanswered_since.is_some_and(|it| asked_at > it + 2 * SLACK);
        let silent_since = link.unanswered_since.unwrap_or(now);
        let is_full = self
            .rooms
            .any(link.ways, |it| it.is_full(now) || is_late && it.has_news_since(silent_since));
        let relapses = link.trust.is_chronic(now, DISTRUST) && !is_late;
        if was_out && has_lost_asks && !link.near && (!is_full || relapses) {
            link.trust.lose(now, DISTRUST);
            self.rooms.each(link.ways, |room| room.on_return(now));
        }
        self.rooms.each(link.ways, |room| {
            room.on_answer(now, sample, is_path_clear);
            room.on_progress(now, is_behind);
        });
        (link.answered, link.doubted, link.awaited, link.offer) = (true, false, None, offer);
        link.tick_millis = tick_millis;
        link.late_since = link.late_since.or(Some(now)).filter(|_| is_late);
        (link.unanswered_since, link.is_missed, link.is_needed) = (None, false, false);
        // One late answer may be to an ask that was lost, and sent again.
        if std::mem::replace(&mut link.last_queue, queue).min(queue) > JAMMED {
            link.jammed_until = now + queue.min(SECOND);
        }
        while link.unconfirmed.pop_front_if(|(sent, _)| *sent + sample <= now).is_some() {}
        let round_trip = smooth(link.round_trip, sample);
        link.jitter = (link.jitter - link.jitter / 16).max(sample - round_trip).min(MAX_JITTER);
        link.round_trip = Some(round_trip);
        while link.asks.pop_front_if(|at| *at <= asked_at).is_some() {}
        if let Some(&next) = link.asks.front() {
            link.unanswered_since = Some(next);
            self.timers.push(Reverse((link.wait(next, 1, &self.rooms), from)));
        }
        self.drop_idle_timers();
    }

    /// Takes a link for silent until its peer answers an ask or a ping.
    pub fn miss(&mut self, addr: Address) {
        self.links.entry(addr).or_default().is_missed = true;
    }

    pub fn set_clear(&mut self, now: Micros, addr: Address, is_clear: bool) {
        let until = if is_clear { now + CLEAR } else { 0 };
        self.links.entry(addr).and_modify(|link| link.clear_until = until);
    }

    pub fn on_pong(&mut self, from: Address) {
        self.links.entry(from).and_modify(|link| link.is_missed = false);
    }

    /// The link has answered or broken, so it does not work one way.
    fn leave_to_repair(&mut self, addr: Address) {
        self.links.entry(addr).and_modify(|link| link.one_way_at = None);
        self.withheld.remove(&addr);
    }

    /// Doubts a peer whose connection has broken, and returns what it has not confirmed.
    pub fn doubt(&mut self, addr: Address) -> Vec<T> {
        self.leave_to_repair(addr);
        self.links.entry(addr).or_default().doubt().collect()
    }

    pub fn retain(&mut self, keep: impl Fn(Address) -> bool) {
        self.links.retain(|addr, _| keep(*addr));
        self.withheld.retain(|addr, _| keep(*addr));
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.withheld.values().map(|it| it.0).chain(self.timers.peek().map(|next| next.0.0)).min()
    }

    /// Gives each link that works one way the next of what was withheld from it.
    fn release(&mut self, now: Micros) {
        let shares = self.withheld.len().max(RELEASE_SHARES) as u64;
        let due: Vec<_> = self.withheld.extract_if(.., |_, (at, _)| *at <= now).collect();
        for (addr, (_, mut work)) in due {
            let mut next = now;
            while next < now + GRID
                && let Some((duty, batch)) = work.pop_front()
            {
                next += size(&batch) as u64 * shares / UPLINK;
                self.send(now, Target { addr, near: false }, duty, batch, None);
            }
            self.withheld.extend((!work.is_empty()).then_some((addr, (next, work))));
        }
    }

    /// Asks again those who are late.
    pub fn tick(&mut self, now: Micros) -> Unconfirmed<T> {
        self.release(now);
        let (mut overdue, mut lost) = (Vec::new(), Vec::new());
        while let Some(&Reverse((due, addr))) = self.timers.peek().filter(|next| next.0.0 <= now) {
            self.timers.pop();
            let Some(link) = self.links.get_mut(&addr) else { continue };
            match link.awaited.filter(|awaited| awaited.0 == due) {
                None => {}
                // Another entry lies behind the same full link, and what went to it would cross twice.
                Some((_, TRIES..)) if !self.rooms.any(link.ways, |it| it.overflows(now)) => {
                    lost.extend(link.doubt());
                }
                Some((_, tries)) => {
                    link.late_since.get_or_insert(now);
                    if tries == 1 && !link.near {
                        overdue.extend(link.unconfirmed.iter().map(|it| it.1.clone()));
                    }
                    self.timers
                        .push(Reverse((link.wait(now, TRIES.min(tries + 1), &self.rooms), addr)));
                    let near = link.near;
                    self.probe(now, Target { addr, near });
                }
            }
        }
        self.drop_idle_timers();
        Unconfirmed { overdue, lost }
    }

    /// Spares the node a wake-up for an answer that has come.
    fn drop_idle_timers(&mut self) {
        while let Some(&Reverse((due, addr))) = self.timers.peek()
            && self.links.get(&addr).and_then(|link| link.awaited).is_none_or(|it| it.0 != due)
        {
            self.timers.pop();
        }
    }
}
