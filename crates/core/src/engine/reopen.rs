//! How an engine comes to hold the same as its peers again, when a promise keeps them apart.

use std::net::SocketAddr;

use super::restraint::Remedy;
use super::upkeep::REOPEN_AFTER;
use super::{Action, Engine, State};
use crate::control::Control;
use crate::ids::{MemberId, Micros};
use crate::wire::{Message, Summary, Withheld};

impl Engine {
    /// Asks for the decree that frees what this node withholds. One that waits for it at the gate
    /// starts its origin without answering, since the decree may need its vote.
    pub(super) fn ask_to_reopen(&mut self, now: Micros) {
        let (restraint, ledger) = self.inbox.restraint();
        let Some(since) = restraint.withheld_at(ledger) else { return };
        if self.has_voice() {
            let decree = self.upkeep.reopening(now, since, &self.durable);
            if let Some(decree) = decree.filter(|_| self.council.is_idle()) {
                self.propose_chore(now, decree);
            }
        } else if now >= since + REOPEN_AFTER
            && self.durable.member(self.member).is_some()
            && self.gate.as_mut().is_some_and(|gate| gate.lets_start_early(&self.durable))
        {
            self.start_origin(now, false);
        }
    }

    pub(super) fn reconcile(
        &mut self,
        now: Micros,
        (peer, sender): (SocketAddr, MemberId),
        summary: &Summary,
    ) {
        let (restraint, ledger) = self.inbox.restraint();
        match restraint.on_summary(now, sender, summary, ledger) {
            Some(Remedy::Snapshot) => self.repair.demand_snapshot(now, peer),
            Some(Remedy::Withdraw) => {
                self.out.act(Action::Author(Control::Report(ledger.withdrawal())));
            }
            Some(Remedy::Tell(withheld)) => self.out.send(peer, Message::Withheld(withheld)),
            None => {}
        }
    }

    pub(super) fn on_withheld(&mut self, now: Micros, from: SocketAddr, withheld: &Withheld) {
        let term = self.durable.term();
        let is_member = self.state != State::Outcast && self.durable.member(self.member).is_some();
        if !is_member || withheld.member != self.member || withheld.term != term {
            return;
        }
        if self.inbox.restraint().0.can_vouch(withheld, &self.durable) {
            let held = withheld.origins.iter().map(|id| (*id, self.durable.version(*id))).collect();
            self.out.send(from, Message::Vouch { term, held });
        } else if withheld.is_final {
            self.repair.demand_snapshot(now, from);
            self.turned_away_by = Some(from);
            self.move_to(State::Outcast);
        }
    }

    /// A node that stepped down copies the peer that made it. Others may hold what it just gave up.
    pub(super) fn sound_donors(&self, donors: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let sound = self.turned_away_by.filter(|peer| donors.contains(peer));
        sound.map_or(donors, |peer| vec![peer])
    }
}
