//! Where statements by key find their rows.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_core::rows::{Op, TableId};
use meshrow_pages::{Editor, Outcome, Table};
use meshrow_schema::quote;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use super::footprint::{Cells, Extent, Image, KeyHash, Trace, Use};
use super::parse::Plan;
use super::unmerged::{Unmerged, hash_of, stored};
use crate::rows::cells::borrowed;
use crate::rows::layout::Layout;
use crate::rows::replica::Replica;
use crate::rows::table::find_rows;
use crate::sql::before::put_row;
use crate::{Result, ShownCommit};

/// A reader's thread serves other clients too, so it reads no longer value.
const MAX_VALUE_BYTES: i32 = 64 << 10;
/// A longer row is read from its page again, and not copied in case it is needed.
const SHORT_ROW_BYTES: usize = 512;

pub enum Source<'a> {
    /// The writer's pages.
    Replica(&'a mut Replica),
    Reader(Reader<'a>),
    Shown(Shown<'a>),
    Latest(Latest<'a>),
}

/// The writer's pages, under the changes that they have yet to get.
pub struct Latest<'a> {
    pub replica: &'a mut Replica,
    pub unmerged: &'a Unmerged,
    /// Of an earlier run, with only those sightings that still hold.
    pub earlier: &'a Trace,
    pub trace: &'a mut Trace,
}

/// The pages of a commit that the writer may have gone past.
pub struct Shown<'a> {
    pub tables: &'a HashMap<TableId, Arc<Table>>,
    pub pages: ShownCommit<'a>,
    pub editor: &'a mut Editor,
    pub trace: &'a mut Trace,
}

/// What the connection sees.
pub struct Reader<'a> {
    pub queries: &'a mut Queries,
    /// It has the wrong rows for keys with these hashes.
    pub outdated: Option<&'a HashSet<u64>>,
    /// Gets the hash of each key that changes, and of each run of its first parts.
    pub changed: &'a mut Vec<u64>,
}

/// For each table, and number of a key's parts.
pub(crate) type Queries = HashMap<(TableId, usize), String>;

impl Source<'_> {
    /// The outcome rests on which rows begin with `key`, and on these `cells`.
    #[inline]
    pub(super) fn on_read<'k>(
        &mut self,
        table: &Layout,
        key: impl Iterator<Item = ValueRef<'k>>,
        cells: Cells,
    ) {
        if let Self::Shown(Shown { trace, .. }) = self {
            trace.uses.push(Use::Read(KeyHash::of(table.id, key.map(borrowed)), cells));
        }
    }

    pub(super) fn on_change(&mut self, plan: &Plan, op: Op, row: &[ValueRef<'_>], has_old: bool) {
        let table = &*plan.table;
        let key = || table.key.iter().map(|part| borrowed(row[part.position]));
        match self {
            Self::Replica(_) => {}
            Self::Reader(Reader { changed, .. }) => {
                let mut hash = KeyHash::of(table.id, []);
                for part in key() {
                    hash = hash.and(part);
                    changed.push(hash.0);
                }
            }
            Self::Shown(Shown { trace, .. }) => {
                let cells = if op == Op::Update { plan.writes } else { Cells::ALL };
                let hash = KeyHash::of(table.id, key());
                trace.uses.extend(has_old.then_some(Use::Kept(hash, cells)));
                // Its other cells may have changed by the writer's turn.
                trace.change((plan, op, has_old), (row, hash), false);
            }
            Self::Latest(Latest { trace, .. }) => {
                let is_short = || row.iter().map(length).sum::<usize>() <= SHORT_ROW_BYTES;
                trace.change((plan, op, has_old), (row, KeyHash::of(table.id, key())), is_short());
            }
        }
    }

    /// Gives `keep` each row whose key begins with these parts. Says whether it could, and `keep` took all.
    pub(super) fn rows(
        &mut self,
        conn: &Connection,
        (table, key): (&Layout, &[ValueRef<'_>]),
        mut keep: impl FnMut(&mut dyn Iterator<Item = ValueRef<'_>>) -> bool,
    ) -> Result<bool> {
        match self {
            Self::Replica(replica) => {
                stored((replica, conn), (table, key), |row| keep(&mut row.values()))
            }
            Self::Latest(Latest { replica, unmerged, earlier, .. }) => {
                unmerged.rows(((replica, conn), earlier), (table, key), keep)
            }
            Self::Shown(shown) => Ok(shown.rows((table, key), keep)),
            Self::Reader(Reader { queries, outdated, .. }) => {
                if outdated.is_some_and(|it| it.contains(&hash_of((table, key)).0)) {
                    return Ok(false);
                }
                let entry = queries.entry((table.id, key.len()));
                let sql = entry.or_insert_with(|| query(table, key.len()));
                let mut read = || -> rusqlite::Result<bool> {
                    let mut select = conn.prepare_cached(sql)?;
                    let mut rows = select.query(params_from_iter(key))?;
                    while let Some(row) = rows.next()? {
                        if !keep(&mut (0..table.columns.len()).map(|at| row.get_ref_unwrap(at))) {
                            return Ok(false);
                        }
                    }
                    Ok(true)
                };
                let usual = conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
                let is_read = read().unwrap_or(false);
                conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, usual)?;
                Ok(is_read)
            }
        }
    }
}

impl Shown<'_> {
    /// The pages may have been overtaken, and the writer would find any real damage.
    fn rows(
        &mut self,
        (table, key): (&Layout, &[ValueRef<'_>]),
        mut keep: impl FnMut(&mut dyn Iterator<Item = ValueRef<'_>>) -> bool,
    ) -> bool {
        let Self { tables, pages, editor, trace: Trace { uses, seen, .. } } = self;
        let Some(plan) = tables.get(&table.id) else { return false };
        let (is_whole, offset) = (key.len() == table.key.len(), seen.len() as u32);
        let mut saw = |extent| uses.push(Use::Saw(hash_of((table, key)), Image { offset, extent }));
        let found = find_rows((editor, pages), (table, plan), key, |row| {
            if is_whole && row.record().len() <= SHORT_ROW_BYTES {
                put_row(seen, table.id, table.columns.iter().map(|it| it.id).zip(row.values()));
                saw(Extent::Row);
            }
            keep(&mut row.values())
        });
        if is_whole && matches!(found, Ok(Outcome::Missing)) {
            put_row(seen, table.id, table.key_columns().map(|it| it.id).zip(key.iter().copied()));
            saw(Extent::Gone);
        }
        found.is_ok_and(|it| it != Outcome::Declined)
    }
}

impl Trace {
    /// If it `keeps_all`, it also keeps the cells that an update has left as they were.
    fn change(
        &mut self,
        (plan, op, has_old): (&Plan, Op, bool),
        (row, hash): (&[ValueRef<'_>], KeyHash),
        keeps_all: bool,
    ) {
        let (table, Self { uses, left, .. }) = (&*plan.table, self);
        match op {
            Op::Update => uses.push(Use::Wrote(hash, plan.writes)),
            // An insert that replaces a row is an update of all its cells.
            Op::Insert if has_old => uses.push(Use::Wrote(hash, Cells::ALL)),
            _ => {
                let key = table.key.iter().map(|part| borrowed(row[part.position]));
                Use::of_change((table.id, op), key, Cells::ALL, |it| uses.push(it));
            }
        }
        let extent = match op {
            Op::Delete => Extent::Gone,
            Op::Update if !keeps_all => Extent::Cells,
            _ => Extent::Row,
        };
        uses.push(Use::Left(hash, Image { offset: left.len() as u32, extent }));
        let is_left = |at: &usize| match extent {
            Extent::Row => true,
            Extent::Cells => table.columns[*at].in_key || plan.assigned[*at],
            Extent::Gone => table.columns[*at].in_key,
        };
        let cells = (0..row.len()).filter(is_left).map(|at| (table.columns[at].id, row[at]));
        put_row(left, table.id, cells);
    }
}

fn length(value: &ValueRef<'_>) -> usize {
    value.as_bytes().map_or(0, <[u8]>::len)
}

fn query(table: &Layout, parts: usize) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|it| quote(&it.name))).join(", ");
    let tests = table.key_columns().take(parts).map(|it| quote(&it.name) + " = +?");
    let tests = Vec::from_iter(tests).join(" AND ");
    format!("SELECT {columns} FROM {} WHERE {tests}", quote(&table.name))
}
