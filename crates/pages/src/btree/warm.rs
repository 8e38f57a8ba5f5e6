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

/// Takes a [`WINDOW`] of keys down their signposts a level at a time, and asks for the pages where those end.
pub(crate) fn warm<'a>(
    pages: &impl Pages,
    keys: impl Iterator<Item = (&'a Tree, &'a [ValueRef<'a>])>,
    sort_keys: &mut Vec<u8>,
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
        found.iter_mut().zip(&going).for_each(|(it, key)| *it = signpost(pages, key.0));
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
    for bytes in found.iter().flatten() {
        let parts = bytes[..bytes.len().min(MOST_FETCHED)].as_chunks::<LEAST_PAGE>().0;
        parts.iter().for_each(|part| prefetch(part));
    }
}

#[inline(always)]
#[allow(unsafe_code)]
pub(super) fn prefetch(bytes: &[u8]) {
    for _line in bytes.chunks(CACHE_LINE) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, and it cannot fault.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(_line.as_ptr().cast());
        }
    }
}
