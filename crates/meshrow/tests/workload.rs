//! The main job from end to end: `meshrow bench` on real processes, with its checks as the oracle.

mod convergence;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use convergence::CONVERGE_SECONDS;
use meshrow_fleet::{Cores, Manifest};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

const CHECKS: [&str; 7] =
    ["writes", "reads", "settled", "arrived", "identical", "accounted", "indexed"];

/// Runs the benchmark on a fleet of its own, and returns the figures if every check passed.
fn checked_run(flags: &str) -> Value {
    checked_run_in(&mut tempfile::tempdir().unwrap(), "--dir", flags)
}

fn checked_run_in(dir: &mut TempDir, dir_flag: &str, flags: &str) -> Value {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    bench.args(["bench", "--json", dir_flag]).arg(dir.path()).args(flags.split_whitespace());
    let output = bench.arg(format!("--settle={CONVERGE_SECONDS}")).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    if !output.status.success() {
        dir.disable_cleanup(true);
        let (errors, logs) = (String::from_utf8_lossy(&output.stderr), dir.path());
        panic!("{errors}seed {}, logs in {logs:?}\n{:#}", report["seed"], report["checks"]);
    }
    let checks = report["checks"].as_array().unwrap();
    let passed = checks.iter().filter(|check| check["passed"] == true).map(|check| &check["name"]);
    let more: &[_] = match report["scenario"].as_str() {
        Some("workload") => &[],
        Some("bad-hour") => &["whole", "large"],
        _ => &["merged"],
    };
    let expected = [&CHECKS, more].concat();
    assert_eq!(json!(passed.collect::<Vec<_>>()), json!(expected));
    report["figures"].clone()
}

#[test]
fn thirty_nodes_end_identical_with_every_write_after_a_partition_and_kills() {
    // Every write is followed. Nodes n0, n1 and n2 are cut off with their regions; n1 dies inside
    // the cut and comes back there, and n7 dies outside it and comes back after it has healed.
    let figures = checked_run(
        "--nodes 30 --regions 10 --rows 8k --rate 600 --read-rate 50 --sample-every 1 \
         --warmup 0 --duration 14 --bulk-at 5 \
         --fault 2:partition:iad,fra,sin --fault 4:kill:n1,n7 --fault 6:start:n1 \
         --fault 9:heal --fault 11:start",
    );
    let number = |pointer| figures.pointer(pointer).and_then(Value::as_f64).unwrap();
    assert!(
        number("/writes/acknowledged") > 500.0 && number("/writes/bulk_edits") >= 1.0,
        "{figures:#}"
    );
    // Each side has an observed node, which can only have waited for a write made on the other.
    for node in figures["lag"]["nodes"].as_array().unwrap() {
        assert!(node["ms"]["max"].as_f64().unwrap() > 3000.0, "no write crossed the cut: {node}");
    }
}

#[test]
fn nodes_that_were_away_catch_up_under_load_in_every_scenario() {
    // Emptied nodes are admitted by a majority of the voters, so three need four that stay.
    let scenarios =
        [("empty --away 3", 7, 3), ("behind", 6, 1), ("region", 6, 2), ("halves", 6, 2)];
    for (scenario, nodes, away) in scenarios {
        let figures = checked_run(&format!(
            "{scenario} --nodes {nodes} --regions 3 --rows 8k --gap 12k --rate 300 --read-rate 50 \
             --sample-every 1 --warmup 0 --back-at 1 --duration 3"
        ));
        let catch_up = &figures["catch_up"];
        assert_eq!(catch_up["away"], away, "{scenario}");
        assert!(catch_up["away_secs"]["max"].as_f64().unwrap() > 0.0, "{catch_up:#}");
    }
}

#[test]
fn values_of_the_gap_that_every_node_loses_are_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let flags = format!(
        "bench behind --json --nodes 3 --regions 1 --rows 400 --gap 400 --rate 0 --read-rate 0 \
         --warmup 0 --back-at 0 --duration 0.1 --digests --settle {CONVERGE_SECONDS}"
    );
    let mut bench = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    bench.args(flags.split_whitespace()).arg("--ddl=0:ALTER TABLE health DROP COLUMN checked_at");
    let output = bench.current_dir(dir.path()).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    let failed = report["checks"].as_array().unwrap().iter().filter(|it| it["passed"] == false);
    assert_eq!(Vec::from_iter(failed.map(|check| &check["name"])), ["merged"]);
}

#[test]
fn one_run_can_kill_relays_cut_a_region_and_change_the_schema() {
    let figures = checked_run(
        "--nodes 12 --regions 4 --rows 8k --rate 300 --read-rate 50 --sample-every 1 --warmup 0 \
         --duration 14 --observe n0,n1 --fault 2:kill:15% --fault 3:start \
         --fault 6:partition:sjc --fault 8:heal --ddl 13:CREATE/**/INDEX/**/w/**/ON/**/routes(priority)",
    );
    assert!(figures["lag"]["faults"][0]["relays"].as_u64().unwrap() >= 1, "{figures:#}");
    let phases = figures["untouched"]["phases"].as_array().unwrap();
    let timed = |phase: &&Value| phase["took_secs"]["max"].is_number();
    let timed: Vec<_> = phases.iter().filter(timed).map(|phase| &phase["event"]).collect();
    assert_eq!((phases.len(), timed.len()), (6, 3), "{timed:?}");
}

#[test]
fn a_bulk_edit_drawn_on_a_dead_node_is_made_on_a_live_one() {
    let bulk_edits = "--bulk-at 2 ".repeat(8);
    let figures = checked_run(&format!(
        "--nodes 3 --seed 1 --rows 400 --rate 0 --read-rate 0 --no-strict --warmup 0 --duration 3 \
         --fault 0:kill:n0,n1 {bulk_edits}"
    ));
    assert_eq!(
        (&figures["writes"]["bulk_edits"], &figures["writes"]["skipped"]),
        (&json!(8), &json!(0))
    );
}

fn plays_the_bad_hour(shape: &str) {
    let figures = checked_run(&format!(
        "bad-hour --shape {shape} --seed 1 --nodes 3 --rows 4k --rate 200 --read-rate 50 --no-strict \
         --warmup 0 --phase-secs 0.5 --peak-rate 2000 --gap 2k --beside-sqlite"
    ));
    let phases = figures["bad_hour"].as_object().unwrap();
    assert_eq!(phases.len(), 8);
    for (name, phase) in phases {
        assert!(
            phase["small"]["lag_ms"]["p99"].is_number() && phase["read_ms"]["max"].is_number(),
            "{name}"
        );
        assert_eq!(phase["rows"] == 0, name == "calm", "{name}");
    }
    assert!(
        phases["split"]["excused"]["lag_ms"]["max"].as_f64() > Some(1000.0),
        "nobody was cut off"
    );
    assert!(figures["writes"]["skipped"].as_u64() > Some(0), "nobody died");
    assert!(phases["delete"]["times_sqlite"].is_number());
}

#[test]
fn larkspan_passes_every_check_on_bad_links() {
    let figures = checked_run(
        "bad-hour --phases loss,thin,cut,flap --seed 1 --nodes 6 --regions 3 --rows 4k --rate 500 \
         --read-rate 50 --no-strict --warmup 0 --phase-secs 2.5 --thin-mbit 0.5",
    );
    for name in ["loss", "thin", "cut", "flap"] {
        assert!(figures["bad_hour"][name]["small"]["lag_ms"]["p99"].is_number(), "{name}");
    }
}

#[test]
fn larkspan_passes_every_check_through_the_bad_hour() {
    plays_the_bad_hour("larkspan");
}

#[test]
fn drawn_tables_pass_every_check_through_the_bad_hour() {
    plays_the_bad_hour("7");
}

fn writes_the_gap_once_and_crosses_it_twice(scenario: &str) {
    let dir = &mut tempfile::tempdir().unwrap();
    let flags = format!(
        "{scenario} --seed 1 --nodes 4 --regions 1 --rows 4k --gap 10k --rate 100 --read-rate 20 \
         --no-strict --warmup 0 --back-at 0.5 --duration 1"
    );
    let [first, second] = [(); 2].map(|()| {
        let catch_up = &checked_run_in(dir, "--keep", &flags)["catch_up"];
        assert!(catch_up["received_mb"]["max"].as_f64() > Some(0.1), "{catch_up:#}");
        let states = dir.path().join("larkspan-4000-rows-4-nodes-1-regions").read_dir().unwrap();
        BTreeSet::from_iter(states.map(|it| it.unwrap().metadata().unwrap().modified().unwrap()))
    });
    assert_eq!((first.len(), first), (2, second));
}

#[test]
fn a_kept_node_is_behind_again_in_each_run() {
    writes_the_gap_once_and_crosses_it_twice("behind");
}

#[test]
fn kept_halves_are_apart_again_in_each_run() {
    writes_the_gap_once_and_crosses_it_twice("halves");
}

/// A program in `dir` that runs a line of the shell's, and then becomes `meshrow`.
fn wrapped_program(dir: &Path, line: &str) -> PathBuf {
    let (script, program) = (dir.join("script"), dir.join("other"));
    let text = format!("#!/bin/sh\n{line}\nexec {} \"$@\"\n", env!("CARGO_BIN_EXE_meshrow"));
    std::fs::write(&script, text).unwrap();
    // A file that this process has written may still be open in a child of another test.
    assert!(Command::new("install").arg(script).arg(&program).status().unwrap().success());
    program
}

#[test]
fn another_program_runs_on_the_given_cores_and_a_stalled_driver_says_so() {
    let (dir, core) =
        (tempfile::tempdir().unwrap(), Cores::allowed().unwrap().0.pop_last().unwrap());
    let (program, fleet) =
        (wrapped_program(dir.path(), "echo another build"), dir.path().join("fleet"));
    let flags = format!(
        "bench --json --nodes 2 --pin {core} --rows 400 --rate 500 --read-rate 0 --warmup 0 --duration 3"
    );
    let mut bench = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    bench.args(flags.split(' ')).arg("--binary").arg(program).arg("--dir").arg(&fleet);
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().starts_with("Driving")));
    kill_process(Pid::from_child(&bench), Signal::STOP).unwrap();
    let nodes = Manifest::read(&fleet).unwrap().nodes;
    let cores: Vec<_> =
        nodes.iter().map(|it| Cores::of_process(it.pid.unwrap()).unwrap()).collect();
    std::thread::sleep(Duration::from_secs(1));
    kill_process(Pid::from_child(&bench), Signal::CONT).unwrap();

    let report: Value = serde_json::from_slice(&bench.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(report["figures"]["bottlenecks"][0]["what"], "driver", "{report:#}");
    assert_eq!(cores, vec![Cores([core].into()); 2]);
    assert!(std::fs::read_to_string(&nodes[1].log).unwrap().starts_with("another build"));
}

#[test]
fn chosen_targets_are_printed_beside_their_figures() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "bench targets --short --json --only rate.load,size.fleet -- --rows 400";
    let mut targets = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    let output = targets.args(flags.split(' ')).current_dir(dir.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let [load, beyond] = &report["rows"].as_array().unwrap()[..] else { panic!("{report:#}") };
    let secs = report["runs"]["load"]["load"]["everywhere_secs"].as_f64().unwrap();
    assert_eq!(
        [&load["figure"], &load["target"], &load["met"]],
        [&json!(secs), &json!("≤ 15 s"), &Value::Null]
    );
    assert!(beyond["figure"].is_null() && beyond["met"].is_null());
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn nodes_that_edit_pages_and_nodes_that_apply_through_sql_give_the_same_answers() {
    let home = tempfile::tempdir().unwrap();
    let choose = r#"case "$*" in *"--name n"[02]*) on=false;; *) on=true;; esac; export MESHROW_DIRECT_APPLY=$on"#;
    let program = wrapped_program(home.path(), choose);
    for shape in ["larkspan", "3", "wide:2"] {
        let figures = checked_run(&format!(
            "--binary {} --shape {shape} --seed 1 --nodes 5 --regions 2 --rows 4k --rate 1500 \
             --read-rate 50 --warmup 0 --duration 3 --fault 1:partition:iad --fault 2:heal",
            program.display()
        ));
        let share = |of: &str| figures["resources"]["share_through_sql"][of].as_f64().unwrap();
        assert!(
            share("max") > 0.1 && share("median") < 0.01,
            "{shape}: {:#}",
            figures["resources"]
        );
    }
}
