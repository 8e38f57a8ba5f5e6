//! What a member's log says has changed between a follower's place and a moment.
//!
//! After a schema change, a large transaction or a stall, a follower then compares only the tables
//! that were altered or largely rewritten.

use std::collections::HashMap;

use bytes::Bytes;
use meshrow_core::follow::{MAX_BATCH_BYTES, Place, Touched};
use meshrow_core::rows::TableId;
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_schema::Catalog;
use meshrow_store::KeyedTable;
use parking_lot::Mutex;
use rusqlite::Connection;

use crate::Error;
use crate::coverage::row_changes;

/// More log than this takes about as long to read as the tables do.
const MOST_LOG_BYTES: u64 = 64 << 20;
/// The row changes that it follows in one table, and in all. Their keys take about 200 bytes each.
const MOST_CHANGES: (usize, usize) = (50_000, 150_000);

pub type Patches = Vec<(TableId, Bytes)>;

/// A moment's past.
pub(super) struct Past {
    log: Reader,
    /// Commits, in order, since the first of which rows have changed only by the log's transactions.
    places: Vec<Place>,
    /// Patches from one position serve all later ones too.
    made: Mutex<Option<(Position, Patches)>>,
}

impl Past {
    pub fn new(log: Reader, places: Vec<Place>) -> Self {
        Self { log, places, made: Mutex::default() }
    }

    /// `tables` are those at `end`. This blocks.
    pub fn patches(
        &self,
        (since, end): (Place, Position),
        tables: (&Connection, &Catalog),
    ) -> Result<Patches, Error> {
        // A follower may claim any place, and others share what is made for it.
        let known = self.places.iter().rfind(|it| it.epoch == since.epoch && it.at <= since.at);
        let Some(since) = known.filter(|it| since.at <= end && end - it.at <= MOST_LOG_BYTES)
        else {
            return Ok(Vec::new());
        };
        let mut made = self.made.lock();
        match &*made {
            Some((from, patches)) if *from <= since.at => Ok(patches.clone()),
            _ => Ok(made.insert((since.at, self.make(since.at, end, tables)?)).1.clone()),
        }
    }

    fn make(
        &self,
        mut at: Position,
        end: Position,
        (conn, catalog): (&Connection, &Catalog),
    ) -> Result<Patches, Error> {
        let broken = |why: &dyn std::fmt::Display| Error::Storage(why.to_string());
        // For each table, its row changes, or `None` once they are too many.
        let (mut counts, mut total) = (HashMap::<TableId, Option<usize>>::new(), 0);
        let mut admits = |table| {
            let count = counts.entry(table).or_insert(Some(0));
            let is_over = |it: &mut usize| *it >= MOST_CHANGES.0 || total >= MOST_CHANGES.1;
            total -= count.take_if(is_over).unwrap_or(0);
            count.as_mut().map(|it| (*it, total) = (*it + 1, total + 1)).is_some()
        };
        let (mut touched, mut records) = (Touched::default(), self.log.history(at)?);
        while at < end
            && let Some(record) = records.next()
        {
            let (next, record) = record?;
            if next > end {
                break;
            }
            let txn = Txn::decode(record.payload).map_err(|it| broken(&it))?;
            touched.add_if(row_changes(&txn), &mut admits).map_err(|it| broken(&it))?;
            at = next;
        }
        if end > self.log.end() {
            return Err(broken(&"the log does not continue data.db"));
        }
        let (mut patches, mut room) = (Vec::new(), MAX_BATCH_BYTES);
        for table in catalog.tables.iter().filter(|it| counts.get(&it.id) != Some(&None)) {
            let effects = touched.section(&mut KeyedTable::new(conn, table))?;
            if let Some(left) = room.checked_sub(effects.len()) {
                room = left;
                patches.push((table.id, effects.into()));
            }
        }
        Ok(patches)
    }
}
