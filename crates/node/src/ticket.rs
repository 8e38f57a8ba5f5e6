//! Tickets, which a new node needs once its fleet has evicted a member. This also builds the check
//! that the transport runs on each peer (its *judge*).
//!
//! A ticket is a private Ed25519 key, whose public half is in a decree. A newcomer signs its own
//! node key with it. In return, a member shows a hash of the public half and the member's key. So a
//! newcomer that knows no member's key can tell the fleet from a machine that was evicted before
//! that decree.

use std::fmt;
use std::str::FromStr;

use anyhow::Context;
use meshrow_core::fleet_state::{
    AllowList, Distrust, FORMAT, FleetState, HeldTicket, OLDEST_LINKED_FORMAT, Side,
};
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

/// Reads all that a peer shows: its credentials, its side, and the newest format that its program
/// understands. Version 0.5.0 and earlier end before that, and give `None`.
fn shown_in(bytes: &[u8]) -> Option<(Credentials, Option<Side>, u32)> {
    postcard::from_bytes(bytes).ok()
}

#[derive(Default)]
pub(crate) struct ByAllowList {
    /// `None` if the fleet's secret is enough.
    list: Option<AllowList>,
    fleet_state: FleetState,
    me: MemberId,
    side: Option<Side>,
    /// This node's ticket, unless that is revoked.
    held: Option<TicketKey>,
    credentials: Credentials,
}

impl ByAllowList {
    /// Whether frames that came before this judge may be from peers that must never be heard.
    pub fn is_choosy(&self) -> bool {
        self.list.is_some() || self.has_old_format()
    }

    fn has_old_format(&self) -> bool {
        (1..OLDEST_LINKED_FORMAT).contains(&self.fleet_state.format())
    }

    fn judge_program(&self, understood: u32, side: Option<Side>) -> Result<(), Refusal> {
        // In such a fleet, 0.6.0 would pass this node's words on to releases that cannot read them.
        if understood <= OLDEST_LINKED_FORMAT && self.has_old_format() {
            return Err(Refusal::Outdated);
        }
        // A newcomer is let through, so that the first summary tells it to upgrade.
        match side.filter(|_| understood < self.fleet_state.format()) {
            None => Ok(()),
            // The two must learn of their fork, and an order to give way must get across.
            Some(it) if self.fleet_state.is_retired_across_fork(it) => Ok(()),
            // It could read no other proof of that, and would go on answering.
            Some(it) if self.fleet_state.is_retired(it.member) => {
                Err(Refusal::Retired(it.member.0))
            }
            Some(_) => Err(Refusal::LeftBehind),
        }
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
    let side = fleet_state.side_of(me);
    ByAllowList { list, fleet_state: fleet_state.clone(), me, side, held, credentials }
}

impl Judge for ByAllowList {
    fn credentials(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.credentials, self.side, FORMAT)).expect("they are plain data")
    }

    fn judge(&self, key: PublicKey, shown: &[u8]) -> Result<(), Refusal> {
        let (Credentials { signature, tags }, side, understood) =
            shown_in(shown).ok_or(Refusal::Outdated)?;
        self.judge_program(understood, side)?;
        let Some(list) = &self.list else { return Ok(()) };
        let is_forked = || side.is_some_and(|it| self.fleet_state.is_retired_across_fork(it));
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
        Some(shown_in(credentials)?.1?.member.0)
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::{Control, Decree, MemberInfo};
    use meshrow_core::ids::{OriginId, TxnId};
    use meshrow_core::txn::Txn;

    use super::*;

    fn decree(fleet_state: &mut FleetState, decree: Decree) -> u64 {
        let control = Control::Decree { number: fleet_state.decree_number() + 1, decree };
        fleet_state.apply(&Author::new(OriginId(1)).control(fleet_state, 1, control).unwrap());
        fleet_state.decree_number()
    }

    fn founded(format: u32) -> FleetState {
        let address = ([127, 0, 0, 1], 1).into();
        let member_info =
            MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        let found = Control::Found { fleet: FleetId(7), member: MemberId(1), member_info, format };
        let (id, mut state) = (TxnId { origin: OriginId(1), version: 1 }, FleetState::default());
        state.apply(&Txn::of_control(id, 1, Vec::new(), found));
        state
    }

    #[test]
    fn the_previous_release_is_heard_only_at_format_6_and_earlier_ones_never() {
        use Refusal::{LeftBehind, Outdated};
        let (key, none) = (PublicKey([2; 32]), Credentials::default());
        let side = founded(6).side_of(MemberId(1));
        let fourth = postcard::to_stdvec(&none).unwrap();
        let fifth = postcard::to_stdvec(&(&none, side)).unwrap();
        let [sixth, newcomer] =
            [side, None].map(|it| postcard::to_stdvec(&(&none, it, 6u32)).unwrap());
        let ours = judge(&founded(3), (MemberId(1), key), None).credentials();
        let verdicts = |state: &FleetState| {
            let judge = judge(state, (MemberId(3), PublicKey([1; 32])), None);
            assert_eq!(judge.judge(key, &ours), Ok(()));
            assert_eq!(
                [&fifth[..], &fourth, &[]].map(|it| judge.judge(key, it)),
                [Err(Outdated); 3]
            );
            [&sixth, &newcomer].map(|it| judge.judge(key, it))
        };
        assert_eq!(verdicts(&FleetState::default()), [Ok(()); 2]);
        (1..6).for_each(|format| assert_eq!(verdicts(&founded(format)), [Err(Outdated); 2]));
        assert_eq!(verdicts(&founded(6)), [Ok(()); 2]);

        let mut state = founded(6);
        decree(&mut state, Decree::Format(7));
        assert_eq!(verdicts(&state), [Err(LeftBehind), Ok(())]);
        decree(&mut state, Decree::Retire { member: MemberId(1), heir: MemberId(3) });
        assert_eq!(verdicts(&state), [Err(Refusal::Retired(1)), Ok(())]);
    }

    #[test]
    fn a_ticket_introduces_its_holder_and_the_fleet_to_each_other_and_nobody_else() {
        let (empty, mut state) = (FleetState::default(), founded(FORMAT));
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
