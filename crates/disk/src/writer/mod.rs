//! The writer's loop: batches, and the commands and chores between them.

pub(crate) mod batch;
pub(crate) mod command;
mod gathering;
mod lone_client;
mod own_core;
mod publisher;
pub(crate) mod queue;
pub(crate) mod replica;
pub(crate) mod room;
pub(crate) mod strain;
pub(crate) mod trim;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meshrow_core::author::Author;
use meshrow_core::ids::{MemberId, Micros, OriginId};
use meshrow_core::threshold::{Path, Threshold};
use meshrow_store::budget::cpu_time;
use parking_lot::MutexGuard;

use self::lone_client::LoneClient;
use self::strain::Strain;
use crate::client::aside;
use crate::client::replies::memory::Witness;
use crate::directory::identity::Identity;
use crate::large::indexes::Builder;
use crate::threads::shared::Shared;
use crate::writer::batch::Batch;
use crate::writer::own_core::OwnCore;
use crate::writer::publisher::{Job, News, Publisher};
use crate::writer::queue::now;
use crate::writer::replica::Replica;
use crate::writer::room::Room;
use crate::writer::trim::Trim;
use crate::{Directory, Error};

/// The fleet state and the identity are saved, and the log is trimmed, this long after a change.
const SAVE_AFTER: Duration = Duration::from_secs(2);
/// A read that is open for this long is reported. Snapshots and digests normally take a few
/// seconds.
const REPORT_HELD_READ: Duration = Duration::from_secs(10);
/// How often the writer checks whether such a read has ended.
const LOOK_AT_HELD_READ: Duration = Duration::from_secs(2);
/// While reads wait for a checkpoint, it is taken a step further this often.
const TEND_EVERY: Duration = Duration::from_millis(2);
/// An idle writer looks this often whether the publisher is stuck.
const LOOK_AT_PUBLISHER: Duration = Duration::from_millis(20);
/// How many version entries one pruning step looks at.
const PRUNE_STEP: usize = 1000;
/// After a pruning step the writer leaves this many times as long to other work.
const PRUNE_REST: u32 = 7;
/// The delay between a seal and pruning. The first write after pruning depends on the seal, so
/// peers should have the seal by then.
const PRUNE_AFTER: Threshold<Duration> = Path::Pruning.at(Duration::from_secs(1), Duration::ZERO);
/// Finding how far to prune takes a look at every member, so a large fleet does it less often.
const LOOK_GAP_FOR_ORIGIN: Duration = Duration::from_micros(50);

pub struct Writer<'a> {
    pub dir: &'a Directory,
    pub shared: &'a Arc<Shared>,
    pub member: MemberId,
    pub origin: OriginId,
    /// It goes before the replica, whose batches it may still have.
    publisher: Publisher,
    pub replica: Replica,
    pub witness: Witness,
    /// Set by a command to end this origin and open the directory again.
    pub restart: bool,
    pub room: Room,
    pub trim: Trim,
    pub builder: Builder,
    author: Author,
    own_core: OwnCore,
    lone_client: LoneClient,
    strain: Strain,
    save_at: Option<Instant>,
    held_read_look_at: Option<Instant>,
    /// The furthest that the fleet state has allowed pruning to go.
    prunable: Micros,
    pub may_prune: bool,
    prune_at: Instant,
    /// When it may next look how far that is, and whether it has put a look off until then.
    look_at: Instant,
    owes_look: bool,
}

impl<'a> Writer<'a> {
    pub fn new(
        dir: &'a Directory,
        shared: &'a Arc<Shared>,
        member: MemberId,
        origin: OriginId,
        mut replica: Replica,
        run: &crate::Run,
    ) -> Self {
        let assurance = &run.assurance;
        shared.stats.lock().stuck = None;
        shared.wants_evaluations.store(false, Relaxed);
        replica.db.lend_to(shared.evaluators.clone());
        let author = Author::new(origin).after(assurance.whole_run(&replica.fleet_state));
        let author = author.following(run.terms.has_claimed.clone());
        let is_latest =
            assurance.covers(&replica.fleet_state) || shared.shown.mark.lock().is_latest;
        Self {
            dir,
            shared,
            member,
            origin,
            witness: Witness { origin, is_latest },
            publisher: Publisher::new(shared, origin, replica.log.reader()),
            replica,
            restart: false,
            room: Room::default(),
            trim: Trim::default(),
            builder: Builder::Idle(Instant::now()),
            author,
            own_core: OwnCore::new(),
            lone_client: LoneClient::new(
                std::thread::available_parallelism().map_or(1, usize::from),
            ),
            strain: Strain::new(shared.options.evaluate_from),
            save_at: None,
            held_read_look_at: None,
            prunable: 0,
            may_prune: true,
            prune_at: Instant::now(),
            look_at: Instant::now(),
            owes_look: false,
        }
    }

    pub fn work(&mut self) -> Result<(), Error> {
        let outcome = self.work_until_stopped();
        // Whatever has become of a later batch, the earlier ones are published.
        self.drain().and(outcome)?;
        Identity::save(self.dir, self.member, &mut self.replica)
    }

    /// Waits until every batch has been published. All work but batches needs that.
    fn drain(&mut self) -> Result<(), Error> {
        self.publisher.drain(&mut self.replica)
    }

    fn work_until_stopped(&mut self) -> Result<(), Error> {
        let mut last_began = Instant::now();
        while !self.restart && !self.shared.is_stopping() {
            self.own_core.review();
            if !self.keep_room()? {
                self.wait_for_room()?;
                continue;
            }
            self.do_chores()?;
            *self.shared.busy_since.lock() = self.publisher.busy_since();
            let has_crowd = self.shared.queue.lock().schedule.has_crowd(now());
            self.publisher.await_shown_until(last_began + self.publisher.stride(has_crowd));
            let has_jobs = self.wait()? && self.keep_room()?;
            self.shared.busy_since.lock().get_or_insert_with(Instant::now);
            if has_jobs {
                last_began = Instant::now();
                let Self { shared, member, witness, replica, author, room, publisher, .. } = self;
                let format = replica.fleet_state.format();
                let stride = publisher.stride(has_crowd);
                let (began, mut queue) = (now(), shared.queue.lock());
                let is_alone = queue.schedule.jobs() == 1 && queue.schedule.has_only_new_writes();
                queue.gathering.before_batch(began);
                queue.schedule.set_stride(stride);
                drop(queue);
                Batch::new(shared, *witness, replica, author, room, publisher).run()?;
                let ended = now();
                shared.queue.lock().gathering.after_batch(ended);
                self.lone_client.after_batch(began, ended, is_alone);
                let totals = || (cpu_time(), shared.stats.lock().rows_applied);
                if let Some(is_strained) = self.strain.after_batch(ended, totals) {
                    shared.wants_evaluations.store(is_strained, Relaxed);
                }
                if replica.fleet_state.format() != format {
                    publisher.drain(replica)?;
                    // An earlier release must refuse the directory now, or it would drop what it cannot read.
                    Identity::save(self.dir, *member, replica)?;
                }
                self.own_core.count_batch(last_began.elapsed());
                self.save_at.get_or_insert_with(|| Instant::now() + SAVE_AFTER);
            }
            let command = self.shared.queue.lock().commands.pop_front();
            command.map(|it| self.drain().and_then(|()| it.run(self))).transpose()?;
        }
        Ok(())
    }

    fn wait_for_room(&mut self) -> Result<(), Error> {
        self.drain()?;
        // The read may be that of the node's own large work, which can end only through the writer.
        self.replica.db.end_publication();
        self.replica.prepared = None;
        let commands = std::mem::take(&mut self.shared.queue.lock().commands);
        commands.into_iter().try_for_each(|it| it.run(self))?;
        *self.shared.busy_since.lock() = None;
        std::thread::sleep(2 * room::LOOK_EVERY);
        self.shared.queue.lock().failure.take().map_or(Ok(()), Err)
    }

    /// Sleeps until there is something to do, and says whether jobs are waiting.
    fn wait(&self) -> Result<bool, Error> {
        let tend = self.replica.db.is_awaited().then(|| Instant::now() + TEND_EVERY);
        let chore = [
            self.save_at,
            self.own_core.next_review(),
            self.next_pruning(),
            self.owes_look.then_some(self.look_at),
            self.next_index_build(),
            tend,
            self.publisher.busy_since().map(|_| Instant::now() + LOOK_AT_PUBLISHER),
            self.held_read_look_at,
        ]
        .into_iter()
        .flatten()
        .min();
        let mut queue = self.shared.queue.lock();
        while queue.schedule.jobs() == 0 && self.lone_client.is_expected(now()) {
            MutexGuard::unlocked(&mut queue, std::thread::yield_now);
        }
        queue.look_at_aside();
        let look = queue.aside.as_ref().map(|_| Instant::now() + aside::LOOK_EVERY);
        if queue.barricades.look_at.take_if(|due| *due <= Instant::now()).is_some() {
            queue.schedule.release();
        }
        let pause = queue.gathering.pause(now()).filter(|_| queue.schedule.has_only_new_writes());
        let may_wait = pause.is_some() || !queue.schedule.has_next(now());
        if may_wait
            && queue.commands.is_empty()
            && queue.failure.is_none()
            && queue.is_running(self.origin)
        {
            queue.gathering.is_waiting = pause.is_some();
            match chore
                .into_iter()
                .chain(look)
                .chain(queue.barricades.look_at)
                .chain(pause.or(queue.schedule.rest()).map(|rest| Instant::now() + rest))
                .min()
            {
                Some(due) => drop(self.shared.wake.wait_until(&mut queue, due)),
                None => self.shared.wake.wait(&mut queue),
            }
            queue.gathering.is_waiting = false;
            queue.look_at_aside();
        }
        queue.failure.take().map_or(Ok(queue.schedule.has_next(now())), Err)
    }

    fn next_pruning(&self) -> Option<Instant> {
        (self.may_prune && self.replica.db.needs_pruning(self.prunable)).then_some(self.prune_at)
    }

    fn do_chores(&mut self) -> Result<(), Error> {
        if self.replica.db.is_awaited() {
            self.replica.db.tend()?;
        }
        let (now, fleet_state) = (Instant::now(), &self.replica.fleet_state);
        self.owes_look = self.prunable < fleet_state.prune_point() && now < self.look_at;
        if self.prunable < fleet_state.prune_point() && !self.owes_look {
            let prunable = fleet_state.prunable();
            self.look_at = now + LOOK_GAP_FOR_ORIGIN * fleet_state.origins().len() as u32;
            if self.prunable < prunable {
                (self.prunable, self.prune_at) = (prunable, now + PRUNE_AFTER.get());
            }
        }
        if self.next_pruning().is_some_and(|due| due <= now) {
            self.replica.begin()?;
            self.replica.db.prune_step(self.prunable, PRUNE_STEP)?;
            self.commit_chore()?;
            self.prune_at = Instant::now() + now.elapsed() * PRUNE_REST;
            self.shared.count_tombstones(&mut self.replica.db);
        }
        if self.next_index_build().is_some_and(|due| due <= now) {
            self.drain()?;
            self.begin_index_build()?;
        }
        if self.save_at.take_if(|due| *due <= now).is_some() {
            self.drain()?;
            self.replica.save_fleet_state()?;
            Identity::refresh(self.dir, self.member, &self.replica)?;
            self.trim_later()?;
            self.measure();
        }
        if self.held_read_look_at.take_if(|due| *due <= now).is_some() {
            self.drain()?;
            self.replica.db.look_at_held_read()?;
            self.measure();
        }
        if self.replica.db.wal_held_for().is_some() {
            self.held_read_look_at.get_or_insert(now + LOOK_AT_HELD_READ);
        }
        Ok(())
    }

    /// Commits a batch that has no transactions, and does not wait for earlier ones.
    fn commit_chore(&mut self) -> Result<(), Error> {
        if !self.publisher.is_busy() {
            return self.replica.commit();
        }
        self.publisher.make_room()?;
        let ((flight, ended), position) = (self.replica.hand_over()?, self.replica.log.end());
        self.publisher.hand_over(Job { flight, ended, position, news: News::none() });
        Ok(())
    }

    /// Publishes the state to other threads, after a change that did not come through a batch.
    pub fn publish_state(&self) {
        self.shared.shown.set(&self.replica.fleet_state);
        self.shared.advance(|committed| committed.clone_from(&self.replica.fleet_state));
        self.measure();
    }

    fn measure(&self) {
        let pages = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        let db_bytes =
            self.replica.db.connection().query_row(pages, [], |row| row.get::<_, i64>(0));
        let on_disk = || fs::metadata(self.dir.db_path()).map_or(0, |file| file.len());
        let mut stats = self.shared.stats.lock();
        stats.db_bytes = db_bytes.map_or_else(|_| on_disk(), i64::cast_unsigned);
        stats.log_bytes = self.replica.log.end() - self.replica.log.reader().start();
        stats.note_unbuilt(&self.replica.db);
        stats.uncomputable = self.replica.db.uncomputable().to_vec();
        stats.stalls = self.replica.log.stall_warning();
        let held = self.replica.db.wal_held_for().filter(|held| *held >= REPORT_HELD_READ);
        stats.held_read = held.map(|held| {
            format!(
                "a read of data.db has been open for over {} s, so data.db-wal is growing",
                held.as_secs()
            )
        });
        stats.tombstones = self.replica.db.tombstones();
    }
}
