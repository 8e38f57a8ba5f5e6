//! Starts a stopped fleet of each release on this one.
//!
//! In each, n2 was cut off and has missed a schema change. Both sides have writes that the other lacks.
//! n7 is the only member without a seat.

use std::fs;
use std::sync::atomic::AtomicBool;

use serde_json::{Value, json};

use crate::harness::{BINARY, Http, StopOnDrop, eventually, numbers};
use crate::load::{Expected, assert_holds, write_until};
use crate::mixed::{await_new_format, await_voters};
use crate::released::{Released, VOTERS};

const RAISE: &str = "UPDATE items SET value = value + 1 WHERE id = 1";
/// The clients' keys are larger.
const OLD_ROWS: &str = "SELECT * FROM items WHERE id < 100";

fn of_release(format: u32) -> Released {
    Released::unpack(&format!("fleet-0.{format}.0"))
}

fn rows_of_both_sides() -> Value {
    json!([
        [1, 1, null],
        [4, 7, null],
        [6, 8, null],
        [10, 0, "noted"],
        [20, "record 20", null],
        [21, "record 21", null],
        [22, "record 22", null]
    ])
}

fn opens_whole(format: u32) {
    let released = of_release(format);
    let (fleet, nodes) = released.start();
    await_new_format(&nodes);
    nodes[0].await_identical();
    const LISTED: &str = "SELECT name FROM sqlite_schema";
    for node in &nodes {
        assert_eq!(node.rows(OLD_ROWS), rows_of_both_sides());
        assert!(released.has_member(&node.status()["member"]), "it has joined anew");
        assert_eq!((node.members().len(), &node.status()["stranded"]), (8, &json!(0)));
        assert_eq!(node.rows(LISTED), nodes[0].rows(LISTED), "n0 was compacted");
        eventually("the markers go", || node.status()["markers"] == 0);
    }

    // A retry runs neither on the disk that took the write, nor on the one that replaces it.
    assert!(matches!(nodes[2].write_keyed("once", "", RAISE).status, 200 | 409));
    fleet.wipe("n2").unwrap();
    nodes[2].await_health();
    assert_eq!(nodes[2].write_keyed("once", "", RAISE).status, 409);
    let token = nodes[2].migrate("ALTER TABLE later ADD note").token();
    for node in &nodes {
        assert_eq!(node.rows_after(&token, OLD_ROWS), rows_of_both_sides());
    }
}

/// While n7 stays away, the fleet must go on in its old format.
fn works_in_its_old_format(format: u32) {
    let released = of_release(format);
    fs::create_dir(released.path("n8")).unwrap();
    let (fleet, nodes) = released.prepare(&[]);
    released.launch(&fleet, VOTERS, BINARY);
    nodes[..7].iter().for_each(Http::await_health);
    nodes[0]
        .migrate("ALTER TABLE items DROP note; CREATE TABLE big (id INTEGER PRIMARY KEY, text)")
        .ok();
    let (stop, nodes) = (&AtomicBool::new(false), &nodes);
    let expected: Expected = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let clients =
            [0, 1].map(|at| scope.spawn(move || write_until(stop, &nodes[at], 1 + at as u64)));
        let fill = "INSERT INTO big SELECT i, printf('%0100d', i) FROM n";
        nodes[0].write(&format!("{} {fill}", numbers(60_000))).ok();
        fleet.start("n8").unwrap();
        nodes[8].await_health();
        nodes[8].write("DELETE FROM big WHERE id % 3 = 0").ok();
        fleet.kill("n1").and_then(|_| fleet.start("n1")).unwrap();
        assert!([0, 1, 2, 8].iter().all(|at| nodes[*at].status()["format"] == format));
        fleet.start("n7").unwrap();
        await_new_format(nodes);
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    nodes[0].await_identical();
    let mut old = rows_of_both_sides();
    old.as_array_mut().unwrap().iter_mut().for_each(|row| _ = row.as_array_mut().unwrap().pop());
    for node in nodes {
        assert_eq!(node.rows(OLD_ROWS), old);
        assert_holds(node, &expected);
        let big = "SELECT count(*), sum(id % 3 > 0 AND text = printf('%0100d', id)) FROM big";
        assert_eq!(node.rows(big), json!([[40_000, 40_000]]));
    }
}

macro_rules! for_each_release {
    ($($name:ident: $format:literal),*) => {$(
        mod $name {
            #[test]
            fn a_stopped_fleet_opens_whole_and_reaches_the_new_format() {
                super::opens_whole($format);
            }

            #[test]
            fn a_fleet_with_an_absent_member_works_in_its_old_format() {
                super::works_in_its_old_format($format);
            }
        }
    )*};
}

for_each_release!(first: 1, second: 2, third: 3, fourth: 4, fifth: 5, sixth: 6);

#[test]
fn a_fleet_reaches_the_new_format_once_its_lost_member_is_retired() {
    let released = of_release(1);
    let (fleet, nodes) = released.prepare(&[]);
    released.launch(&fleet, VOTERS, BINARY);
    nodes[..7].iter().for_each(Http::await_health);
    let early = [
        nodes[0].migrate("ALTER TABLE items ALTER value SET DEFAULT 1"),
        nodes[0].post("/v1/members/n7/evict", ""),
        nodes[0].post("/v1/leave", ""),
    ];
    early.iter().for_each(|it| _ = it.refused(409, "conflict", "needs the fleet's format"));
    eventually("it is retired", || nodes[0].post("/v1/members/n7/retire", "").status == 200);
    await_new_format(&nodes[..7]);
    nodes[0].migrate("ALTER TABLE items ALTER value SET DEFAULT 1").ok();
}

#[test]
fn a_killed_node_keeps_unsent_writes_whose_log_record_is_damaged() {
    let released = of_release(3);
    let segment = released.path("n2/log/0000000000000000.log");
    let mut log = fs::read(&segment).unwrap();
    let at = log.windows(9).position(|it| it == b"record 20").unwrap();
    log[at] ^= 1;
    fs::write(segment, log).unwrap();
    let (_fleet, nodes) = released.start();
    nodes[0].await_identical();
    assert_eq!(nodes[2].status()["stranded"], 0);
    nodes.iter().for_each(|node| assert_eq!(node.rows(OLD_ROWS), rows_of_both_sides()));
}

/// The fleet state of that format could not record a move.
#[test]
fn a_disk_that_has_moved_before_format_4_waits_until_it_is_trusted() {
    let released = of_release(3);
    fs::rename(released.path("n2"), released.path("n8")).unwrap();
    fs::create_dir(released.path("n2")).unwrap();
    let (fleet, nodes) = released.prepare(&[]);
    released.launch(&fleet, "n0,n1,n3,n4,n5,n6,n7,n8", BINARY);
    eventually("it says why it waits", || {
        nodes[8].get("/v1/health").body.contains("before format 4")
    });
    drop(fleet);

    let (fleet, mut nodes) = released.prepare(&["--trust-disk"]);
    released.launch(&fleet, "n0,n1,n3,n4,n5,n6,n7,n8", BINARY);
    nodes.swap_remove(2);
    nodes.iter().for_each(Http::await_health);
    await_new_format(&nodes);
    await_voters(&nodes[2], 7);
    nodes[0].await_identical();
    assert!(released.has_member(&nodes[2].status()["member"]));
    assert_eq!(nodes[2].rows(OLD_ROWS), rows_of_both_sides());
}
