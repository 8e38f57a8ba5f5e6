//! Shutting a machine out, and joining afterwards.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use meshrow_fleet::Verb;
use rustix::process::{Signal, kill_process};

use crate::harness::{BINARY, Http, StopOnDrop, TestFleet, converges, eventually};
use crate::process::Process;

fn member(node: &Http, args: &[&str]) -> String {
    let output = Command::new(BINARY).arg("member").args(args).args(["--url", &node.url]).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// A node with the fleet's secret, in the directory of this name.
fn outsider(fleet: &TestFleet, name: &str, more: &[&str]) -> Process {
    outsider_in(fleet, name, name, more)
}

pub fn outsider_in(fleet: &TestFleet, dir: &str, name: &str, more: &[&str]) -> Process {
    let seeds = Vec::from_iter(fleet.nodes().unwrap().iter().map(|it| it.peer.to_string()));
    let secret = format!("--secret-file={}", fleet.dir().join("secret").display());
    let flags = ["--name", name, "--seed", &seeds.join(","), &secret];
    Process::start(&fleet.dir().join(dir), &[&flags, more].concat())
}

#[track_caller]
fn await_refusal(node: &Http, words: &str) {
    eventually(words, || {
        let health = node.get("/v1/health");
        health.status == 503 && health.body.contains(words)
    });
    assert_eq!(node.write("INSERT INTO items VALUES (-1, 0)").status, 503);
}

fn has_text(fleet: &TestFleet, name: &str, text: &str) -> bool {
    let search = Command::new("grep").args(["-rqaF", text]).arg(fleet.dir().join(name)).status();
    search.unwrap().success()
}

#[test]
fn an_evicted_directory_its_copy_and_an_empty_one_are_shut_out_under_load() {
    let fleet = TestFleet::up(4, 2);
    let (first, evicted) = (fleet.n(0), fleet.n(1));
    first.post("/v1/tickets", "").refused(409, "conflict", "evicted nobody");
    first.post("/v1/members/n0/evict", "").refused(409, "conflict", "itself");
    fleet.stop("n1").unwrap();
    let copying = Command::new("cp").current_dir(fleet.dir()).args(["-a", "n1", "copy"]).status();
    assert!(copying.unwrap().success());
    fleet.start("n1").unwrap();

    let (stop, written) = (AtomicBool::new(false), AtomicU64::new(0));
    let others = [0, 2, 3].map(|index| fleet.n(index));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for node in &others {
            scope.spawn(|| {
                while !stop.load(Relaxed) {
                    node.write_with(
                        "strict=true&timeout=30",
                        "INSERT INTO items VALUES (random(), 0)",
                    )
                    .ok();
                    written.fetch_add(1, Relaxed);
                }
            });
        }
        first.write("INSERT INTO items VALUES (1, 'the earlier key')").ok();
        eventually("it gets writes", || {
            evicted.count() > 20 && has_text(&fleet, "n1", "the earlier key")
        });
        let reply: serde_json::Value = member(&first, &["evict", "n1", "--json"]).parse().unwrap();
        assert_eq!(reply["need_tickets"], serde_json::json!([]));
        others
            .iter()
            .for_each(|it| _ = it.rows_after(reply["token"].as_str().unwrap(), "SELECT 1"));
        first.write("INSERT INTO items VALUES (2, 'the later key')").ok();

        await_refusal(&evicted, "this node has been evicted");
        for name in ["copy", "empty"] {
            await_refusal(&outsider(&fleet, name, &[]).http, "no valid ticket");
        }
    });
    fleet.converge();
    assert_eq!((first.count(), first.members().len()), (written.into_inner() + 2, 3));
    assert!(["n1", "copy", "empty"].iter().all(|name| !has_text(&fleet, name, "the later key")));

    fleet.kill("n0,n2,n3").and_then(|_| fleet.start("n0,n2,n3")).unwrap();
    first.migrate("CREATE INDEX by_value ON items (value)").ok();
    await_refusal(&outsider(&fleet, "empty", &[]).http, "no valid ticket");
    assert!(!has_text(&fleet, "n1", "the later key"));
}

#[test]
fn an_evicted_node_that_has_been_told_answers_nothing_after_a_restart_with_no_peer_in_reach() {
    let fleet = TestFleet::up(3, 1);
    fleet.partition("n2").unwrap();
    member(&fleet.n(0), &["evict", "n2"]);
    fleet.heal().unwrap();
    await_refusal(&fleet.n(2), "evicted");
    fleet.kill("n0,n1,n2").unwrap();
    fleet.run(Verb::Start { names: "n2".into(), wait: Duration::ZERO }).unwrap();
    await_refusal(&fleet.n(2), "evicted");
}

#[test]
fn a_ticket_admits_nodes_until_the_next_eviction_and_no_member_keeps_it() {
    let fleet = TestFleet::up(4, 1);
    let first = fleet.n(0);
    first.write("INSERT INTO items VALUES (1, 0)").ok();
    member(&first, &["evict", "n3"]);
    let (ticket, path) = (member(&first, &["ticket"]), fleet.dir().join("ticket"));

    let flag = format!("--ticket-file={}", path.display());
    let mut newcomer = outsider(&fleet, "new", &[&flag]);
    await_refusal(&newcomer.http, "no valid ticket");
    fs::write(&path, &ticket).unwrap();
    kill_process(newcomer.pid(), Signal::HUP).unwrap();
    newcomer.http.await_health();
    assert_eq!(newcomer.http.count(), 1);

    fs::remove_file(&path).unwrap();
    assert!(newcomer.terminate().success());
    assert!(!has_text(&fleet, "", ticket.trim().rsplit('-').next().unwrap()));
    let newcomer = outsider(&fleet, "new", &[&flag]);
    newcomer.http.await_health();
    first.rows_after(&newcomer.http.write("DELETE FROM items").token(), "SELECT 1");

    member(&first, &["evict", "new"]);
    await_refusal(&newcomer.http, "this node has been evicted");
    await_refusal(&outsider(&fleet, "again", &["--ticket", &ticket]).http, "no valid ticket");
    outsider(&fleet, "again", &["--ticket", &member(&first, &["ticket"])]).http.await_health();
}

#[test]
fn a_node_that_an_old_fleets_ticket_keeps_out_of_the_restored_fleet_says_to_remove_it() {
    let fleet = TestFleet::up(3, 1);
    member(&fleet.n(0), &["evict", "n2"]);
    let (ticket, backup) = (member(&fleet.n(0), &["ticket"]), fleet.dir().join("monday.db"));
    let run = |args: &[&str]| {
        assert!(Command::new(BINARY).args(args).arg(&backup).status().unwrap().success());
    };
    run(&["backup", "--url", &fleet.n(0).url]);
    fleet.kill("n0,n1,n2").unwrap();
    let dir = fleet.node("n0").unwrap().dir;
    fs::remove_dir_all(&dir).unwrap();
    let secret = format!("--secret-file={}", fleet.dir().join("secret").display());
    run(&["restore", "--new-fleet", "--name=n0", "--dir", dir.to_str().unwrap(), &secret]);
    fleet.start("n0").unwrap();

    await_refusal(&outsider(&fleet, "new", &["--ticket", &ticket]).http, "remove it if");
    fleet.n(0).post("/v1/tickets", "").refused(409, "conflict", "evicted nobody");
    outsider(&fleet, "new", &[]).http.await_health();
}

#[test]
fn a_node_that_was_cut_off_with_the_evicted_one_drops_it_once_it_learns() {
    let fleet = TestFleet::up(6, 1);
    let is_voter = |it: &serde_json::Value| it["voter"] == true;
    eventually("five vote", || fleet.n(0).members().iter().filter(|it| is_voter(it)).count() >= 5);
    let (first, bystander, evicted) = (fleet.n(0), fleet.n(4), fleet.n(5));
    for node in [&bystander, &evicted] {
        first.rows_after(&node.write("REPLACE INTO items VALUES (0, 0)").token(), "SELECT 1");
    }
    fleet.partition("n4,n5").unwrap();
    member(&first, &["evict", "n5"]);
    let token = bystander.write("INSERT INTO items VALUES (1, 0)").token();
    evicted.rows_after(&token, "SELECT 1");

    fleet.heal().unwrap();
    converges("it learns", || bystander.members().len() == 5);
    bystander.write("INSERT INTO items VALUES (2, 'the later key')").ok();
    await_refusal(&evicted, "this node has been evicted");
    fleet.converge();
    assert!(first.count() == 3 && !has_text(&fleet, "n5", "the later key"));
}

#[test]
fn a_retired_machine_is_evicted_by_its_name_or_id_and_does_not_join_again() {
    let fleet = TestFleet::up(5, 1);
    let first = fleet.n(0);
    let id = fleet.n(4).status()["member"].as_str().unwrap().to_owned();
    for name in ["n3", "n4"] {
        fleet.stop(name).unwrap();
        eventually("it is retired", || {
            first.post(&format!("/v1/members/{name}/retire"), "").status == 200
        });
    }
    // The seal that this needs also drops the retired members' records.
    first.write("INSERT INTO items VALUES (0, 0)").ok();
    first.write("DELETE FROM items").ok();
    eventually("the fleet has pruned", || first.status()["markers"] == 0);
    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    first.await_health();

    first.post("/v1/members/n5/evict", "").refused(404, "not_found", "no member");
    for who in ["n3", &id] {
        let reply = first.post(&format!("/v1/members/{who}/evict"), "");
        [1, 2].iter().for_each(|at| _ = fleet.n(*at).rows_after(&reply.token(), "SELECT 1"));
    }
    first.write("INSERT INTO items VALUES (2, 'the later key')").ok();
    fleet.run(Verb::Start { names: "n3,n4".into(), wait: Duration::ZERO }).unwrap();
    for at in [3, 4] {
        await_refusal(&fleet.n(at), "this node has been evicted");
        assert!(!has_text(&fleet, &format!("n{at}"), "the later key"));
    }
    assert_eq!(first.members().len(), 3);
}

#[test]
fn a_name_that_has_passed_from_a_retired_machine_to_its_replacement_evicts_neither() {
    let fleet = TestFleet::up(4, 1);
    let (first, member) =
        (fleet.n(0), || fleet.n(3).status()["member"].as_str().unwrap().to_owned());
    let stolen = member();
    fleet.stop("n3").unwrap();
    eventually("it is retired", || first.post("/v1/members/n3/retire", "").status == 200);
    std::fs::remove_dir_all(fleet.node("n3").unwrap().dir).unwrap();
    fleet.start("n3").unwrap();
    fleet.n(3).await_health();
    let replacement = member();
    eventually("it is known", || first.members().iter().any(|it| it["id"] == replacement));
    for id in [&stolen, &replacement] {
        first.post("/v1/members/n3/evict", "").refused(409, "conflict", id);
    }
    first.post(&format!("/v1/members/{stolen}/evict"), "").ok();
    assert_eq!(first.post("/v1/members/n3/evict", "").ok()["id"], replacement);
}

#[test]
fn an_eviction_takes_the_member_that_the_machine_became_unknown_to_the_asked_node() {
    let fleet = TestFleet::up(5, 1);
    let (first, asked) = (fleet.n(0), fleet.n(3));
    fleet.stop("n4").unwrap();
    eventually("n4 is retired", || first.post("/v1/members/n4/retire", "").status == 200);
    eventually("n3 knows of that", || asked.members().len() == 4);
    fleet.partition("n3").unwrap();
    fleet.start("n4").unwrap();
    eventually("n4 has joined again", || first.members().len() == 5);
    eventually("the fleet has a write of its new member", || {
        fleet.n(4).write("INSERT INTO items VALUES (random(), 0)");
        first.count() > 0
    });
    // The request is in the node's hands before any news can be.
    let mut socket = TcpStream::connect(asked.url.trim_start_matches("http://")).unwrap();
    let head = "Host: localhost\r\nConnection: close\r\nContent-Length: 0";
    write!(socket, "POST /v1/members/n4/evict HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    assert_eq!(asked.members().len(), 4);
    fleet.heal().unwrap();
    let reply = std::io::read_to_string(socket).unwrap();
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    assert_eq!(asked.members().len(), 4, "{reply}");
}
