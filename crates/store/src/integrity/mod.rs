//! Finds damaged pages, and rows that differ from a peer's.

pub(crate) mod alarm;
pub(crate) mod checksums;
pub(crate) mod digest;
pub(crate) mod range;
pub(crate) mod seal;
pub(crate) mod structure;
pub(crate) mod unreadable;
