//! This node's own transactions, whose inserts and deletes must say which delete they knew of.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{EffectReader, Knew, Life, Op, put_knew};
use meshrow_core::threshold::{self, Threshold};
use meshrow_core::writer::SORTED_BYTES;
use rusqlite::Connection;

use super::Replica;
use crate::error::conflict;
use crate::rows::change::Listed;
use crate::{Error, Result, Spool, View};

/// A spool takes a long value in parts of this size, so that it never holds much.
const COPY_BYTES: usize = 1 << 20;
/// About what a transaction takes to say what it knew.
const KNEW_BYTES: usize = 20;
/// A shadow merges effects of this size in bulk.
const BULK_BYTES: Threshold<usize> = threshold::Path::Sorting.at(SORTED_BYTES, 16);

/// A transaction of this node, as peers must get it.
pub struct Recorded {
    pub rows: Bytes,
    pub row_count: u64,
    /// The inserts of the rows that it updates: of each origin's, only the last.
    pub deps: Vec<HlcTimestamp>,
}

/// What the inserts and deletes that the versions have yet to get will make of each encoded key.
pub type Lives = HashMap<Box<[u8]>, Life>;

/// When the tables get the effects that are recorded.
pub enum Tables<'a> {
    Changed,
    Change(&'a Connection),
    /// The versions too get them only then, as they get a peer's.
    ChangeLater(&'a mut Lives),
}

impl Replica {
    /// Fails with a conflict if a row that these effects write may have been written
    /// or locked after `since`.
    pub fn check_alone(&mut self, rows: &[u8], since: Option<Micros>) -> Result<()> {
        let Some(since) = since else { return Ok(()) };
        let (mut effects, mut is_alone) =
            (EffectReader::new(rows), since >= self.versions.pruned());
        while is_alone && let Some(effect) = effects.read()? {
            // An insert may be an upsert whose row has been deleted since it was first tried.
            if self.layouts.admit(effect, &mut self.key)?.is_some() {
                let known = self.versions.get(&self.key, HlcTimestamp::default(), Op::Update)?;
                let is_locked = self.locked.get(&effect.table).is_some_and(|time| *time > since);
                is_alone = known.is_none_or(|versions| versions.newest() <= since)
                    && (effect.op == Op::Insert || !is_locked);
            }
        }
        if is_alone { Ok(()) } else { Err(Error::Client(conflict()).in_statement(0)) }
    }

    /// Like [`record`](Self::record), in a shadow.
    pub fn record_large(
        &mut self,
        conn: &Connection,
        view: Option<&mut View>,
        stamp: HlcTimestamp,
        rows: &Bytes,
        dir: &Arc<Path>,
    ) -> Result<Recorded> {
        let record =
            |replica: &mut Self| replica.record(Tables::Change(conn), view, stamp, rows, dir);
        if rows.len() < BULK_BYTES.get() { record(self) } else { self.in_bulk(Some(dir), record) }
    }

    /// Notes the versions of a transaction of this node. If it ran in a workspace, pass its `view`. A long result is
    /// kept in `dir`.
    pub fn record(
        &mut self,
        mut tables: Tables,
        mut view: Option<&mut View>,
        stamp: HlcTimestamp,
        rows: &Bytes,
        dir: &Arc<Path>,
    ) -> Result<Recorded> {
        let (mut effects, mut deps) =
            (std::mem::take(&mut self.reader).reused(rows), BTreeMap::new());
        let (mut read, mut said, pruned) = (0, Knew::Own, self.versions.pruned());
        let (mut row_count, layouts, mut key) =
            (0, self.layouts.clone(), std::mem::take(&mut self.key));
        (self.judge.pruned, self.refused_effect) = (pruned, None);
        self.judge.verdicts.clear();
        // The bytes are copied only once they must change, so updates alone cost nothing.
        let mut copy: Option<Spool> = None;
        while let Some((effect, body)) = effects.read_with_body()? {
            let captured = effect.knew;
            // A migration's effects come here before their schema does.
            let layout = match tables {
                Tables::Changed => layouts.find(effect, &mut key)?,
                _ => layouts.admit(effect, &mut key)?,
            };
            if let Some(layout) = layout {
                if let Tables::ChangeLater(lives) = &tables
                    && let Some(life) = lives.get(&key[..])
                {
                    self.judge.forget(true);
                    self.judge.versions.life = *life;
                } else if !self.versions.read(&key, stamp, effect.op, &mut self.judge.versions)? {
                    self.judge.forget(true);
                }
                let versions = &self.judge.versions;
                if versions.stamps().any(|other| other > stamp) {
                    // Peers would let the write lose, so it must not stand here.
                    return Err(Error::Unappliable("its stamp is older than a row's".into()));
                }
                if effect.op == Op::Update
                    && let since = self.versions.since(&key, versions)?
                    && since != stamp
                    && since != HlcTimestamp::default()
                {
                    let last = deps.entry(since.origin).or_insert(since);
                    *last = since.max(*last);
                }
                let view = view.as_mut().map(|view| view.of_row(&key));
                effect.knew = match (versions.life.knew(stamp, pruned), view) {
                    _ if effect.op == Op::Update || !self.has_causal_deletes => Knew::Own,
                    (Knew::Delete(newest), Some(view)) if !view.fleet_state().holds(newest) => {
                        view.knew(&key, stamp, captured)?
                    }
                    (knew, _) => knew,
                };
                if let Tables::Change(conn) = tables {
                    let (judge, site) = &mut self.site(conn);
                    Listed::lend((layout, &key), stamp, effect, |it| judge.rule(site, &[it]))
                        .inspect_err(|_| self.refused_effect = Some(row_count))?;
                } else if effect.op != Op::Update || matches!(tables, Tables::Changed) {
                    self.judge
                        .hear((layout, &key), stamp, (&*effect).into(), |_| Ok::<_, Error>(None))?;
                    match &mut tables {
                        Tables::ChangeLater(lives) => {
                            lives.insert(key[..].into(), self.judge.versions.life);
                        }
                        _ => self.versions.set(&key, &self.judge.versions)?,
                    }
                }
            }
            if effect.knew != captured && copy.is_none() {
                let copy = copy.insert(Spool::new(dir.clone()));
                copy.append(|out| out.reserve(COPY_BYTES.min(rows.len() + KNEW_BYTES)))?;
                append(copy, &rows[..read])?;
            }
            let differs =
                effect.op != Op::Update && std::mem::replace(&mut said, effect.knew) != effect.knew;
            if let Some(copy) = &mut copy {
                if differs {
                    copy.append(|out| put_knew(out, said))?;
                }
                append(copy, &rows[body.clone()])?;
            }
            (read, row_count) = (body.end, row_count + 1);
        }
        self.key = key;
        if rows.len() < SORTED_BYTES {
            self.reader = effects.reused(&[]);
        }
        let rows = copy.map_or_else(|| Ok(rows.clone()), Spool::finish)?;
        Ok(Recorded { rows, row_count, deps: deps.into_values().collect() })
    }
}

fn append(spool: &mut Spool, bytes: &[u8]) -> Result<()> {
    Ok(bytes.chunks(COPY_BYTES).try_for_each(|part| spool.write_all(part))?)
}
