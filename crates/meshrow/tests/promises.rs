//! Small versions of `meshrow-check`'s runs, on real processes.

use meshrow_check::{
    check::{self, Promise},
    history,
    model::{Model, Outside},
    nemesis::{self, Lasting, Passing, Schedule},
    record::Load,
    scenario::{churn::Churn, deleted::Deleted, members::Members},
};
use meshrow_fleet::{Fleet, Options};
use tempfile::TempDir;

/// The fleet comes last, so that it stops before its directory goes.
fn fleet() -> (TempDir, Fleet) {
    let dir = TempDir::new().unwrap();
    let fleet = fleet_in(&dir);
    (dir, fleet)
}

fn fleet_in(dir: &TempDir) -> Fleet {
    let mut options = Options::new(env!("CARGO_BIN_EXE_meshrow"), dir.path()).size(4, 2);
    options.node_args = vec!["--replaced-grace-seconds=10".into()];
    Fleet::up(options).unwrap()
}

#[test]
fn a_round_of_faults_breaks_no_promise() {
    let (dir, fleet) = fleet();
    let schedule = Schedule {
        duration: 0,
        faults: 3,
        passing: vec![Passing::RebootAlone, Passing::Split, Passing::Large],
        lasting: vec![Lasting::DestroyAfterStrict],
        of_followers: Vec::new(),
        gap: 0,
        staged: Vec::new(),
        skip_pruning: false,
    };
    let load = Load {
        rate: 60.0,
        read_rate: 40.0,
        large_rows: 2000,
        schema_rate: 1.0,
        seed: Some(meshrow_seeds::seed(0)),
        ..Load::default()
    };
    let out = dir.path().join("history.jsonl");
    nemesis::run(&fleet, &schedule, load, &out).unwrap();

    // One round need not reach the others: the rebooted node may be the one that is destroyed.
    let required = [
        Promise::Strict,
        Promise::Whole,
        Promise::Ordered,
        Promise::Converges,
        Promise::SameWinner,
        Promise::OneSchema,
        Promise::NoStaleAnswers,
    ];
    let report = check::check(
        &Model::new(history::read(&out).unwrap(), &Outside::default()).unwrap(),
        &required,
    );
    assert!(report.passed(), "{report}");
}

#[test]
fn claims_stay_linearizable_through_a_round_of_faults() {
    let (dir, fleet) = fleet();
    let schedule = Schedule {
        duration: 0,
        faults: 3,
        passing: vec![Passing::FleetRestart, Passing::Split, Passing::Pause],
        lasting: vec![Lasting::RolledBackDisk],
        of_followers: Vec::new(),
        gap: 0,
        staged: Vec::new(),
        skip_pruning: false,
    };
    let (seed, out) = (Some(meshrow_seeds::seed(0)), dir.path().join("history.jsonl"));
    let load = Load {
        rate: 30.0,
        read_rate: 20.0,
        large_rows: 0,
        claim_rate: 60.0,
        seed,
        ..Load::default()
    };
    nemesis::run(&fleet, &schedule, load, &out).unwrap();
    let model = Model::new(history::read(&out).unwrap(), &Outside::default()).unwrap();
    let report = check::check(&model, &[Promise::Linearizable]);
    assert!(report.passed(), "{report}");
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn claims_and_writes_outlive_power_cuts() {
    let dir = TempDir::new().unwrap();
    let _volumes = nemesis::volumes(dir.path(), 4).unwrap();
    let fleet = fleet_in(&dir);
    let schedule = Schedule {
        duration: 0,
        faults: 4,
        passing: vec![Passing::PowerCut, Passing::Blackout],
        lasting: vec![Lasting::Wipe],
        of_followers: Vec::new(),
        gap: 0,
        staged: Vec::new(),
        skip_pruning: true,
    };
    let (seed, out) = (Some(meshrow_seeds::seed(0)), dir.path().join("history.jsonl"));
    let load = Load { rate: 30.0, large_rows: 0, claim_rate: 60.0, seed, ..Load::default() };
    nemesis::run(&fleet, &schedule, load, &out).unwrap();
    let model = Model::new(history::read(&out).unwrap(), &Outside::default()).unwrap();
    let report = check::check(&model, &[Promise::Linearizable, Promise::Saved]);
    assert!(report.passed(), "{report}");
}

#[test]
fn followers_keep_the_promises_through_faults_of_their_own() {
    let dir = TempDir::new().unwrap();
    let mut options = Options::new(env!("CARGO_BIN_EXE_meshrow"), dir.path()).size(3, 1);
    options.followers = Some(4);
    options.node_args = vec!["--replaced-grace-seconds=10".into()];
    let fleet = Fleet::up(options).unwrap();
    let schedule = Schedule {
        duration: 0,
        faults: 6,
        passing: vec![Passing::Split, Passing::Kill],
        lasting: vec![Lasting::Wipe],
        of_followers: Vec::new(),
        gap: 0,
        staged: Vec::new(),
        skip_pruning: false,
    };
    let seed = Some(meshrow_seeds::seed(0));
    let load = Load { rate: 60.0, read_rate: 80.0, schema_rate: 0.3, seed, ..Load::default() };
    let out = dir.path().join("history.jsonl");
    nemesis::run(&fleet, &schedule, load, &out).unwrap();
    let model = Model::new(history::read(&out).unwrap(), &Outside::default()).unwrap();
    let report = check::check(&model, &[Promise::Whole, Promise::Ordered, Promise::Converges]);
    assert!(report.passed() && report.to_string().contains("followers/whole"), "{report}");
}

fn delete_behind_a_nodes_back(retire: bool, cut_off: bool) {
    let (_dir, fleet) = fleet();
    Deleted { rows: 5000, retire, cut_off, hold: 5 }.run(&fleet).unwrap();
}

#[test]
fn a_retired_nodes_old_disk_brings_no_row_back() {
    delete_behind_a_nodes_back(true, false);
}

#[test]
fn an_absent_members_old_disk_brings_no_row_back() {
    delete_behind_a_nodes_back(false, false);
}

#[test]
fn a_cut_off_members_updates_bring_no_row_back() {
    delete_behind_a_nodes_back(false, true);
}

#[test]
fn a_retired_nodes_updates_bring_no_row_back() {
    delete_behind_a_nodes_back(true, true);
}

#[test]
fn the_file_levels_off_while_keys_churn() {
    let (_dir, fleet) = fleet();
    Churn { keys: 100_000, live: 8000, rate: 2000, without_log: true, even_tombstones: false }
        .run(&fleet)
        .unwrap();
}

#[test]
fn replaced_members_are_forgotten() {
    let (_dir, fleet) = fleet();
    Members { count: 8 }.run(&fleet).unwrap();
}
