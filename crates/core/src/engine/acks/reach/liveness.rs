//! Which members this node may call dead.
//!
//! The overlay's word is enough to route round a peer, but it only makes a member a *suspect* here:
//! a rumour may come from a node that was cut off, and one link may lose packets. A suspect is dead
//! once it has answered neither this node's pings nor a question that the voters and its own region
//! pass on, while a majority of the voters kept answering that question. While nobody is suspected,
//! and once the suspects are dead, nothing is sent.

use std::collections::{BTreeMap, BTreeSet};

use super::witnesses::Witnesses;
use crate::engine::{Engine, Now};
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::token::Token;
use crate::wire::reach::Subject;

/// A node that is staler than this cannot tell whether its peers are down or it is cut off.
const KNOWS_WITHIN: Micros = 5 * SECOND;
/// The least time between rounds.
const ROUND: Micros = 400 * MILLI;
/// Most false rumours end at a ping, so the voters are not asked before it has had this long.
const PING_TIME: Micros = 900 * MILLI;
/// By then the voters that this node reaches have answered.
const DIRECT_TIME: Micros = 2400 * MILLI;
/// How long the answer of a member counts while it stays a suspect.
const VOUCHED: Micros = 3 * SECOND;
/// How many of a suspect's region are asked for it.
const NEIGHBOURS: usize = 2;
/// The most suspects that one round takes up. A heal can bring a rumour about every member.
const BATCH: usize = 16;

#[derive(Debug, Default)]
pub struct Liveness {
    /// Those that the overlay took to be running at the last round.
    running: BTreeSet<MemberId>,
    suspects: BTreeMap<MemberId, Suspect>,
    /// By ticket.
    inquiries: BTreeMap<u64, Inquiry>,
    round_at: Micros,
}

#[derive(Debug)]
struct Suspect {
    /// The latest that was known.
    is_alive: Option<bool>,
    step: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Due(Micros),
    /// The inquiry with this ticket asks for it.
    Asked(u64),
    /// It was found dead when it had denied this many rumours. It may deny another through peers
    /// that reach it, though this node does not.
    Closed(u32),
}

#[derive(Debug)]
struct Inquiry {
    began: Micros,
    is_relayed: bool,
    witnesses: Witnesses,
}

impl Liveness {
    pub fn on_present(&mut self, now: Micros, ticket: u64, present: &[MemberId]) {
        let Some(inquiry) = self.inquiries.get_mut(&ticket) else { return };
        for member in present {
            inquiry.witnesses.note(now, *member);
            if let Some(suspect) = self.suspects.get_mut(member) {
                *suspect = Suspect { is_alive: Some(true), step: Step::Due(now + VOUCHED) };
            }
        }
    }
}

fn can_tell(staleness: Option<Micros>) -> bool {
    staleness.is_some_and(|stale| stale <= KNOWS_WITHIN)
}

impl Engine {
    /// Whether each member is alive, given this node's [`staleness`](Self::staleness). One of which
    /// it cannot tell is left out.
    pub fn liveness(&self, staleness: Option<Micros>) -> BTreeMap<MemberId, bool> {
        if !can_tell(staleness) {
            return BTreeMap::new();
        }
        let Liveness { running, suspects, .. } = &self.reach.liveness;
        let judged = suspects.iter().filter_map(|(id, it)| Some((*id, it.is_alive?)));
        let running = running.iter().copied().chain(self.running_members());
        judged.chain(running.map(|id| (id, true))).collect()
    }

    /// The members that the overlay takes to be running. Of those that have had one address, only
    /// the last to start can be.
    pub fn running_members(&self) -> BTreeSet<MemberId> {
        let mut tenants = foldhash::HashMap::default();
        for (_, member) in self.durable.members() {
            let started = tenants.entry(member.member_info.address).or_insert(member.started);
            *started = member.started.max(*started);
        }
        let running = self.durable.members().filter(|(id, member)| {
            let address = member.member_info.address;
            *id == self.member
                || address != self.member_info.address
                    && tenants[&address] == member.started
                    && self.overlay.is_alive(address)
        });
        running.map(|(id, _)| id).collect()
    }

    pub(in crate::engine) fn tick_liveness(&mut self, now: Now) {
        if now.steady < self.reach.liveness.round_at {
            return;
        }
        let mut liveness = std::mem::take(&mut self.reach.liveness);
        if can_tell(self.staleness(now)) {
            self.name_suspects(now.steady, &mut liveness);
            self.inquire(now.steady, &mut liveness);
            self.reach.liveness = Liveness { round_at: now.steady + ROUND, ..liveness };
        }
    }

    fn name_suspects(&mut self, now: Micros, liveness: &mut Liveness) {
        let was_running = std::mem::replace(&mut liveness.running, self.running_members());
        let mut known = std::mem::take(&mut liveness.suspects);
        for (id, member) in self.durable.members().filter(|it| !liveness.running.contains(&it.0)) {
            let is_alive = was_running.contains(&id).then_some(true);
            let mut suspect =
                known.remove(&id).unwrap_or(Suspect { is_alive, step: Step::Due(now) });
            let denials = self.overlay.denials(member.member_info.address);
            if matches!(suspect.step, Step::Closed(then) if then != denials) {
                suspect.step = Step::Due(now);
            }
            liveness.suspects.insert(id, suspect);
        }
        let mut due: Vec<_> = (liveness.suspects.values_mut())
            .filter_map(|it| match it.step {
                Step::Due(at) if at <= now => Some((at, it)),
                _ => None,
            })
            .collect();
        if !due.is_empty() {
            let ticket = self.rng.u64(..);
            due.sort_by_key(|(at, _)| *at);
            due.into_iter().take(BATCH).for_each(|(_, it)| it.step = Step::Asked(ticket));
            let inquiry =
                Inquiry { began: now, is_relayed: false, witnesses: Witnesses::default() };
            liveness.inquiries.insert(ticket, inquiry);
        }
    }

    fn inquire(&mut self, now: Micros, liveness: &mut Liveness) {
        let Liveness { running, suspects, inquiries, .. } = liveness;
        inquiries.retain(|&ticket, inquiry| {
            let asked = suspects.iter_mut().filter(|(_, it)| it.step == Step::Asked(ticket));
            let asked = asked.filter_map(|(id, it)| {
                Some((*id, self.durable.member(*id)?.member_info.address, it))
            });
            let asked: Vec<_> = asked.collect();
            let is_proved = inquiry.witnesses.prove_silence(now, self.durable.voters()).is_ok();
            if is_proved || asked.is_empty() {
                for (_, address, suspect) in asked {
                    let step = Step::Closed(self.overlay.denials(address));
                    *suspect = Suspect { is_alive: Some(false), step };
                }
                return false;
            }
            let mut may_answer = false;
            asked
                .iter()
                .for_each(|(_, address, _)| may_answer |= self.overlay.probe(now, *address));
            if !may_answer || now >= inquiry.began + PING_TIME {
                let subject = Subject::new(ticket, &Token { write: None, found: None });
                let called: Vec<_> = asked.iter().map(|(id, ..)| *id).collect();
                self.ask_their_regions(&subject, running, &called);
                self.ask_voters(now, &subject, inquiry, called);
            }
            true
        });
    }

    /// A member that has lost its far links still answers its own region.
    fn ask_their_regions(
        &mut self,
        subject: &Subject,
        running: &BTreeSet<MemberId>,
        called: &[MemberId],
    ) {
        for &suspect in called {
            let region = self.durable.member(suspect).map(|it| &it.member_info.region);
            let peers = self.durable.members().filter(|(id, it)| {
                Some(&it.member_info.region) == region && *id != self.member && running.contains(id)
            });
            let mut rng = fastrand::Rng::with_seed(subject.ticket);
            for peer in rng.choose_multiple(peers.map(|(id, _)| id), NEIGHBOURS) {
                self.ask_through(peer, subject, &[suspect]);
            }
        }
    }

    /// A node that reaches too few voters itself is kept fresh by one of them, or by the head of its
    /// group. So those are then asked to call the other voters as well.
    fn ask_voters(
        &mut self,
        now: Micros,
        subject: &Subject,
        inquiry: &mut Inquiry,
        mut called: Vec<MemberId>,
    ) {
        let mut asked = BTreeSet::from_iter(self.durable.voters().iter().copied());
        inquiry.witnesses.note(now, self.member);
        inquiry.is_relayed |= now >= inquiry.began + DIRECT_TIME
            && !inquiry.witnesses.hears_majority(now, self.durable.voters());
        if inquiry.is_relayed {
            called.extend(asked.iter().filter(|it| **it != self.member));
            asked.extend(self.head_of_group());
        }
        asked.remove(&self.member);
        asked.into_iter().for_each(|witness| self.ask_through(witness, subject, &called));
    }
}
