//! Rows that travel in a decree are stamped before the vote, so they can arrive after reports that
//! call their time settled.

use super::*;
use crate::control::{Migration, MigrationRows};

#[test]
fn a_migrations_tombstones_wait_for_what_members_wrote_before_they_held_it() {
    let mut nodes = fleet::<3>();
    let fleet_state = &nodes[0].fleet_state;
    let stamp = HlcTimestamp { time: fleet_state.clock() + 1, origin: OriginId(7) };
    let (settled, deps, effects) =
        (fleet_state.report().settled, fleet_state.frontier(), Bytes::new());
    let rows = Some(MigrationRows { stamp, settled, deps, effects });
    report(&mut nodes, 5);
    let change = Bytes::from_static(b"change");
    let migration = Migration { base: 0, change, key: None, rows };
    nodes[0].decree(Decree::Migration(migration.into()));
    let unaware = nodes[2].write(&[]);

    let seal = nodes[0].fleet_state.next_seal();
    seal.into_iter().for_each(|seal| nodes[0].decree(Decree::Seal(seal)));
    assert!(nodes[0].fleet_state.prunable() < stamp.time);

    // A seal rests on the newer reports, of which the second node lacks the third's.
    let log = nodes[0].log.clone();
    nodes[1..].iter_mut().for_each(|node| node.learn(&log));
    for index in 0..3 {
        let report = nodes[index].fleet_state.report();
        nodes[index].control(Control::Report(report));
        let log = nodes[index].log.clone();
        nodes[0].learn(&log);
    }
    let seal = nodes[0].fleet_state.next_seal().unwrap();
    nodes[0].decree(Decree::Seal(seal));
    assert!(nodes[0].fleet_state.prunable() >= stamp.time);
    let mut log = nodes[0].log.clone();
    log.retain(|txn| txn.id().origin != unaware.id().origin);
    nodes[1].learn(&log);
    assert!(nodes[1].fleet_state.prune_point() >= stamp.time);
    assert!(nodes[1].fleet_state.prunable() < stamp.time);
}

#[test]
fn a_write_waits_for_the_schema_that_it_was_made_under() {
    let [mut proposer, mut writer, late] = fleet();
    proposer.decree(Decree::Schema { base: 0, change: Bytes::from_static(b"change") });
    writer.learn(&proposer.log);
    assert_eq!(late.fleet_state.check(&writer.write(&[])), Verdict::Early);
}

#[test]
fn a_schema_change_follows_what_its_directory_wrote_as_another_member() {
    let [mut peer, mut old] = fleet();
    let unsent = old.write(&[]);
    let mut moved = Node { fleet_state: old.fleet_state.clone(), ..Node::empty(9) };
    peer.decree(Decree::Admit(vec![peer.fleet_state.admission(&moved.candidate()).unwrap()]));
    moved.learn(&peer.log);
    moved.start();
    let deps = moved.fleet_state.frontier_of(moved.id);
    let may_show = |peer: &Node| deps.iter().all(|dep| peer.fleet_state.satisfies(*dep));
    peer.learn(&moved.log);
    assert!(!may_show(&peer));
    peer.commit(unsent);
    peer.learn(&moved.log);
    assert!(may_show(&peer));
    assert_eq!(peer.fleet_state.frontier_of(peer.id), []);
}
