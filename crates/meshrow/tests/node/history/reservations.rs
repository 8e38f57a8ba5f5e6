//! What an undo's reservation does to other writes, and how it ends.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::json;

use super::{force, history, repeat, stamp, undo};
use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

/// Each node edits its own rows up to `rows` while `work` runs, and must find all those edits in the
/// end. Gives the longest that a write of n0 took.
fn beside_edits(fleet: &TestFleet, nodes: u64, rows: u64, work: impl FnOnce()) -> Duration {
    let stop = &AtomicBool::new(false);
    let edit = |node: Http, first: u64| {
        let (mut longest, mut count) = (Duration::ZERO, 0);
        for id in (first..=rows).step_by(nodes as usize).take_while(|_| !stop.load(Relaxed)) {
            let began = Instant::now();
            node.write(&format!("REPLACE INTO items VALUES ({id}, 'edited')")).ok();
            (longest, count) = (longest.max(began.elapsed()), count + 1);
        }
        (longest, count)
    };
    let done = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let editors = (0..nodes).map(|at| (fleet.n(at as usize), at + 1));
        let editors =
            Vec::from_iter(editors.map(|(node, first)| scope.spawn(move || edit(node, first))));
        work();
        drop(stopper);
        Vec::from_iter(editors.into_iter().map(|it| it.join().unwrap()))
    });
    fleet.converge();
    let edited: u64 = done.iter().map(|it| it.1).sum();
    let counts = "SELECT sum(value = 'edited'), sum(value = 'old') FROM items";
    assert_eq!(fleet.n(0).rows(counts), json!([[edited, rows - edited]]));
    done[0].0
}

/// Fills `items`, and then gives the token of the `mistake`.
fn with_mistake(fleet: &TestFleet, rows: u64, mistake: &str) -> String {
    let fill = format!("{} INSERT INTO items SELECT i, 'old' FROM n", numbers(rows));
    fleet.n(0).write_with("timeout=300", &fill).ok();
    let token = stamp(fleet.n(0).write_with("timeout=300", mistake));
    fleet.converge();
    token
}

#[test]
fn undos_on_every_node_at_once_all_succeed_and_lose_no_edit() {
    let fleet = TestFleet::up(3, 3);
    let mut tokens = vec![with_mistake(&fleet, 20_000, "UPDATE items SET value = 'bad'")];
    for (at, mistake) in [(1, "UPDATE items SET value = 'worse'"), (2, "DELETE FROM items")] {
        tokens.push(stamp(fleet.n(at).write(mistake)));
        fleet.converge();
    }
    beside_edits(&fleet, 3, 20_000, || {
        std::thread::scope(|scope| {
            tokens.iter().for_each(|token| _ = scope.spawn(|| undo(&fleet.n(0), token).ok()));
        });
    });
}

/// The undo is slow to plan, so the member goes silent between its two answers.
#[test]
fn a_member_that_goes_silent_during_an_undo_gets_it_refused_and_stops_no_write() {
    let fleet = TestFleet::up(3, 1);
    let (node, token) = (fleet.n(0), with_mistake(&fleet, 100_000, "DELETE FROM items"));
    beside_edits(&fleet, 2, 100_000, || {
        let reply = std::thread::scope(|scope| {
            let asking = scope.spawn(|| undo(&node, &token));
            // The undo asks first, and n2 answers in that order.
            (0..2).for_each(|_| drop(history(&node, "limit=1")));
            fleet.pause("n2").unwrap();
            asking.join().unwrap()
        });
        reply.refused(409, "conflict", "lacks those of n2");
        assert_eq!(node.rows("SELECT count(*) FROM items WHERE value = 'old'"), json!([[0]]));
        assert_eq!(force(&node, &token).ok()["unasked"][0]["node"], "n2");
        fleet.resume("n2").unwrap();
        repeat(&node, &token, 0);
    });
}

#[test]
fn an_undo_whose_client_has_gone_runs_to_its_end() {
    let fleet = TestFleet::up(2, 1);
    let (node, token) = (fleet.n(0), with_mistake(&fleet, 20_000, "DELETE FROM items"));
    beside_edits(&fleet, 2, 20_000, || {
        eventually("it has run", || {
            let mut socket = TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
            write!(socket, "POST /v1/undo/{token} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
            node.rows("SELECT count(*) FROM items") == json!([[20_000]])
        });
    });
}

#[test]
fn a_schema_change_during_an_undo_makes_it_plan_again() {
    let fleet = TestFleet::up(3, 1);
    let (node, token) = (fleet.n(0), with_mistake(&fleet, 50_000, "DELETE FROM items"));
    std::thread::scope(|scope| {
        scope.spawn(|| undo(&node, &token).ok());
        fleet
            .n(1)
            .migrate(
                "ALTER TABLE items RENAME value TO word; ALTER TABLE items ADD value DEFAULT 7",
            )
            .ok();
    });
    fleet.converge();
    let counts = "SELECT word, value, count(*) FROM items GROUP BY 1, 2";
    assert_eq!(fleet.n(2).rows(counts), json!([["old", 7, 50_000]]));
}

/// Prints the figures in `journal/undo.md`.
#[test]
#[ignore = "a measurement"]
fn measure_waits_beside_an_undo() {
    for (rows, mistake) in
        [(500_000, "DELETE FROM items WHERE id % 50000 = 0"), (500_000, "DELETE FROM items")]
    {
        let fleet = TestFleet::up(3, 3);
        let (token, mut took) = (with_mistake(&fleet, rows, mistake), Duration::ZERO);
        let longest = beside_edits(&fleet, 3, rows, || {
            let began = Instant::now();
            undo(&fleet.n(0), &token).ok();
            took = began.elapsed();
        });
        println!("{mistake}: the undo took {took:.2?}, and its node's longest write {longest:.2?}");
    }
}
