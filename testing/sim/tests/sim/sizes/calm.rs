//! A fleet in which nothing goes wrong.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::world::Mode;
use meshrow_sim::world::Statement::Upsert;

use super::Guard;
use crate::stage::Outcome;

#[test]
fn an_idle_fleet_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check_after(|world| world.run(20 * SECOND), |world| world.run(10 * SECOND))
}

#[test]
fn the_same_writes_cost_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check(|world| {
        for key in 0..200 {
            let host = world.rng.usize(world.hosts());
            world.write(host, vec![Upsert(1, key)], Mode::Local);
            world.run(50 * MILLI)?;
        }
        Ok(())
    })
}
