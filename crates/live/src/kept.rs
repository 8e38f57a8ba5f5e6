//! Keeps the rows of a query's parts, and finds how they differ from what the parts give now.

use std::collections::HashMap;
use std::ops::Range;

use meshrow_core::rows::Value;
use xxhash_rust::xxh3::xxh3_128;

use crate::changes::Changes;
use crate::error::{Result, Stop};
use crate::identity;
use crate::lines::{self, Lines};
use crate::plan::{Memos, Part};
use crate::result::{Row, Rows};
use crate::view::View;

/// Rows are compared with a result on disk in sorted batches of this size, so that a block is read once
/// for many of them in whatever order they come.
const BATCH_BYTES: usize = 4 << 20;
const BATCH_ROWS: usize = 64 << 10;

/// Takes each difference: a row's id, the cells that it had, and those that it has.
pub type Differences<'a> = &'a mut dyn FnMut(u64, Option<&[u8]>, Option<&[u8]>) -> Result<()>;

#[derive(Default)]
pub struct Kept {
    pub rows: Rows,
    /// Cells are [packed](identity::pack), and not JSON.
    is_packed: bool,
    last_row_id: u64,
    /// For each part. Empty unless changes can be followed.
    memos: Vec<Memos>,
}

/// One comparison of fresh rows with the kept ones. If it is cut short, what it has reported stands.
pub struct Pass<'a> {
    kept: &'a mut Kept,
    view: &'a View,
    differences: Differences<'a>,
    listing: Option<&'a mut Lines>,
    /// The ids of the rows that it has met, 64 to a word.
    seen: HashMap<u64, u64>,
    count: usize,
    /// How often each identity has come again.
    repeats: HashMap<u128, u64>,
    /// The identity and the cells of each row that waits, in `bytes`.
    batch: Vec<(Range<usize>, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Kept {
    pub fn packed() -> Self {
        Self { is_packed: true, ..Self::default() }
    }

    fn stores(&self) -> impl Iterator<Item = &Rows> {
        self.memos.iter().flatten().chain([&self.rows])
    }

    pub fn is_on_disk(&self) -> bool {
        self.stores().any(Rows::is_on_disk)
    }

    pub fn memory(&self) -> usize {
        self.stores().map(Rows::memory).sum()
    }

    pub fn pass<'a>(
        &'a mut self,
        view: &'a View,
        differences: Differences<'a>,
        listing: Option<&'a mut Lines>,
    ) -> Pass<'a> {
        let (seen, repeats) = Default::default();
        Pass {
            kept: self,
            view,
            differences,
            listing,
            seen,
            count: 0,
            repeats,
            batch: vec![],
            bytes: vec![],
        }
    }

    /// Runs the parts in full, and writes their rows to `listing` as they come.
    pub fn rerun(
        &mut self,
        parts: &[Part],
        params: &[Value],
        view: &View,
        differences: Differences,
        listing: Option<&mut Lines>,
    ) -> Result<()> {
        self.forget_memos();
        let mut pass = self.pass(view, differences, listing);
        for (number, part) in parts.iter().enumerate() {
            pass.run(number, part, &part.sql, params)?;
        }
        pass.finish(&[])
    }

    pub fn forget_memos(&mut self) {
        self.memos.clear();
    }

    /// Gets ready to [`follow`](Self::follow) the changes after this snapshot.
    pub fn memorise(&mut self, parts: &[Part], view: &View) -> Result<()> {
        let memos = parts
            .iter()
            .map(|part| part.anchored.as_ref().map_or(Ok(vec![]), |it| it.memorise(view)));
        self.memos = memos.collect::<Result<_>>()?;
        Ok(())
    }

    /// Runs the parts for the anchors that the changes reach. [`Stop::OverBudget`] asks for a rerun.
    pub fn follow(
        &mut self,
        parts: &[Part],
        params: &[Value],
        view: &View,
        changes: &Changes,
        differences: Differences,
    ) -> Result<()> {
        for (number, part) in parts.iter().enumerate() {
            if !part.tables.iter().any(|table| changes.tables.contains_key(table)) {
                continue;
            }
            let (anchored, memos) =
                part.anchored.as_ref().zip(self.memos.get_mut(number)).ok_or(Stop::OverBudget)?;
            for (prefix, values) in anchored.reached(view, changes, memos)? {
                let mut pass = self.pass(view, differences, None);
                pass.run(number, part, &anchored.sql, params.iter().chain(&values))?;
                pass.finish(&prefix)?;
            }
        }
        Ok(())
    }
}

impl Pass<'_> {
    fn run<'v>(
        &mut self,
        number: usize,
        part: &Part,
        sql: &str,
        params: impl IntoIterator<Item = &'v Value>,
    ) -> Result<()> {
        let (view, mut cells, mut json) = (self.view, Vec::new(), Vec::new());
        view.each(sql, params, |row| {
            let values = (0..part.width).map(|at| row.get_ref_unwrap(at));
            if self.kept.is_packed {
                identity::pack(&mut cells, values)
            } else {
                lines::cells(&mut cells, values)
            }
            if part.anchored.is_some() {
                // A compound's affinity cannot convert a blob.
                return self.add(
                    row.get_ref_unwrap(part.width).as_blob().map_err(crate::error::internal)?,
                    &cells,
                );
            } else if part.identity.len() == part.width {
                return self.add(&identity::of_cells(number, &cells), &cells);
            }
            lines::cells(&mut json, part.identity.iter().map(|at| row.get_ref_unwrap(*at)));
            self.add(&identity::of_cells(number, &json), &cells)
        })
    }

    pub fn add(&mut self, identity: &[u8], cells: &[u8]) -> Result<()> {
        if !self.kept.rows.is_on_disk() {
            let id = self.compare(identity, cells)?;
            return self.listing.as_mut().map_or(Ok(()), |listing| listing.row(id, cells));
        }
        let [identity, cells] = [identity, cells].map(|bytes| {
            self.bytes.extend_from_slice(bytes);
            self.bytes.len() - bytes.len()..self.bytes.len()
        });
        self.batch.push((identity, cells));
        if self.bytes.len() < BATCH_BYTES && self.batch.len() < BATCH_ROWS {
            Ok(())
        } else {
            self.flush()
        }
    }

    fn flush(&mut self) -> Result<()> {
        let (batch, bytes) = (std::mem::take(&mut self.batch), std::mem::take(&mut self.bytes));
        let (mut order, mut ids) = ((0..batch.len()).collect::<Vec<_>>(), vec![0; batch.len()]);
        order.sort_by_key(|at| &bytes[batch[*at].0.clone()]);
        for at in order {
            let (identity, cells) = batch[at].clone();
            ids[at] = self.compare(&bytes[identity], &bytes[cells])?;
        }
        let Some(listing) = &mut self.listing else { return Ok(()) };
        ids.into_iter().zip(batch).try_for_each(|(id, (_, cells))| listing.row(id, &bytes[cells]))
    }

    /// Stores a row if it is new or changed, and gives its id.
    fn compare(&mut self, identity: &[u8], cells: &[u8]) -> Result<u64> {
        let (rows, mut repeated, mut identity) = (&mut self.kept.rows, Vec::new(), identity);
        let mut old = rows.get(identity)?;
        if old.as_ref().is_some_and(|old| has(&self.seen, old.id)) {
            let repeat = self.repeats.entry(xxh3_128(identity)).or_default();
            *repeat += 1;
            repeated.extend(identity.iter().chain(&[2]).chain(&repeat.to_be_bytes()));
            identity = &repeated;
            old = rows.get(identity)?;
        }
        let id = old.as_ref().map_or(self.kept.last_row_id + 1, |old| old.id);
        self.kept.last_row_id = id.max(self.kept.last_row_id);
        *self.seen.entry(id / 64).or_default() |= 1 << (id % 64);
        self.count += 1;
        if old.as_ref().is_none_or(|old| old.cells != cells) {
            rows.put(identity, old.as_ref(), Row { id, cells }, self.view.readers.dir())?;
            (self.differences)(id, old.as_ref().map(|old| &*old.cells), Some(cells))?;
        }
        Ok(id)
    }

    /// Removes the rows whose identity starts with `prefix` and that it has not met.
    pub fn finish(mut self, prefix: &[u8]) -> Result<()> {
        self.flush()?;
        if self.count == self.kept.rows.count {
            return Ok(());
        }
        let Self { kept, seen, differences, .. } = self;
        kept.rows.sweep(
            prefix,
            |id| has(&seen, id),
            |row| differences(row.id, Some(row.cells), None),
        )
    }
}

fn has(seen: &HashMap<u64, u64>, id: u64) -> bool {
    seen.get(&(id / 64)).is_some_and(|word| word >> (id % 64) & 1 == 1)
}
