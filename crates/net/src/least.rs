//! The least of the recent values.

use std::time::Duration;

use tokio::time::Instant;

/// It covers the current span of time and the last one that had a value.
pub(crate) struct Least<T> {
    span: Duration,
    /// When the current span began, its least value, and the last one's.
    spans: Option<(Instant, T, T)>,
}

impl<T: Ord + Copy> Least<T> {
    pub fn over(span: Duration) -> Self {
        Least { span, spans: None }
    }

    /// Returns the least, this value included.
    pub fn add(&mut self, value: T, now: Instant) -> T {
        let (began, current, last) = self.spans.get_or_insert((now, value, value));
        if now >= *began + self.span {
            (*began, *last, *current) = (now, *current, value);
        }
        *current = value.min(*current);
        (*current).min(*last)
    }
}
