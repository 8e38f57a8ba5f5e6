//! Strict writes: collects acknowledgements from two other members, and acknowledges peers' writes.
//!
//! A member applies a transaction only after its dependencies, so an acknowledgement covers those
//! too. The request also carries a position, which covers the rows that the statements read.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::Decree;
use crate::engine::Action;
use crate::engine::acks::handover::Handover;
use crate::engine::node::Node;
use crate::engine::node::{Circle, Outbox};
use crate::engine::sync::anti_entropy::AntiEntropy;
use crate::fleet_state::{Awaited, FleetState, STRICT_COPIES};
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND, TxnId};
use crate::replica::trust::DiskTrust;
use crate::token::Token;
use crate::wire::{Hold, Message, Purpose};

/// One spare peer is asked from the start, so that a single slow peer causes no delay.
const FIRST_ASKED: usize = STRICT_COPIES + 1;
const MAX_ASKED: usize = 24;
/// The first retry's delay. Each retry doubles the number of peers asked, and the delay up to a
/// second.
const FIRST_RETRY: Micros = 100 * MILLI;
const MAX_WATCHED: usize = 4096;
/// How long a peer's request is kept. A peer that is still waiting repeats it before then.
const WATCH_LIFE: Micros = 5 * SECOND;

/// Whether a decree is sure to strand no strict write.
pub fn strands_none(fleet_state: &FleetState, decree: &Decree) -> bool {
    !matches!(decree, Decree::Retire { member, .. } if !fleet_state.can_spare(*member))
}

/// Whether a member may make strict writes, and confirm those of others.
fn takes_part(fleet_state: &FleetState, member: MemberId) -> bool {
    !fleet_state.has_left(member) && !fleet_state.is_suspended(member)
}

#[derive(Debug, Default)]
pub struct Strict {
    /// This node's unconfirmed writes, by request id (*ticket*).
    confirming: BTreeMap<u64, Confirmation>,
    /// The [deadline](Confirmation::deadline) of each of those, and its ticket. Thousands may wait,
    /// so a turn of the engine looks only at those that are due.
    deadlines: BTreeSet<(Micros, u64)>,
    watched: BTreeMap<(u64, Address), Watch>,
    /// When an asker may next be asked for its summary.
    summary_at: Micros,
}

#[derive(Debug)]
struct Confirmation {
    request: u64,
    hold: Hold,
    /// The latest decree when this ticket was first sent.
    decree: u64,
    holders: Vec<Holder>,
    needs_other_region: bool,
    rounds: u32,
    ask_at: Micros,
    expires: Micros,
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    member: MemberId,
    address: Address,
    elsewhere: bool,
}

/// A peer's question that this node cannot answer yet.
#[derive(Debug)]
struct Watch {
    /// The member that asked. It is `None` if that is a starting node, which only wants to be
    /// vouched for.
    asker: Option<MemberId>,
    txn: Option<TxnId>,
    found: Awaited,
    is_handover: bool,
    expires: Micros,
}

impl Watch {
    /// Whether this node can confirm the request. Only a proven node may, except to a stopping
    /// peer, which may have no better place for its writes.
    fn is_held_by(&mut self, durable: &FleetState, trust: DiskTrust) -> bool {
        (trust.is_proven() || self.is_handover)
            && self.txn.is_none_or(|id| durable.contains(id))
            && self.found.is_held_by(durable)
    }
}

impl Strict {
    pub fn confirm(
        &mut self,
        node: &Node,
        request: u64,
        hold: Hold,
        other_region: bool,
        expires: Micros,
    ) {
        let confirmation = Confirmation {
            request,
            hold,
            decree: node.durable.decree_number(),
            holders: Vec::new(),
            needs_other_region: other_region,
            rounds: 0,
            ask_at: 0,
            expires,
        };
        self.add(confirmation);
    }

    fn add(&mut self, waiting: Confirmation) {
        let ticket = waiting.hold.ticket;
        self.remove(ticket);
        self.deadlines.insert((waiting.deadline(), ticket));
        self.confirming.insert(ticket, waiting);
    }

    fn remove(&mut self, ticket: u64) -> Option<Confirmation> {
        let waiting = self.confirming.remove(&ticket)?;
        self.deadlines.remove(&(waiting.deadline(), ticket));
        Some(waiting)
    }

    pub fn stop_confirming(&mut self, is_abandoned: impl Fn(u64) -> bool) {
        for (ticket, waiting) in self.confirming.extract_if(.., |_, it| is_abandoned(it.request)) {
            self.deadlines.remove(&(waiting.deadline(), ticket));
        }
    }

    pub fn on_hold(
        &mut self,
        node: &mut Node,
        anti_entropy: &mut AntiEntropy,
        handover: &mut Handover,
        now: Micros,
        (from, asker): (Address, MemberId),
        hold: Hold,
    ) {
        let is_handover = hold.is_handover();
        if is_handover && handover.answers_as_stopping(node, now, from) {
            return;
        }
        // A replaced disk must be vouched for before it can ask for its place.
        let seeks_voucher = hold.txn.is_none_or(|id| id.version == 1) && hold.found.is_none();
        let is_out =
            !takes_part(&node.durable, asker) && (!seeks_voucher || node.durable.is_retired(asker));
        if !node.is_ready() || is_out || node.durable.is_leaving(node.member) {
            return;
        }
        let Hold { ticket, txn, found } = hold;
        let has_position = found.is_some();
        let found = Awaited::new(Token { write: None, found });
        let asker = Some(asker).filter(|_| !seeks_voucher);
        let mut watch = Watch { asker, txn, found, is_handover, expires: now + WATCH_LIFE };
        if watch.is_held_by(&node.durable, node.trust) {
            return node.out.send(from, Message::Holding(ticket));
        }
        if let Some(id) = txn.filter(|id| !node.durable.contains(*id)) {
            anti_entropy.hurry(now, id, from);
        }
        let is_repeated = self.watched.contains_key(&(ticket, from));
        if is_repeated && has_position && self.may_ask_for_summary(now) {
            // Pushes have not brought the rest. The asker's summary says what to pull from it.
            node.send_summary(from, Some(Purpose::Exchange), None);
        }
        if is_repeated || self.watched.len() < MAX_WATCHED {
            self.watched.insert((ticket, from), watch);
        }
    }

    /// Tells the askers whose transactions are now synced.
    pub fn answer_holds(&mut self, node: &mut Node, now: Micros) {
        let (trust, is_leaving) = (node.trust, node.durable.is_leaving(node.member));
        self.watched.retain(|&(ticket, asker), watch| {
            if is_leaving || watch.asker.is_some_and(|it| !takes_part(&node.durable, it)) {
                return false;
            }
            let held = watch.is_held_by(&node.durable, trust);
            if held {
                node.out.send(asker, Message::Holding(ticket));
            }
            !held && now < watch.expires
        });
    }

    pub fn on_holding(
        &mut self,
        node: &mut Node,
        handover: &mut Handover,
        from: Address,
        member: MemberId,
        ticket: u64,
    ) {
        let Some(record) = node.durable.member(member) else { return };
        let Some(waiting) = self.confirming.get_mut(&ticket) else { return };
        waiting.hold.txn.into_iter().for_each(|id| handover.on_held(member, id, node.origin));
        if !takes_part(&node.durable, member) {
            return;
        }
        if node.durable.is_admitted_after(member, waiting.decree) {
            // The same disk may have answered before under its old member id, and would count
            // twice. So start again with a new ticket, which no earlier answer can carry.
            let mut waiting = self.remove(ticket).expect("it was just found");
            (waiting.hold.ticket, waiting.decree) =
                (node.rng.u64(..), node.durable.decree_number());
            (waiting.holders, waiting.ask_at) = (Vec::new(), 0);
            return self.add(waiting);
        }
        // Count a member that has moved only once, and likewise a machine that has rejoined as a
        // new member. Drop any that has been retired, replaced or suspended since it answered.
        waiting.holders.retain(|earlier| {
            earlier.member != member
                && earlier.address != from
                && takes_part(&node.durable, earlier.member)
        });
        let elsewhere = node.member_info.is_in_other_region(&record.member_info);
        waiting.holders.push(Holder { member, address: from, elsewhere });
        let (request, holders) = (waiting.request, waiting.holders.len());
        let is_spread =
            !waiting.needs_other_region || waiting.holders.iter().any(|it| it.elsewhere);
        if holders >= STRICT_COPIES && is_spread {
            self.remove(ticket);
            node.out.act(Action::Confirmed { request, confirmed: true, holders });
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn tick(&mut self, now: Micros, circle: Circle, out: &mut Outbox) {
        let due: BTreeSet<_> = self.deadlines.range(..=(now, u64::MAX)).map(|it| it.1).collect();
        for ticket in due {
            let mut waiting = self.remove(ticket).expect("each deadline has its write");
            if waiting.expires <= now {
                let (request, holders) = (waiting.request, waiting.holders.len());
                out.act(Action::Confirmed { request, confirmed: false, holders });
            } else {
                waiting.ask(now, circle, out);
                self.add(waiting);
            }
        }
    }

    /// Drops stopping peers' requests. This node is stopping too, so it cannot promise to keep
    /// their writes.
    pub fn forget_handovers(&mut self) {
        self.watched.retain(|_, watch| !watch.is_handover);
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    /// Many strict writes may wait at once, and one summary serves them all.
    fn may_ask_for_summary(&mut self, now: Micros) -> bool {
        let may = self.summary_at <= now;
        if may {
            self.summary_at = now + FIRST_RETRY;
        }
        may
    }
}

impl Confirmation {
    fn deadline(&self) -> Micros {
        self.ask_at.min(self.expires)
    }

    fn ask(&mut self, now: Micros, circle: Circle, out: &mut Outbox) {
        let width = MAX_ASKED.min(FIRST_ASKED << self.rounds.min(4));
        // Later rounds also try other regions, in case this one is failing as a whole.
        let far = if self.needs_other_region || self.rounds > 1 { width - 1 } else { 0 };
        let far = circle.iter().filter(|peer| peer.1).take(far);
        let asked: BTreeSet<_> = circle.iter().take(width).chain(far).map(|peer| peer.0).collect();
        for peer in asked {
            out.send(peer, Message::Hold(self.hold.clone()));
        }
        self.ask_at = now + SECOND.min(FIRST_RETRY << self.rounds.min(4));
        self.rounds += 1;
    }
}
