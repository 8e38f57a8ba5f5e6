//! Sends a node's requests to the leader, and answers each once its bundle has been applied here.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::spread::Spread;
use super::{
    Answer, Context, Ground, Message, PATIENCE, Participant, Request, SILENCE, TICK, Task,
    in_frames,
};
use crate::ids::{HlcTimestamp, MILLI, Micros, OriginId, SECOND};

/// A request that has no reply is sent again after this long. It is longer than any round trip.
const REPEAT: Micros = 600 * MILLI;
/// The bundles that end a silence may be a dead leader's last, which come just before the next term. So that term
/// counts as silent for this much longer.
const REVIVAL: Micros = 400 * MILLI;
/// While the term lives, a request may wait this long for large writes to spread.
const SPREAD_TIME: Micros = 30 * SECOND;

#[derive(Default)]
pub(super) struct Forwarder {
    /// By number. The leader runs each at most once.
    attempts: BTreeMap<u64, Attempt>,
    next: u64,
    unsent: Vec<u64>,
    /// The attempts that have run in each term and slot, with their results.
    replies: BTreeMap<(OriginId, u64), Vec<(u64, Bytes)>>,
    /// The highest attempt that has had a reply, and when that came.
    replied: (u64, Micros),
    reviews_at: Micros,
    /// The last term that was found silent, and until when that counts.
    silent: Option<(OriginId, Micros)>,
    /// Whether the last poll found a term to send to.
    has_leader: bool,
    pub spread: Spread,
}

struct Attempt {
    ticket: u64,
    request: Request,
    began: Micros,
    /// The large writes that it follows.
    awaited: Vec<HlcTimestamp>,
    sent: Option<Sent>,
    /// When to send it again, unless it has a reply.
    repeats_at: Option<Micros>,
    /// Its client no longer wants it, so it goes to no further term.
    is_withdrawn: bool,
}

/// An attempt's first sending.
#[derive(Clone, Copy)]
struct Sent {
    term: OriginId,
    at: Micros,
    /// The last slot that the node had applied. The attempt can be only in a later one.
    after: u64,
}

impl Participant {
    /// Whether a request that follows these would wait for a leader, or for large writes to spread.
    pub fn would_keep_back(&self, after: &[HlcTimestamp]) -> bool {
        let Forwarder { has_leader, spread, .. } = &self.forwarder;
        !has_leader || spread.awaited(after).iter().any(|it| spread.may_lack(it))
    }

    /// Gives up a request, which is still answered. True if it has not been sent, and so will never take effect.
    pub fn withdraw(&mut self, ticket: u64) -> bool {
        self.forwarder.attempts.values_mut().find(|it| it.ticket == ticket).is_some_and(|it| {
            it.is_withdrawn = true;
            it.sent.is_none()
        })
    }
}

impl Forwarder {
    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn submit(&mut self, began: Micros, ticket: u64, request: Request) {
        let (awaited, sent, repeats_at, is_withdrawn) = Default::default();
        self.enqueue(Attempt { ticket, request, began, awaited, sent, repeats_at, is_withdrawn });
    }

    /// Gives it a new number, under which it has not been sent.
    fn enqueue(&mut self, attempt: Attempt) {
        self.next += 1;
        self.unsent.push(self.next);
        let Request { after, body } = &attempt.request;
        let awaited = if body.is_empty() { Vec::new() } else { self.spread.awaited(after) };
        self.attempts
            .insert(self.next, Attempt { awaited, sent: None, repeats_at: None, ..attempt });
    }

    pub fn on_reply(&mut self, now: Micros, term: OriginId, slot: u64, results: Vec<(u64, Bytes)>) {
        for (number, result) in results {
            if self.attempts.get_mut(&number).is_some_and(|it| it.repeats_at.take().is_some()) {
                self.replied = self.replied.max((number, now));
                self.replies.entry((term, slot)).or_default().push((number, result));
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.settle(cx);
        let term = cx.ground.term().filter(|_| !cx.ground.is_broken());
        if let Some(term) = term {
            if cx.silence > SILENCE {
                self.silent = Some((term.id, cx.now + REVIVAL));
            }
            let awaited = self.unsent.iter().flat_map(|it| &self.attempts[it].awaited);
            // An acceptor may have to close the term, and its decree would wait for those writes too.
            let is_acceptor = term.acceptors.iter().any(|it| it.member == cx.me.member);
            let burden = if is_acceptor { self.spread.burden(cx.me.origin) } else { Vec::new() };
            self.spread.poll(cx, term, awaited.chain(&burden));
        }
        // What is never sent can be refused for certain.
        let term = term.filter(|it| self.silent_term(cx.now) != Some(it.id));
        self.has_leader = term.is_some();
        let mut due = if term.is_some() { self.take_unsent() } else { Vec::new() };
        if cx.now >= self.reviews_at {
            self.reviews_at = cx.now + TICK / 2;
            // While replies keep coming in order, the link is only full, and repeats would fill it further.
            let (replied, is_stuck) = (self.replied.0, cx.now >= self.replied.1 + REPEAT);
            let is_unanswered = |(number, it): &(&u64, &Attempt)| {
                (is_stuck || **number < replied)
                    && it.repeats_at.is_some_and(|at| cx.now >= at)
                    && it.sent.map(|it| it.term) == term.map(|it| it.id)
            };
            due.extend(self.attempts.iter().filter(is_unanswered).map(|it| *it.0));
            self.give_up(cx, &due, if term.is_some() { SPREAD_TIME } else { PATIENCE });
        }
        let (Some(term), Some(&oldest)) = (term, self.attempts.keys().next()) else { return };
        let requests = due.into_iter().filter_map(|number| {
            let attempt = self.attempts.get_mut(&number)?;
            attempt.sent.get_or_insert(Sent {
                term: term.id,
                at: cx.now,
                after: cx.ground.applied(),
            });
            attempt.repeats_at = Some(cx.now + REPEAT);
            Some((number, attempt.request.clone()))
        });
        for requests in in_frames(requests, |it| it.1.size()) {
            cx.send(term.leader.member, Message::Forward { term: term.id, oldest, requests });
        }
    }

    fn silent_term(&self, now: Micros) -> Option<OriginId> {
        self.silent.filter(|(_, until)| now < *until).map(|(term, _)| term)
    }

    /// Leaves those that are withdrawn, or wait for large writes.
    fn take_unsent(&mut self) -> Vec<u64> {
        let Self { attempts, unsent, spread, .. } = self;
        let is_free = |it: &mut u64| {
            !attempts[it].is_withdrawn && !attempts[it].awaited.iter().any(|it| spread.may_lack(it))
        };
        unsent.extract_if(.., is_free).collect()
    }

    fn settle(&mut self, cx: &mut Context) {
        let ground = cx.ground;
        let fate_of = |it: &(OriginId, u64)| is_kept(ground, it.0, it.1);
        let settled = Vec::from_iter(self.replies.extract_if(.., |it, _| fate_of(it).is_some()));
        for (place, results) in settled {
            for (number, result) in results {
                let Some(attempt) = self.attempts.remove(&number) else { continue };
                if fate_of(&place) == Some(true) {
                    cx.ask(Task::Answer(attempt.ticket, Answer::Decided(result)));
                } else {
                    // Its only run is gone with its bundle.
                    self.enqueue(attempt);
                }
            }
        }
    }

    /// Submits again what went to a term that has since ended without a further bundle.
    pub fn on_term_ended(&mut self, cx: &Context) {
        let has_missed = |_: &u64, it: &mut Attempt| {
            it.sent.is_some_and(|it| cx.ground.end_of(it.term).is_some_and(|end| end <= it.after))
        };
        for (_, attempt) in Vec::from_iter(self.attempts.extract_if(.., has_missed)) {
            self.enqueue(attempt);
        }
    }

    /// Those that are `due` get their chance first. The other unsent ones may wait for `unsent_time`.
    fn give_up(&mut self, cx: &mut Context, due: &[u64], unsent_time: Micros) {
        let now = cx.now;
        // No reply will come from its leader.
        let dead = self.silent_term(now).filter(|it| cx.ground.end_of(*it).is_some());
        let is_overdue = |number: &u64, it: &mut Attempt| match it.sent {
            Some(Sent { term, at, .. }) => now >= at + PATIENCE || Some(term) == dead,
            None => it.is_withdrawn || now >= it.began + unsent_time && !due.contains(number),
        };
        let overdue = Vec::from_iter(self.attempts.extract_if(.., is_overdue));
        if overdue.is_empty() {
            return;
        }
        for (_, it) in overdue {
            let answer = if it.sent.is_some() { Answer::Unknown } else { Answer::NoMajority };
            cx.ask(Task::Answer(it.ticket, answer));
        }
        self.unsent.retain(|number| self.attempts.contains_key(number));
        self.replies
            .retain(|_, results| results.iter().any(|it| self.attempts.contains_key(&it.0)));
    }
}

/// True once the node has applied this bundle, and false once it knows that nobody will. The end of a broken term
/// may leave out what this node applies after it has been asked.
fn is_kept(ground: &dyn Ground, term: OriginId, slot: u64) -> Option<bool> {
    match ground.end_of(term) {
        Some(end) => Some(slot <= end),
        None if ground.is_broken() => None,
        None => (ground.term()?.id == term && slot <= ground.applied()).then_some(true),
    }
}
