//! The statements of a slow write that can simply run again, such as one that notes its progress.
//!
//! They tend to use the rows that every other write uses too. Once that would make a passer wait, only the other
//! statements' effects stand, and each round runs these on its later view.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use meshrow_core::rows::TableId;
use meshrow_model::Statement;

use super::plan::Part;
use crate::{Error, Limits, Result, Workspace};

/// A longer transaction is not searched for quick statements.
const MAX_STATEMENTS: usize = 64;
/// How long a quick one may go without changing a row.
const TURN: Duration = Duration::from_millis(4);
/// Passers wait for the last round, so it may have only this many effects to make again, of this size.
const MOST: (u64, usize) = (1000, 1 << 20);

pub(super) struct Quick {
    /// By each statement's number.
    is_quick: Vec<bool>,
    /// Those that they use.
    pub tables: Vec<TableId>,
    /// The other statements whose effects a view must get, since the quick ones would see them.
    pub replayed: Vec<usize>,
    /// The tables that either kind writes. No further statement writes them.
    pub written: Vec<TableId>,
}

impl Quick {
    /// Those that `is_quick` says so of, and on which no other depends.
    pub fn find(
        parts: &[Part],
        mut is_quick: impl FnMut(usize) -> Result<bool>,
    ) -> Result<Option<Self>> {
        if !(2..=MAX_STATEMENTS).contains(&parts.len())
            || parts.iter().any(|it| it.access.reads_changes)
        {
            return Ok(None);
        }
        let (mut flags, [mut tables, mut others, mut shared]) =
            (vec![false; parts.len()], <[Vec<TableId>; 3]>::default());
        let written = |at: usize| parts[at].access.target.map(|it| it.table);
        for (at, part) in parts.iter().enumerate().rev() {
            flags[at] = part.may_run_again
                && written(at).is_none_or(|it| !others.contains(&it))
                && is_quick(at)?;
            if flags[at] {
                tables.extend(part.access.tables());
            } else {
                others.extend(part.access.tables());
                shared.extend(written(at).filter(|it| tables.contains(it)));
            }
        }
        let is_replayed =
            |at: &usize| !flags[*at] && written(*at).is_some_and(|it| shared.contains(&it));
        let replayed = (0..parts.len()).filter(is_replayed).collect();
        let mut quick = Self { is_quick: flags, tables, replayed, written: Vec::new() };
        quick.written = quick.repeated().filter_map(written).collect();
        Ok(quick.is_quick.contains(&true).then_some(quick))
    }

    pub fn has(&self, statement: usize) -> bool {
        self.is_quick[statement]
    }

    /// The statements that each round makes the effects of again.
    pub fn repeated(&self) -> impl Iterator<Item = usize> {
        (0..self.is_quick.len()).filter(|at| self.has(*at) || self.replayed.contains(at))
    }

    /// Whether a round would be short, given each statement's count of effects.
    pub fn is_short(&self, effects_of: impl Fn(usize) -> u64) -> bool {
        self.repeated().map(effects_of).sum::<u64>() <= MOST.0
    }
}

/// Tries a statement in a workspace that is then of no further use to anything but such tries.
pub(super) fn try_out(
    workspace: &mut Workspace,
    statement: &Statement,
    limits: &Limits,
    cancel: &Arc<AtomicBool>,
) -> Result<bool> {
    let limits = Limits { turn: Some(TURN), rows: MOST.0, bytes: MOST.1, ..*limits };
    match workspace.attempt(&limits, cancel, |it| it.statements(std::slice::from_ref(statement))) {
        Ok(_) => Ok(true),
        Err(Error::Slow) => Ok(false),
        // It may need the statements before it.
        Err(Error::Client(error)) => Ok(error.code == meshrow_model::Code::Constraint),
        Err(error) => Err(error),
    }
}
