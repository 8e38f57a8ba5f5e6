//! Linearizable writes on whole engines.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::term::Answer;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, Stage, play};

/// How long a claim takes, if it is decided.
fn time_claim(world: &mut World, host: Host) -> Outcome<Option<Micros>> {
    let (began, ticket) = (world.now(), world.claim(host, true).unwrap());
    while world.answer_to(ticket).is_none() {
        world.run(MILLI)?;
    }
    Ok(matches!(world.answer_to(ticket), Some(Answer::Decided(_))).then(|| world.now() - began))
}

fn leader(world: &World, seen_from: Host) -> Host {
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
