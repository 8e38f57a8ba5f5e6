//! What a janitor deletes. Several may delete the same row, which does no harm.

use std::collections::{BTreeMap, BTreeSet};

use super::{Duty, Presence};
use crate::ids::{MILLI, MemberId, Micros, SECOND};

/// How long each janitor waits for the one before it.
const TURN: Micros = 500 * MILLI;
/// One that has stepped in stops after this long, to see whether it is still needed.
const STINT: Micros = SECOND;

/// Each map says since when this node has held those rows.
#[derive(Debug, Default)]
pub struct Janitor {
    presences: BTreeMap<Presence, Micros>,
    strangers: BTreeMap<MemberId, Micros>,
}

#[derive(Debug, Default)]
pub struct Verdicts {
    /// The rows to delete.
    pub hidden: Vec<Presence>,
    /// Dead members that the engine must ask for again, since they may have written after it did.
    pub doubted: Vec<MemberId>,
}

impl Janitor {
    /// Judges all the presence rows, as they were read before `now`.
    pub fn judge(&mut self, now: Micros, duty: &Duty, rows: &[Presence]) -> Verdicts {
        let since = |row: &Presence| (*row, self.presences.get(row).copied().unwrap_or(now));
        self.presences = rows.iter().map(since).collect();
        let mut verdicts = Verdicts::default();
        for (row, since) in &self.presences {
            match duty.silent.get(&row.member) {
                Some(silent_from) if silent_from >= since => verdicts.hidden.push(*row),
                Some(_) => verdicts.doubted.push(row.member),
                None => {}
            }
        }
        verdicts
    }

    /// Of the members that had rows before `now`, those that are gone for good. One that this node
    /// does not know may be a newcomer, until the node has caught up with the voters once more.
    pub fn departed(
        &mut self,
        now: Micros,
        duty: &Duty,
        holders: &BTreeSet<MemberId>,
    ) -> Vec<MemberId> {
        let since = |id: &MemberId| (*id, self.strangers.get(id).copied().unwrap_or(now));
        self.strangers = holders.difference(&duty.members).map(since).collect();
        let is_proved = |since: Micros| duty.fresh_at.is_some_and(|fresh| fresh > since);
        self.strangers.iter().filter(|it| is_proved(*it.1)).map(|it| *it.0).collect()
    }
}

/// Takes turns at one table's expired rows. Every janitor deletes the oldest first, so a change of
/// the oldest row shows that another is at work.
#[derive(Debug)]
pub struct Sweep<Row> {
    oldest: Option<Row>,
    since: Micros,
}

impl<Row> Default for Sweep<Row> {
    fn default() -> Self {
        Self { oldest: None, since: 0 }
    }
}

impl<Row: PartialEq> Sweep<Row> {
    /// Whether to delete some expired rows now, given the oldest of them.
    pub fn is_due(&mut self, now: Micros, duty: &Duty, oldest: Option<Row>) -> bool {
        let wait = Micros::from(duty.turn) * TURN;
        if oldest != self.oldest || now >= self.since + wait + STINT {
            (self.oldest, self.since) = (oldest, now);
        }
        self.oldest.is_some() && now >= self.since + wait
    }

    /// Says which is the oldest after this janitor's own delete.
    pub fn swept(&mut self, oldest: Option<Row>) {
        self.oldest = oldest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_janitor_steps_in_once_the_oldest_row_has_outlasted_those_before_it() {
        let (mut sweep, third) = (Sweep::default(), Duty { turn: 2, ..Duty::default() });
        let mut is_due = |turns: u64, row| sweep.is_due(turns * TURN, &third, Some(row));
        assert!((0..6).all(|turns| !is_due(turns, turns)), "another is at work");
        assert_eq!([6, 7, 8].map(|turns| is_due(turns, 9)), [false, false, true]);
    }
}
