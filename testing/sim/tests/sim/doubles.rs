//! Disks that are rolled back or cloned beneath the file system.

mod branches;
mod images;
mod marks;
mod stale_peers;
mod vouchers;

use meshrow_core::control::MemberInfo;
use meshrow_core::engine::{Boot, Engine, Event, Now, State};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MILLI, OriginId, SECOND};
use meshrow_core::replica::mark::Assurance;
use meshrow_sim::disk::Disk;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Mode, Restore, Settings, address};

use crate::stage::{Stage, play, play_with};

#[test]
fn a_block_copy_of_a_running_member_becomes_a_new_member_and_leaves_the_original_alone() {
    for (size, is_busy, boots_alone) in
        [(1, false, false), (4, false, false), (4, true, false), (4, false, true), (4, true, true)]
    {
        play(size, |world| {
            world.commit(0, Upsert(1, 1))?;
            world.prune(0)?;
            let (image, clone) = (world.disk(0).clone(), world.add_host());
            let member = image.member;
            world.restore(clone, image, Restore::Undetected);
            if is_busy {
                world.commit(0, Upsert(1, 7))?;
            }
            let cut = world.isolate(&[clone]);
            if boots_alone {
                world.start(clone)?;
                world.commit(clone, Upsert(1, 8))?;
            }
            world.network.heal(cut);
            world.converge()?;
            assert_eq!(world.disk(0).member, member);
            assert_ne!(world.disk(clone).member, member);
            assert!(world.disk(0).stranded.is_empty());
            assert_eq!(world.disk(clone).stranded.len(), usize::from(boots_alone));
            Ok(())
        });
    }
}

#[test]
fn copies_of_a_directory_that_never_joined_become_as_many_members() {
    play(3, |world| {
        let hosts = [(); 4].map(|()| world.add_host());
        let template = world.disk(hosts[0]).clone();
        for host in hosts {
            world.restore(host, template.clone(), Restore::Undetected);
        }
        world.converge()?;
        assert_eq!(world.disk(0).fleet_state.members().count(), 7);
        Ok(())
    });
}

#[test]
fn an_original_whose_clone_took_its_place_while_it_was_cut_off_lists_its_writes() {
    let settings = Settings { log_limit: 3, ..Settings::default() };
    play_with(4, &settings, |world| {
        world.commit(0, Upsert(1, 1))?;
        world.prune(0)?;
        // A member that is down keeps the fleet from sealing.
        world.crash(2);
        let (image, clone) = (world.disk(3).clone(), world.add_host());
        world.restore(clone, image, Restore::Undetected);
        let cut = world.isolate(&[3]);
        let write = world.commit(3, Upsert(1, 7))?;
        world.start(clone)?;
        for key in 10..20 {
            world.commit(clone, Upsert(1, key))?;
        }
        world.network.heal(cut);
        world.until("listed", |world| world.disk(3).stranded.contains(&write))
    });
}

#[test]
fn a_disk_that_moves_to_another_machine_is_the_same_member() {
    play(3, |world| {
        let (disk, moved) = (world.destroy(2).unwrap(), world.add_host());
        let member = disk.member;
        world.restore(moved, disk, Restore::Undetected);
        world.start(moved)?;
        world.must_change_schema(moved)?;
        assert_eq!(world.disk(moved).member, member);
        Ok(())
    });
}

#[test]
fn what_a_rolled_back_disk_writes_while_cut_off_with_a_slow_clock_is_listed() {
    play(5, |world| {
        let backup = world.disk(4).clone();
        world.commit(4, Upsert(1, 7))?;
        world.prune(0)?;
        world.restore(4, backup, Restore::Undetected);
        world.machines[4].skew = -7_200 * SECOND as i64;
        world.isolate(&[4]);
        world.start(4)?;
        let write = world.commit(4, Upsert(1, 8))?;
        world.converge()?;
        assert!(world.disk(4).stranded.contains(&write));
        assert_eq!(world.holders(7).len(), 5);
        Ok(())
    });
}

#[test]
fn a_node_answers_from_no_rolled_back_disk() {
    let settings = Settings { trusts_images: false, ..Settings::default() };
    play_with(5, &settings, |world| {
        let backup = world.disk(4).clone();
        let member = backup.member;
        world.isolate(&[3]);
        assert!(world.commit_strict(4, Upsert(1, 7))?);
        world.restore(4, backup, Restore::Undetected);
        world.network.heal_all();
        world.isolate(&[3, 4]);
        world.boot(4);
        world.run(30 * SECOND)?;
        assert!(!world.answers(4));
        world.network.heal_all();
        world.start(4)?;
        assert!(world.holders(7).contains(&4) && world.disk(4).member == member);
        Ok(())
    });
}

#[test]
fn a_fleet_returns_from_a_crash_of_every_node() {
    for (size, waits_for_voters) in [1, 2, 3, 9].map(|it| [(it, false), (it, true)]).concat() {
        let settings = Settings { waits_for_voters, trusts_images: false, ..Settings::default() };
        play_with(size, &settings, |world| {
            world.hosts().for_each(|host| world.crash(host));
            for host in world.hosts() {
                world.boot(host);
                world.run(SECOND)?;
            }
            world.until("answering", |world| world.divergence().is_none())?;
            world.must_change_schema(0)
        });
    }
}

#[test]
fn a_fleet_whose_disks_are_all_restored_from_different_moments_keeps_its_members() {
    let settings = Settings { trusts_images: false, ..Settings::default() };
    play_with(3, &settings, |world| {
        let mut images = Vec::new();
        for host in world.hosts() {
            for writer in world.hosts() {
                world.commit(writer, Upsert(1, (3 * host + writer) as i64))?;
            }
            images.push(world.disk(host).clone());
        }
        let members: Vec<_> = images.iter().map(|disk| disk.member).collect();
        for (host, image) in images.into_iter().enumerate() {
            world.restore(host, image, Restore::Undetected);
        }
        world.converge()?;
        assert!(world.hosts().all(|host| world.disk(host).member == members[host]));
        Ok(())
    });
}

#[test]
fn a_clone_that_reboots_before_it_meets_the_fleet_leaves_the_original_alone() {
    for size in [2, 4] {
        play(size, |world| {
            world.commit(0, Upsert(1, 1))?;
            world.prune(0)?;
            world.run(10 * SECOND)?;
            let (image, clone) = (world.disk(1).clone(), world.add_host());
            let member = image.member;
            world.restore(clone, image, Restore::Undetected);
            world.isolate(&[clone]);
            for _ in 0..2 {
                world.crash(clone);
                world.start(clone)?;
            }
            world.converge()?;
            assert_eq!(world.disk(1).member, member);
            Ok(())
        });
    }
}

#[test]
fn a_clone_that_cannot_reach_its_original_learns_of_it_from_their_peers() {
    play(4, |world| {
        world.commit(0, Upsert(1, 1))?;
        world.prune(0)?;
        world.run(10 * SECOND)?;
        let (image, clone) = (world.disk(3).clone(), world.add_host());
        let member = image.member;
        world.restore(clone, image, Restore::Undetected);
        world.network.cut([clone].into(), [3].into(), true);
        world.start(clone)?;
        world.converge()?;
        assert_eq!(world.disk(3).member, member);
        Ok(())
    });
}

#[test]
fn the_disk_that_a_member_left_behind_when_it_moved_does_not_take_its_place_back() {
    play(4, |world| {
        // A member that is down keeps the fleet from sealing.
        world.crash(2);
        world.crash(3);
        let (image, moved) = (world.disk(3).clone(), world.add_host());
        let member = image.member;
        world.restore(moved, image, Restore::Undetected);
        world.start(moved)?;
        world.commit(moved, Upsert(1, 7))?;
        world.run(5 * SECOND)?;
        world.network.cut([moved].into(), [3].into(), true);
        world.boot(3);
        world.run(20 * SECOND)?;
        world.converge()?;
        assert_eq!(world.disk(moved).member, member);
        Ok(())
    });
}

#[test]
fn a_rolled_back_voter_does_not_count_itself() {
    let settings = Settings { trusts_images: false, ..Settings::default() };
    play_with(5, &settings, |world| {
        let backup = world.disk(4).clone();
        world.isolate(&[2, 3]);
        assert!(world.commit_strict(4, Upsert(1, 7))?);
        world.restore(4, backup, Restore::Undetected);
        world.network.heal_all();
        world.isolate(&[0, 1]);
        world.boot(4);
        world.run(30 * SECOND)?;
        assert!(!world.answers(4) || world.holders(7).contains(&4));
        Ok(())
    });
}

#[test]
fn a_clone_that_booted_alone_steps_down_on_its_originals_word_with_no_peer_to_ask() {
    play(2, |world| {
        world.run(20 * SECOND)?;
        world.crash(0);
        let (image, clone) = (world.disk(1).clone(), world.add_host());
        world.restore(clone, image, Restore::Undetected);
        let cut = world.isolate(&[clone]);
        world.start(clone)?;
        world.network.heal(cut);
        world.until("stepped down", |world| !world.answers(clone))
    });
}

#[test]
fn a_newcomer_that_finds_its_twins_start_in_a_snapshot_does_not_pass_for_that_member() {
    play(3, |world| {
        let Disk { member, fleet_state, .. } = world.disk(2).clone();
        let member_info = MemberInfo {
            address: address(3),
            ..fleet_state.member(member).unwrap().member_info.clone()
        };
        let boot = Boot {
            key: None,
            member,
            origin: OriginId(1),
            member_info,
            fleet_state: FleetState::default(),
            vote: None,
            seeds: vec![address(0)],
            replaced_grace: world.settings.replaced_grace,
            silence_limit: None,
            waits_for_voters: false,
            assurance: Assurance::None,
            shown_elsewhere: None,
            former_member: None,
            seed: 0,
        };
        let now = Now { steady: 0, wall: fleet_state.clock() };
        let mut newcomer = Engine::new(boot, now);
        newcomer.handle(now, Event::Installed(Box::new(fleet_state)));
        assert_eq!(newcomer.state(), State::Expelled);
        Ok(())
    });
}

#[test]
fn a_write_that_a_clone_commits_just_after_it_steps_down_does_not_evict_its_original() {
    play(3, |world| {
        world.run(20 * SECOND)?;
        let (image, clone) = (world.disk(2).clone(), world.add_host());
        let member = image.member;
        world.restore(clone, image, Restore::Undetected);
        let cut = world.isolate(&[clone]);
        world.start(clone)?;
        // It meets the peers first, and so has links to push along.
        let apart = world.isolate(&[2]);
        world.network.heal(cut);
        world.run(SECOND)?;
        world.network.heal(apart);
        while world.answers(clone) {
            world.write(clone, vec![Upsert(1, 8)], Mode::Local);
            world.run(MILLI / 2)?;
        }
        world.converge()?;
        assert_eq!(world.disk(2).member, member);
        Ok(())
    });
}
