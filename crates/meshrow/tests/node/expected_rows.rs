//! `expect_rows` fails a whole transaction, on every path that a write can take.

use std::process::Command;

use meshrow_client::{Client, Code, Statement, new_key};
use serde_json::{Value, json};

use crate::harness::{Http, Reply, TestFleet, numbers};

fn filled(nodes: usize) -> (TestFleet, Http) {
    let fleet = TestFleet::up(nodes, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, n INT)").ok();
    node.migrate("CREATE TABLE wins (k INT PRIMARY KEY)").ok();
    node.write(&format!("{} INSERT INTO t SELECT i, 0 FROM n", numbers(30_000))).ok();
    (fleet, node)
}

fn send(node: &Http, statements: Value) -> Reply {
    node.post("/v1/transactions", statements)
}

fn sums(node: &Http) -> Value {
    node.rows("SELECT sum(n), count(*), (SELECT count(*) FROM wins) FROM t")
}

#[test]
fn a_miss_writes_nothing_however_the_statement_runs() {
    let (fleet, node) = filled(2);
    let mut wins = 0..;
    for (sql, rows) in [
        ("UPDATE t SET n = n + 1 WHERE k = 7", 1_u64),
        ("UPDATE t SET n = n + 1 WHERE k = 7 AND n = -1", 0),
        ("UPDATE t SET n = n + 1 WHERE k < 4 RETURNING n", 3),
        ("INSERT INTO t VALUES (1, 5) ON CONFLICT DO NOTHING", 0),
        ("SELECT k FROM t WHERE k <= 2", 2),
        ("SELECT k FROM t WHERE k < 0", 0),
        // These are too slow for the writer.
        ("UPDATE t SET n = n + 1", 30_000),
        ("UPDATE t SET n = n + (SELECT length(hex(zeroblob(2e6))) > 0) WHERE k = 9", 1),
    ] {
        // A text that comes again takes the path by key, if it can.
        for wrong in [rows + 1, rows.checked_sub(1).unwrap_or(2), u64::MAX] {
            let mut run = |rows| {
                let first = json!(["INSERT INTO wins VALUES (?)", [wins.next()]]);
                send(&node, json!([first, {"query": sql, "expect_rows": rows}]))
            };
            let before = sums(&node);
            let refusal = run(wrong).refused(409, "conflict", &format!("the count was {rows}"));
            assert_eq!((&refusal["statement"], sums(&node)), (&json!(1), before), "{sql}");
            run(rows).ok();
        }
    }
    fleet.converge();
    assert_eq!(sums(&fleet.n(1)), json!([[90_015, 30_000, 24]]));

    let miss = json!({"query": "DELETE FROM t WHERE k = 0", "expect_rows": 1});
    send(&node, json!([miss, "INSERT INTO t VALUES (1, 1)"])).refused(409, "conflict", "was 0");
}

#[test]
fn of_one_nodes_clients_only_one_wins_each_compare_and_set() {
    let (_fleet, node) = filled(1);
    let race = || {
        let won = (0..100).filter(|_| {
            let seen = node.rows("SELECT n FROM t WHERE k = 1")[0][0].as_u64().unwrap();
            let query = "UPDATE t SET n = ? WHERE k = 1 AND n = ?";
            let swap = json!({"query": query, "params": [seen + 1, seen], "expect_rows": 1});
            let reply = send(&node, json!([swap, ["INSERT INTO wins VALUES (?)", [seen]]]));
            reply.status == 200 || reply.refused(409, "conflict", "was 0").is_null()
        });
        won.count()
    };
    let won: usize = std::thread::scope(|scope| {
        [(); 6].map(|()| scope.spawn(race)).into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert!((100..600).contains(&won), "{won}");
    assert_eq!(sums(&node), json!([[won, 30_000, won]]));
}

#[test]
fn a_keyed_retry_gets_its_first_success_and_a_miss_leaves_the_key_unused() {
    let (fleet, node) = filled(1);
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), Client::new(&node.url));
    let (client, idempotency_key) = (client.unwrap(), Some(new_key()));
    let options = meshrow_client::WriteOptions { idempotency_key, ..Default::default() };
    let swap = |rows| {
        let swap = Statement::new("UPDATE t SET n = 2 WHERE k = 1 AND n = ?", [1.into()]);
        runtime.block_on(client.execute_with(&[swap.expecting(rows)], &options))
    };
    assert_eq!(swap(1).unwrap_err().code(), Some(Code::Conflict));
    node.write("UPDATE t SET n = 1 WHERE k = 1").ok();
    let token = swap(1).unwrap().token;
    assert_eq!(swap(1).unwrap().token, token);
    assert!(swap(0).unwrap_err().to_string().contains("different"));
    fleet.kill("n0").unwrap();
    fleet.start("n0").unwrap();
    node.await_health();
    let swap = Statement::new("UPDATE t SET n = 2 WHERE k = 1 AND n = ?", [1.into()]).expecting(1);
    let client = Client::new(&node.url).unwrap();
    assert_eq!(runtime.block_on(client.execute_with(&[swap], &options)).unwrap().token, token);
}

#[test]
fn requests_that_would_not_heed_a_count_refuse_it() {
    let (_fleet, node) = filled(1);
    let with_count = |sql| json!({"query": sql, "expect_rows": 1});
    for (path, body) in [
        ("/v1/queries", with_count("SELECT 1")),
        ("/v1/subscriptions", with_count("SELECT 1")),
        ("/v1/subscriptions/several", json!([with_count("SELECT 1")])),
        ("/v1/migrations", json!([with_count("DROP TABLE t")])),
    ] {
        node.post(path, body).refused(400, "bad_request", "only a transaction");
    }
    for count in [json!(-1), json!(1.5), json!("1")] {
        let body = json!([{"query": "DELETE FROM t", "expect_rows": count}]);
        send(&node, body).refused(400, "bad_request", "expected u64");
    }
    assert_eq!(sums(&node), json!([[0, 30_000, 0]]));
}

#[test]
fn exec_takes_a_count_for_each_statement() {
    let (_fleet, node) = filled(1);
    let exec = |counts: &str, sql: &str| {
        let mut exec = Command::new(env!("CARGO_BIN_EXE_meshrow"));
        exec.args(["exec", "--url", &node.url, "--expect-rows", counts, sql]);
        let output = exec.output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let swap =
        "INSERT INTO wins SELECT count(*) FROM wins; UPDATE t SET n = 1 WHERE k = 1 AND n = 0";
    assert_eq!(exec("any,1", swap), (true, String::new()));
    for (counts, sql, words) in [
        ("any,1", swap, "the count was 0"),
        ("1", swap, "each of the 2 statements"),
        ("one", "DELETE FROM t", "a number or `any`"),
        ("", "DELETE FROM t", "a number or `any`"),
        ("0", "DROP TABLE t", "a schema change"),
    ] {
        let (is_ok, error) = exec(counts, sql);
        assert!(!is_ok && error.contains(words), "{counts}: {error}");
    }
    assert_eq!(sums(&node), json!([[1, 30_000, 1]]));
}
