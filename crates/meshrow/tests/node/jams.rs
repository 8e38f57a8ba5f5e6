//! A node that is behind gains on its peers whatever its link and the sizes of the transactions.

use std::time::Duration;

use meshrow_fleet::LinkSettings;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{Http, TestFleet, converges, eventually};

fn received(node: &Http) -> u64 {
    node.status()["counters"]["peer_bytes_in"].as_u64().unwrap()
}

fn insert(node: &Http, id: u64, bytes: u64) {
    node.write(&format!("INSERT INTO items VALUES ({id}, randomblob({bytes}))")).ok();
}

#[test]
fn a_burst_of_large_and_small_transactions_that_outruns_the_links_reaches_every_node() {
    const PAIRS: u64 = 1200;
    let fleet = TestFleet::up(3, 1);
    fleet.set_links(LinkSettings { link_mbit: Some(100.0), ..LinkSettings::default() }).unwrap();
    std::thread::scope(|scope| {
        for client in 0..8 {
            let node = fleet.n(0);
            scope.spawn(move || {
                for pair in (client..PAIRS).step_by(8) {
                    insert(&node, 2 * pair, 70_000);
                    insert(&node, 2 * pair + 1, 20);
                }
            });
        }
    });
    for node in fleet.all() {
        converges("the burst has arrived", || node.count() == 2 * PAIRS);
    }
    fleet.converge();
}

#[test]
fn a_node_that_returns_on_a_thin_link_fetches_what_it_missed_once() {
    const MISSED: u64 = 3_000_000;
    let fleet = TestFleet::up(3, 3);
    let (writer, away) = (fleet.n(0), fleet.n(2));
    fleet.stop("n2").unwrap();
    (0..300).for_each(|id| insert(&writer, id, MISSED / 300));
    converges("the other peer has it", || fleet.n(1).count() == 300);
    fleet.set_links(LinkSettings { wan_mbit: Some(2.0), ..LinkSettings::default() }).unwrap();
    // So that no push that was kept for it comes on top of what it pulls.
    fleet.stop("n0,n1").unwrap();
    fleet.start("n0,n1").unwrap();
    fleet.start("n2").unwrap();
    converges("it has caught up", || {
        let reply = away.query("", "SELECT count(*) FROM items");
        reply.status == 200 && reply.rows()[0][0] == 300
    });
    let received = received(&away);
    assert!(received < MISSED * 6 / 5, "{received} bytes");
}

#[test]
fn a_running_node_that_was_cut_off_gets_what_it_missed_by_one_way_only() {
    const MISSED: u64 = 2_000_000;
    let fleet = TestFleet::up(3, 3);
    let (writer, away) = (fleet.n(0), fleet.n(2));
    fleet.partition("n2").unwrap();
    let is_missed = |node: &Http| node.members().iter().any(|it| it["alive"] == false);
    eventually("its peers miss it", || is_missed(&writer) && is_missed(&fleet.n(1)));
    (0..500).for_each(|id| insert(&writer, id, MISSED / 500));
    fleet.set_links(LinkSettings { wan_mbit: Some(1.5), ..LinkSettings::default() }).unwrap();
    let before = received(&away);
    fleet.heal().unwrap();
    converges("it has caught up", || away.count() == 500);
    // Neither pushes that were queued for it nor its audit may bring the same rows again.
    let received = received(&away) - before;
    assert!(received < MISSED * 3 / 2, "{received} bytes");
}

#[test]
fn a_node_whose_storage_has_failed_is_not_sent_the_same_writes_over_and_over() {
    const BYTES: u64 = 200_000;
    let fleet = TestFleet::up(2, 1);
    let (node, failing) = (fleet.n(0), fleet.n(1));
    let pid = Pid::from_raw(fleet.node("n1").unwrap().pid.unwrap() as i32);
    let limit_files =
        |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit_files(Some(0));
    insert(&node, 0, 1);
    eventually("its storage has failed", || failing.status()["state"] == "read_only");
    let before = received(&failing);
    insert(&node, 1, BYTES);
    for id in 2..20 {
        // Repeats begin after some seconds of silence, and come every two.
        std::thread::sleep(Duration::from_secs(1));
        insert(&node, id, 1);
    }
    // The push may go twice, and one round of each kind precedes the refusal.
    let copies = (received(&failing) - before) / BYTES;
    assert!(copies <= 4, "it was sent {copies} copies");
    limit_files(None);
    eventually("its storage works", || failing.status()["state"] == "ready");
    fleet.converge();
}
