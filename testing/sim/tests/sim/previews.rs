//! Long transactions whose effects are sent before their commit.

use meshrow_core::ids::SECOND;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings};

use crate::stage::{Stage, play_with};

const BYTES: usize = 3_000_000;

#[test]
fn peers_that_rebuild_a_transaction_fetch_it_no_more_and_the_others_soon_do() {
    let settings = Settings { previews: true, staging_failures: Some(0), ..Settings::default() };
    play_with(4, &settings, |world| {
        let mut rebuilt = 0;
        for value in 0..6 {
            world.tap = Some(Vec::new());
            world.write(0, vec![Upsert(1, value), Pad(BYTES)], Mode::Local);
            world.run(4 * SECOND)?;
            let last = world.commit(0, Upsert(2, value))?;
            world.run(SECOND / 2)?;
            assert!(world.hosts().all(|host| world.disk(host).fleet_state.holds(last)));
            let sent: usize = world.tap.take().unwrap().iter().map(|(_, frame)| frame.len()).sum();
            let count = world.counts.get("pieces: rebuilt from a preview").map_or(0, |it| *it);
            let all_rebuilt = count - std::mem::replace(&mut rebuilt, count) == 3;
            assert!(sent < BYTES * if all_rebuilt { 4 } else { 8 }, "{sent} bytes were sent");
        }
        assert!(rebuilt > 0);
        Ok(())
    });
}
