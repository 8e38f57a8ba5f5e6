//! No node serves the whole fleet, whatever the sizes of the transactions.

use meshrow_core::engine::Lane;
use meshrow_core::ids::{HlcTimestamp, MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::world::Statement::{Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::jams::staging_failures;
use crate::stage::{Outcome, Stage};

const ORIGIN: usize = 5;
const MB: usize = 1_000_000;

/// Plays a history on a fleet whose uplinks carry this many bytes a second.
fn play((nodes, regions): (usize, usize), uplink: u64, history: impl Fn(&mut World) -> Outcome) {
    for seed in meshrow_seeds::seeds(0..2) {
        let places = meshrow_geo::regions()[..regions].iter().cycle().take(nodes);
        let trace = std::env::var("MESHROW_SIM_TRACE").map_or(0, |level| level.parse().unwrap());
        let mut world =
            World::new(seed, Settings { seeds: 3, trace, ..Settings::default() }, places);
        let mut all = || {
            world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
            world.run(10 * SECOND)?;
            world.hosts().for_each(|host| world.network.narrow_uplink(host, uplink));
            history(&mut world)
        };
        all().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// Writes `count` transactions of `bytes` each, `gap` apart, and gives the last.
fn write(
    world: &mut World,
    host: usize,
    count: usize,
    bytes: usize,
    gap: Micros,
) -> Outcome<HlcTimestamp> {
    let before = world.history.writes.len();
    for _ in 0..count {
        world.write(host, vec![Upsert(1, 0), Pad(bytes)], Mode::Local);
        world.run(gap)?;
    }
    world.until("written", |world| world.history.writes.len() == before + count)?;
    Ok(*world.history.writes.keys().next_back().unwrap())
}

/// Checks how soon every node has the write, and that no node sent more than `most` bytes abroad.
fn spreads(world: &mut World, last: HlcTimestamp, seconds: Micros, most: usize) -> Outcome {
    let began = world.now();
    world.until("spread", |world| {
        world.hosts().all(|host| world.disk(host).fleet_state.holds(last))
    })?;
    let (took, busiest) = (world.now() - began, *world.network.carried.values().max().unwrap());
    assert!(took < seconds * SECOND && busiest < most, "{took} µs, and {busiest} bytes");
    Ok(())
}

#[test]
fn a_transaction_too_large_to_push_is_passed_on_before_it_is_whole() {
    play((24, 24), 5 * MB as u64, |world| {
        let last = write(world, ORIGIN, 1, 16 * MB, MILLI)?;
        spreads(world, last, 25, 100 * MB)
    });
}

/// When each of two nodes shows a large write, the second behind a thin link, while a third goes on writing.
fn shown_at(world: &mut World, late_dies: bool) -> Outcome<[Micros; 2]> {
    let ([origin, late, early, light], mut shown) = ([0, 1, 2, 4], [0; 2]);
    let lost_before = staging_failures(world);
    world.network.narrow(late, 8 * MB as u64);
    world.commit(light, Upsert(2, 1))?;
    let (large, began) = (write(world, origin, 1, 5 * MB, MILLI)?, world.now());
    while world.now() < began + 3 * SECOND {
        world.history.tokens.forget_issued();
        world.write(light, vec![Upsert(2, 1)], Mode::Local);
        world.run(20 * MILLI)?;
        if late_dies && world.answers(late) && world.now() > began + 300 * MILLI {
            world.crash(late);
        }
        for (at, host) in shown.iter_mut().zip([early, late]).filter(|it| *it.0 == 0) {
            *at = if world.disk(host).fleet_state.holds(large) { world.now() - began } else { 0 };
        }
    }
    if staging_failures(world) > lost_before {
        // A node that loses its staged copy fetches it again, which takes longer than the others wait.
        assert!(late_dies || shown.iter().all(|at| *at > 0), "{shown:?} µs");
        if late_dies {
            world.until("shown", |world| world.disk(early).fleet_state.holds(large))?;
            world.boot(late);
            world.until("back", |world| world.disk(late).fleet_state.holds(large))?;
        }
        return shown_at(world, late_dies);
    }
    Ok(shown)
}

#[test]
fn nodes_show_a_large_transaction_together_but_wait_little_for_one_that_dies() {
    play((6, 2), 100 * MB as u64, |world| {
        // Nobody waits for a node that adds a stall of a second to its thin link's time.
        (world.settings.inflates_small_writes, world.settings.stalls_in_preparing) = (false, false);
        let [early, late] = shown_at(world, false)?;
        assert!(late > 500 * MILLI && early.abs_diff(late) < 150 * MILLI, "{early} and {late} µs");
        let [early, _] = shown_at(world, true)?;
        assert!((1..2 * SECOND).contains(&early), "{early} µs");
        Ok(())
    });
}

#[test]
fn nodes_wait_up_to_a_second_for_one_that_stalls_in_preparing_a_large_transaction() {
    // The node behind the thin link, the quick one, and a third. The first needs 0.6 s anyway.
    for (host, stall, is_together) in
        [(1, 200, true), (2, 900, true), (4, 900, true), (1, 900, false)]
    {
        play((6, 2), 100 * MB as u64, |world| {
            (world.settings.inflates_small_writes, world.settings.stalls_in_preparing) =
                (false, false);
            world.settings.slow_preparer = Some((host, stall * MILLI));
            let [early, late] = shown_at(world, false)?;
            // Those times count from up to 100 ms after the commit.
            let has_waited = (900 * MILLI..late).contains(&early);
            let is_right =
                if is_together { early.abs_diff(late) < 150 * MILLI } else { has_waited };
            assert!(early > 700 * MILLI && is_right, "n{host}: {early} and {late} µs");
            Ok(())
        });
    }
}

/// Some of the third node's writes count as large here, so they cannot pass the one that is kept back.
#[test]
fn a_node_keeps_no_large_transaction_back_while_another_origins_rows_wait_for_it() {
    play((6, 2), 100 * MB as u64, |world| {
        let [early, late] = shown_at(world, false)?;
        assert!(early > 0 && early + 150 * MILLI < late, "{early} and {late} µs");
        Ok(())
    });
}

#[test]
fn a_large_transaction_spreads_though_its_origin_and_partners_fail_meanwhile() {
    for pause in [300 * MILLI, 2 * SECOND, 4 * SECOND] {
        play((12, 4), 5 * MB as u64, |world| {
            let last = write(world, ORIGIN, 1, 16 * MB, pause)?;
            [ORIGIN, 2, 3].into_iter().for_each(|host| world.crash(host));
            let cut = world.isolate(&[4, 7]);
            world.run(3 * SECOND)?;
            [ORIGIN, 2, 3].into_iter().for_each(|host| world.boot(host));
            world.network.heal(cut);
            spreads(world, last, 30, 150 * MB)
        });
    }
}

#[test]
fn a_returning_regions_backlog_is_passed_on_by_those_who_have_pulled_it() {
    for shape in [(30, 30), (40, 8)] {
        play(shape, MB as u64, |world| {
            let region: Vec<_> = world.hosts().skip(ORIGIN).step_by(shape.1).collect();
            let cut = world.isolate(&region);
            let last = write(world, ORIGIN, 60, 50_000, 30 * MILLI)?;
            world.run(6 * SECOND)?;
            world.network.heal(cut);
            spreads(world, last, 25, 25 * MB)
        });
    }
}

#[test]
fn a_burst_of_any_size_of_transaction_is_copied_by_many_nodes() {
    for (count, bytes, uplink) in
        [(60, 200_000, 30 * MB), (100, 100_000, 4 * MB), (300, 20_000, 2 * MB)]
    {
        play((30, 30), uplink as u64, |world| {
            let last = write(world, ORIGIN, count, bytes, bytes as Micros / 5)?;
            spreads(world, last, 25, 120 * MB)
        });
    }
}

#[test]
fn little_is_pushed_towards_a_region_that_has_fallen_silent() {
    play((2, 2), 30 * MB as u64, |world| {
        world.commit(0, Upsert(1, 0))?;
        world.run(SECOND)?;
        world.isolate(&[1]);
        world.tap = Some(Vec::new());
        for _ in 0..750 {
            world.write(0, vec![Upsert(1, 0), Pad(4000)], Mode::Local);
            world.run(4 * MILLI)?;
        }
        let sent: usize = world.tap.take().unwrap().iter().map(|(_, frame)| frame.len()).sum();
        assert!(sent < 2 * MB, "{sent} bytes would wait in a queue, for 3 MB of writes");
        Ok(())
    });
}

/// The bytes that host 0 pushes for 2 MB of writes, which it makes before any ask can be overdue.
fn pushed_for_a_burst(world: &mut World) -> Outcome<usize> {
    pushed_for(world, 100, 20_000, MILLI)
}

fn pushed_for(world: &mut World, count: usize, bytes: usize, gap: Micros) -> Outcome<usize> {
    world.tap = Some(Vec::new());
    write(world, 0, count, bytes, gap)?;
    world.run(100 * MILLI)?;
    let frames = world.tap.take().unwrap().into_iter().map(|(_, frame)| frame);
    let is_push = |it: &[u8]| matches!(Envelope::decode(it).unwrap().message, Message::Overlay(_));
    Ok(frames.filter(|frame| is_push(frame)).map(|frame| frame.len()).sum())
}

#[test]
fn little_of_a_burst_is_pushed_over_a_link_that_was_cut_while_idle() {
    for idle in [3, 8] {
        play((2, 2), 30 * MB as u64, |world| {
            world.run(20 * SECOND)?;
            world.isolate(&[1]);
            world.run(idle * SECOND)?;
            let pushed = pushed_for_a_burst(world)?;
            assert!(pushed < 200_000, "{pushed} bytes would wait in a queue");
            Ok(())
        });
    }
}

/// Nothing shows the cut yet.
#[test]
fn a_burst_just_after_a_cut_is_queued_only_once() {
    play((3, 3), 30 * MB as u64, |world| {
        world.run(20 * SECOND)?;
        world.isolate(&[1]);
        world.run(SECOND)?;
        pushed_for_a_burst(world)?;
        world.run(5 * SECOND)?;
        let queued = world.network.sent_into_cuts;
        assert!(queued < 3 * MB, "{queued} bytes would wait in a queue, for 2 MB of writes");
        Ok(())
    });
}

#[test]
fn all_of_a_burst_is_pushed_over_a_link_that_was_cut_and_healed_while_idle() {
    play((2, 2), 30 * MB as u64, |world| {
        world.run(20 * SECOND)?;
        let cut = world.isolate(&[1]);
        world.run(3 * SECOND)?;
        world.network.heal(cut);
        world.run(3 * SECOND)?;
        let pushed = pushed_for_a_burst(world)?;
        assert!(pushed > 2 * MB, "only {pushed} bytes were pushed");
        // A burst crosses once. Lighter writes get their spare copies again too.
        world.run(10 * SECOND)?;
        let pushed = pushed_for(world, 100, 3000, 20 * MILLI)?;
        assert!(pushed > 600_000, "only {pushed} bytes went by two planes");
        Ok(())
    });
}

#[test]
fn every_write_crosses_links_that_work_one_way() {
    // The writer cannot hear, or one reader cannot send.
    for (silent, deaf) in [(&[1, 2][..], &[0][..]), (&[2], &[0, 1])] {
        for (lead, count, bytes) in [(1, 1, 300_000), (8, 1, 2 * MB), (0, 300, 4000)] {
            play((3, 3), 30 * MB as u64, |world| {
                // A node that cannot send could never ask again for fragments that its disk has
                // lost.
                world.settings.staging_failures = Some(0);
                world.commit(0, Upsert(1, 0))?;
                world.run(SECOND)?;
                let [from, to] = [silent, deaf].map(|hosts| hosts.iter().copied().collect());
                world.network.cut(from, to, false);
                write(world, 0, 1, 10, lead * SECOND)?;
                write(world, 0, count, bytes, 10 * MILLI)?;
                let last = write(world, 0, 1, 10, MILLI)?;
                spreads(world, last, 10, usize::MAX)
            });
        }
    }
}

#[test]
fn what_was_withheld_from_a_one_way_link_does_not_go_in_one_burst() {
    play((3, 3), 30 * MB as u64, |world| {
        world.commit(0, Upsert(1, 0))?;
        world.run(SECOND)?;
        world.network.cut([1, 2].into(), [0].into(), false);
        write(world, 0, 2, 10, 700 * MILLI)?;
        write(world, 0, 12, 500_000, 20 * MILLI)?;
        let last = write(world, 0, 1, 10, MILLI)?;
        for _ in 0..100 {
            world.tap = Some(Vec::new());
            world.run(100 * MILLI)?;
            let sent: usize = world.tap.take().unwrap().iter().map(|(_, frame)| frame.len()).sum();
            assert!(sent < 2 * MB, "{sent} bytes at once could overflow a peer's queue");
        }
        spreads(world, last, 1, usize::MAX)
    });
}

#[test]
fn a_pull_whose_answer_is_stuck_in_a_queue_is_not_repeated_in_full() {
    play((2, 2), 30 * MB as u64, |world| {
        let cut = world.isolate(&[1]);
        for _ in 0..200 {
            world.write(0, vec![Upsert(1, 0), Pad(4000)], Mode::Local);
            world.run(MILLI)?;
        }
        world.run(5 * SECOND)?;
        let last = world.commit(0, Upsert(1, 1))?;
        world.run(5 * SECOND)?;
        world.network.heal(cut);
        world.tap = Some(Vec::new());
        world.write(0, vec![Upsert(1, 2)], Mode::Local);
        let message = |frame: &[u8]| Envelope::decode(frame).unwrap().message;
        let has_asked = |world: &World| {
            world
                .tap
                .iter()
                .flatten()
                .any(|it| it.0 == 1 && matches!(message(&it.1), Message::Pull(_)))
        };
        world.just_until(has_asked)?;
        // Six seconds of other traffic get ahead of the answer.
        world.network.narrow(1, 250_000);
        world.network.queue((0, 1), Lane::Live, 1_500_000, world.now());
        world.until("caught up", |world| world.disk(1).fleet_state.holds(last))?;
        let frames = world.tap.take().unwrap().into_iter().map(|(_, frame)| frame);
        let pulled = frames.filter(|frame| matches!(message(frame), Message::Pulled(_)));
        let pulled: usize = pulled.map(|frame| frame.len()).sum();
        assert!(pulled < 1_400_000, "{pulled} bytes were pulled, for 0.8 MB");
        Ok(())
    });
}

/// The longest that a small write of `light` takes to reach `far`, until that has `large`.
fn worst_lag(
    world: &mut World,
    (light, far): (usize, usize),
    large: HlcTimestamp,
) -> Outcome<Micros> {
    let (mut unseen, mut worst) = (Vec::new(), 0);
    let limit = world.now() + 300 * SECOND;
    while !world.disk(far).fleet_state.holds(large) {
        assert!(world.now() < limit, "the large write never came");
        // Otherwise some of them would be made after the large write's token.
        world.history.tokens.forget_issued();
        unseen.push((world.now(), world.commit(light, Upsert(1, 1))?));
        world.run(200 * MILLI)?;
        unseen.retain(|(_, write)| !world.disk(far).fleet_state.holds(*write));
        worst = worst.max(unseen.first().map_or(0, |(at, _)| world.now() - at));
    }
    Ok(worst)
}

/// Gives the voter that seals, a light writer in its region, and a node behind a thin link.
fn seal_beside_thin_links(world: &mut World) -> Outcome<[usize; 3]> {
    let first = world.disk(0).fleet_state.voters()[0];
    let sealer = world.hosts().find(|host| world.disk(*host).member == first).unwrap();
    let (light, far) = ((sealer + 2) % 6, (sealer + 1) % 6);
    for _ in 0..3 {
        let (point, limit) =
            (world.disk(light).fleet_state.prune_point(), world.now() + 120 * SECOND);
        while world.disk(light).fleet_state.prune_point() == point {
            assert!(world.now() < limit, "no seal passed");
            world.commit(light, Upsert(1, 1))?;
            world.run(200 * MILLI)?;
        }
    }
    world.hosts().for_each(|host| world.network.narrow(host, MB as u64));
    (0..3).for_each(|at| world.network.widen((sealer + 2 * at) % 6));
    Ok([sealer, light, far])
}

#[test]
fn a_large_write_holds_up_no_other_node_through_a_seal_or_a_restart() {
    for restarts in [false, true] {
        play((6, 2), MB as u64, |world| {
            let [sealer, light, far] = seal_beside_thin_links(world)?;
            let large = write(world, sealer, 1, 16 * MB, MILLI)?;
            if restarts {
                world.until("nearby", |world| world.disk(light).fleet_state.holds(large))?;
                world.crash(sealer);
                world.boot(sealer);
            }
            let worst = worst_lag(world, (light, far), large)?;
            assert!(worst < 3 * SECOND, "a small write took {worst} µs");
            Ok(())
        });
    }
}

#[test]
fn a_load_of_shorter_writes_holds_up_no_other_node_through_a_seal() {
    play((6, 2), MB as u64, |world| {
        let [sealer, light, far] = seal_beside_thin_links(world)?;
        let last = write(world, sealer, 320, 50_000, MILLI)?;
        let worst = worst_lag(world, (light, far), last)?;
        assert!(worst < 3 * SECOND, "a small write took {worst} µs");
        Ok(())
    });
}

#[test]
fn a_large_write_during_its_nodes_vote_on_a_seal_holds_up_no_other_node() {
    play((6, 2), MB as u64, |world| {
        let [sealer, light, far] = seal_beside_thin_links(world)?;
        world.commit(light, Upsert(1, 1))?;
        world.run(SECOND)?;
        world.tap = Some(Vec::new());
        let is_vote = |frame: &[u8]| {
            matches!(Envelope::decode(frame).unwrap().message, Message::Consensus { .. })
        };
        world.just_until(|world| {
            world.tap.iter().flatten().any(|it| it.0 == sealer && is_vote(&it.1))
        })?;
        world.tap = None;
        let large = write(world, sealer, 1, 16 * MB, MILLI)?;
        let worst = worst_lag(world, (light, far), large)?;
        assert!(worst < 3 * SECOND, "a small write took {worst} µs");
        Ok(())
    });
}

#[test]
fn a_write_that_a_node_has_no_room_for_holds_up_no_other_origin_through_a_seal() {
    play((6, 2), 100 * MB as u64, |world| {
        let [sealer, light, short] = seal_beside_thin_links(world)?;
        let cut = world.isolate(&[short]);
        let wide = write(world, sealer, 1, MB / 10, MILLI)?;
        world.machines[short].unappliable = Some(wide);
        world.network.heal(cut);
        for _ in 0..6 {
            world.history.tokens.forget_issued();
            let small = world.commit(light, Upsert(2, 1))?;
            world.run(3 * SECOND)?;
            assert!(world.disk(short).fleet_state.holds(small), "a small write waits");
        }
        assert!(!world.disk(short).fleet_state.holds(wide));
        Ok(())
    });
}

/// A seal that closes a run takes it out of summaries, as if the peers had none of it.
#[test]
fn a_node_that_gets_decrees_late_prunes_although_their_publishers_long_write_is_sealed() {
    for cut_after in 0..12 {
        play((6, 2), 100 * MB as u64, |world| {
            let [sealer, _, late] = seal_beside_thin_links(world)?;
            write(world, sealer, 1, MB / 10, SECOND)?;
            world.kill(sealer);
            world.boot(sealer);
            world.until("answering", |world| world.answers(sealer))?;
            world.run(cut_after * SECOND)?;
            world.isolate(&[late]);
            world.change_schema(sealer);
            world.run(4 * SECOND)?;
            world.settle().map(drop)
        });
    }
}

#[test]
fn known_issue_a_backlog_that_takes_a_link_twelve_seconds_reaches_many_regions_late() {
    let overdue = std::cell::Cell::new(0);
    play((30, 30), 250_000, |world| {
        let cut = world.isolate(&[ORIGIN]);
        let last = write(world, ORIGIN, 60, 50_000, 30 * MILLI)?;
        world.run(6 * SECOND)?;
        world.network.heal(cut);
        let lacking = |world: &World| {
            world.hosts().filter(|host| !world.disk(*host).fleet_state.holds(last)).count()
        };
        world.run(30 * SECOND)?;
        assert!(lacking(world) > 0);
        // On one seed in twenty, the last few take over a minute.
        world.run(30 * SECOND)?;
        assert!(lacking(world) <= 5, "{} nodes lack it", lacking(world));
        overdue.set(overdue.get() + usize::from(lacking(world) > 0));
        world.until("spread", |world| lacking(world) == 0)
    });
    assert!(overdue.get() <= meshrow_seeds::seeds(0..2).count().div_ceil(4), "{overdue:?}");
}

/// A node has no room for a voter's short write. Then that voter does `next`, and another node writes.
fn write_beside_a_node_without_room(next: impl Fn(&mut World, usize) -> Outcome) {
    play((6, 2), 100 * MB as u64, |world| {
        let [sealer, light, short] = seal_beside_thin_links(world)?;
        let cut = world.isolate(&[short]);
        let wide = write(world, sealer, 1, 1000, MILLI)?;
        world.machines[short].unappliable = Some(wide);
        world.network.heal(cut);
        next(world, sealer)?;
        for _ in 0..20 {
            world.history.tokens.forget_issued();
            let small = world.commit(light, Upsert(1, 1))?;
            world.run(3 * SECOND)?;
            assert!(world.disk(short).fleet_state.holds(small), "a small write waits");
        }
        assert!(!world.disk(short).fleet_state.holds(wide));
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a small write waits")]
fn known_issue_a_seal_behind_a_short_write_that_a_node_has_no_room_for_holds_up_other_origins() {
    write_beside_a_node_without_room(|_, _| Ok(()));
}

#[test]
#[should_panic(expected = "a small write waits")]
fn known_issue_a_schema_change_behind_a_write_that_a_node_has_no_room_for_holds_up_other_origins() {
    write_beside_a_node_without_room(|world, voter| world.must_change_schema(voter));
}
