//! Replays of writes whose authors' schema or rows differed from the fleet's.

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use crate::harness::{Http, TestFleet, eventually};
use crate::stranded::{assert_skipped, with_n2_cut_off};

const LOG: &str = "log/0000000000000000.log";

fn path(fleet: &TestFleet, file: &str) -> PathBuf {
    fleet.node("n2").unwrap().dir.join(file)
}

/// Changes the first letter of each such text in a file of n2.
fn flip(fleet: &TestFleet, file: &str, text: &[u8]) {
    let mut bytes = fs::read(path(fleet, file)).unwrap();
    while let Some(at) = bytes.windows(text.len()).position(|it| it == text) {
        bytes[at] ^= 2;
    }
    fs::write(path(fleet, file), bytes).unwrap();
}

fn replay(node: &Http, force: bool) {
    let path = format!("/v1/stranded/replay?force={force}");
    eventually("it replays", || node.post(&path, "").status == 200);
}

#[test]
fn a_fork_that_lost_its_catalog_replays_only_what_it_wrote_under_the_shared_schema() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    node.write("INSERT INTO items VALUES (11, 'wanted')").ok();
    node.migrate("CREATE TABLE scratch (id INTEGER PRIMARY KEY, note)").ok();
    node.write("INSERT INTO scratch VALUES (1, 'junk')").ok();
    peer.migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    fleet.stop("n2").unwrap();
    fs::remove_file(path(&fleet, "data.db")).unwrap();
    // Or the node would build its file again from the log.
    let log = fs::File::options().write(true).open(path(&fleet, LOG)).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&log, &[0xff; 8], 100).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it has salvaged", || node.status()["stranded"] == 2);
    replay(&node, true);
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 11"), json!([["wanted"]]));
    assert_skipped(&node, true, "cannot tell which table");
    assert_eq!(node.rows("SELECT * FROM routes"), json!([]));
}

/// Has n2 write until its log is cut and then run `sql`. It loses its tables, and returns.
fn salvage_a_short_log(fleet: &TestFleet, sql: &str) {
    stop_with_a_short_log(fleet, sql);
    salvage_and_replay(fleet);
}

fn stop_with_a_short_log(fleet: &TestFleet, sql: &str) {
    let node = fleet.n(2);
    eventually("the log has a second file", || {
        node.write("UPDATE items SET value = randomblob(9000000) WHERE id = 1").ok();
        let files = path(fleet, "log").read_dir().unwrap().flatten();
        files.filter(|it| it.path().extension().is_some_and(|it| it == "log")).count() > 1
    });
    node.write(sql).ok();
    // A start saves the identity, as a cut of the log does.
    fleet.stop("n2").and_then(|_| fleet.start("n2")).and_then(|_| fleet.stop("n2")).unwrap();
    for file in ["data.db", "data.db-wal", "data.db-shm", LOG] {
        _ = fs::remove_file(path(fleet, file));
    }
}

fn salvage_and_replay(fleet: &TestFleet) {
    let node = fleet.n(2);
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it has salvaged", || path(fleet, "set-aside/0001/salvaged").exists());
    node.await_health();
    replay(&node, true);
}

#[test]
fn a_fork_that_neither_file_nor_log_shows_writes_to_no_other_table() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    node.migrate("CREATE TABLE scratch (id INTEGER PRIMARY KEY, note)").ok();
    peer.migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    // The fleet forgets which decrees had the numbers of n2's seals.
    for at in 0..300 {
        peer.migrate(["CREATE VIEW v AS SELECT 1", "DROP VIEW v"][at % 2]).ok();
    }
    salvage_a_short_log(&fleet, "INSERT INTO scratch VALUES (1, 'junk')");
    assert_eq!(node.rows("SELECT * FROM routes"), json!([]), "it went to the fleet's table");
}

#[test]
fn a_short_log_without_a_catalog_is_replayed_if_there_was_no_fork() {
    let fleet = with_n2_cut_off();
    salvage_a_short_log(&fleet, "INSERT INTO items VALUES (11, 'wanted')");
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 11"), json!([["wanted"]]));
}

fn with_all_sealed() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    crate::members::await_voters(&fleet, 3);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'old'), (2, 'old')").ok();
    fleet.n(0).write("DELETE FROM items WHERE id = 2").ok();
    fleet.converge();
    (0..3).for_each(|at| crate::catch_up::await_seal(&fleet.n(at)));
    fleet
}

/// n2 is cut off, and the fleet holds its report from after the last schema change.
fn with_n2_cut_off_after_a_seal() -> TestFleet {
    let fleet = with_all_sealed();
    fleet.partition("n2").unwrap();
    fleet
}

#[test]
fn a_short_log_without_catalog_or_digests_is_replayed_if_the_fleet_has_kept_its_schema() {
    let fleet = with_n2_cut_off_after_a_seal();
    stop_with_a_short_log(&fleet, "INSERT INTO items VALUES (11, 'wanted')");
    drop_digests_from_identity(&fleet);
    salvage_and_replay(&fleet);
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 11"), json!([["wanted"]]));
}

#[test]
#[should_panic(expected = "not even force replays it")]
fn known_issue_that_a_short_log_without_catalog_or_digests_fits_no_table_before_the_next_seal() {
    let fleet = with_all_sealed();
    // No write awaits a seal, so n2 gets this schema and does not report that.
    fleet.n(0).migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    stop_with_a_short_log(&fleet, "INSERT INTO items VALUES (11, 'wanted')");
    drop_digests_from_identity(&fleet);
    salvage_and_replay(&fleet);
    let rows = fleet.n(2).rows("SELECT value FROM items WHERE id = 11");
    assert_eq!(rows, json!([["wanted"]]), "not even force replays it");
}

#[test]
fn a_fork_without_digests_writes_to_no_table_that_the_fleet_creates_after_its_return() {
    let fleet = with_n2_cut_off_after_a_seal();
    let node = fleet.n(2);
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    node.migrate("CREATE TABLE scratch (id INTEGER PRIMARY KEY, note)").ok();
    stop_with_a_short_log(&fleet, "INSERT INTO scratch VALUES (1, 'junk')");
    drop_digests_from_identity(&fleet);
    salvage_and_replay(&fleet);
    node.migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    assert_skipped(&node, true, "cannot tell which table");
    assert_eq!(node.rows("SELECT * FROM routes"), json!([]));
}

#[test]
#[should_panic(expected = "not even force replays it")]
fn known_issue_that_a_short_log_without_catalog_or_digests_fits_no_table_after_a_schema_change() {
    let fleet = with_n2_cut_off();
    stop_with_a_short_log(&fleet, "INSERT INTO items VALUES (11, 'wanted')");
    drop_digests_from_identity(&fleet);
    fleet.n(0).migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    salvage_and_replay(&fleet);
    let rows = fleet.n(2).rows("SELECT value FROM items WHERE id = 11");
    assert_eq!(rows, json!([["wanted"]]), "not even force replays it");
}

fn drop_digests_from_identity(fleet: &TestFleet) {
    // 0.4.0 wrote the same fields, but for `decrees`.
    let text = fs::read_to_string(path(fleet, "identity")).unwrap();
    let at = |field: &str| text.find(&format!(r#","{field}":"#)).unwrap();
    let head = [&text[..at("decrees")], &text[at("files")..at("crc")]].concat();
    let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0xedb8_8320);
    let crc = !head.bytes().fold(u32::MAX, |crc, byte| (0..8).fold(crc ^ u32::from(byte), shift));
    fs::write(path(fleet, "identity"), format!(r#"{head},"crc":{crc}}}"#)).unwrap();
}

/// Runs each transaction on n3 or n4, which are cut off from all others. A plain replay must then
/// give the rows that the two had once they met.
fn assert_replays_as_merged(writes: &[(usize, &[&str])], merged: &serde_json::Value) {
    let fleet = TestFleet::up(5, 1);
    let (peer, node) = (fleet.n(0), fleet.n(3));
    crate::members::await_voters(&fleet, 5);
    fleet.converge();
    fleet.partition("n3,n4").and_then(|_| fleet.kill("n3")).and_then(|_| fleet.kill("n4")).unwrap();
    let mut tokens = Vec::new();
    for turn in writes.chunk_by(|one, next| one.0 == next.0) {
        let (name, author) = (format!("n{}", turn[0].0), fleet.n(turn[0].0));
        fleet.start(&name).unwrap();
        tokens.extend(turn.iter().map(|it| author.post("/v1/transactions", json!(it.1)).token()));
        fleet.kill(&name).unwrap();
    }
    fleet.start("n3").and_then(|_| fleet.start("n4")).unwrap();
    tokens.iter().for_each(|token| drop(node.rows_after(token, "SELECT 1")));
    assert_eq!(node.rows("SELECT * FROM items"), *merged);
    for name in ["n3", "n4"] {
        let retire = format!("/v1/members/{name}/retire");
        eventually("it is retired", || peer.post(&retire, "").status == 200);
    }
    peer.write("INSERT INTO items VALUES (9, 0)").ok();
    peer.write("DELETE FROM items").ok();
    (0..3).for_each(|at| crate::catch_up::await_seal(&fleet.n(at)));
    fleet.heal().unwrap();
    eventually("its writes are stranded", || node.status()["stranded"] == writes.len());
    replay(&node, false);
    assert_eq!(node.rows("SELECT * FROM items"), *merged, "after the replay");
    assert_eq!(node.status()["stranded"], 0);
}

#[test]
fn a_plain_replay_leaves_out_only_the_inserts_that_lost() {
    let writes: [(_, &[_]); 6] = [
        (3, &["INSERT INTO items VALUES (1, 'first'), (3, 'first'), (4, 'first')"]),
        (3, &["DELETE FROM items"]),
        (3, &["INSERT INTO items VALUES (1, 'again')"]),
        (
            4,
            &[
                "INSERT INTO items VALUES (1, 'loses'), (2, 'stays'), (3, 'loses'), (4, 'loses')",
                "UPDATE items SET value = 'too' WHERE id = 3",
            ],
        ),
        (4, &["DELETE FROM items WHERE id IN (1, 4)"]),
        (3, &["INSERT INTO items VALUES (4, 'wins')"]),
    ];
    assert_replays_as_merged(&writes, &json!([[2, "stays"], [4, "wins"]]));
}

#[test]
fn rows_from_a_damaged_file_that_a_check_refuses_stay_listed_and_hold_back_no_others() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    node.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, state CHECK (state LIKE 'd%'))").ok();
    crate::members::await_voters(&fleet, 3);
    let member = node.status()["member"].take();
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, 'sound')").ok();
    node.write("INSERT INTO t VALUES (1, 'draining'), (2, 'done'), (3, 'draining')").ok();
    fleet.stop("n2").unwrap();
    flip(&fleet, "data.db", b"draining");
    fs::remove_dir_all(path(&fleet, "log")).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it has salvaged", || node.status()["stranded"] == 2);
    let (list, image) = (path(&fleet, "stranded.db"), fleet.dir().join("list"));
    fs::copy(&list, &image).unwrap();
    let assert_two_rows_are_left = || {
        let listed = node.get("/v1/stranded").ok()["transactions"].take();
        assert_eq!((listed.as_array().unwrap().len(), &listed[0]["rows"]), (1, &json!(2)));
        assert_eq!(listed.to_string().matches("fraining").count(), 2, "{listed}");
    };
    replay(&node, true);
    assert_eq!(node.count(), 1, "the sound write was held back");
    assert_eq!(node.rows("SELECT * FROM t"), json!([[2, "done"]]));
    assert_two_rows_are_left();

    // As if the node had crashed before the replayed rows left its list.
    node.write("DELETE FROM items").ok();
    fs::rename(&image, &list).unwrap();
    let refused = "CREATE TABLE IF NOT EXISTS refused (time, origin, effect);
        INSERT INTO refused SELECT time, origin, rowid FROM effects WHERE sql LIKE '%fraining%'";
    rusqlite::Connection::open(list).unwrap().execute_batch(refused).unwrap();
    for _ in 0..2 {
        assert_skipped(&node, true, "the fleet's table refuses it");
        assert_two_rows_are_left();
        assert_eq!(node.count(), 0);
    }
    let retire = format!("/v1/members/{}/retire", member.as_str().unwrap());
    eventually("its earlier member is retired", || fleet.n(0).post(&retire, "").status == 200);
    eventually("it discards", || node.post("/v1/stranded/discard", "").status == 200);
    assert_eq!(node.status()["stranded"], 0);
}
