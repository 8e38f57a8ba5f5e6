//! What the audit cannot tell.

use serde_json::json;

use crate::harness::{TestFleet, eventually};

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
