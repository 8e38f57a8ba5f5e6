//! The one place where the merge rule runs: all of a key's effects become one write and its new versions.

use foldhash::HashSet;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{ColumnId, EffectRef, Life, Op, RowVersions, Value, Write};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::change::Listed;
use super::layout::Layout;
use super::verdicts::{RowWrite, Verdicts};

/// This many keys go down their trees together, so that their waits for memory overlap.
const GROUP: usize = 32;

/// Where rows and their versions are read and written: the writer's whole file, or one lane's part of it.
pub trait Site {
    type Error;

    /// A hint that these keys come next.
    fn warm<'a, 'c: 'a>(&mut self, keys: impl Iterator<Item = &'a Listed<'c>> + Clone);
    /// Gives `out` enough of a key's versions to merge an `op` at `stamp`, or says `false` if it has none.
    fn versions(
        &mut self,
        key: &[u8],
        stamp: HlcTimestamp,
        op: Op,
        out: &mut RowVersions,
    ) -> Result<bool, Self::Error>;
    fn has_row(&mut self, of: &Listed) -> Result<bool, Self::Error>;
    /// One cell of a row, unless the row is gone.
    fn cell(&mut self, of: &Listed, column: ColumnId) -> Result<Option<Value>, Self::Error>;
    /// Says whether it found or made the row.
    fn write(&mut self, of: &Listed, write: RowWrite) -> Result<bool, Self::Error>;
    /// Ends a key.
    fn keep(&mut self, key: &[u8], versions: &RowVersions) -> Result<(), Self::Error>;
}

#[derive(Default)]
pub struct Judge {
    /// How far the file's versions may have been forgotten.
    pub pruned: Micros,
    /// Those of the key at hand.
    pub versions: RowVersions,
    pub verdicts: Verdicts,
    /// Hashes of the keys and stamps of the inserts that have lost to a delete.
    pub lost_inserts: HashSet<u64>,
    /// How many updates have found no row, though the key's versions said that it had one.
    pub missing_rows: u64,
}

impl Judge {
    /// Adds what another has counted, which starts again.
    pub fn take_counts(&mut self, other: &mut Self) {
        self.lost_inserts.extend(other.lost_inserts.drain());
        self.missing_rows += std::mem::take(&mut other.missing_rows);
    }

    /// Goes on with a key of which nothing is remembered.
    pub fn forget(&mut self, live: bool) {
        self.versions.life = Life { live, ..Life::default() };
        self.versions.assigned.clear();
        self.versions.hidden.clear();
    }

    /// Merges the key's next effect into its versions. What that gives must be [added](Verdicts::add) to the
    /// verdicts before the next. `stored` reads the row as it was before all of them.
    pub fn hear<V: Clone + Into<Value>, E>(
        &mut self,
        (layout, key): (&Layout, &[u8]),
        stamp: HlcTimestamp,
        effect: EffectRef<V>,
        mut stored: impl FnMut(ColumnId) -> Result<Option<Value>, E>,
    ) -> Result<Write, E> {
        let (before, op) = (self.versions.life, effect.op);
        let read = |column| match (layout.position(column), self.verdicts.cell(column)) {
            (None, _) => Ok(None),
            (_, None) => stored(column),
            (_, written) => Ok(written),
        };
        let write = self.versions.merge(stamp, effect, self.pruned, read)?;
        let name = |it: HlcTimestamp| xxh3_64_with_seed(key, it.time ^ it.origin.0.rotate_left(32));
        if self.versions.life.lost_an_insert(&before, stamp, op) {
            self.lost_inserts.insert(name(stamp.max(before.since)));
        } else if op == Op::Delete && !self.lost_inserts.is_empty() {
            // Its own transaction deletes it, as one does that asserts a row.
            self.lost_inserts.remove(&name(stamp));
        }
        Ok(write)
    }

    /// Settles changes that have been [sorted](super::change::sort). `after` gets each key's, and what became of them.
    pub fn settle_all<'a, S: Site, E>(
        &mut self,
        site: &mut S,
        changes: &[Listed<'a>],
        mut after: impl FnMut(&[Listed<'a>], Result<(), S::Error>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut keys = changes.chunk_by(Listed::has_key_of);
        loop {
            let group = smallvec::SmallVec::<[_; GROUP]>::from_iter(keys.by_ref().take(GROUP));
            if group.is_empty() {
                return Ok(());
            }
            site.warm(group.iter().map(|of_key| &of_key[0]));
            for of_key in group {
                after(of_key, self.settle(site, of_key))?;
            }
        }
    }

    /// Settles one key's changes, which are in the order of their stamps.
    pub fn settle<S: Site>(&mut self, site: &mut S, changes: &[Listed]) -> Result<(), S::Error> {
        let op = changes.iter().map(|it| it.effect.op).find(|op| *op != Op::Update);
        let (key, stamp) = (changes[0].encoded_key, changes[0].stamp);
        // Only an update cares whether a forgotten key has a row, and it finds out later.
        if !site.versions(key, stamp, op.unwrap_or(Op::Update), &mut self.versions)? {
            self.forget(true);
        }
        self.rule(site, changes)
    }

    /// The same, once it has been given the key's versions.
    pub fn rule<S: Site>(&mut self, site: &mut S, changes: &[Listed]) -> Result<(), S::Error> {
        let (first, is_update) = (&changes[0], |it: &Listed| it.effect.op == Op::Update);
        let (is_live, is_known) =
            (self.versions.life.live, self.versions.stamps().next().is_some());
        // Updates alone find out by running.
        let must_look = is_live && is_update(first) && !changes.iter().all(is_update);
        if must_look && !site.has_row(first)? || !self.write(site, changes)? {
            self.forget(false);
            let is_found = self.write(site, changes)?;
            assert!(is_found, "a dead row is not updated");
            self.missing_rows += u64::from(is_live && is_known);
        }
        site.keep(first.encoded_key, &self.versions)
    }

    /// Says `false` if the changes come to an update, and there is no row.
    fn write<S: Site>(&mut self, site: &mut S, changes: &[Listed]) -> Result<bool, S::Error> {
        let first = &changes[0];
        let (layout, mut key) = (first.layout, first.key);
        self.verdicts.clear();
        for change in changes {
            let stored = |column| site.cell(first, column);
            let write =
                self.hear((layout, first.encoded_key), change.stamp, change.effect, stored)?;
            match (&write, change.effect.op) {
                (Write::Whole, op) if changes.len() == 1 => {
                    return Ok(site.write(first, change.as_write())? || op != Op::Update);
                }
                // It may spell the key otherwise.
                (Write::Whole | Write::Under(_), Op::Insert) => key = change.key,
                _ => {}
            }
            self.verdicts.add(change.effect.op, change.effect.cells.iter().copied(), write);
        }
        if !self.verdicts.changes_row() {
            return Ok(true);
        }
        self.verdicts.close_row(layout, key.iter().copied());
        self.verdicts.lend(0, |write| Ok(site.write(first, write)? || write.op != Op::Update))
    }
}
