//! A push that is lost on a link that works one way comes again, though nobody can ask for it.

use meshrow_core::engine::refuse_repeat;
use meshrow_core::ids::{HlcTimestamp, MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::verdict::Check;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, Stage};

/// Plays a history in which the writer, n0, cannot hear, and one in which n2 cannot send.
fn play(history: impl Fn(&mut World) -> Outcome) {
    for (silent, deaf) in [(&[1, 2][..], &[0][..]), (&[2], &[0, 1])] {
        for (seed, regions) in [(0, 1), (1, 3)] {
            let places = meshrow_geo::regions()[..regions].iter().cycle().take(3);
            let mut world = World::new(seed, Settings { seeds: 3, ..Settings::default() }, places);
            let mut all = || {
                world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
                world.run(10 * SECOND)?;
                world.commit(0, Upsert(1, 0))?;
                world.run(SECOND)?;
                let [from, to] = [silent, deaf].map(|hosts| hosts.iter().copied().collect());
                world.network.cut(from, to, false);
                history(&mut world)
            };
            all().unwrap_or_else(|it| panic!("{silent:?} silent, {regions} regions: {it}"));
        }
    }
}

fn spreads(world: &mut World, last: HlcTimestamp, within: Micros) -> Outcome {
    world.await_that(Check::Pruning, within, |world| {
        let lacking = world.hosts().find(|host| !world.disk(*host).fleet_state.holds(last));
        lacking.map(|host| format!("n{host} lacks the write"))
    })
}

#[test]
fn later_writes_follow_one_that_was_lost() {
    for outage in [SECOND, 90 * SECOND] {
        play(|world| {
            world.network.weather.loss = 1.0;
            world.commit(0, Upsert(1, 2))?;
            world.run(outage)?;
            world.network.weather.loss = 0.0;
            let last = world.commit(0, Upsert(1, 3))?;
            spreads(world, last, 15 * SECOND)
        });
    }
}

#[test]
fn a_burst_that_overflows_a_thin_link_arrives_in_the_end() {
    play(|world| {
        [1, 2].into_iter().for_each(|host| world.network.narrow(host, 100_000));
        for _ in 0..40 {
            world.write(0, vec![Upsert(1, 0), Pad(50_000)], Mode::Local);
            world.run(20 * MILLI)?;
        }
        world.run(SECOND)?;
        let last = world.commit(0, Upsert(1, 3))?;
        spreads(world, last, 120 * SECOND)
    });
}

#[test]
fn nothing_is_repeated_once_the_link_answers() {
    play(|world| {
        world.commit(0, Upsert(1, 2))?;
        world.run(20 * SECOND)?;
        world.heal();
        world.run(10 * SECOND)?;
        assert_eq!(answered_pulls(world)?, [0; 0]);
        Ok(())
    });
}

#[test]
fn repeats_end_in_an_idle_fleet_and_begin_again_with_the_next_write() {
    play(|world| {
        world.network.weather.loss = 1.0;
        world.commit(0, Upsert(1, 2))?;
        world.run(360 * SECOND)?;
        world.network.weather.loss = 0.0;
        assert!(!answered_pulls(world)?.contains(&u64::MAX));
        let last = world.commit(0, Upsert(1, 3))?;
        spreads(world, last, 30 * SECOND)
    });
}

#[test]
fn a_peer_gets_no_repeats_for_as_long_as_it_refuses_them() {
    play(|world| {
        let mut repeated = Vec::new();
        for _ in 0..60 {
            world.tap = Some(Vec::new());
            world.commit(0, Upsert(1, 1))?;
            world.run(SECOND)?;
            let mut fragments = 0;
            for (from, frame) in world.tap.take().unwrap() {
                if let Message::Pulled(part) = Envelope::decode(&frame).unwrap().message
                    && part.request == u64::MAX
                {
                    fragments += part.fragments.len();
                }
                for peer in world.hosts().filter(|peer| *peer != from) {
                    let refusal = refuse_repeat(world.disk(peer).member, &frame);
                    refusal.into_iter().for_each(|it| world.inject(peer, from, it));
                }
            }
            repeated.push(fragments);
        }
        // Each time that a link is newly taken to work one way, a round precedes the refusal.
        let seconds = repeated.iter().filter(|it| **it > 0).count();
        assert!((1..=6).contains(&seconds), "{repeated:?}");
        world.network.weather.loss = 1.0;
        world.commit(0, Upsert(1, 2))?;
        world.run(SECOND)?;
        world.network.weather.loss = 0.0;
        let last = world.commit(0, Upsert(1, 3))?;
        spreads(world, last, 20 * SECOND)
    });
}

/// The pulls that are answered in the next 20 s. A repeat answers `u64::MAX`.
fn answered_pulls(world: &mut World) -> Outcome<Vec<u64>> {
    world.tap = Some(Vec::new());
    world.run(20 * SECOND)?;
    let frames = world.tap.take().unwrap();
    let pulls =
        frames.iter().filter_map(|(_, frame)| match Envelope::decode(frame).unwrap().message {
            Message::Pulled(answer) => Some(answer.request),
            _ => None,
        });
    Ok(pulls.collect())
}
