//! Where statements by key find their rows.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_core::rows::{Op, TableId};
use meshrow_pages::{Editor, Outcome, Table};
use meshrow_schema::quote;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use super::footprint::{Cells, KeyHash, Use};
use super::parse::Plan;
use crate::rows::cells::borrowed;
use crate::rows::layout::Layout;
use crate::rows::replica::Replica;
use crate::rows::table::find_rows;
use crate::sql::before::put_row;
use crate::{Result, ShownPages};

/// A reader's thread serves other clients too, so it reads no longer value.
const MAX_VALUE_BYTES: i32 = 64 << 10;

pub enum Source<'a> {
    /// The writer's pages.
    Replica(&'a mut Replica),
    Reader(Reader<'a>),
    Shown(Shown<'a>),
}

/// The pages of a commit that the writer may have gone past.
pub struct Shown<'a> {
    pub tables: &'a HashMap<TableId, Arc<Table>>,
    pub pages: &'a mut ShownPages,
    pub editor: &'a mut Editor,
    pub uses: &'a mut Vec<Use>,
    pub after: &'a mut Vec<u8>,
    /// Gets the hash of each row that changes, with whether it comes or goes.
    pub changed: &'a mut Vec<(u64, bool)>,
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
        if let Self::Shown(Shown { uses, .. }) = self {
            uses.push(Use::Read(KeyHash::of(table.id, key.map(borrowed)), cells));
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
            Self::Shown(Shown { uses, after, changed, .. }) => {
                let (hash, is_whole) = (KeyHash::of(table.id, key()), op != Op::Update);
                let cells = if is_whole { Cells::ALL } else { plan.writes };
                uses.extend(has_old.then_some(Use::Kept(hash, cells)));
                // An insert that replaces a row is an update of all its cells.
                let moves = op == Op::Delete || !has_old;
                changed.push((hash.0, moves));
                if moves {
                    return Use::of_change((table.id, op), key(), cells, |it| uses.push(it));
                }
                uses.extend([Use::Wrote(hash, cells), Use::Left(hash, after.len() as u32)]);
                let is_left =
                    |at: &usize| is_whole || plan.assigned[*at] || table.columns[*at].in_key;
                let left = (0..row.len()).filter(is_left).map(|at| (table.columns[at].id, row[at]));
                put_row(after, table.id, left);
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
            Self::Replica(replica) => replica
                .table(table.id)
                .map_or(Ok(false), |it| it.rows_by_key(conn, key, |row| keep(&mut row.values()))),
            // The pages may have been overtaken, and the writer would find any real damage.
            Self::Shown(Shown { tables, pages, editor, .. }) => {
                Ok(tables.get(&table.id).is_some_and(|it| {
                    let found = find_rows((editor, *pages), (table, it), key, |row| {
                        keep(&mut row.values())
                    });
                    found.is_ok_and(|it| it != Outcome::Declined)
                }))
            }
            Self::Reader(Reader { queries, outdated, .. }) => {
                let hash = KeyHash::of(table.id, key.iter().copied().map(borrowed));
                if outdated.is_some_and(|it| it.contains(&hash.0)) {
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

fn query(table: &Layout, parts: usize) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|it| quote(&it.name))).join(", ");
    let tests = table.key_columns().take(parts).map(|it| quote(&it.name) + " = +?");
    let tests = Vec::from_iter(tests).join(" AND ");
    format!("SELECT {columns} FROM {} WHERE {tests}", quote(&table.name))
}
