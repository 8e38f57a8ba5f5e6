//! The replicated bookkeeping: what a node holds, who the members are, and what was decreed.
//!
//! A fleet state is a function of the set of transactions applied to it, whatever their valid
//! order. Give it each transaction through [`FleetState::check`] and then [`FleetState::apply`].

mod admission;
mod apply;
mod base;
mod discards;
mod eviction;
mod format;
mod horizon;
mod install;
mod key_memory;
mod landmarks;
mod leaving;
mod machines;
mod migration;
mod moves;
mod naming;
mod outline;
mod outset;
mod position;
mod prunable;
mod released;
mod replays;
mod retirement;
mod seats;
mod succession;
mod suspension;
mod terms;
#[cfg(test)]
mod tests;
mod unseating;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

pub use self::admission::Admitted;
pub use self::base::Base;
pub use self::eviction::{AllowList, Distrust, HeldTicket, MAX_TICKETS};
use self::eviction::{Evictions, Keys};
use self::format::{DecreedSince6, HeldSince6};
pub use self::format::{FORMAT, OLDEST_LINKED_FORMAT};
pub use self::install::Install;
pub use self::key_memory::{BARE_KEY_LIFE, KeyMemory, Unjudged};
use self::landmarks::Landmarks;
pub use self::landmarks::{Line, Side};
use self::leaving::{Departures, Notices};
pub use self::migration::MIGRATION_KEYS;
use self::moves::Moved;
use self::naming::Namers;
pub use self::outline::{Advance, Reach, Standing};
use self::outset::Outset;
pub use self::position::{Awaited, LastWrite};
pub use self::released::ReleasedFleetState;
pub use self::retirement::STRICT_COPIES;
pub use self::seats::{MAX_VOTERS, majority};
pub use self::succession::Hindrance;
pub use self::terms::{OriginKind, TERMS};
use crate::control::{Control, Decree, MemberInfo, MigrationKey, Report, Span};
use crate::ids::{Address, FleetId, HlcTimestamp, MemberId, Micros, OriginId, TxnId};
use crate::sorted_map::SortedMap;
use crate::txn::Txn;

/// How many decrees' digests are remembered.
const DIGESTS: usize = 256;

/// What a node holds of one origin. Order leaves no gaps, so it is versions 1 to `version`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub member: MemberId,
    /// Where it ran. Version 0.1.0 did not record that.
    pub address: Option<Address>,
    /// The time of version 1.
    pub started: Micros,
    pub version: u64,
    /// The time of `version`.
    pub time: Micros,
    pub wrote: LastWrite,
    /// The latest time of this origin that a start or a report depends on. It is one higher if a
    /// start has declared that the origin ended there.
    claimed: Micros,
    /// The newest format that its program has said that it understands; zero until it has.
    understands: u32,
    /// Format 4 records it, for every run but a member's first.
    #[serde(skip)]
    outset: Option<Outset>,
    /// Its latest [`Control::Resigns`]. Format 5 records it.
    #[serde(skip)]
    resigns: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub member_info: MemberInfo,
    /// The transaction that recorded it.
    pub joined: HlcTimestamp,
    /// The first transaction of its newest origin.
    pub started: Option<HlcTimestamp>,
    report: (HlcTimestamp, Report),
}

impl Member {
    /// The latest report of its newest origin; all zero before the first.
    pub fn report(&self) -> Report {
        self.report.1
    }
}

/// Where a closed origin ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct End {
    version: u64,
    time: Micros,
}

/// All that follows from the decrees so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Decreed {
    number: u64,
    /// The transaction that brought decree `number` to this node.
    stamp: HlcTimestamp,
    /// The digests of the latest decrees, oldest first.
    digests: VecDeque<u64>,
    schema_number: u64,
    schema_stamp: HlcTimestamp,
    /// Reports from before this decree do not count. A retirement or a readmission moves it.
    epoch: u64,
    voters: Vec<MemberId>,
    /// See [`FleetState::unseated`].
    unseated: BTreeMap<MemberId, u64>,
    /// The latest forced decree that removed a voter, and a short digest that identifies the
    /// decrees from there on.
    forced: (u64, u32),
    /// The latest retirements, with their decrees' numbers.
    retired: BTreeMap<MemberId, u64>,
    admitted: BTreeMap<MemberId, Admitted>,
    /// The members whose place another has taken, with those decrees' numbers, until a seal has
    /// followed their retirement.
    replaced: BTreeMap<MemberId, u64>,
    prune_point: Micros,
    /// The number of the latest seal.
    seal_number: u64,
    /// The latest closed origins, to tell a returning disk which of its writes the fleet kept.
    closed: BTreeMap<OriginId, End>,
    /// No origin that has left `closed` wrote later than this.
    forgotten: Micros,
    /// The latest migrations' idempotency keys, oldest first, each with the schema number it left.
    migration_keys: VecDeque<(MigrationKey, u64)>,
    /// The latest migrations with rows, oldest first: each one's number, and the time of its rows.
    migration_rows: VecDeque<(u64, Micros)>,
    format: u32,
    /// Encoded after the rest of the fleet state, in the formats that have them.
    #[serde(skip)]
    landmarks: Landmarks,
    /// The latest, oldest first. They are encoded likewise.
    #[serde(skip)]
    discarded: VecDeque<Span>,
    /// The successors since the last seal. They are encoded likewise.
    #[serde(skip)]
    moves: BTreeMap<MemberId, Moved>,
    /// Encoded likewise.
    #[serde(skip)]
    evictions: Option<Evictions>,
    /// Encoded likewise.
    #[serde(skip)]
    departures: Departures,
    /// The names of retired members whose records a seal has dropped. Encoded likewise.
    #[serde(skip)]
    former_names: BTreeMap<MemberId, String>,
    /// What `forced` has been before, since format 5, oldest first. Encoded likewise.
    #[serde(skip)]
    forced_before: Vec<(u64, u32)>,
    /// Where the voters ran that force unseated, once a seal has dropped their records. Each has the
    /// forced decree's number, and the time at which it is forgotten. Encoded likewise.
    #[serde(skip)]
    forced_out: BTreeMap<Address, (u64, Micros)>,
    /// Encoded likewise.
    #[serde(skip)]
    since_6: DecreedSince6,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FleetState {
    fleet: FleetId,
    origins: SortedMap<OriginId, Origin>,
    members: SortedMap<MemberId, Member>,
    decreed: Decreed,
    clock: Micros,
    /// The time of the newest transaction with rows.
    last_rows: Micros,
    /// The latest [`Control::Level`].
    level: (HlcTimestamp, Micros),
    closed_out: bool,
    /// Encoded after the rest, from format 4 on.
    #[serde(skip)]
    keys: Keys,
    /// Encoded likewise.
    #[serde(skip)]
    notices: Notices,
    /// Encoded likewise.
    #[serde(skip)]
    since_6: HeldSince6,
    /// Encoded likewise.
    #[serde(skip)]
    namers: Namers,
    /// The latest [`Control::Apart`], with its author. Encoded likewise.
    #[serde(skip)]
    apart: (HlcTimestamp, [MemberId; 2]),
}

/// Whether a transaction can be applied now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Ready,
    /// It is applied already.
    Held,
    /// Something else must come first.
    Early,
    /// It is outside the fleet's sealed or decreed history, or breaks its origin's order.
    Refused,
}

impl FleetState {
    /// Zero until the fleet state holds its fleet's first transaction.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    pub fn is_empty(&self) -> bool {
        self.fleet == FleetId::default()
    }

    /// Whether it holds any transaction that [has rows](Txn::has_rows).
    pub fn has_had_rows(&self) -> bool {
        self.last_rows > 0
    }

    /// The latest time of any transaction applied.
    pub fn clock(&self) -> Micros {
        self.clock
    }

    /// Until when stamps run ahead of the time of day, as a member last recorded it.
    pub fn level_at(&self) -> Micros {
        self.level.1
    }

    /// History is sealed up to this time. Versions and tombstones go as [`FleetState::prunable`]
    /// allows.
    pub fn prune_point(&self) -> Micros {
        self.decreed.prune_point
    }

    pub fn decree_number(&self) -> u64 {
        self.decreed.number
    }

    /// The digest of the decrees up to `number`, if that is recent enough to be remembered.
    pub fn decree_digest(&self, number: u64) -> Option<u64> {
        let age = usize::try_from(self.decreed.number.checked_sub(number)?).ok()?;
        if number == 0 { Some(0) } else { self.decreed.digests.iter().rev().nth(age).copied() }
    }

    /// The digest of all the decrees so far.
    pub fn latest_digest(&self) -> u64 {
        self.decreed.digests.back().copied().unwrap_or(0)
    }

    /// Whether this decree passed under that number. `None` if the number is not among the latest.
    pub fn was_decreed(&self, number: u64, decree: &Decree) -> Option<bool> {
        let before = self.decree_digest(number.checked_sub(1)?)?;
        Some(self.decree_digest(number)? == decree.digest_after(before))
    }

    /// Whether a node with that latest decree and digest is known to have passed different decrees
    /// from this one, or is too far behind to be checked.
    pub fn has_forked_from(&self, number: u64, digest: u64) -> bool {
        self.decree_digest(number).map_or_else(|| self.cannot_check(number), |ours| ours != digest)
    }

    /// The number of the decree that made the current schema; zero before any.
    pub fn schema_number(&self) -> u64 {
        self.decreed.schema_number
    }

    /// The transaction that made the current schema on this node.
    pub fn schema_stamp(&self) -> HlcTimestamp {
        self.decreed.schema_stamp
    }

    /// The transaction that brought the latest decree to this node.
    pub fn decree_stamp(&self) -> HlcTimestamp {
        self.decreed.stamp
    }

    /// Who decides the next decree.
    pub fn voters(&self) -> &[MemberId] {
        &self.decreed.voters
    }

    /// The origins that are not closed.
    pub fn origins(&self) -> &SortedMap<OriginId, Origin> {
        &self.origins
    }

    /// The members that are neither retired nor replaced.
    pub fn members(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.unretired().filter(|(id, _)| !self.is_replaced(*id))
    }

    /// The members that pruning waits for.
    pub fn unretired(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.members.iter().map(|(id, member)| (*id, member)).filter(|m| !self.is_retired(m.0))
    }

    /// A member that is not retired.
    pub fn member(&self, id: MemberId) -> Option<&Member> {
        self.members.get(&id).filter(|_| !self.is_retired(id))
    }

    pub fn is_retired(&self, id: MemberId) -> bool {
        self.decreed.retired.contains_key(&id)
    }

    /// Whether this node holds transactions that a seal left out of the fleet's history.
    pub fn is_closed_out(&self) -> bool {
        self.closed_out
    }

    pub fn is_closed(&self, origin: OriginId) -> bool {
        self.decreed.closed.contains_key(&origin)
    }

    /// Whether an origin that is not yet closed has a retired or restarted member.
    pub fn is_ended(&self, origin: OriginId) -> bool {
        self.origins.get(&origin).is_some_and(|held| {
            self.is_superseded(held.member, HlcTimestamp { time: held.started, origin })
        })
    }

    /// Whether an origin of `member` that began at `start` is over.
    pub fn is_superseded(&self, member: MemberId, start: HlcTimestamp) -> bool {
        self.is_retired(member)
            || member == TERMS && !self.is_open_term(start.origin)
            || self.members.get(&member).is_some_and(|member| member.started > Some(start))
    }

    fn end_of(&self, origin: OriginId) -> Option<End> {
        let open = self.origins.get(&origin).map(|o| End { version: o.version, time: o.time });
        open.or_else(|| self.decreed.closed.get(&origin).copied())
    }

    /// The highest version held of an origin, open or closed.
    pub fn version(&self, origin: OriginId) -> u64 {
        self.end_of(origin).map_or(0, |end| end.version)
    }

    /// Whether the transaction is on record as applied. Unlike [`FleetState::holds`], this is false
    /// for an origin that was closed too long ago to be remembered.
    pub fn contains(&self, id: TxnId) -> bool {
        self.version(id.origin) >= id.version
    }

    /// Whether the transaction with this stamp is applied.
    pub fn holds(&self, stamp: HlcTimestamp) -> bool {
        stamp.time <= self.end_of(stamp.origin).map_or(self.decreed.forgotten, |end| end.time)
    }

    /// Whether a dependency is met, or can be ignored because a seal has excluded it.
    pub fn satisfies(&self, dep: HlcTimestamp) -> bool {
        dep.time <= self.prune_point() || self.holds(dep) || self.is_closed(dep.origin)
    }

    pub fn check(&self, txn: &Txn) -> Verdict {
        let (id, stamp) = (txn.id(), txn.stamp());
        if self.contains(id) {
            return Verdict::Held;
        }
        let held = self.origins.get(&id.origin);
        let is_bundle = txn.sealed_by_bundle().is_some();
        let opens = is_bundle && id.version == 1
            || matches!(txn.control(), Some(Control::Found { .. } | Control::Start { .. }));
        if stamp.time <= self.prune_point().max(held.map_or(0, |held| held.time))
            || opens != (id.version == 1)
            || (held.is_none() && self.is_closed(id.origin))
            || held.is_some_and(|held| is_bundle != (held.member == TERMS))
            || is_bundle && self.end_of_term(id.origin).is_some()
        {
            return Verdict::Refused;
        }
        if id.version != held.map_or(0, |held| held.version) + 1
            || !txn.deps().iter().all(|dep| self.satisfies(*dep))
        {
            return Verdict::Early;
        }
        match txn.control() {
            Some(Control::Found { .. }) if !self.is_empty() => Verdict::Refused,
            Some(Control::Start { member, .. }) if !self.members.contains_key(member) => {
                if self.is_retired(*member) { Verdict::Refused } else { Verdict::Early }
            }
            Some(Control::Decree { number, decree }) if !self.is_due(*number, decree) => {
                Verdict::Early
            }
            Some(Control::Decree { number, decree }) if self.lacks_tail_of(*number, decree) => {
                Verdict::Early
            }
            None if is_bundle && !self.is_open_term(id.origin) => Verdict::Early,
            Some(Control::Decree { number, decree }) if self.has_other_decree(*number, decree) => {
                Verdict::Refused
            }
            _ => Verdict::Ready,
        }
    }

    /// Whether a transaction that publishes this decree could be applied now.
    pub fn is_due(&self, number: u64, decree: &Decree) -> bool {
        number <= self.decree_number()
            || number == self.decree_number() + 1
                && !matches!(decree, Decree::Seal(seal) if !self.has_reached(seal))
                && self.has_causes_of(decree)
    }

    /// Whether this node may publish a decree. It may not publish a seal that excludes some of its
    /// own transactions: if every node did so, none would be left to give the others a snapshot.
    pub fn can_publish(&self, number: u64, decree: &Decree) -> bool {
        self.is_due(number, decree)
            && !matches!(decree, Decree::Seal(seal) if self.exceeds(seal))
            && !matches!(decree, Decree::Term(it) if self.version(it.closes) > it.end)
    }

    /// Whether a decree may be proposed as the next one.
    pub fn allows(&self, decree: &Decree) -> bool {
        match decree {
            Decree::Schema { base, .. } => *base == self.schema_number(),
            Decree::Migration(migration) => self.allows_migration(migration),
            Decree::Voters(voters) => {
                // Force seats whoever is left, though another directory may have taken its place.
                let may_sit = |id: &MemberId| voters.len() == 1 || !self.is_replaced(*id);
                !voters.is_empty()
                    && voters.iter().all(|id| self.member(*id).is_some() && may_sit(id))
            }
            Decree::Ticket { key, revokes_others } => self.allows_ticket(*key, *revokes_others),
            Decree::Evict { .. } if !self.has_format_4() => false,
            // A retired machine still has the fleet's secret.
            Decree::Evict { member, heir } if self.is_retired(*member) => {
                !self.is_evicted(*member) && self.member(*heir).is_some()
            }
            Decree::Retire { member, heir } | Decree::Evict { member, heir } => {
                member != heir && self.member(*member).is_some() && self.member(*heir).is_some()
            }
            Decree::Seal(seal) => self.seal_at(seal.point).as_ref() == Some(seal),
            Decree::Lost { members, heir } => {
                let may_go =
                    |&member: &MemberId| self.allows(&Decree::Retire { member, heir: *heir });
                self.has_format_4() && members.iter().all(may_go)
            }
            Decree::Leave(batch) => batch.iter().all(|it| self.may_leave(it)),
            Decree::Stay { after } => self.has_format_4() && !self.is_called_off(*after),
            Decree::Suspend(silent) => self.allows_suspension(silent),
            Decree::Resume(back) => back.iter().all(|id| self.is_back(*id)),
            Decree::Reopen { .. } => !self.awaits_seal(),
            Decree::Discard(_) => self.has_format_4(),
            Decree::Admit(batch) => self.allows_admissions(batch),
            Decree::Move(batch) => self.allows_moves(batch),
            Decree::Term(handover) => self.allows_handover(handover),
            Decree::Format(format) => self.next_format() == Some(*format),
        }
    }

    /// The decree that retires `member`, or `None` if it is the only one.
    pub fn retirement(&self, member: MemberId, proposer: MemberId) -> Option<Decree> {
        // The proposer is known to be up. Naming a voter instead leaves the seat to maintenance.
        let others = self.voters().iter().copied().chain(self.members().map(|(id, _)| id));
        let heir = [proposer].into_iter().chain(others).find(|id| *id != member)?;
        Some(Decree::Retire { member, heir })
    }
}
