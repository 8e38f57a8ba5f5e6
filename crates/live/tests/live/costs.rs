//! What the manual calls incremental is so, and what reads a whole table for each write is not called so.

use meshrow_api::Statement;
use meshrow_live::Start;

use crate::harness::{BOUNDARIES, Client, Node, numbers};
use crate::incremental::settle;

const REQUIRED: Start = Start { incremental: true, ..BOUNDARIES };

fn node(rows: u64) -> Node {
    let mut node = Node::new(
        1,
        "CREATE TABLE services (id INTEGER PRIMARY KEY, app TEXT, status TEXT, port INTEGER, note TEXT);
        CREATE INDEX by_app ON services (app);
        CREATE INDEX by_status ON services (status);
        CREATE TABLE routes (host TEXT PRIMARY KEY, app TEXT);
        CREATE INDEX routes_by_app ON routes (app);
        CREATE VIEW backends AS SELECT s.app name, s.port 'number' FROM services s;
        CREATE VIEW healthy AS SELECT app, count(*) AS up FROM services WHERE status = 'up' GROUP BY app",
    );
    node.write(&format!(
        "{} INSERT INTO services SELECT i, 'app' || (i / 10), 'up', i % 100, NULL FROM n;
        INSERT INTO routes SELECT DISTINCT app, app FROM services",
        numbers(rows)
    ));
    node
}

async fn required(node: &Node, query: impl Into<Statement>) -> Client {
    let query = query.into();
    let listened = node.listen(query.clone(), REQUIRED).await;
    let mut client = listened.unwrap_or_else(|it| panic!("{}: {it}", query.sql));
    client.step().await.unwrap();
    client
}

#[tokio::test]
async fn spelling_does_not_decide_what_is_incremental() {
    let mut node = node(3000);
    for (at, sql) in [
        "SELECT host, number FROM routes JOIN backends ON name = app",
        "SELECT port p, count(*) n FROM services GROUP BY port",
        "SELECT port, count(*) FROM services GROUP BY port HAVING port > '80'",
        "SELECT port + 1, count(*) FROM services s GROUP BY port
            HAVING (s.port BETWEEN 3 AND 9 OR count(*) <> 30) AND port <> 4",
        "SELECT port / 10 tens, max(id) FROM services GROUP BY tens HAVING tens > 2",
        "SELECT min(id) FILTER (WHERE port = 80), max(id) FILTER (WHERE port = 81) FROM services",
        "SELECT id, note IS NOT NULL, note NOT NULL, note COLLATE nocase, NOT port FROM services",
    ]
    .into_iter()
    .enumerate()
    {
        let mut client = required(&node, sql).await;
        for port in [80, 81, 5] {
            node.write(&format!(
                "UPDATE services SET port = {port} WHERE id IN ({at} + 1, 2999 - {at})"
            ));
            settle(&node, &mut client, sql).await;
        }
    }
}

#[tokio::test]
async fn a_search_by_a_constant_does_not_pass_for_a_lookup() {
    let mut node = node(3000);
    let sql = "SELECT host, up FROM routes r LEFT JOIN healthy h ON h.app = r.app";
    let error = node.listen(sql, REQUIRED).await.err().unwrap();
    assert!(error.error.contains("may read all of services"), "{error}");
    for sql in [
        "SELECT host, up FROM routes r JOIN healthy h ON h.app = r.app",
        "SELECT host, id FROM routes r LEFT JOIN services s ON s.app = r.app AND status = 'up'",
        "SELECT host, id FROM routes r JOIN services s ON s.app = r.app WHERE status = 'up'",
        "SELECT app, count(DISTINCT port) FROM services WHERE status = 'up' GROUP BY app",
    ] {
        let mut client = required(&node, sql).await;
        node.write("UPDATE services SET status = iif(status = 'up', 'down', 'up') WHERE id = 7");
        settle(&node, &mut client, sql).await;
    }
}

#[tokio::test]
async fn pinned_rows_count_however_long_they_take_to_find() {
    let mut node = node(1);
    // Each lookup takes a while, and few of SQLite's steps.
    node.migrate(
        "CREATE TABLE slow (id INTEGER PRIMARY KEY, app TEXT, n INTEGER,
            link TEXT AS (substr(hex(zeroblob(200000 + id)), 1, 1)));
        CREATE INDEX slow_by_app ON slow (app)",
    );
    node.write(&format!(
        "{} INSERT INTO slow (id, app, n) SELECT i, 'web', i FROM n;
        INSERT INTO routes VALUES ('0', 'web')",
        numbers(200)
    ));
    let sql =
        "SELECT n FROM slow s JOIN routes ON host = link WHERE s.app = 'web' ORDER BY n LIMIT 3";
    let mut client = required(&node, sql).await;
    node.write("UPDATE slow SET n = -1 WHERE id = 9");
    settle(&node, &mut client, sql).await;
    assert!(client.listener.is_incremental());
}

#[tokio::test]
async fn the_least_values_of_many_groups_stay_right_as_their_candidates_run_out() {
    let (mut node, sql) =
        (node(90_000), "SELECT app, min(id + port), max(id) FROM services GROUP BY app");
    let mut client = required(&node, sql).await;
    for write in [
        "DELETE FROM services WHERE id IN (89980, 89981, 89982, 89988, 89989)",
        "UPDATE services SET app = 'app8998' WHERE id IN (5, 6, 7)",
        "UPDATE services SET port = 1000000 WHERE id IN (5, 6, 7, 89983)",
        "DELETE FROM services WHERE id > 80000 AND id % 10 < 4",
    ] {
        node.write(write);
        settle(&node, &mut client, sql).await;
    }
}

#[tokio::test]
async fn a_value_that_is_converted_for_its_column_still_pins_rows() {
    let mut node = node(1);
    node.migrate("CREATE TABLE certificates (id UUID PRIMARY KEY, host TEXT)");
    let sql = "SELECT host FROM certificates WHERE id = :id LIMIT 1";
    let id = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11";
    let query: Statement = serde_json::from_value(serde_json::json!([sql, {":id": id}])).unwrap();
    let mut client = required(&node, query).await;
    node.write(&format!("INSERT INTO certificates VALUES ('{}', 'shop')", id.to_lowercase()));
    assert_eq!(client.changes().await, [r#"Insert ["shop"]"#]);
}
