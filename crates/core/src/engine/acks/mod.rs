//! Learning which peers hold a write.

pub(super) mod freshness;
pub(super) mod handover;
pub(super) mod reach;
pub(super) mod strict;
