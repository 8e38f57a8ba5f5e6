//! Writes that turn up while a seal that leaves them out is on its way.

use meshrow_core::control::Seal;
use meshrow_core::ids::{HlcTimestamp, MILLI, OriginId, SECOND};
use meshrow_sim::disk::Disk;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

const OLD_DISK: Host = 4;
const WITNESS: Host = 3;

/// Stops before the voters have had time to agree on it.
fn until_a_seal_could_close(world: &mut World, origin: OriginId) -> Outcome {
    let closes = |seal: Seal| seal.ends.iter().any(|end| end.origin == origin);
    for _ in 0..60_000 {
        if world.disk(0).fleet_state.next_seal().is_some_and(closes) {
            return Ok(());
        }
        world.run(MILLI)?;
    }
    panic!("the reports never allowed a seal");
}

/// A disk with an unsent write is swapped for its backup. The fleet closes the write's origin
/// while one healthy member hears no more from it, and then that member meets the original disk.
fn meet_before_the_seal(
    world: &mut World,
    restarts: bool,
    log: usize,
) -> Outcome<(HlcTimestamp, HlcTimestamp)> {
    let backup = world.disk(OLD_DISK).clone();
    let cut = world.isolate(&[OLD_DISK]);
    let unsent = world.commit(OLD_DISK, Upsert(1, 7))?;
    let mut original = world.restore(OLD_DISK, backup, Restore::Undetected).unwrap();
    world.network.heal(cut);
    world.start(OLD_DISK)?;
    until_a_seal_could_close(world, unsent.origin)?;
    world.isolate(&[WITNESS, OLD_DISK]);
    world.until("closed", |world| world.disk(0).fleet_state.is_closed(unsent.origin))?;
    let own = world.commit(WITNESS, Upsert(1, 8))?;

    original.log.truncate(log);
    world.restore(OLD_DISK, original, Restore::Undetected);
    let alone = world.isolate(&[OLD_DISK]);
    world.start(OLD_DISK)?;
    world.network.heal(alone);
    if restarts {
        world.crash(WITNESS);
        world.boot(WITNESS);
    }
    world.run(10 * SECOND)?;
    Ok((unsent, own))
}

#[test]
fn a_member_that_meets_a_rolled_back_disk_before_it_hears_of_a_seal_is_not_cast_out() {
    for (restarts, log_limit) in [(false, 10_000), (true, 10_000), (false, 0), (true, 0)] {
        play(5, |world| {
            let member = world.disk(WITNESS).member;
            let (unsent, own) = meet_before_the_seal(world, restarts, log_limit)?;
            world.converge()?;
            assert_eq!(world.disk(WITNESS).member, member);
            assert!(!world.disk(WITNESS).stranded.contains(&own));
            assert_eq!(world.holders(8).len(), 5);
            assert!(world.disk(OLD_DISK).stranded.contains(&unsent));
            Ok(())
        });
    }
}

/// Each of the two has the other's unsent write, as no sound member does.
#[test]
fn two_rolled_back_disks_that_vouch_for_each_other_cast_no_member_out() {
    for (has_run_apart, restarts) in [(true, 0), (true, 3), (false, 3)] {
        play(7, |world| {
            let (pair, member) = ([5, 6], world.disk(WITNESS).member);
            world.run(10 * SECOND)?;
            let backups = pair.map(|host| world.disk(host).clone());
            let cut = world.isolate(&pair);
            let unsent = [world.commit(5, Upsert(1, 5))?, world.commit(6, Upsert(1, 6))?];
            world.until("shared", |world| world.holders(5) == pair && world.holders(6) == pair)?;
            let swap = |world: &mut World, disks: [Disk; 2]| {
                let [first, second] = disks;
                [(5, first), (6, second)]
                    .map(|(host, disk)| world.restore(host, disk, Restore::Undetected).unwrap())
            };
            let originals = swap(world, backups);
            world.network.heal(cut);
            pair.into_iter().for_each(|host| world.boot(host));
            until_a_seal_could_close(world, unsent[1].origin)?;
            world.isolate(&[WITNESS, 5, 6]);
            world.until("closed", |world| world.disk(0).fleet_state.is_closed(unsent[1].origin))?;
            world.commit(WITNESS, Upsert(1, 8))?;
            swap(world, originals);
            if has_run_apart {
                let apart = world.isolate(&pair);
                pair.into_iter().for_each(|host| world.boot(host));
                world.run(7 * SECOND)?;
                world.network.heal(apart);
                world.run(3 * SECOND)?;
            }
            for _ in 0..restarts {
                pair.into_iter().for_each(|host| world.crash(host));
                pair.into_iter().for_each(|host| world.boot(host));
                world.run(7 * SECOND)?;
            }
            world.converge()?;
            assert_eq!((world.disk(WITNESS).member, world.holders(8).len()), (member, 7));
            Ok(())
        });
    }
}

#[test]
fn an_expelled_node_that_is_ahead_of_every_donor_answers_once_the_fleet_can_decide_again() {
    play(7, |world| {
        let (donor, expelled) = (WITNESS, OLD_DISK);
        world.run(10 * SECOND)?;
        world.commit(0, Upsert(1, 1))?;
        world.just_until(|world| world.disk(0).fleet_state.next_seal().is_some())?;
        let behind = world.isolate(&[donor]);
        let sealed = |world: &World, host| world.disk(host).fleet_state.prune_point();
        world.until("sealed", |world| sealed(world, expelled) > sealed(world, donor))?;
        let (cut, retired) = (world.isolate(&[expelled]), world.disk(expelled).member);
        world.must_retire(0, retired)?;
        world.settings.transfer = 600 * SECOND;
        world.network.heal(cut);
        world.until("cast out", |world| !world.answers(expelled))?;
        [0, 1, 2, 5, 6].into_iter().for_each(|host| drop(world.destroy(host)));
        world.settings.transfer = SECOND;
        world.network.heal(behind);
        world.settle()?;
        assert!(world.answers(expelled) && world.disk(expelled).member != retired);
        Ok(())
    });
}

/// The healthy members report on the backup's run, which lacks the original's unsent write. No seal
/// follows, because the backup hears no more from them. Gives the write and the original.
fn report_without_a_seal(world: &mut World) -> Outcome<(HlcTimestamp, Disk)> {
    let backup = world.disk(OLD_DISK).clone();
    let cut = world.isolate(&[OLD_DISK]);
    let unsent = world.commit(OLD_DISK, Upsert(1, 7))?;
    let original = world.restore(OLD_DISK, backup, Restore::Undetected).unwrap();
    world.network.heal(cut);
    for host in 0..OLD_DISK {
        world.commit(host, Upsert(1, 1))?;
    }
    world.boot(OLD_DISK);
    world.just_until(|world| world.answers(OLD_DISK))?;
    world.network.cut((0..OLD_DISK).collect(), [OLD_DISK].into(), false);
    Ok((unsent, original))
}

#[test]
fn a_disk_whose_backup_has_reported_steps_down_with_or_without_a_majority() {
    for survivors in [0..OLD_DISK, WITNESS..OLD_DISK] {
        play(5, |world| {
            let (unsent, original) = report_without_a_seal(world)?;
            world.run(8 * SECOND)?;
            (0..survivors.start).for_each(|host| drop(world.destroy(host)));
            world.restore(OLD_DISK, original, Restore::Undetected);
            world.start(OLD_DISK)?;
            world.converge()?;
            assert!(world.disk(OLD_DISK).stranded.contains(&unsent));
            assert_eq!(world.holders(7), []);
            Ok(())
        });
    }
}

/// The carrier never hears of the backup's run, so the original's start is in line for it.
fn carry_a_branch(world: &mut World, log_limit: usize) -> Outcome {
    let carrier = 0;
    world.prune(0)?;
    world.crash(carrier);
    let backup = world.disk(OLD_DISK).clone();
    let cut = world.isolate(&[OLD_DISK]);
    world.commit(OLD_DISK, Upsert(1, 7))?;
    let original = world.restore(OLD_DISK, backup, Restore::Undetected).unwrap();
    world.network.heal(cut);
    world.start(OLD_DISK)?;
    world.commit(OLD_DISK, Upsert(1, 8))?;
    world.run(8 * SECOND)?;
    (1..WITNESS).for_each(|host| drop(world.destroy(host)));
    world.restore(OLD_DISK, original, Restore::Undetected);
    world.isolate(&[WITNESS]);
    world.boot(OLD_DISK);
    world.start(carrier)?;
    world.until("carried", |world| world.holders(7).contains(&carrier))?;
    world.destroy(OLD_DISK);
    world.settings.log_limit = log_limit;
    world.commit(carrier, Upsert(1, 1))?;
    world.commit(WITNESS, Upsert(1, 2))?;
    world.converge()?;
    assert_eq!([world.holders(7), world.holders(8)], [[carrier, WITNESS]; 2]);
    Ok(())
}

#[test]
fn without_a_majority_members_take_what_a_sound_member_took_by_pulls_or_by_snapshots() {
    for log_limit in [10_000, 3] {
        play(5, |world| carry_a_branch(world, log_limit));
    }
}

/// It would otherwise start again after the backup's reports, and pass for the backup.
#[test]
fn a_disk_that_holds_a_late_write_takes_none_of_its_backups_however_often_it_restarts() {
    play(5, |world| {
        let gone = WITNESS;
        let backup = world.disk(OLD_DISK).clone();
        let cut = world.isolate(&[gone, OLD_DISK]);
        let late = world.commit(gone, Upsert(1, 7))?;
        world.until("carried", |world| world.holders(7).contains(&OLD_DISK))?;
        let member = world.destroy(gone).unwrap().member;
        let original = world.restore(OLD_DISK, backup, Restore::Undetected).unwrap();
        world.network.heal(cut);
        world.start(OLD_DISK)?;
        world.commit(OLD_DISK, Upsert(1, 8))?;
        world.must_retire(0, member)?;
        until_a_seal_could_close(world, late.origin)?;
        world.isolate(&[2, OLD_DISK]);
        world.restore(OLD_DISK, original, Restore::Undetected);
        for _ in 0..4 {
            world.crash(OLD_DISK);
            world.boot(OLD_DISK);
            world.run(2 * SECOND)?;
            assert_eq!((world.holders(7), world.holders(8)), (vec![OLD_DISK], vec![0, 1, 2]));
        }
        world.converge()?;
        assert!(world.disk(OLD_DISK).stranded.contains(&late));
        Ok(())
    });
}

#[test]
fn a_backup_from_between_an_admission_and_the_first_start_needs_an_admission_of_its_own() {
    play(5, |world| {
        let new = world.add_host();
        world.boot(new);
        world.just_until(|world| {
            world.disk(new).fleet_state.admitted(world.disk(new).member).is_some()
        })?;
        let backup = world.disk(new).clone();
        assert!(!backup.fleet_state.has_started(backup.member));
        world.just_until(|world| world.disk(new).fleet_state.has_started(backup.member))?;
        let cut = world.isolate(&[new]);
        world.restore(new, backup, Restore::Undetected);
        world.network.heal(cut);
        let minority = world.isolate(&[0, new]);
        world.boot(new);
        world.run(20 * SECOND)?;
        assert!(!world.answers(new));
        world.network.heal(minority);
        world.start(new)
    });
}

#[test]
fn a_newcomer_that_took_a_rolled_back_disks_insert_revives_no_row_of_its_snapshot() {
    let settings = Settings { log_limit: 3, ..Settings::default() };
    play_with(4, &settings, |world| {
        world.until("joined", |world| world.divergence().is_none())?;
        world.commit(0, Upsert(1, 1))?;
        world.run(SECOND)?;
        let (backup, new) = (world.disk(3).clone(), world.add_host());
        world.commit(3, Upsert(1, 7))?;
        world.commit(3, Delete(1, 7))?;
        // The fleet seals the delete while the disk's backup runs as a clone, apart.
        let clone = world.add_host();
        world.restore(clone, backup.clone(), Restore::Undetected);
        world.restore(new, backup, Restore::Detected);
        let apart = world.isolate(&[clone, new]);
        world.prune(0)?;
        world.start(clone)?;
        let insert = world.commit(clone, Upsert(1, 7))?;
        world.boot(new);
        world.until("taken", |world| world.disk(new).fleet_state.holds(insert))?;
        world.destroy(clone);
        world.network.heal(apart);
        world.converge()?;
        assert!(world.holders(7).is_empty());
        Ok(())
    });
}

/// The member is retired, and a stopped node holds back the seal that would close its runs.
#[test]
fn a_newcomer_that_took_a_retired_members_branch_revives_no_row_of_its_snapshot() {
    let settings = Settings { log_limit: 3, ..Settings::default() };
    play_with(5, &settings, |world| {
        world.until("joined", |world| world.divergence().is_none())?;
        world.commit(0, Upsert(1, 1))?;
        world.run(SECOND)?;
        let (backup, new, clone) = (world.disk(3).clone(), world.add_host(), world.add_host());
        world.commit(3, Upsert(1, 7))?;
        world.commit(3, Delete(1, 7))?;
        world.restore(clone, backup.clone(), Restore::Undetected);
        world.restore(new, backup, Restore::Detected);
        let apart = world.isolate(&[clone, new]);
        world.prune(0)?;
        world.crash(4);
        let member = world.destroy(3).unwrap().member;
        world.must_retire(0, member)?;
        world.start(clone)?;
        let insert = world.commit(clone, Upsert(1, 7))?;
        world.boot(new);
        world.until("taken", |world| world.disk(new).fleet_state.holds(insert))?;
        world.destroy(clone);
        world.network.heal(apart);
        world.run(20 * SECOND)?;
        world.boot(4);
        world.converge()?;
        assert!(world.holders(7).is_empty());
        Ok(())
    });
}
