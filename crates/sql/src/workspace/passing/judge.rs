//! Decides whether a write may come before a slow write, or must wait.

use std::sync::Arc;

use meshrow_core::rows::{Effect, EffectReader, Op, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::access::Columns;
use super::plan::Plan;
use super::replaced::Replaced;
use super::{Keys, MAX_TO_REDO};
use crate::Result;

pub(super) struct Judge {
    /// Of the statements whose first run is to stand.
    scope: Scope,
    /// Of those that are not quick, while it may yet run the others again.
    narrower: Option<Scope>,
    is_narrowed: bool,
    /// Those that the quick statements use.
    quick_tables: Vec<TableId>,
    /// What it has yet to do again, while it takes any more.
    due: Option<Due>,
    /// Hashes of the keys that passers have relied on it not to write, while that was unknown.
    relied_on: Vec<u64>,
    /// Whether the node keeps old values for an undo.
    keeps_old: bool,
    /// Present while it takes any more.
    pub replaced: Option<Replaced>,
}

/// Some of the slow write's statements.
#[derive(Clone)]
pub(super) struct Scope {
    pub plan: Arc<Plan>,
    pub own: Own,
}

/// The sorted hashes of the keys that they write, in the tables that they
/// [read by key](super::plan::TablePlan::read_by_key).
#[derive(Clone)]
pub(super) enum Own {
    /// Those of an earlier run. It has to start again if it writes another that a passer has relied on.
    Guessed(Arc<[u64]>),
    /// It has started again too often, so any key counts as one of them.
    Any,
    Known(Arc<[u64]>),
}

impl Own {
    pub fn has(&self, key: &u64) -> bool {
        match self {
            Self::Guessed(own) | Self::Known(own) => own.binary_search(key).is_ok(),
            Self::Any => true,
        }
    }
}

/// The work of one round.
#[derive(Default)]
pub(super) struct Due {
    pub rows: Keys,
    /// A passer has changed what the quick statements use.
    quick: bool,
}

impl Due {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && !self.quick
    }
}

/// What the slow write must know of one passer.
pub(super) struct Pass {
    /// It can pass only if the quick statements run again.
    narrows: bool,
    due: Due,
    relies_on: Vec<u64>,
    replaced: Vec<Effect>,
}

impl Judge {
    /// Unless it `redoes`, no passer may need anything done again.
    pub fn new(scope: Scope, redoes: bool, keeps_old: bool) -> Self {
        Self {
            scope,
            narrower: None,
            is_narrowed: false,
            quick_tables: Vec::new(),
            due: redoes.then(Due::default),
            relied_on: Vec::new(),
            keeps_old,
            replaced: Some(Replaced::default()),
        }
    }

    /// Lets it fall back on `scope`, which leaves out statements that use only these tables.
    pub fn may_narrow(&mut self, scope: Scope, quick_tables: Vec<TableId>) {
        (self.narrower, self.quick_tables) = (Some(scope), quick_tables);
    }

    /// Gives nothing if a write with these effects must wait.
    pub fn consider(&self, rows: &[u8]) -> Result<Option<Pass>> {
        let narrower = self.narrower.iter().map(|scope| (scope, true));
        for (scope, narrows) in [(&self.scope, false)].into_iter().chain(narrower) {
            if let Some(pass) = self.pass(&scope.plan, rows, narrows)?
                && self.has_room_for(&pass)
                && !pass.relies_on.iter().any(|key| scope.own.has(key))
            {
                return Ok(Some(pass));
            }
        }
        Ok(None)
    }

    /// Gives nothing if these effects change what the plan scans.
    fn pass(&self, plan: &Plan, rows: &[u8], narrows: bool) -> Result<Option<Pass>> {
        let (mut effects, mut key) = (EffectReader::new(rows), Vec::new());
        let due = Due { rows: Keys::new(), quick: narrows };
        let mut pass = Pass { narrows, due, relies_on: Vec::new(), replaced: Vec::new() };
        while let Some(effect) = effects.read()? {
            pass.due.quick |= self.is_narrowed && self.quick_tables.contains(&effect.table);
            let Some(table) = plan.get(&effect.table) else { continue };
            let changed = Columns::changed_by(effect);
            if changed.meets(table.scanned) {
                return Ok(None);
            }
            table.layout.encode_key(&effect.key, &mut key);
            pass.relies_on.extend(changed.meets(table.read_by_key).then(|| xxh3_64(&key)));
            let replaced =
                Some(table.written.replaced()).filter(|it| self.keeps_old && *it != Columns::NONE);
            if replaced.is_some_and(|it| effect.op == Op::Insert || changed.meets(it)) {
                pass.replaced.push(effect.clone());
            }
            if changed.meets(table.read_by_row) {
                pass.due.rows.insert(key.clone(), (effect.table, effect.key.clone()));
            }
        }
        Ok(Some(pass))
    }

    fn has_room_for(&self, pass: &Pass) -> bool {
        (self.replaced.as_ref().is_some_and(Replaced::has_room)
            || pass.replaced.iter().all(|effect| effect.op == Op::Insert))
            && (pass.due.is_empty()
                || self.due.as_ref().is_some_and(|it| it.rows.len() < MAX_TO_REDO))
    }

    /// Nothing may have changed since the pass was [considered](Self::consider).
    pub fn grant(&mut self, pass: Pass) {
        if pass.narrows {
            self.narrow();
        }
        if let Some(due) = &mut self.due {
            due.rows.extend(pass.due.rows);
            due.quick |= pass.due.quick;
        }
        if let Own::Guessed(_) = self.scope.own {
            self.relied_on.extend(pass.relies_on);
        }
        if let Some(replaced) = &mut self.replaced {
            let plan = &self.scope.plan;
            pass.replaced.into_iter().for_each(|it| replaced.note(&plan[&it.table].layout, it));
        }
    }

    /// Has the quick statements run again in every further round, and says whether that is a change.
    pub fn narrow(&mut self) -> bool {
        let Some(due) = &mut self.due else { return false };
        let Some(scope) = self.narrower.take() else { return false };
        (self.scope, self.is_narrowed, due.quick) = (scope, true, true);
        true
    }

    /// What passers are judged by, and whether that leaves out the quick statements.
    pub fn scope(&self) -> (Scope, bool) {
        (self.scope.clone(), self.is_narrowed)
    }

    /// Takes the keys that the first run has written: all, and those of the narrower scope if that can still be
    /// used. Says whether the run can stand.
    pub fn settle(&mut self, all: Arc<[u64]>, narrow: Option<Arc<[u64]>>) -> bool {
        let (relied_on, narrow) = (std::mem::take(&mut self.relied_on), narrow.map(Own::Known));
        let is_apart = |scope: &Scope| !relied_on.iter().any(|key| scope.own.has(key));
        match narrow {
            None if self.is_narrowed => return false,
            Some(own) if self.is_narrowed => self.scope.own = own,
            _ => {
                self.scope.own = Own::Known(all);
                self.narrower =
                    self.narrower.take().zip(narrow).map(|(it, own)| Scope { own, ..it });
            }
        }
        is_apart(&self.scope) || self.narrow() && is_apart(&self.scope)
    }

    /// What is due so far.
    pub fn take_some_due(&mut self) -> Due {
        self.due.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// What is due. No more can follow if that is nothing, or if this `is_last`.
    pub fn take_due(&mut self, is_last: bool) -> Due {
        let due = self.due.take().unwrap_or_default();
        self.due = (!is_last && !due.is_empty()).then(Due::default);
        due
    }
}
