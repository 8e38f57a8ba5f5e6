//! Decrees that take a thin link seconds to carry.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::world::{Statement, World};

use crate::stage::{Outcome, Stage, play};

const BYTES: usize = 1_900_000;

/// Narrows every link, and begins to count copies.
fn slow_down(world: &mut World, bytes_per_second: u64) -> Outcome {
    world.until("all vote", |world| world.disk(0).fleet_state.voters().len() == 5)?;
    world.run(5 * SECOND)?;
    world.hosts().for_each(|host| world.network.narrow(host, bytes_per_second));
    world.tap = Some(Vec::new());
    Ok(())
}

/// Waits until every running node has a schema change, and says how often a vote has carried one.
fn copies_until_passed(world: &mut World) -> Outcome<usize> {
    let has_passed = |world: &World| {
        let mut running = world.hosts().filter(|host| world.answers(*host));
        running.all(|host| world.disk(host).fleet_state.schema_number() > 0)
    };
    for _ in 0..120 {
        if !has_passed(world) {
            world.run(SECOND)?;
        }
    }
    assert!(has_passed(world));
    let is_copy = |frame: &[u8]| {
        frame.len() > BYTES
            && matches!(Envelope::decode(frame).unwrap().message, Message::Consensus { .. })
    };
    Ok(world.tap.take().unwrap().iter().filter(|(_, frame)| is_copy(frame)).count())
}

#[test]
fn each_voter_gets_one_copy_however_slow_its_link() {
    for bytes_per_second in [2_500_000, 300_000] {
        play(5, |world| {
            slow_down(world, bytes_per_second)?;
            world.change_schema_at_length(0, BYTES);
            assert_eq!(copies_until_passed(world)?, 4);
            Ok(())
        });
    }
}

#[test]
fn only_a_copy_that_is_lost_is_sent_again() {
    play(5, |world| {
        slow_down(world, 600_000)?;
        world.network.weather.loss = 0.2;
        world.change_schema_at_length(0, BYTES);
        assert!(copies_until_passed(world)? <= 12);
        Ok(())
    });
}

#[test]
fn voters_that_restart_during_the_vote_recover_it() {
    play(5, |world| {
        slow_down(world, 2_500_000)?;
        world.change_schema_at_length(0, BYTES);
        world.just_until(|world| world.tap.iter().flatten().any(|it| it.1.len() > BYTES))?;
        world.run(100 * MILLI)?;
        (1..5).for_each(|host| world.kill(host));
        world.run(2 * SECOND)?;
        (1..5).for_each(|host| world.boot(host));
        world.until("all answer", |world| world.hosts().all(|host| world.answers(host)))?;
        // Each of the four asks each holder, and then somebody must finish the decree.
        assert!(copies_until_passed(world)? <= 40);
        Ok(())
    });
}

#[test]
fn voters_finish_a_large_decree_whose_proposer_is_gone() {
    play(5, |world| {
        slow_down(world, 600_000)?;
        world.change_schema_at_length(0, BYTES);
        world.run(SECOND)?;
        world.crash(0);
        assert!(copies_until_passed(world)? <= 30);
        Ok(())
    });
}

#[test]
fn two_large_decrees_at_once_hold_up_no_later_one() {
    play(5, |world| {
        slow_down(world, 600_000)?;
        world.change_schema_at_length(0, BYTES);
        world.run(SECOND)?;
        world.change_schema_at_length(1, BYTES);
        world.run(30 * SECOND)?;
        world.change_schema(2);
        assert!(copies_until_passed(world)? <= 30);
        Ok(())
    });
}

#[test]
fn seals_do_not_keep_a_large_decree_from_passing() {
    play(5, |world| {
        let churn = |world: &mut World| {
            world.commit(2, Statement::Upsert(1, 1))?;
            world.commit(2, Statement::Delete(1, 1))?;
            world.run(SECOND / 2)
        };
        slow_down(world, 600_000)?;
        (0..40).try_for_each(|_| churn(world))?;
        // A seal that has begun just before the offer still wins.
        for _ in 0..2 {
            world.change_schema_at_length(1, BYTES);
            (0..80).try_for_each(|_| churn(world))?;
            if world.disk(2).fleet_state.schema_number() > 0 {
                return world.prune(2);
            }
        }
        panic!("the change never passed");
    });
}
