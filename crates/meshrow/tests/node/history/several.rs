//! How an undo accounts for other undos.

use serde_json::json;

use super::{force, repeat, stamp, undo};
use crate::harness::{TestFleet, numbers};

#[test]
fn repeats_put_back_an_edit_of_a_row_whose_delete_and_insert_were_both_undone() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    let older = stamp(node.write("INSERT INTO items VALUES (1, 'bad'), (2, 'bad')"));
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(1).write("UPDATE items SET value = 'edited' WHERE id = 1").ok();
    let newer = stamp(node.write("DELETE FROM items"));
    force(&node, &newer).ok();
    force(&node, &older).ok();
    fleet.heal().unwrap();
    repeat(&node, &newer, 0);
    repeat(&node, &older, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "edited"]]));
}

/// While cut off, n1 makes `write`. An undo of `mistake` overwrites it, and a repeat puts it back.
/// Then it is undone itself.
fn undo_what_was_put_back(mistake: &str, write: &str) -> serde_json::Value {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    let older = stamp(node.write(mistake));
    fleet.converge();
    fleet.partition("n1").unwrap();
    let newer = stamp(fleet.n(1).post("/v1/transactions", json!(Vec::from_iter(write.split(';')))));
    force(&node, &older).ok();
    fleet.heal().unwrap();
    repeat(&node, &older, 0);
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 2"), json!([["second"]]));
    repeat(&fleet.n(1), &newer, 0);
    fleet.n(1).rows("SELECT * FROM items")
}

#[test]
fn an_update_that_a_repeat_put_back_can_be_undone() {
    let rows = undo_what_was_put_back(
        "INSERT INTO items VALUES (1, 'first'), (2, 'first') ON CONFLICT DO UPDATE SET value = 'first'",
        "UPDATE items SET value = 'second'",
    );
    assert_eq!(rows, json!([[1, "old"]]));
}

#[test]
fn an_insert_that_a_repeat_put_back_can_be_undone() {
    let rows = undo_what_was_put_back(
        "INSERT INTO items VALUES (2, 'first')",
        "DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (2, 'second')",
    );
    assert_eq!(rows, json!([[1, "old"]]));
}

#[test]
fn the_undo_of_an_update_that_was_put_back_gives_way_to_another_absent_member() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    let older = stamp(node.write("UPDATE items SET value = 'first'"));
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.partition("n1")).unwrap();
    let newer = stamp(fleet.n(1).write("UPDATE items SET value = 'second'"));
    fleet.n(2).write("UPDATE items SET value = 'edited'").ok();
    force(&node, &older).ok();
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    repeat(&node, &older, 1);
    repeat(&fleet.n(1), &newer, 1);
    assert_eq!(fleet.n(1).rows("SELECT value FROM items"), json!([["old"]]));
    fleet.start("n2").unwrap();
    repeat(&node, &older, 0);
    repeat(&fleet.n(1), &newer, 0);
    assert_eq!(fleet.n(1).rows("SELECT value FROM items"), json!([["edited"]]));
}

/// n0 updates two rows, and n1 deletes one and undoes that. Also gives the token of the update.
fn with_a_later_mistake_that_n1_undid() -> (TestFleet, String) {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'old'), (2, 'old')").ok();
    let older = stamp(fleet.n(0).write("UPDATE items SET value = 'bad'"));
    fleet.converge();
    undo(&fleet.n(1), &stamp(fleet.n(1).write("DELETE FROM items WHERE id = 1"))).ok();
    fleet.converge();
    (fleet, older)
}

#[test]
fn a_repeat_restores_rows_that_were_spared_for_an_absent_members_undone_mistake() {
    let (fleet, older) = with_a_later_mistake_that_n1_undid();
    let node = fleet.n(0);
    fleet.kill("n1").unwrap();
    force(&node, &older).ok();
    fleet.start("n1").unwrap();
    repeat(&node, &older, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "old"], [2, "old"]]));
}

#[test]
fn an_undo_still_counts_once_its_members_history_is_gone() {
    let (fleet, older) = with_a_later_mistake_that_n1_undid();
    let node = fleet.n(0);
    fleet.stop("n1").unwrap();
    std::fs::remove_dir_all(fleet.node("n1").unwrap().dir.join("history")).unwrap();
    fleet.start("n1").unwrap();
    repeat(&node, &older, 0);
    let rows = node.rows("SELECT * FROM items");
    assert_eq!(rows, json!([[1, "old"], [2, "old"]]));
}

#[test]
fn two_updates_of_a_cell_can_be_undone_and_redone_in_any_order() {
    let fleet = TestFleet::up(2, 1);
    let nodes = [fleet.n(0), fleet.n(1)];
    nodes[0].write("INSERT INTO items VALUES (1, 0)").ok();
    let mut tokens = [0, 1].map(|at| {
        fleet.converge();
        stamp(nodes[at].write(&format!("UPDATE items SET value = {at} + 1")))
    });
    for (at, value) in [(0, 2), (1, 0), (0, 1), (1, 2), (1, 1), (0, 0)] {
        tokens[at] = stamp(undo(&nodes[0], &tokens[at]));
        assert_eq!(nodes[0].rows_after(&tokens[at], "SELECT value FROM items"), json!([[value]]));
    }
}

/// Each of these runs on n0. Gives their tokens, newest first.
fn mistakes(fleet: &TestFleet, statements: &[&str]) -> Vec<String> {
    let mut tokens = Vec::from_iter(statements.iter().map(|sql| stamp(fleet.n(0).write(sql))));
    tokens.reverse();
    tokens
}

/// Each is refused, and then forced past so many members.
fn force_all(fleet: &TestFleet, tokens: &[String], absent: usize) {
    undo(&fleet.n(0), &tokens[0]).refused(409, "conflict", "needs the writes of every member");
    tokens.iter().for_each(|token| drop(repeat(&fleet.n(0), token, absent)));
}

fn assert_repeats_give(fleet: &TestFleet, tokens: &[String], sql: &str, rows: serde_json::Value) {
    for _ in 0..2 {
        tokens.iter().for_each(|token| drop(repeat(&fleet.n(0), token, 0)));
        fleet.converge();
        fleet.all().iter().for_each(|node| assert_eq!(node.rows(sql), rows));
    }
}

#[test]
fn two_undos_beside_an_absent_member_that_had_undone_an_update_lose_no_row() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'good'), (2, 'good')").ok();
    let tokens =
        mistakes(&fleet, &["DELETE FROM items", "INSERT INTO items VALUES (1, 'bad'), (2, 'bad')"]);
    fleet.converge();
    undo(&fleet.n(2), &stamp(fleet.n(2).write("UPDATE items SET value = 'worse' WHERE id = 1")))
        .ok();
    fleet.converge();
    fleet.kill("n2").unwrap();
    force_all(&fleet, &tokens, 1);
    fleet.start("n2").unwrap();
    assert_repeats_give(&fleet, &tokens, "SELECT * FROM items", json!([[1, "good"], [2, "good"]]));
}

#[test]
fn two_undos_do_not_revive_a_row_that_one_absent_member_deleted_and_another_updated() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).migrate("CREATE TABLE routes (host TEXT PRIMARY KEY, port INT, weight INT)").ok();
    fleet.n(0).write("INSERT INTO routes VALUES ('old.example', 80, 100)").ok();
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.partition("n1")).unwrap();
    fleet.n(2).write("DELETE FROM routes").ok();
    let older = stamp(fleet.n(0).write("UPDATE routes SET port = 0"));
    fleet.n(1).write("UPDATE routes SET weight = 50").ok();
    let tokens = [stamp(fleet.n(0).write("DELETE FROM routes")), older];
    force_all(&fleet, &tokens, 2);
    fleet.heal().unwrap();
    assert_repeats_give(&fleet, &tokens, "SELECT * FROM routes", json!([]));
}

#[test]
fn repeats_keep_the_row_that_an_absent_member_edited_and_not_an_earlier_one_with_its_key() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).migrate("CREATE TABLE hosts (name TEXT PRIMARY KEY, owner TEXT, port INT)").ok();
    let inserts = [
        "INSERT INTO hosts VALUES ('h', 'first', 1)",
        "INSERT INTO hosts VALUES ('h', 'second', 2)",
    ];
    let tokens = mistakes(&fleet, &[inserts[0], "DELETE FROM hosts", inserts[1]]);
    fleet.converge();
    fleet.partition("n2").unwrap();
    fleet.n(2).write("UPDATE hosts SET port = 443").ok();
    force_all(&fleet, &tokens, 1);
    fleet.heal().unwrap();
    assert_repeats_give(&fleet, &tokens, "SELECT * FROM hosts", json!([["h", "second", 443]]));
}

#[test]
fn undoing_an_absent_members_correction_does_not_bring_back_the_undone_mistake() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'good'), (2, 'good')").ok();
    let tokens = mistakes(&fleet, &["UPDATE items SET value = 'bad'"]);
    fleet.converge();
    fleet.partition("n2").unwrap();
    let by_hand = stamp(fleet.n(2).write("UPDATE items SET value = iif(id = 1, 'good', 'other')"));
    force_all(&fleet, &tokens, 1);
    fleet.heal().unwrap();
    assert_repeats_give(&fleet, &tokens, "SELECT value FROM items", json!([["good"], ["other"]]));
    assert_repeats_give(&fleet, &[by_hand], "SELECT value FROM items", json!([["good"], ["good"]]));
}

#[test]
fn an_undo_takes_the_old_values_of_an_older_undone_delete_from_another_member() {
    let fleet = TestFleet::up(2, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    // Those fill several answers.
    peer.write(&format!("{} INSERT INTO items SELECT i, randomblob(1000) FROM n", numbers(5000)))
        .ok();
    let sample = "SELECT count(*), sum(unicode(hex(value))), sum(length(value)) FROM items";
    let (rows, delete) = (peer.rows(sample), stamp(peer.write("DELETE FROM items")));
    fleet.converge();
    let insert =
        stamp(node.write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(5000))));
    assert_eq!(undo(&node, &delete).ok()["left_rows"], 5000);
    undo(&node, &insert).ok();
    assert_eq!(node.rows(sample), rows);
}
