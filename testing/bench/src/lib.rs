//! Drives a workload against a fleet, checks the answers and measures from outside.
//!
//! A run loads the data (`load`), drives writes, reads and faults while it watches for lag
//! (`drive`), undoes the faults, checks the fleet's final contents (`check`), and only then
//! works out figures (`report`). `bad_hour` and `catch_up` add their events to such a run, `launch`
//! starts a fleet for it, and `targets` makes the runs that the project's targets ask for.

mod bad_hour;
mod catch_up;
mod check;
mod connect;
mod drive;
mod fleet;
mod http;
mod launch;
mod load;
mod machine;
mod options;
mod report;
mod run;
mod target;
mod targets;
mod usage;

use meshrow_progress as progress;

pub use launch::Launch;
pub use load::portable_schema;
pub use options::{Action, Options, Scenario};
pub use report::Report;
pub use run::run;
pub use target::{Node, Target};
pub use targets::Targets;
