//! A link that is thin or lossy slows only what it cannot carry.

use meshrow_fleet::Bottleneck;

use crate::harness::{Http, TestFleet, converges};

/// Six nodes in three regions, of which that of n1 and n4 is behind this link.
fn fleet_behind(link: Bottleneck) -> TestFleet {
    let fleet = TestFleet::up(6, 3);
    fleet.converge();
    fleet.bottleneck(Bottleneck { at: fleet.node("n1").unwrap().region, ..link }).unwrap();
    fleet
}

fn insert(node: &Http, id: u64, bytes: u64) -> String {
    node.write(&format!("INSERT INTO items VALUES ({id}, randomblob({bytes}))")).token()
}

#[test]
fn a_small_write_passes_another_nodes_load_on_a_thin_link() {
    const LOAD: u64 = 120;
    let fleet = fleet_behind(Bottleneck { mbit: 0.5, ..Bottleneck::default() });
    (0..LOAD).for_each(|id| drop(insert(&fleet.n(0), id, 50_000)));
    insert(&fleet.n(2), LOAD, 20);
    let small = format!("SELECT count(*) FROM items WHERE id = {LOAD}");
    converges("the small write has crossed", || fleet.n(1).rows(&small)[0][0] == 1);
    // The load takes the link over 90 s.
    assert!(fleet.n(1).count() < LOAD, "it waited for the load");
    fleet.heal().unwrap();
    converges("the load has crossed", || fleet.all().iter().all(|it| it.count() == LOAD + 1));
    fleet.converge();
}

#[test]
fn writes_of_every_size_cross_a_link_that_loses_three_packets_in_ten() {
    let fleet = fleet_behind(Bottleneck { loss_percent: 30.0, ..Bottleneck::default() });
    let nodes = fleet.all();
    for id in 0..600 {
        let bytes = if id % 100 == 99 { 30_000 } else { 20 + id % 7 * 400 };
        insert(&nodes[id as usize % nodes.len()], id, bytes);
    }
    converges("every write has crossed", || nodes.iter().all(|node| node.count() == 600));
    fleet.heal().unwrap();
    fleet.converge();
}
