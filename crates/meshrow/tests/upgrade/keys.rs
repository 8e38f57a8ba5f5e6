//! Idempotency keys in a fleet that runs two releases.

use meshrow_client::new_key;
use serde_json::json;

use crate::harness::{BINARY, Http, Reply, eventually};
use crate::mixed::Mixed;

/// Asks until the node can answer, as a client does while a leader is being chosen.
fn answered(mut ask: impl FnMut() -> Reply) -> String {
    let mut reply = None;
    eventually("it is answered", || !matches!(reply.insert(ask()).status, 500 | 503));
    reply.unwrap().token()
}

#[test]
#[ignore = "needs the previous release's program"]
fn no_uuid_runs_again_once_an_old_node_has_dropped_the_outcomes() {
    for kind in ["", "WITH (consistency = 'linearizable')"] {
        assert_eq!(retry_without_outcomes(new_key, kind), (409, 1), "{kind}");
    }
}

/// See `journal/bugs/outcomes_go_with_the_last_linearizable_table.md`.
#[test]
#[ignore = "needs the previous release's program"]
fn known_issue_that_a_bare_key_runs_again_once_an_old_node_has_dropped_the_outcomes() {
    assert_eq!(retry_without_outcomes(|| "bare".into(), ""), (200, 2), "the issue is gone");
}

/// Gives the status of a claim's retry on a new table of this `kind`, and how often it has run.
fn retry_without_outcomes(make_key: fn() -> String, kind: &str) -> (u16, u64) {
    let mixed = Mixed::up(2, 1);
    mixed.restart(1, BINARY);
    let (old, new) = (&mixed.nodes[0], &mixed.nodes[1]);
    let migrate = |node: &Http, ddl: &str| {
        let (key, url) = (new_key(), format!("{}/v1/migrations", node.url));
        let request = || node.agent.post(&url).header("Idempotency-Key", &key);
        let token = answered(|| Reply::of(request().send(json!([ddl]).to_string())));
        [old, new].iter().for_each(|it| _ = it.rows_after(&token, "SELECT 1"));
    };
    migrate(new, "CREATE TABLE t (id INT PRIMARY KEY) WITH (consistency = 'linearizable')");
    let key = make_key();
    let both = json!(["DELETE FROM t", "INSERT INTO items SELECT count(*), 'paid' FROM items"]);
    let request = || new.agent.post(format!("{}/v1/transactions", new.url));
    let pay = || Reply::of(request().header("Idempotency-Key", &key).send(both.to_string()));
    answered(pay);
    migrate(new, "DROP TABLE t");
    migrate(old, "CREATE TABLE unrelated (id INT PRIMARY KEY)");
    migrate(new, &format!("CREATE TABLE t (id INT PRIMARY KEY) {kind}"));
    let mut status = 0;
    eventually("it is answered", || {
        status = pay().status;
        !matches!(status, 500 | 503)
    });
    answered(|| new.write_keyed(&new_key(), "", "DELETE FROM unrelated"));
    (status, new.count())
}
