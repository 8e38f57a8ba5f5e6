//! Pushes from outside an engine's fleet.

use meshrow_core::author::Author;
use meshrow_core::control::Card;
use meshrow_core::engine::{Boot, Engine, Event, Now, REPLACED_GRACE};
use meshrow_core::ids::{FleetId, MemberId, OriginId, SECOND, TxnId};
use meshrow_core::ledger::Ledger;
use meshrow_core::overlay::Overlay;
use meshrow_core::replica::mark::Assurance;
use meshrow_core::txn::Txn;
use meshrow_core::wire::{Envelope, Message};

use crate::fleet::addr;

const NOW: Now = Now { steady: SECOND, wall: SECOND };

/// How many pushed transactions the founder of fleet 1 takes from a sender that names `fleet`.
fn pushes_taken(fleet: FleetId) -> u64 {
    let card = Card { name: "a".into(), region: "r".into(), address: addr(0), http: String::new() };
    let (member, mut ledger) = (MemberId(1), Ledger::default());
    ledger.apply(&Author::new(OriginId(1)).found(NOW.wall, FleetId(1), member, card.clone()));
    let boot = Boot {
        member,
        origin: OriginId(2),
        card,
        ledger,
        vote: None,
        seeds: Vec::new(),
        replaced_grace: REPLACED_GRACE,
        waits_for_voters: false,
        assurance: Assurance::Operator,
        former_member: None,
        seed: 1,
    };
    let mut engine = Engine::new(boot, NOW);

    let mut sender = Overlay::new(addr(1), "r", 1, NOW.steady);
    sender.set_roster([0, 1].map(|node| (addr(node), "r".into())).into());
    let txn = Txn::of_rows(TxnId { origin: OriginId(3), version: 2 }, 1, Vec::new(), "x".into());
    txn.pieces(0).for_each(|piece| sender.broadcast(NOW.steady, piece));
    sender.tick(NOW.steady, NOW.wall);
    for (_, message) in sender.take_outgoing() {
        let envelope = Envelope { fleet, member: MemberId(2), message: Message::Overlay(message) };
        engine.handle(NOW, Event::Frame { from: addr(1), frame: envelope.encode() });
    }
    engine.status().pushes
}

#[test]
fn only_a_node_of_the_same_fleet_can_push() {
    assert_eq!([FleetId(1), FleetId(2), FleetId::default()].map(pushes_taken), [1, 0, 0]);
}
