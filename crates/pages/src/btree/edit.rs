//! Finds one entry of a tree, and reads, adds, replaces or removes it.

use super::balance::{Balancer, Change, Step, are_last, is_sparse};
use super::overflow::make_body;
use super::page::{Chain, Page};
use super::search::{Key, UNKNOWN};
use super::signpost::{self, Turn, follow, put_sort_key, signpost};
use super::warm::{Coming, Ways, warm};
use super::{Entry, Kind, MOST_LEVELS, Tree, Uneven};
use crate::error::{Parsed, damaged};
use crate::{Error, Pages, PagesMut, Result, ValueRef, record};

/// A place in a tree. It is good from a [`find`](Self::find) until the next edit.
pub(crate) struct Position {
    sort_key: Vec<u8>,
    ways: Ways,
    coming: Coming,
    pub(super) kind: Kind,
    /// The pages above it, each with the child that was taken.
    pub(super) ancestors: Vec<Step>,
    pub(super) here: Step,
    /// Whether nothing else changes the pages between its finds.
    is_alone: bool,
    /// If so, the root of the tree in which the path still leads to a leaf.
    root: Option<u32>,
    /// That leaf is known to be its tree's last.
    is_in_last_leaf: bool,
    body: Vec<u8>,
    pub(super) balancer: Balancer,
}

impl Default for Position {
    fn default() -> Self {
        let (sort_key, ways, coming, ancestors, here, body, balancer) = Default::default();
        let (kind, is_alone, root) = (Kind::Index, false, None);
        Self {
            sort_key,
            ways,
            coming,
            kind,
            ancestors,
            here,
            is_alone,
            root,
            is_in_last_leaf: false,
            body,
            balancer,
        }
    }
}

pub(super) fn too_deep(page: u32) -> Error {
    damaged(page, "its tree runs in a circle")
}

impl Position {
    /// While it is alone with the pages, each find begins at the leaf where the last one ended.
    pub fn set_alone(&mut self, is_alone: bool) {
        (self.is_alone, self.root) = (is_alone, None);
    }

    /// Starts to load the pages of a window of keys.
    pub fn warm<'a>(
        &mut self,
        pages: &impl Pages,
        keys: impl Iterator<Item = (&'a Tree, &'a [ValueRef<'a>])> + Clone,
    ) {
        if pages.is_cold() {
            super::cold::read_ahead(pages, keys.clone());
        }
        warm(pages, keys, &mut self.ways, &mut self.coming);
    }

    /// Goes on with that. Call it between any two long steps.
    #[inline(always)]
    pub fn keep_warming(&mut self) {
        self.coming.fetch_part();
    }

    /// Gives `None` unless the key's place is plainly in this leaf.
    fn find_here(&mut self, pages: &mut impl Pages, key: Key) -> Result<Option<bool>> {
        let page = self.page(pages)?;
        let place =
            key.search(&page, (self.here.cell + 1).min(page.cells.saturating_sub(1)) as u16);
        let Some(place) = place.filter(|it| it.is_exact || it.cell > 0) else { return Ok(None) };
        if place.cell == page.cells && !self.is_in_last_leaf {
            self.is_in_last_leaf = are_last(pages, self.kind, &self.ancestors)?;
            if !self.is_in_last_leaf {
                return Ok(None);
            }
        }
        self.here.cell = place.cell;
        Ok(Some(place.is_exact))
    }

    /// Goes to the entry with this key, or to where it would be. Says whether there is one.
    pub fn find(
        &mut self,
        pages: &mut impl Pages,
        tree: &Tree,
        key: &[ValueRef<'_>],
    ) -> Result<bool> {
        self.keep_warming();
        if self.root == Some(tree.root)
            && let Some(is_exact) = self.find_here(pages, Key::new(tree, key)?)?
        {
            return Ok(is_exact);
        }
        self.root = None;
        let (key, kind, mut number) = (Key::new(tree, key)?, tree.kind(), tree.root);
        let last = self.here;
        (self.kind, self.balancer.within) = (kind, tree.within);
        self.ancestors.clear();
        self.sort_key.clear();
        put_sort_key(&key, &mut self.sort_key);
        number =
            self.ways.resume(pages, number, &self.sort_key, &mut self.ancestors).unwrap_or(number);
        for _ in 0..MOST_LEVELS {
            let turn = follow(signpost(pages, number), &self.sort_key);
            let guess = match turn {
                Turn::Down(cell, child) => {
                    self.ancestors.push(Step { page: number, cell: cell.into() });
                    number = child;
                    continue;
                }
                Turn::Near(cell) => cell,
                Turn::Unknown if number == last.page => last.cell as u16,
                Turn::Unknown => UNKNOWN,
            };
            self.keep_warming();
            let page = Page::new(pages.read(number)?, kind, number)?;
            self.keep_warming();
            let is_leaf = page.format.is_leaf;
            let (place, child) = match key.search(&page, guess) {
                Some(place) => (place, place.child(&page)),
                None => {
                    let place = key.search_whole(pages, number, guess)?;
                    (place, place.child(&Page::new(pages.read(number)?, kind, number)?))
                }
            };
            if !is_leaf && turn == Turn::Unknown {
                signpost::put_up(pages, tree, number)?;
            }
            self.here = Step { page: number, cell: place.cell };
            number = child.in_page(number)?;
            if number == 0 {
                self.is_in_last_leaf = false;
                self.root = (self.is_alone && is_leaf).then_some(tree.root);
                return Ok(place.is_exact);
            }
            self.ancestors.push(self.here);
        }
        Err(too_deep(number))
    }

    /// Goes on to the last entry under this page, and says whether there is one.
    fn go_to_last(&mut self, pages: &mut impl Pages, mut number: u32) -> Result<bool> {
        self.root = None;
        while self.ancestors.len() < MOST_LEVELS {
            let page = Page::new(pages.read(number)?, self.kind, number)?;
            if page.format.is_leaf {
                self.here = Step { page: number, cell: page.cells.saturating_sub(1) };
                return Ok(page.cells > 0);
            }
            self.ancestors.push(Step { page: number, cell: page.cells });
            number = page.child(page.cells).in_page(number)?;
        }
        Err(too_deep(number))
    }

    /// The highest rowid in a tree, or zero if it is empty.
    pub fn last_rowid(&mut self, pages: &mut impl Pages, tree: &Tree) -> Result<i64> {
        self.kind = tree.kind();
        self.ancestors.clear();
        if !self.go_to_last(pages, tree.root)? {
            return Ok(0);
        }
        Ok(self.page(pages)?.cell(self.here.cell).in_page(self.here.page)?.rowid)
    }

    /// From where an index's key would be, goes to the entry after it. Says whether there is one.
    pub fn go_to_next(&mut self, pages: &mut impl Pages) -> Result<bool> {
        while self.here.cell >= self.page(pages)?.cells {
            self.root = None;
            let Some(parent) = self.ancestors.pop() else { return Ok(false) };
            self.here = parent;
        }
        Ok(true)
    }

    /// The page to blame for a malformed record.
    pub fn page_number(&self) -> u32 {
        self.here.page
    }

    #[inline(always)]
    fn page<'a>(&self, pages: &'a mut impl Pages) -> Result<Page<&'a [u8]>> {
        Page::new(pages.read(self.here.page)?, self.kind, self.here.page)
    }

    /// Makes `record` the entry's.
    pub fn read(&self, pages: &mut impl Pages, record: &mut Vec<u8>) -> Result<()> {
        let page = self.page(pages)?;
        let cell = page.cell(self.here.cell).in_page(self.here.page)?;
        record.clear();
        record.extend_from_slice(cell.local);
        let rest = cell.rest;
        if rest.bytes == 0 { Ok(()) } else { rest.append_to(pages, record) }
    }

    fn chain(&self, pages: &mut impl Pages) -> Result<Chain> {
        Ok(self.page(pages)?.cell(self.here.cell).in_page(self.here.page)?.rest)
    }

    /// Adds the entry whose key was not found.
    pub fn insert(&mut self, pages: &mut impl PagesMut, entry: Entry<'_>) -> Result<()> {
        make_body(pages, self.kind, entry, Chain::default(), &mut self.body)?;
        self.change(pages, Change::Insert)?;
        self.note_key(|out| out.extend_from_slice(entry.record));
        Ok(())
    }

    /// Replaces the entry that was found by one with an equal key.
    pub fn replace(&mut self, pages: &mut impl PagesMut, entry: Entry<'_>) -> Result<()> {
        let old = self.chain(pages)?;
        make_body(pages, self.kind, entry, old, &mut self.body)?;
        self.change(pages, Change::Update)?;
        self.note_key(|out| out.extend_from_slice(entry.record));
        Ok(())
    }

    /// Removes the entry that was found by this key.
    pub fn remove(
        &mut self,
        pages: &mut impl PagesMut,
        tree: &Tree,
        key: &[ValueRef<'_>],
    ) -> Result<()> {
        let old = self.chain(pages)?;
        match self.page(pages)?.child(self.here.cell).in_page(self.here.page)? {
            0 => self.change(pages, Change::Remove)?,
            child => {
                // The entry before it leaves its leaf and takes its place, which may move meanwhile.
                self.ancestors.push(self.here);
                self.go_to_last(pages, child)?;
                let leaf = self.page(pages)?;
                leaf.cell(self.here.cell).in_page(self.here.page)?.body.clone_into(&mut self.body);
                self.change(pages, Change::Remove)?;
                if !self.find(pages, tree, key)? {
                    return Err(damaged(self.here.page, "its tree is out of order"));
                }
                self.change(pages, Change::Replace)?;
            }
        }
        self.note_key(|out| record::encode(key.iter().copied(), out));
        old.release(pages)
    }

    /// If the last change has made its subtree uneven, keeps its key as the way there.
    #[inline(always)]
    fn note_key(&mut self, put_record: impl FnOnce(&mut Vec<u8>)) {
        if let Some(uneven) = self.balancer.uneven.last_mut().filter(|it| it.record.is_empty()) {
            put_record(&mut uneven.record);
        }
    }

    pub fn take_uneven(&mut self) -> Vec<Uneven> {
        std::mem::take(&mut self.balancer.uneven)
    }

    fn change(&mut self, pages: &mut impl PagesMut, change: Change) -> Result<()> {
        self.keep_warming();
        let (Step { page: number, cell }, body) = (self.here, &self.body[..]);
        let page = self.page(pages)?;
        let (format, has_old) = (page.format, change != Change::Insert);
        let old = if has_old { page.cell(cell).in_page(number)?.body } else { &[] };
        if change == Change::Update && old == body {
            return Ok(());
        }
        let before = if has_old { format.cost(old.len()) } else { 0 };
        let after = if change == Change::Remove { 0 } else { format.cost(body.len()) };
        if before != after {
            let used = page.used().and_then(|it| (it + after).checked_sub(before));
            let (used, is_root) = (used.in_page(number)?, self.ancestors.is_empty());
            if used > format.capacity() || after < before && is_sparse(format, used) && !is_root {
                self.root = None;
                let path = (&mut self.ancestors, self.here);
                return self.balancer.change(pages, self.kind, path, change, body);
            }
        }
        let bytes =
            if change == Change::Update { pages.write_values(number) } else { pages.write(number) };
        let mut page = Page::new(bytes?, self.kind, number)?;
        match change {
            Change::Insert => page.insert(cell, 0, body),
            Change::Update | Change::Replace => page.replace(cell, body),
            Change::Remove => page.remove(cell),
        }
        .in_page(number)
    }
}
