//! What SQLite's own check finds wrong with a table.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;

use meshrow_schema::lexer::{outermost, render, tokenize};
use meshrow_schema::quote;
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::source::{connect, is_damage, list};

/// Words of the findings that show two parts of the file to disagree on a value.
const WRONG_VALUE: [&str; 6] = [
    "missing from index",
    "non-unique entry",
    "values differ from index",
    "rowid not at end-of-record",
    "not in PRIMARY KEY order",
    "out of order",
];
const WRONG_COUNT: &str = "wrong # of entries in index ";
const OF_PAGES: &str = "*** in database main ***\n";

/// The first finding of each kind.
#[derive(Default)]
pub struct Findings {
    pub wrong_value: Option<String>,
    pub lost_rows: Option<String>,
}

impl Findings {
    /// `conn` has the file at `path` open.
    pub fn of(conn: &Connection, path: &Path, table: &str) -> Self {
        let mut found: Vec<String> = Vec::new();
        let mut run = |conn: &Connection, check| {
            conn.pragma(None, check, table, |row| row.get(0).map(|it| found.push(it)))
        };
        let outcome = match run(conn, "integrity_check") {
            // An index may use a function or a collation that only the file's own program has.
            Err(error) if !is_damage(&error) => with_any_collation(path)
                .and_then(|conn| run(&conn, "quick_check").map(|()| conn))
                .and_then(|lenient| compare_indexes(&lenient, conn, table, &mut found)),
            outcome => outcome,
        };
        // Other findings are about constraints, which the fleet checks for itself.
        let of_pages = found.iter().filter_map(|it| it.strip_prefix(OF_PAGES)?.lines().next());
        let of_counts = found.iter().map(String::as_str).filter(|it| it.starts_with(WRONG_COUNT));
        // An index that has lost entries lacks rows, and that says nothing against their values.
        let is_explained = |line: &str| {
            let index = line.split_once("missing from index ").map(|(_, index)| index);
            of_counts.clone().any(|it| it.strip_prefix(WRONG_COUNT) == index)
        };
        let is_wrong =
            |line: &&str| WRONG_VALUE.iter().any(|it| line.contains(it)) && !is_explained(line);
        let wrong_value = found.iter().flat_map(|it| it.lines()).find(is_wrong).map(Into::into);
        let failure = outcome.err().filter(is_damage).map(|error| error.to_string());
        Self {
            wrong_value,
            lost_rows: of_pages.chain(of_counts).next().map(Into::into).or(failure),
        }
    }
}

/// Has stand-ins for the file's collations, which do for checks that heed no order.
fn with_any_collation(path: &Path) -> rusqlite::Result<Connection> {
    let conn = connect(path)?;
    conn.collation_needed(|conn, name| conn.create_collation(name, str::cmp))?;
    Ok(conn)
}

/// Compares the columns that each index repeats with the table's, and words what it finds as SQLite does.
/// `conn` has stand-ins for collations, and `plain` has none.
fn compare_indexes(
    conn: &Connection,
    plain: &Connection,
    table: &str,
    found: &mut Vec<String>,
) -> rusqlite::Result<()> {
    const INDEXES: &str = "SELECT name, ifnull(sql, '') FROM sqlite_schema
        WHERE type = 'index' AND tbl_name = ?";
    const COLUMNS: &str = "SELECT ifnull(name, '_rowid_') FROM pragma_index_xinfo(?)
        WHERE cid = -1 OR cid IN (SELECT cid FROM pragma_table_xinfo(?) WHERE hidden != 2)";
    for index in conn.prepare(INDEXES)?.query_map([table], |row| row.try_into())? {
        let (name, sql): (String, String) = index?;
        let mut columns = conn.prepare(COLUMNS)?;
        let columns = columns.query_map([&name, table], |row| row.get(0))?;
        let columns = list(&columns.collect::<Result<Vec<_>, _>>()?);
        let tokens = tokenize(&sql);
        let start = outermost(&tokens).find(|it| it.1.is("WHERE")).map_or(tokens.len(), |it| it.0);
        let (table, condition) = (quote(table), render(&tokens[start..]));
        // A condition on a private function or collation does not say which rows the index should have.
        if !condition.is_empty()
            && plain.prepare(&format!("SELECT 1 FROM {table} NOT INDEXED {condition}")).is_err()
        {
            continue;
        }
        let read =
            |way: &str| digest(conn, &format!("SELECT {columns} FROM {table} {way} {condition}"));
        match (read("NOT INDEXED"), read(&format!("INDEXED BY {}", quote(&name)))) {
            (Ok(own), Ok(other)) if own.0 != other.0 => found.push(format!("{WRONG_COUNT}{name}")),
            (Ok(own), Ok(other)) if own != other => {
                found.push(format!("values differ from index {name}"))
            }
            (Err(error), _) | (_, Err(error)) if is_damage(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// The count of a query's rows, and the sum of their hashes.
fn digest(conn: &Connection, sql: &str) -> rusqlite::Result<(u64, u64)> {
    let mut query = conn.prepare(sql)?;
    let width = query.column_count();
    let hash = |row: &rusqlite::Row| {
        let mut hash = DefaultHasher::new();
        for at in 0..width {
            match row.get_ref(at)? {
                ValueRef::Null => 0_u8.hash(&mut hash),
                ValueRef::Integer(number) => number.hash(&mut hash),
                // SQLite may keep a whole real as an integer in one place only.
                ValueRef::Real(real) if real as i64 as f64 == real => (real as i64).hash(&mut hash),
                ValueRef::Real(real) => real.to_bits().hash(&mut hash),
                ValueRef::Text(bytes) => (1_u8, bytes).hash(&mut hash),
                ValueRef::Blob(bytes) => (2_u8, bytes).hash(&mut hash),
            }
        }
        Ok(hash.finish())
    };
    let mut hashes = query.query_map([], hash)?;
    hashes.try_fold((0, 0_u64), |(count, sum), hash| Ok((count + 1, sum.wrapping_add(hash?))))
}
