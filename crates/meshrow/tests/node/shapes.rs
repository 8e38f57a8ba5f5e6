//! Requests and replies on one node.

use serde_json::{Value, json};

use crate::harness::{TestFleet, numbers};

#[test]
fn all_four_statement_forms_write_and_read_in_corrosions_shapes() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let statements = json!([
        "INSERT INTO items VALUES (1, 'plain')",
        ["INSERT INTO items VALUES (?, ?)", [2, "positional"]],
        ["INSERT INTO items VALUES (:id, :value)", {":id": 3, ":value": "named"}],
        {"query": "INSERT INTO items VALUES (?, ?) RETURNING id, value", "params": [4, "verbose"]},
    ]);
    let reply = node.post("/v1/transactions", format!("\u{feff}{statements:#}\r\n")).ok();
    assert!(reply["time"].is_f64() && reply["version"].is_u64() && reply["actor_id"].is_string());
    let results = reply["results"].as_array().unwrap();
    assert!(results.iter().all(|result| result["rows_affected"] == 1 && result["time"].is_f64()));
    assert_eq!(results[3]["columns"], json!(["id", "value"]));
    assert_eq!(results[3]["rows"], json!([[4, "verbose"]]));

    let query = json!({"query": "SELECT * FROM items WHERE id > :id", "named_params": {":id": 2}});
    let reply = node.post("/v1/queries", query);
    let lines: Vec<Value> = reply.body.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(lines[0], json!({"columns": ["id", "value"]}));
    assert_eq!(
        lines[1..3],
        [json!({"row": [1, [3, "named"]]}), json!({"row": [2, [4, "verbose"]]})]
    );
    assert!(lines.len() == 4 && lines[3]["eoq"]["time"].is_f64());
}

#[test]
fn every_sqlite_value_reaches_another_node_exactly() {
    let fleet = TestFleet::up(2, 1);
    let values = [
        ("null", "null"),
        ("9223372036854775807", "integer"),
        ("-9223372036854775808", "integer"),
        ("1.0", "real"),
        ("0.30000000000000004", "real"),
        ("5e-324", "real"),
        ("9e999", "real"),
        ("-9e999", "real"),
        (r#""a\u0000\"\n😀""#, "text"),
        (r#""""#, "text"),
        ("[]", "blob"),
        ("[0,255]", "blob"),
    ];
    for (id, (value, kind)) in values.into_iter().enumerate() {
        let insert = format!(r#"[["INSERT INTO items VALUES ({id}, ?)", [{value}]]]"#);
        let token = fleet.n(0).post("/v1/transactions", insert).token();
        let sql = format!("SELECT value, typeof(value) FROM items WHERE id = {id}");
        let reply = fleet.n(1).query(&format!("after={token}&timeout=90"), &sql);
        let expected = format!(r#"{{"row":[1,[{value},"{kind}"]]}}"#);
        assert_eq!(reply.body.lines().nth(1), Some(expected.as_str()), "{reply:?}");
    }
}

#[test]
fn a_failed_transaction_names_its_statement_and_leaves_no_trace() {
    let fleet = TestFleet::up(2, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'kept')").ok();
    for (bad, status, code, words) in [
        (json!("INSERT INTO items VALUES (1, 'again')"), 409, "constraint", "items.id"),
        (json!("INSERT OR FAIL INTO items VALUES (3, 0), (1, 0)"), 409, "constraint", "items.id"),
        (json!("INSERT OR ROLLBACK INTO items VALUES (1, 0)"), 409, "constraint", "items.id"),
        (json!("INSERT INTO nowhere VALUES (1)"), 400, "bad_sql", "nowhere"),
        (json!("SELEKT"), 400, "bad_sql", "syntax"),
    ] {
        let statements =
            json!(["UPDATE items SET value = 'lost'", "INSERT INTO items VALUES (2, 0)", bad]);
        let error = node.post("/v1/transactions", statements).refused(status, code, words);
        assert_eq!(error["statement"], 2);
        assert_eq!(error["results"], json!([{"error": error["error"]}]));
    }
    let token = node.write("INSERT INTO items VALUES (9, 'last')").token();
    for node in fleet.all() {
        assert_eq!(
            node.rows_after(&token, "SELECT * FROM items"),
            json!([[1, "kept"], [9, "last"]])
        );
    }
}

#[test]
fn a_misshapen_request_is_told_what_is_wrong() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let insert = r#"["INSERT INTO items VALUES (1, 0)"]"#;
    let nested = format!(r#"["SELECT ?", {}]"#, "[".repeat(100_000));
    for (path, body, words) in [
        ("/v1/transactions", "", "an array of statements"),
        ("/v1/transactions", "[]", "at least one"),
        ("/v1/transactions", r#""SELECT 1""#, "an array of statements"),
        ("/v1/transactions?stict=true", insert, "unknown parameter `stict`"),
        ("/v1/transactions?strict=maybe", insert, "true or false"),
        ("/v1/transactions?strict=true&strict=false", insert, "twice"),
        ("/v1/transactions?timeout=-1", insert, "seconds"),
        ("/v1/queries?after=soon", r#""SELECT 1""#, "not a token"),
        ("/v1/queries", r#"["SELECT ?", [18446744073709551615]]"#, "64-bit"),
        ("/v1/queries", &nested, "one statement"),
        ("/v1/migrations", r#"[["CREATE TABLE t (a PRIMARY KEY)", [1]]]"#, "parameters"),
    ] {
        node.post(path, body).refused(400, "bad_request", words);
    }
    node.get("/v1/nothing").refused(404, "not_found", "/v1/nothing");
    node.get("/v1/queries").refused(405, "bad_request", "GET");
    node.query("", "SELECT abs(-9223372036854775807 - 1)").refused(400, "bad_sql", "overflow");
    assert_eq!(node.count(), 0);
}

#[test]
fn sql_reaches_neither_internal_tables_nor_other_files() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let outside = fleet.dir().join("outside.db");
    for sql in [
        format!("ATTACH '{}' AS outside", outside.display()),
        format!("VACUUM INTO '{}'", outside.display()),
        format!("SELECT load_extension('{}')", outside.display()),
        "SELECT * FROM _meshrow_replies".into(),
        "DELETE FROM _meshrow_schema".into(),
        "PRAGMA writable_schema = ON".into(),
        "PRAGMA journal_mode = OFF".into(),
        "CREATE TEMP TABLE t (a)".into(),
        "DROP TABLE items".into(),
        "COMMIT".into(),
    ] {
        for reply in [node.query("", &sql), node.write(&sql)] {
            assert_eq!(reply.status, 400, "{sql}: {reply:?}");
        }
    }
    assert_eq!(node.query("", "INSERT INTO items VALUES (1, 0)").status, 400);
    assert!(!outside.exists());
    assert_eq!(node.count(), 0);
}

#[test]
fn a_migration_applies_whole_or_not_at_all() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let ddl = json!([
        "CREATE TABLE a (id TEXT PRIMARY KEY)",
        "CREATE TABLE b (id PRIMARY KEY, c UNIQUE)"
    ]);
    assert_eq!(node.post("/v1/migrations", ddl).refused(400, "bad_sql", "UNIQUE")["statement"], 1);
    node.query("", "SELECT * FROM a").refused(400, "bad_sql", "no such table");

    node.migrate("CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY)").ok();
    node.write("INSERT INTO items VALUES (1, 2)").ok();
    assert_eq!(node.rows("SELECT * FROM items"), json!([[1, 2]]));
    node.migrate("ALTER TABLE items ADD COLUMN note TEXT DEFAULT 'none'").ok();
    let reply = node.query("", "SELECT * FROM items");
    assert!(reply.body.starts_with(r#"{"columns":["id","value","note"]}"#), "{reply:?}");
    assert_eq!(reply.rows(), json!([[1, 2, "none"]]));
    assert!(node.get("/v1/schema").ok()["statements"][0].as_str().unwrap().contains("note"));
}

#[test]
fn a_query_that_was_quick_and_turns_slow_gives_each_row_once() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    for count in [1, 1, 1, 1, 1, 1, 1, 1, 200_000, 1] {
        let rows = node.rows(&format!("{} SELECT i FROM n", numbers(count)));
        assert_eq!(rows, (1..=count).map(|i| json!([i])).collect::<Value>());
    }
}
