//! For how long a listener's client has left rows or changes unread.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The least time between two looks at a connection.
pub const LOOK: Duration = Duration::from_millis(50);
/// A client is slow if it leaves a line unread for this long.
const SLOW: Duration = Duration::from_millis(100);
/// It then counts as slow until it has kept up for this long.
const RECOVERY: Duration = Duration::from_millis(500);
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
    pub gauge: Option<Gauge>,
    /// Counts of bytes that the client has yet to reach, each with a moment by which they were written.
    marks: VecDeque<(u64, Instant)>,
    /// Whether rows or changes were written after the last look.
    has_news: bool,
    looked: Option<Instant>,
    was_slow: Option<Instant>,
    lag: Duration,
}

impl Unread {
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    /// The age of the oldest unread line, at the last look.
    pub fn lag(&self) -> Duration {
        self.lag
    }

    /// Whether a boundary that is written now would be read soon. A slow client must show that anew
    /// for each one.
    pub fn keeps_up(&mut self) -> bool {
        self.look() && self.lag.is_zero() || self.was_slow.is_none_or(|at| at.elapsed() >= RECOVERY)
    }

    /// Gives `false` if it is too soon for another look.
    pub fn look(&mut self) -> bool {
        if self.looked.is_some_and(|at| at.elapsed() < LOOK) {
            return false;
        }
        let has_news = std::mem::take(&mut self.has_news);
        let gauge = self.gauge.as_ref().filter(|_| has_news || !self.marks.is_empty());
        let Flow { written, waiting } = gauge.map(|gauge| gauge()).unwrap_or_default();
        let now = Instant::now();
        self.marks.retain(|(end, _)| waiting > 0 && end + waiting > written);
        self.lag = self.marks.front().map_or(Duration::ZERO, |(_, at)| now - *at);
        match self.marks.back_mut() {
            _ if !has_news || waiting == 0 => {}
            Some((end, at)) if now - *at < self.lag / PRECISION => *end = written,
            _ => self.marks.push_back((written, now)),
        }
        self.looked = Some(now);
        self.was_slow = self.looked.filter(|_| self.lag >= SLOW).or(self.was_slow);
        true
    }
}
