//! Congestion control for datagrams, driven by the receiver's reports.
//!
//! Lost datagrams are not resent. Frames that do not fit the window go by TCP, which has its own
//! congestion control.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// Bytes that may be on their way. The most is half of what a receiver's default buffer holds.
const MOST: u64 = 128 << 10;
const LEAST: u64 = 8 << 10;
/// What a report of a clear path adds.
const GROWTH: u64 = 2 << 10;
/// Each report is one more packet, so a stream asks for one only this often, and a thin one more
/// seldom still.
const ASK_GAP: Duration = Duration::from_millis(500);
const THIN_ASK_GAP: Duration = Duration::from_secs(3);
/// A round trip that is this much over the usual one has met a queue.
const QUEUEING: Duration = Duration::from_millis(100);
/// Loss is judged over this many datagrams, and is congestion above one in eight. A lower rate is
/// more often a bad link, where TCP would do far worse.
const SAMPLE: u64 = 64;
const HEAVY_LOSS: f32 = 0.125;
/// This many more may be lost by chance.
const CHANCE: f32 = 3.0;
/// The usual loss is the mean over about this many.
const LONG_SAMPLE: f32 = 256.0;
/// A frame that is likelier than this to be lost is sent twice, if the window has room to spare.
const WORTH_DOUBLING: f32 = 0.018;
/// The path counts as blocked after this many probes in a row go unanswered.
const TRIES: u32 = 4;
/// The gaps between the probes of a blocked path double from the first to the last. An open path
/// is probed at the last too: firewalls forget an idle flow after 30 s or more.
const FIRST_PROBE_GAP: Duration = Duration::from_millis(200);
const LAST_PROBE_GAP: Duration = Duration::from_secs(25);
/// Every path takes a frame of this many bytes in one piece.
const SHORT: usize = 500;
const MOST_ASKS: usize = 16;

#[derive(Clone, Copy)]
struct Ask {
    number: u64,
    /// The bytes and the datagrams sent up to and with it.
    sent: u64,
    datagrams: u64,
    at: Instant,
    is_probe: bool,
}

/// How to send a frame.
pub(super) struct Booking {
    /// Its last datagram must ask for a report.
    pub asks: bool,
    pub twice: bool,
}

pub(super) struct Window {
    /// Whether probes get through. A new path is shut until its first one has.
    is_open: bool,
    size: u64,
    sent: u64,
    datagrams: u64,
    /// Bytes that have arrived or been lost.
    settled: u64,
    asks: VecDeque<Ask>,
    last_ask: Ask,
    /// Since when a report has been awaited.
    silent_since: Option<Instant>,
    is_overdue: bool,
    probed_at: Instant,
    unanswered_probes: u32,
    /// Whether a frame since the last probe was longer than [`SHORT`].
    has_sent_long: bool,
    probe_gap: Duration,
    round_trip: Option<Duration>,
    /// The datagrams that were sent and received when loss was last judged.
    judged: (u64, u32),
    /// Whether that loss was heavy.
    is_lossy: bool,
    usual_loss: f32,
    /// Reports on bytes up to here say nothing about the present size.
    shrunk_at: u64,
}

impl Window {
    pub fn new(now: Instant) -> Window {
        Window {
            is_open: false,
            size: MOST,
            sent: 0,
            datagrams: 0,
            settled: 0,
            asks: VecDeque::new(),
            last_ask: Ask { number: 0, sent: 0, datagrams: 0, at: now, is_probe: false },
            silent_since: None,
            is_overdue: false,
            probed_at: now,
            unanswered_probes: 0,
            has_sent_long: false,
            probe_gap: Duration::ZERO,
            round_trip: None,
            judged: (0, 0),
            is_lossy: false,
            usual_loss: 0.0,
            shrunk_at: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether a frame should go by TCP as well. The path may be bad for every packet, and then
    /// datagrams do better, or only for UDP.
    pub fn is_in_doubt(&self) -> bool {
        self.is_overdue || self.unanswered_probes > 1 || self.is_lossy
    }

    /// Books a frame's datagrams if there is room. The last of them has this number.
    pub fn book(
        &mut self,
        number: u64,
        count: usize,
        bytes: usize,
        now: Instant,
    ) -> Option<Booking> {
        let room = self.size.saturating_sub(self.sent - self.settled) as usize;
        if !self.is_open || bytes > room {
            return None;
        }
        self.has_sent_long |= bytes > SHORT;
        let is_risky = self.usual_loss * count as f32 > WORTH_DOUBLING;
        let twice = is_risky && !self.is_lossy && 2 * bytes + self.size as usize / 4 <= room;
        self.sent += (bytes << u8::from(twice)) as u64;
        self.datagrams += (count << u8::from(twice)) as u64;
        let is_thin = self.datagrams - self.last_ask.datagrams < SAMPLE / 2;
        let is_time = now >= self.last_ask.at + if is_thin { THIN_ASK_GAP } else { ASK_GAP };
        let asks = is_time || self.sent - self.last_ask.sent >= self.size / 4;
        if asks {
            self.ask(number, false, now);
        }
        Some(Booking { asks, twice })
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

    pub fn probe(&mut self, number: u64, now: Instant) {
        self.has_sent_long = false;
        if !self.is_open {
            self.probe_gap = (2 * self.probe_gap).clamp(FIRST_PROBE_GAP, LAST_PROBE_GAP);
        } else if self.unanswered_probes >= TRIES {
            (self.is_open, self.probe_gap) = (false, FIRST_PROBE_GAP);
        }
        self.is_overdue = self.silent_since.is_some_and(|since| now >= since + self.patience());
        self.probed_at = now;
        self.unanswered_probes += 1;
        self.datagrams += 1;
        self.ask(number, true, now);
    }

    /// Takes the answer to a request: how many datagrams have come so far, which wraps.
    pub fn on_report(&mut self, number: u64, received: u32, now: Instant) {
        let Some(index) = self.asks.iter().position(|ask| ask.number == number) else { return };
        let ask = self.asks[index];
        // A probe is kept, since the answer to a later and shorter datagram does not stand for it.
        self.asks.retain(|it| it.number > number || it.is_probe && !ask.is_probe);
        self.silent_since = self.asks.back().filter(|it| it.number > number).map(|_| now);
        (self.settled, self.is_overdue) = (self.settled.max(ask.sent), false);
        let sample = now.saturating_duration_since(ask.at);
        let usual = self.round_trip.map_or(sample, |usual| usual.min(sample));
        // It creeps up, in case the route has become longer.
        self.round_trip = Some(usual + (sample - usual).min(QUEUEING) / 32);
        if ask.is_probe {
            self.unanswered_probes = 0;
        }
        if !self.is_open {
            (self.is_open, self.judged) = (ask.is_probe, (ask.datagrams, received));
            return;
        }
        let is_judged = self.judge(ask.datagrams, received);
        if ask.sent <= self.shrunk_at {
            return;
        }
        if is_judged && self.is_lossy || sample > usual + QUEUEING {
            (self.size, self.shrunk_at) = (LEAST.max(self.size / 2), self.sent);
        } else if !self.is_lossy && (is_judged || self.size > 4 * LEAST) {
            self.size = MOST.min(self.size + GROWTH);
        }
    }

    /// Returns false while too few datagrams have been sent since the last time.
    fn judge(&mut self, datagrams: u64, received: u32) -> bool {
        let sent = datagrams.saturating_sub(self.judged.0);
        if sent < SAMPLE {
            return false;
        }
        // One that was overtaken counts as lost here, and is made up for in the next sample.
        let loss = 1.0 - received.wrapping_sub(self.judged.1) as f32 / sent as f32;
        self.is_lossy = loss > HEAVY_LOSS + CHANCE / sent as f32;
        self.judged = (datagrams, received);
        let weight = (sent as f32 / LONG_SAMPLE).min(1.0);
        self.usual_loss += (loss.clamp(-HEAVY_LOSS, HEAVY_LOSS) - self.usual_loss) * weight;
        true
    }

    fn ask(&mut self, number: u64, is_probe: bool, now: Instant) {
        let (sent, datagrams) = (self.sent, self.datagrams);
        self.last_ask = Ask { number, sent, datagrams, at: now, is_probe };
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
        let (mut window, mut report) = (Window::new(start), 0);
        let (mut reports, mut number, mut sent) = (VecDeque::<(Instant, _, _)>::new(), 0, 0);
        for time in (0..20_000).map(|step| step * MILLI) {
            let now = start + time;
            while let Some((_, number, report)) = reports.pop_front_if(|(at, ..)| *at <= now) {
                window.on_report(number, report, now);
            }
            let Booking { asks, twice } = if window.probe_at() <= now {
                window.probe(number, now);
                Booking { asks: true, twice: false }
            } else {
                let Some(booking) = window.book(number, 1, 1200, now) else { continue };
                sent += u32::from(time.as_secs() >= 10);
                booking
            };
            let waits: Vec<_> = (0..=u8::from(twice)).filter_map(|_| link(time)).collect();
            report += waits.len() as u32;
            if let Some(&wait) = waits.first() {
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
    fn only_a_frame_that_may_well_be_lost_is_sent_twice() {
        let doubles = |lost_in_400: u32, parts| {
            let mut now = Instant::now();
            let mut window = Window::new(now);
            window.probe(0, now);
            window.on_report(0, 0, now);
            for round in 1..5 {
                now += THIN_ASK_GAP;
                window.book(round, 400, 1000, now);
                window.on_report(round, (window.datagrams as u32) / 400 * (400 - lost_in_400), now);
            }
            window.book(9, parts, 1000, now).unwrap().twice
        };
        let cases = [(0, 4), (4, 1), (4, 4), (20, 1), (100, 1)];
        assert_eq!(
            cases.map(|(lost, parts)| doubles(lost, parts)),
            [false, false, true, true, false]
        );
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

    #[test]
    fn an_idle_path_is_probed_before_a_firewall_forgets_it() {
        let mut now = Instant::now();
        let mut window = Window::new(now);
        for number in 0..10 {
            window.probe(number, now);
            window.on_report(number, number as u32 + 1, now + MILLI);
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
        window.probe(0, now);
        window.on_report(0, 1, now);
        window.book(1, 1, 100, now).unwrap();
        assert!(!window.needs_full_probe());
        window.book(2, 1, 1200, now).unwrap();
        assert!(window.needs_full_probe());
        window.probe(3, now);
        assert!(window.needs_full_probe(), "that probe is unanswered");
        window.on_report(3, 4, now);
        assert!(!window.needs_full_probe());
    }
}
