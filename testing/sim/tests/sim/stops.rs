//! What a clean stop says of its disk.

use meshrow_core::control::Seal;
use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::overlay;
use meshrow_core::wire::Message;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Mode, Restore, Settings, World};

use crate::claims::{leader, time_claim};
use crate::stage::{Outcome, Stage, play, play_with};

/// Stops nodes that have no clients, and gives those that can be spared.
fn stop(world: &mut World, hosts: &[Host]) -> Outcome<Vec<Host>> {
    world.stop(&Vec::from_iter(hosts.iter().map(|host| (*host, 0))), |_, _| {})
}

/// Stops a node that can rely only on peers that have stopped, and must say so.
fn stop_last(world: &mut World, host: Host) -> Outcome {
    world.counts.remove("stop: after its peers");
    assert_eq!(stop(world, &[host])?, []);
    assert_eq!(world.counts.get("stop: after its peers"), Some(&1));
    Ok(())
}

/// Stops every node in turn. All but the last can be spared.
fn stop_in_turn(world: &mut World, pause: Micros) -> Outcome {
    let last = world.hosts().count() - 1;
    for host in 0..last {
        assert_eq!(stop(world, &[host])?, [host]);
        world.run(pause)?;
    }
    stop_last(world, last)
}

#[test]
fn peers_that_have_stopped_are_no_copies_since_their_directories_may_be_gone() {
    for (size, is_sealed) in [(2, true), (3, true), (3, false), (5, true), (5, false)] {
        play(size, |world| {
            world.commit(0, Upsert(1, 7))?;
            if is_sealed {
                world.prune(0)?;
            }
            for host in 1..size {
                assert_eq!(stop(world, &[host])?, [host]);
                world.destroy(host);
            }
            stop_last(world, 0)
        });
    }
}

#[test]
fn two_nodes_that_are_cut_off_do_not_both_rely_on_the_other() {
    for is_at_once in [false, true] {
        play(5, |world| {
            world.isolate(&[3, 4]);
            world.commit(3, Upsert(1, 7))?;
            world.run(5 * SECOND)?;
            if is_at_once {
                assert_eq!(stop(world, &[3, 4])?, []);
            } else {
                assert_eq!([stop(world, &[3])?, stop(world, &[4])?].concat(), [3]);
            }
            Ok(())
        });
    }
}

#[test]
fn a_minority_that_is_cut_off_does_not_vouch_for_itself() {
    // The larger one has as many copies as a large fleet that stops at once can wait for.
    for (size, cut_off, pause) in [(7, 3, 0), (7, 3, 15 * SECOND), (16, 7, 15 * SECOND)] {
        for is_at_once in [false, true] {
            play(size, |world| {
                world.run(10 * SECOND)?;
                let mut hosts = Vec::from_iter(world.hosts());
                hosts.sort_by_key(|it| {
                    world.disk(0).fleet_state.voters().contains(&world.disk(*it).member)
                });
                hosts.truncate(cut_off);
                world.isolate(&hosts);
                world.run(pause)?;
                assert!(world.commit_strict(hosts[0], Upsert(1, 7))?);
                let (first, last) = hosts.split_at(if is_at_once { 0 } else { cut_off - 1 });
                for host in first {
                    assert_eq!(stop(world, &[*host])?, [*host]);
                }
                assert_eq!(stop(world, last)?, []);
                Ok(())
            });
        }
    }
}

/// Seven nodes take a write as they are cut off, and stop after `pause`.
fn stop_after_a_cut(pause: Micros) {
    play(16, |world| {
        world.run(10 * SECOND)?;
        let is_voter =
            |it: &Host| world.disk(0).fleet_state.voters().contains(&world.disk(*it).member);
        let hosts = Vec::from_iter(world.hosts().filter(|it| !is_voter(it)).take(7));
        world.isolate(&hosts);
        world.commit(hosts[0], Upsert(1, 7))?;
        world.run(pause)?;
        // One that has yet to get the write owes nothing of it.
        let holders = world.holders(7);
        assert!(pause < SECOND || holders.len() == hosts.len());
        let spared = stop(world, &hosts)?;
        assert!(spared.iter().all(|it| !holders.contains(it)), "only they hold the write");
        Ok(())
    });
}

#[test]
fn a_write_from_before_a_cut_was_noticed_does_not_count_as_made_in_touch() {
    stop_after_a_cut(15 * SECOND);
}

#[test]
fn seven_nodes_that_stop_before_they_notice_a_cut_do_not_vouch_for_each_other() {
    [200 * MILLI, SECOND, 2 * SECOND, 4 * SECOND].into_iter().for_each(stop_after_a_cut);
}

fn carries_writes(message: &Message) -> bool {
    matches!(
        message,
        Message::Overlay(overlay::Message::Push(_)) | Message::Pulled(_) | Message::Swapped(_)
    )
}

#[test]
fn nodes_that_stop_together_do_not_vouch_for_a_write_that_most_voters_lack() {
    // The second lot are most of the members. The first are in touch, but get no write across.
    for (size, together, is_cut) in [(16, 7, false), (9, 5, true)] {
        play(size, |world| {
            world.run(10 * SECOND)?;
            let mut hosts = Vec::from_iter(world.hosts());
            hosts.sort_by_key(|it| {
                world.disk(0).fleet_state.voters().contains(&world.disk(*it).member)
            });
            hosts.truncate(together);
            let cut = world.isolate(&hosts);
            world.commit(hosts[0], Upsert(1, 7))?;
            world.until("shared", |world| world.holders(7).len() == together)?;
            if !is_cut {
                world.loses = Some(carries_writes);
                world.settings.transfer = 120 * SECOND;
                world.network.heal(cut);
            }
            world.run(25 * SECOND)?;
            assert_eq!(stop(world, &hosts)?, []);
            assert_eq!(world.holders(7).len(), together);
            (world.loses, world.settings.transfer) = (None, SECOND);
            Ok(())
        });
    }
}

#[test]
fn a_peer_that_is_emptied_after_it_has_confirmed_is_no_longer_a_copy() {
    play(3, |world| {
        world.isolate(&[2]);
        world.commit(0, Upsert(1, 7))?;
        world.settings.transfer = 60 * SECOND;
        let mut wipe_at = Some(world.now() + 60 * MILLI);
        let spared = world.stop(&[(0, 0), (2, SECOND)], |world, _| {
            if wipe_at.take_if(|at| world.now() >= *at).is_some() {
                assert!(world.holders(7).contains(&1));
                world.wipe(1);
                world.boot(1);
            }
        })?;
        let spared = Vec::from_iter(spared.into_iter().filter(|host| *host == 0));
        assert!(spared.is_empty() || world.holders(7).len() > 1, "only it has the row");
        world.settings.transfer = SECOND;
        Ok(())
    });
}

#[test]
fn a_large_fleet_that_is_stopped_under_load_is_spared_though_its_voters_finish_first() {
    play(18, |world| {
        world.run(10 * SECOND)?;
        let is_voter =
            |it: Host| world.disk(0).fleet_state.voters().contains(&world.disk(it).member);
        let writes_for = |it: Host| if is_voter(it) { 0 } else { it as u64 * 50 * MILLI };
        let hosts = Vec::from_iter(world.hosts().map(|it| (it, writes_for(it))));
        let write = |world: &mut World, host| world.write(host, vec![Upsert(1, 7)], Mode::Local);
        assert_eq!(world.stop(&hosts, write)?.len(), 18);
        Ok(())
    });
}

#[test]
fn a_peer_that_has_come_back_empty_is_no_longer_a_copy() {
    // Without a pause, the last node has heard nothing from the empty ones when it begins to stop.
    for pause in [4 * SECOND, 0] {
        play(9, |world| {
            world.run(10 * SECOND)?;
            let mut hosts = Vec::from_iter(world.hosts());
            let is_voter =
                |it: &Host| world.disk(0).fleet_state.voters().contains(&world.disk(*it).member);
            hosts.sort_by_key(|it| (is_voter(it), usize::MAX - it));
            world.isolate(&hosts[..5]);
            assert!(world.commit_strict(hosts[0], Upsert(1, 7))?);
            for &host in &hosts[..4] {
                assert_eq!(stop(world, &[host])?, [host]);
                world.wipe(host);
            }
            world.run(10 * SECOND)?;
            hosts[..4].iter().for_each(|host| world.boot(*host));
            world.run(pause)?;
            assert_eq!(stop(world, &[hosts[4]])?, []);
            Ok(())
        });
    }
}

#[test]
fn a_seal_is_no_proof_for_members_that_have_come_back_empty() {
    for (size, pause) in [(2, 0), (3, 0), (3, 4 * SECOND), (5, 0), (5, 4 * SECOND)] {
        play(size, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.prune(0)?;
            world.settings.transfer = 60 * SECOND;
            for host in 1..size {
                assert_eq!(stop(world, &[host])?, [host]);
                world.wipe(host);
            }
            (1..size).for_each(|host| world.boot(host));
            world.run(pause)?;
            let spared = stop(world, &[0])?;
            assert!(spared.is_empty() || world.holders(7).len() > 1, "only it has the row");
            world.settings.transfer = SECOND;
            Ok(())
        });
    }
}

#[test]
fn a_seal_is_no_proof_for_members_that_have_booted_from_older_images() {
    // Those that boot cut off take it for a power cut, and answer.
    for (size, is_cut) in [(2, false), (3, false), (5, false), (2, true), (3, true), (5, true)] {
        play_with(size, &Settings { log_limit: 2, ..Settings::default() }, |world| {
            // An image of a joiner that has yet to start would be no member's.
            world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
            let images = Vec::from_iter((1..size).map(|host| (host, world.disk(host).clone())));
            world.commit(0, Upsert(1, 7))?;
            world.prune(0)?;
            world.settings.transfer = 60 * SECOND;
            for (host, image) in images {
                world.restore(host, image, Restore::Undetected);
                world.reboot(host);
            }
            (1..size).for_each(|host| world.boot(host));
            if is_cut {
                let cut = world.isolate(&[0]);
                // An image that lagged behind the others may first need a snapshot of theirs.
                let slow = std::mem::replace(&mut world.settings.transfer, SECOND);
                world.until("answering", |world| (1..size).all(|host| world.answers(host)))?;
                world.settings.transfer = slow;
                world.network.heal(cut);
            }
            world.run(500 * MILLI)?;
            let spared = stop(world, &[0])?;
            assert!(spared.is_empty() || world.holders(7).len() > 1, "only it has the row");
            world.settings.transfer = SECOND;
            Ok(())
        });
    }
}

#[test]
fn peers_that_have_come_back_empty_at_other_addresses_are_no_copies() {
    for (size, is_sealed) in [(2, true), (3, true), (3, false), (5, true), (5, false)] {
        play(size, |world| {
            world.commit(0, Upsert(1, 7))?;
            if is_sealed {
                world.prune(0)?;
            }
            world.settings.transfer = 60 * SECOND;
            for host in 1..size {
                assert_eq!(stop(world, &[host])?, [host]);
                world.wipe(host);
            }
            for _ in 1..size {
                let host = world.add_host();
                world.boot(host);
            }
            world.run(4 * SECOND)?;
            let spared = stop(world, &[0])?;
            assert!(spared.is_empty() || world.holders(7).len() > 1, "only it has the row");
            world.settings.transfer = SECOND;
            Ok(())
        });
    }
}

#[test]
fn a_node_that_has_heard_no_peer_since_it_started_takes_no_seal_for_proof() {
    play(3, |world| {
        world.commit(0, Upsert(1, 7))?;
        world.prune(0)?;
        assert_eq!([stop(world, &[1])?, stop(world, &[2])?].concat(), [1, 2]);
        world.crash(0);
        world.start(0)?;
        assert_eq!(stop(world, &[0])?, []);
        Ok(())
    });
}

#[test]
fn a_fleet_that_has_grown_is_spared_one_node_at_a_time() {
    for size in [1, 2, 4, 13] {
        play(size, |world| {
            world.commit(0, Upsert(1, 7))?;
            let newcomer = world.add_host();
            world.start(newcomer)?;
            stop_in_turn(world, 0)
        });
    }
}

#[test]
fn a_whole_fleet_that_is_stopped_under_load_is_spared() {
    for size in [2, 3, 5, 14] {
        play(size, |world| {
            let hosts = Vec::from_iter(world.hosts().map(|it| (it, it as u64 * 300 * MILLI)));
            let write =
                |world: &mut World, host| world.write(host, vec![Upsert(1, 7)], Mode::Local);
            assert_eq!(world.stop(&hosts, write)?.len(), size);
            Ok(())
        });
    }
}

#[test]
fn a_fleet_that_is_stopped_one_node_at_a_time_is_spared_though_the_rest_go_on_reporting() {
    for size in [2, 3, 5, 14] {
        play(size, |world| {
            world.must_change_schema(0)?;
            world.hosts().try_for_each(|host| world.commit(host, Upsert(1, 7)).map(drop))?;
            stop_in_turn(world, 4 * SECOND)
        });
    }
}

#[test]
fn what_was_sealed_before_a_member_joined_is_not_taken_to_be_on_it() {
    for is_spared in [true, false] {
        play(2, |world| {
            world.commit(0, Upsert(1, 7))?;
            world.prune(0)?;
            let old = world.disk(1).member;
            world.settings.transfer = 10 * SECOND;
            world.wipe(1);
            world.boot(1);
            world.until("replaced", |world| world.disk(0).fleet_state.is_replaced(old))?;
            if !is_spared {
                world.crash(1);
            }
            assert_eq!(stop(world, &[0])? == [0], is_spared);
            assert_eq!(world.holders(7).contains(&1), is_spared);
            world.settings.transfer = SECOND;
            Ok(())
        });
    }
}

#[test]
fn a_stopping_node_tells_its_peers_of_writes_that_reach_it_before_it_leaves() {
    play(3, |world| {
        world.write(2, vec![Upsert(1, 7)], Mode::Local);
        stop_in_turn(world, 0)
    });
}

#[test]
fn peers_that_each_left_with_a_part_are_copies_together() {
    play(5, |world| {
        // The second pair never gets the first write, and has no reason yet to take n4 for dead.
        world.network.cut([0, 1].into(), [2, 3].into(), true);
        world.network.cut([4].into(), [2, 3].into(), false);
        for (key, pair) in [(7, [0, 1]), (8, [2, 3])] {
            world.commit(pair[0], Upsert(1, key))?;
            world.until("shared", |world| world.holders(key).contains(&4))?;
            stop(world, &pair)?;
        }
        stop_last(world, 4)
    });
}

#[test]
fn a_seal_that_closes_an_origin_during_a_stop_takes_no_proof_away() {
    play(5, |world| {
        let ended = world.commit(1, Upsert(1, 7))?.origin;
        world.crash(1);
        world.start(1)?;
        let closes = |seal: Seal| seal.ends.iter().any(|end| end.origin == ended);
        world.just_until(|world| world.disk(0).fleet_state.next_seal().is_some_and(closes))?;
        world.crash(4);
        world.write(2, vec![Upsert(1, 8)], Mode::Local);
        // The last node's clients keep the others waiting.
        let hosts = [0, 0, 0, 3 * SECOND].into_iter().enumerate();
        assert_eq!(world.stop(&Vec::from_iter(hosts), |_, _| {})?.len(), 4);
        Ok(())
    });
}

/// The leader is lost just after it has acknowledged a claim, which one of the two others has saved.
#[test]
fn a_voter_is_not_spared_while_it_may_have_the_only_copy_of_a_saved_claim() -> Outcome {
    for can_close in [true, false] {
        let mut world = World::new(0, Settings::default(), vec![&meshrow_geo::regions()[0]; 3]);
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 3)?;
        time_claim(&mut world, 0)?;
        world.run(2 * SECOND)?;
        let first = leader(&world, 0);
        let (holder, last) = ((first + 1) % 3, (first + 2) % 3);
        world.network.cut([first].into(), [last].into(), true);
        world.loses = Some(|message| !matches!(message, Message::Term { .. }));
        let ticket = world.claim(first, true).unwrap();
        world.just_until(|world| world.answer_to(ticket).is_some())?;
        let shown = world.last_claim_on(first);
        world.reboot(first);
        assert_ne!(world.last_claim_on(holder), shown, "it has applied the claim");
        world.loses = (!can_close).then_some(|message| matches!(message, Message::Term { .. }));
        let is_spared = stop(&mut world, &[holder])? == [holder];
        assert_eq!((is_spared, world.last_claim_on(last) == shown), (can_close, can_close));
    }
    Ok(())
}
