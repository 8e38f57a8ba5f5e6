//! Frames and snapshots that arrive long after they were true.

use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, World};

use crate::stage::{Outcome, Stage, play};

/// The frames that anyone sends while `action` runs, whether or not they arrive.
fn record(
    world: &mut World,
    action: impl FnOnce(&mut World) -> Outcome,
) -> Outcome<Vec<(Host, bytes::Bytes)>> {
    world.tap = Some(Vec::new());
    action(world)?;
    Ok(world.tap.take().unwrap_or_default())
}

#[test]
fn a_retired_nodes_write_that_arrives_after_the_reports_casts_nobody_out() {
    for delay in 0..12 {
        play(5, |world| {
            world.isolate(&[4]);
            let frames = record(world, |world| world.commit(4, Upsert(1, 7)).map(drop))?;
            let gone = world.destroy(4).unwrap().member;
            world.must_retire(0, gone)?;
            world.run(delay * SECOND)?;
            world.network.cut([3].into(), [0, 1, 2].into(), false);
            for (from, frame) in frames.into_iter().filter(|(from, _)| *from == 4) {
                world.inject(from, 3, frame);
            }
            world.run(8 * SECOND)?;
            assert_eq!(world.holders(7), []);
            Ok(())
        });
    }
}

#[test]
fn summaries_from_before_a_start_do_not_show_that_a_node_has_caught_up() {
    play(3, |world| {
        world.prune(0)?;
        let frames = record(world, |world| world.run(3 * SECOND))?;
        world.crash(2);
        world.commit(0, Upsert(1, 7))?;
        world.run(SECOND)?;
        world.isolate(&[2]);
        world.boot(2);
        for (from, frame) in frames {
            world.inject(from, 2, frame);
        }
        world.run(2 * SECOND)?;
        assert!(!world.answers(2));
        Ok(())
    });
}

#[test]
fn a_snapshot_from_before_a_pruned_delete_is_refused() {
    play(3, |world| {
        world.commit(2, Upsert(1, 7))?;
        world.prune(2)?;
        let backup = world.disk(2).clone();
        world.commit(0, Delete(1, 7))?;
        world.prune(0)?;
        world.restore(2, backup, Restore::Undetected);
        let cut = world.isolate(&[2]);
        world.start(2)?;
        // Its peers need a snapshot to get these, while it is slow to catch up itself.
        world.settings.log_limit = 3;
        for key in 10..20 {
            world.commit(2, Upsert(1, key))?;
        }
        world.settings.transfer = 3 * SECOND;
        world.network.heal(cut);
        world.converge()?;
        assert_eq!(world.holders(7), []);
        assert_eq!(world.holders(19), [0, 1, 2]);
        Ok(())
    });
}
