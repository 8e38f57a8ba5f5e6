//! `ledger-tail`: what each commit since the ledger was last saved did to it.
//!
//! The log says the same, so this file is read only if that part of the log is damaged. Without it,
//! sound tables would be of no use, since nothing would say which transactions they hold. It is never
//! synced. `journal/damage.md` has the costs.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use meshrow_core::ledger::{Ledger, Verdict};
use meshrow_core::txn::Txn;
use meshrow_log::Position;

use crate::replica::Bookmarks;

const FILE: &str = "ledger-tail";
/// A frame begins with its checksum, the length of its transactions, and the position after them.
const HEADER: usize = 16;

pub struct LedgerTail {
    path: PathBuf,
    file: Option<File>,
    len: u64,
    /// The open batch's.
    frame: Vec<u8>,
}

/// `from` is where in the log the frame's batch begins.
fn checksum(log_id: u64, from: Position, frame: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [&log_id.to_le_bytes()[..], &from.to_le_bytes(), &frame[4..]]
        .iter()
        .for_each(|it| hasher.update(it));
    hasher.finalize()
}

impl LedgerTail {
    pub fn beside(db_path: &Path) -> Self {
        Self { path: db_path.with_file_name(FILE), file: None, len: 0, frame: vec![0; HEADER] }
    }

    /// Adds a transaction to the open batch. The ledger asks only whether it has any rows.
    pub fn add(&mut self, txn: &Txn) {
        let [head, rows] = txn.encoded();
        let rows = &rows[..rows.len().min(1)];
        self.frame.put_u32_le((head.len() + rows.len()) as u32);
        self.frame.put_slice(head);
        self.frame.put_slice(rows);
    }

    /// Call it before the tables commit the batch, which the log has between these positions. A failure
    /// matters only if the log is damaged too, and the checksums then show it.
    pub fn write(&mut self, log_id: u64, from: Position, to: Position) {
        let len = (self.frame.len() - HEADER) as u32;
        self.frame[4..8].copy_from_slice(&len.to_le_bytes());
        self.frame[8..HEADER].copy_from_slice(&to.to_le_bytes());
        let crc = checksum(log_id, from, &self.frame);
        self.frame[..4].copy_from_slice(&crc.to_le_bytes());
        if self.file.is_none() {
            self.file =
                File::options().write(true).create(true).truncate(false).open(&self.path).ok();
        }
        self.file.iter().for_each(|file| drop(file.write_all_at(&self.frame, self.len)));
        self.len += self.frame.len() as u64;
        self.frame.truncate(HEADER);
    }

    /// Call it once a commit has saved the ledger.
    pub fn clear(&mut self) {
        self.len = 0;
        self.frame.truncate(HEADER);
    }

    /// The ledger of all that the tables hold, if the file reaches that far.
    pub fn read(&self, Bookmarks { applied, saved }: Bookmarks) -> Option<Ledger> {
        let mut rest = Bytes::from(fs::read(&self.path).ok()?);
        let (mut ledger, mut position) = (saved.ledger, saved.position);
        while position < applied {
            let mut header = rest.get(..HEADER)?;
            let (crc, len, to) = (header.get_u32_le(), header.get_u32_le(), header.get_u64_le());
            if crc != checksum(saved.log_id, position, rest.get(..HEADER + len as usize)?) {
                return None;
            }
            let mut txns = rest.split_to(HEADER + len as usize).split_off(HEADER);
            while let Ok(len) = txns.try_get_u32_le() {
                let txn = Txn::decode(txns.split_to(txns.len().min(len as usize))).ok()?;
                (ledger.check(&txn) == Verdict::Ready).then(|| _ = ledger.apply(&txn))?;
            }
            position = to;
        }
        (position == applied).then_some(ledger)
    }
}
