//! Measures what followers add to lag, what a crowd of them costs its upstream, and how they return.
//!
//! `cargo bench --bench followers -- --help`. It starts a member that takes the Larkspan workload, a
//! second that is the upstream, and one real follower. Light followers in this process stand in for
//! the rest: each has its own connection, with TLS, and keeps no rows.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshrow_client::{Client, Code, QueryOptions, Statement};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{self, Frame, Frames, Hello, Offer, Request, Row, Shape, Table, Tree};
use meshrow_core::rows::Value;
use meshrow_core::token::Token;
use meshrow_fleet::Cores;
use meshrow_store::KeyedTable;
use meshrow_workload::{Dataset, Host, WriteConfig, Writes, schema_statements};
use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

const TOKEN: &str = "the-token-of-this-benchmark";
const PATIENCE: Duration = Duration::from_secs(120);
const PROBE_GAP: Duration = Duration::from_millis(10);
/// So many light followers note when each batch comes.
const TIMED: usize = 20;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 4_000_000)]
    rows: u64,
    /// Row changes a second
    #[arg(long, default_value_t = 6000.0)]
    rate: f64,
    #[arg(long, default_value_t = 1000)]
    light: usize,
    /// The rows that change while the upstream is down
    #[arg(long, default_value_t = 1000)]
    changed: u64,
    /// For each phase
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// The cores of the writing member, the upstream, the follower and this process
    #[arg(long, value_delimiter = ',', default_value = "0-3,4-7,8-11,12-31")]
    pin: Vec<Cores>,
    /// The first of six ports
    #[arg(long, default_value_t = 7480)]
    port: u16,
    /// Where to make the nodes' directories
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_meshrow"))]
    binary: PathBuf,
    #[arg(long, hide = true)]
    bench: bool,
}

struct Node {
    command: Command,
    child: Child,
    client: Client,
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl Node {
    #[allow(unsafe_code)]
    async fn start(args: &Args, dir: &Path, index: u16, flags: &[&str]) -> Result<Self> {
        let (name, port) =
            (["writer", "upstream", "follower"][usize::from(index)], args.port + 2 * index);
        let (mut command, cores) =
            (Command::new(&args.binary), args.pin[usize::from(index)].clone());
        command.current_dir(dir).args(["node", "--name", name, "--dir", name]).args(flags);
        command
            .args([format!("--http=127.0.0.1:{port}"), format!("--peer=127.0.0.1:{}", port + 1)]);
        command.args(["--tokens-file=tokens", "--tls-cert=cert.pem", "--tls-key=key.pem"]);
        command.stderr(File::create(dir.join(name).with_extension("log"))?);
        // SAFETY: pinning is one system call, and does not allocate.
        unsafe { command.pre_exec(move || cores.pin()) };
        let client = Client::new(&format!("https://127.0.0.1:{port}"))?.with_access_token(TOKEN)?;
        let node = Self { child: command.spawn()?, command, client };
        sight(node.client.clone(), None).await.map(|_| node)
    }
}

/// Gives the moment at which the node answered, with that write.
async fn sight(node: Client, after: Option<String>) -> Result<Instant> {
    let (began, options) =
        (Instant::now(), QueryOptions { after, timeout: Some(PATIENCE), ..Default::default() });
    loop {
        match async { node.query_with("SELECT 1", &options).await?.collect().await }.await {
            Ok(_) => return Ok(Instant::now()),
            Err(error) if error.is_retryable() && began.elapsed() < PATIENCE => {
                sleep(PROBE_GAP).await
            }
            Err(error) => bail!(error),
        }
    }
}

fn converted(statements: &[meshrow_workload::Statement]) -> Result<Vec<Statement>> {
    Ok(serde_json::from_slice(&serde_json::to_vec(statements)?)?)
}

/// When a light follower had what.
type Arrivals = Arc<Mutex<Vec<(Instant, FleetState)>>>;

/// Asks again while the upstream is busy, as a follower does.
async fn ask(upstream: &Client, request: Vec<u8>) -> Result<Vec<u8>> {
    loop {
        match upstream.ask_upstream(request.clone(), PATIENCE).await {
            Err(error) if error.code() == Some(Code::Overloaded) => sleep(5 * PROBE_GAP).await,
            reply => return Ok(reply?.whole().await?),
        }
    }
}

async fn hello(upstream: &Client) -> Result<Offer> {
    Ok(follow::decode(&ask(upstream, follow::encode(&Request::Hello(Hello::default()))).await?)?)
}

async fn follow_lightly(
    upstream: Client,
    questions: Arc<[Vec<u8>]>,
    arrivals: Option<Arrivals>,
) -> Result<()> {
    let Offer { place, scope, outline, .. } = hello(&upstream).await?;
    for question in &*questions {
        ask(&upstream, question.clone()).await?;
    }
    let mut reply =
        upstream.ask_upstream(follow::encode(&Request::Stream { place, scope }), PATIENCE).await?;
    let (mut frames, mut outline) = (Frames::default(), FleetState::from(&outline));
    while let Some(part) = reply.next().await? {
        let Some(arrivals) = &arrivals else { continue };
        frames.add(&part);
        while let Some(frame) = frames.take()? {
            if let Frame::Batch(batch) = frame {
                outline.advance(&batch.advance()?);
            }
        }
        arrivals.lock().push((Instant::now(), outline.clone()));
    }
    bail!("a light follower was dropped")
}

/// A table that takes no writes, so that a comparison only asks.
struct Unchanging<'c>(KeyedTable<&'c Connection>);

impl Table for Unchanging<'_> {
    type Error = meshrow_store::Error;

    fn shape(&self) -> &Shape {
        self.0.shape()
    }

    fn get(&mut self, key: &[Value], visit: &mut dyn FnMut(&dyn Row)) -> meshrow_store::Result<()> {
        self.0.get(key, visit)
    }

    fn scan(
        &mut self,
        from: &[Value],
        visit: &mut dyn FnMut(&dyn Row) -> bool,
    ) -> meshrow_store::Result<()> {
        self.0.scan(from, visit)
    }
}

impl follow::Draft for Unchanging<'_> {
    fn write(&mut self, _: Vec<u8>) -> meshrow_store::Result<()> {
        Ok(())
    }
}

/// What a follower with that file would ask the upstream now.
fn questions(file: &Connection, upstream: &Client) -> Result<Arc<[Vec<u8>]>> {
    let runtime = tokio::runtime::Handle::current();
    let (Offer { moment, catalog, .. }, mut all) = (runtime.block_on(hello(upstream))?, Vec::new());
    for table in serde_json::from_slice::<meshrow_schema::Catalog>(&catalog)?.tables {
        let mut ask = |question| {
            all.push(follow::encode(&Request::Ask { moment, table: table.id, ask: question }));
            let answer = runtime.block_on(ask(upstream, all[all.len() - 1].clone()));
            Ok(follow::decode(
                &answer.map_err(|it| meshrow_store::Error::Storage(it.to_string()))?,
            )?)
        };
        let mut own = Unchanging(KeyedTable::new(file, &table));
        let (tree, top) = (Tree::of(&mut own)?, ask(follow::Ask::Top)?);
        follow::compare(&mut own, &tree, top, ask)?;
    }
    Ok(all.into())
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: f64| times.get((times.len().saturating_sub(1) as f64 * share) as usize);
    let [p50, p99, most] =
        [0.5, 0.99, 1.0].map(|it| at(it).map_or(0., |it| it.as_secs_f64() * 1e3));
    format!("p50 {p50:.1}, p99 {p99:.1}, max {most:.1} ms")
}

struct Bench {
    args: Args,
    data: Dataset,
    writer: Node,
    upstream: Node,
    phases: u64,
}

impl Bench {
    /// Drives the workload, and prints how soon each kind of copy had the probes.
    async fn measure(
        &mut self,
        name: &str,
        follower: Option<&Node>,
        timed: &[Arrivals],
    ) -> Result<()> {
        self.phases += 1;
        let (began, length) = (tokio::time::Instant::now(), Duration::from_secs(self.args.seconds));
        let (writer, upstream) = (&self.writer.client, &self.upstream.client);
        let cpu = upstream.status().await?.counters.cpu_micros;
        let (mut writes, mut probes, mut next_probe) =
            (JoinSet::new(), JoinSet::new(), Duration::ZERO);
        let all = Writes::new(&self.data, WriteConfig::new(self.phases, self.args.rate));
        for write in all.take_while(|it| it.due < length) {
            let (statements, writer) = (converted(&write.statements(&self.data))?, writer.clone());
            sleep_until(began + write.due).await;
            if write.due < next_probe {
                writes.spawn(async move { writer.execute(&statements).await });
                continue;
            }
            next_probe += PROBE_GAP;
            let nodes = Vec::from_iter(
                [upstream].into_iter().chain(follower.map(|it| &it.client)).cloned(),
            );
            probes.spawn(async move {
                let (sent, token) = (Instant::now(), writer.execute(&statements).await?.token);
                let seen = try_join_all(nodes.into_iter().map(|it| sight(it, Some(token.clone()))))
                    .await?;
                anyhow::Ok((sent, token.parse::<Token>()?, seen))
            });
        }
        let status = upstream.status().await?;
        let cores = (status.counters.cpu_micros - cpu) as f64 / began.elapsed().as_micros() as f64;
        writes.join_all().await.into_iter().try_for_each(|it| it.map(drop))?;
        let probes = probes.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        let lags =
            |at: usize| spread(probes.iter().map(|(sent, _, seen)| seen[at] - *sent).collect());
        let memory = status.counters.rss_anon_bytes >> 20;
        println!("{name}: upstream {} ({cores:.2} cores, {memory} MiB)", lags(0));
        if follower.is_some() {
            let added = spread(probes.iter().map(|(.., seen)| seen[1] - seen[0]).collect());
            println!("  follower {}; after its upstream {added}", lags(1));
        }
        let mut light = Vec::new();
        for arrivals in timed {
            let arrivals = std::mem::take(&mut *arrivals.lock());
            for (sent, token, _) in &probes {
                let first = arrivals.partition_point(|(_, outline)| !outline.covers(token));
                light.extend(arrivals.get(first).map(|(at, _)| *at - *sent));
            }
        }
        if !light.is_empty() {
            println!("  light followers {}", spread(light));
        }
        Ok(())
    }

    fn crowd(&self, questions: &Arc<[Vec<u8>]>, timed: &[Arrivals]) -> JoinSet<Result<()>> {
        let gap = self.args.light.div_ceil(TIMED);
        let arrivals =
            |index: usize| timed.get(index / gap).filter(|_| index.is_multiple_of(gap)).cloned();
        let start = |index| {
            follow_lightly(self.upstream.client.clone(), questions.clone(), arrivals(index))
        };
        (0..self.args.light).map(start).collect()
    }
}

/// Gives the moment at which that many streams were open.
async fn gathered(upstream: Client, count: usize) -> Result<Instant> {
    let began = Instant::now();
    while upstream.status().await?.followers < count as u64 {
        ensure!(began.elapsed() < PATIENCE, "the light followers did not all begin");
        sleep(5 * PROBE_GAP).await;
    }
    Ok(Instant::now())
}

fn check_none_ended(crowd: &mut JoinSet<Result<()>>) -> Result<()> {
    crowd.try_join_next().map_or(Ok(()), |it| it?)
}

async fn run(args: Args, dir: &Path) -> Result<()> {
    let data = Dataset::new(fastrand::u64(..), args.rows, Host::numbered(1, &["iad"]));
    let writer = Node::start(&args, dir, 0, &[]).await?;
    let seed = format!("--seed=127.0.0.1:{}", args.port + 1);
    let upstream = Node::start(&args, dir, 1, &[&seed, "--secret-file=writer/secret"]).await?;
    writer.client.migrate(&schema_statements()).await?;
    let load = async |batch| {
        anyhow::Ok(writer.client.execute(&converted(&data.load_statements(batch))?).await?)
    };
    let loaded: Vec<_> = stream::iter(data.load(2000)).map(load).buffered(4).try_collect().await?;
    sight(upstream.client.clone(), loaded.last().map(|it| it.token.clone())).await?;
    let mut bench = Bench { args, data, writer, upstream, phases: 0 };
    bench.measure("warming up", None, &[]).await?;
    bench.measure("no follower", None, &[]).await?;

    let (began, url) =
        (Instant::now(), format!("--follow=https://127.0.0.1:{}", bench.args.port + 2));
    let follower = Node::start(&bench.args, dir, 2, &[&url, "--access-token", TOKEN]).await?;
    let fetched =
        async || anyhow::Ok(follower.client.status().await?.following.unwrap_or_default().bytes_in);
    println!("first copy: {:.1?}, {} MB", began.elapsed(), fetched().await? / 1_000_000);
    let before = fetched().await?;
    bench.measure("one follower", Some(&follower), &[]).await?;
    println!("  it gets {} kB a second", (fetched().await? - before) / bench.args.seconds / 1000);

    let (timed, light) =
        (Vec::from_iter((0..TIMED).map(|_| Arrivals::default())), bench.args.light);
    let mut crowd = bench.crowd(&Arc::default(), &timed);
    gathered(bench.upstream.client.clone(), light + 1).await?;
    bench.measure(&format!("{light} more"), Some(&follower), &timed).await?;
    check_none_ended(&mut crowd)?;
    crowd.shutdown().await;

    sleep(Duration::from_secs(1)).await;
    let old = Connection::open_with_flags(
        dir.join("follower/data.db"),
        rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY,
    )?;
    old.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema")?;
    bench.upstream.child.kill().and_then(|()| bench.upstream.child.wait())?;
    let change = format!(
        "UPDATE routes SET priority = priority + 1 WHERE (hostname, path_prefix) IN \
         (SELECT hostname, path_prefix FROM routes ORDER BY random() LIMIT {})",
        bench.args.changed
    );
    let token = bench.writer.client.execute(&[change.as_str().into()]).await?.token;
    let before = fetched().await?;
    bench.upstream.child = bench.upstream.command.spawn()?;
    let back = sight(bench.upstream.client.clone(), Some(token.clone())).await?;
    let took = sight(follower.client.clone(), Some(token)).await? - back;
    let bytes = fetched().await? - before;
    println!("after a restart: current in {took:.2?}, having fetched {} kB", bytes / 1000);

    let upstream = bench.upstream.client.clone();
    let questions = tokio::task::spawn_blocking(move || questions(&old, &upstream)).await??;
    let (began, mut crowd) = (Instant::now(), bench.crowd(&questions, &[]));
    let all_back = tokio::spawn(gathered(bench.upstream.client.clone(), light + 1));
    bench.measure(&format!("{light} return at once"), Some(&follower), &[]).await?;
    println!("  all are back in {:.1?}", all_back.await?? - began);
    check_none_ended(&mut crowd)?;

    let last = bench.writer.client.execute(&["DELETE FROM routes WHERE 0".into()]).await?.token;
    sight(follower.client.clone(), Some(last)).await?;
    let digests = tokio::try_join!(bench.writer.client.digest(), follower.client.digest())?;
    ensure!(digests.0 == digests.1, "the follower differs from the writer");
    println!("the follower's rows equal the writer's");
    Ok(())
}

#[allow(unsafe_code)]
fn main() -> Result<()> {
    let mut args = Args::parse();
    ensure!(args.pin.len() == 4, "--pin needs four sets of cores");
    args.binary = args.binary.canonicalize()?;
    let folder =
        tempfile::Builder::new().prefix("followers-").tempdir_in(args.dir.canonicalize()?)?;
    let (dir, signed) = (folder.path(), rcgen::generate_simple_self_signed(["127.0.0.1".into()])?);
    std::fs::write(dir.join("cert.pem"), signed.cert.pem())?;
    std::fs::write(dir.join("key.pem"), signed.signing_key.serialize_pem())?;
    std::fs::write(dir.join("tokens"), format!("bench admin {TOKEN}"))?;
    // SAFETY: no other thread has been started yet.
    unsafe { std::env::set_var("SSL_CERT_FILE", dir.join("cert.pem")) };
    meshrow_node::make_room_for_files();
    args.pin[3].pin()?;
    tokio::runtime::Runtime::new()?.block_on(run(args, dir))
}
