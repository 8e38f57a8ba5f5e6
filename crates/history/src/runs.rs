//! The origins that have run on this directory, and the undos that they left unfinished.
//!
//! Once an origin is closed, the fleet remembers only when it ended. This remembers when it last wrote,
//! so that the time in between does not count as a gap.

use std::collections::BTreeMap;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use serde::{Deserialize, Serialize};

use crate::leads::Leads;
use crate::{Held, Span, Spans};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Runs {
    /// For each, the times of its last write and of its last transaction, as of the latest start.
    ends: BTreeMap<OriginId, (Micros, Micros)>,
    /// By the transaction that each undoes, or by [`follow_up_to`](crate::undo::follow_up_to).
    pub unfinished_undos: BTreeMap<HlcTimestamp, Held>,
    /// What each of those was told to ignore. It follows the rest, where 0.4.0 does not look.
    #[serde(skip)]
    pub ignored: BTreeMap<HlcTimestamp, Vec<HlcTimestamp>>,
    /// How far each had come when the next run began. It may have gone on elsewhere, if this directory
    /// is a copy.
    #[serde(skip)]
    left_at: BTreeMap<OriginId, Micros>,
    #[serde(skip)]
    pub leads: Leads,
    /// For each transaction whose undo is unfinished, the times in which an origin is known to have
    /// written none of its rows. This comes last in the file.
    #[serde(skip)]
    pub unrelated: BTreeMap<HlcTimestamp, Spans>,
}

/// The note of an undo that may have overwritten writes which it has yet to put back.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Unfinished {
    /// What the node held when it planned the undo.
    pub held: Held,
    /// The transactions that it was told to ignore.
    pub ignored: Vec<HlcTimestamp>,
}

impl Runs {
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        match postcard::take_from_bytes(bytes)? {
            (runs, []) => Ok(runs),
            (runs, rest) => {
                let ((ignored, left_at, leads), rest) = postcard::take_from_bytes(rest)?;
                let unrelated = postcard::from_bytes(rest).unwrap_or_default();
                Ok(Self { ignored, left_at, leads, unrelated, ..runs })
            }
        }
    }

    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        postcard::to_stdvec(&(self, &self.ignored, &self.left_at, &self.leads, &self.unrelated))
    }

    pub fn unfinished_undo(&self, target: HlcTimestamp) -> Option<Unfinished> {
        let held = self.unfinished_undos.get(&target)?.clone();
        Some(Unfinished { held, ignored: self.ignored.get(&target).cloned().unwrap_or_default() })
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

    /// An undo without a note counts as finished. So the only others to go are those whose
    /// transactions have `expired`, for which a repeat is refused.
    pub fn set_unfinished_undo(
        &mut self,
        target: HlcTimestamp,
        note: Option<Unfinished>,
        expired: Micros,
    ) {
        self.unfinished_undos.retain(|it, _| *it != target && it.time > expired);
        self.ignored.retain(|it, _| self.unfinished_undos.contains_key(it));
        if let Some(Unfinished { held, ignored }) = note {
            self.unfinished_undos.insert(target, held);
            self.ignored.insert(target, ignored);
        }
        self.unrelated.retain(|it, _| self.unfinished_undos.contains_key(it));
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
    fn the_note_of_an_unfinished_undo_stays_until_its_transaction_expires() {
        let (mut runs, at) = (Runs::default(), |time| HlcTimestamp { origin: OriginId(1), time });
        (1..=1000)
            .for_each(|time| runs.set_unfinished_undo(at(time), Some(Unfinished::default()), 0));
        assert_eq!(runs.unfinished_undos.len(), 1000);
        runs.set_unfinished_undo(at(1000), None, 998);
        assert_eq!(Vec::from_iter(runs.unfinished_undos.into_keys()), [at(999)]);
    }

    #[test]
    fn this_release_and_the_fourth_read_each_others_notes() {
        type Fourth = (BTreeMap<OriginId, (Micros, Micros)>, BTreeMap<HlcTimestamp, Held>);
        let at = |time| HlcTimestamp { origin: OriginId(1), time };
        let fourth: Fourth = ([(OriginId(1), (2, 3))].into(), [(at(1), Held::default())].into());
        let mut runs = Runs::decode(&postcard::to_stdvec(&fourth).unwrap()).unwrap();
        assert_eq!(runs.unfinished_undo(at(1)), Some(Unfinished::default()));
        let note = Some(Unfinished { ignored: vec![at(2)], ..Unfinished::default() });
        runs.set_unfinished_undo(at(1), note.clone(), 0);
        let bytes = runs.encode().unwrap();
        assert_eq!(Runs::decode(&bytes).unwrap().unfinished_undo(at(1)), note);
        assert_eq!(postcard::from_bytes(&bytes), Ok(fourth));
    }
}
