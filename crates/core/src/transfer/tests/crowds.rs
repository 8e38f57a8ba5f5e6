//! Many joiners, and donors whose own link is the thin one.

use super::*;

#[test]
fn a_crowd_adds_no_load_to_donors_that_share_a_full_link() {
    for seed in 0..3 {
        // Three donors and five joiners share a machine, and thirty other regions have two joiners each.
        let regions = Vec::from_iter([0; 8].into_iter().chain((0..60).map(|it| 1 + it / 2)));
        let mut net = Net::new(&regions, 3, 0, seed);
        (net.are_joining, net.joiners_give, net.machine) = (true, true, (8, 2_000_000, 0));
        net.agenda.clear();
        // Half of the regions ask late, as those do whose chain has stalled.
        for node in 3..regions.len() {
            net.admit(node);
            let delay = net.rng.u64(..if node < 38 { SECOND } else { 200 * SECOND });
            net.plan(delay, node, Happening::Start);
        }
        let mut clients_at = |second| {
            net.run_until(second * SECOND);
            let sources = net.nodes[..8].iter().flat_map(|node| node.transfer.sources());
            sources.map(Source::clients).sum::<usize>()
        };
        let clients = [30, 100, 200, 300, 400].map(&mut clients_at);
        assert!(clients.iter().all(|it| *it <= clients[0]), "seed {seed}: {clients:?}");
        assert_eq!(net.made, 3, "seed {seed}");
        assert!(net.sampled < 8 << 20, "seed {seed}: {} bytes of samples", net.sampled);
    }
}

#[test]
fn a_starved_part_of_a_crowd_turns_to_those_that_have_joined_meanwhile() {
    for (seed, each) in [(0, 1), (1, 3), (2, 15)] {
        // Two of three donors crawl, and thirty regions of joiners know of no others.
        let regions = Vec::from_iter((0..3).chain((0..30 * each).map(|it| 3 + it / each)));
        let mut net = Net::new(&regions, 3, SECOND, seed);
        (net.are_joining, net.joiners_give) = (true, true);
        (3..regions.len()).for_each(|node| net.admit(node));
        let crawling = |donor| (0..regions.len()).map(move |to| ((donor, to), (16_000, 0)));
        net.paced.extend(crawling(1).chain(crawling(2)));
        // So does the third, once its first client is done.
        while net.nodes.iter().all(|node| node.installed_at.is_none()) {
            net.run_until(net.agenda.first_key_value().unwrap().0.0);
        }
        net.paced.extend(crawling(0));
        net.run_until(120 * SECOND);
        let waiting = net.nodes[3..].iter().filter(|node| node.installed_at.is_none()).count();
        assert_eq!(waiting, 0, "{each} in each region");
    }
}

#[test]
fn a_node_that_a_crowd_asks_for_samples_gives_ever_fewer() {
    let mut sampling = Sampling::default();
    let mut allows = |second: usize| sampling.allows(second as u64 * SECOND, address(second), true);
    let given = Vec::from_iter((0..300).filter(|second| allows(*second)));
    assert!(given.len() <= 10 && given.starts_with(&[0, 1]), "{given:?}");
    assert!(allows(400) && allows(401), "a calm ends the rests");
}
