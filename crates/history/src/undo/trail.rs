//! What transactions have done to one row, in whatever order they are shown, and the row that follows.

use std::convert::Infallible;
use std::ops::Range;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Cell, ColumnId, Effect, Knew, Op, RowVersions, Value};
use meshrow_schema::Table;

use super::Cells;

/// An insert or a delete.
#[derive(Clone)]
pub(super) struct Event {
    pub stamp: HlcTimestamp,
    op: Op,
    knew: Knew,
    /// The row that it inserted.
    cells: Vec<Cell>,
}

impl Event {
    /// It beats every event up to this time.
    pub fn beats_until(&self) -> Micros {
        beaten_until(self.stamp, self.knew)
    }
}

fn beaten_until(stamp: HlcTimestamp, knew: Knew) -> Micros {
    match knew {
        Knew::Own => stamp.time - 1,
        Knew::Delete(known) => known.time - 1,
        Knew::Nothing { pruned } => pruned,
    }
}

/// Writes that count, less those that others have surely replaced.
#[derive(Clone, Default)]
pub(super) struct Writes {
    /// In order of stamp.
    pub events: Vec<Event>,
    /// The latest of each column.
    updates: Vec<(ColumnId, HlcTimestamp, Value)>,
}

#[derive(Clone, Default)]
pub(super) struct Trail {
    pub standing: Writes,
    /// Standing updates. Of those between the same two `bounds`, one does for all.
    edits: Vec<HlcTimestamp>,
    /// The effects of each undone transaction, but only of one that began by inserting the row.
    undone: Vec<(HlcTimestamp, Vec<Effect>)>,
}

impl Writes {
    fn add(&mut self, stamp: HlcTimestamp, table: &Table, effect: &Effect) {
        let Effect { op, knew, .. } = *effect;
        let cells = effect.cells.iter().filter(|it| table.column_by_id(it.0).is_some()).cloned();
        if op == Op::Update {
            for (column, value) in cells {
                match self.updates.iter_mut().find(|it| it.0 == column) {
                    Some(latest) if latest.1 > stamp => {}
                    Some(latest) => *latest = (column, stamp, value),
                    None => self.updates.push((column, stamp, value)),
                }
            }
            return;
        }
        // These came before it in its own transaction.
        self.updates.retain(|it| it.1 != stamp);
        self.events.retain(|it| (it.stamp, it.op) != (stamp, op));
        let key = table.key.iter().map(|part| part.column).zip(effect.key.iter().cloned());
        let cells = if op == Op::Insert { key.chain(cells).collect() } else { Vec::new() };
        let at = self.events.partition_point(|it| it.stamp <= stamp);
        self.events.reserve_exact(1);
        self.events.insert(at, Event { stamp, op, knew, cells });
        let beaten = self.events.iter().map(Event::beats_until).max().unwrap_or(0);
        self.events.retain(|it| it.stamp.time > beaten);
    }

    /// The insert that wins by the conflict rule, unless there is none or its row is deleted.
    pub fn winner(&self) -> Option<&Event> {
        let mut versions = RowVersions::default();
        for &Event { stamp, op, knew, .. } in &self.events {
            let effect = Effect { op, knew, ..Effect::default() };
            let Ok(_) = versions.merge(stamp, &effect, 0, |_| Ok::<_, Infallible>(None));
        }
        let is_winner = |it: &&Event| (it.stamp, it.op) == (versions.life.since, Op::Insert);
        self.events.iter().find(is_winner).filter(|_| versions.life.live)
    }

    /// The updates that show in a row that was inserted at `since`.
    pub fn shown(
        &self,
        since: HlcTimestamp,
    ) -> impl Iterator<Item = &(ColumnId, HlcTimestamp, Value)> {
        self.updates.iter().filter(move |it| it.1 >= since)
    }

    /// The latest update in these `times`, unless the row has been inserted or deleted after the stamp `since`.
    pub fn last_update(
        &self,
        times: &Range<HlcTimestamp>,
        since: HlcTimestamp,
    ) -> Option<HlcTimestamp> {
        let latest = self.updates.iter().map(|it| it.1).filter(|it| times.contains(it)).max();
        latest.filter(|_| self.events.iter().all(|it| it.stamp < since))
    }

    pub fn updated(&self, mut row: Cells, since: HlcTimestamp) -> Cells {
        row.extend(self.shown(since).map(|(column, _, value)| (*column, value.clone())));
        row
    }

    /// What the updates alone make of a row that is older than they.
    pub fn over(&self, base: Option<Cells>) -> Option<Cells> {
        base.map(|row| self.updated(row, HlcTimestamp::default()))
    }

    /// What they make of the row that this event inserted.
    pub fn after(&self, insert: &Event) -> Cells {
        self.updated(insert.cells.iter().cloned().collect(), insert.stamp)
    }
}

impl Trail {
    /// Takes an effect of a transaction that stands. `bounds` has, in order, the stamps of all undone
    /// transactions and of their undos. Showing a transaction twice does no harm.
    pub fn add(
        &mut self,
        stamp: HlcTimestamp,
        (table, effect): (&Table, &Effect),
        bounds: &[HlcTimestamp],
    ) {
        self.standing.add(stamp, table, effect);
        if effect.op == Op::Update {
            let zone = |stamp: HlcTimestamp| bounds.partition_point(|bound| *bound < stamp);
            match self.edits.iter_mut().find(|it| zone(**it) == zone(stamp)) {
                Some(latest) => *latest = stamp.max(*latest),
                None => self.edits.push(stamp),
            }
        }
    }

    /// The same for one that is undone.
    pub fn add_undone(&mut self, stamp: HlcTimestamp, effect: &Effect) {
        let kept = |is_new: bool| is_new.then(|| effect.clone());
        match self.undone.iter_mut().find(|it| it.0 == stamp) {
            Some((_, effects)) => effects.extend(kept(!effects.is_empty())),
            None => self.undone.push((stamp, Vec::from_iter(kept(effect.op == Op::Insert)))),
        }
    }

    /// The writes that count, and each undone insert among them with the edit for which it stays.
    /// `undone_at` gives the stamp of a transaction's undo.
    pub fn counting(
        self,
        table: &Table,
        undone_at: impl Fn(HlcTimestamp) -> HlcTimestamp,
    ) -> (Writes, Vec<(HlcTimestamp, HlcTimestamp)>) {
        let (mut writes, mut spared) = (self.standing, Vec::new());
        let standing = writes.winner().map(|it| it.stamp.time);
        let mut all_undone = Vec::from_iter(self.undone.iter().map(|it| it.0));
        all_undone.sort_unstable();
        for (stamp, effects) in self.undone {
            // An edit is not lost if the row of a concurrent insert comes back with it.
            if effects.first().is_some_and(|it| standing > Some(beaten_until(stamp, it.knew))) {
                continue;
            }
            let last = effects.iter().rfind(|it| it.op != Op::Update);
            // Another undone transaction may have kept the row there, for clients to edit, until its own undo.
            let until = all_undone.iter().fold(stamp, |until, other| {
                if (stamp..=until).contains(other) { until.max(undone_at(*other)) } else { until }
            });
            let edits = self.edits.iter().filter(|it| (stamp..until).contains(it));
            if let Some(edit) = edits.max().filter(|_| last.is_some_and(|it| it.op == Op::Insert)) {
                effects.iter().for_each(|effect| writes.add(stamp, table, effect));
                spared.push((stamp, *edit));
            }
        }
        (writes, spared)
    }
}
