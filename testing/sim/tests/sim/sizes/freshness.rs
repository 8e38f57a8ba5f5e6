//! What stale nodes add to the voters' work.

use meshrow_core::ids::SECOND;
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, World};

use super::{by_seat, crowd};
use crate::stage::{Outcome, Stage};

/// The most positions that one voter gives in the next 10 s.
fn given(world: &mut World) -> Outcome<usize> {
    world.tap = Some(Vec::new());
    world.run(10 * SECOND)?;
    let mut counts = vec![0; world.machines.len()];
    for (host, frame) in world.tap.take().into_iter().flatten() {
        let message = Envelope::decode(&frame).unwrap().message;
        counts[host] += usize::from(matches!(message, Message::Position(_)));
    }
    Ok(by_seat(world).0.iter().map(|host| counts[*host]).max().unwrap())
}

#[test]
fn known_issue_every_stale_node_asks_the_voters() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 5, 10)?;
    let (voters, others) = by_seat(world);
    let calm = given(world)?;
    // A write keeps the others' writers busy for 18 s, and another waits behind it.
    others.iter().for_each(|host| world.machines[*host].writer_speed = Some(1000));
    world.write(voters[0], vec![Upsert(1, 0), Pad(18_000)], Mode::Local);
    world.run(SECOND)?;
    world.commit(voters[0], Upsert(1, 1))?;
    world.run(5 * SECOND)?;
    assert!(others.iter().all(|host| world.staleness(*host) > Some(3 * SECOND)));
    let late = given(world)?;
    println!("a voter gave {late} positions, against {calm} in calm");
    assert!(late > 9 * others.len() && late > 2 * calm);
    Ok(())
}
