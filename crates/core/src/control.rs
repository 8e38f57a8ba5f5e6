//! Transactions that carry the fleet's own bookkeeping instead of rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bundle::Handover;
use crate::ids::{Address, FleetId, HlcTimestamp, MemberId, Micros, NodeKey, OriginId, TicketKey};

/// What a member tells the fleet about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    pub name: String,
    /// Empty when the node has no region.
    pub region: String,
    /// Where peers reach it.
    pub address: Address,
    /// Where clients reach it, as a URL.
    pub http: String,
}

impl MemberInfo {
    /// False if either node has no region, since that node may be anywhere.
    pub fn is_in_other_region(&self, other: &Self) -> bool {
        !self.region.is_empty() && !other.region.is_empty() && self.region != other.region
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// How version 0.1.0 stored [`Control::Found`]. `Txn::decode` turns it into that.
    FoundInFormat1 {
        fleet: FleetId,
        member: MemberId,
        member_info: MemberInfo,
    },
    /// How version 0.1.0 recorded a new member. [`Decree::Admit`] does that now.
    Join {
        member: MemberId,
        member_info: MemberInfo,
    },
    /// The first transaction of every other origin. It ends the member's earlier origins.
    Start {
        member: MemberId,
        member_info: MemberInfo,
    },
    Report(Report),
    /// An agreed decree. Several nodes may publish the same one; the first to arrive counts.
    Decree {
        number: u64,
        decree: Decree,
    },
    /// The first transaction of a fleet. Its author is the first member and the first voter.
    Found {
        fleet: FleetId,
        member: MemberId,
        member_info: MemberInfo,
        format: u32,
    },
    /// The author's program understands every format up to this one.
    Understands(u32),
    /// The time until which stamps run ahead of the wall clock, or zero if they do not. Since
    /// format 2.
    Level(Micros),
    /// The public key with which the author's node authenticates from now on. Since format 4.
    Key(NodeKey),
    /// The author wants to leave the fleet. It depends on every row change that the author holds, and
    /// stands until a [`Decree::Stay`] after this decree. Since format 4.
    Notice {
        decree: u64,
    },
    /// Whether the author's run wants no seat among the voters, since it means to leave. Since format 5.
    Resigns(bool),
    /// The marker of a [reservation](crate::reservation). Since format 6.
    Reservation,
    /// An operator has chosen one side's rows of this table, so members may have replaced theirs with no
    /// transaction. It ends the change feeds that follow that table. Since format 7.
    Chosen(crate::ids::TableId),
    /// This member runs on another machine than the author, so the fleet has several clocks. Since format 7.
    Apart(MemberId),
}

impl Control {
    /// The same, in the variant that this version writes.
    pub(crate) fn upgraded(self) -> Self {
        match self {
            Self::FoundInFormat1 { fleet, member, member_info } => {
                Self::Found { fleet, member, member_info, format: 1 }
            }
            current => current,
        }
    }
}

/// A member's progress. Once all members have reported, a [`Seal`] can pass. A report also depends
/// on all that its author holds of ended origins. So a node that has every member's report has
/// every transaction of those origins that any member does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The number of the latest decree that the author knew. A later retirement or readmission
    /// voids both `heard` and `settled`. A later seal voids `settled`.
    pub decree: u64,
    /// From every member, the author holds a transaction made at this time or later.
    pub heard: Micros,
    /// The author holds a report from every member whose `heard` is at least this. So it holds all
    /// that any member will ever hold up to this time.
    pub settled: Micros,
    /// For operators: how many transactions the author knows of and lacks.
    pub behind: u64,
}

/// A change that needs one order across the fleet, agreed by a majority of the voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decree {
    /// A schema change, planned against the schema that decree number `base` left.
    Schema {
        base: u64,
        change: Bytes,
    },
    Voters(Vec<MemberId>),
    /// Removes a member, so that pruning no longer waits for it. If it was a voter and `heir` is
    /// not, `heir` takes its seat. An heir that has been replaced does so only if that is the last
    /// seat.
    Retire {
        member: MemberId,
        heir: MemberId,
    },
    Seal(Seal),
    /// Voids all reports, so that even an idle fleet seals once more.
    Reopen {
        after: u64,
    },
    /// Lets members write this format, which all of them have said that they understand.
    Format(u32),
    /// A schema change that has an idempotency key, or rows that must appear with it.
    Migration(Box<Migration>),
    /// Makes nodes members. Pruning waits for them from here on.
    Admit(Vec<Admission>),
    /// Gives up stranded writes that a seal has left out, on every node that lists them. Since format 4.
    Discard(Vec<Span>),
    /// Admits disks that have moved, each in the place of the member that it was. Since format 4.
    Move(Vec<Move>),
    /// Like `Retire`, and also revokes the member's key and every ticket. After the first eviction,
    /// the fleet's secret alone admits nobody. Since format 4.
    Evict {
        member: MemberId,
        heir: MemberId,
    },
    /// Admits whoever holds this ticket. Since format 4.
    Ticket {
        key: TicketKey,
        revokes_others: bool,
    },
    /// Retires members that have given notice, and have no seat. Since format 4.
    Leave(Vec<Leaver>),
    /// Withdraws every notice so far, unless another `Stay` has passed since decree `after`. Since
    /// format 4.
    Stay {
        after: u64,
    },
    /// Keeps silent members out of strict writes. Since format 4.
    Suspend(Vec<MemberId>),
    /// Ends these members' suspension. Since format 4.
    Resume(Vec<MemberId>),
    /// Like `Retire` for each of these, whose disks are lost. Since format 4.
    Lost {
        members: Vec<MemberId>,
        heir: MemberId,
    },
    /// Ends one [term](crate::term) of linearizable tables, and begins the next. Since format 6.
    Term(Box<Handover>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaver {
    pub member: MemberId,
    /// Its [`Control::Notice`].
    pub notice: HlcTimestamp,
}

/// The disk of member `from` has started at another address, and goes on as `member`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: MemberId,
    /// The latest start of `from` on that disk. If `from` starts again, the move is cancelled.
    pub after: Option<HlcTimestamp>,
    pub member: MemberId,
    pub member_info: MemberInfo,
}

/// The writes of one origin from one time to another, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub origin: OriginId,
    pub first: Micros,
    pub last: Micros,
}

impl Span {
    pub fn of(HlcTimestamp { time, origin }: HlcTimestamp) -> Self {
        Self { origin, first: time, last: time }
    }

    pub fn end(&self) -> HlcTimestamp {
        HlcTimestamp { time: self.last, origin: self.origin }
    }

    pub fn covers(&self, write: HlcTimestamp) -> bool {
        self.origin == write.origin && (self.first..=self.last).contains(&write.time)
    }

    /// One for each origin of these writes.
    pub fn around(writes: &[HlcTimestamp]) -> Vec<Self> {
        let mut spans = BTreeMap::new();
        for &HlcTimestamp { time, origin } in writes {
            let span = spans.entry(origin).or_insert(Self { origin, first: time, last: time });
            (span.first, span.last) = (span.first.min(time), span.last.max(time));
        }
        spans.into_values().collect()
    }
}

/// A node that asks for a place in the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub member: MemberId,
    pub member_info: MemberInfo,
    /// The run that asks.
    pub origin: OriginId,
    /// Its directory is a copy, or has otherwise held data before this run.
    pub has_data: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    pub candidate: Candidate,
    /// The members that it replaces, whose seats it takes. They have its name and its address. If
    /// it may have moved, members with its name that never started count too.
    pub replaces: Vec<MemberId>,
}

/// The most bytes of row effects that a [`Migration`] may carry. A vote must fit in one frame.
pub const MAX_MIGRATION_ROWS_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The number of the decree that left the schema that it was planned against.
    pub base: u64,
    /// Empty if the decree only records its key.
    pub change: Bytes,
    pub key: Option<MigrationKey>,
    pub rows: Option<MigrationRows>,
}

/// Hashes of an idempotency key, and of the statements that it was sent with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationKey {
    pub name: u64,
    pub statements: u64,
}

/// Row effects that every node applies in the same commit as a schema change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationRows {
    /// Any node may publish the decree, so these rows have an origin of their own.
    pub stamp: HlcTimestamp,
    /// Their author held all transactions up to this time. No seal may have passed it.
    pub settled: Micros,
    /// The writes that their author had applied.
    pub deps: Vec<HlcTimestamp>,
    pub effects: Bytes,
}

impl Decree {
    /// The encoded change that it makes to the schema, and any rows that go with that.
    pub fn schema_change(&self) -> Option<(&Bytes, Option<&MigrationRows>)> {
        match self {
            Self::Schema { change, .. } => Some((change, None)),
            Self::Migration(it) if !it.change.is_empty() => Some((&it.change, it.rows.as_ref())),
            _ => None,
        }
    }

    /// The member that it retires, and the heir to its seat.
    pub fn retirement(&self) -> Option<(MemberId, MemberId)> {
        match *self {
            Self::Retire { member, heir } | Self::Evict { member, heir } => Some((member, heir)),
            _ => None,
        }
    }

    /// Every member that it retires.
    pub fn retirees(&self) -> Vec<MemberId> {
        match self {
            Self::Leave(batch) => batch.iter().map(|it| it.member).collect(),
            Self::Lost { members, .. } => members.clone(),
            _ => self.retirement().into_iter().map(|(member, _)| member).collect(),
        }
    }

    /// The next link of the hash chain of decrees, given the digest of those before this one.
    pub fn digest_after(&self, before: u64) -> u64 {
        digest(&(before, self))
    }
}

/// FNV-1a of the value's encoding, so it is the same on every node.
pub(crate) fn digest(value: &impl Serialize) -> u64 {
    let encoded = postcard::to_stdvec(value).expect("bookkeeping always encodes");
    encoded.iter().fold(0xcbf2_9ce4_8422_2325, |hash, byte| {
        (hash ^ u64::from(*byte)).wrapping_mul(0x0100_0000_01b3)
    })
}

/// Declares the fleet's history final up to a time, so that older tombstones can be pruned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The new prune point.
    pub point: Micros,
    /// The first transaction of each origin that began between the last prune point and this one.
    pub born: Vec<HlcTimestamp>,
    /// The last transaction of each origin that this seal closes.
    pub ends: Vec<HlcTimestamp>,
}
