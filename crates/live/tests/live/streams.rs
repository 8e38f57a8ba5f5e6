//! What listeners are sent, and when they must start over.

use meshrow_api::{Code, QueryEvent, Statement};
use meshrow_live::Start;

use crate::harness::{BOUNDARIES, Client, Node, numbers};

fn node() -> Node {
    let schema = "CREATE TABLE services (id INTEGER PRIMARY KEY, app TEXT);
        CREATE TABLE checks (service INTEGER, name TEXT, ok INTEGER, PRIMARY KEY (service, name))";
    Node::new(1, schema)
}

fn from(id: u64) -> Start {
    Start { from: Some(id), ..BOUNDARIES }
}

#[tokio::test]
async fn the_null_side_of_a_left_join_follows_the_other_table() {
    for filter in ["", "AND s.id = 1"] {
        let mut node = node();
        node.write("INSERT INTO services VALUES (1, 'shop')");
        let sql = format!(
            "SELECT s.id FROM services s LEFT JOIN checks c ON c.service = s.id AND NOT c.ok
             WHERE c.service IS NULL {filter}"
        );
        let mut client = node.subscribe(sql).await;
        node.write("INSERT INTO checks VALUES (1, 'http', 0)");
        assert_eq!(client.changes().await, ["Delete [1]"]);
        node.write("DELETE FROM checks");
        assert_eq!(client.changes().await, ["Insert [1]"]);
    }
}

#[tokio::test]
async fn a_stream_converts_the_values_that_it_compares_with_a_time() {
    let mut node = node();
    node.migrate("CREATE TABLE certs (id INTEGER PRIMARY KEY, seen TIMESTAMPTZ, since TEXT)");
    let mut client = node.subscribe("SELECT id FROM certs WHERE seen > since").await;
    node.write(
        "INSERT INTO certs VALUES (1, '2027-01-05 20:00:00', '2027-01-05T09:00:00Z'),
            (2, '2027-01-05 08:00:00', '2027-01-05T09:00:00Z')",
    );
    assert_eq!(client.changes().await, ["Insert [1]"]);
}

#[tokio::test]
async fn a_changed_row_or_total_is_an_update() {
    let mut node = node();
    let mut count = node.subscribe("SELECT count(*) FROM services").await;
    let mut groups = node.subscribe("SELECT app, count(*) FROM services GROUP BY app").await;
    node.write("INSERT INTO services VALUES (1, 'a'), (2, 'a')");
    assert_eq!(count.changes().await, ["Update [2]"]);
    assert_eq!(groups.changes().await, [r#"Insert ["a",2]"#]);
    let mut apps = node.subscribe("SELECT app FROM services").await;
    node.write("UPDATE services SET app = 'b' WHERE id = 2");
    assert_eq!(groups.changes().await, [r#"Update ["a",1]"#, r#"Insert ["b",1]"#]);
    assert_eq!(apps.changes().await, [r#"Update ["b"]"#]);
}

#[tokio::test]
async fn a_later_listener_shares_the_subscription_and_gets_its_rows_in_order() {
    let mut node = node();
    let sql = "SELECT id FROM services ORDER BY app DESC";
    let first = node.subscribe(sql).await;
    node.write("INSERT INTO services VALUES (1, 'b'), (2, 'c'), (3, 'a')");
    let mut second = node.listen(sql, BOUNDARIES).await.unwrap();
    assert_eq!(first.listener.id(), second.listener.id());
    assert_eq!(second.event().await, QueryEvent::Columns(vec!["id".into()]));
    for id in [2, 1, 3] {
        assert!(matches!(second.event().await, QueryEvent::Row(_, cells) if cells == [id.into()]));
    }
}

#[tokio::test]
async fn a_listener_resumes_after_any_change_that_is_kept_and_at_no_other() {
    let mut node = node();
    let sql = "SELECT id FROM services";
    let mut first = node.subscribe(sql).await;
    let (id, start) = (first.listener.id().to_string(), first.last_id);
    node.write("INSERT INTO services (id) VALUES (1), (2), (3)");
    first.changes().await;

    let mut second = Client::new(node.live.resume(&id, from(start + 1)).await.unwrap());
    second.last_id = start + 1;
    assert_eq!(second.changes().await, ["Insert [2]", "Insert [3]"]);
    for outside in [start - 1, start + 4] {
        assert_eq!(node.listen(sql, from(outside)).await.err().unwrap().code, Code::StartOver);
    }

    node.live.end_all("a test");
    assert_eq!(first.step().await, Err("start over: a test".into()));
    assert!(first.listener.next().await.is_none());
    assert_eq!(node.live.resume(&id, from(start)).await.err().unwrap().code, Code::NotFound);
    assert_eq!(node.listen(sql, from(start)).await.err().unwrap().code, Code::StartOver);
    let _again = node.subscribe(sql).await;
    assert_eq!(node.listen(sql, from(start)).await.err().unwrap().code, Code::StartOver);
}

#[tokio::test]
async fn a_stalled_listener_is_told_to_start_over_and_holds_up_no_other() {
    let mut node = node();
    node.write("INSERT INTO services VALUES (1, '')");
    let sql = "SELECT app FROM services";
    let (mut stalled, mut prompt) = (node.subscribe(sql).await, node.subscribe(sql).await);
    for _ in 0..100 {
        node.write("UPDATE services SET app = hex(randomblob(5000))");
        assert_eq!(prompt.changes().await.len(), 1);
    }
    assert!(stalled.step().await.unwrap_err().starts_with("start over"));
}

#[tokio::test]
async fn a_large_result_stays_right_through_small_and_huge_transactions() {
    let mut node = node();
    node.write(&format!("{} INSERT INTO services SELECT i, 'a' FROM n", numbers(200_000)));
    let query = Statement::from("SELECT * FROM services s LEFT JOIN checks c ON c.service = s.id");
    let mut client = node.subscribe(query.clone()).await;
    for (sql, changes) in [
        ("UPDATE services SET app = 'b' WHERE id = 7; INSERT INTO checks VALUES (9, 'x', 1)", 3),
        ("DELETE FROM services WHERE id > 10", 199_990),
        ("DELETE FROM checks", 2),
    ] {
        node.write(sql);
        assert_eq!(client.changes().await.len(), changes);
        assert_eq!(client.result(), node.query(&query));
        assert_eq!(node.subscribe(query.clone()).await.rows, client.rows);
    }
}

#[tokio::test]
async fn a_slow_query_holds_up_no_quick_one() {
    let mut node = node();
    let mut quick = node.subscribe("SELECT count(*) FROM services").await;
    let slow = numbers(1).replace("< 1", "< (SELECT count(*) FROM services) * 1e12");
    let _slow = node.subscribe(format!("{slow} SELECT max(i) FROM n")).await;
    for id in 1..=3 {
        node.write(&format!("INSERT INTO services (id) VALUES ({id})"));
        assert_eq!(quick.changes().await, [format!("Update [{id}]")]);
    }
}

#[tokio::test]
async fn a_schema_change_ends_only_the_streams_whose_columns_it_changes() {
    let mut node = node();
    let mut star = node.subscribe("SELECT * FROM services").await;
    let mut named = node.subscribe("SELECT app FROM services WHERE id = 1").await;
    let mut doomed = node.subscribe("SELECT ok FROM checks").await;
    node.migrate("ALTER TABLE services ADD COLUMN port; DROP TABLE checks");
    node.write("INSERT INTO services VALUES (1, 'a', 80)");
    assert_eq!(named.changes().await, [r#"Insert ["a"]"#]);
    assert!(star.step().await.unwrap_err().contains("other columns"));
    assert!(doomed.step().await.unwrap_err().contains("no such table"));
}

#[tokio::test]
async fn dropping_a_column_that_one_stream_filters_on_ends_no_other() {
    let mut node = node();
    node.migrate("ALTER TABLE services ADD zone; CREATE INDEX by_zone ON services (zone)");
    let mut doomed = node.subscribe("SELECT id FROM services WHERE zone = 'x'").await;
    let mut other = node.subscribe("SELECT app FROM services WHERE id = 1").await;
    let ddl = ["DROP INDEX by_zone", "ALTER TABLE services DROP zone"];
    let change = meshrow_schema::plan(node.db.catalog(), &ddl).unwrap();
    node.db.begin().unwrap();
    assert!(node.db.apply_schema(&change.encode()).unwrap());
    node.run(&["INSERT INTO services VALUES (1, 'a')".into()]).unwrap();
    node.db.commit().unwrap();
    assert!(doomed.step().await.unwrap_err().contains("no such column"));
    assert_eq!(other.changes().await, [r#"Insert ["a"]"#]);
}

#[tokio::test]
async fn a_stream_goes_on_exactly_through_a_snapshot_install() {
    let (mut node, mut donor) = (node(), node());
    node.write("INSERT INTO services VALUES (1, 'a'), (2, 'b')");
    donor.write("INSERT INTO services VALUES (1, 'a'), (3, 'c')");
    let mut client = node.subscribe("SELECT id FROM services").await;
    let mut updates = Client::new(node.live.updates("services", true).await.unwrap());
    node.db.replace_with(&donor.db).unwrap();
    assert_eq!(client.changes().await, ["Insert [3]", "Delete [2]"]);
    assert!(updates.step().await.unwrap_err().starts_with("start over"));
}

#[tokio::test]
async fn a_query_that_reads_the_clock_changes_without_a_write() {
    let node = node();
    let mut client = node.subscribe("SELECT unixepoch('subsec')").await;
    let before = client.result();
    client.changes().await;
    assert!(client.rows.len() == 1 && client.result() != before);
}

#[tokio::test]
async fn a_query_that_a_value_sends_to_the_clock_changes_without_a_write() {
    for sql in [
        "SELECT julianday(app) FROM services",
        "SELECT julianday(app) FROM services WHERE id = 1 ORDER BY 1",
        "SELECT sum(julianday(app)) FROM services HAVING count(*) > 0",
    ] {
        let mut node = node();
        let mut early = node.subscribe(sql).await;
        node.write("INSERT INTO services VALUES (1, 'now')");
        early.changes().await;
        for mut client in [early, node.subscribe(format!("{sql} LIMIT 9")).await] {
            let before = client.result();
            client.changes().await;
            assert!(client.rows.len() == 1 && client.result() != before, "{sql}");
        }
    }
}

#[tokio::test]
async fn updates_name_each_changed_key_and_whether_its_row_is_there() {
    let mut node = node();
    let mut client = Client::new(node.live.updates("CHECKS", true).await.unwrap());
    node.write("INSERT INTO services VALUES (1, 'a'); INSERT INTO checks VALUES (1, 'x', 1)");
    assert_eq!(client.changes().await, [r#"Update [1,"x"]"#]);
    node.migrate("ALTER TABLE checks ADD COLUMN note");
    node.write("UPDATE checks SET name = 'y'");
    assert_eq!(client.changes().await, [r#"Delete [1,"x"]"#, r#"Update [1,"y"]"#]);
    for table in ["nothing", "_meshrow_meta"] {
        assert_eq!(node.live.updates(table, true).await.err().unwrap().code, Code::NotFound);
    }
}

#[tokio::test]
async fn only_what_a_query_may_read_can_be_subscribed_to() {
    let node = node();
    for (sql, code) in [
        ("DELETE FROM services", Code::BadSql),
        ("WITH w AS (SELECT 1) DELETE FROM services", Code::Forbidden),
        ("SELECT 1; DELETE FROM services", Code::BadSql),
        ("SELECT * FROM _meshrow_meta", Code::Forbidden),
        ("SELECT 1 FROM (SELECT 'markers' AS key) NATURAL JOIN _meshrow_meta", Code::Forbidden),
        ("SELECT * FROM pragma_database_list", Code::Forbidden),
        ("SELECT * FROM nothing", Code::BadSql),
        ("SELECT json('{')", Code::BadSql),
        ("SELECT ?", Code::BadRequest),
    ] {
        assert_eq!(
            node.listen(sql, BOUNDARIES).await.err().map(|error| error.code),
            Some(code),
            "{sql}"
        );
    }
    assert_eq!(node.live.count(), 0);
}

#[tokio::test]
async fn no_boundary_shows_half_a_transfer_however_commits_race_the_lane() {
    let mut node = node();
    node.write(&format!("{} INSERT INTO checks SELECT i, '', 0 FROM n", numbers(2000)));
    let mut client = node.subscribe("SELECT ok FROM checks").await;
    let writer = std::thread::spawn(move || {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..3000 {
            let transfer = ["+", "-"].map(|sign| {
                format!("UPDATE checks SET ok = ok {sign} 1 WHERE service = {}", rng.u8(1..=20))
            });
            node.write(&transfer.join(";"));
        }
        node.write("INSERT INTO checks VALUES (0, 'last', 0)");
        node
    });
    while client.rows.len() == 2000 {
        client.changes().await;
        assert_eq!(client.rows.values().filter_map(|row| row[0].as_i64()).sum::<i64>(), 0);
    }
    assert_eq!(client.result(), writer.join().unwrap().query(&"SELECT ok FROM checks".into()));
}

#[tokio::test]
async fn subscriptions_without_a_listener_give_their_places_to_new_ones_oldest_first() {
    let node = node();
    let query = |key: i64| Statement::new("SELECT ok FROM checks WHERE service = ?", [key.into()]);
    let open = |key| node.listen(query(key), BOUNDARIES);
    let mut held = Vec::new();
    for key in 0..10_000 {
        held.push(open(key).await.unwrap());
    }
    assert_eq!(open(-1).await.err().map(|error| error.code), Some(Code::Overloaded));
    let [first, second] = [9000, 5].map(|at| held.remove(at).listener.id().to_string());
    held.push(open(-1).await.unwrap());
    assert!(node.live.resume(&first, BOUNDARIES).await.is_err());
    assert!(node.live.resume(&second, BOUNDARIES).await.is_ok());
}

#[tokio::test]
async fn streams_without_a_listener_give_up_their_own_lanes_too() {
    let tables = (0..257).map(|it| format!("CREATE TABLE t{it} (id INTEGER PRIMARY KEY);"));
    let (node, mut held) = (Node::new(1, &String::from_iter(tables)), Vec::new());
    let open = async |it| node.live.updates(&format!("t{it}"), false).await;
    while let Ok(listener) = open(held.len()).await {
        held.push(listener);
    }
    let next = held.len();
    assert_eq!(open(next).await.err().map(|error| error.code), Some(Code::Overloaded));
    held.pop();
    open(next).await.unwrap();
}
