//! What a shaped path does to datagrams. Each function gives a time, or `None` for one that is lost.

use std::time::Duration;

use tokio::time::Instant;

use super::{Conditions, Path, State, bandwidth::Port};
use crate::Lane;

/// A link drops datagrams once its queue is this long.
const LONGEST_QUEUE: Duration = Duration::from_millis(200);
/// The wait in a sender's queue is rounded down to this, so that a burst needs few timers.
const GRAIN: u128 = 500;
const UDP_HEADER: usize = 8;

impl Path {
    /// When the sender really sends it.
    pub fn departure(&self, bytes: usize, now: Instant) -> Option<Instant> {
        let (passed, conditions) = self.enqueue(|state| &mut state.sending, bytes, now)?;
        if conditions.cut_out || conditions.blocks_udp || fastrand::f64() < conditions.loss {
            return None;
        }
        let queued = passed - now + self.squeeze(&conditions, bytes + UDP_HEADER)?;
        let queued = Duration::from_micros((queued.as_micros() / GRAIN * GRAIN) as u64);
        let is_far = self.is_delayed_on_arrival(Lane::Live);
        Some(now + queued + if is_far { Duration::ZERO } else { conditions.travel() })
    }

    /// When one that really came `age` ago would have arrived.
    pub fn arrival(&self, bytes: usize, now: Instant, age: Duration) -> Option<Instant> {
        let (passed, conditions) = self.enqueue(|state| &mut state.receiving, bytes, now)?;
        let is_far = self.is_delayed_on_arrival(Lane::Live);
        let travel = if is_far { conditions.travel() } else { Duration::ZERO };
        let arrives = super::bandwidth::turn(passed, now) + travel;
        (!conditions.blocks_udp).then(|| arrives.checked_sub(age).unwrap_or(now))
    }

    /// When to send the answer to one that arrives at `due`. Its receiver adds no delay.
    pub fn answer(&self, bytes: usize, now: Instant, due: Instant) -> Option<Instant> {
        let is_far = self.is_delayed_on_arrival(Lane::Live);
        let travel = if is_far { self.conditions().delay } else { Duration::ZERO };
        Some(self.departure(bytes, now)? + (due - now) + travel)
    }

    fn enqueue(
        &self,
        port: fn(&mut State) -> &mut Port,
        bytes: usize,
        now: Instant,
    ) -> Option<(Instant, Conditions)> {
        let mut state = self.links.state();
        let (conditions, port) = (self.conditions_in(&state), port(&mut state));
        (port.reserve(&conditions, Lane::Live, 0, now) <= now + LONGEST_QUEUE)
            .then(|| (port.reserve(&conditions, Lane::Live, bytes, now), conditions))
    }
}

impl Conditions {
    fn travel(&self) -> Duration {
        self.delay + self.jitter.mul_f64(fastrand::f64())
    }
}
