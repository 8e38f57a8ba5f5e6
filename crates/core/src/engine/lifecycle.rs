//! The engine's way from starting to answering, and what it does at intervals.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::gate::{Gate, Passage};
use super::{Action, CHORE, Engine, Now, State};
use crate::control::{Control, Decree};
use crate::ids::{MILLI, Micros, SECOND};
use crate::ledger::FORMAT;
use crate::wire::Message;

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
/// How long a request to be recorded or started is given before it is repeated.
const ENTRY_RETRY: Micros = SECOND;

#[derive(Debug, Default)]
pub struct Timers {
    exchange_at: Micros,
    busy_until: Micros,
    chores_at: Micros,
    reviewed_at: Micros,
    join_at: Micros,
    start_at: Micros,
}

impl Timers {
    pub fn deadline(&self) -> Micros {
        self.exchange_at.min(self.chores_at)
    }

    pub fn on_commit(&mut self, now: Micros) {
        self.busy_until = now + LULL;
        self.exchange_at = self.exchange_at.min(now + 2 * EXCHANGE);
    }

    pub fn exchange_now(&mut self) {
        self.exchange_at = 0;
    }
}

impl Engine {
    pub(super) fn tick_lifecycle(&mut self, now: Now) {
        let steady = now.steady;
        if self.timers.chores_at <= steady {
            self.read_clock(now);
            self.inbox.expire(steady, self.repair.is_gaining(steady), &mut self.out);
            self.review_state(now);
            self.ask_to_reopen(steady);
            if self.is_ready() {
                self.do_chores(steady);
            }
            self.timers.chores_at = steady + if self.is_ready() { CHORES } else { STARTING_CHORES };
        }
        if self.timers.exchange_at <= steady {
            let usual = if steady < self.timers.busy_until { EXCHANGE } else { IDLE_EXCHANGE };
            let period = if self.is_ready() { usual } else { ASK };
            self.timers.exchange_at = steady + period / 2 + self.rng.u64(..period);
            for peer in self.exchange_partners(steady) {
                self.send_summary(peer, true, None);
            }
        }
    }

    fn exchange_partners(&mut self, now: Micros) -> BTreeSet<SocketAddr> {
        let mut partners = BTreeSet::from_iter(self.rng.choice(self.overlay.neighbours()));
        if self.is_ready() && !partners.is_empty() {
            return partners;
        }
        // Liveness is not known yet, so try a little of everything.
        self.refresh_nearest(now);
        let members: Vec<_> = self.durable.members().map(|(_, m)| m.card.address).collect();
        partners.extend(self.rng.choice(members));
        partners.extend(self.rng.choice(&self.seeds));
        partners.extend(self.nearest.iter().take(2));
        partners.extend(self.gate.iter().flat_map(|gate| gate.peers()));
        partners.remove(&self.card.address);
        partners
    }

    fn do_chores(&mut self, now: Micros) {
        if self.durable.awaits_formats_of(self.origin) {
            self.out.act(Action::Author(Control::Understands(FORMAT)));
        }
        let behind = || self.repair.behind(&self.inbox);
        if let Some(report) = self.upkeep.report(now, self.inbox.admitted(), behind) {
            let (restraint, ledger) = self.inbox.restraint();
            let report = restraint.bind(now, report, ledger);
            self.out.act(Action::Author(Control::Report(report)));
        }
        if now >= self.timers.busy_until && now < self.timers.reviewed_at + IDLE_REVIEW {
            return;
        }
        self.timers.reviewed_at = now;
        let is_alive = |peer| self.overlay.is_alive(peer);
        if self.council.is_idle()
            && let Some(decree) = self.upkeep.decree(now, &self.card, &self.durable, is_alive)
        {
            self.propose_chore(now, decree);
        }
    }

    pub(super) fn propose_chore(&mut self, now: Micros, decree: Decree) {
        self.council.propose(now, CHORE, decree, CHORE_TIMEOUT);
    }

    /// Whether it takes part in decrees.
    pub(super) fn has_voice(&self) -> bool {
        self.is_ready() || self.gate.is_some() && self.has_started()
    }

    fn has_started(&self) -> bool {
        self.durable.origins().contains_key(&self.origin)
    }

    /// Works out whether the node may answer, and takes the next step towards it.
    pub(super) fn review_state(&mut self, now: Now) {
        let ledger = &self.durable;
        let outcast = self.state == State::Outcast
            || ledger.is_closed_out()
            || ledger.is_retired(self.member)
            || ledger.is_ended(self.origin)
            || ledger.is_closed(self.origin);
        let state = if outcast {
            State::Outcast
        } else if self.has_started() && !self.gate.as_ref().is_some_and(Gate::started_early) {
            State::Ready
        } else {
            self.approach(now.steady)
        };
        self.move_to(state);
    }

    pub(super) fn move_to(&mut self, state: State) {
        if state != self.state {
            self.state = state;
            self.out.act(Action::State(state));
            if matches!(state, State::Ready | State::Outcast) {
                self.gate = None;
                self.timers.exchange_now();
            }
        }
    }

    fn approach(&mut self, now: Micros) -> State {
        let Some(gate) = &mut self.gate else { return self.state };
        match gate.passage(now, &self.durable, &self.inbox) {
            Passage::Waiting => State::Waiting,
            Passage::CatchingUp => State::CatchingUp,
            Passage::Outcast => State::Outcast,
            Passage::Sponsors(sponsors) => {
                if self.timers.join_at <= now
                    && let Some(sponsor) = self.rng.choice(sponsors)
                {
                    self.timers.join_at = now + ENTRY_RETRY;
                    self.out.send(sponsor, Message::Join(self.card.clone()));
                }
                State::Joining
            }
            Passage::Open { alone } if self.has_started() => {
                self.alone = alone;
                State::Ready
            }
            Passage::Open { alone } => {
                self.start_origin(now, alone);
                self.state
            }
        }
    }

    pub(super) fn start_origin(&mut self, now: Micros, alone: bool) {
        if now < self.timers.start_at {
            return;
        }
        self.timers.start_at = now + ENTRY_RETRY;
        self.alone = alone && self.durable.members().nth(1).is_some();
        // A member votes only once it has started, so one that never has can have lost no vote.
        if self.durable.member(self.member).is_some_and(|me| me.started.is_none()) {
            self.council.mark_new_member();
        }
        self.set_clock(now);
        let start = Control::Start { member: self.member, card: self.card.clone() };
        self.out.act(Action::Author(start));
    }
}
