//! Puts requests in bundles, and publishes each once most acceptors have saved it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use super::desk::{Desk, NO_SLOT};
use super::tally::Tally;
use super::{
    Bundle, Context, Message, Output, PATIENCE, RETRY, Ran, Request, Run, Task, Term, WINDOW_BYTES,
};
use crate::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId};

/// While one is pending, bundles begin at least this far apart.
const GAP: Micros = 5 * MILLI;
/// With no request, an empty bundle shows this often that the term lives.
const BEAT: Micros = 500 * MILLI;
/// With this much waiting, further requests are ignored until their nodes repeat them.
const QUEUE_BYTES: usize = 64 << 20;

pub(super) struct Leader {
    pub term: Term,
    /// Whether some acceptor has left the term.
    pub is_declined: bool,
    /// Whether it has found a better placed acceptor.
    pub is_moving: bool,
    /// Whether the last bundle found no linearizable table.
    pub is_needless: bool,
    /// It runs no request while its schema's number is at most this, and gives the term up at this time.
    halt: Option<(u64, Micros)>,
    /// The schema that ended a halt, until a bundle depends on it. A read must not be answered before it.
    resumed_on: Option<HlcTimestamp>,
    desk: Desk,
    tidies_at: Micros,
    queue: Vec<Queued>,
    queue_bytes: usize,
    /// What the host is running.
    running: Option<Vec<Queued>>,
    /// The slot and time of the last bundle, and when it began.
    slot: u64,
    time: Micros,
    began: Option<Micros>,
    /// Whether some request waits only for the gap to pass.
    is_due: bool,
    /// Dependencies of earlier bundles, which later ones inherit.
    declared: BTreeMap<OriginId, Micros>,
    /// The bundles that are not yet published, and when each was last offered.
    pending: VecDeque<(Arc<Bundle>, Micros)>,
    accepted: Tally,
    /// When each acceptor last got further. While it does, what it lacks is only on its way.
    advanced: BTreeMap<MemberId, Micros>,
}

struct Queued {
    from: Run,
    attempt: u64,
    request: Request,
    since: Micros,
}

impl Leader {
    pub fn new(cx: &Context, term: &Term) -> Self {
        Self {
            term: term.clone(),
            is_declined: false,
            is_moving: false,
            is_needless: false,
            halt: None,
            resumed_on: None,
            desk: Desk::new(term.id),
            tidies_at: 0,
            queue: Vec::new(),
            queue_bytes: 0,
            running: None,
            slot: cx.ground.applied(),
            time: 0,
            began: None,
            is_due: false,
            declared: BTreeMap::new(),
            pending: VecDeque::new(),
            accepted: Tally::default(),
            advanced: BTreeMap::new(),
        }
    }

    /// Tells the nodes whose requests are in no bundle, so that they send them to the next leader.
    pub fn resign(mut self, cx: &mut Context) -> Desk {
        let unrun = self.running.into_iter().flatten().chain(self.queue);
        self.desk.reply(cx, NO_SLOT, unrun.map(|it| (it.from, it.attempt, Bytes::new())));
        self.desk
    }

    /// Whether a new term would have other acceptors, more that take part, or a better leader.
    pub fn is_outdated(&self, cx: &Context) -> bool {
        let (voters, acceptors) = (cx.ground.voters(), &self.term.acceptors);
        self.is_declined
            || self.is_moving
            || self.is_needless
            || self.has_halted_in_vain(cx.now)
            || voters.len() != acceptors.len()
            || voters.iter().any(|it| !acceptors.contains(it))
    }

    /// Gives the last slot that may have run a request.
    pub fn halt(&mut self, schema: u64, until: Micros) -> u64 {
        self.halt = self.halt.max(Some((schema, until)));
        self.slot + u64::from(self.running.is_some())
    }

    /// The change may yet pass, and only the end of the term rules that out.
    fn has_halted_in_vain(&self, now: Micros) -> bool {
        self.halt.is_some_and(|(_, until)| now >= until)
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.pending.iter().all(|it| it.0.rows.is_empty())
    }

    pub fn wake_at(&self) -> Option<Micros> {
        self.began.filter(|_| self.is_due).map(|began| began + GAP)
    }

    /// A read waits for a bundle too, since only that proves that the term still lives.
    pub fn on_forward(
        &mut self,
        cx: &mut Context,
        from: Run,
        oldest: u64,
        requests: Vec<(u64, Request)>,
    ) {
        self.desk.note_oldest(from, oldest);
        for (attempt, request) in requests {
            if self.queue_bytes < QUEUE_BYTES && self.desk.admit(cx, from, attempt) {
                self.queue_bytes += request.size();
                let queued = Queued { from, attempt, request, since: cx.now };
                self.queue.push(queued);
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        for (bundle, offered) in &mut self.pending {
            if cx.now >= *offered + RETRY {
                *offered = cx.now;
                for Run { member, .. } in &self.term.acceptors {
                    let is_stuck = self.advanced.get(member).is_none_or(|at| cx.now >= at + RETRY);
                    if is_stuck && self.accepted.lacks(*member, bundle.slot) {
                        cx.send(*member, Message::Accept(bundle.clone(), Vec::new()));
                    }
                }
            }
        }
        if cx.now >= self.tidies_at {
            self.tidies_at = cx.now + RETRY;
            // Their nodes have given up.
            self.queue.retain(|it| cx.now < it.since + PATIENCE);
            self.count_queue();
            self.desk.tidy(cx.now);
        }
        let has_room = self.pending.iter().map(|it| it.0.size()).sum::<usize>() < WINDOW_BYTES;
        let (ground, (schema, schema_stamp)) = (cx.ground, cx.ground.schema());
        if self.halt.take_if(|it| it.0 < schema).is_some() {
            self.resumed_on = Some(schema_stamp);
        }
        let is_free = self.running.is_none() && has_room && !self.has_halted_in_vain(cx.now);
        let is_halted = self.halt.is_some();
        let is_ready = |it: &Queued| !is_halted && ground.holds(&it.request.after);
        let rest = self.began.map_or(Micros::MAX, |began| cx.now - began);
        let is_alone = self.pending.is_empty();
        self.is_due = is_free && self.queue.iter().any(is_ready);
        if self.is_due && (is_alone || rest >= GAP) || is_free && is_alone && rest >= BEAT {
            let batch = Vec::from_iter(self.queue.extract_if(.., |it| is_ready(it)));
            self.count_queue();
            let time = ground.time().max(self.time.max(ground.clock()) + 1);
            let stamp = HlcTimestamp { time, origin: self.term.id };
            let requests = batch.iter().map(|it| it.request.clone()).collect();
            cx.ask(Task::Execute { stamp, slot: self.slot + 1, requests });
            (self.running, self.began, self.is_due) = (Some(batch), Some(cx.now), false);
        }
    }

    fn count_queue(&mut self) {
        self.queue_bytes = self.queue.iter().map(|it| it.request.size()).sum();
    }

    pub fn on_ran(&mut self, cx: &mut Context, ran: Ran) {
        let Ran { stamp, sealed, rows, mut deps, results, is_needless } = ran;
        let mut batch = self.running.take().expect("the host was asked to run them");
        self.queue.splice(..0, batch.drain(results.len()..));
        (self.slot, self.time, self.is_needless) = (self.slot + 1, stamp.time, is_needless);
        deps.extend(self.resumed_on.take_if(|it| it.time < stamp.time));
        for queued in &batch {
            deps.extend(&queued.request.after);
        }
        let results = batch.iter().zip(results).map(|(it, result)| (it.from, it.attempt, result));
        self.desk.reply(cx, self.slot, results);
        // What is not older was not held. It counted as met because a seal has left it out.
        deps.retain(|dep| dep.time < stamp.time);
        let deps = self.declare(deps);
        let bundle = Arc::new(Bundle { stamp, slot: self.slot, sealed, deps, rows });
        let is_waiting =
            |it: &&Run| **it != cx.me && batch.iter().any(|queued| queued.from == **it);
        let waiting =
            Vec::from_iter(self.term.acceptors.iter().filter(is_waiting).map(|it| it.member));
        for Run { member, .. } in &self.term.acceptors {
            cx.send(*member, Message::Accept(bundle.clone(), waiting.clone()));
        }
        self.pending.push_back((bundle, cx.now));
    }

    /// A stamp stands for all that its origin wrote before.
    fn declare(&mut self, deps: Vec<HlcTimestamp>) -> Vec<HlcTimestamp> {
        let mut fresh = BTreeMap::new();
        for dep in deps {
            let declared = self.declared.entry(dep.origin).or_default();
            if dep.time > *declared {
                *declared = dep.time;
                fresh.insert(dep.origin, dep);
            }
        }
        fresh.into_values().collect()
    }

    pub fn on_accepted(&mut self, cx: &mut Context, from: MemberId, slot: u64) {
        if self.accepted.lacks(from, slot) {
            self.advanced.insert(from, cx.now);
        }
        self.accepted.note(from, slot);
        let is_committed = |slot| self.accepted.is_committed(&self.term, slot);
        while let Some((bundle, _)) = self.pending.pop_front_if(|it| is_committed(it.0.slot)) {
            cx.out.push(Output::Publish(bundle));
        }
    }
}
