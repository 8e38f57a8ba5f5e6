//! Tells a restarted process from a disk that may have been rolled back.
//!
//! Nothing stored on the disk can do that, since it would be rolled back too. So a running member
//! keeps a high-water [`Mark`] in its machine's memory. That outlives the process, and is in no
//! disk image.

use serde::{Deserialize, Serialize};

use crate::fleet_state::FleetState;
use crate::ids::{HlcTimestamp, Micros, OriginId, TxnId};
use crate::txn::Txn;

/// Steps may add the writes of this many origins. Those then take under 4 KiB, with the rest of a mark.
const MAX_RECENT: usize = 128;

/// How far a member had got. It is moved after each sync, before anyone is shown or told anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The last transaction of its run.
    last: TxnId,
    /// See [`FleetState::extent`].
    extent: (u64, u64),
    /// Names the fleet's members.
    members: u64,
    /// Each open origin's last write that is not sealed. Others' can make up the extent.
    writes: Vec<HlcTimestamp>,
    /// How many of those it had before its first [step](Self::step). An origin may come again after them.
    #[serde(skip)]
    older: usize,
    /// Names the last saved vote, if that includes all that the member ever said as a voter.
    vote: Option<u64>,
    /// What it was before those of the node's other directories were added.
    #[serde(skip)]
    own: Option<Box<Self>>,
    /// How long ago it was last moved, by its machine's uptime. The host sets that as it reads the mark.
    #[serde(skip)]
    pub age: Micros,
}

impl Mark {
    /// The mark of the run `origin`, given the one `before`. A run that has not started has none,
    /// since its disk may still be in doubt.
    pub fn of(fleet_state: &FleetState, origin: OriginId, before: Option<&Self>) -> Option<Self> {
        let last = TxnId { origin, version: fleet_state.origins().get(&origin)?.version };
        let extent = fleet_state.extent();
        let same = before.filter(|it| it.last.origin == origin && it.decree() == extent.0);
        let members = same.map_or_else(|| members(fleet_state), |it| it.members);
        let writes = fleet_state
            .origins()
            .iter()
            .map(|(&origin, it)| HlcTimestamp { time: it.wrote.time, origin });
        let writes: Vec<_> =
            writes.filter(|write| write.time > fleet_state.prune_point()).collect();
        Some(Self {
            last,
            extent,
            members,
            older: writes.len(),
            writes,
            vote: before.and_then(|it| it.vote),
            own: None,
            age: 0,
        })
    }

    /// Moves it past the transactions that have made `fleet_state` of the one that it was of, in a time that
    /// does not grow with the fleet. Says `false` if it must be made [anew](Self::of).
    pub fn step(&mut self, fleet_state: &FleetState, origin: OriginId, txns: &[Txn]) -> bool {
        if self.last.origin != origin || self.decree() != fleet_state.decree_number() {
            return false;
        }
        self.last.version = fleet_state.version(origin);
        self.extent.1 += txns.len() as u64;
        for write in txns.iter().filter(|txn| !txn.rows().is_empty()).map(Txn::stamp) {
            let recent = &mut self.writes[self.older..];
            match recent.iter().position(|it| it.origin == write.origin) {
                Some(at) => recent[at] = write,
                None if recent.len() < MAX_RECENT => self.writes.push(write),
                None => return false,
            }
        }
        true
    }

    /// A short mark that has all that steps have changed, and no other writes.
    pub fn recent(&self) -> Self {
        Self { writes: self.writes[self.older..].to_vec(), older: 0, own: None, ..*self }
    }

    /// The mark from which that part was taken, given one that it had before those steps.
    pub fn with_recent(self, recent: Self) -> Self {
        let writes = [self.writes, recent.writes].concat();
        Self { older: writes.len(), writes, ..recent }
    }

    /// Takes `Vote::for_mark`. Call it once the vote is synced, and before the engine is told.
    pub fn note_vote(&mut self, digest: Option<u64>) {
        self.vote = digest;
    }

    pub fn vote(&self) -> Option<u64> {
        self.vote
    }

    pub(crate) fn has_vote(&self, digest: u64) -> bool {
        self.vote == Some(digest)
    }

    /// Adds what the member's node has shown while it ran on another directory, as another member.
    pub fn and(mut self, other: &Self) -> Self {
        if self.own.is_none() {
            self.own = Some(Box::new(self.clone()));
        }
        if other.extent > self.extent {
            (self.extent, self.members) = (other.extent, other.members);
        }
        self.writes.extend(&other.writes);
        self
    }

    pub fn is_reached_by(&self, fleet_state: &FleetState) -> bool {
        fleet_state.contains(self.last)
            && fleet_state.extent() >= self.extent
            && self.writes.iter().all(|write| fleet_state.satisfies(*write))
    }

    /// The number of the latest decree that the member knew.
    pub fn decree(&self) -> u64 {
        self.extent.0
    }

    /// Whether the fleet had just the members that the fleet state names.
    pub fn has_members_of(&self, fleet_state: &FleetState) -> bool {
        self.members == members(fleet_state)
    }
}

fn members(fleet_state: &FleetState) -> u64 {
    fleet_state.members().fold(0, |all, (id, _)| all ^ id.0)
}

/// What is known of a disk, apart from what it says of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Assurance {
    /// Its machine has booted since the member last ran there, or another process has the mark.
    None,
    Mark(Mark),
    /// An operator says that it is the member's latest disk, and the only one. Only a mark shows
    /// that it also has all the member's votes.
    Operator(Option<Mark>),
}

impl Assurance {
    /// Adds an operator's word.
    pub fn trusted(&self) -> Self {
        Self::Operator(self.mark().cloned())
    }

    pub fn mark(&self) -> Option<&Mark> {
        match self {
            Self::Mark(mark) | Self::Operator(Some(mark)) => Some(mark),
            Self::None | Self::Operator(None) => None,
        }
    }

    /// Whether a disk with this fleet state holds all that its node ever showed.
    pub fn covers(&self, fleet_state: &FleetState) -> bool {
        match self {
            Self::None => false,
            Self::Mark(mark) => mark.is_reached_by(fleet_state),
            Self::Operator(_) => true,
        }
    }

    /// The member's last run, if a disk with this fleet state is known to hold all that it did.
    pub fn whole_run(&self, fleet_state: &FleetState) -> Option<OriginId> {
        let mark = self.mark()?;
        mark.own.as_deref().unwrap_or(mark).is_reached_by(fleet_state).then_some(mark.last.origin)
    }
}

impl FleetState {
    /// The number of decrees, and of the open origins' transactions. Only a decree closes origins, so
    /// the pair rises with every transaction.
    pub fn extent(&self) -> (u64, u64) {
        (self.decree_number(), self.origins().values().map(|origin| origin.version).sum())
    }
}
