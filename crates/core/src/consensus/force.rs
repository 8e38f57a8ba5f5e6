//! Forced decrees, which pass without a majority. A *survey* first finds out which members still
//! run.

use super::attempt::{self, Attempt};
use super::{Consensus, Output, Refusal};
use crate::control::Decree;
use crate::ids::{Address, MemberId, Micros};

/// The shortest timeout with which [`Consensus::force`] has room to finish another's value first.
pub const FORCE_TIMEOUT: Micros = 5 * attempt::SURVEY;

/// Follows any advice to use force, since a slow member and a lost one look alike.
pub const FORCE_RISK: &str =
    "If they still run, force can fork the fleet, and lose acknowledged writes";

impl Consensus {
    /// Passes a decree with the voters that are left, when most are gone for good. The decree
    /// should unseat those. It is refused while a majority answers, and it first waits for any
    /// newer decree that a member holds and finishes any value that a survivor accepted.
    /// So it is also refused while any member is silent that is neither a voter nor among the `gone`, and while any
    /// of those shows signs of life without answering.
    ///
    /// If the missing voters are only cut off, they can decide the same number differently. The
    /// two sides then ignore each other until one retires the other's members.
    pub fn force(
        &mut self,
        now: Micros,
        request: u64,
        decree: Decree,
        gone: Vec<MemberId>,
        timeout: Micros,
    ) {
        self.enqueue(request, decree, now, timeout, true);
        if let Some(queued) = self.requests.front_mut().filter(|it| it.id == request) {
            queued.gone = gone;
        }
    }

    /// A peer's summary shows a later decree. Force would give that number to another, so it is
    /// refused, unless it was told that this member is gone.
    pub fn on_peer_ahead(&mut self, member: MemberId, address: Address) {
        if self.requests.front().is_some_and(|it| !it.gone.contains(&member))
            && let Some(survey) = self.attempt.as_mut().and_then(Attempt::as_survey)
        {
            survey.ahead = Some(address);
            survey.awaited.remove(&member);
        }
    }

    /// A member's summary shows no later decree, which is all that force asks of one that is no voter.
    pub fn on_peer_level(&mut self, member: MemberId) {
        if let Some(survey) = self.attempt.as_mut().and_then(Attempt::as_survey) {
            survey.awaited.remove(&member);
        }
    }

    /// A voter's summary shows it running, and in this slot. It may have accepted a decree that has
    /// passed, so force needs its answer, unless it was told that this member is gone.
    pub fn on_voter_running(&mut self, member: MemberId, address: Address) {
        if self.requests.front().is_some_and(|it| !it.justified && !it.gone.contains(&member))
            && let Some(survey) = self.attempt.as_mut().and_then(Attempt::as_survey)
        {
            survey.running.insert(member, address);
        }
    }

    /// These members of this side show signs of life. A slow one can still decide with others that are
    /// as slow, so force needs its answer, even if it was told that this member is gone.
    pub fn on_alive(
        &mut self,
        members: impl Iterator<Item = (MemberId, Address)>,
        voters: &[MemberId],
    ) {
        if let Some(request) = self.requests.front().filter(|it| !it.justified)
            && let Some(survey) = self.attempt.as_mut().and_then(Attempt::as_survey)
        {
            survey.alive = members
                .filter(|(id, _)| voters.contains(id) || request.gone.contains(id))
                .collect();
        }
    }

    /// Whether a forced request is waiting.
    pub fn is_forcing(&self) -> bool {
        self.requests.front().is_some_and(|it| it.forced)
    }

    /// If a survey has run long enough for answers to come, the members that have given none.
    pub fn unsurveyed(&mut self, now: Micros) -> Option<Vec<MemberId>> {
        let attempt = self.attempt.as_mut()?;
        attempt.as_survey()?;
        let quorum_round = &attempt.quorum_round;
        let is_silent = |id: &MemberId| {
            !quorum_round.answers.contains_key(id) && !quorum_round.elsewhere.contains_key(id)
        };
        (now >= quorum_round.started + attempt::SURVEY / 6)
            .then(|| quorum_round.asked.iter().copied().filter(is_silent).collect())
    }

    pub(super) fn refuse_force(&mut self, refusal: Refusal) {
        if let Some(request) = self.requests.pop_front_if(|request| !request.justified) {
            self.out.push(Output::Done { request: request.id, result: Err(refusal) });
        }
    }
}
