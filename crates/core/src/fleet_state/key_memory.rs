//! Which idempotency keys a node can prove that it has never run.
//!
//! Clients know a node by its name, and the name outlasts disks. A key that is not among the node's
//! replies may still have run on an earlier disk, or on this one before it was rolled back. So a node
//! notes until when its replies may be incomplete, and runs an unknown key only if it is younger.
//!
//! A key that carries its time never runs before that time, so no earlier disk can have run one that
//! is younger than this disk. Any other key counts as [`BARE_KEY_LIFE`] old.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{FleetState, MIGRATION_KEYS};
use crate::control::{Control, MigrationKey};
use crate::ids::{HlcTimestamp, MemberId, Micros, SECOND};
use crate::lane::if_present;
use crate::txn::Txn;

/// How long after its write a key that carries no time is sure not to run again.
pub const BARE_KEY_LIFE: Micros = 24 * 3600 * SECOND;
/// Stands for the time of the node's next start.
const NEXT_START: Micros = Micros::MAX;

/// When each member last gave a name up. It is kept for as long as a bare key of that time lasts.
pub(super) type Renamed = BTreeMap<(MemberId, String), Micros>;

/// When a member's disk last started, once a seal has dropped the member's record or forgotten its move.
/// The default id stands for all the members that the fleet has forgotten.
pub(super) type LastStarts = BTreeMap<MemberId, Micros>;

/// The default is that of a disk whose replies, if it has any, prove nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyMemory {
    /// What the disk last started as.
    member: MemberId,
    name: String,
    /// Keys that ran under that name before this time may be missing for good.
    lost: Micros,
    /// The same for bare keys, until a seal has closed the earlier runs: the disk may have been an old image.
    doubted: Micros,
    /// Keys that carry an earlier time may have been dropped for their age, or are older than the node.
    oldest: Micros,
    /// Keys that carry an earlier time may have run since such an image was taken. A seal shows only that no member has
    /// their writes, and not that no client was answered.
    #[serde(deserialize_with = "if_present")]
    booted: Micros,
    /// The time of the schema's stamp, and a time by which this disk had that schema. Any run that went on from
    /// this disk had it too. It proves nothing about another schema.
    #[serde(deserialize_with = "if_present")]
    schema: (Micros, Micros),
}

/// Why a key that a node does not know must not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unjudged {
    /// Its time is this far ahead, so a later disk could take it for a new key.
    Ahead(Micros),
    /// It may have run on another disk, and will be too old to be retried in this long.
    Lost(Micros),
    /// It may have run just before the machine booted. The next seal will tell.
    Doubted {
        /// The disk had today's schema before each boot that is still in doubt.
        kept_schema: bool,
    },
    /// It carries a time from before the machine booted.
    Booted {
        /// The disk has had today's schema since before that time.
        kept_schema: bool,
    },
    TooOld,
    /// The node cannot tell the time, and so the key's age.
    Timeless,
}

impl KeyMemory {
    /// For a disk whose replies have every key that ran as `member`, as a founder's do.
    pub fn whole(member: MemberId, name: &str) -> Self {
        Self { member, name: name.into(), ..Self::default() }
    }

    /// For a disk of 0.5.0 or earlier, which took over only what its peers listed of its namesakes.
    pub fn inherited(member: MemberId, fleet_state: &FleetState) -> Self {
        let Some(record) = fleet_state.member(member).filter(|it| it.started.is_some()) else {
            return Self::default();
        };
        let name = &record.member_info.name;
        let has_namesake = fleet_state.bearers(name).any(|it| it != member);
        Self {
            lost: if has_namesake { record.joined.time } else { 0 },
            ..Self::whole(member, name)
        }
    }

    /// Keys that ran before this time may be missing.
    pub fn lose(&mut self, until: Micros) {
        self.lost = self.lost.max(until);
    }

    /// Keys that carry an earlier time may have been dropped.
    pub fn drop_before(&mut self, time: Micros) {
        self.oldest = self.oldest.max(time);
    }

    /// Notes that the disk has the schema of this fleet state by that `time`, unless it knows an earlier one.
    pub fn note_schema(&mut self, fleet_state: &FleetState, time: Micros) {
        if !self.knows_schema(fleet_state) {
            self.schema = (fleet_state.schema_stamp().time, time);
        }
    }

    pub fn knows_schema(&self, fleet_state: &FleetState) -> bool {
        self.schema.0 == fleet_state.schema_stamp().time
    }

    /// Takes the place of `earlier`, whose keys stay dropped.
    pub fn after(self, earlier: &Self) -> Self {
        Self { oldest: self.oldest.max(earlier.oldest), ..self }
    }

    /// Whether a key that is not among the replies may run. `made` is the time that it carries. Without the `time`
    /// of day only a bare key can run, if its age does not matter.
    pub fn judge(
        &self,
        made: Option<Micros>,
        time: Option<Micros>,
        fleet_state: &FleetState,
    ) -> Result<(), Unjudged> {
        let Some(now) = time else {
            let may_run = made.is_none() && self.judge(None, Some(0), fleet_state).is_ok();
            return if may_run { Ok(()) } else { Err(Unjudged::Timeless) };
        };
        let time = made.unwrap_or(now.saturating_sub(BARE_KEY_LIFE));
        match made {
            _ if time > now => Err(Unjudged::Ahead(time - now)),
            _ if time < self.lost => Err(Unjudged::Lost(self.lost - time)),
            Some(_) if time < self.oldest => Err(Unjudged::TooOld),
            Some(_) if time < self.booted => {
                let kept_schema = self.knows_schema(fleet_state) && self.schema.1 <= time;
                Err(Unjudged::Booted { kept_schema })
            }
            None if time < self.doubted && self.is_in_doubt(fleet_state) => {
                let kept_schema = self.knows_schema(fleet_state) && self.schema.1 < self.doubted;
                Err(Unjudged::Doubted { kept_schema })
            }
            _ => Ok(()),
        }
    }

    /// Whether a member may still bring writes that this node made before it last booted.
    fn is_in_doubt(&self, fleet_state: &FleetState) -> bool {
        let mut runs = fleet_state.origins.values();
        fleet_state.prune_point() < self.doubted
            && runs.any(|run| run.started < self.doubted && self.is_own(run.member, fleet_state))
    }

    /// Whether clients may take that member for this node.
    pub fn is_own(&self, member: MemberId, fleet_state: &FleetState) -> bool {
        member == self.member || fleet_state.name_of(member) == Some(&self.name)
    }

    pub fn member(&self) -> MemberId {
        self.member
    }

    /// Takes the node's own `start`, which `fleet_state` is about to apply. The disk `is_latest` if its
    /// mark or an operator says that it was not rolled back. `now` is the time of day.
    pub fn start(&mut self, start: &Txn, is_latest: bool, now: Micros, fleet_state: &FleetState) {
        let Some(Control::Start { member, member_info }) = start.control() else { return };
        let (member, name, time) = (*member, &member_info.name, start.stamp().time);
        let is_lost = if self.name == *name {
            // A copy's original may have run on. So may a moved disk's, but a seal waits for that.
            // The latest disk of a retired member has every key of that.
            self.member != member
                && fleet_state.member(self.member).is_some()
                && !(is_latest && fleet_state.is_retired(self.member))
                && fleet_state.moved_from(member) != Some(self.member)
        } else {
            self.drop_before(now.min(time));
            let has_run = |id| id != member || self.member != id && fleet_state.has_started(id);
            fleet_state.bearers(name).any(has_run)
        };
        if is_lost || self.lost == NEXT_START {
            self.lost = time;
        }
        let has_others = fleet_state.unretired().any(|(id, _)| id != member);
        if has_others && !is_latest {
            if self.schema.1 >= self.doubted && self.is_in_doubt(fleet_state) {
                // What an earlier boot has lost may have met an older schema.
                self.schema.1 = time;
            }
            self.doubted = time;
        }
        // 0.6.0 noted a boot only as a doubt.
        self.booted = if is_latest { self.booted.max(self.doubted) } else { time };
        self.note_schema(fleet_state, time);
        (self.member, self.name) = (member, name.clone());
    }

    /// Whether a peer's `start` shows that another disk has stood in for this one. The node's own
    /// run `began` then, if it has. A namesake that starts beside it is another node.
    pub fn is_displaced_by(
        &self,
        start: &Txn,
        began: Option<Micros>,
        fleet_state: &FleetState,
    ) -> bool {
        let Some(Control::Start { member, member_info }) = start.control() else { return false };
        let address = fleet_state.member(self.member).map(|it| it.member_info.address);
        *member != self.member
            && member_info.name == self.name
            && (began.is_none_or(|began| start.stamp().time < began)
                || address == Some(member_info.address))
    }

    /// Whether a snapshot, which shows no keys, may bring writes of this node as it takes the disk from
    /// `held` to `next`. The disk `is_latest` if it has all that its own member wrote before a doubt.
    pub fn is_passed_by(&self, held: &FleetState, next: &FleetState, is_latest: bool) -> bool {
        let is_own = |id| self.is_own(id, held) || self.is_own(id, next);
        let mut runs = held.origins.iter().chain(next.origins.iter());
        // A seal forgets which runs a retired member had.
        let is_forgotten = |id: MemberId| {
            let is_whole = id == self.member && is_latest && !self.is_in_doubt(held);
            next.is_sealed_away(id) && !held.is_sealed_away(id) && !is_whole
        };
        runs.any(|(id, run)| next.version(*id) > held.version(*id) && is_own(run.member))
            || next.bearers(&self.name).chain([self.member]).any(is_forgotten)
    }

    /// Keys that ran before the node's run `began` may be missing, or before `now` once it has.
    pub fn lose_earlier(&mut self, began: Option<Micros>, now: Micros) {
        self.lose(began.map_or(NEXT_START, |_| now));
    }
}

impl FleetState {
    /// The members, present or past, whose last name is this one, or that have lately given it up.
    fn bearers(&self, name: &str) -> impl Iterator<Item = MemberId> {
        let present = self.members.iter().map(|(id, it)| (id, &it.member_info.name));
        let renamed = self.since_6.renamed.keys().map(|(id, name)| (id, name));
        let all = present.chain(&self.decreed.former_names).chain(renamed);
        all.filter(move |(_, its)| *its == name).map(|(id, _)| *id)
    }

    /// The oldest key of a migration, once each new one pushes another out.
    pub fn next_key_to_go(&self) -> Option<MigrationKey> {
        let keys = &self.decreed.migration_keys;
        keys.front().filter(|_| keys.len() == MIGRATION_KEYS).map(|it| it.0)
    }

    /// A time after which no disk of this member has started, under its id or a successor's.
    pub fn last_start_of(&self, member: MemberId) -> Micros {
        let is_known = self.members.contains_key(&member) || self.is_retired(member);
        let kept =
            self.since_6.last_starts.get(&if is_known { member } else { MemberId::default() });
        let is_its = |id: MemberId| id == member || self.ancestors(id).any(|it| it == member);
        let recorded = self.members.iter().filter(|(id, _)| is_its(**id));
        recorded
            .filter_map(|(_, it)| Some(it.started?.time))
            .chain(kept.copied())
            .max()
            .unwrap_or(0)
    }

    fn keep_last_start(&mut self, member: MemberId, time: Micros) {
        if self.has_format_6() {
            let kept = self.since_6.last_starts.entry(member).or_default();
            *kept = time.max(*kept);
        }
    }

    /// Call it before a seal at this `point` forgets the moves and the retired members. Every node that
    /// applies it has the same runs up to there.
    pub(super) fn keep_last_starts(&mut self, point: Micros) {
        let mut starts = Vec::new();
        for run in self.origins.values().filter(|it| it.started <= point) {
            let retired = Some(run.member).filter(|it| self.is_retired(*it));
            starts.extend(self.ancestors(run.member).chain(retired).map(|id| (id, run.started)));
        }
        starts.into_iter().for_each(|(id, time)| self.keep_last_start(id, time));
    }

    /// Takes a member's `start` under this name, before its record does.
    pub(super) fn note_renamed(&mut self, id: MemberId, name: &str, start: HlcTimestamp) {
        let Some(member) = self.members.get(&id).filter(|_| self.has_format_6()) else { return };
        let Some(other) = member.started.filter(|_| member.member_info.name != name) else {
            return;
        };
        let given_up = if other < start { &member.member_info.name } else { name };
        self.keep_renamed((id, given_up.into()), other.time.max(start.time));
    }

    fn keep_renamed(&mut self, bearer: (MemberId, String), time: Micros) {
        let kept = self.since_6.renamed.entry(bearer).or_default();
        *kept = time.max(*kept);
    }

    pub(super) fn merge_starts(&mut self, other: &Self) {
        other.since_6.last_starts.iter().for_each(|(id, time)| self.keep_last_start(*id, *time));
        other.since_6.renamed.iter().for_each(|(it, time)| self.keep_renamed(it.clone(), *time));
        self.forget_starts();
    }

    pub(super) fn forget_starts(&mut self) {
        for (id, time) in std::mem::take(&mut self.since_6.last_starts) {
            let is_known = self.members.contains_key(&id) || self.is_retired(id);
            self.keep_last_start(if is_known { id } else { MemberId::default() }, time);
        }
        let oldest = self.prune_point().saturating_sub(BARE_KEY_LIFE);
        self.since_6.renamed.retain(|_, time| *time >= oldest);
    }
}
