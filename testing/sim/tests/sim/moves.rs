//! Disks that boot at other addresses, with no copy left behind.

use meshrow_core::consensus::Refusal;
use meshrow_core::control::Decree;
use meshrow_core::ids::{Micros, SECOND};
use meshrow_sim::disk::Disk;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play_with};

/// The founder is the only seed, and every crash is a boot.
fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    let settings = Settings { trusts_images: false, reboots: 100, seeds: 1, ..Settings::default() };
    play_with(size, &settings, |world| world.run(14 * SECOND).and_then(|()| history(world)));
}

fn start_all(world: &mut World) -> Outcome {
    world.heal();
    world.until("answering", |world| world.divergence().is_none())
}

fn are_all_seats_running(world: &World, host: Host) -> bool {
    let runs = |id| world.living().into_iter().any(|it| world.disk(it).member == id);
    world.disk(host).fleet_state.voters().iter().copied().all(runs)
}

fn boot_until_new_id(world: &mut World, host: Host) -> Outcome {
    let member = world.disk(host).member;
    world.boot(host);
    world.just_until(|world| world.disk(host).member != member)
}

#[test]
fn a_moved_voter_has_its_seat_when_it_first_answers_so_the_next_may_go() {
    for size in [2, 3, 5] {
        play(size, |world| {
            for host in (0..size).rev() {
                let moved = world.relocate(host);
                world.boot(moved);
                world.just_until(|world| world.answers(moved))?;
                assert!(are_all_seats_running(world, moved));
                assert_eq!(world.disk(moved).fleet_state.members().count(), size);
            }
            world.must_change_schema(size)
        });
    }
}

#[test]
fn half_of_the_voters_may_return_from_a_power_cut_at_new_addresses() {
    for size in [2, 3, 4, 7] {
        play(size, |world| {
            world.hosts().for_each(|host| world.crash(host));
            (size.div_ceil(2)..size).for_each(|host| _ = world.relocate(host));
            start_all(world)?;
            world.must_change_schema(size)
        });
    }
}

#[test]
fn a_move_resumes_after_a_restart_a_second_move_or_a_move_back() {
    let interruptions: [fn(&mut World, Host) -> Host; 3] = [
        |world, host| {
            world.reboot(host);
            host
        },
        World::relocate,
        |world, host| {
            world.relocate_to(host, 1);
            1
        },
    ];
    let is_voted = |world: &World| {
        let votes = world.living().into_iter().filter_map(|it| world.disk(it).vote.as_ref());
        votes.filter_map(|it| it.accepted()).any(|it| matches!(it, Decree::Move(_)))
    };
    for (size, has_new_id) in [(2, false), (2, true), (3, false), (3, true)] {
        for interrupt in interruptions {
            play(size, |world| {
                let cut = world.isolate(&[1]);
                world.commit(1, Upsert(1, 7))?;
                let moved = world.relocate(1);
                world.network.heal(cut);
                world.boot(moved);
                world.just_until(is_voted)?;
                if has_new_id {
                    boot_until_new_id(world, moved)?;
                }
                let moved = interrupt(world, moved);
                world.start(moved)?;
                world.run(10 * SECOND)?;
                assert!(are_all_seats_running(world, 0));
                assert_eq!(world.holders(7).len(), size);
                world.must_change_schema(moved)
            });
        }
    }
}

#[test]
fn a_region_that_moves_twice_keeps_its_strict_write_and_is_retired_without_force() {
    play(6, |world| {
        let region = [(); 3].map(|()| world.add_machine(&meshrow_geo::regions()[1]));
        start_all(world)?;
        world.run(10 * SECOND)?;
        let former = region.map(|host| world.disk(host).member);
        world.isolate(&region);
        world.write(region[0], vec![Upsert(1, 6), Pad(1_000_000)], Mode::Local);
        assert!(world.commit_strict(region[0], Upsert(1, 7))?);
        (0..6).for_each(|host| world.network.narrow(host, 100_000));
        for host in region.map(|host| world.relocate(host)) {
            boot_until_new_id(world, host)?;
            world.relocate(host);
        }
        assert!(!world.holders(7).contains(&0));
        world.until("told", |world| world.disk(0).fleet_state.replaced().count() == 3)?;
        assert!(former.iter().all(|it| !world.disk(0).fleet_state.can_spare(*it)));
        start_all(world)?;
        world.run(SECOND)?;
        assert_eq!(world.holders(7).len(), 9);
        let left: Vec<_> = world.disk(0).fleet_state.replaced().collect();
        assert_eq!(left.len(), 6);
        for (member, _) in left {
            assert!(world.disk(0).fleet_state.can_spare(member));
            world.must_retire(0, member)?;
        }
        Ok(())
    });
}

#[test]
fn a_member_whose_disk_has_yet_to_start_elsewhere_is_not_spared() {
    play(3, |world| {
        let (member, moved) = (world.disk(2).member, world.relocate(2));
        boot_until_new_id(world, moved)?;
        world.kill(moved);
        world.run(5 * SECOND)?;
        assert!(!world.disk(0).fleet_state.can_spare(member));
        Ok(())
    });
}

#[test]
fn a_moved_disk_waits_for_a_peer_whose_writer_is_slow() {
    play(3, |world| {
        world.isolate(&[2]);
        world.kill(2);
        world.start(2)?;
        world.commit(2, Upsert(1, 7))?;
        world.machines[0].writer_speed = Some(10_000);
        world.commit(1, Pad(300_000))?;
        let moved = world.relocate(2);
        world.boot(moved);
        world.run(40 * SECOND)?;
        world.machines[0].writer_speed = None;
        start_all(world)?;
        assert_eq!(world.holders(7).len(), 3);
        Ok(())
    });
}

#[test]
fn a_moved_disk_needs_no_seed_even_after_a_restart() {
    play(5, |world| {
        world.crash(0);
        let moved = world.relocate(4);
        boot_until_new_id(world, moved)?;
        world.reboot(moved);
        world.start(moved)
    });
}

/// Two members are silent until the copy is admitted, so that it may hold a strict write's last copy.
#[test]
fn a_copy_that_is_admitted_with_a_retired_members_write_leaves_no_member_behind() {
    play(7, |world| {
        let (member, copy) = (world.disk(6).member, world.add_host());
        world.isolate(&[6]);
        world.commit(6, Upsert(1, 7))?;
        let disk = world.destroy(6).unwrap();
        world.restore(copy, disk, Restore::Detected);
        let (first_id, cut) = (world.disk(copy).member, world.isolate(&[4, 5]));
        world.must_retire(0, member)?;
        world.boot(copy);
        world.just_until(|world| world.disk(0).fleet_state.member(first_id).is_some())?;
        world.pause(copy);
        world.network.heal(cut);
        world.run(10 * SECOND)?;
        start_all(world)?;
        assert_eq!(world.disk(copy).member, first_id);
        Ok(())
    });
}

#[test]
fn a_trusted_disk_does_not_take_its_own_late_frames_for_a_running_original() {
    play(3, |world| {
        world.tap = Some(Vec::new());
        world.isolate(&[2]);
        world.commit(2, Upsert(1, 7))?;
        world.run(2 * SECOND)?;
        let (member, moved) = (world.disk(2).member, world.relocate(2));
        world.trust(moved);
        for (from, frame) in world.tap.take().unwrap().into_iter().filter(|it| it.0 == 2) {
            world.inject(from, moved, frame);
        }
        start_all(world)?;
        assert_eq!((world.disk(moved).member, world.holders(7).len()), (member, 3));
        Ok(())
    });
}

/// Moves n2, and stops it when it has just taken its successor's id.
fn stop_in_mid_move(world: &mut World) -> Outcome<Host> {
    let moved = world.relocate(2);
    boot_until_new_id(world, moved)?;
    world.kill(moved);
    Ok(moved)
}

#[test]
fn two_copies_of_a_moved_disk_do_not_take_its_place_from_each_other_for_ever() {
    for are_linked in [true, false] {
        play(5, |world| {
            let (moved, copy) = (stop_in_mid_move(world)?, world.add_host());
            world.restore(copy, world.disk(moved).clone(), Restore::Undetected);
            if !are_linked {
                world.network.cut([moved].into(), [copy].into(), true);
            }
            world.boot(moved);
            world.start(copy)?;
            world.start(moved)?;
            assert_eq!(world.counts["decree: move"], 1);
            Ok(())
        });
    }
}

#[test]
fn a_disk_in_mid_move_whose_peers_are_gone_starts_on_the_operators_word() {
    play(3, |world| {
        let moved = stop_in_mid_move(world)?;
        (0..2).for_each(|host| drop(world.destroy(host)));
        world.trust(moved);
        world.start(moved)
    });
}

/// Moves n2, and stops it before it learns that its move has passed.
fn move_unawares(world: &mut World) -> Outcome<Host> {
    let (member, moved) = (world.disk(2).member, world.relocate(2));
    world.boot(moved);
    world.run(SECOND / 2)?;
    world.network.cut((0..moved).collect(), [moved].into(), false);
    world.until("moved", |world| world.disk(0).fleet_state.is_replaced(member))?;
    world.kill(moved);
    Ok(moved)
}

/// n2 is back at its old address. It asks for its seat again, and is gone
/// before it learns that it has it. The other voters cannot recover their votes without it.
#[test]
fn a_successor_turns_back_if_its_seat_has_gone_back_to_the_member_that_it_was() {
    play(3, |world| {
        let (member, moved) = (world.disk(2).member, move_unawares(world)?);
        world.relocate_to(moved, 2);
        world.trust(2);
        world
            .just_until(|world| (0..2).any(|it| !world.disk(it).fleet_state.is_replaced(member)))?;
        let moved = world.relocate(2);
        assert!(world.disk(moved).fleet_state.is_replaced(member));
        (0..2).for_each(|host| world.crash(host));
        start_all(world)?;
        world.must_change_schema(moved)
    });
}

/// n1 turns back from a move that has passed, and asks for its seat again. That passes only once the
/// disk has moved after all, and has started as the successor. Gives the host that it is then in.
fn start_as_successor_before_the_seat_goes_back(world: &mut World) -> Outcome<Host> {
    let (member, moved) = (world.disk(1).member, world.relocate(1));
    world.boot(moved);
    world.just_until(|world| world.disk(0).fleet_state.is_replaced(member))?;
    world.relocate_to(moved, 1);
    world.trust(1);
    world.just_until(|world| {
        matches!(world.disk(0).vote.as_ref().and_then(|it| it.accepted()), Some(Decree::Admit(_)))
    })?;
    world.relocate_to(1, moved);
    world.living().into_iter().for_each(|host| world.reboot(host));
    let cut = world.network.cut([0].into(), (2..moved).collect(), true);
    world.living().into_iter().for_each(|host| world.boot(host));
    world.just_until(|world| world.answers(moved))?;
    world.network.heal(cut);
    world.just_until(|world| !world.disk(moved).fleet_state.is_replaced(member))?;
    let Disk { member: successor, fleet_state, .. } = world.disk(moved);
    assert!(fleet_state.has_started(*successor) && fleet_state.is_replaced(*successor));
    Ok(moved)
}

#[test]
fn a_successor_that_has_started_and_lost_its_seat_to_its_former_id_can_move_again() {
    for (size, moves_again) in [(2, false), (2, true), (3, false), (3, true)] {
        play(size, |world| {
            let moved = start_as_successor_before_the_seat_goes_back(world)?;
            world.isolate(&[moved]);
            world.commit(moved, Upsert(1, 7))?;
            let moved = if moves_again { world.relocate(moved) } else { moved };
            world.crash(0);
            start_all(world)?;
            world.run(10 * SECOND)?;
            assert!(are_all_seats_running(world, 0));
            assert_eq!(world.holders(7).len(), size);
            world.must_change_schema(moved)
        });
    }
}

#[test]
fn a_member_that_is_back_votes_for_its_successors_seat_when_another_voter_moves() {
    play(4, |world| {
        let moved = move_unawares(world)?;
        (0..2).for_each(|host| world.crash(host));
        let other = world.relocate(3);
        [0, 1, other].into_iter().for_each(|host| world.boot(host));
        world.run(10 * SECOND)?;
        world.relocate_to(moved, 2);
        world.trust(2);
        start_all(world)
    });
}

#[test]
fn no_grace_retires_the_originals_of_clones_that_pass_for_moves() {
    let settings = Settings { trusts_images: false, replaced_grace: SECOND, ..Settings::default() };
    play_with(7, &settings, |world| {
        world.run(14 * SECOND)?;
        world.isolate(&[4, 5, 6]);
        for host in 4..7 {
            let clone = world.add_host();
            world.restore(clone, world.disk(host).clone(), Restore::Undetected);
            world.boot(clone);
        }
        assert!(world.commit_strict(4, Upsert(1, 7))?);
        world.run(40 * SECOND)?;
        assert!(world.counts.contains_key("decree: move"));
        start_all(world)?;
        assert_eq!(world.holders(7).len(), 10);
        Ok(())
    });
}

/// The member that returns has yet to report what the original did before it was cut off.
#[test]
fn no_seal_on_an_originals_earlier_reports_forgets_that_it_may_be_running() {
    let settings = Settings { trusts_images: false, replaced_grace: SECOND, ..Settings::default() };
    play_with(5, &settings, |world| {
        for second in 0..30 {
            if second == 15 {
                world.kill(1);
            }
            world.commit(0, Upsert(1, 1))?;
            world.run(SECOND)?;
        }
        world.isolate(&[4]);
        let (member, clone) = (world.disk(4).member, world.add_host());
        world.restore(clone, world.disk(4).clone(), Restore::Undetected);
        world.commit(4, Upsert(1, 7))?;
        world.start(clone)?;
        world.start(1)?;
        world.run(30 * SECOND)?;
        assert!(world.disk(0).fleet_state.answerable().any(|(id, _)| id == member));
        start_all(world)?;
        assert_eq!(world.holders(7).len(), 6);
        Ok(())
    });
}

#[test]
fn a_move_is_off_once_its_disk_has_started_as_the_member() {
    for pause in 2..8 {
        play(3, |world| {
            let moved = [1, 2].map(|host| world.relocate(host));
            world.heal();
            world.run(pause * SECOND)?;
            moved.into_iter().for_each(|host| world.trust(host));
            world.run(15 * SECOND)?;
            assert!(!world.counts.contains_key("decree: move"));
            world.must_change_schema(0)
        });
    }
}

#[test]
fn a_successor_goes_by_a_voters_disk_that_has_turned_back() {
    play(4, |world| {
        let moved = move_unawares(world)?;
        let other = world.relocate(3);
        world.boot(other);
        world.run(3 * SECOND)?;
        world.relocate_to(moved, 2);
        world.trust(2);
        start_all(world)
    });
}

/// A voter of five is lost as the successor gets its seat, so the disk that turns back is the third to answer.
#[test]
fn a_successor_that_is_short_of_voters_counts_a_disk_that_has_turned_back() {
    play(5, |world| {
        let moved = move_unawares(world)?;
        let (member, other) = (world.disk(3).member, world.relocate(3));
        world.boot(other);
        world.just_until(|world| world.disk(0).fleet_state.is_replaced(member))?;
        world.destroy(4);
        world.run(3 * SECOND)?;
        world.relocate_to(moved, 2);
        world.trust(2);
        start_all(world)
    });
}

#[test]
fn a_member_that_waits_for_the_voters_hears_those_that_are_moving() {
    play_with(7, &Settings::default(), |world| {
        world.run(14 * SECOND)?;
        world.reboot(0);
        (4..7).for_each(|host| _ = world.relocate(host));
        world.boot(0);
        world.run(2 * SECOND)?;
        start_all(world)
    });
}

/// With one voter of five down, the processes of two more restart at new addresses, this far apart.
fn restart_two_elsewhere(world: &mut World, gap: Micros) -> Outcome {
    world.kill(4);
    for host in [2, 3] {
        let moved = world.add_host();
        world.kill(host);
        world.renumber(host, moved);
        world.boot(moved);
        world.run(gap)?;
    }
    world.run(30 * SECOND)
}

#[test]
fn two_voters_may_restart_in_turn_at_new_addresses_while_one_of_five_is_down() {
    play(5, |world| {
        restart_two_elsewhere(world, 5 * SECOND)?;
        world.must_change_schema(0)
    });
}

/// They could be clones, whose originals go on deciding with the fifth.
#[test]
fn two_voters_that_restart_together_at_new_addresses_vote_only_once_the_fifth_is_back() {
    play(5, |world| {
        restart_two_elsewhere(world, 0)?;
        assert!([0, 1, 5, 6].iter().all(|host| world.answers(*host)));
        let request = world.change_schema(0);
        let reply = world.reply_to(request)?;
        assert!(matches!(reply, Some(Err(Refusal::NoMajority { .. }))), "{reply:?}");
        world.start(4)?;
        world.must_change_schema(0)
    });
}

/// To n0, n1 and the clones, this is the history of the test above.
#[test]
fn clones_of_two_voters_with_their_marks_fork_nothing_while_the_originals_decide_with_the_fifth() {
    play(5, |world| {
        world.isolate(&[2, 3, 4]);
        let clones = [2, 3].map(|host| {
            let clone = world.add_host();
            world.clone_with_memory(host, clone);
            world.boot(clone);
            clone
        });
        world.must_change_schema(2)?;
        world.run(30 * SECOND)?;
        let request = world.change_schema(0);
        let reply = world.reply_to(request)?;
        assert!(matches!(reply, Some(Err(Refusal::NoMajority { .. }))), "{reply:?}");
        clones.into_iter().for_each(|clone| drop(world.destroy(clone)));
        Ok(())
    });
}
