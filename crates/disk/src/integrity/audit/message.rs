//! The questions by which nodes compare their rows, and how a node answers them.

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{ColumnId, TableId, Value};
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Ranges, Readers, hash_row};
use rusqlite::Connection;
use serde::{Deserialize, Deserializer, Serialize};

use super::copy;
use crate::writer::replica::Replica;
use crate::{Error, Run};

/// About how many rows one comparison covers.
const RANGE_ROWS: usize = 4096;
/// A range's rows are summed into this many hashes, by their own hashes.
pub const BUCKETS: usize = 64;
/// The most rows that one answer lists or shows, and about the most bytes of them.
pub const MAX_ROWS: usize = 2 * RANGE_ROWS;
const MAX_BYTES: usize = 2 << 20;

pub type Key = Vec<Value>;

/// One table under one schema.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subject {
    pub schema: u64,
    pub table: TableId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Question(u64, Subject, Question),
    Answer(u64, Option<Answer>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// The sums of a range that begins here, and ends where the answerer likes.
    Sums { after: Bound },
    /// The rows of a range whose buckets are in this bit set.
    List { after: Bound, until: Bound, buckets: u64 },
    Show {
        keys: Vec<Key>,
        /// It ends the frame. Earlier releases neither send nor read it, and always show the rows.
        #[serde(deserialize_with = "true_if_absent")]
        with_rows: bool,
    },
}

fn true_if_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(rest).unwrap_or(true))
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Sums { until: Bound, sums: Vec<u64> },
    List(Vec<(u64, Key)>),
    Show(Vec<Shown>),
}

/// One key on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shown {
    pub history: History,
    /// `None` if there is no row.
    pub hash: Option<u64>,
    /// The row, if it was asked for, and the answer had room for it and [vouches](Self::withhold) for it.
    pub row: Option<Vec<Value>>,
}

impl Shown {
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

    /// Makes it one that is not whole, and so cannot be copied.
    fn withhold(&mut self) {
        self.row = self.hash.is_none().then(Vec::new);
    }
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
    fn stamps(&self) -> impl Iterator<Item = HlcTimestamp> {
        self.life.into_iter().chain(self.deleted).chain(self.assigned.iter().map(|it| it.1))
    }

    /// Whether `whole` has each of its changes.
    fn is_part_of(&self, whole: &Self) -> bool {
        self.prune_point == whole.prune_point
            && (self.life.is_none() || self.life == whole.life)
            && (self.deleted.is_none() || self.deleted == whole.deleted)
            && self.assigned.iter().all(|it| whole.assigned.contains(it))
    }
}

/// Reads a table, unless the schema is no longer the subject's.
fn read<T>(
    readers: &Readers,
    subject: Subject,
    read: impl FnOnce(&Ranges, &Connection) -> meshrow_store::Result<T>,
) -> Result<Option<T>, Error> {
    Ok(readers.with(|conn| {
        let catalog = Catalog::load(conn)?;
        let table =
            catalog.table_by_id(subject.table).filter(|_| catalog.version == subject.schema);
        table.map(|table| read(&Ranges::of(table)?, conn)).transpose()
    })?)
}

/// Sums the range up to `until`, or chooses where it ends.
pub fn sums(
    readers: &Readers,
    subject: Subject,
    after: &Bound,
    until: Option<Bound>,
) -> Result<Option<(Bound, Vec<u64>)>, Error> {
    read(readers, subject, |ranges, conn| {
        let until = until.map_or_else(|| ranges.bound_after(conn, after, RANGE_ROWS), Ok)?;
        let mut sums = vec![0_u64; BUCKETS];
        ranges.scan(conn, after, &until, |hash, _| {
            let sum = &mut sums[hash as usize % BUCKETS];
            *sum = sum.wrapping_add(hash);
        })?;
        Ok((until, sums))
    })
}

pub fn list(
    readers: &Readers,
    subject: Subject,
    (after, until): (&Bound, &Bound),
    buckets: u64,
) -> Result<Option<Vec<(u64, Key)>>, Error> {
    read(readers, subject, |ranges, conn| {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        ranges.scan(conn, after, until, |hash, key| {
            if buckets >> (hash % BUCKETS as u64) & 1 == 1
                && rows.len() < MAX_ROWS
                && bytes < MAX_BYTES
            {
                let key = key();
                bytes += size(&key);
                rows.push((hash, key));
            }
        })?;
        Ok(rows)
    })
}

fn size(values: &[Value]) -> usize {
    values.iter().map(|value| 9 + value.as_ref().identity().2.len()).sum()
}

/// Runs on the writer, which alone sees rows and versions at one moment.
fn show(
    replica: &mut Replica,
    subject: Subject,
    keys: &[Key],
    with_rows: bool,
) -> Option<Vec<Shown>> {
    let prune_point = replica.fleet_state.prune_point();
    if replica.db.catalog().version != subject.schema || replica.fleet_state.is_closed_out() {
        return None;
    }
    let (mut room, mut buffer) = (MAX_BYTES, Vec::new());
    let show = |key: &Key| {
        let (row, versions) = replica.db.inspect(subject.table, key).ok()?;
        let life = Some(versions.life.since).filter(|since| since.time > prune_point);
        let deleted = Some(versions.life.deleted).filter(|at| at.time > prune_point);
        let mut assigned = versions.assigned;
        assigned.retain(|(_, stamp)| stamp.time > prune_point);
        assigned.sort_unstable();
        let hash = row.as_ref().map(|row| hash_row(row.iter().map(Value::as_ref), &mut buffer));
        let row = row.filter(|row| with_rows && size(row) <= room).inspect(|row| room -= size(row));
        Some(Shown { history: History { prune_point, life, deleted, assigned }, hash, row })
    };
    keys.iter().take(MAX_ROWS).map(show).collect()
}

/// The same, to compare with a peer's. A node that has lost a row may have lost some of its versions too. So if it
/// holds all the changes that made the peer's row, and knows of no others, its row counts as made by those.
pub fn show_beside(
    replica: &mut Replica,
    subject: Subject,
    keys: &[Key],
    theirs: &[Shown],
    with_rows: bool,
) -> Option<Vec<Shown>> {
    let mut shown = show(replica, subject, keys, with_rows)?;
    for (own, Shown { history, .. }) in shown.iter_mut().zip(theirs) {
        if own.history.is_part_of(history)
            && history.stamps().all(|it| replica.fleet_state.holds(it))
        {
            own.history.clone_from(history);
        }
    }
    Some(shown).filter(|it| it.len() == theirs.len())
}

pub fn answer(
    run: &Run,
    readers: &Readers,
    subject: Subject,
    question: Question,
) -> Result<Option<Answer>, Error> {
    Ok(match question {
        Question::Sums { after } => {
            sums(readers, subject, &after, None)?.map(|(until, sums)| Answer::Sums { until, sums })
        }
        Question::List { after, until, buckets } => {
            list(readers, subject, (&after, &until), buckets)?.map(Answer::List)
        }
        Question::Show { keys, with_rows } => {
            let (mut shown, unchecked) = run.on_writer(move |w| {
                Ok((
                    show(&mut w.replica, subject, &keys, with_rows),
                    copy::unchecked(&w.replica.db)?,
                ))
            })?;
            if unchecked.is_some() {
                shown.iter_mut().flatten().for_each(Shown::withhold);
            }
            shown.map(Answer::Show)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_to_show_is_understood_by_and_from_earlier_releases() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        enum Released {
            Sums,
            List,
            Show(Vec<Key>),
        }
        let asked = vec![vec![Value::Integer(7)]];
        let frame = postcard::to_stdvec(&Released::Show(asked.clone())).unwrap();
        let question = postcard::from_bytes(&frame).unwrap();
        assert!(matches!(question, Question::Show { keys, with_rows: true } if keys == asked));
        for with_rows in [false, true] {
            let frame = postcard::to_stdvec(&Question::Show { keys: asked.clone(), with_rows });
            assert_eq!(postcard::from_bytes(&frame.unwrap()), Ok(Released::Show(asked.clone())));
        }
    }
}
