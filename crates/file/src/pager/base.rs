//! What lies under a [`Pager`](super::Pager): the committed pages, and the place where a batch goes.
#![allow(unsafe_code)]

use std::io;

use crate::durable::Unshown;

/// The pages as one thread of a batch sees them. One that fails its check gives
/// [`io::ErrorKind::InvalidData`].
///
/// # Safety
/// What `lend` gives must stay readable, and the same, until the batch ends. Between batches that holds
/// until the next `begin` or change of `version`.
pub unsafe trait Sheet: Send {
    /// The page where it lies, if that is in memory.
    fn lend(&self, page: u32) -> io::Result<Option<&[u8]>>;
    /// The same with no check, as a hint of what to load.
    fn peek(&self, page: u32) -> Option<&[u8]>;
    /// Starts to load what says where the page lies.
    fn expect(&self, _page: u32) {}
    /// Starts to read the page from the disk, if it is not in memory.
    fn ask_disk(&self, _page: u32) {}
    /// Includes what the open batch has written. A page that nobody has written is all zeros.
    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()>;
    /// Takes any pages but the first. One may come again in a later call.
    fn write(&mut self, pages: &[Changed<'_>]) -> io::Result<()>;
}

pub trait Base: Sheet {
    fn page_size(&self) -> usize;
    /// Changed pages are written early once they take this much memory.
    fn most_unwritten(&self) -> usize;
    /// Changes with each commit, whoever makes it, and whether or not it shows yet.
    fn version(&self) -> u32;
    /// The last version that changed any page but the first. `None` if there is no telling, between batches.
    fn last_change(&self) -> Option<u32> {
        None
    }
    /// Whether a commit after this version may have written the page.
    fn has_changed(&self, _page: u32, _since: u32) -> bool {
        true
    }

    fn begin(&mut self) -> io::Result<()>;
    /// Gives `work` a sheet for each of so many threads, and then takes in what they have written. It
    /// fails if two have written the same page.
    fn share(&mut self, count: usize, work: &mut dyn FnMut(Vec<&mut dyn Sheet>)) -> io::Result<()>;
    fn has_written(&self, page: u32) -> bool;
    /// Ends the batch, with the first page. Gives what is left to do, if other connections can read it.
    fn end(&mut self, first: &[u8]) -> io::Result<Option<Unshown>>;
    fn roll_back(&mut self);
}

pub struct Changed<'a> {
    pub page: u32,
    pub bytes: &'a [u8],
    /// What the base had lent for it.
    pub lent: Option<&'a [u8]>,
}

pub fn written_twice(page: u32) -> io::Error {
    io::Error::other(format!("two lanes have written page {page}"))
}
