//! The live file as the base of the writer's [pager](crate::pager): a batch becomes frames of the
//! write-ahead log.
//!
//! The writer reads with no lock and no search of the log's index. It alone commits or starts the log
//! over, so it knows each page's last frame, and a checkpoint writes only pages that have one. It looks
//! for a page in the open batch, then in those that are [not yet shown](super::unshown), and then in the
//! table of all pages.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::drafts::{Draft, Drafts, Output, Target};
use super::hold::{commit_nothing, wal_changed};
use super::index::{Index, WriteLock};
use super::parking::Parking;
use super::unshown::{Ended, Stage, Unshown, discarded};
use super::wal::{FRAME_HEADER, Wal};
use crate::file::cold;
use crate::file::mapped::{Mapped, prefetch};
use crate::file::vfs::OVERREAD;
use crate::integrity::checksums::{Checksums, checksum, from_hash};
use crate::integrity::imprint;
use crate::pager::{Base, Changed, Sheet, written_twice};
use crate::{Error, Result};

/// Pages are written while both they and their old versions are still in the processor's cache.
const MOST_UNWRITTEN: usize = 192 << 10;

pub struct Frames {
    stage: Arc<Stage>,
    main: Mapped,
    wal: Mapped,
    page_size: usize,
    /// Oldest first. Some may have been shown by now.
    ended: VecDeque<Arc<Ended>>,
    /// It is held from the beginning of a batch until that and all later ones show.
    last_lock: Weak<WriteLock>,
    batch: Option<Batch>,
    /// The open batch's, in the order of their frames.
    drafts: Drafts,
}

struct Batch {
    /// Its first frame, and the checksum of the one before.
    start: (u32, [u32; 2]),
    /// The database's length before it.
    old_len: u32,
    /// The checksum of its last frame.
    sum: [u32; 2],
    /// From here on its frames' headers are wrong.
    stale_from: Option<u32>,
    /// The last commit's count of changes.
    changes: u32,
    lock: Arc<WriteLock>,
}

impl Batch {
    fn after(start: (u32, [u32; 2]), first: &[u8], old_len: u32, lock: Arc<WriteLock>) -> Self {
        Self {
            start,
            old_len,
            sum: start.1,
            stale_from: None,
            changes: imprint::changes(first),
            lock,
        }
    }

    fn spoil_from(&mut self, frame: Option<u32>) {
        self.stale_from = self.stale_from.into_iter().chain(frame).min();
    }
}

struct Location<'a> {
    file: &'a Mapped,
    at: usize,
    checksum: u32,
    /// It is a frame of the open batch, which may be written over.
    is_open: bool,
}

impl Frames {
    pub(super) fn new(stage: Arc<Stage>, page_size: usize) -> Self {
        let (main, wal, (ended, last_lock, drafts)) =
            (stage.main.clone(), stage.wal.clone(), Default::default());
        Self { stage, main, wal, page_size, ended, last_lock, batch: None, drafts }
    }

    fn checksums(&self) -> &Checksums {
        self.main.checksums()
    }

    /// The newest first.
    fn waiting(&self) -> impl Iterator<Item = &Ended> {
        self.ended.iter().rev().map(|it| &**it).take_while(|it| it.is_waiting())
    }

    /// Where a page lies, for a thread that has these drafts of its `own`. A new page lies nowhere until
    /// it is written.
    #[inline]
    fn locate(&self, own: Option<&Drafts>, page: u32) -> Option<Location<'_>> {
        let in_wal = |frame, checksum, is_open| {
            let at = Wal::offset_of(frame, self.page_size) + FRAME_HEADER;
            Location { file: &self.wal, at, checksum, is_open }
        };
        let of_draft = |it: &Draft, is_open| in_wal(it.frame, from_hash(it.note.hash), is_open);
        if let Some(draft) = own.and_then(|it| it.get(page)).or_else(|| self.drafts.get(page)) {
            return Some(of_draft(draft, true));
        }
        // The publisher changes the table only for the pages of a batch that counts as waiting.
        let draft = self.waiting().find_map(|it| it.drafts.get(page));
        let (frames, len) = match &self.batch {
            Some(batch) => (batch.start.0, batch.old_len),
            None => self.waiting().next().map_or_else(
                || self.checksums().committed(),
                |last| (last.end(), imprint::pages(&last.first)),
            ),
        };
        (1..=len).contains(&page).then(|| {
            match draft.ok_or_else(|| self.checksums().last_committed(page, frames)) {
                Ok(draft) => of_draft(draft, false),
                Err((checksum, Some(frame))) => in_wal(frame, checksum, false),
                Err((checksum, None)) => {
                    let at = (page as usize - 1) * self.page_size;
                    Location { file: &self.main, at, checksum, is_open: false }
                }
            }
        })
    }

    fn check(&self, page: u32, bytes: &[u8], expected: u32) -> io::Result<()> {
        let mismatch = || format!("page {page} does not match its checksum");
        match self.checksums().judge(checksum(bytes) == expected) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, mismatch())),
        }
    }

    fn lend_with(&self, own: Option<&Drafts>, page: u32) -> io::Result<Option<&[u8]>> {
        let Some(Location { file, at, checksum, is_open: false }) = self.locate(own, page) else {
            return Ok(None);
        };
        let Some(bytes) = file.bytes(at, self.page_size + OVERREAD)? else { return Ok(None) };
        let bytes = &bytes[..self.page_size];
        prefetch(bytes);
        self.check(page, bytes, checksum).map(|()| Some(bytes))
    }

    fn peek_with(&self, own: Option<&Drafts>, page: u32) -> Option<&[u8]> {
        self.locate(own, page).and_then(|it| it.file.bytes(it.at, self.page_size).ok()?)
    }

    fn read_with(&self, own: Option<&Drafts>, page: u32, out: &mut [u8]) -> io::Result<()> {
        if let Some(last) = self.waiting().next().filter(|_| page == 1) {
            out.copy_from_slice(&last.first);
            return Ok(());
        }
        // The file may lack its last page, if that is all zeros too.
        out.fill(0);
        let Some(Location { file, at, checksum, .. }) = self.locate(own, page) else {
            return Ok(());
        };
        file.bytes(at, self.page_size)?.inspect(|bytes| out.copy_from_slice(bytes));
        self.check(page, out, checksum)?;
        if page == 1 {
            imprint::remove(out);
        }
        Ok(())
    }

    /// A batch that follows the last commit, unless the log must first start over or have its index mended.
    fn batch_after_shown(&self, may_follow_checkpoint: bool) -> Result<Option<Batch>> {
        let (file, (start, len)) = (self.stage.file.lock(), self.checksums().committed());
        let (lock, index) = (WriteLock::take(&self.main)?, Index::of(&file)?);
        let Some(wal) = Wal::open(&self.wal)?.filter(|_| start > 0) else { return Ok(None) };
        let last = wal.frame(start - 1)?.ok_or_else(wal_changed)?;
        let is_copied = index.is_copied() || self.main.guard().parked.lock().is_some();
        let may_follow =
            index.ends_with(start, last.sum())? && (may_follow_checkpoint || !is_copied);
        Ok(may_follow.then(|| Batch::after((start, last.sum()), last.bytes, len, Arc::new(lock))))
    }

    fn next_batch(&mut self) -> Result<Batch> {
        self.ended.retain(|it| it.is_waiting());
        if let Some((lock, last)) = self.last_lock.upgrade().zip(self.ended.back()) {
            let (start, len) = ((last.end(), last.sums[1]), imprint::pages(&last.first));
            return Ok(Batch::after(start, &last.first, len, lock));
        }
        // The last may be just about to let go of the lock.
        self.stage.queue.drain()?;
        self.ended.clear();
        if let Some(batch) = self.batch_after_shown(false)? {
            return Ok(batch);
        }
        let conn = self.stage.file.lock();
        Parking { main: &self.main, wal: &self.wal, conn: &conn }.start_over_or_unpark()?;
        commit_nothing(&conn)?;
        drop(conn);
        self.batch_after_shown(true)?.ok_or_else(wal_changed)
    }

    fn open(&self) -> &Batch {
        self.batch.as_ref().expect("pages change only inside a batch")
    }

    fn end_of_drafts(&self) -> u32 {
        self.open().start.0 + self.drafts.list.len() as u32
    }

    /// Call it before the open batch writes any frame up to this one.
    fn claim(&self, end: u32) -> io::Result<()> {
        self.checksums().open_frames_up_to(end - self.open().start.0)?;
        self.checksums().ahead.claim(end);
        Ok(())
    }

    /// Gives the stale frames their headers, now that their pages are final.
    fn sum_again(&mut self, wal: &Wal<'_>, out: &mut Output<'_>) -> Result<()> {
        let end = self.end_of_drafts();
        let Some(Batch { start, sum, stale_from: Some(from), .. }) = &mut self.batch else {
            return Ok(());
        };
        *sum = match *from == start.0 {
            true => start.1,
            false => wal.frame(*from - 1)?.ok_or_else(wal_changed)?.sum(),
        };
        // This lets the map reach frames that have made the file longer.
        self.wal.bytes(wal.offset(end), 0)?;
        for Draft { page, frame, term, .. } in &self.drafts.list[(*from - start.0) as usize..] {
            self.wal.prefetch(wal.offset(frame + 8), 1);
            out.put(wal.offset(*frame), &wal.frame_header(sum, *page, 0, *term))?;
        }
        Ok(())
    }

    fn end_batch(&mut self, first: &[u8]) -> Result<Unshown> {
        let (file, frame) = (self.wal.clone(), self.end_of_drafts());
        let (wal, mut out) = (Wal::open(&file)?.ok_or_else(wal_changed)?, Output::to(&file));
        self.sum_again(&wal, &mut out)?;
        self.checksums().ahead.claim(frame + 1);
        // The page that an earlier log had in this frame must not be looked for there.
        self.checksums().on_frame(frame, first);
        // So no stale header is in the way, and showing the batch needs no room.
        out.put(wal.offset(frame), &[0; FRAME_HEADER])?;
        out.put(wal.offset(frame) + FRAME_HEADER, first)?;
        out.flush()?;

        let (number, mut first) = (self.version().wrapping_add(1), Box::<[u8]>::from(first));
        let (len, mut last_change) = (imprint::pages(&first), self.last_change().unwrap_or(number));
        let Batch { start, old_len, sum, changes, lock, .. } =
            self.batch.take().ok_or_else(discarded)?;
        if frame > start.0 || len != old_len {
            last_change = number;
        }
        // A connection without the log drops its cache when this changes, so it must never go back.
        imprint::set_changes(&mut first, changes.wrapping_add(1));
        let mut sums = [sum; 2];
        wal.frame_header(&mut sums[1], 1, len, wal.term(&first));
        let next = Drafts::with_capacity(self.drafts.list.len().min(1 << 12));
        let (drafts, is_shown) = (std::mem::replace(&mut self.drafts, next), false.into());
        let ended =
            Arc::new(Ended { start, drafts, first, sums, number, last_change, old_len, is_shown });
        self.ended.push_back(ended.clone());
        Ok(Unshown::new(self.stage.clone(), ended, lock))
    }

    /// Takes in what lanes have written, which has every frame from the last of the batch up to `end`.
    fn take_in(&mut self, lanes: Vec<Drafts>, end: u32) -> io::Result<()> {
        let (start, from) = (self.open().start.0, self.end_of_drafts());
        let mut slots: Vec<Option<&Draft>> = vec![None; (end - start) as usize];
        for draft in lanes.iter().flat_map(|it| &it.list) {
            if slots[(draft.frame - start) as usize].replace(draft).is_some() {
                return Err(written_twice(draft.page));
            }
        }
        let first = slots.iter().flatten().next().map(|it| it.frame);
        self.batch.iter_mut().for_each(|it| it.spoil_from(first));
        for (frame, draft) in (start..).zip(slots) {
            match draft {
                Some(draft) => self.drafts.put(*draft),
                None if frame < from => continue,
                None => return Err(io::Error::other("a lane has left a frame unwritten")),
            }
            if frame >= self.end_of_drafts() {
                return Err(written_twice(draft.map_or(0, |it| it.page)));
            }
        }
        Ok(())
    }
}

// SAFETY: the maps last. A frame stays until `begin` starts the log over or another commit does, and a
// page of the file until it has a committed frame. The open batch's frames are never lent.
unsafe impl Sheet for Frames {
    fn lend(&self, page: u32) -> io::Result<Option<&[u8]>> {
        self.lend_with(None, page)
    }

    fn peek(&self, page: u32) -> Option<&[u8]> {
        self.peek_with(None, page)
    }

    fn expect(&self, page: u32) {
        self.checksums().prefetch(page);
    }

    fn ask_disk(&self, page: u32) {
        if let Some(Location { file, at, is_open: false, .. }) = self.locate(None, page) {
            cold::ask_disk(file, at..at + self.page_size);
        }
    }

    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()> {
        self.read_with(None, page, out)
    }

    fn write(&mut self, changed: &[Changed<'_>]) -> io::Result<()> {
        let (next, new) =
            (self.end_of_drafts(), changed.iter().filter(|it| !self.has_written(it.page)).count());
        self.claim(next + new as u32)?;
        let Self { main, wal: file, batch: Some(batch), drafts, .. } = self else { unreachable!() };
        let (wal, checksums) = (&open(file)?, main.checksums());
        checksums.pages_written.fetch_add(changed.len() as u64, Relaxed);
        let sum = Some(&mut batch.sum).filter(|_| batch.stale_from.is_none());
        let to = Target { file, wal, checksums, batch: None, next, sum };
        drafts.write(to, changed).map(|rewritten| batch.spoil_from(rewritten))
    }
}

impl Base for Frames {
    fn page_size(&self) -> usize {
        self.page_size
    }

    fn most_unwritten(&self) -> usize {
        MOST_UNWRITTEN
    }

    fn version(&self) -> u32 {
        self.waiting().next().map_or_else(|| self.checksums().last_shown(), |it| it.number)
    }

    fn last_change(&self) -> Option<u32> {
        let last = self.waiting().next();
        Some(last.map_or_else(|| self.checksums().last_change(), |it| it.last_change))
    }

    fn has_changed(&self, page: u32, since: u32) -> bool {
        self.waiting().any(|it| it.drafts.get(page).is_some())
            || self.checksums().has_changed(page, since)
    }

    fn begin(&mut self) -> io::Result<()> {
        cold::review();
        let batch = self.next_batch().map_err(to_io)?;
        (self.last_lock, self.batch) = (Arc::downgrade(&batch.lock), Some(batch));
        Ok(())
    }

    fn share(&mut self, count: usize, work: &mut dyn FnMut(Vec<&mut dyn Sheet>)) -> io::Result<()> {
        let end = Mutex::new(self.end_of_drafts());
        let part = |_| Part { frames: self, end: &end, own: Drafts::default() };
        let mut parts = Vec::from_iter((0..count).map(part));
        work(parts.iter_mut().map(|it| it as _).collect());
        let lanes = parts.into_iter().map(|it| it.own).collect();
        self.take_in(lanes, end.into_inner())
    }

    fn has_written(&self, page: u32) -> bool {
        self.drafts.get(page).is_some()
    }

    fn end(&mut self, first: &[u8]) -> io::Result<Option<Unshown>> {
        let ended = self.end_batch(first).map_err(to_io);
        self.roll_back();
        ended.map(Some)
    }

    fn roll_back(&mut self) {
        if self.batch.take().is_some() {
            self.drafts.clear();
        }
        self.checksums().on_rollback();
    }
}

/// One lane's sheet.
#[repr(align(128))]
struct Part<'a> {
    frames: &'a Frames,
    /// The first frame that no lane has taken.
    end: &'a Mutex<u32>,
    own: Drafts,
}

impl Part<'_> {
    fn take_frames(&self, wal: &Wal<'_>, count: u32) -> io::Result<Range<u32>> {
        let (file, mut end) = (&self.frames.wal, self.end.lock());
        let taken = *end..*end + count;
        self.frames.claim(taken.end)?;
        let [from, to] = [taken.start, taken.end].map(|frame| wal.offset(frame));
        if file.overwrites_in_place() && count > 0 && file.bytes(to, 0)?.is_none() {
            // Lanes write in no order, and a write to a hole through the map would end the process on a full disk.
            fallocate(file.file(), FallocateFlags::empty(), from as u64, (to - from) as u64)?;
        }
        *end = taken.end;
        Ok(taken)
    }
}

// SAFETY: as for `Frames`, which stays borrowed.
unsafe impl Sheet for Part<'_> {
    fn lend(&self, page: u32) -> io::Result<Option<&[u8]>> {
        self.frames.lend_with(Some(&self.own), page)
    }

    fn peek(&self, page: u32) -> Option<&[u8]> {
        self.frames.peek_with(Some(&self.own), page)
    }

    fn expect(&self, page: u32) {
        self.frames.expect(page);
    }

    fn ask_disk(&self, page: u32) {
        self.frames.ask_disk(page);
    }

    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()> {
        self.frames.read_with(Some(&self.own), page, out)
    }

    fn write(&mut self, changed: &[Changed<'_>]) -> io::Result<()> {
        let (Frames { wal: file, drafts, .. }, checksums) = (self.frames, self.frames.checksums());
        let is_new = |it: &&Changed<'_>| self.own.get(it.page).or(drafts.get(it.page)).is_none();
        let wal = &open(file)?;
        let next = self.take_frames(wal, changed.iter().filter(is_new).count() as u32)?.start;
        checksums.pages_written.fetch_add(changed.len() as u64, Relaxed);
        let to = Target { file, wal, checksums, batch: Some(drafts), next, sum: None };
        self.own.write(to, changed).map(drop)
    }
}

fn open(file: &Mapped) -> io::Result<Wal<'_>> {
    Wal::open(file)?.ok_or_else(|| to_io(wal_changed()))
}

pub(crate) fn to_io(error: Error) -> io::Error {
    match error {
        Error::Damaged(why) => io::Error::new(io::ErrorKind::InvalidData, why),
        _ if error.is_full_disk() => io::ErrorKind::StorageFull.into(),
        Error::Storage(why) => io::Error::other(why),
        _ => io::Error::other(error),
    }
}
