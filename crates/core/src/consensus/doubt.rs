//! Whether a voter's disk can be trusted to hold every vote that it has cast.
//!
//! After a boot, the disk may be an old image. Usually the voter recovers its votes from the
//! others. It cannot if it is the only voter, or if it and the voters that have lost their disks
//! form a majority. In those cases it carries on only if everything points to a plain reboot or
//! power cut. Otherwise it waits for an operator.

use serde::{Deserialize, Serialize};

use crate::fleet_state::FleetState;
use crate::ids::OriginId;
use crate::replica::mark::Assurance;

/// It is saved with the vote, so starting again lifts none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    level: Level,
    /// The latest run has stopped cleanly.
    has_stopped: bool,
    /// A mark has shown that the disk was rolled back. A boot must not hide that.
    was_behind: bool,
}

/// What has happened since the votes were last recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Level {
    #[default]
    Nothing,
    /// A boot after a clean stop.
    Reboot,
    /// A boot with a disk that ends in the middle of a run.
    Crash,
    /// A boot, and a sign that the member ran on after this disk ends.
    Suspect,
}

impl Doubt {
    pub(super) fn is_suspect(self) -> bool {
        self.level == Level::Suspect
    }

    /// Whether the machine has booted since the votes were last recovered.
    pub fn has_booted(self) -> bool {
        self.level != Level::Nothing
    }

    /// Whether the last run is known to have ended otherwise than by a power cut.
    pub(super) fn was_stopped(self, assurance: &Assurance) -> bool {
        self.has_stopped || assurance.mark().is_some()
    }

    pub(super) fn after_start(self, assurance: &Assurance, fleet_state: &FleetState) -> Self {
        let level = match assurance {
            Assurance::Operator(_) => Level::Nothing,
            Assurance::Mark(_) => self.level,
            Assurance::None if self.was_behind => Level::Suspect,
            Assurance::None if self.has_stopped => self.level.max(Level::Reboot),
            Assurance::None => self.level.max(Level::Crash),
        };
        let was_behind = matches!(assurance, Assurance::Mark(it) if !it.is_reached_by(fleet_state));
        Self { level, has_stopped: false, was_behind }
    }

    pub(super) fn after_stop(self) -> Self {
        Self { has_stopped: true, ..self }
    }

    pub(super) fn after_recovery(self) -> Self {
        Self { has_stopped: self.has_stopped, ..Self::default() }
    }

    /// A peer holds transactions of this member that the disk lacks.
    pub(super) fn after_rollback(self) -> Self {
        self.suspect_if(self.has_booted())
    }

    /// A peer was stopped, and this disk did not see it return. So no one power cut ended both runs,
    /// and no peer can say what this member did meanwhile.
    pub(super) fn after_absence(self) -> Self {
        self.suspect_if(self.level == Level::Crash)
    }

    fn suspect_if(self, is_sign: bool) -> Self {
        if is_sign { Self { level: Level::Suspect, ..self } } else { self }
    }
}

/// Names one run of a member in its answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run(u64);

impl Run {
    /// The flag takes the lowest bit.
    pub fn new(origin: OriginId, follows_a_stop: bool) -> Self {
        Self(origin.0 & !1 | u64::from(follows_a_stop))
    }

    pub fn follows_a_stop(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn is_of(self, origin: OriginId) -> bool {
        self == Self::new(origin, self.follows_a_stop())
    }
}
