//! Applies the merge rule to each key in a stream of changes, against a file that it only reads.

use std::io::Read;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Life, Op, RowVersions};
use rusqlite::Connection;

use super::rows::Rows;
use super::stream::{Part, PartReader, malformed};
use super::{Source, Verdicts};
use crate::Result;
use crate::versions::{self, Scan};

/// Holds statements of the connection that it was made for, so it must be dropped before that.
pub struct Judge {
    rows: Rows,
    pruned: Micros,
    /// The file's own versions, walked in step with the stream.
    known: Scan,
    /// Those of the key that is being settled.
    versions: RowVersions,
    /// For the next part.
    verdicts: Verdicts,
}

impl Judge {
    /// The file must have the stream's schema or a later one. Until the stream ends, nothing but
    /// this judge's verdicts may change it.
    pub fn new<'a>(file: impl Into<Source<'a>>) -> Result<Self> {
        let file @ Source { conn, .. } = file.into();
        let pruned = versions::read_pruned(conn)?.unwrap_or(0);
        Ok(Self {
            rows: Rows::open(&file)?,
            pruned,
            known: Scan::open(conn)?,
            versions: RowVersions::default(),
            verdicts: Verdicts::default(),
        })
    }

    /// Settles the stream's next part, heeding only the transactions that the file `lacks`. Gives
    /// `None` at the stream's end.
    pub fn next(
        &mut self,
        conn: &Connection,
        stream: &mut impl Read,
        lacks: impl Fn(HlcTimestamp) -> bool,
    ) -> Result<Option<Verdicts>> {
        let Some(part) = Part::read(stream)? else { return Ok(None) };
        let (mut reader, mut verdicts) = (part.reader(), std::mem::take(&mut self.verdicts));
        let mut key = Vec::new();
        while reader.next_key(&mut key)? {
            self.settle(conn, &key, &mut reader, &lacks, &mut verdicts)?;
        }
        self.verdicts = verdicts.like();
        Ok(Some(verdicts))
    }

    /// Adds the key's new versions and the write of its row, unless it has nothing new.
    fn settle(
        &mut self,
        conn: &Connection,
        key: &[u8],
        reader: &mut PartReader,
        lacks: impl Fn(HlcTimestamp) -> bool,
        verdicts: &mut Verdicts,
    ) -> Result<()> {
        let Some(mut row) = self.rows.at(key, malformed)? else {
            // A late write to a dropped table is skipped alike everywhere.
            while reader.next_effect()?.is_some() {}
            return Ok(());
        };
        let versions = &mut self.versions;
        let known =
            self.known.find(key)?.map(|it| versions.decode_from(it).ok_or_else(versions::damaged));
        let (mut has_versions, mut is_new) = (known.transpose()?.is_some(), false);
        while let Some((stamp, effect)) = reader.next_effect()? {
            if effect.op == Op::Update && effect.cells.is_empty() {
                let counts = is_new || has_versions && stamp.time > self.pruned;
                if counts && versions.newest() < stamp.time {
                    (versions.life.displaced, is_new) = (stamp.time, true);
                }
                continue;
            }
            if !lacks(stamp) {
                continue;
            }
            row.layout().check_cells(&effect.cells)?;
            if !has_versions {
                let live = effect.op == Op::Insert || row.exists(conn)?;
                versions.life = Life { live, ..Life::default() };
                versions.assigned.clear();
                versions.hidden.clear();
            }
            (has_versions, is_new) = (true, true);
            let (before, read) = (versions.life, |column| row.cell(conn, column));
            verdicts.add(effect, versions.merge(stamp, effect, self.pruned, read)?);
            verdicts.lost_inserts +=
                u64::from(versions.life.lost_an_insert(&before, stamp, effect.op));
        }
        if verdicts.changes_row() {
            let (layout, key) = row.key()?;
            verdicts.close_row(layout, key);
        }
        if is_new {
            verdicts.add_versions(key, versions);
        }
        Ok(())
    }
}
