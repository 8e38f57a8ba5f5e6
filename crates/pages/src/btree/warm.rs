//! Fetches the pages of several keys at once, so that their waits for memory overlap.

use super::Tree;
use super::search::Key;
use super::signpost::{Turn, follow, put_sort_key, signpost};
use crate::{Pages, ValueRef};

/// How many keys go down together.
pub(crate) const WINDOW: usize = 32;
const CACHE_LINE: usize = 64;
const LEAST_PAGE: usize = 512;
/// More of a large page would cost more than the misses that it saves.
const MOST_FETCHED: usize = 4096;

/// How many pages are asked for at once, before the first is needed.
const FIRST_PAGES: usize = 2;

/// The parts of a window's pages that have yet to be asked for, the next last.
///
/// A processor fetches only a dozen lines at a time, and stalls at a request for more. So an edit asks
/// for a part at each of its steps, which then arrives while it works.
#[derive(Default)]
pub(super) struct Coming(Vec<usize>);

impl Coming {
    #[inline(always)]
    pub fn fetch_part(&mut self) {
        if let Some(address) = self.0.pop() {
            prefetch_at(address, LEAST_PAGE);
        }
    }
}

/// Takes a [`WINDOW`] of keys down their signposts a level at a time, and lists the pages where those end.
pub(super) fn warm<'a>(
    pages: &impl Pages,
    keys: impl Iterator<Item = (&'a Tree, &'a [ValueRef<'a>])>,
    sort_keys: &mut Vec<u8>,
    coming: &mut Coming,
) {
    let (mut going, mut count) = ([(0, 0, 0); WINDOW], 0);
    sort_keys.clear();
    for (tree, values) in keys.take(WINDOW) {
        let (Ok(key), start) = (Key::new(tree, values), sort_keys.len()) else { continue };
        put_sort_key(&key, sort_keys);
        going[count] = (tree.root, start, sort_keys.len());
        count += 1;
    }
    let (mut found, mut ends, mut ended) = ([None; WINDOW], [0; WINDOW], 0);
    for _ in 0..super::MOST_LEVELS {
        let found = &mut found[..std::mem::take(&mut count)];
        let mut last = (0, None);
        for (found, &(page, ..)) in found.iter_mut().zip(&going) {
            if last.0 != page {
                last = (page, signpost(pages, page));
            }
            *found = last.1;
        }
        for (at, signpost) in found.iter().enumerate() {
            let (page, start, end) = going[at];
            if let Turn::Down(_, child) = follow(*signpost, &sort_keys[start..end]) {
                going[count] = (child, start, end);
                count += 1;
            } else if ends[..ended].last() != Some(&page) {
                pages.expect(page);
                ends[ended] = page;
                ended += 1;
            }
        }
    }
    let found = &mut found[..ended];
    for (bytes, page) in found.iter_mut().zip(ends) {
        *bytes = pages.peek(page).inspect(|bytes| prefetch(&bytes[..1]));
    }
    let len = pages.page_size().min(MOST_FETCHED);
    coming.0.clear();
    for bytes in found.iter().flatten().rev() {
        coming
            .0
            .extend((0..len / LEAST_PAGE).rev().map(|at| bytes.as_ptr().addr() + at * LEAST_PAGE));
    }
    (0..FIRST_PAGES * len / LEAST_PAGE).for_each(|_| coming.fetch_part());
}

#[inline(always)]
pub(super) fn prefetch(bytes: &[u8]) {
    prefetch_at(bytes.as_ptr().addr(), bytes.len());
}

#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_at(address: usize, len: usize) {
    for _line in (0..len.div_ceil(CACHE_LINE)).map(|line| address + line * CACHE_LINE) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, and it cannot fault.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(_line));
        }
    }
}
