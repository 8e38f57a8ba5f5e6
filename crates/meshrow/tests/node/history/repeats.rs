//! Undos that run while a member is away, by force, and the repeats that make them exact.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use super::{assert_prints, command, each, force, history, repeat, stamp, undo};
use crate::damage::write_until_the_log_is_cut;
use crate::grants::{As, TAIL};
use crate::harness::{Http, ITEMS, TestFleet, eventually};
use crate::process::Process;

fn await_answers(node: &Http) {
    eventually("all answer", || history(node, "limit=1")["unasked"] == json!([]));
}

/// Repeats an undo that would delete an edited row, and so needs force.
fn repeat_past_edits(node: &Http, token: &str) -> Value {
    eventually("the members have answered", || {
        let reply = undo(node, token);
        reply.refused(409, "conflict", "With force");
        reply.body.contains("would lose what others have written to row (")
    });
    force(node, token).ok()
}

#[test]
fn an_undo_finishes_though_the_rows_that_it_deleted_are_too_large_to_keep() {
    let fleet = TestFleet::up_with(3, 1, &["--history-mb=1"]);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE certs (id INTEGER PRIMARY KEY, pem, owner)").ok();
    let insert = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6500)
                  INSERT INTO certs SELECT i, printf('%.100c', 'x'), NULL FROM n";
    undo(&node, &stamp(node.write(insert))).ok();

    let token = stamp(node.write(insert));
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(1).write("UPDATE certs SET owner = 'ann' WHERE id = 7").ok();
    force(&node, &token).ok();
    fleet.heal().unwrap();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT id, length(pem), owner FROM certs"), json!([[7, 100, "ann"]]));
}

#[test]
fn repeats_put_back_the_edits_of_members_that_return_one_after_the_other() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    let bad = json!(["UPDATE items SET value = 'bad'", "INSERT INTO items VALUES (2, 'bad')"]);
    let token = stamp(node.post("/v1/transactions", bad));
    fleet.converge();
    fleet.partition("n0").unwrap();
    let first = fleet.n(1).write("UPDATE items SET value = 'first'").token();
    fleet.n(2).rows_after(&first, "SELECT 1");
    fleet.kill("n1").unwrap();
    fleet.n(2).write("UPDATE items SET value = 'second' WHERE id = 1").ok();
    fleet.n(2).write("DELETE FROM items WHERE id = 2").ok();
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    force(&node, &token).ok();
    fleet.start("n1").unwrap();
    repeat(&node, &token, 1);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "first"], [2, "first"]]));
    fleet.start("n2").unwrap();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "second"]]));
}

#[test]
fn a_repeat_keeps_the_edited_rows_that_an_absent_member_had_deleted() {
    let fleet = TestFleet::up(4, 1);
    let (node, editor) = (fleet.n(0), fleet.n(3));
    node.write("INSERT INTO items VALUES (1, 'old'), (2, 'old'), (3, 'old')").ok();
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.partition("n1")).unwrap();
    fleet.n(1).write("DELETE FROM items").ok();
    let token = stamp(node.write("DELETE FROM items"));
    editor.rows_after(&token, "SELECT 1");
    std::thread::scope(|scope| {
        scope.spawn(|| force(&node, &token).ok());
        // It comes as soon after the undo as it can.
        let edit = || editor.write("UPDATE items SET value = 'edited' WHERE id = 1").ok();
        eventually("it is edited", || (0..100).any(|_| edit()["results"][0]["rows_affected"] == 1));
    });
    fleet.n(2).write("UPDATE items SET value = 'later' WHERE id = 2").ok();
    fleet.heal().unwrap();
    fleet.converge();
    let reply = repeat_past_edits(&node, &token);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "edited"], [2, "later"]]), "{reply}");
    assert_eq!(each(&reply["left"], "key"), json!([[1], [2], [3]]), "{reply}");
}

#[test]
fn a_repeat_puts_back_an_edit_that_two_undos_overwrote_and_names_its_write() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    let [older, newer] =
        [1, 2].map(|it| stamp(node.write(&format!("UPDATE items SET value = {it}"))));
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(1).write("UPDATE items SET value = 'edited'").ok();
    force(&node, &newer).ok();
    force(&node, &older).ok();
    fleet.heal().unwrap();
    await_answers(&node);
    repeat(&node, &newer, 0);
    let (status, text) = command(&node, &format!("undo {older} --yes"));
    assert_eq!(node.rows("SELECT value FROM items"), json!([["edited"]]), "{text}");
    let latest = history(&node, "limit=1");
    let written = latest["transactions"][0]["token"].as_str().unwrap();
    assert!(status == 0 && text.contains(&format!("run again as {written}")), "{text}");
    assert_prints(&node, &format!("undo {older} --yes"), 0, &["nothing to do"]);
}

#[test]
fn a_repeat_puts_back_edits_that_lost_to_the_mistake_but_revives_no_row() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old'), (2, 'old'), (3, 'old'), (4, 'old')").ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    node.write("DELETE FROM items WHERE id = 3").ok();
    let edits = json!([
        "DELETE FROM items WHERE id = 4",
        "UPDATE items SET value = 'edited'",
        "INSERT INTO items VALUES (5, 'new')"
    ]);
    fleet.n(1).post("/v1/transactions", edits).ok();
    let bad = json!([
        "UPDATE items SET value = 'bad' WHERE id = 1",
        "DELETE FROM items WHERE id IN (2, 4)",
        "INSERT INTO items VALUES (3, 'bad'), (5, 'bad')"
    ]);
    let token = stamp(node.post("/v1/transactions", bad));
    force(&node, &token).ok();
    fleet.heal().unwrap();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "edited"], [2, "edited"], [5, "new"]]));
}

/// Each undo first waits some seconds for the member that is down, so the others queue.
#[test]
fn undos_that_wait_their_turn_do_not_run_once_their_token_is_removed() {
    let dir = tempfile::tempdir().unwrap();
    let (path, prom) = (dir.path().join("tokens"), format!("prom metrics prom{TAIL}"));
    fs::write(&path, format!("{prom}\nops admin ops{TAIL}")).unwrap();
    let flags = ["--secret=the secret of the fleet", "--tokens-file", path.to_str().unwrap()];
    let mut init = crate::process::meshrow("init", &dir.path().join("a"), &flags);
    assert!(init.status().unwrap().success());
    let node = Process::start(&dir.path().join("a"), &flags);
    node.http.await_health();
    let (ops, new) = (As(&node.http, "ops"), As(&node.http, "new"));
    ops.post("/v1/migrations?timeout=60", json!([ITEMS])).ok();
    let seed = format!("--seed={}", node.peer);
    Process::start(&dir.path().join("b"), &[flags[0], "--name=b", &seed]).http.await_health();
    let tokens =
        [0, 1, 2, 3, 4].map(|id| ops.write(&format!("INSERT INTO items VALUES ({id}, 0)")).token());
    let sockets = tokens.map(|token| {
        let mut socket = TcpStream::connect(node.http.url.trim_start_matches("http://")).unwrap();
        let head = |who| format!("HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {who}{TAIL}\r\n");
        write!(socket, "GET /v1/members {}\r\n", head("prom")).unwrap();
        write!(socket, "POST /v1/undo/{token}?force {}Connection: close\r\n\r\n", head("ops"))
            .unwrap();
        socket
    });
    let rows = |who: &As| who.query("SELECT id FROM items").body.matches("{\"row\"").count();
    eventually("the first is undone", || rows(&ops) < 5);
    fs::write(&path, format!("{prom}\nnew admin new{TAIL}")).unwrap();
    kill_process(node.pid(), Signal::HUP).unwrap();
    let replies = sockets.map(|socket| std::io::read_to_string(socket).unwrap());
    let refused = replies.iter().filter(|it| it.contains("has been removed")).count();
    assert!(refused > 0, "all of them ran");
    assert_eq!(rows(&new), refused);
}

#[test]
fn a_late_update_does_not_revive_a_row_that_a_repeat_deleted_for_another_member() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.partition("n1")).unwrap();
    let token = stamp(node.write("DELETE FROM items"));
    fleet.n(1).write("DELETE FROM items").ok();
    force(&node, &token).ok();
    let edit = fleet.n(2).write("UPDATE items SET value = 'edited'").ok();
    assert_eq!(edit["results"][0]["rows_affected"], 1);
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    repeat(&node, &token, 1);
    assert_eq!(node.rows("SELECT * FROM items"), json!([]));
    fleet.start("n2").unwrap();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([]), "the row came back");
}

/// The restored row gets a long default, so the undo is far larger than the delete.
#[test]
fn an_undo_too_large_for_the_history_puts_edits_back() {
    [600_000, 1_500_000].into_iter().for_each(undo_with_a_default_of);
}

fn undo_with_a_default_of(bytes: usize) {
    let fleet = TestFleet::up_with(3, 1, &["--history-mb=1"]);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old'), (2, 'old'), (3, 'old')").ok();
    let token = stamp(node.write("DELETE FROM items"));
    let default = "x".repeat(bytes / 3);
    node.migrate(&format!("ALTER TABLE items ADD COLUMN note DEFAULT '{default}'")).ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(1).write("INSERT INTO items VALUES (1, 'edited', NULL)").ok();
    force(&node, &token).ok();
    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    fleet.heal().unwrap();
    node.await_health();
    repeat(&node, &token, 0);
    let value = node.rows("SELECT value FROM items WHERE id = 1");
    assert_eq!(value, json!([["edited"]]), "the edit stays overwritten");
    let folder = fleet.node("n0").unwrap().dir.join("history");
    eventually("history is within its bound again", || {
        let files = folder.read_dir().unwrap().flatten().flat_map(|it| it.metadata());
        files.map(|it| it.len()).sum::<u64>() < 1 << 20
    });
    assert!(history(&node, "").to_string().contains(&token), "the undo pushed out the rest");
}

#[test]
fn a_repeat_does_not_write_an_insert_that_lost_to_a_delete() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    fleet.converge();
    fleet.partition("n1").unwrap();
    node.write("INSERT INTO items VALUES (1, 'first'), (2, 'first'), (3, 'first')").ok();
    node.write("DELETE FROM items").ok();
    node.write("INSERT INTO items VALUES (1, 'winner'), (3, 'winner')").ok();
    fleet.n(1).write("INSERT INTO items VALUES (1, 'skipped'), (2, 'skipped'), (3, 'bad')").ok();
    let bad = json!(["UPDATE items SET value = 'bad'", "INSERT INTO items VALUES (2, 'bad')"]);
    let token = stamp(node.post("/v1/transactions", bad));
    force(&node, &token).ok();
    fleet.heal().unwrap();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "winner"], [3, "winner"]]));
}

/// Each undo first waits some seconds for the member that is down, so the others queue.
#[test]
fn undos_that_wait_their_turn_are_refused_together_once_their_origin_is_silent() {
    let fleet = TestFleet::up(3, 1);
    let (origin, node) = (fleet.n(0), &fleet.n(1));
    let tokens = [0, 1, 2, 3, 4]
        .map(|id| stamp(origin.write(&format!("INSERT INTO items VALUES ({id}, 0)"))));
    fleet.converge();
    fleet.kill("n2").unwrap();
    let replies = std::thread::scope(|scope| {
        let asking = tokens.map(|token| scope.spawn(move || force(node, &token).body));
        eventually("the first is undone", || {
            node.rows("SELECT count(*) FROM items") != json!([[5]])
        });
        fleet.kill("n0").unwrap();
        asking.map(|it| it.join().unwrap())
    });
    let count = |code| replies.iter().filter(|it| it.contains(code)).count();
    assert!(count("unknown_outcome") <= 1 && count("not_ready") > 0, "{replies:?}");
}

#[test]
fn known_issue_a_repeat_keeps_and_lists_a_row_whose_old_copy_another_absent_member_updated_later() {
    repeat_after_a_delete_and_an_update(|_| {});
}

#[test]
fn a_repeat_keeps_and_lists_a_row_whose_updater_has_lost_its_history() {
    repeat_after_a_delete_and_an_update(lose_history_of_n2);
}

#[test]
fn a_repeat_is_refused_if_neither_history_nor_log_has_a_write_that_it_needs() {
    let (fleet, token) = with_an_undo_beside_a_delete_and_an_update();
    let node = fleet.n(0);
    lose_history_of_n2(&fleet);
    write_until_the_log_is_cut(&node, &fleet.node("n0").unwrap().dir);
    fleet.converge();
    await_answers(&node);
    undo(&node, &token).refused(409, "conflict", "n2 has a gap in its history");
}

fn lose_history_of_n2(fleet: &TestFleet) {
    fleet.stop("n2").unwrap();
    fs::remove_dir_all(fleet.node("n2").unwrap().dir.join("history")).unwrap();
    fleet.start("n2").unwrap();
}

/// While cut off, n1 deletes a row and n2 updates it. Also gives the token of the delete that n0 undid.
fn with_an_undo_beside_a_delete_and_an_update() -> (TestFleet, String) {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.partition("n1")).unwrap();
    fleet.n(1).write("DELETE FROM items").ok();
    let token = stamp(node.write("DELETE FROM items"));
    force(&node, &token).ok();
    fleet.n(2).write("UPDATE items SET value = 'edited'").ok();
    fleet.heal().unwrap();
    fleet.converge();
    (fleet, token)
}

/// `meanwhile` runs between the members' return and the repeat.
fn repeat_after_a_delete_and_an_update(meanwhile: fn(&TestFleet)) {
    let (fleet, token) = with_an_undo_beside_a_delete_and_an_update();
    let node = fleet.n(0);
    meanwhile(&fleet);
    assert_eq!(each(&repeat_past_edits(&node, &token)["left"], "key"), json!([[1]]));
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, "edited"]]));
}
