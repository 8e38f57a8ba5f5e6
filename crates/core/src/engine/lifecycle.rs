//! What the engine does at intervals.

use crate::engine::node::Node;
use crate::engine::startup::ASK;
use crate::engine::timers::{EXCHANGE, IDLE_EXCHANGE};
use crate::engine::{Engine, Now};
use crate::ids::{Address, FleetId, MILLI, Micros};
use crate::wire::Purpose;

const CHORES: Micros = 500 * MILLI;
const STARTING_CHORES: Micros = 50 * MILLI;

impl Engine {
    /// Takes a stale peer's word after a boot. The simulator thus lets an old image begin a run, to
    /// test the guards that come after this one.
    pub fn skip_voters_after_boot(&mut self) {
        self.node.reboot = None;
    }

    pub(super) fn tick_lifecycle(&mut self, now: Now) {
        let steady = now.steady;
        if self.timers.chores_at <= steady {
            self.node.read_clock(now);
            self.node.review_machines(steady);
            self.inbox.expire(steady, self.anti_entropy.is_gaining(steady), &mut self.node.out);
            self.review_state(now);
            self.follow_order(now);
            self.spreading.review_pruning(&mut self.node, &self.anti_entropy, steady);
            self.repeats.step(&mut self.node, steady);
            if self.node.is_ready() {
                self.do_chores(steady);
                self.fork.call_forced_out(&mut self.node, steady);
                self.leaving.tick(&mut self.node, &mut self.consensus, &self.handover, steady);
                let staleness = self.freshness.staleness(&self.node, &self.consensus, now);
                self.liveness.tick(&mut self.node, steady, staleness);
                self.surveyor.help_survey(&mut self.node, &mut self.consensus, &self.fork, steady);
            }
            // Until others are seated, the loss of this one disk would stop all joins.
            let awaits_seats = self.node.durable.is_indispensable(self.node.member)
                && self.node.durable.has_empty_seats();
            let is_hurried = !self.node.is_ready() || self.awaits_claims() || awaits_seats;
            self.timers.chores_at = steady + if is_hurried { STARTING_CHORES } else { CHORES };
        }
        if self.timers.exchange_at <= steady {
            let usual = if steady < self.timers.busy_until { EXCHANGE } else { IDLE_EXCHANGE };
            let is_settled = self.node.is_ready()
                && !self.node.is_in_doubt(steady)
                && !self.lacks_members(steady);
            // Summaries are of no use until the snapshot ends, and are then asked for at once.
            let can_wait = self.anti_entropy.is_snapshot_running()
                && self.startup.may_be_in_crowd(&self.node, steady);
            let period = if is_settled {
                usual
            } else if can_wait {
                IDLE_EXCHANGE
            } else {
                ASK
            };
            self.timers.exchange_at = steady + period / 2 + self.node.rng.u64(..period);
            if self.startup.gate.is_some() && !self.node.durable.has_started(self.node.member)
                || self.startup.is_moving(&self.node)
            {
                for seed in self.startup.seeds.to_ask(&mut self.node.rng) {
                    self.node.send_summary(seed, Some(Purpose::Seed(seed)), None);
                }
            }
            if self.node.out.fleet != FleetId::default() {
                let purpose =
                    if is_settled { self.node.usual_purpose() } else { Purpose::Exchange };
                match self.draw_neighbour(steady) {
                    Some(peer) if is_settled => self.node.send_summary(peer, Some(purpose), None),
                    neighbour => self.starter().ask_around(steady, neighbour, purpose),
                }
            }
        }
    }

    /// Whether all its neighbours seem to be newcomers, which cannot tell it what members hold.
    fn lacks_members(&self, now: Micros) -> bool {
        now >= self.timers.member_due && !self.node.overlay.neighbours().is_empty()
    }

    /// A region with a thin link swaps as many summaries over it as one node would.
    fn draw_neighbour(&mut self, now: Micros) -> Option<Address> {
        let Node { overlay, rng, .. } = &mut self.node;
        let mut neighbours = overlay.neighbours();
        let drawn = *rng.choice(&neighbours)?;
        let sharers = overlay.sharers_towards(now, drawn);
        if sharers == 1 || rng.usize(..sharers) == 0 {
            return Some(drawn);
        }
        neighbours.retain(|it| overlay.sharers_towards(now, *it) == 1);
        rng.choice(neighbours).or(Some(drawn))
    }
}
