//! Lets this node leave its fleet: it gives [notice](crate::fleet_state), or withdraws it.

use std::collections::BTreeSet;

use crate::consensus::{Candidate, Consensus, Presence, Refusal, desired_voters, majority};
use crate::control::{Control, Decree, Leaver};
use crate::engine::acks::handover::Handover;
use crate::engine::node::Node;
use crate::engine::{Action, LEAVE, STAY, State};
use crate::ids::{MILLI, MemberId, Micros, SECOND, TxnId};
use crate::txn::Txn;
use crate::wire::Purpose;

/// How long the voters have to show that they can decide, and to call a notice off.
const VOTE_TIME: Micros = 5 * SECOND;
/// How long it waits while too few members are up, and staying, for it to give up its seat.
const NOBODY_STAYS: Micros = 3 * SECOND;
const STEP: Micros = 100 * MILLI;

#[derive(Debug, Default)]
pub struct Leaving {
    wish: Option<Wish>,
    /// The decree that this run's latest notice names.
    notice: Option<u64>,
    /// That notice's transaction, once it is written.
    written: Option<TxnId>,
    is_calling_off: bool,
    has_left: bool,
    step_at: Micros,
}

#[derive(Debug)]
struct Wish {
    request: u64,
    step: Step,
    expires: Micros,
    /// The members that have been heard from since the request.
    heard: BTreeSet<MemberId>,
    /// It has resigned, and has yet to call the voters that followed.
    awaits_successors: bool,
    has_resigned: bool,
}

#[derive(Debug)]
enum Step {
    /// A notice stops its node's writes until the voters decide, so they must be in reach first.
    CallingVoters,
    /// When it last seemed able to give up its seat.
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

    /// A notice counts from the moment at which the writer is asked for it.
    pub fn has_given_notice(&self, node: &Node) -> bool {
        let is_asked = self.notice.is_some_and(|it| !node.durable.is_called_off(it));
        node.durable.is_leaving(node.member) || self.wish.is_some() && is_asked
    }

    pub fn leave(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        request: u64,
        timeout: Micros,
    ) {
        let refusal = match () {
            () if !node.has_voice() || self.wish.is_some() => Refusal::Busy,
            () if !node.durable.has_format_5() => Refusal::Stale,
            () if node.durable.members().nth(1).is_none() => Refusal::NobodyStays,
            () => {
                let expires = now.saturating_add(timeout);
                let heard = BTreeSet::new();
                self.wish = Some(Wish {
                    request,
                    step: Step::CallingVoters,
                    expires,
                    heard,
                    awaits_successors: false,
                    has_resigned: false,
                });
                return consensus.catch_up(now, LEAVE, VOTE_TIME.min(timeout));
            }
        };
        node.out.act(Action::Decided { request, result: Err(refusal) });
    }

    pub fn on_heard(&mut self, member: MemberId) {
        if let Some(wish) = &mut self.wish {
            wish.heard.insert(member);
        }
    }

    /// One of the two requests that it makes of consensus has ended.
    pub fn on_outcome(
        &mut self,
        node: &mut Node,
        now: Micros,
        request: u64,
        result: Result<u64, Refusal>,
    ) {
        match (request, result, &mut self.wish) {
            (STAY, ..) => self.is_calling_off = false,
            (_, Ok(_), Some(wish)) => (wish.step, self.step_at) = (Step::Waiting(now), now),
            (_, Err(refusal), _) => self.end_wish(node, Err(refusal)),
            _ => {}
        }
    }

    /// A voter shows leavers that it has their notices before it votes, since it may not talk to them later.
    pub fn on_control(&mut self, node: &mut Node, txn: &Txn) {
        let (held, id) = (&node.durable, txn.id());
        let author = match txn.control() {
            Some(Control::Notice { .. }) if id.origin == node.origin => {
                return self.written = Some(id);
            }
            Some(Control::Notice { .. }) => held.origins().get(&id.origin).map(|it| it.member),
            Some(Control::Decree { decree: Decree::Voters(_), .. }) => None,
            _ => return,
        };
        if held.voters().contains(&node.member) {
            let is_told = |id| id != node.member && author.is_none_or(|it| it == id);
            let leavers = held.members().filter(|(id, _)| is_told(*id) && held.is_leaving(*id));
            for leaver in Vec::from_iter(leavers.map(|(_, it)| it.member_info.address)) {
                node.send_summary(leaver, None, None);
            }
        }
    }

    pub fn on_leavers(&mut self, node: &mut Node, batch: &[Leaver]) {
        if batch.iter().any(|it| it.notice.origin == node.origin) {
            self.depart(node);
        }
    }

    fn depart(&mut self, node: &mut Node) {
        self.has_left = true;
        self.end_wish(node, Ok(node.durable.decree_number()));
        node.out.act(Action::Left);
    }

    fn end_wish(&mut self, node: &mut Node, result: Result<u64, Refusal>) {
        if let Some(Wish { request, has_resigned, .. }) = self.wish.take() {
            // These say that nothing has changed, but its seat may be gone.
            let result = result.map_err(|why| match why {
                Refusal::NoMajority { .. } | Refusal::TooFewLeft if has_resigned => {
                    Refusal::Undecided
                }
                why => why,
            });
            node.out.act(Action::Decided { request, result });
        }
    }

    pub fn tick(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        handover: &Handover,
        now: Micros,
    ) {
        self.step_at = now + STEP;
        if node.state == State::Expelled && self.wish.is_some() {
            // After an eviction, peers talk to no retired member, so it may never see the decree.
            return match self.written {
                Some(notice) if is_with_most_voters(node, handover, notice) => self.depart(node),
                _ => self.end_wish(node, Err(Refusal::Undecided)),
            };
        }
        let Some(mut wish) = self.wish.take() else {
            set_resigned(node, false);
            return self.call_off(node, consensus, now, node.durable.stay(node.member));
        };
        let standing = self.notice.filter(|it| !node.durable.is_called_off(*it));
        let mut refusal = None;
        match &mut wish.step {
            Step::CallingVoters => {}
            Step::Waiting(since) => {
                let obstacle = successors(node).err();
                if obstacle.is_none() {
                    *since = now;
                }
                if now >= wish.expires.min(*since + NOBODY_STAYS) {
                    let why = obstacle.unwrap_or(Refusal::Busy);
                    (wish.step, wish.expires) = (Step::CallingOff(why), now + VOTE_TIME);
                } else if standing.is_some() {
                    ask_a_voter(node);
                } else if obstacle.is_none() {
                    self.approach_notice(node, consensus, now, &mut wish);
                }
            }
            Step::CallingOff(why) => match standing {
                None => refusal = Some(why.clone()),
                Some(_) if now >= wish.expires => refusal = Some(Refusal::Undecided),
                Some(after) => self.call_off(node, consensus, now, Some(Decree::Stay { after })),
            },
        }
        self.wish = Some(wish);
        refusal.into_iter().for_each(|refusal| self.end_wish(node, Err(refusal)));
    }

    /// Gives up its seat, has the new voters show that they can decide and take over its term, and only then gives
    /// notice.
    fn approach_notice(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        wish: &mut Wish,
    ) {
        if node.durable.voters().contains(&node.member) {
            (wish.awaits_successors, wish.has_resigned) = (true, true);
            set_resigned(node, true);
        } else if std::mem::take(&mut wish.awaits_successors) {
            wish.step = Step::CallingVoters;
            consensus.catch_up(now, LEAVE, VOTE_TIME.min(wish.expires - now));
        } else if !node.durable.is_acceptor(node.member) {
            self.give_notice_once_heard(node, &wish.heard);
        }
    }

    /// Failure detection lags, and a notice ends reads until a decree answers it. So most of the voters
    /// that would remain must first show that they still run.
    fn give_notice_once_heard(&mut self, node: &mut Node, heard: &BTreeSet<MemberId>) {
        let seated = successors(node).unwrap_or_default();
        if seated.is_empty() || seated.intersection(heard).count() >= majority(seated.len()) {
            return self.give_notice(node);
        }
        let silent = seated.difference(heard).filter_map(|id| node.durable.member(*id));
        for address in Vec::from_iter(silent.map(|it| it.member_info.address)) {
            node.send_summary(address, Some(Purpose::Exchange), None);
        }
    }

    fn give_notice(&mut self, node: &mut Node) {
        let decree = node.durable.decree_number();
        (self.notice, self.written) = (Some(decree), None);
        node.out.act(Action::Author(Control::Notice { decree }));
    }

    fn call_off(
        &mut self,
        node: &Node,
        consensus: &mut Consensus,
        now: Micros,
        stay: Option<Decree>,
    ) {
        if let Some(stay) = stay.filter(|_| node.has_voice() && !self.is_calling_off) {
            self.is_calling_off = true;
            consensus.propose(now, STAY, stay, VOTE_TIME);
        }
    }
}

fn set_resigned(node: &mut Node, resigns: bool) {
    if node.durable.has_resigned(node.member) != resigns {
        node.out.act(Action::Author(Control::Resigns(resigns)));
    }
}

fn is_with_most_voters(node: &Node, handover: &Handover, notice: TxnId) -> bool {
    let held = &node.durable;
    let staying = held.voters().iter().filter(|id| !held.is_leaving(**id));
    let holders = staying.filter(|id| handover.is_held_by(**id, notice)).count();
    let seats = held.voters().iter().filter(|id| **id != node.member).count();
    held.is_leaving(node.member) && holders >= majority(seats)
}

/// Pushes stop at a retirement, so it may have to pull its own.
fn ask_a_voter(node: &mut Node) {
    let voter = node.rng.choice(node.durable.voters()).filter(|id| **id != node.member);
    if let Some(voter) = voter.and_then(|id| node.durable.member(*id)) {
        node.send_summary(voter.member_info.address, Some(Purpose::Exchange), None);
    }
}

/// The voters that must be seated for this node to lose its seat, if it has one. No decree seats
/// voters of which too few are running.
fn successors(node: &Node) -> Result<BTreeSet<MemberId>, Refusal> {
    let (held, running) = (&node.durable, node.running_members());
    let voters = BTreeSet::from_iter(held.voters().iter().copied());
    if !voters.contains(&node.member) {
        return Ok(BTreeSet::new());
    }
    let presence = |id| if running.contains(&id) { Presence::Up } else { Presence::Away };
    let staying: Vec<_> = (held.members())
        .filter(|(id, _)| *id != node.member && !held.wants_no_seat(*id))
        .map(|(id, it)| Candidate { id, region: &it.member_info.region, presence: presence(id) })
        .collect();
    if staying.iter().all(|it| it.presence != Presence::Up) {
        return Err(Refusal::NobodyStays);
    }
    let seated = desired_voters(&voters, &staying);
    if seated.intersection(&running).count() < majority(seated.len()) {
        return Err(Refusal::TooFewLeft);
    }
    Ok(seated)
}
