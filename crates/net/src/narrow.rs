//! Names the paths that drop packets of the size that every path must carry.
//!
//! Nothing that peers send is larger than [`LEAST_MTU`], so no traffic depends on this. It only
//! explains why none gets through.
//!
//! After TCP has timed out on a connection, its dialler makes a *trial*: it opens another, sends a
//! full segment of empty records, and closes it. The handshake shows that small packets pass, so
//! both ends learn from the rest whether large ones do.

use std::{
    collections::{HashMap, HashSet},
    fmt, io,
    sync::{Arc, Mutex},
    time::Duration,
};

use snow::TransportState;
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    net::TcpStream,
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Address, LEAST_MTU, MAX_SEGMENT, Shared, handshake::HandshakeError, lock, outbound, record,
};

/// The pause between the trials of a path that keeps failing them.
const TRIAL_GAP: Duration = Duration::from_secs(1);
/// How long a failed trial counts.
const MEMORY: Duration = Duration::from_secs(30);
/// A warning names this many paths.
const NAMED: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Way {
    To(Address),
    From(Address),
}

struct Failure {
    at: Instant,
    /// One failure alone may be a cut that began during the trial.
    is_repeated: bool,
}

pub(crate) struct NarrowPaths {
    stalled: mpsc::UnboundedSender<Address>,
    failures: Mutex<HashMap<Way, Failure>>,
}

impl NarrowPaths {
    /// The receiver is for [`try_stalled_paths`].
    pub fn new() -> (NarrowPaths, mpsc::UnboundedReceiver<Address>) {
        let (stalled, receiver) = mpsc::unbounded_channel();
        (NarrowPaths { stalled, failures: Mutex::default() }, receiver)
    }

    pub fn on_error(&self, peer: Address, error: &HandshakeError) {
        if is_stall(error) {
            let _ = self.stalled.send(peer);
        }
    }

    pub fn warning(&self) -> Option<String> {
        let failures = lock(&self.failures);
        let known = failures.iter().filter(|(_, it)| it.is_repeated && it.at.elapsed() < MEMORY);
        let mut ways: Vec<_> = known.map(|(way, _)| *way).collect();
        ways.sort_unstable();
        let mut named: Vec<_> = ways.iter().take(NAMED).map(Way::to_string).collect();
        named.extend((ways.len() > NAMED).then(|| format!("on {} more", ways.len() - NAMED)));
        (!named.is_empty()).then(|| {
            format!(
                "the network passes small packets and drops large ones {}, so rows cannot cross; \
                 give each path an MTU of at least {LEAST_MTU} bytes, or let ICMP through",
                named.join(" and ")
            )
        })
    }

    fn note(&self, way: Way, has_passed: bool) {
        let mut failures = lock(&self.failures);
        failures.retain(|_, it| it.at.elapsed() < MEMORY);
        let is_repeated = failures.remove(&way).is_some();
        if !has_passed {
            failures.insert(way, Failure { at: Instant::now(), is_repeated });
        }
    }
}

impl fmt::Display for Way {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Way::To(peer) => write!(f, "on the path to {peer}"),
            Way::From(peer) => write!(f, "on the path from {peer}"),
        }
    }
}

/// Whether the kernel gave up on bytes that the peer's kernel did not take.
fn is_stall(error: &HandshakeError) -> bool {
    matches!(error, HandshakeError::Io(error) if error.raw_os_error() == Some(libc::ETIMEDOUT))
}

/// Tries each stalled path for as long as its trials stall too.
pub(crate) async fn try_stalled_paths(
    shared: Arc<Shared>,
    mut stalled: mpsc::UnboundedReceiver<Address>,
) {
    let (mut trials, mut on_trial) = (JoinSet::new(), HashSet::new());
    loop {
        tokio::select! {
            Some(peer) = stalled.recv() => {
                if on_trial.insert(peer) {
                    trials.spawn(keep_trying(shared.clone(), peer));
                }
            }
            Some(Ok(peer)) = trials.join_next() => drop(on_trial.remove(&peer)),
        }
    }
}

async fn keep_trying(shared: Arc<Shared>, peer: Address) -> Address {
    loop {
        let has_stalled = try_once(&shared, peer).await.is_err_and(|error| is_stall(&error));
        shared.narrow.note(Way::To(peer), !has_stalled);
        if !has_stalled {
            return peer;
        }
        if let Some(warning) = shared.narrow.warning() {
            shared.log_limit.warn("path that is too narrow", peer, &warning);
        }
        sleep(TRIAL_GAP).await;
    }
}

async fn try_once(shared: &Arc<Shared>, peer: Address) -> Result<(), HandshakeError> {
    let (mut stream, mut cipher) = outbound::open_trial(shared, peer).await?;
    stream.write_all(&full_segment(&mut cipher)?).await?;
    stream.shutdown().await?;
    Ok(await_close(shared, &mut stream).await?)
}

fn full_segment(cipher: &mut TransportState) -> Result<Vec<u8>, snow::Error> {
    let mut records = Vec::new();
    while records.len() < MAX_SEGMENT as usize {
        records.extend(record::encrypt(cipher, &[])?);
    }
    Ok(records)
}

/// The listener's side of a trial.
pub(crate) async fn witness(shared: &Shared, mut stream: TcpStream, peer: Address) {
    let closed = await_close(shared, &mut stream).await;
    shared.narrow.note(Way::From(peer), closed.is_ok());
}

/// It outwaits the dialler's kernel, since the dialler takes a close to mean that all has arrived.
async fn await_close(shared: &Shared, stream: &mut TcpStream) -> io::Result<()> {
    timeout(2 * shared.timeouts.stall, copy(stream, &mut sink())).await?.map(drop)
}
