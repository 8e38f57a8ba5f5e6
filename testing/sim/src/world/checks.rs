//! The promises, checked against what the tables show and what clients were told.

mod recovery;

use std::collections::BTreeSet;

use meshrow_core::control::Decree;
use meshrow_core::engine::{STRICT_COPIES, State};
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, SECOND};

use super::model::{AtBoot, Vouchers};
use super::{World, trace};
use crate::disk::Disk;
use crate::history::{Copy, End, Holdings, Passed, holdings, intersect, lacking};
use crate::network::Host;
use crate::verdict::{Bug, Check};

/// An intact node that hears from nobody for this long must be answering.
const ALONE_WITHIN: Micros = 8 * SECOND;

/// What a starting node must reach before it answers.
pub struct Startup {
    /// What every peer that has answered clients since this node started, or has waited only for saved claims,
    /// held at the time.
    floor: Option<Holdings>,
    /// It has waited only for saved claims.
    has_awaited_claims: bool,
    /// No fault has kept it from such a peer.
    pub undisturbed: bool,
    /// Its member had caught up and started before this run.
    pub returning: bool,
    /// The decree that admitted this run, as its fleet state had it when its start was written.
    pub admitted_by: u64,
    /// Its machine has kept running since, or an operator vouches for its disk.
    pub is_assured: bool,
    pub heard_at: Micros,
    /// Where summaries have come from, and which member of its fleet sent them, if any.
    pub senders: BTreeSet<(Host, Option<MemberId>)>,
    pub vouchers: Vouchers,
    /// Present from a member's boot until it writes its start.
    pub at_boot: Option<AtBoot>,
    /// What most voters held at that boot, and it had yet to commit when it asked for its start.
    pub owed: Holdings,
    /// It has heard from a node that knows that its clone has gone on in its name.
    pub is_told_of_clone: bool,
    /// Since when it has had all that it needs to recover its votes, and has not.
    pub in_touch_since: Option<Micros>,
}

impl World {
    pub(super) fn held(&self, host: Host) -> Holdings {
        holdings(&self.disk(host).tables, End::First)
    }

    pub(super) fn startup(&self, host: Host) -> Startup {
        let is_ready = |host: Host| self.state(host) == Some(State::Ready);
        let ready = self.hosts().filter(|host| is_ready(*host) || self.awaits_claims(*host));
        let floor = ready.map(|host| self.held(host)).reduce(|mut floor, held| {
            intersect(&mut floor, &held);
            floor
        });
        let Disk { fleet_state, member, .. } = self.disk(host);
        let returning = fleet_state.member(*member).is_some_and(|me| me.started.is_some());
        Startup {
            returning,
            admitted_by: 0,
            is_assured: self.is_assured(host),
            undisturbed: floor.is_some(),
            floor,
            has_awaited_claims: false,
            heard_at: self.now(),
            senders: BTreeSet::new(),
            vouchers: Vouchers::default(),
            at_boot: None,
            owed: Holdings::new(),
            is_told_of_clone: false,
            in_touch_since: None,
        }
    }

    /// Only for a disk that was tampered with or put back does this ask the mark, and
    /// [`Self::check_mark`] compares that answer with the tables.
    fn is_assured(&self, host: Host) -> bool {
        let (machine, Disk { member, fleet_state, past, .. }) =
            (&self.machines[host], self.disk(host));
        let is_latest = !past.tampered && machine.ran_last == *member;
        machine.is_trusted
            || machine.marks.contains_key(member)
                && (is_latest || self.assurance(host).covers(fleet_state))
    }

    pub(super) fn on_state(&mut self, host: Host, mut state: State) {
        trace!(self, 1, host, "is {state:?}");
        let run = self.run_mut(host);
        let (was, alone) = (run.state, run.engine.status().alone);
        if self.has_bug(Bug::WaitForPeers) && alone {
            state = State::Waiting;
        }
        self.run_mut(host).state = state;
        match state {
            State::Ready => self.on_ready(host, alone),
            State::CatchingUp if self.has_bug(Bug::AnswerEarly) => self.on_ready(host, alone),
            State::Expelled => {
                self.count("node: cast out");
                self.check_cast_out(host);
            }
            _ if was == State::Ready => {
                self.violate(Check::Local, format!("n{host} stopped answering"))
            }
            _ => {}
        }
    }

    pub(super) fn awaits_claims(&self, host: Host) -> bool {
        self.machines[host].run.as_ref().is_some_and(|it| it.engine.awaits_claims())
    }

    /// A node that waits for saved claims answers no client, but others may catch up from it.
    pub(super) fn note_wait_for_claims(&mut self, host: Host) {
        if !self.awaits_claims(host)
            || std::mem::replace(&mut self.run_mut(host).startup.has_awaited_claims, true)
        {
            return;
        }
        let held = self.held(host);
        let peers = self.machines.iter_mut().enumerate().filter(|(peer, _)| *peer != host);
        for run in peers.filter_map(|(_, machine)| machine.run.as_mut()) {
            intersect(run.startup.floor.get_or_insert_with(|| held.clone()), &held);
        }
    }

    fn on_ready(&mut self, host: Host, alone: bool) {
        let held = self.held(host);
        if let Some(mut floor) = self.run_mut(host).startup.floor.take() {
            self.history.drop_sealed_off(&mut floor, self.disk(host).fleet_state.latest_digest());
            self.run_mut(host).startup.floor = Some(floor);
        }
        let has_moved = self.history.moves().any(|it| it.member == self.disk(host).member);
        let startup = &self.run_mut(host).startup;
        let stale = match &startup.floor {
            // A disk that looks intact may serve without its peers when it cannot reach them.
            _ if startup.returning && !startup.undisturbed => None,
            Some(floor) => lacking(&held, floor),
            // Voters that are all starting can pass a move.
            None if has_moved => None,
            None => Some("no peer has been running".to_owned()),
        };
        let owed =
            lacking(&held, &startup.owed).map(|it| it + ", which most voters held as it booted");
        if let Some(detail) = stale.or(owed) {
            self.violate(Check::NoStaleAnswers, format!("n{host} answers though {detail}"));
        }
        self.count(if alone { "node: serves alone" } else { "node: serves after catching up" });
        self.check_admitted(host);
        self.check_vouched(host);
        // Without one, its next start would be excused from answering alone.
        if !self.machines[host].marks.contains_key(&self.disk(host).member) {
            self.violate(Check::Local, format!("n{host} answers, and has left no mark"));
        }
        self.machines[host].is_trusted = false;
        self.disk_mut(host).past.served = true;
        for run in self.machines.iter_mut().filter_map(|machine| machine.run.as_mut()) {
            intersect(run.startup.floor.get_or_insert_with(|| held.clone()), &held);
        }
        self.read(host);
    }

    /// Whether `peer` holds a start that a clone made in the name of `host`'s member.
    pub(super) fn knows_of_clone(&self, peer: Host, host: Host) -> bool {
        let member = self.disk(host).member;
        let Some(Disk { fleet_state, .. }) = &self.machines[peer].disk else { return false };
        let mut starts = self.history.clones.iter();
        starts.any(|(of, start)| *of == member && fleet_state.holds(*start))
    }

    /// Whether every other node answers, and no fault keeps the host from any.
    pub(super) fn is_calm_for(&self, host: Host) -> bool {
        let (now, weather) = (self.now(), self.network.weather);
        let reachable = |peer| {
            self.answers(peer)
                && !self.has_moved_unannounced(peer)
                && !self.history.retired.contains(&self.disk(peer).member)
                && !self.network.is_cut(host, peer)
                && !self.network.is_cut(peer, host)
        };
        weather.loss + weather.reordering == 0.0
            && !self.network.is_congested(now)
            && self.living().into_iter().all(|peer| peer == host || reachable(peer))
    }

    /// Runs at each tick of a node.
    pub(super) fn check_serves_alone(&mut self, host: Host) {
        if self.run_mut(host).state == State::Ready {
            return;
        }
        let (now, calm) = (self.now(), self.is_calm_for(host));
        let past = &self.disk(host).past;
        // A restart carries on as it was, so one that was waiting for vouchers goes on waiting.
        let intact =
            past.served && !past.is_unvouched && !past.tampered && !self.settings.waits_for_voters;
        let run = self.run_mut(host);
        run.startup.undisturbed &= calm;
        let intact = intact && run.startup.is_assured && !run.startup.is_told_of_clone;
        if intact && run.state != State::Expelled && now > run.startup.heard_at + ALONE_WITHIN {
            self.violate(
                Check::Local,
                format!("n{host} is intact and cut off, and does not answer"),
            );
        }
    }

    /// Reads everything on a host, if it answers.
    pub fn read(&mut self, host: Host) {
        if self.answers(host) {
            self.count("read: checked");
            self.check_contents(host);
            self.note_shown(host);
        }
    }

    /// Counts all that an answering node holds as shown, since a reader may have looked.
    pub(super) fn note_shown(&mut self, host: Host) {
        if self.state(host) == Some(State::Ready) {
            self.check_forward(host);
            self.disk_mut(host).past.shown = self.held(host);
        }
    }

    fn check_forward(&mut self, host: Host) {
        let (held, past) = (self.held(host), &self.disk(host).past);
        let mut own =
            self.history.writes.values().filter(|w| w.acknowledged && w.lineage == past.lineage);
        if let Some(lost) = own.find(|write| !write.is_in(&held)) {
            self.violate(
                Check::Saved,
                format!("n{host} lost {}, which it acknowledged", lost.stamp),
            );
        } else if let Some(detail) = lacking(&held, &past.shown) {
            self.violate(Check::Forward, format!("n{host} went backwards: {detail}"));
        }
    }

    pub(super) fn check_contents(&mut self, host: Host) {
        self.check_forward(host);
        if let Err((check, detail)) = self.judge_contents(self.disk(host)) {
            self.violate(check, format!("n{host} {detail}"));
        }
    }

    fn judge_contents(&self, disk: &Disk) -> Result<(), (Check, String)> {
        let held = holdings(&disk.tables, End::First);
        if held != holdings(&disk.tables, End::Last) {
            return Err((
                Check::Whole,
                "shows one end of a transaction without the other".to_owned(),
            ));
        }
        let latest = self.history.decrees.get(&disk.fleet_state.latest_digest());
        if latest.is_some_and(|passed| passed.schema != disk.schema) {
            return Err((Check::OneSchema, "has another schema than its decrees give".to_owned()));
        }
        let expected = self.history.replay(&held, &disk.schema);
        let rows = &disk.tables.rows;
        if let Some(key) = rows.keys().find(|key| !expected.contains_key(key)) {
            return Err((Check::StaysDeleted, format!("has row {key:?}, which is deleted")));
        }
        if let Some((key, row)) = expected.iter().find(|(key, row)| rows.get(key) != Some(row)) {
            return Err((
                Check::SameWinner,
                format!("has {:?} for {key:?}; the rule gives {row:?}", rows.get(key)),
            ));
        }
        match self
            .history
            .writes
            .values()
            .find(|w| disk.fleet_state.holds(w.stamp) != w.is_in(&held))
        {
            Some(write) => Err((Check::Tokens, format!("is wrong about holding {}", write.stamp))),
            None => Ok(()),
        }
    }

    /// Records the writes that a disk has come to hold other than by committing them.
    pub(super) fn note_copies(&mut self, host: Host, before: &Holdings) {
        let (lineage, after) = (self.disk(host).past.lineage, self.held(host));
        for write in
            self.history.writes.values_mut().filter(|w| w.is_in(&after) && !w.is_in(before))
        {
            write.copies.push(Copy { host, lineage });
        }
    }

    /// A strict write has just been confirmed.
    pub(super) fn check_copies(&mut self, host: Host, stamp: HlcTimestamp, other_region: bool) {
        let write = self.history.writes.get_mut(&stamp).expect("a recorded write");
        write.confirmed = Some(write.copies.len());
        let holders: BTreeSet<_> =
            write.copies.iter().map(|copy| copy.host).filter(|h| *h != host).collect();
        let elsewhere = holders
            .iter()
            .any(|peer| self.member_info(*peer).region != self.member_info(host).region);
        if holders.len() < STRICT_COPIES || (other_region && !elsewhere) {
            self.violate(
                Check::Strict,
                format!("n{host} confirmed {stamp}, held only by {holders:?}"),
            );
        }
    }

    /// A decree has just come into force on a host.
    pub(super) fn check_decree(&mut self, host: Host, decree: &Decree) {
        let Disk { fleet_state, schema, .. } = self.disk(host);
        let (number, digest) = (fleet_state.decree_number(), fleet_state.latest_digest());
        if self.history.decrees.contains_key(&digest) {
            return;
        }
        let passed = Passed {
            after: fleet_state.decree_digest(number - 1).unwrap_or_default(),
            decree: decree.clone(),
            schema: schema.clone(),
            voters: fleet_state.voters().to_vec(),
            forced: self.machines.iter().filter_map(|m| m.run.as_ref()).any(|run| run.forcing),
            number,
            forgotten: false,
        };
        if let Some(rival) = self.history.decrees.values().find(|rival| rival.after == passed.after)
        {
            if rival.forced || passed.forced {
                self.history.forks.insert(number);
                self.count("decree: number reused by force");
            } else if rival.forgotten {
                self.history.forks.insert(number);
                self.count(
                    "decree: number reused, since its voters' disks were all lost or rolled back",
                );
            } else {
                let detail =
                    format!("decree {number} is {:?}, and on n{host} {decree:?}", rival.decree);
                self.violate(Check::OneSchema, detail);
            }
        }
        self.check_seats(&passed);
        self.history.decrees.insert(digest, passed);
        if let Decree::Retire { member, .. } | Decree::Evict { member, .. } = decree {
            self.history.retired.insert(*member);
            if !self.history.dismissed.contains(member) {
                self.count("decree: retirement after the grace period");
                let has_moved = self.history.has_left_by_move(*member, digest);
                let is_overdue = self.settings.replaced_grace < Micros::MAX && !has_moved;
                if !is_overdue && self.settings.silence_limit.is_none() {
                    self.violate(Check::Decrees, format!("{member} is retired, and nobody asked"));
                }
            }
        }
        if let Decree::Lost { members, .. } = decree {
            self.history.retired.extend(members);
        }
        if let Decree::Leave(batch) = decree {
            self.note_leavers(batch);
        }
        self.note_admissions(number, decree);
        self.count(match decree {
            Decree::Evict { .. } => "decree: eviction",
            Decree::Leave(_) => "decree: members leave",
            Decree::Lost { .. } => "decree: several disks are lost",
            Decree::Stay { .. } => "decree: notices called off",
            Decree::Suspend(_) => "decree: suspension",
            Decree::Resume(_) => "decree: resumption",
            Decree::Ticket { .. } => "decree: ticket",
            Decree::Discard(_) => "decree: discard",
            Decree::Schema { .. } | Decree::Migration(_) => "decree: schema",
            Decree::Voters(_) => "decree: voters",
            Decree::Retire { .. } => "decree: retirement",
            Decree::Seal(seal) if seal.ends.is_empty() => "decree: seal",
            Decree::Seal(_) => "decree: seal that closes origins",
            Decree::Reopen { .. } => "decree: reopening",
            Decree::Admit(batch) if batch.iter().any(|it| !it.replaces.is_empty()) => {
                "decree: replacement"
            }
            Decree::Admit(_) => "decree: admission",
            Decree::Move(_) => "decree: move",
            Decree::Format(_) => "decree: format",
            Decree::Term(_) => "decree: term",
        });
    }

    pub(super) fn may_be_cast_out(&self, host: Host) -> bool {
        let Disk { member, past, .. } = self.disk(host);
        !past.served
            || past.tampered
            || self.history.retired.contains(member)
            || self.history.usurped.contains(member)
    }

    /// A node is about to give up its state, which strands whatever only it holds.
    pub(super) fn check_cast_out(&mut self, host: Host) {
        self.check_not_for_moves(Check::Stranding, format!("n{host} is cast out"));
        if !self.may_be_cast_out(host) {
            self.violate(
                Check::Stranding,
                format!("n{host} is cast out, though it is an intact member"),
            );
        }
    }

    /// `old` has just been replaced by a snapshot.
    pub(super) fn check_stranded(&mut self, host: Host, old: &Disk) {
        let (before, after) = (holdings(&old.tables, End::First), self.held(host));
        let stranded = &self.disk(host).stranded;
        let mut dropped =
            self.history.writes.values().filter(|w| w.is_in(&before) && !w.is_in(&after));
        if let Some(write) = dropped.find(|write| !stranded.contains(&write.stamp)) {
            self.violate(
                Check::Saved,
                format!("n{host} dropped {} without stranding it", write.stamp),
            );
        }
    }

    /// Why the living nodes do not all give the same answers, if they do not.
    pub fn divergence(&self) -> Option<String> {
        self.divergence_among(&self.living())
    }

    pub fn divergence_among(&self, living: &[Host]) -> Option<String> {
        let first = self.disk(*living.first()?);
        living.iter().find_map(|&host| {
            let disk = self.disk(host);
            if !self.answers(host) {
                return Some(format!("n{host} is {:?}", self.state(host)));
            }
            (disk.tables.rows != first.tables.rows || disk.schema != first.schema).then(|| {
                let (ours, theirs) = (self.held(host), self.held(living[0]));
                let (less, more) = (lacking(&ours, &theirs), lacking(&theirs, &ours));
                format!("n{host} ({less:?}) differs from n{} ({more:?})", living[0])
            })
        })
    }

    /// What some node still keeps of the past, if anything.
    pub fn leftovers(&self) -> Option<String> {
        let living = self.living();
        living.iter().find_map(|&host| {
            let (disk, Some(run)) = (self.disk(host), &self.machines[host].run) else {
                return Some(format!("n{host} is not running"));
            };
            let terms = usize::from(disk.fleet_state.term().is_some());
            let sizes = [
                ("row versions", disk.tables.versions.len(), 0),
                ("origins", disk.fleet_state.origins().len(), living.len() + terms),
                ("members", disk.fleet_state.unretired().count(), living.len()),
                ("suspended members", disk.fleet_state.suspended().count(), 0),
                ("notices", usize::from(disk.fleet_state.has_leavers()), 0),
                ("staged transactions", run.staged.len(), 0),
                ("waiting bytes", run.engine.backlog_bytes(), 0),
                ("unanswered requests", run.strict.len() + run.proposals.len(), 0),
            ];
            let (what, size, due) = sizes.into_iter().find(|(_, size, due)| size != due)?;
            Some(format!("n{host} has {size} {what}, not {due}"))
        })
    }

    /// The checks that need the whole history. The fleet must have converged.
    pub fn check_outcome(&mut self) {
        let living = self.living();
        living.iter().for_each(|host| self.read(*host));
        let (held, history) = (self.held(living[0]), &self.history);
        let lost = |lineage| history.lost.contains(lineage);
        let is_refused = |lineage| history.refused_disks.contains(&lineage);
        let mut missing = history.writes.values().filter(|w| w.acknowledged && !w.is_in(&held));
        let broken = missing.find_map(|write| {
            let copies = &write.copies[..write.confirmed.unwrap_or(0)];
            if !lost(&write.lineage) {
                Some((Check::Saved, format!("{} is gone, though its disk is not", write.stamp)))
            } else if !copies.iter().all(|copy| lost(&copy.lineage)) {
                Some((
                    Check::Strict,
                    format!("{} is gone, though a disk that confirmed it is not", write.stamp),
                ))
            } else if write.confirmed.is_some()
                && copies.iter().map(|copy| copy.lineage).chain([write.lineage]).all(is_refused)
            {
                Some((Check::Strict, format!("{} was confirmed, and is stranded", write.stamp)))
            } else if self.has_only_leaves() {
                Some((Check::Saved, format!("{} is gone with a member that left", write.stamp)))
            } else if history.cast_out_unasked.contains(&write.lineage) {
                Some((Check::Stranding, format!("{} is stranded, and nobody asked", write.stamp)))
            } else {
                None
            }
        });
        let passed = history
            .refused
            .iter()
            .find(|refused| history.decrees.values().any(|d| d.decree == **refused));
        let untrue =
            passed.map(|decree| (Check::Decrees, format!("{decree:?} was refused, and passed")));
        if let Some((check, detail)) = broken.or(untrue) {
            self.violate(check, detail);
        }
    }
}
