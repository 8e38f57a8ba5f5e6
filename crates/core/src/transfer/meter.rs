//! A source's measure of one client.

use crate::ids::{Micros, SECOND};

const WINDOW: Micros = 2 * SECOND;

pub struct Meter {
    pub began: Micros,
    /// When the window began, and the compressed bytes that the client had then.
    window: (Micros, u64),
    /// Bytes a second in the last window.
    pub rate: Option<u64>,
    /// The client counts as waiting for the source, and not for its link, until then.
    starved_until: Micros,
    report_at: Micros,
}

impl Meter {
    pub fn new(now: Micros, bytes: u64) -> Self {
        let (starved_until, report_at) = (0, now + SECOND);
        Self { began: now, window: (now, bytes), rate: None, starved_until, report_at }
    }

    pub fn on_receipt(&mut self, now: Micros, bytes: u64, is_starved: bool) {
        let (since, had) = self.window;
        if now >= since + WINDOW {
            self.rate = Some(bytes.saturating_sub(had) * SECOND / (now - since));
            self.window = (now, bytes);
        }
        if is_starved {
            self.starved_until = now + WINDOW / 2;
        }
    }

    pub fn is_starved(&self, now: Micros) -> bool {
        now < self.starved_until
    }

    /// Whether to tell the client of the source's stock now.
    pub fn take_report(&mut self, now: Micros) -> bool {
        (now >= self.report_at).then(|| self.report_at = now + SECOND).is_some()
    }
}
