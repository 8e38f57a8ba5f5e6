//! The one thread that writes to a follower's directory, under [a member's supervisor](supervisor).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{Batch, Due, MAX_BATCH_BYTES};
use meshrow_store::{Alarm, Schema, refused};

use super::backlog::{Content, Item};
use super::draft::Draft;
use super::following::Inner;
use super::mark::Mark;
use super::notes::{DISCARDED, DOUBTED, NARROWED, OUTLINE, UNPROVEN};
use super::now;
use super::replica::{Remains, Replica};
use super::room::Room;
use super::upstream::BEAT;
use crate::Error;
use crate::integrity::scrub::removals::OpenFiles;
use crate::recovery::set_aside;
use crate::threads::supervisor::{self, Access, Role, without_panic};
use crate::writer::room::LOOK_EVERY;

/// While reads wait for a checkpoint, it is taken a step further this often.
const TEND_EVERY: Duration = Duration::from_millis(2);
/// Every page is checked this often for each GiB of file, and no more often than the second time.
const SCRUB_REST: (Duration, Duration) = (Duration::from_secs(120), Duration::from_secs(10));

type Chore = Option<JoinHandle<Result<(), Error>>>;

pub(super) struct Writer<'a> {
    inner: &'a Arc<Inner>,
    mark: Mark,
    may_answer: bool,
    beat_at: Instant,
    alarm: Alarm,
    scrubbed_at: Instant,
    scrub: Chore,
    trim: Chore,
    room: Room,
    /// See [`NARROWED`].
    is_narrowed: bool,
    /// The copy was closed only to lose its page journal, so the batches that wait still continue it.
    keeps_queue: bool,
    /// Only the page journal still has bytes of a withheld table.
    has_forgotten: bool,
    /// What the copy had shown, if it was open when it failed.
    held: Option<Remains>,
}

impl Role for Writer<'_> {
    /// It passes health once it is open again, so a disk that keeps failing must keep it closed for long.
    const FIRST_RETRY: Duration = Duration::from_secs(1);
    type Opened = OpenFiles;

    fn open(&mut self, failure: Option<&Error>, access: &mut Access) -> Result<OpenFiles, Error> {
        without_panic(|| self.open_copy(failure.is_some(), access))
    }

    fn serve(&mut self, files: OpenFiles, _: &Access) -> Result<(), Error> {
        without_panic(|| self.work(&files)).map(|it| self.has_forgotten = it)
    }

    fn close(&mut self, outcome: Result<(), Error>, _: &mut Access) -> Result<(), Error> {
        let Inner { dir, hub, replica, follower, changes, .. } = &**self.inner;
        let has_forgotten = std::mem::take(&mut self.has_forgotten);
        self.trim.take().map(JoinHandle::join);
        let closing = replica.lock().take();
        let place = follower.lock().place();
        self.keeps_queue =
            has_forgotten && follower.lock().has_queued_only(|it| it.bytes().is_some());
        if !self.keeps_queue {
            follower.lock().on_closed();
        }
        hub.change(|ring| ring.cut(None));
        changes.send_replace(());
        self.mark.tend(dir);
        if outcome.is_err() {
            self.held = closing.map(|it| Remains {
                outline: it.outline,
                setbacks: it.setbacks,
                is_whole: true,
            });
            return outcome;
        }
        self.scrub.take_if(|_| has_forgotten).map(JoinHandle::join);
        closing.map_or(Ok(()), |it| it.close(dir, place))?;
        // Closing has removed the page journal, which had the last of those bytes.
        Ok(if has_forgotten { NARROWED.remove(dir) } else { Ok(()) }?)
    }

    fn on_failure(&mut self, mut error: Error) -> Error {
        let Inner { dir, shared, follower, changes, condition, .. } = &**self.inner;
        if std::mem::take(&mut self.keeps_queue) {
            follower.lock().on_closed();
            changes.send_replace(());
        }
        shared.shown.begin_recovery();
        let held = self.held.take();
        if matches!(error, Error::Damaged(_)) {
            (self.may_answer, self.scrub) = (false, None);
            self.note_discarded(held);
            // It holds nothing that an upstream lacks.
            tracing::warn!("this follower's files were damaged, so it copies them again: {error}");
            let discarded = set_aside::discard_live_files(dir).and_then(|()| OUTLINE.remove(dir));
            error = discarded.map_or_else(Error::from, |()| error);
        } else {
            tracing::error!("storage failed, so this follower falls behind: {error}");
        }
        condition.send_modify(|it| {
            (it.may_answer, it.failure) = (self.may_answer, Some(error.to_string()));
        });
        error
    }

    fn on_stop(&mut self) {
        self.mark.tend(&self.inner.dir);
    }
}

impl<'a> Writer<'a> {
    pub fn new(inner: &'a Arc<Inner>) -> Self {
        Self {
            inner,
            mark: Mark::open(&inner.dir),
            may_answer: false,
            beat_at: Instant::now(),
            alarm: Alarm::listen(),
            scrubbed_at: Instant::now(),
            scrub: None,
            trim: None,
            room: Room::default(),
            is_narrowed: false,
            keeps_queue: false,
            has_forgotten: false,
            held: None,
        }
    }

    pub fn run(self) -> Result<(), Error> {
        let inner = self.inner;
        supervisor::supervise(&inner.dir, &inner.shared, self)
    }

    fn open_copy(&mut self, has_failed: bool, access: &mut Access) -> Result<OpenFiles, Error> {
        let Inner { dir, shared, settings, follower, changes, condition, .. } = &**self.inner;
        let mut replica = Replica::open(dir, &shared.options.log)?;
        let files = replica.files(dir)?;
        if has_failed {
            replica.probe()?;
        }
        if replica.outline.is_empty() {
            if !UNPROVEN.is_in(dir) {
                UNPROVEN.write(dir, &())?;
            }
            replica.setbacks = self.inner.discarded.lock().as_ref().map_or(0, |it| it.1);
        } else {
            self.forget_discarded()?;
            // A new copy has not been shown yet, and the mark is still the last one's.
            if !UNPROVEN.is_in(dir) && self.mark.is_reached_by(replica.count()) == Some(false) {
                replica.setbacks += 1;
                self.warn_of_forgetting(replica.setbacks);
            }
        }
        let is_trusted = settings.trusts_disk && !UNPROVEN.is_in(dir);
        let could_answer = self.may_answer;
        self.may_answer = !replica.outline.is_empty()
            && self.mark.is_reached_by(replica.count()).unwrap_or(is_trusted);
        if self.may_answer {
            self.mark.set(replica.count());
        }
        self.is_narrowed = NARROWED.is_in(dir);
        replica.db.guard_second_names()?;
        replica.db.set_hidden(!self.may_answer)?;
        replica.db.admit_readers()?;
        access.admit(&mut replica.db)?;
        replica.db.report_to(shared.feed.clone());
        match self.may_answer {
            true => shared.shown.resume(&replica.outline),
            false => shared.shown.set(&replica.outline),
        }
        self.begin_epoch(&replica)?;
        let place = replica.take_place(dir)?;
        let setbacks = self.inner.replica.lock().insert(replica).setbacks;
        if !self.keeps_queue || self.may_answer != could_answer {
            self.inner.follower_opened(self.may_answer, place);
        }
        *self.inner.hub.fresh_at.lock() = follower.lock().fresh_at();
        changes.send_replace(());
        condition.send_modify(|it| {
            let number = it.readers.as_ref().map_or(0, |it| it.0 + 1);
            it.readers = Some((number, access.readers.renewed()));
            (it.may_answer, it.failure, it.setbacks) = (self.may_answer, None, setbacks);
        });
        Ok(files)
    }

    /// Keeps what a damaged copy has shown, to judge the next one by. If some of that is unknown, nothing
    /// can prove that the next is no step back, so it counts as one.
    fn note_discarded(&self, held: Option<Remains>) {
        let Inner { dir, shared, discarded, .. } = &**self.inner;
        let is_known = discarded.lock().is_some();
        let remains =
            || (!is_known).then(|| Replica::remains(dir, &shared.options.log, &self.mark));
        let Some(Remains { outline, setbacks, is_whole }) = held.or_else(remains) else { return };
        let is_unsure = !is_whole && !UNPROVEN.is_in(dir);
        if outline.is_empty() && !is_unsure {
            return;
        }
        let setbacks = setbacks + u64::from(is_unsure);
        let shown = (outline.advance_since(&FleetState::default()), setbacks);
        // Without the file it is remembered until the process ends.
        let _ = DISCARDED.write(dir, &shown);
        *discarded.lock() = Some(shown);
        if is_unsure {
            self.warn_of_forgetting(setbacks);
        }
    }

    fn warn_of_forgetting(&self, setbacks: u64) {
        tracing::warn!("this follower may go back: no file tells which writes it last showed");
        self.inner.condition.send_modify(|it| {
            (it.setbacks, it.went_back_at, it.is_unsure) = (setbacks, Some(Instant::now()), true);
        });
    }

    fn forget_discarded(&self) -> Result<(), Error> {
        *self.inner.discarded.lock() = None;
        Ok(DISCARDED.remove(&self.inner.dir)?)
    }

    fn begin_epoch(&self, replica: &Replica) -> Result<(), Error> {
        self.inner.shared.schema_edition.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
        self.inner.shared.advance(|committed| committed.clone_from(&replica.outline));
        let schema = Schema::new(meshrow_schema::Catalog::clone(replica.db.catalog()));
        self.inner.hub.begin_epoch(replica.changes, schema, replica.scope.clone()).map(drop)
    }

    /// Ends at a stop, or gives `true` once only the page journal has bytes of a withheld table.
    fn work(&mut self, files: &OpenFiles) -> Result<bool, Error> {
        let inner = self.inner;
        // What has come is shown before a stop, so that the next start can go on from its end.
        let is_due = || inner.follower.lock().next_due().is_some_and(|at| at <= now());
        while !inner.shared.is_stopping() || is_due() {
            if self.is_narrowed && inner.with_replica(|replica| self.forget_withheld(replica))? {
                return Ok(true);
            }
            let (has_room, is_awaited) = inner.with_replica(|replica| {
                let has_room = self.room.keep(replica, (&inner.dir, &inner.shared))?;
                let mut bytes = Some(0);
                let fits = |item: &Item| {
                    let is_first = bytes == Some(0);
                    bytes = bytes.zip(item.bytes()).map(|(sum, more)| sum + more);
                    is_first || bytes.is_some_and(|it| it <= MAX_BATCH_BYTES)
                };
                let due = has_room.then(|| inner.follower.lock().take_due(now(), fits)).flatten();
                due.map(|due| self.show(replica, due)).transpose()?;
                self.do_chores(replica, files)?;
                Ok((has_room, replica.db.is_awaited()))
            })?;
            if !has_room {
                if inner.shared.is_stopping() {
                    break;
                }
                thread::sleep(if is_awaited { TEND_EVERY } else { LOOK_EVERY });
                continue;
            }
            let chore = if is_awaited { Instant::now() + TEND_EVERY } else { self.beat_at };
            let mut follower = inner.follower.lock();
            let due = follower.next_due().map(|at| Duration::from_micros(at.saturating_sub(now())));
            let until = due.map_or(chore, |wait| chore.min(Instant::now() + wait));
            if due != Some(Duration::ZERO) && !inner.shared.is_stopping() {
                inner.wake.wait_until(&mut follower, until);
            }
        }
        Ok(false)
    }

    /// Says whether the log and the WAL are rid of withheld tables. A held read can put that off.
    fn forget_withheld(&mut self, replica: &mut Replica) -> Result<bool, Error> {
        if Instant::now() < self.beat_at || !replica.db.cut_wal()? {
            return Ok(false);
        }
        self.trim.take().map(JoinHandle::join);
        replica.forget_the_past()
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
            replica.note_outline(&self.inner.dir);
            UNPROVEN.remove(&self.inner.dir)?;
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
        if self.may_answer {
            self.mark.set(replica.count());
        }
        shared.shown.advance(&advances);
        if let Some(rows) = rows {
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
        if draft.blank.is_some() {
            NARROWED.write(&self.inner.dir, &())?;
            self.is_narrowed = true;
        }
        let news = draft.news();
        let swap = || replica.replace(&mut draft.db, news, outline.clone(), draft.scope.clone());
        self.inner.shared.shown.replace(&outline, swap)?;
        if self.may_answer {
            self.mark.set(replica.count());
        }
        replica.note_outline(&self.inner.dir);
        self.forget_discarded()?;
        if refused::is_any() {
            DOUBTED.remove(&self.inner.dir)?;
            refused::set(BTreeSet::new());
            replica.db.set_hidden(!self.may_answer)?;
        }
        if goes_back {
            let setbacks = (replica.setbacks, Some(Instant::now()), false);
            self.inner
                .condition
                .send_modify(|it| (it.setbacks, it.went_back_at, it.is_unsure) = setbacks);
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

    fn do_chores(&mut self, replica: &mut Replica, files: &OpenFiles) -> Result<(), Error> {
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
        files.check_tables().and_then(|()| files.check_others())?;
        self.mark.tend(dir);
        replica.save_if_due()?;
        replica.note_outline(dir);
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
