//! The handle through which every client interface uses a node.

mod acknowledge;
mod ask;
mod backup;
mod cancel;
mod changes;
mod choice;
mod decree;
mod distances;
mod eviction;
mod except;
mod figures;
mod following;
mod handover;
mod history;
mod keys;
mod leases;
mod leaving;
mod linearizable;
mod live;
mod member_warnings;
mod members_table;
mod migrate;
mod normalise;
mod pace;
mod read;
mod reload;
mod retirement;
mod status;
mod stranded;
mod troubles;
mod unbuilt;
mod undecided;
mod upstream;
mod verdict;
mod verify;
mod wait;
mod write;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::Address;
use meshrow_disk::Disk;
use meshrow_disk::follow::Upstream;
use meshrow_live::Live;
use meshrow_net::Transport;
use meshrow_store::{Readers, Rehearsals};
use parking_lot::RwLock;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub use self::except::Except;
pub(crate) use self::figures::Sizes;
pub use self::handover::StoppedLast;
pub use self::history::UndoOptions;
pub(crate) use self::linearizable::ClaimId;
pub(crate) use self::members_table::Sighting;
pub use self::read::ReadOptions;
pub use self::retirement::Word;
pub(crate) use self::upstream::shortfall;
pub use self::wait::WaitOptions;
pub use self::write::WriteOptions;
use crate::config::Config;
use crate::dns::Dns;
use crate::follower::{self, Follower};
use crate::gate::Gate;
use crate::host::Link;
use crate::listen::{Arrival, Lobby};
use crate::threads::ClientThreads;
use crate::ticket::Ticket;
use crate::{Access, Activities, prompt};

/// The longest that any request may ask to run or wait.
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

const LARGE_BYTES: usize = 64 << 10;
/// How long a peer of another fleet or fork is reported after it was last heard.
const ESTRANGED_MEMORY: Duration = Duration::from_secs(30);

/// A running node. Cloning is cheap, and any thread may call it.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    config: Config,
    access: watch::Sender<Arc<Access>>,
    ticket: parking_lot::Mutex<Option<Ticket>>,
    reload_warning: parking_lot::Mutex<Option<String>>,
    started: Instant,
    gate: watch::Sender<Gate>,
    disk: Disk,
    readers: RwLock<Readers>,
    rehearsals: RwLock<Rehearsals>,
    live: Live,
    engine: Link,
    /// A member has the first, and a follower the second.
    transport: Option<Transport>,
    follower: Option<Arc<Follower>>,
    followers: upstream::Followers,
    threads: Arc<ClientThreads>,
    lobby: Lobby,
    activities: Activities,
    dns: Dns,
    normaliser: normalise::Latest,
    reads: read::Reads,
    writes: acknowledge::Writes,
    waits: wait::Waits,
    claims: linearizable::Waiting,
    /// This node proposes one decree at a time, so that its own do not race each other.
    proposing: tokio::sync::Mutex<()>,
    /// The latest proposal's refusal, if it found no majority.
    no_majority: parking_lot::Mutex<Option<(ApiError, Instant)>>,
    backing_up: Arc<tokio::sync::Mutex<()>>,
    questions: ask::Questions,
    /// Scans read the whole file, so they take turns.
    scanning: Arc<tokio::sync::Mutex<()>>,
    history: history::Turns,
    leases: leases::Leases,
    figures: figures::Figures,
    last_view: status::LastView,
    troubles: troubles::Troubles,
    judged: parking_lot::Mutex<members_table::Judged>,
    distances: parking_lot::Mutex<distances::Distances>,
    /// The warning about the last peer heard from another fleet or fork, and its time.
    estranged: parking_lot::Mutex<Option<(String, Instant)>>,
}

/// What a node is to its fleet.
pub(crate) enum Part {
    Member(Transport),
    Follower(Arc<Follower>),
}

impl Node {
    pub(crate) fn new(
        config: Config,
        disk: Disk,
        engine: Link,
        part: Part,
        threads: Arc<ClientThreads>,
    ) -> Self {
        let (upstream, transport, follower) = match part {
            Part::Member(transport) => (Upstream::of_member(&disk), Some(transport), None),
            Part::Follower(it) => (Upstream::of_follower(&it.following), None, Some(it)),
        };
        Self(Arc::new(Shared {
            access: watch::Sender::new(Arc::new(config.access.clone())),
            ticket: config.ticket.clone().into(),
            reload_warning: Default::default(),
            config,
            started: Instant::now(),
            gate: watch::Sender::default(),
            readers: RwLock::new(Readers::open(disk.db_path())),
            rehearsals: RwLock::new(disk.rehearsals()),
            live: Live::new(Readers::open(disk.db_path()), disk.feed().clone()),
            disk,
            engine,
            transport,
            follower,
            followers: upstream::Followers::new(upstream),
            threads,
            dns: Dns::default(),
            lobby: Lobby::default(),
            activities: Activities::default(),
            normaliser: normalise::Latest::default(),
            reads: read::Reads::default(),
            writes: acknowledge::Writes::default(),
            waits: wait::Waits::default(),
            claims: linearizable::Waiting::default(),
            proposing: tokio::sync::Mutex::default(),
            no_majority: parking_lot::Mutex::default(),
            backing_up: Arc::default(),
            questions: ask::Questions::default(),
            scanning: Arc::default(),
            history: history::Turns::default(),
            leases: leases::Leases::default(),
            figures: figures::Figures::default(),
            last_view: status::LastView::default(),
            troubles: troubles::Troubles::default(),
            judged: Default::default(),
            distances: Default::default(),
            estranged: Default::default(),
        }))
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// For work that a follower refuses.
    fn transport(&self) -> &Transport {
        self.0.transport.as_ref().expect("only a member talks to peers")
    }

    pub fn activities(&self) -> &Activities {
        &self.0.activities
    }

    pub(crate) fn dns(&self) -> &Dns {
        &self.0.dns
    }

    /// Takes the next connection. It is safe to drop this future.
    pub async fn accept(&self, listener: &TcpListener) -> Arrival {
        self.0.lobby.accept(listener).await
    }

    /// Serves a connection on one of the threads that are kept for that, once its client has
    /// spoken. If `serve` is given a refusal, it has a moment to tell that to the client.
    pub fn attend<F: Future<Output = ()> + Send>(
        &self,
        Arrival { stream, ticket }: Arrival,
        serve: impl FnOnce(TcpStream, Option<ApiError>) -> F + Send + 'static,
    ) -> JoinHandle<()> {
        let node = self.clone();
        let stopping = async move { node.stopping().await };
        self.0.threads.attend(stream, |stream| ticket.serve(stream, stopping, serve))
    }

    /// Resolves once the node has begun to shut down.
    pub async fn stopping(&self) {
        // The sender lives in `self`, so the wait cannot fail.
        let _ = self.0.gate.subscribe().wait_for(Gate::is_stopping).await;
    }

    /// Changes the gate, and logs the node's new state.
    pub(crate) fn change_gate(&self, change: impl FnOnce(&mut Gate)) {
        self.0.gate.send_modify(|gate| {
            let before = gate.health();
            change(gate);
            let health = gate.health();
            if health != before {
                tracing::info!(
                    state = health.state.name(),
                    reason = health.reason,
                    "state changed"
                );
            }
        });
        let admits_reads = self.0.gate.borrow().admits_reads();
        if !admits_reads || self.0.readers.read().is_withdrawn() {
            self.0.live.end_all(&self.not_ready().error);
            self.0.followers.upstream.end_streams();
        }
    }

    /// Copies three things from the engine: whether it is alone, what peers hold, and how far they
    /// lag.
    pub(crate) fn set_conditions(&self, engine: &meshrow_core::engine::Engine) {
        self.0.disk.note_backlog(engine.backlog());
        self.0.disk.note_on_peers(|| engine.held_by_peers());
        let alone = engine.is_alone();
        if self.0.gate.borrow().is_alone() != alone {
            self.change_gate(|gate| gate.set_alone(alone));
        }
    }

    pub(crate) fn note_estranged(&self, peer: Address, reason: &str) {
        *self.0.estranged.lock() =
            Some((format!("this node ignores the peer {peer}: {reason}"), Instant::now()));
    }

    fn estranged_warning(&self) -> Option<String> {
        let (warning, heard) = self.0.estranged.lock().clone()?;
        (heard.elapsed() < ESTRANGED_MEMORY).then_some(warning)
    }

    /// Switches to the disk's new readers. If the old ones were withdrawn, the node must catch up
    /// before it serves again.
    pub(crate) fn use_readers(&self, readers: Readers) {
        if self.0.readers.read().is_withdrawn() {
            self.change_gate(Gate::start_over);
        }
        *self.0.rehearsals.write() = self.0.disk.rehearsals();
        self.0.live.use_readers(readers.clone());
        *self.0.readers.write() = readers;
    }

    fn admit(&self, admits: fn(&Gate) -> bool) -> Result<(), ApiError> {
        let admitted = admits(&self.0.gate.borrow());
        let needs_member = || self.is_follower() && !admits(&Gate::of_ready_follower());
        match admitted {
            true => Ok(()),
            false if needs_member() => Err(follower::refusal()),
            false => Err(self.not_ready()),
        }
    }

    /// The readers, if the node may answer.
    pub fn readers(&self) -> Result<Readers, ApiError> {
        // In this order, since the gate closes before readers of a new file come.
        let readers = self.0.readers.read().clone();
        self.admit(Gate::admits_reads)?;
        if readers.is_withdrawn() { Err(self.not_ready()) } else { Ok(readers) }
    }

    /// Like [`unblock`], on a thread of that urgency.
    async fn unblock_as<T: Send + 'static>(
        &self,
        urgency: Urgency,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        match urgency {
            Urgency::Usual => unblock(work).await,
            Urgency::Bulk => unblock_on(&self.0.threads.bulk, work).await,
        }
    }
}

#[derive(Clone, Copy)]
enum Urgency {
    Usual,
    /// It gives way to quick reads and small writes, when they want the same core.
    Bulk,
}

/// Runs blocking work on a thread of its own.
pub(crate) async fn unblock<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    unblock_on(&Handle::current(), work).await
}

async fn unblock_on<T: Send + 'static>(
    pool: &Handle,
    work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    // Tokio panics if it can start no thread. The work has then not begun.
    let start = AssertUnwindSafe(|| pool.spawn_blocking(|| unhurried(work)));
    let no_thread = |_| ApiError::new(Code::Overloaded, "the node may start no more threads");
    catch_unwind(start).map_err(no_thread)?.await.map_err(internal)?
}

fn internal(error: impl std::fmt::Display) -> ApiError {
    tracing::error!(%error, "a request failed inside the node");
    ApiError::new(Code::Internal, error)
}

/// The time that a request gets: what it asked for, within [`MAX_TIMEOUT`].
fn allowed(asked: Option<Duration>, default: Duration) -> Duration {
    asked.unwrap_or(default).min(MAX_TIMEOUT)
}

/// Whether these sizes, in bytes, add up to more than a thread should handle while other clients wait.
pub(crate) fn is_large(mut sizes: impl Iterator<Item = usize>) -> bool {
    sizes.try_fold(LARGE_BYTES, usize::checked_sub).is_none()
}

/// Runs `work`, and if it is `slow` lets another thread serve this one's clients meanwhile.
pub(crate) fn aside_if<T>(slow: bool, work: impl FnOnce() -> T) -> T {
    if slow { crate::block_in_place(|| unhurried(work)) } else { work() }
}

fn unhurried<T>(work: impl FnOnce() -> T) -> T {
    prompt::set(false);
    work()
}
