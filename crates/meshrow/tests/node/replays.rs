//! What a replay or a discard of stranded writes must know before it acts.

use std::fs;

use serde_json::json;

use crate::harness::{TestFleet, await_reports, eventually};
use crate::stranded::{
    assert_skipped, strand, with_a_stranded_delete_on_an_absent_member, with_n2_cut_off,
};

#[test]
fn a_plain_replay_follows_the_renames_of_a_table_and_its_column() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let both = ["INSERT INTO items VALUES (11, 1)", "UPDATE items SET value = 2 WHERE id = 1"];
    node.post("/v1/transactions", json!(both)).ok();
    peer.migrate("ALTER TABLE items RENAME COLUMN value TO worth").ok();
    peer.migrate("ALTER TABLE items RENAME TO things").ok();
    strand(&fleet, 1);
    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert_eq!(outcome["transactions"], 1, "{outcome}");
    assert_eq!(node.rows("SELECT id, worth FROM things WHERE worth"), json!([[1, 2], [11, 1]]));
}

#[test]
fn a_replay_takes_no_part_of_a_transaction_whose_row_the_fleet_deleted_unseen() {
    let fleet = with_n2_cut_off();
    let node = fleet.n(2);
    fleet.n(0).write("DELETE FROM items WHERE id IN (1, 2)").ok();
    for (id, change) in [(1, "UPDATE items SET value = 1"), (2, "DELETE FROM items")] {
        let insert = format!("INSERT INTO items VALUES (-{id}, 0)");
        node.post("/v1/transactions", json!([format!("{change} WHERE id = {id}"), insert])).ok();
    }
    let own_row = ["INSERT INTO items VALUES (-3, 0)", "UPDATE items SET value = 1 WHERE id = -3"];
    node.post("/v1/transactions", json!(own_row)).ok();
    strand(&fleet, 3);
    assert_eq!(node.post("/v1/stranded/replay", "").ok()["skipped"], 2);
    assert_eq!(node.rows("SELECT * FROM items WHERE id < 0"), json!([[-3, 1]]));

    // Version 0.4.0 kept no note of what the node held.
    let file = rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db"));
    file.unwrap().execute("DROP TABLE seen", []).unwrap();
    node.post("/v1/stranded/replay", "").ok();
    assert_eq!(node.rows("SELECT * FROM items WHERE id = -1"), json!([]));
}

#[test]
fn a_replay_is_refused_while_another_machine_with_this_nodes_name_is_down() {
    let fleet = with_n2_cut_off();
    let node = fleet.n(2);
    node.write("UPDATE items SET value = 'stranded' WHERE id = 1").ok();
    strand(&fleet, 1);
    let namesake = crate::eviction::outsider_in(&fleet, "other", "n2", &[]);
    namesake.http.await_health();
    node.rows_after(&namesake.http.write("INSERT INTO items VALUES (11, 0)").token(), "SELECT 1");
    drop(namesake);
    node.post("/v1/stranded/replay", "").refused(409, "conflict", "start or retire n2");
    assert_eq!(node.status()["stranded"], 1);
}

#[test]
fn a_replay_that_stopped_before_it_could_clear_its_list_is_neither_discarded_nor_repeated() {
    for is_whole in [true, false] {
        let fleet = with_n2_cut_off();
        let (node, path) = (fleet.n(2), fleet.node("n2").unwrap().dir.join("stranded.db"));
        node.write("INSERT INTO items VALUES (11, 0)").ok();
        strand(&fleet, 1);
        if !is_whole {
            rusqlite::Connection::open(&path).unwrap().execute_batch("DELETE FROM whole").unwrap();
        }
        let list = fs::read(&path).unwrap();
        assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 1);
        fs::write(&path, &list).unwrap();
        node.post("/v1/stranded/discard", "").refused(409, "conflict", "taken effect");
        assert_eq!(node.post("/v1/stranded/discard", "").ok()["transactions"], 0);
        assert_eq!(node.count(), 11);
        node.write("DELETE FROM items WHERE id = 11").ok();
        fs::write(&path, &list).unwrap();
        assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 0);
        assert_eq!((node.count(), &node.status()["stranded"]), (10, &json!(0)));
    }
}

#[test]
fn a_replay_is_refused_while_a_member_that_may_have_later_edits_is_away() {
    let fleet = TestFleet::up(5, 1);
    let (node, away) = (fleet.n(2), fleet.n(3));
    fleet.n(0).write("INSERT INTO items VALUES (1, 0)").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    node.write("UPDATE items SET value = 'stranded'").ok();
    strand(&fleet, 1);
    fleet.converge();
    fleet.partition("n3").unwrap();
    away.write("UPDATE items SET value = 'later'").ok();
    node.post("/v1/stranded/replay", "").refused(409, "conflict", "start or retire n3");
    fleet.heal().unwrap();
    eventually("n3 answers", || node.post("/v1/stranded/replay", "").status == 200);
    assert_skipped(&node, false, "changed one of its rows");
}

#[test]
fn a_node_that_is_cut_off_replays_nothing() {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    node.write("UPDATE items SET value = 'old' WHERE id = 1").ok();
    strand(&fleet, 1);
    fleet.converge();
    fleet.partition("n2").unwrap();
    peer.write("UPDATE items SET value = 'new' WHERE id = 1").ok();
    node.post("/v1/stranded/replay", "").refused(503, "no_majority", "nothing was replayed");
    fleet.heal().unwrap();
    fleet.converge();
    assert_eq!(node.rows("SELECT value FROM items WHERE id = 1"), json!([["new"]]));
}

#[test]
fn a_joined_replay_takes_the_update_of_a_row_that_it_goes_on_to_delete() {
    let fleet = with_n2_cut_off();
    let node = fleet.n(2);
    for sql in [
        "INSERT INTO items VALUES (11, 0)",
        "INSERT INTO items VALUES (12, 0), (13, 0)",
        "UPDATE items SET value = 1 WHERE id > 10",
        "DELETE FROM items WHERE id = 11",
        "REPLACE INTO items VALUES (12, 2)",
    ] {
        node.write(sql).ok();
    }
    strand(&fleet, 5);
    // As if the log had let go of the first, of which the tables have nothing left.
    let forget =
        "DELETE FROM effects WHERE time = (SELECT min(time) FROM whole); DELETE FROM whole";
    let file = rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db"));
    file.unwrap().execute_batch(forget).unwrap();
    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert_eq!(outcome["transactions"], 4, "{outcome}");
    assert_eq!(node.rows("SELECT * FROM items WHERE id > 10"), json!([[12, 2], [13, 1]]));
}

#[test]
fn the_log_shows_what_a_write_had_seen_that_was_stranded_with_no_note() {
    let fleet = with_n2_cut_off();
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    node.write("DELETE FROM items WHERE id = 1").ok();
    strand(&fleet, 1);
    let file = rusqlite::Connection::open(dir.join("stranded.db"));
    file.unwrap().execute_batch("DROP TABLE IF EXISTS seen").unwrap();
    node.post("/v1/history/purge", "").ok();
    assert_eq!(node.post("/v1/stranded/replay", "").ok()["transactions"], 1);
}

/// Retires n2 and n3, which are cut off, and lets them return with this many writes each.
fn strand_both(fleet: &TestFleet, transactions: u64) {
    for name in ["n2", "n3"] {
        let retire = format!("/v1/members/{name}/retire");
        eventually("it is retired", || fleet.n(0).post(&retire, "").status == 200);
    }
    await_reports(&[0, 1, 4].map(|index| fleet.n(index)));
    fleet.heal().unwrap();
    for node in [fleet.n(2), fleet.n(3)] {
        eventually("its writes are stranded", || node.status()["stranded"] == transactions);
        node.await_health();
    }
    fleet.converge();
}

fn five_with_a_row() -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 0)").ok();
    fleet.converge();
    fleet
}

#[test]
fn a_replay_skips_a_row_whose_edit_reached_its_node_only_after_the_write() {
    let fleet = five_with_a_row();
    let node = fleet.n(2);
    fleet.partition("n2").unwrap();
    let edit = fleet.n(0).write("UPDATE items SET value = 'unseen'").token();
    fleet.n(3).rows_after(&edit, "SELECT 1");
    let write = node.write("UPDATE items SET value = 'stranded'").token();
    fleet.stop("n2").unwrap();
    fleet.heal().and_then(|_| fleet.partition("n2,n3")).unwrap();
    fleet.start("n2").unwrap();
    node.rows_after(&edit, "SELECT 1");
    fleet.n(3).rows_after(&write, "SELECT 1");
    strand_both(&fleet, 1);
    for node in [node, fleet.n(3)] {
        assert_skipped(&node, false, "changed one of its rows");
    }
}

const STRANDED: &str = "UPDATE items SET value = 'stranded'";

fn with_a_write_that_two_nodes_list() -> TestFleet {
    let fleet = five_with_a_row();
    fleet.partition("n2,n3").unwrap();
    fleet.n(2).rows_after(&fleet.n(3).write_keyed("key", "", STRANDED).token(), "SELECT 1");
    strand_both(&fleet, 1);
    fleet
}

#[test]
fn a_write_that_two_nodes_list_is_replayed_once() {
    for is_whole in [true, false] {
        let fleet = with_a_write_that_two_nodes_list();
        let (node, author) = (fleet.n(2), fleet.n(3));
        if !is_whole {
            let path = fleet.node("n2").unwrap().dir.join("stranded.db");
            rusqlite::Connection::open(path).unwrap().execute_batch("DELETE FROM whole").unwrap();
        }
        assert_eq!(node.post("/v1/stranded/replay", "").ok()["transactions"], 1);
        node.write("UPDATE items SET value = 'edited'").ok();
        if is_whole {
            fs::remove_file(fleet.node("n2").unwrap().dir.join("stranded.db")).unwrap();
        }
        fleet.converge();
        author.post("/v1/stranded/replay?force=true", "").ok();
        author.write_keyed("key", "", STRANDED).ok();
        assert_eq!(author.rows("SELECT value FROM items"), json!([["edited"]]));
        assert_eq!(author.status()["stranded"], 0);
    }
}

#[test]
fn force_replays_nothing_while_a_member_that_lists_the_write_too_is_out_of_reach() {
    let fleet = with_a_write_that_two_nodes_list();
    let (node, author) = (fleet.n(2), fleet.n(3));
    fleet.partition("n3").unwrap();
    for node in [&node, &author] {
        assert_ne!(node.post("/v1/stranded/replay?force=true", "").status, 200, "it went ahead");
    }
    fleet.heal().unwrap();
    eventually("it replays", || node.post("/v1/stranded/replay?force=true", "").status == 200);
    node.write("UPDATE items SET value = 'edited'").ok();
    assert_eq!(author.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 0);
    fleet.converge();
    let value = node.rows("SELECT value FROM items");
    assert_ne!(value, json!([["stranded"]]), "both nodes replayed it");
    assert_eq!(value, json!([["edited"]]));
}

#[test]
fn of_two_replays_or_two_discards_at_once_only_one_takes_the_write() {
    for verb in ["replay", "discard"] {
        let fleet = with_a_write_that_two_nodes_list();
        let taken = std::thread::scope(|scope| {
            let settle = |node: crate::harness::Http| {
                scope.spawn(move || node.post(&format!("/v1/stranded/{verb}"), "").ok())
            };
            [fleet.n(2), fleet.n(3)].map(settle).map(|it| it.join().unwrap()["transactions"] == 1)
        });
        assert_ne!(taken[0], taken[1], "{verb}");
    }
}

#[test]
fn of_a_replay_and_a_discard_on_two_nodes_at_once_only_one_settles_the_write() {
    let fleet = with_a_write_that_two_nodes_list();
    let [replayed, discarded] = std::thread::scope(|scope| {
        let settle = |(index, verb)| {
            let node = fleet.n(index);
            scope.spawn(move || node.post(&format!("/v1/stranded/{verb}"), ""))
        };
        let replies = [(2, "replay"), (3, "discard")].map(settle).map(|it| it.join().unwrap());
        replies.map(|it| it.status == 200 && it.ok()["transactions"] == 1)
    });
    fleet.converge();
    assert_ne!(replayed, discarded);
    assert_eq!(fleet.n(0).rows("SELECT value FROM items") == json!([["stranded"]]), replayed);
}

#[test]
fn a_discard_does_not_claim_a_write_that_another_node_has_replayed() {
    let fleet = with_a_stranded_delete_on_an_absent_member();
    let (node, other) = (fleet.n(2), fleet.n(3));
    eventually("n3 is retired", || fleet.n(0).post("/v1/members/n3/retire", "").status == 200);
    await_reports(&[0, 1, 2, 4].map(|index| fleet.n(index)));
    assert_eq!(node.post("/v1/stranded/replay", "").ok()["transactions"], 1);
    fleet.start("n3").unwrap();
    eventually("n3 lists it too", || other.status()["stranded"] == 1);
    other.await_health();
    fleet.converge();
    let reply = other.post("/v1/stranded/discard", "");
    assert_eq!(other.count(), 0, "the delete is in effect");
    let is_claimed = reply.status == 200 && reply.ok()["transactions"] == 1;
    assert!(!is_claimed, "a write that is in effect was reported as discarded");
}

#[test]
fn a_write_that_an_earlier_release_discarded_stays_so_through_a_repair_without_the_list() {
    let fleet = with_a_stranded_delete_on_an_absent_member();
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    fleet.stop("n2").unwrap();
    let files = dir.join("log").read_dir().unwrap().flatten();
    let notes = files.filter(|it| it.file_name().to_string_lossy().starts_with("given-up-"));
    notes
        .map(|it| it.path())
        .chain([dir.join("stranded.db")])
        .try_for_each(fs::remove_file)
        .unwrap();
    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    assert_eq!(node.count(), 1, "the discarded write is back");
}

#[test]
fn a_rebuild_tells_of_unsent_writes_that_neither_the_tables_nor_the_log_still_have() {
    let fleet = with_n2_cut_off();
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    let [early, late] = [11, 12].map(|id| format!("INSERT INTO items VALUES ({id}, 0)"));
    node.write_keyed("early", "", &early).ok();
    eventually("the log has a second file", || {
        node.write("UPDATE items SET value = randomblob(9000000) WHERE id = 1").ok();
        let files = dir.join("log").read_dir().unwrap().flatten();
        files.filter(|it| it.path().extension().is_some_and(|it| it == "log")).count() > 1
    });
    node.write_keyed("late", "", &late).ok();
    fleet.stop("n2").unwrap();
    for name in ["data.db", "data.db-wal", "data.db-shm", "log/0000000000000000.log"] {
        _ = fs::remove_file(dir.join(name));
    }
    // As if the fleet had not heard of its key before the cut.
    fs::remove_file(dir.join("key")).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    eventually("it has salvaged", || node.status()["stranded"].as_u64() > Some(0));
    node.post("/v1/stranded/replay", "").ok();
    assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["skipped"], 0);
    assert_eq!(node.rows("SELECT id FROM items WHERE id > 10"), json!([[12]]));
    node.write_keyed("late", "", &late).ok();
    let retry = node.write_keyed("early", "", &early);
    let is_told = retry.status != 200 || node.count() == 12;
    let warns = node.status()["warnings"].to_string().contains("set-aside/ may hold");
    assert!(is_told && warns, "the loss is silent: {warns}, {}", retry.body);
}

/// n3 deletes row 1 and the fleet row 2, both unseen by n4's `insert`. n3 then replays once.
fn with_a_replay_of_a_lost_insert(insert: &str) -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let (deleter, inserter) = (fleet.n(3), fleet.n(4));
    crate::members::await_voters(&fleet, 5);
    fleet.converge();
    fleet.partition("n3,n4").and_then(|_| fleet.stop("n4")).unwrap();
    deleter.write("INSERT INTO items VALUES (1, 'old')").ok();
    deleter.write("DELETE FROM items").ok();
    fleet.stop("n3").and_then(|_| fleet.start("n4")).unwrap();
    let token = inserter.write(insert).token();
    fleet.start("n3").unwrap();
    assert_eq!(deleter.rows_after(&token, "SELECT * FROM items WHERE id = 1"), json!([]));
    for name in ["n3", "n4"] {
        let retire = format!("/v1/members/{name}/retire");
        eventually("it is retired", || fleet.n(0).post(&retire, "").status == 200);
    }
    fleet.n(0).write("INSERT INTO items VALUES (2, 0)").ok();
    fleet.n(0).write("DELETE FROM items").ok();
    (0..3).for_each(|at| crate::catch_up::await_seal(&fleet.n(at)));
    fleet.heal().unwrap();
    eventually("its writes are stranded", || deleter.status()["stranded"] == 3);
    eventually("it replays", || deleter.post("/v1/stranded/replay", "").status == 200);
    assert_eq!(deleter.count(), 0);
    fleet
}

#[test]
fn a_plain_replay_skips_an_insert_that_had_lost_to_a_stranded_delete() {
    let fleet = with_a_replay_of_a_lost_insert("INSERT INTO items VALUES (1, 'stale')");
    assert_eq!(fleet.n(3).status()["stranded"], 0);
}

#[test]
fn a_second_replay_refuses_an_insert_that_had_lost_to_a_delete_of_the_first() {
    // Row 2 holds the transaction back from the first replay, which takes the delete off the list.
    let fleet = with_a_replay_of_a_lost_insert("INSERT INTO items VALUES (1, 'stale'), (2, 0)");
    assert_skipped(&fleet.n(3), false, "deleted by another stranded transaction");
    assert_eq!(fleet.n(3).count(), 0);
}

/// Stops n2, and changes the first letter of each such text in its file.
fn spoil(fleet: &TestFleet, text: &[u8]) {
    fleet.stop("n2").unwrap();
    flip(fleet, "data.db", text);
}

fn flip(fleet: &TestFleet, file: &str, text: &[u8]) {
    let path = fleet.node("n2").unwrap().dir.join(file);
    let mut bytes = fs::read(&path).unwrap();
    while let Some(at) = bytes.windows(text.len()).position(|it| it == text) {
        bytes[at] ^= 2;
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_forced_replay_from_a_damaged_file_heeds_checks() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    node.migrate("CREATE TABLE t (id INTEGER PRIMARY KEY, state CHECK (state LIKE 'd%'))").ok();
    crate::members::await_voters(&fleet, 3);
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO t VALUES (1, 'draining')").ok();
    spoil(&fleet, b"draining");
    fs::remove_dir_all(fleet.node("n2").unwrap().dir.join("log")).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it has salvaged", || node.status()["stranded"] == 1);
    assert_skipped(&node, true, "CHECK");
}

/// Each side has made a table, and n2 has written to its own. It is stopped, and its file damaged.
fn with_a_damaged_fork() -> TestFleet {
    let fleet = with_n2_cut_off();
    let (peer, node) = (fleet.n(0), fleet.n(2));
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    node.migrate("CREATE TABLE scratch (id INTEGER PRIMARY KEY, note)").ok();
    node.write("INSERT INTO scratch VALUES (1, 'a bit flips here')").ok();
    peer.migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    spoil(&fleet, b"a bit flips here");
    fleet
}

#[test]
fn a_forks_salvaged_write_keeps_its_table_though_the_log_lacks_its_schema_change() {
    let fleet = with_a_damaged_fork();
    flip(&fleet, "log/0000000000000000.log", b"scratch");
    let node = fleet.n(2);
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it has salvaged", || node.status()["stranded"].as_u64() > Some(0));
    node.await_health();
    eventually("it replays", || node.post("/v1/stranded/replay?force=true", "").status == 200);
    assert_eq!(node.rows("SELECT * FROM routes"), json!([]), "it went to the fleet's table");
}

#[test]
fn a_forks_salvaged_writes_do_not_go_to_the_table_that_has_their_id() {
    let fleet = with_a_damaged_fork();
    let node = fleet.n(2);
    // Or the node would build its file again from the log.
    let log = fleet.node("n2").unwrap().dir.join("log/0000000000000000.log");
    let log = fs::File::options().write(true).open(log).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&log, &[0xff; 8], 100).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it has salvaged", || node.status()["stranded"] == 1);
    assert_skipped(&node, true, "no table scratch");
    assert_eq!(node.rows("SELECT * FROM routes"), json!([]));
}

#[test]
fn a_replay_keeps_its_order_beside_schema_changes() {
    const WRITES: u64 = 3000;
    let fleet = with_n2_cut_off();
    let node = fleet.n(2);
    for id in 100..100 + WRITES {
        let insert = format!("INSERT INTO items VALUES ({id} + 1, 0)");
        node.post(
            "/v1/transactions",
            json!([insert, format!("DELETE FROM items WHERE id = {id}")]),
        )
        .ok();
    }
    strand(&fleet, WRITES);
    std::thread::scope(|scope| {
        let replay = scope.spawn(|| node.post("/v1/stranded/replay?force=true", "").ok());
        for at in (0..).take_while(|_| !replay.is_finished()) {
            node.migrate(&format!("CREATE VIEW v{at} AS SELECT 1")).ok();
        }
        assert_eq!(replay.join().unwrap()["transactions"], WRITES);
    });
    assert_eq!(node.rows("SELECT id FROM items WHERE id > 10"), json!([[100 + WRITES]]));
}
