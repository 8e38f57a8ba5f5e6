//! Postpones seals and reports while a large write is still spreading, to avoid head-of-line
//! blocking.
//!
//! Many writes depend on a seal, and a seal comes after everything that its publisher wrote before.
//! Likewise a report depends on the end of each ended origin, and the reporter's later writes come
//! after it. Either could make small writes wait for the large one.

use std::collections::{BTreeMap, VecDeque};

use crate::control::Decree;
use crate::engine::Action;
use crate::engine::delivery::inbox::Inbox;
use crate::engine::node::Node;
use crate::engine::sync::anti_entropy::AntiEntropy;
use crate::ids::{Micros, OriginId, SECOND, TxnId};
use crate::txn::{FRAGMENT_BYTES, Txn};

/// A chore waits while a neighbour lacks this much of an origin's long transactions.
const MUCH_BYTES: usize = 2 << 20;
/// Any write should have spread in this time, so no chore waits for longer.
const LONGEST: Micros = 30 * SECOND;
/// Transactions over this size count as one long one, if an origin makes enough of them in this time.
const SHORT_BYTES: usize = 2 << 10;
const RUN: Micros = SECOND / 4;
const REMEMBERED: usize = 1024;

#[derive(Debug, Default)]
pub struct Spreading {
    /// The long transactions that were lately committed here, oldest first, each with when.
    recent: VecDeque<(Micros, TxnId, usize)>,
    /// When each origin began a run of shorter ones, and their bytes.
    runs: BTreeMap<OriginId, (Micros, usize)>,
    seal: Delay,
    report: Delay,
    /// This node's latest long transaction at the time when neighbours began to lack any.
    awaited: Option<TxnId>,
    /// The number of the latest seal that this node left to others to publish.
    left: u64,
    /// A long transaction that a decree lies behind, while a neighbour lacks it.
    before_decree: Option<TxnId>,
}

/// Since when a chore has had a reason to wait.
#[derive(Debug, Default)]
struct Delay(Option<Micros>);

impl Delay {
    /// If large writes never end, the chore gets one turn in every few.
    fn goes_on(&mut self, now: Micros, has_reason: bool) -> bool {
        self.0 = has_reason.then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| (now - since) % (LONGEST + LONGEST / 4) < LONGEST)
    }
}

impl Spreading {
    pub fn on_committed(&mut self, now: Micros, txn: &Txn) {
        if txn.encoded_len() <= SHORT_BYTES {
            return;
        }
        let origin = txn.id().origin;
        let (since, bytes) =
            self.runs.remove(&origin).filter(|it| now < it.0 + RUN).unwrap_or((now, 0));
        let bytes = bytes + txn.encoded_len();
        if bytes > FRAGMENT_BYTES {
            self.recent.drain(..usize::from(self.recent.len() == REMEMBERED));
            self.recent.push_back((now, txn.id(), bytes));
        } else {
            self.runs.insert(origin, (since, bytes));
        }
    }

    /// The origins of which some neighbour lacks much.
    fn unspread(&mut self, anti_entropy: &AntiEntropy, now: Micros) -> Vec<OriginId> {
        let recent = &mut self.recent;
        while recent.pop_front_if(|(at, ..)| *at + LONGEST < now).is_some() {}
        let mut lacked = BTreeMap::<_, usize>::new();
        for (_, id, bytes) in recent.iter().filter(|it| anti_entropy.is_lacked(now, it.1)) {
            *lacked.entry(id.origin).or_default() += bytes;
        }
        lacked.into_iter().filter(|(_, bytes)| *bytes >= MUCH_BYTES).map(|it| it.0).collect()
    }

    /// A write after pruning depends on the latest decree. Its publisher may have had no way round a long
    /// transaction of its own, or have forgotten that in a restart. Then nobody prunes until that has spread.
    pub fn put_off_pruning(
        &mut self,
        node: &mut Node,
        anti_entropy: &AntiEntropy,
        now: Micros,
        decree: TxnId,
    ) {
        let member = |id: &TxnId| node.durable.origins().get(&id.origin).map(|it| it.member);
        let is_before =
            |id: &TxnId| member(id) == member(&decree) && anti_entropy.is_lacked(now, *id);
        let Spreading { recent, before_decree, .. } = self;
        if before_decree.is_none() {
            *before_decree = recent.iter().map(|it| it.1).rfind(is_before);
            before_decree.inspect(|_| node.out.act(Action::MayPrune(false)));
        }
    }

    pub fn review_pruning(&mut self, node: &mut Node, anti_entropy: &AntiEntropy, now: Micros) {
        self.runs.retain(|_, (since, _)| now < *since + RUN);
        // Every member holds a closed run, though no summary lists it.
        let has_spread =
            |id: &mut TxnId| node.durable.is_closed(id.origin) || !anti_entropy.is_lacked(now, *id);
        if self.before_decree.take_if(has_spread).is_some() {
            node.out.act(Action::MayPrune(true));
        }
    }

    /// Whether to leave the next seal to another voter.
    pub fn puts_off_seal(&mut self, node: &Node, anti_entropy: &AntiEntropy, now: Micros) -> bool {
        let reasons = [
            self.unspread(anti_entropy, now).contains(&node.origin),
            self.may_be_stuck(node, anti_entropy, now),
        ];
        self.seal.goes_on(now, reasons.contains(&true))
    }

    /// Whether a neighbour may lack the disk for a write of this node's, which can change many pages with
    /// few bytes. A stream of long writes that do arrive is a reason only at its start.
    fn may_be_stuck(&mut self, node: &Node, anti_entropy: &AntiEntropy, now: Micros) -> bool {
        let is_lacked = |id: &TxnId| id.origin == node.origin && anti_entropy.is_lacked(now, *id);
        let latest = self.recent.iter().map(|it| it.1).rfind(is_lacked);
        self.awaited = latest.map(|id| self.awaited.unwrap_or(id));
        self.awaited.as_ref().is_some_and(is_lacked)
    }

    /// Whether another voter should publish an agreed seal, since a large write has committed here
    /// during the vote. If none does, this node does so the next time.
    pub fn leaves_to_others(
        &mut self,
        node: &Node,
        anti_entropy: &AntiEntropy,
        now: Micros,
        number: u64,
        decree: &Decree,
    ) -> bool {
        matches!(decree, Decree::Seal(_))
            && node.durable.voters().len() > 1
            && self.puts_off_seal(node, anti_entropy, now)
            && std::mem::replace(&mut self.left, number) != number
    }

    /// An unclaimed origin spreads only through a report, so that one does not wait. Nor does it if
    /// the claim may be among later transactions that are unclaimed themselves.
    pub fn puts_off_report(
        &mut self,
        inbox: &Inbox,
        anti_entropy: &AntiEntropy,
        now: Micros,
    ) -> bool {
        let (unspread, held) = (self.unspread(anti_entropy, now), inbox.admitted());
        let is_named = |origin: &OriginId| {
            let end = held.origins().get(origin).map_or(0, |it| it.time);
            let mut from_there_on = held.origins().iter().filter(|(_, it)| it.time >= end);
            held.is_ended(*origin) && !from_there_on.any(|(id, _)| held.is_unclaimed(*id))
        };
        self.report.goes_on(now, unspread.iter().any(is_named))
    }
}
