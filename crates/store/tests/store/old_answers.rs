//! Indexes and stored columns that an earlier release's SQLite computed wrongly.

use meshrow_schema::Guarding;
use meshrow_store::Database;
use rusqlite::config::DbConfig;

use crate::node::{Node, fleet, rows};

/// Each expression, a value that it got wrong, and its old and right results.
const FAULTS: [[&str; 4]; 5] = [
    ["printf('%.3f', given)", "0.4995", "'0.500'", "'0.499'"],
    ["json_valid(given, 8)", "x'486f6b5c00'", "1", "0"],
    ["date(given, 'start of day')", "'22:30-04:00'", "'2000-01-01'", "'2000-01-02'"],
    ["date('2026-03-02', given)", "'weekday 40e-1'", "'2026-02-26'", "'2026-03-05'"],
    ["given + 0", "'3e228951821647873'", "30.0", "9e999"],
];

/// A node with one row, written while `(computed)` in the schema read `(old)`.
fn holding(schema: &str, [computed, given, old, _]: [&str; 4]) -> Node {
    let [mut node] = fleet("CREATE TABLE other (k PRIMARY KEY)");
    node.migrate_unjudged(&schema.replace('#', computed));
    let (computed, old) = (computed.replace('\'', "''"), old.replace('\'', "''"));
    let stand_in = format!("iif(given NOTNULL, {old}, 0)");
    let declare = |from: &str, to: &str| {
        format!(
            "PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}') WHERE tbl_name = 't';
             PRAGMA writable_schema = RESET;"
        )
    };
    let insert = format!("INSERT INTO t (k, given) VALUES (1, {given});");
    let sql = declare(&computed, &stand_in) + &insert + &declare(&stand_in, &computed);
    node.db.connection().set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false).unwrap();
    node.batch(|db| {
        db.tidy_schema(Guarding::Format4).unwrap();
        db.connection().execute_batch(&sql).unwrap();
    });
    node
}

fn count(db: &Database, from: &str) -> Vec<String> {
    rows(db.connection(), &format!("(SELECT count(*) FROM {from})"))
}

#[test]
fn a_file_opens_with_its_indexes_and_stored_columns_right() {
    const T: &str = "CREATE TABLE t (k INT PRIMARY KEY, given";
    for fault @ [computed, _, _, right] in FAULTS {
        for (schema, search) in [
            (
                format!("{T}); CREATE INDEX i ON t (#)"),
                format!("INDEXED BY i WHERE {computed} = {right}"),
            ),
            (
                format!("{T}, c AS (#)); CREATE INDEX i ON t (c)"),
                format!("INDEXED BY i WHERE c = {right}"),
            ),
            (format!("{T}, c AS (#) STORED)"), format!("WHERE c = {right}")),
            (
                format!("{T}, c AS (#) STORED); CREATE INDEX i ON t (c)"),
                format!("INDEXED BY i WHERE c = {right}"),
            ),
            (
                format!("{T}); CREATE INDEX i ON t (k) WHERE # = {right}"),
                format!("INDEXED BY i WHERE {computed} = {right}"),
            ),
        ] {
            let (mut node, search) = (holding(&schema, fault), format!("t {search}"));
            assert_eq!(count(&node.db, &search), ["0"], "{schema} with {computed} is not staged");
            node.reopen();
            assert_eq!(count(&node.db, &search), ["1"], "{schema} with {computed}");
            node.write(1, &["DELETE FROM t"]);
            assert_eq!(rows(node.db.connection(), "pragma_integrity_check"), ["'ok'"]);
        }
    }
}

#[test]
fn so_does_a_snapshot_or_a_backup() {
    let schema = "CREATE TABLE t (k INT PRIMARY KEY, given, c AS (#) STORED)";
    let mut node = holding(schema, FAULTS[4]);
    assert_eq!(count(&node.db, "t WHERE c = 30"), ["1"]);
    let path = node.path();
    node.db = Database::open(&path.with_file_name("stand-in.db")).unwrap();
    assert_eq!(count(&Database::open_scratch(&path).unwrap(), "t WHERE c = 9e999"), ["1"]);
}
