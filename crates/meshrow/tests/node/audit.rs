//! How soon the audit finds rows that differ, and which nodes then refuse their table.

mod choosing;
mod leading;
mod refusing;
mod unsettled;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_fleet::Verb;
use serde_json::{Value, json};

use crate::catch_up::{await_seal, counter};
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

/// At its usual pace the audit compares this many rows in 200 s.
const MANY: u64 = 400_000;
const ALL: &str = "SELECT * FROM items";
const WRONG: &str = "UPDATE items SET value = 'wrong' WHERE id = 1";

fn filled(nodes: usize, rows: u64) -> TestFleet {
    let fleet = TestFleet::up(nodes, 1);
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(rows))).ok();
    fleet.converge();
    fleet
}

/// No version and no log remembers how its rows came about.
fn aged(nodes: usize, rows: u64) -> TestFleet {
    let fleet = filled(nodes, rows);
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    fleet.n(0).write("DELETE FROM items WHERE id = 0").ok();
    fleet.converge();
    fleet.all().iter().for_each(await_seal);
    for node in fleet.nodes().unwrap() {
        eventually("its log is cut", || !node.dir.join("log/0000000000000000.log").exists());
    }
    fleet
}

/// Starts a node that may never pass health.
fn start(fleet: &TestFleet, index: usize) {
    fleet.run(Verb::Start { names: format!("n{index}"), wait: Duration::ZERO }).unwrap();
    eventually("it answers", || fleet.n(index).query("", "SELECT 1").status == 200);
}

/// Changes these nodes' files while all of them are stopped, in a way that no checksum will show.
fn damage(fleet: &TestFleet, nodes: &[usize], sql: &str) {
    let paths = Vec::from_iter(nodes.iter().map(|at| fleet.n(*at).status()["db_path"].clone()));
    for (index, path) in nodes.iter().zip(&paths) {
        fleet.stop(&format!("n{index}")).unwrap();
        meshrow_store::remove_imprint(path.as_str().unwrap().as_ref()).unwrap();
        rusqlite::Connection::open(path.as_str().unwrap()).unwrap().execute_batch(sql).unwrap();
    }
    let names = Vec::from_iter(nodes.iter().map(|index| format!("n{index}"))).join(",");
    fleet.run(Verb::Start { names, wait: Duration::ZERO }).unwrap();
    for index in nodes {
        eventually("it answers", || fleet.n(*index).query("", "SELECT 1").status == 200);
    }
}

fn refuses(node: &Http) -> bool {
    node.get("/v1/health").body.contains("rows differ")
}

/// Waits until just these nodes refuse the table, and checks that no node has replaced a row.
#[track_caller]
fn await_refusals(fleet: &TestFleet, expected: &[usize]) {
    let nodes = fleet.all();
    let refusing = || Vec::from_iter((0..nodes.len()).filter(|at| refuses(&nodes[*at])));
    eventually(&format!("just {expected:?} refuse the table"), || refusing() == expected);
    for node in expected.iter().map(|at| &nodes[*at]) {
        node.query("", ALL).refused(503, "not_ready", "refuses the table items");
        assert_eq!(
            (node.status()["diverged"].clone(), counter(node, "rows_mended")),
            (json!(true), 0)
        );
    }
}

/// Watches them for longer than a census takes.
fn assert_none_refuses(nodes: &[Http]) {
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(16) {
        assert!(!nodes.iter().any(refuses));
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn choose(node: &Http, member: &str) -> Value {
    node.post(&format!("/v1/members/{member}/choose/items"), "").ok()
}

fn digest(node: &Http) -> Value {
    node.get("/v1/digest").ok()["tables"]["items"].clone()
}

/// Damages `damaged` of the nodes, and checks that every node keeps its rows until `n0` is chosen.
fn assert_sides(nodes: usize, damaged: &[usize], refusing: &[usize]) {
    let fleet = aged(nodes, 3);
    let right = fleet.n(0).rows(ALL);
    damage(&fleet, damaged, &format!("{WRONG}; UPDATE items SET id = 4 WHERE id = 2"));
    let digests = || Vec::from_iter(fleet.all().iter().map(digest));
    let before = digests();
    await_refusals(&fleet, refusing);
    let serving = (0..nodes).filter(|at| !refusing.contains(at));
    assert_none_refuses(&Vec::from_iter(serving.map(|at| fleet.n(at))));
    await_refusals(&fleet, refusing);
    assert_eq!(digests(), before);

    let chosen = choose(&fleet.n(nodes - 1), "n0");
    let replaced = chosen["nodes"].as_array().unwrap().iter();
    let replaced = Vec::from_iter(replaced.map(|it| json!([it["name"], it["rows"]])));
    assert_eq!(replaced, Vec::from_iter(damaged.iter().map(|at| json!([format!("n{at}"), 3]))));
    for node in fleet.all() {
        assert_eq!((node.rows(ALL), node.get("/v1/health").status), (right.clone(), 200));
    }
    assert_none_refuses(&fleet.all());
}

#[test]
fn one_damaged_node_refuses_the_table_and_the_others_serve_it() {
    assert_sides(5, &[3], &[3]);
}

#[test]
fn both_halves_refuse_the_table() {
    assert_sides(4, &[2, 3], &[0, 1, 2, 3]);
}

#[test]
fn halves_that_have_compared_only_among_themselves_refuse_the_table_once_they_meet() {
    let fleet = TestFleet::up_with(4, 1, &["--trust-disk"]);
    fleet.n(0).write("INSERT INTO items VALUES (1, 1)").ok();
    fleet.converge();
    fleet.all().iter().for_each(await_seal);
    fleet.partition("n2,n3").unwrap();
    damage(&fleet, &[2, 3], WRONG);
    // Meanwhile each finds the one peer that answers it.
    assert_none_refuses(&fleet.all());
    fleet.heal().unwrap();
    await_refusals(&fleet, &[0, 1, 2, 3]);
}

#[test]
fn damage_that_a_whole_region_shares_is_found() {
    let fleet = TestFleet::up(8, 2);
    fleet.n(0).write("INSERT INTO items VALUES (1, 1)").ok();
    fleet.converge();
    let nodes = fleet.nodes().unwrap();
    let region = Vec::from_iter((0..8).filter(|at| nodes[*at].region != nodes[0].region));
    damage(&fleet, &region, WRONG);
    await_refusals(&fleet, &Vec::from_iter(0..8));
}

#[test]
fn most_nodes_with_one_wrong_row_overwrite_nothing_and_the_right_node_can_be_chosen() {
    assert_sides(5, &[1, 2, 3, 4], &[0]);
}

#[test]
fn sides_are_counted_over_all_the_members_of_a_large_fleet() {
    let fleet = filled(35, 1);
    let damaged = Vec::from_iter(18..35);
    damage(&fleet, &damaged, WRONG);
    await_refusals(&fleet, &damaged);
    assert_eq!(choose(&fleet.n(20), "n0")["nodes"].as_array().unwrap().len(), damaged.len());
    fleet.converge();
    assert_none_refuses(&fleet.all());
}

#[test]
fn a_tie_for_want_of_a_member_ends_when_that_returns() {
    let fleet = filled(3, 1);
    fleet.stop("n2").unwrap();
    damage(&fleet, &[1], WRONG);
    await_refusals(&fleet, &[0, 1]);
    fleet.start("n2").unwrap();
    await_refusals(&fleet, &[1]);
    assert_eq!(fleet.n(0).rows(ALL), json!([[1, 1]]));
}

#[test]
fn a_tie_ends_though_the_other_side_has_gone_unless_another_row_differs() {
    for has_damage_too in [false, true] {
        let fleet = filled(5, 2);
        fleet.stop("n2,n3,n4").unwrap();
        damage(&fleet, &[1], WRONG);
        await_refusal_of(&fleet.n(0));
        fleet.kill("n1").unwrap();
        let other = format!("UPDATE items SET value = 'wrong' WHERE id = 2 AND {has_damage_too}");
        damage(&fleet, &[0], &other);
        fleet.start("n2,n3,n4").unwrap();
        if has_damage_too {
            eventually("it names the other row", || {
                let status = fleet.n(0).status();
                assert_eq!(status["diverged"], true);
                status.to_string().contains("at the key (2)")
            });
        } else {
            fleet.n(0).await_health();
            assert_eq!(fleet.n(0).rows(ALL), json!([[1, 1], [2, 2]]));
        }
    }
}

#[test]
fn a_node_that_wins_on_the_counted_row_never_serves_its_other_wrong_one() {
    let fleet = filled(5, 2);
    fleet.stop("n2,n3,n4").unwrap();
    damage(&fleet, &[1], WRONG);
    [0, 1].into_iter().for_each(|at| await_refusal_of(&fleet.n(at)));
    damage(&fleet, &[0], "UPDATE items SET value = 'wrong' WHERE id = 2");
    fleet.start("n2,n3,n4").unwrap();
    eventually("it names the other row", || {
        fleet.n(0).status().to_string().contains("at the key (2)")
    });
    let log = std::fs::read_to_string(fleet.node("n0").unwrap().log).unwrap();
    assert!(log.contains("refuses that table") && !log.contains("serves items again"), "{log}");
}

fn await_refusal_of(node: &Http) {
    eventually("it refuses the table", || refuses(node));
}

#[test]
fn a_pass_crosses_between_the_sides_as_soon_as_a_cut_heals() {
    let fleet = TestFleet::up_with(4, 1, &["--trust-disk"]);
    // At its usual pace a pass over these takes ten minutes.
    let tables = (0..300).map(|at| format!("CREATE TABLE t{at} (k PRIMARY KEY, v)"));
    fleet.n(0).post("/v1/migrations", json!(Vec::from_iter(tables))).ok();
    let for_each =
        |sql: &str| Vec::from_iter((0..300).map(|at| sql.replace("{}", &format!("t{at}"))));
    fleet.n(0).post("/v1/transactions", json!(for_each("INSERT INTO {} VALUES (1, 1)"))).ok();
    fleet.converge();
    fleet.all().iter().for_each(await_seal);
    fleet.partition("n2,n3").unwrap();
    damage(&fleet, &[2, 3], &for_each("UPDATE {} SET v = 2").join(";"));
    // Meanwhile each finds the one peer that answers it.
    assert_none_refuses(&fleet.all());
    fleet.heal().unwrap();
    fleet.all().iter().for_each(await_refusal_of);
}

#[test]
fn a_refusal_outlasts_a_write_to_the_row_that_caused_it() {
    let fleet = filled(3, 1);
    damage(&fleet, &[1], WRONG);
    await_refusals(&fleet, &[1]);
    fleet.n(0).write("UPDATE items SET value = 'new'").ok();
    fleet.converge();
    assert_none_refuses(&[fleet.n(0), fleet.n(2)]);
    await_refusals(&fleet, &[1]);
}

#[test]
fn no_log_has_a_key_or_value_of_the_rows_that_differ_or_that_a_choice_replaces() {
    let fleet = TestFleet::up(2, 1);
    fleet
        .n(0)
        .write("INSERT INTO items VALUES (7070707070, 'private'), (7070707071, 'private')")
        .ok();
    fleet.converge();
    damage(
        &fleet,
        &[1],
        "DELETE FROM items WHERE id = 7070707070; UPDATE items SET value = 'privately'",
    );
    await_refusals(&fleet, &[0, 1]);
    choose(&fleet.n(0), "n0");
    for node in fleet.nodes().unwrap() {
        let log = std::fs::read_to_string(node.log).unwrap();
        assert!(log.contains("rows of items differ"), "{log}");
        assert!(!log.contains("707070707") && !log.contains("private"), "{log}");
    }
}

#[test]
fn a_file_with_no_saved_place_is_compared_at_once() {
    let fleet = filled(3, MANY);
    damage(&fleet, &[1], &format!("DELETE FROM items WHERE id = {MANY}"));
    fleet.stop("n1").unwrap();
    std::fs::remove_file(fleet.node("n1").unwrap().dir.join("audit")).unwrap();
    start(&fleet, 1);
    await_refusals(&fleet, &[1]);
}

#[test]
fn a_write_that_misses_its_row_makes_it_hurry_though_the_row_has_lost_its_versions() {
    let fleet = filled(4, MANY);
    // Nothing is pruned from here on.
    fleet.kill("n3").unwrap();
    let (writer, damaged) = (fleet.n(0), fleet.n(1));
    writer.migrate("ALTER TABLE items ADD other").ok();
    let token = writer.write(&format!("INSERT INTO items VALUES ({MANY} + 1, 1, 1)")).token();
    damaged.rows_after(&token, "SELECT 1");
    damage(&fleet, &[1], &format!("DELETE FROM items WHERE id > {MANY}"));
    writer.write(&format!("UPDATE items SET other = 2 WHERE id > {MANY}")).ok();
    await_refusals(&fleet, &[1]);
    choose(&writer, "n0");
    assert_eq!(
        damaged.rows(&format!("SELECT value, other FROM items WHERE id > {MANY}")),
        json!([[1, 2]])
    );
}

#[test]
fn schema_changes_do_not_keep_it_from_the_end_of_a_table() {
    let fleet = filled(3, 14_000);
    damage(&fleet, &[1], "DELETE FROM items WHERE id = 14000");
    let mut changes = 0..;
    eventually("it refuses the table", || {
        fleet.n(0).migrate(&format!("CREATE VIEW v{} AS SELECT 1", changes.next().unwrap())).ok();
        std::thread::sleep(Duration::from_millis(500));
        refuses(&fleet.n(1))
    });
}

#[test]
fn sound_nodes_refuse_nothing_beside_conflicts_large_writes_column_changes_and_cuts() {
    let fleet = TestFleet::up(4, 4);
    fleet.n(0).migrate("ALTER TABLE items ADD other DEFAULT 0").ok();
    fleet.converge();
    let (stop, nodes) = (AtomicBool::new(false), fleet.all());
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for (seed, node) in (meshrow_seeds::seed(0)..).zip(&nodes) {
            let (mut rng, stop) = (fastrand::Rng::with_seed(seed), &stop);
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let (id, value) = (rng.u8(..30), rng.u32(..));
                    node.write(&match rng.u8(..6) {
                        0 => format!("DELETE FROM items WHERE id = {id}"),
                        1 | 2 => format!("REPLACE INTO items (id, value) VALUES ({id}, {value})"),
                        3 => {
                            format!("UPDATE items SET other = {value} WHERE id >= {id} AND id < 30")
                        }
                        _ => format!("UPDATE items SET value = {value} WHERE id = {id}"),
                    });
                    std::thread::sleep(Duration::from_millis(5));
                }
            });
        }
        for round in 0..4 {
            // Without its place, a node compares all that it has as fast as it can.
            let (name, writer) = (format!("n{round}"), &nodes[(round + 1) % 4]);
            fleet.kill(&name).unwrap();
            std::fs::remove_file(fleet.node(&name).unwrap().dir.join("audit")).unwrap();
            fleet.start(&name).unwrap();
            let large = numbers(60_000);
            writer
                .write(&format!("{large} REPLACE INTO items (id, value) SELECT i + 99, 1 FROM n"))
                .ok();
            writer.migrate(&format!("ALTER TABLE items ADD c{round} DEFAULT {round}")).ok();
            fleet.partition(&name).unwrap();
            writer.write(&format!("UPDATE items SET c{round} = id")).ok();
            nodes[round].write("UPDATE items SET value = 2 WHERE id % 3 = 0").ok();
            fleet.heal().unwrap();
            assert_none_refuses(&nodes);
            writer.migrate(&format!("ALTER TABLE items DROP c{round}")).ok();
        }
    });
    fleet.converge();
    for node in fleet.nodes().unwrap() {
        let log = std::fs::read_to_string(node.log).unwrap();
        assert!(!log.contains("differ from"), "{log}");
    }
}

#[test]
#[ignore = "needs the program of 0.5.0"]
fn a_wrong_row_from_before_the_audits_format_is_refused_once_the_fleet_is_upgraded() {
    let previous = std::env::var_os("MESHROW_FIFTH").expect("MESHROW_FIFTH is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    std::os::unix::fs::symlink(std::fs::canonicalize(previous).unwrap(), &program).unwrap();
    let fleet = TestFleet::of_program(program.to_str().unwrap(), 4, 1, &[]);
    fleet.n(0).write("INSERT INTO items VALUES (1, 1), (2, 2)").ok();
    eventually("all have format 5", || fleet.all().iter().all(|it| it.status()["format"] == 5));
    fleet.converge();
    damage(&fleet, &[0], WRONG);
    fleet.stop("n0,n1,n2,n3").unwrap();
    std::fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink(crate::harness::BINARY, &program).unwrap();
    fleet.start("n0,n1,n2,n3").unwrap();
    await_refusals(&fleet, &[0]);
}
