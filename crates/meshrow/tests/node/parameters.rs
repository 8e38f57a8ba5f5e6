//! Numbered parameters take the value with their number, on every path.

use std::process::Command;

use meshrow_client::{Client, Statement};
use serde_json::json;

use crate::harness::{TestFleet, numbers};

#[test]
fn a_numbered_parameter_takes_the_value_with_its_number() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, n INT, at TIMESTAMP)").ok();
    node.write(&format!("{} INSERT INTO t SELECT i, 0, NULL FROM n", numbers(30_000))).ok();
    let write = |sql: &str, values| node.post("/v1/transactions", json!([[sql, values]])).ok();
    for (key, sign) in (1..).zip(["$", "?", ":", "@"]) {
        write(&format!("UPDATE t SET n = {sign}2 WHERE k = {sign}1"), json!([key, 9]));
        let query = json!([format!("SELECT {sign}2, n FROM t WHERE k = {sign}1"), [key, 7]]);
        assert_eq!(node.post("/v1/queries", query).rows(), json!([[7, 9]]), "{sign}");
    }
    write("INSERT INTO t (at, n, k) VALUES ($3, $2, $1)", json!([0, 5, "2027-01-02T03:04:05Z"]));
    assert_eq!(node.rows("SELECT * FROM t WHERE k = 0"), json!([[0, 5, "2027-01-02 03:04:05"]]));
    // This one is too slow for the writer.
    write("UPDATE t SET n = $2 WHERE k > $1", json!([10, 20]));
    assert_eq!(node.rows("SELECT min(k), count(*) FROM t WHERE n = 20"), json!([[11, 29_990]]));

    let ask = "SELECT $2 AS tag, n FROM t WHERE k = $1";
    let mut query = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    query.args(["query", ask, "--param=1", "--param=x", "--format=csv", "--url", &node.url]);
    assert_eq!(
        String::from_utf8(query.output().unwrap().stdout).unwrap().lines().last(),
        Some("x,9")
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, ask) =
            (Client::new(&node.url).unwrap(), Statement::new(ask, [1.into(), "x".into()]));
        let row = client.query(ask.clone()).await.unwrap().next().await.unwrap();
        assert_eq!(row.unwrap(), ["x".into(), 9.into()]);
        let seen = format!("{:?}", client.subscribe(ask).next().await.unwrap());
        assert!(seen.contains(r#"Text("x"), Integer(9)"#), "{seen}");
    });
}

#[test]
fn parameters_that_do_not_match_their_values_are_refused() {
    let fleet = TestFleet::up(1, 1);
    for (sql, values, words) in [
        ("DELETE FROM items WHERE id = $2", json!([1]), "takes 2 parameters, and got 1"),
        ("DELETE FROM items WHERE id IN ($1, $3)", json!([1, 3]), "takes 3 parameters, and got 2"),
        ("DELETE FROM items WHERE id = $1", json!([1, 2]), "takes 1 parameters, and got 2"),
        ("DELETE FROM items WHERE id IN (?, $1)", json!([1, 2]), "mixes numbered"),
        ("DELETE FROM items WHERE id IN (:a, $1)", json!([1, 2]), "mixes numbered"),
        ("DELETE FROM items WHERE id IN (:a, ?1)", json!({"a": 1, "1": 2}), "mixes numbered"),
        ("DELETE FROM items WHERE id IN ($1, $2)", json!({"1": 1}), "no value was given"),
    ] {
        let reply = fleet.n(0).post("/v1/transactions", json!([[sql, values]]));
        reply.refused(400, "bad_request", words);
    }
}
