//! Undo across an upgrade.

use serde_json::json;

use crate::harness::{BINARY, Http, Reply, eventually};
use crate::mixed::{Mixed, await_new_format};

#[test]
#[ignore = "needs the previous release"]
fn writes_of_the_previous_release_are_undone_at_the_new_format_unless_its_undo_has_their_rows() {
    let fleet = Mixed::up(3, 1);
    let [node, peer, last] = [0, 1, 2].map(|at| &fleet.nodes[at]);
    let undo = |on: &Http, token: &str| -> Reply { on.post(&format!("/v1/undo/{token}"), "") };
    let write = |on: &Http, sql| on.write_with("strict=true&timeout=60", sql).token();
    write(node, "INSERT INTO items VALUES (1, 'old'), (2, 'old'), (3, 'old')");
    let plain = write(node, "DELETE FROM items WHERE id = 1");
    let older = write(node, "UPDATE items SET value = 'bad' WHERE id = 2");
    let undone = undo(peer, &write(peer, "UPDATE items SET value = 'worse' WHERE id = 2")).token();
    node.rows_after(&undone, "SELECT 1");

    fleet.restart(0, BINARY);
    let meanwhile = write(node, "UPDATE items SET value = 'bad' WHERE id = 3");
    undo(node, &plain).refused(409, "conflict", "first upgrade every member");
    eventually("the earlier release is told so too", || {
        undo(last, &plain).body.contains("first upgrade every member")
    });

    (1..3).for_each(|at| fleet.restart(at, BINARY));
    await_new_format(&fleet.nodes);
    for token in [&plain, &meanwhile] {
        eventually("it is undone", || undo(last, token).status == 200);
    }
    undo(last, &older).refused(409, "conflict", "is an undo by an earlier release");
    assert_eq!(node.rows("SELECT value FROM items"), json!([["old"], ["bad"], ["old"]]));
}
