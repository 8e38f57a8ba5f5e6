//! A disk that other load holds up for longer than the node's own waits of 10 s.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Http, ITEMS, eventually};
use crate::process::Process;

const STALL: Duration = Duration::from_secs(11);

/// Stalls a system `call` on this file, or on any. A client changes the schema until that is over.
fn stall(call: &str, file: Option<&str>) {
    stall_during(call, file, |_| {}, |_| sleep(STALL));
}

/// Sends a `request` once the stall has begun, and ends the stall when `wait` returns.
fn stall_during(call: &str, file: Option<&str>, request: fn(&Http), wait: fn(&Http)) {
    let temp = tempfile::tempdir().unwrap();
    let (dir, trace) = (temp.path().join("node"), temp.path().join("trace"));
    let (node, is_over) = (Process::start(&dir, &[]), AtomicBool::new(false));
    let http = &node.http;
    http.await_health();
    http.migrate(ITEMS).ok();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", &format!("trace={call}"), "-p", &node.child.id().to_string()]);
    strace.args(["-e", &format!("inject={call}:delay_enter=50s"), "-o"]).arg(&trace);
    if let Some(file) = file {
        strace.arg("-P").arg(dir.join(file));
    }
    let mut strace = strace.stderr(Stdio::null()).spawn().unwrap();
    scope(|scope| {
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
                let ddl = format!("CREATE VIEW v{number} AS SELECT id FROM items");
                http.post("/v1/migrations", json!([ddl])).ok();
            }
        });
        let has_begun = || fs::read_to_string(&trace).is_ok_and(|it| it.contains(call));
        let begun = scope.spawn(move || eventually("a sync has stalled", has_begun)).join();
        scope.spawn(move || request(http));
        let waited = scope.spawn(move || wait(http)).join();
        kill_process(Pid::from_child(&strace), Signal::KILL).unwrap();
        strace.wait().unwrap();
        is_over.store(true, Relaxed);
        begun.unwrap();
        waited.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
}

#[test]
#[ignore = "needs strace"]
fn a_migration_with_no_timeout_outwaits_a_stall_of_its_barricade_its_vote_or_its_decree() {
    scope(|scope| {
        scope.spawn(|| stall("fsync", Some("undecided.tmp")));
        scope.spawn(|| stall("fsync", Some("vote.tmp")));
        scope.spawn(|| stall("fdatasync", None));
    });
}

#[test]
#[ignore = "needs strace"]
fn an_operator_outwaits_a_migration_that_a_stall_holds_up() {
    let ask = |http: &Http| {
        // Only a request that has had its turn learns this.
        let reply = http.post("/v1/tickets", json!({}));
        assert!(reply.body.contains("no ticket is needed"), "{}", reply.body);
    };
    stall_during("fsync", Some("undecided.tmp"), ask, |_| sleep(STALL));
}

#[test]
#[ignore = "needs strace"]
#[should_panic = "the second migration is refused"]
fn known_issue_that_a_migration_does_not_outwait_another_that_a_stall_holds_up() {
    let migrate = |http: &Http| {
        let reply = http.post("/v1/migrations", json!(["CREATE TABLE second (id PRIMARY KEY)"]));
        assert_ne!(reply.status, 429, "the second migration is refused");
    };
    stall_during("fsync", Some("undecided.tmp"), |_| {}, migrate);
}
