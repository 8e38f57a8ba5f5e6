//! Distrusts a link that has just failed, for longer each time. Meanwhile writes take another way, so
//! its next failure delays nothing.

use crate::ids::{Micros, SECOND};

/// A failure counts as a first one if the link has been trusted for this long.
const FORGIVEN: Micros = 300 * SECOND;

#[derive(Default)]
pub struct Trust {
    lacking_until: Micros,
    span: Micros,
}

impl Trust {
    /// The distrust lasts for the first span after a first failure. Each further one doubles that, up to the
    /// second.
    pub fn lose(&mut self, now: Micros, spans: (Micros, Micros)) {
        let span = if now < self.lacking_until + FORGIVEN { 2 * self.span } else { 0 };
        self.span = span.clamp(spans.0, spans.1);
        self.lacking_until = now + self.span;
    }

    /// Whether it is lacking after a third failure, or a later one.
    pub fn is_chronic(&self, now: Micros, spans: (Micros, Micros)) -> bool {
        self.is_lacking(now) && self.span >= 4 * spans.0
    }

    pub fn is_lacking(&self, now: Micros) -> bool {
        now < self.lacking_until
    }
}
