//! Joining by decree, and what becomes of a member whose place another takes.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::world::Statement::{Delete, Pad, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

fn brief_grace() -> Settings {
    Settings { replaced_grace: 20 * SECOND, ..Settings::default() }
}

#[test]
fn nodes_that_reach_only_a_cut_off_member_neither_answer_nor_confirm() {
    play(5, |world| {
        let new = [world.add_host(), world.add_host()];
        let cut = world.isolate(&[0, new[0], new[1]]);
        new.into_iter().for_each(|host| world.boot(host));
        world.run(15 * SECOND)?;
        assert!(!world.commit_strict(0, Upsert(1, 7))?);
        assert!(!new.iter().any(|host| world.answers(*host)));
        world.network.heal(cut);
        world.until("joined", |world| new.iter().all(|host| world.answers(*host)))?;
        assert!(world.commit_strict(0, Upsert(1, 8))?);
        Ok(())
    });
}

#[test]
fn an_empty_or_copied_disk_that_reaches_only_a_stale_peer_shows_no_deleted_row() {
    for is_copy in [false, true] {
        play(5, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.run(SECOND)?;
            let backup = world.disk(4).clone();
            let cut = world.isolate(&[3]);
            assert!(world.commit_strict(4, Delete(1, 7))?);
            world.wipe(4);
            if is_copy {
                world.restore(4, backup, Restore::Detected);
            }
            world.isolate(&[3, 4]);
            world.network.heal(cut);
            world.boot(4);
            world.run(20 * SECOND)?;
            assert!(!world.answers(4));
            Ok(())
        });
    }
}

#[test]
fn an_admitted_node_waits_until_it_has_heard_a_majority_of_the_voters() {
    play(5, |world| {
        let new = world.add_host();
        let cut = world.network.cut([new].into(), [0, 1, 2].into(), true);
        world.boot(new);
        world.run(20 * SECOND)?;
        let disk = world.disk(new);
        assert!(disk.fleet_state.member(disk.member).is_some() && !world.answers(new));
        world.network.heal(cut);
        world.start(new)
    });
}

#[test]
fn a_newcomer_fetches_what_only_a_peer_of_its_region_holds() {
    play(12, |world| {
        let voters = world.disk(0).fleet_state.voters().to_vec();
        let is_bystander = |host: &usize| !voters.contains(&world.disk(*host).member);
        let holder = world.hosts().find(is_bystander).unwrap();
        let new = world.add_host();
        world.network.cut([holder].into(), (0..new).collect(), true);
        world.commit(holder, Upsert(1, 7))?;
        // Its answers come only after the voters' have.
        world.pause(holder);
        world.boot(new);
        world.just_until(|world| {
            world.disk(new).fleet_state.admitted(world.disk(new).member).is_some()
        })?;
        world.run(500 * MILLI)?;
        world.resume(holder);
        world.just_until(|world| world.answers(new))?;
        assert!(world.holders(7).contains(&new));
        Ok(())
    });
}

#[test]
fn one_start_on_an_empty_mount_point_strands_nothing_within_the_grace() {
    for (away, kept) in [(10 * SECOND, true), (50 * SECOND, false)] {
        play_with(4, &brief_grace(), |world| {
            let (member, cut) = (world.disk(3).member, world.isolate(&[3]));
            let unsent = world.commit(3, Upsert(1, 7))?;
            world.unmount(3);
            world.network.heal(cut);
            world.start(3)?;
            assert!(world.disk(0).fleet_state.voters().contains(&world.disk(3).member));
            world.run(away)?;
            world.converge()?;
            assert_eq!(world.holders(7).len(), if kept { 4 } else { 0 });
            assert_eq!(world.disk(3).stranded.contains(&unsent), !kept);
            assert_eq!(world.disk(0).fleet_state.voters().contains(&member), kept);
            Ok(())
        });
    }
}

#[test]
fn decrees_and_pruning_resume_when_a_minority_is_wiped_while_another_voter_reboots() {
    for (size, wiped) in [(3, 1), (5, 2), (7, 3)] {
        play_with(size, &brief_grace(), |world| {
            (0..wiped).for_each(|host| world.wipe(host));
            (wiped..size).for_each(|host| world.crash(host));
            world.heal();
            world.until("all answering", |world| world.divergence().is_none())?;
            world.commit(0, Upsert(1, 7))?;
            world.must_change_schema(0)?;
            // Three that were wiped together might have made a strict write together.
            world.run(2 * brief_grace().replaced_grace)?;
            let kept: Vec<_> = world.disk(0).fleet_state.replaced().map(|it| it.0).collect();
            assert_eq!(kept.len(), if wiped == 3 { 3 } else { 0 });
            kept.into_iter().try_for_each(|member| world.must_retire(0, member))?;
            world.prune(0)
        });
    }
}

#[test]
fn pruning_resumes_by_itself_after_every_disk_is_wiped_in_turn() {
    play_with(7, &brief_grace(), |world| {
        for host in 0..7 {
            world.wipe(host);
            world.start(host)?;
            world.run(2 * SECOND)?;
        }
        world.commit(0, Upsert(1, 7))?;
        world.prune(0)
    });
}

#[test]
fn a_node_that_is_wiped_again_and_again_leaves_one_seat_for_each_machine() {
    for pause in [5 * MILLI, 30 * MILLI, 200 * MILLI, SECOND] {
        play_with(3, &brief_grace(), |world| {
            for _ in 0..6 {
                world.wipe(2);
                world.boot(2);
                world.run(pause)?;
            }
            world.start(2)?;
            world.must_change_schema(2)?;
            let mut voters = world.disk(2).fleet_state.voters().to_vec();
            voters.retain(|voter| world.hosts().all(|host| world.disk(host).member != *voter));
            assert_eq!((voters, world.disk(2).fleet_state.voters().len()), (Vec::new(), 3));
            Ok(())
        });
    }
}

#[test]
fn a_seated_newcomer_that_restarts_before_its_first_start_holds_up_no_restarted_voter() {
    play(3, |world| {
        world.wipe(2);
        world.boot(2);
        world.just_until(|world| {
            world.disk(0).fleet_state.voters().contains(&world.disk(2).member)
        })?;
        world.hosts().for_each(|host| world.crash(host));
        world.heal();
        world.start(2)
    });
}

#[test]
fn a_fleet_of_two_needs_force_only_when_its_first_voters_disk_is_replaced() {
    for wiped in [0, 1] {
        play(2, |world| {
            let survivor = 1 - wiped;
            let needs_force = world.disk(0).fleet_state.voters()[0] == world.disk(wiped).member;
            world.wipe(wiped);
            world.crash(survivor);
            world.heal();
            world.run(20 * SECOND)?;
            assert_eq!(world.answers(wiped), !needs_force);
            if needs_force {
                let request = world.force(survivor);
                assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
            }
            world.start(wiped)?;
            world.must_change_schema(wiped)
        });
    }
}

#[test]
fn a_copied_directorys_new_writes_are_nowhere_without_its_old_ones() {
    for has_moved in [false, true] {
        play(4, |world| {
            let cut = world.isolate(&[3]);
            // It is large, so it is still on its way when the next one is pushed.
            world.write(3, vec![Upsert(1, 7), Pad(200_000)], Mode::Local);
            world.run(SECOND)?;
            let copy = world.destroy(3).unwrap();
            let host = if has_moved { world.add_host() } else { 3 };
            world.restore(host, copy, Restore::Detected);
            world.network.narrow(2, 30_000);
            world.network.heal(cut);
            world.start(host)?;
            world.commit(host, Upsert(1, 8))?;
            let has = |world: &World, key| world.holders(key).contains(&2);
            world.just_until(|world| has(world, 8))?;
            assert!(has(world, 7));
            Ok(())
        });
    }
}

#[test]
fn fifty_nodes_that_join_at_once_share_decrees() {
    play(3, |world| {
        let before = world.counts["decree: admission"];
        let new: Vec<_> = (0..50).map(|_| world.add_host()).collect();
        new.iter().for_each(|host| world.boot(*host));
        world.until("joined", |world| new.iter().all(|host| world.answers(*host)))?;
        assert!(world.counts["decree: admission"] - before < 25);
        Ok(())
    });
}

/// The empty node is first to ask for a snapshot, and gets none until the other voter has admitted it.
#[test]
fn a_voter_that_needs_a_snapshot_does_not_wait_behind_a_joiner_that_needs_its_vote() {
    play_with(1, &Settings { log_limit: 30, ..Settings::default() }, |world| {
        let far = [(); 2].map(|()| world.add_machine(&meshrow_geo::regions()[1]));
        far.into_iter().try_for_each(|host| world.start(host))?;
        world.run(10 * SECOND)?;
        world.kill(1);
        (0..100).try_for_each(|key| world.commit(0, Upsert(1, key)).map(drop))?;
        world.wipe(2);
        world.boot(2);
        world.run(3 * SECOND)?;
        world.boot(1);
        world.run(8 * SECOND)?;
        assert!(world.answers(1), "it waits behind the joiner");
        Ok(())
    });
}

/// Every majority of four includes one of the two that it has heard.
#[test]
fn a_successor_among_four_voters_starts_once_it_has_heard_two_others() -> Outcome {
    let world = &mut World::new(0, Settings::default(), [&meshrow_geo::regions()[0]; 4]);
    world.until("seated", |world| world.disk(1).fleet_state.voters().len() == 4)?;
    world.run(6 * SECOND)?;
    world.network.cut([3].into(), [0].into(), true);
    world.unmount(0);
    world.boot(0);
    let successor = world.disk(0).member;
    world.just_until(|world| world.disk(1).fleet_state.voters().contains(&successor))?;
    world.destroy(3);
    world.run(60 * SECOND)?;
    assert!(world.answers(0), "it waits for the lost voter");
    Ok(())
}
