//! What is on its way over a path, and whether the path works at all.

use std::{collections::VecDeque, time::Duration};

use meshrow_baseline::Baseline;
use tokio::time::Instant;

use super::{
    gauge::Sample,
    report::{BASE_LIFE, REPORT_GAP, Report},
};
use crate::wander::Wander;

/// Bytes of frames that may be on their way: half of what a receiver's default buffer holds.
pub(super) const SIZE: usize = 128 << 10;
/// On a lossy path TCP cannot take the rest. While nothing shows that it is full, this many may be.
const WIDE_SIZE: usize = 4 * SIZE;
/// A missing datagram may only have been overtaken, until one has come that left this much later.
const OVERTAKING: Duration = Duration::from_millis(20);
/// Each report is one more packet, so on a sound path a stream asks for one only this often, and a
/// thin one more seldom still.
const ASK_GAP: Duration = Duration::from_millis(500);
const THIN_ASK_GAP: Duration = Duration::from_secs(3);
const THIN: u64 = 32;
/// Allowed for a report, beyond a round trip and a half.
const SLACK: Duration = Duration::from_millis(100);
/// After so many probes in a row go unanswered, a sound path is in doubt, and so is a lossy one.
const DOUBT_TRIES: (u32, u32) = (2, 6);
/// After so many it is blocked. A path that loses 30% each way loses half of the exchanges.
const TRIES: u32 = 16;
/// A path that is shut is probed this many times before the gaps begin to grow.
const QUICK_TRIES: u32 = 6;
/// The gaps between the probes of a blocked path double from the first to the last. An open path
/// is probed at the last too: firewalls forget an idle flow after 30 s or more.
const FIRST_PROBE_GAP: Duration = Duration::from_millis(200);
const LAST_PROBE_GAP: Duration = Duration::from_secs(25);
/// Every path takes a frame of this many bytes in one piece.
const SHORT: usize = 500;
/// The most datagrams that are remembered while no report comes.
const MOST_UNREPORTED: usize = 8192;

struct Flight {
    at: Instant,
    bytes: u16,
    /// It takes room in the window, which repeats and probes do not.
    is_first: bool,
}

pub(super) struct Window {
    /// Whether probes get through. A new path is shut until its first one has.
    is_open: bool,
    /// The number of the next datagram.
    next: u64,
    /// Those just below it, on which no report has come.
    flights: VecDeque<Flight>,
    used: usize,
    /// The last request's number and time, and the bytes since.
    last_ask: (u64, Instant, usize),
    /// Since when a report has been awaited.
    silent_since: Option<Instant>,
    is_overdue: bool,
    probed_at: Instant,
    /// The numbers of the latest probes that are unanswered, and how many there are in all.
    probes: VecDeque<u64>,
    unanswered_probes: u32,
    /// Whether a frame since the last probe was longer than [`SHORT`].
    has_sent_long: bool,
    probe_gap: Duration,
    /// Its times count from `began`.
    pub baseline: Baseline,
    /// What queues added to the last round trip, both ways together.
    queued: Duration,
    pub wander: Wander,
    began: Instant,
    /// The datagrams that had been sent at the last report, and those that had not been lost.
    reported: (u64, u32),
    /// The missing ones that may yet come, and when they left.
    overtaken: Vec<(u64, Instant)>,
    pub is_lossy: bool,
    pub is_wide: bool,
    /// A probe has been answered since it became lossy. So it does not just lose the long datagrams.
    pub is_proven: bool,
}

impl Window {
    pub fn new(now: Instant) -> Window {
        Window {
            is_open: false,
            next: 0,
            flights: VecDeque::new(),
            used: 0,
            last_ask: (0, now, 0),
            silent_since: None,
            is_overdue: false,
            probed_at: now,
            probes: VecDeque::new(),
            unanswered_probes: 0,
            has_sent_long: false,
            probe_gap: Duration::ZERO,
            baseline: Baseline::with_life(BASE_LIFE.as_micros() as u64),
            queued: Duration::ZERO,
            wander: Wander::default(),
            began: now,
            reported: (0, 0),
            overtaken: Vec::new(),
            is_lossy: false,
            is_wide: false,
            is_proven: false,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn next_number(&self) -> u64 {
        self.next
    }

    /// That of an empty path.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.baseline.get().unwrap_or_default())
    }

    /// How long a report takes now. Whatever went again sooner would only add to a queue.
    pub fn report_time(&self) -> Duration {
        self.round_trip() + self.queued
    }

    /// Whether a frame should go by TCP as well. The path may be bad for every packet, and then
    /// datagrams do better, or only for UDP.
    pub fn is_in_doubt(&self) -> bool {
        match self.is_lossy {
            false => self.is_overdue || self.unanswered_probes >= DOUBT_TRIES.0,
            true => self.unanswered_probes >= DOUBT_TRIES.1,
        }
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.is_open && self.used + bytes <= if self.is_wide { WIDE_SIZE } else { SIZE }
    }

    /// Whether the next datagram should ask for a report.
    pub fn is_ask_due(&self, is_wary: bool, now: Instant) -> bool {
        let (number, at, bytes) = self.last_ask;
        let gap = match self.next - number {
            _ if is_wary => REPORT_GAP,
            ..THIN => THIN_ASK_GAP,
            _ => ASK_GAP,
        };
        now >= at + gap || bytes >= SIZE / 4
    }

    /// Notes the next datagram, and returns its number.
    pub fn book(&mut self, bytes: usize, is_first: bool, asks: bool, now: Instant) -> u64 {
        if self.flights.len() == MOST_UNREPORTED {
            self.land();
        }
        self.flights.push_back(Flight { at: now, bytes: bytes as u16, is_first });
        if is_first {
            (self.used, self.last_ask.2) = (self.used + bytes, self.last_ask.2 + bytes);
            self.has_sent_long |= bytes > SHORT;
        }
        if asks {
            self.last_ask = (self.next, now, 0);
            self.silent_since.get_or_insert(now);
        }
        self.next += 1;
        self.next - 1
    }

    fn land(&mut self) -> Option<Flight> {
        let flight = self.flights.pop_front()?;
        self.used -= if flight.is_first { flight.bytes.into() } else { 0 };
        Some(flight)
    }

    /// When the next probe is due.
    pub fn probe_at(&self) -> Instant {
        match self.silent_since {
            _ if !self.is_open => self.probed_at + self.probe_gap,
            _ if self.unanswered_probes > 0 => self.probed_at + self.patience(),
            Some(since) => (since + self.patience()).min(self.probed_at + LAST_PROBE_GAP),
            None => self.probed_at + LAST_PROBE_GAP,
        }
    }

    /// Whether the next probe must show that the path takes the largest datagram. On a sound path
    /// with only short frames, it need only keep firewalls from forgetting the flow.
    pub fn needs_full_probe(&self) -> bool {
        !self.is_open
            || self.has_sent_long
            || self.silent_since.is_some()
            || self.unanswered_probes > 0
    }

    /// Whether a probe may go before it is due, to see if a datagram fails for its size.
    pub fn may_probe(&self, now: Instant) -> bool {
        self.unanswered_probes == 0 && now >= self.probed_at + self.patience()
    }

    /// The next datagram is a probe.
    pub fn probe(&mut self, now: Instant) {
        self.has_sent_long = false;
        if !self.is_open {
            let growth = if self.unanswered_probes < QUICK_TRIES { 1 } else { 2 };
            self.probe_gap = (growth * self.probe_gap).clamp(FIRST_PROBE_GAP, LAST_PROBE_GAP);
        } else if self.unanswered_probes >= TRIES {
            (self.is_open, self.probe_gap) = (false, FIRST_PROBE_GAP);
        }
        self.is_overdue = self.silent_since.is_some_and(|since| now >= since + self.patience());
        self.probed_at = now;
        self.unanswered_probes += 1;
        if self.probes.len() > TRIES as usize {
            self.probes.pop_front();
        }
        self.probes.push_back(self.next);
    }

    /// Returns what the report shows, unless it is stale or the path has been shut.
    pub fn on_report(&mut self, report: &Report, now: Instant) -> Option<Sample> {
        // The answer to a later and shorter datagram does not stand for a probe.
        let is_answered = self.probes.iter().any(|probe| report.has(*probe) == Some(true));
        if is_answered {
            self.probes.retain(|probe| *probe > report.number);
            self.unanswered_probes = 0;
        }
        let was_open = self.is_open;
        self.is_open |= is_answered;
        self.is_proven |= is_answered;
        let later = self.next.checked_sub(report.number + 1)? as usize;
        let sent_at = self.flights.iter().nth_back(later)?.at;
        let landed = self.flights.len() - later;
        let may_come = |(number, at): &(u64, Instant)| {
            *at + OVERTAKING > sent_at && report.has(*number) == Some(false)
        };
        let numbers = report.number + 1 - landed as u64..report.number;
        self.overtaken.retain(may_come);
        self.overtaken.extend(numbers.zip(self.flights.iter().map(|it| it.at)).filter(may_come));
        let received = report.received.wrapping_add(self.overtaken.len() as u32);
        // A sender that waits for its window keeps a queue level, and drops nothing.
        if 4 * self.used > 3 * SIZE {
            self.baseline.suspect_queue();
        }
        let bytes = (0..landed).filter_map(|_| self.land()).map(|it| usize::from(it.bytes)).sum();
        self.silent_since = (self.last_ask.0 > report.number).then_some(now);
        self.is_overdue = false;
        let since = |then| now.saturating_duration_since(then).as_micros() as u64;
        // The receiver's figure leaves out the way back, but a jump of either clock could mislead it.
        self.queued = Duration::from_micros(self.baseline.add(since(self.began), since(sent_at)));
        let queue = report.queue.min(self.queued);
        self.wander.add(queue, sent_at);
        let last = std::mem::replace(&mut self.reported, (report.number + 1, received));
        let sent = self.reported.0 - last.0;
        let lost = sent as i64 - i64::from(received.wrapping_sub(last.1) as i32);
        let (lost, is_on_detour) = (lost.max(-(THIN as i64)), self.baseline.is_raised());
        was_open.then_some(Sample { sent, lost, bytes, queue, is_on_detour })
    }

    fn patience(&self) -> Duration {
        self.report_time().mul_f32(1.5) + SLACK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn probe(window: &mut Window, now: Instant) -> u64 {
        window.probe(now);
        window.book(50, false, true, now)
    }

    fn answer(window: &mut Window, number: u64, now: Instant) {
        let text = [&(number as u32 + 1).to_be_bytes()[..], &[0, 0]].concat();
        window.on_report(&Report::read(number, &text).unwrap(), now);
    }

    #[test]
    fn an_idle_path_is_probed_before_a_firewall_forgets_it() {
        let mut now = Instant::now();
        let mut window = Window::new(now);
        for _ in 0..10 {
            let number = probe(&mut window, now);
            answer(&mut window, number, now + Duration::from_millis(1));
            assert!(window.is_open() && !window.is_in_doubt());
            assert!((20..30).contains(&(window.probe_at() - now).as_secs()));
            now = window.probe_at();
        }
    }

    #[test]
    fn a_probe_is_short_only_on_a_sound_path_that_carries_no_long_frames() {
        let now = Instant::now();
        let mut window = Window::new(now);
        assert!(window.needs_full_probe());
        let first = probe(&mut window, now);
        answer(&mut window, first, now);
        window.book(100, true, false, now);
        assert!(!window.needs_full_probe());
        window.book(1200, true, false, now);
        assert!(window.needs_full_probe());
        let second = probe(&mut window, now);
        assert!(window.needs_full_probe(), "that probe is unanswered");
        answer(&mut window, second, now);
        assert!(!window.needs_full_probe());
    }
}
