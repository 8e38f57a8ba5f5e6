//! One page of a tree: a header, the cells' offsets in order of key, a gap, and the cells.
//!
//! A cell's *body* is all of it but an inner cell's child. Whatever gives an `Option` here gives `None`
//! for a damaged page.

use std::ops::Range;

use super::Kind;
use crate::Result;
use crate::error::Parsed;
use crate::free::{get32, put32};
use crate::record::take_varint;

/// Fields of the header.
pub(super) const FIRST_BLOCK: usize = 1;
pub(super) const CELLS: usize = 3;
pub(super) const CONTENT: usize = 5;
const FRAGMENTS: usize = 7;
pub(super) const RIGHT: usize = 8;

/// A free block begins with the next one's offset and its own length. No cell is smaller, and any
/// smaller hole is a *fragment*.
pub(super) const LEAST_BLOCK: usize = 4;
const MOST_FRAGMENTS: usize = 60;

/// How a page's cells are laid out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Format {
    pub kind: Kind,
    pub is_leaf: bool,
    pub page_size: usize,
}

/// A cell's body, in parts.
pub(super) struct Cell<'a> {
    pub body: &'a [u8],
    pub rowid: i64,
    /// As much of the record as is in the page.
    pub local: &'a [u8],
    pub rest: Chain,
}

/// The part of a record that is in overflow pages.
#[derive(Clone, Copy, Default)]
pub(super) struct Chain {
    pub first: u32,
    pub bytes: usize,
}

impl Format {
    #[inline(always)]
    pub fn flag(self) -> u8 {
        8 * u8::from(self.is_leaf) + if self.kind == Kind::Rowid { 5 } else { 2 }
    }

    #[inline(always)]
    pub fn child_len(self) -> usize {
        if self.is_leaf { 0 } else { 4 }
    }

    /// Where the offset of this cell is.
    #[inline(always)]
    pub fn pointer(self, cell: usize) -> usize {
        RIGHT + self.child_len() + 2 * cell
    }

    /// Whether the cell between two such pages moves to their parent. Otherwise only a rowid is copied.
    #[inline]
    pub fn gives_dividers(self) -> bool {
        !self.is_leaf || self.kind == Kind::Index
    }

    #[inline]
    pub fn capacity(self) -> usize {
        self.page_size - self.pointer(0)
    }

    /// What a cell with a body this long takes of the capacity.
    #[inline(always)]
    pub fn cost(self, body: usize) -> usize {
        self.span(body) + 2
    }

    #[inline(always)]
    fn span(self, body: usize) -> usize {
        (self.child_len() + body).max(LEAST_BLOCK)
    }

    /// The least that stays in its cell of a record that overflows.
    #[inline(always)]
    pub fn least_local(self) -> usize {
        (self.page_size - 12) * 32 / 255 - 23
    }

    /// How much of a record this long stays in its cell.
    #[inline(always)]
    pub fn local_len(self, len: usize) -> usize {
        let most = match self.kind {
            Kind::Rowid => self.page_size - 35,
            Kind::Index => (self.page_size - 12) * 64 / 255 - 23,
        };
        if len <= most {
            return len;
        }
        let least = self.least_local();
        let filling = least + (len - least) % (self.page_size - 4);
        if filling <= most { filling } else { least }
    }

    /// The body with which `bytes` begin.
    #[inline(always)]
    pub fn parse(self, bytes: &[u8]) -> Option<Cell<'_>> {
        let (has_rowid, mut at) = (self.kind == Kind::Rowid, 0);
        let len = if has_rowid && !self.is_leaf { 0 } else { take_varint(bytes, &mut at)? };
        let rowid = if has_rowid { take_varint(bytes, &mut at)?.cast_signed() } else { 0 };
        let len = i32::try_from(len).ok()? as usize;
        let end = at + self.local_len(len);
        let local = bytes.get(at..end)?;
        if local.len() == len {
            return Some(Cell { body: &bytes[..end], rowid, local, rest: Chain::default() });
        }
        let body = bytes.get(..end + 4)?;
        let rest = Chain { first: get32(body, end), bytes: len - local.len() };
        Some(Cell { body, rowid, local, rest })
    }
}

/// Its header is known to be sound, and its cells' offsets to lie within it.
pub(super) struct Page<B> {
    bytes: B,
    pub format: Format,
    pub cells: usize,
}

impl<B: AsRef<[u8]>> Page<B> {
    #[inline(always)]
    pub fn new(bytes: B, kind: Kind, number: u32) -> Result<Self> {
        let (flag, page_size) = (bytes.as_ref()[0], bytes.as_ref().len());
        let format = Format { kind, is_leaf: flag >= 8, page_size };
        let mut page = Self { bytes, format, cells: 0 };
        page.cells = page.get(CELLS);
        let is_sound = flag == format.flag()
            && (format.pointer(page.cells)..=page_size).contains(&page.content());
        is_sound.then_some(page).in_page(number)
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        self.bytes.as_ref()
    }

    #[inline(always)]
    fn get(&self, at: usize) -> usize {
        u16::from_be_bytes(self.bytes()[at..at + 2].as_chunks().0[0]).into()
    }

    /// Where the gap ends. The header has zero for 65,536.
    #[inline(always)]
    fn content(&self) -> usize {
        (self.get(CONTENT).wrapping_sub(1) & 0xffff) + 1
    }

    fn gap(&self) -> usize {
        self.content() - self.format.pointer(self.cells)
    }

    #[inline(always)]
    pub fn body_at(&self, cell: usize) -> Option<usize> {
        (cell < self.cells).then(|| self.get(self.format.pointer(cell)) + self.format.child_len())
    }

    #[inline(always)]
    pub fn cell(&self, cell: usize) -> Option<Cell<'_>> {
        self.format.parse(self.bytes().get(self.body_at(cell)?..)?)
    }

    /// All the bytes that a cell takes.
    fn extent(&self, cell: usize) -> Option<Range<usize>> {
        let start = self.body_at(cell)? - self.format.child_len();
        let end = start + self.format.span(self.cell(cell)?.body.len());
        (start >= self.content() && end <= self.format.page_size).then_some(start..end)
    }

    /// The child before a cell, or the last child. A leaf gives zero.
    #[inline(always)]
    pub fn child(&self, cell: usize) -> Option<u32> {
        if self.format.is_leaf {
            return Some(0);
        }
        let at = if cell == self.cells { RIGHT } else { self.body_at(cell)? - 4 };
        Some(get32(self.bytes().get(at..at + 4)?, 0)).filter(|child| *child > 1)
    }

    /// The free block that the two bytes at `link` lead to. It is empty if there is none.
    fn block_after(&self, link: usize) -> Option<Range<usize>> {
        let (start, size) = (self.get(link), self.format.page_size);
        if start == 0 {
            return Some(0..0);
        }
        let least = if link == FIRST_BLOCK { self.content() } else { link + self.get(link + 2) };
        let len = (least..=size - LEAST_BLOCK).contains(&start).then(|| self.get(start + 2))?;
        (len >= LEAST_BLOCK && start + len <= size).then_some(start..start + len)
    }

    /// How much of the capacity its cells take.
    pub fn used(&self) -> Option<usize> {
        let mut free = self.gap() + usize::from(self.bytes()[FRAGMENTS]);
        let mut block = self.block_after(FIRST_BLOCK)?;
        while !block.is_empty() {
            (free, block) = (free + block.len(), self.block_after(block.start)?);
        }
        self.format.capacity().checked_sub(free)
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Page<B> {
    pub fn empty(bytes: B, format: Format) -> Self {
        let mut page = Self { bytes, format, cells: 0 };
        page.clear();
        page
    }

    pub fn clear(&mut self) {
        self.bytes.as_mut().fill(0);
        (self.bytes.as_mut()[0], self.cells) = (self.format.flag(), 0);
        self.put(CONTENT, self.format.page_size);
    }

    #[inline(always)]
    fn put(&mut self, at: usize, value: usize) {
        self.bytes.as_mut()[at..at + 2].copy_from_slice(&(value as u16).to_be_bytes());
    }

    /// Sets the last child, unless it is a leaf.
    pub fn set_right(&mut self, child: u32) {
        if !self.format.is_leaf {
            put32(self.bytes.as_mut(), RIGHT, child);
        }
    }

    /// Adds a last cell, if the gap has room for it.
    #[inline]
    pub fn append(&mut self, child: u32, body: &[u8]) -> Option<()> {
        let start = self.take_from_gap(self.format.span(body.len()))?;
        self.place(self.cells, start, child, body);
        Some(())
    }

    #[inline(always)]
    fn place(&mut self, cell: usize, start: usize, child: u32, body: &[u8]) {
        self.cells += 1;
        self.put(CELLS, self.cells);
        self.put(self.format.pointer(cell), start);
        if !self.format.is_leaf {
            put32(self.bytes.as_mut(), start, child);
        }
        self.bytes.as_mut()[start + self.format.child_len()..][..body.len()].copy_from_slice(body);
    }

    /// Gives a cell another body, for which the page must have room.
    pub fn replace(&mut self, cell: usize, body: &[u8]) -> Option<()> {
        let extent = self.extent(cell)?;
        if extent.len() == self.format.span(body.len()) {
            let start = extent.start + self.format.child_len();
            self.bytes.as_mut()[start..][..body.len()].copy_from_slice(body);
            return Some(());
        }
        let child = self.child(cell)?;
        self.remove(cell)?;
        self.insert(cell, child, body)
    }

    /// The page must have room.
    pub fn insert(&mut self, cell: usize, child: u32, body: &[u8]) -> Option<()> {
        let span = self.format.span(body.len());
        let start = match self.take_from_blocks(span).or_else(|| self.take_from_gap(span)) {
            Some(start) => start,
            None => self.defragment().and_then(|()| self.take_from_gap(span))?,
        };
        let (at, end) = (self.format.pointer(cell), self.format.pointer(self.cells));
        (at <= end).then(|| self.bytes.as_mut().copy_within(at..end, at + 2))?;
        self.place(cell, start, child, body);
        Some(())
    }

    fn defragment(&mut self) -> Option<()> {
        let old = Page { bytes: self.bytes().to_vec(), format: self.format, cells: self.cells };
        self.clear();
        self.set_right(old.child(old.cells)?);
        (0..old.cells).try_for_each(|cell| self.append(old.child(cell)?, old.cell(cell)?.body))
    }

    #[inline(always)]
    fn take_from_gap(&mut self, span: usize) -> Option<usize> {
        let start = (self.gap() >= span + 2).then(|| self.content() - span)?;
        self.put(CONTENT, start);
        Some(start)
    }

    fn take_from_blocks(&mut self, span: usize) -> Option<usize> {
        // The cell's offset needs room too.
        let mut link = (self.gap() >= 2).then_some(FIRST_BLOCK)?;
        loop {
            let block = self.block_after(link).filter(|block| !block.is_empty())?;
            match block.len().checked_sub(span) {
                Some(spare @ LEAST_BLOCK..) => {
                    self.put(block.start + 2, spare);
                    return Some(block.start + spare);
                }
                Some(spare) if usize::from(self.bytes()[FRAGMENTS]) + spare <= MOST_FRAGMENTS => {
                    self.put(link, self.get(block.start));
                    self.bytes.as_mut()[FRAGMENTS] += spare as u8;
                    return Some(block.start);
                }
                _ => link = block.start,
            }
        }
    }

    /// Free blocks must ascend, and those with no more than a fragment between them must be joined.
    pub fn remove(&mut self, cell: usize) -> Option<()> {
        let Range { mut start, mut end } = self.extent(cell)?;
        let (mut earlier, mut link, mut before) = (FIRST_BLOCK, FIRST_BLOCK, 0..0);
        let mut after = self.block_after(link)?;
        while !after.is_empty() && after.start < start {
            (earlier, link) = (link, after.start);
            before = std::mem::replace(&mut after, self.block_after(link)?);
        }
        let (mut next, mut fragments) = (after.start, usize::from(self.bytes()[FRAGMENTS]));
        if !after.is_empty() && after.start.checked_sub(end)? < LEAST_BLOCK {
            fragments = fragments.checked_sub(after.start - end)?;
            (end, next) = (after.end, self.get(after.start));
        }
        if !before.is_empty() && start.checked_sub(before.end)? < LEAST_BLOCK {
            fragments = fragments.checked_sub(start - before.end)?;
            (start, link) = (before.start, earlier);
        }
        if start == self.content() {
            self.put(CONTENT, end);
            self.put(link, next);
        } else {
            self.put(link, start);
            self.put(start, next);
            self.put(start + 2, end - start);
        }
        let (at, last) = (self.format.pointer(cell), self.format.pointer(self.cells));
        self.bytes.as_mut().copy_within(at + 2..last, at);
        self.bytes.as_mut()[FRAGMENTS] = fragments as u8;
        self.cells -= 1;
        self.put(CELLS, self.cells);
        Some(())
    }
}
