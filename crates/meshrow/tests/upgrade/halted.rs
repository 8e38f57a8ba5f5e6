//! Starts a fleet that 0.1.0 has brought to a halt with accepted DDL and writes.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meshrow_fleet::Fleet;
use serde_json::json;

use crate::harness::{BINARY, Http, StopOnDrop, eventually};
use crate::released::Released;

/// Two nodes write what merges into bad rows and out of them again, while the third is killed and
/// wiped. No acknowledged write may be lost, and the index may never give a wrong answer.
fn flap_under_faults(fleet: &Fleet, nodes: &[Http]) {
    let stop = &AtomicBool::new(false);
    let wiped = nodes[0].members().into_iter().find(|member| member["name"] == "n1").unwrap();
    let client = |node: &Http, id: u64, flips: [&str; 2]| {
        let (mut acknowledged, mut rng) =
            (0, fastrand::Rng::with_seed(meshrow_seeds::seed(0) + id));
        while !stop.load(Relaxed) {
            let flip = format!("UPDATE t SET {} WHERE id = 1", flips[usize::from(rng.bool())]);
            let key = id << 32 | acknowledged;
            let add =
                format!("INSERT INTO t (id, meta, flag) VALUES ({key}, '{{\"a\": {id}}}', 1)");
            let reply = node.post("/v1/transactions", json!([flip, add]));
            acknowledged += u64::from(reply.status == 200);
            assert!(reply.status == 200 || reply.body.contains("malformed JSON"), "{reply:?}");
            let count =
                format!("SELECT count(*) FROM t INDEXED BY i WHERE flag AND meta ->> 'a' = {id}");
            let reply = node.query("", &count);
            if !reply.body.contains("no query solution") {
                assert_eq!(reply.rows(), json!([[acknowledged]]));
            }
        }
        acknowledged
    };
    let acknowledged: u64 = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let clients = [
            scope.spawn(|| client(&nodes[0], 2, ["meta = 'oops'", "meta = '{}'"])),
            scope.spawn(|| client(&nodes[2], 3, ["flag = 0", "flag = 1"])),
        ];
        for wipes in [false, true, false] {
            std::thread::sleep(Duration::from_secs(2));
            fleet.kill("n1").unwrap();
            if wipes { fleet.wipe("n1") } else { fleet.start("n1") }.unwrap();
            nodes[1].await_health();
        }
        drop(stopper);
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    let retire = ["member", "retire", wiped["id"].as_str().unwrap(), "--url", &nodes[0].url];
    assert!(Command::new(BINARY).args(retire).status().unwrap().success());
    nodes[0].await_identical();
    let log = std::fs::read_to_string(fleet.node("n0").unwrap().log).unwrap();
    let returns = log.matches("index i has been built again").count();
    assert!(returns > 1, "the index never flapped");
    println!("{acknowledged} transactions; the index came back {returns} times");
    assert_eq!(nodes[1].rows("SELECT count(*) FROM t WHERE id > 1"), json!([[acknowledged]]));
}

#[test]
fn a_halted_fleet_goes_on_once_it_is_upgraded_and_says_what_to_correct() {
    let released = Released::unpack("halted-0.1.0");
    let (fleet, nodes) = released.start();
    nodes[1].await_health();
    nodes[1].migrate("ALTER TABLE t ADD later").ok();
    nodes[0].await_identical();
    for node in &nodes {
        node.await_health();
        assert_eq!(node.rows("SELECT meta, flag, v FROM t, wide"), json!([["oops", 1, 2]]));
        let warnings = || node.status()["warnings"].to_string();
        eventually("the status names the index", || warnings().contains("index i is not in use"));
        // 0.1.0 could not build this one, since its `json_valid()` passed a broken blob.
        let index = node.rows("SELECT sql FROM sqlite_schema WHERE name = 'b'");
        let (_, guard) = index[0][0].as_str().unwrap().split_once(" WHERE ").unwrap();
        assert!(guard.contains("json_valid") && !guard.contains("suspended"), "{guard}");
        assert_eq!(node.rows(&format!("SELECT id FROM t INDEXED BY b WHERE {guard}")), json!([]));
        assert!(!warnings().contains("index b"), "{}", warnings());
    }
    let numbered = nodes[0].write("INSERT INTO u (id) VALUES ('a')");
    numbered.refused(400, "forbidden", "last_insert_rowid");
    let schema = |words: &[&str]| {
        let mut command = Command::new(BINARY);
        let output = command.arg("schema").args(words).args(["--url", &nodes[0].url]).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let file = released.path("schema.sql");
    std::fs::write(&file, schema(&["show"])).unwrap();
    assert!(schema(&["apply", file.to_str().unwrap()]).contains("already matches"));

    nodes[2].write("UPDATE t SET meta = '{}'").ok();
    flap_under_faults(&fleet, &nodes);
    nodes[2].write("UPDATE t SET meta = '{}'").ok();
    nodes[1].migrate("DROP INDEX b").ok();
    nodes[0].await_identical();
    for node in &nodes {
        eventually("no warning is left", || node.status()["warnings"] == json!([]));
    }
}
