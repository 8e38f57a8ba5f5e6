//! The origins that have run on this directory, and the terms that they have led.
//!
//! Once an origin is closed, the fleet remembers only when it ended. This remembers when it last wrote,
//! so that the time in between does not count as a gap.

use std::collections::BTreeMap;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};

use crate::leads::Leads;
use crate::{Held, Span};

#[derive(Default)]
pub(crate) struct Runs {
    /// For each, the times of its last write and of its last transaction, as of the latest start.
    ends: BTreeMap<OriginId, (Micros, Micros)>,
    /// How far each had come when the next run began. It may have gone on elsewhere, if this directory
    /// is a copy.
    left_at: BTreeMap<OriginId, Micros>,
    pub leads: Leads,
}

/// What earlier releases noted of their undos.
type Notes<T> = BTreeMap<HlcTimestamp, T>;

impl Runs {
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        match postcard::take_from_bytes::<(_, Notes<Held>)>(bytes)? {
            ((ends, _), []) => Ok(Self { ends, ..Self::default() }),
            ((ends, _), rest) => {
                let (_, left_at, leads): (Notes<Vec<HlcTimestamp>>, _, _) =
                    postcard::from_bytes(rest)?;
                Ok(Self { ends, left_at, leads })
            }
        }
    }

    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        let none = Notes::<()>::new();
        postcard::to_stdvec(&(&self.ends, &none, &none, &self.left_at, &self.leads))
    }

    /// Those that a fleet state knows, as `member` begins to run as `origin`.
    pub fn begin(&mut self, member: MemberId, origin: OriginId, fleet_state: &FleetState) {
        let is_known = |id: &OriginId| fleet_state.is_empty() || fleet_state.version(*id) > 0;
        self.ends.retain(|id, _| is_known(id));
        self.left_at.retain(|id, _| self.ends.contains_key(id));
        for id in self.ends.keys() {
            self.left_at.entry(*id).or_insert(match fleet_state.origins().get(id) {
                Some(run) if !fleet_state.is_retired(run.member) => run.time,
                None if fleet_state.is_empty() => 0,
                // It had ended before this directory stopped.
                _ => Micros::MAX,
            });
        }
        for (id, run) in fleet_state.origins() {
            if run.member == member || self.ends.contains_key(id) {
                self.left_at.entry(*id).or_insert(0);
                self.ends.insert(*id, (run.wrote.time, run.time));
            }
        }
        self.ends.insert(origin, (0, 0));
        self.left_at.remove(&origin);
    }

    pub fn has(&self, origin: OriginId) -> bool {
        self.ends.contains_key(&origin)
    }

    /// Adds a term that one of them has led, with the times of its last write and its last bundle.
    pub fn lead(&mut self, term: OriginId, end: (Micros, Micros)) {
        self.ends.insert(term, end);
        self.left_at.insert(term, 0);
    }

    pub fn origins(&self) -> Vec<OriginId> {
        self.ends.keys().copied().collect()
    }

    pub fn ran_here(&self) -> Vec<(OriginId, Micros)> {
        let until = |id| self.left_at.get(id).copied().unwrap_or(Micros::MAX);
        self.ends.keys().map(|id| (*id, until(id))).collect()
    }

    /// The times in which they are known to have written nothing.
    pub fn silences(&self) -> impl Iterator<Item = Span> {
        self.ends.iter().map(|(&origin, &(after, until))| Span { origin, after, until })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_of_earlier_releases_are_read_without_their_notes() {
        let (at, ends) = (HlcTimestamp::default(), BTreeMap::from([(OriginId(1), (2u64, 3u64))]));
        let (unfinished, ignored) =
            (Notes::from([(at, Held::default())]), Notes::from([(at, vec![at])]));
        let (left_at, unrelated) =
            (BTreeMap::from([(OriginId(1), 7u64)]), Notes::from([(at, crate::Spans::default())]));
        let fourth = postcard::to_stdvec(&(&ends, &unfinished)).unwrap();
        assert_eq!(Runs::decode(&fourth).unwrap().ends, ends);
        let fifth = postcard::to_stdvec(&(
            &ends,
            &unfinished,
            ignored,
            left_at,
            Leads::default(),
            unrelated,
        ));
        let again = Runs::decode(&fifth.unwrap()).unwrap().encode().unwrap();
        assert_eq!(Runs::decode(&again).unwrap().ran_here(), [(OriginId(1), 7)]);
    }
}
