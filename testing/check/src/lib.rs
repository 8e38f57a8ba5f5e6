//! Checks Meshrow's promises from outside, knowing only the manual.
//!
//! [`record`] drives clients and writes a [`history`]. [`nemesis`] breaks a stand-in fleet meanwhile.
//! [`check`] judges the history afterwards, and needs no fleet. A [`scenario`] is a set piece of its own.

pub mod check;
pub mod history;
mod http;
pub mod model;
pub mod nemesis;
pub mod record;
pub mod scenario;
pub mod volume;
mod workload;
