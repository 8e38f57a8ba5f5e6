//! The ends of long records. Each overflow page begins with the next one's number.

use super::page::{Chain, Format};
use super::{Entry, Kind};
use crate::error::damaged;
use crate::free::{self, Space, get32, put32};
use crate::record::put_varint;
use crate::{Pages, PagesMut, Result};

const LINK: usize = 4;

impl Chain {
    /// Takes off the first page, and gives its number and its part of the record.
    pub(super) fn pop<'a>(&mut self, pages: &'a mut impl Pages) -> Result<Option<(u32, &'a [u8])>> {
        if self.bytes == 0 {
            return Ok(None);
        }
        let (number, page) = (self.first, pages.read(self.first)?);
        let part = &page[LINK..page.len().min(LINK + self.bytes)];
        *self = Self { first: get32(page, 0), bytes: self.bytes - part.len() };
        if number == 1 || self.bytes > 0 && self.first == 0 {
            return Err(damaged(number, "a chain of overflow pages is broken"));
        }
        Ok(Some((number, part)))
    }

    pub(super) fn append_to(mut self, pages: &mut impl Pages, out: &mut Vec<u8>) -> Result<()> {
        // A damaged chain may run in a circle.
        let count = self.bytes >> pages.page_size().ilog2();
        if count > 16 && count > Space::read(pages)?.len as usize {
            return Err(damaged(self.first, "a record is longer than the file"));
        }
        while let Some((_, part)) = self.pop(pages)? {
            out.extend_from_slice(part);
        }
        Ok(())
    }

    pub(super) fn release(mut self, pages: &mut impl PagesMut) -> Result<()> {
        while let Some((number, _)) = self.pop(pages)? {
            free::release(pages, number)?;
        }
        Ok(())
    }

    /// The next of its pages or else a new one, and whether it is its own.
    fn reuse(&mut self, pages: &mut impl PagesMut) -> Result<(u32, bool)> {
        match self.pop(pages)? {
            Some((number, _)) => Ok((number, true)),
            None => Ok((free::allocate(pages)?, false)),
        }
    }

    /// Makes it hold these bytes, and gives its first page. Pages that are right already stay unwritten.
    fn rewrite(mut self, pages: &mut impl PagesMut, bytes: &[u8]) -> Result<u32> {
        let mut parts = bytes.chunks(pages.page_size() - LINK);
        let mut next = self.reuse(pages)?;
        let first = next.0;
        while let Some(part) = parts.next() {
            let (number, is_own) = next;
            next = if parts.len() > 0 { self.reuse(pages)? } else { (0, false) };
            let is_right = |page: &[u8]| get32(page, 0) == next.0 && page[LINK..].starts_with(part);
            if !(is_own && is_right(pages.read(number)?)) {
                let page = pages.fresh(number)?;
                put32(page, 0, next.0);
                page[LINK..][..part.len()].copy_from_slice(part);
                page[LINK + part.len()..].fill(0);
            }
        }
        self.release(pages).map(|()| first)
    }
}

/// Makes `body` the entry's. What does not fit there takes the place of the chain `old`.
pub(super) fn make_body(
    pages: &mut impl PagesMut,
    kind: Kind,
    entry: Entry<'_>,
    old: Chain,
    body: &mut Vec<u8>,
) -> Result<()> {
    let format = Format { kind, is_leaf: true, page_size: pages.page_size() };
    let (local, rest) = entry.record.split_at(format.local_len(entry.record.len()));
    body.clear();
    put_varint(body, entry.record.len() as u64);
    if kind == Kind::Rowid {
        put_varint(body, entry.rowid.cast_unsigned());
    }
    body.extend_from_slice(local);
    if rest.is_empty() {
        return old.release(pages);
    }
    old.rewrite(pages, rest).map(|first| body.extend(first.to_be_bytes()))
}
