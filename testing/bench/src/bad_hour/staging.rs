//! Prepares the large work before the clock starts, and clears away that of an earlier run.
//!
//! The backfill fills a new column of the workload's main table. The mass delete would break the
//! workload's reads there, so it gets a copy of that table, indexes included.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshrow_workload::{Statement, TableInfo};
use rusqlite::{Connection, OpenFlags};
use tokio::task::block_in_place;
use tokio::time::Instant;

use super::ORIGIN;
use super::large::{Large, new_index};
use crate::catch_up::PATIENCE;
use crate::fleet::{Fleet, unix_micros};
use crate::http::Endpoint;
use crate::options::Phase;
use crate::{Options, progress};

const COLUMN: &str = "bench_fill";
const EXPIRED: &str = "bench_expired";
/// A statement's rows are found, and copied, in this many slices. A tenth more stay outside it.
const SLICES: u64 = 100;

pub(super) struct Staged {
    pub main: TableInfo,
    pub expired: Option<TableInfo>,
    pub statements: BTreeMap<Phase, Large>,
}

impl Staged {
    pub async fn new(fleet: &Fleet, main: TableInfo, options: &Options) -> Result<Self> {
        let _bar = progress::stage("Preparing the large work".into(), None);
        let (node, phases, name) =
            (&fleet.members[ORIGIN].http, options.chosen_phases(), &main.name);
        let fills = phases.contains(&Phase::Backfill);
        let expired = phases
            .contains(&Phase::Delete)
            .then(|| TableInfo { name: EXPIRED.into(), ..main.clone() });
        let mut ddl = Vec::new();
        if phases.contains(&Phase::Index) {
            ddl.push(format!("DROP INDEX IF EXISTS {}", new_index(&main).name(name)));
        }
        let has_column =
            format!("SELECT count(*) FROM pragma_table_info('{name}') WHERE name = '{COLUMN}'");
        if fills && node.count(&has_column).await? == [0] {
            ddl.push(format!("ALTER TABLE {name} ADD COLUMN {COLUMN} INTEGER"));
        }
        if let Some(expired) = &expired {
            ddl.push(format!("DROP TABLE IF EXISTS {EXPIRED}"));
            ddl.extend(expired.create());
        }
        if !ddl.is_empty() {
            node.migrate(&ddl).await?;
        }

        let mut statements = BTreeMap::new();
        if fills || expired.is_some() {
            let range = KeyRange::find(node, &main, options.large_rows).await?;
            if fills {
                statements.insert(Phase::Backfill, range.backfill(node, name).await?);
            }
            if expired.is_some() {
                range.copy(node, &main).await?;
                statements.insert(Phase::Delete, range.delete(node).await?);
            }
        }
        fleet.settle(Instant::now() + PATIENCE).await?;
        if let Some(stand_in) = fleet.stand_in.as_ref().filter(|_| options.beside_sqlite) {
            let file = node.status().await?.context("the node has no status")?.db_path;
            for large in statements.values_mut() {
                let took = block_in_place(|| time_in_sqlite(&file, stand_in.dir(), &large.sql));
                large.in_sqlite = Some(took.context("could not run the statement in bare SQLite")?);
            }
        }
        Ok(Self { main, expired, statements })
    }
}

/// The first rows of a table, by the first column of its key.
struct KeyRange {
    column: String,
    /// As SQL: the first key, and then the last of each slice.
    keys: Vec<String>,
    /// The position among them of the last key that the statements change.
    last: usize,
}

impl KeyRange {
    async fn find(node: &Endpoint, table: &TableInfo, rows: u64) -> Result<Self> {
        let (name, column) = (&table.name, table.columns[0].clone());
        let rows = rows.min(u64::from(table.rows) * 9 / 10);
        let (slice, with_rest) = (rows.div_ceil(SLICES).max(2), rows + rows / 10);
        let sql = format!(
            "SELECT quote({column}) FROM (SELECT {column}, row_number() OVER (ORDER BY {column}) AS n \
             FROM {name} LIMIT {with_rest}) WHERE n = 1 OR n % {slice} = 0"
        );
        let keys = node.scan(&sql).await?;
        let keys: Vec<_> =
            keys.iter().flatten().filter_map(|key| key.as_str().map(str::to_owned)).collect();
        let last = (rows / slice) as usize;
        ensure!(
            last < keys.len() && keys[0] != keys[last / 2] && keys[last / 2] != keys[last],
            "{rows} rows are too few for a large statement: raise --large-rows or --rows"
        );
        Ok(Self { column, keys, last })
    }

    fn inside(&self) -> String {
        format!("{} <= {}", self.column, self.keys[self.last])
    }

    /// Counts the witnesses' keys among the rows that pass `test`.
    fn witnesses(&self, table: &str, test: &str) -> String {
        let (column, keys) =
            (&self.column, [0, self.last / 2, self.last].map(|n| self.keys[n].as_str()));
        format!(
            "count(DISTINCT {column}) FROM {table} WHERE {column} IN ({}) AND {test}",
            keys.join(", ")
        )
    }

    /// Counts the rows inside the range and outside it that pass a test for each.
    fn census(&self, table: &str, [within, without]: [&str; 2]) -> String {
        let inside = self.inside();
        format!(
            "SELECT count(1) FILTER (WHERE {inside} AND {within}), \
             count(1) FILTER (WHERE NOT {inside} AND {without}) FROM {table}"
        )
    }

    async fn sizes(&self, node: &Endpoint, table: &str) -> Result<[i64; 2]> {
        Ok(node.count(&self.census(table, ["1", "1"])).await?[..].try_into()?)
    }

    async fn backfill(&self, node: &Endpoint, table: &str) -> Result<Large> {
        // It differs from row to row, and from what any earlier run left.
        let column = &self.column;
        let value = format!(
            "{} + 256 * length({column}) + unicode(substr(hex({column}), -1))",
            unix_micros()
        );
        let (filled, [rows, _]) = (format!("{COLUMN} = {value}"), self.sizes(node, table).await?);
        Ok(Large {
            name: "backfill".into(),
            sql: format!("UPDATE {table} SET {filled} WHERE {}", self.inside()),
            rows: rows as u64,
            witness: format!("SELECT {}", self.witnesses(table, &filled)),
            census: self.census(table, [&filled, &filled]),
            expected: [rows, 0],
            in_sqlite: None,
        })
    }

    async fn copy(&self, node: &Endpoint, from: &TableInfo) -> Result<()> {
        let (name, columns, column) = (&from.name, from.columns.join(", "), &self.column);
        for (slice, last) in self.keys.iter().enumerate() {
            let after = slice
                .checked_sub(1)
                .map_or("1".into(), |it| format!("{column} > {}", self.keys[it]));
            let sql = format!(
                "INSERT INTO {EXPIRED} ({columns}) SELECT {columns} FROM {name} WHERE {after} AND {column} <= {last}"
            );
            node.execute(&[Statement::new(sql, [])]).await?;
        }
        Ok(())
    }

    async fn delete(&self, node: &Endpoint) -> Result<Large> {
        let [rows, rest] = self.sizes(node, EXPIRED).await?;
        Ok(Large {
            name: "mass delete".into(),
            sql: format!("DELETE FROM {EXPIRED} WHERE {}", self.inside()),
            rows: rows as u64,
            witness: format!("SELECT {} - {}", Large::WITNESSES, self.witnesses(EXPIRED, "1")),
            census: self.census(EXPIRED, ["1", "1"]),
            expected: [0, rest],
            in_sqlite: None,
        })
    }
}

/// Runs a statement on a fresh copy of a node's file, until it is synced and readable.
fn time_in_sqlite(file: &str, scratch: &Path, sql: &str) -> Result<Duration> {
    let dir = tempfile::tempdir_in(scratch)?;
    let copy = dir.path().join("bare.db");
    let original = Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    original.execute("VACUUM INTO ?", [copy.to_str().context("the path is not UTF-8")?])?;
    let db = Connection::open(&copy)?;
    db.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 0; \
         PRAGMA cache_size = -65536",
    )?;
    let started = Instant::now();
    db.execute(sql, [])?;
    Ok(started.elapsed())
}
