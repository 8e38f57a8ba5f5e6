//! Anti-entropy: finding and pulling what a node lacks.
//!
//! Start-up has judged each peer by then, so of a peer this knows only its version vector.

pub(super) mod anti_entropy;
mod feeds;
mod forecast;
pub(super) mod meeting;
mod planner;
mod pulls;
pub(super) mod serve;
pub(super) mod spreading;
pub(super) mod swarm;
mod views;
