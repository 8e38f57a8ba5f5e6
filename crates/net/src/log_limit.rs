//! Keeps a misconfigured peer, which retries twice a second, from flooding the log.

use std::{
    collections::HashMap,
    fmt::Display,
    sync::Mutex,
    time::{Duration, Instant},
};

use crate::lock;

const PERIOD: Duration = Duration::from_secs(10);

/// For each kind of warning, when it was last logged and how many were skipped since.
#[derive(Default)]
pub(crate) struct LogLimit(Mutex<HashMap<&'static str, (Instant, u64)>>);

impl LogLimit {
    pub fn warn(&self, what: &'static str, peer: impl Display, reason: &dyn Display) {
        if let Some(similar_skipped) = self.admit(what, Instant::now()) {
            tracing::warn!(%peer, similar_skipped, "{what}: {reason}");
        }
    }

    fn admit(&self, what: &'static str, now: Instant) -> Option<u64> {
        let mut kinds = lock(&self.0);
        match kinds.get_mut(what) {
            Some((last, skipped)) if now.duration_since(*last) < PERIOD => {
                *skipped += 1;
                None
            }
            _ => Some(kinds.insert(what, (now, 0)).map_or(0, |(_, skipped)| skipped)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_is_logged_once_a_period_with_the_number_skipped() {
        let (limit, now) = (LogLimit::default(), Instant::now());
        assert_eq!(
            [limit.admit("a", now), limit.admit("a", now), limit.admit("b", now)],
            [Some(0), None, Some(0)]
        );
        assert_eq!(limit.admit("a", now + PERIOD), Some(1));
    }
}
