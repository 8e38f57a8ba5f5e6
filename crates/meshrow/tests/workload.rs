//! The main job from end to end: `meshrow bench` on real processes, with its checks as the oracle.

mod convergence;

use std::process::Command;

use convergence::CONVERGE_SECONDS;
use serde_json::{Value, json};

/// Runs the benchmark on a fleet of its own, and returns the figures if every check passed.
fn checked_run(flags: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    bench.args(["bench", "--json", "--dir"]).arg(dir.path()).args(flags.split_whitespace());
    let output = bench.arg(format!("--settle={CONVERGE_SECONDS}")).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    if !output.status.success() {
        let (errors, logs) = (String::from_utf8_lossy(&output.stderr), dir.keep());
        panic!("{errors}seed {}, logs in {logs:?}\n{:#}", report["seed"], report["checks"]);
    }
    let checks = report["checks"].as_array().unwrap();
    let passed = checks.iter().filter(|check| check["passed"] == true).map(|check| &check["name"]);
    let expected = ["writes", "reads", "settled", "arrived", "identical", "accounted"];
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
