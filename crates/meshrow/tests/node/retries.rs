//! Keyed writes that are repeated after their node's disk was rolled back.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};

use serde_json::json;

use crate::catch_up::{counter, write_much};
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{BINARY, TestFleet, converges, eventually};
use crate::joining::{dir, mark_of, run, secret, take_image};
use crate::members::await_voters;
use crate::process::Process;

const INSERT: &str = "INSERT INTO items VALUES (0, 0)";
const RAISE: &str = "UPDATE items SET value = value + 1 WHERE id = 0";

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

fn assert_knows_both_keys(fleet: &TestFleet) {
    let node = fleet.n(2);
    for key in ["early", "late"] {
        node.write_keyed(key, "", RAISE).refused(409, "conflict", "committed already");
    }
    node.write_keyed("new", "", RAISE).ok();
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 0"), json!([[3]]));
    fleet.n(0).write_keyed("early", "", RAISE).ok();
}

#[test]
fn a_disk_that_was_rolled_back_learns_all_its_keys_though_a_snapshot_would_be_quicker() {
    assert_knows_both_keys(&rolled_back_past_two_keys(30, 0, |_| {}));
}

#[test]
fn a_disk_that_was_rolled_back_beyond_the_logs_learns_all_its_keys_from_a_snapshot() {
    assert_knows_both_keys(&rolled_back_past_two_keys(BEYOND_THE_LOGS, 1, |fleet| {
        (0..2).for_each(|peer| drop(fleet.n(peer).post("/v1/compact", "").ok()));
    }));
}

/// Changes the file of a stopped node.
fn edit(fleet: &TestFleet, name: &str, statements: &[&'static str]) {
    let mut db = meshrow_store::Database::open(&dir(fleet, name).join("data.db")).unwrap();
    db.begin().unwrap();
    statements.iter().for_each(|sql| assert_eq!(db.execute(sql, Vec::new()).unwrap(), 1));
    db.commit().and_then(|()| db.close()).unwrap();
}

/// Stands in for a million keyed writes on the peers.
fn fill_the_lists_of_keys(fleet: &TestFleet) {
    for peer in ["n0", "n1"] {
        fleet.stop(peer).unwrap();
        let add = "INSERT INTO _meshrow_keys
                   SELECT coalesce(max(total), 0) + 1000, zeroblob(12000) FROM _meshrow_keys";
        edit(fleet, peer, &[add; 1000]);
        fleet.start(peer).unwrap();
    }
    let token = fleet.n(0).write_keyed("last", "", "INSERT INTO items VALUES (-1, 0)").token();
    fleet.n(1).rows_after(&token, "SELECT 1");
}

#[test]
fn a_disk_that_was_rolled_back_beyond_the_list_of_keys_runs_no_key_that_it_cannot_judge() {
    let fleet = rolled_back_past_two_keys(BEYOND_THE_LOGS, 1, fill_the_lists_of_keys);
    let node = fleet.n(2);
    for _ in 0..2 {
        node.write_keyed("early", "", RAISE).refused(409, "conflict", "cannot tell a new key");
        fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    }
    let token = node.write(RAISE).token();
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT value FROM items WHERE id = 0"), json!([[3]]));
    fleet.n(0).write_keyed("new", "", RAISE).ok();
    fleet.wipe("n2").unwrap();
    node.await_health();
    node.write_keyed("new", "", RAISE).ok();
}

#[test]
fn a_node_that_was_only_away_beyond_the_list_of_keys_takes_new_ones() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", "INSERT INTO items VALUES (0, 0)").ok();
    fleet.kill("n2").unwrap();
    fill_the_lists_of_keys(&fleet);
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
    node.write_keyed("late", "strict=true&timeout=90", RAISE).ok();
    fleet.wipe("n2").unwrap();
    node.await_health();
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    assert_knows_both_keys(&fleet);
}

#[test]
fn a_rolled_back_node_knows_the_keys_that_it_used_under_another_name() {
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
    node.write_keyed("own", "", RAISE).refused(409, "conflict", "committed already");
}

#[test]
fn a_replaced_disk_learns_a_key_that_a_snapshot_brings_after_its_first_start() {
    let fleet = TestFleet::up(7, 1);
    await_voters(&fleet, 7);
    let node = fleet.n(6);
    fleet.converge();
    fleet.partition("n4,n5,n6").unwrap();
    let token = node.write_keyed("own", "", "INSERT INTO items VALUES (-1, 0)").token();
    (4..6).for_each(|peer| _ = fleet.n(peer).rows_after(&token, "SELECT 1"));
    fleet.kill("n4,n5,n6").and_then(|_| fleet.heal()).unwrap();
    fleet.partition("n4,n5").and_then(|_| fleet.start("n4,n5")).unwrap();
    // The seeds that the fleet would draw for it may be the two that are cut off.
    let [peer, seed] = ["n6", "n0"].map(|it| fleet.node(it).unwrap().peer.to_string());
    let links = format!("--links={}", fleet.dir().join("links.toml").display());
    let flags: [&str; 7] = [&secret(&fleet), &links, "--name=n6", "--peer", &peer, "--seed", &seed];
    let replaced = Process::start(&fleet.dir().join("empty"), &flags);
    let node = &replaced.http;
    node.await_health();
    write_until_both_logs_are_cut(&fleet, [4, 5]);
    fleet.heal().unwrap();
    converges("it has the write", || {
        let reply = node.query("", "SELECT count(*) FROM items WHERE id = -1");
        reply.status == 200 && reply.rows() == json!([[1]])
    });
    node.write_keyed("own", "", RAISE).refused(409, "conflict", "committed already");
}

#[test]
fn a_directory_that_returns_knows_the_keys_that_its_node_used_on_an_empty_one() {
    for needs_snapshot in [false, true] {
        let fleet = TestFleet::up(3, 1);
        let (node, home, old) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("old"));
        fleet.stop("n2").unwrap();
        fs::rename(&home, &old).unwrap();
        fleet.start("n2").unwrap();
        node.write_keyed("own", "strict=true&timeout=90", INSERT).ok();
        fleet.stop("n2").unwrap();
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
        if needs_snapshot {
            write_until_both_logs_are_cut(&fleet, [0, 1]);
        }
        fleet.start("n2").unwrap();
        node.write_keyed("own", "", RAISE).refused(409, "conflict", "committed already");
    }
}

#[test]
#[should_panic(expected = "it ran again")]
fn known_issue_an_empty_directory_runs_a_key_again_that_only_the_absent_one_has() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, old) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("old"));
    let insert = "INSERT INTO items VALUES (random(), 0)";
    fleet.converge();
    fleet.kill("n0,n1").unwrap();
    let first = node.write_keyed("own", "", insert).token();
    fleet.kill("n2").and_then(|_| fleet.start("n0,n1")).unwrap();
    fs::rename(&home, &old).unwrap();
    fleet.start("n2").unwrap();
    let second = node.write_keyed("own", "strict=true&timeout=90", insert).token();
    fleet.n(0).rows_after(&second, "SELECT 1");
    fleet.stop("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
    fleet.start("n2").unwrap();
    let count = fleet.n(0).rows_after(&first, "SELECT count(*) FROM items");
    assert_eq!(count, json!([[1]]), "it ran again");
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

/// Repeats a key once both files that had it were damaged. The node is down `meanwhile`.
fn repeat_after_damage(meanwhile: fn(&TestFleet)) -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", INSERT).ok();
    write_until_both_logs_are_cut(&fleet, [2, 0]);
    fleet.converge();
    fleet.stop("n2").unwrap();
    for name in ["data.db", "replies.db"] {
        let file = fs::File::options().write(true).open(dir(&fleet, "n2").join(name)).unwrap();
        file.write_all_at(&[0; 4096], 0).unwrap();
    }
    meanwhile(&fleet);
    fleet.start("n2").unwrap();
    assert_eq!(fleet.n(2).write_keyed("own", "", RAISE).status, 409, "it ran again");
    fleet
}

#[test]
fn a_node_that_has_lost_both_copies_of_its_keys_takes_them_from_the_list() {
    repeat_after_damage(|_| {}).n(2).write_keyed("new", "", RAISE).ok();
}

#[test]
fn no_key_runs_again_if_both_copies_are_damaged_and_it_has_left_the_list() {
    repeat_after_damage(fill_the_lists_of_keys).n(2).write_keyed("new", "", RAISE).ok();
}

#[test]
fn a_new_member_runs_no_key_again_that_has_left_the_list() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", "INSERT INTO items VALUES (0, 0)").ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fill_the_lists_of_keys(&fleet);
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    assert_ne!(fleet.n(2).write_keyed("own", "", RAISE).status, 200, "it ran again");
}

/// The first key is still among its node's latest 200,000, but ten other nodes have used as many.
fn use_keys_beyond_the_share(fleet: &TestFleet) {
    let add = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000),
               own(name) AS (SELECT hex(substr(entries, 1, 4)) FROM _meshrow_keys WHERE total = 1)
               INSERT INTO _meshrow_keys SELECT (SELECT max(total) FROM _meshrow_keys) + 1000,
                   unhex(group_concat(iif(i % 11, printf('%08x', i % 11), name) || hex(randomblob(8)), ''))
               FROM n, own";
    for peer in ["n0", "n1"] {
        fleet.stop(peer).unwrap();
        edit(fleet, peer, &[add; 1200]);
        fleet.start(peer).unwrap();
    }
    fill_the_lists_of_keys(fleet);
}

#[test]
fn a_copy_of_a_peer_takes_new_keys_though_the_fleet_has_dropped_some_of_its_name() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", INSERT).ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    use_keys_beyond_the_share(&fleet);
    fleet.n(1).write_keyed("donor", "strict=true&timeout=90", RAISE).ok();
    fleet.stop("n2").and_then(|_| fleet.stop("n1")).unwrap();
    fs::remove_dir_all(dir(&fleet, "n2")).unwrap();
    run("cp", "-aT", &dir(&fleet, "n1"), &dir(&fleet, "n2"));
    fleet.start("n1").and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).await_health();
    let reply = fleet.n(2).write_keyed("new", "", RAISE);
    assert_eq!(reply.status, 200, "{}", reply.body);
}

/// n2 goes back to a copy of its own directory, in which these `edits` were made.
fn assert_old_copy_refuses_a_dropped_key(edits: &[&'static str]) {
    let fleet = TestFleet::up(3, 1);
    let (node, home, old) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("old"));
    node.write_keyed("first", "strict=true&timeout=90", INSERT).ok();
    fleet.stop("n2").unwrap();
    edit(&fleet, "n2", edits);
    run("cp", "-aT", &home, &old);
    fleet.start("n2").unwrap();
    node.write_keyed("own", "strict=true&timeout=90", RAISE).ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    use_keys_beyond_the_share(&fleet);
    fleet.stop("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    let reply = node.write_keyed("own", "", RAISE);
    assert_ne!(reply.status, 200, "it ran again");
    reply.refused(409, "conflict", "cannot tell a new key");
}

#[test]
fn a_nodes_own_old_copy_refuses_a_dropped_key_if_it_lacks_the_oldest_that_is_listed() {
    assert_old_copy_refuses_a_dropped_key(&["DELETE FROM _meshrow_keys"]);
}

#[test]
fn a_nodes_own_old_copy_refuses_a_dropped_key_though_its_own_list_has_an_older_one() {
    assert_old_copy_refuses_a_dropped_key(&[]);
}

#[test]
fn a_nodes_own_old_copy_refuses_a_dropped_key_though_it_has_no_replies() {
    assert_old_copy_refuses_a_dropped_key(&["DELETE FROM _meshrow_replies"]);
}

#[test]
fn a_damaged_node_refuses_unknown_keys_if_the_fleet_has_dropped_some_of_its_own() {
    let fleet = repeat_after_damage(use_keys_beyond_the_share);
    fleet.n(2).write_keyed("new", "", RAISE).refused(409, "conflict", "cannot tell a new key");
    fleet.n(2).write(RAISE).ok();
    fleet.n(0).write_keyed("new", "", RAISE).ok();
}

#[test]
#[should_panic(expected = "it ran again")]
fn known_issue_a_new_member_runs_a_key_again_that_is_beyond_its_share_of_the_older_keys() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", INSERT).ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    use_keys_beyond_the_share(&fleet);
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    fleet.n(2).write_keyed("new", "", RAISE).ok();
    assert_ne!(fleet.n(2).write_keyed("own", "", RAISE).status, 200, "it ran again");
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_new_member_runs_no_key_again_that_is_from_before_the_upgrade() {
    let fourth = std::env::var("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set");
    let temp = tempfile::tempdir().unwrap();
    let program = temp.path().join("meshrow");
    symlink(fs::canonicalize(fourth).unwrap(), &program).unwrap();
    let fleet = TestFleet::of_program(program.to_str().unwrap(), 3, 1, &[]);
    fleet.n(2).write_keyed("own", "strict=true&timeout=90", INSERT).ok();
    fs::remove_file(&program).and_then(|()| symlink(BINARY, &program)).unwrap();
    for name in ["n0", "n1", "n2"] {
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
    }
    for node in fleet.all() {
        eventually("the upgrade is complete", || node.status()["format"].as_u64() > Some(4));
    }
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    assert_ne!(fleet.n(2).write_keyed("own", "", RAISE).status, 200, "it ran again");
    fleet.n(2).write_keyed("new", "", RAISE).ok();
}

#[test]
fn an_old_copy_of_a_directory_runs_no_key_again_that_has_left_the_list() {
    // A snapshot of a larger file carries only the changes.
    for megabytes in [0, 60] {
        let fleet = TestFleet::up(3, 1);
        let (node, home, copy) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("copy"));
        write_much(&node, 1000, megabytes);
        fleet.converge();
        fleet.stop("n2").unwrap();
        run("cp", "-aT", &home, &copy);
        fleet.start("n2").unwrap();
        node.write_keyed("own", "strict=true&timeout=90", INSERT).ok();
        fleet.kill("n2").unwrap();
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&copy, &home)).unwrap();
        write_until_both_logs_are_cut(&fleet, [0, 1]);
        fill_the_lists_of_keys(&fleet);
        fleet.start("n2").unwrap();
        node.write_keyed("own", "", RAISE).refused(409, "conflict", "committed already");
        node.write_keyed("new", "", RAISE).ok();
    }
}

/// With enough such keys, those that it took back would push out all its replies.
#[test]
fn a_snapshot_gives_an_intact_node_back_no_key_that_it_has_dropped() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(2).write_keyed("old", "strict=true&timeout=90", "INSERT INTO items VALUES (0, 0)").ok();
    fleet.stop("n2").unwrap();
    edit(&fleet, "n2", &["DELETE FROM _meshrow_keys", "DELETE FROM _meshrow_replies"]);
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.start("n2").unwrap();
    assert!(counter(&fleet.n(2), "snapshots_installed") > 0);
    fleet.n(2).write_keyed("old", "", RAISE).ok();
}

#[test]
fn a_node_that_catches_up_by_a_snapshot_can_pass_on_the_keys_of_writes_that_it_never_saw() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (0, 0)").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    fleet.n(2).write_keyed("own", "", RAISE).ok();
    // The key comes after what waits to be pushed, and before what the logs keep.
    write_much(&fleet.n(0), 0, 20);
    fleet.n(0).write_keyed("theirs", "", RAISE).ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.heal().unwrap();
    fleet.converge();
    assert!(counter(&fleet.n(2), "snapshots_installed") > 0);
    let file = rusqlite::Connection::open(dir(&fleet, "n2").join("data.db")).unwrap();
    let keys = "SELECT sum(length(entries) / 12) FROM _meshrow_keys";
    assert_eq!(file.query_row(keys, [], |row| row.get(0)), Ok(2));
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
    for key in ["meshrow-stranded-1", "meshrow-regained-1"] {
        node.write_keyed(key, "", RAISE).refused(400, "bad_request", "must not begin with");
    }
}
