//! Anti-entropy: finding and fetching the transactions that a node lacks.
//!
//! Start-up decides which peers to trust. This module gets only their version vectors.

pub(super) mod anti_entropy;
pub(super) mod arrears;
mod feeds;
mod fetchers;
mod forecast;
pub(super) mod meeting;
mod planner;
mod pulls;
pub(super) mod repeats;
pub(super) mod serve;
pub(super) mod spreading;
pub(super) mod swarm;
mod views;
