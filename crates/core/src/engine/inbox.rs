//! Puts peers' transactions in an order that can be applied, and hands them to the writer.
//!
//! A transaction waits for its origin's previous one and for its dependencies. One of an ended
//! origin also waits until a running origin depends on it. Otherwise a retired node, or a frame
//! that was long on its way, could add to an origin after every member had reported on it.

mod backlog;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use self::backlog::{Pace, is_old, is_paced};
use super::assembly::Assembly;
use super::outbox::Outbox;
use super::restraint::Restraint;
use super::{Action, Want};
use crate::control::{Control, Decree};
use crate::ids::{Micros, OriginId, SECOND, Stamp, TxnId};
use crate::ledger::{Ledger, Verdict};
use crate::txn::{Piece, Txn};

/// Pushed transactions wait here up to this many bytes. Repair fetches the ones that are dropped.
const MAX_PUSHED_BYTES: usize = 12 << 20;
/// Pulled ones have more room, because they are what the others wait for.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The most that the writer is given before it commits.
const MAX_WRITER_BYTES: usize = 4 << 20;
/// The part of that which may be arrears. Live transactions queue behind it, so it is about one
/// batch of the writer's.
pub const MAX_ARREARS_BYTES: usize = 96 << 10;
/// An origin's queue is dropped after this long without progress.
const STUCK: Micros = 30 * SECOND;

/// About how much memory a transaction takes. A large one's effects are in a file.
fn weight(txn: &Txn) -> usize {
    256 + txn.encoded_len().min(MAX_WRITER_BYTES)
}

#[derive(Debug)]
pub struct Inbox {
    /// The writer's ledger as it will be once it has applied all that it was given.
    admitted: Ledger,
    queues: BTreeMap<OriginId, Queue>,
    waiting_bytes: usize,
    /// Each with its weight, and whether it is arrears.
    with_writer: VecDeque<(TxnId, usize, bool)>,
    writer_bytes: usize,
    arrears_bytes: usize,
    assembly: Assembly,
    pace: Pace,
    awaits_pace: bool,
    /// Something changed that may let a waiting transaction go.
    stirred: bool,
    restraint: Restraint,
}

#[derive(Debug, Default)]
struct Queue {
    txns: BTreeMap<u64, Txn>,
    /// Versions up to this one came in a long pull.
    arrears_to: u64,
    /// The weight of those, if the pull brought old ones. Then all count as arrears until the queue
    /// is empty, or the pushed ones behind them would reach the writer in one lump.
    backlog_bytes: Option<usize>,
    moved_at: Micros,
    /// Who sent the latest of them, and so is likely to hold what they wait for.
    source: Option<SocketAddr>,
}

/// What waiting transactions of running origins depend on, directly or not: the latest time for
/// each origin, and who may hold it.
pub type Needs = BTreeMap<OriginId, (Micros, Option<SocketAddr>)>;

impl Inbox {
    pub fn new(ledger: Ledger, restraint: Restraint) -> Self {
        Self {
            admitted: ledger,
            queues: BTreeMap::new(),
            waiting_bytes: 0,
            with_writer: VecDeque::new(),
            writer_bytes: 0,
            arrears_bytes: 0,
            assembly: Assembly::default(),
            pace: Pace::default(),
            awaits_pace: false,
            stirred: false,
            restraint,
        }
    }

    pub fn admitted(&self) -> &Ledger {
        &self.admitted
    }

    /// The restraint, with the ledger that it goes by.
    pub fn restraint(&mut self) -> (&mut Restraint, &Ledger) {
        (&mut self.restraint, &self.admitted)
    }

    pub fn on_vouch(&mut self, term: u64, held: &[(OriginId, u64)]) {
        self.restraint.on_vouch(term, held, &self.admitted);
        self.stirred = true;
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether an origin is over, even if only its waiting first transaction shows that.
    pub fn is_ended(&self, origin: OriginId) -> bool {
        self.admitted.is_ended(origin)
            || self.queues.get(&origin).is_some_and(|queue| queue.is_ended(&self.admitted))
    }

    /// Bytes that wait for other transactions or for the writer.
    pub fn backlog_bytes(&self) -> usize {
        self.waiting_bytes + self.writer_bytes
    }

    /// Whether the writer has all the work that it may be given.
    pub fn is_writer_busy(&self) -> bool {
        self.writer_bytes >= MAX_WRITER_BYTES
    }

    /// Whether the writer has all the arrears that it may be given.
    pub fn is_in_arrears(&self) -> bool {
        self.arrears_bytes >= MAX_ARREARS_BYTES
    }

    /// Whether pushed transactions are being dropped for want of room.
    pub fn is_full(&self) -> bool {
        self.waiting_bytes >= MAX_PUSHED_BYTES
    }

    /// Lets live transactions overtake this one, and its origin's earlier ones.
    pub fn count_as_arrears(&mut self, id: TxnId) {
        let queue = self.queues.get_mut(&id.origin).filter(|queue| queue.arrears_to < id.version);
        let Some(queue) = queue else { return };
        for (_, txn) in queue.txns.range(queue.arrears_to + 1..=id.version) {
            if queue.backlog_bytes.is_some() || is_old(txn, &self.admitted) {
                *queue.backlog_bytes.get_or_insert(0) += weight(txn);
            }
        }
        queue.arrears_to = id.version;
    }

    /// Takes a piece, and says whether it was new and is kept.
    pub fn offer(
        &mut self,
        now: Micros,
        from: SocketAddr,
        piece: &Piece,
        pushed: bool,
        out: &mut Outbox,
    ) -> bool {
        let queued = |queue: &Queue| queue.txns.contains_key(&piece.id.version);
        if self.admitted.contains(piece.id) || self.queues.get(&piece.id.origin).is_some_and(queued)
        {
            return false;
        }
        if piece.count() > 1 {
            return self.assembly.add(now, piece, pushed, out);
        }
        let is_next = piece.id.version == self.admitted.version(piece.id.origin) + 1;
        let room = if pushed { MAX_PUSHED_BYTES } else { MAX_WAITING_BYTES };
        if !is_next && self.waiting_bytes >= room {
            return false;
        }
        match Txn::decode(piece.data.clone()) {
            Ok(txn) if txn.id() == piece.id => self.enqueue(now, Some(from), txn),
            _ => {
                out.act(Action::Rejected { from, reason: "it sent a malformed transaction" });
                return false;
            }
        }
        true
    }

    pub fn on_assembled(&mut self, now: Micros, id: TxnId, txn: Option<Txn>) {
        self.assembly.finish(id);
        if let Some(txn) = txn.filter(|txn| txn.id() == id) {
            self.enqueue(now, None, txn);
        }
    }

    fn enqueue(&mut self, now: Micros, source: Option<SocketAddr>, txn: Txn) {
        let id = txn.id();
        let fresh = || Queue { moved_at: now, source, ..Queue::default() };
        let queue = self.queues.entry(id.origin).or_insert_with(fresh);
        queue.source = source.or(queue.source);
        self.waiting_bytes += weight(&txn);
        self.waiting_bytes -= queue.txns.insert(id.version, txn).as_ref().map_or(0, weight);
        self.stirred |= id.version <= self.admitted.version(id.origin) + 1;
    }

    /// The writer committed these, and `durable` is its ledger after them.
    pub fn on_committed(&mut self, txns: &[Txn], durable: &Ledger) {
        for txn in txns {
            if self.admitted.check(txn) == Verdict::Ready {
                self.admitted.apply(txn);
            }
        }
        let over = |id: TxnId| durable.contains(id) || durable.is_closed(id.origin);
        while let Some((_, bytes, late)) = self.with_writer.pop_front_if(|(id, ..)| over(*id)) {
            self.arrears_bytes -= if late { bytes } else { 0 };
            self.writer_bytes -= bytes;
        }
        self.stirred = true;
    }

    /// Starts again from the writer's ledger. The writer skips whatever it is given twice.
    pub fn reset(&mut self, durable: &Ledger) {
        self.admitted = durable.clone();
        self.with_writer.clear();
        (self.writer_bytes, self.arrears_bytes) = (0, 0);
        self.stirred = true;
    }

    /// Gives the writer all that is ready, as far as it has room.
    pub fn release(&mut self, now: Micros, out: &mut Outbox) {
        self.stirred |= self.awaits_pace && self.pace.is_due(now);
        while std::mem::take(&mut self.stirred) && !self.queues.is_empty() {
            let any_ended = self.queues.values().any(|queue| queue.is_ended(&self.admitted));
            let needs = if any_ended { self.needs() } else { Needs::new() };
            let mut queues = std::mem::take(&mut self.queues);
            queues.retain(|_, queue| {
                self.release_from(now, queue, &needs, None, out);
                !queue.txns.is_empty()
            });
            self.queues = queues;
            self.release_backlog(now, &needs, out);
        }
    }

    fn release_from(
        &mut self,
        now: Micros,
        queue: &mut Queue,
        needs: &Needs,
        turn: Option<TxnId>,
        out: &mut Outbox,
    ) {
        while let Some(head) = queue.txns.first_entry() {
            let txn = head.get();
            let verdict = self.admitted.check(txn);
            let needed = || needs.get(&txn.id().origin).is_some_and(|n| n.0 >= txn.stamp().time);
            let pulled = txn.id().version <= queue.arrears_to;
            let late = pulled || queue.backlog_bytes.is_some();
            let paced = queue.backlog_bytes.is_some() && is_paced(txn, &self.admitted);
            let waits = match verdict {
                Verdict::Early => true,
                Verdict::Ready => {
                    self.is_writer_busy()
                        || late && self.is_in_arrears()
                        || paced && turn != Some(txn.id())
                        || is_ended(txn, &self.admitted) && !needed()
                        || self.restraint.withholds(now, txn, &self.admitted)
                }
                Verdict::Held | Verdict::Refused => false,
            };
            if waits {
                return;
            }
            let txn = head.remove();
            self.waiting_bytes -= weight(&txn);
            if let Some(bytes) = queue.backlog_bytes.as_mut().filter(|_| pulled) {
                *bytes = bytes.saturating_sub(weight(&txn));
            }
            queue.moved_at = now;
            self.stirred = true;
            if verdict == Verdict::Ready {
                if paced {
                    self.pace.on_taken(now, &txn);
                } else if !late && txn.control().is_none() {
                    self.pace.on_live(now);
                }
                self.admitted.apply(&txn);
                self.writer_bytes += weight(&txn);
                self.arrears_bytes += if late { weight(&txn) } else { 0 };
                self.with_writer.push_back((txn.id(), weight(&txn), late));
                out.act(Action::Apply(txn));
            }
        }
    }

    pub fn needs(&self) -> Needs {
        let mut needs = Needs::new();
        let mut waiting: Vec<_> =
            self.queues.values().filter(|queue| !queue.is_ended(&self.admitted)).collect();
        while let Some(queue) = waiting.pop() {
            let Some(head) = queue.txns.values().next() else { continue };
            for dep in self.unmet(head) {
                if !needs.contains_key(&dep.origin) {
                    waiting.extend(self.queues.get(&dep.origin));
                }
                let need = needs.entry(dep.origin).or_insert((0, queue.source));
                need.0 = need.0.max(dep.time);
            }
        }
        needs
    }

    fn unmet(&self, txn: &Txn) -> Vec<Stamp> {
        let mut unmet = txn.deps().to_vec();
        unmet.retain(|dep| !self.admitted.satisfies(*dep));
        if let Some(Control::Decree { number, decree: Decree::Seal(seal) }) = txn.control()
            && *number == self.admitted.decree_number() + 1
        {
            // The seal does not say when these origins next wrote after its point.
            let short = self.admitted.short_of(seal);
            unmet.extend(short.map(|origin| Stamp { time: Micros::MAX, origin }));
        }
        unmet
    }

    /// The origins that hold something up, each with a peer that may have what is missing.
    pub fn obstacles(&self, needs: &Needs) -> BTreeMap<OriginId, Option<SocketAddr>> {
        let needed = needs.iter().map(|(origin, need)| (*origin, need.1));
        needed.chain(self.queues.iter().map(|(origin, queue)| (*origin, queue.source))).collect()
    }

    /// What is worth pulling of an origin, up to version `until`.
    pub fn want(&self, now: Micros, origin: OriginId, until: u64, needs: &Needs) -> Option<Want> {
        self.want_after(now, Want { origin, after: self.admitted.version(origin), until }, needs)
    }

    fn want_after(&self, now: Micros, range: Want, needs: &Needs) -> Option<Want> {
        let (Want { origin, after, until }, queue) = (range, self.queues.get(&range.origin));
        let waiting = queue.and_then(|queue| queue.txns.range(after + 1..).next());
        let until = waiting.map_or(until, |(first, _)| until.min(first - 1));
        let wanted = after < until
            && !self.admitted.is_closed(origin)
            && (needs.contains_key(&origin) || !self.admitted.is_ended(origin))
            && !self.assembly.is_coming(now, TxnId { origin, version: after + 1 });
        wanted.then_some(Want { origin, after, until })
    }

    /// Where to resume the first wanted transaction, if some of it is staged.
    pub fn resume(&self, want: &Want) -> Option<(TxnId, u32)> {
        let id = TxnId { origin: want.origin, version: want.after + 1 };
        Some((id, self.assembly.first_missing(id)?))
    }

    pub fn expire(&mut self, now: Micros, out: &mut Outbox) {
        self.assembly.expire(now, &self.admitted, out);
        if self.is_writer_busy() || self.is_in_arrears() {
            return;
        }
        for (_, queue) in self.queues.extract_if(.., |_, queue| queue.moved_at + STUCK < now) {
            self.waiting_bytes -= queue.txns.values().map(weight).sum::<usize>();
        }
    }
}

impl Queue {
    fn is_ended(&self, ledger: &Ledger) -> bool {
        self.txns.values().next().is_some_and(|txn| is_ended(txn, ledger))
    }
}

fn is_ended(txn: &Txn, ledger: &Ledger) -> bool {
    match txn.control() {
        Some(Control::Start { member, .. }) => ledger.is_superseded(*member, txn.stamp()),
        _ => ledger.is_ended(txn.id().origin),
    }
}
