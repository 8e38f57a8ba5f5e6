//! Small fleets at Larkspan's rate, with some regions behind bad links.

use clap::Parser;
use meshrow_traffic::{Report, Setup, run};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    setup: Setup,
}

fn play_on(fleet: &str, arguments: &str) -> Report {
    run(&Arguments::parse_from(format!("traffic {fleet} --rows 40000 {arguments}").split(' '))
        .setup)
}

fn play(arguments: &str) -> Report {
    play_on("--nodes 9 --regions 3", arguments)
}

fn p99_over_bad_links(report: &Report) -> f64 {
    assert_eq!(report.missing, 0, "{report:?}");
    report.lag_over_bad_links[1].unwrap()
}

#[test]
fn a_link_that_cannot_carry_three_copies_sheds_spare_ones_in_time() {
    let report = play("--scenario thin --room 2.7 --seconds 10");
    assert!(p99_over_bad_links(&report) <= 250.0, "{report:?}");
}

#[test]
fn a_link_with_little_room_beyond_one_copy_is_prompt_again_soon_after_it_narrows() {
    let report = play("--scenario thin --room 1.3 --settle 6 --seconds 18");
    assert!(p99_over_bad_links(&report) <= 250.0, "{report:?}");
}

#[test]
fn a_region_with_a_thin_link_sends_one_copy_and_not_one_for_each_other_region() {
    let report = play_on("--nodes 60 --regions 60", "--scenario thin --settle 5 --seconds 9");
    assert!(p99_over_bad_links(&report) <= 250.0, "{report:?}");
}

#[test]
fn one_nodes_load_crosses_a_thin_link_once_and_delays_no_other_origin() {
    // It takes the link about 11 s, so a second copy would not be through by the end.
    let report = play("--scenario thin-load --room 3.5 --large-mb 4 --seconds 16");
    assert!(p99_over_bad_links(&report) <= 250.0, "{report:?}");
    assert!(report.snapshots == 0 && report.copies_into_region < 2.0, "{report:?}");
}

/// Runs with a link that has room for 0.8 copies. One says little: its seed decides on which side the
/// busiest origin is, and any change in the order of messages moves its lag by a second or two.
fn overloaded(seeds: u64) -> Vec<Report> {
    let run = |seed| play(&format!("--scenario thin --room 0.8 --seconds 16 --seed {seed}"));
    (1..=seeds).map(run).collect()
}

fn mean(reports: &[Report], figure: fn(&Report) -> Option<f64>) -> f64 {
    let figures = Vec::from_iter(reports.iter().map(|it| figure(it).unwrap()));
    println!("{figures:?}");
    figures.iter().sum::<f64>() / figures.len() as f64
}

#[test]
fn a_link_that_cannot_carry_one_copy_is_used_for_one() {
    let reports = overloaded(12);
    for report in &reports {
        assert!(report.snapshots == 0 && report.lag_over_bad_links[0] < Some(6000.0), "{report:?}");
    }
    assert!(mean(&reports, |it| it.lag_over_bad_links[0]) < 4200.0);
    // With two copies it could not be over a half.
    assert!(mean(&reports, |it| it.use_of_thin_links) > 0.7);
}

/// If the link carried one copy in order, the median would be under 2 s.
#[test]
fn known_issue_writes_cross_a_link_that_cannot_carry_one_copy_later_than_it_allows() {
    assert!(mean(&overloaded(4), |it| it.lag_over_bad_links[0]) > 2000.0);
}

#[test]
fn a_flapping_link_is_no_worse_than_a_dead_one() {
    let [flapping, dead] = ["flapping", "triangle"]
        .map(|it| play(&format!("--scenario {it} --settle 2 --seconds 14")).lag_max.unwrap());
    assert!(flapping * 4 <= dead * 5, "{flapping} ms against {dead}");
}

#[test]
fn writes_go_round_a_cut_as_it_begins() {
    let report = play("--scenario triangle --seconds 5");
    assert!(report.lag_max.is_some_and(|lag| lag <= 400), "{report:?}");
}

#[test]
fn a_node_that_reaches_one_far_peer_delays_no_other() {
    let report = play("--scenario half-cut --settle 3 --seconds 9");
    assert!(report.lag_p99.unwrap() * 10 <= report.floor_p99.unwrap() * 11, "{report:?}");
}

#[test]
fn a_link_that_flaps_twice_a_second_is_no_worse_than_a_dead_one() {
    let [flapping, dead] = ["flapping --flap-millis 250", "triangle"]
        .map(|it| play(&format!("--scenario {it} --settle 2 --seconds 14")).lag_max.unwrap());
    assert!(flapping * 4 <= dead * 5, "{flapping} ms against {dead}");
}
