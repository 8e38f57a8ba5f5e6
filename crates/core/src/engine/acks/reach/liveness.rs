//! Decides which members to report as dead.
//!
//! A member that seems silent is only a *suspect*: a rumour may come from a node that was cut off, and
//! one link may lose packets. In an *inquiry*, a node pings the suspect, and also probes it indirectly,
//! through the voters and the suspect's region. It is dead if it answers neither, while a majority of
//! the voters keeps answering the same probe.
//!
//! In a large fleet only the voters inquire, after those that miss their [roll](super::roll). The
//! others take their word, but first ping each of those members, since they may reach it themselves.
//! A node that gets no such word inquires for itself, after those that the overlay suspects.
//!
//! A member whose address answers, but says that it [waits](Conduct::Waiting), is as good as dead. Its
//! word spares most nodes the inquiry, since a whole fleet may be starting.
//!
//! A node that is cut off from the voters calls nobody alive. It keeps the deaths that it knew of,
//! and judges its own region, with that region's members in the voters' place.

use std::collections::{BTreeMap, BTreeSet};

use super::roll::{Attendance, Roll};
use super::routing::{GROUP, ask_through, by_region};
use super::witnesses::Witnesses;
use crate::consensus::majority;
use crate::engine::node::Node;
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND};
use crate::overlay::Conduct;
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
/// How long a member that served may say that it waits, and still count as alive. Restarts take less.
const RESTART: Micros = 3 * SECOND;
/// How many of a suspect's region are asked for it.
const NEIGHBOURS: usize = 2;
/// The most suspects that one round takes up. A heal can bring a rumour about every member.
const BATCH: usize = 16;
/// Voters are few, and the others wait for their word, so they take more.
const VOTERS_BATCH: usize = 1024;
/// How long a node pings a member that the voters have found dead. It covers dialling across the world.
const LAST_CHANCE: Micros = 1900 * MILLI;
/// How long a node waits for the voters' word, before it inquires for itself. One that is being called
/// waits twice as long, since voters that have just started may be holding their first inquiry.
const WORD_TIME: Micros = 5 * SECOND;
/// How long the roll goes on once the fleet has become small, for the deaths that it had begun to show.
const LAST_ROLLS: Micros = 12 * SECOND;
/// By then a node pings all of them, so its own inquiries begin as soon as in any small fleet.
const ALL_PINGED: Micros = 4 * SECOND;
/// How long after its inquiry began a voter expects the others to agree.
const AGREEMENT: Micros = 8 * SECOND;
/// How long after a start or a cut a node may still lack the fleet's rumours.
const RUMOUR_TIME: Micros = 2 * SECOND;
/// How many of its region a node that is cut off takes as witnesses. With only a few, a handful
/// of nodes that were cut off together would call the rest of their region dead.
const LOCAL_WITNESSES: usize = 63;

#[derive(Debug, Default)]
pub struct Liveness {
    pub roll: Roll,
    basis: Basis,
    /// When it last had the voters' word, or a roll of its own.
    word_at: Option<Micros>,
    /// The same while the fleet was large, unless that was long ago.
    large_at: Option<Micros>,
    /// Those that it took to be serving at the last round.
    running: BTreeSet<MemberId>,
    suspects: BTreeMap<MemberId, Suspect>,
    /// By ticket.
    inquiries: BTreeMap<u64, Inquiry>,
    round_at: Micros,
    /// Those that this node's last run knew to be dead. It has lost that run's rumours, so the
    /// lack of one says nothing for them.
    recalled: BTreeSet<MemberId>,
    /// Since when it has been in touch with the voters, without a break.
    in_touch: Option<Micros>,
    has_rumours: bool,
    /// Whether it has had a verdict on every member since then.
    has_judged_all: bool,
}

/// What makes a member a suspect.
#[derive(Debug, Default)]
enum Basis {
    #[default]
    Rumours,
    /// This voter's own roll.
    Roll(Attendance),
    /// The voters' word that these are dead. It may be yet to come.
    Word(Option<BTreeSet<MemberId>>),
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
    /// The voters do not name it as dead.
    Unnamed,
    /// The voters have found it dead, and this node has pinged it since this time.
    Pinged(Micros),
    /// The inquiry with this ticket asks for it.
    Asked(u64),
    /// It was found dead when it had denied this many rumours. It may deny another through peers
    /// that reach it, though this node does not. The time is when that inquiry began, or zero
    /// if there was none.
    Closed(u32, Micros),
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

pub fn can_tell(staleness: Option<Micros>) -> bool {
    staleness.is_some_and(|stale| stale <= KNOWS_WITHIN)
}

fn has_answered(node: &Node, id: MemberId) -> bool {
    let member = node.durable.member(id);
    id == node.member || member.is_some_and(|it| node.overlay.has_answered(it.member_info.address))
}

fn is_neighbour(node: &Node, id: MemberId) -> bool {
    node.durable.member(id).is_some_and(|it| it.member_info.region == node.member_info.region)
}

/// The voters of other regions, unless this one can decide without them.
fn far_voters(node: &Node) -> Vec<Address> {
    let voters = node.durable.voters();
    let far = voters.iter().filter(|id| !is_neighbour(node, **id));
    let far =
        Vec::from_iter(far.filter_map(|id| Some(node.durable.member(*id)?.member_info.address)));
    if voters.len() - far.len() < majority(voters.len()) { far } else { Vec::new() }
}

impl Suspect {
    /// A death that was kept through a start or a cut counts only once it has been found again.
    fn is_judged(&self) -> bool {
        self.is_alive == Some(true) || matches!(self.step, Step::Closed(..))
    }
}

impl Liveness {
    pub fn recall(&mut self, dead: BTreeSet<MemberId>) {
        let suspect = |id: &MemberId| (*id, Suspect { is_alive: Some(false), step: Step::Due(0) });
        self.suspects.extend(dead.iter().map(suspect));
        self.recalled = dead;
    }

    pub fn verdicts(&self, node: &Node, staleness: Option<Micros>) -> BTreeMap<MemberId, bool> {
        let judged = self.suspects.iter().filter_map(|(id, it)| Some((*id, it.is_alive?)));
        let running = self.running.iter().copied().chain(self.running_now(node));
        let mut verdicts: BTreeMap<_, _> = judged.chain(running.map(|id| (id, true))).collect();
        let is_known = |id| can_tell(staleness) && (self.has_rumours || has_answered(node, id));
        verdicts.retain(|id, is_alive| !*is_alive || is_known(*id));
        verdicts
    }

    /// The members that have been found dead, each with the start of the silence that proved it.
    pub fn silences(&self) -> impl Iterator<Item = (MemberId, Micros)> {
        self.suspects.iter().filter_map(|(id, it)| match it.step {
            Step::Closed(_, began) => Some((*id, began)),
            _ => None,
        })
    }

    /// Asks again for a member that was found dead.
    pub fn doubt(&mut self, id: MemberId) {
        let closed = self.suspects.get_mut(&id).filter(|it| matches!(it.step, Step::Closed(..)));
        closed.into_iter().for_each(|it| it.step = Step::Due(0));
    }

    pub fn has_judged_all(&self, staleness: Option<Micros>) -> bool {
        self.has_judged_all && can_tell(staleness)
    }

    pub fn tick(&mut self, node: &mut Node, now: Micros, staleness: Option<Micros>) {
        if now < self.round_at {
            return;
        }
        let has_stood_still = now > self.round_at + KNOWS_WITHIN;
        if can_tell(staleness) != self.in_touch.is_some() || has_stood_still {
            self.keep_only_deaths(now);
            self.in_touch = can_tell(staleness).then_some(now);
        }
        self.round_at = now + ROUND;
        node.overlay.set_bearings(far_voters(node), self.in_touch.is_some());
        self.roll.tick(node, now, if self.has_judged_all { self.dead() } else { BTreeSet::new() });
        self.choose_basis(node, now);
        self.name_suspects(node, now);
        self.has_rumours = self.in_touch.is_some_and(|since| now >= since + RUMOUR_TIME)
            && !matches!(self.basis, Basis::Word(None));
        self.follow_word(node, now);
        let witnesses = self.witnesses(node);
        self.begin_inquiry(node, now, &witnesses);
        self.inquire(node, now, &witnesses);
        self.check_recalled(node, now);
        self.has_judged_all |= self.in_touch.is_some()
            && self.suspects.values().all(Suspect::is_judged)
            && !matches!(&self.basis, Basis::Roll(it) if !it.unknown.is_empty())
            && (self.has_rumours || self.running.iter().all(|id| has_answered(node, *id)));
        if self.calls_roll(node) {
            self.roll.call(node, now, self.dead(), self.has_judged_all);
        } else {
            self.roll.stop_calling();
        }
    }

    fn dead(&self) -> BTreeSet<MemberId> {
        self.suspects.keys().copied().filter(|id| self.is_dead(*id)).collect()
    }

    fn is_dead(&self, id: MemberId) -> bool {
        self.suspects.get(&id).is_some_and(|it| it.is_alive == Some(false))
    }

    /// Since when it has been in touch with voters that call the roll.
    fn in_touch_with_roll(&self, node: &Node) -> Option<Micros> {
        let has_roll = !node.overlay.is_small() || self.large_at.is_some();
        self.in_touch.filter(|_| node.durable.has_format_7() && has_roll)
    }

    fn calls_roll(&self, node: &Node) -> bool {
        self.in_touch_with_roll(node).is_some() && node.durable.voters().contains(&node.member)
    }

    fn choose_basis(&mut self, node: &mut Node, now: Micros) {
        self.large_at.take_if(|at| now >= *at + LAST_ROLLS);
        let since = self.in_touch_with_roll(node);
        let word = since.and_then(|_| self.roll.word(now));
        let address = |id: &MemberId| Some(node.durable.member(*id)?.member_info.address);
        let condemned = word.as_ref().map(|it| it.iter().filter_map(address).collect());
        node.overlay.set_condemned(condemned);
        let attendance = self.calls_roll(node).then(|| self.roll.attendance(node, now)).flatten();
        if word.is_some() || attendance.is_some() {
            self.word_at = Some(now);
            self.large_at = if node.overlay.is_small() { self.large_at } else { Some(now) };
        }
        let patience = if self.roll.is_called(now) { 2 * WORD_TIME } else { WORD_TIME };
        let is_awaited = since.is_some_and(|it| now < it.max(self.word_at.unwrap_or(0)) + patience);
        self.basis = match (attendance, word, std::mem::take(&mut self.basis)) {
            (Some(attendance), word, _) => {
                word.inspect(|word| self.doubt_own_verdicts(now, word));
                Basis::Roll(attendance)
            }
            _ if !is_awaited => Basis::Rumours,
            (None, None, Basis::Word(last)) => Basis::Word(last),
            (None, None, Basis::Roll(_)) if self.has_judged_all => Basis::Word(Some(self.dead())),
            (None, word, _) => Basis::Word(word),
        };
    }

    /// A member may have returned where only the other voters reach it.
    fn doubt_own_verdicts(&mut self, now: Micros, word: &BTreeSet<MemberId>) {
        for (_, suspect) in self.suspects.iter_mut().filter(|(id, _)| !word.contains(id)) {
            if matches!(suspect.step, Step::Closed(_, began) if now >= began + AGREEMENT) {
                suspect.step = Step::Due(now);
            }
        }
    }

    /// Those that the word does not name are alive, unless they say that they wait. The others are dead,
    /// unless they answer a ping.
    fn follow_word(&mut self, node: &mut Node, now: Micros) {
        // The first words after a start or a cut may have been long on their way.
        let (Basis::Word(Some(dead)), true) = (&self.basis, self.has_rumours) else { return };
        let waiting = node.members_that_are(Conduct::Waiting);
        let is_roll_ending =
            node.overlay.is_small() && self.large_at.is_none_or(|at| now >= at + ALL_PINGED);
        let only_reached_here = regions_that_voters_miss(node, &self.running, dead);
        for (id, suspect) in self.suspects.iter_mut().filter(|it| !waiting.contains(it.0)) {
            let Some(member) = node.durable.member(*id).map(|it| &it.member_info) else { continue };
            if !dead.contains(id) {
                // A new suspect does not wait for a word that may never come.
                if !is_roll_ending || matches!(suspect.step, Step::Pinged(_)) {
                    *suspect = Suspect { is_alive: Some(true), step: Step::Unnamed };
                }
                continue;
            }
            let since = match suspect.step {
                Step::Unnamed => now,
                Step::Due(at) if at <= now => now,
                Step::Pinged(since) => since,
                _ => continue,
            };
            if now < since + LAST_CHANCE && node.overlay.probe(now, member.address) {
                suspect.step = Step::Pinged(since);
            } else if only_reached_here.contains(&member.region) {
                suspect.step = Step::Due(now);
            } else {
                let step = Step::Closed(node.overlay.denials(member.address), 0);
                *suspect = Suspect { is_alive: Some(false), step };
            }
        }
    }

    fn keep_only_deaths(&mut self, now: Micros) {
        self.suspects.retain(|_, it| it.is_alive == Some(false));
        self.suspects.values_mut().for_each(|it| it.step = Step::Due(now));
        self.inquiries.clear();
        (self.basis, self.large_at) = (Basis::Rumours, None);
        (self.has_rumours, self.has_judged_all) = (false, false);
    }

    fn running_now(&self, node: &Node) -> BTreeSet<MemberId> {
        let mut running = node.members_that_are(Conduct::Serving);
        let is_doubted = |id: &MemberId| match &self.basis {
            Basis::Rumours => false,
            Basis::Word(Some(dead)) if self.has_rumours || dead.contains(id) => dead.contains(id),
            Basis::Roll(_) | Basis::Word(_) => self.is_dead(*id),
        };
        running
            .retain(|id| !self.recalled.contains(id) && !is_doubted(id) || has_answered(node, *id));
        if let Basis::Roll(Attendance { present, unknown }) = &self.basis {
            running.retain(|id| unknown.contains(id) || *id == node.member);
            running.extend(present);
        }
        running
    }

    /// Pings the recalled that may be back, and forgets those of which this run knows for itself.
    fn check_recalled(&mut self, node: &mut Node, now: Micros) {
        self.recalled.retain(|id| {
            let (Some(suspect), Some(member)) = (self.suspects.get(id), node.durable.member(*id))
            else {
                return false;
            };
            if node.overlay.is_alive(member.member_info.address) {
                node.overlay.probe(now, member.member_info.address);
            }
            suspect.is_alive == Some(false) && !matches!(suspect.step, Step::Closed(..))
        });
    }

    /// Those of which a majority must answer, before a silence counts.
    fn witnesses(&self, node: &Node) -> Vec<MemberId> {
        if self.in_touch.is_some() {
            return node.durable.voters().to_vec();
        }
        let members = node.durable.members().map(|(id, _)| id);
        let living = members.filter(|id| is_neighbour(node, *id) && !self.is_dead(*id));
        living.take(LOCAL_WITNESSES).collect()
    }

    fn name_suspects(&mut self, node: &Node, now: Micros) {
        let running = self.running_now(node);
        let was_running = std::mem::replace(&mut self.running, running);
        let mut known = std::mem::take(&mut self.suspects);
        let waiting = node.members_that_are(Conduct::Waiting);
        // A janitor needs an inquiry before it hides leases, and so begins one at once.
        let has_word = matches!(self.basis, Basis::Word(_));
        let may_be_janitor =
            self.in_touch.is_none() || !has_word && node.durable.voters().contains(&node.member);
        for (id, member) in node.durable.members().filter(|it| !self.running.contains(&it.0)) {
            // It keeps the verdict that it had, or a fleet in which some member is always in doubt
            // would never be judged.
            let had_verdict = self.has_rumours || self.has_judged_all;
            let is_alive = (had_verdict && was_running.contains(&id)).then_some(true);
            let takes_word = waiting.contains(&id) && !may_be_janitor;
            let is_unnamed = known.get(&id).is_some_and(|it| it.step == Step::Unnamed);
            let may_restart = takes_word && (is_alive.is_some() || is_unnamed);
            let due = if may_restart { now + RESTART } else { now };
            let mut suspect =
                known.remove(&id).unwrap_or(Suspect { is_alive, step: Step::Due(due) });
            let denials = node.overlay.denials(member.member_info.address);
            if matches!(suspect.step, Step::Closed(then, _) if then != denials) {
                // If it is back for all, the voters' word says so first.
                suspect.step = Step::Due(if has_word && !takes_word { now + VOUCHED } else { now });
            }
            if matches!(suspect.step, Step::Unnamed | Step::Pinged(_)) && (!has_word || takes_word)
            {
                suspect.step = Step::Due(due);
            }
            // Health may await a first verdict, which must not wait for peers that start more slowly.
            // After a boot of the fleet their word is often out of date, so they get a restart's time.
            if self.in_touch.is_some() && suspect.is_alive.is_none() && waiting.contains(&id) {
                let step = if takes_word { Step::Due(now + RESTART) } else { suspect.step };
                suspect = Suspect { is_alive: Some(true), step };
            }
            if takes_word && matches!(suspect.step, Step::Due(at) if at <= now) {
                suspect = Suspect { is_alive: Some(false), step: Step::Closed(denials, 0) };
            }
            self.suspects.insert(id, suspect);
        }
    }

    fn begin_inquiry(&mut self, node: &mut Node, now: Micros, witnesses: &[MemberId]) {
        let is_cut_off = self.in_touch.is_none();
        let near = witnesses.iter().filter(|id| self.running.contains(id));
        let awaits_word = matches!(self.basis, Basis::Word(_)) && !self.has_rumours;
        if awaits_word || is_cut_off && near.count() < majority(witnesses.len()) {
            return;
        }
        let mut due: Vec<_> = (self.suspects.iter_mut())
            .filter(|(id, _)| !is_cut_off || is_neighbour(node, **id))
            .filter_map(|(_, it)| match it.step {
                Step::Due(at) if at <= now => Some((at, it)),
                _ => None,
            })
            .collect();
        if !due.is_empty() {
            let ticket = node.rng.u64(..);
            due.sort_by_key(|(at, _)| *at);
            let is_voter = node.durable.voters().contains(&node.member);
            let batch = if is_voter { VOTERS_BATCH } else { BATCH };
            due.into_iter().take(batch).for_each(|(_, it)| it.step = Step::Asked(ticket));
            let inquiry =
                Inquiry { began: now, is_relayed: false, witnesses: Witnesses::default() };
            self.inquiries.insert(ticket, inquiry);
        }
    }

    fn inquire(&mut self, node: &mut Node, now: Micros, witnesses: &[MemberId]) {
        let Liveness { running, suspects, inquiries, basis, .. } = self;
        inquiries.retain(|&ticket, inquiry| {
            let asked = suspects.iter_mut().filter(|(_, it)| it.step == Step::Asked(ticket));
            let asked = asked.filter_map(|(id, it)| {
                Some((*id, node.durable.member(*id)?.member_info.address, it))
            });
            let asked: Vec<_> = asked.collect();
            let is_proved = inquiry.witnesses.prove_silence(now, witnesses).is_ok();
            if is_proved || asked.is_empty() {
                for (_, address, suspect) in asked {
                    let step = Step::Closed(node.overlay.denials(address), inquiry.began);
                    *suspect = Suspect { is_alive: Some(false), step };
                }
                return false;
            }
            let mut may_answer = false;
            asked
                .iter()
                .for_each(|(_, address, _)| may_answer |= node.overlay.probe(now, *address));
            if !may_answer || now >= inquiry.began + PING_TIME || matches!(basis, Basis::Roll(_)) {
                let subject = Subject::new(ticket, &Token { write: None, found: None });
                let called: Vec<_> = asked.iter().map(|(id, ..)| *id).collect();
                ask_their_regions(node, &subject, running, &called);
                ask_witnesses(node, now, &subject, (inquiry, witnesses), called);
            }
            true
        });
    }
}

/// The regions in which the voters have found all dead, though some answer this node. The voters could not
/// ask those for the rest.
fn regions_that_voters_miss(
    node: &Node,
    running: &BTreeSet<MemberId>,
    dead: &BTreeSet<MemberId>,
) -> BTreeSet<String> {
    let mut regions = by_region(node, running.intersection(dead).copied());
    for (_, member) in node.durable.members().filter(|(id, _)| !dead.contains(id)) {
        regions.remove(&member.member_info.region);
    }
    regions.into_keys().collect()
}

/// A member that has lost its far links still answers its own region.
fn ask_their_regions(
    node: &mut Node,
    subject: &Subject,
    running: &BTreeSet<MemberId>,
    called: &[MemberId],
) {
    let mut helpers = by_region(node, running.iter().copied().filter(|id| *id != node.member));
    for (region, suspects) in by_region(node, called.iter().copied()) {
        let mut rng = fastrand::Rng::with_seed(subject.ticket);
        for peer in rng.choose_multiple(helpers.remove(&region).unwrap_or_default(), NEIGHBOURS) {
            suspects.chunks(GROUP).for_each(|some| ask_through(node, peer, subject, some));
        }
    }
}

/// A node that reaches too few voters itself is kept fresh by one of them, or by the head of its
/// group. So those are then asked to call the other voters as well.
fn ask_witnesses(
    node: &mut Node,
    now: Micros,
    subject: &Subject,
    (inquiry, witnesses): (&mut Inquiry, &[MemberId]),
    mut called: Vec<MemberId>,
) {
    let mut asked = BTreeSet::from_iter(witnesses.iter().copied());
    inquiry.witnesses.note(now, node.member);
    inquiry.is_relayed |=
        now >= inquiry.began + DIRECT_TIME && !inquiry.witnesses.hears_majority(now, witnesses);
    if inquiry.is_relayed {
        called.extend(asked.iter().filter(|it| **it != node.member));
        asked.extend(node.head_of_group());
    }
    asked.remove(&node.member);
    asked.into_iter().for_each(|witness| ask_through(node, witness, subject, &called));
}
