//! Reads and writes, over the PostgreSQL port, typed columns that 0.1.0 made.

use serde_json::json;

use crate::released::Released;

const UUID: &str = "abcdef87-2436-4587-8564-51e415501559";

#[tokio::test]
async fn an_old_key_in_another_spelling_is_the_same_key_and_an_old_numeric_loses_no_digit() {
    let released = Released::unpack("typed-0.1.0");
    let (fleet, nodes) = released.start();
    let (node, http, upper) = (fleet.node("n0").unwrap(), &nodes[0], UUID.to_uppercase());
    let rare = [("' tRue'", "true"), ("0", "false"), ("'2016-12-31 23:59:60'", "'2017-01-01'")];
    let (client, connection) =
        tokio_postgres::connect(&node.pg, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    for (at, (stored, given)) in rare.iter().enumerate() {
        let insert = format!("INSERT INTO rare{at} VALUES ({given}) ON CONFLICT DO NOTHING");
        assert_eq!(client.execute(&insert, &[]).await.unwrap(), 0, "{stored}");
    }
    assert_eq!(client.execute("INSERT INTO rare0 VALUES (false)", &[]).await.unwrap(), 1);
    let hours = ["09", "10", "11"].map(|hour| format!("('2027-01-05 {hour}:00Z')"));
    // Each of these is at the edge of the hours that a search reads, or sorts outside them.
    let edges = include_str!("fixtures/edges.txt").lines().map(|edge| format!("('{edge}')"));
    let edges = Vec::from_iter(edges);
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
