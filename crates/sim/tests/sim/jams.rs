//! A node that is behind gains at the speed of its link, whatever the sizes of the transactions.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, World};

use crate::stage::{Stage, play};

const MISSED_BYTES: usize = 3_000_000;

fn staging_failures(world: &World) -> usize {
    world.counts.get("pieces: staging failed").map_or(0, |count| *count as usize)
}

#[test]
fn a_node_that_returns_on_a_thin_link_uses_all_of_it_and_pulls_nothing_twice() {
    let mixes: [&[usize]; 4] = [&[10_000], &[70_000, 0], &[0, 500, 1_200_000], &[66_000]];
    for (sizes, bytes_per_second) in mixes.into_iter().zip([250_000, 60_000, 125_000, 12_500_000]) {
        play(3, |world| {
            let cut = world.isolate(&[2]);
            let largest = sizes.iter().max().unwrap();
            let (mut sizes, mut missed) = (sizes.iter().cycle(), 0);
            while missed < MISSED_BYTES {
                let pad = *sizes.next().unwrap();
                world.write(0, vec![Upsert(1, 0), Pad(pad)], Mode::Local);
                world.run(MILLI)?;
                missed += pad;
            }
            world.run(SECOND)?;
            let last = world.commit(0, Upsert(1, 1))?;
            world.run(5 * SECOND)?;

            world.network.narrow(2, bytes_per_second);
            world.network.heal(cut);
            world.tap = Some(Vec::new());
            let (healed, failed_before) = (world.now(), staging_failures(world));
            world.until("caught up", |world| world.disk(2).ledger.holds(last))?;

            // Now and then the simulated disk loses a transaction's staged pieces.
            missed += (staging_failures(world) - failed_before) * largest;
            let (took, limit) = (world.now() - healed, missed as u64 * SECOND / bytes_per_second);
            assert!(took < limit + limit / 10 + 3 * SECOND, "{took} µs, for a limit of {limit}");
            let is_pulled = |frame: &[u8]| {
                matches!(Envelope::decode(frame).unwrap().message, Message::Pulled(_))
            };
            let frames = world.tap.take().unwrap().into_iter().map(|(_, frame)| frame);
            let pulled: usize = frames.filter(|frame| is_pulled(frame)).map(|it| it.len()).sum();
            assert!(pulled < missed + missed / 20, "{pulled} bytes were pulled, for {missed}");
            Ok(())
        });
    }
}
