//! Undo across an upgrade.

use serde_json::json;

use crate::harness::{BINARY, Http, Reply, eventually};
use crate::mixed::{Mixed, await_new_format};

#[test]
#[ignore = "needs the program of 0.5.0"]
fn writes_of_0_5_0_are_undone_at_the_new_format_unless_its_undo_has_their_rows() {
    let fifth = std::env::var_os("MESHROW_FIFTH").expect("MESHROW_FIFTH is not set");
    let fleet = Mixed::of_program(fifth.as_ref(), 3, 1);
    let [node, peer, last] = [0, 1, 2].map(|at| &fleet.nodes[at]);
    let undo = |on: &Http, token: &str| -> Reply { on.post(&format!("/v1/undo/{token}"), "") };
    let write = |on: &Http, sql| on.write_with("strict=true&timeout=60", sql).token();
    write(node, "INSERT INTO items VALUES (1, 'old'), (2, 'old'), (3, 'old')");
    let plain = write(node, "DELETE FROM items WHERE id = 1");
    let older = write(node, "UPDATE items SET value = 'bad' WHERE id = 2");
    let undone = undo(peer, &write(peer, "UPDATE items SET value = 'worse' WHERE id = 2")).token();
    node.rows_after(&undone, "SELECT 1");

    fleet.fleet.stop("n0,n1,n2").unwrap();
    // The last member holds the format back.
    (0..2).for_each(|at| fleet.launch(at, BINARY));
    [node, peer].into_iter().for_each(Http::await_health);
    let meanwhile = node.write("UPDATE items SET value = 'bad' WHERE id = 3").token();
    undo(node, &plain).refused(409, "conflict", "first upgrade every member");

    fleet.launch(2, BINARY);
    last.await_health();
    await_new_format(&fleet.nodes);
    for token in [&plain, &meanwhile] {
        eventually("it is undone", || undo(last, token).status == 200);
    }
    undo(last, &older).refused(409, "conflict", "is an undo by an earlier release");
    assert_eq!(node.rows("SELECT value FROM items"), json!([["old"], ["bad"], ["old"]]));
}
