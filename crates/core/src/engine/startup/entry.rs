//! The engine's way from starting to answering.

use super::gate::Passage;
use crate::control::{Candidate, Control};
use crate::engine::{Action, Engine, Now, Obstacle, State};
use crate::ids::{Address, FleetId, Micros, SECOND};
use crate::replica::mark::Assurance;
use crate::replica::trust::DiskTrust;
use crate::wire::{Message, Purpose, Rival};

/// How long a request to be admitted or started is given before it is repeated.
const RETRY: Micros = SECOND;

impl Engine {
    /// Tells consensus what it must know of the disk, before any event.
    pub(in crate::engine) fn judge_disk(&mut self, assurance: &Assurance) {
        let is_behind = !assurance.covers(&self.durable) || self.startup.shown_elsewhere.is_some();
        if is_behind && self.durable.has_started(self.member) {
            self.consensus.distrust_disk();
        }
        if !self.startup.came_as_image {
            self.consensus.save_trust(self.startup.trust);
        }
        self.consensus.judge_disk(self.origin, assurance, &self.durable);
    }

    /// Whether it speaks for its member, in decrees and in waits.
    pub(in crate::engine) fn has_voice(&self) -> bool {
        self.is_ready() && self.runs_as_member()
    }

    /// Whether it has written its start, and nothing shows that the fleet may refuse that.
    pub(in crate::engine) fn runs_as_member(&self) -> bool {
        let is_refused =
            !self.disk_trust().is_proven() && self.startup.clone_detector.has_refusers();
        matches!(self.state, State::Announcing | State::Ready)
            && !self.may_be_clone()
            && !is_refused
    }

    /// Whether its member may still be running at another address.
    pub(in crate::engine) fn may_be_clone(&self) -> bool {
        self.startup.clone_detector.former_address().is_some()
    }

    /// Whether it is a voter whose votes do not count yet.
    pub fn is_recovering_votes(&self) -> bool {
        self.durable.voters().contains(&self.member) && !self.consensus.recovered()
    }

    /// Whether it is a voter that will not vote until an operator vouches for its disk.
    pub fn needs_operator(&self) -> bool {
        self.consensus.needs_operator()
    }

    /// Whether it must soon find out if another copy of its disk is the member.
    pub(in crate::engine) fn is_in_doubt(&self, now: Micros) -> bool {
        self.may_be_clone() || self.startup.clone_detector.is_refused(now)
    }

    pub(in crate::engine) fn candidate(&self) -> Candidate {
        let (member, member_info) = (self.member, self.member_info.clone());
        Candidate {
            member,
            member_info,
            origin: self.origin,
            has_data: self.startup.came_with_data,
        }
    }

    /// Nothing listens at a peer's address.
    pub(in crate::engine) fn on_absent(&mut self, now: Now, peer: Address) {
        self.startup.clone_detector.on_unreachable(now.steady, peer);
        if self.startup.gate.is_some() {
            self.seeds.on_answer(now.steady, peer, FleetId::default());
        }
    }

    /// Passes on the question whether `member` still runs where the fleet state says, and its
    /// answer.
    pub(in crate::engine) fn on_rival(&mut self, from: Address, rival: Rival) {
        let is_about_to_start = self.startup.gate.is_some()
            && !self.durable.has_started(self.member)
            && !self.is_moving();
        let is_at_home = self.has_voice() || is_about_to_start;
        match (rival.member == self.member, rival.is_running) {
            (false, true) => self.out.send(rival.address, Message::Rival(rival)),
            (true, false) if is_at_home && rival.address != self.member_info.address => {
                self.out.send(from, Message::Rival(Rival { is_running: true, ..rival }));
            }
            (true, true)
                if (self.may_be_clone() || self.is_moving()) && rival.tag.is_of(self.origin) =>
            {
                self.on_original_running();
            }
            _ => {}
        }
    }

    pub(in crate::engine) fn ask_witnesses(&mut self) {
        let unheard = match &self.startup.gate {
            Some(gate) if !self.durable.has_started(self.member) => {
                gate.unheard_by_newcomer(&self.durable)
            }
            _ => self.unheard_by_member(),
        };
        for peer in unheard {
            self.send_summary(peer, Some(Purpose::Witness), None);
        }
    }

    /// Works out whether the node may answer, and takes the next step towards it.
    pub(in crate::engine) fn review_state(&mut self, now: Now) {
        let fleet_state = &self.durable;
        if self.may_be_clone() && fleet_state.members().all(|(id, _)| id == self.member) {
            self.startup.clone_detector.on_contact(now.steady);
        }
        if !self.is_moving() {
            self.startup.clone_detector.tick(now.steady);
        }
        if !self.disk_trust().is_vouched()
            && self.startup.clone_detector.has_other_copy(fleet_state)
        {
            // Its next start would pass for that copy's.
            self.set_trust(DiskTrust::Image);
        }
        let fleet_state = &self.durable;
        let expelled = self.state == State::Expelled
            || fleet_state.is_closed_out()
            || fleet_state.is_retired(self.member)
            || fleet_state.is_ended(self.origin)
            || fleet_state.is_closed(self.origin);
        let state = if expelled {
            State::Expelled
        } else if fleet_state.origins().contains_key(&self.origin) {
            self.await_vouchers()
        } else {
            self.approach(now.steady)
        };
        self.move_to(state);
        if state != State::Expelled {
            self.seek_vouchers(now.steady);
        }
        self.take_over_seat(now.steady);
        self.watch_other_side(now.steady);
    }

    pub(in crate::engine) fn move_to(&mut self, state: State) {
        if state == self.state {
            return;
        }
        assert!(
            self.state != State::Expelled && (!self.is_ready() || state == State::Expelled),
            "{:?} cannot lead to {state:?}",
            self.state
        );
        assert!(
            state != State::Ready || self.durable.has_started(self.member),
            "only members answer"
        );
        self.state = state;
        self.out.act(Action::State(state));
        if matches!(state, State::Announcing | State::Ready | State::Expelled) {
            self.startup.gate = None;
            self.timers.exchange_now();
            self.timers.chores_at = 0;
        }
        if state == State::Expelled {
            self.startup.clone_detector.on_stepping_down();
        }
    }

    /// Makes a node that is not a member catch up as far as [`State::Joining`], and never ask to join.
    /// If it knows its `fleet`, it needs no seed to name that.
    pub fn postpone_joining(&mut self, fleet: Option<FleetId>) {
        self.seeds.agreed = fleet;
        self.timers.join_at = Micros::MAX;
    }

    /// A peer runs version 0.1.0, which cannot talk to this one. If the fleet is being upgraded from
    /// that, its first nodes could hear from nobody, so they start as 0.1.0 did.
    pub fn on_older_peer(&mut self) {
        let is_behind =
            self.startup.mark.as_ref().is_some_and(|it| !it.is_reached_by(&self.durable));
        if self.durable.format() == 1 && !is_behind {
            self.set_trust(DiskTrust::Proven);
        }
    }

    /// The state of a run whose start is synced.
    fn await_vouchers(&mut self) -> State {
        if self.startup.gate.take().is_some() {
            self.consensus.save_trust(self.startup.trust);
            self.announce_start();
        }
        self.review_trust();
        if self.is_ready() {
            return State::Ready;
        }
        match self.lack_of_vouchers() {
            // Otherwise a restart would not carry on as it was.
            None if self.consensus.is_saved() => return State::Ready,
            None => {}
            Some(obstacle) => self.note_obstacle(obstacle),
        }
        State::Announcing
    }

    fn approach(&mut self, now: Micros) -> State {
        self.review_trust();
        let is_new = !self.durable.has_started(self.member);
        let fleet = if is_new || self.is_moving() { self.find_fleet(now) } else { Ok(()) };
        // An empty directory whose id another copy has used has nothing to keep.
        if self.startup.clone_detector.is_left_behind(self.member_info.address, &self.durable)
            || !is_new && !self.startup.came_with_data
        {
            return State::Expelled;
        }
        if self.startup.clone_detector.is_doubted() {
            self.consensus.on_rolled_back();
            if !self.disk_trust().is_vouched() {
                self.set_trust(DiskTrust::Image);
            } else if self.startup.mark.is_none() && !is_new {
                // The operator was wrong. The next start must know that, though no peer will show it again.
                self.consensus.save_trust(DiskTrust::Image);
            }
        }
        let is_rolled_back = self.startup.is_rolled_back();
        let Some(gate) = &mut self.startup.gate else { return self.state };
        let passage = gate.passage(now, &self.durable, &self.inbox, is_rolled_back);
        let waited = now - gate.since;
        // An empty directory is admitted while it catches up. Any other may yet be replaced.
        let may_ask =
            !self.startup.came_with_data || passage == Passage::Closed(Obstacle::Unadmitted);
        if is_new && may_ask && fleet.is_ok() && !gate.is_admitted(&self.durable) {
            let sponsors = gate.sponsors();
            self.ask_to_join(now, &sponsors);
        }
        let passage = match passage {
            Passage::Open { alone: true } if self.startup.clone_detector.is_doubted() => {
                Passage::Closed(Obstacle::NoPeer)
            }
            // A successor can start on an operator's word, if the voters that admitted it are gone.
            Passage::Closed(Obstacle::NoPeer)
                if is_new && self.durable.has_history(self.member) =>
            {
                Passage::Closed(Obstacle::Unvouched(self.silent(self.other_voters())))
            }
            Passage::Open { .. } if !is_new => {
                self.obstacle_of_doubt(waited).map_or(passage, Passage::Closed)
            }
            _ => passage,
        };
        let is_too_early =
            !self.durable.is_empty() && !self.durable.can_record(self.member_info.address);
        let may_start = fleet
            .and(if is_too_early { Err(Obstacle::NameTooEarly) } else { Ok(()) })
            .and_then(|()| self.advance_move(now, &passage).map_or(Ok(()), Err));
        let obstacle = match (passage, may_start, self.startup.clone_detector.former_address()) {
            (Passage::Expelled, ..) => return State::Expelled,
            (_, Err(obstacle), _) | (Passage::Closed(obstacle), ..) => obstacle,
            (Passage::Open { alone: false }, _, Some(former)) => Obstacle::Moved(former),
            (Passage::Open { alone }, ..) => {
                self.start_origin(now, alone);
                return self.state;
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

    fn note_obstacle(&mut self, obstacle: Obstacle) {
        if self.startup.obstacle.as_ref() != Some(&obstacle) {
            if obstacle.awaits_answers() {
                self.timers.exchange_now();
            }
            self.startup.obstacle = Some(obstacle.clone());
            self.out.act(Action::Hindered(obstacle));
        }
    }

    /// Makes sure that a newcomer speaks for the fleet of its seeds. A disk that has moved needs no
    /// answer from them.
    fn find_fleet(&mut self, now: Micros) -> Result<(), Obstacle> {
        let knows_peers =
            self.durable.has_history(self.member) || self.startup.former_member.is_some();
        let fleet = match self.seeds.fleet(now, self.durable.fleet()) {
            Err(Obstacle::SilentSeeds) if knows_peers && !self.durable.is_empty() => return Ok(()),
            fleet => fleet?,
        };
        if std::mem::replace(&mut self.out.fleet, fleet) != fleet {
            // The nearest answers first, and catching up begins with that one.
            for seed in self.seeds.members_of(fleet) {
                self.send_summary(seed, Some(Purpose::Exchange), None);
            }
        }
        Ok(())
    }

    fn ask_to_join(&mut self, now: Micros, sponsors: &[Address]) {
        if self.timers.join_at <= now && !sponsors.is_empty() {
            self.timers.join_at = now + RETRY;
            for sponsor in sponsors {
                self.out.send(*sponsor, Message::Join(self.candidate()));
            }
        }
    }

    fn start_origin(&mut self, now: Micros, alone: bool) {
        // The start brings a mark, which must not cover a disk whose doubt is not yet saved.
        if now < self.timers.start_at || !self.consensus.is_saved() {
            return;
        }
        self.timers.start_at = now + RETRY;
        self.startup.alone = alone && self.durable.members().nth(1).is_some();
        self.maintenance.on_started();
        let is_first = !self.durable.has_started(self.member);
        if is_first && self.durable.admitted(self.member).is_some_and(|it| !it.again) {
            // No other run of this member has been admitted, so none can have voted.
            self.consensus.mark_new_member();
        }
        self.startup.clone_detector.on_starting(self.inbox.admitted(), self.startup.trust);
        self.set_clock(now);
        let start = Control::Start { member: self.member, member_info: self.member_info.clone() };
        self.out.act(Action::Author(start));
    }
}
