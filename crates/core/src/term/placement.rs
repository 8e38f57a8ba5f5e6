//! Finds the voter that would make the quickest leader.
//!
//! A claim takes a round trip from its node to the leader, and one from there to a majority. The voters are spread
//! over the fleet's regions, so they stand for the clients. Each times the others, and tells them what it finds.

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
    /// Each voter's latest round trips, and when the last ended.
    trips: BTreeMap<MemberId, (VecDeque<Micros>, Micros)>,
    own: Option<Remoteness>,
    /// Each with the time when it came.
    others: BTreeMap<Run, (Remoteness, Micros)>,
    leader: Option<MemberId>,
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
        self.own = self.remoteness(voters.len());
        for voter in voters.iter().filter(|it| **it != me && voters.contains(&me)) {
            cx.send(voter.member, Message::Ping { sent: now, remoteness: self.own });
        }
    }

    fn remoteness(&self, voters: usize) -> Option<Remoteness> {
        let least = |it: &VecDeque<_>| it.iter().min().copied().filter(|_| it.len() == SAMPLES);
        let others = self.trips.values().map(|it| least(&it.0));
        let mut trips = others.chain([Some(0)]).collect::<Option<Vec<_>>>()?;
        trips.sort_unstable();
        let mean = trips.iter().sum::<Micros>() / trips.len() as Micros;
        Some(Remoteness { voters: trips.len(), time: trips.get(voters / 2)? + mean })
    }

    pub fn on_ping(&mut self, now: Micros, from: Run, remoteness: Option<Remoteness>) {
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
        self.resting.extend(former.map(|it| (it, now)));
    }

    /// The one of these runs that should lead rather than this node, if any.
    pub fn better(&self, among: &[Run]) -> Option<Run> {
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
