//! How soon the members of a large fleet count as dead, and where they must not.

mod costs;

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message, reach};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, World};

use crate::sizes::{by_seat, crowd};
use crate::stage::Outcome;

const EACH: usize = 5;
const STEP: Micros = 100 * MILLI;
/// The members table may take another second.
const PROMISED: Micros = 9 * SECOND;

fn play(regions: usize, history: impl Fn(&mut World) -> Outcome) -> Outcome {
    meshrow_seeds::seeds(0..2).try_for_each(|seed| {
        let world = &mut crowd(seed, regions, EACH)?;
        world.run(seed * 370 * MILLI % SECOND)?;
        history(world)
    })
}

/// Each region's hosts by their members' ids, so that the head comes first. Those with a voter come last.
fn regions(world: &World, each: usize) -> Vec<Vec<Host>> {
    let (voters, all) = (by_seat(world).0, Vec::from_iter(world.hosts()));
    let mut regions = Vec::from_iter(all.chunks(each).map(Vec::from));
    regions.iter_mut().for_each(|it| it.sort_by_key(|host| world.disk(*host).member));
    regions.sort_by_key(|it| it.iter().any(|host| voters.contains(host)));
    regions
}

fn all_but(world: &World, hosts: &[Host]) -> Vec<Host> {
    world.hosts().filter(|host| !hosts.contains(host)).collect()
}

/// Gives these hosts every other span of this length, for `time`.
fn starve(world: &mut World, hosts: &[Host], span: Micros, time: Micros) -> Outcome {
    (0..time / span / 2).try_for_each(|_| {
        hosts.iter().for_each(|host| world.pause(*host));
        world.run(span)?;
        hosts.iter().for_each(|host| world.resume(*host));
        world.run(span)
    })
}

/// A reader and a host of which it does not say this.
fn dissent(world: &mut World, readers: &[Host], of: &[Host], is_alive: bool) -> Option<[Host; 2]> {
    readers.iter().find_map(|&reader| {
        let said = world.liveness(reader);
        let other = of.iter().find(|it| said.get(&world.disk(**it).member) != Some(&is_alive));
        other.map(|host| [reader, *host])
    })
}

fn assert_stay_alive(world: &mut World, readers: &[Host], of: &[Host], time: Micros) -> Outcome {
    (0..time / STEP).try_for_each(|_| {
        assert_eq!(dissent(world, readers, of, true), None, "at {} µs", world.now());
        world.run(STEP)
    })
}

/// How long until all `readers` say this of the hosts. They must call each other alive throughout.
fn time_until(world: &mut World, readers: &[Host], of: &[Host], is_alive: bool) -> Outcome<Micros> {
    let began = world.now();
    while dissent(world, readers, of, is_alive).is_some() && world.now() < began + 30 * SECOND {
        assert_stay_alive(world, readers, readers, STEP)?;
    }
    println!("{} count as alive = {is_alive} after {} ms", of.len(), (world.now() - began) / MILLI);
    Ok(world.now() - began)
}

fn assert_cut_shows_in_time(size: usize, choose: fn(&World) -> Vec<Host>) -> Outcome {
    play(size, |world| {
        let away = choose(world);
        let (rest, cut) = (all_but(world, &away), world.isolate(&away));
        assert!(time_until(world, &rest, &away, false)? <= PROMISED);
        assert_stay_alive(world, &rest, &rest, 5 * SECOND)?;
        world.network.heal(cut);
        assert!(time_until(world, &rest, &away, true)? <= 5 * SECOND);
        assert_stay_alive(world, &rest, &all_but(world, &[]), 5 * SECOND)
    })
}

#[test]
fn a_member_that_is_cut_off_counts_as_dead_in_time() -> Outcome {
    assert_cut_shows_in_time(10, |world| vec![regions(world, EACH)[0][3]])
}

#[test]
fn a_head_that_is_cut_off_counts_as_dead_in_time() -> Outcome {
    assert_cut_shows_in_time(10, |world| vec![regions(world, EACH)[0][0]])
}

#[test]
fn a_region_that_is_cut_off_counts_as_dead_in_time() -> Outcome {
    assert_cut_shows_in_time(10, |world| regions(world, EACH).remove(0))
}

#[test]
fn a_region_whose_link_was_full_counts_as_dead_in_time() -> Outcome {
    play(10, |world| {
        let (away, writer) = (regions(world, EACH).remove(0), by_seat(world).0[0]);
        world.network.share_link(away.iter().copied().collect(), 200_000, 100 * MILLI);
        for _ in 0..6 * SECOND / STEP {
            world.history.tokens.forget_issued();
            world.write(writer, vec![Upsert(1, 1), Pad(40_000)], Mode::Local);
            world.run(STEP)?;
        }
        let rest = all_but(world, &away);
        assert_eq!(dissent(world, &rest, &away, true), None);
        world.isolate(&away);
        assert!(time_until(world, &rest, &away, false)? <= PROMISED);
        Ok(())
    })
}

#[test]
fn most_of_a_fleet_that_is_cut_off_counts_as_dead_in_time() -> Outcome {
    assert_cut_shows_in_time(20, |world| regions(world, EACH)[..13].concat())
}

#[test]
fn a_third_that_is_cut_off_with_three_voters_counts_as_dead_in_time() -> Outcome {
    assert_cut_shows_in_time(18, |world| regions(world, EACH)[8..14].concat())
}

#[test]
fn members_of_every_group_of_a_large_region_count_as_dead_in_time() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 1, 70)?;
    let voters = by_seat(world).0;
    let mut away = regions(world, 70).remove(0);
    away = away.into_iter().step_by(4).filter(|it| !voters.contains(it)).collect();
    world.isolate(&away);
    assert!(time_until(world, &all_but(world, &away), &away, false)? <= PROMISED);
    Ok(())
}

#[test]
fn a_member_that_only_one_node_reaches_is_alive_there() -> Outcome {
    play(10, |world| {
        let [member, reader] = [0, 1].map(|it| regions(world, EACH)[it][3]);
        let rest = all_but(world, &[member, reader]);
        world.network.cut([member].into(), rest.iter().copied().collect(), true);
        assert_stay_alive(world, &[reader], &[member], 25 * SECOND)?;
        assert_eq!(dissent(world, &rest, &[member], false), None);
        Ok(())
    })
}

#[test]
fn members_that_only_their_region_reaches_are_alive_to_all() -> Outcome {
    play(10, |world| {
        let home = regions(world, EACH).remove(0);
        let abroad = all_but(world, &home);
        world.network.cut(
            home[..3].iter().copied().collect(),
            abroad.iter().copied().collect(),
            true,
        );
        assert_stay_alive(world, &abroad, &home, 25 * SECOND)
    })
}

#[test]
fn a_member_that_sends_but_cannot_hear_counts_as_dead_in_time() -> Outcome {
    play(10, |world| {
        let deaf = regions(world, EACH)[0][0];
        let rest = all_but(world, &[deaf]);
        world.network.cut(rest.iter().copied().collect(), [deaf].into(), false);
        assert!(time_until(world, &rest, &[deaf], false)? <= PROMISED);
        Ok(())
    })
}

#[test]
fn a_head_and_a_voter_that_have_half_their_time_hold_up_no_verdict() -> Outcome {
    play(10, |world| {
        let home = regions(world, EACH).remove(0);
        let (starved, victim) = ([home[0], by_seat(world).0[0]], home[2]);
        let rest = all_but(world, &[starved[0], starved[1], victim]);
        for second in 0..20 {
            if second == 12 {
                world.isolate(&[victim]);
            }
            starve(world, &starved, 560 * MILLI, 1120 * MILLI)?;
            assert_eq!(dissent(world, &rest, &[&rest[..], &starved].concat(), true), None);
        }
        assert_eq!(dissent(world, &rest, &[victim], false), None);
        Ok(())
    })
}

#[test]
fn a_gatherer_that_runs_in_bursts_keeps_no_dead_neighbour_alive() -> Outcome {
    play(10, |world| {
        let home = regions(world, EACH).remove(0);
        let (gatherer, victim) = (home[0], home[2]);
        let rest = all_but(world, &[gatherer, victim]);
        for burst in 0..12 {
            if burst == 3 {
                world.kill(victim);
            }
            world.pause(gatherer);
            assert_stay_alive(world, &rest, &rest, 600 * MILLI)?;
            world.resume(gatherer);
            assert_stay_alive(world, &rest, &rest, 400 * MILLI)?;
        }
        assert_eq!(dissent(world, &rest, &[victim], false), None);
        Ok(())
    })
}

#[test]
fn a_gatherer_that_resumes_revives_no_neighbour_that_died_meanwhile() -> Outcome {
    play(10, |world| {
        for home in regions(world, EACH).into_iter().take(3) {
            let (gatherer, victim) = (home[0], home[2]);
            let readers = by_seat(world).0;
            world.pause(gatherer);
            world.kill(victim);
            assert!(time_until(world, &readers, &[victim], false)? <= PROMISED);
            world.resume(gatherer);
            for _ in 0..5 * SECOND / STEP {
                world.run(STEP)?;
                assert_eq!(dissent(world, &readers, &[victim], false), None);
            }
            world.run(170 * MILLI)?;
        }
        Ok(())
    })
}

/// It reads the voters' old calls when it resumes, and passes their lists on.
#[test]
fn a_gatherer_that_resumes_revives_nobody_for_its_group() -> Outcome {
    play(10, |world| {
        for (seconds, homes) in [9, 15].into_iter().zip(regions(world, EACH).chunks(2)) {
            let (gatherer, readers, victim) = (homes[0][0], &homes[0][1..], homes[1][2]);
            world.pause(gatherer);
            world.kill(victim);
            world.run(seconds * SECOND)?;
            world.resume(gatherer);
            for _ in 0..5 * SECOND / STEP {
                assert_eq!(dissent(world, readers, &[victim], false), None, "after {seconds} s");
                world.run(STEP)?;
            }
        }
        Ok(())
    })
}

/// The member at this place in its region dies, and its last answers reach the callers 12 s later.
fn assert_late_answers_revive_nobody(place: usize) -> Outcome {
    play(10, |world| {
        let home = regions(world, EACH).remove(0);
        let (victim, voters, until) = (home[place], by_seat(world).0, world.now() + 12 * SECOND);
        let callers = if place == 0 { &voters[..] } else { &home[..1] };
        callers.iter().for_each(|to| world.network.stall(victim, *to, until));
        world.run(SECOND)?;
        world.kill(victim);
        let readers = all_but(world, &[victim, home[0]]);
        assert!(time_until(world, &readers, &[victim], false)? <= PROMISED);
        while world.now() < until + 5 * SECOND {
            world.run(STEP)?;
            assert_eq!(dissent(world, &readers, &[victim], false), None);
        }
        Ok(())
    })
}

#[test]
fn an_answer_that_a_link_held_up_revives_no_dead_gatherer() -> Outcome {
    assert_late_answers_revive_nobody(0)
}

#[test]
fn an_answer_that_a_link_held_up_revives_no_dead_member_of_a_group() -> Outcome {
    assert_late_answers_revive_nobody(2)
}

#[test]
fn a_member_that_restarts_quickly_stays_alive() -> Outcome {
    play(10, |world| {
        for (index, host) in by_seat(world).1.into_iter().step_by(3).take(6).enumerate() {
            let rest = all_but(world, &[host]);
            world.stop(&[(host, 0)], |_, _| {})?;
            assert_stay_alive(world, &rest, &[host], (5 + index as u64) * STEP)?;
            world.boot(host);
            assert_stay_alive(world, &rest, &[host], 5 * SECOND)?;
            assert!(world.answers(host));
        }
        Ok(())
    })
}

#[test]
fn only_the_voters_inquire_after_the_dead() -> Outcome {
    play(10, |world| {
        let (voters, others) = by_seat(world);
        others.iter().step_by(7).for_each(|host| world.kill(*host));
        world.tap = Some(Vec::new());
        world.run(15 * SECOND)?;
        for (from, frame) in world.tap.take().unwrap() {
            if let Message::Reach(reach::Message::Ask { others, .. }) =
                Envelope::decode(&frame).unwrap().message
            {
                assert!(others.is_empty() || voters.contains(&from), "n{from} inquires");
            }
        }
        Ok(())
    })
}

/// As in a fleet that is still at format 6.
#[test]
fn nodes_that_get_no_word_from_the_voters_judge_for_themselves() -> Outcome {
    play(10, |world| {
        world.loses = Some(|it| matches!(it, Message::Roll(_)));
        let (all, away) = (all_but(world, &[]), regions(world, EACH).remove(0));
        assert_stay_alive(world, &all, &all, 10 * SECOND)?;
        let (rest, cut) = (all_but(world, &away), world.isolate(&away));
        assert!(time_until(world, &rest, &away, false)? < 30 * SECOND);
        world.network.heal(cut);
        assert!(time_until(world, &rest, &away, true)? < 30 * SECOND);
        Ok(())
    })
}

#[test]
fn a_death_shows_in_time_whenever_the_fleet_shrinks_to_thirteen() -> Outcome {
    // The leave comes up to 6.5 s after the death, or up to 12 s before it.
    for tenths in [65, 55, 50, 40, 20, -10, -20, -40, -60, -80, -100, -120_i64] {
        let world = &mut crowd(meshrow_seeds::seed(0), 2, 7)?;
        let (others, gap) = (by_seat(world).1, tenths.unsigned_abs() * STEP);
        let (victim, leaver) = (others[0], others[1]);
        if tenths < 0 {
            world.leave(leaver);
            world.run(gap)?;
        }
        let (died, _) = (world.now(), world.isolate(&[victim]));
        if tenths > 0 {
            world.run(gap)?;
            world.leave(leaver);
        }
        let readers = all_but(world, &[victim, leaver]);
        time_until(world, &readers, &[victim], false)?;
        assert!(world.now() - died <= PROMISED, "{tenths}: {} µs", world.now() - died);
        for _ in 0..15 * SECOND / STEP {
            assert_stay_alive(world, &readers, &readers, STEP)?;
            assert_eq!(dissent(world, &readers, &[victim], false), None, "{tenths}");
        }
    }
    Ok(())
}
