//! A cut ends while several nodes on each side are writing.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, World};

use crate::sizes::{by_seat, crowd};
use crate::stage::Outcome;

const EACH: usize = 3;
const STEP: Micros = 50 * MILLI;

/// Each writer that runs makes one write in each step.
fn write_for(world: &mut World, writers: &[Host], time: Micros, pad: usize) -> Outcome {
    for _ in 0..time / STEP {
        for &host in writers {
            if world.answers(host) {
                world.write(host, vec![Upsert(1, host as i64), Pad(pad)], Mode::Local);
            }
        }
        world.run(STEP)?;
    }
    Ok(())
}

/// The last region that has no voter.
fn far_region(world: &World) -> Vec<Host> {
    let (voters, all) = (by_seat(world).0, Vec::from_iter(world.hosts()));
    all.chunks(EACH).rfind(|it| !it.iter().any(|host| voters.contains(host))).unwrap().to_vec()
}

/// The hosts that have sent a pull for many origins at once, since the tap was set.
fn refillers(world: &World) -> Vec<Host> {
    let is_wide = |frame| match Envelope::decode(frame).unwrap().message {
        Message::Pull(pull) => pull.wants.iter().any(|it| it.until - it.after >= 1 << 16),
        _ => false,
    };
    world.tap.iter().flatten().filter(|it| is_wide(&it.1)).map(|it| it.0).collect()
}

/// The first to refill fails, or the node that it asks, or the cut comes back. No snapshot is needed.
#[test]
fn a_refill_gives_way_to_ordinary_pulls_whatever_fails() -> Outcome {
    let faults: [fn(&mut World, &[Host], Host); 4] = [
        |world, _, first| world.crash(first),
        |world, _, first| world.pause(first),
        |world, _, _| (0..2 * EACH).step_by(2).for_each(|host| world.pause(host)),
        |world, away, _| _ = world.isolate(away),
    ];
    for (seed, fault) in (meshrow_seeds::seed(0)..).zip(faults) {
        let world = &mut crowd(seed, 9, EACH)?;
        let away = far_region(world);
        let writers = Vec::from_iter((0..2 * EACH).chain([away[0]]));
        write_for(world, &writers, SECOND, 0)?;
        let cut = world.isolate(&away);
        write_for(world, &writers, 20 * SECOND, 300)?;
        world.network.heal(cut);
        world.tap = Some(Vec::new());
        let healed = world.now();
        while refillers(world).is_empty() {
            assert!(world.now() < healed + 5 * SECOND, "seed {seed}: nobody refills");
            write_for(world, &writers, STEP, 0)?;
        }
        let first = refillers(world)[0];
        world.tap = None;
        fault(world, &away, first);
        write_for(world, &writers, 2 * SECOND, 0)?;
        world.heal();
        let writes = Vec::from_iter(world.history.writes.keys().copied());
        write_for(world, &writers, 10 * SECOND, 0)?;
        let lacks = |host: &Host| writes.iter().any(|it| !world.disk(*host).fleet_state.holds(*it));
        assert_eq!(Vec::from_iter(away.iter().copied().filter(lacks)), [0; 0], "seed {seed}");
    }
    Ok(())
}
