//! Where pages come from and go.

use crate::error::damaged;
use crate::{Error, Result};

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
}

/// The database's length is the one in its first page.
pub trait PagesMut: Pages {
    fn write(&mut self, page: u32) -> Result<&mut [u8]>;

    /// The same for a page whose every byte will be set. It may lie past the old end.
    fn fresh(&mut self, page: u32) -> Result<&mut [u8]>;
}

/// A whole database in memory.
#[derive(Clone, PartialEq, Eq)]
pub struct Memory {
    bytes: Vec<u8>,
    page_size: usize,
}

impl Memory {
    pub fn new(file: Vec<u8>) -> Result<Self> {
        let page_size = match file.get(16..18) {
            Some([0, 1]) => 1 << 16,
            Some(&[high @ 2..=128, 0]) if high.is_power_of_two() => usize::from(high) << 8,
            _ => return Err(damaged(1, "it gives no page size")),
        };
        Ok(Self { bytes: file, page_size })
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
}

impl PagesMut for Memory {
    #[inline]
    fn write(&mut self, page: u32) -> Result<&mut [u8]> {
        let end = page as usize * self.page_size;
        self.bytes.get_mut(end.wrapping_sub(self.page_size)..end).ok_or_else(|| outside(page))
    }

    fn fresh(&mut self, page: u32) -> Result<&mut [u8]> {
        self.bytes.resize(self.bytes.len().max(page as usize * self.page_size), 0);
        self.write(page)
    }
}
