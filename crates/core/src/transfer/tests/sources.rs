//! Sources that are slow or out of reach for a while, beside others that are sound.

use super::*;

/// Bytes a second, at which an image takes 20 minutes.
const THIN: u64 = 250_000;
const IMAGE: u64 = CHUNKS * CHUNK as u64;

/// Three donors and an empty node, each in its own region.
fn three_donors() -> Net {
    Net::new(&[0, 1, 2, 3], 3, 0, 1)
}

impl Net {
    fn has_by(&mut self, node: usize, seconds: u64) -> bool {
        self.run_until(seconds * SECOND);
        self.nodes[node].installed_at.is_some()
    }

    /// Makes these nodes started members, for every node that holds the fleet's data.
    fn with_members(mut self, members: &[usize]) -> Self {
        for &node in members {
            let member = MemberId(node as u64 + 2);
            self.nodes[node].transfer.me = member;
            self.admit(node);
            let region = self.nodes[node].region.to_string();
            for Node { held, .. } in self.nodes.iter_mut().filter(|it| !it.held.is_empty()) {
                let known = held.member(member).unwrap().member_info.clone();
                let member_info = MemberInfo { region: region.clone(), ..known };
                let start = crate::control::Control::Start { member, member_info };
                held.apply(&Author::new(OriginId(member.0)).control(held, 9, start).unwrap());
            }
        }
        self
    }

    fn write_on(&mut self, nodes: &[usize], origin: u64) {
        for &node in nodes {
            let id = TxnId { origin: OriginId(origin), version: 1 };
            let id = TxnId { version: self.nodes[node].held.version(id.origin) + 1, ..id };
            self.nodes[node].held.apply(&crate::txn::Txn::of_rows(
                id,
                99 + id.version,
                vec![],
                vec![1].into(),
            ));
        }
    }

    /// Joiners, which start at these seconds.
    pub(super) fn with_joiners(mut self, starts: &[u64]) -> Self {
        self.are_joining = true;
        self.agenda.clear();
        for (node, start) in (self.donors..).zip(starts) {
            self.plan(start * SECOND, node, Happening::Start);
        }
        self
    }
}

#[test]
fn a_node_leaves_a_donor_whose_link_is_thin_or_becomes_so() {
    let mut sound = three_donors();
    assert!(sound.finish() < 15 * SECOND);
    let donor = sound.source_of(3);
    for (narrowed_at, rate) in [(0, THIN), (3, THIN), (9, THIN), (0, THIN / 20), (0, 10 * THIN)] {
        let mut net = three_donors();
        net.run_until(narrowed_at * SECOND);
        net.narrow.insert(donor, (rate, 0));
        assert!(net.has_by(3, narrowed_at + 30), "{rate} B/s from {narrowed_at} s");
        assert_eq!(net.made, 2);
    }
}

#[test]
fn a_node_finds_the_one_sound_donor_and_its_chain_follows() {
    for sound in 0..3 {
        let mut net = Net::new(&[0, 1, 2, 3, 3, 3, 3, 3], 3, 0, 1);
        net.narrow.extend((0..3).filter(|it| *it != sound).map(|donor| (donor, (THIN, 0))));
        assert!(net.finish() < 30 * SECOND, "donor {sound}");
        assert!(net.made <= 2 && net.copies(|from, _| from < 3) < 1.1, "donor {sound}");
    }
}

#[test]
fn a_node_stays_and_samples_little_if_its_own_link_is_thin_or_all_donors_are() {
    let cases = [(true, 1), (true, 8), (false, 8)];
    for ((is_own, chain), rate) in cases.into_iter().flat_map(|it| [(it, THIN), (it, 8 * THIN)]) {
        let mut net = Net::new(&[vec![0, 1, 2], vec![3; chain]].concat(), 3, 0, 1);
        match is_own {
            true => net.inlets.extend((3..3 + chain).map(|node| (node, (rate, 0)))),
            false => net.narrow.extend((0..3).map(|donor| (donor, (rate, 0)))),
        }
        let limit = IMAGE / rate;
        net.run_until(2 * limit * SECOND);
        let took = net.finish() / SECOND;
        // Where every link of a chain is thin, the time that each gives to samples adds up.
        let allowed = limit + if is_own && chain > 1 { 45 } else { 15 };
        assert!(took < allowed, "{took} s, where {limit} is the limit");
        assert!(
            net.made == 1 && net.copies(|from, to| from < 3 && to >= 3) < 1.01,
            "{is_own} {rate}"
        );
        assert!(net.sampled < rate * 10 * chain as u64, "{} s of samples", net.sampled / rate);
    }
}

#[test]
fn a_node_stays_with_a_slow_donor_when_a_new_start_would_take_longer() {
    let mut net = three_donors();
    net.run_until(11 * SECOND);
    net.narrow.insert(net.source_of(3), (8 * THIN, 0));
    net.finish();
    assert_eq!(net.made, 1);
}

#[test]
fn a_node_keeps_what_it_has_fetched_through_outages() {
    for outage in [2, 6, 13, 40].map(|seconds| seconds * SECOND + 500 * MILLI) {
        let mut net = three_donors();
        net.inlets.insert(3, (12_000_000, 0));
        let mut time = 0;
        for (loss, lasts) in [(0.0, 10 * SECOND), (1.0, outage)].repeat(4) {
            (net.loss, time) = (loss, time + lasts);
            net.run_until(time);
        }
        assert!(net.nodes[3].installed_at.is_some(), "outages of {outage} µs");
        assert!(net.made == 1 && net.copies(|_, to| to == 3) < 1.2, "outages of {outage} µs");
    }
}

#[test]
fn a_node_leaves_a_donor_that_has_died_in_an_outage() {
    let mut net = three_donors();
    net.run_until(5 * SECOND);
    let donor = net.source_of(3);
    (net.loss, net.nodes[donor].dead) = (1.0, true);
    net.run_until(25 * SECOND);
    net.loss = 0.0;
    assert!(net.has_by(3, 50));
}

#[test]
fn a_node_gives_up_its_only_donor_once_that_is_silent_and_another_member_is_not() {
    let mut net = Net::new(&[0, 1, 2], 1, 0, 1).with_joiners(&[0]);
    net.admit(2);
    let held = &mut net.nodes[0].held;
    let (member, member_info) =
        (MemberId(4), held.member(MemberId(4)).unwrap().member_info.clone());
    let start = crate::control::Control::Start { member, member_info };
    held.apply(&Author::new(OriginId(2)).control(held, 9, start).unwrap());
    net.run_until(5 * SECOND);
    net.nodes[0].dead = true;
    net.run_until(12 * SECOND);
    assert!(!matches!(net.nodes[1].transfer.progress(net.now), Some(Progress::Fetching { .. })));
}

/// The last of four nodes is behind the others, and has heard only from the first, which is far.
fn one_known_donor(regions: [usize; 4]) -> Net {
    let mut net = Net::new(&regions, 3, 0, 1).with_members(&[1, 2]);
    net.nodes[3].held = net.nodes[0].held.clone();
    net.write_on(&[0, 1, 2], 1);
    net.known_donors = 1;
    net
}

#[test]
fn a_node_gives_up_a_silent_region_only_if_a_neighbour_could_give_an_image() {
    for state in [State::Ready, State::CatchingUp] {
        let mut net = one_known_donor([0, 0, 1, 1]);
        net.nodes[2].transfer.set_state(state);
        net.run_until(5 * SECOND);
        (net.nodes[0].dead, net.nodes[1].dead) = (true, true);
        net.run_until(12 * SECOND);
        let progress = net.nodes[3].transfer.progress(net.now);
        assert_eq!(matches!(progress, Some(Progress::Fetching { .. })), state != State::Ready);
    }
}

#[test]
fn a_node_that_knew_of_one_donor_leaves_it_for_a_quicker_member() {
    let mut net = one_known_donor([0, 1, 2, 3]);
    net.narrow.insert(0, (THIN, 0));
    assert!(net.has_by(3, 30));
}

#[test]
fn a_node_keeps_its_download_if_the_quicker_members_lack_part_of_it() {
    let mut net = one_known_donor([0, 1, 1, 1]);
    net.write_on(&[0], 1);
    net.narrow.insert(0, (8 * THIN, 0));
    net.finish();
    assert_eq!(net.copies(|from, _| from != 0), 0.0);
    assert!(net.copies(|_, to| to == 3) < 1.05);
}

#[test]
fn an_image_is_kept_through_its_clients_outage_though_another_joiner_comes() {
    let mut net = Net::new(&[0, 1, 0], 1, 0, 1).with_joiners(&[0, 12]);
    net.run_until(6 * SECOND);
    net.cut_off = Some(1);
    assert!(net.has_by(2, 25));
    net.cut_off = None;
    net.finish();
    assert!(net.made == 2 && net.copies(|_, to| to == 1) < 1.1);
}

#[test]
fn slow_joiners_keep_no_other_from_a_lone_donor() {
    for slow in 1..=4 {
        let starts = Vec::from_iter((0..=slow as u64).map(|it| it * 8));
        let regions = Vec::from_iter((0..=slow).chain([0]));
        let mut net = Net::new(&regions, 1, 0, 1).with_joiners(&starts);
        net.inlets.extend((1..=slow).map(|node| (node, (THIN, 0))));
        assert!(net.has_by(slow + 1, starts[slow] + 10), "beside {slow}");
        assert!((1..=slow).all(|node| net.has_by(node, IMAGE / THIN + 60)));
        assert_eq!(net.made, slow + 1);
        net.run_until(net.now + 60 * SECOND);
        assert!(net.agenda.is_empty(), "an image was never dropped");
    }
}

#[test]
fn known_issue_five_slow_joiners_with_an_image_each_keep_a_sixth_from_a_lone_donor() {
    let starts = [0, 8, 16, 24, 32, 40];
    let mut net = Net::new(&[0, 1, 2, 3, 4, 5, 0], 1, 0, 1).with_joiners(&starts);
    net.inlets.extend((1..=5).map(|node| (node, (THIN, 0))));
    net.run_until(120 * SECOND);
    assert_eq!((net.made, net.nodes[6].stored), (5, 0));
}

#[test]
fn known_issue_slow_joiners_that_share_an_image_keep_a_quick_one_from_a_lone_donor() {
    let mut net = Net::new(&[0, 1, 2, 3, 4, 0], 1, 0, 1).with_joiners(&[0, 0, 0, 0, 20]);
    net.inlets.extend((1..=4).map(|node| (node, (THIN, 0))));
    net.run_until(120 * SECOND);
    assert_eq!((net.made, net.nodes[5].stored), (1, 0));
}

#[test]
fn a_neighbour_with_a_thin_link_holds_back_no_other() {
    for (donors, slow) in [(3, [0].as_slice()), (1, &[0]), (3, &[2]), (3, &[0, 2]), (3, &[0, 1])] {
        let regions = [vec![0; donors], vec![1; 5]].concat();
        let mut net = Net::new(&regions, donors, 0, 1);
        net.run_until(3 * SECOND);
        let mut chain = Vec::from_iter(donors..regions.len());
        chain.sort_by_key(|node| net.sent.iter().position(|(_, to, _)| to == node));
        net.inlets.extend(slow.iter().map(|at| (chain[*at], (THIN, 0))));
        for at in (0..5).filter(|at| !slow.contains(at)) {
            let limit = if slow.len() == 1 { 30 } else { 45 };
            assert!(net.has_by(chain[at], limit), "{at} beside {slow:?} and {donors} donors");
        }
        assert!(net.made == 1 || slow != [0], "the rest go on with the same image");
    }
}

#[test]
fn a_download_ends_once_pulls_have_brought_all_of_it() {
    let mut net = Net::new(&[0, 1], 1, 0, 1);
    net.inlets.insert(1, (THIN, 0));
    net.run_until(5 * SECOND);
    net.nodes[1].held = net.nodes[0].held.clone();
    while net.nodes[1].transfer.progress(net.now).is_some() {
        net.run_until(net.agenda.first_key_value().unwrap().0.0);
        assert!(net.now < 7 * SECOND);
    }
}
