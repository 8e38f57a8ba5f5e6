//! Regions that were all cut from each other merge in time, though each needs several snapshots.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::Outcome;

/// Each region writes more than a log keeps. Gives the time from the heal until all hold all.
fn merge(world: &mut World) -> Outcome<Micros> {
    world.run(10 * SECOND)?;
    let cuts: Vec<_> = world.hosts().map(|host| world.isolate(&[host])).collect();
    for round in 0..80 {
        for host in world.hosts() {
            world.write(host, vec![Upsert(1, (host as i64 + round) % 8)], Mode::Local);
        }
        world.run(20 * MILLI)?;
    }
    let last = |host| world.disk(host).fleet_state.frontier();
    let writes: Vec<_> = world.hosts().flat_map(last).collect();
    cuts.into_iter().for_each(|cut| world.network.heal(cut));
    let healed = world.now();
    while !world.hosts().all(|host| writes.iter().all(|it| world.disk(host).fleet_state.holds(*it)))
    {
        assert!(world.now() < healed + 120 * SECOND, "the regions never merged");
        world.run(250 * MILLI)?;
    }
    Ok(world.now() - healed)
}

#[test]
fn sixty_regions_that_each_wrote_alone_match_within_30_seconds() {
    let settings = Settings {
        log_limit: 70,
        log_travels_with_snapshot: false,
        transfer: 3 * SECOND,
        ..Settings::default()
    };
    let mut world = World::new(0, settings, meshrow_geo::regions().iter().take(60));
    let took = merge(&mut world).unwrap();
    assert!(took < 30 * SECOND, "they took {took} µs");
}
