//! Nobody is retired or unseated on the word of a node that is cut off from it.

use std::collections::BTreeSet;

use meshrow_core::consensus::Refusal;
use meshrow_core::ids::{MemberId, SECOND};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Settings, World};

use crate::stage::{Stage, play, play_with};

fn host_of(world: &World, member: MemberId) -> Host {
    world.hosts().find(|host| world.disk(*host).member == member).unwrap()
}

/// The voters in the order of their turns, and the other hosts.
fn seats(world: &World) -> (Vec<Host>, Vec<Host>) {
    let voters: Vec<_> =
        world.disk(0).fleet_state.voters().iter().map(|id| host_of(world, *id)).collect();
    let others = world.hosts().filter(|host| !voters.contains(host)).collect();
    (voters, others)
}

fn cut_links(world: &mut World, host: Host, from: &[Host]) {
    world.network.cut([host].into(), from.iter().copied().collect(), true);
}

#[test]
fn a_voter_that_returns_from_a_partition_retires_nobody_who_has_come_back_meanwhile() {
    let settings = Settings { replaced_grace: 20 * SECOND, ..Settings::default() };
    for is_away_again in [false, true] {
        play_with(7, &settings, |world| {
            let member = world.disk(4).member;
            world.unmount(4);
            world.start(4)?;
            world.run(5 * SECOND)?;
            let cut = world.isolate(&[3]);
            world.remount(4);
            world.start(4)?;
            world.run(2 * settings.replaced_grace)?;
            if is_away_again {
                world.isolate(&[4]);
            }
            world.network.heal(cut);
            world.run(20 * SECOND)?;
            assert!(!world.disk(0).fleet_state.is_retired(member));
            Ok(())
        });
    }
}

#[test]
fn a_side_that_returns_from_a_long_partition_takes_no_seats() {
    play(11, |world| {
        world.run(5 * SECOND)?;
        let (before, (voters, mut side)) =
            (world.disk(0).fleet_state.voters().to_vec(), seats(world));
        side.push(voters[3]);
        let cut = world.isolate(&side);
        // The majority gives the seat away only to a member that it can reach, and has none.
        world.run(72 * SECOND)?;
        world.network.heal(cut);
        world.run(20 * SECOND)?;
        assert_eq!(world.disk(0).fleet_state.voters(), before);
        Ok(())
    });
}

#[test]
fn a_voter_keeps_its_seat_while_the_others_reach_it_and_loses_it_once_none_does() {
    play(8, |world| {
        world.run(5 * SECOND)?;
        let (voters, _) = seats(world);
        let last = world.disk(voters[6]).member;
        cut_links(world, voters[0], &voters[6..]);
        world.run(75 * SECOND)?;
        assert!(world.disk(voters[0]).fleet_state.voters().contains(&last));
        world.crash(voters[6]);
        world.run(75 * SECOND)?;
        assert!(!world.disk(voters[0]).fleet_state.voters().contains(&last));
        Ok(())
    });
}

#[test]
fn pruning_goes_on_while_the_first_voter_reaches_only_the_second() {
    play(5, |world| {
        let (voters, _) = seats(world);
        cut_links(world, voters[0], &voters[2..]);
        world.commit(voters[2], Upsert(1, 7))?;
        world.commit(voters[2], Delete(1, 7))?;
        world.prune(voters[2])
    });
}

#[test]
fn a_member_that_only_others_can_reach_is_not_retired_without_force() {
    play(5, |world| {
        let member = world.disk(4).member;
        cut_links(world, 4, &[0, 1, 2]);
        world.run(8 * SECOND)?;
        let request = world.retire_with_care(0, member);
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Running(member))));
        world.destroy(4);
        let request = world.retire_with_care(0, member);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        Ok(())
    });
}

#[test]
fn a_node_that_is_cut_off_does_not_wait_out_the_partition_to_retire_a_running_member() {
    play(5, |world| {
        let member = world.disk(4).member;
        let cut = world.isolate(&[0]);
        world.run(8 * SECOND)?;
        let request = world.retire_with_care(0, member);
        let Some(Err(Refusal::NoMajority { silent, .. })) = world.reply_to(request)? else {
            panic!("it has no majority")
        };
        assert_eq!(BTreeSet::from_iter(silent).len(), 4);
        let request = world.retire_with_care(0, member);
        world.run(4 * SECOND)?;
        world.network.heal(cut);
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Running(member))));
        Ok(())
    });
}

#[test]
fn a_retirement_outlasts_stalls_of_the_node_that_was_asked_or_of_the_other_voters() {
    for stalled in [&[0][..], &[1, 2, 3]] {
        play(5, |world| {
            let member = world.disk(4).member;
            world.destroy(4);
            let request = world.retire_with_care(0, member);
            for _ in 0..2 {
                world.run(SECOND)?;
                stalled.iter().for_each(|host| world.pause(*host));
                world.run(if stalled == [0] { 4 * SECOND } else { 2 * SECOND })?;
                stalled.iter().for_each(|host| world.resume(*host));
            }
            let outcome = world.reply_to(request)?;
            assert!(matches!(outcome, Some(Ok(_))), "{outcome:?}");
            Ok(())
        });
    }
}
