//! The merge rule for one row.
//!
//! A key keeps its newest insert or delete, and the stamp of each column assigned since. Each
//! part merges by maximum, so effects commute between transactions. Effects of one transaction
//! share a stamp and apply in order, so a tie goes to the effect that comes second.

use super::codec::{put_value, take_value};
use super::{Cell, ColumnId, Effect, Op, TableId, Value, put_varint, take_varint};
use crate::ids::{Micros, OriginId, Stamp};

/// The newest insert or delete of a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Life {
    /// The default stamp when it is older than anything that can still arrive.
    pub since: Stamp,
    pub live: bool,
}

/// What a node remembers of one key in order to settle conflicts. For a dead row this is the
/// delete marker.
///
/// It can be forgotten once nothing older than [`newest`](Self::newest) can still arrive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowVersions {
    pub life: Life,
    /// Columns assigned after `life.since`, in order of id.
    pub assigned: Vec<(ColumnId, Stamp)>,
    /// While the row is dead, the values of `assigned`: an insert that falls between the delete
    /// and those updates may still arrive.
    pub hidden: Vec<Cell>,
}

/// What a merged effect requires of the table.
#[derive(Debug, PartialEq, Eq)]
pub enum Write {
    /// The effect lost, or concerns a dead row.
    Nothing,
    /// Run the effect as it is.
    Whole,
    /// Run the update with only these of its cells.
    Only(Vec<Cell>),
    /// Run the insert, then assign these cells, which are newer than it.
    Under(Vec<Cell>),
}

impl RowVersions {
    /// The versions of a key of which nothing is remembered.
    pub fn forgotten(live: bool) -> Self {
        Self { life: Life { since: Stamp::default(), live }, ..Self::default() }
    }

    pub fn is_marker(&self) -> bool {
        !self.life.live
    }

    pub fn newest(&self) -> Stamp {
        self.assigned.iter().map(|(_, stamp)| *stamp).fold(self.life.since, Stamp::max)
    }

    /// Merges one effect and says what to do to the table.
    ///
    /// `read` gives a cell of the live row, or `None` if its column is gone. It is called only when
    /// an insert or delete arrives after a newer update.
    pub fn merge<E>(
        &mut self,
        stamp: Stamp,
        effect: &Effect,
        mut read: impl FnMut(ColumnId) -> Result<Option<Value>, E>,
    ) -> Result<Write, E> {
        if stamp < self.life.since {
            return Ok(Write::Nothing);
        }
        if effect.op == Op::Update {
            return Ok(self.update(stamp, &effect.cells));
        }
        self.assigned.retain(|(_, assigned)| *assigned > stamp);
        let mut newer = std::mem::take(&mut self.hidden);
        newer.retain(|(column, _)| self.assigned.iter().any(|(kept, _)| kept == column));
        let was_live = self.life.live;
        if was_live {
            for (column, _) in &self.assigned {
                newer.extend(read(*column)?.map(|value| (*column, value)));
            }
        }
        self.life = Life { since: stamp, live: effect.op == Op::Insert };
        Ok(match effect.op {
            Op::Insert if newer.is_empty() => Write::Whole,
            Op::Insert => Write::Under(newer),
            _ => {
                self.hidden = newer;
                if was_live { Write::Whole } else { Write::Nothing }
            }
        })
    }

    fn update(&mut self, stamp: Stamp, cells: &[Cell]) -> Write {
        let lost: Vec<ColumnId> =
            self.assigned.iter().filter(|(_, at)| *at > stamp).map(|(column, _)| *column).collect();
        let won = || cells.iter().filter(|(column, _)| !lost.contains(column));
        if stamp > self.life.since {
            for (column, value) in won() {
                set(&mut self.assigned, *column, stamp);
                if !self.life.live {
                    set(&mut self.hidden, *column, value.clone());
                }
            }
        }
        match won().count() {
            count if count == 0 || !self.life.live => Write::Nothing,
            count if count == cells.len() => Write::Whole,
            _ => Write::Only(won().cloned().collect()),
        }
    }

    /// Completes versions that were built without a look at `older`, from effects that were all
    /// newer than it.
    pub fn over(mut self, older: Self) -> Self {
        self.life.since = self.life.since.max(older.life.since);
        for (column, stamp) in older.assigned {
            if stamp > self.life.since && !self.assigned.iter().any(|(own, _)| *own == column) {
                set(&mut self.assigned, column, stamp);
                let hidden = older.hidden.iter().filter(|cell| cell.0 == column && !self.life.live);
                hidden.for_each(|(_, value)| set(&mut self.hidden, column, value.clone()));
            }
        }
        self
    }

    /// Effects that bring any replica of this key up to these versions. `row` has the live row's
    /// cells, and is empty for a dead one.
    pub fn effects(&self, table: TableId, key: &[Value], row: Vec<Cell>) -> Vec<(Stamp, Effect)> {
        let effect = |op, cells| Effect { table, op, key: key.to_vec(), cells };
        let values = if self.life.live { &row } else { &self.hidden };
        let mut effects: Vec<(Stamp, Effect)> = Vec::new();
        for (column, stamp) in &self.assigned {
            let Some(cell) = values.iter().find(|cell| cell.0 == *column).cloned() else {
                continue;
            };
            match effects.iter_mut().find(|(at, _)| at == stamp) {
                Some((_, update)) => update.cells.push(cell),
                None => effects.push((*stamp, effect(Op::Update, vec![cell]))),
            }
        }
        if self.life.since != Stamp::default() {
            let op = if self.life.live { Op::Insert } else { Op::Delete };
            effects.insert(0, (self.life.since, effect(op, row)));
        }
        effects
    }

    /// Appends the form that is kept on disk, laid out in `docs/formats.md`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut previous = Stamp::default();
        put_varint(out, (self.assigned.len() as u64) << 1 | u64::from(self.life.live));
        put_stamped(out, 0, self.life.since, &mut previous);
        for (column, stamp) in &self.assigned {
            put_stamped(out, *column, *stamp, &mut previous);
        }
        for (column, value) in &self.hidden {
            put_varint(out, u64::from(*column));
            put_value(out, value);
        }
    }

    /// Whether `encode` wrote these bytes for a dead row.
    pub fn encodes_marker(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|head| head & 1 == 0)
    }

    /// The time of [`newest`](Self::newest), from what `encode` wrote.
    pub fn newest_encoded(mut input: &[u8]) -> Option<Micros> {
        let (input, mut previous) = (&mut input, Stamp::default());
        (0..=take_varint(input)? >> 1)
            .try_fold(0, |newest, _| Some(take_stamped(input, &mut previous)?.1.time.max(newest)))
    }

    /// Reads all of `input`, or gives `None` if `encode` did not write it.
    pub fn decode(mut input: &[u8]) -> Option<Self> {
        let (input, mut previous) = (&mut input, Stamp::default());
        let head = take_varint(input)?;
        let life = Life { since: take_stamped(input, &mut previous)?.1, live: head & 1 == 1 };
        let assigned =
            (0..head >> 1).map(|_| take_stamped(input, &mut previous)).collect::<Option<_>>()?;
        let mut hidden = Vec::new();
        while !input.is_empty() {
            let mut cell = (take_varint(input)?.try_into().ok()?, Value::Null);
            take_value(input, &mut cell.1)?;
            hidden.push(cell);
        }
        Some(Self { life, assigned, hidden })
    }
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

/// Columns are mostly assigned together, so a stamp is written only when it differs from the last.
fn put_stamped(out: &mut Vec<u8>, column: ColumnId, stamp: Stamp, previous: &mut Stamp) {
    let differs = stamp != *previous;
    put_varint(out, u64::from(column) << 1 | u64::from(differs));
    if differs {
        out.extend_from_slice(&stamp.time.to_le_bytes());
        out.extend_from_slice(&stamp.origin.0.to_le_bytes());
    }
    *previous = stamp;
}

fn take_stamped(input: &mut &[u8], previous: &mut Stamp) -> Option<(ColumnId, Stamp)> {
    let head = take_varint(input)?;
    if head & 1 == 1 {
        let mut word = || Some(u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?));
        *previous = Stamp { time: word()?, origin: OriginId(word()?) };
    }
    Some(((head >> 1).try_into().ok()?, *previous))
}
