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
