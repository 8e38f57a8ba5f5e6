//! Decides when a stranded write is safe to discard, and records which ones an operator has
//! discarded.
//!
//! The fleet keeps any write that a remaining member holds: it may be a strict write's last copy,
//! and readers may have seen it. So no decree can exclude a write. Only a seal proves that no
//! member has it.

use super::FleetState;
use crate::control::Span;
use crate::ids::{HlcTimestamp, MemberId};

/// How many discarded spans are remembered before format 5. From then on all are, since a retired
/// disk may return at any time.
const REMEMBERED: usize = 1024;

impl FleetState {
    /// Whether a write that `finder` has found stranded can never become part of the fleet's history.
    pub fn has_left_out(&self, write: HlcTimestamp, finder: MemberId) -> bool {
        // A wrong clock may have stamped it far ahead. But every member has reported since the finder
        // started, and would have brought its origin.
        let start = self.member(finder).and_then(|it| it.started);
        let is_unheard_of = !self.origins.contains_key(&write.origin)
            && start.is_some_and(|start| start.time <= self.prune_point());
        !self.has_record_of(write)
            && (self.is_closed(write.origin) || write.time <= self.prune_point() || is_unheard_of)
    }

    pub fn is_discarded(&self, write: HlcTimestamp) -> bool {
        self.decreed.discarded.iter().any(|it| it.covers(write))
    }

    pub(super) fn discard(&mut self, spans: &[Span]) {
        let remembered = if self.has_format_5() { usize::MAX } else { REMEMBERED };
        let discarded = &mut self.decreed.discarded;
        discarded.extend(spans);
        discarded.drain(..discarded.len().saturating_sub(remembered));
    }
}
