//! Whether a node's word counts when it says that it holds a strict write.
//!
//! A run that began on an old image may be a branch that the fleet refuses. Its node is then cast out,
//! with all that only such nodes hold. Any number of disks may be images, and they take each other's
//! runs. So after a boot a node is *unproven* until a proven member holds its start, since that one's
//! reports bring it to the rest. After a power cut none is proven, and a voter goes by all the others.

use std::collections::BTreeSet;

use crate::engine::Engine;
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND, TxnId};
use crate::wire::{Hold, Message, Purpose};

const ASK: Micros = 400 * MILLI;
const NEAREST_ASKED: usize = 3;
/// A boot beside running peers, or with all of them, has its proof well before this.
const USUAL_WAIT: Micros = 10 * SECOND;

/// What an unproven node has gathered.
#[derive(Debug, Default)]
pub struct Proof {
    pub is_lacking: bool,
    /// When it first and last asked.
    asked: Option<(Micros, Micros)>,
    /// The members that hold this run's start.
    pub(super) takers: BTreeSet<MemberId>,
}

impl Engine {
    /// Whether it has long answered clients, and still counts as no copy of a strict write.
    pub fn awaits_proof(&self) -> bool {
        self.strict.is_unproven
            && self
                .startup
                .double
                .proof
                .asked
                .is_some_and(|(first, last)| first + USUAL_WAIT <= last)
    }

    pub(in crate::engine) fn seek_proof(&mut self, now: Micros) {
        if !self.strict.is_unproven || !self.has_voice() {
            return;
        }
        let (proof, voters) = (&mut self.startup.double.proof, self.durable.voters());
        let unheard = voters.iter().filter(|id| **id != self.member && !proof.takers.contains(id));
        // A newcomer that has inherited a seat has no run to compare with this one.
        let unheard = unheard.filter_map(|id| self.durable.member(*id));
        let unheard: Vec<Address> =
            unheard.filter(|it| it.started.is_some()).map(|it| it.card.address).collect();
        let is_voter = voters.contains(&self.member);
        // A sole voter has recovered once it has heard from every member, or by force.
        if is_voter && unheard.is_empty() && (voters.len() > 1 || self.council.recovered()) {
            return self.on_proven();
        }
        if proof.asked.is_some_and(|(_, last)| now < last + ASK) {
            return;
        }
        proof.asked = Some((proof.asked.map_or(now, |(first, _)| first), now));
        self.refresh_nearest(now);
        let near = self.circle.iter().take(NEAREST_ASKED).chain(self.rng.choice(&self.circle));
        let mut peers: BTreeSet<_> = near.map(|peer| peer.0).collect();
        peers.extend(self.rng.choice(&unheard));
        let (ticket, start) = (self.proof_ticket(), TxnId { origin: self.origin, version: 1 });
        for peer in peers {
            self.out.send(peer, Message::Hold(Hold { ticket, txn: Some(start), found: None }));
        }
        for voter in unheard.into_iter().filter(|_| is_voter) {
            self.send_summary(voter, Some(Purpose::Exchange), None);
        }
    }

    /// Asks for nothing to be held, so that any peer that is proven answers.
    pub(in crate::engine) fn seek_guarantor(&mut self) {
        let hold = Hold { ticket: self.guarantor_ticket(), txn: None, found: None };
        for peer in self.startup.gate.iter().flat_map(|gate| gate.possible_guarantors()) {
            self.out.send(peer, Message::Hold(hold.clone()));
        }
    }

    pub(in crate::engine) fn guarantor_ticket(&self) -> u64 {
        self.origin.0.wrapping_sub(2)
    }

    /// The tickets of strict writes count up from the origin.
    pub(in crate::engine) fn proof_ticket(&self) -> u64 {
        self.origin.0.wrapping_sub(1)
    }

    pub(in crate::engine) fn on_proven(&mut self) {
        if std::mem::take(&mut self.strict.is_unproven) {
            self.council.on_proven();
            self.startup.double.proof.is_lacking = false;
            self.strict.tell(self.timers.chores_at, &self.durable, &mut self.out);
        }
    }
}
