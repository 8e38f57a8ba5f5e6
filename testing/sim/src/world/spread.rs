//! What nodes say of how far a write has spread and of how stale they are, checked against every
//! node's tables.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meshrow_core::engine::{Event, Goal, Reached};
use meshrow_core::ids::{MemberId, Micros, OriginId, SECOND};
use meshrow_core::token::Token;

use super::World;
use crate::history::{End, Holdings, holdings, lacking};
use crate::network::Host;
use crate::verdict::Check;

const WAIT_TIME: Micros = 3 * SECOND;
const SAMPLES: usize = 32;

#[derive(Debug, Default)]
pub struct Spread {
    /// By request.
    waits: BTreeMap<u64, Wait>,
    /// Newest first.
    samples: VecDeque<Sample>,
    /// How the latest wait ended, and when.
    pub last_wait: Option<(Reached, Micros)>,
}

#[derive(Debug)]
struct Wait {
    token: Token,
    /// What its node's tables held.
    held: Holdings,
    /// The runs that were up, and whether each one's disk had a copy.
    runs: Vec<(Host, OriginId, bool)>,
}

/// What each running node held at one moment.
#[derive(Debug)]
struct Sample {
    at: Micros,
    held: Vec<(Host, OriginId, Holdings)>,
    /// The members that had two disks, and the runs that had started.
    doubled: Vec<MemberId>,
    starts: BTreeSet<OriginId>,
    /// The latest decree that each of them held.
    decrees: Vec<(MemberId, u64)>,
}

impl World {
    fn runs(&self) -> Vec<(Host, OriginId)> {
        let run = |host: Host| Some((host, self.machines[host].run.as_ref()?.origin));
        self.hosts().filter_map(run).collect()
    }

    /// The member that this run is, if it still answers and no other disk runs as that member too.
    fn sole_member(&self, host: Host, origin: OriginId) -> Option<MemberId> {
        self.machines[host]
            .run
            .as_ref()
            .filter(|run| run.origin == origin && self.answers(host))?;
        (!self.has_twin(host)).then_some(self.disk(host).member)
    }

    /// A copy of a disk is excused only once it has started as the member, on somebody's word.
    fn has_twin(&self, host: Host) -> bool {
        self.history.usurped.contains(&self.disk(host).member) && self.has_copy(host)
    }

    fn has_copy(&self, host: Host) -> bool {
        let member = self.disk(host).member;
        self.living().into_iter().any(|it| it != host && self.disk(it).member == member)
    }

    /// Has a host wait until every member holds all that it holds now.
    pub fn await_spread(&mut self, host: Host) {
        if !self.answers(host) {
            return;
        }
        let (request, token) =
            (self.next_serial(), Token::from(self.disk(host).fleet_state.position()));
        let runs = self.runs().into_iter().map(|(it, run)| (it, run, self.has_copy(it))).collect();
        let wait = Wait { token: token.clone(), held: self.held(host), runs };
        self.history.spread.waits.insert(request, wait);
        let goal = Goal { token, millionths: 1_000_000, except: Default::default() };
        self.notify(host, Event::Await { request, goal, timeout: WAIT_TIME });
    }

    pub(super) fn on_reached(&mut self, host: Host, request: u64, reached: &Reached) {
        let Some(Wait { token, held, runs }) = self.history.spread.waits.remove(&request) else {
            return self.violate(Check::Tokens, format!("n{host} ended a wait twice"));
        };
        self.count(if reached.is_enough { "wait: reached all" } else { "wait: timed out" });
        self.history.spread.last_wait = Some((reached.clone(), self.now()));
        // The engine may add to those whom it answers for, and cannot leave any out.
        let mut counted =
            self.history.surely_members(&held, self.disk(host).fleet_state.latest_digest());
        counted.extend(self.run_mut(host).engine.fleet_state().answerable().map(|it| it.0));
        let lacks = |other: Host| {
            let (fleet_state, mut due) = (&self.disk(other).fleet_state, held.clone());
            self.history.drop_sealed_off(&mut due, fleet_state.latest_digest());
            lacking(&self.held(other), &due).is_some() || !fleet_state.covers(&token)
        };
        let untrue = runs.into_iter().find(|&(other, origin, had_copy)| {
            let is_claimed = |id| counted.contains(&id) && !reached.missing.contains(&id);
            // A twin may answer in its name, and be gone before the wait ends.
            let is_excused = |id| had_copy && self.history.usurped.contains(&id);
            self.sole_member(other, origin).is_some_and(|id| is_claimed(id) && !is_excused(id))
                && lacks(other)
        });
        if let Some((other, ..)) = untrue {
            self.violate(Check::Tokens, format!("n{host} says that n{other} holds what it lacks"));
        }
    }

    /// Checks that a host is no staler than it says.
    pub fn check_staleness(&mut self, host: Host) {
        let held = |(host, origin)| (host, origin, holdings(&self.disk(host).tables, End::First));
        let disks = self.runs().into_iter().map(|(it, _)| self.disk(it));
        let decrees = disks.map(|it| (it.member, it.fleet_state.decree_number())).collect();
        let held = self.runs().into_iter().map(held).collect();
        let twins = self.living().into_iter().filter(|it| self.has_copy(*it));
        let doubled = twins.map(|it| self.disk(it).member).collect();
        let starts = self.history.starts.keys().copied().collect();
        let sample = Sample { at: self.now(), held, doubled, starts, decrees };
        self.history.spread.samples.truncate(SAMPLES - 1);
        self.history.spread.samples.push_front(sample);
        let Some(stale) = self.staleness(host) else { return };
        let (fleet_state, fresh_at) =
            (&self.disk(host).fleet_state, self.now().saturating_sub(stale));
        let sample = self.history.spread.samples.iter().find(|sample| sample.at < fresh_at);
        // While the voters change, the claim may rest on either set.
        let agrees = |(other, _)| self.disk(other).fleet_state.voters() == fleet_state.voters();
        let Some(sample) = sample.filter(|_| self.runs().into_iter().all(agrees)) else { return };
        let own = holdings(&self.disk(host).tables, End::First);
        // A clone that has taken over answers for the voter on its own side of a partition.
        let had_stand_in = |member: &MemberId| {
            let mut starts = self.history.starts.iter().filter(|it| it.1.0 == *member);
            self.history.usurped.contains(member)
                && (sample.doubled.contains(member)
                    || starts.any(|it| !sample.starts.contains(it.0)))
        };
        let ahead = sample.held.iter().filter_map(|(other, origin, held)| {
            let mut held = held.clone();
            self.history.drop_sealed_off(&mut held, fleet_state.latest_digest());
            lacking(&own, &held)
                .and(self.sole_member(*other, *origin))
                .filter(|it| !had_stand_in(it))
        });
        let ahead: Vec<_> = ahead.collect();
        let is_untrue = |voters: &[MemberId]| {
            voters.iter().filter(|id| !ahead.contains(id)).count() <= voters.len() / 2
        };
        // It speaks of the voters of its moment, who may since have changed.
        let passed = |number| self.history.decrees.get(&fleet_state.decree_digest(number)?);
        let latest = sample.decrees.iter().map(|it| it.1).max().unwrap_or(0);
        // A voter's stand-in knows nothing of a change that the other copy has accepted.
        let of_stand_ins = sample.decrees.iter().filter_map(|(member, number)| {
            passed(*number).filter(|it| had_stand_in(member) && it.voters.contains(member))
        });
        let mut earlier =
            (latest..fleet_state.decree_number()).filter_map(passed).chain(of_stand_ins);
        let is_untrue = is_untrue(fleet_state.voters()) && earlier.all(|it| is_untrue(&it.voters));
        self.count("staleness: checked");
        if is_untrue {
            let detail =
                format!("n{host} says {stale} µs stale, and lacks what {ahead:?} held then");
            self.violate(Check::Tokens, detail);
        }
    }

    /// What a running host's members table would say.
    pub fn liveness(&mut self, host: Host) -> BTreeMap<MemberId, bool> {
        let now = self.clocks(host);
        self.run_mut(host).engine.liveness(now)
    }

    /// Whether a running host would pass a check of its staleness, as far as that table goes.
    pub fn has_judged_members(&mut self, host: Host) -> bool {
        let now = self.clocks(host);
        self.answers(host) && self.run_mut(host).engine.has_judged_members(now)
    }

    /// Tells a host that has just started of the deaths that its last run knew.
    pub fn recall_dead(&mut self, host: Host, dead: impl IntoIterator<Item = MemberId>) {
        self.run_mut(host).engine.recall_dead(dead.into_iter().collect());
    }

    /// Whether a running host's status would name peers on the other side of a fork.
    pub fn knows_of_a_fork(&self, host: Host) -> bool {
        self.machines[host].run.as_ref().is_some_and(|run| run.engine.other_side().next().is_some())
    }

    /// Whether a running host's peers are so late that it would slow its heavy clients.
    pub fn is_slowed(&mut self, host: Host) -> bool {
        self.run_mut(host).engine.backlog().1.excess > meshrow_core::writer::TARGET_EXCESS
    }

    pub fn staleness(&mut self, host: Host) -> Option<Micros> {
        let now = self.answers(host).then(|| self.clocks(host))?;
        self.run_mut(host).engine.staleness(now)
    }
}
