//! What an operator does once the faults are over, by the manual.

use meshrow_core::consensus::Refusal;
use meshrow_core::ids::{MILLI, MemberId, Micros, SECOND};

use crate::network::Host;
use crate::verdict::{Check, Violation};
use crate::world::{Outcome, World};

/// The promised time from healing to identical answers.
pub const CONVERGE_WITHIN: Micros = 30 * SECOND;
/// Enough for staged fragments to expire and for several rounds of reports.
const PRUNE_WITHIN: Micros = 120 * SECOND;
/// How long the operator lets a node wait before looking whether its witnesses still exist.
const TRUST_AFTER: Micros = 8 * SECOND;
/// Requests that the operator may repeat before the fleet counts as stuck.
const SPARE_TRIES: usize = 12;

impl World {
    /// Heals everything, and checks that the fleet converges, forgets its past and can still decide.
    /// Gives the time that it took to converge.
    pub fn settle(&mut self) -> Result<Micros, Violation> {
        let took = self.converge()?;
        self.retire_the_absent()?;
        self.insist("a schema change", Self::change_schema, |_| false)?;
        // Newcomers that waited for force join now, and may leave members of their own behind.
        self.await_that(Check::Converges, CONVERGE_WITHIN, Self::divergence)?;
        self.retire_the_absent()?;
        self.check_claims()?;
        self.await_that(Check::Pruning, PRUNE_WITHIN, |w| {
            w.leftovers().or_else(|| w.divergence())
        })?;
        self.check_outcome();
        self.await_that(Check::Decrees, CONVERGE_WITHIN, Self::unrecovered)?;
        self.run(0).map(|()| took)
    }

    /// Nodes must agree when the time is up. Agreeing once, earlier, is not enough.
    pub fn converge(&mut self) -> Result<Micros, Violation> {
        self.heal();
        let (healed, mut took) = (self.now(), 0);
        while self.now() < healed + CONVERGE_WITHIN {
            self.run(250 * MILLI)?;
            if self.now() >= healed + TRUST_AFTER {
                let stuck: Vec<_> =
                    self.living().into_iter().filter(|host| self.needs_trust(*host)).collect();
                stuck.into_iter().for_each(|host| self.trust(host));
            }
            if self.divergence_among(&self.must_answer()).is_some() {
                took = self.now() - healed;
            }
        }
        if let Some(detail) = self.divergence_among(&self.must_answer()) {
            self.violate(Check::Converges, detail);
        }
        self.run(0).map(|()| took)
    }

    /// A member, as some node knows it, whose disk is in no machine. The operator leaves a replaced
    /// one alone if its grace is short, unless status asks for force.
    fn absent_member(&self) -> Option<MemberId> {
        let (living, waits) = (self.living(), self.settings.replaced_grace < CONVERGE_WITHIN);
        let mut fleet_states =
            self.answering().into_iter().map(|host| &self.disk(host).fleet_state);
        fleet_states.find_map(|fleet_state| {
            let mut members = fleet_state.unretired().map(|(id, _)| id);
            members.find(|id| {
                !(waits && fleet_state.is_replaced(*id) && fleet_state.can_spare_unasked(*id))
                    && living.iter().all(|host| self.disk(*host).member != *id)
            })
        })
    }

    fn answering(&self) -> Vec<Host> {
        self.living().into_iter().filter(|host| self.answers(*host)).collect()
    }

    pub fn retire_the_absent(&mut self) -> Result<(), Violation> {
        while let Some(member) = self.absent_member() {
            let is_done = |world: &Self| world.history.retired.contains(&member);
            self.insist("a retirement", |world, host| world.retire(host, member), is_done)?;
            let known = |world: &Self| {
                let late = world
                    .living()
                    .into_iter()
                    .find(|host| world.disk(*host).fleet_state.member(member).is_some());
                late.map(|host| format!("n{host} still counts {member} as a member"))
            };
            self.await_that(Check::Decrees, CONVERGE_WITHIN, known)?;
        }
        Ok(())
    }

    /// Repeats a request until it passes, or is stale because `is_done`. Force is used only where the manual says so.
    pub(crate) fn insist(
        &mut self,
        what: &str,
        ask: impl Fn(&mut Self, Host) -> Option<u64>,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let mut last = None;
        for _ in 0..SPARE_TRIES {
            let Some(host) = self.rng.choice(self.answering()) else { break };
            let request = ask(self, host);
            last = self.reply_to(request)?;
            match &last {
                Some(Ok(_)) => return Ok(()),
                Some(Err(Refusal::Stale)) if is_done(self) => return Ok(()),
                Some(Err(refusal)) if self.calls_for_force(refusal) => {
                    self.check_not_for_moves(Check::Decrees, format!("{what} needs force"));
                    let request = self.force(host);
                    if let Some(Ok(_)) = self.reply_to(request)? {
                        self.count("decree: forced");
                    }
                }
                _ => self.run(SECOND)?,
            }
        }
        self.violate(Check::Decrees, format!("a healed fleet cannot pass {what}: {last:?}"));
        self.run(0)
    }

    fn calls_for_force(&self, refusal: &Refusal) -> bool {
        let Refusal::NoMajority { silent, .. } = refusal else {
            return *refusal == Refusal::Blocked;
        };
        !self.can_decide()
            && self.answering().into_iter().all(|host| !silent.contains(&self.disk(host).member))
    }

    /// Waits for the reply. There is none if the node was not answering, or started afresh.
    pub fn reply_to(&mut self, request: Option<u64>) -> Result<Option<Outcome>, Violation> {
        let Some(request) = request else { return Ok(None) };
        let until = self.now() + 20 * SECOND;
        while self.now() < until && !self.outcomes.contains_key(&request) {
            self.run(100 * MILLI)?;
        }
        Ok(self.outcomes.remove(&request))
    }
}
