//! A region returns with more than the logs keep, and nodes fail while its changes spread.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::transfer::Message as Transfer;
use meshrow_core::wire::{Channel, Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, Stage};

const REGIONS: usize = 8;
const AWAY: [Host; 2] = [REGIONS - 1, 2 * REGIONS - 1];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Cut,
}

/// Whoever first sends such a message fails at that moment.
#[derive(Clone, Copy, Debug)]
enum Step {
    /// A receiver, to whose region the donor will send others.
    Asks,
    /// A donor, or a node that passes its image on.
    GivesPlace,
    Offers,
    SendsChunk,
    Relays,
    /// A receiver that has stored a chunk.
    Stores,
}

impl Step {
    fn is_taken(self, host: Host, message: &Transfer) -> bool {
        match (self, message) {
            (Self::Asks, Transfer::Ask(ask)) => ask.far && !AWAY.contains(&host),
            (Self::GivesPlace, Transfer::Elsewhere { far, .. }) => !far.is_empty(),
            (Self::Offers, Transfer::Offer(_)) => true,
            (Self::SendsChunk, Transfer::Chunk { .. }) => AWAY.contains(&host),
            (Self::Relays, Transfer::Chunk { .. }) => !AWAY.contains(&host),
            (Self::Stores, Transfer::Fetch { have, .. }) => *have > 0,
            _ => false,
        }
    }

    fn taken_by(self, world: &World) -> Option<Host> {
        let is_it = |(host, frame): &&(Host, bytes::Bytes)| match Envelope::decode(frame)
            .unwrap()
            .message
        {
            Message::Host(Channel::Transfer, payload) => {
                self.is_taken(*host, &postcard::from_bytes(&payload).unwrap())
            }
            _ => false,
        };
        world.tap.iter().flatten().find(is_it).map(|(host, _)| *host)
    }
}

/// Gives the time from the fault's end until all hold all.
fn reunite(world: &mut World, step: Step, fault: Fault) -> Outcome<Micros> {
    world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
    let apart = world.isolate(&AWAY);
    for round in 0..80 {
        for host in [0, AWAY[0]] {
            world.write(host, vec![Upsert(1, (host as i64 + round) % 8)], Mode::Local);
        }
        world.run(60 * MILLI)?;
    }
    let writes = Vec::from_iter(world.history.writes.keys().copied());
    world.network.heal(apart);
    // Its push shows every node the gap at once.
    world.write(AWAY[0], vec![Upsert(1, 0)], Mode::Local);
    let healed = world.now();
    let victim = loop {
        world.tap = Some(Vec::new());
        world.run(MILLI)?;
        if let Some(host) = step.taken_by(world) {
            break host;
        }
        assert!(world.now() < healed + 30 * SECOND, "nobody took the step {step:?}");
    };
    world.tap = None;
    match fault {
        Fault::Kill => world.crash(victim),
        Fault::Pause => world.pause(victim),
        Fault::Cut => _ = world.isolate(&[victim]),
    }
    world.run(6 * SECOND)?;
    world.heal();
    let began = world.now();
    let holds_all = |world: &World, host| {
        world.answers(host) && writes.iter().all(|it| world.disk(host).fleet_state.holds(*it))
    };
    world.until("merged", |world| world.hosts().all(|host| holds_all(world, host)))?;
    Ok(world.now() - began)
}

fn at_every_step(fault: Fault) {
    use Step::{Asks, GivesPlace, Offers, Relays, SendsChunk, Stores};
    let settings = Settings {
        log_limit: 70,
        log_travels_with_snapshot: false,
        transfer: 3 * SECOND,
        ..Settings::default()
    };
    for (seed, step) in (0..).zip([Asks, GivesPlace, Offers, SendsChunk, Relays, Stores]) {
        let places = meshrow_geo::regions()[..REGIONS].iter().cycle().take(2 * REGIONS);
        let mut world = World::new(seed, settings.clone(), places);
        let took = reunite(&mut world, step, fault).unwrap_or_else(|it| panic!("{step:?}: {it}"));
        assert!(took < 15 * SECOND, "{step:?}: they took {took} µs");
    }
}

#[test]
fn a_donor_or_a_receiver_is_killed_at_any_step() {
    at_every_step(Fault::Kill);
}

#[test]
fn a_donor_or_a_receiver_is_paused_at_any_step() {
    at_every_step(Fault::Pause);
}

#[test]
fn a_donor_or_a_receiver_is_cut_off_at_any_step() {
    at_every_step(Fault::Cut);
}
