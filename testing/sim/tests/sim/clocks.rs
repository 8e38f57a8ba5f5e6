//! Wrong clocks, and inserts that did not know of a delete.

use meshrow_core::ids::SECOND;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

const HOUR: i64 = 3600 * SECOND as i64;

fn boot_cut_off(world: &mut World, host: usize, skew: i64) -> Outcome {
    world.isolate(&[host]);
    world.crash(host);
    world.machines[host].skew = skew;
    world.start(host)
}

#[test]
fn an_insert_that_knew_of_no_delete_loses_whatever_its_clock_says() {
    for skew in [-HOUR, 0, HOUR] {
        play(4, |world| {
            boot_cut_off(world, 3, skew)?;
            world.commit(3, Upsert(1, 7))?;
            for key in [7, 8] {
                world.commit(0, Upsert(1, key))?;
                world.commit(0, Delete(1, key))?;
            }
            world.commit(3, Upsert(1, 8))?;
            world.heal();
            world.prune(0)?;
            assert_eq!([world.holders(7), world.holders(8)], [[], []]);
            world.commit(3, Upsert(1, 7))?;
            world.until("created again", |world| world.holders(7).len() == 4)
        });
    }
}

#[test]
fn a_wrong_clock_on_a_cut_off_node_leaves_the_others_edits_in_order() {
    for skew in [HOUR / 60, HOUR, 47 * HOUR, 49 * HOUR, 365 * 24 * HOUR, -2 * HOUR] {
        for is_put_right in [false, true] {
            play(5, |world| {
                boot_cut_off(world, 4, skew)?;
                world.commit(4, Upsert(1, 7))?;
                if is_put_right {
                    world.machines[4].skew = 0;
                }
                world.heal();
                world.run(10 * SECOND)?;
                world.isolate(&[1]);
                for (early, late) in [(1, 2), (2, 1)] {
                    for _ in 0..20 {
                        world.commit(early, Upsert(1, 7))?;
                    }
                    let older = world.commit(early, Upsert(1, 7))?;
                    world.run(SECOND / 10)?;
                    assert!(world.commit(late, Upsert(1, 7))? > older, "skewed by {skew}");
                }
                Ok(())
            });
        }
    }
}

#[test]
fn a_cut_off_node_goes_with_a_step_of_all_clocks() {
    play(4, |world| {
        world.isolate(&[3]);
        world.machines.iter_mut().for_each(|machine| machine.skew = HOUR);
        world.run(4 * SECOND)?;
        let older = world.commit(0, Upsert(1, 7))?;
        assert!(world.commit(3, Upsert(1, 7))? > older);
        Ok(())
    });
}

#[test]
fn a_wrong_clock_that_moves_to_another_address_does_not_count_twice() {
    play(2, |world| {
        world.machines[1].skew = 365 * 24 * HOUR;
        world.run(5 * SECOND)?;
        let before = world.commit(0, Upsert(1, 7))?;
        let (disk, moved) = (world.destroy(1).unwrap(), world.add_host());
        world.restore(moved, disk, Restore::Undetected);
        world.machines[moved].skew = 365 * 24 * HOUR;
        world.start(moved)?;
        world.run(5 * SECOND)?;
        assert!(world.commit(0, Upsert(1, 7))?.time < before.time + 60 * SECOND);
        Ok(())
    });
}

#[test]
fn a_right_clock_that_reboots_cut_off_while_stamps_are_ahead_keeps_edits_in_order() {
    play(5, |world| {
        boot_cut_off(world, 4, HOUR)?;
        world.commit(4, Upsert(1, 7))?;
        world.machines[4].skew = 0;
        world.heal();
        world.run(10 * SECOND)?;
        world.crash(1);
        world.run(30 * SECOND)?;
        boot_cut_off(world, 1, 0)?;
        let older = world.commit(2, Upsert(1, 7))?;
        world.run(SECOND)?;
        assert!(world.commit(1, Upsert(1, 7))? > older);
        Ok(())
    });
}

#[test]
fn a_right_clock_that_reboots_cut_off_keeps_edits_in_order_however_far_stamps_are_ahead() {
    for lead in [72 * HOUR, 365 * 24 * HOUR] {
        play(4, |world| {
            for skew in [lead, 0] {
                world.machines.iter_mut().for_each(|machine| machine.skew = skew);
                world.run(10 * SECOND)?;
                world.commit(0, Upsert(1, 7))?;
            }
            world.run(SECOND)?;
            boot_cut_off(world, 3, 0)?;
            world.run(10 * SECOND)?;
            for (early, late) in [(3, 0), (0, 3)] {
                let older = world.commit(early, Upsert(1, 7))?;
                world.run(3 * SECOND)?;
                assert!(world.commit(late, Upsert(1, 7))? > older, "ahead by {lead}");
            }
            Ok(())
        });
    }
}

#[test]
fn a_node_that_was_down_while_slow_clocks_were_put_right_moves_no_stamps_ahead() {
    for (lag, is_cut_off) in [(24 * HOUR, false), (24 * HOUR, true), (72 * HOUR, false)] {
        play(4, |world| {
            let before = world.commit(0, Upsert(1, 7))?;
            world.machines.iter_mut().for_each(|machine| machine.skew = -lag);
            world.run(10 * SECOND)?;
            world.commit(0, Upsert(1, 7))?;
            world.run(SECOND)?;
            world.crash(2);
            world.machines.iter_mut().for_each(|machine| machine.skew = 0);
            world.run(10 * SECOND)?;
            if is_cut_off {
                world.isolate(&[2]);
            }
            world.start(2)?;
            world.commit(2, Upsert(1, 7))?;
            world.heal();
            world.run(10 * SECOND)?;
            assert!(world.commit(0, Upsert(1, 7))?.time < before.time + 120 * SECOND);
            Ok(())
        });
    }
}

#[test]
fn a_process_that_starts_cut_off_after_days_keeps_edits_in_order_whatever_its_clock_says() {
    for error in [0, 365 * 24 * HOUR, -72 * HOUR] {
        play(3, |world| {
            world.commit(2, Upsert(1, 7))?;
            world.kill(2);
            world.skip(72 * HOUR as u64);
            world.run(5 * SECOND)?;
            world.isolate(&[2]);
            world.machines[2].skew += error;
            world.start(2)?;
            for (early, late) in [(0, 2), (2, 0)] {
                let older = world.commit(early, Upsert(1, 7))?;
                // A simulated mark ages only by the time that is skipped.
                world.run(if error == 0 { 3 * SECOND } else { 10 * SECOND })?;
                assert!(world.commit(late, Upsert(1, 7))? > older, "the later edit loses");
            }
            Ok(())
        });
    }
}

#[test]
fn a_right_clock_that_reboots_cut_off_after_idle_days_keeps_edits_in_order() {
    play(3, |world| {
        world.commit(0, Upsert(1, 7))?;
        world.until("idle", |world| {
            world.hosts().all(|it| !world.disk(it).fleet_state.awaits_seal())
        })?;
        for days in 1..=3 {
            world.machines.iter_mut().for_each(|machine| machine.skew = days * 24 * HOUR);
            world.run(15 * SECOND)?;
        }
        boot_cut_off(world, 2, 72 * HOUR)?;
        let older = world.commit(0, Upsert(1, 7))?;
        world.run(3 * SECOND)?;
        assert!(world.commit(2, Upsert(1, 7))? > older);
        Ok(())
    });
}

#[test]
fn a_trusted_disk_that_boots_cut_off_after_days_takes_no_write_until_a_peer_confirms_its_clock() {
    for error in [0, 365 * 24 * HOUR, -365 * 24 * HOUR] {
        play_with(3, &Settings { trusts_disks: true, ..Settings::default() }, |world| {
            world.commit(2, Upsert(1, 7))?;
            world.reboot(2);
            world.machines.iter_mut().for_each(|machine| machine.skew = 72 * HOUR);
            world.machines[2].skew += error;
            world.run(15 * SECOND)?;
            world.isolate(&[2]);
            // A restart of the process teaches it nothing.
            for _ in 0..2 {
                world.kill(2);
                world.start(2)?;
                world.write(2, vec![Upsert(1, 8)], Mode::Local);
                world.run(5 * SECOND)?;
                assert_eq!(world.holders(8), [], "it took a write");
            }
            world.heal();
            world.run(10 * SECOND)?;
            world.isolate(&[2]);
            for (early, late) in [(0, 2), (2, 0)] {
                let older = world.commit(early, Upsert(1, 7))?;
                world.run(3 * SECOND)?;
                assert!(world.commit(late, Upsert(1, 7))? > older, "the later edit loses");
            }
            Ok(())
        });
    }
}

/// The process ends, and on some seeds the machine loses its power too.
#[test]
fn a_right_clock_that_starts_cut_off_after_days_down_orders_its_edit_or_refuses_it() {
    for (trusts_disks, reboots) in [(false, 0), (true, 50)] {
        play_with(3, &Settings { trusts_disks, reboots, ..Settings::default() }, |world| {
            world.commit(2, Upsert(1, 7))?;
            world.crash(2);
            world.skip(72 * HOUR as u64);
            world.run(15 * SECOND)?;
            world.isolate(&[2]);
            world.start(2)?;
            let older = world.commit(0, Upsert(1, 7))?;
            world.run(3 * SECOND)?;
            world.write(2, vec![Upsert(1, 7)], Mode::Local);
            world.run(SECOND)?;
            world.heal();
            world.run(10 * SECOND)?;
            let since = world.history.writes.values().filter(|it| it.stamp.origin != older.origin);
            let stamps = Vec::from_iter(since.map(|it| it.stamp));
            assert!(stamps.iter().filter(|it| **it < older).count() == 1, "the later edit loses");
            Ok(())
        });
    }
}

/// Restarts every node, on these machines.
fn place_on(world: &mut World, machines: &[u32]) -> Outcome {
    for (host, machine) in machines.iter().enumerate() {
        world.machines[host].boot_id = *machine;
        world.kill(host);
    }
    world.hosts().for_each(|host| world.boot(host));
    world.run(10 * SECOND)
}

/// Whether n0 or n1 would delete expired rows, once both have restarted while the rest are cut off.
fn sweeps_after_a_restart(world: &mut World) -> Outcome<bool> {
    let cut = world.isolate(&[0, 1]);
    [0, 1].into_iter().for_each(|it| world.kill(it));
    [0, 1].into_iter().try_for_each(|it| world.start(it))?;
    world.run(10 * SECOND)?;
    let duties = [0, 1].map(|it| world.outlook(it).duty.expect("it is a voter"));
    world.network.heal(cut);
    Ok(duties.iter().any(|it| it.passed.is_some()))
}

#[test]
fn nodes_on_one_machine_are_one_clock_though_they_have_heard_no_other_since_they_started() {
    for (machines, sweeps) in [([1, 1, 2], false), ([1, 2, 2], true), ([1, 1, 1], true)] {
        play(3, |world| {
            place_on(world, &machines)?;
            assert_eq!(sweeps_after_a_restart(world)?, sweeps, "{machines:?}");
            Ok(())
        });
    }
}

#[test]
fn the_record_of_machines_follows_members_that_move() {
    for before in [[1, 2, 3], [2, 1, 1], [1, 2, 1], [1, 1, 2]] {
        play(3, |world| {
            place_on(world, &before)?;
            place_on(world, &[1, 1, 2])?;
            assert!(!sweeps_after_a_restart(world)?, "{before:?}");
            Ok(())
        });
    }
}

#[test]
fn a_fleet_has_one_machine_once_every_member_on_the_others_is_retired() {
    play(4, |world| {
        place_on(world, &[1, 1, 2, 3])?;
        for (host, sweeps) in [(3, false), (2, true)] {
            let member = world.destroy(host).unwrap().member;
            world.must_retire(0, member)?;
            world.run(5 * SECOND)?;
            assert_eq!(sweeps_after_a_restart(world)?, sweeps);
            world.run(10 * SECOND)?;
        }
        Ok(())
    });
}
