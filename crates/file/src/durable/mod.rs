//! Checkpoints, and how the file survives a power cut.
//!
//! SQLite syncs its write-ahead log before each checkpoint and the file after it, so a change of
//! twenty bytes costs two whole pages of disk writes. Here SQLite syncs neither. Before pages are
//! copied into the file, the bytes in which they differ go into a synced [`journal`]. After a power
//! cut the file holds some mix of its pages' versions, and [`repair`] patches them to the last.
//! Now and then the file is synced in the background, and the journal starts again. The [`lockout`]
//! keeps other programs from reading the mix.
//!
//! The log starts over only when a write begins with all of it copied, and a thread that runs
//! beside a busy writer never gets that far. So the thread makes passes that each leave less, and
//! the writer copies the last few pages itself.

mod ahead;
mod bundle;
mod commit;
mod companions;
mod copying;
mod direct_install;
mod drafts;
pub mod drain;
mod flush;
mod frames;
mod gaps;
mod growth;
mod hold;
mod index;
mod journal;
mod journal_limits;
mod journal_writer;
mod loans;
mod lockout;
mod notes;
mod orphans;
mod parking;
mod patch;
mod places;
mod publication;
mod recorder;
mod remnants;
mod renewal;
mod repair;
mod rescue;
mod saved_checksums;
pub(crate) mod second_names;
mod settling;
mod shown;
mod spare_pages;
mod state;
mod still;
mod trickle;
mod unshown;
mod wal;
mod without_wal;

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::Connection;

pub(crate) use self::ahead::Ahead;
pub use self::bundle::Packing;
pub use self::companions::Companions;
pub(crate) use self::copying::Copying;
pub use self::direct_install::DirectInstall;
use self::frames::Frames;
pub(crate) use self::frames::to_io;
use self::gaps::Gaps;
pub use self::hold::commit_nothing;
pub(crate) use self::journal::if_there;
use self::journal_writer::{JournalWriter, Outcome};
use self::loans::Loans;
pub use self::lockout::{Admission, disconnect_readers, has_lost_name};
pub(crate) use self::lockout::{Lockout, set_lock};
pub(crate) use self::notes::{Notes, Upcoming};
pub use self::orphans::disconnect_orphans;
use self::parking::Parking;
pub use self::publication::Pages;
pub use self::publication::{Durability, Publication};
pub(crate) use self::recorder::Recorder;
pub use self::remnants::Blanked;
use self::renewal::Renewal;
pub use self::repair::{PageScan, consolidate, is_hidden, remove_imprint, repair};
pub use self::repair::{Purpose, Repaired, lock_and_repair};
pub use self::rescue::{Rescued, rescue};
pub use self::shown::{ShownCommit, ShownPages};
pub use self::spare_pages::replace_spare_pages;
pub(crate) use self::state::ask_for;
pub(crate) use self::still::Stills;
pub use self::still::{Exposure, PageSnapshot};
use self::trickle::Trickle;
use self::unshown::Stage;
pub use self::unshown::Unshown;
pub(crate) use self::wal::{FRAME_HEADER, WAL_HEADER, beside};
use crate::durable::drain::Drain;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::Checksums;
use crate::integrity::imprint;
use crate::{Error, Result};

/// Frames in the log at which copying starts. Each lookup of a page searches one hash table for
/// every 4,096 frames.
const START_FRAMES: u32 = 6000;
/// Frames that the writer is willing to copy, for each pass that the thread has made.
const TAIL_FRAMES: u32 = 300;
const MAX_TAIL_FRAMES: u32 = 1200;
/// When commits are so large that the thread never comes that close, the writer takes what is left
/// once the log has grown by this much more.
const SLACK_FRAMES: u32 = 50_000;
/// ...but not before this many passes after a large commit, since the first takes seconds.
const PASSES_AFTER_LARGE: u32 = 6;
/// For this long after a large commit the log is kept short, since another may come on top of it.
const NEXT_LARGE_WITHIN: Duration = Duration::from_secs(10);
/// The log's file is cut back to this length, a step at a time. A step takes a few milliseconds.
const KEPT_WAL_BYTES: u64 = 128 << 20;
const CUT_STEP_BYTES: u64 = 16 << 20;
/// In a burst it is cut only after this time, since it would have to grow again.
const KEPT_LONG_FOR: Duration = Duration::from_secs(2);
/// How long to wait for a pass at a time, and how often.
const AWAIT_PASS: (Duration, u32) = (Duration::from_millis(50), 60);
const REPORT_AFTER: Duration = Duration::from_secs(60);

/// What the file takes of the disk besides its own length, in bytes, and what it has written.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The length of the write-ahead log's file.
    pub wal_file: u64,
    /// The part of that which is in use.
    pub wal: u64,
    /// The room that checkpoints have yet to take for the file.
    pub growth: u64,
    /// How many times batches have written a page to the log, also over its own uncommitted frame.
    pub pages_written: u64,
}

pub struct Checkpointer {
    pub stills: Stills,
    pub lockout: Lockout,
    /// Some pages have not been read since the file was opened.
    pub is_unchecked: bool,
    /// The file has all that it had.
    pub is_recovered: bool,
    /// A direct install holds a clone, since its pages lie past the database's end.
    pub end_in_use: Arc<()>,
    main: Mapped,
    stage: Arc<Stage>,
    journal_writer: Arc<Mutex<JournalWriter>>,
    recorder: Arc<Mutex<Recorder>>,
    /// The number of a commit that the journal has.
    journalled: Arc<AtomicU32>,
    wal: Mapped,
    /// Frames in the log after the last commit.
    frames: Arc<AtomicU32>,
    frame_bytes: u64,
    gaps: Gaps,
    loans: Loans,
    trickle: Option<Trickle>,
    start_at: u32,
    renewal: Renewal,
    /// Since the log last started over.
    has_met_lease: bool,
    passes: u32,
    least_passes: u32,
    expects_large_until: Instant,
    /// The frames that the last ordinary commit added.
    last_commit: Range<u32>,
    /// How many frames the last pass had copied, and had left.
    last_pass: Option<(u32, u32)>,
    running: bool,
    /// Whether the log's file may be over [`KEPT_WAL_BYTES`].
    is_wal_long: bool,
    stays_long_until: Instant,
    held_since: Option<Instant>,
    /// How many frames that read has let a checkpoint copy.
    held_at: u32,
    reported: bool,
    syncs_commits: bool,
    /// [`second_names`] are to be guarded once the log has started over.
    is_guard_due: bool,
    /// Each names a batch that must show before the pass begins.
    requests: Option<Sender<u64>>,
    copied: Receiver<Result<u32>>,
    thread: Option<JoinHandle<()>>,
}

impl Checkpointer {
    pub fn start(mut writer: Connection, path: &Path, repaired: Repaired) -> Result<Self> {
        let Repaired { mut lockout, unsynced, is_unchecked } = repaired;
        if !lockout.is_up() {
            lockout.admit()?;
            lockout.raise()?;
        }
        let frames = Arc::new(AtomicU32::new(0));
        let (shared, main) = (frames.clone(), Mapped::open(path)?);
        // This takes the place of SQLite's own checkpoints.
        writer.wal_hook(Some(move |_: &mut rusqlite::hooks::Wal, count: i32| {
            shared.store(count.cast_unsigned(), Ordering::Relaxed);
            main.checksums().on_shown();
            Ok(())
        }))?;
        let page_size: u32 = writer.pragma_query_value(None, "page_size", |row| row.get(0))?;
        let stills = Stills::default();
        let journal_writer =
            Arc::new(Mutex::new(JournalWriter::start(path, stills.clone(), &unsynced)?));
        let recorder = journal_writer.lock().recorder.clone();
        let journalled = journal_writer.lock().journalled.clone();
        let loans = journal_writer.lock().loans.clone();
        let ((requests, asked), (answers, copied)) = (mpsc::channel(), mpsc::channel());
        let (main, wal) = (Mapped::open(path)?, Mapped::open(&beside(path, "-wal"))?);
        let stage = Arc::new(Stage {
            main: main.clone(),
            wal: wal.clone(),
            file: Mutex::new(writer),
            frames: frames.clone(),
            queue: Default::default(),
            is_closed: false.into(),
        });
        let (shared, its_stage) = (journal_writer.clone(), stage.clone());
        let pass =
            move |after| its_stage.queue.await_shown(after).and_then(|()| shared.lock().pass());
        let thread = std::thread::Builder::new().name("checkpoint".into()).spawn(move || {
            while asked.recv().is_ok_and(|after| answers.send(pass(after)).is_ok()) {}
        })?;
        Ok(Self {
            stills,
            lockout,
            is_unchecked,
            is_recovered: false,
            end_in_use: Arc::default(),
            main,
            stage,
            journal_writer,
            recorder,
            journalled,
            wal,
            frames,
            frame_bytes: u64::from(page_size) + FRAME_HEADER as u64,
            gaps: Gaps::new(Drain::of(path)),
            loans,
            trickle: None,
            start_at: START_FRAMES,
            renewal: Renewal::new(Instant::now()),
            has_met_lease: false,
            passes: 0,
            least_passes: 0,
            expects_large_until: Instant::now(),
            last_commit: 0..0,
            last_pass: None,
            running: false,
            is_wal_long: true,
            stays_long_until: Instant::now(),
            held_since: None,
            held_at: 0,
            reported: false,
            syncs_commits: false,
            is_guard_due: false,
            requests: Some(requests),
            copied,
            thread: Some(thread),
        })
    }

    /// Until then the lockout also stays up through a close, which may be for damage that the check found.
    pub fn admit_if_fit(&mut self) -> Result<()> {
        if self.is_recovered && !self.is_unchecked { self.lockout.admit() } else { Ok(()) }
    }

    /// What the writer's pager reads from, and commits to.
    pub fn base(&self) -> Frames {
        Frames::new(self.stage.clone(), self.frame_bytes as usize - FRAME_HEADER)
    }

    pub fn shown_pages(&self) -> ShownPages {
        ShownPages::new(&self.stage, self.frame_bytes as usize - FRAME_HEADER)
    }

    /// Waits until every batch that has ended shows.
    pub fn drain(&self) -> Result<()> {
        self.stage.queue.drain()
    }

    pub fn companions(&self, database: &Path) -> Companions {
        let (index, recorder) = (self.lockout.index.clone(), Arc::downgrade(&self.recorder));
        Companions { database: database.to_owned(), index, recorder, records: Default::default() }
    }

    /// How long some reader has kept the log from starting over.
    pub fn held_for(&self) -> Option<Duration> {
        self.held_since.map(|since| since.elapsed())
    }

    /// What has left the log is in the journals.
    pub fn make_durable(&self) -> Result<()> {
        self.drain()?;
        Ok(self.wal.sync()?)
    }

    /// The same, as work for another thread. Frames that are overwritten meanwhile have left the log.
    ///
    /// While commits keep coming it waits for the next pass to journal them, which writes nothing more.
    pub fn make_durable_later(&self) -> impl FnOnce() -> Result<()> + use<> {
        let (main, wal, journalled) =
            (self.main.clone(), self.wal.clone(), self.journalled.clone());
        let wanted = main.checksums().last_shown();
        move || {
            let mut seen = wanted;
            for _ in 0..AWAIT_PASS.1 {
                std::thread::sleep(AWAIT_PASS.0);
                if journalled.load(Ordering::Acquire).wrapping_sub(wanted).cast_signed() >= 0 {
                    return Ok(());
                }
                if std::mem::replace(&mut seen, main.checksums().last_shown()) == seen {
                    break;
                }
            }
            Ok(wal.sync_gently()?)
        }
    }

    pub fn sync_commits(&mut self, syncs: bool) -> Result<()> {
        if self.syncs_commits != syncs {
            self.drain()?;
            self.stage.file.lock().pragma_update(
                None,
                "synchronous",
                if syncs { "FULL" } else { "OFF" },
            )?;
            self.main.record_commits_with(syncs.then_some(&self.recorder));
            self.recorder.lock().record(self.main.checksums().committed_frames())?;
            self.syncs_commits = syncs;
        }
        Ok(())
    }

    /// See [`second_names`].
    pub fn guard_second_names(&mut self, writer: &Connection) -> Result<()> {
        if self.main.guard().is_live() || self.is_guard_due {
            return Ok(());
        }
        self.drain()?;
        // A pass that is planned or under way stops short of this commit.
        commit_nothing(writer)?;
        if !self.can_park() && self.finish()? {
            commit_nothing(writer)?;
        }
        if !self.can_park() {
            self.is_guard_due = true;
            return Ok(());
        }
        self.lockout.await_reads_without_wal()?;
        second_names::turn_on(&self.main)?;
        if self.lockout.is_shared()? {
            let companions = self.lockout.index.as_deref().into_iter().chain([self.wal.file()]);
            without_wal::await_reads(self.main.file(), companions)?;
        }
        if !self.main.bytes(0, imprint::HEADER_BYTES)?.is_some_and(imprint::is_imprinted) {
            // Only an imprinted header can be guarded, and a checkpoint brings the first.
            self.finish()?;
        }
        Ok(())
    }

    /// Whether the log begins with an empty commit. One from an earlier release may not.
    fn can_park(&self) -> bool {
        self.checksums().page_in(0) == 1
    }

    fn parking<'a>(&'a self, conn: &'a Connection) -> Parking<'a> {
        Parking { main: &self.main, wal: &self.wal, conn }
    }

    pub fn before_batch(&mut self, writer: &Connection) -> Result<()> {
        if self.is_guard_due && self.can_park() {
            self.is_guard_due = false;
            self.guard_second_names(writer)?;
        }
        self.tend(writer)
    }

    pub fn checksums(&self) -> &Checksums {
        self.main.checksums()
    }

    pub fn set_hidden(&self, writer: &Connection, is_hidden: bool) -> Result<()> {
        let was_hidden = self.main.checksums().is_hidden.swap(is_hidden, Ordering::Relaxed);
        if was_hidden == is_hidden { Ok(()) } else { commit_nothing(writer) }
    }

    /// The log has this many frames, after a commit of whole pages. Those may keep coming, so only the
    /// first puts off the end of a checkpoint, until the thread has copied it.
    pub fn on_raw_commit(&mut self, frames: u32) {
        if self.least_passes == 0 {
            (self.passes, self.least_passes) = (0, PASSES_AFTER_LARGE);
        }
        (self.last_pass, self.last_commit) = (None, frames..frames);
        self.expects_large_until = Instant::now() + NEXT_LARGE_WITHIN;
        growth::reserve(&self.main, self.checksums().committed_bytes());
        self.frames.store(frames, Ordering::Relaxed);
    }

    pub fn end_publication(&self) {
        self.checksums().ahead.end(None);
    }

    /// Whether the log will start over once the node's own reads have ended.
    pub fn awaits_reads(&self) -> bool {
        self.gaps.is_open()
    }

    /// Whether such a commit is on its way into the file. Another would keep the log from starting over.
    pub fn is_copying_large(&self) -> bool {
        self.least_passes > 0
            && !self.awaits_reads()
            && self.frames.load(Ordering::Relaxed) >= self.start_at
    }

    /// Called by the writer between transactions.
    pub fn tend(&mut self, writer: &Connection) -> Result<()> {
        if self.main.checksums().met_damage() {
            return Err(journal_writer::damaged());
        }
        if self.main.checksums().is_in_doubt() {
            return Err(Error::Storage("a commit to data.db-wal could not be written".into()));
        }
        self.shorten_wal()?;
        let frames = self.frames.load(Ordering::Relaxed);
        if frames != self.last_commit.end {
            self.last_commit = self.last_commit.end..frames;
        }
        if self.must_wait() {
            self.gaps.give_up();
            return Ok(());
        }
        if self.gaps.is_waiting(self.wal_bytes()) {
            self.start_at = self.start_at.max(frames);
            return Ok(());
        }
        if self.running {
            let copied = match self.copied.try_recv() {
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => {
                    Err(Error::Storage("checkpoints stopped".into()))
                }
                Ok(copied) => copied,
            };
            self.running = false;
            let (copied, tail) = (copied?, MAX_TAIL_FRAMES.min(TAIL_FRAMES * self.passes));
            let left = frames.saturating_sub(copied);
            if !self.is_due_to_start_over(left) {
                self.gaps.put_off();
                self.start_at = frames + START_FRAMES;
                (self.passes, self.last_pass) = (0, None);
                return Ok(());
            }
            let before = self.last_pass.replace((copied, left));
            let blocked = before.is_some_and(|it| it.0 == copied);
            // A slow disk or long batches keep passes from coming any closer.
            let is_closest = self.passes > 2 && before.is_some_and(|it| left > it.1 / 4 * 3);
            // No pass comes closer than one commit, with the empty one before it.
            if blocked
                || self.is_urgent() && copied + tail >= self.last_commit.start
                || left <= tail
                || (is_closest || frames > self.start_at + SLACK_FRAMES)
                    && self.passes >= self.least_passes
            {
                return self.finish().map(drop);
            }
        } else if frames < self.start_at && !self.gaps.is_open() {
            if frames < self.start_at - START_FRAMES {
                // The reader let go, and the log started over unaided.
                self.started_over();
            }
            return Ok(());
        }
        let unchanging = self.stage.file.lock();
        self.journal_writer.lock().plan_pass()?;
        drop(unchanging);
        // A later commit keeps the pass from reaching the log's end.
        let later = self.stage.queue.next_unseen();
        if later.is_none() {
            self.drain()?;
            if self.main.guard().is_live() {
                commit_nothing(writer)?;
            }
        }
        self.passes += 1;
        let start = || Trickle::start(&self.main, self.main.checksums().committed_bytes());
        self.trickle = self.trickle.take().or_else(start);
        self.running = self.requests.as_ref().is_some_and(|it| it.send(later.unwrap_or(0)).is_ok());
        Ok(())
    }

    /// Whether the log cannot start over until a publication has ended, or some room has come back.
    fn must_wait(&self) -> bool {
        self.checksums().ahead.is_taken() || self.loans.are_out()
    }

    /// Call it before the commit that needs the room.
    pub fn await_room_of(&self, token: Weak<()>) {
        self.loans.add(token);
    }

    /// Whether large work or a read makes it worth holding the writer up, so that the log starts over.
    fn is_urgent(&self) -> bool {
        self.least_passes > 0
            || self.held_since.is_some()
            || Instant::now() < self.expects_large_until
    }

    /// The last pass has `left` this many frames.
    fn is_due_to_start_over(&mut self, left: u32) -> bool {
        // The node's own long reads may need several tries, and the log grows meanwhile.
        self.has_met_lease |= self.gaps.drain.has_leases();
        let bytes = (self.wal_bytes(), u64::from(left) * self.frame_bytes);
        self.renewal.is_due(Instant::now(), bytes, self.gaps.drain.limit())
            || self.is_urgent()
            || self.has_met_lease
    }

    /// How much of the log's file must stay.
    fn needed_wal(&self) -> u64 {
        let frames = u64::from(self.checksums().committed_frames());
        if self.checksums().ahead.is_taken() { u64::MAX } else { (frames + 1) * self.frame_bytes }
    }

    fn shorten_wal(&mut self) -> Result<()> {
        if self.needed_wal() > KEPT_WAL_BYTES {
            self.is_wal_long = true;
            if Instant::now() >= self.expects_large_until {
                self.stays_long_until = Instant::now() + KEPT_LONG_FOR;
            }
        } else if self.is_wal_long && Instant::now() >= self.stays_long_until {
            self.drain()?;
            if self.needed_wal() > KEPT_WAL_BYTES {
                return Ok(());
            }
            let len = self.wal.file().metadata()?.len();
            self.is_wal_long = len > KEPT_WAL_BYTES;
            if self.is_wal_long {
                let len = KEPT_WAL_BYTES.max(len - CUT_STEP_BYTES);
                self.wal.shrink(len as usize, || self.wal.file().set_len(len))?;
            }
        }
        Ok(())
    }

    /// Says whether the log will start over.
    fn finish(&mut self) -> Result<bool> {
        let began = Instant::now();
        self.drain()?;
        let (frames, drained) = (self.frames.load(Ordering::Relaxed), began.elapsed());
        (self.passes, self.least_passes, self.last_pass) = (0, 0, None);
        let Outcome { held, copied, .. } =
            self.journal_writer.lock().finish(self.gaps.patience())?;
        tracing::debug!(frames, held, ?drained, took = ?began.elapsed(), "ended a checkpoint");
        self.renewal.on_attempt(began.elapsed());
        if !held {
            self.renewal.on_started_over(began);
            self.frames.store(0, Ordering::Relaxed);
            self.started_over();
            return Ok(true);
        }
        if !self.checksums().ahead.is_taken() && Arc::strong_count(&self.end_in_use) == 1 {
            self.journal_writer.lock().cut_unreachable(copied)?;
        }
        self.held_at = copied;
        let again_at = if self.gaps.on_held(copied) { frames } else { frames + START_FRAMES };
        self.start_at = again_at.max(START_FRAMES);
        let held_for = self.held_since.get_or_insert_with(Instant::now).elapsed();
        if held_for > REPORT_AFTER && !std::mem::replace(&mut self.reported, true) {
            tracing::warn!(?held_for, "a read is held open on the file, so its WAL is growing");
        }
        Ok(false)
    }

    /// Whether reads are waiting for [`tend`](Self::tend), or are slowed by a long log. It must then be
    /// called often.
    pub fn is_awaited(&self) -> bool {
        self.gaps.is_open()
            || self.is_copying_large()
            || self.is_wal_long && self.needed_wal() <= KEPT_WAL_BYTES
    }

    pub fn wal_bytes(&self) -> u64 {
        u64::from(self.frames.load(Ordering::Relaxed)) * self.frame_bytes
    }

    pub fn usage(&self, writer: &Connection) -> Result<Usage> {
        let pages: u32 =
            writer.prepare_cached("PRAGMA page_count")?.query_row([], |row| row.get(0))?;
        let bytes = u64::from(pages) * (self.frame_bytes - FRAME_HEADER as u64);
        let growth = bytes.saturating_sub(growth::allocated(&self.main)?);
        let pages_written = self.checksums().pages_written.load(Ordering::Relaxed);
        Ok(Usage {
            wal_file: self.wal.file().metadata()?.len(),
            wal: self.wal_bytes(),
            growth,
            pages_written,
        })
    }

    /// Keeps the log and the journals to about this many bytes each, as far as reads allow.
    pub fn limit_files(&self, bytes: u64) {
        self.gaps.drain.set_limit(bytes);
    }

    pub fn pack_patches(&self, packing: Packing) {
        self.gaps.drain.set_packing(packing);
    }

    /// Empties the log's file now, and says whether reads let it.
    pub fn cut_wal(&mut self) -> Result<bool> {
        if self.must_wait() || self.gaps.is_waiting(self.wal_bytes()) || !self.finish()? {
            return Ok(false);
        }
        let writer = self.stage.file.lock();
        self.parking(&writer).start_over_or_unpark()?;
        commit_nothing(&writer)?;
        let len = WAL_HEADER as u64 + self.wal_bytes();
        self.wal.shrink(len as usize, || self.wal.file().set_len(len))?;
        // Journals that are over their limit go after the first record of a new log.
        self.journal_writer.lock().record().map(|()| true)
    }

    /// Has the journals end as soon as the log starts over. Says whether they take next to no room already.
    pub fn hurry_journals(&self) -> Result<bool> {
        self.recorder.lock().hurry()
    }

    /// Finds out whether the read that held the log has ended, though little has been written since.
    /// It may take a few calls, with time between them for the thread to copy.
    pub fn look_at_held_read(&mut self, writer: &Connection) -> Result<()> {
        let frames = self.frames.load(Ordering::Relaxed);
        if self.held_since.is_none() || self.gaps.is_open() || self.loans.are_out() {
            Ok(())
        } else if frames < self.held_at + START_FRAMES && !self.running {
            self.finish().map(drop)
        } else {
            self.start_at = frames.max(START_FRAMES);
            self.tend(writer)
        }
    }

    fn started_over(&mut self) {
        (self.start_at, self.held_since, self.reported) = (START_FRAMES, None, false);
        self.has_met_lease = false;
        self.gaps.on_started_over();
    }

    /// Stops, and leaves the file as any SQLite would: synced, and with no journal or lockout. After a
    /// failure it is as a kill would leave it.
    pub fn close(mut self) -> Result<()> {
        // A batch that was discarded leaves nothing to close.
        let _ = self.drain();
        self.stage.is_closed.store(true, Ordering::SeqCst);
        self.end_publication();
        (self.requests, self.trickle) = (None, None);
        self.thread.take().map(JoinHandle::join);
        if self.lockout.has_lost_its_name() {
            // What is at the path now is not this file's to touch.
            return Ok(self.lockout.disconnect_readers()?);
        }
        self.main.record_commits_with(None);
        self.parking(&self.stage.file.lock()).unpark()?;
        self.journal_writer.lock().close()?;
        drop(self.journal_writer);
        self.lockout.lower()?;
        crate::file::empty_wal(&self.stage.file.lock())?;
        Ok(self.lockout.keep_wal()?)
    }
}
