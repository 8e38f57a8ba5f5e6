//! The node's two clocks.

use std::time::{Duration, Instant, SystemTime};

use meshrow_core::engine::Now;
use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_net::Links;
use parking_lot::Mutex;

/// Stands for "never", and keeps sums with an `Instant` from overflowing.
const FAR: Micros = Micros::MAX >> 16;
/// A wall clock that gains this much on the steady one has jumped.
const JUMP: Micros = 500 * MILLI;
/// Time for the engine to compare a clock that has jumped with its peers', and correct it.
const QUARANTINE: Micros = 3 * SECOND;

#[derive(Clone)]
pub(crate) struct Clock {
    started: Instant,
    /// A stand-in fleet can skew the wall clock.
    links: Option<Links>,
}

impl Clock {
    pub fn new(links: Option<Links>) -> Self {
        Self { started: Instant::now(), links }
    }

    pub fn wall(&self) -> Micros {
        let now = self.links.as_ref().map_or_else(SystemTime::now, Links::now);
        now.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as Micros)
    }

    pub fn now(&self) -> Now {
        Now { steady: self.started.elapsed().as_micros() as Micros, wall: self.wall() }
    }

    /// The wall clock for stamps, which follows a forward jump only after a while. One stamp from
    /// the future would move every later stamp of the fleet past it.
    pub fn for_stamps(self) -> impl Fn() -> Micros {
        let trusted = Mutex::new(Trusted { last: self.now(), jumped_at: None });
        move || trusted.lock().wall(self.now())
    }

    /// The moment at which the steady clock shows `steady`.
    pub fn instant(&self, steady: Micros) -> Instant {
        self.started + Duration::from_micros(steady.min(FAR))
    }
}

struct Trusted {
    last: Now,
    jumped_at: Option<Micros>,
}

impl Trusted {
    fn wall(&mut self, now: Now) -> Micros {
        let expected = self.last.wall + now.steady.saturating_sub(self.last.steady);
        if now.wall > expected + JUMP
            && now.steady < *self.jumped_at.get_or_insert(now.steady) + QUARANTINE
        {
            return expected;
        }
        *self = Self { last: now, jumped_at: None };
        now.wall
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_follow_a_forward_jump_late_and_a_backward_one_at_once() {
        let at = |steady, wall| Now { steady: steady * SECOND, wall: wall * SECOND };
        let mut trusted = Trusted { last: at(0, 100), jumped_at: None };
        let readings = [at(1, 101), at(2, 902), at(4, 904), at(5, 905), at(6, 50)];
        assert_eq!(readings.map(|now| trusted.wall(now) / SECOND), [101, 102, 104, 905, 50]);
    }
}
