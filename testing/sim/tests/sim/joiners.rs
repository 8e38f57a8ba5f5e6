//! A node that joins replays no row that was written before it came, since that may be deleted.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::overlay;
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Settings, World};

use crate::jams::snapshots;
use crate::stage::{Outcome, SEEDS, Stage};

fn just_founded(seed: u64) -> Outcome<World> {
    let mut world = World::new(seed, Settings::default(), vec![&meshrow_geo::regions()[0]]);
    world.just_until(|world| !world.disk(0).fleet_state.is_empty())?;
    world.run(100 * MILLI)?;
    Ok(world)
}

fn write_and_delete(world: &mut World) -> Outcome {
    world.commit(0, Upsert(1, 1))?;
    world.commit(0, Delete(1, 1)).map(drop)
}

fn assert_joins_by_snapshot(world: &mut World, joiner: Host, case: &str) -> Outcome {
    world.just_until(|world| world.disk(joiner).fleet_state.has_had_rows())?;
    assert_eq!(snapshots(world), 1, "{case}: it has replayed rows");
    world.until("answering", |world| world.answers(joiner))?;
    world.settle().map(drop)
}

#[test]
fn a_node_that_joins_after_a_write_and_before_the_first_seal_takes_a_snapshot() -> Outcome {
    (0..SEEDS).try_for_each(|seed| {
        let world = &mut just_founded(seed)?;
        write_and_delete(world)?;
        assert_eq!(world.disk(0).fleet_state.prune_point(), 0);
        let joiner = world.add_host();
        world.boot(joiner);
        assert_joins_by_snapshot(world, joiner, &format!("seed {seed}"))
    })
}

/// The joiner is far away, so for several of these starts the seal falls between a summary, which
/// shows none, and the pull that follows it.
#[test]
fn a_node_that_joins_as_the_first_seal_passes_takes_a_snapshot() -> Outcome {
    (0..60).try_for_each(|step| {
        let world = &mut just_founded(step)?;
        write_and_delete(world)?;
        world.run(step * 25 * MILLI)?;
        let joiner = world.add_machine(&meshrow_geo::regions()[1]);
        world.boot(joiner);
        assert_joins_by_snapshot(world, joiner, &format!("step {step}"))
    })
}

/// The joiner replays the founding from a member that is cut off from the only voter's rows. The cut
/// heals after `meanwhile`.
fn first_meet_a_member_with_no_rows(meanwhile: impl Fn(&mut World, Host)) -> Outcome {
    (0..SEEDS).try_for_each(|seed| {
        let world = &mut just_founded(seed)?;
        let (stale, joiner) = (world.add_host(), world.add_host());
        world.start(stale)?;
        let cut = world.isolate(&[0]);
        write_and_delete(world)?;
        world.boot(joiner);
        world.run(5 * SECOND)?;
        assert!(!world.disk(joiner).fleet_state.is_empty(), "seed {seed}: it has replayed nothing");
        meanwhile(world, joiner);
        world.network.heal(cut);
        assert_joins_by_snapshot(world, joiner, &format!("seed {seed}"))
    })
}

#[test]
fn a_joiner_that_first_meets_a_member_with_no_rows_still_takes_a_snapshot() -> Outcome {
    first_meet_a_member_with_no_rows(|_, _| {})
}

#[test]
fn a_joiner_that_restarts_after_a_partial_replay_still_takes_a_snapshot() -> Outcome {
    first_meet_a_member_with_no_rows(|world, joiner| {
        world.kill(joiner);
        world.boot(joiner);
    })
}

/// Hundreds may do so at once, and their seeds' link must also carry the snapshots.
#[test]
fn a_joiner_that_waits_long_for_its_snapshot_asks_its_seeds_little() -> Outcome {
    (0..SEEDS).try_for_each(|seed| {
        let settings = Settings { seeds: 3, ..Settings::default() };
        let world = &mut World::new(seed, settings, vec![&meshrow_geo::regions()[0]; 3]);
        world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
        write_and_delete(world)?;
        let joiner = world.add_machine(&meshrow_geo::regions()[1]);
        world.settings.transfer = 10_000 * SECOND;
        world.boot(joiner);
        world.run(10 * SECOND)?;
        world.tap = Some(Vec::new());
        world.run(20 * SECOND)?;
        let mut sent = [0; 3];
        for (_, frame) in world.tap.take().into_iter().flatten().filter(|it| it.0 == joiner) {
            match Envelope::decode(&frame).unwrap().message {
                Message::VersionVector { ask: Some(_), .. } => sent[0] += 1,
                Message::Join(_) => sent[1] += 1,
                Message::Overlay(overlay::Message::Rumours { answer: true, .. }) => sent[2] += 1,
                _ => {}
            }
        }
        assert!(!world.answers(joiner), "seed {seed}: the snapshot was too quick");
        assert!(sent.iter().all(|it| *it < 40), "seed {seed}: {sent:?} in 20 s");
        Ok(())
    })
}
