//! Upgrades a fleet of the previous release, one node at a time and under load.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{BINARY, CONVERGE_SECONDS, Http, StopOnDrop, eventually, numbers};
use crate::load::{Expected, assert_holds, write_until};
use crate::mixed::{Mixed, PREVIOUS_FORMAT, await_new_format, previous};

const NODES: usize = 7;

/// Changes the schema on one node, and has every node make a strict write.
fn share_a_new_table(nodes: &[Http], upgraded: usize) {
    let table = format!("after_{upgraded}");
    nodes[upgraded].migrate(&format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY)")).ok();
    let mut token = nodes[upgraded].write(&format!("INSERT INTO {table} VALUES (-1)")).token();
    for (id, node) in nodes.iter().enumerate() {
        let terms = format!("after={token}&strict=true&timeout=30");
        token = node.write_with(&terms, &format!("INSERT INTO {table} VALUES ({id})")).token();
    }
    for node in nodes {
        let count = node.rows_after(&token, &format!("SELECT count(*) FROM {table}"));
        assert_eq!(count, json!([[NODES + 1]]));
        const LISTED: &str = "SELECT name, sql FROM sqlite_schema";
        assert_eq!(node.rows(LISTED), nodes[upgraded].rows(LISTED));
    }
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_fleet_of_the_previous_release_stays_one_fleet_throughout_its_upgrade() {
    let mixed = Mixed::up(NODES, 3);
    let nodes = &mixed.nodes;
    let stop = &AtomicBool::new(false);
    let mut last_restart = Instant::now();
    let expected: Expected = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let clients = (0..3 * NODES).map(|client| {
            let node = &nodes[client % NODES];
            scope.spawn(move || write_until(stop, node, client as u64))
        });
        let clients: Vec<_> = clients.collect();
        // Long enough for the old version to seal and prune.
        std::thread::sleep(Duration::from_secs(20));
        let mut order: Vec<_> = (0..NODES).collect();
        let mut rng = fastrand::Rng::with_seed(meshrow_seeds::seed(0));
        rng.shuffle(&mut order);
        for (done, index) in order.into_iter().enumerate() {
            if rng.bool() {
                mixed.restart(index, BINARY)
            } else {
                mixed.kill_and_upgrade(&[index])
            }
            last_restart = Instant::now();
            assert!(
                done + 1 == NODES
                    || nodes.iter().all(|node| node.status()["format"] == PREVIOUS_FORMAT)
            );
            share_a_new_table(nodes, index);
            std::thread::sleep(Duration::from_secs(3));
        }
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });

    nodes[0].await_identical();
    let took = last_restart.elapsed();
    println!("{} keys; identical {took:.1?} after the last restart", expected.len());
    assert!(took.as_secs() < CONVERGE_SECONDS);
    for node in nodes {
        assert_holds(node, &expected);
        assert_eq!(node.members().len(), NODES);
    }
    await_new_format(nodes);
    nodes[0].migrate("ALTER TABLE items ADD COLUMN note").ok();
}

/// Each machine boots for its upgrade. Then all lose power, and return.
#[test]
#[ignore = "needs the previous release's program"]
fn a_fleet_of_the_previous_release_serves_after_boots_and_power_cuts_throughout_its_upgrade() {
    let mixed = Mixed::up(3, 1);
    let nodes = &mixed.nodes;
    let members: Vec<_> = nodes.iter().map(|node| node.status()["member"].clone()).collect();
    for index in (0..3).rev() {
        mixed.cut_power(&[index]);
        mixed.launch(index, BINARY);
        nodes[index].await_health();
        mixed.cut_power(&[0, 1, 2]);
        for (at, node) in nodes.iter().enumerate() {
            mixed.launch(at, if at >= index { BINARY.into() } else { previous() });
            eventually("it listens", || matches!(node.get("/v1/health").status, 200 | 503));
        }
        nodes.iter().for_each(Http::await_health);
        nodes[2].write(&format!("INSERT INTO items VALUES ({index}, 0)")).ok();
        nodes[2].write_with("strict=true&timeout=90", "UPDATE items SET value = value + 1").ok();
    }
    nodes[0].await_identical();
    for (node, member) in nodes.iter().zip(&members) {
        assert_eq!((node.count(), &node.status()["member"]), (3, member));
    }
    await_new_format(nodes);
}

/// The rows of the table `big`. A write to them all runs on a fork of the file, and peers get its preview.
const BIG: u64 = 60_000;
/// Each node's small writes go to as many of those rows.
const SMALL: u64 = 50;

/// Adds one to `small` in each of a node's rows in turn, and returns how often it did.
fn raise_until(stop: &AtomicBool, node: &Http, at: u64) -> u64 {
    let mut done = 0;
    // Each row gets as many.
    while !stop.load(Relaxed) || done % SMALL > 0 {
        let id = 1 + at + done % SMALL * (BIG / SMALL);
        node.write(&format!("UPDATE big SET small = small + 1 WHERE id = {id}")).ok();
        done += 1;
    }
    done / SMALL
}

/// Drops the column before those that are written, and adds another, so that a row of the old shape
/// has the length of the new one.
fn change_columns_until(stop: &AtomicBool, node: &Http, serial: &mut u64) {
    let first = *serial;
    while *serial == first || !stop.load(Relaxed) {
        let (old, new) = (*serial, *serial + 1);
        let add = format!("ALTER TABLE big ADD c{new} DEFAULT {new}");
        node.migrate(&format!("ALTER TABLE big DROP c{old}; {add}")).ok();
        let token = node.migrate(&format!("CREATE TABLE t{new} (id INTEGER PRIMARY KEY)")).token();
        node.rows_after(&token, &format!("SELECT c{new} FROM big WHERE id = 1"));
        *serial = new;
    }
}

/// Each release in turn makes the large write, and the other changes the columns.
#[test]
#[ignore = "needs the previous release's program"]
fn columns_that_change_beside_large_writes_leave_the_right_rows_at_each_step() {
    let mixed = Mixed::up(3, 1);
    let nodes = &mixed.nodes;
    nodes[0]
        .migrate("CREATE TABLE big (id INTEGER PRIMARY KEY, c0 DEFAULT 0, small, large, text)")
        .ok();
    let fill = "INSERT INTO big (id, small, large, text) SELECT i, 0, 0, 'row ' || i FROM n";
    let mut token = nodes[0].write(&format!("{} {fill}", numbers(BIG))).token();
    let (mut serial, mut large, mut small) = (0, 0, [0; 3]);
    for upgraded in 0..3 {
        mixed.restart(upgraded, BINARY);
        for (writer, changer) in [(0, 2), (2, 0)] {
            nodes.iter().for_each(|node| _ = node.rows_after(&token, "SELECT 1"));
            let stop = &AtomicBool::new(false);
            std::thread::scope(|scope| {
                let stopper = StopOnDrop(stop);
                let clients = [0, 1, 2]
                    .map(|at| scope.spawn(move || raise_until(stop, &nodes[at], at as u64)));
                scope.spawn(|| change_columns_until(stop, &nodes[changer], &mut serial));
                for _ in 0..3 {
                    large += 1;
                    let all = format!(
                        "UPDATE big SET large = large + 1, text = printf('%0100d', id + {large})"
                    );
                    token = nodes[writer].write_with("timeout=90", &all).token();
                }
                drop(stopper);
                small.iter_mut().zip(clients).for_each(|(sum, it)| *sum += it.join().unwrap());
            });
            nodes[0].await_identical();
            let [a, b, c] = small;
            let right = format!(
                "SELECT count(*), sum(large = {large}), sum(text = printf('%0100d', id + {large})), sum(c{serial} = {serial}),
                    sum(small = CASE (id - 1) % {} WHEN 0 THEN {a} WHEN 1 THEN {b} WHEN 2 THEN {c} ELSE 0 END)
                FROM big",
                BIG / SMALL
            );
            for node in nodes {
                assert_eq!(
                    node.rows(&right),
                    json!([[BIG, BIG, BIG, BIG, BIG]]),
                    "{upgraded}: {writer}"
                );
            }
        }
    }
    println!(
        "{serial} changes of columns beside {large} large writes and {small:?} rounds of small ones"
    );
    await_new_format(nodes);
}
