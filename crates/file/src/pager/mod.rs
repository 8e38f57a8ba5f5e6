//! The pages as the writer's open batch has made them.
//!
//! SQLite and the direct editor take turns at the same pages. To SQLite they are an ordinary
//! [file](sql), and what it commits there only joins the batch. The batch goes to its [`Base`] as
//! one commit. [Lanes](lane) let several threads edit it. `journal/applier.md` has the designs that lost.
#![allow(unsafe_code)]

mod base;
mod desk;
mod joint;
mod journal;
pub mod lane;
mod slots;
mod sql;

use std::io;

use meshrow_pages::Signposts;
use meshrow_pages::header::{SCHEMA_COOKIE, VERSIONS};

pub use self::base::{Base, Changed, Sheet, written_twice};
use self::desk::{Desk, MOST_PLACES};
pub use self::joint::Joint;
pub use self::lane::Lane;
pub use self::sql::connect;
use crate::Error;
use crate::durable::{Unshown, to_io};
use crate::integrity::checksums::is_lock_page;
use crate::integrity::imprint;

pub type Shared = Joint<Pager>;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    /// SQL is writing between batches, and its commit will be shown at once.
    Alone,
    Batch,
}

pub struct Pager {
    base: Box<dyn Base>,
    size: usize,
    state: State,
    /// The base's version that `first` comes from.
    version: Option<u32>,
    /// As SQLite is to see it. Its count of changes is the pager's own.
    first: Box<[u8]>,
    /// The database's length before the batch.
    old_len: u32,
    desk: Desk,
    /// Those that lanes have used.
    desks: Vec<Desk>,
    signposts: Signposts,
    /// The base's last change, and the count of schema changes, that they are known to agree with.
    signposted: (Option<u32>, u64),
    /// The pages that may have got one since the batch first changed anything.
    newly_signposted: Vec<u32>,
    has_changes: bool,
    /// The pages are halfway through a change, so the batch can only be rolled back.
    is_torn: bool,
    /// Counts the changes of the schema, and their rollbacks.
    schema_changes: u64,
    /// That count before the batch.
    old_schema_changes: u64,
    sql: sql::Session,
}

impl Pager {
    pub fn new(base: impl Base + 'static) -> Shared {
        let size = base.page_size();
        Joint::new(Self {
            desk: Desk::new(size, base.most_unwritten()),
            desks: Vec::new(),
            base: Box::new(base),
            size,
            state: State::Idle,
            version: None,
            first: vec![0; size].into(),
            old_len: 0,
            signposts: Signposts::default(),
            signposted: (None, 0),
            newly_signposted: Vec::new(),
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

    pub fn version(&self) -> u32 {
        self.base.version()
    }

    /// See [`Base::last_change`].
    pub fn last_change(&self) -> Option<u32> {
        self.base.last_change()
    }

    pub fn has_changed_schema(&self) -> bool {
        self.is_in_batch() && self.schema_changes != self.old_schema_changes
    }

    /// The changed pages that the base has yet to get.
    pub fn unflushed_bytes(&self) -> u64 {
        self.desk.unflushed_bytes() as u64
    }

    pub fn begin(&mut self) -> io::Result<()> {
        self.enter(State::Batch)
    }

    fn enter(&mut self, state: State) -> io::Result<()> {
        assert!(self.state == State::Idle, "one batch at a time");
        self.refresh()?;
        self.desk.clear();
        self.base.begin()?;
        self.review_signposts();
        (self.state, self.version) = (state, Some(self.base.version()));
        (self.old_len, self.old_schema_changes) =
            (imprint::pages(&self.first), self.schema_changes);
        Ok(())
    }

    /// Drops those of the pages that commits have changed past the pager.
    fn review_signposts(&mut self) {
        let (now, len) =
            ((self.base.last_change(), self.schema_changes), imprint::pages(&self.first));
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
            self.desk.clear();
            let mut first = vec![0; self.size];
            self.base.read(1, &mut first)?;
            // SQLite then looks for no write-ahead log.
            first[VERSIONS].fill(1);
            imprint::set_changes(&mut first, imprint::changes(&self.first));
            self.set_first(&first);
            (self.version, self.sql.is_stale) = (version, true);
        }
        Ok(())
    }

    fn set_first(&mut self, first: &[u8]) {
        self.schema_changes += u64::from(self.first[SCHEMA_COOKIE] != first[SCHEMA_COOKIE]);
        self.first.copy_from_slice(first);
    }

    #[inline]
    pub fn page(&mut self, page: u32) -> io::Result<&[u8]> {
        if page == 1 { Ok(&self.first) } else { self.desk.page(&*self.base, page) }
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
            Ok(&mut self.first)
        } else {
            self.desk.page_mut(&mut *self.base, page, keeps)
        }
    }

    /// Call it between reads, which would otherwise take memory without bound.
    pub fn keep_small(&mut self) -> io::Result<()> {
        self.desk.keep_small(&mut *self.base)
    }

    /// Gives the base the changed pages, and shows nothing.
    pub fn flush(&mut self) -> io::Result<()> {
        self.desk.flush(&mut *self.base)
    }

    /// The page may get a signpost of bytes that a rollback would take back.
    fn note_signpost(&mut self, page: u32) {
        if self.has_changes && self.newly_signposted.len() < MOST_PLACES {
            self.newly_signposted.push(page);
        }
    }

    pub fn commit(&mut self) -> io::Result<()> {
        self.end()?.map_or(Ok(()), |it| it.show().map_err(to_io))
    }

    /// Ends the batch, so that the next may begin. Gives what is left to do before other connections see it.
    pub fn end(&mut self) -> io::Result<Option<Unshown>> {
        let ended = if self.has_changes { self.hand_over() } else { Ok(None) };
        self.roll_back();
        ended
    }

    fn hand_over(&mut self) -> io::Result<Option<Unshown>> {
        if self.is_torn || self.desk.has_failed {
            return Err(io::Error::other("a batch that failed halfway cannot be committed"));
        }
        // SQLite does not write a new page that it has freed again, but the imprint covers it.
        for page in self.old_len + 1..=imprint::pages(&self.first) {
            let is_written = self.desk.has_changed(page) || self.base.has_written(page);
            if !is_written && !is_lock_page(page, self.size) {
                self.page_mut(page, false)?.fill(0);
            }
        }
        self.flush()?;
        let unshown = self.base.end(&self.first)?;
        (self.state, self.has_changes) = (State::Idle, false);
        self.version = Some(self.base.version());
        self.signposted = (self.base.last_change(), self.schema_changes);
        Ok(unshown)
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
        self.desks.iter_mut().chain([&mut self.desk]).for_each(Desk::put_away);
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
        self.desk.peek(&*self.base, page)
    }

    fn expect(&self, page: u32) {
        self.base.expect(page);
    }

    fn is_cold(&self) -> bool {
        crate::file::cold::is_cold()
    }

    fn ask_disk(&self, page: u32) {
        self.base.ask_disk(page);
    }

    /// Between batches, commits may have gone past the pager.
    #[inline]
    fn signposts(&self) -> Option<&Signposts> {
        (self.state != State::Idle).then_some(&self.signposts)
    }

    /// A page that has just changed is likely to change again.
    fn signposts_for(&mut self, page: u32) -> Option<&mut Signposts> {
        if self.desk.has_changed(page) || self.state == State::Idle {
            return None;
        }
        self.note_signpost(page);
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
pub fn failure(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::InvalidData => Error::Damaged(error.to_string()),
        io::ErrorKind::StorageFull => Error::full_disk(),
        _ => error.into(),
    }
}
