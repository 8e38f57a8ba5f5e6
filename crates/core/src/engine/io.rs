//! What passes between an [`Engine`](crate::engine::Engine) and its host.

use bytes::Bytes;

use crate::consensus::{Refusal, Vote};
use crate::control::{Control, Decree, MemberInfo};
use crate::engine::Obstacle;
use crate::engine::{Goal, Reached};
use crate::fleet_state::FleetState;
use crate::ids::{Address, MemberId, Micros, NodeKey, OriginId, TxnId};
use crate::lane::Lane;
use crate::overlay::{Peer, Relay};
use crate::replica::mark::{Assurance, Mark};
use crate::replica::trust::DiskTrust;
use crate::state::State;
use crate::term;
use crate::timeline::Timeline;
use crate::token::Position;
use crate::transfer::Site;
use crate::txn::{Fragment, Txn};
use crate::wire::{Channel, Want};

/// What an engine starts from.
#[derive(Clone, Debug)]
pub struct Boot {
    /// The data directory's id. An empty, copied or replaced directory must have a new one.
    pub member: MemberId,
    /// A fresh random id, shared with the writer's `Author`.
    pub origin: OriginId,
    pub member_info: MemberInfo,
    /// The public key with which the host authenticates to peers, if it has one.
    pub key: Option<NodeKey>,
    /// The writer's fleet state after recovery.
    pub fleet_state: FleetState,
    pub vote: Option<Vote>,
    pub seeds: Vec<Address>,
    /// How long pruning waits for a member whose place another has taken.
    pub replaced_grace: Micros,
    /// How long a member may be silent before the fleet retires it.
    pub silence_limit: Option<Micros>,
    /// Makes even a member with an intact disk wait, before it serves, until it is proven and has
    /// caught up with a majority of the voters.
    pub waits_for_voters: bool,
    pub assurance: Assurance,
    /// The high-water mark of what this node served from other directories. It is no evidence about
    /// this disk.
    pub shown_elsewhere: Option<Mark>,
    /// The member that the directory was, if [`Action::JoinAnew`] ended the last run.
    pub former_member: Option<MemberId>,
    /// Seeds the engine's random choices.
    pub seed: u64,
}

impl Boot {
    /// How far the disk was trusted when it last ran.
    pub(super) fn saved_trust(&self) -> DiskTrust {
        self.vote.as_ref().map(|vote| vote.trust).unwrap_or_default()
    }
}

/// The host's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Never goes back. All deadlines and timeouts are on this clock.
    pub steady: Micros,
    /// The machine's own idea of the time since the Unix epoch, uncorrected.
    pub wall: Micros,
}

/// The result of an [`Action::Serve`] or an [`Action::ServeStaged`].
#[derive(Clone, Debug)]
pub enum Found {
    Txns {
        /// In the log's order, up to the budget but at least one.
        txns: Vec<Txn>,
        /// About how many more wanted bytes the log has.
        remaining_bytes: u64,
        /// About how large a snapshot of this node is, uncompressed.
        snapshot_bytes: u64,
    },
    /// The log no longer has, or never had, the first wanted version of some origin.
    Gone,
    /// The staged fragments that were asked for, without any that are lost or damaged.
    Fragments(Vec<Fragment>),
}

/// What the host tells the engine.
#[derive(Debug)]
pub enum Event {
    Frame {
        from: Address,
        frame: Bytes,
    },
    /// A connection to the peer failed or broke.
    Unreachable(Address),
    /// The seed addresses resolved differently.
    Seeds(Vec<Address>),
    /// The writer has applied these peers' transactions, and goes on while they wait for a slow sync. They are
    /// neither saved nor shown. This is only a hint, and comes before their commit.
    Unsynced(Vec<Txn>),
    /// The writer synced and committed these, its own included, in this order. It must report
    /// every transaction that it applies to its fleet state.
    Committed(Vec<Txn>),
    /// A snapshot with this fleet state has been merged into a draft, which now awaits
    /// [`Action::Sequel`].
    Merged(Box<FleetState>),
    /// The draft is ready to install. It keeps up with the log until [`Action::Publish`].
    Drafted,
    /// A peer's large transaction has been applied to a fork, and is ready to become visible.
    Prepared(TxnId),
    /// A [preview](crate::preview) of one of this node's transactions. Its recipe comes in the same
    /// way, just before `Committed`.
    Preview(Txn),
    /// A peer's transaction, rebuilt from its preview and its recipe. `from` sent whichever came
    /// last.
    Rebuilt {
        from: Address,
        txn: Txn,
    },
    /// A snapshot was merged, and this is the writer's fleet state now. It must keep its place
    /// among the `Committed` events. After `Install::Replace` the host starts a new engine instead.
    Installed(Box<FleetState>),
    /// The writer could not apply a transaction that was ready, and so skips those that need it.
    Skipped,
    /// The host gave up on an [`Action::Snapshot`]. The engine asks again if it still needs one.
    SnapshotFailed,
    /// The fleet has excluded this node's state from its history. The host has learnt that from a
    /// donor's fleet state, or from a peer's refusal to connect.
    LeftOut,
    /// A handshake with this member has shown that it has passed other decrees.
    Forked(Address, MemberId),
    /// The answer to an [`Action::Serve`] or an [`Action::ServeStaged`].
    Served {
        request: u64,
        found: Found,
    },
    /// The answer to an [`Action::Assemble`]: `None` if staging failed or it did not decode.
    Assembled {
        id: TxnId,
        txn: Option<Txn>,
    },
    /// The vote of an [`Action::SaveVote`] is synced.
    VoteSaved,
    /// Confirm a strict write: find two other members that have synced the transaction and all that
    /// it read. Answered by [`Action::Confirmed`].
    Confirm {
        request: u64,
        txn: Option<TxnId>,
        found: Option<Position>,
        other_region: bool,
        timeout: Micros,
    },
    /// Learn when enough members can read a write; answered by [`Action::Reached`].
    Await {
        request: u64,
        goal: Goal,
        timeout: Micros,
    },
    /// Nobody wants the answer to that request any more.
    StopAwaiting(u64),
    /// Get a decree agreed; answered by [`Action::Decided`]. `request` must be below 2^63.
    Propose {
        request: u64,
        decree: Decree,
        timeout: Micros,
    },
    /// Like `Propose`, for a retirement. It is refused if the member answers any peer, or if it
    /// might strand a strict write. A roll call comes first. It and slow voters may each add up to
    /// a minute to `timeout`.
    Retire {
        request: u64,
        decree: Decree,
        /// The operator confirms that the member's disk is gone for good, with any such write.
        is_disk_lost: bool,
        timeout: Micros,
    },
    /// Hand all that this node holds, and its seat, to the other members, and have it retired; answered
    /// by [`Action::Decided`]. A refusal may take 5 s longer than `timeout`.
    Leave {
        request: u64,
        timeout: Micros,
    },
    /// The node is stopping cleanly. The host says so several times a second, until
    /// [`Engine::handed_over`](crate::engine::Engine::handed_over) is over.
    Stopping {
        /// False once every client's write has been refused, or reported as committed.
        takes_writes: bool,
    },
    /// Wait until this node holds every decree agreed so far; answered by [`Action::Decided`].
    Barrier {
        request: u64,
        timeout: Micros,
    },
    /// Like `Propose`, but without a majority: see `Consensus::force`.
    Force {
        request: u64,
        decree: Decree,
        gone: Vec<MemberId>,
        timeout: Micros,
    },
    /// For the protocol of linearizable tables. A request need not name this node's own writes.
    Term(term::Input),
    /// Send bytes to a peer's host, which receives them as [`Action::Deliver`].
    Carry {
        to: Address,
        lane: Lane,
        channel: Channel,
        payload: Bytes,
    },
}

/// What the engine asks of the host. `Apply` and `Author` must reach the writer in this order.
#[derive(Debug)]
pub enum Action {
    Send {
        to: Address,
        lane: Lane,
        frame: Bytes,
    },
    /// Keep sessions with these peers ready, in place of the last such list. It costs no frames.
    KeepOpen(Vec<Address>),
    /// Log and apply a peer's transaction, if the writer's fleet state finds it ready. The engine
    /// bounds the bytes that it has asked for and not yet seen committed.
    Apply(Txn),
    /// Write a control transaction, if `Author::control` gives one.
    Author(Control),
    /// Read transactions from the log. This node holds all that are wanted.
    Serve {
        request: u64,
        wants: Vec<Want>,
        budget_bytes: usize,
    },
    /// Store one fragment of a large transaction. It need not be synced.
    Stage(Fragment),
    /// Read these staged fragments, for a peer.
    ServeStaged {
        request: u64,
        id: TxnId,
        indexes: Vec<u32>,
    },
    /// Every fragment is staged: hand back the whole, and forget it.
    Assemble(TxnId),
    /// Forget the staged fragments.
    Discard(TxnId),
    /// Put a peer's preview or recipe on a [`Shelf`](crate::preview::Shelf), or drop it.
    Preview {
        from: Address,
        txn: Txn,
    },
    /// Sync the vote, then send [`Event::VoteSaved`].
    SaveVote(Vote),
    /// Fetch and install a snapshot from one of the donors, nearest first. Pass `expelled` to
    /// `FleetState::plan_install`. One is outstanding at a time.
    Snapshot {
        donors: Vec<Address>,
        expelled: bool,
        site: Site,
    },
    /// Pass these to the draft's [`Sequel`](crate::replica::sequel::Sequel). The first such action
    /// follows [`Event::Merged`] at once, and may be empty.
    Sequel(Vec<Txn>),
    /// Install the draft of [`Event::Drafted`]. It comes within a few seconds of that.
    Publish,
    /// Pass these to the writer's `Schedule::keep_back`, so that they do not become visible yet.
    KeepBack(Vec<TxnId>),
    /// Whether the writer may prune. It starts true.
    MayPrune(bool),
    /// Give the directory a new member id, keep its data, and start another engine from it.
    JoinAnew,
    /// Like `JoinAnew`, with the id of the member's successor.
    GoOnAs(MemberId),
    /// The member is retired as this run asked, and the fleet has all that it held. Stop the node.
    Left,
    /// The state changed. It starts as `Waiting`.
    State(State),
    /// Whether the node is fetching what it has missed, and needs its link for that. It starts false.
    CatchingUp(bool),
    /// The reason why the starting node is not ready has changed.
    Hindered(Obstacle),
    /// From now on, give the `Author` this timeline's time for a stamp.
    SetClock(Timeline),
    /// `holders` other members have synced it, and `confirmed` says whether that was enough.
    Confirmed {
        request: u64,
        confirmed: bool,
        holders: usize,
    },
    Reached {
        request: u64,
        reached: Reached,
    },
    /// On success the decree has this number and is committed on this node.
    Decided {
        request: u64,
        result: Result<u64, Refusal>,
    },
    Deliver {
        from: Address,
        channel: Channel,
        payload: Bytes,
    },
    Term(term::Task),
    /// A frame was dropped, for a reason that an operator should see.
    Rejected {
        from: Address,
        reason: &'static str,
    },
}

/// How a node is doing, beyond what its fleet state says.
#[derive(Clone, Debug)]
pub struct Status {
    pub state: State,
    /// It serves clients although it has heard from no peer since it started.
    pub alone: bool,
    /// How many transactions this node lacks, going by its peers' recent summaries.
    pub behind: u64,
    /// Bytes of peers' transactions that are here and not yet committed.
    pub backlog_bytes: usize,
    pub snapshot_running: bool,
    /// Fragments that were pushed to this node, and how many of them it had already or had no room
    /// for.
    pub pushes: u64,
    pub duplicate_pushes: u64,
    /// Members that pruning waits for, with the time of each one's newest transaction.
    pub holding_back: Vec<(MemberId, Micros)>,
    /// Members whose place another has taken, with what is left of their grace.
    pub replaced: Vec<(MemberId, Micros)>,
    /// The voters that are down, if too few have been up to pass a decree for some time.
    pub missing_voters: Vec<MemberId>,
    /// The acceptors without whose word the term of the linearizable tables has long been unable to end.
    pub awaited_acceptors: Vec<MemberId>,
    /// The former voters that keep this node stale after force, until each answers or is retired.
    pub doubted_voters: Vec<MemberId>,
    /// The regions whose links into this one cannot carry their writes.
    pub overloaded_links: Vec<String>,
    pub relay: Option<Relay>,
    pub peers: Vec<Peer>,
}
