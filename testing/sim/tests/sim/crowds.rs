//! What a fault costs a node as the fleet grows. It should stay level, and these show where it does not.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::jams::snapshots;
use crate::stage::{Outcome, Stage};

/// A settled fleet with `each` nodes in each region.
fn crowd(seed: u64, regions: usize, each: usize) -> Outcome<World> {
    let places = meshrow_geo::regions()[..regions].iter().flat_map(|it| vec![it; each]);
    let settings = Settings { seeds: 3, trusts_images: false, ..Settings::default() };
    let mut world = World::new(seed, settings, places);
    world.until("answering", |world| world.hosts().all(|it| world.answers(it)))?;
    world.run(20 * SECOND)?;
    Ok(world)
}

/// The voters, and the others.
fn by_seat(world: &World) -> (Vec<Host>, Vec<Host>) {
    world
        .hosts()
        .partition(|it| world.disk(0).fleet_state.voters().contains(&world.disk(*it).member))
}

/// The regions that have no voter.
fn voterless(world: &World, each: usize) -> Vec<Vec<Host>> {
    let (voters, all) = (by_seat(world).0, Vec::from_iter(world.hosts()));
    all.chunks(each)
        .filter(|it| !it.iter().any(|host| voters.contains(host)))
        .map(Vec::from)
        .collect()
}

/// The snapshots that are merged when a region of three returns. It lacks 8 MB, and the rest 3 MB.
fn merged_at_a_heal(seed: u64) -> Outcome<u64> {
    const HEALED: usize = 400;
    let world = &mut crowd(seed, 10, 3)?;
    let away = voterless(world, 3).pop().unwrap();
    away.iter().for_each(|host| world.machines[*host].writer_speed = Some(250_000));
    let (cut, before) = (world.isolate(&away), snapshots(world));
    for round in 0..HEALED + 150 {
        world.write(
            0,
            vec![Upsert(1, 0), Pad(if round < HEALED { 20_000 } else { 0 })],
            Mode::Local,
        );
        if round < 100 {
            (0..4).for_each(|_| world.write(away[0], vec![Upsert(1, 1), Pad(8000)], Mode::Local));
        } else if round == HEALED {
            world.network.heal(cut);
            away.iter().for_each(|host| world.network.narrow_uplink(*host, 1_000_000));
        } else if round > HEALED + 5 && round % 6 == 0 {
            away[1..].iter().for_each(|host| world.write(*host, vec![Upsert(1, 2)], Mode::Local));
        }
        world.run(70 * MILLI)?;
    }
    world.run(5 * SECOND)?;
    assert!(!world.counts.contains_key("pull: log is gone"), "they need their snapshots");
    Ok(snapshots(world) - before)
}

/// The news of the merge must outrun the backlog, as it does on about half of the seeds.
#[test]
fn known_issue_nodes_that_were_never_away_merge_snapshots_when_a_region_returns() {
    assert!((0..20).any(|seed| merged_at_a_heal(seed).unwrap() > 10));
}
