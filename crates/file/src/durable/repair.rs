//! Brings the file back to a commit, before SQLite opens it.
//!
//! It does not ask whether the power failed, or who has touched the file since. The file could be
//! taken as it is or mended from the journals, and with its write-ahead log or without. Of those
//! four states it takes the newest that its imprint proves whole. If none is, it changes nothing.
//! If readers have been shown a later one, it hides the file from them first.
//!
//! A power cut can tear only pages that the journals or the log name. So it may be asked to take the
//! others' checksums as they were saved, and leave those pages to be checked as they are read.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::Mmap;

use super::journal::{self, Folder, Record, each_patch, if_there, last_hashes};
use super::lockout::{self, Lockout};
use super::settling::Verified;
use super::state::{State, Verdict};
use super::wal::{Frame, Wal, beside};
use super::{patch, saved_checksums, second_names};
use crate::durable::drain::Drain;
use crate::file::cold::ask_for_pages;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{self, Checksum, Found, checksum};
use crate::integrity::imprint;
use crate::{Error, Result, file};

/// Pages are mended this many bytes at a time, each lot with one scan of the journals.
const MEND_BYTES: usize = 64 << 20;
/// So many pages that are to be written again are asked of the disk together.
const ASKED_PAGES: usize = 1024;

/// A whole file, whose every read is checked from now on.
pub struct Repaired {
    pub lockout: Lockout,
    /// The pages that earlier runs' journals name, in order. A sync that such a run saw fail left
    /// them clean in the kernel's cache, so they must be written again before other programs read them.
    pub unsynced: Vec<u32>,
    /// Whether some pages were not read. Their checksums are still known.
    pub is_unchecked: bool,
}

/// Which pages are read as a file is opened.
#[derive(Clone, Copy, PartialEq)]
pub enum PageScan {
    All,
    /// Those that were written lately, if the saved checksums account for all the rest.
    Recent,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// A file that needs no mending is not written to, so a full disk is no obstacle.
    Read,
    Write,
}

#[derive(Clone, Copy)]
pub(super) struct Choice {
    pub mended: bool,
    pub with_wal: bool,
}

/// Makes the SQLite file at `path` whole after a crash or a power cut, or finds it damaged.
/// [`Database::open`] does this, and any other code must before it first opens the file.
///
/// [`Database::open`]: crate::Database::open
pub fn repair(path: &Path) -> Result<()> {
    let main = if_there(Mapped::open(path))?;
    let is_imprinted = header(main.as_ref())?.is_some_and(imprint::is_imprinted);
    if is_imprinted || !Folder::of(path).list()?.is_empty() {
        lock_and_repair(path, Purpose::Read, PageScan::All)?;
    }
    Ok(())
}

/// Whether a closed file is hidden from other programs.
pub fn is_hidden(path: &Path) -> Result<bool> {
    let main = Mapped::open(path)?;
    lock_and_repair(path, Purpose::Read, PageScan::Recent)?;
    Ok(main.checksums().is_hidden.load(Relaxed))
}

/// Syncs a closed file and removes its journals. Then it empties the write-ahead log, and says
/// whether reads and the disk allowed that. Opening the file would first need as much room again as
/// that log takes.
pub fn consolidate(path: &Path) -> Result<bool> {
    let Some(Repaired { lockout, unsynced, .. }) =
        lock_and_repair(path, Purpose::Write, PageScan::All)?
    else {
        return Ok(true);
    };
    let (main, wal) = (Mapped::open(path)?, if_there(Mapped::open(&beside(path, "-wal")))?);
    write_again(&main, &unsynced)?;
    let (mut verified, conn) =
        (Verified::check(&main, wal.as_ref())?, file::connect_unsynced(path));
    if let Ok(conn) = &conn {
        verified = verified.copy(conn)?;
    }
    verified.sync()?.remove_journals(&Folder::of(path))?;
    // The file may have lacked the journals' room to take the rest.
    let emptied = conn.and_then(|conn| file::empty_wal(&conn));
    let is_empty = wal.is_none_or(|wal| wal.file().metadata().is_ok_and(|it| it.len() <= 1));
    lockout.keep_wal()?;
    Ok(emptied.is_ok() && is_empty)
}

/// Makes a closed file an ordinary one, which any SQLite may write to and which the node next takes
/// as it is. It is repaired first if it can be, and otherwise loses its journals all the same.
pub fn remove_imprint(path: &Path) -> Result<()> {
    match repair(path) {
        Ok(()) | Err(Error::Damaged(_)) => {}
        Err(error) => return Err(error),
    }
    let main = Mapped::open(path)?;
    file::empty_wal(&file::connect_unsynced(path)?)?;
    if if_there(beside(path, "-wal").metadata())?.is_some_and(|wal| wal.len() > 0) {
        return Err(Error::Storage("another program is reading data.db".into()));
    }
    if let Some(mut header) = header(Some(&main))?.map(<[u8]>::to_vec) {
        imprint::remove(&mut header);
        main.file().write_all_at(&header, 0)?;
    }
    main.sync()?;
    Folder::of(path).remove()?;
    Ok(lockout::remove(path)?)
}

pub(super) fn header(main: Option<&Mapped>) -> io::Result<Option<&[u8]>> {
    Ok(main.map(|main| main.bytes(0, imprint::HEADER_BYTES)).transpose()?.flatten())
}

/// Gives `None` if there is no file with a write-ahead log at `path` yet.
pub fn lock_and_repair(
    path: &Path,
    purpose: Purpose,
    mut scan: PageScan,
) -> Result<Option<Repaired>> {
    let (main, folder) = (if_there(Mapped::open(path))?, Folder::of(path));
    let header = header(main.as_ref())?;
    let page_size = header.and_then(imprint::page_size_in_wal_mode);
    let has_journals = header.is_some() && !folder.list()?.is_empty();
    let Some(main) = main.as_ref().filter(|_| has_journals || page_size.is_some()) else {
        folder.remove()?;
        lockout::remove(path)?;
        return Ok(None);
    };
    let lockout = Lockout::lock(path)?;
    main.guard().resume(header.is_some_and(imprint::is_guarded));
    if has_journals {
        lockout.raise()?;
    } else if purpose == Purpose::Write {
        lockout.provide_wal()?;
    }
    let outcome = std::thread::scope(|scope| {
        if has_journals && purpose == Purpose::Write {
            // The sync that follows the repair takes as long as that, and reports any failure.
            let write_out = || file::copy::write_out(main.file(), 0, 0, false);
            let _ = std::thread::Builder::new().name("flush".into()).spawn_scoped(scope, write_out);
        }
        bring_back(path, main, &lockout, page_size, purpose, &mut scan)
    });
    match outcome {
        Ok(unsynced) => {
            Ok(Some(Repaired { lockout, unsynced, is_unchecked: scan == PageScan::Recent }))
        }
        Err(error @ Error::Damaged(_)) => lockout.raise().map_err(Error::from).and(Err(error)),
        Err(error) => Err(error),
    }
}

/// Sets `scan` to what it has done.
fn bring_back(
    path: &Path,
    main: &Mapped,
    lockout: &Lockout,
    size: Option<usize>,
    purpose: Purpose,
    scan: &mut PageScan,
) -> Result<Vec<u32>> {
    let folder = Folder::of(path);
    let journals = folder.list()?.into_iter().map(|number| map(&folder.path(number)));
    let journals = journals.collect::<io::Result<Vec<_>>>()?;
    let mut records = Vec::new();
    for journal in &journals {
        records.extend(journal::records(journal)?);
    }
    let page_size = records.last().map(|(mark, _)| mark.page_size).or(size).ok_or_else(broken)?;
    let wal_file = open_wal(path, &folder)?;
    let wal = wal_file.as_ref().map(Wal::open).transpose()?.flatten();
    let frames = wal.as_ref().map(Wal::recoverable).transpose()?.unwrap_or_default();
    if frames.first().is_some_and(|frame| frame.bytes.len() != page_size) {
        return Err(broken());
    }
    let in_wal: Vec<_> = frames.iter().map(|frame| checksum(frame.bytes)).collect();

    let hashes = last_hashes(&records);
    // The database can also do without the pages that have left it.
    let is_spare = |page: usize| hashes.get(page).map_or(!records.is_empty(), Option::is_some);
    let assumed = match scan {
        PageScan::All => Vec::new(),
        PageScan::Recent => untouched(&folder, (!records.is_empty()).then_some(&hashes), &frames),
    };
    let (mut found, lost) = State::scan(main, page_size, &assumed, is_spare)?;
    let named: Vec<_> = (0..).zip(&hashes).filter_map(|(page, it)| Some((page, (*it)?))).collect();
    let mut journalled = found.clone();
    named.iter().for_each(|(page, hash)| journalled.set(*page, checksums::from_hash(*hash)));
    if journalled.get(1) != found.get(1) {
        journalled.first = mended(Some(main), &[1], &records, &hashes, page_size)?;
    }
    let state = |Choice { mended, with_wal }| {
        let frames = if with_wal { &frames[..] } else { &[] };
        if mended { &journalled } else { &found }.with(frames, &in_wal)
    };
    let bare = || choice_without_imprint(wal.as_ref(), &frames, &records, &found, &journalled);
    let choice = newest_whole(|choice| state(choice).verdict())
        .or_else(|| bare().filter(|choice| state(*choice).verdict() == Verdict::NoImprint));
    if let Some(last) = assumed.iter().rposition(|it| *it != 0) {
        // Another state may be whole and newer, and only seem broken for what was assumed.
        let in_wal = frames.iter().rfind(|frame| frame.page == 1).map(|frame| frame.bytes);
        let firsts = [found.first.as_deref(), journalled.first.as_deref(), in_wal];
        let is_proved = |state: State| {
            let is_newest = |commits: u32| {
                let is_later =
                    |first| imprint::commits(first).wrapping_sub(commits).cast_signed() > 0;
                !firsts.into_iter().flatten().any(is_later)
            };
            matches!(state.verdict(), Verdict::Whole(commits) if is_newest(commits))
                && state.first.is_some_and(|first| last <= imprint::pages(&first) as usize)
        };
        if !lost.is_empty() || !choice.is_some_and(|it| it.mended && is_proved(state(it))) {
            *scan = PageScan::All;
            return bring_back(path, main, lockout, size, purpose, scan);
        }
    } else {
        *scan = PageScan::All;
    }
    if let Some(page) = lost.first() {
        if !choice.is_some_and(|it| it.mended) || !blank(main, &lost, &records, &hashes, page_size)?
        {
            return Err(unreadable(path, *page));
        }
        // The disk lacks more than these, and the kernel may drop the rest from its cache too.
        let pages = named.iter().map(|(page, _)| u64::from(page - 1) * page_size as u64);
        let mut copy = vec![0; page_size];
        for at in pages {
            if main.file().read_exact_at(&mut copy, at).is_ok() {
                main.file().write_all_at(&copy, at)?;
            }
        }
        return bring_back(path, main, lockout, size, purpose, scan);
    }
    let (mut choice, has_readers) = (choice.ok_or_else(broken)?, lockout.has_readers()?);
    let as_it_is = Choice { mended: false, with_wal: true };
    if has_readers
        && let (best, shown) = (state(choice), state(as_it_is))
        && let (Verdict::Whole(newest), Verdict::Whole(commits)) = (best.verdict(), shown.verdict())
        && (commits == newest.wrapping_sub(1) || commits == newest && shown.get(1) != best.get(1))
    {
        // The crash came between a commit's record and its showing. Or a program has checkpointed a
        // parked frame, which differs only in its filler. Mending would stop reads of a whole file.
        choice = as_it_is;
    }
    let (latest, kept) = (state(choice), if choice.with_wal { frames.len() } else { 0 });
    let first = latest.first.as_deref().ok_or_else(broken)?;
    if lockout.frames_shown() as usize > kept && imprint::is_imprinted(first) {
        Drain::of(path).note_setback();
        if lockout.stop_readers()? {
            commit_hidden(
                path,
                wal.as_ref().zip(frames[..kept].last()),
                kept,
                first,
                &latest,
                &[],
            )?;
            lockout.forget_index()?;
            return bring_back(path, main, lockout, size, purpose, scan);
        }
        lockout.forget_index()?;
    }

    let mut in_frames = vec![false; hashes.len()];
    for frame in &frames[..kept] {
        in_frames.get_mut(frame.page as usize).into_iter().for_each(|it| *it = true);
    }
    let is_wrong = |page: &u32| !in_frames[*page as usize] && found.get(*page) != latest.get(*page);
    let wrong: Vec<_> = named.iter().map(|(page, _)| *page).filter(is_wrong).collect();
    let is_rewritten = !wrong.is_empty() || kept < frames.len();
    let has_stopped_readers = is_rewritten && lockout.stop_readers()?;
    for lot in wrong.chunks(MEND_BYTES / page_size) {
        let pages = mended(Some(main), lot, &records, &hashes, page_size)?.ok_or_else(broken)?;
        second_names::set_needs_wal(main, true)?;
        for (page, bytes) in lot.iter().zip(pages.chunks(page_size)) {
            let guarded = second_names::guarded_copy(main, bytes);
            let bytes = guarded.as_deref().unwrap_or(bytes);
            main.file().write_all_at(bytes, u64::from(page - 1) * page_size as u64)?;
            found.set(*page, latest.get(*page));
        }
    }
    if !wrong.is_empty() {
        tracing::info!(pages = wrong.len(), "mended data.db, whose last writes were lost");
    }
    let len = u64::from(imprint::pages(first)) * page_size as u64;
    if kept == 0 && main.file().metadata()?.len() < len {
        // It lacks its last page, and no log says so. Readers then take the first page from the file.
        second_names::set_needs_wal(main, !has_readers)?;
        main.file().set_len(len)?;
    }

    main.checksums().start(&Found {
        page_size,
        in_file: &found.checksums,
        latest: &latest.checksums,
        frames: &in_wal[..kept],
        pages: &frames[..kept].iter().map(|frame| frame.page).collect::<Vec<_>>(),
        len: imprint::pages(first),
        commits: imprint::commits(first),
    });
    main.checksums().is_hidden.store(imprint::is_hidden(first), Relaxed);
    if let Some(wal) = wal_file.as_ref().filter(|_| kept < frames.len()) {
        wal.shrink(0, || wal.file().set_len(main.guard().is_on().into()))?;
        wal.file().sync_data()?;
    }
    if kept < frames.len() || has_stopped_readers {
        lockout.forget_index()?;
    }
    if purpose == Purpose::Read {
        return Ok(Vec::new());
    }
    // All that a failed sync may have lost is written again before the file is used.
    let mut unsynced = Vec::from_iter(named.into_iter().map(|(page, _)| page));
    if main.has_failed_to_sync() {
        // So the next sync shows whether the disk takes them now.
        write_again(main, &std::mem::take(&mut unsynced))?;
    }
    wal_file.iter().chain([main]).for_each(Mapped::forget_sync_failure);
    if let Some((file, wal)) = wal_file.as_ref().zip(wal.as_ref()).filter(|_| kept > 0) {
        write_wal_again(file, wal.offset(kept as u32))?;
    }
    if lockout.is_up() || kept > 0 {
        lockout.forget_index()?;
    }
    if journals.is_empty() || choice.mended && journalled.verdict() != Verdict::Broken {
        return Ok(unsynced);
    }
    // The journals are damaged, or another program has checkpointed past them.
    write_again(main, &Vec::from_iter(1..found.checksums.len() as u32))?;
    Verified::check(main, wal_file.as_ref())?.sync()?.remove_journals(&folder)?;
    Ok(Vec::new())
}

/// By page number, the saved checksums of the pages that no journal or frame names, and zero for the rest.
fn untouched(
    folder: &Folder,
    hashes: Option<&[Option<u64>]>,
    frames: &[Frame<'_>],
) -> Vec<Checksum> {
    let mut saved = saved_checksums::load(&folder.saved_checksums()).unwrap_or_default();
    if let Some(hashes) = hashes {
        saved.truncate(hashes.len());
        saved.iter_mut().zip(hashes).filter(|(_, it)| it.is_some()).for_each(|(sum, _)| *sum = 0);
    }
    for page in frames.iter().map(|frame| frame.page).chain([1]) {
        saved.get_mut(page as usize).into_iter().for_each(|sum| *sum = 0);
    }
    saved
}

/// Ends the log, after the `kept` frames that lead to `state`, with a commit that hides the file, and
/// replaces the `changed` pages. `last` is the last of those frames.
pub(super) fn commit_hidden(
    path: &Path,
    last: Option<(&Wal<'_>, &Frame<'_>)>,
    kept: usize,
    first: &[u8],
    state: &State,
    changed: &[(u32, Vec<u8>)],
) -> io::Result<()> {
    let (path, pages, mut page) = (beside(path, "-wal"), imprint::pages(first), first.to_vec());
    let mut state = state.clone();
    changed.iter().for_each(|(page, bytes)| state.set(*page, checksum(bytes)));
    let total = checksums::total(&state.checksums, pages, first.len());
    imprint::put(
        &mut page,
        total,
        imprint::commits(first).wrapping_add(1),
        imprint::UNKNOWN_VERSION,
    );
    File::options().create(true).append(true).open(&path)?;
    let (file, mut frame) = (Mapped::open(&path)?, Vec::new());
    let mut fresh = None;
    let (wal, mut sum) = match last {
        Some((wal, last)) => (wal, last.sum()),
        None => {
            let wal = &*fresh.insert(Wal::start(&file, first.len())?);
            (wal, wal.first_sum())
        }
    };
    for (page, bytes) in changed {
        sum = wal.encode(sum, *page, 0, bytes, &mut frame);
    }
    wal.encode(sum, 1, pages, &page, &mut frame);
    file.file().write_all_at(&frame, wal.offset(kept as u32) as u64)
}

pub(super) fn newest_whole(verdict: impl Fn(Choice) -> Verdict) -> Option<Choice> {
    let mut best: Option<(Choice, u32)> = None;
    // Among equals, the first lets the journals and the log carry on.
    for (mended, with_wal) in [(true, true), (true, false), (false, true), (false, false)] {
        let choice = Choice { mended, with_wal };
        if let Verdict::Whole(commits) = verdict(choice)
            && best.is_none_or(|(_, most)| commits.wrapping_sub(most).cast_signed() > 0)
        {
            best = Some((choice, commits));
        }
    }
    best.map(|(choice, _)| choice)
}

/// For a file that has no imprint yet, the journals say how the log stands to them.
fn choice_without_imprint(
    wal: Option<&Wal<'_>>,
    frames: &[Frame<'_>],
    records: &[Record<'_>],
    found: &State,
    journalled: &State,
) -> Option<Choice> {
    let last_of = |generation| records.iter().rposition(|(mark, _)| mark.generation == generation);
    let Some(wal) = wal else {
        // Unless the log began empty, another program has checkpointed and emptied it.
        let is_explained = found.checksums == journalled.checksums || last_of(0).is_some();
        return is_explained.then_some(Choice { mended: true, with_wal: false });
    };
    // The log is synced before any journal goes, so a generation that none names is a newer one.
    let is_behind = last_of(wal.generation())
        .is_some_and(|at| at + 1 < records.len() || frames.len() < records[at].0.frames as usize);
    Some(Choice { mended: true, with_wal: !is_behind })
}

/// Takes the log back from its second name, if another program has deleted it.
pub(super) fn open_wal(path: &Path, folder: &Folder) -> io::Result<Option<Mapped>> {
    let (wal, link) = (beside(path, "-wal"), folder.wal_link());
    let len = |path: &Path| if_there(path.metadata()).map(|it| it.map_or(0, |it| it.len()));
    if len(&wal)? <= 1 && len(&link)? > 1 {
        fs::copy(&link, &wal)?;
        File::open(&wal)?.sync_all()?;
        journal::sync_parent(&wal)?;
    }
    if_there(Mapped::open(&wal))
}

/// Writes the log's first `bytes` over themselves.
fn write_wal_again(wal: &Mapped, bytes: usize) -> io::Result<()> {
    const STEP: usize = 1 << 16;
    let steps = (0..).step_by(STEP).zip(wal.bytes(0, bytes)?.unwrap_or_default().chunks(STEP));
    let mut copy = Vec::new();
    for (at, part) in steps {
        part.clone_into(&mut copy);
        wal.file().write_all_at(&copy, at)?;
    }
    Ok(())
}

/// Writes pages of the file over themselves, so that the next sync is sure to take them to the disk.
pub(super) fn write_again(main: &Mapped, pages: &[u32]) -> io::Result<()> {
    let (checksums, mut copy) = (main.checksums(), Vec::new());
    let Some(size) = checksums.page_size() else { return Ok(()) };
    let lots = pages.chunks(ASKED_PAGES).inspect(|lot| ask_for_pages(main, lot, size));
    for &page in lots.flatten() {
        let (_writing, at) = (checksums.writing.lock(), (page as usize - 1) * size);
        let Some(bytes) = main.bytes(at, size)? else { continue };
        bytes.clone_into(&mut copy);
        if !checksums.check_page(page, Some(&copy), None) {
            return Err(io::Error::other(format!("page {page} does not match its checksum")));
        }
        main.file().write_all_at(&copy, at as u64)?;
    }
    Ok(())
}

#[allow(unsafe_code)]
pub(super) fn map(journal: &Path) -> io::Result<Mmap> {
    let file = File::open(journal)?;
    // A crash may have left its last record written but not synced.
    file.sync_data()?;
    // SAFETY: a journal is only appended to, and is never cut.
    unsafe { Mmap::map(&file) }
}

/// After a failed sync, reads of the blocks that it could not write may fail until they are written
/// whole. This fills the blocks of the `lost` pages with zeros, if the journals alone hold all that
/// was in them, and says whether they do.
fn blank(
    main: &Mapped,
    lost: &[u32],
    records: &[Record<'_>],
    hashes: &[Option<u64>],
    page_size: usize,
) -> io::Result<bool> {
    let metadata = main.file().metadata()?;
    let (len, block) = (metadata.len(), (metadata.blksize() as usize).next_multiple_of(page_size));
    let (each, last) = ((block / page_size) as u32, (len / page_size as u64) as u32);
    let mut blocks: Vec<_> = lost.iter().map(|page| (page - 1) / each).collect();
    blocks.dedup();
    let pages = blocks.iter().flat_map(|it| it * each + 1..=last.min((it + 1) * each));
    let has_left = |page: &u32| *page as usize >= hashes.len() && lost.binary_search(page).is_ok();
    for lot in
        pages.filter(|page| !has_left(page)).collect::<Vec<_>>().chunks(MEND_BYTES / page_size)
    {
        if mended(None, lot, records, hashes, page_size)?.is_none() {
            return Ok(false);
        }
    }
    let zeros = vec![0; block];
    for number in blocks {
        main.file().write_all_at(&zeros, u64::from(number) * block as u64)?;
    }
    main.shrink(len as usize, || main.file().set_len(len))?;
    Ok(true)
}

/// These pages, which are in order, with their patches. With no file they start as zeros. Gives `None`
/// unless all come out right.
fn mended(
    main: Option<&Mapped>,
    pages: &[u32],
    records: &[Record<'_>],
    hashes: &[Option<u64>],
    page_size: usize,
) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = vec![0; pages.len() * page_size];
    let mut copies: Vec<_> = buffer.chunks_exact_mut(page_size).collect();
    for (page, copy) in pages.iter().zip(&mut copies) {
        let bytes = main.map(|main| main.bytes((*page as usize - 1) * page_size, page_size));
        bytes.transpose()?.flatten().inspect(|bytes| copy.copy_from_slice(bytes));
    }
    let mut all_fit = true;
    each_patch(records, pages[0]..=pages[pages.len() - 1], |page, runs| {
        if let Ok(at) = pages.binary_search(&page) {
            all_fit &= patch::apply(runs, copies[at]).is_some();
        }
    })?;
    let mut pairs = pages.iter().zip(&copies);
    let are_right =
        pairs.all(|(page, copy)| hashes.get(*page as usize) == Some(&Some(checksums::hash(copy))));
    Ok((all_fit && are_right).then_some(buffer))
}

/// It is not called damage, since the disk may yet give the page back.
fn unreadable(path: &Path, page: u32) -> Error {
    Error::Storage(format!(
        "cannot read page {page} of {}. If this outlasts a reboot, move the data directory away \
         and start the node empty, on a sound disk",
        path.display()
    ))
}

fn broken() -> Error {
    Error::Damaged("its pages do not match their checksum, and cannot be mended".into())
}
