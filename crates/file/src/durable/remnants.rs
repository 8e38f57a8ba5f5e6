//! Blanks the bytes of pages that SQLite no longer uses, in which deleted values linger.
//!
//! This is done to pages on their way out of the node, and costs writes nothing. SQLite's own
//! `secure_delete` would write every freed page, and still leave copies of rows that it has moved.

use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_pages::{LoosePage, Trunk, header, tree_pages};

use super::PageSnapshot;
use super::publication::Pages;

const LOT_BYTES: usize = 256 << 10;

/// A still's pages, with nothing in them but what is in use.
pub struct Blanked {
    still: Arc<dyn Pages>,
    usable: usize,
    /// By each page's number.
    is_in_tree: Vec<bool>,
    /// The bytes in use of each page that ends a long value or lists free pages.
    used: HashMap<u32, usize>,
}

/// The page that follows this one, if it is part of a long value or lists free pages.
pub(super) fn link(page: &[u8]) -> u32 {
    u32::from_be_bytes(page.as_chunks().0[0])
}

impl Blanked {
    /// Reads the pages in use once, since only a long value's owner says where it ends.
    pub fn new(still: Arc<PageSnapshot>) -> io::Result<Self> {
        Self::over(still)
    }

    pub fn bytes(&self) -> u64 {
        self.still.bytes()
    }

    pub fn over(still: Arc<dyn Pages>) -> io::Result<Self> {
        let size = still.page_bytes() as usize;
        let read = |page: u32| {
            let (offset, mut bytes) =
                (u64::from(page.wrapping_sub(1)) * size as u64, vec![0; size]);
            if offset >= still.bytes() {
                return Err(io::Error::other(format!("the file has no page {page}")));
            }
            still.read(offset, &mut bytes).map(|()| bytes)
        };
        let first = read(1)?;
        let (pages, in_lot) = (still.bytes() as usize / size, LOT_BYTES / size);
        let usable = size - header::get(&first, header::RESERVED) as usize;
        let is_in_tree = tree_pages(pages, |page| Ok(read(page)?[..usable].into()))?;
        let (mut lots, mut values) = (Lots::new(&*still), Vec::new());
        for (lot, marks) in
            is_in_tree[1..].chunks(in_lot).enumerate().filter(|it| it.1.contains(&true))
        {
            let numbered = ((lot * in_lot) as u32 + 1..).zip(lots.read(lot)?.chunks_exact(size));
            for ((page, bytes), _) in numbered.zip(marks).filter(|it| *it.1) {
                let bytes = &bytes[..usable];
                if let Some(node) = LoosePage::of(page, bytes) {
                    let long = (0..node.cells).filter_map(|cell| node.overflow(bytes, cell));
                    values.extend(long.filter(|(_, len)| len % (usable - 4) > 0));
                }
            }
        }
        let mut used = HashMap::default();
        for (start, len) in values {
            let last = (0..len / (usable - 4)).try_fold(start, |page, _| lots.link(page))?;
            used.insert(last, 4 + len % (usable - 4));
        }
        let mut trunk = header::get(&first, header::FIRST_TRUNK);
        while trunk > 0 && !used.contains_key(&trunk) {
            let page = read(trunk)?;
            used.insert(std::mem::replace(&mut trunk, link(&page)), Trunk(&page).used_bytes());
        }
        Ok(Self { still, usable, is_in_tree, used })
    }

    /// Like [`PageSnapshot::read`].
    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.still.read(offset, out)?;
        let Self { usable, is_in_tree, used, .. } = self;
        let size = self.still.page_bytes();
        for (page, bytes) in ((offset / size) as u32 + 1..).zip(out.chunks_exact_mut(size as usize))
        {
            let bytes = &mut bytes[..*usable];
            match LoosePage::of(page, bytes)
                .filter(|_| is_in_tree.get(page as usize) == Some(&true))
            {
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

/// Reads many pages at a time, and remembers their [`link`]s.
struct Lots<'s> {
    still: &'s dyn Pages,
    links: HashMap<usize, Box<[u32]>>,
    bytes: Vec<u8>,
}

impl<'s> Lots<'s> {
    fn new(still: &'s dyn Pages) -> Self {
        Self { still, links: HashMap::default(), bytes: Vec::new() }
    }

    fn read(&mut self, lot: usize) -> io::Result<&[u8]> {
        let offset = (lot * LOT_BYTES) as u64;
        self.bytes.resize(LOT_BYTES.min(self.still.bytes().saturating_sub(offset) as usize), 0);
        self.still.read(offset, &mut self.bytes)?;
        let pages = self.bytes.chunks_exact(self.still.page_bytes() as usize);
        self.links.insert(lot, pages.map(link).collect());
        Ok(&self.bytes)
    }

    /// Zero for a page that the file lacks.
    fn link(&mut self, page: u32) -> io::Result<u32> {
        let in_lot = LOT_BYTES / self.still.page_bytes() as usize;
        let at = page.wrapping_sub(1) as usize;
        if !self.links.contains_key(&(at / in_lot)) {
            self.read(at / in_lot)?;
        }
        Ok(self.links[&(at / in_lot)].get(at % in_lot).copied().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;

    use rusqlite::Connection;

    use super::*;

    #[test]
    fn a_file_whose_page_numbers_can_pass_for_headers_loses_its_deleted_values_too() {
        const PAGES: u32 = (1 << 25) + 1;
        let dir = tempfile::tempdir().unwrap();
        let (path, name) = (dir.path().join("large.db"), "t".repeat(1000));
        let fill = format!(
            "PRAGMA page_size = 512; PRAGMA secure_delete = OFF; CREATE TABLE {name} (k PRIMARY KEY, v);
             WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300)
             INSERT INTO {name} SELECT i, replace(hex(zeroblob(i)), '00', iif(i % 2 AND i < 70, 'secret', 'public')) FROM n;
             DELETE FROM {name} WHERE k % 2 AND k < 70"
        );
        Connection::open(&path).unwrap().execute_batch(&fill).unwrap();
        let count = |bytes: &[u8], word: &[u8]| bytes.windows(6).filter(|it| *it == word).count();
        let before = fs::read(&path).unwrap();
        assert!(count(&before, b"secret") > 0);
        // The rest is a hole.
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&PAGES.to_be_bytes(), 28).unwrap();
        file.set_len(512 * u64::from(PAGES)).unwrap();

        let still =
            PageSnapshot::new(&Connection::open(&path).unwrap(), &path, dir.path()).unwrap();
        still.blank_free_pages().unwrap();
        assert_eq!(still.bytes(), 512 * u64::from(PAGES));
        let mut after = vec![0; before.len()];
        Blanked::new(Arc::new(still)).unwrap().read(0, &mut after).unwrap();
        assert_eq!(count(&after, b"secret"), 0);
        file.write_all_at(&after, 0).unwrap();
        let whole = format!("SELECT count(*) FROM {name} WHERE length(v) = 6 * k");
        assert_eq!(Connection::open(&path).unwrap().query_row(&whole, [], |it| it.get(0)), Ok(265));
    }
}
