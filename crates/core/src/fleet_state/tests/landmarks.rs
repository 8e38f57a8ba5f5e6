//! Two lines of decrees, long after they parted.

use super::*;
use crate::fleet_state::landmarks::{AROUND_SEAL, LANDMARKS};
use crate::token::Token;

fn change_schema(node: &mut Node, change: &'static str) {
    node.decree(Decree::Schema { base: node.fleet_state.schema_number(), change: change.into() });
}

fn pass_decrees(node: &mut Node, count: usize) {
    (0..count).for_each(|_| node.decree(Decree::Voters(node.fleet_state.voters().to_vec())));
}

/// What follows is no longer kept for being near the last seal.
fn leave_the_seal_behind(node: &mut Node) {
    pass_decrees(node, AROUND_SEAL);
}

fn encoded(fleet_state: &FleetState) -> Vec<u8> {
    postcard::to_stdvec(fleet_state).unwrap()
}

#[test]
fn the_token_of_a_forgotten_schema_change_never_passes_for_another_of_its_number() {
    let [mut image] = fleet();
    leave_the_seal_behind(&mut image);
    image.write(&[]);
    let [forgotten, mut kept] = ["a", "b"].map(|change| {
        let mut node = image.clone();
        change_schema(&mut node, change);
        node
    });
    let [lost, good] = [&forgotten.fleet_state, &kept.fleet_state].map(|it| {
        let positions = [it.position(), it.position_of_schema(it.schema_number())];
        positions.map(|position| Token::from(position).to_string().parse::<Token>().unwrap())
    });
    for more in [0, DIGESTS + 1] {
        pass_decrees(&mut kept, more);
        let fleet_state: FleetState = postcard::from_bytes(&encoded(&kept.fleet_state)).unwrap();
        assert!(good.iter().all(|it| fleet_state.covers(it) && !fleet_state.has_forgotten(it)));
        assert!(!lost.iter().any(|it| fleet_state.covers(it)));
    }
    pass_decrees(&mut kept, LANDMARKS);
    let fleet_state = &kept.fleet_state;
    assert!(!lost.iter().any(|it| fleet_state.covers(it)) && fleet_state.has_forgotten(&lost[1]));
    assert!(fleet_state.covers(&fleet_state.position().into()));
}

#[test]
fn neither_side_of_a_fork_takes_the_others_decrees_or_snapshot_however_far_ahead_one_is() {
    for is_forced in [false, true] {
        let mut nodes = fleet::<3>();
        let ids = nodes.each_ref().map(|node| node.id);
        nodes[0].decree(Decree::Voters(ids.into()));
        leave_the_seal_behind(&mut nodes[0]);
        share(&mut nodes);
        let [mut ahead, lagging, mut behind] = nodes;
        match is_forced {
            true => behind.decree(Decree::Voters(vec![behind.id])),
            false => change_schema(&mut behind, "a"),
        }
        change_schema(&mut ahead, "b");
        pass_decrees(&mut ahead, DIGESTS + 1);
        assert_eq!(ahead.fleet_state.check(behind.log.last().unwrap()), Verdict::Refused);
        let plan =
            |to: &Node, from: &Node| to.fleet_state.plan_install(&from.fleet_state, to.id, false);
        let refusal = Install::Refuse("the donor passed other decrees than this node");
        assert!(plan(&behind, &ahead) == refusal && plan(&ahead, &behind) == refusal);
        assert!(matches!(plan(&lagging, &ahead), Install::Merge(_)));
        pass_decrees(&mut ahead, LANDMARKS);
        assert!(plan(&behind, &ahead) == refusal && plan(&ahead, &behind) == refusal);
        assert_eq!(plan(&lagging, &ahead), refusal, "it cannot be told from the other side");
    }
}

#[test]
fn a_fork_by_force_shows_however_far_ahead_a_side_is_and_though_it_has_used_force_since() {
    for is_forced_ahead in [false, true] {
        let mut nodes = fleet::<3>();
        // From format 6 on, every node that is so far behind counts as forked.
        nodes.iter_mut().for_each(|node| node.fleet_state.decreed.format = 5);
        let ids = nodes.each_ref().map(|node| node.id);
        nodes[0].decree(Decree::Voters(ids.into()));
        share(&mut nodes);
        let [mut ahead, lagging, mut behind] = nodes;
        for (node, is_forced) in [(&mut ahead, is_forced_ahead), (&mut behind, !is_forced_ahead)] {
            match is_forced {
                true => node.decree(Decree::Voters(vec![node.id])),
                false => change_schema(node, "a"),
            }
        }
        let follower = ahead.fleet_state.clone();
        ahead.decree(Decree::Voters(ids.into()));
        ahead.decree(Decree::Voters(vec![ahead.id]));
        pass_decrees(&mut ahead, LANDMARKS);
        let ahead: FleetState = postcard::from_bytes(&encoded(&ahead.fleet_state)).unwrap();
        assert!(ahead.has_forked(&behind.fleet_state), "the fork goes unnoticed");
        assert!(!ahead.has_forked(&lagging.fleet_state) && !ahead.has_forked(&follower));
    }
}

/// Its author has published no decree, and its side has changed no schema.
#[test]
fn a_write_that_follows_a_forced_decree_does_not_reach_the_other_side() {
    let mut nodes = fleet::<3>();
    let ids = nodes.each_ref().map(|node| node.id);
    nodes[0].decree(Decree::Voters(ids.into()));
    share(&mut nodes);
    let [mut kept, mut forcing, mut follower] = nodes;
    let mut lagging = kept.clone();
    change_schema(&mut kept, "a");
    forcing.decree(Decree::Voters(vec![forcing.id]));
    follower.learn(&forcing.log);
    let write = follower.write(&[]);
    [&mut kept, &mut lagging].into_iter().for_each(|node| node.learn(&follower.log));
    assert!(!kept.log.contains(&write) && lagging.log.contains(&write));
}

/// Neither side has used force, as when voters boot from old images.
#[test]
fn a_side_that_has_forgotten_where_they_parted_still_takes_nothing_of_the_other() {
    let [mut ahead] = fleet();
    leave_the_seal_behind(&mut ahead);
    let mut behind = ahead.clone();
    change_schema(&mut behind, "a");
    change_schema(&mut ahead, "b");
    pass_decrees(&mut ahead, LANDMARKS - 1);
    assert!(ahead.fleet_state.has_forked_beyond(&behind.fleet_state));
    pass_decrees(&mut ahead, 1);
    assert!(ahead.fleet_state.has_forked_beyond(&behind.fleet_state), "the fork goes unnoticed");
    let theirs = &behind.fleet_state;
    assert!(ahead.fleet_state.has_forked_from(theirs.decree_number(), theirs.latest_digest()));
    behind.write(&[]);
    ahead.learn(&behind.log);
    assert!(!ahead.log.contains(behind.log.last().unwrap()));
}

#[test]
fn a_member_that_is_away_is_told_from_a_fork_however_many_decrees_it_misses() {
    let mut nodes = fleet::<1>();
    pass_decrees(&mut nodes[0], LANDMARKS + 2 * AROUND_SEAL);
    let early = nodes[0].clone();
    pass_decrees(&mut nodes[0], 10);
    nodes[0].write(&[]);
    seal(&mut nodes);
    change_schema(&mut nodes[0], "a");
    assert_eq!(nodes[0].fleet_state.decreed.landmarks.len(), LANDMARKS);
    let (late, mut forked) = (nodes[0].clone(), nodes[0].clone());
    change_schema(&mut forked, "b");
    pass_decrees(&mut nodes[0], LANDMARKS + 2 * AROUND_SEAL);
    let ahead: FleetState = postcard::from_bytes(&encoded(&nodes[0].fleet_state)).unwrap();
    assert_eq!(ahead.decreed.landmarks.len(), LANDMARKS + AROUND_SEAL);
    for away in [early, late] {
        assert!(matches!(away.fleet_state.plan_install(&ahead, away.id, false), Install::Merge(_)));
    }
    assert!(ahead.has_forked(&forked.fleet_state));
}

/// Another member's absence had long held up the seals when this one went away.
#[test]
fn known_issue_that_a_member_which_has_only_missed_many_decrees_counts_as_forked() {
    let [mut ahead] = fleet();
    leave_the_seal_behind(&mut ahead);
    change_schema(&mut ahead, "a");
    let away = ahead.fleet_state.clone();
    pass_decrees(&mut ahead, LANDMARKS - 1);
    assert!(!ahead.fleet_state.has_forked_beyond(&away));
    pass_decrees(&mut ahead, 2);
    assert!(ahead.fleet_state.has_forked_beyond(&away));
}

#[test]
fn a_side_that_had_only_sealed_when_they_parted_takes_nothing_of_the_other() {
    let mut nodes = fleet::<1>();
    let mut behind = nodes[0].clone();
    behind.restart(101);
    change_schema(&mut behind, "a");
    for _ in 0..=DIGESTS {
        nodes[0].write(&[]);
        seal(&mut nodes);
    }
    assert!(nodes[0].fleet_state.has_forked(&behind.fleet_state));
}

#[test]
fn a_fleet_state_of_format_2_has_no_landmarks_in_its_bytes_or_its_tokens() {
    let [mut node] = fleet();
    node.fleet_state.decreed.format = 2;
    change_schema(&mut node, "a");
    assert_eq!(node.fleet_state.position().check, node.fleet_state.fleet.0);
    let mut upgraded = node.fleet_state.clone();
    upgraded.decreed.format = 3;
    // The one byte is their count.
    assert_eq!(encoded(&node.fleet_state).len() + 1, encoded(&upgraded).len());
}

#[test]
fn a_node_whose_landmarks_an_earlier_release_left_out_shares_tokens_and_sees_no_fork() {
    for changes_schema_again in [false, true] {
        let mut nodes = fleet::<2>();
        nodes.iter_mut().for_each(|node| node.fleet_state.decreed.format = 2);
        change_schema(&mut nodes[0], "a");
        nodes.iter_mut().for_each(|node| _ = node.control(Control::Understands(3)));
        share(&mut nodes);
        nodes[0].decree(Decree::Format(3));
        let mut stranger = nodes[0].clone();
        change_schema(&mut stranger, "other");
        if changes_schema_again {
            change_schema(&mut nodes[0], "b");
        }
        nodes[0].write(&[]);
        share(&mut nodes);
        seal(&mut nodes);
        let [peer, node] = &mut nodes;
        let landmarks = postcard::to_stdvec(&node.fleet_state.decreed.landmarks).unwrap();
        let saved = encoded(&node.fleet_state);
        node.fleet_state =
            postcard::from_bytes(saved.strip_suffix(&landmarks[..]).unwrap()).unwrap();

        for more in [0, DIGESTS + 1] {
            pass_decrees(peer, more);
            node.learn(&peer.log);
            let fleet_state: FleetState =
                postcard::from_bytes(&encoded(&node.fleet_state)).unwrap();
            for (one, other) in
                [(&fleet_state, &peer.fleet_state), (&peer.fleet_state, &fleet_state)]
            {
                assert!(one.covers(&other.position().into()));
                let mut lines = (0..=other.decree_number()).filter_map(|it| other.line_at(it));
                assert!(!lines.any(|line| one.has_left_line(line)));
            }
            let is_refused = |txn: &Txn| match txn.control() {
                Some(Control::Decree { number, decree }) => {
                    fleet_state.has_other_decree(*number, decree)
                }
                _ => false,
            };
            assert!(!peer.log.iter().any(is_refused));
            assert!(!fleet_state.covers(&stranger.fleet_state.position().into()));
        }
    }
}

#[test]
#[should_panic(expected = "it takes no token")]
fn known_issue_that_a_node_takes_no_token_if_an_earlier_release_lost_the_digest_of_its_schema() {
    let [mut peer] = fleet();
    peer.fleet_state.decreed.format = 3;
    change_schema(&mut peer, "a");
    pass_decrees(&mut peer, DIGESTS);
    let landmarks = postcard::to_stdvec(&peer.fleet_state.decreed.landmarks).unwrap();
    let saved = encoded(&peer.fleet_state);
    let node: FleetState =
        postcard::from_bytes(saved.strip_suffix(&landmarks[..]).unwrap()).unwrap();
    assert!(node.covers(&peer.fleet_state.position().into()), "it takes no token");
}
