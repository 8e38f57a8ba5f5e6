//! Opens the directory, serves from it, and does so again after each failure. That is the same for a
//! member, which runs one origin's threads each time, and for a follower.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::ids::OriginId;
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Admission, Database, Readers};

use crate::directory::{SPARE_LOG, vote};
use crate::integrity::{audit, scrub};
use crate::recovery::{self, Recovered};
use crate::recovery::{full, rebuild};
use crate::snapshot::{self, Context};
use crate::threads::server;
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::queue::{Queue, Status};
use crate::{Directory, Error, Notice, Opened, Run, random_id, stranded, term};

const SLOWEST_RETRY: Duration = Duration::from_secs(2);
/// After a failure the disk must have this much room. Each reopening starts an origin that the
/// whole fleet must track, so it should not fail again at once.
pub const ROOM: usize = 4 << 20;

/// What a member or a follower does with its directory.
pub trait Role {
    /// How long it rests after a first failure.
    const FIRST_RETRY: Duration;
    type Opened;

    /// It is called until the directory has once been open.
    fn await_room(&mut self, _has_failed: bool) {}
    fn open(&mut self, failure: Option<&Error>, access: &mut Access)
    -> Result<Self::Opened, Error>;
    /// Ends when the disk stops, fails, or must be opened again.
    fn serve(&mut self, opened: Self::Opened, access: &Access) -> Result<(), Error>;
    /// It follows each try, even one that could not open the directory.
    fn close(&mut self, outcome: Result<(), Error>, access: &mut Access) -> Result<(), Error>;
    /// After damage, the readers have been withdrawn by now.
    fn on_failure(&mut self, error: Error) -> Error {
        error
    }
    fn on_stop(&mut self);
}

/// Who may read the file. It outlasts a failure, unless that is damage.
pub struct Access {
    pub readers: Readers,
    /// Other programs may open the file for as long as those readers answer.
    admission: Option<Admission>,
}

impl Access {
    pub fn admit(&mut self, db: &mut Database) -> Result<(), Error> {
        if self.admission.is_none() {
            self.admission = Some(db.keep_admission()?);
        }
        Ok(())
    }

    fn withdraw(&mut self, shared: &Shared) {
        std::mem::replace(&mut self.readers, Readers::open(&shared.db_path)).withdraw();
        self.admission = None;
    }
}

/// Runs on the writer's thread until the disk is stopped. Fails if it was not left in order.
pub fn supervise<R: Role>(dir: &Directory, shared: &Shared, mut role: R) -> Result<(), Error> {
    let (mut failure, mut retry, mut has_opened) = (None, R::FIRST_RETRY, false);
    let mut access = Access { readers: Readers::open(&shared.db_path), admission: None };
    loop {
        if !matches!(failure, Some(Error::Damaged(_))) && dir.check_in_place().is_ok() {
            full::reclaim(dir, shared);
        }
        if !has_opened {
            role.await_room(failure.is_some());
        }
        if shared.is_stopping() {
            role.on_stop();
            return failure.map_or(Ok(()), Err);
        }
        let began = Instant::now();
        let opened = dir.check_in_place().and_then(|()| role.open(failure.as_ref(), &mut access));
        if opened.is_ok() && !std::mem::replace(&mut has_opened, true) {
            meshrow_store::allow_restart(true);
        }
        let served = opened.and_then(|it| role.serve(it, &access));
        let Err(error) = role.close(served, &mut access) else {
            failure = None;
            continue;
        };
        if matches!(error, Error::Damaged(_)) {
            // A wrong index gives wrong answers, and recovery may go back before it goes on.
            access.withdraw(shared);
        }
        let error = role.on_failure(error);
        announce_failure(shared, error.to_string());
        failure = Some(error);
        retry = if began.elapsed() > SLOWEST_RETRY { R::FIRST_RETRY } else { retry };
        pause(shared, retry);
        retry = SLOWEST_RETRY.min(retry * 2);
    }
}

/// Supervises a member's directory.
pub fn run(dir: &Directory, shared: &Arc<Shared>) -> Result<(), Error> {
    supervise(dir, shared, Member { dir, shared })
}

struct Member<'a> {
    dir: &'a Directory,
    shared: &'a Arc<Shared>,
}

impl Role for Member<'_> {
    const FIRST_RETRY: Duration = Duration::from_millis(100);
    type Opened = Recovered;

    fn await_room(&mut self, has_failed: bool) {
        full::await_room(self.dir, self.shared, || room_to_start(self.dir, has_failed));
    }

    fn open(&mut self, failure: Option<&Error>, access: &mut Access) -> Result<Recovered, Error> {
        open(self.dir, self.shared, failure, access)
    }

    fn serve(&mut self, recovered: Recovered, access: &Access) -> Result<(), Error> {
        serve(self.dir, self.shared, recovered, access.readers.renewed())
    }

    fn close(&mut self, served: Result<(), Error>, access: &mut Access) -> Result<(), Error> {
        let mended = self.dir.check_in_place().map_or(Ok(()), |()| {
            self.dir.mend_log()?;
            if served.is_ok() {
                self.dir.drop_spare_log()?;
            }
            Ok(())
        });
        served.and(mended).map(|()| access.admission = None)
    }

    fn on_stop(&mut self) {
        std::mem::take(&mut *self.shared.shown.mark.lock()).tend();
    }
}

/// A panic must not leave the other threads, and every client, waiting for ever.
pub fn without_panic<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Error::Storage("the writer met a bug".into())))
}

pub fn announce_failure(shared: &Shared, reason: String) {
    shared.queue.lock().close(Status::Failed(reason.clone()));
    shared.announce(None, Notice::Failed(reason));
}

/// Waits after a failure, unless the disk is stopped.
pub fn pause(shared: &Shared, time: Duration) {
    let failed = |queue: &mut Queue| matches!(queue.status, Status::Failed(_));
    shared.wake.wait_while_for(&mut shared.queue.lock(), failed, time);
}

/// Recovery journals the pages in the WAL. Most of that file is usually stale, so it counts only
/// once a recovery has failed.
fn room_to_start(dir: &Directory, has_failed: bool) -> u64 {
    ROOM as u64 + if has_failed { full::wal_bytes(dir) } else { 0 }
}

fn open(
    dir: &Directory,
    shared: &Shared,
    failure: Option<&Error>,
    access: &mut Access,
) -> Result<Recovered, Error> {
    dir.mend_log()?;
    let options = &shared.options.log;
    let in_place = match failure {
        Some(Error::Damaged(reason)) => rebuild::recheck(dir, options, reason),
        None if !meshrow_store::has_restarted() => recovery::recover_quickly(dir, options),
        _ => recovery::recover_in_place(dir, options),
    };
    let mut recovered = match in_place {
        Err(Error::Damaged(reason)) => {
            access.withdraw(shared);
            rebuild::rebuild(dir, options, &reason)?
        }
        Ok(mut recovered) if failure.is_some() => {
            recovered.replica.log.probe(ROOM)?;
            recovered
        }
        other => other?,
    };
    access.admit(&mut recovered.replica.db)?;
    Ok(recovered)
}

/// Runs one origin, until the disk stops, fails, or takes a new identity.
fn serve(
    dir: &Directory,
    shared: &Arc<Shared>,
    recovered: Recovered,
    readers: Readers,
) -> Result<(), Error> {
    let Recovered { mut replica, member, new_member, warning, rebuilding } = recovered;
    replica.log.keep_spare_in(dir.path().join(SPARE_LOG));
    replica.db.report_to(shared.feed.clone());
    replica.db.heed_holds(shared.holds.clone());
    let (origin, vote) = (OriginId(random_id()?), vote::load(dir, member)?);
    let assurance = shared.shown.mark.lock().begin(dir, member, origin, &replica.fleet_state);
    let ((errands, for_server), (snapshots, for_snapshots)) = (mpsc::channel(), mpsc::channel());
    let (audits, for_audit) = mpsc::sync_channel(audit::BACKLOG);
    let (terms, (for_acceptor, for_leader)) = term::Threads::new();
    let bundles = term::acceptor::load(dir, &replica.fleet_state)?;
    let bundles = shared.shown.mark.lock().keep(bundles, &replica.fleet_state);
    let (is_over, direct) = Default::default();
    let run = Run {
        shared: shared.clone(),
        member,
        origin,
        assurance,
        is_over,
        direct,
        errands,
        snapshots,
        terms,
        audits,
    };
    let (log, fleet_state) = (replica.log.reader().clone(), replica.fleet_state.clone());
    let context = Context { dir, run: &run, log: &log };
    shared.history.begin_run(member, origin, &fleet_state);
    *shared.log.lock() = Some(log.clone());
    stranded::infer_basis(dir, &replica);
    let is_unchecked = replica.db.is_unchecked();
    let mut writer = Writer::new(dir, shared, member, origin, replica, &run);
    writer.publish_state();
    stranded::count(dir, shared);

    thread::scope(|scope| {
        let work = || {
            let named =
                |name: &str| thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
            named("log-server").spawn_scoped(scope, || server::run(&context, for_server))?;
            named("snapshots").spawn_scoped(scope, || snapshot::run(&context, for_snapshots))?;
            named("audit").spawn_scoped(scope, || audit::run(&run, for_audit))?;
            let (kept, for_terms) = (bundles.bundles.clone(), &run);
            let accept = move || term::acceptor::run(dir, for_terms, kept, &for_acceptor);
            named("acceptor").spawn_scoped(scope, accept)?;
            named("leader")
                .spawn_scoped(scope, move || term::leader::run(&for_terms.link(), &for_leader))?;
            let mut queue = shared.queue.lock();
            queue.close(Status::Running(origin));
            queue.failure = None;
            drop(queue);
            let for_scrub = &run;
            named("scrub").spawn_scoped(scope, move || scrub::run(for_scrub, is_unchecked))?;
            let run = run.clone();
            let opened = Opened {
                run,
                readers,
                member,
                new_member,
                origin,
                fleet_state,
                vote,
                bundles,
                warning,
                rebuilding,
            };
            shared.announce(Some(origin), Notice::Opened(Box::new(opened)));
            writer.work()
        };
        let outcome = without_panic(work);
        let failed = outcome.as_ref().err().map(|error| Status::Failed(error.to_string()));
        shared.queue.lock().close(failed.unwrap_or(Status::Opening));
        run.stop();
        *shared.log.lock() = None;
        outcome
    })?;
    Ok(writer.replica.db.close()?)
}
