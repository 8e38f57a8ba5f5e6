//! Dates a stream's beats by the follower's own steady clock, and never later than they were sent.
//!
//! The time of arrival would hide a backlog on the way. But the first beat left after the stream was
//! asked for, and each further one as long after the last as the upstream's clock says.

use crate::ids::{MILLI, Micros};

/// Two steady clocks may differ by one part in this many.
const DRIFT: Micros = 5000;
/// No link takes longer one way.
const LONGEST_WAY: Micros = 300 * MILLI;

#[derive(Default)]
pub(super) struct Clocks {
    /// The last beat's time by the upstream's clock.
    pub last: Option<Micros>,
    /// Its date.
    own: Micros,
    /// The first beat's round trip. Without it, the allowance for drift would creep up to the time of
    /// arrival, and followers in a cycle would make each other fresher with every lap.
    way: Micros,
}

impl Clocks {
    /// For a stream that is asked for at this time.
    pub fn since(now: Micros) -> Self {
        Self { own: now, ..Self::default() }
    }

    pub fn date(&mut self, now: Micros, sent_at: Micros) -> Micros {
        match self.last.replace(sent_at).map(|last| sent_at.saturating_sub(last)) {
            Some(gap) => {
                self.own =
                    self.own.saturating_add(gap).saturating_add(gap / DRIFT).min(now - self.way)
            }
            None => self.way = LONGEST_WAY.min(now - self.own),
        }
        self.own
    }
}
