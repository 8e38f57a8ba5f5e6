//! A node that follows others, and is no member. [`meshrow_core::follow`] has the protocol.
//!
//! It has no engine and no peer port. Its main thread runs the `link` to its upstream, and
//! [`Following`] writes what that receives.

mod lag;
mod link;
mod members;
mod settings;
mod sources;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use meshrow_client::Client;
use meshrow_disk::follow::Following;
use parking_lot::Mutex;

pub(crate) use self::lag::Lag;
pub(crate) use self::link::Link;
pub(crate) use self::members::{Members, encode_members};
pub use self::settings::Follow;
use self::sources::Sources;

/// The PostgreSQL port knows it by these words.
pub const READ_ONLY: &str = "permission denied: this node is a follower";

/// How an upstream says that it lacks a table which its follower has.
pub(crate) const LACKS_TABLES: &str =
    "permission denied: the upstream does not itself follow all of the follower's tables";

/// It ends the reply to a probe, so that a follower can tell that it has asked itself.
pub(crate) static PROCESS: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..));

pub(crate) fn refusal() -> ApiError {
    ApiError::new(Code::Forbidden, format!("{READ_ONLY}, which only answers reads. Ask a member"))
}

/// What an operator can tell a follower.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    Pause,
    Resume,
    Rewind,
}

/// What the link shares with the rest of the node.
pub(crate) struct Follower {
    pub following: Following,
    /// A reload replaces them.
    pub clients: Mutex<Vec<Client>>,
    pub progress: Mutex<Progress>,
    pub lag: Arc<Lag>,
    sources: Mutex<Sources>,
}

#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// The upstream that is answering, and whether the link is still comparing with it.
    pub upstream: Option<(usize, bool)>,
    /// Why each upstream last failed, unless one has worked since.
    pub failures: Vec<Option<String>>,
    /// The last comparison failed through no fault of its upstream's.
    pub is_stuck: bool,
    pub bytes_in: u64,
    pub comparisons: u64,
    pub tables_read: u64,
}

impl Follower {
    pub fn new(following: Following, follow: &Follow, lag: Arc<Lag>) -> anyhow::Result<Self> {
        let progress =
            Progress { failures: vec![None; follow.upstreams.len()], ..Progress::default() };
        let sources = Sources::recall(following.clone(), follow.upstreams.clone()).into();
        let clients = follow.clients()?.into();
        Ok(Self { following, clients, progress: progress.into(), lag, sources })
    }

    pub fn staleness(&self) -> Option<Duration> {
        let fresh_at = self.following.with(|it| it.fresh_at())?;
        Some(Duration::from_micros(meshrow_disk::follow::now().saturating_sub(fresh_at)))
    }
}
