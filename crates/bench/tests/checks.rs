//! The driver against mock fleets, one sound and the others each broken in one way.

use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use clap::Parser;
use meshrow_api::{Params, QueryEvent, Statement, StatementResult, Value, WriteReply};
use meshrow_bench::{Options, Target};
use rusqlite::Connection;
use rusqlite::types::Value as Cell;
use serde_json::{Value as Json, json};

const NODES: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    None,
    /// Acknowledges edits of options, and keeps them nowhere.
    LosesWrites,
    /// Never sends edits of options to the last node.
    Diverges,
    /// Commits all of a deploy but its last statement, which the next write then runs.
    TearsDeploys,
}

/// Runs each write on every node's database under one lock.
struct MockFleet {
    bug: Bug,
    databases: Vec<Connection>,
    left_over: Option<Statement>,
}

fn bound(statement: &Statement) -> impl rusqlite::Params {
    let Params::Positional(values) = statement.params.clone() else { panic!("named parameters") };
    rusqlite::params_from_iter(values.into_iter().map(|value| match value {
        Value::Null => Cell::Null,
        Value::Integer(integer) => Cell::Integer(integer),
        Value::Real(real) => Cell::Real(real),
        Value::Text(text) => Cell::Text(text),
        Value::Blob(blob) => Cell::Blob(blob),
    }))
}

impl MockFleet {
    fn write(&mut self, mut statements: Vec<Statement>) -> WriteReply {
        let is_edit = statements[0].sql.contains("SET options");
        let is_deploy = statements.last().unwrap().sql.contains("SET service_id");
        if let Some(left_over) = self.left_over.take() {
            self.databases.iter().for_each(|db| _ = db.execute(&left_over.sql, bound(&left_over)));
        }
        if self.bug == Bug::TearsDeploys && is_deploy {
            self.left_over = statements.pop();
        }
        let mut results = Vec::new();
        for (node, db) in self.databases.iter_mut().enumerate() {
            let transaction = db.transaction().unwrap();
            let run = |statement: &Statement| {
                let mut prepared = transaction.prepare_cached(&statement.sql).unwrap();
                let rows_affected = prepared.execute(bound(statement)).unwrap() as u64;
                StatementResult { rows_affected, ..StatementResult::default() }
            };
            results = statements.iter().map(run).collect();
            let drops =
                self.bug == Bug::LosesWrites || (self.bug == Bug::Diverges && node == NODES - 1);
            if !(is_edit && drops) {
                transaction.commit().unwrap();
            }
        }
        WriteReply { results, ..WriteReply::default() }
    }

    fn query(&self, node: usize, statement: &Statement) -> String {
        let mut prepared = self.databases[node].prepare_cached(&statement.sql).unwrap();
        let width = prepared.column_count();
        let value = |cell| match cell {
            Cell::Null => Value::Null,
            Cell::Integer(integer) => integer.into(),
            Cell::Real(real) => real.into(),
            Cell::Text(text) => text.into(),
            Cell::Blob(blob) => blob.into(),
        };
        let rows = prepared
            .query_map(bound(statement), |row| (0..width).map(|i| row.get(i).map(value)).collect());
        let rows = (1..).zip(rows.unwrap()).map(|(n, cells)| QueryEvent::Row(n, cells.unwrap()));
        let end = QueryEvent::EndOfQuery {
            time: fastrand::f64(),
            change_id: None,
            token: None,
            behind: None,
            sent: None,
        };
        rows.chain([end]).map(|event| format!("{}\n", json!(event))).collect()
    }
}

/// Serves for as long as the runtime lives, and returns the nodes' URLs.
fn serve(runtime: &tokio::runtime::Runtime, bug: Bug) -> Vec<String> {
    let open = |_| {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(&meshrow_bench::portable_schema()).unwrap();
        db
    };
    let databases = (0..NODES).map(open).collect();
    let fleet = Arc::new(Mutex::new(MockFleet { bug, databases, left_over: None }));
    let serve_node = |node| {
        let (writer, reader) = (fleet.clone(), fleet.clone());
        let write = move |body: Bytes| async move {
            axum::Json(writer.lock().unwrap().write(serde_json::from_slice(&body).unwrap()))
        };
        let query = move |body: Bytes| async move {
            reader.lock().unwrap().query(node, &serde_json::from_slice(&body).unwrap())
        };
        let routes = axum::Router::new()
            .route("/v1/transactions", post(write))
            .route("/v1/queries", post(query))
            .layer(DefaultBodyLimit::disable());
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, routes).into_future());
        url
    };
    (0..NODES).map(serve_node).collect()
}

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: Options,
}

fn bench(urls: &[String], flags: &str) -> anyhow::Result<(Json, String)> {
    let line =
        format!("bench --seed 1 --rate 1500 --read-rate 500 --warmup 0 --duration 2 {flags}");
    let options = Command::parse_from(line.split_whitespace()).options;
    let target = Target::nodes(urls.iter().map(|url| url.parse().unwrap()).collect());
    let report = meshrow_bench::run(target, &options)?;
    Ok((json!(report), report.to_string()))
}

fn failed_checks(bug: Bug, flags: &str) -> Vec<String> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (report, table) = bench(&serve(&runtime, bug), flags).unwrap();
    assert_eq!((&report["valid"], &report["figures"]), (&json!(false), &Json::Null));
    assert!(table.contains("FAILED") && !table.contains("p99"), "{table}");
    let failed =
        report["checks"].as_array().unwrap().iter().filter(|check| check["passed"] == false);
    failed.map(|check| check["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_sound_fleet_passes_and_can_be_driven_again_without_loading() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let urls = serve(&runtime, Bug::None);
    let error = bench(&urls, "--skip-load").unwrap_err();
    assert!(error.to_string().contains("earlier run"), "{error}");

    for flags in
        ["--rows 4k --bulk-at 1 --sample-every 1", "--skip-load --sample-every 1 --point-reads 1"]
    {
        let (report, table) = bench(&urls, flags).unwrap();
        assert_eq!((&report["valid"], &report["rows"]), (&json!(true), &json!(4000)), "{table}");
        let figures = &report["figures"];
        let pairs = figures["writes"]["acknowledged"].as_u64().unwrap() * (NODES as u64 - 1);
        assert_eq!(figures["lag"]["ms"]["count"], pairs);
        assert!(pairs > 500 && figures["reads"]["ms"]["count"].as_u64().unwrap() > 2000, "{table}");
    }

    let error = bench(&urls, "--rows 4k").unwrap_err();
    assert!(error.to_string().contains("--skip-load"), "{error}");
}

#[test]
fn a_lost_write_is_noticed_though_it_was_not_sampled() {
    assert_eq!(failed_checks(Bug::LosesWrites, "--rows 4k --sample-every 0"), ["accounted"]);
}

#[test]
fn a_node_that_misses_writes_is_noticed() {
    let flags = "--rows 4k --sample-every 1 --settle 1";
    assert_eq!(failed_checks(Bug::Diverges, flags), ["arrived", "identical"]);
}

#[test]
fn a_read_of_half_a_transaction_is_noticed() {
    assert!(failed_checks(Bug::TearsDeploys, "--rows 40").contains(&"reads".to_owned()));
}
