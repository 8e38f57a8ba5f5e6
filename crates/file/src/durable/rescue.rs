//! Copies what can be proved right out of a node's file that may be damaged.
//!
//! A wrong page gives way to a leaf with one row of `NULL`s, so that SQLite reads on past it. No real
//! row has a `NULL` key. The original files are only read.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use memmap2::MmapMut;
use meshrow_pages::{Kind, LoosePage, header};

use super::journal::{self, Folder, Record, each_patch, if_there, last_hashes};
use super::remnants::link;
use super::repair::{Choice, newest_whole};
use super::state::{State, Verdict};
use super::wal::{Frame, Wal, beside};
use super::{lockout, patch, saved_checksums};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{Checksum, LOCK_BYTE, checksum, from_hash};
use crate::integrity::imprint;
use crate::{Error, Result};

pub(super) const INDEX_LEAF: u8 = 10;
/// The length of a record of `NULL`s. It fits into the place of any cell that overflows.
const NULLS_BYTES: u8 = 127;

/// What is known of a [`rescue`]d copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rescued {
    /// It is one commit of the node's, without this many damaged pages. A row of `NULL`s stands wherever
    /// rows are missing.
    Proved { skipped_pages: usize },
    /// Something in it is wrong, and nothing says what.
    Unproved,
}

/// Writes an ordinary SQLite file at `copy`, from the node's file at `path` and those beside it. Gives
/// `None`, having done nothing, if that has no imprint or a running node serves it. If it `keeps_damage`,
/// the copy is [`Rescued::Unproved`].
pub fn rescue(path: &Path, copy: &Path, keeps_damage: bool) -> Result<Option<Rescued>> {
    let (mut file, mut header) = (File::open(path)?, [0; imprint::HEADER_BYTES]);
    let is_imprinted = file.read_exact_at(&mut header, 0).is_ok()
        && imprint::is_first_page(&header)
        && imprint::is_imprinted(&header);
    if !is_imprinted || lockout::is_served(&file)? {
        return Ok(None);
    }
    let size = Some(header::get(&header, header::PAGE_SIZE) as usize)
        .filter(|size| *size >= 2048 && size.is_power_of_two());
    let size = size.ok_or_else(|| Error::Damaged("its header is wrong".into()))?;
    // SQLite too looks for the other files beside the one that a link leads to.
    let path = &fs::canonicalize(path)?;
    let original = if_there(File::open(beside(path, "-wal")))?;
    let is_bare = original.is_none() && Folder::of(path).list()?.is_empty();
    if is_bare && imprint::needs_wal(&header) && !keeps_damage {
        let why = "its node had not closed it, and its latest writes are in a data.db-wal that is not \
                   beside it. Import it from the node's directory, or pass --ignore-checksum to take \
                   the older rows that it holds";
        return Err(Error::Damaged(why.into()));
    }
    let wal = beside(copy, "-frames");
    // The copy is changed through a map, so it must have blocks of its own. `io::copy` may share the file's.
    let mut own = File::create_new(copy)?;
    io::copy(&mut file, &mut own as &mut dyn io::Write)?;
    drop(own);
    let mut frames = File::create_new(&wal)?;
    if let Some(mut original) = original {
        io::copy(&mut original, &mut frames)?;
    }
    let files = (&Mapped::open(copy)?, &Mapped::open(&wal)?);
    let rescued = rebuild(&Folder::of(path), files, size, keeps_damage)?;
    fs::remove_file(wal)?;
    Ok(Some(rescued))
}

/// Brings `main` to the newest commit whose checksums are known, and replaces the pages that differ.
fn rebuild(
    folder: &Folder,
    (main, wal): (&Mapped, &Mapped),
    size: usize,
    keeps_damage: bool,
) -> Result<Rescued> {
    let journals = folder.list()?.into_iter().map(|number| fs::read(folder.path(number)));
    let (journals, mut records) = (journals.collect::<io::Result<Vec<_>>>()?, Vec::new());
    for journal in &journals {
        records.extend(journal::records(journal)?);
    }
    let mut frames = Wal::open(wal)?.map_or(Ok(Vec::new()), |wal| wal.recoverable())?;
    frames.retain(|frame| frame.bytes.len() == size);
    let in_wal: Vec<_> = frames.iter().map(|frame| checksum(frame.bytes)).collect();

    let (found, hashes) = (State::scan(main, size, &[], |_| false)?.0, last_hashes(&records));
    let checksums = saved_checksums::load(&folder.saved_checksums())?;
    let saved = State::of_file(checksums, found.first.clone());
    let state = |base: &State, choice: Choice| {
        choice.lead_from(base, (&records, &hashes), (&frames, &in_wal))
    };
    let proofs = [&saved, &found].into_iter().filter_map(|base| {
        let choice = newest_whole(|choice| state(base, choice).verdict())?;
        Some((choice, state(base, choice)))
    });
    let own_commits = found.first.as_deref().map_or(0, imprint::commits);
    let proof = proofs.max_by_key(|(_, state)| match state.verdict() {
        Verdict::Whole(commits) => commits.wrapping_sub(own_commits).cast_signed(),
        _ => i32::MIN,
    });
    let (is_proved, everything) = (proof.is_some(), Choice { mended: true, with_wal: true });
    let (choice, latest) = proof.unwrap_or_else(|| (everything, state(&found, everything)));

    let first = latest.first.as_deref().ok_or_else(|| Error::Damaged("it is cut short".into()))?;
    let len = (imprint::pages(first) as usize).clamp(1, latest.checksums.len()) * size;
    main.shrink(len, || main.file().set_len(len as u64))?;
    let mut map = map(main.file())?;
    let mut pages: Vec<_> = map.chunks_exact_mut(size).collect();
    each_patch(if choice.mended { &records } else { &[] }, 1..=u32::MAX, |page, runs| {
        pages.get_mut(page as usize - 1).map(|page| patch::apply(runs, page));
    })?;
    for frame in frames.iter().filter(|_| choice.with_wal) {
        let page = pages.get_mut(frame.page as usize - 1);
        page.into_iter().for_each(|page| page.copy_from_slice(frame.bytes));
    }
    let rescued = match is_proved && !keeps_damage {
        true => Rescued::Proved { skipped_pages: skip_wrong_pages(&mut pages, &latest) },
        false => Rescued::Unproved,
    };
    imprint::remove(pages[0]);
    Ok(rescued)
}

impl Choice {
    /// What `base` becomes with these journals and frames, each of which comes with its hashes.
    pub(super) fn lead_from(
        self,
        base: &State,
        (records, hashes): (&[Record<'_>], &[Option<u64>]),
        (frames, in_wal): (&[Frame<'_>], &[Checksum]),
    ) -> State {
        let mut state = base.clone();
        if let Some(mut first) = state.first.clone().filter(|_| self.mended) {
            let named = (0..).zip(hashes).filter_map(|(page, hash)| Some((page, (*hash)?)));
            named.for_each(|(page, hash)| state.set(page, from_hash(hash)));
            let patched = each_patch(records, 1..=1, |_, runs| _ = patch::apply(runs, &mut first));
            state.first = patched.ok().map(|()| first);
        }
        state.with(if self.with_wal { frames } else { &[] }, in_wal)
    }
}

#[allow(unsafe_code)]
fn map(copy: &File) -> io::Result<MmapMut> {
    // SAFETY: the file is this call's own, and nothing else reads it while the map lasts.
    unsafe { MmapMut::map_mut(copy) }
}

/// Gives their count. The imprint has proved the first page.
fn skip_wrong_pages(pages: &mut [&mut [u8]], right: &State) -> usize {
    let size = pages[0].len();
    let is_wrong = |page: &u32| {
        let at = *page as usize - 1;
        at * size != LOCK_BYTE && checksum(pages[at]) != right.get(*page)
    };
    let wrong: BTreeSet<_> = (2..=pages.len() as u32).filter(is_wrong).collect();
    let next: Vec<_> = pages.iter().map(|page| link(page)).collect();
    let is_spoilt = |(start, len): (u32, usize)| {
        let follow = |page: &u32| next.get(page.checked_sub(1)? as usize).copied();
        let chain = std::iter::successors(Some(start), follow);
        chain.take(len.div_ceil(size - 4).min(next.len())).any(|page| wrong.contains(&page))
    };
    for (page, bytes) in (1..).zip(pages).filter(|_| !wrong.is_empty()) {
        if wrong.contains(&page) {
            let cell = size - 1 - usize::from(NULLS_BYTES);
            let [high, low] = (cell as u16).to_be_bytes();
            bytes.fill(0);
            bytes[..10].copy_from_slice(&[INDEX_LEAF, 0, 0, 0, 1, high, low, 0, high, low]);
            put_nulls(&mut bytes[cell..]);
        } else if let Some(node) = LoosePage::of(page, bytes) {
            // A long value goes on in other pages, which SQLite reads without looking at them.
            for cell in 0..node.cells {
                if node.overflow(bytes, cell).is_some_and(is_spoilt) {
                    let body = node.body_at(bytes, cell).unwrap_or(0);
                    match node.kind() {
                        // Only the schema and the node's own tables have rowids.
                        Kind::Rowid => bytes.fill(0),
                        Kind::Index => put_nulls(&mut bytes[body..]),
                    }
                }
            }
        }
    }
    wrong.len()
}

/// The record's length comes first. All of it is its header, which begins with its own length.
fn put_nulls(cell: &mut [u8]) {
    let len = cell.len().min(1 + usize::from(NULLS_BYTES));
    cell[..len].fill(0);
    cell[..2].fill(NULLS_BYTES);
}
