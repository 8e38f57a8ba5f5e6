//! Where statements by key find their rows.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use meshrow_core::rows::TableId;
use meshrow_schema::quote;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use crate::Result;
use crate::rows::cells::borrowed;
use crate::rows::layout::Layout;
use crate::rows::replica::Replica;

/// A reader's thread serves other clients too, so it reads no longer value.
const MAX_VALUE_BYTES: i32 = 64 << 10;

pub(crate) enum Source<'a> {
    /// The writer's pages.
    Replica(&'a mut Replica),
    Reader(Reader<'a>),
}

/// What the connection sees.
pub(crate) struct Reader<'a> {
    pub queries: &'a mut Queries,
    /// It has the wrong rows for keys with these hashes.
    pub outdated: Option<&'a HashSet<u64>>,
    /// Gets the hash of each key that changes, and of each run of its first parts.
    pub changed: &'a mut Vec<u64>,
}

/// For each table, and number of a key's parts.
pub(crate) type Queries = HashMap<(TableId, usize), String>;

impl Source<'_> {
    pub(super) fn on_change(&mut self, table: &Layout, row: &[ValueRef<'_>]) {
        let Self::Reader(Reader { changed, .. }) = self else { return };
        let mut hash = table.id.into();
        for part in &table.key {
            hash = hash_after(hash, row[part.position]);
            changed.push(hash);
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
            Self::Reader(Reader { queries, outdated, .. }) => {
                let hash = key.iter().copied().fold(table.id.into(), hash_after);
                if outdated.is_some_and(|it| it.contains(&hash)) {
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

fn hash_after(hash: u64, part: ValueRef<'_>) -> u64 {
    FixedState::default().hash_one((hash, borrowed(part).identity()))
}

fn query(table: &Layout, parts: usize) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|it| quote(&it.name))).join(", ");
    let tests = table.key_columns().take(parts).map(|it| quote(&it.name) + " = +?");
    let tests = Vec::from_iter(tests).join(" AND ");
    format!("SELECT {columns} FROM {} WHERE {tests}", quote(&table.name))
}
