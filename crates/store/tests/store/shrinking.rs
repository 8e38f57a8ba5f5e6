//! What is known of a page must not outlive a shrinking that takes the page away.

use meshrow_store::Database;
use rusqlite::{Connection, OpenFlags};

use crate::node::{Node, fleet};
use crate::power::{Image, after_cut, contents, image, journals};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b)";
const FILL: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
    INSERT INTO t SELECT i, 2, printf('%.400c', 'x') FROM n LIMIT 4000";

fn checkpoint(node: &mut Node) {
    assert!(node.db.cut_wal().unwrap());
}

/// Starts a node on `node`'s journals, and on its other files as `lose` leaves them.
fn restart(node: &Node, lose: impl FnOnce(&mut Image)) -> Node {
    let (from, mut disk) = (node.dir.path(), image(node.dir.path()));
    lose(&mut disk);
    let dir = after_cut(from, &journals(from), &disk).unwrap();
    let mut db = Database::open(&dir.path().join("data.db")).unwrap();
    db.admit_readers().unwrap();
    Node { db, origin: node.origin, dir }
}

/// A node whose journal has patches for pages that its file has lost, and that file as last synced.
fn shrunk() -> (Node, Vec<u8>) {
    let [mut node, small] = fleet(T);
    node.write(1, &[FILL]);
    node.reopen();
    let [synced, _] = image(node.dir.path());
    node.write(2, &["UPDATE t SET a = 3"]);
    checkpoint(&mut node);
    node.db.replace_with(&small.db).unwrap();
    checkpoint(&mut node);
    assert!(image(node.dir.path())[0].len() < synced.len() / 10);
    (node, synced)
}

#[test]
fn a_file_that_kept_its_old_end_through_one_power_cut_is_mended_after_a_second() {
    let (node, synced) = shrunk();
    let mut node = restart(&node, |[file, _]| file.clone_from(&synced));
    node.write(1, &[FILL]);
    checkpoint(&mut node);
    node.write(3, &["UPDATE t SET b = printf('%.399c', 'x') || 'y'"]);
    checkpoint(&mut node);
    let again = restart(&node, |[file, _]| *file = synced);
    assert_eq!(contents(again.db.connection()), contents(node.db.connection()));
}

#[test]
fn a_hole_where_a_file_once_had_a_page_is_no_damage() {
    let [mut node, small] = fleet(T);
    node.write(1, &[FILL]);
    checkpoint(&mut node);
    // After a kill, the node writes the journals' pages again before it stops.
    let mut node = restart(&node, |_| ());
    node.db.replace_with(&small.db).unwrap();
    checkpoint(&mut node);

    // A checkpoint that stops at this read skips the pages that have changed since.
    node.write(2, &[FILL]);
    let reader =
        Connection::open_with_flags(node.path(), OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.execute_batch("BEGIN; PRAGMA schema_version").unwrap();
    node.write(3, &["UPDATE t SET a = 3 WHERE k < 2000"]);
    assert!(!node.db.cut_wal().unwrap());
    drop(reader);
    node.db.close().unwrap();
}
