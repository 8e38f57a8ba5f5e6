//! Schema changes, retirement and `verify` across a fleet.

use serde_json::json;

use crate::harness::{Http, TestFleet, eventually};

pub fn await_voters(fleet: &TestFleet, count: usize) {
    let voters = |node: &Http| node.members().iter().filter(|m| m["voter"] == true).count();
    eventually("the voters are chosen", || fleet.all().iter().all(|node| voters(node) == count));
}

#[test]
fn a_minority_is_refused_a_schema_change_and_its_rows_survive_the_majoritys() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fleet.partition("n0").unwrap();
    let reply = fleet.n(0).post("/v1/migrations?timeout=5", json!(["DROP TABLE items"]));
    reply.refused(503, "no_majority", "n1");
    let row = fleet.n(0).write("INSERT INTO items VALUES (1, 'apart')").token();
    let schema = fleet.n(1).migrate("ALTER TABLE items RENAME COLUMN value TO name").token();

    fleet.heal().unwrap();
    for node in fleet.all() {
        let rows = node.rows_after(&format!("{row},{schema}"), "SELECT name FROM items");
        assert_eq!(rows, json!([["apart"]]));
    }
}

#[test]
fn concurrent_migrations_all_apply_unless_they_contradict() {
    let fleet = TestFleet::up(3, 3);
    await_voters(&fleet, 3);
    let nodes = fleet.all();
    let won: usize = std::thread::scope(|scope| {
        let racers = nodes.iter().enumerate().map(|(index, node)| {
            scope.spawn(move || {
                node.migrate(&format!("ALTER TABLE items ADD COLUMN own{index}")).ok();
                let reply = node.migrate("ALTER TABLE items ADD COLUMN shared");
                if reply.status != 200 {
                    reply.refused(400, "bad_sql", "duplicate column");
                }
                usize::from(reply.status == 200)
            })
        });
        racers.collect::<Vec<_>>().into_iter().map(|racer| racer.join().unwrap()).sum()
    });
    assert_eq!(won, 1);
    fleet.converge();
    fleet.n(2).rows("SELECT own0, own1, own2, shared FROM items");
}

#[test]
fn verify_names_a_node_that_differs_and_one_that_is_silent() {
    let fleet = TestFleet::up(3, 1);
    fleet.converge();
    fleet.kill("n2").unwrap();
    fleet.tamper("n1", "INSERT INTO items VALUES (1, 'behind its back')");

    let verify = fleet.n(0).get("/v1/verify").ok();
    assert_eq!(verify["identical"], false);
    let nodes = verify["nodes"].as_array().unwrap();
    let differs: Vec<_> = nodes.iter().map(|node| node["differs"].clone()).collect();
    assert_eq!(json!(differs), json!([[], ["items"], []]));
    assert!(nodes[2]["error"].as_str().unwrap().contains("does not answer"));
}

#[test]
fn tombstones_wait_for_an_absent_member_until_it_is_retired() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let node = fleet.n(0);
    node.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    fleet.kill("n2").unwrap();
    node.write("DELETE FROM items").ok();
    eventually("status names it", || node.status()["pruning_held_by"] == json!(["n2"]));
    assert_eq!(node.status()["markers"], 1);

    node.post("/v1/members/n9/retire", "").refused(404, "not_found", "n9");
    node.post("/v1/members/n0/retire", "").refused(409, "conflict", "itself");
    assert_eq!(node.post("/v1/members/n2/retire", "").ok()["name"], "n2");
    eventually("the marker goes", || node.status()["markers"] == 0);

    fleet.start("n2").unwrap();
    eventually("it is a member again", || node.members().len() == 3);
    fleet.converge();
    assert_eq!(fleet.n(2).count(), 0);
}

#[test]
fn force_is_the_way_out_when_most_voters_are_gone() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fleet.kill("n0,n1").unwrap();
    let node = fleet.n(2);
    node.post("/v1/members/n0/retire", "").refused(503, "no_majority", "n1");
    node.post("/v1/members/n0/retire?force=true&gone=n1", "").ok();
    node.post("/v1/members/n1/retire", "").ok();
    node.migrate("DROP TABLE items").ok();
}

#[test]
fn force_used_while_the_majority_was_only_cut_off_is_reported_as_a_fork() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fleet.partition("n2").unwrap();
    fleet.n(0).migrate("ALTER TABLE items ADD COLUMN note").ok();
    fleet.n(2).post("/v1/members/n1/retire?force=true&gone=n0", "").ok();
    fleet.heal().unwrap();
    for node in [fleet.n(0), fleet.n(2)] {
        eventually("health tells of it", || node.get("/v1/health").body.contains("other decrees"));
        assert!(node.status()["warnings"].to_string().contains("other decrees"));
    }
}

#[test]
fn a_clock_that_jumps_a_year_ahead_stays_out_of_stamps() {
    let fleet = TestFleet::up(4, 1);
    let node = fleet.n(1);
    let stamp = |id: u32| {
        let token = node.write(&format!("INSERT INTO items VALUES ({id}, 0)")).token();
        u64::from_str_radix(token.split_once('-').unwrap().1, 16).unwrap()
    };
    let (before, day) = (stamp(0), 86_400_000_000);
    fleet.skew("n1", 365 * 86_400_000).unwrap();
    for id in 1..100 {
        assert!(stamp(id) < before + day, "write {id} is stamped in the future");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}

#[test]
fn of_equal_migrations_sent_at_once_exactly_one_succeeds() {
    let fleet = TestFleet::up(3, 3);
    await_voters(&fleet, 3);
    let nodes = fleet.all();
    for round in 0..3 {
        let ddl = format!("CREATE TABLE lock{round} (id PRIMARY KEY)");
        let replies = std::thread::scope(|scope| {
            let racers: Vec<_> =
                nodes.iter().map(|node| scope.spawn(|| node.migrate(&ddl))).collect();
            racers.into_iter().map(|racer| racer.join().unwrap()).collect::<Vec<_>>()
        });
        let (won, lost): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply.status == 200);
        assert_eq!(won.len(), 1, "{replies:?}");
        for reply in lost {
            reply.refused(400, "bad_sql", "already exists");
        }
    }
}
