//! What each commit since the ledger was last saved did to it, kept in the SQLite file by that commit.
//!
//! The log says the same, so this is read only if that part of the log is damaged. Without it, sound
//! tables would be of no use, since nothing would say which transactions they hold.
//! `journal/damage.md` has the costs.

use bytes::{Buf, BufMut, Bytes};
use meshrow_core::ledger::{Ledger, Verdict};
use meshrow_core::txn::Txn;
use meshrow_log::Position;
use meshrow_store::{Database, Result};

use crate::replica::Bookmarks;

const CLEAR: &str = "DELETE FROM _meshrow_meta WHERE key > 'tail/' AND key < 'tail0'";

/// The open batch's transactions.
#[derive(Default)]
pub struct LedgerTail(Vec<u8>);

/// `from` is where in the log the batch begins.
fn key(log_id: u64, from: Position) -> String {
    format!("tail/{log_id:016x}/{from:016x}")
}

impl LedgerTail {
    /// Adds a transaction to the open batch. The ledger asks only whether it has any rows.
    pub fn add(&mut self, txn: &Txn) {
        let [head, rows] = txn.encoded();
        let rows = &rows[..rows.len().min(1)];
        self.0.put_u32_le((head.len() + rows.len()) as u32);
        self.0.put_slice(head);
        self.0.put_slice(rows);
    }

    /// Saves the batch, which the log has between these positions, in the open transaction.
    pub fn write(
        &self,
        db: &mut Database,
        log_id: u64,
        from: Position,
        to: Position,
    ) -> Result<()> {
        db.put_meta(&key(log_id, from), &[&to.to_le_bytes()[..], &self.0].concat())
    }

    pub fn end_batch(&mut self) {
        self.0.clear();
    }

    /// Call it in each transaction that saves the ledger.
    pub fn clear(db: &mut Database) -> Result<()> {
        db.execute(CLEAR, Vec::new()).map(drop)
    }

    /// The ledger of all that the tables hold, unless an earlier release wrote them.
    pub fn read(db: &Database, Bookmarks { applied, saved }: Bookmarks) -> Option<Ledger> {
        let (mut ledger, mut position) = (saved.ledger, saved.position);
        while position < applied {
            let mut txns = Bytes::from(db.meta(&key(saved.log_id, position)).ok()??);
            position = txns.try_get_u64_le().ok().filter(|to| *to > position)?;
            while let Ok(len) = txns.try_get_u32_le() {
                let txn = Txn::decode(txns.split_to(txns.len().min(len as usize))).ok()?;
                (ledger.check(&txn) == Verdict::Ready).then(|| _ = ledger.apply(&txn))?;
            }
        }
        (position == applied).then_some(ledger)
    }
}
