//! The benchmark, on confined nodes of which one also gets every kind of greedy request.

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::budgets::{deep, exponential, socket, subscribe, table_of_a_megabyte_and_a_half};
use crate::confined::Confined;
use crate::harness::{BINARY, CONVERGE_SECONDS, Http, eventually};

/// The benchmark's data, its rate, and its seconds.
fn size() -> [String; 3] {
    let size = std::env::var("MESHROW_BESIDE").unwrap_or_else(|_| "20k 600 25".into());
    let words: Vec<_> = size.split(' ').map(String::from).collect();
    words.try_into().expect("MESHROW_BESIDE is `ROWS RATE SECONDS`")
}

/// One of each, unless `until` comes first. Every reply must be an answer or a refusal.
fn be_greedy(node: &Confined, kind: usize, round: usize, until: Instant, subscribed: &AtomicBool) {
    let is_refused = |reply: crate::harness::Reply| {
        assert!(matches!(reply.status, 400 | 413 | 429), "kind {kind}: {reply:?}");
    };
    let endless = "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM n)";
    let in_time = |_: &usize| Instant::now() < until;
    match kind {
        0 => [deep(6), exponential()].iter().for_each(|sql| is_refused(node.query("", sql))),
        1 => {
            let array = format!(r#"[["SELECT ?", [{}1]]]"#, "1,".repeat(125_000_000));
            is_refused(node.post("/v1/transactions", array));
        }
        2 => (0..3000).take_while(in_time).for_each(|number| {
            let (status, _) = subscribe(node, 3000 * round + number);
            subscribed.fetch_or(status == 200, Relaxed);
            assert!(matches!(status, 200 | 429), "{status}");
        }),
        3 => {
            let reply = node
                .query("", &format!("{endless} SELECT hex(zeroblob(500)) || x FROM n ORDER BY 1"));
            // It runs until it meets a limit, and the other clients' writes may fill the WAL first.
            if reply.status == 408 {
                reply.refused(408, "timeout", "held back too many");
            } else {
                is_refused(reply);
            }
        }
        4 => {
            let _idle: Vec<_> = (0..1050).map(|_| socket(&node.url)).collect();
            thread::sleep(Duration::from_secs(2));
        }
        _ => (0..150).take_while(in_time).for_each(|number| {
            let sql = "UPDATE items SET id = id WHERE id = 1 RETURNING hex(zeroblob(1000000))";
            let reply = node.write_keyed(&format!("{round} {number}"), "", sql);
            assert!(matches!(reply.status, 200 | 429), "{}", reply.body);
        }),
    }
}

#[test]
fn the_benchmark_passes_after_a_stall_that_makes_it_want_more_connections_than_a_node_takes() {
    let node = Confined::start();
    let bench = |args: &[&str]| {
        let mut bench = Command::new(BINARY);
        bench.arg("bench").args(args).args(["--json", "--url", &node.url]);
        bench.stdout(Stdio::piped()).spawn().unwrap()
    };
    assert!(bench(&["load", "--rows=2k"]).wait_with_output().unwrap().status.success());
    let applied = || node.status()["counters"]["rows_applied"].as_u64().unwrap();
    let loaded = applied();
    let running = bench(&["--skip-load", "--warmup=0", "--rate=200", "--duration=5"]);
    eventually("it has begun", || applied() > loaded + 20);
    for pid in [Pid::from_child(&running), node.process.pid()] {
        for signal in [Signal::STOP, Signal::CONT] {
            kill_process(pid, signal).unwrap();
            thread::sleep(Duration::from_secs(1));
        }
    }
    let output = running.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    assert!(output.status.success(), "{:#}", report["checks"]);
}

#[test]
#[ignore = "mounts small disks"]
fn the_benchmark_passes_beside_every_kind_of_greedy_client() {
    let secret = "--secret=0123456789abcdef";
    let first = Confined::found_on_disk_of(1000, &[secret, "--name=a"]);
    let seed = format!("--seed={}", first.process.peer);
    let others = ["--name=b", "--name=c"]
        .map(|name| Confined::join_on_disk_of(1000, &[secret, name, &seed]));
    table_of_a_megabyte_and_a_half(&first);

    let urls: Vec<_> = [&first, &others[0], &others[1]].map(|node| node.url.clone()).into();
    let [rows, rate, seconds] = size();
    let bench = |args: &[&str]| {
        let mut bench = Command::new(BINARY);
        bench.arg("bench").args(args).args([
            "--json",
            "--seed=1",
            &format!("--settle={CONVERGE_SECONDS}"),
        ]);
        bench.args(["--url", &urls.join(",")]).stdout(Stdio::piped()).spawn().unwrap()
    };
    assert!(bench(&["load", "--rows", &rows]).wait_with_output().unwrap().status.success());
    let applied = |node: &Http| node.status()["counters"]["rows_applied"].as_u64().unwrap();
    let loaded = applied(&first);
    let running = bench(&["--skip-load", "--warmup=0", "--rate", &rate, "--duration", &seconds]);
    eventually("it has begun", || applied(&first) > loaded);

    // The benchmark compares the nodes at its end, when nothing else may write.
    let until = Instant::now() + Duration::from_secs(seconds.parse().unwrap()) * 3 / 4;
    let subscribed = &AtomicBool::new(false);
    thread::scope(|scope| {
        for kind in 0..6 {
            let rounds = (0..).take_while(move |_| Instant::now() < until);
            let first = &first;
            scope.spawn(move || {
                rounds.for_each(|round| be_greedy(first, kind, round, until, subscribed))
            });
        }
    });
    assert!(subscribed.load(Relaxed), "every subscription was refused");
    let output = running.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    assert!(output.status.success(), "{:#}", report["checks"]);
    eprintln!("{}", report["figures"]["writes"]);
    others.iter().chain([&first]).for_each(Confined::assert_serves);
    others.into_iter().for_each(Confined::assert_was_unharmed);
    // The last node of a fleet has no peer to hand over to.
    first.assert_exits_unharmed(3);
}
