//! The merge rule over plain SQLite, with the versions in one of several places.

use std::collections::HashMap;
use std::convert::Infallible;

use anyhow::Result;
use meshrow_core::ids::Stamp;
use meshrow_core::rows::{Effect, EffectReader, Op, RowVersions, Value, encode};
use meshrow_workload::{Table, schema_statements};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, params_from_iter};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Versions {
    /// Rowid tables as the user declared them, and no versions.
    Plain,
    /// The floor: `WITHOUT ROWID` tables, and no versions.
    Nowhere,
    SideTable,
    /// A live row's in a further column, and markers in the side table.
    Column,
    /// A hash map that is never saved: the floor of any write-behind design.
    Memory,
}

pub struct Replica {
    pub conn: Connection,
    versions: Versions,
    memory: HashMap<Vec<u8>, RowVersions>,
    sql: HashMap<(u32, Op, Vec<u32>), String>,
}

impl Replica {
    pub fn new(conn: Connection, versions: Versions) -> Self {
        conn.set_prepared_statement_cache_capacity(64);
        Self { conn, versions, memory: HashMap::new(), sql: HashMap::new() }
    }

    pub fn create(&self) -> Result<()> {
        for sql in schema_statements() {
            let is_table = sql.contains("CREATE TABLE") && self.versions != Versions::Plain;
            let suffix = if is_table { " WITHOUT ROWID" } else { "" };
            self.conn
                .execute_batch(&format!("{}{suffix}", sql.trim_end().trim_end_matches(';')))?;
        }
        for table in Table::ALL.iter().filter(|_| self.versions == Versions::Column) {
            self.conn.execute_batch(&format!("ALTER TABLE {} ADD versions", table.name()))?;
        }
        Ok(self
            .conn
            .execute_batch("CREATE TABLE side (key PRIMARY KEY, versions) WITHOUT ROWID")?)
    }

    /// The traffic comes in stamp order, so every effect wins. Without a stamp no versions are kept,
    /// as if they had been pruned since.
    pub fn apply(&mut self, stamp: Option<Stamp>, rows: &[u8]) -> Result<u64> {
        let (mut effects, mut count) = (EffectReader::new(rows), 0);
        while let Some(effect) = effects.read()? {
            let column = stamp.map(|stamp| self.merge(stamp, effect)).transpose()?.flatten();
            self.write(effect, column)?;
            count += 1;
        }
        Ok(count)
    }

    /// Gives the versions if they go in the row.
    fn merge(&mut self, stamp: Stamp, effect: &Effect) -> Result<Option<Value>> {
        let merged = |old: Option<RowVersions>| {
            let mut versions = old.unwrap_or_else(|| RowVersions::forgotten(true));
            let Ok(_) = versions.merge(stamp, effect, |_| Ok::<_, Infallible>(None));
            versions
        };
        let key = || {
            encode([Effect { table: effect.table, key: effect.key.clone(), ..Effect::default() }])
        };
        let mut bytes = Vec::new();
        match self.versions {
            Versions::Plain | Versions::Nowhere => return Ok(None),
            Versions::Memory => {
                let key = key();
                let versions = merged(self.memory.remove(&key));
                self.memory.insert(key, versions);
                return Ok(None);
            }
            Versions::SideTable => merged(self.side(&key())?).encode(&mut bytes),
            Versions::Column => {
                let old = self.in_row(effect)?.map_or_else(|| self.side(&key()), Ok)?;
                merged(old).encode(&mut bytes);
                if effect.op != Op::Delete {
                    return Ok(Some(Value::Blob(bytes)));
                }
            }
        }
        self.conn.prepare_cached("REPLACE INTO side VALUES (?, ?)")?.execute((key(), bytes))?;
        Ok(None)
    }

    fn side(&self, key: &[u8]) -> Result<Option<RowVersions>> {
        let mut select = self.conn.prepare_cached("SELECT versions FROM side WHERE key = ?")?;
        let bytes: Option<Vec<u8>> = select.query_row([key], |row| row.get(0)).optional()?;
        Ok(bytes.and_then(|bytes| RowVersions::decode(&bytes)))
    }

    /// The outer option is the row.
    fn in_row(&self, effect: &Effect) -> Result<Option<Option<RowVersions>>> {
        let table = Table::ALL[effect.table as usize - 1];
        let sql = format!("SELECT versions FROM {} WHERE {}", table.name(), by_key(table));
        let key = params_from_iter(effect.key.iter().map(parameter));
        let bytes: Option<Option<Vec<u8>>> =
            self.conn.prepare_cached(&sql)?.query_row(key, |row| row.get(0)).optional()?;
        Ok(bytes.map(|bytes| RowVersions::decode(&bytes?)))
    }

    fn write(&mut self, effect: &Effect, versions: Option<Value>) -> Result<()> {
        let columns =
            effect.cells.iter().map(|cell| cell.0).chain(versions.iter().map(|_| u32::MAX));
        let sql = self.sql.entry((effect.table, effect.op, columns.collect()));
        let sql = sql.or_insert_with_key(|(table, op, columns)| statement(*table, *op, columns));
        let values = effect.cells.iter().map(|cell| &cell.1).chain(&versions).chain(&effect.key);
        self.conn.prepare_cached(sql)?.execute(params_from_iter(values.map(parameter)))?;
        Ok(())
    }
}

fn by_key(table: Table) -> String {
    format!("{} = ?", table.key_columns().join(" = ? AND "))
}

fn statement(table: u32, op: Op, columns: &[u32]) -> String {
    let table = Table::ALL[table as usize - 1];
    let name = |column: &u32| *table.columns().get(*column as usize).unwrap_or(&"versions");
    let columns: Vec<_> = columns.iter().map(name).collect();
    match op {
        Op::Insert => {
            let all = [&columns, table.key_columns()].concat();
            let marks = vec!["?"; all.len()].join(", ");
            format!("REPLACE INTO {} ({}) VALUES ({marks})", table.name(), all.join(", "))
        }
        Op::Update => {
            format!(
                "UPDATE {} SET {} = ? WHERE {}",
                table.name(),
                columns.join(" = ?, "),
                by_key(table)
            )
        }
        Op::Delete => format!("DELETE FROM {} WHERE {}", table.name(), by_key(table)),
    }
}

fn parameter(value: &Value) -> ValueRef<'_> {
    match value {
        Value::Null => ValueRef::Null,
        Value::Integer(number) => ValueRef::Integer(*number),
        Value::Real(number) => ValueRef::Real(*number),
        Value::Text(bytes) => ValueRef::Text(bytes),
        Value::Blob(bytes) => ValueRef::Blob(bytes),
    }
}
