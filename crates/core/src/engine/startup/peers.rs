//! What a peer's summary shows about this disk, and whether catch-up may use that summary.

use super::Starter;
use crate::engine::State;
use crate::ids::{Address, MemberId, Micros};
use crate::replica::trust::DiskTrust;
use crate::wire::{Message, Purpose, Reply, Rival, Standing, Tag, VersionVector};

/// What catch-up may do with a peer's summary.
#[derive(PartialEq, Eq)]
pub enum PeerVerdict {
    /// Fetch whatever it shows.
    Accepted,
    /// Nothing, until a later summary has shown that this is safe.
    TooEarly,
    /// The peer is retired, on the other side of a fork, or another copy of this member.
    Rejected,
}

impl Starter<'_> {
    /// Tells the asker what this node holds of its member. A starting node asks the same back, if it has
    /// a use for the answer.
    pub fn answer_summary(
        &mut self,
        now: Micros,
        (from, sender): (Address, MemberId),
        summary: &VersionVector,
        ask: Option<Tag>,
        is_reply: bool,
    ) {
        let home = self.node.durable.member(sender).map(|it| it.member_info.address);
        let is_starting = sender != self.node.member && summary.standing == Standing::Starting;
        let former_home = home.filter(|home| *home != from && is_starting);
        if let Some((home, tag)) = former_home.zip(ask) {
            // It may be a clone that cannot reach its original.
            let rival = Rival { member: sender, address: from, tag, is_running: false };
            self.node.out.send(home, Message::Rival(rival));
        }
        // A starting node asks a witness that has moved at its old address, and so in vain.
        let is_witness = (former_home.is_some() || self.node.durable.idle_twin(sender).is_some())
            && (self.node.durable.has_started(self.node.member)
                || self.node.durable.admits_run(self.node.member, self.node.origin));
        let ask_back = self.question_for(now, (from, summary), is_witness).filter(|_| !is_reply);
        ask_back.into_iter().for_each(|purpose| self.note_question(now, from, purpose));
        if ask.is_some() || ask_back.is_some() {
            let reply = ask.map(|tag| Reply {
                tag,
                has_booted: self.news_of_boot(summary),
                saved: self.terms.last_claim().filter(|_| summary.standing != Standing::Ready),
                yours: self.node.durable.holdings_of(sender),
                newest: self.node.durable.member(sender).and_then(|it| Some(it.started?.origin)),
                lacks: (!summary.held.is_empty() && !self.node.clone_detector.has_refusers())
                    .then(|| self.judge_holdings(sender, summary))
                    .flatten(),
            });
            if ask.is_some()
                && self.node.runs_as_member()
                && self.node.durable.has_started(sender)
                && summary.held.iter().any(|(origin, _)| self.node.durable.version(*origin) == 0)
            {
                self.node.out.send(from, Message::Sealable(self.node.durable.sealable()));
            }
            self.node.send_summary(from, ask_back, reply);
        }
    }

    /// What a starting node asks a peer that has called it.
    fn question_for(
        &self,
        now: Micros,
        (peer, summary): (Address, &VersionVector),
        has_moved: bool,
    ) -> Option<Purpose> {
        let gate = self.startup.gate.as_ref()?;
        let purpose = if has_moved || self.unheard_witnesses().contains(&peer) {
            Purpose::Witness
        } else if gate.wants_word_of(peer, Some(summary.standing)) || self.needs_everyone() {
            Purpose::Exchange
        } else {
            return None;
        };
        self.startup.questions.may_ask_back(now, peer, purpose).then_some(purpose)
    }

    fn news_of_boot(&self, asker: &VersionVector) -> Option<bool> {
        (asker.standing == Standing::Starting)
            .then(|| self.node.reboot.is_some() || !self.node.trust.is_proven())
    }

    /// `reply` is the peer's answer to a question of this run.
    pub fn judge_peer(
        &mut self,
        now: Micros,
        (from, sender): (Address, MemberId),
        summary: &VersionVector,
        reply: Option<Reply>,
        forked: bool,
    ) -> PeerVerdict {
        let is_original = summary.standing == Standing::Ready && self.startup.gate.is_some()
            || self.node.clone_detector.former_address() == Some(from)
            || self.startup.is_moving(self.node)
                && self
                    .node
                    .durable
                    .member(sender)
                    .is_some_and(|it| it.member_info.address == from);
        if sender == self.node.member && reply.is_some() && is_original {
            self.on_original_running();
        }
        let seeks_vouchers = !self.node.is_ready() || !self.node.trust.is_proven();
        if let Some(reply) = reply.as_ref().filter(|_| seeks_vouchers) {
            self.note_tenant((from, sender), summary, reply);
        }

        let is_ignored =
            (forked || sender == self.node.member) && self.node.state != State::Expelled;
        if self.node.durable.is_retired(sender) || is_ignored {
            self.startup.gate.iter_mut().for_each(|gate| gate.forget(from));
            return PeerVerdict::Rejected;
        }

        self.startup.alone &= summary.standing == Standing::Outsider;
        if reply.is_some() && summary.standing != Standing::Outsider {
            self.timers.on_members_answer(now);
        }
        if seeks_vouchers {
            self.note_taker(sender, summary);
        }
        if self.is_sealed_off(summary, reply.as_ref()) {
            self.set_trust(DiskTrust::Image);
            self.move_to(State::Expelled);
        }
        let (own, is_safe) = ((&self.node.durable, self.node.trust), self.is_start_safe());
        let peer = (sender, summary);
        if self.node.clone_detector.on_summary(now, peer, reply.as_ref(), own, is_safe)
            && !self.startup.is_moving(self.node)
        {
            self.move_to(State::Expelled);
        }
        let reply =
            reply.map(|it| Reply { lacks: self.refused_by(sender, summary, it.lacks), ..it });
        let needs_everyone = self.needs_everyone();
        if let Some(gate) = &mut self.startup.gate {
            // Only a reply says whether this disk was rolled back.
            let Some(reply) = &reply else { return PeerVerdict::TooEarly };
            gate.takes_everyone = needs_everyone;
            gate.on_reply(now, (from, sender), summary, reply);
            self.startup.claims.on_reply(reply);
            // What only another newcomer holds may be what every member refuses.
            if summary.standing == Standing::Outsider
                && !gate.is_friendless(now)
                && !self.node.durable.has_started(self.node.member)
            {
                return PeerVerdict::TooEarly;
            }
        }
        PeerVerdict::Accepted
    }
}
