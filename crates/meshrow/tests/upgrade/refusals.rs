//! Nodes that must not link, and what they tell their operator.
//!
//! The previous release stays at format 5 while n7 of a fleet of 0.5.0 has not run it.

use std::fs;

use serde_json::json;

use crate::harness::{BINARY, Http, eventually};
use crate::mixed::{Mixed, await_new_format, await_warning, previous};
use crate::released::{Released, VOTERS};

const ADVICE: &str = "first run 0.6.0 on every node until status shows format 6";

#[test]
#[ignore = "needs the previous release's program"]
fn a_node_that_is_upgraded_before_format_6_says_so_and_can_go_back() {
    let released = Released::unpack("fleet-0.5.0");
    let (fleet, nodes) = released.prepare(&["--trust-disk"]);
    released.launch(&fleet, "n0,n1,n3,n4,n5,n6", previous());
    [0, 1, 3, 4, 5, 6].iter().for_each(|at| nodes[*at].await_health());
    released.launch(&fleet, "n2", BINARY);
    nodes[2].await_health();
    await_warning(&nodes[2], ADVICE);
    let token = nodes[2].write("INSERT INTO items VALUES (30, 0)").token();
    let late = nodes[0].query(&format!("after={token}&timeout=3"), "SELECT 1");
    assert_eq!(late.status, 504, "a write has crossed");
    let theirs = "SELECT count(*) FROM items WHERE id IN (10, 20, 30)";
    assert_eq!([0, 2].map(|at| nodes[at].rows(theirs)), [json!([[1]]), json!([[2]])]);

    fleet.stop("n2").unwrap();
    released.launch(&fleet, "n2,n7", previous());
    nodes.iter().for_each(Http::await_health);
    assert_eq!(nodes[0].rows_after(&token, theirs), json!([[3]]));
    eventually("it has format 6", || nodes.iter().all(|node| node.status()["format"] == 6));
    for (at, node) in nodes.iter().enumerate() {
        let name = format!("n{at}");
        fleet.stop(&name).unwrap();
        released.launch(&fleet, &name, BINARY);
        node.await_health();
    }
    await_new_format(&nodes);
    nodes[0].await_identical();
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_empty_node_joins_no_fleet_of_the_previous_release_before_format_6() {
    let released = Released::unpack("fleet-0.5.0");
    fs::create_dir(released.path("n8")).unwrap();
    let (fleet, nodes) = released.prepare(&[]);
    released.launch(&fleet, VOTERS, previous());
    nodes[..7].iter().for_each(Http::await_health);
    released.launch(&fleet, "n8", BINARY);
    eventually("it says why it waits", || nodes[8].get("/v1/health").body.contains(ADVICE));
    assert_eq!(nodes[0].members().len(), 8);

    released.launch(&fleet, "n7", previous());
    nodes[8].await_health();
    assert_eq!(nodes[8].status()["format"], 6);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_empty_node_of_the_previous_release_is_told_to_upgrade_once_the_format_has_changed() {
    let mixed = Mixed::up(3, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    (0..3).for_each(|index| mixed.restart(index, BINARY));
    await_new_format(nodes);
    mixed.wipe(2, previous());
    let log = fleet.node("n2").unwrap().log;
    eventually("it is told", || fs::read_to_string(&log).unwrap().contains("upgrade this node"));
    assert_eq!(nodes[2].get("/v1/health").status, 503);
    mixed.kill_and_upgrade(&[2]);
}
