//! Writes that turn up while a seal that leaves them out is on its way.

use meshrow_core::control::Seal;
use meshrow_core::ids::{MILLI, OriginId, SECOND, Stamp};
use meshrow_sim::disk::Disk;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Restore, World};

use crate::stage::{Outcome, Stage, play};

const OLD_DISK: Host = 4;
const WITNESS: Host = 3;

/// Stops before the voters have had time to agree on it.
fn until_a_seal_could_close(world: &mut World, origin: OriginId) -> Outcome {
    let closes = |seal: Seal| seal.ends.iter().any(|end| end.origin == origin);
    for _ in 0..60_000 {
        if world.disk(0).ledger.next_seal().is_some_and(closes) {
            return Ok(());
        }
        world.run(MILLI)?;
    }
    panic!("the reports never allowed a seal");
}

/// A disk with an unsent write is swapped for its backup. The fleet closes the write's origin
/// while one healthy member hears no more from it, and then that member meets the original disk.
fn meet_before_the_seal(world: &mut World, restarts: bool, log: usize) -> Outcome<(Stamp, Stamp)> {
    let backup = world.disk(OLD_DISK).clone();
    let cut = world.isolate(&[OLD_DISK]);
    let unsent = world.commit(OLD_DISK, Upsert(1, 7))?;
    let mut original = world.restore(OLD_DISK, backup, Restore::Undetected).unwrap();
    world.network.heal(cut);
    world.start(OLD_DISK)?;
    until_a_seal_could_close(world, unsent.origin)?;
    world.isolate(&[WITNESS, OLD_DISK]);
    world.until("closed", |world| world.disk(0).ledger.is_closed(unsent.origin))?;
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

/// No disk is rolled back here.
#[test]
fn a_member_that_meets_an_orphaned_joiner_before_it_hears_of_a_seal_is_not_cast_out() {
    play(5, |world| {
        let joiner = world.add_machine(&meshrow_geo::regions()[0]);
        let cut = world.isolate(&[4, joiner]);
        world.start(joiner)?;
        let record = world.disk(4).ledger.member(world.disk(joiner).member).unwrap().joined;
        let sponsor = world.destroy(4).unwrap().member;
        let orphaned = world.commit(joiner, Upsert(1, 7))?;
        world.must_retire(0, sponsor)?;
        until_a_seal_could_close(world, record.origin)?;
        world.isolate(&[WITNESS, joiner]);
        world.network.heal(cut);
        let own = world.commit(WITNESS, Upsert(1, 8))?;
        world.run(10 * SECOND)?;
        world.converge()?;
        assert!(!world.disk(WITNESS).stranded.contains(&own));
        assert!(world.disk(joiner).stranded.contains(&orphaned));
        Ok(())
    });
}

/// The healthy members that hear the backup promise not to take the original's unsent write. No
/// seal follows, because the backup hears no more from them. Gives the write and the original.
fn promise_without_a_seal(world: &mut World) -> Outcome<(Stamp, Disk)> {
    let backup = world.disk(OLD_DISK).clone();
    let cut = world.isolate(&[OLD_DISK]);
    let unsent = world.commit(OLD_DISK, Upsert(1, 7))?;
    let original = world.restore(OLD_DISK, backup, Restore::Undetected).unwrap();
    world.network.heal(cut);
    for host in 0..OLD_DISK {
        world.commit(host, Upsert(1, 1))?;
    }
    world.boot(OLD_DISK);
    while !world.answers(OLD_DISK) {
        world.run(MILLI)?;
    }
    world.network.cut((0..OLD_DISK).collect(), [OLD_DISK].into(), false);
    Ok((unsent, original))
}

fn has_promised(world: &World, host: Host, write: Stamp) -> bool {
    let ledger = &world.disk(host).ledger;
    ledger.promise(world.disk(host).member) > ledger.origins()[&write.origin].time
}

#[test]
fn a_write_that_comes_after_the_promises_and_before_any_seal_is_kept() {
    play(5, |world| {
        let (_, original) = promise_without_a_seal(world)?;
        world.run(8 * SECOND)?;
        world.restore(OLD_DISK, original, Restore::Undetected);
        world.start(OLD_DISK)?;
        world.converge()?;
        assert_eq!(world.holders(7).len(), 5);
        assert!(world.counts.contains_key("decree: reopening"));
        Ok(())
    });
}

#[test]
fn without_a_majority_the_rolled_back_disk_steps_down_and_the_rest_converge() {
    play(5, |world| {
        let (unsent, original) = promise_without_a_seal(world)?;
        world.run(8 * SECOND)?;
        (0..WITNESS).for_each(|host| drop(world.destroy(host)));
        world.restore(OLD_DISK, original, Restore::Undetected);
        world.start(OLD_DISK)?;
        world.converge()?;
        assert!(world.disk(OLD_DISK).stranded.contains(&unsent));
        Ok(())
    });
}

#[test]
fn without_a_majority_a_member_takes_what_a_sound_member_took_before_it_promised() {
    play(5, |world| {
        world.prune(0)?;
        let (unsent, original) = promise_without_a_seal(world)?;
        let promised = |world: &World, host| has_promised(world, host, unsent);
        while !(0..OLD_DISK).any(|host| promised(world, host)) {
            world.run(MILLI)?;
        }
        let (bound, free): (Vec<_>, Vec<_>) = (0..OLD_DISK).partition(|h| promised(world, *h));
        let (witness, carrier) = (bound[0], free[0]);
        // The carrier is down until the original disk has started, and so has yet to report.
        world.crash(carrier);
        world.network.heal_all();
        let others = (0..OLD_DISK).filter(|host| ![witness, carrier].contains(host));
        others.for_each(|host| drop(world.destroy(host)));
        world.restore(OLD_DISK, original, Restore::Undetected);
        let cut = world.isolate(&[OLD_DISK]);
        world.start(OLD_DISK)?;
        world.network.heal(cut);
        world.isolate(&[witness]);
        world.start(carrier)?;
        assert!(world.holders(7).contains(&carrier) && promised(world, witness));
        world.destroy(OLD_DISK);
        world.converge()?;
        assert_eq!(world.holders(7).len(), 2);
        assert!(!world.counts.contains_key("decree: reopening"));
        Ok(())
    });
}
