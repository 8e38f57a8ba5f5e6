//! A transaction's encoded effects, from which those on a few rows can be dropped without reading
//! the rest again.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use meshrow_core::mapped;
use meshrow_core::rows::{
    Effect, EffectReader, EffectWriter, Knew, Op, TableId, Value, put_alone, put_knew,
};
use meshrow_core::threshold::{self, Threshold};
use meshrow_schema::Catalog;
use xxhash_rust::xxh3::xxh3_64;

use super::Keys;
use crate::rows::layout::Layout;
use crate::{Local, Result, Spool};

/// A chunk ends at either size.
const CHUNK_EFFECTS: Threshold<usize> = threshold::Path::Sorting.at(64, 2);
const CHUNK_BYTES: usize = 256 << 10;
/// A spool takes long bytes in parts of this size.
const PART_BYTES: usize = 1 << 20;

/// Consecutive effects of one statement.
struct Chunk {
    statement: usize,
    /// The effect before, encoded alone, since the first may refer to it.
    lead: Vec<u8>,
    /// They do not begin with what an effect knew.
    bytes: Bytes,
    /// What its first insert or delete knew, and its last.
    knew: Option<(Knew, Knew)>,
    /// Of each effect's key.
    hashes: Vec<u64>,
}

impl Chunk {
    fn effects(&self) -> Result<Vec<Effect>> {
        let first = self.knew.map(|(first, _)| saying(first)).unwrap_or_default();
        let whole = [&self.lead[..], &first, &self.bytes].concat();
        mapped::confirm(&self.bytes);
        let (mut reader, mut effects) = (EffectReader::new(&whole), Vec::new());
        if !self.lead.is_empty() {
            reader.read()?;
        }
        while let Some(effect) = reader.read()? {
            effects.push(effect.clone());
        }
        Ok(effects)
    }
}

pub(super) struct Splice {
    layouts: Vec<Arc<Layout>>,
    chunks: Vec<Chunk>,
    key: Vec<u8>,
}

impl Splice {
    pub fn new(mut layouts: Vec<Arc<Layout>>) -> Self {
        layouts.sort_by_key(|layout| layout.id);
        Self { layouts, chunks: Vec::new(), key: Vec::new() }
    }

    /// Adds effects. `ends` has the number of each statement that made them,
    /// with the count of effects up to its last.
    pub fn append(&mut self, rows: &Bytes, ends: impl Iterator<Item = (usize, u64)>) -> Result<()> {
        let (mut effects, mut count, mut start) = (EffectReader::new(rows), 0, 0);
        let (mut lead, mut hashes, mut knew) = (Vec::new(), Vec::new(), None);
        for (statement, end) in ends {
            while count < end
                && let Some((effect, body)) = effects.read_with_body()?
            {
                start = if hashes.is_empty() { body.start } else { start };
                note_knew(&mut knew, effect);
                hashes.push(xxh3_64(self.key_of(effect)));
                count += 1;
                if count == end
                    || hashes.len() == CHUNK_EFFECTS.get()
                    || body.end - start > CHUNK_BYTES
                {
                    self.chunks.push(Chunk {
                        statement,
                        lead: std::mem::replace(&mut lead, as_lead(effect)),
                        bytes: rows.slice(std::mem::replace(&mut start, body.end)..body.end),
                        knew: knew.take(),
                        hashes: std::mem::take(&mut hashes),
                    });
                }
            }
        }
        assert_eq!(start, rows.len(), "every effect is some statement's");
        Ok(())
    }

    pub fn remove(&mut self, keys: &Keys) -> Result<()> {
        let hashes: HashSet<_> = keys.keys().map(|key| xxh3_64(key)).collect();
        let mut has_lost_lead = false;
        for at in 0..self.chunks.len() {
            let is_hit = self.chunks[at].hashes.iter().any(|hash| hashes.contains(hash));
            if std::mem::replace(&mut has_lost_lead, is_hit) || is_hit {
                self.rewrite(at, keys)?;
            }
        }
        Ok(())
    }

    /// Makes a chunk stand alone, without its effects on these rows.
    fn rewrite(&mut self, at: usize, keys: &Keys) -> Result<()> {
        let (effects, mut writer) = (self.chunks[at].effects()?, EffectWriter::default());
        let (mut bytes, mut hashes) = (Vec::new(), Vec::new());
        (self.chunks[at].lead, self.chunks[at].knew) = (Vec::new(), None);
        for effect in effects {
            let key = self.key_of(&effect);
            if !keys.contains_key(key) {
                hashes.push(xxh3_64(key));
                note_knew(&mut self.chunks[at].knew, &effect);
                writer.write(effect, &mut bytes);
            }
        }
        let start = EffectReader::new(&bytes).read_with_body()?.map_or(0, |(_, body)| body.start);
        (self.chunks[at].bytes, self.chunks[at].hashes) =
            (Bytes::from(bytes).slice(start..), hashes);
        Ok(())
    }

    /// All that one statement has.
    pub fn effects(&self, statement: usize) -> Result<Vec<Effect>> {
        let chunks = self.chunks.iter().filter(|chunk| chunk.statement == statement);
        Ok(chunks.map(Chunk::effects).collect::<Result<Vec<_>>>()?.concat())
    }

    pub fn layout(&self, table: TableId) -> &Layout {
        let at = self.layouts.binary_search_by_key(&table, |layout| layout.id);
        &self.layouts[at.expect("it was captured")]
    }

    pub fn key_of(&mut self, effect: &Effect) -> &[u8] {
        let mut key = std::mem::take(&mut self.key);
        self.layout(effect.table).encode_key(&effect.key, &mut key);
        self.key = key;
        &self.key
    }

    /// How many effects a statement has, and a hash of their keys in any order.
    pub fn tally(&self, statement: usize) -> (u64, u64) {
        let chunks = self.chunks.iter().filter(|chunk| chunk.statement == statement);
        let hashes = chunks.flat_map(|chunk| &chunk.hashes);
        hashes.fold((0, 0), |(count, sum), hash| (count + 1, hash.wrapping_add(sum)))
    }

    /// The effects, and how many they are.
    pub fn finish(self, dir: &Arc<Path>) -> Result<(Bytes, u64)> {
        let count = self.chunks.iter().map(|chunk| chunk.hashes.len() as u64).sum();
        let (mut parts, mut said) = (Vec::new(), Knew::Own);
        for Chunk { bytes, knew, .. } in self.chunks {
            if let Some((first, last)) = knew {
                parts.extend((std::mem::replace(&mut said, last) != first).then(|| saying(first)));
            }
            parts.push(bytes);
        }
        Ok((join(parts.iter(), dir)?, count))
    }
}

/// The effects of a transaction that has no statements, and is planned again for some rows.
pub struct Amended {
    splice: Splice,
    has_changed: bool,
}

impl Amended {
    pub fn new(catalog: &Catalog, first: &Local) -> Result<Self> {
        let mut splice = Splice::new(Layout::all(catalog)?);
        splice.append(&first.rows, [(0, first.row_count)].into_iter())?;
        Ok(Self { splice, has_changed: false })
    }

    /// The effects on the rows with these keys are now those of `new`.
    pub fn replace(&mut self, keys: &[(TableId, Vec<Value>)], new: &Local) -> Result<()> {
        let encode = |(table, key): &(TableId, Vec<Value>)| {
            let mut encoded = Vec::new();
            self.splice.layout(*table).encode_key(key, &mut encoded);
            (encoded, (*table, key.clone()))
        };
        let keys = keys.iter().map(encode).collect();
        self.has_changed = true;
        self.splice.remove(&keys)?;
        self.splice.append(&new.rows, [(0, new.row_count)].into_iter())
    }

    /// Brings the `first` up to date.
    pub fn finish(self, first: &mut Local, dir: &Arc<Path>) -> Result<()> {
        if self.has_changed {
            (first.rows, first.row_count) = self.splice.finish(dir)?;
        }
        Ok(())
    }
}

/// The sorted hashes of the keys that these effects have in some tables.
pub(crate) fn key_hashes(rows: &[u8], tables: &[Arc<Layout>]) -> Result<Vec<u64>> {
    key_hashes_of(rows, tables, |_| true)
}

/// The same, for the effects whose numbers are wanted.
pub(super) fn key_hashes_of(
    rows: &[u8],
    tables: &[Arc<Layout>],
    is_wanted: impl Fn(u64) -> bool,
) -> Result<Vec<u64>> {
    let mut effects = EffectReader::new(if tables.is_empty() { &[] } else { rows });
    let (mut key, mut hashes, mut number) = (Vec::new(), Vec::new(), 0);
    while let Some(effect) = effects.read()? {
        if let Some(layout) = tables.iter().find(|it| it.id == effect.table && is_wanted(number)) {
            layout.encode_key(&effect.key, &mut key);
            hashes.push(xxh3_64(&key));
        }
        number += 1;
    }
    hashes.sort_unstable();
    Ok(hashes)
}

fn note_knew(knew: &mut Option<(Knew, Knew)>, effect: &Effect) {
    if effect.op != Op::Update {
        knew.get_or_insert((effect.knew, effect.knew)).1 = effect.knew;
    }
}

fn saying(knew: Knew) -> Bytes {
    let mut bytes = Vec::new();
    put_knew(&mut bytes, knew);
    bytes.into()
}

/// No effect refers to a long value of the one before, so those need no copy.
fn as_lead(effect: &Effect) -> Vec<u8> {
    let is_short = |cell: &&(_, Value)| cell.1.as_ref().identity().2.len() <= 1024;
    let cell = |cell| Some(cell).filter(is_short).cloned().unwrap_or((cell.0, Default::default()));
    let (key, cells) = (effect.key.clone(), effect.cells.iter().map(cell).collect());
    let mut lead = Vec::new();
    put_alone(&mut lead, &Effect::new(effect.table, effect.op, key, cells));
    lead
}

pub(super) fn join<'a>(parts: impl Iterator<Item = &'a Bytes>, dir: &Arc<Path>) -> Result<Bytes> {
    let mut spool = Spool::new(dir.clone());
    parts.flat_map(|part| part.chunks(PART_BYTES)).try_for_each(|part| spool.write_all(part))?;
    Ok(spool.finish()?)
}
