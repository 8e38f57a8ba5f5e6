//! Settles each key of a stream of changes against one file, which it only reads.

use std::io::Read;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{
    Cell, Effect, EffectReader, EffectWriter, Op, RowVersions, Value, Write, put_varint,
    take_varint,
};
use rusqlite::Connection;

use super::stream::{Part, PartReader, malformed};
use super::{Tables, open_tables};
use crate::layout::Layout;
use crate::versions::{self, Scan};
use crate::{Error, Result, key};

/// Holds statements of the connection that it was made for, so it must be dropped before that.
pub struct Judge {
    tables: Tables,
    pruned: Micros,
    /// Opening them takes a while, and a stream may be empty.
    versions: Option<Known>,
}

/// The file's own versions, walked in step with the stream.
struct Known {
    scan: Scan,
    /// The first key that is not behind the stream, and its versions. Empty past the last.
    key: Vec<u8>,
    versions: Vec<u8>,
}

/// What to write for some keys.
#[derive(Default)]
pub struct Verdicts {
    rows: Vec<u8>,
    /// Keys and their whole versions, each after its length.
    versions: Vec<u8>,
    pub(crate) lost_inserts: u64,
}

pub(crate) enum Verdict<'a> {
    Row(&'a Effect),
    /// A key and its encoded versions.
    Versions(&'a [u8], &'a [u8]),
}

/// All that a key's effects do to its row, as one effect.
#[derive(Default)]
struct Outcome {
    op: Option<Op>,
    cells: Vec<Cell>,
}

impl Judge {
    /// The file must have the stream's schema or a later one. Until the stream ends, nothing but
    /// this judge's verdicts may change what `conn` sees.
    pub fn new(conn: &Connection) -> Result<Self> {
        let pruned = versions::read_pruned(conn)?.unwrap_or(0);
        Ok(Self { tables: open_tables(conn)?, pruned, versions: None })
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
        let (mut reader, mut verdicts) = (part.reader(), Verdicts::default());
        let (mut key, mut encoded, mut writer) = (Vec::new(), Vec::new(), EffectWriter::default());
        while reader.next_key(&mut key)? {
            let settled = self.settle(conn, &key, &mut reader, &lacks, &mut verdicts.lost_inserts);
            let Some((versions, row)) = settled? else { continue };
            row.into_iter().for_each(|effect| writer.write(effect, &mut verdicts.rows));
            encoded.clear();
            versions.encode(&mut encoded);
            for bytes in [&key, &encoded] {
                put_varint(&mut verdicts.versions, bytes.len() as u64);
                verdicts.versions.extend_from_slice(bytes);
            }
        }
        Ok(Some(verdicts))
    }

    /// Gives the key's new versions and the write of its row, unless it has nothing new.
    fn settle(
        &mut self,
        conn: &Connection,
        encoded: &[u8],
        reader: &mut PartReader,
        lacks: impl Fn(HlcTimestamp) -> bool,
        lost_inserts: &mut u64,
    ) -> Result<Option<(RowVersions, Option<Effect>)>> {
        let (id, key) = key::decode(encoded).ok_or_else(malformed)?;
        let Some(table) = self.tables.get_mut(&id) else {
            // A late write to a dropped table is skipped alike everywhere.
            while reader.next_effect()?.is_some() {}
            return Ok(None);
        };
        if key.len() != table.layout.key.len() {
            return Err(malformed());
        }
        let known = match &mut self.versions {
            Some(versions) => versions,
            None => self.versions.insert(Known::open(conn)?),
        };
        let (mut settled, mut outcome) = (None, Outcome::default());
        while let Some((stamp, effect)) = reader.next_effect()? {
            if effect.op == Op::Update && effect.cells.is_empty() {
                let outlasts = |it: &RowVersions| it.newest() >= stamp.time;
                if settled.is_none() && stamp.time > self.pruned {
                    settled = known.get(encoded)?.filter(|it| !outlasts(it));
                }
                if let Some(versions) = settled.as_mut().filter(|it| !outlasts(it)) {
                    versions.life.displaced = stamp.time;
                }
                continue;
            }
            if !lacks(stamp) {
                continue;
            }
            let versions = match &mut settled {
                Some(versions) => versions,
                None => settled.insert(match known.get(encoded)? {
                    Some(versions) => versions,
                    None if effect.op == Op::Insert => RowVersions::forgotten(true),
                    None => RowVersions::forgotten(table.has(conn, &key)?),
                }),
            };
            let (before, read) = (versions.life, |column| table.cell(conn, &key, column));
            outcome.add(effect, versions.merge(stamp, effect, self.pruned, read)?);
            *lost_inserts += u64::from(versions.life.lost_an_insert(&before, stamp, effect.op));
        }
        Ok(settled.map(|versions| (versions, outcome.into_effect(&table.layout, key))))
    }
}

impl Known {
    fn open(conn: &Connection) -> Result<Self> {
        let mut known = Self { scan: Scan::open(conn)?, key: Vec::new(), versions: Vec::new() };
        known.advance().map(|()| known)
    }

    fn advance(&mut self) -> Result<()> {
        let (key, versions) = self.scan.next()?.unwrap_or_default();
        key.clone_into(&mut self.key);
        versions.clone_into(&mut self.versions);
        Ok(())
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<RowVersions>> {
        while !self.key.is_empty() && *self.key < *key {
            self.advance()?;
        }
        (self.key == key).then(|| versions::decode(&self.versions)).transpose()
    }
}

impl Outcome {
    fn add(&mut self, effect: &Effect, write: Write) {
        match write {
            Write::Nothing => return,
            Write::Remove => return *self = Self { op: Some(Op::Delete), cells: Vec::new() },
            Write::Whole => self.assign(effect.cells.iter().cloned()),
            Write::Only(cells) => self.assign(cells),
            Write::Under(cells) => self.assign(effect.cells.iter().cloned().chain(cells)),
        }
        self.op =
            Some(if effect.op == Op::Update { self.op.unwrap_or(Op::Update) } else { Op::Insert });
    }

    fn assign(&mut self, cells: impl IntoIterator<Item = Cell>) {
        for cell in cells {
            match self.cells.binary_search_by_key(&cell.0, |cell| cell.0) {
                Ok(at) => self.cells[at] = cell,
                Err(at) => self.cells.insert(at, cell),
            }
        }
    }

    fn into_effect(mut self, layout: &Layout, mut key: Vec<Value>) -> Option<Effect> {
        let op = self.op?;
        if op == Op::Insert {
            // The encoded key has lost its spelling, which an insert's cells have.
            for (value, column) in key.iter_mut().zip(layout.key_columns()) {
                if let Some(at) = self.cells.iter().position(|cell| cell.0 == column.id) {
                    *value = self.cells.remove(at).1;
                }
            }
        }
        Some(Effect::new(layout.id, op, key, self.cells))
    }
}

impl Verdicts {
    pub(crate) fn for_each(&self, mut visit: impl FnMut(Verdict) -> Result<()>) -> Result<()> {
        let unreadable = || Error::Storage("a merge's verdicts read back wrongly".into());
        let mut effects = EffectReader::new(&self.rows);
        while let Some(effect) = effects.read().map_err(|_| unreadable())? {
            visit(Verdict::Row(effect))?;
        }
        let mut rest = &self.versions[..];
        while !rest.is_empty() {
            let mut take = || take_varint(&mut rest).and_then(|len| rest.split_off(..len as usize));
            let (key, versions) = take().zip(take()).ok_or_else(unreadable)?;
            visit(Verdict::Versions(key, versions))?;
        }
        Ok(())
    }
}
