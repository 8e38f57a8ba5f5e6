//! The order between claims and decrees, on real processes.

use std::time::{Duration, Instant};

use meshrow_fleet::Bottleneck;
use serde_json::json;

use crate::harness::{TestFleet, eventually, numbers};
use crate::linearizable::{decided, fleet, leader};

fn migrate(fleet: &TestFleet, node: usize, ddl: &[&str]) -> String {
    fleet.n(node).post("/v1/migrations?timeout=60", json!(ddl)).token()
}

#[test]
fn a_claim_that_is_sent_after_a_swap_of_its_table_goes_to_the_new_one() {
    let fleet = fleet(3);
    for round in 0..4 {
        let fresh =
            "CREATE TABLE fresh (name TEXT PRIMARY KEY) WITH (consistency = 'linearizable')";
        migrate(&fleet, 0, &[fresh]);
        decided(&fleet.n(0), &format!("empty {round}"), "DELETE FROM fresh").ok();
        // It gets no decree, while it would go on leading.
        let (lagging, claim) = (leader(&fleet), "INSERT INTO hosts (name) VALUES ('shop')");
        let (name, other) = (format!("n{lagging}"), (lagging + 1) % 3);
        fleet.pause(&name).unwrap();
        migrate(&fleet, other, &["DROP TABLE hosts", "ALTER TABLE fresh RENAME TO hosts"]);
        let node = fleet.n(lagging);
        let first = std::thread::scope(|scope| {
            let first = scope.spawn(|| decided(&node, &format!("first {round}"), claim));
            fleet.resume(&name).unwrap();
            first.join().unwrap()
        });
        first.ok();
        let second = decided(&fleet.n(other), &format!("second {round}"), claim);
        second.refused(409, "constraint", "UNIQUE");
    }
}

#[test]
fn a_schema_change_shows_after_its_nodes_claims() {
    let fleet = fleet(3);
    let tables = [
        "old (k INT PRIMARY KEY)",
        "fresh (k INT PRIMARY KEY)",
        "load (k INT PRIMARY KEY, v BLOB)",
    ];
    tables.iter().for_each(|it| _ = migrate(&fleet, 0, &[&format!("CREATE TABLE {it}")]));
    fleet.n(0).write("INSERT INTO old VALUES (1)").ok();
    fleet.converge();
    let slow = (leader(&fleet) + 1) % 3;
    let (heavy, swapper) = ((slow + 1) % 3, (slow + 2) % 3);
    let at = format!("n{slow}");
    let link = |mbit| {
        fleet.bottleneck(Bottleneck {
            at: at.clone(),
            mbit,
            queue_ms: 20.0,
            ..Bottleneck::default()
        })
    };
    link(6.0).unwrap();
    // Nodes read the file of links only now and then.
    std::thread::sleep(Duration::from_millis(500));
    // All later bundles wait behind this on the slow node.
    let load = format!("{} INSERT INTO load SELECT i, randomblob(10000) FROM n", numbers(1000));
    fleet.n(heavy).write(&load).ok();
    decided(&fleet.n(heavy), "after the load", "DELETE FROM hosts").ok();
    let copy = json!([
        "REPLACE INTO hosts (name, app) VALUES ('a', 'b')",
        "REPLACE INTO fresh SELECT k FROM old"
    ]);
    eventually("it is copied", || fleet.n(swapper).post("/v1/transactions", &copy).status == 200);
    migrate(&fleet, swapper, &["DROP TABLE old", "ALTER TABLE fresh RENAME TO old"]);
    let (swapped, mut widened) = (Instant::now(), None);
    eventually("the slow node has the load", || {
        if swapped.elapsed() > Duration::from_secs(3) {
            widened.get_or_insert_with(|| link(0.0).unwrap());
        }
        let seen = fleet.n(slow).rows("SELECT (SELECT count(*) FROM old), count(*) FROM load");
        assert_eq!(seen[0][0], 1);
        seen[0][1] == 1000
    });
}

#[test]
fn voters_whose_processes_restart_beside_a_dead_one_resume_claims() {
    let fleet = fleet(5);
    eventually("all vote", || fleet.n(0).members().iter().all(|it| it["voter"] == true));
    fleet.kill("n4").unwrap();
    for round in 0..2 {
        decided(&fleet.n(0), &format!("before {round}"), "DELETE FROM hosts").ok();
        ["n2", "n3"].iter().for_each(|it| _ = fleet.kill(it).unwrap());
        ["n2", "n3"].iter().for_each(|it| _ = fleet.start(it).unwrap());
    }
    decided(&fleet.n(0), "after", "DELETE FROM hosts").ok();
}
