//! SQLite's write-ahead log, and its shared index. The caller holds the locks.

mod checksum;
mod frames;
pub mod index;

pub use self::checksum::{Term, by_pairs, checksum};
pub use self::frames::{FRAME_HEADER, Frame, Generation, WAL_HEADER, Wal, WalFile};
