//! Failure detection: which peers are alive, how far away they are, and which are this node's
//! neighbours.
//!
//! All nodes order the members in the same ring. Each probes its successor in its region, and its
//! successor in the whole fleet. It skips over successors that do not answer but keeps probing
//! them, which is how a partition heals. Now and then it also probes a random peer, so that any
//! link between two halves of the fleet is found. The cost does not grow with the fleet.

use std::collections::{BTreeMap, BTreeSet};

use super::clocks::Clocks;
use super::directory::Directory;
use super::far_links::FarLinks;
use super::rumours::Rumours;
use super::{Conduct, Message, Outbox, Peer, Ping, Pong, Setting, smooth};
use crate::ids::{Address, MILLI, Micros, SECOND};

const ROUND: Micros = SECOND;
/// The pace of a node that has just started and found nobody yet.
const EAGER_ROUND: Micros = 250 * MILLI;
/// Silence after a ping that counts as failure. It covers dialling across the world, with a loss.
const PATIENCE: Micros = 2500 * MILLI;
/// After this much of that silence, pushes are likelier to wait in a queue than to arrive.
const OVERDUE: Micros = 1500 * MILLI;
/// How long an answer, or being chosen as a neighbour, counts.
const MEMORY: Micros = 4 * SECOND;
/// Up to this many peers, a node probes them all.
const SMALL_FLEET: usize = 12;
const RETRIES_A_ROUND: usize = 4;
const VISIT_GAP: Micros = 20 * SECOND;
const TROUBLED_VISIT_GAP: Micros = 3 * SECOND;
/// Limits the argument with a peer that the others can reach.
const ACCUSATION_GAP: Micros = 30 * SECOND;
/// The questions that check an accusation would keep a full link full. So a peer behind one is left to its
/// own region for this long.
pub const EXCUSE: Micros = 10 * SECOND;

/// For so long after two nodes knew the same rumours, they swap only those that have changed since.
const AGREEMENT: Micros = 20 * SECOND;

/// Most starts take less, and so the fleet hears nothing of them.
const BRIEF_WAIT: Micros = SECOND;

/// What this node has seen of one peer for itself.
#[derive(Default)]
struct Contact {
    pinged: Option<Micros>,
    /// The first ping since the last answer.
    waiting_since: Option<Micros>,
    answered: Option<Micros>,
    failed: Option<Micros>,
    accused: Option<Micros>,
    /// It has been pinged as a neighbour or on a visit.
    was_chosen: bool,
    chose_me: Option<Micros>,
    round_trip: Option<Micros>,
    /// When it last knew the same rumours as this node.
    agreed: Option<Micros>,
    has_thin_link: bool,
}

impl Contact {
    fn is_confirmed(&self, now: Micros) -> bool {
        self.failed.is_none() && within(self.answered, MEMORY, now)
    }

    fn silent_since(&self) -> Option<Micros> {
        self.waiting_since.or(self.failed)
    }
}

fn within(moment: Option<Micros>, span: Micros, now: Micros) -> bool {
    moment.is_some_and(|moment| now < moment + span)
}

pub struct Members {
    has_roster: bool,
    pub directory: Directory,
    pub clocks: Clocks,
    pub far_links: FarLinks,
    seeds: Vec<Address>,
    contacts: BTreeMap<Address, Contact>,
    chosen: BTreeSet<Address>,
    rumours: Rumours,
    /// Where the members are that the voters have found dead, if they have lately said.
    pub condemned: Option<BTreeSet<Address>>,
    /// When the link from each region was last said to be full.
    full_links: BTreeMap<String, Micros>,
    /// The peer being visited, and since when.
    visit: (Option<Address>, Micros),
    /// Since when some peer has answered, without a break.
    connected: Option<Micros>,
    /// Since when this node has not spoken for a member.
    voiceless: Option<Micros>,
    /// Earlier releases say nothing of that, and their counts of rumours may seem to.
    all_declare: bool,
    started: Micros,
    now: Micros,
    next_round: Micros,
    rng: fastrand::Rng,
}

impl Members {
    pub fn new(me: Address, region: &str, rng: fastrand::Rng, now: Micros) -> Self {
        Self {
            has_roster: false,
            directory: Directory::new(me, region),
            clocks: Clocks::default(),
            far_links: FarLinks::default(),
            seeds: Vec::new(),
            contacts: BTreeMap::new(),
            chosen: BTreeSet::new(),
            rumours: Rumours::default(),
            condemned: None,
            full_links: BTreeMap::new(),
            visit: (None, now),
            connected: None,
            voiceless: None,
            all_declare: false,
            started: now,
            now,
            next_round: now,
            rng,
        }
    }

    pub fn set_seeds(&mut self, mut seeds: Vec<Address>) {
        seeds.retain(|seed| *seed != self.directory.me());
        self.seeds = seeds;
        self.hurry();
    }

    pub fn set_roster(&mut self, roster: Vec<(Address, String)>) {
        self.has_roster = !roster.is_empty();
        self.directory.set_roster(roster);
        if self.has_roster {
            self.clocks.keep_only(self.now, |peer| self.directory.is_member(peer));
        }
        self.rumours.forget_departed(&self.directory);
        self.hurry();
    }

    pub fn set_voice(&mut self, now: Micros, has_voice: bool, all_declare: bool) {
        self.all_declare = all_declare;
        if has_voice != self.voiceless.is_none() {
            (self.now, self.voiceless) = (now, (!has_voice).then_some(now));
            self.declare();
        }
    }

    fn declare(&mut self) {
        let me = self.directory.me();
        let is_doubted = self.rumours.is_down(me) || self.rumours.is_waiting(me);
        // Peers keep no count for a stranger's address.
        let has_count = is_doubted || self.directory.is_member(me) || !self.has_roster;
        let is_waiting = self.voiceless.is_some()
            && (is_doubted || has_count && !within(self.voiceless, BRIEF_WAIT, self.now));
        self.rumours.declare(self.now, me, is_waiting);
    }

    pub fn deadline(&self) -> Micros {
        self.next_round
    }

    /// A frame shows only that the peer can send, so a failed one is asked to answer.
    pub fn heard(&mut self, now: Micros, from: Address, out: &mut Outbox) {
        self.now = now;
        let doubted = |c: &Contact| c.failed.is_some() && !within(c.pinged, EAGER_ROUND, now);
        if self.contacts.get(&from).is_some_and(doubted) {
            self.ping(from, out);
        }
    }

    pub fn fail(&mut self, now: Micros, addr: Address) {
        self.now = now;
        self.contacts.entry(addr).or_default().failed.get_or_insert(now);
        if self.chosen.contains(&addr) {
            self.hurry();
        }
    }

    pub fn probe(&mut self, now: Micros, addr: Address, out: &mut Outbox) -> bool {
        self.now = now;
        let may_answer = addr != self.directory.me() && !self.has_failed(addr);
        if may_answer {
            self.ping(addr, out);
        }
        may_answer
    }

    pub fn on_full_link(&mut self, now: Micros, region: &str) {
        self.full_links.insert(region.to_owned(), now);
    }

    pub fn is_link_full(&self, region: &str) -> bool {
        within(self.full_links.get(region).copied(), EXCUSE, self.now)
    }

    pub fn denials(&self, addr: Address) -> u32 {
        self.rumours.denials(addr)
    }

    pub fn on_ping(
        &mut self,
        (wall, has_thin_link): (Micros, bool),
        from: Address,
        ping: Ping,
        out: &mut Outbox,
    ) {
        let now = self.now;
        self.directory.welcome(now, from, &ping.region);
        if ping.chosen {
            let contact = self.contacts.entry(from).or_default();
            contact.chose_me = Some(now);
            if !within(contact.pinged, 2 * ROUND, now) {
                self.ping(from, out);
            }
        }
        let pong = Pong {
            sent: ping.sent,
            clock: self.clocks.reading(now, wall),
            region: self.directory.region().to_string(),
            rumours: self.rumours.digest(),
            peers: if ping.wants_peers { self.introductions(&ping.region) } else { Vec::new() },
            setting: Setting { has_thin_link, machine: self.clocks.machine },
        };
        out.push((from, Message::Pong(pong)));
    }

    pub fn on_pong(&mut self, from: Address, pong: Pong, out: &mut Outbox) {
        let now = self.now;
        // An answer to this address's previous process may carry any time.
        if !(self.started..=now).contains(&pong.sent) {
            return;
        }
        let sample = now - pong.sent;
        // Each member's clock counts once. A node that knows of none goes by whoever answers.
        if self.directory.is_member(from) || !self.has_roster {
            self.clocks.read_peer(now, from, pong.clock, sample);
            self.clocks.note_machine(from, pong.setting.machine);
        }
        if self.is_far(from) && self.far_links.on_answer(pong.sent, now) {
            // Their silence was this node's own fault.
            let (directory, home) = (&self.directory, Some(self.directory.region()));
            self.contacts.retain(|addr, _| *addr == from || directory.region_of(*addr) == home);
        }
        let contact = self.contacts.entry(from).or_default();
        let (agrees, agreed) = (pong.rumours == self.rumours.digest(), contact.agreed);
        contact.agreed = if agrees { Some(pong.sent) } else { agreed };
        contact.round_trip = Some(smooth(contact.round_trip, sample));
        (contact.answered, contact.has_thin_link) = (Some(now), pong.setting.has_thin_link);
        (contact.waiting_since, contact.accused) = (None, None);
        let mut news = contact.failed.take().is_some() || self.connected.is_none();
        self.connected.get_or_insert(now);
        news |= self.directory.welcome(now, from, &pong.region);
        for (addr, region) in &pong.peers {
            news |= self.directory.welcome(now, *addr, region);
        }
        if news {
            self.hurry();
        }
        // A node without a roster keeps only its own count, and so never agrees.
        let is_needless = !self.has_roster && now >= self.started + MEMORY && self.rng.u8(..8) > 0;
        if !agrees && !is_needless && self.chosen.contains(&from) {
            let since = agreed.filter(|at| now < at + AGREEMENT);
            let counts = self.rumours.beyond(&[], since.unwrap_or(0));
            // The message takes a while, and the peer counts back from its arrival.
            let within = since.map(|at| now - at + ROUND);
            out.push((from, Message::Rumours { counts, answer: true, within }));
        }
    }

    /// Merges a peer's rumours, and returns those that it lacks.
    pub fn on_rumours(
        &mut self,
        counts: &[(Address, u32)],
        within: Option<Micros>,
    ) -> Vec<(Address, u32)> {
        self.rumours.merge(self.now, &self.directory, counts);
        self.declare();
        self.rumours.beyond(counts, within.map_or(0, |it| self.now.saturating_sub(it)))
    }

    pub fn tick(&mut self, now: Micros, out: &mut Outbox) {
        self.now = now;
        if now < self.next_round {
            return;
        }
        self.directory.expire_guests(now);
        self.declare();
        self.judge(now - self.next_round);
        self.check_far_links(out);
        let mut retries = self.choose();
        let contacts = &self.contacts;
        retries.sort_by_key(|addr| contacts.get(addr).and_then(|contact| contact.pinged));
        retries.dedup();
        self.forget_all_but(&retries);
        let eager = self.connected.is_none() && now < self.started + 10 * SECOND;
        let round = if eager { EAGER_ROUND } else { ROUND };
        let due: Vec<_> = self.chosen.iter().chain(retries.iter().take(RETRIES_A_ROUND)).collect();
        for addr in due.into_iter().copied().collect::<Vec<_>>() {
            if !within(self.contacts.get(&addr).and_then(|c| c.pinged), round / 2, now) {
                self.ping(addr, out);
            }
        }
        self.next_round = now + round - self.rng.u64(..round / 8);
    }

    pub fn is_alive(&self, addr: Address) -> bool {
        match self.contacts.get(&addr) {
            _ if addr == self.directory.me() => true,
            Some(contact) if contact.failed.is_some() => false,
            Some(contact) if contact.is_confirmed(self.now) => true,
            _ => {
                self.connected.is_some()
                    && !self.is_small()
                    && self.directory.is_member(addr)
                    && !self.is_said_to_be_down(addr)
                    && !(self.far_links.is_cut_off() && self.is_far(addr))
            }
        }
    }

    pub fn conduct(&self, addr: Address) -> Conduct {
        match self.is_alive(addr) {
            false => Conduct::Silent,
            true if self.all_declare && self.rumours.is_waiting(addr) => Conduct::Waiting,
            true => Conduct::Serving,
        }
    }

    pub fn has_answered(&self, addr: Address) -> bool {
        self.contacts.get(&addr).is_some_and(|contact| contact.is_confirmed(self.now))
    }

    pub fn has_thin_link(&self, addr: Address) -> bool {
        self.contacts.get(&addr).is_some_and(|contact| contact.has_thin_link)
    }

    pub fn is_small(&self) -> bool {
        self.directory.peer_count() <= SMALL_FLEET
    }

    /// A side that was cut off returns with rumours about everyone. So one about a far peer needs the voters' word.
    fn is_said_to_be_down(&self, addr: Address) -> bool {
        self.rumours.is_down(addr)
            && (self.condemned.as_ref().is_none_or(|it| it.contains(&addr)) || !self.is_far(addr))
    }

    /// Whether it is a member in another region.
    fn is_far(&self, addr: Address) -> bool {
        self.directory.is_member(addr)
            && self.directory.region_of(addr) != Some(self.directory.region())
    }

    fn has_failed(&self, addr: Address) -> bool {
        self.contacts.get(&addr).is_some_and(|contact| contact.failed.is_some())
    }

    /// The members that have left a ping unanswered for long.
    pub fn silent(&self) -> impl Iterator<Item = Address> {
        let is_overdue = |since| self.now >= since + OVERDUE;
        let silent =
            self.contacts.iter().filter(move |it| it.1.waiting_since.is_some_and(is_overdue));
        silent.map(|(addr, _)| *addr).filter(|addr| self.directory.is_member(*addr))
    }

    pub fn peers(&self) -> Vec<Peer> {
        let peer = |(addr, region): (Address, &std::sync::Arc<str>)| Peer {
            addr,
            region: region.to_string(),
            alive: self.is_alive(addr),
            round_trip: self.contacts.get(&addr).and_then(|contact| contact.round_trip),
        };
        self.directory.peers().map(peer).collect()
    }

    pub fn nearest(&self) -> Vec<Address> {
        let mut distances = BTreeMap::from([(self.directory.region(), 0)]);
        for (addr, contact) in &self.contacts {
            if let (Some(region), Some(rtt)) = (self.directory.region_of(*addr), contact.round_trip)
            {
                distances.entry(region).and_modify(|least| *least = rtt.min(*least)).or_insert(rtt);
            }
        }
        let mut peers: Vec<_> = self.directory.peers().filter(|p| self.is_alive(p.0)).collect();
        peers.sort_by_cached_key(|(addr, region)| {
            let own = self.contacts.get(addr).and_then(|contact| contact.round_trip);
            (distances.get(region).copied().unwrap_or(Micros::MAX), own.unwrap_or(Micros::MAX))
        });
        peers.into_iter().map(|(addr, _)| addr).collect()
    }

    pub fn neighbours(&self) -> Vec<Address> {
        let linked = |(addr, contact): &(&Address, &Contact)| {
            contact.is_confirmed(self.now)
                && (self.chosen.contains(addr) || within(contact.chose_me, MEMORY, self.now))
        };
        self.contacts.iter().filter(linked).map(|(addr, _)| *addr).collect()
    }

    /// Brings the next round forward, though not so far that a stream of news makes a busy loop.
    fn hurry(&mut self) {
        self.next_round = self.next_round.min(self.now + 50 * MILLI);
    }

    fn ping(&mut self, to: Address, out: &mut Outbox) {
        let contact = self.contacts.entry(to).or_default();
        contact.pinged = Some(self.now);
        contact.waiting_since.get_or_insert(self.now);
        contact.was_chosen |= self.chosen.contains(&to);
        let ping = Ping {
            sent: self.now,
            region: self.directory.region().to_string(),
            chosen: self.chosen.contains(&to),
            wants_peers: self.connected.is_none() || !self.directory.is_listed(),
        };
        out.push((to, Message::Ping(ping)));
    }

    /// Fails the peers that have kept silent, and tells the fleet. `late` is how long this node
    /// itself stood still, which is not held against them.
    fn judge(&mut self, late: Micros) {
        let now = self.now;
        for contact in self.contacts.values_mut() {
            contact.waiting_since = contact.waiting_since.map(|since| now.min(since + late));
            if contact.waiting_since.is_some_and(|since| now >= since + PATIENCE) {
                contact.failed.get_or_insert(now);
            }
        }
        if !self.contacts.values().any(|contact| contact.is_confirmed(now)) {
            self.connected = None;
        }
        // A node that was cut off itself has learned nothing about the others.
        let Some(connected) = self.connected else { return };
        self.full_links.retain(|_, said| now < *said + EXCUSE);
        self.far_links.review(now, &self.rumours);
        let is_small = self.is_small();
        for (addr, contact) in &mut self.contacts {
            let sure = |failed| failed > connected || now > connected + 2 * MEMORY;
            // Nodes check a rumour, and those that cannot reach the peer must not start the next one.
            let is_echo =
                !contact.was_chosen && within(self.rumours.changed(*addr), ACCUSATION_GAP, now);
            let region = self.directory.region_of(*addr);
            let is_far = region != Some(self.directory.region());
            let may_be_own_fault = is_far
                && !is_small
                && contact.silent_since().is_some_and(|it| !self.far_links.may_accuse(it));
            let is_excused = within(contact.failed, EXCUSE, now)
                && (contact.has_thin_link && is_far
                    || region.is_some_and(|it| self.full_links.contains_key(&**it)));
            if contact.failed.is_some_and(sure)
                && !is_excused
                && !may_be_own_fault
                && !is_echo
                && !within(contact.accused, ACCUSATION_GAP, now)
                && self.directory.is_member(*addr)
            {
                contact.accused = Some(now);
                if is_far && !self.rumours.is_down(*addr) {
                    self.far_links.on_accusation(now, *addr);
                }
                self.rumours.accuse(now, *addr);
            }
        }
    }

    /// Pings a landmark while some far peer is silent, and no other has answered since.
    fn check_far_links(&mut self, out: &mut Outbox) {
        let (now, is_small) = (self.now, self.is_small());
        let far = self.contacts.iter().filter(|(addr, _)| !is_small && self.is_far(**addr));
        let silences = far.filter_map(|(_, contact)| contact.silent_since());
        let Some(since) = silences.filter(|since| now >= since + OVERDUE).max() else { return };
        let failed = |addr| self.contacts.get(&addr).is_some_and(|it| it.failed.is_some());
        if let Some(landmark) = self.far_links.check(now, since, failed, &mut self.rng) {
            self.ping(landmark, out);
        }
    }

    /// Chooses this round's neighbours, and returns the failed peers that were passed over.
    fn choose(&mut self) -> Vec<Address> {
        let (mut chosen, mut passed) = (BTreeSet::new(), Vec::new());
        let mut take = |peers: &mut dyn Iterator<Item = Address>, count| {
            let answering = peers.filter(|addr| {
                passed.extend(self.has_failed(*addr).then_some(*addr));
                !self.has_failed(*addr)
            });
            chosen.extend(answering.take(count));
        };
        let small = self.is_small();
        take(&mut self.directory.locals(), 1);
        take(&mut self.directory.peers().map(|p| p.0), if small { SMALL_FLEET } else { 1 });
        if self.connected.is_none() {
            let mut seeds = self.seeds.clone();
            self.rng.shuffle(&mut seeds);
            chosen.extend(seeds.into_iter().take(RETRIES_A_ROUND));
        }
        let gap = if passed.is_empty() { VISIT_GAP } else { TROUBLED_VISIT_GAP };
        if self.now >= self.visit.1 + gap {
            self.visit = (self.anyone(), self.now);
        }
        chosen.extend(self.visit.0.filter(|_| self.now < self.visit.1 + TROUBLED_VISIT_GAP));
        self.chosen = chosen;
        passed
    }

    /// A random peer, or at times a seed: it may know a part of the fleet that the roster lacks.
    fn anyone(&mut self) -> Option<Address> {
        if self.rng.u8(..8) == 0 {
            return self.rng.choice(&self.seeds).copied();
        }
        let index = self.rng.choice(0..self.directory.peer_count())?;
        self.directory.peers().nth(index).map(|(addr, _)| addr)
    }

    /// Drops what would go stale: contacts that nothing probes any more.
    fn forget_all_but(&mut self, retries: &[Address]) {
        let retries: BTreeSet<_> = retries.iter().collect();
        self.contacts.retain(|addr, contact| {
            let last = contact.failed.or(contact.pinged).max(contact.chose_me);
            self.chosen.contains(addr) || retries.contains(addr) || within(last, MEMORY, self.now)
        });
    }

    /// Some live peers for a newcomer in `region`: a few of its own, and a few of any.
    fn introductions(&mut self, region: &str) -> Vec<(Address, String)> {
        // Nodes that start together must meet before each goes abroad for a snapshot.
        let has_pinged =
            |addr| self.contacts.get(&addr).is_some_and(|it| within(it.chose_me, ROUND, self.now));
        let live =
            self.directory.peers().filter(|(addr, _)| self.is_alive(*addr) || has_pinged(*addr));
        let (near, far): (Vec<_>, Vec<_>) = live.partition(|(_, theirs)| &***theirs == region);
        let mut picks = self.rng.choose_multiple(near, 4);
        picks.extend(self.rng.choose_multiple(far, 2));
        picks.into_iter().map(|(addr, region)| (addr, region.to_string())).collect()
    }
}
