//! Tells a lossy path from a full one, which need opposite cures.
//!
//! A full link delays datagrams before it drops any. So loss without a queue is the path's own, and
//! copies hide it. Loss with a queue is answered by sending less.
//!
//! The classes give way in turn as a queue grows, which needs no word between the senders that share
//! it: spare copies and bulk at 25 ms, copies of small writes at 50, and small writes themselves only
//! after seconds of loss.

use std::time::Duration;

use tokio::time::Instant;

use super::report::QUEUED;
use crate::pace::{FLOOR, Pace};

const NO_SPARES: Duration = Duration::from_millis(25);
const NO_COPIES: Duration = Duration::from_millis(50);
/// A queue this long is too full even if it drops nothing.
const BLOATED: Duration = Duration::from_millis(200);
/// How long a report on the queue counts. Spare copies get none while they are being dropped.
const QUEUE_LIFE: Duration = Duration::from_millis(250);
/// A path is clear again this long after that.
const CLEARING: Duration = Duration::from_millis(500);
/// Loss is averaged with a weight that halves after this many datagrams, or this long.
const HALF_LIFE: (f32, f32) = (128.0, 4.0);
/// A path with this much loss of its own is lossy, and counts so for this long. A thin stream's
/// measure of it comes and goes.
const LOSSY: (f32, Duration) = (0.025, Duration::from_secs(10));
/// A frame is copied until it is no likelier than this to need sending again.
const RISK: f32 = 0.01;
const MOST_COPIES: i32 = 5;
/// Over a shorter round trip, several more tries cost less time than anyone notices.
const WORTH_COPIES: Duration = Duration::from_millis(20);
/// A link that polices its rate drops without a queue, and copies would drive its loss up without
/// end. So this much loss counts as congestion in any case, for this long.
const OVERWHELMING: (f32, Duration) = (0.5, Duration::from_secs(2));
/// The rate is judged in rounds of at least this long, and this many datagrams.
const ROUND: (Duration, u64) = (Duration::from_millis(250), 16);
/// The loss beyond the path's own that small writes bear, before any cut and after one. A greedy flow
/// may keep a link dropping a tenth. If they overfill it themselves, their repeats soon make that more.
const BORNE: (f32, f32) = (0.25, 0.08);
/// The first cut comes after this many strained rounds, when all else has had time to give way. While they
/// make up for a jam, repeats alone can keep a link dropping up to half, and a cut would only prolong that.
/// So it takes longer if no more is lost.
const ENDURED: (u32, u32) = (4, 8);

/// What a report shows of the datagrams since the last one.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub sent: u64,
    /// One that was overtaken by far counts as lost, and is made up for in a later sample.
    pub lost: i64,
    pub bytes: usize,
    pub queue: Duration,
    /// A long delay has lately been put down to the route, and is no part of `queue`.
    pub is_on_detour: bool,
}

#[derive(Clone, Copy, Default)]
struct Loss {
    sent: f32,
    lost: f32,
}

impl Loss {
    fn add(&mut self, sample: Sample, elapsed: Duration) {
        let kept =
            0.5f32.powf(sample.sent as f32 / HALF_LIFE.0 + elapsed.as_secs_f32() / HALF_LIFE.1);
        self.sent = self.sent * kept + sample.sent as f32;
        self.lost = self.lost * kept + sample.lost as f32;
    }

    /// One loss proves nothing.
    fn rate(&self) -> f32 {
        ((self.lost - 1.0) / (self.sent + 4.0)).max(0.0)
    }
}

pub(super) struct Gauge {
    all: Loss,
    /// Of the datagrams that met no queue.
    unqueued: Loss,
    queue: Duration,
    is_on_detour: bool,
    reported_at: Instant,
    queued_until: Instant,
    lossy_until: Instant,
    overwhelmed_until: Instant,
    /// When it began, and its sums, with its shortest queue.
    round: (Instant, Option<Sample>),
    strained_rounds: u32,
    /// The most bytes a second that the path has delivered since it was last found full.
    ceiling: f64,
    /// The bytes a second that were delivered, and the loss, as this run of cuts began.
    before_cuts: Option<(f64, f32)>,
    pace: Pace,
}

impl Gauge {
    pub fn new(now: Instant) -> Gauge {
        Gauge {
            all: Loss::default(),
            unqueued: Loss::default(),
            queue: Duration::ZERO,
            is_on_detour: false,
            reported_at: now,
            queued_until: now.checked_sub(CLEARING).unwrap_or(now),
            lossy_until: now,
            overwhelmed_until: now,
            round: (now, None),
            strained_rounds: 0,
            ceiling: 0.0,
            before_cuts: None,
            pace: Pace::default(),
        }
    }

    pub fn add(&mut self, sample: Sample, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.reported_at, now);
        if !std::mem::replace(&mut self.is_on_detour, sample.is_on_detour) && sample.is_on_detour {
            self.take_back_cuts();
        }
        // Loss on a detour may yet show that it is a full link.
        let has_queued = sample.is_on_detour
            | (std::mem::replace(&mut self.queue, sample.queue).max(sample.queue) >= QUEUED);
        if sample.queue >= QUEUED {
            self.queued_until = now + QUEUE_LIFE;
        }
        self.all.add(sample, elapsed);
        let chance = 0.5 / self.all.sent.sqrt();
        if self.all.sent > HALF_LIFE.0 / 2.0 && self.all.rate() > OVERWHELMING.0 + chance {
            (self.overwhelmed_until, self.unqueued) = (now + OVERWHELMING.1, Loss::default());
        } else if !has_queued && !self.is_overwhelmed(now) && !self.is_over_ceiling() {
            self.unqueued.add(sample, elapsed);
        }
        if self.own_loss() > LOSSY.0 {
            self.lossy_until = now + LOSSY.1;
        }
        let sums = self.round.1.map_or(sample, |sums| Sample {
            sent: sums.sent + sample.sent,
            lost: sums.lost + sample.lost,
            bytes: sums.bytes + sample.bytes,
            queue: sums.queue.min(sample.queue),
            ..sample
        });
        self.round.1 = Some(sums);
        if now >= self.round.0 + ROUND.0 && sums.sent >= ROUND.1 {
            let (began, _) = std::mem::replace(&mut self.round, (now, None));
            self.judge(sums, now - began, now);
        }
    }

    fn judge(&mut self, round: Sample, length: Duration, now: Instant) {
        let loss = (round.lost as f32 / round.sent as f32).clamp(0.0, 1.0);
        let sent = round.bytes as f64 / length.as_secs_f64();
        let carried = sent * f64::from(1.0 - loss);
        let borne = if self.pace.rate().is_some() { BORNE.1 } else { BORNE.0 };
        let is_dropping = loss > 1.5 * self.own_loss() + borne;
        let is_full = round.queue >= QUEUED || self.is_overwhelmed(now);
        let (queue, limit, own_loss) = (round.queue, self.pace.rate(), self.own_loss());
        tracing::trace!(sent, loss, ?queue, limit, own_loss, "a round of datagrams ended");
        self.ceiling = self.ceiling.max(carried);
        if round.queue < BLOATED && !(is_dropping && (is_full || self.is_over_ceiling())) {
            (self.strained_rounds, self.before_cuts) = (0, None);
            return self.pace.ease(sent, now);
        }
        // If sending far less than was delivered cures nothing, the loss is the path's own after all.
        let is_in_vain = |(delivered, lost)| sent < 0.7 * delivered && loss > 0.7 * lost;
        if round.queue < BLOATED
            && !self.is_overwhelmed(now)
            && self.before_cuts.is_some_and(is_in_vain)
        {
            self.unqueued = self.all;
            return self.take_back_cuts();
        }
        self.strained_rounds += 1;
        // A stream that is below the lowest rate has nothing to give up.
        let is_severe = round.queue >= BLOATED || loss > OVERWHELMING.0;
        let endured = if is_severe { ENDURED.0 } else { ENDURED.1 };
        if (self.strained_rounds >= endured || self.pace.rate().is_some()) && sent > FLOOR {
            self.ceiling = if is_full { carried } else { self.ceiling };
            self.before_cuts.get_or_insert((carried, loss));
            self.pace.cut(carried, 0.9, now);
        }
    }

    fn take_back_cuts(&mut self) {
        (self.pace, self.strained_rounds, self.before_cuts) = (Pace::default(), 0, None);
    }

    /// Whether it loses more than it does without a queue.
    pub fn is_overflowing(&self) -> bool {
        self.all.rate() > 1.5 * self.own_loss() + LOSSY.0
    }

    /// Whether more is being sent than the path has been seen to deliver. Loss then needs no queue to
    /// count as congestion.
    fn is_over_ceiling(&self) -> bool {
        self.pace.rate().is_some_and(|rate| rate > self.ceiling)
    }

    /// The share of datagrams that the path loses though it is not full.
    pub fn own_loss(&self) -> f32 {
        self.unqueued.rate().min(self.all.rate())
    }

    pub fn is_lossy(&self) -> bool {
        self.reported_at < self.lossy_until
    }

    pub fn is_overwhelmed(&self, now: Instant) -> bool {
        now < self.overwhelmed_until
    }

    pub fn is_queued(&self, now: Instant) -> bool {
        now < self.queued_until
    }

    /// How long datagrams wait on the way, if a recent report has said.
    pub fn queue(&self, now: Instant) -> Option<Duration> {
        (now < self.reported_at + QUEUE_LIFE).then_some(self.queue)
    }

    /// The bytes a second to which small writes are held.
    pub fn rate(&self) -> Option<f64> {
        self.pace.rate()
    }

    /// Whether the path itself holds its sender back, and has more than a short queue.
    pub fn is_full(&self, now: Instant) -> bool {
        self.rate().is_some() || !self.is_shorter_than(NO_COPIES, now)
    }

    /// Whether it has had no queue for a while, and loses next to nothing.
    pub fn is_clear(&self, now: Instant) -> bool {
        now >= self.queued_until + CLEARING && self.all.rate() <= LOSSY.0 && self.rate().is_none()
    }

    pub fn has_room_for_spares(&self, now: Instant) -> bool {
        self.is_shorter_than(NO_SPARES, now)
    }

    /// How often to send each datagram of a frame that has so many.
    pub fn copies(&self, parts: usize, round_trip: Duration, now: Instant) -> u8 {
        if self.own_loss() <= LOSSY.0
            || round_trip < WORTH_COPIES
            || !self.is_shorter_than(NO_COPIES, now)
        {
            return 1;
        }
        // No number of copies that a link can bear would spare a long frame a second try.
        let risk = |copies| self.own_loss().powi(copies) * parts.min(2) as f32;
        (1..MOST_COPIES).find(|copies| risk(*copies) <= RISK).unwrap_or(MOST_COPIES) as u8
    }

    fn is_shorter_than(&self, queue: Duration, now: Instant) -> bool {
        self.queue(now).is_none_or(|it| it < queue) && !self.is_overwhelmed(now)
    }
}
