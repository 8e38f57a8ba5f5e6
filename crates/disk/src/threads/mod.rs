//! Starts the disk's threads, and holds what they share.

pub(crate) mod server;
pub(crate) mod shared;
pub(crate) mod supervisor;
