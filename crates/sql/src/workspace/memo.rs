//! Avoids running a slow statement twice.
//!
//! An interactive transaction's statements run again at its commit. With its clock and random
//! numbers pinned, a statement is deterministic. So if no commit has changed a table that it uses,
//! the effects of its first run are reused. `journal/running-once.md` has the reasons.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_core::rows::TableId;
use meshrow_core::threshold::{Path, Threshold};
use parking_lot::Mutex;

use super::passing::Access;
use crate::{Follower, Local};

/// The CPU time that makes a statement slow: this, and more than making each of its effects again takes.
const SLOW: Threshold<Duration> = Path::Memos.at(Duration::from_millis(20), Duration::ZERO);
const TIME_FOR_EFFECT: Threshold<Duration> =
    Path::Memos.at(Duration::from_micros(100), Duration::ZERO);
const MAX_BYTES: usize = 1 << 20;
/// Each earlier statement is compiled once more, to see whether it bears on the slow one.
const MAX_EARLIER: usize = 256;

/// What a statement did in its rehearsal, if it was slow.
#[derive(Default)]
pub struct Memo(Mutex<Option<Box<Kept>>>);

pub(super) struct Kept {
    pub outcome: Outcome,
    /// The tables that others have changed since its transaction's statements began to run, as far as is heard.
    pub changed: BTreeSet<TableId>,
    /// Brings the rest.
    pub follower: Follower,
    pub _seat: Arc<()>,
}

#[derive(Clone)]
pub(crate) struct Outcome {
    pub effects: Bytes,
    pub rows_affected: u64,
}

/// The tables of one statement.
pub(crate) struct Uses {
    /// Absent if it may depend on more than tables' rows.
    tables: Option<Vec<TableId>>,
    pub written: Option<TableId>,
}

impl Uses {
    pub fn of(access: &Access) -> Self {
        let is_closed = !access.reads_changes && !access.reads_unreplicated;
        let tables = is_closed.then(|| access.tables().collect());
        Self { tables, written: access.target.map(|it| it.table) }
    }
}

impl Memo {
    pub(super) fn is_worth_keeping(local: &Local, cpu_time: Duration, earlier: usize) -> bool {
        local.rows.len() <= MAX_BYTES
            && earlier <= MAX_EARLIER
            && cpu_time >= SLOW.get() + TIME_FOR_EFFECT.get() * local.row_count as u32
    }

    pub(super) fn keep(&self, kept: Kept) {
        *self.0.lock() = Some(Box::new(kept));
    }

    pub fn is_kept(&self) -> bool {
        self.0.lock().is_some()
    }

    /// What the last of a transaction's `statements` would do on a view that is already open, if that is known.
    /// The writer's connection is no such view, since it also sees its open batch.
    pub(crate) fn recall(&self, statements: &[Uses]) -> Option<Outcome> {
        let mut slot = self.0.lock();
        let mut kept = slot.take()?;
        let Ok(commits) = kept.follower.between_commits(|| Ok::<_, Infallible>(()));
        if commits.iter().any(|commit| commit.schema || commit.anything) {
            return None;
        }
        kept.changed.extend(commits.iter().flat_map(|commit| commit.tables()));
        let (mut in_doubt, mut is_same) = (kept.changed.clone(), false);
        for Uses { tables, written } in statements {
            is_same = tables.as_ref().is_some_and(|it| !it.iter().any(|id| in_doubt.contains(id)));
            in_doubt.extend(written.filter(|_| !is_same));
        }
        // Even one that no longer holds tells the commit that its statement is slow.
        Some(slot.insert(kept).outcome.clone()).filter(|_| is_same)
    }
}

impl std::fmt::Debug for Memo {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_struct("Memo").finish_non_exhaustive()
    }
}
