//! Measures for how long this node has lacked a transaction that a peer holds.
//!
//! Staleness cannot say that, since it covers only what most voters hold. A count of transactions
//! cannot either, since one of them may have a million rows.

use std::collections::{BTreeMap, VecDeque};

use crate::ids::{Micros, OriginId, SECOND, TxnId};

/// What no peer has shown for this long may have gone with its only holder.
const FORGOTTEN: Micros = 30 * SECOND;
/// The most marks that are kept for one origin.
const MAX_MARKS: usize = 32;

/// What keeps the oldest transaction that a node lacks from being committed there. An earlier
/// variant can be the cause of a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holdup {
    Snapshot,
    /// The writer has it.
    Writer,
    /// Some of its fragments are here.
    LargeTransaction,
    /// Nothing of it has come.
    Link,
    /// It is here, and something that it depends on is not.
    Dependency,
}

#[derive(Debug, Default)]
pub struct Arrears(BTreeMap<OriginId, Lack>);

#[derive(Debug, Default)]
struct Lack {
    /// Rising versions, each with the time when a peer first showed it.
    marks: VecDeque<(u64, Micros)>,
    shown_at: Micros,
}

impl Arrears {
    /// Notes that a peer holds a transaction which this node does not.
    pub fn note(&mut self, now: Micros, lacked: TxnId) {
        let Lack { marks, shown_at } = self.0.entry(lacked.origin).or_default();
        *shown_at = now;
        if marks.back().is_some_and(|(version, _)| *version >= lacked.version) {
            return;
        }
        if marks.len() == MAX_MARKS {
            // Those that are left stay spread over all the time for which the node is behind.
            let gap = |at: &usize| marks[at + 1].1.abs_diff(marks[at - 1].1);
            (1..MAX_MARKS - 1).min_by_key(gap).and_then(|at| marks.remove(at));
        }
        marks.push_back((lacked.version, now));
    }

    /// Drops what the node no longer lacks.
    pub fn settle(&mut self, now: Micros, is_lacked: impl Fn(TxnId) -> bool) {
        self.0.retain(|&origin, lack| {
            lack.marks.retain(|&(version, _)| is_lacked(TxnId { origin, version }));
            !lack.marks.is_empty() && now < lack.shown_at + FORGOTTEN
        });
    }

    /// Since when it has lacked the oldest, and the origins that it has lacked for so long.
    pub fn oldest(&self) -> Option<(Micros, impl Iterator<Item = OriginId>)> {
        let since = |lack: &Lack| lack.marks.front().map(|(_, at)| *at);
        let oldest = self.0.values().filter_map(since).min()?;
        let origins = self.0.iter().filter(move |(_, lack)| since(lack) == Some(oldest));
        Some((oldest, origins.map(|(origin, _)| *origin)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second a peer shows `shown(second)`, and the node holds `held(second)`.
    fn seconds_behind(end: u64, shown: fn(u64) -> u64, held: fn(u64) -> u64) -> Option<u64> {
        let mut arrears = Arrears::default();
        for second in 1..=end {
            if shown(second) > held(second) {
                arrears
                    .note(second * SECOND, TxnId { origin: OriginId(1), version: shown(second) });
            }
            arrears.settle(second * SECOND, |id| id.version > held(second));
        }
        arrears.oldest().map(|(since, _)| end - since / SECOND)
    }

    #[test]
    fn one_lacked_transaction_counts_for_its_time_and_many_on_their_way_do_not() {
        assert_eq!(seconds_behind(100, |_| 1, |_| 0), Some(99));
        assert_eq!(seconds_behind(100, |at| at * 9000, |at| at * 9000 - 5000), Some(0));
        assert_eq!(seconds_behind(100, |_| 1, |at| at / 100), None);
    }

    #[test]
    fn a_node_that_falls_further_behind_is_measured_with_few_marks() {
        let behind = seconds_behind(1000, |at| at, |at| at / 2).unwrap();
        assert!((450..=500).contains(&behind), "{behind}");
    }

    #[test]
    fn what_no_peer_shows_any_more_is_forgotten() {
        let shown = |at| u64::from(at < 10);
        assert_eq!(seconds_behind(30, shown, |_| 0), Some(29));
        assert_eq!(seconds_behind(40, shown, |_| 0), None);
    }
}
