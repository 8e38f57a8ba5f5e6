//! What an operator's choice of a side replaces, and what it keeps.

use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use super::{ALL, MANY, WRONG, await_refusals, choose, damage, filled, start};
use crate::catch_up::{counter, leave_only_a_snapshot, write_much};
use crate::harness::{BINARY, Http, StopOnDrop, TestFleet, eventually, numbers};
use crate::history::{cursor_of, feed_lines};

fn run(node: &Http, args: &[&str]) -> Output {
    Command::new(BINARY).args(args).args(["--url", &node.url]).output().unwrap()
}

#[test]
fn a_wrong_choice_can_be_taken_back() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'it''s' || char(10) || 'right'), (2, 0.1)").ok();
    fleet.converge();
    let right = node.rows(ALL);
    damage(&fleet, &[1, 2], &format!("{WRONG}; UPDATE items SET id = 3 WHERE id = 2"));
    await_refusals(&fleet, &[0]);

    let said = String::from_utf8(run(&node, &["choose", "n1", "items"]).stdout).unwrap();
    assert!(said.starts_with("n0 replaced 3 rows") && said.ends_with("as n1 has it\n"), "{said}");
    assert_eq!(node.rows(ALL), json!([[1, "wrong"], [3, 0.1]]));
    let file = said.lines().next().unwrap().rsplit(' ').next().unwrap();
    assert!(run(&node, &["exec", "--file", file]).status.success());
    fleet.converge();
    assert_eq!(fleet.n(2).rows(ALL), right);
}

#[test]
fn displaced_rows_that_are_large_many_or_swapped_are_written_back_by_an_import() {
    let (fleet, linearizable) = (TestFleet::up(3, 1), "WITH (consistency = 'linearizable')");
    let node = fleet.n(0);
    node.migrate(&format!(
        "CREATE TABLE large (id INTEGER PRIMARY KEY, v BLOB, n INT);
         CREATE TABLE many (id INTEGER PRIMARY KEY, v BLOB, n INT) {linearizable};
         CREATE TABLE swapped (id INTEGER PRIMARY KEY, ip TEXT UNIQUE, n INT) {linearizable};
         CREATE TABLE \"odd; one\" (k TEXT COLLATE NOCASE, j BLOB, v, w AS (v), PRIMARY KEY (j, k))"
    ))
    .ok();
    node.write("INSERT INTO large VALUES (1, randomblob(5000000), 0)").ok();
    for id in 0..4 {
        node.write(&format!("INSERT INTO many VALUES ({id}, randomblob(400000), 0)")).ok();
    }
    node.write("INSERT INTO swapped VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0), (4, 'd', 0)")
        .ok();
    node.write(r#"INSERT INTO "odd; one" VALUES ('a;', x'00', '1'), ('b', x'', 0.1)"#).ok();
    fleet.converge();
    // Only n2 has the rows that are wanted in the end.
    let wanted = r#"UPDATE large SET n = 1; UPDATE many SET n = 1; DELETE FROM many WHERE id = 0;
        DELETE FROM swapped; INSERT INTO swapped VALUES (1, 'b', 0), (2, 'a', 0), (3, 'c', 1), (5, 'd', 0);
        DELETE FROM "odd; one" WHERE k = 'b'; UPDATE "odd; one" SET v = CAST(x'ff000a' AS TEXT)"#;
    damage(&fleet, &[2], wanted);
    for (table, columns, rows) in [
        ("large", "id, length(v), n", json!([[1, 5_000_000, 1]])),
        ("many", "count(*), sum(length(v)), sum(n)", json!([[3, 1_200_000, 3]])),
        ("swapped", "*", json!([[1, "b", 0], [2, "a", 0], [3, "c", 1], [5, "d", 0]])),
        ("odd; one", "k, hex(j), hex(w), typeof(v)", json!([["a;", "00", "FF000A", "text"]])),
    ] {
        let said = String::from_utf8(run(&node, &["choose", "n0", table]).stdout).unwrap();
        let file = said.split_whitespace().find(|it| it.ends_with(".sql")).expect(&said);
        let select = format!("SELECT {columns} FROM \"{table}\" ORDER BY 1");
        assert!(!run(&node, &["import", file]).status.success());
        assert_ne!(node.rows(&select), rows);
        for _ in 0..2 {
            let output = run(&node, &["import", file, "--replace"]);
            assert!(
                output.status.success(),
                "{table}: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            assert_eq!(node.rows(&select), rows);
        }
        // Two choices in one second would share a file.
        std::fs::remove_file(file).unwrap();
    }
}

#[test]
fn an_import_of_displaced_rows_deletes_nothing_if_another_row_has_claimed_one_of_their_values() {
    let fleet = TestFleet::up(1, 1);
    let (node, file) = (fleet.n(0), fleet.dir().join("displaced-1.sql"));
    node.migrate(
        "CREATE TABLE t (id INT PRIMARY KEY, ip UNIQUE) WITH (consistency = 'linearizable')",
    )
    .ok();
    node.write("INSERT INTO t VALUES (1, 'wrong'), (2, 'wrong too'), (3, 'claimed')").ok();
    let before = node.rows("SELECT * FROM t ORDER BY id");
    let only_delete = "DELETE FROM t WHERE id = 2;\r\n";
    let insert = "DELETE FROM t WHERE id = 1; INSERT INTO t (id, ip) VALUES (1, 'claimed');";
    for (text, words) in [(insert, "UNIQUE"), ("DROP TABLE t", "line 2"), (&insert[..60], "line 2")]
    {
        std::fs::write(&file, [only_delete, text].concat()).unwrap();
        let output = run(&node, &["import", file.to_str().unwrap(), "--replace"]);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(words), "{said}");
        assert_eq!(node.rows("SELECT * FROM t ORDER BY id"), before);
    }
    std::fs::write(&file, only_delete).unwrap();
    assert!(run(&node, &["import", file.to_str().unwrap(), "--replace"]).status.success());
    assert_eq!(node.rows("SELECT id FROM t ORDER BY id"), json!([[1], [3]]));
}

#[test]
fn displaced_rows_are_swapped_in_one_transaction_or_not_at_all() {
    let fleet = TestFleet::up(1, 1);
    let (node, file) = (fleet.n(0), fleet.dir().join("displaced-1.sql"));
    node.migrate(
        "CREATE TABLE t (id INT PRIMARY KEY, ip UNIQUE) WITH (consistency = 'linearizable')",
    )
    .ok();
    node.write(&format!("{} INSERT INTO t SELECT i, i FROM n", numbers(1300))).ok();
    let rotate = |count: usize| {
        let line = |id: usize| {
            let ip = id % count + 1;
            format!("DELETE FROM t WHERE id = {id}; INSERT INTO t (id, ip) VALUES ({id}, {ip});\n")
        };
        std::fs::write(&file, String::from_iter((1..=count).map(line))).unwrap();
        let output = run(&node, &["import", file.to_str().unwrap(), "--replace"]);
        (
            String::from_utf8(output.stderr).unwrap(),
            node.rows("SELECT count(*), sum(id <> ip) FROM t"),
        )
    };
    let (said, rows) = rotate(1300);
    assert!(said.contains("must change in one transaction"), "{said}");
    assert_eq!((rows, rotate(3).1), (json!([[1300, 0]]), json!([[1300, 3]])));
}

#[test]
fn an_import_of_displaced_rows_keeps_a_column_that_was_added_since() {
    let fleet = TestFleet::up(1, 1);
    let (node, file) = (fleet.n(0), fleet.dir().join("displaced-1.sql"));
    let columns = "id INT PRIMARY KEY, ip UNIQUE, added";
    node.migrate(&format!("CREATE TABLE t ({columns}) WITH (consistency = 'linearizable')")).ok();
    node.write("INSERT INTO t VALUES (1, 'a', 'kept'), (2, 'b', 'kept'), (3, 'c', 'gone')").ok();
    let import = |ips: [&str; 2]| {
        let line = |(id, ip)| {
            format!(
                "DELETE FROM t WHERE id = {id}; INSERT INTO t (id, ip) VALUES ({id}, '{ip}');\n"
            )
        };
        let lines = String::from_iter((1..).zip(ips).map(line));
        std::fs::write(&file, lines + "DELETE FROM t WHERE id = 3;").unwrap();
        run(&node, &["import", file.to_str().unwrap(), "--replace"])
    };
    let all = || node.rows("SELECT * FROM t ORDER BY id");
    // Only a delete could make room for a swap.
    let (before, said) = (all(), String::from_utf8(import(["b", "a"]).stderr).unwrap());
    assert!(said.contains("nothing was imported") && said.contains("UNIQUE"), "{said}");
    assert_eq!(all(), before);
    assert!(import(["c", "a"]).status.success());
    assert_eq!(all(), json!([[1, "c", "kept"], [2, "a", "kept"]]));
}

#[test]
fn any_other_script_that_is_named_like_displaced_rows_is_imported_as_a_script() {
    let fleet = TestFleet::up(1, 1);
    let (node, file) = (fleet.n(0), fleet.dir().join("displaced-2024.sql"));
    std::fs::write(&file, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1);").unwrap();
    assert!(run(&node, &["import", file.to_str().unwrap()]).status.success());
    assert_eq!(node.rows("SELECT * FROM t"), json!([[1]]));
}

/// A consumer may have read the wrong rows on one node, and follow the feed on any other.
#[test]
fn a_choice_is_a_gap_in_every_feed_that_follows_its_table() {
    let (fleet, others) = (filled(3, 2), "CREATE TABLE others (id INT PRIMARY KEY)");
    fleet.n(0).migrate(others).ok();
    fleet.converge();
    let cursor = cursor_of(&fleet.n(2));
    damage(&fleet, &[2], WRONG);
    await_refusals(&fleet, &[2]);
    assert!(run(&fleet.n(0), &["choose", "n0", "items"]).status.success());
    fleet.n(0).write("INSERT INTO others VALUES (1)").ok();
    fleet.n(0).write("INSERT INTO items VALUES (3, 3)").ok();
    fleet.converge();
    for node in fleet.all() {
        let first = |table: &str, from: &str| {
            let mut lines = feed_lines(&node, &format!("table={table}&from={from}"));
            lines.find(|it| it.get("gap").or(it.get("row")).is_some()).unwrap()
        };
        assert_eq!(first("others", &cursor)["row"]["key"]["id"], 1);
        let gap = first("items", &cursor)["gap"].take();
        assert!(gap["reason"].as_str().is_some_and(|it| it.contains("meshrow choose")), "{gap}");
        node.write("REPLACE INTO items VALUES (4, random())").ok();
        assert_eq!(first("items", gap["from"].as_str().unwrap())["row"]["key"]["id"], 4);
    }
}

#[test]
fn a_choice_names_those_that_missed_it_and_changes_nothing_without_the_chosen_node() {
    let fleet = filled(5, 1);
    let node = fleet.n(0);
    damage(&fleet, &[1, 2], WRONG);
    await_refusals(&fleet, &[1, 2]);
    fleet.kill("n2").unwrap();
    node.post("/v1/members/n9/choose/items", "").refused(404, "not_found", "n9");
    node.post("/v1/members/n0/choose/none", "").refused(404, "not_found", "no table none");
    node.post("/v1/members/n2/choose/items", "").refused(503, "not_ready", "nothing was changed");

    let output = run(&node, &["choose", "n0", "items"]);
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stdout).unwrap().contains("n2 failed: it does not answer"));
    // What it took is on its disk.
    fleet.kill("n1").unwrap();
    [1, 2].into_iter().for_each(|index| start(&fleet, index));
    assert_eq!(fleet.n(1).rows(ALL), json!([[1, 1]]));
    await_refusals(&fleet, &[2]);
    assert_eq!(choose(&node, "n0")["complete"], true);
    fleet.converge();
}

#[test]
fn a_choice_replaces_every_wrong_row_of_a_large_table() {
    let fleet = filled(3, MANY);
    let extra = format!("{} INSERT INTO items SELECT -i, i FROM n", numbers(20_000));
    let wrong = "UPDATE items SET value = 'shifted' WHERE id % 4000 = 0 OR id < 6000";
    damage(&fleet, &[1], &format!("{wrong}; {extra}"));
    await_refusals(&fleet, &[1]);
    assert_eq!(choose(&fleet.n(0), "n2")["nodes"][0]["rows"], 20_000 + 5_999 + 99);
    assert_eq!(fleet.n(0).get("/v1/verify").ok()["identical"], true);
}

#[test]
fn a_choice_replaces_rows_that_are_larger_than_a_frame() {
    let fleet = filled(3, 4);
    fleet.n(0).write("UPDATE items SET value = hex(randomblob(id * 1500000)) WHERE id > 1").ok();
    fleet.converge();
    damage(&fleet, &[1], "UPDATE items SET value = 'wrong'");
    await_refusals(&fleet, &[1]);
    assert_eq!(choose(&fleet.n(0), "n2")["nodes"][0]["rows"], 4);
    assert_eq!(fleet.n(0).get("/v1/verify").ok()["identical"], true);
}

#[test]
fn a_chosen_row_still_wins_over_an_older_write() {
    let fleet = filled(5, 1);
    let (writer, damaged, apart) = (fleet.n(0), fleet.n(1), fleet.n(4));
    writer.migrate("ALTER TABLE items ADD other").ok();
    fleet.converge();
    fleet.partition("n4").unwrap();
    for (node, value) in [(&apart, "earlier"), (&writer, "later")] {
        node.write(&format!("UPDATE items SET value = '{value}'")).ok();
        node.write(&format!("INSERT INTO items VALUES (2, '{value}', 0)")).ok();
    }
    eventually("it has both rows", || damaged.count() == 2);
    damage(&fleet, &[1], "DELETE FROM items");
    damaged.rows_after(&writer.write("UPDATE items SET other = 1").token(), "SELECT 1");
    await_refusals(&fleet, &[1]);
    choose(&writer, "n0");
    let token = apart.write("INSERT INTO items VALUES (3, 0, 0)").token();
    fleet.heal().unwrap();
    let rows = damaged.rows_after(&token, "SELECT value, other FROM items WHERE id < 3");
    assert_eq!((rows, counter(&damaged, "rows_mended")), (json!([["later", 1], ["later", 1]]), 2));
}

#[test]
fn rows_that_change_faster_than_they_can_be_compared_are_found_and_replaced() {
    let fleet = TestFleet::up(3, 3);
    let key = "PRIMARY KEY (id COLLATE NOCASE, n DESC)";
    let ddl = format!("DROP TABLE items; CREATE TABLE items (id TEXT, n INT, value, a, b, {key})");
    fleet.n(0).migrate(&ddl).ok();
    let rows = "('x', 1, 'right', 0, 0), ('y', 1, 'right', 0, 0), ('z', 1, 'right', 0, 0)";
    fleet.n(0).write(&format!("INSERT INTO items VALUES {rows}")).ok();
    fleet.converge();
    let stop = AtomicBool::new(false);
    let [a, b] = std::thread::scope(|scope| {
        let guard = StopOnDrop(&stop);
        let writers = [(fleet.n(0), "a"), (fleet.n(2), "b")].map(|(node, column)| {
            let (sql, stop) = (format!("UPDATE items SET {column} = {column} + 1"), &stop);
            scope.spawn(move || {
                (0..)
                    .take_while(|_| !stop.load(Relaxed))
                    .inspect(|_| drop(node.write(&sql).ok()))
                    .count()
            })
        });
        let wrong = "DELETE FROM items WHERE id = 'x'; UPDATE items SET id = 'Z' WHERE id = 'z';
                     UPDATE items SET value = 'wrong' WHERE id = 'y'";
        damage(&fleet, &[1], wrong);
        await_refusals(&fleet, &[1]);
        assert_eq!(choose(&fleet.n(0), "n0")["nodes"][0]["rows"], 3);
        drop(guard);
        writers.map(|writer| writer.join().unwrap())
    });
    fleet.converge();
    assert_eq!(
        fleet.n(1).rows(ALL),
        json!(["x", "y", "z"].map(|id| json!([id, 1, "right", a, b])))
    );
}

/// Only `n2` has the last four rows right, and it is down.
fn with_right_rows_on_the_last() -> TestFleet {
    let fleet = filled(3, 4);
    fleet.n(0).migrate("ALTER TABLE items ADD n DEFAULT 0").ok();
    fleet.converge();
    let right =
        "UPDATE items SET value = 'right' WHERE id > 1; INSERT INTO items VALUES (5, 'right', 0)";
    damage(&fleet, &[2], right);
    await_refusals(&fleet, &[2]);
    fleet.kill("n2").unwrap();
    fleet
}

fn displaced_on_the_last(fleet: &TestFleet) -> Option<String> {
    let files = std::fs::read_dir(fleet.node("n2").unwrap().dir).unwrap();
    files.map(|it| it.unwrap().path().display().to_string()).find(|it| it.contains("/displaced-"))
}

#[test]
fn a_retired_node_keeps_the_rows_of_a_table_that_it_refused() {
    let fleet = with_right_rows_on_the_last();
    let node = fleet.n(0);
    eventually("it is retired", || node.post("/v1/members/n2/retire", "").status == 200);
    fleet.start("n2").unwrap();
    eventually("it has joined again", || fleet.n(2).get("/v1/health").status == 200);
    let file = displaced_on_the_last(&fleet).expect("its rows are gone");
    assert!(run(&node, &["import", &file, "--replace"]).status.success());
    assert_eq!(node.rows("SELECT count(*), sum(value = 'right') FROM items"), json!([[5, 4]]));
}

#[test]
fn a_node_that_catches_up_by_a_snapshot_keeps_the_rows_of_a_table_that_it_refuses() {
    let fleet = with_right_rows_on_the_last();
    let node = fleet.n(0);
    node.write("UPDATE items SET n = 1 WHERE id = 2").ok();
    node.write("DELETE FROM items WHERE id = 3").ok();
    write_much(&node, 100, 75);
    leave_only_a_snapshot(&fleet);
    start(&fleet, 2);
    eventually("it has a snapshot", || counter(&fleet.n(2), "snapshots_installed") > 0);
    let file = displaced_on_the_last(&fleet).expect("its rows are gone");
    assert!(run(&node, &["import", &file, "--replace"]).status.success());
    let right = json!([[1, 99, 0], [2, "right", 1], [4, "right", 0], [5, "right", 0]]);
    assert_eq!(node.rows("SELECT * FROM items WHERE id < 100"), right);
}
