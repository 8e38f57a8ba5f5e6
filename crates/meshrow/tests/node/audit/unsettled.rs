//! Rows that are not yet known to be the same everywhere are never taken for settled.

use meshrow_fleet::Bottleneck;
use serde_json::json;

use super::{ALL, WRONG, await_refusals, choose, damage, filled, refuses};
use crate::harness::{TestFleet, eventually, numbers};

#[test]
fn a_node_that_may_have_the_only_right_rows_does_not_leave_before_a_choice() {
    let fleet = filled(2, 1);
    damage(&fleet, &[1], WRONG);
    await_refusals(&fleet, &[0, 1]);
    fleet.n(0).post("/v1/leave", "").refused(409, "conflict", "meshrow choose");
    choose(&fleet.n(0), "n0");
    fleet.n(0).post("/v1/leave", "").ok();
    assert_eq!(fleet.n(1).rows(ALL), json!([[1, 1]]));
}

#[test]
fn no_voter_is_let_go_while_another_member_refuses_a_table() {
    let fleet = filled(3, 1);
    crate::members::await_voters(&fleet, 3);
    damage(&fleet, &[2], WRONG);
    await_refusals(&fleet, &[2]);
    for name in ["n0", "n1"] {
        let log = fleet.node(name).unwrap().log;
        eventually("it has heard", || {
            std::fs::read_to_string(&log).unwrap().contains("refuses a table")
        });
    }
    for sound in [0, 1] {
        fleet.n(sound).post("/v1/leave", "").refused(409, "conflict", "n2 refuses a table");
    }
    assert_eq!(fleet.stop("n1").unwrap().clean_stops, 0);
    fleet.start("n1").unwrap();
    assert_eq!(choose(&fleet.n(0), "n0")["complete"], true);
    fleet.n(0).post("/v1/leave", "").ok();
    assert_eq!(fleet.n(2).rows(ALL), json!([[1, 1]]));
}

#[test]
fn known_issue_a_voter_that_has_started_while_the_refusing_member_is_down_is_let_go() {
    let fleet = filled(3, 1);
    crate::members::await_voters(&fleet, 3);
    damage(&fleet, &[2], WRONG);
    await_refusals(&fleet, &[2]);
    fleet.kill("n2").and_then(|_| fleet.kill("n0")).and_then(|_| fleet.start("n0")).unwrap();
    assert_eq!(fleet.stop("n0").unwrap().clean_stops, 1);
}

#[test]
fn a_node_that_lacks_a_write_to_its_wrong_row_has_not_taken_the_chosen_rows() {
    let fleet = TestFleet::up(3, 3);
    let node = fleet.n(0);
    node.migrate("ALTER TABLE items ADD n; CREATE TABLE other (id INTEGER PRIMARY KEY, v)").ok();
    node.write("INSERT INTO items VALUES (1, 'right', 0)").ok();
    fleet.converge();
    damage(&fleet, &[2], WRONG);
    await_refusals(&fleet, &[2]);
    // The update reaches that node only behind the load.
    let at = fleet.node("n2").unwrap().region;
    fleet.bottleneck(Bottleneck { at, mbit: 20.0, ..Bottleneck::default() }).unwrap();
    node.write(&format!("{} INSERT INTO other SELECT i, randomblob(10000) FROM n", numbers(2000)))
        .ok();
    node.write("UPDATE items SET n = 1").ok();
    assert_eq!(fleet.n(2).rows("SELECT count(*) FROM other"), json!([[0]]), "it is not behind");
    let first = choose(&node, "n0");
    if first["complete"] == false {
        assert!(refuses(&fleet.n(2)), "{first}");
        choose(&node, "n0");
    }
    for node in fleet.all() {
        assert_eq!(node.rows("SELECT value FROM items"), json!([["right"]]), "{first}");
    }
}
