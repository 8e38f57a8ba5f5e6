//! A node runs on while a snapshot is merged, and loses nothing that it takes meanwhile.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Settings, World};

use crate::stage::{Stage, play_with};

#[test]
fn writes_from_before_a_snapshot_and_during_it_outlive_its_install_and_a_power_cut() {
    let settings = Settings { log_limit: 20, transfer: 3 * SECOND, ..Settings::default() };
    play_with(3, &settings, |world| {
        let cut = world.isolate(&[2]);
        let mut last = world.commit(2, Upsert(1, 0))?;
        for key in 1..100 {
            last = world.commit(0, Upsert(1, key))?;
        }
        world.must_change_schema(0)?;
        world.network.heal(cut);
        let (mut own, limit) = (Vec::new(), world.now() + 30 * SECOND);
        while !world.disk(2).fleet_state.holds(last) {
            assert!(world.now() < limit, "it took no snapshot");
            own.push(world.commit(2, Upsert(1, 1000 + own.len() as i64))?);
            world.run(100 * MILLI)?;
        }
        assert!(world.counts.contains_key("snapshot: followed the log"));
        world.crash(2);
        world.start(2)?;
        assert!(own.iter().all(|write| world.disk(2).fleet_state.holds(*write)));
        Ok(())
    });
}

#[test]
fn a_node_that_is_far_ahead_of_its_donor_still_takes_the_donors_newer_schema() {
    let settings = Settings { log_limit: 20, ..Settings::default() };
    play_with(3, &settings, |world| {
        let cut = world.isolate(&[2]);
        world.run(5 * SECOND)?;
        world.must_change_schema(0)?;
        for key in 0..300 {
            world.commit(if key < 40 { 0 } else { 2 }, Upsert(1, key))?;
        }
        world.network.heal(cut);
        world.crash(2);
        world.start(2)?;
        let same = |world: &World| world.disk(2).schema == world.disk(0).schema;
        world.until("one schema", same)
    });
}

/// A voter publishes a decree that it has accepted, if it has not seen another node do so.
#[test]
fn a_voter_does_not_overtake_its_own_snapshot_by_publishing_a_seal() {
    let settings = Settings { log_limit: 20, transfer: 20 * SECOND, ..Settings::default() };
    for pause in 0..3 {
        play_with(5, &settings, |world| {
            world.commit(0, Upsert(1, 0))?;
            world.prune(2)?;
            assert!(world.disk(2).fleet_state.voters().contains(&world.disk(2).member));
            // The next seal waits for a report of n4, which comes once the image is made.
            world.commit(0, Delete(1, 0))?;
            world.run(pause * SECOND / 2)?;
            let muted = world.network.cut([4].into(), (0..4).collect(), false);
            world.run(3 * SECOND)?;
            let cut = world.isolate(&[2]);
            let mut last = world.commit(0, Upsert(1, 1))?;
            for key in 2..400 {
                last = world.commit(0, Upsert(1, key))?;
            }
            world.network.heal(cut);
            world.run(3 * SECOND)?;
            world.network.heal(muted);
            world.until("caught up", |world| world.disk(2).fleet_state.holds(last))?;
            assert_eq!(world.counts.get("snapshot: overtaken before its install"), None);
            Ok(())
        });
    }
}
