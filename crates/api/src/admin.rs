//! What a node tells operators: health, status, members, contents and stranded writes.

use serde::{Deserialize, Serialize};

use crate::{Behind, Digest, StrandedTransaction, Trouble};

/// The reply to `GET /v1/health` from a node that answers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Health {
    pub state: State,
    /// Why the state is not `ready`.
    pub reason: Option<String>,
}

/// Whether a node answers, and on what footing. Peers send it by its position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Opening its directory, or looking for its peers.
    #[default]
    Starting,
    /// Getting what its peers held when it started.
    CatchingUp,
    Ready,
    /// Serving from an intact directory, though no peer has answered.
    Alone,
    /// Serving reads only, until its disk takes writes again or the voters decide on its schema change.
    ReadOnly,
    /// Its engine or its writer has stopped making progress, or it has run out of memory.
    Stalled,
    Stopping,
}

impl State {
    /// Whether clients should use the node. `GET /v1/health` gives 200 in just these states.
    pub fn is_healthy(self) -> bool {
        matches!(self, Self::Ready | Self::Alone)
    }

    /// The name used in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::CatchingUp => "catching_up",
            Self::Ready => "ready",
            Self::Alone => "alone",
            Self::ReadOnly => "read_only",
            Self::Stalled => "stalled",
            Self::Stopping => "stopping",
        }
    }
}

/// The reply to `GET /v1/status`, which a node gives in every state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub name: String,
    pub region: String,
    /// Set while the node is one of its region's two relays.
    pub relay: Option<Relay>,
    pub state: State,
    /// Why the state is not `ready`.
    pub reason: Option<String>,
    /// The program's version.
    pub version: String,
    /// The SQLite file, which other programs may open read-only.
    pub db_path: String,
    pub pid: u32,
    pub uptime_seconds: f64,
    pub fleet: String,
    pub member: String,
    pub origin: String,
    /// Equal on nodes that hold the same writes.
    pub holdings: String,
    /// The number of the last decree applied.
    pub decree: u64,
    /// The format that the fleet writes. It rises once every member has been upgraded.
    #[serde(default)]
    pub format: u32,
    /// How long ago the node last held all that a majority of the voters did. `None` if it has not
    /// since it started.
    #[serde(default)]
    pub stale_seconds: Option<f64>,
    /// Delete markers held.
    pub markers: u64,
    /// Since the node started, the inserts that lost to a delete which they did not know of, though
    /// they were stamped after it.
    #[serde(default)]
    pub lost_inserts: u64,
    /// The prune point, in microseconds since the Unix epoch.
    pub prune_point: u64,
    /// Names of the members whose silence holds the prune point back.
    pub pruning_held_by: Vec<String>,
    /// The name of the member that leads the linearizable tables, as far as this node knows.
    pub leader: Option<String>,
    /// Transactions known of but not yet applied.
    pub backlog: u64,
    /// Set once it has lacked one of those for 3 s.
    pub behind: Option<Behind>,
    /// Stranded transactions kept on this node.
    pub stranded: u64,
    /// Live queries that this node follows.
    pub subscriptions: u64,
    /// The followers that this node is sending its changes to.
    pub followers: u64,
    /// Present if this node is a follower.
    pub following: Option<Following>,
    /// The leases that this node holds.
    #[serde(default)]
    pub leases: u64,
    /// How long ago the earliest deadline passed, of the rows that should expire.
    #[serde(default)]
    pub expiry_overdue_seconds: u64,
    /// The snapshot that this node is getting.
    pub snapshot: Option<Snapshot>,
    /// What needs an operator, though the node may go on answering.
    pub warnings: Vec<String>,
    /// Whether one of those says that it refuses a table, whose rows differ from its peers'.
    pub diverged: bool,
    /// Whether one says that the fleet has forked.
    pub has_forked: bool,
    /// How many of them only say that a replaced disk has yet to be retired.
    pub old_disk_warnings: u64,
    pub peers: Vec<Peer>,
    /// Whether it can tell which of those are in trouble. That needs format 6, and a voter's answer.
    pub knows_troubles: bool,
    pub regions: Vec<Region>,
    /// The last ten minutes, oldest first, leaving out windows in which nothing arrived.
    pub lag: Vec<Lag>,
    /// The latest lag of peers' reports, which they send for a while after any node has written.
    pub report_lag: Option<Lag>,
    /// Row changes applied, this node's and its peers', over the last few seconds.
    pub rows_per_second: f64,
    /// Set if the engine does not answer. All that this says of the fleet is then that old.
    pub view_age_seconds: Option<f64>,
    pub counters: Counters,
}

impl Status {
    /// Whether peers' writes may be failing to arrive. [`lag`](Self::lag) then says little, since it
    /// counts only those that have arrived.
    pub fn is_stale(&self) -> bool {
        /// Twice what a healthy node shows.
        const STALE_SECONDS: f64 = 5.0;
        let delay = self.following.as_ref().map(|it| it.delay_seconds);
        (delay.is_some() || !self.peers.is_empty())
            && self.stale_seconds.is_none_or(|stale| stale > STALE_SECONDS + delay.unwrap_or(0.))
    }
}

/// What a follower says of itself. Only `setbacks` counts on through a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Following {
    /// The URL of the node that it is getting rows from.
    pub upstream: Option<String>,
    pub paused: bool,
    pub delay_seconds: f64,
    pub bytes_in: u64,
    /// How often it has compared all of its rows with an upstream's.
    pub comparisons: u64,
    /// The tables that those have had to read whole.
    pub tables_compared: u64,
    /// How often it has gone back to rows that lack a write which it had shown.
    pub setbacks: u64,
}

impl Following {
    /// What it is doing, as the end of a sentence that begins with "It".
    pub fn activity(&self) -> String {
        let delay = match self.delay_seconds.ceil() as u64 {
            0 => String::new(),
            seconds => format!(", with a delay of {}", crate::words::span(seconds)),
        };
        match &self.upstream {
            _ if self.paused => "is paused".into(),
            Some(url) => format!("follows {url}{delay}"),
            None => "reaches no upstream that it may follow".into(),
        }
    }
}

/// A node's part in carrying its region's writes. It moves to another node every 15 minutes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Relay {
    /// Passes every region's writes on to its own.
    Main,
    /// Gets a further copy of them, and passes on what the main relay fails to.
    Spare,
}

/// How far a snapshot has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Snapshot {
    /// The rest, in words.
    pub progress: String,
    /// Before compression. Both are zero until a peer has offered one.
    pub done_bytes: u64,
    pub total_bytes: u64,
    pub seconds_left: Option<f64>,
}

/// Another node, as this one sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Peer {
    pub name: String,
    pub region: String,
    /// Its peer address.
    pub address: String,
    /// Its HTTP URL.
    pub http: String,
    pub alive: bool,
    /// For how long this node has found it out of reach.
    pub down_seconds: Option<u64>,
    /// Set while it is behind or fails health.
    pub trouble: Option<Trouble>,
    /// The transactions that it lacks, while it is behind.
    pub behind: u64,
}

impl Peer {
    /// Its name, or its address while it is not a member.
    pub fn label(&self) -> &str {
        if self.name.is_empty() { &self.address } else { &self.name }
    }
}

/// The nodes of one region, the answering node included.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Region {
    pub name: String,
    pub nodes: u64,
    pub up: u64,
    /// The latest mean lag of its writes to this node. `None` while none of its nodes can be reached.
    pub lag_ms: Option<f64>,
    /// When that was measured, in microseconds since the Unix epoch.
    pub lag_at: Option<u64>,
}

/// How long peers' transactions took to be committed here, over five seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Lag {
    /// When the window began, in microseconds since the Unix epoch.
    pub at: u64,
    pub transactions: u64,
    pub p50_ms: u64,
    pub p99_ms: u64,
}

/// Totals since the process started, except `rss_anon_bytes`, `db_bytes`, `peer_bytes_queued` and the counts of peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub cpu_micros: u64,
    pub rss_anon_bytes: u64,
    pub peer_bytes_in: u64,
    pub peer_bytes_out: u64,
    /// What waits to be sent to peers.
    pub peer_bytes_queued: u64,
    pub peer_frames_in: u64,
    pub peer_frames_out: u64,
    pub datagrams_in: u64,
    pub datagrams_out: u64,
    /// Frames that were meant for a datagram and went by TCP.
    pub frames_diverted: u64,
    /// Peers that get this node's datagrams now, and connected peers that do not answer them.
    pub udp_peers: u64,
    pub tcp_only_peers: u64,
    /// Transactions, or pieces of one, that peers pushed since the node last opened its directory.
    pub pushes: u64,
    pub duplicate_pushes: u64,
    pub disk_write_bytes: u64,
    pub rows_applied: u64,
    /// Merged row changes that were not written straight into the file's pages.
    pub rows_through_sql: u64,
    /// Writes that their clients' threads have worked out for a busy writer, and those of them that it ran again.
    pub writes_evaluated: u64,
    pub writes_run_again: u64,
    pub db_bytes: u64,
    /// Of transactions that came in several pieces, counted again each time that one is fetched.
    pub piece_bytes_in: u64,
    pub snapshots_made: u64,
    pub snapshots_installed: u64,
    pub snapshot_bytes_out: u64,
    /// Other nodes' chunks that took a detour through this one.
    pub snapshot_bytes_forwarded: u64,
    /// Rows that an operator's choice of a side has replaced.
    pub rows_mended: u64,
}

/// The reply to `GET /v1/members`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub members: Vec<Member>,
}

/// One data directory of the fleet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Member {
    pub id: String,
    pub name: String,
    pub region: String,
    /// Its peer address.
    pub address: String,
    pub voter: bool,
    pub alive: bool,
    /// The clock of its last report, in microseconds since the Unix epoch.
    pub last_report: u64,
    pub holds_pruning: bool,
    /// It has asked to leave the fleet.
    pub leaving: bool,
    /// It has fallen silent in a fleet that retires such members, and has no part in strict writes.
    pub suspended: bool,
}

/// The reply to `POST /v1/members/{name or id}/retire`, and to `POST /v1/leave`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retired {
    pub id: String,
    pub name: String,
    pub token: String,
}

/// The reply to `POST /v1/members/{name or id}/evict`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evicted {
    pub id: String,
    pub name: String,
    pub token: String,
    /// The names of the members whose keys the fleet does not know, so that it takes them for strangers.
    pub need_tickets: Vec<String>,
}

/// The reply to `POST /v1/tickets`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IssuedTicket {
    pub ticket: String,
}

/// The reply to `GET /v1/verify`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verify {
    /// Every member answered, and all hold the same contents.
    pub identical: bool,
    pub nodes: Vec<VerifiedNode>,
    /// The members that the request left out. Nothing is known of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
}

/// One member's part in a [`Verify`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VerifiedNode {
    pub name: String,
    pub digest: Option<Digest>,
    /// Why there is no digest.
    pub error: Option<String>,
    /// Tables that differ from the most common contents, and `(schema)` if that does.
    pub differs: Vec<String>,
}

/// The reply to `POST /v1/members/{name or id}/choose/{table}`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chosen {
    /// Every member has the chosen rows, and serves the table.
    pub complete: bool,
    /// The members that replaced rows, or failed.
    pub nodes: Vec<ChosenNode>,
}

/// One member's part in a [`Chosen`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChosenNode {
    pub name: String,
    /// How many rows it replaced.
    pub rows: u64,
    /// The file on its machine that has what those held, as SQL.
    pub kept_in: Option<String>,
    pub error: Option<String>,
}

/// The reply to `GET /v1/stranded`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stranded {
    pub transactions: Vec<StrandedTransaction>,
}

/// How far a write has spread.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waited {
    /// How many members were counted.
    pub members: u64,
    /// The names of those that have not confirmed that they can read it.
    pub missing: Vec<String>,
    /// Seconds that the wait took.
    pub time: f64,
    /// Present if too few had confirmed it when the time ran out.
    #[serde(flatten)]
    pub error: Option<crate::ApiError>,
}
