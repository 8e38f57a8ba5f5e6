//! Machines that boot, and so have lost their marks.

use std::fs;

use crate::harness::{Http, TestFleet, eventually};
use crate::joining::{await_reason, dir, launch, mark_of, secret};
use crate::members::await_voters;
use crate::process::Process;

fn names(nodes: impl IntoIterator<Item = usize>) -> String {
    nodes.into_iter().map(|index| format!("n{index}")).collect::<Vec<_>>().join(",")
}

fn cut_power(fleet: &TestFleet, nodes: impl IntoIterator<Item = usize> + Clone) {
    let marks: Vec<_> = nodes.clone().into_iter().map(|index| mark_of(&fleet.n(index))).collect();
    fleet.kill(&names(nodes)).unwrap();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
}

/// The one that does not return is a voter.
fn serve_after_a_power_cut_without_one_node(size: usize) {
    let fleet = TestFleet::up(size, size / 3);
    await_voters(&fleet, size.min(7));
    fleet.n(0).write("INSERT INTO items VALUES (100, 'before')").ok();
    fleet.converge();
    let voter = fleet.n(0).members().into_iter().find(|it| it["voter"] == true).unwrap();
    let rest: Vec<_> = (0..size).filter(|index| voter["name"] != names([*index])).collect();
    cut_power(&fleet, 0..size);
    launch(&fleet, &names(rest.clone()));
    let rest: Vec<_> = rest.into_iter().map(|index| fleet.n(index)).collect();
    for (id, node) in rest.iter().enumerate() {
        node.await_health();
        assert_eq!(node.rows("SELECT value FROM items WHERE id = 100")[0][0], "before");
        node.write(&format!("INSERT INTO items VALUES ({id}, 'after')")).ok();
    }
    eventually("all have every row", || rest.iter().map(Http::count).all(|it| it == size as u64));
}

#[test]
fn three_nodes_serve_after_a_power_cut_from_which_one_does_not_return() {
    serve_after_a_power_cut_without_one_node(3);
}

#[test]
fn seven_nodes_serve_after_a_power_cut_from_which_one_does_not_return() {
    serve_after_a_power_cut_without_one_node(7);
}

#[test]
fn twelve_nodes_serve_after_a_power_cut_from_which_one_does_not_return() {
    serve_after_a_power_cut_without_one_node(12);
}

#[test]
fn a_booted_node_waits_for_a_running_member_and_then_restarts_without_one() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let node = fleet.n(4);
    fleet.partition("n4").unwrap();
    cut_power(&fleet, [0, 1, 2, 4]);
    launch(&fleet, "n4");
    await_reason(&node, "to vouch for it");
    node.query("", "SELECT 1").refused(503, "not_ready", "");
    fleet.heal().unwrap();
    node.await_health();
    fleet.kill("n3,n4").unwrap();
    launch(&fleet, "n4");
    node.await_health();
    node.write("INSERT INTO items VALUES (1, 'alone')").ok();
}

#[test]
fn with_trusted_disks_a_node_that_boots_cut_off_or_at_another_address_is_the_member() {
    let fleet = TestFleet::up_with(3, 1, &["--trust-disk"]);
    await_voters(&fleet, 3);
    let (node, member) = (fleet.n(2), fleet.n(2).status()["member"].clone());
    fleet.partition("n2").unwrap();
    cut_power(&fleet, [2]);
    launch(&fleet, "n2");
    node.await_health();
    let token = node.write("INSERT INTO items VALUES (1, 'unsent')").token();
    cut_power(&fleet, [2]);
    fleet.heal().unwrap();
    let moved = Process::start(&dir(&fleet, "n2"), &["--name=n2", "--trust-disk", &secret(&fleet)]);
    moved.http.await_health();
    assert_eq!(moved.http.status()["member"], member);
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT value FROM items")[0][0], "unsent");
    moved.http.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (2, 'moved')").ok();
    assert_eq!(fleet.n(0).members().len(), 3);
}
