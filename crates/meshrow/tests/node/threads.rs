//! Which threads serve clients' connections and queries, and which give way to others.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::catch_up::counter;
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{Http, ITEMS, StopOnDrop, TestFleet, eventually, numbers};
use crate::process::Process;

#[tokio::test]
async fn connections_that_move_to_the_writers_threads_and_back_miss_no_request() {
    let dir = tempfile::tempdir().unwrap();
    let mut node = Process::start(dir.path(), &["--pg=127.0.0.1:0", "--client-threads=8"]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    let url = format!("postgres://me@{}", node.pg);
    let (session, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let http = Http::new(&node.http.url);
    let mut rows = 0_i64;
    for writes in [10, 20, 40, 80, 160] {
        for _ in 0..writes {
            session.execute("INSERT INTO items VALUES ($1, 0)", &[&rows]).await.unwrap();
            http.write(&format!("INSERT INTO items VALUES ({}, 0)", rows + 1)).ok();
            rows += 2;
        }
        let count = "SELECT count(*) FROM items";
        assert_eq!(session.query_one(count, &[]).await.unwrap().get::<_, i64>(0), rows);
        assert_eq!(http.rows(count), json!([[rows]]));
    }
    let threads = fs::read_dir(format!("/proc/{}/task", node.child.id())).unwrap().flatten();
    let mut names = threads.flat_map(|thread| fs::read_to_string(thread.path().join("comm")));
    assert!(names.any(|name| name == "writing clients\n"));
    assert!(node.terminate().success());
}

#[test]
fn a_quick_query_that_loses_its_core_does_not_queue_behind_slow_ones() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &["--memory-mb=256"]);
    node.http.await_health();
    let count = |to| format!("{} SELECT max(i) FROM n", numbers(to));
    let (quick, slow, endless) = (count(200), count(200_000), json!(count(1 << 40)).to_string());
    (0..300).for_each(|_| drop(node.http.rows(&quick)));
    let start_report = |_| {
        let mut stream = TcpStream::connect(node.http.url.trim_start_matches("http://")).unwrap();
        let head = "POST /v1/queries?timeout=600 HTTP/1.1\r\nHost: localhost";
        let kind = "Content-Type: application/json";
        write!(stream, "{head}\r\n{kind}\r\nContent-Length: {}\r\n\r\n{endless}", endless.len())
            .unwrap();
        stream
    };
    let _reports: Vec<_> = (0..8).map(start_report).collect();
    eventually("slow queries have every thread", || node.http.query("", &slow).status == 429);
    std::thread::scope(|scope| {
        let (http, quick) = (&node.http, &quick);
        let reads =
            scope.spawn(|| (0..300).for_each(|_| assert_eq!(http.rows(quick), json!([[200]]))));
        while !reads.is_finished() {
            for (signal, micros) in [(Signal::STOP, 3000), (Signal::CONT, 300)] {
                kill_process(node.pid(), signal).unwrap();
                std::thread::sleep(std::time::Duration::from_micros(micros));
            }
        }
    });
}

/// The names of a process's threads that have a lower priority than its first.
fn yielding_threads(pid: u32) -> impl Iterator<Item = String> {
    let read = |path: std::path::PathBuf| {
        let stat = fs::read_to_string(path.join("stat")).ok()?;
        let (name, rest) = stat.split_once('(')?.1.split_once(") ")?;
        Some((name.to_owned(), rest.split(' ').nth(16)?.parse::<i32>().ok()?))
    };
    let (_, usual) = read(format!("/proc/{pid}").into()).unwrap();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.filter_map(move |it| read(it.path())).filter(move |it| it.1 > usual).map(|it| it.0)
}

#[test]
fn work_that_copies_need_in_order_to_match_does_not_give_way_to_reads() {
    let (fleet, stop) = (TestFleet::up(3, 1).without_images(), &AtomicBool::new(false));
    let pids = ["n0", "n1", "n2"].map(|name| fleet.node(name).unwrap().pid.unwrap());
    let watch = || {
        let mut seen = BTreeSet::new();
        while !stop.load(Relaxed) {
            seen.extend(pids.into_iter().flat_map(yielding_threads));
            thread::sleep(Duration::from_millis(10));
        }
        seen
    };
    let mut yielding = thread::scope(|scope| {
        let (watcher, stopper) = (scope.spawn(watch), StopOnDrop(stop));
        fleet.partition("n2").unwrap();
        let rows = numbers(30_000);
        fleet.n(0).rows(&format!("{rows} SELECT max(i) FROM n"));
        fleet.n(0).write(&format!("{rows} INSERT INTO items SELECT i, randomblob(99) FROM n")).ok();
        write_until_both_logs_are_cut(&fleet, [0, 1]);
        fleet.heal().unwrap();
        eventually("it has taken a snapshot", || counter(&fleet.n(2), "snapshots_installed") > 0);
        fleet.converge();
        drop(stopper);
        watcher.join().unwrap()
    });
    assert!(yielding.remove("slow reads"));
    // A snapshot's maker does the packing itself if those threads starve.
    yielding.retain(|name| !["scrub-read", "snapshot-pack"].contains(&name.as_str()));
    assert!(yielding.is_empty(), "{yielding:?}");
}
