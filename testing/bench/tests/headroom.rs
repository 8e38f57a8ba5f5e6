//! How much the driver can offer, to a server that acknowledges each write unread.
//!
//!     cargo test --release -p meshrow-bench --test headroom -- --ignored --nocapture

use axum::body::Bytes;
use axum::routing::post;
use clap::Parser;
use meshrow_api::{QueryEvent, WriteReply};
use meshrow_bench::{Options, Target};
use meshrow_workload::{Host, Shape};
use serde_json::json;

const NODES: i64 = 6;
const ROWS: i64 = 4_000_000;
const RATE: f64 = 250_000.0;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: Options,
}

/// Answers the driver's own queries as a loaded fleet with no lag would.
fn answer(shape: Shape, query: &[u8]) -> String {
    let query: serde_json::Value = serde_json::from_slice(query).unwrap();
    let integers: Vec<i64> = match query[0].as_str().unwrap_or_default() {
        sql if sql.contains("bench_history") => vec![i64::from(shape.code()) << 32, ROWS],
        sql if sql.contains("JOIN bench_marks") => {
            serde_json::from_str(query[1][0].as_str().unwrap()).unwrap()
        }
        sql if sql.contains("bench_marks") => vec![NODES],
        _ => {
            let data = shape.workload(0, ROWS as u64, Host::numbered(1, &[""]));
            data.tables().iter().map(|table| table.rows.into()).collect()
        }
    };
    let row = QueryEvent::Row(1, integers.into_iter().map(Into::into).collect());
    format!("{}\n{}\n", json!(row), json!({"eoq": {"time": 0.0}}))
}

#[test]
#[ignore = "measures"]
fn measure_the_driver_alone() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(3).enable_all().build().unwrap();
    for shape in [Shape::Larkspan, Shape::Mixed(7), Shape::Wide(1)] {
        let routes = axum::Router::new()
            .route("/v1/transactions", post(async |_: Bytes| axum::Json(WriteReply::default())))
            .route("/v1/queries", post(move |query: Bytes| async move { answer(shape, &query) }));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let node = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        runtime.spawn(axum::serve(listener, routes).into_future());

        let line = format!("bench --skip-load --rate {RATE} --read-rate 0 --duration 5 --warmup 1");
        let options = Command::parse_from(line.split(' ')).options;
        let report = meshrow_bench::run(Target::nodes(vec![node; NODES as usize]), &options);
        // The server keeps nothing, so the run fails its checks.
        let figures = &json!(report.unwrap())["invalid_figures"];
        let number = |path| figures.pointer(path).unwrap().as_f64().unwrap();
        let taken = number("/writes/rows_per_sec");
        println!(
            "{shape}: {taken:.0} rows/s, {:.2} ms late and {:.2} ms of lag at p99, on {:.1} cores",
            number("/driver_lateness_ms/p99"),
            number("/lag/ms/p99"),
            number("/resources/driver_cpu_cores"),
        );
        assert!(taken > RATE * 0.95);
    }
}
