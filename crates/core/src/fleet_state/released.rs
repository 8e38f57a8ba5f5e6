//! The fleet state as version 0.1.0 stored it. The layout of these types must never change.

use std::collections::{BTreeMap, VecDeque};

use serde::Deserialize;

use super::{Decreed, End, FleetState, LastWrite, Member, Origin};
use crate::control::{MemberInfo, Report};
use crate::ids::{FleetId, HlcTimestamp, MemberId, Micros, OriginId};

/// Decode it with postcard, and convert it into a [`FleetState`].
#[derive(Debug, Deserialize)]
pub struct ReleasedFleetState {
    fleet: FleetId,
    origins: BTreeMap<OriginId, ReleasedOrigin>,
    members: BTreeMap<MemberId, ReleasedMember>,
    decreed: ReleasedDecreed,
    clock: Micros,
    last_rows: Micros,
    closed_out: bool,
}

#[derive(Debug, Deserialize)]
struct ReleasedOrigin {
    member: MemberId,
    started: Micros,
    version: u64,
    time: Micros,
    claimed: Micros,
}

#[derive(Debug, Deserialize)]
struct ReleasedMember {
    member_info: MemberInfo,
    joined: HlcTimestamp,
    started: Option<HlcTimestamp>,
    report: (HlcTimestamp, Report),
}

#[derive(Debug, Deserialize)]
struct ReleasedDecreed {
    number: u64,
    stamp: HlcTimestamp,
    digests: VecDeque<u64>,
    schema_number: u64,
    schema_stamp: HlcTimestamp,
    epoch: u64,
    voters: Vec<MemberId>,
    retired: BTreeMap<MemberId, u64>,
    prune_point: Micros,
    seal_number: u64,
    /// The last version and its time.
    closed: BTreeMap<OriginId, (u64, Micros)>,
    forgotten: Micros,
}

impl From<ReleasedFleetState> for FleetState {
    fn from(old: ReleasedFleetState) -> Self {
        let format = u32::from(old.fleet != FleetId::default());
        Self {
            keys: BTreeMap::new(),
            notices: BTreeMap::new(),
            since_6: Default::default(),
            namers: Default::default(),
            apart: Default::default(),
            fleet: old.fleet,
            origins: old
                .origins
                .into_iter()
                .map(|(id, origin)| (id, origin.upgrade(old.last_rows)))
                .collect(),
            members: old.members.into_iter().map(|(id, member)| (id, member.into())).collect(),
            decreed: Decreed { format, ..old.decreed.into() },
            clock: old.clock,
            last_rows: old.last_rows,
            level: Default::default(),
            closed_out: old.closed_out,
        }
    }
}

impl ReleasedOrigin {
    /// `last_rows` is the time of the newest transaction with rows, of any origin.
    fn upgrade(self, last_rows: Micros) -> Origin {
        let Self { member, started, version, time, claimed } = self;
        let wrote = LastWrite::by(if started < last_rows { time.min(last_rows) } else { 0 });
        Origin {
            member,
            address: None,
            started,
            version,
            time,
            wrote,
            claimed,
            understands: 0,
            outset: None,
            resigns: false,
        }
    }
}

impl From<ReleasedMember> for Member {
    fn from(old: ReleasedMember) -> Self {
        let ReleasedMember { member_info, joined, started, report } = old;
        Self { member_info, joined, started, report }
    }
}

impl From<ReleasedDecreed> for Decreed {
    fn from(old: ReleasedDecreed) -> Self {
        let end = |(origin, (version, time))| (origin, End { version, time });
        Self {
            number: old.number,
            stamp: old.stamp,
            digests: old.digests,
            schema_number: old.schema_number,
            schema_stamp: old.schema_stamp,
            epoch: old.epoch,
            voters: old.voters,
            retired: old.retired,
            prune_point: old.prune_point,
            seal_number: old.seal_number,
            closed: old.closed.into_iter().map(end).collect(),
            forgotten: old.forgotten,
            ..Self::default()
        }
    }
}
