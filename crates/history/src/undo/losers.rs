//! Puts back the writes that lost to the undone transaction itself, and that its undo did not know.
//!
//! An undo writes only what differs. Where the transaction left a cell or a row as it found it, the undo
//! has no effect that could give way, and yet the transaction's stamp still beats others. So such rows
//! are judged anew, as by a first undo. The undo and its follow-ups count as later writes, since they
//! answer for what they wrote.

use foldhash::HashSet;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::Op;

use super::judge::{Left, Verdict};
use super::rivals::Outcome;
use super::{RowId, Undoing};
use crate::{Held, Span, Spans};

pub(super) struct Losers {
    /// What the node held when it planned the undo.
    known: Held,
    /// The undo and its follow-ups.
    links: Vec<HlcTimestamp>,
    /// The stamp of the transaction, or of the latest that its undo ignored.
    pub latest: HlcTimestamp,
    /// The rows in which an unknown write may have lost.
    pub rows: HashSet<RowId>,
}

impl Undoing {
    /// Makes it put back only what lost to a transaction that `links` have undone already. That undo was
    /// planned when the node had `known` this much, and ignored the `cancelled` transactions.
    pub fn for_losers(
        mut self,
        known: Held,
        links: Vec<HlcTimestamp>,
        cancelled: &[HlcTimestamp],
    ) -> Self {
        self.ignored.extend(cancelled.iter().filter(|it| !links.contains(it)));
        let latest = self
            .ignored
            .iter()
            .copied()
            .filter(|it| Some(it) < links.first())
            .fold(self.entry.stamp, Ord::max);
        Self { losers: Some(Losers { known, links, latest, rows: HashSet::default() }), ..self }
    }
}

impl Losers {
    /// Those of `writes` that the undo did not know.
    pub fn unknown_of(&self, writes: &Spans) -> Spans {
        let span =
            |it: &HlcTimestamp| Span { origin: it.origin, after: it.time - 1, until: it.time };
        self.known.lacked_of(writes).without(&self.links.iter().map(span).collect())
    }

    /// Takes an effect on a row of the transaction. Says whether the undo did not know it.
    pub fn note(&mut self, row: RowId, stamp: HlcTimestamp, op: Op) -> bool {
        let is_unknown = !self.known.covers(stamp) && !self.links.contains(&stamp);
        // Even a later insert loses to a delete that it has missed.
        if is_unknown && (stamp < self.latest || op == Op::Insert) {
            self.rows.insert(row);
        }
        is_unknown
    }
}

impl Verdict {
    /// The undo has listed what it left alone, so this lists only what it puts back.
    pub(super) fn for_losers(self, rivals: &Outcome) -> Self {
        let by = rivals.cells.iter().map(|it| it.stamp).max().max(rivals.event.map(|it| it.stamp));
        let left = self.write.as_ref().map(|(op, cells)| Left {
            columns: cells.keys().copied().filter(|_| *op == Op::Update).collect(),
            by,
        });
        Self { left, ..self }
    }
}
