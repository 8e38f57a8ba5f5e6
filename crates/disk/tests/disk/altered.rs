//! A large write whose tables are altered while its shadow does rows again.

use std::time::Duration;

use meshrow_disk::Options;
use tempfile::tempdir;

use crate::host::{Host, block_on_within};

const ROWS: i64 = 100_000;
const SMALL_ROWS: i64 = 40;
/// The most changes beside one large write.
const CHANGES: i64 = 150;

/// Small writes go to `s`, which the large one writes too. It has so few rows that no change to it needs a shadow.
fn keeps_all_rows_beside(change: fn(i64) -> String) {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let spare = String::from_iter((0..CHANGES).map(|at| format!("c{at} DEFAULT 'spare', ")));
    host.change_schema(&format!("CREATE TABLE s (k INTEGER PRIMARY KEY, {spare} n, word)"));
    let numbers = |count| {
        format!("WITH s0(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s0 LIMIT {count}) INSERT INTO")
    };
    let write = |sql: &[&str]| {
        let write = host.disk.write(sql.iter().map(|it| (*it).into()).collect(), None);
        async { drop(write.await.unwrap()) }
    };
    let patience = Duration::from_secs(300);
    let fill = [
        format!("{} t SELECT i, 0 FROM s0", numbers(ROWS)),
        format!("{} s (k, n, word) SELECT i, 0, 'word ' || i FROM s0", numbers(SMALL_ROWS)),
    ];
    block_on_within(patience, write(&[&fill[0], &fill[1]]));
    let shadows = host.disk.stats().prepared;
    let large = write(&[
        "SELECT length(hex(zeroblob(1000000)))",
        "UPDATE t SET v = v + 1",
        "UPDATE s SET n = n + 1000",
    ]);
    let passed = std::thread::scope(|scope| {
        let large = scope.spawn(|| block_on_within(patience, large));
        let rounds = (0..CHANGES).take_while(|_| !large.is_finished()).map(|round| {
            host.write(&format!("UPDATE s SET n = n + 1 WHERE k = {}", round % SMALL_ROWS))
                .unwrap();
            host.change_schema(&change(round));
        });
        rounds.count() as i64
    });
    let found = ["count(*) FROM s WHERE word = 'word ' || k", "sum(n) FROM s", "sum(v) FROM t"];
    assert_eq!(
        found.map(|it| host.number(&format!("SELECT {it}"))),
        [SMALL_ROWS, 1000 * SMALL_ROWS + passed, ROWS]
    );
    assert_eq!(host.disk.stats().prepared, shadows + 1, "the writer took it in itself");
}

#[test]
fn a_large_write_loses_no_row_to_an_added_column() {
    keeps_all_rows_beside(|at| format!("ALTER TABLE s ADD new{at}"));
}

#[test]
fn a_large_write_loses_no_row_to_a_dropped_column() {
    keeps_all_rows_beside(|at| format!("ALTER TABLE s DROP c{at}"));
}

#[test]
fn a_large_write_shifts_no_value_if_one_column_is_dropped_and_another_added() {
    keeps_all_rows_beside(|at| format!("ALTER TABLE s DROP c{at}; ALTER TABLE s ADD new{at}"));
}
