//! Two copies of one voter's disk, each in reach of a different part of the fleet.

use meshrow_core::engine::State;
use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

fn passes_a_schema_change(world: &mut World, host: Host) -> Outcome<bool> {
    let request = world.change_schema(host);
    Ok(matches!(world.reply_to(request)?, Some(Ok(_))))
}

#[test]
fn an_old_clone_of_a_voter_does_not_trust_its_disk_because_another_voter_was_wiped() {
    play(3, |world| {
        world.run(20 * SECOND)?;
        world.crash(1);
        let (image, clone) = (world.disk(2).clone(), world.add_host());
        world.must_change_schema(0)?;
        world.run(SECOND)?;
        // The decree is now on the original alone, which is cut off.
        world.isolate(&[2]);
        world.wipe(0);
        world.restore(clone, image, Restore::Undetected);
        world.boot(0);
        world.start(1)?;
        world.start(clone)?;
        world.run(5 * SECOND)?;
        assert!(!passes_a_schema_change(world, 1)?);
        Ok(())
    });
}

#[test]
fn a_voter_that_moved_before_the_last_seal_rides_out_a_wiped_voter() {
    play(3, |world| {
        let (disk, moved) = (world.destroy(2).unwrap(), world.add_host());
        let member = disk.member;
        world.restore(moved, disk, Restore::Undetected);
        world.start(moved)?;
        world.until("sealed", |world| !world.disk(moved).fleet_state.has_moved(member))?;
        world.wipe(0);
        world.crash(moved);
        world.heal();
        world.start(0)?;
        world.must_change_schema(moved)
    });
}

#[test]
fn a_voters_original_completes_no_majority_with_a_voter_that_knows_its_clone() {
    play(5, |world| {
        world.run(20 * SECOND)?;
        let (image, clone) = (world.disk(4).clone(), world.add_host());
        world.restore(clone, image, Restore::Undetected);
        let apart = world.isolate(&[3, 4]);
        world.start(clone)?;
        world.run(5 * SECOND)?;
        world.isolate(&[1, 2, clone]);
        world.must_change_schema(1)?;
        // n3 asks n0 and the original, before it has heard of the clone.
        world.network.cut([0].into(), [4].into(), true);
        world.network.heal(apart);
        assert!(!passes_a_schema_change(world, 3)?);
        Ok(())
    });
}

#[test]
fn an_original_that_knows_decrees_which_force_overruled_gives_way_to_its_clone() {
    play(3, |world| {
        world.run(20 * SECOND)?;
        let (image, clone) = (world.disk(2).clone(), world.add_host());
        let cut = world.isolate(&[0, 2]);
        world.must_change_schema(0)?;
        let write = world.commit(2, Upsert(1, 7))?;
        world.destroy(0);
        world.crash(2);
        world.restore(clone, image, Restore::Undetected);
        world.start(clone)?;
        world.run(5 * SECOND)?;
        world.network.heal(cut);
        world.boot(2);
        world.just_until(|world| world.state(2) == Some(State::Expelled))?;
        world.isolate(&[2]);
        let request = world.force(1);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.converge()?;
        assert!(world.disk(2).stranded.contains(&write));
        Ok(())
    });
}

/// The other voters cannot pass that seal again, since one has booted and waits for this one's votes.
#[test]
fn an_expelled_voter_that_alone_holds_a_seal_gets_a_snapshot() {
    play_with(3, &Settings { trusts_images: false, ..Settings::default() }, |world| {
        world.run(20 * SECOND)?;
        world.commit(0, Upsert(1, 7))?;
        let sealed = |world: &World, host| world.disk(host).fleet_state.prune_point();
        let before = sealed(world, 0);
        let images = [0, 1, 2].map(|host| world.disk(host).clone());
        let sealer = |world: &World| world.hosts().find(|host| sealed(world, *host) > before);
        world.just_until(|world| sealer(world).is_some())?;
        let author = sealer(world).unwrap();
        let (booted, other) = ((author + 1) % 3, (author + 2) % 3);
        let cut = world.isolate(&[author]);
        let write = world.commit(author, Upsert(2, 7))?;
        let original = world.destroy(author).unwrap();
        world.network.heal(cut);
        world.restore(author, images[author].clone(), Restore::Undetected);
        world.boot(author);
        world.just_until(|world| world.answers(author))?;
        world.crash(booted);
        world.destroy(author);
        world.restore(author, original, Restore::Undetected);
        world.boot(author);
        world.just_until(|world| world.state(author) == Some(State::Expelled))?;
        assert!(sealed(world, author) > sealed(world, booted).max(sealed(world, other)));
        world.boot(booted);
        world.until("replaced", |world| world.disk(author).stranded.contains(&write))?;
        world.converge()?;
        world.must_change_schema(other)
    });
}

#[test]
fn the_clones_of_two_voters_do_not_recover_their_votes_from_each_other() {
    play(5, |world| {
        world.run(20 * SECOND)?;
        let clones = [3, 4].map(|host| {
            let (image, clone) = (world.disk(host).clone(), world.add_host());
            world.restore(clone, image, Restore::Undetected);
            clone
        });
        world.isolate(&[2, 3, 4]);
        clones.into_iter().try_for_each(|clone| world.start(clone))?;
        world.run(5 * SECOND)?;
        world.must_change_schema(2)?;
        assert!(!passes_a_schema_change(world, 0)?);
        Ok(())
    });
}

#[test]
fn voters_that_all_move_at_once_go_on_deciding() {
    play(5, |world| {
        let disks = [1, 2, 3, 4].map(|host| world.destroy(host).unwrap());
        world.crash(0);
        for disk in disks {
            let moved = world.add_host();
            world.restore(moved, disk, Restore::Undetected);
        }
        world.converge()?;
        world.must_change_schema(0)
    });
}
