//! How a schema change ties other nodes' writes to those of its origin.

use meshrow_core::ids::SECOND;
use meshrow_sim::world::Mode;
use meshrow_sim::world::Statement::{Pad, Upsert};

use crate::stage::{Stage, play};

fn write_beside_a_large_write(changes_schema: bool) {
    play(3, |world| {
        let [heavy, light, thin] = [0, 1, 2];
        world.network.narrow(thin, 1_000_000);
        world.write(heavy, vec![Upsert(1, 0), Pad(16_000_000)], Mode::Local);
        world.until("it has reached one peer", |it| it.holders(0) == [heavy, light])?;
        if changes_schema {
            world.must_change_schema(heavy)?;
        }
        world.run(SECOND)?;
        world.history.tokens.forget_issued();
        let small = world.commit(light, Upsert(1, 1))?;
        world.run(3 * SECOND)?;
        assert!(world.disk(thin).fleet_state.holds(small), "a small write waits");
        Ok(())
    });
}

#[test]
fn a_large_write_alone_delays_no_other_origin() {
    write_beside_a_large_write(false);
}

#[test]
#[should_panic(expected = "a small write waits")]
fn known_issue_a_schema_change_behind_a_large_write_delays_other_origins() {
    write_beside_a_large_write(true);
}
