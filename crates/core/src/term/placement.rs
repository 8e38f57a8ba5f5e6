//! Finds the voter that would make the quickest leader.
//!
//! A claim takes a round trip from its node to the leader, and one from there to a majority. The voters are spread
//! over the fleet's regions, so they stand for the clients. Each times the others, and tells them what it finds.
//!
//! The leader also tells them who comes next. So after its crash the best placed voter closes the term, which it does
//! soonest, and the lead need not move again.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Context, Message, Run};
use crate::ids::{MILLI, MemberId, Micros, SECOND};

/// A round trip is the least of this many, so that a busy moment moves no leader.
const SAMPLES: usize = 5;
/// What a voter has said counts for this long.
const LIFE: Micros = 3 * SECOND;
/// A change of leader pauses claims for a few round trips, so it must save this much and a tenth of their time.
const LEAST_GAIN: Micros = 20 * MILLI;
/// Heirs' times are compared only this finely, so that their order seldom changes.
const GRAIN: Micros = 10 * MILLI;
/// A voter that has stopped leading may be unfit for it, and is not chosen for this long.
const REST: Micros = 300 * SECOND;

/// How long a claim would take, with one voter as the leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Remoteness {
    /// Two times can be compared only if they are for as many voters.
    voters: usize,
    time: Micros,
}

#[derive(Default)]
pub(super) struct Placement {
    /// It then gives no time of its own, so that no leader chooses it.
    pub is_unfit: bool,
    /// Each voter's latest round trips, and when the last ended.
    trips: BTreeMap<MemberId, (VecDeque<Micros>, Micros)>,
    own: Option<Remoteness>,
    /// Each with the time when it came.
    others: BTreeMap<Run, (Remoteness, Micros)>,
    /// The last time that each voter has given. There is no new one for some seconds after any voter's restart.
    last_known: BTreeMap<MemberId, Micros>,
    leader: Option<MemberId>,
    /// As that has last named them.
    heirs: Vec<MemberId>,
    /// When each former leader stopped.
    resting: BTreeMap<MemberId, Micros>,
}

impl Placement {
    pub fn survey(&mut self, cx: &mut Context) {
        let (now, me, voters) = (cx.now, cx.me, cx.ground.voters());
        let is_voter = |member: &MemberId| voters.iter().any(|it| it.member == *member);
        self.trips.retain(|member, (_, at)| now < *at + LIFE && is_voter(member));
        self.others.retain(|_, (_, at)| now < *at + LIFE);
        self.resting.retain(|_, at| now < *at + REST);
        self.last_known.retain(|member, _| is_voter(member));
        self.own = self.remoteness(voters.len()).filter(|_| !self.is_unfit);
        let heirs =
            if self.leader == Some(me.member) { self.name_heirs(&voters) } else { Vec::new() };
        for voter in voters.iter().filter(|it| **it != me && voters.contains(&me)) {
            let (remoteness, heirs) = (self.own, heirs.clone());
            cx.send(voter.member, Message::Ping { sent: now, remoteness, heirs });
        }
    }

    fn name_heirs(&self, voters: &[Run]) -> Vec<MemberId> {
        let mut heirs = Vec::from_iter(voters.iter().map(|it| it.member));
        heirs.retain(|it| Some(*it) != self.leader);
        heirs.sort_by_key(|it| {
            let time = self.last_known.get(it).copied().unwrap_or(Micros::MAX);
            (!self.trips.contains_key(it), self.resting.contains_key(it), time / GRAIN)
        });
        heirs
    }

    /// How many of the leader's heirs come before this one.
    pub fn rank(&self, member: MemberId) -> Option<u64> {
        self.heirs.iter().position(|it| *it == member).map(|it| it as u64)
    }

    fn remoteness(&self, voters: usize) -> Option<Remoteness> {
        let least = |it: &VecDeque<_>| it.iter().min().copied().filter(|_| it.len() == SAMPLES);
        let others = self.trips.values().map(|it| least(&it.0));
        let mut trips = others.chain([Some(0)]).collect::<Option<Vec<_>>>()?;
        trips.sort_unstable();
        let mean = trips.iter().sum::<Micros>() / trips.len() as Micros;
        Some(Remoteness { voters: trips.len(), time: trips.get(voters / 2)? + mean })
    }

    pub fn on_ping(
        &mut self,
        now: Micros,
        from: Run,
        remoteness: Option<Remoteness>,
        heirs: Vec<MemberId>,
    ) {
        if self.leader == Some(from.member) {
            self.heirs = heirs;
        }
        self.last_known.extend(remoteness.map(|it| (from.member, it.time)));
        self.others.remove(&from);
        self.others.extend(remoteness.map(|it| (from, (it, now))));
    }

    pub fn on_pong(&mut self, now: Micros, from: MemberId, sent: Micros) {
        let (trips, at) = self.trips.entry(from).or_default();
        trips.push_back(now.saturating_sub(sent));
        trips.drain(..trips.len().saturating_sub(SAMPLES));
        *at = now;
    }

    pub fn enter_term(&mut self, now: Micros, leader: Option<MemberId>) {
        let former = std::mem::replace(&mut self.leader, leader).filter(|it| Some(*it) != leader);
        if former.is_some() {
            self.heirs.clear();
        }
        self.resting.extend(former.map(|it| (it, now)));
    }

    /// The one of these runs that should lead rather than this node, if any.
    pub fn better(&self, among: &[Run]) -> Option<Run> {
        if self.is_unfit {
            let fit = self.others.iter().filter(|(run, _)| among.contains(run));
            return fit.min_by_key(|(_, it)| it.0.time).map(|(run, _)| *run);
        }
        let own = self.own?;
        let is_fit = |run: &Run| {
            among.contains(run)
                && Some(run.member) != self.leader
                && !self.resting.contains_key(&run.member)
        };
        let fit = self.others.iter().filter(|(run, it)| is_fit(run) && it.0.voters == own.voters);
        let (time, best) = fit.map(|(run, it)| (it.0.time, *run)).min()?;
        (time + LEAST_GAIN.max(own.time / 10) <= own.time).then_some(best)
    }
}
