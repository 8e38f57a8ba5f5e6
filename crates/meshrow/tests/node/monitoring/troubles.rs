//! The page, `meshrow status` and the metrics name the nodes that are in trouble, and say why.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use meshrow_fleet::{LinkSettings, Verb};
use rustix::process::{Pid, Resource, Rlimit, prlimit, setpriority_process};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use serde_json::{Value, json};

use super::metric;
use super::page::Browser;
use crate::harness::{BINARY, Http, TestFleet, eventually, numbers};
use crate::verdict::{Hung, writer_of};

/// The rows of [`write_much`] take five minutes to cross such a link. On a much thinner one, peers take
/// each other for down.
pub const THIN_MBIT: f64 = 1.;

const MUCH: u64 = 40_000;

pub fn write_much(node: &Http) {
    let insert = "INSERT INTO items SELECT i, randomblob(1000) FROM n";
    node.write(&format!("{} {insert}", numbers(MUCH))).ok();
}

fn await_much(node: &Http) {
    eventually("it has the large write", || node.count() == MUCH);
}

fn fleet_of_format_6(nodes: usize, regions: usize) -> TestFleet {
    let fleet = TestFleet::up(nodes, regions);
    for node in fleet.all() {
        eventually("the fleet has format 6", || node.status()["format"].as_u64() >= Some(6));
    }
    fleet
}

pub fn set_wan(fleet: &TestFleet, mbit: f64) {
    fleet.set_links(LinkSettings { wan_mbit: Some(mbit), ..Default::default() }).unwrap();
}

/// What a command that succeeds prints, on both streams.
fn run(node: &Http, args: &[&str]) -> String {
    let output = Command::new(BINARY).args(args).args(["--url", &node.url]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    text
}

/// Zero if it is not there.
fn gauge(node: &Http, name: &str) -> f64 {
    let text = node.get("/metrics").body;
    text.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.)
}

#[track_caller]
fn await_cause(watcher: &Http, name: &str, cause: &str) {
    eventually(cause, || peer(watcher, name)["trouble"]["behind"]["cause"] == cause);
}

fn peer(node: &Http, name: &str) -> Value {
    let status = node.status();
    let peer = status["peers"].as_array().unwrap().iter().find(|it| it["name"] == name);
    peer.cloned().unwrap_or_default()
}

/// The names of the peers of which the page says that they are behind.
const NAMED_BEHIND: &str = "[...document.querySelectorAll('#verdicts > p')]
    .filter(it => / behind.*, since/.test(it.textContent)).map(it => it.firstChild.textContent).sort()";

#[test]
#[ignore = "needs chromium on PATH"]
fn a_node_that_lacks_one_large_write_is_named_with_its_time_and_cause() {
    let fleet = fleet_of_format_6(3, 3);
    let node = fleet.n(0);
    let mut browser = Browser::open(&node.url);
    fleet.partition("n2").unwrap();
    write_much(&node);
    await_much(&fleet.n(1));
    set_wan(&fleet, THIN_MBIT);
    fleet.heal().unwrap();
    let cause = ", since a large transaction is still arriving";
    browser.shows("behind", &["1 of 3 behind", cause]);
    eventually("the page names it alone", || browser.run(NAMED_BEHIND) == json!(["n2"]));
    eventually("the command does", || {
        run(&node, &["status"]).lines().any(|it| it.contains("n2: ") && it.ends_with(cause))
    });
    let labels = r#"{cause="large_transaction",peer="n2"}"#;
    eventually("the time grows", || {
        gauge(&node, &format!("meshrow_peer_behind_seconds{labels}")) > 6.
    });
    let own = r#"meshrow_behind_seconds{cause="large_transaction"}"#;
    eventually("it says so itself", || gauge(&fleet.n(2), own) > 6.);
    assert_eq!(fleet.n(2).count(), 0);

    set_wan(&fleet, 300.);
    browser.shows("caught-up", &["All 3 nodes answer their peers"]);
    eventually("nobody is named", || browser.run(NAMED_BEHIND) == json!([]));
}

#[test]
#[ignore = "needs chromium on PATH"]
fn a_node_that_lags_with_most_voters_says_so_and_does_not_blame_those_ahead() {
    let fleet = fleet_of_format_6(6, 3);
    set_wan(&fleet, THIN_MBIT);
    write_much(&fleet.n(0));
    await_much(&fleet.n(3));
    let mut browser = Browser::open(&fleet.n(2).url);
    let text = browser.shows("lagging", &["4 of 6 behind", "Answers clients, but is "]);
    assert!(!text.contains("up to date"), "{text}");
    eventually("it names the others", || browser.run(NAMED_BEHIND) == json!(["n1", "n4", "n5"]));
    browser.visit(&fleet.n(0).url);
    eventually("the writer's page names the far regions", || {
        browser.run(NAMED_BEHIND) == json!(["n1", "n2", "n4", "n5"])
    });
    assert_eq!(fleet.n(2).count(), 0);
}

#[test]
#[ignore = "needs chromium on PATH"]
fn the_page_tells_a_hung_writer_from_an_outage_and_says_how_long_each_has_lasted() {
    let fleet = fleet_of_format_6(3, 1);
    let node = fleet.n(0);
    let mut browser = Browser::open(&node.url);
    browser.shows("healthy", &["All 3 nodes answer", "1 in all"]);
    browser.run("getSelection().selectAllChildren(figures)");
    let write = || drop(node.write("REPLACE INTO items VALUES (1, random())").ok());
    let _hung = Hung::writer(&fleet.n(2), write);
    write();
    fleet.kill("n1").unwrap();
    let hung = " s behind, since its writer waits for the disk to save";
    browser.shows("outage", &["Down or cut offn1 (out of reach for ", hung]);
    eventually("it lasts", || peer(&node, "n1")["down_seconds"].as_u64() > Some(3));
    let notice = "getComputedStyle(figures, '::after').content";
    assert!(browser.run(notice).to_string().contains("Out of date"));
}

#[test]
#[ignore = "needs chromium on PATH"]
fn every_page_shows_a_joiner_for_as_long_as_it_refuses_clients() {
    let fleet = fleet_of_format_6(3, 1);
    write_much(&fleet.n(0));
    fleet.all().iter().for_each(await_much);
    set_wan(&fleet, THIN_MBIT);
    fleet.run(Verb::Add { count: 1, region: Some("fra".into()), wait: Duration::ZERO }).unwrap();
    let mut browser = Browser::open(&fleet.n(0).url);
    for node in &fleet.all()[..3] {
        eventually("it has been admitted", || node.members().len() == 4);
        browser.visit(&node.url);
        browser.shows("joiner", &["1 of 4 nodes not ready", "n3starting: it is joining"]);
    }
    assert_eq!(fleet.n(3).get("/v1/health").status, 503);
    eventually("it is counted", || metric(&fleet.n(0), "meshrow_peers_unready") == 1.);
    set_wan(&fleet, 300.);
    browser.shows("joined", &["All 4 nodes answer their peers"]);
}

#[test]
fn a_node_that_is_no_voter_learns_from_the_voters_who_is_behind() {
    let fleet = fleet_of_format_6(9, 1);
    let members = fleet.n(0).members();
    let others = Vec::from_iter((0..9).filter(|at| members[*at]["voter"] == false));
    let (watcher, name) = (fleet.n(others[0]), format!("n{}", others[1]));
    let write = || drop(watcher.write("REPLACE INTO items VALUES (1, random())").ok());
    let hung = Hung::writer(&fleet.n(others[1]), write);
    write();
    await_cause(&watcher, &name, "sync");
    drop(hung);
    eventually("it is well", || {
        watcher.status()["knows_troubles"] == true && peer(&watcher, &name)["trouble"].is_null()
    });
}

#[test]
fn a_cut_off_minority_is_not_told_to_use_force_and_its_backup_gives_its_age() {
    let (fleet, dir) = (TestFleet::up(3, 3), tempfile::tempdir().unwrap());
    let (node, file) = (fleet.n(2), dir.path().join("copy.db"));
    let back_up = || run(&node, &["backup", "--overwrite", file.to_str().unwrap()]);
    eventually("a sound node's backup has no warning", || !back_up().contains("warning"));
    fleet.partition("n2").unwrap();
    eventually("it warns", || node.status()["warnings"].to_string().contains("no majority"));
    let status = run(&node, &["status"]);
    assert!(status.contains("the one that is cut off") && !status.contains("--force"), "{status}");
    eventually("it is stale", || node.status()["stale_seconds"].as_f64() > Some(6.));
    let said = back_up();
    assert!(said.contains("may lack") && said.contains("writes of the last "), "{said}");
}

#[test]
fn a_link_that_cannot_carry_many_small_writes_is_named_as_the_cause() {
    let fleet = fleet_of_format_6(2, 2);
    set_wan(&fleet, THIN_MBIT);
    eventually("the link is blamed", || {
        fleet.n(0).write("INSERT INTO items VALUES (random(), randomblob(15000))").ok();
        peer(&fleet.n(0), "n1")["trouble"]["behind"]["cause"] == "link"
    });
}

#[test]
fn a_writer_that_other_programs_keep_from_its_core_is_named_with_that_cause() {
    let fleet = fleet_of_format_6(3, 1);
    let (writer, mut core) = (Pid::from_raw(writer_of(&fleet.n(2))), CpuSet::new());
    core.set(sched_getcpu());
    sched_setaffinity(writer, &core).unwrap();
    setpriority_process(writer, 19).unwrap();
    let crowd = Arc::new(());
    for crowd in [Arc::downgrade(&crowd), Arc::downgrade(&crowd)] {
        std::thread::spawn(move || {
            sched_setaffinity(None, &core).unwrap();
            while crowd.strong_count() > 0 {}
        });
    }
    let insert = format!("{} INSERT INTO items SELECT random(), i FROM n", numbers(2000));
    eventually("the core is blamed", || {
        // With much more to apply, it would turn to a snapshot.
        if fleet.n(2).status()["backlog"].as_u64() < Some(50) {
            fleet.n(0).write(&insert).ok();
        }
        peer(&fleet.n(0), "n2")["trouble"]["behind"]["cause"] == "core"
    });
}

#[test]
fn a_node_whose_disk_fails_says_so_to_its_peers_and_does_not_pass_for_up() {
    let fleet = fleet_of_format_6(3, 1);
    crate::members::await_voters(&fleet, 3);
    eventually("it knows the voters", || fleet.n(2).status()["knows_troubles"] == true);
    let pid = Pid::from_raw(fleet.node("n2").unwrap().pid.unwrap() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    eventually("its peer knows why it is down", || {
        fleet.n(0).write("REPLACE INTO items VALUES (1, random())").ok();
        let peer = peer(&fleet.n(0), "n2");
        peer["trouble"]["state"] == "read_only" && peer["alive"] == false
    });
}
