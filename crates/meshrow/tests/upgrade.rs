//! Upgrades a fleet of the third or fourth release, one node at a time and under load.
//!
//! `MESHROW_THIRD` and `MESHROW_FOURTH` must name those releases' `meshrow` programs. `.ci/run`
//! builds them.

#[allow(dead_code)]
#[path = "node/harness.rs"]
mod harness;
mod upgrade_midway;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use harness::{BINARY, CONVERGE_SECONDS, Http, ITEMS, StopOnDrop, converges, eventually};
use meshrow_core::fleet_state::FORMAT;
use meshrow_fleet::{Fleet, Options, Verb};
use serde_json::json;

const NODES: usize = 7;

/// What each key must hold in the end, of those whose last write has a known outcome.
type Expected = BTreeMap<u64, Option<u64>>;

/// Inserts, updates, deletes and inserts again keys that no other client touches.
fn write_until(stop: &AtomicBool, node: &Http, client: u64) -> Expected {
    let (mut expected, mut rng) =
        (Expected::new(), fastrand::Rng::with_seed(meshrow_seeds::seed(0) + client));
    let mut known = Vec::new();
    for serial in (1..).take_while(|_| !stop.load(Relaxed)) {
        let old = (rng.bool() && !known.is_empty()).then(|| rng.usize(..known.len()));
        let id = old.map_or(client << 32 | serial, |at| known.swap_remove(at));
        let (sql, value) = match expected.remove(&id).flatten() {
            None => (format!("INSERT INTO items VALUES ({id}, {serial})"), Some(serial)),
            Some(_) if rng.bool() => (format!("DELETE FROM items WHERE id = {id}"), None),
            Some(_) => (format!("UPDATE items SET value = {serial} WHERE id = {id}"), Some(serial)),
        };
        let strict = rng.u8(..20) == 0;
        if node.write_with(&format!("strict={strict}&timeout=0.5"), &sql).status == 200 {
            expected.insert(id, value);
            known.push(id);
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    expected
}

fn assert_holds(node: &Http, expected: &Expected) {
    let rows = node.rows("SELECT id, value FROM items WHERE id >= 0");
    let cell = |row: &serde_json::Value, at: usize| row[at].as_u64().unwrap();
    let rows: BTreeMap<_, _> =
        rows.as_array().unwrap().iter().map(|row| (cell(row, 0), cell(row, 1))).collect();
    for (id, value) in expected {
        assert_eq!(rows.get(id), value.as_ref(), "key {id} on {}", node.url);
    }
}

fn third_release() -> std::ffi::OsString {
    std::env::var_os("MESHROW_THIRD").expect("MESHROW_THIRD is not set")
}

fn point(link: &Path, program: &Path) {
    let _ = std::fs::remove_file(link);
    std::os::unix::fs::symlink(program.canonicalize().unwrap(), link).unwrap();
}

/// Changes the schema on one node, and has every node make a strict write.
fn share_a_new_table(nodes: &[Http], upgraded: usize) {
    let table = format!("after_{upgraded}");
    nodes[upgraded].migrate(&format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY)")).ok();
    let mut token = nodes[upgraded].write(&format!("INSERT INTO {table} VALUES (-1)")).token();
    for (id, node) in nodes.iter().enumerate() {
        let terms = format!("after={token}&strict=true&timeout=30");
        token = node.write_with(&terms, &format!("INSERT INTO {table} VALUES ({id})")).token();
    }
    for node in nodes {
        let count = node.rows_after(&token, &format!("SELECT count(*) FROM {table}"));
        assert_eq!(count, json!([[NODES + 1]]));
    }
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_fleet_of_the_fourth_release_stays_one_fleet_throughout_its_upgrade() {
    let fourth = std::env::var_os("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set");
    let done = std::cell::Cell::new(0);
    upgrade_under_load(fourth.as_ref(), |nodes, upgraded| {
        if done.replace(done.get() + 1) + 1 < NODES {
            assert!(nodes.iter().all(|node| node.status()["format"] == 4));
        }
        share_a_new_table(nodes, upgraded);
    });
}

/// Each machine boots for its upgrade. Then all lose power, and return without the first.
#[test]
#[ignore = "needs the fourth release's program"]
fn a_fleet_of_the_fourth_release_serves_after_boots_and_power_cuts_throughout_its_upgrade() {
    let fourth = std::env::var_os("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, fourth.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(3, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    nodes[0].migrate(ITEMS).ok();
    let all_vote =
        |node: &Http| node.members().iter().filter(|it| it["voter"] == true).count() == 3;
    eventually("all vote", || nodes.iter().all(all_vote));
    let members: Vec<_> = nodes.iter().map(|node| node.status()["member"].clone()).collect();
    let cut_power = |index: usize| {
        fleet.kill(&format!("n{index}")).unwrap();
        let (user, member) =
            (rustix::process::geteuid().as_raw(), members[index].as_str().unwrap());
        std::fs::remove_file(format!("/dev/shm/meshrow-{user}-{member}")).unwrap();
    };
    let start = |indexes: std::ops::Range<usize>, upgraded: usize| {
        for index in indexes.clone() {
            point(&program, if index >= upgraded { BINARY.as_ref() } else { fourth.as_ref() });
            fleet.run(Verb::Start { names: format!("n{index}"), wait: Duration::ZERO }).unwrap();
            eventually("it listens", || matches!(nodes[index].get("/v1/health").status, 200 | 503));
        }
        nodes[indexes].iter().for_each(Http::await_health);
    };
    for index in (0..3).rev() {
        cut_power(index);
        start(index..index + 1, index);
        (0..3).for_each(cut_power);
        start(1..3, index);
        nodes[2].write(&format!("INSERT INTO items VALUES ({index}, 0)")).ok();
        start(0..1, index);
        nodes[2].write_with("strict=true&timeout=90", "UPDATE items SET value = value + 1").ok();
    }
    nodes[0].await_identical();
    for (node, member) in nodes.iter().zip(&members) {
        assert_eq!((node.count(), &node.status()["member"]), (3, member));
        eventually("the fleet writes the new format", || node.status()["format"] == FORMAT);
    }
}

#[test]
#[ignore = "needs the third release's program"]
fn a_fleet_of_the_third_release_stays_one_fleet_throughout_its_upgrade() {
    let done = std::cell::Cell::new(0);
    upgrade_under_load(third_release().as_ref(), |nodes, upgraded| {
        if done.replace(done.get() + 1) + 1 < NODES {
            assert!(nodes.iter().all(|node| node.status()["format"] == 3));
            let (node, other) = (&nodes[upgraded], (upgraded + 1) % NODES);
            for early in [
                node.migrate("ALTER TABLE items ALTER value SET DEFAULT 1"),
                node.post(&format!("/v1/members/n{other}/evict"), &json!(null)),
            ] {
                assert!(early.status == 409 && early.body.contains("format 4"), "{early:?}");
            }
        }
        share_a_new_table(nodes, upgraded);
    });
}

#[test]
#[ignore = "needs the third release's program"]
fn a_killed_node_of_the_previous_release_keeps_unsent_writes_whose_log_record_is_damaged() {
    let previous = third_release();
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, previous.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(3, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    let token = nodes[0].migrate(ITEMS).token();
    nodes[2].rows_after(&token, "SELECT * FROM items");
    fleet.partition("n2").unwrap();
    for id in 0..3 {
        nodes[2].write(&format!("INSERT INTO items VALUES ({id}, 'record {id}')")).ok();
    }
    fleet.kill("n2").unwrap();
    let segment = fleet.node("n2").unwrap().dir.join("log/0000000000000000.log");
    let mut log = std::fs::read(&segment).unwrap();
    let at = log.windows(8).position(|it| it == b"record 0").unwrap();
    log[at] ^= 1;
    std::fs::write(segment, log).unwrap();

    point(&program, BINARY.as_ref());
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    nodes[2].await_health();
    assert_eq!((nodes[2].count(), &nodes[2].status()["stranded"]), (3, &json!(0)));
    converges("the writes spread", || nodes.iter().all(|node| node.count() == 3));
}

/// Upgrades a fleet, and calls `check` after each node.
fn upgrade_under_load(released: &Path, check: impl Fn(&[Http], usize)) {
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, released);
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(NODES, 3)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    let token = nodes[0].migrate(ITEMS).token();
    nodes.iter().for_each(|node| drop(node.rows_after(&token, "SELECT * FROM items")));

    let stop = &AtomicBool::new(false);
    let mut last_restart = Instant::now();
    let expected: Expected = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let clients = (0..3 * NODES).map(|client| {
            let node = &nodes[client % NODES];
            scope.spawn(move || write_until(stop, node, client as u64))
        });
        let clients: Vec<_> = clients.collect();
        // Long enough for the old version to seal and prune.
        std::thread::sleep(Duration::from_secs(20));
        point(&program, BINARY.as_ref());
        let mut order: Vec<_> = (0..NODES).collect();
        let mut rng = fastrand::Rng::with_seed(meshrow_seeds::seed(0));
        rng.shuffle(&mut order);
        for index in order {
            let name = format!("n{index}");
            if rng.bool() { fleet.stop(&name) } else { fleet.kill(&name) }.unwrap();
            fleet.start(&name).unwrap();
            nodes[index].await_health();
            last_restart = Instant::now();
            check(&nodes, index);
            std::thread::sleep(Duration::from_secs(3));
        }
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });

    nodes[0].await_identical();
    let took = last_restart.elapsed();
    println!("{} keys; identical {took:.1?} after the last restart", expected.len());
    assert!(took.as_secs() < CONVERGE_SECONDS);
    for node in &nodes {
        assert_holds(node, &expected);
        assert_eq!(node.members().len(), NODES);
        eventually("the fleet writes the new format", || node.status()["format"] == FORMAT);
    }
    nodes[0].migrate("ALTER TABLE items ADD COLUMN note").ok();
}

/// Unlike the fourth release, this one cannot be made to apply a decree of the new format every time.
#[test]
#[ignore = "needs the third release's program"]
fn a_node_that_goes_back_to_the_third_release_stays_its_member_and_takes_tokens_afterwards() {
    let previous = third_release();
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, previous.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(5, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    let restart = |name: &str, binary: &Path| {
        point(&program, binary);
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
    };
    let member = nodes[4].status()["member"].clone();
    for binary in [BINARY.as_ref(), previous.as_ref(), BINARY.as_ref()] {
        restart("n4", binary);
        nodes[4].await_health();
        assert_eq!(nodes[4].status()["member"], member);
    }
    let token = nodes[4].migrate(ITEMS).token();
    nodes[0].rows_after(&token, "SELECT * FROM items");
    let token = nodes[4].write("INSERT INTO items VALUES (1, 0)").token();
    nodes[0].rows_after(&token, "SELECT * FROM items");

    fleet.stop("n4").unwrap();
    (0..4).for_each(|index| restart(&format!("n{index}"), BINARY.as_ref()));
    eventually("the fleet writes the new format", || nodes[0].status()["format"] == FORMAT);
    nodes[0].migrate("ALTER TABLE items ADD COLUMN note").ok();
    point(&program, previous.as_ref());
    fleet.run(Verb::Start { names: "n4".into(), wait: Duration::ZERO }).unwrap();
    let n4 = fleet.node("n4").unwrap();
    // Within half a second of the new format, n0 publishes its key. The previous release cannot read
    // that, so it gets the change only if the change came first. Otherwise it goes on refusing.
    eventually("the previous release has applied the change, or has stopped short of it", || {
        let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
        let file = rusqlite::Connection::open_with_flags(n4.dir.join("data.db"), flags);
        let log = std::fs::read_to_string(&n4.log).unwrap();
        file.is_ok_and(|it| it.prepare("SELECT note FROM items").is_ok())
            || log.matches("dropped a peer's frame").count() >= 4
    });
    fleet.kill("n4").unwrap();
    point(&program, BINARY.as_ref());
    fleet.start("n4").unwrap();
    let token = nodes[0].write("INSERT INTO items VALUES (2, 0, 0)").token();
    assert_eq!(nodes[4].rows_after(&token, "SELECT count(*) FROM items"), json!([[2]]));
}

/// Takes a node with one stranded write to this release and back, and has it strand again.
fn go_back_and_strand(discards: bool) {
    let previous = third_release();
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, previous.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(4, 1)).unwrap();
    let [peer, node] = [0, 3].map(|at| Http::new(&fleet.nodes().unwrap()[at].http));
    node.rows_after(&peer.migrate(ITEMS).token(), "SELECT 1");
    let restart = |binary: &Path| {
        point(&program, binary);
        fleet.stop("n3").and_then(|_| fleet.start("n3")).unwrap();
        node.await_health();
    };
    fleet.partition("n3").unwrap();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    eventually("n3 is retired", || peer.post("/v1/members/n3/retire", "").status == 200);
    fleet.heal().unwrap();
    eventually("its write is stranded", || node.status()["stranded"] == 1);
    node.await_health();
    restart(BINARY.as_ref());
    if discards {
        node.post("/v1/stranded/discard", "").ok();
    }
    restart(previous.as_ref());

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
#[ignore = "needs the third release's program"]
fn a_node_that_goes_back_with_no_stranded_write_left_can_join_anew() {
    go_back_and_strand(true);
}

#[test]
#[ignore = "needs the third release's program"]
fn a_node_that_goes_back_with_stranded_writes_can_join_anew() {
    go_back_and_strand(false);
}

#[test]
#[ignore = "needs the third release's program"]
fn every_node_stores_one_schema_at_each_step_of_the_upgrade_from_the_third_release() {
    const STORED: &str = "SELECT sql FROM sqlite_schema WHERE tbl_name NOT GLOB '_meshrow_*'";
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, third_release().as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(3, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    let upgraded = std::cell::Cell::new(0);
    let change = |at: usize, ddl: &str| {
        let token = nodes[at].migrate(ddl).token();
        // The format's decree follows the last upgrade at any moment, and tidies the stored schema.
        if upgraded.get() == nodes.len() {
            let has_format = |node: &Http| node.status()["format"] == FORMAT;
            eventually("the fleet writes the new format", || nodes.iter().all(has_format));
        }
        let all: Vec<_> = nodes.iter().map(|node| node.rows_after(&token, STORED)).collect();
        assert!(all.iter().all(|it| *it == all[0]), "after {ddl}: {all:?}");
        format!("{:?}", all[0])
    };
    change(
        0,
        "CREATE TABLE a (k PRIMARY KEY, v TEXT DEFAULT 1.10); CREATE TABLE b (k PRIMARY KEY)",
    );
    point(&program, BINARY.as_ref());
    for at in 0..3 {
        // The last node is the last to run the old program.
        let old = change(2, &format!("CREATE VIEW old{at} AS SELECT v FROM a NATURAL JOIN b"));
        assert!(old.contains("DEFAULT 1.10"));
        let name = format!("n{at}");
        fleet.stop(&name).and_then(|_| fleet.start(&name)).unwrap();
        upgraded.set(at + 1);
        let new =
            format!("ALTER TABLE b ADD c{at}; CREATE TABLE t{at} (k PRIMARY KEY, g AS (k || ''))");
        assert!(!change(at, &new).contains("NATURAL"));
    }
    assert!(change(0, "ALTER TABLE a RENAME v TO w").contains("DEFAULT '1.1'"));
}

/// Makes a fleet of the fourth release, and upgrades either its last voter or all the others. Those
/// others then leave at once. `check` gets the node that stays, and the others.
fn leave_a_mixed_fleet(size: usize, are_leavers_old: bool, check: impl FnOnce(&Http, &[Http])) {
    let fourth = std::env::var_os("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, fourth.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(size, 3)).unwrap();
    let mut nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|it| Http::new(&it.http)).collect();
    nodes[0].migrate(ITEMS).ok();
    let all_vote =
        |node: &Http| node.members().iter().filter(|it| it["voter"] == true).count() == size;
    eventually("all vote", || nodes.iter().all(all_vote));
    let last = (0..size).max_by_key(|at| nodes[*at].status()["member"].to_string()).unwrap();
    point(&program, BINARY.as_ref());
    for index in (0..size).filter(|at| (*at == last) == are_leavers_old) {
        let name = format!("n{index}");
        fleet.stop(&name).and_then(|_| fleet.start(&name)).unwrap();
        nodes[index].await_health();
    }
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
#[ignore = "needs the fourth release's program"]
fn the_last_nodes_of_the_fourth_release_learn_that_they_have_left() {
    leave_a_mixed_fleet(3, true, |stays, leavers| {
        for node in leavers {
            node.query("", "SELECT * FROM items").refused(503, "not_ready", "has left");
        }
        // They may only have won a race, so the format must also be seen to wait.
        let left = Instant::now();
        stays.write("DELETE FROM items").ok();
        eventually("a seal follows", || stays.status()["markers"] == 0);
        assert!(stays.status()["format"] == 4 || left.elapsed() > Duration::from_secs(20));
        eventually("the format changes", || stays.status()["format"] == FORMAT);
    });
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_retired_node_of_the_fourth_release_stops_answering_once_it_meets_the_newer_format() {
    let fourth = std::env::var_os("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, fourth.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(5, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    nodes[0].migrate(ITEMS).ok();
    let all_vote =
        |node: &Http| node.members().iter().filter(|it| it["voter"] == true).count() == 5;
    eventually("all vote", || nodes.iter().all(all_vote));
    point(&program, BINARY.as_ref());
    for name in ["n0", "n1", "n2", "n3"] {
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
    }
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
    fleet.kill("n4").and_then(|_| fleet.start("n4")).unwrap();
    eventually("it joins once it is upgraded", || is_back(&nodes[4]));
}

/// Behind six leavers, its turn to unseat them would come only as their time runs out.
#[test]
#[ignore = "needs the fourth release's program"]
fn six_upgraded_voters_leave_one_of_the_fourth_release() {
    leave_a_mixed_fleet(7, false, |stays, _| {
        eventually("one is left", || stays.members().len() == 1);
    });
}

/// It could never take that side's snapshot, and would fall behind its own side while it waited.
#[test]
#[ignore = "needs the fourth release's program"]
fn a_node_of_the_fourth_release_ignores_the_side_of_a_fork_that_has_a_newer_format() {
    let fourth = std::env::var_os("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    point(&program, fourth.as_ref());
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(3, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    nodes[0].migrate(ITEMS).ok();
    let all_vote =
        |node: &Http| node.members().iter().filter(|it| it["voter"] == true).count() == 3;
    eventually("all vote", || nodes.iter().all(all_vote));
    point(&program, BINARY.as_ref());
    for (name, node) in [("n1", &nodes[1]), ("n2", &nodes[2])] {
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
        node.await_health();
    }
    fleet.partition("n2").unwrap();
    let force = ["member", "retire", "n0", "n1", "--force", "--url", &nodes[2].url];
    assert!(std::process::Command::new(BINARY).args(force).status().unwrap().success());
    nodes[0].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    nodes[0].write("INSERT INTO items VALUES (1, 0)").ok();
    eventually("one side changes its format", || nodes[2].status()["format"] == FORMAT);
    fleet.heal().unwrap();
    let warns = |node: &Http| node.status()["warnings"].to_string().contains("forked");
    eventually("all know of the fork", || nodes.iter().all(warns));
    let met = Instant::now();
    eventually("it has heard more of the other side", || {
        assert!(nodes[0].status()["snapshot"].is_null(), "it waits for a snapshot");
        met.elapsed() > Duration::from_secs(5)
    });
    nodes[1].post("/v1/members/n2/retire?force=true", "").ok();
    eventually("the fork is mended", || {
        let reply = nodes[2].query("", "SELECT id FROM items");
        reply.status == 200 && reply.rows() == json!([[1]])
    });
}
