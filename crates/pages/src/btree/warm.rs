//! Fetches the pages of several keys at once, so that their waits for memory overlap.

use std::ops::Range;

use smallvec::SmallVec;

use super::Tree;
use super::balance::Step;
use super::search::Key;
use super::signpost::{Turn, follow, put_sort_key, signpost};
use crate::{Pages, ValueRef};

/// How many keys go down together.
pub(crate) const WINDOW: usize = 32;
const CACHE_LINE: usize = 64;
const LEAST_PAGE: usize = 512;
/// More of a large page would cost more than the misses that it saves.
const MOST_FETCHED: usize = 4096;

/// A key is sought among so many ways. The changes before it may have needed no search.
const LOOKED_AHEAD: usize = 3;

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

/// How far signposts have led a window's keys, so that their searches need not ask those again.
#[derive(Default)]
pub(super) struct Ways {
    list: Vec<Way>,
    sort_keys: Vec<u8>,
    /// Those before this one have been searched for, or passed over.
    next: usize,
    edition: Option<u64>,
}

struct Way {
    root: u32,
    sort_key: Range<usize>,
    steps: SmallVec<[Step; 6]>,
    end: u32,
}

impl Ways {
    /// Appends the steps that this key is known to take, and gives the page from which it goes on.
    #[inline(always)]
    pub fn resume(
        &mut self,
        pages: &impl Pages,
        root: u32,
        sort_key: &[u8],
        steps: &mut Vec<Step>,
    ) -> Option<u32> {
        (self.edition? == pages.signposts()?.edition.0).then_some(())?;
        let is_it = |it: &Way| it.root == root && self.sort_keys[it.sort_key.clone()] == *sort_key;
        self.next += 1 + self.list[self.next..].iter().take(LOOKED_AHEAD).position(is_it)?;
        let way = &self.list[self.next - 1];
        steps.extend_from_slice(&way.steps);
        Some(way.end)
    }
}

/// Takes a [`WINDOW`] of keys down their signposts a level at a time, and lists the pages where those end.
pub(super) fn warm<'a>(
    pages: &impl Pages,
    keys: impl Iterator<Item = (&'a Tree, &'a [ValueRef<'a>])>,
    ways: &mut Ways,
    coming: &mut Coming,
) {
    let Ways { list, sort_keys, next, edition } = ways;
    (*next, *edition) = (0, pages.signposts().map(|it| it.edition.0));
    list.clear();
    sort_keys.clear();
    for (tree, values) in keys.take(WINDOW) {
        let (Ok(key), start) = (Key::new(tree, values), sort_keys.len()) else { continue };
        put_sort_key(&key, sort_keys);
        let (root, sort_key) = (tree.root, start..sort_keys.len());
        list.push(Way { root, sort_key, steps: SmallVec::new(), end: root });
    }
    let (mut going, mut count) = (std::array::from_fn::<_, WINDOW, _>(|at| at as u8), list.len());
    let (mut found, mut ends, mut ended) = ([None; WINDOW], [0; WINDOW], 0);
    for _ in 0..super::MOST_LEVELS {
        let found = &mut found[..std::mem::take(&mut count)];
        let mut last = (0, None);
        for (found, way) in found.iter_mut().zip(going) {
            let page = list[usize::from(way)].end;
            if last.0 != page {
                last = (page, signpost(pages, page));
            }
            *found = last.1;
        }
        for (at, signpost) in found.iter().enumerate() {
            let Way { sort_key, steps, end, .. } = &mut list[usize::from(going[at])];
            if let Turn::Down(cell, child) = follow(*signpost, &sort_keys[sort_key.clone()]) {
                steps.push(Step { page: std::mem::replace(end, child), cell: cell.into() });
                going[count] = going[at];
                count += 1;
            } else if ends[..ended].last() != Some(end) {
                pages.expect(*end);
                ends[ended] = *end;
                ended += 1;
            }
        }
        if count == 0 {
            break;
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
