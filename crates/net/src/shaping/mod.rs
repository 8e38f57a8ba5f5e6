//! Makes fast links behave like a wide-area network: delay, jitter, loss, bandwidth caps and cuts.
//!
//! Nothing here runs unless the node was given a links file. The sender holds each encrypted record back until
//! it would have arrived, and then writes it to the real socket. Live frames between regions serve the
//! distance's own delay in the receiver instead, so that a relay's copies leave together, as they really do.

mod bandwidth;
mod datagrams;
mod file;
mod line;
mod queues;

use std::{
    fmt, fs, io,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use file::{Bottleneck, Cut, InvalidLinks, LinksFile};
pub(crate) use line::DelayLine;
pub use line::FineTimer;

use crate::{Lane, handshake::Identity, lock};
use bandwidth::Port;
use queues::{Neck, Queues};

/// A node reads the file again when it needs it and its copy is this old. So a change governs everything sent
/// this long after it, and an idle node does no polling.
pub const REFRESH: Duration = Duration::from_millis(50);

const IP_HEADER: usize = 20;

/// One node's view of a links file.
#[derive(Clone)]
pub struct Links(Arc<Inner>);

struct Inner {
    path: PathBuf,
    own: Identity,
    state: Mutex<State>,
}

struct State {
    file: LinksFile,
    /// The text last read, valid or not.
    text: String,
    /// Counts the changes of `file`.
    edition: u64,
    read_at: Instant,
    sending: Port,
    receiving: Port,
    /// Opened when a packet first meets a bottleneck.
    queues: Option<io::Result<Queues>>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the links file {path}: {cause}")]
pub struct LinksError {
    path: PathBuf,
    cause: String,
}

/// What the file says about the way from this node to one peer.
#[derive(Debug, Clone, Copy)]
struct Conditions {
    delay: Duration,
    jitter: Duration,
    loss: f64,
    link_mbit: f64,
    /// `None` inside a region.
    wan_mbit: Option<f64>,
    cut_out: bool,
    cut_in: bool,
    blocks_udp: bool,
    necks: [Option<Neck>; 4],
}

impl Links {
    /// Reads the file for the node with this name and region.
    pub fn open(path: impl Into<PathBuf>, name: &str, region: &str) -> Result<Links, LinksError> {
        let path = path.into();
        let fail =
            |cause: &dyn fmt::Display| LinksError { path: path.clone(), cause: cause.to_string() };
        let now = Instant::now();
        let text = fs::read_to_string(&path).map_err(|error| fail(&error))?;
        let file = LinksFile::parse(&text).map_err(|error| fail(&error))?;
        let state = State {
            file,
            text,
            edition: 0,
            read_at: now,
            sending: Port::new(now),
            receiving: Port::new(now),
            queues: None,
        };
        let own = Identity { name: name.into(), region: region.into() };
        Ok(Links(Arc::new(Inner { path, own, state: Mutex::new(state) })))
    }

    /// The wall clock with this node's offset.
    pub fn now(&self) -> SystemTime {
        let ms = self.state().file.clock_offset_ms.get(&self.0.own.name).copied().unwrap_or(0);
        let (now, offset) = (SystemTime::now(), Duration::from_millis(ms.unsigned_abs()));
        if ms < 0 { (now - offset).max(SystemTime::UNIX_EPOCH) } else { now + offset }
    }

    pub(crate) fn path_to(&self, peer: Identity) -> Path {
        Path { links: self.clone(), peer, known: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (lock(&self.0.state), Instant::now());
        if now.duration_since(state.read_at) >= REFRESH {
            state.read_at = now;
            if let Err(error) = state.reload(&self.0.path) {
                tracing::warn!(path = %self.0.path.display(), "the links file is invalid and was ignored: {error}");
            }
        }
        state
    }
}

impl fmt::Debug for Links {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Links").field(&self.0.path).finish()
    }
}

impl State {
    /// Keeps the last good contents while the file is missing or invalid.
    fn reload(&mut self, path: &std::path::Path) -> Result<(), InvalidLinks> {
        if let Ok(text) = fs::read_to_string(path)
            && text != self.text
        {
            self.text = text;
            self.file = LinksFile::parse(&self.text)?;
            self.edition += 1;
        }
        Ok(())
    }

    fn conditions(&self, own: &Identity, peer: &Identity) -> Conditions {
        let file = &self.file;
        let (own, peer) = (file.end(&own.name, &own.region), file.end(&peer.name, &peer.region));
        let wan = own.region != peer.region;
        let (necks, passing) = file.necks(own, peer);
        let loss = if wan { file.loss_percent } else { file.local_loss_percent } / 100.0;
        Conditions {
            delay: file.delay(own, peer),
            jitter: Duration::from_secs_f64(if wan { file.jitter_ms / 1000.0 } else { 0.0 }),
            loss: 1.0 - (1.0 - loss) * passing,
            link_mbit: file.link_mbit,
            wan_mbit: wan.then_some(file.wan_mbit),
            cut_out: file.is_cut(own, peer),
            cut_in: file.is_cut(peer, own),
            blocks_udp: file.block_udp,
            necks,
        }
    }
}

/// The shaped way from this node to one peer.
pub(crate) struct Path {
    links: Links,
    peer: Identity,
    /// What an edition of the file says of it.
    known: Mutex<Option<(u64, Conditions)>>,
}

impl Path {
    /// Takes as long as TCP's connect would: a round trip, or for ever across a cut.
    pub async fn carry_connect(&self, patience: Duration) -> io::Result<()> {
        self.wait_while_cut(patience).await?;
        sleep(2 * self.conditions().delay).await;
        Ok(())
    }

    /// Waits until a connection begun at `started` would be ready: one round trip for TCP and one for Noise.
    pub async fn carry_handshake(&self, started: Instant, patience: Duration) -> io::Result<()> {
        self.wait_while_cut(patience).await?;
        sleep_until(started + 4 * self.conditions().delay).await;
        Ok(())
    }

    /// Waits until the news that the peer closed the connection would get here, or TCP would give up.
    pub async fn carry_reset(&self, patience: Duration) {
        let _ = self.wait_while(|conditions| conditions.cut_in, patience).await;
        sleep(self.conditions().delay).await;
    }

    async fn wait_while_cut(&self, patience: Duration) -> io::Result<()> {
        self.wait_while(|conditions| conditions.cut_out || conditions.loss >= 1.0, patience).await
    }

    async fn wait_while(
        &self,
        blocked: fn(Conditions) -> bool,
        patience: Duration,
    ) -> io::Result<()> {
        if !blocked(self.conditions()) {
            return Ok(());
        }
        let healed = async {
            while blocked(self.conditions()) {
                // On a shared grid, so that all of a node's cut connections wake it once.
                let read_at = self.links.state().read_at;
                sleep_until(read_at + REFRESH).await;
            }
        };
        Ok(timeout(patience, healed).await?)
    }

    /// Waits until the node's link has had time to bring in these bytes.
    pub async fn pace_incoming(&self, lane: Lane, bytes: usize) {
        let now = Instant::now();
        let (done, _) = self.reserve(|state| &mut state.receiving, lane, bytes, now);
        bandwidth::wait_for_turn(done, now).await;
    }

    /// When live bytes from another region would have arrived, which really came `age` ago.
    pub fn due(&self, bytes: usize, now: Instant, age: Duration) -> Instant {
        let (done, conditions) = self.reserve(|state| &mut state.receiving, Lane::Live, bytes, now);
        let queued = bandwidth::turn(done, now) - now;
        now + queued + conditions.delay.saturating_sub(age)
    }

    /// How long the bottlenecks hold a packet with so many bytes above IP, unless one drops it.
    fn squeeze(&self, conditions: &Conditions, bytes: usize) -> Option<Duration> {
        conditions.necks.iter().flatten().try_fold(Duration::ZERO, |waited, neck| {
            let (mut state, path) = (self.links.state(), &self.links.0.path);
            let open = || {
                Queues::beside(path).inspect_err(|error| {
                    tracing::error!(path = %path.display(), %error, "cannot share the bottlenecks' queues, so they drop everything");
                })
            };
            let queues = state.queues.get_or_insert_with(open).as_ref().ok()?;
            Some(waited + queues.pass(*neck, bytes + IP_HEADER, waited)?)
        })
    }

    /// Whether the receiver adds the distance's delay, in [`Self::due`].
    fn is_delayed_on_arrival(&self, lane: Lane) -> bool {
        self.links.0.own.is_far(&self.peer, lane)
    }

    fn conditions(&self) -> Conditions {
        self.conditions_in(&self.links.state())
    }

    fn conditions_in(&self, state: &State) -> Conditions {
        let mut known = lock(&self.known);
        known.take_if(|(edition, _)| *edition != state.edition);
        let look_up = || (state.edition, state.conditions(&self.links.0.own, &self.peer));
        known.get_or_insert_with(look_up).1
    }

    /// Books one direction of the node's link, and returns when the last byte has passed.
    fn reserve(
        &self,
        port: fn(&mut State) -> &mut Port,
        lane: Lane,
        bytes: usize,
        now: Instant,
    ) -> (Instant, Conditions) {
        let mut state = self.links.state();
        let conditions = self.conditions_in(&state);
        (port(&mut state).reserve(&conditions, lane, bytes, now), conditions)
    }
}
