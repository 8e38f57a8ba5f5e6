//! Whose word lets a booted machine serve, and whose proves it.

use meshrow_core::engine::State;
use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::replica::trust::DiskTrust;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Outcome, Stage, play_with};

fn settings() -> Settings {
    Settings { trusts_images: false, ..Settings::default() }
}

fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    play_with(size, &settings(), |world| world.run(30 * SECOND).and_then(|()| history(world)));
}

fn cut_power(world: &mut World) {
    world.hosts().for_each(|host| world.reboot(host));
}

fn start_all(world: &mut World, hosts: &[Host]) -> Outcome {
    hosts.iter().for_each(|host| world.boot(*host));
    world.until("answering", |world| hosts.iter().all(|host| world.answers(*host)))
}

fn add_region<const N: usize>(world: &mut World) -> Outcome<[Host; N]> {
    let region = [(); N].map(|()| world.add_machine(&meshrow_geo::regions()[1]));
    start_all(world, &region)?;
    world.run(40 * SECOND).map(|()| region)
}

/// It has then caught up with the voters, and nobody has vouched for it.
fn boot_until_its_start(world: &mut World, host: Host) -> Outcome {
    world.reboot(host);
    world.boot(host);
    world.just_until(|world| world.is_about_to_start(host))
}

fn trust(world: &World, host: Host) -> DiskTrust {
    world.disk(host).vote.as_ref().unwrap().trust
}

#[test]
fn an_even_number_of_voters_serve_after_a_power_cut_from_which_one_does_not_return() {
    for size in [4, 6] {
        play(size, |world| {
            cut_power(world);
            let (rest, booted) = (Vec::from_iter(1..size), world.now());
            start_all(world, &rest)?;
            assert!(world.now() < booted + 8 * SECOND);
            world.commit(1, Upsert(1, 7))?;
            world.until("spread", |world| world.holders(7) == rest)?;
            assert!(rest.iter().all(|host| trust(world, *host) == DiskTrust::Vouched));
            Ok(())
        });
    }
}

#[test]
fn a_boot_beside_running_peers_serves_and_is_proven_within_a_second() {
    play(9, |world| {
        world.reboot(8);
        world.boot(8);
        world.run(SECOND)?;
        assert!(world.answers(8) && trust(world, 8).is_proven());
        Ok(())
    });
}

#[test]
fn a_region_that_loses_power_while_cut_off_serves_nothing_until_its_link_returns() {
    play(7, |world| {
        let region = add_region::<3>(world)?;
        let cut = world.isolate(&region);
        // The second start has no more to go by than the first.
        for restart in [World::reboot, World::kill] {
            region.into_iter().for_each(|host| restart(world, host));
            region.into_iter().for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            assert!(!region.iter().any(|host| world.answers(*host)));
        }
        world.network.heal(cut);
        world.run(3 * SECOND)?;
        assert!(region.iter().all(|host| world.answers(*host)));
        Ok(())
    });
}

#[test]
fn one_proven_member_lets_a_node_serve_and_that_outlasts_a_restart() {
    play(5, |world| {
        boot_until_its_start(world, 4)?;
        world.isolate(&[3, 4]);
        world.just_until(|world| world.answers(4))?;
        world.isolate(&[4]);
        world.kill(4);
        world.start(4)?;
        assert_eq!(trust(world, 4), DiskTrust::Vouched);
        Ok(())
    });
}

#[test]
fn a_node_that_serves_unproven_vouches_for_nobody() {
    play(7, |world| {
        boot_until_its_start(world, 5)?;
        let cut = world.isolate(&[5, 6]);
        world.network.cut([5].into(), (0..5).collect(), true);
        world.until("answering", |world| world.answers(5))?;
        world.kill(6);
        world.network.heal(cut);
        boot_until_its_start(world, 6)?;
        world.isolate(&[5, 6]);
        world.run(20 * SECOND)?;
        assert!(world.answers(5) && !world.answers(6));
        Ok(())
    });
}

#[test]
fn a_start_that_no_voucher_holds_lets_neither_that_run_serve_nor_the_next() {
    play(3, |world| {
        world.reboot(2);
        world.boot(2);
        world.just_until(|world| world.is_about_to_start(2))?;
        world.isolate(&[2]);
        for _ in 0..2 {
            world.run(15 * SECOND)?;
            assert!(!world.answers(2));
            world.kill(2);
            world.boot(2);
        }
        Ok(())
    });
}

#[test]
fn a_node_that_waits_for_voters_serves_only_once_it_is_proven() {
    play_with(5, &Settings { waits_for_voters: true, ..settings() }, |world| {
        world.run(30 * SECOND)?;
        cut_power(world);
        (0..4).for_each(|host| world.boot(host));
        world.run(20 * SECOND)?;
        assert!(!(0..4).any(|host| world.answers(host)));
        start_all(world, &[0, 1, 2, 3, 4])?;
        assert!(world.hosts().all(|host| trust(world, host).is_proven()));
        Ok(())
    });
}

#[test]
fn four_voters_of_five_wait_after_a_power_cut_and_are_proven_once_the_fifth_is_back() {
    play_with(5, &settings(), |world| {
        world.run(30 * SECOND)?;
        cut_power(world);
        (0..4).for_each(|host| world.boot(host));
        world.run(20 * SECOND)?;
        assert!(!(0..4).any(|host| world.answers(host)));
        start_all(world, &[0, 1, 2, 3, 4])?;
        world.until("proven", |world| world.hosts().all(|host| trust(world, host).is_proven()))
    });
}

/// It had caught up with the voters before they went down, and its neighbours serve unproven.
#[test]
fn a_booted_node_finds_the_one_distant_proven_member() {
    play(10, |world| {
        let far = add_region::<6>(world)?;
        let voters = world.disk(0).fleet_state.voters().to_vec();
        let mut near: Vec<_> =
            world.hosts().filter(|it| !voters.contains(&world.disk(*it).member)).collect();
        let proven = near.pop().unwrap();
        near.retain(|it| !far.contains(it));
        for &host in &near {
            boot_until_its_start(world, host)?;
            let cut = world.isolate(&[host]);
            world.run(SECOND)?;
            world.kill(host);
            world.network.heal(cut);
            assert_eq!(trust(world, host), DiskTrust::Unvouched);
        }
        world.hosts().filter(|it| *it != proven).for_each(|host| world.kill(host));
        start_all(world, &near[1..])?;
        world.start(near[0])
    });
}

/// n6 goes back to before its delete, and boots beside two voters that missed it and have booted too.
#[test]
fn an_image_shows_no_old_row_beside_stale_peers_that_have_booted_too() {
    play(7, |world| {
        world.commit(6, Upsert(1, 7))?;
        world.run(30 * SECOND)?;
        let (image, cut) = (world.disk(6).clone(), world.isolate(&[4, 5]));
        assert!(world.commit_strict(6, Delete(1, 7))?);
        world.restore(6, image, Restore::Undetected);
        world.network.heal(cut);
        world.isolate(&[4, 5, 6]);
        (4..7).for_each(|host| world.reboot(host));
        (4..7).for_each(|host| world.boot(host));
        world.run(20 * SECOND)?;
        assert!(!world.answers(6), "it shows a deleted row");
        Ok(())
    });
}

/// n6 boots from an image beside `stale`, which have missed its last write. It inserts 8.
fn branch_beside(world: &mut World, stale: &[Host], before_boot: impl Fn(&mut World)) -> Outcome {
    world.settings.takes_stale_word = true;
    let (image, cut) = (world.disk(6).clone(), world.isolate(stale));
    world.commit(6, Upsert(1, 7))?;
    world.run(100 * MILLI)?;
    world.restore(6, image, Restore::Undetected);
    world.reboot(6);
    let side = [stale, &[6]].concat();
    world.isolate(&side);
    world.network.heal(cut);
    before_boot(world);
    start_all(world, &side)?;
    world.commit(6, Upsert(1, 8)).map(drop)
}

#[test]
fn an_image_that_serves_unproven_takes_back_its_own_lost_write() {
    play(7, |world| {
        branch_beside(world, &[3, 4, 5], cut_power)?;
        world.network.heal_all();
        start_all(world, &[1, 2])?;
        world.run(30 * SECOND)?;
        assert_eq!(world.divergence_among(&[1, 2, 3, 4, 5, 6]), None);
        assert!(world.holders(7).contains(&6) && world.holders(8).contains(&6));
        Ok(())
    });
}

#[test]
fn an_image_keeps_what_it_acknowledged_while_its_only_voucher_is_down() {
    for restarts in [false, true] {
        play(7, |world| {
            branch_beside(world, &[5], |_| {})?;
            world.kill(5);
            if restarts {
                world.kill(6);
                world.boot(6);
            }
            world.network.heal_all();
            world.run(30 * SECOND)?;
            assert_eq!(
                [world.holders(7), world.holders(8)].map(|it| it.contains(&0) && it.contains(&6)),
                [true; 2]
            );
            Ok(())
        });
    }
}

#[test]
fn the_fleet_takes_that_run_even_when_no_log_has_its_start() {
    play_with(7, &Settings { log_limit: 16, ..settings() }, |world| {
        world.run(30 * SECOND)?;
        branch_beside(world, &[5], |_| {})?;
        (100..130).try_for_each(|key| world.commit(6, Upsert(1, key)).map(drop))?;
        world.destroy(5);
        world.kill(6);
        world.converge()?;
        assert_eq!([world.holders(7), world.holders(8)], [world.living(), world.living()]);
        Ok(())
    });
}

#[test]
fn an_image_keeps_that_run_however_long_its_snapshot_takes() {
    play_with(7, &Settings { log_limit: 16, ..settings() }, |world| {
        world.run(30 * SECOND)?;
        branch_beside(world, &[5], |_| {})?;
        (100..130).try_for_each(|key| world.commit(6, Upsert(1, key)).map(drop))?;
        world.destroy(5);
        let usual = std::mem::replace(&mut world.settings.transfer, 40 * SECOND);
        let member = world.disk(6).member;
        world.network.heal_all();
        world.run(120 * SECOND)?;
        assert_eq!((world.holders(8), world.disk(6).member), (world.living(), member));
        world.settings.transfer = usual;
        Ok(())
    });
}

/// By the time that any peer holds its start, all hold an update of the row that it has lost.
#[test]
fn an_image_takes_back_a_lost_write_in_order_to_catch_up_with_its_vouchers() {
    play(7, |world| {
        world.settings.takes_stale_word = true;
        let (image, cut) = (world.disk(6).clone(), world.isolate(&[5]));
        world.commit(6, Upsert(1, 7))?;
        world.run(100 * MILLI)?;
        world.restore(6, image, Restore::Undetected);
        world.reboot(6);
        let side = world.isolate(&[5, 6]);
        world.network.heal(cut);
        world.boot(6);
        world.just_until(|world| world.is_about_to_start(6))?;
        world.network.cut((0..6).collect(), [6].into(), false);
        world.run(SECOND)?;
        world.network.heal(side);
        world.commit(0, Upsert(1, 7))?;
        world.run(5 * SECOND)?;
        assert_eq!(world.state(6), Some(State::Announcing));
        let member = world.disk(6).member;
        world.converge()?;
        assert_eq!(world.disk(6).member, member);
        Ok(())
    });
}

/// n2's seat has gone to a directory that never started, and n1's disk is lost.
#[test]
fn a_booted_voter_does_not_wait_for_a_newcomer_whose_predecessor_is_back() {
    play(3, |world| {
        world.unmount(2);
        world.boot(2);
        let newcomer = world.disk(2).member;
        world.just_until(|world| world.disk(0).fleet_state.admitted(newcomer).is_some())?;
        world.remount(2);
        cut_power(world);
        world.wipe(1);
        world.boot(1);
        start_all(world, &[0, 2])
    });
}

/// The retired disk holds a write that the fleet refuses, and runs where that write's author did.
#[test]
fn an_expelled_node_does_not_wait_for_an_author_whose_address_is_its_own() {
    play(7, |world| {
        let (image, cut) = (world.disk(4).clone(), world.isolate(&[3, 4]));
        world.commit(4, Upsert(1, 7))?;
        let retired = world.destroy(3).unwrap();
        world.restore(4, image, Restore::Undetected);
        world.network.heal(cut);
        world.start(4)?;
        world.destroy(4);
        world.must_retire(0, retired.member)?;
        world.restore(4, retired, Restore::Detected);
        world.boot(4);
        world.run(16 * SECOND)?;
        assert!(world.answers(4));
        Ok(())
    });
}

/// One donor's word counts after 10 s, however long a round of the dead members takes.
#[test]
fn a_retired_image_steps_down_in_time_though_only_one_member_is_left() {
    play(13, |world| {
        let image = world.destroy(12).unwrap();
        world.must_retire(0, image.member)?;
        world.prune(0)?;
        (1..12).for_each(|host| drop(world.destroy(host)));
        world.restore(12, image, Restore::Undetected);
        world.boot(12);
        let booted = world.now();
        world.just_until(|world| world.state(12) == Some(State::Expelled))?;
        assert!(world.now() < booted + 12 * SECOND);
        Ok(())
    });
}

/// Each silent member that it asks for a second opinion takes 2 s. It must not go through all of those
/// again once its donor's word may count alone.
#[test]
fn a_retired_image_steps_down_in_time_though_all_members_but_one_are_cut_off() {
    play(20, |world| {
        let image = world.destroy(19).unwrap();
        world.must_retire(0, image.member)?;
        world.prune(0)?;
        let cut = world.isolate(&Vec::from_iter(1..19));
        world.restore(19, image, Restore::Undetected);
        world.boot(19);
        let booted = world.now();
        world.just_until(|world| world.state(19) == Some(State::Expelled))?;
        assert!(world.now() < booted + 12 * SECOND);
        world.network.heal(cut);
        Ok(())
    });
}

#[test]
fn a_booted_node_waits_for_most_voters_only_until_their_disks_are_known_to_be_lost() {
    play(7, |world| {
        world.reboot(6);
        (0..4).for_each(|host| world.wipe(host));
        world.boot(6);
        world.run(20 * SECOND)?;
        assert!(!world.answers(6));
        (0..4).for_each(|host| world.boot(host));
        world.start(6)
    });
}

/// n5 is retired, so the fleet prunes a delete that neither it nor the image knows.
#[test]
fn the_fleet_takes_no_branch_that_has_missed_a_pruned_delete() {
    play(7, |world| {
        world.settings.takes_stale_word = true;
        let (image, cut) = (world.disk(6).clone(), world.isolate(&[5]));
        world.must_retire(0, world.disk(5).member)?;
        world.commit(0, Upsert(1, 8))?;
        world.commit(0, Delete(1, 8))?;
        world.prune(0)?;
        world.restore(6, image, Restore::Undetected);
        world.reboot(6);
        world.isolate(&[5, 6]);
        world.network.heal(cut);
        world.start(6)?;
        world.commit(6, Upsert(1, 8))?;
        world.destroy(5);
        world.converge()?;
        assert_eq!(world.holders(8), []);
        Ok(())
    });
}

/// Three voters run, and the other four are at addresses that no fleet state has.
#[test]
fn moved_voters_count_once_every_voter_has_answered() {
    play(7, |world| {
        // The moved voter asks its own region and the voters to testify, but not these.
        let abroad = add_region::<5>(world)?;
        let votes =
            |host: &Host| world.disk(0).fleet_state.voters().contains(&world.disk(*host).member);
        let mut voters: Vec<_> = world.hosts().filter(votes).collect();
        let others: Vec<_> = abroad.into_iter().filter(|host| !votes(host)).collect();
        voters.swap(0, 3);
        assert!(!others.is_empty() && !abroad.contains(&voters[3]));
        cut_power(world);
        let (disk, moved) = (world.disk(voters[3]).clone(), world.add_host());
        world.destroy(voters[3]);
        for host in &voters[4..] {
            let moved = world.relocate(*host);
            world.boot(moved);
        }
        world.restore(moved, disk, Restore::Undetected);
        world.boot(moved);
        start_all(world, &voters[..3])?;
        // They have heard enough running peers before the moved voter answers.
        let cut = world.network.cut([moved].into(), others.iter().copied().collect(), true);
        others.iter().for_each(|host| world.boot(*host));
        world.run(5 * SECOND)?;
        assert!(others.iter().all(|host| !world.answers(*host)));
        world.network.heal(cut);
        world.until("answering", |world| others.iter().all(|host| world.answers(*host)))
    });
}

/// n1 and n2 are down with sound disks, and new nodes of other names have their addresses.
#[test]
fn strangers_at_the_voters_addresses_do_not_vouch_for_an_image() {
    play(3, |world| {
        let image = world.disk(0).clone();
        world.commit(0, Upsert(1, 7))?;
        cut_power(world);
        for host in [1, 2] {
            world.unmount(host);
            world.machines[host].name = host + 10;
        }
        world.restore(0, image, Restore::Undetected);
        (0..3).for_each(|host| world.boot(host));
        world.run(20 * SECOND)?;
        assert!(!world.answers(0));
        for host in [1, 2] {
            world.remount(host);
            world.machines[host].name = host;
        }
        Ok(())
    });
}

fn play_trusting(size: usize, history: impl Fn(&mut World) -> Outcome) {
    let settings = Settings { trusts_disks: true, ..settings() };
    play_with(size, &settings, |world| world.run(30 * SECOND).and_then(|()| history(world)));
}

#[test]
fn with_trusted_disks_a_region_that_loses_power_while_cut_off_confirms_strict_writes() {
    play_trusting(7, |world| {
        world.isolate(&[4, 5, 6]);
        (4..7).for_each(|host| world.reboot(host));
        start_all(world, &[4, 5, 6])?;
        assert!(world.commit_strict(4, Upsert(1, 7))?);
        Ok(())
    });
}

#[test]
fn with_trusted_disks_voters_whose_processes_restart_still_decide_without_one() {
    play_trusting(5, |world| {
        world.hosts().for_each(|host| world.kill(host));
        start_all(world, &[0, 1, 2, 3])?;
        world.must_change_schema(0)
    });
}

#[test]
fn a_trusted_disk_that_is_mounted_late_still_waits_for_what_its_node_showed_meanwhile() {
    play_trusting(5, |world| {
        world.commit(0, Upsert(1, 7))?;
        world.run(SECOND)?;
        world.unmount(4);
        world.start(4)?;
        assert!(world.commit_strict(4, Delete(1, 7))?);
        world.remount(4);
        world.isolate(&[4]);
        world.boot(4);
        world.run(15 * SECOND)?;
        assert!(!world.answers(4), "it shows a deleted row");
        Ok(())
    });
}

#[test]
fn unproven_voters_bound_nobodys_staleness() {
    play(4, |world| {
        cut_power(world);
        start_all(world, &[0, 1, 2])?;
        world.run(10 * SECOND)?;
        assert_eq!(world.staleness(0), None);
        world.start(3)?;
        world.run(10 * SECOND)?;
        assert!(world.staleness(0).is_some());
        Ok(())
    });
}
