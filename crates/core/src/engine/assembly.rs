//! Which pieces of each large transaction are staged. The host keeps the bytes.

use std::collections::BTreeMap;

use super::Action;
use super::outbox::Outbox;
use crate::ids::{MILLI, Micros, SECOND, TxnId};
use crate::ledger::Ledger;
use crate::txn::{MAX_TXN_BYTES, Piece};

const MAX_PARTIAL: usize = 256;
const MAX_STAGED_BYTES: usize = 4 * MAX_TXN_BYTES;
/// A transaction whose origin died halfway is dropped after this long without a new piece.
const ABANDONED: Micros = 60 * SECOND;
/// When room is short, this long is enough.
const STALLED: Micros = 2 * SECOND;
/// While pieces are pushed at least this often, the rest are not pulled.
const FLOWING: Micros = 200 * MILLI;

#[derive(Debug, Default)]
pub struct Assembly(BTreeMap<TxnId, Partial>);

#[derive(Debug)]
struct Partial {
    total: u32,
    staged: Vec<bool>,
    missing: usize,
    grew_at: Micros,
    pushed_at: Option<Micros>,
}

impl Assembly {
    /// Stages a piece, and says whether it was new.
    pub fn add(&mut self, now: Micros, piece: &Piece, pushed: bool, out: &mut Outbox) -> bool {
        if !self.0.contains_key(&piece.id) && !self.has_room(piece) {
            self.drop_where(out, |_, partial| partial.grew_at + STALLED < now);
            if !self.has_room(piece) {
                return false;
            }
        }
        let count = piece.count() as usize;
        let partial = self.0.entry(piece.id).or_insert_with(|| Partial {
            total: piece.total,
            staged: vec![false; count],
            missing: count,
            grew_at: now,
            pushed_at: None,
        });
        if partial.total != piece.total || partial.staged[piece.index as usize] {
            return false;
        }
        partial.staged[piece.index as usize] = true;
        partial.missing -= 1;
        partial.grew_at = now;
        partial.pushed_at = pushed.then_some(now).or(partial.pushed_at);
        out.act(Action::Stage(piece.clone()));
        if partial.missing == 0 {
            out.act(Action::Assemble(piece.id));
        }
        true
    }

    fn has_room(&self, piece: &Piece) -> bool {
        let staged: usize = self.0.values().map(|partial| partial.total as usize).sum();
        self.0.len() < MAX_PARTIAL && staged + piece.total as usize <= MAX_STAGED_BYTES
    }

    /// The host has answered [`Action::Assemble`].
    pub fn finish(&mut self, id: TxnId) {
        self.0.remove(&id);
    }

    /// Whether the transaction is about to be whole without any pull.
    pub fn is_coming(&self, now: Micros, id: TxnId) -> bool {
        self.0.get(&id).is_some_and(|partial| {
            partial.missing == 0 || partial.pushed_at.is_some_and(|at| now < at + FLOWING)
        })
    }

    /// The first piece that a partly staged transaction lacks.
    pub fn first_missing(&self, id: TxnId) -> Option<u32> {
        self.0.get(&id)?.staged.iter().position(|staged| !staged).map(|index| index as u32)
    }

    pub fn expire(&mut self, now: Micros, ledger: &Ledger, out: &mut Outbox) {
        self.drop_where(out, |id, partial| {
            ledger.contains(id) || partial.grew_at + ABANDONED < now
        });
    }

    fn drop_where(&mut self, out: &mut Outbox, unwanted: impl Fn(TxnId, &Partial) -> bool) {
        self.0.retain(|id, partial| {
            let drop = partial.missing > 0 && unwanted(*id, partial);
            if drop {
                out.act(Action::Discard(*id));
            }
            !drop
        });
    }
}
