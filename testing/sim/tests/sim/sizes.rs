//! Plays an event in two fleets, one twice the size of the other, and compares what their nodes send.
//!
//! A node's frames and dials must stay level, but for a relay in each new region, and its bytes may at
//! most double. Each family of events has a file. Run a test with `--no-capture` to see the costs,
//! and which messages make them up.

mod calm;
mod cost;
mod freshness;
mod reports;
mod starts;

use meshrow_core::ids::SECOND;
use meshrow_sim::network::Host;
use meshrow_sim::world::{Settings, World};

use self::cost::Bill;
use crate::stage::{Outcome, Stage};

/// By how much a count that should be level may differ by chance.
const CHANCE: f64 = 1.25;
/// So few more say nothing about growth.
const FEW_FRAMES: usize = 10;
const FEW_BYTES: usize = 1000;

/// The smaller fleet. The larger has twice the regions.
#[derive(Clone, Copy)]
pub struct Guard {
    pub regions: usize,
    /// The nodes in a region.
    pub each: usize,
    pub seed: u64,
    /// If it names any, only these kinds of message count, and no dials.
    pub only: &'static [&'static str],
}

impl Default for Guard {
    fn default() -> Self {
        Self { regions: 10, each: 6, seed: meshrow_seeds::seed(0), only: &[] }
    }
}

impl Guard {
    /// Fails if `event` costs a node too much more in the larger fleet.
    pub fn check(self, event: impl Fn(&mut World) -> Outcome) -> Outcome {
        self.check_after(|_| Ok(()), event)
    }

    /// The same, after `prelude` has played at no cost.
    pub fn check_after(
        self,
        prelude: impl Fn(&mut World) -> Outcome,
        event: impl Fn(&mut World) -> Outcome,
    ) -> Outcome {
        let excesses = self.excesses(prelude, event)?;
        assert!(excesses.is_empty(), "seed {}: {excesses:#?}", self.seed);
        Ok(())
    }

    /// The costs that grow too fast, such as "median node: 40 dials against 20".
    pub fn excesses(
        self,
        prelude: impl Fn(&mut World) -> Outcome,
        event: impl Fn(&mut World) -> Outcome,
    ) -> Outcome<Vec<String>> {
        let bill = |regions| {
            let world = &mut crowd(self.seed, regions, self.each)?;
            prelude(world)?;
            Bill::of(world, self.only, &event).inspect(|bill| println!("{bill}"))
        };
        let (small, large) = (bill(self.regions)?, bill(2 * self.regions)?);
        // A voter serves one node of each region, so it may do twice as much of everything.
        let roles = [
            ("median node", small.median, large.median, 1.0),
            ("busiest node", small.busiest, large.busiest, 1.0),
            ("busiest voter", small.voter, large.voter, 2.0),
        ];
        let mut excesses = Vec::new();
        for (role, small, large, allowance) in roles {
            let counts = [
                ("frames", small.frames, large.frames, 1.0, FEW_FRAMES),
                // A push goes to one relay in each region.
                ("dials", small.dials, large.dials, 1.0, self.regions),
                ("bytes", small.bytes, large.bytes, 2.0, FEW_BYTES),
            ];
            for (unit, small, large, growth, extra) in counts {
                if large > (small as f64 * growth * allowance * CHANCE) as usize + extra {
                    excesses.push(format!("{role}: {large} {unit} against {small}"));
                }
            }
        }
        Ok(excesses)
    }
}

/// A settled fleet with `each` nodes in each region. A region's hosts have consecutive numbers.
pub fn crowd(seed: u64, regions: usize, each: usize) -> Outcome<World> {
    let places = meshrow_geo::regions()[..regions].iter().flat_map(|it| vec![it; each]);
    let settings = Settings { seeds: 3, trusts_images: false, ..Settings::default() };
    let mut world = World::new(seed, settings, places);
    world.until("answering", |world| world.hosts().all(|it| world.answers(it)))?;
    world.run(20 * SECOND)?;
    Ok(world)
}

/// The voters, and the others.
pub fn by_seat(world: &World) -> (Vec<Host>, Vec<Host>) {
    let living = world.living();
    let voters = world.disk(living[0]).fleet_state.voters();
    living.into_iter().partition(|it| voters.contains(&world.disk(*it).member))
}
