//! A node that is behind gains on its peers whatever its link and the sizes of the transactions.

use meshrow_fleet::LinkSettings;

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
