//! A node's own way out of its fleet: giving [notice](crate::fleet_state), and taking it back.

use crate::consensus::Refusal;
use crate::control::{Control, Decree, Leaver};
use crate::engine::{Action, Engine, LEAVE, STAY, State};
use crate::ids::{MILLI, Micros, SECOND};
use crate::wire::Purpose;

/// How long the voters have to show that they can decide, and to call a notice off.
const VOTE_TIME: Micros = 5 * SECOND;
/// How long it waits for another member to take its seat, while all that are up are leaving too.
const NOBODY_STAYS: Micros = 3 * SECOND;
const STEP: Micros = 100 * MILLI;

#[derive(Debug, Default)]
pub struct Leaving {
    wish: Option<Wish>,
    /// The decree that this run's latest notice names, and the version that it has or follows.
    notice: Option<(u64, u64)>,
    is_calling_off: bool,
    has_left: bool,
    step_at: Micros,
}

#[derive(Debug)]
struct Wish {
    request: u64,
    step: Step,
    expires: Micros,
}

#[derive(Debug)]
enum Step {
    /// A notice stops its node's writes until the voters decide, so they must be in reach first.
    CallingVoters,
    /// Since when another member has last been seen to stay.
    Waiting(Micros),
    CallingOff(Refusal),
}

impl Leaving {
    pub fn deadline(&self) -> Option<Micros> {
        self.wish.as_ref().map(|_| self.step_at)
    }

    /// Whether the node has no use for a snapshot, if it is told that it is retired.
    pub fn expects_retirement(&self) -> bool {
        self.has_left || self.wish.is_some() && self.notice.is_some()
    }
}

impl Engine {
    pub(in crate::engine) fn leave(&mut self, now: Micros, request: u64, timeout: Micros) {
        let refusal = match () {
            () if !self.has_voice() || self.leaving.wish.is_some() => Refusal::Busy,
            () if !self.durable.has_format_4() => Refusal::Stale,
            () if self.durable.members().nth(1).is_none() => Refusal::NobodyStays,
            () => {
                let expires = now.saturating_add(timeout);
                self.leaving.wish = Some(Wish { request, step: Step::CallingVoters, expires });
                return self.consensus.catch_up(now, LEAVE, VOTE_TIME.min(timeout));
            }
        };
        self.out.act(Action::Decided { request, result: Err(refusal) });
    }

    /// One of the two requests that it makes of consensus has ended.
    pub(in crate::engine) fn on_leaving_outcome(
        &mut self,
        now: Micros,
        request: u64,
        result: Result<u64, Refusal>,
    ) {
        match (request, result, &mut self.leaving.wish) {
            (STAY, ..) => self.leaving.is_calling_off = false,
            (_, Ok(_), Some(wish)) => (wish.step, self.leaving.step_at) = (Step::Waiting(now), now),
            (_, Err(refusal), _) => self.end_wish(Err(refusal)),
            _ => {}
        }
    }

    pub(in crate::engine) fn on_leavers(&mut self, batch: &[Leaver]) {
        self.handover.on_leavers();
        if batch.iter().any(|it| it.notice.origin == self.origin) {
            self.depart();
        }
    }

    fn depart(&mut self) {
        self.leaving.has_left = true;
        self.end_wish(Ok(self.durable.decree_number()));
        self.out.act(Action::Left);
    }

    fn end_wish(&mut self, result: Result<u64, Refusal>) {
        if let Some(Wish { request, .. }) = self.leaving.wish.take() {
            self.out.act(Action::Decided { request, result });
        }
    }

    pub(in crate::engine) fn tick_leaving(&mut self, now: Micros) {
        self.leaving.step_at = now + STEP;
        if self.state == State::Expelled && self.leaving.wish.is_some() {
            // After an eviction, peers talk to no retired member, so it may never see the decree.
            let is_taken = |(_, version)| self.held_by_peers().get(&self.origin) > Some(&version);
            return match self.leaving.notice {
                Some(it) if is_taken(it) && self.durable.is_leaving(self.member) => self.depart(),
                _ => self.end_wish(Err(Refusal::Undecided)),
            };
        }
        let Some(mut wish) = self.leaving.wish.take() else {
            return self.call_off(now, self.durable.stay(self.member));
        };
        let standing = self.leaving.notice.filter(|it| !self.durable.is_called_off(it.0));
        let mut refusal = None;
        match &mut wish.step {
            Step::CallingVoters => {}
            Step::Waiting(since) => {
                if self.may_hand_over() {
                    *since = now;
                }
                if now >= wish.expires.min(*since + NOBODY_STAYS) {
                    let why = if *since < now { Refusal::NobodyStays } else { Refusal::Busy };
                    (wish.step, wish.expires) = (Step::CallingOff(why), now + VOTE_TIME);
                } else if standing.is_none() {
                    self.give_notice();
                } else {
                    self.ask_a_voter();
                }
            }
            Step::CallingOff(why) => match standing {
                None => refusal = Some(why.clone()),
                Some(_) if now >= wish.expires => refusal = Some(Refusal::Undecided),
                Some((after, _)) => self.call_off(now, Some(Decree::Stay { after })),
            },
        }
        self.leaving.wish = Some(wish);
        refusal.into_iter().for_each(|refusal| self.end_wish(Err(refusal)));
    }

    /// Whether it has no seat, or some member that is up could take that.
    fn may_hand_over(&self) -> bool {
        let stays = |id| id != self.member && !self.durable.is_leaving(id) && self.is_running(id);
        !self.durable.voters().contains(&self.member)
            || self.durable.members().any(|it| stays(it.0))
    }

    fn give_notice(&mut self) {
        let decree = self.durable.decree_number();
        self.leaving.notice = Some((decree, self.durable.version(self.origin)));
        self.out.act(Action::Author(Control::Notice { decree }));
    }

    /// Pushes stop at a retirement, so it may have to pull its own.
    fn ask_a_voter(&mut self) {
        let voter = self.rng.choice(self.durable.voters()).filter(|id| **id != self.member);
        if let Some(voter) = voter.and_then(|id| self.durable.member(*id)) {
            self.send_summary(voter.member_info.address, Some(Purpose::Exchange), None);
        }
    }

    fn call_off(&mut self, now: Micros, stay: Option<Decree>) {
        if let Some(stay) = stay.filter(|_| self.has_voice() && !self.leaving.is_calling_off) {
            self.leaving.is_calling_off = true;
            self.consensus.propose(now, STAY, stay, VOTE_TIME);
        }
    }
}
