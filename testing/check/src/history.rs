//! The history: one JSON object on each line, for every request, fault and comparison of a run.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write as _},
    path::Path,
    sync::Mutex,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub const FORMAT: u32 = 1;
/// How many of a stream's newest transactions a read lists.
pub const NEWEST: usize = 3;
/// A block that has met this many conflicts goes as one query string, which others cannot overtake.
pub const BLOCK_TRIES: usize = 3;
/// How many rows of a large transaction, spread from its first to its last, a read looks for.
pub const LARGE_PROBES: u32 = 9;

/// Microseconds since the run began, on the recorder's monotonic clock.
pub type Time = u64;
pub const SECOND: Time = 1_000_000;
/// A node's position among the history's `node` events.
pub type NodeId = usize;
/// A follower's id is this plus its position among the `follower` events.
pub const FIRST_FOLLOWER: NodeId = 1 << 20;
/// Numbers a transaction, a schema change, or an answer whose token others use. Never 0, and rising within a stream.
pub type Id = u32;
/// A row of the contested table: its key and the transactions that wrote its two cells.
pub type ContestRow = (u32, Id, Id);

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// `sees_faults` is false when somebody else may break the fleet.
    Start {
        format: u32,
        seed: u64,
        unix_ms: u64,
        sees_faults: bool,
    },
    Node {
        name: String,
        url: String,
        #[serde(default)]
        region: Option<String>,
    },
    Follower {
        name: String,
        url: String,
    },
    Write(Write),
    Read(Read),
    Boundary(Boundary),
    Migration(Migration),
    /// A change to the claims' table. It has no id, and no read shows it.
    ClaimsAltered(Migration),
    Echo(Echo),
    Wait(Wait),
    Staleness(Staleness),
    Status(Status),
    Crowding(Crowding),
    Fault(Fault),
    Claim(Claim),
    Swept(Swept),
    Undone(Undone),
    Settle(Settle),
    Contents(Contents),
}

/// Why a request has no answer.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// No connection was made, so the node never saw the request.
    Unreachable,
    /// The connection broke or the client gave up.
    NoReply(String),
    /// The reply is not one that the request could have, so it says nothing of the outcome.
    Malformed(String),
    Error {
        code: String,
        message: String,
        token: Option<String>,
    },
}

impl Failure {
    pub fn code(&self) -> &str {
        match self {
            Failure::Unreachable => "unreachable",
            Failure::NoReply(_) => "no_reply",
            Failure::Malformed(_) => "malformed",
            Failure::Error { code, .. } => code,
        }
    }

    /// The manual: only these can leave a write behind.
    pub fn may_have_committed(&self) -> bool {
        matches!(self.code(), "no_reply" | "malformed" | "unconfirmed" | "unknown_outcome")
    }
}

/// The row of a group that is its counter. Those before it are names, accounts and locks all at once.
pub const COUNTER: u8 = 3;
/// A row's number in its group, its value, and its unique value.
pub type ClaimedRow = (u8, i64, Option<u8>);

/// A request to a linearizable table, with all its tries under one key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Claim {
    pub group: u32,
    pub ask: Ask,
    pub sent: Time,
    pub done: Time,
    pub postgres: bool,
    pub reply: Result<Answer, Failure>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Claim {
        row: u8,
        value: i64,
        unique: u8,
    },
    Release {
        row: u8,
    },
    /// Adds one to the counter, and a row to a plain table.
    Count,
    /// No value may fall below 0.
    Transfer {
        from: u8,
        to: u8,
        amount: i64,
    },
    /// A lock is free while its value is even.
    TakeIfEven {
        row: u8,
        value: i64,
    },
    Read,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Returned(Vec<i64>),
    /// By a constraint.
    Refused,
    /// `tally` counts the group's rows in the plain table.
    Rows {
        tally: i64,
        rows: Vec<ClaimedRow>,
    },
}

/// What a transaction asks of its contested row.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    InsertIfAbsent,
    SetA,
    SetB,
    SetBoth,
    UpsertA,
    Replace,
    Delete,
    DeleteAndInsert,
    Nothing,
}

/// How a transaction is sent. All but the first use the PostgreSQL wire, which has no `Idempotency-Key`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    #[default]
    Http,
    /// `BEGIN`, each statement and `COMMIT`, one at a time.
    Block,
    /// The same at `SERIALIZABLE`.
    Serializable,
    /// All the statements in one query string.
    Batch,
    /// One prepared statement, outside `BEGIN`.
    Statement,
    /// A block that also does harm in a savepoint, fails a statement there and rolls back to it.
    Savepoints,
    /// A block that inserts with `COPY`.
    Copy,
}

/// One attempt at a transaction. A retry has the same `id` and `Idempotency-Key`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Write {
    pub node: NodeId,
    pub stream: usize,
    pub id: Id,
    pub sent: Time,
    pub done: Time,
    pub strict: bool,
    /// Strict, with a copy in another region.
    #[serde(default)]
    pub other_region: bool,
    pub large: bool,
    /// It has a statement that keeps SQLite busy for tens of milliseconds.
    #[serde(default)]
    pub slow: bool,
    pub key: u32,
    pub edit: Edit,
    #[serde(default)]
    pub route: Route,
    /// The write whose token it was made after.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<Id>,
    /// When it got each `40001`, and was run again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicts: Vec<Time>,
    /// The results that came before an `unconfirmed`, where no retry can ask for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shown: Option<Written>,
    pub reply: Result<Written, Failure>,
}

impl Write {
    /// The token of a write that is certainly committed.
    pub fn token(&self) -> Option<&str> {
        match &self.reply {
            Ok(written) => Some(&written.token),
            Err(Failure::Error { code, token, .. }) if code == "unconfirmed" => token.as_deref(),
            Err(_) => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Written {
    pub token: String,
    /// The contested row's cells just before the edit.
    pub found: Option<(Id, Id)>,
    /// The insert-once rows that it deleted.
    pub deleted: Vec<Id>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    Http,
    File,
    Postgres,
    /// `COPY (…) TO STDOUT`.
    Copy,
    /// Twice in one `REPEATABLE READ` transaction, which must give the same answer.
    Repeated,
    /// Inside a write that changes nothing, whose token must cover all that it found.
    Write,
    /// The same, strict.
    StrictWrite,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    pub node: NodeId,
    pub via: Via,
    pub sent: Time,
    pub done: Time,
    /// The write whose token went in `?after=`.
    pub after: Option<Id>,
    /// What others call its token, if they may use it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<Id>,
    /// The first and last contested key asked for.
    pub keys: (u32, u32),
    /// The stream whose transactions were counted.
    pub counted: usize,
    pub reply: Result<Seen, Failure>,
}

/// One query's answer. To keep the file small, `opened` and `schema` hold only what differs from the
/// node's previous answer.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Seen {
    /// Streams' newest transactions, newest first, by the row that each writes first.
    pub opened: Vec<(usize, Vec<Id>)>,
    /// The same by the row that each writes last, for streams where that differs from `opened`.
    pub closed: Vec<(usize, Vec<Id>)>,
    pub count: usize,
    pub contest: Vec<ContestRow>,
    pub once: Vec<Id>,
    /// Each large transaction with any rows, and how many of the probed rows are there.
    pub large: Vec<(Id, u32)>,
    pub schema: Option<Schema>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// The changes that the node has applied, in its order.
    pub changes: Vec<Id>,
    /// Of the text of all the run's tables, indexes and views.
    pub hash: u64,
    /// The changes whose own transaction's row is there.
    #[serde(default)]
    pub rows: Vec<Id>,
}

/// How a live query's rows differ from those at the node's previous boundary, even one of an earlier stream.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Boundary {
    pub node: NodeId,
    pub subscribed: Time,
    /// The client has hung up and resumed since the previous boundary.
    #[serde(default)]
    pub resumed: bool,
    pub at: Time,
    /// What others call its token, if they may use it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<Id>,
    /// Insert-once rows, each with whether it was joined to its transaction's last row.
    pub added: Vec<(Id, bool)>,
    pub removed: Vec<Id>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Migration {
    pub node: NodeId,
    pub id: Id,
    pub sent: Time,
    pub done: Time,
    pub statements: Vec<String>,
    #[serde(default)]
    pub postgres: bool,
    /// Its transaction also inserts a row.
    #[serde(default)]
    pub with_row: bool,
    pub reply: Result<(), Failure>,
}

/// A request for a schema change that must change nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Echo {
    pub node: NodeId,
    pub sent: Time,
    pub done: Time,
    /// The acknowledged change that it repeats under the same `Idempotency-Key`, and that one's token.
    /// Without one, it creates a table that exists.
    pub repeats: Option<(Id, String)>,
    /// The token.
    pub reply: Result<String, Failure>,
}

/// What `/v1/wait` said of a token, whether or not its time ran out.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wait {
    pub node: NodeId,
    pub token: Id,
    pub percent: usize,
    pub sent: Time,
    pub done: Time,
    pub is_enough: bool,
    pub members: usize,
    pub missing: Vec<String>,
}

/// The nanoseconds for which the recorder ran, and waited for a core, in the second before `at`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Crowding {
    pub at: Time,
    pub ran: u64,
    pub waited: u64,
}

/// A node's `stale_seconds`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Staleness {
    pub node: NodeId,
    pub sent: Time,
    pub done: Time,
    pub stale: Time,
}

/// A node's own account of itself, recorded when it changes.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub node: NodeId,
    /// When the previous status was asked for: the change came after that.
    pub since: Time,
    pub at: Time,
    pub state: String,
    pub member: Option<String>,
    pub origin: Option<String>,
    pub prune_point: u64,
    pub stranded: u64,
    pub diverged: bool,
    /// How many voters it listed when it was last asked, or 0.
    pub voters: usize,
    /// How many of those are not among the recorded nodes.
    pub unseen_voters: usize,
    pub counters: Counters,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub following: Option<Following>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Following {
    pub upstream: Option<String>,
    pub setbacks: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub snapshots_installed: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Stop,
    Pause,
    Resume,
    Start,
    /// The nodes and the rest cannot hear each other.
    Partition,
    /// What the nodes send to the rest is lost.
    Mute,
    /// What the rest send to the nodes is lost.
    Deafen,
    /// A cut between two groups, both of which still reach the rest.
    PartialCut,
    Heal,
    Loss,
    SkewHour,
    SkewYear,
    Wipe,
    CopiedDisk,
    RolledBackDisk,
    /// The node got its own directory back, after a start on an empty one.
    ReturnedDisk,
    Retire,
    Join,
    /// A follower that was stopped has lost its mark.
    Boot,
    /// The nodes, which were killed, have lost their marks and perhaps what they had not synced.
    PowerCut,
    /// A follower was told to pause.
    Hold,
    /// The image for a follower's next rollback had been taken by this time.
    Imaged,
    // These only name what the faults around them add up to.
    OverlappingCuts,
    DestroyAfterStrict,
    FleetRestart,
    LargeTransaction,
    /// The node updated all of a large table, beside small updates and changes to its columns.
    Sweep,
    /// A retirement took `--force`, as the manual says that it would.
    Force,
    /// A strict write was confirmed among three nodes, which then died together.
    HoldersLost,
    /// The last of those was not retired without force.
    RetirementRefused,
    /// An empty or copied disk started with only a stale peer in reach.
    StalePeer,
    /// The node stopped and exited with 0, so its writes must outlive its disk.
    HandedOver,
    /// The disk that the node had at this time came back within the grace, so its writes must survive.
    BackInTime,
    /// A new node started on a copy of a running node's directory.
    CopyElsewhere,
    /// The node wrote large transactions without a break while most of its peers were slow.
    Flood,
    // These are what a long gap was seen to reach.
    VersionsSpilled,
    SnapshotOfPages,
    SnapshotOfChanges,
    SnapshotInstalling,
    /// The node that was sending a snapshot was killed or paused.
    SourceLost,
    /// The node that was getting one was killed.
    ReceiverLost,
}

/// It took effect at some time from `began` to `done`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Vec<NodeId>,
    pub began: Time,
    pub done: Time,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub detail: String,
}

/// From `began`, the network was whole and no client wrote.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Settle {
    pub began: Time,
    pub scans: Vec<Scan>,
}

/// Every running node's hash of its replies to a scan of each table, all asked at `sent`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Scan {
    pub sent: Time,
    pub hashes: BTreeMap<NodeId, Result<u64, Failure>>,
}

/// What a node held of the table `swept` after a sweep.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Swept {
    pub node: NodeId,
    pub at: Time,
    /// How many the table is filled with.
    pub rows: u32,
    pub rows_found: u32,
    /// Those that have the word that they were inserted with.
    pub sound: u32,
    /// How many different sweeps were the last to update a row.
    pub sweeps: u32,
}

/// How many rows a batch of the table `undone` has before its mistake.
pub const UNDONE_ROWS: u32 = 60;

/// What a node held of a batch of the table `undone`, once it had the mistake, a later edit and the undo.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Undone {
    pub node: NodeId,
    pub at: Time,
    pub rows_found: u32,
    /// Those that have the edit, and nothing of the mistake.
    pub sound: u32,
}

/// The tables at the end of the run: one event for each different outcome.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    pub node: NodeId,
    pub opened: Vec<Id>,
    /// With the cell that schema changes keep renaming, which should repeat the id.
    pub closed: Vec<(Id, Option<Id>)>,
    pub contest: Vec<ContestRow>,
    pub once: Vec<Id>,
    /// Each large transaction's rows, and how many it inserted.
    pub large: Vec<(Id, u32, u32)>,
    pub schema: Schema,
}

/// Writes a history, and is its clock.
pub struct Log {
    began: Instant,
    /// The first error sticks, so a history with a hole in it is never taken for whole.
    file: Mutex<std::io::Result<BufWriter<File>>>,
}

impl Log {
    pub fn create(path: &Path, seed: u64, sees_faults: bool) -> Result<Log> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let log = Log { began: Instant::now(), file: Mutex::new(Ok(BufWriter::new(file))) };
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        log.add(Event::Start { format: FORMAT, seed, unix_ms, sees_faults });
        Ok(log)
    }

    pub fn now(&self) -> Time {
        self.time_of(Instant::now())
    }

    pub fn time_of(&self, instant: Instant) -> Time {
        (instant - self.began).as_micros() as Time
    }

    pub fn add(&self, event: Event) {
        let mut line = serde_json::to_vec(&event).expect("events are plain data");
        line.push(b'\n');
        let mut file = self.file.lock().unwrap();
        if let Ok(writer) = &mut *file
            && let Err(error) = writer.write_all(&line)
        {
            *file = Err(error);
        }
    }

    pub fn flush(&self) -> Result<()> {
        match &mut *self.file.lock().unwrap() {
            Ok(writer) => writer.flush().context("cannot write the history"),
            Err(error) => anyhow::bail!("cannot write the history: {error}"),
        }
    }
}

pub fn read(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = BufReader::new(file).lines().enumerate();
    lines
        .map(|(index, line)| {
            serde_json::from_str(&line?).with_context(|| {
                format!("line {} of {} is not an event", index + 1, path.display())
            })
        })
        .collect()
}
