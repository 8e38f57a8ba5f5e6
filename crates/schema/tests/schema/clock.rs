//! SQLite's clock gives the transaction's exact time wherever it meets a timestamp column.

use std::time::{Duration, UNIX_EPOCH};

use meshrow_schema::diff;
use meshrow_values::clock::{self, Stopped};
use rusqlite::types::Value as Cell;

use crate::converted::Typed;

const NOW: &str = "2027-01-15 08:00:00.123456";
const TABLE: &str = "CREATE TABLE t (k INT PRIMARY KEY DEFAULT 1, note TEXT,
    seen TIMESTAMPTZ NOT NULL DEFAULT CURRENT_TIMESTAMP)";

fn stop_clock() -> Stopped {
    clock::stop(Some(UNIX_EPOCH + Duration::from_micros(1_800_000_000_123_456)))
}

#[track_caller]
fn text(typed: &Typed, sql: &str) -> String {
    match typed.first(sql, &[]).pop() {
        Some(Cell::Text(text)) => text,
        Some(Cell::Integer(number)) => number.to_string(),
        other => panic!("{sql}: {other:?}"),
    }
}

#[test]
fn every_spelling_of_the_clock_stores_and_finds_the_exact_time() {
    let (typed, _clock) = (Typed::with(TABLE), stop_clock());
    for (clock, time) in [
        ("CURRENT_TIMESTAMP", NOW),
        ("datetime()", NOW),
        ("(DateTime('NOW'))", NOW),
        ("datetime('subsec')", NOW),
        ("datetime('now', 'subsec', 'utc')", NOW),
        ("strftime('%F %T')", NOW),
        ("strftime('%Y-%m-%dT%H:%M:%fZ', 'now')", NOW),
        ("rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', 'now'), '0'), '.')", NOW),
        ("coalesce(NULL, CURRENT_TIMESTAMP)", NOW),
        ("(SELECT n FROM (SELECT datetime('now') AS n))", NOW),
        ("datetime('now', '-' || 5 || ' minutes')", "2027-01-15 07:55:00.123456"),
        ("datetime(CURRENT_TIMESTAMP, '+0.9 seconds')", "2027-01-15 08:00:01.023456"),
        ("datetime(datetime('now', '+1 month'), '-1 day')", "2027-02-14 08:00:00.123456"),
        ("datetime('now', 'start of ' || 'day', '+1 hour')", "2027-01-15 01:00:00"),
    ] {
        for write in [
            format!("REPLACE INTO t VALUES (1, '', {clock})"),
            format!("REPLACE INTO t SELECT 1, '', {clock}"),
            format!("REPLACE INTO t SELECT * FROM (SELECT 1, '', {clock})"),
            format!(
                "INSERT INTO t VALUES (1, '', '2020-01-01') ON CONFLICT DO UPDATE SET seen = {clock}"
            ),
            format!("UPDATE t SET (note, seen) = ('', {clock})"),
        ] {
            assert_eq!(text(&typed, &format!("{write} RETURNING seen")), time, "{write}");
        }
        let test =
            format!("seen = {clock} AND NOT seen < {clock} AND {clock} IN (SELECT seen FROM t)");
        assert_eq!(text(&typed, &format!("SELECT {test} FROM t")), "1", "{clock}");
    }
    let given = ["now".into(), "+1 hour".into()];
    let stored = typed.first("UPDATE t SET seen = datetime(?, ?) RETURNING seen", &given);
    assert_eq!(stored, [Cell::Text("2027-01-15 09:00:00.123456".into())]);
}

#[test]
fn every_way_to_take_a_default_gives_the_exact_time() {
    let (typed, _clock) = (Typed::with(TABLE), stop_clock());
    for write in [
        "INSERT INTO t DEFAULT VALUES",
        "INSERT INTO t (k) VALUES (1), (2)",
        "INSERT INTO t (k) VALUES (1) UNION VALUES (2)",
        "INSERT INTO main.t AS x (k, note) SELECT * FROM (SELECT 1, 2) WHERE 1 ON CONFLICT DO NOTHING",
        "WITH w (k) AS (VALUES (1)) INSERT INTO t (k) SELECT k FROM w ORDER BY k LIMIT 1",
        "INSERT INTO t (k) VALUES (9) ON CONFLICT DO UPDATE SET seen = excluded.seen",
        "REPLACE INTO t VALUES (1, NULL, NULL)",
        "INSERT OR REPLACE INTO t (seen, k) SELECT NULL, 1",
        "UPDATE OR REPLACE t SET seen = NULL",
        "UPDATE OR REPLACE t SET (note, seen) = (NULL, NULL)",
    ] {
        typed.node.run("DELETE FROM t; INSERT INTO t VALUES (9, '', '2020-01-01 00:00:00')");
        assert_eq!(text(&typed, &format!("{write} RETURNING seen")), NOW, "{write}");
    }
}

#[test]
fn a_column_keeps_as_much_of_a_second_as_its_type_says() {
    let typed = Typed::with(
        "CREATE TABLE t (k INT PRIMARY KEY, note TEXT DEFAULT CURRENT_TIMESTAMP,
         coarse TIMESTAMP(0) DEFAULT CURRENT_TIMESTAMP,
         fine TIMESTAMP(3) DEFAULT (datetime('now', '+1 hour')))",
    );
    let _clock = stop_clock();
    assert_eq!(
        text(&typed, "INSERT INTO t (k) VALUES (1) RETURNING fine"),
        "2027-01-15 09:00:00.123"
    );
    assert_eq!(text(&typed, "SELECT fine = datetime('now', '+1 hour') FROM t"), "1");
    assert_eq!(text(&typed, "SELECT length(note || coarse || CURRENT_TIMESTAMP) FROM t"), "57");
}

#[test]
fn a_view_has_the_exact_time_on_the_node_and_keeps_its_names() {
    let file = format!(
        "{TABLE}; CREATE VIEW fresh AS SELECT k, seen = CURRENT_TIMESTAMP FROM t WHERE seen = datetime('now');
         CREATE VIEW keys (id) AS SELECT fresh.k FROM main.fresh"
    );
    let (typed, _clock) = (Typed::with(&file), stop_clock());
    typed.first("INSERT INTO t DEFAULT VALUES", &[]);
    let (names, rows) = typed.run("SELECT * FROM fresh".into()).unwrap();
    assert_eq!(
        (names.join("|"), rows),
        ("k|seen = CURRENT_TIMESTAMP".into(), vec![vec![Cell::Integer(1); 2]])
    );
    for query in [
        "SELECT x.id FROM keys x",
        "SELECT main.keys.id FROM main.keys",
        "SELECT 1 IN keys",
        "SELECT count(*) FROM fresh NATURAL JOIN t",
        "WITH t (k, seen) AS (VALUES (7, NULL)) SELECT id FROM keys",
    ] {
        assert_eq!(text(&typed, query), "1", "{query}");
    }
    let catalog = typed.node.catalog();
    for file in [file, catalog.to_string()] {
        assert_eq!(diff(&catalog, &file).unwrap().ddl(), [""; 0]);
    }
}

#[test]
fn tables_and_views_of_earlier_releases_have_the_exact_time_too() {
    let typed = Typed::unjudged(&format!(
        "{TABLE}; CREATE VIEW fresh AS SELECT k FROM t WHERE seen = CURRENT_TIMESTAMP"
    ));
    let _clock = stop_clock();
    assert_eq!(text(&typed, "INSERT INTO t DEFAULT VALUES RETURNING seen"), NOW);
    assert_eq!(text(&typed, "SELECT count(*) FROM fresh"), "1");
    // Such a column stores any spelling, so one that its rows may have is left alone.
    assert!(text(&typed, "UPDATE t SET seen = strftime('%FT%TZ') RETURNING seen").ends_with('Z'));
}
