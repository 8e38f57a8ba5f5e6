//! Fleets that have evicted a member.

use meshrow_core::control::Candidate;
use meshrow_core::ids::{MemberId, OriginId, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::{Restore, Settings, Statement::Upsert, World};

use crate::stage::{Outcome, Stage, play_with};

const STRANGER: MemberId = MemberId(9);

/// A request that a host's machine be admitted again, as the `sender` would send it.
fn join(world: &World, host: Host, sender: MemberId) -> bytes::Bytes {
    let (disk, origin) = (world.disk(host), OriginId(9));
    let member_info = disk.fleet_state.member(disk.member).unwrap().member_info.clone();
    let message =
        Message::Join(Candidate { member: STRANGER, member_info, origin, has_data: false });
    Envelope { fleet: disk.fleet_state.fleet(), member: sender, message }.encode()
}

fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    play_with(size, &Settings { has_keys: true, ..Settings::default() }, history);
}

fn evict(world: &mut World, victim: Host) -> Outcome {
    let request = world.evict(0, world.disk(victim).member);
    assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
    world.machines[victim].is_outlaw = true;
    Ok(())
}

#[test]
fn members_boot_and_move_without_a_ticket() {
    play(5, |world| {
        evict(world, 4)?;
        world.until("told", |world| !world.answers(4))?;
        world.destroy(4);
        (0..4).for_each(|host| world.reboot(host));
        world.heal();
        world.run(10 * SECOND)?;
        let moved = world.relocate(3);
        world.start(moved)
    });
}

/// Its key is a member's, but it knows no peer's, and no peer knows its old ticket any more.
#[test]
fn a_disk_from_before_its_node_joined_joins_again_with_a_new_ticket() {
    play(4, |world| {
        evict(world, 3)?;
        world.destroy(3);
        world.issue_ticket()?;
        let new = world.add_host();
        world.boot(new);
        let empty = world.disk(new).clone();
        world.until("answering", |world| world.answers(new))?;
        world.run(3 * SECOND)?;
        world.issue_ticket()?;
        world.run(SECOND)?;
        world.restore(new, empty, Restore::Detected);
        world.start(new)
    });
}

#[test]
fn the_first_of_a_pair_evicts_the_second_while_that_is_down() {
    play(2, |world| {
        world.kill(1);
        evict(world, 1)?;
        world.commit(0, Upsert(1, 7))?;
        world.prune(0)?;
        world.boot(1);
        world.run(10 * SECOND)?;
        assert!(!world.answers(1) && world.holders(7) == [0]);
        world.destroy(1);
        Ok(())
    });
}

#[test]
fn a_retired_node_is_told_and_joins_again_only_with_a_ticket() {
    play(5, |world| {
        evict(world, 4)?;
        world.destroy(4);
        let cut = world.isolate(&[3]);
        world.must_retire(0, world.disk(3).member)?;
        world.commit(0, Upsert(1, 7))?;
        world.prune(0)?;
        world.network.heal(cut);
        world.run(10 * SECOND)?;
        assert!(!world.answers(3) && world.holders(7) == [0, 1, 2]);
        world.issue_ticket()?;
        world.until("back", |world| world.answers(3))
    });
}

/// It replays the eviction at a point where it knows only the keys of members that are gone.
#[test]
fn a_newcomer_joins_after_every_member_from_before_the_eviction_has_left() {
    play(3, |world| {
        evict(world, 2)?;
        world.destroy(2);
        world.issue_ticket()?;
        for host in [(); 3].map(|()| world.add_host()) {
            world.start(host)?;
        }
        for old in [0, 1] {
            world.run(5 * SECOND)?;
            let member = world.destroy(old).unwrap().member;
            world.must_retire(3, member)?;
        }
        let last = world.add_host();
        world.start(last)
    });
}

#[test]
fn a_member_that_knows_of_no_eviction_cannot_have_a_stranger_admitted() {
    play(4, |world| {
        let frame = join(world, 3, world.disk(1).member);
        evict(world, 3)?;
        world.destroy(3);
        world.run(2 * SECOND)?;
        for _ in 0..10 {
            [0, 2].into_iter().for_each(|voter| world.inject(1, voter, frame.clone()));
            world.run(SECOND)?;
        }
        assert!(world.disk(0).fleet_state.member(STRANGER).is_none());
        Ok(())
    });
}

#[test]
fn a_request_that_a_voter_took_before_it_knew_of_the_eviction_admits_nobody() {
    play(7, |world| {
        let first = world.disk(0).fleet_state.voters()[0];
        let unaware = world.hosts().find(|host| world.disk(*host).member == first).unwrap();
        let others = Vec::from_iter(world.hosts().filter(|host| *host != unaware));
        let (asked, victim) = (others[0], others[1]);
        let frame = join(world, victim, STRANGER);
        let cut = world.isolate(&[unaware, victim]);
        let request = world.evict(asked, world.disk(victim).member);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.kill(victim);
        world.network.heal(cut);
        while world.disk(unaware).fleet_state.latest_eviction() == 0 {
            world.inject(victim, unaware, frame.clone());
            world.run(SECOND / 10)?;
        }
        world.run(10 * SECOND)?;
        world.destroy(victim);
        assert!(world.disk(asked).fleet_state.member(STRANGER).is_none());
        Ok(())
    });
}

#[test]
fn a_machine_that_is_retired_already_can_be_evicted_before_or_after_the_seal() {
    for is_sealed in [false, true] {
        play(4, |world| {
            let member = world.disk(3).member;
            world.kill(3);
            world.must_retire(0, member)?;
            if is_sealed {
                world.prune(0)?;
            }
            let retired = world.disk(0).fleet_state.merely_retired();
            assert!(matches!(retired[..], [(id, Some(_))] if id == member), "{retired:?}");
            evict(world, 3)?;
            world.commit(0, Upsert(1, 7))?;
            world.prune(0)?;
            world.boot(3);
            world.run(20 * SECOND)?;
            assert!(!world.answers(3) && world.holders(7) == [0, 1, 2]);
            world.destroy(3);
            Ok(())
        });
    }
}
