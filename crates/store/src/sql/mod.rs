//! Runs clients' SQL: what it may do, how long it may take, and which rows it changed.

pub(crate) mod before;
pub(crate) mod caller;
pub(crate) mod capture;
pub(crate) mod describe;
pub(crate) mod forwarded;
pub(crate) mod keyed;
pub(crate) mod leases;
pub(crate) mod limits;
pub(crate) mod members;
mod numbering;
pub(crate) mod pin;
pub(crate) mod pitfalls;
pub(crate) mod policy;
pub(crate) mod results;
pub(crate) mod routing;
pub(crate) mod runner;
pub(crate) mod sandbox;
pub(crate) mod schema;
pub(crate) mod script;
pub(crate) mod turn;
