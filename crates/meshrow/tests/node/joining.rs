//! Who may become a member, and what becomes of directories that are emptied, copied or cloned.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meshrow_fleet::Verb;
use serde_json::json;

use crate::harness::{Http, ITEMS, StopOnDrop, TestFleet, converges, eventually};
use crate::members::await_voters;
use crate::process::{Process, any_peer_port};

pub fn dir(fleet: &TestFleet, name: &str) -> PathBuf {
    fleet.node(name).unwrap().dir
}

pub fn launch(fleet: &TestFleet, names: &str) {
    fleet.run(Verb::Start { names: names.into(), wait: Duration::ZERO }).unwrap();
}

pub fn run(program: &str, flag: &str, from: &Path, to: &Path) {
    assert!(Command::new(program).arg(flag).args([from, to]).status().unwrap().success());
}

/// Copies a running node's directory as a block device's snapshot would. The link gives the copy's
/// identity file the inode number and birth time of the original's.
pub fn take_image(fleet: &TestFleet, name: &str, image: &Path) {
    fleet.pause(name).unwrap();
    std::thread::sleep(Duration::from_millis(100));
    run("cp", "-aT", &dir(fleet, name), image);
    run("ln", "-f", &dir(fleet, name).join("identity"), &image.join("identity"));
    fleet.resume(name).unwrap();
}

/// Removing this file has the effect of booting the node's machine.
pub fn mark_of(node: &Http) -> PathBuf {
    let (user, status) = (rustix::process::geteuid().as_raw(), node.status());
    format!("/dev/shm/meshrow-{user}-{}", status["member"].as_str().unwrap()).into()
}

pub fn secret(fleet: &TestFleet) -> String {
    format!("--secret-file={}", fleet.dir().join("secret").display())
}

pub fn await_reason(node: &Http, words: &str) {
    eventually(words, || node.get("/v1/health").body.contains(words));
    node.query("", "SELECT 1").refused(503, "not_ready", "");
}

pub fn await_warning(node: &Http, words: &str) {
    eventually(words, || node.status()["warnings"].to_string().contains(words));
}

#[test]
fn an_empty_or_older_directory_that_reaches_only_a_cut_off_peer_waits_and_says_why() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (node, home, copy) = (fleet.n(4), dir(&fleet, "n4"), fleet.dir().join("copy"));
    let token = node.write("INSERT INTO items VALUES (1, 'deleted')").token();
    fleet.n(3).rows_after(&token, "SELECT 1");
    fleet.pause("n4").unwrap();
    run("cp", "-aT", &home, &copy);
    fleet.resume("n4").and_then(|_| fleet.partition("n3")).unwrap();
    node.write_with("strict=true&timeout=90", "DELETE FROM items").ok();
    let older = fs::read(copy.join("identity")).unwrap();
    eventually("the copy is out of date", || fs::read(home.join("identity")).unwrap() != older);

    fleet.kill("n4").and_then(|_| fleet.pause("n0,n1,n2")).and_then(|_| fleet.heal()).unwrap();
    // Over the files that are there, so that they keep their inodes.
    run("cp", "-rT", &copy, &home);
    launch(&fleet, "n4");
    await_reason(&node, "majority of the voters");
    fleet.kill("n4").unwrap();
    fs::remove_dir_all(&home).unwrap();
    launch(&fleet, "n4");
    await_reason(&node, "majority of the voters");
    await_warning(&fleet.n(3), "no majority of the voters");

    fleet.resume("n0,n1,n2").unwrap();
    node.await_health();
    assert_eq!(node.count(), 0);
}

#[test]
fn a_start_on_an_empty_mount_point_strands_nothing() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (node, home, disk) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("unmounted"));
    let member = node.status()["member"].clone();
    fleet.partition("n2").unwrap();
    let unsent = node.write("INSERT INTO items VALUES (1, 'unsent')").token();
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    fs::rename(&home, &disk).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    await_warning(&fleet.n(0), member.as_str().unwrap());
    assert_eq!(fleet.n(0).members().len(), 3);

    fleet.kill("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&disk, &home)).unwrap();
    fleet.start("n2").unwrap();
    assert_eq!(fleet.n(0).rows_after(&unsent, "SELECT value FROM items"), json!([["unsent"]]));
    eventually("it has its seat again", || {
        fleet.n(0).members().iter().any(|it| it["id"] == member && it["voter"] == true)
    });
}

#[test]
fn a_clone_of_a_busy_member_joins_as_another_and_the_original_refuses_no_write() {
    let fleet = TestFleet::up(3, 1);
    let (original, image) = (fleet.n(2), fleet.dir().join("image"));
    let member = original.status()["member"].clone();
    let stop = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let writer = scope.spawn(|| {
            let ids = (0..).take_while(|_| !stop.load(Relaxed));
            ids.map(|id| original.write(&format!("INSERT INTO items VALUES ({id}, 0)")).ok())
                .count()
        });
        eventually("it is busy", || original.count() > 10);
        take_image(&fleet, "n2", &image);
        let seed = format!("--seed={}", fleet.node("n0").unwrap().peer);
        let clone = Process::start(&image, &["--name=n2", &seed, &secret(&fleet)]);
        clone.http.await_health();
        assert_ne!(clone.http.status()["member"], member);
        drop(stopper);
        let written = writer.join().unwrap() as u64;
        converges("the clone has every write", || clone.http.count() == written);
    });
    assert_eq!((&original.status()["member"], fleet.n(0).members().len()), (&member, 4));
}

#[test]
fn a_disk_that_is_rolled_back_unseen_and_boots_cut_off_waits_or_if_trusted_lists_its_writes() {
    for (is_booted, waits) in [(false, true), (true, true), (true, false)] {
        let fleet = TestFleet::up_with(3, 1, &[&format!("--trust-disk={}", !waits)]);
        await_voters(&fleet, 3);
        let (node, home, image) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("image"));
        take_image(&fleet, "n2", &image);
        node.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 'kept')").ok();
        // Until it has pruned past the image, the fleet would take the image's writes.
        node.write("INSERT INTO items VALUES (3, 'pruned')").ok();
        node.write("DELETE FROM items WHERE id = 3").ok();
        eventually("the marker goes", || node.status()["markers"] == 0);
        let mark = mark_of(&node);
        fleet.kill("n2").and_then(|_| fleet.partition("n2")).unwrap();
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
        if is_booted {
            fs::remove_file(mark).unwrap();
        }
        fleet.skew("n2", -7_200_000).unwrap();
        launch(&fleet, "n2");
        let read_file = || {
            let file = rusqlite::Connection::open(home.join("data.db"))?;
            file.query_row("SELECT count(*) FROM items", [], |row| row.get::<_, i64>(0))
        };
        if waits {
            await_reason(&node, if is_booted { "an old image" } else { "rolled back" });
            std::thread::sleep(Duration::from_secs(5));
            node.query("", "SELECT 1").refused(503, "not_ready", "");
            assert!(read_file().is_err());
        } else {
            node.await_health();
            node.write("INSERT INTO items VALUES (2, 'apart')").ok();
        }
        fleet.heal().unwrap();
        converges("it is level with its peers", || {
            node.get("/v1/health").status == 200 && node.status()["stranded"] == u64::from(!waits)
        });
        assert_eq!(node.rows("SELECT value FROM items"), json!([["kept"]]));
        converges("its file can be read", || read_file() == Ok(1));
    }
}

#[test]
fn all_voters_stay_members_through_a_kill_and_changes_of_mode_and_owner() {
    let fleet = TestFleet::up_with(3, 1, &["--wait-for-voters"]);
    await_voters(&fleet, 3);
    let members =
        || fleet.all().iter().map(|node| node.status()["member"].clone()).collect::<Vec<_>>();
    let before = members();
    fleet.n(0).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    fleet.kill("n0,n1,n2").unwrap();
    for name in ["n0", "n1", "n2"] {
        let home = dir(&fleet, name);
        run("chmod", "-R", Path::new("go-rwx"), &home);
        run("chown", "-R", Path::new(&rustix::process::getuid().as_raw().to_string()), &home);
    }
    fleet.start("n0,n1,n2").unwrap();
    fleet.all().iter().for_each(Http::await_health);
    fleet.n(1).migrate("ALTER TABLE items ADD COLUMN note").ok();
    assert_eq!((members(), fleet.n(2).count()), (before, 1));
}

#[test]
fn decrees_and_pruning_resume_after_a_disk_is_wiped_while_another_voter_reboots() {
    let fleet = TestFleet::up_with(3, 1, &["--replaced-grace-seconds=1"]);
    await_voters(&fleet, 3);
    fleet.kill("n1,n2").unwrap();
    for _ in 0..4 {
        fleet.run(Verb::Wipe { names: "n2".into(), wait: Some(Duration::ZERO) }).unwrap();
        launch(&fleet, "n1");
        std::thread::sleep(Duration::from_millis(150));
    }
    let node = fleet.n(2);
    node.await_health();
    node.migrate("ALTER TABLE items ADD COLUMN note").ok();
    let voters = node.members().into_iter().filter(|member| member["voter"] == true);
    assert_eq!(
        json!(voters.map(|it| it["name"].clone()).collect::<Vec<_>>()),
        json!(["n0", "n1", "n2"])
    );
    node.write("INSERT INTO items (id) VALUES (1)").ok();
    node.write("DELETE FROM items").ok();
    eventually("the marker goes", || node.status()["markers"] == 0);
}

#[test]
fn a_fleet_of_two_whose_voter_is_wiped_says_that_it_needs_force() {
    let fleet = TestFleet::up(2, 1);
    fleet.run(Verb::Wipe { names: "n0".into(), wait: Some(Duration::ZERO) }).unwrap();
    await_reason(&fleet.n(0), "admit");
    await_warning(&fleet.n(1), "meshrow member retire n0 --force");
    fleet.n(1).post("/v1/members/n0/retire?force=true", "").ok();
    fleet.n(0).await_health();
    fleet.n(0).migrate("DROP TABLE items").ok();
}

#[test]
fn half_of_the_voters_wiped_at_once_wait_for_force_and_then_all_come_back() {
    let fleet = TestFleet::up(6, 3);
    await_voters(&fleet, 6);
    fleet.n(0).write("INSERT INTO items (id) VALUES (1)").ok();
    fleet.converge();
    fleet.run(Verb::Wipe { names: "n3,n4,n5".into(), wait: Some(Duration::ZERO) }).unwrap();
    (3..6).for_each(|node| await_reason(&fleet.n(node), "admit"));
    await_warning(&fleet.n(0), "--force");
    fleet.n(1).write("INSERT INTO items (id) VALUES (2)").ok();
    fleet.n(0).post("/v1/members/n3/retire?force=true&gone=n4,n5", "").ok();
    (3..6).for_each(|node| fleet.n(node).await_health());
    fleet.converge();
    assert_eq!(fleet.n(5).count(), 2);
}

#[test]
fn an_empty_node_at_a_dead_members_address_joins_only_the_fleet_of_its_seeds() {
    let (fleet, scratch) = (TestFleet::up(3, 1), tempfile::tempdir().unwrap());
    await_voters(&fleet, 3);
    let (dead, production) = (fleet.node("n2").unwrap().peer, fleet.node("n0").unwrap().peer);
    fleet.kill("n2").unwrap();
    assert!(
        crate::process::meshrow("init", &scratch.path().join("seed"), &[&secret(&fleet)])
            .status()
            .unwrap()
            .success()
    );
    let mut staging = Process::start(&scratch.path().join("seed"), &[&secret(&fleet)]);
    staging.http.await_health();
    staging.http.migrate(ITEMS).ok();
    let start = |seeds: String| {
        let mut command = Command::new(crate::harness::BINARY);
        command.args(["node", "--name=n2", "--http=127.0.0.1:0", &secret(&fleet), "--dir"]);
        command
            .arg(scratch.path().join("new"))
            .args([format!("--peer={dead}"), format!("--seed={seeds}")]);
        Process::of(command)
    };

    let node = start(format!("{production},{}", staging.peer));
    await_reason(&node.http, "belong to different fleets");
    drop(node);
    staging.terminate();
    let node = start(staging.peer.clone());
    // Production goes on calling at that address.
    std::thread::sleep(Duration::from_secs(4));
    await_reason(&node.http, "from its seeds");
    assert_eq!(node.http.status()["fleet"], "0000000000000000");
}

#[test]
fn a_newcomer_that_moves_before_its_first_start_leaves_no_dead_member() {
    let flags = ["--snapshot-mbit", "40", "--replaced-grace-seconds", "2"];
    let fleet = TestFleet::up_with(3, 1, &flags);
    crate::catch_up::write_much(&fleet.n(0), 0, 10);
    fleet.converge();
    // Only a snapshot keeps to that rate. By pulls the newcomer could start before it is killed.
    fleet.all().iter().for_each(crate::catch_up::await_seal);
    let (secret, home) = (secret(&fleet), fleet.dir().join("mover"));
    let seed = format!("--seed={}", fleet.node("n0").unwrap().peer);
    // The voter with the lowest id retires replaced members by its own grace, and may be this one.
    let grace = "--replaced-grace-seconds=2";
    let start = || Process::start(&home, &["--name=mover", &secret, &seed, grace]);
    let first = start();
    eventually("it is admitted", || fleet.n(0).members().len() == 4);
    assert_ne!(first.http.get("/v1/health").status, 200);
    drop(first);

    let moved = start();
    moved.http.await_health();
    fleet.n(0).write("DELETE FROM items WHERE id = 1").ok();
    eventually("pruning waits for nobody", || fleet.n(0).status()["markers"] == 0);
    assert_eq!((fleet.n(0).members().len(), moved.http.count()), (4, 999));
}

#[test]
fn nodes_that_join_through_a_cut_off_member_confirm_none_of_its_strict_writes() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    fleet.pause("n1,n2,n3,n4").unwrap();
    fleet.run(Verb::Add { count: 2, region: None, wait: Duration::ZERO }).unwrap();
    for newcomer in [fleet.n(5), fleet.n(6)] {
        await_reason(&newcomer, "majority of the voters");
    }
    let insert = |id: u8, timeout: u8| {
        let options = format!("strict=true&timeout={timeout}");
        fleet.n(0).write_with(&options, &format!("INSERT INTO items VALUES ({id}, 0)"))
    };
    assert_ne!(insert(1, 2).status, 200);
    fleet.resume("n1,n2,n3,n4").unwrap();
    fleet.all().iter().for_each(Http::await_health);
    insert(2, 90).ok();
}

#[test]
fn a_new_fleet_has_seated_its_voters_once_every_node_is_healthy() {
    for nodes in [3, 7] {
        let dir = tempfile::tempdir().unwrap();
        let options = meshrow_fleet::Options::new(crate::harness::BINARY, dir.path());
        let fleet = meshrow_fleet::Fleet::up(options.size(nodes, 3)).unwrap();
        let voters = |node: &meshrow_fleet::Node| {
            Http::new(&node.http).members().iter().filter(|it| it["voter"] == true).count()
        };
        assert_eq!(fleet.nodes().unwrap().iter().map(voters).max(), Some(nodes));
    }
}

#[test]
fn a_retired_node_joins_again_though_its_seed_has_gone() {
    let fleet = TestFleet::up(3, 1);
    let (dir, peer) = (fleet.dir().join("late"), fleet.n(1));
    let seed = format!("--seed={}", fleet.node("n0").unwrap().peer);
    let start =
        |at: &str| Process::start(&dir, &["--name=late", &seed, &secret(&fleet), "--peer", at]);
    let mut node = start(&any_peer_port());
    node.http.await_health();
    let old = node.http.status()["member"].clone();
    node.terminate();
    eventually("it is retired", || peer.post("/v1/members/late/retire", "").status == 200);
    eventually("the seed has left", || fleet.n(0).post("/v1/leave", "").status == 200);
    fleet.kill("n0").unwrap();
    let node = start(&node.peer);
    eventually("it is a new member", || node.http.status()["member"] != old);
    node.http.await_health();
    assert!(!dir.join("rejoining").exists());
}
