//! What peers say to each other. A later version may add messages, but sends them only once the
//! fleet has decreed a [format](crate::fleet_state::FORMAT) that has them.

pub mod abridged;
pub mod freshness;
pub mod reach;
pub mod roll;

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::{Candidate, Move};
use crate::fleet_state::{FleetState, Line, OLDEST_LINKED_FORMAT};
use crate::ids::{Address, FleetId, MemberId, Micros, OriginId, TxnId};
use crate::lane::if_present;
use crate::token::Position;
use crate::txn::Fragment;
use crate::{consensus, overlay, term};

/// One frame.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// Zero from a node that has no fleet yet.
    pub fleet: FleetId,
    pub member: MemberId,
    pub message: Message,
}

impl Envelope {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a message always encodes").into()
    }

    /// The bytes that every frame of this sender starts with.
    pub fn prefix(sender: (FleetId, MemberId)) -> Vec<u8> {
        postcard::to_stdvec(&sender).expect("ids always encode")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, postcard::Error> {
        postcard::from_bytes(frame)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Overlay(overlay::Message),
    /// With `ask`, the receiver sends its own back, with a `reply`.
    VersionVector {
        summary: VersionVector,
        ask: Option<Tag>,
        reply: Option<Reply>,
    },
    Pull(Pull),
    Pulled(Pulled),
    /// Asks the voters for an admission. A member passes it on to them.
    Join(Candidate),
    /// Asks for `Holding` once the receiver has synced all of this.
    Hold(Hold),
    /// The ticket of a `Hold`.
    Holding(u64),
    Consensus {
        to: MemberId,
        message: consensus::Message,
    },
    /// Answers a consensus's question to `voter`: the directory at its address has none of its
    /// votes.
    Vacant {
        voter: MemberId,
        name: String,
        nonce: u64,
    },
    Host(Channel, Bytes),
    /// Answers a summary from `member`, which the sender knows to be retired, or else to have
    /// passed other decrees than the sender.
    Disowned {
        member: MemberId,
        retired: bool,
    },
    Rival(Rival),
    /// Asks for the receiver's `Position`, by which the sender learns how stale it is.
    AskPosition(freshness::Question),
    Position(freshness::Answer),
    Reach(reach::Message),
    /// Never sent. It keeps the positions of those that follow.
    Unused,
    /// Asks whether the receiver lacks this transaction of the sender's.
    AskBehind(TxnId),
    /// If it does, the last version of that origin which it holds.
    Behind(Option<u64>),
    /// An operator on the sender's side of a fork retired `member` by force at this time of day.
    GiveWay {
        member: MemberId,
        at: Micros,
    },
    /// Answers a summary whose latest decree is too old for the sender to check.
    Line(Line),
    Relayed(Relayed),
    /// Asks the voters to admit a disk that has moved. Any node passes it on.
    Move(Move),
    /// Precedes the reply to a summary that has an unknown run. The sender takes a branch only if that
    /// follows all up to this time.
    Sealable(Micros),
    /// A `Join`, passed on by a member that trusts the candidate though it knows of the eviction with
    /// this number.
    CheckedJoin {
        candidate: Candidate,
        eviction: u64,
    },
    /// How far some nodes have got with the snapshots that they are merging.
    Merging(Vec<Merger>),
    /// To a partner in spreading a large transaction.
    Swap(Swap),
    /// One of the fragments that a `Swap` asked for.
    Swapped(Fragment),
    /// A `VersionVector` that asks or answers for [`Purpose::Routine`].
    Abridged {
        summary: abridged::Abridged,
        ask: Option<Tag>,
        reply: Option<Reply>,
    },
    /// The sender could not restore the summary that asked it.
    AskInFull,
    /// Whether some nodes have prepared a large transaction.
    Preparing {
        id: TxnId,
        sample: Vec<(OriginId, bool)>,
    },
    OtherSide(OtherSide),
    /// From that run of the sender. Since format 6.
    Term {
        from: OriginId,
        to: MemberId,
        message: term::Message,
    },
    /// The same, on its way through a third member. Since format 7.
    RelayedTerm {
        from: term::Run,
        to: MemberId,
        message: term::Message,
    },
    /// Since format 7.
    Roll(roll::Message),
}

/// Some nodes that have passed other decrees than the sender, whose latest is `decree`.
#[derive(Debug, Serialize, Deserialize)]
pub struct OtherSide {
    pub decree: u64,
    pub decree_digest: u64,
    /// Each with how much longer its last sighting counts.
    pub peers: Vec<(Address, MemberId, Micros)>,
}

/// A consensus's message on its way through a third member, with the addresses that its sender
/// knows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Relayed {
    pub from: (MemberId, Address),
    pub to: (MemberId, Address),
    pub message: consensus::Message,
}

/// A conversation between hosts, which the engine carries without looking at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Snapshot transfer.
    Transfer,
    /// Comparing and mending contents.
    Audit,
    /// Questions on behalf of an operator, such as `verify`.
    Operator,
}

/// Versions `after + 1` to `until` of one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub origin: OriginId,
    pub after: u64,
    pub until: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Swap {
    pub id: TxnId,
    /// A bit for each fragment that the sender has, the lowest first. If it is empty, the sender is pulling
    /// the transaction, and offers to pass it on in the same way.
    pub has: Bytes,
    pub asks: Vec<u32>,
}

/// A running node that is merging snapshots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Merger {
    /// Its own latest transaction when it began the present one. Those who hold that are on its side.
    pub last: TxnId,
    /// Two for each snapshot before the present one, and one more once that is ready to be shown.
    pub step: u32,
    /// A node that has what it lacks, and what the rest of its side probably lacks too.
    pub donor: Address,
    /// Counts its announcements.
    pub beat: u32,
    pub age_millis: u16,
}

/// A disk is starting as `member` at another address than that member's. A peer asks the member
/// whether it still runs, and passes the answer to that disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rival {
    pub member: MemberId,
    pub address: Address,
    /// From the starting disk's summary.
    pub tag: Tag,
    /// False in the question.
    pub is_running: bool,
}

/// Marks a request for a summary, and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    /// Names the asker's run, so that it can tell an answer from a frame that was long on its way.
    run: u32,
    pub purpose: Purpose,
}

impl Tag {
    pub fn new(asker: OriginId, purpose: Purpose) -> Self {
        Self { run: asker.0 as u32, purpose }
    }

    pub fn is_of(self, asker: OriginId) -> bool {
        self == Self::new(asker, self.purpose)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Exchange,
    /// The asker reached the receiver under this seed address, which may not be its own.
    Seed(Address),
    /// The asker waits for this very peer. A newcomer asks so only once it is admitted.
    Witness,
    /// An exchange in which both summaries are abridged.
    Routine,
}

/// What a summary's sender makes of the summary that it answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub tag: Tag,
    /// What it holds of the asker's member.
    pub yours: Vec<(OriginId, u64)>,
    /// The newest of those origins.
    pub newest: Option<OriginId>,
    /// How many of the asker's transactions it lacks that could be late, if the asker holds any.
    pub lacks: Option<u64>,
    /// Tells a starting node whether the sender's machine may have lost power with it. Version 0.6.0
    /// leaves out `None`.
    #[serde(deserialize_with = "if_present")]
    pub has_booted: Option<bool>,
    /// Tells it the term and the slot of the last claim that the sender has saved, and not yet applied. It must
    /// end its frame, since `None` is left out.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
    pub saved: Option<(OriginId, u64)>,
}

impl Reply {
    /// Says nothing about the asker.
    pub fn bare(tag: Tag) -> Self {
        Self { tag, yours: Vec::new(), newest: None, lacks: None, has_booted: None, saved: None }
    }
}

/// What a peer is asked to have synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    /// Names the request, among those of all the sender's runs.
    #[serde(with = "postcard::fixint::le")]
    pub ticket: u64,
    pub txn: Option<TxnId>,
    pub found: Option<Position>,
}

/// How far a summary's sender can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Not a member, or one that has never started.
    Outsider,
    /// A member that has not caught up since it started.
    Starting,
    Ready,
}

/// All that a node has synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionVector {
    /// The format of the sender's messages: its fleet's, but none before [`OLDEST_LINKED_FORMAT`].
    /// Version 0.6.0 gives none before 5, even when it is empty.
    pub format: u32,
    pub standing: Standing,
    pub decree: u64,
    #[serde(with = "postcard::fixint::le")]
    pub decree_digest: u64,
    /// It stands for the closed origins, which `held` leaves out.
    pub prune_point: Micros,
    /// The highest version of each origin that is not closed, in the order of their ids.
    pub held: Vec<(OriginId, u64)>,
}

impl VersionVector {
    pub fn of(fleet_state: &FleetState, standing: Standing) -> Self {
        let held =
            fleet_state.origins().iter().map(|(origin, held)| (*origin, held.version)).collect();
        Self {
            format: fleet_state.format().max(OLDEST_LINKED_FORMAT),
            standing,
            decree: fleet_state.decree_number(),
            decree_digest: fleet_state.latest_digest(),
            prune_point: fleet_state.prune_point(),
            held,
        }
    }

    /// Whether it comes from an earlier release, in a fleet where that must not meet this one.
    pub fn is_outdated(&self) -> bool {
        self.format < OLDEST_LINKED_FORMAT && !self.held.is_empty()
    }

    pub fn version(&self, origin: OriginId) -> u64 {
        let found = self.held.binary_search_by_key(&origin, |(origin, _)| *origin);
        found.map_or(0, |index| self.held[index].1)
    }

    /// How many of the sender's transactions a fleet state lacks.
    pub fn lacked_by(&self, fleet_state: &FleetState) -> u64 {
        let lacked =
            |(origin, version): &(_, u64)| version.saturating_sub(fleet_state.version(*origin));
        self.held.iter().map(lacked).fold(0, u64::saturating_add)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pull {
    pub request: u64,
    pub wants: Vec<Want>,
    /// Large transactions that are partly here, each with the fragments that it lacks.
    pub resume: Vec<(TxnId, Vec<Range<u32>>)>,
    pub budget_bytes: u32,
    /// It must end its frame, since the usual manner is left out.
    #[serde(skip_serializing_if = "Manner::is_usual", deserialize_with = "if_present")]
    pub manner: Manner,
}

/// How a pull is to be answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manner {
    /// The answer will cross a full link, and is to take only the room that pushes leave.
    pub yields: bool,
    /// The asker came with an empty directory, and its first rows must come from a snapshot. A replay
    /// would leave values in its files that were deleted before it came.
    pub without_rows: bool,
}

impl Manner {
    fn is_usual(&self) -> bool {
        *self == Self::default()
    }
}

/// One part of the answer to a pull. A long answer comes in many, so that its receiver can tell a
/// slow link from a silent peer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Pulled {
    pub request: u64,
    pub fragments: Vec<Fragment>,
    /// The whole answer is more than the writer takes in one batch.
    pub is_long: bool,
    /// Present in the last part only.
    pub rest: Option<Rest>,
}

/// What follows the fragments that answer a pull.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rest {
    /// The sender has nothing more of what was wanted.
    Nothing,
    More(Left),
    /// The sender holds what was wanted, but its log does not.
    Gone,
}

/// What the asker weighs, to choose between more pulls and a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left {
    /// About how much more of what was wanted the sender's log has.
    pub log_bytes: u64,
    /// About how large its SQLite file is.
    pub file_bytes: u64,
}
