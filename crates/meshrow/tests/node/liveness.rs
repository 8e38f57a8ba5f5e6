//! What `meshrow_members` says of members while some links are down.

use meshrow_fleet::Cut;
use serde_json::{Value, json};

use crate::harness::{Http, TestFleet, eventually};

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

/// The first answer that a node gives once this check of its health passes.
fn first_answer(node: &Http, health: &str) -> Value {
    eventually("it is healthy", || node.get(health).status == 200);
    node.rows(DEAD)
}

#[test]
fn a_node_that_returns_knows_old_deaths_at_once_and_new_ones_before_it_counts_as_fresh() {
    let fleet = TestFleet::up(5, 1);
    let node = fleet.n(1);
    fleet.kill("n4").unwrap();
    eventually("the death shows", || node.rows(DEAD) == json!([["n4"]]));
    let file = std::path::Path::new(node.status()["db_path"].as_str().unwrap())
        .with_file_name("dead-members");
    eventually("it is saved", || file.metadata().is_ok_and(|it| it.len() > 0));
    fleet.kill("n1").and_then(|_| fleet.kill("n3")).and_then(|_| fleet.start("n1")).unwrap();
    assert!(first_answer(&node, "/v1/health").to_string().contains("n4"));
    assert_eq!(first_answer(&node, "/v1/health?max_stale=5"), json!([["n3"], ["n4"]]));

    fleet.kill("n1").unwrap();
    for index in [3, 4, 1] {
        fleet.start(&format!("n{index}")).unwrap();
        fleet.n(index).await_health();
    }
    assert_eq!(first_answer(&node, "/v1/health?max_stale=5"), json!([]));
}

#[test]
fn a_newcomer_knows_the_dead_before_it_passes_health() {
    let fleet = TestFleet::up(5, 1);
    fleet.kill("n4").and_then(|_| fleet.kill("n3")).unwrap();
    let path = std::path::PathBuf::from(fleet.n(0).status()["db_path"].as_str().unwrap());
    std::fs::remove_dir_all(path.parent().unwrap().with_file_name("n3")).unwrap();
    fleet.start("n3").unwrap();
    assert_eq!(first_answer(&fleet.n(3), "/v1/health"), json!([["n4"]]));
}

#[test]
fn a_region_that_is_cut_off_keeps_the_dead_that_it_knew_and_judges_its_neighbours() {
    let fleet = TestFleet::up(9, 3);
    let (node, region) = (fleet.n(0), fleet.node("n0").unwrap().region);
    assert_eq!(fleet.node("n3").unwrap().region, region);
    fleet.kill("n1").unwrap();
    eventually("the death shows", || node.rows(DEAD) == json!([["n1"]]));
    fleet.partition(&region).unwrap();
    eventually("it calls nobody alive", || node.rows(LIVING) == json!([[0]]));
    assert_eq!(node.rows(DEAD), json!([["n1"]]));
    fleet.kill("n3").unwrap();
    eventually("its neighbour's shows", || node.rows(DEAD) == json!([["n1"], ["n3"]]));
    fleet.start("n3").unwrap();
    eventually("and so does the return", || node.rows(DEAD) == json!([["n1"]]));
}

#[test]
fn a_node_knows_itself_and_how_far_each_region_is() {
    // The overlay pings only a few peers of so many.
    let fleet = TestFleet::up(14, 4);
    let node = fleet.n(5);
    assert_eq!(
        node.rows("SELECT name, rtt_ms FROM meshrow_members WHERE self"),
        json!([["n5", 0]])
    );
    let measured = "SELECT count(*) FROM meshrow_members WHERE rtt_ms > 0";
    eventually("all are measured", || node.rows(measured) == json!([[13]]));
    // A busy machine can only lengthen a round trip.
    let home = fleet.node("n5").unwrap().region;
    let rows = node.rows("SELECT region, rtt_ms FROM meshrow_members WHERE NOT self");
    for row in rows.as_array().unwrap() {
        let least = 2 * meshrow_geo::delay(&home, row[0].as_str().unwrap()).unwrap().as_millis();
        assert!(u128::from(row[1].as_u64().unwrap()) >= least, "{row} is under {least} ms");
    }
}
