//! Merges many row changes in the order of their keys.
//!
//! Transactions commute, so any order gives the same tables. In this one, neighbours share their
//! way down the tree, and an update that the next one overwrites need not be run at all.

use std::ops::Range;

use meshrow_core::ids::Stamp;
use meshrow_core::rows::{Effect, EffectReader, Op, Value};
use rusqlite::Connection;

use super::Replica;
use crate::Result;

/// About how much memory the changes that are sorted together may take.
const WINDOW_BYTES: usize = 2 << 20;
/// A larger change is merged where it stands, and not copied.
const CHANGE_BYTES: usize = 64 << 10;

struct Change {
    /// In `Window::keys`.
    key: Range<usize>,
    stamp: Stamp,
    effect: Effect,
}

#[derive(Default)]
struct Window {
    changes: Vec<Change>,
    keys: Vec<u8>,
    bytes: usize,
}

impl Replica {
    /// Merges peers' transactions, and gives the number of each one's effects.
    pub fn apply_in_key_order<'a>(
        &mut self,
        conn: &Connection,
        txns: impl Iterator<Item = (Stamp, &'a [u8])>,
    ) -> Result<Vec<u64>> {
        let (mut window, mut counts) = (Window::default(), Vec::new());
        for (stamp, rows) in txns {
            let (mut effects, mut count) = (EffectReader::new(rows), 0);
            while let Some(effect) = effects.read()? {
                self.add(conn, &mut window, stamp, effect)?;
                count += 1;
            }
            counts.push(count);
        }
        self.drain(conn, &mut window)?;
        Ok(counts)
    }

    fn add(
        &mut self,
        conn: &Connection,
        window: &mut Window,
        stamp: Stamp,
        effect: &Effect,
    ) -> Result<()> {
        let bytes = size(effect);
        if bytes > CHANGE_BYTES {
            self.drain(conn, window)?;
            return self.merge(conn, stamp, effect);
        }
        if !self.encode_key(effect)? {
            return Ok(());
        }
        let start = window.keys.len();
        window.keys.extend_from_slice(&self.key);
        let key = start..window.keys.len();
        window.changes.push(Change { key, stamp, effect: effect.clone() });
        window.bytes += bytes;
        if window.bytes > WINDOW_BYTES {
            self.drain(conn, window)?;
            // Changed pages would in the end push every other out of the cache.
            conn.cache_flush()?;
        }
        Ok(())
    }

    fn drain(&mut self, conn: &Connection, window: &mut Window) -> Result<()> {
        let Window { changes, keys, .. } = std::mem::take(window);
        let mut order: Vec<_> = changes.iter().map(|it| (&keys[it.key.clone()], it)).collect();
        // It is stable, which keeps the order of one transaction's changes to one key.
        order.sort_by(|a, b| a.0.cmp(b.0).then(a.1.stamp.cmp(&b.1.stamp)));
        for (at, (key, change)) in order.iter().enumerate() {
            let next = order.get(at + 1).filter(|next| next.0 == *key);
            if !next.is_some_and(|(_, next)| overwrites(&next.effect, &change.effect)) {
                self.key.clear();
                self.key.extend_from_slice(key);
                self.merge_encoded(conn, change.stamp, &change.effect)?;
            }
        }
        Ok(())
    }
}

fn size(effect: &Effect) -> usize {
    let values = effect.key.iter().chain(effect.cells.iter().map(|cell| &cell.1));
    let each = |value: &Value| size_of::<Value>() + value.as_ref().identity().2.len();
    size_of::<Change>() + values.map(each).sum::<usize>()
}

fn overwrites(later: &Effect, earlier: &Effect) -> bool {
    (later.op, earlier.op, later.key.len()) == (Op::Update, Op::Update, earlier.key.len())
        && later.cells.iter().map(|cell| cell.0).eq(earlier.cells.iter().map(|cell| cell.0))
}
