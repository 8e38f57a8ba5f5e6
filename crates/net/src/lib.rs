//! Carries frames between peers over TCP and UDP, authenticated and encrypted under the fleet secret.
//!
//! A connection goes one way and serves one [`Lane`], so bulk bytes never sit ahead of live ones, not even
//! in a kernel buffer. [`Transport::send`] dials on demand and is best-effort: frames of one lane arrive in
//! order and at most once, and when a connection fails its queue is discarded and the sender gets
//! [`Event::Unreachable`]. Repairing the loss is the protocol's job. A live connection also sets up a session
//! for [`Lane::Datagram`], and moves into that session while its path is lossy.

mod carrier;
mod counters;
mod datagram;
mod far;
mod governor;
mod handshake;
mod inbound;
mod inbox;
mod kernel;
mod key;
mod least;
mod log_limit;
mod names;
mod narrow;
mod outbound;
mod outbox;
mod pace;
mod record;
mod secret;
pub mod shaping;
mod trust;
mod wander;

use std::{
    collections::HashMap,
    hash::RandomState,
    io,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::{net::TcpSocket, runtime::Handle, sync::watch, task::JoinSet, time::Instant};

pub use counters::Counters;
pub use datagram::MAX_DATAGRAM_FRAME;
pub use handshake::WIRE_VERSION;
pub use inbox::{Event, Events};
pub use key::{Key, PublicKey};
pub use meshrow_address::Address;
pub use names::Names;
pub use secret::{EmptySecret, Secret};
pub use shaping::Links;
pub use trust::{Judge, Refusal};

use crate::{
    counters::Tally,
    datagram::{Datagrams, Fate},
    handshake::Identity,
    inbox::Inbox,
    log_limit::LogLimit,
    narrow::NarrowPaths,
    outbox::Outbox,
    trust::Trust,
};

/// The largest frame, in bytes. Releases up to 0.6.0 take only 8 MiB.
pub const MAX_FRAME: usize = 12 << 20;
/// The largest IP packet that peers send: the least that IPv6 lets a link carry. A path that drops
/// larger ones in silence is common, and TCP alone never recovers from it.
const LEAST_MTU: usize = 1280;
/// What is left of that after the headers of IPv6 and TCP. TCP's options count against it.
const MAX_SEGMENT: u32 = LEAST_MTU as u32 - 40 - 20;
/// The longest node name or region, in bytes.
const MAX_LABEL: usize = 255;
/// The longest prefix that datagrams leave off.
const MAX_PREFIX: usize = 64;
/// A frame that was meant for a datagram is dropped rather than wait behind this many bytes.
const MAX_DIVERTED: usize = 2 << 20;
/// Such a frame is dropped after this long, too. By then repair is fetching what it held, just once.
const FRAME_LIFE: Duration = Duration::from_secs(1);
const LISTEN_BACKLOG: u32 = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// New changes and everything else that someone is waiting for.
    Live,
    /// Catch-up traffic and large writes. Between regions it takes only the room that the rest leaves.
    Bulk,
    /// Small writes, and other frames that may be lost, overtaken or repeated. For a second the
    /// transport does its best to bring one, and then it gives up. They go in datagrams, or in the
    /// live lane if they are long or the path takes none.
    Datagram,
    /// The same, for a frame that also takes another route. It is sent once, and not at all while its
    /// path has a queue.
    Spare,
}

impl Lane {
    /// The lane whose connection and queues this one uses.
    fn connection(self) -> Lane {
        if self == Lane::Bulk { Lane::Bulk } else { Lane::Live }
    }

    /// Lets other tasks run after each bulk record. Tokio alone would allow milliseconds of them in a row.
    async fn give_way(self) {
        if self == Lane::Bulk {
            tokio::task::yield_now().await;
        }
    }
}

#[derive(Debug, Clone)]
pub struct Config {
    pub listen: SocketAddr,
    /// The address that receivers see frames come from; the bound address by default. Receivers replace an
    /// unspecified IP with the one that the connection came from.
    pub advertise: Option<Address>,
    pub name: String,
    pub region: String,
    /// Peers holding any of these are accepted. Dialling tries them in order.
    pub secrets: Vec<Secret>,
    pub key: Key,
    /// Link shaping, for stand-in fleets only.
    pub links: Option<Links>,
}

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("cannot listen for peers on {addr}: {cause}")]
    Listen { addr: SocketAddr, cause: io::Error },
    #[error("peers need a fleet secret, and none was given")]
    NoSecret,
    #[error("a node's name and region may each have at most {MAX_LABEL} bytes")]
    LongLabel,
}

/// The sending half. Dropping the last clone closes the listener and every connection.
#[derive(Clone)]
pub struct Transport {
    shared: Arc<Shared>,
    /// Dropping them ends them.
    _tasks: Arc<Tasks>,
}

type Tasks = Mutex<JoinSet<()>>;

/// What the transport's tasks have in common.
struct Shared {
    tasks: Weak<Tasks>,
    runtime: Handle,
    identity: Identity,
    bound: SocketAddr,
    advertised: Address,
    trust: watch::Sender<Trust>,
    key: Key,
    /// Who dialled each stream that is open: its advertised address, and the key that it proved.
    peer_keys: Mutex<HashMap<u64, (Address, PublicKey)>>,
    links: Option<Links>,
    timeouts: Timeouts,
    outbox: Outbox,
    has_queued: AtomicBool,
    inbox: Inbox,
    far: Arc<far::Sockets>,
    datagrams: Arc<Datagrams>,
    tally: Arc<Tally>,
    log_limit: LogLimit,
    stream_ids: RandomState,
    names: Names,
    narrow: NarrowPaths,
    sounders: governor::Sounders,
    refusal: Mutex<Option<(Address, String)>>,
    /// The latest word of a peer's judge, until it is taken.
    verdict: Mutex<Option<(Address, Refusal)>>,
}

impl Shared {
    /// Starts the task of a new route.
    fn serve(self: &Arc<Self>, route: outbox::Route, wake: Arc<tokio::sync::Notify>) {
        let Some(tasks) = self.tasks.upgrade() else { return };
        let mut tasks = lock(&tasks);
        while tasks.try_join_next().is_some() {}
        tasks.spawn_on(outbound::serve(self.clone(), route, wake), &self.runtime);
    }

    /// The shaped way to a peer, if links are shaped.
    fn path_to(&self, peer: &Identity) -> Option<shaping::Path> {
        self.links.as_ref().map(|links| links.path_to(peer.clone()))
    }
}

/// How long the transport waits. Only tests have a reason to change these.
#[derive(Debug, Clone, Copy)]
pub struct Timeouts {
    /// For TCP to connect. Short, because a fresh attempt finds a healed path sooner than TCP's own backoff.
    pub connect: Duration,
    /// For each side to finish the handshake.
    pub handshake: Duration,
    /// For a peer to take any of the bytes sent to it.
    pub stall: Duration,
    /// Before a sender closes an unused connection. Receivers allow twice as long.
    pub idle: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        let seconds = Duration::from_secs;
        Timeouts {
            connect: seconds(2),
            handshake: seconds(5),
            stall: seconds(4),
            idle: seconds(120),
        }
    }
}

impl Transport {
    /// Starts listening. The transport's tasks run on the calling runtime.
    pub async fn bind(config: Config) -> Result<(Transport, Events), BindError> {
        Self::bind_with(config, Timeouts::default()).await
    }

    pub async fn bind_with(
        config: Config,
        timeouts: Timeouts,
    ) -> Result<(Transport, Events), BindError> {
        let Config { listen, advertise, name, region, secrets, key, links } = config;
        if secrets.is_empty() {
            return Err(BindError::NoSecret);
        }
        if name.len().max(region.len()) > MAX_LABEL {
            return Err(BindError::LongLabel);
        }
        raise_open_file_limit();
        let fail = |cause| BindError::Listen { addr: listen, cause };
        let (listener, bound) = listen_on(listen).map_err(fail)?;
        let tally = Arc::<Tally>::default();
        let datagrams = Datagrams::bind(bound, tally.clone()).map_err(fail)?;
        let datagrams = Arc::new(datagrams);
        let owned = Arc::<Tasks>::default();
        let mut tasks = lock(&owned);
        tasks.spawn(datagrams.clone().keep_time(shaping::FineTimer::new().map_err(fail)?));
        let (far, reader) = far::open(datagrams.clone(), tally.clone()).map_err(fail)?;
        let (inbox, events) = inbox::channel(reader);
        let (narrow, stalled) = NarrowPaths::new();
        let shared = Arc::new(Shared {
            tasks: Arc::downgrade(&owned),
            runtime: Handle::current(),
            identity: Identity { name, region },
            bound,
            advertised: advertise.unwrap_or(bound.into()),
            trust: watch::Sender::new(Trust { secrets: secrets.into(), judge: None }),
            key,
            peer_keys: Mutex::default(),
            links,
            timeouts,
            outbox: Outbox::default(),
            has_queued: AtomicBool::new(false),
            inbox,
            far,
            datagrams,
            tally,
            log_limit: LogLimit::default(),
            stream_ids: RandomState::new(),
            names: Names::default(),
            narrow,
            sounders: governor::Sounders::default(),
            refusal: Mutex::default(),
            verdict: Mutex::default(),
        });
        tasks.spawn(inbound::accept_forever(listener, shared.clone()));
        tasks.spawn(narrow::try_stalled_paths(shared.clone(), stalled));
        drop(tasks);
        Ok((Transport { shared, _tasks: owned }, events))
    }

    /// Queues a frame without blocking. Returns false, and drops the frame, if the queue is full or the frame
    /// is larger than [`MAX_FRAME`]. Frames queued before the caller next yields leave in one write,
    /// except for datagrams, which leave together at the next [`flush`](Self::flush).
    pub fn send(&self, to: Address, lane: Lane, frame: Bytes) -> bool {
        let Shared { datagrams, outbox, tally, .. } = &*self.shared;
        let route = outbox::Route { to, lane: lane.connection() };
        let is_loose = route.lane != lane;
        if is_loose {
            match datagrams.send(to, lane, &frame) {
                Fate::Taken => return true,
                Fate::Doubted | Fate::Diverted => tally.frames_diverted.add(1),
                Fate::Dropped => {
                    tally.frames_dropped.add(1);
                    return false;
                }
            }
        }
        let queued = match is_loose && outbox.queued(route) > MAX_DIVERTED {
            true => Err(outbox::Dropped::RouteFull),
            false => outbox.push(route, frame, is_loose.then(|| Instant::now() + FRAME_LIFE)),
        };
        match queued {
            Ok(new) => {
                self.shared.has_queued.store(true, Relaxed);
                new.into_iter().for_each(|wake| self.shared.serve(route, wake));
                true
            }
            Err(reason) => {
                self.shared.tally.frames_dropped.add(1);
                self.shared.log_limit.warn("dropped a frame for a peer", to, &reason);
                false
            }
        }
    }

    /// Sends the datagrams that [`send`](Self::send) has encrypted, in one system call. Returns whether
    /// frames were queued for TCP since the last call, which leave only when the caller yields.
    pub fn flush(&self) -> bool {
        self.shared.datagrams.flush();
        self.shared.has_queued.swap(false, Relaxed)
    }

    /// Keeps sessions with these peers ready from now on, and dials again when one breaks. Those of
    /// the last call close once they are unused.
    pub fn keep_open(&self, peers: &[Address]) {
        self.shared
            .outbox
            .keep(peers)
            .into_iter()
            .for_each(|(route, wake)| self.shared.serve(route, wake));
    }

    /// Replaces [`Config::secrets`], and closes the connections that were made with any other.
    pub fn set_secrets(&self, secrets: Vec<Secret>) {
        self.shared.trust.send_modify(|trust| trust.secrets = secrets.into());
    }

    /// Replaces the judge, of which there is none at first. The connections that it refuses close
    /// when the caller next yields.
    pub fn set_judge(&self, judge: Option<Box<dyn Judge>>) {
        self.shared.trust.send_if_modified(|trust| {
            trust.judge = judge;
            trust.judge.is_some()
        });
    }

    /// Which peer that this node trusts has turned it away since the last call, and why. An
    /// [`Event::Unreachable`] follows each such refusal. A peer that this node has retired across a
    /// fork counts as having refused it for that fork. One of an earlier release is given too.
    pub fn take_verdict(&self) -> Option<(Address, Refusal)> {
        lock(&self.shared.verdict).take()
    }

    /// The paths to other regions on which there is news since the last call, and whether each is clear: it
    /// has no queue, and loses next to nothing. A path in use has news every 3 s, and at once when it stops being clear.
    pub fn take_soundness(&self) -> impl Iterator<Item = (Address, bool)> + use<> {
        self.shared.datagrams.take_soundness().into_iter()
    }

    /// Names the bytes that this node's frames start with. Later sessions send them only once.
    pub fn set_prefix(&self, prefix: &[u8]) {
        self.shared.datagrams.set_prefix(prefix[..prefix.len().min(MAX_PREFIX)].to_vec());
    }

    /// Bytes that wait to be sent to one peer.
    pub fn queued(&self, to: Address, lane: Lane) -> usize {
        self.shared.outbox.queued(outbox::Route { to, lane: lane.connection() })
    }

    /// Bytes that wait to be sent to all peers together.
    pub fn queued_total(&self, lane: Lane) -> usize {
        self.shared.outbox.queued_total(lane)
    }

    pub fn counters(&self) -> Counters {
        let queued = self.queued_total(Lane::Live) + self.queued_total(Lane::Bulk);
        self.shared.tally.read(self.shared.datagrams.paths(), queued as u64)
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.shared.bound
    }

    pub fn public_key(&self) -> PublicKey {
        self.shared.key.public()
    }

    pub fn advertised(&self) -> Address {
        self.shared.advertised
    }

    /// The key that the peer with this advertised address proved, while it has a connection to this node.
    pub fn key_of(&self, peer: Address) -> Option<PublicKey> {
        lock(&self.shared.peer_keys).values().find(|it| it.0 == peer).map(|it| it.1)
    }

    /// The latest refusal by a peer (another secret or wire version, or its judge), until that peer accepts this node.
    pub fn refusal(&self) -> Option<String> {
        lock(&self.shared.refusal).as_ref().map(|(peer, reason)| format!("peer {peer}: {reason}"))
    }

    /// A warning, while a path to or from a peer drops packets that every path must carry.
    pub fn narrow_paths(&self) -> Option<String> {
        self.shared.narrow.warning()
    }
}

fn listen_on(addr: SocketAddr) -> io::Result<(tokio::net::TcpListener, SocketAddr)> {
    let listener =
        socket_for(addr).and_then(|socket| socket.bind(addr).and(socket.listen(LISTEN_BACKLOG)))?;
    let bound = listener.local_addr()?;
    Ok((listener, bound))
}

fn socket_for(addr: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Also on dialling sockets: one that happens to take a stopped node's port must not block its restart.
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    // The size is announced as the connection opens, so it binds the other end too.
    socket2::SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT)?;
    Ok(socket)
}

/// Lifts the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
