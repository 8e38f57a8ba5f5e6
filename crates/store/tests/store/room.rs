//! Writes that the disk has no room for. They are given no turn, so none is ever too slow for the writer.

use std::process::Command;
use std::sync::Arc;

use meshrow_model::Code;
use meshrow_store::Limits;
use meshrow_store::budget::free_disk;

use crate::node::{client_error, fleet, rows, statements};

/// Runs the calling test again, in a process whose temporary directory is a small disk.
fn on_a_small_disk(test: impl FnOnce()) {
    const INSIDE: &str = "MESHROW_TEST_ON_SMALL_DISK";
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    let dir = tempfile::tempdir().unwrap();
    let script =
        r#"mount -t tmpfs -o size=200m none "$TMPDIR" && exec "$0" --ignored --exact "$1""#;
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--mount", "sh", "-c", script]);
    again.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
    let output = again.env(INSIDE, "1").env("TMPDIR", dir.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
}

/// Has a wide update refused with 30 MiB free, in each of some batches whose pages may take `room`.
fn refuse_wide_updates(batches: u64, room: u64) {
    let [mut node] = fleet("CREATE TABLE items (id INTEGER PRIMARY KEY, value, pad)");
    let numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 10000)";
    for lot in 1..=6 {
        let rows = format!("SELECT {lot} * 10000 + i, 0, randomblob(400) FROM n");
        node.write(lot, &[&format!("{numbers} INSERT INTO items {rows}")]);
        // Each close empties the write-ahead log, so that nothing gives room back later.
        node.reopen();
    }
    let spare = free_disk(node.dir.path()) - (30 << 20);
    let other = node.dir.path().join("other");
    std::fs::write(&other, vec![1; spare as usize]).unwrap();
    let wide = statements(&["UPDATE items SET value = 1 WHERE id % 4 = 0"]);
    for batch in 0..batches {
        let stamp = node.stamp(10 + batch);
        let outcome = node.batch(|db| {
            let outcome =
                db.within_room(room, |_| 0, |db| db.run_local(&wide, stamp, &Limits::default()));
            if room == u64::MAX {
                // Nothing keeps the changed pages out of the commit, so it must have the room.
                std::fs::remove_file(&other).unwrap();
            }
            outcome
        });
        let error = client_error(outcome.map(drop).unwrap_err());
        assert!(error.code == Code::TooLarge && error.error.contains("temporary"), "{error:?}");
        let written = node.db.usage().unwrap().wal;
        assert!(written <= room / 2, "the commit wrote {written} bytes");
    }
    node.write(20, &["INSERT INTO items VALUES (-1, 7, 0)"]);
    assert_eq!(rows(node.db.connection(), "(SELECT sum(value) FROM items)"), ["7"]);
}

#[test]
fn a_commit_is_journalled_only_once_the_room_that_it_counted_on_is_back() {
    let [mut node] = fleet("CREATE TABLE items (id INTEGER PRIMARY KEY, value)");
    let (folder, token) = (node.path().with_extension("db-patches"), Arc::new(()));
    let journal = || folder.join("1").metadata().unwrap().len();
    let large = |id| format!("INSERT INTO items VALUES ({id}, randomblob(1000000))");
    (1..=10).for_each(|id| drop(node.write(id, &[&large(id)])));
    assert!(node.db.cut_wal().unwrap());
    let before = journal();
    node.db.await_room_of(Arc::downgrade(&token));
    (11..=30).for_each(|id| drop(node.write(id, &[&large(id)])));
    assert!(!node.db.cut_wal().unwrap());
    assert_eq!(journal(), before);
    drop(token);
    assert!(node.db.cut_wal().unwrap());
    assert!(journal() > before + 20_000_000);
}

#[test]
#[ignore = "mounts a small disk"]
fn a_write_with_no_room_to_keep_its_old_pages_is_refused_and_the_next_is_taken() {
    on_a_small_disk(|| refuse_wide_updates(1, u64::MAX));
}

#[test]
#[ignore = "mounts a small disk"]
fn a_batch_leaves_out_the_pages_of_a_refused_write_if_they_do_not_fit() {
    on_a_small_disk(|| refuse_wide_updates(5, 14 << 20));
}
