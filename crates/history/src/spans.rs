//! Sets of times, one for each origin.

use std::collections::BTreeMap;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use serde::{Deserialize, Serialize};

/// The writes of one origin that are later than `after`, and no later than `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub origin: OriginId,
    pub after: Micros,
    pub until: Micros,
}

impl Span {
    /// Of one write alone.
    pub fn of(HlcTimestamp { origin, time }: HlcTimestamp) -> Self {
        Self { origin, after: time - 1, until: time }
    }
}

/// Each origin's spans are in order, and none touches the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(BTreeMap<OriginId, Vec<(Micros, Micros)>>);

impl Spans {
    /// Covers every write that a node holds.
    pub fn of_writes(fleet_state: &FleetState) -> Self {
        fleet_state.write_times().map(|(origin, until)| Span { origin, after: 0, until }).collect()
    }

    pub fn add(&mut self, Span { origin, after, until }: Span) {
        if after >= until {
            return;
        }
        let all = self.0.entry(origin).or_default();
        let touched =
            all.partition_point(|it| it.1 < after)..all.partition_point(|it| it.0 <= until);
        let joined =
            all[touched.clone()].iter().fold((after, until), |a, b| (a.0.min(b.0), a.1.max(b.1)));
        all.splice(touched, [joined]);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_any_of(&self, origins: &[OriginId]) -> bool {
        origins.iter().any(|it| self.0.contains_key(it))
    }

    pub fn contains(&self, HlcTimestamp { origin, time }: HlcTimestamp) -> bool {
        let all = self.of(origin);
        all.get(all.partition_point(|it| it.1 < time)).is_some_and(|it| it.0 < time)
    }

    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.0.iter().flat_map(|(&origin, all)| {
            all.iter().map(move |&(after, until)| Span { origin, after, until })
        })
    }

    /// The part that is later than `after`, and no later than `until`.
    pub fn between(&self, after: Micros, until: Micros) -> Self {
        let cut = |it: Span| Span { after: it.after.max(after), until: it.until.min(until), ..it };
        self.iter().map(cut).collect()
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for mut span in self.iter() {
            for &(after, until) in other.of(span.origin) {
                rest.add(Span { until: span.until.min(after), ..span });
                span.after = span.after.max(until);
            }
            rest.add(span);
        }
        rest
    }

    fn of(&self, origin: OriginId) -> &[(Micros, Micros)] {
        self.0.get(&origin).map_or(&[], Vec::as_slice)
    }
}

impl Extend<Span> for Spans {
    fn extend<T: IntoIterator<Item = Span>>(&mut self, spans: T) {
        spans.into_iter().for_each(|span| self.add(span));
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<T: IntoIterator<Item = Span>>(spans: T) -> Self {
        let mut all = Self::default();
        all.extend(spans);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_are_sets_of_times() {
        let (mut rng, origin) = (fastrand::Rng::with_seed(1), OriginId(1));
        for _ in 0..2000 {
            let [a, b] = [(); 2].map(|()| {
                let span = |_| Span { origin, after: rng.u64(..30), until: rng.u64(..30) };
                Vec::from_iter((0..5).map(span))
            });
            let rest = Spans::from_iter(a.clone()).without(&Spans::from_iter(b.clone()));
            for time in 0..32 {
                let has = |all: &[Span]| all.iter().any(|it| it.after < time && time <= it.until);
                assert_eq!(rest.contains(HlcTimestamp { origin, time }), has(&a) && !has(&b));
            }
            assert!(rest.of(origin).is_sorted_by(|a, b| a.1 < b.0));
        }
    }
}
