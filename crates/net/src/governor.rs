//! Corrects TCP by what the path's datagrams show.
//!
//! TCP finds a link's rate by filling its queue, and small writes would wait or be lost there. So
//! while bulk flows between regions, the path's datagram session [measures that queue](crate::datagram), and the
//! connection is slowed whenever it is over [`TARGET`]. A delay that [wanders](crate::wander) is excused.
//! One may also be someone else's queue. So if cutting the rate does not end it, the connection all but
//! stops, and listens. Whatever delay is left then is excused too.
//!
//! On a lossy path TCP may stall by chance, and a new connection is hard to make. So when one is stuck,
//! datagrams measure the loss, and it gets more time if there is some and yet they get through. But a
//! full link makes all of its connections stuck, and each datagram draws an answer. So those go slowly.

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

use crate::{
    Address, Shared,
    counters::Count,
    datagram::Sounding,
    kernel::Connection,
    outbound,
    pace::{FLOOR, Pace},
};

/// The longest queue that bulk may keep.
const TARGET: Duration = Duration::from_millis(25);
const TICK: Duration = Duration::from_millis(20);
/// A change of rate shows after a round trip and this long.
const SETTLING: Duration = Duration::from_millis(50);
/// The governor listens once the rate is the lowest, or once it is this fraction of what the path has
/// carried, and the delay has gone and come back this often on the way down.
const STARVED: (f64, u32) = (8.0, 4);
/// It then leaves its own queue the first of these times to drain, and listens until the second.
const LISTENING: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3));
/// A connection is stuck after this fraction of the time that would end it.
const STUCK: u32 = 6;
/// Its path is then sounded this often in that time, which is enough to find a loss that could stall it.
const STUCK_SOUNDINGS: u32 = 20;
/// Beyond this many connections of one kind, they share as many soundings.
const MOST_SOUNDING: f64 = 50.0;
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

/// How many of a node's connections wait to sound their paths again.
#[derive(Default)]
pub(crate) struct Sounders {
    paced: Count,
    stuck: Count,
}

async fn take_turn(sounders: &Count, pause: Duration) {
    let _waiting = sounders.hold();
    sleep(pause.mul_f64((sounders.get() as f64 / MOST_SOUNDING).max(1.0))).await;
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
            let (mut carried, mut moved_at) = (self.progress().0, Instant::now());
            match &mut governor {
                Some(governor) => self.resume(governor, carried),
                // Most bytes have long arrived by then, and it takes only this one look to see that.
                None => sleep(stall / STUCK).await,
            }
            while let (bytes, true) = self.progress() {
                let now = Instant::now();
                if std::mem::replace(&mut carried, bytes) != bytes {
                    moved_at = now;
                }
                let is_watched = governor.is_some() || now >= moved_at + stall / STUCK;
                let sound = || self.shared.datagrams.sound(self.to, self.valve.limit().is_some());
                let sounding = is_watched.then(sound).flatten();
                if let Some((governor, sounding)) = governor.as_mut().zip(sounding) {
                    governor.on_sounding(sounding, bytes, now);
                    self.set_limit(governor);
                    if std::mem::take(&mut governor.has_relented) {
                        let _ = self.socket.forget_rate();
                    }
                }
                let is_lossy = self.shared.datagrams.is_lossy(self.to);
                if std::mem::replace(&mut is_lenient, is_lossy) != is_lossy {
                    let patience = stall * if is_lossy { LOSSY_PATIENCE } else { 1 };
                    self.socket.set_patience(patience);
                }
                let Sounders { paced, stuck } = &self.shared.sounders;
                match governor {
                    Some(_) => take_turn(paced, TICK).await,
                    None if is_watched => take_turn(stuck, stall / STUCK_SOUNDINGS).await,
                    None => sleep(stall / STUCK).await,
                }
            }
        }
    }

    fn resume(&self, governor: &mut Governor, bytes: u64) {
        if !self.shared.datagrams.has_session(self.to) {
            outbound::open_live(self.shared, self.to);
        }
        governor.resume(bytes, Instant::now());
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
    /// The most of those since it last listened.
    most_carried: f64,
    /// The cuts that have followed an empty queue, since the rate was near that most.
    relapses: u32,
    was_empty: bool,
    /// The longest queue in this round.
    longest: Duration,
    may_cut_at: Instant,
    /// The part of the queue that others keep.
    standing: Duration,
    /// How far the delay was known to wander when the cuts that are in force began.
    wander: Duration,
    listening: Option<Listening>,
    sounded: (Instant, Option<Duration>),
    /// It has just lifted a limit that was needless, for the caller to take.
    has_relented: bool,
}

struct Listening {
    since: Instant,
    pace_before: Pace,
    shortest: Duration,
}

impl Governor {
    fn new(now: Instant) -> Governor {
        Governor {
            pace: Pace::default(),
            round: (now, 0),
            carried: None,
            most_carried: 0.0,
            relapses: 0,
            was_empty: false,
            longest: Duration::ZERO,
            may_cut_at: now,
            standing: Duration::ZERO,
            wander: Duration::ZERO,
            listening: None,
            sounded: (now, None),
            has_relented: false,
        }
    }

    /// Bytes flow again. A pause says nothing of the path's rate.
    fn resume(&mut self, bytes: u64, now: Instant) {
        if now > self.sounded.0 + 10 * TICK {
            self.round = (now, bytes);
            self.pace.ease(0.0, now);
        }
    }

    fn on_sounding(&mut self, sounding: Sounding, bytes: u64, now: Instant) {
        let Sounding { queue, wander, round_trip } = sounding;
        let (_, last_round_trip) = std::mem::replace(&mut self.sounded, (now, Some(round_trip)));
        self.wander = self.wander.min(wander);
        let is_longer = last_round_trip.is_some_and(|last| round_trip > last + 4 * TARGET);
        if is_longer || wander > self.wander + TARGET / 2 {
            // The delay was no queue, so every cut is taken back.
            let (sounded, has_relented) = (self.sounded, is_longer || self.pace.rate().is_some());
            *self = Governor {
                round: (now, bytes),
                sounded,
                wander,
                has_relented,
                ..Governor::new(now)
            };
            return;
        } else if self.listening.is_some() {
            return self.listen(queue, bytes, now);
        }
        self.standing = self.standing.min(queue);
        let own = queue.saturating_sub(self.standing + wander);
        let length = round_trip + queue + SETTLING;
        self.longest = self.longest.max(own);
        self.was_empty |= own < TARGET / 2;
        if now >= self.round.0 + length {
            let (began, before) = std::mem::replace(&mut self.round, (now, bytes));
            let carried = (bytes - before) as f64 / (now - began).as_secs_f64();
            self.most_carried = self.most_carried.max(carried.min(self.carried.unwrap_or(carried)));
            // Loss holds back TCP's count for a while, and then it jumps.
            self.carried =
                Some(self.carried.map_or(carried, |last| carried.max((last + carried) / 2.0)));
            if std::mem::take(&mut self.longest) < TARGET / 2 {
                self.pace.ease(carried, now);
            }
        }
        // A trickle has nothing to give up, and a limit taken from it would hold back what follows.
        let may_cut = |carried: &f64| *carried > FLOOR || self.pace.rate().is_some();
        if let Some(carried) = self.carried.filter(may_cut)
            && own > TARGET
            && now >= self.may_cut_at
        {
            self.pace.cut(carried, (1.0 - own.div_duration_f64(length)).clamp(0.5, 0.9), now);
            self.may_cut_at = now + length;
            let rate = self.pace.rate().unwrap_or(carried);
            let relapse = u32::from(std::mem::take(&mut self.was_empty));
            self.relapses =
                if 2.0 * rate > self.most_carried { 0 } else { self.relapses + relapse };
            if rate <= FLOOR || rate * STARVED.0 <= self.most_carried && self.relapses >= STARVED.1
            {
                self.listening =
                    Some(Listening { since: now, pace_before: self.pace, shortest: Duration::MAX });
                self.pace.cut(0.0, 0.0, now);
            }
        }
    }

    fn listen(&mut self, queue: Duration, bytes: u64, now: Instant) {
        let Some(it) = self.listening.as_mut().filter(|it| now >= it.since + LISTENING.0) else {
            return;
        };
        it.shortest = it.shortest.min(queue);
        if now >= it.since + LISTENING.1 {
            (self.standing, self.pace, self.most_carried) = (it.shortest, it.pace_before, 0.0);
            (self.listening, self.round) = (None, (now, bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, ops::Range};

    use super::*;
    use crate::wander::Wander;

    const MILLI: Duration = Duration::from_millis(1);

    /// A link that has this many bytes a second left for bulk, behind a queue of 200 ms.
    #[derive(Clone, Copy)]
    struct Link {
        room: f64,
        /// The seconds of that queue which others keep.
        standing: f64,
        /// Its delay has an extra of up to this many seconds, which is drawn anew after so many ticks.
        jitter: (f64, u32),
    }

    fn link(room: f64) -> Link {
        Link { room, standing: 0.0, jitter: (0.0, 1) }
    }

    /// The figures from 10 s to 40.
    fn run(flows: &[(Duration, u32)], link: Link) -> (f64, f64) {
        run_over(500..2000, flows, link)
    }

    /// Each flow has a round trip and a first tick. Returns the share of the room that they use in
    /// these ticks, and the longest queue that they add then.
    fn run_over(ticks: Range<u32>, flows: &[(Duration, u32)], link: Link) -> (f64, f64) {
        let Link { room, standing, jitter } = link;
        let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(meshrow_seeds::seed(0)));
        let mut flows = Vec::from_iter(flows.iter().map(|&(trip, first)| {
            (Governor::new(start + first * TICK), 0.0, trip, first, Wander::default())
        }));
        let (mut seen, mut queue) = (VecDeque::from([standing; 20]), standing);
        let (mut drawn, mut extra) = (0.0f64, 0.0);
        let (mut used, mut longest, step) = (0.0, 0.0f64, TICK.as_secs_f64());
        for tick in 0..ticks.end {
            let rate = |it: &Governor| it.pace.rate().unwrap_or(f64::MAX).min(1.25 * room);
            let offered: f64 = flows.iter().filter(|it| tick >= it.3).map(|it| rate(&it.0)).sum();
            queue = (queue + (offered / room - 1.0) * step).clamp(standing, 0.2);
            drawn = if tick % jitter.1 == 0 { jitter.0 * rng.f64() } else { drawn };
            // Packets stay in order.
            extra = drawn.max(extra - step);
            seen.push_front(queue + extra);
            let passed = if queue > standing { room } else { offered };
            for (governor, bytes, round_trip, _, wander) in
                flows.iter_mut().filter(|it| tick >= it.3)
            {
                let queue = seen[round_trip.div_duration_f64(TICK).ceil() as usize];
                let (queue, at) = (Duration::from_secs_f64(queue), start + tick * TICK);
                wander.is_paced = governor.pace.rate().is_some();
                wander.add(queue, at);
                let sounding = Sounding { queue, wander: wander.depth(), round_trip: *round_trip };
                *bytes += rate(governor) / offered * passed * step;
                governor.on_sounding(sounding, *bytes as u64, at);
            }
            if ticks.contains(&tick) {
                used += passed / room / ticks.len() as f64;
                longest = longest.max(queue - standing);
            }
        }
        (used, longest)
    }

    #[tokio::test]
    async fn a_thousand_connections_sound_no_more_often_than_fifty() {
        let (sounders, turns) = (Arc::new(Count::default()), Arc::new(Count::default()));
        let began = Instant::now();
        for (sounders, turns) in vec![(sounders, turns.clone()); 1000] {
            tokio::spawn(async move {
                loop {
                    take_turn(&sounders, TICK).await;
                    turns.add(1);
                }
            });
        }
        sleep(50 * TICK).await;
        // The first to begin do not know of the rest.
        let most = MOST_SOUNDING * began.elapsed().div_duration_f64(TICK) + 1000.0;
        assert!(turns.get() as f64 <= most, "{} of {most}", turns.get());
    }

    #[test]
    fn a_connection_that_has_carried_only_a_trickle_gets_no_limit_from_it() {
        let limit = |bytes_a_tick: u32| {
            let (start, round_trip) = (Instant::now(), 100 * MILLI);
            let mut governor = Governor::new(start);
            for tick in 0..30 {
                let sounding = Sounding { queue: 4 * TARGET, wander: Duration::ZERO, round_trip };
                governor.on_sounding(sounding, (tick * bytes_a_tick).into(), start + tick * TICK);
            }
            governor.pace.rate()
        };
        assert_eq!(limit(10), None);
        assert!(limit(10_000).is_some());
    }

    const FLOW: (Duration, u32) = (Duration::from_millis(150), 0);

    #[test]
    fn bulk_takes_most_of_a_links_room_and_keeps_its_queue_short() {
        for (flows, room) in [(1, 200e3), (1, 30e6), (3, 700e3), (20, 5e6)] {
            let (used, longest) = run(&vec![FLOW; flows], link(room));
            assert!(used > 0.8 && longest < 0.07, "{flows} in {room}: {used}, {longest} s");
        }
    }

    #[test]
    fn flows_from_near_and_far_do_not_take_each_others_queue_for_the_paths_own() {
        for (flows, room) in [
            (2, 700e3),
            (2, 5e6),
            (3, 1e6),
            (3, 10e6),
            (5, 2e6),
            (5, 20e6),
            (12, 5e6),
            (12, 50e6),
            (4, 400e3),
            (8, 1e6),
            (8, 8e6),
            (6, 3e6),
            (6, 30e6),
            (20, 10e6),
        ] {
            let all = Vec::from_iter((0..flows).map(|it| ((20 + it * 130 % 270) * MILLI, it * 20)));
            let (used, longest) = run(&all, link(room));
            assert!(used > 0.8 && longest < 0.07, "{flows} in {room}: {used}, {longest} s");
        }
    }

    #[test]
    fn a_queue_that_others_keep_does_not_starve_bulk() {
        let (used, longest) = run(&[FLOW], Link { standing: 0.08, ..link(500e3) });
        assert!(used > 0.6 && longest < 0.07, "{used}, {longest} s");
    }

    #[test]
    fn a_delay_that_wanders_does_not_starve_bulk() {
        for jitter in [0.03, 0.06, 0.12].into_iter().flat_map(|extra| [(extra, 1), (extra, 3)]) {
            for (trip, flows) in [(20, 1), (90, 1), (250, 1), (90, 4)] {
                let (used, _) = run(&vec![(trip * MILLI, 0); flows], Link { jitter, ..link(6e6) });
                assert!(used > 0.75, "{jitter:?}, {flows} over {trip} ms: {used}");
            }
        }
    }

    #[test]
    fn a_short_transfer_gets_half_of_a_link_whose_delay_wanders() {
        for extra in [0.03, 0.06, 0.12] {
            for trip in [20, 90, 250] {
                let link = Link { jitter: (extra, 1), ..link(6e6) };
                let (used, _) = run_over(0..250, &[(trip * MILLI, 0)], link);
                assert!(used > 0.5, "{extra} s over {trip} ms: {used}");
            }
        }
    }
}
