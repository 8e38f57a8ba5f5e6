//! A node that is behind gains at the speed of its link, whatever the sizes of the transactions.

use meshrow_core::ids::{HlcTimestamp, MILLI, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::world::Statement::{Delete, Pad, Upsert};
use meshrow_sim::world::{Mode, Settings, World};

use crate::stage::{Outcome, SEEDS, Stage, play, play_seed, play_with};

const MISSED_BYTES: usize = 3_000_000;

pub fn staging_failures(world: &World) -> usize {
    world.counts.get("pieces: staging failed").map_or(0, |count| *count as usize)
}

#[test]
fn a_node_that_returns_on_a_thin_link_uses_all_of_it_and_pulls_nothing_twice() {
    let mixes: [&[usize]; 4] = [&[10_000], &[70_000, 0], &[0, 500, 1_200_000], &[66_000]];
    for (sizes, bytes_per_second) in mixes.into_iter().zip([250_000, 60_000, 125_000, 12_500_000]) {
        play(3, |world| {
            let cut = world.isolate(&[2]);
            let largest = sizes.iter().max().unwrap();
            let (mut sizes, mut missed) = (sizes.iter().cycle(), 0);
            while missed < MISSED_BYTES {
                let pad = *sizes.next().unwrap();
                world.write(0, vec![Upsert(1, 0), Pad(pad)], Mode::Local);
                world.run(MILLI)?;
                missed += pad;
            }
            world.run(SECOND)?;
            let last = world.commit(0, Upsert(1, 1))?;
            world.run(5 * SECOND)?;

            world.network.narrow(2, bytes_per_second);
            world.network.heal(cut);
            world.tap = Some(Vec::new());
            let (healed, failed_before) = (world.now(), staging_failures(world));
            world.until("caught up", |world| world.disk(2).fleet_state.holds(last))?;

            // Now and then the simulated disk loses a transaction's staged fragments.
            missed += (staging_failures(world) - failed_before) * largest;
            let (took, limit) = (world.now() - healed, missed as u64 * SECOND / bytes_per_second);
            assert!(took < limit + limit / 10 + 3 * SECOND, "{took} µs, for a limit of {limit}");
            let is_pulled = |frame: &[u8]| {
                matches!(Envelope::decode(frame).unwrap().message, Message::Pulled(_))
            };
            let frames = world.tap.take().unwrap().into_iter().map(|(_, frame)| frame);
            let pulled: usize = frames.filter(|frame| is_pulled(frame)).map(|it| it.len()).sum();
            assert!(pulled < missed + missed / 20, "{pulled} bytes were pulled, for {missed}");
            Ok(())
        });
    }
}

/// Cuts the fleet in two, and has each side write `bytes`, which is too little to call for a
/// snapshot by its size. Gives each side's last write, once the cut has healed.
fn write_apart(world: &mut World, bytes: usize, each: usize) -> Outcome<[HlcTimestamp; 2]> {
    let cut = world.isolate(&[0, 1]);
    for _ in 0..bytes / each {
        for host in [0, 2] {
            world.write(host, vec![Upsert(1, 0), Pad(each)], Mode::Local);
        }
        world.run(10 * MILLI)?;
    }
    let last = [world.commit(0, Upsert(1, 1))?, world.commit(2, Upsert(1, 2))?];
    world.run(6 * SECOND)?;
    world.network.heal(cut);
    Ok(last)
}

fn holds_all(world: &World, writes: [HlcTimestamp; 2]) -> bool {
    world.hosts().all(|host| writes.iter().all(|write| world.disk(host).fleet_state.holds(*write)))
}

pub fn snapshots(world: &World) -> u64 {
    let installs = ["changes", "merged with own changes", "taken whole"];
    installs.iter().filter_map(|it| world.counts.get(format!("snapshot: {it}").as_str())).sum()
}

#[test]
fn nodes_that_replay_slowly_converge_in_time_and_quick_ones_take_no_snapshot() {
    for (speed, each) in [(250_000, 20_000), (250_000, 600_000), (2_000_000, 20_000)] {
        play(4, |world| {
            let (last, before) = (write_apart(world, 12_000_000, each)?, snapshots(world));
            world.machines.iter_mut().for_each(|machine| machine.writer_speed = Some(speed));
            let healed = world.now();
            world.until("caught up", |world| holds_all(world, last))?;
            assert!(world.now() - healed < 30 * SECOND, "it took {} µs", world.now() - healed);
            assert_eq!(snapshots(world) > before, speed < 1_000_000);
            Ok(())
        });
    }
}

#[test]
fn peers_that_leave_a_nodes_writes_to_a_snapshot_do_not_slow_its_clients() {
    let settings =
        Settings { transfer: 8 * SECOND, inflates_small_writes: false, ..Settings::default() };
    let merges = std::cell::Cell::new(0);
    play_with(4, &settings, |world| {
        // Both sides write for a tenth of a second.
        let step = |world: &mut World| {
            for _ in 0..5 {
                for host in [0, 2] {
                    world.write(host, vec![Upsert(1, host as i64), Pad(20_000)], Mode::Local);
                }
                world.run(20 * MILLI)?;
            }
            Outcome::Ok(world.is_slowed(0) || world.is_slowed(2))
        };
        let (cut, before) = (world.isolate(&[0, 1]), snapshots(world));
        (0..70).try_for_each(|_| step(world).map(drop))?;
        world.network.heal(cut);
        for tenth in 0..20 {
            assert!(!step(world)?, "slowed {tenth} tenths of a second after the heal");
        }
        world.run(10 * SECOND)?;
        merges.set(merges.get() + snapshots(world) - before);
        Ok(())
    });
    assert!(merges.get() > 0);
}

fn replays_large_writes(writer: u64, link: u64) {
    replays_bursts(&[6; 4], writer, link);
}

/// Each burst is that many writes of 9 MB. The speeds are in MB a second.
fn replays_bursts(bursts: &[usize], writer: u64, link: u64) {
    play(2, |world| {
        world.machines.iter_mut().for_each(|it| it.writer_speed = Some(writer * 1_000_000));
        world.network.narrow(1, link * 1_000_000);
        world.commit(0, Upsert(1, 0))?;
        let before = snapshots(world);
        for &writes in bursts {
            let written = world.history.writes.len() + writes;
            (0..writes)
                .for_each(|_| world.write(0, vec![Upsert(1, 0), Pad(9_000_000)], Mode::Local));
            world.until("written", |world| world.history.writes.len() == written)?;
            let last = *world.history.writes.keys().next_back().unwrap();
            world.until("caught up", |world| world.disk(1).fleet_state.holds(last))?;
        }
        assert_eq!(snapshots(world), before, "a connected peer took a snapshot");
        Ok(())
    });
}

#[test]
fn a_connected_peer_takes_no_snapshot_for_large_writes_that_fit_into_a_log() {
    replays_large_writes(30, 30);
}

#[test]
fn a_connected_peer_takes_no_snapshot_because_its_writer_is_too_quick_to_be_timed() {
    replays_large_writes(200, 60);
    replays_large_writes(200, 100);
}

#[test]
fn a_peer_does_not_take_a_link_that_pushes_have_filled_for_a_slow_one() {
    replays_large_writes(60, 20);
}

#[test]
fn a_connected_peer_takes_no_snapshot_for_99_mb_in_one_burst() {
    for (writer, link) in [(30, 30), (60, 20), (200, 60), (30, 1000), (200, 1000)] {
        replays_bursts(&[11], writer, link);
    }
}

/// Has the first node write 2 MB a second.
fn burst(world: &mut World, seconds: u64) -> Outcome {
    (0..seconds * 100).try_for_each(|_| {
        world.write(0, vec![Upsert(1, 0), Pad(20_000)], Mode::Local);
        world.run(10 * MILLI)
    })
}

#[test]
fn a_node_that_a_burst_has_overrun_replays_it_flat_out_unless_that_would_end_too_late() {
    for (speed_after, limit) in [(2_500_000, 11 * SECOND), (500_000, 30 * SECOND)] {
        play(3, |world| {
            let before = snapshots(world);
            world.machines[2].writer_speed = Some(500_000);
            burst(world, 15)?;
            world.machines[2].writer_speed = Some(speed_after);
            let (last, ended) = (world.commit(0, Upsert(1, 1))?, world.now());
            world.until("caught up", |world| world.disk(2).fleet_state.holds(last))?;
            assert!(world.now() - ended < limit, "it took {} µs", world.now() - ended);
            assert_eq!(snapshots(world) > before, speed_after < 1_000_000);
            Ok(())
        });
    }
}

#[test]
fn an_overrun_node_takes_no_snapshot_because_its_neighbours_have() {
    let settings = Settings { log_travels_with_snapshot: false, ..Settings::default() };
    let history = |world: &mut World, is_staged: &mut bool| {
        let (returning, slow) = (1..4, 6);
        world.machines[slow].writer_speed = Some(500_000);
        returning.clone().for_each(|host| world.crash(host));
        burst(world, 10)?;
        returning.clone().for_each(|host| world.boot(host));
        burst(world, 5)?;
        world.machines[slow].writer_speed = Some(2_500_000);
        let last = world.commit(0, Upsert(1, 1))?;
        world.until("caught up", |world| holds_all(world, [last; 2]))?;
        let has_merged = |host| world.disk(host).log.len() < 1500;
        assert!(!has_merged(slow));
        *is_staged = returning.clone().any(has_merged);
        Ok(())
    };
    // For about one seed in a hundred, all three rightly catch up by a replay.
    let staged = (0..=SEEDS).filter(|&seed| {
        let mut is_staged = false;
        play_seed(seed, 7, &settings, |world| history(world, &mut is_staged));
        is_staged
    });
    assert!(staged.count() as u64 >= SEEDS);
}

#[test]
fn a_replay_that_is_still_late_asks_for_a_snapshot_again() {
    asks_again(100_000);
}

/// Its writer is so slow that it pulls nothing more, so no answer reminds it how much is left.
#[test]
fn a_late_replay_asks_for_a_snapshot_again_with_no_further_answer() {
    asks_again(20_000);
}

fn asks_again(writer_speed: u64) {
    let failures = |world: &World| world.counts.get("snapshot: failed").copied();
    play(3, |world| {
        let (last, before) = (write_apart(world, 12_000_000, 20_000)?, failures(world));
        world.machines[2].writer_speed = Some(writer_speed);
        world.network.loses_snapshots = true;
        world.until("refused", |world| failures(world) > before)?;
        world.network.loses_snapshots = false;
        world.run(15 * SECOND)?;
        assert!(holds_all(world, last));
        Ok(())
    });
}

#[test]
fn one_summary_is_enough_for_a_whole_run_of_pulls() {
    play(2, |world| {
        world.crash(1);
        for _ in 0..400 {
            world.write(0, vec![Upsert(1, 0), Pad(10_000)], Mode::Local);
            world.run(MILLI)?;
        }
        world.run(5 * SECOND)?;
        world.tap = Some(Vec::new());
        world.boot(1);
        world.run(100 * MILLI)?;
        let sent: usize = world.tap.take().unwrap().iter().map(|(_, frame)| frame.len()).sum();
        assert!(sent > 4_000_000, "only {sent} bytes had come");
        Ok(())
    });
}

/// Its peers last heard from it while it was starting, and take no snapshot of such a node.
#[test]
fn a_gap_that_only_a_restarted_node_holds_and_no_log_has_is_soon_filled() {
    play_with(3, &Settings { log_limit: 5, ..Settings::default() }, |world| {
        let cut = world.isolate(&[0]);
        for key in 0..10 {
            world.commit(0, Upsert(1, key))?;
        }
        world.crash(0);
        world.run(2 * SECOND)?;
        world.network.heal(cut);
        world.start(0)?;
        world.tap = Some(Vec::new());
        world.run(900 * MILLI)?;
        let sent = world.tap.take().unwrap();
        let is_transfer =
            |frame| matches!(Envelope::decode(frame).unwrap().message, Message::Host(..));
        assert!(
            [1, 2].iter().all(|peer| sent.iter().any(|it| it.0 == *peer && is_transfer(&it.1)))
        );
        Ok(())
    });
}

/// The running nodes have missed a seal, and no log reaches back to where the other side is.
#[test]
fn a_starting_node_and_a_running_one_do_not_wait_for_each_others_snapshot() {
    start_beside_an_unsealed_donor(|_, _| Ok(()));
}

/// After a transfer of changes has broken off it asks for pages, which this donor cannot give it.
#[test]
fn a_node_that_refuses_an_unsealed_donors_pages_takes_its_changes_in_the_same_search() {
    let failures = |world: &World| world.counts.get("snapshot: failed").copied();
    start_beside_an_unsealed_donor(|world, host| {
        let begun = |world: &World| world.counts.get("snapshot: begun").copied();
        let before = (begun(world), failures(world));
        world.just_until(|world| begun(world) > before.0)?;
        world.network.loses_snapshots = true;
        world.just_until(|world| failures(world) > before.1)?;
        world.network.loses_snapshots = false;
        let before = failures(world);
        assert!(!world.answers(host));
        world.until("answering", |world| world.answers(host))?;
        assert_eq!(failures(world), before);
        Ok(())
    });
}

/// `meanwhile` gets the node that has just booted.
fn start_beside_an_unsealed_donor(meanwhile: impl Fn(&mut World, usize) -> Outcome) {
    play_with(3, &Settings { log_limit: 5, ..Settings::default() }, |world| {
        world.run(10 * SECOND)?;
        world.commit(0, Upsert(1, 0))?;
        let delete = world.commit(0, Delete(1, 0))?;
        // The seal waits for the report of the last node to settle.
        let has_settled = |world: &World, host| {
            let disk = world.disk(host);
            disk.fleet_state.member(disk.member).unwrap().report().settled >= delete.time
        };
        let unsettled =
            |world: &World| Vec::from_iter((0..3).filter(|it| !has_settled(world, *it)));
        world.just_until(|world| unsettled(world).len() == 1)?;
        let apart = unsettled(world)[0];
        let sealed = [1, 2].map(|step| (apart + step) % 3);
        world.just_until(|world| has_settled(world, apart))?;
        let deaf = world.network.cut(sealed.into(), [apart].into(), false);
        world.until("sealed", |world| {
            world.disk(sealed[0]).fleet_state.prune_point() >= delete.time
        })?;
        assert!(world.disk(apart).fleet_state.prune_point() < delete.time);
        let cut = world.isolate(&[apart]);
        let mut writes = Vec::new();
        for key in 1..20 {
            writes.extend([
                world.commit(apart, Upsert(1, key))?,
                world.commit(sealed[0], Upsert(1, -key))?,
            ]);
        }
        sealed.into_iter().for_each(|host| world.crash(host));
        [deaf, cut].into_iter().for_each(|it| world.network.heal(it));
        world.boot(sealed[0]);
        meanwhile(world, sealed[0])?;
        world.until("merged", |world| {
            let has_all = |host| writes.iter().all(|it| world.disk(host).fleet_state.holds(*it));
            has_all(apart) && has_all(sealed[0]) && world.answers(sealed[0])
        })
    });
}

#[test]
fn a_thin_link_carries_a_small_snapshot_in_place_of_a_long_log() {
    play(4, |world| {
        let last = write_apart(world, 12_000_000, 20_000)?;
        world.hosts().for_each(|host| world.network.narrow(host, 300_000));
        let healed = world.now();
        world.until("caught up", |world| holds_all(world, last))?;
        assert!(world.now() - healed < 30 * SECOND, "it took {} µs", world.now() - healed);
        Ok(())
    });
}

#[test]
fn an_empty_node_that_needs_a_snapshot_pulls_nothing_for_the_pushes_that_reach_it() {
    play(2, |world| {
        world.commit(0, Upsert(1, 1))?;
        world.prune(0)?;
        world.wipe(1);
        world.network.weather.loss = 0.3;
        world.tap = Some(Vec::new());
        world.boot(1);
        while world.disk(1).fleet_state.is_empty() {
            world.commit(0, Upsert(1, 1))?;
            let mut sent = world.tap.replace(Vec::new()).unwrap().into_iter();
            let is_pull =
                |frame: &[u8]| matches!(Envelope::decode(frame).unwrap().message, Message::Pull(_));
            let has_pulled = sent.any(|(from, frame)| from == 1 && is_pull(&frame));
            assert!(!has_pulled || !world.disk(1).fleet_state.is_empty() && snapshots(world) > 0);
        }
        Ok(())
    });
}
