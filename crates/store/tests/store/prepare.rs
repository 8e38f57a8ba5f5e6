//! Large transactions that are merged into a fork while the file takes others.

use std::sync::mpsc;

use fastrand::Rng;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_store::Readers;

use crate::node::{Node, Txn, fleet, rows, seeds};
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

/// Does `meanwhile` both before and after the thread ends, and says whether the fork was committed.
fn prepare(node: &mut Node, large: &Txn, mut meanwhile: impl FnMut(&mut Node)) -> bool {
    let (over, wait) = mpsc::channel();
    let (scratch, when_over) = (node.path().with_file_name(""), move || over.send(()).unwrap());
    node.db.prepare_rows((large.stamp, large.rows.clone()), &scratch, when_over).unwrap();
    meanwhile(node);
    wait.recv().unwrap();
    meanwhile(node);
    let Some(prepared) = node.db.take_prepared() else { return false };
    node.db.commit_prepared(prepared, |fork| fork.put_meta("large", &[1])).unwrap();
    true
}

#[test]
fn rows_and_versions_are_as_if_it_had_been_applied_in_its_turn() {
    for seed in seeds(0..4) {
        let (rng, [mut node, mut plain, mut early]) = (&mut Rng::with_seed(seed), fleet(T));
        node.db.set_recent_versions_limit([8 << 10, 48 << 20][seed as usize % 2]);
        let readers = Readers::open(&node.path());
        let shown = || readers.with(|conn| Ok(rows(conn, "t"))).unwrap();
        for round in 0..6 {
            // The others are stamped on both sides of it.
            let (times, time) = (round * 100 + 1..round * 100 + 150, round * 100 + 50);
            let large = random(rng, time, 2500);
            // How long a version is kept depends on the order, and the fork takes this first.
            early.apply(&[&large]);
            let meanwhile = |node: &mut Node| {
                for _ in 0..rng.usize(..30) {
                    let time = rng.u64(times.clone());
                    let txn = random(rng, time, 100);
                    [&mut *node, &mut plain, &mut early]
                        .into_iter()
                        .for_each(|it| it.apply(&[&txn]));
                }
                node.batch(|db| db.put_meta("round", &[round as u8])).unwrap();
                assert!(shown() == plain.rows("t"), "nothing of it shows yet");
            };
            assert!(prepare(&mut node, &large, meanwhile));
            plain.apply(&[&large]);
            assert!(shown() == plain.rows("t") && node.rows("t") == plain.rows("t"));
            assert_eq!(node.db.meta("round").unwrap(), Some(vec![round as u8]));
            assert_eq!(node.db.meta("large").unwrap(), Some(vec![1]));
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
fn a_fork_that_the_file_has_overtaken_in_another_way_is_not_committed() {
    let changes: [fn(&mut Node); 4] = [
        |node| node.migrate(&format!("CREATE TABLE u{} (k PRIMARY KEY)", fastrand::u32(..))),
        |node| node.prune(1),
        |node| node.batch(|db| db.mend(1, &[Value::Integer(1)], None)).unwrap(),
        |node| node.db.replace_with(&fleet::<1>(T)[0].db).unwrap(),
    ];
    for change in changes {
        let (rng, [mut node]) = (&mut Rng::with_seed(1), fleet(T));
        node.apply(&[&random(rng, 1, 100)]);
        assert!(!prepare(&mut node, &random(rng, 2, 1000), change));
    }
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
                node.apply(&[&random(rng, time, 40)]);
                history.push(contents(node.db.connection()));
            };
            assert!(prepare(node, &large, meanwhile));
        });
    }
}
