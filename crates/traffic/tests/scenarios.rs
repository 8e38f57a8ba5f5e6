//! Small runs of every scenario. Time is simulated, so the bounds hold on any machine.

use clap::ValueEnum;
use meshrow_traffic::{Report, Scenario, Setup, run};

fn small(scenario: Scenario) -> Report {
    run(&Setup {
        scenario,
        nodes: 40,
        regions: 4,
        rate: 400,
        rows: 40_000,
        seconds: 12,
        seed: 1,
        commit_micros: 2000,
        row_micros: 12,
    })
}

#[test]
fn every_write_reaches_every_live_node_in_every_scenario() {
    for &scenario in Scenario::value_variants() {
        let report = small(scenario);
        assert!(report.lag_p50 > Some(0) && report.missing == 0, "{report:?}");
    }
}

#[test]
fn steady_traffic_keeps_near_the_floor_with_two_copies_for_a_region() {
    let report = small(Scenario::Steady);
    assert!(report.lag_p99.unwrap() <= report.floor_p99.unwrap() + 50, "{report:?}");
    assert!(report.bytes_per_row <= 90.0 && report.copies_into_region <= 2.5, "{report:?}");
}

#[test]
fn failed_nodes_and_lost_packets_hardly_show_in_the_lag() {
    for scenario in [Scenario::Kill, Scenario::Freeze, Scenario::Loss, Scenario::LostRegion] {
        let report = small(scenario);
        assert!(report.lag_p99.unwrap() < 400, "{report:?}");
    }
}

#[test]
fn a_seed_decides_the_whole_run() {
    assert_eq!(
        format!("{:?}", small(Scenario::Rolling)),
        format!("{:?}", small(Scenario::Rolling))
    );
}
