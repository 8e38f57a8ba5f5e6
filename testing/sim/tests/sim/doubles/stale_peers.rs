//! A machine that boots takes a peer's word only if one of the two has since caught up with most voters.

use meshrow_core::ids::{MemberId, SECOND};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Outcome, Stage, play_with};

fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    let settings = Settings { trusts_images: false, ..Settings::default() };
    play_with(size, &settings, |world| {
        world.commit(0, Upsert(1, 7))?;
        world.run(30 * SECOND).and_then(|()| history(world))
    });
}

/// `host` boots from before its delete, and reaches only the `stale` peers, which have missed that.
fn boot_beside(
    world: &mut World,
    host: Host,
    stale: &[Host],
    their_fate: fn(&mut World, Host),
) -> Outcome {
    let (image, cut) = (world.disk(host).clone(), world.isolate(stale));
    world.commit(host, Delete(1, 7))?;
    world.run(SECOND)?;
    world.restore(host, image, Restore::Undetected);
    world.reboot(host);
    let side = [stale, &[host]].concat();
    world.isolate(&side);
    world.network.heal(cut);
    stale.iter().for_each(|peer| their_fate(world, *peer));
    side.into_iter().for_each(|it| world.boot(it));
    world.run(20 * SECOND)?;
    assert!(!world.answers(host), "it shows a deleted row");
    world.network.heal_all();
    world.just_until(|world| world.answers(host))?;
    assert!(!world.holders(7).contains(&host));
    Ok(())
}

#[test]
fn an_image_waits_beside_stale_peers_that_run_on_restart_or_boot() {
    for (size, stale) in [(3, &[1][..]), (5, &[2, 3]), (7, &[3, 4, 5]), (10, &[0, 7, 8])] {
        for fate in [|_: &mut World, _| {}, World::kill, World::reboot] {
            play(size, |world| boot_beside(world, size - 1, stale, fate));
        }
    }
}

/// The voters, and the others.
fn by_seat(world: &World) -> (Vec<Host>, Vec<Host>) {
    world
        .hosts()
        .partition(|it| world.disk(0).fleet_state.voters().contains(&world.disk(*it).member))
}

/// The `restored` go back to before a delete, which the `stale` have missed. Both lose power, and boot
/// out of the others' reach.
fn restore_beside(world: &mut World, restored: &[Host], stale: &[Host]) -> Outcome {
    let images: Vec<_> = restored.iter().map(|it| (*it, world.disk(*it).clone())).collect();
    let cut = world.isolate(stale);
    assert!(world.commit_strict(restored[0], Delete(1, 7))?);
    images
        .into_iter()
        .for_each(|(host, image)| _ = world.restore(host, image, Restore::Undetected));
    let side = [restored, stale].concat();
    side.iter().for_each(|it| world.reboot(*it));
    world.isolate(&side);
    world.network.heal(cut);
    side.iter().for_each(|it| world.boot(*it));
    world.run(20 * SECOND)?;
    assert!(!side.iter().any(|it| world.answers(*it)), "it shows a deleted row");
    Ok(())
}

#[test]
fn images_that_do_not_vote_do_not_count_the_seat_of_a_voter_that_is_restored_with_them() {
    play(10, |world| {
        let (voters, others) = by_seat(world);
        restore_beside(world, &[&others, &voters[..1]].concat(), &voters[4..])
    });
}

/// They look like a fleet that has lost power, and some voters with it.
#[test]
fn images_of_a_minority_of_the_voters_wait_beside_others_that_are_as_old() {
    play(5, |world| restore_beside(world, &[0, 1], &[3, 4]));
    play(7, |world| restore_beside(world, &[0, 1], &[4, 5, 6]));
    play(7, |world| restore_beside(world, &[0, 1, 2], &[4, 5, 6]));
}

/// The stale voters run on, and the images boot, or keep their marks.
#[test]
fn two_images_wait_beside_running_voters_that_are_as_old() {
    for fate in [World::reboot, World::kill] {
        play(5, |world| {
            let images = [0, 1].map(|it| (it, world.disk(it).clone()));
            let cut = world.isolate(&[3, 4]);
            assert!(world.commit_strict(0, Delete(1, 7))?);
            for (host, image) in images {
                world.restore(host, image, Restore::Undetected);
                fate(world, host);
            }
            world.isolate(&[2]);
            world.network.heal(cut);
            [0, 1].into_iter().for_each(|it| world.boot(it));
            world.run(20 * SECOND)?;
            assert!(!world.answers(0) && !world.answers(1), "it shows a deleted row");
            Ok(())
        });
    }
}

#[test]
fn a_voter_that_boots_cut_off_takes_no_stale_clone_for_another_voter() {
    play(3, |world| {
        let (image, clone) = (world.disk(1).clone(), world.add_host());
        world.isolate(&[0, 1]);
        world.commit(0, Delete(1, 7))?;
        world.run(SECOND)?;
        world.restore(clone, image, Restore::Undetected);
        for host in [2, clone] {
            world.reboot(host);
            world.boot(host);
        }
        world.run(20 * SECOND)
    });
}

/// The clone looks like a voter whose process has restarted at a new address. It may start twice.
#[test]
fn a_clone_with_its_mark_at_a_new_address_counts_neither_after_a_boot_nor_for_staleness() {
    for its_fate in [|_: &mut World, _| {}, World::kill, World::reboot] {
        play(8, |world| {
            let (voters, others) = by_seat(world);
            let (booted, clone) = (others[0], world.add_host());
            world.clone_with_memory(voters[0], clone);
            world.isolate(&voters[..4]);
            assert!(world.commit_strict(voters[1], Delete(1, 7))?);
            world.start(clone)?;
            world.run(5 * SECOND)?;
            its_fate(world, clone);
            world.reboot(booted);
            [booted, clone].into_iter().for_each(|it| world.boot(it));
            world.run(20 * SECOND)?;
            assert!(!world.answers(booted), "it shows a deleted row");
            assert!(world.staleness(voters[6]).is_none_or(|it| it > 20 * SECOND));
            world.destroy(clone);
            Ok(())
        });
    }
}

/// The absent member holds back the seal that would forget the moves.
#[test]
fn voters_that_restart_at_new_addresses_count_again_once_most_voters_know_that() {
    for is_at_once in [false, true] {
        play(9, |world| {
            let (voters, others) = by_seat(world);
            world.kill(others[0]);
            let mut moved = Vec::new();
            for &host in &voters {
                let to = world.add_host();
                world.kill(host);
                world.renumber(host, to);
                world.boot(to);
                world.run(if is_at_once { 0 } else { 10 * SECOND })?;
                moved.push(to);
            }
            world.run(20 * SECOND)?;
            moved[..3].iter().for_each(|it| world.kill(*it));
            world.reboot(others[1]);
            world.start(others[1])?;
            world.run(5 * SECOND)?;
            assert!(world.staleness(others[1]).is_some_and(|it| it < 3 * SECOND));
            Ok(())
        });
    }
}

/// Its mark shows that it lacks something, and the clone stands for the one voter that has that.
#[test]
fn a_rolled_back_disk_does_not_give_up_what_it_lost_on_a_clones_word() {
    play(5, |world| {
        let ([image, copy], clone) = ([4, 1].map(|it| world.disk(it).clone()), world.add_host());
        let cut = world.isolate(&[2, 3]);
        assert!(world.commit_strict(4, Delete(1, 7))?);
        world.restore(4, image, Restore::Undetected);
        world.restore(clone, copy, Restore::Undetected);
        world.isolate(&[0, 1]);
        world.network.heal(cut);
        [4, clone].into_iter().for_each(|it| world.boot(it));
        world.run(20 * SECOND)?;
        assert!(!world.answers(4), "it shows a deleted row");
        Ok(())
    });
}

#[test]
fn just_enough_voters_of_which_one_has_moved_serve_after_a_power_cut_once_that_one_is_trusted() {
    for (size, back) in [(4, 3), (6, 5)] {
        play(size, |world| {
            world.hosts().for_each(|host| world.reboot(host));
            let moved = world.relocate(0);
            (1..back).chain([moved]).for_each(|host| world.boot(host));
            world.run(10 * SECOND)?;
            assert!(world.hosts().all(|host| !world.answers(host)), "it may be a clone");
            world.trust(moved);
            world.run(15 * SECOND)?;
            assert!((1..back).chain([moved]).all(|host| world.answers(host)));
            Ok(())
        });
    }
}

/// The simulator once took the clone for its voter, and so the write for one that most voters held.
#[test]
fn voters_that_lose_power_go_on_without_a_write_that_only_a_minority_and_a_clone_hold() {
    play(4, |world| {
        let (image, clone) = (world.disk(1).clone(), world.add_host());
        world.isolate(&[1, 2, 3]);
        world.commit(0, Upsert(1, 8))?;
        world.restore(clone, image, Restore::Undetected);
        world.boot(clone);
        world.run(10 * SECOND)?;
        assert_eq!(world.holders(8), [0, clone]);
        for host in 1..4 {
            world.reboot(host);
            world.boot(host);
        }
        world.just_until(|world| (1..4).all(|it| world.answers(it)))?;
        world.destroy(clone);
        Ok(())
    });
}

/// The second clone takes the id that the first has got, and the simulator once took it for that voter.
#[test]
fn a_clone_that_follows_another_clones_move_counts_as_no_holder_either() {
    play(4, |world| {
        let (image, moved, clone) = (world.disk(1).clone(), world.relocate(1), world.add_host());
        let side = [2, 3, moved];
        world.boot(moved);
        world.just_until(|world| world.disk(moved).member != image.member)?;
        world.run(SECOND / 10)?;
        world.isolate(&side);
        world.start(moved)?;
        world.commit(0, Upsert(1, 8))?;
        world.restore(clone, image, Restore::Undetected);
        world.boot(clone);
        world.run(10 * SECOND)?;
        assert_eq!(world.disk(clone).member, world.disk(moved).member);
        assert_eq!(world.holders(8), [0, clone]);
        for host in side {
            world.reboot(host);
            world.boot(host);
        }
        world.just_until(|world| side.iter().all(|it| world.answers(*it)))?;
        world.destroy(clone);
        Ok(())
    });
}

#[test]
fn a_leap_of_the_booted_machines_clock_does_not_make_a_stale_peer_fresh() {
    play(5, |world| {
        world.isolate(&[3, 4]);
        world.run(5 * SECOND)?;
        world.reboot(4);
        world.boot(4);
        world.run(SECOND)?;
        world.machines[4].skew += 60 * SECOND as i64;
        world.run(20 * SECOND)?;
        assert!(!world.answers(4));
        Ok(())
    });
}

#[test]
fn a_booted_node_that_reaches_one_peer_which_is_in_touch_with_the_voters_catches_up_and_serves() {
    for size in [3, 7] {
        play(size, |world| {
            world.reboot(0);
            world.commit(2, Delete(1, 7))?;
            world.run(SECOND)?;
            world.network.cut([0].into(), (2..size).collect(), true);
            world.boot(0);
            world.run(6 * SECOND)?;
            assert!(world.answers(0) && world.holders(7).is_empty());
            Ok(())
        });
    }
}

#[test]
fn a_fleet_serves_after_a_power_cut_once_enough_of_its_voters_are_back() {
    for (size, lost) in [(3, 0), (4, 1), (5, 0), (6, 1), (7, 0), (12, 0)] {
        for (gap, trusts_first) in [(0, false), (20 * SECOND, false), (0, true)] {
            play(size, |world| {
                let lost = &by_seat(world).0[..lost];
                let rest: Vec<_> = world.hosts().filter(|it| !lost.contains(it)).collect();
                world.hosts().for_each(|host| world.reboot(host));
                world.machines[rest[0]].is_trusted = trusts_first;
                for &host in &rest {
                    world.run(gap)?;
                    world.boot(host);
                }
                world.run(8 * SECOND)?;
                assert!(rest.iter().all(|host| world.answers(*host)));
                world.reboot(rest[1]);
                world.start(rest[1])
            });
        }
    }
}

/// Once it knows of the retirement, it takes that member's writes only after a report, and no voter that
/// holds them has written one. It hears of the retirement first, from n3.
#[test]
fn an_image_that_boots_with_the_fleet_has_the_last_writes_of_a_member_that_was_just_retired() {
    for retirer in [0, 3] {
        play(6, |world| {
            let (image, leaver) = (world.disk(4).clone(), world.disk(5).member);
            let cut = world.isolate(&[3]);
            world.commit(5, Delete(1, 7))?;
            world.run(SECOND / 10)?;
            assert_eq!(world.holders(7), [3]);
            world.destroy(5);
            world.network.heal(cut);
            world.retire(retirer, leaver);
            world.just_until(|world| world.disk(3).fleet_state.is_retired(leaver))?;
            (0..5).for_each(|host| world.reboot(host));
            world.restore(4, image, Restore::Undetected);
            (3..5).for_each(|host| world.boot(host));
            world.run(5 * SECOND)?;
            (0..3).for_each(|host| world.boot(host));
            world.just_until(|world| world.answers(4))?;
            assert!(!world.holders(7).contains(&4), "it shows a deleted row");
            Ok(())
        });
    }
}

/// The same, but the three voters that hold the delete boot at new addresses.
#[test]
fn an_image_waits_for_a_retired_members_last_writes_while_their_holders_move() {
    play(6, |world| {
        let (image, leaver) = (world.disk(4).clone(), world.disk(5).member);
        let cut = world.isolate(&[3]);
        world.commit(5, Delete(1, 7))?;
        world.run(SECOND / 10)?;
        assert_eq!(world.holders(7), [3]);
        world.destroy(5);
        world.network.heal(cut);
        world.retire(3, leaver);
        world.just_until(|world| world.disk(3).fleet_state.is_retired(leaver))?;
        (0..5).for_each(|host| world.reboot(host));
        world.restore(4, image, Restore::Undetected);
        let moved = [0, 1, 2].map(|host| world.relocate(host));
        (3..5).for_each(|host| world.boot(host));
        world.run(5 * SECOND)?;
        moved.into_iter().for_each(|host| world.boot(host));
        world.run(20 * SECOND)?;
        assert!(!world.answers(4) || !world.holders(7).contains(&4), "it shows a deleted row");
        // Most voters have moved at once, which needs an operator.
        moved.into_iter().for_each(|host| world.trust(host));
        world.just_until(|world| world.answers(4))?;
        assert!(!world.holders(7).contains(&4), "it shows a deleted row");
        Ok(())
    });
}

/// Replaces the disk of n0, a voter, and stops as soon as n1 and n2 know of its successor's admission.
fn admit_a_successor(world: &mut World) -> Outcome<MemberId> {
    world.wipe(0);
    world.boot(0);
    let heir = world.disk(0).member;
    world
        .just_until(|world| (1..3).all(|it| world.disk(it).fleet_state.voters().contains(&heir)))?;
    Ok(heir)
}

#[test]
fn an_image_waits_for_a_voter_whose_start_neither_it_nor_its_peer_has_seen() {
    play(3, |world| {
        let heir = admit_a_successor(world)?;
        world.just_until(|world| world.disk(0).fleet_state.has_started(heir))?;
        assert!((1..3).all(|it| !world.disk(it).fleet_state.has_started(heir)));
        boot_beside(world, 1, &[2], |_, _| {})
    });
}

#[test]
fn a_power_cut_before_a_voter_has_started_costs_no_operator_if_its_machine_returns() {
    for its_fate in [World::reboot, World::wipe] {
        play(3, |world| {
            let heir = admit_a_successor(world)?;
            assert!(!world.disk(0).fleet_state.has_started(heir));
            world.hosts().for_each(|host| world.reboot(host));
            its_fate(world, 0);
            world.hosts().for_each(|host| world.boot(host));
            world.until("answering", |world| world.hosts().all(|it| world.answers(it)))
        });
    }
}

/// It is admitted, and cut off before it has heard the voters. Most of them then confirm a delete.
#[test]
fn an_empty_node_does_not_take_images_that_are_starting_for_most_voters() {
    play(8, |world| {
        let (voters, others) = by_seat(world);
        let (restored, holder, stale, new) = (&voters[..3], voters[3], &voters[4..], others[0]);
        let images = Vec::from_iter(restored.iter().map(|it| (*it, world.disk(*it).clone())));
        world.wipe(new);
        world.boot(new);
        let member = world.disk(new).member;
        world.just_until(|world| {
            voters.iter().any(|it| world.disk(*it).fleet_state.admitted(member).is_some())
        })?;
        let alone = world.isolate(&[new]);
        world.run(10 * SECOND)?;
        assert!(!world.answers(new));
        let cut = world.isolate(stale);
        assert!(world.commit_strict(holder, Delete(1, 7))?);
        for (host, image) in images {
            world.restore(host, image, Restore::Undetected);
            world.reboot(host);
        }
        world.isolate(&[holder]);
        [cut, alone].into_iter().for_each(|it| world.network.heal(it));
        restored.iter().for_each(|it| world.boot(*it));
        world.run(20 * SECOND)?;
        assert!(!world.answers(new), "it shows a deleted row");
        world.network.heal_all();
        world.until("answering", |world| world.answers(new))?;
        assert!(!world.holders(7).contains(&new));
        Ok(())
    });
}
