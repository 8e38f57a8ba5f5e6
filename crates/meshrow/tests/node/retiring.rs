//! No strict write is stranded without force, and force is asked for only when it might be.

use std::fs;
use std::process::Command;
use std::time::Duration;

use meshrow_fleet::Verb;
use serde_json::json;

use crate::harness::{BINARY, Http, TestFleet, eventually};
use crate::members::await_voters;

const GRACE: Duration = Duration::from_secs(1);
const THREE: [&str; 3] = ["n4", "n5", "n6"];

/// Seven voters, of which three made a strict write while cut off, and then started on empty mount
/// points. Gives the write's token. Their directories are kept as `NAME-old`.
fn three_holders_replaced() -> (TestFleet, String) {
    let fleet = TestFleet::up_with(7, 1, &["--replaced-grace-seconds=1"]);
    await_voters(&fleet, 7);
    fleet.partition(&THREE.join(",")).unwrap();
    let insert = "INSERT INTO items VALUES (1, 0)";
    let token = fleet.n(6).write_with("strict=true&timeout=90", insert).token();
    fleet.kill(&THREE.join(",")).and_then(|_| fleet.heal()).unwrap();
    for name in THREE {
        fs::rename(fleet.node(name).unwrap().dir, fleet.dir().join(format!("{name}-old"))).unwrap();
    }
    // One after another, so that the first is overdue before the last is known to be replaced.
    for name in THREE {
        fleet.start(name).unwrap();
        std::thread::sleep(3 * GRACE);
    }
    (fleet, token)
}

fn await_pruning(node: &Http) {
    node.write("INSERT INTO items VALUES (100, 0)").ok();
    node.write("DELETE FROM items WHERE id = 100").ok();
    eventually("the marker goes", || node.status()["markers"] == 0);
}

#[test]
fn a_strict_write_outlasts_the_grace_of_all_its_holders() {
    let (fleet, token) = three_holders_replaced();
    std::thread::sleep(5 * GRACE);
    // Any one of them is enough.
    let home = fleet.node("n4").unwrap().dir;
    fleet.stop("n4").unwrap();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(fleet.dir().join("n4-old"), home).unwrap();
    fleet.run(Verb::Start { names: "n4".into(), wait: Duration::ZERO }).unwrap();
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT id FROM items"), json!([[1]]));
    await_pruning(&fleet.n(0));
}

#[test]
fn status_gives_the_one_command_that_lets_pruning_go_on_without_them() {
    let (fleet, _) = three_holders_replaced();
    let (node, mut ids) = (fleet.n(0), Vec::new());
    eventually("status names all three", || {
        let warnings = node.status()["warnings"].to_string();
        let command = warnings.split('`').find(|it| it.ends_with("--force")).unwrap_or_default();
        ids = command.split(' ').skip(1).map(String::from).collect();
        ids.len() == 3 + THREE.len()
    });
    assert!(
        Command::new(BINARY).args(ids).env("MESHROW_URL", &node.url).status().unwrap().success()
    );
    await_pruning(&node);
}

#[test]
fn by_default_a_replaced_directory_is_awaited_until_an_operator_retires_it() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (node, old) = (fleet.n(0), fleet.n(2).status()["member"].clone());
    fleet.wipe("n2").unwrap();
    let warnings = || node.status()["warnings"].to_string();
    eventually("status names the old directory", || warnings().contains(old.as_str().unwrap()));
    assert!(warnings().contains("pruning waits for its old one"), "{}", warnings());
    fleet.n(2).await_health();
    node.post(&format!("/v1/members/{}/retire", old.as_str().unwrap()), "").ok();
    await_pruning(&node);
}

#[test]
fn members_that_leave_one_after_another_need_no_force_while_pruning_is_held_back() {
    let fleet = TestFleet::up(9, 1);
    await_voters(&fleet, 7);
    // The old member holds pruning back.
    fleet.wipe("n8").unwrap();
    let node = fleet.n(0);
    for name in ["n7", "n6", "n5", "n4"] {
        // Time for the reports, on a busy machine.
        std::thread::sleep(Duration::from_secs(2));
        fleet.stop(name).unwrap();
        node.post(&format!("/v1/members/{name}/retire"), "").ok();
    }
}

#[test]
fn force_does_not_take_a_lost_members_name_for_its_replacement() {
    let fleet = TestFleet::up(3, 1);
    let (node, lost) = (fleet.n(0), fleet.n(2).status()["member"].clone());
    let lost = lost.as_str().unwrap();
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    let replacement = fleet.n(2).status()["member"].clone();
    eventually("n0 knows of it", || node.members().iter().any(|it| it["id"] == replacement));
    let choice = format!("{lost} (an old directory");
    node.post("/v1/members/n2/retire?force=true", "").refused(409, "conflict", &choice);
    node.post(&format!("/v1/members/{lost}/retire?force=true"), "").ok();
    assert_eq!(fleet.n(2).status()["member"], replacement);
}
