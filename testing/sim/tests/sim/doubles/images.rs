//! Old and cloned disks that nobody vouches for, with their machines' marks and without.

use meshrow_core::engine::State;
use meshrow_core::ids::{Micros, SECOND};
use meshrow_sim::disk::Disk;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Outcome, Stage, play_with};

/// Every crash and every restored disk is a boot, or none is.
fn settings(boots: bool) -> Settings {
    Settings { trusts_images: false, reboots: 100 * u64::from(boots), ..Settings::default() }
}

fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    [false, true].into_iter().for_each(|boots| play_with(size, &settings(boots), &history));
}

fn passes_a_schema_change(world: &mut World, host: Host) -> Outcome<bool> {
    let request = world.change_schema(host);
    Ok(matches!(world.reply_to(request)?, Some(Ok(_))))
}

fn clone_of(world: &mut World, host: Host) -> Host {
    let (image, clone) = (world.disk(host).clone(), world.add_host());
    world.restore(clone, image, Restore::Undetected);
    clone
}

#[test]
fn a_rolled_back_disk_that_is_cut_off_answers_nothing_and_then_catches_up() {
    for size in [2, 3, 5] {
        play(size, |world| {
            let host = size - 1;
            world.commit(host, Upsert(1, 7))?;
            let image = world.disk(host).clone();
            let member = image.member;
            world.commit(host, Delete(1, 7))?;
            world.run(SECOND)?;
            world.restore(host, image, Restore::Undetected);
            let cut = world.isolate(&[host]);
            world.boot(host);
            world.run(20 * SECOND)?;
            // A start that is cut short proves nothing to the next.
            world.kill(host);
            world.boot(host);
            world.run(20 * SECOND)?;
            assert!(!world.answers(host));
            world.network.heal(cut);
            world.start(host)?;
            assert!(world.holders(7).is_empty() && world.disk(host).member == member);
            Ok(())
        });
    }
}

#[test]
fn a_restarted_process_serves_alone_and_a_booted_machine_only_on_the_operators_word() {
    play_with(3, &settings(false), |world| {
        world.isolate(&[2]);
        world.kill(2);
        world.start(2)?;
        world.reboot(2);
        world.boot(2);
        world.run(20 * SECOND)?;
        assert!(!world.answers(2));
        world.trust(2);
        world.start(2)
    });
}

#[test]
fn a_fleet_returns_from_a_power_cut_even_if_that_costs_a_minority_of_its_disks() {
    for (size, lost) in [(1, 0), (2, 0), (2, 1), (3, 0), (3, 1), (4, 1), (5, 2), (9, 3)] {
        play_with(size, &settings(true), |world| {
            world.hosts().for_each(|host| world.crash(host));
            (size - lost..size).for_each(|host| world.wipe(host));
            world.heal();
            world.until("answering", |world| world.divergence().is_none())?;
            world.must_change_schema(0)
        });
    }
}

#[test]
fn a_clone_costs_its_original_no_write_whether_that_is_cut_off_or_stopped() {
    for is_stopped in [false, true] {
        play(3, |world| {
            world.isolate(&[2]);
            world.run(5 * SECOND)?;
            let (member, clone) = (world.disk(2).member, clone_of(world, 2));
            world.commit(2, Upsert(1, 7))?;
            if is_stopped {
                world.crash(2);
            }
            world.start(clone)?;
            world.commit(clone, Upsert(1, 8))?;
            world.run(60 * SECOND)?;
            world.converge()?;
            assert_eq!((world.holders(7).len(), world.holders(8).len()), (4, 4));
            assert_eq!(world.disk(2).member, member);
            Ok(())
        });
    }
}

#[test]
fn the_clones_of_a_majority_decide_nothing_beside_their_originals() {
    for (size, cloned) in [(2, &[0, 1][..]), (3, &[0, 1]), (3, &[0, 1, 2]), (5, &[0, 1, 2])] {
        play(size, |world| {
            world.run(20 * SECOND)?;
            world.isolate(cloned);
            let clones: Vec<_> = cloned.iter().map(|host| clone_of(world, *host)).collect();
            clones.iter().for_each(|clone| world.boot(*clone));
            world.run(20 * SECOND)?;
            world.must_change_schema(0)?;
            for host in world.hosts().filter(|host| !cloned.contains(host)) {
                assert!(!passes_a_schema_change(world, host)?);
            }
            Ok(())
        });
    }
}

#[test]
fn voters_that_move_one_after_another_keep_their_unsent_writes_and_go_on_deciding() {
    play(3, |world| {
        for host in 0..3 {
            world.isolate(&[host]);
            let write = world.commit(host, Upsert(1, 7))?;
            let moved = clone_of(world, host);
            world.destroy(host);
            world.start(moved)?;
            world.run(5 * SECOND)?;
            world.must_change_schema(moved)?;
            assert!(world.living().into_iter().all(|it| world.disk(it).fleet_state.holds(write)));
        }
        Ok(())
    });
}

#[test]
fn a_founders_early_image_catches_up_with_the_members_that_it_does_not_know() {
    for boots in [false, true] {
        play_with(1, &Settings { seeds: 1, ..settings(boots) }, |world| {
            world.commit(0, Upsert(1, 7))?;
            let image = world.disk(0).clone();
            for host in [(); 2].map(|()| world.add_host()) {
                world.start(host)?;
            }
            world.run(5 * SECOND)?;
            world.commit(0, Delete(1, 7))?;
            world.must_change_schema(0)?;
            world.run(SECOND)?;
            world.restore(0, image, Restore::Undetected);
            world.boot(0);
            world.just_until(|world| world.answers(0))?;
            assert!(world.holders(7).is_empty());
            world.change_schema(0);
            Ok(())
        });
    }
}

/// How a member came to miss what another did after its image was taken.
#[derive(Clone, Copy)]
enum Absence {
    Stopped,
    Killed,
    /// It was stopped while cut off, so to it the other seemed to have lost power first.
    StoppedApart,
    /// It lost power, but had a write that the image lacks.
    CrashedLater,
    /// It lost power before anything more reached it.
    Crashed,
}

const TELLING: [Absence; 4] =
    [Absence::Stopped, Absence::Killed, Absence::StoppedApart, Absence::CrashedLater];

/// Takes an image of n0, and then ends the run of `absent`.
fn image_before(world: &mut World, absent: Host, how: Absence) -> Outcome<Disk> {
    world.run(30 * SECOND)?;
    let image = world.disk(0).clone();
    match how {
        Absence::Stopped => drop(world.stop(&[(absent, 0)], |_, _| {})?),
        Absence::Killed => world.kill(absent),
        Absence::StoppedApart => {
            let cut = world.isolate(&[absent]);
            world.run(10 * SECOND)?;
            world.stop(&[(absent, 0)], |_, _| {})?;
            world.network.heal(cut);
        }
        Absence::CrashedLater => {
            world.commit(0, Upsert(1, 7))?;
            world.run(SECOND)?;
            world.crash(absent);
        }
        Absence::Crashed => world.crash(absent),
    }
    Ok(image)
}

#[test]
fn voters_that_were_shut_down_in_any_order_need_no_operator() {
    for (size, order) in [(2, [0, 1]), (2, [1, 0]), (3, [0, 1]), (3, [1, 0])] {
        play_with(size, &settings(true), |world| {
            for host in order {
                world.run(20 * SECOND)?;
                world.stop(&[(host, 0)], |_, _| {})?;
            }
            (2..size).for_each(|host| world.wipe(host));
            world.heal();
            world.until("answering", |world| world.divergence().is_none())?;
            world.must_change_schema(0)
        });
    }
}

/// One of the two that are left is always running, and would know of a decree.
#[test]
fn two_lost_disks_and_a_power_cut_need_no_operator_though_the_other_voters_restart_in_turn() {
    for restarted in [&[0][..], &[0, 1], &[0, 1, 0]] {
        play_with(5, &settings(false), |world| {
            world.run(20 * SECOND)?;
            (2..5).for_each(|host| world.reboot(host));
            (3..5).for_each(|host| world.wipe(host));
            for &host in restarted {
                world.kill(host);
                world.start(host)?;
                world.run(5 * SECOND)?;
            }
            (2..5).for_each(|host| world.boot(host));
            world.until("answering", |world| world.divergence().is_none())?;
            world.must_change_schema(0)
        });
    }
}

/// n0 and n1 agree on a decree, and then n0 is rolled back and n1 wiped.
fn forget_a_decree(boots: bool, how: Absence) {
    play_with(3, &settings(boots), |world| {
        let image = image_before(world, 2, how)?;
        world.must_change_schema(0)?;
        world.restore(0, image, Restore::Undetected);
        world.wipe(1);
        world.heal();
        world.run(20 * SECOND)?;
        assert!(!passes_a_schema_change(world, 2)?, "the number was used again");
        assert!(world.state(0) == Some(State::Waiting) || boots && world.needs_trust(0));
        Ok(())
    });
}

#[test]
fn a_rolled_back_voter_does_not_help_to_use_a_lost_decrees_number_again() {
    forget_a_decree(false, Absence::Crashed);
    TELLING.into_iter().for_each(|how| forget_a_decree(true, how));
}

#[test]
#[should_panic(expected = "the number was used again")]
fn known_issue_that_voter_uses_the_number_again_if_all_look_as_after_a_power_cut() {
    forget_a_decree(true, Absence::Crashed);
}

/// n4 goes back to before its delete, which n2 and n3 have missed. With `has_shared`, those two have
/// an earlier write that its image lacks. For `cut_for` it reaches only them.
fn boot_beside_stale_peers(has_shared: bool, cut_for: Micros) {
    play_with(5, &settings(true), |world| {
        world.commit(4, Upsert(1, 7))?;
        world.run(30 * SECOND)?;
        let image = world.disk(4).clone();
        if has_shared {
            world.commit(4, Upsert(1, 8))?;
            world.run(SECOND)?;
        }
        let cut = world.isolate(&[2, 3]);
        assert!(world.commit_strict(4, Delete(1, 7))?);
        world.restore(4, image, Restore::Undetected);
        world.network.heal(cut);
        let cut = world.isolate(&[2, 3, 4]);
        world.boot(4);
        world.run(cut_for)?;
        assert!(!world.answers(4), "it shows a deleted row");
        world.network.heal(cut);
        world.start(4)?;
        assert!(!world.holders(7).contains(&4));
        Ok(())
    });
}

#[test]
fn a_booted_disk_gives_slow_peers_time_though_half_have_answered() {
    boot_beside_stale_peers(false, SECOND);
}

#[test]
fn a_booted_disk_that_is_shown_to_be_old_does_not_go_by_half_of_its_peers() {
    boot_beside_stale_peers(true, 20 * SECOND);
}

#[test]
fn a_booted_image_that_reaches_only_peers_as_old_shows_no_old_row() {
    boot_beside_stale_peers(false, 20 * SECOND);
}

#[test]
fn voters_whose_processes_all_restart_decide_without_one_that_stays_down() {
    for (size, booted) in [(4, 0), (5, 1), (7, 0), (7, 2)] {
        play_with(size, &settings(false), |world| {
            world.run(20 * SECOND)?;
            // The first start is cut short, before anyone has recovered.
            for pause in [SECOND / 100, 10 * SECOND] {
                world.hosts().for_each(|host| world.kill(host));
                (1..=booted).for_each(|host| world.reboot(host));
                (0..size - 1).for_each(|host| world.boot(host));
                world.run(pause)?;
            }
            world.must_change_schema(0)?;
            let newcomer = world.add_host();
            world.start(newcomer)
        });
    }
}

/// Three voters and n6 agree on a decree. n6 is then cut off with it, and those three go back to before.
#[test]
fn six_voters_of_which_three_are_old_images_do_not_decide_against_the_seventh() {
    play(7, |world| {
        world.run(30 * SECOND)?;
        let images = [3, 4, 5].map(|host| (host, world.disk(host).clone()));
        (0..3).for_each(|host| world.crash(host));
        // Until the decree is published, only their votes tell these disks from their images.
        let number = world.disk(6).fleet_state.decree_number();
        world.change_schema(6);
        world.just_until(|world| world.disk(6).fleet_state.decree_number() > number)?;
        world.isolate(&[6]);
        for (host, image) in images {
            world.restore(host, image, Restore::Undetected);
        }
        for _ in 0..2 {
            (0..6).for_each(|host| world.kill(host));
            (0..6).for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            assert!(!passes_a_schema_change(world, 0)?);
        }
        Ok(())
    });
}

#[test]
#[should_panic(expected = "six of seven cannot decide")]
fn known_issue_a_fleet_that_returns_from_a_power_cut_without_one_voter_cannot_decide() {
    play_with(7, &settings(true), |world| {
        world.hosts().for_each(|host| world.crash(host));
        (0..6).for_each(|host| world.boot(host));
        world.run(20 * SECOND)?;
        assert!(passes_a_schema_change(world, 0)?, "six of seven cannot decide");
        Ok(())
    });
}

#[test]
fn a_voter_that_boots_at_a_new_address_after_a_power_cut_can_still_be_vouched_for() {
    for size in [2, 3, 5] {
        play_with(size, &settings(true), |world| {
            world.run(20 * SECOND)?;
            world.hosts().for_each(|host| world.crash(host));
            let (member, moved) = (world.disk(size - 1).member, clone_of(world, size - 1));
            world.destroy(size - 1);
            (0..size - 1).for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            world.trust(moved);
            world.start(moved)?;
            assert_eq!(world.disk(moved).member, member);
            world.must_change_schema(moved)
        });
    }
}

#[test]
#[should_panic(expected = "its former member is left")]
fn known_issue_a_disk_that_boots_at_a_new_address_leaves_its_former_member() {
    play(4, |world| {
        world.run(20 * SECOND)?;
        world.crash(3);
        let (former, moved) = (world.disk(3).member, clone_of(world, 3));
        world.destroy(3);
        world.start(moved)?;
        world.run(60 * SECOND)?;
        assert!(world.answers(moved));
        assert!(world.disk(0).fleet_state.is_retired(former), "its former member is left");
        Ok(())
    });
}

/// The absent one holds seals back, so each still counts as having moved when the next goes.
#[test]
fn four_voters_of_five_move_one_after_another_and_go_on_deciding_while_the_fifth_is_down() {
    play(5, |world| {
        world.run(20 * SECOND)?;
        world.crash(4);
        for host in 0..4 {
            world.stop(&[(host, 0)], |_, _| {})?;
            let moved = world.add_host();
            world.renumber(host, moved);
            world.start(moved)?;
            world.run(5 * SECOND)?;
            world.must_change_schema(moved)?;
        }
        Ok(())
    });
}
