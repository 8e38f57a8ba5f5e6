//! Whom a node calls dead.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::{Settings, World};

use crate::stage::{Outcome, Stage};

const REGION: usize = 3;
const REGIONS: usize = 12;

/// Plays a history on fleets that are too large for a node to probe all its peers.
fn play_abroad(history: impl Fn(&mut World) -> Outcome) {
    for seed in 0..3 {
        let regions = meshrow_geo::regions()[..REGIONS].iter().flat_map(|it| [it; REGION]);
        let mut world = World::new(seed, Settings::default(), regions);
        let played = world.run(30 * SECOND).and_then(|()| history(&mut world));
        played.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn region(index: usize) -> Vec<Host> {
    (index * REGION..(index + 1) * REGION).collect()
}

fn all_but(world: &World, hosts: &[Host]) -> Vec<Host> {
    world.hosts().filter(|host| !hosts.contains(host)).collect()
}

fn assert_none_dead(world: &mut World, readers: &[Host], of: &[Host], time: Micros) -> Outcome {
    for _ in 0..time / (250 * MILLI) {
        world.run(250 * MILLI)?;
        for &reader in readers {
            let liveness = world.liveness(reader);
            let dead = of.iter().find(|it| liveness.get(&world.disk(**it).member) == Some(&false));
            assert_eq!(dead, None, "in the view of n{reader} at {} µs", world.now());
        }
    }
    Ok(())
}

fn assert_all_say(world: &mut World, readers: &[Host], of: &[Host], is_alive: bool) {
    for &reader in readers {
        let liveness = world.liveness(reader);
        for &host in of {
            let said = liveness.get(&world.disk(host).member);
            assert_eq!(said, Some(&is_alive), "n{reader} of n{host}");
        }
    }
}

#[test]
fn a_region_that_returns_gets_nobody_called_dead_on_either_side() {
    play_abroad(|world| {
        let (away, all) = (region(5), all_but(world, &[]));
        let (others, cut) = (all_but(world, &away), world.isolate(&away));
        assert_none_dead(world, &all, &others, 40 * SECOND)?;
        assert_all_say(world, &others, &away, false);
        world.network.heal(cut);
        assert_none_dead(world, &all, &others, 15 * SECOND)?;
        assert_all_say(world, &all, &all, true);
        Ok(())
    });
}

#[test]
fn a_cut_between_two_regions_kills_nobody_and_hides_no_death_or_return() {
    play_abroad(|world| {
        world.network.cut(region(4).into_iter().collect(), region(5).into_iter().collect(), true);
        let (all, victim) = (all_but(world, &[]), region(5)[1]);
        assert_none_dead(world, &all, &all, 60 * SECOND)?;
        world.crash(victim);
        let others = all_but(world, &[victim]);
        assert_none_dead(world, &others, &others, 15 * SECOND)?;
        assert_all_say(world, &others, &[victim], false);
        world.start(victim)?;
        world.run(10 * SECOND)?;
        assert_all_say(world, &all, &all, true);
        Ok(())
    });
}

#[test]
fn a_node_that_reaches_only_its_own_region_tells_the_dead_from_the_living() {
    play_abroad(|world| {
        let (home, victim) = (region(4), region(7)[0]);
        let last = *home.iter().max_by_key(|host| world.disk(**host).member).unwrap();
        world.network.cut([last].into(), all_but(world, &home).into_iter().collect(), true);
        world.crash(victim);
        let others = all_but(world, &[victim]);
        assert_none_dead(world, &others, &others, 25 * SECOND)?;
        assert_all_say(world, &others, &[victim], false);
        Ok(())
    });
}

#[test]
fn lost_frames_kill_nobody() {
    play_abroad(|world| {
        let all = all_but(world, &[]);
        world.network.weather.loss = 0.2;
        assert_none_dead(world, &all, &all, 60 * SECOND)
    });
}

#[test]
fn a_region_whose_first_node_has_lost_its_far_links_sees_a_death_and_then_asks_no_more() {
    play_abroad(|world| {
        let (home, victim) = (region(4), region(7)[0]);
        let head = *home.iter().min_by_key(|host| world.disk(**host).member).unwrap();
        world.network.cut([head].into(), all_but(world, &home).into_iter().collect(), true);
        world.run(10 * SECOND)?;
        world.crash(victim);
        world.run(15 * SECOND)?;
        assert_all_say(world, &all_but(world, &[head, victim]), &[victim], false);

        world.network.heal_all();
        world.run(20 * SECOND)?;
        world.tap = Some(Vec::new());
        world.run(5 * SECOND)?;
        let asks = |frame| matches!(Envelope::decode(frame).unwrap().message, Message::Reach(_));
        assert!(!world.tap.as_ref().unwrap().iter().any(|(_, frame)| asks(frame)));
        Ok(())
    });
}

#[test]
fn a_short_cut_changes_nothing_in_the_view_of_the_node_that_is_cut_off() {
    play_abroad(|world| {
        let (reader, all) = (region(5)[0], all_but(world, &[]));
        let cut = world.isolate(&[reader]);
        for step in 0..60 {
            if step == 8 {
                world.network.heal(cut);
            }
            world.run(250 * MILLI)?;
            assert_all_say(world, &[reader], &all, true);
        }
        Ok(())
    });
}

#[test]
fn a_member_that_died_while_a_node_was_away_is_unknown_to_it_and_then_dead() {
    for was_stopped in [true, false] {
        play_abroad(|world| {
            let (reader, victim) = (region(5)[0], region(5)[1]);
            let (member, cut) = (world.disk(victim).member, world.isolate(&[reader]));
            world.crash(victim);
            world.run(20 * SECOND)?;
            if was_stopped {
                world.kill(reader);
            }
            world.network.heal(cut);
            if was_stopped {
                world.start(reader)?;
            }
            let mut said = Vec::new();
            for _ in 0..80 {
                said.push(world.liveness(reader).get(&member).copied());
                world.run(250 * MILLI)?;
            }
            said.dedup();
            assert_eq!(said, [None, Some(false)]);
            Ok(())
        });
    }
}

fn restart(world: &mut World, host: Host) -> Outcome {
    let dead = world.liveness(host).into_iter().filter(|it| !it.1).map(|it| it.0);
    world.kill(host);
    world.start(host)?;
    world.recall_dead(host, dead);
    Ok(())
}

/// Each reader must call `victim` dead throughout, and no other member.
fn assert_stays_dead(world: &mut World, readers: &[Host], victim: Host, time: Micros) -> Outcome {
    let living = all_but(world, &[victim]);
    for _ in 0..time / (250 * MILLI) {
        assert_all_say(world, readers, &[victim], false);
        assert_none_dead(world, readers, &living, 250 * MILLI)?;
    }
    Ok(())
}

#[test]
fn a_death_outlasts_a_restart_a_cut_and_a_heal_until_the_member_returns() {
    for victim in [region(5)[1], region(7)[0]] {
        play_abroad(|world| {
            let reader = region(5)[0];
            world.crash(victim);
            world.run(15 * SECOND)?;
            restart(world, reader)?;
            assert_stays_dead(world, &[reader], victim, 10 * SECOND)?;
            let cut = world.isolate(&region(5));
            assert_stays_dead(world, &[reader], victim, 15 * SECOND)?;
            restart(world, reader)?;
            assert_stays_dead(world, &[reader], victim, 15 * SECOND)?;
            world.network.heal(cut);
            assert_stays_dead(world, &[reader], victim, 15 * SECOND)?;
            world.start(victim)?;
            world.run(10 * SECOND)?;
            assert_all_say(world, &[reader], &all_but(world, &[]), true);
            Ok(())
        });
    }
}

#[test]
fn a_region_that_is_cut_off_sees_a_neighbour_die_and_return() {
    play_abroad(|world| {
        let (home, victim) = (region(5), region(5)[1]);
        let (readers, living) = ([home[0], home[2]], all_but(world, &[victim]));
        world.isolate(&home);
        world.run(10 * SECOND)?;
        world.kill(victim);
        assert_none_dead(world, &readers, &living, 10 * SECOND)?;
        assert_stays_dead(world, &readers, victim, 10 * SECOND)?;
        world.start(victim)?;
        world.run(5 * SECOND)?;
        assert_none_dead(world, &home, &all_but(world, &[]), 10 * SECOND)
    });
}

#[test]
fn a_node_that_was_away_has_not_judged_the_members_before_it_knows_who_died_meanwhile() {
    for (was_stopped, away) in [(true, 1), (false, 1), (false, REGION)] {
        play_abroad(|world| {
            let (reader, victim) = (region(5)[0], region(7)[0]);
            let (member, cut) = (world.disk(victim).member, world.isolate(&region(5)[..away]));
            world.run(6 * SECOND)?;
            world.crash(victim);
            world.run(15 * SECOND)?;
            world.network.heal(cut);
            if was_stopped {
                restart(world, reader)?;
            }
            for _ in 0..400 {
                let said = world.liveness(reader).get(&member).copied();
                assert!(said == Some(false) || said.is_none() && !world.has_judged_members(reader));
                world.run(50 * MILLI)?;
            }
            assert!(world.has_judged_members(reader));
            Ok(())
        });
    }
}

/// No reader may call one of `living` dead and say that it has judged the members.
fn assert_none_judged_dead(world: &mut World, readers: &[Host], living: &[Host]) -> Outcome {
    for _ in 0..300 {
        world.run(50 * MILLI)?;
        for &reader in readers {
            let said = world.liveness(reader);
            let dead = living.iter().find(|it| said.get(&world.disk(**it).member) == Some(&false));
            let has_judged = world.has_judged_members(reader);
            assert!(dead.is_none() || !has_judged, "n{reader} of {dead:?} at {} µs", world.now());
        }
    }
    assert_all_say(world, readers, living, true);
    Ok(())
}

#[test]
fn a_neighbour_beyond_a_cut_is_not_judged_dead_after_the_heal() {
    play_abroad(|world| {
        let (home, all) = (region(5), all_but(world, &[]));
        let cut = world.isolate(&home[..2]);
        world.run(30 * SECOND)?;
        world.network.heal(cut);
        assert_none_judged_dead(world, &home[..2], &all)
    });
}

#[test]
fn a_member_that_returned_while_a_node_was_away_is_not_judged_dead_by_it() {
    for was_stopped in [false, true] {
        play_abroad(|world| {
            let (reader, victims, all) = (region(5)[0], region(7), all_but(world, &[]));
            victims.iter().for_each(|victim| world.crash(*victim));
            world.run(15 * SECOND)?;
            let cut = world.isolate(&[reader]);
            world.run(6 * SECOND)?;
            victims.iter().try_for_each(|victim| world.start(*victim))?;
            world.run(15 * SECOND)?;
            world.network.heal(cut);
            if was_stopped {
                restart(world, reader)?;
            }
            assert_none_judged_dead(world, &[reader], &all)
        });
    }
}

#[test]
fn a_node_that_restarts_judges_the_members_while_others_keep_dying() {
    judges_while_others_go(World::crash);
    judges_while_others_go(|world, victim| _ = world.isolate(&[victim]));
}

fn judges_while_others_go(fate: fn(&mut World, Host)) {
    play_abroad(|world| {
        let (reader, voters) = (region(5)[0], world.disk(0).fleet_state.voters().to_vec());
        let mut victims = all_but(world, &region(5));
        victims.retain(|host| !voters.contains(&world.disk(*host).member));
        for (second, &victim) in victims[..20].iter().enumerate() {
            fate(world, victim);
            if second == 5 {
                restart(world, reader)?;
            }
            world.run(SECOND)?;
            assert!(second < 15 || world.has_judged_members(reader), "after {second} s");
        }
        Ok(())
    });
}

#[test]
fn a_node_that_restarts_judges_the_members_while_frames_are_lost() {
    play_abroad(|world| {
        let (readers, all) = (region(5), all_but(world, &[]));
        world.network.weather.loss = 0.2;
        for reader in readers {
            restart(world, reader)?;
            assert_none_dead(world, &[reader], &all, 15 * SECOND)?;
            assert!(world.has_judged_members(reader));
        }
        Ok(())
    });
}

/// Plays a history on a region of 24 among others. It gets that region's hosts, by their members' ids.
fn play_in_large_region(history: impl Fn(&mut World, &[Host]) -> Outcome) {
    for seed in 0..3 {
        let regions = meshrow_geo::regions();
        let places = [&regions[0]; 24].into_iter().chain(&regions[1..9]);
        let mut world = World::new(seed, Settings::default(), places);
        let played = world.run(30 * SECOND).and_then(|()| {
            let mut home = Vec::from_iter(0..24);
            home.sort_by_key(|host| world.disk(*host).member);
            history(&mut world, &home)
        });
        played.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_minority_of_a_region_that_is_cut_off_calls_nobody_dead() {
    for count in [4, 11] {
        play_in_large_region(|world, home| {
            let all = all_but(world, &[]);
            world.isolate(&home[..count]);
            assert_none_dead(world, &home[..count], &all, 40 * SECOND)
        });
    }
}

/// It must call them dead in the second history, and hears nothing from them in either.
#[test]
fn known_issue_most_of_a_region_that_is_cut_off_calls_the_rest_dead_whether_it_is_or_not() {
    for has_died in [false, true] {
        play_in_large_region(|world, home| {
            let (readers, rest) = home.split_at(15);
            world.isolate(readers);
            rest.iter().filter(|_| has_died).for_each(|host| world.crash(*host));
            world.run(40 * SECOND)?;
            assert_all_say(world, readers, rest, false);
            Ok(())
        });
    }
}

#[test]
fn a_majority_of_a_large_region_sees_a_death_and_judges_again_after_the_heal() {
    play_in_large_region(|world, home| {
        let (readers, victim) = (&home[..14], home[14]);
        let cut = world.isolate(&home[..15]);
        world.run(10 * SECOND)?;
        world.crash(victim);
        world.run(60 * SECOND)?;
        assert_all_say(world, readers, &[victim], false);
        world.network.heal(cut);
        let living = all_but(world, &[victim]);
        assert_none_judged_dead(world, readers, &living)
    });
}

#[test]
fn a_dead_machine_is_dead_to_all_while_a_joiner_has_its_address() {
    play_abroad(|world| {
        let victim = region(11)[2];
        let (dead, others) = (world.disk(victim).member, all_but(world, &[victim]));
        world.loses = Some(|it| matches!(it, Message::Join(_) | Message::CheckedJoin { .. }));
        world.wipe(victim);
        world.machines[victim].name = 999;
        world.boot(victim);
        for _ in 0..3 {
            assert_none_dead(world, &others, &others, 10 * SECOND)?;
            assert!(!world.answers(victim));
            for &reader in &others {
                assert_eq!(world.liveness(reader).get(&dead), Some(&false), "n{reader}");
            }
        }
        Ok(())
    });
}
