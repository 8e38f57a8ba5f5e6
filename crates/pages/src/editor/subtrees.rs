//! What editors need that share a table's trees, each in its own subtrees of a [`Cut`](crate::Cut).
//!
//! They edit rows with [`Indexes::Later`](super::Indexes::Later), and hand the changes of indexes to whoever has
//! those subtrees. In the end one of them mends the trees.

use super::Editor;
use crate::index_changes::{IndexChange, change_entries};
use crate::{PagesMut, Result, Tree, Uneven};

impl Editor {
    /// Hands over the index changes that were left for later, in the order in which they must be made.
    pub fn drain_index_changes(&mut self, visit: impl FnMut(IndexChange<'_>)) {
        self.later.iter().for_each(visit);
        self.later.truncate(0);
    }

    /// Makes such changes. Each may name a subtree.
    pub fn change_indexes<'a>(
        &mut self,
        pages: &mut impl PagesMut,
        changes: impl Iterator<Item = IndexChange<'a>>,
    ) -> Result<()> {
        change_entries(pages, &mut self.position, changes)
    }

    /// The subtrees that it has left too deep or too empty.
    pub fn take_uneven(&mut self) -> Vec<Uneven> {
        self.position.take_uneven()
    }

    /// Must get all of a tree's, before anything else uses the whole tree.
    pub fn mend(&mut self, pages: &mut impl PagesMut, tree: &Tree, all: &[Uneven]) -> Result<()> {
        self.position.mend(pages, tree, all)
    }
}
