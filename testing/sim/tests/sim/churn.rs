//! Members that leave of their own accord, and members that the fleet retires for their silence.

use std::collections::VecDeque;

use meshrow_core::consensus::Refusal;
use meshrow_core::control::Control;
use meshrow_core::ids::{HlcTimestamp, MILLI, MemberId, Micros, SECOND};
use meshrow_core::txn::Txn;
use meshrow_core::wire::Message;
use meshrow_sim::network::Host;
use meshrow_sim::verdict::Check;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, Stage, play, play_with};

const LIMIT: Micros = 60 * SECOND;

fn with_limit() -> Settings {
    Settings { silence_limit: Some(LIMIT), ..Settings::default() }
}

/// Has these nodes leave at once, and destroys each as soon as it says that it has.
fn must_leave(world: &mut World, hosts: &[Host]) -> Outcome {
    let requests: Vec<_> = hosts.iter().map(|host| world.leave(*host)).collect();
    for (host, request) in hosts.iter().zip(requests) {
        let reply = world.reply_to(request)?;
        assert!(matches!(reply, Some(Ok(_))), "n{host}: {reply:?}");
        world.destroy(*host);
    }
    Ok(())
}

fn hosts_that_vote(world: &World, votes: bool) -> Vec<Host> {
    let voters = world.disk(world.living()[0]).fleet_state.voters();
    world
        .living()
        .into_iter()
        .filter(|it| voters.contains(&world.disk(*it).member) == votes)
        .collect()
}

fn is_retired(world: &World, member: MemberId) -> bool {
    world.history.retired.contains(&member)
}

#[test]
fn all_the_voters_and_most_others_leave_at_once() {
    play(16, |world| {
        let mut hosts = hosts_that_vote(world, true);
        hosts.extend(&hosts_that_vote(world, false)[3..]);
        for &host in &hosts {
            world.commit(host, Upsert(1, host as i64))?;
        }
        let began = world.now();
        must_leave(world, &hosts)?;
        assert!(world.now() < began + 5 * SECOND);
        world.until("all rows are kept", |it| {
            hosts.iter().all(|key| it.holders(*key as i64).len() == 3)
        })
    });
}

#[test]
fn the_last_holders_of_a_strict_write_hand_it_over_as_they_leave() {
    play(10, |world| {
        let side = hosts_that_vote(world, false);
        let cut = world.isolate(&side);
        assert!(world.commit_strict(side[0], Upsert(1, 1))?);
        world.destroy(side[0]);
        world.network.heal(cut);
        must_leave(world, &side[1..])?;
        assert!(world.holders(1).len() >= 4);
        Ok(())
    });
}

#[test]
fn a_node_that_restarts_before_the_vote_on_its_notice_takes_no_write_until_it_knows_the_outcome() {
    play(9, |world| {
        let host = hosts_that_vote(world, false)[0];
        let (member, voter) = (world.disk(host).member, hosts_that_vote(world, true)[0]);
        world.leave(host);
        world.just_until(|it| it.disk(voter).fleet_state.is_leaving(member))?;
        world.isolate(&[host]);
        world.kill(host);
        world.start(host)?;
        let before = world.history.writes.len();
        world.write(host, vec![Upsert(1, 1)], Mode::Local);
        world.run(30 * SECOND)?;
        assert!(is_retired(world, member));
        assert_eq!(world.history.writes.len(), before);
        Ok(())
    });
}

#[test]
fn a_notice_that_no_peer_got_is_called_off_after_a_restart() {
    play(3, |world| {
        let member = world.disk(2).member;
        world.leave(2);
        world.just_until(|it| it.disk(2).fleet_state.is_leaving(member))?;
        world.kill(2);
        // A peer could otherwise pull the notice while the node is starting.
        world.loses = Some(|message| {
            let Message::Pulled(pulled) = message else { return false };
            let mut txns = pulled.fragments.iter().flat_map(|it| Txn::decode(it.data.clone()));
            txns.any(|txn| matches!(txn.control(), Some(Control::Notice { .. })))
        });
        world.start(2)?;
        world.loses = None;
        world.until("it stays", |it| !it.disk(2).fleet_state.is_leaving(member))?;
        world.commit(2, Upsert(1, 1))?;
        world.prune(0)?;
        assert!(!is_retired(world, member));
        Ok(())
    });
}

#[test]
fn when_all_ask_to_leave_some_are_told_that_they_cannot() {
    play(4, |world| {
        let requests: Vec<_> = world.hosts().map(|host| world.leave(host)).collect();
        let mut stayed = Vec::new();
        for (host, request) in requests.into_iter().enumerate() {
            if world.reply_to(request)? == Some(Err(Refusal::NobodyStays)) {
                stayed.push(host);
            }
        }
        world.commit(stayed[0], Upsert(1, 1)).map(drop)
    });
}

#[test]
fn a_node_whose_peers_leave_while_it_stops_does_not_say_that_its_directory_can_go() {
    play(3, |world| {
        world.commit(1, Upsert(1, 1))?;
        [1, 2].into_iter().for_each(|host| _ = world.leave(host));
        let spared = world.stop(&[(0, 3 * SECOND / 2)], |_, _| ())?;
        assert_eq!((world.history.retired.len(), spared), (2, vec![]));
        Ok(())
    });
}

#[test]
fn one_decree_retires_all_whose_disks_are_lost_unless_one_of_them_runs() {
    play(16, |world| {
        let mut hosts = hosts_that_vote(world, true)[..3].to_vec();
        let others = hosts_that_vote(world, false);
        hosts.extend(&others[1..]);
        let members: Vec<_> = hosts.iter().map(|host| world.disk(*host).member).collect();
        let (last, asked) = (hosts.pop().unwrap(), others[0]);
        hosts.iter().for_each(|host| drop(world.destroy(*host)));
        world.network.cut([asked].into(), [last].into(), true);
        let request = world.retire_lost(asked, &members);
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Running(members[hosts.len()]))));
        world.destroy(last);
        world.run(SECOND)?;
        let request = world.retire_lost(asked, &members);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        assert_eq!(world.history.retired.len(), members.len());
        Ok(())
    });
}

#[test]
fn three_that_were_cut_off_together_keep_their_strict_write_however_long_they_are_silent() {
    play_with(9, &with_limit(), |world| {
        world.isolate(&[6, 7, 8]);
        assert!(world.commit_strict(8, Upsert(1, 1))?);
        world.commit(0, Upsert(1, 2))?;
        world.run(3 * LIMIT)?;
        assert_eq!(world.disk(0).fleet_state.suspended().count(), 3);
        assert!(world.history.retired.is_empty());
        world.heal();
        world.until("the write has spread", |it| it.holders(1).len() == 9)?;
        world.until("they are back", |it| it.disk(0).fleet_state.suspended().count() == 0)
    });
}

#[test]
fn members_that_crash_half_a_minute_apart_are_all_retired_with_no_operator() {
    let settings = Settings { silence_limit: Some(3 * LIMIT), ..Settings::default() };
    play_with(12, &settings, |world| {
        let (hosts, mut members) = (hosts_that_vote(world, false), Vec::new());
        for &host in &hosts[..4] {
            members.push(world.disk(host).member);
            world.destroy(host);
            world.run(30 * SECOND)?;
        }
        assert!(world.history.retired.is_empty());
        world.await_that(Check::Pruning, 3 * LIMIT, |world| {
            members.iter().find(|it| !is_retired(world, **it)).map(|it| format!("{it} is a member"))
        })
    });
}

#[test]
fn members_that_are_cut_off_one_after_another_confirm_nothing_that_their_retirement_would_strand() {
    let settings = Settings { silence_limit: Some(2 * LIMIT), ..Settings::default() };
    play_with(12, &settings, |world| {
        let side = hosts_that_vote(world, false);
        for count in 1..=3 {
            world.network.heal_all();
            world.isolate(&side[..count]);
            world.run(25 * SECOND)?;
        }
        for &host in &side[..3] {
            assert!(!world.commit_strict(host, Upsert(1, 1))?, "n{host}");
        }
        world.run(3 * LIMIT)?;
        assert_eq!(world.history.retired.len(), 3);
        Ok(())
    });
}

#[test]
fn neither_the_voters_nor_the_first_of_a_pair_retire_most_of_the_fleet() {
    for size in [2, 9] {
        play_with(size, &with_limit(), |world| {
            let kept = world.disk(0).fleet_state.voters()[..size / 2].to_vec();
            let is_kept = |host: &Host| kept.contains(&world.disk(*host).member);
            let side: Vec<_> = world.hosts().filter(is_kept).collect();
            world.isolate(&side);
            world.run(3 * LIMIT)?;
            assert_eq!(world.disk(side[0]).fleet_state.suspended().count(), 0);
            assert!(world.history.retired.is_empty());
            Ok(())
        });
    }
}

#[test]
fn a_newcomer_that_fetches_for_longer_than_the_limit_is_not_silent() {
    let settings =
        Settings { silence_limit: Some(10 * SECOND), log_limit: 5, ..Settings::default() };
    play_with(4, &settings, |world| {
        for key in 0..10 {
            world.commit(0, Upsert(1, key))?;
        }
        let host = world.add_host();
        world.network.loses_snapshots = true;
        world.boot(host);
        world.run(40 * SECOND)?;
        assert!(world.disk(0).fleet_state.member(world.disk(host).member).is_some());
        assert!(!world.answers(host));
        world.network.loses_snapshots = false;
        Ok(())
    });
}

#[test]
fn voters_that_all_propose_over_slow_links_soon_let_one_win() {
    let regions = meshrow_geo::regions();
    for seed in 0..8 {
        let settings =
            Settings { sync: 200 * MILLI, decree_timeout: 600 * SECOND, ..Settings::default() };
        let far = (0..7).map(|at| &regions[at * regions.len() / 7]);
        let mut world = World::new(seed, settings, far);
        world.run(60 * SECOND).unwrap();
        // None of these makes another stale, so each of seven slots is contested.
        let ask = |host| {
            let write = HlcTimestamp { time: 1 + host as u64, ..HlcTimestamp::default() };
            world.discard(host, write).unwrap()
        };
        let requests: Vec<_> = (0..7).map(ask).collect();
        let waiting = |world: &World| {
            let is_passed = |request: &&u64| matches!(world.outcomes.get(request), Some(Ok(_)));
            requests.iter().find(|it| !is_passed(it)).map(|it| format!("request {it} waits"))
        };
        let outcome = world.await_that(Check::Decrees, 11 * SECOND, waiting);
        outcome.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_voter_whose_leaving_would_end_the_majority_is_refused_and_goes_on_writing() {
    for (size, down) in [(3, 1), (5, 2)] {
        play(size, |world| {
            world.until("seated", |world| world.disk(0).fleet_state.voters().len() == size)?;
            (1..=down).for_each(|host| world.kill(host));
            world.run(10 * SECOND)?;
            let request = world.leave(0);
            for key in 0..8 {
                world.run(SECOND / 2)?;
                world.commit(0, Upsert(1, key))?;
            }
            assert_eq!(world.reply_to(request)?, Some(Err(Refusal::TooFewLeft)));
            world.start(1)?;
            world.run(5 * SECOND)?;
            must_leave(world, &[0])
        });
    }
}

#[test]
fn a_suspended_member_is_not_retired_once_half_of_the_fleet_has_fallen_silent() {
    for before_the_limit in [30 * SECOND, 4 * SECOND] {
        play_with(9, &with_limit(), |world| {
            world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
            world.run(10 * SECOND)?;
            let (voters, others) = (hosts_that_vote(world, true), hosts_that_vote(world, false));
            world.isolate(&others[..1]);
            world.commit(others[0], Upsert(1, 7))?;
            world.run(LIMIT - before_the_limit)?;
            world.isolate(&[&voters[4..], &others[1..]].concat());
            world.run(LIMIT)?;
            world.converge()?;
            assert!(world.history.retired.is_empty());
            assert_eq!(world.holders(7), world.living());
            Ok(())
        });
    }
}

#[test]
fn a_rebooted_member_that_is_left_as_the_only_voter_decides_though_another_is_down() {
    play(9, |world| {
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
        let (voters, others) = (hosts_that_vote(world, true), hosts_that_vote(world, false));
        world.reboot(others[0]);
        world.start(others[0])?;
        world.kill(others[1]);
        world.run(15 * SECOND)?;
        must_leave(world, &voters)?;
        world.must_change_schema(others[0])
    });
}

/// Evicts a member, so that peers talk to no retired one. Gives a member that has no seat.
fn evict_one(world: &mut World) -> Outcome<Host> {
    world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
    world.run(5 * SECOND)?;
    let others = hosts_that_vote(world, false);
    let evicted = world.destroy(others[1]).unwrap().member;
    world.run(10 * SECOND)?;
    let request = world.evict(others[0], evicted);
    assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
    world.run(5 * SECOND).map(|()| others[0])
}

#[test]
fn a_leaver_that_is_forced_out_does_not_take_one_peers_copy_for_its_leaving() {
    play_with(9, &Settings { has_keys: true, ..Settings::default() }, |world| {
        let host = evict_one(world)?;
        let (member, voters) = (world.disk(host).member, hosts_that_vote(world, true));
        let request = world.leave(host);
        world.just_until(|it| it.disk(host).fleet_state.is_leaving(member))?;
        world.isolate(&[host, voters[0]]);
        world.run(5 * SECOND)?;
        assert!(!is_retired(world, member));
        world.must_retire(voters[1], member)?;
        world.destroy(voters[0]);
        world.heal();
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Undecided)));
        world.issue_ticket()
    });
}

#[test]
fn a_leaver_knows_that_it_has_left_though_peers_no_longer_talk_to_it() {
    play_with(9, &Settings { has_keys: true, ..Settings::default() }, |world| {
        let host = evict_one(world)?;
        must_leave(world, &hosts_that_vote(world, true)[..2])?;
        must_leave(world, &[host])
    });
}

#[test]
#[should_panic(expected = "nothing was pruned")]
fn known_issue_pruning_stalls_while_the_silences_of_members_overlap() {
    play_with(14, &with_limit(), |world| {
        let write = world.commit(0, Upsert(1, 1))?;
        for host in 8..14 {
            world.destroy(host);
            world.run(LIMIT * 3 / 4)?;
        }
        assert!(world.history.retired.len() >= 3);
        assert!(world.disk(0).fleet_state.prune_point() >= write.time, "nothing was pruned");
        Ok(())
    });
}

/// Each member leaves before the last is back, and every other one restarts meanwhile.
#[test]
fn pruning_trails_the_absences_of_members_that_are_away_in_turn() {
    const AWAY: Micros = 100 * SECOND;
    play(10, |world| {
        let (mut cuts, mut trails) = (VecDeque::new(), Vec::new());
        for turn in 0..14 {
            let host = 1 + turn % 9;
            cuts.push_back(world.isolate(&[host]));
            if turn % 2 == 1 {
                world.kill(host);
                world.start(host)?;
            }
            if cuts.len() > 2 {
                world.network.heal(cuts.pop_front().unwrap());
            }
            let write = world.commit(0, Upsert(1, turn as i64))?;
            world.run(AWAY / 2)?;
            trails.push((write.time + AWAY / 2 - world.disk(0).fleet_state.prunable()) / SECOND);
        }
        println!("{trails:?}");
        assert!(trails.iter().all(|it| *it * SECOND <= 9 * AWAY / 2), "{trails:?}");
        Ok(())
    });
}

/// Why pruning must wait in the known issue above. Each member takes the write on the word of the one before it,
/// whose retirement it has missed.
#[test]
fn a_late_write_that_passes_down_a_chain_of_silent_members_revives_no_row_and_casts_nobody_out() {
    play_with(14, &with_limit(), |world| {
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
        let (voter, chain) = (hosts_that_vote(world, true)[0], hosts_that_vote(world, false));
        let mut cut = world.isolate(&chain[..1]);
        world.commit(voter, Upsert(1, 1))?;
        world.commit(voter, Delete(1, 1))?;
        world.commit(chain[0], Upsert(1, 1))?;
        let late = world.commit(chain[0], Upsert(1, 2))?;
        for pair in chain[..6].windows(2) {
            world.run(LIMIT / 2)?;
            world.network.heal(cut);
            cut = world.isolate(pair);
            world.run(LIMIT / 4)?;
            assert!(world.disk(pair[1]).fleet_state.holds(late));
            world.destroy(pair[0]);
        }
        world.commit(chain[5], Upsert(1, 3))?;
        world.run(LIMIT / 2)?;
        assert_eq!(world.history.retired.len(), 5);
        world.converge()?;
        assert_eq!((world.holders(1), world.holders(3)), (vec![], world.living()));
        Ok(())
    });
}

#[test]
fn a_discard_stays_final_however_many_follow() {
    play(3, |world| {
        let write = |time| HlcTimestamp { time, ..HlcTimestamp::default() };
        for time in 1..1100 {
            let request = world.discard(0, write(2 * time));
            assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        }
        assert!(world.disk(0).fleet_state.is_discarded(write(2)));
        Ok(())
    });
}

/// It answers no client while its notice stands. It has lost its seat by then, so a decree needs both others.
#[test]
#[should_panic(expected = "its notice still stands")]
fn known_issue_a_leaver_that_restarts_while_one_voter_of_three_is_down_cannot_stay() {
    play(3, |world| {
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 3)?;
        world.run(5 * SECOND)?;
        let member = world.disk(0).member;
        world.leave(0);
        world.just_until(|it| it.disk(0).fleet_state.is_leaving(member))?;
        world.kill(1);
        world.run(SECOND)?;
        world.kill(0);
        world.start(0)?;
        world.run(60 * SECOND)?;
        assert!(!world.disk(0).fleet_state.is_leaving(member), "its notice still stands");
        world.start(1)
    });
}

#[test]
fn a_leaver_goes_on_serving_if_another_voter_fails_before_it_has_lost_its_seat() {
    for (restarts, unseated) in [(true, false), (false, false), (true, true), (false, true)] {
        play(3, |world| {
            world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 3)?;
            world.run(30 * SECOND)?;
            let member = world.disk(0).member;
            let written = |world: &World| world.disk(0).fleet_state.holdings_of(member);
            let before = written(world);
            let request = world.leave(0);
            world.just_until(|it| match unseated {
                true => it.hosts().any(|host| it.disk(host).fleet_state.voters().len() == 2),
                false => written(it) != before,
            })?;
            world.kill(1);
            if restarts {
                world.kill(0);
                world.start(0)?;
            }
            for _ in 0..30 {
                world.run(SECOND)?;
                assert!(!world.disk(0).fleet_state.is_leaving(member), "it answers no client");
            }
            if unseated && !restarts {
                assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Undecided)));
            }
            world.commit(0, Upsert(1, 1))?;
            world.start(1)?;
            world.until("seated again", |world| world.disk(0).fleet_state.voters().len() == 3)
        });
    }
}
