//! A peer's large transaction, and what may pass it.

use meshrow_core::engine::Event;
use meshrow_core::ids::{OriginId, TxnId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::Options;
use tempfile::tempdir;

use crate::host::{Host, copy, crash_into};

const ROWS: i64 = 100_000;

/// The next transaction of an origin, which sets `v` in these rows.
pub fn next(host: &Host, (origin, skip): (OriginId, u64), op: Op, keys: &[i64], v: &str) -> Txn {
    let (held, clock) = host.disk.with_fleet_state(|it| (it.version(origin), it.clock()));
    let effect = |key: &i64| Effect {
        knew: Knew::Nothing { pruned: 0 },
        ..Effect::new(1, op, vec![Value::Integer(*key)], vec![(1, format!("{v}{key}").into())])
    };
    let id = TxnId { origin, version: held + 1 + skip };
    Txn::of_rows(id, clock + 1 + skip, Vec::new(), encode(keys.iter().map(effect)).into())
}

fn commit_order(host: &Host, txns: &[Txn]) -> Vec<TxnId> {
    host.notices.try_iter().count();
    host.opened.run.apply(txns.to_vec());
    let mut order = Vec::new();
    host.expect(|event| {
        if let Event::Committed(done) = event {
            order.extend(done.iter().map(Txn::id));
        }
        (order.len() == txns.len()).then_some(())
    });
    order
}

#[test]
fn small_transactions_pass_a_large_one_unless_they_follow_it_and_a_crash_loses_none() {
    let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
    // Origins of earlier runs stand in for peers.
    let a = Host::found(dir.path(), Options::default()).opened.origin;
    let b = Host::start(dir.path(), Options::default()).opened.origin;
    let host = Host::start(dir.path(), Options::default());
    let all: Vec<_> = (0..ROWS).collect();
    let txns = [
        next(&host, (b, 0), Op::Insert, &[-1], "first"),
        next(&host, (a, 0), Op::Insert, &all, "large"),
        next(&host, (a, 1), Op::Update, &[7], "follows"),
        next(&host, (b, 1), Op::Insert, &[-2], "passes"),
    ];
    assert_eq!(commit_order(&host, &txns), [0, 3, 1, 2].map(|at| txns[at].id()));
    host.write("UPDATE t SET v = 'own' WHERE k = 8").unwrap();

    let check = |host: &Host| {
        assert_eq!(host.rows(), ROWS + 2);
        assert_eq!(host.number("SELECT count(*) FROM t WHERE v = 'large' || k"), ROWS - 2);
        assert_eq!(host.number("SELECT sum(k) FROM t WHERE v IN ('follows7', 'own')"), 15);
    };
    check(&host);
    copy(dir.path(), image.path());
    drop(host);
    crash_into(image.path(), dir.path());
    check(&Host::open(dir.path(), Options::default()));
}
