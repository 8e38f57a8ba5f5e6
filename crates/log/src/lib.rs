//! An append-only log of transactions, kept in segment files.
//!
//! One thread owns the [`Log`]: it calls [`Log::append`] for each record of a batch and
//! [`Log::sync`] once. Any thread may serve peers from a [`Reader`], which sees only what has been
//! synced. `format.rs` gives the bytes.

mod brake;
mod cut;
mod faults;
mod files;
mod flight;
mod floor;
mod format;
mod index;
mod mark;
mod parity;
mod reader;
mod scan;
mod segment;
mod spare;
mod stalls;
mod tail;
mod writer;

use std::io;

use bytes::Bytes;
use meshrow_core::ids::TxnId;

pub use cut::Cut;
pub use faults::Faults;
pub use files::{OWNER, RESERVE, map, move_log, move_path, remove_log, replace_file, sync_dir};
pub use flight::{Flight, Unsynced};
pub use format::MAX_RECORD;
pub use reader::{Pulled, Reader, Replay};
pub use scan::Findings;
pub use spare::put_back;
pub use writer::{Log, Names, Options};

/// A count of bytes since the log was created. It never goes back, whatever is trimmed.
pub type Position = u64;

/// One transaction in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub id: TxnId,
    pub payload: Bytes,
    /// Local data that is saved or lost together with the payload, and is not for peers.
    pub note: Bytes,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the log has format {0}, which is newer than this version of Meshrow reads")]
    NewerFormat(u32),
    #[error("the log is damaged at position {0}")]
    Damaged(Position),
    #[error("the log does not reach position {0}")]
    OutOfRange(Position),
    #[error("a record of {0} bytes is over the log's limit of {MAX_RECORD}")]
    TooLarge(usize),
    #[error("the log takes no more writes after a failure, until it is opened again")]
    Abandoned,
}
