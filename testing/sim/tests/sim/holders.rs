//! A disk gives up no write that the fleet can still take.

use meshrow_core::ids::{HlcTimestamp, SECOND};
use meshrow_sim::network::Host;
use meshrow_sim::verdict::Check;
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
fn a_directory_that_moves_twice_waits_for_peers_that_pull_a_few_large_writes() {
    // The large write needs 20 s on these links, and so each loss of its staged fragments costs
    // that. Three peers can lose them side by side. Of four losses, two must follow each other.
    let cases = [(0, 30), (1, 50), (2, 50), (4, 70)].map(|it| [(false, it), (true, it)]);
    for (is_retired, (losses, limit)) in cases.concat() {
        play_with(
            4,
            &Settings { staging_failures: Some(losses), ..Settings::default() },
            |world| {
                world.run(10 * SECOND)?;
                let (cut, first) = (world.isolate(&[3]), world.disk(3).member);
                world.write(3, vec![Upsert(1, 6), Pad(3_000_000)], Mode::Local);
                world.run(SECOND)?;
                move_directory(world, 3);
                (0..3).for_each(|host| world.network.narrow(host, 150_000));
                world.network.heal(cut);
                world.start(3)?;
                world.commit(3, Upsert(1, 7))?;
                if is_retired {
                    world.must_retire(0, first)?;
                }
                move_directory(world, 3);
                world.boot(3);
                world.await_that(Check::Converges, limit * SECOND, |world| {
                    let lacked =
                        [6, 7].into_iter().find(|key| world.holders(*key) != world.living());
                    lacked.map(|key| format!("row {key} is not everywhere"))
                })?;
                assert_eq!(world.counts.get("pieces: staging failed").unwrap_or(&0), &losses);
                Ok(())
            },
        );
    }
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

/// Its peers need a snapshot for the backlog, and refuse one that has the rest of a retired origin.
#[test]
fn a_moved_directory_with_a_long_backlog_and_a_retired_members_write_hands_both_over() {
    play_with(7, &Settings { log_limit: 5, ..Settings::default() }, |world| {
        world.run(10 * SECOND)?;
        let cut = world.isolate(&[4, 5, 6]);
        assert!(world.commit_strict(4, Upsert(1, 7))?);
        let author = world.destroy(4).unwrap().member;
        world.destroy(6);
        (100..120).try_for_each(|key| world.commit(5, Upsert(1, key)).map(drop))?;
        reboot(world, 5)?;
        move_directory(world, 5);
        world.must_retire(0, author)?;
        world.network.heal(cut);
        world.start(5)?;
        assert_everywhere(world, 7)?;
        assert_everywhere(world, 119)
    });
}

#[test]
fn a_copy_whose_branch_is_refused_starts_again_though_a_peer_once_outran_its_log() {
    play_with(7, &Settings { log_limit: 5, ..Settings::default() }, |world| {
        let (copy, branch, behind) = (3, 4, 5);
        world.run(10 * SECOND)?;
        world.crash(behind);
        (100..120).try_for_each(|key| world.commit(0, Upsert(1, key)).map(drop))?;
        world.run(SECOND)?;
        world.settings.log_limit = 10_000;
        let (cut, image) = (world.isolate(&[copy]), world.disk(branch).clone());
        world.commit(branch, Upsert(1, 1))?;
        world.run(SECOND)?;
        world.restore(branch, image, Restore::Undetected);
        world.network.heal(cut);
        let cut = world.isolate(&[copy, branch]);
        world.boot(branch);
        world.just_until(|world| world.answers(branch))?;
        let start = |world: &World, host| {
            world.disk(host).fleet_state.member(world.disk(branch).member).unwrap().started
        };
        world.just_until(|world| start(world, copy) == start(world, branch))?;
        move_directory(world, copy);
        world.wipe(branch);
        world.network.heal(cut);
        world.start(branch)?;
        let cut = world.isolate(&[copy, behind]);
        world.start(behind)?;
        let gone = |world: &World| world.counts.get("pull: log is gone").copied();
        let before = gone(world);
        world.boot(copy);
        world.until("outrun", |world| gone(world) > before)?;
        world.destroy(behind);
        world.network.heal(cut);
        world.until("answering", |world| world.answers(copy))
    });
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

/// A retired disk strands a write. After `meanwhile`, a copy of that disk joins.
fn restore_a_stranded_write(meanwhile: impl Fn(&mut World, HlcTimestamp) -> Outcome) {
    play(5, |world| {
        world.run(10 * SECOND)?;
        // With a member away nothing is sealed.
        world.crash(4);
        let cut = world.isolate(&[2]);
        let write = world.commit(2, Upsert(1, 7))?;
        let copy = world.disk(2).clone();
        world.must_retire(0, copy.member)?;
        world.network.heal(cut);
        world.until("stranded", |world| world.disk(2).stranded.contains(&write))?;
        world.until("answering", |world| world.answers(2))?;
        world.run(10 * SECOND)?;
        meanwhile(world, write)?;
        let host = world.add_host();
        world.crash(host);
        world.restore(host, copy, Restore::Detected);
        world.start(host)?;
        assert_eq!(world.holders(7), [], "the stranded write is back");
        Ok(())
    });
}

#[test]
fn a_copy_of_a_retired_disk_strands_what_that_disk_has_stranded() {
    restore_a_stranded_write(|_, _| Ok(()));
    restore_a_stranded_write(|world, _| {
        reboot(world, 3)?;
        // Until it reports, n3 could be a third holder, and the copy then brings the write.
        let member = world.disk(3).member;
        world.until("reported", |world| {
            (0..4).all(|it| !world.disk(it).fleet_state.awaits_word_from(member))
        })
    });
}

#[test]
fn a_write_is_left_out_only_once_no_copy_can_spread_it_though_two_members_fell_silent() {
    restore_a_stranded_write(|world, write| {
        let member = world.disk(3).member;
        let start = |world: &World| world.disk(3).fleet_state.member(member).unwrap().started;
        let before = start(world);
        world.crash(3);
        world.boot(3);
        world.just_until(|world| start(world) != before)?;
        // The start is sent by then, and the next report is not.
        world.run(SECOND / 4000)?;
        world.isolate(&[3]);
        let is_left_out =
            |world: &World| world.disk(2).fleet_state.has_left_out(write, world.disk(2).member);
        // An operator retires the silent members only if the discard is refused.
        if !is_left_out(world) {
            for host in [3, 4] {
                world.must_retire(0, world.disk(host).member)?;
            }
            world.until("left out", is_left_out)?;
        }
        let request = world.discard(2, write);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.until("known", |world| world.disk(0).fleet_state.is_discarded(write))
    });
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

/// n4 confirms a strict write while cut off. `survivor` then boots, and dies before its first report.
fn retire_a_disk_that_never_reported(world: &mut World, survivor: Host, runs: usize) -> Outcome {
    world.commit(0, Upsert(1, 1))?;
    world.prune(0)?;
    world.run(10 * SECOND)?;
    let cut = world.isolate(&[4, 5, 6]);
    (0..runs).try_for_each(|_| reboot(world, 4))?;
    assert!(world.commit_strict(4, Upsert(1, 7))?);
    let member = world.disk(survivor).member;
    let record =
        move |world: &World| world.disk(survivor).fleet_state.member(member).unwrap().clone();
    let before = record(world).started;
    world.crash(survivor);
    world.boot(survivor);
    world.just_until(|world| record(world).started != before && world.answers(survivor))?;
    (4..7).for_each(|host| world.crash(host));
    for host in [4, 5] {
        world.must_retire(0, world.disk(host).member)?;
    }
    (4..7).filter(|host| *host != survivor).for_each(|host| drop(world.destroy(host)));
    world.network.heal(cut);
    world.boot(survivor);
    assert_everywhere(world, 7)
}

#[test]
fn a_strict_write_survives_on_a_retired_disk_whose_last_run_never_reported() {
    for (survivor, runs) in [(4, 0), (5, 0), (5, 1), (4, 1)] {
        play(7, |world| retire_a_disk_that_never_reported(world, survivor, runs));
    }
}

/// n4 is the last holder of a strict write. It has a run of n5 with rows, and the next start without its report.
#[test]
fn a_strict_write_survives_on_a_retired_disk_that_got_only_the_start_of_a_peers_last_run() {
    for (author, pause) in [(5, 0), (5, SECOND), (4, 0)] {
        play(7, |world| {
            world.commit(0, Upsert(1, 1))?;
            world.prune(0)?;
            world.run(10 * SECOND)?;
            let (cut, peer) = (world.isolate(&[4, 5, 6]), world.disk(5).member);
            assert!(world.commit_strict(author, Upsert(1, 7))?);
            world.kill(6);
            world.kill(5);
            world.boot(5);
            world.just_until(|world| world.answers(5))?;
            world.run(pause)?;
            world.commit(5, Upsert(1, 8))?;
            world.run(SECOND)?;
            let record = |world: &World, host| world.disk(host).fleet_state.member(peer).cloned();
            let start = |world: &World, host| record(world, host).unwrap().started.unwrap();
            let before = start(world, 5);
            world.kill(5);
            world.boot(5);
            world.just_until(|world| start(world, 5) != before)?;
            // As if n4 lost power between the two.
            let origin = start(world, 5).origin;
            let time = world.disk(5).fleet_state.origins()[&origin].time;
            world.machines[4].unappliable = Some(HlcTimestamp { time, origin });
            world.just_until(|world| start(world, 4) != before)?;
            (4..7).for_each(|host| world.kill(host));
            world.machines[4].unappliable = None;
            assert_eq!(record(world, 4).unwrap().report().heard, 0, "the report has come too");
            for host in [4, 5] {
                world.must_retire(0, world.disk(host).member)?;
            }
            (5..7).for_each(|host| drop(world.destroy(host)));
            world.network.heal(cut);
            world.boot(4);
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
        world.until("taken", |world| world.disk(2).fleet_state.holds(write))?;
        let cut = world.isolate(&[0, 1]);
        world.network.heal(apart);
        world.until("vouched for", |world| world.disk(3).fleet_state.holds(write))?;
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

#[test]
fn a_retired_disk_goes_on_showing_the_write_of_a_member_that_is_down() {
    for (log_limit, author_reboots) in [(1000, false), (1000, true), (5, false), (5, true)] {
        play_with(7, &Settings { log_limit, ..Settings::default() }, |world| {
            world.run(10 * SECOND)?;
            let (cut, retired) = (world.isolate(&[5, 6]), world.disk(6).member);
            if author_reboots {
                reboot(world, 5)?;
            }
            (7..20).try_for_each(|key| world.commit(5, Upsert(1, key)).map(drop))?;
            world.until("shown", |world| world.holders(19).contains(&6))?;
            world.crash(5);
            world.must_retire(0, retired)?;
            world.run(10 * SECOND)?;
            world.network.heal(cut);
            world.until("back", |world| world.disk(6).member != retired && world.answers(6))?;
            assert!(world.holders(7).contains(&6), "it dropped the write");
            assert_everywhere(world, 19)
        });
    }
}

#[test]
fn the_last_holder_of_a_retired_members_large_write_and_later_run_reports_at_once() {
    play(6, |world| {
        world.run(10 * SECOND)?;
        let (cut, author) = (world.isolate(&[4, 5]), world.disk(4).member);
        world.must_retire(0, author)?;
        world.write(4, vec![Upsert(1, 6), Pad(3_000_000)], Mode::Local);
        world.until("copied", |world| world.holders(6) == [4, 5])?;
        world.kill(4);
        world.start(4)?;
        world.commit(4, Upsert(1, 7))?;
        world.until("copied", |world| world.holders(7) == [4, 5])?;
        world.destroy(4);
        world.network.heal(cut);
        world.await_that(Check::Converges, 12 * SECOND, World::divergence)
    });
}
