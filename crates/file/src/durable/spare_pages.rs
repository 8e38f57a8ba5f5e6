//! Saves a file whose only wrong pages hold no rows: free pages, and those of indexes.
//!
//! The saved checksums show which pages are wrong. One commit blanks those, empties each index that had
//! one, and lists every page that no tree uses as free. It also hides the file, so that the next
//! recovery [fills](crate::Database::fill_emptied_indexes) those indexes, even after a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use meshrow_pages::{LOCK_BYTE, LoosePage, header};

use super::journal::{self, Folder, each_patch, if_there, last_hashes};
use super::lockout::Lockout;
use super::remnants::link;
use super::repair::{self, Choice, newest_whole};
use super::rescue::INDEX_LEAF;
use super::state::State;
use super::wal::Wal;
use super::{patch, saved_checksums};
use crate::Result;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::checksum;
use crate::integrity::imprint;

/// With more wrong pages than fit in this, the file is given up.
const MOST_BYTES: usize = 64 << 20;

/// Does so to a closed file, and gives the number of its wrong pages. It changes nothing and gives zero
/// if it cannot. None of this process's connections may read the file until its indexes are filled.
pub fn replace_spare_pages(path: &Path) -> Result<usize> {
    let (Some(main), folder) = (if_there(Mapped::open(path))?, Folder::of(path)) else {
        return Ok(0);
    };
    let Some(size) = repair::header(Some(&main))?.and_then(imprint::page_size_in_wal_mode) else {
        return Ok(0);
    };
    let lockout = Lockout::lock(path)?;
    let journals = folder.list()?.into_iter().map(|number| repair::map(&folder.path(number)));
    let (journals, mut records) = (journals.collect::<io::Result<Vec<_>>>()?, Vec::new());
    for journal in &journals {
        records.extend(journal::records(journal)?);
    }
    let wal_file = repair::open_wal(path, &folder)?;
    let wal = wal_file.as_ref().map(Wal::open).transpose()?.flatten();
    let mut frames = wal.as_ref().map(Wal::recoverable).transpose()?.unwrap_or_default();
    frames.retain(|frame| frame.bytes.len() == size);
    let in_wal: Vec<_> = frames.iter().map(|frame| checksum(frame.bytes)).collect();

    let (found, hashes) = (State::scan(&main, size, &[], |_| false)?.0, last_hashes(&records));
    let saved =
        State::of_file(saved_checksums::load(&folder.saved_checksums())?, found.first.clone());
    let state = |choice: Choice| choice.lead_from(&saved, (&records, &hashes), (&frames, &in_wal));
    let Some(choice) = newest_whole(|choice| state(choice).verdict()) else { return Ok(0) };
    let (right, frames) = (state(choice), if choice.with_wal { &frames[..] } else { &[] });
    let mut first = imprint::unguarded(right.first.as_ref().expect("it is whole"));

    let file = main.bytes(0, main.file().metadata()?.len() as usize)?.unwrap_or_default();
    let in_file = |page: u32| file.get((page as usize - 1) * size..page as usize * size);
    let in_frames = BTreeMap::from_iter(frames.iter().map(|frame| (frame.page, frame.bytes)));
    let numbers =
        (2..=imprint::pages(&first)).filter(|page| (*page as usize - 1) * size != LOCK_BYTE);
    let differs =
        |page: &u32| !in_frames.contains_key(page) && found.get(*page) != right.get(*page);
    if numbers.clone().filter(differs).count() > MOST_BYTES / size {
        return Ok(0);
    }
    let copy = |page| (page, in_file(page).map_or(vec![0; size], <[u8]>::to_vec));
    let mut patched = BTreeMap::from_iter(numbers.clone().filter(differs).map(copy));
    each_patch(if choice.mended { &records } else { &[] }, 1..=u32::MAX, |page, runs| {
        patched.get_mut(&page).map(|page| patch::apply(runs, page));
    })?;
    let is_wrong = |page: &u32| checksum(&patched[page]) != right.get(*page);
    let wrong = BTreeSet::from_iter(patched.keys().copied().filter(is_wrong));
    let sound = |page: u32| match page {
        _ if page == 0 || wrong.contains(&page) => None,
        1 => Some(&first[..]),
        _ => (patched.get(&page).map(Vec::as_slice))
            .or_else(|| in_frames.get(&page).copied())
            .or_else(|| in_file(page)),
    };
    let is_plain =
        [header::AUTO_VACUUM, header::RESERVED].map(|it| header::get(&first, it)) == [0; 2];
    if wrong.is_empty() || !is_plain {
        return Ok(0);
    }
    let Some(Survey { is_used, spoilt_roots }) = survey(&sound, imprint::pages(&first)) else {
        return Ok(0);
    };

    let mut changed = BTreeMap::from_iter(wrong.iter().map(|page| (*page, vec![0; size])));
    changed.extend(spoilt_roots.into_iter().map(|root| (root, empty_index(size))));
    let free = Vec::from_iter(numbers.filter(|page| !is_used[*page as usize]));
    changed.extend(list_as_free(&free, &mut first));
    lockout.raise()?;
    lockout.stop_readers()?;
    let (last, changed) = (wal.as_ref().zip(frames.last()), Vec::from_iter(changed));
    repair::commit_hidden(path, last, frames.len(), &first, &right, &changed)?;
    lockout.forget_index()?;
    Ok(wrong.len())
}

/// Gives a page, unless it is wrong.
trait Sound<'a>: Fn(u32) -> Option<&'a [u8]> {}
impl<'a, F: Fn(u32) -> Option<&'a [u8]>> Sound<'a> for F {}

struct Survey {
    /// By page number. Of an index with a wrong page, only the root is.
    is_used: Vec<bool>,
    spoilt_roots: Vec<u32>,
}

/// Gives `None` if a table or the schema has a wrong page.
fn survey<'a>(sound: &impl Sound<'a>, pages: u32) -> Option<Survey> {
    let (mut is_used, mut spoilt_roots) = (vec![false; pages as usize + 1], Vec::new());
    let mut mark = |tree: Vec<u32>| {
        tree.into_iter().try_for_each(|page| is_used.get_mut(page as usize).map(|it| *it = true))
    };
    let mut objects = Vec::new();
    mark(walk(sound, 1, pages, |leaf, bytes| {
        let read = |page| Ok(sound(page).ok_or(io::ErrorKind::InvalidData)?.to_vec());
        let object = |cell| leaf.root_in(bytes, cell, pages as usize, read).ok()?;
        (0..leaf.cells).try_for_each(|cell| object(cell).map(|it| objects.push(it)))
    })?)?;
    for (root, is_index) in objects.into_iter().filter(|(root, _)| *root > 0) {
        match walk(sound, root, pages, |_, _| Some(())) {
            Some(tree) => mark(tree)?,
            None if is_index => spoilt_roots.push(root),
            None => return None,
        }
    }
    mark(spoilt_roots.clone())?;
    Some(Survey { is_used, spoilt_roots })
}

/// All of a tree's pages, if they are sound and at `most` so many.
fn walk<'a>(
    sound: &impl Sound<'a>,
    root: u32,
    most: u32,
    mut visit_leaf: impl FnMut(&LoosePage, &[u8]) -> Option<()>,
) -> Option<Vec<u32>> {
    let (mut all, mut due) = (Vec::new(), vec![root]);
    while let Some(page) = due.pop() {
        let bytes = sound(page).filter(|_| all.len() < most as usize)?;
        let node = LoosePage::of(page, bytes)?;
        all.push(page);
        for cell in 0..node.cells {
            all.extend(overflow(sound, &node, bytes, cell)?);
        }
        match node.children(bytes) {
            children if children.is_empty() => visit_leaf(&node, bytes)?,
            children => due.extend(children),
        }
    }
    Some(all)
}

/// The pages in which a cell goes on.
fn overflow<'a>(
    sound: &impl Sound<'a>,
    node: &LoosePage,
    bytes: &[u8],
    cell: usize,
) -> Option<Vec<u32>> {
    let (mut next, len) = node.overflow(bytes, cell).unwrap_or_default();
    let step = |_| sound(next).map(|page| std::mem::replace(&mut next, link(page)));
    (0..len.div_ceil(bytes.len() - 4)).map(step).collect()
}

fn empty_index(size: usize) -> Vec<u8> {
    let [high, low] = (size as u16).to_be_bytes();
    let mut page = vec![INDEX_LEAF, 0, 0, 0, 0, high, low];
    page.resize(size, 0);
    page
}

/// Makes these the file's free pages, and gives those of them that hold the list.
fn list_as_free(free: &[u32], first: &mut [u8]) -> Vec<(u32, Vec<u8>)> {
    let (size, mut next) = (first.len(), 0);
    // SQLite leaves a trunk's last six places empty.
    let trunks = Vec::from_iter(free.chunks(size / 4 - 7).map(|lot| {
        let head = [std::mem::replace(&mut next, lot[0]), lot.len() as u32 - 1];
        let mut page = Vec::from_iter(head.iter().chain(&lot[1..]).flat_map(|it| it.to_be_bytes()));
        page.resize(size, 0);
        (lot[0], page)
    }));
    header::set(first, header::FIRST_TRUNK, next);
    header::set(first, header::FREE_PAGES, free.len() as u32);
    trunks
}
