//! Takes entries from the writer, and saves them on a thread of its own.
//!
//! The writer only adds to a queue. If that is full, or the disk fails, entries are dropped.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshrow_core::control::{Control, Decree, MigrationRows};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::rows::EffectReader;
use meshrow_core::txn::Txn;
use meshrow_model::TableChanges;
use meshrow_schema::Catalog;
use meshrow_store::Caller;
use parking_lot::{Condvar, Mutex};

use crate::files::{self, Files};
use crate::runs::Runs;
use crate::tally::Tally;
use crate::{Bounds, Entry, Held, Role};

const RUNS: &str = "runs";
/// Entries, but for those of undos, are dropped while this much memory waits for the disk.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// Of a longer entry, only this much is in memory.
const SPOOLED_BYTES: usize = 2 << 20;
/// The thread rests this long after each write, so that a busy writer never has to wake it.
const REST: Duration = Duration::from_millis(10);
/// How often it syncs the files, and looks for what has expired.
const TEND_EVERY: Duration = Duration::from_secs(2);
/// A [`Held`] serves this long for each origin in it, so that it takes about 300 bytes a second.
const HELD_FOR_ORIGIN: Duration = Duration::from_millis(50);

/// One node's own transactions.
pub struct History {
    dir: PathBuf,
    bounds: Bounds,
    queue: Mutex<Queue>,
    wake: Condvar,
    /// Whoever holds this may empty the queue.
    files: Mutex<Files>,
    pub(crate) runs: Mutex<Runs>,
    /// With the time until which it serves.
    held: Mutex<Option<(Arc<Held>, Instant)>>,
    /// The rows of this node's latest migration, until its decree comes.
    drafted: Mutex<Option<Entry>>,
    /// Who has written in each of the leader's pending bundles.
    pub(crate) writers: Mutex<BTreeMap<HlcTimestamp, String>>,
    /// Each client's row changes since the process started.
    written: Mutex<BTreeMap<String, Tally>>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

#[derive(Default)]
struct Queue {
    entries: Vec<Entry>,
    bytes: usize,
    /// These are in the files already.
    uncounted: Vec<Entry>,
    has_unsaved_runs: bool,
    is_stopping: bool,
}

/// The rows that a transaction's decree brings, if it has any.
pub(crate) fn migration_rows(txn: &Txn) -> Option<&MigrationRows> {
    match txn.control()? {
        Control::Decree { decree: Decree::Migration(migration), .. } => migration.rows.as_ref(),
        _ => None,
    }
}

impl History {
    pub fn open(dir: PathBuf, bounds: Bounds) -> Arc<Self> {
        let runs = std::fs::read(dir.join(RUNS)).ok().and_then(|file| {
            let (sum, body) = file.split_first_chunk()?;
            Runs::decode(body).ok().filter(|_| crc32fast::hash(body).to_le_bytes() == *sum)
        });
        let runs = runs.unwrap_or_default();
        let files = Files::open(dir.clone(), bounds);
        Arc::new(Self {
            files: Mutex::new(files),
            dir,
            bounds,
            queue: Mutex::default(),
            wake: Condvar::new(),
            runs: Mutex::new(runs),
            held: Mutex::default(),
            drafted: Mutex::default(),
            writers: Mutex::default(),
            written: Mutex::default(),
            thread: Mutex::default(),
        })
    }

    /// Call it before `origin` writes. The first call starts the thread.
    pub fn begin_run(
        self: &Arc<Self>,
        member: MemberId,
        origin: OriginId,
        fleet_state: &FleetState,
    ) {
        self.runs.lock().begin(member, origin, fleet_state);
        *self.held.lock() = None;
        self.save_runs_soon();
        let (mut thread, history) = (self.thread.lock(), self.clone());
        if thread.is_none() {
            let started =
                thread::Builder::new().name("history".into()).spawn(move || history.keep());
            *thread = started.inspect_err(complain).ok();
        }
    }

    /// Says that the time of day is `now`, and that stamps are ahead of it until `level_at`. It never
    /// waits for the disk.
    pub fn set_clock(&self, now: Micros, level_at: Micros) {
        if self.runs.lock().leads.note(now, level_at) {
            self.runs.lock().leads.forget_until(self.expired_until(now));
            self.save_runs_soon();
        }
    }

    pub(crate) fn save_runs_soon(&self) {
        self.queue.lock().has_unsaved_runs = true;
        self.wake.notify_one();
    }

    /// Saves what is queued, and ends the thread.
    pub fn stop(&self) {
        self.queue.lock().is_stopping = true;
        self.wake.notify_one();
        self.thread.lock().take().map(JoinHandle::join);
    }

    /// Something that the node held by now. `look` gives what it holds, and is seldom called.
    pub fn held(&self, look: impl FnOnce() -> Held) -> Arc<Held> {
        let (mut latest, now) = (self.held.lock(), Instant::now());
        latest.take_if(|(_, until)| *until <= now);
        let (held, _) = latest.get_or_insert_with(|| {
            let held = look();
            let until = now + HELD_FOR_ORIGIN * held.origins() as u32;
            (Arc::new(held), until)
        });
        held.clone()
    }

    /// Keeps the entry of a migration's rows, for when its decree is committed.
    pub fn note_drafted(&self, entry: Entry) {
        *self.drafted.lock() = Some(entry);
    }

    /// Takes the `entries` of a batch that was committed, before readers hear of it. `txns` are all
    /// of that batch, and `own` is this node's origin. It never waits for the disk.
    pub fn add(&self, mut entries: Vec<Entry>, txns: &[Txn], own: OriginId) {
        for (txn, rows) in txns.iter().filter_map(|txn| Some((txn, migration_rows(txn)?))) {
            let drafted = self.drafted.lock().take_if(|it| it.stamp == rows.stamp);
            let bare =
                || Entry { stamp: rows.stamp, rows: rows.effects.clone(), ..Entry::default() };
            entries.extend(drafted.or_else(|| (txn.id().origin == own).then(bare)));
        }
        self.enqueue(entries);
    }

    /// Makes all entries so far survive a power cut. This blocks.
    pub fn sync(&self) -> io::Result<()> {
        self.save()?;
        self.files.lock().sync()
    }

    fn enqueue(&self, mut entries: Vec<Entry>) {
        if entries.is_empty() {
            return;
        }
        let mut queue = self.queue.lock();
        if queue.bytes < MAX_QUEUED_BYTES || entries.iter().any(|it| it.source.undoes.is_some()) {
            queue.bytes += entries.iter().map(|it| it.size().min(SPOOLED_BYTES)).sum::<usize>();
            queue.entries.append(&mut entries);
        }
        drop(queue);
        self.wake.notify_one();
    }

    /// Removes all entries, and gives their size.
    pub fn purge(&self) -> io::Result<u64> {
        let _ = self.save();
        self.files.lock().purge()
    }

    /// The time up to which entries have expired by `now`.
    pub fn expired_until(&self, now: Micros) -> Micros {
        now.saturating_sub(self.bounds.age.as_micros().try_into().unwrap_or(Micros::MAX))
    }

    /// The numbers of the segments that hold all entries so far, oldest first.
    pub(crate) fn segments(&self) -> Vec<u64> {
        let _ = self.save();
        self.files.lock().numbers()
    }

    /// A segment's entries that have not expired.
    pub(crate) fn read(&self, segment: u64, now: Micros) -> Vec<Entry> {
        let file = self.files.lock().open_to_read(segment);
        let mut entries = files::read(file);
        entries.retain(|entry| entry.stamp.time > self.expired_until(now));
        entries
    }

    /// The rows that each client has changed here since the process started, in each table.
    pub fn written(&self, catalog: &Catalog) -> Vec<(String, TableChanges)> {
        let written = self.written.lock().clone();
        let named = written.into_iter().flat_map(|(client, tally)| {
            tally
                .named(catalog, Caller::unlimited())
                .into_iter()
                .map(move |it| (client.clone(), it))
        });
        named.collect()
    }

    /// Drops the entries that are saved, and counts their rows.
    fn count_saved(&self) {
        let mut entries = std::mem::take(&mut self.queue.lock().uncounted);
        entries.retain(|it| !matches!(it.source.role, Role::Bundle(_)));
        let (mut written, mut effects) = (self.written.lock(), EffectReader::new(&[]));
        for run in entries.chunk_by(|a, b| a.source.client == b.source.client) {
            let tally = written.entry(run[0].source.client.clone()).or_default();
            for entry in run {
                effects.restart(&entry.rows);
                while let Ok(Some(effect)) = effects.read() {
                    tally.add(effect.table, effect.op, 1);
                }
            }
        }
    }

    fn save(&self) -> io::Result<()> {
        let outcome = self.save_queued(&mut self.files.lock());
        self.count_saved();
        outcome
    }

    fn save_queued(&self, files: &mut Files) -> io::Result<()> {
        let mut queue = self.queue.lock();
        queue.bytes = 0;
        let mut entries = std::mem::take(&mut queue.entries);
        drop(queue);
        let is_kept = !entries.is_empty() && self.bounds.before_bytes() > 0;
        let outcome = if is_kept { files.append(&mut entries) } else { Ok(()) };
        self.queue.lock().uncounted.append(&mut entries);
        outcome
    }

    fn save_runs(&self) -> io::Result<()> {
        let body = self.runs.lock().encode().map_err(io::Error::other)?;
        files::create_folder(&self.dir)?;
        let file = [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat();
        meshrow_log::replace_file(&self.dir.join(RUNS), &file)
    }

    /// Removes what is past the bounds, or what the disk has no room for, and syncs the rest.
    pub fn tend(&self) -> io::Result<()> {
        let mut files = self.files.lock();
        let is_stopping = self.queue.lock().is_stopping;
        let trimmed = files.trim().and(files.save_ages(is_stopping));
        let unsynced = files.take_unsynced();
        drop(files);
        unsynced.iter().try_for_each(std::fs::File::sync_data).and(trimmed)
    }

    fn keep(&self) {
        let (mut tend_at, mut complained) = (Instant::now(), None::<Instant>);
        loop {
            let (has_files, mut queue) = (!{ self.files.lock().is_empty() }, self.queue.lock());
            match () {
                () if !queue.entries.is_empty() || queue.has_unsaved_runs || queue.is_stopping => {}
                () if has_files => _ = self.wake.wait_until(&mut queue, tend_at),
                () => self.wake.wait(&mut queue),
            }
            let (has_unsaved_runs, is_stopping) =
                (std::mem::take(&mut queue.has_unsaved_runs), queue.is_stopping);
            drop(queue);
            let mut outcome = self.save();
            if has_unsaved_runs {
                outcome = outcome.and(self.save_runs());
            }
            if is_stopping || Instant::now() >= tend_at {
                outcome = outcome.and(self.tend());
                tend_at = Instant::now() + TEND_EVERY;
            }
            if let Err(error) = outcome
                && complained.is_none_or(|at| at.elapsed() > Duration::from_mins(1))
            {
                complain(&error);
                complained = Some(Instant::now());
            }
            if is_stopping {
                return;
            }
            thread::sleep(REST);
        }
    }
}

fn complain(error: &io::Error) {
    tracing::warn!("history cannot be kept, and will have a gap: {error}");
}
