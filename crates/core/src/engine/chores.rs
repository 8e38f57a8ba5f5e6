//! Runs the periodic maintenance, and checks that a majority of the voters is up.

use crate::consensus::majority;
use crate::control::{Control, Decree};
use crate::engine::admin::maintenance::is_still_due;
use crate::engine::admin::roll_call::Proposal;
use crate::engine::timers::{CHORE_TIMEOUT, Timers};
use crate::engine::{Action, CHORE, Engine, PROBE};
use crate::fleet_state::FORMAT;
use crate::ids::{MemberId, Micros, SECOND};

/// How often a node looks for a decree to propose during a lull. For a voter that is work in
/// proportion to the fleet.
const IDLE_REVIEW: Micros = 2 * SECOND;
/// How long too few voters must have been up before the status says so.
const NO_MAJORITY: Micros = 5 * SECOND;

impl Engine {
    /// Whether it is a voter on which the fleet could not yet rely, were another to stop. That takes its votes on
    /// every later decree, and a term that names this run.
    pub fn is_resuming_seat(&self) -> bool {
        let (held, origin) = (&self.node.durable, self.node.origin);
        let is_named =
            held.term().is_none_or(|it| it.acceptors.iter().any(|it| it.origin == origin));
        held.voters().contains(&self.node.member) && !(self.consensus.has_all_votes() && is_named)
    }

    /// Whether enough voters have answered this run for it to resume its seat.
    pub fn can_resume_seat(&self) -> bool {
        self.consensus.has_ever_recovered()
    }

    pub(super) fn do_chores(&mut self, now: Micros) {
        if self.node.durable.awaits_formats_of(self.node.origin) {
            self.node.out.act(Action::Author(Control::Understands(FORMAT)));
        }
        let time = self.node.clocks().confirmed_level(now).map(|_| self.node.clocks().wall(now));
        let (puts_off_report, puts_off_seal) = (
            self.spreading.puts_off_report(&self.inbox, &self.anti_entropy, now),
            self.spreading.puts_off_seal(&self.node, &self.anti_entropy, now),
        );
        let behind = || self.anti_entropy.behind(&self.inbox);
        if !puts_off_report
            && let Some(report) =
                self.maintenance.report((now, time), self.inbox.admitted(), behind)
        {
            self.node.out.act(Action::Author(Control::Report(report)));
        }
        if let Some(key) =
            self.key.filter(|key| self.node.durable.awaits_key(self.node.member, *key))
        {
            self.node.out.act(Action::Author(Control::Key(key)));
        }
        self.admissions.propose(&self.node, &mut self.consensus, now);
        let voters = self.node.durable.voters();
        let is_short = voters.iter().filter(|id| self.admissions.is_up(&self.node, **id)).count()
            < majority(voters.len());
        self.timers.short_since = is_short.then(|| self.timers.short_since.unwrap_or(now));
        if is_short {
            // It is more likely to be cut off itself than to have outlived the others.
            self.maintenance.forget_silence(|_| true);
        }
        self.maintenance.note_replaced(now, &self.node.durable);
        self.probe_voters(now);
        self.node.record_level(now);
        if now >= self.timers.busy_until && now < self.timers.reviewed_at + IDLE_REVIEW {
            return;
        }
        self.timers.reviewed_at = now;
        // Another directory may have run here meanwhile, and taken this member's place.
        let me = self.startup.candidate(&self.node);
        self.admissions.on_join(&mut self.node, &mut self.consensus, now, me.member, me);
        // The first seats are too urgent to wait for a ping of a member that has just started.
        let (is_urgent, time) = (
            self.node.durable.is_indispensable(self.node.member),
            self.node.clocks().timeline().stamp_time(now),
        );
        let is_fresh = |peer| {
            let mut there =
                self.node.durable.members().filter(|it| it.1.member_info.address == peer);
            there.any(|(_, it)| it.started.is_some_and(|start| time < start.time + SECOND))
        };
        let is_alive = |peer| self.node.overlay.is_alive(peer) || is_urgent && is_fresh(peer);
        self.maintenance.has_all_votes = self.consensus.has_all_votes();
        if self.consensus.is_idle()
            && !self.roll_calls.has_chore()
            && self.node.has_voice()
            && let Some(decree) =
                self.maintenance.decree(now, &self.node.member_info, &self.node.durable, is_alive)
            && !((self.anti_entropy.is_snapshot_running() || puts_off_seal)
                && matches!(decree, Decree::Seal(_)))
        {
            let called = self.maintenance.taken_for_gone(now, &decree, &self.node.durable);
            let proposal = Proposal {
                request: CHORE,
                decree,
                condition: is_still_due,
                timeout: CHORE_TIMEOUT,
            };
            self.roll_calls.propose_if_silent(
                &mut self.node,
                &mut self.consensus,
                now,
                proposal,
                called,
            );
        }
    }

    /// A majority that is up cannot decide while one of them waits to recover its votes. Only
    /// asking them shows that.
    fn probe_voters(&mut self, now: Micros) {
        if now >= self.timers.probe_at
            && self.node.has_voice()
            && self.node.durable.voters().contains(&self.node.member)
            && !self.absent_voters().is_empty()
        {
            self.timers.probe_at = now + NO_MAJORITY;
            self.consensus.catch_up(now, PROBE, NO_MAJORITY);
        }
    }

    /// The voters that are down. A sole voter recovers its votes from the other members instead.
    fn absent_voters(&self) -> Vec<MemberId> {
        let mut needed = self.node.durable.voters().to_vec();
        if needed == [self.node.member] && !self.consensus.recovered() {
            needed.extend(self.node.durable.members().map(|(id, _)| id));
        }
        needed.retain(|id| !self.admissions.is_up(&self.node, *id));
        needed
    }

    /// The voters that are down, if the fleet cannot decide without them.
    pub(super) fn missing_voters(&self) -> Vec<MemberId> {
        let Timers { chores_at: now, short_since, refused_until, .. } = self.timers;
        let is_stuck = now < refused_until || short_since.is_some_and(|at| at + NO_MAJORITY <= now);
        if is_stuck { self.absent_voters() } else { Vec::new() }
    }
}
