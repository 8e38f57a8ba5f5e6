//! The pages as the writer's open batch has made them.
//!
//! SQLite and the direct editor take turns at the same pages. To SQLite they are an ordinary
//! [file](sql), and what it commits there only joins the batch. The batch goes to its [`Base`] as
//! one commit. `journal/applier.md` has the designs that lost.
#![allow(unsafe_code)]

mod joint;
mod journal;
mod slots;
mod sql;

use std::collections::hash_map::Entry;
use std::{io, slice};

use foldhash::HashMap;
use meshrow_pages::Signposts;
use meshrow_pages::header::{SCHEMA_COOKIE, VERSIONS};

pub(crate) use self::joint::Joint;
use self::slots::Slots;
pub(crate) use self::sql::connect;
use crate::Error;
use crate::integrity::checksums::is_lock_page;
use crate::integrity::seal;

/// Unchanged pages are forgotten, and so checked again, after this many.
const MOST_PLACES: usize = 1 << 14;
/// A small table stays in the processor's cache from batch to batch.
const KEPT_PLACES: usize = 200;

/// The committed pages, and where a batch goes. A page that fails its check gives
/// [`io::ErrorKind::InvalidData`].
///
/// # Safety
/// What `lend` gives must stay readable, and the same, until the next `begin` or change of `version`,
/// or until a batch that has written that page is committed.
pub(crate) unsafe trait Base: Send {
    fn page_size(&self) -> usize;
    /// Changed pages are written early once they take this much memory.
    fn most_unwritten(&self) -> usize;
    /// Changes with each commit, whoever makes it.
    fn version(&self) -> u32;
    /// The last version that changed any page but the first. `None` if there is no telling, between batches.
    fn last_change(&self) -> Option<u32> {
        None
    }
    /// Whether a commit after this version may have written the page.
    fn has_changed(&self, _page: u32, _since: u32) -> bool {
        true
    }
    /// The page where it lies, if that is in memory.
    fn lend(&self, page: u32) -> io::Result<Option<&[u8]>>;
    /// The same with no check, as a hint of what to load.
    fn peek(&self, page: u32) -> Option<&[u8]>;
    /// Starts to load what says where the page lies.
    fn expect(&self, _page: u32) {}
    /// Includes what the open batch has written. A page that nobody has written is all zeros.
    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()>;

    fn begin(&mut self) -> io::Result<()>;
    /// Takes any pages but the first. One may come again in a later call.
    fn write(&mut self, pages: &[Changed<'_>]) -> io::Result<()>;
    fn has_written(&self, page: u32) -> bool;
    /// Ends the batch, with the first page.
    fn commit(&mut self, first: &[u8]) -> io::Result<()>;
    fn roll_back(&mut self);
}

pub(crate) struct Changed<'a> {
    pub page: u32,
    pub bytes: &'a [u8],
    /// What the base had lent for it.
    pub lent: Option<&'a [u8]>,
}

pub(crate) type Shared = Joint<Pager>;

/// A page that has been checked.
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

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    /// SQL is writing between batches, and its commit will be shown at once.
    Alone,
    Batch,
}

pub(crate) struct Pager {
    base: Box<dyn Base>,
    size: usize,
    state: State,
    /// The base's version that `first` comes from.
    version: Option<u32>,
    /// As SQLite is to see it. Its count of changes is the pager's own.
    first: Box<[u8]>,
    /// The database's length before the batch.
    old_len: u32,
    places: HashMap<u32, Place>,
    /// The one that was last asked for. An edit asks for its leaf several times.
    latest: Option<(u32, Place)>,
    signposts: Signposts,
    /// The base's last change, and the count of schema changes, that they are known to agree with.
    signposted: (Option<u32>, u64),
    /// The pages that may have got one since the batch first changed anything.
    newly_signposted: Vec<u32>,
    slots: Slots,
    most_bytes: usize,
    /// In the order of their first change since the last flush, each with its slot and its place before.
    changed: Vec<(u32, *mut u8, Option<Place>)>,
    /// The pages that were read into slots.
    copied: Vec<u32>,
    has_changes: bool,
    /// The pages are halfway through a change, so the batch can only be rolled back.
    is_torn: bool,
    /// Counts the changes of the schema, and their rollbacks.
    schema_changes: u64,
    /// That count before the batch.
    old_schema_changes: u64,
    sql: sql::Session,
}

// SAFETY: the pointers lead into its own slots and its own base.
unsafe impl Send for Pager {}

impl Pager {
    pub fn new(base: impl Base + 'static) -> Shared {
        let size = base.page_size();
        Joint::new(Self {
            most_bytes: base.most_unwritten(),
            base: Box::new(base),
            size,
            state: State::Idle,
            version: None,
            first: vec![0; size].into(),
            old_len: 0,
            places: HashMap::default(),
            latest: None,
            signposts: Signposts::default(),
            signposted: (None, 0),
            newly_signposted: Vec::new(),
            slots: Slots::new(size),
            changed: Vec::new(),
            copied: Vec::new(),
            has_changes: false,
            is_torn: false,
            schema_changes: 0,
            old_schema_changes: 0,
            sql: sql::Session::default(),
        })
    }

    pub fn is_in_batch(&self) -> bool {
        self.state == State::Batch
    }

    /// Differs whenever the schema does, as of SQLite's last commit.
    pub fn schema_changes(&self) -> u64 {
        self.schema_changes
    }

    pub fn has_changed_schema(&self) -> bool {
        self.is_in_batch() && self.schema_changes != self.old_schema_changes
    }

    /// The changed pages that the base has yet to get.
    pub fn unflushed_bytes(&self) -> u64 {
        (self.changed.len() * self.size) as u64
    }

    pub fn begin(&mut self) -> io::Result<()> {
        self.enter(State::Batch)
    }

    fn enter(&mut self, state: State) -> io::Result<()> {
        assert!(self.state == State::Idle, "one batch at a time");
        self.refresh()?;
        self.forget_places();
        self.base.begin()?;
        self.review_signposts();
        (self.state, self.version) = (state, Some(self.base.version()));
        (self.old_len, self.old_schema_changes) = (seal::pages(&self.first), self.schema_changes);
        Ok(())
    }

    /// Drops those of the pages that commits have changed past the pager.
    fn review_signposts(&mut self) {
        let (now, len) = ((self.base.last_change(), self.schema_changes), seal::pages(&self.first));
        match std::mem::replace(&mut self.signposted, now) {
            then @ (Some(_), _) if then == now => {}
            // An install may put pages straight into the file, but it counts as a change of schema.
            (Some(since), schema_changes) if schema_changes == now.1 => {
                self.signposts.retain(|page| page <= len && !self.base.has_changed(page, since));
            }
            _ => self.signposts.clear(),
        }
    }

    /// Catches up with commits that went past the pager, and with a rollback.
    fn refresh(&mut self) -> io::Result<()> {
        let version = Some(self.base.version());
        if self.state == State::Idle && self.version != version {
            self.forget_places();
            let mut first = vec![0; self.size];
            self.base.read(1, &mut first)?;
            // SQLite then looks for no write-ahead log.
            first[VERSIONS].fill(1);
            seal::set_changes(&mut first, seal::changes(&self.first));
            self.set_first(&first);
            (self.version, self.sql.is_stale) = (version, true);
        }
        Ok(())
    }

    fn set_first(&mut self, first: &[u8]) {
        self.schema_changes += u64::from(self.first[SCHEMA_COOKIE] != first[SCHEMA_COOKIE]);
        self.first.copy_from_slice(first);
    }

    /// Any page but the first.
    #[inline]
    fn place(&mut self, page: u32) -> io::Result<Place> {
        match self.latest {
            Some((latest, place)) if latest == page => Ok(place),
            _ => self.look_up(page).inspect(|place| self.latest = Some((page, *place))),
        }
    }

    fn look_up(&mut self, page: u32) -> io::Result<Place> {
        let vacant = match self.places.entry(page) {
            Entry::Occupied(place) => return Ok(*place.get()),
            Entry::Vacant(vacant) => vacant,
        };
        Ok(*vacant.insert(match self.base.lend(page)? {
            Some(bytes) => {
                Place { bytes: bytes[..self.size].as_ptr().cast_mut(), kind: Kind::Lent }
            }
            None => {
                let bytes = self.slots.take();
                // SAFETY: the slot is a page long, and not yet in use.
                self.base.read(page, unsafe { slice::from_raw_parts_mut(bytes, self.size) })?;
                self.copied.push(page);
                Place { bytes, kind: Kind::Copied }
            }
        }))
    }

    #[inline]
    pub fn page(&mut self, page: u32) -> io::Result<&[u8]> {
        if page == 1 {
            return Ok(&self.first);
        }
        // SAFETY: a place is a page long, and is forgotten before its bytes go.
        Ok(unsafe { slice::from_raw_parts(self.place(page)?.bytes, self.size) })
    }

    /// Unless it `keeps` the page's bytes, the caller must set them all.
    pub fn page_mut(&mut self, page: u32, keeps: bool) -> io::Result<&mut [u8]> {
        self.signposts.forget(page);
        self.page_mut_under_signpost(page, keeps)
    }

    fn page_mut_under_signpost(&mut self, page: u32, keeps: bool) -> io::Result<&mut [u8]> {
        assert!(self.state != State::Idle, "pages change only inside a batch");
        self.has_changes = true;
        if page == 1 {
            return Ok(&mut self.first);
        }
        if self.slots.bytes() >= 2 * self.most_bytes {
            self.flush()?;
        }
        let old = if keeps { Some(self.place(page)?) } else { self.places.get(&page).copied() };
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

    /// Call it between reads, which would otherwise take memory without bound.
    pub fn keep_small(&mut self) -> io::Result<()> {
        if self.places.len() >= MOST_PLACES {
            self.flush()?;
            self.forget_places();
        }
        if self.slots.bytes() >= self.most_bytes { self.flush() } else { Ok(()) }
    }

    /// Gives the base the changed pages, and shows nothing.
    pub fn flush(&mut self) -> io::Result<()> {
        // SAFETY: each is a slot in use, or a lent page.
        let whole = |bytes: *mut u8| unsafe { slice::from_raw_parts(bytes, self.size) };
        let changed = Vec::from_iter(self.changed.iter().map(|&(page, bytes, old)| {
            let lent = old.filter(|it| it.kind == Kind::Lent).map(|it| whole(it.bytes));
            Changed { page, bytes: whole(bytes), lent }
        }));
        if !changed.is_empty() {
            self.base.write(&changed).inspect_err(|_| self.is_torn = true)?;
        }
        self.latest = None;
        for page in self.changed.drain(..).map(|it| it.0).chain(self.copied.drain(..)) {
            self.places.remove(&page);
        }
        self.slots.clear();
        Ok(())
    }

    fn forget_places(&mut self) {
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

    pub fn commit(&mut self) -> io::Result<()> {
        let committed = if self.has_changes { self.publish() } else { Ok(()) };
        self.roll_back();
        committed
    }

    fn publish(&mut self) -> io::Result<()> {
        if self.is_torn {
            return Err(io::Error::other("a batch that failed halfway cannot be committed"));
        }
        // SQLite does not write a new page that it has freed again, but the seal covers it.
        for page in self.old_len + 1..=seal::pages(&self.first) {
            let is_changed = self.places.get(&page).is_some_and(|it| it.kind == Kind::Changed);
            if !is_changed && !self.base.has_written(page) && !is_lock_page(page, self.size) {
                self.page_mut(page, false)?.fill(0);
            }
        }
        self.flush()?;
        self.base.commit(&self.first)?;
        (self.state, self.has_changes) = (State::Idle, false);
        self.version = Some(self.base.version());
        self.signposted = (self.base.last_change(), self.schema_changes);
        Ok(())
    }

    /// Does nothing between batches.
    pub fn roll_back(&mut self) {
        if std::mem::replace(&mut self.state, State::Idle) != State::Idle {
            self.base.roll_back();
        }
        if std::mem::take(&mut self.has_changes) | std::mem::take(&mut self.is_torn) {
            self.version = None;
            self.newly_signposted.iter().for_each(|page| self.signposts.forget(*page));
            if self.newly_signposted.len() == MOST_PLACES {
                self.signposts.clear();
            }
        }
        self.newly_signposted.clear();
        self.forget_places();
        self.slots.shrink();
    }
}

impl meshrow_pages::Pages for Pager {
    fn page_size(&self) -> usize {
        self.size
    }

    #[inline]
    fn read(&mut self, page: u32) -> meshrow_pages::Result<&[u8]> {
        Ok(self.page(page)?)
    }

    fn peek(&self, page: u32) -> Option<&[u8]> {
        match self.places.get(&page) {
            // SAFETY: as in `page`.
            Some(place) => Some(unsafe { slice::from_raw_parts(place.bytes, self.size) }),
            None => self.base.peek(page),
        }
    }

    fn expect(&self, page: u32) {
        self.base.expect(page);
    }

    /// Between batches, commits may have gone past the pager.
    #[inline]
    fn signposts(&self) -> Option<&Signposts> {
        (self.state != State::Idle).then_some(&self.signposts)
    }

    /// A page that has just changed is likely to change again.
    fn signposts_for(&mut self, page: u32) -> Option<&mut Signposts> {
        let is_changed = self.places.get(&page).is_some_and(|it| it.kind == Kind::Changed);
        if is_changed || self.state == State::Idle {
            return None;
        }
        if self.has_changes && self.newly_signposted.len() < MOST_PLACES {
            self.newly_signposted.push(page);
        }
        Some(&mut self.signposts)
    }
}

impl meshrow_pages::PagesMut for Pager {
    fn write(&mut self, page: u32) -> meshrow_pages::Result<&mut [u8]> {
        Ok(self.page_mut(page, true)?)
    }

    fn write_values(&mut self, page: u32) -> meshrow_pages::Result<&mut [u8]> {
        Ok(self.page_mut_under_signpost(page, true)?)
    }

    fn fresh(&mut self, page: u32) -> meshrow_pages::Result<&mut [u8]> {
        Ok(self.page_mut(page, false)?)
    }
}

/// Sorts a failure of the pager as SQLite's own would be.
pub(crate) fn failure(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::InvalidData => Error::Damaged(error.to_string()),
        io::ErrorKind::StorageFull => Error::full_disk(),
        _ => error.into(),
    }
}
