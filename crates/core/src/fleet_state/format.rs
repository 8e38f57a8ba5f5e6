//! Which format the fleet writes. A fleet moves to a newer one by decree, once every member has
//! said that it understands it, so old and new programs can run side by side until then.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{FleetState, Member};
use crate::ids::{MemberId, OriginId};

/// The newest format of transactions and messages that this program understands.
/// Format 1 is that of version 0.1.0.
pub const FORMAT: u32 = 7;

/// A node links with the previous release only in a fleet of this format. A fleet of an older one can
/// run only this program, so the messages of this format are sent in every fleet.
pub const OLDEST_LINKED_FORMAT: u32 = 6;

impl FleetState {
    /// The newest format that members may write; zero in an empty fleet state.
    pub fn format(&self) -> u32 {
        self.decreed.format
    }

    /// Whether fleet states keep landmarks.
    pub(super) fn has_landmarks(&self) -> bool {
        self.format() >= 3
    }

    /// Whether members may use the decrees and rules that format 4 added.
    pub fn has_format_4(&self) -> bool {
        self.format() >= 4
    }

    /// Whether members may use what format 5 added.
    pub fn has_format_5(&self) -> bool {
        self.format() >= 5
    }

    /// Whether members may use what format 6 added.
    pub fn has_format_6(&self) -> bool {
        self.format() >= 6
    }

    /// Whether members may use what format 7 added.
    pub fn has_format_7(&self) -> bool {
        self.format() >= 7
    }

    /// Whether this program, running as `origin`, has yet to say that it understands a newer format.
    pub fn awaits_formats_of(&self, origin: OriginId) -> bool {
        self.format() < FORMAT
            && self.origins.get(&origin).is_some_and(|held| held.understands < FORMAT)
    }

    /// The newest format that every member understands, if the fleet does not write it yet.
    /// A replaced disk is most likely gone. If it returns with an older program, it must be upgraded.
    pub fn next_format(&self) -> Option<u32> {
        let common = self.answerable().map(|(_, member)| self.understood_by(member)).min()?;
        (common > self.format()).then_some(common)
    }

    /// Whether a member's latest run has not said that it understands this program's format.
    fn may_run_older_release(&self, id: MemberId) -> bool {
        self.format() < FORMAT
            && self.members.get(&id).is_some_and(|it| self.understood_by(it) < FORMAT)
    }

    /// Whether such a member has left by its own notice since the last seal.
    pub fn has_older_leaver(&self) -> bool {
        self.decreed.departures.left.iter().any(|id| self.may_run_older_release(*id))
    }

    fn understood_by(&self, member: &Member) -> u32 {
        let latest = member.started.and_then(|start| self.origins.get(&start.origin));
        latest.map_or(0, |origin| origin.understands)
    }
}

/// What format 6 added to all that follows from the decrees. It must stay at its default until then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DecreedSince6 {
    pub terms: super::terms::Terms,
}

/// What format 6 added that follows from other transactions. It must stay at its default until then.
/// `FleetState::merged` must merge each field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HeldSince6 {
    pub replayed: super::replays::Replayed,
    pub renamed: super::key_memory::Renamed,
    pub last_starts: super::key_memory::LastStarts,
    /// No bundle that is yet to come has missed a delete up to this time.
    pub sealed_for_bundles: crate::ids::Micros,
}

/// The fields that a fleet state has in every format.
struct Common<L>(L);

impl Serialize for Common<&FleetState> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        FleetState::serialize(self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Common<FleetState> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        FleetState::deserialize(deserializer).map(Self)
    }
}

/// A fleet state is encoded in its fleet's format, so every member can read it.
impl Serialize for FleetState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut parts = serializer.serialize_tuple(
            1 + usize::from(self.has_landmarks())
                + 4 * usize::from(self.has_format_4())
                + 3 * usize::from(self.has_format_5())
                + usize::from(self.has_format_6())
                + 2 * usize::from(self.has_format_7()),
        )?;
        parts.serialize_element(&Common(self))?;
        if self.has_landmarks() {
            parts.serialize_element(&self.decreed.landmarks)?;
        }
        if self.has_format_4() {
            parts.serialize_element(&(&self.decreed.discarded, &self.decreed.moves))?;
            parts.serialize_element(&self.outsets())?;
            parts.serialize_element(&(&self.keys, &self.decreed.evictions))?;
            parts.serialize_element(&(&self.notices, &self.decreed.departures))?;
        }
        if self.has_format_5() {
            parts.serialize_element(&self.decreed.former_names)?;
            parts.serialize_element(&self.resigning_runs())?;
            parts.serialize_element(&(&self.decreed.forced_before, &self.decreed.forced_out))?;
        }
        if self.has_format_6() {
            parts.serialize_element(&(&self.decreed.since_6, &self.since_6))?;
        }
        if self.has_format_7() {
            parts.serialize_element(&self.namers)?;
            parts.serialize_element(&self.apart)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for FleetState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(12, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = FleetState;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a ledger")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<FleetState, A::Error> {
        let Common::<FleetState>(mut fleet_state) =
            parts.next_element()?.ok_or_else(|| de::Error::invalid_length(0, &self))?;
        if fleet_state.has_landmarks() {
            // A node that went back to an earlier release as the format changed saved none.
            let saved = parts.next_element().ok().flatten();
            fleet_state.decreed.landmarks =
                saved.unwrap_or_else(|| fleet_state.possible_landmarks());
        }
        if fleet_state.has_format_4() {
            (fleet_state.decreed.discarded, fleet_state.decreed.moves) =
                parts.next_element()?.unwrap_or_default();
            fleet_state.set_outsets(parts.next_element()?.unwrap_or_default());
            (fleet_state.keys, fleet_state.decreed.evictions) =
                parts.next_element()?.unwrap_or_default();
            // The first builds of this format saved none.
            (fleet_state.notices, fleet_state.decreed.departures) =
                parts.next_element().ok().flatten().unwrap_or_default();
        }
        if fleet_state.has_format_5() {
            // A node that went back to an earlier release as the format changed saved none.
            fleet_state.decreed.former_names =
                parts.next_element().ok().flatten().unwrap_or_default();
            fleet_state.set_resigning_runs(parts.next_element().ok().flatten().unwrap_or_default());
            (fleet_state.decreed.forced_before, fleet_state.decreed.forced_out) =
                parts.next_element().ok().flatten().unwrap_or_default();
        }
        if fleet_state.has_format_6() {
            // Likewise.
            (fleet_state.decreed.since_6, fleet_state.since_6) =
                parts.next_element().ok().flatten().unwrap_or_default();
        }
        if fleet_state.has_format_7() {
            // Likewise.
            fleet_state.namers = parts.next_element().ok().flatten().unwrap_or_default();
            fleet_state.apart = parts.next_element().ok().flatten().unwrap_or_default();
        }
        Ok(fleet_state)
    }
}
