//! Upgrades from every release.
//!
//! A running fleet is upgraded from the previous release, whose `meshrow` program
//! `MESHROW_PREVIOUS` must name. `.ci/run` builds it, and
//! 0.5.0 for `MESHROW_FIFTH`. Stopped fleets of all releases come from
//! `fixtures/`.

mod boots;
mod forks;
mod halted;
#[allow(dead_code)]
#[path = "../node/harness.rs"]
mod harness;
mod keys;
mod leases;
mod load;
mod midway;
mod mixed;
mod refusals;
mod released;
mod rolling;
mod stopped;
mod typed;
mod undos;
mod views;
