//! Random transactions through two disks, judged by plain SQLite on the SQL as its client wrote it.
//!
//! Each seed [lowers](meshrow_core::threshold) some thresholds, so that ten rows take the paths of millions. That
//! holds for the whole process, so each seed runs in a process of its own.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "../disk/host.rs"]
mod host;
mod model;
mod site;
mod sql;
mod world;

use std::collections::BTreeSet;
use std::process::Command;

use fastrand::Rng;
use meshrow_core::threshold::{self, Path};
use rayon::prelude::*;

use crate::world::{Reached, World};

const EPISODES: usize = 4;
/// In these the peer writes what the slow write uses, and the node's own writes then rest on that.
const CROWDED_EPISODES: usize = 3;
const SEEDS_AT_ONCE: usize = 4;

#[test]
fn transactions_do_what_plain_sqlite_does_in_the_order_of_their_commits() {
    let seeds = meshrow_seeds::range(0..160);
    if seeds.end == seeds.start + 1 {
        return play(seeds.start);
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(SEEDS_AT_ONCE).build().unwrap();
    let runs = seeds.clone().par_bridge().panic_fuse().flat_map_iter(play_apart);
    let reached: BTreeSet<_> = pool.install(|| runs.collect());
    let is_everything = Reached::default().counts().iter().all(|(it, _)| reached.contains(*it));
    assert!(seeds.count() < 100 || is_everything, "{reached:?}");
}

/// Plays a seed in a new process, and gives the names of what it reached.
fn play_apart(seed: u64) -> Vec<String> {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("--nocapture").env("TEST_SEEDS", format!("{seed}..{}", seed + 1));
    let output = command.output().unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{out}{errors}");
    out.lines().filter_map(|line| line.strip_prefix("reached ")).map(String::from).collect()
}

fn play(seed: u64) {
    let (mut rng, mut reached) = (Rng::with_seed(seed), Reached::default());
    // Writes seldom pass if every one of them is slow.
    let is_lowered = |path: &Path| rng.u8(..4) < if *path == Path::Slow { 1 } else { 3 };
    let lowered = Vec::from_iter(Path::ALL.into_iter().filter(is_lowered));
    println!("seed {seed} lowers {lowered:?}");
    threshold::lower(&lowered);
    let mut world = World::new(rng, lowered.contains(&Path::Slow), &mut reached);
    (0..EPISODES).for_each(|_| world.episode());
    world.crowd();
    (0..CROWDED_EPISODES).for_each(|_| world.episode());
    world.finish();
    for (name, _) in reached.counts().into_iter().filter(|(_, count)| *count > 0) {
        println!("reached {name}");
    }
}
