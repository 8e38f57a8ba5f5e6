//! Small summaries of inner pages, by which a search passes them without reading them.
//!
//! An inner page of a table holds whole rows, so fetching and checking one costs as much as a leaf does. Its
//! signpost has twelve bytes for each cell: the child, and the eight bytes of the sort key that follow what all
//! the cells have in common. `journal/signposts.md` has the figures.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::{HashMap, HashSet};

use super::page::Page;
use super::search::{Key, UNKNOWN};
use super::warm::prefetch;
use super::{Kind, Tree};
use crate::order::compare_bytes;
use crate::{Pages, record};

/// About what the inner pages of a file of 1.5 GB take. Past this they all go, and are made again.
const MOST_BYTES: usize = 12 << 20;
/// What one takes besides its own bytes.
const ENTRY_BYTES: usize = 48;
const MOST_SHARED: usize = u8::MAX as usize;
const MARK: usize = size_of::<u64>();
const CHILD: usize = size_of::<u32>();

/// Their owner must [`forget`](Self::forget) each page that changes.
#[derive(Clone, Default)]
pub struct Signposts {
    /// The number of values in a key, the length of what the keys share, those bytes, a mark for each
    /// cell, and the children. It is empty for a page that must be read, since a key overflows.
    by_page: ByPage,
    bytes: usize,
    pub(super) edition: Edition,
    /// If it is a [branch](Self::branch), those that it began with, and the pages that have lost theirs.
    trunk: Option<(Arc<ByPage>, HashSet<u32>)>,
}

type ByPage = HashMap<u32, Box<[u8]>>;

/// Stays the same only until a signpost is dropped. No two sets of them share one, not even clones.
pub(super) struct Edition(pub u64);

impl Default for Edition {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

impl Clone for Edition {
    fn clone(&self) -> Self {
        Self::default()
    }
}

/// What is known of a key's way through a page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    /// The cell before which it goes down, and that child.
    Down(u16, u32),
    /// Only the page can tell. Its search should begin at this cell.
    Near(u16),
    Unknown,
}

impl Signposts {
    #[inline]
    pub fn forget(&mut self, page: u32) {
        if let Some(old) = self.by_page.remove(&page) {
            self.bytes -= old.len() + ENTRY_BYTES;
            self.edition = Edition::default();
        }
        if let Some((shared, forgotten)) = &mut self.trunk
            && shared.contains_key(&page)
            && forgotten.insert(page)
        {
            self.edition = Edition::default();
        }
    }

    #[inline(always)]
    fn get(&self, page: u32) -> Option<&[u8]> {
        let shared = || {
            let (shared, forgotten) = self.trunk.as_ref()?;
            shared.get(&page).filter(|_| !forgotten.contains(&page))
        };
        self.by_page.get(&page).or_else(shared).map(|it| &**it)
    }

    /// Lends them all to so many threads, each of which changes other pages. They must be
    /// [rejoined](Self::rejoin).
    pub fn branch(&mut self, count: usize) -> Vec<Self> {
        let shared = Arc::new(std::mem::take(&mut self.by_page));
        self.trunk = Some((shared, HashSet::default()));
        (0..count).map(|_| Self { trunk: self.trunk.clone(), ..Self::default() }).collect()
    }

    /// Gives the pages that have got a signpost meanwhile.
    pub fn rejoin(&mut self, mut branches: Vec<Self>) -> Vec<u32> {
        let forgotten = branches.iter_mut().filter_map(|it| it.trunk.take()).flat_map(|it| it.1);
        let (forgotten, mut added) = (Vec::from_iter(forgotten), Vec::new());
        if let Some((shared, _)) = self.trunk.take() {
            self.by_page = Arc::unwrap_or_clone(shared);
        }
        forgotten.into_iter().for_each(|page| self.forget(page));
        for (page, signpost) in branches.into_iter().flat_map(|it| it.by_page) {
            self.insert(page, signpost);
            added.push(page);
        }
        added
    }

    pub fn retain(&mut self, is_kept: impl Fn(u32) -> bool) {
        for (_, old) in self.by_page.extract_if(|page, _| !is_kept(*page)) {
            self.bytes -= old.len() + ENTRY_BYTES;
            self.edition = Edition::default();
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    fn insert(&mut self, page: u32, signpost: Box<[u8]>) {
        self.forget(page);
        if self.bytes >= MOST_BYTES {
            *self = Self { trunk: self.trunk.take(), ..Self::default() };
        }
        self.bytes += signpost.len() + ENTRY_BYTES;
        self.by_page.insert(page, signpost);
    }
}

/// A page's signpost, which starts on its way into the processor's cache.
#[inline(always)]
pub(super) fn signpost(pages: &impl Pages, page: u32) -> Option<&[u8]> {
    pages.signposts()?.get(page).inspect(|it| prefetch(it)).filter(|_| pages.trusts_signpost(page))
}

/// `key` is as [`put_sort_key`] wrote it.
///
/// One index is searched by all its values, and by those that are unique. So only the page can tell
/// about a cell that begins with the key, and a signpost of fewer values than the key has is no use.
#[inline]
pub(super) fn follow(signpost: Option<&[u8]>, key: &[u8]) -> Turn {
    let (all, (shared, rest), key) = match (signpost, key) {
        (Some([]), _) => return Turn::Near(UNKNOWN),
        (Some([known, len, rest @ ..]), [values, key @ ..]) if values <= known => {
            (rest, rest.split_at((*len).into()), key)
        }
        _ => return Turn::Unknown,
    };
    let (marks, children) = rest.split_at(rest.len() / (MARK + CHILD) * MARK);
    let (marks, len) = (marks.as_chunks().0, key.len() - MARK);
    let common = shared.len().min(len);
    let order = match all.first_chunk().filter(|_| common <= MARK) {
        Some(first) => {
            let part = |word: u64| word.unbounded_shr(8 * (MARK - common) as u32);
            part(mark_at(key, 0)).cmp(&part(u64::from_be_bytes(*first)))
        }
        None => compare_bytes(&key[..common], &shared[..common]),
    };
    let cell = match order {
        Ordering::Less => 0,
        Ordering::Greater => marks.len(),
        Ordering::Equal => {
            let least = mark_at(key, common);
            let most = least | u64::MAX.unbounded_shr(8 * MARK.min(len - common) as u32);
            let cell = marks.partition_point(|it| u64::from_ne_bytes(*it) < least);
            if marks.get(cell).is_some_and(|it| u64::from_ne_bytes(*it) <= most) {
                return Turn::Near(cell as u16);
            }
            cell
        }
    };
    Turn::Down(cell as u16, u32::from_ne_bytes(children.as_chunks().0[cell]))
}

#[inline(always)]
fn mark_at(key: &[u8], at: usize) -> u64 {
    u64::from_be_bytes(key[at..at + MARK].as_chunks().0[0])
}

/// Appends the number of the key's values, bytes that sort as it does, and a mark's worth of zeros.
#[inline]
pub(super) fn put_sort_key(key: &Key<'_>, out: &mut Vec<u8>) {
    match *key {
        Key::Rowid(rowid) => {
            out.push(0);
            put_rowid(rowid, out);
        }
        Key::Values(parts, values, _) => {
            out.push(values.len().try_into().unwrap_or(u8::MAX));
            parts.iter().zip(values).for_each(|(part, value)| part.put_sort_key(*value, out));
        }
    }
    out.extend_from_slice(&[0; MARK]);
}

fn put_rowid(rowid: i64, out: &mut Vec<u8>) {
    out.extend_from_slice(&(rowid ^ i64::MIN).to_be_bytes());
}

/// Makes the signpost of an inner page, if the pages would keep it.
#[cold]
pub(super) fn put_up(pages: &mut impl Pages, tree: &Tree, number: u32) -> crate::Result<()> {
    if pages.signposts_for(number).is_some() {
        let signpost = summarise(tree, &Page::new(pages.read(number)?, tree.kind(), number)?);
        if let Some(signposts) = pages.signposts_for(number) {
            signposts.insert(number, signpost.unwrap_or_default());
        }
    }
    Ok(())
}

fn summarise(tree: &Tree, page: &Page<&[u8]>) -> Option<Box<[u8]>> {
    let put_key = |cell, out: &mut Vec<u8>| {
        let cell = page.cell(cell)?;
        out.clear();
        if tree.kind() == Kind::Rowid {
            put_rowid(cell.rowid, out);
        }
        let mut values = record::values(cell.local);
        for part in tree.parts {
            part.put_sort_key(values.next()?, out);
        }
        out.extend_from_slice(&[0; MARK]);
        Some(())
    };
    let [mut first, mut key] = [(); 2].map(|()| Vec::with_capacity(MOST_SHARED));
    put_key(0, &mut first)?;
    put_key(page.cells - 1, &mut key)?;
    let most = MOST_SHARED.min(first.len().min(key.len()) - MARK);
    let shared = &first[..first[..most].iter().zip(&key).take_while(|(a, b)| a == b).count()];
    let mut out = Vec::with_capacity(2 + shared.len() + page.cells * (MARK + CHILD) + CHILD);
    out.extend([u8::try_from(tree.parts.len() + 1).ok()? - 1, shared.len() as u8]);
    out.extend_from_slice(shared);
    for cell in 0..page.cells {
        // Otherwise the page is out of order.
        put_key(cell, &mut key).filter(|()| key[..key.len() - MARK].starts_with(shared))?;
        out.extend_from_slice(&mark_at(&key, shared.len()).to_ne_bytes());
    }
    for cell in 0..=page.cells {
        out.extend_from_slice(&page.child(cell)?.to_ne_bytes());
    }
    Some(out.into())
}
