//! Finds out whether another copy of this disk has run as the same member, and which copy must
//! yield.
//!
//! The identity file cannot detect a disk that was rolled back or cloned below the file system.
//! Peers can: they hold transactions of this member that this disk never wrote. Those come from the
//! *other copy*.
//!
//! A peer *takes* this disk's transactions if it accepts them all the same. A peer that has the
//! other copy's and lacks this disk's is a *refuser*. If no peer takes this run, or refusers
//! persist, the node steps down and joins as a new member.

use std::collections::BTreeMap;

use crate::control::Control;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, MemberId, Micros, OriginId, SECOND};
use crate::replica::trust::DiskTrust;
use crate::txn::{Fragment, Txn};
use crate::wire::{Reply, Standing, VersionVector};

/// How long a running node looks for a peer that takes its writes, once one has refused them.
const REFUSED: Micros = 1500 * MILLI;
/// How long the node relies on one peer having taken them. That peer's next report spreads them.
const TAKEN: Micros = 8 * SECOND;
/// How long the member's earlier address has to answer, once any peer is in reach.
const FORMER_ADDRESS: Micros = 3 * SECOND;
/// The shorter wait after a connection to that address has failed. Peers may still reach it.
const UNREACHABLE_ADDRESS: Micros = SECOND;

#[derive(Debug)]
pub struct CloneDetector {
    me: MemberId,
    origin: OriginId,
    /// What the disk held of the member's origins when this run began.
    came_with: BTreeMap<OriginId, u64>,
    /// The versions of the member's earlier origins that this run's start depends on. It is `None`
    /// until the start has been requested.
    followed: Option<BTreeMap<OriginId, u64>>,
    /// When a peer first showed transactions of this member that this disk lacks.
    doubted_at: Option<Micros>,
    /// Whether a peer has taken every possibly late write on this disk. Until then the node must
    /// not fetch the other copy's transactions, or its next start would look like that copy's.
    cleared: bool,
    taken_until: Micros,
    /// The refusers, each with two times: when the first refuser was seen, and when this one last
    /// refused. A peer that takes this disk's writes may itself be rolled back, so it counts only
    /// once no refuser is left.
    refusers: BTreeMap<MemberId, (Micros, Micros)>,
    /// For each peer, the time up to which a run must have seen all writes for that peer to take
    /// it.
    sealable: BTreeMap<MemberId, Micros>,
    /// Where the member last ran, while it may still run there, and when that counts as gone.
    former: Option<(Address, Micros)>,
    /// Whether it stepped down before that was settled.
    gave_way: bool,
    /// The address at which this run last knew the member to have run.
    home: Option<Address>,
}

impl CloneDetector {
    pub fn new(me: MemberId, origin: OriginId, address: Address, held: &FleetState) -> Self {
        let former = held.former_address(me, address).map(|last| (last, Micros::MAX));
        Self {
            me,
            origin,
            came_with: held.holdings_of(me).into_iter().collect(),
            followed: None,
            doubted_at: None,
            cleared: false,
            taken_until: 0,
            refusers: BTreeMap::new(),
            sealable: BTreeMap::new(),
            former,
            gave_way: false,
            home: held.member(me).map(|me| me.member_info.address),
        }
    }

    /// Whether a peer has shown a starting node that its disk was rolled back.
    pub fn is_doubted(&self) -> bool {
        self.doubted_at.is_some()
    }

    /// Whether this run has taken any of the other copy's transactions. A snapshot brings them unasked.
    pub fn has_other_copy(&self, held: &FleetState) -> bool {
        let is_new =
            |origin: &OriginId| *origin != self.origin && !self.came_with.contains_key(origin);
        self.came_with.iter().any(|(origin, version)| held.version(*origin) > *version)
            || held.holdings_of(self.me).iter().any(|(origin, _)| is_new(origin))
    }

    /// Whether a running node should look for a peer that takes its writes.
    pub fn is_refused(&self, now: Micros) -> bool {
        self.doubted_at.is_some() && now >= self.taken_until || self.has_refusers()
    }

    /// Whether any peer refuses this disk's writes. If so, the node may lose its state, and so
    /// counts as no copy.
    pub fn has_refusers(&self) -> bool {
        !self.refusers.is_empty()
    }

    /// Whether a fragment is of the other copy's transactions, and must not be taken yet.
    pub fn bars(&self, fragment: &Fragment, fleet_state: &FleetState) -> bool {
        if self.cleared {
            return false;
        }
        if let Some(held) = fleet_state.origins().get(&fragment.id.origin) {
            return held.member == self.me;
        }
        let first =
            (fragment.id.version == 1).then(|| Txn::decode(fragment.data.clone()).ok()).flatten();
        let control = first.as_ref().and_then(Txn::control);
        matches!(control, Some(Control::Start { member, .. }) if *member == self.me)
    }

    /// Handles another member's summary, and returns whether this disk must discard its state.
    /// `is_start_safe` says that a member with a current disk holds this run's start.
    pub fn on_summary(
        &mut self,
        now: Micros,
        (peer, summary): (MemberId, &VersionVector),
        reply: Option<&Reply>,
        (held, trust): (&FleetState, DiskTrust),
        is_start_safe: bool,
    ) -> bool {
        let is_lacked = |(origin, version): &(OriginId, u64)| {
            let followed = self.followed.as_ref().map(|it| it.get(origin).copied().unwrap_or(0));
            *origin != self.origin
                && followed.unwrap_or(held.version(*origin)) < *version
                && !held.is_closed(*origin)
        };
        let is_member = summary.standing != Standing::Outsider;
        let has_other_copy = is_member && reply.is_some_and(|it| it.yours.iter().any(is_lacked));
        let takes_run = is_member && summary.version(self.origin) > 0;
        if let Some(reply) = reply {
            if has_other_copy && !takes_run && reply.lacks > Some(0) {
                let first = self.refusers.values().map(|it| it.0).min().unwrap_or(now);
                self.refusers.insert(peer, (first, now));
            } else {
                self.refusers.remove(&peer);
            }
            self.cleared |= has_other_copy
                && reply.lacks == Some(0)
                && !self.has_refusers()
                && held.has_started(self.me)
                && (self.followed.is_none() || is_start_safe);
        }
        if takes_run {
            (self.doubted_at, self.taken_until) = (None, now + TAKEN);
            // The start that ended this run may be in no log any more.
            return reply.and_then(|it| it.newest).is_some_and(|newest| newest != self.origin);
        }
        if reply.is_some() {
            self.on_contact(now);
        }
        // An earlier run may have branched off, and then fetched all that the other copy wrote.
        let last_known = reply.and_then(|it| it.newest).zip(self.sealable.get(&peer));
        let is_on_branch = trust == DiskTrust::Vouched
            && is_member
            && self.followed.is_some()
            && last_known.is_some_and(|(run, sealable)| {
                held.version(run) <= summary.version(run) && held.has_late_branch(run, *sealable)
            });
        if !has_other_copy && !is_on_branch {
            return false;
        }
        if self.followed.is_none() {
            self.doubted_at.get_or_insert(now);
            // An older copy at another address is a clone, whether or not the original answers.
            return self.former.is_some();
        }
        // Of two disks that were both rolled back, one must stay to give the other a snapshot.
        let is_older = |(origin, version): &(_, u64)| summary.version(*origin) < *version;
        let is_in_step = summary.prune_point <= held.prune_point();
        let outranks = self.me < peer && is_in_step && held.holdings_of(peer).iter().any(is_older);
        // The peer may simply not have fetched this run yet. If a seal had excluded an unproven
        // run, the node would have stepped down already.
        let may_fetch = trust == DiskTrust::Vouched || is_in_step && trust.is_proven();
        let patience = if may_fetch { TAKEN } else { REFUSED };
        // A snapshot can take any time, so no timeout ends a run that the peer is sure to take.
        let knows_its_line = reply.and_then(|it| it.newest).is_some_and(|it| held.version(it) > 0);
        if may_fetch
            && knows_its_line
            && let Some(&sealable) = self.sealable.get(&peer)
            && held.will_be_taken_by(|origin| summary.version(origin), sealable)
        {
            self.doubted_at = Some(now);
            self.refusers.entry(peer).and_modify(|(first, _)| *first = now);
            return false;
        }
        let is_untaken =
            now >= self.taken_until.max(*self.doubted_at.get_or_insert(now) + patience);
        let is_taken_in_vain = self.refusers.get(&peer).is_some_and(|it| now >= it.0 + 2 * TAKEN);
        (is_untaken || is_taken_in_vain) && !outranks
    }

    pub fn on_sealable(&mut self, peer: MemberId, point: Micros) {
        self.sealable.insert(peer, point);
    }

    /// This run's start will depend on all of `held`, which settles any earlier doubt.
    pub fn on_starting(&mut self, held: &FleetState, trust: DiskTrust) {
        self.followed = Some(held.holdings_of(self.me).into_iter().collect());
        self.doubted_at = None;
        self.refusers.clear();
        // The peers that cleared it may have been rolled back too.
        self.cleared &= trust.is_vouched();
    }

    /// The address at which the original may still run.
    pub fn former_address(&self) -> Option<Address> {
        self.former.map(|(address, _)| address)
    }

    /// Whether its writes must reach no peer, since they could end a running original's origin.
    pub fn withholds_writes(&self) -> bool {
        self.former.is_some() || self.gave_way
    }

    pub fn on_stepping_down(&mut self) {
        self.gave_way = self.former.take().is_some();
    }

    /// This node is not cut off, so the silence of the earlier address counts from now.
    pub fn on_contact(&mut self, now: Micros) {
        if let Some((_, gone_at)) = &mut self.former {
            *gone_at = (now + FORMER_ADDRESS).min(*gone_at);
        }
    }

    /// A frame in this member's name may be the original's, or one that this disk sent before it moved.
    /// Only an answer to this run shows which.
    pub fn on_own_frame(&mut self, now: Micros, from: Address) {
        if let Some((_, gone_at)) = self.former.as_mut().filter(|it| it.0 == from) {
            *gone_at = (now + FORMER_ADDRESS).max(*gone_at);
        }
    }

    pub fn on_unreachable(&mut self, now: Micros, peer: Address) {
        if let Some((former, gone_at)) = &mut self.former
            && *former == peer
            && *gone_at < Micros::MAX
        {
            *gone_at = (now + UNREACHABLE_ADDRESS).min(*gone_at);
        }
    }

    /// Says whether a starting node has just learned that its member went on at another address.
    pub fn is_left_behind(&self, address: Address, held: &FleetState) -> bool {
        let now = held.member(self.me).map(|me| me.member_info.address);
        self.home.is_some() && now != self.home && now.is_some_and(|now| now != address)
    }

    /// Gives up on the earlier address and on silent refusers, if it is time.
    pub fn tick(&mut self, now: Micros) {
        self.refusers.retain(|_, (_, last)| now < *last + TAKEN);
        self.former.take_if(|(_, gone_at)| *gone_at <= now);
    }

    /// An operator says that the other members are gone.
    pub fn stop_asking(&mut self) {
        self.former = None;
    }
}
