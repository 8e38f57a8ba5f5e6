//! Reads a tree in order.

use super::edit::too_deep;
use super::page::Page;
use super::search::{Key, Place, UNKNOWN};
use super::signpost::{Turn, follow, put_sort_key, signpost};
use super::{Entry, Kind, MOST_LEVELS, Tree};
use crate::error::{Parsed, damaged};
use crate::{Pages, Result, ValueRef, order};

/// It keeps copies of the pages on its path, so it must not be used after its tree has changed.
pub struct Cursor {
    tree: Tree,
    /// From the root down. Those from `depth` on are only kept in case they are needed again.
    levels: Vec<Level>,
    /// Zero if it is at no entry.
    depth: usize,
    /// A record that has overflow pages, or the sort key of a seek.
    joined: Vec<u8>,
}

#[derive(Default)]
struct Level {
    number: u32,
    /// Empty while it has only been passed by its signpost.
    bytes: Vec<u8>,
    /// The entry, or the child that was taken.
    cell: usize,
}

impl Cursor {
    pub fn new(tree: &Tree) -> Self {
        Self {
            tree: tree.clone(),
            levels: Vec::with_capacity(8),
            depth: 0,
            joined: Vec::with_capacity(128),
        }
    }

    /// Goes to the first entry, and says whether there is one.
    pub fn first(&mut self, pages: &mut impl Pages) -> Result<bool> {
        self.depth = 0;
        self.enter(pages, self.tree.root)?;
        self.settle(pages)
    }

    /// Goes to the next entry, and says whether there is one.
    pub fn next(&mut self, pages: &mut impl Pages) -> Result<bool> {
        let Some(level) = self.levels[..self.depth].last_mut() else { return Ok(false) };
        level.cell += 1;
        self.settle(pages)
    }

    /// Goes to the first entry that is not before `key`, and says whether it begins with that. The key is
    /// a rowid, or an index's first values, to which no affinity is applied. Near keys cost least.
    pub fn seek(&mut self, pages: &mut impl Pages, key: &[ValueRef<'_>]) -> Result<bool> {
        let mut place = loop {
            if self.depth == 0 {
                self.follow_signposts(pages, key)?;
                break self.search(pages, key, UNKNOWN)?;
            }
            let place = self.search(pages, key, self.levels[self.depth - 1].cell as u16)?;
            if self.depth == 1 || place.is_exact || (1..self.page()?.cells).contains(&place.cell) {
                break place;
            }
            self.leave(pages)?;
        };
        while let child @ 1.. = place.child(&self.page()?).in_page(self.number())? {
            self.enter(pages, child)?;
            place = self.search(pages, key, UNKNOWN)?;
        }
        if place.is_exact || !self.settle(pages)? || key.len() >= self.tree.parts.len() {
            return Ok(place.is_exact);
        }
        let (parts, number) = (self.tree.parts, self.number());
        let order = self.entry(pages)?.and_then(|entry| order::compare(parts, key, entry.record));
        Ok(order.in_page(number)?.is_eq())
    }

    /// The entry that it is at, unless it has passed the last.
    pub fn entry(&mut self, pages: &mut impl Pages) -> Result<Option<Entry<'_>>> {
        let Some(level) = self.levels[..self.depth].last() else { return Ok(None) };
        let page = Page::new(&level.bytes, self.tree.kind(), level.number)?;
        let body = page.body_at(level.cell).and_then(|at| level.bytes.get(at..));
        let cell = body.and_then(|body| page.format.parse(body)).in_page(level.number)?;
        if cell.rest.bytes == 0 {
            return Ok(Some(Entry { rowid: cell.rowid, record: cell.local }));
        }
        cell.local.clone_into(&mut self.joined);
        cell.rest.append_to(pages, &mut self.joined)?;
        Ok(Some(Entry { rowid: cell.rowid, record: &self.joined }))
    }

    #[inline]
    fn number(&self) -> u32 {
        self.levels[self.depth - 1].number
    }

    #[inline(always)]
    fn page(&self) -> Result<Page<&[u8]>> {
        Page::new(&self.levels[self.depth - 1].bytes[..], self.tree.kind(), self.number())
    }

    /// Goes to the key's place in the lowest page of the path.
    fn search(&mut self, pages: &mut impl Pages, key: &[ValueRef], guess: u16) -> Result<Place> {
        let key = Key::new(&self.tree, key)?;
        let place = key.search(&self.page()?, guess);
        let place = place.map_or_else(|| key.search_whole(pages, self.number(), guess), Ok)?;
        self.levels[self.depth - 1].cell = place.cell;
        Ok(place)
    }

    /// Goes from the root to the first page on the key's way that must be read.
    fn follow_signposts(&mut self, pages: &mut impl Pages, key: &[ValueRef]) -> Result<()> {
        self.joined.clear();
        put_sort_key(&Key::new(&self.tree, key)?, &mut self.joined);
        let mut number = self.tree.root;
        while let Turn::Down(cell, child) = follow(signpost(pages, number), &self.joined) {
            self.pass(std::mem::replace(&mut number, child), cell.into())?;
        }
        self.enter(pages, number)
    }

    /// Adds a page to the path, without reading it.
    fn pass(&mut self, number: u32, cell: usize) -> Result<()> {
        if self.depth == MOST_LEVELS {
            self.depth = 0;
            return Err(too_deep(number));
        }
        self.levels.resize_with(self.levels.len().max(self.depth + 1), Level::default);
        let level = &mut self.levels[self.depth];
        if level.number != number {
            level.bytes.clear();
        }
        (level.number, level.cell) = (number, cell);
        self.depth += 1;
        Ok(())
    }

    /// Makes sure of the bytes of the path's lowest page, if it has any pages.
    #[inline]
    fn load(&mut self, pages: &mut impl Pages) -> Result<()> {
        if let Some(level) = self.levels[..self.depth].last_mut().filter(|it| it.bytes.is_empty()) {
            pages.read(level.number).inspect_err(|_| self.depth = 0)?.clone_into(&mut level.bytes);
        }
        Ok(())
    }

    /// Takes the lowest page off the path.
    fn leave(&mut self, pages: &mut impl Pages) -> Result<()> {
        self.depth -= 1;
        self.load(pages)
    }

    /// Adds a page to the path, at its start.
    fn enter(&mut self, pages: &mut impl Pages, number: u32) -> Result<()> {
        self.pass(number, 0)?;
        self.load(pages)?;
        match self.page()?.cells == 0 && self.depth > 1 {
            true => Err(damaged(number, "it is empty, and not a root")),
            false => Ok(()),
        }
    }

    /// From the start of a child, or from a place in a leaf, goes on to the first entry.
    fn settle(&mut self, pages: &mut impl Pages) -> Result<bool> {
        loop {
            let cell = |cursor: &Self| cursor.levels[cursor.depth - 1].cell;
            while let child @ 1.. = self.page()?.child(cell(self)).in_page(self.number())? {
                self.enter(pages, child)?;
            }
            let leaf = self.depth;
            while self.depth > 0 && cell(self) >= self.page()?.cells {
                self.leave(pages)?;
            }
            if self.depth == 0 || self.depth == leaf || self.tree.kind() == Kind::Index {
                return Ok(self.depth > 0);
            }
            self.levels[self.depth - 1].cell += 1;
        }
    }
}
