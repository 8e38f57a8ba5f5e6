//! No strict write is stranded without force, and force is asked for only when it might be.

use std::fs;
use std::process::Command;
use std::time::Duration;

use meshrow_fleet::Verb;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use crate::harness::{BINARY, Http, TestFleet, eventually};
use crate::joining::{dir, launch, mark_of, take_image};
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
        let command =
            warnings.split('`').find(|it| it.ends_with("--disk-lost")).unwrap_or_default();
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
        // The reports that follow a retirement may take no longer than this.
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

/// Seven voters, of which three made a strict write while cut off, and are down. Those with these
/// numbers will boot from images that lack it.
fn three_holders_down(rolled_back: &[usize]) -> TestFleet {
    let fleet = TestFleet::up(7, 1);
    await_voters(&fleet, 7);
    let images = rolled_back.iter().map(|&index| {
        let (name, image) = (format!("n{index}"), fleet.dir().join(format!("image-{index}")));
        take_image(&fleet, &name, &image);
        (dir(&fleet, &name), image, mark_of(&fleet.n(index)))
    });
    let images: Vec<_> = images.collect();
    fleet.partition(&THREE.join(",")).unwrap();
    fleet.n(6).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    fleet.kill(&THREE.join(",")).and_then(|_| fleet.heal()).unwrap();
    for (home, image, mark) in images {
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
        fs::remove_file(mark).unwrap();
    }
    fleet
}

/// Starts the retired `n4` again, which has the strict write.
fn assert_write_returns(fleet: &TestFleet) {
    launch(fleet, "n4");
    let is_stranded = || {
        let status = fleet.n(4).get("/v1/status");
        status.status == 200 && status.json()["stranded"] != 0
    };
    eventually("the write spreads or is stranded", || fleet.n(0).count() == 1 || is_stranded());
    assert_eq!(fleet.n(0).count(), 1, "the strict write is stranded");
}

#[test]
#[should_panic = "the strict write is stranded"]
fn known_issue_that_a_rollback_after_two_retirements_strands_a_strict_write() {
    let fleet = three_holders_down(&[6]);
    for path in ["/v1/members/n4/retire", "/v1/members/n5/retire"] {
        eventually("it is retired", || fleet.n(0).post(path, "").status == 200);
    }
    fleet.start("n6").unwrap();
    await_pruning(&fleet.n(0));
    assert_write_returns(&fleet);
}

#[test]
#[should_panic = "the strict write is stranded"]
fn known_issue_that_a_retirement_after_two_rollbacks_strands_a_strict_write() {
    let fleet = three_holders_down(&[5, 6]);
    fleet.start("n5,n6").unwrap();
    eventually("n4 is retired", || fleet.n(0).post("/v1/members/n4/retire", "").status == 200);
    await_pruning(&fleet.n(0));
    assert_write_returns(&fleet);
}

#[test]
fn a_strict_write_whose_author_was_rolled_back_keeps_its_last_holder_from_retirement() {
    let fleet = three_holders_down(&[6]);
    let node = fleet.n(0);
    fleet.start("n6").unwrap();
    eventually("n4 is retired", || node.post("/v1/members/n4/retire", "").status == 200);
    node.post("/v1/members/n5/retire", "").refused(409, "conflict", "while a third booted");
    launch(&fleet, "n4,n5");
    eventually("the write spreads", || node.count() == 1);
}

#[test]
fn two_dead_members_need_no_force_after_a_process_has_restarted() {
    let fleet = TestFleet::up(7, 1);
    await_voters(&fleet, 7);
    let node = fleet.n(0);
    await_pruning(&node);
    fleet.kill(&THREE.join(",")).and_then(|_| fleet.start("n6")).unwrap();
    for name in ["n4", "n5"] {
        node.post(&format!("/v1/members/{name}/retire"), "").ok();
    }
}

#[test]
fn force_without_a_majority_names_the_silent_members_that_it_was_not_told_of() {
    let fleet = TestFleet::up(9, 1);
    await_voters(&fleet, 7);
    let members = fleet.n(0).members();
    let named = |votes: bool| -> Vec<_> {
        let some = members.iter().filter(|it| it["voter"] == votes);
        some.map(|it| it["name"].as_str().unwrap()).collect()
    };
    let (voters, others) = (named(true), named(false));
    let node = Http::new(&fleet.node(voters[6]).unwrap().http);
    fleet.kill(&[&voters[..4], &others].concat().join(",")).unwrap();
    let path = format!("/v1/members/{}/retire?force=true", voters[0]);
    let one_left = format!("are silent: {}.", others[1]);
    let gone = [&voters[1..4], &others[..1]].concat().join(",");
    node.post(&format!("{path}&gone={gone}"), "").refused(409, "conflict", &one_left);

    let refusal = node.post(&path, "").refused(409, "conflict", "are silent").to_string();
    let command = refusal.split('`').nth(1).unwrap().split(' ').skip(1);
    let status = Command::new(BINARY).args(command).env("MESHROW_URL", &node.url).status();
    assert!(status.unwrap().success());
    assert_eq!(node.members().len(), 3);
}

#[test]
fn a_running_member_whose_disk_fails_is_not_retired_without_force() {
    let fleet = TestFleet::up(4, 1);
    await_voters(&fleet, 4);
    let (node, failing) = (fleet.n(0), fleet.n(3));
    let pid = Pid::from_raw(fleet.node("n3").unwrap().pid.unwrap() as i32);
    let limit_files =
        |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    fleet.partition("n3").unwrap();
    failing.write("INSERT INTO items VALUES (1, 'unsent')").ok();
    limit_files(Some(0));
    failing.write("INSERT INTO items VALUES (2, 'refused')");
    eventually("its storage has failed", || failing.status()["state"] == "read_only");
    fleet.heal().unwrap();
    eventually("it seems down", || node.members().iter().any(|it| it["alive"] == false));
    for query in ["", "?disk_lost=true"] {
        let retire = format!("/v1/members/n3/retire{query}");
        node.post(&retire, "").refused(409, "conflict", "is running");
    }
    limit_files(None);
    eventually("its write has spread", || node.count() > 0);
}

#[test]
fn with_leave_on_stop_a_newcomer_that_is_stopped_during_its_snapshot_does_not_pass_for_gone() {
    let fleet = TestFleet::up_with(3, 1, &["--leave-on-stop", "--snapshot-mbit=10"]);
    await_voters(&fleet, 3);
    let node = fleet.n(0);
    for id in 0..24 {
        node.write(&format!("INSERT INTO items VALUES ({id}, randomblob(250000))")).ok();
    }
    assert_eq!(fleet.stop("n2").unwrap().clean_stops, 1);
    eventually("two are left", || node.members().len() == 2);
    fs::remove_dir_all(dir(&fleet, "n2")).unwrap();
    launch(&fleet, "n2");
    eventually("it is admitted", || node.members().len() == 3);
    // On a slow machine it may run out of time, but it must then say so.
    if fleet.stop("n2").unwrap().clean_stops == 1 {
        eventually("it has left", || node.members().len() == 2);
    }
}

#[test]
fn a_lost_disk_is_retired_while_its_replacement_still_fetches_a_snapshot() {
    let fleet = TestFleet::up_with(3, 1, &["--snapshot-mbit=1"]);
    await_voters(&fleet, 3);
    let (node, lost) = (fleet.n(0), fleet.n(2).status()["member"].clone());
    for id in 0..48 {
        node.write(&format!("INSERT INTO items VALUES ({id}, randomblob(250000))")).ok();
    }
    fleet.run(Verb::Wipe { names: "n2".into(), wait: Some(Duration::ZERO) }).unwrap();
    eventually("it is replaced", || node.members().iter().all(|it| it["id"] != lost));
    let lost = lost.as_str().unwrap();
    node.post(&format!("/v1/members/{lost}/retire?disk_lost=true"), "").ok();
}
