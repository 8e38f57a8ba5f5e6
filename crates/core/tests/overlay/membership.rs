use meshrow_core::ids::{MILLI, SECOND};

use crate::fleet::{Fleet, WAN_DELAY, addr, index};

fn live_peers(fleet: &Fleet, node: usize) -> usize {
    fleet.nodes[node].overlay.peers().iter().filter(|peer| peer.alive).count()
}

#[test]
fn neighbours_are_few_and_join_the_whole_fleet() {
    let fleet = Fleet::new(200, 20);
    assert_eq!(fleet.reach(0).len(), 200);
    assert!(fleet.nodes.iter().all(|node| node.overlay.neighbours().len() <= 8));
}

#[test]
fn an_idle_node_hears_a_few_frames_a_second_at_any_size() {
    for nodes in [30, 300] {
        let mut fleet = Fleet::new(nodes, nodes / 5);
        fleet.nodes.iter_mut().for_each(|node| node.frames_in = 0);
        fleet.run(30 * SECOND);
        let frames: usize = fleet.nodes.iter().map(|node| node.frames_in).sum();
        assert!(frames / nodes / 30 <= 10, "{frames} frames among {nodes}");
    }
}

#[test]
fn every_node_learns_that_one_froze_and_that_it_woke() {
    for nodes in [2, 5, 100] {
        let mut fleet = Fleet::new(nodes, 10);
        fleet.nodes[0].frozen = true;
        fleet.run(15 * SECOND);
        assert!(fleet.nodes[1..].iter().all(|node| !node.overlay.is_alive(addr(0))));
        assert!((1..nodes).all(|node| live_peers(&fleet, node) == nodes - 2));
        fleet.nodes[0].frozen = false;
        fleet.run(15 * SECOND);
        assert!((0..nodes).all(|node| live_peers(&fleet, node) == nodes - 1));
    }
}

#[test]
fn a_long_partition_leaves_each_side_joined_and_then_mends() {
    for cut_off in [1, 7, 30] {
        let mut fleet = Fleet::new(60, 6);
        fleet.cut = Box::new(move |a, b| (a < cut_off) != (b < cut_off));
        fleet.run(300 * SECOND);
        assert_eq!((fleet.reach(0).len(), fleet.reach(59).len()), (cut_off, 60 - cut_off));
        fleet.cut = Box::new(|_, _| false);
        fleet.run(5 * SECOND);
        assert_eq!(fleet.reach(0).len(), 60);
        fleet.run(20 * SECOND);
        assert!((0..60).all(|node| live_peers(&fleet, node) == 59), "{cut_off} cut off");
    }
}

#[test]
fn a_node_that_sends_but_cannot_hear_is_nobodys_neighbour() {
    let mut fleet = Fleet::new(30, 5);
    fleet.cut = Box::new(|_, to| to == 0);
    fleet.run(20 * SECOND);
    assert_eq!(fleet.reach(1), (1..30).collect());
    assert!((2..30).all(|node| live_peers(&fleet, node) == 28));
    assert_eq!(live_peers(&fleet, 0), 0);
}

#[test]
fn a_newcomer_finds_its_region_through_a_distant_seed() {
    let mut fleet = Fleet::new(100, 10);
    let new = fleet.add(3);
    fleet.nodes[new].overlay.set_seeds(vec![addr(new), addr(500), addr(0)]);
    fleet.run(500 * MILLI);
    let overlay = &fleet.nodes[new].overlay;
    assert_eq!(index(overlay.nearest()[0]) % 10, 3);
    assert!(overlay.neighbours().iter().any(|peer| index(*peer) % 10 == 3));
}

#[test]
fn round_trips_order_the_peers() {
    let fleet = Fleet::new(6, 3);
    let overlay = &fleet.nodes[0].overlay;
    assert_eq!((overlay.nearest()[0], overlay.nearest().len()), (addr(3), 5));
    let far = overlay.peers().into_iter().find(|peer| peer.addr == addr(1)).unwrap();
    assert_eq!(far.round_trip, Some(2 * WAN_DELAY));
}

#[test]
fn a_wild_clock_is_measured_and_misleads_nobody() {
    for nodes in [3, 4, 50] {
        let mut fleet = Fleet::new(nodes, 3);
        fleet.nodes[0].wall_at_zero += 3600 * SECOND;
        fleet.run(3 * SECOND);
        assert_eq!(fleet.nodes[0].overlay.clock_offset(), Some(3600 * SECOND as i64));
        assert!(fleet.nodes[1..].iter().all(|node| node.overlay.clock_offset() == Some(0)));
    }
    assert_eq!(Fleet::new(2, 1).nodes[0].overlay.clock_offset(), None);
}

#[test]
fn departed_members_are_forgotten() {
    let mut fleet = Fleet::new(40, 4);
    fleet.nodes[20..].iter_mut().for_each(|node| node.frozen = true);
    fleet.run(20 * SECOND);
    fleet.publish_roster(|node| node < 20);
    fleet.run(10 * SECOND);
    assert!((0..20).all(|node| fleet.nodes[node].overlay.peers().len() == 19));
    assert_eq!(fleet.reach(0).len(), 20);
}
