//! The *outline* of a fleet state: the part that says which transactions a copy holds.
//!
//! A follower keeps an outline in place of a fleet state. It makes and judges tokens like any other,
//! and names no member, address or key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::landmarks::Landmark;
use super::{End, FleetState, LastWrite, Origin};
use crate::ids::{FleetId, HlcTimestamp, Micros, OriginId};
use crate::token::Position;

/// What turns one outline into another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    /// Each origin's time, and the distances back to the two times of its last write.
    origins: Vec<(OriginId, [Micros; 3])>,
    gone: Vec<OriginId>,
    decrees: Option<Box<Decrees>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Decrees {
    heads: Heads,
    closed: Vec<(OriginId, Option<End>)>,
    landmarks: Vec<(u64, Option<Landmark>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Heads {
    fleet: FleetId,
    format: u32,
    number: u64,
    digest: u64,
    schema_number: u64,
    seal_number: u64,
    forced: (u64, u32),
    prune_point: Micros,
    forgotten: Micros,
}

/// All that a copy has shown. Unlike a token, it names each write exactly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    fleet: FleetId,
    /// The prune point and the schema.
    sealed: Position,
    writes: Vec<HlcTimestamp>,
}

/// How a copy compares with another's [`Reach`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Covers,
    /// It lacks only writes that the fleet has given up for good.
    HasGivenUp,
    /// It lacks something, or is on the other side of a fork and has given up nothing of this side.
    Behind,
    OtherFleet,
}

impl Advance {
    /// Whether the last transaction that it brings of some origin has changed rows.
    pub fn ends_with_write(&self) -> bool {
        self.origins.iter().any(|(_, [_, age, _])| *age == 0)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

fn difference<K: Copy + Ord, V: Copy + PartialEq>(
    old: &BTreeMap<K, V>,
    new: &BTreeMap<K, V>,
) -> Vec<(K, Option<V>)> {
    let gone = old.keys().filter(|key| !new.contains_key(key)).map(|key| (*key, None));
    let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value));
    gone.chain(changed.map(|(key, value)| (*key, Some(*value)))).collect()
}

fn patch<K: Copy + Ord, V: Copy>(map: &mut BTreeMap<K, V>, difference: &[(K, Option<V>)]) {
    for &(key, value) in difference {
        match value {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
    }
}

impl FleetState {
    pub fn outline(&self) -> Self {
        Self::from(&self.advance_since(&Self::default()))
    }

    /// What turns `old`, which is an outline, into this one's.
    pub fn advance_since(&self, old: &Self) -> Advance {
        let times = |it: &Origin| {
            let LastWrite { time, before } = it.wrote;
            [it.time, it.time.wrapping_sub(time), time.wrapping_sub(before)]
        };
        let all = self.origins.iter().map(|(id, origin)| (*id, times(origin)));
        let decrees = || Decrees {
            heads: self.heads(),
            closed: difference(&old.decreed.closed, &self.decreed.closed),
            landmarks: difference(&old.decreed.landmarks, &self.decreed.landmarks),
        };
        Advance {
            origins: all.filter(|(id, new)| old.origins.get(id).map(times) != Some(*new)).collect(),
            gone: old
                .origins
                .keys()
                .filter(|id| !self.origins.contains_key(*id))
                .copied()
                .collect(),
            decrees: (self.heads() != old.heads()).then(|| Box::new(decrees())),
        }
    }

    /// The stamps' times of the writes that `advance` brings: the last of each origin.
    pub fn new_writes(&self, advance: &Advance) -> impl Iterator<Item = Micros> {
        advance.origins.iter().filter_map(|(id, [time, age, _])| {
            let (wrote, known) = (time.wrapping_sub(*age), self.origins.get(id));
            (wrote > known.map_or(0, |it| it.wrote.time)).then_some(wrote)
        })
    }

    /// Moves an outline on.
    pub fn advance(&mut self, advance: &Advance) {
        for &(id, [time, age, gap]) in &advance.origins {
            let (origin, wrote) =
                (self.origins.get_or_insert_with(id, Origin::default), time.wrapping_sub(age));
            origin.time = time;
            origin.wrote = LastWrite { time: wrote, before: wrote.wrapping_sub(gap) };
            self.clock = self.clock.max(time);
        }
        advance.gone.iter().for_each(|id| _ = self.origins.remove(id));
        let Some(Decrees { heads, closed, landmarks }) = advance.decrees.as_deref() else { return };
        let decreed = &mut self.decreed;
        decreed.digests = [heads.digest].into();
        Heads {
            fleet: self.fleet,
            format: decreed.format,
            number: decreed.number,
            digest: _,
            schema_number: decreed.schema_number,
            seal_number: decreed.seal_number,
            forced: decreed.forced,
            prune_point: decreed.prune_point,
            forgotten: decreed.forgotten,
        } = *heads;
        patch(&mut decreed.closed, closed);
        patch(&mut decreed.landmarks, landmarks);
        // An outline from the middle of the advance may have an origin that was open only then.
        closed.iter().filter(|it| it.1.is_some()).for_each(|it| _ = self.origins.remove(&it.0));
    }

    fn heads(&self) -> Heads {
        let decreed = &self.decreed;
        Heads {
            fleet: self.fleet,
            format: decreed.format,
            number: decreed.number,
            digest: self.latest_digest(),
            schema_number: decreed.schema_number,
            seal_number: decreed.seal_number,
            forced: decreed.forced,
            prune_point: decreed.prune_point,
            forgotten: decreed.forgotten,
        }
    }

    /// `None` if it holds nothing.
    pub fn reach(&self) -> Option<Reach> {
        (!self.is_empty()).then(|| Reach {
            fleet: self.fleet,
            sealed: self.position_of(Vec::new()),
            writes: self.frontier(),
        })
    }

    /// The latest transaction of each origin that is open.
    pub fn runs(&self) -> Vec<HlcTimestamp> {
        self.origins.iter().map(|(id, it)| HlcTimestamp { time: it.time, origin: *id }).collect()
    }

    /// Whether a follower that has shown so much, and has these [`runs`](Self::runs), would go backwards
    /// by taking this copy's rows. An operator has given up the side of a fork whose
    /// [lineage](Self::lineage) is `forsaken` for this copy's.
    pub fn standing(
        &self,
        shown: &Reach,
        runs: &[HlcTimestamp],
        forsaken: Option<u32>,
    ) -> Standing {
        if self.fleet != shown.fleet {
            return Standing::OtherFleet;
        }
        let sealed = shown.sealed.clone().into();
        let mut lacking = shown.writes.iter().filter(|it| !self.has_record_of(**it)).peekable();
        let is_final =
            |it: &HlcTimestamp| it.time <= self.prune_point() || self.is_closed(it.origin);
        let has_decrees = self.covers(&sealed) || self.has_forgotten(&sealed);
        // Then this copy has a decree that the follower lacks, so it is not merely behind. If it lacks
        // one of the follower's too, they have forked, and this side has retired a member of the other.
        // A side that has used force has always done that, so there it proves nothing.
        let has_cut_short = self.decreed.forced.0 == 0
            && runs.iter().any(|it| self.is_closed(it.origin) && !self.has_record_of(*it));
        let is_forsaken = forsaken == Some(shown.sealed.lineage);
        if has_decrees && lacking.peek().is_none() {
            Standing::Covers
        } else if (has_decrees || has_cut_short || is_forsaken) && lacking.all(is_final) {
            Standing::HasGivenUp
        } else {
            Standing::Behind
        }
    }
}

/// The outline that it makes of an empty one.
impl From<&Advance> for FleetState {
    fn from(advance: &Advance) -> Self {
        let mut outline = Self::default();
        outline.advance(advance);
        outline
    }
}
