//! Takes pages from the list of free ones or from the file's end, and gives them back.
//!
//! The list is a chain of *trunks*. Each has the next one's number, a count of *leaves*, and their numbers.

use crate::error::damaged;
use crate::header::{self, FIRST_TRUNK, FREE_PAGES, PAGE_COUNT};
use crate::{Error, Pages, PagesMut, Result};

/// SQLite never uses the page that holds this byte of the file.
pub const LOCK_BYTE: usize = 1 << 30;

/// Fields of a trunk.
const NEXT_TRUNK: usize = 0;
const LEAF_COUNT: usize = 4;
const LEAVES: usize = 8;

const MOST_PAGES: u32 = u32::MAX - 1;

#[inline(always)]
pub(crate) fn get32(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(bytes[at..at + 4].as_chunks().0[0])
}

#[inline(always)]
pub(crate) fn put32(bytes: &mut [u8], at: usize, value: u32) {
    bytes[at..at + 4].copy_from_slice(&value.to_be_bytes());
}

/// A page that lists free ones.
pub struct Trunk<'a>(pub &'a [u8]);

impl Trunk<'_> {
    /// Zero in the last.
    pub fn next(&self) -> u32 {
        get32(self.0, NEXT_TRUNK)
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = u32> {
        let places = self.0[LEAVES..].as_chunks().0.iter().copied();
        places.take(get32(self.0, LEAF_COUNT) as usize).map(u32::from_be_bytes)
    }

    pub fn used_bytes(&self) -> usize {
        LEAVES + 4 * self.leaves().len()
    }
}

/// What the first page says.
pub(crate) struct Space {
    pub len: u32,
    trunk: u32,
    free: u32,
    lock_page: u32,
}

impl Space {
    pub fn read(pages: &mut impl Pages) -> Result<Self> {
        let (lock_page, first) = ((LOCK_BYTE / pages.page_size()) as u32 + 1, pages.read(1)?);
        let [len, trunk, free] =
            [PAGE_COUNT, FIRST_TRUNK, FREE_PAGES].map(|at| header::get(first, at));
        let space = Self { len, trunk, free, lock_page };
        match free < len && if free == 0 { trunk == 0 } else { space.has(trunk) } {
            true => Ok(space),
            false => Err(broken_list(1)),
        }
    }

    /// Whether a tree or the list could have this page.
    pub fn has(&self, page: u32) -> bool {
        (2..=self.len).contains(&page) && page != self.lock_page
    }

    fn write(&self, pages: &mut impl PagesMut) -> Result<()> {
        let first = pages.write(1)?;
        header::set(first, PAGE_COUNT, self.len);
        header::set(first, FIRST_TRUNK, self.trunk);
        header::set(first, FREE_PAGES, self.free);
        Ok(())
    }
}

fn broken_list(page: u32) -> Error {
    damaged(page, "the list of free pages is broken")
}

/// The caller must then write the page.
pub fn allocate(pages: &mut impl PagesMut) -> Result<u32> {
    if let Some(page) = pages.lend_free() {
        return page;
    }
    let mut space = Space::read(pages)?;
    let number = space.trunk;
    if number == 0 {
        if space.len >= MOST_PAGES {
            return Err(Error::Full);
        }
        space.len += 1 + u32::from(space.len + 1 == space.lock_page);
        return space.write(pages).map(|()| space.len);
    }
    let trunk = pages.read(number)?;
    let page = match get32(trunk, LEAF_COUNT).checked_sub(1) {
        None => std::mem::replace(&mut space.trunk, get32(trunk, NEXT_TRUNK)),
        Some(last) => {
            let leaf = trunk[LEAVES..].as_chunks().0.get(last as usize).copied();
            let leaf = leaf.map(u32::from_be_bytes).filter(|it| space.has(*it) && *it != number);
            let leaf = leaf.ok_or_else(|| broken_list(number))?;
            put32(pages.write(number)?, LEAF_COUNT, last);
            leaf
        }
    };
    space.free -= 1;
    space.write(pages).map(|()| page)
}

pub fn release(pages: &mut impl PagesMut, page: u32) -> Result<()> {
    if pages.keep_free(page) {
        return Ok(());
    }
    let mut space = Space::read(pages)?;
    if !space.has(page) || page == space.trunk {
        return Err(damaged(page, "a tree has it, though it is free or outside the file"));
    }
    // SQLite leaves a trunk's last six places empty.
    let most = pages.page_size() as u32 / 4 - 8;
    let leaves = if space.trunk == 0 { most } else { get32(pages.read(space.trunk)?, LEAF_COUNT) };
    if leaves < most {
        let trunk = pages.write(space.trunk)?;
        put32(trunk, LEAVES + 4 * leaves as usize, page);
        put32(trunk, LEAF_COUNT, leaves + 1);
    } else {
        let trunk = pages.fresh(page)?;
        trunk.fill(0);
        put32(trunk, NEXT_TRUNK, std::mem::replace(&mut space.trunk, page));
    }
    space.free += 1;
    space.write(pages)
}
