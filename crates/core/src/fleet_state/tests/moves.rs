//! Disks that move.

use super::*;
use crate::control::Move;

#[test]
fn a_move_is_off_once_its_member_has_started_again() {
    let [mut a, mut b] = fleet();
    a.learn(&b.log);
    let (after, member) = (b.fleet_state.member(b.id).unwrap().started, MemberId(9));
    let decree =
        Decree::Move(vec![Move { from: b.id, after, member, member_info: member_info(member) }]);
    assert!(a.fleet_state.allows(&decree));
    b.restart(201);
    a.learn(&b.log);
    assert!(!a.fleet_state.allows(&decree));
}

#[test]
fn a_pair_agrees_on_its_voters_though_a_successors_start_crosses_the_admission_that_replaces_it() {
    let [mut a, b] = fleet();
    a.decree(Decree::Voters(vec![a.id, b.id]));
    let mut successor = Node::empty(9);
    let (after, member) = (b.fleet_state.member(b.id).unwrap().started, successor.id);
    a.decree(Decree::Move(vec![Move {
        from: b.id,
        after,
        member,
        member_info: member_info(member),
    }]));
    successor.learn(&a.log);
    successor.start();
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&b.candidate()).unwrap()]));
    a.learn(&successor.log);
    successor.learn(&a.log);
    for node in [&a, &successor] {
        assert_eq!(node.fleet_state.voters(), [a.id, b.id]);
    }
}

/// A seal forgets the move, and the original would then pass for a disk that was replaced.
#[test]
fn no_seal_passes_on_an_originals_reports_until_it_is_admitted_again() {
    let [mut a, b] = fleet();
    let mut clone = Node::empty(9);
    let (after, member) = (b.fleet_state.member(b.id).unwrap().started, clone.id);
    let wish = Move { from: b.id, after, member, member_info: member_info(member) };
    a.decree(Decree::Move(vec![wish]));
    clone.learn(&a.log);
    clone.start();
    let mut nodes = [a, b, clone];
    share(&mut nodes);
    report(&mut nodes, 3);
    assert_eq!(nodes[0].fleet_state.next_seal(), None);
    let admission = nodes[0].fleet_state.admission(&nodes[1].candidate()).unwrap();
    nodes[0].decree(Decree::Admit(vec![admission]));
    share(&mut nodes);
    seal(&mut nodes);
}
