//! Decides whether a path takes a datagram now, from the reports that its receiver sends back.
//!
//! Nothing is sent again. What the window refuses goes by TCP, which has its own way to slow down.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// Bytes that may be on their way. The most is half of what a receiver's default buffer holds.
const MOST: u64 = 128 << 10;
const LEAST: u64 = 8 << 10;
/// What a report of a clear path adds.
const GROWTH: u64 = 2 << 10;
/// A thin stream asks for a report this seldom, since each is one more packet.
const ASK_GAP: Duration = Duration::from_secs(3);
/// A round trip that is this much over the usual one has met a queue.
const QUEUEING: Duration = Duration::from_millis(100);
/// Loss is judged over this many datagrams, and is congestion above one in eight. A lower rate is
/// more often a bad link, where TCP would do far worse.
const SAMPLE: u32 = 64;
/// The path counts as blocked after this many waits for a report.
const TRIES: u32 = 3;
/// The gaps between the probes of a blocked path double from the first to the last.
const FIRST_PROBE_GAP: Duration = Duration::from_millis(200);
const LAST_PROBE_GAP: Duration = Duration::from_secs(30);
const MOST_ASKS: usize = 16;

/// What a receiver has had so far. Both counts wrap.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Report {
    pub highest: u32,
    pub received: u32,
}

#[derive(Clone, Copy)]
struct Ask {
    number: u64,
    /// The bytes sent up to and with it.
    sent: u64,
    at: Instant,
}

pub(super) struct Window {
    /// Whether reports come. A new path is shut until its first one.
    is_open: bool,
    size: u64,
    sent: u64,
    /// Bytes that have arrived or been lost.
    settled: u64,
    asks: VecDeque<Ask>,
    last_ask: Ask,
    /// Since when a report has been awaited.
    silent_since: Option<Instant>,
    probe_gap: Duration,
    round_trip: Option<Duration>,
    judged: Report,
    /// Reports on bytes up to here say nothing about the present size.
    shrunk_at: u64,
}

impl Window {
    pub fn new(now: Instant) -> Window {
        Window {
            is_open: false,
            size: MOST,
            sent: 0,
            settled: 0,
            asks: VecDeque::new(),
            last_ask: Ask { number: 0, sent: 0, at: now },
            silent_since: Some(now),
            probe_gap: Duration::ZERO,
            round_trip: None,
            judged: Report::default(),
            shrunk_at: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Books a frame's datagrams if there is room. Returns whether the last, which has this number,
    /// must ask for a report.
    pub fn book(&mut self, number: u64, bytes: usize, now: Instant) -> Option<bool> {
        let sent = self.sent + bytes as u64;
        if !self.is_open || sent - self.settled > self.size {
            return None;
        }
        self.sent = sent;
        let asks = sent - self.last_ask.sent >= self.size / 4 || now >= self.last_ask.at + ASK_GAP;
        if asks {
            self.ask(number, now);
        }
        Some(asks)
    }

    /// When a probe is due, if a report is awaited.
    pub fn probe_at(&self) -> Option<Instant> {
        let gap = if self.is_open { self.patience() } else { self.probe_gap };
        self.silent_since.map(|_| self.last_ask.at + gap)
    }

    pub fn probe(&mut self, number: u64, now: Instant) {
        if !self.is_open {
            self.probe_gap = (2 * self.probe_gap).clamp(FIRST_PROBE_GAP, LAST_PROBE_GAP);
        } else if self.silent_since.is_some_and(|since| now >= since + TRIES * self.patience()) {
            (self.is_open, self.probe_gap) = (false, FIRST_PROBE_GAP);
        }
        self.ask(number, now);
    }

    pub fn on_report(&mut self, number: u64, report: Report, now: Instant) {
        let Some(index) = self.asks.iter().position(|ask| ask.number == number) else { return };
        let ask = self.asks[index];
        self.asks.drain(..=index);
        self.silent_since = (!self.asks.is_empty()).then_some(now);
        self.settled = ask.sent;
        let sample = now.saturating_duration_since(ask.at);
        let usual = self.round_trip.map_or(sample, |usual| usual.min(sample));
        // It creeps up, in case the route has become longer.
        self.round_trip = Some(usual + (sample - usual).min(QUEUEING) / 32);
        if !std::mem::replace(&mut self.is_open, true) {
            self.judged = report;
            return;
        }
        let is_congested = self.is_lossy(report) || sample > usual + QUEUEING;
        if ask.sent <= self.shrunk_at {
            self.judged = report;
        } else if is_congested {
            (self.size, self.shrunk_at) = (LEAST.max(self.size / 2), self.sent);
        } else if report.highest == self.judged.highest || self.size > 4 * LEAST {
            self.size = MOST.min(self.size + GROWTH);
        }
    }

    fn is_lossy(&mut self, report: Report) -> bool {
        let sent = report.highest.wrapping_sub(self.judged.highest);
        if sent < SAMPLE {
            return false;
        }
        let received = report.received.wrapping_sub(self.judged.received);
        self.judged = report;
        sent.saturating_sub(received) > sent / 8
    }

    fn ask(&mut self, number: u64, now: Instant) {
        self.last_ask = Ask { number, sent: self.sent, at: now };
        if self.asks.len() == MOST_ASKS {
            self.asks.pop_front();
        }
        self.asks.push_back(self.last_ask);
        self.silent_since.get_or_insert(now);
    }

    fn patience(&self) -> Duration {
        self.round_trip.unwrap_or_default().mul_f32(1.5) + QUEUEING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    /// Offers a full datagram every millisecond for 20 s, over a round trip of 50 ms. `link` gives
    /// each one's wait in a queue, or loses it. Returns the datagrams sent in the last 10 s.
    fn sent_over(mut link: impl FnMut(Duration) -> Option<Duration>) -> u32 {
        let start = Instant::now();
        let (mut window, mut report) = (Window::new(start), Report::default());
        let (mut reports, mut number, mut sent) = (VecDeque::<(Instant, _, _)>::new(), 0, 0);
        for time in (0..20_000).map(|step| step * MILLI) {
            let now = start + time;
            while let Some((_, number, report)) = reports.pop_front_if(|(at, ..)| *at <= now) {
                window.on_report(number, report, now);
            }
            let asks = if window.probe_at().is_some_and(|at| at <= now) {
                window.probe(number, now);
                true
            } else {
                let Some(asks) = window.book(number, 1200, now) else { continue };
                sent += u32::from(time.as_secs() >= 10);
                asks
            };
            if let Some(wait) = link(time) {
                report = Report { highest: number as u32, received: report.received + 1 };
                reports.extend(asks.then_some((now + wait + 50 * MILLI, number, report)));
            }
            number += 1;
        }
        sent
    }

    /// A link that takes a datagram in 10 ms, with a queue of this length.
    fn thin_link(queue: Duration) -> impl FnMut(Duration) -> Option<Duration> {
        let mut busy_until = Duration::ZERO;
        move |now| {
            let wait = Some(busy_until.saturating_sub(now)).filter(|wait| *wait <= queue)?;
            busy_until = now + wait + 10 * MILLI;
            Some(wait)
        }
    }

    #[test]
    fn random_loss_does_not_slow_a_stream() {
        let mut rng = fastrand::Rng::with_seed(1);
        assert_eq!(sent_over(|_| Some(Duration::ZERO)), 10_000);
        assert!(sent_over(|_| (rng.u8(..20) != 0).then_some(Duration::ZERO)) > 9_800);
    }

    #[test]
    fn a_stream_of_ten_times_a_links_rate_backs_off_to_about_that_rate() {
        for queue in [20 * MILLI, 2000 * MILLI] {
            let sent = sent_over(thin_link(queue));
            assert!((500..1400).contains(&sent), "{sent} with a queue of {queue:?}");
        }
    }

    #[test]
    fn a_blocked_path_shuts_and_opens_again_when_it_heals() {
        let blocked = |from, to| {
            sent_over(|now: Duration| (!(from..to).contains(&now.as_secs())).then_some(MILLI))
        };
        assert_eq!([blocked(0, 20), blocked(9, 20), blocked(2, 5)], [0, 0, 10_000]);
    }
}
