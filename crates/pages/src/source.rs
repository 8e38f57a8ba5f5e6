//! Where pages come from and go.

use crate::error::damaged;
use crate::{Error, Result, Signposts};

/// A database's pages, numbered from 1. Only one is borrowed at a time, so a cache may evict any.
pub trait Pages {
    fn page_size(&self) -> usize;

    /// It is called for each level of each descent, so it should not check one page twice.
    fn read(&mut self, page: u32) -> Result<&[u8]>;

    /// The page, if it is at hand. It need not be checked, since it only guides prefetching.
    fn peek(&self, _page: u32) -> Option<&[u8]> {
        None
    }

    /// A hint that the page will soon be peeked at.
    fn expect(&self, _page: u32) {}

    /// Whether many pages have to come from the disk.
    fn is_cold(&self) -> bool {
        false
    }

    /// Then this is a hint that the page will soon be read. Any number may be given.
    fn ask_disk(&self, _page: u32) {}

    /// None that it [trusts](Self::trusts_signpost) may be older than its page's last change.
    fn signposts(&self) -> Option<&Signposts> {
        None
    }

    #[inline]
    fn trusts_signpost(&self, _page: u32) -> bool {
        true
    }

    /// The same, if it is worth adding one for this page.
    fn signposts_for(&mut self, _page: u32) -> Option<&mut Signposts> {
        None
    }
}

/// The database's length is the one in its first page.
pub trait PagesMut: Pages {
    fn write(&mut self, page: u32) -> Result<&mut [u8]>;

    /// The same for a page that keeps its keys and its children, and so may keep its signpost.
    fn write_values(&mut self, page: u32) -> Result<&mut [u8]> {
        self.write(page)
    }

    /// The same for a page whose every byte will be set. It may lie past the old end.
    fn fresh(&mut self, page: u32) -> Result<&mut [u8]>;

    /// A page to use, if the source hands those out itself.
    fn lend_free(&mut self) -> Option<Result<u32>> {
        None
    }

    /// Says whether the source keeps this page, which then stays off the list of free ones.
    fn keep_free(&mut self, _page: u32) -> bool {
        false
    }
}

/// A whole database in memory.
#[derive(Clone)]
pub struct Memory {
    bytes: Vec<u8>,
    page_size: usize,
    signposts: Signposts,
}

impl PartialEq for Memory {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Memory {
    pub fn new(file: Vec<u8>) -> Result<Self> {
        let page_size = match file.get(16..18) {
            Some([0, 1]) => 1 << 16,
            Some(&[high @ 2..=128, 0]) if high.is_power_of_two() => usize::from(high) << 8,
            _ => return Err(damaged(1, "it gives no page size")),
        };
        Ok(Self { bytes: file, page_size, signposts: Signposts::default() })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

fn outside(page: u32) -> Error {
    damaged(page, "it lies outside the file")
}

impl Pages for Memory {
    #[inline]
    fn page_size(&self) -> usize {
        self.page_size
    }

    #[inline]
    fn read(&mut self, page: u32) -> Result<&[u8]> {
        self.peek(page).ok_or_else(|| outside(page))
    }

    #[inline]
    fn peek(&self, page: u32) -> Option<&[u8]> {
        let end = page as usize * self.page_size;
        self.bytes.get(end.wrapping_sub(self.page_size)..end)
    }

    fn signposts(&self) -> Option<&Signposts> {
        Some(&self.signposts)
    }

    fn signposts_for(&mut self, _: u32) -> Option<&mut Signposts> {
        Some(&mut self.signposts)
    }
}

impl PagesMut for Memory {
    #[inline]
    fn write(&mut self, page: u32) -> Result<&mut [u8]> {
        self.signposts.forget(page);
        self.write_values(page)
    }

    #[inline]
    fn write_values(&mut self, page: u32) -> Result<&mut [u8]> {
        let end = page as usize * self.page_size;
        self.bytes.get_mut(end.wrapping_sub(self.page_size)..end).ok_or_else(|| outside(page))
    }

    fn fresh(&mut self, page: u32) -> Result<&mut [u8]> {
        self.bytes.resize(self.bytes.len().max(page as usize * self.page_size), 0);
        self.write(page)
    }
}
