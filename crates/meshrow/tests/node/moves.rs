//! Nodes that boot at other addresses, and nodes that go by DNS names.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{BINARY, Http, ITEMS, TestFleet, eventually};
use crate::joining::{await_reason, await_warning, dir, launch, mark_of, secret};
use crate::members::await_voters;
use crate::process::{Process, meshrow};
use crate::verdict::Hung;

fn seated(size: usize, regions: usize) -> TestFleet {
    let fleet = TestFleet::up(size, regions);
    await_voters(&fleet, size.min(7));
    fleet
}

fn id_of(node: &Http) -> String {
    node.status()["member"].as_str().unwrap().into()
}

fn cut_power(fleet: &TestFleet, index: usize) {
    let mark = mark_of(&fleet.n(index));
    fleet.kill(&format!("n{index}")).unwrap();
    fs::remove_file(mark).unwrap();
}

/// Starts a node's directory on a new port, with one of the fleet's first addresses as its seed.
fn start_elsewhere(fleet: &TestFleet, index: usize, seed: usize, flags: &[&str]) -> Process {
    let [node, seed] = [index, seed].map(|it| fleet.node(&format!("n{it}")).unwrap());
    let mut command = meshrow("node", &dir(fleet, &node.name), flags);
    command.args([&secret(fleet), "--name", &node.name, "--region", &node.region]);
    command.arg(format!("--seed={}", seed.peer)).arg("--links").arg(fleet.dir().join("links.toml"));
    Process::of(command)
}

fn voters(node: &Http) -> Vec<Value> {
    node.members().into_iter().filter(|it| it["voter"] == true).map(|it| it["id"].clone()).collect()
}

fn await_decree(node: &Http) {
    let ddl = "CREATE TABLE IF NOT EXISTS later (id INTEGER PRIMARY KEY)";
    eventually("the fleet decides", || node.migrate(ddl).status == 200);
}

#[test]
fn a_moved_voter_has_taken_its_old_members_seat_by_the_time_it_is_healthy() {
    let fleet = seated(3, 3);
    let moved = [0, 1, 2].map(|index| {
        cut_power(&fleet, index);
        // Its only seed is the address that it has left.
        let node = start_elsewhere(&fleet, index, index, &[]);
        node.http.await_health();
        let voters = voters(&node.http);
        assert!(voters.len() == 3 && voters.contains(&json!(id_of(&node.http))), "{voters:?}");
        node
    });
    await_decree(&moved[0].http);
}

#[test]
fn a_voter_that_returns_from_a_power_cut_at_a_new_address_needs_no_operator() {
    let fleet = seated(3, 1);
    fleet.partition("n0").and_then(|_| fleet.partition("n1")).unwrap();
    (0..3).for_each(|index| cut_power(&fleet, index));
    fleet.heal().unwrap();
    launch(&fleet, "n0,n1");
    let moved = start_elsewhere(&fleet, 2, 0, &[]);
    moved.http.await_health();
    await_decree(&moved.http);
}

#[test]
fn when_most_voters_move_at_once_they_say_what_brings_them_back() {
    let fleet = seated(3, 1);
    (1..3).for_each(|index| cut_power(&fleet, index));
    let waiting = start_elsewhere(&fleet, 1, 0, &[]);
    await_reason(&waiting.http, "--trust-disk");
    let _trusted = start_elsewhere(&fleet, 2, 0, &["--trust-disk"]);
    waiting.http.await_health();
    await_decree(&waiting.http);
}

#[test]
fn the_holders_of_a_strict_write_that_move_twice_keep_it_and_are_retired_without_force() {
    let (fleet, holders) = (seated(7, 1), [4, 5, 6]);
    let former = holders.map(|index| id_of(&fleet.n(index)));
    fleet.partition("n4,n5,n6").unwrap();
    let write = fleet.n(4).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)");
    holders.into_iter().for_each(|index| cut_power(&fleet, index));
    fleet.heal().unwrap();
    for index in holders {
        let node = start_elsewhere(&fleet, index, 0, &[]);
        eventually("it is admitted", || {
            fleet.n(0).members().iter().any(|it| it["address"] == node.peer.as_str())
        });
        let mark = mark_of(&node.http);
        drop(node);
        let _ = fs::remove_file(mark);
    }
    let moved = holders.map(|index| start_elsewhere(&fleet, index, 0, &[]));
    for node in &moved {
        node.http.await_health();
        assert_eq!((node.http.count(), &node.http.status()["stranded"]), (1, &json!(0)));
        fleet
            .n(0)
            .rows_after(&node.http.write("UPDATE items SET value = value + 1").token(), "SELECT 1");
    }
    assert_eq!(fleet.n(0).rows_after(&write.token(), "SELECT id FROM items"), json!([[1]]));
    for id in former {
        await_warning(
            &fleet.n(0),
            &format!("no other copy is left, run `meshrow member retire {id}`"),
        );
        fleet.n(0).post(&format!("/v1/members/{id}/retire"), "").ok();
    }
}

#[test]
fn a_name_that_two_members_have_had_is_one_row_and_a_wait_can_leave_out_the_old_one() {
    let fleet = seated(4, 1);
    let (node, old) = (fleet.n(0), id_of(&fleet.n(3)));
    cut_power(&fleet, 3);
    fs::remove_dir_all(dir(&fleet, "n3")).unwrap();
    let new = start_elsewhere(&fleet, 3, 0, &[]);
    new.http.await_health();
    let token = new.http.write("INSERT INTO items VALUES (1, 0)").token();
    let waited = node.get(&format!("/v1/wait?token={token}&except={old}&timeout=90")).ok();
    assert_eq!((&waited["members"], &waited["missing"]), (&json!(4), &json!([])));
    fleet.partition("n0").unwrap();
    let rows = || node.rows("SELECT id, alive FROM meshrow_members WHERE name = 'n3'");
    eventually("it cannot tell who is alive", || {
        node.rows("SELECT count(alive) FROM meshrow_members") == json!([[0]])
    });
    assert_eq!(rows(), json!([[id_of(&new.http), null]]));
}

#[test]
#[ignore = "needs user namespaces"]
fn a_fleet_that_goes_by_names_keeps_its_members_when_every_ip_address_changes() {
    let (temp, taken) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = taken.local_addr().unwrap().port();
    fs::write(temp.path().join("nsswitch.conf"), "hosts: files\n").unwrap();
    let publish = |ips: [u8; 3]| {
        let lines = [0, 1, 2].map(|it| format!("127.0.0.{} db-{it}.test\n", ips[it]));
        fs::write(temp.path().join("hosts"), lines.concat()).unwrap();
    };
    let command = |verb: &str, index: usize, ip: u8| {
        let script = r#"mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@""#;
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script, "sh", BINARY, verb]);
        command.current_dir(&temp).args(["--http=127.0.0.1:0", "--secret=0123456789abcdef"]);
        command.args([format!("--dir=db-{index}"), format!("--name=db-{index}")]);
        command.args([format!("--peer=127.0.0.{ip}:{port}"), format!("--seed=db-0.test:{port}")]);
        command.arg(format!("--advertise=db-{index}.test:{port}"));
        command
    };
    let start = |ips: [u8; 3]| [0, 1, 2].map(|it| Process::of(command("node", it, ips[it])));
    publish([2, 3, 4]);
    assert!(command("init", 0, 2).status().unwrap().success());
    let nodes = start([2, 3, 4]);
    nodes.iter().for_each(|it| it.http.await_health());
    eventually("all vote", || nodes.iter().all(|it| voters(&it.http).len() == 3));
    nodes[0].http.migrate(ITEMS).ok();
    let before = nodes.each_ref().map(|it| (id_of(&it.http), mark_of(&it.http)));
    drop(nodes);
    before.iter().for_each(|(_, mark)| fs::remove_file(mark).unwrap());

    // Until the names follow, two of them lead to the wrong node.
    let nodes = start([3, 2, 5]);
    await_reason(&nodes[2].http, "waiting");
    publish([3, 2, 5]);
    nodes.iter().for_each(|it| it.http.await_health());

    // So does each pod in turn, in a new container.
    let (mut nodes, mut ips) = (Vec::from(nodes), [3, 2, 5]);
    for (index, (_, mark)) in before.iter().enumerate() {
        drop(nodes.remove(index));
        fs::remove_file(mark).unwrap();
        ips[index] = 6 + index as u8;
        publish(ips);
        nodes.insert(index, Process::of(command("node", index, ips[index])));
        nodes[index].http.await_health();
    }
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| id_of(&it.http))), before.map(|it| it.0));
    assert_eq!(nodes[0].http.status()["warnings"], json!([]));
    nodes[1].http.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    await_decree(&nodes[2].http);
}

#[test]
fn a_moved_disk_keeps_its_tables_while_a_peer_is_too_busy_to_take_its_writes() {
    let fleet = seated(3, 1);
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).and_then(|_| fleet.start("n2")).unwrap();
    let token = fleet.n(2).write("INSERT INTO items VALUES (1, 0)").token();
    cut_power(&fleet, 2);
    fleet.heal().unwrap();
    let write = || drop(fleet.n(0).write("INSERT OR REPLACE INTO items VALUES (2, random())").ok());
    let hung = Hung::writer(&fleet.n(1), write);
    let moved = start_elsewhere(&fleet, 2, 0, &[]);
    // The fault must outlast the time for which a refusal has to stand.
    std::thread::sleep(Duration::from_secs(14));
    drop(hung);
    moved.http.await_health();
    assert_eq!(moved.http.status()["counters"]["snapshots_installed"], 0);
    assert_eq!(fleet.n(1).rows_after(&token, "SELECT min(id) FROM items"), json!([[1]]));
}
