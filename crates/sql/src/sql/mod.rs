//! Runs clients' SQL: what it may do, how long it may take, and which rows it changed.

pub mod before;
pub(crate) mod caller;
pub mod capture;
pub(crate) mod describe;
pub(crate) mod forwarded;
pub mod keyed;
pub(crate) mod leases;
pub(crate) mod limits;
pub(crate) mod local;
pub(crate) mod members;
mod numbering;
pub(crate) mod pin;
pub(crate) mod pitfalls;
pub(crate) mod policy;
pub(crate) mod results;
pub(crate) mod routing;
pub mod runner;
pub mod sandbox;
pub(crate) mod schema;
pub(crate) mod script;
pub mod turn;
