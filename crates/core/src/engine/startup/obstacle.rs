//! Why a starting node is not ready yet, worded for its operator.

use crate::ids::Address;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("no peer has answered it yet")]
    NoPeer,
    #[error("no peer has answered it yet, and it has no seed but itself to name the fleet to join")]
    NoSeeds,
    #[error("no peer has answered it yet from its seeds, and it joins no fleet but theirs")]
    SilentSeeds,
    #[error(
        "its seeds {0} and {1} belong to different fleets; stop the nodes of the fleet that is to end, or correct the seeds"
    )]
    SeedsDisagree(Address, Address),
    #[error(
        "its seed {0} belongs to another fleet than its data; empty its directory, or correct the seeds"
    )]
    ForeignSeed(Address),
    #[error(
        "its data comes from a side of the fleet that used force, and only members which that side retired answer; start that side's members, or empty its directory to join these"
    )]
    RivalCopy,
    #[error("it is catching up with its peers")]
    Behind,
    #[error("it is checking that its peers hold every write that it does")]
    Unshared,
    #[error("it is checking that its member is not still running at {0}")]
    Moved(Address),
    #[error(
        "it is waiting for a majority of the voters to admit it; if that lasts, check the network, their load and a member's status"
    )]
    Unadmitted,
    #[error("it is waiting to hear what a majority of the voters hold (silent: {})", .0.join(", "))]
    Voters(Vec<String>),
    #[error("it is waiting to hear what the peers of its region hold")]
    Neighbours,
    #[error(
        "its disk could be an old image, so it is waiting for most voters, or a member that is in touch with them, to vouch for it (silent: {}); first check the network and their load. If this disk is surely no image, starting it once with --trust-disk lets it answer without them. Only if they have been destroyed, start an empty node under each one's name and address, or use --trust-disk on every voter that waits and run `meshrow member retire LOST_VOTER --force`. {}", .0.join(", "), crate::consensus::FORCE_RISK
    )]
    Unvouched(Vec<String>),
    #[error(
        "its disk could be an old image, so it is listening for members that have joined since"
    )]
    Listening,
    #[error(
        "its disk was rolled back, so it is waiting for the voters, or for peers that hold what it lost; if they are gone for good, start it once with --trust-disk"
    )]
    RolledBack,
    #[error(
        "it was rolled back to an earlier directory, so it is waiting for the voters, or for peers that hold what it has shown; if they are gone for good, remove its marks in /dev/shm and start it once with --trust-disk"
    )]
    ShownElsewhere,
    #[error(
        "its member last ran at {0}, so it could be a clone, and is waiting for the voters to agree to its move; if most voters have moved at once, or are gone, and no copy of this disk is left, start it with --trust-disk"
    )]
    MayBeClone(Address),
    #[error(
        "its member last ran at {0}, so it could be a clone, and a fleet before format 4 cannot agree to a move; if the disk was moved and not cloned, start it once with --trust-disk"
    )]
    MoveTooEarly(Address),
    #[error(
        "it is waiting for writes to linearizable tables that voters have saved, and have yet to decide on; start any voter that is down, or an empty node under its name and address, or start this one once with --trust-disk"
    )]
    Claims,
    #[error(
        "it is waiting for a retired member's last writes, which voters at new addresses hold; let those finish their moves, or start this one once with --trust-disk"
    )]
    Movers,
}

impl Obstacle {
    /// Whether asking peers at once may remove it.
    pub(super) fn awaits_answers(&self) -> bool {
        matches!(self, Self::Voters(_) | Self::Neighbours | Self::Unshared | Self::Unvouched(_))
    }
}
