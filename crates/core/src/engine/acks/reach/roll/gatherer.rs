//! Calls a group for the voters. Its members are called once a second, however many voters ask.

use std::collections::BTreeMap;

use super::words::{Source, Speaker, Words};
use super::{Outbox, PATIENCE, PERIOD};
use crate::engine::acks::reach::routing::GROUP;
use crate::engine::node::Node;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::wire::roll::Message;

/// How long it goes on for a voter that has stopped calling.
const LOYALTY: Micros = 2500 * MILLI;
/// After so long between two ticks, answers may be waiting to be read.
const STALL: Micros = SECOND;
/// How long after a call the answer counts. A gatherer that has stalled for longer knows of nobody.
const PRESENCE: Micros = 2 * SECOND;

#[derive(Debug, Default)]
pub struct Gatherer {
    voters: BTreeMap<MemberId, Voter>,
    members: BTreeMap<MemberId, Member>,
    speaker: Speaker,
    /// When it last called the whole group.
    called_at: Option<Micros>,
    ticked_at: Micros,
}

#[derive(Debug)]
struct Voter {
    called_at: Micros,
    /// What its last call is answered with.
    echo: (Micros, u64),
    group: (MemberId, MemberId),
    told: Vec<MemberId>,
}

#[derive(Debug, Default)]
struct Member {
    present_until: Micros,
    /// The first call since its last answer.
    called: Option<Micros>,
}

impl Gatherer {
    /// Whether it has been asked, and has yet to call anyone.
    pub fn is_new(&self) -> bool {
        !self.voters.is_empty() && self.called_at.is_none()
    }

    pub fn on_call(
        &mut self,
        node: &Node,
        now: Micros,
        from: MemberId,
        echo: (Micros, u64),
        group: (MemberId, MemberId),
        out: &mut Outbox,
    ) {
        self.voters.insert(from, Voter { called_at: now, echo, group, told: Vec::new() });
        self.report(node, now, out);
    }

    pub fn on_here(&mut self, now: Micros, from: MemberId, (sent, holds): (Micros, u64)) {
        // A link may have held it up since before its sender died.
        if now.checked_sub(sent).is_none_or(|age| age >= PRESENCE) {
            return;
        }
        if let (Some(member), Some(called_at)) = (self.members.get_mut(&from), self.called_at) {
            // The answer may have waited to be read, so its age is counted from the call.
            *member = Member { present_until: called_at + PRESENCE, called: None };
            self.speaker.on_answer(now, from, holds);
        }
    }

    pub fn tick(&mut self, node: &Node, now: Micros, words: &Words, out: &mut Outbox) {
        self.voters.retain(|_, it| now < it.called_at + LOYALTY);
        if self.voters.is_empty() || !node.has_voice() {
            *self = Self::default();
            return;
        }
        let has_stalled = now >= std::mem::replace(&mut self.ticked_at, now) + STALL;
        for member in self.members.values_mut().filter(|_| !has_stalled) {
            if member.called.is_some_and(|at| now >= at + PATIENCE) {
                member.present_until = 0;
            }
        }
        self.report(node, now, out);
        self.call_group(node, now, words, out);
    }

    /// Calls all if that is due, and otherwise those that lack the latest word.
    pub fn call_group(&mut self, node: &Node, now: Micros, words: &Words, out: &mut Outbox) {
        if self.voters.is_empty() {
            return;
        }
        self.speaker.set(now, words.combined(now, |it| matches!(it, Source::Voter(_))));
        let is_due = self.called_at.is_none_or(|at| now >= at + PERIOD);
        if is_due {
            self.called_at = Some(now);
            self.list_members(node);
        }
        for (id, member) in &mut self.members {
            if is_due || self.speaker.has_news_for(*id) {
                member.called.get_or_insert(now);
                out.push((*id, Message::GroupCall { sent: now, word: self.speaker.word_for(*id) }));
            }
        }
    }

    /// The voters' groups differ while members join and leave.
    fn list_members(&mut self, node: &Node) {
        let is_named = |id| self.voters.values().any(|it| (it.group.0..=it.group.1).contains(&id));
        let named = node.durable.members().filter(|(id, it)| {
            *id != node.member && it.member_info.region == node.member_info.region && is_named(*id)
        });
        let mut known = std::mem::take(&mut self.members);
        let with_past = |id| (id, known.remove(&id).unwrap_or_default());
        self.members = named.map(|(id, _)| id).take(2 * GROUP).map(with_past).collect();
    }

    /// Tells each voter who is present, unless it knows.
    fn report(&mut self, node: &Node, now: Micros, out: &mut Outbox) {
        let others = self.members.iter().filter(|it| now < it.1.present_until).map(|it| *it.0);
        let present = Vec::from_iter(others.chain([node.member]));
        let has_thin_link = node.overlay.has_thin_link(now);
        for (id, voter) in self.voters.iter_mut().filter(|it| it.1.told != present) {
            voter.told.clone_from(&present);
            let (sent, holds) = voter.echo;
            out.push((*id, Message::Here { sent, holds, present: present.clone(), has_thin_link }));
        }
    }
}
