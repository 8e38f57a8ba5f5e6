//! Bandwidth caps, as bookings of time on a node's link.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Conditions;
use crate::Lane;

/// How far ahead a connection may book, so that a late wake-up does not leave the link unused.
pub(super) const LOOKAHEAD: Duration = Duration::from_millis(4);

/// One direction of a node's link.
pub(super) struct Port {
    link: Cap,
    wan: Cap,
}

/// Live bytes wait only for live bytes. Bulk bytes wait for both kinds.
struct Cap {
    live_until: Instant,
    busy_until: Instant,
}

impl Port {
    pub fn new(now: Instant) -> Port {
        let free = || Cap { live_until: now, busy_until: now };
        Port { link: free(), wan: free() }
    }

    /// Returns when the last of these bytes has passed.
    pub fn reserve(
        &mut self,
        conditions: &Conditions,
        lane: Lane,
        bytes: usize,
        now: Instant,
    ) -> Instant {
        let wan = conditions.wan_mbit.map_or(now, |mbit| self.wan.reserve(mbit, lane, bytes, now));
        self.link.reserve(conditions.link_mbit, lane, bytes, now).max(wan)
    }
}

impl Cap {
    fn reserve(&mut self, mbit: f64, lane: Lane, bytes: usize, now: Instant) -> Instant {
        if mbit == 0.0 {
            return now;
        }
        let time = Duration::from_secs_f64(bytes as f64 * 8.0 / (mbit * 1e6));
        self.busy_until = self.busy_until.max(now) + time;
        if lane == Lane::Bulk {
            return self.busy_until;
        }
        self.live_until = self.live_until.max(now) + time;
        self.live_until
    }
}

/// When a connection may go on: once its booking is nearly over.
pub(super) fn turn(booked_until: Instant, now: Instant) -> Instant {
    now + booked_until.saturating_duration_since(now + LOOKAHEAD)
}

pub(super) async fn wait_for_turn(booked_until: Instant, now: Instant) {
    let turn = turn(booked_until, now);
    if turn > now {
        sleep_until(turn).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn live_bytes_pass_booked_bulk_and_later_bulk_pays_for_them() {
        let now = Instant::now();
        let mut cap = Port::new(now).link;
        let mut ms =
            |lane, bytes| ((cap.reserve(8.0, lane, bytes, now) - now).as_secs_f64() * 1e3).round();
        assert_eq!(ms(Lane::Bulk, 100_000), 100.0);
        assert_eq!(ms(Lane::Live, 5_000), 5.0);
        assert_eq!(ms(Lane::Live, 5_000), 10.0);
        assert_eq!(ms(Lane::Bulk, 1_000), 111.0);
    }
}
