//! A node's state, from starting to ready.

/// Whether a node may answer clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Not a member yet, or an intact member that is still asking its peers: no peer has answered.
    Waiting,
    /// Fetching what its peers held when they answered.
    CatchingUp,
    /// Caught up, and waiting for its admission and its witnesses.
    Joining,
    /// Has written its start, and waits for those who vouch for its disk to hold that.
    Announcing,
    /// Answers reads and takes writes.
    Ready,
    /// Retired, closed out, or the losing copy of a disk. It needs a snapshot to start again as a new member.
    Expelled,
}
