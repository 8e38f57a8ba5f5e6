//! How fast a node takes a backlog: the old transactions of nodes that were cut off.
//!
//! A live update waits for the insert of its row, and its origin's later writes wait behind it. So
//! if one node runs ahead through a backlog and builds on it, its writes stall on all the others.
//! Every node therefore takes a backlog in stamp order and at one pace, which is less than it could
//! do. One that is behind all the same learns so from the first update that waits, runs until it
//! has what that needs, and keeps the pace from there.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::{Inbox, MAX_ARREARS_BYTES, Needs, Queue, is_ended};
use crate::engine::Want;
use crate::engine::outbox::Outbox;
use crate::ids::{Micros, OriginId, SECOND, Stamp};
use crate::ledger::{Ledger, Verdict};
use crate::rows::EffectReader;
use crate::txn::Txn;

/// Arrears this much older than the newest transaction are backlog.
const OLD: Micros = 5 * SECOND;
/// Three hours of a sixtieth of 6,000 rows a second take 22 s.
const ROWS_PER_SECOND: u64 = 50_000;
/// Nodes hear of a backlog up to a second apart, so the pace starts here and grows by two for
/// each row taken. It is full after 1.6 s.
const FIRST_ROWS_PER_SECOND: u64 = 2_000;
/// How much lost time a node makes up.
const CREDIT: Micros = SECOND;
/// After this long without backlog the pace starts afresh, and without live writes none is kept.
const QUIET: Micros = 2 * SECOND;
/// The writer is given this much of a backlog at a time, since it is in no hurry.
const PACED_BYTES: usize = 24 << 10;
/// A backlog of more origins than this is no region's. This node is the one behind, and hurries.
const FEW_ORIGINS: usize = 64;
/// More of a backlog is pulled while less than this waits.
const AHEAD_BYTES: usize = 3 << 20;
/// Counting stops here, so that it never takes long.
const MOST_COUNTED: u64 = 20_000;

#[derive(Debug, Default)]
pub struct Pace {
    next_at: Micros,
    taken_at: Micros,
    rows: u64,
    /// Until when there is a live stream to spare.
    live_until: Micros,
}

impl Pace {
    pub fn on_live(&mut self, now: Micros) {
        self.live_until = now + QUIET;
    }

    pub fn is_due(&self, now: Micros) -> bool {
        now >= self.next_at || now >= self.live_until
    }

    /// Counts a transaction of the backlog, whether or not it was due.
    pub fn on_taken(&mut self, now: Micros, txn: &Txn) {
        if self.rows == 0 || now > self.taken_at + QUIET {
            (self.next_at, self.rows) = (now, 0);
        }
        let (mut effects, mut rows) = (EffectReader::new(txn.rows()), 0);
        while rows < MOST_COUNTED && matches!(effects.read(), Ok(Some(_))) {
            rows += 1;
        }
        (self.rows, self.taken_at) = (self.rows + rows, now);
        let rate = ROWS_PER_SECOND.min(FIRST_ROWS_PER_SECOND + 2 * self.rows);
        self.next_at = self.next_at.clamp(now.saturating_sub(CREDIT), now) + rows * SECOND / rate;
    }
}

impl Inbox {
    pub fn is_backlog(&self, origin: OriginId) -> bool {
        self.queues.get(&origin).is_some_and(|queue| queue.backlog_bytes.is_some())
    }

    /// Whether enough of a backlog waits for now.
    pub fn is_stocked(&self) -> bool {
        self.queues.values().filter_map(|queue| queue.backlog_bytes).sum::<usize>() >= AHEAD_BYTES
    }

    /// Like [`want`](Self::want), but past the backlog that waits, so that it flows while each pull
    /// is on its way. `stocked` is [`is_stocked`](Self::is_stocked), which looks at every queue.
    pub fn want_ahead(
        &self,
        now: Micros,
        origin: OriginId,
        until: u64,
        needs: &Needs,
        stocked: bool,
    ) -> Option<Want> {
        let held = self.admitted.version(origin);
        let flows =
            |queue: &&Queue| queue.backlog_bytes.is_some() && queue.txns.contains_key(&(held + 1));
        let waits = self.queues.get(&origin).filter(flows).filter(|_| !stocked);
        let after = waits.map_or(held, |queue| held.max(queue.arrears_to));
        self.want_after(now, Want { origin, after, until }, needs)
    }

    /// Gives the writer the backlog's oldest transactions, while they are due or a live one waits
    /// for them. A node that was cut off itself has a backlog of every origin, so this looks at all
    /// the queues once, and not once for each transaction.
    pub(super) fn release_backlog(&mut self, now: Micros, needs: &Needs, out: &mut Outbox) {
        self.awaits_pace = false;
        let heads = self.queues.values().filter_map(|queue| self.paced_head(queue));
        let mut oldest: BinaryHeap<_> = heads.map(|head| Reverse(head.stamp())).collect();
        if oldest.is_empty() {
            return;
        }
        let room = if oldest.len() > FEW_ORIGINS { MAX_ARREARS_BYTES } else { PACED_BYTES };
        let awaited = self.awaited_backlog();
        while self.arrears_bytes < room
            && let Some(Reverse(stamp)) = oldest.pop()
        {
            let head = self.queues.get(&stamp.origin).and_then(|queue| self.paced_head(queue));
            let ready = head.filter(|head| self.admitted.check(head) == Verdict::Ready);
            let Some(turn) = ready.map(Txn::id) else { continue };
            if !self.pace.is_due(now) && awaited < Some(stamp) {
                self.awaits_pace = true;
                return;
            }
            let Some(mut queue) = self.queues.remove(&stamp.origin) else { continue };
            self.release_from(now, &mut queue, needs, Some(turn), out);
            let next = self.paced_head(&queue).filter(|next| next.id() != turn);
            oldest.extend(next.map(|next| Reverse(next.stamp())));
            if !queue.txns.is_empty() {
                self.queues.insert(stamp.origin, queue);
            }
        }
    }

    fn paced_head<'a>(&self, queue: &'a Queue) -> Option<&'a Txn> {
        let head = queue.backlog_bytes.and(queue.txns.values().next())?;
        is_paced(head, &self.admitted).then_some(head)
    }

    /// The latest part of the backlog that a live transaction builds on.
    fn awaited_backlog(&self) -> Option<Stamp> {
        let live = self.queues.values().filter(|queue| queue.backlog_bytes.is_none());
        let heads = live.filter_map(|queue| queue.txns.values().next());
        let deps = heads.filter(|head| !is_old(head, &self.admitted)).flat_map(Txn::deps);
        deps.filter(|dep| self.is_backlog(dep.origin)).max().copied()
    }
}

pub(super) fn is_old(txn: &Txn, ledger: &Ledger) -> bool {
    txn.stamp().time.saturating_add(OLD) < ledger.clock()
}

/// One of an ended origin goes when it is needed, and not before.
pub(super) fn is_paced(txn: &Txn, ledger: &Ledger) -> bool {
    txn.control().is_none() && is_old(txn, ledger) && !is_ended(txn, ledger)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::author::Author;
    use crate::control::{Card, Control};
    use crate::engine::Action;
    use crate::engine::restraint::Restraint;
    use crate::ids::{FleetId, MILLI, MemberId, TxnId};
    use crate::rows::{self, Effect};

    const LIVE: OriginId = OriginId(1);
    const AWAY: [OriginId; 2] = [OriginId(2), OriginId(3)];
    const HEALED: Micros = 10_000 * SECOND;
    /// Each has 100 rows.
    const BACKLOG: u64 = 2000;

    /// An inbox that holds a backlog of two origins, with a writer that takes no time.
    struct Node {
        inbox: Inbox,
        now: Micros,
        live_version: u64,
        applied: Vec<Txn>,
    }

    fn rows(origin: OriginId, version: u64, time: Micros, deps: Vec<Stamp>) -> Txn {
        let effect = |key: i64| Effect { key: vec![key.into()], ..Effect::default() };
        Txn::of_rows(
            TxnId { origin, version },
            time,
            deps,
            rows::encode((0..100).map(effect)).into(),
        )
    }

    fn backlog(index: u64) -> Txn {
        rows(AWAY[index as usize % 2], 2 + index / 2, SECOND + index, Vec::new())
    }

    impl Node {
        fn new() -> Self {
            Self::with(&AWAY, (0..BACKLOG).map(backlog))
        }

        fn with(away: &[OriginId], backlog: impl Iterator<Item = Txn>) -> Self {
            let (mut ledger, mut founder) = (Ledger::default(), Author::new(LIVE));
            let address = ([127, 0, 0, 1], 1).into();
            let card = Card { name: "a".into(), region: "".into(), address, http: "".into() };
            ledger.apply(&founder.clone().found(1, FleetId(1), MemberId(1), card.clone()));
            for &origin in away {
                let (member, card) = (MemberId(origin.0), card.clone());
                let join = Control::Join { member, card: card.clone() };
                ledger.apply(&founder.control(&ledger, 0, join).unwrap());
                let start = Control::Start { member, card };
                ledger.apply(&Author::new(origin).control(&ledger, 0, start).unwrap());
            }
            let (restraint, live_version) =
                (Restraint::new(MemberId(1), LIVE, &ledger), ledger.version(LIVE));
            let inbox = Inbox::new(ledger, restraint);
            let mut node = Self { inbox, now: HEALED, live_version, applied: Vec::new() };
            node.write_live(Vec::new());
            for txn in backlog {
                node.inbox.enqueue(node.now, None, txn.clone());
                node.inbox.count_as_arrears(txn.id());
            }
            node
        }

        fn write_live(&mut self, deps: Vec<Stamp>) {
            self.live_version += 1;
            self.inbox.enqueue(self.now, None, rows(LIVE, self.live_version, self.now, deps));
            self.settle();
        }

        fn settle(&mut self) {
            let mut out = Outbox::new(FleetId(1), MemberId(1));
            loop {
                self.inbox.release(self.now, &mut out);
                let Some(Action::Apply(txn)) = out.poll() else { return };
                self.applied.push(txn);
                let durable = self.inbox.admitted.clone();
                self.inbox.on_committed(&[], &durable);
            }
        }

        fn run_live(&mut self, time: Micros) {
            for _ in 0..time / (10 * MILLI) {
                self.now += 10 * MILLI;
                self.write_live(Vec::new());
                assert_eq!(self.inbox.admitted.version(LIVE), self.live_version);
            }
        }

        fn taken(&self) -> u64 {
            self.applied.iter().filter(|txn| txn.id().origin != LIVE).count() as u64
        }
    }

    #[test]
    fn a_backlog_goes_in_stamp_order_at_a_pace_that_starts_slowly() {
        let mut node = Node::new();
        node.run_live(SECOND);
        assert!((50..100).contains(&node.taken()), "{}", node.taken());
        node.run_live(SECOND);
        let before = node.taken();
        node.run_live(SECOND);
        assert!((node.taken() - before).abs_diff(ROWS_PER_SECOND / 100) <= 5);
        node.run_live(3 * SECOND);
        let taken = node.applied.iter().filter(|txn| txn.id().origin != LIVE).map(Txn::id);
        assert!(taken.eq((0..BACKLOG).map(|index| backlog(index).id())));
    }

    #[test]
    fn a_live_write_that_builds_on_the_backlog_brings_just_so_much_of_it_at_once() {
        let mut node = Node::new();
        node.run_live(100 * MILLI);
        node.now += 1;
        node.write_live(vec![backlog(1200).stamp()]);
        assert_eq!((node.inbox.admitted.version(LIVE), node.taken()), (node.live_version, 1201));
        node.run_live(SECOND);
        assert!((node.taken() - 1201).abs_diff(ROWS_PER_SECOND / 100) <= 5);
    }

    #[test]
    fn a_node_that_is_behind_every_origin_fills_its_writer_in_stamp_order() {
        let away: Vec<_> = (2..902).map(OriginId).collect();
        // Stamps run against the order of the origins.
        let txn = |index: u64| {
            rows(OriginId(901 - index % 900), 2 + index / 900, SECOND + index, Vec::new())
        };
        let mut node = Node::with(&away, (0..BACKLOG).map(txn));
        node.now += QUIET;
        let mut out = Outbox::new(FleetId(1), MemberId(1));
        node.inbox.release(node.now, &mut out);
        assert!(node.inbox.is_in_arrears());
        let given = std::iter::from_fn(|| out.poll());
        for (index, action) in (0..).zip(given) {
            assert!(matches!(action, Action::Apply(it) if it.id() == txn(index).id()), "{index}");
        }
    }

    #[test]
    fn with_no_live_writes_to_spare_no_pace_is_kept() {
        let mut node = Node::new();
        node.now += QUIET;
        node.settle();
        assert_eq!(node.taken(), BACKLOG);
    }

    #[test]
    fn more_of_a_backlog_is_wanted_while_some_still_waits() {
        let node = Node::new();
        let want = node.inbox.want_ahead(node.now, AWAY[0], u64::MAX, &node.inbox.needs(), false);
        assert_eq!(want.map(|want| want.after), Some(1 + BACKLOG / 2));
    }
}
