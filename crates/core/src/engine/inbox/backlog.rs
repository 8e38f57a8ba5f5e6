//! How fast a node takes a backlog: the old transactions of nodes that were cut off.
//!
//! A live update waits for the insert of its row, and its origin's later writes wait behind it. So
//! if one node runs ahead through a backlog and builds on it, its writes stall on all the others.
//! Every node therefore takes a backlog in stamp order and at one pace, which is less than it could
//! do. One that is behind all the same learns so from the first update that waits, runs until it
//! has what that needs, and keeps the pace from there.

use super::{Inbox, Needs, Queue, is_ended};
use crate::engine::Want;
use crate::ids::{Micros, OriginId, SECOND, TxnId};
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
    /// is on its way.
    pub fn want_ahead(
        &self,
        now: Micros,
        origin: OriginId,
        until: u64,
        needs: &Needs,
    ) -> Option<Want> {
        let held = self.admitted.version(origin);
        let flows =
            |queue: &&Queue| queue.backlog_bytes.is_some() && queue.txns.contains_key(&(held + 1));
        let waits = self.queues.get(&origin).filter(flows).filter(|_| !self.is_stocked());
        let after = waits.map_or(held, |queue| held.max(queue.arrears_to));
        self.want_after(now, Want { origin, after, until }, needs)
    }

    /// The transaction of the backlog that may go now: the oldest, if it is due or a live one waits
    /// for it.
    pub(super) fn backlog_turn(&mut self, now: Micros) -> Option<TxnId> {
        let heads = || self.queues.values().filter_map(|it| Some((it, it.txns.values().next()?)));
        let ready = |(queue, head): &(&Queue, &Txn)| {
            queue.backlog_bytes.is_some()
                && is_paced(head, &self.admitted)
                && self.admitted.check(head) == Verdict::Ready
        };
        let oldest = heads().filter(ready).map(|(_, head)| head).min_by_key(|head| head.stamp());
        let turn = oldest.filter(|oldest| {
            let live = heads().filter(|(queue, head)| {
                queue.backlog_bytes.is_none() && !is_old(head, &self.admitted)
            });
            let mut needed = live.flat_map(|(_, head)| head.deps());
            self.pace.is_due(now)
                || needed.any(|dep| *dep >= oldest.stamp() && self.is_backlog(dep.origin))
        });
        self.awaits_pace = oldest.is_some() && turn.is_none();
        turn.map(Txn::id)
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
    use crate::engine::outbox::Outbox;
    use crate::engine::restraint::Restraint;
    use crate::ids::{FleetId, MILLI, MemberId, Stamp};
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
            let (mut ledger, mut founder) = (Ledger::default(), Author::new(LIVE));
            let address = ([127, 0, 0, 1], 1).into();
            let card = Card { name: "a".into(), region: "".into(), address, http: "".into() };
            ledger.apply(&founder.clone().found(1, FleetId(1), MemberId(1), card.clone()));
            for origin in AWAY {
                let (member, card) = (MemberId(origin.0), card.clone());
                let join = Control::Join { member, card: card.clone() };
                ledger.apply(&founder.control(&ledger, 0, join).unwrap());
                let start = Control::Start { member, card };
                ledger.apply(&Author::new(origin).control(&ledger, 0, start).unwrap());
            }
            let (restraint, live_version) = (Restraint::new(MemberId(1), LIVE, &ledger), 3);
            let inbox = Inbox::new(ledger, restraint);
            let mut node = Self { inbox, now: HEALED, live_version, applied: Vec::new() };
            node.write_live(Vec::new());
            for txn in (0..BACKLOG).map(backlog) {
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
    fn with_no_live_writes_to_spare_no_pace_is_kept() {
        let mut node = Node::new();
        node.now += QUIET;
        node.settle();
        assert_eq!(node.taken(), BACKLOG);
    }

    #[test]
    fn more_of_a_backlog_is_wanted_while_some_still_waits() {
        let node = Node::new();
        let want = node.inbox.want_ahead(node.now, AWAY[0], u64::MAX, &node.inbox.needs());
        assert_eq!(want.map(|want| want.after), Some(1 + BACKLOG / 2));
    }
}
