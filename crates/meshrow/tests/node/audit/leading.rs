//! The leader of the linearizable tables, when its own rows are wrong.

use serde_json::json;

use super::{damage, eventually};
use crate::harness::Reply;
use crate::linearizable::{BUMP, decided, fleet, leader, returned};

const TABLE: &str = "SELECT n FROM hosts";

#[test]
fn a_node_that_refuses_a_table_leaves_the_lead_to_another() {
    let fleet = fleet(3);
    decided(&fleet.n(0), "1", BUMP).ok();
    fleet.converge();
    let damaged = (leader(&fleet) + 1) % 3;
    damage(&fleet, &[damaged], "UPDATE hosts SET n = 1000");
    eventually("it refuses the table", || fleet.n(damaged).query("", TABLE).status == 503);
    // Once both others have led, it is the first heir.
    for number in 2..6 {
        let mut leading = damaged;
        eventually("a sound node leads", || {
            let sound = fleet.n((damaged + 1) % 3);
            let is_current = sound.query("level=linearizable", TABLE).status == 200;
            let name = sound.status()["leader"].as_str().map(|it| it[1..].parse().unwrap());
            leading = name.unwrap_or(damaged);
            is_current && leading != damaged
        });
        fleet.kill(&format!("n{leading}")).unwrap();
        let reply = decided(&fleet.n(3 - leading - damaged), &number.to_string(), BUMP);
        assert_eq!(returned(&reply), number);
        fleet.start(&format!("n{leading}")).unwrap();
    }
}

#[test]
fn the_leader_runs_no_write_on_a_row_that_a_choice_has_just_replaced() {
    let (fleet, tables) = (fleet(2), Vec::from_iter((0..10).map(|at| format!("t{at}"))));
    let for_each = |sql: &str| Vec::from_iter(tables.iter().map(|it| sql.replace("{}", it)));
    let create = "CREATE TABLE {} (k INT PRIMARY KEY, n INT) WITH (consistency = 'linearizable')";
    fleet.n(0).migrate(&for_each(create).join(";")).ok();
    for insert in for_each("INSERT INTO {} VALUES (1, 100)") {
        decided(&fleet.n(0), &insert, &insert).ok();
    }
    fleet.converge();
    damage(&fleet, &[1], &for_each("UPDATE {} SET n = 200").join(";"));
    // Both refuse, so the lead stays where it is.
    for (node, select) in fleet
        .all()
        .iter()
        .flat_map(|it| for_each("SELECT * FROM {}").into_iter().map(move |sql| (it, sql)))
    {
        eventually("it refuses the table", || node.query("", &select).status == 503);
    }
    decided(&fleet.n(0), "a leader", BUMP).ok();
    let chosen = 1 - leader(&fleet);
    let node = fleet.n(chosen);
    for table in &tables {
        let raise = format!("UPDATE {table} SET n = n + 1 RETURNING n");
        let raised = std::thread::scope(|scope| {
            let choice = scope
                .spawn(|| node.post(&format!("/v1/members/n{chosen}/choose/{table}"), "").ok());
            let is_decided = |it: &Reply| !matches!(it.status, 500 | 503);
            let tries = std::iter::repeat_with(|| node.write_keyed(table, "", &raise));
            let early =
                tries.take_while(|it| is_decided(it) || !choice.is_finished()).find(is_decided);
            early.unwrap_or_else(|| decided(&node, table, &raise))
        });
        assert_eq!(raised.ok()["results"][0]["rows"], json!([[101 + 100 * chosen]]), "{table}");
    }
}
