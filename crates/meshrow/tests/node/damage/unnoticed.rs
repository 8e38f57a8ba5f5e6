//! Damage that a reader can meet before the node has found it.

use serde_json::json;

use super::{dir_of, flip_in, stock_read};
use crate::harness::TestFleet;

const VALUE: &str = "SELECT value FROM items";

/// A fleet of one that has stopped, with a bit flipped in its only value.
fn stopped_with_a_flipped_value() -> TestFleet {
    let fleet = TestFleet::up(1, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'a sound value')").ok();
    fleet.stop("n0").unwrap();
    flip_in(&dir_of(&fleet, "n0").join("data.db"), b"a sound value", 0, 2);
    fleet
}

#[test]
#[should_panic = "it read the flipped value"]
fn known_issue_that_another_program_reads_a_flipped_value_until_the_node_finds_it() {
    let read = stock_read(&stopped_with_a_flipped_value(), "n0", VALUE);
    assert!(read.is_none_or(|it| it == "a sound value"), "it read the flipped value");
}

/// It is cut off, so the audit cannot find the row first.
#[test]
#[should_panic = "it answered with the wrong row"]
fn known_issue_that_a_node_answers_with_a_row_that_was_wrong_when_it_was_written() {
    let fleet = TestFleet::up(2, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'right')").ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.tamper("n1", "UPDATE items SET value = 'wrong'");
    assert_eq!(fleet.n(1).rows(VALUE), json!([["right"]]), "it answered with the wrong row");
}
