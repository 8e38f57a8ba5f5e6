//! One node lists a damaged copy of some writes, and another a sound one.

use std::fs;

use serde_json::json;

use super::{await_stranded, retire};
use crate::catch_up::await_seal;
use crate::damage::flip_in;
use crate::harness::{Http, TestFleet, eventually};

const ALL: &str = "SELECT * FROM t";

fn force(node: &Http) -> serde_json::Value {
    node.post("/v1/stranded/replay?force=true", "").ok()
}

/// n3 makes three writes, and n2 replays a copy in which each `right` is `sight`. That copy lacks the
/// second write, since the third has overwritten it.
fn with_the_damaged_copy_replayed() -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let (mate, author, dir) = (fleet.n(2), fleet.n(3), fleet.node("n2").unwrap().dir);
    author.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, a, b)").ok();
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    author.write("INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4)").ok();
    author.write("UPDATE t SET a = 'old'").ok();
    mate.rows_after(&author.write("UPDATE t SET a = 'right', b = 'right'").token(), "SELECT 1");
    fleet.stop("n2").unwrap();
    fs::remove_file(dir.join("log/0000000000000000.log")).unwrap();
    flip_in(&dir.join("data.db"), b"right", 0, 1);
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    await_stranded(&fleet, 2, 2);
    await_stranded(&fleet, 3, 3);
    fleet.converge();
    assert_eq!(force(&mate)["transactions"], 2);
    assert_ne!(mate.rows("SELECT * FROM t WHERE 'sight' IN (a, b)"), json!([]));
    fleet
}

#[test]
fn a_sound_copy_mends_a_damaged_one_and_keeps_what_was_written_between_them() {
    for is_pruned in [false, true] {
        let fleet = with_the_damaged_copy_replayed();
        let (client, author) = (fleet.n(0), fleet.n(3));
        fleet.converge();
        client.write("DELETE FROM t WHERE id = 1").ok();
        client.write("UPDATE t SET a = 'later' WHERE id = 2").ok();
        client.write("DELETE FROM t WHERE id = 3").ok();
        client.write("INSERT INTO t VALUES (3, 'later', 'later')").ok();
        fleet.converge();
        if is_pruned {
            await_seal(&author);
        }
        assert_eq!(force(&author)["transactions"], 3);
        let rows = json!([[2, "later", "right"], [3, "later", "later"], [4, "right", "right"]]);
        assert_eq!(author.rows(ALL), rows);
    }
}

#[test]
fn known_issue_a_sound_copy_stays_listed_if_its_node_no_longer_logs_the_damaged_ones_replay() {
    let fleet = with_the_damaged_copy_replayed();
    fleet.converge();
    fleet.n(0).write("DELETE FROM t").ok();
    fleet.converge();
    crate::damage::write_until_both_logs_are_cut(&fleet, [3, 0]);
    fleet.converge();
    let (author, mut outcome) = (fleet.n(3), json!(null));
    eventually("it may replay", || {
        let reply = author.post("/v1/stranded/replay?force=true", "");
        (reply.status == 200).then(|| outcome = reply.ok()).is_some()
    });
    assert_eq!(outcome["skipped"], 3, "{outcome}");
    assert!(outcome.to_string().contains("a damaged copy of it has been replayed"), "{outcome}");
    assert_eq!(author.rows(ALL), json!([]));
}

#[test]
fn a_write_that_the_damaged_node_never_had_is_no_second_copy() {
    let fleet = TestFleet::up(5, 1);
    let (mate, author, dir) = (fleet.n(2), fleet.n(3), fleet.node("n2").unwrap().dir);
    author.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, a)").ok();
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    mate.rows_after(&author.write("INSERT INTO t VALUES (1, 'shared')").token(), "SELECT 1");
    fleet.kill("n2").unwrap();
    author.write("UPDATE t SET a = 'alone'").ok();
    fleet.kill("n3").and_then(|_| fleet.start("n2")).unwrap();
    eventually("it writes", || mate.write("REPLACE INTO t VALUES (2, 'right')").status == 200);
    fleet.stop("n2").unwrap();
    fs::remove_file(dir.join("log/0000000000000000.log")).unwrap();
    flip_in(&dir.join("data.db"), b"right", 0, 1);
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().and_then(|_| fleet.start("n2,n3")).unwrap();
    [2, 3].into_iter().for_each(|at| await_stranded(&fleet, at, 2));
    fleet.converge();
    force(&mate);
    fleet.converge();
    let outcome = force(&author);
    assert_eq!(author.rows("SELECT a FROM t WHERE id = 1"), json!([["alone"]]), "{outcome}");
}

/// n2 and n3 both hold these inserts, each by its author. Each of the two that has a text in `flips` loses its
/// log, and the first letter of that text changes in its file. The table refuses a text that starts with `s`.
fn with_damaged_copies(writes: &[(usize, &str)], flips: &[(&str, &[u8])]) -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let create = "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT CHECK (a NOT LIKE 's%'))";
    fleet.n(3).migrate(create).ok();
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    for (author, rows) in writes {
        let token = fleet.n(*author).write(&format!("INSERT INTO t VALUES {rows}")).token();
        [2, 3].into_iter().for_each(|at| drop(fleet.n(at).rows_after(&token, "SELECT 1")));
    }
    for (name, value) in flips {
        let dir = fleet.node(name).unwrap().dir;
        fleet.stop(name).unwrap();
        fs::remove_file(dir.join("log/0000000000000000.log")).unwrap();
        flip_in(&dir.join("data.db"), value, 0, 1);
    }
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().unwrap();
    flips.iter().for_each(|it| _ = fleet.start(it.0).unwrap());
    [2, 3].into_iter().for_each(|at| await_stranded(&fleet, at, writes.len() as _));
    fleet.converge();
    fleet
}

#[test]
fn a_second_damaged_copy_adds_what_the_first_left_out_and_keeps_listed_what_differs() {
    let apart = [(3, "(1, 'first-row')"), (3, "(2, 'right-row')"), (3, "(3, 'third-row')")];
    let together = [(3, "(1, 'first-row'), (2, 'right-row'), (3, 'third-row')")];
    for writes in [&apart[..], &together] {
        let fleet = with_damaged_copies(writes, &[("n2", b"right-row"), ("n3", b"third-row")]);
        let (mate, author) = (fleet.n(2), fleet.n(3));
        assert_eq!(force(&mate)["skipped"], 1);
        mate.write("UPDATE t SET a = 'later' WHERE id = 1").ok();
        fleet.converge();
        for _ in 0..2 {
            let outcome = force(&author);
            assert_eq!(author.rows(ALL), json!([[1, "later"], [2, "right-row"], [3, "third-row"]]));
            assert!(outcome.to_string().contains("a row differs there"), "{outcome}");
            let listed = author.get("/v1/stranded").ok()["transactions"].take();
            assert_eq!((listed.as_array().unwrap().len(), &listed[0]["rows"]), (1, &json!(1)));
            assert!(listed.to_string().contains("uhird-row"), "{listed}");
        }
    }
}

#[test]
fn a_sound_copy_mends_a_row_that_was_left_out_and_replayed_later() {
    let writes = [(3, "(1, 'first-row')"), (2, "(2, 'right-row')")];
    let fleet = with_damaged_copies(&writes, &[("n2", b"right-row")]);
    let (mate, author) = (fleet.n(2), fleet.n(3));
    assert_eq!(force(&mate)["skipped"], 1);
    // The check goes with its column.
    mate.migrate("ALTER TABLE t DROP COLUMN a").ok();
    mate.migrate("ALTER TABLE t ADD COLUMN a TEXT").ok();
    let replay = |node: &Http| node.post("/v1/stranded/replay?force=true&renamed=t.a%3Da", "").ok();
    assert_eq!(replay(&mate)["transactions"], 1);
    fleet.converge();
    assert_eq!(replay(&author)["transactions"], 2);
    assert_eq!(author.rows(ALL), json!([[1, "first-row"], [2, "right-row"]]));
}

#[test]
fn a_sound_copy_does_not_undo_a_later_write_that_only_the_damaged_one_had() {
    let fleet = TestFleet::up(5, 1);
    let (mate, author, dir) = (fleet.n(2), fleet.n(3), fleet.node("n2").unwrap().dir);
    author.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, a)").ok();
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    author.write("INSERT INTO t VALUES (1, 'first')").ok();
    mate.rows_after(&author.write("INSERT INTO t VALUES (2, 'other')").token(), "SELECT 1");
    fleet.kill("n3").unwrap();
    mate.write("UPDATE t SET a = 'later' WHERE id = 1").ok();
    mate.write("INSERT INTO t VALUES (3, 'right-row')").ok();
    fleet.stop("n2").unwrap();
    fs::remove_file(dir.join("log/0000000000000000.log")).unwrap();
    flip_in(&dir.join("data.db"), b"right-row", 0, 1);
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().and_then(|_| fleet.start("n2,n3")).unwrap();
    await_stranded(&fleet, 2, 4);
    await_stranded(&fleet, 3, 2);
    fleet.converge();
    assert_eq!(force(&mate)["transactions"], 4);
    fleet.converge();
    let outcome = force(&author);
    assert_eq!(author.rows(ALL), json!([[1, "later"], [2, "other"], [3, "sight-row"]]));
    assert_eq!([&outcome["transactions"], &outcome["skipped"]], [1, 1], "{outcome}");
}

#[test]
fn a_damaged_copy_stands_for_an_origin_of_which_its_list_has_no_write() {
    let fleet = TestFleet::up(5, 1);
    let (mate, author, dir) = (fleet.n(2), fleet.n(3), fleet.node("n2").unwrap().dir);
    author.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, a)").ok();
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    mate.rows_after(&author.write("INSERT INTO t VALUES (1, 'doomed')").token(), "SELECT 1");
    fleet.kill("n3").unwrap();
    mate.write("DELETE FROM t").ok();
    mate.write("INSERT INTO t VALUES (2, 'right-row')").ok();
    fleet.stop("n2").unwrap();
    fs::remove_file(dir.join("log/0000000000000000.log")).unwrap();
    flip_in(&dir.join("data.db"), b"right-row", 0, 1);
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().and_then(|_| fleet.start("n2,n3")).unwrap();
    await_stranded(&fleet, 2, 2);
    await_stranded(&fleet, 3, 1);
    fleet.converge();
    assert_eq!(force(&mate)["transactions"], 2);
    fleet.converge();
    assert_eq!(force(&author)["skipped"], 1);
    assert_eq!(author.rows(ALL), json!([[2, "sight-row"]]));
}
