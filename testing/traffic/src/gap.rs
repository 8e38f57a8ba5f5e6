//! What the sides of a fleet wrote while they were apart, before a run begins.

use bytes::Bytes;
use meshrow_core::ids::{Micros, SECOND};
use serde::{Deserialize, Serialize};

/// How long the sides were apart.
pub const SPAN: Micros = 3 * 3600 * SECOND;
/// The rows of each of a gap's transactions. Those of real size would not fit in memory.
pub const ROWS_PER_TXN: u64 = 100;
pub const USUAL_ROWS_PER_TXN: u64 = 5;
const FILE_BYTES_PER_ROW: f64 = 215.0;
/// The log is cut back to a quarter of the file, within these bounds.
const LOG_BYTES: (u64, u64) = (64 << 20, 1 << 30);

/// The size of a gap, and what the disk's work on a snapshot takes. Speeds are in MB a second before
/// compression.
#[derive(Clone, Debug, clap::Parser, Serialize, Deserialize)]
#[serde(default)]
pub struct CatchUp {
    /// Row changes written while nodes were away; 65M are three hours of the workload
    #[arg(long, default_value_t = 65_000_000)]
    pub gap: u64,
    /// Sides of a split
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..))]
    pub sides: u8,
    /// How many regions an outage cuts off together
    #[arg(long, default_value_t = 1)]
    pub away_regions: usize,
    /// How long it lasts
    #[arg(long, default_value_t = 35)]
    pub away_secs: u64,
    /// The size of the large transaction
    #[arg(long, default_value_t = 10)]
    pub large_mb: u32,
    /// How fast a donor compresses pages
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    pub pack_mb: u32,
    /// How fast a donor reads out its changes
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub read_mb: u32,
    /// How fast a node merges changes
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u32).range(1..))]
    pub merge_mb: u32,
    /// How fast a node installs the merged file
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    pub install_mb: u32,
    /// Print each step of each snapshot to standard error
    #[arg(long)]
    #[serde(skip)]
    pub trace: bool,
}

impl Default for CatchUp {
    fn default() -> Self {
        clap::Parser::parse_from([""])
    }
}

/// The effects that each of a gap's transactions has, and how many of those each node made.
#[derive(Default)]
pub struct Gap {
    pub effects: Bytes,
    pub txns: Vec<u64>,
    pub rows_per_txn: u64,
    pub span: Micros,
}

/// The bytes of an image of so many changes. It grows more slowly than they do, since hot rows change
/// again and again. The curve fits real gaps of 0.4M to 64M changes to within a fifth.
pub fn changes_bytes(changes: u64) -> u64 {
    (530.0 * (changes as f64).powf(0.75)) as u64
}

/// A file also keeps the versions of all the changes since the fleet was last whole.
pub fn file_bytes(rows: u64, changes: u64) -> u64 {
    (rows as f64 * FILE_BYTES_PER_ROW) as u64 + changes_bytes(changes) * 7 / 5
}

pub fn log_bytes(file_bytes: u64) -> u64 {
    (file_bytes / 4).clamp(LOG_BYTES.0, LOG_BYTES.1)
}
