//! The merge rule for one row.
//!
//! Inserts and deletes compete by *era* first and by stamp second. An insert's era is the newest
//! delete of its key that its node knew of, and a delete's era is just after the one that its node
//! knew of. So an insert that knew of no delete loses to every delete, whatever the clocks say.
//!
//! A key keeps the winner, its newest delete, and the stamp of each column assigned since that
//! delete. Each part merges by maximum, so effects commute between transactions. Effects of one
//! transaction share a stamp and apply in order, so a tie goes to the effect that comes second.
//!
//! Each node forgets versions at its own pace, up to the time called `pruned` here. That changes
//! no outcome as long as two things hold:
//!
//! 1. Whoever merges a write holds everything up to its author's `pruned`. [`Author`] sees to it.
//! 2. A node holds every write whose author lacked something up to the node's `pruned`. See
//!    [`FleetState::prunable`].
//!
//! [`Author`]: crate::author::Author
//! [`FleetState::prunable`]: crate::fleet_state::FleetState::prunable

use smallvec::SmallVec;

use super::{Cell, CellRef, ColumnId, Effect, EffectRef, Knew, Op, TableId, Value};
use crate::ids::{HlcTimestamp, Micros, OriginId};

/// The merged state of a key's inserts and deletes. A default stamp means none, or a pruned one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Life {
    /// The winning insert or delete: the one with the greatest era, with ties going to the latest
    /// stamp.
    pub since: HlcTimestamp,
    /// The era of `since`, which is never later than it.
    pub era: HlcTimestamp,
    /// The newest delete that was merged, or that an insert named.
    pub deleted: HlcTimestamp,
    /// The latest time of an insert or delete that lost to one with an earlier stamp. These
    /// versions must not be pruned before that time. Otherwise an older stored copy of them would
    /// resurface, and the loser would win if it arrived again.
    pub displaced: Micros,
    /// Whether `since` is an insert that is no older than `deleted`.
    pub live: bool,
}

/// What a node remembers of one key in order to settle conflicts. For a dead row this is the
/// tombstone.
///
/// It can be forgotten, but only whole, once the node may prune to [`newest`](Self::newest).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowVersions {
    pub life: Life,
    /// Columns that were updated after `life.deleted`, in order of id.
    pub assigned: Vec<(ColumnId, HlcTimestamp)>,
    /// The values of `assigned` that the table does not show, because the row is dead or a later
    /// insert overwrote them. An insert that is older than them may yet arrive and win.
    pub hidden: Vec<Cell>,
}

/// What a merged effect requires of the table.
#[derive(Debug, PartialEq, Eq)]
pub enum Write {
    /// The effect lost, or concerns a dead row.
    Nothing,
    /// Run the insert or update as it is.
    Whole,
    /// Run the update with only these of its cells.
    Only(Vec<Cell>),
    /// Run the insert, then assign these cells, which are newer than it.
    Under(Vec<Cell>),
    /// Delete the row. An insert does so too, if it displaces the row and is itself deleted.
    Remove,
}

impl Life {
    /// Which delete a new insert or delete of this key knows of. `stamp` is its transaction's, and
    /// `pruned` is how far its node has pruned.
    pub fn knew(&self, stamp: HlcTimestamp, pruned: Micros) -> Knew {
        match self.deleted {
            deleted if deleted == stamp => Knew::Own,
            deleted if deleted.time > pruned => Knew::Delete(deleted),
            _ => Knew::Nothing { pruned },
        }
    }

    /// Whether merging an effect, which led here from `before`, discarded an insert that stamp
    /// order alone would have kept.
    pub fn lost_an_insert(&self, before: &Self, stamp: HlcTimestamp, op: Op) -> bool {
        match self.since == stamp {
            true => before.live && before.since > stamp,
            false => op == Op::Insert && stamp > before.since.max(before.deleted),
        }
    }

    fn era_of<V>(
        &self,
        stamp: HlcTimestamp,
        effect: &EffectRef<V>,
        own_pruned: Micros,
    ) -> HlcTimestamp {
        let none = HlcTimestamp::default();
        let era = match (effect.op, effect.knew) {
            (_, Knew::Own) => stamp,
            (Op::Delete, Knew::Delete(tombstone)) => just_after(tombstone),
            (Op::Delete, Knew::Nothing { pruned }) => just_after(last_at(pruned)),
            // This node has pruned the tombstone that the author still had.
            (_, Knew::Delete(tombstone))
                if self.deleted == none && tombstone.time <= own_pruned =>
            {
                none
            }
            (_, Knew::Delete(tombstone)) => tombstone,
            // The author has pruned the tombstone that this node still has.
            (_, Knew::Nothing { pruned }) if self.deleted.time <= pruned => self.deleted,
            (_, Knew::Nothing { .. }) => none,
        };
        era.min(stamp)
    }

    /// The [`Knew`] from which another node would compute the same era for `since`.
    fn knew_at_since(&self, pruned: Micros) -> Knew {
        let HlcTimestamp { time, origin } = self.era;
        match (self.live, origin.0.checked_sub(1)) {
            _ if self.era == self.since => Knew::Own,
            (true, _) if time == 0 => Knew::Nothing { pruned },
            (true, _) => Knew::Delete(self.era),
            (false, Some(before)) => Knew::Delete(HlcTimestamp { time, origin: OriginId(before) }),
            (false, None) => Knew::Nothing { pruned: time.saturating_sub(1) },
        }
    }

    /// Whether the table shows an update of this age.
    fn shows(&self, update: HlcTimestamp) -> bool {
        self.live && update >= self.since
    }

    pub(super) fn newest(&self) -> Micros {
        self.since.time.max(self.deleted.time).max(self.displaced)
    }
}

fn last_at(time: Micros) -> HlcTimestamp {
    HlcTimestamp { time, origin: OriginId(u64::MAX) }
}

fn just_after(HlcTimestamp { time, origin }: HlcTimestamp) -> HlcTimestamp {
    let (origin, carry) = origin.0.overflowing_add(1);
    HlcTimestamp { time: time.saturating_add(carry.into()), origin: OriginId(origin) }
}

impl RowVersions {
    /// The versions of a key of which nothing is remembered.
    pub fn forgotten(live: bool) -> Self {
        Self { life: Life { live, ..Life::default() }, ..Self::default() }
    }

    /// Whether they are such as merging can make, from any effects at all.
    pub fn is_well_formed(&self) -> bool {
        self.life.era <= self.life.since
            && self.assigned.is_sorted_by(|a, b| a.0 < b.0)
            && self.hidden.is_sorted_by(|a, b| a.0 < b.0)
            && self.hidden.iter().all(|cell| find(&self.assigned, cell.0).is_some())
    }

    pub fn is_tombstone(&self) -> bool {
        !self.life.live
    }

    /// The stamps of the transactions that these versions stand for.
    pub fn stamps(&self) -> impl Iterator<Item = HlcTimestamp> {
        let life = [self.life.since, self.life.deleted].into_iter().filter(|at| at.time > 0);
        life.chain(self.assigned.iter().map(|(_, stamp)| *stamp))
    }

    pub fn newest(&self) -> Micros {
        self.assigned.iter().map(|(_, stamp)| stamp.time).fold(self.life.newest(), Micros::max)
    }

    /// Merges one effect on a node that has pruned to `pruned`, and says what to do to the table.
    ///
    /// `read` gives a cell of the live row, or `None` if its column is gone. It is called only when
    /// an insert or delete replaces a row whose updates may still count.
    pub fn merge<'a, V: Clone + Into<Value> + 'a, E>(
        &mut self,
        stamp: HlcTimestamp,
        effect: impl Into<EffectRef<'a, V>>,
        pruned: Micros,
        mut read: impl FnMut(ColumnId) -> Result<Option<Value>, E>,
    ) -> Result<Write, E> {
        let effect = &effect.into();
        if effect.op == Op::Update {
            return Ok(self.update(stamp, effect.cells));
        }
        let (before, life) = (self.life, &mut self.life);
        let (era, inserts) = (before.era_of(stamp, effect, pruned), effect.op == Op::Insert);
        life.deleted = life.deleted.max(if inserts { era } else { stamp });
        let wins = (era, stamp) >= (life.era, life.since);
        if wins {
            (life.era, life.since, life.live) = (era, stamp, inserts);
        }
        let loser = if wins { before.since } else { stamp };
        if loser.time > life.newest() {
            life.displaced = loser.time;
        }
        life.live &= life.since >= life.deleted;
        let life = *life;

        self.assigned.retain(|(_, at)| *at > life.deleted);
        self.hidden.retain(|(column, _)| find(&self.assigned, *column).is_some());
        if !wins && life.live == before.live {
            return Ok(Write::Nothing);
        }
        for (column, _) in self.assigned.iter().filter(|(_, at)| before.shows(*at)) {
            read(*column)?.into_iter().for_each(|value| set(&mut self.hidden, *column, value));
        }
        if !life.live {
            return Ok(if before.live { Write::Remove } else { Write::Nothing });
        }
        let shown =
            |cell: &mut Cell| find(&self.assigned, cell.0).is_some_and(|at| life.shows(*at));
        let newer: Vec<_> = self.hidden.extract_if(.., shown).collect();
        Ok(if newer.is_empty() { Write::Whole } else { Write::Under(newer) })
    }

    fn update<V: Clone + Into<Value>>(
        &mut self,
        stamp: HlcTimestamp,
        cells: &[(ColumnId, V)],
    ) -> Write {
        let lost: Vec<ColumnId> =
            self.assigned.iter().filter(|(_, at)| *at > stamp).map(|(column, _)| *column).collect();
        let won = || cells.iter().filter(|(column, _)| !lost.contains(column));
        let shows = self.life.shows(stamp);
        if stamp > self.life.deleted {
            for (column, value) in won() {
                set(&mut self.assigned, *column, stamp);
                if shows {
                    self.hidden.retain(|(hidden, _)| hidden != column);
                } else {
                    set(&mut self.hidden, *column, value.clone().into());
                }
            }
        }
        match won().count() {
            count if count == 0 || !shows => Write::Nothing,
            count if count == cells.len() => Write::Whole,
            _ => {
                Write::Only(won().map(|(column, value)| (*column, value.clone().into())).collect())
            }
        }
    }

    /// Makes them fit a table that was wrong about whether the key has a row, and has been set right.
    /// `old` has the cells of the row that it held.
    pub fn set_live(&mut self, live: bool, old: &[Cell]) {
        for (column, _) in self.assigned.iter().filter(|(_, at)| self.life.shows(*at)) {
            if let Some(value) = find(old, *column) {
                set(&mut self.hidden, *column, value.clone());
            }
        }
        self.life.live = live;
        let (life, assigned) = (self.life, &self.assigned);
        self.hidden.retain(|cell| !find(assigned, cell.0).is_some_and(|at| life.shows(*at)));
    }

    /// Completes versions that were built without a look at `older`. Only two kinds of effect may
    /// do without that look, and only if they are newer than all of it: an update, and anything
    /// that lies over [a bare insert](Self::encodes_bare_insert).
    pub fn over(mut self, older: Self) -> Self {
        self.lay_over(&older);
        self
    }

    /// The same in place.
    pub fn lay_over(&mut self, older: &Self) {
        if self.life.since == HlcTimestamp::default() {
            self.life = Life { live: self.life.live, ..older.life };
        }
        for &(column, stamp) in &older.assigned {
            if stamp > self.life.deleted && find(&self.assigned, column).is_none() {
                set(&mut self.assigned, column, stamp);
                if let Some(value) = find(&older.hidden, column).filter(|_| !self.life.shows(stamp))
                {
                    set(&mut self.hidden, column, value.clone());
                }
            }
        }
    }

    /// Effects that bring any replica of this key up to these versions, from a node that has
    /// pruned to `pruned`. `row` has the live row's cells, and is empty for a dead one.
    pub fn effects(
        &self,
        table: TableId,
        key: &[Value],
        row: &[CellRef],
        pruned: Micros,
    ) -> Vec<(HlcTimestamp, Effect)> {
        let mut effects = Vec::new();
        self.for_each_effect(row, pruned, |stamp, EffectRef { op, knew, cells }| {
            let cells = cells.iter().map(|(column, value)| (*column, value.to_value())).collect();
            effects.push((stamp, Effect { table, op, key: key.to_vec(), cells, knew }));
        });
        effects
    }

    /// The same, with nothing copied. Inserts and deletes come first.
    pub fn for_each_effect(
        &self,
        row: &[CellRef],
        pruned: Micros,
        mut visit: impl FnMut(HlcTimestamp, EffectRef),
    ) {
        let Life { since, era, deleted, live, .. } = self.life;
        if deleted != if live { era } else { since } {
            // It did not win, so the least era that a delete can have serves for its own.
            let knew = Knew::Nothing { pruned: 0 };
            visit(deleted, EffectRef { op: Op::Delete, knew, cells: &[] });
        }
        if since != HlcTimestamp::default() {
            let op = if live { Op::Insert } else { Op::Delete };
            visit(since, EffectRef { op, knew: self.life.knew_at_since(pruned), cells: row });
        }
        let cell = |&(column, stamp): &(ColumnId, HlcTimestamp)| match self.life.shows(stamp) {
            true => Some((column, *find(row, column)?)),
            false => Some((column, find(&self.hidden, column)?.as_ref())),
        };
        let mut stamps = SmallVec::<[HlcTimestamp; 8]>::new();
        for (first, (_, stamp)) in self.assigned.iter().enumerate() {
            if !stamps.contains(stamp) {
                stamps.push(*stamp);
                let together = self.assigned[first..].iter().filter(|it| it.1 == *stamp);
                let cells = &SmallVec::<[_; 16]>::from_iter(together.filter_map(cell));
                if !cells.is_empty() {
                    visit(*stamp, EffectRef { op: Op::Update, knew: Knew::Own, cells });
                }
            }
        }
    }
}

fn find<T>(entries: &[(ColumnId, T)], column: ColumnId) -> Option<&T> {
    entries.iter().find(|entry| entry.0 == column).map(|entry| &entry.1)
}

fn set<T>(entries: &mut Vec<(ColumnId, T)>, column: ColumnId, value: T) {
    // Cells mostly come in order of id.
    if entries.last().is_none_or(|last| last.0 < column) {
        return entries.push((column, value));
    }
    match entries.binary_search_by_key(&column, |entry| entry.0) {
        Ok(at) => entries[at].1 = value,
        Err(at) => entries.insert(at, (column, value)),
    }
}
