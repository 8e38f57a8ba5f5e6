//! Upgrades a fleet from the previous release, one node at a time and under load.
//!
//! `MESHROW_RELEASED` must name that release's `meshrow` program.

#[allow(dead_code)]
#[path = "node/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use harness::{BINARY, Http, ITEMS, StopOnDrop, eventually};
use meshrow_fleet::{Fleet, Options};

const NODES: usize = 7;

/// What each key must hold in the end, of those whose last write has a known outcome.
type Expected = BTreeMap<u64, Option<u64>>;

/// Inserts, updates, deletes and inserts again keys that no other client touches.
fn write_until(stop: &AtomicBool, node: &Http, client: u64) -> Expected {
    let (mut expected, mut rng) = (Expected::new(), fastrand::Rng::new());
    let mut known = Vec::new();
    for serial in (1..).take_while(|_| !stop.load(Relaxed)) {
        let old = (rng.bool() && !known.is_empty()).then(|| rng.usize(..known.len()));
        let id = old.map_or(client << 32 | serial, |at| known.swap_remove(at));
        let (sql, value) = match expected.remove(&id).flatten() {
            None => (format!("INSERT INTO items VALUES ({id}, {serial})"), Some(serial)),
            Some(_) if rng.bool() => (format!("DELETE FROM items WHERE id = {id}"), None),
            Some(_) => (format!("UPDATE items SET value = {serial} WHERE id = {id}"), Some(serial)),
        };
        let strict = rng.u8(..20) == 0;
        if node.write_with(&format!("strict={strict}&timeout=0.5"), &sql).status == 200 {
            expected.insert(id, value);
            known.push(id);
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    expected
}

fn point(link: &Path, program: &Path) {
    let _ = std::fs::remove_file(link);
    std::os::unix::fs::symlink(program.canonicalize().unwrap(), link).unwrap();
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_fleet_that_is_upgraded_one_node_at_a_time_loses_no_write_and_converges() {
    let released = std::env::var_os("MESHROW_RELEASED").expect("MESHROW_RELEASED is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, released.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(NODES, 3)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    let token = nodes[0].migrate(ITEMS).token();
    nodes.iter().for_each(|node| drop(node.rows_after(&token, "SELECT * FROM items")));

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
        point(&program, BINARY.as_ref());
        let mut order: Vec<_> = (0..NODES).collect();
        fastrand::shuffle(&mut order);
        for index in order {
            let name = format!("n{index}");
            if fastrand::bool() { fleet.stop(&name) } else { fleet.kill(&name) }.unwrap();
            fleet.start(&name).unwrap();
            nodes[index].await_health();
            last_restart = Instant::now();
            std::thread::sleep(Duration::from_secs(3));
        }
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });

    eventually("all nodes are identical", || {
        nodes[0].get("/v1/verify").json()["identical"] == true
    });
    let took = last_restart.elapsed();
    println!("{} keys; identical {took:.1?} after the last restart", expected.len());
    assert!(took < Duration::from_secs(30));
    for node in &nodes {
        let rows = node.rows("SELECT id, value FROM items");
        let cell = |row: &serde_json::Value, at: usize| row[at].as_u64().unwrap();
        let rows: BTreeMap<_, _> =
            rows.as_array().unwrap().iter().map(|row| (cell(row, 0), cell(row, 1))).collect();
        for (id, value) in &expected {
            assert_eq!(rows.get(id), value.as_ref(), "key {id} on {}", node.url);
        }
        assert_eq!(node.members().len(), NODES);
        eventually("the fleet writes the new format", || node.status()["format"] == 2);
    }
    nodes[0].migrate("ALTER TABLE items ADD COLUMN note").ok();
}
