//! How whole engines pass claims from one term to the next, while voters and their disks change.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::term::Answer;
use meshrow_core::wire::Message;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::claims::{leader, time_claim};
use crate::stage::{Outcome, Stage, play, play_seed, play_with};

/// Begins a term in which no claim may be lost. Gives its leader, and the others.
fn in_term(world: &mut World) -> Outcome<(Host, Vec<Host>)> {
    world.history.claims.are_all_kept = true;
    let size = world.living().len();
    world.until("seated", |world| world.disk(0).fleet_state.voters().len() == size)?;
    time_claim(world, 0)?;
    world.run(2 * SECOND)?;
    let leader = leader(world, 0);
    Ok((leader, world.living().into_iter().filter(|it| *it != leader).collect()))
}

/// The leader acknowledges a claim that the others have saved, and loses its power before any has applied that.
fn lose_leader_after_a_claim(world: &mut World, leader: Host, others: &[Host]) -> Outcome {
    let is_saved = |world: &World, host: &Host| {
        let disk = world.disk(*host);
        disk.bundles.iter().any(|it| !it.rows.is_empty() && disk.fleet_state.lacks_bundle(it))
    };
    world.loses = Some(|message| !matches!(message, Message::Term { .. }));
    let ticket = world.claim(leader, true).unwrap();
    world.just_until(|world| world.answer_to(ticket).is_some())?;
    world.just_until(|world| others.iter().all(|it| is_saved(world, it)))?;
    assert!(matches!(world.answer_to(ticket), Some(Answer::Decided(_))));
    world.reboot(leader);
    world.loses = None;
    Ok(())
}

fn without_trust() -> Settings {
    Settings { trusts_images: false, ..Settings::default() }
}

fn is_of_a_term(message: &Message) -> bool {
    matches!(message, Message::Term { .. } | Message::RelayedTerm { .. })
}

fn claims_resume(world: &mut World, host: Host) -> Outcome {
    for _ in 0..10 {
        if time_claim(world, host)?.is_some() {
            return Ok(());
        }
    }
    panic!("n{host} can make no claim");
}

#[test]
fn a_leader_that_lags_behind_a_change_of_voters_commits_nothing() {
    play(3, |world| {
        let (lagging, others) = in_term(world)?;
        world.network.narrow(lagging, 200_000);
        world.write(others[1], vec![Upsert(1, 9), Pad(12_000_000)], Mode::Local);
        world.run(SECOND)?;
        // A decree lies behind that write only if the writer publishes it, and not another voter.
        let schema = |world: &World, host| world.disk(host).fleet_state.schema_number();
        while schema(world, lagging) == schema(world, others[1]) {
            world.must_change_schema(others[1])?;
            world.run(SECOND)?;
        }
        for _ in 0..4 {
            let new = world.add_host();
            world.start(new)?;
        }
        world.until("seated", |world| world.disk(others[0]).fleet_state.voters().len() == 7)?;
        world.run(SECOND)?;
        assert_eq!(world.disk(lagging).fleet_state.voters().len(), 3);
        world.isolate(&[lagging, others[0]]);
        assert_eq!(time_claim(world, lagging)?, None);
        world.network.widen(lagging);
        claims_resume(world, others[1])
    });
}

#[test]
fn voters_that_have_accepted_other_voters_take_no_bundle() {
    play(3, |world| {
        let (first, others) = in_term(world)?;
        let member = world.disk(others[1]).member;
        world.destroy(others[1]);
        // The decree passes, and never reaches the leader.
        world.loses = Some(|it| !matches!(it, Message::Term { .. } | Message::Consensus { .. }));
        world.retire(others[0], member);
        world.just_until(|world| {
            world
                .disk(first)
                .vote
                .as_ref()
                .is_some_and(|it| it.accepted().is_some_and(|it| it.retirement().is_some()))
        })?;
        let saved = |world: &World| world.disk(first).bundles.last().map(|it| it.slot);
        world.run(20 * MILLI)?;
        let before = saved(world);
        world.claim(first, true);
        world.run(SECOND)?;
        assert_eq!((saved(world), world.disk(first).fleet_state.voters().len()), (before, 3));
        world.loses = None;
        claims_resume(world, first)
    });
}

#[test]
fn a_term_that_has_lost_most_acceptors_keeps_the_others_bundles() {
    play(5, |world| {
        let (first, others) = in_term(world)?;
        lose_leader_after_a_claim(world, first, &others)?;
        world.loses = Some(is_of_a_term);
        for host in [first, others[0], others[1]] {
            let member = world.disk(host).member;
            world.destroy(host);
            world.must_retire(others[2], member)?;
            world.run(SECOND)?;
        }
        assert!(world.disk(others[2]).fleet_state.is_term_broken());
        world.loses = None;
        claims_resume(world, others[2])
    });
}

#[test]
fn disks_that_have_moved_are_asked_for_their_bundles() {
    play(5, |world| {
        let (lost, others) = in_term(world)?;
        let member = world.disk(lost).member;
        lose_leader_after_a_claim(world, lost, &others)?;
        world.destroy(lost);
        // No closer is heard until the disks have moved.
        world.loses = Some(is_of_a_term);
        for host in &others[..2] {
            world.run(5 * SECOND)?;
            let moved = world.relocate(*host);
            world.boot(moved);
            world.until("moved", |world| {
                world.disk(moved).fleet_state.moved_from(world.disk(moved).member).is_some()
            })?;
        }
        world.run(5 * SECOND)?;
        world.must_retire(others[2], member)?;
        assert!(!world.disk(others[2]).fleet_state.is_term_broken());
        world.loses = None;
        claims_resume(world, others[2])
    });
}

#[test]
fn the_other_of_a_pair_keeps_its_bundles_when_the_leader_starts_unmounted() {
    play(2, |world| {
        world.history.claims.are_all_kept = true;
        time_claim(world, 1)?;
        let (second, others) = in_term(world)?;
        lose_leader_after_a_claim(world, second, &others)?;
        world.unmount(second);
        world.start(second)?;
        claims_resume(world, others[0])?;
        world.remount(second);
        world.start(second)
    });
}

#[test]
fn a_term_waits_for_the_disks_of_most_acceptors_and_says_so() {
    let settings = Settings { replaced_grace: 5 * SECOND, ..Settings::default() };
    play_with(5, &settings, |world| {
        let (first, others) = in_term(world)?;
        let out = [first, others[0], others[1]];
        let members = out.map(|it| world.disk(it).member);
        // No closer is heard until all three have been replaced.
        world.loses = Some(is_of_a_term);
        for host in out {
            world.unmount(host);
            world.start(host)?;
            world.run(SECOND)?;
        }
        world.loses = None;
        world.run(40 * SECOND)?;
        assert_eq!(time_claim(world, others[2])?, None);
        assert!(world.awaited_acceptors(others[2]).contains(&members[2]));
        world.remount(out[2]);
        world.start(out[2])?;
        claims_resume(world, others[2])
    });
}

#[test]
fn a_voter_leaves_only_once_its_term_has_ended() {
    for (size, leavers) in [(4, 1), (5, 2)] {
        play(size, |world| {
            let (first, others) = in_term(world)?;
            lose_leader_after_a_claim(world, first, &others)?;
            let requests = Vec::from_iter(others[..leavers].iter().map(|it| world.leave(*it)));
            for request in requests {
                let reply = world.reply_to(request)?;
                assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
            }
            claims_resume(world, others[2])
        });
    }
}

#[test]
fn a_leader_that_returns_on_an_old_or_empty_disk_shows_its_last_claim() {
    for is_empty in [false, true] {
        play_with(3, &without_trust(), |world| {
            let (first, others) = in_term(world)?;
            let image = world.disk(first).clone();
            lose_leader_after_a_claim(world, first, &others)?;
            let shown = world.last_claim_on(first);
            match is_empty {
                true => world.wipe(first),
                false => _ = world.restore(first, image, Restore::Undetected),
            }
            world.loses = Some(is_of_a_term);
            world.boot(first);
            world.run(8 * SECOND)?;
            assert!(!world.answers(first));
            world.loses = None;
            world.just_until(|world| world.answers(first))?;
            assert_eq!(world.last_claim_on(first), shown);
            Ok(())
        });
    }
}

/// Its one peer has not saved the claim, and has all that most voters have applied.
#[test]
fn a_leader_that_returns_on_an_old_disk_beside_one_fresh_peer_shows_its_last_claim() {
    play_with(5, &without_trust(), |world| {
        let (first, others) = in_term(world)?;
        let (image, peer) = (world.disk(first).clone(), others[0]);
        let cut = world.isolate(&[peer]);
        lose_leader_after_a_claim(world, first, &others[1..])?;
        let shown = world.last_claim_on(first);
        world.restore(first, image, Restore::Undetected);
        world.loses = Some(is_of_a_term);
        world.network.heal(cut);
        world.network.cut([first].into(), others[1..].iter().copied().collect(), true);
        world.boot(first);
        world.run(10 * SECOND)?;
        assert!(!world.answers(first), "it lacks a claim that it has acknowledged");
        world.loses = None;
        world.just_until(|world| world.answers(first))?;
        assert_eq!(world.last_claim_on(first), shown);
        Ok(())
    });
}

#[test]
fn voters_that_all_boot_decide_on_their_saved_claims_before_they_answer() {
    play_with(5, &without_trust(), |world| {
        let (first, others) = in_term(world)?;
        let image = world.disk(first).clone();
        lose_leader_after_a_claim(world, first, &others)?;
        let shown = world.last_claim_on(first);
        others.iter().for_each(|it| world.reboot(*it));
        world.restore(first, image, Restore::Undetected);
        [first, others[0], others[1], others[2]].into_iter().for_each(|it| world.boot(it));
        world.run(20 * SECOND)?;
        assert!(!world.answers(first));
        world.boot(others[3]);
        world.just_until(|world| world.answers(first))?;
        assert_eq!(world.last_claim_on(first), shown);
        Ok(())
    });
}

/// A fleet in its first term, with no closing checks. Gives the leader and the others too.
fn fleet_in_term(size: usize) -> Outcome<(World, Host, Vec<Host>)> {
    let mut world = World::new(0, without_trust(), vec![&meshrow_geo::regions()[0]; size]);
    world.run(6 * SECOND)?;
    let (first, others) = in_term(&mut world)?;
    Ok((world, first, others))
}

#[test]
fn a_booted_nodes_wait_for_saved_claims_outlasts_a_restart() {
    let (mut world, first, others) = fleet_in_term(3).unwrap();
    let image = world.disk(first).clone();
    lose_leader_after_a_claim(&mut world, first, &others).unwrap();
    let shown = world.last_claim_on(first);
    world.restore(first, image, Restore::Undetected);
    world.loses = Some(is_of_a_term);
    world.boot(first);
    world.run(8 * SECOND).unwrap();
    assert!(!world.answers(first), "it does not wait");
    world.kill(first);
    world.boot(first);
    world.run(8 * SECOND).unwrap();
    assert!(!world.answers(first), "it waits no longer");
    world.loses = None;
    world.just_until(|world| world.answers(first)).unwrap();
    assert_eq!(world.last_claim_on(first), shown, "it lacks its claim");
}

#[test]
fn a_node_is_stale_while_it_lacks_a_claim_that_voters_have_saved() -> Outcome {
    let (mut world, first, others) = fleet_in_term(3)?;
    lose_leader_after_a_claim(&mut world, first, &others)?;
    world.kill(others[0]);
    world.boot(others[0]);
    world.run(20 * SECOND)?;
    assert_ne!(world.last_claim_on(others[1]), world.last_claim_on(first), "it has the claim");
    for host in &others {
        assert!(world.staleness(*host).is_none_or(|it| it >= 20 * SECOND), "it counts as fresh");
    }
    world.start(first)?;
    world.run(10 * SECOND)?;
    assert!(others.iter().all(|it| world.staleness(*it).is_some_and(|it| it < 2 * SECOND)));
    Ok(())
}

#[test]
fn two_voters_of_three_stay_fresh_while_claims_never_pause() -> Outcome {
    let (mut world, first, others) = fleet_in_term(3)?;
    world.kill(others[0]);
    for _ in 0..1500 {
        world.claim(first, true);
        world.run(2 * MILLI)?;
        for host in [first, others[1]] {
            assert!(world.staleness(host).is_some_and(|it| it < 1500 * MILLI));
        }
    }
    Ok(())
}

/// They could be images, and the dead one the last to hold what they have lost.
#[test]
fn two_voters_that_boot_beside_a_dead_one_answer_once_it_is_back_whether_or_not_a_claim_failed()
-> Outcome {
    for is_claim_tried in [false, true] {
        let (mut world, first, others) = fleet_in_term(5)?;
        world.kill(others[0]);
        world.run(2 * SECOND)?;
        others[1..3].iter().for_each(|it| world.reboot(*it));
        if is_claim_tried {
            world.claim(first, true);
        }
        world.run(5 * SECOND)?;
        others[1..3].iter().for_each(|it| world.boot(*it));
        world.run(30 * SECOND)?;
        assert!(!others[1..3].iter().any(|it| world.answers(*it)));
        world.boot(others[0]);
        world.until("answering", |world| world.hosts().all(|it| world.answers(it)))?;
    }
    Ok(())
}

#[test]
fn processes_that_restart_beside_a_dead_voter_resume_claims() {
    play(5, |world| {
        let (first, others) = in_term(world)?;
        world.kill(others[0]);
        for host in [first, others[1], others[2]] {
            world.kill(host);
            world.boot(host);
        }
        claims_resume(world, others[3])
    });
}

/// The restarted voter needs both of the others to recover its votes, and the next term is a decree.
#[test]
fn known_issue_of_three_voters_one_that_restarts_beside_a_dead_one_stops_claims() {
    play(3, |world| {
        let (first, others) = in_term(world)?;
        world.kill(others[0]);
        assert!(time_claim(world, first)?.is_some());
        world.kill(others[1]);
        world.start(others[1])?;
        world.run(20 * SECOND)?;
        assert_eq!(time_claim(world, first)?, None);
        Ok(())
    });
}

#[test]
fn a_term_with_a_large_tail_ends_over_thin_links() {
    play(3, |world| {
        let (first, others) = in_term(world)?;
        world.history.claims.padding = 900_000;
        lose_leader_after_a_claim(world, first, &others)?;
        world.history.claims.padding = 0;
        others.iter().for_each(|it| world.network.narrow(*it, 300_000));
        let term = world.disk(others[0]).fleet_state.term().unwrap().id;
        world.until("closed", |world| {
            others.iter().all(|it| world.disk(*it).fleet_state.end_of_term(term).is_some())
        })?;
        claims_resume(world, others[0])?;
        others.iter().for_each(|it| world.network.widen(*it));
        Ok(())
    });
}

#[test]
fn a_voters_large_write_does_not_hold_up_the_next_term() {
    for heavy in 0..2 {
        play(3, |world| {
            let (first, others) = in_term(world)?;
            world.network.narrow(others[1 - heavy], 300_000);
            world.write(others[heavy], vec![Upsert(1, 9), Pad(8_000_000)], Mode::Local);
            world.run(SECOND)?;
            world.kill(first);
            let began = world.now();
            claims_resume(world, others[1 - heavy])?;
            assert!(world.now() < began + 6 * SECOND, "it took {}", world.now() - began);
            world.network.widen(others[1 - heavy]);
            Ok(())
        });
    }
}

#[test]
fn a_node_that_is_cut_off_from_the_leader_alone_makes_claims() {
    // Of nine members, two do not vote.
    for (seed, size) in [(0, 3), (1, 3), (2, 3), (3, 9)] {
        play_seed(seed, size, &Settings::default(), |world| {
            time_claim(world, 0)?;
            world.run(10 * SECOND)?;
            let first = leader(world, 0);
            for host in world.hosts().filter(|it| *it != first) {
                let (from, to) = if seed == 1 { (first, host) } else { (host, first) };
                let cut = world.network.cut([from].into(), [to].into(), seed % 3 == 0);
                world.run(3 * SECOND)?;
                for _ in 0..3 {
                    assert!(time_claim(world, host)?.is_some(), "n{host} made no claim");
                }
                world.network.heal(cut);
                world.run(2 * SECOND)?;
            }
            Ok(())
        });
    }
}

/// Voters restart, boot, move, start unmounted, lag and are cut off, and no disk is ever lost.
#[test]
fn no_claim_is_lost_while_every_disk_survives() {
    for seed in meshrow_seeds::seeds(0..40) {
        let mut rng = fastrand::Rng::with_seed(seed);
        play_seed(seed, rng.usize(2..=5), &Settings::default(), |world| {
            in_term(world)?;
            for _ in 0..8 {
                let living = world.living();
                let any = living[rng.usize(..living.len())];
                let term = world.disk(any).fleet_state.term();
                let leads = |it: &Host| {
                    term.is_some_and(|term| term.leader.member == world.disk(*it).member)
                };
                let host = living.iter().copied().find(leads).filter(|_| rng.bool()).unwrap_or(any);
                for _ in 0..rng.usize(1..20) {
                    world.claim(if rng.bool() { host } else { any }, rng.u8(..4) > 0);
                    world.run(rng.u64(..3 * MILLI))?;
                }
                let mute = world.network.cut([host].into(), world.hosts().collect(), false);
                world.run(rng.u64(..20 * MILLI))?;
                inflict(world, host, rng.u8(..8));
                world.network.heal(mute);
                world.run([100 * MILLI, SECOND, 5 * SECOND][rng.usize(..3)])?;
            }
            world.hosts().for_each(|it| world.network.widen(it));
            Ok(())
        });
    }
}

fn inflict(world: &mut World, mut host: Host, fault: u8) {
    match fault {
        0 => world.kill(host),
        1 => world.reboot(host),
        2 => host = world.relocate(host),
        3 => world.unmount(host),
        4 => host = world.add_host(),
        5 => _ = world.isolate(&[host]),
        6 => {
            world.network.narrow(host, 300_000);
            let other = world.living().into_iter().find(|it| *it != host).unwrap_or(host);
            world.write(other, vec![Upsert(1, 9), Pad(2_000_000)], Mode::Local);
            world.change_schema(other);
        }
        _ => world.heal(),
    }
    world.boot(host);
}

/// The two runs that are left meet every majority of four.
#[test]
fn one_of_four_voters_may_boot_while_another_is_down() {
    play_with(4, &without_trust(), |world| {
        let (first, others) = in_term(world)?;
        world.kill(others[0]);
        lose_leader_after_a_claim(world, first, &others[1..])?;
        let shown = world.last_claim_on(first);
        world.start(first)?;
        assert_eq!(world.last_claim_on(first), shown);
        claims_resume(world, first)
    });
}

#[test]
fn voters_may_boot_in_turn_beside_a_dead_one_as_soon_as_the_last_is_healthy() -> Outcome {
    for seed in 0..4 {
        let world = &mut World::new(seed, without_trust(), &meshrow_geo::regions()[..5]);
        world.run(10 * SECOND)?;
        let (first, others) = in_term(world)?;
        world.kill(others[0]);
        for &host in [&others[1..], &[first]].concat().iter().cycle().take(12) {
            world.reboot(host);
            world.boot(host);
            world.just_until(|world| world.is_healthy(host))?;
        }
        claims_resume(world, first)?;
        world.must_change_schema(first)?;
    }
    Ok(())
}

#[test]
fn claims_go_on_while_voters_are_upgraded_in_turn_beside_a_dead_one() {
    for size in [4, 5] {
        play(size, |world| {
            let (first, others) = in_term(world)?;
            world.kill(others[0]);
            for host in others[1..].iter().copied().chain([first]) {
                world.kill(host);
                world.forget_custody(host);
                world.start(host)?;
                world.until("healthy", |world| world.is_healthy(host))?;
                claims_resume(world, first)?;
            }
            Ok(())
        });
    }
}

/// None can show that it has all that it saved, and the dead voter may have acknowledged a claim.
#[test]
fn known_issue_an_upgrade_with_a_stop_beside_a_dead_voter_stops_claims_until_it_is_retired() {
    play(5, |world| {
        let (first, others) = in_term(world)?;
        let (dead, running) = (world.disk(others[0]).member, [&others[1..], &[first]].concat());
        world.hosts().for_each(|host| world.kill(host));
        for host in &running {
            world.forget_custody(*host);
            world.boot(*host);
        }
        world.run(20 * SECOND)?;
        assert_eq!(time_claim(world, first)?, None);
        world.must_retire(first, dead)?;
        claims_resume(world, first)
    });
}
