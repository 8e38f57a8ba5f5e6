//! Machines that boot while a fleet of the fourth release is being upgraded.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use meshrow_fleet::{Fleet, Options, Verb};

use crate::harness::{BINARY, Http, ITEMS, eventually};
use crate::joining::{mark_of, run};
use crate::process::{Process, any_peer_port};

/// A fleet whose nodes may each start with either program.
struct Mixed {
    fleet: Fleet,
    nodes: Vec<Http>,
    voters: Vec<usize>,
    dir: tempfile::TempDir,
}

fn fourth() -> String {
    std::env::var("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set")
}

fn point(link: &Path, program: &str) {
    let _ = fs::remove_file(link);
    std::os::unix::fs::symlink(fs::canonicalize(program).unwrap(), link).unwrap();
}

impl Mixed {
    fn up(size: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("meshrow");
        point(&program, &fourth());
        let fleet =
            Fleet::up(Options::new(&program, dir.path().join("fleet")).size(size, 1)).unwrap();
        let nodes = Vec::from_iter(fleet.nodes().unwrap().iter().map(|it| Http::new(&it.http)));
        nodes[0].migrate(ITEMS).ok();
        let voters = |node: &Http| -> Vec<usize> {
            let voters = node.members().into_iter().filter(|it| it["voter"] == true);
            voters.map(|it| it["name"].as_str().unwrap()[1..].parse().unwrap()).collect()
        };
        eventually("all seats are taken", || {
            nodes.iter().all(|it| voters(it).len() == size.min(7))
        });
        let token = nodes[0].write("INSERT INTO items VALUES (0, 0)").token();
        nodes.iter().for_each(|it| _ = it.rows_after(&token, "SELECT 1"));
        Self { voters: voters(&nodes[0]), fleet, nodes, dir }
    }

    fn launch(&self, index: usize, program: &str) -> &Http {
        point(&self.dir.path().join("meshrow"), program);
        self.fleet.run(Verb::Start { names: format!("n{index}"), wait: Duration::ZERO }).unwrap();
        let node = &self.nodes[index];
        eventually("it has opened its directory", || {
            let reply = node.get("/v1/health");
            matches!(reply.status, 200 | 503) && !reply.body.contains("is opening")
        });
        node
    }

    fn cut_power(&self, indexes: &[usize]) {
        let marks = Vec::from_iter(indexes.iter().map(|it| mark_of(&self.nodes[*it])));
        self.fleet.kill(&super::names(indexes.iter().copied())).unwrap();
        marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    }

    /// `n2` runs `program` for the time of `lost`. Then it is off, with its disk as it was before.
    fn roll_back(&self, program: &str, lost: impl FnOnce(&Http)) {
        let (home, image) = (self.fleet.node("n2").unwrap().dir, self.dir.path().join("image"));
        self.fleet.stop("n2").unwrap();
        run("cp", "-aT", &home, &image);
        run("ln", "-f", &home.join("identity"), &image.join("identity"));
        self.launch(2, program).await_health();
        lost(&self.nodes[2]);
        self.cut_power(&[2]);
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    }
}

fn serves_within(node: &Http, seconds: u64) -> bool {
    let (until, mut serves) = (Instant::now() + Duration::from_secs(seconds), false);
    eventually("it has had its time", || {
        serves = node.query("", "SELECT 1").status == 200;
        serves || Instant::now() > until
    });
    serves
}

/// Seven voters lose power beside two other members. Three return with `program`.
fn return_three_voters(program: &str) -> Mixed {
    let mixed = Mixed::up(9);
    mixed.cut_power(&mixed.voters);
    mixed.voters[3..6].iter().for_each(|it| _ = mixed.launch(*it, program));
    serves_within(&mixed.nodes[mixed.voters[5]], 6);
    mixed
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_bare_majority_of_upgraded_voters_serves_after_a_power_cut() {
    let mixed = return_three_voters(BINARY);
    mixed.launch(mixed.voters[6], BINARY);
    mixed.voters[3..].iter().for_each(|it| mixed.nodes[*it].await_health());
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_booted_voter_serves_if_the_rest_of_a_bare_majority_is_proven_and_not_upgraded() {
    let mixed = return_three_voters(&fourth());
    mixed.voters[3..6].iter().for_each(|it| mixed.nodes[*it].await_health());
    assert!(serves_within(mixed.launch(mixed.voters[6], BINARY), 10), "it waits");
}

#[test]
#[ignore = "needs the fourth release's program"]
#[should_panic(expected = "it waits")]
fn known_issue_a_booted_voter_waits_beside_one_that_rebooted_cleanly_and_is_not_upgraded() {
    let mixed = Mixed::up(3);
    let marks = [1, 2].map(|it| mark_of(&mixed.nodes[it]));
    mixed.fleet.stop("n1,n2").and_then(|_| mixed.fleet.kill("n0")).unwrap();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    mixed.launch(1, &fourth());
    assert!(serves_within(mixed.launch(2, BINARY), 12), "it waits");
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_image_waits_beside_a_stale_upgraded_peer_that_restarts() {
    boot_an_image_beside(BINARY, 20);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_image_waits_beside_a_stale_peer_that_restarts_and_is_not_upgraded() {
    boot_an_image_beside(&fourth(), 80);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_image_waits_beside_voters_that_are_not_upgraded_and_have_been_fresh_since_their_power_cut() {
    let mixed = Mixed::up(5);
    mixed.fleet.kill("n2").unwrap();
    mixed.launch(2, BINARY).await_health();
    mixed.cut_power(&[1, 3, 4]);
    for node in [3, 4].map(|it| mixed.launch(it, &fourth())) {
        node.await_health();
        eventually("it is fresh", || node.status()["stale_seconds"].is_number());
    }
    mixed.nodes[3].write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 1)").ok();
    mixed.fleet.partition("n3,n4").unwrap();
    mixed.launch(1, &fourth()).await_health();
    mixed.roll_back(BINARY, |node| {
        node.write_with("strict=true&timeout=90", "DELETE FROM items").ok();
    });
    mixed.fleet.kill("n0,n1").and_then(|_| mixed.fleet.heal()).unwrap();
    assert!(!serves_within(mixed.launch(2, BINARY), 20), "it shows a deleted row");
    mixed.launch(0, &fourth());
    mixed.nodes[2].await_health();
    assert_eq!(mixed.nodes[2].count(), 0);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_booted_voter_serves_beside_a_moved_one_that_is_not_upgraded_once_that_is_trusted() {
    let mixed = Mixed::up(3);
    mixed.cut_power(&[0, 1, 2]);
    let home = mixed.fleet.node("n1").unwrap().dir;
    let start_moved = |flags: &[&str]| {
        let mut command = Command::new(fourth());
        command.args(["node", "--name=n1", "--http=127.0.0.1:0", "--secret-file"]);
        command.arg(mixed.fleet.dir().join("secret")).args(flags);
        command.args(["--peer", &any_peer_port(), "--dir"]).arg(&home);
        Process::of(command)
    };
    let moved = start_moved(&[]);
    assert!(!serves_within(mixed.launch(2, BINARY), 8), "it takes the word of what may be a clone");
    drop(moved);
    let _trusted = start_moved(&["--trust-disk"]);
    mixed.nodes[2].await_health();
}

/// The only peer in reach has missed the delete, and restarts with `program`. The image must then
/// wait for `watched` seconds.
fn boot_an_image_beside(program: &str, watched: u64) {
    let mixed = Mixed::up(3);
    mixed.fleet.kill("n2").unwrap();
    mixed.launch(2, BINARY).await_health();
    mixed.fleet.kill("n1").unwrap();
    mixed.roll_back(BINARY, |node| {
        mixed.nodes[0].rows_after(&node.write("DELETE FROM items").token(), "SELECT 1");
    });
    mixed.fleet.kill("n0").unwrap();
    for (index, program, seconds) in [(2, BINARY, 8), (1, program, watched)] {
        mixed.launch(index, program);
        assert!(!serves_within(&mixed.nodes[2], seconds), "it shows a deleted row");
    }
    mixed.launch(0, &fourth());
    mixed.nodes[2].await_health();
    assert_eq!(mixed.nodes[2].count(), 0);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_retired_image_knows_the_keys_that_it_used_before_the_upgrade() {
    let (mixed, add) = (Mixed::up(3), "UPDATE items SET value = value + 1 WHERE id = 0");
    mixed.roll_back(&fourth(), |node| {
        node.write_keyed("own", "strict=true&timeout=90", add).ok();
    });
    let mut retire = Command::new(fourth());
    retire.args(["member", "retire", "n2", "--url", &mixed.nodes[0].url]);
    eventually("it is retired", || retire.output().unwrap().status.success());
    // More than the end of the log that a snapshot carries.
    for _ in 0..8 {
        let token =
            mixed.nodes[0].write("REPLACE INTO items VALUES (1, randomblob(1000000))").token();
        mixed.nodes[1].rows_after(&token, "SELECT 1");
    }
    mixed.launch(2, BINARY).await_health();
    mixed.nodes[2].write_keyed("own", "", add).refused(409, "conflict", "committed already");
}
