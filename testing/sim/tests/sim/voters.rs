//! Voters whose disks come and go.

use meshrow_core::consensus::Refusal;
use meshrow_core::control::Decree;
use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Stage, play, play_with};

#[test]
fn a_voter_does_not_wait_for_the_votes_of_a_directory_that_ran_in_its_own_place() {
    play(3, |world| {
        let (retired, member) = (world.disk(0).member, world.disk(2).member);
        world.unmount(2);
        world.boot(2);
        world.just_until(|world| world.disk(0).fleet_state.is_replaced(member))?;
        world.remount(2);
        world.run(SECOND)?;
        let cut = world.isolate(&[2]);
        world.start(2)?;
        world.network.heal(cut);
        // It inherits a seat before it has its own back from the directory that stood in.
        world.retire(2, retired);
        world.just_until(|world| world.disk(1).fleet_state.is_retired(retired))?;
        world.destroy(0);
        for host in [1, 2] {
            world.crash(host);
            world.boot(host);
        }
        world.converge()?;
        // If it had its own seat back first, the lost disk may have been left as the sole voter.
        if world.disk(1).fleet_state.voters().len() == 1 {
            return Ok(());
        }
        world.must_change_schema(2)
    });
}

#[test]
fn a_founder_gives_up_its_sole_vote_as_soon_as_two_others_have_joined() {
    play(1, |world| {
        let hosts = [world.add_host(), world.add_host()];
        world.crash(0);
        world.start(0)?;
        hosts.into_iter().for_each(|host| world.boot(host));
        world.just_until(|world| hosts.iter().all(|host| world.answers(*host)))?;
        world.run(30 * MILLI)?;
        world.wipe(0);
        world.start(0)
    });
}

/// The fleet refuses a clone's start, and all the clone's neighbours are newcomers, which wait to
/// hold its writes.
#[test]
fn a_clone_among_many_newcomers_finds_a_member_and_steps_down() {
    play(4, |world| {
        world.run(10 * SECOND)?;
        let side = [(); 15].map(|()| world.add_host());
        let (clone, image, cut) = (side[0], world.destroy(3).unwrap(), world.isolate(&side));
        let member = image.member;
        world.must_retire(0, member)?;
        world.restore(clone, image, Restore::Undetected);
        world.start(clone)?;
        world.commit(clone, Upsert(1, 7))?;
        side.into_iter().for_each(|host| world.boot(host));
        world.run(40 * SECOND)?;
        world.network.heal(cut);
        world.run(20 * SECOND)?;
        assert_ne!(world.disk(clone).member, member);
        Ok(())
    });
}

/// Nobody has retired it, so the newcomers bring no decree that would stop it. It must ask a member.
#[test]
fn an_image_among_many_newcomers_soon_asks_the_one_member_in_its_reach() {
    let waits = std::cell::RefCell::new(Vec::new());
    play(4, |world| {
        world.run(10 * SECOND)?;
        let image = world.disk(3).clone();
        world.commit(3, Upsert(1, 7))?;
        world.commit(3, Delete(1, 7))?;
        world.prune(0)?;
        world.destroy(3);
        let newcomers = [(); 14].map(|()| world.add_host());
        let side = [&[3][..], &newcomers].concat();
        let cut = world.isolate(&side);
        world.restore(3, image, Restore::Undetected);
        world.start(3)?;
        world.commit(3, Upsert(1, 7))?;
        newcomers.into_iter().for_each(|host| world.boot(host));
        world.run(40 * SECOND)?;
        world.network.cut([1, 2].into(), side.into_iter().collect(), true);
        world.network.cut([0].into(), newcomers.into(), true);
        world.network.heal(cut);
        assert!(world.answers(3));
        let healed = world.now();
        world.just_until(|world| !world.answers(3))?;
        waits.borrow_mut().push(world.now() - healed);
        Ok(())
    });
    // It chooses whom to ask at random, so one seed shows little.
    let waits = waits.into_inner();
    assert!(waits.iter().sum::<u64>() < waits.len() as u64 * 5 * SECOND, "{waits:?} µs");
}

/// To those that are left, this is the same as a wiped disk and a reboot, after which decrees must
/// go on. The simulator excuses it, and nothing else that reuses a number.
#[test]
fn a_decree_is_forgotten_if_one_of_its_two_voters_is_rolled_back_unseen_and_the_other_wiped() {
    let is_reused = |world: &World| world.counts.keys().any(|it| it.contains("number reused"));
    play(3, |world| {
        world.crash(2);
        let backup = world.disk(0).clone();
        world.must_change_schema(0)?;
        world.restore(0, backup, Restore::Undetected);
        world.wipe(1);
        world.converge()?;
        assert!(is_reused(world));
        Ok(())
    });
}

/// A partition falls just as three voters have agreed to become four, and only the proposer knows.
#[test]
fn a_majority_of_the_former_voters_vouches_for_no_freshness() {
    play(3, |world| {
        world.run(10 * SECOND)?;
        let newcomer = world.add_host();
        world.tap = Some(Vec::new());
        world.boot(newcomer);
        world.just_until(|world| {
            let mut accepted = (0..3).filter_map(|host| world.disk(host).vote.as_ref()?.accepted());
            accepted.any(|it| matches!(it, Decree::Voters(all) if all.len() == 4))
        })?;
        let last_question = world.tap.take().unwrap().into_iter().rfind(|(_, frame)| {
            let message = Envelope::decode(frame).unwrap().message;
            matches!(message, Message::Consensus { message, .. } if message.nonce().is_some())
        });
        let proposer = last_question.unwrap().0;
        let unaware = [1, 2].map(|step| (proposer + step) % 3);
        world.network.cut([proposer, newcomer].into(), unaware.into(), false);
        let knows = |world: &World, host| world.disk(host).fleet_state.voters().len() == 4;
        world.just_until(|world| knows(world, proposer))?;
        // They soon finish the decree themselves, so their writers must be slow to apply it.
        for host in unaware {
            world.machines[host].writer_speed = Some(5);
            world.commit(host, Upsert(1, 1))?;
        }
        world.commit(newcomer, Upsert(1, 7))?;
        world.run(5 * SECOND)?;
        for host in unaware {
            assert!(!knows(world, host) && world.staleness(host).unwrap() > 5 * SECOND);
            world.machines[host].writer_speed = None;
        }
        Ok(())
    });
}

#[test]
fn two_voters_that_are_rolled_back_at_once_do_not_recover_their_votes_from_each_other() {
    play(5, |world| {
        world.run(20 * SECOND)?;
        let images = [3, 4].map(|host| (host, world.disk(host).clone()));
        let apart = world.isolate(&[2, 3, 4]);
        world.must_change_schema(2)?;
        for (host, image) in images {
            world.restore(host, image, Restore::Undetected);
        }
        // The decree is now on n2 alone.
        world.isolate(&[2]);
        world.network.heal(apart);
        world.boot(3);
        world.start(4)?;
        world.run(5 * SECOND)?;
        let request = world.change_schema(0);
        assert!(matches!(world.reply_to(request)?, Some(Err(Refusal::NoMajority { .. }))));
        Ok(())
    });
}

#[test]
fn voters_that_restart_one_at_a_time_ride_out_one_that_is_gone() {
    play(5, |world| {
        world.destroy(4);
        for host in 0..4 {
            world.crash(host);
            world.start(host)?;
            world.must_change_schema(host)?;
        }
        Ok(())
    });
}

/// The survivors keep bidding for admissions and chores, which can find no majority.
#[test]
fn force_is_not_outbid_by_survivors_that_keep_trying() {
    for delay in 0..4 {
        play(6, |world| {
            world.run(3 * SECOND)?;
            for host in 3..6 {
                world.wipe(host);
                world.boot(host);
            }
            world.run(5 * SECOND + delay * SECOND / 2)?;
            let (began, request) = (world.now(), world.force(0));
            world.run(SECOND)?;
            world.change_schema(1);
            let reply = world.reply_to(request)?;
            assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
            assert!(world.now() < began + 5 * SECOND, "it took more than one survey");
            Ok(())
        });
    }
}

/// Force first finishes the node's own value. By then the others' answers are still recent.
#[test]
fn force_ends_on_a_node_that_was_cut_off_during_a_vote() {
    for delay in [0, 200 * MILLI, 600 * MILLI, 2 * SECOND] {
        play(3, |world| {
            world.run(10 * SECOND)?;
            world.change_schema(0);
            world.just_until(|world| {
                let accepted = world.disk(0).vote.as_ref().and_then(|vote| vote.accepted());
                accepted.is_some_and(|decree| decree.schema_change().is_some())
            })?;
            world.isolate(&[0]);
            for host in [1, 2] {
                world.destroy(host);
            }
            world.run(delay)?;
            let request = world.force(0);
            let reply = world.reply_to(request)?;
            assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
            assert_eq!(world.disk(0).fleet_state.voters(), [world.disk(0).member]);
            Ok(())
        });
    }
}

#[test]
fn a_sole_voter_that_waits_for_voters_goes_on_once_its_newcomer_says_that_it_never_started() {
    stop_a_sole_voter_after_an_admission(true, World::crash);
    stop_a_sole_voter_after_an_admission(false, World::reboot);
}

fn stop_a_sole_voter_after_an_admission(waits_for_voters: bool, fate: fn(&mut World, Host)) {
    play_with(1, &Settings { waits_for_voters, ..Settings::default() }, |world| {
        let newcomer = world.add_host();
        world.boot(newcomer);
        let member = world.disk(newcomer).member;
        world.just_until(|world| world.disk(0).fleet_state.member(member).is_some())?;
        world.crash(newcomer);
        world.run(SECOND)?;
        fate(world, 0);
        assert!(!world.disk(newcomer).fleet_state.has_started(member));
        world.boot(0);
        world.run(20 * SECOND)?;
        assert!(!world.answers(0), "a silent newcomer may have started, and hold more");
        world.boot(newcomer);
        world.until("both answering", |world| world.answers(0) && world.answers(newcomer))
    });
}
