//! What else can happen to a fleet during its upgrade: wipes, retirements, leaving, and going back.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::FORMAT;
use rusqlite::{Connection, OpenFlags};
use serde_json::json;

use crate::harness::{BINARY, Http, StopOnDrop, eventually};
use crate::load::{Expected, assert_holds, write_until};
use crate::mixed::{
    Mixed, PREVIOUS_FORMAT, await_new_format, await_voters, await_warning, previous,
};

/// Creates a table with one row.
fn add_table(node: &Http, name: &'static str) -> &'static str {
    node.migrate(&format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY)")).ok();
    node.write(&format!("INSERT INTO {name} VALUES (1)")).ok();
    name
}

#[test]
#[ignore = "needs the previous release's program"]
fn schema_changes_retirements_and_wipes_on_either_side_survive_the_upgrade() {
    let released = previous();
    let mixed = Mixed::up(9, 3);
    let Mixed { fleet, nodes, .. } = &mixed;
    let keyed = || nodes[3].write_keyed("once", "", "INSERT INTO items VALUES (-1, 0)").token();

    let (stop, mut tables) = (&AtomicBool::new(false), Vec::new());
    let expected: Expected = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        // These keep their disks.
        let clients =
            [0, 2, 3, 4, 5].map(|at| scope.spawn(move || write_until(stop, &nodes[at], at as u64)));
        let first = keyed();

        // Most nodes run the old program.
        mixed.kill_and_upgrade(&[0, 1]);
        tables.push(add_table(&nodes[0], "new_minority"));
        tables.push(add_table(&nodes[2], "old_majority"));
        nodes[2].write("DELETE FROM old_majority").ok();
        nodes[2].write("INSERT INTO old_majority VALUES (1)").ok();
        fleet.stop("n8").unwrap();
        nodes[2].post("/v1/members/n8/retire", "").ok();
        await_voters(&nodes[2], 7);
        mixed.wipe(7, &released);
        nodes[7].await_health();
        eventually("the old disk is replaced", || nodes[7].members().len() == 8);
        await_voters(&nodes[2], 7);
        mixed.wipe(1, BINARY);

        // Most run the new one.
        mixed.kill_and_upgrade(&[2, 3, 4]);
        mixed.wipe(6, &released);
        nodes[6].await_health();
        nodes[6].write("INSERT INTO items VALUES (-2, 0)").ok();
        tables.push(add_table(&nodes[3], "new_majority"));
        tables.push(add_table(&nodes[5], "old_minority"));
        assert_eq!(keyed(), first);
        assert!(nodes[2..8].iter().all(|node| node.status()["format"] == PREVIOUS_FORMAT));

        mixed.kill_and_upgrade(&[6, 5, 7]);
        nodes[..8].iter().for_each(Http::await_health);
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });

    nodes[0].await_identical();
    for node in &nodes[..8] {
        assert_eq!(node.rows("SELECT id FROM items WHERE id < 0"), json!([[-2], [-1]]));
        assert_holds(node, &expected);
        for table in &tables {
            assert_eq!(node.rows(&format!("SELECT id FROM {table}")), json!([[1]]));
        }
        eventually("the old members are replaced", || node.members().len() == 8);
    }
    // As status advises.
    let warnings = nodes[0].status()["warnings"].to_string();
    let is_id = |word: &&str| word.len() == 16 && u64::from_str_radix(word, 16).is_ok();
    for id in warnings.split([' ', '`']).filter(is_id) {
        nodes[0].post(&format!("/v1/members/{id}/retire?force=true"), "").ok();
    }
    await_new_format(&nodes[..8]);
    for node in &nodes[..8] {
        eventually("the markers go", || node.status()["markers"] == 0);
        assert_holds(node, &expected);
    }
    assert_eq!(nodes[3].rows("SELECT id FROM items WHERE id < 0"), json!([[-2], [-1]]));
    add_table(&nodes[6], "upgraded");
}

/// Makes a fleet, and upgrades either its last voter or all the others. Those others then leave at
/// once. `check` gets the node that stays, and the others.
fn leave_a_mixed_fleet(size: usize, are_leavers_old: bool, check: impl FnOnce(&Http, &[Http])) {
    let mixed = Mixed::up(size, 3);
    let mut nodes = mixed.nodes.clone();
    let last = (0..size).max_by_key(|at| nodes[*at].status()["member"].to_string()).unwrap();
    (0..size)
        .filter(|at| (*at == last) == are_leavers_old)
        .for_each(|at| mixed.restart(at, BINARY));
    let stays = nodes.remove(last);
    let token = stays.write("INSERT INTO items VALUES (1, 0)").token();
    for node in &nodes {
        assert_eq!(node.rows_after(&token, "SELECT id FROM items"), json!([[1]]));
    }
    std::thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(|| node.post("/v1/leave", "").ok());
        }
    });
    check(&stays, &nodes);
}

#[test]
#[ignore = "needs the previous release's program"]
fn the_last_nodes_of_the_previous_release_learn_that_they_have_left() {
    leave_a_mixed_fleet(3, true, |stays, leavers| {
        for node in leavers {
            node.query("", "SELECT * FROM items").refused(503, "not_ready", "has left");
        }
        // They may only have won a race, so the format must also be seen to wait.
        let left = Instant::now();
        stays.write("DELETE FROM items").ok();
        eventually("a seal follows", || stays.status()["markers"] == 0);
        assert!(
            stays.status()["format"] == PREVIOUS_FORMAT || left.elapsed() > Duration::from_secs(20)
        );
        eventually("the format changes", || stays.status()["format"] == FORMAT);
    });
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_retired_node_of_the_previous_release_stops_answering_once_it_meets_the_newer_format() {
    let mixed = Mixed::up(5, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    (0..4).for_each(|index| mixed.restart(index, BINARY));
    let token = nodes[0].write("INSERT INTO items VALUES (1, 0)").token();
    nodes.iter().for_each(|it| _ = it.rows_after(&token, "SELECT 1"));
    fleet.partition("n3,n4").unwrap();
    for name in ["n3", "n4"] {
        let path = format!("/v1/members/{name}/retire");
        eventually("it is retired", || nodes[0].post(&path, "").status == 200);
    }
    nodes[0].write("DELETE FROM items").ok();
    eventually("the format changes", || {
        nodes[..3].iter().all(|it| it.status()["format"] == FORMAT)
    });
    fleet.heal().unwrap();
    let is_back = |node: &Http| {
        let reply = node.query("", "SELECT id FROM items");
        reply.status == 200 && reply.rows() == json!([])
    };
    eventually("the upgraded one joins again", || is_back(&nodes[3]));
    eventually("the other stops", || nodes[4].query("", "SELECT id FROM items").status == 503);
    // A snapshot would have stopped it too, but it must get none of the new format.
    let log = fleet.node("n4").unwrap().log;
    let refusal = "cannot connect to it: this node has been retired";
    eventually("it is refused", || std::fs::read_to_string(&log).unwrap().contains(refusal));
    assert_eq!(nodes[4].status()["format"], PREVIOUS_FORMAT);
    mixed.kill_and_upgrade(&[4]);
    eventually("it joins once it is upgraded", || is_back(&nodes[4]));
}

#[test]
#[ignore = "needs the previous release's program"]
fn six_upgraded_voters_leave_one_of_the_previous_release() {
    leave_a_mixed_fleet(7, false, |stays, _| {
        eventually("one is left", || stays.members().len() == 1);
    });
}

/// Takes a node with one stranded write to this release and back, and has it strand again.
fn go_back_and_strand(discards: bool) {
    let mixed = Mixed::up(4, 1);
    let (fleet, peer, node) = (&mixed.fleet, &mixed.nodes[0], &mixed.nodes[3]);
    fleet.partition("n3").unwrap();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    eventually("n3 is retired", || peer.post("/v1/members/n3/retire", "").status == 200);
    fleet.heal().unwrap();
    eventually("its write is stranded", || node.status()["stranded"] == 1);
    node.await_health();
    mixed.restart(3, BINARY);
    if discards {
        node.post("/v1/stranded/discard", "").ok();
    }
    mixed.restart(3, previous());

    let member = node.status()["member"].clone();
    fleet.partition("n3").unwrap();
    node.write("INSERT INTO items VALUES (2, 0)").ok();
    eventually("n3 is retired", || peer.post("/v1/members/n3/retire", "").status == 200);
    fleet.heal().unwrap();
    eventually("it is a new member", || node.status()["member"] != member);
    node.await_health();
    assert_eq!(node.status()["stranded"], if discards { 1 } else { 2 });
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_node_that_goes_back_with_no_stranded_write_left_can_join_anew() {
    go_back_and_strand(true);
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_node_that_goes_back_with_stranded_writes_can_join_anew() {
    go_back_and_strand(false);
}

/// The last time, the fleet has switched its format, and the others refuse the old program.
#[test]
#[ignore = "needs the previous release's program"]
fn a_node_that_goes_back_to_the_previous_release_stays_its_member_and_takes_tokens_afterwards() {
    let previous = &*previous();
    let mixed = Mixed::up(5, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    let member = nodes[4].status()["member"].clone();
    for binary in [BINARY.as_ref(), previous, BINARY.as_ref()] {
        mixed.restart(4, binary);
        assert_eq!(nodes[4].status()["member"], member);
    }
    let token = nodes[4].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").token();
    nodes[0].rows_after(&token, "SELECT * FROM more");
    let token = nodes[4].write("INSERT INTO items VALUES (1, 0)").token();
    nodes[0].rows_after(&token, "SELECT * FROM items");

    fleet.stop("n4").unwrap();
    (0..4).for_each(|index| mixed.restart(index, BINARY));
    await_new_format(&nodes[..1]);
    nodes[0].migrate("ALTER TABLE items ADD COLUMN note").ok();
    mixed.launch(4, previous);
    await_warning(&nodes[0], "cannot read the fleet's format; upgrade it");
    let file = fleet.node("n4").unwrap().dir.join("data.db");
    let file = Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    assert!(file.prepare("SELECT value FROM items").is_ok());
    assert!(
        file.prepare("SELECT note FROM items").is_err(),
        "it has applied a decree of the new format"
    );
    drop(file);
    mixed.kill_and_upgrade(&[4]);
    let token = nodes[0].write("INSERT INTO items VALUES (2, 0, 0)").token();
    assert_eq!(nodes[4].rows_after(&token, "SELECT count(*) FROM items"), json!([[2]]));
    assert_eq!(nodes[4].status()["member"], member);
}
