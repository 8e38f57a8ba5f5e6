//! Lets the voters find the silent members, and tells every node whom they have found dead.
//!
//! Each second a voter [calls](caller) one member of each group, its [gatherer], which calls the others
//! and says who answers. So a voter misses any number of members within about 2 s, and holds
//! the [inquiry](super::liveness) for them. Its verdicts are its [word](words), which goes with its calls.
//!
//! The roll only says whom to ask after. A mistake in it costs an inquiry, and kills nobody.

mod caller;
mod gatherer;
mod words;

use std::collections::BTreeSet;

pub use self::caller::Attendance;
use self::caller::Caller;
use self::gatherer::Gatherer;
use self::words::{LIFE, Source, Words};
use crate::engine::node::Node;
use crate::ids::{MILLI, MemberId, Micros};
use crate::wire;
use crate::wire::roll::Message;

/// A call is repeated at the first tick after this long, and so about once a second.
const PERIOD: Micros = 750 * MILLI;
/// A call is overdue at the first tick after this long, which is the next.
const PATIENCE: Micros = 400 * MILLI;

type Outbox = Vec<(MemberId, Message)>;

#[derive(Debug, Default)]
pub struct Roll {
    caller: Caller,
    gatherer: Gatherer,
    words: Words,
    called_at: Option<Micros>,
}

impl Roll {
    /// Whom the voters have found dead, if they have lately said.
    pub fn word(&self, now: Micros) -> Option<BTreeSet<MemberId>> {
        self.words.combined(now, |_| true)
    }

    /// Whether this node is being called, so that a word should come.
    pub fn is_called(&self, now: Micros) -> bool {
        self.called_at.is_some_and(|at| now < at + LIFE)
    }

    /// `dead` is whom this node has found dead since it last started or was cut off.
    pub fn tick(&mut self, node: &mut Node, now: Micros, dead: BTreeSet<MemberId>) {
        let mut out = Outbox::new();
        self.words.dead = dead;
        self.words.forget_old(now);
        self.gatherer.tick(node, now, &self.words, &mut out);
        self.send(node, now, out);
    }

    /// Says who answers this voter, unless it leaves the roll to others that are quicker or better linked.
    pub fn attendance(&mut self, node: &Node, now: Micros) -> Option<Attendance> {
        self.caller.attendance(node, now)
    }

    /// Makes this voter's calls. `dead` is whom it has found dead, and is its word if it `has_judged_all`.
    pub fn call(
        &mut self,
        node: &mut Node,
        now: Micros,
        dead: BTreeSet<MemberId>,
        has_judged_all: bool,
    ) {
        let mut out = Outbox::new();
        self.caller.call(node, now, dead, has_judged_all, &mut out);
        self.send(node, now, out);
    }

    pub fn stop_calling(&mut self) {
        self.caller = Caller::default();
    }

    /// A frame of any kind has come from this member.
    pub fn on_heard(&mut self, now: Micros, member: MemberId) {
        self.caller.on_heard(now, member);
    }

    pub fn on_message(&mut self, node: &mut Node, now: Micros, from: MemberId, message: Message) {
        if node.durable.member(from).is_none() {
            return;
        }
        if from != node.member
            && matches!(message, Message::Call { .. } | Message::GroupCall { .. })
        {
            self.called_at = Some(now);
        }
        let mut out = Outbox::new();
        match message {
            Message::Call { sent, word, group } => {
                let (holds, is_news) = self.words.take(now, Source::Voter(from), word);
                if !node.has_voice() {
                    return;
                }
                if let Some(group) = group {
                    self.gatherer.on_call(node, now, from, (sent, holds), group, &mut out);
                } else {
                    let has_thin_link = node.overlay.has_thin_link(now);
                    out.push((
                        from,
                        Message::Here { sent, holds, present: Vec::new(), has_thin_link },
                    ));
                }
                if is_news || self.gatherer.is_new() {
                    self.gatherer.call_group(node, now, &self.words, &mut out);
                }
            }
            Message::Here { sent, holds, present, has_thin_link } if sent <= now => {
                self.caller.on_here(node, now, from, (sent, holds), &present, has_thin_link)
            }
            Message::Here { .. } => {}
            Message::GroupCall { sent, word } => {
                let (holds, _) = self.words.take(now, Source::Gatherer(from), word);
                out.extend(node.has_voice().then_some((from, Message::GroupHere { sent, holds })));
            }
            Message::GroupHere { sent, holds } => self.gatherer.on_here(now, from, (sent, holds)),
        }
        self.send(node, now, out);
    }

    fn send(&mut self, node: &mut Node, now: Micros, out: Outbox) {
        for (to, message) in out {
            if to == node.member {
                self.on_message(node, now, to, message);
            } else if let Some(member) = node.durable.member(to) {
                node.out.send(member.member_info.address, wire::Message::Roll(message));
            }
        }
    }
}
