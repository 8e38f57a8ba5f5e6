//! Snapshots that cross narrow links between regions.

use std::time::Duration;

use meshrow_fleet::{LinkSettings, Verb};

use crate::catch_up::{await_seal, counter, write_much};
use crate::harness::{TestFleet, eventually, numbers};
use crate::members::await_voters;

fn join_over(fleet: &TestFleet, wan_mbit: f64, count: usize) {
    fleet.converge();
    await_seal(&fleet.n(0));
    fleet.set_links(LinkSettings { wan_mbit: Some(wan_mbit), ..Default::default() }).unwrap();
    fleet.run(Verb::Add { count, region: Some("fra".into()), wait: Duration::ZERO }).unwrap();
}

#[test]
fn a_link_of_one_megabit_carries_a_snapshot_once() {
    let fleet = TestFleet::up(1, 1);
    let donor = fleet.n(0);
    let insert = "INSERT INTO items SELECT i, randomblob(11000) FROM n";
    donor.write(&format!("{} {insert}", numbers(60))).ok();
    donor.write("DELETE FROM items WHERE id = 1").ok();
    join_over(&fleet, 1.0, 1);
    fleet.n(1).await_health();
    assert_eq!((fleet.n(1).count(), counter(&donor, "snapshots_made")), (59, 1));
    // The rows come in the pages and in the recent log.
    let sent = counter(&donor, "snapshot_bytes_out");
    assert!(sent < 2 * 60 * 11_000 + 100_000, "{sent} bytes were sent");
}

#[test]
fn a_region_takes_one_image_over_several_links_though_a_helper_is_killed() {
    let fleet = TestFleet::up(4, 1).without_images();
    await_voters(&fleet, 4);
    write_much(&fleet.n(0), 0, 28);
    join_over(&fleet, 16.0, 4);
    let helps = |node: &usize| counter(&fleet.n(*node), "snapshot_bytes_forwarded") > 1 << 20;
    eventually("the donor's neighbours send chunks", || (0..4).filter(helps).count() >= 2);
    let helper = format!("n{}", (0..4).find(helps).unwrap());
    fleet.kill(&helper).unwrap();
    for node in (4..8).map(|node| fleet.n(node)) {
        node.await_health();
        assert_eq!((node.count(), counter(&node, "snapshots_installed")), (2800, 1));
    }
    fleet.start(&helper).unwrap();
    fleet.converge();
    assert_eq!((0..8).map(|node| counter(&fleet.n(node), "snapshots_made")).sum::<u64>(), 1);
}

#[test]
#[should_panic = "it lacks what its old disk showed"]
fn known_issue_that_a_replaced_disk_lacks_a_write_whose_other_holders_are_cut_off() {
    let fleet = TestFleet::up(5, 5);
    await_voters(&fleet, 5);
    fleet.partition("n3,n4").unwrap();
    let token = fleet.n(4).write("INSERT INTO items VALUES (1, 1)").token();
    fleet.n(3).rows_after(&token, "SELECT 1");
    fleet.kill("n3,n4").unwrap();
    fleet.heal().unwrap();
    fleet.wipe("n3").unwrap();
    fleet.n(3).await_health();
    assert_eq!(fleet.n(3).count(), 1, "it lacks what its old disk showed");
}
