//! Random histories, merged with 0, 1 and 7 lanes. All three must end with the same rows and versions, and with the
//! rows that plain SQLite has after the same SQL.
//!
//! Thresholds are [lowered](meshrow_core::threshold), so that ten rows wake the lanes. That holds for the whole
//! process, so this is the only test here.

#[allow(unused, reason = "the other tests use the rest")]
#[path = "../store/node.rs"]
mod node;
mod sql;
mod world;

use std::collections::BTreeSet;

use fastrand::Rng;
use meshrow_core::threshold::{self, Path};

use crate::world::{EVERYTHING, World};

const EPISODES: usize = 8;

#[test]
fn rows_and_versions_are_the_same_with_any_number_of_lanes_and_equal_plain_sqlite() {
    let (seeds, mut reached) = (meshrow_seeds::range(0..24), BTreeSet::new());
    for seed in seeds.clone() {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        threshold::lower(if rng.bool() {
            &[Path::Sorting]
        } else {
            &[Path::Sorting, Path::Spilling]
        });
        let mut world = World::new(rng);
        (0..EPISODES).for_each(|_| world.episode());
        reached.extend(world.finish());
    }
    assert!(seeds.count() < 20 || EVERYTHING.iter().all(|it| reached.contains(it)), "{reached:?}");
}
