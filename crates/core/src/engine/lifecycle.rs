//! What the engine does at intervals.

use std::collections::BTreeSet;

use crate::consensus::{Refusal, majority};
use crate::control::{Control, Decree};
use crate::engine::admin::maintenance::is_still_due;
use crate::engine::{Action, CHORE, Engine, Now, PROBE};
use crate::fleet_state::FORMAT;
use crate::ids::{Address, FleetId, MILLI, MemberId, Micros, SECOND};
use crate::wire::Purpose;

/// How often a running node swaps summaries with one neighbour.
const EXCHANGE: Micros = 700 * MILLI;
/// The same once nothing has been committed for [`LULL`]. A node with news keeps the faster pace.
const IDLE_EXCHANGE: Micros = 3 * SECOND;
const LULL: Micros = 10 * SECOND;
/// How often a starting node asks several peers.
const ASK: Micros = 300 * MILLI;
const CHORES: Micros = 500 * MILLI;
/// How often a node looks for a decree to propose during a lull. For a voter that is work in
/// proportion to the fleet.
const IDLE_REVIEW: Micros = 2 * SECOND;
const STARTING_CHORES: Micros = 50 * MILLI;
const CHORE_TIMEOUT: Micros = 5 * SECOND;
/// How long too few voters must have been up before the status says so.
const NO_MAJORITY: Micros = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Timers {
    exchange_at: Micros,
    busy_until: Micros,
    pub chores_at: Micros,
    reviewed_at: Micros,
    pub join_at: Micros,
    pub start_at: Micros,
    /// Since when too few voters have seemed to be up.
    short_since: Option<Micros>,
    /// Until when the refusal of a chore shows that the voters that are up cannot decide.
    refused_until: Micros,
    probe_at: Micros,
    /// When another member should next have answered it.
    member_due: Micros,
}

impl Timers {
    pub fn deadline(&self) -> Micros {
        self.exchange_at.min(self.chores_at)
    }

    pub fn on_commit(&mut self, now: Micros) {
        self.busy_until = now + LULL;
        self.exchange_at = self.exchange_at.min(now + 2 * EXCHANGE);
    }

    /// One of the engine's own proposals has ended.
    pub fn on_outcome(&mut self, now: Micros, result: &Result<u64, Refusal>) {
        let is_refused = matches!(result, Err(Refusal::NoMajority { .. }));
        self.refused_until = if is_refused { now + 2 * CHORE_TIMEOUT } else { 0 };
    }

    pub fn on_members_answer(&mut self, now: Micros) {
        self.member_due = now + 2 * IDLE_EXCHANGE;
    }

    pub fn exchange_now(&mut self) {
        self.exchange_at = 0;
    }
}

impl Engine {
    /// Gives up on a proposal at `deadline`, unless the voters may already have accepted it.
    pub fn offer_by(&mut self, request: u64, deadline: Micros) {
        self.consensus.offer_by(request, deadline);
    }

    /// How long ago the voters had last all answered this node's questions about decrees.
    pub fn voters_heard_ago(&self, now: Micros) -> Option<Micros> {
        self.consensus.all_heard_at(&self.durable).map(|at| now.saturating_sub(at))
    }

    pub(super) fn tick_lifecycle(&mut self, now: Now) {
        let steady = now.steady;
        if self.timers.chores_at <= steady {
            self.read_clock(now);
            self.inbox.expire(steady, self.anti_entropy.is_gaining(steady), &mut self.out);
            self.review_state(now);
            self.review_pruning(steady);
            if self.is_ready() {
                self.do_chores(steady);
                self.tick_leaving(steady);
                self.tick_liveness(now);
                self.help_survey(steady);
            }
            // Until others are seated, the loss of this one disk would stop all joins.
            let awaits_seats =
                self.durable.is_indispensable(self.member) && self.durable.has_empty_seats();
            let is_hurried = !self.is_ready() || awaits_seats;
            self.timers.chores_at = steady + if is_hurried { STARTING_CHORES } else { CHORES };
        }
        if self.timers.exchange_at <= steady {
            let usual = if steady < self.timers.busy_until { EXCHANGE } else { IDLE_EXCHANGE };
            let is_settled =
                self.is_ready() && !self.is_in_doubt(steady) && !self.lacks_members(steady);
            let period = if is_settled { usual } else { ASK };
            self.timers.exchange_at = steady + period / 2 + self.rng.u64(..period);
            if self.startup.gate.is_some() && !self.durable.has_started(self.member)
                || self.is_moving()
            {
                for seed in self.seeds.to_ask(&mut self.rng) {
                    self.send_summary(seed, Some(Purpose::Seed(seed)), None);
                }
            }
            if self.out.fleet != FleetId::default() {
                let purpose = if is_settled { self.usual_purpose() } else { Purpose::Exchange };
                for peer in self.exchange_partners(steady) {
                    self.send_summary(peer, Some(purpose), None);
                }
                self.ask_witnesses();
            }
        }
    }

    /// Whether only newcomers seem to be its neighbours, so that it would miss what members know.
    fn lacks_members(&self, now: Micros) -> bool {
        now >= self.timers.member_due && !self.overlay.neighbours().is_empty()
    }

    fn exchange_partners(&mut self, now: Micros) -> BTreeSet<Address> {
        let mut partners = BTreeSet::from_iter(self.rng.choice(self.overlay.neighbours()));
        if self.is_in_doubt(now) {
            partners.extend(
                self.overlay
                    .neighbours()
                    .into_iter()
                    .chain(self.startup.clone_detector.former_address()),
            );
        } else if self.is_ready() && !partners.is_empty() && !self.lacks_members(now) {
            return partners;
        }
        // Liveness is not known yet, so try a little of everything.
        self.refresh_nearest(now);
        let members: Vec<_> = self.durable.members().map(|(_, m)| m.member_info.address).collect();
        partners.extend(self.rng.choice(members));
        partners.extend(self.rng.choice(&self.seeds.addresses));
        partners.extend(self.nearest.iter().take(2));
        partners.extend(self.startup.gate.iter().flat_map(|gate| gate.peers(&self.inbox)));
        partners.remove(&self.member_info.address);
        partners
    }

    fn do_chores(&mut self, now: Micros) {
        if self.durable.awaits_formats_of(self.origin) {
            self.out.act(Action::Author(Control::Understands(FORMAT)));
        }
        let time = self.clocks().confirmed_level(now).map(|_| self.clocks().wall(now));
        let (puts_off_report, puts_off_seal) = (self.puts_off_report(now), self.puts_off_seal(now));
        let behind = || self.anti_entropy.behind(&self.inbox);
        if !puts_off_report
            && let Some(report) =
                self.maintenance.report((now, time), self.inbox.admitted(), behind)
        {
            self.out.act(Action::Author(Control::Report(report)));
        }
        if let Some(key) = self.key.filter(|key| self.durable.awaits_key(self.member, *key)) {
            self.out.act(Action::Author(Control::Key(key)));
        }
        self.propose_admissions(now);
        let voters = self.durable.voters();
        let is_short = voters.iter().filter(|id| self.is_up(**id)).count() < majority(voters.len());
        self.timers.short_since = is_short.then(|| self.timers.short_since.unwrap_or(now));
        if is_short {
            // It is more likely to be cut off itself than to have outlived the others.
            self.maintenance.forget_silence(|_| true);
        }
        self.maintenance.note_replaced(now, &self.durable);
        self.probe_voters(now);
        self.record_level(now);
        if now >= self.timers.busy_until && now < self.timers.reviewed_at + IDLE_REVIEW {
            return;
        }
        self.timers.reviewed_at = now;
        // Another directory may have run here meanwhile, and taken this member's place.
        self.on_join(now, self.member, self.candidate());
        // The first seats are too urgent to wait for a ping of a member that has just started.
        let (is_urgent, time) =
            (self.durable.is_indispensable(self.member), self.clocks().timeline().stamp_time(now));
        let is_fresh = |peer| {
            let mut there = self.durable.members().filter(|it| it.1.member_info.address == peer);
            there.any(|(_, it)| it.started.is_some_and(|start| time < start.time + SECOND))
        };
        let is_alive = |peer| self.overlay.is_alive(peer) || is_urgent && is_fresh(peer);
        if self.consensus.is_idle()
            && !self.is_calling_roll()
            && self.has_voice()
            && let Some(decree) =
                self.maintenance.decree(now, &self.member_info, &self.durable, is_alive)
            && !((self.anti_entropy.is_snapshot_running() || puts_off_seal)
                && matches!(decree, Decree::Seal(_)))
        {
            let called = self.maintenance.taken_for_gone(now, &decree, &self.durable);
            self.propose_if_silent(now, CHORE, (decree, called), is_still_due, CHORE_TIMEOUT);
        }
    }

    /// A majority that is up cannot decide while one of them waits to recover its votes. Only
    /// asking them shows that.
    fn probe_voters(&mut self, now: Micros) {
        if now >= self.timers.probe_at
            && self.has_voice()
            && self.durable.voters().contains(&self.member)
            && !self.absent_voters().is_empty()
        {
            self.timers.probe_at = now + NO_MAJORITY;
            self.consensus.catch_up(now, PROBE, NO_MAJORITY);
        }
    }

    /// The voters that are down. A sole voter recovers its votes from the other members instead.
    fn absent_voters(&self) -> Vec<MemberId> {
        let mut needed = self.durable.voters().to_vec();
        if needed == [self.member] && !self.consensus.recovered() {
            needed.extend(self.durable.members().map(|(id, _)| id));
        }
        needed.retain(|id| !self.is_up(*id));
        needed
    }

    /// The voters that are down, if the fleet cannot decide without them.
    pub(super) fn missing_voters(&self) -> Vec<MemberId> {
        let Timers { chores_at: now, short_since, refused_until, .. } = self.timers;
        let is_stuck = now < refused_until || short_since.is_some_and(|at| at + NO_MAJORITY <= now);
        if is_stuck { self.absent_voters() } else { Vec::new() }
    }
}
