//! Transfers between regions, over links that are many, slow or broken.

use super::*;

const SECONDS_ON_ONE_LINK: u64 = CHUNKS * CHUNK as u64 / 30_000_000;

/// Six running nodes in one region, of which only the first gives images, and six empty ones in another.
fn two_regions(seed: u64) -> Net {
    let mut net = Net::new(&[0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1], 6, 0, seed);
    net.nodes[1..6].iter_mut().for_each(|node| node.held = FleetState::default());
    // The fleet's fleet state names no other member, so the donor takes its neighbours from here.
    net.nodes[0].transfer.me = MemberId(99);
    net.nodes[0].transfer.neighbours = (1..6).map(address).collect();
    net
}

fn far_copies(net: &Net) -> f64 {
    net.copies(|from, to| net.is_far(from, to))
}

#[test]
fn one_copy_crosses_to_a_region_on_many_links_and_within_every_budget() {
    let mut net = two_regions(1);
    let took = net.finish();
    assert!(took < (SECONDS_ON_ONE_LINK - 2) * SECOND, "it took {took}");
    assert_eq!((net.made, far_copies(&net)), (1, 1.0));
    for node in 0..12 {
        let crossed = net.copies(|from, to| net.is_far(from, to) && (from == node || to == node));
        assert!((0.1..0.35).contains(&crossed), "node {node} carried {crossed}");
    }
    net.check_budgets();
}

#[test]
fn a_helper_keeps_to_its_own_smaller_budget() {
    let mut net = two_regions(1);
    net.nodes[1].transfer.pacer = Pacer::new(Budget { total: 0, far: 1_000_000 });
    let took = net.finish();
    let sent = net.copies(|from, _| from == 1) * (CHUNKS * CHUNK as u64) as f64;
    assert!(sent > 0.0 && sent < took as f64, "{sent} bytes in {took}");
}

#[test]
fn a_path_that_dies_or_crawls_is_left_and_nothing_starts_again() {
    let whole = two_regions(1).finish();
    for (node, dies, at) in
        [(2, true, 0), (2, true, 5), (2, false, 0), (2, false, 5), (0, false, 5)]
    {
        let mut net = two_regions(1);
        net.run_until(at * SECOND);
        net.nodes[node].dead = dies;
        net.narrow.insert(node, (125_000, 0));
        let took = net.finish();
        assert!(took < whole + 2 * SECOND, "node {node} at {at}: {took}, against {whole}");
        assert!(net.made == 1 && far_copies(&net) < 1.1, "node {node} at {at}");
    }
}

#[test]
fn the_direct_path_is_enough_once_every_helper_has_died() {
    let mut net = two_regions(1);
    net.run_until(5 * SECOND);
    net.nodes[1..6].iter_mut().for_each(|node| node.dead = true);
    net.finish();
    assert!(net.made == 1 && far_copies(&net) < 1.1);
}

#[test]
fn losses_on_detours_cost_only_what_was_lost() {
    for seed in 0..4 {
        let mut net = two_regions(seed);
        net.run_until(4 * SECOND);
        (net.loss, net.mangling) = (0.005, 0.005);
        net.finish();
        assert!(net.made == 1 && far_copies(&net) < 1.1, "seed {seed}: {}", far_copies(&net));
    }
}

#[test]
fn a_slow_link_carries_each_chunk_once() {
    for bytes_a_second in [125_000, 30_000, 6_000] {
        let mut net = Net::new(&[0, 1, 2, 2], 2, 0, 1);
        net.narrow.extend([0, 1].map(|donor| (donor, (bytes_a_second, 0))));
        let seconds = CHUNKS * CHUNK as u64 / bytes_a_second;
        net.run_until((seconds + 20) * SECOND);
        assert!(net.nodes[2..].iter().all(|node| node.installed_at.is_some()), "{bytes_a_second}");
        assert_eq!((net.made, far_copies(&net)), (1, 1.0), "{bytes_a_second}");
    }
}

#[test]
fn a_long_transfer_outlasts_ten_seconds_of_silence() {
    let mut net = Net::new(&[0, 1, 2], 2, 0, 1);
    net.narrow.extend([0, 1].map(|donor| (donor, (2_000_000, 0))));
    net.run_until(100 * SECOND);
    net.loss = 1.0;
    net.run_until(110 * SECOND);
    net.loss = 0.0;
    net.finish();
    assert!(net.made == 1 && far_copies(&net) < 1.02);
}

#[test]
fn neighbours_that_start_after_the_transfer_has_begun_carry_their_share() {
    let mut net = two_regions(1);
    net.agenda.clear();
    net.strangers = true;
    net.plan(0, 6, Happening::Start);
    net.run_until(2 * SECOND);
    net.strangers = false;
    (7..12).for_each(|node| net.plan(0, node, Happening::Start));
    net.finish();
    assert_eq!((net.made, far_copies(&net)), (1, 1.0));
    assert!((7..12).all(|node| net.copies(|from, to| from < 6 && to == node) > 0.1));
}

#[test]
fn a_donor_that_packs_slowly_is_left_once_and_its_chain_follows() {
    for regions in [[0; 8], [0, 0, 0, 1, 1, 1, 1, 1]] {
        let run = |slow_packers: &[usize]| {
            let mut net = Net::new(&regions, 3, 0, 1);
            net.slow_packers = slow_packers.to_vec();
            (net.finish(), net)
        };
        let (usual, sound) = run(&[]);
        let donor = sound.sent[0].0;
        let (took, net) = run(&[donor]);
        assert!(took < usual + 4 * SECOND, "{took} µs, where {usual} is usual");
        assert!(net.made == 2 && net.copies(|from, _| from == donor) < 0.1);
        let (took, net) = run(&[0, 1, 2]);
        assert!(net.made == 2 && took < CHUNKS * 10 * PACK + 6 * SECOND, "{took} µs");
    }
}

#[test]
fn a_join_gains_at_the_speed_of_its_link_though_an_offer_or_a_chunk_outlasts_every_timer() {
    for (rate, offer_bytes, time) in [(125_000, 400_000, 300), (2_000, 0, 9000)] {
        let mut net = Net::new(&[0, 1], 1, 0, 1);
        net.narrow.insert(0, (rate, 0));
        net.offer_bytes = offer_bytes;
        net.run_until(time * SECOND);
        let (stored, limit) = (net.nodes[1].stored, time * rate / CHUNK as u64);
        assert!(net.made == 1 && stored > limit * 9 / 10, "{stored} chunks of {limit}");
    }
}
