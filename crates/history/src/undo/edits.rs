//! Tells the edits of a row that an undo brought back from those of its earlier self.
//!
//! If a member that the undo could not ask had deleted the row too, the row goes again, unless it has
//! been edited since. But a later stamp does not show that: a node that is cut off goes on updating
//! its old copy. That node's history knows which row it had, and a log can show it too.

use std::collections::BTreeSet;

use foldhash::HashMap;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::Op;
use meshrow_core::txn::Txn;
use serde::{Deserialize, Serialize};

use super::unaware::Unaware;
use super::{RowId, Undoing};
use crate::History;

/// An update, and an earlier insert of the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Edit {
    pub update: HlcTimestamp,
    insert: HlcTimestamp,
}

impl History {
    /// For those of these `edits` that it can judge, whether the update was made to the row of that
    /// insert. They are in order. This blocks.
    pub fn judge_edits(&self, edits: &[Edit], now: Micros) -> Vec<(Edit, bool)> {
        let after = edits.first().map_or(Micros::MAX, |it| it.update.time.saturating_sub(1));
        let mut judged = Vec::new();
        for entry in self.newest_first(after, now) {
            let from = edits.partition_point(|it| it.update < entry.stamp);
            for &edit in edits[from..].iter().take_while(|it| it.update == entry.stamp) {
                let is_held = entry.source.held.covers(edit.insert).then_some(true);
                let had_it = is_held.or(entry.built_on.as_ref().map(|it| it.covers(edit.insert)));
                judged.extend(had_it.map(|had_it| (edit, had_it)));
            }
        }
        judged
    }
}

impl Undoing {
    /// The updates of rows that a rival deleted, with later stamps than those rows' return.
    fn late_updates(&self) -> impl Iterator<Item = (RowId, Edit)> {
        let of_rows =
            self.rivals.iter().filter(|_| self.only_gives_way).filter_map(|(row, rivals)| {
                let settled = self.settled.get(row).map(|by| &self.undone_follow_ups[by]);
                rivals.outcome(settled.unwrap_or(&self.entry.source.held)).by(Op::Delete)?;
                let born = self.births.get(row).filter(|_| !self.rows[row].is_new);
                let insert = *born.unwrap_or(&self.entry.stamp);
                let counts = move |it: &HlcTimestamp| {
                    *it > insert && !settled.is_some_and(|held| held.covers(*it))
                };
                let updates = rivals.editors.iter().copied().filter(counts);
                Some(updates.map(move |update| (*row, Edit { update, insert })))
            });
        of_rows.flatten()
    }

    /// What it must ask the members that made these updates, once it has been shown its rivals.
    pub fn doubts(&self) -> BTreeSet<Edit> {
        self.late_updates()
            .map(|it| it.1)
            .filter(|it| it.update.origin != it.insert.origin)
            .collect()
    }

    /// Settles those doubts that no member has, as far as the log can. This blocks.
    pub fn settle_doubts_by(&mut self, log: &meshrow_log::Reader) {
        let mut doubts = self.doubts();
        doubts.retain(|it| !self.known_edits.contains_key(it));
        if doubts.is_empty() {
            return;
        }
        let mut inserts =
            HashMap::from_iter(doubts.iter().map(|it| (it.insert, Unaware::of(it.insert))));
        let records = log.recent(log.end() - log.start()).map_while(Result::ok);
        for txn in records.filter_map(|(_, record)| Txn::decode(record.payload).ok()) {
            for (&insert, unaware) in &mut inserts {
                let edit = Edit { update: txn.stamp(), insert };
                if unaware.follow(&txn) && doubts.contains(&edit) {
                    self.known_edits.insert(edit, false);
                }
            }
        }
    }

    /// The rows that a rival deleted and that may have been edited since their return, each with
    /// the latest such edit.
    pub(super) fn edited_again(&self) -> HashMap<RowId, HlcTimestamp> {
        let mut rows = HashMap::<_, HlcTimestamp>::default();
        for (row, edit) in self.late_updates() {
            if self.known_edits.get(&edit) != Some(&false) {
                let latest = rows.entry(row).or_default();
                *latest = edit.update.max(*latest);
            }
        }
        rows
    }
}
