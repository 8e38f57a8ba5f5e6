//! What only one node holds outlives damage to its file: unsent writes, and idempotency keys.

use std::fs;
use std::path::Path;

use serde_json::json;

use super::{
    back_up, dir_of, fleet_with_rows, flip_in, write_until_both_logs_are_cut,
    write_until_the_log_is_cut,
};
use crate::harness::{Http, TestFleet, eventually};
use crate::process::{Process, meshrow};

const FIRST_SEGMENT: &str = "log/0000000000000000.log";
const UNSENT: &str = "SELECT value FROM items WHERE id = -1";

/// The writer saves the identity anew whenever it looks whether to cut the log.
fn await_two_looks_at_the_log(node: &Http, dir: &Path) {
    for _ in 0..2 {
        let before = fs::read(dir.join("identity")).unwrap();
        node.write("UPDATE items SET value = random() WHERE id = 0").ok();
        eventually("it looks", || fs::read(dir.join("identity")).unwrap() != before);
    }
}

/// Stops `n2`, whose first unsent write is then further back than its log's usual bound, and flips a
/// bit of another row.
fn fleet_with_a_damaged_backlog() -> TestFleet {
    let fleet = fleet_with_rows();
    let node = fleet.n(2);
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (-1, 'unsent')").ok();
    for _ in 0..11 {
        node.write("REPLACE INTO items VALUES (0, randomblob(9000000))").ok();
    }
    await_two_looks_at_the_log(&node, &dir_of(&fleet, "n2"));
    fleet.stop("n2").ok();
    flip_in(&dir_of(&fleet, "n2").join("data.db"), b"value-1234.", 0, 1);
    fleet
}

fn come_back(fleet: &TestFleet) {
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).await_health();
}

#[test]
fn the_log_keeps_unsent_writes_past_its_bound_and_lets_them_go_once_a_peer_has_them() {
    let fleet = fleet_with_a_damaged_backlog();
    come_back(&fleet);
    fleet.converge();
    assert_eq!(fleet.n(0).rows(UNSENT), json!([["unsent"]]));
    assert_eq!(fleet.n(2).status()["stranded"], 0);

    // With a member away nothing is sealed.
    fleet.stop("n1").unwrap();
    for _ in 0..11 {
        fleet.n(2).write("REPLACE INTO items VALUES (0, randomblob(9000000))").ok();
    }
    eventually("the log is cut", || {
        fleet.n(2).write("UPDATE items SET value = random() WHERE id = 0").ok();
        !dir_of(&fleet, "n2").join("log/0000000000000000.log").exists()
    });
}

#[test]
fn unsent_writes_that_only_a_damaged_file_has_are_stranded_and_replayed_only_by_force() {
    let fleet = fleet_with_a_damaged_backlog();
    let member = fleet.n(0).members().into_iter().find(|it| it["name"] == "n2").unwrap();
    let damaged = member["id"].as_str().unwrap().to_owned();
    // As on a disk that had no room for it.
    fs::remove_file(dir_of(&fleet, "n2").join("log/0000000000000000.log")).ok();
    come_back(&fleet);
    let node = fleet.n(2);
    eventually("it is listed", || node.get("/v1/stranded").body.contains("unsent"));
    // The disk that was wiped before this one may, for all the node knows, return with edits.
    let reply = node.post("/v1/stranded/replay", "");
    if let Some((_, wiped)) = reply.body.split_once("its earlier disk ") {
        assert_ne!(wiped[..16], damaged, "it waits for the disk that it has");
        node.post(&format!("/v1/members/{}/retire?disk_lost=true", &wiped[..16]), "").ok();
    }
    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert!(outcome.to_string().contains("read from a damaged file"), "{outcome}");
    assert_eq!(node.rows(UNSENT), json!([]));
    node.post("/v1/stranded/replay?force=true", "").ok();
    fleet.converge();
    assert_eq!(fleet.n(0).rows(UNSENT), json!([["unsent"]]));
    assert_eq!(
        fleet.n(0).rows("SELECT value FROM items WHERE id = 1234"),
        json!([["value-1234."]])
    );
}

#[test]
fn a_retry_does_not_run_again_after_a_rebuild_though_its_write_had_left_the_log() {
    const DEPOSIT: &str = "UPDATE items SET value = value + 100 WHERE id = 1";
    for is_ruined in [true, false] {
        let fleet = TestFleet::up(3, 1);
        let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
        node.write("INSERT INTO items VALUES (1, 0)").ok();
        node.write_keyed("the deposit", "", DEPOSIT).ok();
        write_until_the_log_is_cut(&node, &dir);
        fleet.stop("n2").unwrap();
        if is_ruined {
            fs::write(dir.join("data.db"), [7; 9000]).unwrap();
        } else {
            flip_in(&dir.join("data.db"), b"rows_affected", 0, 1);
        }
        come_back(&fleet);
        node.write_keyed("the deposit", "", DEPOSIT).refused(409, "conflict", "cannot tell");
        assert_eq!(node.rows("SELECT value FROM items WHERE id = 1"), json!([[100]]));
    }
}

/// Retires `n2`, which is cut off, and waits until it is back with its writes stranded.
fn strand(fleet: &TestFleet) {
    let (peer, before) = (fleet.n(0), fleet.n(0).status()["prune_point"].clone());
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire", "").status == 200);
    peer.write("REPLACE INTO items VALUES (-9, 0)").ok();
    eventually("the fleet has sealed", || {
        [0, 1].iter().all(|n| fleet.n(*n).status()["prune_point"] != before)
    });
    fleet.heal().unwrap();
    eventually("its writes are stranded", || fleet.n(2).status()["stranded"].as_u64() > Some(0));
    fleet.n(2).await_health();
}

/// Strands n2's one write while n4 is stopped.
fn strand_without_a_seal(fleet: &TestFleet) {
    let others = [0, 1, 3].map(|index| (fleet.n(index), format!("n{index}")));
    eventually("n2 is retired", || fleet.n(0).post("/v1/members/n2/retire", "").status == 200);
    eventually("all know that", || others.iter().all(|(node, _)| node.members().len() == 4));
    // Until each has reported since, n2 may hold a strict write's last copy, and rejoins with it.
    for (node, name) in &others {
        let report_on = |node: &Http| {
            let member = node.members().into_iter().find(|it| it["name"] == **name).unwrap();
            member["last_report"].as_u64().unwrap()
        };
        let (before, writer) = (report_on(node), fleet.n(usize::from(name == "n0")));
        writer.write("INSERT INTO items VALUES (-9, 0) ON CONFLICT DO NOTHING").ok();
        writer.write("DELETE FROM items WHERE id = -9").ok();
        eventually("it has reported", || others.iter().all(|(it, _)| report_on(it) > before));
    }
    fleet.heal().unwrap();
    eventually("its write is stranded", || fleet.n(2).status()["stranded"] == 1);
    fleet.n(2).await_health();
}

#[test]
fn stranded_writes_that_were_discarded_do_not_return_with_a_rebuild() {
    let fleet = TestFleet::up(3, 1);
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, 'unwanted')").ok();
    strand(&fleet);
    node.post("/v1/stranded/discard", "").ok();
    fleet.stop("n2").unwrap();
    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    come_back(&fleet);
    let folder = dir.join("set-aside/0001");
    eventually("it has salvaged", || !folder.exists() || folder.join("salvaged").exists());
    assert_eq!(node.get("/v1/stranded").ok()["transactions"], json!([]));
}

#[test]
fn after_a_replay_each_retry_is_a_repeat_though_the_log_had_lost_its_write() {
    const SET: &str = "REPLACE INTO items VALUES (1, random())";
    for lost in
        ["DELETE FROM whole", "DELETE FROM effects WHERE time < (SELECT max(time) FROM whole)"]
    {
        let fleet = TestFleet::up(3, 1);
        let (node, keys) = (fleet.n(2), ["first", "second", "third"]);
        fleet.partition("n2").unwrap();
        keys.iter().for_each(|key| drop(node.write_keyed(key, "", SET).ok()));
        strand(&fleet);
        // What a file gives is not whole, and lacks the writes that later ones overwrote.
        let file = rusqlite::Connection::open(dir_of(&fleet, "n2").join("stranded.db")).unwrap();
        file.execute_batch(lost).unwrap();
        node.post("/v1/stranded/replay?force=true", "").ok();
        let rows = node.rows("SELECT * FROM items");
        keys.iter().for_each(|key| drop(node.write_keyed(key, "", SET).ok()));
        assert_eq!(node.rows("SELECT * FROM items"), rows);
    }
}

#[test]
fn a_node_that_starts_from_anothers_backup_knows_none_of_its_keys() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let (file, dir) = (temp.path().join("saved.db"), temp.path().join("node"));
    let register = "INSERT INTO items VALUES (random(), 0)";
    fleet.n(0).write_keyed("boot", "", register).ok();
    back_up(&fleet.n(0), &file);
    assert!(meshrow("restore", &dir, &[]).arg(&file).status().unwrap().success());
    let secret = format!("--secret-file={}", fleet.dir().join("secret").display());
    let node =
        Process::start(&dir, &[&secret, &format!("--seed={}", fleet.node("n0").unwrap().peer)]);
    node.http.await_health();
    node.http.write_keyed("boot", "", register).ok();
    assert_eq!(node.http.count(), 2);
}

/// Stops `n2`, and empties its list without waiting for a seal.
fn discard_as_earlier_releases_did(fleet: &TestFleet) {
    fleet.stop("n2").unwrap();
    let file = rusqlite::Connection::open(dir_of(fleet, "n2").join("stranded.db")).unwrap();
    let discard = "REPLACE INTO settled SELECT time, origin, true FROM effects;
                   DELETE FROM effects; DELETE FROM whole";
    file.execute_batch(discard).unwrap();
}

#[test]
fn discarded_writes_stay_discarded_through_a_repair_before_any_seal() {
    // With a member away nothing is sealed, so the retired member's writes could still be applied.
    let fleet = TestFleet::up(5, 1);
    let (node, dir, backup) = (fleet.n(2), dir_of(&fleet, "n2"), fleet.dir().join("saved.db"));
    node.write("INSERT INTO items VALUES (1, 'wanted')").ok();
    fleet.converge();
    back_up(&node, &backup);
    fleet.stop("n4").and_then(|_| fleet.partition("n2")).unwrap();
    node.write("DELETE FROM items").ok();
    strand_without_a_seal(&fleet);
    discard_as_earlier_releases_did(&fleet);

    // The log continues the backup, and reaches back to the fleet's founding too.
    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    assert!(meshrow("restore", &dir, &[]).arg(&backup).status().unwrap().success());
    come_back(&fleet);
    let token = node.write("INSERT INTO items VALUES (2, 'later')").token();
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT id FROM items"), json!([[1], [2]]));
    assert_eq!(node.get("/v1/stranded").ok()["transactions"], json!([]));
}

#[test]
fn a_backup_that_holds_a_stranded_write_does_not_bring_it_back_before_any_seal() {
    let fleet = TestFleet::up(5, 1);
    let (node, dir, backup) = (fleet.n(2), dir_of(&fleet, "n2"), fleet.dir().join("saved.db"));
    node.write("INSERT INTO items VALUES (1, 'wanted')").ok();
    fleet.converge();
    fleet.stop("n4").and_then(|_| fleet.partition("n2")).unwrap();
    node.write("DELETE FROM items").ok();
    back_up(&node, &backup);
    strand_without_a_seal(&fleet);
    node.post("/v1/stranded/discard", "").refused(409, "conflict", "start or retire n4");
    fleet.stop("n2").unwrap();

    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    assert!(meshrow("restore", &dir, &[]).arg(&backup).status().unwrap().success());
    come_back(&fleet);
    assert_eq!(node.rows("SELECT id FROM items"), json!([[1]]), "the discarded write is back");
}

#[test]
fn a_log_on_its_own_disk_is_set_aside_there_and_removed_after_the_rebuild() {
    let fleet = fleet_with_rows();
    let (dir, elsewhere) = (dir_of(&fleet, "n2"), fleet.dir().join("other-disk"));
    fleet.partition("n2").unwrap();
    fleet.n(2).write("INSERT INTO items VALUES (-1, 'unsent')").ok();
    fleet.kill("n2").unwrap();
    fs::rename(dir.join("log"), &elsewhere).unwrap();
    std::os::unix::fs::symlink(&elsewhere, dir.join("log")).unwrap();
    fs::remove_file(dir.join("data.db")).unwrap();
    fleet.run(meshrow_fleet::Verb::Start { names: "n2".into(), wait: Default::default() }).unwrap();
    eventually("it rebuilds", || fleet.n(2).get("/v1/health").body.contains("files were damaged"));
    let old_log = dir.join("set-aside/0001/log").canonicalize().unwrap();
    assert!(old_log.starts_with(elsewhere.canonicalize().unwrap()), "{old_log:?}");

    fleet.heal().unwrap();
    fleet.n(2).await_health();
    assert_eq!(fleet.n(2).rows(UNSENT), json!([["unsent"]]));
    eventually("the old log is gone", || !old_log.exists());
}

#[test]
fn a_new_fleet_strands_the_logged_writes_that_a_snapshot_parts_from_its_backup() {
    let fleet = TestFleet::up(3, 1).without_images();
    let (node, dir, backup) = (fleet.n(2), dir_of(&fleet, "n2"), fleet.dir().join("saved.db"));
    back_up(&node, &backup);
    fleet.stop("n2").unwrap();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    come_back(&fleet);
    assert_eq!(node.status()["counters"]["snapshots_installed"], 1);
    node.write("UPDATE items SET value = 'after the snapshot' WHERE id = 0").ok();
    fleet.stop("n2").unwrap();

    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    assert!(meshrow("restore", &dir, &["--new-fleet"]).arg(&backup).status().unwrap().success());
    let alone = Process::start(&dir, &[]);
    alone.http.await_health();
    let listed = alone.http.get("/v1/stranded").body;
    assert!(listed.contains("after the snapshot"), "{listed}");
}

/// Five nodes of which `n4` is down, so that nothing is sealed. `n2` has discarded a stranded delete,
/// and is stopped. No file has a note of that, as an earlier release left them.
fn fleet_with_a_discard_of_an_earlier_release() -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let node = fleet.n(2);
    node.write("INSERT INTO items VALUES (1, 'wanted')").ok();
    fleet.converge();
    back_up(&node, &fleet.dir().join("saved.db"));
    fleet.stop("n4").and_then(|_| fleet.partition("n2")).unwrap();
    node.write("DELETE FROM items").ok();
    strand_without_a_seal(&fleet);
    discard_as_earlier_releases_did(&fleet);
    let file = rusqlite::Connection::open(dir_of(&fleet, "n2").join("stranded.db")).unwrap();
    file.execute_batch("DROP TABLE settled").unwrap();
    for file in dir_of(&fleet, "n2").join("log").read_dir().unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("given-up-") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    fleet
}

fn assert_that_a_repair_keeps_the_row(fleet: &TestFleet) {
    fs::write(dir_of(fleet, "n2").join("data.db"), [7; 9000]).unwrap();
    come_back(fleet);
    let rows = fleet.n(2).rows("SELECT id FROM items");
    assert_eq!(rows, json!([[1]]), "the discarded write is back");
}

#[test]
fn a_write_that_an_earlier_release_discarded_stays_so_through_a_repair_after_the_upgrade() {
    let fleet = fleet_with_a_discard_of_an_earlier_release();
    come_back(&fleet);
    fleet.stop("n2").unwrap();
    fs::remove_file(dir_of(&fleet, "n2").join("stranded.db")).unwrap();
    assert_that_a_repair_keeps_the_row(&fleet);
}

#[test]
fn a_write_that_an_earlier_release_discarded_stays_so_through_a_repair_at_the_upgrade() {
    assert_that_a_repair_keeps_the_row(&fleet_with_a_discard_of_an_earlier_release());
}

#[test]
fn a_flipped_bit_in_the_index_of_stranded_writes_erases_none_of_them() {
    let fleet = TestFleet::up(3, 1);
    let (node, path) = (fleet.n(2), dir_of(&fleet, "n2").join("stranded.db"));
    node.write_with("strict=true", "INSERT INTO items VALUES (0, 0)").ok();
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    strand(&fleet);
    let time = node.get("/v1/stranded").ok()["transactions"][0]["time"].as_u64().unwrap();
    let index = "SELECT rootpage FROM sqlite_schema WHERE name = 'effects_by_stamp'";
    let page = rusqlite::Connection::open(&path).unwrap().query_row(index, [], |row| row.get(0));
    let (mut bytes, page): (_, u32) = (fs::read(&path).unwrap(), page.unwrap());
    let page = &mut bytes[(page as usize - 1) * 4096..];
    // It then seems older than the last write that the fleet has of its origin.
    let at = page.windows(8).position(|it| it == time.to_be_bytes()).unwrap() + 1;
    page[at] &= page[at] - 1;
    fs::write(&path, &bytes).unwrap();

    node.get("/v1/stranded").refused(500, "internal", "stranded.db is damaged");
    node.post("/v1/stranded/replay", "").refused(500, "internal", "stranded.db is damaged");
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn a_damaged_file_of_stranded_writes_that_was_moved_aside_is_not_forgotten() {
    let fleet = TestFleet::up(3, 1);
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    let [lost, kept] =
        ["(1, 'damaged')", "(2, 0)"].map(|it| format!("INSERT INTO items VALUES {it}"));
    fleet.partition("n2").unwrap();
    node.write_keyed("lost", "", &lost).ok();
    strand(&fleet);
    flip_in(&dir.join("stranded.db"), b"damaged", 0, 1);
    fleet.partition("n2").unwrap();
    node.write_keyed("kept", "", &kept).ok();
    let member = node.status()["member"].clone();
    strand(&fleet);
    eventually("it is a new member", || node.status()["member"] != member);
    node.await_health();

    assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 1);
    assert!(node.status()["warnings"].to_string().contains("stranded-damaged-"));
    node.write_keyed("kept", "", &kept).ok();
    node.write_keyed("lost", "", &lost).refused(409, "conflict", "not part of the fleet");
    assert_eq!(fleet.stop("n2").unwrap().clean_stops, 0);
}

#[test]
fn after_a_forced_replay_no_retry_is_told_that_a_write_counts_which_damage_destroyed() {
    let fleet = TestFleet::up(3, 1);
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    let fill = |count| {
        (0..count).for_each(|_| {
            drop(node.write("REPLACE INTO items VALUES (0, randomblob(9000000))").ok())
        })
    };
    let insert = |id: i64| {
        let sql = format!("INSERT INTO items VALUES (-{id}, 'unsent-{id}.{}')", "x".repeat(300));
        node.write_keyed(&id.to_string(), "", &sql)
    };
    fill(5);
    fleet.converge();
    fleet.partition("n2").unwrap();
    (1..40).for_each(|id| drop(insert(id).ok()));
    fill(6);
    insert(40).ok();
    eventually("the log is cut", || {
        node.write("UPDATE items SET value = random() WHERE id = 0").ok();
        !dir.join(FIRST_SEGMENT).exists()
    });
    fleet.stop("n2").ok();
    // As on a disk that had no room for them.
    let has_row = |bytes: &[u8]| bytes.windows(10).any(|it| it == b"unsent-20.");
    let mut segments =
        Vec::from_iter(dir.join("log").read_dir().unwrap().map(|it| it.unwrap().path()));
    segments.retain(|path| path.extension().is_some_and(|it| it == "log"));
    segments.sort();
    let last = segments.iter().position(|path| has_row(&fs::read(path).unwrap())).unwrap();
    segments[..=last].iter().for_each(|path| fs::remove_file(path).unwrap());
    let mut file = fs::read(dir.join("data.db")).unwrap();
    file.chunks_mut(4096).filter(|page| has_row(page)).for_each(|page| page.fill(0));
    fs::write(dir.join("data.db"), file).unwrap();
    come_back(&fleet);
    eventually("it has salvaged", || dir.join("set-aside/0001/salvaged").exists());

    assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["skipped"], 0);
    assert_eq!(node.rows("SELECT id FROM items WHERE id IN (-20, -40)"), json!([[-40]]));
    insert(20).refused(409, "conflict", "cannot tell");
    insert(40).ok();
}

fn remove_tables(dir: &Path) {
    for name in ["data.db", "data.db-wal", "data.db-shm"] {
        _ = fs::remove_file(dir.join(name));
    }
}

#[test]
fn a_write_that_an_earlier_release_discarded_is_neither_applied_nor_listed_without_the_tables() {
    for way in ["upgraded first", "missing", "restored", "new fleet"] {
        let fleet = fleet_with_a_discard_of_an_earlier_release();
        let (dir, backup) = (dir_of(&fleet, "n2"), fleet.dir().join("saved.db"));
        if way == "upgraded first" {
            come_back(&fleet);
            fleet.stop("n2").unwrap();
        }
        remove_tables(&dir);
        let flags: &[&str] = if way == "new fleet" { &["--new-fleet"] } else { &[] };
        if ["restored", "new fleet"].contains(&way) {
            assert!(meshrow("restore", &dir, flags).arg(&backup).status().unwrap().success());
        }
        let alone = (way == "new fleet").then(|| Process::start(&dir, &[]));
        let node = alone.as_ref().map_or_else(|| fleet.n(2), |it| it.http.clone());
        if alone.is_none() {
            come_back(&fleet);
        }
        node.await_health();
        let folder = dir.join("set-aside/0001");
        eventually("it has salvaged", || !folder.exists() || folder.join("salvaged").exists());
        assert_eq!(node.rows("SELECT id FROM items"), json!([[1]]), "{way}");
        // A new fleet rightly lists the writes with which the old one was made to report.
        let mut listed = node.get("/v1/stranded").ok()["transactions"].as_array().unwrap().clone();
        listed.retain(|it| way != "new fleet" || !it["changes"].to_string().contains("-9"));
        assert_eq!(json!(listed), json!([]), "{way}");
    }
}

#[test]
fn a_repair_spreads_a_retired_members_write_that_came_after_the_identity_was_saved() {
    let fleet = TestFleet::up(5, 1);
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (2, 'unwanted')").ok();
    strand(&fleet);
    node.post("/v1/stranded/discard", "").ok();
    fleet.converge();
    crate::members::await_voters(&fleet, 5);
    fleet.partition("n2,n3").unwrap();
    // Holding the file keeps its inode, by which the node knows it for its own.
    let older = fleet.dir().join("identity");
    fs::hard_link(dir.join("identity"), &older).unwrap();
    node.rows_after(&fleet.n(3).write("INSERT INTO items VALUES (1, 0)").token(), "SELECT 1");
    fleet.kill("n2,n3").unwrap();
    fs::rename(older, dir.join("identity")).unwrap();
    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    fleet.heal().unwrap();
    eventually("n3 is retired", || fleet.n(0).post("/v1/members/n3/retire", "").status == 200);
    come_back(&fleet);
    let value = "SELECT value FROM items WHERE id = 1";
    assert_eq!(node.rows(value), json!([[0]]), "the write was given up");
    eventually("the fleet has it", || fleet.n(0).rows(value) == json!([[0]]));
}

/// Whether a node that starts from a backup with a retired member's unsent write joins twice.
fn head_start_leaves_a_member() -> bool {
    let fleet = TestFleet::up(5, 1);
    let (backup, dir) = (fleet.dir().join("saved.db"), fleet.dir().join("head-start"));
    fleet.converge();
    fleet.stop("n4").unwrap();
    let reported = || fleet.n(0).members()[2]["last_report"].clone();
    let before = reported();
    fleet.n(0).write("INSERT INTO items VALUES (2, 0)").ok();
    eventually("n2 has outlived n4", || reported() != before);
    fleet.partition("n2").unwrap();
    fleet.n(2).write("INSERT INTO items VALUES (1, 'unsent')").ok();
    back_up(&fleet.n(2), &backup);
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    eventually("n2 is retired", || fleet.n(0).post("/v1/members/n2/retire", "").status == 200);
    assert!(meshrow("restore", &dir, &[]).arg(&backup).status().unwrap().success());
    let mut args = vec![format!("--secret-file={}", fleet.dir().join("secret").display())];
    args.extend(["n0", "n1", "n3"].map(|it| format!("--seed={}", fleet.node(it).unwrap().peer)));
    let node = Process::start(&dir, &Vec::from_iter(args.iter().map(String::as_str)));
    node.http.await_health();
    node.http.status()["warnings"].to_string().contains("started with another directory")
}

#[test]
fn a_head_start_with_a_retired_members_unsent_write_leaves_no_member_behind() {
    // It depends on the order of the fleet's reports. The simulator stages the worst.
    assert!(!(0..16).any(|_| head_start_leaves_a_member()), "it has left a member behind");
}
