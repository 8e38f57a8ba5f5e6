//! Meshrow's deterministic simulator. One seed decides a whole run, so a failure replays.

pub mod disk;
mod file;
pub mod followers;
pub mod fuzz;
pub mod history;
pub mod leases;
pub mod network;
pub mod operator;
pub mod queue;
pub mod scenario;
pub mod schema;
pub mod sweep;
pub mod terms;
pub mod verdict;
pub mod world;
