//! Strict writes, tokens and retries.

use std::{fs, thread};

use meshrow_fleet::Cut;
use serde_json::json;

use crate::harness::{TestFleet, eventually};
use crate::joining::{dir, mark_of, secret};
use crate::members::await_voters;
use crate::process::Process;

const STRICT: &str = "strict=true&timeout=90";

#[test]
fn a_strict_write_is_on_two_other_nodes_when_it_is_acknowledged() {
    let fleet = TestFleet::up(3, 3);
    for id in 1..=5 {
        fleet.n(0).write_with(STRICT, &format!("INSERT INTO items VALUES ({id}, 0)")).ok();
        assert_eq!((fleet.n(1).count(), fleet.n(2).count()), (id, id));
    }
}

#[test]
fn an_unconfirmed_write_is_committed_and_spreads_later() {
    let fleet = TestFleet::up_with(3, 1, &["--strict"]);
    let (writer, cut_off) = (fleet.n(0), fleet.n(2));
    fleet.partition("n2").unwrap();
    let insert = "INSERT OR IGNORE INTO items VALUES (1, 0)";
    let error =
        writer.write_with("timeout=1", insert).refused(504, "unconfirmed", "committed here");
    let token = error["token"].as_str().unwrap();
    assert_eq!(writer.count(), 1);
    // The retry changes nothing, and must not pass for a confirmation of the first try.
    writer.write_with("timeout=0.5", insert).refused(504, "unconfirmed", "committed here");
    cut_off.query(&format!("after={token}&timeout=0.2"), "SELECT 1").refused(
        504,
        "token_timeout",
        token,
    );
    cut_off.write_with("strict=false", "INSERT INTO items VALUES (2, 0)").ok();

    fleet.heal().unwrap();
    assert_eq!(cut_off.rows_after(token, "SELECT id FROM items"), json!([[1], [2]]));
    writer.write_with("timeout=90", insert).ok();
}

#[test]
fn a_peer_that_boots_at_a_new_address_while_a_strict_write_waits_is_one_copy() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (author, holder) = (fleet.n(0), fleet.n(1));
    // The others cannot answer the author, so only n1's disk can confirm its write.
    let (from, to) = (vec!["n0".into()], vec!["n2".into(), "n3".into(), "n4".into()]);
    fleet.cut(Cut { from, to, ..Cut::default() }).unwrap();
    thread::scope(|scope| {
        let insert = "INSERT INTO items VALUES (1, 0)";
        let write = scope.spawn(|| author.write_with("strict=true&timeout=25", insert));
        eventually("n1 holds it", || holder.count() == 1);
        // By the time that this has failed, n1 has confirmed the first.
        author.write_with("strict=true&timeout=1", "DELETE FROM items").refused(
            504,
            "unconfirmed",
            "",
        );
        let mark = mark_of(&holder);
        fleet.kill("n1").unwrap();
        fs::remove_file(mark).unwrap();
        let moved = Process::start(&dir(&fleet, "n1"), &["--name=n1", &secret(&fleet)]);
        moved.http.await_health();
        write.join().unwrap().refused(504, "unconfirmed", "committed here");
    });
}

#[test]
fn other_region_is_not_satisfied_by_neighbours() {
    let fleet = TestFleet::up(6, 2);
    let far = fleet.node("n1").unwrap().region;
    fleet.partition(&far).unwrap();
    let node = fleet.n(0);
    node.write_with(STRICT, "INSERT INTO items VALUES (1, 0)").ok();
    let reply = node.write_with("other_region=true&timeout=1", "INSERT INTO items VALUES (2, 0)");
    reply.refused(504, "unconfirmed", "committed here");

    fleet.heal().unwrap();
    node.write_with("other_region=true&timeout=90", "INSERT INTO items VALUES (3, 0)").ok();
    assert!([1, 3, 5].into_iter().any(|index| fleet.n(index).count() == 3));
}

#[test]
fn a_strict_write_that_could_never_be_confirmed_is_not_run() {
    let fleet = TestFleet::up(2, 1);
    let node = fleet.n(0);
    node.write_with(STRICT, "INSERT INTO items VALUES (1, 0)").refused(
        409,
        "conflict",
        "3 members",
    );
    assert_eq!(node.count(), 0);
}

#[test]
fn a_write_can_wait_for_the_token_of_another() {
    let fleet = TestFleet::up(2, 2);
    let token = fleet.n(0).write("INSERT INTO items VALUES (1, 1)").token();
    let update = "UPDATE items SET value = value + 1 RETURNING value";
    let reply = fleet.n(1).write_with(&format!("after={token}&timeout=90"), update).ok();
    assert_eq!(reply["results"][0]["rows"], json!([[2]]));
}

#[test]
fn a_retry_with_the_same_key_runs_once_even_across_a_kill() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 0)").ok();
    let bump = "UPDATE items SET value = value + 1 RETURNING value";
    let first = fleet.n(0).write_keyed("k", "", bump).ok();
    fleet.kill("n0").unwrap();
    fleet.start("n0").unwrap();

    let node = fleet.n(0);
    let again = node.write_keyed("k", STRICT, bump).ok();
    assert_eq!((&again["results"], &again["token"]), (&first["results"], &first["token"]));
    node.write_keyed("k", "", "DELETE FROM items").refused(409, "conflict", "different statements");
    node.write_keyed("j", "", "SELEKT").refused(400, "bad_sql", "syntax");
    assert_eq!(node.write_keyed("j", "", bump).ok()["results"][0]["rows"], json!([[2]]));
}
