//! Drives clients against every node, and writes down all that they send and get back.

mod claimer;
mod crowding;
pub(crate) mod migrator;
mod postgres;
mod reader;
mod settle;
mod subscriber;
pub(crate) mod sweeper;
mod tokens;
pub(crate) mod undoer;
mod writer;

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use serde_json::json;
use tokio::{sync::RwLock, task::JoinSet, time::sleep};

use crate::{
    history::{Event, FIRST_FOLLOWER, Id, Log, NodeId, SECOND, Status},
    http::Http,
    workload::Workload,
};

/// Longer than any wait that the manual allows a request of ours.
const PATIENCE: Duration = Duration::from_secs(15);
/// How many contested keys are being fought over at any time.
const HOT_KEYS: u32 = 12;
/// How many nodes have a live query.
const SUBSCRIBED_NODES: usize = 12;

#[derive(Debug, Clone, clap::Args)]
pub struct Load {
    /// Seed of the clients' and the faults' choices [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Transactions a second across the fleet, each of about five row changes
    #[arg(long, default_value_t = 200.0)]
    pub rate: f64,
    /// Reads a second across the fleet
    #[arg(long, default_value_t = 200.0)]
    pub read_rate: f64,
    /// The share of transactions that are strict
    #[arg(long, default_value_t = 0.1)]
    pub strict_share: f64,
    /// How many times as often as usual a read or a write is made after a token
    #[arg(long, default_value_t = 1)]
    pub more_tokens: u8,
    /// Rows in a large transaction; 0 for none
    #[arg(long, default_value_t = 20_000)]
    pub large_rows: u32,
    /// Go on adding columns to a table for as long as a sweep of it lasts
    #[arg(long)]
    pub keep_altering: bool,
    /// Schema changes a second; 0 for none
    #[arg(long, default_value_t = 0.5)]
    pub schema_rate: f64,
    /// Requests a second to a linearizable table; 0 for no such table
    #[arg(long, default_value_t = 0.0)]
    pub claim_rate: f64,
}

impl Default for Load {
    fn default() -> Load {
        Load {
            seed: None,
            rate: 200.0,
            read_rate: 200.0,
            strict_share: 0.1,
            more_tokens: 1,
            large_rows: 20_000,
            keep_altering: false,
            schema_rate: 0.5,
            claim_rate: 0.0,
        }
    }
}

#[derive(Debug, Clone)]
pub struct Target {
    pub name: String,
    pub url: String,
    pub region: Option<String>,
    /// The node's SQLite file, if it is on this machine.
    pub file: Option<PathBuf>,
    pub postgres: Option<String>,
}

impl From<&meshrow_fleet::Node> for Target {
    fn from(node: &meshrow_fleet::Node) -> Target {
        Target {
            name: node.name.clone(),
            url: node.http.clone(),
            region: Some(node.region.clone()),
            postgres: Some(node.pg.clone()),
            file: Some(node.dir.join("data.db")),
        }
    }
}

pub(crate) struct Node {
    pub id: NodeId,
    pub target: Target,
    /// Held while the SQLite file is open here, and while the directory is copied or replaced.
    pub files: Mutex<()>,
    pub status: Mutex<Status>,
    /// The member that it was when it last served, and which the fleet has therefore admitted.
    pub admitted: Mutex<Option<String>>,
    /// Makes the node's next transaction a large one.
    pub wants_large: AtomicBool,
    /// Makes the node's transactions strict, and hears when one is acknowledged.
    pub on_strict: Mutex<Option<mpsc::Sender<()>>>,
}

impl Node {
    fn new(id: NodeId, target: Target) -> Arc<Node> {
        let (files, status, admitted, wants_large, on_strict) = Default::default();
        Arc::new(Node { id, target, files, status, admitted, wants_large, on_strict })
    }

    pub fn is_follower(&self) -> bool {
        self.id >= FIRST_FOLLOWER
    }
}

pub(crate) struct Recorder {
    pub log: Log,
    pub http: Http,
    pub seed: u64,
    load: Load,
    workload: Workload,
    first_size: usize,
    /// It runs the fleet, and so records every node.
    sees_faults: bool,
    nodes: Mutex<Vec<Arc<Node>>>,
    followers: Mutex<Vec<Arc<Node>>>,
    tasks: Mutex<JoinSet<()>>,
    /// Clients hold it shared while they write, so holding it alone pauses writes.
    gate: RwLock<()>,
    stopping: AtomicBool,
    last_id: AtomicU32,
    streams: AtomicUsize,
    tokens: tokens::Tokens,
}

impl Recorder {
    /// Creates the tables, waits until every node has them, and starts the clients.
    pub async fn start(
        targets: Vec<Target>,
        load: Load,
        out: &Path,
        sees_faults: bool,
    ) -> Result<Arc<Recorder>> {
        anyhow::ensure!(!targets.is_empty(), "there is no node to record");
        anyhow::ensure!(
            load.rate > 0.0 && load.read_rate > 0.0,
            "--rate and --read-rate must be over 0"
        );
        anyhow::ensure!(
            load.large_rows == 0 || load.large_rows >= 100,
            "--large-rows must be 0, or 100 or more"
        );
        let seed = load.seed.unwrap_or_else(|| fastrand::u64(..1_000_000_000));
        let prefix = format!("check_{:06x}_", fastrand::u32(..1 << 24));
        let recorder = Arc::new(Recorder {
            log: Log::create(out, seed, sees_faults)?,
            http: Http::new(PATIENCE),
            seed,
            workload: Workload { prefix, large_rows: load.large_rows },
            load,
            first_size: targets.len(),
            sees_faults,
            nodes: Mutex::default(),
            followers: Mutex::default(),
            tasks: Mutex::default(),
            gate: RwLock::new(()),
            stopping: AtomicBool::new(false),
            last_id: AtomicU32::new(0),
            streams: AtomicUsize::new(0),
            tokens: Default::default(),
        });
        recorder.create_tables(&targets).await?;
        targets.into_iter().for_each(|target| _ = recorder.add(target));
        recorder.spawn(crowding::run(recorder.clone()));
        (0..3).for_each(|client| recorder.spawn(tokens::wait_for_them(recorder.clone(), client)));
        if recorder.load.schema_rate > 0.0 {
            (0..2).for_each(|client| recorder.spawn(migrator::run(recorder.clone(), client)));
        }
        if recorder.load.claim_rate > 0.0 {
            claimer::start(&recorder);
        }
        Ok(recorder)
    }

    async fn create_tables(&self, targets: &[Target]) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(90);
        let schema = json!(self.workload.schema());
        let create = async |url| {
            if self.load.claim_rate > 0.0 {
                claimer::create_tables(self, url).await?;
            }
            self.http.post(url, "/v1/migrations", &schema, None).await
        };
        while let Err(failure) = create(&targets[0].url).await {
            if Instant::now() > deadline {
                bail!("{} did not create the tables: {failure:?}", targets[0].name);
            }
            sleep(Duration::from_millis(500)).await;
        }
        self.await_tables(targets, deadline).await
    }

    async fn await_tables(&self, targets: &[Target], deadline: Instant) -> Result<()> {
        for target in targets {
            while let Err(failure) =
                self.http.cell(&target.url, "", &self.workload.probe((0, 0), 0)).await
            {
                if Instant::now() > deadline {
                    bail!("{} did not get the tables: {failure:?}", target.name);
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }

    /// Starts a node's clients.
    pub fn add(self: &Arc<Self>, target: Target) -> NodeId {
        let mut nodes = self.nodes.lock().unwrap();
        let Target { name, url, region, .. } = target.clone();
        self.log.add(Event::Node { name, url, region });
        let node = Node::new(nodes.len(), target);
        nodes.push(node.clone());
        for client in 0..self.writers_per_node() {
            self.spawn(writer::run(self.clone(), node.clone(), client));
        }
        self.spawn(reader::run(self.clone(), node.clone()));
        self.spawn(reader::watch_status(self.clone(), node.clone()));
        if node.id < SUBSCRIBED_NODES {
            self.spawn(subscriber::run(self.clone(), node.clone()));
        }
        node.id
    }

    /// Starts their clients, once they have the tables.
    pub async fn add_followers(self: &Arc<Self>, targets: Vec<Target>) -> Result<()> {
        self.await_tables(&targets, Instant::now() + Duration::from_secs(90)).await?;
        let mut followers = self.followers.lock().unwrap();
        for target in targets {
            self.log.add(Event::Follower { name: target.name.clone(), url: target.url.clone() });
            let node = Node::new(FIRST_FOLLOWER + followers.len(), target);
            followers.push(node.clone());
            self.spawn(reader::run(self.clone(), node.clone()));
            self.spawn(reader::watch_status(self.clone(), node.clone()));
            self.spawn(subscriber::run(self.clone(), node));
        }
        Ok(())
    }

    pub fn followers(&self) -> Vec<Arc<Node>> {
        self.followers.lock().unwrap().clone()
    }

    /// The members.
    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().unwrap().clone()
    }

    /// Whether this member is one of the recorded nodes.
    fn covers(&self, member: Option<&str>) -> bool {
        let is_it = |node: &Arc<Node>| node.admitted.lock().unwrap().as_deref() == member;
        self.sees_faults || self.nodes().iter().any(is_it)
    }

    /// Every read lists every stream, so a big fleet gets fewer of them.
    fn writers_per_node(&self) -> usize {
        if self.first_size > 20 { 1 } else { 3 }
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.lock().unwrap().spawn(task);
    }

    fn rng(&self, client: impl std::hash::Hash) -> fastrand::Rng {
        fastrand::Rng::with_seed(crate::workload::hash(&(self.seed, client)))
    }

    fn next_id(&self) -> Id {
        self.last_id.fetch_add(1, Relaxed) + 1
    }

    /// The keys move on with time, so that a write in doubt clouds only a few.
    fn hot_keys(&self) -> (u32, u32) {
        let first = (self.log.now() / (SECOND / 2)) as u32;
        (first, first + HOT_KEYS - 1)
    }

    /// Waits a random time that averages one `per_second`th of a second. False once the run is over.
    async fn pace(&self, per_second: f64, rng: &mut fastrand::Rng) -> bool {
        let wake = Instant::now() + Duration::from_secs_f64(2.0 * rng.f64() / per_second);
        while !self.stopping.load(Relaxed) && Instant::now() < wake {
            sleep(wake.saturating_duration_since(Instant::now()).min(Duration::from_millis(200)))
                .await;
        }
        !self.stopping.load(Relaxed)
    }

    /// Stops the clients, waits for the nodes to agree, and records what they hold.
    pub async fn finish(&self, nodes: &[Arc<Node>]) -> Result<()> {
        let paused = self.gate.write().await;
        settle::run(self, &[nodes, &self.followers()].concat(), true).await;
        if self.load.claim_rate > 0.0 {
            claimer::read_all(self, nodes).await;
        }
        self.stopping.store(true, Relaxed);
        drop(paused);
        let tasks = std::mem::take(&mut *self.tasks.lock().unwrap());
        tasks.join_all().await;
        self.log.flush()
    }

    /// Pauses writes until the nodes agree, and says whether they did.
    pub async fn settle(&self, nodes: &[Arc<Node>]) -> bool {
        let _paused = self.gate.write().await;
        settle::run(self, &[nodes, &self.followers()].concat(), false).await
    }
}

/// Records a fleet that somebody else runs and breaks, until `until` is done.
pub async fn record(
    targets: Vec<Target>,
    load: Load,
    out: &Path,
    until: impl Future<Output = ()>,
) -> Result<()> {
    let recorder = Recorder::start(targets, load, out, false).await?;
    eprintln!("recording with seed {}", recorder.seed);
    let nodes = recorder.nodes();
    let large_transactions = async {
        let mut rng = recorder.rng("large");
        while recorder.pace(0.1, &mut rng).await {
            nodes[rng.usize(..nodes.len())].wants_large.store(true, Relaxed);
        }
    };
    tokio::select! {
        () = until => {}
        () = large_transactions => {}
    }
    eprintln!("writes have stopped; comparing the nodes");
    recorder.finish(&nodes).await
}
