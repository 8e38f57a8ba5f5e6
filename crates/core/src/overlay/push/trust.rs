//! Distrusts a link that has just failed, for longer each time. Meanwhile writes take a detour too, so
//! its next failure delays nothing.

use crate::ids::{Micros, SECOND};

/// How long the distrust lasts after a first failure. Each further one doubles that, up to the second.
const SPAN: (Micros, Micros) = (4 * SECOND, 256 * SECOND);
/// A failure counts as a first one if the link has been trusted for this long.
const FORGIVEN: Micros = 300 * SECOND;

#[derive(Default)]
pub struct Trust {
    lacking_until: Micros,
    span: Micros,
}

impl Trust {
    /// The link works again, after a failure.
    pub fn on_return(&mut self, now: Micros) {
        let span = if now < self.lacking_until + FORGIVEN { 2 * self.span } else { 0 };
        self.span = span.clamp(SPAN.0, SPAN.1);
        self.lacking_until = now + self.span;
    }

    pub fn is_lacking(&self, now: Micros) -> bool {
        now < self.lacking_until
    }
}
