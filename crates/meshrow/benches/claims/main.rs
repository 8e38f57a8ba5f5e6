//! Measures a linearizable table on nodes of this machine, and then etcd under the same clients.
//!
//! `cargo bench --bench claims -- [--far] [--etcd PATH]`. Both keep their files in `TMPDIR`, and sync them. Each client
//! sends one request at a time, and the clients are dealt over the nodes.

mod links;

use std::process::Stdio;
use std::sync::LazyLock;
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

use self::links::{BACK, FRONT};

const CLIENTS: u16 = 23_790;
const SCHEMA: [&str; 2] = [
    "CREATE TABLE kv (k TEXT PRIMARY KEY, v INTEGER) WITH (consistency = 'linearizable')",
    "CREATE TABLE plain (k INTEGER PRIMARY KEY, v INTEGER)",
];

static ARGS: LazyLock<Args> = LazyLock::new(clap::Parser::parse);

#[derive(clap::Parser)]
struct Args {
    /// Seven nodes in seven regions, and not three with no delay between them
    #[arg(long)]
    far: bool,
    /// The program of etcd
    #[arg(long)]
    etcd: Option<String>,
    /// Another build's program
    #[arg(long)]
    meshrow: Option<String>,
    /// Leave these out
    #[arg(long, value_delimiter = ',')]
    skip: Vec<Part>,
    /// Cargo passes it
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    Meshrow,
    Lag,
    Rates,
    Crashes,
}

impl Args {
    fn has(&self, part: Part) -> bool {
        !self.skip.contains(&part)
    }

    fn size(&self) -> u16 {
        if self.far { 7 } else { 3 }
    }

    fn run(&self) -> Duration {
        Duration::from_secs(if self.far { 7 } else { 3 })
    }
}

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
            while began.elapsed() < ARGS.run() * if gap.is_some() { 2 } else { 1 } {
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
    let outcomes = try_join_all((0..clients).map(client)).await?;
    let errors = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err()));
    if let Some(first) = errors.first() {
        return Ok(format!("FAILED for {} clients, such as with {first}", errors.len()));
    }
    let times = Vec::from_iter(outcomes.into_iter().flatten().flatten());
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
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < ARGS.run() {
        for node in nodes {
            times.push(pause(node).await?);
        }
    }
    println!("{name}, one claim at a time, on each node in turn: {}", percentiles(times));
    if !ARGS.has(Part::Rates) {
        return Ok(());
    }
    let (few, many) = if ARGS.far { (400, 4000) } else { (48, 600) };
    for (work, clients) in [
        (Work::Claim, few),
        (Work::Claim, many),
        (Work::CompareAndSet, many),
        // With etcd, only one of them gets on in each round trip.
        (Work::OneRow, if nodes[0].is_etcd { 48 } else { few }),
    ] {
        let result = drive(nodes, work, clients, None).await?;
        println!("{name}, {work:?}, {clients} clients: {result}");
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

/// From sending a plain write to one node until another has shown it, at 200 a second.
async fn plain_lag(nodes: &[Client]) -> Result<String> {
    let began = Instant::now();
    let client = async |client: usize| {
        let (from, gap) = (client % nodes.len(), Duration::from_millis(400));
        let to = (from + 1 + client / nodes.len() % (nodes.len() - 1)) % nodes.len();
        sleep(gap.mul_f64(fastrand::f64())).await;
        let (mut times, mut pace) = (Vec::new(), interval(gap));
        while began.elapsed() < 2 * ARGS.run() {
            pace.tick().await;
            let (sent, sql) = (Instant::now(), "REPLACE INTO plain VALUES (?, random())");
            let written =
                nodes[from].execute(&[Statement::new(sql, [(client as i64).into()])]).await?;
            let after = QueryOptions::after(written.token);
            nodes[to].query_with("SELECT 1", &after).await?.collect().await?;
            times.push(sent.elapsed());
        }
        anyhow::Ok(times)
    };
    Ok(percentiles(try_join_all((0..80).map(client)).await?.concat()))
}

async fn meshrow() -> Result<()> {
    let (dir, size) = (tempfile::tempdir()?, usize::from(ARGS.size()));
    let program = ARGS.meshrow.as_deref().unwrap_or(env!("CARGO_BIN_EXE_meshrow"));
    let mut options = Options::new(program, dir.path()).size(size, if ARGS.far { size } else { 1 });
    options.links.delay_scale = (!ARGS.far).then_some(0.0);
    let fleet = Fleet::up(options)?;
    let nodes = Vec::from_iter(fleet.nodes()?.into_iter().map(|it| Node::new(it.http, false)));
    let clients = nodes.iter().map(|it| Client::new(&it.url)).collect::<Result<Vec<_>, _>>()?;
    while clients[0].members().await?.members.iter().filter(|it| it.voter).count() < size {
        sleep(Duration::from_millis(100)).await;
    }
    clients[0].migrate(&SCHEMA).await?;
    sleep(Duration::from_secs(1)).await;
    // Among regions it is a bad place, from which the lead must move.
    pause(&nodes[2]).await?;
    sleep(ARGS.run()).await;
    let leader = async || clients[0].status().await?.leader.context("there is no leader");
    for _ in (0..2).filter(|_| ARGS.has(Part::Lag)) {
        let alone = plain_lag(&clients).await?;
        let claims = drive(&nodes, Work::Claim, 500, Some(Duration::from_millis(500)));
        let (lag, claims) = tokio::try_join!(plain_lag(&clients), claims)?;
        println!("plain lag alone: {alone}. Beside claims: {lag}. Those: {claims}");
    }
    measure(&format!("Meshrow led by {}", leader().await?), &nodes).await?;
    for _ in (0..3).filter(|_| ARGS.has(Part::Crashes)) {
        let leader = leader().await?;
        fleet.kill(&leader)?;
        let time = pause(&nodes[usize::from(leader == "n0")]).await?;
        println!("after {leader}'s crash, until a claim is answered: {time:.2?}");
        fleet.start(&leader)?;
        sleep(Duration::from_secs(5)).await;
    }
    Ok(())
}

async fn etcd(program: &str) -> Result<()> {
    let (dir, url) = (tempfile::tempdir()?, |port: u16| format!("http://127.0.0.1:{port}"));
    let members = || 0..ARGS.size();
    let cluster =
        Vec::from_iter(members().map(|it| format!("e{it}={}", url(FRONT + it)))).join(",");
    let start = |index: u16| {
        let (clients, peers) = (url(CLIENTS + index), url(FRONT + index));
        let listens = if ARGS.far { links::relay(index).map(|()| BACK)? } else { FRONT };
        let mut etcd = Command::new(program);
        etcd.args(["--name", &format!("e{index}"), "--initial-cluster", &cluster]);
        etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        etcd.args(["--listen-peer-urls", &url(listens + index)]);
        etcd.args(["--initial-advertise-peer-urls", &peers]);
        anyhow::Ok(etcd.current_dir(&dir).stderr(Stdio::null()).kill_on_drop(true).spawn()?)
    };
    let _running = members().map(start).collect::<Result<Vec<_>>>()?;
    let nodes = Vec::from_iter(members().map(|it| Node::new(url(CLIENTS + it), true)));
    let mut leader = String::new();
    for (index, node) in nodes.iter().enumerate() {
        pause(node).await?;
        let status = node.post("/etcdserverpb.Maintenance/Status", "application/grpc", vec![0; 5]);
        let status = status.await?.split_off(5);
        let id = find(&status, 1).and_then(|it| find(it.1, 2)).context("etcd gave no status")?.0;
        if find(&status, 4).is_some_and(|it| it.0 == id) {
            leader = format!("e{index}");
        }
    }
    measure(&format!("etcd led by {leader}"), &nodes).await
}

#[tokio::main]
async fn main() -> Result<()> {
    if ARGS.has(Part::Meshrow) {
        meshrow().await?;
    }
    match &ARGS.etcd {
        Some(program) => etcd(program).await,
        None => Ok(()),
    }
}
