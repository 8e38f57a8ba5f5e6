//! The questions by which nodes compare their rows, and how a node answers them.

use meshrow_core::rows::{RowVersions, TableId, Value};
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Ranges, Readers};
use rusqlite::Connection;
use serde::{Deserialize, Deserializer, Serialize};

use super::copy;
use super::shown::{Shown, show};
use super::testimony::{Findings, Testimony};
use crate::{Error, Run};

/// About how many rows one comparison covers.
const RANGE_ROWS: usize = 4096;
/// A range's rows are summed into this many hashes, by their own hashes.
pub const BUCKETS: usize = 64;
/// The most rows that one answer lists or shows, and about the most bytes of them.
pub const MAX_ROWS: usize = 2 * RANGE_ROWS;
pub const MAX_BYTES: usize = 2 << 20;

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
    /// Asks a peer to read its log for these rows, so that it has a testimony when it next shows them.
    /// Earlier releases ignore it.
    ReadLog(Subject, Vec<Key>),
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
    Sums {
        until: Bound,
        sums: Vec<u64>,
    },
    List(Vec<(u64, Key)>),
    /// The rest ends the frame. Earlier releases neither send nor read it.
    Show(Vec<Shown>, #[serde(deserialize_with = "empty_if_absent")] Rest),
}

/// The fields of each [`Shown`] that it does not encode itself.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Rest {
    versions: Vec<Option<Vec<u8>>>,
    has_doubts: bool,
    testimonies: Vec<Option<Testimony>>,
}

fn empty_if_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<Rest, D::Error> {
    Ok(Rest::deserialize(rest).unwrap_or_default())
}

impl Answer {
    fn showing(shown: Vec<Shown>, has_doubts: bool) -> Self {
        let encode = |versions: &RowVersions| {
            let mut bytes = Vec::new();
            versions.encode(&mut bytes);
            bytes
        };
        let versions = shown.iter().map(|it| it.versions.as_ref().map(encode)).collect();
        let testimonies = shown.iter().map(|it| it.testimony.clone()).collect();
        Self::Show(shown, Rest { versions, has_doubts, testimonies })
    }

    pub fn into_shown(self) -> Option<Vec<Shown>> {
        let Self::Show(mut shown, Rest { versions, has_doubts, testimonies }) = self else {
            return None;
        };
        // An earlier release never reads its log, so nobody must wait for that.
        let silent = std::iter::repeat(Some(Testimony::default()));
        for (shown, testimony) in shown.iter_mut().zip(testimonies.into_iter().chain(silent)) {
            shown.testimony = testimony;
        }
        for (shown, bytes) in shown.iter_mut().zip(versions) {
            shown.versions = bytes.and_then(|it| RowVersions::decode(&it));
            shown.has_doubts = has_doubts;
        }
        Some(shown)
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
    has_doubts: bool,
    findings: &mut Findings,
) -> Result<Option<Answer>, Error> {
    Ok(match question {
        Question::Sums { after } => {
            sums(readers, subject, &after, None)?.map(|(until, sums)| Answer::Sums { until, sums })
        }
        Question::List { after, until, buckets } => {
            list(readers, subject, (&after, &until), buckets)?.map(Answer::List)
        }
        Question::Show { keys, with_rows } => {
            let asked = keys.clone();
            let (mut shown, unchecked) = run.on_writer(move |w| {
                Ok((
                    show(&mut w.replica, subject, &keys, with_rows),
                    copy::unchecked(&w.replica.db)?,
                ))
            })?;
            findings.attach(subject, &asked, shown.as_deref_mut().unwrap_or_default());
            if unchecked.is_some() {
                shown.iter_mut().flatten().for_each(Shown::withhold);
            }
            shown.map(|it| Answer::showing(it, has_doubts))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shown_rows_are_understood_by_and_from_earlier_releases() {
        #[derive(Serialize, Deserialize)]
        enum Released {
            Sums,
            List,
            Show(Vec<Shown>),
        }
        let versions = Some(RowVersions::forgotten(true));
        let shown =
            vec![Shown { hash: Some(7), versions: versions.clone(), ..Shown::default() }; 2];
        let last = |frame: &[u8]| {
            let shown = postcard::from_bytes::<Answer>(frame).ok()?.into_shown()?.pop()?;
            Some((shown.hash?, shown.versions))
        };
        let frame = postcard::to_stdvec(&Released::Show(shown.clone())).unwrap();
        assert_eq!(last(&frame), Some((7, None)));
        let longer = postcard::to_stdvec(&Answer::showing(shown, false)).unwrap();
        assert_eq!(last(&longer), Some((7, versions)));
        assert!(longer.starts_with(&frame) && postcard::from_bytes::<Released>(&longer).is_ok());
    }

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
