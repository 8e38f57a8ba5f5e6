//! Runs the [protocol of linearizable tables](crate::term) on the node's fleet state.

use std::collections::VecDeque;

use crate::control::{Control, Decree};
use crate::engine::Action;
use crate::engine::node::Node;
use crate::engine::term_relay::Relay;
use crate::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId, SECOND};
use crate::term::{
    Answer, Ground, Handover, Input, Kept, Message, Output, Participant, Run, Task, Term,
};
use crate::txn::Txn;
use crate::writer::LARGE_BYTES;

/// After a message about claims, the node reads its frames at once for this long.
const ALERT: Micros = 200 * MILLI;

pub struct Terms {
    participant: Participant,
    relay: Relay,
    /// Whether this node has accepted a decree that would seat other voters than the term's.
    votes_to_unseat: bool,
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
    pub fn new(node: &Node, kept: Kept) -> Self {
        Self {
            participant: Participant::new(run_of(node), kept),
            relay: Relay::default(),
            votes_to_unseat: false,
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

    pub fn would_keep_back(&self, node: &Node, mut after: Vec<HlcTimestamp>) -> bool {
        after.extend(last_write(node));
        self.participant.would_keep_back(&after)
    }

    pub fn last_claim(&self) -> Option<(OriginId, u64)> {
        self.participant.last_claim().map(|it| (it.term(), it.slot))
    }

    pub fn awaited(&self, node: &Node) -> Vec<MemberId> {
        let awaited = self.participant.awaited().iter().copied();
        awaited.filter(|it| node.durable.member(*it).is_some()).collect()
    }

    /// Call it with the node's pending vote, before any peer can hear of that.
    pub fn note_vote(&mut self, Node { durable, .. }: &Node, accepted: Option<&Decree>) {
        self.votes_to_unseat =
            accepted.is_some_and(|it| durable.would_unseat_term(&durable.voters_after(it)));
    }

    pub fn on_message(&mut self, node: &mut Node, now: Micros, from: Run, message: Message) {
        self.relay.on_direct(from.member, &message);
        self.take(node, now, Input::Message(from, message));
    }

    /// `way` has sent it on behalf of a run, to this member or for another.
    pub fn on_relayed(
        &mut self,
        node: &mut Node,
        now: Micros,
        way: MemberId,
        (from, to): (Run, MemberId),
        message: Message,
    ) {
        if let Some(message) = self.relay.on_relayed(node, now, way, (from, to), message) {
            self.take(node, now, Input::Message(from, message));
        }
    }

    pub fn take(&mut self, node: &mut Node, now: Micros, mut input: Input) {
        match &mut input {
            Input::Submit(ticket, _) | Input::Halt(ticket, _) if !node.has_voice() => {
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
        let outputs = self.participant.take(now, &self.view(node, now), input);
        self.carry_out(node, now, outputs);
        self.wake_at = Some(now);
    }

    pub fn tick(&mut self, node: &mut Node, now: Micros) {
        if now >= self.surveys_at && node.durable.term().is_some() {
            self.surveys_at = now + SECOND;
            self.take(node, now, Input::Survey);
        }
        let outputs = self.participant.poll(now, &self.view(node, now));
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

    fn view<'a>(&self, node: &'a Node, now: Micros) -> View<'a> {
        View { node, now, votes_to_unseat: self.votes_to_unseat }
    }

    fn carry_out(&mut self, node: &mut Node, now: Micros, outputs: Vec<Output>) {
        let mut outputs = VecDeque::from(outputs);
        while let Some(output) = outputs.pop_front() {
            match output {
                // To its peers, a run that has no voice has crashed.
                Output::SendAs(..) | Output::Propose(_) if !node.has_voice() => {}
                Output::Send(to, message) => {
                    outputs.push_front(Output::SendAs(run_of(node), to, message))
                }
                Output::SendAs(from, to, message) if to == node.member => {
                    let input = Input::Message(from, message);
                    outputs.extend(self.participant.take(now, &self.view(node, now), input));
                    self.wake_at = Some(now);
                }
                Output::SendAs(from, to, message) => self.relay.send(node, now, from, to, message),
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
        node.saved_claim = self.participant.last_claim().cloned();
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
    votes_to_unseat: bool,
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

    fn is_forced(&self) -> bool {
        self.node.durable.may_term_be_forced()
    }

    fn is_unseating(&self) -> bool {
        self.votes_to_unseat || self.node.durable.would_unseat_term(self.node.durable.voters())
    }

    fn schema(&self) -> (u64, HlcTimestamp) {
        (self.node.durable.schema_number(), self.node.durable.schema_stamp())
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
