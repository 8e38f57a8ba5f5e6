//! The change feed's cursor, which records how far a consumer has read.
//!
//! The feed reads the log just as a peer's pull does, so it costs nothing without a consumer. A
//! cursor names transactions, not log positions, so it works on any node.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use meshrow_core::control::Control;
use meshrow_core::engine::Want;
use meshrow_core::fleet_state::{FleetState, OriginKind};
use meshrow_core::ids::{FleetId, HlcTimestamp, Micros, OriginId};
use meshrow_core::txn::Txn;
use meshrow_model::{ApiError, Code};
use meshrow_schema::Change;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "feed.";

/// The transactions that a consumer has been sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    fleet: FleetId,
    /// It has all of each origin that is not in `versions` and ended by this time.
    floor: Micros,
    /// Several nodes may publish one decree, and only the first counts.
    schema_number: u64,
    versions: BTreeMap<OriginId, u64>,
    /// Each of those origins had begun by then. It follows the rest, since cursors of 0.4.0 lack it.
    #[serde(skip)]
    begun_by: Option<Micros>,
    /// Those of which it covers one transaction, and that a bundle. Cursors of 0.6.0 end before this.
    #[serde(skip)]
    lone_bundles: BTreeSet<OriginId>,
}

/// Why a node cannot go on from a cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    NotLogged,
    OtherFleet,
    Stranded,
    /// The cursor has passed a schema change that renamed a table into the consumer's view, or out.
    Renamed,
    NamesForgotten,
    /// The cursor has passed an operator's choice of rows for a table that the consumer follows.
    Chosen,
}

impl Gap {
    pub fn reason(self) -> &'static str {
        match self {
            Self::NotLogged => {
                "this node's log lacks some transactions that followed: they are too old, or it got \
                 them in a snapshot"
            }
            Self::OtherFleet => "the cursor is from another fleet, or from before a restore",
            Self::Stranded => "the cursor covers transactions that the fleet has since left out",
            Self::Renamed => {
                "a table was renamed to or from a name that this feed follows, so that name now \
                 stands for other rows"
            }
            Self::Chosen => {
                "`meshrow choose` may have replaced rows of a table that this feed follows"
            }
            Self::NamesForgotten => {
                "the schema has changed so often that this node cannot tell what the tables were called"
            }
        }
    }
}

/// What a node held beyond a cursor, at one moment.
#[derive(Default)]
pub struct Goal {
    pub wants: Vec<Want>,
    floor: Micros,
    /// The origins that had ended by then.
    ended: Vec<OriginId>,
}

/// What one transaction of the log means to a consumer.
pub struct Step {
    /// The version of the schema that it makes.
    pub schema: Option<u64>,
    pub stamp: HlcTimestamp,
    pub version: u64,
    pub rows: Bytes,
}

impl Cursor {
    /// Covers all that a node holds.
    pub fn at(fleet_state: &FleetState) -> Self {
        let (fleet, floor) = (fleet_state.fleet(), fleet_state.prune_point());
        let named =
            fleet_state.write_times().filter(|it| it.1 > floor || !fleet_state.is_closed(it.0));
        let versions = BTreeMap::from_iter(named.map(|(id, _)| (id, fleet_state.version(id))));
        let is_term = |id: &OriginId| fleet_state.kind_of(*id) == OriginKind::Term;
        let lone = versions.iter().filter(|it| *it.1 == 1).map(|it| *it.0);
        let (lone_bundles, schema_number) =
            (lone.filter(is_term).collect(), fleet_state.schema_number());
        let begun_by =
            Some(fleet_state.origins().iter().map(|it| it.1.started).fold(floor, Ord::max));
        Self { fleet, floor, schema_number, versions, begun_by, lone_bundles }
    }

    /// Gives a cursor of 0.4.0 the time that it lacks. No node of that release runs beside this one,
    /// so its origins had begun when this one `started`. One whose clock ran ahead can only cause a
    /// needless gap.
    pub fn complete(&mut self, started: Micros) {
        self.begun_by.get_or_insert(started);
    }

    /// Whether it covers writes of a run or a term that this node has never heard of. Until the fleet has
    /// sealed that time, nobody can say whether they are on their way or lost.
    pub fn names_unknown_run(&self, fleet_state: &FleetState) -> bool {
        let has_writes = |id, version| version > 1 || self.lone_bundles.contains(id);
        self.versions
            .iter()
            .any(|(id, &last)| has_writes(id, last) && fleet_state.version(*id) == 0)
    }

    /// The number of the decree that made the last schema which it has passed.
    pub fn schema_number(&self) -> u64 {
        self.schema_number
    }

    /// What to read from the log in order to reach `fleet_state`. That is nothing, while it lacks a
    /// schema change that the cursor has passed.
    pub fn goal(&self, fleet_state: &FleetState) -> Result<Goal, Gap> {
        if fleet_state.fleet() != self.fleet {
            return Err(Gap::OtherFleet);
        }
        // This asks about the origins that the fleet no longer remembers.
        if fleet_state
            .holds(HlcTimestamp { time: self.floor.saturating_add(1), origin: OriginId(0) })
        {
            return Err(Gap::NotLogged);
        }
        // A node knows each of the fleet's origins that began before its prune point.
        if self.begun_by.is_some_and(|time| time < fleet_state.prune_point())
            && self.names_unknown_run(fleet_state)
        {
            return Err(Gap::Stranded);
        }
        // A term's end is fixed by the decree that begins the next, long before a seal closes it.
        let is_past_end =
            |(id, last): (&_, &u64)| fleet_state.end_of_term(*id).is_some_and(|end| end < *last);
        if self.versions.iter().any(is_past_end) {
            return Err(Gap::Stranded);
        }
        let mut goal =
            Goal { wants: Vec::new(), floor: fleet_state.prune_point(), ended: Vec::new() };
        let open = fleet_state.origins().iter().map(|(id, it)| (*id, it.version, it.time, false));
        let closed = fleet_state
            .write_times()
            .filter(|it| it.1 > self.floor || self.versions.contains_key(&it.0));
        let closed = closed.filter(|it| fleet_state.is_closed(it.0));
        let closed = closed.map(|(id, time)| (id, fleet_state.version(id), time, true));
        for (origin, until, time, is_closed) in open.chain(closed) {
            let unnamed = || match fleet_state.kind_of(origin) {
                _ if time <= self.floor => until,
                OriginKind::Member => 1,
                OriginKind::Term | OriginKind::Unknown => 0,
            };
            let after = self.versions.get(&origin).copied().unwrap_or_else(unnamed);
            if is_closed && after > until {
                return Err(Gap::Stranded);
            }
            goal.wants.extend((after < until).then_some(Want { origin, after, until }));
            goal.ended.extend((is_closed && time <= goal.floor).then_some(origin));
        }
        // Such a node would give rows the names that their tables had before the consumer's schema.
        if fleet_state.schema_number() < self.schema_number {
            return Ok(Goal::default());
        }
        Ok(goal)
    }

    /// Goes back wherever it is ahead of this node.
    pub fn keep_within(&mut self, fleet_state: &FleetState) {
        self.versions.retain(|origin, version| {
            *version = fleet_state.version(*origin).min(*version);
            *version > 0
        });
    }

    /// Moves past the next transaction of its origin.
    pub fn pass(&mut self, txn: &Txn) -> Step {
        let id = txn.id();
        if self.versions.insert(id.origin, id.version).is_none() {
            self.begun_by = self.begun_by.map(|time| time.max(txn.stamp().time));
        }
        if txn.sealed_by_bundle().is_some() {
            self.lone_bundles.insert(id.origin);
        }
        let mut step = Step {
            schema: None,
            stamp: txn.stamp(),
            version: id.version,
            rows: txn.rows().clone(),
        };
        if let Some(Control::Decree { number, decree }) = txn.control()
            && let Some((change, rows)) = decree.schema_change()
            && *number > self.schema_number
        {
            self.schema_number = *number;
            step.schema = Change::decode(change).ok().map(|it| it.base + 1);
            if let Some(rows) = rows {
                (step.stamp, step.version, step.rows) = (rows.stamp, 1, rows.effects.clone());
            }
        }
        step
    }

    /// Call it once all that the goal wants has been passed. This keeps the cursor short.
    pub fn reach(&mut self, goal: &Goal) {
        self.floor = self.floor.max(goal.floor);
        goal.ended.iter().for_each(|origin| _ = self.versions.remove(origin));
        self.lone_bundles.retain(|origin| self.versions.get(origin) == Some(&1));
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = (self, self.begun_by, &self.lone_bundles);
        let mut bytes = postcard::to_stdvec(&parts).expect("a cursor always encodes");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write!(f, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Cursor {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let read = || {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim().strip_prefix(PREFIX)?).ok()?;
            let (body, sum) = bytes.split_last_chunk()?;
            let (cursor, rest) = postcard::take_from_bytes(body).ok()?;
            let (begun_by, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
            let lone_bundles = postcard::from_bytes(rest).unwrap_or_default();
            let is_whole = crc32fast::hash(body).to_le_bytes() == *sum;
            is_whole.then_some(Self { begun_by, lone_bundles, ..cursor })
        };
        let error = "`from` is not a cursor of the change feed: pass the `from` of a `resume` or `gap` \
                     line as it is, and not a transaction's token";
        read().ok_or_else(|| ApiError::new(Code::BadRequest, error))
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::{Decree, MemberInfo};
    use meshrow_core::ids::MemberId;

    use super::*;

    #[test]
    fn a_cursor_that_covers_a_lost_run_is_in_doubt_until_a_later_seal_and_then_meets_a_gap() {
        let (mut author, mut kept) = (Author::new(OriginId(1)), FleetState::default());
        let (name, region, http) = Default::default();
        let info = MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http };
        kept.apply(&author.clone().found(1, FleetId(1), MemberId(1), info));
        let mut cursor = Cursor::at(&kept);
        assert!(!cursor.names_unknown_run(&kept));
        // The consumer passes a schema change of a run that this side never hears of.
        cursor.versions.insert(OriginId(2), 2);
        cursor.schema_number += 1;
        let of_0_4_0 = |started| {
            let mut old = Cursor { begun_by: None, ..cursor.clone() };
            old.complete(started);
            old
        };
        assert!(cursor.goal(&kept).is_ok() && cursor.names_unknown_run(&kept));
        for time in [5, 10, 15] {
            kept.apply(&author.control(&kept, time, Control::Report(kept.report())).unwrap());
        }
        let seal = kept.next_seal().unwrap();
        let seal = Control::Decree { number: kept.decree_number() + 1, decree: Decree::Seal(seal) };
        kept.apply(&author.control(&kept, 20, seal).unwrap());
        assert_eq!(cursor.goal(&kept).err(), Some(Gap::Stranded));
        assert_eq!(of_0_4_0(2).goal(&kept).err(), Some(Gap::Stranded));
        assert!(of_0_4_0(25).goal(&kept).is_ok() && of_0_4_0(25).names_unknown_run(&kept));
    }
}
