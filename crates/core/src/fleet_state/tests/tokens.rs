//! Tokens that outlive the fleet state's memory of their origins.

use super::*;
use crate::token::Token;

#[test]
fn the_token_of_a_lost_write_never_passes_however_many_origins_close_after_it() {
    let [mut a, mut gone] = fleet();
    let kept = a.write(&[]).stamp();
    a.restart(1000);
    let lost = gone.write(&[]).stamp();
    let lost = [Token::from(lost), gone.fleet_state.position().into()];
    let mut nodes = [a];
    retire(&mut nodes, gone.id);
    seal(&mut nodes);
    assert!(
        nodes[0].fleet_state.covers(&kept.into())
            && !nodes[0].fleet_state.has_forgotten(&kept.into())
    );

    let mut origins = 1001..;
    while nodes[0].fleet_state.decreed.forgotten < gone.fleet_state.clock() {
        origins.by_ref().take(32).for_each(|origin| nodes[0].restart(origin));
        nodes[0].log.clear();
        seal(&mut nodes);
    }
    let recent = Token::from(nodes[0].write(&[]).stamp());
    let fleet_state = &nodes[0].fleet_state;
    for token in lost {
        assert!(
            !fleet_state.covers(&token) && !Awaited::new(token.clone()).is_held_by(fleet_state)
        );
        assert_eq!(fleet_state.causes(&token, |_| false), None);
        assert!(fleet_state.has_forgotten(&token));
    }
    for token in [recent, fleet_state.position().into()] {
        assert!(fleet_state.covers(&token) && !fleet_state.has_forgotten(&token));
    }
}

#[test]
fn a_token_does_not_pass_on_the_other_side_of_a_fork_once_its_write_is_sealed() {
    let mut nodes = fleet::<3>();
    let ids = nodes.each_ref().map(|node| node.id);
    nodes[0].decree(Decree::Voters(ids.into()));
    nodes[0].write(&[]);
    share(&mut nodes);
    seal(&mut nodes);
    let earlier = Token::from(nodes[0].fleet_state.position());

    let (majority, forced) = nodes.split_at_mut(2);
    forced[0].decree(Decree::Voters(vec![ids[2]]));
    ids[..2].iter().for_each(|id| retire(forced, *id));
    retire(majority, ids[2]);
    let mut sides = [majority, forced];
    let tokens = sides.each_mut().map(|side| {
        side[0].write(&[]);
        share(side);
        seal(side);
        Token::from(side[0].fleet_state.position()).to_string().parse::<Token>().unwrap()
    });
    for (own, side) in sides.into_iter().enumerate() {
        (0..5).for_each(|_| _ = seal(side));
        let fleet_state = &side[0].fleet_state;
        assert!(fleet_state.covers(&earlier) && fleet_state.covers(&tokens[own]));
        assert!(!fleet_state.covers(&tokens[1 - own]));
    }
}

#[test]
fn a_follower_of_one_side_of_a_fork_goes_back_once_the_other_has_retired_that_side() {
    let mut nodes = fleet::<3>();
    let ids = nodes.each_ref().map(|node| node.id);
    nodes[0].decree(Decree::Voters(ids.into()));
    share(&mut nodes);
    let (majority, forced) = nodes.split_at_mut(2);
    forced[0].decree(Decree::Voters(vec![ids[2]]));
    ids[..2].iter().for_each(|id| retire(forced, *id));
    forced[0].write(&[]);
    seal(forced);
    let shown = forced[0].fleet_state.outline();
    let standing =
        |node: &Node| node.fleet_state.standing(&shown.reach().unwrap(), &shown.runs(), None);
    assert_eq!(standing(&majority[0]), Standing::Behind);
    retire(majority, ids[2]);
    seal(majority);
    assert_eq!(standing(&majority[0]), Standing::HasGivenUp);
    // The side that used force draws the other's followers only once it is known to have been chosen.
    let (shown, kept) = (majority[0].fleet_state.outline(), &forced[0].fleet_state);
    let standing = |forsaken| kept.standing(&shown.reach().unwrap(), &shown.runs(), forsaken);
    assert_eq!(standing(None), Standing::Behind);
    assert_eq!(standing(Some(shown.lineage().1 ^ 1)), Standing::Behind);
    assert_eq!(standing(Some(shown.lineage().1)), Standing::HasGivenUp);
}

#[test]
fn an_advance_closes_a_run_that_only_an_outline_from_its_middle_has_seen_open() {
    let mut nodes = fleet::<1>();
    let before = nodes[0].fleet_state.outline();
    nodes[0].restart(201);
    nodes[0].write(&[]);
    let mut follower = nodes[0].fleet_state.outline();
    nodes[0].write(&[]);
    nodes[0].restart(202);
    seal(&mut nodes);
    let member = &nodes[0].fleet_state;
    follower.advance(&member.advance_since(&before));
    assert_eq!(follower.runs(), member.runs());
}

#[test]
fn known_issue_a_retirement_does_not_free_a_follower_that_has_shown_a_run_unknown_to_the_fleet() {
    let [a, mut gone] = fleet();
    gone.restart(201);
    (0..50).for_each(|_| _ = gone.write(&[]));
    let (shown, mut nodes) = (gone.fleet_state.outline(), [a]);
    let standing =
        |node: &Node| node.fleet_state.standing(&shown.reach().unwrap(), &shown.runs(), None);
    retire(&mut nodes, gone.id);
    seal(&mut nodes);
    assert_eq!(standing(&nodes[0]), Standing::Behind);
    while nodes[0].fleet_state.prune_point() < shown.clock() {
        nodes[0].write(&[]);
        seal(&mut nodes);
    }
    assert_eq!(standing(&nodes[0]), Standing::HasGivenUp);
}

#[test]
fn a_fleet_that_has_forgotten_its_old_runs_does_not_take_a_forks_pruned_writes_for_those() {
    let mut nodes = fleet::<3>();
    nodes[1].write(&[]);
    nodes[1].restart(201);
    share(&mut nodes);
    seal(&mut nodes);
    let [a, lagging, mut forked] = nodes;
    forked.decree(Decree::Voters(vec![forked.id]));
    forked.write(&[]);
    let mut nodes = [a];
    [lagging.id, forked.id].into_iter().for_each(|id| retire(&mut nodes, id));

    let mut origins = 1001..;
    while nodes[0].fleet_state.decreed.forgotten < forked.fleet_state.clock() {
        origins.by_ref().take(32).for_each(|origin| nodes[0].restart(origin));
        nodes[0].log.clear();
        seal(&mut nodes);
    }
    let holds =
        |it: &Node| nodes[0].fleet_state.holds_writes_of(&it.fleet_state, it.fleet_state.clock());
    assert!(holds(&lagging) && !holds(&forked));
}

#[test]
fn a_token_does_not_grow_with_restarts_while_a_member_is_away_and_still_needs_every_write() {
    let [mut a, mut b, _away] = fleet::<3>();
    a.write(&[]);
    let length = |node: &Node| Token::from(node.fleet_state.position()).to_string().len();
    let at_first = length(&a);
    for run in 1..50 {
        a.restart(0x9e37_79b9_7f4a_7c15_u64.wrapping_mul(run));
        if run % 7 != 0 {
            a.write(&[]);
        }
    }
    assert!(length(&a) <= at_first + 2, "{} against {at_first}", length(&a));
    let token = Token::from(a.fleet_state.position());
    let last_write = a.log.iter().rposition(|txn| txn.control().is_none()).unwrap();
    b.learn(&a.log[..last_write]);
    assert!(!b.fleet_state.covers(&token));
    b.learn(&a.log);
    assert!(b.fleet_state.covers(&token));
}

#[test]
fn a_token_names_the_run_that_an_old_image_has_branched_off() {
    let [mut a, mut b, mut c] = fleet::<3>();
    let mut image = a.clone();
    let lost = a.write(&[]);
    // The branch begins after that write, by the clock, and without it.
    image.learn(&[b.write(&[]), b.write(&[])]);
    image.restart(101);
    image.write(&[]);
    c.learn(&image.log);
    b.learn(&image.log);
    b.learn(&[lost]);
    assert!(!c.fleet_state.covers(&b.fleet_state.position().into()));
}
