//! What a run can find wrong, and the bugs that can be planted to show that it would.

use std::fmt;

use meshrow_core::ids::Micros;

/// The eleven promises, then the simulator's other checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    Saved,
    Strict,
    Whole,
    Forward,
    Ordered,
    Converges,
    SameWinner,
    StaysDeleted,
    OneSchema,
    Local,
    NoStaleAnswers,
    /// Claims have one order, which agrees with real time, and a healed fleet decides them.
    Linearizable,
    /// A token is held exactly where its write is.
    Tokens,
    /// A decree's reply is true, and a healed fleet can pass one.
    Decrees,
    /// Only a node that was retired, rolled back or cloned is expelled.
    Stranding,
    /// An evicted machine exchanges nothing with nodes that know of it.
    ShutOut,
    /// Tombstones, ended origins, retired members and staged fragments go.
    Pruning,
    /// No engine panics, spins, or rejects a sound frame.
    Health,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: Check,
    pub at: Micros,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {:.3} s: {}", self.check, self.at as f64 / 1e6, self.detail)
    }
}

impl std::error::Error for Violation {}

/// A mistake in the model host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// A crash takes back the node's own last batch, which was acknowledged.
    AcknowledgeBeforeSync,
    /// A strict write is confirmed as soon as it is committed.
    ConfirmAtOnce,
    /// The last effect of a peer's large transaction is dropped.
    TornTransaction,
    /// Peers' transactions are visible before they are synced.
    ShowBeforeSync,
    /// A peer's transaction is applied as it arrives, whatever came before.
    ApplyOnArrival,
    /// Pulls find nothing.
    NoRepair,
    /// The last update to arrive wins.
    LastArrivalWins,
    /// Tombstones go after two seconds.
    PruneByAge,
    /// A schema change is published without asking the voters.
    DecideAlone,
    /// A restarted node waits for a peer, however long.
    WaitForPeers,
    /// A node answers while it catches up.
    AnswerEarly,
    /// Tombstones are never dropped.
    NeverPrune,
}
