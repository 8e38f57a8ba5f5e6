//! Voters that run, and are hard to reach or slow to answer.

use std::cell::Cell;

use meshrow_core::consensus::Refusal;
use meshrow_core::ids::SECOND;
use meshrow_sim::world::Settings;

use crate::claims::time_claim;
use crate::stage::{SEEDS, Stage, play, play_with};

#[test]
fn two_of_three_voters_that_restart_without_a_link_between_them_recover_through_the_third() {
    for (reboots, is_two_way) in [(100, true), (100, false), (0, true)] {
        play_with(3, &Settings { trusts_images: false, reboots, ..Settings::default() }, |world| {
            world.until("seated", |world| world.disk(2).fleet_state.voters().len() == 3)?;
            (0..2).for_each(|host| world.crash(host));
            if reboots > 0 {
                // A machine that has booted must hear from both others once. Neither has begun to recover by then.
                (0..2).for_each(|host| world.boot(host));
                world.just_until(|world| (0..2).all(|host| world.is_about_to_start(host)))?;
            }
            world.network.cut([0].into(), [1].into(), is_two_way);
            (0..2).for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            (0..3).rev().try_for_each(|host| {
                world.until("one schema", |world| {
                    world.disk(host).schema == world.disk((host + 1).min(2)).schema
                })?;
                world.must_change_schema(host)
            })
        });
    }
}

#[test]
fn a_node_that_reaches_one_voter_of_five_passes_a_decree_through_it() {
    play(5, |world| {
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 5)?;
        world.network.cut([0].into(), [2, 3, 4].into(), true);
        world.must_change_schema(0)
    });
}

#[test]
fn voters_whose_disks_are_slow_are_not_called_silent() {
    play(5, |world| {
        world.run(20 * SECOND)?;
        world.settings.sync = 20 * SECOND;
        let requests = [0, 1, 2].map(|host| world.change_schema(host));
        for request in requests {
            let reply = world.reply_to(request)?;
            assert!(!matches!(reply, None | Some(Err(Refusal::NoMajority { .. }))), "{reply:?}");
        }
        world.settings.sync = Settings::default().sync;
        world.run(20 * SECOND)
    });
}

#[test]
fn a_request_that_ends_within_a_round_trip_calls_only_the_voters_silent_that_are_down() {
    play(5, |world| {
        world.run(20 * SECOND)?;
        let mut hurry = |down| {
            (1..=down).for_each(|host| world.kill(host));
            world.run(10 * SECOND)?;
            let usual = std::mem::replace(&mut world.settings.decree_timeout, 10);
            let request = world.change_schema(0);
            world.settings.decree_timeout = usual;
            world.reply_to(request)
        };
        assert_eq!(hurry(2)?, Some(Err(Refusal::Busy)));
        assert!(
            matches!(hurry(3)?, Some(Err(Refusal::NoMajority { silent, .. })) if silent.len() == 3)
        );
        Ok(())
    });
}

/// The term keeps seals and handovers due, so each change has rivals.
#[test]
fn most_schema_changes_pass_within_a_minute_while_every_disk_is_slow() {
    let passed = Cell::new(0);
    play_with(7, &Settings { decree_timeout: 60 * SECOND, ..Settings::default() }, |world| {
        time_claim(world, 0)?;
        world.settings.sync = 6 * SECOND;
        for host in 1..4 {
            world.run(20 * SECOND)?;
            let request = world.change_schema(host);
            let reply = (0..4).find_map(|_| world.reply_to(request).transpose()).transpose()?;
            passed.set(passed.get() + u64::from(matches!(reply, Some(Ok(_)))));
        }
        world.settings.sync = Settings::default().sync;
        world.run(20 * SECOND)
    });
    assert!(passed.get() > 2 * SEEDS, "{} of {} passed", passed.get(), 3 * SEEDS);
}
