//! Opens the directory, runs one origin's threads, and does so again after each failure.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::ids::OriginId;

use crate::queue::{Queue, Status};
use crate::recovery::{self, Recovered};
use crate::shared::Shared;
use crate::snapshot::{self, Context};
use crate::writer::Writer;
use crate::{Directory, Error, Notice, Opened, Run, audit, random_id, server, stranded, vote};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(2);
/// After a failure the disk must have this much room. Each reopening starts an origin that the
/// whole fleet must track, so it should not fail again at once.
const ROOM: usize = 4 << 20;

/// Runs on the writer's thread until the disk is stopped.
pub fn run(dir: &Directory, shared: &Arc<Shared>) {
    let (mut failure, mut retry) = (None, FIRST_RETRY);
    while !shared.is_stopping() {
        let began = Instant::now();
        let Err(error) = open(dir, shared, failure.as_ref()).and_then(|r| serve(dir, shared, r))
        else {
            failure = None;
            continue;
        };
        let reason = error.to_string();
        failure = Some(error);
        retry = if began.elapsed() > SLOWEST_RETRY { FIRST_RETRY } else { retry };
        shared.queue.lock().close(Status::Failed(reason.clone()));
        shared.announce(None, Notice::Failed(reason));

        let failed = |queue: &mut Queue| matches!(queue.status, Status::Failed(_));
        shared.wake.wait_while_for(&mut shared.queue.lock(), failed, retry);
        retry = SLOWEST_RETRY.min(retry * 2);
    }
}

fn open(dir: &Directory, shared: &Shared, failure: Option<&Error>) -> Result<Recovered, Error> {
    let options = &shared.options.log;
    let has_peers = shared.committed.lock().ledger.members().nth(1).is_some();
    let mut recovered = match failure {
        // The only member of a fleet has nowhere to get a better copy.
        Some(Error::Damaged(reason)) if has_peers => {
            return recovery::start_over(dir, options, reason);
        }
        _ => recovery::recover(dir, options)?,
    };
    if failure.is_some() {
        recovered.replica.log.probe(ROOM)?;
    }
    Ok(recovered)
}

/// Runs one origin, until the disk stops, fails, or takes a new identity.
fn serve(dir: &Directory, shared: &Arc<Shared>, recovered: Recovered) -> Result<(), Error> {
    let Recovered { mut replica, member, new_member, warning } = recovered;
    replica.db.report_to(shared.feed.clone());
    let (origin, vote) = (OriginId(random_id()?), vote::load(dir, member)?);
    let ((errands, for_server), (snapshots, for_snapshots)) = (mpsc::channel(), mpsc::channel());
    let (audits, for_audit) = mpsc::sync_channel(audit::BACKLOG);
    let run = Run { shared: shared.clone(), member, origin, errands, snapshots, audits };
    let (log, ledger) = (replica.log.reader().clone(), replica.ledger.clone());
    let context = Context { dir, run: &run, log: &log };
    let mut writer = Writer::new(dir, shared, member, origin, replica);
    writer.publish_state();
    stranded::count(dir, shared);

    thread::scope(|scope| {
        let work = || {
            let named = |name: &str| thread::Builder::new().name(name.into());
            named("log-server").spawn_scoped(scope, || server::run(&context, for_server))?;
            named("snapshots").spawn_scoped(scope, || snapshot::run(&context, for_snapshots))?;
            named("audit").spawn_scoped(scope, || audit::run(&run, for_audit))?;
            let mut queue = shared.queue.lock();
            queue.close(Status::Running(origin));
            queue.failure = None;
            drop(queue);
            let run = run.clone();
            let opened = Opened { run, member, new_member, origin, ledger, vote, warning };
            shared.announce(Some(origin), Notice::Opened(Box::new(opened)));
            writer.work()
        };
        // A panic must not leave the other threads, and every client, waiting for ever.
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work))
            .unwrap_or_else(|_| Err(Error::Storage("the writer met a bug".into())));
        let failed = outcome.as_ref().err().map(|error| Status::Failed(error.to_string()));
        shared.queue.lock().close(failed.unwrap_or(Status::Opening));
        run.stop();
        outcome
    })
}
