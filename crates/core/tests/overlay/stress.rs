//! Push when nodes are short of time, the rate is high, or all three planes fail at once.

use std::cell::Cell;
use std::rc::Rc;

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::overlay::Relay;

use crate::fleet::{Fleet, WAN_DELAY, addr};
use crate::push::{PROMPT, drive, with_role, worst_lag};

/// Makes `count` writes in each millisecond of a second, and counts frames and copies afresh.
fn flood(fleet: &mut Fleet, count: usize) {
    fleet.nodes.iter_mut().for_each(|node| (node.frames_in, node.copies_sent) = (0, 0));
    for _ in 0..1000 {
        (0..count).for_each(|_| fleet.write(fleet.writes.len() % fleet.nodes.len()));
        fleet.run(MILLI);
    }
}

/// The frames a second that the median node gets, if commits take so long on these nodes.
fn frames_with(commit: Micros, is_slow: impl Fn(usize, usize) -> bool) -> usize {
    let mut fleet = Fleet::new(30, 2);
    let entry = with_role(&fleet, Relay::Main)[0];
    for (index, node) in fleet.nodes.iter_mut().enumerate() {
        node.overlay.set_commit_time(if is_slow(index, entry) { commit } else { MILLI });
    }
    (0..2).for_each(|_| flood(&mut fleet, 1));
    let region = fleet.nodes.iter().filter(|node| node.region == fleet.nodes[entry].region);
    let mut frames: Vec<_> = region.map(|node| node.frames_in).collect();
    frames.sort_unstable();
    frames[3]
}

#[test]
fn the_tick_grows_when_most_of_a_region_commits_slowly_and_not_for_its_entry_alone() {
    assert!((490..550).contains(&frames_with(MILLI, |_, _| true)));
    assert!((490..550).contains(&frames_with(SECOND, |node, entry| node == entry)));
    assert!((50..120).contains(&frames_with(SECOND, |node, entry| node != entry)));
}

#[test]
fn an_entry_shares_a_bursts_copying_with_its_region() {
    let mut fleet = Fleet::new(15, 1);
    (0..2).for_each(|_| flood(&mut fleet, 20));
    // By itself the entry would send 280,000 copies a second.
    let most = fleet.nodes.iter().map(|node| node.copies_sent).max().unwrap();
    assert!(most < 60_000, "{most} copies");
    assert!(worst_lag(&mut fleet, 0, |_| true) <= 12 * MILLI);
}

#[test]
fn nodes_that_answer_late_get_no_share_of_a_bursts_copying() {
    let mut fleet = Fleet::new(15, 1);
    let plain = (0..15).filter(|node| fleet.nodes[*node].overlay.relay().is_none());
    let [origin, slow @ ..]: [_; 5] = Vec::from_iter(plain.take(5)).try_into().unwrap();
    slow.iter().for_each(|node| fleet.nodes[*node].queue = 40 * MILLI);
    for _ in 0..2000 {
        (0..20).for_each(|_| fleet.write(origin));
        fleet.run(MILLI);
    }
    let worst = worst_lag(&mut fleet, 20_000, |_| true);
    assert!(worst <= 12 * MILLI, "{worst} µs");
}

#[test]
fn a_late_entry_does_not_send_again_what_a_spare_has_sent_meanwhile() {
    let mut fleet = Fleet::new(15, 1);
    let entry = with_role(&fleet, Relay::Main)[0];
    fleet.nodes.iter_mut().for_each(|node| node.overlay.set_commit_time(SECOND));
    flood(&mut fleet, 1);
    fleet.nodes[entry].queue = 22 * MILLI;
    fleet.nodes.iter_mut().for_each(|node| node.copies = 0);
    (0..2).for_each(|_| flood(&mut fleet, 1));
    let mut copies = Vec::from_iter(fleet.nodes.iter().map(|node| node.copies));
    copies.sort_unstable();
    assert!(copies[7] < 2200, "{copies:?}");
}

#[test]
fn a_write_whose_every_copy_is_lost_comes_a_round_trip_later() {
    let (mut fleet, is_cut) = (Fleet::new(20, 2), Rc::new(Cell::new(false)));
    let cut = is_cut.clone();
    fleet.cut = Box::new(move |from, to| cut.get() && from % 2 != to % 2);
    for is_lost in [false, true, false] {
        is_cut.set(is_lost);
        drive(&mut fleet, if is_lost { 30 * MILLI } else { SECOND }, |node| node % 2 == 0);
    }
    assert!(worst_lag(&mut fleet, 0, |_| true) <= 30 * MILLI + 2 * WAN_DELAY + PROMPT);
}

#[test]
fn a_frozen_exit_on_the_only_plane_with_a_live_entry_is_replaced_over_open_links() {
    let homes = || (0..20).step_by(2);
    // A frequent origin would be its own exit.
    let trickle = |fleet: &mut Fleet| {
        for node in homes().cycle().take(30) {
            if !fleet.nodes[node].frozen {
                fleet.write(node);
            }
            fleet.run(50 * MILLI);
        }
    };
    let mut cases = 0;
    for exit in homes() {
        let mut fleet = Fleet::new(20, 2);
        trickle(&mut fleet);
        fleet.run(SECOND);
        let open: Vec<_> = fleet.nodes.iter().map(|node| node.open.clone()).collect();
        fleet.cut =
            Box::new(move |from, to| !open[from].contains(&to) && !open[to].contains(&from));
        let entries = [Relay::Main, Relay::Spare].map(|role| with_role(&fleet, role)).concat();
        let abroad: Vec<_> = entries.into_iter().filter(|node| node % 2 == 1).collect();
        let Some(&live) = abroad.iter().find(|it| fleet.nodes[exit].open.contains(it)) else {
            continue;
        };
        abroad.into_iter().for_each(|entry| fleet.nodes[entry].frozen = entry != live);
        fleet.nodes[exit].frozen = true;
        let first = fleet.writes.len();
        trickle(&mut fleet);
        assert!(worst_lag(&mut fleet, first, |_| true) <= 400 * MILLI, "exit {exit}");
        cases += 1;
    }
    assert!(cases >= 3);
}

#[test]
fn an_exit_spaces_the_fragments_of_a_bulk_edit() {
    let mut fleet = Fleet::with_regions([0; 3].into_iter().chain(1..60));
    fleet.write_bytes(0, 100_000);
    let (mut sent, mut most) = (0, 0);
    for _ in 0..80 {
        fleet.run(MILLI);
        let before = std::mem::replace(&mut sent, fleet.nodes[1].copies_sent);
        most = most.max(sent - before);
    }
    assert!(sent >= 7 * 59 && most < 2 * 59, "{sent} copies, {most} at once");
}

#[test]
fn an_entry_steps_down_when_its_uplink_stays_full_and_not_for_a_moments_queue() {
    for (span, steps_down) in [(300 * MILLI, false), (3 * SECOND, true)] {
        let mut fleet = Fleet::new(20, 2);
        let entry = with_role(&fleet, Relay::Main)[0];
        drive(&mut fleet, SECOND, |_| true);
        fleet.nodes[entry].queue = 80 * MILLI;
        drive(&mut fleet, span, |_| true);
        fleet.nodes[entry].queue = 0;
        drive(&mut fleet, 3 * SECOND, |_| true);
        let mains = with_role(&fleet, Relay::Main);
        assert_eq!((mains.len(), !mains.contains(&entry)), (2, steps_down));
    }
}

#[test]
fn a_frequent_origin_that_has_stepped_down_leaves_its_copying_to_the_exits() {
    let mut fleet = Fleet::with_regions([0; 10].into_iter().chain(1..20));
    let origin = with_role(&fleet, Relay::Main)[0];
    drive(&mut fleet, SECOND, |node| node == origin);
    fleet.nodes[origin].queue = 80 * MILLI;
    drive(&mut fleet, 6 * SECOND, |node| node == origin);
    fleet.nodes[origin].copies_sent = 0;
    drive(&mut fleet, SECOND, |node| node == origin);
    // Each of 200 writes goes to three entries and three exits.
    assert!(fleet.nodes[origin].copies_sent <= 6 * 201, "{}", fleet.nodes[origin].copies_sent);
}

/// The copies of a write that enter the second region, once its nodes have answered late for a second.
fn copies_after_late_answers(is_path_clear: bool) -> usize {
    let mut fleet = Fleet::new(6, 2);
    flood(&mut fleet, 1);
    for (from, to) in (0..6).step_by(2).flat_map(|from| [1, 3, 5].map(|to| (from, to))) {
        fleet.nodes[from].overlay.set_clear(fleet.now, addr(to), is_path_clear);
        fleet.nodes[to].queue = 45 * MILLI;
    }
    flood(&mut fleet, 1);
    fleet.nodes.iter_mut().for_each(|node| node.queue = 0);
    fleet.run(500 * MILLI);
    copies_abroad(&mut fleet, |fleet| fleet.write(0))
}

fn copies_abroad(fleet: &mut Fleet, write: impl FnOnce(&mut Fleet)) -> usize {
    fleet.copies_abroad = 0;
    write(fleet);
    fleet.run(500 * MILLI);
    fleet.copies_abroad
}

#[test]
fn late_answers_stop_spare_copies_unless_the_transport_finds_the_path_clear() {
    assert_eq!([false, true].map(|it| copies_after_late_answers(it) == 3), [false, true]);
}

#[test]
fn a_burst_of_short_transactions_keeps_its_spare_copies_and_a_load_of_long_ones_does_not() {
    let copies = [1000, 10_000].map(|bytes| {
        copies_abroad(&mut Fleet::new(6, 2), |fleet| {
            for _ in 0..30 {
                (0..30_000 / bytes).for_each(|_| fleet.write_bytes(0, bytes));
                fleet.run(30 * MILLI);
            }
        })
    });
    assert!(copies[0] == 3 * 900 && copies[1] < 2 * 90, "{copies:?}");
}
