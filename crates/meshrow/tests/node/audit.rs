//! How soon the audit finds rows that differ, what it does about them, and what it cannot tell.

use serde_json::json;

use crate::catch_up::{await_seal, counter};
use crate::harness::{TestFleet, eventually, numbers};

/// At its usual pace the audit compares this many rows in 200 s.
const MANY: u64 = 400_000;

fn filled(nodes: usize, rows: u64) -> TestFleet {
    let fleet = TestFleet::up(nodes, 1);
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(rows))).ok();
    fleet.converge();
    fleet
}

#[test]
fn a_file_from_an_earlier_release_is_compared_at_once() {
    let fleet = filled(3, MANY);
    fleet.tamper("n1", &format!("DELETE FROM items WHERE id = {MANY}"));
    fleet.stop("n1").unwrap();
    // Those kept no place.
    let _ = std::fs::remove_file(fleet.node("n1").unwrap().dir.join("audit"));
    fleet.start("n1").unwrap();
    eventually("the row is back", || fleet.n(1).count() == MANY);
}

#[test]
fn one_wrong_row_makes_it_hurry_to_the_rest() {
    let fleet = filled(3, MANY);
    fleet.tamper("n1", "UPDATE items SET value = 'shifted' WHERE id % 4000 = 0");
    eventually("all are mended", || counter(&fleet.n(1), "rows_mended") == MANY / 4000);
    fleet.converge();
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
    fleet.tamper("n1", &format!("DELETE FROM items WHERE id > {MANY}"));
    writer.write(&format!("UPDATE items SET other = 2 WHERE id > {MANY}")).ok();
    // Two of its three peers are too few to overrule it.
    eventually("it fails health", || damaged.get("/v1/health").status == 503);
    assert_eq!(writer.get("/v1/health").status, 200);
    fleet.start("n3").unwrap();
    let last = format!("SELECT value, other FROM items WHERE id > {MANY}");
    eventually("the row is back", || damaged.rows(&last) == json!([[1, 2]]));
    damaged.await_health();
}

#[test]
fn schema_changes_do_not_keep_it_from_the_end_of_a_table() {
    let fleet = filled(3, 14_000);
    fleet.tamper("n1", "DELETE FROM items WHERE id = 14000");
    let mut changes = 0..;
    eventually("the row is back", || {
        fleet.n(0).migrate(&format!("CREATE VIEW v{} AS SELECT 1", changes.next().unwrap())).ok();
        std::thread::sleep(std::time::Duration::from_millis(500));
        fleet.n(1).count() == 14_000
    });
}

#[test]
fn two_nodes_that_differ_fail_health_until_the_rows_agree_again() {
    let fleet = filled(2, 3);
    fleet.n(0).write("DELETE FROM items WHERE id = 3").ok();
    fleet.all().iter().for_each(await_seal);
    fleet.tamper("n1", "DELETE FROM items WHERE id = 2");
    for node in fleet.all() {
        eventually("it fails health", || node.get("/v1/health").status == 503);
        node.get("/v1/health").refused(503, "not_ready", "start that one again with an empty");
        assert!(node.status()["warnings"].to_string().contains("1 rows of items differ"));
    }
    fleet.n(0).write("DELETE FROM items WHERE id = 2").ok();
    fleet.n(0).write("INSERT INTO items VALUES (2, 2)").ok();
    for node in fleet.all() {
        node.await_health();
        assert_eq!((node.count(), &node.status()["diverged"]), (2, &json!(false)));
    }
}

#[test]
#[should_panic = "the right row was overruled"]
fn known_issue_that_two_nodes_with_the_same_wrong_row_overrule_the_right_one() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'right')").ok();
    fleet.converge();
    fleet.partition("n0").unwrap();
    for name in ["n1", "n2"] {
        fleet.tamper(name, "UPDATE items SET value = 'wrong'");
    }
    fleet.heal().unwrap();
    eventually("it has judged the row", || {
        let warnings = node.status()["warnings"].to_string();
        warnings.contains("rows of items differ") || warnings.contains("mended.sql")
    });
    fleet.converge();
    assert_eq!(
        node.rows("SELECT * FROM items"),
        json!([[1, "right"]]),
        "the right row was overruled"
    );
}
