//! Has the leader halt before a linearizable table is changed.
//!
//! The leader then runs no request until it has the next schema. The change depends on its last bundle, and may pass
//! only in that term. So every bundle is before the change on all nodes, or has run on it. It would not be enough for
//! acceptors to refuse older bundles, since a tail may keep what only the leader has saved.

use super::{Answer, Context, Message, RETRY, Task};
use crate::ids::{Micros, OriginId, SECOND};

/// The leader stays halted this long after the change must have been offered.
const VOTE_TIME: Micros = SECOND;

/// A request that the leader of `term` run nothing more on the schema of this number.
#[derive(Clone, Copy, Debug)]
pub struct Halt {
    pub term: OriginId,
    pub schema: u64,
    /// How long it is until the change must have been offered.
    pub time: Micros,
}

#[derive(Default)]
pub(super) struct Halter(Vec<Asked>);

struct Asked {
    ticket: u64,
    halt: Halt,
    ends_at: Micros,
    asks_at: Micros,
    /// The last in which the leader has run a request.
    slot: Option<u64>,
}

impl Halter {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ask(&mut self, now: Micros, ticket: u64, halt: Halt) {
        self.0.push(Asked { ticket, halt, ends_at: now + halt.time, asks_at: now, slot: None });
    }

    pub fn on_halted(&mut self, term: OriginId, schema: u64, slot: u64) {
        for it in self.0.iter_mut().filter(|it| (it.halt.term, it.halt.schema) == (term, schema)) {
            it.slot = Some(slot);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let ground = cx.ground;
        self.0.retain_mut(|it| {
            let Halt { term, schema, .. } = it.halt;
            let answer = match ground.term().filter(|open| open.id == term && cx.now < it.ends_at) {
                None => Answer::NoMajority,
                // The change needs some bundle of the term to depend on.
                Some(_) if it.slot.is_some_and(|slot| slot.max(1) <= ground.applied()) => {
                    Answer::Decided(Default::default())
                }
                Some(open) => {
                    if it.slot.is_none() && cx.now >= it.asks_at {
                        it.asks_at = cx.now + RETRY;
                        let time = it.ends_at - cx.now + VOTE_TIME;
                        cx.send(open.leader.member, Message::Halt { term, schema, time });
                    }
                    return true;
                }
            };
            cx.ask(Task::Answer(it.ticket, answer));
            false
        });
    }
}
