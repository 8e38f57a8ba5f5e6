//! Fetches what push did not bring: by pulling from peers' logs, unless the [`Planner`] prefers a snapshot.
//!
//! Two things start a pull. A peer's summary shows transactions that still have not arrived a
//! moment later, or a transaction in the inbox keeps waiting for another. Each origin is in at
//! most one pull at a time.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::delivery::inbox::{Inbox, Needs};
use crate::engine::node::Circle;
use crate::engine::node::Outbox;
use crate::engine::sync::fetchers::Fetchers;
use crate::engine::sync::planner::{Answer, Planner};
use crate::engine::sync::pulls::{Crossing, Pulls};
use crate::engine::sync::views::{MAX_VIEWS, VIEW_LIFE, View, Views, by_distance};
use crate::engine::{Lane, MAX_PUSHED_TXN_BYTES, Want};
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::txn::Fragment;
use crate::wire::{Manner, Message, Pull, Pulled, Rest, Standing, VersionVector};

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
/// That time is added again for each so many gaps, since each costs every look some work.
const GAPS_PER_SCAN: usize = 100;
/// While a snapshot is on its way, only gaps this short are pulled, to keep live changes flowing.
pub(super) const SHORT_GAP: u64 = 64;
/// Of a longer one that holds live changes up, this many versions are pulled at a time.
const PRESSING_STEP: u64 = 1024;
const PRESSING_PAUSE: Micros = 5 * MILLI;
/// A node that is merely slow may be some seconds behind, and must not join others' merges for that.
const LONG_CUT: Micros = 20 * SECOND;
/// The most ranges that one pull asks for, besides the first of each origin.
const MAX_LATER_WANTS: usize = 2048;

/// What anti-entropy must know of the rest of the engine. It is lent for one call, and never kept.
pub struct Surroundings<'a> {
    pub inbox: &'a Inbox,
    /// Live peers, nearest first.
    pub nearest: &'a [Address],
    /// Whether the node answers clients.
    pub ready: bool,
    pub expelled: bool,
    /// Whether a snapshot may take the place of a log that is only slower.
    pub may_save_time: bool,
    /// Whether a snapshot could be of a donor's changes alone.
    pub takes_changes: bool,
    /// Whether the node may replay no rows: see [`Manner::without_rows`].
    pub is_bare: bool,
}

#[derive(Debug)]
pub struct AntiEntropy {
    views: Views,
    gaps: BTreeMap<OriginId, Gap>,
    /// Transactions that a strict write waits on, each with its origin's node.
    urgent: Vec<(TxnId, Address)>,
    pulls: Pulls,
    planner: Planner,
    pub fetchers: Fetchers,
    /// The live members of this region, as of the last tick.
    home: Vec<Address>,
    /// When a long gap that holds live changes up may next be pulled.
    press_at: Micros,
    /// The last such pull.
    pressing: Option<u64>,
    /// The first donor of the last snapshot.
    donor: Option<Address>,
    /// A draft has had a sequel, and none has been installed since.
    has_tried_sequel: bool,
    scan_at: Option<Micros>,
    rng: fastrand::Rng,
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

impl AntiEntropy {
    pub fn new(rng: fastrand::Rng) -> Self {
        Self {
            views: BTreeMap::new(),
            gaps: BTreeMap::new(),
            urgent: Vec::new(),
            pulls: Pulls::default(),
            planner: Planner::default(),
            fetchers: Fetchers::default(),
            home: Vec::new(),
            press_at: 0,
            pressing: None,
            donor: None,
            has_tried_sequel: false,
            scan_at: None,
            rng,
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.scan_at
    }

    pub fn is_snapshot_running(&self) -> bool {
        self.planner.is_snapshot_running()
    }

    /// Whether a snapshot may be about to bring what the inbox has of a backlog.
    pub fn may_skip_backlog(&self, now: Micros) -> bool {
        self.planner.may_skip_backlog(now, self.pulls.long_answer_since())
    }

    /// Whether an origin's writes wait for a snapshot, and not because they come too fast.
    pub fn leaves_to_snapshot(&self, now: Micros, origin: OriginId, inbox: &Inbox) -> bool {
        let is_blocked = inbox.newest_waiting(origin).is_some() && !inbox.is_writer_busy();
        !self.is_overrun(now)
            && (is_blocked && self.is_snapshot_running()
                || inbox.may_be_backlog(origin) && self.may_skip_backlog(now))
    }

    /// See [`Planner::is_overrun`].
    pub fn is_overrun(&self, now: Micros) -> bool {
        self.planner.is_overrun(now)
    }

    /// The most transactions that any peer lately showed and this node has yet to commit.
    pub fn behind(&self, inbox: &Inbox) -> u64 {
        let lacked = self.views.values().map(|view| view.summary.lacked_by(inbox.admitted()));
        lacked.max().unwrap_or(0).saturating_add(inbox.count_with_writer() as u64)
    }

    /// The latest transaction of each origin, in each summary that has come since this time.
    pub fn shown_since(&self, since: Micros) -> impl Iterator<Item = TxnId> {
        let views = self.views.values().filter(move |view| view.seen_at >= since);
        views.flat_map(|it| &it.summary.held).map(|&(origin, version)| TxnId { origin, version })
    }

    /// Whether a peer that answers clients lately showed that it lacks this transaction.
    pub fn is_lacked(&self, now: Micros, id: TxnId) -> bool {
        self.views.values().any(|View { summary, seen_at, .. }| {
            now < seen_at + VIEW_LIFE
                && summary.standing == Standing::Ready
                && summary.version(id.origin) < id.version
        })
    }

    /// Whether more is left to fetch than one prompt answer brings.
    pub fn is_far_behind(&self, now: Micros) -> bool {
        self.is_snapshot_running()
            || self.views.values().any(|view| view.feeding)
            || self.pulls.waits_for_room(now)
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

    /// Makes a call to the planner, and keeps the time of any snapshot that it plans.
    fn plan<T>(&mut self, call: impl FnOnce(&mut Planner, &Views) -> T) -> T {
        let before = self.planner.deadline();
        let outcome = call(&mut self.planner, &self.views);
        if let Some(at) = self.planner.deadline().filter(|at| before != Some(*at)) {
            self.scan_by(at);
        }
        outcome
    }

    /// Something waits in the inbox.
    pub fn watch(&mut self, now: Micros) {
        self.scan_by(now + SCAN * (1 + self.gaps.len() / GAPS_PER_SCAN) as Micros);
    }

    /// A live transaction waits there for what only a pull will bring.
    pub fn press(&mut self, now: Micros) {
        if !self.is_pressing() {
            self.scan_by(self.press_at.max(now + MILLI));
        }
    }

    fn is_pressing(&self) -> bool {
        self.pressing.is_some_and(|request| self.pulls.is_awaited(request))
    }

    /// Whether this donor has heard no more than this node of some origin that has fallen silent.
    pub fn has_rivals(&self, donor: Address, held: &FleetState) -> bool {
        self.views.get(&donor).is_none_or(|View { summary, .. }| {
            silent_origins(held, VIEW_LIFE).any(|(origin, version)| {
                !held.is_ended(origin) && summary.version(origin) <= version + SHORT_GAP
            })
        })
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
        let sealed_off = self.planner.is_sealed_off(now, &summary, around.inbox.admitted());
        let peer = (from, summary.standing);
        let is_followed = self.planner.follows(now, from)
            && was_cut_off_for(LONG_CUT, around.inbox.admitted(), &summary);
        let grace = if around.ready && !was_cut_off(around.inbox.admitted(), &summary) {
            SUMMARY_GRACE
        } else {
            0
        };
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
        self.plan(|planner, _| planner.on_summary(now, peer, (sealed_off, is_followed), around))
    }

    /// Returns true if this starts the search for a snapshot's donor.
    pub fn on_pulled(
        &mut self,
        now: Micros,
        from: Address,
        part: &Pulled,
        around: &Surroundings,
    ) -> bool {
        let Some((answer, unserved)) = self.pulls.on_part(now, from, part) else { return false };
        let Answer { ref wants, rest, link, .. } = answer;
        self.scan_by(now);
        // A peer that has no place for this node says what it has left, and sends none of it.
        let leaves_more = matches!(rest, Rest::More(_)) && link.bytes > 0;
        if let Some(unserved) = unserved.filter(|_| leaves_more) {
            self.fetchers.on_full_answer(now, wants, &unserved);
        }
        if let Some(view) = self.views.get_mut(&from) {
            view.feeding = leaves_more;
            if leaves_more {
                (view.seen_at, view.pull_at) = (now, Some(now));
            }
        }
        for want in wants.iter().filter(|_| link.bytes > 0 && (leaves_more || part.is_long)) {
            let pull_at = if leaves_more { now } else { now + GAP_GRACE };
            let fed = Gap { next: None, since: now, pull_at, tries: 0, feeder: Some(from) };
            self.gaps.entry(want.origin).and_modify(|gap| *gap = fed);
        }
        // Other logs have holes where snapshots were merged, so the next to be asked is the author.
        for want in wants.iter().filter(|_| rest == Rest::Gone) {
            let author =
                around.inbox.admitted().origins().get(&want.origin).and_then(|it| it.address);
            if let Some(gap) =
                self.gaps.get_mut(&want.origin).filter(|it| it.tries < 4 && author != Some(from))
            {
                (gap.tries, gap.feeder, gap.pull_at) = (4, author, now);
            }
        }
        self.plan(|planner, views| planner.on_answer(now, answer, views, around))
    }

    /// The writer has committed `bytes`. `has_oldest` says that the oldest transaction that it was
    /// given is among them.
    pub fn on_committed(&mut self, now: Micros, bytes: u64, has_oldest: bool) {
        self.planner.meter().on_committed(now, bytes, has_oldest);
    }

    /// See [`Planner::follow`].
    pub fn follow(&mut self, now: Micros, donor: Address) {
        self.planner.follow(now, donor);
    }

    pub fn on_pushed(&mut self, now: Micros, from: Address, bytes: usize) {
        self.planner.meter().on_pushed(now, bytes as u64);
        self.pulls.on_unpulled(from, bytes);
    }

    /// Whether the rest of this region waits for this node to pass on a fragment that it has pulled.
    pub fn passes_on(
        &self,
        now: Micros,
        from: Address,
        fragment: &Fragment,
        inbox: &Inbox,
    ) -> bool {
        self.fetchers.is_mine(now, inbox.admitted(), fragment.id.origin)
            && fragment.total as usize <= MAX_PUSHED_TXN_BYTES
            && !self.home.contains(&from)
    }

    pub fn on_swapped(&mut self, from: Address, bytes: usize) {
        self.pulls.on_unpulled(from, bytes);
    }

    /// Gives a peer that is ahead, if a slow replay starts the search for a snapshot's donor.
    pub fn review_replay(&mut self, now: Micros, around: &Surroundings) -> Option<Address> {
        self.plan(|planner, _| planner.review_replay(now, around))
    }

    /// See [`Planner::on_barred`].
    pub fn on_barred(&mut self, now: Micros, from: Address, id: TxnId) -> bool {
        self.plan(|planner, _| planner.on_barred(now, from, id))
    }

    /// Asks for this peer's snapshot, unless another is on its way.
    pub fn demand_snapshot(&mut self, now: Micros, donor: Address) {
        self.plan(|planner, _| planner.demand(now, donor));
    }

    pub fn on_unreachable(&mut self, peer: Address) {
        self.views.remove(&peer);
        self.pulls.on_unreachable(peer);
        self.fetchers.on_unreachable(peer);
    }

    pub fn on_installed(&mut self, now: Micros) {
        self.planner.on_installed(now);
        self.has_tried_sequel = false;
        self.start_afresh(now);
    }

    pub fn on_snapshot_failed(&mut self, now: Micros) {
        self.planner.on_failed(now);
        self.start_afresh(now);
    }

    fn start_afresh(&mut self, now: Micros) {
        self.pulls = Pulls::default();
        self.gaps.clear();
        self.scan_by(now);
    }

    /// Gives the donors of a snapshot that is to start now, the best first.
    pub fn tick(
        &mut self,
        now: Micros,
        around: &Surroundings,
        circle: Circle,
        out: &mut Outbox,
    ) -> Option<Vec<Address>> {
        self.scan_at = None;
        self.views.retain(|_, view| now < view.seen_at + VIEW_LIFE);
        self.fetchers.forget_old(now);
        self.home.clear();
        self.home.extend(circle.iter().take_while(|(_, elsewhere)| !elsewhere).map(|it| it.0));
        for silent in self.pulls.expire(now) {
            self.views.entry(silent).and_modify(|view| view.feeding = false);
        }
        let donors = self.planner.start(now, &self.views, around);
        self.donor = donors.as_ref().map(|donors| donors[0]).or(self.donor);

        let paused = around.expelled || (self.is_snapshot_running() && !around.ready);
        if paused {
            self.views.values_mut().for_each(|view| view.pull_at = None);
        } else if !around.inbox.is_writer_busy() {
            let needs = around.inbox.needs();
            for (id, holder) in std::mem::take(&mut self.urgent) {
                let wants = self.wants(now, (id.origin, id.version), around.inbox, &needs);
                self.pull(now, holder, [wants], around, out);
            }
            if self.is_snapshot_running() || around.inbox.is_outrun() {
                self.pull_pressing(now, around, &needs, out);
            }
            self.pull_from_views(now, around, &needs, out);
            self.pull_gaps(now, (around, circle), &needs, out);
        }
        self.urgent.clear();

        let views = self.views.values().filter_map(|view| view.pull_at);
        let next = views.chain(self.pulls.deadline()).chain(self.planner.deadline()).min();
        self.scan_at = next.map(|at| if at <= now { now + SCAN } else { at });
        donors
    }

    /// Not twice in a row, since a transaction that this node cannot apply would spoil every draft.
    pub fn may_add_sequel(&mut self) -> bool {
        self.is_snapshot_running() && !std::mem::replace(&mut self.has_tried_sequel, true)
    }

    /// Pulls what was written after an image, and before pushes began to reach this node.
    pub fn pull_sequel(
        &mut self,
        now: Micros,
        image: &FleetState,
        around: &Surroundings,
        out: &mut Outbox,
    ) {
        let brought = image.origins().iter().map(|(origin, held)| (*origin, held.version));
        let holes = brought.filter_map(|(origin, after)| around.inbox.hole_after(origin, after));
        let wants = Vec::from_iter(holes);
        if let Some(donor) = self.donor.filter(|_| !wants.is_empty()) {
            self.send_pull(now, donor, wants, around, out);
        }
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
            // Pulls to near peers that have none of it keep the origins busy much of the time.
            let summary = &self.views[&peer].summary;
            let is_put_off = |(origin, until): &(OriginId, u64)| {
                *until > inbox.admitted().version(*origin) + SHORT_GAP
                    && self.pulls.asks_for(*origin)
            };
            let waits = !self.is_snapshot_running()
                && !self.is_gaining(now)
                && summary.held.iter().any(is_put_off)
                && was_cut_off(inbox.admitted(), summary);
            let held = self.views[&peer].summary.held.iter().filter(is_due);
            let wants =
                held.map(|(origin, until)| self.wants(now, (*origin, *until), inbox, needs));
            self.pull(now, peer, wants.collect::<Vec<_>>(), around, out);
            self.views.entry(peer).and_modify(|view| view.pull_at = waits.then_some(now));
        }
    }

    /// Live transactions must wait neither for a snapshot nor for a pull from far away. So this node
    /// draws level with one of their authors, whatever other pulls ask for.
    fn pull_pressing(
        &mut self,
        now: Micros,
        around: &Surroundings,
        needs: &Needs,
        out: &mut Outbox,
    ) {
        if now < self.press_at || self.is_pressing() {
            return;
        }
        self.press_at = now + PRESSING_PAUSE;
        let (inbox, pressing) = (around.inbox, around.inbox.pressing_needs());
        let holders = by_distance(pressing.values().copied().collect(), around.nearest);
        let Some(&holder) = holders.first() else { return };
        let origins = BTreeSet::from_iter(pressing.keys().chain(inbox.newcomers()).copied());
        let first_gap = |origin| {
            let after = inbox.next_missing(now, origin, needs)? - 1;
            Some(Want {
                origin,
                after,
                until: after + inbox.first_gap(origin, after + PRESSING_STEP),
            })
        };
        let wants = Vec::from_iter(origins.into_iter().filter_map(first_gap));
        if !wants.is_empty() {
            self.pressing = Some(self.send_pull(now, holder, wants, around, out));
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
                asks.entry(peer).or_default().push(self.wants(now, (origin, until), inbox, needs));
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

    /// Listing an origin's gaps takes as long as its queue is, and behind a long gap that grows by
    /// thousands a second. So nothing is listed that would not be pulled.
    fn wants(
        &self,
        now: Micros,
        (origin, until): (OriginId, u64),
        inbox: &Inbox,
        needs: &Needs,
    ) -> Vec<Want> {
        let gap = inbox.first_gap(origin, until);
        let known = (origin, (until < u64::MAX).then_some(gap));
        let is_left = self.is_snapshot_running() && gap > SHORT_GAP
            || self.fetchers.is_streaming(now, inbox, known);
        match is_left || self.pulls.asks_for(origin) {
            true => Vec::new(),
            false => inbox.wants(now, origin, until, needs),
        }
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
        let (held, is_far) = (around.inbox.admitted(), !self.home.contains(&peer));
        let is_free =
            |want: &Want| !self.pulls.asks_for(want.origin) && want.until - want.after <= longest;
        let (mut wants, mut later) = (Vec::new(), MAX_LATER_WANTS);
        for ranges in by_origin {
            if is_far && ranges.first().is_some_and(|it| self.fetchers.leaves(now, held, it)) {
                continue;
            }
            let before = wants.len();
            wants.extend(ranges.into_iter().filter(is_free).take(1 + later));
            later -= (wants.len() - before).saturating_sub(1);
        }
        let (hogs, others) = wants.into_iter().partition(|it| self.fetchers.is_hog(it.origin));
        for wants in [others, hogs].into_iter().filter(|it: &Vec<_>| !it.is_empty()) {
            self.send_pull(now, peer, wants, around, out);
        }
    }

    fn send_pull(
        &mut self,
        now: Micros,
        peer: Address,
        wants: Vec<Want>,
        around: &Surroundings,
        out: &mut Outbox,
    ) -> u64 {
        let resume = wants.iter().flat_map(|want| around.inbox.partly_here(want)).collect();
        let request = self.rng.u64(..1 << 28);
        let is_far_off =
            |it: &Want| self.fetchers.is_behind_full_link(now, around.inbox.admitted(), it.origin);
        let yields = !self.home.contains(&peer) && wants.iter().any(is_far_off);
        let way = match yields {
            true if self.fetchers.passes_hogs(&wants) => Crossing::Passing,
            true => Crossing::Yielding,
            false => Crossing::Free,
        };
        let budget_bytes = self.pulls.begin(now, request, peer, wants.clone(), way);
        let manner = Manner { yields, without_rows: around.is_bare };
        let pull = Pull { request, wants, resume, budget_bytes, manner };
        out.send_on(Lane::Datagram, peer, Message::Pull(pull));
        request
    }
}

/// Whether the peer has much of an origin from which nothing has come for seconds. No push brings that.
fn was_cut_off(held: &FleetState, peer: &VersionVector) -> bool {
    was_cut_off_for(VIEW_LIFE, held, peer)
}

fn was_cut_off_for(span: Micros, held: &FleetState, peer: &VersionVector) -> bool {
    silent_origins(held, span).any(|(origin, version)| peer.version(origin) > version + SHORT_GAP)
}

/// Each with the version that is held of it.
fn silent_origins(held: &FleetState, span: Micros) -> impl Iterator<Item = (OriginId, u64)> {
    let silent = held.origins().iter().filter(move |(_, it)| it.time + span < held.clock());
    silent.map(|(origin, it)| (*origin, it.version))
}
