//! Blanks the bytes of pages that SQLite no longer uses, in which deleted values linger.
//!
//! This is done to pages on their way out of the node, and costs writes nothing. SQLite's own
//! `secure_delete` would write every freed page, and still leave copies of rows that it has moved.

use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_pages::{LoosePage, Trunk, header};

use super::PageSnapshot;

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

/// The page that follows this one, if it is part of a long value or lists free pages.
pub(super) fn link(page: &[u8]) -> u32 {
    u32::from_be_bytes(page.as_chunks().0[0])
}

impl Blanked {
    /// Reads all of the pages once, since only a long value's owner says where it ends.
    pub fn new(still: Arc<PageSnapshot>) -> io::Result<Self> {
        let (first, size) = (still.page(1)?, still.page_bytes() as usize);
        let pages = still.bytes() / still.page_bytes();
        if pages >= LoosePage::MOST_PAGES || header::get(&first, header::AUTO_VACUUM) != 0 {
            return Ok(Self { still, layout: None });
        }
        let usable = size - header::get(&first, header::RESERVED) as usize;
        let (mut next, mut values, mut lot) = (vec![0], Vec::new(), Vec::new());
        for offset in (0..still.bytes()).step_by(LOT_BYTES) {
            lot.resize(LOT_BYTES.min((still.bytes() - offset) as usize), 0);
            still.read(offset, &mut lot)?;
            for bytes in lot.chunks_exact(size).map(|bytes| &bytes[..usable]) {
                if let Some(node) = LoosePage::of(next.len() as u32, bytes) {
                    let long = (0..node.cells).filter_map(|cell| node.overflow(bytes, cell));
                    values.extend(long.filter(|(_, len)| len % (usable - 4) > 0));
                }
                next.push(link(bytes));
            }
        }
        let follow = |page: u32| next.get(page as usize).copied().filter(|page| *page > 0);
        let mut used = HashMap::default();
        for (start, len) in values {
            let last = (0..len / (usable - 4)).try_fold(start, |page, _| follow(page));
            used.extend(last.map(|page| (page, 4 + len % (usable - 4))));
        }
        let mut trunk = Some(header::get(&first, header::FIRST_TRUNK));
        while let Some(page) = trunk.filter(|page| *page > 0 && !used.contains_key(page)) {
            used.insert(page, Trunk(&still.page(page)?).used_bytes());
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
            match LoosePage::of(page, bytes) {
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
