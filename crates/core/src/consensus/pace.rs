//! Stretches a proposer's timers while its disk is slow, on the guess that the other voters' are too.
//!
//! Otherwise each rival would outbid the last before the voters had saved their promises, and no decree would pass.

use crate::ids::{MILLI, Micros, SECOND};

/// The timers allow for a save this long, and a slower one counts as at most the second time.
const SAVE: (Micros, Micros) = (500 * MILLI, 3 * SECOND);
/// From one question to the next, or to the published decree, a proposer needs about this many saves' time.
const SAVES: u64 = 4;
/// Slow saves count for this long.
const MEMORY: Micros = 60 * SECOND;

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The number of the save that is being timed, and when it was asked for.
    timed: Option<(u64, Micros)>,
    /// How long the last few took.
    took: [Micros; 4],
    ended: Micros,
}

impl Pace {
    /// Takes how many saves have been asked for, and how many are done.
    pub fn note(&mut self, now: Micros, (asked, done): (u64, u64)) {
        if let Some((_, began)) = self.timed.take_if(|it| it.0 <= done) {
            self.took.rotate_right(1);
            (self.took[0], self.ended) = (now - began, now);
        }
        if done < asked {
            self.timed.get_or_insert((asked, now));
        }
    }

    /// What to add to a wait for another's step.
    pub fn slack(&self, now: Micros) -> Micros {
        let mut took = self.took;
        took.sort_unstable();
        // The slowest may have been a single stall.
        let save = took[took.len() - 2].min(SAVE.1);
        if save > SAVE.0 && now < self.ended + MEMORY { SAVES * save } else { 0 }
    }
}
