//! Work that needs more room than the disk has waits, and the node goes on.

use std::path::Path;
use std::process::Command;

use meshrow_fleet::LinkSettings;
use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::catch_up::write_much;
use crate::confined::SmallDisk;
use crate::harness::{ITEMS, TestFleet, converges, eventually, numbers};
use crate::joining::secret;
use crate::process::{Process, meshrow};

const SECRET: &str = "--secret=0123456789abcdef";

fn found(dir: &Path) -> Process {
    assert!(meshrow("init", dir, &[SECRET]).status().unwrap().success());
    let node = Process::start(dir, &[SECRET]);
    node.http.await_health();
    node.http.migrate(&ITEMS.replace("value", "value, pad")).ok();
    node
}

/// Adds 4 MB of rows, and gives the token.
fn add_rows(node: &Process, lot: u32) -> String {
    let rows = format!("SELECT {lot} * 10000 + i, 0, randomblob(400) FROM n");
    node.http.write(&format!("{} INSERT INTO items {rows}", numbers(10_000))).token()
}

fn assert_storage_never_failed(mut node: Process) {
    node.child.kill().unwrap();
    assert!(!node.log.take().unwrap().join().unwrap().contains("storage failed"));
}

#[test]
#[ignore = "mounts a small disk"]
fn a_peers_small_change_to_many_pages_waits_for_room_while_other_writes_go_on() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(400));
    let origin = found(dir.path());
    (0..10).for_each(|lot| drop(add_rows(&origin, lot)));
    let args = ["--name=small", "--seed", &origin.peer, SECRET];
    disk.start(&args).terminate();
    let node = disk.start(&args);
    let (http, wide) = (&node.http, "UPDATE items SET value = 1 WHERE id > 0");
    for (round, change) in [(1, wide), (2, "CREATE INDEX by_pad ON items (pad)")] {
        disk.leave(30);
        if change == wide {
            http.write(wide).refused(413, "too_large", "disk");
        }
        let reply =
            if round == 1 { origin.http.write(change) } else { origin.http.migrate(change) };
        eventually("health says why", || http.get("/v1/health").body.contains("more of the disk"));
        http.write(&format!("INSERT INTO items VALUES (-{round}, 0, 0)")).ok();
        disk.clear();
        let total = http.rows_after(&reply.token(), "SELECT sum(value) FROM items");
        assert_eq!(total, json!([[100_000]]));
        http.await_health();
        if change == wide {
            // The WAL's file keeps its length, which would be room enough.
            http.post("/v1/compact", "").ok();
        }
    }
    assert_storage_never_failed(node);
}

#[test]
#[ignore = "mounts a small disk"]
fn compacting_uses_the_room_that_a_large_write_has_left_in_the_wal() {
    let disk = SmallDisk::of(900);
    let node = disk.start(&[]);
    node.http.migrate(ITEMS).ok();
    write_much(&node.http, 0, 40);
    node.http.write("UPDATE items SET value = randomblob(11000)").ok();
    let wal = disk.file().with_extension("db-wal").metadata().unwrap().len();
    assert!(wal > 40 << 20, "the WAL has only {wal} bytes");
    // The copy takes 48 MiB, and then needs 128 more.
    disk.leave(150);
    node.http.post("/v1/compact", "").ok();
    assert_eq!(node.http.count(), 4000);
    assert_storage_never_failed(node);
}

#[test]
#[ignore = "mounts a small disk"]
fn a_snapshot_of_changes_that_does_not_fit_is_declined_and_comes_once_there_is_room() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(900));
    let mut origin = found(dir.path());
    let node = disk.start(&["--name=small", "--seed", &origin.peer, SECRET, "--snapshot-mbit=1"]);
    origin.terminate();
    // While it has writes of its own to keep, it asks for changes and not for pages.
    let write = || node.http.write("REPLACE INTO items VALUES (0, 0, randomblob(50000))").ok();
    (0..500).for_each(|_| drop(write()));
    disk.leave(270);
    kill_process(node.pid(), Signal::STOP).unwrap();
    let origin = Process::start(dir.path(), &[SECRET, "--seed", &node.peer]);
    origin.http.await_health();
    let tokens: Vec<_> = (0..25).map(|lot| add_rows(&origin, lot)).collect();
    kill_process(node.pid(), Signal::CONT).unwrap();

    eventually("it declines", || {
        write();
        node.http.status()["warnings"].to_string().contains("snapshot")
    });
    disk.clear();
    assert_eq!(node.http.rows_after(&tokens[24], "SELECT count(*) FROM items"), json!([[250_001]]));
    assert_storage_never_failed(node);
}

#[test]
#[ignore = "mounts a small disk"]
fn a_file_with_many_unpruned_versions_opens_on_a_disk_with_little_room() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(600));
    let mut origin = found(dir.path());
    origin.http.migrate("CREATE TABLE names (name TEXT PRIMARY KEY)").ok();
    let mut node = disk.start(&["--name=small", "--seed", &origin.peer, SECRET]);
    // With a member away, nothing is pruned.
    origin.terminate();
    for lot in 0..10 {
        let names = format!("SELECT printf('%150d', {lot} * 20000 + i) FROM n");
        node.http.write(&format!("{} INSERT INTO names {names}", numbers(20_000))).ok();
    }
    node.terminate();
    disk.leave(20);
    let node = disk.start(&["--name=small", SECRET]);
    node.http.write("INSERT INTO names VALUES ('one more')").ok();
}

#[test]
#[ignore = "mounts a small disk"]
fn a_stream_of_large_transactions_waits_before_it_fills_the_disk() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(900));
    let origin = found(dir.path());
    let node = disk.start(&["--name=small", "--seed", &origin.peer, SECRET]);
    disk.leave(100);
    (0..30).for_each(|lot| drop(add_rows(&origin, lot)));
    eventually("health says why", || node.http.get("/v1/health").body.contains("disk"));
    node.http.write("INSERT INTO items VALUES (-1, 0, 0)").ok();
    disk.clear();
    converges("it has all", || node.http.count() == 300_001);
    assert_storage_never_failed(node);
}

#[test]
#[ignore = "mounts a small disk"]
fn other_programs_can_open_the_file_while_the_disk_is_full() {
    let disk = SmallDisk::of(120);
    let node = disk.start(&[]);
    node.http.migrate(ITEMS).ok();
    node.http.write("INSERT INTO items VALUES (1, 'kept')").ok();
    let (mut reads, insert) = (0, "REPLACE INTO items VALUES (2, randomblob(200000))");
    // The node gives some room back each time that it tries to open its files.
    eventually("it has been read many times", || {
        disk.leave(0);
        node.http.write(insert);
        let mut shell = Command::new("sqlite3");
        shell.args(["-readonly", "-cmd", ".timeout 5000"]).arg(disk.path().join("node/data.db"));
        let output = disk.enter(shell.arg("SELECT value FROM items LIMIT 1")).output().unwrap();
        assert_eq!(output.stdout, b"kept\n", "{output:?}");
        reads += u32::from(node.http.status()["state"] == "read_only");
        reads == 20
    });
}

#[test]
#[ignore = "mounts a small disk"]
fn a_large_transaction_that_partners_still_ask_for_does_not_fill_the_disk() {
    let (fleet, disk) = (TestFleet::up(4, 4), SmallDisk::of(160));
    let origin = fleet.node("n0").unwrap();
    let links = format!("--links={}", fleet.dir().join("links.toml").display());
    let place = ["--region", &origin.region, "--seed", &origin.peer.to_string()];
    let node = disk.start(&[&["--name=small", &links, &secret(&fleet)], &place[..]].concat());
    fleet.set_links(LinkSettings { wan_mbit: Some(40.), ..Default::default() }).unwrap();
    // The disk has room for four copies, and not for five.
    let insert = format!("{} INSERT INTO items SELECT i, randomblob(1000000) FROM n", numbers(36));
    fleet.n(0).write(&insert).ok();
    converges("all have it", || fleet.all().iter().chain([&node.http]).all(|it| it.count() == 36));
    eventually("it is in the file", || disk.file().metadata().unwrap().len() > 36_000_000);
    assert_storage_never_failed(node);
}

#[test]
#[ignore = "mounts a small disk"]
fn wide_updates_with_no_room_are_refused_on_the_writer_or_off_it_and_the_next_write_is_taken() {
    let disk = SmallDisk::of(400);
    let mut node = disk.start(&[]);
    node.http.migrate(&ITEMS.replace("value", "value, pad")).ok();
    // Two copies of these pages do not fit, even if the node gives up its whole log meanwhile.
    (0..10).for_each(|lot| drop(add_rows(&node, lot)));
    node.terminate();
    let node = disk.start(&[]);
    // It stays on the writer only if the machine is quick. The store's `room` tests always stage that.
    let wide = "UPDATE items SET value = 1 WHERE id % 4 = 0";
    // This much SQL is never tried on the writer.
    let long = format!("{wide} /*{}*/", " ".repeat(1 << 20));
    for update in [wide, &long].repeat(5) {
        disk.leave(30);
        node.http.write(update).refused(413, "too_large", "disk");
    }
    node.http.write("INSERT INTO items VALUES (-1, 7, 0)").ok();
    assert_eq!(node.http.rows("SELECT sum(value) FROM items"), json!([[7]]));
    assert_storage_never_failed(node);
}
