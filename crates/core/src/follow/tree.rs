//! A hash tree over one table, which two copies build alike without talking.
//!
//! Rows are taken in key order, and a row whose key has a rare hash begins a new node. So a change
//! alters only the nodes above it, and nodes with equal hashes have the same rows wherever they stand.

use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::rows::{ColumnId, Effect, Op, TableId, Value, ValueRef};

pub(super) const LEVELS: usize = 3;
/// A node has 2 to this power children, on average.
const FAN_OUT_BITS: u32 = 4;
/// A leaf ends early at so many rows or bytes.
const LEAF_LIMITS: (u32, usize) = (256, 256 << 10);

/// A row has its key's values first, and then those of the other stored columns.
#[derive(Clone, Debug)]
pub struct Shape {
    pub table: TableId,
    pub key_len: usize,
    /// In order.
    pub columns: Vec<ColumnId>,
}

pub trait Row {
    fn get(&self, at: usize) -> ValueRef<'_>;
}

/// A table at one moment.
pub trait Table {
    type Error;

    fn shape(&self) -> &Shape;

    /// Visits the row with that key, if there is one.
    fn get(&mut self, key: &[Value], visit: &mut dyn FnMut(&dyn Row)) -> Result<(), Self::Error>;

    /// Visits rows in key order while `visit` says `true`. It begins at a key, or at the start if that is empty.
    fn scan(
        &mut self,
        from: &[Value],
        visit: &mut dyn FnMut(&dyn Row) -> bool,
    ) -> Result<(), Self::Error>;
}

impl Shape {
    pub fn key(&self, row: &dyn Row) -> Vec<Value> {
        (0..self.key_len).map(|at| row.get(at).to_value()).collect()
    }

    pub fn insert(&self, row: &dyn Row) -> Effect {
        let cells = self.columns.iter().zip(self.key_len..);
        let cells = cells.map(|(id, at)| (*id, row.get(at).to_value())).collect();
        Effect::new(self.table, Op::Insert, self.key(row), cells)
    }

    /// Leaves the row's bytes in `buffer`. Gives their hash, and the length of the key's.
    pub(super) fn hash(&self, row: &dyn Row, buffer: &mut Vec<u8>) -> (u128, usize) {
        let mut key_bytes = 0;
        buffer.clear();
        for at in 0..self.key_len + self.columns.len() {
            let (kind, bits, bytes) = row.get(at).identity();
            buffer.push(kind);
            buffer.extend_from_slice(&(bits | bytes.len() as u64).to_le_bytes());
            if !bytes.is_empty() {
                buffer.extend_from_slice(bytes);
            }
            key_bytes = if at < self.key_len { buffer.len() } else { key_bytes };
        }
        (xxh3_128(buffer), key_bytes)
    }
}

#[derive(Default)]
struct Level {
    hashes: Vec<u128>,
    /// How many children each node and those before it have.
    ends: Vec<u64>,
}

impl Level {
    /// Makes a node of the children that have none yet, given their hashes.
    fn close(&mut self, children: &[u128], buffer: &mut Vec<u8>) {
        if !children.is_empty() {
            buffer.clear();
            buffer.extend(children.iter().flat_map(|it| it.to_le_bytes()));
            self.hashes.push(xxh3_128(buffer));
            self.ends.push(self.children() + children.len() as u64);
        }
    }

    fn children(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }
}

/// It takes about three bytes for each row. Level 0 has the leaves.
#[derive(Default)]
pub struct Tree {
    levels: [Level; LEVELS],
    /// Each leaf's first key in postcard, and where that begins.
    keys: Vec<u8>,
    key_starts: Vec<usize>,
}

impl Tree {
    pub fn of<T: Table>(table: &mut T) -> Result<Self, T::Error> {
        let (mut tree, shape) = (Self::default(), table.shape().clone());
        let (mut rows, mut leaf_bytes, mut buffer) = (Vec::new(), 0, Vec::new());
        table.scan(&[], &mut |row| {
            let (hash, key_bytes) = shape.hash(row, &mut buffer);
            let (rank, bytes) = (xxh3_64(&buffer[..key_bytes]).trailing_zeros(), buffer.len());
            let is_full = rows.len() as u32 >= LEAF_LIMITS.0 || leaf_bytes >= LEAF_LIMITS.1;
            let levels = ((rank / FAN_OUT_BITS) as usize).max(is_full.into());
            tree.close(levels, &mut rows, &mut buffer);
            if rows.is_empty() {
                tree.key_starts.push(tree.keys.len());
                let keys = postcard::to_extend(&shape.key(row), std::mem::take(&mut tree.keys));
                (tree.keys, leaf_bytes) = (keys.expect("a key always encodes"), 0);
            }
            rows.push(hash);
            leaf_bytes += bytes;
            true
        })?;
        tree.close(LEVELS, &mut rows, &mut buffer);
        Ok(tree)
    }

    /// Ends the open nodes of so many levels.
    fn close(&mut self, levels: usize, rows: &mut Vec<u128>, buffer: &mut Vec<u8>) {
        if levels > 0 {
            self.levels[0].close(rows, buffer);
            rows.clear();
        }
        for level in 1..levels.min(LEVELS) {
            let [.., below, this] = &mut self.levels[..=level] else { unreachable!() };
            this.close(&below.hashes[this.children() as usize..], buffer);
        }
    }

    pub(super) fn hashes(&self, level: usize) -> &[u128] {
        &self.levels[level].hashes
    }

    /// Their numbers in the level below. Those of a leaf are rows.
    pub(super) fn children(&self, level: usize, node: u32) -> Range<usize> {
        let ends = &self.levels[level].ends;
        let start = node.checked_sub(1).map_or(0, |before| ends[before as usize]);
        start as usize..ends[node as usize] as usize
    }

    /// Visits the rows of these leaves, which are in order. It gives each with its leaf's place in the list,
    /// and its own place in the leaf. It stops once `visit` says `false`.
    pub(super) fn read<T: Table>(
        &self,
        table: &mut T,
        leaves: &[u32],
        mut visit: impl FnMut(usize, u8, &dyn Row) -> bool,
    ) -> Result<(), T::Error> {
        let (mut index, mut goes_on) = (0, true);
        for run in leaves.chunk_by(|a, b| a + 1 == *b) {
            let key =
                postcard::from_bytes::<Vec<Value>>(&self.keys[self.key_starts[run[0] as usize]..]);
            let (end, mut at) = (index + run.len(), 0);
            table.scan(&key.expect("it was encoded here"), &mut |row| {
                goes_on = visit(index, at as u8, row);
                at += 1;
                if at == self.children(0, leaves[index]).len() {
                    (index, at) = (index + 1, 0);
                }
                goes_on && index < end
            })?;
            if !goes_on {
                break;
            }
            assert_eq!(index, end, "a table keeps the rows that its tree was made from");
        }
        Ok(())
    }
}
