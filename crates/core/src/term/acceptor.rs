//! Saves the leader's bundles in order, until it is told to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::tally::Tally;
use super::{
    Bundle, Context, Ground, Holding, Kept, Message, Output, Run, Task, Term, WINDOW_BYTES,
};
use crate::ids::{MILLI, MemberId, Micros, OriginId, SECOND};

/// So that one voter with a bad link cannot end a sound term, it obeys others only after this silence.
const LOYALTY: Micros = SECOND;

/// The timers allow for a sync this long, and a slower one stretches them by at most the second time.
const SYNC: (Micros, Micros) = (100 * MILLI, 1_500 * MILLI);
/// A slow sync counts for this long, since a stopped acceptor times no more.
const SYNC_MEMORY: Micros = 20 * SECOND;

#[derive(Default)]
pub(super) struct Acceptor {
    /// Accepted, by this run or an earlier one, and not yet applied.
    held: BTreeMap<(OriginId, u64), Arc<Bundle>>,
    /// See [`Kept::runs`].
    earlier_runs: Vec<OriginId>,
    /// These need not outlast the run, since no later one accepts in them.
    stopped: BTreeSet<OriginId>,
    current: Progress,
    /// The bundle whose saving is being timed, and when that began.
    timed: Option<((OriginId, u64), Micros)>,
    /// The longest that one has lately taken, and when it ended.
    slowest: (Micros, Micros),
}

/// It concerns the node's term.
#[derive(Default)]
struct Progress {
    /// Offers that lack an earlier bundle or a dependency.
    early: BTreeMap<u64, Arc<Bundle>>,
    saved: u64,
    /// The slot that the leader has been told of.
    told: u64,
    /// The acceptors that are told too, each with the last slot that its clients wait for.
    waiting: BTreeMap<MemberId, u64>,
    /// What this one has been told so, and the last slot that it has found committed.
    accepted: Tally,
    learnt: u64,
    /// Until when its answer to each closer counts as on its way. A repeat would only queue behind it.
    answered: BTreeMap<Run, Micros>,
}

impl Acceptor {
    pub fn new(Kept { bundles, runs }: Kept) -> Self {
        let held = bundles.into_iter().map(|it| ((it.term(), it.slot), it)).collect();
        Self { held, earlier_runs: runs, ..Self::default() }
    }

    /// Whether it waits for nothing that the node may commit.
    pub fn is_idle(&self) -> bool {
        self.current.early.is_empty()
    }

    pub fn last_claim(&self) -> Option<&Arc<Bundle>> {
        self.held.values().rfind(|bundle| !bundle.rows.is_empty())
    }

    pub fn enter_term(&mut self) {
        self.current = Progress::default();
    }

    pub fn forget_applied(&mut self, ground: &dyn Ground) {
        let is_open = |term: &OriginId| ground.end_of(*term).is_none();
        self.held.retain(|(term, slot), _| is_open(term) && *slot > applied_of(ground, *term));
        // No majority has a bundle that never left this node.
        if ground.term().is_some_and(|it| it.acceptors.len() > 1) {
            self.held.retain(|_, bundle| bundle.can_be_sent());
        }
        self.stopped.retain(is_open);
    }

    fn accepts(&self, cx: &Context, term: &Term) -> bool {
        let (me, is_open) = (cx.me, !self.stopped.contains(&term.id) && !cx.ground.is_broken());
        term.acceptors.contains(&me) && is_open
    }

    fn tail(&self, term: OriginId) -> impl DoubleEndedIterator<Item = &Arc<Bundle>> {
        self.held.range((term, 0)..=(term, u64::MAX)).map(|(_, bundle)| bundle)
    }

    fn top(&self, ground: &dyn Ground, term: OriginId) -> u64 {
        self.tail(term).next_back().map_or(ground.applied(), |it| it.slot)
    }

    pub fn on_accept(&mut self, cx: &mut Context, bundle: Arc<Bundle>, waiting: &[MemberId]) {
        let Some(term) = cx.ground.term().filter(|it| it.id == bundle.term()) else { return };
        if !self.accepts(cx, term) {
            return cx.send(term.leader.member, Message::Declined { term: term.id });
        }
        if bundle.slot <= self.top(cx.ground, term.id) {
            // The leader may have missed the answer.
            self.current.told = 0;
            return;
        }
        self.current.waiting.extend(waiting.iter().map(|it| (*it, bundle.slot)));
        let early = &mut self.current.early;
        early.insert(bundle.slot, bundle);
        while early.len() > 1 && early.values().map(|it| it.size()).sum::<usize>() > WINDOW_BYTES {
            early.pop_last();
        }
    }

    pub fn on_accepted(&mut self, from: MemberId, slot: u64) {
        self.current.accepted.note(from, slot);
    }

    /// By how much its disk is slower than the timers assume.
    pub fn slowness(&self, now: Micros) -> Micros {
        let current = self.timed.map_or(0, |(_, began)| now - began);
        self.recent_sync(now).max(current).saturating_sub(SYNC.0).min(SYNC.1)
    }

    fn recent_sync(&self, now: Micros) -> Micros {
        if now < self.slowest.1 + SYNC_MEMORY { self.slowest.0 } else { 0 }
    }

    pub fn on_saved(&mut self, cx: &Context, term: OriginId, slot: u64) {
        if let Some((_, began)) = self.timed.take_if(|(it, _)| it.0 != term || it.1 <= slot) {
            // One quick sync proves little, and a few do.
            self.slowest = ((cx.now - began).max(self.recent_sync(cx.now) / 4 * 3), cx.now);
        }
        if cx.ground.term().is_some_and(|it| it.id == term) {
            self.current.saved = self.current.saved.max(slot);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, term: &Term) {
        if !self.accepts(cx, term) {
            return;
        }
        let mut top = self.top(cx.ground, term.id);
        self.current.early.retain(|slot, _| *slot > top);
        // With its dependencies on most acceptors, a committed bundle can always be applied. And once most have voted
        // for other voters, none can be committed, however far its leader lags.
        while let Some(bundle) = self.current.early.get(&(top + 1))
            && !cx.ground.is_unseating()
            && cx.ground.holds(&bundle.deps)
            && self.tail(term.id).map(|it| it.size()).sum::<usize>() < WINDOW_BYTES
        {
            top += 1;
            cx.ask(Task::Save(bundle.clone()));
            self.timed.get_or_insert(((term.id, top), cx.now));
            self.held.extend(self.current.early.remove(&top).map(|it| ((term.id, top), it)));
        }
        let slot = self.current.saved.max(cx.ground.applied());
        if slot > self.current.told {
            self.current.told = slot;
            for member in self.current.waiting.keys().chain([&term.leader.member]) {
                cx.send(*member, Message::Accepted { term: term.id, slot });
            }
            self.current.waiting.retain(|_, last| *last > slot);
        }
        while let Some(bundle) = self.held.get(&(term.id, self.next_to_learn(cx.ground)))
            && self.current.accepted.is_committed(term, bundle.slot)
        {
            self.current.learnt = bundle.slot;
            cx.out.push(Output::Learn(bundle.clone()));
        }
    }

    fn next_to_learn(&self, ground: &dyn Ground) -> u64 {
        self.current.learnt.max(ground.applied()) + 1
    }

    /// Says whether it has obeyed.
    pub fn on_stop(&mut self, cx: &mut Context, from: Run, term: OriginId) -> bool {
        let is_loyal = cx.ground.term().is_some_and(|it| {
            it.id == term
                && self.accepts(cx, it)
                && from.member != it.leader.member
                && cx.silence < LOYALTY
        });
        // Of a closed term it has kept nothing, so its answer would mislead.
        let obeys = !is_loyal && cx.ground.end_of(term).is_none();
        if obeys {
            let holding = self.stop(cx.ground, term);
            let until = self.current.answered.entry(from).or_default();
            if cx.now < *until {
                return true;
            }
            *until = cx.now + holding.copy_time();
            let stopped = Message::Stopped { term, holding };
            let named = cx.ground.term().filter(|it| it.id == term).and_then(|term| {
                let is_earlier = |it: &&Run| self.earlier_runs.contains(&it.origin);
                term.acceptors.iter().filter(is_earlier).find(|it| it.member == cx.me.member)
            });
            cx.out.push(match named {
                Some(run) => Output::SendAs(*run, from.member, stopped),
                None => Output::Send(from.member, stopped),
            });
        }
        obeys
    }

    fn stop(&mut self, ground: &dyn Ground, term: OriginId) -> Holding {
        self.stopped.insert(term);
        let is_final = ground.is_broken() && ground.term().is_some_and(|it| it.id == term);
        let tail = self.tail(term).cloned().collect();
        Holding { applied: applied_of(ground, term), tail, is_final }
    }
}

/// For a term that is not closed.
fn applied_of(ground: &dyn Ground, term: OriginId) -> u64 {
    if ground.term().is_some_and(|it| it.id == term) { ground.applied() } else { 0 }
}
