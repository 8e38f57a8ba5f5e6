//! What a node shows of one key, and how what peers have shown is made comparable with its own.

use std::convert::Infallible;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Cell, ColumnId, Effect, Op, RowVersions, Value};
use meshrow_store::hash_row;
use serde::{Deserialize, Serialize};

use super::message::{Key, MAX_BYTES, MAX_ROWS, Subject, size};
use crate::writer::replica::Replica;

/// In place of the hash of a row of which it is known only that it exists.
const SOME_ROW: u64 = 0;

/// One key on one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shown {
    pub history: History,
    /// `None` if there is no row.
    pub hash: Option<u64>,
    /// The row, if it was asked for, and the answer had room for it.
    pub row: Option<Vec<Value>>,
    /// All that decides how later changes merge with it.
    #[serde(skip)]
    pub versions: Option<RowVersions>,
}

impl Shown {
    /// This is the proof that one of the two is damaged.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.history == other.history && self.hash != other.hash
    }

    /// Between two prune points, no row can contradict another.
    pub fn is_pruned_like(&self, other: &Self) -> bool {
        self.history.prune_point == other.history.prune_point
    }

    pub fn is_whole(&self) -> bool {
        self.hash.is_some() == self.row.is_some()
    }

    /// What it would be with the updates that only `own` has had, if that can be told. `cells` has the
    /// values of this node's updates.
    fn updated(&self, own: &Self, cells: &[Stamped], columns: &[ColumnId]) -> Option<Self> {
        let (from, to) = (&self.history, &own.history);
        if (from.life, from.deleted) != (to.life, to.deleted) || to.with(from)? != *to {
            return None;
        }
        let mut new = Self { history: to.clone(), ..self.clone() };
        for &(column, stamp) in to.assigned.iter().filter(|it| !from.assigned.contains(it)) {
            let Some(at) = columns.iter().position(|it| *it == column) else { continue };
            let (cell, _) = cells.iter().find(|(cell, at)| (cell.0, *at) == (column, stamp))?;
            if let (Some(row), Some(_), true) = (&mut new.row, new.hash, Some(stamp) >= to.life) {
                row.get_mut(at)?.clone_from(&cell.1);
            }
            if let Some(versions) = &mut new.versions {
                let update =
                    Effect { op: Op::Update, cells: vec![cell.clone()], ..Effect::default() };
                let Ok(_) = versions.merge(stamp, &update, 0, |_| Ok::<_, Infallible>(None));
            }
        }
        new.hash = match (new.hash, &new.row) {
            (None, _) => None,
            (Some(_), Some(row)) => Some(hash(row)),
            (Some(_), None) => Some(own.hash.is_none().then_some(SOME_ROW)?),
        };
        Some(new)
    }
}

/// A value that an update assigned, with that update's stamp.
type Stamped = (Cell, HlcTimestamp);

fn hash(row: &[Value]) -> u64 {
    hash_row(row.iter().map(Value::as_ref), &mut Vec::new())
}

/// Which changes made a row. Nodes with one prune point have one history up to it, so where this
/// is equal the rows must be, whatever else is on its way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    prune_point: Micros,
    life: Option<HlcTimestamp>,
    deleted: Option<HlcTimestamp>,
    assigned: Vec<(ColumnId, HlcTimestamp)>,
}

impl History {
    pub fn new(versions: &RowVersions, prune_point: Micros) -> Self {
        let kept = |stamp: HlcTimestamp| Some(stamp).filter(|it| it.time > prune_point);
        let (life, deleted) = (kept(versions.life.since), kept(versions.life.deleted));
        let assigned = versions.assigned.iter().copied().filter(|it| kept(it.1).is_some());
        Self { prune_point, life, deleted, assigned: assigned.collect() }
    }

    pub fn is_told_by(&self, versions: &RowVersions) -> bool {
        *self == Self::new(versions, self.prune_point)
    }

    pub fn is_held_by(&self, fleet_state: &FleetState) -> bool {
        let assigned = self.assigned.iter().map(|it| it.1);
        assigned.chain(self.life).chain(self.deleted).all(|it| fleet_state.holds(it))
    }

    /// With the changes of `other` too, unless it has an insert or a delete that would then count.
    fn with(&self, other: &Self) -> Option<Self> {
        let is_replaced = other.deleted.is_none() && self.life < other.life;
        let fits = self.prune_point == other.prune_point
            && (self.life.is_none() || self.life == other.life || is_replaced)
            && (self.deleted.is_none() || self.deleted == other.deleted);
        let kept = self.assigned.iter().filter(|it| Some(it.1) > other.deleted);
        let mut assigned = Vec::from_iter(kept.chain(&other.assigned).copied());
        assigned.sort_unstable_by_key(|it| (it.0, std::cmp::Reverse(it.1)));
        assigned.dedup_by_key(|it| it.0);
        fits.then_some(Self { assigned, ..*other })
    }
}

/// Calls `each` with every key's whole row and versions. Runs on the writer, which alone sees both at one moment.
fn inspect(
    replica: &mut Replica,
    subject: Subject,
    keys: &[Key],
    mut each: impl FnMut(&Replica, usize, &mut Shown),
) -> Option<Vec<Shown>> {
    let prune_point = replica.fleet_state.prune_point();
    if replica.db.catalog().version != subject.schema || replica.fleet_state.is_closed_out() {
        return None;
    }
    let inspect = |(at, key): (usize, &Key)| {
        let (row, versions) = replica.db.inspect(subject.table, key).ok()?;
        let (history, hash) = (History::new(&versions, prune_point), row.as_deref().map(hash));
        let mut shown = Shown { history, hash, row, versions: Some(versions) };
        each(replica, at, &mut shown);
        Some(shown)
    };
    keys.iter().take(MAX_ROWS).enumerate().map(inspect).collect()
}

/// For a peer.
pub fn show(
    replica: &mut Replica,
    subject: Subject,
    keys: &[Key],
    with_rows: bool,
) -> Option<Vec<Shown>> {
    let mut room = with_rows.then_some(MAX_BYTES);
    inspect(replica, subject, keys, |_, _, shown| fit(shown, &mut room))
}

/// For a peer that fetches it in pieces.
pub fn show_whole(replica: &mut Replica, subject: Subject, key: Key) -> Option<Vec<Shown>> {
    inspect(replica, subject, &[key], |_, _, _| {})
}

/// Drops its row and its versions, each unless there is room for it.
fn fit(shown: &mut Shown, room: &mut Option<usize>) {
    let mut takes =
        |bytes| room.as_mut().filter(|it| **it >= bytes).map(|it| *it -= bytes).is_some();
    shown.row.take_if(|row| !takes(size(row.iter())));
    shown.versions.take_if(|it| !takes(size(it.hidden.iter().map(|cell| &cell.1))));
}

/// This node's rows, to compare with its peers' `answers`. Only `room` bytes of them come whole. Where it holds
/// all the changes that made a peer's row, both get one history:
///
/// - Its own row counts as made by those changes, since a node that has lost a row may have lost versions too.
/// - The peer's row gets the updates that only this node has had, since a busy row never stands still.
pub fn show_beside(
    replica: &mut Replica,
    subject: Subject,
    keys: &[Key],
    answers: &mut [Vec<Shown>],
    room: usize,
) -> Option<Vec<Shown>> {
    let columns = replica.db.catalog().table_by_id(subject.table)?.columns.iter();
    let columns = Vec::from_iter(columns.filter(|it| it.generated.is_none()).map(|it| it.id));
    let mut room = Some(room);
    inspect(replica, subject, keys, |replica, at, own| {
        let cells = updates(own, &columns);
        let opinions = answers.iter_mut().filter_map(|answer| answer.get_mut(at));
        let held =
            Vec::from_iter(opinions.filter(|it| it.history.is_held_by(&replica.fleet_state)));
        for theirs in &held {
            if let Some(history) = own.history.with(&theirs.history) {
                own.history = history;
            }
        }
        for theirs in held.into_iter().filter(|it| it.history != own.history) {
            if let Some(updated) = theirs.updated(own, &cells, &columns) {
                *theirs = updated;
            }
        }
        fit(own, &mut room);
    })
}

/// The updates that a node remembers. It keeps their values even if it has no row for them.
fn updates(own: &Shown, columns: &[ColumnId]) -> Vec<Stamped> {
    let Some(versions) = &own.versions else { return Vec::new() };
    let update = |&(column, stamp): &(ColumnId, HlcTimestamp)| {
        let hidden = versions.hidden.iter().map(|(column, value)| (column, value));
        let mut cells = hidden.chain(columns.iter().zip(own.row.iter().flatten()));
        Some(((column, cells.find(|it| *it.0 == column)?.1.clone()), stamp))
    };
    versions.assigned.iter().filter_map(update).collect()
}
