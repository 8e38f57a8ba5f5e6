//! Members die, are cut off, return, or are ill.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_core::overlay;
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::World;

use super::{all_but, regions, starve};
use crate::sizes::{Guard, by_seat, crowd};
use crate::stage::Outcome;

fn voterless(world: &World, count: usize) -> Vec<Host> {
    regions(world, Guard::default().each)[..count].concat()
}

fn cut_off(world: &mut World, count: usize) -> Outcome {
    world.isolate(&voterless(world, count));
    world.run(15 * SECOND)
}

fn heal(world: &mut World) -> Outcome {
    world.network.heal_all();
    world.run(15 * SECOND)
}

fn third(world: &World) -> usize {
    world.machines.len() / Guard::default().each / 3
}

#[test]
fn a_death_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check(|world| {
        world.kill(voterless(world, 1)[0]);
        world.run(15 * SECOND)
    })
}

#[test]
fn a_regions_cut_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check(|world| cut_off(world, 1))
}

/// A node must try each of the dead once, to know that it cannot reach them itself.
#[test]
fn a_thirds_cut_costs_a_node_the_same_at_twice_the_size_but_for_a_try_of_each() -> Outcome {
    Guard::default().check(|world| {
        let away = voterless(world, third(world));
        cut_off(world, third(world))?;
        world.network.dials.iter_mut().for_each(|it| it.retain(|(_, to)| !away.contains(to)));
        // A try is four pings.
        let mut free = vec![4 * away.len(); world.machines.len()];
        world.tap.as_mut().unwrap().retain(|(from, frame)| {
            let message = Envelope::decode(frame).unwrap().message;
            let is_free =
                matches!(message, Message::Overlay(overlay::Message::Ping(_))) && free[*from] > 0;
            free[*from] -= usize::from(is_free);
            !is_free
        });
        Ok(())
    })
}

#[test]
fn a_regions_return_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check_after(|world| cut_off(world, 1), heal)
}

#[test]
fn a_thirds_return_costs_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check_after(|world| cut_off(world, third(world)), heal)
}

#[test]
fn a_node_that_returns_does_not_dial_most_of_its_side() -> Outcome {
    for seed in meshrow_seeds::seeds(0..4) {
        let world = &mut crowd(seed, 20, Guard::default().each)?;
        let away = voterless(world, third(world));
        cut_off(world, third(world))?;
        world.network.dials = Some(Default::default());
        heal(world)?;
        let dials = world.network.dials.take().unwrap();
        let dialled = |from: &Host| away.iter().filter(|to| dials.contains(&(*from, **to))).count();
        let most = away.iter().map(dialled).max().unwrap();
        println!("the busiest dials {most} of {}", away.len());
        assert!(2 * most < away.len());
    }
    Ok(())
}

#[test]
fn nodes_without_far_links_cost_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check(|world| {
        let home = voterless(world, 1);
        let abroad = all_but(world, &home).into_iter().collect();
        world.network.cut(home[..4].iter().copied().collect(), abroad, true);
        world.run(20 * SECOND)
    })
}

#[test]
fn a_starved_head_and_voter_cost_a_node_the_same_at_twice_the_size() -> Outcome {
    Guard::default().check(|world| {
        let starved = [voterless(world, 1)[0], by_seat(world).0[0]];
        starve(world, &starved, 1700 * MILLI, 21 * SECOND)?;
        let dials = world.network.dials.iter().flatten().filter(|it| it.0 == starved[1]).count();
        assert!(dials < world.machines.len() / 2, "the voter calls {dials} members");
        Ok(())
    })
}
