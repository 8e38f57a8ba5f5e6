//! Changes that move cells between pages. A page that is too full or too empty pools its cells with
//! its siblings', and they are dealt out again. That changes their parent, which may need the same.

use std::ops::Range;

use smallvec::SmallVec;

use super::Kind;
use super::mend::Uneven;
use super::page::{Format, Page};
use crate::error::{Parsed, damaged};
use crate::record::put_varint;
use crate::{Pages, PagesMut, Result, free};

#[derive(Clone, Copy, Default)]
pub(super) struct Step {
    pub page: u32,
    pub cell: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Change {
    Insert,
    /// By an entry with an equal key.
    Update,
    Replace,
    Remove,
}

/// Whether a page that has shrunk to this should join its siblings.
pub(super) fn is_sparse(format: Format, used: usize) -> bool {
    used < format.page_size / 3
}

type Few<T> = SmallVec<[T; 6]>;

#[derive(Clone)]
struct Cell {
    child: u32,
    /// In the balancer's arena.
    body: Range<usize>,
}

/// A page's contents, of any size.
struct Node {
    format: Format,
    cells: Vec<Cell>,
    right: u32,
}

impl Node {
    fn child(&self, at: usize) -> u32 {
        self.cells.get(at).map_or(self.right, |cell| cell.child)
    }

    fn cost(&self, at: usize) -> usize {
        self.format.cost(self.cells[at].body.len())
    }

    fn used(&self) -> usize {
        (0..self.cells.len()).map(|at| self.cost(at)).sum()
    }

    /// The cells for each of as few pages as will do. Unless `evenly`, the first pages are left full.
    fn deal(&self, evenly: bool) -> Few<Range<usize>> {
        let skip = usize::from(self.format.gives_dividers());
        let (mut hands, mut start, mut used) = (Few::new(), 0, 0);
        for at in 0..self.cells.len() {
            if used + self.cost(at) > self.format.capacity() {
                hands.push((start..at, used));
                (start, used) = (at + skip, 0);
            }
            used += if at < start { 0 } else { self.cost(at) };
        }
        hands.push((start..self.cells.len(), used));
        for at in (1..hands.len()).rev() {
            let [.., (left, in_left), (right, in_right)] = &mut hands[..=at] else { continue };
            while left.len() > 1 {
                let (out, into) = (self.cost(left.end - 1), self.cost(right.start - 1));
                if *in_right > 0 && (!evenly || *in_right + into > *in_left - out) {
                    break;
                }
                (left.end, *in_left) = (left.end - 1, *in_left - out);
                (right.start, *in_right) = (right.start - 1, *in_right + into);
            }
        }
        hands.into_iter().map(|(cells, _)| cells).collect()
    }
}

#[derive(Default)]
pub(super) struct Balancer {
    arena: Vec<u8>,
    /// The root of the whole tree, while paths begin at the first page of a subtree.
    pub within: Option<u32>,
    pub uneven: Vec<Uneven>,
}

impl Balancer {
    /// Changes the cell at the end of a path, and as many pages as that needs.
    pub fn change(
        &mut self,
        pages: &mut impl PagesMut,
        kind: Kind,
        (ancestors, here): (&mut Vec<Step>, Step),
        change: Change,
        body: &[u8],
    ) -> Result<()> {
        body.clone_into(&mut self.arena);
        let mut node = self.load(pages, kind, here.page)?;
        let had = node.used();
        let appends = here.cell == node.cells.len() && are_last(pages, kind, ancestors)?;
        match change {
            Change::Insert => node.cells.insert(here.cell, Cell { child: 0, body: 0..body.len() }),
            Change::Update | Change::Replace => node.cells[here.cell].body = 0..body.len(),
            Change::Remove => drop(node.cells.remove(here.cell)),
        }
        self.settle(pages, ancestors, (here.page, node), had, appends)
    }

    /// Puts the cells of an index's inner page in the place that it has in its parent, and frees it.
    pub fn graft(
        &mut self,
        pages: &mut impl PagesMut,
        ancestors: &mut Vec<Step>,
        child: u32,
    ) -> Result<()> {
        self.arena.clear();
        let Step { page: number, cell } = ancestors.pop().in_page(child)?;
        let node = self.load(pages, Kind::Index, child)?;
        let mut parent = self.load(pages, Kind::Index, number)?;
        *parent.cells.get_mut(cell).map_or(&mut parent.right, |it| &mut it.child) = node.right;
        parent.cells.splice(cell..cell, node.cells);
        free::release(pages, child)?;
        self.settle(pages, ancestors, (number, parent), 0, false)
    }

    /// Has an index's page that has no cells join its siblings.
    pub fn join(
        &mut self,
        pages: &mut impl PagesMut,
        ancestors: &mut Vec<Step>,
        number: u32,
    ) -> Result<()> {
        self.arena.clear();
        let node = self.load(pages, Kind::Index, number)?;
        self.settle(pages, ancestors, (number, node), 1, false)
    }

    /// By how many levels the subtree at this page has grown, if paths begin at one. It counts as uneven from now on.
    fn growth(&mut self, top: u32) -> Option<&mut u32> {
        let root = self.within?;
        let at = self.uneven.iter().position(|it| it.top == top).unwrap_or(self.uneven.len());
        if at == self.uneven.len() {
            self.uneven.push(Uneven { root, top, levels: 0, record: Vec::new() });
        }
        Some(&mut self.uneven[at].levels)
    }

    /// Writes a page that `had` so many bytes, and changes its siblings and ancestors as far as that needs.
    fn settle(
        &mut self,
        pages: &mut impl PagesMut,
        ancestors: &mut Vec<Step>,
        (mut number, mut node): (u32, Node),
        mut had: usize,
        appends: bool,
    ) -> Result<()> {
        let kind = node.format.kind;
        loop {
            let (format, used) = (node.format, node.used());
            let fits = used <= format.capacity();
            let (mut parent, at) = match ancestors.pop() {
                Some(step) if !fits || used < had && is_sparse(format, used) => {
                    number = step.page;
                    (self.load(pages, kind, number)?, step.cell)
                }
                // The root keeps its number, so its cells move down.
                None if !fits => {
                    self.growth(number).into_iter().for_each(|levels| *levels += 1);
                    let format = Format { is_leaf: false, ..format };
                    (Node { format, cells: Vec::new(), right: free::allocate(pages)? }, 0)
                }
                None if used == 0 && !format.is_leaf => {
                    match self.growth(number) {
                        Some(0) => return self.save(pages, number, &node, 0..0),
                        Some(levels) => *levels -= 1,
                        None => {}
                    }
                    let only = self.load(pages, kind, node.right)?;
                    self.save(pages, number, &only, 0..only.cells.len())?;
                    return free::release(pages, node.right);
                }
                _ => return self.save(pages, number, &node, 0..node.cells.len()),
            };
            had = parent.used();
            self.share(pages, &mut parent, at, node, appends)?;
            node = parent;
        }
    }

    fn load(&mut self, pages: &mut impl Pages, kind: Kind, number: u32) -> Result<Node> {
        let (page, base) = (Page::new(pages.read(number)?, kind, number)?, self.arena.len());
        self.arena.extend_from_slice(page.bytes());
        let mut cells = Vec::with_capacity(page.cells + 2);
        for at in 0..page.cells {
            let cell = || {
                let start = base + page.body_at(at)?;
                Some(Cell {
                    child: page.child(at)?,
                    body: start..start + page.cell(at)?.body.len(),
                })
            };
            cells.push(cell().in_page(number)?);
        }
        Ok(Node { format: page.format, cells, right: page.child(page.cells).in_page(number)? })
    }

    fn save(
        &self,
        pages: &mut impl PagesMut,
        number: u32,
        node: &Node,
        cells: Range<usize>,
    ) -> Result<()> {
        let mut page = Page::empty(pages.fresh(number)?, node.format);
        page.set_right(node.child(cells.end));
        let append = |cell: &Cell| page.append(cell.child, &self.arena[cell.body.clone()]);
        node.cells[cells].iter().try_for_each(append).in_page(number)
    }

    /// Deals out `node`, which is the parent's child `at`, together with up to two siblings. A tree that
    /// grows at its end leaves its full pages alone.
    fn share(
        &mut self,
        pages: &mut impl PagesMut,
        parent: &mut Node,
        at: usize,
        node: Node,
        appends: bool,
    ) -> Result<()> {
        let last = if appends { at } else { at.max(1) + 1 }.min(parent.cells.len());
        let first = if appends { last } else { last.saturating_sub(2) };
        let mut numbers = Few::from_iter((first..=last).map(|child| parent.child(child)));
        let (format, cells) = (node.format, Vec::with_capacity(4 * node.cells.len()));
        let (mut pool, mut node) = (Node { format, cells, right: 0 }, Some(node));
        for (child, &number) in (first..).zip(&numbers) {
            let sibling = node.take_if(|_| child == at);
            let sibling = sibling.map_or_else(|| self.load(pages, format.kind, number), Ok)?;
            if sibling.format != format || numbers[..child - first].contains(&number) {
                return Err(damaged(number, "it does not belong beside its siblings"));
            }
            pool.cells.extend(sibling.cells);
            pool.right = sibling.right;
            if child < last && format.gives_dividers() {
                pool.cells.push(Cell { child: sibling.right, ..parent.cells[child].clone() });
            }
        }

        let (hands, mut dividers) = (pool.deal(!appends), Few::new());
        while numbers.len() < hands.len() {
            numbers.push(free::allocate(pages)?);
        }
        numbers.drain(hands.len()..).try_for_each(|number| free::release(pages, number))?;
        for (hand, &number) in hands.into_iter().zip(&numbers) {
            if hand.end < pool.cells.len() {
                let body = self.divider(&pool, hand.end).in_page(number)?;
                dividers.push(Cell { child: number, body });
            } else {
                *parent.cells.get_mut(last).map_or(&mut parent.right, |it| &mut it.child) = number;
            }
            self.save(pages, number, &pool, hand)?;
        }
        parent.cells.splice(first..last, dividers);
        Ok(())
    }

    /// The body that the parent gets for a page whose cells end before `end`.
    fn divider(&mut self, pool: &Node, end: usize) -> Option<Range<usize>> {
        if pool.format.gives_dividers() {
            return Some(pool.cells[end].body.clone());
        }
        let rowid = pool.format.parse(&self.arena[pool.cells[end - 1].body.clone()])?.rowid;
        let start = self.arena.len();
        put_varint(&mut self.arena, rowid.cast_unsigned());
        Some(start..self.arena.len())
    }
}

/// Whether each step took its page's last child.
pub(super) fn are_last(pages: &mut impl Pages, kind: Kind, steps: &[Step]) -> Result<bool> {
    for step in steps {
        if step.cell < Page::new(pages.read(step.page)?, kind, step.page)?.cells {
            return Ok(false);
        }
    }
    Ok(true)
}
