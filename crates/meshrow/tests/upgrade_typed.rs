//! Reads and writes, over the PostgreSQL port, typed columns that the previous release made.
//!
//! `MESHROW_RELEASED` must name that release's `meshrow` program.

#[allow(dead_code)]
#[path = "node/harness.rs"]
mod harness;
mod stored_sql;

use harness::{BINARY, Http};
use meshrow_fleet::{Fleet, Options};
use serde_json::json;

const UUID: &str = "abcdef87-2436-4587-8564-51e415501559";

#[tokio::test]
#[ignore = "needs the previous release's program"]
async fn an_old_key_in_another_spelling_is_the_same_key_and_an_old_numeric_loses_no_digit() {
    let released = std::env::var_os("MESHROW_RELEASED").expect("MESHROW_RELEASED is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    std::os::unix::fs::symlink(std::fs::canonicalize(released).unwrap(), &program).unwrap();
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(1, 1)).unwrap();
    let node = fleet.node("n0").unwrap();
    let (http, upper) = (Http::new(&node.http), UUID.to_uppercase());
    http.migrate("CREATE TABLE t (id UUID PRIMARY KEY, price NUMERIC)").ok();
    http.write(&format!("INSERT INTO t VALUES ('{upper}', 1)")).ok();
    http.migrate("CREATE TABLE r (host TEXT, at TIMESTAMPTZ, n INT, PRIMARY KEY (host, at))").ok();
    http.write("INSERT INTO r VALUES ('a', '2027-01-05T09:00:00.250Z', 1)").ok();
    let odd = "'Abcdef87-2436-4587-8564-51e415501559', '2027-1-5T18:00:00+09:00'";
    for (name, collation) in [("a", "BINARY"), ("b", "NOCASE")] {
        let columns = format!("id UUID COLLATE {collation}, at TIMESTAMPTZ, PRIMARY KEY (id, at)");
        http.migrate(&format!("CREATE TABLE {name} ({columns})")).ok();
        http.write(&format!("INSERT INTO {name} VALUES ({odd})")).ok();
    }
    let rare = [
        ("BOOLEAN", "' tRue'", "true"),
        ("BOOLEAN", "0", "false"),
        ("TIMESTAMP", "'2016-12-31 23:59:60'", "'2017-01-01'"),
    ];
    for (at, (kind, stored, _)) in rare.iter().enumerate() {
        http.migrate(&format!("CREATE TABLE rare{at} (k {kind} PRIMARY KEY)")).ok();
        http.write(&format!("INSERT INTO rare{at} VALUES ({stored})")).ok();
    }
    // No zone had these offsets. A search also lands on whatever follows a range, so other keys lie between.
    http.migrate("CREATE TABLE offsets (k TIMESTAMPTZ PRIMARY KEY)").ok();
    http.write(
        "WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)
         INSERT INTO offsets SELECT datetime('2027-01-04 00:00:03', i || ' minutes') FROM n UNION ALL
         VALUES ('2027-01-05 09:07+00:07'), ('2027-01-05T09:59:53-00:00:07'), ('2027-01-06 02:00+15')",
    )
    .ok();
    // Each of these is at the edge of the hours that a search reads, or sorts outside them.
    let edges = [
        "2027-01-06 9:07+15:07",
        "2027-01-06 1:07:01+15:07",
        "2027-01-06 0:07:02+15:37",
        "2027-01-06T03:07+15:59:59",
        "2027-1-6 00:01:04+15:59",
        "2027-01-04  23:00:05-15:59",
        "2027-01-04 24:00-15:59:59",
        "2027-01-04 21:59:60.9999999-15:59:59",
        "2027-01-04 9:00:06-15:07",
        "2027-01-05 09:00:07 GMT+00:07",
    ];
    for edge in edges {
        http.write(&format!("INSERT INTO offsets VALUES ('{edge}')")).ok();
    }
    std::fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink(BINARY, &program).unwrap();
    fleet.stop("n0").unwrap();
    fleet.start("n0").unwrap();
    http.await_health();

    let (client, connection) =
        tokio_postgres::connect(&node.pg, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    for (at, (_, stored, given)) in rare.iter().enumerate() {
        let insert = format!("INSERT INTO rare{at} VALUES ({given}) ON CONFLICT DO NOTHING");
        assert_eq!(client.execute(&insert, &[]).await.unwrap(), 0, "{stored}");
    }
    assert_eq!(client.execute("INSERT INTO rare0 VALUES (false)", &[]).await.unwrap(), 1);
    let hours = ["09", "10", "11"].map(|hour| format!("('2027-01-05 {hour}:00Z')"));
    let edges = edges.map(|edge| format!("('{edge}')"));
    for rows in hours.iter().chain([&hours.join(", ")]).chain(&edges) {
        let insert = format!("INSERT INTO offsets VALUES {rows} ON CONFLICT DO NOTHING");
        assert_eq!(client.execute(&insert, &[]).await.unwrap(), 0, "{rows}");
    }
    let insert = format!("INSERT INTO t VALUES ('{upper}', 2.50)");
    let long = "UPDATE t SET price = 12345678901234567890.12";
    for (sql, state) in [(insert.as_str(), "23505"), (long, "0A000")] {
        assert_eq!(client.batch_execute(sql).await.unwrap_err().code().unwrap().code(), state);
    }
    let upsert = format!("{insert} ON CONFLICT (id) DO UPDATE SET price = excluded.price");
    client.batch_execute(&upsert).await.unwrap();
    assert_eq!(http.rows("SELECT * FROM t"), json!([[upper, 2.5]]));
    let new: String = (0..10_000).map(|n| format!("('f{n:031x}', 0), ")).collect();
    let many = format!("INSERT INTO t VALUES {new} ('{UUID}', 0) ON CONFLICT DO NOTHING");
    assert_eq!(client.execute(&many, &[]).await.unwrap(), 10_000);
    client.batch_execute("DELETE FROM t WHERE price = 0").await.unwrap();
    client.batch_execute("UPDATE t SET id = id").await.unwrap();
    assert_eq!(http.rows("SELECT id FROM t"), json!([[UUID]]));

    let upsert = "INSERT INTO r SELECT host, '2027-01-05T09:00:00.250Z', 2
        FROM (VALUES ('a'), ('b')) AS hosts (host) ON CONFLICT (host, at) DO UPDATE SET n = 3";
    client.batch_execute(upsert).await.unwrap();
    let rows = json!([["a", "2027-01-05T09:00:00.250Z", 3], ["b", "2027-01-05 09:00:00.25", 2]]);
    assert_eq!(http.rows("SELECT * FROM r"), rows);

    for name in ["a", "b"] {
        let insert =
            |hour| format!("INSERT INTO {name} VALUES ('{UUID}', '2027-01-05 {hour}:00Z')");
        let error = client.batch_execute(&insert("09")).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "23505");
        client.batch_execute(&insert("18")).await.unwrap();
        let delete = format!("DELETE FROM {name} WHERE id = '{UUID}'");
        assert_eq!(client.execute(&delete, &[]).await.unwrap(), 2);
    }
}
