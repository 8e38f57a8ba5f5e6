//! A fleet of two, in which both nodes vote.

use meshrow_core::consensus::Refusal;
use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Outcome, Stage, play_with};

/// Plays a history in which every crash is a boot, and one in which none is.
fn play(history: impl Fn(&mut World) -> Outcome) {
    for reboots in [0, 100] {
        play_with(2, &Settings { trusts_images: false, reboots, ..Settings::default() }, &history);
    }
}

fn passes_a_schema_change(world: &mut World, host: Host) -> Outcome<bool> {
    let request = world.change_schema(host);
    Ok(matches!(world.reply_to(request)?, Some(Ok(_))))
}

fn boot_and_ask(world: &mut World) -> Outcome<bool> {
    [0, 1].into_iter().for_each(|host| world.boot(host));
    world.run(10 * SECOND)?;
    passes_a_schema_change(world, 0)
}

/// Whatever the fleet grew to without n1 would be unknown to both n1 and the image.
#[test]
fn an_image_of_the_first_node_forks_nothing_after_its_peer_was_down() {
    let ends: [fn(&mut World); 3] = [
        |world| world.crash(1),
        |world| world.kill(1),
        |world| drop(world.stop(&[(1, 0)], |_, _| {}).unwrap()),
    ];
    for end in ends {
        play(|world| {
            world.run(30 * SECOND)?;
            let image = world.disk(0).clone();
            end(world);
            [(); 3].map(|()| world.add_host()).into_iter().for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            passes_a_schema_change(world, 0)?;
            world.restore(0, image, Restore::Undetected);
            world.isolate(&[0, 1]);
            assert!(boot_and_ask(world)?, "it waits for an operator");
            Ok(())
        });
    }
}

#[test]
fn an_image_of_either_node_decides_nothing_with_its_peer_once_the_fleet_has_grown() {
    for host in [0, 1] {
        play(|world| {
            world.run(30 * SECOND)?;
            let image = world.disk(host).clone();
            [(); 3].map(|()| world.add_host()).into_iter().try_for_each(|it| world.start(it))?;
            world.run(10 * SECOND)?;
            world.crash(1 - host);
            world.must_change_schema(host)?;
            world.restore(host, image, Restore::Undetected);
            world.isolate(&[0, 1]);
            for restart in [World::kill, World::kill, World::reboot] {
                restart(world, host);
                assert!(!boot_and_ask(world)?);
            }
            world.converge()?;
            assert_eq!(world.disk(host).fleet_state.members().count(), 5);
            world.must_change_schema(host)
        });
    }
}

#[test]
fn a_pair_decides_again_after_one_node_loses_power_and_the_other_restarts() {
    for host in [0, 1] {
        play(|world| {
            world.run(20 * SECOND)?;
            world.reboot(host);
            world.stop(&[(1 - host, 0)], |_, _| {})?;
            world.heal();
            world.run(20 * SECOND)?;
            world.must_change_schema(0)
        });
    }
}

#[test]
fn of_two_nodes_that_are_asked_to_retire_each_other_only_the_first_does() {
    play(|world| {
        world.isolate(&[1]);
        let request = world.retire(1, world.disk(0).member);
        let reply = world.reply_to(request)?;
        assert!(matches!(reply, Some(Err(Refusal::NoMajority { .. }))), "{reply:?}");
        assert!(!passes_a_schema_change(world, 0)?);
        world.must_retire(0, world.disk(1).member)?;
        world.must_change_schema(0)
    });
}

#[test]
fn a_second_disk_that_is_replaced_votes_in_the_place_of_the_old_one() {
    play(|world| {
        world.wipe(1);
        world.start(1)?;
        world.run(SECOND)?;
        assert_eq!(world.disk(0).fleet_state.voters(), [0, 1].map(|it| world.disk(it).member));
        Ok(())
    });
}

#[test]
fn a_clone_of_either_node_forks_nothing_with_the_other() {
    for host in [0, 1] {
        play(|world| {
            world.run(20 * SECOND)?;
            world.isolate(&[host]);
            let (image, clone) = (world.disk(host).clone(), world.add_host());
            world.restore(clone, image, Restore::Undetected);
            world.boot(clone);
            world.run(20 * SECOND)?;
            assert!(!passes_a_schema_change(world, host)?);
            passes_a_schema_change(world, 1 - host).map(drop)
        });
    }
}
