//! How a node's tables, log and fleet state are brought back into step, and how a snapshot takes
//! their place. The data directory and the simulator each supply the storage.

pub mod install;
pub mod mark;
pub mod recovery;
pub mod sequel;
pub mod trust;

/// A place in the log. It grows with each record.
pub type Position = u64;
