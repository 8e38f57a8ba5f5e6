//! Carries out the writer's batches on the SQLite file and the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use meshrow_core::author::Author;
use meshrow_core::control::Control;
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::timeline::Doubt;
use meshrow_core::txn::Txn;
use meshrow_core::writer::{Committed, Schedule, Storage, run_batch};
use meshrow_history::undo::Commit;
use meshrow_history::{Entry, Role};
use meshrow_model::{ApiError, Code};
use meshrow_store::budget::cpu_time;
use meshrow_store::{Database, Evaluation, Limits, Local, Request};

use crate::client::aside::{self, Aside};
use crate::client::barricade;
use crate::client::replies::{self, memory};
use crate::client::undo::OVERTAKEN;
use crate::large::Link;
use crate::large::own::Undated;
use crate::large::peer::{self, Prepared};
use crate::stranded::retries;
use crate::threads::shared::Shared;
use crate::writer::publisher::{Answer, Job, News, Publisher, landmark, needs_tables, refuse};
use crate::writer::queue::{self, Terms, Work, Write};
use crate::writer::replica::{Replica, carry_out, note_locks};
use crate::writer::room::Room;
use crate::{Error, Found, Written};

/// A job that takes longer than this may have been preempted.
const SURELY_WORKING: Duration = Duration::from_micros(500);
/// Behind such a sync, the engine hears of a batch at once too, so that it can hand over more.
const SLOW_SYNC: Duration = Duration::from_millis(8);

/// What became of a client's write, unless the disk failed.
enum Done {
    Refused(ApiError),
    /// It ran. This has its reply, and any transaction that it made.
    Written(Written, Option<Txn>),
    /// It must wait, and is [kept](crate::writer::queue::Queue::keep) in this form.
    Later(Work),
}

pub struct Batch<'a> {
    shared: &'a Arc<Shared>,
    witness: memory::Witness,
    origin: OriginId,
    replica: &'a mut Replica,
    author: &'a mut Author,
    room: &'a mut Room,
    publisher: &'a mut Publisher,
    began: Instant,
    is_handed_over: bool,
    /// Whether a peer's transaction has run out of room in this batch. Each retry would redo the
    /// whole batch.
    is_full: bool,
    rows: u64,
    /// How many writes came with evaluations, and how many of those did not hold.
    evaluated: (u64, u64),
    /// The row changes of each transaction that was last applied together.
    together: Vec<u64>,
    /// What clients' writes have found of other origins since the last that came from one. Making
    /// it takes time in proportion to the fleet.
    found: Option<Arc<Found>>,
    prepared: Option<Prepared>,
    /// Whether it has a transaction that no client of this node made.
    has_recorded: bool,
    /// The writer's CPU time, as far as jobs have been charged with it.
    charged: Duration,
    /// What the last job cost on another thread.
    cost_aside: Duration,
    /// For the history of its clients' writes, and of the bundles that it has led.
    entries: Vec<Entry>,
}

impl Storage for Batch<'_> {
    type Write = Write;
    type Reply = Answer;
    type Error = Error;

    fn now(&self) -> Duration {
        queue::now()
    }

    fn schedule<T>(&mut self, with: impl FnOnce(&mut Schedule<Write>) -> T) -> T {
        with(&mut self.shared.queue.lock().schedule)
    }

    fn fleet_state(&self) -> &FleetState {
        &self.replica.fleet_state
    }

    fn begin(&mut self) -> Result<(), Error> {
        self.replica.begin()?;
        self.witness.note_schema(self.replica, || self.shared.time_of_day())
    }

    fn apply(&mut self, txn: &Txn) -> Result<bool, Error> {
        match self.carry_out(txn) {
            Err(meshrow_store::Error::Unappliable(why)) => {
                self.shared.committed.lock().note_unappliable(txn.stamp(), &why);
                return Ok(false);
            }
            count => self.rows += count?,
        }
        Ok(true)
    }

    fn apply_together(&mut self, txns: &[Txn]) -> Result<bool, Error> {
        let rows: Vec<_> = txns.iter().map(|txn| (txn.stamp(), txn.rows())).collect();
        // Nothing could be retracted from under a note.
        let is_apart = |txn: &Txn| {
            self.room.postpones(txn.stamp()) || memory::regained(txn, self.replica).is_some()
        };
        if self.is_full || txns.iter().any(is_apart) {
            return Ok(false);
        }
        match self.room.fit_peers(&mut self.replica.db, txns, |db| db.apply_together(&rows)) {
            Ok(Some(counts)) => self.together = counts,
            Ok(None) | Err(meshrow_store::Error::Unappliable(_)) => return Ok(false),
            Err(error) => return Err(error.into()),
        }
        self.rows += self.together.iter().sum::<u64>();
        Ok(true)
    }

    fn retract(&mut self, count: usize) -> Result<(), Error> {
        self.rows -= self.together.iter().rev().take(count).sum::<u64>();
        Ok(self.replica.db.retract(count)?)
    }

    fn record(&mut self, txn: &Txn) -> Result<(), Error> {
        (self.found, self.has_recorded) = (None, true);
        if self.prepared.is_some() {
            note_locks(&mut self.replica.db, &self.replica.fleet_state, txn);
        }
        if txn.id().origin == self.origin {
            retries::note_own_start(&self.shared.db_path, txn, &self.replica.fleet_state);
        }
        self.entries.extend(self.shared.history.watch_terms(txn, &self.replica.fleet_state));
        let note = self.witness.note_for(txn, self.replica, || self.shared.time_of_day())?;
        let note = note.unwrap_or_default();
        self.replica.record(txn, &note)?;
        self.save_note(&note)?;
        // A shadow's batch writes nothing more, so the next one notes its schema.
        if self.prepared.is_none() {
            self.witness.note_schema(self.replica, || self.shared.time_of_day())?;
        }
        Ok(())
    }

    fn author(&mut self, mut draft: Control) -> Option<Txn> {
        let Replica { db, fleet_state, .. } = &*self.replica;
        if let Control::Report(report) = &mut draft {
            // Peers prune by this, on the word that no later write lacked anything as old.
            let seen = db.views().map(|view| fleet_state.counts_as_settled(view.report()));
            report.settled = seen.fold(report.settled, u64::min);
        }
        self.author.control(fleet_state, self.shared.wall(), draft)
    }

    fn write(&mut self, write: Write, replies: &mut Vec<Answer>) -> Result<Option<Txn>, Error> {
        let Some(write) = self.admit(write) else { return Ok(None) };
        let Write { work, mut terms, reply, .. } = write;
        // A batch that holds nothing yet makes nobody wait for its end.
        let is_alone = !self.has_recorded && replies.is_empty();
        self.replica.db.set_rivals(is_alone.then(|| self.shared.clone() as _));
        match self.run_write(work, terms.evaluation.take(), &terms) {
            Ok(Done::Written(written, txn)) => {
                replies.push((reply, Ok(written)));
                return Ok(txn);
            }
            Ok(Done::Refused(error)) => replies.push((reply, Err(error))),
            Ok(Done::Later(work)) => {
                work.is_taken().inspect(|it| it.store(false, SeqCst));
                self.shared.queue.lock().keep(Write { work, terms, reply, ..write });
            }
            Err(error) => {
                replies.push((reply, Err(ApiError::new(Code::Internal, &error))));
                return Err(error);
            }
        }
        Ok(None)
    }

    fn lanes(&self) -> usize {
        self.replica.db.lanes()
    }

    fn finish_writes(&mut self) -> Result<bool, Error> {
        let has_waiting = self.replica.db.has_waiting();
        Ok(self.replica.db.merge_waiting().map(|()| has_waiting)?)
    }

    fn take_inherited_cost(&mut self) -> Duration {
        self.replica.db.take_inherited_time()
    }

    fn cost(&mut self, mut time: Duration) -> Duration {
        if time > SURELY_WORKING {
            let before = std::mem::replace(&mut self.charged, cpu_time());
            time = self.charged.saturating_sub(before).clamp(SURELY_WORKING, time);
        } else {
            self.charged += time;
        }
        time + std::mem::take(&mut self.cost_aside)
    }

    fn is_large(&self, txn: &Txn) -> bool {
        match txn.control() {
            Some(Control::Decree { number, decree }) => {
                *number > self.replica.fleet_state.decree_number()
                    && decree
                        .schema_change()
                        .is_some_and(|it| self.replica.db.is_heavy_change(it.0))
            }
            _ => peer::are_many(txn.rows()) && memory::regained(txn, self.replica).is_none(),
        }
    }

    fn prepare(&mut self, txn: &Txn) {
        // The writer hears of a failure by itself.
        let is_level = self.publisher.await_shown().is_ok();
        if !(is_level
            && self.room.can_log(txn.encoded_len())
            && peer::start(self.link(), txn.clone()))
        {
            self.schedule(Schedule::on_prepared);
        }
    }

    fn begin_prepared(&mut self, is_wanted: bool) -> bool {
        let is_level = self.publisher.drain(self.replica).is_ok();
        let prepared = self.replica.prepared.take().filter(|_| is_wanted && is_level);
        self.prepared = prepared.and_then(|it| it.level(self.shared, self.replica));
        self.prepared.as_ref().map(|prepared| self.rows = prepared.row_count).is_some()
    }

    fn is_prepared(&self) -> bool {
        self.prepared.is_some()
    }

    fn hand_over(&mut self, batch: &mut Committed<Answer>) -> Result<Option<Duration>, Error> {
        if self.prepared.is_some()
            || !self.publisher.is_busy() && !self.is_worth_handing_over(&batch.txns)
        {
            assert!(!self.publisher.is_busy(), "no batch passes another");
            return Ok(None);
        }
        let sync_time = self.publisher.make_room()?;
        let (flight, ended) = self.replica.hand_over()?;
        let (txns, replies) = (std::mem::take(&mut batch.txns), std::mem::take(&mut batch.replies));
        let peers = txns.iter().filter(|txn| txn.id().origin != self.origin);
        if sync_time.max(self.publisher.delay()) >= SLOW_SYNC && peers.clone().next().is_some() {
            self.shared.emit(self.origin, Event::Unsynced(peers.cloned().collect()));
        }
        let news = self.news(Committed { txns, replies, has_skipped: batch.has_skipped });
        self.publisher.hand_over(Job { flight, ended, position: self.replica.log.end(), news });
        self.shared.stats.lock().overlapped += 1;
        self.is_handed_over = true;
        Ok(Some(sync_time))
    }

    fn sync(&mut self) -> Result<(), Error> {
        match self.prepared {
            Some(_) => Ok(self.replica.log.sync()?),
            None => self.replica.sync(),
        }
    }

    fn abandon(&mut self) -> bool {
        self.replica.log.abandon()
    }

    fn commit(&mut self, txns: &[Txn]) -> Result<(), Error> {
        self.shared.shown.add(txns);
        match self.prepared.take().inspect(|_| self.shared.stats.lock().prepared += 1) {
            Some(Prepared { ready, news, recipe, .. }) => {
                let recipe = recipe.and_then(|it| it.join().ok()?);
                let recipe = recipe.zip(txns.last()).map(|(recipe, txn)| recipe.for_txn(txn));
                recipe.into_iter().for_each(|it| self.shared.emit(self.origin, Event::Preview(it)));
                self.replica.commit_prepared(ready, news)
            }
            None => self.replica.commit(),
        }?;
        let names = self.replica.log.names();
        match needs_tables(names, txns, self.origin) {
            true if names.is_removed => self.replica.settle(),
            true => Ok(self.replica.db.make_durable()?),
            false => Ok(()),
        }
    }
}

impl<'a> Batch<'a> {
    pub fn new(
        shared: &'a Arc<Shared>,
        witness: memory::Witness,
        replica: &'a mut Replica,
        author: &'a mut Author,
        room: &'a mut Room,
        publisher: &'a mut Publisher,
    ) -> Self {
        Self {
            shared,
            witness,
            origin: witness.origin,
            replica,
            author,
            room,
            publisher,
            began: Instant::now(),
            is_handed_over: false,
            is_full: false,
            rows: 0,
            evaluated: (0, 0),
            together: Vec::new(),
            found: None,
            prepared: None,
            has_recorded: false,
            charged: cpu_time(),
            cost_aside: Duration::ZERO,
            entries: Vec::new(),
        }
    }

    /// Runs one batch. After an error the replica must be dropped.
    pub fn run(mut self) -> Result<(), Error> {
        let batch = run_batch(&mut self).map_err(refuse)?;
        if !self.is_handed_over {
            let news = self.news(batch);
            self.publisher.announce(news);
        }
        Ok(())
    }

    fn link(&self) -> Link {
        Link::new(self.shared, self.origin)
    }

    fn carry_out(&mut self, txn: &Txn) -> Result<u64, meshrow_store::Error> {
        if txn.id().origin == self.origin {
            return self.replica.carry_out(txn);
        }
        let Replica { db, fleet_state, .. } = &mut *self.replica;
        if !self.is_full && !self.room.postpones(txn.stamp()) {
            if let Some(rows) = self
                .room
                .fit_peers(db, std::slice::from_ref(txn), |db| carry_out(db, fleet_state, txn))?
            {
                return Ok(rows);
            }
            self.room.postpone(txn.stamp(), db);
            self.is_full = true;
        }
        Err(meshrow_store::Error::Unappliable(self.room.shortage(txn.encoded_len())))
    }

    /// Gives the write back, unless its client has gone or withdrawn it, or it must wait for a barricade.
    fn admit(&self, write: Write) -> Option<Write> {
        if write.reply.is_closed() {
            return None;
        }
        let write = barricade::admit(self.shared, self.replica.fleet_state.schema_number(), write)?;
        write.work.is_taken().is_none_or(|it| !it.swap(true, SeqCst)).then_some(write)
    }

    fn run_write(
        &mut self,
        work: Work,
        evaluation: Option<Box<Evaluation>>,
        terms: &Terms,
    ) -> Result<Done, Error> {
        if !matches!(work, Work::Client(..)) {
            self.publisher.await_shown()?;
        }
        let Replica { db, fleet_state, key_memory, .. } = &mut *self.replica;
        if !work.may_pass() && self.shared.queue.lock().aside.is_some() {
            return Ok(Done::Later(work));
        }
        terms.barricade.iter().for_each(|it| self.shared.queue.lock().barricades.raise(it));
        let key = terms.key.as_ref();
        if let Some(key) = key
            && key.may_be_used(db)?
            && let Some(earlier) = key.earlier_reply(work.statements(), db, fleet_state)?
        {
            return Ok(earlier.map_or_else(Done::Refused, |it| Done::Written(it, None)));
        }
        if self.shared.timeline.lock().doubt == Doubt::Lost {
            let error = "this node has started with a clock that it cannot believe, so it takes no \
                writes until a peer confirms the time, or it is started with --trust-clock";
            return Ok(Done::Refused(ApiError::new(Code::NotReady, error)));
        }
        if let Some(key) = key
            && let Err(error) =
                key.check_new(key_memory.as_ref(), self.shared.sure_time(), fleet_state)
        {
            return Ok(Done::Refused(error));
        }
        let causes_of = |token| fleet_state.causes(token, |dep| self.author.follows(dep));
        let causes: Option<Vec<_>> = match &work {
            Work::Aside(aside) => Some(vec![aside.causes.clone()]),
            _ => terms.after.iter().map(causes_of).collect(),
        };
        let Some(causes) = causes else {
            let error =
                "this node started again, and lacks what `after` names; nothing was written";
            return Ok(Done::Refused(ApiError::new(Code::NotReady, error)));
        };
        let stamp = match self.author.next_stamp(fleet_state, self.shared.wall()) {
            Ok(stamp) => stamp,
            Err(error) => return Ok(Done::Refused(ApiError::new(Code::NotReady, error))),
        };
        if terms.only_queues {
            let (results, txn, found, token) = (Vec::new(), None, None, stamp);
            let (changed, bytes, repeated) = (false, 0, false);
            let written = Written { results, txn, token, changed, bytes, found, repeated };
            return Ok(Done::Written(written, None));
        }
        let undo = if let Work::Aside(aside) = &work { aside.undo().cloned() } else { None };
        if let Some(Commit { stamp, basis, .. }) = &undo {
            self.shared.queue.lock().schedule.end_reservation();
            if !basis.allows(fleet_state, self.origin, *stamp) {
                return Ok(Done::Refused(ApiError::new(Code::Conflict, OVERTAKEN)));
            }
        }
        let stamp = undo.as_ref().map_or(stamp, |it| it.stamp);
        db.set_causal_deletes(fleet_state.has_causal_deletes());
        let mut replayed = Vec::new();
        let local = match work {
            Work::Client(request, timeout) => {
                let limits = self.shared.options.limits;
                let (run_time, began) = (limits.run_time.min(timeout), Instant::now());
                let limits = Limits { run_time, turn: Some(aside::TURN.get()), ..limits };
                let may_wait = self.room.is_ample();
                let run = |db: &mut Database| {
                    let (has_one, held) = (u64::from(evaluation.is_some()), db.count_evaluated());
                    let given = (&*request, evaluation.map(|it| *it));
                    let ran = db.run_evaluated(given, stamp, &limits, may_wait);
                    self.evaluated.0 += has_one;
                    self.evaluated.1 += has_one - (db.count_evaluated() - held);
                    ran
                };
                match run_own(self.room, db, run).map_err(|error| db.admit_refusal(error)) {
                    Err(meshrow_store::Error::Slow) => {
                        self.publisher.await_shown()?;
                        return Ok(self.set_aside(
                            request,
                            run_time.saturating_sub(began.elapsed()),
                            causes.concat(),
                        ));
                    }
                    Err(meshrow_store::Error::Blocked) => {
                        return Ok(Done::Later(Work::Client(request, timeout)));
                    }
                    local => local,
                }
            }
            Work::Slow(request, run_time) | Work::Long(request, run_time) => {
                return Ok(self.set_aside(request, run_time, causes.concat()));
            }
            Work::Aside(aside) => {
                let (again, outcome);
                (again, (outcome, self.cost_aside)) = (aside.again(Work::Long), aside.finish());
                let local =
                    outcome.and_then(|(local, shadowed)| self.take_in(local, shadowed, stamp));
                let local = local.map_err(|error| self.replica.db.admit_refusal(error));
                if let (Err(meshrow_store::Error::Blocked), Some(work)) = (&local, again) {
                    return Ok(Done::Later(work));
                }
                local
            }
            Work::Undo(lend) => {
                let (aside, loan) = Aside::lend(self.link(), self.replica);
                // If the undo has gone, its place is free again at the next look.
                let _ = lend.send(loan);
                return Ok(Done::Later(Work::Aside(aside)));
            }
            Work::Replay(mut replay) => {
                replayed = fleet_state.unreplayed(std::mem::take(&mut replay.spans));
                replay.run(db, stamp, fleet_state)?
            }
        };
        let mut local = match local {
            Err(error @ meshrow_store::Error::Unappliable(_)) => {
                return Ok(Done::Refused(error.into()));
            }
            Err(meshrow_store::Error::Client(error)) => return Ok(Done::Refused(error)),
            other => other?,
        };
        let Replica { db, fleet_state, .. } = &*self.replica;
        let changed = !local.rows.is_empty() || undo.is_some();
        let found = match changed {
            true if terms.is_blind => None,
            true => {
                let make = || Found::new(fleet_state.position_without(self.origin));
                let found = self.found.get_or_insert_with(make);
                (!found.position.is_sealed()).then(|| found.clone())
            }
            false => Some(Found::new(fleet_state.position())),
        };
        let results = local.results;
        let mut written =
            Written { results, txn: None, token: stamp, changed, bytes: 0, found, repeated: false };
        if !changed && key.is_none() && replayed.is_empty() {
            let time = fleet_state.origins().get(&self.origin).map_or(0, |origin| origin.time);
            let token = HlcTimestamp { time, origin: self.origin };
            return Ok(Done::Written(Written { token, ..written }, None));
        }
        if changed {
            let previous = fleet_state.origins().get(&self.origin).map_or(0, |it| it.wrote.time);
            let (mut source, rows) = (terms.source.clone(), local.rows.clone());
            source.role = undo.as_ref().map_or(source.role, |it| Role::Undo(it.head));
            self.entries.push(Entry { stamp, previous, source, rows, before: local.before });
        }
        local.deps.extend(self.author.seal_for(fleet_state, db.pruned()));
        local.deps.extend(causes.into_iter().flatten());
        // Only a fleet state that has the decree of format 6 saves what is replayed.
        local.deps.extend(replayed.first().map(|_| fleet_state.decree_stamp()));
        local.deps.extend(undo.iter().flat_map(|it| &it.basis.writes));
        let mut txn =
            self.author.rows(fleet_state, stamp, &local.deps, local.rows).with_replayed(&replayed);
        if let Some(undo) = undo {
            txn = txn.with_undo(undo.head);
        }
        if let Some(key) = key {
            txn = txn.with_tag(key.tag());
        }
        (written.txn, written.bytes) = (Some(txn.id()), txn.encoded_len());
        let note = key.map(|key| key.note(&written)).transpose()?.unwrap_or_default();
        self.save_note(&note)?;
        self.replica.record(&txn, &note)?;
        self.rows += local.row_count;
        Ok(Done::Written(written, Some(txn)))
    }

    /// Keeps a log record's note, if it has one, in the file that the batch will show.
    fn save_note(&mut self, note: &[u8]) -> Result<(), Error> {
        let shadow = self.prepared.as_mut().filter(|_| !note.is_empty());
        let Some(shadow) = shadow.map(|it| &mut it.ready.staged.db) else {
            return self.replica.save_note(note);
        };
        shadow.begin()?;
        replies::save(shadow, note)?;
        Ok(shadow.commit()?)
    }

    /// Makes a slow write part of the batch.
    fn take_in(
        &mut self,
        mut local: Local,
        shadowed: Option<Undated>,
        stamp: HlcTimestamp,
    ) -> meshrow_store::Result<Local> {
        let Replica { log, .. } = &*self.replica;
        let is_first = !self.publisher.is_busy() && log.end() == log.reader().end();
        let fits = is_first && self.room.can_log(local.rows.len());
        let shadowed =
            shadowed.filter(|_| fits).and_then(|it| it.level(self.shared, self.replica, stamp));
        let db = &mut self.replica.db;
        let Some(shadowed) = shadowed else {
            return run_own(self.room, db, |db| db.adopt_local(local, stamp));
        };
        db.admit_shadowed(&local, stamp)?;
        db.rollback()?;
        (self.prepared, local.view) = (Some(shadowed), None);
        Ok(local)
    }

    /// At most two slow writes run at a time.
    fn set_aside(
        &mut self,
        request: Arc<Request>,
        run_time: Duration,
        causes: Vec<HlcTimestamp>,
    ) -> Done {
        let run_time = run_time.min(self.shared.options.limits.run_time);
        let queue = self.shared.queue.lock();
        if queue.second.is_some() {
            return Done::Later(Work::Slow(request, run_time));
        }
        let (link, is_second) = (self.link(), queue.aside.is_some());
        drop(queue);
        let aside = Aside::start(link, self.replica, request, run_time, causes, is_second);
        Done::Later(Work::Aside(aside))
    }

    /// Call it once the batch has ended.
    fn news(&mut self, batch: Committed<Answer>) -> News {
        let mut stats = self.shared.stats.lock();
        stats.note_unbuilt(&self.replica.db);
        stats.evaluated += self.evaluated.0;
        stats.run_again += self.evaluated.1;
        drop(stats);
        self.shared.count_tombstones(&mut self.replica.db);
        let (entries, rows) = (std::mem::take(&mut self.entries), self.rows);
        News { batch, entries, rows, landmark: landmark(&self.replica.fleet_state) }
    }

    /// Whether the writer gains by going on while another thread publishes the batch.
    fn is_worth_handing_over(&mut self, txns: &[Txn]) -> bool {
        let mut queue = self.shared.queue.lock();
        let now = queue::now();
        let expects_more = queue.schedule.has_next(now) || queue.schedule.has_crowd(now);
        // A slow write is judged by the commits that have passed it.
        let has_slow_write = queue.aside.is_some() || queue.second.is_some();
        drop(queue);
        let is_long = self.began.elapsed() >= self.shared.options.overlap_after;
        (expects_more || is_long)
            && !has_slow_write
            && !txns.is_empty()
            && !needs_tables(self.replica.log.names(), txns, self.origin)
    }
}

/// Refuses a client's write whose pages the disk has no room for.
fn run_own(
    room: &mut Room,
    db: &mut Database,
    work: impl FnOnce(&mut Database) -> meshrow_store::Result<Local>,
) -> meshrow_store::Result<Local> {
    let (mut bytes, log_bytes) = (0, |it: &Local| it.rows.len());
    let work = |db: &mut Database| work(db).inspect(|local| bytes = log_bytes(local));
    room.fit(db, log_bytes, work)?.ok_or_else(|| {
        let error =
            format!("the transaction was refused, since {}: split it up", room.shortage(bytes));
        meshrow_store::Error::Client(ApiError::new(Code::TooLarge, error))
    })
}
