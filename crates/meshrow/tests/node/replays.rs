//! What a replay or a discard of stranded writes must know before it acts.

use serde_json::json;

use crate::harness::{TestFleet, eventually};
use crate::stranded::{assert_skipped, strand, with_n2_cut_off};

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
    file.unwrap().execute("UPDATE basis_texts SET text = json_remove(text, '$.held')", []).unwrap();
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
fn a_discard_does_not_claim_what_an_unconfirmed_replay_has_written() {
    for is_whole in [true, false] {
        let fleet = TestFleet::up_with(3, 1, &["--strict"]);
        fleet.partition("n2").unwrap();
        let node = fleet.n(2);
        node.write_with("strict=false", "INSERT INTO items VALUES (1, 0)").ok();
        strand(&fleet, 1);
        if !is_whole {
            let path = fleet.node("n2").unwrap().dir.join("stranded.db");
            rusqlite::Connection::open(path).unwrap().execute_batch("DELETE FROM whole").unwrap();
        }
        fleet.converge();
        fleet.partition("n1").unwrap();
        let replay = node.post("/v1/stranded/replay?force=true", "");
        replay.refused(504, "unconfirmed", "committed here");
        fleet.heal().unwrap();
        fleet.converge();
        eventually("n1 is back", || node.members().iter().all(|it| it["alive"] == true));
        node.post("/v1/stranded/discard", "").refused(409, "conflict", "taken effect");
        assert_eq!(node.post("/v1/stranded/discard", "").ok()["transactions"], 0);
        assert_eq!(fleet.n(0).count(), 1);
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
fn a_node_that_is_cut_off_replays_nothing_without_force() {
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
