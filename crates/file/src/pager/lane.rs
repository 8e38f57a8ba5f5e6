//! Lets several threads edit one batch, in *rounds*.
//!
//! Each thread has a *lane*. It sees the batch as the round found it, and its own changes. So no lane may
//! use a page that another changes in the same round. They share only the list of free pages, under a lock.

use std::io;

use meshrow_pages::{Pages, PagesMut, Result, Signposts};
use parking_lot::Mutex;

use super::base::Sheet;
use super::desk::Desk;
use super::{Pager, State};

/// Takes a page off the list of free ones, and gives the caller's copy of the first page the new length.
type Allocate<'a> = dyn Fn(&mut [u8]) -> Result<u32> + Sync + 'a;

/// Lanes lie side by side, and must share no line of the processor's cache.
#[repr(align(128))]
pub struct Lane<'a> {
    desk: Desk,
    sheet: &'a mut dyn Sheet,
    first: Box<[u8]>,
    signposts: Signposts,
    /// The lane that edits the list of free pages has none.
    allocate: Option<&'a Allocate<'a>>,
    /// They go on that list at the end of the round, unless the lane has used them again.
    freed: Vec<u32>,
}

impl Lane<'_> {
    /// Call it between rows.
    #[inline]
    pub fn keep_small(&mut self) -> io::Result<()> {
        self.desk.keep_small(self.sheet)
    }

    /// Call it at the end of the lane's work, or one thread will do it for all.
    pub fn flush(&mut self) -> io::Result<()> {
        self.desk.flush(self.sheet)
    }

    fn page_mut(&mut self, page: u32, keeps: bool) -> Result<&mut [u8]> {
        if page == 1 {
            assert!(self.allocate.is_none(), "lanes leave the first page to the pager");
            return Ok(&mut self.first);
        }
        Ok(self.desk.page_mut(self.sheet, page, keeps)?)
    }
}

impl Pager {
    /// Runs one round. After an error the batch can only be rolled back.
    pub fn in_lanes<T>(
        &mut self,
        count: usize,
        work: impl FnOnce(&mut [Lane<'_>]) -> T,
    ) -> Result<T> {
        assert!(self.state == State::Batch, "pages change only inside a batch");
        self.has_changes = true;
        self.run_round(count, work).inspect_err(|_| self.tear())
    }

    fn run_round<T>(&mut self, count: usize, work: impl FnOnce(&mut [Lane<'_>]) -> T) -> Result<T> {
        self.flush()?;
        self.desk.clear();
        let Self { base, desk, desks, first, signposts, size, .. } = self;
        let (mut work, mut done, mut freed) = (Some(work), None, Vec::new());
        let (mut branches, mut flushed) = (Vec::new(), Ok(()));
        let shared = base.share(count + 1, &mut |mut sheets| {
            let mut desk_of = |most_bytes| {
                let mut desk = desks.pop().unwrap_or_else(|| Desk::new(*size, 0));
                desk.most_bytes = most_bytes;
                desk
            };
            // It must not write a page of the list early, since a lane may yet get that.
            let space = Mutex::new(Lane {
                desk: desk_of(usize::MAX),
                sheet: sheets.pop().expect("there is one to spare"),
                first: first.clone(),
                signposts: Signposts::default(),
                allocate: None,
                freed: Vec::new(),
            });
            let allocate = |first: &mut [u8]| {
                let space = &mut *space.lock();
                let page = meshrow_pages::allocate(space)?;
                space.desk.give_up(page);
                let header = ..meshrow_pages::header::BYTES;
                first[header].copy_from_slice(&space.first[header]);
                Ok(page)
            };
            let each = sheets.into_iter().zip(signposts.branch(count));
            let mut lanes = Vec::from_iter(each.map(|(sheet, signposts)| Lane {
                desk: desk_of(desk.most_bytes),
                sheet,
                first: first.clone(),
                signposts,
                allocate: Some(&allocate),
                freed: Vec::new(),
            }));
            done = work.take().map(|work| work(&mut lanes));
            let mut end = |mut lane: Lane<'_>| {
                flushed = std::mem::replace(&mut flushed, Ok(())).and_then(|()| {
                    let failed = || io::Error::other("a lane could not write its pages");
                    if lane.desk.has_failed { Err(failed()) } else { lane.flush() }
                });
                lane.desk.clear();
                desks.push(lane.desk);
                freed.append(&mut lane.freed);
                branches.push(lane.signposts);
                lane.first
            };
            lanes.into_iter().for_each(|lane| drop(end(lane)));
            *first = end(space.into_inner());
        });
        for page in self.signposts.rejoin(branches) {
            self.note_signpost(page);
        }
        flushed.and(shared)?;
        freed.into_iter().try_for_each(|page| meshrow_pages::release(self, page))?;
        Ok(done.expect("a base that has shared its pages has run the work"))
    }
}

impl Pages for Lane<'_> {
    #[inline]
    fn page_size(&self) -> usize {
        self.first.len()
    }

    #[inline]
    fn read(&mut self, page: u32) -> Result<&[u8]> {
        Ok(if page == 1 { &self.first } else { self.desk.page(self.sheet, page)? })
    }

    fn peek(&self, page: u32) -> Option<&[u8]> {
        self.desk.peek(self.sheet, page)
    }

    fn expect(&self, page: u32) {
        self.sheet.expect(page);
    }

    fn is_cold(&self) -> bool {
        crate::file::cold::is_cold()
    }

    fn ask_disk(&self, page: u32) {
        self.sheet.ask_disk(page);
    }

    #[inline]
    fn signposts(&self) -> Option<&Signposts> {
        Some(&self.signposts)
    }

    fn signposts_for(&mut self, page: u32) -> Option<&mut Signposts> {
        (!self.desk.has_changed(page)).then_some(&mut self.signposts)
    }
}

impl PagesMut for Lane<'_> {
    fn write(&mut self, page: u32) -> Result<&mut [u8]> {
        self.signposts.forget(page);
        self.page_mut(page, true)
    }

    fn write_values(&mut self, page: u32) -> Result<&mut [u8]> {
        self.page_mut(page, true)
    }

    fn fresh(&mut self, page: u32) -> Result<&mut [u8]> {
        self.signposts.forget(page);
        self.page_mut(page, false)
    }

    fn lend_free(&mut self) -> Option<Result<u32>> {
        let allocate = self.allocate?;
        Some(self.freed.pop().map_or_else(|| allocate(&mut self.first), Ok))
    }

    fn keep_free(&mut self, page: u32) -> bool {
        self.allocate.inspect(|_| self.freed.push(page)).is_some()
    }
}
