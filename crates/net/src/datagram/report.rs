//! What a receiver tells a sender about its datagrams, and when.
//!
//! A report's text is a `u32`, the count of datagrams received, which wraps. Then come a `u16`, the
//! milliseconds that datagrams now wait in queues, and up to 32 bytes with a bit for each number
//! below the report's own, highest first. A bit is set if that datagram is missing.

use std::time::Duration;

use tokio::time::Instant;

use super::packet::{STAMP_RANGE, Seen};
use crate::least::Least;

/// How many numbers below its own a report covers.
const COVERED: u64 = 256;
/// A wait of this long is a queue, and not the unevenness of a clear path.
pub(super) const QUEUED: Duration = Duration::from_millis(10);
/// The least time between two reports on a queue, and between two requests on a troubled path.
pub(super) const REPORT_GAP: Duration = Duration::from_millis(20);
/// A queue counts only if it holds up all that is sent for this long. A sender that was preempted
/// between encrypting and sending, or its own burst, delays less than that.
const STANDING: Duration = Duration::from_millis(15);
/// How long the least delay is remembered. A route may become longer, and clocks drift.
pub(super) const BASE_LIFE: Duration = Duration::from_secs(30);
/// So many lost in a row, over so long, are an outage. That says nothing of the path's usual loss.
const OUTAGE: (u64, Duration) = (6, Duration::from_millis(100));

#[derive(Debug, PartialEq)]
pub(super) struct Report<'a> {
    /// That of the datagram which it answers.
    pub number: u64,
    pub received: u32,
    pub queue: Duration,
    missing: &'a [u8],
}

impl<'a> Report<'a> {
    pub fn read(number: u64, text: &'a [u8]) -> Option<Self> {
        let (received, rest) = text.split_first_chunk()?;
        let (queue, missing) = rest.split_first_chunk()?;
        let queue = Duration::from_millis(u16::from_be_bytes(*queue).into());
        Some(Report { number, received: u32::from_be_bytes(*received), queue, missing })
    }

    /// Whether a datagram, or a repeat of it, has come. `None` if the report does not say.
    pub fn has(&self, number: u64) -> Option<bool> {
        let Some(bit) = self.number.checked_sub(number)?.checked_sub(1) else { return Some(true) };
        let byte = self.missing.get(bit as usize / 8).unwrap_or(&0);
        (bit < COVERED).then_some(byte >> (bit % 8) & 1 == 0)
    }
}

/// The receiver's view of a path. It reports unasked only on a gap or a queue, so a sound path
/// costs no more packets than its sender asks for.
pub(super) struct Watch {
    received: u32,
    /// When the first datagram came, and its stamp. The two clocks share no zero.
    first: Option<(Instant, u16)>,
    /// Delays in milliseconds, less that of the first datagram.
    base: Least<i32>,
    recent: Least<i32>,
    queue: Duration,
    came_at: Instant,
    reported_at: Instant,
    /// Reports that are still to be sent on the last gap, since one may be lost too.
    owed: u8,
}

impl Watch {
    pub fn new(now: Instant) -> Watch {
        Watch {
            received: 0,
            first: None,
            base: Least::over(BASE_LIFE),
            recent: Least::over(STANDING),
            queue: Duration::ZERO,
            came_at: now,
            reported_at: now,
            owed: 0,
        }
    }

    pub fn count(&mut self) {
        self.received = self.received.wrapping_add(1);
    }

    /// Notes a datagram that came after `skipped` missing ones. Returns whether to report now.
    pub fn on_stamp(&mut self, stamp: u16, skipped: u64, came: Instant) -> bool {
        let (start, first) = *self.first.get_or_insert((came, stamp));
        let since = came.saturating_duration_since(start).as_millis() as u16;
        let (late, half) = (since.wrapping_sub(stamp.wrapping_sub(first)), STAMP_RANGE / 2);
        let delay = i32::from(late.wrapping_add(half) % STAMP_RANGE) - i32::from(half);
        let base = self.base.add(delay, came);
        let waited = |delay: i32| Duration::from_millis((delay - base).max(0) as u64);
        let sent = came.checked_sub(waited(delay)).unwrap_or(came);
        self.queue = waited(self.recent.add(delay, sent));
        if skipped >= OUTAGE.0 && came >= self.came_at + OUTAGE.1 {
            self.received = self.received.wrapping_add(skipped as u32);
        }
        self.came_at = came;
        if skipped > 0 {
            self.owed = 2;
        }
        skipped > 0
            || (self.owed > 0 || self.queue >= QUEUED) && came >= self.reported_at + REPORT_GAP
    }

    /// The text of the report that answers this number.
    pub fn report(&mut self, number: u64, seen: &Seen) -> Vec<u8> {
        (self.reported_at, self.owed) = (self.came_at, self.owed.saturating_sub(1));
        let mut text = self.received.to_be_bytes().to_vec();
        text.extend((self.queue.as_millis() as u16).to_be_bytes());
        let start = text.len();
        for bit in (0..COVERED.min(number)).filter(|bit| !seen.has(number - 1 - bit)) {
            text.resize(start + bit as usize / 8 + 1, 0);
            text[start + bit as usize / 8] |= 1 << (bit % 8);
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    #[test]
    fn a_report_names_just_the_missing_among_the_numbers_that_it_covers() {
        let (now, mut seen) = (Instant::now(), Seen::default());
        let (mut watch, missing) = (Watch::new(now), [3, 744, 990, 999]);
        (0..=1000).filter(|it| !missing.contains(it)).for_each(|it| assert!(seen.insert(it)));
        watch.on_stamp(0, 0, now);
        let text = watch.report(1000, &seen);
        let report = Report::read(1000, &text).unwrap();
        for number in 0..1010 {
            let expected = (744..=1000).contains(&number).then(|| !missing.contains(&number));
            assert_eq!(report.has(number), expected, "{number}");
        }
    }

    #[test]
    fn only_a_delay_that_lasts_is_a_queue_whatever_the_senders_clock_shows() {
        let start = Instant::now();
        let mut watch = Watch::new(start);
        let mut reports = |sent: u32, waited: u32| {
            let stamp = (sent + 16_000) as u16 % STAMP_RANGE;
            watch.on_stamp(stamp, 0, start + (sent + 70 + waited) * MILLI)
        };
        assert!((0..40_000).all(|sent| !reports(sent, sent % 4)));
        assert!((0..50).all(|_| !reports(40_000, 80)), "one flush was held up");
        assert!((40_081..41_000).all(|sent| !reports(sent, 0)));
        assert!((41_000..41_040).any(|sent| reports(sent, 30)));
    }
}
