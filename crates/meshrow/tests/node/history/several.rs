//! How an undo accounts for other undos and their follow-ups.

use serde_json::json;

use super::{repeat, stamp, undo};
use crate::harness::TestFleet;

#[test]
fn repeats_put_back_an_edit_of_a_row_whose_delete_and_insert_were_both_undone() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    let older = stamp(node.write("INSERT INTO items VALUES (1, 'bad'), (2, 'bad')"));
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(1).write("UPDATE items SET value = 'edited' WHERE id = 1").ok();
    let newer = stamp(node.write("DELETE FROM items"));
    undo(&node, &newer).ok();
    undo(&node, &older).ok();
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
    undo(&node, &older).ok();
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
    assert_eq!(rows, json!([[1, "first"], [2, "first"]]));
}

#[test]
#[should_panic(expected = "the insert stays")]
fn known_issue_that_an_insert_which_a_repeat_put_back_cannot_be_undone() {
    let rows = undo_what_was_put_back(
        "INSERT INTO items VALUES (2, 'first')",
        "DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (2, 'second')",
    );
    assert!(!rows.to_string().contains("second"), "the insert stays");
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
    undo(&node, &older).ok();
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    repeat(&node, &older, 1);
    repeat(&fleet.n(1), &newer, 1);
    assert_eq!(fleet.n(1).rows("SELECT value FROM items"), json!([["first"]]));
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
    undo(&node, &older).ok();
    fleet.start("n1").unwrap();
    repeat(&node, &older, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "old"], [2, "old"]]));
}

#[test]
#[should_panic(expected = "the mistake stays")]
fn known_issue_that_an_undo_counts_as_an_edit_once_its_members_history_is_gone() {
    let (fleet, older) = with_a_later_mistake_that_n1_undid();
    let node = fleet.n(0);
    fleet.stop("n1").unwrap();
    std::fs::remove_dir_all(fleet.node("n1").unwrap().dir.join("history")).unwrap();
    fleet.start("n1").unwrap();
    repeat(&node, &older, 0);
    let rows = node.rows("SELECT * FROM items");
    assert_eq!(rows, json!([[1, "old"], [2, "old"]]), "the mistake stays");
}
