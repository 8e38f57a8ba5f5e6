//! Blanks the bytes of pages that SQLite no longer uses, in which deleted values linger.
//!
//! This is done to pages on their way out of the node, and costs writes nothing. SQLite's own
//! `secure_delete` would write every freed page, and still leave copies of rows that it has moved.
//! The layout is described at <https://sqlite.org/fileformat.html>.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use super::PageSnapshot;

const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
pub(super) const INDEX_LEAF: u8 = 10;
pub(super) const TABLE_LEAF: u8 = 13;
/// Every page that is not a tree's begins with a page number. Below this one, its first byte is
/// none of the kinds above.
const MAX_PAGES: u64 = 1 << 25;
/// Fields of the file's header.
const FILE_HEADER: usize = 100;
const RESERVED_AT: usize = 20;
const FIRST_TRUNK_AT: usize = 32;
const AUTO_VACUUM_AT: usize = 52;
const LOT_BYTES: usize = 256 << 10;

/// A still's pages, with nothing in them but what is in use.
pub struct Blanked {
    still: Arc<PageSnapshot>,
    /// `None` for a file whose pages cannot be told apart.
    layout: Option<Layout>,
}

struct Layout {
    usable: usize,
    /// The bytes in use of each page that ends a long value or lists free pages.
    used: HashMap<u32, usize>,
}

pub(super) fn number<const N: usize>(bytes: &[u8], at: usize) -> Option<usize> {
    Some(bytes.get(at..at + N)?.iter().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
}

/// A number of up to 8 bytes, and where it ends. A ninth byte is skipped.
fn varint(bytes: &[u8], at: usize) -> Option<(usize, usize)> {
    let mut value = 0;
    for at in at..at + 8 {
        value = value << 7 | usize::from(bytes.get(at)? & 0x7f);
        if bytes[at] < 0x80 {
            return Some((value, at + 1));
        }
    }
    Some((value, at + 9))
}

/// A page of a B-tree.
pub(super) struct Node {
    pub kind: u8,
    header: usize,
    pub pointers: Range<usize>,
}

impl Node {
    pub fn of(page: u32, bytes: &[u8]) -> Option<Self> {
        let header = if page == 1 { FILE_HEADER } else { 0 };
        let start = match bytes[header] {
            INDEX_INTERIOR | TABLE_INTERIOR => header + 12,
            INDEX_LEAF | TABLE_LEAF => header + 8,
            _ => return None,
        };
        let pointers = start..start + 2 * number::<2>(bytes, header + 3)?;
        Some(Self { kind: bytes[header], header, pointers })
    }

    /// Blanks the gap before the cells, and the free blocks among them.
    fn blank(&self, bytes: &mut [u8]) -> Option<()> {
        let cells = number::<2>(bytes, self.header + 5).filter(|at| *at > 0)?;
        bytes.get_mut(self.pointers.end..cells)?.fill(0);
        let (mut block, mut least) = (number::<2>(bytes, self.header + 1)?, cells);
        while block >= least {
            let (next, size) = (number::<2>(bytes, block)?, number::<2>(bytes, block + 2)?);
            bytes.get_mut(block + 4..block + size)?.fill(0);
            (least, block) = (block + size, next);
        }
        Some(())
    }

    /// The first page and the length of what the cell at `pointer` keeps outside this page.
    pub fn overflow(&self, bytes: &[u8], pointer: usize) -> Option<(u32, usize)> {
        let (cell, usable) = (number::<2>(bytes, pointer)?, bytes.len());
        let (most, least) = ((usable - 12) * 64 / 255 - 23, (usable - 12) * 32 / 255 - 23);
        let (size, start, most) = match self.kind {
            INDEX_INTERIOR => varint(bytes, cell + 4).map(|(size, at)| (size, at, most))?,
            INDEX_LEAF => varint(bytes, cell).map(|(size, at)| (size, at, most))?,
            TABLE_LEAF => {
                let (size, at) = varint(bytes, cell)?;
                (size, varint(bytes, at)?.1, usable - 35)
            }
            _ => return None,
        };
        if size <= most {
            return None;
        }
        let fitted = least + (size - least) % (usable - 4);
        let local = if fitted <= most { fitted } else { least };
        Some((number::<4>(bytes, start + local)? as u32, size - local))
    }
}

impl Blanked {
    /// Reads all of the pages once, since only a long value's owner says where it ends.
    pub fn new(still: Arc<PageSnapshot>) -> io::Result<Self> {
        let (first, size) = (still.page(1)?, still.page_bytes() as usize);
        let pages = still.bytes() / still.page_bytes();
        if pages >= MAX_PAGES || number::<4>(&first, AUTO_VACUUM_AT) != Some(0) {
            return Ok(Self { still, layout: None });
        }
        let usable = size - usize::from(first[RESERVED_AT]);
        let (mut next, mut values, mut lot) = (vec![0], Vec::new(), Vec::new());
        for offset in (0..still.bytes()).step_by(LOT_BYTES) {
            lot.resize(LOT_BYTES.min((still.bytes() - offset) as usize), 0);
            still.read(offset, &mut lot)?;
            for bytes in lot.chunks_exact(size).map(|bytes| &bytes[..usable]) {
                if let Some(node) = Node::of(next.len() as u32, bytes) {
                    let cells = node.pointers.clone().step_by(2);
                    let long = cells.filter_map(|pointer| node.overflow(bytes, pointer));
                    values.extend(long.filter(|(_, len)| len % (usable - 4) > 0));
                }
                next.push(number::<4>(bytes, 0).unwrap_or(0) as u32);
            }
        }
        let follow = |page: u32| next.get(page as usize).copied().filter(|page| *page > 0);
        let mut used = HashMap::default();
        for (start, len) in values {
            let last = (0..len / (usable - 4)).try_fold(start, |page, _| follow(page));
            used.extend(last.map(|page| (page, 4 + len % (usable - 4))));
        }
        let mut trunk = number::<4>(&first, FIRST_TRUNK_AT).map(|page| page as u32);
        while let Some(page) = trunk.filter(|page| *page > 0 && !used.contains_key(page)) {
            used.insert(page, 8 + 4 * number::<4>(&still.page(page)?, 4).unwrap_or(usable));
            trunk = follow(page);
        }
        Ok(Self { still, layout: Some(Layout { usable, used }) })
    }

    /// Like [`PageSnapshot::read`].
    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.still.read(offset, out)?;
        let Some(Layout { usable, used }) = &self.layout else { return Ok(()) };
        let size = self.still.page_bytes();
        for (page, bytes) in ((offset / size) as u32 + 1..).zip(out.chunks_exact_mut(size as usize))
        {
            let bytes = &mut bytes[..*usable];
            match Node::of(page, bytes) {
                Some(node) => _ = node.blank(bytes),
                None => {
                    _ = used
                        .get(&page)
                        .and_then(|used| bytes.get_mut(*used..))
                        .map(|rest| rest.fill(0))
                }
            }
        }
        Ok(())
    }
}
