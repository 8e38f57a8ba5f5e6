//! Decides whether a write is serialised before a slow write or after it, or must wait.

use std::sync::Arc;

use meshrow_core::rows::{Effect, EffectReader, Op, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::access::{Columns, Manner, Target};
use super::plan::Plan;
use super::replaced::Replaced;
use super::{Keys, MAX_TO_REDO, Ran};
use crate::Result;

pub(super) struct Judge {
    /// Of the statements whose first run is to stand.
    scope: Scope,
    /// Of those that are not quick, while it may yet run the others again.
    narrower: Option<Scope>,
    is_narrowed: bool,
    /// Those that the quick statements use.
    quick_tables: Vec<TableId>,
    place: Place,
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

/// The sorted hashes of the keys that they write, in the tables that are
/// [judged by key](super::plan::TablePlan::is_judged_by_key).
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

/// The slow write's place in the serial order.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    /// After the passers so far, and before or after the next.
    Open,
    Last,
    /// Before all further passers.
    Passed,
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

/// The ways to pass, from that which costs the slow write least.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Before,
    /// The two use different columns, or only insert.
    After,
    /// The quick statements then run again.
    BeforeNarrowed,
    /// The two change different rows.
    AfterByRows,
}

/// What the slow write must know of one passer.
pub(super) struct Pass {
    way: Way,
    due: Due,
    relies_on: Vec<u64>,
    replaced: Vec<Effect>,
}

impl Judge {
    /// Unless it `redoes`, no passer may need anything done again.
    pub fn new(scope: Scope, place: Place, redoes: bool, keeps_old: bool) -> Self {
        Self {
            scope,
            narrower: None,
            is_narrowed: false,
            quick_tables: Vec::new(),
            place,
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

    /// Gives nothing if statements with these effects must wait.
    pub fn consider(&self, statements: &[Ran], rows: &[u8]) -> Result<Option<Pass>> {
        for way in [Way::Before, Way::After, Way::BeforeNarrowed, Way::AfterByRows] {
            let scope = match way {
                Way::Before | Way::BeforeNarrowed if self.place == Place::Passed => None,
                Way::Before => Some(&self.scope),
                Way::BeforeNarrowed => self.narrower.as_ref(),
                _ if self.place == Place::Last => None,
                _ => {
                    statements.iter().all(|it| self.is_hidden_from(it, way)).then_some(&self.scope)
                }
            };
            if let Some(scope) = scope
                && let Some(pass) = self.pass(&scope.plan, rows, way)?
                && self.has_room_for(&pass)
                && !pass.relies_on.iter().any(|key| scope.own.has(key))
            {
                return Ok(Some(pass));
            }
        }
        Ok(None)
    }

    /// Whether a statement would do the same after the slow write, unless both write one key.
    fn is_hidden_from(&self, Ran { access, changed }: &Ran, way: Way) -> bool {
        let writer_of =
            |table, columns| self.scope.plan.get(&table).filter(|it| it.written.meets(columns));
        let finds_the_same = |target: Target| {
            let Some(table) = writer_of(target.table, target.reads) else { return true };
            match (target.manner, changed.filter(|_| way == Way::AfterByRows)) {
                (Manner::Keyed, None) => table.is_only_keyed,
                (Manner::Keyed, Some(_)) => true,
                (Manner::RowWise, Some(changed)) => {
                    !table.written.meets(target.selection.columns)
                        || target.selection.is_one_row && changed > 0
                }
                _ => false,
            }
        };
        access.scans.iter().all(|(table, columns)| writer_of(*table, *columns).is_none())
            && access.target.is_none_or(finds_the_same)
    }

    /// Gives nothing if these effects cannot pass in that way.
    fn pass(&self, plan: &Plan, rows: &[u8], way: Way) -> Result<Option<Pass>> {
        let (mut effects, mut key) = (EffectReader::new(rows), Vec::new());
        let due = Due { rows: Keys::new(), quick: way == Way::BeforeNarrowed };
        let mut pass = Pass { way, due, relies_on: Vec::new(), replaced: Vec::new() };
        let is_before = matches!(way, Way::Before | Way::BeforeNarrowed);
        while let Some(effect) = effects.read()? {
            pass.due.quick |= self.is_narrowed && self.quick_tables.contains(&effect.table);
            let Some(table) = plan.get(&effect.table) else { continue };
            let changed = Columns::changed_by(effect);
            let (is_barred, needs_own_key) = match way {
                _ if is_before => (changed.meets(table.scanned), changed.meets(table.read_by_key)),
                _ if table.written == Columns::NONE => (false, false),
                Way::After if !table.is_only_keyed => {
                    (effect.op != Op::Update || changed.meets(table.written), false)
                }
                _ => (!table.is_judged_by_key, true),
            };
            if is_barred {
                return Ok(None);
            }
            table.layout.encode_key(&effect.key, &mut key);
            pass.relies_on.extend(needs_own_key.then(|| xxh3_64(&key)));
            let replaced = Some(table.written.replaced())
                .filter(|it| self.keeps_old && is_before && *it != Columns::NONE);
            if replaced.is_some_and(|it| effect.op == Op::Insert || changed.meets(it)) {
                pass.replaced.push(effect.clone());
            }
            if is_before && changed.meets(table.read_by_row) {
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
        match pass.way {
            Way::Before => {}
            Way::BeforeNarrowed => _ = self.narrow(),
            Way::After | Way::AfterByRows => self.place = Place::Passed,
        }
        if let Some(due) = self.due.as_mut().filter(|_| !pass.due.is_empty()) {
            due.rows.extend(pass.due.rows);
            due.quick |= pass.due.quick;
            // That is done on a later view, which must hold no write that comes after.
            self.place = Place::Last;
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
        let Some(due) = self.due.as_mut().filter(|_| self.place != Place::Passed) else {
            return false;
        };
        let Some(scope) = self.narrower.take() else { return false };
        (self.scope, self.place, self.is_narrowed, due.quick) = (scope, Place::Last, true, true);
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
