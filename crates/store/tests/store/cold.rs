//! A file that the kernel's cache lacks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use meshrow_store::{Database, PageScan, pages_read_ahead, set_machine_memory};

use crate::node::{Node, Txn, fleet};
use crate::power::contents;

const T: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a)";

fn fill(node: &mut Node) -> Txn {
    let keys = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40000)";
    let rows = "SELECT i, i * 7919 % 40000, zeroblob(300 + i % 2 * 600) FROM n";
    node.write(1, &[&format!("{keys} INSERT INTO t {rows}")])
}

/// Of this thread, the bytes that it has had the disk read, and how often it has waited for a page of a map.
fn disk_use() -> (u64, u64) {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    let bytes = counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")?.parse().ok());
    let stat = fs::read_to_string("/proc/thread-self/stat").unwrap();
    let faults = stat.rsplit_once(") ").unwrap().1.split(' ').nth(9).unwrap().parse();
    (bytes.unwrap(), faults.unwrap())
}

/// Opens the node again with none of its file in the cache.
fn chill(node: Node) -> Node {
    let (path, Node { db, dir, origin }) = (node.path(), node);
    db.close().unwrap();
    drop_from_cache(&File::open(&path).unwrap());
    Node { db: Database::open_with(&path, PageScan::Recent).unwrap(), dir, origin }
}

fn drop_from_cache(file: &File) {
    file.sync_all().unwrap();
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
}

/// Reads the file's first bytes, and gives how many of them the disk had to.
fn uncached(file: &File, len: u64) -> u64 {
    let (before, mut block) = (disk_use().0, [0; 4096]);
    (0..len / 4096).for_each(|at| file.read_exact_at(&mut block, at * 4096).unwrap());
    disk_use().0 - before
}

/// A file system in memory has no cache to lack anything.
fn has_disk() -> bool {
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(&[1; 8192], 0).unwrap();
    drop_from_cache(&file);
    uncached(&file, 8192) > 0
}

#[test]
fn peers_rows_are_asked_of_the_disk_together_and_come_out_the_same() {
    let [mut origin, mut node] = fleet(T);
    let loaded = fill(&mut origin);
    node.apply(&[&loaded]);
    let mut node = chill(node);
    let mut change = |time| {
        let sql = format!("UPDATE t SET a = a + 20000, b = {time} WHERE k % 401 = {}", time * 19);
        origin.write(time, &[&sql])
    };
    let (txns, mut waits) = (Vec::from_iter((2..20).map(&mut change)), 0);
    for txn in &txns {
        let (before, is_cold) = (disk_use().1, pages_read_ahead() > 0);
        node.apply(&[txn]);
        waits += if is_cold { disk_use().1 - before } else { 0 };
        // It takes a look that often whether it has had to wait.
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let asked = pages_read_ahead();
    assert!(asked > 1000 && waits < asked / 2 || !has_disk(), "{waits} of {asked}");
    assert_eq!(contents(node.db.connection()), contents(origin.db.connection()));
}

#[test]
fn a_packed_copy_takes_the_place_of_a_cold_file_without_waiting_for_each_old_page() {
    let [mut donor, mut node] = fleet(T);
    node.apply(&[&fill(&mut donor)]);
    donor.write(2, &["UPDATE t SET b = zeroblob(length(b) - 1)"]);
    let mut node = chill(node);
    node.db.sync_commits(true).unwrap();
    let (before, pages) = (disk_use().1, node.path().metadata().unwrap().len() / 4096);
    node.db.replace_with(&donor.db).unwrap();
    let waits = disk_use().1 - before;
    assert!(waits < pages / 4, "{waits} waits for {pages} pages");
    assert_eq!(contents(node.db.connection()), contents(donor.db.connection()));
}

#[test]
fn a_scan_of_a_file_that_does_not_fit_leaves_the_cache_as_it_was() {
    for fits in [false, true] {
        let [mut node] = fleet(T);
        fill(&mut node);
        let mut node = chill(node);
        let (file, len) = (File::open(node.path()).unwrap(), node.path().metadata().unwrap().len());
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random).unwrap();
        uncached(&file, len / 8);
        set_machine_memory(if fits { u64::MAX } else { len / 4 });
        let pages = node.db.still(node.dir.path()).unwrap().finish().unwrap();
        pages.verify(|| true).unwrap();
        drop(pages);
        let (hot, all) = (uncached(&file, len / 8), uncached(&file, len));
        assert!(hot < len / 64, "the scan dropped {hot} bytes that were in use");
        assert_eq!(all > len / 2, !fits && has_disk(), "{all} of {len}");
    }
}
