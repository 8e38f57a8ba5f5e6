//! Replaying the writes of a node that was retired while it was cut off.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use meshrow_core::rows::{self, Effect, Knew};
use serde_json::json;

use crate::harness::{Http, StopOnDrop, TestFleet, await_reports, eventually, numbers};
use crate::members::await_voters;
use crate::process::{Process, meshrow};

/// Three nodes with rows 1 to 10, each of value 0. Then n2 is cut off.
pub fn with_n2_cut_off() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let rows = fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(10)));
    fleet.n(2).rows_after(&rows.token(), "SELECT 1");
    fleet.partition("n2").unwrap();
    fleet
}

/// Retires n2, and lets it return once the fleet has pruned its versions and tombstones.
pub fn strand(fleet: &TestFleet, transactions: u64) {
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let before = peer.status()["prune_point"].clone();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire", "").status == 200);
    eventually("the fleet has pruned", || {
        let statuses = [peer.status(), fleet.n(1).status()];
        statuses.iter().all(|it| it["markers"] == 0 && it["prune_point"] != before)
    });
    fleet.heal().unwrap();
    eventually("its writes are stranded", || node.status()["stranded"] == transactions);
    node.await_health();
    assert!(node.status()["warnings"].to_string().contains("meshrow stranded list"));
}

/// Moves 10 between two rows, `count` times, so that the values always add up to zero.
fn transfer(fleet: &TestFleet, count: u64) {
    for step in 0..count {
        let (from, to) = (1 + step % 10, 1 + (step * 3 + 1) % 7);
        let change = |by, id| format!("UPDATE items SET value = value + {by} WHERE id = {id}");
        fleet.n(2).post("/v1/transactions", json!([change(-10, from), change(10, to)])).ok();
    }
}

/// Replays `count` transactions, while every state that n0 shows must add up to zero.
fn replay_under_watch(fleet: &TestFleet, count: u64) {
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&done);
        scope.spawn(|| {
            while !done.load(Relaxed) {
                assert_eq!(
                    fleet.n(0).rows("SELECT sum(value) FROM items WHERE id > 0"),
                    json!([[0]])
                );
            }
        });
        assert_eq!(fleet.n(2).post("/v1/stranded/replay", "").ok()["transactions"], count);
        fleet.converge();
    });
}

#[test]
fn each_transaction_is_kept_and_replayed_whole() {
    let fleet = with_n2_cut_off();
    transfer(&fleet, 100);
    let balances = fleet.n(2).rows("SELECT * FROM items");
    strand(&fleet, 100);
    let listed = fleet.n(2).get("/v1/stranded").ok();
    assert!(listed["transactions"].as_array().unwrap().iter().all(|it| it["rows"] == 2));
    replay_under_watch(&fleet, 100);
    assert_eq!(fleet.n(0).rows("SELECT * FROM items"), balances);
}

#[test]
fn what_is_left_of_transactions_that_the_log_lost_is_replayed_as_one() {
    let fleet = with_n2_cut_off();
    transfer(&fleet, 100);
    strand(&fleet, 100);
    // A file of version 0.1.0 has only the changes that nothing overwrote, and marks none whole.
    let file =
        rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db")).unwrap();
    let forget = "DROP TABLE whole; DELETE FROM effects WHERE rowid NOT IN
                  (SELECT max(rowid) FROM effects GROUP BY substr(sql, instr(sql, 'WHERE')))";
    file.execute_batch(forget).unwrap();
    let left = fleet.n(2).get("/v1/stranded").ok()["transactions"].as_array().unwrap().len();
    let version =
        || fleet.n(2).write("REPLACE INTO items VALUES (-1, random())").ok()["version"].as_u64();
    let before = version().unwrap();
    replay_under_watch(&fleet, left as u64);
    assert!(left >= 5 && version().unwrap() - before < left as u64, "one transaction, and reports");
}

#[test]
fn a_replay_skips_what_would_undo_the_fleets_writes_and_a_retry_claims_none_of_it() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let (revives, harmless) =
        ("INSERT INTO items VALUES (11, 1)", "INSERT INTO items VALUES (12, 1)");
    let token = node.write_keyed("revives", "", revives).token();
    node.write("UPDATE items SET value = 1 WHERE id IN (1, 2)").ok();
    node.write("UPDATE items SET value = value + 1 WHERE id = 2").ok();
    node.write_keyed("harmless", "", harmless).ok();
    peer.write("INSERT INTO items VALUES (11, 5)").ok();
    peer.write("DELETE FROM items WHERE id = 11").ok();
    peer.write("UPDATE items SET value = 5 WHERE id = 1").ok();
    strand(&fleet, 4);
    node.write_keyed("harmless", "", harmless).refused(409, "conflict", "stranded list");

    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert_eq!((&outcome["transactions"], &outcome["skipped"]), (&json!(1), &json!(3)));
    assert_eq!(outcome["reasons"][0]["token"], token);
    for (index, words) in ["deleted a row", "changed one of its rows", "skipped"].iter().enumerate()
    {
        assert!(outcome["reasons"][index]["reason"].as_str().unwrap().contains(words), "{outcome}");
    }
    let replayed = node.write_keyed("harmless", "", harmless).token();
    let changed = "SELECT * FROM items WHERE value <> 0";
    assert_eq!(peer.rows_after(&replayed, changed), json!([[1, 5], [12, 1]]));
    node.write_keyed("revives", "", revives).refused(409, "conflict", "stranded list");

    assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 3);
    fleet.converge();
    assert_eq!(peer.rows(changed), json!([[1, 1], [2, 2], [11, 1], [12, 1]]));
}

#[test]
fn a_replay_skips_what_the_node_can_no_longer_judge() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    node.write("INSERT INTO items VALUES (11, 1)").ok();
    peer.write("INSERT INTO items VALUES (11, 5)").ok();
    peer.write("DELETE FROM items WHERE id = 11").ok();
    // More than a snapshot brings of its donor's log.
    for _ in 0..6 {
        peer.write("UPDATE items SET value = randomblob(100000)").ok();
    }
    strand(&fleet, 1);
    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert!(
        outcome["reasons"][0]["reason"].as_str().unwrap().contains("no longer knows"),
        "{outcome}"
    );
    assert_eq!(node.count(), 10);
}

#[test]
fn a_replay_that_is_killed_again_and_again_applies_each_transaction_once() {
    const WRITES: u64 = 1500;
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    fleet.partition("n2").unwrap();
    for id in 0..WRITES {
        node.write(&format!("INSERT INTO items VALUES ({id}, 0), (-1 - {id}, 0)")).ok();
    }
    peer.post("/v1/members/n2/retire?force=true", "").ok();
    eventually("a seal leaves them out", || {
        peer.status()["prune_point"] != 0 && peer.status()["pruning_held_by"] == json!([])
    });
    fleet.heal().unwrap();
    eventually("they are stranded", || node.status()["stranded"] == WRITES);
    node.await_health();
    let mut edited = 0;
    for wait in [5, 10, 20, 40, 80] {
        std::thread::scope(|scope| {
            scope.spawn(|| node.post("/v1/stranded/replay?force=true", ""));
            std::thread::sleep(std::time::Duration::from_millis(wait));
            fleet.kill("n2").unwrap();
        });
        fleet.start("n2").unwrap();
        // A second replay of any of these would set it back to zero.
        node.write("UPDATE items SET value = 1").ok();
        edited = node.count();
        assert_eq!(edited % 2, 0);
    }
    node.post("/v1/stranded/replay?force=true", "").ok();
    fleet.converge();
    assert_eq!(peer.rows("SELECT count(*), sum(value) FROM items"), json!([[2 * WRITES, edited]]));
    assert_eq!(node.status()["stranded"], 0);
}

#[test]
fn listing_while_the_node_takes_its_snapshot_erases_nothing() {
    let fleet = with_n2_cut_off();
    transfer(&fleet, 20);
    let bulk = "INSERT INTO items SELECT -i, randomblob(300) FROM n";
    fleet.n(0).write(&format!("{} {bulk}", numbers(50_000))).ok();
    let (done, node) = (AtomicBool::new(false), fleet.n(2));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&done);
        scope.spawn(|| {
            while !done.load(Relaxed) {
                node.get("/v1/stranded");
            }
        });
        strand(&fleet, 20);
        eventually("it has the snapshot", || {
            node.query("", "SELECT 1 FROM items WHERE id = -1").body.contains("\"row\"")
        });
    });
    assert_eq!(node.get("/v1/stranded").ok()["transactions"].as_array().unwrap().len(), 20);
}

/// Gives how many were replayed, and the reasons for the rest.
fn replay(node: &Http, force: bool) -> (u64, String) {
    let outcome = node.post(&format!("/v1/stranded/replay?force={force}"), "").ok();
    (outcome["transactions"].as_u64().unwrap(), outcome["reasons"].to_string())
}

/// Makes `stranded.db` what the first two releases wrote.
fn forget_bases(dir: &std::path::Path) {
    let file = rusqlite::Connection::open(dir.join("stranded.db")).unwrap();
    file.execute_batch("DROP TABLE basis_texts; DROP TABLE basis_of").unwrap();
}

/// Strands one transaction on two tables, while the fleet runs `ddl`.
fn with_a_write_stranded_behind(ddl: &[&str]) -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    peer.migrate("CREATE TABLE gone (id INTEGER PRIMARY KEY)").ok();
    node.rows_after(&peer.migrate("ALTER TABLE items ADD COLUMN old").token(), "SELECT 1");
    fleet.partition("n2").unwrap();
    let both =
        json!(["INSERT INTO items VALUES (1, 'kept', 'left out')", "INSERT INTO gone VALUES (1)"]);
    node.post("/v1/transactions", both).ok();
    for ddl in ddl {
        peer.migrate(ddl).ok();
    }
    strand(&fleet, 1);
    fleet
}

/// Checks that a replay takes no part of the one transaction, and keeps it in the list.
#[track_caller]
pub fn assert_skipped(node: &Http, force: bool, reason: &str) {
    let (replayed, reasons) = replay(node, force);
    assert!(replayed == 0 && reasons.contains(reason), "{replayed} replayed, {reasons}");
    assert_eq!(node.status()["stranded"], 1);
}

#[test]
fn a_replay_follows_the_fleets_renames_and_waits_for_what_it_dropped_to_be_created_again() {
    let fleet = with_a_write_stranded_behind(&[
        "ALTER TABLE items DROP COLUMN old",
        "ALTER TABLE items RENAME COLUMN value TO worth",
        "ALTER TABLE items RENAME TO things",
        "DROP TABLE gone",
    ]);
    let node = fleet.n(2);
    assert_skipped(&node, false, "no column items.old");
    assert_skipped(&node, true, "no column items.old");
    node.migrate("ALTER TABLE things ADD COLUMN old").ok();
    assert_skipped(&node, false, "column items.old may have been created anew");
    assert_skipped(&node, true, "no table gone");
    node.migrate("CREATE TABLE gone (id INTEGER PRIMARY KEY CHECK (id > 1))").ok();
    assert_skipped(&node, true, "CHECK");
    assert_eq!(node.rows("SELECT * FROM things"), json!([]));
    node.migrate("DROP TABLE gone; CREATE TABLE gone (id INTEGER PRIMARY KEY)").ok();
    assert_eq!(replay(&node, true).0, 1);
    assert_eq!(node.rows("SELECT * FROM things, gone"), json!([[1, "kept", "left out", 1]]));
}

#[test]
fn only_force_replays_a_write_whose_tables_name_has_passed_to_another() {
    let create = "CREATE TABLE new (id INTEGER PRIMARY KEY)";
    let cases = [
        ("DROP TABLE gone", "table gone may have been created anew", "gone"),
        ("ALTER TABLE gone RENAME TO former", "another has its name", "former"),
    ];
    for (ddl, reason, target) in cases {
        let fleet = with_a_write_stranded_behind(&[create, ddl, "ALTER TABLE new RENAME TO gone"]);
        let node = fleet.n(2);
        assert_skipped(&node, false, reason);
        assert_eq!((node.count(), replay(&node, true).0), (0, 1));
        assert_eq!(node.rows(&format!("SELECT value FROM items, {target}")), json!([["kept"]]));
    }
}

#[test]
fn what_was_dropped_is_left_out_only_by_force_and_only_if_its_name_is_not_known() {
    let changes = [
        // As if the fleet no longer remembered that decree.
        "json_set(text, '$.decree', NULL)",
        // As if the node had heard of the drops before its writes were stranded.
        "json_remove(text, '$.catalog.tables[1]', '$.catalog.tables[0].columns[2]')",
    ];
    let fleet =
        with_a_write_stranded_behind(&["ALTER TABLE items DROP COLUMN old", "DROP TABLE gone"]);
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    let change_basis = |to: &str| {
        let file = rusqlite::Connection::open(dir.join("stranded.db")).unwrap();
        file.execute_batch(&format!("UPDATE basis_texts SET text = {to}")).unwrap();
    };
    change_basis(changes[0]);
    assert_skipped(&node, true, "no column items.old");
    change_basis(changes[1]);
    assert_skipped(&node, false, "dropped before it was stranded");
    let outcome = node.post("/v1/stranded/replay?force=true", "").ok();
    assert_eq!((&outcome["transactions"], &outcome["partial"]), (&json!(1), &json!(1)));
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "kept"]]));
}

#[test]
fn what_was_dropped_is_left_out_by_force_for_an_earlier_release() {
    let fleet =
        with_a_write_stranded_behind(&["ALTER TABLE items DROP COLUMN old", "DROP TABLE gone"]);
    let node = fleet.n(2);
    forget_bases(&fleet.node("n2").unwrap().dir);
    assert_skipped(&node, false, "seems to have been dropped");
    let outcome = node.post("/v1/stranded/replay?force=true", "").ok();
    assert_eq!((&outcome["transactions"], &outcome["partial"]), (&json!(1), &json!(1)));
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "kept"]]));
}

#[test]
fn a_drop_during_a_replay_leaves_every_later_transaction_in_the_list() {
    const WRITES: u64 = 3000;
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    node.rows_after(&peer.migrate("ALTER TABLE items ADD COLUMN old").token(), "SELECT 1");
    fleet.partition("n2").unwrap();
    for id in 0..WRITES {
        node.write(&format!("INSERT INTO items VALUES ({id}, 0, 0)")).ok();
    }
    strand(&fleet, WRITES);
    let cursor = crate::history::cursor_of(&node);
    let (replayed, reasons) = std::thread::scope(|scope| {
        let replaying = scope.spawn(|| replay(&node, true));
        while node.count() == 0 && !replaying.is_finished() {}
        peer.migrate("ALTER TABLE items DROP COLUMN old").ok();
        replaying.join().unwrap()
    });
    let lines = crate::history::feed_lines(&node, &format!("from={cursor}"));
    let before = lines.take_while(|line| line.get("schema").is_none());
    assert_eq!(before.filter(|it| it.get("row").is_some()).count() as u64, replayed, "{reasons}");
    assert_eq!(node.status()["stranded"], WRITES - replayed);
}

#[test]
fn a_replay_skips_a_row_that_the_fleet_changed_unseen_whatever_the_clocks_said() {
    let fleet = with_n2_cut_off();
    // With a slow clock, the fleet's later edit would have just this order of stamps.
    fleet.n(0).write("UPDATE items SET value = 'unseen' WHERE id = 1").ok();
    fleet.n(2).write("UPDATE items SET value = 'stranded' WHERE id = 1").ok();
    strand(&fleet, 1);
    assert_skipped(&fleet.n(2), false, "changed one of its rows");
}

#[test]
fn a_write_with_no_note_of_what_its_node_held_is_not_judged_by_stamps_alone() {
    let fleet = with_n2_cut_off();
    fleet.n(0).write("UPDATE items SET value = 'unseen' WHERE id = 1").ok();
    fleet.n(2).write("UPDATE items SET value = 'stranded' WHERE id = 1").ok();
    strand(&fleet, 1);
    let file = rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db"));
    file.unwrap().execute("DROP TABLE seen", []).unwrap();
    assert_skipped(&fleet.n(2), false, "changed one of its rows");
}

/// Forks n2 off by force, gives its next table and column the ids of others, and strands its writes.
fn with_writes_of_a_fork() -> TestFleet {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    node.migrate("CREATE TABLE blocked (host TEXT PRIMARY KEY)").ok();
    node.migrate("ALTER TABLE items ADD COLUMN note").ok();
    node.write("INSERT INTO blocked VALUES ('evil.example')").ok();
    node.write("UPDATE items SET note = 'moved' WHERE id = 1").ok();
    peer.migrate("CREATE TABLE allowed (host TEXT PRIMARY KEY)").ok();
    peer.migrate("ALTER TABLE items ADD COLUMN weight").ok();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    fleet.heal().unwrap();
    eventually("its writes are stranded", || node.status()["stranded"] == 2);
    eventually("it has the fleet's tables", || {
        node.query("", "SELECT * FROM allowed").status == 200
    });
    fleet
}

const MISPLACED: &str =
    "SELECT host FROM allowed UNION ALL SELECT weight FROM items WHERE weight NOTNULL";

#[test]
fn the_writes_of_a_fork_go_only_to_the_tables_and_columns_that_they_named() {
    let fleet = with_writes_of_a_fork();
    let node = fleet.n(2);
    for force in [false, true] {
        let (replayed, reasons) = replay(&node, force);
        assert!(reasons.contains("no table blocked") && reasons.contains("no column items.note"));
        assert_eq!(replayed, 0);
    }
    node.migrate("CREATE TABLE blocked (host TEXT PRIMARY KEY)").ok();
    node.migrate("ALTER TABLE items ADD COLUMN note").ok();
    assert_eq!((replay(&node, false).0, replay(&node, true).0), (0, 2));
    assert_eq!(node.rows(MISPLACED), json!([]));
    let placed = "SELECT host, note FROM blocked, items WHERE id = 1";
    assert_eq!(node.rows(placed), json!([["evil.example", "moved"]]));
}

#[test]
fn the_writes_of_a_fork_that_an_earlier_release_kept_are_judged_by_their_sql() {
    let fleet = with_writes_of_a_fork();
    upgrade(&fleet);
    assert_eq!(replay(&fleet.n(2), true).0, 0);
    assert_eq!(fleet.n(2).rows(MISPLACED), json!([]));
}

#[test]
fn the_writes_of_a_fork_do_not_go_with_what_the_other_side_has_dropped() {
    let fleet = with_writes_of_a_fork();
    let node = fleet.n(2);
    node.await_health();
    node.migrate("DROP TABLE allowed").ok();
    node.migrate("ALTER TABLE items DROP COLUMN weight").ok();
    assert_eq!((replay(&node, false).0, replay(&node, true).0), (0, 0));
    forget_bases(&fleet.node("n2").unwrap().dir);
    let (replayed, reasons) = replay(&node, false);
    assert!(replayed == 0 && reasons.contains("seems to have been dropped"), "{reasons}");
    assert_eq!(node.status()["stranded"], 2);
}

#[test]
fn a_node_that_restarted_while_cut_off_is_not_taken_for_a_fork() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    node.write("DELETE FROM items").ok();
    eventually("n2 has pruned", || node.status()["markers"] == 0);
    fleet.partition("n2").unwrap();
    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    node.write("INSERT INTO items VALUES (2, 0)").ok();
    strand(&fleet, 1);
    assert!(!fleet.node("n2").unwrap().dir.join("set-aside").exists());
}

#[test]
fn after_a_new_founding_only_force_replays_what_the_old_fleet_stranded() {
    for is_of_earlier_release in [false, true] {
        let fleet = with_n2_cut_off();
        fleet.n(2).write("UPDATE items SET value = 'stale' WHERE id = 1").ok();
        fleet.n(0).write("UPDATE items SET value = 'newer' WHERE id = 1").ok();
        strand(&fleet, 1);
        fleet.converge();
        fleet.kill("n0,n1,n2").unwrap();
        let dir = fleet.node("n2").unwrap().dir;
        if is_of_earlier_release {
            forget_bases(&dir);
        }
        assert!(meshrow("init", &dir, &["--from-existing"]).status().unwrap().success());
        let node = Process::start(&dir, &[]);
        node.http.await_health();
        let (replayed, reasons) = replay(&node.http, false);
        assert!(replayed == 0 && reasons.contains("earlier fleet"), "{reasons}");
        assert_eq!(replay(&node.http, true).0, 1);
        assert_eq!(node.http.rows("SELECT value FROM items WHERE id = 1"), json!([["stale"]]));
    }
}

#[test]
fn an_insert_of_the_first_format_is_not_taken_to_have_known_of_deletes() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    peer.write("INSERT INTO items VALUES (11, 'revoked')").ok();
    peer.write("DELETE FROM items WHERE id = 11").ok();
    node.write("INSERT INTO items VALUES (11, 'revived')").ok();
    strand(&fleet, 1);
    let file =
        rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db")).unwrap();
    let kept: Vec<u8> = file.query_row("SELECT effect FROM effects", [], |row| row.get(0)).unwrap();
    let effects =
        rows::decode(&kept).unwrap().into_iter().map(|it| Effect { knew: Knew::Own, ..it });
    file.execute("UPDATE effects SET effect = ?, crc = NULL", [&rows::encode(effects)[..]])
        .unwrap();
    let (replayed, reasons) = replay(&node, false);
    assert!(replayed == 0 && reasons.contains("deleted a row"), "{reasons}");
}

#[test]
fn a_fork_that_has_pruned_its_own_writes_keeps_its_tables_and_tells_no_retry_that_they_count() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let again =
        format!("/v1/members/{}/retire?force=true", node.status()["member"].as_str().unwrap());
    for name in ["n0", "n1"] {
        let retire = format!("/v1/members/{name}/retire?force=true&gone=n1");
        eventually("n2 has used force", || node.post(&retire, "").status == 200);
    }
    let [pruned, logged] =
        [11, 12].map(|id| format!("INSERT INTO items VALUES ({id}, 'only on this side')"));
    node.write_keyed("pruned", "", &pruned).ok();
    let first_segment = fleet.node("n2").unwrap().dir.join("log/0000000000000000.log");
    assert!(first_segment.exists());
    eventually("the write has left the log", || {
        node.write("UPDATE items SET value = zeroblob(4000000) WHERE id = 2");
        !first_segment.exists()
    });
    node.write_keyed("logged", "", &logged).ok();
    node.write("DELETE FROM items WHERE id = 1").ok();
    eventually("n2 has pruned", || node.status()["markers"] == 0);
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    fleet.heal().unwrap();
    eventually("it has the fleet's tables", || {
        peer.post(&again, "");
        node.query("", "SELECT 1 FROM items WHERE id = 1").body.contains("\"row\"")
    });
    assert!(node.status()["warnings"].to_string().contains("set-aside"));
    let kept = fleet.node("n2").unwrap().dir.join("set-aside/0001/data.db");
    let value = rusqlite::Connection::open(kept).unwrap().query_row(
        "SELECT value FROM items WHERE id = 11",
        [],
        |row| row.get::<_, String>(0),
    );
    assert_eq!(value.unwrap(), "only on this side");

    node.await_health();
    assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["skipped"], 0);
    assert_eq!(node.rows("SELECT id FROM items WHERE id > 10"), json!([[12]]));
    node.write_keyed("logged", "", &logged).ok();
    node.write_keyed("pruned", "", &pruned).refused(409, "conflict", "not part of the fleet");
}

/// Starts n2 on the file that an earlier release would have left.
fn upgrade(fleet: &TestFleet) {
    fleet.kill("n2").unwrap();
    forget_bases(&fleet.node("n2").unwrap().dir);
    fleet.start("n2").unwrap();
    fleet.n(2).await_health();
}

#[test]
fn writes_that_an_earlier_release_stranded_follow_a_rename_after_the_upgrade() {
    let fleet = with_n2_cut_off();
    fleet.n(2).write("INSERT INTO items VALUES (11, 1)").ok();
    strand(&fleet, 1);
    upgrade(&fleet);
    fleet.n(2).migrate("ALTER TABLE items RENAME TO things").ok();
    fleet.n(2).migrate("ALTER TABLE things RENAME value TO amount").ok();
    assert_eq!(replay(&fleet.n(2), true).0, 1);
    assert_eq!(fleet.n(2).rows("SELECT amount FROM things WHERE id = 11"), json!([[1]]));
}

#[test]
fn writes_that_an_earlier_release_stranded_follow_the_earlier_renames_that_the_operator_names() {
    let fleet = with_n2_cut_off();
    let node = fleet.n(2);
    node.write("INSERT INTO items VALUES (11, 1)").ok();
    strand(&fleet, 1);
    node.migrate("ALTER TABLE items RENAME TO things").ok();
    node.migrate("ALTER TABLE things RENAME value TO amount").ok();
    upgrade(&fleet);
    let replay = |renames| node.post(&format!("/v1/stranded/replay?force&renamed={renames}"), "");
    replay("things=items").refused(400, "bad_request", "needs a table items");
    assert_eq!(replay("items=things").ok()["skipped"], 1);
    assert_eq!(replay("items=things,things.value=amount").ok()["transactions"], 1);
    assert_eq!(node.rows("SELECT amount FROM things WHERE id = 11"), json!([[1]]));
}

#[test]
fn writes_that_the_third_release_stranded_still_follow_renames() {
    let fleet = with_a_write_stranded_behind(&["ALTER TABLE items RENAME TO things"]);
    let file = rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db"));
    let as_released = "ALTER TABLE effects ADD COLUMN basis INTEGER; UPDATE effects SET basis = 1;
                       CREATE TABLE bases (id INTEGER PRIMARY KEY, basis TEXT NOT NULL);
                       INSERT INTO bases SELECT DISTINCT 1, text FROM basis_texts;
                       DROP TABLE basis_texts; DROP TABLE basis_of";
    file.unwrap().execute_batch(&format!("BEGIN IMMEDIATE; {as_released}; COMMIT")).unwrap();
    assert_eq!(replay(&fleet.n(2), false).0, 1);
    assert_eq!(fleet.n(2).rows("SELECT value FROM things"), json!([["kept"]]));
}

/// Five nodes with one row. n2's delete of it is stranded, and n3, which is down, holds that too.
pub fn with_a_stranded_delete_on_an_absent_member() -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let token = fleet.n(0).write("INSERT INTO items VALUES (1, 0)").token();
    fleet.n(2).rows_after(&token, "SELECT 1");
    fleet.partition("n2,n3").unwrap();
    let token = fleet.n(2).write("DELETE FROM items").token();
    fleet.n(3).rows_after(&token, "SELECT 1");
    fleet.kill("n3").unwrap();
    eventually("n2 is retired", || fleet.n(0).post("/v1/members/n2/retire", "").status == 200);
    // Until then n2 may hold a strict write's last copy, and rejoins with it.
    await_reports(&[0, 1, 4].map(|index| fleet.n(index)));
    fleet.heal().unwrap();
    eventually("its write is stranded", || fleet.n(2).status()["stranded"] == 1);
    fleet.n(2).await_health();
    fleet
}

#[test]
fn a_replay_and_a_discard_are_refused_while_an_absent_member_may_bring_the_write() {
    let fleet = with_a_stranded_delete_on_an_absent_member();
    for verb in ["replay", "discard"] {
        let reply = fleet.n(2).post(&format!("/v1/stranded/{verb}"), "");
        reply.refused(409, "conflict", "start or retire n3");
    }
    assert_eq!(fleet.n(2).status()["stranded"], 1);
    fleet.start("n3").unwrap();
    eventually("what a member holds is kept", || fleet.n(0).count() == 0);
}

#[test]
fn a_discard_also_holds_for_a_disk_that_returns_with_the_write_afterwards() {
    let fleet = with_a_stranded_delete_on_an_absent_member();
    eventually("n3 is retired", || fleet.n(0).post("/v1/members/n3/retire", "").status == 200);
    assert_eq!(fleet.n(2).post("/v1/stranded/discard", "").ok()["transactions"], 1);
    fleet.start("n3").unwrap();
    fleet.converge();
    assert_eq!(replay(&fleet.n(3), true).0, 0);
    assert_eq!([0, 3].map(|index| fleet.n(index).count()), [1, 1], "it has taken effect");
}

#[test]
fn an_idle_fleet_seals_for_the_discard_of_a_run_that_it_never_heard_of() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire", "").status == 200);
    let mut last = (peer.status()["prune_point"].clone(), std::time::Instant::now());
    eventually("the fleet has stopped sealing", || {
        let point = peer.status()["prune_point"].clone();
        if point != last.0 {
            last = (point, std::time::Instant::now());
        }
        last.1.elapsed().as_secs() >= 10
    });
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    node.write("DELETE FROM items").ok();
    fleet.heal().unwrap();
    eventually("its write is stranded", || node.status()["stranded"] == 1);
    node.await_health();
    assert_eq!(node.post("/v1/stranded/discard", "").ok()["transactions"], 1);
}

#[test]
fn a_replay_tells_no_retry_that_a_write_counts_whose_file_was_deleted() {
    let fleet = with_n2_cut_off();
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    let [deleted, kept] = [11, 12].map(|id| format!("INSERT INTO items VALUES ({id}, 0)"));
    node.write_keyed("deleted", "", &deleted).ok();
    strand(&fleet, 1);
    fleet.stop("n2").unwrap();
    std::fs::remove_file(dir.join("stranded.db")).unwrap();
    fleet.start("n2").unwrap();
    fleet.converge();
    await_voters(&fleet, 3);

    fleet.partition("n2").unwrap();
    node.write_keyed("kept", "", &kept).ok();
    strand(&fleet, 1);
    assert_eq!(replay(&node, true).0, 1);
    assert_eq!(node.rows("SELECT id FROM items WHERE id > 10"), json!([[12]]));
    node.write_keyed("kept", "", &kept).ok();
    node.write_keyed("deleted", "", &deleted).refused(409, "conflict", "not part of the fleet");
}

#[test]
fn a_replay_covers_the_writes_of_a_run_that_a_later_run_overwrote() {
    const SET: &str = "REPLACE INTO items VALUES (1, random())";
    let fleet = with_n2_cut_off();
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    node.write_keyed("earlier", "", SET).ok();
    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    node.write_keyed("later", "", SET).ok();
    strand(&fleet, 2);
    // As if the log no longer had them.
    let forget =
        "DELETE FROM effects WHERE time < (SELECT max(time) FROM whole); DELETE FROM whole";
    rusqlite::Connection::open(dir.join("stranded.db")).unwrap().execute_batch(forget).unwrap();
    assert_eq!(replay(&node, true).0, 1);
    for key in ["earlier", "later"] {
        node.write_keyed(key, "", SET).ok();
    }
}

#[test]
fn a_file_of_stranded_writes_that_was_cut_to_nothing_counts_as_damaged() {
    let fleet = with_n2_cut_off();
    fleet.n(2).write("INSERT INTO items VALUES (11, 1)").ok();
    strand(&fleet, 1);
    fleet.stop("n2").unwrap();
    std::fs::write(fleet.node("n2").unwrap().dir.join("stranded.db"), "").unwrap();
    fleet.start("n2").unwrap();
    assert!(fleet.n(2).status()["warnings"].to_string().contains("stranded.db is damaged"));
    assert_eq!(fleet.stop("n2").unwrap().clean_stops, 0);
}
