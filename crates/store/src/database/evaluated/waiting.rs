//! This node's transactions that the open batch has taken, and that the tables have yet to get.
//!
//! They are merged together, as peers' are. Until then only the history needs to know what they wrote.

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::ColumnId;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use smallvec::SmallVec;

use crate::rows::cells::lent;
use crate::rows::layout::Layout;
use crate::rows::replica::Replica;
use crate::sql::before::put_row;
use crate::sql::keyed::footprint::{KeyHash, Use};
use crate::{OldRow, OldRows, Result};

#[derive(Default)]
pub(super) struct Waiting {
    pub txns: Vec<(HlcTimestamp, Bytes)>,
    /// Of their effects.
    pub bytes: usize,
    /// What each of their updates leaves, in the form of old rows.
    after: Vec<u8>,
    /// Where each begins there, and the update before it that has its hash.
    updates: Vec<(usize, Option<u32>)>,
    latest: HashMap<u64, u32>,
}

impl Waiting {
    pub fn clear(&mut self) {
        self.txns.clear();
        self.after.clear();
        self.updates.clear();
        self.latest.clear();
        self.bytes = 0;
    }

    pub fn add(&mut self, txn: (HlcTimestamp, Bytes), uses: &[Use], after: &[u8]) {
        for of in uses {
            if let Use::Left(hash, offset) = *of {
                let earlier = self.latest.insert(hash.0, self.updates.len() as u32);
                self.updates.push((self.after.len() + offset as usize, earlier));
            }
        }
        self.after.extend_from_slice(after);
        self.bytes += txn.1.len();
        self.txns.push(txn);
    }

    /// Gives the [old rows](OldRows) again, with today's values in each that has a `stale` hash. Gives nothing
    /// if SQL would have to read them.
    ///
    /// A row that the transaction changes twice gets those values both times. That does no harm, since only the
    /// first value of a cell counts.
    pub fn refresh(
        &self,
        before: &[u8],
        stale: impl Iterator<Item = Option<KeyHash>>,
        (replica, conn): (&mut Replica, &Connection),
    ) -> Result<Option<Bytes>> {
        let mut out = Vec::with_capacity(before.len() + 64);
        for (old, stale) in OldRows::new(before).zip(stale) {
            let (old, start) = (old?, out.len());
            let cells = || old.cells.iter().map(|(id, value)| (*id, lent(*value)));
            if let Some(hash) = stale {
                let Some(table) = replica.table(old.table) else { return Ok(None) };
                let layout = table.layout.clone();
                let key = SmallVec::<[_; 4]>::from_iter(key_of(&old, &layout));
                let written = self.written(hash, (&layout, &key), &old)?;
                let each = || old.cells.iter().map(|it| it.0).zip(written.iter().copied());
                if written.iter().all(Option::is_some) {
                    put_row(&mut out, old.table, each().filter_map(|(id, it)| Some((id, it?))));
                } else if !table.rows_by_key(conn, &key, |row| {
                    let stored = |id| row.get(layout.position(id)?);
                    let now = each().filter_map(|(id, it)| Some((id, it.or_else(|| stored(id))?)));
                    put_row(&mut out, old.table, now);
                    true
                })? {
                    return Ok(None);
                }
            }
            // The transaction itself may have inserted a row that the tables lack.
            if out.len() == start {
                put_row(&mut out, old.table, cells());
            }
        }
        Ok(Some(out.into()))
    }

    /// For each of the cells of `old`, what the last of these transactions wrote there, if any did.
    fn written(
        &self,
        hash: KeyHash,
        (layout, key): (&Layout, &[ValueRef<'_>]),
        old: &OldRow,
    ) -> Result<SmallVec<[Option<ValueRef<'_>>; 8]>> {
        let mut written = SmallVec::from_elem(None, old.cells.len());
        let mut next = self.latest.get(&hash.0).copied();
        while let Some(at) = next.filter(|_| written.iter().any(Option::is_none)) {
            let (offset, earlier) = self.updates[at as usize];
            let left = OldRows::new(&self.after[offset..]).next().expect("it was added")?;
            if left.table == old.table && key_of(&left, layout).eq(key.iter().copied()) {
                for (value, (id, _)) in written.iter_mut().zip(&old.cells) {
                    *value = value.or_else(|| cell_of(&left, *id));
                }
            }
            next = earlier;
        }
        Ok(written)
    }
}

fn cell_of<'a>(row: &OldRow<'a>, id: ColumnId) -> Option<ValueRef<'a>> {
    row.cells.iter().find(|it| it.0 == id).map(|it| lent(it.1))
}

fn key_of<'a>(row: &OldRow<'a>, layout: &Layout) -> impl Iterator<Item = ValueRef<'a>> {
    layout.key_columns().map(|it| cell_of(row, it.id).expect("an old row has its key"))
}
