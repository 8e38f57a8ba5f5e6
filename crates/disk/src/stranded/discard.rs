//! Dropping stranded transactions, on an operator's word here or on another node.

use std::collections::HashSet;

use meshrow_core::control::Span;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_model::{ApiError, Code};

use super::{Fate, Stranded, plain, record, stamp_of, stamps};
use crate::Error;

/// The most spans in one decree.
const SPANS_AT_ONCE: usize = 256;
/// The most in one discard, since the fleet keeps them for good.
const MAX_SPANS: usize = 32 * SPANS_AT_ONCE;

impl Stranded<'_> {
    /// Oldest first.
    pub fn stamps(&self) -> Result<Vec<HlcTimestamp>, Error> {
        stamps(&self.conn, -1).map_err(plain)
    }

    /// Counts those that no other node has discarded first.
    pub fn discard(
        &self,
        stamps: &[HlcTimestamp],
        announce: impl FnMut(Vec<Span>) -> Result<(), ApiError>,
    ) -> Result<u64, ApiError> {
        self.forget(&self.already_replayed()?, Fate::Replayed).map_err(plain)?;
        let listed: HashSet<_> = self.stamps()?.into_iter().collect();
        let fleet = self.shared.committed.lock().fleet_state.clone();
        if !stamps.iter().all(|it| listed.contains(it) || fleet.is_discarded(*it)) {
            let error = "nothing was discarded: some of these writes have been replayed or \
                         delivered, and have taken effect. See `meshrow stranded list` for what is left";
            return Err(ApiError::new(Code::Conflict, error));
        }
        let new = Vec::from_iter(stamps.iter().copied().filter(|it| !fleet.is_discarded(*it)));
        // The rows that a replay left out go only from this list. Another node's copy of their transaction
        // may have all its right values.
        let replayed = HashSet::<_>::from_iter(self.replayed().map_err(plain)?);
        let whole = Vec::from_iter(new.iter().copied().filter(|it| !replayed.contains(it)));
        let spans = self.spans_to_discard(&whole).map_err(plain)?;
        if spans.len() > MAX_SPANS.max(Span::around(&new).len()) {
            let error = format!(
                "nothing was discarded: these writes alternate over {MAX_SPANS} times with replayed \
                 ones. To give them up, delete stranded.db on each node that lists them"
            );
            return Err(ApiError::new(Code::TooLarge, error));
        }
        spans.chunks(SPANS_AT_ONCE).map(Vec::from).try_for_each(announce)?;
        record::forget_unlogged(&self.conn).map_err(plain)?;
        self.forget(stamps, Fate::Discarded).map_err(plain)?;
        Ok(new.len() as u64)
    }

    /// They cover these `stamps`, which are in order, and leave out the replayed writes between them.
    /// Another node that lists such a write must learn of its replay instead.
    fn spans_to_discard(&self, stamps: &[HlcTimestamp]) -> rusqlite::Result<Vec<Span>> {
        let sql = "SELECT time FROM settled WHERE origin = ? AND NOT is_discarded ORDER BY time";
        let (mut select, mut spans) = (self.conn.prepare(sql)?, Vec::new());
        for Span { origin, .. } in Span::around(stamps) {
            let replayed = select.query_map([origin.0.cast_signed()], |row| row.get(0))?;
            let replayed = replayed.collect::<Result<Vec<i64>, _>>()?;
            let before =
                |it: &HlcTimestamp| replayed.partition_point(|time| *time < it.time.cast_signed());
            let own = Vec::from_iter(stamps.iter().copied().filter(|it| it.origin == origin));
            spans.extend(own.chunk_by(|a, b| before(a) == before(b)).flat_map(Span::around));
        }
        Ok(spans)
    }

    /// Drops what the fleet has discarded. What is left of a transaction that the log had lost is whole
    /// only with the later ones, so those stay for as long as it does.
    pub(super) fn follow_discards(&self, fleet: &FleetState) -> rusqlite::Result<()> {
        let mut discarded = stamps(&self.conn, -1)?;
        discarded.retain(|stamp| fleet.is_discarded(*stamp));
        if discarded.is_empty() {
            return Ok(());
        }
        let partial = "SELECT time, origin FROM effects EXCEPT SELECT time, origin FROM whole";
        for stamp in self.conn.prepare(partial)?.query_map([], stamp_of)? {
            let stamp = stamp?;
            if !fleet.is_discarded(stamp) {
                discarded.truncate(discarded.partition_point(|it| it.time < stamp.time));
            }
        }
        record::forget_unlogged(&self.conn)?;
        self.forget(&discarded, Fate::Discarded)
    }
}
