//! Which time of day this node goes by: its own wall clock's, unless there is reason to doubt that.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::timeline::{AGREEMENT, Doubt, Timeline};

/// A wall clock that moves this far at once has jumped, and one this far from its peers' is wrong.
const TOLERANCE: u64 = AGREEMENT / 2;
/// Unless a peer confirms the wall clock, it is followed only this far from the last known time.
/// That is more than any time zone, and than most machines stay switched off.
pub const JUMP_LIMIT: Micros = 48 * 3600 * SECOND;
/// Until a peer confirms a longer leap, stamps may follow it, but SQL is not told the time.
const SMALL_LEAP: Micros = 60 * SECOND;
/// A jump is followed once peers have judged it, or have been silent for this long.
const QUARANTINE: Micros = 3 * SECOND;
const SAMPLE_LIFE: Micros = 120 * SECOND;
/// How long a peer's clock counts towards a row's expiry.
const LATELY: Micros = 10 * SECOND;
/// A reading is uncertain by half its round trip, so slower ones are ignored.
const MAX_ROUND_TRIP: Micros = 2 * SECOND;
/// Smaller errors draw no warning, since a slow reading could explain them.
const WORTH_A_WARNING: Micros = 2 * SECOND;
/// Nothing can be done about stamps that are ahead, so the warning ends.
const LEAD_WARNING_LIFE: Micros = 3600 * SECOND;
/// The two clocks are not read at the same instant, so their difference wavers by less than this.
const JITTER: u64 = MILLI / 5;

/// What a node tells a peer of its clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// Its machine's clock, without correction.
    wall: Micros,
    /// While its stamps are ahead: the time of day that it goes by, and its [`Timeline::level_at`].
    ahead: Option<(Micros, Micros)>,
}

/// Something that an operator should know. Errors are in microseconds, and positive when fast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockWarning {
    /// This machine's clock differs from its peers' by this much, so the node goes by theirs.
    Overruled(i64),
    /// This machine's clock is this far from the last known time, so the node counts on from that.
    Unconfirmed(i64),
    /// A peer's clock differs by this much from the time that this node goes by.
    Peer(Address, i64),
    /// Stamps are this far ahead of the time of day.
    StampsAhead(Micros),
}

/// Each wall clock is kept as its offset from this node's steady clock, so that a jump shows at once.
#[derive(Default)]
pub struct Clocks {
    own: i64,
    /// Each peer's offset, and when it was read. All were read since this clock last jumped.
    peers: BTreeMap<Address, (i64, Micros)>,
    sorted: Vec<i64>,
    /// The least that each peer's offset can be, and when it was read.
    least: BTreeMap<Address, (i64, Micros)>,
    /// Names this node's machine, or is zero.
    pub machine: u32,
    /// That of each peer which has named one in this run.
    machines: BTreeMap<Address, u32>,
    /// Peers of which one at least was on another machine, by the fleet's record.
    pub elsewhere: Vec<Address>,
    /// How far peers last found this clock to be ahead, unless it has jumped since.
    error: Option<i64>,
    quarantine_until: Micros,
    /// The offset that peers last confirmed, or that of a later stamp. A node that is its whole
    /// fleet has none.
    last_known: Option<i64>,
    /// The offset that peers last confirmed in this run, whatever has been stamped since.
    confirmed: Option<i64>,
    /// The newest time that the node held at its start, and how long at least it had held that.
    downtime: (Micros, Micros),
    /// The offset that was last proven, and how much later the time may be. Unlike `last_known`, no
    /// stamp moves it, since a wrong clock makes stamps too.
    proven: Option<(i64, Micros)>,
    /// The node knows how long it was down, or has since had a clock that it could believe.
    has_bearings: bool,
    /// What the last run doubted. Only proof ends that.
    old_doubt: Doubt,
    /// When stamps last leapt ahead.
    leapt_at: Micros,
    timeline: Timeline,
}

impl Clocks {
    pub fn timeline(&self) -> Timeline {
        self.timeline
    }

    /// The time of day that this node goes by.
    pub fn wall(&self, now: Micros) -> Micros {
        self.timeline.time(now)
    }

    pub fn read_own(&mut self, now: Micros, wall: Micros) {
        let own = wall.wrapping_sub(now) as i64;
        let moved = own.abs_diff(self.own);
        if moved > TOLERANCE {
            // The peers' clocks may have jumped too, so what they showed before says nothing.
            let last_read = self.peers.values().map(|(_, read)| *read).max();
            self.quarantine_until = last_read.map_or(0, |read| read + QUARANTINE);
            (self.peers, self.sorted, self.error) = Default::default();
        }
        if moved > JITTER {
            self.own = own;
            self.choose(now);
        }
    }

    pub fn reading(&self, now: Micros, wall: Micros) -> Reading {
        let ahead = (self.timeline.time(now), self.timeline.level_at);
        Reading { wall, ahead: Some(ahead).filter(|(time, level_at)| time < level_at) }
    }

    pub fn read_peer(&mut self, now: Micros, peer: Address, theirs: Reading, round_trip: Micros) {
        self.least.retain(|_, (_, read)| now < *read + LATELY);
        self.least.insert(peer, (theirs.wall.wrapping_sub(now) as i64, now));
        if round_trip > MAX_ROUND_TRIP {
            return;
        }
        let read_at = now - round_trip / 2;
        let expected = self.peers.get(&peer).map_or(self.timeline.offset, |(offset, _)| *offset);
        let offset = likely_offset(theirs.wall.wrapping_sub(read_at) as i64, round_trip, expected);
        self.peers.insert(peer, (offset, now));
        self.judge(now);
        // Nodes that go by one time of day must level at one time, or their stamps would differ.
        if let Some((time, level_at)) = theirs.ahead
            && time.abs_diff(self.timeline.time(read_at)) <= AGREEMENT
        {
            self.move_stamps(now, |timeline| timeline.level_at = timeline.level_at.max(level_at));
        }
    }

    pub fn note_machine(&mut self, peer: Address, machine: u32) {
        match machine {
            0 => self.machines.remove(&peer),
            _ => self.machines.insert(peer, machine),
        };
    }

    /// The machine that this peer has named, if it was lately heard.
    pub fn lately_named(&self, now: Micros, peer: Address) -> Option<u32> {
        self.least.get(&peer).filter(|it| now < it.1 + LATELY)?;
        self.machines.get(&peer).copied()
    }

    /// The peers that have named another machine in this run.
    pub fn peers_elsewhere(&self) -> impl Iterator<Item = Address> {
        self.machines.iter().filter(|(_, it)| **it != self.machine).map(|(peer, _)| *peer)
    }

    /// The latest time that at least two machines' clocks have passed, and most of those lately heard.
    /// Stamps would not do, since one fast clock advances them all. Where the fleet seems to have only one
    /// machine, as in a trial, each node counts as one.
    pub fn passed(&self, now: Micros, wall: Micros) -> Option<Micros> {
        let has_several = self.peers_elsewhere().next().is_some()
            || self.elsewhere.iter().any(|it| !self.machines.contains_key(it));
        let (mut times, mut counted) = (vec![wall], vec![self.machine]);
        for (peer, (offset, _)) in self.least.iter().filter(|(_, it)| now < it.1 + LATELY) {
            let machine = self.machines.get(peer).filter(|_| has_several);
            if machine.is_none_or(|it| !counted.contains(it)) {
                counted.extend(machine);
                times.push(now.wrapping_add_signed(*offset));
            }
        }
        times.sort_unstable();
        (times.len() >= 2).then(|| times[(times.len() - 1) / 2])
    }

    /// Forgets the clocks of the other peers.
    pub fn keep_only(&mut self, now: Micros, is_member: impl Fn(Address) -> bool) {
        let before = self.peers.len();
        self.least.retain(|peer, _| is_member(*peer));
        self.machines.retain(|peer, _| is_member(*peer));
        self.peers.retain(|peer, _| is_member(*peer));
        if self.peers.len() < before {
            self.judge(now);
        }
    }

    /// The time until which stamps are ahead, or zero if they are not. It is `None` unless peers
    /// have confirmed the time of day.
    pub fn confirmed_level(&self, now: Micros) -> Option<Micros> {
        self.error.map(|_| if self.timeline.lead(now) > 0 { self.timeline.level_at } else { 0 })
    }

    /// Goes on after a restart with the level that the fleet had. The newest stamp cannot tell it,
    /// since it does not say how long ago it was made.
    ///
    /// The level may be one for slow clocks that have since been put right. So it counts only while
    /// the newest stamp, which [`follow`](Self::follow) has taken in, is itself ahead.
    pub fn resume(&mut self, now: Micros, level_at: Micros) {
        let resumed = Timeline { level_at: level_at.max(self.timeline.level_at), ..self.timeline };
        let lead = self.timeline.lead(now);
        if lead > 0 && resumed.lead(now) <= lead + JUMP_LIMIT {
            self.timeline = resumed;
        }
    }

    /// Says how long the process was down, as far as a clock that nobody sets can tell.
    pub fn note_downtime(&mut self, newest: Micros, downtime: Micros) {
        self.downtime = (newest, downtime);
        self.has_bearings = true;
    }

    /// Goes on with the doubt of a boot, or of the last run, whose stamps then prove nothing.
    pub fn recall_doubt(&mut self, doubt: Doubt) {
        self.old_doubt = self.old_doubt.max(doubt);
    }

    /// Takes an operator's word that the machine's clock is right.
    pub fn trust_own(&mut self) {
        self.prove(self.own);
    }

    /// Takes in that the machine has slept for this long, which the steady clock does not count.
    pub fn note_sleep(&mut self, slept: Micros) {
        let proven = self.proven.iter_mut().map(|it| &mut it.0);
        for offset in self.last_known.iter_mut().chain(&mut self.confirmed).chain(proven) {
            *offset = offset.saturating_add_unsigned(slept);
        }
    }

    fn prove(&mut self, offset: i64) -> i64 {
        self.proven = Some((offset, SMALL_LEAP));
        (self.has_bearings, self.old_doubt) = (true, Doubt::None);
        *self.last_known.insert(offset)
    }

    /// Takes in the `newest` time that the node holds, the level that its fleet has recorded, and
    /// whether that has other members.
    pub fn follow(&mut self, now: Micros, (newest, level_at): (Micros, Micros), has_peers: bool) {
        // The newest stamp was made at a time of day between these two.
        let earliest = newest.saturating_sub(level_at.saturating_sub(newest));
        let since = (self.downtime.0 == newest).then_some(self.downtime.1);
        let offset =
            |time: Micros| time.saturating_add(since.unwrap_or(0)).wrapping_sub(now) as i64;
        let [earliest, latest] = [earliest, newest].map(offset);
        if !has_peers {
            (self.last_known, self.proven, self.has_bearings) = (None, None, true);
        } else if self.error.is_none() {
            let known = self.own.min(latest).max(earliest);
            self.last_known = self.last_known.max(Some(known));
            self.proven.get_or_insert((known, since.map_or(JUMP_LIMIT, |_| SMALL_LEAP)));
        }
        self.judge(now);
        self.move_stamps(now, |timeline| timeline.overtake(newest, now));
    }

    fn move_stamps(&mut self, now: Micros, change: impl FnOnce(&mut Timeline)) {
        let before = self.timeline.lead(now);
        change(&mut self.timeline);
        if self.timeline.lead(now) > before + WORTH_A_WARNING {
            self.leapt_at = now;
        }
    }

    fn judge(&mut self, now: Micros) {
        self.peers.retain(|_, (_, read)| *read + SAMPLE_LIFE > now);
        self.sorted.clear();
        self.sorted.extend(self.peers.values().map(|(offset, _)| *offset));
        self.sorted.sort_unstable();
        let agrees = self.sorted.iter().any(|peer| peer.abs_diff(self.own) <= TOLERANCE);
        self.error = match self.offset() {
            Some(error) if error.unsigned_abs() > TOLERANCE => Some(error),
            None if !agrees => self.error,
            _ => Some(0),
        };
        self.choose(now);
    }

    fn choose(&mut self, now: Micros) {
        let offset = match (self.error, self.last_known) {
            (Some(error), _) => self.prove(self.own.saturating_sub(error)),
            (None, _) if now < self.quarantine_until => self.timeline.offset,
            (None, None) => self.own,
            (None, Some(known)) => {
                // One peer cannot overrule this clock. But where the two differ, the earlier does
                // less harm, unless it is known to be slow.
                let is_slow = |offset: &i64| offset.saturating_add_unsigned(AGREEMENT) < known;
                let clocks = self.sorted.iter().copied().chain([self.own]);
                let best = clocks.filter(|offset| !is_slow(offset)).min().unwrap_or(self.own);
                // Clocks drift apart while they are switched off, and still rule out a leap.
                if self.sorted.iter().any(|peer| peer.abs_diff(self.own) <= SMALL_LEAP) {
                    self.prove(best);
                    self.last_known =
                        Some(if known.abs_diff(best) > SMALL_LEAP { best } else { known });
                }
                let is_believable =
                    self.last_known.is_some_and(|it| best.abs_diff(it) <= JUMP_LIMIT);
                self.has_bearings |= is_believable;
                if is_believable { best } else { known }
            }
        };
        let is_shared = self.sorted.iter().any(|peer| peer.abs_diff(offset) <= TOLERANCE);
        if self.old_doubt == Doubt::Booted && is_shared {
            self.old_doubt = Doubt::None;
        }
        if offset.abs_diff(self.timeline.offset) > TOLERANCE {
            // It was worked out for another time of day.
            self.timeline.level_at = 0;
        }
        if self.error.is_some() || self.last_known.is_none() {
            self.confirmed = self.error.map(|_| offset);
        }
        let leap = self.confirmed.map_or(0, |it| offset.saturating_sub(it));
        self.timeline.leap = if leap.unsigned_abs() > TOLERANCE { leap } else { 0 };
        self.timeline.offset = offset;
        self.timeline.doubt = self.proven.map_or(Doubt::None, |(proven, slack)| {
            let most = if offset > proven { slack } else { SMALL_LEAP };
            match offset.abs_diff(proven) {
                _ if !self.has_bearings => Doubt::Lost,
                leap if leap > most => Doubt::Leapt,
                _ => Doubt::None,
            }
            .max(self.old_doubt)
        });
    }

    /// This clock minus the median of all, its own included, once two peers' are known. Of two
    /// middle clocks the nearer counts, so it takes a majority to overrule this one.
    pub fn offset(&self) -> Option<i64> {
        let peers = self.sorted.len();
        (peers >= 2).then(|| {
            let (low, high) = (self.sorted[peers / 2 - 1], self.sorted[peers.div_ceil(2)]);
            self.own.saturating_sub(self.own.clamp(low, high))
        })
    }

    pub fn warnings(&self, now: Micros) -> Vec<ClockWarning> {
        let error_of = |offset: i64| {
            let error = offset.saturating_sub(self.timeline.offset);
            (error.unsigned_abs() > WORTH_A_WARNING).then_some(error)
        };
        let is_judged = self.error.is_some() || now >= self.quarantine_until;
        let own =
            error_of(self.own).filter(|_| is_judged).map(|error| match self.sorted.is_empty() {
                true if self.error.is_none() => ClockWarning::Unconfirmed(error),
                _ => ClockWarning::Overruled(error),
            });
        let peers = self.peers.iter().filter(|(_, (_, read))| *read + QUARANTINE > now);
        let peers = peers.filter_map(|(peer, it)| Some(ClockWarning::Peer(*peer, error_of(it.0)?)));
        let lead = Some(self.timeline.lead(now))
            .filter(|lead| *lead > WORTH_A_WARNING && now < self.leapt_at + LEAD_WARNING_LIFE);
        own.into_iter().chain(peers).chain(lead.map(ClockWarning::StampsAhead)).collect()
    }
}

/// A peer read its clock at some moment of the `round_trip`, and `halfway` is its offset if that was
/// the middle. But a slow trip may have been slow only one way, as when a delay jumps or a process
/// stalls. So if such a trip roughly allows the `expected` offset, that moves no further than it must.
fn likely_offset(halfway: i64, round_trip: Micros, expected: i64) -> i64 {
    let doubt = (round_trip / 2) as i64;
    let nearest = expected.clamp(halfway.saturating_sub(doubt), halfway.saturating_add(doubt));
    let is_explained = round_trip > TOLERANCE && nearest.abs_diff(expected) <= TOLERANCE / 2;
    if is_explained { nearest } else { halfway }
}
