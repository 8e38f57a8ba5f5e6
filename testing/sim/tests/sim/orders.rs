//! An order to give way in a fork, whose giver is lost while it is being obeyed.

use meshrow_core::engine::State;
use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::World;

use crate::stage::{Outcome, Stage, play};

/// The host is cut off, and retires all the others by force.
pub fn fork_off(world: &mut World, host: Host) -> Outcome {
    let others =
        world.living().into_iter().filter(|it| *it != host).map(|it| world.disk(it).member);
    let others = Vec::from_iter(others);
    world.isolate(&[host]);
    let request = world.force(host);
    assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
    others.into_iter().try_for_each(|member| world.must_retire(host, member))
}

/// n0 orders n4 over, and is destroyed as soon as n4 has stopped answering.
fn order_and_vanish(world: &mut World) -> Outcome {
    world.heal();
    world.until("known", |world| world.hosts().all(|host| world.knows_of_a_fork(host)))?;
    world.retire(0, world.disk(4).member);
    world.just_until(|world| world.state(4) == Some(State::Expelled))?;
    world.destroy(0);
    Ok(())
}

/// In the second history the kept side retires that node, and gets far ahead, before they meet again.
#[test]
fn a_member_joins_the_kept_side_though_the_node_that_ordered_it_is_lost() {
    for is_late in [false, true] {
        play(5, |world| {
            let lost = world.disk(0).member;
            fork_off(world, 4)?;
            world.must_change_schema(0)?;
            let write = world.commit(4, Upsert(1, 7))?;
            order_and_vanish(world)?;
            if is_late {
                let cut = world.isolate(&[4]);
                world.must_retire(1, lost)?;
                (0..20).try_for_each(|_| world.must_change_schema(1))?;
                world.prune(1)?;
                world.network.heal(cut);
            }
            world.until("back", |world| world.answers(4))?;
            assert_eq!(world.disk(4).schema, world.disk(1).schema);
            assert!(world.disk(4).stranded.contains(&write));
            if is_late { Ok(()) } else { world.must_retire(1, lost) }
        });
    }
}

#[test]
fn a_member_whose_side_has_retired_nobody_finds_the_kept_side_too() {
    play(5, |world| {
        let lost = world.disk(0).member;
        world.isolate(&[4]);
        let request = world.force(4);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.must_change_schema(0)?;
        order_and_vanish(world)?;
        world.until("back", |world| world.answers(4))?;
        assert_eq!(world.disk(4).schema, world.disk(1).schema);
        world.must_retire(1, lost)
    });
}

#[test]
fn a_member_that_has_lost_the_node_that_ordered_it_joins_no_third_side() {
    play(7, |world| {
        world.run(20 * SECOND)?;
        let [lost, third, ordered] = [0, 3, 4].map(|host| world.disk(host).member);
        fork_off(world, 3)?;
        fork_off(world, 4)?;
        world.must_change_schema(0)?;
        order_and_vanish(world)?;
        let cut = world.isolate(&[3, 4]);
        world.run(60 * SECOND)?;
        assert_eq!(world.disk(4).member, ordered);
        world.network.heal(cut);
        world.until("back", |world| world.answers(4))?;
        assert_eq!(world.disk(4).schema, world.disk(1).schema);
        [lost, third].into_iter().try_for_each(|member| world.must_retire(1, member))
    });
}

/// Its seeds are the old addresses too, and the kept side has no reason to call a retired member.
#[test]
#[should_panic(expected = "not yet with the side that has moved")]
fn known_issue_an_ordered_member_does_not_find_a_kept_side_that_has_moved() {
    play(5, |world| {
        fork_off(world, 4)?;
        world.must_change_schema(0)?;
        world.heal();
        world.until("known", |world| world.hosts().all(|host| world.knows_of_a_fork(host)))?;
        world.retire(0, world.disk(4).member);
        world.just_until(|world| world.state(4) == Some(State::Expelled))?;
        for host in 0..4 {
            let moved = world.add_host();
            world.kill(host);
            world.renumber(host, moved);
        }
        world.heal();
        world.until("moved", |world| (5..9).all(|host| world.answers(host)))?;
        world.until("with the side that has moved", |world| world.answers(4))
    });
}
