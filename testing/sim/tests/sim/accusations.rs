//! Who accuses whom of being down, and what it costs to check that.

use std::collections::BTreeSet;

use meshrow_core::ids::{Address, Micros, SECOND};
use meshrow_core::overlay;
use meshrow_core::wire::{Envelope, Message, reach};
use meshrow_sim::network::Host;
use meshrow_sim::world::{World, address};

use crate::sizes::{by_seat, crowd};
use crate::stage::Outcome;

const EACH: usize = 6;

fn fleet(regions: usize) -> Outcome<World> {
    crowd(meshrow_seeds::seed(0), regions, EACH)
}

/// The last region that has no voter, and all other hosts.
fn voterless_region(world: &World) -> (Vec<Host>, Vec<Host>) {
    let (voters, all) = (by_seat(world).0, Vec::from_iter(world.hosts()));
    let region = all.chunks(EACH).rfind(|it| !it.iter().any(|it| voters.contains(it))).unwrap();
    all.iter().partition(|it| region.contains(it))
}

fn sent(world: &mut World, time: Micros) -> Outcome<Vec<(Host, Message)>> {
    world.tap = Some(Vec::new());
    world.run(time)?;
    let frames = world.tap.take().into_iter().flatten();
    Ok(frames.map(|(from, frame)| (from, Envelope::decode(&frame).unwrap().message)).collect())
}

/// The lists of rumours that are sent in this time.
fn rumours(world: &mut World, time: Micros) -> Outcome<Vec<Vec<(Address, u32)>>> {
    let counts = |(_, message)| match message {
        Message::Overlay(overlay::Message::Rumours { counts, .. }) => Some(counts),
        _ => None,
    };
    Ok(sent(world, time)?.into_iter().filter_map(counts).collect())
}

/// Those of `hosts` that any node says are down in this time.
fn accused(world: &mut World, hosts: &[Host], time: Micros) -> Outcome<Vec<Host>> {
    let said = rumours(world, time)?.concat();
    let down = BTreeSet::from_iter(said.iter().filter(|it| it.1 % 2 == 1).map(|it| it.0));
    Ok(hosts.iter().copied().filter(|it| down.contains(&address(*it))).collect())
}

#[test]
fn nodes_that_have_lost_their_far_links_accuse_no_far_peer() -> Outcome {
    let world = &mut fleet(10)?;
    let (home, abroad) = voterless_region(world);
    let ill = home[..4].iter().copied().collect();
    let cut = world.network.cut(ill, abroad.iter().copied().collect(), true);
    assert_eq!(accused(world, &abroad, 40 * SECOND)?, []);
    world.network.heal(cut);
    assert_eq!(accused(world, &abroad, 15 * SECOND)?, []);
    Ok(())
}

#[test]
fn a_region_that_was_cut_off_returns_with_no_accusations() -> Outcome {
    let world = &mut fleet(10)?;
    let (home, abroad) = voterless_region(world);
    let cut = world.isolate(&home);
    world.run(40 * SECOND)?;
    world.network.heal(cut);
    assert_eq!(accused(world, &abroad, 15 * SECOND)?, []);
    Ok(())
}

#[test]
fn a_new_rumour_travels_without_the_old_ones() -> Outcome {
    let world = &mut fleet(10)?;
    let others = by_seat(world).1;
    others[1..].iter().step_by(2).for_each(|host| world.kill(*host));
    world.run(60 * SECOND)?;
    world.kill(others[0]);
    let lists = rumours(world, 15 * SECOND)?;
    let short = lists.iter().filter(|it| it.len() <= 1).count();
    assert!(2 * short > lists.len(), "{short} of {} lists have only the news", lists.len());
    Ok(())
}

#[test]
fn a_voter_calls_a_suspect_once_for_all_who_ask() -> Outcome {
    const TIME: Micros = 15 * SECOND;
    let world = &mut fleet(16)?;
    // Every node then inquires, as at format 6.
    world.loses = Some(|it| matches!(it, Message::Roll(_)));
    world.run(10 * SECOND)?;
    let (voters, others) = by_seat(world);
    world.kill(others[0]);
    let is_call = |(from, message): &&(Host, Message)| {
        let Message::Reach(reach::Message::Ask { others, .. }) = message else { return false };
        *from == voters[0] && others.is_empty()
    };
    let calls = sent(world, TIME)?.iter().filter(is_call).count() as u64;
    assert!((1..=3 * TIME / SECOND).contains(&calls), "{calls} calls");
    Ok(())
}
