//! Joins, moves, departures, forks and periodic maintenance.

pub(super) mod admissions;
pub(super) mod force;
pub(super) mod fork;
mod hearsay;
pub(super) mod leaving;
pub(super) mod maintenance;
pub(super) mod move_requests;
pub(super) mod roll_call;
mod silence;
pub(super) mod voter_links;
