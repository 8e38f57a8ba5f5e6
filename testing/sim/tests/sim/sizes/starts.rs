//! Many nodes start together: after a power cut, after a restart of every process, or as new members.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Mode, World};

use super::{Guard, by_seat, crowd};
use crate::stage::Outcome;

/// Every start is also a transaction, which all must get. So those are left out.
fn guard() -> Guard {
    Guard {
        each: 4,
        only: &["VersionVector", "Abridged", "Hold Hold", "Holding", "Sealable"],
        ..Guard::default()
    }
}

fn is_back(world: &mut World, host: Host) -> bool {
    world.answers(host) && world.staleness(host).is_some_and(|it| it < 3 * SECOND)
}

fn are_all_back(world: &mut World) -> bool {
    world.hosts().all(|host| is_back(world, host))
}

/// The hosts start in a random order, evenly over this time.
fn start_over(world: &mut World, mut hosts: Vec<Host>, time: Micros) -> Outcome {
    world.rng.shuffle(&mut hosts);
    let gap = time / hosts.len() as Micros;
    hosts.into_iter().try_for_each(|host| {
        world.boot(host);
        world.run(gap)
    })
}

/// Every node has just written, so that no two disks hold the same.
fn stop_all(world: &mut World, fate: fn(&mut World, Host)) -> Outcome {
    world.hosts().for_each(|host| world.write(host, vec![Upsert(1, host as i64)], Mode::Local));
    world.run(60 * MILLI)?;
    world.hosts().for_each(|host| fate(world, host));
    Ok(())
}

fn start_all(world: &mut World) -> Outcome {
    start_over(world, world.hosts().collect(), 2 * SECOND)?;
    world.run(10 * SECOND)?;
    assert!(are_all_back(world));
    Ok(())
}

#[test]
fn a_boot_of_all_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    guard().check_after(|world| stop_all(world, World::reboot), start_all)
}

#[test]
fn a_restart_of_all_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    guard().check_after(|world| stop_all(world, World::kill), start_all)
}

/// All boot but three voters.
fn boot_in_vain(world: &mut World) -> Outcome {
    let (voters, others) = by_seat(world);
    stop_all(world, World::reboot)?;
    start_over(world, [&voters[3..], &others].concat(), SECOND)
}

#[test]
fn booted_nodes_that_wait_for_voters_cost_the_same_at_twice_the_size() -> Outcome {
    Guard { only: &[], ..guard() }.check_after(boot_in_vain, |world| {
        world.run(20 * SECOND)?;
        assert!(!world.hosts().any(|host| world.answers(host)));
        Ok(())
    })
}

#[test]
fn many_joins_cost_a_node_the_same_at_twice_the_size() -> Outcome {
    guard().check(|world| {
        let joiners = meshrow_geo::regions()[..10].iter().flat_map(|it| [it; 2]);
        let joiners = Vec::from_iter(joiners.map(|region| world.add_machine(region)));
        start_over(world, joiners, SECOND)?;
        world.run(10 * SECOND)?;
        assert!(are_all_back(world));
        Ok(())
    })
}

fn boot_all(world: &mut World) -> Outcome {
    world.hosts().for_each(|host| world.boot(host));
    let limit = world.now() + 45 * SECOND;
    while !are_all_back(world) {
        assert!(world.now() < limit, "some node is not ready, or not fresh");
        world.run(SECOND)?;
    }
    Ok(())
}

#[test]
fn a_node_behind_a_thin_link_finishes_a_boot_of_all() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 10, 4)?;
    let thin = *by_seat(world).1.last().unwrap();
    world.network.share_link([thin].into(), 12_000, SECOND);
    world.run(5 * SECOND)?;
    assert!(is_back(world, thin), "its link is too thin");
    world.hosts().for_each(|host| world.reboot(host));
    boot_all(world)
}

/// Every voter's link takes seconds to carry one question from each node.
#[test]
fn a_fleet_whose_voters_are_slow_to_answer_finishes_a_boot_of_all() -> Outcome {
    let world = &mut crowd(meshrow_seeds::seed(0), 10, 5)?;
    stop_all(world, World::reboot)?;
    by_seat(world).0.iter().for_each(|it| world.network.share_link([*it].into(), 25_000, SECOND));
    boot_all(world)
}
