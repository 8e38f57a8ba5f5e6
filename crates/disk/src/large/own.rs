//! One of this node's own large transactions, once its statements have run in a workspace.
//!
//! Its versions must have its stamp, and that must be later than those of the writes that pass it. So they
//! first get one that is far off. When all else is ready, they are moved to one in the near future, and it is
//! shown when that time comes. If another transaction overtakes that stamp, it makes a new fork.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{TableId, Value};
use meshrow_core::writer::Reserved;
use meshrow_log::{Position, Reader};
use meshrow_store::{Commit, Database, Durability, Forker, Local};

use super::peer::{Prepared, has_room, note_loss};
use super::{Link, Ready, Staged, Unlogged};
use crate::Error;
use crate::replica::Replica;
use crate::shared::Shared;

/// The writer takes in fewer rows than this, and fewer bytes, sooner than a fork could be made.
const LARGE: (u64, usize) = (8000, 8 << 20);
/// Between rounds of doing rows again.
const ROUND: Duration = Duration::from_millis(60);
/// Other writes are stopped this long before the stamp's time.
const NOTICE: Duration = Duration::from_millis(15);
/// No transaction that can be decoded has this time.
const FAR_OFF: Micros = Micros::MAX / 2 + 1;
/// After this many stamps were overtaken, other writes wait.
const TRIES: u32 = 3;

type Keys = Vec<(TableId, Vec<Value>)>;

#[allow(clippy::large_enum_variant, reason = "both are mostly one database")]
enum Fork {
    Behind(Staged),
    Level(Ready),
}

pub struct Own {
    link: Link,
    log: Reader,
    cancel: Arc<AtomicBool>,
    /// Its statements have ended in time, so what is left has no time limit.
    pub has_begun: Arc<AtomicBool>,
    /// Both from before its view was opened.
    position: Position,
    viewed: Unlogged,
    /// The effects of the first run, and then each lot of rows that were done again, with their effects.
    rows: Bytes,
    redone: Option<Vec<(Keys, Bytes)>>,
    tries: u32,
    attempt: Option<Attempt>,
}

struct Attempt {
    fork: Fork,
    stamp: HlcTimestamp,
    began: Unlogged,
    /// How long noting its versions took.
    took: Duration,
    /// When the stamp's time comes.
    due: Instant,
    /// The last decree when it was last looked at. Peers must have that, if the fork has pruned by it.
    decree: HlcTimestamp,
}

impl Fork {
    fn db(&mut self) -> &mut Database {
        let (Self::Behind(staged) | Self::Level(Ready { staged, .. })) = self;
        &mut staged.db
    }
}

/// Whether this node's next transaction can still have this stamp.
fn is_free(stamp: HlcTimestamp, fleet_state: &FleetState) -> bool {
    let last = fleet_state.origins().get(&stamp.origin).map_or(u64::MAX, |it| it.time);
    stamp.time > last.max(fleet_state.prune_point()).max(fleet_state.schema_stamp().time)
}

pub struct Forked {
    pub prepared: Prepared,
    pub stamp: HlcTimestamp,
}

impl Forked {
    /// Like [`Prepared::level`], in a batch that has changed nothing.
    pub fn level(self, shared: &Shared, live: &Replica) -> Option<Self> {
        let Self { prepared, stamp } =
            Some(self).filter(|it| is_free(it.stamp, &live.fleet_state))?;
        Some(Self { prepared: prepared.level(shared, live)?, stamp })
    }
}

impl Own {
    /// Call it before the transaction's first view is opened.
    pub fn new(link: Link, log: Reader, cancel: Arc<AtomicBool>) -> Self {
        let (viewed, position) = (Unlogged::so_far(&link.shared), log.end());
        let link = Link { holds_wal: true, ..link };
        let (has_begun, rows, redone, tries, attempt) = Default::default();
        Self { link, log, cancel, has_begun, position, viewed, rows, redone, tries, attempt }
    }

    /// Call it before its view is opened. Views that followed each other at once would hold the WAL for ever.
    pub fn let_wal_start_over(&self) {
        let is_ending = || self.link.on_writer(|writer| Ok(writer.replica.db.is_wal_ending()));
        while !self.cancel.load(Relaxed) && is_ending().unwrap_or(false) {
            std::thread::sleep(NOTICE);
        }
    }

    /// The fork that holds the finished transaction, if there is one.
    pub fn finish(self, local: &mut Local) -> Option<Forked> {
        let Attempt { fork: Fork::Level(mut ready), stamp, began, decree, .. } = self.attempt?
        else {
            return None;
        };
        ready.write_ahead().inspect_err(note_loss).ok()?;
        local.deps.push(decree);
        let news = Commit { effects: vec![local.rows.clone()], ..Commit::default() };
        let prepared = Prepared { ready, news, row_count: local.row_count, began };
        Some(Forked { prepared, stamp })
            .filter(|_| !local.rows.is_empty() && local.deps.iter().all(|it| it.time < stamp.time))
    }

    /// Holds back some of this node's other transactions, and then looks at the fleet state.
    fn reserve<T: Send + 'static>(
        &self,
        what: Reserved,
        look: impl FnOnce(&FleetState) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let cancel = self.cancel.clone();
        let seen = self.link.on_writer(move |writer| {
            // Otherwise nothing would end the reservation, or it is another's by now.
            Ok((!cancel.load(Relaxed)).then(|| {
                writer.shared.queue.lock().schedule.reserve(what);
                look(&writer.replica.fleet_state)
            }))
        })?;
        seen.ok_or_else(|| Error::Storage("its client has given up".into()))
    }

    /// The time that a transaction would get now.
    fn now(&self, what: Reserved) -> Result<Micros, Error> {
        let clock = self.reserve(what, FleetState::clock)?;
        Ok(self.link.shared.wall().max(clock + 1))
    }

    /// Makes a fork with all that it has done so far. Unless it `is_passed`, it takes its stamp now.
    fn attempt(&mut self, local: &mut Local, is_passed: bool) -> Result<Attempt, Error> {
        self.tries += 1;
        if self.tries > 2 * TRIES {
            return Err(Error::Storage("other changes kept overtaking it".into()));
        }
        let is_passed = is_passed && self.tries <= TRIES;
        let now = self.now(if self.tries > TRIES { Reserved::All } else { Reserved::Controls })?;
        let stamp =
            HlcTimestamp { time: if is_passed { FAR_OFF } else { now }, origin: self.link.origin };
        let (shared, since) = (self.link.shared.clone(), Instant::now());
        let view = local.view.as_ref().ok_or_else(|| Error::Storage("it has no view".into()))?;
        let (mut began, may_restore) =
            (Unlogged::so_far(&shared), is_passed || self.redone.is_some());
        if began.rows != self.viewed.rows {
            return Err(Error::Storage("the node took rows from a peer's file meanwhile".into()));
        }
        let mut staged;
        if self.tries == 1 || began == self.viewed {
            let db = Database::fork_of(view, may_restore, &shared.scratch())?;
            let (donor, position) = (view.fleet_state().clone(), self.position);
            staged = Staged { db, _file: None, donor, position, keys: Default::default() };
            staged.db.begin()?;
            let (rows, deps) = staged.db.note_versions(stamp, &self.rows)?;
            (self.rows, began) = (rows, self.viewed);
            local.deps.extend(deps);
        } else {
            // The view's pages lack an index that has been built since.
            staged = self.link.fork()?;
            staged.db.keep_restorable(may_restore);
            staged.db.begin()?;
            staged.db.apply_rows(stamp, &self.rows)?;
        }
        for (keys, rows) in self.redone.iter().flatten() {
            self.restore(&mut staged.db, keys)?;
            staged.db.apply_rows(stamp, rows)?;
        }
        staged.db.commit()?;
        tracing::debug!("noted a large write's versions in {:.1?}", since.elapsed());
        Ok(Attempt {
            fork: Fork::Behind(staged),
            stamp,
            began,
            took: since.elapsed(),
            due: since,
            decree: stamp,
        })
    }

    fn restore(&self, fork: &mut Database, keys: &Keys) -> Result<(), Error> {
        for lot in keys.chunks(1000).map(<[_]>::to_vec) {
            let originals = self.link.on_writer(|writer| {
                let each = lot.into_iter().map(|(id, key)| writer.replica.db.original(id, key));
                Ok(each.collect::<Result<Vec<_>, _>>())
            })?;
            originals?.into_iter().try_for_each(|original| fork.restore(original))?;
        }
        Ok(())
    }

    /// Takes the next step towards a stamp in the near future. Rows are done again between the two.
    fn draw_near(&self, attempt: Attempt) -> Result<Attempt, Error> {
        let mut ready = match attempt.fork {
            Fork::Level(ready) => ready.keep_level(&self.log, || true)?,
            Fork::Behind(staged) => {
                let ready = staged.approach(&self.link, Durability::Repeatable, || true)?;
                return Ok(Attempt { fork: Fork::Level(ready), ..attempt });
            }
        };
        let (mut stamp, mut guess) = (attempt.stamp, attempt.took / 5);
        loop {
            // The fork follows nothing meanwhile, so all else that it holds is earlier.
            let (now, since) = (self.now(Reserved::Controls)?, Instant::now());
            let wait = guess.mul_f32(1.5) + 2 * ROUND;
            let from = std::mem::replace(&mut stamp.time, now + wait.as_micros() as u64);
            ready.staged.db.restamp(from, stamp.time)?;
            ready.write_ahead()?;
            guess = since.elapsed();
            tracing::debug!("moved a large write's stamp in {guess:.1?}, of {wait:.1?}");
            if guess.mul_f32(1.2) + ROUND < wait {
                return Ok(Attempt {
                    fork: Fork::Level(ready),
                    stamp,
                    due: since + wait,
                    ..attempt
                });
            }
        }
    }

    /// Also says whether its time has come. All other writes then wait.
    fn wait(&mut self, mut attempt: Attempt, local: &mut Local) -> Result<(Attempt, bool), Error> {
        let Attempt { stamp, began, due, .. } = attempt;
        if stamp.time == FAR_OFF {
            return self.draw_near(attempt).map(|attempt| (attempt, false));
        }
        let (shared, until) = (&self.link.shared, Instant::now() + ROUND);
        let is_near = || {
            let clock = shared.committed.lock().fleet_state.clock();
            Instant::now() + NOTICE >= due || clock + NOTICE.as_micros() as u64 >= stamp.time
        };
        let is_over = || is_near() || Instant::now() > until && due > Instant::now() + ROUND;
        attempt.fork = Fork::Level(match attempt.fork {
            Fork::Behind(staged) => staged.approach(&self.link, Durability::Repeatable, is_over)?,
            Fork::Level(ready) => ready.keep_level(&self.log, is_over)?,
        });
        let is_due = is_near();
        let look = move |it: &FleetState| {
            Some(it.decree_stamp()).filter(|decree| decree.time < stamp.time && is_free(stamp, it))
        };
        match self.reserve(if is_due { Reserved::All } else { Reserved::Controls }, look)? {
            Some(decree) if began == Unlogged::so_far(shared) => {
                Ok((Attempt { decree, ..attempt }, is_due))
            }
            _ => Ok((self.try_again(attempt, local)?, false)),
        }
    }

    fn try_again(&mut self, last: Attempt, local: &mut Local) -> Result<Attempt, Error> {
        drop(last);
        self.attempt(local, true)
    }

    fn amend(&self, attempt: &mut Attempt, keys: &Keys, redone: &mut Local) -> Result<(), Error> {
        let fork = attempt.fork.db();
        fork.begin()?;
        self.restore(fork, keys)?;
        fork.take_in(redone, attempt.stamp)?;
        Ok(fork.commit()?)
    }

    fn give_up(&mut self, error: &Error) {
        note_loss(error);
        self.forget();
    }
}

impl Forker for Own {
    fn begin(&mut self, local: &mut Local, may_redo: bool) -> bool {
        let shared = &self.link.shared;
        if local.row_count < LARGE.0 && local.rows.len() < LARGE.1
            || !has_room(shared, local.rows.len())
        {
            return false;
        }
        let wrote = |it: &FleetState| it.origins().get(&self.link.origin).map(|it| it.wrote.time);
        let is_passed = local.view.as_ref().and_then(|view| wrote(view.fleet_state()))
            != wrote(&shared.committed.lock().fleet_state);
        (self.rows, self.redone, self.tries) = (local.rows.clone(), may_redo.then(Vec::new), 0);
        self.has_begun.store(true, Relaxed);
        let attempt = self.attempt(local, is_passed);
        self.attempt = attempt.inspect_err(|error| self.give_up(error)).ok();
        self.attempt.as_ref().inspect(|_| local.rows = self.rows.clone()).is_some()
    }

    fn redo(&mut self, local: &mut Local, keys: Keys, redone: &mut Local) {
        let Some(mut attempt) = self.attempt.take() else { return };
        // It fails if a peer has written one of these rows with a later stamp.
        while self.amend(&mut attempt, &keys, redone).is_err() {
            match self.try_again(attempt, local) {
                Ok(next) => attempt = next,
                Err(error) => return self.give_up(&error),
            }
        }
        local.deps.append(&mut redone.deps);
        self.redone.get_or_insert_default().push((keys, redone.rows.clone()));
        self.attempt = Some(attempt);
    }

    fn forget(&mut self) {
        self.attempt = None;
        let _ = self.reserve(Reserved::Nothing, |_| ());
    }

    fn is_due(&mut self, local: &mut Local) -> Option<bool> {
        let attempt = self.attempt.take()?;
        let (attempt, is_due) =
            self.wait(attempt, local).inspect_err(|it| self.give_up(it)).ok()?;
        self.attempt = Some(attempt);
        Some(is_due)
    }
}
