//! A follower refuses a table just if its rows may have come from a member that refuses it.

use std::fs;
use std::process::Command;

use rustix::process::{Signal, kill_process};
use serde_json::json;

use super::{Site, following};
use crate::harness::{BINARY, Http, TestFleet, eventually};
use crate::joining::mark_of;
use crate::process::{Process, any_peer_port, meshrow};

const ALL: &str = "SELECT value FROM items";
const WRONG: &str = "UPDATE items SET value = 'wrong'";

fn is_refused(node: &Http) -> bool {
    node.query("", ALL).body.contains("refuses the table items")
}

fn with_a_row(fleet: TestFleet) -> TestFleet {
    crate::members::await_voters(&fleet, 3);
    fleet.n(0).migrate("CREATE TABLE other (k INT PRIMARY KEY)").ok();
    fleet.n(0).write("INSERT INTO items VALUES (1, 'right')").ok();
    fleet.converge();
    fleet
}

#[test]
fn followers_that_have_turned_to_each_other_refuse_the_rows_that_their_member_does() {
    let fleet = with_a_row(TestFleet::up_with(3, 1, &["--trust-disk"]));
    let (member, dirs) = (fleet.n(2), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let follow = |urls: &[&str]| format!("--follow={}", urls.join(","));
    // Only this process uses that IP address.
    let addresses = [7480, 7481].map(|port| any_peer_port().replace(":0", &format!(":{port}")));
    let urls = addresses.each_ref().map(|it| format!("http://{it}"));
    let nodes = [0, 1].map(|at| {
        let mut command = Command::new(BINARY);
        command.args(["node", "--http", &addresses[at], "--dir"]).arg(dirs[at].path());
        command.arg(follow(&[&member.url, &urls[1 - at]]));
        Process::of(command)
    });
    nodes.iter().for_each(|it| it.http.await_health());
    // The cut holds the audit off.
    fleet.partition("n2").unwrap();
    for node in &nodes {
        node.http.post("/v1/follow/pause", "").ok();
    }
    fleet.tamper("n2", WRONG);
    for node in &nodes {
        // The other lacks this, so it must compare with the member.
        let token = member.write("REPLACE INTO other VALUES (random())").token();
        node.http.post("/v1/follow/resume", "").ok();
        assert_eq!(node.http.rows_after(&token, ALL), json!([["wrong"]]));
    }
    fleet.stop("n2").unwrap();
    for (node, other) in nodes.iter().zip(urls.iter().rev()) {
        eventually("it follows the other", || following(&node.http)["upstream"] == **other);
    }
    // So neither returns to the member before that refuses.
    nodes.iter().for_each(|it| kill_process(it.pid(), Signal::STOP).unwrap());
    fleet.start("n2").and_then(|_| fleet.heal()).unwrap();
    eventually("the member refuses the table", || is_refused(&member));
    nodes.iter().for_each(|it| kill_process(it.pid(), Signal::CONT).unwrap());
    eventually("both do too", || nodes.iter().all(|it| is_refused(&it.http)));

    fleet.n(0).post("/v1/members/n0/choose/items", "").ok();
    for node in &nodes {
        eventually("it serves the table again", || {
            let reply = node.http.query("", ALL);
            assert!(!reply.body.contains("wrong"), "{}", reply.body);
            reply.status == 200
        });
    }
}

#[test]
fn a_restart_does_not_make_it_heed_an_upstream_that_gave_it_no_rows() {
    let fleet = with_a_row(TestFleet::up(3, 1));
    fleet.tamper("n2", WRONG);
    eventually("the member refuses the table", || is_refused(&fleet.n(2)));
    let dir = tempfile::tempdir().unwrap();
    let follow = format!("--follow={},{}", fleet.n(2).url, fleet.n(0).url);
    let node = Process::start(dir.path(), &[&follow]);
    node.http.await_health();
    drop(node);
    // So no comparison can end a refusal.
    fleet.kill("n0").unwrap();
    let node = Process::start(dir.path(), &[&follow]);
    eventually("it has tried both", || {
        let reply = node.http.get("/v1/status");
        reply.status == 200 && reply.json()["warnings"].to_string().contains(&fleet.n(0).url)
    });
    assert_eq!(node.http.rows(ALL), json!([["right"]]));
}

#[test]
#[ignore = "needs the program of 0.6.0"]
fn a_disk_of_the_last_release_is_trusted_after_a_boot() {
    let previous = std::env::var("MESHROW_PREVIOUS").expect("MESHROW_PREVIOUS is not set");
    let (site, dir) = (Site::up(1, 0), tempfile::tempdir().unwrap());
    let flags = [&format!("--follow={}", site.at("n0").url), "--trust-disk"];
    let mut command = Command::new(previous);
    command.args(meshrow("node", dir.path(), &flags).get_args());
    let mut node = Process::of(command);
    node.http.await_health();
    let mark = mark_of(&node.http);
    node.terminate();
    fs::remove_file(mark).unwrap();
    site.kill("n0").unwrap();
    Process::start(dir.path(), &flags).http.await_health();
}
