use super::backlog::{QUIET, ROWS_PER_SECOND};
use super::shares::{HEAVY_BYTES, HEAVY_BYTES_BESIDE_LIGHT, LIGHT_LIFE, SHARE_BYTES};
use super::*;
use crate::author::Author;
use crate::control::MemberInfo;
use crate::ids::{FleetId, MILLI, MemberId};
use crate::rows::{self, Effect};

const LIVE: OriginId = OriginId(1);
const AWAY: [OriginId; 2] = [OriginId(2), OriginId(3)];
const HEALED: Micros = 10_000 * SECOND;
/// Each has 100 rows.
const BACKLOG: u64 = 2000;

/// An inbox that holds a backlog of two origins, with a writer that takes no time.
struct Node {
    inbox: Inbox,
    out: Outbox,
    durable: FleetState,
    now: Micros,
    live_version: u64,
    applied: Vec<Txn>,
}

fn rows(origin: OriginId, version: u64, time: Micros, deps: Vec<HlcTimestamp>) -> Txn {
    let effect = |key: i64| Effect { key: vec![key.into()], ..Effect::default() };
    Txn::of_rows(TxnId { origin, version }, time, deps, rows::encode((0..100).map(effect)).into())
}

fn backlog(index: u64) -> Txn {
    rows(AWAY[index as usize % 2], 2 + index / 2, SECOND + index, Vec::new())
}

impl Node {
    fn new() -> Self {
        Self::with(&AWAY, (0..BACKLOG).map(backlog))
    }

    fn with(away: &[OriginId], backlog: impl Iterator<Item = Txn>) -> Self {
        let (mut fleet_state, mut founder) = (FleetState::default(), Author::new(LIVE));
        let address = ([127, 0, 0, 1], 1).into();
        let member_info =
            MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        fleet_state.apply(&founder.clone().found(1, FleetId(1), MemberId(1), member_info.clone()));
        for &origin in away {
            let (member, member_info) = (MemberId(origin.0), member_info.clone());
            let join = Control::Join { member, member_info: member_info.clone() };
            fleet_state.apply(&founder.control(&fleet_state, 0, join).unwrap());
            let start = Control::Start { member, member_info };
            fleet_state.apply(&Author::new(origin).control(&fleet_state, 0, start).unwrap());
        }
        let live_version = fleet_state.version(LIVE);
        let (inbox, out) = (Inbox::new(fleet_state.clone()), Outbox::new(FleetId(1), MemberId(1)));
        let mut node = Self {
            inbox,
            out,
            durable: fleet_state,
            now: HEALED,
            live_version,
            applied: Vec::new(),
        };
        node.write_live(Vec::new());
        for txn in backlog {
            node.give(txn, Way::Arrears);
        }
        node
    }

    fn write_live(&mut self, deps: Vec<HlcTimestamp>) {
        self.live_version += 1;
        self.give(rows(LIVE, self.live_version, self.now, deps), Way::Pushed);
        self.settle();
    }

    /// Offers all its fragments, and assembles a large one at once.
    fn give(&mut self, txn: Txn, way: Way) {
        let from = ([127, 0, 0, 1], 2).into();
        for fragment in txn.fragments(0) {
            self.inbox.offer(self.now, from, &fragment, way, &mut self.out);
        }
        self.inbox.on_assembled(self.now, txn.id(), Some(txn), &mut self.out);
    }

    fn settle(&mut self) {
        loop {
            self.inbox.release(self.now, &mut self.out);
            let Some(action) = self.out.poll() else { return };
            if let Action::Apply(txn) = action {
                self.durable.apply(&txn);
                self.inbox.on_committed(&[], &self.durable);
                self.applied.push(txn);
            }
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

/// A peer of 0.5.0 serves it rows, and a push may reach it.
#[test]
fn a_joiner_drops_rows_until_a_snapshot_has_brought_the_first() {
    let (mut founded, joiner) = (FleetState::default(), MemberId(9));
    let address = ([127, 0, 0, 1], 1).into();
    let member_info = MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
    founded.apply(&Author::new(LIVE).found(1, FleetId(1), MemberId(1), member_info));
    let inbox = Inbox::new(founded.clone()).of(joiner);
    let mut node = Node { inbox, durable: founded, live_version: 1, ..Node::new() };
    node.write_live(Vec::new());
    assert_eq!(node.durable.version(LIVE), 1);
    assert_eq!(node.inbox.take_barred().map(|it| it.1.version), Some(2));

    node.durable.apply(&rows(LIVE, 2, node.now, Vec::new()));
    node.inbox.reset(&node.durable);
    node.now += 1;
    node.write_live(Vec::new());
    assert_eq!((node.durable.version(LIVE), node.inbox.take_barred()), (3, None));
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
    let txn =
        |index: u64| rows(OriginId(901 - index % 900), 2 + index / 900, SECOND + index, Vec::new());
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
    let wants = node.inbox.wants(node.now, AWAY[0], u64::MAX, &node.inbox.needs());
    assert_eq!(wants.iter().map(|want| want.after).collect::<Vec<_>>(), [1 + BACKLOG / 2]);
}

fn padded(origin: OriginId, version: u64, bytes: usize) -> Txn {
    Txn::of_rows(TxnId { origin, version }, HEALED + version, Vec::new(), vec![0; bytes].into())
}

#[test]
fn the_work_for_a_transaction_does_not_grow_with_the_origins_that_are_behind() {
    const TXNS: u64 = 9000;
    let looks = |origins: u64| {
        let away: Vec<_> = (2..2 + origins).map(OriginId).collect();
        let stamp = |index: u64| HlcTimestamp {
            time: SECOND + index,
            origin: OriginId(2 + index % origins),
        };
        // Each builds on the one before it, so all origins but one wait at any moment.
        let txn = |index: u64| {
            let deps = Vec::from_iter(index.checked_sub(1).map(stamp));
            rows(stamp(index).origin, 2 + index / origins, stamp(index).time, deps)
        };
        let mut node = Node::with(&away, (0..TXNS).rev().map(txn));
        node.run_live(25 * SECOND);
        assert_eq!(node.taken(), TXNS);
        node.inbox.looks
    };
    let (few, many) = (looks(9), looks(900));
    assert!(many <= few && many < 5 * TXNS, "{few} looks with 9 origins, {many} with 900");
}

#[test]
fn pushed_transactions_of_any_size_leave_room_for_the_pulled_ones_that_they_wait_for() {
    let mut node = Node::with(&AWAY, std::iter::empty());
    let size = |version: u64| if version.is_multiple_of(2) { 100 } else { 70_000 };
    let txn = |version| padded(AWAY[0], version, size(version));
    (3..2400).step_by(2).for_each(|version| node.give(txn(version), Way::Pushed));
    assert!(node.inbox.backlog_bytes() < MAX_PUSHED_BYTES + 80_000);

    let kept = node.inbox.newest_waiting(AWAY[0]).unwrap();
    let wants = node.inbox.wants(node.now, AWAY[0], kept, &node.inbox.needs());
    assert!(
        wants
            .iter()
            .map(|want| (want.after, want.until))
            .eq((1..kept).step_by(2).map(|v| (v, v + 1)))
    );
    wants.iter().rev().for_each(|want| node.give(txn(want.until), Way::Pulled));
    node.settle();
    assert_eq!((node.inbox.admitted.version(AWAY[0]), node.inbox.backlog_bytes()), (kept, 0));
}

#[test]
fn past_its_limit_the_inbox_drops_the_newest_and_keeps_what_they_wait_for() {
    let mut node = Node::with(&AWAY, std::iter::empty());
    (3..1000).rev().for_each(|version| node.give(padded(AWAY[0], version, 60_000), Way::Pulled));
    assert!(node.inbox.backlog_bytes() <= MAX_WAITING_BYTES);
    node.give(padded(AWAY[0], 2, 60_000), Way::Pulled);
    node.settle();
    assert!(node.inbox.is_empty() && node.taken() > 450, "{}", node.taken());
}

impl Node {
    /// What the writer is given now. It commits nothing.
    fn given(&mut self) -> Vec<Txn> {
        self.inbox.release(self.now, &mut self.out);
        let txn = |action| if let Action::Apply(txn) = action { Some(txn) } else { None };
        std::iter::from_fn(|| self.out.poll()).filter_map(txn).collect()
    }

    fn commit(&mut self, txns: &[Txn]) {
        txns.iter().for_each(|txn| _ = self.durable.apply(txn));
        self.inbox.on_committed(txns, &self.durable);
    }
}

#[test]
fn a_flood_from_one_origin_waits_in_the_inbox_and_others_pass_it() {
    let mut node = Node::with(&AWAY, std::iter::empty());
    let (heavy, light) = (AWAY[0], AWAY[1]);
    (2..1002).for_each(|version| node.give(padded(heavy, version, 4000), Way::Pushed));
    for version in 2..12 {
        node.give(padded(light, version, 100), Way::Pushed);
        let given = node.given();
        assert_eq!(given.iter().filter(|txn| txn.id().origin == light).count(), 1);
        let bytes: usize = given.iter().map(Txn::encoded_len).sum();
        assert!(bytes.abs_diff(HEAVY_BYTES_BESIDE_LIGHT) < 5000, "{bytes}");
        node.commit(&given);
    }
    node.now += LIGHT_LIFE;
    let given = node.given();
    assert!(given.iter().map(Txn::encoded_len).sum::<usize>().abs_diff(HEAVY_BYTES) < 5000);
    node.commit(&given);
    while !node.inbox.is_empty() {
        let given = node.given();
        node.commit(&given);
    }
    assert_eq!((node.durable.version(heavy), node.inbox.backlog_bytes()), (1001, 0));
}

#[test]
fn a_heavy_origin_keeps_its_share_while_another_fills_the_writer() {
    let mut node = Node::with(&AWAY, std::iter::empty());
    node.give(padded(AWAY[0], 2, 2 * HEAVY_BYTES), Way::Pushed);
    assert_eq!(node.given().len(), 1);
    (2..102).for_each(|version| node.give(padded(AWAY[1], version, SHARE_BYTES / 4), Way::Pushed));
    for _ in 0..25 {
        let given = node.given();
        assert_eq!(given.len(), 4);
        node.commit(&given);
    }
}

#[test]
fn what_waits_only_for_a_sync_leaves_its_room_to_the_next_once() {
    for (way, growth) in [(Way::Pushed, 2), (Way::Arrears, 1)] {
        let mut node = Node::with(&AWAY, std::iter::empty());
        (2..402).for_each(|version| node.give(padded(AWAY[0], version, 4000), way));
        let first = node.given();
        node.inbox.on_unsynced(&first);
        let second = node.given();
        assert!(first.len() > 1 && second.len().abs_diff(growth * first.len()) <= 1, "{way:?}");
        node.commit(&first);
        assert_eq!(node.given().len(), 0);
        node.commit(&second);
        assert_eq!(node.given().len(), second.len());
    }
}

#[test]
fn heavy_origins_get_equal_parts_of_the_writer_however_old_their_queues_are() {
    let mut node = Node::with(&AWAY, std::iter::empty());
    (2..1002).for_each(|version| node.give(padded(AWAY[0], version, 4000), Way::Pushed));
    let first = node.given();
    for version in 2..1002 {
        let id = TxnId { origin: AWAY[1], version };
        let txn = Txn::of_rows(id, HEALED + SECOND + version, Vec::new(), vec![0; 4000].into());
        node.give(txn, Way::Pushed);
    }
    node.commit(&first);
    for _ in 0..10 {
        let given = node.given();
        let older = given.iter().filter(|txn| txn.id().origin == AWAY[0]).count();
        assert!(older > 10 && given.len().abs_diff(2 * older) <= 1, "{older} of {}", given.len());
        node.commit(&given);
    }
}

#[test]
fn on_an_overrun_node_a_quiet_origin_passes_a_crowd_of_busy_ones() {
    let away = Vec::from_iter((2..103).map(OriginId));
    let (mut node, (quiet, busy)) = (Node::with(&away, [].into_iter()), (away[0], &away[1..]));
    node.inbox.set_overrun(true);
    for version in 2..102 {
        busy.iter().for_each(|origin| node.give(padded(*origin, version, 250), Way::Pushed));
    }
    node.give(padded(quiet, 2, 250), Way::Pushed);
    let mut given = node.given();
    let place = given.iter().position(|txn| txn.id().origin == quiet).unwrap();
    let ahead: usize = given[..place].iter().map(Txn::encoded_len).sum();
    assert!(ahead < 2 * HEAVY_BYTES, "{ahead} bytes");
    while !given.is_empty() {
        node.commit(&given);
        given = node.given();
    }
    assert!(busy.iter().all(|origin| node.durable.version(*origin) == 101));
}

/// A rolled-back disk's later transactions may overtake the start that shows them to be a branch.
#[test]
fn an_origin_whose_start_has_not_come_thaws_no_late_write() {
    let mut node = Node::with(&AWAY, [].into_iter());
    let member = MemberId(AWAY[0].0);
    let start = |origin, fleet_state: &FleetState, time| {
        let member_info = fleet_state.member(member).unwrap().member_info.clone();
        Author::new(origin)
            .control(fleet_state, time, Control::Start { member, member_info })
            .unwrap()
    };
    let (late, mut original) = (rows(AWAY[0], 2, HEALED + 1, Vec::new()), node.durable.clone());
    original.apply(&late);
    node.give(start(OriginId(20), &node.durable, HEALED + 2), Way::Pushed);
    node.settle();

    let branch = start(OriginId(21), &original, HEALED + 3);
    let follower = rows(OriginId(21), 2, HEALED + SECOND, vec![late.stamp()]);
    for txn in [follower, late.clone(), branch] {
        node.give(txn, Way::Pulled);
        node.settle();
        assert!(!node.durable.contains(late.id()));
    }
    node.now += SECOND;
    node.write_live(vec![late.stamp()]);
    assert!(node.durable.contains(late.id()), "a running origin vouches for it");
}

#[test]
fn a_seal_waits_while_a_snapshot_travels_and_goes_when_it_has_ended() {
    let mut node = Node::with(&[], std::iter::empty());
    let first = HlcTimestamp { time: 1, origin: LIVE };
    let seal = crate::control::Seal { point: 1, born: vec![first], ends: Vec::new() };
    let number = node.durable.decree_number() + 1;
    let control = Control::Decree { number, decree: Decree::Seal(seal) };
    let id = TxnId { origin: LIVE, version: node.live_version + 1 };

    node.inbox.hold_seals(true);
    node.give(Txn::of_control(id, node.now + 1, Vec::new(), control), Way::Pushed);
    node.settle();
    assert_eq!(node.durable.prune_point(), 0);

    node.inbox.hold_seals(false);
    node.settle();
    assert_eq!(node.durable.prune_point(), 1);
}

#[test]
fn a_backlog_and_the_pushes_behind_it_leave_room_for_origins_that_are_up_to_date() {
    let mut node = Node::with(&AWAY, std::iter::empty());
    (3..190).for_each(|version| node.give(padded(AWAY[0], version, 60_000), Way::Arrears));
    (1000..1400).for_each(|version| node.give(padded(AWAY[0], version, 60_000), Way::Pushed));
    assert!(node.inbox.is_full());
    (2..50).rev().for_each(|version| node.give(padded(AWAY[1], version, 300), Way::Pushed));
    node.settle();
    assert_eq!(node.durable.version(AWAY[1]), 49);
}
