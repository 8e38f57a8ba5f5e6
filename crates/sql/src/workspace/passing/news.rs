//! What a node has applied since a slow write's view, apart from the writes that have passed it.
//!
//! Peers' transactions are concurrent with the slow write, and need nothing of it. That ends when one of the
//! node's own writes passes, since that rests on all of them. It also ends when a round opens a later view,
//! since the slow write must see each of them whole or not at all.

use bytes::Bytes;

use super::scope::Scope;

/// Past this much, it drops the transactions that need nothing of the slow write.
const MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub(super) struct News {
    /// Each transaction's effects.
    rows: Vec<Bytes>,
    bytes: usize,
    /// Any row may have changed.
    is_lost: bool,
}

impl News {
    pub const LOST: Self = Self { rows: Vec::new(), bytes: 0, is_lost: true };

    /// Says `false` if too much is left, and all of it is lost.
    pub fn add(&mut self, rows: &Bytes, scope: &Scope) -> bool {
        if self.is_lost || rows.is_empty() {
            return true;
        }
        let size = |rows: &Bytes| size_of::<Bytes>() + rows.len();
        self.rows.push(rows.clone());
        self.bytes += size(rows);
        if self.bytes > MAX_BYTES {
            self.rows.retain(|rows| !scope.is_indifferent_to(rows));
            self.bytes = self.rows.iter().map(size).sum();
            if self.bytes > MAX_BYTES / 2 {
                *self = Self::LOST;
            }
        }
        !self.is_lost
    }

    /// Gives nothing if they are not all known.
    pub fn rows(&self) -> Option<&[Bytes]> {
        (!self.is_lost).then_some(&self.rows)
    }
}
