//! Puts back the writes that lost to the undone transaction itself, and that its undo did not know.
//!
//! An undo writes only what differs. Where the transaction left a cell or a row as it found it, the undo
//! has no effect that could give way, and yet the transaction's stamp still beats others. So such rows
//! are judged anew, as by a first undo. The undo and its follow-ups count as later writes, since they
//! answer for what they wrote.
//!
//! A repeat also judges anew the rows of transactions that had cancelled out before the undo. If
//! their member did not answer then, the undo took them for edits and spared those rows.

use foldhash::HashSet;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::Op;
use meshrow_model::ApiError;

use super::judge::{Left, Verdict};
use super::rivals::Outcome;
use super::{RowId, Undoing, for_each_row};
use crate::{Held, Span, Spans};

pub(super) struct Losers {
    /// What the node held when it planned the undo.
    known: Held,
    /// The undo and its follow-ups.
    links: Vec<HlcTimestamp>,
    /// The stamp of the transaction, or of the latest that its undo ignored.
    pub latest: HlcTimestamp,
    /// The cancelled transactions that the undo may have taken for edits.
    mistaken: Vec<HlcTimestamp>,
    /// Their rows, and those in which an unknown write may have lost.
    pub rows: HashSet<RowId>,
    /// Those of the rows that have no such write.
    pub spared: HashSet<RowId>,
}

impl Undoing {
    /// Makes it put back only what lost to a transaction that `links` have undone already. That undo was
    /// planned when the node had `known` this much, and ignored the `cancelled` transactions.
    /// It may have `mistaken` some of those for edits.
    pub fn for_losers(
        mut self,
        known: Held,
        links: Vec<HlcTimestamp>,
        cancelled: &[HlcTimestamp],
        mistaken: Vec<HlcTimestamp>,
    ) -> Self {
        self.ignored.extend(cancelled.iter().filter(|it| !links.contains(it)));
        let latest = self
            .ignored
            .iter()
            .copied()
            .filter(|it| Some(it) < links.first())
            .fold(self.entry.stamp, Ord::max);
        let (rows, spared) = Default::default();
        Self { losers: Some(Losers { known, links, latest, mistaken, rows, spared }), ..self }
    }

    /// Takes the effects of an ignored transaction, for which the undo may have spared rows.
    pub(super) fn note_spared(
        &mut self,
        stamp: HlcTimestamp,
        effects: &[u8],
    ) -> Result<(), ApiError> {
        let Some(losers) = self.losers.as_mut().filter(|it| it.mistaken.contains(&stamp)) else {
            return Ok(());
        };
        for_each_row(self.schema.catalog(), effects, |row, _, _| {
            if self.rows.contains_key(&row) && losers.rows.insert(row) {
                meshrow_store::budget::check(0)?;
                losers.spared.insert(row);
            }
            Ok(())
        })
    }
}

impl Losers {
    /// Those of `writes` that the undo did not know, or may have mistaken.
    pub fn unknown_of(&self, writes: &Spans) -> Spans {
        let span =
            |it: &HlcTimestamp| Span { origin: it.origin, after: it.time - 1, until: it.time };
        let mut unknown = self.known.lacked_of(writes);
        unknown.extend(self.mistaken.iter().map(span));
        unknown.without(&self.links.iter().map(span).collect())
    }

    /// Takes an effect on a row of the transaction. Says whether the undo did not know it.
    pub fn note(&mut self, row: RowId, stamp: HlcTimestamp, op: Op) -> bool {
        let is_unknown = !self.known.covers(stamp) && !self.links.contains(&stamp);
        // Even a later insert loses to a delete that it has missed.
        if is_unknown && (stamp < self.latest || op == Op::Insert) {
            self.rows.insert(row);
            self.spared.remove(&row);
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
