//! The delete rule on real stores that prune as real seals allow, each at its own pace.

mod fleet;
mod judge;

use std::collections::BTreeMap;

use fastrand::Rng;

use self::fleet::Fleet;
use self::judge::Edit;
use crate::node::seeds;

const KEYS: i64 = 3;

#[track_caller]
fn assert_right(fleet: &Fleet, at: usize, what: &str) {
    for key in 0..KEYS {
        let row = fleet.row(at, key);
        let fault = judge::fault(&fleet.writes, &fleet.held(at), key, row);
        assert_eq!(fault, None, "peer {at} has {row:?} for key {key} after it {what}");
    }
}

fn seal_everything(fleet: &mut Fleet) {
    for _ in 0..4 {
        fleet.share();
        fleet.living().into_iter().for_each(|at| _ = fleet.start(at) || fleet.report(at));
    }
    fleet.share();
    assert!(fleet.seal());
    fleet.share();
}

#[test]
fn a_tombstone_waits_for_an_insert_that_was_made_before_a_retired_members_delete_arrived() {
    let mut fleet = Fleet::new(4);
    let delete = fleet.write(3, 0, Edit::UpsertAndDelete, 0).unwrap();
    [0, 2].into_iter().for_each(|at| fleet.deliver(at, delete));
    assert!(fleet.retire(3));
    // Peer 1 comes to hear from all who are left, past the delete, without holding it.
    fleet.deliver_all(2, |_| true);
    fleet.write(2, 1, Edit::Upsert, 0);
    fleet.deliver_all(1, |index| index != delete);
    fleet.write(1, 1, Edit::Upsert, 0);
    assert!(fleet.report(1));
    let unaware = fleet.write(1, 0, Edit::Upsert, 100).unwrap();
    for _ in 0..2 {
        for at in [0, 2, 1] {
            fleet.deliver_all(at, |index| at == 0 || index != unaware);
            assert!(fleet.report(at));
        }
    }
    fleet.deliver_all(0, |_| true);
    assert!(fleet.seal());
    fleet.deliver_all(2, |index| index != unaware);
    assert!(fleet.peers[2].fleet_state.prune_point() >= fleet.txns[delete].stamp().time);
    fleet.prune(2, usize::MAX);
    fleet.share();
    assert_eq!([0, 1, 2].map(|at| fleet.row(at, 0)), [None; 3]);
}

#[test]
fn a_node_that_replays_old_history_takes_a_pruned_delete_before_the_insert_that_followed_it() {
    let mut fleet = Fleet::new(3);
    let delete = fleet.write(2, 0, Edit::UpsertAndDelete, 0).unwrap();
    // Peer 1's reports depend on nothing of peer 2's.
    seal_everything(&mut fleet);
    fleet.prune(1, usize::MAX);
    let insert = fleet.write(1, 0, Edit::Upsert, 0).unwrap() as i64;
    fleet.add_peer();
    fleet.deliver_all(3, |index| index != delete);
    fleet.share();
    assert_eq!([0, 1, 2, 3].map(|at| fleet.row(at, 0)), [Some([insert; 2]); 4]);
}

#[test]
fn a_file_that_does_not_say_how_far_it_was_pruned_is_told_once() {
    let [mut a, mut b] = crate::node::fleet("CREATE TABLE t (k PRIMARY KEY)");
    b.db.set_causal_deletes(false);
    b.write(5, &["INSERT INTO t VALUES (1)", "DELETE FROM t"]);
    // This is what is left of the same two changes once format 3 has pruned them.
    a.db.assume_pruned(10).unwrap();
    a.reopen();
    a.db.assume_pruned(20).unwrap();
    assert_eq!(a.db.pruned(), 10);
    b.apply(&[&a.write(30, &["INSERT INTO t VALUES (1)"])]);
    assert_eq!(b.rows("t"), ["1"]);
}

fn step(fleet: &mut Fleet, rng: &mut Rng, at: usize) -> Option<&'static str> {
    let living = fleet.living();
    let (did, what) = match rng.u8(..100) {
        0..20 => {
            let (edit, ahead) = (Edit::ALL[rng.usize(..6)], [0, 0, 5, 50][rng.usize(..4)]);
            (fleet.write(at, rng.i64(0..KEYS), edit, ahead).is_some(), "wrote")
        }
        20..58 => {
            for _ in 0..rng.usize(1..12) {
                let Some(index) = rng.choice(fleet.ready(at)) else { break };
                fleet.deliver(at, index);
                assert_right(fleet, at, "took a transaction");
            }
            (true, "took transactions")
        }
        58..64 => (fleet.start(at) || fleet.report(at), "reported"),
        64..82 => {
            // Seals must keep up with the writes, while one peer at a time misses the latest.
            let (slow, cut) = (rng.choice(&living).copied()?, fleet.txns.len() - rng.usize(..4));
            for at in living {
                fleet.deliver_all(at, |index| at != slow || index != cut);
                assert_right(fleet, at, "caught up");
                _ = fleet.start(at) || fleet.report(at);
            }
            (fleet.seal(), "sealed")
        }
        82..92 => {
            let before = fleet.peers[at].node.db.tombstones();
            fleet.prune(at, rng.usize(1..20));
            (fleet.peers[at].node.db.tombstones() < before, "pruned markers")
        }
        92..96 => (fleet.absorb(at, rng.choice(&living).copied()?), "merged a snapshot"),
        96 => (fleet.change_schema(), "changed the schema"),
        97 if living.len() > 2 && at > 0 => (fleet.retire(at), "was retired"),
        98 if living.len() < 4 => {
            fleet.add_peer();
            (fleet.admit(fleet.peers.len() - 1), "admitted a member")
        }
        _ => {
            fleet.peers[at].node.reopen();
            (true, "restarted")
        }
    };
    did.then_some(what)
}

#[test]
fn random_histories_keep_the_rule_through_seals_joins_retirements_and_schema_changes() {
    let mut reached = BTreeMap::new();
    for seed in seeds(0..20) {
        let (mut fleet, mut rng) = (Fleet::new(3), Rng::with_seed(seed));
        for _ in 0..300 {
            let at = rng.choice(fleet.living()).unwrap();
            let recent_bytes = [0, 100, 1 << 20][rng.usize(..3)];
            fleet.peers[at].node.db.set_recent_versions_limit(recent_bytes);
            let what = step(&mut fleet, &mut rng, at).unwrap_or("idled");
            assert_right(&fleet, at, what);
            *reached.entry(what).or_insert(0) += 1;
            *reached.entry("lost an insert").or_insert(0) +=
                fleet.peers[at].node.db.take_lost_inserts();
        }
        seal_everything(&mut fleet);
        for at in fleet.living() {
            (0..100).for_each(|_| fleet.prune(at, usize::MAX));
            assert_right(&fleet, at, "ended");
            assert_eq!((fleet.held(at), fleet.peers[at].node.db.tombstones()), (fleet.held(0), 0));
        }
    }
    println!("{reached:?}");
    assert!(reached.len() == 12 && reached.values().all(|count| *count > 0), "{reached:?}");
}
