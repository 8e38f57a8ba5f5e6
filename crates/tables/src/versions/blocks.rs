//! The table that holds sorted runs of versions, a block of neighbouring keys to a row.

use meshrow_core::ids::Micros;
use meshrow_core::rows::{RowVersions, ValueRef, put_varint, take_varint};
use meshrow_pages::{Editor, Found, Outcome, Pages, Table, ValueRef as Sql};
use rusqlite::Connection;

use super::damaged;
use super::packing::Words;
use super::undated::{self, Dater, UNDATED};
use crate::Result;
use crate::rows::direct::{Direct, Own};
use crate::rows::key;
use crate::rows::prepared::Prepared;

/// About a hundred entries. A lookup copies and walks one block.
const BLOCK_BYTES: usize = 4000;

/// The first byte of a [packed](super::packing) block. Any other begins with zero, since its first key
/// shares nothing.
const PACKED: u8 = 1;

pub(super) type RunId = i64;
/// A run's id, and its newest time, which its [undated] entries have.
pub(super) type Named = (RunId, Micros);

pub(super) struct Blocks {
    insert: Prepared,
    find: Prepared,
    delete: Prepared,
    delete_through: Prepared,
    delete_some: Prepared,
    pub words: Words,
    /// The batches in which the table is written, if it is.
    pub direct: Option<Direct>,
}

/// Where cursors get their blocks.
pub trait Source {
    /// Copies the last key and the entries of the block in which `key` would be. Says whether there is one.
    fn read(&mut self, run: RunId, key: &[u8], out: [&mut Vec<u8>; 2]) -> Result<bool>;
    fn words(&self) -> &Words;
}

/// Does what [`Source::read`] says, in the pages of the table of runs.
pub(super) fn read_directly(
    (editor, pages, table): (&mut Editor, &mut impl Pages, &Table),
    (run, key): (RunId, &[u8]),
    out: &mut [&mut Vec<u8>; 2],
) -> meshrow_pages::Result<Outcome> {
    let found = editor.get_from(pages, table, &[Sql::Integer(run), Sql::Blob(key)])?;
    let row = match &found {
        Found::Row(row) if row.get(0) == Some(Sql::Integer(run)) => row,
        Found::Row(_) | Found::Missing => return Ok(Outcome::Missing),
        Found::Declined => return Ok(Outcome::Declined),
    };
    for (out, value) in out.iter_mut().zip(row.values().skip(1)) {
        value.as_bytes().unwrap_or_default().clone_into(out);
    }
    Ok(Outcome::Done)
}

impl Source for Blocks {
    fn read(&mut self, run: RunId, key: &[u8], mut out: [&mut Vec<u8>; 2]) -> Result<bool> {
        if let Some(direct) = self.direct.as_ref().filter(|it| it.has_pages())
            && let Some(is_found) = direct.edit_own(Own::Runs, |editor, pages, table| {
                read_directly((editor, pages, table), (run, key), &mut out)
            })?
        {
            return Ok(is_found);
        }
        let mut found = self.find.run([ValueRef::Integer(run), ValueRef::Blob(key)])?;
        let is_found = found.step()?;
        for (at, out) in out.into_iter().enumerate().filter(|_| is_found) {
            found.get(at).identity().2.clone_into(out);
        }
        Ok(is_found)
    }

    fn words(&self) -> &Words {
        &self.words
    }
}

impl Blocks {
    pub fn open(conn: &Connection) -> Result<Self> {
        // Without its plus sign, a run of 1 would make SQLite compile the statement again at each use.
        let prepare = |sql| Prepared::new(conn, sql);
        Ok(Self {
            words: Words::read(conn)?,
            direct: None,
            insert: prepare("INSERT OR FAIL INTO _meshrow_runs VALUES (?, ?, ?)")?,
            find: prepare(
                "SELECT last, entries FROM _meshrow_runs WHERE run = +? AND last >= ? ORDER BY last",
            )?,
            delete: prepare("DELETE FROM _meshrow_runs WHERE run = +? AND last = ?")?,
            delete_through: prepare("DELETE FROM _meshrow_runs WHERE run = +? AND last <= ?")?,
            delete_some: prepare(
                "DELETE FROM _meshrow_runs \
                 WHERE rowid IN (SELECT rowid FROM _meshrow_runs WHERE run = ? LIMIT ?)",
            )?,
        })
    }

    /// Writes the cursor's block again from there on, with only the entries that it `keeps`. Call it at the
    /// block's first entry. The cursor ends in the next block.
    pub fn rewrite(&mut self, at: &mut Cursor, keeps: impl Fn(&[u8]) -> bool) -> Result<()> {
        let (run, last, mut builder) = (at.run.0, at.last.clone(), Builder::new(false));
        self.delete.execute([ValueRef::Integer(run), ValueRef::Blob(&last)])?;
        while let Some((key, versions)) = at.entry().filter(|(key, _)| **key <= *last) {
            if keeps(key) {
                builder.add(self, run, key, versions)?;
            }
            at.advance(self)?;
        }
        builder.finish(self, run)
    }

    /// Deletes the blocks that have no key after `key`.
    pub fn delete_through(&mut self, run: RunId, key: &[u8]) -> Result<()> {
        self.delete_through.execute([ValueRef::Integer(run), ValueRef::Blob(key)]).map(drop)
    }

    /// Deletes up to `count` blocks, and says whether that was all of them.
    pub fn delete_some(&mut self, run: RunId, count: u32) -> Result<bool> {
        Ok(self.delete_some.execute([run, count.into()].map(ValueRef::Integer))? < count.into())
    }
}

/// Adds entries to the end of a run.
pub(super) struct Builder {
    block: Vec<u8>,
    key: Vec<u8>,
    /// If it packs, the versions that were added last: as they came, and packed.
    packed: Option<[Vec<u8>; 2]>,
}

impl Builder {
    pub fn new(packs: bool) -> Self {
        Self { block: Vec::new(), key: Vec::new(), packed: packs.then(Default::default) }
    }

    /// The key that was added last.
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// Gives the bytes that the entry takes.
    pub fn add(
        &mut self,
        blocks: &mut Blocks,
        run: RunId,
        key: &[u8],
        versions: &[u8],
    ) -> Result<usize> {
        if self.block.len() >= BLOCK_BYTES {
            self.finish(blocks, run)?;
        }
        let start = self.block.len();
        let before = if start == 0 { &[][..] } else { &self.key };
        let shared = key::shared_len(before, key);
        self.block.extend((start == 0 && self.packed.is_some()).then_some(PACKED));
        let versions = match &mut self.packed {
            None => versions,
            // Rows that were deleted together are often neighbours.
            Some([last, _]) if start > 0 && last == versions => &[],
            Some([last, packed]) => {
                versions.clone_into(last);
                blocks.words.pack(versions, packed);
                packed
            }
        };
        put_varint(&mut self.block, shared as u64);
        for part in [&key[shared..], versions] {
            put_varint(&mut self.block, part.len() as u64);
            self.block.extend_from_slice(part);
        }
        key.clone_into(&mut self.key);
        Ok(self.block.len() - start)
    }

    /// Writes the open block.
    pub fn finish(&mut self, blocks: &mut Blocks, run: RunId) -> Result<()> {
        if !self.block.is_empty() {
            let (last, entries) = (ValueRef::Blob(&self.key), ValueRef::Blob(&self.block));
            blocks.insert.execute([ValueRef::Integer(run), last, entries])?;
            self.block.clear();
        }
        Ok(())
    }
}

/// A place in a run. It keeps no statement open, so the table may change between its steps.
pub(super) struct Cursor {
    run: Named,
    /// It is past the run's end, and not merely new.
    has_ended: bool,
    block: Vec<u8>,
    last: Vec<u8>,
    /// The run has no key from this one up to `key`, once `seek` has set it.
    sought: Vec<u8>,
    key: Vec<u8>,
    prefix: u128,
    /// In `block`.
    versions: std::ops::Range<usize>,
    next_entry: usize,
    /// Present if the block has undated entries.
    dater: Option<Dater>,
    /// In such a block or a packed one, what `versions` stand for once the cursor has come to rest.
    unpacked: Vec<u8>,
    /// Room for unpacking them.
    decoded: RowVersions,
}

impl Cursor {
    pub fn new(run: Named) -> Self {
        let (block, last, sought, key, unpacked, decoded) = Default::default();
        Self {
            run,
            has_ended: false,
            block,
            last,
            sought,
            key,
            prefix: 0,
            versions: 0..0,
            next_entry: 0,
            dater: None,
            unpacked,
            decoded,
        }
    }

    /// Every key and its encoded versions in one block.
    pub fn entries(block: Vec<u8>, words: &Words) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let (mut cursor, mut entries) = (Self { block, ..Self::new((0, 0)) }, Vec::new());
        cursor.next_entry = cursor.is_packed().into();
        while cursor.next_entry < cursor.block.len() {
            cursor.step().ok_or_else(damaged)?;
            cursor.rest(words)?;
            entries.extend(cursor.entry().map(|(key, versions)| (key.into(), versions.into())));
        }
        Ok(entries)
    }

    fn is_packed(&self) -> bool {
        self.block.first() == Some(&PACKED)
    }

    /// Only the entry at which it stops is unpacked, or dated.
    fn rest(&mut self, words: &Words) -> Result<()> {
        if self.is_packed() {
            let packed = &self.block[self.versions.clone()];
            words.unpack(packed, &mut self.decoded, &mut self.unpacked).ok_or_else(damaged)?;
        } else if let Some(dater) = &mut self.dater {
            dater.date(&self.block[self.versions.clone()])?.clone_into(&mut self.unpacked);
        }
        Ok(())
    }

    /// The key and encoded versions here, or `None` past the end.
    pub fn entry(&self) -> Option<(&[u8], &[u8])> {
        match *self.block.first()? == PACKED || self.dater.is_some() {
            true => Some((&self.key, &self.unpacked)),
            false => Some((&self.key, &self.block[self.versions.clone()])),
        }
    }

    /// The key here, in a form that compares quickly.
    pub fn place(&self) -> Option<(u128, &[u8])> {
        (!self.block.is_empty()).then_some((self.prefix, &self.key))
    }

    /// Moves on to the first entry at or after `place`, and reads no block that lies between.
    pub fn skip_to(&mut self, blocks: &mut impl Source, place: (u128, &[u8])) -> Result<()> {
        let is_behind = |cursor: &Self| cursor.place().is_some_and(|here| here < place);
        if !is_behind(self) {
            return Ok(());
        }
        if *self.last < *place.1 {
            self.load(blocks, place.1)?;
        }
        while is_behind(self) {
            self.step().ok_or_else(damaged)?;
        }
        self.rest(blocks.words())
    }

    /// Whether `seek` would stay within this block, or past the end. The run must not have grown.
    pub fn is_near(&self, key: &[u8]) -> bool {
        (self.has_ended || !self.block.is_empty() && *key <= *self.last) && *self.sought <= *key
    }

    /// Moves to the first entry at or after `key`. Not for a cursor that has been advanced.
    pub fn seek(&mut self, blocks: &mut impl Source, key: &[u8]) -> Result<()> {
        if !self.is_near(key) {
            self.load(blocks, key)?;
        }
        key.clone_into(&mut self.sought);
        while !self.block.is_empty() && *self.key < *key {
            self.step_towards(key).ok_or_else(damaged)?;
        }
        self.rest(blocks.words())
    }

    pub fn advance(&mut self, blocks: &mut impl Source) -> Result<()> {
        if self.next_entry == self.block.len() {
            return self.load(blocks, &after(&self.last));
        }
        self.step().ok_or_else(damaged)?;
        self.rest(blocks.words())
    }

    /// Moves to the start of the block in which the key would be.
    pub fn load(&mut self, blocks: &mut impl Source, key: &[u8]) -> Result<()> {
        self.block.clear();
        let (dater, newest) = (self.dater.take(), self.run.1);
        self.has_ended = !blocks.read(self.run.0, key, [&mut self.last, &mut self.block])?;
        if !self.has_ended {
            self.dater = needs_dates(&self.block, newest)
                .then(|| dater.unwrap_or_else(|| Dater::new(newest)));
            (self.versions, self.next_entry) = (0..0, self.is_packed().into());
            self.step().ok_or_else(damaged)?;
        }
        self.rest(blocks.words())
    }

    /// Steps to the next entry that may have reached `key`. One that keeps the byte at which this one falls
    /// short has not, and its own key is not needed.
    fn step_towards(&mut self, key: &[u8]) -> Option<()> {
        let (matched, mut rest) = (key::shared_len(&self.key, key), &self.block[self.next_entry..]);
        while take_varint(&mut { rest })? as usize > matched {
            let len = split_entry(&mut rest)?.1.len();
            self.next_entry = self.block.len() - rest.len();
            if len > 0 {
                self.versions = self.next_entry - len..self.next_entry;
            }
        }
        self.step()
    }

    fn step(&mut self) -> Option<()> {
        let mut rest = &self.block[self.next_entry..];
        self.key.truncate(take_varint(&mut rest)? as usize);
        let mut part = || {
            let len = take_varint(&mut rest)? as usize;
            rest.split_off(..len)
        };
        self.key.extend_from_slice(part()?);
        self.prefix = key::prefix(&self.key);
        let len = part()?.len();
        self.next_entry = self.block.len() - rest.len();
        // No versions at all stand for those of the entry before.
        if len > 0 {
            self.versions = self.next_entry - len..self.next_entry;
        }
        Some(())
    }
}

fn needs_dates(block: &[u8], newest: Micros) -> bool {
    newest != UNDATED && block.first() != Some(&PACKED) && undated::may_be_in(block)
}

/// Copies a block of a run whose newest time is this.
pub(super) fn copy_dated(mut block: &[u8], newest: Micros, out: &mut Vec<u8>) -> Result<()> {
    if !needs_dates(block, newest) {
        out.extend_from_slice(block);
        return Ok(());
    }
    let mut dater = Dater::new(newest);
    while !block.is_empty() {
        let (key, versions) = split_entry(&mut block).ok_or_else(damaged)?;
        let versions = dater.date(versions)?;
        out.extend_from_slice(key);
        put_varint(out, versions.len() as u64);
        out.extend_from_slice(versions);
    }
    Ok(())
}

/// Takes a block's next entry: all that it says of its key, and its versions.
#[inline]
fn split_entry<'a>(block: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let whole = *block;
    take_varint(block)?;
    let len = take_varint(block)? as usize;
    block.split_off(..len)?;
    let (key, len) = (&whole[..whole.len() - block.len()], take_varint(block)? as usize);
    Some((key, block.split_off(..len)?))
}

/// The least key after `key`.
pub(super) fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// Versions that do not decode have not expired, so that whoever needs them reports the damage.
pub(super) fn is_expired(versions: &[u8], expired: Micros) -> bool {
    expired > 0 && RowVersions::newest_encoded(versions).is_some_and(|time| time <= expired)
}
