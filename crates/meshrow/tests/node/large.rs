//! Large transactions among small ones, on real processes.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

const ROWS: u64 = 3000;

/// The round of the large transaction that it shows, and the number of the last small one.
fn progress(node: &Http) -> [u64; 2] {
    let rows = node.rows(
        "SELECT min(value + 0), max(value + 0), count(*),
                (SELECT count(*) FROM items WHERE id < 0), (SELECT -min(id) FROM items)
         FROM items WHERE id > 0",
    );
    let [least, most, count, small, last] = [0, 1, 2, 3, 4].map(|at| rows[0][at].as_u64().unwrap());
    assert_eq!((least, count), (most, ROWS), "a large transaction shows whole");
    assert_eq!(small, last, "an origin's transactions show in order");
    [most, small]
}

#[test]
fn a_node_that_is_killed_among_large_and_small_transactions_shows_each_whole_and_loses_none() {
    let fleet = TestFleet::up(3, 1);
    let (large, node, small) = (fleet.n(0), fleet.n(1), fleet.n(2));
    let fill = format!("{} INSERT INTO items SELECT i, 0 FROM n UNION SELECT -1, 0", numbers(ROWS));
    node.rows_after(&large.write(&fill).token(), "SELECT 1");
    let (stop, mut shown) = (AtomicBool::new(false), [0, 1]);
    let written = std::thread::scope(|scope| {
        let stopper = StopOnDrop(&stop);
        let stop = &stop;
        let repeat = |node: Http, pause, sql: fn(u64) -> String| {
            scope.spawn(move || {
                let rounds = (2..).take_while(|_| !stop.load(Relaxed));
                let write = |round: &u64| {
                    node.write(&sql(*round)).ok();
                    std::thread::sleep(Duration::from_millis(pause));
                };
                rounds.inspect(write).last().unwrap()
            })
        };
        let writers = [
            repeat(large, 300, |round| {
                format!("UPDATE items SET value = '{round} ' || hex(randomblob(150)) WHERE id > 0")
            }),
            repeat(small, 2, |round| format!("INSERT INTO items VALUES (-{round}, 0)")),
        ];
        for millis in [900, 1000, 1100, 1200] {
            let began = Instant::now();
            while began.elapsed() < Duration::from_millis(millis) {
                let now = progress(&node);
                assert!(now[0] >= shown[0] && now[1] >= shown[1], "{now:?} after {shown:?}");
                shown = now;
            }
            fleet.kill("n1").unwrap();
            fleet.start("n1").unwrap();
        }
        drop(stopper);
        writers.map(|writer| writer.join().unwrap())
    });
    fleet.converge();
    assert_eq!(progress(&node), written);
}

#[test]
fn peers_that_merge_a_preview_end_with_the_rows_that_passed_it() {
    const MANY: u64 = 60_000;
    let fleet = TestFleet::up(3, 1);
    let (origin, peer) = (fleet.n(0), fleet.n(1));
    let fill = format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(MANY));
    peer.rows_after(&origin.write(&fill).token(), "SELECT 1");
    let large = "UPDATE items SET value = (value + 1) || printf('%.*c', 100, ' ') || 'x'
                 WHERE length(zeroblob(2000000))";
    let passed = std::thread::scope(|scope| {
        let large = scope.spawn(|| fleet.n(0).write(large).ok());
        let pass =
            |id| origin.write(&format!("UPDATE items SET value = value + 1 WHERE id = {id}"));
        (1..MANY).take_while(|_| !large.is_finished()).inspect(|id| _ = pass(*id).ok()).count()
            as u64
    });
    fleet.converge();
    assert_eq!(peer.rows("SELECT sum(value + 0) FROM items")[0][0], MANY + passed);
}

#[test]
fn a_small_update_of_a_large_row_leaves_no_copy_of_it_in_memory() {
    let fleet = TestFleet::up(2, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    node.migrate("ALTER TABLE items ADD n").ok();
    node.write("INSERT INTO items VALUES (1, zeroblob(60000000), 0)").ok();
    fleet.converge();
    fleet.stop("n1").and_then(|_| fleet.start("n1")).unwrap();
    let memory = || {
        let metrics = peer.get("/metrics").body;
        let line = metrics.lines().find_map(|it| it.strip_prefix("meshrow_memory_bytes "));
        line.unwrap().parse::<f64>().unwrap()
    };
    let before = memory();
    for writer in [&node, &peer] {
        let token = writer.write("UPDATE items SET n = n + 1 WHERE id = 1").token();
        peer.rows_after(&token, "SELECT 1");
        eventually("the row's copies are freed", || memory() < before + 50e6);
    }
}
