//! Sends a node's requests to the leader, and answers each once its bundle has been applied here.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Answer, Context, Ground, Message, Output, PATIENCE, Request, SILENCE};
use crate::ids::{HlcTimestamp, Micros, OriginId};

pub(super) struct Forwarder {
    /// By number. None is sent twice.
    attempts: BTreeMap<u64, Attempt>,
    next: u64,
    pub follows: Option<HlcTimestamp>,
}

struct Attempt {
    ticket: u64,
    request: Request,
    began: Micros,
    sent: Option<Micros>,
    reply: Option<(OriginId, u64, Bytes)>,
}

impl Forwarder {
    pub fn new(ground: &dyn Ground) -> Self {
        // An earlier run may have acknowledged any bundle that the node holds.
        Self { attempts: BTreeMap::new(), next: 0, follows: ground.last_bundle() }
    }

    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn submit(&mut self, began: Micros, ticket: u64, request: Request) {
        self.next += 1;
        self.attempts
            .insert(self.next, Attempt { ticket, request, began, sent: None, reply: None });
    }

    pub fn on_reply(&mut self, attempt: u64, term: OriginId, slot: u64, result: Bytes) {
        if let Some(attempt) = self.attempts.get_mut(&attempt) {
            attempt.reply = Some((term, slot, result));
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let ground = cx.ground;
        let fate_of = |it: &Attempt| it.reply.as_ref().and_then(|it| is_kept(ground, it.0, it.1));
        let settled = Vec::from_iter(self.attempts.extract_if(.., |_, it| fate_of(it).is_some()));
        for (_, attempt) in settled {
            if fate_of(&attempt) == Some(true)
                && let Some((_, _, result)) = attempt.reply
            {
                self.follows = cx.ground.last_bundle();
                cx.out.push(Output::Answer(attempt.ticket, Answer::Decided(result)));
            } else {
                // Its only run is gone with its bundle.
                self.submit(attempt.began, attempt.ticket, attempt.request);
            }
        }
        // What is never sent can be refused for certain.
        let term = ground.term().filter(|_| cx.silence <= SILENCE);
        self.attempts.retain(|number, it| {
            if let (None, Some(term)) = (it.sent, term) {
                it.sent = Some(cx.now);
                let (attempt, request) = (*number, it.request.clone());
                cx.send(term.leader.member, Message::Forward { term: term.id, attempt, request });
            }
            let is_overdue = cx.now >= it.sent.unwrap_or(it.began) + PATIENCE;
            if is_overdue {
                let answer = if it.sent.is_some() { Answer::Unknown } else { Answer::NoMajority };
                cx.out.push(Output::Answer(it.ticket, answer));
            }
            !is_overdue
        });
    }
}

/// True once the node has applied this bundle, and false once it knows that nobody will.
fn is_kept(ground: &dyn Ground, term: OriginId, slot: u64) -> Option<bool> {
    match ground.end_of(term) {
        Some(end) => Some(slot <= end),
        None => (ground.term()?.id == term && slot <= ground.applied()).then_some(true),
    }
}
