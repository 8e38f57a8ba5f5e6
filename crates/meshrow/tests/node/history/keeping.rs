//! What an undo keeps of others' work: their values, their memory, and their turn.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use serde_json::json;

use super::{each, force, repeat, stamp, undo};
use crate::harness::{StopOnDrop, TestFleet, eventually, numbers};

#[test]
fn the_undo_of_an_update_keeps_a_later_edit_of_a_row_whose_insert_is_undone() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE routes (id INTEGER PRIMARY KEY, port, weight)").ok();
    let mistakes = ["INSERT INTO routes VALUES (7, 80, 100)", "UPDATE routes SET weight = 0"];
    let [insert, update] = mistakes.map(|sql| stamp(node.write(sql)));
    undo(&node, &insert).ok();
    node.write("UPDATE routes SET port = 8443").ok();
    undo(&node, &update).ok();
    assert_eq!(node.rows("SELECT * FROM routes"), json!([[7, 8443, 100]]));
}

#[test]
fn the_undo_of_an_insert_keeps_the_row_of_a_peers_slow_insert() {
    let fleet = TestFleet::up(2, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    // It is slow without being large.
    let slow = |id| {
        let select = format!("SELECT {id}, 'imported' FROM (SELECT count(*) FROM n)");
        format!("{} INSERT INTO items {select}", numbers(8_000_000))
    };
    for id in 1..=3 {
        let reply = std::thread::scope(|scope| {
            let import = scope.spawn(|| peer.write_with("timeout=300", &slow(id)));
            // A write that passes it shows that it has begun, unless it comes first.
            (0..20).for_each(|_| _ = peer.write("REPLACE INTO items VALUES (0, 0)").ok());
            let mistake = node.write(&format!("INSERT OR IGNORE INTO items VALUES ({id}, 'bad')"));
            if mistake.ok()["results"][0]["rows_affected"] == 1 {
                repeat(&node, &stamp(mistake), 0);
            }
            import.join().unwrap()
        });
        fleet.converge();
        let value = node.rows(&format!("SELECT value FROM items WHERE id = {id}"));
        assert_eq!(value, if reply.status == 200 { json!([["imported"]]) } else { json!([]) });
    }
}

#[test]
fn a_node_shows_an_undo_as_soon_as_it_has_confirmed_it() {
    let fleet = TestFleet::up(2, 1);
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(100_000))).ok();
    let token = stamp(fleet.n(0).write("DELETE FROM items"));
    fleet.converge();
    undo(&fleet.n(1), &token).ok();
    assert_eq!(fleet.n(1).count(), 100_000);
}

#[test]
fn an_undo_gets_its_turn_between_bulk_writes() {
    const MOST_WRITES: u64 = 40;
    let (fleet, stop, writes) = (TestFleet::up(1, 1), AtomicBool::new(false), AtomicU64::new(0));
    let node = fleet.n(0);
    node.migrate(
        "CREATE TABLE a (id INTEGER PRIMARY KEY, v); CREATE TABLE b (id INTEGER PRIMARY KEY, v)",
    )
    .ok();
    let token = stamp(node.write("INSERT INTO items VALUES (1, 1)"));
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(&stop);
        for table in ["a", "b", "a"] {
            let sql = format!("{} REPLACE INTO {table} SELECT i, random() FROM n", numbers(50_000));
            let (node, stop, writes) = (&node, &stop, &writes);
            scope.spawn(move || {
                while !stop.load(Relaxed) && writes.load(Relaxed) < MOST_WRITES {
                    node.write_with("timeout=300", &sql).ok();
                    writes.fetch_add(1, Relaxed);
                }
            });
        }
        eventually("they take turns", || writes.load(Relaxed) >= 3);
        undo(&node, &token).ok();
        assert!(writes.load(Relaxed) < MOST_WRITES, "it ran only once they had stopped");
    });
}

#[test]
fn an_undo_that_outgrows_the_memory_for_large_work_is_refused_before_it_takes_that() {
    let fleet = TestFleet::up_with(1, 1, &["--memory-mb=256"]);
    let (node, stop) = (fleet.n(0), AtomicBool::new(false));
    let fill = |lot| {
        let fill = format!("{} INSERT INTO items SELECT 4 * i + {lot}, 0 FROM n", numbers(475_000));
        node.write_with("timeout=300", &fill).ok();
    };
    (0..4).for_each(fill);
    let token = stamp(node.write_with("timeout=300", "DELETE FROM items"));
    // The deleted rows alone fit if the node holds little else. Each that is written again takes more.
    (0..2).for_each(fill);
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                node.rows("SELECT 1");
            }
        });
        undo(&node, &token).refused(413, "too_large", "memory");
    });
}

#[test]
fn rows_of_ended_leases_are_left_out_and_by_force_those_of_other_nodes() {
    let fleet = TestFleet::up(2, 1);
    let (node, other) = (fleet.n(0), fleet.n(1));
    let ddl =
        "CREATE TABLE agents (name TEXT, lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE,
                                    PRIMARY KEY (name, lease))";
    other.rows_after(&node.migrate(ddl).token(), "SELECT 1");
    let register = |at: usize, name: &str| {
        let lease = fleet.n(at).post("/v1/leases", json!({ "ttl": 60 })).ok()["id"].clone();
        let lease = lease.as_str().unwrap().to_owned();
        fleet.n(at).write(&format!("INSERT INTO agents VALUES ('{name}', '{lease}')")).ok();
        lease
    };
    let mistake = || {
        node.write("REPLACE INTO items VALUES (1, 1)").ok();
        fleet.converge();
        stamp(node.post("/v1/transactions", json!(["DELETE FROM agents", "DELETE FROM items"])))
    };
    let assert_restored = || {
        assert_eq!((node.rows("SELECT name FROM agents"), node.count()), (json!([["own"]]), 1));
    };
    let (_, ended, token) = (register(0, "own"), register(0, "ended"), mistake());
    node.agent.delete(format!("{}/v1/leases/{ended}", node.url)).call().unwrap();
    assert_eq!(each(&undo(&node, &token).ok()["left"], "key"), json!([["ended", ended]]));
    assert_restored();

    let (foreign, token) = (register(1, "foreign"), mistake());
    undo(&node, &token).refused(409, "constraint", "With force");
    assert_eq!(each(&force(&node, &token).ok()["left"], "key"), json!([["foreign", foreign]]));
    assert_restored();
}
