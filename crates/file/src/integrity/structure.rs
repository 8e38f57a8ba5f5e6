//! Checks what a checksum cannot: that the file's B-trees are in order, and that each index and the
//! catalog agree with the tables.

use std::collections::BTreeSet;

use meshrow_schema::computed::blames_row;
use meshrow_schema::{Catalog, quote};
use rusqlite::Connection;

use crate::{Error, Result};

/// A bound on the findings that are read. Those about values count towards it.
const MAX_FINDINGS: u32 = 1_000_000;

/// Reads the whole file, and fails with [`Error::Damaged`] at the first fault. Call it inside a
/// transaction.
pub fn check_structure(conn: &Connection) -> Result<()> {
    check_catalog(conn, &load_catalog(conn)?)?;
    check(conn, "integrity_check")
}

/// Like [`check_structure`] and far quicker, since it compares no index with its table.
pub fn check_trees(conn: &Connection) -> Result<()> {
    check(conn, "quick_check")
}

fn check(conn: &Connection, pragma: &str) -> Result<()> {
    conn.execute_batch("PRAGMA ignore_check_constraints = ON")?;
    let outcome = first_fault(conn, pragma);
    conn.execute_batch("PRAGMA ignore_check_constraints = OFF")?;
    outcome?.map_or(Ok(()), |fault| Err(Error::Damaged(fault)))
}

/// An expression that raises an error on some row is no damage, but it stops SQLite's check. The
/// tables are then checked one at a time.
fn first_fault(conn: &Connection, pragma: &str) -> rusqlite::Result<Option<String>> {
    match run(conn, pragma, &MAX_FINDINGS.to_string()) {
        Err(error) if blames_row(&error) => {}
        outcome => return outcome,
    }
    let mut tables = conn.prepare("SELECT name FROM main.sqlite_schema WHERE type = 'table'")?;
    for name in tables.query_map([], |row| row.get::<_, String>(0))? {
        match run(conn, pragma, &quote(&name?)) {
            Err(error) if blames_row(&error) => {}
            Ok(None) => {}
            outcome => return outcome,
        }
    }
    Ok(None)
}

fn run(conn: &Connection, pragma: &str, argument: &str) -> rusqlite::Result<Option<String>> {
    let mut check = conn.prepare(&format!("PRAGMA main.{pragma}({argument})"))?;
    for finding in check.query_map([], |row| row.get::<_, String>(0))? {
        let finding = finding?;
        if finding != "ok" && !is_of_values(&finding) {
            return Ok(finding.lines().find(|line| !line.starts_with("***")).map(str::to_owned));
        }
    }
    Ok(None)
}

/// Such as "NULL value in t.c". Merged rows may break a constraint alike on every node.
fn is_of_values(finding: &str) -> bool {
    finding.split_once(' ').is_some_and(|(_, rest)| rest.starts_with("value in "))
}

pub fn load_catalog(conn: &Connection) -> Result<Catalog> {
    Catalog::load(conn).map_err(|error| match error {
        meshrow_schema::Error::Format(why) => {
            Error::Damaged(format!("the catalog cannot be read: {why}"))
        }
        other => Error::from(other).blame_storage(),
    })
}

/// Peers know a row only by its key's columns, so a wrong catalog would change the wrong row on all
/// of them.
pub fn check_catalog(conn: &Connection, catalog: &Catalog) -> Result<()> {
    let mut select = conn.prepare("SELECT name, pk > 0 FROM pragma_table_xinfo(?, 'main')")?;
    for table in &catalog.tables {
        let stored = select.query_map([&table.name], |row| <(String, bool)>::try_from(row))?;
        let listed = table.columns.iter().map(|it| (it.name.clone(), table.is_key(it.id)));
        if stored.collect::<Result<BTreeSet<_>, _>>()? != listed.collect() {
            let name = quote(&table.name);
            return Err(Error::Damaged(format!("the catalog does not match the table {name}")));
        }
    }
    Ok(())
}
