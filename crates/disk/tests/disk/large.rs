//! Large work, and what may pass it.

use meshrow_core::engine::{Action, Event};
use meshrow_core::ids::{OriginId, TxnId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::Options;
use tempfile::tempdir;

use crate::host::{Host, copy, crash_into, wait_until};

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

/// A node with a large `t`, and the origin of an earlier run, which stands in for a peer.
fn filled(dir: &std::path::Path) -> (Host, OriginId) {
    let peer = Host::found(dir, Options::default()).opened.origin;
    let host = Host::start(dir, Options::default());
    commit_order(
        &host,
        &[next(
            &host,
            (peer, 0),
            Op::Insert,
            &Vec::from_iter(0..ROWS),
            "an older and longer value ",
        )],
    );
    (host, peer)
}

/// What SQLite plans by, once the file has been found sound.
fn checked_schema(host: &Host) -> String {
    let list = "SELECT group_concat(concat_ws(' ', rowid, name, tbl_name, sql)) FROM sqlite_schema";
    let conn = meshrow_store::open_to_read(host.disk.db_path()).unwrap();
    conn.execute_batch("BEGIN").unwrap();
    meshrow_store::check_structure(&conn).unwrap();
    conn.query_row(list, [], |row| row.get(0)).unwrap()
}

#[test]
fn rows_go_on_applying_while_an_index_builds_and_the_schema_ends_as_on_an_empty_node() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let ((host, peer), empty) = (filled(dir.path()), Host::found(other.path(), Options::default()));
    let mut keys = 0..;
    for ddl in [
        "create index if not exists \"by v\" on T (v DESC)",
        "ALTER TABLE t ADD COLUMN w INTEGER NOT NULL DEFAULT 1 CHECK (w > 0)",
        "CREATE INDEX part ON t (upper(v), w) WHERE k % 2 = 0; ALTER TABLE t RENAME w TO x",
    ] {
        [&empty, &host].into_iter().for_each(|it| it.change_schema(ddl));
        while !host.disk.stats().unbuilt.is_empty() {
            let key = keys.next().unwrap();
            commit_order(&host, &[next(&host, (peer, 0), Op::Update, &[key], "peer")]);
            host.write(&format!("DELETE FROM t WHERE k = {}", ROWS - 1 - key)).unwrap();
        }
        assert_eq!(checked_schema(&host), checked_schema(&empty));
    }
    let passed = host.number("SELECT count(*) FROM t INDEXED BY \"by v\" WHERE v >= 'peer'");
    assert!(passed == keys.start && passed > 0 && host.disk.stats().rearranged == 2);
}

#[test]
fn a_node_that_stops_during_a_build_begins_it_again() {
    let dir = tempdir().unwrap();
    filled(dir.path()).0.change_schema("CREATE INDEX i ON t (v)");
    let host = Host::start(dir.path(), Options::default());
    wait_until("it is built", || host.disk.stats().unbuilt.is_empty());
    assert_eq!(
        host.number("SELECT k FROM t INDEXED BY i WHERE v = 'an older and longer value 7'"),
        7
    );
}

#[test]
fn writes_pass_a_change_that_drops_many_rows_and_an_index_that_replaces_another_comes_whole() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let ((host, peer), empty) = (filled(dir.path()), Host::found(other.path(), Options::default()));
    let first = "ALTER TABLE t ADD w; ALTER TABLE t ADD x DEFAULT 3; CREATE INDEX i ON t (v)";
    [&empty, &host].into_iter().for_each(|it| it.change_schema(first));
    let changes =
        ["DROP INDEX i; CREATE INDEX i ON t (v, x)", "ALTER TABLE t DROP w", "DROP TABLE t"];
    for (key, ddl) in (0..).zip(changes) {
        assert_eq!(host.number("SELECT count(*) FROM t WHERE v = 'passes' || k AND x = 3"), key);
        let (decree, small) =
            (host.decree(ddl), next(&host, (peer, 0), Op::Update, &[key], "passes"));
        host.act(Action::Author(decree));
        host.opened.run.apply([small]);
        let mut order = Vec::new();
        host.expect(|event| {
            if let Event::Committed(done) = event {
                order.extend(done.iter().map(|txn| txn.control().is_some()));
            }
            (order.len() == 2).then_some(())
        });
        empty.change_schema(ddl);
        assert_eq!((order, checked_schema(&host)), (vec![false, true], checked_schema(&empty)));
    }
}
