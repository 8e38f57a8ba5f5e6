//! One batch: many transactions, one sync of the log and one SQLite commit.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::author::Author;
use meshrow_core::engine::Event;
use meshrow_core::ids::{OriginId, Stamp};
use meshrow_core::ledger::{Ledger, Verdict};
use meshrow_core::txn::Txn;
use meshrow_store::Limits;

use crate::aside::{self, Aside};
use crate::queue::{BRIEF_ROWS, Job, Reply, Terms, Work, Write};
use crate::replica::Replica;
use crate::replies;
use crate::shared::Shared;
use crate::{Error, Written, fence};

/// A batch stops taking jobs after a quarter of the time for which the writer has been behind,
/// within these bounds. Longer batches are cheaper for each row, but nothing in them is visible or
/// acknowledged before they end.
const LONGEST: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(80));

/// What became of a client's write, unless the disk failed.
enum Done {
    Replied(Result<Written, ApiError>),
    Aside(Aside),
    /// It was tried out of turn, and has to wait for its turn.
    Heavy(Work),
}

pub struct Batch<'a> {
    shared: &'a Shared,
    origin: OriginId,
    replica: &'a mut Replica,
    author: &'a mut Author,
    txns: Vec<Txn>,
    /// Even refusals wait for the commit, since they may rest on earlier jobs of the batch.
    replies: Vec<(Reply, Result<Written, ApiError>)>,
    rows: u64,
    skipped: bool,
}

impl<'a> Batch<'a> {
    pub fn new(
        shared: &'a Shared,
        origin: OriginId,
        replica: &'a mut Replica,
        author: &'a mut Author,
    ) -> Self {
        Self {
            shared,
            origin,
            replica,
            author,
            txns: Vec::new(),
            replies: Vec::new(),
            rows: 0,
            skipped: false,
        }
    }

    /// Does waiting jobs. After an error the replica must be dropped.
    pub fn run(mut self) -> Result<(), Error> {
        if let Err(error) = self.fill().and_then(|()| self.replica.sync()) {
            let gone = self.replica.log.abandon();
            return Err(self.fail(error, gone));
        }
        self.shared.about_to_show(|ledger| {
            for txn in &self.txns {
                ledger.apply(txn);
            }
        });
        if let Err(error) = self.replica.commit() {
            // The log has the batch, so recovery will bring it back.
            return Err(self.fail(error, false));
        }
        self.publish();
        Ok(())
    }

    fn fill(&mut self) -> Result<(), Error> {
        self.replica.begin()?;
        let (mut since, mut queue) = (Instant::now(), self.shared.queue.lock());
        let mut deadline = since + (queue.behind_for(since) / 4).clamp(LONGEST.0, LONGEST.1);
        let mut next = queue.next(true).map(|job| queue.widen(job, since, deadline));
        drop(queue);
        while let Some(job) = next {
            let (is_client, is_brief) =
                (matches!(job, Job::Write(_)), matches!(job, Job::Brief(_)));
            if let Job::Write(write) | Job::Brief(write) = &job {
                deadline = deadline.min(since + write.patience(since));
            }
            self.work(job)?;
            let (now, mut queue) = (Instant::now(), self.shared.queue.lock());
            match is_brief {
                true => queue.charge_brief(now - since),
                false => queue.charge(is_client, now - since),
            }
            since = now;
            // Clients whose writes have run do not wait for a long job as well.
            let long_too = self.replies.is_empty();
            let job = if now < deadline { queue.next(long_too) } else { None };
            next = job.map(|job| queue.widen(job, now, deadline));
        }
        Ok(())
    }

    fn work(&mut self, job: Job) -> Result<(), Error> {
        match job {
            Job::Apply(txn) => self.apply(txn),
            Job::Together(txns) => self.apply_together(txns),
            Job::Author(draft) => {
                let txn = self.author.control(&self.replica.ledger, self.shared.wall(), draft);
                txn.map_or(Ok(()), |txn| self.apply(txn))
            }
            Job::Write(write) | Job::Brief(write) if write.reply.is_closed() => Ok(()),
            Job::Write(write) => self.answer(write, false),
            Job::Brief(write) => self.answer(write, true),
        }
    }

    fn answer(&mut self, write: Write, is_trial: bool) -> Result<(), Error> {
        let fences = self.shared.queue.lock().fences.clone();
        if fence::stops(&fences, self.replica.db.catalog(), &write.work) {
            let mut queue = self.shared.queue.lock();
            queue.hold(write);
            if queue.fences != fences {
                queue.release();
            }
            return Ok(());
        }
        let Write { work, terms, reply, since } = write;
        match self.write(work, &terms, is_trial) {
            Ok(Done::Replied(outcome)) => self.replies.push((reply, outcome)),
            Ok(Done::Aside(aside)) => {
                let work = Work::Aside(aside);
                self.shared.queue.lock().put_back(Write { work, terms, reply, since });
            }
            Ok(Done::Heavy(work)) => {
                self.shared.queue.lock().put_back_heavy(Write { work, terms, reply, since });
            }
            Err(error) => {
                self.replies.push((reply, Err(ApiError::new(Code::Internal, &error))));
                return Err(error);
            }
        }
        Ok(())
    }

    fn apply(&mut self, txn: Txn) -> Result<(), Error> {
        if self.replica.ledger.check(&txn) != Verdict::Ready {
            return Ok(());
        }
        match self.replica.carry_out(&txn) {
            Err(meshrow_store::Error::Unappliable(why)) => {
                self.shared.committed.lock().note_unappliable(txn.stamp(), &why);
                self.skipped = true;
                return Ok(());
            }
            other => self.rows += other?,
        }
        self.replica.record(&txn, &[])?;
        self.txns.push(txn);
        Ok(())
    }

    /// Whether a transaction is ready may rest on those before it, so their rows are merged on
    /// trust. The engine seldom hands over one that is not.
    fn apply_together(&mut self, mut txns: Vec<Txn>) -> Result<(), Error> {
        txns.retain(|txn| !self.replica.ledger.contains(txn.id()));
        let rows: Vec<_> = txns.iter().map(|txn| (txn.stamp(), txn.rows())).collect();
        let counts = match self.replica.db.apply_together(&rows) {
            Err(meshrow_store::Error::Unappliable(_)) => Vec::new(),
            counts => counts?,
        };
        let mut txns = txns.into_iter().peekable();
        for (done, count) in counts.iter().enumerate() {
            let Some(txn) = txns.next_if(|txn| self.replica.ledger.check(txn) == Verdict::Ready)
            else {
                self.replica.db.retract(counts.len() - done)?;
                break;
            };
            self.replica.record(&txn, &[])?;
            self.rows += count;
            self.txns.push(txn);
        }
        txns.try_for_each(|txn| self.apply(txn))
    }

    fn write(&mut self, work: Work, terms: &Terms, is_trial: bool) -> Result<Done, Error> {
        let Replica { db, ledger, .. } = &mut *self.replica;
        let key = terms.key.as_ref();
        if let Some(earlier) = key.map(|key| key.earlier_reply(db, ledger)).transpose()?.flatten() {
            return Ok(Done::Replied(earlier));
        }
        let causes: Option<Vec<_>> = terms
            .after
            .iter()
            .map(|token| ledger.causes(token, |dep| self.author.follows(dep)))
            .collect();
        let Some(causes) = causes else {
            let error =
                "this node started again, and lacks what `after` names; nothing was written";
            return Ok(Done::Replied(Err(ApiError::new(Code::NotReady, error))));
        };
        let stamp = match self.author.next_stamp(ledger, self.shared.wall()) {
            Ok(stamp) => stamp,
            Err(error) => return Ok(Done::Replied(Err(ApiError::new(Code::NotReady, error)))),
        };
        let limits = self.shared.options.limits;
        db.set_causal_deletes(ledger.has_causal_deletes());
        let local = match work {
            Work::Client(request, run_time) | Work::Heavy(request, run_time) => {
                let (run_time, turn) = (limits.run_time.min(run_time), Some(aside::TURN));
                let deadline = Instant::now() + run_time;
                let rows = if is_trial { limits.rows.min(BRIEF_ROWS) } else { limits.rows };
                match db.run_request(&request, stamp, &Limits { run_time, turn, rows, ..limits }) {
                    Err(error) if is_trial && is_over_limit(&error) => {
                        return Ok(Done::Heavy(Work::Heavy(request, run_time)));
                    }
                    Err(meshrow_store::Error::Slow) => {
                        return Ok(Done::Aside(Aside::new(request, deadline)));
                    }
                    local => local,
                }
            }
            Work::Aside(aside) => {
                let local = aside.finish().map_err(meshrow_store::Error::Client);
                local.and_then(|local| db.adopt_local(local, stamp))
            }
            Work::Replay(replay) => replay.run(db, stamp)?,
        };
        let mut local = match local {
            Err(error @ meshrow_store::Error::Unappliable(_)) => {
                return Ok(Done::Replied(Err(error.into())));
            }
            Err(meshrow_store::Error::Client(error)) => return Ok(Done::Replied(Err(error))),
            other => other?,
        };
        let changed = !local.rows.is_empty();
        let found = match changed {
            true if terms.is_blind => None,
            true => Some(ledger.position_without(self.origin)).filter(|it| !it.is_sealed()),
            false => Some(ledger.position()),
        };
        let results = local.results;
        let mut written =
            Written { results, txn: None, token: stamp, changed, found, repeated: false };
        if !changed && key.is_none() {
            let time = ledger.origins().get(&self.origin).map_or(0, |origin| origin.time);
            return Ok(Done::Replied(Ok(Written {
                token: Stamp { time, origin: self.origin },
                ..written
            })));
        }
        local.deps.extend(self.author.seal_for(ledger, db.pruned()));
        local.deps.extend(causes.into_iter().flatten());
        let txn = self.author.rows(ledger, stamp, &local.deps, local.rows);
        written.txn = Some(txn.id());
        let note = key.map(|key| key.note(&written)).transpose()?.unwrap_or_default();
        replies::save(db, &note)?;
        self.replica.record(&txn, &note)?;
        self.rows += local.row_count;
        self.txns.push(txn);
        Ok(Done::Replied(Ok(written)))
    }

    /// The engine hears first, so that it knows a write by the time it is asked to confirm it.
    fn publish(self) {
        self.shared.stats.lock().rows_applied += self.rows;
        if !self.txns.is_empty() {
            self.shared.advance(|ledger| {
                for txn in &self.txns {
                    ledger.apply(txn);
                }
                let mark = |ledger: &Ledger| (ledger.clock(), ledger.decree_number());
                assert_eq!(
                    mark(ledger),
                    mark(&self.replica.ledger),
                    "readers' ledger is the file's"
                );
            });
            self.shared.emit(self.origin, Event::Committed(self.txns));
        }
        if self.skipped {
            self.shared.emit(self.origin, Event::Skipped);
        }
        for (reply, outcome) in self.replies {
            let _ = reply.send(outcome);
        }
    }

    /// Answers the batch's clients. `gone` says that the log surely lacks the batch.
    fn fail(self, error: Error, gone: bool) -> Error {
        let (code, outcome) = if gone {
            (Code::NotReady, "nothing was written")
        } else {
            (Code::UnknownOutcome, "the write may or may not take effect")
        };
        let refusal = ApiError::new(code, format!("this node's disk failed ({error}); {outcome}"));
        for (reply, _) in self.replies {
            let _ = reply.send(Err(refusal.clone()));
        }
        error
    }
}

fn is_over_limit(error: &meshrow_store::Error) -> bool {
    use meshrow_store::Error::{Client, Slow};
    matches!(error, Slow | Client(ApiError { code: Code::TooLarge, .. }))
}
