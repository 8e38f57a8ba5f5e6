//! The questions by which nodes compare their rows, and how a node answers them.

use meshrow_core::rows::{RowVersions, TableId, Value};
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Ranges, Readers};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::shown::{Shown, show, show_whole};
use crate::writer::Writer;
use crate::writer::command::{ShowRows, ShowWholeRow};
use crate::{Error, Run};

/// About how many rows one comparison covers.
const RANGE_ROWS: usize = 4096;
/// A range's rows are summed into this many hashes, by their own hashes.
pub const BUCKETS: usize = 64;
/// The most rows that one answer lists or shows, and about the most bytes of them.
pub const MAX_ROWS: usize = 2 * RANGE_ROWS;
pub const MAX_BYTES: usize = 2 << 20;
/// The most rows that one question asks a peer's writer to look up.
pub const MAX_KEYS: usize = 1024;

pub type Key = Vec<Value>;

/// One table under one schema.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subject {
    pub schema: u64,
    pub table: TableId,
}

impl Subject {
    pub fn of(catalog: &Catalog, table: TableId) -> Self {
        Self { schema: catalog.version, table }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Question(u64, Subject, Question),
    Answer(u64, Option<Answer>),
    /// On these rows, the sender has found the receiver's side not to be the larger. The receiver
    /// counts for itself.
    Warning(Subject, Vec<Key>),
    /// All the tables that the sender refuses. Format 7 brought it.
    Refusing(Vec<TableId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// The sums of a range that begins here, and ends where the answerer likes.
    Sums {
        after: Bound,
    },
    /// The rows of a range whose buckets are in this bit set.
    List {
        after: Bound,
        until: Bound,
        buckets: u64,
    },
    Show {
        keys: Vec<Key>,
        with_rows: bool,
    },
    /// The bytes from `offset` of an encoded [`Answer::Show`] that has one whole row, of any size.
    Piece {
        key: Key,
        offset: usize,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Sums {
        until: Bound,
        sums: Vec<u64>,
    },
    List(Vec<(u64, Key)>),
    /// The rows, and then their encoded versions.
    Show(Vec<Shown>, Vec<Option<Vec<u8>>>),
    Piece {
        /// The length and hash of all the pieces. They change if the row does.
        whole: (usize, u64),
        bytes: bytes::Bytes,
    },
}

impl Answer {
    fn showing(shown: Vec<Shown>) -> Self {
        let encode = |versions: &RowVersions| {
            let mut bytes = Vec::new();
            versions.encode(&mut bytes);
            bytes
        };
        let versions = shown.iter().map(|it| it.versions.as_ref().map(encode)).collect();
        Self::Show(shown, versions)
    }

    fn piece(&self, offset: usize) -> Option<Self> {
        let all = postcard::to_stdvec(self).ok()?;
        let rest = all.get(offset..)?;
        let bytes = rest[..rest.len().min(MAX_BYTES)].to_vec().into();
        Some(Self::Piece { whole: (all.len(), xxhash_rust::xxh3::xxh3_64(&all)), bytes })
    }

    /// Gives `None` unless it shows this many keys.
    pub fn into_shown(self, count: usize) -> Option<Vec<Shown>> {
        let Self::Show(mut shown, versions) = self else { return None };
        for (shown, bytes) in shown.iter_mut().zip(versions) {
            shown.versions = bytes.and_then(|it| RowVersions::decode(&it));
        }
        (shown.len() == count).then_some(shown)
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

/// Whether a [`list`] may have been cut short.
pub fn is_full(rows: &[(u64, Key)]) -> bool {
    rows.len() >= MAX_ROWS || size(rows.iter().flat_map(|row| &row.1)) >= MAX_BYTES
}

/// Whether the rows that were listed for these buckets still have these sums.
pub fn add_up(rows: &[(u64, Key)], buckets: u64, sums: &[u64]) -> bool {
    let asked = (0..BUCKETS).zip(sums).filter(|(at, _)| buckets >> at & 1 == 1).map(|it| *it.1);
    rows.iter().map(|row| row.0).fold(0, u64::wrapping_add) == asked.fold(0, u64::wrapping_add)
}

pub fn size<'v>(values: impl IntoIterator<Item = &'v Value>) -> usize {
    values.into_iter().map(|value| 9 + value.as_ref().identity().2.len()).sum()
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
        Question::Piece { key, offset } => run
            .ask(ShowWholeRow(subject, key))?
            .and_then(|shown| Answer::showing(shown).piece(offset)),
        Question::Show { keys, with_rows } => {
            run.ask(ShowRows(subject, keys, with_rows))?.map(Answer::showing)
        }
    })
}

pub fn show_rows(
    writer: &mut Writer,
    subject: Subject,
    keys: Vec<Key>,
    with_rows: bool,
) -> Result<Option<Vec<Shown>>, Error> {
    Ok(show(&mut writer.replica, subject, &keys, with_rows))
}

pub fn show_whole_row(
    writer: &mut Writer,
    subject: Subject,
    key: Key,
) -> Result<Option<Vec<Shown>>, Error> {
    Ok(show_whole(&mut writer.replica, subject, key))
}
