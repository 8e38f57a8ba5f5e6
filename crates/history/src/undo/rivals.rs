//! What other transactions have done to one row, in whatever order they are shown.

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Cell, ColumnId, Effect, Knew, Life, Op, RowVersions, Value};
use meshrow_schema::Table;

use crate::Held;

/// An insert or a delete.
#[derive(Clone, Copy)]
pub(super) struct Event {
    pub stamp: HlcTimestamp,
    pub op: Op,
    pub knew: Knew,
}

impl Event {
    /// The time up to which its node knew of the key's deletes. It beats all events before that.
    pub fn knew_until(&self) -> Micros {
        match self.knew {
            Knew::Own => self.stamp.time,
            Knew::Delete(known) => known.time,
            Knew::Nothing { pruned } => pruned,
        }
    }
}

/// The latest value given to a cell.
#[derive(Clone)]
pub(super) struct Assigned {
    pub column: ColumnId,
    pub stamp: HlcTimestamp,
    pub op: Op,
    pub value: Value,
}

#[derive(Default)]
pub(super) struct Rivals {
    /// The latest event, if one has surely swept away all that the transaction did to the row.
    swept: Option<HlcTimestamp>,
    /// Those that may yet win, each with the row that it inserted.
    events: Vec<(Event, Vec<Cell>)>,
    updates: Vec<Assigned>,
    /// The latest update of each origin, even if others have replaced all that it wrote.
    pub editors: Vec<HlcTimestamp>,
}

/// What the rivals would have made of the row, had the transaction never run.
#[derive(Default)]
pub(super) struct Outcome {
    /// The event that decides it, unless the transaction surely saw that.
    pub event: Option<Event>,
    /// The cells of that event, and the updates since. They are in order of id.
    pub cells: Vec<Assigned>,
}

impl Rivals {
    /// `target` is the stamp of the transaction that is being undone.
    pub fn add(
        &mut self,
        stamp: HlcTimestamp,
        (table, effect): (&Table, &Effect),
        target: HlcTimestamp,
    ) {
        let event = Event { stamp, op: effect.op, knew: effect.knew };
        let sweeps =
            stamp > target && (event.op == Op::Delete || event.knew_until() >= target.time);
        if event.op != Op::Update && (sweeps || self.swept.is_some()) {
            *self = Self { swept: self.swept.max(Some(stamp)), ..Self::default() };
        }
        if self.swept.is_some() {
            return;
        }
        let cells = effect.cells.iter().filter(|it| table.column_by_id(it.0).is_some()).cloned();
        if event.op == Op::Update {
            match self.editors.iter_mut().find(|it| it.origin == stamp.origin) {
                Some(latest) => *latest = stamp.max(*latest),
                None => self.editors.push(stamp),
            }
            for (column, value) in cells {
                assign(&mut self.updates, Assigned { column, stamp, op: event.op, value });
            }
            return;
        }
        // These came before it in its own transaction.
        self.updates.retain(|it| it.stamp != stamp);
        self.events.retain(|(it, _)| (it.stamp, it.op) != (stamp, event.op));
        let key = table.key.iter().map(|part| part.column).zip(effect.key.iter().cloned());
        let row = if event.op == Op::Insert { key.chain(cells).collect() } else { Vec::new() };
        self.events.push((event, row));
        let beaten = self.events.iter().map(|it| it.0.knew_until()).max().unwrap_or(0);
        self.events.retain(|(it, _)| it.stamp.time >= beaten);
    }

    /// Merges their events and these by the conflict rule.
    fn life(&self, more: &[Event]) -> Life {
        let mut events = Vec::from_iter(self.events.iter().map(|it| &it.0).chain(more));
        events.sort_by_key(|it| it.stamp);
        let mut versions = RowVersions::default();
        for &Event { stamp, op, knew } in events {
            let effect = Effect { op, knew, ..Effect::default() };
            let Ok(_) =
                versions.merge(stamp, &effect, 0, |_| Ok::<_, std::convert::Infallible>(None));
        }
        versions.life
    }

    /// The later event that has replaced all that the transaction at `target` did, if there is one.
    /// A later stamp alone does not show that, since an insert loses to a delete that it has missed.
    /// `own` are that transaction's events.
    pub fn overruled_by(&self, target: HlcTimestamp, own: &[Event]) -> Option<HlcTimestamp> {
        self.swept.or_else(|| Some(self.life(own).since).filter(|since| *since > target))
    }

    /// The transaction saw what its node `held`.
    pub fn outcome(&self, held: &Held) -> Outcome {
        let life = self.life(&[]);
        let decisive =
            if life.live { (life.since, Op::Insert) } else { (life.deleted, Op::Delete) };
        let event = self.events.iter().find(|(it, _)| (it.stamp, it.op) == decisive);
        let mut outcome = Outcome::default();
        if let Some((event, row)) = event.filter(|(it, _)| !held.covers(it.stamp)) {
            outcome.event = Some(*event);
            row.iter().for_each(|cell| outcome.insert(cell.clone()));
        }
        for update in self.updates.iter().filter(|it| it.stamp >= decisive.0) {
            assign(&mut outcome.cells, update.clone());
        }
        outcome
    }
}

impl Outcome {
    pub fn cell(&self, column: ColumnId) -> Option<&Assigned> {
        self.cells.binary_search_by_key(&column, |it| it.column).ok().map(|at| &self.cells[at])
    }

    /// The stamp of the event, if it is of this kind.
    pub fn by(&self, op: Op) -> Option<HlcTimestamp> {
        self.event.filter(|it| it.op == op).map(|it| it.stamp)
    }

    /// Adds a cell to the row that its event inserted.
    pub fn insert(&mut self, (column, value): Cell) {
        if let Some(stamp) = self.by(Op::Insert) {
            assign(&mut self.cells, Assigned { column, stamp, op: Op::Insert, value });
        }
    }
}

fn assign(cells: &mut Vec<Assigned>, new: Assigned) {
    match cells.binary_search_by_key(&new.column, |it| it.column) {
        Ok(at) if cells[at].stamp <= new.stamp => cells[at] = new,
        Ok(_) => {}
        Err(at) => cells.insert(at, new),
    }
}
