//! The leader's record of the attempts that it has been sent. It runs none twice, and repeats lost replies.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Context, Message, PATIENCE, Run, in_frames};
use crate::ids::{Micros, OriginId};

/// No term keeps this slot, so a reply that names it says that the attempt never ran.
pub(super) const NO_SLOT: u64 = u64::MAX;

pub(super) struct Desk {
    pub term: OriginId,
    senders: BTreeMap<Run, Sender>,
}

#[derive(Default)]
struct Sender {
    /// It has given up on all attempts before this one.
    oldest: u64,
    /// Each with its slot and result, while those are of use.
    attempts: BTreeMap<u64, Option<(u64, Bytes)>>,
    /// When it was last sent a result that is still kept.
    replied_at: Option<Micros>,
}

impl Desk {
    pub fn new(term: OriginId) -> Self {
        Self { term, senders: BTreeMap::new() }
    }

    pub fn note_oldest(&mut self, from: Run, oldest: u64) {
        let sender = self.senders.entry(from).or_default();
        if oldest > sender.oldest {
            (sender.oldest, sender.attempts) = (oldest, sender.attempts.split_off(&oldest));
        }
    }

    /// Whether the attempt is new. If it has run, its reply is sent again.
    pub fn admit(&mut self, cx: &mut Context, from: Run, attempt: u64) -> bool {
        let sender = self.senders.entry(from).or_default();
        let Some(known) = sender.attempts.get(&attempt) else {
            return attempt >= sender.oldest && sender.attempts.insert(attempt, None).is_none();
        };
        if let Some((slot, result)) = known.clone() {
            self.reply(cx, slot, [(from, attempt, result)]);
        }
        false
    }

    pub fn reply(
        &mut self,
        cx: &mut Context,
        slot: u64,
        results: impl IntoIterator<Item = (Run, u64, Bytes)>,
    ) {
        let mut by_run = BTreeMap::<_, Vec<_>>::new();
        for (run, attempt, result) in results {
            let sender = self.senders.entry(run).or_default();
            sender.attempts.entry(attempt).and_modify(|it| *it = Some((slot, result.clone())));
            sender.replied_at = Some(cx.now);
            by_run.entry(run).or_default().push((attempt, result));
        }
        for (Run { member, origin: to }, results) in by_run {
            for results in in_frames(results, |it| it.1.len()) {
                cx.send(member, Message::Reply { to, term: self.term, slot, results });
            }
        }
    }

    /// Drops the results that nobody waits for any more.
    pub fn tidy(&mut self, now: Micros) {
        for sender in self.senders.values_mut() {
            if sender.replied_at.take_if(|at| now >= *at + PATIENCE).is_some() {
                sender.attempts.values_mut().for_each(|it| *it = None);
            }
        }
    }
}
