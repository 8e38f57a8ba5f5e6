//! A disk gives up no write that the fleet can still take.

use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::scenario;
use meshrow_sim::world::Statement::{Delete, Pad, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

/// Moves a stopped node's directory to another disk, where it is a new member.
fn move_directory(world: &mut World, host: Host) {
    world.crash(host);
    world.restore(host, world.disk(host).clone(), Restore::Detected);
}

fn reboot(world: &mut World, host: Host) -> Outcome {
    world.crash(host);
    world.start(host)
}

fn assert_everywhere(world: &mut World, key: i64) -> Outcome {
    world.until("everywhere", |world| world.holders(key) == world.living())
}

/// n4 confirms a strict write that only n5 and n6 hold, and is destroyed. They lose power.
fn lose_an_author(world: &mut World, has_rebooted: bool) -> Outcome {
    world.run(10 * SECOND)?;
    let cut = world.isolate(&[4, 5, 6]);
    if has_rebooted {
        world.commit(4, Upsert(1, 6))?;
        reboot(world, 4)?;
    }
    assert!(world.commit_strict(4, Upsert(1, 7))?);
    world.destroy(4);
    [5, 6].into_iter().for_each(|host| world.crash(host));
    world.run(SECOND)?;
    world.network.heal(cut);
    Ok(())
}

#[test]
fn a_moved_directory_waits_for_peers_that_pull_its_backlog_slowly() {
    play(3, |world| {
        let cut = world.isolate(&[2]);
        for _ in 0..100 {
            world.write(2, vec![Upsert(1, 6), Pad(20_000)], Mode::Local);
            world.run(SECOND / 10)?;
        }
        reboot(world, 2)?;
        world.commit(2, Upsert(1, 7))?;
        move_directory(world, 2);
        [0, 1].into_iter().for_each(|host| world.network.narrow(host, 100_000));
        world.network.heal(cut);
        world.boot(2);
        assert_everywhere(world, 7)
    });
}

#[test]
fn a_moved_directory_waits_for_peers_that_fetch_its_snapshot_slowly() {
    for backlog_is_first in [true, false] {
        play_with(3, &Settings { log_limit: 5, ..Settings::default() }, |world| {
            let cut = world.isolate(&[2]);
            for has_backlog in [backlog_is_first, !backlog_is_first] {
                reboot(world, 2)?;
                let keys = if has_backlog { 100..120 } else { 7..8 };
                keys.into_iter().try_for_each(|key| world.commit(2, Upsert(1, key)).map(drop))?;
            }
            move_directory(world, 2);
            world.settings.transfer = 25 * SECOND;
            world.network.heal(cut);
            world.boot(2);
            world.run(60 * SECOND)?;
            world.settings.transfer = SECOND;
            assert_everywhere(world, 7)?;
            assert_everywhere(world, 119)
        });
    }
}

#[test]
fn a_strict_write_survives_its_author_when_its_holders_were_retired() {
    for has_rebooted in [false, true] {
        play(7, |world| {
            lose_an_author(world, has_rebooted)?;
            for host in [5, 6] {
                world.must_retire(0, world.disk(host).member)?;
            }
            [5, 6].into_iter().for_each(|host| world.boot(host));
            assert_everywhere(world, 7)
        });
    }
}

#[test]
fn a_strict_write_survives_its_retired_author_when_its_holders_move_to_new_disks() {
    for has_rebooted in [false, true] {
        play(7, |world| {
            let author = world.disk(4).member;
            lose_an_author(world, has_rebooted)?;
            world.must_retire(0, author)?;
            for host in [5, 6] {
                move_directory(world, host);
                world.boot(host);
            }
            assert_everywhere(world, 7)
        });
    }
}

#[test]
fn a_strict_write_survives_on_one_retired_disk_while_its_third_holder_is_missing() {
    for survivor in [4, 5] {
        play(7, |world| {
            world.run(10 * SECOND)?;
            let cut = world.isolate(&[4, 5, 6]);
            assert!(world.commit_strict(4, Upsert(1, 7))?);
            for host in [4, 5] {
                world.must_retire(0, world.disk(host).member)?;
            }
            world.crash(survivor);
            (4..7).filter(|host| *host != survivor).for_each(|host| drop(world.destroy(host)));
            world.network.heal(cut);
            world.boot(survivor);
            assert_everywhere(world, 7)
        });
    }
}

#[test]
fn a_strict_write_survives_on_a_retired_disk_that_rebooted_while_it_was_cut_off() {
    for (survivor, log_limit) in [(4, 1000), (5, 1000), (4, 5), (5, 5)] {
        play_with(7, &Settings { log_limit, ..Settings::default() }, |world| {
            world.commit(0, Upsert(1, 1))?;
            world.prune(0)?;
            world.run(10 * SECOND)?;
            let cut = world.isolate(&[4, 5, 6]);
            assert!(world.commit_strict(4, Upsert(1, 7))?);
            reboot(world, survivor)?;
            world.run(SECOND / 2)?;
            (4..7).for_each(|host| world.crash(host));
            (10..30).try_for_each(|key| world.commit(0, Upsert(1, key)).map(drop))?;
            for host in [4, 5] {
                world.must_retire(0, world.disk(host).member)?;
            }
            (4..7).filter(|host| *host != survivor).for_each(|host| drop(world.destroy(host)));
            world.network.heal(cut);
            world.boot(survivor);
            assert_everywhere(world, 7)
        });
    }
}

#[test]
fn a_retired_image_from_before_a_delete_does_not_rejoin_with_its_update() {
    play(7, |world| {
        world.commit(0, Upsert(1, 1))?;
        world.run(10 * SECOND)?;
        let image = world.disk(4).clone();
        world.commit(0, Delete(1, 1))?;
        world.prune(0)?;
        let cut = world.isolate(&[4, 5, 6]);
        (4..7).for_each(|host| world.crash(host));
        world.restore(4, image, Restore::Undetected);
        world.boot(4);
        world.run(10 * SECOND)?;
        world.write(4, vec![Upsert(1, 1)], Mode::Local);
        world.run(10 * SECOND)?;
        let retired = world.disk(4).member;
        world.must_retire(0, retired)?;
        world.network.heal(cut);
        world.until("back", |world| world.disk(4).member != retired && world.answers(4))?;
        world.run(10 * SECOND)?;
        assert_eq!(world.holders(1), []);
        Ok(())
    });
}

#[test]
fn a_rolled_back_disk_that_is_the_member_again_takes_a_snapshot_though_it_holds_a_late_write() {
    play_with(5, &Settings { log_limit: 5, ..Settings::default() }, |world| {
        world.run(10 * SECOND)?;
        world.commit(3, Upsert(1, 1))?;
        world.run(SECOND)?;
        let cut = world.isolate(&[1, 2]);
        let image = world.disk(0).clone();
        assert!(world.commit_strict(0, Upsert(1, 3))?);
        world.restore(0, image, Restore::Undetected);
        let apart = world.isolate(&[3, 4]);
        world.network.heal(cut);
        world.start(0)?;
        let write = world.commit(0, Upsert(1, 4))?;
        world.until("taken", |world| world.disk(2).ledger.holds(write))?;
        let cut = world.isolate(&[0, 1]);
        world.network.heal(apart);
        world.until("vouched for", |world| world.disk(3).ledger.holds(write))?;
        world.commit(1, Upsert(1, 5))?;
        world.run(SECOND)?;
        let lost = world.destroy(1).unwrap().member;
        world.must_retire(3, lost)?;
        world.commit(3, Delete(1, 1))?;
        (10..30).try_for_each(|key| world.commit(3, Upsert(1, key)).map(drop))?;
        world.run(SECOND)?;
        world.network.heal(cut);
        world.until("deleted", |world| world.holders(1).is_empty())?;
        assert_everywhere(world, 5)
    });
}

/// The same history, by chance.
#[test]
fn a_member_that_missed_a_retirement_does_not_refuse_every_snapshot() {
    scenario::run(2_031_002_544, None, 0).result.unwrap();
}
