//! Runs the [protocol of linearizable tables](crate::term) on the node's fleet state.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::control::{Control, Decree};
use crate::engine::Action;
use crate::engine::node::Node;
use crate::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId, SECOND};
use crate::term::{
    Answer, Bundle, Ground, Handover, Input, Message, Output, Participant, Run, Task, Term,
};
use crate::txn::Txn;
use crate::wire;
use crate::writer::LARGE_BYTES;

/// After a message about claims, the node reads its frames at once for this long.
const ALERT: Micros = 200 * MILLI;

pub struct Terms {
    participant: Participant,
    wake_at: Option<Micros>,
    alert_until: Micros,
    surveys_at: Micros,
    /// Bundles that are committed, and have yet to be spread and applied.
    committed: Vec<Txn>,
    /// Those that the leader spreads.
    learnt: Vec<Txn>,
    proposal: Option<Decree>,
    is_proposing: bool,
    /// A decree that has passed, and waits for this node to apply its tail.
    passed: Option<(u64, Decree)>,
    /// The transaction that began the term which this node leads, until a bundle depends on it.
    beginning: Option<HlcTimestamp>,
}

impl Terms {
    pub fn new(node: &Node, saved: Vec<Arc<Bundle>>) -> Self {
        Self {
            participant: Participant::new(run_of(node), saved),
            wake_at: node.durable.term().map(|_| 0),
            alert_until: 0,
            surveys_at: 0,
            committed: Vec::new(),
            learnt: Vec::new(),
            proposal: None,
            is_proposing: false,
            passed: None,
            beginning: None,
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.wake_at
    }

    pub fn is_idle(&self) -> bool {
        self.passed.is_none() && self.participant.is_idle()
    }

    pub fn may_rest(&self, now: Micros) -> bool {
        now >= self.alert_until && self.participant.is_idle()
    }

    pub fn withdraw(&mut self, ticket: u64) -> bool {
        self.participant.withdraw(ticket)
    }

    pub fn take(&mut self, node: &mut Node, now: Micros, mut input: Input) {
        match &mut input {
            Input::Submit(ticket, _) if !node.has_voice() => {
                return node.out.act(Action::Term(Task::Answer(*ticket, Answer::NoMajority)));
            }
            Input::Message(..) if !node.has_voice() => return,
            Input::Submit(_, request) if !request.body.is_empty() => {
                request.after.extend(last_write(node));
                request.after.push(node.durable.schema_stamp());
            }
            Input::Message(_, Message::Forward { .. }) => self.alert_until = now + ALERT,
            Input::Message(_, Message::Accept(it, _)) if !it.rows.is_empty() => {
                self.alert_until = now + ALERT
            }
            // The writer keeps only declared orders.
            Input::Ran(ran) if node.durable.term().is_some_and(|it| it.id == ran.stamp.origin) => {
                ran.deps.extend(self.beginning.take());
            }
            _ => {}
        }
        let outputs = self.participant.take(now, &View { node, now }, input);
        self.carry_out(node, now, outputs);
        self.wake_at = Some(now);
    }

    pub fn tick(&mut self, node: &mut Node, now: Micros) {
        if now >= self.surveys_at && node.durable.term().is_some() {
            self.surveys_at = now + SECOND;
            self.take(node, now, Input::Survey);
        }
        let outputs = self.participant.poll(now, &View { node, now });
        self.wake_at = self.participant.wake_at(now);
        self.carry_out(node, now, outputs);
    }

    /// The node has applied these.
    pub fn on_progress(&mut self, node: &mut Node, txns: &[Txn]) {
        for txn in txns {
            let is_own = txn.id().origin == node.origin;
            // A run's start follows writes whose sizes it does not know. A bundle is on the acceptors already.
            if txn.encoded_len() >= LARGE_BYTES && txn.sealed_by_bundle().is_none()
                || is_own && txn.id().version == 1
            {
                self.participant.note_large(txn.stamp());
            }
            if is_own && txn.control().is_none() {
                self.participant.note_followed(txn.deps());
            }
        }
        if !self.is_idle() || txns.iter().any(|txn| txn.sealed_by_bundle().is_some()) {
            self.wake(node);
        }
    }

    /// The fleet state has changed.
    pub fn wake(&mut self, node: &mut Node) {
        let is_due = |it: &mut (u64, Decree)| !node.durable.lacks_tail_of(it.0, &it.1);
        if let Some((number, decree)) = self.passed.take_if(is_due) {
            node.out.act(Action::Author(Control::Decree { number, decree }));
        }
        if self.wake_at.is_some() || node.durable.term().is_some() {
            self.wake_at = Some(0);
        }
    }

    /// The voters have agreed on this.
    pub fn publish(&mut self, node: &mut Node, number: u64, handover: Box<Handover>) {
        let lacked = handover.tail.iter().filter(|it| it.slot > node.durable.version(it.term()));
        self.committed.extend(lacked.map(|it| Txn::of_bundle(it)));
        (self.passed, self.wake_at) = (Some((number, Decree::Term(handover))), Some(0));
        self.wake(node);
    }

    pub fn take_committed(&mut self) -> Vec<Txn> {
        std::mem::take(&mut self.committed)
    }

    pub fn take_learnt(&mut self) -> Vec<Txn> {
        std::mem::take(&mut self.learnt)
    }

    pub fn take_proposal(&mut self) -> Option<Decree> {
        self.proposal.take().inspect(|_| self.is_proposing = true)
    }

    /// The last proposal has passed or failed.
    pub fn on_decided(&mut self) {
        self.is_proposing = false;
    }

    fn carry_out(&mut self, node: &mut Node, now: Micros, outputs: Vec<Output>) {
        let mut outputs = VecDeque::from(outputs);
        while let Some(output) = outputs.pop_front() {
            match output {
                // To its peers, a run that has no voice has crashed.
                Output::Send(..) | Output::Propose(_) if !node.has_voice() => {}
                Output::Send(to, message) if to == node.member => {
                    let input = Input::Message(run_of(node), message);
                    outputs.extend(self.participant.take(now, &View { node, now }, input));
                    self.wake_at = Some(now);
                }
                Output::Send(to, message) => {
                    if let Some(address) = node.durable.member(to).map(|it| it.member_info.address)
                    {
                        let from = node.origin;
                        node.out.send(address, wire::Message::Term { from, to, message });
                    }
                }
                Output::Publish(bundle) => self.committed.push(Txn::of_bundle(&bundle)),
                Output::Learn(bundle) => self.learnt.push(Txn::of_bundle(&bundle)),
                Output::Propose(_) if self.is_proposing => {}
                Output::Propose(handover) => self.proposal = Some(Decree::Term(handover.into())),
                Output::Task(task) => {
                    if let Task::Execute { slot: 1, .. } = task {
                        self.beginning = Some(node.durable.decree_stamp());
                    }
                    node.out.act(Action::Term(task));
                }
            }
        }
    }
}

fn run_of(node: &Node) -> Run {
    Run { member: node.member, origin: node.origin }
}

/// A run's start follows all that its disk wrote before.
fn last_write(node: &Node) -> Option<HlcTimestamp> {
    let own = node.durable.origins().get(&node.origin)?;
    Some(HlcTimestamp { time: own.wrote.time.max(own.started), origin: node.origin })
}

struct View<'a> {
    node: &'a Node,
    now: Micros,
}

impl View<'_> {
    fn is_up(&self, member: MemberId) -> bool {
        let address = self.node.durable.member(member).map(|it| it.member_info.address);
        member == self.node.member || address.is_some_and(|it| self.node.overlay.is_alive(it))
    }
}

impl Ground for View<'_> {
    fn term(&self) -> Option<&Term> {
        self.node.durable.term()
    }

    fn applied(&self) -> u64 {
        self.node.durable.slot()
    }

    fn is_broken(&self) -> bool {
        self.node.durable.is_term_broken()
    }

    fn end_of(&self, term: OriginId) -> Option<u64> {
        self.node.durable.end_of_term(term)
    }

    fn holds(&self, stamps: &[HlcTimestamp]) -> bool {
        stamps.iter().all(|stamp| self.node.durable.satisfies(*stamp))
    }

    fn clock(&self) -> Micros {
        self.node.durable.clock()
    }

    fn time(&self) -> Micros {
        self.node.clocks().timeline().stamp_time(self.now)
    }

    fn voters(&self) -> Vec<Run> {
        let latest = |&member: &MemberId| match self.node.durable.member(member) {
            _ if member == self.node.member => run_of(self.node),
            it => Run { member, origin: it.and_then(|it| it.started).unwrap_or_default().origin },
        };
        let mut voters = Vec::from_iter(self.node.durable.voters().iter().map(latest));
        voters.sort_by_key(|it| !self.is_up(it.member));
        voters
    }

    fn members(&self) -> Vec<MemberId> {
        let started = self.node.durable.members().filter(|(_, it)| it.started.is_some());
        started.map(|(id, _)| id).collect()
    }

    fn is_gone(&self, member: MemberId) -> bool {
        self.node.durable.has_left(member)
    }

    fn rank(&self) -> u64 {
        let leader = self.term().map(|it| it.leader.member);
        let before = self.node.durable.voters().iter().take_while(|it| **it != self.node.member);
        before.filter(|it| Some(**it) != leader && self.is_up(**it)).count() as u64
    }
}
