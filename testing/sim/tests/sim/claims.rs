//! Linearizable writes on whole engines.

use std::cell::Cell;

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::term::Answer;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, SEEDS, Stage, play};

/// How long a claim takes, if it is decided.
pub fn time_claim(world: &mut World, host: Host) -> Outcome<Option<Micros>> {
    let (began, ticket) = (world.now(), world.claim(host, true).unwrap());
    while world.answer_to(ticket).is_none() {
        world.run(MILLI)?;
    }
    Ok(matches!(world.answer_to(ticket), Some(Answer::Decided(_))).then(|| world.now() - began))
}

pub fn leader(world: &World, seen_from: Host) -> Host {
    let leader = world.disk(seen_from).fleet_state.term().unwrap().leader.member;
    world.hosts().find(|it| world.disk(*it).member == leader).unwrap()
}

#[test]
fn a_claim_behind_a_large_write_waits_for_it_and_delays_no_other() {
    play(3, |world| {
        time_claim(world, 0)?;
        let heavy = leader(world, 0);
        let others = [(heavy + 1) % 3, (heavy + 2) % 3];
        others.iter().for_each(|it| world.network.narrow(*it, 1_000_000));
        // No claim changes this row.
        world.write(heavy, vec![Upsert(1, 9), Pad(8_000_000)], Mode::Local);
        world.run(200 * MILLI)?;
        let (began, behind) = (world.now(), world.claim(heavy, true).unwrap());
        while world.answer_to(behind).is_none() {
            let time = time_claim(world, others[0])?;
            assert!(time.is_some_and(|it| it < 500 * MILLI), "another claim took {time:?}");
            world.run(200 * MILLI)?;
        }
        assert!(matches!(world.answer_to(behind), Some(Answer::Decided(_))));
        assert!(world.now() > began + 4 * SECOND, "the large write was quick");
        Ok(())
    });
}

#[test]
fn a_claim_behind_a_large_write_is_refused_in_time_on_a_node_that_is_cut_off() {
    play(3, |world| {
        time_claim(world, 0)?;
        let alone = (leader(world, 0) + 1) % 3;
        world.network.cut([alone].into(), world.hosts().filter(|it| *it != alone).collect(), true);
        world.write(alone, vec![Upsert(1, 0), Pad(1_000_000)], Mode::Local);
        world.run(200 * MILLI)?;
        let ticket = world.claim(alone, true).unwrap();
        world.run(2_200 * MILLI)?;
        assert_eq!(world.answer_to(ticket), Some(&Answer::NoMajority));
        world.network.heal_all();
        Ok(())
    });
}

/// It asks the acceptors about its node's start, and gives a silent one as long as the others took.
#[test]
fn a_runs_first_claim_does_not_wait_twice_for_a_dead_leader() {
    play(3, |world| {
        time_claim(world, 0)?;
        world.run(SECOND)?;
        let term = |world: &World| world.disk(1).fleet_state.term().unwrap().id;
        let old = term(world);
        world.kill(0);
        let ticket = world.claim(1, true).unwrap();
        world.just_until(|it| term(it) != old)?;
        world.run(500 * MILLI)?;
        assert!(matches!(world.answer_to(ticket), Some(Answer::Decided(_))));
        world.start(0)
    });
}

#[test]
fn the_lead_moves_to_the_central_voter_and_stays_there() {
    for seed in meshrow_seeds::seeds(0..3) {
        let regions =
            ["syd", "gru", "iad", "fra", "sjc"].map(|it| meshrow_geo::region(it).unwrap());
        let mut world = World::new(seed, Settings::default(), regions);
        world.run(30 * SECOND).unwrap();
        time_claim(&mut world, 0).unwrap();
        world.run(2 * SECOND).unwrap();
        assert_eq!(leader(&world, 0), 0);
        for _ in 0..40 {
            assert!(time_claim(&mut world, 1).unwrap().is_some(), "the move failed a claim");
        }
        let term = world.disk(0).fleet_state.term().unwrap().id;
        world.run(400 * SECOND).unwrap();
        assert_eq!((leader(&world, 0), world.disk(0).fleet_state.term().unwrap().id), (2, term));
        world.settle().unwrap();
    }
}

/// Kills the leader of seven regions three times, five seconds after the last has returned. Each of the others then gets a
/// claim every 0.2 s for 2 s, and asks again as a client would. Gives how long it was until all were decided.
fn pauses_after_crashes(seed: u64) -> Outcome<Vec<Micros>> {
    let mut regions = Vec::from_iter(&meshrow_geo::regions()[..7]);
    fastrand::Rng::with_seed(seed).shuffle(&mut regions);
    let world = &mut World::new(seed, Settings::default(), regions);
    world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
    time_claim(world, 2)?;
    world.run(15 * SECOND + seed % 10 * 100 * MILLI)?;
    let mut pauses = Vec::new();
    for _ in 0..3 {
        // The last bundles are on their way as it dies, unless the seed leaves the term idle.
        for step in (0..60).filter(|_| seed.is_multiple_of(2)) {
            world.claim(step % 7, true);
            world.run(10 * MILLI)?;
        }
        let (dead, began) = (leader(world, 0), world.now());
        world.kill(dead);
        let others = Vec::from_iter(world.hosts().filter(|it| *it != dead));
        let mut waiting = Vec::new();
        while world.now() < began + 2 * SECOND || !waiting.is_empty() {
            if world.now() < began + 2 * SECOND && (world.now() - began).is_multiple_of(200 * MILLI)
            {
                waiting.extend(others.iter().map(|it| (*it, world.claim(*it, true).unwrap())));
            }
            world.run(10 * MILLI)?;
            waiting.retain_mut(|(host, ticket)| {
                match world.answer_to(*ticket) {
                    Some(Answer::Decided(_)) => return false,
                    Some(_) => *ticket = world.claim(*host, true).unwrap(),
                    None => {}
                }
                true
            });
        }
        pauses.push(world.now() - began);
        world.start(dead)?;
        world.run(5 * SECOND)?;
    }
    Ok(pauses)
}

/// About one crash in forty takes longer, as when another decree is in the way.
#[test]
fn a_leaders_crash_among_seven_regions_seldom_pauses_claims_for_three_seconds() -> Outcome {
    let pauses = meshrow_seeds::seeds(0..8).map(pauses_after_crashes);
    let mut pauses = pauses.collect::<Outcome<Vec<_>>>()?.concat();
    pauses.sort_unstable();
    println!("{pauses:?}");
    assert!(pauses[pauses.len() * 4 / 5] < 3 * SECOND);
    Ok(())
}

#[test]
fn known_issue_a_leaders_crash_among_seven_regions_can_pause_claims_for_over_three_seconds() {
    let mut pauses = (0..300).flat_map(|seed| pauses_after_crashes(seed).unwrap());
    assert!(pauses.any(|it| it > 3 * SECOND));
}

/// Makes a write of 8 MB, which takes 16 s to reach the `slow` hosts.
fn behind_a_large_write(world: &mut World, slow: &[Host], from: Host) -> Outcome {
    slow.iter().for_each(|it| world.network.narrow(*it, 500_000));
    let inserts = (0..3).flat_map(|key| [Delete(1, key), Upsert(1, key)]);
    world.write(from, inserts.chain([Pad(8_000_000)]).collect(), Mode::Local);
    world.run(200 * MILLI)
}

#[test]
fn known_issue_a_node_that_lacks_a_large_write_gets_no_claim_once_another_has_followed_that() {
    play(3, |world| {
        time_claim(world, 0)?;
        let heavy = leader(world, 0);
        let slow = (heavy + 1) % 3;
        behind_a_large_write(world, &[slow], heavy)?;
        assert!(time_claim(world, heavy)?.is_some());
        assert_eq!(time_claim(world, slow)?, None);
        Ok(())
    });
}

/// Each claim changes one of the three rows that the large write has inserted.
#[test]
fn known_issue_a_claim_that_updates_a_row_of_a_large_write_stalls_its_term() {
    play(3, |world| {
        time_claim(world, 0)?;
        let heavy = leader(world, 0);
        let slow = [(heavy + 1) % 3, (heavy + 2) % 3];
        // One time in eight, claims delete all three rows before any updates one.
        for _ in 0..4 {
            behind_a_large_write(world, &slow, heavy)?;
            let times = (0..20).map(|_| time_claim(world, slow[0])).collect::<Outcome<Vec<_>>>()?;
            if times.iter().any(|it| it.is_none_or(|it| it > SECOND)) {
                return Ok(());
            }
        }
        panic!("no claim stalled");
    });
}

/// Each sync takes up to 2 s. Closers that ended one term after another would outbid every other decree.
#[test]
fn voters_whose_disks_are_all_slow_seldom_close_their_term() {
    let closed = Cell::new(0);
    play(7, |world| {
        time_claim(world, 0)?;
        let before = world.counts["decree: term"];
        world.settings.sync = 2 * SECOND;
        world.run(30 * SECOND)?;
        closed.set(closed.get() + world.counts["decree: term"] - before);
        world.settings.sync = Settings::default().sync;
        Ok(())
    });
    assert!(closed.get() < SEEDS, "{} terms were closed", closed.get());
}
