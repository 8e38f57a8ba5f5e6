//! Measures whether the writer keeps up with pushed transactions, by timing one at a time.

use crate::fleet_state::FleetState;
use crate::ids::{MILLI, Micros, SECOND, TxnId};
use crate::overlay::Health;
use crate::txn::Txn;

/// A transaction that takes longer from arrival to commit is late.
const LATE: Micros = 150 * MILLI;
/// Each late one is remembered for this long after the one before it is forgotten. So memory
/// builds up while the writer is late over a quarter of the time.
const MEMORY: Micros = 4 * LATE;
const BEHIND: Micros = SECOND;
/// About a second and a half of unbroken lateness, which one bulk edit does not cause.
const WORN: Micros = 4 * SECOND;

#[derive(Debug, Default)]
pub struct ApplyLag {
    watched: Option<(TxnId, Micros)>,
    forgotten_at: Micros,
    /// About the median time from arrival to commit.
    usual: Micros,
}

impl ApplyLag {
    pub fn watch(&mut self, now: Micros, id: TxnId) {
        self.watched.get_or_insert((id, now));
    }

    /// Takes the time of a commit, and returns how long one usually takes.
    pub fn on_commit(&mut self, at: Micros, txns: &[Txn]) -> Micros {
        if let Some((id, came)) = self.watched
            && txns.iter().any(|txn| txn.id() == id)
        {
            let step = self.usual / 16 + 10;
            let is_longer = at > came + self.usual;
            self.usual =
                if is_longer { self.usual + step } else { self.usual.saturating_sub(step) };
        }
        self.usual
    }

    pub fn review(&mut self, now: Micros, durable: &FleetState) -> Health {
        if self.watched.take_if(|(_, came)| now > *came + LATE).is_some() {
            self.forgotten_at = (self.forgotten_at.max(now) + MEMORY).min(now + 2 * WORN);
        }
        self.watched.take_if(|(id, _)| durable.contains(*id));
        match self.forgotten_at.saturating_sub(now) {
            WORN.. => Health::Worn,
            BEHIND.. => Health::Behind,
            _ => Health::Well,
        }
    }
}
