//! What a fault costs a node as the fleet grows. It should stay level, and these show where it does not.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::jams::snapshots;
use crate::stage::{Outcome, Stage};

/// A settled fleet with `each` nodes in each region.
fn crowd(seed: u64, regions: usize, each: usize) -> Outcome<World> {
    let places = meshrow_geo::regions()[..regions].iter().flat_map(|it| vec![it; each]);
    let settings = Settings { seeds: 3, trusts_images: false, ..Settings::default() };
    let mut world = World::new(seed, settings, places);
    world.until("answering", |world| world.hosts().all(|it| world.answers(it)))?;
    world.run(20 * SECOND)?;
    Ok(world)
}

/// The voters, and the others.
fn by_seat(world: &World) -> (Vec<Host>, Vec<Host>) {
    world
        .hosts()
        .partition(|it| world.disk(0).fleet_state.voters().contains(&world.disk(*it).member))
}

/// The regions that have no voter.
fn voterless(world: &World, each: usize) -> Vec<Vec<Host>> {
    let (voters, all) = (by_seat(world).0, Vec::from_iter(world.hosts()));
    all.chunks(each)
        .filter(|it| !it.iter().any(|host| voters.contains(host)))
        .map(Vec::from)
        .collect()
}

/// How many frames of some kind `host` sends in this time.
fn sent(world: &mut World, host: Host, time: Micros, kind: fn(&Message) -> bool) -> Outcome<usize> {
    world.tap = Some(Vec::new());
    world.run(time)?;
    let own = world.tap.take().into_iter().flatten().filter(|(from, _)| *from == host);
    Ok(own.filter(|(_, frame)| kind(&Envelope::decode(frame).unwrap().message)).count())
}

#[test]
fn known_issue_a_few_ill_nodes_make_healthy_ones_call_each_other() -> Outcome {
    let world = &mut crowd(0, 8, 8)?;
    let region = voterless(world, 8).pop().unwrap();
    let abroad = Vec::from_iter(world.hosts().filter(|it| !region.contains(it)));
    let median_of_called = |world: &mut World| {
        let began = world.now();
        world.run(20 * SECOND)?;
        let called = |host: &Host| {
            world
                .network
                .reached_since(*host, began)
                .iter()
                .filter(|it| abroad.contains(it))
                .count()
        };
        let mut counts = Vec::from_iter(abroad.iter().map(called));
        counts.sort();
        Ok(counts[counts.len() / 2])
    };
    let calm = median_of_called(world)?;
    world.network.cut(
        region[..4].iter().copied().collect(),
        abroad.iter().copied().collect(),
        true,
    );
    let beside_ill = median_of_called(world)?;
    assert!(beside_ill > calm + 5, "{beside_ill} healthy peers, against {calm} in calm");
    Ok(())
}

#[test]
fn known_issue_a_voters_work_for_each_death_grows_with_the_fleet() -> Outcome {
    let frames = |regions| {
        let world = &mut crowd(0, regions, 3)?;
        let (voters, others) = by_seat(world);
        others.iter().rev().step_by(3).take(4).for_each(|host| world.kill(*host));
        sent(world, voters[0], 12 * SECOND, |it| matches!(it, Message::Reach(_)))
    };
    let (small, large) = (frames(8)?, frames(16)?);
    assert!(large > small * 5 / 4, "twice the members take {large} frames, against {small}");
    Ok(())
}

#[test]
fn known_issue_members_of_a_large_cut_count_as_alive_for_over_ten_seconds() -> Outcome {
    let world = &mut crowd(0, 26, 3)?;
    let (reader, away) = (by_seat(world).0[0], voterless(world, 3).concat());
    world.isolate(&away);
    let mut alive_after = |time| {
        world.run(time)?;
        let liveness = world.liveness(reader);
        Ok(away.iter().filter(|it| liveness.get(&world.disk(**it).member) == Some(&true)).count())
    };
    let (late, last) = (alive_after(10 * SECOND)?, alive_after(20 * SECOND)?);
    assert!(late > 0 && last == 0, "{late} count as alive after 10 s, and {last} after 30 s");
    Ok(())
}

/// The snapshots that are merged when a region of three returns. It lacks 8 MB, and the rest 3 MB.
fn merged_at_a_heal(seed: u64) -> Outcome<u64> {
    const HEALED: usize = 400;
    let world = &mut crowd(seed, 10, 3)?;
    let away = voterless(world, 3).pop().unwrap();
    away.iter().for_each(|host| world.machines[*host].writer_speed = Some(250_000));
    let (cut, before) = (world.isolate(&away), snapshots(world));
    for round in 0..HEALED + 150 {
        world.write(
            0,
            vec![Upsert(1, 0), Pad(if round < HEALED { 20_000 } else { 0 })],
            Mode::Local,
        );
        if round < 100 {
            (0..4).for_each(|_| world.write(away[0], vec![Upsert(1, 1), Pad(8000)], Mode::Local));
        } else if round == HEALED {
            world.network.heal(cut);
            away.iter().for_each(|host| world.network.narrow_uplink(*host, 1_000_000));
        } else if round > HEALED + 5 && round % 6 == 0 {
            away[1..].iter().for_each(|host| world.write(*host, vec![Upsert(1, 2)], Mode::Local));
        }
        world.run(70 * MILLI)?;
    }
    world.run(5 * SECOND)?;
    assert!(!world.counts.contains_key("pull: log is gone"), "they need their snapshots");
    Ok(snapshots(world) - before)
}

/// The news of the merge must outrun the backlog, as it does on about half of the seeds.
#[test]
fn known_issue_nodes_that_were_never_away_merge_snapshots_when_a_region_returns() {
    assert!((0..20).any(|seed| merged_at_a_heal(seed).unwrap() > 10));
}
