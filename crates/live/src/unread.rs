//! For how long a listener's client has left rows or changes unread.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The least time between two looks at a connection.
const LOOK: Duration = Duration::from_millis(50);
/// That time grows to this for a client that has stopped reading.
const RARE_LOOK: Duration = Duration::from_secs(1);
/// A client is slow if it leaves a line unread for this long.
const SLOW: Duration = Duration::from_millis(100);
/// It then counts as slow until it has kept up for this long.
const RECOVERY: Duration = Duration::from_millis(500);
/// A new client's ration of boundaries. Those that it gets before it is seen to be slow cannot tell it so.
const FIRST_RATION: u32 = 8;
/// The age of an unread line is kept to about one part in this many.
const PRECISION: u32 = 16;

/// The bytes of a connection, in the direction of its client.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    pub written: u64,
    /// The last of those, which the client is known not to have read.
    pub waiting: u64,
}

/// Looks at a listener's connection.
pub type Gauge = Box<dyn Fn() -> Flow + Send + Sync>;

#[derive(Default)]
pub struct Unread {
    gauge: Option<Gauge>,
    /// Counts of bytes that the client has yet to reach, each with a moment by which they were written.
    marks: VecDeque<(u64, Instant)>,
    /// Whether rows or changes were written after the last look.
    has_news: bool,
    looked: Option<Instant>,
    was_slow: Option<Instant>,
    lag: Duration,
    /// How many boundaries a client may get from one look to the next, if it is watched.
    ration: Option<u32>,
    /// How many of those it has had.
    spent: u32,
}

impl Unread {
    /// The client has yet to show how fast it reads, so it has a ration from the start.
    pub fn watch(&mut self, gauge: Gauge) {
        (self.gauge, self.ration) = (Some(gauge), Some(FIRST_RATION));
    }

    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn note_boundary(&mut self) {
        self.spent = self.spent.saturating_add(1);
    }

    /// The age of the oldest unread line. A slow client is taken to have read nothing since the last look.
    pub fn lag(&self) -> Duration {
        let since = self.looked.filter(|_| self.lag >= SLOW);
        self.lag + since.map_or(Duration::ZERO, |at| at.elapsed())
    }

    pub fn next_look(&self) -> Option<Instant> {
        Some(self.looked? + (self.lag / 2).clamp(LOOK, RARE_LOOK))
    }

    /// Whether a boundary that is written now would be read soon. A slow client must show that anew
    /// for each one.
    pub fn keeps_up(&mut self) -> bool {
        self.look();
        self.has_ration()
    }

    fn has_ration(&self) -> bool {
        self.ration.is_none_or(|ration| self.spent < ration)
    }

    /// Does nothing if it is too soon for another look.
    pub fn look(&mut self) {
        self.look_at(Instant::now());
    }

    fn look_at(&mut self, now: Instant) {
        if self.next_look().is_some_and(|at| now < at) {
            return;
        }
        let has_news = std::mem::take(&mut self.has_news);
        let gauge = self.gauge.as_ref().filter(|_| has_news || !self.marks.is_empty());
        let Flow { written, waiting } = gauge.map(|gauge| gauge()).unwrap_or_default();
        self.marks.retain(|(end, _)| waiting > 0 && end + waiting > written);
        self.lag = self.marks.front().map_or(Duration::ZERO, |(_, at)| now - *at);
        match self.marks.back_mut() {
            _ if !has_news || waiting == 0 => {}
            Some((end, at)) if now - *at < self.lag / PRECISION => *end = written,
            _ => self.marks.push_back((written, now)),
        }
        self.looked = Some(now);
        self.renew_ration(now);
    }

    /// Keeping up with merged steps does not show that a client could take them all. So its ration
    /// grows only as it uses it up.
    fn renew_ration(&mut self, now: Instant) {
        if self.lag >= SLOW {
            (self.was_slow, self.ration, self.spent) = (Some(now), Some(0), 0);
        } else if self.lag.is_zero() {
            let spent = std::mem::take(&mut self.spent);
            self.ration = self.ration.map(|it| it.max(spent.min(it).saturating_mul(2)).max(1));
        } else if self.was_slow.is_some_and(|at| now - at >= RECOVERY) {
            (self.ration, self.spent) = (self.ration.max(Some(1)), 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;

    use super::*;

    /// Offers a boundary of one byte each millisecond for a minute, to a client that `reads` so many
    /// in that millisecond. Gives the connection at each look after the first 20 s.
    fn looks(reads: impl Fn(u64) -> u64) -> Vec<Flow> {
        looks_after(20_000, reads)
    }

    fn looks_after(start_ms: u64, reads: impl Fn(u64) -> u64) -> Vec<Flow> {
        let (flow, seen) = (Arc::new(Mutex::new(Flow::default())), Arc::new(Mutex::new(vec![])));
        let (watched, noted) = (flow.clone(), seen.clone());
        let gauge = move || {
            noted.lock().push(*watched.lock());
            *watched.lock()
        };
        let mut unread = Unread::default();
        unread.watch(Box::new(gauge));
        let began = Instant::now();
        for ms in 0..60_000 {
            unread.look_at(began + Duration::from_millis(ms));
            unread.note_news();
            let Flow { written, waiting } = &mut *flow.lock();
            if unread.has_ration() {
                unread.note_boundary();
                (*written, *waiting) = (*written + 1, *waiting + 1);
            }
            *waiting = waiting.saturating_sub(reads(ms));
            if ms == start_ms {
                seen.lock().clear();
            }
        }
        seen.lock().clone()
    }

    #[test]
    fn a_paused_client_is_seldom_looked_at() {
        let count = looks(|_| 0).len();
        assert!((1..=40).contains(&count), "{count} looks");
    }

    #[test]
    fn a_steadily_slow_client_is_not_flooded_again() {
        let most = looks(|ms| (ms % 50 == 0).into()).iter().map(|it| it.waiting).max().unwrap();
        assert!(most < 20, "{most} boundaries waited");
    }

    #[test]
    fn a_client_that_is_slow_from_the_start_is_never_flooded() {
        let looks = looks_after(0, |ms| (ms % 50 == 0).into());
        let most = looks.iter().map(|it| it.waiting).max().unwrap();
        assert!(most < 30, "{most} boundaries waited");
    }

    #[test]
    fn a_fast_client_soon_gets_every_boundary() {
        let written = looks_after(0, |_| 100).last().unwrap().written;
        assert!(written > 59_800, "{written} boundaries");
    }

    #[test]
    fn a_client_that_has_recovered_gets_every_boundary_again() {
        let looks = looks(|ms| if ms < 10_000 { 0 } else { 100 });
        assert!(looks.last().unwrap().written - looks[0].written > 39_800);
    }
}
