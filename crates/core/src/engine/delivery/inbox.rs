//! Causal delivery: holds peers' transactions until they can be applied, then hands them to the
//! writer.
//!
//! A transaction waits for its origin's previous one, and for its dependencies. A *frozen* one,
//! from an ended run or a branch, also waits until a running origin depends on it. Otherwise a
//! retired node or a delayed frame could extend an origin after every member had reported its end.
//!
//! Each origin has a FIFO queue. A blocked head is indexed by what it waits for, so the cost of a
//! transaction does not grow with the number of blocked origins.

mod backlog;
mod missing;
mod queue;
mod shares;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use self::backlog::{Pace, is_old, is_paced};
pub use self::missing::Needs;
use self::queue::{Queue, weight};
use self::shares::Shares;
use self::waits::{Class, Wait, Waits};
use crate::control::{Control, Decree};
use crate::engine::Action;
use crate::engine::delivery::assembly::Assembly;
use crate::engine::node::Outbox;
use crate::fleet_state::{FleetState, Verdict};
use crate::ids::{Address, HlcTimestamp, MemberId, Micros, OriginId, SECOND, TxnId};
use crate::txn::{Fragment, Txn};
use crate::writer::LARGE_BYTES;

pub use self::queue::OVERHEAD_BYTES;

/// Pushed transactions may wait only while less than this of them does. Repair fetches the others.
const MAX_PUSHED_BYTES: usize = 12 << 20;
/// Even then an origin that is nearly up to date may have this many waiting, of this weight, so that
/// origins which are far behind do not hold up the rest.
const RESERVED: (u64, usize) = (256, 64 << 10);
/// Past this the newest transactions are dropped, since nothing older can depend on them.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The most that the writer is given before it commits.
const MAX_WRITER_BYTES: usize = 4 << 20;
/// The part of that which may be arrears. Live transactions queue behind it, so it is about one
/// batch of the writer's.
pub const MAX_ARREARS_BYTES: usize = 96 << 10;
/// An origin's queue is dropped after this long without progress.
const STUCK: Micros = 30 * SECOND;

/// How a transaction came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    Pushed,
    Pulled,
    /// In a long pull, to a node that answers clients. Live transactions may overtake it.
    Arrears,
    /// In a pull, to a node that had no room for it as a push. Others have applied it already, so it keeps
    /// no pace, and shares the writer as pushes do.
    Overflow,
}

#[derive(Debug)]
pub struct Inbox {
    /// The writer's fleet state as it will be once it has applied all that it was given.
    admitted: FleetState,
    queues: BTreeMap<OriginId, Queue>,
    waits: Waits,
    waiting_bytes: usize,
    /// The part of that which was pulled.
    pulled_bytes: usize,
    /// The length of what waits, which `waiting_bytes` counts by the memory that it takes.
    waiting_len: usize,
    /// Each with its weight, and whether it counts as arrears.
    with_writer: VecDeque<(TxnId, usize, bool)>,
    /// The large ones among them, which peers need not wait for.
    large_with_writer: Vec<Txn>,
    writer_bytes: usize,
    arrears_bytes: usize,
    shares: Shares,
    assembly: Assembly,
    pace: Pace,
    holds_seals: bool,
    /// Whose inbox it is. A joiner's drops all rows until a snapshot has brought the first.
    member: Option<MemberId>,
    /// The last transaction that was dropped for that, and who sent it.
    barred: Option<(Address, TxnId)>,
    /// While a snapshot's draft takes what waits here: what it has yet to be given.
    sequel: Option<Vec<Txn>>,
    /// How many times a queue's head has been looked at.
    #[cfg(test)]
    looks: u64,
}

impl Inbox {
    pub fn new(fleet_state: FleetState) -> Self {
        Self {
            admitted: fleet_state,
            queues: BTreeMap::new(),
            waits: Waits::default(),
            waiting_bytes: 0,
            pulled_bytes: 0,
            waiting_len: 0,
            with_writer: VecDeque::new(),
            large_with_writer: Vec::new(),
            writer_bytes: 0,
            arrears_bytes: 0,
            shares: Shares::default(),
            assembly: Assembly::default(),
            pace: Pace::default(),
            holds_seals: false,
            member: None,
            barred: None,
            sequel: None,
            #[cfg(test)]
            looks: 0,
        }
    }

    pub fn of(self, member: MemberId) -> Self {
        Self { member: Some(member), ..self }
    }

    /// A transaction that was dropped since the last call, because a joiner must not replay it.
    pub fn take_barred(&mut self) -> Option<(Address, TxnId)> {
        self.barred.take()
    }

    pub fn admitted(&self) -> &FleetState {
        &self.admitted
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// A transaction that is whole and waits here, or a large one that the writer is busy with.
    pub fn uncommitted(&self, id: TxnId) -> Option<&Txn> {
        let waiting = self.queues.get(&id.origin).and_then(|queue| queue.get(id));
        waiting.or_else(|| self.large_with_writer.iter().find(|txn| txn.id() == id))
    }

    /// See [`Assembly::expect`].
    pub fn expect(&mut self, id: TxnId, by: Micros) {
        self.assembly.expect(id, by);
    }

    /// See [`Assembly::staged`].
    pub fn staged(&self, id: TxnId) -> Option<(&[bool], usize)> {
        self.assembly.staged(id)
    }

    /// Whether an origin is over or frozen, even if only its waiting first transaction shows that.
    pub fn is_ended(&self, origin: OriginId) -> bool {
        let head = self.queues.get(&origin).and_then(Queue::head);
        self.admitted.is_ended(origin) || head.is_some_and(|txn| self.admitted.is_frozen(txn))
    }

    /// Whether an origin is a retired member's, even if only its waiting first transaction shows that.
    pub fn is_retired(&self, origin: OriginId) -> bool {
        let head = self.queues.get(&origin).and_then(Queue::head);
        let member = match head.and_then(|txn| txn.control()) {
            Some(Control::Start { member, .. }) => Some(*member),
            _ => self.admitted.origins().get(&origin).map(|it| it.member),
        };
        member.is_some_and(|it| self.admitted.is_retired(it))
    }

    /// How many transactions the writer was given and has yet to commit.
    pub fn count_with_writer(&self) -> usize {
        self.with_writer.len()
    }

    /// Bytes that wait for other transactions or for the writer.
    pub fn backlog_bytes(&self) -> usize {
        self.waiting_bytes + self.writer_bytes
    }

    /// The encoded length of the transactions that the writer has yet to be given.
    pub fn waiting_len(&self) -> u64 {
        self.waiting_len as u64
    }

    /// Whether the writer has so much to do that its own speed is what counts.
    pub fn is_writer_loaded(&self) -> bool {
        self.writer_bytes >= MAX_ARREARS_BYTES / 2
    }

    /// Whether the writer has all the work that it may be given.
    pub fn is_writer_busy(&self) -> bool {
        self.writer_bytes >= MAX_WRITER_BYTES
    }

    /// Whether a great deal that was pushed is still to be applied, and more is ready than the writer takes.
    pub fn is_swamped(&self) -> bool {
        self.backlog_bytes() - self.pulled_bytes >= MAX_WRITER_BYTES && self.is_flowing()
    }

    /// Whether the writer has all the arrears that it may be given.
    pub fn is_in_arrears(&self) -> bool {
        self.arrears_bytes >= MAX_ARREARS_BYTES
    }

    /// Whether pushed transactions are being dropped for want of room.
    pub fn is_full(&self) -> bool {
        self.waiting_bytes - self.pulled_bytes >= MAX_PUSHED_BYTES
    }

    fn has_room_for_push(&self, fragment: &Fragment) -> bool {
        let ahead = fragment.id.version.saturating_sub(self.admitted.version(fragment.id.origin));
        let waiting = self.queues.get(&fragment.id.origin).map_or(0, |queue| queue.bytes);
        let is_reserved = ahead <= RESERVED.0 && waiting + fragment.total as usize <= RESERVED.1;
        !self.is_full() || ahead == 1 || is_reserved || self.assembly.has(fragment.id)
    }

    /// Takes a fragment, and says whether it was new and is kept.
    pub fn offer(
        &mut self,
        now: Micros,
        from: Address,
        fragment: &Fragment,
        way: Way,
        out: &mut Outbox,
    ) -> bool {
        let id = fragment.id;
        if self.admitted.contains(id) || self.queues.get(&id.origin).is_some_and(|q| q.has(id)) {
            return false;
        }
        if way == Way::Pushed && !self.has_room_for_push(fragment) {
            return false;
        }
        if fragment.count() > 1 {
            return self.assembly.add(now, from, fragment, way, out);
        }
        match Txn::decode(fragment.data.clone()) {
            Ok(txn) if txn.id() == id => self.enqueue(now, from, txn, way, out),
            _ => {
                out.act(Action::Rejected { from, reason: "it sent a malformed transaction" });
                return false;
            }
        }
        true
    }

    pub fn on_assembled(&mut self, now: Micros, id: TxnId, txn: Option<Txn>, out: &mut Outbox) {
        if let Some((from, way)) = self.assembly.finish(id)
            && let Some(txn) = txn.filter(|txn| txn.id() == id)
        {
            self.enqueue(now, from, txn, way, out);
        }
    }

    /// Takes a transaction that needs no more fragments.
    pub fn on_rebuilt(&mut self, now: Micros, from: Address, txn: Txn, out: &mut Outbox) {
        self.assembly.forget(txn.id(), out);
        self.enqueue(now, from, txn, Way::Pushed, out);
    }

    fn enqueue(&mut self, now: Micros, source: Address, txn: Txn, way: Way, out: &mut Outbox) {
        let id = txn.id();
        if id.is_provisional() {
            return out.act(Action::Preview { from: source, txn });
        }
        let queue = self.queues.entry(id.origin).or_insert_with(|| Queue::new(now, source));
        if queue.has(id) {
            return;
        }
        queue.is_backlog |= way == Way::Arrears && is_old(&txn, &self.admitted);
        self.waiting_bytes += weight(&txn);
        self.waiting_len += txn.encoded_len();
        self.pulled_bytes += if way == Way::Pushed { 0 } else { weight(&txn) };
        queue.source = source;
        // A report may show that the start before it can be taken.
        let is_news = txn.control().is_some() && queue.has(TxnId { version: 1, ..id });
        if queue.insert(txn, way) || is_news {
            self.advance(now, id.origin, None, out);
        }
        if let Some(sequel) = &mut self.sequel {
            sequel.extend(self.queues.get(&id.origin).and_then(|it| it.get(id)).cloned());
        }
        if self.waiting_bytes > MAX_WAITING_BYTES {
            self.shed();
        }
    }

    /// Drops the newest transactions that are not heads, until there is some room.
    fn shed(&mut self) {
        let mut newest: BinaryHeap<_> = self.queues.values().filter_map(Queue::tail).collect();
        while self.waiting_bytes > MAX_WAITING_BYTES / 8 * 7
            && let Some(HlcTimestamp { origin, .. }) = newest.pop()
        {
            let queue = self.queues.get_mut(&origin).expect("a tail has a queue");
            let (txn, way) = queue.pop_tail().expect("the queue had a tail");
            newest.extend(queue.tail());
            self.forget(&txn, way);
        }
    }

    fn forget(&mut self, txn: &Txn, way: Way) {
        self.waiting_bytes -= weight(txn);
        self.waiting_len -= txn.encoded_len();
        self.pulled_bytes -= if way == Way::Pushed { 0 } else { weight(txn) };
    }

    /// The writer committed these, and `durable` is its fleet state after them. Says whether it has
    /// finished the oldest transaction that it was given.
    pub fn on_committed(&mut self, txns: &[Txn], durable: &FleetState) -> bool {
        for txn in txns {
            if self.admitted.check(txn) == Verdict::Ready {
                self.admit(txn);
                self.waits.wake(txn.id().origin);
            }
        }
        let over = |id: TxnId| durable.contains(id) || durable.is_closed(id.origin);
        let has_oldest = self.with_writer.front().is_none_or(|(id, ..)| over(*id));
        while let Some((_, bytes, late)) = self.with_writer.pop_front_if(|(id, ..)| over(*id)) {
            self.arrears_bytes -= if late { bytes } else { 0 };
            self.writer_bytes -= bytes;
        }
        if self.with_writer.front().is_some_and(|(_, bytes, _)| *bytes == LARGE_BYTES) {
            for (_, bytes, late) in self.with_writer.iter().filter(|(id, ..)| over(*id)) {
                self.arrears_bytes -= if *late { *bytes } else { 0 };
                self.writer_bytes -= bytes;
            }
            self.with_writer.retain(|(id, ..)| !over(*id));
        }
        self.large_with_writer.retain(|txn| !over(txn.id()));
        self.waits.note_change();
        self.free_shares(txns);
        has_oldest
    }

    /// Starts again from the writer's fleet state. The writer skips whatever it is given twice.
    pub fn reset(&mut self, durable: &FleetState) {
        self.admitted = durable.clone();
        self.with_writer.clear();
        self.large_with_writer.clear();
        self.shares = Shares::default();
        (self.writer_bytes, self.arrears_bytes) = (0, 0);
        self.waits.wake_all();
    }

    fn admit(&mut self, txn: &Txn) {
        if self.admitted.apply(txn).is_some() {
            self.waits.wake_all();
        }
        self.waits.on_admitted(txn.stamp());
    }

    /// Seals wait while a snapshot travels. A node that applied one meanwhile would have to refuse
    /// the image, which was made before it.
    pub fn hold_seals(&mut self, holds: bool) {
        if std::mem::replace(&mut self.holds_seals, holds) && !holds {
            self.waits.wake_all();
        }
    }

    /// Gives all that waits. What comes to wait later is kept for [`take_sequel`](Self::take_sequel).
    pub fn begin_sequel(&mut self) -> Vec<Txn> {
        self.sequel = Some(Vec::new());
        self.queues.values().flat_map(Queue::txns).cloned().collect()
    }

    pub fn take_sequel(&mut self, is_wanted: bool) -> Option<Vec<Txn>> {
        self.sequel.take_if(|_| !is_wanted);
        self.sequel.as_mut().filter(|txns| !txns.is_empty()).map(std::mem::take)
    }

    /// Gives the writer all that is ready, as far as it has room.
    pub fn release(&mut self, now: Micros, out: &mut Outbox) {
        loop {
            if let Some(origin) = self.waits.next_woken() {
                self.advance(now, origin, None, out);
            } else if let Some((class, origin)) = self.next_turn(now) {
                self.advance(now, origin, Some(class), out);
            } else {
                return;
            }
        }
    }

    /// The first head that waits only for room, of the first class that has room now.
    fn next_turn(&self, now: Micros) -> Option<(Class, OriginId)> {
        let has_room = |class, head: HlcTimestamp| match class {
            Class::Live => true,
            Class::Heavy => self.shares.has_room(now, head.origin),
            Class::Arrears => !self.is_in_arrears(),
            Class::Backlog => self.may_take_backlog(now, head),
        };
        let mut heads = self.waits.oldest_ready().filter(|_| !self.is_writer_busy());
        heads.find(|(class, head)| has_room(*class, *head)).map(|(class, at)| (class, at.origin))
    }

    /// Gives the writer what it can of one queue, and files the head that is left under what it waits
    /// for. `turn` lets one transaction of that class go.
    fn advance(
        &mut self,
        now: Micros,
        origin: OriginId,
        mut turn: Option<Class>,
        out: &mut Outbox,
    ) {
        while let Some(queue) = self.queues.get(&origin) {
            let Some(head) = queue.head() else { return self.remove_queue(origin) };
            #[cfg(test)]
            {
                self.looks += 1;
            }
            let class = match self.admitted.check(head) {
                Verdict::Held | Verdict::Refused => None,
                Verdict::Early => {
                    let wait = self.early(head, queue);
                    return self.waits.file(origin, wait);
                }
                Verdict::Ready
                    if self.member.is_some_and(|me| self.admitted.is_bare_for(me))
                        && head.has_rows() =>
                {
                    self.barred = Some((queue.source, head.id()));
                    None
                }
                Verdict::Ready => {
                    let is_unneeded = self.admitted.is_frozen(head)
                        && self.needed_until(origin) < head.stamp().time
                        && !self.admitted.can_take_branch(head, queue.heard_before_rows());
                    let is_held = self.holds_seals
                        && matches!(
                            head.control(),
                            Some(Control::Decree { decree: Decree::Seal(_), .. })
                        );
                    if is_unneeded || is_held {
                        return self.waits.file(origin, Wait::news());
                    }
                    let is_heavy = queue.is_head_live() && self.shares.is_heavy(origin);
                    let class = match queue.is_backlog {
                        true if self.newcomers().contains(&origin) => Class::Arrears,
                        true if is_paced(head, &self.admitted) => Class::Backlog,
                        true => Class::Arrears,
                        false if head.id().version <= queue.arrears_to => Class::Arrears,
                        false if is_heavy => Class::Heavy,
                        false => Class::Live,
                    };
                    let is_free = class == Class::Live && !self.is_writer_busy();
                    if !(turn.take() == Some(class) || is_free) {
                        let rank = match class {
                            Class::Heavy => self.shares.rank(origin),
                            _ => head.stamp(),
                        };
                        return self.waits.file(origin, Wait::Room(class, rank));
                    }
                    Some(class)
                }
            };
            let queue = self.queues.get_mut(&origin).expect("it was there a moment ago");
            let (txn, way) = queue.pop_head(now).expect("the queue had a head");
            let is_last_write = queue.head().is_none() && txn.control().is_none();
            self.forget(&txn, way);
            if let Some(class) = class {
                self.hand_over(now, txn, class, out);
                if is_last_write {
                    self.shares.on_drained(now, origin);
                }
            }
        }
    }

    /// What a head that is not ready waits for.
    fn early(&self, head: &Txn, queue: &Queue) -> Wait {
        let mut deps = head.deps().to_vec();
        deps.retain(|dep| !self.admitted.satisfies(*dep));
        if let Some(Control::Decree { number, decree: Decree::Seal(seal) }) = head.control()
            && *number == self.admitted.decree_number() + 1
        {
            // The seal does not say when these origins next wrote after its point.
            let short = self.admitted.short_of(seal);
            deps.extend(short.map(|origin| HlcTimestamp { time: Micros::MAX, origin }));
        }
        // Only the fleet state can tell what a start or a decree still lacks.
        let on_news = !matches!(head.control(), None | Some(Control::Report(_)));
        Wait::Early { deps, is_live: !queue.is_backlog, on_news }
    }

    fn hand_over(&mut self, now: Micros, txn: Txn, class: Class, out: &mut Outbox) {
        self.shares.add(&txn);
        let class = if class == Class::Heavy { Class::Live } else { class };
        match class {
            Class::Backlog => self.pace.on_taken(now, &txn),
            Class::Live if txn.control().is_none() => self.pace.on_live(now),
            _ => {}
        }
        self.admit(&txn);
        // Others may pass a large transaction, so it must leave them room.
        let (late, bytes) = (class != Class::Live, weight(&txn).min(LARGE_BYTES));
        self.writer_bytes += bytes;
        self.arrears_bytes += if late { bytes } else { 0 };
        self.with_writer.push_back((txn.id(), bytes, late));
        self.large_with_writer.extend((bytes == LARGE_BYTES).then(|| txn.clone()));
        out.act(Action::Apply(txn));
    }

    fn remove_queue(&mut self, origin: OriginId) {
        self.waits.remove(origin);
        if let Some(queue) = self.queues.remove(&origin) {
            queue.into_txns().for_each(|(txn, way)| self.forget(&txn, way));
        }
    }

    /// Drops what has long waited in vain. `is_gaining` says that a long pull is still bringing more.
    pub fn expire(&mut self, now: Micros, is_gaining: bool, out: &mut Outbox) {
        self.assembly.expire(now, is_gaining, &self.admitted, out);
        if is_gaining || self.is_writer_busy() || self.waits.oldest_ready().next().is_some() {
            return;
        }
        let stuck = self.queues.iter().filter(|(_, queue)| queue.moved_at + STUCK < now);
        for origin in stuck.map(|(origin, _)| *origin).collect::<Vec<_>>() {
            self.remove_queue(origin);
        }
    }
}
