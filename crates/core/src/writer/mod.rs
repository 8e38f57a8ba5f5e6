//! The writer's decisions: whose job is next, when a batch ends, and what is durable before what.
//!
//! Jobs wait in a [`Schedule`]. [`run_batch`] takes some of them through a [`Storage`], which is
//! SQLite and the log in a node, and a model in the simulator. Times are durations since any fixed
//! moment of a steady clock.

mod batch;
mod clients;
mod crowd;
mod large;
mod pace;
mod reserving;
mod schedule;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::batch::{Committed, Failed, Storage, run_batch};
pub use self::pace::{Backlog, TARGET_EXCESS};
pub use self::reserving::ANSWER_TIME;
pub use self::schedule::Schedule;
use crate::control::Control;
use crate::txn::Txn;

/// Effects of this size take a few milliseconds, or ten at the worst.
const LONG_BYTES: usize = 16 << 10;
/// Effects of this size, about 15,000 rows, take as long as making a copy to prepare them in.
pub const LARGE_BYTES: usize = 512 << 10;
/// Effects of fewer bytes, about 25 rows, gain nothing by being sorted and fetched together.
pub const SORTED_BYTES: usize = 1 << 10;

/// A client's transaction, as far as the schedule must know it.
pub trait Write {
    /// About how much memory it takes. That must not change while it waits.
    fn size(&self) -> usize;
    /// When it came.
    fn since(&self) -> Duration;

    /// Writes of one kind count as one client's, and share the writer equally with each other kind.
    fn kind(&self) -> u64 {
        0
    }

    /// How long its client will wait.
    fn timeout(&self) -> Duration {
        Duration::MAX
    }

    /// Whether it goes before all other writes, and is taken however many wait. There must be few of these.
    fn is_urgent(&self) -> bool {
        false
    }
}

/// Work that the engine has asked for.
#[derive(Debug)]
pub enum Replication {
    Apply(Txn),
    Author(Control),
}

impl Replication {
    /// Whether it may take many times as long as a commit.
    fn is_long(&self) -> bool {
        let is_schema = |control: Option<&Control>| matches!(control, Some(Control::Decree { decree, .. }) if decree.schema_change().is_some());
        match self {
            Self::Apply(txn) => txn.rows().len() > LONG_BYTES || is_schema(txn.control()),
            Self::Author(control) => is_schema(Some(control)),
        }
    }
}

enum Job<W> {
    Write(W),
    Replication(Replication),
    /// Peers' row changes, to be merged in the order of their keys.
    Together(Vec<Txn>),
}
