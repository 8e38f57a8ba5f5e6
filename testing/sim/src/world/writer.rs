//! The model of the writer's thread. The node's own schedule and batches run on a model of storage.

use std::time::Duration;

use meshrow_core::consensus::Vote;
use meshrow_core::control::{Control, Decree};
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::{FleetState, Verdict};
use meshrow_core::ids::{MILLI, Micros, SECOND, TxnId};
use meshrow_core::rows::{self, Op, Tables};
use meshrow_core::txn::{FRAGMENT_BYTES, Txn};
use meshrow_core::wire::{Envelope, Message};
use meshrow_core::writer::{self, Replication, Schedule, Storage, run_batch};

use super::clients::{Mode, Statement};
use super::{Step, Trip, World, trace};
use crate::history::{Copy, held_of};
use crate::network::Host;
use crate::verdict::{Bug, Check};

/// What the schedule is told that a job has cost, besides a microsecond for each four bytes.
const JOB_TIME: Duration = Duration::from_micros(100);

pub enum Job {
    Apply(Txn),
    Author(Control),
    SaveVote(Vote),
    Write(Vec<Statement>, Mode),
}

/// Work that has not been synced. A sync is scheduled whenever any can be done.
#[derive(Default)]
pub struct Jobs {
    schedule: Schedule<Write>,
    votes: Vec<Vote>,
    /// The writer's clock never goes back, though its batches take none of the world's time.
    clock: Duration,
    /// A slow writer begins no batch before this.
    free_at: Micros,
    /// Whether the run's start has been among them.
    has_start: bool,
    pub puts_off_pruning: bool,
}

impl Jobs {
    pub fn count(&self) -> usize {
        self.schedule.jobs() + self.votes.len()
    }

    pub fn keep_back(&mut self, txns: Vec<TxnId>) {
        self.schedule.keep_back(txns);
    }

    fn is_idle(&self) -> bool {
        self.schedule.is_idle() && self.votes.is_empty()
    }
}

struct Write {
    statements: Vec<Statement>,
    mode: Mode,
    since: Duration,
}

impl writer::Write for Write {
    fn size(&self) -> usize {
        0
    }

    fn since(&self) -> Duration {
        self.since
    }
}

/// A disk during one batch. A transaction reaches its tables and its log in one step.
struct Model<'a> {
    world: &'a mut World,
    host: Host,
    now: Duration,
    /// The power fails once this many more transactions are on the disk.
    power: usize,
    unsynced: usize,
    unshown: usize,
}

struct PowerCut;

impl Storage for Model<'_> {
    type Write = Write;
    type Reply = (Txn, Mode);
    type Error = PowerCut;

    fn now(&self) -> Duration {
        self.now
    }

    fn schedule<T>(&mut self, with: impl FnOnce(&mut Schedule<Write>) -> T) -> T {
        with(&mut self.world.run_mut(self.host).jobs.schedule)
    }

    fn fleet_state(&self) -> &FleetState {
        &self.world.disk(self.host).fleet_state
    }

    fn begin(&mut self) -> Result<(), PowerCut> {
        Ok(())
    }

    fn apply(&mut self, txn: &Txn) -> Result<bool, PowerCut> {
        Ok(self.world.machines[self.host].unappliable != Some(txn.stamp()))
    }

    fn apply_together(&mut self, txns: &[Txn]) -> Result<bool, PowerCut> {
        self.world.count("batch: merged transactions together");
        Ok(txns.iter().all(|txn| matches!(self.apply(txn), Ok(true))))
    }

    fn retract(&mut self, _: usize) -> Result<(), PowerCut> {
        Ok(())
    }

    fn record(&mut self, txn: &Txn) -> Result<(), PowerCut> {
        let disk = self.world.disk(self.host);
        if self.power == 1 && disk.fleet_state.comes_with_report(disk.member, txn) {
            // Recovery drops a start that has lost its report.
            return Err(PowerCut);
        }
        self.world.commit(self.host, txn);
        self.now += JOB_TIME + Duration::from_micros(txn.rows().len() as u64 / 4);
        (self.unsynced, self.unshown) = (self.unsynced + 1, self.unshown + 1);
        self.power -= 1;
        if self.power == 0 { Err(PowerCut) } else { Ok(()) }
    }

    fn author(&mut self, draft: Control) -> Option<Txn> {
        let wall = self.world.stamp_time(self.host);
        self.world.author(self.host, wall, draft)
    }

    fn write(
        &mut self,
        write: Write,
        replies: &mut Vec<(Txn, Mode)>,
    ) -> Result<Option<Txn>, PowerCut> {
        let wall = self.world.stamp_time(self.host);
        let Some(txn) = self.world.run_local(self.host, wall, &write.statements) else {
            return Ok(None);
        };
        replies.push((txn.clone(), write.mode));
        self.record(&txn).map(|()| Some(txn))
    }

    /// Many count as large, so that much passes them.
    fn is_large(&self, txn: &Txn) -> bool {
        let is_heavy = match txn.control() {
            None => {
                txn.encoded_len() > FRAGMENT_BYTES
                    || self.world.settings.inflates_small_writes
                        && txn.id().version.is_multiple_of(16)
            }
            Some(Control::Decree { number, decree }) => {
                decree.schema_change().is_some() && (number + self.host as u64).is_multiple_of(3)
            }
            Some(_) => false,
        };
        is_heavy && self.world.machines[self.host].unappliable != Some(txn.stamp())
    }

    fn prepare(&mut self, _: &Txn) {
        let stalls = self.world.rng.u8(..16) == 0 && self.world.settings.stalls_in_preparing;
        let longest = if stalls { SECOND } else { 20 * MILLI };
        let slow = self.world.settings.slow_preparer.filter(|it| it.0 == self.host);
        let delay = self.world.rng.u64(..longest) + slow.map_or(0, |it| it.1);
        self.world.count("batch: prepared a large transaction");
        self.world.later(self.host, delay, Step::Prepared);
    }

    fn begin_prepared(&mut self, is_wanted: bool) -> bool {
        is_wanted && self.world.rng.bool()
    }

    fn sync(&mut self) -> Result<(), PowerCut> {
        self.unsynced = 0;
        Ok(())
    }

    fn abandon(&mut self) -> bool {
        false
    }

    fn commit(&mut self, txns: &[Txn]) -> Result<(), PowerCut> {
        if self.unsynced > 0 {
            let detail = format!("n{} showed what a power cut would take back", self.host);
            self.world.violate(Check::Forward, detail);
        }
        self.unshown -= txns.len();
        let origin = self.world.run_mut(self.host).origin;
        self.world.move_mark(self.host, origin);
        Ok(())
    }
}

impl World {
    /// Whether the node's start waits for its writer.
    pub fn is_about_to_start(&self, host: Host) -> bool {
        let run = self.machines[host].run.as_ref();
        !self.answers(host) && run.is_some_and(|run| run.jobs.has_start)
    }

    pub(super) fn submit(&mut self, host: Host, job: Job) {
        let since = Duration::from_micros(self.now());
        let jobs = &mut self.run_mut(host).jobs;
        let was_idle = jobs.is_idle();
        match job {
            Job::Apply(txn) => jobs.schedule.push_replication(Replication::Apply(txn)),
            Job::Author(draft) => {
                jobs.has_start |= matches!(draft, Control::Start { .. });
                jobs.schedule.push_replication(Replication::Author(draft))
            }
            Job::SaveVote(vote) => jobs.votes.push(vote),
            Job::Write(statements, mode) => {
                let _refused = jobs.schedule.push_write(Write { statements, mode, since });
            }
        }
        if was_idle {
            self.sync_later(host);
        }
    }

    pub(super) fn on_prepared(&mut self, host: Host) {
        let schedule = &self.run_mut(host).jobs.schedule;
        if let Some(id) = schedule.preparing().filter(|_| schedule.is_kept_back()) {
            self.count("batch: kept a large transaction back");
            self.notify(host, Event::Prepared(id));
            return self.later(host, 10 * MILLI, Step::Prepared);
        }
        let jobs = &mut self.run_mut(host).jobs;
        let was_idle = jobs.is_idle();
        jobs.schedule.on_prepared();
        if was_idle {
            self.sync_later(host);
        }
    }

    fn sync_later(&mut self, host: Host) {
        let delay = self.rng.u64(MILLI / 10..=self.settings.sync);
        let busy = self.run_mut(host).jobs.free_at.saturating_sub(self.now());
        self.later(host, busy + delay, Step::Sync);
    }

    fn stamp_time(&mut self, host: Host) -> Micros {
        let steady = self.clocks(host).steady;
        self.run_mut(host).timeline.stamp_time(steady)
    }

    fn model(&mut self, host: Host, power: usize) -> Model<'_> {
        let now = Duration::from_micros(self.now()).max(self.run_mut(host).jobs.clock);
        Model { world: self, host, now, power, unsynced: 0, unshown: 0 }
    }

    /// Puts the first `count` of the waiting votes on the disk.
    fn save_votes(&mut self, host: Host, count: usize) {
        for vote in Vec::from_iter(self.run_mut(host).jobs.votes.drain(..count)) {
            self.note_vote(host, &vote);
            self.disk_mut(host).vote = Some(vote);
        }
    }

    /// Runs a batch until the power fails, with at most `kept` jobs on the disk. Nobody is told.
    pub(super) fn cut_batch(&mut self, host: Host, kept: usize) {
        let jobs = &self.run_mut(host).jobs;
        let votes = kept.saturating_sub(jobs.schedule.jobs())..=kept.min(jobs.votes.len());
        let votes = if votes.start() < votes.end() { self.rng.usize(votes) } else { *votes.end() };
        self.save_votes(host, votes);
        if kept > votes {
            let _ = run_batch(&mut self.model(host, kept - votes));
        }
    }

    pub(super) fn sync(&mut self, host: Host) {
        let skips_sync =
            self.has_bug(Bug::AcknowledgeBeforeSync) || self.has_bug(Bug::ShowBeforeSync);
        let before = skips_sync.then(|| self.disk(host).clone());
        let votes = self.run_mut(host).jobs.votes.len();
        self.save_votes(host, votes);
        let mut model = self.model(host, usize::MAX);
        let Ok(batch) = run_batch(&mut model) else { unreachable!("the power is on") };
        let (committed, writes, (now, unshown)) =
            (batch.txns, batch.replies, (model.now, model.unshown));
        if unshown > 0 {
            self.violate(Check::Forward, format!("n{host} told of a batch that readers lack"));
        }
        let own = self.run_mut(host).origin;
        self.machines[host].unsynced = before.filter(|_| match self.has_bug(Bug::ShowBeforeSync) {
            true => committed.iter().any(|txn| txn.id().origin != own),
            false => !writes.is_empty(),
        });
        let bytes: u64 = committed.iter().map(|txn| txn.encoded_len() as u64).sum();
        let took = self.machines[host].writer_speed.map_or(0, |speed| bytes * SECOND / speed);
        let free_at = self.now() + took;
        let jobs = &mut self.run_mut(host).jobs;
        (jobs.clock, jobs.free_at) = (now, free_at);
        if !jobs.is_idle() {
            self.count("batch: left jobs for the next");
            self.sync_later(host);
        }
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
        committed.iter().filter(|it| it.id().origin == own).for_each(|it| self.preview(host, it));
        if !committed.is_empty() {
            self.notify(host, Event::Committed(committed));
        }
        if batch.has_skipped {
            self.notify(host, Event::Skipped);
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

    fn author(&mut self, host: Host, wall: Micros, draft: Control) -> Option<Txn> {
        let machine = &mut self.machines[host];
        let (run, disk) = (machine.run.as_mut()?, machine.disk.as_ref()?);
        let Some(txn) = run.author.control(&disk.fleet_state, wall, draft.clone()) else {
            trace!(self, 1, host, "cannot write {draft:?}");
            return None;
        };
        match txn.control() {
            Some(Control::Start { member, .. }) => {
                // The admission of an earlier run would be an older floor, and counts for nothing.
                let own = disk
                    .fleet_state
                    .admitted(*member)
                    .filter(|_| disk.fleet_state.admits_run(*member, run.origin));
                run.startup.admitted_by = own.map_or(0, |it| it.number);
                if disk.past.is_clone {
                    self.history.usurped.insert(*member);
                    self.history.clones.push((*member, txn.stamp()));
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
        let (limit, number) =
            (self.settings.log_limit, self.disk(host).fleet_state.decree_number());
        if txn.id().origin == self.run_mut(host).origin {
            self.check_vouching(host, txn);
        }
        let planted = self.planted_in_commit(host, txn);
        self.disk_mut(host).commit(planted.as_ref().unwrap_or(txn), limit);
        let inbound = self.run_mut(host).snapshots.inbound.as_mut();
        inbound.into_iter().for_each(|inbound| inbound.logged.push(txn.clone()));
        if let Some(Control::Decree { decree, .. }) = txn.control()
            && self.disk(host).fleet_state.decree_number() > number
        {
            self.check_decree(host, decree);
        }
        let disk = self.disk(host);
        let may_allow_more = txn.control().is_some() || txn.sealed_by_bundle().is_some();
        if may_allow_more && disk.fleet_state.prunable() > disk.tables.pruned {
            let delay = self.rng.u64(..SECOND);
            self.later(host, delay, Step::Prune);
        }
    }

    pub(super) fn prune(&mut self, host: Host) {
        if self.has_bug(Bug::NeverPrune) || self.run_mut(host).jobs.puts_off_pruning {
            return;
        }
        let disk = self.disk_mut(host);
        let tombstones = disk.tables.prune(disk.fleet_state.prunable());
        *self.counts.entry("markers pruned").or_default() += tombstones as u64;
    }

    /// Carries out the planted bugs that act on a commit. Gives what to commit instead, if anything.
    fn planted_in_commit(&mut self, host: Host, txn: &Txn) -> Option<Txn> {
        let bug = self.settings.bug?;
        let mut effects = rows::decode(txn.rows()).ok()?;
        let Tables { versions, .. } = &mut self.disk_mut(host).tables;
        match bug {
            Bug::TornTransaction if txn.encoded_len() > FRAGMENT_BYTES => {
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
                versions.retain(|_, row| !row.is_tombstone() || row.newest() > old);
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
            for txn in push
                .fragments()
                .iter()
                .filter_map(|fragment| Txn::decode(fragment.data.clone()).ok())
            {
                let fleet_state = &self.disk(host).fleet_state;
                if txn.control().is_none()
                    && fleet_state.origins().contains_key(&txn.id().origin)
                    && fleet_state.check(&txn) == Verdict::Early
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
