//! Where a rewritten statement could give another answer than the query, the query runs as written.

use meshrow_api::{Code, QueryEvent, Value};
use meshrow_live::Start;

use crate::harness::{BOUNDARIES, Node, numbers};
use crate::incremental::settle;

const REQUIRED: Start = Start { incremental: true, ..BOUNDARIES };

/// The two services of `web` come in one order by their ids, and in the other by their addresses.
fn node() -> Node {
    let mut node = Node::new(
        1,
        "CREATE TABLE services (id TEXT PRIMARY KEY, app TEXT, region TEXT, address TEXT,
            weight INTEGER, tag TEXT COLLATE NOCASE, meta TEXT);
        CREATE INDEX by_app ON services (app);
        CREATE INDEX by_region ON services (region, address);
        CREATE VIEW lists AS SELECT app, group_concat(address) AS list FROM services
            WHERE region = 'fra' GROUP BY app",
    );
    node.write(&format!(
        "{} INSERT INTO services SELECT 's' || i, 'app' || i, 'fra', i, 1, 'x', '{{}}' FROM n;
        INSERT INTO services VALUES ('a', 'web', 'fra', 'z', 1, 'x', '{{}}'),
            ('b', 'web', 'fra', 'y', 1, 'X', '{{}}'), ('c', 'db', 'iad', 'y', 1, 'x', 'not JSON')",
        numbers(5000)
    ));
    node
}

#[tokio::test]
async fn values_that_depend_on_the_order_of_rows_equal_the_querys() {
    let mut node = node();
    let grouped =
        |what| format!("SELECT app, {what} FROM services WHERE region = 'fra' GROUP BY app");
    for sql in [
        grouped("group_concat(address)"),
        grouped("json_group_array(id)"),
        grouped("address, max(weight)"),
        grouped("address"),
        grouped("min(tag)"),
        grouped("tag") + ", tag",
        "SELECT upper(list) FROM lists".into(),
        "SELECT app, group_concat(id) FROM services GROUP BY app ORDER BY app DESC".into(),
    ] {
        let mut client = node.subscribe(&*sql).await;
        node.write("UPDATE services SET weight = weight + 1, region = region WHERE app = 'web'");
        settle(&node, &mut client, &sql).await;
    }
}

#[tokio::test]
async fn they_stay_incremental_where_sqlite_meets_the_rows_alike() {
    let mut node = node();
    for sql in [
        "SELECT app, group_concat(address), tag FROM services GROUP BY app",
        "SELECT id, (SELECT address FROM services o WHERE o.app = s.app ORDER BY id DESC LIMIT 1)
            FROM services s WHERE id = 'a'",
        "SELECT id, (SELECT group_concat(id) FROM services o WHERE o.app = s.app) FROM services s",
    ] {
        let mut client =
            node.listen(sql, REQUIRED).await.unwrap_or_else(|it| panic!("{sql}: {it}"));
        client.step().await.unwrap();
        node.write("UPDATE services SET address = address || '0' WHERE id = 'b'");
        settle(&node, &mut client, sql).await;
    }
    let error = node.listen("SELECT * FROM lists", REQUIRED).await.err().unwrap();
    assert!(error.error.contains("depend on the order"), "{error}");
}

#[tokio::test]
async fn an_error_that_the_query_does_not_give_ends_no_stream() {
    let mut node = node();
    for (sql, stays_incremental) in [
        ("SELECT id FROM services WHERE meta ->> 'port' IS NULL AND region = 'fra'", true),
        ("SELECT id FROM services WHERE meta ->> 'port' IS NULL AND region = lower('FRA')", false),
    ] {
        let mut client = node.subscribe(sql).await;
        node.write("UPDATE services SET meta = meta || '!' WHERE id = 'c'");
        settle(&node, &mut client, sql).await;
        assert_eq!(client.listener.is_incremental(), stays_incremental, "{sql}");
        node.write("DELETE FROM services WHERE id = (SELECT max(id) FROM services)");
        settle(&node, &mut client, sql).await;
    }
    let mut client = node.subscribe("SELECT meta ->> 'port' FROM services WHERE id > 's'").await;
    node.write("UPDATE services SET meta = '{' WHERE id = 's1'");
    assert!(client.step().await.unwrap_err().contains("malformed JSON"));
    let error = node.listen("SELECT meta ->> 'port' FROM services", BOUNDARIES).await;
    assert_eq!(error.err().unwrap().code, Code::BadSql);
}

/// Follows each query through a write. Those that are marked must be incremental.
async fn follow_totals(queries: &[(&str, bool)]) {
    let mut node =
        Node::new(1, "CREATE TABLE t (id INTEGER PRIMARY KEY, part INTEGER, end INTEGER)");
    node.write(&format!("{} INSERT INTO t SELECT i, i % 10, i % 2 FROM n", numbers(1000)));
    for (sql, is_incremental) in queries {
        let mut client = node.subscribe(*sql).await;
        node.write("INSERT INTO t SELECT max(id) + 1, 7, 1 FROM t");
        settle(&node, &mut client, sql).await;
        assert!(client.listener.is_incremental() || !is_incremental, "{sql}");
    }
}

#[tokio::test]
async fn terms_after_a_case_keep_their_precedence() {
    let having = |it| format!("SELECT part, count(*) FROM t GROUP BY part, end HAVING {it}");
    follow_totals(&[
        (&having("count(*) > 500 AND CASE part WHEN 1 THEN 1 END OR part = 7"), true),
        (&having("count(*) > 5 AND CASE WHEN part = 1 OR part = 7 THEN 1 END"), true),
        (&having("count(*) > 500 AND CASE WHEN end AND part THEN 1 END OR part = 7"), false),
        (&having("CASE WHEN end OR part = 2 THEN count(*) END > 500 AND end OR part = 7"), false),
        ("SELECT count(*) > 500 AND CASE part WHEN 1 THEN 1 END OR part = 7 FROM t GROUP BY part, end", true),
    ])
    .await;
}

#[tokio::test]
async fn an_alias_in_having_keeps_its_affinity() {
    let sql = |item, it| format!("SELECT {item} AS x, count(*) FROM t GROUP BY part HAVING {it}");
    follow_totals(&[
        (&sql("CAST(part AS TEXT)", "x = 7"), true),
        (&sql("(part)", "x = '7' AND count(*) > 1"), true),
        (&sql("json_array(part)", "json_array(x) = '[[7]]'"), true),
        (&sql("CAST(part AS TEXT)", "count(*) > x"), false),
    ])
    .await;
}

#[tokio::test]
async fn json_stays_json_through_min_and_max() {
    follow_totals(&[
        ("SELECT json_object('top', max(json_array(id))) FROM t GROUP BY part", false),
        ("SELECT json_array(min(j)) FROM (SELECT json_array(id) AS j FROM t)", false),
        ("SELECT json_object('top', max(id)) FROM t GROUP BY part", true),
    ])
    .await;
}

/// The first cells of the first result, in the order in which they come.
async fn first_cells(node: &Node, sql: &str) -> Vec<Value> {
    let (mut client, mut firsts) = (node.listen(sql, BOUNDARIES).await.unwrap(), Vec::new());
    loop {
        match client.event().await {
            QueryEvent::Row(_, cells) => firsts.push(cells[0].clone()),
            QueryEvent::EndOfQuery { .. } => return firsts,
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_first_result_is_in_order_though_a_second_run_gives_other_cells() {
    let mut node = Node::new(1, "CREATE TABLE t (id INTEGER PRIMARY KEY, part INTEGER, x REAL)");
    // SQLite's sum of part 9 loses the least term, which the kept sum does not.
    node.write(&format!(
        "{} INSERT INTO t SELECT i, i % 3, i FROM n;
        INSERT INTO t VALUES (-3, 9, 9007199254740992.0), (-2, 9, 1.0), (-1, 9, 1e-30)",
        numbers(30_000)
    ));
    let clock = "unixepoch('subsec') + random()";
    for sql in [
        format!("SELECT part, count(*), {clock} FROM t GROUP BY part ORDER BY 1 DESC"),
        format!(
            "SELECT id, {clock} FROM t WHERE id < 0 UNION ALL SELECT 0, {clock} ORDER BY 1 DESC"
        ),
        "SELECT part, sum(x) FROM t GROUP BY part ORDER BY 1 DESC".into(),
    ] {
        // The second listener joins a subscription that is running.
        for _ in 0..2 {
            let firsts = first_cells(&node, &sql).await;
            assert!(firsts.len() == 4, "{sql}: {firsts:?}");
            assert!(firsts.is_sorted_by(|a, b| a.as_i64() > b.as_i64()), "{sql}: {firsts:?}");
        }
    }
}
