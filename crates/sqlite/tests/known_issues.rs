//! The wrong answers that SQLite's functions keep. Each test asserts the right one, and so panics.
//! See journal/bugs/sqlite_functions_keep_old_answers.md.

use meshrow_sqlite::Connection;
use meshrow_sqlite::types::FromSql;

fn after(sql: &str) -> Connection {
    let conn = Connection::open_in_memory().unwrap();
    conn.execute_batch(sql).unwrap();
    conn
}

fn ask<T: FromSql>(conn: &Connection, query: &str) -> T {
    conn.query_row(query, [], |row| row.get(0)).unwrap()
}

fn value<T: FromSql>(expression: &str) -> T {
    ask(&after(""), &format!("SELECT {expression}"))
}

#[test]
#[should_panic = "a near tie went up"]
fn known_issue_that_printf_rounds_a_near_tie_twice() {
    assert_eq!(value::<String>("printf('%.3f', 0.49949)"), "0.499");
    // The nearest real is 0.4994999999999999995559..., which 18 digits round to the tie.
    assert_eq!(value::<String>("printf('%.3f', 0.4995)"), "0.499", "a near tie went up");
}

#[test]
#[should_panic = "a broken escape passed"]
fn known_issue_that_json_valid_passes_a_blob_with_a_broken_escape() {
    // A string of four bytes: `ok`, a backslash, and one more.
    let passes = |last: u8| value::<bool>(&format!("json_valid(x'486f6b5c{last:02x}', 8)"));
    assert!(passes(b'n') && !passes(b'q'));
    assert!(!passes(0), "a broken escape passed");
}

#[test]
#[should_panic = "the column has another date"]
fn known_issue_that_a_generated_column_takes_a_weekday_with_an_exponent_backwards() {
    let conn = after(
        "CREATE TABLE runs (day TEXT, step TEXT, next AS (date(day, step)) STORED);
         INSERT INTO runs VALUES ('2026-03-02', 'weekday 40e-1')",
    );
    assert_eq!(ask::<String>(&conn, "SELECT date(day, step) FROM runs"), "2026-03-05");
    let stored: String = ask(&conn, "SELECT next FROM runs");
    assert_eq!(stored, "2026-03-05", "the column has another date");
}

#[test]
#[should_panic = "the index missed the row"]
fn known_issue_that_an_index_drops_the_zone_of_a_time_without_a_date() {
    let conn = after(
        "CREATE TABLE runs (at TEXT);
         CREATE INDEX by_day ON runs (date(at, 'start of day'));
         INSERT INTO runs VALUES ('22:30-04:00')",
    );
    let found = |plan: &str| -> i64 {
        let condition = "date(at, 'start of day') = '2000-01-02'";
        ask(&conn, &format!("SELECT count(*) FROM runs {plan} WHERE {condition}"))
    };
    assert_eq!(found("NOT INDEXED"), 1);
    assert_eq!(found("INDEXED BY by_day"), 1, "the index missed the row");
}

/// The column gets its rule after its value, which leaves the row as 0.5.0 stored it.
#[test]
#[should_panic = "the column kept the old number"]
fn known_issue_that_a_stored_column_keeps_a_misread_exponent() {
    let conn = after(
        "CREATE TABLE sizes (given TEXT, size REAL);
         INSERT INTO sizes VALUES ('3e228951821647873', 3e1);
         PRAGMA writable_schema = ON;
         UPDATE sqlite_schema
         SET sql = 'CREATE TABLE sizes (given TEXT, size REAL AS (given + 0) STORED)';
         PRAGMA writable_schema = RESET",
    );
    assert_eq!(ask::<f64>(&conn, "SELECT given + 0 FROM sizes"), f64::INFINITY);
    let stored: f64 = ask(&conn, "SELECT size FROM sizes");
    assert_eq!(stored, f64::INFINITY, "the column kept the old number");
}
