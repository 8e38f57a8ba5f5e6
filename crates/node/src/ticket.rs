//! Tickets, which a new node needs once its fleet has evicted a member. This also builds the check
//! that the transport runs on each peer (its *judge*).
//!
//! A ticket is a private Ed25519 key, whose public half is in a decree. A newcomer signs its own
//! node key with it. In return, a member shows a hash of the public half and the member's key. So a
//! newcomer that knows no member's key can tell the fleet from a machine that was evicted before
//! that decree.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::Context;
use meshrow_core::fleet_state::{AllowList, Distrust, FleetState, HeldTicket, Side};
use meshrow_core::ids::{FleetId, MemberId, NodeKey, TicketKey};
use meshrow_net::{Judge, PublicKey, Refusal};
use ring::hmac;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

const PREFIX: &str = "ticket";

#[derive(Clone)]
pub(crate) struct Ticket {
    pub fleet: FleetId,
    /// The number of the decree that issued it.
    pub decree: u64,
    seed: [u8; 32],
}

impl Ticket {
    /// One that has yet to be decreed.
    pub fn generate(fleet: FleetId) -> Result<Self, ring::error::Unspecified> {
        let seed = ring::rand::generate(&ring::rand::SystemRandom::new())?.expose();
        Ok(Self { fleet, decree: 0, seed })
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.seed).expect("any 32 bytes are a seed")
    }

    pub fn key(&self) -> TicketKey {
        TicketKey(self.pair().public_key().as_ref().try_into().expect("it has 32 bytes"))
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}-{}-{}-{}", self.fleet, self.decree, hex::encode(self.seed))
    }
}

impl FromStr for Ticket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = || match Vec::from_iter(text.trim().split('-'))[..] {
            [PREFIX, fleet, decree, seed] => Some(Self {
                fleet: fleet.parse().ok()?,
                decree: decree.parse().ok()?,
                seed: hex::decode(seed).ok()?.try_into().ok()?,
            }),
            _ => None,
        };
        parse().context("the ticket is not one that `meshrow member ticket` printed")
    }
}

type Tag = [u8; 16];

/// What a node shows in a handshake. All of it is bound to its key, so no other can use it.
#[derive(Default, Serialize, Deserialize)]
struct Credentials {
    /// By its ticket, or empty.
    signature: Vec<u8>,
    /// One for each ticket that it knows of.
    tags: Vec<Tag>,
}

fn tag(ticket: TicketKey, node: PublicKey) -> Tag {
    let hash = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &ticket.0), &node.0);
    *hash.as_ref().first_chunk().expect("SHA-256 is longer")
}

#[derive(Default)]
pub(crate) struct ByAllowList {
    /// Retired members that are refused if they run version 0.4.0, whatever the list says.
    pub outdated: BTreeMap<NodeKey, MemberId>,
    /// With the fleet state that it comes from. `None` if the fleet's secret is enough.
    list: Option<(AllowList, FleetState)>,
    me: MemberId,
    /// It follows the credentials, where version 0.4.0 does not look.
    side: Option<Side>,
    /// This node's ticket, unless that is revoked.
    held: Option<TicketKey>,
    credentials: Credentials,
}

impl ByAllowList {
    pub fn has_list(&self) -> bool {
        self.list.is_some()
    }
}

/// The judge for the member with this key and ticket.
pub(crate) fn judge(
    fleet_state: &FleetState,
    (me, own): (MemberId, PublicKey),
    ticket: Option<&Ticket>,
) -> ByAllowList {
    let held = ticket.map(|it| HeldTicket { fleet: it.fleet, decree: it.decree, key: it.key() });
    let list = fleet_state.allow_list(NodeKey(own.0), held);
    let tickets = list.as_ref().map(AllowList::tickets).unwrap_or_default();
    let credentials = Credentials {
        signature: ticket.map(|it| it.pair().sign(&own.0).as_ref().to_vec()).unwrap_or_default(),
        tags: tickets.iter().map(|ticket| tag(*ticket, own)).collect(),
    };
    let held = held.map(|it| it.key).filter(|key| tickets.contains(key));
    let list = list.map(|list| (list, fleet_state.clone()));
    ByAllowList {
        list,
        me,
        side: fleet_state.side_of(me),
        held,
        credentials,
        outdated: BTreeMap::new(),
    }
}

impl Judge for ByAllowList {
    fn credentials(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.credentials, self.side)).expect("they are plain data")
    }

    fn judge(&self, key: PublicKey, credentials: &[u8]) -> Result<(), Refusal> {
        let (Credentials { signature, tags }, side) =
            postcard::take_from_bytes(credentials).unwrap_or_default();
        // Later versions have at least a byte there.
        if let Some(member) = self.outdated.get(&NodeKey(key.0)).filter(|_| side.is_empty()) {
            return Err(Refusal::Retired(member.0));
        }
        let Some((list, fleet_state)) = &self.list else { return Ok(()) };
        let is_forked = || {
            let side: Option<Side> = postcard::from_bytes(side).unwrap_or_default();
            side.is_some_and(|it| fleet_state.is_retired_across_fork(it))
        };
        let is_vouched = || {
            let knows = |ticket| tags.iter().any(|it| it.ct_eq(&tag(ticket, key)).into());
            let holds = |ticket: &TicketKey| {
                UnparsedPublicKey::new(&ED25519, ticket.0).verify(&key.0, &signature).is_ok()
            };
            self.held.is_some_and(knows) || list.tickets().iter().any(holds)
        };
        list.judge(NodeKey(key.0), is_vouched).map_err(|distrust| match distrust {
            Distrust::Unknown => Refusal::Unknown,
            Distrust::Retired(_) if is_forked() => Refusal::Forked(self.me.0),
            Distrust::Retired(member) => Refusal::Retired(member.0),
            Distrust::Evicted => Refusal::Evicted,
            Distrust::SelfEvicted => Refusal::SelfEvicted,
        })
    }

    fn member_in(&self, credentials: &[u8]) -> Option<u64> {
        let (_, side): (Credentials, Option<Side>) = postcard::from_bytes(credentials).ok()?;
        side.map(|it| it.member.0)
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::{Control, Decree, MemberInfo};
    use meshrow_core::ids::OriginId;

    use super::*;

    fn decree(fleet_state: &mut FleetState, decree: Decree) -> u64 {
        let control = Control::Decree { number: fleet_state.decree_number() + 1, decree };
        fleet_state.apply(&Author::new(OriginId(1)).control(fleet_state, 1, control).unwrap());
        fleet_state.decree_number()
    }

    #[test]
    fn a_ticket_introduces_its_holder_and_the_fleet_to_each_other_and_nobody_else() {
        let address = ([127, 0, 0, 1], 1).into();
        let info = MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        let (empty, mut state) = (FleetState::default(), FleetState::default());
        state.apply(&Author::new(OriginId(1)).found(1, FleetId(7), MemberId(1), info));
        let eviction = |member| Decree::Evict { member: MemberId(member), heir: MemberId(1) };
        decree(&mut state, eviction(2));
        let (before, mut ticket) = (state.clone(), Ticket::generate(FleetId(7)).unwrap());
        ticket.decree =
            decree(&mut state, Decree::Ticket { key: ticket.key(), revokes_others: false });
        let ticket: Ticket = format!(" {ticket}\r\n").parse().unwrap();

        let node = |state: &FleetState, key, ticket| {
            (PublicKey([key; 32]), judge(state, (MemberId(1), PublicKey([key; 32])), ticket))
        };
        type Party = (PublicKey, ByAllowList);
        let trusts =
            |one: &Party, other: &Party| one.1.judge(other.0, &other.1.credentials()).is_ok();
        let (member, newcomer) = (node(&state, 1, None), node(&empty, 3, Some(&ticket)));
        assert!(trusts(&member, &newcomer) && trusts(&newcomer, &member));

        let evicted = node(&before, 2, None);
        assert!(!trusts(&member, &evicted) && !trusts(&newcomer, &evicted));
        assert!(member.1.judge(evicted.0, &newcomer.1.credentials()).is_err());
        assert!(newcomer.1.judge(evicted.0, &member.1.credentials()).is_err());
        // All that a member stores admits no other key.
        assert!(!trusts(&member, &node(&state, 4, None)));

        decree(&mut state, eviction(5));
        assert!(!trusts(&node(&state, 1, None), &newcomer));
        assert!(!trusts(&node(&state, 1, Some(&ticket)), &newcomer));
    }
}
