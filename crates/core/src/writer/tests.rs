use std::time::Duration;

use super::schedule::{MAX_WRITE_BYTES, MAX_WRITES};
use super::{Job, Replication, Schedule, Stage, Write};
use crate::ids::{OriginId, TxnId};
use crate::txn::Txn;

/// A write of this many bytes.
impl Write for usize {
    fn size(&self) -> usize {
        *self
    }

    fn since(&self) -> Duration {
        Duration::ZERO
    }

    fn stage(&self) -> Stage {
        Stage::Untried
    }
}

fn peers() -> Replication {
    let id = TxnId { origin: OriginId(2), version: 1 };
    Replication::Apply(Txn::of_rows(id, 1, vec![], "".into()))
}

#[test]
fn busy_sides_get_equal_time_however_long_their_jobs() {
    for (client_ms, peer_ms) in [(500, 1), (1, 500), (3, 3)] {
        let (mut queue, mut spent) = (Schedule::default(), [0_u64; 2]);
        for _ in 0..8000 {
            queue.push_replication(peers());
            queue.push_write(0).unwrap();
        }
        while spent[0] + spent[1] < 10_000 {
            let client = matches!(queue.pop(true).unwrap(), Job::Write(_));
            let cost = if client { client_ms } else { peer_ms };
            spent[usize::from(client)] += cost;
            queue.charge(client, Duration::from_millis(cost));
            assert!(spent[0].abs_diff(spent[1]) <= 501, "{spent:?}");
        }
    }
}

#[test]
fn after_a_long_write_replication_keeps_its_turn_across_the_engine_s_pauses() {
    let (mut queue, second) = (Schedule::default(), Duration::from_secs(1));
    (0..2).for_each(|_| queue.push_write(0).unwrap());
    assert!(matches!(queue.pop(true), Some(Job::Write(_))));
    queue.push_replication(peers());
    queue.charge(true, 30 * second);
    // The engine hands over more only when it hears of a commit.
    for _ in 0..10 {
        assert!(matches!(queue.pop(true), Some(Job::Replication(_))));
        queue.charge(false, second);
        assert!(queue.pop(true).is_none() && !queue.has_job());
        queue.idled(second / 10);
        queue.push_replication(peers());
    }
    queue.pop(true);
    queue.idled(queue.grace().unwrap());
    assert!(queue.has_job() && matches!(queue.pop(true), Some(Job::Write(_))));
}

#[test]
fn writes_past_the_bounds_are_refused_but_one_large_write_is_not() {
    let mut queue = Schedule::default();
    queue.push_write(2 * MAX_WRITE_BYTES).unwrap();
    assert!(queue.push_write(0).is_err());
    queue.pop(true);
    (0..MAX_WRITES).for_each(|_| queue.push_write(0).unwrap());
    assert!(queue.push_write(0).is_err());
}

#[test]
fn after_a_long_write_small_ones_and_replication_share_the_time() {
    let (mut queue, step) = (Schedule::default(), Duration::from_millis(1));
    for _ in 0..1000 {
        queue.push_replication(peers());
        queue.push_write(0).unwrap();
    }
    queue.charge(true, 30_000 * step);
    let mut tried = 0;
    for _ in 0..1500 {
        match queue.next(true).unwrap() {
            Job::Trial(_) => {
                queue.charge_trial(step);
                tried += 1;
            }
            Job::Replication(_) => queue.charge(false, step),
            _ => panic!("the clients' debt is not paid"),
        }
    }
    assert!((795..805).contains(&tried), "{tried}");
}

/// A write that came at this second.
impl Write for (u64, Stage) {
    fn size(&self) -> usize {
        0
    }

    fn since(&self) -> Duration {
        Duration::from_secs(self.0)
    }

    fn stage(&self) -> Stage {
        self.1
    }
}

#[test]
fn only_a_write_that_waits_counts_towards_the_longest_wait() {
    let mut queue = Schedule::default();
    queue.put_back((0, Stage::Offloaded { is_over: false }));
    queue.push_write((11, Stage::Untried)).unwrap();
    queue.push_write((21, Stage::Untried)).unwrap();
    assert!(queue.push_write((22, Stage::Untried)).is_err());
}
