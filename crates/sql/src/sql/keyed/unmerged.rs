//! The rows as they are after this node's transactions that the tables have yet to get.

use bytes::Bytes;
use foldhash::HashMap;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use smallvec::SmallVec;

use super::changed::begins_with;
use super::footprint::{Extent, Image, KeyHash, Trace, Use};
use crate::rows::cells::{borrowed, lent};
use crate::rows::layout::Layout;
use crate::rows::replica::Replica;
use crate::sql::before::{cells_of, put_row};
use crate::{OldRows, Result};

/// A read goes through at most so many changes. It is then cheaper to merge them.
const MOST_PASSED: usize = 64;

/// A value for each column of a layout that an image has.
type Partial<'a> = SmallVec<[Option<ValueRef<'a>>; 12]>;
/// The first parts of a key.
type Key<'a> = (&'a Layout, &'a [ValueRef<'a>]);
type Tables<'a> = (&'a mut Replica, &'a Connection);

/// All its changes are of one schema.
#[derive(Default)]
pub struct Unmerged {
    values: Vec<u8>,
    /// Each with the one before it that has its hash.
    changes: Vec<(Image, Option<u32>)>,
    latest: HashMap<u64, u32>,
    /// The inserts, by the hash of each shorter run of their keys' first parts.
    came: HashMap<u64, SmallVec<[Image; 2]>>,
}

impl Unmerged {
    pub fn clear(&mut self) {
        self.values.clear();
        self.changes.clear();
        self.latest.clear();
        self.came.clear();
    }

    /// The size of its values.
    pub fn bytes(&self) -> usize {
        self.values.len()
    }

    pub fn add(&mut self, Trace { uses, left, .. }: &Trace) {
        let mut moved = SmallVec::<[KeyHash; 4]>::new();
        for of in uses {
            match *of {
                Use::Moved(hash) => moved.push(hash),
                Use::Left(hash, image) => {
                    let image = Image { offset: self.values.len() as u32 + image.offset, ..image };
                    let earlier = self.latest.insert(hash.0, self.changes.len() as u32);
                    self.changes.push((image, earlier));
                    moved.pop();
                    for prefix in moved.drain(..).filter(|_| image.extent == Extent::Row) {
                        self.came.entry(prefix.0).or_default().push(image);
                    }
                }
                _ => {}
            }
        }
        self.values.extend_from_slice(left);
    }

    /// Gives `keep` each row whose key begins with these parts. Says whether it could, and `keep` took all.
    /// What the `earlier` run saw must not have changed since.
    pub(super) fn rows(
        &self,
        (tables, earlier): (Tables, &Trace),
        (table, key): Key,
        mut keep: impl FnMut(&mut dyn Iterator<Item = ValueRef<'_>>) -> bool,
    ) -> Result<bool> {
        let hash = hash_of((table, key));
        if key.len() < table.key.len() {
            return self.rows_under(tables, (table, key), hash, keep);
        }
        let seen = earlier.uses.iter().find_map(|it| match *it {
            Use::Saw(other, image) if other == hash => {
                Some((read(&earlier.seen, image, (table, key))?, image.extent))
            }
            _ => None,
        });
        match seen {
            Some((row, extent)) => Ok(extent == Extent::Gone || keep(&mut values(&row))),
            None => self.row(tables, ((table, key), hash), |_| true, keep),
        }
    }

    /// The same for a whole key. Only the values at the positions that are wanted are right.
    fn row(
        &self,
        tables: Tables,
        (key, hash): (Key, KeyHash),
        is_wanted: impl Fn(usize) -> bool,
        mut keep: impl FnMut(&mut dyn Iterator<Item = ValueRef<'_>>) -> bool,
    ) -> Result<bool> {
        match self.known(key, hash, is_wanted) {
            None => Ok(false),
            Some((_, Extent::Gone)) => Ok(true),
            Some((row, Extent::Row)) => Ok(keep(&mut values(&row))),
            Some((row, Extent::Cells)) => {
                stored(tables, key, |found| keep(&mut over(&row, found.values())))
            }
        }
    }

    fn rows_under(
        &self,
        tables: Tables,
        (table, prefix): Key,
        hash: KeyHash,
        mut keep: impl FnMut(&mut dyn Iterator<Item = ValueRef<'_>>) -> bool,
    ) -> Result<bool> {
        let images = self.came.get(&hash.0).map_or(&[][..], |it| it);
        if images.len() > MOST_PASSED {
            return Ok(false);
        }
        let mut came = Vec::new();
        for row in images.iter().filter_map(|it| read(&self.values, *it, (table, prefix))) {
            let key = key_of(table, &SmallVec::<[_; 12]>::from_iter(values(&row)));
            if !came.contains(&key) {
                came.push(key);
            }
        }
        let mut take = |key: &[ValueRef], stored: &[ValueRef]| {
            let known = self.known((table, key), hash_of((table, key)), |_| true);
            known.is_some_and(|(row, extent)| match extent {
                Extent::Gone => true,
                Extent::Row => keep(&mut values(&row)),
                Extent::Cells => keep(&mut over(&row, stored.iter().copied())),
            })
        };
        let is_read = stored(tables, (table, prefix), |found| {
            let row = SmallVec::<[_; 12]>::from_iter(found.values());
            let key = key_of(table, &row);
            came.iter().any(|it| it[..] == key[..]) || take(&key, &row)
        })?;
        Ok(is_read && came.iter().all(|key| take(key, &[])))
    }

    /// What the changes have left of a row, which counts as whole once it has all that is wanted.
    fn known(
        &self,
        key: Key,
        hash: KeyHash,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Option<(Partial<'_>, Extent)> {
        let (mut row, mut next) = (Partial::new(), self.latest.get(&hash.0).copied());
        for _ in 0..MOST_PASSED {
            let Some(at) = next else { return Some((row, Extent::Cells)) };
            let (image, earlier) = self.changes[at as usize];
            next = earlier;
            let Some(mut older) = read(&self.values, image, key) else { continue };
            if image.extent == Extent::Gone {
                return Some((older, Extent::Gone));
            }
            older.iter_mut().zip(&row).for_each(|(old, new)| *old = new.or(*old));
            row = older;
            if (0..row.len()).all(|at| row[at].is_some() || !is_wanted(at)) {
                return Some((row, Extent::Row));
            }
        }
        None
    }

    /// Gives the [old rows](OldRows) again, with today's values in each that has a `stale` hash. Gives nothing
    /// if it cannot read them.
    ///
    /// A row that the transaction changes twice gets those values both times. That does no harm, since only the
    /// first value of a cell counts.
    pub fn refresh(
        &self,
        before: &[u8],
        stale: impl Iterator<Item = Option<KeyHash>>,
        (replica, conn): Tables,
    ) -> Result<Option<Bytes>> {
        let mut out = Vec::with_capacity(before.len() + 64);
        for (old, stale) in OldRows::new(before).zip(stale) {
            let (old, start) = (old?, out.len());
            let cells = || old.cells.iter().map(|(id, value)| (*id, lent(*value)));
            if let Some(hash) = stale {
                let Some(table) = replica.table(old.table).map(|it| it.layout.clone()) else {
                    return Ok(None);
                };
                let row = positioned(&table, cells());
                let key = key_of(&table, &SmallVec::<[_; 12]>::from_iter(values(&row)));
                let is_wanted = |at: usize| row[at].is_some();
                let put = |now: &mut dyn Iterator<Item = ValueRef<'_>>| {
                    let cells = table.columns.iter().map(|it| it.id).zip(now).enumerate();
                    put_row(&mut out, old.table, cells.filter(|it| is_wanted(it.0)).map(|it| it.1));
                    true
                };
                if !self.row((replica, conn), ((&table, &key), hash), is_wanted, put)? {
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
}

pub(super) fn hash_of((table, key): Key) -> KeyHash {
    KeyHash::of(table.id, key.iter().copied().map(borrowed))
}

pub(super) fn stored(
    (replica, conn): Tables,
    (table, key): Key,
    keep: impl FnMut(&meshrow_pages::Row) -> bool,
) -> Result<bool> {
    replica.table(table.id).map_or(Ok(false), |it| it.rows_by_key(conn, key, keep))
}

/// Gives nothing unless the image is of a row whose key begins with these parts. Hashes may collide.
fn read<'a>(bytes: &'a [u8], image: Image, (table, key): Key) -> Option<Partial<'a>> {
    let (id, cells) = cells_of(&bytes[image.offset as usize..]);
    (id == u64::from(table.id)).then_some(())?;
    let row = positioned(table, cells.map(|(id, value)| (id, lent(value))));
    begins_with(table, &SmallVec::<[_; 12]>::from_iter(values(&row)), key).then_some(row)
}

fn positioned<'a>(
    table: &Layout,
    cells: impl Iterator<Item = (meshrow_core::rows::ColumnId, ValueRef<'a>)>,
) -> Partial<'a> {
    let mut row = Partial::from_elem(None, table.columns.len());
    for (id, value) in cells {
        row[table.position(id).expect("it is of this schema")] = Some(value);
    }
    row
}

fn key_of<'a>(table: &Layout, row: &[ValueRef<'a>]) -> SmallVec<[ValueRef<'a>; 4]> {
    table.key.iter().map(|it| row[it.position]).collect()
}

fn values<'r, 'a>(
    row: &'r [Option<ValueRef<'a>>],
) -> impl Iterator<Item = ValueRef<'a>> + use<'r, 'a> {
    row.iter().map(|it| it.unwrap_or(ValueRef::Null))
}

/// `row` is empty if it has no values at all.
fn over<'a, 'b: 'a>(
    row: &'a [Option<ValueRef<'a>>],
    stored: impl Iterator<Item = ValueRef<'b>>,
) -> impl Iterator<Item = ValueRef<'a>> {
    stored.enumerate().map(|(at, value)| row.get(at).copied().flatten().unwrap_or(value))
}
