//! Migrations whose rows follow writes that few nodes hold.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Restore, World};

use crate::stage::{Outcome, Stage, play};

const AUTHOR: usize = 4;

/// The fleet comes to one outcome for the migration, and then passes other decrees.
fn decrees_go_on(world: &mut World) -> Outcome {
    world.converge()?;
    let newcomer = world.add_host();
    world.start(newcomer)?;
    world.must_change_schema(0)
}

/// A large write goes in fragments, which the vote's small frames overtake.
#[test]
fn a_migration_blocks_nothing_if_the_write_before_it_is_lost_with_its_disk() {
    for lost_after in [2, 5, 10, 20, 40, 80, 700] {
        play(5, |world| {
            let cut = world.isolate(&[AUTHOR]);
            world.write(AUTHOR, vec![Upsert(1, 7), Pad(1_100_000)], Mode::Local);
            world.run(SECOND)?;
            world.network.heal(cut);
            world.change_schema_and_rows(AUTHOR);
            world.run(lost_after * MILLI)?;
            world.wipe(AUTHOR);
            decrees_go_on(world)
        });
    }
}

/// The voters answer a disk that they have yet to expose, but take none of its writes.
#[test]
fn a_migration_blocks_nothing_if_its_author_is_rolled_back_and_cast_out() {
    play(5, |world| {
        // While a member is down, no seal can close the origin of the lost write.
        world.crash(3);
        let backup = world.disk(AUTHOR).clone();
        let cut = world.isolate(&[AUTHOR]);
        world.commit(AUTHOR, Upsert(1, 7))?;
        let original = world.restore(AUTHOR, backup, Restore::Undetected).unwrap();
        world.network.heal(cut);
        world.start(AUTHOR)?;
        world.run(8 * SECOND)?;
        let cut = world.isolate(&[AUTHOR]);
        world.restore(AUTHOR, original, Restore::Undetected);
        world.start(AUTHOR)?;
        world.network.heal(cut);
        world.change_schema_and_rows(AUTHOR);
        world.run(SECOND)?;
        decrees_go_on(world)
    });
}
