//! A tree's page that a scan of the file has met, with no path to it. It may be damaged.

use std::io;

use super::Kind;
use super::page::{CELLS, CONTENT, FIRST_BLOCK, Format, LEAST_BLOCK, RIGHT};
use crate::{header, record};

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

fn get32(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// Says by its number whether each of a file's `count` pages is a tree's. `read` gives a page's usable bytes.
/// It reads the schema, the inner pages and one leaf below each, and leaves out what damage hides.
pub fn tree_pages(
    count: usize,
    read: impl Fn(u32) -> io::Result<Vec<u8>>,
) -> io::Result<Vec<bool>> {
    let mut found = vec![false; count + 1];
    // Each entry has siblings, and whether they are the schema's.
    let mut left = vec![(vec![1], true)];
    while let Some((mut siblings, is_schema)) = left.pop() {
        siblings.retain(|&page| {
            page > 0 && found.get_mut(page as usize).is_some_and(|it| !std::mem::replace(it, true))
        });
        for page in siblings {
            let bytes = read(page)?;
            let Some(node) = LoosePage::of(page, &bytes) else { continue };
            if !node.format.is_leaf {
                left.push((node.children(&bytes), is_schema));
            } else if is_schema {
                for cell in 0..node.cells {
                    let root = node.root_in(&bytes, cell, count, &read)?;
                    left.extend(root.map(|(root, _)| (vec![root], false)));
                }
            } else {
                break;
            }
        }
    }
    Ok(found)
}

impl LoosePage {
    /// Gives `None` if it is no tree's. Every other page begins with a page's number, and one from
    /// 2²⁵ on may pass for a tree's header. [`tree_pages`] tells those apart.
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

    /// The pages below it in its tree.
    pub fn children(&self, bytes: &[u8]) -> Vec<u32> {
        if self.format.is_leaf {
            return Vec::new();
        }
        let places = (0..self.cells).filter_map(|cell| Some(self.body_at(bytes, cell)? - 4));
        places.chain([self.start + RIGHT]).filter_map(|at| get32(bytes, at)).collect()
    }

    /// The root page that a cell of the schema names, and whether that is an index's.
    pub fn root_in(
        &self,
        bytes: &[u8],
        cell: usize,
        count: usize,
        read: impl Fn(u32) -> io::Result<Vec<u8>>,
    ) -> io::Result<Option<(u32, bool)>> {
        let row = self.record(bytes, cell, count, read)?;
        let mut values = record::values(&row);
        let is_index = values.next().is_some_and(|it| it.as_str() == Ok("index"));
        Ok(values.nth(2).and_then(|it| it.as_i64().ok()).map(|root| (root as u32, is_index)))
    }

    /// A cell's record, up to any damage, in a file of `count` pages.
    fn record(
        &self,
        bytes: &[u8],
        cell: usize,
        count: usize,
        read: impl Fn(u32) -> io::Result<Vec<u8>>,
    ) -> io::Result<Vec<u8>> {
        let cell = self.body_at(bytes, cell).and_then(|at| self.format.parse(bytes.get(at..)?));
        let Some(cell) = cell else { return Ok(Vec::new()) };
        let (mut record, mut next) = (cell.local.to_vec(), cell.rest.first);
        let len = (record.len() + cell.rest.bytes).min(count * bytes.len());
        while record.len() < len && next > 0 {
            let page = read(next)?;
            next = get32(&page, 0).unwrap_or(0);
            record.extend(page.iter().skip(4).take(len - record.len()));
        }
        Ok(record)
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
