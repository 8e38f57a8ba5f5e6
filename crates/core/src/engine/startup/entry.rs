//! The steps from opening the directory to serving clients, and the changes of [`State`] along the
//! way.

use super::gate::Passage;
use super::{Starter, Startup};
use crate::control::{Candidate, Control};
use crate::engine::node::Node;
use crate::engine::{Action, Now, Obstacle, State};
use crate::ids::{Address, FleetId, Micros, SECOND};
use crate::replica::mark::Assurance;
use crate::replica::trust::DiskTrust;
use crate::wire::{Message, Purpose, Rival};

/// How long a request to be admitted or started is given before it is repeated.
const RETRY: Micros = SECOND;
/// An empty node that has waited this long may be one of hundreds that have the same few seeds.
const LONG_WAIT: Micros = 5 * SECOND;

impl Startup {
    pub fn candidate(&self, node: &Node) -> Candidate {
        let (member, member_info) = (node.member, node.member_info.clone());
        Candidate { member, member_info, origin: node.origin, has_data: self.came_with_data }
    }

    pub fn postpone_joining(&mut self, fleet: Option<FleetId>) {
        self.seeds.agreed = fleet;
        self.join_at = Micros::MAX;
    }

    pub fn may_join(&self) -> bool {
        self.join_at != Micros::MAX
    }

    /// Whether it is still empty after a long wait, and so should ask little of its peers.
    pub fn may_be_in_crowd(&self, node: &Node, now: Micros) -> bool {
        node.durable.is_empty() && self.gate.as_ref().is_some_and(|it| now >= it.since + LONG_WAIT)
    }

    pub fn give_up_joining(&mut self) -> bool {
        if self.join_at == 0 {
            self.join_at = Micros::MAX;
        }
        self.join_at == Micros::MAX
    }
}

impl Starter<'_> {
    /// Tells consensus what it must know of the disk, before any event.
    pub fn judge_disk(&mut self, assurance: &Assurance) {
        let is_behind =
            !assurance.covers(&self.node.durable) || self.startup.shown_elsewhere.is_some();
        if is_behind && self.node.durable.has_started(self.node.member) {
            self.consensus.distrust_disk();
        }
        if !self.startup.came_as_image {
            self.consensus.save_trust(self.node.trust);
        }
        self.consensus.judge_disk(self.node.origin, assurance, &self.node.durable);
    }

    /// Pulls have waited for it, and need new summaries.
    pub fn on_snapshot_ended(&mut self) {
        self.startup.questions.start_afresh(self.node.durable.origins().len());
        self.timers.exchange_now();
    }

    /// Nothing listens at a peer's address.
    pub fn on_absent(&mut self, now: Now, peer: Address) {
        self.node.clone_detector.on_unreachable(now.steady, peer);
        self.startup.questions.on_unreachable(peer);
        if self.startup.gate.is_some() {
            self.startup.seeds.on_answer(now.steady, peer, FleetId::default());
        }
    }

    /// Relays the check for a clone: the question whether a member still runs at its recorded
    /// address, and the answer.
    pub fn on_rival(&mut self, from: Address, rival: Rival) {
        let is_about_to_start = self.startup.gate.is_some()
            && !self.node.durable.has_started(self.node.member)
            && !self.startup.is_moving(self.node);
        let is_at_home = self.node.has_voice() || is_about_to_start;
        match (rival.member == self.node.member, rival.is_running) {
            (false, true) => self.node.out.send(rival.address, Message::Rival(rival)),
            (true, false) if is_at_home && rival.address != self.node.member_info.address => {
                self.node.out.send(from, Message::Rival(Rival { is_running: true, ..rival }));
            }
            (true, true)
                if (self.node.may_be_clone() || self.startup.is_moving(self.node))
                    && rival.tag.is_of(self.node.origin) =>
            {
                self.on_original_running();
            }
            _ => {}
        }
    }

    /// The peers whose own word it waits for.
    pub(super) fn unheard_witnesses(&self) -> Vec<Address> {
        match &self.startup.gate {
            Some(gate) if !self.node.durable.has_started(self.node.member) => {
                gate.unheard_by_newcomer(&self.node.durable)
            }
            _ => self.unheard_by_member(),
        }
    }

    /// Works out whether the node may answer, and takes the next step towards it.
    pub fn advance(&mut self, now: Now) {
        let fleet_state = &self.node.durable;
        if self.node.may_be_clone() && fleet_state.members().all(|(id, _)| id == self.node.member) {
            self.node.clone_detector.on_contact(now.steady);
        }
        if !self.startup.is_moving(self.node) {
            self.node.clone_detector.tick(now.steady);
        }
        if !self.node.trust.is_vouched() && self.node.clone_detector.has_other_copy(fleet_state) {
            // Its next start would pass for that copy's.
            self.set_trust(DiskTrust::Image);
        }
        let fleet_state = &self.node.durable;
        let expelled = self.node.state == State::Expelled
            || fleet_state.is_closed_out()
            || fleet_state.is_retired(self.node.member)
            || fleet_state.is_ended(self.node.origin)
            || fleet_state.is_closed(self.node.origin);
        let state = if expelled {
            State::Expelled
        } else if fleet_state.origins().contains_key(&self.node.origin) {
            self.await_vouchers(now.steady)
        } else {
            self.approach(now.steady)
        };
        self.move_to(state);
        self.show_state();
        if state != State::Expelled {
            self.seek_vouchers(now.steady);
        }
    }

    pub fn move_to(&mut self, state: State) {
        if state == self.node.state {
            return;
        }
        assert!(
            self.node.state != State::Expelled
                && (!self.node.is_ready() || state == State::Expelled),
            "{:?} cannot lead to {state:?}",
            self.node.state
        );
        assert!(
            state != State::Ready || self.node.durable.has_started(self.node.member),
            "only members answer"
        );
        self.node.state = state;
        self.show_state();
        if matches!(state, State::Announcing | State::Ready | State::Expelled) {
            self.startup.gate = None;
            self.timers.exchange_now();
            self.timers.chores_at = 0;
        }
        if state == State::Expelled {
            self.node.clone_detector.on_stepping_down();
        }
    }

    /// The state of a run whose start is synced.
    fn await_vouchers(&mut self, now: Micros) -> State {
        if let Some(gate) = self.startup.gate.take() {
            if self.startup.is_member {
                let held = |at_home| gate.held_of_retired(&self.node.durable, self.inbox, at_home);
                self.startup.vouchers.owed = held(true);
                self.startup.claims.await_movers(held(false));
            }
            self.startup.questions.began_with_voters =
                gate.has_heard_a_voter_of_many(&self.node.durable);
            self.save_trust();
            self.announce_start(now);
        }
        self.review_trust();
        if self.node.is_ready() {
            return State::Ready;
        }
        let ahead = self.voters_ahead().into_iter().map(|it| it.1.member_info.name.clone());
        let ahead = Some(Vec::from_iter(ahead)).filter(|it| !it.is_empty());
        match self.lack_of_vouchers().or(ahead.map(Obstacle::Unvouched)) {
            // Otherwise a restart would not carry on as it was.
            None if self.consensus.is_saved() => return State::Ready,
            None => {}
            Some(obstacle) => self.note_obstacle(obstacle),
        }
        State::Announcing
    }

    fn approach(&mut self, now: Micros) -> State {
        self.review_trust();
        let is_new = !self.node.durable.has_started(self.node.member);
        let fleet =
            if is_new || self.startup.is_moving(self.node) { self.find_fleet(now) } else { Ok(()) };
        // An empty directory whose id another copy has used has nothing to keep.
        if self
            .node
            .clone_detector
            .is_left_behind(self.node.member_info.address, &self.node.durable)
            || !is_new && !self.startup.came_with_data
        {
            return State::Expelled;
        }
        if self.node.clone_detector.is_doubted() {
            self.consensus.on_rolled_back();
            if !self.node.trust.is_vouched() {
                self.set_trust(DiskTrust::Image);
            } else if self.startup.mark.is_none() && !is_new {
                // The operator was wrong. The next start must know that, though no peer will show it again.
                self.consensus.save_trust(DiskTrust::Image);
            }
        }
        let is_rolled_back = self.startup.is_rolled_back(self.node);
        let Some(gate) = &mut self.startup.gate else { return self.node.state };
        let passage = gate.passage(now, &self.node.durable, self.inbox, is_rolled_back);
        let waited = now - gate.since;
        // A directory without rows is admitted while it catches up, since its image must follow that.
        // Any other may yet be replaced.
        let may_ask = !self.startup.came_with_data
            || self.node.durable.is_bare_for(self.node.member)
            || passage == Passage::Closed(Obstacle::Unadmitted);
        if is_new && may_ask && fleet.is_ok() && !gate.is_admitted(&self.node.durable) {
            let sponsors = gate.sponsors();
            self.ask_to_join(now, &sponsors);
        }
        let passage = match passage {
            Passage::Open { alone: true } if self.node.clone_detector.is_doubted() => {
                Passage::Closed(Obstacle::NoPeer)
            }
            // A successor can start on an operator's word, if the voters that admitted it are gone.
            Passage::Closed(Obstacle::NoPeer)
                if is_new && self.node.durable.has_history(self.node.member) =>
            {
                Passage::Closed(Obstacle::Unvouched(self.silent(self.other_voters())))
            }
            Passage::Open { .. } if !is_new => {
                self.obstacle_of_doubt(waited).map_or(passage, Passage::Closed)
            }
            _ => passage,
        };
        let may_start = fleet.and_then(|()| self.advance_move(now, &passage).map_or(Ok(()), Err));
        let obstacle = match (passage, may_start, self.node.clone_detector.former_address()) {
            (Passage::Expelled, ..) => return State::Expelled,
            (Passage::Closed(_), ..) if self.node.is_rival_copy => Obstacle::RivalCopy,
            (_, Err(obstacle), _) | (Passage::Closed(obstacle), ..) => obstacle,
            (Passage::Open { alone: false }, _, Some(former)) => Obstacle::Moved(former),
            // With all that it had lost, its start would be in line, and bring that branch to everyone.
            (Passage::Open { .. }, ..)
                if is_rolled_back && self.node.durable.holds_sealed_off_branch() =>
            {
                return State::Expelled;
            }
            (Passage::Open { alone }, ..) => {
                self.start_origin(now, alone);
                return self.node.state;
            }
        };
        let state = match obstacle {
            Obstacle::Behind | Obstacle::Unshared | Obstacle::Moved(_) => State::CatchingUp,
            Obstacle::Unadmitted | Obstacle::Voters(_) | Obstacle::Neighbours if is_new => {
                State::Joining
            }
            _ => State::Waiting,
        };
        self.note_obstacle(obstacle);
        state
    }

    pub(super) fn note_obstacle(&mut self, obstacle: Obstacle) {
        if self.startup.obstacle.as_ref() != Some(&obstacle) {
            if obstacle.awaits_answers() {
                self.timers.exchange_now();
            }
            self.startup.obstacle = Some(obstacle.clone());
            self.node.out.act(Action::Hindered(obstacle));
        }
    }

    /// Makes sure that a newcomer joins the fleet of its seeds. A disk that has moved need not wait
    /// for them.
    fn find_fleet(&mut self, now: Micros) -> Result<(), Obstacle> {
        let knows_peers =
            self.node.durable.has_history(self.node.member) || self.startup.former_member.is_some();
        let fleet = match self.startup.seeds.fleet(now, self.node.durable.fleet()) {
            Err(Obstacle::SilentSeeds) if knows_peers && !self.node.durable.is_empty() => {
                return Ok(());
            }
            fleet => fleet?,
        };
        if std::mem::replace(&mut self.node.out.fleet, fleet) != fleet {
            // The nearest answers first, and catching up begins with that one.
            for seed in self.startup.seeds.members_of(fleet) {
                self.ask(now, seed, Purpose::Exchange);
            }
        }
        Ok(())
    }

    fn ask_to_join(&mut self, now: Micros, sponsors: &[Address]) {
        if self.startup.join_at <= now && !sponsors.is_empty() {
            self.startup.join_at = now + RETRY;
            let is_sparing = self.startup.may_be_in_crowd(self.node, now);
            let one = is_sparing.then(|| self.node.rng.usize(..sponsors.len()));
            for sponsor in one.map_or(sponsors, |at| &sponsors[at..=at]) {
                self.node.out.send(*sponsor, Message::Join(self.startup.candidate(self.node)));
            }
        }
    }

    fn start_origin(&mut self, now: Micros, alone: bool) {
        // Writing the start creates a mark, which the next start would trust. So any doubt must be
        // saved first.
        if now < self.startup.start_at || !self.consensus.is_saved() {
            return;
        }
        self.startup.start_at = now + RETRY;
        self.startup.alone = alone && self.node.durable.members().nth(1).is_some();
        self.maintenance.on_started();
        let is_first = !self.node.durable.has_started(self.node.member);
        if is_first && self.node.durable.admitted(self.node.member).is_some_and(|it| !it.again) {
            // No other run of this member has been admitted, so none can have voted.
            self.consensus.mark_new_member();
        }
        self.node.clone_detector.on_starting(self.inbox.admitted(), self.node.trust);
        self.node.set_clock(now);
        let start =
            Control::Start { member: self.node.member, member_info: self.node.member_info.clone() };
        self.node.out.act(Action::Author(start));
    }
}
