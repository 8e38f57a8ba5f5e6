//! Machines that boot during an upgrade: after a power cut, from an old image, or at a new address.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use meshrow_client::new_key;
use serde_json::json;

use crate::harness::{BINARY, Http, eventually};
use crate::mixed::{Mixed, PREVIOUS_FORMAT, await_new_format, previous};

const STRICT: &str = "strict=true&timeout=90";

/// Every node has the one row of `items`.
fn with_a_row(size: usize) -> Mixed {
    let mixed = Mixed::up(size, 1);
    let token = mixed.nodes[0].write("INSERT INTO items VALUES (0, 0)").token();
    mixed.nodes.iter().for_each(|it| _ = it.rows_after(&token, "SELECT 1"));
    mixed
}

/// Waits until the node has opened its directory.
fn boot(mixed: &Mixed, index: usize, binary: impl AsRef<Path>) -> &Http {
    mixed.launch(index, binary);
    let node = &mixed.nodes[index];
    eventually("it has opened its directory", || {
        let reply = node.get("/v1/health");
        matches!(reply.status, 200 | 503) && !reply.body.contains("is opening")
    });
    node
}

/// `n2` runs `binary` for the time of `lost`. Then it is off, with its disk as it was before.
fn roll_back(mixed: &Mixed, binary: impl AsRef<Path>, lost: impl FnOnce(&Http)) {
    let (home, image) = (mixed.fleet.node("n2").unwrap().dir, mixed.fleet.dir().join("image"));
    mixed.fleet.stop("n2").unwrap();
    assert!(Command::new("cp").arg("-aT").args([&home, &image]).status().unwrap().success());
    // The image's identity file keeps the inode, as on a block device.
    fs::remove_file(image.join("identity")).unwrap();
    fs::hard_link(home.join("identity"), image.join("identity")).unwrap();
    boot(mixed, 2, binary).await_health();
    lost(&mixed.nodes[2]);
    mixed.cut_power(&[2]);
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
}

#[track_caller]
fn assert_waits(node: &Http, seconds: u64) {
    let until = Instant::now() + Duration::from_secs(seconds);
    eventually("it has had its time", || {
        node.query("", "SELECT * FROM items").refused(503, "not_ready", "");
        Instant::now() > until
    });
}

/// Seven voters lose power beside two other members. The first four return with `binary`.
fn return_a_bare_majority(binary: &Path) -> (Mixed, Vec<usize>) {
    let mixed = with_a_row(9);
    let voters = mixed.nodes[0].members().into_iter().filter(|it| it["voter"] == true);
    let voters: Vec<usize> =
        voters.map(|it| it["name"].as_str().unwrap()[1..].parse().unwrap()).collect();
    mixed.cut_power(&voters);
    voters[..4].iter().for_each(|it| _ = boot(&mixed, *it, binary));
    (mixed, voters)
}

#[test]
#[ignore = "needs the previous release's program"]
fn upgraded_voters_serve_after_a_power_cut_once_all_are_back() {
    let (mixed, voters) = return_a_bare_majority(BINARY.as_ref());
    voters[4..6].iter().for_each(|it| _ = boot(&mixed, *it, BINARY));
    assert_waits(&mixed.nodes[voters[3]], 6);
    boot(&mixed, voters[6], BINARY);
    voters.iter().for_each(|it| mixed.nodes[*it].await_health());
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_upgraded_voter_is_the_one_more_for_a_bare_majority_that_is_not_upgraded() {
    let (mixed, voters) = return_a_bare_majority(&previous());
    boot(&mixed, voters[4], BINARY);
    voters[..5].iter().for_each(|it| mixed.nodes[*it].await_health());
}

/// The only peer in reach has missed the delete, and restarts with `binary`. The image must then
/// wait for `watched` seconds.
fn boot_an_image_beside(binary: &Path, watched: u64) {
    let mixed = with_a_row(3);
    mixed.kill_and_upgrade(&[2]);
    mixed.fleet.kill("n1").unwrap();
    roll_back(&mixed, BINARY, |node| {
        mixed.nodes[0].rows_after(&node.write("DELETE FROM items").token(), "SELECT 1");
    });
    mixed.fleet.kill("n0").unwrap();
    assert_waits(boot(&mixed, 2, BINARY), 8);
    boot(&mixed, 1, binary);
    assert_waits(&mixed.nodes[2], watched);
    mixed.launch(0, previous());
    mixed.nodes[2].await_health();
    assert_eq!(mixed.nodes[2].count(), 0);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_image_waits_beside_a_stale_upgraded_peer_that_restarts() {
    boot_an_image_beside(BINARY.as_ref(), 20);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_image_waits_beside_a_stale_peer_that_restarts_and_is_not_upgraded() {
    boot_an_image_beside(&previous(), 80);
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_image_waits_beside_voters_that_are_not_upgraded_and_have_been_fresh_since_their_power_cut() {
    let mixed = with_a_row(5);
    mixed.kill_and_upgrade(&[2]);
    mixed.cut_power(&[1, 3, 4]);
    for node in [3, 4].map(|it| boot(&mixed, it, previous())) {
        node.await_health();
        eventually("it is fresh", || node.status()["stale_seconds"].is_number());
    }
    mixed.nodes[3].write_with(STRICT, "INSERT INTO items VALUES (1, 1)").ok();
    boot(&mixed, 1, previous()).await_health();
    mixed.fleet.partition("n3,n4").unwrap();
    roll_back(&mixed, BINARY, |node| _ = node.write_with(STRICT, "DELETE FROM items").ok());
    mixed.fleet.kill("n0,n1").and_then(|_| mixed.fleet.heal()).unwrap();
    assert_waits(boot(&mixed, 2, BINARY), 20);
    mixed.launch(0, previous());
    mixed.nodes[2].await_health();
    assert_eq!(mixed.nodes[2].count(), 0);
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_retired_image_runs_no_key_again_that_it_used_before_the_upgrade() {
    let (mixed, add) = (with_a_row(3), "UPDATE items SET value = value + 1 WHERE id = 0");
    let (Mixed { nodes, .. }, keys) = (&mixed, ["own".into(), new_key()]);
    roll_back(&mixed, previous(), |node| {
        keys.iter().for_each(|key| _ = node.write_keyed(key, STRICT, add).ok());
    });
    eventually("it is retired", || nodes[0].post("/v1/members/n2/retire", "").status == 200);
    // More than the end of the log that a snapshot carries.
    for _ in 0..8 {
        let token = nodes[0].write("REPLACE INTO items VALUES (1, randomblob(1000000))").token();
        nodes[1].rows_after(&token, "SELECT 1");
    }
    boot(&mixed, 2, BINARY).await_health();
    keys.iter().for_each(|key| _ = nodes[2].write_keyed(key, "", add).refused(409, "conflict", ""));
    nodes[2].write_keyed(&new_key(), "", add).ok();
    assert_eq!(nodes[2].rows("SELECT value FROM items WHERE id = 0"), json!([[3]]));
}

/// A node's directory, run at a new address.
struct Moved {
    child: std::process::Child,
    http: Http,
}

impl Moved {
    fn start(mixed: &Mixed, index: usize, binary: impl AsRef<Path>, flags: &[&str]) -> Self {
        let node = mixed.fleet.node(&format!("n{index}")).unwrap();
        // Only this process uses that address, so the ports are free there.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let mut peer = node.peer;
        peer.set_ip([127, 192 + high, middle, low].into());
        let mut command = Command::new(binary.as_ref());
        command.args(["node", "--name", &node.name, "--region", &node.region]).args(flags);
        command.args(["--http", node.http.trim_start_matches("http://")]);
        command.arg(format!("--peer={peer}")).arg("--dir").arg(&node.dir);
        command.arg("--secret-file").arg(mixed.fleet.dir().join("secret"));
        Self { child: command.spawn().unwrap(), http: Http::new(&node.http) }
    }
}

impl Drop for Moved {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// Of four voters, one is lost, so the other three are just enough.
#[test]
#[ignore = "needs the previous release's program"]
fn booted_voters_serve_beside_a_moved_one_that_is_not_upgraded_once_that_is_trusted() {
    let mixed = with_a_row(4);
    mixed.cut_power(&[0, 1, 2, 3]);
    let moved = Moved::start(&mixed, 1, previous(), &[]);
    let booted = [2, 3].map(|index| boot(&mixed, index, BINARY));
    assert_waits(booted[0], 8);
    drop(moved);
    let _trusted = Moved::start(&mixed, 1, previous(), &["--trust-disk"]);
    booted.iter().for_each(|it| it.await_health());
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_fleet_of_the_previous_release_is_upgraded_by_moving_each_node_in_turn() {
    let mixed = Mixed::up(3, 1);
    let former = Vec::from_iter(mixed.nodes.iter().map(|it| it.status()["member"].clone()));
    let moved = [0, 1, 2].map(|index| {
        mixed.nodes[index].write(&format!("INSERT INTO items VALUES ({index}, 0)")).ok();
        mixed.cut_power(&[index]);
        let moved = Moved::start(&mixed, index, BINARY, &[]);
        let (node, ddl) =
            (&moved.http, "CREATE TABLE IF NOT EXISTS later (id INTEGER PRIMARY KEY)");
        node.await_health();
        eventually("the fleet decides", || node.migrate(ddl).status == 200);
        let voters = Vec::from_iter(node.members().into_iter().filter(|it| it["voter"] == true));
        let me = node.status()["member"].clone();
        assert!(voters.len() == 3 && voters.iter().any(|it| it["id"] == me), "{voters:?}");
        moved
    });
    // Their originals may yet run the previous release somewhere.
    assert_eq!(moved[0].http.status()["format"], PREVIOUS_FORMAT);
    for id in former {
        let path = format!("/v1/members/{}/retire", id.as_str().unwrap());
        eventually("it is retired", || moved[0].http.post(&path, "").status == 200);
    }
    await_new_format(&mixed.nodes);
    for Moved { http, .. } in &moved {
        eventually("it has every row", || http.count() == 3);
        assert_eq!(http.status()["stranded"], 0);
    }
}
