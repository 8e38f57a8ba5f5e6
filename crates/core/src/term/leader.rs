//! Puts requests in bundles, and publishes each once most acceptors have saved it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use super::{Bundle, Context, Message, Output, PATIENCE, RETRY, Request, Run, Term, WINDOW_BYTES};
use crate::ids::{HlcTimestamp, MILLI, MemberId, Micros};

/// Bundles begin at least this far apart.
const GAP: Micros = 5 * MILLI;
/// With no request, an empty bundle shows this often that the term lives.
const BEAT: Micros = 500 * MILLI;

pub(super) struct Leader {
    pub term: Term,
    /// Whether some acceptor has left the term.
    pub is_declined: bool,
    queue: Vec<Queued>,
    /// What the host is running.
    running: Option<(HlcTimestamp, Vec<Queued>)>,
    /// The slot and time of the last bundle, and when it began.
    slot: u64,
    time: Micros,
    began: Option<Micros>,
    /// Whether some request waits only for the gap to pass.
    is_due: bool,
    /// The bundles that are not yet published, and when each was last offered.
    pending: VecDeque<(Arc<Bundle>, Micros)>,
    accepted: BTreeMap<MemberId, u64>,
}

struct Queued {
    from: Run,
    attempt: u64,
    request: Request,
    since: Micros,
}

impl Queued {
    fn reply(&self, cx: &mut Context, term: &Term, slot: u64, result: Bytes) {
        let (to, attempt, term) = (self.from.origin, self.attempt, term.id);
        cx.send(self.from.member, Message::Reply { to, attempt, term, slot, result });
    }
}

impl Leader {
    pub fn new(cx: &mut Context, term: &Term) -> Self {
        cx.out.push(Output::Lead);
        Self {
            term: term.clone(),
            is_declined: false,
            queue: Vec::new(),
            running: None,
            slot: cx.ground.applied(),
            time: 0,
            began: None,
            is_due: false,
            pending: VecDeque::new(),
            accepted: BTreeMap::new(),
        }
    }

    /// Whether a new term would have other acceptors, or more that take part.
    pub fn is_outdated(&self, cx: &Context) -> bool {
        let (voters, acceptors) = (cx.ground.voters(), &self.term.acceptors);
        self.is_declined
            || voters.len() != acceptors.len()
            || voters.iter().any(|it| !acceptors.contains(it))
    }

    pub fn wake_at(&self) -> Option<Micros> {
        self.began.filter(|_| self.is_due).map(|began| began + GAP)
    }

    /// A read waits for a bundle too, since only that proves that the term still lives.
    pub fn on_forward(&mut self, cx: &mut Context, from: Run, attempt: u64, request: Request) {
        let queued = Queued { from, attempt, request, since: cx.now };
        self.queue.push(queued);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        for (bundle, offered) in &mut self.pending {
            if cx.now >= *offered + RETRY {
                *offered = cx.now;
                offer(cx, &self.term, &self.accepted, bundle);
            }
        }
        // Their nodes have given up.
        self.queue.retain(|it| cx.now < it.since + PATIENCE);
        let has_room = self.pending.iter().map(|it| it.0.size()).sum::<usize>() < WINDOW_BYTES;
        let (ground, is_free) = (cx.ground, self.running.is_none() && has_room);
        let is_ready = |it: &Queued| ground.holds(&it.request.after);
        let rest = self.began.map_or(Micros::MAX, |began| cx.now - began);
        self.is_due = is_free && self.queue.iter().any(is_ready);
        if self.is_due && rest >= GAP || is_free && self.pending.is_empty() && rest >= BEAT {
            let batch = Vec::from_iter(self.queue.extract_if(.., |it| is_ready(it)));
            self.time = ground.time().max(self.time.max(ground.clock()) + 1);
            let stamp = HlcTimestamp { time: self.time, origin: self.term.id };
            let bodies = batch.iter().map(|it| it.request.body.clone()).collect();
            cx.out.push(Output::Execute { stamp, bodies });
            (self.running, self.began, self.is_due) = (Some((stamp, batch)), Some(cx.now), false);
        }
    }

    pub fn on_ran(
        &mut self,
        cx: &mut Context,
        rows: Bytes,
        mut deps: Vec<HlcTimestamp>,
        results: Vec<Bytes>,
    ) {
        let (stamp, mut batch) = self.running.take().expect("the host was asked to run them");
        self.queue.splice(..0, batch.drain(results.len()..));
        self.slot += 1;
        for (queued, result) in batch.iter().zip(results) {
            deps.extend(&queued.request.after);
            queued.reply(cx, &self.term, self.slot, result);
        }
        // A stamp stands for all that its origin wrote before.
        deps.sort_unstable_by_key(|it| (it.origin, std::cmp::Reverse(it.time)));
        deps.dedup_by_key(|it| it.origin);
        let bundle = Arc::new(Bundle { stamp, slot: self.slot, deps, rows });
        offer(cx, &self.term, &self.accepted, &bundle);
        self.pending.push_back((bundle, cx.now));
    }

    pub fn on_accepted(&mut self, cx: &mut Context, from: MemberId, slot: u64) {
        let known = self.accepted.entry(from).or_default();
        *known = slot.max(*known);
        let holders = |slot| self.accepted.values().filter(|it| **it >= slot).count();
        let is_committed = |slot| 2 * holders(slot) > self.term.acceptors.len();
        while let Some((bundle, _)) = self.pending.pop_front_if(|it| is_committed(it.0.slot)) {
            cx.out.push(Output::Publish(bundle));
        }
    }
}

fn offer(cx: &mut Context, term: &Term, accepted: &BTreeMap<MemberId, u64>, bundle: &Arc<Bundle>) {
    for Run { member, .. } in &term.acceptors {
        if accepted.get(member).is_none_or(|slot| *slot < bundle.slot) {
            cx.send(*member, Message::Accept(bundle.clone()));
        }
    }
}
