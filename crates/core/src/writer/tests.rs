use std::collections::VecDeque;
use std::time::Duration;

use super::clients::{LONGEST_WAIT, MAX_OVERDUE};
use super::schedule::{MAX_WRITE_BYTES, MAX_WRITES};
use super::{Backlog, Job, Replication, Schedule, Write};
use crate::bundle::Bundle;
use crate::ids::{HlcTimestamp, OriginId, TxnId};
use crate::txn::Txn;

const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default)]
struct Sent {
    kind: u64,
    cost: Duration,
    since: Duration,
    size: usize,
    timeout: Option<Duration>,
    is_urgent: bool,
}

impl Write for Sent {
    fn size(&self) -> usize {
        self.size
    }

    fn since(&self) -> Duration {
        self.since
    }

    fn kind(&self) -> u64 {
        self.kind
    }

    fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(Duration::MAX)
    }

    fn is_urgent(&self) -> bool {
        self.is_urgent
    }
}

/// A writer whose jobs only take time. One of a peer takes a millisecond.
#[derive(Default)]
struct Node {
    schedule: Schedule<Sent>,
    now: Duration,
}

impl Node {
    fn send(&mut self, kind: u64, cost: Duration) -> bool {
        self.schedule.push_write(Sent { kind, cost, since: self.now, ..Sent::default() }).is_ok()
    }

    fn hear_peers(&mut self, count: usize) {
        let txn = Txn::of_rows(TxnId { origin: OriginId(2), version: 1 }, 1, vec![], "".into());
        (0..count).for_each(|_| self.schedule.push_replication(Replication::Apply(txn.clone())));
    }

    /// Does one job or rests a moment, and gives the job if it is a client's.
    fn step(&mut self) -> Option<Sent> {
        let has_next = self.schedule.has_next(self.now);
        let job = self.schedule.next(true);
        assert_eq!(job.is_some(), has_next);
        let write = if let Some(Job::Write(write)) = job { Some(write) } else { None };
        let cost = write.map_or(MS, |it| it.cost);
        self.now += cost;
        if has_next {
            self.schedule.charge(self.now, write.is_some(), cost);
        }
        write
    }

    /// Takes the times at which writes were made, and at which peers apply them.
    fn ask_peers(&mut self, unheard: &mut VecDeque<(Duration, Duration)>, round_trip: Duration) {
        unheard.retain(|(_, applied)| *applied + round_trip > self.now);
        let age = unheard.front().map_or(Duration::ZERO, |(made, _)| self.now - *made);
        self.schedule.on_backlog(self.now, Backlog { age, excess: age.saturating_sub(round_trip) });
    }

    /// The milliseconds that each kind gets of ten seconds, if it has so many clients in a loop.
    fn shares<const N: usize>(&mut self, kinds: [(u32, Duration); N]) -> [u128; N] {
        for (kind, (clients, cost)) in (0..).zip(kinds) {
            (0..clients).for_each(|_| assert!(self.send(kind, cost)));
        }
        let mut spent = [Duration::ZERO; N];
        while self.now < 10_000 * MS {
            if let Some(Sent { kind, cost, .. }) = self.step() {
                spent[kind as usize] += cost;
                self.send(kind, cost);
            }
        }
        spent.map(|it| it.as_millis())
    }
}

#[test]
fn kinds_get_equal_time_whatever_their_writes_cost_and_however_many_clients_send_them() {
    let shares = Node::default().shares([(1, MS / 10), (50, MS), (8, 50 * MS)]);
    assert!(shares.iter().all(|it| it.abs_diff(3333) < 100), "{shares:?}");
}

#[test]
fn beside_endless_replication_a_kind_gets_its_allowance_and_all_kinds_get_half() {
    let mut nodes = [Node::default(), Node::default()];
    nodes.iter_mut().for_each(|node| node.hear_peers(20_000));
    let [one] = nodes[0].shares([(4, MS)]);
    let all: u128 = nodes[1].shares([(1, MS); 200]).iter().sum();
    assert!(one.abs_diff(10_000 / 32) < 30 && all.abs_diff(5000) < 100, "{one}, {all}");
}

#[test]
fn an_urgent_write_waits_for_no_client_whatever_it_costs_and_however_many_wait() {
    let mut node = Node::default();
    node.hear_peers(20_000);
    let mut kinds = 1..;
    for _ in 0..20 {
        while node.send(kinds.next().unwrap(), MS) {}
        let urgent = Sent { cost: 40 * MS, since: node.now, is_urgent: true, ..Sent::default() };
        assert!(node.schedule.push_write(urgent).is_ok());
        let next = std::iter::repeat_with(|| node.step()).flatten().next().unwrap();
        assert!(next.is_urgent && node.now - next.since < 100 * MS, "{next:?} at {:?}", node.now);
    }
}

#[test]
fn a_small_write_waits_only_for_the_heavy_one_that_is_running() {
    let mut node = Node::default();
    (0..200).for_each(|_| assert!(node.send(1, 50 * MS)));
    for _ in 0..200 {
        assert_eq!(node.step().unwrap().kind, 1);
        (0..3).for_each(|_| assert!(node.send(2, MS / 10)));
        (0..3).for_each(|_| assert_eq!(node.step().unwrap().kind, 2));
    }
}

/// Twenty small writes come each second, beside endless replication and at the slowest pace. `cost` gives each
/// one's by its number. Gives the longest wait in ten seconds.
fn small_writes_in_a_storm(cost: impl Fn(u32) -> Duration) -> Duration {
    let (mut node, mut sent, mut longest) = (Node::default(), 0, Duration::ZERO);
    node.send(1, 50 * MS);
    node.step();
    node.hear_peers(20_000);
    while node.now < 10_000 * MS {
        if node.now >= sent * 50 * MS {
            node.schedule.on_backlog(node.now, Backlog { age: node.now + MS, excess: 500 * MS });
            node.send(2, cost(sent));
            sent += 1;
        }
        if let Some(write) = node.step() {
            longest = longest.max(node.now - write.cost - write.since);
        }
    }
    longest
}

#[test]
fn small_writes_do_not_wait_in_a_storm_because_one_of_them_happened_to_be_slow() {
    for (slow, every) in [(4, 9), (10, 40), (30, 70), (90, 190)] {
        let cost = |number| if number % every == 5 { slow * MS } else { MS / 5 };
        let longest = small_writes_in_a_storm(cost);
        // Replication may make up for 50 ms that it has lost.
        assert!(longest <= 55 * MS, "{longest:?}, with {slow} ms for one write in {every}");
    }
}

#[test]
fn a_kind_whose_writes_are_often_slow_loses_its_excuse() {
    let mut node = Node::default();
    node.hear_peers(20_000);
    let (mut costs, mut spent) = ([MS / 5, 20 * MS].into_iter().cycle(), Duration::ZERO);
    node.send(1, MS / 5);
    while node.now < 10_000 * MS {
        if let Some(write) = node.step() {
            spent += write.cost;
            node.send(1, costs.next().unwrap());
        }
    }
    assert!(spent < 10_000 * MS / 32 + 250 * MS, "{spent:?}");
}

#[test]
fn a_heavy_write_runs_after_two_seconds_or_within_its_timeout_though_the_overload_lasts() {
    for (timeout, wait) in [(None, LONGEST_WAIT), (Some(100 * MS), 50 * MS)] {
        let mut node = Node::default();
        node.send(1, 1000 * MS);
        node.step();
        node.hear_peers(10_000);
        node.step();
        node.send(1, MS);
        let last = Sent { kind: 1, size: 1, since: node.now, timeout, ..Sent::default() };
        node.schedule.push_write(last).unwrap();
        while node.step().is_none_or(|write| write.size == 0) {}
        assert!((wait..wait + 10 * MS).contains(&(node.now - last.since)), "{:?}", node.now);
    }
}

#[test]
fn batches_are_short_only_while_a_crowd_writes_and_its_syncs_are_quick() {
    let mut node = Node::default();
    let mut patience_after = |gap: Duration, stride| {
        for _ in 0..1000 {
            node.send(1, gap);
            node.step();
        }
        node.schedule.set_stride(stride);
        node.schedule.patience().as_micros()
    };
    let (quick, slow) = (Duration::ZERO, 20 * MS);
    let turns = [(MS / 17, quick), (MS / 40, quick), (MS / 40, slow), (MS / 17, quick)];
    assert_eq!(turns.map(|(gap, stride)| patience_after(gap, stride)), [2000, 500, 20_000, 2000]);
}

#[test]
fn only_a_kind_that_waiting_does_not_slow_is_refused() {
    let mut node = Node::default();
    (0..2 * MAX_OVERDUE).for_each(|_| assert!(node.send(1, MS)));
    node.send(2, MS);
    node.now += LONGEST_WAIT;
    assert!(!node.send(1, MS) && node.send(2, MS));
    node.now += 5 * LONGEST_WAIT;
    assert!(!node.send(2, MS) && node.send(3, MS));
}

#[test]
fn a_wait_for_a_stalled_disk_gets_no_write_refused_once_the_stall_is_over() {
    let (mut node, stall) = (Node::default(), 6 * LONGEST_WAIT);
    node.send(1, MS);
    node.now += stall;
    node.schedule.on_committed(node.now, stall);
    assert!(node.send(1, MS));
    node.now += stall;
    node.schedule.on_committed(node.now, MS);
    assert!(!node.send(1, MS));
}

#[test]
fn writes_past_the_bounds_are_refused_but_neither_one_large_write_nor_small_ones_beside_it() {
    let (mut node, of_size) = (Node::default(), |size| Sent { size, ..Sent::default() });
    node.schedule.push_write(of_size(2 * MAX_WRITE_BYTES)).unwrap();
    assert!(node.schedule.push_write(of_size(MAX_WRITE_BYTES / 4)).is_err());
    assert!(node.send(1, 1000 * MS) && node.step().and(node.step()).is_some());
    let mut taken = |kind| (0..).take_while(|_| node.send(kind, MS)).count();
    assert_eq!([taken(1), taken(2)], [MAX_WRITES / 8 * 7, MAX_WRITES / 8]);
}

/// Floods peers that take `slowness` times as long over a write, and hears of them a round trip
/// later. Gives the longest wait there after the first seconds, and the part of that time that they worked.
fn flood(slowness: u32, round_trip: Duration, cost: Duration) -> (Duration, f64) {
    let (mut node, settled, end) = (Node::default(), 5000 * MS, 25_000 * MS);
    (0..8).for_each(|_| assert!(node.send(1, cost)));
    // When each write was made, and when peers had applied it, by this node's time.
    let mut unheard = VecDeque::<(Duration, Duration)>::new();
    let [mut free_at, mut ask_at, mut longest, mut worked] = [Duration::ZERO; 4];
    while node.now < end {
        if node.step().is_some() {
            node.send(1, cost);
            free_at = free_at.max(node.now) + cost * slowness;
            unheard.push_back((node.now, free_at));
            if node.now > settled {
                (longest, worked) = (longest.max(free_at - node.now), worked + cost * slowness);
            }
        }
        if node.now >= ask_at {
            node.ask_peers(&mut unheard, round_trip);
            ask_at = node.now + 40 * MS;
        }
    }
    (longest, worked.div_duration_f64(end - settled))
}

#[test]
fn a_flood_keeps_slower_peers_busy_and_their_queue_short() {
    for (slowness, round_trip, cost) in
        [(1, 200, 1), (2, 1, 1), (2, 100, 10), (2, 250, 1), (4, 100, 1), (4, 250, 5), (10, 50, 1)]
    {
        let (longest, worked) = flood(slowness, round_trip * MS, cost * MS);
        assert!(
            longest <= 150 * MS && worked > 0.9,
            "{slowness}, {round_trip}: {longest:?}, {worked}"
        );
    }
}

#[test]
fn a_flood_is_slowed_below_its_allowance_for_peers_that_take_less() {
    // Eight such writes that each wait their two seconds still take a fiftieth of the writer.
    let (_, worked) = flood(40, 50 * MS, 5 * MS);
    assert!((0.5..1.0).contains(&worked), "peers were given {worked} times what they can take");
}

/// Floods peers that are as quick, except for a stall in which they have a tenth of their speed. Gives how many
/// writes are made between one and two seconds after that, when none of them has to wait there.
fn writes_after(stall: Duration) -> u32 {
    let (mut node, stalled) = (Node::default(), 2000 * MS..2000 * MS + stall);
    let judged = stalled.end + 1000 * MS..stalled.end + 2000 * MS;
    (0..8).for_each(|_| assert!(node.send(1, MS)));
    let (mut unheard, [mut free_at, mut ask_at], mut made) =
        (VecDeque::new(), [Duration::ZERO; 2], 0);
    while node.now < judged.end {
        if node.step().is_some() {
            node.send(1, MS);
            let begins = free_at.max(node.now);
            free_at = begins + if stalled.contains(&begins) { 10 * MS } else { MS };
            unheard.push_back((node.now, free_at));
            assert!(!judged.contains(&node.now) || free_at == node.now + MS);
            made += u32::from(judged.contains(&node.now));
        }
        if node.now >= ask_at {
            node.ask_peers(&mut unheard, MS);
            ask_at = node.now + 40 * MS;
        }
    }
    made
}

#[test]
fn a_flood_is_not_slowed_after_its_peers_have_made_up_for_a_stall() {
    assert_eq!(writes_after(Duration::ZERO), 1000);
    let made = writes_after(1500 * MS);
    assert!(made > 950, "clients are still slowed, to {made} writes in 1000");
}

#[test]
fn peers_that_stay_slower_than_they_were_keep_a_short_queue() {
    for round_trip in [MS, 100 * MS, 250 * MS] {
        let (mut node, mut unheard) = (Node::default(), VecDeque::new());
        (0..8).for_each(|_| assert!(node.send(1, MS)));
        let [mut free_at, mut ask_at] = [Duration::ZERO; 2];
        // The longest wait there of the writes that are made in each second.
        let mut longest = [0; 15];
        while let Some(longest) = longest.get_mut(node.now.as_secs() as usize) {
            if node.step().is_some() {
                node.send(1, MS);
                free_at = free_at.max(node.now) + if node.now < 2000 * MS { MS } else { 4 * MS };
                unheard.push_back((node.now, free_at));
                *longest = (free_at - node.now).as_millis().max(*longest);
            }
            if node.now >= ask_at {
                node.ask_peers(&mut unheard, round_trip);
                ask_at = node.now + 40 * MS;
            }
        }
        let within = |from: usize, millis| longest[from..].iter().all(|it| *it <= millis);
        assert!(within(5, 500) && within(10, 150), "{round_trip:?}: {longest:?}");
    }
}

#[test]
fn a_bundle_of_the_reserved_time_waits_unless_it_has_rows() {
    for (rows, jobs) in [("", 0), ("claim", 1)] {
        let mut node = Node::default();
        assert!(node.schedule.reserve(node.now));
        node.step();
        node.schedule.on_marker(HlcTimestamp { time: 9, origin: OriginId(2) });
        let stamp = HlcTimestamp { time: 9, origin: OriginId(1) };
        let bundle = Bundle { stamp, slot: 1, sealed: 0, deps: Vec::new(), rows: rows.into() };
        node.schedule.push_replication(Replication::Apply(Txn::of_bundle(&bundle)));
        assert_eq!(node.schedule.jobs(), jobs);
    }
}
