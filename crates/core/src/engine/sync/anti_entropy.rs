//! Fetches what push did not bring: by pulling from peers' logs, or by asking for a snapshot.
//!
//! Two things start a pull. A peer's summary shows transactions that still have not arrived a
//! moment later, or a transaction in the inbox keeps waiting for another. Each origin is in at
//! most one pull at a time.

use std::collections::BTreeMap;

use crate::engine::Want;
use crate::engine::acks::strict::Circle;
use crate::engine::delivery::inbox::{Inbox, Needs};
use crate::engine::outbox::Outbox;
use crate::engine::sync::forecast::{self, Forecast};
use crate::engine::sync::pulls::Pulls;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::wire::{Message, Pull, Pulled, Rest, Standing, VersionVector};

/// What a summary shows may still be on its way by push for this long.
const SUMMARY_GRACE: Micros = 250 * MILLI;
/// So may what a waiting transaction lacks.
const GAP_GRACE: Micros = 100 * MILLI;
/// The time between two pulls for a gap is this part of its age, from the grace up to the longest.
/// It grows slowly, since it may take many tries to find a peer that is ahead and has a place.
const GAP_AGE_PER_BACKOFF: Micros = 32;
const MAX_GAP_BACKOFF: Micros = 2 * SECOND;
/// How often the inbox is looked at while something waits there.
const SCAN: Micros = 25 * MILLI;
const MAX_VIEWS: usize = 16;
const VIEW_LIFE: Micros = 5 * SECOND;
/// When one log lacks something, other peers have this long to supply it before a snapshot.
const GONE_GRACE: Micros = SECOND;
/// When a snapshot is plainly needed, nearer peers have this long to offer themselves.
const DONOR_GRACE: Micros = 50 * MILLI;
/// How long pulls may bring a node no nearer to the fleet's prune point.
const TRAILING_PATIENCE: Micros = 3 * SECOND;
const SNAPSHOT_RETRY: Micros = SECOND;
/// For this long, the time that a snapshot took counts against taking another.
const SNAPSHOT_MEMORY: Micros = 60 * SECOND;
/// While a snapshot is on its way, only gaps this short are pulled, to keep live changes flowing.
const SHORT_GAP: u64 = 64;
/// The most ranges that one pull asks for, besides the first of each origin.
const MAX_LATER_WANTS: usize = 2048;

/// What repair must know of the rest of the engine.
pub struct Surroundings<'a> {
    pub inbox: &'a Inbox,
    /// Live peers, nearest first.
    pub nearest: &'a [Address],
    /// Whether the node answers clients.
    pub ready: bool,
    pub expelled: bool,
    /// Whether a snapshot may take the place of a log that is only slower.
    pub may_save_time: bool,
}

#[derive(Debug)]
pub struct AntiEntropy {
    views: BTreeMap<Address, View>,
    gaps: BTreeMap<OriginId, Gap>,
    /// Transactions that a strict write waits on, each with its origin's node.
    urgent: Vec<(TxnId, Address)>,
    pulls: Pulls,
    forecast: Option<Forecast>,
    /// When the last snapshot began and ended.
    last_snapshot: (Micros, Micros),
    /// Until then, what a peer's log lacks is taken for another side of the partition just merged.
    merging_until: Micros,
    snapshot: Snapshot,
    /// For a snapshot that the host is yet to be asked for.
    donors: Option<Vec<Address>>,
    /// While behind the fleet's seals or decrees: how far it has got, and since when.
    trailing: Option<(Micros, Micros)>,
    scan_at: Option<Micros>,
    rng: fastrand::Rng,
}

/// A peer's recent summary.
#[derive(Debug)]
struct View {
    summary: VersionVector,
    seen_at: Micros,
    pull_at: Option<Micros>,
    /// Its last answer left more to pull.
    feeding: bool,
}

#[derive(Debug)]
struct Gap {
    /// The first version that it lacks, or `None` while answers keep bringing more.
    next: Option<u64>,
    since: Micros,
    pull_at: Micros,
    tries: u32,
    /// The peer that last brought some of it.
    feeder: Option<Address>,
}

#[derive(Debug)]
enum Snapshot {
    /// None is asked for before this time.
    Unneeded(Micros),
    /// Unless all of `unless` make progress first.
    Due { at: Micros, ahead: Address, unless: Vec<Want> },
    /// Since this time.
    Running(Micros),
}

impl AntiEntropy {
    pub fn new(rng: fastrand::Rng) -> Self {
        Self {
            views: BTreeMap::new(),
            gaps: BTreeMap::new(),
            urgent: Vec::new(),
            pulls: Pulls::default(),
            forecast: None,
            last_snapshot: (0, 0),
            merging_until: 0,
            snapshot: Snapshot::Unneeded(0),
            donors: None,
            trailing: None,
            scan_at: None,
            rng,
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.scan_at
    }

    /// The donors of a snapshot that `tick` has decided on, nearest first.
    pub fn take_donors(&mut self) -> Option<Vec<Address>> {
        self.donors.take()
    }

    pub fn is_snapshot_running(&self) -> bool {
        matches!(self.snapshot, Snapshot::Running(_))
    }

    /// The most transactions that any peer lately showed and this node has yet to commit.
    pub fn behind(&self, inbox: &Inbox) -> u64 {
        let lacked = self.views.values().map(|view| view.summary.lacked_by(inbox.admitted()));
        lacked.max().unwrap_or(0).saturating_add(inbox.count_with_writer() as u64)
    }

    /// Whether a peer that answers clients lately showed that it lacks this transaction.
    pub fn is_lacked(&self, now: Micros, id: TxnId) -> bool {
        self.views.values().any(|View { summary, seen_at, .. }| {
            now < seen_at + VIEW_LIFE
                && summary.standing == Standing::Ready
                && summary.version(id.origin) < id.version
        })
    }

    /// Whether a long pull has lately brought something.
    pub fn is_gaining(&self, now: Micros) -> bool {
        self.pulls.is_gaining(now)
    }

    /// Whether it is looking for something that others have, or has lately pulled much.
    pub fn is_catching_up(&self, now: Micros) -> bool {
        self.is_gaining(now)
            || self.is_snapshot_running()
            || self.pulls.deadline().is_some()
            || self.gaps.values().any(|gap| gap.tries > 0)
    }

    fn scan_by(&mut self, at: Micros) {
        self.scan_at = Some(self.scan_at.map_or(at, |planned| planned.min(at)));
    }

    /// Something waits in the inbox.
    pub fn watch(&mut self, now: Micros) {
        self.scan_by(now + SCAN);
    }

    /// Pulls a transaction from `holder` without the usual grace.
    pub fn hurry(&mut self, now: Micros, id: TxnId, holder: Address) {
        self.urgent.push((id, holder));
        self.scan_by(now);
    }

    /// Returns true if this starts the search for a snapshot's donor.
    pub fn on_summary(
        &mut self,
        now: Micros,
        from: Address,
        summary: VersionVector,
        around: &Surroundings,
    ) -> bool {
        let sealed_off = self.is_sealed_off(now, &summary, around.inbox.admitted());
        let needs_snapshot = match summary.standing {
            Standing::Ready => around.expelled || sealed_off,
            // It may be waiting for this node's transactions, when a whole fleet starts.
            Standing::Starting => sealed_off && !around.expelled,
            Standing::Outsider => false,
        };
        let grace = if around.ready { SUMMARY_GRACE } else { 0 };
        // A steady flow of summaries must not put off the pull for ever.
        let planned = self.views.get(&from).and_then(|view| view.pull_at);
        let pull_at = (!sealed_off).then(|| planned.unwrap_or(now + grace));
        let feeding = self.views.get(&from).is_some_and(|view| view.feeding);
        self.views.insert(from, View { summary, seen_at: now, pull_at, feeding });
        if self.views.len() > MAX_VIEWS {
            let oldest = self.views.iter().min_by_key(|(_, view)| view.seen_at);
            if let Some(peer) = oldest.map(|(peer, _)| *peer) {
                self.views.remove(&peer);
            }
        }
        self.scan_by(now + grace);
        needs_snapshot && self.plan_snapshot(now, DONOR_GRACE, from, Vec::new())
    }

    /// Whether the peer has sealed history that pulls do not bring. Origins that it has closed are
    /// not in its summary. Pulls get a chance all the same, since the fleet goes on sealing while a
    /// snapshot travels, and the next would arrive just as late.
    fn is_sealed_off(&mut self, now: Micros, summary: &VersionVector, held: &FleetState) -> bool {
        let heard = held.heard();
        // A decree may lie in an origin that only this node knows to be over, so nobody vouches for it.
        let frozen = |(origin, version): &(_, u64)| {
            held.is_ended(*origin) && held.version(*origin) < *version
        };
        let progress = if summary.prune_point > heard {
            heard
        } else if summary.decree > held.decree_number() && summary.held.iter().any(frozen) {
            held.decree_number()
        } else {
            return false;
        };
        let since =
            self.trailing.filter(|(then, _)| *then == progress).map_or(now, |(_, since)| since);
        self.trailing = Some((progress, since));
        held.is_empty() || now >= since + TRAILING_PATIENCE
    }

    /// Returns true if this starts the search for a snapshot's donor.
    pub fn on_pulled(
        &mut self,
        now: Micros,
        from: Address,
        part: &Pulled,
        around: &Surroundings,
    ) -> bool {
        let Some((wants, rest, link)) = self.pulls.on_part(now, from, part) else { return false };
        self.scan_by(now);
        self.views.entry(from).and_modify(|view| view.feeding = matches!(rest, Rest::More(_)));
        self.forecast.take_if(|forecast| forecast.is_over(now));
        if part.is_long {
            let here = around.inbox.unapplied_bytes();
            self.forecast
                .get_or_insert(Forecast::new(now, from))
                .on_answer(now, from, link, rest, here);
        }
        let leaves_more = matches!(rest, Rest::More(_));
        for want in wants.iter().filter(|_| link.bytes > 0 && (leaves_more || part.is_long)) {
            let pull_at = if leaves_more { now } else { now + GAP_GRACE };
            let fed = Gap { next: None, since: now, pull_at, tries: 0, feeder: Some(from) };
            self.gaps.entry(want.origin).and_modify(|gap| *gap = fed);
        }
        match rest {
            Rest::Nothing => false,
            // Its snapshot would pass for its member's word, and it may yet prove to hold a branch.
            // But it may be waiting for this node to take a whole run, and its fleet state shows if
            // that is safe.
            Rest::Gone
                if around.ready
                    && self.is_starting(from)
                    && wants.iter().all(|it| it.after > 0) =>
            {
                false
            }
            Rest::Gone => {
                let is_long = wants.iter().any(|want| want.until - want.after > SHORT_GAP);
                let goes_on = around.ready && is_long && now < self.merging_until;
                let grace = if goes_on { DONOR_GRACE } else { GONE_GRACE };
                self.plan_snapshot(now, grace, from, wants)
            }
            Rest::More(left) => {
                if let Some(view) = self.views.get_mut(&from) {
                    (view.seen_at, view.pull_at) = (now, Some(now));
                }
                forecast::is_too_much(left, around.ready)
                    && around.may_save_time
                    && self.plan_snapshot(now, DONOR_GRACE, from, Vec::new())
            }
        }
    }

    /// The writer has committed `bytes`: see [`Forecast::on_committed`].
    pub fn on_committed(&mut self, now: Micros, bytes: u64, has_oldest: bool) {
        self.forecast.iter_mut().for_each(|it| it.on_committed(now, bytes, has_oldest));
    }

    /// Gives a peer that is ahead, if a slow replay starts the search for a snapshot's donor.
    pub fn review_replay(&mut self, now: Micros, around: &Surroundings) -> Option<Address> {
        let Surroundings { inbox, ready, may_save_time, .. } = *around;
        self.forecast.take_if(|forecast| forecast.is_over(now));
        let forecast = self.forecast.as_mut()?;
        forecast.set_loaded(now, inbox.is_writer_loaded());
        let (began, ended) = self.last_snapshot;
        let last_took = if now < ended + SNAPSHOT_MEMORY { ended - began } else { 0 };
        let donor = forecast.donor(now, if ready { inbox.live_at() } else { 0 }, last_took)?;
        (may_save_time && self.plan_snapshot(now, DONOR_GRACE, donor, Vec::new())).then_some(donor)
    }

    fn is_starting(&self, peer: Address) -> bool {
        self.views.get(&peer).is_some_and(|view| view.summary.standing == Standing::Starting)
    }

    /// Asks for this peer's snapshot, unless another is on its way.
    pub fn demand_snapshot(&mut self, now: Micros, donor: Address) {
        self.plan_snapshot(now, 0, donor, Vec::new());
    }

    pub fn on_unreachable(&mut self, peer: Address) {
        self.views.remove(&peer);
        self.pulls.on_unreachable(peer);
    }

    /// After a partition of many sides one snapshot is not enough, so the next need not wait.
    pub fn on_installed(&mut self, now: Micros) {
        self.forecast = None;
        self.on_snapshot_ended(now);
        (self.snapshot, self.merging_until) = (Snapshot::Unneeded(now), now + VIEW_LIFE);
    }

    pub fn on_snapshot_ended(&mut self, now: Micros) {
        if let Snapshot::Running(began) = self.snapshot {
            self.last_snapshot = (began, now);
        }
        self.snapshot = Snapshot::Unneeded(now + SNAPSHOT_RETRY);
        self.pulls = Pulls::default();
        self.forecast.iter_mut().for_each(|it| it.postpone(now));
        self.gaps.clear();
        self.trailing = None;
        self.scan_by(now);
    }

    fn plan_snapshot(
        &mut self,
        now: Micros,
        grace: Micros,
        ahead: Address,
        unless: Vec<Want>,
    ) -> bool {
        let at = now + grace;
        let sooner = match self.snapshot {
            Snapshot::Unneeded(until) => until <= now,
            Snapshot::Due { at: planned, .. } => at < planned,
            Snapshot::Running(_) => false,
        };
        if sooner {
            self.snapshot = Snapshot::Due { at, ahead, unless };
            self.scan_by(at);
        }
        sooner
    }

    pub fn tick(&mut self, now: Micros, around: &Surroundings, circle: Circle, out: &mut Outbox) {
        self.scan_at = None;
        self.views.retain(|_, view| now < view.seen_at + VIEW_LIFE);
        for silent in self.pulls.expire(now) {
            self.views.entry(silent).and_modify(|view| view.feeding = false);
        }
        self.start_snapshot(now, around);

        let paused = around.expelled || (self.is_snapshot_running() && !around.ready);
        if paused {
            self.views.values_mut().for_each(|view| view.pull_at = None);
        } else if !around.inbox.is_writer_busy() {
            let needs = around.inbox.needs();
            for (id, holder) in std::mem::take(&mut self.urgent) {
                let wants = around.inbox.wants(now, id.origin, id.version, &needs);
                self.pull(now, holder, [wants], around, out);
            }
            self.pull_from_views(now, around, &needs, out);
            self.pull_gaps(now, (around, circle), &needs, out);
        }
        self.urgent.clear();

        let snapshot = if let Snapshot::Due { at, .. } = self.snapshot { Some(at) } else { None };
        let views = self.views.values().filter_map(|view| view.pull_at);
        let next = views.chain(self.pulls.deadline()).chain(snapshot).min();
        self.scan_at = next.map(|at| if at <= now { now + SCAN } else { at });
    }

    fn pull_from_views(
        &mut self,
        now: Micros,
        around: &Surroundings,
        needs: &Needs,
        out: &mut Outbox,
    ) {
        let due = self.views.iter().filter(|(_, view)| view.pull_at.is_some_and(|at| at <= now));
        let mut due = by_distance(due.map(|(peer, _)| *peer).collect(), around.nearest);
        due.sort_by_key(|peer| !self.views[peer].feeding);
        let inbox = around.inbox;
        for peer in due {
            // One pull for all of a backlog's origins brings them in step, in the log's order.
            if self.views[&peer].feeding && inbox.is_stocked() && inbox.is_flowing() {
                continue;
            }
            let is_due = |(origin, until): &&(OriginId, u64)| {
                *until > inbox.admitted().version(*origin)
                    && !self.pulls.asks_for(*origin)
                    && (!inbox.is_stocked() || inbox.next_missing(now, *origin, needs).is_some())
            };
            let held = self.views[&peer].summary.held.iter().filter(is_due);
            let wants = held.map(|(origin, until)| inbox.wants(now, *origin, *until, needs));
            self.pull(now, peer, wants.collect::<Vec<_>>(), around, out);
            self.views.entry(peer).and_modify(|view| view.pull_at = None);
        }
    }

    fn pull_gaps(
        &mut self,
        now: Micros,
        (around, circle): (&Surroundings, Circle),
        needs: &Needs,
        out: &mut Outbox,
    ) {
        let inbox = around.inbox;
        // Only a summary can tell an empty node whether to pull, or to stay empty for a snapshot.
        if inbox.admitted().is_empty() {
            return;
        }
        let obstacles = inbox.obstacles(needs);
        self.gaps.retain(|origin, _| obstacles.contains_key(origin));
        let near = self.rng.choice(around.nearest.iter().take(8)).copied();
        let home = &circle[..circle.iter().take_while(|(_, elsewhere)| !elsewhere).count()];
        let mut draw = None;
        let mut asks = BTreeMap::<Address, Vec<_>>::new();
        for (origin, source) in obstacles {
            let Some(next) = inbox.next_missing(now, origin, needs) else { continue };
            if inbox.is_backlog(origin) && self.is_on_its_way(origin, next) {
                continue;
            }
            let pull_at = now + GAP_GRACE;
            let fresh = |feeder| Gap { next: Some(next), since: now, pull_at, tries: 0, feeder };
            let gap = self.gaps.entry(origin).or_insert_with(|| fresh(None));
            if *gap.next.get_or_insert(next) != next {
                *gap = fresh(gap.feeder);
            }
            if gap.pull_at <= now && !self.pulls.asks_for(origin) {
                // Whoever sent the waiting transaction takes turns with the few nearest peers. If
                // that does not help, any other peer may be ahead and have a place.
                let peer = match gap.tries % 4 {
                    0 => gap.feeder.take(),
                    1 => near,
                    _ if gap.tries == 2 => None,
                    _ => {
                        // It is for the node that brought it into this region to look abroad.
                        let is_from_home = home.iter().any(|(peer, _)| *peer == source);
                        let peers = if is_from_home { home } else { circle };
                        let draw = *draw.get_or_insert_with(|| self.rng.usize(..));
                        draw.checked_rem(peers.len()).map(|at| peers[at].0)
                    }
                };
                let (peer, backoff) =
                    (peer.unwrap_or(source), (now - gap.since) / GAP_AGE_PER_BACKOFF);
                gap.tries += 1;
                gap.pull_at = now + backoff.clamp(GAP_GRACE, MAX_GAP_BACKOFF);
                let until = inbox.newest_waiting(origin).unwrap_or(u64::MAX);
                asks.entry(peer).or_default().push(inbox.wants(now, origin, until, needs));
            }
        }
        for (peer, wants) in asks {
            self.pull(now, peer, wants, around, out);
        }
    }

    /// Whether a peer that has this version is in the middle of a long run of pulls.
    fn is_on_its_way(&self, origin: OriginId, version: u64) -> bool {
        self.views.iter().any(|(peer, view)| {
            let goes_on = view.pull_at.is_some() || self.pulls.awaits(*peer);
            view.feeding && goes_on && view.summary.version(origin) >= version
        })
    }

    /// Asks for the ranges of each origin that is in no other pull.
    fn pull(
        &mut self,
        now: Micros,
        peer: Address,
        by_origin: impl IntoIterator<Item = Vec<Want>>,
        around: &Surroundings,
        out: &mut Outbox,
    ) {
        let longest = if self.is_snapshot_running() { SHORT_GAP } else { u64::MAX };
        let is_free =
            |want: &Want| !self.pulls.asks_for(want.origin) && want.until - want.after <= longest;
        let (mut wants, mut later) = (Vec::new(), MAX_LATER_WANTS);
        for ranges in by_origin {
            let before = wants.len();
            wants.extend(ranges.into_iter().take_while(is_free).take(1 + later));
            later -= (wants.len() - before).saturating_sub(1);
        }
        if wants.is_empty() {
            return;
        }
        let resume = wants.iter().flat_map(|want| around.inbox.partly_here(want)).collect();
        let request = self.rng.u64(..1 << 28);
        let budget_bytes = self.pulls.begin(now, request, peer, wants.clone());
        let pull = Pull { request, wants, resume, budget_bytes };
        out.send(peer, Message::Pull(pull));
    }

    fn start_snapshot(&mut self, now: Micros, around: &Surroundings) {
        let Snapshot::Due { at, ahead, unless } = &self.snapshot else { return };
        if now < *at {
            return;
        }
        let fleet_state = around.inbox.admitted();
        let stuck: Vec<_> =
            unless.iter().filter(|w| fleet_state.version(w.origin) == w.after).collect();
        if !unless.is_empty() && stuck.is_empty() {
            self.snapshot = Snapshot::Unneeded(now);
            return;
        }
        // A donor is as far ahead as the peer that showed the need, give or take live changes.
        let model = self.views.get(ahead).map(|view| &view.summary);
        let enough = model.map_or(u64::MAX, |summary| summary.lacked_by(fleet_state) / 10 * 9);
        let sealed = model.is_some_and(|summary| summary.prune_point > fleet_state.heard());
        let suits = |summary: &VersionVector| {
            summary.standing == Standing::Ready
                && summary.prune_point >= fleet_state.prune_point()
                && (!sealed || summary.prune_point > fleet_state.heard())
                && summary.lacked_by(fleet_state) >= enough
                && stuck.iter().all(|want| summary.version(want.origin) > want.after)
        };
        let others =
            self.views.iter().filter(|(peer, view)| *peer != ahead && suits(&view.summary));
        let donors = others.map(|(peer, _)| *peer).chain([*ahead]).collect();
        let mut donors = by_distance(donors, around.nearest);
        let gain =
            |peer: &_| self.views.get(peer).map_or(0, |it| it.summary.lacked_by(fleet_state));
        let most = donors.iter().map(gain).max().unwrap_or(0) / 10 * 9;
        donors.sort_by_cached_key(|peer| std::cmp::Reverse(gain(peer).min(most)));
        self.donors = Some(donors);
        self.snapshot = Snapshot::Running(now);
    }
}

fn by_distance(mut peers: Vec<Address>, nearest: &[Address]) -> Vec<Address> {
    let rank = |peer: &Address| nearest.iter().position(|near| near == peer);
    peers.sort_by_cached_key(|peer| rank(peer).unwrap_or(usize::MAX));
    peers
}
