//! Disks that hold less than their machines have shown or written.

use meshrow_core::ids::SECOND;
use meshrow_core::wire::Message;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, World};

use crate::claims::{leader, time_claim};
use crate::stage::{Outcome, Stage, play_with};

fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    play_with(size, &Settings { trusts_images: false, reboots: 0, ..Settings::default() }, history);
}

/// Starts n4 twice in reach of only these hosts, since a start must prove nothing to the next.
fn assert_waits_among(world: &mut World, hosts: &[usize]) -> Outcome {
    let cut = world.isolate(hosts);
    for _ in 0..2 {
        world.kill(4);
        world.boot(4);
        world.run(15 * SECOND)?;
        assert!(!world.answers(4), "it shows a deleted row");
    }
    world.network.heal(cut);
    world.start(4)?;
    assert!(!world.holders(7).contains(&4));
    Ok(())
}

#[test]
fn a_rolled_back_disk_cannot_make_up_for_a_lost_delete_with_other_writes() {
    play(5, |world| {
        world.commit(0, Upsert(1, 7))?;
        world.run(30 * SECOND)?;
        let (image, cut) = (world.disk(4).clone(), world.isolate(&[2, 3]));
        world.commit(0, Delete(1, 7))?;
        world.just_until(|world| !world.holders(7).contains(&4))?;
        world.restore(4, image, Restore::Undetected);
        (10..30).try_for_each(|key| world.commit(2, Upsert(1, key)).map(drop))?;
        world.network.heal(cut);
        assert_waits_among(world, &[2, 3, 4])
    });
}

/// n4 is the last holder of n5's strict write. It writes in a run that no peer knows, loses power at
/// its next start, and is retired before it returns.
#[test]
fn a_power_cut_between_a_start_and_its_report_strands_no_strict_write() {
    play(7, |world| {
        world.commit(0, Upsert(1, 1))?;
        world.prune(0)?;
        world.run(10 * SECOND)?;
        let cut = world.isolate(&[4, 5, 6]);
        assert!(world.commit_strict(5, Upsert(1, 7))?);
        (4..7).for_each(|host| world.kill(host));
        world.start(4)?;
        world.run(SECOND)?;
        world.commit(4, Upsert(1, 8))?;
        world.kill(4);
        world.boot(4);
        world.just_until(|world| world.is_about_to_start(4))?;
        world.reboot(4);
        for host in [4, 5] {
            world.must_retire(0, world.disk(host).member)?;
        }
        (5..7).for_each(|host| drop(world.destroy(host)));
        world.network.heal(cut);
        world.boot(4);
        world.until("everywhere", |world| world.holders(7) == world.living())
    });
}

#[test]
fn a_directory_that_is_put_back_waits_for_what_its_node_showed_on_another() {
    for (reach, has_booted) in [(&[4][..], false), (&[2, 3, 4], false), (&[2, 3, 4], true)] {
        play(5, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.run(30 * SECOND)?;
            if has_booted {
                world.reboot(4);
            }
            world.unmount(4);
            world.start(4)?;
            world.run(5 * SECOND)?;
            let cut = world.isolate(&[2, 3]);
            assert!(world.commit_strict(4, Delete(1, 7))?);
            world.remount(4);
            world.network.heal(cut);
            assert_waits_among(world, reach)
        });
    }
}

fn play_waiting_for_voters(size: usize, history: impl Fn(&mut World) -> Outcome) {
    let settings =
        Settings { waits_for_voters: true, reboots: 0, seeds: size + 1, ..Settings::default() };
    play_with(size, &settings, |world| world.run(30 * SECOND).and_then(|()| history(world)));
}

#[test]
fn a_node_that_waits_for_voters_and_restarts_cut_off_answers_only_after_the_heal() {
    for (size, side) in [(2, &[0][..]), (2, &[1]), (3, &[2]), (5, &[3, 4]), (9, &[6, 7, 8])] {
        play_waiting_for_voters(size, |world| {
            let other = usize::from(side[0] == 0);
            world.commit(other, Upsert(1, 7))?;
            world.run(SECOND)?;
            let cut = world.isolate(side);
            world.commit(other, Delete(1, 7))?;
            side.iter().for_each(|it| world.kill(*it));
            side.iter().for_each(|it| world.boot(*it));
            world.run(20 * SECOND)?;
            assert!(!side.iter().any(|it| world.answers(*it)), "it shows a deleted row");
            world.network.heal(cut);
            world.just_until(|world| world.answers(side[0]))?;
            assert!(!world.holders(7).contains(&side[0]));
            Ok(())
        });
    }
}

/// The voter that restarts could otherwise be a second image, and each would wait for the other.
#[test]
fn voters_that_wait_for_voters_serve_beside_a_dead_one_if_only_one_has_booted() {
    play_waiting_for_voters(5, |world| {
        world.hosts().for_each(|host| world.kill(host));
        world.reboot(3);
        (0..4).for_each(|host| world.boot(host));
        world.until("answering", |world| (0..4).all(|it| world.answers(it)))
    });
}

#[test]
fn voters_that_restart_at_new_addresses_do_not_wait_for_each_other() {
    for (size, running, moving) in [(5, 4, 2), (7, 5, 2), (7, 5, 3), (7, 6, 3)] {
        play_waiting_for_voters(size, |world| {
            world.hosts().for_each(|host| world.kill(host));
            let mut hosts = Vec::from_iter(0..running);
            for host in &mut hosts[running - moving..] {
                let to = world.add_host();
                world.renumber(std::mem::replace(host, to), to);
            }
            hosts.iter().for_each(|host| world.boot(*host));
            world.run(20 * SECOND)?;
            assert!(hosts.iter().all(|host| world.answers(*host)), "they wait for each other");
            Ok(())
        });
    }
}

#[test]
fn a_restart_that_waits_for_voters_shows_the_claims_that_they_have_only_saved() {
    play_waiting_for_voters(5, |world| {
        time_claim(world, 0)?;
        world.run(2 * SECOND)?;
        let first = leader(world, 0);
        let away = (first + 1) % 5;
        world.kill(away);
        let before = world.last_claim_on(away);
        // So the others do not hear that it is committed.
        world.loses = Some(|message| !matches!(message, Message::Term { .. }));
        let ticket = world.claim(first, true).unwrap();
        world.just_until(|world| world.answer_to(ticket).is_some())?;
        world.kill(first);
        world.loses = None;
        world.boot(away);
        world.just_until(|world| world.answers(away))?;
        assert_ne!(world.last_claim_on(away), before);
        Ok(())
    });
}

#[test]
fn voters_that_restart_again_while_they_await_saved_claims_still_vouch_for_each_other() {
    play_waiting_for_voters(5, |world| {
        time_claim(world, 0)?;
        world.run(2 * SECOND)?;
        let first = leader(world, 0);
        world.loses = Some(|message| !matches!(message, Message::Term { .. }));
        let ticket = world.claim(first, true).unwrap();
        world.just_until(|world| world.answer_to(ticket).is_some())?;
        world.kill(first);
        let others = || (0..5).filter(move |host| *host != first);
        let restart = |world: &mut World| {
            others().for_each(|host| world.kill(host));
            others().for_each(|host| world.boot(host));
        };
        // So nothing decides the claim.
        world.loses = Some(|message| matches!(message, Message::Term { .. }));
        restart(world);
        world.run(10 * SECOND)?;
        assert!(others().all(|host| !world.answers(host)));
        world.loses = None;
        restart(world);
        world.just_until(|world| others().all(|host| world.answers(host)))
    });
}

#[test]
fn a_restarted_node_that_waits_for_voters_counts_no_clone_without_a_mark() {
    play_waiting_for_voters(5, |world| {
        let (copy, clone) = (world.disk(1).clone(), world.add_host());
        world.restore(clone, copy, Restore::Undetected);
        world.isolate(&[0, 1]);
        world.kill(4);
        [4, clone].into_iter().for_each(|it| world.boot(it));
        world.run(20 * SECOND)?;
        assert!(!world.answers(4), "it takes a clone for a voter");
        Ok(())
    });
}

/// The voter needs the other to recover its votes, and the other needs a decree to move.
#[test]
fn a_sole_voter_that_restarts_or_boots_lets_its_only_other_member_move() {
    for its_fate in [World::kill, World::reboot] {
        crate::stage::play(1, |world| {
            let second = world.add_host();
            world.boot(second);
            world.just_until(|world| {
                world.disk(0).fleet_state.has_started(world.disk(second).member)
            })?;
            its_fate(world, 0);
            world.reboot(second);
            let moved = world.relocate(second);
            [0, moved].into_iter().for_each(|host| world.boot(host));
            world.run(40 * SECOND)?;
            assert!(world.answers(moved), "they wait for each other");
            world.must_change_schema(moved)
        });
    }
}
