//! Neighbours in a large fleet abridge their summaries.

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{OriginId, SECOND};
use meshrow_core::wire::abridged::WORTH_ABRIDGING;
use meshrow_core::wire::{Envelope, Message, Purpose, Reply, Standing, Tag, VersionVector};
use meshrow_sim::network::Host;
use meshrow_sim::world::{Settings, World};

use crate::stage::{Outcome, Stage};

const ASKER: Host = 10;
const PEER: Host = 11;

/// The summaries and their refusals that were sent in a second after `first`, each with its sender.
fn exchanged(world: &mut World, first: Option<Message>) -> Outcome<Vec<(Host, &'static str)>> {
    world.tap = Some(Vec::new());
    if let Some(message) = first {
        let (fleet, member) = (world.disk(ASKER).fleet_state.fleet(), world.disk(ASKER).member);
        world.inject(ASKER, PEER, Envelope { fleet, member, message }.encode());
    }
    world.run(SECOND)?;
    let kind = |frame: &[u8]| match Envelope::decode(frame).unwrap().message {
        Message::Abridged { ask: Some(_), .. } => Some("abridged question"),
        Message::Abridged { .. } => Some("abridged answer"),
        Message::AskInFull => Some("refusal"),
        Message::VersionVector { ask: Some(_), .. } => Some("question"),
        Message::VersionVector { .. } => Some("answer"),
        _ => None,
    };
    let sent = world.tap.take().into_iter().flatten();
    Ok(sent.filter_map(|(host, frame)| Some((host, kind(&frame)?))).collect())
}

#[test]
fn summaries_are_abridged_and_one_that_cannot_be_restored_is_sent_in_full() -> Outcome {
    let places = meshrow_geo::regions()[..5].iter().cycle().take(WORTH_ABRIDGING);
    let world = &mut World::new(0, Settings { seeds: 3, ..Settings::default() }, places);
    world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
    world.run(10 * SECOND)?;
    let usual = exchanged(world, None)?;
    assert!(usual.iter().any(|(_, kind)| *kind == "abridged answer"), "{usual:?}");
    assert!(usual.iter().all(|(_, kind)| kind.starts_with("abridged")), "{usual:?}");

    let empty = VersionVector::of(&FleetState::default(), Standing::Ready);
    let strange = || VersionVector { held: vec![(OriginId(1), 1)], ..empty.clone() }.into();
    let tag = Tag::new(Default::default(), Purpose::Routine);
    let question = Message::Abridged { summary: strange(), ask: Some(tag), reply: None };
    let answer = Message::Abridged { summary: strange(), ask: None, reply: Some(Reply::bare(tag)) };
    for (first, expected) in [
        (question, &[(PEER, "refusal"), (ASKER, "question"), (PEER, "answer")][..]),
        (answer, &[(PEER, "question"), (ASKER, "answer")]),
    ] {
        let mut sent = exchanged(world, Some(first))?;
        sent.retain(|(_, kind)| !kind.starts_with("abridged"));
        assert_eq!(sent, expected);
    }
    Ok(())
}
