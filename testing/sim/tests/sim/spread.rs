//! `wait` and `stale_seconds` say what is so, and say it soon.

mod one_way;
mod saved_claims;
mod schema;

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

#[test]
fn a_wait_ends_once_every_member_has_the_write_and_otherwise_names_the_others() {
    play(9, |world| {
        let cut = world.isolate(&[4]);
        world.commit(0, Upsert(1, 7))?;
        world.await_spread(0);
        world.run(4 * SECOND)?;
        let (reached, _) = world.history.spread.last_wait.take().unwrap();
        assert_eq!((reached.is_enough, reached.missing), (false, vec![world.disk(4).member]));

        world.network.heal(cut);
        world.run(5 * SECOND)?;
        world.commit(0, Upsert(1, 8))?;
        let began = world.now();
        world.await_spread(0);
        world.run(SECOND)?;
        let (reached, at) = world.history.spread.last_wait.take().unwrap();
        assert!(reached.is_enough && reached.members == 9 && at < began + 50 * MILLI);
        Ok(())
    });
}

#[test]
fn only_the_side_without_a_majority_grows_stale() {
    play(9, |world| {
        world.run(6 * SECOND)?;
        let voters = world.disk(0).fleet_state.voters().to_vec();
        let is_voter = |host: &usize| voters.contains(&world.disk(*host).member);
        let (voting, others): (Vec<_>, Vec<_>) = world.hosts().partition(is_voter);
        let minority = [voting[0], others[0]];
        let (dead, _cut) = (voting[1], world.isolate(&minority));
        world.crash(dead);
        for _ in 0..20 {
            world.commit(others[1], Upsert(1, 7))?;
            world.run(SECOND)?;
        }
        for host in world.hosts().filter(|host| *host != dead) {
            let stale = world.staleness(host).unwrap();
            assert!(if minority.contains(&host) {
                stale > 20 * SECOND
            } else {
                stale < 3 * SECOND
            });
        }
        Ok(())
    });
}

#[test]
fn a_suspend_counts_as_soon_as_the_machine_wakes() {
    play(5, |world| {
        world.isolate(&[4]);
        world.freeze(4, 60 * SECOND, true)?;
        assert!(world.staleness(4).unwrap() >= 60 * SECOND);
        world.run(SECOND)?;
        assert!(world.staleness(4).unwrap() >= 61 * SECOND);
        Ok(())
    });
}

#[test]
fn a_freeze_that_no_clock_of_the_machine_shows_counts_from_the_next_answer() {
    for frozen in 0..3 {
        play(3, |world| {
            let cut = world.isolate(&[frozen]);
            let writer = (frozen + 1) % 3;
            for _ in 0..100 {
                world.write(writer, vec![Upsert(1, 0), Pad(10_000)], Mode::Local);
                world.run(MILLI)?;
            }
            world.run(SECOND)?;
            let write = world.commit(writer, Upsert(1, 7))?;
            world.freeze(frozen, 60 * SECOND, false)?;
            // It hears its peers long before it has caught up.
            world.network.narrow(frozen, 100_000);
            world.network.heal(cut);
            world.run(5 * SECOND)?;
            assert!(!world.disk(frozen).fleet_state.holds(write));
            assert!(world.staleness(frozen).unwrap() >= 60 * SECOND);
            world.run(15 * SECOND)?;
            assert!(world.staleness(frozen).unwrap() < 3 * SECOND);
            Ok(())
        });
    }
}

#[test]
fn the_side_that_used_force_is_stale_until_each_unseated_voter_is_retired_or_agrees() {
    play(5, |world| {
        let members = [0, 1, 2].map(|host| world.disk(host).member);
        world.isolate(&[3, 4]);
        let request = world.force(3);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        for member in members {
            world.run(6 * SECOND)?;
            assert!((3..5).all(|host| world.staleness(host).unwrap() > 6 * SECOND));
            assert!((0..3).all(|host| world.staleness(host).unwrap() < 3 * SECOND));
            world.must_retire(3, member)?;
        }
        world.run(4 * SECOND)?;
        assert!((3..5).all(|host| world.staleness(host).unwrap() < 3 * SECOND));
        Ok(())
    });
}

#[test]
fn a_wait_counts_a_member_that_the_asker_had_not_heard_of() {
    play(5, |world| {
        let cut = world.isolate(&[4]);
        let newcomer = world.add_host();
        world.start(newcomer)?;
        world.network.heal(cut);
        world.await_spread(4);
        world.until("answered", |world| world.history.spread.last_wait.is_some())?;
        let (reached, _) = world.history.spread.last_wait.take().unwrap();
        assert!(reached.members == 6 || !reached.is_enough, "{reached:?}");
        Ok(())
    });
}

/// Writes, and stops when the reports that `host` holds allow a seal that has not passed yet.
fn await_reports(world: &mut World, host: Host) -> Outcome {
    world.commit(0, Upsert(1, 1))?;
    world.just_until(|world| world.disk(host).fleet_state.next_seal().is_some())
}

#[test]
fn the_side_that_used_force_stays_stale_past_a_seal_that_rests_on_earlier_reports() {
    play(5, |world| {
        let members = [0, 1, 2].map(|host| world.disk(host).member);
        await_reports(world, 3)?;
        world.isolate(&[3, 4]);
        let (before, request) = (world.disk(3).fleet_state.prune_point(), world.force(3));
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.until("sealed", |world| world.disk(3).fleet_state.prune_point() > before)?;
        world.run(6 * SECOND)?;
        assert!((3..5).all(|host| world.staleness(host).unwrap() > 6 * SECOND));
        // If both sides have sealed, one of them must be chosen once they have met.
        world.heal();
        world.run(10 * SECOND)?;
        members.into_iter().try_for_each(|member| world.must_retire(3, member))
    });
}

#[test]
fn a_clone_that_boots_alone_does_not_speak_for_its_member() {
    play(2, |world| {
        let (image, clone) = (world.disk(0).clone(), world.add_host());
        assert_eq!(image.fleet_state.voters()[0], image.member);
        let member = image.member;
        world.restore(clone, image, Restore::Undetected);
        world.isolate(&[clone]);
        world.start(clone)?;
        world.commit(clone, Upsert(1, 7))?;
        world.await_spread(clone);
        world.run(4 * SECOND)?;
        let (reached, _) = world.history.spread.last_wait.take().unwrap();
        assert_eq!((world.staleness(clone), reached.missing.contains(&member)), (None, true));
        Ok(())
    });
}

#[test]
fn a_wait_reaches_a_region_that_only_a_third_can_reach() {
    for seed in 0..4 {
        let regions = meshrow_geo::regions()[..3].iter().flat_map(|region| [region; 2]);
        let mut world = World::new(seed, Settings::default(), regions);
        let mut history = || {
            for (near, far) in [(0, 2), (2, 4), (4, 0)] {
                world.run(10 * SECOND)?;
                let cut = world.network.cut([near, near + 1].into(), [far, far + 1].into(), true);
                for host in [near, near + 1, far, far + 1] {
                    let write = world.commit(host, Upsert(1, 7))?;
                    let all_hold =
                        |it: &World| it.hosts().all(|host| it.disk(host).fleet_state.holds(write));
                    world.until("spread", all_hold)?;
                    world.await_spread(host);
                    world.until("answered", |world| world.history.spread.last_wait.is_some())?;
                    let (reached, _) = world.history.spread.last_wait.take().unwrap();
                    assert!(reached.is_enough, "seed {seed}, host {host}: {reached:?}");
                }
                world.network.heal(cut);
            }
            world.settle()
        };
        history().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_wait_counts_a_replaced_member_that_answers_again_at_another_address() {
    play(5, |world| {
        let disk = world.disk(4).clone();
        let (member, host) = (disk.member, world.add_host());
        world.wipe(4);
        world.start(4)?;
        world.run(5 * SECOND)?;
        world.restore(host, disk, Restore::Undetected);
        world.boot(host);
        let has_moved = |world: &World| world.disk(0).fleet_state.has_moved(member);
        world.just_until(|world| has_moved(world) && world.answers(host))?;
        world.isolate(&[host]);
        world.commit(0, Upsert(1, 7))?;
        world.await_spread(0);
        world.run(4 * SECOND)?;
        assert!(world.disk(0).fleet_state.is_replaced(member) && world.answers(host));
        let (reached, _) = world.history.spread.last_wait.take().unwrap();
        assert_eq!((reached.is_enough, reached.missing), (false, vec![member]));
        Ok(())
    });
}

#[test]
fn a_clone_that_nobody_vouches_for_answers_no_wait_for_its_original() {
    play_with(5, &Settings { trusts_images: false, ..Settings::default() }, |world| {
        world.isolate(&[4]);
        let (image, clone) = (world.disk(4).clone(), world.add_host());
        let member = image.member;
        world.restore(clone, image, Restore::Undetected);
        world.start(clone)?;
        world.commit(0, Upsert(1, 7))?;
        world.await_spread(0);
        world.run(4 * SECOND)?;
        let (reached, _) = world.history.spread.last_wait.take().unwrap();
        assert_eq!((reached.is_enough, reached.missing), (false, vec![member]));
        assert!(world.staleness(4).unwrap() >= 4 * SECOND);
        Ok(())
    });
}

/// To the machine, no time has passed.
#[test]
#[should_panic(expected = "it calls itself fresh")]
fn known_issue_a_machine_whose_clocks_all_stood_still_understates_its_staleness_while_cut_off() {
    play(3, |world| {
        world.isolate(&[2]);
        world.freeze(2, 60 * SECOND, false)?;
        assert!(world.staleness(2).unwrap() >= 60 * SECOND, "it calls itself fresh");
        Ok(())
    });
}

/// An operator vouches for a voter's clone, and the original's side of a partition changes the voters.
#[test]
fn a_trusted_clone_is_as_fresh_as_it_says_by_the_voters_that_it_knew() {
    play(3, |world| {
        world.run(20 * SECOND)?;
        let (image, clone) = (world.disk(0).clone(), world.add_host());
        let (old, cut) = (image.fleet_state.voters().to_vec(), world.isolate(&[2, clone]));
        world.restore(clone, image, Restore::Undetected);
        world.start(clone)?;
        let newcomers = [(); 3].map(|()| world.add_host());
        newcomers.into_iter().try_for_each(|host| world.start(host))?;
        world.until("seated", |world| world.disk(1).fleet_state.voters().len() == 6)?;
        world.run(SECOND)?;
        world.isolate(&newcomers);
        let write = world.commit(newcomers[0], Upsert(1, 7))?;
        world.until("spread", |world| {
            newcomers.iter().all(|it| world.disk(*it).fleet_state.holds(write))
        })?;
        world.check_staleness(2);
        world.run(5 * SECOND)?;
        assert_eq!(world.disk(2).fleet_state.voters(), old);
        assert!(
            world.staleness(2).unwrap() < 3 * SECOND,
            "the clone does not answer for its voter"
        );
        world.destroy(clone);
        world.network.heal(cut);
        // It learns of the new voters, half of whom hold a write that it lacks.
        world.just_until(|world| world.disk(2).fleet_state.voters().len() == 6)?;
        assert!(
            !world.disk(2).fleet_state.holds(write) && world.staleness(2).unwrap() < 4 * SECOND
        );
        world.check_staleness(2);
        Ok(())
    });
}

/// It lacks the token's seal, so it goes by the members' reports, and a start voids its member's.
#[test]
#[should_panic(expected = "the token waits again")]
fn known_issue_a_token_that_has_passed_on_a_cut_off_node_waits_again_once_a_peer_restarts() {
    play(5, |world| {
        world.commit(0, Upsert(1, 7))?;
        let sealed = |world: &World, host| world.disk(host).fleet_state.prune_point();
        world.just_until(|world| world.hosts().all(|it| sealed(world, it) == sealed(world, 0)))?;
        world.just_until(|world| world.hosts().any(|it| sealed(world, it) != sealed(world, 0)))?;
        let mut hosts = Vec::from_iter(world.hosts());
        hosts.sort_by_key(|it| sealed(world, *it));
        world.isolate(&hosts[..2]);
        let token = world.disk(hosts[4]).fleet_state.position().into();
        assert!(world.disk(hosts[0]).fleet_state.covers(&token));
        world.kill(hosts[1]);
        world.boot(hosts[1]);
        for _ in 0..5_000 {
            world.run(MILLI)?;
            assert!(world.disk(hosts[0]).fleet_state.covers(&token), "the token waits again");
        }
        Ok(())
    });
}
