//! Proves that a restarted acceptor still has every bundle that its earlier runs have saved.
//!
//! It is kept with the member's [mark](crate::replica::mark), which no disk image has. A run with that proof answers a
//! closer in the name of the earlier one. So a restart of processes never leaves a term short of a majority.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Bundle, Term};
use crate::ids::OriginId;

/// How many runs are remembered, besides the one that the term names. Any may be in a decree that is on its way.
const RUNS: usize = 16;

/// Only a process that has shut out all others may keep this, so every run in it but the last has ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    /// Oldest first.
    runs: Vec<OriginId>,
    /// The term and the slot of the last bundle that any of them has saved.
    saved: Option<(OriginId, u64)>,
}

/// What a run finds on its disk.
#[derive(Clone, Debug, Default)]
pub struct Kept {
    /// What earlier runs were asked to [save](super::Task::Save).
    pub bundles: Vec<Arc<Bundle>>,
    /// The ended runs of which it has lost no bundle.
    pub runs: Vec<OriginId>,
}

impl Custody {
    /// Passes it to the run `origin`, whose disk has these `bundles` and is in this `term`. `applied` gives the last
    /// slot that the disk has of any term that it knows, which is the highest number if that has ended.
    pub fn pass_to(
        &mut self,
        origin: OriginId,
        bundles: Vec<Arc<Bundle>>,
        term: Option<&Term>,
        applied: impl Fn(OriginId) -> Option<u64>,
    ) -> Kept {
        let is_whole = self.saved.is_none_or(|(term, last)| {
            let is_held = |slot| bundles.iter().any(|it| (it.term(), it.slot) == (term, slot));
            applied(term).is_some_and(|applied| (applied..last).all(|slot| is_held(slot + 1)))
        });
        if !is_whole {
            *self = Self::default();
        }
        let is_named =
            |run: &OriginId| term.is_some_and(|it| it.acceptors.iter().any(|it| it.origin == *run));
        let old = self.runs.len().saturating_sub(RUNS);
        self.runs.extract_if(..old, |run| !is_named(run)).for_each(drop);
        let runs = self.runs.clone();
        self.runs.push(origin);
        Kept { bundles, runs }
    }

    /// Call it once the bundle is synced, and before the participant is told.
    pub fn note_saved(&mut self, bundle: &Bundle) {
        self.saved = Some((bundle.term(), bundle.slot));
    }
}
