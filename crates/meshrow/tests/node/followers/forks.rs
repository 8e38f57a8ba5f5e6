//! Followers of a fleet that forks.

use serde_json::json;

use super::following;
use crate::harness::{Http, TestFleet, eventually};
use crate::joining::await_warning;
use crate::members::await_voters;
use crate::process::Process;

fn force_out(on: &Http, who: &str, gone: &str) {
    let path = format!("/v1/members/{who}/retire?force=true{gone}");
    eventually("it is retired", || on.post(&path, "").status == 200);
}

#[test]
fn a_chain_leaves_its_side_for_one_that_has_used_force_once_its_upstream_is_ordered_to() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (lost, kept) = (fleet.n(0), fleet.n(2));
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Process::start(dirs[0].path(), &[&format!("--follow={}", lost.url)]);
    let last = Process::start(dirs[1].path(), &[&format!("--follow={}", first.http.url)]);
    last.http.await_health();

    fleet.partition("n2").unwrap();
    force_out(&kept, "n0", "&gone=n1");
    force_out(&kept, "n1", "");
    kept.write("INSERT INTO items VALUES (1, 'kept')").ok();
    lost.migrate("CREATE TABLE own (id INTEGER PRIMARY KEY)").ok();
    let token = lost.write("INSERT INTO items VALUES (2, 'lost')").token();
    last.http.rows_after(&token, "SELECT 1");
    fleet.heal().unwrap();
    await_warning(&kept, "to keep this node's side");

    // The upstream must remember that it has crossed.
    first.http.post("/v1/follow/pause", "").ok();
    force_out(&kept, "n0", "");
    let has_kept_row = |node: &Http| node.query("", "SELECT * FROM items").body.contains("kept");
    eventually("it has given way", || has_kept_row(&lost));
    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    first.http.post("/v1/follow/resume", "").ok();
    for follower in [&first.http, &last.http] {
        eventually("it has the side that was kept", || has_kept_row(follower));
        assert_eq!(follower.rows("SELECT id FROM items"), json!([[1]]));
        await_warning(follower, "has gone back");
        assert_eq!(following(follower)["setbacks"], 1);
    }
}
