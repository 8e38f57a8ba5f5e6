//! How other threads talk to the engine's thread.

use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::consensus::{Condition, Refusal};
use meshrow_core::control::Decree;
use meshrow_core::engine::{Channel, Event, Goal, HandedOver, Lane, Reached};
use meshrow_core::ids::{Address, MemberId, Micros, TxnId};
use meshrow_core::term;
use meshrow_core::token::{Position, Token};
use meshrow_core::txn::Txn;
use meshrow_disk::Notice;
use tokio::sync::oneshot;

use super::Running;
use super::mail::{self, Mailbox, Mailer};
use crate::node::ClaimId;

/// What reaches the host, besides frames.
pub(crate) enum Input {
    Disk(Notice),
    /// News of a commit that was made at this time, and postponed.
    Committed(Instant, Vec<Txn>),
    Seeds(Vec<Address>),
    /// Dropped without a call while there is no engine.
    Call(Box<dyn FnOnce(&mut Running) + Send>),
}

/// The sending end of the host's inputs.
#[derive(Clone)]
pub(crate) struct Link(Mailer);

impl Link {
    pub fn channel() -> (Self, Mailbox) {
        let (sender, receiver) = mail::open();
        (Self(sender), receiver)
    }

    pub fn send(&self, input: Input) {
        self.0.send(input);
    }

    /// Gives `None` if there is no engine, or if it is replaced before it answers.
    async fn ask<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Running, oneshot::Sender<T>) + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.send(Input::Call(Box::new(|running| call(running, reply))));
        answer.await.ok()
    }

    /// Runs `look` on the engine's thread, so it must be short.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Running) -> T + Send + 'static,
    ) -> Option<T> {
        self.call(|running| look(running)).await
    }

    /// The same for a call that may give the engine work.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Running) -> T + Send + 'static,
    ) -> Option<T> {
        self.ask(|running, reply| drop(reply.send(call(running)))).await
    }

    /// Whether enough other members synced the transaction and the position in time, and how many did.
    pub async fn confirm(
        &self,
        txn: Option<TxnId>,
        found: Option<Position>,
        other_region: bool,
        timeout: Duration,
    ) -> Option<(bool, usize)> {
        let timeout = timeout.as_micros() as Micros;
        self.ask(move |running, reply| {
            let request = running.confirming.add(reply);
            running.handle(Event::Confirm { request, txn, found, other_region, timeout });
        })
        .await
    }

    pub async fn reach(&self, goal: Goal, timeout: Duration) -> Option<Reached> {
        let timeout = timeout.as_micros() as Micros;
        self.ask(move |running, reply| {
            let request = running.reaching.add(reply);
            running.handle(Event::Await { request, goal, timeout });
        })
        .await
    }

    /// Hands over a request for the leader of the linearizable tables.
    pub fn claim(&self, request: term::Request) -> (ClaimId, oneshot::Receiver<term::Answer>) {
        self.ask_leader(|ticket| term::Input::Submit(ticket, request))
    }

    /// Whether that leader has halted in time.
    pub async fn halt(&self, halt: term::Halt) -> bool {
        let (_, answer) = self.ask_leader(move |ticket| term::Input::Halt(ticket, halt));
        matches!(answer.await, Ok(term::Answer::Decided(_)))
    }

    fn ask_leader(
        &self,
        input: impl FnOnce(u64) -> term::Input + Send + 'static,
    ) -> (ClaimId, oneshot::Receiver<term::Answer>) {
        let (id, (reply, answer)) = (ClaimId::default(), oneshot::channel());
        let ClaimId(taken) = id.clone();
        self.send(Input::Call(Box::new(move |running| {
            let &(_, ticket) = taken.get_or_init(|| (running.origin, running.claiming.add(reply)));
            running.handle(Event::Term(input(ticket)));
        })));
        (id, answer)
    }

    /// Gives up such a request. Says whether that came in time, so that it will never take effect.
    pub async fn withdraw(&self, ClaimId(id): ClaimId) -> bool {
        let withdraw = move |running: &mut Running| {
            let own = id.get().filter(|(origin, _)| *origin == running.origin);
            own.is_some_and(|&(_, ticket)| running.engine.withdraw_claim(ticket))
        };
        self.call(withdraw).await.unwrap_or(false)
    }

    /// Whether a majority of the voters came to hold the token in time.
    pub async fn reach_voters(&self, token: Token, timeout: Duration) -> bool {
        let timeout = timeout.as_micros() as Micros;
        let reached = self.ask(move |running, reply| {
            let request = running.reaching.add(reply);
            running.engine.await_voters(running.clock.now().steady, request, token, timeout);
        });
        reached.await.is_some_and(|it| it.is_enough)
    }

    /// How long ago the voters had last all answered this node's questions about decrees.
    pub async fn voters_heard_ago(&self) -> Option<Duration> {
        let ago = self.inspect(|it| it.engine.voters_heard_ago(it.clock.now().steady)).await;
        ago.flatten().map(Duration::from_micros)
    }

    /// Gives up after `patience` unless the voters have been offered the decree.
    pub async fn propose_promptly(
        &self,
        decree: Decree,
        condition: Condition,
        patience: Duration,
        timeout: Duration,
        outwaits_disks: bool,
    ) -> Result<u64, Refusal> {
        let (patience, timeout) = (patience.as_micros() as Micros, timeout.as_micros() as Micros);
        let outcome = self.ask(move |running, reply| {
            let request = running.deciding.add(reply);
            running.handle(Event::Propose { request, decree, timeout });
            running.engine.set_condition(request, condition);
            running.engine.offer_by(request, running.clock.now().steady + patience);
            if outwaits_disks {
                running.engine.outwait_slow_voters(request);
            }
        });
        outcome.await.unwrap_or(Err(Refusal::Undecided))
    }

    /// Waits past the timeout for voters whose disks are slow.
    pub async fn propose(&self, decree: Decree, timeout: Duration) -> Result<u64, Refusal> {
        let timeout = timeout.as_micros() as Micros;
        let outcome = self.ask(move |running, reply| {
            let request = running.deciding.add(reply);
            running.handle(Event::Propose { request, decree, timeout });
            running.engine.outwait_slow_voters(request);
        });
        outcome.await.unwrap_or(Err(Refusal::Undecided))
    }

    pub async fn force(
        &self,
        decree: Decree,
        gone: Vec<MemberId>,
        timeout: Duration,
    ) -> Result<u64, Refusal> {
        self.decide(timeout, |request, timeout| Event::Force { request, decree, gone, timeout })
            .await
    }

    /// Retires a member, unless that might strand a strict write that is on a disk which still exists.
    pub async fn retire(
        &self,
        decree: Decree,
        is_disk_lost: bool,
        timeout: Duration,
    ) -> Result<u64, Refusal> {
        let event =
            move |request, timeout| Event::Retire { request, decree, is_disk_lost, timeout };
        self.decide(timeout, event).await
    }

    pub async fn leave(&self, timeout: Duration) -> Result<u64, Refusal> {
        self.decide(timeout, |request, timeout| Event::Leave { request, timeout }).await
    }

    /// Waits until this node holds every decree that has been agreed by now.
    pub async fn barrier(&self, timeout: Duration, outwaits_disks: bool) -> Result<u64, Refusal> {
        let outcome = self.ask(move |running, reply| {
            let request = running.deciding.add(reply);
            running.handle(Event::Barrier { request, timeout: timeout.as_micros() as Micros });
            if outwaits_disks {
                running.engine.outwait_slow_voters(request);
            }
        });
        let outcome = outcome.await.unwrap_or(Err(Refusal::Undecided));
        outcome.map_err(|it| if it == Refusal::Undecided { Refusal::Busy } else { it })
    }

    async fn decide(
        &self,
        timeout: Duration,
        event: impl FnOnce(u64, Micros) -> Event + Send + 'static,
    ) -> Result<u64, Refusal> {
        let outcome = self.ask(move |running, reply| {
            let request = running.deciding.add(reply);
            running.handle(event(request, timeout.as_micros() as Micros));
        });
        outcome.await.unwrap_or(Err(Refusal::Undecided))
    }

    /// Takes a stopping node's hand-over a step further.
    pub async fn hand_over(&self, takes_writes: bool) -> Option<HandedOver> {
        self.ask(move |running, reply| {
            running.handle(Event::Stopping { takes_writes });
            let _ = reply.send(running.engine.handed_over());
        })
        .await
    }

    pub async fn is_running(&self, member: MemberId) -> Option<bool> {
        self.ask(move |running, reply| {
            let _ = reply.send(running.engine.is_running(running.clock.now().steady, member));
        })
        .await
    }

    /// Whether the fleet is certain not to count this node as a member, now or later in this run.
    pub async fn stay_out(&self) -> bool {
        let stays_out = self.ask(|Running { engine, member, is_first_run, .. }, reply| {
            let is_retired = engine.fleet_state().is_retired(*member);
            let _ = reply.send(is_retired || *is_first_run && engine.give_up_joining());
        });
        stays_out.await == Some(true)
    }

    /// Tells a member that was retired by force to give way, if it is on the other side of a fork.
    pub fn overrule(&self, member: MemberId, address: Address) {
        self.send(Input::Call(Box::new(move |running| {
            running.engine.overrule(running.clock.now(), member, address);
        })));
    }

    /// Sends a message to a peer on the operator's channel, best effort.
    pub fn carry(&self, to: Address, payload: Bytes) {
        // A long one would hold up pushes.
        let lane = if payload.len() > 64 << 10 { Lane::Bulk } else { Lane::Live };
        let event = Event::Carry { to, lane, channel: Channel::Operator, payload };
        self.send(Input::Call(Box::new(|running| running.handle(event))));
    }
}
