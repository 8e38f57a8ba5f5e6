//! Learns what peers hold.
//!
//! - [`strict`] finds two more copies of a strict write.
//! - [`reach`] finds which members can read a write.
//! - [`freshness`] finds how stale this node may be.
//! - [`handover`] finds whether a stopping node's directory could be deleted.

pub(super) mod freshness;
pub(super) mod handover;
pub(super) mod reach;
pub(super) mod strict;
