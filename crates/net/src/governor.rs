//! Corrects TCP by what the path's datagrams show.
//!
//! TCP finds a link's rate by filling its queue, and small writes would wait or be lost there. So
//! while bulk flows between regions, the path's datagram session [measures that queue](crate::datagram), and the
//! connection is slowed whenever it is over [`TARGET`].
//!
//! On a lossy path TCP may stall by chance, and a new connection is hard to make. So when one is stuck,
//! datagrams measure the loss, and it gets more time if there is some and yet they get through.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{Address, Shared, datagram::Sounding, kernel::Connection, outbound, pace::Pace};

/// The longest queue that bulk may keep.
const TARGET: Duration = Duration::from_millis(25);
const TICK: Duration = Duration::from_millis(20);
/// A change of rate shows after a round trip and this long.
const SETTLING: Duration = Duration::from_millis(50);
/// A queue that outlasts this long at the lowest rate is someone else's. Bulk then keeps its own
/// above that one, or a single greedy flow would starve a node that is catching up.
const STARVED: Duration = Duration::from_secs(3);
/// A connection is stuck after this fraction of the time that would end it.
const STUCK: u32 = 6;
/// On a lossy path it gets this many times that time.
const LOSSY_PATIENCE: u32 = 5;

/// Between a connection and its governor.
#[derive(Default)]
pub(crate) struct Valve {
    /// Rung by each write.
    pub wake: Notify,
    /// Bytes a second, or 0 for no limit. Link shaping heeds it, as the kernel does.
    limit: AtomicU64,
    /// The bytes that link shaping holds back from the socket.
    pub shaped: AtomicUsize,
}

impl Valve {
    pub fn limit(&self) -> Option<f64> {
        Some(self.limit.load(Relaxed) as f64).filter(|limit| *limit > 0.0)
    }
}

/// Watches one connection while it has bytes on their way.
pub(crate) struct Overseer<'a> {
    pub shared: &'a Arc<Shared>,
    pub to: Address,
    pub valve: &'a Valve,
    pub socket: Connection,
}

impl Overseer<'_> {
    /// Never ends.
    pub async fn run(&self, is_paced: bool) {
        let mut governor = is_paced.then(|| Governor::new(Instant::now()));
        let (stall, mut is_lenient) = (self.shared.timeouts.stall, false);
        loop {
            self.valve.wake.notified().await;
            let (mut carried, mut moved_at) = (None, Instant::now());
            match &mut governor {
                Some(governor) => self.resume(governor),
                // Most bytes have long arrived by then, and it takes only this one look to see that.
                None => sleep(stall / STUCK).await,
            }
            while let (bytes, true) = self.progress() {
                let now = Instant::now();
                if carried.replace(bytes).is_some_and(|last| last != bytes) {
                    moved_at = now;
                }
                let is_watched = governor.is_some() || now >= moved_at + stall / STUCK;
                let sounding = is_watched.then(|| self.shared.datagrams.sound(self.to)).flatten();
                if let Some((governor, sounding)) = governor.as_mut().zip(sounding) {
                    governor.on_sounding(sounding, bytes, now);
                    self.set_limit(governor);
                }
                let is_lossy = self.shared.datagrams.is_lossy(self.to);
                if std::mem::replace(&mut is_lenient, is_lossy) != is_lossy {
                    let patience = stall * if is_lossy { LOSSY_PATIENCE } else { 1 };
                    self.socket.set_patience(patience);
                }
                sleep(if is_watched { TICK } else { stall / STUCK }).await;
            }
        }
    }

    fn resume(&self, governor: &mut Governor) {
        if !self.shared.datagrams.has_session(self.to) {
            outbound::open_live(self.shared, self.to);
        }
        governor.resume(self.progress().0, Instant::now());
        self.set_limit(governor);
    }

    /// The bytes that have crossed, and whether more are to.
    pub fn progress(&self) -> (u64, bool) {
        let (bytes, is_busy) = self.socket.progress();
        (bytes, is_busy || self.valve.shaped.load(Relaxed) > 0)
    }

    fn set_limit(&self, governor: &Governor) {
        let limit = governor.pace.rate().map_or(0, |rate| rate as u64);
        if self.valve.limit.swap(limit, Relaxed) != limit {
            tracing::trace!(peer = %self.to, limit, "paced bulk");
            self.socket.pace(self.valve.limit());
        }
    }
}

struct Governor {
    pace: Pace,
    /// When this round began, and the bytes that had been carried by then.
    round: (Instant, u64),
    /// The last round's bytes a second.
    carried: Option<f64>,
    /// The longest queue in this round.
    longest: Duration,
    may_cut_at: Instant,
    /// The part of the queue that others keep.
    standing: Duration,
    /// Since when the rate has been the lowest, and the shortest queue since.
    starved: Option<(Instant, Duration)>,
    sounded_at: Instant,
}

impl Governor {
    fn new(now: Instant) -> Governor {
        Governor {
            pace: Pace::default(),
            round: (now, 0),
            carried: None,
            longest: Duration::ZERO,
            may_cut_at: now,
            standing: Duration::ZERO,
            starved: None,
            sounded_at: now,
        }
    }

    /// Bytes flow again. A pause says nothing of the path's rate.
    fn resume(&mut self, bytes: u64, now: Instant) {
        if now > self.sounded_at + 10 * TICK {
            self.round = (now, bytes);
            self.pace.ease(0.0, now);
        }
    }

    fn on_sounding(&mut self, Sounding { queue, round_trip }: Sounding, bytes: u64, now: Instant) {
        let starved = self.starved.unwrap_or((now, queue));
        self.starved = self.pace.is_at_floor().then_some((starved.0, starved.1.min(queue)));
        if let Some((_, least)) = self.starved.take_if(|(since, _)| now >= *since + STARVED) {
            self.standing = least;
        }
        (self.standing, self.sounded_at) = (self.standing.min(queue), now);
        let (own, length) = (queue - self.standing, round_trip + queue + SETTLING);
        self.longest = self.longest.max(own);
        if now >= self.round.0 + length {
            let (began, before) = std::mem::replace(&mut self.round, (now, bytes));
            let carried = (bytes - before) as f64 / (now - began).as_secs_f64();
            // Loss holds back TCP's count for a while, and then it jumps.
            self.carried =
                Some(self.carried.map_or(carried, |last| carried.max((last + carried) / 2.0)));
            if std::mem::take(&mut self.longest) < TARGET / 2 {
                self.pace.ease(carried, now);
            }
        }
        if let Some(carried) = self.carried.filter(|_| own > TARGET && now >= self.may_cut_at) {
            self.pace.cut(carried, (1.0 - own.div_duration_f64(length)).clamp(0.5, 0.9), now);
            self.may_cut_at = now + length;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Some flows share a link that has this many bytes a second left for them, over a round trip
    /// of 150 ms, behind a queue of 200 ms of which others keep `standing`. Returns the share of the
    /// room that they use from 10 s to 40, and the longest queue that they add then.
    fn run(flows: usize, room: f64, standing: f64) -> (f64, f64) {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(150));
        let mut flows: Vec<_> = (0..flows).map(|_| (Governor::new(start), 0.0)).collect();
        let (mut seen, mut queue) = (VecDeque::from([standing; 8]), standing);
        let (mut used, mut longest, step) = (0.0, 0.0f64, TICK.as_secs_f64());
        for tick in 0..2000 {
            let rate = |it: &Governor| it.pace.rate().unwrap_or(f64::MAX).min(1.25 * room);
            let offered: f64 = flows.iter().map(|(it, _)| rate(it)).sum();
            queue = (queue + (offered / room - 1.0) * step).clamp(standing, 0.2);
            seen.push_back(queue);
            let sounding =
                Sounding { queue: Duration::from_secs_f64(seen.pop_front().unwrap()), round_trip };
            let passed = if queue > standing { room } else { offered };
            for (governor, bytes) in &mut flows {
                *bytes += rate(governor) / offered * passed * step;
                governor.on_sounding(sounding, *bytes as u64, start + tick * TICK);
            }
            if tick >= 500 {
                (used, longest) = (used + passed / room / 1500.0, longest.max(queue - standing));
            }
        }
        (used, longest)
    }

    #[test]
    fn bulk_takes_most_of_a_links_room_and_keeps_its_queue_short() {
        for (flows, room) in [(1, 200e3), (1, 30e6), (3, 700e3), (20, 5e6)] {
            let (used, longest) = run(flows, room, 0.0);
            assert!(used > 0.8 && longest < 0.07, "{flows} in {room}: {used}, {longest} s");
        }
    }

    #[test]
    fn a_queue_that_others_keep_does_not_starve_bulk() {
        let (used, longest) = run(1, 500e3, 0.08);
        assert!(used > 0.6 && longest < 0.07, "{used}, {longest} s");
    }
}
