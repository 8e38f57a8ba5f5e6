//! Collects what the parts want done, after each event and each tick.

use crate::consensus::{self};
use crate::control::{Control, Decree};
use crate::engine::delivery::inbox::Way;
use crate::engine::timers::CHORE_TIMEOUT;
use crate::engine::{ADMISSION, Action, CHORE, Engine, LEAVE, PROBE, STAY, TERM, surroundings};
use crate::ids::Micros;
use crate::overlay::Health;
use crate::wire::Message;

impl Engine {
    pub(super) fn settle(&mut self, now: Micros) {
        self.carry_out_terms(now);
        let health = self.apply_lag.review(now, &self.node.durable);
        self.node
            .overlay
            .set_health(now, if self.node.is_ready() { health } else { Health::Starting });
        let (has_voice, all_declare) = (self.node.has_voice(), self.node.durable.has_format_7());
        self.node.overlay.set_voice(now, has_voice, all_declare);
        for (to, message) in self.node.overlay.take_outgoing() {
            self.node.out.send_on(message.lane(), to, Message::Overlay(message));
        }
        if let Some(peers) = self.node.overlay.take_open() {
            self.node.out.act(Action::KeepOpen(peers));
        }
        for link in self.node.overlay.take_full_links(now) {
            self.node.overlay.set_behind(link.is_mine && self.anti_entropy.is_far_behind(now));
            // If the thin link is the peer's, the fetchers of all other regions share it.
            let overlay = &self.node.overlay;
            let sharers = if overlay.has_thin_link(now) { 1 } else { overlay.region_count() / 2 };
            if let Some(peer) = self.anti_entropy.fetchers.on_full_link(now, link)
                && (sharers <= 1 || self.node.rng.usize(..sharers) == 0)
            {
                self.node.send_summary(peer, Some(self.node.usual_purpose()), None);
            }
        }
        for (from, fragment) in self.node.overlay.take_arrivals().collect::<Vec<_>>() {
            let wanted = fragment.id.origin != self.node.origin
                && self.node.takes(self.inbox.admitted(), &fragment);
            self.anti_entropy.fetchers.on_pushed(now, &fragment, &self.inbox);
            let kept =
                wanted && self.inbox.offer(now, from, &fragment, Way::Pushed, &mut self.node.out);
            if kept {
                self.swarms.join(&mut self.node, &mut self.inbox, now, &fragment, Way::Pushed);
            }
            if kept && !fragment.id.is_provisional() {
                self.apply_lag.watch(now, fragment.id);
                self.together.watch(&mut self.node, now, &fragment);
            }
            if fragment.id.origin != self.node.origin {
                self.anti_entropy.on_pushed(now, from, fragment.data.len());
            }
            self.pushes += 1;
            self.duplicate_pushes += u64::from(!kept);
        }
        let around = surroundings(&self.inbox, &self.node.nearest, &self.node, &self.startup);
        if let Some(ahead) = self.anti_entropy.review_replay(now, &around) {
            self.look_for_donors(now, ahead);
        }
        self.inbox.hold_seals(self.anti_entropy.is_snapshot_running());
        if let Some(txns) = self.inbox.take_sequel(self.anti_entropy.is_snapshot_running()) {
            self.node.out.act(Action::Sequel(txns));
        }
        self.inbox.hold_backlog(now, self.anti_entropy.may_skip_backlog(now));
        self.inbox.set_overrun(self.anti_entropy.is_overrun(now));
        self.inbox.release(now, &mut self.node.out);
        if let Some((from, id)) = self.inbox.take_barred()
            && self.anti_entropy.on_barred(now, from, id)
        {
            self.look_for_donors(now, from);
        }
        self.meeting.attend(&mut self.node, &self.inbox, now);
        self.start_snapshot(now);
        self.together.attend(&mut self.node, now);
        if self.inbox.is_outrun() {
            self.anti_entropy.press(now);
        }
        if self.inbox.has_obstacles() {
            self.anti_entropy.watch(now);
        }
        self.carry_out_consensus(now);
    }

    fn carry_out_terms(&mut self, now: Micros) {
        if let Some(decree) = self.terms.take_proposal() {
            self.consensus.propose(now, TERM, decree, CHORE_TIMEOUT);
        }
        let committed = self.terms.take_committed();
        for txn in &committed {
            self.swarms.push_own(&mut self.node, &mut self.inbox, now, txn);
        }
        for txn in committed.into_iter().chain(self.terms.take_learnt()) {
            self.inbox.on_rebuilt(now, self.node.member_info.address, txn, &mut self.node.out);
        }
    }

    fn carry_out_consensus(&mut self, now: Micros) {
        self.terms.note_vote(&self.node, self.consensus.accepted(&self.node.durable));
        while let Some(output) = self.consensus.poll() {
            match output {
                consensus::Output::Send(to, lane, message) => self.voter_links.send(
                    &mut self.node,
                    &mut self.consensus,
                    &self.admissions,
                    now,
                    (to, lane),
                    message,
                ),
                consensus::Output::SaveVote(vote) => self.node.out.act(Action::SaveVote(vote)),
                // It would overtake the image, as another's would. Consensus offers it again.
                consensus::Output::Publish { decree: Decree::Seal(_), .. }
                    if self.anti_entropy.is_snapshot_running() => {}
                consensus::Output::Publish { number, decree }
                    if self.spreading.leaves_to_others(
                        &self.node,
                        &self.anti_entropy,
                        now,
                        number,
                        &decree,
                    ) =>
                {
                    self.consensus.stand_back(now)
                }
                consensus::Output::Publish { number, decree: Decree::Term(handover) } => {
                    self.consensus.on_publishing(number);
                    self.terms.publish(&mut self.node, number, handover);
                }
                consensus::Output::Done { request: TERM, .. } => self.terms.on_decided(),
                consensus::Output::Publish { number, decree } => {
                    self.consensus.on_publishing(number);
                    self.node.out.act(Action::Author(Control::Decree { number, decree }));
                }
                consensus::Output::Done {
                    request: request @ (CHORE | ADMISSION | PROBE),
                    result,
                } => {
                    self.timers.on_outcome(now, &result);
                    self.admissions.is_proposing &= request != ADMISSION;
                    self.admissions.propose(&self.node, &mut self.consensus, now);
                }
                consensus::Output::Done { request, result } => {
                    let result = result.map_err(|it| {
                        self.voter_links.excuse_running_voters(
                            &self.node,
                            &self.admissions,
                            now,
                            it,
                        )
                    });
                    match request {
                        LEAVE | STAY => {
                            self.leaving.on_outcome(&mut self.node, now, request, result)
                        }
                        _ => self.node.out.act(Action::Decided { request, result }),
                    }
                }
            }
        }
    }
}
