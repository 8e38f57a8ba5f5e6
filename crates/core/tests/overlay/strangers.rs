//! Peers that are outside an engine's fleet, or on another side of it.

use meshrow_core::control::{Control, MemberInfo};
use meshrow_core::engine::{Action, Boot, Engine, Event, Now, REPLACED_GRACE, TOO_OLD};
use meshrow_core::fleet_state::{FORMAT, FleetState};
use meshrow_core::ids::{FleetId, MemberId, OriginId, SECOND, TxnId};
use meshrow_core::overlay::Overlay;
use meshrow_core::replica::mark::Assurance;
use meshrow_core::txn::Txn;
use meshrow_core::wire::{Envelope, Message, Purpose, Standing, Tag, VersionVector};

use crate::fleet::addr;

const NOW: Now = Now { steady: SECOND, wall: SECOND };

/// The founder of fleet 1.
fn founder(format: u32) -> Engine {
    let member_info =
        MemberInfo { name: "a".into(), region: "r".into(), address: addr(0), http: String::new() };
    let (member, mut fleet_state) = (MemberId(1), FleetState::default());
    let found =
        Control::Found { fleet: FleetId(1), member, member_info: member_info.clone(), format };
    let id = TxnId { origin: OriginId(1), version: 1 };
    fleet_state.apply(&Txn::of_control(id, NOW.wall, Vec::new(), found));
    let boot = Boot {
        key: None,
        member,
        origin: OriginId(2),
        member_info,
        fleet_state,
        vote: None,
        seeds: Vec::new(),
        replaced_grace: REPLACED_GRACE,
        silence_limit: None,
        waits_for_voters: false,
        assurance: Assurance::Operator(None),
        shown_elsewhere: None,
        former_member: None,
        seed: 1,
    };
    Engine::new(boot, NOW)
}

/// How many pushed transactions the founder takes from a sender that names `fleet`.
fn pushes_taken(fleet: FleetId) -> u64 {
    let mut engine = founder(FORMAT);
    let mut sender = Overlay::new(addr(1), "r", 1, NOW.steady);
    sender.set_roster([0, 1].map(|node| (addr(node), "r".into())).into());
    let txn = Txn::of_rows(TxnId { origin: OriginId(3), version: 2 }, 1, Vec::new(), "x".into());
    txn.fragments(0).for_each(|fragment| sender.broadcast(NOW.steady, fragment));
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

#[test]
fn a_summary_of_an_older_format_is_refused_and_a_node_never_sends_one() {
    let answers_to = |own, format, held: &[_]| {
        let mut engine = founder(own);
        while engine.poll().is_some() {}
        let empty = VersionVector::of(&FleetState::default(), Standing::Ready);
        let summary = VersionVector { format, held: held.to_vec(), ..empty };
        let ask = Some(Tag::new(OriginId(3), Purpose::Exchange));
        let message = Message::VersionVector { summary, ask, reply: None };
        let frame = Envelope { fleet: FleetId(1), member: MemberId(2), message }.encode();
        engine.handle(NOW, Event::Frame { from: addr(1), frame });
        let answers = std::iter::from_fn(|| engine.poll()).filter_map(|action| match action {
            Action::Rejected { reason, .. } => Some(Err(reason)),
            Action::Send { frame, .. } => match Envelope::decode(&frame).unwrap().message {
                Message::VersionVector { summary, reply: Some(_), .. } => Some(Ok(summary.format)),
                _ => None,
            },
            _ => None,
        });
        answers.collect::<Vec<_>>()
    };
    for own in 1..=FORMAT {
        let held = &[(OriginId(3), 1)];
        for format in 1..6 {
            assert_eq!(answers_to(own, format, held), [Err(TOO_OLD)]);
        }
        for format in 6..=FORMAT {
            assert_eq!(answers_to(own, format, held), [Ok(own.max(6))]);
        }
        // An empty node of 0.6.0.
        assert_eq!(answers_to(own, 5, &[]), [Ok(own.max(6))]);
    }
}
