//! A voter's part in the roll.
//!
//! A voter that is slow or badly linked would miss healthy members, and make the other voters call
//! them. So it calls those voters too, and a call is overdue only once most have answered a later one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::words::Speaker;
use super::{Outbox, PATIENCE, PERIOD};
use crate::consensus::majority;
use crate::engine::acks::reach::routing::{GROUP, by_region};
use crate::engine::node::Node;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::overlay::{Conduct, EXCUSE};
use crate::wire::roll::Message;

/// A voter leaves the roll to the others while most have answered none of its calls of this long.
const DOUBT: Micros = 2500 * MILLI;
/// Long enough to dial a gatherer across the world, and for that to call its group.
const FIRST_PATIENCE: Micros = 2500 * MILLI;
/// A link that brings nothing for this long is not full but cut.
const TRICKLE: Micros = 1200 * MILLI;
/// How long a member that has failed as a gatherer is passed over.
const SHUNNED: Micros = 300 * SECOND;

/// The members that are in neither set are absent.
#[derive(Debug, Default)]
pub struct Attendance {
    pub present: BTreeSet<MemberId>,
    /// Those that it has only begun to call.
    pub unknown: BTreeSet<MemberId>,
}

#[derive(Debug, Default)]
pub struct Caller {
    /// The latest call that each voter has answered, and whether its link is thin.
    voters: BTreeMap<MemberId, (Micros, bool)>,
    /// It is empty while this voter leaves the roll to the others.
    members: BTreeMap<MemberId, Member>,
    speaker: Speaker,
}

#[derive(Debug, Default)]
struct Member {
    /// `None` at first.
    is_present: Option<bool>,
    /// The first call of its group since it was last known to be there.
    called: Option<Micros>,
    /// The gatherer that names it. Without one it is called directly.
    listed: Option<MemberId>,
    /// Whether that gatherer has a thin link.
    is_thin: bool,
    /// When it was last asked to gather, and the first such call since its last answer.
    asked: (Option<Micros>, Option<Micros>),
    /// The latest call that it answered as a gatherer.
    gathered: Option<Micros>,
    /// Whom it then named.
    named: Vec<MemberId>,
    shunned_until: Micros,
    /// When it last ceased to be present.
    missed_at: Micros,
    /// When a frame of any kind last came from it.
    heard: Option<Micros>,
}

impl Member {
    /// Takes an answer to a call that was `sent` then, and says whether the member is now present.
    ///
    /// A link may have held that up since before the member died. So for one that is not present it must be
    /// recent, or at least be to a later call if the link has a queue.
    fn attend(&mut self, now: Micros, sent: Micros, is_queued: bool) -> bool {
        let counts = match self.is_present {
            Some(true) => self.called.is_none_or(|at| at <= sent),
            _ => now < sent + if is_queued && sent >= self.missed_at { EXCUSE } else { DOUBT },
        };
        if counts {
            (self.is_present, self.called) = (Some(true), None);
        }
        self.is_present == Some(true)
    }

    fn miss(&mut self, now: Micros) {
        if self.is_present.replace(false) != Some(false) {
            self.missed_at = now;
        }
        self.listed = None;
    }
}

impl Caller {
    pub fn attendance(&mut self, node: &Node, now: Micros) -> Option<Attendance> {
        let seats = node.durable.voters();
        self.voters.retain(|id, _| seats.contains(id));
        let mut answered = Vec::from_iter(self.voters.values().map(|(at, _)| *at));
        answered.sort_unstable_by_key(|at| Reverse(*at));
        let as_of = answered.get(majority(seats.len()) - 1).filter(|at| now < **at + DOUBT);
        let mut known = std::mem::take(&mut self.members);
        let is_spared = node.overlay.has_thin_link(now)
            && self.voters.values().any(|(at, is_thin)| !is_thin && now < at + DOUBT);
        let as_of = *as_of.filter(|_| !is_spared)?;
        let heard = known.iter().filter(|it| it.1.heard.is_some_and(|at| now < at + TRICKLE));
        let heard = BTreeSet::from_iter(heard.map(|(id, _)| *id));
        let mut attendance = Attendance::default();
        for (id, it) in node.durable.members() {
            let mut member = known.remove(&id).unwrap_or_default();
            let is_queued = member.listed.is_some_and(|by| heard.contains(&by))
                && (member.is_thin || node.overlay.is_link_full(&it.member_info.region));
            let is_overdue = |since: Option<Micros>, patience| {
                since.is_some_and(|at| as_of >= at + if is_queued { EXCUSE } else { patience })
            };
            let is_tried = member.gathered.is_some();
            let has_failed =
                is_overdue(member.asked.1, if is_tried { PATIENCE } else { FIRST_PATIENCE });
            let patience = if member.is_present.is_some() { PATIENCE } else { FIRST_PATIENCE };
            let is_absent = is_overdue(member.called, patience);
            if has_failed {
                if member.is_present != Some(false) {
                    member.shunned_until = now + SHUNNED;
                }
                (member.asked.1, member.gathered) = (None, None);
            }
            if is_absent {
                member.miss(now);
            }
            match member.is_present {
                Some(true) => _ = attendance.present.insert(id),
                None => _ = attendance.unknown.insert(id),
                Some(false) => {}
            }
            self.members.insert(id, member);
        }
        Some(attendance)
    }

    pub fn call(
        &mut self,
        node: &Node,
        now: Micros,
        dead: BTreeSet<MemberId>,
        has_judged_all: bool,
        out: &mut Outbox,
    ) {
        let is_sure = has_judged_all && !self.members.is_empty();
        self.speaker.set(now, is_sure.then(|| dead.clone()));
        let mut called = BTreeMap::from_iter(node.durable.voters().iter().map(|id| (*id, None)));
        let (serving, waiting) =
            (node.members_that_are(Conduct::Serving), node.members_that_are(Conduct::Waiting));
        for region in by_region(node, self.members.keys().copied()).into_values() {
            for group in region.chunks(GROUP) {
                let may_serve = |id: &MemberId| serving.contains(id) && !dead.contains(id);
                let gatherers = self.choose_gatherers(now, group, may_serve);
                if gatherers.is_empty() {
                    continue;
                }
                for id in group {
                    let member = self.members.get_mut(id).expect("the group is made of these");
                    member.called.get_or_insert(now);
                    let may_answer =
                        |is_present| is_present || !dead.contains(id) && !waiting.contains(id);
                    if gatherers.contains(id) {
                        member.asked = (Some(now), member.asked.1.or(Some(now)));
                        called.insert(*id, Some((group[0], group[group.len() - 1])));
                    } else if member.listed.is_none() && member.is_present.is_some_and(may_answer) {
                        called.entry(*id).or_default();
                    }
                }
            }
        }
        for (id, group) in called {
            out.push((id, Message::Call { sent: now, word: self.speaker.word_for(id), group }));
        }
    }

    /// Nobody, if no call is due. All voters prefer the same member, and keep the last until that answers.
    fn choose_gatherers(
        &self,
        now: Micros,
        group: &[MemberId],
        may_serve: impl Fn(&MemberId) -> bool,
    ) -> Vec<MemberId> {
        let rank = |id: &MemberId| {
            let member = &self.members[id];
            let is_absent = !member.is_present.unwrap_or_else(|| may_serve(id));
            let turn = match is_absent {
                true => (member.heard <= member.asked.0, member.asked.0),
                false => (now < member.shunned_until, None),
            };
            (is_absent, turn, *id)
        };
        let tried =
            group.iter().filter_map(|id| Some((self.members[id].gathered?, Reverse(rank(id)))));
        let last = tried.max().map(|(_, Reverse((.., id)))| id);
        let asked_at = group.iter().filter_map(|id| self.members[id].asked.0).max();
        let is_due = asked_at.is_none_or(|at| now >= at + PERIOD)
            || last.is_some_and(|id| {
                let Member { asked, is_thin, .. } = self.members[&id];
                self.speaker.has_news_for(id) || asked.1.is_some() && !is_thin
            });
        let best = group.iter().copied().min_by_key(rank);
        if is_due { last.into_iter().chain(best).collect() } else { Vec::new() }
    }

    pub fn on_heard(&mut self, now: Micros, member: MemberId) {
        self.members.entry(member).and_modify(|it| it.heard = Some(now));
    }

    pub fn on_here(
        &mut self,
        node: &Node,
        now: Micros,
        from: MemberId,
        (sent, holds): (Micros, u64),
        present: &[MemberId],
        has_thin_link: bool,
    ) {
        self.speaker.on_answer(now, from, holds);
        let voter = self.voters.entry(from).or_default();
        *voter = (sent.max(voter.0), has_thin_link);
        let Some(sender) = self.members.get_mut(&from) else { return };
        let region = node.durable.member(from).map(|it| &it.member_info.region);
        let is_queued = has_thin_link
            || node.overlay.has_thin_link(now)
            || region.is_some_and(|it| node.overlay.is_link_full(it));
        sender.attend(now, sent, is_queued);
        if present.is_empty() {
            return;
        }
        sender.gathered = sender.gathered.max(Some(sent));
        sender.asked.1.take_if(|at| *at <= sent);
        for id in std::mem::replace(&mut sender.named, present.to_vec()) {
            let dropped = self
                .members
                .get_mut(&id)
                .filter(|it| it.listed == Some(from) && !present.contains(&id));
            dropped.into_iter().for_each(|it| it.miss(now));
        }
        for id in present {
            if let Some(member) = self.members.get_mut(id)
                && member.attend(now, sent, is_queued)
            {
                (member.listed, member.is_thin) = (Some(from), has_thin_link);
            }
        }
    }
}
