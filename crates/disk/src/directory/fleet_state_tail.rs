//! What each commit since the fleet state was last saved did to it, kept in the SQLite file by that
//! commit.
//!
//! The log says the same, so this is read only if that part of the log is damaged. Without it, sound
//! tables would be of no use, since nothing would say which transactions they hold.
//! `journal/damage.md` has the costs.
//!
//! Each commit since the fleet state was saved, or each run of small ones, has an entry
//! `tail/ID/POSITION` in `_meshrow_meta`, named for the log and the position before it. The entry
//! has the position after it (8 bytes), and each transaction after its length (4), with its rows
//! cut to one byte.
//!
//! 0.2.0 kept these entries in the file `ledger-tail`, which a repair reads if `data.db` has none.
//! The file has a frame for each commit, and then stale bytes. A frame has a CRC-32 (4 bytes), the
//! length of its transactions (4), and the entry. The CRC covers the log's id, the position before
//! the commit and the rest of the frame.

use std::fs;
use std::ops::Range;
use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use meshrow_core::fleet_state::{FleetState, Verdict};
use meshrow_core::txn::Txn;
use meshrow_log::Position;
use meshrow_store::{Database, Result};

use crate::writer::replica::Bookmarks;

const CLEAR: &str = "DELETE FROM _meshrow_meta WHERE key > 'tail/' AND key < 'tail0'";
/// Where the previous release kept the tail, beside the SQLite file.
const OLD_FILE: &str = "ledger-tail";

/// Commits share an entry up to this size, since a new one changes a page of the table's index too.
const SHARED_BYTES: usize = 800;

#[derive(Default)]
pub struct FleetStateTail {
    /// The open batch's transactions.
    batch: Vec<u8>,
    /// The last entry, and the part of the log that it covers.
    entry: Vec<u8>,
    span: Range<Position>,
}

/// `from` is where in the log the entry begins.
fn key(log_id: u64, from: Position) -> String {
    format!("tail/{log_id:016x}/{from:016x}")
}

impl FleetStateTail {
    /// Adds a transaction to the open batch. The fleet state asks only whether it has any rows.
    pub fn add(&mut self, txn: &Txn) {
        let [head, rows] = txn.encoded();
        let rows = &rows[..rows.len().min(1)];
        self.batch.put_u32_le((head.len() + rows.len()) as u32);
        self.batch.put_slice(head);
        self.batch.put_slice(rows);
    }

    /// Saves the batch, which the log has at `span`, in the open transaction. The log takes over from
    /// the file's fleet state at `saved`.
    pub fn write(
        &mut self,
        db: &mut Database,
        (log_id, saved): (u64, Position),
        span: Range<Position>,
    ) -> Result<()> {
        let follows = self.span.end == span.start && (saved..span.start).contains(&self.span.start);
        if !follows || self.entry.len() + self.batch.len() > SHARED_BYTES {
            (self.entry, self.span.start) = (vec![0; size_of::<Position>()], span.start);
        }
        self.span.end = span.end;
        self.entry[..size_of::<Position>()].copy_from_slice(&span.end.to_le_bytes());
        self.entry.extend_from_slice(&self.batch);
        db.put_meta(&key(log_id, self.span.start), &self.entry)
    }

    pub fn end_batch(&mut self) {
        self.batch.clear();
    }

    /// Call it in each transaction that saves the fleet state.
    pub fn clear(db: &mut Database) -> Result<()> {
        db.execute(CLEAR, Vec::new()).map(drop)
    }

    /// The fleet state of all that the tables hold, if the tail reaches that far.
    pub fn read(db: &Database, bookmarks: Bookmarks) -> Option<FleetState> {
        Self::read_with(db.path(), |key| db.meta(key), bookmarks)
    }

    /// The same for the file at `path`, whose entries `meta` gives.
    pub fn read_with(
        path: &Path,
        meta: impl Fn(&str) -> Result<Option<Vec<u8>>>,
        Bookmarks { applied, saved }: Bookmarks,
    ) -> Option<FleetState> {
        let (mut fleet_state, mut position) = (saved.fleet_state, saved.position);
        let entry = |from| meta(&key(saved.log_id, from)).ok();
        let mut file = match entry(position)? {
            Some(_) => None,
            None => Some(Bytes::from(fs::read(path.with_file_name(OLD_FILE)).ok()?)),
        };
        while position < applied {
            let mut txns = match &mut file {
                Some(rest) => take_frame(rest, saved.log_id, position)?,
                None => Bytes::from(entry(position)??),
            };
            position = txns.try_get_u64_le().ok().filter(|to| *to > position)?;
            while let Ok(len) = txns.try_get_u32_le() {
                let txn = Txn::decode(txns.split_to(txns.len().min(len as usize))).ok()?;
                (fleet_state.check(&txn) == Verdict::Ready).then(|| _ = fleet_state.apply(&txn))?;
            }
        }
        (position == applied).then_some(fleet_state)
    }
}

/// Takes the next frame of [`OLD_FILE`] as an entry, if it is sound and its batch begins at `from`.
fn take_frame(rest: &mut Bytes, log_id: u64, from: Position) -> Option<Bytes> {
    let crc = rest.try_get_u32_le().ok()?;
    let len = 4 + 8 + rest.get(..4)?.get_u32_le() as usize;
    let covered = [&log_id.to_le_bytes()[..], &from.to_le_bytes(), rest.get(..len)?].concat();
    (crc == crc32fast::hash(&covered)).then(|| rest.split_to(len).split_off(4))
}
