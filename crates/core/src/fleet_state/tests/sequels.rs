use super::*;
use crate::replica::sequel::Sequel;

/// The first node has merged an image of the second, which had a write of its own and of the third.
fn merged() -> ([Node; 3], FleetState, Sequel) {
    let mut nodes = fleet::<3>();
    let gap = [nodes[1].write(&[]), nodes[2].write(&[])];
    nodes[1..].iter_mut().for_each(|node| node.learn(&gap));
    let merged = nodes[1].fleet_state.clone();
    let sequel = Sequel::new(&nodes[0].fleet_state, merged.clone());
    (nodes, merged, sequel)
}

fn ids(txns: &[Txn]) -> Vec<TxnId> {
    txns.iter().map(Txn::id).collect()
}

#[test]
fn a_sequel_keeps_each_origins_order_and_waits_for_causes() {
    let ([mut own, mut donor, mut other], merged, mut sequel) = merged();
    let insert = other.write(&[]);
    donor.learn(std::slice::from_ref(&insert));
    let (update, last) = (donor.write(&[insert.stamp()]), donor.write(&[]));
    assert!(sequel.take(vec![last.clone(), update.clone(), own.write(&[])]).is_empty());
    let due = sequel.take(vec![insert.clone(), last.clone()]);
    assert_eq!(ids(&due), ids(&[insert, update, last]));
    assert!(sequel.take(due).is_empty());
    assert_eq!(sequel.add_to(merged), Ok(donor.fleet_state.clone()));
    assert_eq!(sequel.add_to(donor.fleet_state.clone()), Ok(donor.fleet_state));
}

#[test]
fn a_sequel_stops_at_what_only_the_writer_may_apply() {
    let ([_, mut donor, _], _, mut sequel) = merged();
    let txns =
        vec![donor.write(&[]), donor.control(Control::Understands(FORMAT)), donor.write(&[])];
    assert_eq!(ids(&sequel.take(txns.clone())), ids(&txns[..1]));
}

#[test]
fn a_sequel_is_refused_if_its_origin_has_ended_without_it() {
    let ([_, mut donor, _], _, mut sequel) = merged();
    let mut rolled_back = donor.clone();
    assert_eq!(sequel.take(vec![donor.write(&[])]).len(), 1);
    rolled_back.restart(777);
    assert!(sequel.add_to(rolled_back.fleet_state).is_err());
}
