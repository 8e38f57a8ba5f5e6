//! Machines that boot, and so have lost their marks.

mod marks;

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use meshrow_fleet::Cut;

use crate::harness::{BINARY, Http, TestFleet, eventually};
use crate::joining::{await_reason, dir, launch, mark_of, secret, take_image};
use crate::members::await_voters;
use crate::process::Process;

fn names(nodes: impl IntoIterator<Item = usize>) -> String {
    nodes.into_iter().map(|index| format!("n{index}")).collect::<Vec<_>>().join(",")
}

fn cut_power(fleet: &TestFleet, nodes: impl IntoIterator<Item = usize> + Clone) {
    let marks: Vec<_> = nodes.clone().into_iter().map(|index| mark_of(&fleet.n(index))).collect();
    fleet.kill(&names(nodes)).unwrap();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
}

/// Those that do not return are voters, and empty nodes take their places.
fn serve_after_a_power_cut(size: usize, lost: usize) {
    let fleet = TestFleet::up(size, size / 3);
    await_voters(&fleet, size.min(7));
    fleet.n(0).write("INSERT INTO items VALUES (100, 'before')").ok();
    fleet.converge();
    let voters = fleet.n(0).members().into_iter().filter(|it| it["voter"] == true);
    let lost: Vec<_> = voters.take(lost).collect();
    let rest: Vec<_> =
        (0..size).filter(|index| lost.iter().all(|it| it["name"] != names([*index]))).collect();
    cut_power(&fleet, 0..size);
    launch(&fleet, &names(rest.clone()));
    let rest: Vec<_> = rest.into_iter().map(|index| fleet.n(index)).collect();
    rest.iter().for_each(|node| await_reason(node, "start an empty node"));
    for name in lost.iter().map(|it| it["name"].as_str().unwrap()) {
        fs::remove_dir_all(dir(&fleet, name)).unwrap();
        launch(&fleet, name);
    }
    for (id, node) in rest.iter().enumerate() {
        node.await_health();
        assert_eq!(node.rows("SELECT value FROM items WHERE id = 100")[0][0], "before");
        node.write(&format!("INSERT INTO items VALUES ({id}, 'after')")).ok();
    }
    eventually("all have every row", || {
        rest.iter().map(Http::count).all(|it| it == rest.len() as u64 + 1)
    });
}

#[test]
fn two_voters_of_three_wait_after_a_power_cut_and_say_what_lets_them_go_on() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'before')").ok();
    fleet.converge();
    cut_power(&fleet, 0..3);
    launch(&fleet, "n0,n1");
    let force = "meshrow member retire LOST_VOTER --force`. If they still run, force can fork";
    for advice in ["(silent: n2); first check the network", "--trust-disk", force] {
        (0..2).for_each(|index| await_reason(&fleet.n(index), advice));
    }
    fleet.kill("n0,n1").unwrap();
    let trusted = ["n0", "n1"].map(|name| {
        let address = fleet.node(name).unwrap().peer.to_string();
        let options = ["--name", name, "--trust-disk", "--peer", &address, &secret(&fleet)];
        Process::start(&dir(&fleet, name), &options)
    });
    trusted.iter().for_each(|it| it.http.await_health());
    let mut retire = Command::new(BINARY);
    retire.args(["member", "retire", "n2", "--force", "--url", &trusted[0].http.url]);
    assert!(retire.status().unwrap().success());
    assert_eq!(trusted[1].http.count(), 1);
    let ddl = "CREATE TABLE IF NOT EXISTS later (id INTEGER PRIMARY KEY)";
    eventually("the fleet decides", || trusted[1].http.migrate(ddl).status == 200);
}

#[test]
fn seven_nodes_serve_after_a_power_cut_once_a_lost_voter_is_replaced() {
    serve_after_a_power_cut(7, 1);
}

#[test]
fn twelve_nodes_serve_after_a_power_cut_once_a_lost_voter_is_replaced() {
    serve_after_a_power_cut(12, 1);
}

#[test]
fn a_fleet_serves_after_a_power_cut_once_two_lost_voters_of_seven_are_replaced() {
    serve_after_a_power_cut(7, 2);
    serve_after_a_power_cut(12, 2);
}

#[test]
fn an_image_that_passed_for_a_power_cut_says_so_once_it_knows_and_keeps_its_writes() {
    let fleet = TestFleet::up(4, 1);
    await_voters(&fleet, 4);
    let (node, home, image) = (fleet.n(3), dir(&fleet, "n3"), fleet.dir().join("image"));
    fleet.partition("n1,n2").unwrap();
    take_image(&fleet, "n3", &image);
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    eventually("one peer has it", || fleet.n(0).count() == 1);
    cut_power(&fleet, 1..4);
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    fleet.heal().and_then(|_| fleet.partition("n1,n2,n3")).unwrap();
    launch(&fleet, "n1,n2,n3");
    node.await_health();
    node.write("INSERT INTO items VALUES (2, 0)").ok();
    fleet.heal().unwrap();
    let says_so = |name| {
        let log = fs::read_to_string(fleet.node(name).unwrap().log).unwrap();
        log.lines().any(|line| line.contains("WARN") && line.contains("rolled back"))
    };
    eventually("it says so", || says_so("n3"));
    eventually("both writes are kept", || fleet.n(0).count() == 2);
    assert!(!says_so("n2") && !says_so("n0"));
}

#[test]
#[should_panic = "nothing says that its disk was old"]
fn known_issue_that_an_image_that_lost_only_the_writes_of_others_never_says_so() {
    // It must say so each time, and not only when it happened to seal before the power cut.
    (0..4).for_each(|_| boot_an_image_that_lacks_a_peers_write());
}

fn boot_an_image_that_lacks_a_peers_write() {
    let fleet = TestFleet::up(4, 1);
    await_voters(&fleet, 4);
    let (node, home, image) = (fleet.n(3), dir(&fleet, "n3"), fleet.dir().join("image"));
    // A transaction of its own after the image, even a seal, would give the image away.
    crate::catch_up::await_seal(&node);
    fleet.partition("n1,n2").unwrap();
    std::thread::sleep(Duration::from_secs(8));
    take_image(&fleet, "n3", &image);
    fleet.n(0).write("INSERT INTO items VALUES (1, 0)").ok();
    eventually("it shows the write", || node.count() == 1);
    cut_power(&fleet, [3, 2, 1]);
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    fleet.heal().and_then(|_| fleet.partition("n1,n2,n3")).unwrap();
    launch(&fleet, "n1,n2,n3");
    node.await_health();
    assert_eq!(node.count(), 0);
    fleet.heal().unwrap();
    eventually("it has the write again", || node.count() == 1);
    std::thread::sleep(Duration::from_secs(3));
    let log = fs::read_to_string(fleet.node("n3").unwrap().log).unwrap();
    assert!(log.contains("rolled back"), "nothing says that its disk was old");
}

#[test]
fn most_voters_that_answered_from_images_keep_their_seats_and_can_replay_their_writes() {
    let fleet = TestFleet::up(4, 1);
    await_voters(&fleet, 4);
    let (node, sound) = (fleet.n(0), fleet.n(3));
    let ids = || Vec::from_iter(fleet.all().iter().map(|it| it.status()["member"].clone()));
    let before = ids();
    node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
    fleet.converge();
    // The images are of one moment, so none shows that another is old.
    fleet.pause("n0,n1,n2").unwrap();
    let images = ["n0", "n1", "n2"].map(|name| {
        let image = fleet.dir().join(format!("image-{name}"));
        take_image(&fleet, name, &image);
        (image, dir(&fleet, name))
    });
    sound.write("DELETE FROM items").ok();
    crate::catch_up::await_seal(&sound);
    cut_power(&fleet, 0..4);
    for (image, home) in images {
        fs::remove_dir_all(&home).and_then(|()| fs::rename(image, &home)).unwrap();
    }
    launch(&fleet, "n0,n1,n2");
    node.await_health();
    let key = meshrow_client::new_key();
    let insert = || node.write_keyed(&key, "", "INSERT INTO items VALUES (2, 'stranded')");
    insert().ok();
    launch(&fleet, "n3");
    for node in fleet.all() {
        eventually("it has the sound voter's rows", || {
            let reply = node.query("", "SELECT id FROM items");
            reply.status == 200 && reply.rows() == serde_json::json!([])
        });
    }
    assert_eq!(ids(), before);
    insert().refused(409, "conflict", "stranded list");
    let ddl = "CREATE TABLE IF NOT EXISTS later (id INTEGER PRIMARY KEY)";
    eventually("the fleet decides", || sound.migrate(ddl).status == 200);
    eventually("it replays", || node.post("/v1/stranded/replay", "").status == 200);
    eventually("the write has spread", || sound.count() == 1);
    insert().ok();
    fleet.kill("n0").unwrap();
    launch(&fleet, "n0");
    node.await_health();
    assert_eq!((ids(), node.count()), (before, 1));
}

#[test]
fn an_image_that_boots_beside_peers_that_are_as_old_shows_no_deleted_row() {
    boot_an_image_with(&[]);
}

#[test]
fn an_image_that_boots_together_with_voters_that_are_as_old_shows_no_deleted_row() {
    boot_an_image_with(&[2, 3]);
}

fn boot_an_image_with(stale: &[usize]) {
    let booted = || stale.iter().copied().chain([4]);
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (node, home, image) = (fleet.n(4), dir(&fleet, "n4"), fleet.dir().join("image"));
    node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    take_image(&fleet, "n4", &image);
    node.write_with("strict=true&timeout=90", "DELETE FROM items").ok();
    cut_power(&fleet, booted());
    fleet.kill("n0,n1").and_then(|_| fleet.heal()).unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    launch(&fleet, &names(booted()));
    await_reason(&node, "(silent: n");
    // Longer than it would wait for slow peers.
    let until = Instant::now() + Duration::from_secs(8);
    eventually("it has had its time", || {
        assert_ne!(node.query("", "SELECT * FROM items").status, 200);
        Instant::now() > until
    });
    // Three that have booted could include two images.
    launch(&fleet, if stale.is_empty() { "n0" } else { "n0,n1" });
    node.await_health();
    assert_eq!(node.count(), 0);
}

#[test]
fn a_booted_node_serves_on_the_word_of_one_peer_that_is_in_touch_with_the_voters() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fleet.cut(Cut { from: vec!["n2".into()], to: vec!["n0".into()], ..Cut::default() }).unwrap();
    cut_power(&fleet, [2]);
    launch(&fleet, "n2");
    fleet.n(2).await_health();
}

#[test]
fn a_booted_node_waits_for_most_voters_and_then_restarts_without_any() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let node = fleet.n(4);
    fleet.partition("n4").unwrap();
    cut_power(&fleet, [0, 1, 2, 4]);
    launch(&fleet, "n4");
    await_reason(&node, "to vouch for it");
    node.query("", "SELECT 1").refused(503, "not_ready", "");
    fleet.heal().unwrap();
    eventually("it has heard the running member", || !node.get("/v1/health").body.contains("n3"));
    await_reason(&node, "to vouch for it");
    launch(&fleet, "n0,n1,n2");
    node.await_health();
    fleet.kill("n0,n1,n2,n3,n4").unwrap();
    launch(&fleet, "n4");
    node.await_health();
    node.write("INSERT INTO items VALUES (1, 'alone')").ok();
}

#[test]
fn a_node_that_waits_for_voters_answers_nothing_after_a_restart_until_it_reaches_them() {
    let fleet = TestFleet::up_with(3, 1, &["--wait-for-voters"]);
    await_voters(&fleet, 3);
    let node = fleet.n(2);
    node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).unwrap();
    fleet.n(0).write("DELETE FROM items").ok();
    launch(&fleet, "n2");
    await_reason(&node, "what a majority of the voters hold");
    node.query("", "SELECT * FROM items").refused(503, "not_ready", "");
    fleet.heal().unwrap();
    node.await_health();
    assert_eq!(node.count(), 0);
}

#[test]
fn with_trusted_disks_a_node_that_boots_cut_off_or_at_another_address_is_the_member() {
    let fleet = TestFleet::up_with(3, 1, &["--trust-disk"]);
    await_voters(&fleet, 3);
    let (node, member) = (fleet.n(2), fleet.n(2).status()["member"].clone());
    fleet.partition("n2").unwrap();
    cut_power(&fleet, [2]);
    launch(&fleet, "n2");
    node.await_health();
    let token = node.write("INSERT INTO items VALUES (1, 'unsent')").token();
    cut_power(&fleet, [2]);
    fleet.heal().unwrap();
    let moved = Process::start(&dir(&fleet, "n2"), &["--name=n2", "--trust-disk", &secret(&fleet)]);
    moved.http.await_health();
    assert_eq!(moved.http.status()["member"], member);
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT value FROM items")[0][0], "unsent");
    moved.http.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (2, 'moved')").ok();
    assert_eq!(fleet.n(0).members().len(), 3);
}
