//! A node whose clients write faster than its peers can apply.

use std::array::from_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

const ROWS: u64 = 1000;
const CLIENTS: u64 = 4;

/// Changes the rows of one client, which takes about 220 KB.
fn bulk_edit(client: u64) -> String {
    format!("UPDATE flood SET n = n + 1, note = randomblob(200) WHERE id / {ROWS} = {client}")
}

fn fleet() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).migrate("CREATE TABLE flood (id INTEGER PRIMARY KEY, n INTEGER, note BLOB)").ok();
    let rows = numbers(ROWS * CLIENTS);
    fleet.n(0).write(&format!("{rows} INSERT INTO flood SELECT i - 1, 0, NULL FROM n")).ok();
    fleet.converge();
    fleet
}

fn metric(node: &Http, name: &str) -> u64 {
    let (metrics, name) = (node.get("/metrics").body, format!("\nmeshrow_{name} "));
    metrics.split_once(&name).unwrap().1.lines().next().unwrap().parse().unwrap()
}

/// Lets these nodes run for a tenth of the time, until `stop`.
fn slow_down(fleet: &TestFleet, names: &[&str], stop: &AtomicBool) {
    let pid = |name: &&str| Pid::from_raw(fleet.node(name).unwrap().pid.unwrap() as i32).unwrap();
    let pids: Vec<_> = names.iter().map(pid).collect();
    while !stop.load(Relaxed) {
        for (signal, millis) in [(Signal::STOP, 90), (Signal::CONT, 10)] {
            pids.iter().for_each(|pid| kill_process(*pid, signal).unwrap());
            sleep(Duration::from_millis(millis));
        }
    }
}

fn edits_on(node: &Http) -> u64 {
    node.rows("SELECT sum(n) FROM flood")[0][0].as_u64().unwrap() / ROWS
}

/// Edits in transaction blocks until `stop`, as a script for `psql` would.
#[tokio::main(flavor = "current_thread")]
async fn edit_in_blocks(url: &str, client: u64, edits: &AtomicU64, stop: &AtomicBool) {
    let (session, connection) = tokio_postgres::connect(url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    session.batch_execute("SET meshrow.dialect = sqlite").await.unwrap();
    while !stop.load(Relaxed) {
        for sql in ["BEGIN", &bulk_edit(client), "COMMIT"] {
            session.batch_execute(sql).await.unwrap();
        }
        edits.fetch_add(1, Relaxed);
    }
}

#[test]
fn a_flood_is_slowed_to_what_slow_peers_take_and_no_write_is_refused_or_lost() {
    let (fleet, stop) = (fleet(), AtomicBool::new(false));
    let (origin, peer, pg) = (fleet.n(0), fleet.n(1), fleet.node("n0").unwrap().pg);
    let (edits, inserts) = (AtomicU64::new(0), AtomicU64::new(0));
    scope(|scope| {
        let _stop = StopOnDrop(&stop);
        let (origin, stop, edits) = (&origin, &stop, &edits);
        scope.spawn(|| slow_down(&fleet, &["n1", "n2"], stop));
        scope.spawn(|| edit_in_blocks(&pg, 0, edits, stop));
        for client in 1..CLIENTS {
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    // Each request has a connection of its own, as in a loop around `curl`.
                    Http::new(&origin.url).write(&bulk_edit(client)).ok();
                    edits.fetch_add(1, Relaxed);
                }
            });
        }
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                origin.write(&format!("INSERT INTO items VALUES ({inserts:?}, 0)")).ok();
                inserts.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(20));
            }
        });
        // Rows that come in a snapshot do not count as applied.
        let applied = || metric(&peer, "rows_applied_total") / ROWS;
        let counts = || [applied(), edits.load(Relaxed), inserts.load(Relaxed)];
        eventually("the peers' backlog grows no more, while small writes go on", || {
            let before = counts();
            sleep(Duration::from_secs(5));
            let after = counts();
            let [applied, edited, inserted] = from_fn(|at| after[at] - before[at]);
            println!("in 5 s: {applied} edits applied, {edited} made, {inserted} small writes");
            for node in fleet.all() {
                assert!(metric(&node, "memory_bytes") < 256 << 20);
            }
            applied > 0 && edited <= applied + 4 * CLIENTS && inserted >= 20
        });
    });
    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    fleet.converge();
    for node in fleet.all() {
        assert_eq!((edits_on(&node), node.count()), (edits.load(Relaxed), inserts.load(Relaxed)));
    }
}

#[test]
fn one_slow_peer_and_frozen_or_cut_off_ones_do_not_hold_up_a_loader() {
    let fleet = fleet();
    let load = || {
        // A loader that is held back takes over 100 s for this.
        let started = Instant::now();
        (0..75).for_each(|_| _ = fleet.n(0).write(&bulk_edit(0)).ok());
        assert!(started.elapsed() < Duration::from_secs(60));
    };
    let stop = AtomicBool::new(false);
    scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| slow_down(&fleet, &["n1"], &stop));
        load();
    });
    fleet.pause("n1,n2").unwrap();
    load();
    fleet.resume("n1,n2").unwrap();
    fleet.partition("n0").unwrap();
    load();
    fleet.heal().unwrap();
    fleet.converge();
    assert_eq!(edits_on(&fleet.n(1)), 3 * 75);
}
