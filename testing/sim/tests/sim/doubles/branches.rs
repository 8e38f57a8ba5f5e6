//! Several disks that boot from old images together, and so take each other's runs.

use meshrow_core::ids::SECOND;
use meshrow_core::token::Token;
use meshrow_sim::disk::Disk;
use meshrow_sim::network::{CutId, Host};
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::stage::{Outcome, Stage, play_with};

/// Every crash is a boot.
fn boots() -> Settings {
    Settings { trusts_images: false, reboots: 100, ..Settings::default() }
}

/// A bare majority of the voters answers after a boot, as it does on version 0.5.0.
fn hasty_boots() -> Settings {
    Settings { takes_stale_word: true, ..boots() }
}

/// The history gets the three hosts of a second region.
fn play(others: usize, history: impl Fn(&mut World, [Host; 3]) -> Outcome) {
    play_under(&boots(), others, history);
}

fn play_under(
    settings: &Settings,
    others: usize,
    history: impl Fn(&mut World, [Host; 3]) -> Outcome,
) {
    play_with(others, settings, |world| {
        let region = [(); 3].map(|()| world.add_machine(&meshrow_geo::regions()[1]));
        region.into_iter().try_for_each(|host| world.start(host))?;
        world.run(30 * SECOND)?;
        history(world, region)
    });
}

fn images_of(world: &World, hosts: &[Host]) -> Vec<(Host, Disk)> {
    hosts.iter().map(|host| (*host, world.disk(*host).clone())).collect()
}

fn boot_from(world: &mut World, images: Vec<(Host, Disk)>) -> Outcome {
    let hosts: Vec<_> = images.iter().map(|(host, _)| *host).collect();
    for (host, image) in images {
        world.restore(host, image, Restore::Undetected);
    }
    start_all(world, &hosts)
}

/// A host, and the cut that keeps it from hearing of its retirement.
type Voucher = (Host, CutId);

/// Takes images, and pauses and retires a member that knows no more than they do. So it will vouch for
/// them, and the fleet will refuse their runs. It reaches only them, and they take its word.
fn images_and_voucher(world: &mut World, hosts: &[Host]) -> Outcome<(Vec<(Host, Disk)>, Voucher)> {
    world.settings.takes_stale_word = true;
    let voucher = world.add_machine(&meshrow_geo::regions()[1]);
    world.start(voucher)?;
    world.run(30 * SECOND)?;
    world.pause(voucher);
    let (images, cut) = (images_of(world, hosts), world.isolate(&[voucher]));
    world.must_retire(0, world.disk(voucher).member)?;
    let rest = world.hosts().filter(|host| !hosts.contains(host)).collect();
    world.network.cut([voucher].into(), rest, true);
    Ok((images, (voucher, cut)))
}

fn boot_beside(world: &mut World, images: Vec<(Host, Disk)>, voucher: Voucher) -> Outcome {
    let hosts: Vec<_> = images.iter().map(|(host, _)| *host).collect();
    for (host, image) in images {
        world.restore(host, image, Restore::Undetected);
    }
    start_beside(world, &hosts, voucher)
}

/// The voucher is gone before it reports, or its report would show that they are left out.
fn start_beside(world: &mut World, hosts: &[Host], (voucher, cut): Voucher) -> Outcome {
    world.network.heal(cut);
    world.resume(voucher);
    hosts.iter().for_each(|host| world.boot(*host));
    world.just_until(|world| hosts.iter().all(|host| world.answers(*host)))?;
    world.destroy(voucher);
    Ok(())
}

fn start_all(world: &mut World, hosts: &[Host]) -> Outcome {
    hosts.iter().for_each(|host| world.boot(*host));
    world.until("answering", |world| hosts.iter().all(|host| world.answers(*host)))
}

#[test]
fn restored_nodes_confirm_no_strict_write_that_the_fleet_would_strand() {
    // With two others, the restored nodes are most of the voters.
    for (others, is_cut) in [(6, true), (6, false), (2, true), (2, false)] {
        play_under(&if others == 2 { hasty_boots() } else { boots() }, others, |world, region| {
            let images = images_of(world, &region);
            for host in region {
                world.commit(host, Upsert(1, 1))?;
            }
            world.run(SECOND)?;
            if is_cut {
                world.isolate(&region);
            } else {
                (0..others).for_each(|host| world.crash(host));
            }
            for (host, image) in images {
                world.restore(host, image, Restore::Undetected);
            }
            // The second time they may have marks, which say nothing of the boot before.
            for key in [7, 8] {
                region.into_iter().for_each(|host| world.kill(host));
                region.into_iter().for_each(|host| world.boot(host));
                world.run(10 * SECOND)?;
                assert_eq!(region.map(|host| world.answers(host)), [others == 2; 3]);
                assert!(!world.commit_strict(region[0], Upsert(1, key))?);
            }
            Ok(())
        });
    }
}

#[test]
fn a_region_that_lost_power_confirms_strict_writes_once_its_link_is_back() {
    play(6, |world, region| {
        let cut = world.isolate(&region);
        region.into_iter().for_each(|host| world.crash(host));
        region.into_iter().for_each(|host| world.boot(host));
        world.run(10 * SECOND)?;
        world.network.heal(cut);
        world.run(10 * SECOND)?;
        // Its proof outlasts the link, and the processes.
        world.isolate(&region);
        region.into_iter().for_each(|host| world.kill(host));
        start_all(world, &region)?;
        assert!(world.commit_strict(region[0], Upsert(1, 7))?);
        Ok(())
    });
}

#[test]
fn in_a_region_that_is_cut_off_only_the_machines_that_kept_running_serve() {
    for kept in [1, 2] {
        play(6, |world, region| {
            let cut = world.isolate(&region);
            region[kept..].iter().for_each(|host| world.crash(*host));
            region.into_iter().for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            assert_eq!(region.map(|host| world.answers(host)), [true, kept == 2, false]);
            assert!(!world.commit_strict(region[0], Upsert(1, 6))?);
            world.network.heal(cut);
            world.run(3 * SECOND)?;
            world.isolate(&region);
            for host in region {
                assert!(world.commit_strict(host, Upsert(1, 7))?);
            }
            Ok(())
        });
    }
}

#[test]
fn a_whole_fleet_confirms_strict_writes_after_a_power_cut_even_if_that_cost_a_disk() {
    for (others, lost) in [(1, 0), (1, 1), (6, 0), (6, 2), (12, 0)] {
        play(others, |world, _| {
            let all: Vec<_> = world.hosts().collect();
            all.iter().for_each(|host| world.crash(*host));
            (0..lost).for_each(|host| world.wipe(host));
            start_all(world, &all)?;
            for host in all {
                assert!(world.commit_strict(host, Upsert(1, 7))?);
            }
            Ok(())
        });
    }
}

/// Four nodes lose power, and one stays down. The three look just like three images.
fn return_without_a_voter(then: impl Fn(&mut World) -> Outcome) {
    play(1, |world, _| {
        world.hosts().for_each(|host| world.crash(host));
        start_all(world, &[0, 1, 2])?;
        then(world)?;
        assert!(world.commit_strict(1, Upsert(1, 7))?, "it is not confirmed");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "it is not confirmed")]
fn known_issue_a_fleet_that_returns_from_a_power_cut_without_one_voter_confirms_nothing() {
    return_without_a_voter(|_| Ok(()));
}

#[test]
fn that_fleet_confirms_strict_writes_on_the_operators_word() {
    return_without_a_voter(|world| {
        [0, 2].into_iter().for_each(|host| world.trust(host));
        start_all(world, &[0, 2])
    });
    return_without_a_voter(|world| {
        world.destroy(3);
        let request = world.force(0);
        world.reply_to(request).map(drop)
    });
}

#[test]
fn a_newcomer_does_not_bring_the_fleet_a_write_that_only_restored_nodes_take() {
    for (others, head_start) in [(6, 15 * SECOND), (6, 0), (2, 15 * SECOND)] {
        play(others, |world, [x, y, new]| {
            let (images, voucher) = images_and_voucher(world, &[x, y])?;
            world.commit(0, Upsert(1, 7))?;
            world.commit(0, Delete(1, 7))?;
            world.prune(0)?;
            let cut = world.isolate(&[x, y, new, voucher.0]);
            world.wipe(new);
            world.boot(new);
            boot_beside(world, images, voucher)?;
            world.commit(x, Upsert(1, 7))?;
            world.run(6 * SECOND)?;
            world.network.heal(cut);
            world.network.cut([x, y].into(), (0..others).collect(), true);
            world.run(head_start)?;
            world.converge()?;
            assert_eq!(world.holders(7), []);
            Ok(())
        });
    }
}

/// The mark of `x` keeps it waiting while `y` starts a branch, and inserts a key that the fleet has
/// deleted. Then the fleet's history reaches both through a newcomer.
fn catch_up_beside_a_branch(others: usize, then: impl Fn(&mut World, [Host; 3]) -> Outcome) {
    play_under(&Settings { reboots: 0, ..boots() }, others, |world, region @ [x, y, new]| {
        let (images, voucher) = images_and_voucher(world, &[x, y])?;
        world.commit(0, Upsert(1, 7))?;
        world.commit(0, Delete(1, 7))?;
        world.prune(0)?;
        let cut = world.isolate(&[x, y, new, voucher.0]);
        world.wipe(new);
        world.reboot(y);
        for (host, image) in images {
            world.restore(host, image, Restore::Undetected);
        }
        region.into_iter().for_each(|host| world.boot(host));
        start_beside(world, &[y], voucher)?;
        world.commit(y, Upsert(1, 7))?;
        world.run(SECOND)?;
        world.network.heal(cut);
        world.network.cut([x, y].into(), (0..others).collect(), true);
        world.run(15 * SECOND)?;
        then(world, region)?;
        world.converge()?;
        assert_eq!(world.holders(7), []);
        Ok(())
    });
}

#[test]
fn an_image_that_catches_up_late_does_not_bring_the_fleet_its_neighbours_branch() {
    for others in [6, 2] {
        catch_up_beside_a_branch(others, |_, _| Ok(()));
    }
}

#[test]
fn known_issue_a_joiner_waits_for_neighbours_that_cannot_hear_of_its_admission() {
    catch_up_beside_a_branch(6, |world, [.., new]| {
        let is_admitted = world.disk(0).fleet_state.has_admitted(world.disk(new).member);
        assert!(is_admitted && !world.answers(new), "it has joined within 15 s");
        Ok(())
    });
}

/// The operator's word and the restart come once the newcomer has brought the fleet's history.
#[test]
fn a_branch_stays_out_though_its_nodes_restart_once_they_have_heard_of_the_fleet() {
    for is_trusted in [true, false] {
        catch_up_beside_a_branch(6, |world, [x, y, new]| {
            world.until("the newcomer answers", |world| world.answers(new))?;
            world.run(2 * SECOND)?;
            if is_trusted {
                world.network.heal_all();
                world.trust(x);
            } else {
                world.kill(y);
                world.boot(y);
            }
            world.run(6 * SECOND)
        });
    }
}

#[test]
fn a_branch_does_not_pass_for_its_member_after_a_restart() {
    catch_up_beside_a_branch(6, |world, [_, y, _]| {
        world.kill(y);
        world.boot(y);
        world.run(6 * SECOND)
    });
}

#[test]
fn the_operators_word_for_an_image_does_not_overrule_a_peer_that_refuses_what_it_holds() {
    catch_up_beside_a_branch(6, |world, [x, ..]| {
        world.network.heal_all();
        world.trust(x);
        Ok(())
    });
}

/// A voter is down, so only a proven member can vouch for the image.
#[test]
fn one_image_answers_beside_running_peers_while_a_voter_is_down() {
    play(2, |world, [x, ..]| {
        let images = images_of(world, &[x]);
        world.commit(x, Upsert(1, 7))?;
        world.run(SECOND)?;
        world.crash(0);
        let (member, booted) = (world.disk(x).member, world.now());
        boot_from(world, images)?;
        assert!(world.now() < booted + 5 * SECOND && world.disk(x).member == member);
        Ok(())
    });
}

#[test]
fn a_restored_node_passes_no_token_whose_sealed_write_it_lacks() {
    play(6, |world, [x, y, z]| {
        let (images, voucher) = images_and_voucher(world, &[x, y, z])?;
        let write = world.commit(x, Upsert(1, 7))?;
        world.until("sealed", |world| world.disk(0).fleet_state.prune_point() >= write.time)?;
        let token = Token::from(world.disk(0).fleet_state.position());
        let cut = world.isolate(&[x, y, z, voucher.0]);
        boot_beside(world, images, voucher)?;
        world.network.heal(cut);
        world.just_until(|world| world.disk(x).fleet_state.covers(&token))?;
        assert!(world.holders(7).contains(&x));
        Ok(())
    });
}

#[test]
fn a_large_region_that_boots_from_images_keeps_its_members_and_answers_soon_after_the_heal() {
    play(6, |world, first| {
        let more = [(); 6].map(|()| world.add_machine(&meshrow_geo::regions()[1]));
        start_all(world, &more)?;
        world.run(30 * SECOND)?;
        let region = [&first[..], &more].concat();
        let images = images_of(world, &region);
        world.commit(0, Upsert(1, 7))?;
        world.run(8 * SECOND)?;
        world.isolate(&region);
        for (host, image) in images.clone() {
            world.restore(host, image, Restore::Undetected);
            world.boot(host);
        }
        world.run(20 * SECOND)?;
        world.network.heal_all();
        world.run(10 * SECOND)?;
        for (host, image) in images {
            assert!(world.answers(host) && world.disk(host).member == image.member);
        }
        Ok(())
    });
}

#[test]
fn a_large_region_that_is_cast_out_takes_its_snapshots_from_the_fleet() {
    play(6, |world, first| {
        let more = [(); 6].map(|()| world.add_machine(&meshrow_geo::regions()[1]));
        start_all(world, &more)?;
        world.run(30 * SECOND)?;
        let region = [&first[..], &more].concat();
        let (images, voucher) = images_and_voucher(world, &region)?;
        world.commit(0, Upsert(1, 7))?;
        world.prune(0)?;
        world.isolate(&[&region[..], &[voucher.0]].concat());
        boot_beside(world, images, voucher)?;
        let members: Vec<_> = region.iter().map(|host| world.disk(*host).member).collect();
        world.network.heal_all();
        let is_new = |world: &World, host: Host| !members.contains(&world.disk(host).member);
        world
            .until("back", |world| region.iter().all(|it| is_new(world, *it) && world.answers(*it)))
    });
}

#[test]
fn most_voters_that_answer_from_images_before_the_rest_boot_keep_their_seats() {
    play_with(3, &hasty_boots(), |world| {
        world.run(30 * SECOND)?;
        let images = images_of(world, &[0, 1]);
        world.commit(2, Upsert(1, 7))?;
        world.run(8 * SECOND)?;
        world.crash(2);
        boot_from(world, images)?;
        world.boot(2);
        world.run(60 * SECOND)?;
        assert!(world.answers(0) && world.answers(1), "they wait for force");
        Ok(())
    });
}

/// n1's mark holds it back, but it takes n0's start, and so is cast out with n0.
#[test]
#[should_panic(expected = "they have lost their seats")]
fn known_issue_most_voters_on_images_lose_their_seats_if_one_has_kept_its_mark() {
    play_with(3, &Settings { reboots: 0, ..hasty_boots() }, |world| {
        world.commit(2, Upsert(1, 7))?;
        world.run(30 * SECOND)?;
        let images = images_of(world, &[0, 1]);
        let members = |world: &World| [0, 1].map(|it| world.disk(it).member);
        let before = members(world);
        world.commit(2, Delete(1, 7))?;
        world.prune(2)?;
        for (host, image) in images {
            world.restore(host, image, Restore::Undetected);
        }
        [0, 2].into_iter().for_each(|host| world.reboot(host));
        world.boot(1);
        start_all(world, &[0])?;
        world.run(2 * SECOND)?;
        assert!(!world.answers(1));
        world.boot(2);
        world.run(60 * SECOND)?;
        assert_eq!(members(world), before, "they have lost their seats");
        world.until("agreed", |world| world.divergence().is_none())
    });
}

#[test]
fn images_that_keep_their_seats_strand_their_writes_revive_no_row_and_decide_again() {
    for (size, restored) in [(3, 2), (4, 3), (5, 3), (5, 4)] {
        let settings = if size == 4 { boots() } else { hasty_boots() };
        play_with(size, &settings, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.run(30 * SECOND)?;
            let (images, sound) = (images_of(world, &Vec::from_iter(0..restored)), size - 1);
            world.commit(sound, Delete(1, 7))?;
            world.prune(sound)?;
            (restored..size).for_each(|host| world.crash(host));
            boot_from(world, images)?;
            let late = world.commit(0, Upsert(1, 7))?;
            world.run(SECOND)?;
            let members =
                |world: &World| Vec::from_iter(world.hosts().map(|it| world.disk(it).member));
            let before = members(world);
            // One image learns of it long after the others.
            world.kill(1);
            (restored..size).for_each(|host| world.boot(host));
            world.run(20 * SECOND)?;
            world.boot(1);
            world.until("agreed", |world| world.divergence().is_none())?;
            assert_eq!(members(world), before);
            assert!(world.holders(7).is_empty() && world.disk(0).stranded.contains(&late));
            world.run(3 * SECOND)?;
            world.must_change_schema(sound)
        });
    }
}

/// Their marks hold three images back, but they vouch for a fourth and take its writes. A newcomer then
/// brings them all that they lost, with seals that leave those writes out.
#[test]
fn images_that_regain_their_history_do_not_pass_on_a_branch_that_it_leaves_out() {
    play_with(5, &Settings { reboots: 0, ..hasty_boots() }, |world| {
        world.run(30 * SECOND)?;
        let (images, copy) = (images_of(world, &[1, 2, 3, 4]), world.disk(1).clone());
        world.commit(0, Upsert(1, 7))?;
        world.commit(0, Delete(1, 7))?;
        world.prune(0)?;
        world.run(SECOND)?;
        world.network.cut([0].into(), (1..5).collect(), true);
        for (host, image) in images {
            world.restore(host, image, Restore::Undetected);
        }
        world.reboot(2);
        (1..5).for_each(|host| world.boot(host));
        world.start(2)?;
        world.commit(2, Upsert(1, 7))?;
        world.run(SECOND)?;
        let new = world.add_host();
        let cut = world.network.cut([0].into(), [new].into(), true);
        world.restore(new, copy, Restore::Detected);
        world.boot(new);
        world.run(3 * SECOND)?;
        world.network.heal(cut);
        world.run(20 * SECOND)?;
        world.converge()?;
        assert!(!world.holders(7).contains(&0), "the deleted row is back");
        Ok(())
    });
}

/// A later image takes their runs, so they fetch the writes that they lost. After a restart, the sound
/// voter holds nothing of theirs that they lack, and still refuses their snapshots.
#[test]
fn images_that_restart_with_all_that_they_lost_still_notice_that_their_runs_are_refused() {
    play_with(5, &Settings { log_limit: 30, ..hasty_boots() }, |world| {
        world.run(30 * SECOND)?;
        let images = images_of(world, &[0, 1, 2]);
        let lost =
            (0..3).map(|host| world.commit(host, Upsert(1, 7))).collect::<Outcome<Vec<_>>>()?;
        let first = world.disk(0).member;
        world.just_until(|world| {
            world.disk(3).fleet_state.member(first).unwrap().report().heard >= lost[0].time
        })?;
        world.crash(0);
        let later = images_of(world, &[3]);
        world.just_until(|world| world.disk(4).fleet_state.sealable() >= lost[0].time)?;
        let cut = world.isolate(&[4]);
        (1..4).for_each(|host| world.crash(host));
        // If n3's last report reached an image, n3 would learn that it was rolled back, and refuse their runs.
        world.run(SECOND)?;
        boot_from(world, images)?;
        boot_from(world, later)?;
        world.commit(0, Upsert(1, 8))?;
        world.run(2 * SECOND)?;
        world.destroy(3);
        world.kill(0);
        world.start(0)?;
        (0..40).try_for_each(|_| world.commit(0, Upsert(1, 8)).map(drop))?;
        world.network.heal(cut);
        world.run(60 * SECOND)?;
        assert!(!world.answers(0) || world.divergence_among(&[0, 4]).is_none(), "they differ");
        Ok(())
    });
}

/// Two images run, and get the fleet's history through a newcomer. Each one's reports then follow the
/// rest of the other's line. A second newcomer takes their snapshot, and members take that one's.
#[test]
fn two_images_that_follow_each_other_do_not_pass_in_a_newcomers_snapshot() {
    let settings = Settings { log_travels_with_snapshot: false, ..boots() };
    for seconds in 6..14 {
        play_under(&settings, 6, |world, [x, y, new]| {
            let (images, voucher) = images_and_voucher(world, &[x, y])?;
            world.commit(0, Upsert(1, 7))?;
            world.commit(0, Delete(1, 7))?;
            world.prune(0)?;
            world.network.cut([x, y].into(), (0..6).collect(), true);
            let cut = world.isolate(&[x, y, new, voucher.0]);
            world.wipe(new);
            world.boot(new);
            boot_beside(world, images, voucher)?;
            world.commit(x, Upsert(1, 7))?;
            world.run(6 * SECOND)?;
            world.network.heal(cut);
            world.run(seconds * SECOND)?;
            let cut = world.isolate(&[x, y, new, voucher.0]);
            world.wipe(new);
            world.boot(new);
            world.run(6 * SECOND)?;
            world.network.heal(cut);
            let outcome = world.run(15 * SECOND).and_then(|()| world.converge());
            assert!(world.holders(7).is_empty(), "the deleted row is back");
            outcome.map(drop)
        });
    }
}

/// The third node of the region has missed what the images lack, so it takes their runs.
#[test]
fn images_for_which_only_one_member_has_vouched_confirm_no_strict_write() {
    play(6, |world, region @ [x, y, origin]| {
        world.settings.takes_stale_word = true;
        let cut = world.isolate(&[origin]);
        world.run(SECOND)?;
        let images = images_of(world, &[x, y]);
        world.commit(x, Upsert(1, 1))?;
        world.commit(y, Upsert(1, 2))?;
        world.run(SECOND)?;
        world.isolate(&region);
        world.network.heal(cut);
        boot_from(world, images)?;
        world.run(3 * SECOND)?;
        assert!(!world.commit_strict(origin, Upsert(1, 7))?);
        let member = world.disk(origin).member;
        world.destroy(origin);
        world.must_retire(0, member)
    });
}

/// The retirement is among the image's own lost writes, so it cannot learn to refuse that member.
#[test]
fn an_image_starts_although_a_retired_member_that_only_it_knows_keeps_writing() {
    play_with(6, &Settings { reboots: 0, ..boots() }, |world| {
        let (old, retired) = (0, 1);
        world.run(30 * SECOND)?;
        let image = world.disk(old).clone();
        world.kill(retired);
        world.must_retire(old, world.disk(retired).member)?;
        world.run(SECOND / 10)?;
        world.network.cut([retired].into(), (2..6).collect(), true);
        let cut = world.isolate(&[old, retired]);
        world.restore(old, image, Restore::Undetected);
        world.boot(old);
        world.start(retired)?;
        world.run(5 * SECOND)?;
        world.network.heal(cut);
        for key in 0..60 {
            world.write(retired, vec![Upsert(1, key)], Mode::Local);
            world.run(SECOND / 2)?;
        }
        assert!(world.answers(old), "it is still {:?}", world.state(old));
        Ok(())
    });
}

#[test]
#[should_panic(expected = "OneSchema")]
fn known_issue_images_of_all_the_first_voters_decide_beside_a_fleet_that_has_outgrown_them() {
    play_with(3, &boots(), |world| {
        world.run(30 * SECOND)?;
        let images = images_of(world, &[0, 1, 2]);
        let later = [(); 4].map(|()| world.add_host());
        start_all(world, &later)?;
        world.run(30 * SECOND)?;
        world.isolate(&[0, 1, 2]);
        boot_from(world, images)?;
        world.run(5 * SECOND)?;
        world.must_change_schema(0)
    });
}

/// The operator's word keeps them from stepping down at the first news of the seal. So they get so far
/// that only the outsets of their runs show them to be branches.
#[test]
fn two_trusted_images_that_follow_each_other_do_not_pass_for_their_members() {
    let settings = Settings { log_travels_with_snapshot: false, trusts_images: true, ..boots() };
    play_under(&settings, 4, |world, [x, y, new]| {
        let (images, voucher) = images_and_voucher(world, &[x, y])?;
        let members = [x, y].map(|host| (host, world.disk(host).member));
        world.commit(0, Upsert(1, 7))?;
        world.commit(0, Delete(1, 7))?;
        world.prune(0)?;
        world.network.cut([x, y].into(), (0..4).collect(), true);
        let renew_apart = |world: &mut World| {
            let cut = world.isolate(&[x, y, new, voucher.0]);
            world.wipe(new);
            world.boot(new);
            cut
        };
        let cut = renew_apart(world);
        boot_beside(world, images, voucher)?;
        world.commit(x, Upsert(1, 7))?;
        world.run(6 * SECOND)?;
        world.network.heal(cut);
        world.run(6 * SECOND)?;
        let cut = renew_apart(world);
        world.run(6 * SECOND)?;
        world.network.heal(cut);
        world.run(15 * SECOND)?;
        world.converge()?;
        assert!(world.holders(7).is_empty(), "the deleted row is back");
        for (host, member) in members {
            assert_ne!(world.disk(host).member, member, "the fleet took n{host}'s branch");
        }
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the deleted row is back")]
fn known_issue_images_of_all_the_first_voters_bring_a_deleted_row_back() {
    play_with(3, &boots(), |world| {
        world.commit(0, Upsert(1, 7))?;
        world.run(30 * SECOND)?;
        let images = images_of(world, &[0, 1, 2]);
        let later = [(); 4].map(|()| world.add_host());
        start_all(world, &later)?;
        world.commit(later[0], Delete(1, 7))?;
        world.run(30 * SECOND)?;
        assert_eq!(world.holders(7), []);
        let cut = world.isolate(&[0, 1, 2]);
        boot_from(world, images)?;
        // They go on by themselves, and the simulator stops at the first sign of that fork.
        let outcome = world.commit(0, Upsert(1, 8)).and_then(|_| {
            world.network.heal(cut);
            world.run(30 * SECOND)
        });
        let shows_it = world.holders(7).into_iter().any(|host| world.answers(host));
        assert!(!shows_it, "the deleted row is back: {outcome:?}");
        outcome
    });
}
