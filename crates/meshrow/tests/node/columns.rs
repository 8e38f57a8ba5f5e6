//! Changes to columns, beside a writer that has not heard of them.

use serde_json::{Value, json};

use crate::catch_up::{await_dropped_pushes, counter, write_much};
use crate::harness::{TestFleet, eventually};

#[test]
fn old_rows_and_late_writes_keep_their_values_through_each_change_to_a_column() {
    for direct in ["--direct-apply=false", "--direct-apply=true"] {
        change_beside_a_cut_off_writer(&TestFleet::up_with(3, 1, &[direct]), 0, |_| ());
    }
}

#[test]
fn they_do_so_when_snapshots_carry_them() {
    let fleet = TestFleet::up(3, 1);
    change_beside_a_cut_off_writer(&fleet, 100, await_dropped_pushes);
    eventually("each half has counted its snapshot", || {
        let [a, b, apart] = [0, 1, 2].map(|at| counter(&fleet.n(at), "snapshots_installed"));
        a + b > 0 && apart > 0
    });
}

#[test]
fn changed_columns_match_after_a_flood_of_queued_pushes() {
    change_beside_a_cut_off_writer(&TestFleet::up(3, 1), 100, |_| ());
}

#[test]
fn a_large_tables_default_changes_while_every_node_inserts() {
    let fleet = TestFleet::up(3, 1);
    write_much(&fleet.n(0), 0, 10);
    let token = fleet.n(0).migrate("ALTER TABLE items ADD round INT DEFAULT 0").token();
    let told: Vec<_> = std::thread::scope(|scope| {
        let writers = [0, 1, 2].map(|at| {
            let (node, token) = (fleet.n(at), &token);
            scope.spawn(move || {
                node.rows_after(token, "SELECT 1");
                let (mut told, mut id) = (Vec::new(), (at + 1) * 1_000_000);
                eventually("an insert gets the last default", || {
                    id += 1;
                    let insert =
                        format!("INSERT INTO items (id) VALUES ({id}) RETURNING id, round");
                    told.push(node.write(&insert).ok()["results"][0]["rows"][0].clone());
                    told[told.len() - 1][1] == 5
                });
                told
            })
        });
        for round in 1..=5 {
            fleet.n(0).migrate(&format!("ALTER TABLE items ALTER round SET DEFAULT {round}")).ok();
        }
        writers.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    fleet.converge();
    let rows = Value::from_iter((1..=1000).map(|id| json!([id, 0])).chain(told));
    for node in fleet.all() {
        assert_eq!(node.rows("SELECT id, round FROM items"), rows);
    }
}

/// Each side also writes `bulk` large transactions.
fn change_beside_a_cut_off_writer(fleet: &TestFleet, bulk: u64, before_heal: fn(&TestFleet)) {
    let (node, apart) = (fleet.n(0), fleet.n(2));
    let table = "CREATE TABLE t (id SMALLINT PRIMARY KEY, \
                 state VARCHAR(4) NOT NULL DEFAULT 'up' CHECK (state IN ('up', 'down')))";
    node.migrate(table).ok();
    apart.rows_after(&node.write("INSERT INTO t (id) VALUES (1)").token(), "SELECT 1");
    fleet.partition("n2").unwrap();
    apart.write("INSERT INTO t (id) VALUES (2)").ok();
    for change in [
        "ADD weight INT NOT NULL DEFAULT 5",
        "ADD note TEXT",
        "ADD zone TEXT DEFAULT east",
        "ALTER COLUMN weight SET DEFAULT -7",
        "ALTER COLUMN weight SET DEFAULT (4 + 5)",
        "ALTER note SET DEFAULT 'new'",
        "ALTER zone DROP DEFAULT",
        "DROP CONSTRAINT t_state_check",
        "ALTER state TYPE VARCHAR(9)",
        "ALTER state SET DEFAULT 'draining'",
        "ALTER state DROP NOT NULL",
        "ALTER id TYPE BIGINT",
    ] {
        node.migrate(&format!("ALTER TABLE t {change}")).ok();
    }
    node.write("INSERT INTO t (id) VALUES (3)").ok();
    node.write("INSERT INTO t (id, state) VALUES (4, NULL)").ok();
    write_much(&apart, 10_000, bulk);
    write_much(&node, 20_000, bulk);
    before_heal(fleet);
    fleet.kill("n1").and_then(|_| fleet.start("n1")).and_then(|_| fleet.heal()).unwrap();
    fleet.converge();
    let rows = json!([
        [1, "up", 5, null, "east"],
        [2, "up", 5, null, "east"],
        [3, "draining", 9, "new", null],
        [4, null, 9, "new", null]
    ]);
    for node in fleet.all() {
        assert_eq!(node.rows("SELECT * FROM t"), rows);
    }
    apart.write("UPDATE t SET state = iif(id = 1, 'gone', NULL)").ok();
}
