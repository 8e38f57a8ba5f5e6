//! What the engine does with each message from a peer.

use std::net::SocketAddr;

use super::inbox::Way;
use super::{Action, Engine, Now, State, surroundings};
use crate::control::Control;
use crate::ids::{FleetId, MemberId, Micros};
use crate::ledger::{FORMAT, Ledger};
use crate::wire::{Envelope, Message, Standing, Summary};

/// How many of the nearest peers are asked whether they could give a snapshot.
const DONORS_ASKED: usize = 6;
/// How many council messages of unknown members are kept. Their senders repeat the others.
const MAX_EARLY: usize = 16;

/// Why a peer on the other side of a fork is ignored.
pub const FORKED: &str = "it has passed other decrees than this node, because force was used during a partition; on the side to keep, retire the other side's members";

/// Why a peer of another fleet is ignored.
pub const FOREIGN: &str = "it belongs to another fleet; if `meshrow init` ran on both, start one again with an empty directory";

/// Why a fleet that this version cannot follow is ignored.
const TOO_NEW: &str =
    "its fleet writes a format that this version of Meshrow does not understand; upgrade this node";

impl Engine {
    pub(super) fn on_frame(&mut self, now: Now, from: SocketAddr, frame: &[u8]) {
        let Ok(Envelope { fleet, member, message }) = Envelope::decode(frame) else {
            return self.out.act(Action::Rejected { from, reason: "it sent a malformed frame" });
        };
        if fleet != FleetId::default() && !self.durable.is_empty() && fleet != self.durable.fleet()
        {
            // A bare summary tells the sender the same. It asks for no answer, so it gets none.
            if matches!(message, Message::Summary { ask: Some(_), .. }) {
                let summary = Summary::of(&Ledger::default(), Standing::Outsider);
                self.out.send(from, Message::Summary { summary, ask: None, echo: None });
            }
            return self.out.act(Action::Rejected { from, reason: FOREIGN });
        }
        if from == self.card.address {
            return;
        }
        let steady = now.steady;
        self.overlay.heard(steady, from);
        match message {
            Message::Overlay(message) => self.overlay.on_message(steady, now.wall, from, message),
            Message::Summary { summary, .. } if summary.format > FORMAT => {
                self.out.act(Action::Rejected { from, reason: TOO_NEW });
            }
            Message::Summary { summary, ask, echo } => {
                if !self.may_exchange(now, from, member, &summary) {
                    return;
                }
                let fresh = echo == Some(self.run_tag());
                let ask_back = self.gate.is_some() && echo.is_none();
                if ask.is_some() || ask_back {
                    self.send_summary(from, ask_back, ask);
                }
                if !self.durable.is_retired(member) {
                    self.reconcile(steady, (from, member), &summary);
                }
                self.on_summary(now, from, member, summary, fresh);
            }
            Message::Disowned { member: disowned, retired } => {
                if disowned == self.member && !self.durable.is_retired(member) {
                    self.on_disowned(now, from, retired);
                }
            }
            Message::Withheld(_) | Message::Vouch { .. } if self.durable.is_retired(member) => {}
            Message::Withheld(withheld) => self.on_withheld(steady, from, &withheld),
            Message::Vouch { term, held } => self.inbox.on_vouch(term, &held),
            Message::Pull(pull) => self.server.on_pull(from, pull, &self.durable, &mut self.out),
            Message::Pulled(part) => {
                let way = if part.is_long && self.is_ready() { Way::Arrears } else { Way::Pulled };
                for piece in part.pieces.iter().filter(|_| self.state != State::Outcast) {
                    self.inbox.offer(steady, from, piece, way, &mut self.out);
                }
                if self.repair.on_pulled(steady, from, &part) {
                    self.look_for_donors(steady, from);
                }
            }
            Message::Join(card) => {
                if self.is_ready() && !self.durable.is_retired(member) {
                    self.out.act(Action::Author(Control::Join { member, card }));
                }
            }
            Message::Hold(hold) => self.on_hold(steady, from, hold),
            Message::Holding(ticket) => self.on_holding(from, member, ticket),
            Message::Council(message) if self.is_stranger(member) => {
                self.early.truncate(MAX_EARLY - 1);
                self.early.push_front((member, message));
            }
            Message::Council(message) => {
                if self.has_voice() && member != self.member {
                    self.council.on_message(steady, member, message, &self.durable);
                }
            }
            Message::Host(channel, payload) => {
                self.out.act(Action::Deliver { from, channel, payload })
            }
        }
    }

    fn is_stranger(&self, member: MemberId) -> bool {
        self.durable.member(member).is_none() && !self.durable.is_retired(member)
    }

    /// Gives the council what members sent before this node knew where to answer them.
    pub(super) fn hear_newcomers(&mut self, now: Micros) {
        for (member, message) in std::mem::take(&mut self.early).into_iter().rev() {
            if self.is_stranger(member) {
                self.early.push_front((member, message));
            } else if member != self.member {
                self.council.on_message(now, member, message, &self.durable);
            }
        }
    }

    /// Keeps the two sides of a fork apart until one retires the other's members. No rule can pick
    /// the side to keep: either may be a month of the fleet's work, or one forgotten disk.
    fn may_exchange(
        &mut self,
        now: Now,
        from: SocketAddr,
        sender: MemberId,
        summary: &Summary,
    ) -> bool {
        let forked = self.durable.has_forked_from(summary.decree, summary.decree_digest);
        let retired = self.durable.is_retired(sender);
        if (forked || retired) && self.is_ready() {
            self.out.send(from, Message::Disowned { member: sender, retired });
        }
        if forked && !retired && summary.standing == Standing::Ready {
            self.on_disowned(now, from, false);
        }
        // Whoever is to start again needs the other side's summary, to ask for its snapshot.
        !forked || retired || self.state == State::Outcast || summary.standing == Standing::Outsider
    }

    fn on_disowned(&mut self, now: Now, from: SocketAddr, retired: bool) {
        // A copied disk is on no side. If nobody shares its decrees, it goes with those who answer.
        let adrift = self.durable.member(self.member).is_none()
            && self.gate.as_ref().is_some_and(|gate| gate.is_friendless(now.steady));
        if retired || adrift {
            // The snapshot's ledger will show that this node's state cannot be kept.
            return self.repair.demand_snapshot(now.steady, from);
        }
        self.gate.iter_mut().for_each(|gate| gate.shun(now.steady, from));
        self.out.act(Action::Rejected { from, reason: FORKED });
    }

    fn on_summary(
        &mut self,
        now: Now,
        from: SocketAddr,
        sender: MemberId,
        summary: Summary,
        fresh: bool,
    ) {
        let forked = self.durable.has_forked_from(summary.decree, summary.decree_digest);
        if self.durable.is_retired(sender) || (forked && self.state != State::Outcast) {
            // Whatever only it holds stays out of the fleet's history.
            self.gate.iter_mut().for_each(|gate| gate.forget(from));
            return;
        }
        self.unshared.on_summary(&summary);
        self.alone &= summary.standing == Standing::Outsider;
        if let Some(gate) = self.gate.as_mut().filter(|_| fresh) {
            gate.on_summary(now.steady, from, &summary, &self.durable);
        }
        // What only another newcomer holds may be what every sponsor refuses.
        let may_find_sponsors =
            self.gate.as_ref().is_some_and(|gate| !gate.is_friendless(now.steady));
        if summary.standing == Standing::Outsider
            && may_find_sponsors
            && self.durable.member(self.member).is_none()
        {
            return;
        }
        let around = surroundings(&self.inbox, &self.nearest, self.state);
        if self.repair.on_summary(now.steady, from, summary, &around) {
            self.look_for_donors(now.steady, from);
        }
        self.review_state(now);
    }

    fn look_for_donors(&mut self, now: Micros, ahead: SocketAddr) {
        self.refresh_nearest(now);
        let near = self.nearest.iter().copied().filter(|peer| *peer != ahead).take(DONORS_ASKED);
        for peer in near.chain([ahead]).collect::<Vec<_>>() {
            self.send_summary(peer, true, None);
        }
    }

    fn run_tag(&self) -> u32 {
        self.origin.0 as u32
    }

    pub(super) fn send_summary(&mut self, to: SocketAddr, ask: bool, echo: Option<u32>) {
        let standing = match self.state {
            State::Ready => Standing::Ready,
            State::Outcast => Standing::Outsider,
            _ if self.durable.member(self.member).is_some() => Standing::Starting,
            _ => Standing::Outsider,
        };
        let mut summary = Summary::of(&self.durable, standing);
        // A retired node may be the only one that holds the decree that retired it. Peers that
        // know of that decree ignore it.
        let retired = self.durable.is_retired(self.member) && !self.durable.is_closed_out();
        if self.state == State::Outcast && !retired {
            summary.held.clear();
        }
        let ask = ask.then(|| self.run_tag());
        self.out.send(to, Message::Summary { summary, ask, echo });
    }
}
