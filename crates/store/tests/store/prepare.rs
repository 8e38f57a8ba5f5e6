//! Large transactions that are merged into a shadow while the file takes others.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fastrand::Rng;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_store::{Commit, Database, Durability, Publication, Readers, StagedFile};
use rusqlite::Connection;

use crate::node::{Node, Txn, fleet, rows, seeds};
use crate::pages::{checked_rows, rows_after_crash};
use crate::power::{T, contents, cut_the_power_during};

const KEYS: i64 = 3000;

/// Inserts, updates and deletes of `count` rows, with values that free and take whole pages.
fn random(rng: &mut Rng, time: u64, count: usize) -> Txn {
    let stamp = HlcTimestamp { time, origin: OriginId(rng.u64(100..)) };
    let mut keys: Vec<_> = (0..count).map(|_| rng.i64(0..KEYS)).collect();
    keys.sort_unstable();
    keys.dedup();
    let effect = |key| {
        let op = [Op::Insert, Op::Insert, Op::Update, Op::Delete][rng.usize(..4)];
        let blob = Value::Blob(vec![rng.u8(..); rng.usize(..3000)]);
        let cells =
            if op == Op::Delete { vec![] } else { vec![(1, rng.i64(..).into()), (2, blob)] };
        let effect = Effect::new(1, op, vec![Value::Integer(key)], cells);
        Effect { knew: Knew::Nothing { pruned: 0 }, ..effect }
    };
    Txn { stamp, rows: encode(keys.into_iter().map(effect)).into(), deps: Vec::new() }
}

fn apply(shadow: &mut Database, txns: &[&Txn]) {
    shadow.begin().unwrap();
    txns.iter().for_each(|txn| _ = shadow.apply_rows(txn.stamp, &txn.rows).unwrap());
    shadow.commit().unwrap();
}

fn shadow_with(node: &mut Node, large: &Txn, recent_limit: usize) -> Database {
    let still = node.still().unwrap().finish().unwrap();
    let mut shadow = Database::shadow(still, &node.path().with_file_name("")).unwrap();
    shadow.set_recent_versions_limit(recent_limit);
    apply(&mut shadow, &[large]);
    shadow
}

fn begin_publication(node: &mut Node, shadow: &Database) -> Publication {
    let begin = || node.db.begin_publication(shadow, Durability::Repeatable).unwrap();
    std::iter::repeat_with(begin).flatten().next().unwrap()
}

/// Does `meanwhile` before each step. The shadow follows the transactions that this gives.
fn publish(
    node: &mut Node,
    mut shadow: Database,
    mut meanwhile: impl FnMut(&mut Node) -> Vec<Txn>,
) {
    let mut follow =
        |node: &mut Node, shadow: &mut Database| apply(shadow, &Vec::from_iter(&meanwhile(node)));
    follow(node, &mut shadow);
    let mut publication = begin_publication(node, &shadow);
    for _ in 0..2 {
        publication.write_ahead().unwrap();
        follow(node, &mut shadow);
    }
    node.db.publish(publication, &mut shadow, Commit::default()).unwrap();
}

#[test]
fn rows_and_versions_are_as_if_it_had_been_applied_in_its_turn() {
    for seed in seeds(0..4) {
        let (rng, [mut node, mut plain, mut early]) = (&mut Rng::with_seed(seed), fleet(T));
        let recent_limit = [8 << 10, 48 << 20][seed as usize % 2];
        node.db.set_recent_versions_limit(recent_limit);
        let readers = Readers::open(&node.path());
        let shown = || readers.with(|conn| Ok(rows(conn, "t"))).unwrap();
        for round in 0..6 {
            // The others are stamped on both sides of it.
            let (times, time) = (round * 100 + 1..round * 100 + 150, round * 100 + 50);
            let large = random(rng, time, 2500);
            // How long a version is kept depends on the order, and the shadow takes this first.
            early.apply(&[&large]);
            let meanwhile = |node: &mut Node| {
                let mut txns = Vec::new();
                for _ in 0..rng.usize(..30) {
                    let time = rng.u64(times.clone());
                    let txn = random(rng, time, 100);
                    [&mut *node, &mut plain, &mut early]
                        .into_iter()
                        .for_each(|it| it.apply(&[&txn]));
                    txns.push(txn);
                }
                // Frames that are rolled back overwrite those ahead too.
                let undone = random(rng, time, 1000);
                node.db.begin().unwrap();
                node.db.apply_rows(undone.stamp, &undone.rows).unwrap();
                node.db.write_ahead().and_then(|()| node.db.rollback()).unwrap();
                assert!(shown() == plain.rows("t"), "nothing of it shows yet");
                txns
            };
            let shadow = shadow_with(&mut node, &large, recent_limit);
            publish(&mut node, shadow, meanwhile);
            plain.apply(&[&large]);
            assert!(shown() == plain.rows("t") && node.rows("t") == plain.rows("t"));
        }
        drop(readers);
        for _ in 0..2 {
            meshrow_store::check_structure(node.db.connection()).unwrap();
            for key in (0..KEYS).map(|key| [Value::Integer(key)]) {
                assert_eq!(
                    node.db.inspect(1, &key).unwrap().1,
                    early.db.inspect(1, &key).unwrap().1
                );
            }
            node.reopen();
        }
    }
}

#[test]
fn commits_that_race_the_frames_ahead_leave_another_program_and_a_recovery_the_same_rows() {
    for seed in seeds(0..2) {
        let (rng, [mut node, mut plain]) = (&mut Rng::with_seed(seed), fleet(T));
        let (program, mut times) = (Connection::open(node.path()).unwrap(), 1..);
        for _ in 0..8 {
            let large = random(rng, times.next().unwrap(), 5000);
            let mut shadow = shadow_with(&mut node, &large, 48 << 20);
            let mut publication = begin_publication(&mut node, &shadow);
            for _ in 0..rng.usize(..4) {
                let (is_over, mut txns) = (AtomicBool::new(false), Vec::new());
                std::thread::scope(|scope| {
                    let round =
                        scope.spawn(|| (publication.write_ahead(), is_over.store(true, Relaxed)));
                    while !is_over.load(Relaxed) && txns.len() < 20 {
                        let count = [3, 50, 500][rng.usize(..3)];
                        txns.push(random(rng, times.next().unwrap(), count));
                        node.apply(&[&txns[txns.len() - 1]]);
                    }
                    round.join().unwrap().0.unwrap();
                });
                apply(&mut shadow, &Vec::from_iter(&txns));
                plain.apply(&Vec::from_iter(&txns));
                assert!(rows(&program, "t") == plain.rows("t"), "nothing of it shows yet");
            }
            assert!(rows_after_crash(&node) == plain.rows("t"));
            // One in four is given up.
            if let Some(publication) = Some(publication).filter(|_| rng.u8(..4) > 0) {
                node.db.publish(publication, &mut shadow, Commit::default()).unwrap();
                plain.apply(&[&large]);
            }
            assert!(checked_rows(&program) == plain.rows("t"));
            assert!(rows_after_crash(&node) == plain.rows("t"));
        }
    }
}

#[test]
fn a_file_that_is_written_ahead_as_it_arrives_comes_out_as_its_shadow_whatever_either_side_changes()
{
    for seed in seeds(0..4) {
        let (rng, [mut node, mut donor]) = (&mut Rng::with_seed(seed), fleet(T));
        let (program, mut times) = (Connection::open(node.path()).unwrap(), 1..);
        let mut draw = |rng: &mut Rng, counts: [usize; 3]| {
            let count = counts[rng.usize(..3)];
            random(rng, times.next().unwrap(), count)
        };
        // Its pages are blank, but not free.
        donor.write(1, &["INSERT INTO t VALUES (-1, 0, zeroblob(5000))"]);
        for _ in 0..4 {
            donor.apply(&[&draw(rng, [5, 500, 3000])]);
            let (still, dir) =
                (donor.still().unwrap().finish().unwrap(), node.path().with_file_name(""));
            let (mut image, mut staged) =
                (vec![0; still.bytes() as usize], StagedFile::create(&dir).unwrap());
            still.read(0, &mut image).unwrap();
            let begin = || node.db.begin_early_publication(staged.arrived()).unwrap();
            let mut publication = std::iter::repeat_with(begin).flatten().next().unwrap();
            for chunk in image.chunks(256 << 10) {
                staged.push(chunk).unwrap();
                rng.bool().then(|| publication.write_arrived().unwrap());
                // The largest overwrite every frame so far.
                node.apply(&[&draw(rng, [1, 20, [20, 2000][seed as usize % 2]])]);
            }
            let mut shadow = Database::shadow(staged.still(&dir).unwrap(), &dir).unwrap();
            apply(&mut shadow, &[&draw(rng, [1, 50, 500])]);
            publication.turn_to(shadow.pages().unwrap());
            for _ in 0..rng.usize(..3) {
                publication.write_ahead().unwrap();
                apply(&mut shadow, &[&draw(rng, [1, 50, 500])]);
                node.apply(&[&draw(rng, [1, 50, 500])]);
            }
            assert!(rows_after_crash(&node) == node.rows("t"), "nothing of it shows yet");
            let expected = rows(shadow.connection(), "t");
            node.db.publish(publication, &mut shadow, Commit::default()).unwrap();
            assert!(checked_rows(&program) == expected && rows_after_crash(&node) == expected);
        }
    }
}

#[test]
fn a_shadow_that_has_missed_a_pruning_takes_the_files_later_writes_alike() {
    let (rng, [mut node, mut plain]) = (&mut Rng::with_seed(1), fleet(T));
    let first =
        [node.write(1, &["INSERT INTO t VALUES (-1, 1, x'')"]), node.write(2, &["DELETE FROM t"])];
    let large = random(rng, 10, 1000);
    let shadow = shadow_with(&mut node, &large, 48 << 20);
    plain.apply(&[&first[0], &first[1], &large]);
    let mut times = 3..;
    publish(&mut node, shadow, |node| {
        node.prune(2);
        let txn = node.write(times.next().unwrap(), &["REPLACE INTO t VALUES (-1, random(), x'')"]);
        plain.apply(&[&txn]);
        vec![txn]
    });
    assert!(node.rows("t") == plain.rows("t") && node.db.pruned() == 0);
    assert!(node.db.inspect(1, &[Value::Integer(-1)]).unwrap().0.is_some());
}

#[test]
fn the_writer_writes_only_what_has_changed_since_the_last_round() {
    let (rng, [mut node]) = (&mut Rng::with_seed(1), fleet(T));
    let mut shadow = shadow_with(&mut node, &random(rng, 1, 20_000), 48 << 20);
    let mut publication = begin_publication(&mut node, &shadow);
    assert!(publication.write_ahead().unwrap() > 2 << 20);
    let before = node.db.usage().unwrap();
    node.db.publish(publication, &mut shadow, Commit::default()).unwrap();
    let after = node.db.usage().unwrap();
    assert!(after.wal > before.wal + (2 << 20) && after.wal_file < before.wal_file + (16 << 10));
}

#[test]
fn a_power_cut_around_its_commit_leaves_the_file_whole() {
    for seed in seeds(0..1) {
        cut_the_power_during(seed, |node, rng, history| {
            let time = history.len() as u64;
            if rng.u8(..5) > 0 {
                return node.apply(&[&random(rng, time, 40)]);
            }
            let large = random(rng, time, 300);
            let meanwhile = |node: &mut Node| {
                let txn = random(rng, time, 40);
                node.apply(&[&txn]);
                history.push(contents(node.db.connection()));
                vec![txn]
            };
            let shadow = shadow_with(node, &large, 48 << 20);
            publish(node, shadow, meanwhile);
        });
    }
}
