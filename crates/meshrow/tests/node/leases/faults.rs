//! Leases while machines and links fail. Each [`Agent`] fails its test if its lease is ever refused.

use serde_json::json;

use super::{Agent, HEALTHY, INSTANCES, STORED, await_rows, fleet_with, names};
use crate::harness::{Http, eventually};
use crate::joining::{dir, launch};
use crate::members::await_voters;

fn in_the_file(node: &Http) -> Vec<String> {
    let path = node.status()["db_path"].as_str().unwrap().to_owned();
    let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
    let conn = rusqlite::Connection::open_with_flags(path, flags).unwrap();
    let mut query = conn.prepare(HEALTHY).unwrap();
    query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[test]
fn a_dead_machine_is_hidden_and_returns_without_the_agent_that_died_meanwhile() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let (node, others) = (fleet.n(2), [fleet.n(0), fleet.n(1)]);
    let _live = Agent::start(&node, "live", 8);
    for is_paused in [false, true] {
        let dying = Agent::start(&node, "dying", 8);
        await_rows(&others, HEALTHY, &["dying", "live"]);
        if is_paused { fleet.pause("n2") } else { fleet.kill("n2") }.unwrap();
        await_rows(&others, HEALTHY, &[]);
        dying.die();
        // Its last renewal waits for a paused node, and must not reach a new process.
        let _dying = is_paused.then_some(dying);
        assert_eq!(others[0].rows(STORED), names(&["dying", "live"]));
        assert_eq!(in_the_file(&others[0]), [""; 0]);
        if is_paused { fleet.resume("n2") } else { fleet.start("n2") }.unwrap();
        eventually("the machine is back", || others[0].rows(HEALTHY) != json!([]));
        assert_eq!(others[0].rows(HEALTHY), names(&["live"]));
        assert_eq!(in_the_file(&others[0]), ["live"]);
    }
    fleet.converge();
}

#[test]
fn each_side_of_a_cut_goes_on_and_the_heal_shows_all() {
    let fleet = fleet_with(9, 3, INSTANCES);
    let region = fleet.node("n1").unwrap().region;
    let (inside, outside) = ([fleet.n(1), fleet.n(4)], [fleet.n(0), fleet.n(8)]);
    let _agents = [(1, "in"), (7, "neighbour"), (0, "out")]
        .map(|(at, name)| Agent::start(&fleet.n(at), name, 8));
    await_rows(&fleet.all(), HEALTHY, &["in", "neighbour", "out"]);
    fleet.skew("n1", 7_200_000).and_then(|_| fleet.partition(&region)).unwrap();
    await_rows(&outside, HEALTHY, &["out"]);
    let _new = Agent::start(&inside[1], "new", 8);
    fleet.kill("n7").unwrap();
    await_rows(&inside, HEALTHY, &["in", "new", "out"]);
    fleet.heal().and_then(|_| fleet.start("n7")).unwrap();
    fleet.n(7).await_health();
    await_rows(&fleet.all(), HEALTHY, &["in", "neighbour", "new", "out"]);
    fleet.converge();
}

#[test]
fn a_retired_members_rows_are_deleted() {
    let fleet = fleet_with(4, 1, INSTANCES);
    let (_kept, lost) =
        (Agent::start(&fleet.n(0), "kept", 60), Agent::start(&fleet.n(3), "lost", 60));
    await_rows(&fleet.all(), HEALTHY, &["kept", "lost"]);
    drop(lost);
    fleet.kill("n3").unwrap();
    eventually("it is retired", || fleet.n(0).post("/v1/members/n3/retire", "").status == 200);
    let left = "SELECT service FROM instances UNION ALL SELECT 'lease' FROM meshrow_leases
        UNION ALL SELECT 'presence' FROM meshrow_presence";
    await_rows(&fleet.all()[..3], left, &["kept", "lease", "presence"]);
}

#[test]
fn a_replaced_disks_rows_are_hidden_though_its_successor_cannot_be_admitted() {
    let fleet = fleet_with(3, 1, INSTANCES);
    await_voters(&fleet, 3);
    let (_kept, lost) =
        (Agent::start(&fleet.n(0), "kept", 60), Agent::start(&fleet.n(2), "lost", 60));
    await_rows(&fleet.all(), HEALTHY, &["kept", "lost"]);
    drop(lost);
    fleet.kill("n1").and_then(|_| fleet.kill("n2")).unwrap();
    std::fs::remove_dir_all(dir(&fleet, "n2")).unwrap();
    launch(&fleet, "n2");
    await_rows(&[fleet.n(0)], HEALTHY, &["kept"]);
    assert_eq!(fleet.n(0).rows(STORED), names(&["kept", "lost"]));
}

#[test]
fn a_replaced_disks_rows_are_hidden_though_its_successor_answers() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let (_kept, lost) =
        (Agent::start(&fleet.n(0), "kept", 60), Agent::start(&fleet.n(2), "lost", 60));
    await_rows(&fleet.all(), HEALTHY, &["kept", "lost"]);
    drop(lost);
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    await_rows(&fleet.all(), HEALTHY, &["kept"]);
    assert_eq!(fleet.n(0).rows(STORED), names(&["kept", "lost"]));
}
