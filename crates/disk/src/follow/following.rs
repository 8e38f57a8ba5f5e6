//! A running follower's directory, and the one thread that writes to it.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{Batch, Due, Follower, MAX_BATCH_BYTES, Place, Scope};
use meshrow_core::ids::{MemberId, Micros};
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Admission, Alarm, Database, Readers, Schema};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::backlog::{Backlog, Content, Item};
use super::draft::Draft;
use super::mark::{self, Mark};
use super::moment::Moment;
use super::now;
use super::replica::Replica;
use super::upstream::{BEAT, Hub};
use crate::directory::if_there;
use crate::recovery::{self, set_aside};
use crate::threads::shared::Shared;
use crate::{Directory, Disk, Error, Options};

const PAUSED: &str = "paused";
const RETRY: Duration = Duration::from_secs(1);
/// While reads wait for a checkpoint, it is taken a step further this often.
const TEND_EVERY: Duration = Duration::from_millis(2);
/// Every page is checked this often for each GiB of file, and no more often than the second time.
const SCRUB_REST: (Duration, Duration) = (Duration::from_secs(120), Duration::from_secs(10));

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub upstreams: usize,
    pub delay: Duration,
    /// After a boot, it answers from its disk before it has caught up.
    pub trusts_disk: bool,
}

/// What a follower's node must know of its directory.
#[derive(Clone, Debug, Default)]
pub struct Condition {
    /// With a number that changes whenever they do.
    pub readers: Option<(u64, Readers)>,
    pub may_answer: bool,
    /// The storage error that it has yet to recover from.
    pub failure: Option<String>,
    /// How often it has gone back to a state that lacks something that it had shown.
    pub setbacks: u64,
    /// When this process last did.
    pub went_back_at: Option<Instant>,
}

/// Clones share it.
#[derive(Clone)]
pub struct Following(Arc<Inner>);

type OnWrites = Box<dyn Fn(&[Micros]) + Send + Sync>;

struct Inner {
    dir: Directory,
    shared: Arc<Shared>,
    settings: Settings,
    on_writes: OnWrites,
    hub: Arc<Hub>,
    /// Present while the directory is open. Lock it before `follower`.
    replica: Mutex<Option<Replica>>,
    follower: Mutex<Follower<Item>>,
    /// Tell the writer and the link that `follower` has changed.
    wake: Condvar,
    changes: watch::Sender<()>,
    condition: watch::Sender<Condition>,
}

impl Following {
    /// Like [`Disk::start`]. The disk takes no writes. `on_writes` gets the times of stamps that
    /// it has just shown: the last of each origin in each batch.
    pub fn start(
        dir: Directory,
        options: Options,
        settings: Settings,
        on_writes: OnWrites,
    ) -> Result<(Disk, Self), Error> {
        recovery::check_usable(&dir)?;
        let shared = Arc::new(Shared::new(dir.db_path(), options, Box::new(drop)));
        let (delay, is_paused) =
            (settings.delay.as_micros() as Micros, dir.path().join(PAUSED).try_exists()?);
        let follower = Follower::new(settings.upstreams, delay, is_paused, fastrand::u64(..));
        let following = Self(Arc::new(Inner {
            dir,
            shared: shared.clone(),
            settings,
            on_writes,
            hub: Hub::new(),
            replica: Mutex::default(),
            follower: Mutex::new(follower),
            wake: Condvar::new(),
            changes: watch::Sender::default(),
            condition: watch::Sender::default(),
        }));
        let (inner, builder) = (following.0.clone(), thread::Builder::new().name("writer".into()));
        let writer = builder.stack_size(STACK_BYTES).spawn(move || Writer::new(&inner).run())?;
        Ok((Disk { shared, writer: Arc::new(Mutex::new(Some(writer))) }, following))
    }

    pub(super) fn hub(&self) -> &Arc<Hub> {
        &self.0.hub
    }

    pub fn id(&self) -> MemberId {
        mark::id(&self.0.dir)
    }

    pub fn conditions(&self) -> watch::Receiver<Condition> {
        self.0.condition.subscribe()
    }

    /// Hears when another thread has given the link something else to do.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    /// Be brief.
    pub fn with<T>(&self, act: impl FnOnce(&mut Follower<Item>) -> T) -> T {
        let mut follower = self.0.follower.lock();
        let (due, outcome) = (follower.next_due(), act(&mut follower));
        if follower.next_due() != due {
            self.0.wake.notify_one();
        }
        outcome
    }

    pub fn backlog(&self) -> Backlog {
        Backlog::new((!self.0.settings.delay.is_zero()).then(|| self.0.dir.scratch()))
    }

    /// Once it has paused, the copy changes no more, even after a boot. This blocks.
    pub fn set_paused(&self, is_paused: bool) -> Result<(), Error> {
        let (_not_showing, dir) = (self.0.replica.lock(), self.0.dir.path());
        if is_paused {
            // It holds even if the disk fails.
            self.with(Follower::pause);
            std::fs::File::create(dir.join(PAUSED))?;
        } else {
            if_there(std::fs::remove_file(dir.join(PAUSED)))?;
            self.with(Follower::resume);
        }
        self.0.changes.send_replace(());
        Ok(meshrow_log::sync_dir(dir)?)
    }

    /// See [`Follower::rewind`]. This blocks.
    pub fn rewind(&self) {
        let _not_showing = self.0.replica.lock();
        self.with(Follower::rewind);
        *self.0.hub.fresh_at.lock() = None;
        self.0.changes.send_replace(());
    }

    /// What the copy holds. This blocks.
    pub fn holdings(&self) -> Result<(FleetState, Scope), Error> {
        self.0.with_replica(|it| Ok((it.outline.clone(), it.scope.clone())))
    }

    /// A draft for a copy of that scope. It goes on with an `earlier` one if it can. This blocks.
    pub fn draft(&self, scope: &Scope, earlier: Option<Draft>) -> Result<Draft, Error> {
        let scratch = self.0.dir.scratch();
        let base = self.0.with_replica(|it| {
            Ok(((it.count().0, it.changes), it.outline.clone(), it.scope.clone()))
        })?;
        match earlier.filter(|it| it.base.0 == base.0 && it.scope == *scope) {
            Some(earlier) => Ok(earlier),
            // A table that it may no longer read must leave nothing behind, even in a free page.
            None if !scope.includes(&base.2) => Draft::blank(scratch, base, scope.clone()),
            None => {
                let pages = self.0.with_replica(|it| Ok(it.db.still(&scratch)?))?.finish()?;
                Ok(Draft::new(Database::shadow(pages, &scratch)?, base, scope.clone()))
            }
        }
    }

    pub(super) fn freeze(&self) -> Result<Moment, Error> {
        let scratch = self.0.dir.scratch();
        let (pages, state) = self.0.with_replica(|it| {
            let place = self.0.hub.end().expect("an open copy has an epoch");
            Ok((it.db.still(&scratch)?, (place, it.outline.clone(), it.scope.clone())))
        })?;
        Moment::new((pages.finish()?, scratch), state, Arc::default())
    }
}

impl Inner {
    fn follower_opened(&self, is_latest: bool, place: Option<(usize, Place)>) {
        let mut follower = self.follower.lock();
        follower.on_opened(now(), is_latest);
        place.into_iter().for_each(|it| follower.go_on_from(it));
    }

    fn with_replica<T>(
        &self,
        act: impl FnOnce(&mut Replica) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let closed = || Error::Storage("the data directory is not open".into());
        act(self.replica.lock().as_mut().ok_or_else(closed)?)
    }
}

type Chore = Option<JoinHandle<Result<(), Error>>>;

struct Writer<'a> {
    inner: &'a Arc<Inner>,
    mark: Mark,
    readers: Readers,
    /// Other programs may open the file for as long as those readers answer.
    admission: Option<Admission>,
    may_answer: bool,
    beat_at: Instant,
    alarm: Alarm,
    scrubbed_at: Instant,
    scrub: Chore,
    trim: Chore,
}

impl<'a> Writer<'a> {
    fn new(inner: &'a Arc<Inner>) -> Self {
        Self {
            inner,
            mark: Mark::open(&inner.dir),
            readers: Readers::open(&inner.shared.db_path),
            admission: None,
            may_answer: false,
            beat_at: Instant::now(),
            alarm: Alarm::listen(),
            scrubbed_at: Instant::now(),
            scrub: None,
            trim: None,
        }
    }

    fn run(mut self) -> Result<(), Error> {
        let Inner { dir, shared, hub, replica, follower, changes, condition, .. } = &**self.inner;
        loop {
            let work = std::panic::AssertUnwindSafe(|| self.open().and_then(|()| self.work()));
            let outcome = std::panic::catch_unwind(work)
                .unwrap_or_else(|_| Err(Error::Storage("the writer met a bug".into())));
            self.trim.take().map(JoinHandle::join);
            let closing = replica.lock().take();
            let place = follower.lock().place();
            follower.lock().on_closed();
            hub.change(|ring| ring.cut(None));
            changes.send_replace(());
            let Err(mut error) = outcome else {
                return closing.map_or(Ok(()), |it| it.close(dir, place));
            };
            shared.shown.begin_recovery();
            let is_damaged = matches!(error, Error::Damaged(_));
            if is_damaged {
                std::mem::replace(&mut self.readers, Readers::open(&shared.db_path)).withdraw();
                (self.admission, self.may_answer, self.scrub) = (None, false, None);
            }
            drop(closing);
            if is_damaged {
                // It holds nothing that an upstream lacks.
                tracing::warn!(
                    "this follower's files were damaged, so it copies them again: {error}"
                );
                error = set_aside::discard_live_files(dir).map_or_else(Error::from, |()| error);
            } else {
                tracing::error!("storage failed, so this follower falls behind: {error}");
            }
            condition.send_modify(|it| {
                (it.may_answer, it.failure) = (self.may_answer, Some(error.to_string()));
            });
            if shared.is_stopping() {
                return Err(error);
            }
            thread::sleep(RETRY);
        }
    }

    fn open(&mut self) -> Result<(), Error> {
        let Inner { dir, shared, settings, follower, changes, condition, .. } = &**self.inner;
        dir.check_in_place()?;
        let mut replica = Replica::open(dir, &shared.options.log)?;
        self.may_answer = !replica.outline.is_empty()
            && self.mark.is_reached_by(replica.count()).unwrap_or(settings.trusts_disk);
        if self.may_answer {
            self.mark.set(replica.count());
        }
        replica.db.guard_second_names()?;
        replica.db.set_hidden(!self.may_answer)?;
        replica.db.admit_readers()?;
        if self.admission.is_none() {
            self.admission = Some(replica.db.keep_admission()?);
        }
        replica.db.report_to(shared.feed.clone());
        shared.shown.set(&replica.outline);
        self.begin_epoch(&replica)?;
        let place = replica.take_place(dir)?;
        let setbacks = self.inner.replica.lock().insert(replica).setbacks;
        self.inner.follower_opened(self.may_answer, place);
        *self.inner.hub.fresh_at.lock() = follower.lock().fresh_at();
        changes.send_replace(());
        condition.send_modify(|it| {
            let number = it.readers.as_ref().map_or(0, |it| it.0 + 1);
            it.readers = Some((number, self.readers.renewed()));
            (it.may_answer, it.failure, it.setbacks) = (self.may_answer, None, setbacks);
        });
        Ok(())
    }

    fn begin_epoch(&self, replica: &Replica) -> Result<(), Error> {
        self.inner.shared.schema_edition.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
        self.inner.shared.advance(|committed| committed.clone_from(&replica.outline));
        let schema = Schema::new(meshrow_schema::Catalog::clone(replica.db.catalog()));
        self.inner.hub.begin_epoch(replica.changes, schema, replica.scope.clone()).map(drop)
    }

    fn work(&mut self) -> Result<(), Error> {
        let inner = self.inner;
        // What has come is shown before a stop, so that the next start can go on from its end.
        let is_due = || inner.follower.lock().next_due().is_some_and(|at| at <= now());
        while !inner.shared.is_stopping() || is_due() {
            let is_awaited = inner.with_replica(|replica| {
                let mut bytes = Some(0);
                let fits = |item: &Item| {
                    let is_first = bytes == Some(0);
                    bytes = bytes.zip(item.bytes()).map(|(sum, more)| sum + more);
                    is_first || bytes.is_some_and(|it| it <= MAX_BATCH_BYTES)
                };
                let due = inner.follower.lock().take_due(now(), fits);
                due.map(|due| self.show(replica, due)).transpose()?;
                self.do_chores(replica)?;
                Ok(replica.db.is_awaited())
            })?;
            let chore = if is_awaited { Instant::now() + TEND_EVERY } else { self.beat_at };
            let mut follower = inner.follower.lock();
            let due = follower.next_due().map(|at| Duration::from_micros(at.saturating_sub(now())));
            let until = due.map_or(chore, |wait| chore.min(Instant::now() + wait));
            if due != Some(Duration::ZERO) && !inner.shared.is_stopping() {
                inner.wake.wait_until(&mut follower, until);
            }
        }
        Ok(())
    }

    fn show(&mut self, replica: &mut Replica, due: Due<Item>) -> Result<(), Error> {
        let (mut batches, mut rooms) = (Vec::new(), Vec::new());
        for Item(content) in due.items {
            match content {
                Content::Batches(more, room) => _ = (batches.extend(more), rooms.push(room)),
                Content::Spilled(spilled) => batches.extend(spilled.read()?),
                Content::Draft(draft) => self.show_draft(replica, *draft)?,
            }
        }
        if !batches.is_empty() {
            self.show_batches(replica, batches)?;
        }
        let mut follower = self.inner.follower.lock();
        if follower.on_shown(due.fresh_at) {
            self.inner.changes.send_replace(());
        }
        let (may_answer, fresh_at) = (follower.may_answer(), follower.fresh_at());
        drop(follower);
        *self.inner.hub.fresh_at.lock() = fresh_at;
        if may_answer && !self.may_answer {
            replica.begin_life()?;
            self.may_answer = true;
            self.mark.set(replica.count());
            replica.db.set_hidden(false)?;
            self.inner.condition.send_modify(|it| it.may_answer = true);
        }
        Ok(())
    }

    fn show_batches(&mut self, replica: &mut Replica, batches: Vec<Batch>) -> Result<(), Error> {
        let Inner { shared, hub, .. } = &**self.inner;
        let advances: Result<Vec<_>, _> = batches.iter().map(Batch::advance).collect();
        let (advances, before) =
            (advances.map_err(|it| Error::Storage(it.to_string()))?, replica.changes);
        let rows = replica.prepare(&batches, &advances)?;
        shared.shown.advance(&advances);
        if let Some(rows) = rows {
            if self.may_answer {
                self.mark.set(replica.count());
            }
            replica.db.commit()?;
            shared.stats.lock().rows_applied += rows;
        }
        let mut written = Vec::new();
        shared.advance(|committed| {
            for advance in &advances {
                written.extend(committed.new_writes(advance));
                committed.advance(advance);
            }
        });
        (self.inner.on_writes)(&written);
        hub.change(|ring| {
            for (to, mut batch) in (before + 1..).zip(batches) {
                batch.to = to;
                ring.push(batch);
            }
        });
        Ok(())
    }

    fn show_draft(
        &mut self,
        replica: &mut Replica,
        (mut draft, outline, goes_back): (Draft, FleetState, bool),
    ) -> Result<(), Error> {
        assert_eq!(
            draft.base.0,
            (replica.count().0, replica.changes),
            "a copy waits for its draft"
        );
        if goes_back {
            tracing::warn!("this follower goes back: its upstream lacks writes that it has shown");
            replica.setbacks += 1;
        }
        let swap = || replica.replace(&mut draft.db, outline.clone(), draft.scope.clone());
        self.inner.shared.shown.replace(&outline, swap)?;
        if self.may_answer {
            self.mark.set(replica.count());
        }
        if goes_back {
            let setbacks = (replica.setbacks, Some(Instant::now()));
            self.inner.condition.send_modify(|it| (it.setbacks, it.went_back_at) = setbacks);
        }
        self.inner.shared.stats.lock().snapshots_installed += 1;
        self.begin_epoch(replica)?;
        // A follower that has yet to answer also moves the rows from the WAL now, while no sync is urgent.
        if draft.blank.is_some() || !self.may_answer {
            drop(draft);
            self.trim.take().map(JoinHandle::join);
            replica.forget_the_past()?;
        }
        Ok(())
    }

    fn do_chores(&mut self, replica: &mut Replica) -> Result<(), Error> {
        if replica.db.is_awaited() {
            replica.db.tend()?;
        }
        if Instant::now() < self.beat_at {
            return Ok(());
        }
        let Inner { dir, shared, hub, .. } = &**self.inner;
        self.beat_at = Instant::now() + BEAT;
        let fresh_at = *hub.fresh_at.lock();
        hub.change(|ring| ring.beat(fresh_at));
        dir.check_in_place()?;
        replica.save_if_due()?;
        if replica.db.wal_held_for().is_some() {
            replica.db.look_at_held_read()?;
        }
        if is_over(&mut self.trim)? {
            self.trim = replica.trim_later()?.map(|work| spawn("trim", work)).transpose()?;
        }
        let db_bytes = shared.db_path.metadata()?.len();
        let rest = SCRUB_REST.0.mul_f64(db_bytes as f64 / f64::from(1 << 30)).max(SCRUB_REST.1);
        if is_over(&mut self.scrub)?
            && (self.alarm.wait(Duration::ZERO) || self.scrubbed_at.elapsed() >= rest)
        {
            self.scrubbed_at = Instant::now();
            let pages = replica.db.still(&dir.scratch());
            let check = move || match pages.and_then(|it| it.finish()?.verify(|| true)) {
                Err(damage @ meshrow_store::Error::Damaged(_)) => Err(damage.into()),
                _ => Ok(()),
            };
            self.scrub = Some(spawn("scrub", check)?);
        }
        let mut stats = shared.stats.lock();
        (stats.db_bytes, stats.log_bytes) = (db_bytes, replica.log_bytes());
        stats.uncomputable = replica.db.uncomputable().to_vec();
        Ok(())
    }
}

fn spawn(
    name: &str,
    work: impl FnOnce() -> Result<(), Error> + Send + 'static,
) -> std::io::Result<JoinHandle<Result<(), Error>>> {
    thread::Builder::new().name(name.into()).spawn(work)
}

/// Fails if it has failed.
fn is_over(chore: &mut Chore) -> Result<bool, Error> {
    if let Some(done) = chore.take_if(|it| it.is_finished()) {
        done.join().unwrap_or_else(|_| Err(Error::Storage("a chore met a bug".into())))?;
    }
    Ok(chore.is_none())
}
