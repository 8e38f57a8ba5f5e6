//! Small runs of every scenario. Time is simulated, so the bounds hold on any machine.

use clap::ValueEnum;
use meshrow_traffic::{BadLinks, CatchUp, Report, Scenario, Setup, run};

fn setup(scenario: Scenario) -> Setup {
    Setup {
        scenario,
        nodes: 40,
        regions: 4,
        rate: 400,
        rows: 40_000,
        seconds: 12,
        seed: 1,
        peak: None,
        loss: 0.0,
        local_loss: 0.0,
        waits: 0,
        short_tokens: false,
        tcp: false,
        commit_micros: 700,
        row_micros: 15,
        packet_micros: 5,
        wake_micros: 25,
        catch_up: CatchUp { gap: 400_000, ..CatchUp::default() },
        // At so low a rate, the writes are the lesser part of a link's traffic.
        bad_links: BadLinks { room: 100.0, ..BadLinks::default() },
    }
}

fn small(scenario: Scenario) -> Report {
    run(&setup(scenario))
}

#[test]
fn every_write_reaches_every_live_node_in_every_scenario() {
    for &scenario in Scenario::value_variants() {
        let report = small(scenario);
        assert!(report.lag_p50 > Some(0) && report.missing == 0, "{report:?}");
    }
}

#[test]
fn steady_traffic_keeps_near_the_floor_with_three_copies_for_a_region() {
    for tcp in [false, true] {
        let report = run(&Setup { tcp, ..setup(Scenario::Steady) });
        let [p50, p99, _] = report.excess.map(Option::unwrap);
        assert!(p50 <= 6.0 && p99 <= 15.0, "{report:?}");
        assert!(report.bytes_per_row <= 90.0 && report.copies_into_region <= 3.1, "{report:?}");
    }
}

#[test]
fn failed_nodes_and_lost_packets_hardly_show_in_the_lag() {
    let lossy = Setup { local_loss: 1.0, ..setup(Scenario::Steady) };
    let faults = [Scenario::Kill, Scenario::Freeze, Scenario::Loss, Scenario::LostRegion];
    for setup in faults.map(setup).into_iter().chain([lossy]) {
        let report = run(&setup);
        assert!(report.excess[1].unwrap() <= 20.0, "{report:?}");
    }
}

#[test]
fn a_write_whose_commit_a_kill_cut_short_is_not_missed() {
    let rolling = setup(Scenario::Rolling);
    let report = run(&Setup { commit_micros: 50_000, rate: 3000, seconds: 4, ..rolling });
    assert_eq!(report.missing, 0, "{report:?}");
}

#[test]
fn a_seed_decides_the_whole_run() {
    assert_eq!(
        format!("{:?}", small(Scenario::Rolling)),
        format!("{:?}", small(Scenario::Rolling))
    );
}

#[test]
fn a_bulk_edit_does_not_wait_for_slow_start() {
    let report = run(&Setup { seconds: 4, ..setup(Scenario::Bulk) });
    // The origin and each receiver take 75 ms to apply its rows.
    assert!(report.lag_max.unwrap() <= report.floor_p99.unwrap() + 2 * 75 + 30, "{report:?}");
}

#[test]
fn a_wait_takes_about_one_round_trip_and_two_messages_for_each_member() {
    let report = run(&Setup { waits: 20, ..setup(Scenario::Steady) });
    let waited = report.waited.as_ref().unwrap();
    assert!(waited.excess[1].is_some_and(|p99| p99 <= 50.0), "{report:?}");
    assert!(waited.count > 200 && waited.messages <= 2 * 40 + 10, "{report:?}");
}

#[test]
fn after_a_gap_that_has_left_the_logs_one_image_serves_many_nodes() {
    for scenario in [Scenario::Region, Scenario::Split] {
        let catch_up = CatchUp { gap: 8_000_000, ..CatchUp::default() };
        let report = run(&Setup { catch_up, ..setup(scenario) });
        let reunion = report.reunion.as_ref().unwrap();
        assert!(
            reunion.seconds.iter().all(|[_, last]| last.is_some_and(|it| it < 10.0)),
            "{report:?}"
        );
        assert!(reunion.images_installed == 40 && reunion.images_made <= 8, "{report:?}");
    }
}

#[test]
fn writes_within_a_side_stay_quick_while_its_nodes_merge_the_other_sides() {
    for (scenario, sides, gap) in [
        (Scenario::Region, 2, 8_000_000),
        (Scenario::Split, 2, 1_500_000),
        (Scenario::Split, 4, 4_000_000),
    ] {
        let catch_up = CatchUp { gap, sides, ..CatchUp::default() };
        let report = run(&Setup { catch_up, rate: 1500, ..setup(scenario) });
        assert!(report.reunion.as_ref().unwrap().images_installed >= 40, "{report:?}");
        assert!(report.excess[2].is_some_and(|p999| p999 <= 100.0), "{report:?}");
    }
}

#[test]
fn sides_of_several_regions_each_merge_the_other_sides_in_one_order() {
    for seed in [11, 12] {
        let catch_up = CatchUp { gap: 3_000_000, sides: 3, ..CatchUp::default() };
        let small = setup(Scenario::Split);
        let report = run(&Setup { catch_up, nodes: 36, regions: 12, rate: 800, seed, ..small });
        assert!(report.reunion.as_ref().unwrap().images_installed >= 36, "{report:?}");
        assert!(report.excess[2].is_some_and(|p999| p999 <= 100.0), "{report:?}");
    }
}

#[test]
fn each_node_of_a_chain_passes_a_large_transaction_on_while_it_arrives() {
    let catch_up = CatchUp { large_mb: 100, ..CatchUp::default() };
    let chain = setup(Scenario::Chain);
    let report = run(&Setup {
        catch_up,
        nodes: 7,
        regions: 7,
        rate: 20,
        row_micros: 1,
        seconds: 40,
        ..chain
    });
    // Each of the six links takes 2.7 s.
    assert!(report.missing == 0 && report.lag_max.is_some_and(|lag| lag < 14_000), "{report:?}");
}

#[test]
fn a_large_transaction_reaches_many_regions_in_little_more_than_the_time_of_one_link() {
    let catch_up = CatchUp { large_mb: 120, ..CatchUp::default() };
    let small = setup(Scenario::Large);
    let report = run(&Setup {
        catch_up,
        nodes: 80,
        regions: 16,
        rate: 50,
        row_micros: 1,
        seconds: 6,
        ..small
    });
    // One link takes 3.2 s, and new connections about two more to open and to grow.
    assert!(
        report.lag_max.is_some_and(|lag| lag < 6500) && report.copies_into_region < 1.5,
        "{report:?}"
    );
}

/// Nodes merge at a third of their measured speed, as when they are starved of CPU.
#[test]
#[should_panic(expected = "the halves match after")]
fn known_issue_that_starved_halves_which_both_wrote_for_hours_take_over_30_s_to_match() {
    let catch_up = CatchUp { merge_mb: CatchUp::default().merge_mb / 3, ..CatchUp::default() };
    let small = setup(Scenario::Split);
    let report =
        run(&Setup { catch_up, nodes: 4, regions: 2, rows: 4_000_000, seconds: 100, ..small });
    let sides = report.reunion.unwrap().seconds;
    let last = sides.iter().map(|[_, last]| last.unwrap()).fold(0.0, f64::max);
    assert!(last <= 30.0, "the halves match after {last} s");
}

#[test]
#[should_panic(expected = "slow nodes are behind by")]
fn known_issue_that_a_burst_from_many_nodes_leaves_the_slowest_seconds_behind() {
    let slow = setup(Scenario::Slow);
    let report = run(&Setup { peak: Some(4000), row_micros: 40, seconds: 10, ..slow });
    assert!(report.lag_p99.unwrap() < 1000, "{report:?}");
    let lag = report.lag_while_ill[1].unwrap();
    assert!(lag < 2000.0, "slow nodes are behind by {lag} ms");
}

#[test]
#[should_panic(expected = "starved nodes are behind by")]
fn known_issue_that_a_node_starved_of_cpu_shows_heavy_writes_seconds_late() {
    let report = run(&Setup { nodes: 20, row_micros: 130, ..setup(Scenario::Stolen) });
    let lag = report.lag_while_ill[1].unwrap();
    assert!(report.lag_p50.unwrap() < 250, "{report:?}");
    assert!(lag < 2000.0, "starved nodes are behind by {lag} ms");
}

#[test]
#[should_panic(expected = "each death costs")]
fn known_issue_that_every_node_dials_every_suspect() {
    let dials = |it| run(&Setup { nodes: 200, regions: 20, ..setup(it) }).fleet_dials;
    let each = (dials(Scenario::Kill) - dials(Scenario::Steady)) / 10.0;
    assert!(each < 100.0, "each death costs {each} dials");
}
