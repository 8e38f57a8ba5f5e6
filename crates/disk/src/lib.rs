//! A node's data directory, and the one thread that writes to it.
//!
//! Lock a [`Directory`] and pass it to [`Disk::start`]. The writer recovers the log and the SQLite
//! file, and announces [`Notice::Opened`]. From then on it works in batches (group commit): it runs
//! each transaction, appends it to the log, syncs the log, commits, and only then replies and tells
//! the engine. After a storage error it announces [`Notice::Failed`], and retries recovery until
//! that works.
//!
//! | Module | Job |
//! |---|---|
//! | `handle`, `run` | The entry points: [`Disk`] for clients, and [`Run`] for the engine |
//! | `writer` | The writer's queue, loop and batches |
//! | `client` | Replies, idempotency keys and tokens, and writes too slow for the writer |
//! | `large` | Large transactions and index builds, done on a shadow of the file |
//! | `snapshot` | Making, receiving and installing snapshots |
//! | `staging` | Reassembling peers' large transactions from fragments |
//! | `directory` | The lock, and the formats of the small files |
//! | `recovery` | Opening the directory after a stop, a crash or damage |
//! | `integrity` | Background checks of pages and rows |
//! | `stranded` | Writes that the fleet can no longer merge |
//! | [`follow`] | A follower's copy, and what a node sends to its followers |
//! | `term` | The leader's and the acceptor's work for linearizable tables |
//! | `threads` | Starting the threads, and the state that they share |

mod client;
mod coverage;
mod directory;
mod error;
pub mod follow;
mod handle;
mod integrity;
mod large;
mod recovery;
mod run;
mod snapshot;
mod staging;
mod stranded;
mod term;
mod threads;
mod writer;

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use meshrow_core::consensus::Vote;
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{FleetId, MemberId, Micros, OriginId};
use meshrow_core::transfer::Budget;
use meshrow_store::{Limits, Readers};

pub use client::barricade::Barricade;
pub use client::migration::Draft;
pub use client::replies::memory::{AWAITS_SEAL, refusal as key_refusal, time_of_key};
pub use client::replies::{
    MAX_KEY_BYTES, REPLIES_KEPT, Recalled, check_form as check_key_form, migration_key,
    tag_of as tag_of_key,
};
pub use client::shown::Reading;
pub use client::undo::UndoWriter;
pub use client::written::{Found, Written};
pub use directory::Directory;
pub use directory::backup::check_backup;
pub use directory::exclusion::Exclusion;
pub use error::Error;
pub use handle::Disk;
pub use integrity::audit::{Order, Outcome};
pub use run::Run;
pub use snapshot::CatchUp;

#[derive(Clone)]
pub struct Options {
    /// Limits on one client's transaction.
    pub limits: Limits,
    /// The engine's steady clock. It counts as the time of day until the engine sets a timeline.
    pub clock: Arc<dyn Fn() -> Micros + Send + Sync>,
    /// How much log to keep for peers. By default a quarter of the SQLite file's size, between
    /// 64 MiB and 1 GiB: replaying more than that is slower than a snapshot.
    pub log_bytes: Option<u64>,
    pub log: meshrow_log::Options,
    pub history: meshrow_history::Bounds,
    /// How fast snapshots are sent to peers.
    pub transfer: Budget,
    /// The writer counts as stuck once one piece of its work has taken this long.
    pub stuck_after: Duration,
    /// A batch that has taken this long is synced on another thread, even if no job waits.
    pub overlap_after: Duration,
    /// Clients' threads evaluate their statements once the writer uses this part of its time.
    pub evaluate_from: f32,
}

impl Default for Options {
    fn default() -> Self {
        let since_epoch = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            limits: Limits::default(),
            clock: Arc::new(move || since_epoch().as_micros() as Micros),
            log_bytes: None,
            log: meshrow_log::Options::default(),
            history: meshrow_history::Bounds::default(),
            transfer: Budget::default(),
            stuck_after: Duration::from_secs(60),
            overlap_after: Duration::from_millis(1),
            evaluate_from: writer::strain::usual_load(),
        }
    }
}

/// What the disk tells its host, in order.
#[derive(Debug)]
pub enum Notice {
    /// Start a fresh engine from this, in place of any other.
    Opened(Box<Opened>),
    /// Storage failed. Drop the engine: reads may go on, and `Opened` comes once the disk works.
    Failed(String),
    /// The disk is too full to start. This is the fleet's only member, and these readers see all of
    /// its rows.
    AsFound(Readers, Box<FleetState>, MemberId),
    /// The node has begun to [refuse](meshrow_store::refused) a table. Live queries must end.
    Refusing,
    /// For the engine of the latest `Opened`.
    Event(Event),
}

/// A recovered directory.
#[derive(Debug)]
pub struct Opened {
    /// Takes the new engine's actions.
    pub run: Run,
    /// They stop working before a damaged file is set aside.
    pub readers: Readers,
    pub member: MemberId,
    /// Whether `member` was drawn just now, and so has never voted.
    pub new_member: bool,
    pub origin: OriginId,
    pub fleet_state: FleetState,
    pub vote: Option<Vote>,
    /// For [`Engine::recall_bundles`](meshrow_core::engine::Engine::recall_bundles).
    pub bundles: meshrow_core::term::Kept,
    /// What was wrong with the directory, for the operator.
    pub warning: Option<String>,
    /// If present, the engine must postpone joining. Once it has caught up, the directory is opened
    /// again.
    pub rebuilding: Option<Rebuilding>,
}

/// Files have been set aside, and their log has yet to be applied.
#[derive(Debug)]
pub struct Rebuilding {
    pub reason: String,
    /// The fleet that they belong to, if that is known.
    pub fleet: Option<FleetId>,
}

#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub tombstones: u64,
    pub lost_inserts: u64,
    /// Row changes since the process started, peers' and local.
    pub rows_applied: u64,
    /// Batches whose sync has overlapped the writer's later work.
    pub overlapped: u64,
    /// Writes that their clients' threads have evaluated, and those of them that the writer ran again.
    pub evaluated: u64,
    pub run_again: u64,
    pub db_bytes: u64,
    pub log_bytes: u64,
    /// Transactions waiting for the writer.
    pub queued: u64,
    /// Why replication has stopped: the writer is stuck, the disk lacks room, or a peer's transaction cannot be applied.
    pub stuck: Option<String>,
    /// A peer's transaction that waits for room on the disk.
    pub unstaged: Option<String>,
    /// A read that has been held open on the file for so long that its WAL is growing.
    pub held_read: Option<String>,
    /// A warning, if commits have repeatedly waited for the disk.
    pub stalls: Option<String>,
    /// A warning, if the scrub has found damage in the log.
    pub log_damage: Option<String>,
    /// Names each index and generated column that raises an error on some row.
    pub uncomputable: Vec<String>,
    /// The indexes that it has yet to build.
    pub unbuilt: Vec<String>,
    /// When that list last lost some, and what it was before.
    pub lately_unbuilt: Option<(std::time::Instant, Vec<String>)>,
    /// Why a new index could not be built. Its queries would be planned unlike its peers', so that counts as `stuck`.
    pub index_error: Option<String>,
    /// The snapshot that is on its way.
    pub catch_up: Option<CatchUp>,
    /// Why the last snapshot could not be made or installed.
    pub snapshot_error: Option<String>,
    /// Bytes received of transactions that came in several fragments, repeats included.
    pub piece_bytes_in: u64,
    pub snapshots_made: u64,
    pub snapshots_installed: u64,
    pub snapshot_bytes_out: u64,
    /// Other nodes' chunks that took a detour through this one.
    pub snapshot_bytes_forwarded: u64,
    /// Transactions that the fleet lacks, and that wait for an operator.
    pub stranded: u64,
    /// Why more writes may be stranded than are listed.
    pub unsalvaged: Option<String>,
    /// Rows that an operator's choice of a side has replaced.
    pub rows_mended: u64,
    /// How often the file was compacted, or given indexes that were built beside it.
    pub rearranged: u64,
    /// How many transactions were prepared on a shadow, and shown from there.
    pub prepared: u64,
    /// The shadows among those that were made before their transactions came.
    pub begun_early: u64,
    /// Peers' previews that have got a shadow.
    pub previews: u64,
    /// A warning for each table that it refuses, because its rows differ from its peers'.
    pub refused: Vec<String>,
    /// See [`meshrow_store::Database::missing_rows`].
    pub missing_rows: u64,
}

/// A fresh id. Never zero, which means none.
fn random_id() -> std::io::Result<u64> {
    Ok(getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?.max(1))
}

/// The same for all processes on this machine until it boots again, or zero if the kernel does not say.
pub fn machine() -> u32 {
    crc32fast::hash(&client::shown::mark::BOOT_ID)
}
