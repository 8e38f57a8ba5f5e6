//! Finds damaged pages.

pub mod alarm;
pub(crate) mod checksums;
pub mod seal;
pub mod structure;
pub mod unreadable;
