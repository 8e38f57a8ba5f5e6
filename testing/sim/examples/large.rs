//! Times the bookkeeping of a large fleet: joining, replacing members, decrees and seals.
//!
//! `cargo run --release -p meshrow-sim --example large [NODES [SEED]]`

use std::env;
use std::error::Error;

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message, Standing, VersionVector};
use meshrow_sim::network::Host;
use meshrow_sim::verdict::Violation;
use meshrow_sim::world::{Mode, Settings, Statement, World};

const STEP: Micros = 100 * MILLI;
const LIMIT: Micros = 600 * SECOND;
/// How many nodes the others are given as seeds.
const SEEDS: usize = 3;

fn main() -> Result<(), Box<dyn Error>> {
    let nodes = env::args().nth(1).map_or(Ok(300), |text| text.parse())?;
    let seed = env::args().nth(2).map_or(Ok(1), |text| text.parse())?;
    play(nodes, seed).map_err(|violation| violation.to_string().into())
}

fn play(nodes: usize, seed: u64) -> Result<(), Violation> {
    let regions = meshrow_geo::regions().iter().cycle().take(nodes);
    let settings = Settings { seeds: SEEDS, replaced_grace: SECOND, ..Settings::default() };
    let world = &mut World::new(seed, settings, regions);
    let all_answer = |world: &World| world.hosts().all(|host| world.answers(host));
    time(world, "all join at once", all_answer)?;
    time(world, "seven voters are seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
    change_schema(world, "a schema change")?;
    wait(world)?;
    prune(world, "the first marker goes")?;
    prune(world, "another goes")?;

    let mut victims: Vec<Host> = (SEEDS..nodes).collect();
    world.rng.shuffle(&mut victims);
    victims.truncate(nodes / 20);
    victims.iter().for_each(|host| world.wipe(*host));
    world.run(20 * SECOND)?;
    victims.iter().for_each(|host| world.boot(*host));
    time(world, "5% return with empty disks", all_answer)?;
    change_schema(world, "a schema change meanwhile")?;
    time(world, "their old members are retired", |world| {
        world.disk(0).fleet_state.unretired().count() == nodes
    })?;

    let region: Vec<_> = (7..nodes).step_by(meshrow_geo::regions().len()).collect();
    let cut = world.isolate(&region);
    change_schema(world, "a schema change with a region cut off")?;
    world.run(70 * SECOND)?;
    world.network.heal(cut);
    time(world, "the region has it after healing", |world| world.divergence().is_none())?;
    prune(world, "a marker goes after all that")?;

    let fleet_state = &world.disk(0).fleet_state;
    let summary = VersionVector::of(fleet_state, Standing::Ready);
    let sizes = [postcard::to_stdvec(fleet_state), postcard::to_stdvec(&summary)];
    let [fleet_state, summary] = sizes.map(|bytes| bytes.map_or(0, |bytes| bytes.len()));
    println!("ledger {fleet_state} bytes, summary {summary} bytes\n{:#?}", world.counts);
    Ok(())
}

fn time(world: &mut World, what: &str, done: impl Fn(&World) -> bool) -> Result<(), Violation> {
    let began = world.now();
    while !done(world) && world.now() < began + LIMIT {
        world.run(STEP)?;
    }
    println!("{what:44}{:8.1} s", (world.now() - began) as f64 / 1e6);
    Ok(())
}

/// Times `wait` from several regions, just after every node has written.
fn wait(world: &mut World) -> Result<(), Violation> {
    for host in world.hosts() {
        world.write(host, vec![Statement::Upsert(1, host as i64)], Mode::Local);
    }
    world.run(2 * SECOND)?;
    for host in world.hosts().step_by(7).take(6) {
        world.write(host, vec![Statement::Upsert(1, 0)], Mode::Local);
        let written = world.disk(host).fleet_state.position();
        while world.disk(host).fleet_state.position() == written {
            world.run(MILLI / 10)?;
        }
        let began = world.now();
        world.tap = Some(Vec::new());
        world.await_spread(host);
        world.run(SECOND)?;
        let sent = world.tap.take().unwrap_or_default().into_iter().map(|(_, frame)| frame);
        let is_asked = |frame: &_| {
            matches!(Envelope::decode(frame).map(|it| it.message), Ok(Message::Reach(_)))
        };
        let sizes: Vec<_> = sent.filter(|frame| is_asked(&frame[..])).map(|it| it.len()).collect();
        let regions = meshrow_geo::regions();
        let home = &regions[host % regions.len()].name;
        let farthest = regions.iter().filter_map(|it| meshrow_geo::delay(home, it.name)).max();
        if let Some((reached, at)) = world.history.spread.last_wait.take() {
            println!(
                "a wait in {home}: {} ms, for a round trip of {:.0?}; {} missing; {} messages, {} bytes",
                (at - began) / MILLI,
                2 * farthest.unwrap_or_default(),
                reached.missing.len(),
                sizes.len(),
                sizes.iter().sum::<usize>()
            );
        }
    }
    Ok(())
}

fn change_schema(world: &mut World, what: &str) -> Result<(), Violation> {
    let Some(request) = world.change_schema(1) else { return Ok(()) };
    time(world, what, |world| world.outcomes.contains_key(&request))?;
    println!("    {:?}", world.outcomes[&request]);
    Ok(())
}

fn prune(world: &mut World, what: &str) -> Result<(), Violation> {
    world.write(0, vec![Statement::Upsert(1, 0), Statement::Delete(1, 0)], Mode::Local);
    world.run(STEP)?;
    time(world, what, |world| world.disk(0).tables.tombstones() == 0)
}
