//! Turns the write-ahead log's frames into the journal's patches, and ends journals that are full.
//!
//! A repair applies every patch of a page, in order, to whatever the disk has. So a patch may build
//! only on the version that the one before it led to. That chain breaks when a page leaves the
//! database: no checkpoint or repair keeps it current, and the file may or may not lose it. A page that
//! enters the database is therefore journalled whole, whatever the file has in its place.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use rusqlite::Connection;

use super::flush::{self, Flush};
use super::journal::{Folder, Journal, Mark};
use super::journal_limits::JournalLimits;
use super::journal_writer::{committed_frames, damaged};
use super::notes::{Note, Upcoming};
use super::patch::{self, Mask, can_build_on};
use super::repair::write_again;
use super::settling::Verified;
use super::still::Stills;
use super::wal::{FRAME_HEADER, Wal, beside};
use crate::durable::drain::Drain;
use crate::file::cold::ask_for_pages;
use crate::file::mapped::{Mapped, prefetch};
use crate::integrity::checksums::{self, Checksums};
use crate::{Error, Result};

/// Frames' headers are asked for this far ahead of their use.
const HEADERS_AHEAD: u32 = 16;
/// Patches are made for this many pages at a time, and the memory for this many is kept.
const LOT_PAGES: usize = 4096;
const KEPT_PAGES: usize = 64 << 10;
/// Journals of less than this are not worth a sync of the file.
const SLIGHT_BYTES: u64 = 1 << 20;

pub struct Recorder {
    main: Mapped,
    wal: Mapped,
    folder: Folder,
    journal: Journal,
    /// What earlier runs left in their journals.
    inherited_bytes: u64,
    mark: Mark,
    /// The last journalled frame of each page in this generation of the log, unless the page has
    /// left the database since.
    frames: HashMap<u32, u32>,
    /// The words in which such a page's frames may differ from the file, if that is known. It is not for the
    /// many pages of a snapshot.
    masks: HashMap<u32, Mask>,
    /// The fewest pages that the database has had since this generation began. Patches may build on
    /// the file's version of these, and of no others.
    fewest_pages: u32,
    /// A checkpoint may be under way, and may yet give the file an older frame.
    may_be_copying: bool,
    flush: Option<Flush>,
    /// Of the journals that it will remove.
    flushing_bytes: u64,
    journal_began: Instant,
    /// Other work waits for the journals' room.
    is_hurried: bool,
    stills: Stills,
    /// The journals keep to its room too.
    drain: Arc<Drain>,
    /// After a failure the journal may end in a torn record, so nothing more is tried.
    failure: Option<Error>,
}

impl Recorder {
    pub(super) fn start(
        conn: &Connection,
        path: &Path,
        stills: Stills,
        unsynced: &[u32],
    ) -> Result<Self> {
        let number = |pragma| conn.pragma_query_value(None, pragma, |row| row.get::<_, u32>(0));
        let (page_size, pages) = (number("page_size")? as usize, number("page_count")?);
        let (main, wal) = (Mapped::open(path)?, Mapped::open(&beside(path, "-wal"))?);
        let (folder, mut inherited_bytes) = (Folder::of(path), 0);
        for number in folder.list()? {
            inherited_bytes += folder.path(number).metadata()?.len().max(1 << 20);
        }
        if inherited_bytes == 0 {
            Verified::check(&main, Some(&wal))?.sync()?.remove_journals(&folder)?;
        } else {
            // The patches build on the file, and whoever copied that here may not have synced it.
            main.sync()?;
            // The kernel now keeps them until they are written, so no other program reads the disk's.
            main.synced(write_again(&main, unsynced))?;
        }
        folder.create(&beside(path, "-wal"))?;
        let mut recorder = Self {
            journal: Journal::create(&folder)?,
            mark: Mark { page_size, pages, ..Mark::default() },
            main,
            wal,
            folder,
            inherited_bytes,
            frames: HashMap::default(),
            masks: HashMap::default(),
            fewest_pages: pages,
            may_be_copying: true,
            flush: None,
            flushing_bytes: 0,
            journal_began: Instant::now(),
            is_hurried: false,
            stills,
            drain: Drain::of(path),
            failure: None,
        };
        recorder.write_record(committed_frames(conn)?, true)?;
        Ok(recorder)
    }

    /// Makes the log's frames before `end`, which ends a commit, survive a power cut.
    pub fn record(&mut self, end: u32) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.write_record(end, false).inspect_err(|error| self.failure = Some(error.clone()))
    }

    /// The same, while no checkpoint runs.
    pub(super) fn record_between_checkpoints(&mut self, end: u32) -> Result<()> {
        self.may_be_copying = false;
        let recorded = self.record(end);
        self.may_be_copying = true;
        recorded
    }

    /// Removes the journals, unless the log is damaged, or `copy` or a sync fails.
    pub(super) fn close(
        &mut self,
        copy: impl FnOnce(Verified<'_>) -> Result<Verified<'_>>,
    ) -> Result<()> {
        self.stills.spoil();
        self.main.checksums().notes.lock().expect(Vec::new(), None);
        self.flush.iter().for_each(Flush::hurry);
        // A failure of the flush or of the journal matters no more, once the files are synced.
        let _ = self.end_flush();
        copy(Verified::check(&self.main, Some(&self.wal))?)?.sync()?.remove_journals(&self.folder)
    }

    /// Counts the journals as full, unless they are slight. Says whether they are, with all older ones gone.
    pub(super) fn hurry(&mut self) -> Result<bool> {
        self.flush.iter().for_each(Flush::hurry);
        self.end_finished_flush()?;
        self.is_hurried = self.inherited_bytes + self.journal.bytes >= SLIGHT_BYTES;
        Ok(!self.is_hurried && self.flush.is_none())
    }

    /// The number of the journal being written, and how many whole records it has.
    pub(super) fn progress(&self) -> (u64, usize) {
        (self.journal.number, self.journal.records)
    }

    pub(super) fn has_lost_journal(&self) -> bool {
        self.journal.is_missing_from(&self.folder)
    }

    /// The first record of a run has whole pages, since it does not know what was journalled last.
    fn write_record(&mut self, end: u32, first: bool) -> Result<()> {
        self.end_finished_flush()?;
        self.hurry_if_short_of_room();
        let file = self.wal.clone();
        let Some(wal) = Wal::open(&file)? else {
            self.journal.start_record(self.mark, self.drain.packing());
            return Ok(self.journal.finish_record()?);
        };
        // A new generation means that the file has all of the last, so it can be synced with that.
        let fresh = wal.generation() != self.mark.generation;
        let turn = fresh && !first && self.flush.is_none() && self.is_full();
        if turn {
            self.flushing_bytes = self.inherited_bytes + self.journal.bytes;
            self.journal.turn(&self.folder)?;
            self.inherited_bytes = 0;
        }
        if fresh {
            self.mark = Mark { generation: wal.generation(), frames: 0, ..self.mark };
            self.frames.clear();
            self.frames.shrink_to(KEPT_PAGES);
            self.masks.clear();
            self.fewest_pages = self.mark.pages;
        }
        if fresh || end > self.mark.frames {
            self.write_patches(&wal, end, first)?;
        } else {
            self.main.checksums().notes.lock().doubt();
        }
        if turn { self.start_flush() } else { Ok(()) }
    }

    fn write_patches(&mut self, wal: &Wal<'_>, end: u32, whole: bool) -> Result<()> {
        let missing = || Error::Storage("the write-ahead log changed under its journal".into());
        let frame = |number| wal.frame(number)?.ok_or_else(missing);
        let (mut changed, mut shrunk_to) =
            (Vec::with_capacity(end.saturating_sub(self.mark.frames) as usize), u32::MAX);
        let notes = self.main.checksums().notes.lock().take(end);
        let (start, file) = (self.mark.frames, self.wal.clone());
        let mut notes = notes.iter().skip_while(|(frame, _)| *frame < start).peekable();
        for number in start..end {
            let note = notes.next_if(|(frame, _)| *frame == number).map(|(_, note)| note);
            // A frame that has a note ends no commit, so its header need not be fetched from memory.
            let (page, commits, bytes) = if note.is_some() {
                let bytes = file.bytes(wal.offset(number) + FRAME_HEADER, self.mark.page_size)?;
                (self.main.checksums().page_in(number), 0, bytes.ok_or_else(missing)?)
            } else {
                self.wal.prefetch(wal.offset(number + HEADERS_AHEAD), 1);
                frame(number).map(|it| (it.page, it.commits, it.bytes))?
            };
            changed.push(Version { page, frame: number, bytes, note });
            if commits > 0 {
                if commits < self.mark.pages {
                    shrunk_to = shrunk_to.min(commits);
                }
                self.mark = Mark { frames: end, pages: commits, ..self.mark };
            }
        }
        if shrunk_to < u32::MAX {
            self.fewest_pages = self.fewest_pages.min(shrunk_to);
            self.frames.retain(|page, _| *page <= shrunk_to);
            self.masks.retain(|page, _| *page <= shrunk_to);
        }
        changed.sort_unstable_by_key(|it| u64::from(it.page) << 32 | u64::from(it.frame));
        self.stills.before_change(changed.iter().map(|it| it.page), shrunk_to);
        let (page_size, count) =
            (self.mark.page_size, changed.chunk_by(|a, b| a.page == b.page).count());
        let (mut pages, mut upcoming) =
            (Vec::with_capacity(count.min(LOT_PAGES)), Vec::with_capacity(count));
        let mut compared = Vec::new();
        self.journal.start_record(self.mark, self.drain.packing());
        for versions in changed.chunk_by(|a, b| a.page == b.page) {
            let Version { page, frame: last, .. } = versions[versions.len() - 1];
            let earlier = self.frames.insert(page, last);
            let old = match earlier {
                Some(frame) => self.wal.bytes(wal.offset(frame) + FRAME_HEADER, page_size)?,
                // The file's header changes outside of commits: see `second_names`.
                None if whole || page == 1 || page > self.fewest_pages => None,
                None => self.main.bytes((page as usize - 1) * page_size, page_size)?,
            };
            let mask = old.and_then(|_| {
                versions.iter().try_fold(Mask::default(), |all, it| Some(all | it.note?.changed?))
            });
            compared.extend((earlier.is_none() && old.is_some() && mask.is_none()).then_some(page));
            let is_copied =
                |frame| !self.may_be_copying && self.main.checksums().is_in_file(page, frame);
            let earlier = earlier.filter(|it| !is_copied(*it));
            let changed = earlier.map_or(mask, |_| Some(*self.masks.get(&page)? | mask?));
            match changed {
                Some(words) => self.masks.insert(page, words),
                None => self.masks.remove(&page),
            };
            upcoming.push(Upcoming { page, frame: last, changed, is_checked: earlier.is_none() });
            pages.push(History { old, versions, mask });
            if pages.len() == LOT_PAGES || upcoming.len() == count {
                let first = upcoming.len() - pages.len();
                ask_for_pages(&self.main, &compared, page_size);
                add_patches(
                    &mut self.journal,
                    self.main.checksums(),
                    &pages,
                    &mut upcoming[first..],
                )?;
                pages.clear();
                compared.clear();
            }
        }
        self.journal.finish_record()?;
        self.main.checksums().notes.lock().expect(upcoming, Some(start..end));
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.is_hurried
            || self
                .limits()
                .is_full(self.inherited_bytes + self.journal.bytes, self.journal_began.elapsed())
    }

    fn limits(&self) -> JournalLimits {
        let file_bytes = u64::from(self.mark.pages) * self.mark.page_size as u64;
        JournalLimits { file_bytes, room: self.drain.room() }
    }

    fn start_flush(&mut self) -> Result<()> {
        let job = flush::Job {
            main: self.main.clone(),
            wal: self.wal.clone(),
            folder: self.folder.clone(),
            current: self.journal.number,
            page_size: self.mark.page_size as u64,
            filled_in: std::mem::replace(&mut self.journal_began, Instant::now()).elapsed(),
        };
        (self.flush, self.is_hurried) = (Some(Flush::start(job)?), false);
        self.hurry_if_short_of_room();
        Ok(())
    }

    fn hurry_if_short_of_room(&self) {
        let most = self.limits().while_syncing(self.flushing_bytes);
        self.flush.iter().for_each(|flush| flush.keep_ahead_of(self.journal.bytes, most));
    }

    fn end_finished_flush(&mut self) -> Result<()> {
        if self.flush.as_ref().is_some_and(Flush::is_finished) { self.end_flush() } else { Ok(()) }
    }

    fn end_flush(&mut self) -> Result<()> {
        Ok(self.flush.take().map_or(Ok(()), Flush::join)?)
    }
}

#[derive(Clone, Copy)]
struct Version<'a> {
    page: u32,
    frame: u32,
    bytes: &'a [u8],
    note: Option<&'a Note>,
}

/// What has become of one page.
struct History<'a> {
    /// Its journalled bytes, if it has any.
    old: Option<&'a [u8]>,
    versions: &'a [Version<'a>],
    /// The words that they have changed, if the writer has said.
    mask: Option<Mask>,
}

impl History<'_> {
    fn prefetch(&self) {
        let versions = self.versions.iter().rev().map(|it| it.bytes);
        match self.mask.zip(versions.clone().next()) {
            Some((mask, last)) => mask.runs().for_each(|run| prefetch(&last[run])),
            None => self.old.into_iter().chain(versions.take(4)).for_each(prefetch),
        }
    }
}

/// It checks all that it journals. A patch with a flipped bit would keep every later one from mending the file.
fn add_patches(
    journal: &mut Journal,
    checksums: &Checksums,
    pages: &[History<'_>],
    upcoming: &mut [Upcoming],
) -> Result<()> {
    let mut older = Vec::new();
    for (at, History { old, versions, mask }) in pages.iter().enumerate() {
        pages.get(at + 4).inspect(|it| it.prefetch());
        let Some((last, between)) = versions.split_last() else { continue };
        let whole = || checksums::hash(last.bytes);
        let check = |is_sound| checksums.judge(is_sound).then_some(()).ok_or_else(damaged);
        if let Some((mask, note)) = mask.zip(last.note) {
            // The note has a hash of just the words that its own commit changed.
            check(match between {
                [] => mask.hash(last.bytes, whole) == note.words_hash,
                _ => whole() == note.hash,
            })?;
            journal.add_runs(last.page, note.hash, |out| mask.patch(last.bytes, out))?;
            continue;
        }
        let hash = whole();
        check(checksums::from_hash(hash) == checksums.of_frame(last.frame))?;
        upcoming[at].is_checked = false;
        older.clear();
        if let Some(old) = old.filter(|old| can_build_on(old)) {
            // Another program may checkpoint any commit in between, if a power cut ends the log there.
            older.extend(between.iter().map(|it| it.bytes).chain([old]));
        }
        journal.add_runs(last.page, hash, |out| patch::diff(&older, last.bytes, out))?;
    }
    Ok(())
}
