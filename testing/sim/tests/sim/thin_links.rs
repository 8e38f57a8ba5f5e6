//! A small origin's writes that a link has dropped are soon pulled, whatever else crosses it.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, Stage};

/// The first and the third host are in one region, and the others in another.
const FAR: [usize; 2] = [1, 3];

fn play(history: impl Fn(&mut World) -> Outcome) {
    for seed in 0..3 {
        let settings = Settings { inflates_small_writes: false, ..Settings::default() };
        let mut world =
            World::new(seed, settings, meshrow_geo::regions()[..2].iter().cycle().take(4));
        let mut all = || {
            world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
            world.run(10 * SECOND)?;
            history(&mut world)
        };
        all().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// Has a host write a row of so many bytes at each step.
fn stream(world: &mut World, host: usize, (step, bytes): (Micros, usize), span: Micros) -> Outcome {
    (0..span / step).try_for_each(|_| {
        world.history.tokens.forget_issued();
        world.write(host, vec![Upsert(1, host as i64), Pad(bytes)], Mode::Local);
        world.run(step)
    })
}

/// Goes on so through an outage. Gives the time from its end until the far region has what it held up.
fn mends_in(
    world: &mut World,
    host: usize,
    pace: (Micros, usize),
    outage: Micros,
) -> Outcome<Micros> {
    let cut = world.isolate(&FAR);
    stream(world, host, pace, outage)?;
    let lineage = world.disk(host).past.lineage;
    let last = world.history.writes.values().rfind(|it| it.lineage == lineage).unwrap().stamp;
    world.network.heal(cut);
    let healed = world.now();
    while !FAR.iter().all(|far| world.disk(*far).fleet_state.holds(last))
        && world.now() < healed + 10 * SECOND
    {
        stream(world, host, pace, pace.0)?;
    }
    Ok(world.now() - healed)
}

#[test]
fn a_long_gap_is_pulled_soon_once_later_pushes_have_passed_it() {
    play(|world| {
        let pace = (MILLI, 50);
        stream(world, 0, pace, 500 * MILLI)?;
        let took = mends_in(world, 0, pace, 100 * MILLI)?;
        assert!(took < 500 * MILLI, "{took} µs");
        Ok(())
    });
}

#[test]
fn a_gap_of_one_origin_does_not_wait_for_anothers_load_on_a_thin_link() {
    play(|world| {
        let pace = (10 * MILLI, 1000);
        world.network.loses_snapshots = true;
        world.network.share_link(FAR.into(), 200_000, 100 * MILLI);
        stream(world, 2, pace, 2 * SECOND)?;
        stream(world, 0, (5 * MILLI, 50_000), 600 * MILLI)?;
        stream(world, 2, pace, SECOND)?;
        let took = mends_in(world, 2, pace, 600 * MILLI)?;
        assert!(took < 1500 * MILLI, "{took} µs");
        Ok(())
    });
}
