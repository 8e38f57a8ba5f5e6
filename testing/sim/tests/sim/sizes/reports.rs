//! Reports stay short, however many runs await a seal.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, World};

use super::{by_seat, crowd};
use crate::stage::{Outcome, Stage};

/// Restarts these hosts 100 ms apart. Gives the dependencies that this adds to a log, for each of them.
fn roll(world: &mut World, hosts: &[Host]) -> Outcome<usize> {
    let voter = by_seat(world).0[0];
    let before = world.disk(voter).log.len();
    for &host in hosts {
        world.kill(host);
        world.boot(host);
        world.run(100 * MILLI)?;
    }
    world.until("answering", |world| hosts.iter().all(|it| world.answers(*it)))?;
    world.run(8 * SECOND)?;
    let added = world.disk(voter).log.iter().skip(before);
    Ok(added.map(|txn| txn.deps().len()).sum::<usize>() / hosts.len())
}

#[test]
fn rolling_restarts_cost_the_same_however_long_a_member_is_away() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 4, 4)?;
    let others = by_seat(world).1;
    world.kill(others[0]);
    let logged = (0..16).map(|_| roll(world, &others[1..])).collect::<Outcome<Vec<_>>>()?;
    let [early, late] = [&logged[4..8], &logged[12..]].map(|it| it.iter().sum::<usize>());
    println!("{logged:?}");
    assert!(late < early * 5 / 4, "each restart logged this many dependencies: {logged:?}");
    world.settle().map(drop)
}

/// The longest frame of some kind that is sent during an event.
fn longest(
    world: &mut World,
    kind: fn(&Message) -> bool,
    event: impl FnOnce(&mut World) -> Outcome,
) -> Outcome<usize> {
    world.tap = Some(Vec::new());
    event(world)?;
    let frames = world.tap.take().into_iter().flatten().map(|(_, frame)| frame);
    let of_kind = frames.filter(|frame| kind(&Envelope::decode(frame).unwrap().message));
    Ok(of_kind.map(|frame| frame.len()).max().unwrap_or(0))
}

#[test]
fn known_issue_vectors_grow_with_restarts_while_a_member_is_away() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 4, 6)?;
    let others = by_seat(world).1;
    world.kill(others[0]);
    let is_whole = |it: &_| matches!(it, Message::VersionVector { .. });
    let is_abridged = |it: &_| matches!(it, Message::Abridged { .. });
    let round = |_| {
        let starting = longest(world, is_whole, |world| roll(world, &others[1..]).map(drop))?;
        Ok([starting, longest(world, is_abridged, |world| world.run(3 * SECOND))?])
    };
    let bytes = (0..8).map(round).collect::<Outcome<Vec<_>>>()?;
    println!("{bytes:?}");
    // Vectors are abridged by the sixth round.
    let ([starting, routine], restarts) = (bytes[5], 2 * others[1..].len());
    assert!(routine > 0 && bytes[7][1] >= routine + restarts, "{bytes:?}");
    assert!(bytes[7][0] >= starting + 8 * restarts, "{bytes:?}");
    Ok(())
}

#[test]
fn a_restart_logs_as_many_dependencies_at_twice_the_size() -> Outcome {
    let logged = |regions| {
        let world = &mut crowd(meshrow_seeds::seed(0), regions, 6)?;
        let others = by_seat(world).1;
        world.kill(others[0]);
        Ok([roll(world, &others[1..])?, roll(world, &others[1..])?])
    };
    let (small, large) = (logged(8)?, logged(16)?);
    println!("{small:?} {large:?}");
    assert!((0..2).all(|at| large[at] < small[at] * 3 / 2), "{large:?} against {small:?}");
    Ok(())
}

#[test]
fn no_report_leans_on_one_that_lies_behind_a_large_write() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 4, 6)?;
    let (voters, others) = by_seat(world);
    world.kill(others[0]);
    let start =
        |host: &Host| world.disk(*host).fleet_state.member(world.disk(*host).member)?.started;
    let writer = *world
        .living()
        .iter()
        .filter(|it| **it != others[0])
        .min_by_key(|it| start(it).map(|it| it.origin))
        .unwrap();
    world.write(writer, vec![Upsert(1, 0), Pad(600_000)], Mode::Local);
    world.run(3 * SECOND)?;
    let large = *world.history.writes.keys().last().unwrap();
    let restarted = Vec::from_iter(others[1..].iter().copied().filter(|it| *it != writer));
    roll(world, &restarted)?;
    roll(world, &restarted)?;
    let mut deps = world.disk(voters[0]).log.iter().flat_map(|txn| txn.deps());
    assert_eq!(deps.find(|dep| dep.origin == large.origin && dep.time >= large.time), None);
    Ok(())
}
