//! What passes between a participant, its peers and its host.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId};

/// One member's process, from a start to a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub member: MemberId,
    pub origin: OriginId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Term {
    /// The origin of its bundles. No other term has it, even across force.
    pub id: OriginId,
    pub leader: Run,
    pub acceptors: Vec<Run>,
}

/// The effects of some requests, as one transaction of a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bundle {
    /// Its origin is the term. Times rise from bundle to bundle, across terms too.
    pub stamp: HlcTimestamp,
    /// From 1.
    pub slot: u64,
    /// No node applies it before these.
    pub deps: Vec<HlcTimestamp>,
    pub rows: Bytes,
}

impl Bundle {
    pub fn term(&self) -> OriginId {
        self.stamp.origin
    }

    pub(super) fn size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.deps[..]) + self.rows.len()
    }
}

/// What one node has of a term.
#[derive(Clone, Debug)]
pub struct Holding {
    /// The last slot that it has applied.
    pub applied: u64,
    /// What it has accepted beyond that.
    pub tail: Vec<Arc<Bundle>>,
}

/// The decree that ends one term and begins the next.
///
/// It may pass only while `closes` is the latest term and `acceptors` are the voters. A voter heeds it
/// only once it holds the tail's dependencies, and all that its proposer had applied of the term.
#[derive(Clone, Debug)]
pub struct Handover {
    pub closes: OriginId,
    /// That term's last slot.
    pub end: u64,
    /// Its last bundles, which some nodes may get only from here. They apply before the decree.
    pub tail: Vec<Arc<Bundle>>,
    pub leader: Run,
    pub acceptors: Vec<Run>,
}

impl Handover {
    /// Keeps all that any of these holds of the node's term. Gives nothing while this node lacks a
    /// bundle that they have applied, or a dependency.
    pub fn keeping(holdings: &[&Holding], me: Run, ground: &dyn Ground) -> Option<Self> {
        let bundles = holdings.iter().flat_map(|it| &it.tail);
        let known = BTreeMap::from_iter(bundles.map(|it| (it.slot, it)));
        let applied = holdings.iter().map(|it| it.applied).fold(ground.applied(), u64::max);
        // Only a damaged file leaves a gap, and nothing after one can have been published.
        let end = applied + (applied + 1..).take_while(|it| known.contains_key(it)).count() as u64;
        let usable = |slot| known.get(&slot).filter(|it| ground.holds(&it.deps));
        let tail = (ground.applied() + 1..=end).map(|slot| usable(slot).copied().cloned());
        let acceptors = ground.voters();
        let leader = if acceptors.contains(&me) { me } else { *acceptors.first()? };
        let (closes, tail) = (ground.term()?.id, tail.collect::<Option<_>>()?);
        Some(Self { closes, end, tail, leader, acceptors })
    }
}

/// A client's transaction.
#[derive(Clone, Debug)]
pub struct Request {
    /// Its node's latest write, and those that the client has named.
    pub after: Vec<HlcTimestamp>,
    /// Only the host reads it. For a linearizable read, send an empty one and then read locally.
    pub body: Bytes,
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

/// Any may be lost, delayed or overtaken. All but `Forward` may also arrive twice.
#[derive(Clone, Debug)]
pub enum Message {
    Forward {
        term: OriginId,
        attempt: u64,
        request: Request,
    },
    /// The result holds if the term keeps this slot.
    Reply {
        to: OriginId,
        attempt: u64,
        term: OriginId,
        slot: u64,
        result: Bytes,
    },
    Accept(Arc<Bundle>),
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
}

/// The state of a participant's node. All that it shows as applied must survive a power cut.
pub trait Ground {
    /// The latest term that the node has applied.
    fn term(&self) -> Option<&Term>;
    /// The last slot of that which it has applied, or 0.
    fn applied(&self) -> u64;
    /// The last slot of a term, if the node has applied the decree that closed it.
    /// If it forgets a term, requests that ran there get [`Answer::Unknown`].
    fn end_of(&self, term: OriginId) -> Option<u64>;
    /// The latest bundle of any term that it has applied.
    fn last_bundle(&self) -> Option<HlcTimestamp>;
    fn holds(&self, stamps: &[HlcTimestamp]) -> bool;
    /// The latest time of any transaction that it has applied.
    fn clock(&self) -> Micros;
    /// The time of day, which may be wrong.
    fn time(&self) -> Micros;
    /// The latest run that it knows of each voter. For its own member, that is its own.
    fn voters(&self) -> Vec<Run>;
    /// Whether a decree has retired or replaced this member.
    fn is_gone(&self, member: MemberId) -> bool;
    /// How many voters, besides the present leader, would make a better one than this node.
    fn rank(&self) -> u64;
}

#[derive(Debug)]
pub enum Input {
    /// Time has passed, or the [`Ground`] has changed.
    Wake,
    /// A client's request, with a number of the host's choosing for its answer.
    Submit(u64, Request),
    Message(Run, Message),
    /// Every [`Output::Save`] up to this bundle is synced.
    Saved {
        term: OriginId,
        slot: u64,
    },
    /// The outcome of [`Output::Execute`]. `results` are those of its first requests, and the others
    /// have not run. `deps` are what the rows need, beyond the requests' `after`.
    Ran {
        term: OriginId,
        rows: Bytes,
        deps: Vec<HlcTimestamp>,
        results: Vec<Bytes>,
    },
}

#[derive(Debug)]
pub enum Output {
    /// It may be for this member itself.
    Send(MemberId, Message),
    Answer(u64, Answer),
    /// Append it to the acceptor's file. It can go once it is applied, or its term is closed.
    Save(Arc<Bundle>),
    /// This run leads a new term. Make a private copy of the tables as they are now.
    Lead,
    /// Run these on the private copy, which keeps their effects. There is one of these at a time.
    Execute {
        stamp: HlcTimestamp,
        bodies: Vec<Bytes>,
    },
    /// It is committed. Apply it, and spread it like any transaction.
    Publish(Arc<Bundle>),
    /// Try to pass this. If that fails, another proposal follows.
    Propose(Handover),
}
