//! What nodes say to each other about snapshots.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::fleet_state::{Base, FleetState, Install};
use crate::ids::{Address, HlcTimestamp, MemberId, TxnId};
use crate::lane::Lane;

/// An image is cut into chunks of this many bytes, each compressed alone.
pub const CHUNK_BYTES: usize = 256 << 10;

/// The size of a [`Message::Filler`].
pub const FILLER_BYTES: usize = 8 << 10;

/// A random name for one image of one node at one moment.
pub type ImageId = u64;

/// An image is a SQLite file, or its changes since a base, and the latest transactions of its
/// maker's log. One that is made for a joiner has none of those, once the fleet has had a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: ImageId,
    /// The member that made it.
    pub owner: MemberId,
    /// What the file holds.
    pub fleet_state: FleetState,
    pub db_bytes: u64,
    pub total_bytes: u64,
    /// What an image of changes leaves out. Such an image is sent while it is made, so its sizes
    /// are `u64::MAX` until a short chunk ends it.
    pub base: Option<Base>,
}

impl Manifest {
    /// [`Transfer::on_made`](super::Transfer::on_made) fills in the owner.
    pub fn of_pages(id: ImageId, fleet_state: FleetState, db_bytes: u64, total_bytes: u64) -> Self {
        Self { id, owner: MemberId::default(), fleet_state, db_bytes, total_bytes, base: None }
    }

    pub fn of_changes(id: ImageId, fleet_state: FleetState, base: Base) -> Self {
        Self { base: Some(base), ..Self::of_pages(id, fleet_state, u64::MAX, u64::MAX) }
    }

    /// How member `me`, which holds `held`, would install it.
    pub fn plan(&self, held: &FleetState, me: MemberId, expelled: bool) -> Install {
        let plan = match &self.base {
            None => held.plan_install(&self.fleet_state, me, expelled),
            Some(base) => match held.plan_changes(&self.fleet_state, base, me) {
                merge @ Install::Merge(_) if !expelled => merge,
                refusal @ Install::Refuse(_) => refusal,
                _ => Install::Refuse("this node's state can no longer be kept"),
            },
        };
        match plan {
            Install::Merge(_) | Install::Replace
                if held.has_started(me) && !expelled && self.is_force_by_hearsay(held) =>
            {
                Install::Refuse("the donor is no member, and holds a forced decree")
            }
            // A member's reports would bring the branch to the donor before it pruned.
            Install::Merge(_)
                if !held.has_started(me) && held.holds_branch_unknown_to(&self.fleet_state) =>
            {
                Install::Replace
            }
            Install::Merge(_) if held.holds_branch_sealed_off_by(&self.fleet_state) => {
                match self.base {
                    None => Install::Replace,
                    Some(_) => Install::Refuse("this node's state can no longer be kept"),
                }
            }
            Install::Merge(_) if held.is_frozen_in(&self.fleet_state, self.owner) => {
                Install::Refuse("the donor holds writes that a seal may leave out")
            }
            Install::Merge(_) if held.would_mask_late(&self.fleet_state, me) => Install::Refuse(
                "another copy of this disk has run, and this one holds writes that the donor lacks",
            ),
            Install::Merge(_) if held.would_mask_branch(&self.fleet_state, me, self.owner) => {
                Install::Refuse("another copy of this disk has run, and the donor may be an image")
            }
            plan => plan,
        }
    }

    /// Whether it would bring a forced decree from a node that has never been a member, such as a
    /// restored backup. The side that used force may be gone for good, and its voters with it.
    fn is_force_by_hearsay(&self, held: &FleetState) -> bool {
        let donor = &self.fleet_state;
        donor.lineage().0 > held.decree_number()
            && !donor.has_history(self.owner)
            && !donor.is_retired(self.owner)
    }

    /// Whether the retired member `me` should keep its state and join as a new member, as a copy would.
    /// It may have the last copy of a strict write, which no seal has left out yet.
    pub fn lets_rejoin(&self, held: &FleetState, me: MemberId) -> bool {
        let donor = &self.fleet_state;
        donor.may_hold_last_copy(me, self.owner)
            && !held.frontier().into_iter().all(|write| donor.holds(write))
            && self.would_take_back(held, me)
    }

    /// The same, once it has waited in vain for the donors to get what it holds of the remaining
    /// members' rows. Its readers have seen those, and a copy can hand them over by a snapshot.
    pub fn lets_rejoin_at_last(&self, held: &FleetState, me: MemberId) -> bool {
        let lacks_rows = |(id, _): &(TxnId, _)| {
            held.origins().get(&id.origin).is_some_and(|it| {
                it.wrote.time > 0
                    && !self
                        .fleet_state
                        .holds(HlcTimestamp { time: it.wrote.time, origin: id.origin })
            })
        };
        held.awaited_by(&self.fleet_state, me).iter().any(lacks_rows)
            && self.would_take_back(held, me)
    }

    /// Whether `me` is retired, and the donor could take all that it holds from a new member.
    fn would_take_back(&self, held: &FleetState, me: MemberId) -> bool {
        let donor = &self.fleet_state;
        let shares_decrees = |a: &FleetState, b: &FleetState| {
            a.decree_digest(b.decree_number()) == Some(b.latest_digest())
        };
        donor.is_retired(me)
            && shares_decrees(donor, held)
            && matches!(self.plan(held, MemberId::default(), false), Install::Merge(_))
    }

    /// Whether it has nothing that was deleted before this member was admitted. A donor of 0.5.0 always
    /// adds its log, which the joiner then drops.
    pub fn suits_joiner(&self, joiner: MemberId) -> bool {
        let is_bare = self.total_bytes == self.db_bytes
            || !self.fleet_state.has_had_rows()
            || !self.fleet_state.has_format_6();
        self.base.is_none() && is_bare && self.fleet_state.has_admitted(joiner)
    }

    pub fn chunks(&self) -> u64 {
        self.total_bytes.div_ceil(CHUNK_BYTES as u64)
    }
}

/// What a node could do for a neighbour that needs a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    /// It has another node's image, or the start of one.
    Fetching,
    /// It answers clients, and could make an image of itself. It uses this many twentieths of its
    /// machine's processors.
    Ready(u8),
    /// It has turned to a donor, and will soon have an image.
    Asking,
    /// It needs an image too, and has not decided where to get it.
    Looking,
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub region: String,
    /// Whether the receiver is in another region.
    pub far: bool,
    /// Whether it wants the image that the receiver fetches, and not one of the receiver itself.
    pub relay: bool,
    /// It was sent elsewhere before, in vain.
    pub insist: bool,
    /// An image that is of no use to it.
    pub avoid: Option<ImageId>,
    /// An image of which it has this many chunks.
    pub resume: Option<(ImageId, u64)>,
    /// What it holds, if it would take an image of changes.
    pub held: Option<Base>,
    /// Neighbours of its own through which a far source may send chunks too.
    pub helpers: Vec<Address>,
    /// Its id, if it [is joining](super::Site::is_joining). This ends the frame, and 0.5.0 neither
    /// sends nor reads it.
    #[serde(deserialize_with = "none_if_absent")]
    pub joiner: Option<MemberId>,
}

fn none_if_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<Option<MemberId>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}

/// The way of a chunk or a probe to its client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The client names it in its receipt.
    pub serial: u64,
    /// The first node of a detour fills it in.
    pub source: Option<Address>,
    /// The hops after the receiver. With none, the receiver is the client.
    pub ahead: Vec<Address>,
}

/// What a client needs to know to judge its source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// The image has at least this many.
    pub chunks: u64,
    /// The client has had all that the source has, so it may try other sources only this many times.
    pub turns: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the nodes of one's own region.
    Who,
    Here(Presence),
    /// Repeated until it gets an answer other than `Wait`.
    Ask(Ask),
    Offer(Box<Manifest>),
    /// There is nothing to send yet.
    Wait,
    /// Chunks are on their way to a client that says it has had none.
    Sending,
    /// From a donor whose client keeps waiting for it to pack. Another donor is likely to be quicker.
    Slow,
    /// Get it from these nodes, which got it here: `near` in the asker's region, `far` outside.
    Elsewhere {
        near: Vec<Address>,
        far: Vec<Address>,
    },
    No,
    /// The sender has stored `have` chunks and lacks the next. `got` has the serials of the chunks
    /// and probes that have come since it last said so.
    Fetch {
        image: ImageId,
        have: u64,
        got: Vec<u64>,
    },
    Chunk {
        image: ImageId,
        index: u64,
        data: Bytes,
        route: Route,
    },
    /// It follows a path's chunks, to show whether the path works and which of them are lost.
    Probe(Route),
    /// [`Ask::helpers`] again, since neighbours that start together learn of each other late.
    Helpers(ImageId, Vec<Address>),
    /// The sender wants no more of the image.
    Leave(ImageId),
    /// To its author, from an expelled node that waits for this transaction to reach a donor.
    WillYouSend(TxnId),
    /// No, if the author lacks it or is an expelled node itself.
    WillSend(TxnId, bool),
    /// In place of `Who`, from a node that has no use for this image.
    WhoElse(ImageId),
    /// Only to an [`Ask::joiner`]: the sender has yet to hear of its admission, or is about to have
    /// an image.
    NotYet,
    /// From a source, each second. It is sent from format 7 on, and the next three only follow it.
    Stock(Stock),
    /// Asks for so many fillers, to measure the path. A node that is busy ignores it.
    Sample {
        fillers: u64,
        far: bool,
    },
    Filler(Bytes),
    /// From a joiner with a slow source, to those that joined with it. Only [`Presence::Ready`] is answered.
    AreYouReady,
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Offer(_) | Self::Chunk { .. } | Self::Probe(_) | Self::Filler(_) => Lane::Bulk,
            _ => Lane::Live,
        }
    }

    pub(super) fn route_mut(&mut self) -> Option<&mut Route> {
        match self {
            Self::Chunk { route, .. } | Self::Probe(route) => Some(route),
            _ => None,
        }
    }
}
