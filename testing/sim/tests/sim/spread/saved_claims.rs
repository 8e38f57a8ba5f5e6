//! A claim that voters have saved and cannot apply makes them stale, but does not cut them off.

use meshrow_core::ids::SECOND;
use meshrow_core::wire::Message;
use meshrow_sim::world::{Settings, World};

use crate::claims::{leader, time_claim};
use crate::stage::{Outcome, Stage};

#[test]
fn voters_that_lack_a_saved_claim_still_find_its_leader_dead() -> Outcome {
    let settings = Settings { trusts_images: false, ..Settings::default() };
    let mut world = World::new(0, settings, &meshrow_geo::regions()[..3]);
    world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 3)?;
    time_claim(&mut world, 0)?;
    world.run(2 * SECOND)?;
    let first = leader(&world, 0);
    let others = Vec::from_iter(world.hosts().filter(|it| *it != first));
    world.loses = Some(|message| !matches!(message, Message::Term { .. }));
    world.claim(first, true);
    world.just_until(|world| {
        others.iter().map(|it| world.disk(*it)).all(|disk| {
            disk.bundles.iter().any(|it| !it.rows.is_empty() && disk.fleet_state.lacks_bundle(it))
        })
    })?;
    world.reboot(first);
    world.loses = None;
    world.kill(others[0]);
    world.boot(others[0]);
    world.run(20 * SECOND)?;
    let dead = world.disk(first).member;
    for host in others {
        assert!(world.staleness(host).is_none_or(|it| it >= 20 * SECOND), "it counts as fresh");
        assert_eq!(world.liveness(host).get(&dead), Some(&false), "n{host}");
    }
    Ok(())
}
