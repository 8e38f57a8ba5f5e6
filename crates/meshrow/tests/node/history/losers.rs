//! Edits in cells that an undo has no reason of its own to write.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use super::{force, history, repeat, stamp, undo};
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{Http, TestFleet, eventually};

/// What may happen to a row in each step of a history. `d` deletes it, `i` inserts it, `s` inserts it with
/// one of its first values, `v` and `w` update those columns, and `k` writes the value that `w` has.
const STEPS: [&[&str]; 6] = [
    &["", "i"],
    EDITS,
    &["", "v", "d", "di"],
    &["v", "k", "d", "i", "di", "ds", "id"],
    EDITS,
    EDITS,
];
const EDITS: &[&str] = &["", "v", "w", "d", "i", "di"];

/// A row's id spells its history.
fn action(id: usize, step: usize) -> &'static str {
    STEPS[step][id / histories(step) % STEPS[step].len()]
}

fn histories(steps: usize) -> usize {
    STEPS[..steps].iter().map(|it| it.len()).product()
}

/// Takes one step of every history, in one transaction.
fn take(node: &Http, table: &str, step: usize) -> String {
    let mut statements = Vec::new();
    for &letters in STEPS[step] {
        let ids = (0..histories(STEPS.len())).filter(|id| action(*id, step) == letters);
        let ids = format!("json_each('{:?}')", Vec::from_iter(ids));
        let change = |verb: String| format!("{verb} WHERE id IN (SELECT value FROM {ids})");
        let insert =
            |w| format!("INSERT OR IGNORE INTO {table} SELECT value, {step}, {w} FROM {ids}");
        statements.extend(letters.chars().map(|letter| match letter {
            'd' => change(format!("DELETE FROM {table}")),
            'i' => insert(step),
            's' => insert(0),
            'k' => change(format!("UPDATE {table} SET w = w")),
            column => change(format!("UPDATE {table} SET {column} = {step}")),
        }));
    }
    stamp(node.post("/v1/transactions", json!(statements)))
}

#[test]
fn in_every_short_history_an_undo_and_its_repeat_equal_an_undo_that_knew_all() {
    let (fleet, tables) = (TestFleet::up(3, 1), ["repeated", "late", "unharmed"]);
    let [node, peer, editor] = [0, 1, 2].map(|index| fleet.n(index));
    for table in tables {
        node.migrate(&format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY, v, w)")).ok();
    }
    let in_all = |node, step| tables.map(|table| take(node, table, step));
    in_all(&node, 0);
    fleet.converge();
    fleet.partition("n2").unwrap();
    in_all(&editor, 1);
    node.rows_after(&in_all(&peer, 2)[2], "SELECT 1");
    let mistakes = [take(&node, "repeated", 3), take(&node, "late", 3)];
    in_all(&editor, 4);
    force(&node, &mistakes[0]).ok();
    in_all(&editor, 5);
    fleet.heal().unwrap();
    fleet.converge();
    mistakes.iter().for_each(|token| drop(repeat(&node, token, 0)));
    let [repeated, late, unharmed] = tables.map(|table| {
        let rows = node.rows(&format!("SELECT * FROM {table}"));
        let by_id = |row: &Value| (row[0].as_u64().unwrap() as usize, row.clone());
        BTreeMap::from_iter(rows.as_array().unwrap().iter().map(by_id))
    });
    for id in 0..histories(STEPS.len()) {
        let history: [_; 6] = std::array::from_fn(|step| action(id, step));
        assert_eq!(repeated.get(&id), late.get(&id), "{history:?}");
        // An update of the editor's old copy lands in the row that the mistake inserted, which then stays.
        if !matches!(history, ["i", _, "d", "i" | "di" | "ds", ..]) {
            assert_eq!(late.get(&id), unharmed.get(&id), "{history:?}");
        }
    }
}

#[test]
fn a_repeat_puts_back_edits_of_added_columns_whose_types_convert_their_defaults() {
    let fleet = TestFleet::up(3, 1);
    let (editor, node) = (fleet.n(0), fleet.n(2));
    editor.write("INSERT INTO items VALUES (1, 0)").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    let token = stamp(node.write("DELETE FROM items"));
    for column in ["a REAL DEFAULT 1", "b TEXT DEFAULT 5", "c INTEGER DEFAULT '7'"] {
        editor.migrate(&format!("ALTER TABLE items ADD COLUMN {column}")).ok();
    }
    editor.write("UPDATE items SET a = 2.5, b = 'edited', c = 8").ok();
    force(&node, &token).ok();
    fleet.heal().unwrap();
    fleet.converge();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, 0, 2.5, "edited", 8]]));
}

#[test]
fn a_forced_undo_keeps_an_inserted_row_that_was_edited_in_an_added_column() {
    let fleet = TestFleet::up(2, 1);
    let (node, editor) = (fleet.n(0), fleet.n(1));
    node.migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port)").ok();
    let token = stamp(node.write("INSERT INTO routes VALUES (1, 0), (2, 0)"));
    node.migrate("ALTER TABLE routes ADD COLUMN weight REAL DEFAULT 1").ok();
    fleet.converge();
    editor.write("UPDATE routes SET weight = 2.5 WHERE id = 1").ok();
    write_until_both_logs_are_cut(&fleet, [1, 0]);
    fleet.stop("n1").unwrap();
    fs::remove_dir_all(fleet.node("n1").unwrap().dir.join("history")).unwrap();
    fleet.start("n1").unwrap();
    let reply = undo(&node, &format!("{token}?force=true")).ok();
    assert_eq!(node.rows("SELECT * FROM routes WHERE id > 0"), json!([[1, 0, 2.5]]));
    assert_eq!(reply["left"][0]["key"], json!([1]));
}

#[test]
fn a_repeat_puts_back_an_edit_of_an_unchanged_cell_that_lost_to_two_mistakes() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 10), (2, 0)").ok();
    let first = stamp(node.write("UPDATE items SET value = 0"));
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(1).write("UPDATE items SET value = 50").ok();
    let second = stamp(node.write("UPDATE items SET value = 0"));
    [&first, &second].iter().for_each(|token| drop(force(&node, token).ok()));
    fleet.heal().unwrap();
    [&first, &second].iter().for_each(|token| drop(repeat(&node, token, 0)));
    assert_eq!(node.rows("SELECT value FROM items"), json!([[50], [50]]));
}

#[test]
fn a_repeat_spares_the_later_writes_of_a_member_that_is_down() {
    let fleet = TestFleet::up(3, 1);
    let [node, peer, editor] = [0, 1, 2].map(|index| fleet.n(index));
    node.write("INSERT INTO items VALUES (1, 'old'), (2, 'old'), (3, 'old'), (4, 'off')").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    editor.write("UPDATE items SET value = 'edited' WHERE id <> 3").ok();
    let bad = json!(["DELETE FROM items WHERE id IN (1, 3)", "UPDATE items SET value = 'off'"]);
    let token = stamp(node.post("/v1/transactions", bad));
    peer.rows_after(&token, "SELECT 1");
    peer.write("INSERT INTO items VALUES (1, 'new')").ok();
    peer.write("DELETE FROM items WHERE id = 1").ok();
    node.rows_after(&peer.write("UPDATE items SET value = 'off' WHERE id = 2").token(), "SELECT 1");
    force(&node, &token).ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.heal().unwrap();
    fleet.converge();
    fleet.stop("n1").unwrap();
    let notes = repeat(&node, &token, 1)["notes"].to_string();
    let rows = || node.rows("SELECT * FROM items WHERE id > 0");
    assert_eq!(rows(), json!([[2, "off"], [3, "old"], [4, "off"]]));
    assert!(notes.contains("n1 cannot be asked"), "{notes}");
    fleet.start("n1").unwrap();
    repeat(&node, &token, 0);
    assert_eq!(rows(), json!([[2, "off"], [3, "old"], [4, "edited"]]));
}

/// n2 is cut off, and edits a row. n1 writes later, and its history is `lost` once the logs have moved on.
fn assert_refused_without_a_later_write(lost: fn(&TestFleet), why: &str) {
    let fleet = TestFleet::up(3, 1);
    let [node, peer, editor] = [0, 1, 2].map(|index| fleet.n(index));
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    editor.write("UPDATE items SET value = 'edited'").ok();
    let token = stamp(node.write("UPDATE items SET value = 'bad'"));
    undo(&node, &token).refused(409, "conflict", "lacks those of n2");
    node.rows_after(&peer.write("INSERT INTO items VALUES (2, 'new')").token(), "SELECT 1");
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.heal().unwrap();
    fleet.converge();
    lost(&fleet);
    eventually("the others answer", || history(&node, "limit=1")["unasked"] == json!([]));
    let value = || node.rows("SELECT value FROM items WHERE id = 1");
    undo(&node, &token).refused(409, "conflict", why);
    assert_eq!(value(), json!([["bad"]]));
    assert!(force(&node, &token).ok()["notes"][0].as_str().unwrap().contains(why));
    assert_eq!(value(), json!([["edited"]]));
}

#[test]
fn an_undo_needs_force_once_a_later_write_is_in_no_history_and_no_log() {
    assert_refused_without_a_later_write(lose_history_of_n1, "n1 has a gap in its history");
}

#[test]
fn it_needs_force_too_once_that_writes_member_has_left() {
    assert_refused_without_a_later_write(let_n1_leave, "a former member's history is gone");
}

fn let_n1_leave(fleet: &TestFleet) {
    eventually("n1 leaves", || fleet.n(1).post("/v1/leave", "").status == 200);
}

fn lose_history_of_n1(fleet: &TestFleet) {
    fleet.stop("n1").unwrap();
    fs::remove_dir_all(fleet.node("n1").unwrap().dir.join("history")).unwrap();
    fleet.start("n1").unwrap();
}
