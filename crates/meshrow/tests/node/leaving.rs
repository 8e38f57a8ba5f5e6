//! Members that leave by themselves, are declared lost, or are retired for their silence.

use std::process::{Command, Output};

use meshrow_client::Client;
use serde_json::{Value, json};

use crate::harness::{BINARY, Http, TestFleet, eventually};
use crate::joining::launch;
use crate::members::await_voters;

pub fn member_command(node: &Http, args: &[&str]) -> Output {
    Command::new(BINARY).arg("member").args(args).env("MESHROW_URL", &node.url).output().unwrap()
}

#[track_caller]
pub fn assert_success(output: &Output) {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

pub fn await_pruning(node: &Http) {
    node.write("INSERT INTO items VALUES (-1, 0)").ok();
    node.write("DELETE FROM items WHERE id = -1").ok();
    eventually("the marker goes", || node.status()["markers"] == 0);
}

fn names_where(node: &Http, is_so: impl Fn(&Value) -> bool) -> Vec<String> {
    let members = node.members().into_iter().filter(is_so);
    members.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

fn names(node: &Http) -> Vec<String> {
    names_where(node, |_| true)
}

#[test]
fn most_voters_leave_at_once_and_their_last_writes_stay() {
    let fleet = TestFleet::up(7, 3);
    await_voters(&fleet, 7);
    std::thread::scope(|scope| {
        for index in 0..5 {
            let node = fleet.n(index);
            scope.spawn(move || {
                node.write(&format!("INSERT INTO items VALUES ({index}, 0)")).ok();
                assert_success(&member_command(&node, &["leave"]));
            });
        }
    });
    let gone = fleet.n(0);
    gone.get("/v1/health").refused(503, "not_ready", "has left its fleet");
    gone.write("INSERT INTO items VALUES (9, 0)").refused(503, "not_ready", "has left");
    let file = fleet.node("n0").unwrap().dir.join("data.db");
    let read = || rusqlite::Connection::open(&file)?.execute_batch("SELECT count(*) FROM items");
    eventually("its file is hidden", || read().is_err());
    let token = gone.post("/v1/leave", "").token();
    assert_eq!(fleet.stop("n0,n1,n2,n3,n4").unwrap().clean_stops, 5);
    for name in ["n0", "n1", "n2", "n3", "n4"] {
        let log = std::fs::read_to_string(fleet.node(name).unwrap().log).unwrap();
        assert!(!log.contains("rolled back or cloned"), "{name} warns of its own leave");
    }

    let node = fleet.n(6);
    assert_eq!(node.rows_after(&token, "SELECT count(*) >= 1 FROM items"), json!([[1]]));
    eventually("two are left", || names(&node) == ["n5", "n6"]);
    assert_eq!(node.count(), 5);
    node.migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    await_pruning(&node);
    assert_eq!(node.status()["warnings"], json!([]));
}

#[test]
fn a_node_that_cannot_leave_says_why_and_carries_on() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let node = fleet.n(2);
    fleet.partition("n2").unwrap();
    node.post("/v1/leave", "").refused(503, "no_majority", "nothing changed");
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    fleet.heal().unwrap();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for index in [0, 1] {
        let client = Client::new(&fleet.n(index).url).unwrap();
        eventually("it hears the others", || fleet.n(index).count() == 1);
        assert_eq!(runtime.block_on(client.leave()).unwrap().name, format!("n{index}"));
    }
    node.post("/v1/leave", "").refused(409, "conflict", "no other member");
    node.write("INSERT INTO items VALUES (2, 0)").ok();
    await_pruning(&node);
}

#[test]
fn with_leave_on_stop_a_stop_retires_the_node_and_its_directory_can_join_again() {
    let fleet = TestFleet::up_with(4, 1, &["--leave-on-stop"]);
    await_voters(&fleet, 4);
    let (node, old) = (fleet.n(3), fleet.n(0).status()["member"].clone());
    fleet.n(0).write("INSERT INTO items VALUES (1, 0)").ok();
    assert_eq!(fleet.stop("n0,n1").unwrap().clean_stops, 2);
    eventually("two are left", || names(&node) == ["n2", "n3"]);
    assert_eq!(node.count(), 1);

    fleet.start("n0").unwrap();
    fleet.n(0).await_health();
    let status = fleet.n(0).status();
    assert!(status["member"] != old && status["stranded"] == 0, "{status}");
    await_pruning(&node);
}

#[test]
fn a_whole_fleet_that_stops_with_leave_on_stop_comes_back_by_itself() {
    let fleet = TestFleet::up_with(5, 1, &["--leave-on-stop"]);
    await_voters(&fleet, 5);
    let all = "n0,n1,n2,n3,n4";
    for (index, node) in fleet.all().iter().enumerate() {
        node.write(&format!("INSERT INTO items VALUES ({index}, 0)")).ok();
    }
    assert!(fleet.stop(all).unwrap().clean_stops < 5, "some directory must be kept");
    fleet.start(all).unwrap();
    for node in fleet.all() {
        node.await_health();
        eventually("it has every row", || node.count() == 5);
    }
    for name in all.split(',') {
        let file = fleet.node(name).unwrap().dir.join("data.db");
        let read =
            || rusqlite::Connection::open(&file)?.execute_batch("SELECT 1 FROM items LIMIT 0");
        eventually("its file is shown", || read().is_ok());
    }
    await_pruning(&fleet.n(0));
}

#[test]
fn the_last_member_does_not_pass_for_one_that_has_left_however_early_it_is_stopped() {
    let fleet = TestFleet::up_with(2, 1, &["--leave-on-stop"]);
    await_voters(&fleet, 2);
    assert_eq!(fleet.stop("n1").unwrap().clean_stops, 1);
    let log = fleet.node("n0").unwrap().log;
    let starts = || std::fs::read_to_string(&log).unwrap().matches("listening").count();
    for _ in 0..5 {
        fleet.kill("n0").unwrap();
        let before = starts();
        launch(&fleet, "n0");
        while starts() == before {
            assert!(fleet.node("n0").unwrap().pid.is_some());
        }
        assert_eq!(fleet.stop("n0").unwrap().clean_stops, 0);
    }
}

#[test]
fn disk_lost_retires_three_that_went_together_but_never_a_running_member_or_without_a_majority() {
    let fleet = TestFleet::up(7, 1);
    await_voters(&fleet, 7);
    let node = fleet.n(0);
    node.post("/v1/members/n1/retire?disk_lost=true", "").refused(409, "conflict", "is running");
    let both = node.post("/v1/members/n1/retire?disk_lost=true&force=true", "");
    both.refused(400, "bad_request", "not both");

    fleet.kill("n4,n5,n6").and_then(|_| fleet.partition("n3")).unwrap();
    let refusal = node.post("/v1/members/n4/retire?disk_lost=true", "");
    refusal.refused(503, "no_majority", "nothing changed");
    fleet.heal().unwrap();
    eventually("n3 is back", || names_where(&node, |it| it["alive"] == true).len() == 4);

    assert_success(&member_command(&node, &["retire", "n4", "n5", "n6", "--disk-lost"]));
    assert_eq!(names(&node), ["n0", "n1", "n2", "n3"]);
    await_pruning(&node);
}

#[test]
fn a_silent_member_is_retired_and_three_that_fell_silent_together_are_not() {
    let fleet = TestFleet::up_with(8, 1, &["--retire-silent-seconds=10"]);
    await_voters(&fleet, 7);
    let node = fleet.n(0);
    fleet.partition("n5,n6,n7").unwrap();
    let insert = "INSERT INTO items VALUES (1, 0)";
    let token = fleet.n(7).write_with("strict=true&timeout=90", insert).token();
    let warns = |node: &Http, words| node.status()["warnings"].to_string().contains(words);
    eventually("status gives the command", || warns(&node, "--disk-lost"));
    eventually("their side is told too", || warns(&fleet.n(7), "the fleet may retire it"));
    assert_eq!(names_where(&node, |it| it["suspended"] == true), ["n5", "n6", "n7"]);
    fleet.heal().unwrap();
    assert_eq!(node.rows_after(&token, "SELECT id FROM items"), json!([[1]]));
    eventually("all are back", || names_where(&node, |it| it["suspended"] == true).is_empty());
    fleet.n(7).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (2, 0)").ok();

    fleet.kill("n7").unwrap();
    await_pruning(&node);
    assert_eq!(names(&node), ["n0", "n1", "n2", "n3", "n4", "n5", "n6"]);
}

#[test]
fn with_leave_on_stop_a_node_that_keeps_stranded_writes_stays_a_member() {
    let fleet = TestFleet::up_with(3, 1, &["--leave-on-stop"]);
    await_voters(&fleet, 3);
    let (node, keeper) = (fleet.n(0), fleet.n(2));
    fleet.partition("n2").unwrap();
    keeper.write("INSERT INTO items VALUES (1, 'stranded')").ok();
    node.post("/v1/members/n2/retire?force=true", "").ok();
    await_pruning(&node);
    fleet.heal().unwrap();
    eventually("its write is stranded", || keeper.status()["stranded"] == 1);
    keeper.await_health();
    let member = keeper.status()["member"].clone();
    assert_eq!(fleet.stop("n2").unwrap().clean_stops, 0);
    fleet.start("n2").unwrap();
    keeper.await_health();
    assert_eq!(keeper.status()["member"], member);
}

#[test]
fn a_node_answers_no_read_while_the_fleet_may_take_it_for_gone() {
    // Between regions, there is time to cut it off before it hears of the decree.
    let fleet = TestFleet::up(5, 5);
    await_voters(&fleet, 5);
    let (node, leaver) = (fleet.n(0), fleet.n(4));
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    fleet.converge();
    std::thread::scope(|scope| {
        scope.spawn(|| leaver.post("/v1/leave", ""));
        eventually("it has given notice", || {
            names_where(&node, |it| it["leaving"] != true).len() == 4
        });
        fleet.partition("n4").unwrap();
        eventually("it has left", || names(&node).len() == 4);
        node.write("DELETE FROM items").ok();
        leaver.query("", "SELECT * FROM items").refused(503, "not_ready", "its fleet");
        leaver.get("/v1/backup").refused(503, "not_ready", "its fleet");
        let file = rusqlite::Connection::open(fleet.node("n4").unwrap().dir.join("data.db"));
        assert!(file.unwrap().execute_batch("SELECT 1 FROM items LIMIT 0").is_err());
        fleet.heal().unwrap();
    });
}

#[test]
fn a_node_goes_on_answering_if_a_voter_that_its_leave_needs_has_just_hung() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fleet.converge();
    let leaver = fleet.n(2);
    fleet.pause("n1").unwrap();
    // By the end of a decree, the last frames of n1 have arrived.
    leaver.migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    std::thread::scope(|scope| {
        let leave = scope.spawn(|| leaver.post("/v1/leave", ""));
        eventually("the leave is refused", || {
            assert_eq!(leaver.count(), 0);
            leave.is_finished()
        });
        assert_ne!(leave.join().unwrap().status, 200);
    });
}
