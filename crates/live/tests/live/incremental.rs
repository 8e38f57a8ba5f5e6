//! Which subscriptions cost only what changes, and how streams show what they have passed.

use std::time::Duration;

use meshrow_api::{Code, QueryEvent, Statement};
use meshrow_live::{Checked, Start};

use crate::harness::{BOUNDARIES, Client, Node, numbers};

const REQUIRED: Start = Start { incremental: true, ..BOUNDARIES };

/// It has `rows` services, with a route and a check each.
fn node(rows: u64) -> Node {
    let mut node = Node::new(
        1,
        "CREATE TABLE services (id INTEGER PRIMARY KEY, app TEXT NOT NULL, weight REAL);
        CREATE TABLE routes (host TEXT PRIMARY KEY, service INTEGER NOT NULL, note TEXT);
        CREATE INDEX by_service ON routes (service);
        CREATE TABLE checks (service INTEGER, name TEXT, ok INTEGER, PRIMARY KEY (service, name));
        CREATE VIEW backends AS SELECT host, s.* FROM routes JOIN services s ON s.id = service;
        CREATE VIEW healthy AS SELECT * FROM backends b
            WHERE NOT EXISTS (SELECT 1 FROM checks WHERE service = b.id AND NOT ok);
        CREATE VIEW names AS SELECT host FROM routes UNION ALL SELECT app FROM services;
        CREATE VIEW passing AS SELECT service, sum(ok) AS ok FROM checks GROUP BY service;
        CREATE VIEW apps AS SELECT app, count(*) FROM services GROUP BY app",
    );
    let n = numbers(rows);
    node.write(&format!(
        "{n} INSERT INTO services SELECT i, 'app' || (i % 7), i / 10.0 FROM n;
        {n} INSERT INTO routes SELECT 'h' || i, i, NULL FROM n;
        {n} INSERT INTO checks SELECT i, 'http', 1 FROM n"
    ));
    node
}

/// Checks that the stream, once it has passed every write, equals a fresh query.
pub async fn settle(node: &Node, client: &mut Client, sql: &str) {
    let position = node.live.position(&client.listener.id().to_string()).await.unwrap();
    while client.last_id < position {
        client.step().await.unwrap();
    }
    assert!(client.result() == node.query(&sql.into()), "{sql}");
}

#[tokio::test]
async fn joins_anti_joins_views_unions_and_totals_are_incremental_and_right_on_disk() {
    let mut node = node(20_000);
    let mut clients = Vec::new();
    for sql in [
        "SELECT host, app FROM routes JOIN services ON id = service",
        "SELECT id, host FROM services LEFT JOIN routes ON service = id",
        "SELECT id FROM services WHERE NOT EXISTS (SELECT 1 FROM routes WHERE service = id)",
        "SELECT host FROM routes r WHERE service NOT IN (SELECT service FROM checks WHERE NOT ok)",
        "SELECT host, (SELECT count(*) FROM checks c WHERE c.service = r.service) FROM routes r",
        "SELECT * FROM healthy",
        "SELECT host, weight FROM healthy ORDER BY weight",
        "SELECT app FROM healthy WHERE host = 'h1'",
        "SELECT upper(host) FROM names",
        "SELECT host FROM routes UNION ALL SELECT app FROM services UNION ALL SELECT 'default'",
        "WITH bad AS (SELECT * FROM checks WHERE NOT ok) SELECT host FROM routes JOIN bad USING (service)",
        "SELECT service FROM passing WHERE ok = 0",
        "SELECT * FROM apps",
        "SELECT DISTINCT app FROM services",
        "SELECT count(*), sum(weight), min(weight), max(host) FROM healthy",
        "SELECT app, avg(weight), min(id) FROM services GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM names",
    ] {
        let mut client =
            node.listen(sql, REQUIRED).await.unwrap_or_else(|it| panic!("{sql}: {it}"));
        client.step().await.unwrap();
        clients.push((sql, client));
    }
    for write in [
        "UPDATE routes SET service = 9 WHERE host = 'h2'; UPDATE checks SET ok = 0 WHERE service = 1",
        "DELETE FROM routes WHERE service = 9; UPDATE services SET app = 'new' WHERE id = 3",
        "DELETE FROM services WHERE id < 17000",
        "UPDATE checks SET ok = 0 WHERE service > 19990; INSERT INTO routes VALUES ('h2', 17001, 'x')",
    ] {
        node.write(write);
        for (sql, client) in &mut clients {
            settle(&node, client, sql).await;
        }
    }
}

/// SQLite's own sum of these is not the nearest real, and depends on their order.
#[tokio::test]
async fn a_sum_of_reals_equals_a_fresh_querys_in_every_digit() {
    for weights in [&[1.0, 2f64.powi(-53), 1e-40][..], &[1e100, -1e100, 1e50, -1e50, 1.0]] {
        for sql in [
            "SELECT sum(weight), total(weight), avg(weight) FROM services",
            "SELECT app, sum(weight) FROM services GROUP BY app",
            "SELECT app, sum(weight) FROM services WHERE id BETWEEN 1 AND 999 GROUP BY app",
            "SELECT id, (SELECT sum(weight) FROM services WHERE app = s.app AND id < 99) FROM services s",
            "SELECT host, (SELECT sum(weight) FROM services WHERE app = note) FROM routes",
        ] {
            let mut node = node(1);
            node.migrate("CREATE INDEX by_app ON services (app, weight)");
            node.write("UPDATE services SET weight = 0; UPDATE routes SET note = 'app1'");
            let mut client = node.listen(sql, BOUNDARIES).await.unwrap();
            client.step().await.unwrap();
            for weight in weights {
                node.write(&format!(
                    "INSERT INTO services SELECT max(id) + 1, 'app1', {weight:e} FROM services"
                ));
                settle(&node, &mut client, sql).await;
            }
        }
    }
}

#[tokio::test]
async fn a_client_that_requires_it_is_told_why_a_subscription_is_not_incremental() {
    let mut node = node(300);
    for (sql, reason) in [
        ("SELECT host FROM routes ORDER BY note LIMIT 3", "any row of routes"),
        ("SELECT host FROM routes WHERE service < unixepoch()", "the clock"),
        ("SELECT host FROM routes JOIN services ON id < service AND id < 3", "no plain equality"),
        ("SELECT host FROM routes JOIN services ON app = note", "may need an index"),
    ] {
        let error = node.listen(sql, REQUIRED).await.err().unwrap();
        assert!(error.code == Code::BadRequest && error.error.contains(reason), "{sql}: {error}");
        assert!(!node.subscribe(sql).await.listener.is_incremental());
    }
    let sql = "SELECT host, app FROM routes JOIN services ON id = service";
    let mut client = node.listen(sql, REQUIRED).await.unwrap();
    client.step().await.unwrap();
    node.migrate("DROP INDEX by_service");
    assert!(client.step().await.unwrap_err().contains("not incremental"));
}

#[tokio::test]
async fn a_schema_change_runs_again_only_the_queries_that_it_bears_on() {
    let mut node = node(1);
    // It gives a new value at each run, and nothing tells the planner so.
    let sql = "SELECT host, unixepoch('subse' || 'c') FROM routes";
    let (mut client, count) = (node.subscribe(sql).await, "SELECT count(*) FROM sqlite_schema");
    let mut tables = node.subscribe(count).await;
    let id = client.listener.id().to_string();
    // A move to another lane runs it again too, so let it come to rest.
    let mut before = 0;
    while std::mem::replace(&mut before, node.live.position(&id).await.unwrap()) != before {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    tokio::time::sleep(Duration::from_millis(5)).await;
    node.migrate("CREATE TABLE other (id PRIMARY KEY); ALTER TABLE checks ADD COLUMN note");
    assert_eq!(node.live.position(&id).await.unwrap(), before);
    settle(&node, &mut tables, count).await;
    node.migrate("ALTER TABLE routes ADD COLUMN more");
    while client.last_id <= before {
        client.changes().await;
    }
}

#[tokio::test]
async fn a_stream_that_is_behind_says_so_until_it_has_caught_up() {
    let mut node = node(1);
    let slow = numbers(1).replace("< 1", "< (SELECT max(weight) FROM services)");
    let mut client = node.subscribe(format!("{slow} SELECT total(i) < 0 FROM n")).await;
    node.write("UPDATE services SET weight = 1e7");
    let mut behind = async || match client.event().await {
        QueryEvent::Boundary { behind, .. } => behind,
        other => panic!("{other:?}"),
    };
    assert!(behind().await.is_some_and(|seconds| seconds >= 1.0));
    while behind().await.is_some() {}
}

#[tokio::test]
async fn a_stream_of_several_queries_shows_them_all_at_one_moment() {
    let mut node = node(2000);
    let statements =
        ["SELECT host FROM routes", "SELECT count(*) FROM services"].map(Statement::from);
    let anyone = meshrow_store::Caller::unlimited();
    let bad = Checked::several(
        vec![statements[0].clone(), "SELECT nothing".into()],
        &node.readers,
        anyone,
    );
    assert_eq!(bad.err().unwrap().statement, Some(1));
    let checked = Checked::several(statements.to_vec(), &node.readers, anyone).unwrap();
    let mut client = Client::new(node.live.subscribe(checked, REQUIRED).await.unwrap());
    let writer = std::thread::spawn(move || {
        for id in 2001..=3000 {
            node.write(&format!("INSERT INTO services VALUES ({id}, '', 0); INSERT INTO routes VALUES ({id}, {id}, '')"));
        }
        node
    });
    let (mut routes, mut services) = (0, 0);
    loop {
        match client.event().await {
            QueryEvent::Of(query, event) => match (query, *event) {
                (_, QueryEvent::Columns(_)) => {}
                (0, _) => routes += 1,
                (_, QueryEvent::Row(_, cells) | QueryEvent::Change(_, _, cells, _)) => {
                    services = cells[0].as_i64().unwrap();
                }
                other => panic!("{other:?}"),
            },
            _ if routes == 3000 && services == 3000 => break,
            event => assert_eq!(routes, services, "{event:?}"),
        }
    }
    writer.join().unwrap();
}

#[tokio::test]
async fn groups_and_conditions_that_only_look_plain_stay_right() {
    let mut node = node(300);
    node.migrate("CREATE TABLE tags (id INTEGER PRIMARY KEY, tag TEXT COLLATE NOCASE, code TEXT)");
    node.write("INSERT INTO tags VALUES (1, 'a', '1'), (2, 'A', '2')");
    for (sql, write) in [
        ("SELECT count(*) FROM tags GROUP BY tag", "INSERT INTO tags VALUES (3, 'A', '3')"),
        ("SELECT upper(max(tag)) FROM tags", "INSERT INTO tags VALUES (4, 'B', '4')"),
        (
            "SELECT id FROM tags t WHERE (SELECT count(*) = 0 FROM checks WHERE 1 AND t.id = 1 AND 1)",
            "INSERT INTO tags VALUES (5, 'c', '5')",
        ),
        (
            "SELECT t.id, x FROM tags t JOIN (SELECT id AS x FROM tags UNION ALL SELECT code FROM tags)
                ON x = t.id WHERE x <> 1",
            "UPDATE tags SET code = '1' WHERE id = 2",
        ),
    ] {
        let mut client = node.subscribe(sql).await;
        node.write(write);
        settle(&node, &mut client, sql).await;
    }
}

#[tokio::test]
async fn a_sum_of_reals_keeps_no_trace_of_a_term_that_is_gone() {
    let (mut node, sql) = (node(300), "SELECT sum(weight), avg(weight) FROM services");
    let mut client = node.subscribe(sql).await;
    for weight in ["1e25", "0.1", "9e999", "'3 apples'", "NULL"] {
        node.write(&format!("UPDATE services SET weight = {weight} WHERE id = 5"));
        settle(&node, &mut client, sql).await;
    }
}

#[tokio::test]
async fn an_update_of_columns_that_a_query_does_not_read_leaves_it_alone() {
    let mut node = node(5000);
    // A row gets a new value whenever it is computed. The result is too large to change lanes.
    let sql = "SELECT app, unixepoch('subse' || 'c'), hex(zeroblob(300)) FROM services";
    let id = node.subscribe(sql).await.listener.id().to_string();
    let before = node.live.position(&id).await.unwrap();
    tokio::time::sleep(Duration::from_millis(5)).await;
    node.write("UPDATE services SET weight = 5 WHERE id = 1");
    assert_eq!(node.live.position(&id).await.unwrap(), before);
    node.write("UPDATE services SET app = app WHERE id = 1");
    assert_eq!(node.live.position(&id).await.unwrap(), before + 1);
}

#[tokio::test]
async fn a_first_result_that_is_old_when_it_ends_says_so() {
    let mut node = node(1);
    let mut client = node.listen("SELECT app FROM services", BOUNDARIES).await.unwrap();
    node.write("UPDATE services SET app = 'new'");
    tokio::time::sleep(Duration::from_millis(1100)).await;
    loop {
        if let QueryEvent::EndOfQuery { behind, .. } = client.event().await {
            return assert!(behind.is_some_and(|seconds| seconds >= 1.0));
        }
    }
}

#[tokio::test]
async fn a_column_counts_as_read_however_the_query_comes_to_it() {
    let mut node = node(5);
    node.migrate(
        "CREATE TABLE pairs (id INTEGER PRIMARY KEY, weight REAL);
        CREATE TABLE doubled (id INTEGER PRIMARY KEY, half, whole AS (2 * half))",
    );
    node.write("INSERT INTO pairs VALUES (1, 9); INSERT INTO doubled (id, half) VALUES (1, 1)");
    for (sql, update) in [
        ("SELECT app FROM services NATURAL JOIN pairs", "UPDATE services SET weight = 9"),
        ("SELECT (1, 7) IN pairs", "UPDATE pairs SET weight = 7"),
        ("SELECT p.* FROM pairs p", "UPDATE pairs SET weight = 6"),
        ("SELECT whole FROM doubled", "UPDATE doubled SET half = 2"),
        ("SELECT * FROM apps", "UPDATE services SET app = 'one'"),
        ("SELECT host FROM routes LIMIT 1", "UPDATE routes SET service = -service"),
    ] {
        let (mut client, before) = (node.subscribe(sql).await, node.query(&sql.into()));
        node.write(update);
        assert_ne!(node.query(&sql.into()), before, "{sql}");
        settle(&node, &mut client, sql).await;
    }
}
