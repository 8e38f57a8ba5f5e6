//! How soon the audit finds rows that differ, what it does about them, and what it cannot tell.

use std::time::{Duration, Instant};

use rusqlite::Connection;
use serde_json::json;

use crate::catch_up::{await_seal, counter, write_much};
use crate::harness::{Http, TestFleet, eventually, numbers};

/// At its usual pace the audit compares this many rows in 200 s.
const MANY: u64 = 400_000;

fn filled(nodes: usize, rows: u64) -> TestFleet {
    let fleet = TestFleet::up(nodes, 1);
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(rows))).ok();
    fleet.converge();
    fleet
}

#[test]
fn a_file_from_an_earlier_release_is_compared_at_once() {
    let fleet = filled(3, MANY);
    fleet.tamper("n1", &format!("DELETE FROM items WHERE id = {MANY}"));
    fleet.stop("n1").unwrap();
    // Those kept no place.
    let _ = std::fs::remove_file(fleet.node("n1").unwrap().dir.join("audit"));
    fleet.start("n1").unwrap();
    eventually("the row is back", || fleet.n(1).count() == MANY);
}

#[test]
fn one_wrong_row_makes_it_hurry_to_the_rest() {
    let fleet = filled(3, MANY);
    fleet.tamper("n1", "UPDATE items SET value = 'shifted' WHERE id % 4000 = 0");
    eventually("all are mended", || counter(&fleet.n(1), "rows_mended") == MANY / 4000);
    fleet.converge();
}

#[test]
fn a_write_that_misses_its_row_makes_it_hurry_though_the_row_has_lost_its_versions() {
    let fleet = filled(4, MANY);
    // Nothing is pruned from here on.
    fleet.kill("n3").unwrap();
    let (writer, damaged) = (fleet.n(0), fleet.n(1));
    writer.migrate("ALTER TABLE items ADD other").ok();
    let token = writer.write(&format!("INSERT INTO items VALUES ({MANY} + 1, 1, 1)")).token();
    damaged.rows_after(&token, "SELECT 1");
    fleet.tamper("n1", &format!("DELETE FROM items WHERE id > {MANY}"));
    writer.write(&format!("UPDATE items SET other = 2 WHERE id > {MANY}")).ok();
    // Two of its three peers are too few to overrule it.
    eventually("it fails health", || damaged.get("/v1/health").status == 503);
    assert_eq!(writer.get("/v1/health").status, 200);
    fleet.start("n3").unwrap();
    let last = format!("SELECT value, other FROM items WHERE id > {MANY}");
    eventually("the row is back", || damaged.rows(&last) == json!([[1, 2]]));
    damaged.await_health();
}

#[test]
fn schema_changes_do_not_keep_it_from_the_end_of_a_table() {
    let fleet = filled(3, 14_000);
    fleet.tamper("n1", "DELETE FROM items WHERE id = 14000");
    let mut changes = 0..;
    eventually("the row is back", || {
        fleet.n(0).migrate(&format!("CREATE VIEW v{} AS SELECT 1", changes.next().unwrap())).ok();
        std::thread::sleep(Duration::from_millis(500));
        fleet.n(1).count() == 14_000
    });
}

fn is_healthy(node: &Http) -> bool {
    node.get("/v1/health").status == 200
}

fn await_warning(node: &Http) {
    eventually("it warns", || node.status()["warnings"].to_string().contains("items differ"));
}

/// Watches them for longer than a doubt takes to show.
fn assert_they_stay_healthy(nodes: &[Http]) {
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(16) {
        for health in nodes.iter().map(|node| node.get("/v1/health")) {
            assert!(!health.body.contains("rows differ"), "{}", health.body);
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    nodes.iter().for_each(|node| node.await_health());
}

/// It has pruned a delete, so a node can join it only by a snapshot.
fn pruned(nodes: usize, rows: u64) -> TestFleet {
    let fleet = filled(nodes, rows + 1).without_images();
    fleet.n(0).write(&format!("DELETE FROM items WHERE id > {rows}")).ok();
    fleet.all().iter().for_each(await_seal);
    fleet
}

/// What a snapshot leaves in a file.
const UNCHECK: &str = "REPLACE INTO _meshrow_meta VALUES ('unchecked', randomblob(8))";

/// Makes these nodes unchecked copies and takes a row from `damaged`, before any can be checked.
fn damage_among_copies(fleet: &TestFleet, damaged: &str, copies: &[&str]) {
    fleet.partition(damaged).unwrap();
    fleet.tamper(damaged, "DELETE FROM items WHERE id = 2");
    copies.iter().for_each(|name| fleet.tamper(name, UNCHECK));
    fleet.heal().unwrap();
}

#[test]
fn a_donor_that_loses_a_row_fails_health_and_its_copies_do_not() {
    let fleet = pruned(3, 2);
    damage_among_copies(&fleet, "n0", &["n1", "n2"]);
    eventually("it fails health", || fleet.n(0).get("/v1/health").body.contains("rows differ"));
    fleet.n(0).get("/v1/health").refused(503, "not_ready", "again with an empty directory");
    assert_they_stay_healthy(&fleet.all()[1..]);
    fleet.wipe("n0").unwrap();
    for node in fleet.all() {
        eventually("all is well", || is_healthy(&node) && node.status()["diverged"] == false);
        assert_eq!(node.count(), 2);
    }
}

#[test]
fn among_unchecked_copies_only_the_damaged_one_fails_health() {
    let fleet = pruned(3, 2);
    damage_among_copies(&fleet, "n2", &["n0", "n1", "n2"]);
    eventually("it fails health", || fleet.n(2).get("/v1/health").body.contains("rows differ"));
    assert_they_stay_healthy(&fleet.all()[..2]);
}

#[test]
fn two_nodes_that_differ_warn_until_the_rows_agree_again() {
    let fleet = pair_with_a_copy();
    // As if n1 had lost a row that is older than both logs.
    fleet.tamper("n0", "INSERT INTO items VALUES (0, 0)");
    fleet.all().iter().for_each(await_warning);
    assert_they_stay_healthy(&fleet.all());
    fleet.n(0).write("DELETE FROM items WHERE id = 0").ok();
    fleet.n(0).write("INSERT INTO items VALUES (0, 0)").ok();
    for node in fleet.all() {
        eventually("the warning ends", || node.status()["diverged"] == false && node.count() == 3);
    }
}

#[test]
fn if_every_node_has_lost_a_row_one_stays_healthy_and_no_log_has_a_key_or_value() {
    let fleet = TestFleet::up(3, 1);
    // Nothing is pruned from here on, so each has proof of its own loss.
    fleet.kill("n2").unwrap();
    let nodes = [fleet.n(0), fleet.n(1)];
    let insert = "INSERT INTO items VALUES (7070707070, 'private'), (7070707071, 'private')";
    nodes[1].rows_after(&nodes[0].write(insert).token(), "SELECT 1");
    for at in 0..2 {
        fleet.tamper(&format!("n{at}"), &format!("DELETE FROM items WHERE id = 707070707{at}"));
    }
    let fails = |node: &Http| node.get("/v1/health").body.contains("rows differ");
    nodes.iter().for_each(await_warning);
    eventually("one fails health", || nodes.iter().any(fails));
    assert_they_stay_healthy(&[fleet.n(usize::from(fails(&nodes[0])))]);
    for name in ["n0", "n1"] {
        let log = std::fs::read_to_string(fleet.node(name).unwrap().log).unwrap();
        assert!(log.contains("rows of items differ"), "{log}");
        assert!(!log.contains("707070707") && !log.contains("private"), "{log}");
    }
}

#[test]
fn in_a_tie_each_node_mends_the_rows_that_its_log_shows_to_be_wrong() {
    let fleet = pruned(2, 4);
    fleet.partition("n1").unwrap();
    for (node, value) in [(0, "earlier"), (1, "later")] {
        fleet.n(node).write(&format!("UPDATE items SET value = '{value}' WHERE id > 2")).ok();
    }
    fleet.heal().unwrap();
    fleet.converge();
    fleet.all().iter().for_each(await_seal);
    let right = fleet.n(0).rows("SELECT * FROM items");
    fleet.tamper("n0", "UPDATE items SET value = 'wrong' WHERE id IN (1, 3)");
    fleet.tamper("n1", "REPLACE INTO items VALUES (4, 'earlier'), (5, 5)");
    for (name, node, kept) in [("n0", fleet.n(0), "wrong"), ("n1", fleet.n(1), "earlier")] {
        eventually("both rows are mended", || counter(&node, "rows_mended") == 2);
        assert_eq!(node.rows("SELECT * FROM items"), right);
        let saved = std::fs::read_to_string(fleet.node(name).unwrap().dir.join("mended.sql"));
        assert!(saved.unwrap().contains(kept));
        assert!(node.status()["warnings"].to_string().contains("mended.sql"));
    }
}

#[test]
fn in_a_tie_a_node_takes_back_a_row_whose_insert_is_in_its_log() {
    let fleet = pruned(2, 2);
    fleet.tamper("n1", "DELETE FROM items WHERE id = 2");
    eventually("the row is back", || fleet.n(1).count() == 2);
    fleet.converge();
}

/// A fleet of two, whose second node has its rows from a snapshot, and so not in its log.
fn pair_with_a_copy() -> TestFleet {
    let fleet = filled(2, 2).without_images();
    // A snapshot brings the end of its donor's log.
    write_much(&fleet.n(0), 100, 5);
    fleet.n(0).write("DELETE FROM items WHERE id > 2").ok();
    fleet.all().iter().for_each(await_seal);
    fleet.wipe("n1").unwrap();
    fleet
}

#[test]
fn a_log_that_begins_after_a_snapshot_breaks_a_tie_over_a_later_update() {
    let fleet = pair_with_a_copy();
    fleet.n(0).write("UPDATE items SET value = 'right'").ok();
    fleet.converge();
    fleet.tamper("n1", "UPDATE items SET value = 'wrong'");
    eventually("both rows are mended", || counter(&fleet.n(1), "rows_mended") == 2);
    assert_eq!(fleet.n(1).rows("SELECT DISTINCT value FROM items"), json!([["right"]]));
}

#[test]
fn a_tie_over_a_new_row_is_broken_while_pruning_waits_for_a_replaced_disk() {
    let fleet = filled(2, 2).without_images();
    write_much(&fleet.n(0), 100, 5);
    fleet.all().iter().for_each(await_seal);
    fleet.stop("n1").unwrap();
    for _ in 0..100 {
        fleet.n(0).write("REPLACE INTO items VALUES (3, randomblob(1000000))").ok();
    }
    fleet.n(0).write("DELETE FROM items WHERE id > 2").ok();
    fleet.wipe("n1").unwrap();
    let token = fleet.n(0).write("INSERT INTO items VALUES (-1, 'right')").token();
    fleet.n(1).rows_after(&token, "SELECT 1");
    fleet.tamper("n1", "UPDATE items SET value = 'wrong' WHERE id = -1");
    eventually("the row is mended", || counter(&fleet.n(1), "rows_mended") == 1);
    assert_eq!(fleet.n(1).rows("SELECT value FROM items WHERE id = -1"), json!([["right"]]));
}

#[test]
fn ties_in_many_ranges_are_broken_without_a_rest_between_them() {
    let fleet = pruned(2, 100_000);
    fleet.tamper("n1", "UPDATE items SET value = 'wrong' WHERE id % 2500 = 0");
    eventually("all are mended", || counter(&fleet.n(1), "rows_mended") == 40);
    fleet.converge();
}

#[test]
fn its_peers_log_tells_a_node_of_two_that_a_row_older_than_its_own_log_is_wrong() {
    let fleet = pair_with_a_copy();
    fleet.tamper("n1", "UPDATE items SET value = 'wrong'");
    eventually("it fails health", || fleet.n(1).get("/v1/health").body.contains("rows differ"));
    assert_eq!(counter(&fleet.n(1), "rows_mended"), 0);
    assert!(!fleet.n(0).get("/v1/health").body.contains("rows differ"));
}

#[test]
fn a_mended_row_still_wins_over_an_older_write() {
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
    // With three of its four peers it could mend the rows before an update has missed them.
    fleet.stop("n3").unwrap();
    fleet.tamper("n1", "DELETE FROM items");
    damaged.rows_after(&writer.write("UPDATE items SET other = 1").token(), "SELECT 1");
    fleet.start("n3").unwrap();
    eventually("the rows are back", || counter(&damaged, "rows_mended") == 2);
    let token = apart.write("INSERT INTO items VALUES (3, 0, 0)").token();
    fleet.heal().unwrap();
    eventually("it has the older writes", || damaged.count() == 3);
    let rows = damaged.rows_after(&token, "SELECT value, other FROM items WHERE id < 3");
    assert_eq!((rows, counter(&damaged, "rows_mended")), (json!([["later", 1], ["later", 1]]), 2));
}

#[test]
fn rows_that_change_faster_than_they_can_be_compared_are_mended() {
    let fleet = TestFleet::up(3, 3);
    for column in ["a", "b"] {
        fleet.n(0).migrate(&format!("ALTER TABLE items ADD {column}")).ok();
    }
    fleet.n(0).write("INSERT INTO items VALUES (1, 'right', 0, 0), (2, 'right', 0, 0)").ok();
    fleet.converge();
    std::thread::scope(|scope| {
        // Each writes until its sender is dropped.
        let _writing = [(fleet.n(0), "a"), (fleet.n(2), "b")].map(|(node, column)| {
            let (sender, stop) = std::sync::mpsc::channel::<()>();
            scope.spawn(move || {
                while stop.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                    node.write(&format!("UPDATE items SET {column} = {column} + 1")).ok();
                }
            });
            sender
        });
        fleet.tamper("n1", "DELETE FROM items WHERE id = 1; UPDATE items SET value = 'wrong'");
        eventually("both are mended", || {
            fleet.n(1).rows("SELECT value FROM items") == json!([["right"], ["right"]])
        });
    });
    fleet.converge();
    let mended = fleet.all().into_iter().map(|node| counter(&node, "rows_mended"));
    assert_eq!(Vec::from_iter(mended), [0, 2, 0]);
}

#[test]
fn a_copy_is_checked_though_its_peer_misses_a_question_in_each_pass() {
    let fleet = pruned(2, 20_000);
    fleet.tamper("n1", UNCHECK);
    let file = Connection::open(fleet.n(1).status()["db_path"].as_str().unwrap()).unwrap();
    let sql = "SELECT length(value) FROM _meshrow_meta WHERE key = 'unchecked'";
    // A pass asks for 8 s. The pause outlasts a rest and the wait for an answer.
    let is_checked = (0..20).any(|_| {
        std::thread::sleep(Duration::from_secs(5));
        fleet.pause("n0").unwrap();
        std::thread::sleep(Duration::from_millis(5_500));
        fleet.resume("n0").unwrap();
        file.query_row(sql, [], |row| row.get(0)) == Ok(0)
    });
    assert!(is_checked);
}

#[test]
fn two_nodes_with_the_same_wrong_row_do_not_overrule_the_right_one() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'right')").ok();
    assert_right_row_outlasts_two_wrong_ones(&fleet);
}

#[test]
fn two_nodes_whose_logs_refute_their_row_do_not_overrule_one_whose_log_lacks_it() {
    let fleet = TestFleet::up(3, 1).without_images();
    fleet.n(1).write("INSERT INTO items VALUES (1, 'right')").ok();
    write_much(&fleet.n(1), 100, 5);
    fleet.n(1).write("DELETE FROM items WHERE id > 1").ok();
    crate::members::await_voters(&fleet, 3);
    fleet.all().iter().for_each(await_seal);
    fleet.wipe("n0").unwrap();
    assert_right_row_outlasts_two_wrong_ones(&fleet);
}

fn assert_right_row_outlasts_two_wrong_ones(fleet: &TestFleet) {
    let node = fleet.n(0);
    fleet.converge();
    fleet.partition("n0").unwrap();
    for name in ["n1", "n2"] {
        fleet.tamper(name, "UPDATE items SET value = 'wrong'");
    }
    fleet.heal().unwrap();
    eventually("the row is settled", || {
        let rows = Vec::from_iter(fleet.all().iter().map(|it| it.rows("SELECT * FROM items")));
        rows.iter().all(|it| *it == rows[0])
    });
    fleet.converge();
    assert_eq!(
        node.rows("SELECT * FROM items"),
        json!([[1, "right"]]),
        "the right row was overruled"
    );
    assert_eq!(counter(&node, "rows_mended"), 0);
}
