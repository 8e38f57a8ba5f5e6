//! Finds a key among one page's cells.

use std::cmp::Ordering;

use super::lead::Lead;
use super::page::Page;
use super::{Kind, Tree};
use crate::error::Parsed;
use crate::order::{self, Part};
use crate::{Error, Pages, Result, ValueRef};

/// Stands for no guess of a key's place.
pub(super) const UNKNOWN: u16 = u16::MAX;

#[derive(Clone, Copy)]
pub(super) enum Key<'a> {
    Rowid(i64),
    /// A prefix of an index's key comes before every entry that begins with it.
    Values(&'a [Part], &'a [ValueRef<'a>], Lead),
}

/// The first cell that is not before a key, and whether it has that key.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub cell: usize,
    pub is_exact: bool,
}

impl<'a> Key<'a> {
    #[inline]
    pub fn new(tree: &'a Tree, values: &'a [ValueRef<'a>]) -> Result<Self> {
        match (tree.kind(), values) {
            (Kind::Index, _) => Ok(Self::Values(tree.parts, values, Lead::of(tree.parts, values))),
            (Kind::Rowid, [ValueRef::Integer(rowid)]) => Ok(Self::Rowid(*rowid)),
            (Kind::Rowid, _) => Err(Error::Misuse("a rowid must be one integer")),
        }
    }

    #[inline]
    pub fn kind(self) -> Kind {
        if matches!(self, Self::Rowid(_)) { Kind::Rowid } else { Kind::Index }
    }

    #[inline(always)]
    fn compare(self, rowid: i64, record: &[u8]) -> Option<Ordering> {
        match self {
            Self::Rowid(key) => Some(key.cmp(&rowid)),
            Self::Values(parts, key, _) => match order::compare(parts, key, record)? {
                Ordering::Equal if key.len() < parts.len() => Some(Ordering::Less),
                order => Some(order),
            },
        }
    }

    /// Gives `None` if the page alone cannot tell, since a key overflows or the page is damaged.
    pub fn search(&self, page: &Page<&[u8]>, guess: u16) -> Option<Place> {
        // Each kind of lead gets a loop of its own.
        match *self {
            Self::Values(.., lead @ Lead::String(..)) => self.search_by(lead, page, guess),
            Self::Values(.., lead @ Lead::Integer(_)) => self.search_by(lead, page, guess),
            _ => bisect(
                page.cells,
                guess,
                #[inline(always)]
                |at| self.compare_cell(page, at).ok_or(()),
            )
            .ok(),
        }
    }

    #[inline(always)]
    fn search_by(&self, lead: Lead, page: &Page<&[u8]>, guess: u16) -> Option<Place> {
        #[inline(never)]
        fn whole(key: &Key<'_>, page: &Page<&[u8]>, at: usize) -> Option<Ordering> {
            key.compare_cell(page, at)
        }
        let (format, bytes) = (page.format, page.bytes());
        bisect(
            page.cells,
            guess,
            #[inline(always)]
            |at| {
                let body = page.body_at(at).and_then(|body| bytes.get(body..));
                match body.and_then(|body| lead.compare(format, body)) {
                    Some(order) => Ok(order),
                    None => whole(self, page, at).ok_or(()),
                }
            },
        )
        .ok()
    }

    #[inline(always)]
    fn compare_cell(&self, page: &Page<&[u8]>, at: usize) -> Option<Ordering> {
        let cell = page.cell(at)?;
        self.compare(cell.rowid, cell.local)
    }

    /// The same, with the help of overflow pages.
    #[cold]
    pub fn search_whole(self, pages: &mut impl Pages, number: u32, guess: u16) -> Result<Place> {
        let page = Page::new(pages.read(number)?.to_vec(), self.kind(), number)?;
        bisect(page.cells, guess, |at| {
            let cell = page.cell(at).in_page(number)?;
            if let Some(order) = self.compare(cell.rowid, cell.local) {
                return Ok(order);
            }
            let mut record = cell.local.to_vec();
            cell.rest.append_to(pages, &mut record)?;
            self.compare(cell.rowid, &record).in_page(number)
        })
    }
}

/// A right guess costs two comparisons at most.
#[inline(always)]
fn bisect<E>(
    cells: usize,
    guess: u16,
    mut compare: impl FnMut(usize) -> Result<Ordering, E>,
) -> Result<Place, E> {
    let (mut low, mut high, mut is_guess) = (0, cells, guess != UNKNOWN);
    let mut at = if is_guess { usize::from(guess).min(cells.saturating_sub(1)) } else { cells / 2 };
    while low < high {
        let beside;
        (low, high, beside) = match compare(at)? {
            Ordering::Equal => return Ok(Place { cell: at, is_exact: true }),
            Ordering::Less => (low, at, at.wrapping_sub(1)),
            Ordering::Greater => (at + 1, high, at + 1),
        };
        at = if std::mem::take(&mut is_guess) { beside } else { (low + high) / 2 };
    }
    Ok(Place { cell: low, is_exact: false })
}

impl Place {
    /// The child in which the search goes on, or zero if it ends in this page.
    #[inline(always)]
    pub fn child(self, page: &Page<&[u8]>) -> Option<u32> {
        let is_here = self.is_exact && page.format.kind == Kind::Index;
        if is_here { Some(0) } else { page.child(self.cell) }
    }
}
