//! The driver against mock fleets, one sound and the others each broken in one way.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use clap::Parser;
use meshrow_api::{Params, QueryEvent, Statement, StatementResult, Value, WriteReply};
use meshrow_bench::{Options, Target};
use meshrow_workload::Shape;
use rusqlite::Connection;
use rusqlite::types::Value as Cell;
use serde_json::{Value as Json, json};

const NODES: usize = 3;
const DRAWN: Shape = Shape::Mixed(7);
const STALL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    None,
    /// Acknowledges edits of options, and keeps them nowhere.
    LosesWrites,
    /// Never sends edits of options to the last node.
    Diverges,
    /// Commits all of a deploy but its last statement, which the next write then runs.
    TearsDeploys,
    /// Acknowledges upserts, and keeps them nowhere.
    LosesUpserts,
    /// Keeps only the first row of each update.
    TearsPairs,
    /// The last node's index of routes keeps one row's old entry in place of its new one.
    MisfilesIndex,
    /// The last node's index of routes keeps the entry of a deleted row.
    KeepsIndexEntries,
    /// The last node shows the first row of the backfill until it has been asked once.
    TearsBackfill,
    /// The last node shows the backfill, then hides it from one read.
    WithdrawsBackfill,
    /// The last node leaves the second row out of the backfill and the mass delete.
    SparesOneRow,
    /// Every node stands still while an index is built.
    StallsForIndex,
}

/// Runs each write on every node's database under one lock.
struct MockFleet {
    bug: Bug,
    databases: Vec<Connection>,
    left_over: Option<Statement>,
    /// SQL that the last node runs, one after each read of the backfill's witnesses.
    after_witness: Vec<String>,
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
        let (first, mut results) = (&statements[0], Vec::new());
        let is_backfill = first.sql.contains("SET bench_fill");
        for (node, db) in self.databases.iter_mut().enumerate() {
            let transaction = db.transaction().unwrap();
            let run = |statement: &Statement| {
                let mut prepared = transaction.prepare_cached(&statement.sql).unwrap();
                let rows_affected = prepared.execute(bound(statement)).unwrap() as u64;
                StatementResult { rows_affected, ..StatementResult::default() }
            };
            results = statements.iter().map(run).collect();
            let changed = |sql: String| Some(Statement { sql, ..first.clone() });
            let key =
                |n| format!("(SELECT DISTINCT hostname FROM routes ORDER BY 1 LIMIT 1 OFFSET {n})");
            let instead = match (self.bug, node == NODES - 1) {
                (Bug::LosesWrites, _) | (Bug::Diverges, true) if is_edit => None,
                (Bug::LosesUpserts, _) if first.sql.contains("ON CONFLICT") => None,
                (Bug::TearsPairs, _) if first.sql.starts_with("UPDATE") => Some(first.clone()),
                (Bug::TearsBackfill, true) if is_backfill => {
                    self.after_witness = vec![first.sql.clone()];
                    changed(format!("{} AND hostname = {}", first.sql, key(0)))
                }
                (Bug::WithdrawsBackfill, true) if is_backfill => {
                    let negate = "UPDATE routes SET bench_fill = -bench_fill".to_owned();
                    let Params::Positional(mark) = &statements[1].params else { panic!("no mark") };
                    let last = format!("{negate}; INSERT INTO bench_marks VALUES ({}, 0)", mark[0]);
                    self.after_witness = vec![last, negate, first.sql.clone()];
                    None
                }
                (Bug::SparesOneRow, true)
                    if is_backfill || first.sql.starts_with("DELETE FROM bench") =>
                {
                    changed(format!("{} AND hostname <> {}", first.sql, key(1)))
                }
                _ => {
                    transaction.commit().unwrap();
                    continue;
                }
            };
            drop(transaction);
            let marks =
                statements.iter().filter(|it| instead.is_some() && it.sql.contains("bench_marks"));
            instead.iter().chain(marks).for_each(|it| _ = db.execute(&it.sql, bound(it)).unwrap());
        }
        WriteReply { results, ..WriteReply::default() }
    }

    fn migrate(&self, ddl: Vec<String>) {
        if self.bug == Bug::StallsForIndex && ddl[0].starts_with("CREATE INDEX") {
            std::thread::sleep(STALL);
        }
        self.databases.iter().for_each(|db| db.execute_batch(&ddl.join(";")).unwrap());
    }

    fn query(&mut self, node: usize, statement: &Statement) -> String {
        let (db, is_last) = (&self.databases[node], node == NODES - 1);
        let unindexed = match self.bug {
            Bug::MisfilesIndex => Some("UPDATE routes SET service_id = '', updated_at = 1 << 62"),
            Bug::KeepsIndexEntries => Some("DELETE FROM routes"),
            _ => None,
        };
        // The tables have been compared by now, so only the index can give the change away.
        let is_audit = is_last && statement.sql.contains("INDEXED BY routes");
        if let Some(change) = unindexed.filter(|_| is_audit) {
            redefine_index(db, "(service_id) WHERE 0");
            db.execute_batch(&format!("{change} WHERE rowid = 1")).unwrap();
            redefine_index(db, "(service_id)");
        }
        let answer = self.answer(node, statement);
        let is_witness = is_last && statement.sql.contains("DISTINCT");
        if let Some(sql) = self.after_witness.pop_if(|_| is_witness) {
            self.databases[node].execute_batch(&sql).unwrap();
        }
        answer
    }

    fn answer(&self, node: usize, statement: &Statement) -> String {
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

fn redefine_index(db: &Connection, definition: &str) {
    let sql = format!(
        "PRAGMA writable_schema = ON; UPDATE sqlite_schema \
         SET sql = 'CREATE INDEX routes_by_service ON routes {definition}' \
         WHERE name = 'routes_by_service'; PRAGMA writable_schema = RESET"
    );
    db.execute_batch(&sql).unwrap();
}

/// Serves for as long as the runtime lives, and returns the nodes' URLs.
fn serve(runtime: &tokio::runtime::Runtime, bug: Bug, shape: Shape) -> Vec<String> {
    let open = |_| {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(&meshrow_bench::portable_schema(shape)).unwrap();
        db
    };
    let databases = (0..NODES).map(open).collect();
    let fleet = Arc::new(Mutex::new(MockFleet {
        bug,
        databases,
        left_over: None,
        after_witness: Vec::new(),
    }));
    let serve_node = |node| {
        let (writer, reader, migrator) = (fleet.clone(), fleet.clone(), fleet.clone());
        let write = move |body: Bytes| async move {
            axum::Json(writer.lock().unwrap().write(serde_json::from_slice(&body).unwrap()))
        };
        let query = move |body: Bytes| async move {
            reader.lock().unwrap().query(node, &serde_json::from_slice(&body).unwrap())
        };
        let migrate = move |body: Bytes| async move {
            migrator.lock().unwrap().migrate(serde_json::from_slice(&body).unwrap())
        };
        let routes = axum::Router::new()
            .route("/v1/transactions", post(write))
            .route("/v1/queries", post(query))
            .route("/v1/migrations", post(migrate))
            .layer(DefaultBodyLimit::disable());
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, routes).into_future());
        url
    };
    (0..NODES).map(serve_node).collect()
}

#[derive(Parser)]
#[command(args_override_self = true)]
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
    let shape =
        if matches!(bug, Bug::LosesUpserts | Bug::TearsPairs) { DRAWN } else { Shape::Larkspan };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (report, table) =
        bench(&serve(&runtime, bug, shape), &format!("--shape {shape} {flags}")).unwrap();
    assert_eq!((&report["valid"], &report["figures"]), (&json!(false), &Json::Null));
    assert!(table.contains("FAILED") && !table.contains("p99"), "{table}");
    let failed =
        report["checks"].as_array().unwrap().iter().filter(|check| check["passed"] == false);
    failed.map(|check| check["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_sound_fleet_passes_and_can_be_driven_again_without_loading() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let urls = serve(&runtime, Bug::None, Shape::Larkspan);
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

#[test]
fn a_lost_write_to_a_drawn_table_is_noticed() {
    assert_eq!(failed_checks(Bug::LosesUpserts, "--rows 2k --sample-every 0"), ["accounted"]);
}

#[test]
fn a_read_of_half_a_pair_is_noticed() {
    assert_eq!(failed_checks(Bug::TearsPairs, "--rows 400"), ["reads", "accounted"]);
}

#[test]
fn a_wrong_index_on_one_node_is_noticed() {
    for bug in [Bug::MisfilesIndex, Bug::KeepsIndexEntries] {
        assert_eq!(failed_checks(bug, "--rows 400 --duration 0.5"), ["indexed"]);
    }
}

#[test]
fn a_large_statement_that_shows_in_part_or_is_taken_back_is_noticed() {
    for bug in [Bug::TearsBackfill, Bug::WithdrawsBackfill] {
        assert_eq!(failed_checks(bug, "bad-hour --phases backfill --rows 400"), ["whole"]);
    }
}

#[test]
fn one_row_that_a_large_statement_misses_on_one_node_is_noticed() {
    for phase in ["backfill", "delete"] {
        let flags = format!("bad-hour --phases {phase} --rows 400");
        assert_eq!(failed_checks(Bug::SparesOneRow, &flags), ["large"]);
    }
}

#[test]
fn a_stall_shows_in_the_figures_of_its_phase() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let urls = serve(&runtime, Bug::StallsForIndex, DRAWN);
    let (report, table) =
        bench(&urls, &format!("bad-hour --phases index --rows 400 --shape {DRAWN}")).unwrap();
    let phase = &report["figures"]["bad_hour"]["index"];
    for figure in ["/small/lag_ms/max", "/small/ack_ms/max", "/excused/lag_ms/max", "/read_ms/max"]
    {
        let ms = phase.pointer(figure).and_then(Json::as_f64).expect(&table);
        assert!(ms > STALL.as_millis() as f64 * 0.7, "{figure}\n{table}");
    }
    assert!(phase["converge_secs"].as_f64() >= Some(STALL.as_secs_f64()), "{table}");
}
