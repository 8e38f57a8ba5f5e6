//! Brings the file back to a commit, before SQLite opens it.
//!
//! It does not ask whether the power failed. It checks each page that the journals name against its
//! hash, and mends those that differ. After a mere crash none does, and nothing is written.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use memmap2::Mmap;
use xxhash_rust::xxh3::xxh3_64;

use super::journal::{self, Folder, Mark, Patch, if_there};
use super::patch;
use super::wal::{Wal, beside};
use crate::mapped::Mapped;
use crate::{Error, Result};

/// Pages are mended this many bytes at a time, each lot with one scan of the journals.
const MEND_BYTES: usize = 64 << 20;
/// Both copies of the header in SQLite's index of its log.
const WAL_INDEX_HEADER: usize = 96;

/// How the write-ahead log that was found stands to the journals.
enum Found {
    /// It has no header.
    Nothing,
    /// It ends before they do, so replaying it would undo their work.
    Behind,
    /// It carries on from them. Has its frames' pages, and the database's length after them.
    Ahead(Vec<u32>, u32),
}

/// Makes the SQLite file at `path` whole after a crash or a power cut. [`Database::open`] does
/// this, and any other code must before it first opens the file.
///
/// [`Database::open`]: crate::Database::open
pub fn repair(path: &Path) -> Result<()> {
    let folder = Folder::of(path);
    let journals = folder.list()?.into_iter().map(|number| map(&folder.path(number)));
    let journals = journals.collect::<io::Result<Vec<_>>>()?;
    let mut records = Vec::new();
    for journal in &journals {
        records.extend(journal::records(journal)?);
    }
    let main = if_there(Mapped::open(path))?;
    let (Some(main), Some(&(last, _))) = (main, records.last()) else {
        return Ok(folder.remove()?);
    };
    let wal = if_there(Mapped::open(&beside(path, "-wal")))?;
    let (found, in_place) = match examine(wal.as_ref(), &records)? {
        Found::Nothing => {
            let link = if_there(Mapped::open(&folder.wal_link()))?;
            (examine(link.as_ref(), &records)?, false)
        }
        found => (found, true),
    };
    let mut hashes = last_hashes(&records, last.pages);
    if let Found::Ahead(pages, len) = &found {
        hashes.truncate(if *len > 0 { *len as usize + 1 } else { usize::MAX });
        pages.iter().for_each(|page| _ = hashes.get_mut(*page as usize).map(Option::take));
    }
    let wrong = wrong_pages(&main, &hashes, last.page_size)?;
    let began_empty = records.iter().any(|(mark, _)| mark.generation == 0);
    if !wrong.is_empty() && matches!(found, Found::Nothing) && !began_empty {
        return Err(changed_outside());
    }
    for lot in wrong.chunks(MEND_BYTES / last.page_size) {
        mend(&main, lot, &records, &hashes, last.page_size)?;
    }
    if !wrong.is_empty() {
        tracing::info!(pages = wrong.len(), "mended data.db, whose last writes were lost");
    }
    main.forget_sync_failure();
    // The journals carry on, unless the log is not theirs to carry on from.
    if in_place && matches!(found, Found::Ahead(..)) {
        return Ok(());
    }
    if let Some(wal) = wal.as_ref().filter(|_| in_place && matches!(found, Found::Behind)) {
        main.sync()?;
        discard_wal(path, wal)?;
    }
    settle(&folder, &main, wal.as_ref())
}

/// Makes the file and its log stand alone, as any SQLite leaves them, and removes the journals.
pub(super) fn settle(folder: &Folder, main: &Mapped, wal: Option<&Mapped>) -> Result<()> {
    wal.map(Mapped::sync).transpose()?;
    main.sync()?;
    Ok(folder.remove()?)
}

#[allow(unsafe_code)]
fn map(journal: &Path) -> io::Result<Mmap> {
    let file = File::open(journal)?;
    // A crash may have left its last record written but not synced.
    file.sync_data()?;
    // SAFETY: a journal is only appended to, by a writer that has stopped.
    unsafe { Mmap::map(&file) }
}

fn examine(file: Option<&Mapped>, records: &[(Mark, &[u8])]) -> io::Result<Found> {
    let Some(wal) = file.map(Wal::open).transpose()?.flatten() else { return Ok(Found::Nothing) };
    let (pages, len) = wal.recoverable()?;
    // The log is synced before any journal goes, so a generation that none names is a newer one.
    let behind = match records.iter().rposition(|(mark, _)| mark.generation == wal.generation()) {
        Some(at) => at + 1 < records.len() || pages.len() < records[at].0.frames as usize,
        None => false,
    };
    Ok(if behind { Found::Behind } else { Found::Ahead(pages, len) })
}

fn patches<'a>(records: &[(Mark, &'a [u8])]) -> impl Iterator<Item = Patch<'a>> {
    records
        .iter()
        .flat_map(|&(_, mut rest)| std::iter::from_fn(move || journal::take_patch(&mut rest)))
}

/// By page number.
fn last_hashes(records: &[(Mark, &[u8])], pages: u32) -> Vec<Option<u64>> {
    let mut hashes = vec![None; pages as usize + 1];
    for patch in patches(records).filter(|patch| patch.page <= pages) {
        hashes[patch.page as usize] = Some(patch.hash);
    }
    hashes
}

fn wrong_pages(main: &Mapped, hashes: &[Option<u64>], page_size: usize) -> io::Result<Vec<usize>> {
    let (mut wrong, rewrite_all) = (Vec::new(), main.has_failed_to_sync());
    for (page, hash) in hashes.iter().enumerate().filter(|(_, hash)| hash.is_some()) {
        if rewrite_all || main.bytes((page - 1) * page_size, page_size)?.map(xxh3_64) != *hash {
            wrong.push(page);
        }
    }
    Ok(wrong)
}

/// Writes nothing unless all of the pages come out right.
fn mend(
    main: &Mapped,
    pages: &[usize],
    records: &[(Mark, &[u8])],
    hashes: &[Option<u64>],
    page_size: usize,
) -> Result<()> {
    let mut buffer = vec![0; pages.len() * page_size];
    let mut copies: Vec<_> = buffer.chunks_exact_mut(page_size).collect();
    for (page, copy) in pages.iter().zip(&mut copies) {
        main.bytes((page - 1) * page_size, page_size)?.inspect(|bytes| copy.copy_from_slice(bytes));
    }
    let range = pages[0]..=pages[pages.len() - 1];
    for patch in patches(records).filter(|patch| range.contains(&(patch.page as usize))) {
        if let Ok(at) = pages.binary_search(&(patch.page as usize)) {
            patch::apply(patch.runs, copies[at]).ok_or_else(changed_outside)?;
        }
    }
    if pages.iter().zip(&copies).any(|(page, copy)| Some(xxh3_64(copy)) != hashes[*page]) {
        return Err(changed_outside());
    }
    for (page, copy) in pages.iter().zip(&copies) {
        main.file().write_all_at(copy, ((page - 1) * page_size) as u64)?;
    }
    Ok(())
}

fn discard_wal(path: &Path, wal: &Mapped) -> io::Result<()> {
    wal.shrink(0, || wal.file().set_len(0))?;
    // A program that opened the file first has indexed that log. This makes it look again.
    let index = if_there(File::options().write(true).open(beside(path, "-shm")))?;
    index.map_or(Ok(()), |index| index.write_all_at(&[0; WAL_INDEX_HEADER], 0))
}

fn changed_outside() -> Error {
    Error::Damaged("it does not match its journal: the disk or another program changed it".into())
}
