//! The node's two clocks.

use std::time::{Duration, Instant, SystemTime};

use meshrow_core::engine::Now;
use meshrow_core::ids::Micros;
use meshrow_net::Links;

/// Stands for "never", and keeps sums with an `Instant` from overflowing.
const FAR: Micros = Micros::MAX >> 16;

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

    /// The moment at which the steady clock shows `steady`.
    pub fn instant(&self, steady: Micros) -> Instant {
        self.started + Duration::from_micros(steady.min(FAR))
    }
}
