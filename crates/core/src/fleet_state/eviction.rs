//! Members' keys, and whom a node talks to once the fleet has evicted a member.
//!
//! An evicted machine keeps the fleet's secret, and can make any number of new keys. So from the first
//! eviction on, a peer needs a member's key or a ticket. `journal/eviction.md` gives the reasons.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::FleetState;
use crate::ids::{FleetId, HlcTimestamp, MemberId, NodeKey, TicketKey};

/// A handshake has a few bytes for each.
pub const MAX_TICKETS: usize = 8;

/// Each member's latest key, with the transaction that named it. It stays while its member's
/// retirement is remembered, so that a node which returns can be told of that.
pub(super) type Keys = BTreeMap<MemberId, (HlcTimestamp, NodeKey)>;

/// What the decrees say from the first eviction on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Evictions {
    /// The number of the latest.
    latest: u64,
    members: BTreeSet<MemberId>,
    tickets: Vec<TicketKey>,
}

/// The ticket that a node was given.
#[derive(Clone, Copy, Debug)]
pub struct HeldTicket {
    pub fleet: FleetId,
    /// The number of the decree that issued it.
    pub decree: u64,
    pub key: TicketKey,
}

/// Why a node does not talk to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Distrust {
    /// Its key is no member's, and it has no valid ticket.
    Unknown,
    /// Its key was this member's, and it has no valid ticket.
    Retired(MemberId),
    Evicted,
    /// The node itself is evicted, so it talks to nobody.
    SelfEvicted,
}

/// Whom a node talks to, where the fleet's secret is not enough.
#[derive(Debug)]
pub struct AllowList {
    is_evicted: bool,
    keys: BTreeMap<NodeKey, Result<(), Distrust>>,
    tickets: Vec<TicketKey>,
}

impl AllowList {
    /// The tickets whose holders it talks to.
    pub fn tickets(&self) -> &[TicketKey] {
        &self.tickets
    }

    /// `is_vouched` says whether the peer holds one of the [tickets](Self::tickets), or knows of the
    /// one among them that this node holds. No machine that was evicted before it was issued does.
    pub fn judge(&self, key: NodeKey, is_vouched: impl Fn() -> bool) -> Result<(), Distrust> {
        match self.keys.get(&key).copied().unwrap_or(Err(Distrust::Unknown)) {
            _ if self.is_evicted => Err(Distrust::SelfEvicted),
            Err(Distrust::Unknown | Distrust::Retired(_)) if is_vouched() => Ok(()),
            verdict => verdict,
        }
    }
}

impl FleetState {
    pub fn key_of(&self, member: MemberId) -> Option<NodeKey> {
        self.keys.get(&member).map(|(_, key)| *key)
    }

    /// Whether a member has yet to tell the fleet that this is its key.
    pub fn awaits_key(&self, member: MemberId, key: NodeKey) -> bool {
        self.has_format_4() && self.key_of(member) != Some(key)
    }

    pub fn is_evicted(&self, member: MemberId) -> bool {
        self.decreed.evictions.as_ref().is_some_and(|it| it.members.contains(&member))
    }

    /// The members that are retired and not evicted, the latest first. Each has its name, unless the
    /// fleet dropped that before format 5.
    pub fn merely_retired(&self) -> Vec<(MemberId, Option<&str>)> {
        let mut retired = Vec::from_iter(&self.decreed.retired);
        retired.retain(|(id, _)| !self.is_evicted(**id));
        retired.sort_by_key(|(_, number)| std::cmp::Reverse(**number));
        let name_of = |id| {
            let name = self.members.get(id).map(|it| &it.member_info.name);
            name.or(self.decreed.former_names.get(id)).map(String::as_str)
        };
        retired.into_iter().map(|(id, _)| (*id, name_of(id))).collect()
    }

    /// So that an operator can still evict them by name.
    pub(super) fn keep_names_of_retired(&mut self) {
        if self.has_format_5() {
            let retired = self.members.iter().filter(|(id, _)| self.is_retired(**id));
            let names = Vec::from_iter(retired.map(|(id, it)| (*id, it.member_info.name.clone())));
            self.decreed.former_names.extend(names);
        }
    }

    /// The number of that decree, or zero before any.
    pub fn latest_eviction(&self) -> u64 {
        self.decreed.evictions.as_ref().map_or(0, |it| it.latest)
    }

    /// The valid tickets, or `None` while the fleet has evicted nobody.
    pub fn tickets(&self) -> Option<&[TicketKey]> {
        self.decreed.evictions.as_ref().map(|it| &it.tickets[..])
    }

    /// That of the node with this key and ticket, or `None` if the fleet's secret is enough for it.
    pub fn allow_list(&self, own: NodeKey, ticket: Option<HeldTicket>) -> Option<AllowList> {
        // Such a ticket is news of an eviction. Once its decree is here, only the decrees count,
        // since a later eviction may have revoked it.
        let is_ours = |it: &HeldTicket| self.is_empty() || it.fleet == self.fleet;
        let ahead = ticket.filter(|it| is_ours(it) && it.decree > self.decree_number());
        if self.decreed.evictions.is_none() && ahead.is_none() {
            return None;
        }
        // Members share a key if one's disk has become the other. The last one here counts.
        let mut keys = Vec::from_iter(self.keys.iter().map(|(&member, &(stamp, key))| {
            let (rank, verdict) = if self.is_evicted(member) {
                (2, Err(Distrust::Evicted))
            } else if self.is_retired(member) {
                (0, Err(Distrust::Retired(member)))
            } else {
                (1, Ok(()))
            };
            ((rank, stamp), key, verdict)
        }));
        keys.sort_by_key(|(order, ..)| *order);
        let keys: BTreeMap<_, _> =
            keys.into_iter().map(|(_, key, verdict)| (key, verdict)).collect();
        let tickets = self.tickets().into_iter().flatten().copied().chain(ahead.map(|it| it.key));
        let is_evicted = keys.get(&own) == Some(&Err(Distrust::Evicted));
        Some(AllowList { is_evicted, keys, tickets: tickets.collect() })
    }

    /// The transactions that a node must hold before an eviction, or it would shut out members.
    pub(crate) fn unsealed_keys(&self) -> impl Iterator<Item = HlcTimestamp> {
        let current = self.keys.iter().filter(|(member, _)| !self.is_retired(**member));
        current.map(|(_, (stamp, _))| *stamp).filter(|stamp| stamp.time > self.prune_point())
    }

    pub(super) fn note_key(&mut self, member: MemberId, named: (HlcTimestamp, NodeKey)) {
        let known = self.keys.entry(member).or_insert(named);
        *known = named.max(*known);
    }

    /// The evicted machine may have been given any ticket.
    pub(super) fn evict(&mut self, member: MemberId) {
        let evictions = self.decreed.evictions.get_or_insert_default();
        evictions.latest = self.decreed.number;
        evictions.members.insert(member);
        evictions.tickets.clear();
    }

    pub(super) fn allows_ticket(&self, key: TicketKey, revokes_others: bool) -> bool {
        let has_room = |valid: &[TicketKey]| revokes_others || valid.len() < MAX_TICKETS;
        self.tickets().is_some_and(|valid| has_room(valid) && !valid.contains(&key))
    }

    pub(super) fn issue_ticket(&mut self, key: TicketKey, revokes_others: bool) {
        let tickets = &mut self.decreed.evictions.get_or_insert_default().tickets;
        tickets.retain(|_| !revokes_others);
        tickets.push(key);
    }

    /// Drops the keys and names of members whose retirement is forgotten. They are then merely unknown.
    pub(super) fn forget_keys(&mut self) {
        let (members, retired) = (&self.members, &self.decreed.retired);
        self.keys.retain(|id, _| members.contains_key(id) || retired.contains_key(id));
        self.decreed.former_names.retain(|id, _| retired.contains_key(id));
        if let Some(evictions) = &mut self.decreed.evictions {
            evictions.members.retain(|id| retired.contains_key(id));
        }
    }
}
