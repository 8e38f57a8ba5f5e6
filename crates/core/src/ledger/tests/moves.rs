//! Disks that move.

use super::*;
use crate::control::Move;

#[test]
fn a_move_is_off_once_its_member_has_started_again() {
    let [mut a, mut b] = fleet();
    a.learn(&b.log);
    let (after, member) = (b.ledger.member(b.id).unwrap().started, MemberId(9));
    let decree = Decree::Move(vec![Move { from: b.id, after, member, card: card(member) }]);
    assert!(a.ledger.allows(&decree));
    b.restart(201);
    a.learn(&b.log);
    assert!(!a.ledger.allows(&decree));
}
