//! Makes a tree sound again after its [subtrees](super::Cut) were edited.
//!
//! A subtree's first page stands for the root. When it overflows, the subtree gets a level deeper than its
//! neighbours. When it loses its last cell, it stays, with one child, and so may the pages under it.

use super::balance::Step;
use super::edit::Position;
use super::page::Page;
use super::{Kind, Tree};
use crate::error::{Parsed, damaged};
use crate::record::{self, ValueList};
use crate::{PagesMut, Result};

/// A subtree whose first page has overflowed, or has been empty.
pub struct Uneven {
    /// Of the whole tree.
    pub root: u32,
    pub(super) top: u32,
    /// By how many it is deeper than it was.
    pub(super) levels: u32,
    /// Of any key that belongs in it.
    pub(super) record: Vec<u8>,
}

impl Position {
    /// `all` must have every uneven subtree of this tree.
    pub fn mend(&mut self, pages: &mut impl PagesMut, tree: &Tree, all: &[Uneven]) -> Result<()> {
        // Pages can share their cells only once all are level.
        all.iter().try_for_each(|it| self.lift(pages, tree, it.top, it.levels))?;
        all.iter().try_for_each(|it| self.fill(pages, tree, &it.record))
    }

    /// The way from the root to where a record's key is or would be.
    fn path(&mut self, pages: &mut impl PagesMut, tree: &Tree, record: &[u8]) -> Result<Vec<Step>> {
        self.set_alone(false);
        self.find(
            pages,
            tree,
            &ValueList::from_iter(record::values(record).take(tree.parts.len())),
        )?;
        Ok(self.ancestors.iter().copied().chain([self.here]).collect())
    }

    /// Moves the cells of so many levels, from this page down, into the page's parent.
    fn lift(
        &mut self,
        pages: &mut impl PagesMut,
        tree: &Tree,
        top: u32,
        levels: u32,
    ) -> Result<()> {
        if levels == 0 {
            return Ok(());
        }
        let page = Page::new(pages.read(top)?, Kind::Index, top)?;
        let children = (0..=page.cells).map(|at| page.child(at));
        let (children, mut record) =
            (children.collect::<Option<Vec<_>>>().in_page(top)?, Vec::new());
        (self.kind, self.here) = (Kind::Index, Step { page: top, cell: 0 });
        self.read(pages, &mut record)?;
        let mut path = self.path(pages, tree, &record)?;
        if path.pop().is_none_or(|it| it.page != top) {
            return Err(damaged(top, "its tree is out of order"));
        }
        self.balancer.graft(pages, &mut path, top)?;
        children.into_iter().try_for_each(|child| self.lift(pages, tree, child, levels - 1))
    }

    /// Has each page without cells on a key's way join its siblings, from the top down.
    fn fill(&mut self, pages: &mut impl PagesMut, tree: &Tree, record: &[u8]) -> Result<()> {
        'search: loop {
            let mut path = self.path(pages, tree, record)?;
            for depth in 0..path.len() {
                let number = path[depth].page;
                let page = Page::new(pages.read(number)?, Kind::Index, number)?;
                if page.cells == 0 && !(depth == 0 && page.format.is_leaf) {
                    path.truncate(depth);
                    self.balancer.join(pages, &mut path, number)?;
                    continue 'search;
                }
            }
            return Ok(());
        }
    }
}
