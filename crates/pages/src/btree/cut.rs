//! Divides an index's tree into subtrees, which different threads can edit at once.

use super::page::Page;
use super::{Kind, MOST_LEVELS, Tree};
use crate::error::Parsed;
use crate::order::compare_bytes;
use crate::{Error, Pages, Result, record};

/// No two subtrees share a page, and an edit in one changes no page outside it but the list of free ones.
/// Afterwards the whole tree must be [mended](crate::Editor::mend).
pub struct Cut {
    whole: Tree,
    /// In order. None is a leaf, unless it is the whole tree.
    subtrees: Vec<Tree>,
    /// The sort keys of the entries between them.
    dividers: Vec<Vec<u8>>,
    /// The pages that hold those, as they were.
    upper: Vec<(u32, Box<[u8]>)>,
    /// Whether those pages have all of each divider's key.
    are_keys_local: bool,
    is_deepest: bool,
}

impl Cut {
    /// At the first level that has so many pages, or else at the last level of inner pages.
    pub fn new(pages: &mut impl Pages, tree: &Tree, least: usize) -> Result<Self> {
        if tree.kind() != Kind::Index {
            return Err(Error::Misuse("only an index's tree can be cut"));
        }
        let (whole, subtrees, dividers, upper) = (tree.clone(), vec![tree.clone()], vec![], vec![]);
        let mut cut =
            Self { whole, subtrees, dividers, upper, are_keys_local: true, is_deepest: false };
        for _ in 0..MOST_LEVELS {
            if cut.subtrees.len() >= least {
                break;
            }
            let first = cut.subtrees[0].root;
            let child =
                Page::new(pages.read(first)?, Kind::Index, first)?.child(0).in_page(first)?;
            if child == 0 || Page::new(pages.read(child)?, Kind::Index, child)?.format.is_leaf {
                cut.is_deepest = true;
                break;
            }
            cut.descend(pages)?;
        }
        Ok(cut)
    }

    fn descend(&mut self, pages: &mut impl Pages) -> Result<()> {
        let (mut above, mut record) = (std::mem::take(&mut self.dividers).into_iter(), Vec::new());
        for number in std::mem::take(&mut self.subtrees).into_iter().map(|it| it.root) {
            let bytes = Box::<[u8]>::from(pages.read(number)?);
            let page = Page::new(&*bytes, Kind::Index, number)?;
            for at in 0..=page.cells {
                let root = page.child(at).filter(|it| *it > 1).in_page(number)?;
                self.subtrees.push(Tree {
                    root,
                    within: Some(self.whole.root),
                    ..self.whole.clone()
                });
            }
            for at in 0..page.cells {
                let (cell, mut key) = (page.cell(at).in_page(number)?, Vec::new());
                cell.local.clone_into(&mut record);
                if record::values(&record).nth(self.whole.parts.len() - 1).is_none() {
                    cell.rest.append_to(pages, &mut record)?;
                    self.are_keys_local = false;
                }
                self.whole.sort_key(&record, &mut key);
                self.dividers.push(key);
            }
            self.dividers.extend(above.next());
            self.upper.push((number, bytes));
        }
        Ok(())
    }

    /// Whether it still divides this tree, into that many parts if the tree has them.
    pub fn serves(&self, pages: &mut impl Pages, tree: &Tree, least: usize) -> Result<bool> {
        let is_fine = self.subtrees.len() >= least || self.is_deepest && !self.upper.is_empty();
        if self.whole != *tree || !is_fine || !self.are_keys_local {
            return Ok(false);
        }
        // From the root down, so that each page is read only while the tree is known to have it.
        for (number, bytes) in &self.upper {
            if *pages.read(*number)? != **bytes {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn whole(&self) -> &Tree {
        &self.whole
    }

    pub fn subtrees(&self) -> &[Tree] {
        &self.subtrees
    }

    /// The number of the subtree in which this [sort key](Tree::sort_key) belongs, unless its entry lies above them.
    #[inline]
    pub fn locate(&self, sort_key: &[u8]) -> Option<usize> {
        self.dividers.binary_search_by(|it| compare_bytes(it, sort_key)).err()
    }
}
