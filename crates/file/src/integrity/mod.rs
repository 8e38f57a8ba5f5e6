//! Finds damaged pages.

pub mod alarm;
pub(crate) mod checksums;
pub mod imprint;
pub mod structure;
pub mod unreadable;
