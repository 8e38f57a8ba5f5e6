use super::*;

const HOUR: i64 = 3600 * SECOND as i64;
const YEAR: i64 = 365 * 24 * HOUR;
const EPOCH: Micros = 1_800_000_000 * SECOND;

/// Nodes that write once a second, and share one steady clock.
struct Fleet {
    now: Micros,
    nodes: Vec<Node>,
}

#[derive(Default)]
struct Node {
    clocks: Clocks,
    skew: i64,
    newest: Micros,
    is_cut_off: bool,
}

impl Fleet {
    fn new(size: usize) -> Self {
        let nodes = (0..size).map(|_| Node { newest: EPOCH, ..Node::default() }).collect();
        let mut fleet = Self { now: SECOND, nodes };
        fleet.run(5);
        fleet
    }

    fn wall(&self, at: usize) -> Micros {
        (EPOCH + self.now).saturating_add_signed(self.nodes[at].skew)
    }

    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += SECOND;
            let (now, all) = (self.now, 0..self.nodes.len());
            for at in all.clone() {
                let (wall, node) = (self.wall(at), &mut self.nodes[at]);
                node.clocks.read_own(now, wall);
            }
            for (to, from) in all.clone().flat_map(|to| all.clone().map(move |from| (to, from))) {
                if to != from && !self.nodes[to].is_cut_off && !self.nodes[from].is_cut_off {
                    let Node { clocks, newest, .. } = &self.nodes[from];
                    let (reading, newest) = (clocks.reading(now, self.wall(from)), *newest);
                    let node = &mut self.nodes[to];
                    node.clocks.read_peer(now, ([10, 0, 0, from as u8], 1).into(), reading, 0);
                    node.newest = node.newest.max(newest);
                }
            }
            for node in &mut self.nodes {
                node.clocks.follow(now, (node.newest, 0), true);
                node.newest = node.clocks.timeline().stamp_time(now).max(node.newest + 1);
            }
        }
    }

    fn reboot_cut_off(&mut self, at: usize, skew: i64) {
        let node = &mut self.nodes[at];
        *node = Node { skew, newest: node.newest, is_cut_off: true, ..Node::default() };
    }

    /// How many seconds each node's stamps are ahead of the true time.
    fn leads(&self) -> Vec<i64> {
        let lead = |node: &Node| node.newest as i64 - (EPOCH + self.now) as i64;
        self.nodes.iter().map(|node| lead(node) / SECOND as i64).collect()
    }

    fn warnings(&self, at: usize) -> Vec<ClockWarning> {
        self.nodes[at].clocks.warnings(self.now)
    }
}

#[test]
fn one_clock_that_jumps_stays_out_of_stamps_and_draws_warnings() {
    for (size, skew) in [2, 3, 4].into_iter().flat_map(|n| [HOUR, -HOUR, YEAR].map(|it| (n, it))) {
        let mut fleet = Fleet::new(size);
        fleet.nodes[0].skew = skew;
        for _ in 0..200 {
            fleet.run(1);
            assert_eq!(fleet.leads(), vec![0; size], "{size} nodes, {skew}");
        }
        assert_eq!(fleet.warnings(0), [ClockWarning::Overruled(skew)]);
        assert_eq!(fleet.warnings(1), [ClockWarning::Peer(([10, 0, 0, 0], 1).into(), skew)]);
    }
}

#[test]
fn a_cut_off_node_follows_no_jump_past_the_limit() {
    for (reboots, skew) in [(true, YEAR), (false, YEAR), (true, -YEAR), (false, -YEAR)] {
        let mut fleet = Fleet::new(3);
        if reboots {
            fleet.reboot_cut_off(0, skew);
        }
        (fleet.nodes[0].is_cut_off, fleet.nodes[0].skew) = (true, skew);
        fleet.run(300);
        assert!(fleet.leads().iter().all(|lead| lead.abs() <= 1), "{:?}", fleet.leads());
        assert!(matches!(fleet.warnings(0)[..], [ClockWarning::Unconfirmed(_)]));
    }
}

#[test]
fn a_cut_off_node_stays_sure_of_the_time_whichever_way_its_clock_leaps_and_after_a_sleep() {
    for (skew, slept) in [(HOUR, 0), (-HOUR, 0), (-HOUR / 360, 0), (-YEAR, 0), (HOUR, HOUR)] {
        let mut fleet = Fleet::new(3);
        (fleet.nodes[0].is_cut_off, fleet.nodes[0].skew) = (true, skew);
        fleet.nodes[0].clocks.note_sleep(slept.unsigned_abs());
        for _ in 0..200 {
            fleet.run(1);
            let sure = fleet.nodes[0].clocks.timeline().sure_time(fleet.now);
            let truth = (EPOCH + fleet.now).saturating_add_signed(slept);
            assert_eq!(sure, Some(truth), "{skew}, {slept}");
        }
    }
}

/// See `journal/bugs/slow_clock_refuses_fresh_keys.md`.
#[test]
#[should_panic(expected = "it goes by the two slow clocks")]
fn known_issue_that_after_a_leap_the_first_two_peers_decide_the_time() {
    let mut fleet = Fleet::new(7);
    fleet.nodes[1..3].iter_mut().for_each(|node| node.skew = -HOUR);
    fleet.run(5);
    fleet.nodes[3..].iter_mut().for_each(|node| node.is_cut_off = true);
    fleet.nodes[0].skew = -YEAR;
    fleet.run(1);
    let sure = fleet.nodes[0].clocks.timeline().sure_time(fleet.now);
    assert_eq!(sure, Some(EPOCH + fleet.now), "it goes by the two slow clocks");
}

#[test]
fn a_cut_off_node_goes_with_a_step_of_all_clocks() {
    let mut fleet = Fleet::new(4);
    fleet.nodes[0].is_cut_off = true;
    fleet.run(3);
    fleet.nodes.iter_mut().for_each(|node| node.skew = HOUR);
    fleet.run(1);
    assert_eq!(fleet.leads(), [3600; 4]);
}

#[test]
fn stamps_that_were_taken_ahead_keep_in_step_and_come_back_to_the_time_of_day() {
    let mut fleet = Fleet::new(4);
    fleet.reboot_cut_off(0, HOUR);
    fleet.run(5);
    (fleet.nodes[0].skew, fleet.nodes[0].is_cut_off) = (0, false);
    fleet.run(3);
    assert!(matches!(fleet.warnings(1)[..], [ClockWarning::StampsAhead(_)]));

    // A node that hears nothing still stamps a later edit later.
    fleet.nodes[1].is_cut_off = true;
    let earlier = fleet.nodes[2].newest;
    fleet.run(8);
    assert!(fleet.nodes[1].newest > earlier);
    assert_eq!(fleet.nodes[1].clocks.timeline().age(earlier, fleet.now), Some(8 * SECOND));

    fleet.run(2 * 3600);
    assert_eq!((fleet.leads(), fleet.warnings(1)), (vec![0; 4], vec![]));
}

#[test]
fn a_slow_clock_that_is_put_right_takes_no_stamps_ahead() {
    let mut fleet = Fleet::new(3);
    fleet.reboot_cut_off(0, -2 * HOUR);
    fleet.run(20);
    fleet.nodes[0].is_cut_off = false;
    fleet.run(5);
    assert_eq!(fleet.leads(), [0; 3]);
}

#[test]
fn clocks_that_are_stepped_one_by_one_take_stamps_no_further_than_the_step() {
    for step in [HOUR, -HOUR] {
        let mut fleet = Fleet::new(6);
        for at in 0..6 {
            fleet.nodes[at].skew = step;
            fleet.run(30);
            assert!(fleet.leads().iter().all(|lead| *lead <= step.max(0) / SECOND as i64 + 1));
        }
        assert!(fleet.leads().windows(2).all(|pair| pair[0] == pair[1]), "{:?}", fleet.leads());
    }
}

/// How far off a node's time is, once two right clocks have each answered with these delays there and back.
fn error_after(skew: i64, delays: &[(Micros, Micros)]) -> i64 {
    let (mut clocks, mut now) = (Clocks::default(), SECOND);
    clocks.read_own(now, (EPOCH + now).saturating_add_signed(skew));
    for (there, back) in delays {
        let reading = Reading { wall: EPOCH + now + there * MILLI, ahead: None };
        now += (there + back) * MILLI;
        for peer in [1, 2] {
            clocks.read_peer(now, ([10, 0, 0, peer], 1).into(), reading, (there + back) * MILLI);
        }
    }
    (clocks.wall(now) as i64 - (EPOCH + now) as i64) / MILLI as i64
}

#[test]
fn a_round_trip_that_is_slow_one_way_moves_no_time_of_day() {
    for lopsided in [(50, 1250), (1250, 50), (1, 1900), (1900, 1)] {
        assert_eq!(error_after(0, &[lopsided]), 0);
        for skew in [0, HOUR, -HOUR] {
            assert_eq!(error_after(skew, &[(50, 50), lopsided, (1250, 1250)]), 0);
        }
    }
}

#[test]
fn a_wrong_clock_is_overruled_over_slow_links_and_more_exactly_once_they_are_quick() {
    assert_eq!(error_after(HOUR, &[(900, 900)]), 0);
    assert_eq!(error_after(HOUR, &[(1, 1900), (200, 200)]), 0);
    assert_eq!(error_after(510 * MILLI as i64, &[(240, 240)]), 0);
}

#[test]
fn two_nodes_whose_clocks_drifted_apart_while_switched_off_believe_them() {
    for (drift, doubt) in [(3, Doubt::None), (-3, Doubt::None), (120, Doubt::Lost)] {
        let mut fleet = Fleet::new(2);
        fleet.reboot_cut_off(0, 62 * HOUR);
        fleet.reboot_cut_off(1, 62 * HOUR + drift * SECOND as i64);
        let doubts = |fleet: &Fleet| [0, 1].map(|at| fleet.nodes[at].clocks.timeline().doubt);
        fleet.run(5);
        assert_eq!(doubts(&fleet), [Doubt::Lost; 2]);
        for is_cut_off in [false, true] {
            fleet.nodes.iter_mut().for_each(|node| node.is_cut_off = is_cut_off);
            fleet.run(200);
            assert_eq!(doubts(&fleet), [doubt; 2], "{drift} s apart");
            let is_right = fleet.leads().iter().all(|lead| lead.abs_diff(62 * 3600) <= 3);
            assert_eq!(is_right, doubt == Doubt::None);
        }
    }
}

#[test]
fn a_node_that_wakes_cut_off_believes_as_much_of_the_leap_as_it_slept() {
    for (slept, leap, doubt) in [(8, 8, Doubt::None), (72, 72, Doubt::None), (8, 9, Doubt::Leapt)] {
        let mut fleet = Fleet::new(3);
        let node = &mut fleet.nodes[0];
        (node.is_cut_off, node.skew) = (true, leap * HOUR);
        node.clocks.note_sleep((slept * HOUR) as Micros);
        fleet.run(5);
        assert_eq!(fleet.nodes[0].clocks.timeline().doubt, doubt, "{slept} hours");
        assert_eq!(fleet.leads()[0], leap * 3600);
    }
}

#[test]
fn nodes_on_one_machine_have_one_say_in_what_has_passed() {
    let passed = |peers: &[(u32, Micros, Micros)]| {
        let mut clocks = Clocks { machine: 1, ..Clocks::default() };
        for (at, &(machine, wall, now)) in peers.iter().enumerate() {
            let peer = ([10, 0, 0, at as u8], 1).into();
            clocks.read_peer(now, peer, Reading { wall, ahead: None }, 0);
            clocks.note_machine(peer, machine);
        }
        clocks.passed(2 * LATELY, 2 * EPOCH)
    };
    let (twin, right) = ((1, 2 * EPOCH, 2 * LATELY), (2, EPOCH, 2 * LATELY));
    assert_eq!(passed(&[twin, right]), Some(EPOCH));
    assert_eq!(passed(&[(2, EPOCH, 0), twin]), None, "the other machine is out of reach");
    assert_eq!(passed(&[twin]), Some(2 * EPOCH), "the fleet has one machine");
}
