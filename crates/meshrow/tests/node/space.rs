//! What a node's own files take of its disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rusqlite::{Connection, OpenFlags};
use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::confined::SmallDisk;
use crate::harness::{BINARY, Http, ITEMS, StopOnDrop, TestFleet, eventually, numbers};
use crate::process::{Process, meshrow};

const MIB: u64 = 1 << 20;

fn file_of(node: &Http) -> PathBuf {
    node.status()["db_path"].as_str().unwrap().into()
}

fn size(path: impl AsRef<Path>) -> u64 {
    fs::metadata(path).map_or(0, |file| file.len())
}

fn wal_size(file: &Path) -> u64 {
    size(file.with_extension("db-wal"))
}

/// Adds about 1 MiB to the WAL, and next to nothing to the log.
const CHURN: &str = "UPDATE items SET value = value + 1 WHERE id % 100 = 0";

fn start(dir: &Path, args: &[&str]) -> Process {
    let node = Process::start(dir, args);
    node.http.await_health();
    node
}

fn fill(node: &Http) {
    node.migrate(&ITEMS.replace("value", "value, pad")).ok();
    node.write(&format!(
        "{} INSERT INTO items SELECT i, 1000, zeroblob(20) FROM n",
        numbers(50_000)
    ))
    .ok();
}

/// Writes about `mebibytes` to the WAL while each of `readers` repeats `read`, and gives the WAL's
/// greatest size. No write may be refused.
fn churn_beside(
    node: &Http,
    file: &Path,
    mebibytes: u64,
    readers: usize,
    read: impl Fn() + Sync,
) -> u64 {
    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        for _ in 0..readers {
            scope.spawn(|| {
                while !stop.load(Relaxed) {
                    read();
                }
            });
        }
        let sizes = (0..mebibytes).map(|_| {
            node.write(CHURN).ok();
            thread::sleep(Duration::from_millis(10));
            wal_size(file)
        });
        sizes.max().unwrap()
    })
}

/// Every state of the table has the same value in all the rows that change.
fn slow_check(steps: u64) -> String {
    format!(
        "{} SELECT count(DISTINCT value) FROM n CROSS JOIN items WHERE id = i % 500 * 100 + 100",
        numbers(steps)
    )
}

/// 100,000 steps, or as many as this machine now runs in a tenth of a second. The WAL grows with
/// the time that reads take, so a limit on its size holds only for reads of a given length.
fn steps_of_a_long_read(node: &Http, read: impl Fn(u64) -> String) -> u64 {
    const STEPS: u64 = 100_000;
    let began = Instant::now();
    (0..5).for_each(|_| drop(node.rows(&read(STEPS))));
    STEPS.min(STEPS * 5 * 100 / (began.elapsed().as_millis() as u64).max(1))
}

#[test]
fn queries_that_always_overlap_do_not_grow_the_wal() {
    let dir = tempfile::tempdir().unwrap();
    let node = start(dir.path(), &[]);
    fill(&node.http);
    // The WAL grows with the time that reads take, and the machine's load may change at any moment. So each
    // read has 100,000 steps, or as many as the quicker of the last two would have run in a quarter second.
    let steps_a_second = Mutex::new([40_000f64; 2]);
    let check = || {
        let [older, newer] = *steps_a_second.lock().unwrap();
        let (steps, began) = ((older.max(newer) / 4.).clamp(5000., 100_000.), Instant::now());
        assert_eq!(node.http.rows(&slow_check(steps as u64)), json!([[1]]));
        let mut rates = steps_a_second.lock().unwrap();
        *rates = [rates[1], steps / began.elapsed().as_secs_f64()];
    };
    let most = churn_beside(&node.http, &file_of(&node.http), 400, 3, check);
    assert!(most < 150 * MIB, "the WAL grew to {} MiB", most / MIB);
}

#[test]
fn live_totals_do_not_grow_the_wal() {
    // Reads that were timed under a load which then passed were too short to overlap.
    let mut steps = 0;
    while let Some(more) = churn_beside_live_totals(steps) {
        steps = more;
    }
}

/// Reads take at least this many steps. Gives a greater number if they turned out too short.
fn churn_beside_live_totals(least_steps: u64) -> Option<u64> {
    let dir = tempfile::tempdir().unwrap();
    let node = start(dir.path(), &[]);
    let http = &node.http;
    fill(http);
    let url = format!("{}/v1/subscriptions", http.url);
    let total = |steps, at| {
        format!(
            "{} SELECT max(value), {at} FROM n CROSS JOIN items WHERE id = i % 50000",
            numbers(steps)
        )
    };
    let steps_now = || steps_of_a_long_read(http, |steps| total(steps, 0));
    let steps = steps_now().max(least_steps);
    let subscribe = |at| http.agent.post(&url).send(json!(total(steps, at)).to_string()).unwrap();
    let streams: Vec<_> = (0..16).map(subscribe).collect();
    let most = churn_beside(http, &file_of(http), 400, 0, || {});
    assert!(most < 150 * MIB, "the WAL grew to {} MiB", most / MIB);
    for (at, stream) in streams.into_iter().enumerate() {
        let mut lines =
            std::io::BufRead::lines(std::io::BufReader::new(stream.into_body().into_reader()));
        assert!(lines.any(|line| line.unwrap().contains(&format!("[1400,{at}]"))));
    }
    Some(steps_now()).filter(|now| *now > 2 * steps)
}

#[test]
#[ignore = "mounts a small disk"]
fn on_a_small_disk_long_reads_give_way_and_no_write_is_refused() {
    let disk = SmallDisk::of(200);
    let node = disk.start(&[]);
    let http = &node.http;
    fill(http);
    let (turn, stopped) = (AtomicU64::new(0), AtomicU64::new(0));
    let most = churn_beside(http, &disk.file(), 600, 4, || {
        let steps = if turn.fetch_add(1, Relaxed) == 0 { u64::MAX >> 1 } else { 1_000_000 };
        match http.query("", &slow_check(steps)) {
            reply if reply.status == 200 => assert_eq!(reply.rows(), json!([[1]])),
            reply => {
                reply.refused(408, "timeout", "");
                stopped.fetch_add(u64::from(reply.body.contains("held back")), Relaxed);
            }
        }
    });
    assert!(most < 80 * MIB, "the WAL grew to {} MiB", most / MIB);
    assert!(stopped.load(Relaxed) >= 1);
}

#[test]
#[ignore = "mounts a small disk"]
fn a_read_that_is_held_open_stops_the_node_before_the_disk_is_full_and_it_resumes() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(200));
    let origin = start(dir.path(), &[]);
    fill(&origin.http);
    let secret = format!("--secret-file={}", dir.path().join("secret").display());
    let mut node = disk.start(&["--name=small", "--seed", &origin.peer, &secret]);
    let (http, read) = (node.http.clone(), disk.hold_read());
    let mut writes = 0;
    eventually("health fails", || {
        (0..10).for_each(|_| drop(origin.http.write(CHURN).ok()));
        writes += 10;
        http.get("/v1/health").body.contains("held open")
    });
    http.write(CHURN).refused(503, "not_ready", "nothing was written");
    assert_eq!(http.rows(&slow_check(500)), json!([[1]]));
    assert!(disk.free() > 20 * MIB);

    drop(read);
    http.await_health();
    let token = origin.http.write(CHURN).token();
    assert_eq!(http.rows_after(&token, "SELECT max(value) FROM items"), json!([[1001 + writes]]));
    http.write(CHURN).ok();
    assert!(node.terminate().success());
    assert!(!node.log.take().unwrap().join().unwrap().contains("storage error"));
}

#[test]
#[ignore = "mounts a small disk"]
fn a_disk_that_is_full_of_the_nodes_wal_and_log_recovers_by_itself() {
    for kill in [false, true] {
        let disk = SmallDisk::of(400);
        let mut node = disk.start(&[]);
        fill(&node.http);
        let read = disk.hold_read();
        for _ in 0..30 {
            node.http.write("REPLACE INTO items VALUES (0, 0, randomblob(1000000))").ok();
        }
        node.http.write("REPLACE INTO items VALUES (0, 0, randomblob(30000000))").ok();
        if kill {
            kill_process(node.pid(), Signal::KILL).unwrap();
            node.child.wait().unwrap();
        }
        // Another program takes the rest, for good.
        disk.leave(0);
        if kill {
            node = disk.spawn(&[]);
        } else {
            let write = || node.http.write("UPDATE items SET value = 1 WHERE id = 1").status;
            eventually("a write is refused", || {
                disk.leave(0);
                write() != 200
            });
        }
        drop(read);
        eventually("it takes writes", || node.http.write(CHURN).status == 200);
        assert_eq!(
            node.http.rows("SELECT count(*), max(length(pad)) FROM items"),
            json!([[50_001, 30_000_000]])
        );
    }
}

/// The log is small, or its fleet state is not saved yet, so cutting it gives the file no room to
/// grow.
#[test]
#[ignore = "mounts a small disk"]
fn a_disk_that_fills_just_after_the_file_has_grown_recovers_by_itself() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(600));
    let origin = start(dir.path(), &[]);
    origin.http.migrate(ITEMS).ok();
    // Each row takes ten times as much in the file as in the log.
    (0..9).for_each(|n| {
        drop(origin.http.migrate(&format!("CREATE INDEX i{n} ON items (value)")).ok())
    });
    let secret = format!("--secret-file={}", dir.path().join("secret").display());
    let args = ["--name=small", "--seed", &origin.peer, &secret];
    let mut node = disk.start(&args);
    for (round, is_own) in [(1, true), (2, false)] {
        let rows = format!(
            "{} INSERT INTO items SELECT {round}e6 + i, randomblob(200) FROM n",
            numbers(10_000)
        );
        let token = if is_own { &node.http } else { &origin.http }.write(&rows).token();
        node.http.rows_after(&token, "SELECT 1");
        drop(node);
        disk.leave(0);
        node = disk.spawn(&args);
        eventually("it takes writes", || {
            node.http.write("REPLACE INTO items VALUES (0, 0)").status == 200
        });
        assert_eq!(node.http.count(), round * 10_000 + 1);
        disk.clear();
    }
}

#[test]
#[ignore = "mounts a small disk"]
fn a_transaction_that_would_fill_the_disk_is_refused_or_waits_without_being_fetched_again() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(400));
    let origin = start(dir.path(), &[]);
    fill(&origin.http);
    let secret = format!("--secret-file={}", dir.path().join("secret").display());
    let mut node = disk.start(&["--name=small", "--seed", &origin.peer, &secret]);
    let http = node.http.clone();
    disk.leave(60);
    let large = "UPDATE items SET pad = randomblob(800)";
    http.write(large).refused(413, "too_large", "disk");
    http.write(CHURN).ok();

    let token = origin.http.write(large).token();
    eventually("health fails", || http.get("/v1/health").body.contains("waits until the disk has"));
    let received = |counter: &str| http.status()["counters"][counter].as_u64().unwrap();
    let before = ["piece_bytes_in", "peer_bytes_in"].map(received);
    assert!(before[0] > 40_000_000, "the first fetch is counted");
    thread::sleep(Duration::from_secs(5));
    assert!(received("piece_bytes_in") - before[0] < MIB);
    // Nor does it come as a snapshot. The audit sends about 1 MB every 2 s while rows differ.
    assert!(received("peer_bytes_in") - before[1] < 20 * MIB);

    disk.clear();
    assert_eq!(http.rows_after(&token, "SELECT min(length(pad)) FROM items"), json!([[800]]));
    http.await_health();
    assert!(node.terminate().success());
    assert!(!node.log.take().unwrap().join().unwrap().contains("storage error"));
}

#[test]
fn compacting_gives_the_space_of_deleted_rows_back_while_writes_go_on() {
    let fleet = TestFleet::up(2, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    node.migrate("CREATE INDEX by_value ON items (length(value))").ok();
    node.write(&format!("{} INSERT INTO items SELECT i, randomblob(400) FROM n", numbers(100_000)))
        .ok();
    eventually("a checkpoint has put the rows into both files", || {
        [&node, &peer].iter().all(|node| size(file_of(node)) > 32 * MIB)
    });
    let kept = node.write_keyed("k", "", "DELETE FROM items WHERE id % 50 > 0").token();
    peer.rows_after(&kept, "SELECT 1");
    let (file, stop) = (file_of(&node), &AtomicBool::new(false));
    let outside = Connection::open_with_flags(&file, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    let count = || outside.query_row("SELECT count(*) FROM items", [], |row| row.get::<_, u32>(0));
    assert_eq!(count(), Ok(2000));

    let written: u64 = thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let writers = [(&node, 1), (&peer, 2)].map(|(node, million)| {
            scope.spawn(move || {
                let ids = (million * 1_000_000..).take_while(|_| !stop.load(Relaxed));
                ids.map(|id| node.write(&format!("INSERT INTO items VALUES ({id}, 0)")).ok())
                    .count()
            })
        });
        let output = Command::new(BINARY).args(["compact", "--url", &node.url]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        drop(stopper);
        writers.into_iter().map(|writer| writer.join().unwrap() as u64).sum()
    });
    assert!(size(&file) < 8 * MIB && size(file_of(&peer)) > 32 * MIB, "{}", size(&file));
    assert_eq!(node.write_keyed("k", "", "DELETE FROM items WHERE id % 50 > 0").token(), kept);
    fleet.converge();
    assert_eq!(count().map(u64::from), Ok(2000 + written));

    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    node.await_health();
    assert_eq!(node.count(), 2000 + written);
}

#[test]
fn compacting_keeps_the_order_of_the_schemas_objects() {
    let fleet = TestFleet::up(2, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    node.migrate("CREATE VIEW every AS SELECT * FROM items").ok();
    node.migrate("CREATE INDEX by_value ON items (value)").ok();
    node.migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
    let compact = Command::new(BINARY).args(["compact", "--url", &node.url]).output().unwrap();
    assert!(compact.status.success(), "{compact:?}");
    let token = node.migrate("CREATE TABLE last (id INTEGER PRIMARY KEY)").token();
    let objects = "SELECT rowid, type, name, sql FROM sqlite_schema";
    assert_eq!(node.rows(objects), peer.rows_after(&token, objects));
}

/// Gives the token of the write that removes the last of them.
fn write_and_remove_secrets(http: &Http, rows: u64) -> String {
    http.migrate("CREATE INDEX by_value ON items (value)").ok();
    // Of all lengths, so that some are in a tree's pages and some run over.
    let text =
        |word| format!("replace(hex(zeroblob(1 + id * 7919 % 97 * (id % 11))), '00', '{word}')");
    let all = format!(
        "{} INSERT INTO items SELECT id, {} FROM (SELECT i AS id FROM n)",
        numbers(rows),
        text("secret")
    );
    http.write(&all).ok();
    let overwrite =
        format!("UPDATE items SET value = substr({}, 9) WHERE id % 3 = 0", text("public"));
    http.post("/v1/transactions", json!(["DELETE FROM items WHERE id % 3 > 0", overwrite])).token()
}

fn remnants(path: &Path) -> usize {
    fs::read(path).unwrap().windows(6).filter(|it| it == b"secret").count()
}

#[test]
fn backups_and_joiners_get_no_deleted_or_overwritten_values() {
    let dir = tempfile::tempdir().unwrap();
    let donor = start(&dir.path().join("a"), &[]);
    let http = &donor.http;
    http.migrate(ITEMS).ok();
    write_and_remove_secrets(http, 20_000);
    eventually("a checkpoint has put old values into the file", || remnants(&file_of(http)) > 0);

    let backup = dir.path().join("backup.db");
    let mut command = Command::new(BINARY);
    assert!(
        command.arg("backup").arg(&backup).args(["--url", &http.url]).status().unwrap().success()
    );
    assert_eq!(remnants(&backup), 0);
    let restored = dir.path().join("c");
    assert!(
        meshrow("restore", &restored, &["--new-fleet"]).arg(&backup).status().unwrap().success()
    );

    let secret = format!("--secret-file={}", dir.path().join("a/secret").display());
    let mut joiner = start(&dir.path().join("b"), &["--name=b", "--seed", &donor.peer, &secret]);
    assert_eq!(joiner.http.status()["counters"]["snapshots_installed"], 1);
    let digest = |node: &Http| node.get("/v1/digest").ok()["tables"].clone();
    assert_eq!(digest(&joiner.http), digest(http));
    assert_eq!(digest(&start(&restored, &[]).http), digest(http));
    assert!(joiner.terminate().success());
    assert_no_file_has_remnants(&dir.path().join("b"));
    assert!(remnants(&file_of(http)) > 0);
}

fn assert_no_file_has_remnants(dir: &Path) {
    for path in dir.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => assert_no_file_has_remnants(&path),
            false => assert_eq!(remnants(&path), 0, "{}", path.display()),
        }
    }
}

/// It is killed once it has this many rows, so that it tidies nothing.
fn assert_joiner_gets_no_remnants(dir: &Path, donor: &Process, rows: u64) {
    let secret = format!("--secret-file={}", dir.join("a/secret").display());
    let joiner = start(&dir.join("late"), &["--name=late", "--seed", &donor.peer, &secret]);
    assert_eq!(joiner.http.count(), rows);
    drop(joiner);
    assert_no_file_has_remnants(&dir.join("late"));
}

#[test]
fn a_node_that_joins_just_after_a_delete_has_the_values_in_none_of_its_files() {
    let dir = tempfile::tempdir().unwrap();
    let donor = start(&dir.path().join("a"), &[]);
    donor.http.migrate(ITEMS).ok();
    write_and_remove_secrets(&donor.http, 300);
    assert_joiner_gets_no_remnants(dir.path(), &donor, 100);
}

/// Without it, a node that is later rebuilt from this one could not judge its stranded inserts.
#[test]
fn a_joiner_gets_the_log_of_a_fleet_that_has_had_no_rows() {
    let dir = tempfile::tempdir().unwrap();
    let donor = start(&dir.path().join("a"), &[]);
    donor.http.migrate("CREATE TABLE secret (id INTEGER PRIMARY KEY)").ok();
    eventually("the fleet has sealed", || donor.http.status()["prune_point"] != 0);
    let secret = format!("--secret-file={}", dir.path().join("a/secret").display());
    let joiner = start(&dir.path().join("b"), &["--name=b", "--seed", &donor.peer, &secret]);
    assert_eq!(joiner.http.status()["counters"]["snapshots_installed"], 1);
    drop(joiner);
    let mut segments = dir.path().join("b/log").read_dir().unwrap();
    assert!(segments.any(|it| remnants(&it.unwrap().path()) > 0));
}

#[test]
fn a_joiner_gets_no_deleted_value_that_its_donor_keeps_in_the_reply_to_a_keyed_write() {
    let dir = tempfile::tempdir().unwrap();
    let donor = start(&dir.path().join("a"), &[]);
    donor.http.migrate(ITEMS).ok();
    for id in 0..300 {
        let sql = format!("INSERT INTO items VALUES ({id}, 'sec' || 'ret') RETURNING value");
        donor.http.write_keyed(&meshrow_client::new_key(), "", &sql).ok();
    }
    donor.http.write("DELETE FROM items").ok();
    assert_joiner_gets_no_remnants(dir.path(), &donor, 0);
}

#[test]
fn a_later_joiner_gets_no_deleted_values_from_the_image_of_an_early_one() {
    let dir = tempfile::tempdir().unwrap();
    let donor = start(&dir.path().join("a"), &[]);
    donor.http.migrate(ITEMS).ok();
    let value = "replace(hex(zeroblob(5 + i % 40)), '00', iif(i % 3, 'secret', 'public'))";
    donor.http.write(&format!("{} INSERT INTO items SELECT i, {value} FROM n", numbers(300))).ok();
    let secret = format!("--secret-file={}", dir.path().join("a/secret").display());
    let _early = start(&dir.path().join("b"), &["--name=b", "--seed", &donor.peer, &secret]);
    donor.http.write("DELETE FROM items WHERE id % 3 > 0").ok();
    assert_joiner_gets_no_remnants(dir.path(), &donor, 100);
}

#[test]
fn nodes_that_join_together_share_images() {
    let fleet = TestFleet::up(1, 1);
    write_and_remove_secrets(&fleet.n(0), 3000);
    fleet.add(20, None).unwrap();
    let counts =
        fleet.all().into_iter().map(|it| it.status()["counters"]["snapshots_made"].clone());
    let made: u64 = counts.map(|it| it.as_u64().unwrap()).sum();
    assert!(made <= 5, "{made} images");
    for node in &fleet.nodes().unwrap()[1..] {
        fleet.kill(&node.name).unwrap();
        assert_no_file_has_remnants(&node.dir);
    }
}

#[test]
fn a_snapshot_of_unsealed_history_has_no_deleted_or_overwritten_values() {
    let fleet = TestFleet::up(3, 1);
    // No write is sealed that a member has missed.
    fleet.kill("n2").unwrap();
    let donors = [fleet.n(0), fleet.n(1)];
    donors[1].rows_after(&write_and_remove_secrets(&donors[0], 1000), "SELECT 1");
    fleet.add(1, None).unwrap();
    let joiner = fleet.n(3);
    joiner.await_health();
    assert_ne!(joiner.status()["counters"]["snapshots_installed"], 0);
    eventually("it has the tombstones", || joiner.status()["markers"].as_u64() >= Some(667));
    assert_eq!(joiner.rows("SELECT count(*) FROM items WHERE id > 0"), json!([[333]]));
    fleet.stop("n3").unwrap();
    assert_no_file_has_remnants(&fleet.node("n3").unwrap().dir);
    // The stop copies the WAL's latest pages into the file.
    let authors = file_of(&donors[0]);
    fleet.stop("n0").unwrap();
    assert!(remnants(&authors) > 0, "their author's file has none either");
}

#[test]
#[ignore = "mounts a small disk"]
fn a_node_with_little_room_still_hands_on_writes_that_its_log_has_dropped() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), SmallDisk::of(100));
    let secret = "--secret=0123456789abcdef";
    assert!(meshrow("init", dir.path(), &[secret]).status().unwrap().success());
    let mut peer = start(dir.path(), &[secret]);
    fill(&peer.http);
    let node = disk.start(&["--name=small", "--seed", &peer.peer, secret]);
    peer.terminate();
    disk.leave(20);
    let write = || node.http.write("REPLACE INTO items VALUES (0, 0, randomblob(500000))").token();
    (0..60).for_each(|_| drop(write()));
    let token = write();

    let peer = start(dir.path(), &[secret, "--seed", &node.peer]);
    assert_eq!(peer.http.rows_after(&token, "SELECT count(*) FROM items"), json!([[50_001]]));
    assert_eq!(peer.http.status()["counters"]["snapshots_installed"], 1);
}

#[test]
#[ignore = "mounts a small disk"]
fn other_programs_reads_that_always_overlap_keep_the_wal_near_its_share() {
    let disk = SmallDisk::of(600);
    let node = disk.start(&[]);
    fill(&node.http);
    let rng = std::sync::Mutex::new(fastrand::Rng::with_seed(meshrow_seeds::seed(0)));
    let most = churn_beside(&node.http, &disk.file(), 700, 4, || {
        let _read = disk.hold_read();
        let millis = rng.lock().unwrap().u64(600..1200);
        thread::sleep(Duration::from_millis(millis));
    });
    assert!(most < 200 * MIB, "the WAL grew to {} MiB", most / MIB);
}
