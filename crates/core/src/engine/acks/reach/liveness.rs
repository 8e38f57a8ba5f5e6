//! Decides which members to report as dead.
//!
//! The overlay's failure detector is good enough for routing, but can be wrong: a rumour may come
//! from a node that was cut off, and one link may lose packets. So here it only makes a member a
//! *suspect*.
//!
//! This node pings a suspect, and also probes it indirectly, through the voters and the suspect's
//! region. It is dead if it answers neither, while a majority of the voters keeps answering the
//! same probe. Nothing is sent while there are no undecided suspects.

use std::collections::{BTreeMap, BTreeSet};

use super::routing::ask_through;
use super::witnesses::Witnesses;
use crate::engine::node::Node;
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

impl Liveness {
    pub fn verdicts(&self, node: &Node, staleness: Option<Micros>) -> BTreeMap<MemberId, bool> {
        if !can_tell(staleness) {
            return BTreeMap::new();
        }
        let Liveness { running, suspects, .. } = self;
        let judged = suspects.iter().filter_map(|(id, it)| Some((*id, it.is_alive?)));
        let running = running.iter().copied().chain(node.running_members());
        judged.chain(running.map(|id| (id, true))).collect()
    }

    pub fn tick(&mut self, node: &mut Node, now: Micros, staleness: Option<Micros>) {
        if now < self.round_at {
            return;
        }
        if can_tell(staleness) {
            self.name_suspects(node, now);
            self.inquire(node, now);
            self.round_at = now + ROUND;
        } else {
            *self = Self::default();
        }
    }

    fn name_suspects(&mut self, node: &mut Node, now: Micros) {
        let was_running = std::mem::replace(&mut self.running, node.running_members());
        let mut known = std::mem::take(&mut self.suspects);
        for (id, member) in node.durable.members().filter(|it| !self.running.contains(&it.0)) {
            let is_alive = was_running.contains(&id).then_some(true);
            let mut suspect =
                known.remove(&id).unwrap_or(Suspect { is_alive, step: Step::Due(now) });
            let denials = node.overlay.denials(member.member_info.address);
            if matches!(suspect.step, Step::Closed(then) if then != denials) {
                suspect.step = Step::Due(now);
            }
            self.suspects.insert(id, suspect);
        }
        let mut due: Vec<_> = (self.suspects.values_mut())
            .filter_map(|it| match it.step {
                Step::Due(at) if at <= now => Some((at, it)),
                _ => None,
            })
            .collect();
        if !due.is_empty() {
            let ticket = node.rng.u64(..);
            due.sort_by_key(|(at, _)| *at);
            due.into_iter().take(BATCH).for_each(|(_, it)| it.step = Step::Asked(ticket));
            let inquiry =
                Inquiry { began: now, is_relayed: false, witnesses: Witnesses::default() };
            self.inquiries.insert(ticket, inquiry);
        }
    }

    fn inquire(&mut self, node: &mut Node, now: Micros) {
        let Liveness { running, suspects, inquiries, .. } = self;
        inquiries.retain(|&ticket, inquiry| {
            let asked = suspects.iter_mut().filter(|(_, it)| it.step == Step::Asked(ticket));
            let asked = asked.filter_map(|(id, it)| {
                Some((*id, node.durable.member(*id)?.member_info.address, it))
            });
            let asked: Vec<_> = asked.collect();
            let is_proved = inquiry.witnesses.prove_silence(now, node.durable.voters()).is_ok();
            if is_proved || asked.is_empty() {
                for (_, address, suspect) in asked {
                    let step = Step::Closed(node.overlay.denials(address));
                    *suspect = Suspect { is_alive: Some(false), step };
                }
                return false;
            }
            let mut may_answer = false;
            asked
                .iter()
                .for_each(|(_, address, _)| may_answer |= node.overlay.probe(now, *address));
            if !may_answer || now >= inquiry.began + PING_TIME {
                let subject = Subject::new(ticket, &Token { write: None, found: None });
                let called: Vec<_> = asked.iter().map(|(id, ..)| *id).collect();
                ask_their_regions(node, &subject, running, &called);
                ask_voters(node, now, &subject, inquiry, called);
            }
            true
        });
    }
}

/// A member that has lost its far links still answers its own region.
fn ask_their_regions(
    node: &mut Node,
    subject: &Subject,
    running: &BTreeSet<MemberId>,
    called: &[MemberId],
) {
    for &suspect in called {
        let region = node.durable.member(suspect).map(|it| &it.member_info.region);
        let peers = node.durable.members().filter(|(id, it)| {
            Some(&it.member_info.region) == region && *id != node.member && running.contains(id)
        });
        let mut rng = fastrand::Rng::with_seed(subject.ticket);
        for peer in rng.choose_multiple(peers.map(|(id, _)| id), NEIGHBOURS) {
            ask_through(node, peer, subject, &[suspect]);
        }
    }
}

/// A node that reaches too few voters itself is kept fresh by one of them, or by the head of its
/// group. So those are then asked to call the other voters as well.
fn ask_voters(
    node: &mut Node,
    now: Micros,
    subject: &Subject,
    inquiry: &mut Inquiry,
    mut called: Vec<MemberId>,
) {
    let mut asked = BTreeSet::from_iter(node.durable.voters().iter().copied());
    inquiry.witnesses.note(now, node.member);
    inquiry.is_relayed |= now >= inquiry.began + DIRECT_TIME
        && !inquiry.witnesses.hears_majority(now, node.durable.voters());
    if inquiry.is_relayed {
        called.extend(asked.iter().filter(|it| **it != node.member));
        asked.extend(node.head_of_group());
    }
    asked.remove(&node.member);
    asked.into_iter().for_each(|witness| ask_through(node, witness, subject, &called));
}
