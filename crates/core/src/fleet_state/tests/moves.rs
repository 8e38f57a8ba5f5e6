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
