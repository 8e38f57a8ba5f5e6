//! A large fleet under Larkspan's traffic, for lag and bytes.
//!
//! Real engines, schedules and transfers work over links with delays, caps and dialling times.
//! Tables are left out: a row only takes time, and a snapshot has only a size. Nothing crosses
//! between two places in less than their delay, so places run in parallel for that long at a time,
//! and a seed still decides everything.

mod bad_links;
mod gap;
mod gate;
mod history;
mod links;
mod node;
mod place;
pub mod plot;
mod report;
mod scenario;
mod snapshots;
mod writer;

use meshrow_core::ids::Micros;
use rayon::prelude::*;

pub use self::bad_links::BadLinks;
pub use self::gap::CatchUp;
use self::history::History;
use self::place::Place;
pub use self::report::Report;
use self::scenario::Script;
pub use self::scenario::{Scenario, Setup};

/// What all places share.
struct World {
    script: Script,
    history: History,
}

/// Runs one scenario to its end.
pub fn run(setup: &Setup) -> Report {
    let script = Script::new(setup);
    let world = World { history: History::new(&script), script };
    let (script, mut now) = (&world.script, 0);
    let mut places: Vec<_> =
        (0..script.places()).into_par_iter().map(|place| Place::new(place, &world)).collect();
    let step: Micros = script.shortest_crossing();
    while now < script.end() {
        if now >= script.turn() {
            world.history.end_gap();
        }
        now += step;
        places.par_iter_mut().for_each(|place| place.run_until(now - 1, &world));
        for from in 0..places.len() {
            for (at, to, event) in std::mem::take(&mut places[from].leaving) {
                places[script.place_of[to]].queue.at(at, (to, event));
            }
        }
    }
    Report::new(&world, &places)
}
