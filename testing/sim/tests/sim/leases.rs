//! Leases and expiry.

use meshrow_core::ids::{MILLI, MemberId, Micros, SECOND};
use meshrow_core::lease::{Duty, Janitor};
use meshrow_sim::leases::{self, Fleet};
use meshrow_sim::world::Counts;

const SEEDS: std::ops::Range<u64> = 0..24;

#[test]
fn every_history_keeps_the_promises_of_leases_and_expiry() {
    let (mut total, mut broken) = (Counts::new(), Vec::new());
    for seed in meshrow_seeds::range(SEEDS) {
        match leases::run(seed) {
            Ok(counts) => counts.into_iter().for_each(|it| *total.entry(it.0).or_default() += it.1),
            Err(why) => broken.push(format!("seed {seed}: {why}")),
        }
    }
    println!("{total:#?}");
    assert!(broken.is_empty(), "{broken:#?}");
    let is_short = meshrow_seeds::range(SEEDS).count() < SEEDS.count();
    assert!(is_short || total.len() >= 10, "some kind of event was never reached");
}

/// The milliseconds until no other host serves the agents of these hosts, once they fall silent.
fn time_to_hide(seed: u64, regions: usize, silent: &[usize]) -> u64 {
    let mut fleet = Fleet::new(seed, regions).unwrap();
    let agents = Vec::from_iter(silent.iter().map(|host| fleet.spawn(*host)));
    let others = Vec::from_iter(fleet.world.hosts().filter(|it| !silent.contains(it)));
    let served = |fleet: &Fleet| {
        let pairs = others.iter().flat_map(|host| agents.iter().map(move |it| (*host, *it)));
        pairs.filter(|(host, agent)| fleet.serves(*host, *agent)).count()
    };
    fleet.run(3 * SECOND + seed * 100 * MILLI).unwrap();
    assert_eq!(served(&fleet), others.len() * agents.len());
    let began = fleet.world.now();
    fleet.split_off(silent);
    while served(&fleet) > 0 && fleet.world.now() < began + 60 * SECOND {
        fleet.run(100 * MILLI).unwrap();
    }
    (fleet.world.now() - began) / MILLI
}

#[test]
fn a_machine_that_falls_silent_is_hidden_within_ten_seconds() {
    for regions in [1, 3, 12] {
        let times = meshrow_seeds::range(0..9)
            .map(|seed| time_to_hide(seed % 30, regions, &[seed as usize % (3 * regions)]));
        let times = Vec::from_iter(times);
        println!("{regions} regions: {times:?}");
        assert!(times.iter().all(|it| *it <= 10_000), "{regions} regions: {times:?}");
    }
}

#[test]
fn a_region_that_is_cut_off_hides_its_own_dead_and_keeps_its_last_view_of_the_rest() {
    for seed in meshrow_seeds::seeds(0..2) {
        let mut fleet = Fleet::new(seed, 10).unwrap();
        let region @ [reader, _, victim] = region_without_a_voter(&fleet);
        let agents = [reader, victim, 0].map(|host| fleet.spawn(host));
        fleet.run(3 * SECOND).unwrap();
        fleet.split_off(&region);
        fleet.run(15 * SECOND).unwrap();
        fleet.world.kill(victim);
        fleet.run(10 * SECOND).unwrap();
        assert_eq!(agents.map(|it| fleet.serves(reader, it)), [true, false, true]);
    }
}

fn region_without_a_voter(fleet: &Fleet) -> [usize; 3] {
    let member = |host: &usize| fleet.world.disk(*host).member;
    let voters = fleet.world.disk(0).fleet_state.voters();
    let mut regions = (1..10).map(|at| [3 * at, 3 * at + 1, 3 * at + 2]);
    regions.find(|it| it.iter().all(|it| !voters.contains(&member(it)))).unwrap()
}

#[test]
fn a_machine_that_boots_in_a_cut_off_region_is_hidden_whatever_its_turn_as_janitor() {
    for seed in meshrow_seeds::seeds(0..3) {
        let mut fleet = Fleet::new(seed, 10).unwrap();
        let mut region = region_without_a_voter(&fleet);
        region.sort_by_key(|host| fleet.world.disk(*host).member);
        let [victim, reader] = [0, 1].map(|it| region[(seed as usize % 3 + it) % 3]);
        let agents = [reader, victim].map(|host| fleet.spawn(host));
        fleet.run(3 * SECOND).unwrap();
        fleet.split_off(&region);
        fleet.run(15 * SECOND).unwrap();
        fleet.world.reboot(victim);
        fleet.world.boot(victim);
        fleet.run(10 * SECOND).unwrap();
        assert!(!fleet.world.answers(victim));
        assert_eq!(agents.map(|it| fleet.serves(reader, it)), [true, false], "seed {seed}");
        let member = fleet.world.disk(victim).member;
        assert_eq!(fleet.world.liveness(reader).get(&member), Some(&false));
        fleet.heal();
        fleet.run(20 * SECOND).unwrap();
        for host in fleet.world.hosts() {
            assert_eq!(
                fleet.world.liveness(host).get(&member),
                Some(&true),
                "seed {seed}: n{host}"
            );
        }
    }
}

/// Whether the others, at a heal, serve an agent that died so many seconds into a cut of these hosts.
fn comes_back(side: &[usize], dies_after: u64) -> bool {
    let mut fleet = Fleet::new(meshrow_seeds::seed(0), 3).unwrap();
    let [live, dying] = [(); 2].map(|()| fleet.spawn_with(side[0], 22, 15 * SECOND));
    fleet.run(3 * SECOND).unwrap();
    fleet.split_off(side);
    fleet.run(dies_after * SECOND).unwrap();
    assert!(!fleet.serves(0, dying));
    fleet.kill_agent(dying);
    fleet.run(5 * SECOND).unwrap();
    fleet.heal();
    let has_come = (0..300).any(|_| {
        fleet.run(100 * MILLI).unwrap();
        fleet.serves(0, dying)
    });
    assert!(fleet.serves(0, live));
    has_come
}

#[test]
fn an_agent_that_dies_while_its_machine_is_cut_off_does_not_come_back_at_the_heal() {
    assert_eq!([10, 25, 45].map(|seconds| comes_back(&[8], seconds)), [false; 3]);
}

#[test]
fn a_dead_agent_hides_no_live_one_from_its_own_region_at_a_heal() {
    let mut fleet = Fleet::new(meshrow_seeds::seed(0), 3).unwrap();
    let [live, dying] = [(); 2].map(|()| fleet.spawn_with(6, 40, 10 * SECOND));
    fleet.run(3 * SECOND).unwrap();
    fleet.kill_agent(dying);
    fleet.split_off(&[6, 7, 8]);
    fleet.run(20 * SECOND).unwrap();
    assert!(!fleet.serves(0, live));
    fleet.heal();
    for _ in 0..100 {
        fleet.run(100 * MILLI).unwrap();
        assert!(fleet.serves(7, live));
    }
}

#[test]
fn known_issue_an_agent_that_dies_early_in_a_cut_of_its_region_shows_at_the_heal_until_its_ttl() {
    assert!(comes_back(&[6, 7, 8], 10));
}

#[test]
fn known_issue_an_agent_that_dies_late_in_a_cut_of_its_region_shows_at_the_heal_until_its_ttl() {
    assert!(comes_back(&[6, 7, 8], 25));
}

/// For how many milliseconds the others serve an agent that died in the second of two cuts of its holder.
fn shown_after_a_second_cut(seed: u64, pace: Micros, restarts: bool) -> u64 {
    let mut fleet = Fleet::new(seed, 3).unwrap();
    let [live, dying] = [(); 2].map(|()| fleet.spawn_with(8, 20, pace));
    fleet.run(3 * SECOND).unwrap();
    fleet.split_off(&[8]);
    fleet.run(15 * SECOND).unwrap();
    fleet.heal();
    fleet.run(3 * SECOND).unwrap();
    assert!(!fleet.serves(8, live), "it has heard that it is hidden");
    fleet.split_off(&[8]);
    fleet.run(15 * SECOND).unwrap();
    assert!(fleet.serves(8, live) && !fleet.serves(0, live));
    if restarts {
        fleet.world.kill(8);
        fleet.world.boot(8);
        fleet.run(8 * SECOND).unwrap();
    }
    fleet.kill_agent(dying);
    fleet.heal();
    let is_shown = |_: &u64| {
        fleet.run(100 * MILLI).unwrap();
        (0..8).any(|host| fleet.serves(host, dying))
    };
    let steps = (0..400).filter(is_shown).count();
    assert!(fleet.serves(0, live));
    100 * steps as u64
}

#[test]
fn an_agent_that_dies_in_a_second_cut_does_not_stay_at_the_heal() {
    for seed in meshrow_seeds::seeds(0..3) {
        // The agents renew before the holder has noticed the second cut, or after.
        let times =
            [11_000, 14_500].map(|pace| shown_after_a_second_cut(seed, pace * MILLI, false));
        println!("seed {seed}: {times:?}");
        assert!(times.iter().all(|it| *it <= 1000), "seed {seed}: {times:?}");
    }
}

#[test]
fn known_issue_a_holder_that_restarts_in_a_second_cut_shows_a_dead_agent_at_the_heal() {
    assert!(shown_after_a_second_cut(meshrow_seeds::seed(0), 14_500 * MILLI, true) > 5000);
}

#[test]
fn a_replaced_disks_leases_are_hidden_though_the_voters_have_no_majority() {
    for seed in meshrow_seeds::seeds(0..3) {
        let mut fleet = Fleet::new(seed, 1).unwrap();
        let [reader, down, replaced] = [0, 1, 2].map(|it| (seed as usize + it) % 3);
        let agents = [reader, replaced].map(|host| fleet.spawn(host));
        fleet.run(3 * SECOND).unwrap();
        fleet.split_off(&[down]);
        fleet.world.wipe(replaced);
        fleet.kill_agent(agents[1]);
        fleet.world.boot(replaced);
        fleet.run(10 * SECOND).unwrap();
        assert!(!fleet.world.answers(replaced));
        assert_eq!(agents.map(|it| fleet.serves(reader, it)), [true, false], "seed {seed}");
    }
}

#[test]
fn a_member_that_is_hidden_without_noticing_shows_itself_again() {
    let mut fleet = Fleet::new(meshrow_seeds::seed(0), 1).unwrap();
    let agent = fleet.spawn(2);
    fleet.run(3 * SECOND).unwrap();
    assert!(fleet.serves(0, agent));
    fleet.hide_wrongly(0, agent);
    assert!((0..30).any(|_| fleet.run(100 * MILLI).is_ok() && !fleet.serves(1, agent)));
    fleet.run(3 * SECOND).unwrap();
    assert!(fleet.serves(0, agent));
}

#[test]
fn a_row_that_comes_after_its_members_death_is_hidden_too() {
    let mut fleet = Fleet::new(meshrow_seeds::seed(0), 2).unwrap();
    fleet.split_off(&[4, 5]);
    let agent = fleet.spawn(5);
    fleet.run(15 * SECOND).unwrap();
    assert!(fleet.serves(4, agent) && !fleet.serves(0, agent));
    fleet.world.kill(5);
    fleet.heal();
    let has_come = |_| fleet.run(100 * MILLI).is_ok() && fleet.serves(0, agent);
    assert!((0..200).any(has_come));
    // It had the row before the death, and so would need to ask only once.
    fleet.world.kill(4);
    fleet.run(10 * SECOND).unwrap();
    assert!(!fleet.serves(0, agent));
}

#[test]
fn an_unknown_holder_is_taken_for_gone_only_once_the_voters_agree() {
    let (mut janitor, holders) = (Janitor::default(), [MemberId(7)].into());
    let mut departed =
        |now, fresh_at| janitor.departed(now, &Duty { fresh_at, ..Duty::default() }, &holders);
    assert_eq!([departed(10, Some(9)), departed(20, None), departed(30, Some(9))], [[]; 3]);
    assert_eq!(departed(40, Some(11)), [MemberId(7)]);
}
