//! The donor's side: copies the SQLite file as it is at one moment, and packs it into chunks.

use std::collections::VecDeque;
use std::fs::OpenOptions;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use meshrow_core::ledger::Ledger;
use meshrow_core::transfer::{CHUNK_BYTES, ImageId, Manifest};

use super::shelf::{self, Packer, Shelf};
use super::{Context, Input, ScratchFile};
use crate::Error;

/// How much of the log goes along, so that the receiver can serve peers that are a little behind.
const RECENT_LOG: usize = 4 << 20;

pub fn make(
    context: &Context,
    id: ImageId,
    shelf: &Shelf,
    cancel: &AtomicBool,
) -> Result<(), Error> {
    let Context { dir, run, log } = context;
    let db_bytes = run.shared.stats.lock().db_bytes;
    shelf::check_room(&dir.scratch(), db_bytes.saturating_mul(2))?;
    let frozen = run.on_writer(|writer| writer.replica.freeze())?;
    let recent = recent_log(log, &frozen.ledger);
    let copy = ScratchFile::new(dir)?;
    meshrow_store::copy_to_file(&frozen.conn, copy.path(), cancel)?;
    // The open read keeps the WAL from starting over.
    drop(frozen.conn);

    let mut file = OpenOptions::new().read(true).append(true).open(copy.path())?;
    drop(copy);
    let db_bytes = file.metadata()?.len();
    let mut tail = BufWriter::new(&file);
    for txn in recent {
        tail.write_all(&(txn.len() as u32).to_le_bytes())?;
        tail.write_all(&txn)?;
    }
    tail.into_inner().map_err(io::Error::from)?;
    let total_bytes = file.metadata()?.len();
    let manifest = Manifest { id, ledger: frozen.ledger, db_bytes, total_bytes };
    let chunks = manifest.chunks();
    run.tell_snapshots(Input::Made(Box::new(manifest)));

    file.rewind()?;
    let (mut packer, mut plain) = (Packer::new()?, Vec::with_capacity(CHUNK_BYTES));
    for index in (0..chunks).take_while(|_| !cancel.load(Relaxed)) {
        plain.clear();
        (&file).take(CHUNK_BYTES as u64).read_to_end(&mut plain)?;
        let chunk = packer.pack(id, index, &plain)?;
        shelf.push(&chunk)?;
        run.tell_snapshots(Input::Packed(id, chunk.len()));
    }
    Ok(())
}

/// The newest encoded transactions that `ledger` holds, in log order.
fn recent_log(log: &meshrow_log::Reader, ledger: &Ledger) -> VecDeque<bytes::Bytes> {
    let (mut txns, mut bytes) = (VecDeque::new(), 0);
    let records = log.recent(RECENT_LOG as u64).map_while(Result::ok).map(|(_, record)| record);
    for record in records.filter(|record| ledger.contains(record.id)) {
        bytes += record.payload.len();
        txns.push_back(record.payload);
        while bytes > RECENT_LOG {
            bytes -= txns.pop_front().map_or(bytes, |oldest| oldest.len());
        }
    }
    txns
}
