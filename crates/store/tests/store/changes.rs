//! Streams of changes, and the forks that they are merged into. `property` checks the rule itself.

use meshrow_store::{Database, Exposure, Judge, Merge, Result, fork, write_changes};

use crate::node::{Node, fleet, rows};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a);
                 CREATE INDEX by_b ON t (b)";
const FILL: &str = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 9000)
                    INSERT INTO t SELECT i, random(), randomblob(200) FROM n";

fn changes_after(node: &Node, time: u64) -> Vec<u8> {
    let mut stream = Vec::new();
    write_changes(node.db.connection(), |stamp| stamp.time > time, &mut stream).unwrap();
    stream
}

/// Calls `meanwhile` after each part.
fn merged(node: &mut Node, mut stream: &[u8], meanwhile: impl Fn(&mut Node)) -> Result<Database> {
    let dir = node.path().with_file_name("");
    let still = node.db.still(&dir).and_then(Exposure::finish)?;
    let (original, mut db) = (fork(still.clone(), &dir)?, Database::fork(still, &dir)?);
    let (mut merge, mut judge) = (Merge::begin(&mut db)?, Judge::new(&original)?);
    while let Some(verdicts) = judge.next(&original, &mut stream, |_| true)? {
        merge.carry_out(&mut db, &verdicts)?;
        meanwhile(node);
    }
    merge.finish(&mut db).map(|()| db)
}

#[test]
fn a_fork_takes_a_merge_while_its_file_moves_on_and_then_replaces_it() {
    let [mut ours, mut theirs, mut replay] = fleet(T);
    let filled = ours.write(1, &[FILL]);
    theirs.apply(&[&filled]);
    let txns = [
        theirs.write(2, &["UPDATE t SET a = k, b = randomblob(99) WHERE k % 2 = 0"]),
        ours.write(3, &["UPDATE t SET a = -k WHERE k % 3 = 0", "DELETE FROM t WHERE k % 7 = 0"]),
        theirs.write(4, &["DELETE FROM t WHERE k % 5 = 0", "INSERT INTO t VALUES (70, 1, 2)"]),
    ];
    replay.apply(&[&filled, &txns[0], &txns[1], &txns[2]]);

    let scramble = |node: &mut Node| drop(node.write(9, &["UPDATE t SET b = randomblob(300)"]));
    let staged = merged(&mut ours, &changes_after(&theirs, 1), scramble).unwrap();
    ours.db.replace_with(&staged).unwrap();
    ours.reopen();
    assert_eq!(ours.rows("t"), replay.rows("t"));
    assert_eq!(ours.rows("pragma_integrity_check"), ["'ok'"]);
    let reader = meshrow_store::open_to_read(&ours.path()).unwrap();
    assert_eq!(rows(&reader, "pragma_journal_mode"), ["'wal'"]);
    // The tombstones came along: an older insert does not bring a row back.
    ours.apply(&[&filled]);
    assert_eq!(rows(ours.db.connection(), "t"), replay.rows("t"));
}

#[test]
fn a_stream_that_is_cut_short_is_refused_and_a_damaged_one_causes_no_panic() {
    let [mut ours, mut theirs] = fleet(T);
    theirs.write(1, &["INSERT INTO t VALUES (1, 2, 3), ('a', x'00', NULL), (2.5, 'text', 7)"]);
    theirs.write(2, &["UPDATE t SET a = 9 WHERE k = 1", "DELETE FROM t WHERE k = 'a'"]);
    let stream = changes_after(&theirs, 0);
    assert!(merged(&mut ours, &stream, |_| ()).is_ok());
    for at in 0..stream.len() {
        assert!(merged(&mut ours, &stream[..at], |_| ()).is_err(), "cut at {at}");
        for flip in [1, 0x80] {
            let mut damaged = stream.clone();
            damaged[at] ^= flip;
            let _ = merged(&mut ours, &damaged, |_| ());
        }
    }
    assert_eq!(ours.rows("t"), [""; 0]);
}
