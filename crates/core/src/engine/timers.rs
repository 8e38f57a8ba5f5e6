//! When the engine's periodic work is next due.

use crate::consensus::Refusal;
use crate::ids::{MILLI, Micros, SECOND};

/// How often a running node swaps summaries with one neighbour.
pub const EXCHANGE: Micros = 700 * MILLI;
/// The same once nothing has been committed for [`LULL`]. A node with news keeps the faster pace.
pub const IDLE_EXCHANGE: Micros = 3 * SECOND;
const LULL: Micros = 10 * SECOND;
pub const CHORE_TIMEOUT: Micros = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Timers {
    pub exchange_at: Micros,
    pub busy_until: Micros,
    pub chores_at: Micros,
    pub reviewed_at: Micros,
    /// Since when too few voters have seemed to be up.
    pub short_since: Option<Micros>,
    /// Until when the refusal of a chore shows that the voters that are up cannot decide.
    pub refused_until: Micros,
    pub probe_at: Micros,
    /// When another member should next have answered it.
    pub member_due: Micros,
}

impl Timers {
    pub fn deadline(&self) -> Micros {
        self.exchange_at.min(self.chores_at)
    }

    pub fn on_commit(&mut self, now: Micros) {
        self.busy_until = now + LULL;
        self.exchange_at = self.exchange_at.min(now + 2 * EXCHANGE);
    }

    /// One of the engine's own proposals has ended.
    pub fn on_outcome(&mut self, now: Micros, result: &Result<u64, Refusal>) {
        let is_refused = matches!(result, Err(Refusal::NoMajority { .. }));
        self.refused_until = if is_refused { now + 2 * CHORE_TIMEOUT } else { 0 };
    }

    pub fn on_members_answer(&mut self, now: Micros) {
        self.member_due = now + 2 * IDLE_EXCHANGE;
    }

    pub fn exchange_now(&mut self) {
        self.exchange_at = 0;
    }
}
