use std::cell::RefCell;

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::overlay::{Health, Relay};

use crate::fleet::{Fleet, WAN_DELAY};

/// Writes every 5 ms from a random node among those that `writes` picks.
pub fn drive(fleet: &mut Fleet, span: Micros, writes: impl Fn(usize) -> bool) {
    let mut rng = fastrand::Rng::with_seed(fleet.now);
    let writers: Vec<_> =
        (0..fleet.nodes.len()).filter(|i| writes(*i) && !fleet.nodes[*i].frozen).collect();
    for _ in 0..span / (5 * MILLI) {
        fleet.write(writers[rng.usize(..writers.len())]);
        fleet.run(5 * MILLI);
    }
}

/// The longest that a write from number `first` on took to reach a node that `counts` picks.
pub fn worst_lag(fleet: &mut Fleet, first: usize, counts: impl Fn(usize) -> bool) -> Micros {
    fleet.run(4 * SECOND);
    let nodes = fleet.nodes.iter().enumerate().filter(|(i, node)| counts(*i) && !node.frozen);
    let lags = nodes.flat_map(|(_, node)| {
        let writes = (1..).zip(&fleet.writes).skip(first);
        writes.map(|(version, at)| node.got.get(&version).map_or(Micros::MAX, |got| got - at))
    });
    lags.max().unwrap()
}

/// The nodes that have sent the most, which are the first entries.
fn busiest(fleet: &Fleet, count: usize) -> Vec<usize> {
    let mut nodes: Vec<_> = (0..fleet.nodes.len()).collect();
    nodes.sort_by_key(|node| std::cmp::Reverse(fleet.nodes[*node].copies_sent));
    nodes[..count].to_vec()
}

pub fn with_role(fleet: &Fleet, role: Relay) -> Vec<usize> {
    (0..fleet.nodes.len()).filter(|it| fleet.nodes[*it].overlay.relay() == Some(role)).collect()
}

/// Loses one in `n` of the frames that `lossy` picks.
fn lose(fleet: &mut Fleet, n: u32, lossy: impl Fn(usize, usize) -> bool + 'static) {
    let rng = RefCell::new(fastrand::Rng::with_seed(1));
    fleet.cut = Box::new(move |from, to| lossy(from, to) && rng.borrow_mut().u32(..n) == 0);
}

/// Every hop and timer here takes a whole millisecond.
pub const PROMPT: Micros = WAN_DELAY + 12 * MILLI;
/// What a write may take when only the third plane brings it.
const BY_A_SPARE: Micros = WAN_DELAY + 40 * MILLI;

#[test]
fn a_write_reaches_every_node_in_one_crossing() {
    for (nodes, regions) in [(1, 1), (2, 1), (2, 2), (3, 3), (30, 10), (200, 1), (120, 20)] {
        let mut fleet = Fleet::new(nodes, regions);
        drive(&mut fleet, SECOND, |_| true);
        assert!(worst_lag(&mut fleet, 0, |_| true) <= PROMPT, "{nodes} in {regions}");
    }
}

#[test]
fn regions_of_one_and_of_two_hundred_serve_each_other() {
    let mut fleet = Fleet::with_regions([1, 2, 2].into_iter().chain([0; 200]));
    drive(&mut fleet, SECOND, |node| node < 6);
    assert!(worst_lag(&mut fleet, 0, |_| true) <= PROMPT);
}

#[test]
fn a_plain_node_gets_one_copy_and_a_spare_entry_about_half_as_many_again() {
    let mut fleet = Fleet::new(150, 10);
    drive(&mut fleet, 3 * SECOND, |_| true);
    fleet.run(SECOND);
    let mut copies: Vec<_> = fleet.nodes.iter().map(|node| node.copies).collect();
    copies.sort_unstable();
    assert!(copies[75] <= fleet.writes.len(), "{copies:?}");
    assert!(copies[109] * 100 <= fleet.writes.len() * 115, "{copies:?}");
    assert!(copies[149] * 100 <= fleet.writes.len() * 180, "{copies:?}");
    assert!(copies.iter().sum::<usize>() <= fleet.writes.len() * (150 + 2 * 10 + 3), "{copies:?}");
}

#[test]
fn a_busy_fleet_sends_one_batch_a_tick_and_its_spares_stay_spare() {
    let mut fleet = Fleet::new(200, 20);
    // That makes the tick 4 ms.
    fleet.nodes.iter_mut().for_each(|node| node.overlay.set_commit_time(3 * MILLI));
    let mut rng = fastrand::Rng::with_seed(1);
    let mut second = |fleet: &mut Fleet| {
        for node in &mut fleet.nodes {
            (node.frames_in, node.copies) = (0, 0);
        }
        for _ in 0..1000 {
            fleet.write(rng.usize(..200));
            fleet.run(MILLI);
        }
    };
    (0..4).for_each(|_| second(&mut fleet));
    let mut frames: Vec<_> = fleet.nodes.iter().map(|node| node.frames_in).collect();
    frames.sort_unstable();
    assert!(frames[50] < 300, "{frames:?}");
    let copies: usize = fleet.nodes.iter().map(|node| node.copies).sum();
    assert!(copies < 1000 * (200 + 2 * 20 + 4), "{copies} copies");
    assert!(worst_lag(&mut fleet, 0, |_| true) <= PROMPT);
}

#[test]
fn a_quiet_fleet_waits_for_no_tick() {
    let mut fleet = Fleet::new(40, 4);
    for node in 0..40 {
        fleet.write(node);
        fleet.run(100 * MILLI);
    }
    // The origin's tick, a hop to the exit, and one from the entry.
    assert!(worst_lag(&mut fleet, 0, |_| true) <= WAN_DELAY + 3 * MILLI);
}

#[test]
fn the_other_planes_hide_any_two_frozen_nodes() {
    for (a, b) in (0..20).flat_map(|a| [(a, (a + 4) % 20), (a, (a + 8) % 20), (a, (a + 1) % 20)]) {
        let mut fleet = Fleet::new(20, 4);
        drive(&mut fleet, SECOND / 2, |_| true);
        fleet.run(SECOND);
        let first = fleet.writes.len();
        (fleet.nodes[a].frozen, fleet.nodes[b].frozen) = (true, true);
        drive(&mut fleet, 2 * SECOND, |_| true);
        assert!(worst_lag(&mut fleet, first, |_| true) <= BY_A_SPARE, "{a} and {b}");
        let first = fleet.writes.len();
        drive(&mut fleet, SECOND / 2, |_| true);
        assert!(worst_lag(&mut fleet, first, |_| true) <= PROMPT, "{a} and {b}, later");
    }
}

#[test]
fn loss_between_regions_costs_a_spare_its_wait() {
    let mut fleet = Fleet::new(40, 4);
    lose(&mut fleet, 50, |from, to| from % 4 != to % 4);
    drive(&mut fleet, 10 * SECOND, |_| true);
    assert!(worst_lag(&mut fleet, 0, |_| true) <= BY_A_SPARE);
}

#[test]
fn loss_inside_a_region_is_mended_there_even_if_nothing_follows() {
    for gap in [MILLI, 100 * MILLI] {
        let mut fleet = Fleet::new(20, 2);
        lose(&mut fleet, 500 / if gap > MILLI { 1 } else { 5 }, |from, to| from % 2 == to % 2);
        for write in 0..400 {
            fleet.write(write % 20);
            fleet.run(gap);
        }
        assert!(worst_lag(&mut fleet, 0, |_| true) <= BY_A_SPARE, "a write every {gap} µs");
    }
}

#[test]
fn a_busy_origin_shares_its_copying_with_its_region() {
    let mut fleet = Fleet::with_regions([0; 12].into_iter().chain((0..150).map(|it| 1 + it / 3)));
    for _ in 0..4 {
        fleet.nodes.iter_mut().for_each(|node| node.copies_sent = 0);
        for _ in 0..1000 {
            fleet.write(0);
            fleet.run(MILLI);
        }
    }
    // One node for each plane would send 50,000 copies a second.
    let most = fleet.nodes.iter().map(|node| node.copies_sent).max().unwrap();
    assert!(most < 33_000, "{most} copies");
    assert!(worst_lag(&mut fleet, 0, |_| true) <= PROMPT);
}

#[test]
fn after_an_idle_spell_the_links_that_were_kept_open_hide_a_frozen_entry() {
    let mut fleet = Fleet::new(40, 4);
    fleet.run(100 * SECOND);
    let open: Vec<_> = fleet.nodes.iter().map(|node| node.open.clone()).collect();
    assert!(open.iter().all(|peers| peers.len() <= 9 + 3), "{open:?}");
    fleet.cut = Box::new(move |from, to| !open[from].contains(&to) && !open[to].contains(&from));
    let mains = with_role(&fleet, Relay::Main);
    assert_eq!(mains.len(), 4);
    fleet.nodes[mains[0]].frozen = true;
    drive(&mut fleet, 2 * SECOND, |_| true);
    assert!(worst_lag(&mut fleet, 0, |_| true) <= BY_A_SPARE);
}

#[test]
fn the_links_of_the_next_term_are_open_before_it_begins() {
    let mut fleet = Fleet::new(16, 4);
    let mut terms = std::collections::BTreeSet::new();
    for _ in 0..850 {
        let open: Vec<_> = fleet.nodes.iter().map(|node| node.open.clone()).collect();
        fleet.run(SECOND);
        let is_open = move |from: usize, to| open[from].contains(&to) || open[to].contains(&from);
        fleet.cut = Box::new(move |from, to| !is_open(from, to));
        (0..4).for_each(|node| fleet.write(node));
        fleet.run(100 * MILLI);
        terms.insert(with_role(&fleet, Relay::Main));
    }
    assert!(terms.len() > 1);
    // No write had to wait for a spare.
    assert!(worst_lag(&mut fleet, 0, |_| true) <= WAN_DELAY + 6 * MILLI);
}

/// Drives traffic for two seconds with each node's health as given, and returns the main relays.
fn relays_with(fleet: &mut Fleet, health: impl Fn(usize) -> Health) -> Vec<usize> {
    for _ in 0..20 {
        for (index, node) in fleet.nodes.iter_mut().enumerate() {
            node.overlay.set_health(fleet.now, health(index));
        }
        drive(fleet, 100 * MILLI, |_| true);
    }
    with_role(fleet, Relay::Main)
}

#[test]
fn a_worn_relay_steps_down_without_a_pause_but_only_for_a_node_that_is_well() {
    let mut fleet = Fleet::new(45, 3);
    let before = relays_with(&mut fleet, |_| Health::Behind);
    assert_eq!(relays_with(&mut fleet, |_| Health::Worn), before);

    let worn = before[0];
    relays_with(&mut fleet, |node| if node == worn { Health::Worn } else { Health::Well });
    fleet.nodes.iter_mut().for_each(|node| node.copies_sent = 0);
    let after = relays_with(&mut fleet, |_| Health::Well);
    assert!(after.len() == 3 && !after.contains(&worn), "{after:?}");
    assert!(busiest(&fleet, 3).iter().all(|node| after.contains(node)));
    assert!(worst_lag(&mut fleet, 0, |_| true) <= PROMPT);
}

#[test]
fn a_starting_node_is_passed_over_unless_all_are_starting() {
    let mut fleet = Fleet::new(12, 3);
    let usual = relays_with(&mut fleet, |_| Health::Well);
    let health = |node| if node == usual[0] { Health::Starting } else { Health::Well };
    let others = relays_with(&mut fleet, health);
    assert!(others.len() == 3 && !others.contains(&usual[0]), "{others:?}");
    assert_eq!(relays_with(&mut fleet, |_| Health::Starting), usual);
    assert_eq!(relays_with(&mut fleet, |_| Health::Well), usual);
    assert!(worst_lag(&mut fleet, 0, |_| true) <= PROMPT);
}

#[test]
fn nothing_is_lost_when_every_relay_freezes_at_once() {
    let mut fleet = Fleet::new(60, 4);
    drive(&mut fleet, 2 * SECOND, |_| true);
    fleet.run(SECOND);
    let first = fleet.writes.len();
    let entries = [Relay::Main, Relay::Spare].map(|role| with_role(&fleet, role)).concat();
    assert_eq!(entries.len(), 20);
    entries.into_iter().for_each(|entry| fleet.nodes[entry].frozen = true);
    drive(&mut fleet, 6 * SECOND, |_| true);
    assert!(worst_lag(&mut fleet, first, |_| true) <= 3 * SECOND);
}

#[test]
fn the_nodes_behind_any_frozen_one_are_served_within_a_second() {
    for node in 0..30 {
        let mut fleet = Fleet::new(30, 1);
        fleet.nodes[node].frozen = true;
        drive(&mut fleet, SECOND, |_| true);
        assert!(worst_lag(&mut fleet, 0, |_| true) <= SECOND, "node {node}");
    }
}

#[test]
fn two_regions_that_are_cut_apart_push_through_a_third() {
    for nodes in [4, 20] {
        let mut fleet = Fleet::new(nodes, 4);
        // Only region 3 reaches region 1.
        fleet.cut = Box::new(|a, b| (a % 4 == 1) != (b % 4 == 1) && a % 4 != 3 && b % 4 != 3);
        drive(&mut fleet, 6 * SECOND, |_| true);
        let first = fleet.writes.len();
        drive(&mut fleet, 10 * SECOND, |_| true);
        assert!(worst_lag(&mut fleet, first, |_| true) <= WAN_DELAY + PROMPT, "{nodes} nodes");
    }
}

#[test]
fn a_node_that_cannot_hear_still_spreads_its_writes_and_blocks_nobody() {
    for deaf in 0..6 {
        let mut fleet = Fleet::new(6, 2);
        fleet.cut = Box::new(move |_, to| to == deaf);
        drive(&mut fleet, 8 * SECOND, |_| true);
        let first = fleet.writes.len();
        drive(&mut fleet, 2 * SECOND, |_| true);
        assert!(worst_lag(&mut fleet, first, |node| node != deaf) <= PROMPT, "node {deaf}");
    }
}

#[test]
fn push_resumes_after_a_long_partition() {
    let mut fleet = Fleet::new(40, 4);
    fleet.cut = Box::new(|a, b| a % 4 / 2 != b % 4 / 2);
    drive(&mut fleet, 40 * SECOND, |_| true);
    fleet.cut = Box::new(|_, _| false);
    drive(&mut fleet, SECOND, |_| true);
    let first = fleet.writes.len();
    drive(&mut fleet, 8 * SECOND, |_| true);
    assert!(worst_lag(&mut fleet, first, |_| true) <= PROMPT);
}

#[test]
fn relays_take_turns() {
    let mut fleet = Fleet::new(20, 4);
    let mut served = std::collections::BTreeSet::new();
    for _ in 0..12 {
        for node in &mut fleet.nodes {
            (node.copies_sent, node.wall_at_zero) = (0, node.wall_at_zero + 900 * SECOND);
        }
        fleet.run(3 * SECOND);
        drive(&mut fleet, 2 * SECOND, |_| true);
        served.extend(busiest(&fleet, 4));
    }
    assert!(served.len() >= 15, "{served:?}");
}

#[test]
fn a_region_whose_nodes_are_far_apart_stops_sending_twice() {
    let mut fleet = Fleet::new(6, 1);
    fleet.local_delay = 250 * MILLI;
    drive(&mut fleet, 15 * SECOND, |_| true);
    fleet.run(4 * SECOND);
    let first = fleet.writes.len();
    fleet.nodes.iter_mut().for_each(|node| node.copies = 0);
    drive(&mut fleet, 5 * SECOND, |_| true);
    assert!(worst_lag(&mut fleet, first, |_| true) <= 550 * MILLI);
    let copies: usize = fleet.nodes.iter().map(|node| node.copies).sum();
    // Three entries, less the origin if it is one, and the five nodes that the first serves.
    assert!(copies <= 8 * (fleet.writes.len() - first), "{copies} copies");
}
