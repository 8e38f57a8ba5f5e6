//! Makes another database's pages one commit of the file, with almost all of the work off the writer.
//!
//! The pages that differ are written as frames [ahead](super::ahead) of the write-ahead log's end. No
//! reader or recovery sees them: the log's index lacks them, their checksums do not follow the log's, and
//! none ends a commit. Commits go on meanwhile, and overwrite the first of them. Each round writes
//! those pages again at the far end, with all that either side has changed since the last.
//!
//! At last the writer joins the two parts with one frame, whose bytes are chosen to give the checksum that
//! the next follows, and ends the commit. `journal/large-work.md` has the designs that lost.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use foldhash::HashMap;
use rusqlite::Connection;
use rustix::fs::{FallocateFlags, fallocate};

use super::ahead::Turn;
use super::commit::{RawCommit, check_fit};
use super::growth;
use super::hold::{Hold, commit_nothing, wal_changed};
use super::still::PageSnapshot;
use crate::file::cold::ask_for_pages;
use crate::file::copy::WriteBehind;
use crate::integrity::checksums::{Checksum, Checksums, checksum};
use crate::{Error, Result, budget, file};

const LOT_BYTES: usize = 256 << 10;
/// What it leaves of the disk for the node's other writes.
const RESERVE_BYTES: u64 = 32 << 20;

/// A database as a run of pages. It does not change during a call that is given it.
pub trait Pages: Send + Sync {
    fn bytes(&self) -> u64;
    fn page_bytes(&self) -> u64;
    /// Fills `out` with whole pages, from the one at `offset`.
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()>;
    /// Whether it is known to hold nothing.
    fn is_free(&self, page: u32) -> bool;
    /// If it began as a commit of the file that has these checksums, that commit's number.
    fn began_as(&self, file: &Checksums) -> Option<u32>;
    /// The checksum that a page began with, if that is known.
    fn first_checksum(&self, page: u32) -> Option<Checksum>;
    /// The pages that have been written since it began.
    fn written(&self) -> Vec<u32> {
        Vec::new()
    }
    /// Those that have been written since the last call, if there was one.
    fn take_fresh(&self) -> Vec<u32> {
        Vec::new()
    }
}

impl Pages for PageSnapshot {
    fn bytes(&self) -> u64 {
        self.bytes()
    }

    fn page_bytes(&self) -> u64 {
        self.page_bytes()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.read(offset, out)
    }

    fn is_free(&self, page: u32) -> bool {
        self.is_free(page)
    }

    fn began_as(&self, file: &Checksums) -> Option<u32> {
        self.commit_of(file)
    }

    fn first_checksum(&self, page: u32) -> Option<Checksum> {
        self.checksum_of(page)
    }
}

/// What would bring a commit back after a power cut.
#[derive(Clone, Copy, PartialEq)]
pub enum Durability {
    /// The node's log, or doing the work again.
    Repeatable,
    /// Nothing, so it is synced before it shows.
    Synced,
}

/// Dropping it leaves the file as it was. After an error it must be dropped.
pub struct Publication {
    hold: Hold,
    path: PathBuf,
    new: Arc<dyn Pages>,
    turn: Turn,
    /// The page of each of the turn's frames.
    pages: Vec<u32>,
    /// The checksum of the last of them.
    sum: [u32; 2],
    /// By page number, its last frame here, or zero.
    frame_of: Vec<u32>,
    has_had_round: bool,
    /// Rounds have dealt with the writer's commits up to this frame.
    seen_frames: u32,
    /// ...and with its overwriting of frames up to this one.
    seen_claimed: u32,
    /// The file has never had fewer pages than this meanwhile.
    fewest_pages: u32,
    /// Present if it must be synced.
    behind: Option<WriteBehind>,
}

impl Publication {
    /// Call it on the writer's thread, between transactions. It ends any other.
    pub fn begin(
        writer: &Connection,
        path: &Path,
        new: Arc<dyn Pages>,
        durability: Durability,
    ) -> Result<Self> {
        let hold = Hold::begin(writer, path)?;
        Ok(Self {
            path: path.to_owned(),
            new,
            turn: hold.main.checksums().ahead.take(hold.frames),
            pages: Vec::new(),
            // So no frame that an earlier attempt left in the log can follow one of these.
            sum: [fastrand::u32(..), fastrand::u32(..)],
            frame_of: Vec::new(),
            has_had_round: false,
            seen_frames: hold.frames,
            seen_claimed: hold.frames,
            fewest_pages: hold.pages,
            behind: (durability == Durability::Synced).then(WriteBehind::default),
            hold,
        })
    }

    /// Makes one round, on any thread, and gives the bytes that it wrote. Nothing shows yet, and a
    /// failure costs only this publication.
    pub fn write_ahead(&mut self) -> Result<u64> {
        drop(self.hold.main.checksums().ahead.lock(&self.turn)?);
        let (is_first, due) = (!self.has_had_round, self.due()?);
        let pages = self.write(due)?;
        if self.behind.is_some() && (pages > 0 || is_first) {
            self.hold.file.sync()?;
        }
        growth::reserve(&self.hold.main, self.new.bytes());
        Ok(pages as u64 * self.new.page_bytes())
    }

    /// Before the first round, gives frames to the pages of a staged file that have arrived since the last
    /// call. A blank one is probably free, and is left to that round.
    pub fn write_arrived(&mut self) -> Result<()> {
        assert!(!self.has_had_round, "a round follows the last arrival");
        let (size, first, last) =
            (self.hold.page_size, self.frame_of.len().max(2) as u32, self.len());
        if first > last {
            return Ok(());
        }
        check_fit(&self.hold, &self.first_page()?)?;
        self.frame_of.resize(last as usize + 1, 0);
        let blank = checksum(&vec![0; size]);
        let is_in_use = |page: &u32| self.new.first_checksum(*page) != Some(blank);
        self.write(Vec::from_iter((first..=last).filter(is_in_use))).map(drop)
    }

    /// Goes on with a shadow of that staged file, which must itself not have changed.
    pub fn turn_to(&mut self, shadow: Arc<dyn Pages>) {
        assert!(!self.has_had_round, "a round follows the last arrival");
        self.new = shadow;
    }

    /// The pages that this round must write.
    fn due(&mut self) -> Result<Vec<u32>> {
        let (mut due, known) = match std::mem::replace(&mut self.has_had_round, true) {
            false => (self.differing()?, 0),
            true => (Vec::new(), self.frame_of.len() as u32),
        };
        due.extend(self.changed(known));
        Ok(due)
    }

    fn len(&self) -> u32 {
        (self.new.bytes() / self.new.page_bytes()) as u32
    }

    fn first_page(&self) -> io::Result<Vec<u8>> {
        let mut first = vec![0; self.new.page_bytes() as usize];
        self.new.read(0, &mut first).map(|()| first)
    }

    /// The pages that may differ from their frames, or if they have none from the file as this found it.
    fn differing(&self) -> Result<Vec<u32>> {
        let Self { hold, new, .. } = self;
        check_fit(hold, &self.first_page()?)?;
        let (size, checksums) = (hold.page_size, hold.main.checksums());
        let shared = 2..=hold.pages.min(self.len());
        let mut differing = new.written();
        if let Some(began) = new.began_as(checksums) {
            differing.extend(shared.filter(|page| checksums.has_changed(*page, began)));
            return Ok(differing);
        }
        let mut in_wal = HashMap::default();
        for frame in hold.latest()? {
            frame.map(|frame| _ = in_wal.entry(frame.page).or_insert(frame.bytes))?;
        }
        let (mut alike, mut lot, latest) = (Vec::new(), Vec::new(), checksums.of_last_commit());
        let has_frame = |page: u32| self.frame_of.get(page as usize).is_some_and(|it| *it > 0);
        for page in shared.filter(|page| !has_frame(*page) && !new.is_free(*page)) {
            // The writer may have changed it since, but a needless frame does no harm.
            let sums = new.first_checksum(page).zip(latest.get(page as usize - 1));
            if sums.is_some_and(|(new, old)| new != *old) { &mut differing } else { &mut alike }
                .push(page);
        }
        for run in alike.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(LOT_BYTES / size)) {
            ask_for_pages(&hold.main, run, size);
            lot.resize(run.len() * size, 0);
            new.read(u64::from(run[0] - 1) * size as u64, &mut lot)?;
            for (&page, bytes) in run.iter().zip(lot.chunks(size)) {
                let in_file = || hold.main.bytes((page as usize - 1) * size, size);
                if in_wal.get(&page).map_or_else(in_file, |old| Ok(Some(*old)))? != Some(bytes) {
                    differing.push(page);
                }
            }
        }
        Ok(differing)
    }

    /// The pages that have come to need a frame since the last round, which knew those before `known`.
    fn changed(&mut self, known: u32) -> Vec<u32> {
        self.frame_of.resize(self.frame_of.len().max(self.len() as usize + 1), 0);
        let (mut due, file_pages) = self.hold.main.checksums().committed_from(self.seen_frames);
        self.seen_frames += due.len() as u32;
        // The file may hold anything in the place of a page that is past its end.
        due.extend(file_pages + 1..=self.fewest_pages);
        self.fewest_pages = self.fewest_pages.min(file_pages);
        due.extend(known.max(self.fewest_pages + 1)..=self.len());
        due.retain(|page| self.frame_of.get(*page as usize) == Some(&0));
        due.extend(self.new.take_fresh());
        due.extend(self.overwritten());
        due
    }

    /// The frame that would join these to the writer's, if that wrote no more.
    fn bridge(&self) -> u32 {
        self.hold.main.checksums().ahead.claimed().max(self.turn.frames.start)
    }

    /// The pages that have lost their last frame since the last call, or would to the bridge.
    fn overwritten(&mut self) -> Vec<u32> {
        let frames = &self.turn.frames;
        let lost = self.seen_claimed.max(frames.start)..frames.end.min(self.bridge() + 1);
        self.seen_claimed = lost.end;
        let page_in = |frame: u32| self.pages[(frame - frames.start) as usize];
        lost.filter(|it| self.frame_of[page_in(*it) as usize] == *it).map(page_in).collect()
    }

    /// Gives these pages frames, and says how many that took.
    fn write(&mut self, mut due: Vec<u32>) -> Result<usize> {
        let (size, all) = (self.hold.page_size, 2..=self.len());
        due.retain(|page| all.contains(page));
        due.sort_unstable();
        due.dedup();
        // Meanwhile no checkpoint runs, so a race that cannot be won must end.
        let most = 2 * due.len() + (64 << 20) / size;
        let (mut lot, mut frames, mut done) = (Vec::new(), Vec::new(), 0);
        while done < due.len() {
            self.check_room(due.len() - done)?;
            if done > most {
                return Err(Error::Storage("other writes kept overtaking its pages".into()));
            }
            let pages = &due[done..due.len().min(done + LOT_BYTES / size)];
            lot.resize(pages.len() * size, 0);
            let mut rest = &mut lot[..];
            for run in pages.chunk_by(|a, b| a + 1 == *b) {
                let part = rest.split_off_mut(..run.len() * size).expect("the lot has room");
                self.new.read(u64::from(run[0] - 1) * size as u64, part)?;
            }
            done += pages.len();
            let lost = self.append(pages, &lot, &mut frames)?;
            due.extend(lost);
        }
        Ok(done)
    }

    /// A few frames are always tried, since the last are written when it is too late to give up.
    fn check_room(&self, frames: usize) -> Result<()> {
        if frames * self.hold.page_size <= 16 * LOT_BYTES && !self.pages.is_empty() {
            return Ok(());
        }
        let wal_end = self.hold.wal()?.offset(self.turn.frames.end + frames as u32) as u64;
        let for_wal = wal_end.saturating_sub(self.hold.file.file().metadata()?.len());
        let for_file = self.new.bytes().saturating_sub(growth::allocated(&self.hold.main)?);
        Ok(budget::check_room(self.hold.file.file(), for_wal + for_file + RESERVE_BYTES)?)
    }

    /// Writes one lot. If the writer has overtaken all earlier frames, it gives the pages that they had.
    fn append(&mut self, pages: &[u32], bytes: &[u8], frames: &mut Vec<u8>) -> Result<Vec<u32>> {
        let (wal, log, checksums) = (self.hold.wal()?, &self.hold.file, self.hold.main.checksums());
        let (each, earlier) = (bytes.chunks(self.hold.page_size), self.turn.frames.clone());
        frames.clear();
        for (page, bytes) in pages.iter().zip(each.clone()) {
            self.sum = wal.encode(self.sum, *page, 0, bytes, frames);
        }
        checksums.ahead.append(&mut self.turn, pages.len() as u32, |first| {
            let [from, to] = [earlier.end, first].map(|frame| wal.offset(frame) as u64);
            if from < to && log.overwrites_in_place() {
                // The writer uses a map, and a hole there would end the process on a full disk.
                fallocate(log.file(), FallocateFlags::empty(), from, to - from)?;
            }
            (first..).zip(each).for_each(|(frame, bytes)| checksums.on_frame(frame, bytes));
            log.file().write_all_at(frames, to)
        })?;
        let (mut lost, end) = (Vec::new(), self.turn.frames.end);
        if self.turn.frames.start != earlier.start {
            let old = earlier.zip(std::mem::take(&mut self.pages));
            lost.extend(old.filter(|it| self.frame_of[it.1 as usize] == it.0).map(|it| it.1));
        }
        for (frame, page) in (end - pages.len() as u32..).zip(pages) {
            self.frame_of[*page as usize] = frame;
        }
        self.pages.extend(pages);
        let follow = |it: &mut WriteBehind| it.follow(log.file(), wal.offset(end) as u64);
        log.synced(self.behind.as_mut().map_or(Ok(()), follow))?;
        Ok(lost)
    }

    /// Shows it, and gives the frames that the log then has. Call it on the writer's thread, between
    /// transactions. Unless it `keeps_schema`, all connections read that again.
    pub fn commit(mut self, writer: &Connection, keeps_schema: bool) -> Result<u32> {
        // Only a commit of SQLite's own clears what a failed one left in the log's index.
        commit_nothing(writer)?;
        // The frames up to the bridge must name pages that a later frame replaces, so there must be one.
        let mut due = self.due()?;
        due.push(2);
        while self.write(due)? > 0 {
            due = self.overwritten();
        }

        let (hold, bridge, wal) = (&self.hold, self.bridge(), self.hold.wal()?);
        let kept = &self.pages[(bridge + 1 - self.turn.frames.start) as usize..];
        let joint = wal.frame(bridge)?.ok_or_else(wal_changed)?.sum();
        let (lock, start) =
            (file::connect_unsynced(&self.path)?, hold.main.checksums().committed_frames());
        let mut commit = RawCommit::unsynced(&lock, (&hold.main, &hold.file), start)?;
        if self.behind.is_some() {
            commit.make_durable();
        }
        let zeros = vec![0; hold.page_size];
        for page in kept.iter().cycle().take((bridge - start) as usize) {
            commit.add(*page, &zeros)?;
        }
        commit.join(joint, kept, self.sum)?;
        match keeps_schema {
            true => commit.end_with(self.first_page()?, self.len()),
            false => commit.finish(&self.first_page()?, self.len()),
        }
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        self.hold.main.checksums().ahead.end(Some(&self.turn));
    }
}
