//! Meshrow's deterministic simulator. One seed decides a whole run, so a failure replays.

pub mod network;
pub mod queue;
