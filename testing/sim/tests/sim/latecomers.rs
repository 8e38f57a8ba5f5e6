//! Frames and snapshots that arrive long after they were true.

use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, Trip, World};

use crate::stage::{Outcome, Stage, play, play_with};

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
        // Only the answers to a starting node vouch for it, so the record has an earlier boot too.
        let frames = record(world, |world| {
            world.run(3 * SECOND)?;
            world.crash(2);
            world.boot(2);
            world.run(3 * SECOND)
        })?;
        assert!(world.answers(2));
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
        assert_eq!((world.holders(19), world.disk(2).stranded.len()), (Vec::new(), 10));
        Ok(())
    });
}

/// The sole voter accepts a seal and crashes. Before it is published, a disk that came back and
/// started alone offers it a write that the seal leaves out.
#[test]
fn a_sole_voter_that_restarts_keeps_to_the_seal_that_it_accepted() {
    play(2, |world| {
        let backup = world.disk(1).clone();
        let cut = world.isolate(&[1]);
        let unsent = world.commit(1, Upsert(1, 7))?;
        let original = world.restore(1, backup, Restore::Undetected).unwrap();
        world.network.heal(cut);
        world.start(1)?;
        world.machines[0].trip = Some(Trip::CrashAfterAcceptingEndOf(unsent.origin));
        world.until("crashed", |world| world.state(0).is_none())?;
        world.restore(1, original, Restore::Undetected);
        world.start(1)?;
        let voter = world.disk(0).member;
        world.converge()?;
        assert_eq!(world.disk(0).member, voter);
        assert_eq!(world.holders(7), []);
        assert!(world.disk(1).stranded.contains(&unsent));
        let request = world.change_schema(0);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        Ok(())
    });
}

#[test]
fn a_write_that_a_seal_left_out_is_not_merged_into_a_snapshot() {
    play(4, |world| {
        let backup = world.disk(3).clone();
        let cut = world.isolate(&[3]);
        let unsent = world.commit(3, Upsert(1, 7))?;
        let original = world.restore(3, backup, Restore::Undetected).unwrap();
        world.network.heal(cut);
        world.start(3)?;
        world.until("closed", |world| world.disk(0).fleet_state.is_closed(unsent.origin))?;
        // No log has the seal any more, so only a snapshot can tell the disk of it.
        world.settings.log_limit = 3;
        world.commit(0, Upsert(1, 8))?;
        world.prune(0)?;
        world.restore(3, original, Restore::Undetected);
        world.converge()?;
        assert_eq!(world.holders(7), []);
        assert!(world.disk(3).stranded.contains(&unsent));
        Ok(())
    });
}

#[test]
fn a_newcomer_catches_up_with_a_neighbour_whose_start_has_yet_to_reach_the_voters() {
    play_with(7, &Settings { seeds: 3, ..Settings::default() }, |world| {
        let first = world.add_host();
        world.boot(first);
        world.just_until(|world| {
            world.disk(first).fleet_state.has_started(world.disk(first).member)
        })?;
        world.network.cut([first].into(), (0..7).collect(), true);
        world.until("answering", |world| world.answers(first))?;
        let write = world.commit(first, Upsert(1, 7))?;
        let second = world.add_host();
        world.boot(second);
        world.just_until(|world| world.answers(second))?;
        assert!(world.disk(second).fleet_state.holds(write));
        Ok(())
    });
}

#[test]
fn a_newcomer_gives_a_neighbour_that_has_just_joined_as_long_as_one_that_seems_to_be_up() {
    play_with(7, &Settings { seeds: 3, ..Settings::default() }, |world| {
        let first = world.add_host();
        world.boot(first);
        world.just_until(|world| {
            world.disk(first).fleet_state.has_started(world.disk(first).member)
        })?;
        world.network.cut([first].into(), (0..7).collect(), true);
        world.until("answering", |world| world.answers(first))?;
        let write = world.commit(first, Upsert(1, 7))?;
        world.pause(first);
        let second = world.add_host();
        world.boot(second);
        let member = world.disk(second).member;
        world.just_until(|world| world.disk(second).fleet_state.admitted(member).is_some())?;
        world.run(2 * SECOND)?;
        assert!(!world.answers(second), "it has given up on its neighbour");
        world.resume(first);
        world.just_until(|world| world.answers(second))?;
        assert!(world.disk(second).fleet_state.holds(write));
        Ok(())
    });
}

/// It has been silent for so long that every member takes it for down, and calls to it time out.
#[test]
fn a_newcomer_gives_a_neighbour_that_seems_to_be_down_three_seconds_too() {
    play_with(7, &Settings { seeds: 3, ..Settings::default() }, |world| {
        world.commit(0, Upsert(1, 1))?;
        world.prune(0)?;
        let cut = world.isolate(&[6]);
        let write = world.commit(6, Upsert(1, 7))?;
        world.run(20 * SECOND)?;
        let newcomer = world.add_host();
        world.boot(newcomer);
        let member = world.disk(newcomer).member;
        world.just_until(|world| world.disk(newcomer).fleet_state.admitted(member).is_some())?;
        world.run(2 * SECOND)?;
        assert!(!world.answers(newcomer), "it has given up on its neighbour");
        world.network.heal(cut);
        world.just_until(|world| world.answers(newcomer))?;
        assert!(world.disk(newcomer).fleet_state.holds(write));
        Ok(())
    });
}
