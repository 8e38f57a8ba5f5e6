//! Tells a source that has gone from an outage of this node's own link, in which all are silent.
//!
//! Another donor means starting again. So silence counts against a source only while a *witness*,
//! one of the nodes that could take its place, is heard.

use crate::ids::{MILLI, Micros, SECOND};

/// A source answers about once a second. Witnesses are called after this long, and then this often.
const QUIET: Micros = 1200 * MILLI;
const CALL_EVERY: Micros = 500 * MILLI;
/// The source has this long after a witness's first answer, and a part of the time that a new start
/// would waste...
const GRACE: Micros = 500 * MILLI;
const GRACE_SHARE: u64 = 8;
const LONGEST_GRACE: Micros = 60 * SECOND;
/// ...and as long as the outage lasted, up to this. A connection backs off for about that long.
const LONGEST_RECOVERY: Micros = 8 * SECOND;
/// An image is kept for a silent client this long, and as long again as it had fetched, up to the
/// longer time. So a client that hears nobody waits as long.
const AWAITED: Micros = 45 * SECOND;
const LONGEST_AWAITED: Micros = 600 * SECOND;

pub fn awaited_for(spent: Micros) -> Micros {
    LONGEST_AWAITED.min(AWAITED + spent)
}

#[derive(Clone, Copy, Default)]
pub struct Silence {
    heard_at: Micros,
    call_at: Micros,
    /// The first and the last of the witnesses' answers, since they too were last silent.
    witnessed: Option<(Micros, Micros)>,
}

impl Silence {
    pub fn since(heard_at: Micros) -> Self {
        Self { heard_at, call_at: heard_at + QUIET, witnessed: None }
    }

    pub fn heard_at(&self) -> Micros {
        self.heard_at
    }

    pub fn call_at(&self) -> Micros {
        self.call_at
    }

    pub fn is_quiet(&self, now: Micros) -> bool {
        now >= self.heard_at + QUIET
    }

    /// The source is heard. If that ends an outage, gives its length and how long its chunks may yet take.
    pub fn end(&mut self, now: Micros) -> Option<(Micros, Micros)> {
        let length = now - std::mem::replace(self, Self::since(now)).heard_at;
        (length >= 2 * QUIET).then_some((length, length.min(LONGEST_RECOVERY)))
    }

    /// Whether to call witnesses now.
    pub fn take_call(&mut self, now: Micros) -> bool {
        (now >= self.call_at).then(|| self.call_at = now + CALL_EVERY).is_some()
    }

    pub fn on_witness(&mut self, now: Micros) {
        self.witnessed.take_if(|(_, last)| now >= *last + 2 * QUIET);
        self.witnessed = Some((self.witnessed.map_or(now, |(first, _)| first), now));
    }

    /// `spent` is how long the download has been gaining.
    pub fn is_gone(&self, now: Micros, spent: Micros) -> bool {
        let is_proven = self.witnessed.is_some_and(|(first, last)| {
            let recovery = LONGEST_RECOVERY.min(first - self.heard_at);
            last >= first + recovery + LONGEST_GRACE.min(GRACE + spent / GRACE_SHARE)
        });
        is_proven || now >= self.heard_at + awaited_for(spent)
    }
}
