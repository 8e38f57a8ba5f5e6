//! Histories of restores and retirements that break simpler ways of pruning.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::wire::{Standing, VersionVector};
use meshrow_sim::world::Statement::{Delete, Update, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

const BOTH_WAYS: [Restore; 2] = [Restore::Detected, Restore::Undetected];

#[test]
fn a_backup_restored_after_a_tombstone_and_its_origin_are_forgotten_brings_no_row_back() {
    for how in BOTH_WAYS {
        play(4, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.run(SECOND)?;
            let backup = world.disk(3).clone();
            let delete = world.commit(1, Delete(1, 7))?;
            world.crash(1);
            world.start(1)?;
            world.until("forgotten", |world| {
                world.living().iter().all(|host| {
                    let disk = world.disk(*host);
                    disk.tables.tombstones() == 0 && disk.fleet_state.is_closed(delete.origin)
                })
            })?;
            world.restore(3, backup, how);
            world.start(3)?;
            assert_eq!(world.holders(7), []);
            Ok(())
        });
    }
}

#[test]
fn an_unsent_insert_on_a_disk_whose_backup_stood_in_is_stranded() {
    let brief = Settings { replaced_grace: SECOND, ..Settings::default() };
    for (how, sealed) in
        [(Restore::Undetected, false), (Restore::Undetected, true), (Restore::Detected, true)]
    {
        play_with(5, &brief, |world| {
            let backup = world.disk(3).clone();
            let cut = world.isolate(&[3]);
            let insert = world.commit(3, Upsert(1, 7))?;
            let original = world.restore(3, backup, how).unwrap();
            world.network.heal(cut);
            world.start(3)?;
            world.commit(3, Upsert(1, 8))?;
            if sealed {
                world
                    .until("closed", |world| world.disk(0).fleet_state.is_closed(insert.origin))?;
            }
            world.restore(3, original, Restore::Undetected);
            world.converge()?;
            // Even before the seal, since the backup's reports may already allow one.
            assert!(world.disk(3).stranded.contains(&insert));
            assert_eq!(world.holders(7), []);
            assert_eq!(world.holders(8).len(), 5);
            Ok(())
        });
    }
}

#[test]
fn more_of_a_retired_origin_from_a_member_that_is_retired_in_turn_is_everywhere_or_nowhere() {
    for meeting in [5 * MILLI, 400 * MILLI, 900 * MILLI, 1_500 * MILLI, 3 * SECOND] {
        play(7, |world| {
            let (origin, carrier, reporter) = (6, 5, 4);
            let cut = world.isolate(&[origin, carrier]);
            let write = world.commit(origin, Upsert(1, 7))?;
            world.until("carried", |world| world.holders(7) == [carrier, origin])?;
            let gone = world.destroy(origin).unwrap().member;
            world.must_retire(0, gone)?;
            world.run(7 * SECOND)?;
            // The carrier meets only the reporter, which has reported on the origin by now.
            world.network.heal(cut);
            world.network.cut([carrier].into(), [0, 1, 2, 3].into(), true);
            world.run(meeting)?;
            world.crash(carrier);
            world.must_retire(0, world.disk(carrier).member)?;
            let reached = world.holders(7).contains(&reporter);
            world.prune(0)?;
            world.converge()?;
            assert_eq!(world.holders(7).len(), if reached { 6 } else { 0 });
            assert_eq!(world.disk(carrier).stranded.contains(&write), !reached);
            Ok(())
        });
    }
}

#[test]
fn a_row_stays_deleted_when_a_cut_off_node_goes_on_updating_it() {
    for retired in [false, true] {
        play(4, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.prune(0)?;
            world.isolate(&[3]);
            world.commit(0, Delete(1, 7))?;
            if retired {
                world.must_retire(0, world.disk(3).member)?;
            }
            world.run(40 * SECOND)?;
            assert_eq!(world.disk(0).tables.tombstones(), usize::from(!retired));
            let update = world.commit(3, Update(1, 7, 0))?;
            world.converge()?;
            assert_eq!(world.holders(7), []);
            assert_eq!(world.disk(3).stranded.contains(&update), retired);
            Ok(())
        });
    }
}

/// The prune point falls between the unsent write and the start of the member's next origin.
#[test]
fn an_unsent_write_older_than_the_prune_point_marks_its_disk_as_left_out() {
    for wait in 0..12 {
        play(5, |world| {
            world.commit(0, Upsert(1, 1))?;
            world.run(4 * SECOND)?;
            let backup = world.disk(3).clone();
            let cut = world.isolate(&[3]);
            world.commit(3, Upsert(1, 7))?;
            let original = world.restore(3, backup, Restore::Undetected).unwrap();
            world.network.heal(cut);
            world.run(3 * SECOND)?;
            world.start(3)?;
            world.run(wait * SECOND)?;
            world.restore(3, original, Restore::Undetected);
            Ok(())
        });
    }
}

#[test]
fn summaries_return_to_their_size_after_200_members_are_replaced() -> Outcome {
    let settings = Settings { replaced_grace: SECOND, ..Settings::default() };
    let mut world = World::new(0, settings, meshrow_geo::regions()[..3].iter().cycle().take(7));
    let size = |world: &World| {
        let summary = VersionVector::of(&world.disk(0).fleet_state, Standing::Ready);
        (summary.held.len(), postcard::to_stdvec(&summary).unwrap().len())
    };
    world.settle()?;
    let (origins, bytes) = size(&world);
    for round in 0..200 {
        let host = round % 7;
        let old = world.disk(host).member;
        world.wipe(host);
        world.start(host)?;
        world.commit(host, Upsert(1, round as i64 % 10))?;
        world.until("retired", |world| world.disk(host).fleet_state.is_retired(old))?;
        world.until("known", |world| {
            world.living().iter().all(|host| world.disk(*host).fleet_state.is_retired(old))
        })?;
        assert_eq!(world.disk(host).fleet_state.voters().len(), 7);
    }
    world.settle()?;
    assert_eq!(size(&world).0, origins);
    // Only the varints of the versions and the decree number may have grown.
    assert!(size(&world).1 <= bytes + origins + 1, "{:?} after {bytes}", size(&world));
    Ok(())
}

/// Its own new origin makes the member look heard from, though it lacks the old one's writes.
#[test]
fn a_rolled_back_disk_that_started_alone_fetches_its_lost_writes_before_it_applies_a_seal() {
    play(3, |world| {
        world.commit(0, Upsert(1, 1))?;
        let backup = world.disk(2).clone();
        world.commit(2, Upsert(1, 7))?;
        world.prune(0)?;
        world.restore(2, backup, Restore::Undetected);
        world.isolate(&[2]);
        world.start(2)?;
        world.converge()?;
        assert_eq!(world.holders(7), [0, 1, 2]);
        Ok(())
    });
}

#[test]
fn tombstones_go_while_schema_changes_come_faster_than_reports() {
    play(4, |world| {
        world.commit(0, Upsert(1, 7))?;
        let delete = world.commit(0, Delete(1, 7))?;
        for turn in 0..60 {
            world.change_schema(turn % 4);
            world.run(400 * MILLI)?;
        }
        assert!(world.disk(0).fleet_state.prune_point() >= delete.time);
        Ok(())
    });
}

#[test]
fn four_members_retire_a_dead_one_without_force_though_another_has_restarted() {
    play(4, |world| {
        let dead = world.destroy(0).unwrap().member;
        world.crash(1);
        world.start(1)?;
        world.must_retire(2, dead)
    });
}

#[test]
fn no_seal_passes_a_write_that_a_member_fails_to_apply() {
    play(3, |world| {
        world.isolate(&[2]);
        let stamp = world.commit(0, Upsert(1, 7))?;
        world.machines[2].unappliable = Some(stamp);
        // It gets the write again and again, with all that has followed it, while its writer is busy.
        world.machines[2].writer_speed = Some(200);
        world.heal();
        for step in 0..600 {
            if step % 5 == 0 {
                world.write(1, vec![Upsert(1, 8)], Mode::Local);
            }
            world.run(SECOND / 10)?;
            let (fleet_state, member) = (&world.disk(0).fleet_state, world.disk(2).member);
            assert!(
                fleet_state.member(member).unwrap().report().heard < stamp.time,
                "it claims the write"
            );
            assert!(fleet_state.prune_point() < stamp.time);
        }
        (world.machines[2].unappliable, world.machines[2].writer_speed) = (None, None);
        Ok(())
    });
}
