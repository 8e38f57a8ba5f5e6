//! Random transactions through two disks, judged by plain SQLite on the SQL as its client wrote it.
//!
//! Each seed [lowers](meshrow_core::threshold) some thresholds, so that ten rows take the paths of millions. That
//! holds for the whole process, so this program has only one test.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "../disk/host.rs"]
mod host;
mod model;
mod site;
mod sql;
mod world;

use fastrand::Rng;
use meshrow_core::threshold::{self, Path};

use crate::world::{Reached, World};

const EPISODES: usize = 4;

#[test]
fn transactions_do_what_plain_sqlite_does_in_the_order_of_their_commits() {
    let (seeds, mut reached) = (meshrow_seeds::range(0..160), Reached::default());
    for seed in seeds.clone() {
        let mut rng = Rng::with_seed(seed);
        // Writes seldom pass if every one of them is slow.
        let is_lowered = |path: &Path| rng.u8(..4) < if *path == Path::Slow { 1 } else { 3 };
        let lowered = Vec::from_iter(Path::ALL.into_iter().filter(is_lowered));
        println!("seed {seed} lowers {lowered:?}");
        threshold::lower(&lowered);
        let mut world = World::new(rng, lowered.contains(&Path::Slow), &mut reached);
        (0..EPISODES).for_each(|_| world.episode());
        world.finish();
    }
    assert!(seeds.count() < 100 || reached.is_everything(), "{reached:?}");
}
