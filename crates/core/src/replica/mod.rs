//! Crash recovery and the install of snapshots, written against a storage interface. The data
//! directory implements that, and so does the simulator.

pub mod install;
pub mod mark;
pub mod recovery;
pub mod sequel;
pub mod trust;

/// A place in the log. It grows with each record.
pub type Position = u64;
