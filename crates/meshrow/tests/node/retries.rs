//! Keyed writes that are repeated after their node's disk was rolled back or replaced.

mod clocks;
mod names;
mod random;
mod released;
mod ways;

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use meshrow_client::new_key;
use serde_json::json;

use crate::catch_up::{counter, write_much};
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{Http, Reply, TestFleet, converges, eventually};
use crate::joining::{dir, mark_of, run, secret, take_image};
use crate::members::await_voters;
use crate::process::Process;

const INSERT: &str = "INSERT INTO items VALUES (0, 0)";
const RAISE: &str = "UPDATE items SET value = value + 1 WHERE id = 0";

const ADD: &str = "INSERT INTO items VALUES (random(), 0)";
const STRICT: &str = "strict=true&timeout=90";

/// A UUIDv7 from a clock that is this many milliseconds fast.
fn key_ahead_by(millis: i64) -> String {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let time = format!("{:012x}", now + millis);
    format!("{}-{}{}", &time[..8], &time[8..], &new_key()[13..])
}

#[track_caller]
fn assert_unjudged(node: &Http, key: &str) {
    let reply = node.write_keyed(key, "", RAISE);
    assert_ne!(reply.status, 200, "it ran again");
    reply.refused(409, "conflict", "cannot tell whether it has run before");
}

/// A node that has booted takes a bare key only after a seal.
pub fn write_once_judged(node: &Http, key: &str, params: &str, sql: &str) -> Reply {
    let mut last = None;
    eventually("the node can judge the key", || {
        !last
            .insert(node.write_keyed(key, params, sql))
            .body
            .contains("yet to hear from every member")
    });
    last.unwrap()
}

fn log_bytes(fleet: &TestFleet, name: &str) -> u64 {
    let files = dir(fleet, name).join("log").read_dir().unwrap();
    files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.len()).sum()
}

/// The node loses two keyed writes, and about this many megabytes between them. It is down `meanwhile`.
fn rolled_back_past_two_keys(
    megabytes: u64,
    snapshots: u64,
    meanwhile: fn(&TestFleet),
) -> TestFleet {
    let fleet = TestFleet::up(3, 1).without_images();
    let (node, home, image) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("image"));
    node.write("INSERT INTO items VALUES (0, 0)").ok();
    let member = node.status()["member"].clone();
    take_image(&fleet, "n2", &image);
    node.write_keyed("early", "strict=true&timeout=90", RAISE).ok();
    for part in 0..megabytes / 10 {
        // Peers trim only what others are known to hold.
        write_much(&node, part * 1000, 10);
        fleet.converge();
    }
    node.write_keyed("late", "strict=true&timeout=90", RAISE).ok();
    fleet.kill("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    // A log is cut some seconds after it has grown. Until then it would still bring the early key.
    let is_cut = |peer| log_bytes(&fleet, peer) < BEYOND_THE_LOGS * 1_000_000;
    eventually("its peers have cut their logs", || is_cut("n0") && is_cut("n1"));
    meanwhile(&fleet);
    fleet.start("n2").unwrap();
    node.await_health();
    assert_eq!(
        (&node.status()["member"], counter(&node, "snapshots_installed")),
        (&member, snapshots)
    );
    fleet
}

/// More than a log keeps.
const BEYOND_THE_LOGS: u64 = 100;

#[test]
fn a_disk_that_was_rolled_back_learns_all_its_keys_though_a_snapshot_would_be_quicker() {
    let fleet = rolled_back_past_two_keys(30, 0, |_| {});
    let node = fleet.n(2);
    for key in ["early", "late"] {
        node.write_keyed(key, "", RAISE).refused(409, "conflict", "committed already");
    }
    write_once_judged(&node, "new", "", RAISE).ok();
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 0"), json!([[3]]));
    fleet.n(0).write_keyed("early", "", RAISE).ok();
}

#[test]
fn a_disk_that_was_rolled_back_beyond_the_logs_runs_only_keys_that_are_younger() {
    let compact = |fleet: &TestFleet| {
        (0..2).for_each(|peer| drop(fleet.n(peer).post("/v1/compact", "").ok()));
    };
    let fleet = rolled_back_past_two_keys(BEYOND_THE_LOGS, 1, compact);
    let (node, old) = (fleet.n(2), key_ahead_by(-60_000));
    for _ in 0..2 {
        for key in ["early", "late", "new", &old] {
            write_once_judged(&node, key, "", RAISE).refused(409, "conflict", "cannot tell");
        }
        node.write_keyed(&new_key(), "", RAISE).ok();
        fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    }
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 0"), json!([[4]]));
}

/// Changes the file of a stopped node.
fn edit(fleet: &TestFleet, name: &str, statements: &[&'static str]) {
    let mut db = meshrow_store::Database::open(&dir(fleet, name).join("data.db")).unwrap();
    db.begin().unwrap();
    statements.iter().for_each(|sql| assert_eq!(db.execute(sql, Vec::new()).unwrap(), 1));
    db.commit().and_then(|()| db.close()).unwrap();
}

#[test]
fn a_node_that_was_only_away_takes_bare_keys_after_its_snapshot() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", "INSERT INTO items VALUES (0, 0)").ok();
    fleet.kill("n2").unwrap();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.start("n2").unwrap();
    fleet.n(2).await_health();
    assert!(counter(&fleet.n(2), "snapshots_installed") > 0);
    fleet.n(2).write_keyed("new", "", RAISE).ok();
}

#[test]
fn a_node_that_comes_back_as_a_new_member_runs_none_of_its_keys_again() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, copy) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("copy"));
    node.write("INSERT INTO items VALUES (0, 0)").ok();
    fleet.stop("n2").unwrap();
    run("cp", "-aT", &home, &copy);
    fleet.start("n2").unwrap();
    node.write_keyed("early", "strict=true&timeout=90", RAISE).ok();
    fleet.kill("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&copy, &home)).unwrap();
    fleet.start("n2").unwrap();
    node.write_keyed("early", "", RAISE).refused(409, "conflict", "committed already");
    let late = new_key();
    node.write_keyed(&late, STRICT, RAISE).ok();
    fleet.wipe("n2").unwrap();
    node.await_health();
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    ["early", &late].into_iter().for_each(|key| assert_unjudged(&node, key));
    node.write_keyed(&new_key(), "", RAISE).ok();
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 0"), json!([[3]]));
}

#[test]
fn a_rolled_back_node_runs_no_key_again_that_it_used_under_another_name() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, image) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("image"));
    await_voters(&fleet, 3);
    let (mark, peer) = (mark_of(&node), fleet.node("n2").unwrap().peer.to_string());
    take_image(&fleet, "n2", &image);
    fleet.stop("n2").unwrap();
    let mut renamed = Process::start(&home, &[&secret(&fleet), "--name", "other", "--peer", &peer]);
    renamed.http.await_health();
    renamed.http.write_keyed("own", "strict=true&timeout=90", INSERT).ok();
    renamed.terminate();
    fleet.start("n2").unwrap();
    node.write_with("strict=true&timeout=90", RAISE).ok();
    fleet.kill("n2").unwrap();
    fs::remove_file(mark).unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.start("n2").unwrap();
    assert_unjudged(&node, "own");
}

#[test]
fn no_strict_write_runs_again_while_its_copies_are_cut_off_from_a_new_disk_or_an_old_image() {
    for is_image in [false, true] {
        let fleet = TestFleet::up(7, 1);
        let (node, home, image) = (fleet.n(6), dir(&fleet, "n6"), fleet.dir().join("image"));
        let (mark, keys) = (mark_of(&node), ["own".into(), new_key()]);
        fleet.converge();
        take_image(&fleet, "n6", &image);
        fleet.partition("n4,n5,n6").unwrap();
        let tokens = keys.each_ref().map(|key| node.write_keyed(key, STRICT, ADD).token());
        // A restart drops the pushes that they have queued.
        fleet.kill("n4,n5,n6").and_then(|_| fleet.heal()).unwrap();
        fleet.partition("n4,n5").and_then(|_| fleet.start("n4,n5")).unwrap();
        fs::remove_file(mark).and_then(|()| fs::remove_dir_all(&home)).unwrap();
        if is_image {
            fs::rename(&image, &home).unwrap();
        }
        // The seeds that the fleet would draw for it may be the two that are cut off.
        let [peer, seed] = ["n6", "n0"].map(|it| fleet.node(it).unwrap().peer.to_string());
        let links = format!("--links={}", fleet.dir().join("links.toml").display());
        let flags: [&str; 7] =
            [&secret(&fleet), &links, "--name=n6", "--peer", &peer, "--seed", &seed];
        for _ in 0..2 {
            let mut again = Process::start(&home, &flags);
            again.http.await_health();
            for key in &keys {
                eventually("it is refused for good", || {
                    let status = again.http.write_keyed(key, "", ADD).status;
                    assert_ne!(status, 200, "it ran again");
                    status == 409
                });
            }
            again.http.write_keyed(&new_key(), "", RAISE).ok();
            again.terminate();
        }
        fleet.heal().unwrap();
        converges("the fleet has each write once", || fleet.n(0).count() == 2);
        assert_eq!(fleet.n(0).rows_after(&tokens[1], "SELECT count(*) FROM items"), json!([[2]]));
    }
}

#[test]
fn a_node_takes_bare_keys_after_a_restart_at_once_and_after_a_boot_once_all_have_reported() {
    let fleet = TestFleet::up(5, 1);
    let (node, mark) = (fleet.n(2), mark_of(&fleet.n(2)));
    let first = node.write_keyed("first", STRICT, ADD).token();
    fleet.kill("n2,n4").and_then(|_| fleet.start("n2")).unwrap();
    node.write_keyed("second", "", ADD).ok();
    fleet.kill("n2").unwrap();
    fs::remove_file(mark).unwrap();
    fleet.start("n2").unwrap();
    assert_eq!(node.write_keyed("first", "", ADD).token(), first);
    eventually("it names the absent member", || {
        let reply = node.write_keyed("third", "", ADD);
        assert_ne!(reply.status, 200);
        reply.status == 409 && reply.body.contains("start or retire n4 ")
    });
    fleet.start("n4").unwrap();
    write_once_judged(&node, "third", "", ADD).ok();
}

#[test]
fn a_key_from_a_fast_clock_runs_only_once_its_time_has_come_so_no_new_disk_runs_it_again() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    node.write_keyed(&key_ahead_by(60_000), "", ADD).refused(409, "conflict", "ahead of this node");
    let (began, key) = (SystemTime::now(), key_ahead_by(900));
    node.write_keyed(&key, STRICT, ADD).ok();
    assert!(began.elapsed().unwrap() >= Duration::from_millis(899));
    fleet.wipe("n2").unwrap();
    node.await_health();
    assert_unjudged(&node, &key);
    assert_eq!(node.count(), 1);
}

/// Its peers have confirmed the time for `n2`.
fn fleet_that_has_judged_a_clock() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    // Once its peers have overruled its clock, they have surely judged it.
    fleet.skew("n2", -60_000).unwrap();
    eventually("it goes by its peers' time", || {
        node.status()["warnings"].to_string().contains("clock")
    });
    eventually("it takes a key", || node.write_keyed(&new_key(), "", RAISE).status == 200);
    fleet
}

#[test]
fn a_cut_off_node_whose_clock_leaps_back_runs_fresh_keys() {
    let fleet = fleet_that_has_judged_a_clock();
    let node = fleet.n(2);
    fleet.partition("n2").and_then(|_| fleet.skew("n2", -3_600_000)).unwrap();
    eventually("it doubts its clock", || node.query("", "SELECT datetime('now')").status != 200);
    node.write_keyed(&new_key(), "", ADD).ok();
}

#[test]
fn a_cut_off_node_whose_clock_leaps_ahead_with_its_clients_runs_no_key_from_the_future() {
    let fleet = fleet_that_has_judged_a_clock();
    let node = fleet.n(2);
    fleet.partition("n2").and_then(|_| fleet.skew("n2", 600_000)).unwrap();
    let later = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + 500_000_000;
    eventually("it follows its clock", || {
        let token = node.write(ADD).token();
        token[..30].parse::<meshrow_core::ids::HlcTimestamp>().unwrap().time > later
    });
    let reply = node.write_keyed(&key_ahead_by(500_000), "", ADD);
    reply.refused(409, "conflict", "ahead of this node");
    node.write_keyed(&new_key(), "", ADD).ok();
}

#[test]
fn a_new_disk_whose_clock_is_slow_runs_no_key_again() {
    let fleet = TestFleet::up(3, 1);
    let (node, key) = (fleet.n(2), new_key());
    node.write_keyed(&key, STRICT, ADD).ok();
    fleet.skew("n2", -3_600_000).and_then(|_| fleet.wipe("n2")).unwrap();
    node.await_health();
    eventually("it goes by its peers' time", || {
        assert_ne!(node.write_keyed(&key, "", ADD).status, 200, "it ran again");
        node.write_keyed(&new_key(), "", ADD).status == 200
    });
    assert_unjudged(&node, &key);
}

#[test]
fn a_replaced_disk_takes_bare_keys_again_after_a_day() {
    let fleet = TestFleet::up(3, 1);
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    fleet.n(2).write_keyed("new", "", ADD).refused(409, "conflict", "1440 more minutes");
    fleet.skew("n0,n1,n2", 24 * 3_600_000).unwrap();
    eventually("a day has passed", || fleet.n(2).write_keyed("new", "", ADD).status == 200);
}

#[test]
fn a_node_with_a_new_name_takes_bare_keys_though_its_directory_is_a_copy_of_a_peers() {
    let fleet = TestFleet::up(3, 1);
    let (copy, seed) = (fleet.dir().join("copy"), fleet.node("n0").unwrap().peer.to_string());
    fleet.n(1).write_keyed("donor", STRICT, ADD).ok();
    fleet.stop("n1").unwrap();
    run("cp", "-aT", &dir(&fleet, "n1"), &copy);
    fleet.start("n1").unwrap();
    for (home, name) in [(copy, "--name=copy"), (fleet.dir().join("empty"), "--name=empty")] {
        let joiner = Process::start(&home, &[&secret(&fleet), name, "--seed", &seed]);
        joiner.http.await_health();
        joiner.http.write_keyed("new", "", ADD).ok();
    }
}

#[test]
fn a_key_that_carries_its_time_is_refused_once_it_has_been_dropped_for_its_age() {
    let fleet = TestFleet::up(1, 1);
    let (node, old) = (fleet.n(0), new_key());
    node.write_keyed(&old, "", ADD).ok();
    fleet.stop("n0").unwrap();
    // Stands in for that many later keys.
    edit(&fleet, "n0", &["INSERT INTO _meshrow_replies VALUES (200001, 'later', x'')"]);
    fleet.start("n0").unwrap();
    let is_dropped = || {
        (0..100).for_each(|_| drop(node.write_keyed(&new_key(), "", RAISE).ok()));
        node.write_keyed(&old, "", ADD).status == 409
    };
    eventually("it is dropped", || is_dropped() || node.count() > 1);
    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    assert_unjudged(&node, &old);
    node.write_keyed("bare", "", ADD).ok();
    assert_eq!(node.count(), 2);
}

#[test]
fn a_directory_that_returns_runs_no_key_again_that_its_node_used_on_an_empty_one() {
    for needs_snapshot in [false, true] {
        let fleet = TestFleet::up(3, 1);
        let (node, home, old) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("old"));
        fleet.stop("n2").unwrap();
        fs::rename(&home, &old).unwrap();
        fleet.start("n2").unwrap();
        let own = new_key();
        node.write_keyed(&own, STRICT, INSERT).ok();
        fleet.stop("n2").unwrap();
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
        if needs_snapshot {
            write_until_both_logs_are_cut(&fleet, [0, 1]);
        }
        fleet.start("n2").unwrap();
        let words = if needs_snapshot { "cannot tell" } else { "committed already" };
        node.write_keyed(&own, "", RAISE).refused(409, "conflict", words);
    }
}

#[test]
fn an_empty_directory_runs_no_key_again_that_only_the_absent_one_has() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, old) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("old"));
    let insert = "INSERT INTO items VALUES (random(), 0)";
    fleet.converge();
    fleet.kill("n0,n1").unwrap();
    let first = node.write_keyed("own", "", insert).token();
    fleet.kill("n2").and_then(|_| fleet.start("n0,n1")).unwrap();
    fs::rename(&home, &old).unwrap();
    fleet.start("n2").unwrap();
    assert_unjudged(&node, "own");
    fleet.stop("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
    fleet.start("n2").unwrap();
    let count = fleet.n(0).rows_after(&first, "SELECT count(*) FROM items");
    assert_eq!(count, json!([[1]]), "it ran again");
    assert_eq!(node.write_keyed("own", "", insert).token(), first);
}

#[test]
fn a_node_that_joins_a_new_fleet_inherits_no_key_of_the_old_one() {
    let fleet = TestFleet::up(2, 1);
    let token = fleet.n(1).write_keyed("own", "", INSERT).token();
    fleet.n(0).rows_after(&token, "SELECT 1");
    fleet.kill("n0,n1").unwrap();
    let (home, secret) = (dir(&fleet, "n0"), secret(&fleet));
    let mut found = crate::process::meshrow("init", &home, &["--from-existing", &secret]);
    assert!(found.status().unwrap().success());
    let founder = Process::start(&home, &[&secret]);
    let flags: [&str; 4] = [&secret, "--name=n1", "--seed", &founder.peer];
    let joiner = Process::start(&fleet.dir().join("empty"), &flags);
    joiner.http.await_health();
    joiner.http.write_keyed("own", "", RAISE).ok();
}

#[test]
fn a_node_that_has_lost_its_keys_with_a_damaged_file_runs_none_again() {
    let fleet = TestFleet::up(3, 1);
    let (node, keys) = (fleet.n(2), ["own".into(), new_key()]);
    keys.iter().for_each(|key| drop(node.write_keyed(key, STRICT, ADD).ok()));
    write_until_both_logs_are_cut(&fleet, [2, 0]);
    fleet.converge();
    fleet.stop("n2").unwrap();
    let file = fs::File::options().write(true).open(dir(&fleet, "n2").join("data.db")).unwrap();
    file.write_all_at(&[0; 4096], 0).unwrap();
    fleet.start("n2").unwrap();
    keys.iter().for_each(|key| assert_unjudged(&node, key));
    node.write_keyed(&new_key(), "", RAISE).ok();
}

#[test]
fn a_key_with_a_flipped_bit_neither_runs_again_nor_passes_for_the_key_that_it_has_become() {
    let fleet = TestFleet::up(3, 1);
    let (node, path) = (fleet.n(2), dir(&fleet, "n2").join("data.db"));
    node.write_keyed("order-2", STRICT, ADD).ok();
    write_until_both_logs_are_cut(&fleet, [2, 0]);
    fleet.converge();
    let rows = node.rows("SELECT * FROM items");
    fleet.stop("n2").unwrap();
    let mut file = fs::read(&path).unwrap();
    let places = Vec::from_iter((0..file.len()).filter(|at| file[*at..].starts_with(b"order-2")));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| file[at + 6] = b'3');
    fs::write(path, file).unwrap();
    fleet.start("n2").unwrap();
    for key in ["order-2", "order-3"] {
        let retry = || node.write_keyed(key, "", ADD).status;
        eventually("it has recovered", || !matches!(retry(), 0 | 500 | 503));
        assert_unjudged(&node, key);
    }
    assert_eq!(node.rows("SELECT * FROM items"), rows);
    node.write_keyed(&new_key(), "", RAISE).ok();
}

#[test]
fn an_old_copy_of_a_directory_runs_no_key_again_after_its_peers_have_cut_their_logs() {
    // A snapshot of a larger file carries only the changes.
    for megabytes in [0, 60] {
        let fleet = TestFleet::up(3, 1);
        let (node, home, copy) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("copy"));
        write_much(&node, 1000, megabytes);
        fleet.converge();
        fleet.stop("n2").unwrap();
        run("cp", "-aT", &home, &copy);
        fleet.start("n2").unwrap();
        let keys = ["own".into(), new_key()];
        keys.iter().for_each(|key| drop(node.write_keyed(key, STRICT, ADD).ok()));
        fleet.kill("n2").unwrap();
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&copy, &home)).unwrap();
        write_until_both_logs_are_cut(&fleet, [0, 1]);
        fleet.start("n2").unwrap();
        for key in &keys {
            let reply = node.write_keyed(key, "", ADD);
            let is_known = reply.body.contains("committed already");
            reply.refused(409, "conflict", if is_known { "reply was lost" } else { "cannot tell" });
        }
        node.write_keyed(&new_key(), "", RAISE).ok();
    }
}

#[test]
fn no_key_of_a_client_passes_for_a_marker_of_the_node() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, old) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("old"));
    node.write_keyed("first", "strict=true&timeout=90", INSERT).ok();
    fleet.stop("n2").unwrap();
    run("cp", "-aT", &home, &old);
    fleet.start("n2").unwrap();
    node.write_keyed("meshrow-copy-of", "strict=true&timeout=90", RAISE).ok();
    fleet.converge();
    fleet.stop("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    node.write_keyed("meshrow-copy-of", "", RAISE).refused(409, "conflict", "committed already");
    for key in ["meshrow-stranded-1", "meshrow-regained-1", "meshrow-regained-memory"] {
        node.write_keyed(key, "", RAISE).refused(400, "bad_request", "must not begin with");
    }
}

#[test]
fn a_node_that_is_restored_from_its_backup_beside_its_log_runs_no_key_again() {
    for is_ruined in [true, false] {
        let fleet = TestFleet::up(3, 1);
        let (node, home, backup) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("saved.db"));
        let keys = ["own".into(), new_key()];
        let first = node.write_keyed("saved", STRICT, ADD).token();
        crate::damage::back_up(&node, &backup);
        keys.iter().for_each(|key| drop(node.write_keyed(key, STRICT, ADD).ok()));
        write_until_both_logs_are_cut(&fleet, [2, 0]);
        // This start leaves a note in the log, by which the node's memory is whole.
        fleet.stop("n2").and_then(|_| fleet.start("n2")).and_then(|_| fleet.stop("n2")).unwrap();
        if is_ruined {
            fs::write(home.join("data.db"), [7; 9000]).unwrap();
        } else {
            fs::remove_file(home.join("data.db")).unwrap();
        }
        let mut restore = crate::process::meshrow("restore", &home, &[]);
        assert!(restore.arg(&backup).status().unwrap().success());
        for _ in 0..2 {
            fleet.start("n2").unwrap();
            keys.iter().for_each(|key| assert_unjudged(&node, key));
            let reply = node.write_keyed("saved", "", ADD);
            assert!(reply.status == 409 || reply.token() == first, "it ran again");
            node.write_keyed(&new_key(), "", RAISE).ok();
            fleet.kill("n2").unwrap();
        }
    }
}

#[test]
fn a_backup_has_no_value_that_a_keyed_write_returned_and_its_node_runs_none_of_them_again() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, backup) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("saved.db"));
    // Small replies, large ones that fit a page, and ones of several pages.
    let writes = Vec::from_iter((0..60).map(|id| {
        let value = format!("replace(hex(zeroblob({})), '00', 'secret')", [1, 100, 2000][id % 3]);
        node.write(&format!("INSERT INTO items VALUES ({id}, {value})")).ok();
        let returned = if id == 0 { "value = 'secret'" } else { "value" };
        let sql = format!("DELETE FROM items WHERE id = {id} RETURNING {returned}");
        let key = if id % 2 == 0 { new_key() } else { format!("bare-{id}") };
        let reply = node.write_keyed(&key, STRICT, &sql).ok();
        (key, sql, reply)
    }));
    let plain = node.write_keyed("plain", STRICT, ADD).ok();
    crate::damage::back_up(&node, &backup);
    assert_eq!(fs::read(&backup).unwrap().windows(6).filter(|it| it == b"secret").count(), 0);
    for (key, sql, first) in &writes {
        assert_eq!(node.write_keyed(key, "", sql).ok()["results"], first["results"]);
    }

    // Beside the log that continues it, a backup's replies are the node's only ones.
    node.write("INSERT INTO items VALUES (0, 'new'), (1, 'new'), (2, 'new')").ok();
    fleet.stop("n2").unwrap();
    fs::remove_file(home.join("data.db")).unwrap();
    let mut restore = crate::process::meshrow("restore", &home, &[]);
    assert!(restore.arg(&backup).status().unwrap().success());
    fleet.start("n2").unwrap();
    for (key, sql, _) in &writes {
        node.write_keyed(key, "", sql).refused(409, "conflict", "has been committed already");
    }
    assert_eq!(node.write_keyed("plain", "", ADD).ok()["results"], plain["results"]);
    assert_eq!(node.rows("SELECT count(*) FROM items"), json!([[4]]));
}

#[test]
fn no_replay_repeats_a_keyed_write_that_an_old_image_has_run_again() {
    let fleet = TestFleet::up(5, 1);
    let (node, home, image) = (fleet.n(4), dir(&fleet, "n4"), fleet.dir().join("image"));
    let (mark, holder) = (mark_of(&node), fleet.n(3));
    fleet.converge();
    take_image(&fleet, "n4", &image);
    fleet.partition("n3,n4").unwrap();
    // A UUIDv7 would be refused for good.
    let key = "bare";
    node.write_keyed(key, "", ADD).ok();
    node.write(INSERT).ok();
    holder.write_keyed(&new_key(), "", ADD).ok();
    eventually("all three have reached the holder", || holder.count() == 3);
    fleet.kill("n3,n4").and_then(|_| fleet.heal()).unwrap();
    fs::remove_file(mark).and_then(|()| fs::remove_dir_all(&home)).unwrap();
    fs::rename(&image, &home).unwrap();
    fleet.start("n4").unwrap();
    eventually("n3 is retired", || fleet.n(0).post("/v1/members/n3/retire", "").status == 200);
    eventually("the key runs again", || node.write_keyed(key, "", ADD).status == 200);
    fleet.start("n3").unwrap();
    eventually("its first run is stranded", || holder.status()["stranded"] == 3);
    let replay = || holder.post("/v1/stranded/replay", "");
    eventually("the replay runs", || replay().status == 200);
    // The write with no key is replayed, and so is the one of a node that was never rolled back.
    converges("the key counts once", || node.count() == 3);
    let skipped = replay().ok();
    assert_eq!((&skipped["transactions"], &skipped["skipped"]), (&json!(0), &json!(1)));
    assert!(skipped["reasons"][0]["reason"].as_str().unwrap().contains("a retry"), "{skipped}");
}
