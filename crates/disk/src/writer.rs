//! The writer thread: opens the directory, runs batches and chores, and recovers from failures.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use meshrow_core::author::Author;
use meshrow_core::ids::{MemberId, Micros, OriginId};

use crate::batch::Batch;
use crate::identity::Identity;
use crate::queue::Status;
use crate::recovery::{self, Recovered};
use crate::replica::Replica;
use crate::server::{self, Errand};
use crate::shared::Shared;
use crate::{Directory, Error, Notice, Opened, Run, random_id, vote};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(2);
/// After a failure the disk must have this much room. Each reopening starts an origin that the
/// whole fleet must track, so it should not fail again at once.
const ROOM: usize = 4 << 20;
/// The ledger is saved, and the log trimmed, this long after a change.
const SAVE_AFTER: Duration = Duration::from_secs(2);
/// How many version entries one pruning step looks at.
const PRUNE_STEP: usize = 1000;
/// After a pruning step the writer leaves this many times as long to other work.
const PRUNE_REST: u32 = 7;

pub fn run(dir: &Arc<Directory>, shared: &Arc<Shared>) {
    let (mut failure, mut retry) = (None, FIRST_RETRY);
    loop {
        let began = Instant::now();
        let Err(error) = open(dir, shared, failure.as_ref()).and_then(|r| serve(dir, shared, r))
        else {
            return;
        };
        let reason = error.to_string();
        if failure.as_ref().map(Error::to_string).as_ref() != Some(&reason) {
            tracing::error!("storage failed, so this node takes no writes for now: {reason}");
        }
        failure = Some(error);
        retry = if began.elapsed() > SLOWEST_RETRY { FIRST_RETRY } else { retry };
        shared.queue.lock().close(Status::Failed(reason.clone()));
        shared.announce(None, Notice::Failed(reason));

        let mut queue = shared.queue.lock();
        let failed = |queue: &mut crate::queue::Queue| matches!(queue.status, Status::Failed(_));
        if !shared.wake.wait_while_for(&mut queue, failed, retry).timed_out() {
            return;
        }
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

/// Runs one origin, until the disk stops or fails.
fn serve(dir: &Arc<Directory>, shared: &Arc<Shared>, recovered: Recovered) -> Result<(), Error> {
    let Recovered { replica, member, new_member, warning } = recovered;
    let (origin, vote) = (OriginId(random_id()?), vote::load(dir, member)?);
    let (errands, inbox) = mpsc::channel();
    let run = Run { shared: shared.clone(), member, origin, errands };
    let (log, ledger) = (replica.log.reader().clone(), replica.ledger.clone());
    let mut writer = Writer::new(dir, shared, member, origin, replica);
    writer.measure();
    shared.advance(|committed| *committed = ledger.clone());
    warning.iter().for_each(|warning| tracing::warn!("{warning}"));

    thread::scope(|scope| {
        thread::Builder::new()
            .name("log-server".into())
            .spawn_scoped(scope, || server::run(dir, shared, origin, &log, inbox))?;
        let _stop = StopServer(run.clone());
        let mut queue = shared.queue.lock();
        queue.close(Status::Running(origin));
        queue.failure = None;
        drop(queue);
        let opened = Opened { run, member, new_member, origin, ledger, vote, warning };
        shared.announce(Some(origin), Notice::Opened(Box::new(opened)));
        writer.work()
    })
}

struct StopServer(Run);

impl Drop for StopServer {
    fn drop(&mut self) {
        self.0.send(Errand::Stop);
    }
}

struct Writer<'a> {
    dir: &'a Directory,
    shared: &'a Shared,
    member: MemberId,
    origin: OriginId,
    replica: Replica,
    author: Author,
    save_at: Option<Instant>,
    /// The prune point of the last finished pass.
    pruned: Micros,
    /// The point of the pass under way, and when its next step is due.
    pruning: Option<(Micros, Instant)>,
}

impl<'a> Writer<'a> {
    fn new(
        dir: &'a Directory,
        shared: &'a Shared,
        member: MemberId,
        origin: OriginId,
        replica: Replica,
    ) -> Self {
        let author = Author::new(origin);
        Self {
            dir,
            shared,
            member,
            origin,
            replica,
            author,
            save_at: None,
            pruned: 0,
            pruning: None,
        }
    }

    fn work(&mut self) -> Result<(), Error> {
        loop {
            self.do_chores()?;
            let has_jobs = self.wait()?;
            if self.shared.is_stopping() {
                return Identity::save(self.dir, self.member, &mut self.replica);
            }
            if has_jobs {
                Batch::new(self.shared, self.origin, &mut self.replica, &mut self.author).run()?;
                self.save_at.get_or_insert_with(|| Instant::now() + SAVE_AFTER);
                self.shared.stats.lock().markers = self.replica.db.markers();
            }
        }
    }

    /// Sleeps until there is something to do, and says whether jobs are waiting.
    fn wait(&self) -> Result<bool, Error> {
        let chore = self.save_at.into_iter().chain(self.pruning.map(|(_, due)| due)).min();
        let mut queue = self.shared.queue.lock();
        if queue.len() == 0 && queue.failure.is_none() && queue.is_running(self.origin) {
            match chore {
                Some(due) => drop(self.shared.wake.wait_until(&mut queue, due)),
                None => self.shared.wake.wait(&mut queue),
            }
        }
        queue.failure.take().map_or(Ok(queue.len() > 0), Err)
    }

    fn do_chores(&mut self) -> Result<(), Error> {
        let (now, point) = (Instant::now(), self.replica.ledger.prune_point());
        if self.pruning.is_none() && point > self.pruned {
            self.pruning = Some((point, now));
        }
        if let Some((point, _)) = self.pruning.filter(|(_, due)| *due <= now) {
            self.prune(point)?;
        }
        if self.save_at.take_if(|due| *due <= now).is_some() {
            self.replica.save_ledger()?;
            self.trim()?;
            self.measure();
        }
        Ok(())
    }

    fn prune(&mut self, point: Micros) -> Result<(), Error> {
        let began = Instant::now();
        self.replica.begin()?;
        let more = self.replica.db.prune_step(point, PRUNE_STEP)?;
        self.replica.commit()?;
        self.pruning = more.then(|| (point, Instant::now() + began.elapsed() * PRUNE_REST));
        if !more {
            self.pruned = point;
        }
        self.shared.stats.lock().markers = self.replica.db.markers();
        Ok(())
    }

    /// Cuts the log back once it is a quarter over its bound, since each cut costs several syncs.
    fn trim(&mut self) -> Result<(), Error> {
        let by_size = (self.shared.stats.lock().db_bytes / 4).clamp(64 << 20, 1 << 30);
        let bound = self.shared.options.log_bytes.unwrap_or(by_size);
        let log = &self.replica.log;
        if let Some(position) = log.excess(bound + bound / 4).and(log.excess(bound)) {
            Identity::save(self.dir, self.member, &mut self.replica)?;
            self.replica.log.trim(position)?;
        }
        Ok(())
    }

    fn measure(&self) {
        let pages = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        let db_bytes =
            self.replica.db.connection().query_row(pages, [], |row| row.get::<_, i64>(0));
        let on_disk = || fs::metadata(self.dir.db_path()).map_or(0, |file| file.len());
        let mut stats = self.shared.stats.lock();
        stats.db_bytes = db_bytes.map_or_else(|_| on_disk(), i64::cast_unsigned);
        stats.log_bytes = self.replica.log.end() - self.replica.log.reader().start();
        stats.markers = self.replica.db.markers();
    }
}
