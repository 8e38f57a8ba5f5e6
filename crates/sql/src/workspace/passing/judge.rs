//! Decides whether a write may come before a slow write, or must wait.

use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::rows::{EffectReader, Op};
use meshrow_schema::Catalog;

use super::MAX_TO_REDO;
use super::news::News;
use super::replaced::Replaced;
use super::scope::{Due, Needs, Own, Scope, Source};
use crate::Result;

pub(super) struct Judge {
    /// Of the statements whose first run is to stand.
    scope: Scope,
    /// Of those that are not quick, while it may yet run the others again.
    narrower: Option<Scope>,
    is_narrowed: bool,
    premises: Premises,
    /// What it has yet to do again, while it takes any more.
    due: Option<Due>,
    /// Hashes of the keys that passers have relied on it not to write, while that was unknown.
    relied_on: Vec<u64>,
    /// Present while it takes any more, and so until its outcome is final.
    pub replaced: Option<Replaced>,
    /// What neither a passer nor a round has brought in yet.
    news: News,
    /// That has made a write wait, and would make any other.
    is_behind: bool,
}

/// What holds for one whole run of the slow write.
pub(super) struct Premises {
    /// A schema on which its statements mean what they did on its view.
    pub catalog: Arc<Catalog>,
    /// The tables that they use, unless they may read the schema itself.
    pub tables: Option<Vec<u32>>,
    /// Otherwise no passer may need anything done again.
    pub redoes: bool,
    pub may_start_again: bool,
    /// Whether the node keeps old values for an undo.
    pub keeps_old: bool,
}

impl Premises {
    /// Whether its statements mean the same on this schema.
    fn hold_on(&mut self, later: &Arc<Catalog>) -> bool {
        let first = &self.catalog;
        let is_kept = |id: &u32| first.table_by_id(*id) == later.table_by_id(*id);
        let holds = Arc::ptr_eq(first, later)
            || self.tables.as_ref().map_or_else(
                || first == later,
                |tables| {
                    tables.iter().all(is_kept)
                        && first.views.iter().all(|view| later.views.contains(view))
                },
            );
        if holds {
            self.catalog = later.clone();
        }
        holds
    }
}

/// The price at which a write may pass.
pub(super) enum Pass {
    /// If it `narrows`, the quick statements must run again too.
    Rounds { needs: Needs, narrows: bool },
    /// The slow write must start again, on a later view.
    NewRun,
}

impl Judge {
    /// It may fall back on the `narrower` scope.
    pub fn new(scope: Scope, narrower: Option<Scope>, premises: Premises) -> Self {
        Self {
            scope,
            narrower,
            is_narrowed: false,
            due: premises.redoes.then(Due::default),
            premises,
            relied_on: Vec::new(),
            replaced: Some(Replaced::default()),
            news: News::default(),
            is_behind: false,
        }
    }

    /// The node has applied these effects, which are no passer's. Without any, every row may have changed.
    pub fn hear(&mut self, rows: Option<&Bytes>) {
        match rows {
            // A new run would most likely fall as far behind.
            Some(rows) => self.is_behind |= !self.news.add(rows, &self.scope),
            None => self.news = News::LOST,
        }
    }

    /// Judges a write with these effects, and all that it rests on. Gives nothing if it must wait.
    pub fn consider(&mut self, rows: &[u8], catalog: &Arc<Catalog>) -> Result<Option<Pass>> {
        if self.is_behind {
            return Ok(None);
        }
        if !self.premises.hold_on(catalog) || self.news.rows().is_none() {
            let may_start_again = self.premises.may_start_again && self.replaced.is_some();
            return Ok(may_start_again.then_some(Pass::NewRun));
        }
        let source = Source::Passer { keeps_old: self.premises.keeps_old };
        let (narrower, mut is_behind) = (self.narrower.iter().map(|scope| (scope, true)), false);
        for (scope, narrows) in [(&self.scope, false)].into_iter().chain(narrower) {
            let mut needs = Needs::default();
            needs.due.quick = narrows;
            if scope.weigh(rows, source, &mut needs)? && self.has_room_for(&needs) {
                if scope.weigh_news(&self.news, &mut needs)? && self.has_room_for(&needs) {
                    return Ok(Some(Pass::Rounds { needs, narrows }));
                }
                is_behind = narrows || self.narrower.is_none();
            }
        }
        self.is_behind = is_behind;
        Ok(None)
    }

    fn has_room_for(&self, needs: &Needs) -> bool {
        (self.replaced.as_ref().is_some_and(Replaced::has_room)
            || needs.replaced.iter().all(|effect| effect.op == Op::Insert))
            && (needs.due.is_empty()
                || self.due.as_ref().is_some_and(|it| it.rows.len() < MAX_TO_REDO))
    }

    /// Nothing may have changed since the pass was [considered](Self::consider).
    pub fn grant(&mut self, needs: Needs, narrows: bool) {
        if narrows {
            self.narrow();
        }
        self.news = News::default();
        match &mut self.due {
            Some(due) => {
                due.rows.extend(needs.due.rows);
                due.quick |= needs.due.quick;
            }
            None => assert!(needs.due.is_empty(), "no write passes on the promise of no round"),
        }
        if let Own::Guessed(_) = self.scope.own {
            self.relied_on.extend(needs.relies_on);
        }
        if let Some(replaced) = &mut self.replaced {
            let plan = &self.scope.plan;
            needs.replaced.into_iter().for_each(|it| replaced.note(&plan[&it.table].layout, it));
        }
    }

    /// Call it before a round opens its view, which then answers for these.
    pub fn take_news(&mut self) -> News {
        self.is_behind = false;
        std::mem::take(&mut self.news)
    }

    pub fn news(&self) -> News {
        self.news.clone()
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

/// Whether these are effects of the node's own care for its leases.
pub(super) fn is_care_of_leases(rows: &[u8], catalog: &Catalog) -> Result<bool> {
    let (mut effects, mut last, mut is_care) = (EffectReader::new(rows), None, false);
    while let Some(effect) = effects.read()? {
        if last.replace(effect.table) == Some(effect.table) {
            continue;
        }
        match catalog.table_by_id(effect.table) {
            // No client may write these.
            Some(table) if table.is_for_leases() => is_care = true,
            Some(table) if table.lease_column().is_some() => {}
            _ => return Ok(false),
        }
    }
    Ok(is_care)
}
