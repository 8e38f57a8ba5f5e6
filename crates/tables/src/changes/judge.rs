//! Has the [judge](crate::rows::judge) settle each key in a stream of changes, against a file that it only reads.

use std::io::Read;

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{Op, Value};
use rusqlite::Connection;

use super::Source;
use super::rows::Rows;
use super::stream::{Part, PartReader, malformed};
use crate::Result;
use crate::rows::judge;
use crate::rows::verdicts::{Verdicts, lend_cells};
use crate::versions::{self, Scan};

/// Holds statements of the connection that it was made for, so it must be dropped before that.
pub struct Judge {
    rows: Rows,
    /// The file's own versions, walked in step with the stream.
    known: Scan,
    judge: judge::Judge,
}

impl Judge {
    /// The file must have the stream's schema or a later one. Until the stream ends, nothing but
    /// this judge's verdicts may change it.
    pub fn new<'a>(file: impl Into<Source<'a>>) -> Result<Self> {
        let file @ Source { conn, .. } = file.into();
        let pruned = versions::read_pruned(conn)?.unwrap_or(0);
        let judge = judge::Judge { pruned, ..Default::default() };
        Ok(Self { rows: Rows::open(&file)?, known: Scan::open(conn)?, judge })
    }

    /// Settles the stream's next part, heeding only the transactions that the file `lacks`. Gives
    /// `None` at the stream's end.
    pub fn next(
        &mut self,
        conn: &Connection,
        stream: &mut impl Read,
        lacks: impl Fn(HlcTimestamp) -> bool,
    ) -> Result<Option<Verdicts>> {
        Part::read(stream)?.map(|part| self.settle_part(conn, &part, lacks)).transpose()
    }

    /// Settles a part that comes later in the stream than all so far.
    pub fn settle_part(
        &mut self,
        conn: &Connection,
        part: &Part,
        lacks: impl Fn(HlcTimestamp) -> bool,
    ) -> Result<Verdicts> {
        let (mut reader, mut key) = (part.reader(), Vec::new());
        while reader.next_key(&mut key)? {
            self.settle(conn, &key, &mut reader, &lacks)?;
        }
        let next = self.judge.verdicts.like();
        let mut verdicts = std::mem::replace(&mut self.judge.verdicts, next);
        verdicts.lost_inserts = self.judge.lost_inserts.drain().count() as u64;
        Ok(verdicts)
    }

    /// Adds the key's new versions and the write of its row, unless it has nothing new.
    fn settle(
        &mut self,
        conn: &Connection,
        key: &[u8],
        reader: &mut PartReader,
        lacks: impl Fn(HlcTimestamp) -> bool,
    ) -> Result<()> {
        let Some(mut row) = self.rows.at(key, malformed)? else {
            // A late write to a dropped table is skipped alike everywhere.
            while reader.next_effect()?.is_some() {}
            return Ok(());
        };
        let (judge, layout) = (&mut self.judge, row.shared_layout());
        let known = self.known.find(key)?;
        let known = known.map(|it| judge.versions.decode_from(it).ok_or_else(versions::damaged));
        let (mut has_versions, mut is_new) = (known.transpose()?.is_some(), false);
        while let Some((stamp, effect)) = reader.next_effect()? {
            if effect.op == Op::Update && effect.cells.is_empty() {
                let counts = is_new || has_versions && stamp.time > judge.pruned;
                if counts && judge.versions.newest() < stamp.time {
                    (judge.versions.life.displaced, is_new) = (stamp.time, true);
                }
                continue;
            }
            if !lacks(stamp) {
                continue;
            }
            layout.check_cells(&effect.cells)?;
            if !has_versions {
                judge.forget(effect.op == Op::Insert || row.exists(conn)?);
            }
            (has_versions, is_new) = (true, true);
            let stored = |column| row.cell(conn, column);
            let write = judge.hear((&layout, key), stamp, effect.into(), stored)?;
            judge.verdicts.add(effect.op, lend_cells(&effect.cells), write);
        }
        if judge.verdicts.changes_row() {
            judge.verdicts.close_row(&layout, row.key()?.1.iter().map(Value::as_ref));
        }
        if is_new {
            judge.verdicts.add_versions(key, &judge.versions);
        }
        Ok(())
    }
}
