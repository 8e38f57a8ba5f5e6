//! The pages that one thread has at hand: those that it has checked, and its copies of those that it changes.

use std::collections::hash_map::Entry;
use std::{io, slice};

use foldhash::HashMap;

use super::base::{Changed, Sheet};
use super::slots::Slots;

/// Unchanged pages are forgotten, and so checked again, after this many.
pub(super) const MOST_PLACES: usize = 1 << 14;
/// A small table stays in the processor's cache from batch to batch.
const KEPT_PLACES: usize = 200;

#[derive(Clone, Copy)]
struct Place {
    bytes: *mut u8,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Lent,
    Copied,
    Changed,
}

/// It never has the first page. Until it is [cleared](Self::clear), each call must give it the same sheet.
pub(super) struct Desk {
    size: usize,
    places: HashMap<u32, Place>,
    /// The one that was last asked for. An edit asks for its leaf several times.
    latest: Option<(u32, Place)>,
    slots: Slots,
    pub most_bytes: usize,
    /// In the order of their first change since the last flush, each with its slot and its place before.
    changed: Vec<(u32, *mut u8, Option<Place>)>,
    /// The pages that were read into slots.
    copied: Vec<u32>,
    /// The sheet may have taken only a part of a flush.
    pub has_failed: bool,
}

// SAFETY: the pointers lead into its own slots, and to pages that do not change while it has them.
unsafe impl Send for Desk {}

impl Desk {
    pub fn new(size: usize, most_bytes: usize) -> Self {
        let (places, changed, copied) = Default::default();
        let slots = Slots::new(size);
        Self { size, places, latest: None, slots, most_bytes, changed, copied, has_failed: false }
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.changed.len() * self.size
    }

    #[inline]
    fn place(&mut self, sheet: &dyn Sheet, page: u32) -> io::Result<Place> {
        match self.latest {
            Some((latest, place)) if latest == page => Ok(place),
            _ => self.look_up(sheet, page).inspect(|place| self.latest = Some((page, *place))),
        }
    }

    fn look_up(&mut self, sheet: &dyn Sheet, page: u32) -> io::Result<Place> {
        let vacant = match self.places.entry(page) {
            Entry::Occupied(place) => return Ok(*place.get()),
            Entry::Vacant(vacant) => vacant,
        };
        Ok(*vacant.insert(match sheet.lend(page)? {
            Some(bytes) => {
                Place { bytes: bytes[..self.size].as_ptr().cast_mut(), kind: Kind::Lent }
            }
            None => {
                let bytes = self.slots.take();
                // SAFETY: the slot is a page long, and not yet in use.
                sheet.read(page, unsafe { slice::from_raw_parts_mut(bytes, self.size) })?;
                self.copied.push(page);
                Place { bytes, kind: Kind::Copied }
            }
        }))
    }

    fn bytes(&self, place: Place) -> &[u8] {
        // SAFETY: a place is a page long, and is forgotten before its bytes go.
        unsafe { slice::from_raw_parts(place.bytes, self.size) }
    }

    #[inline]
    pub fn page(&mut self, sheet: &dyn Sheet, page: u32) -> io::Result<&[u8]> {
        self.place(sheet, page).map(|place| self.bytes(place))
    }

    /// The page, if it is still the sheet's own.
    pub fn lent(&mut self, sheet: &dyn Sheet, page: u32) -> io::Result<Option<&[u8]>> {
        self.place(sheet, page).map(|place| (place.kind == Kind::Lent).then(|| self.bytes(place)))
    }

    pub fn peek<'a>(&'a self, sheet: &'a dyn Sheet, page: u32) -> Option<&'a [u8]> {
        self.places.get(&page).map(|place| self.bytes(*place)).or_else(|| sheet.peek(page))
    }

    /// Since the last flush.
    pub fn has_changed(&self, page: u32) -> bool {
        self.places.get(&page).is_some_and(|it| it.kind == Kind::Changed)
    }

    /// Unless it `keeps` the page's bytes, the caller must set them all.
    pub fn page_mut(
        &mut self,
        sheet: &mut dyn Sheet,
        page: u32,
        keeps: bool,
    ) -> io::Result<&mut [u8]> {
        if self.slots.bytes() / 2 >= self.most_bytes {
            self.flush(sheet)?;
        }
        let old =
            if keeps { Some(self.place(sheet, page)?) } else { self.places.get(&page).copied() };
        let bytes = match old {
            Some(Place { bytes, kind: Kind::Copied | Kind::Changed }) => bytes,
            Some(Place { bytes: lent, kind: Kind::Lent }) if keeps => {
                let bytes = self.slots.take();
                // SAFETY: both are a page long.
                unsafe { bytes.copy_from_nonoverlapping(lent, self.size) };
                bytes
            }
            _ => self.slots.take(),
        };
        if old.is_none_or(|it| it.kind != Kind::Changed) {
            self.latest = None;
            self.places.insert(page, Place { bytes, kind: Kind::Changed });
            self.changed.push((page, bytes, old));
        }
        // SAFETY: the slot is this page's alone, and `self` stays borrowed.
        Ok(unsafe { slice::from_raw_parts_mut(bytes, self.size) })
    }

    /// Leaves the page to another thread, which will set all of its bytes.
    pub fn give_up(&mut self, page: u32) {
        if self.places.remove(&page).is_some() {
            self.latest = None;
            self.changed.retain(|it| it.0 != page);
        }
    }

    /// Call it between reads, which would otherwise take memory without bound.
    #[inline]
    pub fn keep_small(&mut self, sheet: &mut dyn Sheet) -> io::Result<()> {
        if self.places.len() >= MOST_PLACES {
            self.flush(sheet)?;
            self.clear();
        }
        if self.slots.bytes() >= self.most_bytes { self.flush(sheet) } else { Ok(()) }
    }

    /// Gives the sheet the changed pages.
    pub fn flush(&mut self, sheet: &mut dyn Sheet) -> io::Result<()> {
        // SAFETY: each is a slot in use, or a lent page.
        let whole = |bytes: *mut u8| unsafe { slice::from_raw_parts(bytes, self.size) };
        let changed = Vec::from_iter(self.changed.iter().map(|&(page, bytes, old)| {
            let lent = old.filter(|it| it.kind == Kind::Lent).map(|it| whole(it.bytes));
            Changed { page, bytes: whole(bytes), lent }
        }));
        if !changed.is_empty() {
            sheet.write(&changed).inspect_err(|_| self.has_failed = true)?;
        }
        self.latest = None;
        for page in self.changed.drain(..).map(|it| it.0).chain(self.copied.drain(..)) {
            self.places.remove(&page);
        }
        self.slots.clear();
        Ok(())
    }

    /// Forgets every page, changed or not.
    pub fn clear(&mut self) {
        let needed = self.places.len();
        if needed > 0 {
            self.places.clear();
            self.places.shrink_to(KEPT_PLACES.max(2 * needed));
        }
        self.latest = None;
        self.changed.clear();
        self.copied.clear();
        self.slots.clear();
    }

    /// The same at the end of a batch.
    pub fn put_away(&mut self) {
        self.clear();
        self.slots.shrink();
        self.has_failed = false;
    }
}
