//! The time by which idempotency keys are judged.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use meshrow_core::ids::{MILLI, Micros};
use meshrow_core::timeline::{AGREEMENT, Doubt, Timeline};

/// How often a key asks whether a peer has confirmed the time.
const POLL_EVERY: Micros = 20 * MILLI;

/// Its callers pass the time on the `steady` clock.
#[derive(Default)]
pub struct KeyClock {
    /// The latest time in a key that was found to have come. Peers' readings set the time of day back a little now and
    /// then, which must not make that key early again.
    reached: AtomicU64,
}

impl KeyClock {
    pub fn time(&self, timeline: Timeline, steady: Micros) -> Option<Micros> {
        let now = timeline.sure_time(steady)?;
        Some(self.reached.load(SeqCst).clamp(now, now + AGREEMENT))
    }

    /// How long to wait before asking again about a key that was `made` then, if that may let it run.
    pub fn wait_for(&self, made: Micros, timeline: Timeline, steady: Micros) -> Option<Micros> {
        let Some(now) = self.time(timeline, steady) else {
            return (timeline.doubt == Doubt::Booted).then_some(POLL_EVERY);
        };
        if made <= now {
            self.reached.fetch_max(made, SeqCst);
        }
        Some(made.saturating_sub(now)).filter(|ahead| (1..=AGREEMENT).contains(ahead))
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::SECOND;

    use super::*;

    #[test]
    fn a_key_whose_time_has_come_is_not_early_again_when_the_time_steps_back() {
        let (clock, made) = (KeyClock::default(), 100 * SECOND);
        let set_back = |by: Micros| Timeline { offset: -(by as i64), ..Timeline::default() };
        assert_eq!(clock.wait_for(made, set_back(3 * MILLI), made), Some(3 * MILLI));
        assert_eq!(clock.wait_for(made, set_back(0), made), None);
        let is_early = |by| clock.time(set_back(by), made).unwrap() < made;
        assert_eq!([3 * MILLI, 60 * SECOND].map(is_early), [false, true]);
    }
}
