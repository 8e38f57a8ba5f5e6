//! Merges many row changes in the order of their keys.
//!
//! Transactions commute, so any order gives the same tables. In this one, neighbours share their
//! way down the tree, and an update that the next one overwrites need not be run at all.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{Effect, EffectReader, Op, Value, put_alone_plainly};
use meshrow_core::threshold::{Path, Threshold};
use rusqlite::Connection;

use super::Replica;
use crate::{Result, bound, budget};

/// About how much memory the changes that are sorted together may take. Scattered keys have most
/// pages of their table written once for each window, so a large transaction needs few windows.
const WINDOW_BYTES: Threshold<usize> = Path::Spilling.at(32 << 20, 256);
/// What a window may take while memory is short.
const NARROW_BYTES: usize = 1 << 20;
/// Changed pages would in the end push every other out of the cache. They are written out after this many changes.
const FLUSH_CHANGES: usize = 8192;
/// This many keys go down their trees together, so that their waits for memory overlap.
const GROUP: usize = 32;
/// A larger change is merged where it stands, and not copied.
const CHANGE_BYTES: usize = 64 << 10;
/// The buffers that have held a longer change do not serve the next window.
const KEPT_BYTES: usize = 1 << 10;

struct Change {
    /// The key's first bytes, which settle most comparisons.
    prefix: u128,
    stamp: HlcTimestamp,
    /// Where its key, its encoded effect and that one's values begin in the window, and where they end.
    marks: [u32; 4],
    is_update: bool,
}

/// Changes lie encoded in one buffer, which is quicker than allocating for each value.
#[derive(Default)]
pub(super) struct Window {
    changes: Vec<Change>,
    bytes: Vec<u8>,
}

impl Window {
    fn push(&mut self, key: &[u8], stamp: HlcTimestamp, effect: &Effect) {
        let (start, mut prefix) = (self.bytes.len(), [0; size_of::<u128>()]);
        prefix.iter_mut().zip(key).for_each(|(to, byte)| *to = *byte);
        self.bytes.extend_from_slice(key);
        let head = put_alone_plainly(&mut self.bytes, effect);
        let marks = [start, start + key.len(), start + key.len() + head, self.bytes.len()];
        self.changes.push(Change {
            prefix: u128::from_be_bytes(prefix),
            stamp,
            marks: marks.map(|at| at as u32),
            is_update: effect.op == Op::Update,
        });
    }

    fn is_full(&self) -> bool {
        let size = self.bytes.len() + size_of_val(&self.changes[..]);
        size > WINDOW_BYTES.get() || size > NARROW_BYTES && budget::check(size).is_err()
    }
}

impl Change {
    /// Its bytes between two of its marks.
    fn part<'a>(&self, bytes: &'a [u8], from: usize, to: usize) -> &'a [u8] {
        &bytes[self.marks[from] as usize..self.marks[to] as usize]
    }

    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        self.part(bytes, 0, 1)
    }

    /// Whether both update the same columns of the same row.
    fn is_like(&self, other: &Self, bytes: &[u8]) -> bool {
        (self.is_update && self.prefix == other.prefix && self.key(bytes) == other.key(bytes))
            && self.part(bytes, 1, 2) == other.part(bytes, 1, 2)
    }
}

impl Replica {
    /// Merges peers' transactions, and gives the number of each one's effects.
    pub fn apply_in_key_order<'a>(
        &mut self,
        conn: &Connection,
        txns: impl Iterator<Item = (HlcTimestamp, &'a [u8])>,
    ) -> Result<Vec<u64>> {
        let (mut window, mut counts) = (Window::default(), Vec::new());
        let mut effects = EffectReader::default();
        for (stamp, rows) in txns {
            effects.restart(rows);
            let mut count = 0;
            while let Some(effect) = effects.read()? {
                self.add(conn, &mut window, stamp, effect)?;
                count += 1;
            }
            counts.push(count);
        }
        self.drain(conn, &mut window)?;
        Ok(counts)
    }

    pub(super) fn add(
        &mut self,
        conn: &Connection,
        window: &mut Window,
        stamp: HlcTimestamp,
        effect: &Effect,
    ) -> Result<()> {
        if size(effect) > CHANGE_BYTES {
            self.drain(conn, window)?;
            return self.merge(conn, stamp, effect);
        }
        if self.encode_key(effect)? {
            window.push(&self.key, stamp, effect);
        }
        if window.is_full() {
            self.drain(conn, window)?;
            conn.cache_flush()?;
        }
        Ok(())
    }

    pub(super) fn drain(&mut self, conn: &Connection, window: &mut Window) -> Result<()> {
        let Window { mut changes, bytes } = std::mem::take(window);
        // One transaction's changes to one key keep their order.
        changes.sort_unstable_by(|a, b| {
            let rest = |it: &Change| (it.key(&bytes), it.stamp, it.marks[0]);
            a.prefix.cmp(&b.prefix).then_with(|| rest(a).cmp(&rest(b)))
        });
        let is_overwritten =
            |at: usize| changes.get(at + 1).is_some_and(|next| changes[at].is_like(next, &bytes));
        let needed: Vec<_> =
            (0..changes.len()).filter(|at| !is_overwritten(*at)).map(|at| &changes[at]).collect();
        let has_long = changes.iter().any(|it| it.part(&bytes, 2, 3).len() > KEPT_BYTES);
        let mut readers = Vec::from_iter(self.readers.drain(..).map(|it| it.reused(&[])));
        readers.resize_with(GROUP, EffectReader::default);
        self.direct.clone().with_indexes_last(|| {
            for (group, done) in needed.chunks(GROUP).zip((GROUP..).step_by(GROUP)) {
                self.merge_group(conn, group, &bytes, &mut readers)?;
                self.direct.bound_indexes()?;
                if done % FLUSH_CHANGES == 0 {
                    conn.cache_flush()?;
                }
            }
            Ok(())
        })?;
        if !has_long {
            self.readers.extend(readers.into_iter().map(|it| it.reused(&[])));
        }
        Ok(())
    }

    fn merge_group<'a>(
        &mut self,
        conn: &Connection,
        group: &[&Change],
        bytes: &'a [u8],
        readers: &mut [EffectReader<'a>],
    ) -> Result<()> {
        self.versions.warm(group.iter().map(|change| change.key(bytes)));
        let mut effects = Vec::with_capacity(group.len());
        for (change, reader) in group.iter().zip(readers) {
            reader.restart(change.part(bytes, 1, 3));
            effects.push(reader.read()?.expect("it was just encoded"));
        }
        self.direct.warm(
            effects.iter().filter_map(|it| {
                Some((&self.tables.get(&it.table)?.plan, it.key.iter().map(bound)))
            }),
        );
        for (change, effect) in group.iter().zip(effects) {
            change.key(bytes).clone_into(&mut self.key);
            self.merge_encoded(conn, change.stamp, effect)?;
        }
        Ok(())
    }
}

fn size(effect: &Effect) -> usize {
    let values = effect.key.iter().chain(effect.cells.iter().map(|cell| &cell.1));
    values.map(|value: &Value| value.as_ref().identity().2.len()).sum()
}
