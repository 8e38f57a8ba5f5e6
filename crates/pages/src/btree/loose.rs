//! A tree's page that a scan of the file has met, with no path to it. It may be damaged.

use super::Kind;
use super::page::{CELLS, CONTENT, FIRST_BLOCK, Format, LEAST_BLOCK};
use crate::header;

/// Its methods take the bytes that it was made from.
pub struct LoosePage {
    format: Format,
    /// Where its header begins.
    start: usize,
    pub cells: usize,
}

fn get16(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

impl LoosePage {
    /// Every page that is not a tree's begins with a page's number. Below this one, that cannot be
    /// taken for a tree's header.
    pub const MOST_PAGES: u64 = 1 << 25;

    /// Gives `None` if it is no tree's.
    pub fn of(number: u32, bytes: &[u8]) -> Option<Self> {
        let start = if number == 1 { header::BYTES } else { 0 };
        let format = |kind| Format { kind, is_leaf: bytes[start] >= 8, page_size: bytes.len() };
        let mut formats = [Kind::Index, Kind::Rowid].into_iter().map(format);
        let format = formats.find(|format| format.flag() == bytes[start])?;
        Some(Self { format, start, cells: get16(bytes, start + CELLS)? })
    }

    pub fn kind(&self) -> Kind {
        self.format.kind
    }

    /// Where a cell begins, after any child's number.
    pub fn body_at(&self, bytes: &[u8], cell: usize) -> Option<usize> {
        Some(get16(bytes, self.start + self.format.pointer(cell))? + self.format.child_len())
    }

    /// The first page and the length of what a cell keeps outside this page.
    pub fn overflow(&self, bytes: &[u8], cell: usize) -> Option<(u32, usize)> {
        let rest = self.format.parse(bytes.get(self.body_at(bytes, cell)?..)?)?.rest;
        (rest.bytes > 0).then_some((rest.first, rest.bytes))
    }

    /// Blanks the gap before the cells, and the free blocks among them. It stops at any damage.
    pub fn blank(&self, bytes: &mut [u8]) -> Option<()> {
        let content = get16(bytes, self.start + CONTENT).filter(|at| *at > 0)?;
        bytes.get_mut(self.start + self.format.pointer(self.cells)..content)?.fill(0);
        let (mut block, mut least) = (get16(bytes, self.start + FIRST_BLOCK)?, content);
        while block >= least {
            let (next, size) = (get16(bytes, block)?, get16(bytes, block + 2)?);
            bytes.get_mut(block + LEAST_BLOCK..block + size)?.fill(0);
            (least, block) = (block + size, next);
        }
        Some(())
    }
}
