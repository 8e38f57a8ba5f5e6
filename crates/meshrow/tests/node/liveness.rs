//! What `meshrow_members` says of members while some links are down.

use meshrow_fleet::Cut;
use serde_json::json;

use crate::harness::{TestFleet, eventually};

const DEAD: &str = "SELECT name FROM meshrow_members WHERE alive IS false";
const LIVING: &str = "SELECT count(*) FROM meshrow_members WHERE alive";

#[test]
fn a_region_whose_first_node_has_lost_its_far_links_still_sees_a_death() {
    let fleet = TestFleet::up(6, 3);
    let region = |name| fleet.node(name).unwrap().region;
    let first = "SELECT name FROM meshrow_members WHERE name IN ('n2', 'n5') ORDER BY id LIMIT 1";
    let (head, reader) = if fleet.n(0).rows(first) == json!([["n2"]]) { (2, 5) } else { (5, 2) };
    assert_eq!(region("n2"), region("n5"));
    eventually("all are alive", || fleet.n(reader).rows(LIVING) == json!([[6]]));
    let (from, to) = (vec![format!("n{head}")], vec![region("n0"), region("n1")]);
    fleet.cut(Cut { from, to, one_way: false }).unwrap();
    let silent = || fleet.n(head).members().iter().filter(|it| it["alive"] == false).count();
    eventually("the first node has lost its links", || silent() == 4);
    fleet.kill("n1").unwrap();
    for index in [reader, head, 0] {
        eventually("only the death shows", || fleet.n(index).rows(DEAD) == json!([["n1"]]));
    }
}
