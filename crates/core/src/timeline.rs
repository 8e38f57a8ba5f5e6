//! Turns the node's monotonic (*steady*) clock into the time of day, and into the time for a new
//! stamp.
//!
//! A stamp must be later than every stamp that its node has applied. So one stamp from the future
//! drags the whole fleet's stamps forward. If they then only counted up by one, they would no
//! longer show which of two edits came later. Instead they advance at half the clock's speed until
//! the clock has caught up.

use crate::ids::{Micros, SECOND};

/// Two clocks that are both taken as right can differ by this much.
pub const AGREEMENT: Micros = SECOND;

/// What a node refuses while it cannot tell the time of day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    #[default]
    None,
    /// Its machine has booted, and no peer has confirmed the time since. It takes no key that carries one.
    Booted,
    /// Its clock has leapt, and no peer confirms that. SQL cannot read the time.
    Leapt,
    /// It may have been switched off for days, or its clock is that wrong. Nor can it stamp a write.
    Lost,
}

/// The default one reads the steady clock as the time of day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timeline {
    /// The time of day less the steady clock.
    pub offset: i64,
    /// Stamps are ahead of the time of day until this time.
    pub level_at: Micros,
    /// How far the time of day has leapt since peers last confirmed it. A leap back is negative.
    pub leap: i64,
    pub doubt: Doubt,
}

impl Timeline {
    /// The time of day, as well as the node knows it.
    pub fn time(&self, steady: Micros) -> Micros {
        steady.saturating_add_signed(self.offset)
    }

    /// The same without a leap that no peer has confirmed. There is none if the node is in doubt, and
    /// cannot tell by how much, as when its clock leapt while it was stopped.
    pub fn sure_time(&self, steady: Micros) -> Option<Micros> {
        let is_known = self.doubt == Doubt::None || self.leap != 0;
        is_known.then(|| steady.saturating_add_signed(self.offset.saturating_sub(self.leap)))
    }

    /// How far stamps are ahead of the time of day.
    pub fn lead(&self, steady: Micros) -> Micros {
        self.level_at.saturating_sub(self.time(steady)) / 2
    }

    /// The time for a new stamp.
    pub fn stamp_time(&self, steady: Micros) -> Micros {
        self.time(steady) + self.lead(steady)
    }

    /// How long ago a peer stamped a transaction with `time`, unless that is yet to come.
    pub fn age(&self, time: Micros, steady: Micros) -> Option<Micros> {
        let (now, stamp_now) = (self.time(steady), self.stamp_time(steady));
        match time {
            _ if time > stamp_now + AGREEMENT => None,
            _ if time > now + AGREEMENT => Some(2 * stamp_now.saturating_sub(time)),
            _ => Some(now.saturating_sub(time)),
        }
    }

    /// Takes new stamps past `newest`, the latest that the node holds.
    pub fn overtake(&mut self, newest: Micros, steady: Micros) {
        if newest > self.stamp_time(steady) + AGREEMENT {
            self.level_at = newest.saturating_mul(2) - self.time(steady);
        }
    }
}
