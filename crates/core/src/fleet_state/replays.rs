//! Records which stranded writes have been made again.
//!
//! A replay names them in its head. So the record is atomic with the write, every snapshot carries it,
//! and a replay that is itself lost or stranded takes its record along.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::FleetState;
use crate::control::Span;
use crate::ids::{HlcTimestamp, Micros, OriginId};

/// By the run that replayed them.
pub(super) type Replayed = BTreeMap<OriginId, Spans>;

/// Each span's last time, under its origin and first time. No two of them overlap or touch, so a list
/// that is replayed write by write takes one entry, and the order of adding leaves no trace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Spans(BTreeMap<(OriginId, Micros), Micros>);

impl Spans {
    fn iter(&self) -> impl Iterator<Item = Span> {
        self.0.iter().map(|(&(origin, first), &last)| Span { origin, first, last })
    }

    fn of(spans: impl Iterator<Item = Span>) -> Self {
        let mut all = Self::default();
        spans.for_each(|it| all.add(it));
        all
    }

    /// The parts of a span that these lack.
    fn lacked(&self, span: Span) -> Vec<Span> {
        let (mut rest, mut parts) = (Some(span), Vec::new());
        while let Some(span) = rest {
            let near = self.last_within(span);
            let first = near.map_or(span.first, |it| it.last.saturating_add(1));
            parts.extend((first <= span.last).then_some(Span { first, ..span }));
            rest = near
                .filter(|it| it.first > span.first)
                .map(|it| Span { last: it.first - 1, ..span });
        }
        parts
    }

    fn add(&mut self, Span { origin, mut first, mut last }: Span) {
        while let Some(near) = self.last_within(Span {
            origin,
            first: first.saturating_sub(1),
            last: last.saturating_add(1),
        }) {
            self.0.remove(&(origin, near.first));
            (first, last) = (first.min(near.first), last.max(near.last));
        }
        self.0.insert((origin, first), last);
    }

    /// The last that overlaps the span.
    fn last_within(&self, Span { origin, first, last }: Span) -> Option<Span> {
        let (&(_, from), &to) = self.0.range((origin, 0)..=(origin, last)).next_back()?;
        (to >= first).then_some(Span { origin, first: from, last: to })
    }
}

impl FleetState {
    pub fn is_replayed(&self, write: HlcTimestamp) -> bool {
        self.is_any_replayed(Span::of(write))
    }

    pub fn is_any_replayed(&self, span: Span) -> bool {
        self.since_6.replayed.values().any(|it| it.last_within(span).is_some())
    }

    /// The parts of these spans that no replay has named.
    pub fn unreplayed(&self, spans: Vec<Span>) -> Vec<Span> {
        let without = |spans: Vec<_>, done: &Spans| {
            spans.into_iter().flat_map(|it| done.lacked(it)).collect()
        };
        self.since_6.replayed.values().fold(spans, without)
    }

    /// What the replays that only this node holds have named, apart from the `known` spans.
    pub fn replayed_beyond(&self, other: &Self, known: &[Span]) -> Vec<Span> {
        let beyond = |(run, spans): (&OriginId, &Spans)| {
            let theirs = other.since_6.replayed.get(run).into_iter().flat_map(Spans::iter);
            let known = Spans::of(theirs.chain(known.iter().copied()));
            Vec::from_iter(spans.iter().flat_map(|it| known.lacked(it)))
        };
        self.since_6.replayed.iter().flat_map(beyond).collect()
    }

    pub(super) fn note_replayed(&mut self, run: OriginId, spans: impl Iterator<Item = Span>) {
        for span in spans.filter(|it| it.first <= it.last) {
            self.since_6.replayed.entry(run).or_default().add(span);
        }
    }

    pub(super) fn merge_replayed(&mut self, other: &Self) {
        other.since_6.replayed.iter().for_each(|(run, it)| self.note_replayed(*run, it.iter()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_in_any_order_give_one_record_which_has_just_their_writes() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..500 {
            let span = |_| {
                let first = rng.u64(1..60);
                Span { origin: OriginId(rng.u64(..2)), first, last: first + rng.u64(..6) }
            };
            let spans = Vec::from_iter((0..16).map(span));
            let state_of = |spans: &mut dyn Iterator<Item = &Span>| {
                let mut state = FleetState::default();
                state.note_replayed(OriginId(7), spans.copied());
                state
            };
            let (all, some) = (state_of(&mut spans.iter()), state_of(&mut spans[..4].iter()));
            assert_eq!(all, state_of(&mut spans.iter().rev()));
            let mut merged = state_of(&mut spans[3..].iter());
            merged.merge_replayed(&some);
            assert_eq!(all, merged);
            let beyond = state_of(&mut all.replayed_beyond(&some, &spans[4..6]).iter());
            for write in (0..140).map(|it| HlcTimestamp { time: it / 2, origin: OriginId(it % 2) })
            {
                let is_in = |spans: &[Span]| spans.iter().any(|it| it.covers(write));
                assert_eq!(all.is_replayed(write), is_in(&spans));
                assert_eq!(beyond.is_replayed(write), is_in(&spans) && !is_in(&spans[..6]));
            }
        }
    }
}
