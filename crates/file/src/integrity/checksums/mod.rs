//! The checksum of every page of a live file, and of every frame of its write-ahead log.
//!
//! They are kept in memory. Each commit stores their total in the file's [`imprint`], and opening
//! the file works them out again and checks them against that.

mod table;

use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, fence};

pub(crate) use meshrow_pages::LOCK_BYTE;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::table::{Number, Table};
use crate::durable::second_names::Guard;
use crate::durable::{Ahead, Notes};
use crate::integrity::imprint;

/// Zero stands for a page that nothing is known of.
pub(crate) type Checksum = u32;

pub(crate) fn checksum(page: &[u8]) -> Checksum {
    from_hash(hash(page))
}

/// XXH3, from the library that uses the widest instructions which the processor turns out to have.
pub(crate) fn hash(page: &[u8]) -> u64 {
    if imprint::is_first_page(page) && imprint::is_imprinted(page) {
        // It is copied even if it looks unguarded, since the file's header may change meanwhile.
        return twox_hash::XxHash3_64::oneshot(&imprint::unguarded(page));
    }
    twox_hash::XxHash3_64::oneshot(page)
}

pub(crate) fn from_hash(hash: u64) -> Checksum {
    (hash as u32).max(1)
}

/// What a page adds to the total. The first adds nothing, since it holds the total.
fn share(page: u32, checksum: Checksum, page_size: usize) -> u64 {
    match page == 1 || is_lock_page(page, page_size) {
        true => 0,
        false => xxh3_64_with_seed(&checksum.to_le_bytes(), page.into()),
    }
}

pub(crate) fn is_lock_page(page: u32, page_size: usize) -> bool {
    (page as usize - 1) * page_size == LOCK_BYTE
}

/// The total of a database's first `len` pages. `checksums` is by page number.
pub(crate) fn total(checksums: &[Checksum], len: u32, page_size: usize) -> u64 {
    let share = |page| share(page, checksums.get(page as usize).copied().unwrap_or(0), page_size);
    (1..=len).map(share).fold(0, u64::wrapping_add)
}

/// What is known of one page. It lies together, since a commit touches all of it.
#[derive(Default)]
struct Page {
    /// The checksum of its bytes in the file itself.
    in_file: Number,
    /// Its checksum as of the last commit.
    latest: Number,
    /// The commit that last changed it in this process.
    changed_in: Number,
    /// The commit that outdated its bytes in the file itself, or zero if unknown.
    outdated_in_file: Number,
    /// The frame that it was last committed in. That may have been overwritten since.
    last_frame: Number,
}

/// SQLite's own locks order each change here before the reads that depend on it.
#[derive(Default)]
pub struct Checksums {
    /// Zero for a file that is not checked, such as a scratch file.
    page_size: AtomicUsize,
    /// In its place, for a [staged file](crate::StagedFile), which has no imprint and no frames.
    staged_page_size: AtomicUsize,
    pages: Table<Page>,
    /// By frame number, what its page's `last_frame` was before it.
    earlier_frame: Table,
    /// By frame number, the commit that outdated it, or zero if unknown.
    outdated_frames: Table,
    /// By frame number, from 0.
    frames: Table,
    /// By frame number, its page once it is committed, and zero before.
    page_in: Table,
    /// The number of the last commit that was imprinted.
    count: AtomicU32,
    /// The number of the last commit that the log's index is known to have.
    shown: AtomicU32,
    last_shown: Mutex<Shown>,
    /// Counts the times that versions of pages have begun to be overwritten.
    era: AtomicU32,
    commits: Mutex<Commits>,
    damaged: AtomicBool,
    /// Whether imprints keep other programs from reading.
    pub is_hidden: AtomicBool,
    pub guard: Guard,
    pub ahead: Ahead,
    /// The frames that the writer's open batch has taken.
    open_frames: AtomicU32,
    /// That batch may take only this many, unless it is zero.
    pub frame_limit: AtomicU32,
    /// Whether that has failed a write.
    pub has_met_limit: AtomicBool,
    /// See [`Usage::pages_written`](crate::Usage::pages_written).
    pub pages_written: AtomicU64,
    pub notes: Mutex<Notes>,
    /// Held while the file is written or cut.
    pub writing: Mutex<()>,
}

#[derive(Default)]
struct Commits {
    total: u64,
    /// The database's length in pages.
    len: u32,
    /// The log's committed frames, and the page of each frame after those.
    frames: u32,
    uncommitted: Vec<u32>,
    /// The number of the last commit that changed the length, or any page but the first.
    last_change: u32,
    /// The last imprint's commit is not known to be in the log. If it failed, no other may follow.
    in_doubt: bool,
}

/// A commit that shows.
#[derive(Clone, Copy, Default)]
pub struct Shown {
    pub commit: u32,
    /// The log's frames after it, and the database's pages.
    pub frames: u32,
    pub len: u32,
    era: u32,
}

/// The checksums of a file that was found whole. Both lists of pages are by page number.
pub struct Found<'a> {
    pub page_size: usize,
    pub in_file: &'a [Checksum],
    pub latest: &'a [Checksum],
    pub frames: &'a [Checksum],
    /// The page of each frame.
    pub pages: &'a [u32],
    pub len: u32,
    pub commits: u32,
}

impl Checksums {
    /// Checks every read from now on.
    pub fn start(&self, found: &Found<'_>) {
        let Found { page_size, in_file, latest, frames, pages, len, commits } = *found;
        self.before_overwriting();
        for (table, list) in [(&self.frames, frames), (&self.page_in, pages)] {
            (0..).zip(list).for_each(|(frame, number)| table.set(frame, *number));
        }
        (0..)
            .zip(in_file)
            .for_each(|(page, checksum)| self.pages.make(page).in_file.set(*checksum));
        (0..).zip(latest).for_each(|(page, checksum)| self.pages.make(page).latest.set(*checksum));
        self.pages.from(in_file.len() as u32).for_each(|page| page.in_file.clear());
        self.pages.from(0).for_each(|page| page.outdated_in_file.clear());
        self.outdated_frames.from(0).for_each(|commit| commit.set(0));
        for (frame, &page) in (0..).zip(pages) {
            self.note_last_frame(page, frame, commits);
        }
        for (page, _) in (0..).zip(in_file.iter().zip(latest)).filter(|(_, (old, new))| old != new)
        {
            self.pages.make(page).outdated_in_file.set(commits);
        }
        let (total, frames) = (total(latest, len, page_size), frames.len() as u32);
        *self.commits.lock() = Commits { total, len, frames, ..Commits::default() };
        *self.notes.lock() = Notes::default();
        self.count.store(commits, Release);
        self.on_shown();
        self.page_size.store(page_size, Relaxed);
        self.damaged.store(false, Relaxed);
    }

    /// This frame has outdated the page's others, by the commit `count`.
    fn note_last_frame(&self, page: u32, frame: u32, count: u32) {
        let last_frame = &self.pages.make(page).last_frame;
        let last = last_frame.get();
        if last < frame && self.page_in.get(last) == page {
            self.outdated_frames.set(last, count);
        }
        self.earlier_frame.set(frame, last);
        last_frame.set(frame);
    }

    /// `None` if the file is not checked.
    pub fn page_size(&self) -> Option<usize> {
        Some(self.page_size.load(Relaxed)).filter(|size| *size > 0)
    }

    /// The database's length at the last commit.
    pub fn committed_bytes(&self) -> u64 {
        u64::from(self.commits.lock().len) * self.page_size.load(Relaxed) as u64
    }

    /// The log's frames, up to the end of the last commit that was written to it.
    pub fn committed_frames(&self) -> u32 {
        self.commits.lock().frames
    }

    /// The page of each committed frame from this one on, and the database's length in pages after them.
    pub fn committed_from(&self, frame: u32) -> (Vec<u32>, u32) {
        let Commits { frames, len, .. } = *self.commits.lock();
        ((frame..frames).map(|frame| self.page_in.get(frame)).collect(), len)
    }

    /// A page's checksum at the last commit, when the log had so many `frames`, and its frame if it has
    /// one. Call it on the writer's thread.
    pub fn last_committed(&self, page: u32, frames: u32) -> (Checksum, Option<u32>) {
        let Page { last_frame, latest, .. } = self.pages.at(page);
        let frame = Some(last_frame.get());
        (latest.get(), frame.filter(|it| *it < frames && self.page_in.get(*it) == page))
    }

    /// The log's frames and the database's pages at the last commit.
    pub fn committed(&self) -> (u32, u32) {
        let commits = self.commits.lock();
        (commits.frames, commits.len)
    }

    pub fn of_frame(&self, frame: u32) -> Checksum {
        self.frames.get(frame)
    }

    /// A frame's page once it is committed, and zero before.
    pub fn page_in(&self, frame: u32) -> u32 {
        self.page_in.get(frame)
    }

    /// Whether the file itself has this frame's version of its page.
    pub fn is_in_file(&self, page: u32, frame: u32) -> bool {
        self.pages.at(page).in_file.get() == self.frames.get(frame)
    }

    /// Whether the file itself has an older version of the page than the last commit.
    pub fn is_outdated_in_file(&self, page: u32) -> bool {
        let Page { in_file, latest, .. } = self.pages.at(page);
        ![0, latest.get()].contains(&in_file.get())
    }

    /// The number of the last commit that was not empty.
    pub fn last_change(&self) -> u32 {
        self.commits.lock().last_change
    }

    /// What the writer's open batch has written to the log.
    pub fn uncommitted_bytes(&self) -> u64 {
        u64::from(self.open_frames.load(Relaxed)) * self.page_size.load(Relaxed) as u64
    }

    /// That batch is about to have this many frames, unless its limit forbids.
    pub fn open_frames_up_to(&self, count: u32) -> io::Result<()> {
        if (1..count).contains(&self.frame_limit.load(Relaxed)) {
            self.has_met_limit.store(true, Relaxed);
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.open_frames.store(count, Relaxed);
        Ok(())
    }

    /// That batch has ended, or has been rolled back.
    pub fn on_rollback(&self) {
        self.open_frames.store(0, Relaxed);
    }

    pub fn staged_page_size(&self) -> Option<usize> {
        Some(self.staged_page_size.load(Relaxed)).filter(|size| *size > 0)
    }

    pub fn stage(&self, page_size: usize) {
        self.staged_page_size.store(page_size, Relaxed);
    }

    /// Starts to load what a check of this page will need.
    pub fn prefetch(&self, page: u32) {
        crate::file::mapped::prefetch(std::slice::from_ref(self.pages.at(page)));
    }

    /// The same for a frame.
    pub fn prefetch_frame(&self, frame: u32) {
        for table in [&self.frames, &self.page_in, &self.outdated_frames, &self.earlier_frame] {
            crate::file::mapped::prefetch(std::slice::from_ref(table.at(frame)));
        }
    }

    /// Whether any read has failed its check.
    pub fn met_damage(&self) -> bool {
        self.damaged.load(Relaxed)
    }

    /// The commit that was imprinted last has reached the log's index.
    pub fn on_shown(&self) {
        let (commit, (frames, len)) = (self.count.load(Acquire), self.committed());
        self.shown.store(commit, Release);
        *self.last_shown.lock() = Shown { commit, frames, len, era: 0 };
    }

    pub fn shown(&self) -> Shown {
        let shown = self.last_shown.lock();
        Shown { era: self.era.load(SeqCst), ..*shown }
    }

    /// Call it before a checkpoint writes a page. That must go no further than the commit which shows.
    pub fn before_overwriting(&self) {
        self.era.fetch_add(1, SeqCst);
    }

    /// Whether all that has been read of this commit so far was its own.
    pub fn still_has(&self, shown: Shown) -> bool {
        fence(Acquire);
        self.era.load(SeqCst) == shown.era
    }

    /// Like [`last_committed`](Self::last_committed), for any thread and any commit that it
    /// [still has](Self::still_has).
    pub fn as_shown(&self, page: u32, frames: u32) -> (Checksum, Option<u32>) {
        let Page { last_frame, in_file, .. } = self.pages.at(page);
        let earlier = |&frame: &u32| Some(self.earlier_frame.get(frame)).filter(|it| *it < frame);
        let frame = std::iter::successors(Some(last_frame.get()), earlier).find(|it| *it < frames);
        let frame = frame.filter(|it| self.page_in.get(*it) == page);
        (frame.map_or_else(|| in_file.get(), |it| self.frames.get(it)), frame)
    }

    /// Like [`has_changed`](Self::has_changed), while a commit may be under way.
    pub fn may_have_changed(&self, page: u32, since: u32) -> bool {
        self.pages.at(page).changed_in.get().wrapping_sub(since).cast_signed() > 0
    }

    /// Call it as a read takes its lock. The read then sees at least this commit.
    pub fn last_shown(&self) -> u32 {
        self.shown.load(Acquire)
    }

    /// Checks a page of the file itself, which is `None` if the file ends before it. `began` is the
    /// [`last_shown`](Self::last_shown) of the read that wants it, if there is one.
    pub fn check_page(&self, page: u32, bytes: Option<&[u8]>, began: Option<u32>) -> bool {
        self.judge(self.is_page_sound(page, bytes, began))
    }

    /// The same, but a mismatch raises no alarm.
    pub fn is_page_sound(&self, page: u32, bytes: Option<&[u8]>, began: Option<u32>) -> bool {
        // A staged file has no commits, and only one version of each page.
        let began = began.filter(|_| self.page_size().is_some());
        // SQLite reads zeros past the file's end.
        let found = bytes.map(checksum).or_else(|| Some(checksum(&vec![0; self.page_size()?])));
        let is_older = || {
            let expected = self.pages.at(page).in_file.get();
            (expected == 0 || found == Some(expected))
                && self.may_be_older(page, self.pages.at(page).outdated_in_file.get(), began)
        };
        found == Some(self.pages.at(page).latest.get()) || is_older()
    }

    pub fn is_frame_sound(&self, frame: u32, bytes: Option<&[u8]>, began: Option<u32>) -> bool {
        let (expected, page) = (self.frames.get(frame), self.page_in.get(frame));
        // The log's first frame may have been given a later commit's page, to park reads on.
        let is_parked = || frame == 0 && page == 1 && bytes.map(imprint::commits) == began;
        let is_current = page == 0 || expected == self.pages.at(page).latest.get() || is_parked();
        let is_intact = bytes.map(checksum) == Some(expected);
        is_intact && (is_current || self.may_be_older(page, self.outdated_frames.get(frame), began))
    }

    /// Whether a version was outdated only after the read began. Otherwise it is damage to the log's
    /// index that has led the read to it.
    fn may_be_older(&self, page: u32, outdated_in: u32, began: Option<u32>) -> bool {
        let outdated_in =
            if outdated_in == 0 { self.pages.at(page).changed_in.get() } else { outdated_in };
        began.is_none_or(|began| outdated_in.wrapping_sub(began).cast_signed() > 0)
    }

    /// Whether a commit after the one with this number has written the page.
    pub fn has_changed(&self, page: u32, since: u32) -> bool {
        let later = 1..=self.count.load(Acquire).wrapping_sub(since);
        later.contains(&self.pages.at(page).changed_in.get().wrapping_sub(since))
    }

    /// Unless what was read is sound, the file counts as damaged until it is opened again.
    pub fn judge(&self, is_sound: bool) -> bool {
        if !is_sound {
            self.damaged.store(true, Relaxed);
            crate::integrity::alarm::raise();
        }
        is_sound
    }

    /// Each page's checksum at the last commit, from the first page. Call it on the writer's thread.
    pub fn of_last_commit(&self) -> Box<[Checksum]> {
        let (len, size) = (self.commits.lock().len, self.page_size.load(Relaxed));
        let of = |page| if is_lock_page(page, size) { 0 } else { self.pages.at(page).latest.get() };
        (1..=len).map(of).collect()
    }

    /// The same for the commit with this number, at which the database had `len` pages and the log so
    /// many `frames`. Any thread may call it, while a read keeps checkpoints from passing that commit.
    pub fn of_commit(&self, commit: u32, len: u32, frames: u32) -> Box<[Checksum]> {
        let size = self.page_size.load(Relaxed);
        let of = |page| {
            let Page { in_file, latest, changed_in, .. } = self.pages.at(page);
            // In this order, since a commit sets them in the other.
            let (latest, changed_in) = (latest.get(), changed_in.get());
            match changed_in.wrapping_sub(commit).cast_signed() > 0 {
                _ if is_lock_page(page, size) => 0,
                true => in_file.get(),
                false => latest,
            }
        };
        let mut all: Box<[_]> = (1..=len).map(of).collect();
        for frame in 0..frames {
            let at = self.page_in.get(frame).wrapping_sub(1) as usize;
            all.get_mut(at).into_iter().for_each(|it| *it = self.frames.get(frame));
        }
        all
    }

    /// Like [`of_last_commit`](Self::of_last_commit), for a staged file of `len` pages.
    pub fn of_staged(&self, len: u32) -> Option<Box<[Checksum]>> {
        self.staged_page_size().map(|_| self.of_file(len))
    }

    /// The checksums of the first `len` pages of the file itself.
    pub fn of_file(&self, len: u32) -> Box<[Checksum]> {
        (1..=len).map(|page| self.in_file(page)).collect()
    }

    pub fn in_file(&self, page: u32) -> Checksum {
        self.pages.at(page).in_file.get()
    }

    /// The file has got these pages, with these checksums.
    pub fn on_checkpoint(&self, pages: impl IntoIterator<Item = (u32, Checksum)>) {
        // A commit may have outdated a frame since the checkpoint chose it, or be about to.
        let _commits = self.commits.lock();
        let earlier = |&frame: &u32| Some(self.earlier_frame.get(frame)).filter(|it| *it < frame);
        for (page, copied) in pages {
            let Page { last_frame, outdated_in_file, in_file, .. } = self.pages.make(page);
            let source = std::iter::successors(Some(last_frame.get()), earlier)
                .take_while(|frame| self.page_in.get(*frame) == page)
                .find(|frame| self.frames.get(*frame) == copied);
            outdated_in_file.set(source.map_or(0, |it| self.outdated_frames.get(it)));
            in_file.set(copied);
        }
    }

    /// The file is being cut from one of these lengths to the other. If it grows again, it may have
    /// holes where those pages were.
    pub fn on_cut(&self, from: u64, to: u64) {
        let Some(size) = self.page_size() else { return };
        (to / size as u64 + 1..=from / size as u64)
            .for_each(|page| self.pages.make(page as u32).in_file.set(0));
    }

    /// A page past the database's end has gone straight into the file.
    pub fn on_direct_install(&self, page: u32, bytes: &[u8]) {
        let checksum = checksum(bytes);
        self.pages.make(page).outdated_in_file.set(0);
        let Page { in_file, latest, .. } = self.pages.make(page);
        [in_file, latest].into_iter().for_each(|it| it.set(checksum));
    }

    /// The log starts over.
    pub fn on_wal_header(&self) {
        *self.notes.lock() = Notes::default();
        let mut shown = self.last_shown.lock();
        self.before_overwriting();
        shown.frames = 0;
        drop(shown);
        let mut commits = self.commits.lock();
        commits.frames = 0;
        commits.uncommitted.clear();
    }

    /// The log's first frame has become this copy of the last commit's first page.
    pub fn on_parking(&self, first: &[u8]) {
        self.frames.set(0, checksum(first));
    }

    /// The log starts over, with that frame as the last commit.
    pub fn on_start_from_parking(&self) {
        self.on_wal_header();
        self.outdated_frames.set(0, 0);
        self.pages.make(1).last_frame.set(0);
        self.pages.make(1).latest.set(self.frames.get(0));
        self.commits.lock().frames = 1;
    }

    /// A frame gets its bytes, which are not the first page's.
    pub fn on_frame(&self, frame: u32, bytes: &[u8]) {
        self.on_checked_frame(frame, checksum(bytes));
    }

    /// The same, given their checksum.
    pub fn on_checked_frame(&self, frame: u32, checksum: Checksum) {
        self.frames.set(frame, checksum);
        self.page_in.set(frame, 0);
        self.outdated_frames.set(frame, 0);
    }

    /// A frame gets its header, which says its page, and the database's length if it ends a commit.
    /// SQLite may write a commit's headers a second time.
    pub fn on_frame_header(&self, frame: u32, page: u32, len: u32) -> io::Result<()> {
        let mut commits = self.commits.lock();
        let Some(at) = frame.checked_sub(commits.frames) else { return Ok(()) };
        // `len` is more than the imprint covers if the file was found longer than its database.
        let ends_commit = len > 0;
        if commits.in_doubt != ends_commit || (page == 1) != ends_commit {
            return Err(cannot_imprint());
        }
        if ends_commit {
            (commits.frames, commits.in_doubt) = (frame + 1, false);
            commits.uncommitted.clear();
        } else {
            // Any after it were rolled back.
            commits.uncommitted.truncate(at as usize);
            commits.uncommitted.push(page);
        }
        Ok(())
    }

    /// A commit could not be written, so the checksums may be ahead of the file.
    pub fn on_failed_commit(&self) {
        self.commits.lock().in_doubt = true;
    }

    /// Between transactions, whether a commit has failed so that no other may follow.
    pub fn is_in_doubt(&self) -> bool {
        self.commits.lock().in_doubt
    }

    /// Imprints the first page, which is about to end a commit as this frame.
    pub fn imprint(&self, frame: u32, first: &mut [u8]) -> io::Result<()> {
        let commits = &mut *self.commits.lock();
        let changed = frame.checked_sub(commits.frames).filter(|_| !commits.in_doubt);
        commits.in_doubt = true;
        let uncommitted = std::mem::take(&mut commits.uncommitted);
        let changed = changed.and_then(|count| uncommitted.get(..count as usize));
        self.imprint_after(commits, changed.ok_or_else(cannot_imprint)?, first);
        Ok(())
    }

    /// Notes a whole commit at once, which has these pages from the frame `start` on, and imprints the first
    /// page that ends it.
    pub fn commit(&self, start: u32, pages: &[u32], first: &mut [u8]) -> io::Result<()> {
        let commits = &mut *self.commits.lock();
        if commits.in_doubt || commits.frames != start {
            return Err(cannot_imprint());
        }
        self.imprint_after(commits, pages, first);
        commits.frames += pages.len() as u32 + 1;
        commits.uncommitted.clear();
        Ok(())
    }

    fn imprint_after(&self, commits: &mut Commits, changed: &[u32], first: &mut [u8]) {
        let (size, len) = (first.len(), imprint::pages(first));
        let frame = commits.frames + changed.len() as u32;
        let share = |page| share(page, self.pages.at(page).latest.get(), size);
        let (mut total, count) = (commits.total, self.count.load(Acquire).wrapping_add(1));
        let commit = |frame, page| {
            let Page { in_file, latest, changed_in, outdated_in_file, .. } = self.pages.make(page);
            // In this order, for the sake of reads that are under way.
            if in_file.get() == latest.get() {
                outdated_in_file.set(count);
            }
            self.note_last_frame(page, frame, count);
            changed_in.set(count);
            latest.set(self.frames.get(frame));
            self.page_in.set(frame, page);
        };
        for (at, (frame, &page)) in (commits.frames..).zip(changed).enumerate() {
            changed.get(at + 8).inspect(|page| self.prefetch(**page));
            let old = share(page);
            commit(frame, page);
            if page <= commits.len {
                total = total.wrapping_sub(old).wrapping_add(share(page));
            }
        }
        total = (commits.len + 1..=len).map(share).fold(total, u64::wrapping_add);
        total = (len + 1..=commits.len).map(share).fold(total, u64::wrapping_sub);
        if frame > commits.frames || len != commits.len {
            commits.last_change = count;
        }
        (commits.total, commits.len) = (total, len);
        let read_version = match (self.is_hidden.load(Relaxed), self.guard.is_on()) {
            (true, _) => imprint::UNKNOWN_VERSION,
            (false, true) => imprint::STANDS_ALONE,
            (false, false) => imprint::WAL_MODE,
        };
        imprint::put(first, total, count, read_version);
        self.on_frame(frame, first);
        commit(frame, 1);
        self.count.store(count, Release);
    }
}

fn cannot_imprint() -> io::Error {
    io::Error::other("a commit cannot be imprinted")
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: usize = 512;

    /// Version 0 of page 2 is in the file, and these are in the log, as of commit 10.
    fn opened(logged: &[u8]) -> Checksums {
        let sum = |version: &u8| checksum(&[*version; SIZE]);
        let (checksums, frames) = (Checksums::default(), Vec::from_iter(logged.iter().map(sum)));
        checksums.start(&Found {
            page_size: SIZE,
            in_file: &[0, 1, sum(&0)],
            latest: &[0, 1, sum(logged.last().unwrap_or(&0))],
            frames: &frames,
            pages: &vec![2; frames.len()],
            len: 2,
            commits: 10,
        });
        checksums
    }

    fn commit(checksums: &Checksums, version: u8) {
        let (frame, mut first) = (checksums.commits.lock().frames, [0; SIZE]);
        checksums.on_frame_header(frame, 2, 0).unwrap();
        checksums.on_frame(frame, &[version; SIZE]);
        first[imprint::PAGE_COUNT].copy_from_slice(&2u32.to_be_bytes());
        checksums.imprint(frame + 1, &mut first).unwrap();
        checksums.on_frame_header(frame + 1, 1, 2).unwrap();
    }

    #[test]
    fn no_read_gets_a_version_that_was_outdated_when_the_file_was_opened() {
        let checksums = opened(&[1, 2]);
        [3, 4].into_iter().for_each(|version| commit(&checksums, version));
        assert!(!checksums.is_page_sound(2, Some(&[0; SIZE]), Some(10)));
        assert!(!checksums.is_frame_sound(0, Some(&[1; SIZE]), Some(10)));
        assert!(checksums.is_frame_sound(1, Some(&[2; SIZE]), Some(10)));
        assert!(!checksums.is_frame_sound(1, Some(&[2; SIZE]), Some(11)));
    }

    #[test]
    fn no_later_read_gets_a_version_that_was_outdated_while_a_checkpoint_copied_it() {
        let checksums = opened(&[]);
        [1, 2, 3].into_iter().for_each(|version| commit(&checksums, version));
        checksums.on_checkpoint([(2, checksum(&[1; SIZE]))]);
        assert!(checksums.is_page_sound(2, Some(&[1; SIZE]), Some(11)));
        assert!(!checksums.is_page_sound(2, Some(&[1; SIZE]), Some(12)));
    }

    #[test]
    fn a_commits_checksums_can_still_be_had_after_later_ones() {
        for logged in [&[][..], &[1, 2]] {
            let checksums = opened(logged);
            let then = checksums.of_last_commit();
            [3, 4].into_iter().for_each(|version| commit(&checksums, version));
            assert_ne!(checksums.of_last_commit(), then);
            assert_eq!(checksums.of_commit(10, 2, logged.len() as u32), then);
        }
    }
}
