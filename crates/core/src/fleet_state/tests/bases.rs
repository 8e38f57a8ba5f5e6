//! What an image of changes leaves out.

use super::*;
use crate::ids::SECOND;

fn write_at(node: &mut Node, seconds: u64) -> HlcTimestamp {
    let stamp = node.author.next_stamp(&node.fleet_state, seconds * SECOND).unwrap();
    let txn = node.author.rows(&node.fleet_state, stamp, &[], Bytes::from_static(b"rows"));
    node.commit(txn).stamp()
}

#[test]
fn changes_leave_out_a_side_that_the_asker_has_merged_with() {
    let [mut donor, mut asker, mut third] = fleet::<3>();
    write_at(&mut asker, 10);
    let merged = [write_at(&mut third, 10), write_at(&mut third, 20)];
    asker.learn(&third.log);
    // The donor has heard more from that side, but of no further write.
    third.control(Control::Understands(FORMAT));
    donor.learn(&third.log);
    let lacked = [write_at(&mut donor, 21), write_at(&mut donor, 30)];

    let base = donor.fleet_state.base_for(&asker.fleet_state.base()).unwrap();
    assert_eq!(merged.map(|it| base.holds(it)), [true; 2]);
    assert_eq!(lacked.map(|it| base.holds(it)), [false; 2]);
}

#[test]
fn changes_serve_a_neighbour_that_is_a_moment_behind_their_asker() {
    let [mut donor, mut asker, mut neighbour, mut third] = fleet::<4>();
    write_at(&mut asker, 10);
    write_at(&mut donor, 20);
    write_at(&mut third, 29);
    neighbour.learn(&asker.log);
    neighbour.learn(&third.log);
    write_at(&mut third, 30);
    asker.learn(&third.log);
    donor.learn(&third.log);

    let base = donor.fleet_state.base_for(&asker.fleet_state.base()).unwrap();
    assert!(neighbour.fleet_state.base().covers(&base));
}
