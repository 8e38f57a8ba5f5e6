//! Small writes that pass slow ones on the same rows, while their node is killed.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

const ROWS: u64 = 3000;

/// How many of one client's writes were sent, and how many of those acknowledged.
#[derive(Default)]
struct Count(AtomicU64, AtomicU64);

impl Count {
    fn write(&self, node: &Http, sql: &str) {
        self.0.fetch_add(1, SeqCst);
        let reply = node.write(sql);
        assert!(matches!(reply.status, 0 | 200), "{sql}: {}", reply.body);
        self.1.fetch_add(u64::from(reply.status == 200), SeqCst);
    }

    fn allows(&self, committed: u64) -> bool {
        (self.1.load(SeqCst)..=self.0.load(SeqCst)).contains(&committed)
    }
}

#[test]
fn no_slow_write_revives_a_row_or_loses_an_update_to_one_that_passed_it() {
    let fleet = TestFleet::up(2, 1);
    let node = &fleet.n(0);
    node.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, rounds INTEGER)").ok();
    node.write(&format!("{} INSERT INTO t SELECT i - 1, 0, 0 FROM n", numbers(ROWS))).ok();
    // A value this large makes a write slow, however fast the machine.
    let slow_sql =
        "UPDATE t SET n = n + 1, rounds = rounds + (SELECT length(hex(zeroblob(2e6))) > 0)";
    let ([slow, bumps, deletes], passed) = (<[Count; 3]>::default(), AtomicU64::new(0));
    for kill in 1..=4 {
        let stop = AtomicBool::new(false);
        let repeat = |write: &dyn Fn()| {
            while !stop.load(SeqCst) {
                write();
            }
        };
        std::thread::scope(|scope| {
            let stopper = StopOnDrop(&stop);
            scope.spawn(|| repeat(&|| bumps.write(node, "UPDATE t SET n = n + 1 WHERE id = 0")));
            scope.spawn(|| {
                let next = || (deletes.1.load(SeqCst) + 1).min(kill * ROWS / 8);
                repeat(&|| {
                    deletes.write(node, &format!("DELETE FROM t WHERE id BETWEEN 1 AND {}", next()))
                });
            });
            scope.spawn(|| {
                repeat(&|| {
                    let before = bumps.1.load(SeqCst);
                    slow.write(node, slow_sql);
                    passed.fetch_add(u64::from(bumps.1.load(SeqCst) >= before + 5), SeqCst);
                });
            });
            eventually("slow writes have been passed", || passed.load(SeqCst) >= 5 * kill);
            scope.spawn(|| fleet.kill("n0").unwrap());
            drop(stopper);
        });
        fleet.start("n0").unwrap();
        fleet.converge();
        for node in fleet.all() {
            let rows = node.rows(
                "SELECT min(rounds), max(rounds), sum(n - rounds), min(id) FILTER (WHERE id > 0) FROM t",
            );
            let [least, most, bumped, first] = [0, 1, 2, 3].map(|at| rows[0][at].as_u64().unwrap());
            assert!(least == most && slow.allows(most) && bumps.allows(bumped), "{rows}");
            assert!(first > deletes.1.load(SeqCst).min(kill * ROWS / 8), "{rows}");
        }
    }
}
