//! The model of the writer's thread: batches of work that reach the disk at a sync.

use meshrow_core::control::{Control, Decree};
use meshrow_core::council::Vote;
use meshrow_core::engine::Event;
use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::ledger::Verdict;
use meshrow_core::rows::{self, Op, Tables};
use meshrow_core::txn::{PIECE_BYTES, Txn};
use meshrow_core::wire::{Envelope, Message};

use super::clients::{Mode, Statement};
use super::{Step, Trip, World, trace};
use crate::history::{Copy, held_of};
use crate::network::Host;
use crate::verdict::{Bug, Check};

pub enum Job {
    Apply(Txn),
    Author(Control),
    SaveVote(Vote),
    Write(Vec<Statement>, Mode),
}

/// What a batch owes the engine and the clients once it is synced.
#[derive(Default)]
pub struct Batch {
    committed: Vec<Txn>,
    votes: usize,
    writes: Vec<(Txn, Mode)>,
}

impl World {
    pub(super) fn submit(&mut self, host: Host, job: Job) {
        let jobs = &mut self.run_mut(host).jobs;
        jobs.push(job);
        if jobs.len() == 1 {
            let delay = self.rng.u64(MILLI / 10..=self.settings.sync);
            self.later(host, delay, Step::Sync);
        }
    }

    pub(super) fn sync(&mut self, host: Host) {
        let jobs = std::mem::take(&mut self.run_mut(host).jobs);
        let skips_sync = jobs.iter().any(|job| match job {
            Job::Write(..) => self.has_bug(Bug::AcknowledgeBeforeSync),
            Job::Apply(_) => self.has_bug(Bug::ShowBeforeSync),
            _ => false,
        });
        self.machines[host].unsynced = skips_sync.then(|| self.disk(host).clone());
        let Batch { committed, votes, writes } = self.execute(host, jobs);
        let own = self.run_mut(host).origin;
        let vote = self.disk(host).vote.as_ref().filter(|_| votes > 0);
        let accepted = vote.and_then(Vote::accepted).cloned();
        let trips = |trip: &mut Trip| match trip {
            Trip::CrashAfterWrite => !writes.is_empty(),
            Trip::CrashAfterVote => votes > 0,
            Trip::CrashAfterAcceptingEndOf(origin) => {
                matches!(&accepted, Some(Decree::Seal(seal)) if seal.ends.iter().any(|end| end.origin == *origin))
            }
            Trip::CrashAfterBookkeeping => committed.iter().any(|txn| {
                txn.id().origin == own && !matches!(txn.control(), None | Some(Control::Report(_)))
            }),
            Trip::DestroyAfterStrict => false,
        };
        let tripped = self.machines[host].trip.take_if(trips).is_some();
        if !committed.is_empty() {
            self.notify(host, Event::Committed(committed));
        }
        (0..votes).for_each(|_| self.notify(host, Event::VoteSaved));
        for (txn, mode) in writes {
            self.acknowledge(host, &txn, mode);
        }
        if tripped {
            self.count("crash: between a sync and its news");
            self.crash(host);
        }
    }

    /// Puts jobs on the disk. Nobody is told.
    pub(super) fn execute(&mut self, host: Host, jobs: Vec<Job>) -> Batch {
        let mut batch = Batch::default();
        for job in jobs {
            let steady = self.clocks(host).steady;
            let wall = self.run_mut(host).timeline.stamp_time(steady);
            let txn = match job {
                Job::Apply(txn) => {
                    (self.disk(host).ledger.check(&txn) == Verdict::Ready).then_some(txn)
                }
                Job::Author(draft) => self.author(host, wall, draft),
                Job::SaveVote(vote) => {
                    self.note_vote(host, &vote);
                    self.disk_mut(host).vote = Some(vote);
                    batch.votes += 1;
                    None
                }
                Job::Write(statements, mode) => {
                    let txn = self.run_local(host, wall, &statements);
                    batch.writes.extend(txn.clone().map(|txn| (txn, mode)));
                    txn
                }
            };
            if let Some(txn) = txn {
                self.commit(host, &txn);
                batch.committed.push(txn);
            }
        }
        batch
    }

    fn author(&mut self, host: Host, wall: Micros, draft: Control) -> Option<Txn> {
        let machine = &mut self.machines[host];
        let (run, disk) = (machine.run.as_mut()?, machine.disk.as_ref()?);
        let Some(txn) = run.author.control(&disk.ledger, wall, draft.clone()) else {
            trace!(self, 1, host, "cannot write {draft:?}");
            return None;
        };
        match txn.control() {
            Some(Control::Start { member, .. }) => {
                if disk.past.is_clone {
                    self.history.usurped.insert(*member);
                }
                self.history.starts.insert(txn.id().origin, (*member, txn.stamp().time));
            }
            Some(Control::Report(_)) if !txn.deps().is_empty() => {
                self.count("report: claims an ended origin")
            }
            _ => {}
        }
        trace!(
            self,
            1,
            host,
            "writes {} v{} {:?} after {:?}",
            txn.stamp(),
            txn.id().version,
            txn.control()?,
            tokens(&txn)
        );
        Some(txn)
    }

    fn commit(&mut self, host: Host, txn: &Txn) {
        trace!(self, 2, host, "commits {} v{}", txn.stamp(), txn.id().version);
        let lineage = self.disk(host).past.lineage;
        let before = held_of(&self.disk(host).tables, txn.id().origin);
        if let Some(write) = self.history.writes.get_mut(&txn.stamp()) {
            write.copies.extend((write.lineage != lineage).then_some(Copy { host, lineage }));
            if write.serial != before + 1 {
                let detail = format!(
                    "n{host} applied write {} of {} after {before}",
                    write.serial,
                    txn.id().origin
                );
                self.violate(Check::Ordered, detail);
            }
        }
        let (limit, number) = (self.settings.log_limit, self.disk(host).ledger.decree_number());
        let planted = self.planted_in_commit(host, txn);
        self.disk_mut(host).commit(planted.as_ref().unwrap_or(txn), limit);
        if let Some(Control::Decree { decree, .. }) = txn.control()
            && self.disk(host).ledger.decree_number() > number
        {
            self.check_decree(host, decree);
        }
        let disk = self.disk(host);
        if txn.control().is_some() && disk.ledger.prunable() > disk.tables.pruned {
            let delay = self.rng.u64(..SECOND);
            self.later(host, delay, Step::Prune);
        }
    }

    pub(super) fn prune(&mut self, host: Host) {
        if self.has_bug(Bug::NeverPrune) {
            return;
        }
        let disk = self.disk_mut(host);
        let markers = disk.tables.prune(disk.ledger.prunable());
        *self.counts.entry("markers pruned").or_default() += markers as u64;
    }

    /// Carries out the planted bugs that act on a commit. Gives what to commit instead, if anything.
    fn planted_in_commit(&mut self, host: Host, txn: &Txn) -> Option<Txn> {
        let bug = self.settings.bug?;
        let mut effects = rows::decode(txn.rows()).ok()?;
        let Tables { versions, .. } = &mut self.disk_mut(host).tables;
        match bug {
            Bug::TornTransaction if txn.encoded_len() > PIECE_BYTES => {
                effects.pop();
                let rows = rows::encode(effects).into();
                return Some(Txn::of_rows(txn.id(), txn.stamp().time, txn.deps().to_vec(), rows));
            }
            Bug::LastArrivalWins => {
                for effect in effects.into_iter().filter(|effect| effect.op == Op::Update) {
                    versions
                        .entry((effect.table, effect.key))
                        .and_modify(|row| row.assigned.clear());
                }
            }
            Bug::PruneByAge => {
                let old = txn.stamp().time.saturating_sub(2 * SECOND);
                versions.retain(|_, row| !row.is_marker() || row.newest() > old);
            }
            _ => {}
        }
        None
    }

    /// Carries out [`Bug::ApplyOnArrival`].
    pub(super) fn apply_on_arrival(&mut self, host: Host, frame: &[u8]) {
        if self.has_bug(Bug::ApplyOnArrival)
            && let Ok(Envelope { message: Message::Overlay(push), .. }) = Envelope::decode(frame)
        {
            for txn in push.pieces().iter().filter_map(|piece| Txn::decode(piece.data.clone()).ok())
            {
                let ledger = &self.disk(host).ledger;
                if txn.control().is_none()
                    && ledger.origins().contains_key(&txn.id().origin)
                    && ledger.check(&txn) == Verdict::Early
                {
                    self.commit(host, &txn);
                }
            }
        }
    }
}

fn tokens(txn: &Txn) -> Vec<String> {
    txn.deps().iter().map(ToString::to_string).collect()
}
