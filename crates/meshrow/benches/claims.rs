//! Measures a linearizable table on three nodes of this machine, and then etcd under the same clients.
//!
//! `cargo bench --bench claims -- [PATH_OF_ETCD]`. Both keep their files in `TMPDIR`, and sync them. Each client sends
//! one request at a time, and the clients are dealt over the nodes.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::body::{Body, Bytes, to_bytes};
use axum::http::Request;
use futures_util::future::try_join_all;
use hyper_util::client::legacy::{Client as Http, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use meshrow_client::{Client, QueryOptions, Statement};
use meshrow_fleet::{Fleet, Options};
use serde_json::json;
use tokio::process::Command;
use tokio::time::{interval, sleep};

const RUN: Duration = Duration::from_secs(3);
const SCHEMA: [&str; 2] = [
    "CREATE TABLE kv (k TEXT PRIMARY KEY, v INTEGER) WITH (consistency = 'linearizable')",
    "CREATE TABLE plain (k INTEGER PRIMARY KEY, v INTEGER)",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    /// Inserts a new key, unless it is there.
    Claim,
    /// Sets the client's own row, if that has the value that it expects.
    CompareAndSet,
    /// Adds one to the same row as all others. With etcd that takes a compare-and-set until one wins.
    OneRow,
}

#[derive(Clone)]
struct Node {
    is_etcd: bool,
    url: String,
    http: Http<HttpConnector, Body>,
}

impl Node {
    fn new(url: String, is_etcd: bool) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self {
            is_etcd,
            url,
            http: Http::builder(TokioExecutor::new()).http2_only(true).build(connector),
        }
    }

    async fn post(&self, path: &str, kind: &str, body: Vec<u8>) -> Result<Bytes> {
        let request = Request::post(format!("{}{path}", self.url)).header("content-type", kind);
        let (head, body) = self.http.request(request.body(body.into())?).await?.into_parts();
        let body = to_bytes(Body::new(body), usize::MAX).await?;
        ensure!(head.status.is_success(), "{body:?}");
        Ok(body)
    }

    /// Gives the row's next version.
    async fn write(&self, work: Work, key: &str, mut version: u64) -> Result<u64> {
        if !self.is_etcd {
            let sql = match work {
                Work::CompareAndSet if version > 0 => {
                    "UPDATE kv SET v = ?2 + 1 WHERE k = ?1 AND v = ?2"
                }
                Work::OneRow => {
                    "INSERT INTO kv VALUES (?1, ?2) ON CONFLICT DO UPDATE SET v = v + 1"
                }
                _ => "INSERT INTO kv VALUES (?1, ?2 + 1)",
            };
            let body = json!([{"query": sql, "params": [key, version], "expect_rows": 1}]);
            self.post("/v1/transactions", "application/json", body.to_string().into()).await?;
            return Ok(version + 1);
        }
        // A `TxnRequest`, which compares the key's version, and then puts the key or gets it.
        loop {
            let key = key.as_bytes();
            let compare = [field(3, key), vec![4 << 3], varint(version)].concat();
            let put = field(2, &[field(1, key), field(2, &version.to_le_bytes())].concat());
            let txn =
                [field(1, &compare), field(2, &put), field(3, &field(1, &field(1, key)))].concat();
            let frame = [&[0][..], &(txn.len() as u32).to_be_bytes(), &txn].concat();
            let reply = self.post("/etcdserverpb.KV/Txn", "application/grpc", frame).await?;
            let reply = reply.get(5..).context("etcd refused it")?;
            if find(reply, 2).is_some() {
                return Ok(version + 1);
            }
            let row = [3, 1, 2].into_iter().try_fold(reply, |it, number| Some(find(it, number)?.1));
            version = row.and_then(|it| find(it, 4)).context("etcd gave no row")?.0;
        }
    }
}

fn varint(number: u64) -> Vec<u8> {
    postcard::to_stdvec(&number).expect("it is a number")
}

fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
    [&[number << 3 | 2][..], &varint(bytes.len() as u64), bytes].concat()
}

/// A field of a protocol buffer, as a number and as bytes.
fn find(mut message: &[u8], number: u64) -> Option<(u64, &[u8])> {
    loop {
        let ((tag, value), rest) = postcard::take_from_bytes::<(u64, u64)>(message).ok()?;
        let (bytes, rest) = rest.split_at_checked(if tag & 7 == 2 { value as usize } else { 0 })?;
        if tag >> 3 == number {
            return Some((value, bytes));
        }
        message = rest;
    }
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("p50 {:.2?}, p99 {:.2?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

/// With a `gap`, each client begins a request only that often.
async fn drive(
    nodes: &[Node],
    work: Work,
    clients: usize,
    gap: Option<Duration>,
) -> Result<String> {
    let (began, run) = (Instant::now(), fastrand::u32(..));
    let client = |client: usize| {
        let node = nodes[(client + 1) % nodes.len()].clone();
        tokio::spawn(async move {
            sleep(gap.unwrap_or_default().mul_f64(fastrand::f64())).await;
            let (mut times, mut version, mut pace) = (Vec::new(), 0, gap.map(interval));
            while began.elapsed() < RUN {
                if let Some(pace) = &mut pace {
                    pace.tick().await;
                }
                let (sent, (key, expected)) = (
                    Instant::now(),
                    match work {
                        Work::Claim => (format!("{:x}.example", fastrand::u64(..)), 0),
                        Work::CompareAndSet => (format!("{run}/{client}"), version),
                        Work::OneRow => (run.to_string(), version),
                    },
                );
                version = node.write(work, &key, expected).await?;
                times.push(sent.elapsed());
            }
            anyhow::Ok(times)
        })
    };
    let times = try_join_all((0..clients).map(client))
        .await?
        .into_iter()
        .collect::<Result<Vec<_>>>()?
        .concat();
    Ok(format!(
        "{:.0}/s, {}",
        times.len() as f64 / began.elapsed().as_secs_f64(),
        percentiles(times)
    ))
}

async fn measure(name: &str, nodes: &[Node]) -> Result<()> {
    for node in nodes {
        pause(node).await?;
    }
    for (work, clients) in [
        (Work::Claim, 1),
        (Work::Claim, 48),
        (Work::Claim, 600),
        (Work::CompareAndSet, 600),
        (Work::OneRow, 48),
    ] {
        println!(
            "{name}, {work:?}, {clients} clients: {}",
            drive(nodes, work, clients, None).await?
        );
    }
    Ok(())
}

/// The time until a claim succeeds.
async fn pause(node: &Node) -> Result<Duration> {
    let began = Instant::now();
    while let Err(error) = node.write(Work::Claim, &fastrand::u64(..).to_string(), 0).await {
        ensure!(began.elapsed() < Duration::from_secs(30), error);
        sleep(Duration::from_millis(20)).await;
    }
    Ok(began.elapsed())
}

/// From sending a plain write to one node until another has shown it.
async fn plain_lag(from: &Client, to: &Client) -> Result<String> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < RUN {
        let sent = Instant::now();
        let written =
            from.execute(&[Statement::from("REPLACE INTO plain VALUES (1, random())")]).await?;
        to.query_with("SELECT 1", &QueryOptions::after(written.token)).await?.collect().await?;
        times.push(sent.elapsed());
    }
    Ok(percentiles(times))
}

async fn meshrow() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut options = Options::new(env!("CARGO_BIN_EXE_meshrow"), dir.path()).size(3, 1);
    options.links.delay_scale = Some(0.0);
    let fleet = Fleet::up(options)?;
    let nodes = Vec::from_iter(fleet.nodes()?.into_iter().map(|it| Node::new(it.http, false)));
    let clients = nodes.iter().map(|it| Client::new(&it.url)).collect::<Result<Vec<_>, _>>()?;
    while clients[0].members().await?.members.iter().filter(|it| it.voter).count() < 3 {
        sleep(Duration::from_millis(100)).await;
    }
    clients[0].migrate(&SCHEMA).await?;
    sleep(Duration::from_secs(1)).await;
    let lag = || plain_lag(&clients[1], &clients[2]);
    println!("plain lag alone: {}", lag().await?);
    pause(&nodes[0]).await?;
    let (lag, claims) =
        tokio::try_join!(lag(), drive(&nodes, Work::Claim, 50, Some(Duration::from_millis(50))))?;
    println!("plain lag: {lag}, beside claims at {claims}");
    measure("Meshrow", &nodes).await?;
    for _ in 0..3 {
        let leader = clients[0].status().await?.leader.context("there is no leader")?;
        fleet.kill(&leader)?;
        println!(
            "after a leader's crash: {:.2?}",
            pause(&nodes[usize::from(leader == "n0")]).await?
        );
        fleet.start(&leader)?;
        sleep(RUN).await;
    }
    Ok(())
}

async fn etcd(program: &str) -> Result<()> {
    let (dir, url) = (tempfile::tempdir()?, |port: u16| format!("http://127.0.0.1:{port}"));
    let cluster = [0, 1, 2].map(|it| format!("e{it}={}", url(23800 + it))).join(",");
    let start = |index: u16| {
        let (clients, peers) = (url(23790 + index), url(23800 + index));
        let mut etcd = Command::new(program);
        etcd.args(["--name", &format!("e{index}"), "--initial-cluster", &cluster]);
        etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        etcd.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
        etcd.current_dir(&dir).stderr(Stdio::null()).kill_on_drop(true).spawn()
    };
    let _running = (0..3).map(start).collect::<Result<Vec<_>, _>>()?;
    measure("etcd", &[0, 1, 2].map(|it| Node::new(url(23790 + it), true))).await
}

#[tokio::main]
async fn main() -> Result<()> {
    meshrow().await?;
    match std::env::args().skip(1).find(|it| !it.starts_with("--")) {
        Some(program) => etcd(&program).await,
        None => Ok(()),
    }
}
