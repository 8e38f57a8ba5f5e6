//! Builds a tree from the bottom up, writing each page once and full.

use super::overflow::make_body;
use super::page::{Chain, Format, Page};
use super::{Entry, Kind, Tree};
use crate::error::Parsed;
use crate::record::put_varint;
use crate::{Error, Pages, PagesMut, Result, free};

/// It holds one page for each level. The tree stays empty until [`finish`](Self::finish), and the pages
/// that were written before that belong to nothing.
pub struct Builder {
    tree: Tree,
    /// From the leaves up.
    levels: Vec<Level>,
    last_rowid: Option<i64>,
    last_record: Vec<u8>,
    body: Vec<u8>,
}

struct Level {
    page: Page<Vec<u8>>,
    /// The child and the body that did not fit. They can divide two pages only if more follows.
    spare: Option<(u32, Vec<u8>)>,
}

impl Level {
    fn new(format: Format) -> Self {
        Self { page: Page::empty(vec![0; format.page_size], format), spare: None }
    }
}

impl Builder {
    pub fn new(pages: &mut impl Pages, tree: &Tree) -> Result<Self> {
        let root = Page::new(pages.read(tree.root)?, tree.kind(), tree.root)?;
        if root.cells > 0 || !root.format.is_leaf {
            return Err(Error::Misuse("only an empty tree can be built"));
        }
        let (levels, (last_record, body)) = (vec![Level::new(root.format)], Default::default());
        Ok(Self { tree: tree.clone(), levels, last_rowid: None, last_record, body })
    }

    /// Each entry's key must be above the last one's.
    pub fn push(&mut self, pages: &mut impl PagesMut, entry: Entry<'_>) -> Result<()> {
        let ascends = self.last_rowid.is_none_or(|last| match self.tree.kind() {
            Kind::Rowid => last < entry.rowid,
            Kind::Index => self.tree.compare(&self.last_record, entry.record).is_lt(),
        });
        if !ascends {
            return Err(Error::Misuse("a tree must be built from ascending keys"));
        }
        let mut body = std::mem::take(&mut self.body);
        make_body(pages, self.tree.kind(), entry, Chain::default(), &mut body)?;
        self.add(pages, 0, 0, &body)?;
        (self.body, self.last_rowid) = (body, Some(entry.rowid));
        entry.record.clone_into(&mut self.last_record);
        Ok(())
    }

    fn add(&mut self, pages: &mut impl PagesMut, at: usize, child: u32, body: &[u8]) -> Result<()> {
        if at == self.levels.len() {
            self.levels.push(Level::new(Format { is_leaf: false, ..self.levels[0].page.format }));
        }
        let level = &mut self.levels[at];
        if let Some((right, divider)) = level.spare.take() {
            self.end_page(pages, at, right, &divider)?;
        } else if level.page.append(child, body).is_some() {
            return Ok(());
        } else if level.page.format.gives_dividers() {
            level.spare = Some((child, body.to_vec()));
            return Ok(());
        } else {
            let mut divider = Vec::new();
            put_varint(&mut divider, self.last_rowid.unwrap_or(0).cast_unsigned());
            self.end_page(pages, at, 0, &divider)?;
        }
        self.add(pages, at, child, body)
    }

    /// Writes a level's page, and tells the level above.
    fn end_page(
        &mut self,
        pages: &mut impl PagesMut,
        at: usize,
        right: u32,
        divider: &[u8],
    ) -> Result<()> {
        let number = free::allocate(pages)?;
        self.write(pages, at, number, right)?;
        self.add(pages, at + 1, number, divider)
    }

    fn write(&mut self, pages: &mut impl PagesMut, at: usize, to: u32, right: u32) -> Result<()> {
        let page = &mut self.levels[at].page;
        page.set_right(right);
        pages.fresh(to)?.copy_from_slice(page.bytes());
        page.clear();
        Ok(())
    }

    pub fn finish(mut self, pages: &mut impl PagesMut) -> Result<()> {
        let (root, mut at, mut right) = (self.tree.root, 0, 0);
        while at < self.levels.len() {
            if let Some((child, body)) = self.levels[at].spare.take() {
                // No page may be empty, so the cell before the spare one divides the last two.
                let page = &mut self.levels[at].page;
                let last = page.cells - 1;
                let divider = page.cell(last).in_page(root)?.body.to_vec();
                let before = page.child(last).in_page(root)?;
                page.remove(last).in_page(root)?;
                self.end_page(pages, at, before, &divider)?;
                self.add(pages, at, child, &body)?;
            }
            let number = if at + 1 == self.levels.len() { root } else { free::allocate(pages)? };
            self.write(pages, at, number, right)?;
            (at, right) = (at + 1, number);
        }
        Ok(())
    }
}
