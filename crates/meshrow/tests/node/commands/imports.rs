//! An import is tried whole before it writes, and takes whatever `dump` or `backup` has written.

use serde_json::json;

use super::Desk;
use crate::harness::{Http, TestFleet, eventually};

const LINEARIZABLE: &str = "WITH (consistency = 'linearizable')";

fn claim(node: &Http, sql: &str) {
    eventually("there is a leader", || node.query("level=linearizable", "SELECT 1").status == 200);
    node.write(sql).ok();
}

fn current(node: &Http, sql: &str) -> serde_json::Value {
    node.query("level=linearizable", sql).rows()
}

#[test]
fn a_backup_is_read_without_the_wal_of_an_earlier_file_and_removes_that() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    desk.run(&["backup", "a 100%?.db"]).unwrap();
    let tool = rusqlite::Connection::open(desk.path("a 100%?.db")).unwrap();
    tool.execute_batch("PRAGMA journal_mode = WAL; UPDATE items SET value = 'edited'").unwrap();
    let wal = std::fs::read(desk.path("a 100%?.db-wal")).unwrap();
    drop(tool);

    node.write("UPDATE items SET value = 'new'").ok();
    desk.put("a 100%?.db-wal", &wal);
    desk.run(&["backup", "a 100%?.db", "--overwrite"]).unwrap();
    let was_removed = !desk.path("a 100%?.db-wal").exists();
    desk.put("a 100%?.db-wal", &wal);
    node.write("DELETE FROM items").ok();
    desk.run(&["import", "a 100%?.db"]).unwrap();
    assert_eq!((node.rows("SELECT value FROM items"), was_removed), (json!([["new"]]), true));
}

#[test]
fn nothing_is_written_to_a_linearizable_table_that_would_refuse_a_later_row() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.migrate(&format!("CREATE TABLE t (k INT PRIMARY KEY, ip TEXT UNIQUE) {LINEARIZABLE}"))
        .ok();
    claim(&node, "INSERT INTO t VALUES (0, 'moves'), (9000, 'taken')");
    let rows = String::from_iter((0..2000).map(|it| format!("{it},ip{it}\n")));
    for (last, words) in [("ip7", "UNIQUE"), ("taken", "UNIQUE"), (&"x".repeat(1 << 20), "Shorten")]
    {
        desk.put("t.csv", format!("k,ip\n{rows}2000,{last}\n"));
        let error = desk.run(&["import", "t.csv", "--replace"]).unwrap_err();
        assert!(error.contains(words), "{error}");
        assert_eq!(current(&node, "SELECT count(*) FROM t"), json!([[2]]));
    }
    desk.put("t.csv", format!("k,ip\n{rows}2000,moves\n"));
    desk.run(&["import", "t.csv", "--replace"]).unwrap();
    assert_eq!(current(&node, "SELECT count(*) FROM t"), json!([[2002]]));
}

#[test]
fn a_fleets_own_file_imports_with_rows_past_the_limit_of_a_write_and_a_view_of_the_locks() {
    let source = TestFleet::up(1, 1);
    let (node, desk) = (source.n(0), Desk::at(&source.n(0)));
    let columns = "k TEXT PRIMARY KEY, a TEXT, b TEXT NOT NULL, c BLOB NOT NULL, u INT UNIQUE";
    node.migrate(&format!("CREATE TABLE t ({columns}) {LINEARIZABLE}")).ok();
    claim(
        &node,
        "INSERT INTO t VALUES ('a', '', '', x'', 1), ('b', '', '', x'', 2), ('c', '', '', x'', 3)",
    );
    for change in
        ["a = hex(randomblob(300000))", "b = hex(randomblob(400000))", "c = randomblob(1000000)"]
    {
        claim(&node, &format!("UPDATE t SET {change} WHERE k = 'b'"));
    }
    desk.run(&["lock", "job", "--", "true"]).unwrap();
    node.migrate("CREATE VIEW held AS SELECT name FROM meshrow_locks").ok();
    let all = "SELECT k, a, b, hex(c), u FROM t ORDER BY k";
    for save in ["dump", "backup"] {
        let target = TestFleet::up(1, 1);
        desk.run(&[save, save]).unwrap();
        for flags in [&[][..], &["--replace"]] {
            desk.run(&[&["import", save, "--url", &target.n(0).url], flags].concat()).unwrap();
            assert!(current(&target.n(0), all) == current(&node, all));
        }
        assert_eq!(target.n(0).rows("SELECT * FROM held"), json!([]));
        desk.run(&["lock", "job", "--url", &target.n(0).url, "--", "true"]).unwrap();
    }
}

#[test]
fn bytes_with_two_owners_stop_an_import_before_it_writes() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    for (name, columns) in
        [("t", "v BYTEA PRIMARY KEY, k INT"), ("u", "v BLOB UNIQUE, k INT PRIMARY KEY")]
    {
        node.migrate(&format!("CREATE TABLE {name} ({columns}) {LINEARIZABLE}")).ok();
        let import = |rows: &str| {
            let first = format!(
                "CREATE TABLE a_{name} (k INT PRIMARY KEY); INSERT INTO a_{name} VALUES (1);"
            );
            let own = format!(
                "CREATE TABLE {name} (v, k INT PRIMARY KEY); INSERT INTO {name} VALUES {rows};"
            );
            desk.put("in.sql", format!("BEGIN TRANSACTION;\n{first}\n{own}\nCOMMIT;\n"));
            desk.run(&["import", "in.sql", "--replace"])
        };
        let refused = |rows| {
            let error = import(rows).unwrap_err();
            assert!(error.contains("nothing was imported") && error.contains("UNIQUE"), "{error}");
        };
        refused("('abc', 1), (x'616263', 2)");
        import("('abc', 1), (x'616264', 2)").unwrap();
        refused("(x'616263', 3)");
        assert_eq!(current(&node, &format!("SELECT count(*) FROM {name}")), json!([[2]]));
    }
}

#[test]
fn a_backup_replaces_rows_whose_unique_values_have_moved_since() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.migrate(&format!(
        "CREATE TABLE t (k INT PRIMARY KEY, u INT UNIQUE, v TEXT) {LINEARIZABLE}"
    ))
    .ok();
    let numbers = "WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n WHERE k < 1200)";
    claim(&node, &format!("{numbers} INSERT INTO t SELECT k, k, 'old' FROM n"));
    let (all, import) =
        ("SELECT * FROM t ORDER BY k", || desk.run(&["import", "saved", "--replace"]));
    let saved = current(&node, all);
    desk.run(&["backup", "saved"]).unwrap();
    for moved in ["iif(k < 3, 3 - k, k)", "1201 - k", "k - 1"] {
        claim(&node, "UPDATE t SET u = NULL");
        claim(&node, &format!("UPDATE t SET u = {moved}, v = 'new'"));
        import().expect(moved);
        assert!(current(&node, all) == saved, "{moved}");
    }
    // Neither a row that the file lacks, nor a column that it lacks, is given up for it.
    claim(&node, "UPDATE t SET k = 0 WHERE k = 1");
    assert!(import().unwrap_err().contains("nothing was imported"));
    desk.put("t.csv", "k,u\n2,3\n3,2\n");
    assert!(
        desk.run(&["import", "t.csv", "--replace"]).unwrap_err().contains("nothing was imported")
    );
}

#[test]
fn rows_that_swap_unique_values_change_in_one_transaction_or_not_at_all() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    for (name, count) in [("few", 3), ("many", 9)] {
        let columns = "k INT PRIMARY KEY, u INT UNIQUE, v TEXT";
        node.migrate(&format!("CREATE TABLE {name} ({columns}) {LINEARIZABLE}")).ok();
        for k in 0..count {
            claim(&node, &format!("INSERT INTO {name} VALUES ({k}, {k}, hex(randomblob(100000)))"));
        }
    }
    desk.run(&["backup", "saved"]).unwrap();
    for (name, count) in [("few", 3), ("many", 9)] {
        claim(&node, &format!("UPDATE {name} SET u = NULL"));
        claim(&node, &format!("UPDATE {name} SET u = (k + 1) % {count}"));
    }
    let import = |table| desk.run(&["import", "saved", "--replace", "--table", table]);
    let error = import("many").unwrap_err();
    assert!(error.contains("nothing was imported") && error.contains("one transaction"), "{error}");
    assert_eq!(current(&node, "SELECT count(*) FROM many WHERE u <> k"), json!([[9]]));

    std::thread::scope(|scope| {
        let import = scope.spawn(|| import("few").unwrap());
        while !import.is_finished() {
            assert_eq!(node.rows("SELECT count(*) FROM few"), json!([[3]]));
        }
    });
    assert_eq!(current(&node, "SELECT count(*) FROM few WHERE u = k"), json!([[3]]));
}

#[test]
fn an_empty_field_between_tabs_is_not_guessed_to_be_null() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, v TEXT, n INT)").ok();
    let import = |flags: &[&str]| {
        let outcome = desk.run(&[&["import", "t.tsv", "--replace"], flags].concat());
        outcome.map(|()| node.rows("SELECT v FROM t"))
    };
    desk.put("t.tsv", "k\tv\tn\n1\t\t5\n");
    assert!(import(&[]).unwrap_err().contains("--written-by"));
    assert_eq!(import(&["--written-by=other"]).unwrap(), json!([[null]]));
    assert_eq!(import(&["--written-by=copy"]).unwrap(), json!([[""]]));
    // `COPY` would not leave a number empty.
    desk.put("t.tsv", "k\tv\tn\n1\t\t\n");
    assert_eq!(import(&[]).unwrap(), json!([[null]]));
}

#[test]
fn unique_texts_that_are_not_utf_8_are_tried_with_their_real_bytes() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.migrate(&format!("CREATE TABLE t (k INT PRIMARY KEY, u TEXT UNIQUE) {LINEARIZABLE}")).ok();
    claim(&node, "INSERT INTO t VALUES (1, CAST(x'ff' AS TEXT)), (2, CAST(x'fe' AS TEXT))");
    desk.run(&["backup", "own.db"]).unwrap();
    desk.run(&["import", "own.db", "--replace"]).unwrap();
    claim(&node, "UPDATE t SET k = 3 WHERE k = 2");
    let error = desk.run(&["import", "own.db", "--replace"]).unwrap_err();
    assert!(error.contains("nothing was imported") && error.contains("UNIQUE"), "{error}");
}

#[test]
fn an_empty_field_is_not_guessed_in_a_column_of_another_text_type_or_before_an_end_marker() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    for (kind, end) in [("mood", ""), ("name", ""), ("STRING", ""), ("TEXT", "\\.\n")] {
        node.migrate(&format!("CREATE TABLE t_{kind} (k INT PRIMARY KEY, v {kind}, n INT)")).ok();
        desk.put("t.tsv", format!("k\tv\tn\n1\t\t5\n{end}"));
        let error =
            desk.run(&["import", "t.tsv", "--table", &format!("t_{kind}")]).expect_err(kind);
        assert!(error.contains("empty field"), "{error}");
    }
}

#[test]
fn a_wide_row_imports_though_its_checks_want_long_values() {
    let (source, target) = (TestFleet::up(1, 1), TestFleet::up(1, 1));
    let (node, desk) = (source.n(0), Desk::at(&source.n(0)));
    let columns = "a TEXT NOT NULL CHECK (a LIKE 'é_%'), b BLOB NOT NULL CHECK (length(b) > 2)";
    node.migrate(&format!("CREATE TABLE t (id INTEGER PRIMARY KEY, {columns}) {LINEARIZABLE}"))
        .ok();
    claim(&node, "INSERT INTO t VALUES (1, 'éé', x'010203'), (2, 'éé', x'010203')");
    for id in 1..=2 {
        let [a, b] = [[200_000, 600_000], [150_000, 800_000]][id - 1];
        claim(
            &node,
            &format!("UPDATE t SET a = replace(hex(zeroblob({a})), '0', 'é') WHERE id = {id}"),
        );
        claim(&node, &format!("UPDATE t SET b = randomblob({b}) WHERE id = {id}"));
    }
    desk.run(&["backup", "own.db"]).unwrap();
    desk.run(&["import", "own.db", "--url", &target.n(0).url]).unwrap();
    let all = "SELECT a, hex(b) FROM t ORDER BY id";
    assert!(current(&target.n(0), all) == current(&node, all));
}

#[test]
fn known_issue_a_backup_is_refused_for_a_wide_row_whose_end_is_checked_or_a_value_just_below_the_limit()
 {
    let (source, target) = (TestFleet::up(1, 1), TestFleet::up(1, 1));
    let (node, desk) = (source.n(0), Desk::at(&source.n(0)));
    let checked = "a TEXT NOT NULL CHECK (a LIKE '%.'), b TEXT NOT NULL CHECK (b LIKE '%.')";
    for (name, columns) in [("checked", checked), ("near", "a TEXT, b TEXT")] {
        node.migrate(&format!(
            "CREATE TABLE {name} (id INTEGER PRIMARY KEY, {columns}) {LINEARIZABLE}"
        ))
        .ok();
    }
    claim(&node, "INSERT INTO checked VALUES (1, hex(randomblob(300000)) || '.', '.')");
    claim(&node, "UPDATE checked SET b = hex(randomblob(300000)) || '.'");
    claim(&node, "INSERT INTO near VALUES (1, hex(randomblob(524050)), NULL)");
    desk.run(&["backup", "own.db"]).unwrap();
    for table in ["checked", "near"] {
        let error = desk
            .run(&["import", "own.db", "--table", table, "--url", &target.n(0).url])
            .unwrap_err();
        assert!(error.contains("nothing was imported"), "{error}");
    }
}
