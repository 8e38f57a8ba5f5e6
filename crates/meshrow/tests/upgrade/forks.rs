//! A fleet that forks during its upgrade, or before it.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{BINARY, Http, eventually};
use crate::mixed::{Mixed, await_new_format, await_warning};

fn force_out_the_others(n2: &Http) {
    let force = ["member", "retire", "n0", "n1", "--force", "--url", &n2.url];
    let output = Command::new(BINARY).args(force).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Forks a fleet of the previous release, and upgrades these nodes. Then n0 orders n2 to give way.
/// Also returns n2's member.
fn fork_and_order(upgraded: &[usize]) -> (Mixed, String) {
    let mixed = Mixed::up(3, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    let loser = nodes[2].status()["member"].as_str().unwrap().to_owned();
    fleet.partition("n2").unwrap();
    force_out_the_others(&nodes[2]);
    // Force against n2 would be the order already.
    nodes[0].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    let token = nodes[0].write("INSERT INTO items VALUES (1, 0)").token();
    nodes[1].rows_after(&token, "SELECT * FROM more");
    nodes[2].write("INSERT INTO items VALUES (2, 0)").ok();
    upgraded.iter().for_each(|index| mixed.restart(*index, BINARY));
    if upgraded.contains(&2) {
        await_new_format(&nodes[2..]);
    }
    fleet.heal().unwrap();
    await_warning(&nodes[0], "forked");
    nodes[0].post(&format!("/v1/members/{loser}/retire?force=true"), "").ok();
    (mixed, loser)
}

fn mend_a_fork(upgraded: &[usize]) {
    let (mixed, loser) = fork_and_order(upgraded);
    assert_mends(&mixed, &loser, upgraded);
}

fn assert_mends(mixed: &Mixed, loser: &str, upgraded: &[usize]) {
    let nodes = &mixed.nodes;
    eventually("the other side has given way", || {
        let members = nodes[0].members();
        members.len() == 3 && members.iter().all(|it| it["id"] != loser)
    });
    nodes[2].await_health();
    let assert_mended = || {
        for node in nodes {
            assert_eq!(node.rows("SELECT id FROM items"), json!([[1]]));
        }
        assert_eq!(nodes[2].status()["stranded"], 1);
    };
    assert_mended();
    (0..3).filter(|index| !upgraded.contains(index)).for_each(|it| mixed.restart(it, BINARY));
    await_new_format(nodes);
    nodes[0].await_identical();
    assert_mended();
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_order_to_give_way_reaches_a_node_of_the_previous_release() {
    mend_a_fork(&[0]);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_order_to_give_way_from_a_half_upgraded_side_reaches_one_with_a_newer_format() {
    mend_a_fork(&[0, 2]);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_order_to_give_way_mends_a_fork_from_before_the_upgrade() {
    mend_a_fork(&[0, 2, 1]);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_order_from_the_previous_release_moves_a_side_with_a_newer_format() {
    let (mixed, loser) = fork_and_order(&[2]);
    let (ordered, mut stays) = (Instant::now(), true);
    eventually("it has had its time", || {
        let reply = mixed.nodes[2].query("", "SELECT id FROM items");
        stays = reply.status == 200 && reply.rows() == json!([[2]]);
        !stays || ordered.elapsed() > Duration::from_secs(10)
    });
    assert!(!stays, "the order has had no effect");
    assert_mends(&mixed, &loser, &[2]);
}

/// A fleet of the previous release that has evicted n3. Then n0 and n1 are upgraded.
fn half_upgraded_after_an_eviction() -> Mixed {
    let mixed = Mixed::up(4, 1);
    let token = mixed.nodes[0].post("/v1/members/n3/evict", "").token();
    mixed.nodes[1..3].iter().for_each(|it| drop(it.rows_after(&token, "SELECT 1")));
    (0..2).for_each(|index| mixed.restart(index, BINARY));
    let token = mixed.nodes[0].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").token();
    mixed.nodes[1..3].iter().for_each(|it| drop(it.rows_after(&token, "SELECT 1")));
    mixed
}

#[test]
#[ignore = "needs the previous release's program"]
fn after_an_eviction_members_that_the_previous_release_forced_out_and_that_passed_no_decree_stop() {
    let Mixed { fleet, nodes, .. } = &half_upgraded_after_an_eviction();
    // Together, n0 and n1 could pass a seal meanwhile, and the fleet would then have forked.
    fleet.pause("n1").and_then(|_| fleet.partition("n2")).unwrap();
    force_out_the_others(&nodes[2]);
    fleet.heal().unwrap();
    eventually("n0 stops answering", || nodes[0].query("", "SELECT 1").status == 503);
    fleet.resume("n1").unwrap();
    eventually("n1 stops answering", || nodes[1].query("", "SELECT 1").status == 503);
}

#[test]
#[ignore = "needs the previous release's program"]
fn after_an_eviction_a_retired_node_that_only_the_previous_release_turns_away_stops_answering() {
    let Mixed { fleet, nodes, .. } = &half_upgraded_after_an_eviction();
    fleet.partition("n0").unwrap();
    eventually("it is retired", || nodes[2].post("/v1/members/n0/retire", "").status == 200);
    fleet.kill("n1").and_then(|_| fleet.heal()).unwrap();
    eventually("it stops answering", || nodes[0].query("", "SELECT 1").status == 503);
}

#[test]
#[ignore = "needs the previous release's program"]
fn after_an_eviction_a_majority_that_the_previous_release_forced_out_keeps_its_side() {
    let Mixed { fleet, nodes, .. } = &half_upgraded_after_an_eviction();
    fleet.partition("n2").unwrap();
    force_out_the_others(&nodes[2]);
    nodes[0].migrate("CREATE TABLE own (id INTEGER PRIMARY KEY)").ok();
    let token = nodes[0].write("INSERT INTO own VALUES (1)").token();
    nodes[1].rows_after(&token, "SELECT 1");
    fleet.heal().unwrap();
    for node in &nodes[..2] {
        await_warning(node, "to keep this node's side");
        assert_eq!(node.rows("SELECT * FROM own"), json!([[1]]));
    }
}

/// It could never take that side's snapshot, and would fall behind its own side while it waited.
#[test]
#[ignore = "needs the previous release's program"]
fn a_node_of_the_previous_release_ignores_the_side_of_a_fork_that_has_a_newer_format() {
    let mixed = Mixed::up(3, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    (1..3).for_each(|index| mixed.restart(index, BINARY));
    fleet.partition("n2").unwrap();
    force_out_the_others(&nodes[2]);
    nodes[0].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    nodes[0].write("INSERT INTO items VALUES (1, 0)").ok();
    await_new_format(&nodes[2..]);
    fleet.heal().unwrap();
    let warns = |node: &Http| node.status()["warnings"].to_string().contains("forked");
    eventually("all know of the fork", || nodes.iter().all(warns));
    let met = Instant::now();
    eventually("it has heard more of the other side", || {
        assert!(nodes[0].status()["snapshot"].is_null(), "it waits for a snapshot");
        met.elapsed() > Duration::from_secs(5)
    });
    nodes[1].post("/v1/members/n2/retire?force=true", "").ok();
    eventually("the fork is mended", || {
        let reply = nodes[2].query("", "SELECT id FROM items");
        reply.status == 200 && reply.rows() == json!([[1]])
    });
}
