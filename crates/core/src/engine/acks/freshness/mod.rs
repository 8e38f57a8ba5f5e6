//! Measures how stale this node may be.
//!
//! The node is fresh as of time T if it holds all that a majority of the voters held at T. To find
//! such a time, it asks peers for their positions. Once it has reached a peer's position, it holds
//! all that the peer held when the question was sent. No two clocks need to agree on the time of
//! day. The figure that clients get also counts the [`claims`] that voters have only saved.
//!
//! The voters cannot answer every node of a large fleet. So one node of each group asks them. The
//! others ask that one, which also says how stale it is itself. A node that is not kept fresh in
//! this way asks the voters too.
//!
//! A position grows with the fleet, so few of them may cross a thin link. Asking less never makes a node
//! seem fresher than it is.

pub(super) mod claims;
mod elapsed;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use self::claims::{Claims, is_in_doubt};
use self::elapsed::Elapsed;
use crate::consensus::{Consensus, majority};
use crate::engine::Now;
use crate::engine::node::Node;
use crate::fleet_state::{Awaited, FleetState};
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::term::Bundle;
use crate::wire::Message;
use crate::wire::abridged::WORTH_ABRIDGING;
use crate::wire::freshness::{Answer, Extra, PeerTime, Question, SavedClaims};

const PERIOD: Micros = SECOND;
/// How often positions that have not been reached are looked at again.
const LOOK: Micros = 100 * MILLI;
/// A node that is staler than this no longer relies on its group alone.
const RELIES_WITHIN: Micros = 2500 * MILLI;
/// While it is fresher than this, its last round of questions was enough.
const THRIFTY_WITHIN: Micros = 1500 * MILLI;
/// A node that is stale behind its thin link asks the voters this many times less often.
const BEHIND_THRIFT: usize = 4;
/// How long a voter is spared that has said that its link is thin.
const SPARING: Micros = 60 * SECOND;

/// The most positions of one peer that are kept until they are reached.
const MAX_AHEAD: usize = 16;

/// Its deadlines are on the steady clock, and all its other times on `clock`.
#[derive(Debug, Default)]
pub struct Freshness {
    clock: Elapsed,
    fresh_at: Option<Micros>,
    /// For each peer that was asked, the latest answer whose position this node has reached.
    reached: BTreeMap<MemberId, Said>,
    /// Answers whose positions have not been reached, oldest first.
    ahead: BTreeMap<MemberId, VecDeque<(Said, Awaited)>>,
    claims: Claims,
    /// The voters with thin links, and until when that counts.
    spared: BTreeMap<MemberId, Micros>,
    ask_at: Micros,
    asked_after_boot: Micros,
    look_at: Option<Micros>,
}

#[derive(Clone, Copy, Debug)]
struct Said {
    asked_at: Micros,
    decree: (u64, u64),
    stale: Option<Micros>,
    may_share_seat: bool,
    claims: SavedClaims,
}

impl Freshness {
    pub fn deadline(&self) -> Micros {
        self.look_at.map_or(self.ask_at, |at| at.min(self.ask_at))
    }

    fn look(&mut self, now: Now, me: Me, fleet_state: &FleetState) {
        self.ahead.retain(|peer, answers| {
            let is_reached = |(said, position): &mut (Said, Awaited)| {
                let (number, digest) = said.decree;
                number <= fleet_state.decree_number()
                    && !fleet_state.has_forked_from(number, digest)
                    && position.is_held_by(fleet_state)
            };
            // A peer's disk may have been replaced, and an early position so never be reached.
            if let Some(last) = answers.iter_mut().rposition(is_reached) {
                let said = answers[last].0;
                answers.drain(..=last);
                let latest = self.reached.entry(*peer).or_insert(said);
                *latest = std::cmp::max_by_key(*latest, said, |it| it.asked_at);
                let fresh_at = said.stale.and_then(|stale| said.asked_at.checked_sub(stale));
                self.fresh_at = self.fresh_at.max(fresh_at);
                self.claims.add(*peer, said);
            }
            !answers.is_empty() && fleet_state.member(*peer).is_some()
        });
        self.reached.retain(|peer, _| fleet_state.member(*peer).is_some());
        self.clock.keep_only(|peer| fleet_state.member(peer).is_some());
        let time = self.clock.read(now);
        self.claims.look(time, me, fleet_state);
        self.fresh_at = self.fresh_at.max(self.by_voters(time, me, fleet_state));
        self.claims.fresh_at = self.fresh_with_claims(time, me, fleet_state);
        let is_waiting = !self.ahead.is_empty() || self.claims.is_waiting();
        self.look_at = is_waiting.then_some(now.steady + LOOK);
    }

    fn by_voters(&self, time: Micros, me: Me, fleet_state: &FleetState) -> Option<Micros> {
        self.by_majority(&self.reached, Some(time), me, fleet_state)
    }

    fn fresh_with_claims(&self, time: Micros, me: Me, fleet_state: &FleetState) -> Option<Micros> {
        let own = self.claims.applied_by(time, me);
        self.claims.fresh_at.max(self.by_majority(&self.claims.reached, own, me, fleet_state))
    }

    /// The latest time for which most voters vouch, by the others' answers and by its `own` word.
    fn by_majority(
        &self,
        reached: &BTreeMap<MemberId, Said>,
        own: Option<Micros>,
        me: Me,
        fleet_state: &FleetState,
    ) -> Option<Micros> {
        if self.doubted(me.id, fleet_state).next().is_some() {
            return None;
        }
        let held_at = |id: &MemberId| match *id == me.id {
            true => own.filter(|_| me.is_witness).map(|at| (at, me.may_share_seat)),
            false => reached.get(id).map(|said| (said.asked_at, said.may_share_seat)),
        };
        let seats = fleet_state.voters().len();
        let mut times: Vec<_> = fleet_state.voters().iter().filter_map(held_at).collect();
        times.sort_unstable();
        // A voter that may be a clone counts only beside all the others.
        let by_all = times.first().filter(|_| times.len() == seats);
        let by_most = times.iter().rev().filter(|(_, may_share)| !may_share).nth(seats / 2);
        by_all.max(by_most).map(|(time, _)| *time)
    }

    /// The voters that force unseated, and that have not shown that they know it. They may only be
    /// cut off, and go on as the majority.
    fn doubted(&self, me: MemberId, fleet_state: &FleetState) -> impl Iterator<Item = MemberId> {
        let knows = |id, number| self.reached.get(&id).is_some_and(|it| it.decree.0 >= number);
        fleet_state
            .unseated()
            .filter(move |&(id, number)| id != me && !knows(id, number))
            .map(|it| it.0)
    }
}

#[derive(Clone, Copy)]
struct Me<'a> {
    id: MemberId,
    /// False while the voters may have changed without its knowing. Every majority of the old
    /// voters includes one that accepted the change, so none can vouch for a later moment.
    /// Also false while it may be a clone, whose original holds more, or an image, which may have
    /// forgotten such a change.
    is_witness: bool,
    may_share_seat: bool,
    /// The last claim that it has saved, and not applied.
    claim: Option<&'a Arc<Bundle>>,
}

impl Freshness {
    /// By what the voters have applied. It tells whether the node is in touch with them, and keeps up.
    pub fn staleness(&self, node: &Node, consensus: &Consensus, now: Now) -> Option<Micros> {
        let time = self.clock.at(now);
        let by_voters = self.by_voters(time, as_witness(node, consensus), &node.durable);
        let fresh_at = self.fresh_at.max(by_voters).filter(|_| node.is_ready())?;
        Some(time.saturating_sub(fresh_at))
    }

    /// By what they have applied or saved. It tells how old an acknowledged write may be that the node lacks.
    pub fn staleness_with_claims(
        &self,
        node: &Node,
        consensus: &Consensus,
        now: Now,
    ) -> Option<Micros> {
        let time = self.clock.at(now);
        let fresh_at = self.fresh_with_claims(time, as_witness(node, consensus), &node.durable);
        Some(time.saturating_sub(fresh_at.filter(|_| node.is_ready())?))
    }

    pub fn doubted_voters(&self, node: &Node) -> Vec<MemberId> {
        self.doubted(node.member, &node.durable).collect()
    }

    pub fn tick(&mut self, node: &mut Node, consensus: &Consensus, now: Now) {
        self.look(now, as_witness(node, consensus), &node.durable);
        self.review_start(node, consensus, now);
        if now.steady < self.ask_at {
            return;
        }
        self.ask_at = now.steady + if node.is_ready() { PERIOD } else { LOOK };
        let question = Question { run: node.origin.0 as u32, asked_at: self.clock.at(now) };
        if !node.is_ready() {
            if let Some(reboot) = &node.reboot
                && now.steady >= reboot.at.max(self.asked_after_boot) + PERIOD / 2
            {
                self.asked_after_boot = now.steady;
                reboot
                    .peers
                    .iter()
                    .for_each(|it| node.out.send(*it, Message::AskPosition(question)));
            }
            return;
        }
        let head = node.head_of_group().filter(|head| *head != node.member);
        let staleness = self.staleness(node, consensus, now).unwrap_or(Micros::MAX);
        // A region that is behind its thin link is stale as a whole, and their answers would keep it so.
        let is_thrifty = are_positions_dear(node, now.steady);
        let sharers =
            if is_thrifty && head.is_some() { node.overlay.sharers(now.steady) } else { 1 };
        let is_behind = is_thrifty && !self.ahead.is_empty();
        let one_in = sharers * if is_behind { BEHIND_THRIFT } else { 1 };
        let relies = head.is_some() && staleness < RELIES_WITHIN
            || staleness >= THRIFTY_WITHIN && one_in > 1 && node.rng.usize(..one_in) > 0;
        let mut asked = BTreeSet::from_iter(head.into_iter().chain(self.doubted_voters(node)));
        if !relies {
            asked.extend(self.voters_to_ask(node, now.steady, staleness < THRIFTY_WITHIN));
        }
        for member in asked.into_iter().filter_map(|id| node.durable.member(id)) {
            node.out.send(member.member_info.address, Message::AskPosition(question));
        }
    }

    /// All the others. But while a majority `is_enough`, it leaves out a minority that lies beyond thin links.
    fn voters_to_ask(&mut self, node: &Node, now: Micros, is_enough: bool) -> Vec<MemberId> {
        self.spared.retain(|_, until| now < *until);
        let seats = node.durable.voters();
        let mut others = Vec::from_iter(seats.iter().copied().filter(|it| *it != node.member));
        let is_abroad = |id: &MemberId| {
            let member = node.durable.member(*id);
            member.is_some_and(|it| node.member_info.is_in_other_region(&it.member_info))
        };
        let is_home_thin = are_positions_dear(node, now);
        let is_dear =
            |id: &MemberId| (is_home_thin || self.spared.contains_key(id)) && is_abroad(id);
        let last_asked =
            |id: &MemberId| self.reached.get(id).map(|it| (!it.may_share_seat, it.asked_at));
        others.sort_by_key(|id| (!is_dear(id), !self.spared.contains_key(id), last_asked(id)));
        let most = if is_enough { seats.len() - majority(seats.len()) } else { 0 };
        others.split_off(others.iter().take(most).take_while(|id| is_dear(id)).count())
    }

    pub fn position_for(
        &self,
        node: &Node,
        consensus: &Consensus,
        now: Now,
        question: Question,
    ) -> Option<Message> {
        let me = as_witness(node, consensus);
        (node.is_ready() && me.is_witness).then(|| {
            let stale = self.staleness(node, consensus, now);
            let claims = SavedClaims {
                last: me.claim.map(|it| it.stamp),
                stale: self.staleness_with_claims(node, consensus, now),
            };
            Message::Position(Answer {
                question,
                position: node.durable.position(),
                decree: (node.durable.decree_number(), node.durable.latest_digest()),
                stale,
                time: PeerTime { run: node.origin.0 as u32, steady: now.steady },
                may_share_seat: node.may_share_seat(),
                extra: Extra {
                    has_thin_link: are_positions_dear(node, now.steady),
                    claims: (claims != SavedClaims { last: None, stale }).then_some(claims),
                },
            })
        })
    }

    pub fn on_position(
        &mut self,
        node: &Node,
        consensus: &Consensus,
        now: Now,
        peer: MemberId,
        answer: Answer,
    ) {
        let Answer { question: Question { run, asked_at }, position, decree, stale, time, .. } =
            answer;
        let may_share_seat = answer.may_share_seat;
        let (me, freshness) = (as_witness(node, consensus), self);
        let heard_at = freshness.clock.read(now);
        if run != node.origin.0 as u32 || asked_at > heard_at || node.durable.member(peer).is_none()
        {
            return;
        }
        if answer.extra.has_thin_link {
            freshness.spared.insert(peer, now.steady + SPARING);
        }
        let in_step = freshness.clock.compare(peer, time, asked_at, heard_at);
        if freshness.clock.at(now) > heard_at {
            // This machine stood still, so every answer so far has aged.
            freshness.ask_at = now.steady;
        }
        // A peer that stood still may not know that yet.
        let stale = stale.filter(|stale| *stale <= in_step);
        let mut claims = answer.extra.claims.unwrap_or(SavedClaims { last: None, stale });
        claims.stale = claims.stale.filter(|stale| *stale <= in_step);
        let answers = freshness.ahead.entry(peer).or_default();
        if answers.len() == MAX_AHEAD {
            // Those that are left stay spread over all the time for which the node is behind.
            let gap = |at: &usize| answers[at + 1].0.asked_at.abs_diff(answers[at - 1].0.asked_at);
            (1..MAX_AHEAD - 1).min_by_key(gap).and_then(|at| answers.remove(at));
        }
        answers.push_back((
            Said { asked_at, decree, stale, may_share_seat, claims },
            Awaited::new(position.into()),
        ));
        freshness.look(now, me, &node.durable);
        if node.reboot.is_some() {
            freshness.look_at = Some(now.steady);
        }
    }

    fn review_start(&self, node: &mut Node, consensus: &Consensus, now: Now) {
        let is_since = |fresh_at: Option<Micros>, at: Micros| {
            fresh_at.is_some_and(|it| self.clock.at(now).saturating_sub(it) <= now.steady - at)
        };
        node.reboot.take_if(|it| is_since(self.claims.fresh_at, it.at));
        // A voter recovers its votes only from those that know its address.
        let is_known = consensus.recovered() || !node.may_share_seat();
        node.moved_at.take_if(|at| is_known && is_since(self.fresh_at, *at));
    }
}

/// Whether its region has a thin link, and the fleet so many origins that positions matter there.
fn are_positions_dear(node: &Node, now: Micros) -> bool {
    node.overlay.has_thin_link(now) && node.durable.origins().len() >= WORTH_ABRIDGING
}

fn as_witness<'a>(node: &'a Node, consensus: &Consensus) -> Me<'a> {
    let is_witness = !consensus.may_change_voters(&node.durable)
        && !node.may_be_clone()
        && node.trust.is_proven();
    let claim = node.saved_claim.as_ref().filter(|it| is_in_doubt(it, &node.durable));
    Me { id: node.member, is_witness, may_share_seat: node.may_share_seat(), claim }
}
