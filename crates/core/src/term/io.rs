//! What passes between a participant, its peers and its host.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Halt, Remoteness};
use crate::bundle::{Bundle, Handover, Run, Term};
use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId, SECOND};

/// What one node has of a term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// The last slot that it has applied.
    pub applied: u64,
    /// What it has accepted beyond that.
    pub tail: Vec<Arc<Bundle>>,
    /// It knows that the term is [broken](Ground::is_broken), so no client of its will hear of a later slot.
    pub is_final: bool,
}

impl Holding {
    /// How long a thin link takes to carry it.
    pub(super) fn copy_time(&self) -> Micros {
        const BYTES_PER_SECOND: Micros = 128 << 10;
        self.tail.iter().map(|it| it.size() as Micros).sum::<Micros>() * SECOND / BYTES_PER_SECOND
    }
}

/// A client's transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Its node's latest write, and those that the client has named.
    pub after: Vec<HlcTimestamp>,
    /// Only the host reads it. For a linearizable read, send an empty one and then read locally.
    pub body: Bytes,
}

impl Request {
    pub(super) fn size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.after[..]) + self.body.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The leader's result, which may be a refusal. This node has applied its bundle.
    Decided(Bytes),
    /// It has not taken effect, and never will.
    NoMajority,
    /// It may have taken effect, or yet do so.
    Unknown,
}

/// Any may be lost, delayed, overtaken or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Each request comes with the number of its attempt. The sender has given up on all below `oldest`.
    Forward {
        term: OriginId,
        oldest: u64,
        requests: Vec<(u64, Request)>,
    },
    /// These attempts' results hold if the term keeps this slot.
    Reply {
        to: OriginId,
        term: OriginId,
        slot: u64,
        results: Vec<(u64, Bytes)>,
    },
    /// With the other acceptors whose clients wait for it. Those are told of its saving, as the leader is.
    Accept(Arc<Bundle>, Vec<MemberId>),
    /// The sender has saved or applied every bundle up to this one.
    Accepted {
        term: OriginId,
        slot: u64,
    },
    /// The sender will accept nothing more in this term.
    Declined {
        term: OriginId,
    },
    Stop {
        term: OriginId,
    },
    Stopped {
        term: OriginId,
        holding: Holding,
    },
    /// Asks whether an acceptor has applied these writes.
    Seek(Vec<HlcTimestamp>),
    Holds(Vec<HlcTimestamp>),
    /// From one voter to another, with what the sender has found of its own place.
    Ping {
        sent: Micros,
        remoteness: Option<Remoteness>,
        /// From the leader: the order in which the others are to close its term, should it fall silent.
        heirs: Vec<MemberId>,
    },
    Pong {
        to: OriginId,
        sent: Micros,
    },
    /// Asks the leader to run nothing more on this schema, and to end its term if that still stands after this time.
    /// Since format 7.
    Halt {
        term: OriginId,
        schema: u64,
        time: Micros,
    },
    /// No bundle after this slot runs a request on that schema. Since format 7.
    Halted {
        term: OriginId,
        schema: u64,
        slot: u64,
    },
}

/// The state of a participant's node. All that it shows as applied must survive a power cut.
pub trait Ground {
    /// The latest term that the node has applied.
    fn term(&self) -> Option<&Term>;
    /// The last slot of that which it has applied, or 0.
    fn applied(&self) -> u64;
    /// Whether a decree since that term began was forced, or has left most of its acceptors retired.
    fn is_broken(&self) -> bool;
    /// Whether it may have been broken by force.
    fn is_forced(&self) -> bool;
    /// Whether the node has accepted or applied a decree that seats other voters than that term's acceptors.
    fn is_unseating(&self) -> bool;
    /// The number of the node's schema, and the transaction that made it.
    fn schema(&self) -> (u64, HlcTimestamp);
    /// The last slot of a term, if the node has applied the decree that closed it.
    /// If it forgets a term, requests that ran there get [`Answer::Unknown`].
    fn end_of(&self, term: OriginId) -> Option<u64>;
    fn holds(&self, stamps: &[HlcTimestamp]) -> bool;
    /// The latest time of any transaction that it has applied.
    fn clock(&self) -> Micros;
    /// The time of day, which may be wrong.
    fn time(&self) -> Micros;
    /// The latest run that it knows of each voter, likelier leaders first. For its own member, that is its own.
    fn voters(&self) -> Vec<Run>;
    /// The members that have started, and are not gone.
    fn members(&self) -> Vec<MemberId>;
    /// Whether a decree has retired or replaced this member.
    fn is_gone(&self, member: MemberId) -> bool;
    /// How many voters, besides the present leader, would make a better one than this node.
    fn rank(&self) -> u64;
}

#[derive(Debug)]
pub enum Input {
    /// A client's request, with a number of the host's choosing for its answer.
    Submit(u64, Request),
    /// Its answer is empty. It is decided once the node has applied the last bundle on that schema.
    Halt(u64, Halt),
    Message(Run, Message),
    /// Every [`Task::Save`] up to this bundle is synced.
    Saved {
        term: OriginId,
        slot: u64,
    },
    Ran(Ran),
    /// A second has passed, so it is time to look for a better placed leader.
    Survey,
    /// Whether the node's rows may be wrong. It then leaves the lead to any voter whose rows are sound.
    Unfit(bool),
}

/// The outcome of [`Task::Execute`].
#[derive(Debug, Default)]
pub struct Ran {
    /// The one that was given, or a later one if the copy holds later writes.
    pub stamp: HlcTimestamp,
    /// See [`Bundle::sealed`].
    pub sealed: Micros,
    /// At most [`MAX_BUNDLE_BYTES`](super::MAX_BUNDLE_BYTES).
    pub rows: Bytes,
    /// What the rows need, beyond the requests' `after`.
    pub deps: Vec<HlcTimestamp>,
    /// Those of the first requests. The others have not run.
    pub results: Vec<Bytes>,
    /// The schema has no linearizable table, so the fleet can do without a term.
    pub is_needless: bool,
}

#[derive(Debug)]
pub enum Output {
    /// It may be for this member itself.
    Send(MemberId, Message),
    /// The same, in the name of an earlier run of this member.
    SendAs(Run, MemberId, Message),
    /// It is committed. Apply it, and spread it like any transaction.
    Publish(Arc<Bundle>),
    /// It is committed. Apply it, and leave the spreading to the leader.
    Learn(Arc<Bundle>),
    /// Try to pass this. If that fails, another proposal follows.
    Propose(Handover),
    Task(Task),
}

/// What only the program around the engine can do.
#[derive(Debug)]
pub enum Task {
    /// Before a client hears of a decision, the node's next plain write must be made to
    /// [follow](crate::author::Author::following) it.
    Answer(u64, Answer),
    /// Append it to the acceptor's file. It can go once it is applied, or its term is closed.
    Save(Arc<Bundle>),
    /// Run these on a private copy of the tables, which holds their `after` and the effects of all that
    /// has run in this term. There is one of these at a time, and `slot` counts them from 1.
    Execute { stamp: HlcTimestamp, slot: u64, requests: Vec<Request> },
}
