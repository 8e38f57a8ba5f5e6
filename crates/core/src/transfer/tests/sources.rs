//! Sources that are slow or out of reach for a while, beside others that are sound.

use super::*;

/// Bytes a second, at which an image takes 20 minutes.
const THIN: u64 = 250_000;

/// Three donors and an empty node, each in its own region.
fn three_donors() -> Net {
    Net::new(&[0, 1, 2, 3], 3, 0, 1)
}

#[test]
fn known_issue_a_node_stays_with_a_donor_whose_link_is_thin_or_becomes_so() {
    let mut sound = three_donors();
    assert!(sound.finish() < 30 * SECOND);
    let donor = sound.source_of(3);
    for narrowed_at in [0, 3 * SECOND] {
        let mut net = three_donors();
        net.run_until(narrowed_at);
        net.narrow.insert(donor, (THIN, 0));
        net.run_until(300 * SECOND);
        assert_eq!((net.nodes[3].installed_at, net.source_of(3), net.made), (None, donor, 1));
    }
}

#[test]
fn known_issue_each_short_outage_throws_away_what_a_node_has_fetched() {
    let after_outages_of = |outage| {
        let mut net = three_donors();
        net.inlets.insert(3, (12_000_000, 0));
        let mut time = 0;
        for (loss, lasts) in [(0.0, 10 * SECOND), (1.0, outage)].repeat(7) {
            (net.loss, time) = (loss, time + lasts);
            net.run_until(time);
        }
        net
    };
    assert!(after_outages_of(0).nodes[3].installed_at.is_some_and(|at| at < 30 * SECOND));
    let net = after_outages_of(6500 * MILLI);
    assert_eq!(net.nodes[3].installed_at, None);
    assert!(net.copies(|_, to| to == 3) > 1.5, "{} copies", net.copies(|_, to| to == 3));
}

#[test]
fn known_issue_a_slow_joiner_keeps_the_next_from_a_lone_donor() {
    let second_has = |rate| {
        let mut net = Net::new(&[0, 1, 0], 1, 0, 1);
        net.are_joining = true;
        net.agenda.clear();
        net.plan(0, 1, Happening::Start);
        net.plan(4 * SECOND, 2, Happening::Start);
        net.inlets.insert(1, (rate, 0));
        net.run_until(300 * SECOND);
        net.nodes[2].stored
    };
    assert_eq!([100 * THIN, THIN].map(second_has), [CHUNKS, 0]);
}

#[test]
fn known_issue_a_sound_node_fetches_at_the_pace_of_a_neighbour_with_a_thin_link() {
    let two_neighbours = || Net::new(&[0, 0, 0, 1, 1], 3, 0, 1);
    let mut sound = two_neighbours();
    assert!(sound.finish() < 30 * SECOND);
    let mut net = two_neighbours();
    net.run_until(3 * SECOND);
    net.inlets.insert(3, (THIN, 0));
    net.run_until(60 * SECOND);
    assert_eq!((net.nodes[4].installed_at, net.source_of(4)), (None, 3));
}
