//! Batches in which SQL and the direct editor take turns at the same pages.

use fastrand::Rng;
use meshrow_store::{Database, Limits, open_to_read};

use crate::node::{Node, Txn, fleet, rows, seeds, statements};

const SCHEMA: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY, a CHECK (a IS NOT 'no'), b);
    CREATE INDEX by_a ON t (a); CREATE INDEX by_size ON t (length(b)) WHERE a > 20";

fn change(rng: &mut Rng) -> String {
    let (from, count, a, bytes) = (rng.u32(..400), rng.u32(..60), rng.u32(..50), rng.u32(..3000));
    let keys = format!("k BETWEEN {from} AND {from} + {count}");
    match rng.u8(..4) {
        0 => format!("DELETE FROM t WHERE {keys}"),
        1 => format!("UPDATE t SET a = {a} + k % 3 WHERE {keys}"),
        _ => format!(
            "WITH RECURSIVE n(k) AS (SELECT {from} UNION ALL SELECT k + 1 FROM n WHERE {keys})
             REPLACE INTO t (k, a, b) SELECT k, {a}, printf('%.{bytes}c', 'x') FROM n"
        ),
    }
}

/// One batch, which the same seed makes alike on any node.
fn play(node: &mut Node, seed: u64, time: u64, peers: &[Txn]) {
    let (rng, mut stamp) = (&mut Rng::with_seed(seed), node.stamp(time));
    let mut run = |db: &mut Database, sql: &[&str]| {
        stamp.time += 1;
        db.run_local(&statements(sql), stamp, &Limits::default()).map(drop)
    };
    let db = &mut node.db;
    db.begin().unwrap();
    for txn in peers {
        match rng.bool() {
            true => _ = db.apply_rows(txn.stamp, &txn.rows).unwrap(),
            false => _ = db.apply_together(&[(txn.stamp, &txn.rows)]).unwrap(),
        }
        let id = txn.stamp.time;
        match rng.u8(..9) {
            0 => db.retract(1).unwrap(),
            1 => {
                assert!(run(db, &[&change(rng), "INSERT INTO t (k, a) VALUES (-1, 'no')"]).is_err())
            }
            2 => assert!(run(db, &["INSERT OR ROLLBACK INTO t (k, a) VALUES (-1, 'no')"]).is_err()),
            3 => {
                let ddl =
                    format!("CREATE TABLE u{id} (k PRIMARY KEY); CREATE INDEX i{id} ON t (a, k)");
                let ddl = meshrow_schema::plan(db.catalog(), &[&ddl]).unwrap().encode();
                assert!(db.apply_schema(&ddl).unwrap());
                run(db, &[&format!("INSERT INTO u{id} VALUES (1)")]).unwrap();
            }
            4 => db.put_meta("note", &id.to_le_bytes().repeat(rng.usize(..500))).unwrap(),
            _ => run(db, &[&change(rng)]).unwrap(),
        }
    }
    if rng.bool() {
        db.write_ahead().unwrap();
    }
    if rng.u8(..5) == 0 { db.rollback() } else { db.commit() }.unwrap();
}

fn assert_alike(nodes: [&Node; 2], context: &str) {
    let [ours, theirs] = nodes.map(|node| {
        let conn = open_to_read(&node.path()).unwrap();
        assert_eq!(rows(&conn, "pragma_integrity_check"), ["'ok'"], "{context}");
        ["t", "_meshrow_meta", "_meshrow_recent"].map(|table| rows(&conn, table))
    });
    assert!(ours == theirs, "{context}");
}

#[test]
fn mixed_batches_leave_what_sql_alone_does_through_failures_and_rollbacks() {
    for seed in seeds(0..12) {
        let ([mut peer, mut direct, mut plain], mut rng) = (fleet(SCHEMA), Rng::with_seed(seed));
        plain.db.set_direct(false);
        plain.origin = direct.origin;
        for time in (100..1500).step_by(100) {
            let txns: Vec<_> =
                (0..6).map(|at| peer.write(time + at, &[&change(&mut rng)])).collect();
            let batch = rng.u64(..);
            [&mut direct, &mut plain].into_iter().for_each(|it| play(it, batch, time + 10, &txns));
            assert_alike([&direct, &plain], &format!("seed {seed}, time {time}"));
        }
        direct.reopen();
        assert_alike([&direct, &plain], &format!("seed {seed}"));
    }
}

#[test]
fn a_batch_that_outgrows_memory_and_changes_its_pages_again_survives_a_crash() {
    let [mut peer, mut node] = fleet(SCHEMA);
    let fill = "WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n WHERE k < 700)
                INSERT INTO t SELECT k, 0, zeroblob(60000) FROM n";
    let txns = [peer.write(1, &[fill]), peer.write(2, &["UPDATE t SET a = k"])];
    node.batch(|db| txns.iter().for_each(|txn| _ = db.apply_rows(txn.stamp, &txn.rows).unwrap()));
    let (dir, files) = (node.dir.path(), crate::power::image(node.dir.path()));
    let dir = crate::power::after_cut(dir, &crate::power::journals(dir), &files).unwrap();
    let db = Database::open(&dir.path().join("data.db")).unwrap();
    assert_eq!(
        rows(db.connection(), "(SELECT sum(a), sum(length(b)) FROM t)"),
        ["245350 42000000"]
    );
    assert_eq!(rows(db.connection(), "pragma_integrity_check"), ["'ok'"]);
}

#[test]
fn a_refused_statement_that_changed_more_than_memory_holds_leaves_the_rest_of_its_batch() {
    let [mut node] = fleet(SCHEMA);
    let fill = "WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n WHERE k < 400)
                INSERT INTO t SELECT k, 0, zeroblob(60000) FROM n";
    node.write(1, &[fill]);
    let (stamps, limits) = ([2, 3].map(|time| node.stamp(time)), Limits::default());
    node.batch(|db| {
        db.run_local(&statements(&["UPDATE t SET a = 1 WHERE k <= 3"]), stamps[0], &limits)
            .unwrap();
        let refused = statements(&["UPDATE t SET a = iif(k < 400, 1000, 'no')"]);
        let error =
            crate::node::client_error(db.run_local(&refused, stamps[1], &limits).unwrap_err());
        assert_eq!(error.code, meshrow_model::Code::Constraint);
    });
    assert_eq!(node.rows("(SELECT sum(a), sum(length(b)) FROM t)"), ["3 24000000"]);
    assert_eq!(node.rows("pragma_integrity_check"), ["'ok'"]);
}

#[test]
fn rows_find_their_places_after_a_long_batch_is_rolled_back() {
    let [mut peer, mut node] = fleet(SCHEMA);
    let txns = [0, 1, 2, 3].map(|part| {
        let fill = format!(
            "WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n WHERE k < 2000)
             INSERT INTO t SELECT 4 * k + {part}, k % 50, zeroblob(300) FROM n"
        );
        peer.write(part + 1, &[&fill])
    });
    node.apply(&[&txns[0]]);
    node.db.begin().unwrap();
    // The update goes through the inner pages as the inserts have left them, and changes none.
    for txn in [&txns[1], &txns[2], &peer.write(5, &["UPDATE t SET a = a + 1"])] {
        node.db.apply_rows(txn.stamp, &txn.rows).unwrap();
    }
    node.db.rollback().unwrap();
    node.apply(&[&txns[3]]);
    assert_eq!(node.rows("(SELECT k % 4, count(*) FROM t GROUP BY 1)"), ["0 2000", "3 2000"]);
    assert_eq!(node.rows("pragma_integrity_check"), ["'ok'"]);
}
