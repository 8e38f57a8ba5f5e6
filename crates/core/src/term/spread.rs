//! Keeps a request from the leader until the large writes that it follows have reached the acceptors.
//!
//! Its bundle will depend on those writes, and every later bundle on that one. So if it went at once, all claims
//! would wait for them. A small write travels as fast as the request, and nobody is asked about it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Context, Message, TICK, Term};
use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId, SECOND};

/// Once most acceptors have them, the others get as long again, up to this. They stand for the rest of the fleet,
/// whose own claims are answered only when it has those writes.
const GRACE: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Spread {
    /// For each origin, the times of the first and the last large write that the acceptors may lack.
    large: BTreeMap<OriginId, (Micros, Micros)>,
    /// How much of those origins this node's own writes depend on.
    followed: BTreeMap<OriginId, Micros>,
    inquiry: Option<Inquiry>,
}

struct Inquiry {
    term: OriginId,
    stamps: Vec<HlcTimestamp>,
    began: Micros,
    asks_at: Micros,
    holders: BTreeSet<MemberId>,
    /// It is set once most hold them.
    ends_at: Option<Micros>,
}

impl Spread {
    pub fn note_large(&mut self, HlcTimestamp { origin, time }: HlcTimestamp) {
        self.large.entry(origin).or_insert((time, time)).1 = time;
    }

    pub fn note_followed(&mut self, deps: &[HlcTimestamp]) {
        for dep in deps.iter().filter(|it| self.large.contains_key(&it.origin)) {
            self.followed.insert(dep.origin, dep.time);
        }
    }

    /// What a request must wait for, if it follows these and this node's own writes.
    pub fn awaited(&self, after: &[HlcTimestamp]) -> Vec<HlcTimestamp> {
        let followed = self.followed.iter().map(|(&origin, &time)| HlcTimestamp { origin, time });
        let causes = after.iter().copied().chain(followed).filter(|it| self.may_lack(it));
        causes
            .map(|it| HlcTimestamp { time: it.time.min(self.large[&it.origin].1), ..it })
            .collect()
    }

    /// What any write of this run must wait for, a decree too.
    pub fn burden(&self, origin: OriginId) -> Vec<HlcTimestamp> {
        self.awaited(&[HlcTimestamp { origin, time: Micros::MAX }])
    }

    /// Whether most acceptors have yet to say that they hold the writes which they are asked about.
    pub fn is_pending(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|it| it.ends_at.is_none())
    }

    /// Whether the acceptors may lack a large write of that origin, up to this one.
    pub fn may_lack(&self, stamp: &HlcTimestamp) -> bool {
        self.large.get(&stamp.origin).is_some_and(|(first, _)| *first <= stamp.time)
    }

    pub fn on_holds(&mut self, from: MemberId, stamps: &[HlcTimestamp]) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.stamps == stamps) {
            inquiry.holders.insert(from);
        }
    }

    /// Asks about the writes that requests wait for, and forgets those that have spread.
    pub fn poll<'a>(
        &mut self,
        cx: &mut Context,
        term: &Term,
        awaited: impl Iterator<Item = &'a HlcTimestamp>,
    ) {
        // The wait for a lost majority says nothing of how long the writes take.
        self.inquiry.take_if(|it| it.term != term.id && it.ends_at.is_none());
        if let Some(inquiry) = self.inquiry.take_if(|it| it.is_over(cx.now, term)) {
            inquiry.stamps.into_iter().for_each(|it| self.forget(it));
        }
        let mut awaited = awaited.filter(|it| self.may_lack(it)).peekable();
        if awaited.peek().is_none() {
            return self.inquiry = None;
        }
        if self.inquiry.is_none() {
            let stamps = Vec::from_iter(BTreeSet::from_iter(awaited.copied()));
            let (began, holders) = (cx.now, BTreeSet::new());
            self.inquiry = Some(Inquiry {
                term: term.id,
                stamps,
                began,
                asks_at: began,
                holders,
                ends_at: None,
            });
        }
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| cx.now >= it.asks_at) else { return };
        inquiry.asks_at = cx.now + TICK;
        for run in term.acceptors.iter().filter(|it| !inquiry.holders.contains(&it.member)) {
            cx.send(run.member, Message::Seek(inquiry.stamps.clone()));
        }
    }

    fn forget(&mut self, HlcTimestamp { origin, time }: HlcTimestamp) {
        match self.large.get_mut(&origin) {
            Some((first, last)) if time < *last => *first = (*first).max(time + 1),
            _ => _ = (self.large.remove(&origin), self.followed.remove(&origin)),
        }
    }
}

impl Inquiry {
    fn is_over(&mut self, now: Micros, term: &Term) -> bool {
        let holders = term.acceptors.iter().filter(|it| self.holders.contains(&it.member)).count();
        if 2 * holders > term.acceptors.len() {
            self.ends_at.get_or_insert(now + GRACE.min(now - self.began));
        }
        let is_due = self.ends_at.is_some_and(|at| now >= at);
        holders == term.acceptors.len() || is_due && self.holders.contains(&term.leader.member)
    }
}
