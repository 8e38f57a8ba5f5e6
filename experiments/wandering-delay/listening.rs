//! Corrects TCP by what the path's datagrams show.
//!
//! TCP finds a link's rate by filling its queue, and small writes would wait or be lost there. So
//! while bulk flows between regions, the path's datagram session [measures that queue](crate::datagram), and the
//! connection is slowed whenever it is over [`TARGET`]. But a delay may be someone else's
//! queue, or the path's own. So if cutting the rate does not end it, the connection all but stops, and
//! listens. Whatever delay is left then is excused.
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

use crate::{
    Address, Shared,
    datagram::Sounding,
    kernel::Connection,
    least::Least,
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
/// A delay wanders if it rises by this much in one or two of these times. Other governed flows, which
/// would give way, fill a queue far more slowly.
const JUMP: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(20));
/// It must do so this often while the governor listens, since a flow that starts does so once.
const JUMPS: u32 = 3;
/// A wandering delay is excused until it has not jumped for this long.
const WANDER_LIFE: Duration = Duration::from_secs(3);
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
                    if std::mem::take(&mut governor.has_relented) {
                        let _ = self.socket.forget_rate();
                    }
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
    /// How far the delay rises above that without bulk.
    wander: Duration,
    recent: Least<Duration>,
    jumped_at: Instant,
    listening: Option<Listening>,
    sounded: (Instant, Option<Duration>),
    /// It has just lifted a limit that was needless, for the caller to take.
    has_relented: bool,
}

struct Listening {
    since: Instant,
    pace_before: Pace,
    /// The shortest and the longest delay.
    heard: Option<(Duration, Duration)>,
    jumps: u32,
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
            recent: Least::over(JUMP.1),
            jumped_at: now,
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

    fn on_sounding(&mut self, Sounding { queue, round_trip }: Sounding, bytes: u64, now: Instant) {
        let (last_at, last_round_trip) =
            std::mem::replace(&mut self.sounded, (now, Some(round_trip)));
        if queue - self.recent.add(queue, now) > JUMP.0 {
            let is_new = std::mem::replace(&mut self.jumped_at, now) < last_at;
            if let Some(it) = self.listening.as_mut().filter(|it| it.heard.is_some()) {
                it.jumps += u32::from(is_new);
            }
        } else if now > self.jumped_at + WANDER_LIFE {
            self.wander = Duration::ZERO;
        }
        if last_round_trip.is_some_and(|last| round_trip > last + 4 * TARGET) {
            // The delay was that of a longer route, of which nothing is known yet.
            *self = Governor { round: (now, bytes), sounded: self.sounded, ..Governor::new(now) };
            self.has_relented = true;
            return;
        } else if self.listening.is_some() {
            return self.listen(queue, bytes, now);
        }
        self.standing = self.standing.min(queue);
        let own = queue.saturating_sub(self.standing + self.wander);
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
        if let Some(carried) = self.carried.filter(|_| own > TARGET && now >= self.may_cut_at) {
            self.pace.cut(carried, (1.0 - own.div_duration_f64(length)).clamp(0.5, 0.9), now);
            self.may_cut_at = now + length;
            let rate = self.pace.rate().unwrap_or(carried);
            let relapse = u32::from(std::mem::take(&mut self.was_empty));
            self.relapses =
                if 2.0 * rate > self.most_carried { 0 } else { self.relapses + relapse };
            if rate <= FLOOR || rate * STARVED.0 <= self.most_carried && self.relapses >= STARVED.1
            {
                self.listening =
                    Some(Listening { since: now, pace_before: self.pace, heard: None, jumps: 0 });
                self.pace.cut(0.0, 0.0, now);
            }
        }
    }

    fn listen(&mut self, queue: Duration, bytes: u64, now: Instant) {
        let Some(it) = self.listening.as_mut().filter(|it| now >= it.since + LISTENING.0) else {
            return;
        };
        let (shortest, longest) = it.heard.get_or_insert((queue, queue));
        (*shortest, *longest) = (queue.min(*shortest), queue.max(*longest));
        if now < it.since + LISTENING.1 {
            return;
        }
        let has_jumped = it.jumps >= JUMPS;
        let wander = if has_jumped { *longest - *shortest } else { Duration::ZERO };
        (self.standing, self.wander) = (*shortest, wander.max(self.wander));
        self.pace = if has_jumped { Pace::default() } else { it.pace_before };
        (self.most_carried, self.has_relented) = (0.0, has_jumped);
        (self.listening, self.round) = (None, (now, bytes));
    }
}

