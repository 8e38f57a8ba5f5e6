//! Retries that take another way than their first try did, or that come after their way's own memory has ended.

use std::fs;
use std::process::Command;

use meshrow_client::new_key;
use serde_json::json;

use super::{ADD, key_ahead_by};
use crate::harness::{BINARY, Http, Reply, TestFleet, eventually, numbers};
use crate::joining::{dir, mark_of, secret, take_image};
use crate::linearizable::{BUMP, decided, fleet, leader};
use crate::process::{Process, meshrow};

const LINEARIZABLE: &str = "WITH (consistency = 'linearizable')";
const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1";

/// Puts a table of that kind in the place of `accounts`, as the manual says.
fn replace_accounts(node: &Http, kind: &str) {
    node.migrate(&format!("CREATE TABLE next (id INT PRIMARY KEY, balance INT) {kind}")).ok();
    decided(node, &new_key(), "INSERT INTO next SELECT * FROM accounts").ok();
    node.migrate("DROP TABLE accounts; ALTER TABLE next RENAME TO accounts").ok();
}

fn with_accounts(node: &Http) {
    node.migrate("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)").ok();
    node.write("INSERT INTO accounts VALUES (1, 0)").ok();
}

fn migrate_keyed(node: &Http, key: &str, ddl: &str) -> Reply {
    let request = node.agent.post(format!("{}/v1/migrations", node.url));
    Reply::of(request.header("Idempotency-Key", key).send(json!([ddl]).to_string()))
}

/// Sends a plain write, a claim or a schema change.
fn send(node: &Http, way: usize, key: &str) -> Reply {
    match way {
        0 => decided(node, key, ADD),
        1 => decided(node, key, BUMP),
        _ => migrate_keyed(node, key, "CREATE TABLE IF NOT EXISTS other (id INT PRIMARY KEY)"),
    }
}

#[test]
fn no_key_runs_again_whichever_kinds_its_table_has_had_since() {
    let fleet = TestFleet::up(1, 1);
    let (node, mut keys) = (fleet.n(0), Vec::new());
    with_accounts(&node);
    for (round, kind) in ["", LINEARIZABLE, "", LINEARIZABLE, LINEARIZABLE, ""].iter().enumerate() {
        replace_accounts(&node, kind);
        for key in [new_key(), format!("bare-{round}")] {
            decided(&node, &key, DEPOSIT).ok();
            keys.push(key);
        }
        for key in &keys {
            let reply = decided(&node, key, DEPOSIT);
            assert!(
                reply.status == 200 || reply.body.contains("committed already"),
                "{}",
                reply.body
            );
        }
        assert_eq!(node.rows("SELECT balance FROM accounts"), json!([[keys.len()]]), "{round}");
    }
}

/// If it did, a retry could run on the node at the same time.
#[test]
fn the_leader_runs_no_claim_that_has_become_a_plain_write_on_its_way() {
    let fleet = fleet(1);
    let node = fleet.n(0);
    with_accounts(&node);
    replace_accounts(&node, LINEARIZABLE);
    node.migrate("CREATE TABLE plain (id INT PRIMARY KEY, balance INT)").ok();
    node.write("INSERT INTO plain VALUES (1, 0)").ok();
    // Such a key waits for its time once its way has been chosen.
    let key = key_ahead_by(900);
    std::thread::scope(|scope| {
        scope.spawn(|| decided(&node, &key, DEPOSIT));
        // On a busy machine the two may come in any order, and what follows holds for each.
        std::thread::sleep(std::time::Duration::from_millis(200));
        node.migrate("DROP TABLE accounts; ALTER TABLE plain RENAME TO accounts").ok();
    });
    let was_plain = decided(&node, &key, DEPOSIT).status == 200;
    assert_eq!(node.rows("SELECT balance FROM accounts"), json!([[u8::from(was_plain)]]));
}

#[test]
fn a_key_that_has_taken_one_way_is_refused_on_the_other_two() {
    let fleet = fleet(1);
    let node = fleet.n(0);
    let send = |way, key: &str| send(&node, way, key);
    for first in 0..3 {
        let key = new_key();
        send(first, &key).ok();
        for way in (0..3).filter(|it| *it != first) {
            send(way, &key).refused(409, "conflict", "committed already");
        }
        send(first, &key).ok();
        send(first, &key_ahead_by(3_600_000)).refused(409, "conflict", "ahead of this node");
    }
}

#[test]
fn of_the_requests_that_come_at_once_under_one_key_only_one_runs() {
    let fleet = fleet(1);
    let node = fleet.n(0);
    for _ in 0..30 {
        let key = new_key();
        let replies = std::thread::scope(|scope| {
            [0, 1, 2]
                .map(|way| (way, &node, &key))
                .map(|(way, node, key)| scope.spawn(move || send(node, way, key)))
                .map(|it| it.join().unwrap())
        });
        assert_eq!(replies.iter().filter(|it| it.status == 200).count(), 1, "{replies:?}");
    }
}

#[test]
fn a_claim_of_unknown_outcome_keeps_its_key_from_plain_writes() {
    let fleet = fleet(3);
    // A busy node may find the leader silent before it has sent the claim.
    eventually("a claim's outcome has been unknown", || {
        let (index, key) = ((leader(&fleet) + 1) % 3, new_key());
        let (node, others) = (fleet.n(index), format!("n{},n{}", (index + 1) % 3, (index + 2) % 3));
        decided(&node, &new_key(), BUMP).ok();
        fleet.pause(&others).unwrap();
        let is_unknown = node.write_keyed(&key, "", BUMP).body.contains("unknown_outcome");
        let plain = node.write_keyed(&key, "", ADD);
        fleet.resume(&others).unwrap();
        if is_unknown {
            assert!(plain.body.contains("may yet take effect"), "{plain:?}");
            decided(&node, &key, BUMP).ok();
            node.write_keyed(&key, "", ADD).refused(409, "conflict", "committed already");
        }
        decided(&node, &new_key(), BUMP).ok();
        is_unknown
    });
}

#[test]
fn a_node_that_has_run_a_key_as_a_plain_write_acknowledges_no_claim_under_it() {
    let fleet = fleet(3);
    let (node, key) = (fleet.n(2), new_key());
    crate::members::await_voters(&fleet, 3);
    fleet.partition("n2").unwrap();
    decided(&fleet.n(0), &key, BUMP).ok();
    node.write_keyed(&key, "", ADD).ok();
    fleet.heal().unwrap();
    decided(&node, &key, BUMP).refused(409, "conflict", "committed already");
    node.write_keyed(&key, "", ADD).ok();
}

#[test]
fn a_new_disk_runs_no_key_again_whose_table_has_become_linearizable() {
    let fleet = TestFleet::up(3, 1);
    let (node, key) = (fleet.n(2), new_key());
    with_accounts(&node);
    node.write_keyed(&key, "strict=true&timeout=90", DEPOSIT).ok();
    replace_accounts(&node, LINEARIZABLE);
    let claim = new_key();
    decided(&node, &claim, DEPOSIT).ok();
    fleet.wipe("n2").unwrap();
    node.await_health();
    decided(&node, &key, DEPOSIT).refused(409, "conflict", "cannot tell");
    decided(&node, &claim, DEPOSIT).ok();
    assert_eq!(node.rows("SELECT balance FROM accounts"), json!([[2]]));
}

#[test]
fn a_new_disk_runs_an_older_claim_on_a_table_that_has_never_been_plain() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    node.migrate(&format!(
        "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT) {LINEARIZABLE}"
    ))
    .ok();
    // Clocks count as equal within a second.
    let (key, later) = (key_ahead_by(2000), key_ahead_by(2500));
    let open = "INSERT INTO accounts VALUES (1, 0)";
    eventually("its time has come", || node.write_keyed(&later, "", open).status == 200);
    fleet.wipe("n2").unwrap();
    node.await_health();
    (0..2).for_each(|_| drop(decided(&node, &key, DEPOSIT).ok()));
    assert_eq!(node.rows("SELECT balance FROM accounts"), json!([[1]]));
}

#[test]
fn known_issue_a_new_disk_refuses_an_older_claim_on_a_table_that_was_once_plain() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    with_accounts(&node);
    replace_accounts(&node, LINEARIZABLE);
    // Clocks count as equal within a second.
    let key = key_ahead_by(2000);
    let later = key_ahead_by(2500);
    eventually("its time has come", || node.write_keyed(&later, "", DEPOSIT).status == 200);
    let before = node.rows("SELECT balance FROM accounts")[0][0].as_i64().unwrap();
    fleet.wipe("n2").unwrap();
    node.await_health();
    decided(&node, &key, DEPOSIT).refused(409, "conflict", "older than its memory");
    assert_eq!(node.rows("SELECT balance FROM accounts"), json!([[before]]));
}

#[test]
fn a_new_disk_runs_no_bare_key_again_whose_table_has_become_linearizable() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    with_accounts(&node);
    node.write_keyed("bare", "strict=true&timeout=90", DEPOSIT).ok();
    replace_accounts(&node, LINEARIZABLE);
    fleet.wipe("n2").unwrap();
    node.await_health();
    decided(&node, "bare", DEPOSIT).refused(409, "conflict", "cannot tell");
    assert_eq!(node.rows("SELECT balance FROM accounts"), json!([[1]]));
    // No table has had this one's name before.
    node.migrate(&format!("CREATE TABLE fresh (id INT PRIMARY KEY) {LINEARIZABLE}")).ok();
    decided(&node, "another", "INSERT INTO fresh VALUES (1)").ok();
    // Nor has a plain one.
    node.migrate(&format!(
        "DROP TABLE fresh; CREATE TABLE fresh (id INT PRIMARY KEY) {LINEARIZABLE}"
    ))
    .ok();
    decided(&node, "a third", "INSERT INTO fresh VALUES (1)").ok();
}

#[test]
fn a_booted_node_runs_claims_with_bare_keys_if_it_had_the_schema_before() {
    let fleet = TestFleet::up(5, 1);
    let (node, mark) = (fleet.n(2), mark_of(&fleet.n(2)));
    crate::members::await_voters(&fleet, 5);
    with_accounts(&node);
    replace_accounts(&node, LINEARIZABLE);
    decided(&node, "before", DEPOSIT).ok();
    fleet.converge();
    // So no seal ends the doubt.
    fleet.kill("n2").and_then(|_| fleet.kill("n1")).unwrap();
    fs::remove_file(mark).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    decided(&node, "after", DEPOSIT).ok();
}

#[test]
fn a_schema_change_does_not_run_again_once_the_fleet_state_has_dropped_its_key() {
    let fleet = TestFleet::up(1, 1);
    let (node, keys) = (fleet.n(0), [new_key(), "bare".into()]);
    let reset = "DROP TABLE items; CREATE TABLE items (id INT PRIMARY KEY, value)";
    keys.iter().for_each(|key| _ = migrate_keyed(&node, key, reset).ok());
    node.write(ADD).ok();
    for at in 0..meshrow_core::fleet_state::MIGRATION_KEYS {
        migrate_keyed(&node, &at.to_string(), "DROP TABLE IF EXISTS other").ok();
    }
    for _ in 0..2 {
        for key in &keys {
            migrate_keyed(&node, key, reset).refused(409, "conflict", "committed already");
        }
        fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    }
    assert_eq!(node.count(), 1);
}

/// Such a change is made on a shadow, where the key that it pushes out must then be saved.
#[test]
fn a_heavy_schema_change_keeps_the_key_that_it_pushes_out() {
    let fleet = TestFleet::up(1, 1);
    let (node, key) = (fleet.n(0), new_key());
    let create = "CREATE TABLE large (id INT PRIMARY KEY, value)";
    migrate_keyed(&node, &key, create).ok();
    node.write(&format!("{} INSERT INTO large SELECT i, randomblob(3000) FROM n", numbers(3000)))
        .ok();
    for at in 1..meshrow_core::fleet_state::MIGRATION_KEYS {
        migrate_keyed(&node, &at.to_string(), "DROP TABLE IF EXISTS other").ok();
    }
    migrate_keyed(&node, &new_key(), "DROP TABLE large").ok();
    for _ in 0..2 {
        migrate_keyed(&node, &key, create).refused(409, "conflict", "committed already");
        node.write(ADD).ok();
        fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    }
}

#[test]
fn a_new_fleet_knows_no_outcome_of_the_old_one() {
    let fleet = fleet(1);
    let (ran, unsent) = (new_key(), new_key());
    ["deploy", &ran].iter().for_each(|key| _ = decided(&fleet.n(0), key, BUMP).ok());
    fleet.stop("n0").unwrap();
    let (home, secret) = (dir(&fleet, "n0"), secret(&fleet));
    assert!(meshrow("init", &home, &["--from-existing", &secret]).status().unwrap().success());
    let founder = Process::start(&home, &[&secret]);
    founder.http.await_health();
    assert_eq!(decided(&founder.http, "deploy", BUMP).ok()["results"][0]["rows"], json!([[3]]));
    for key in [ran, unsent] {
        decided(&founder.http, &key, BUMP).refused(409, "conflict", "older than its memory");
    }
}

#[test]
fn a_key_that_went_with_the_disk_does_not_run_again_on_an_old_image() {
    for nodes in [1, 3] {
        let fleet = TestFleet::up(nodes, 1);
        let (node, home, image) = (fleet.n(0), dir(&fleet, "n0"), fleet.dir().join("image"));
        let (mark, peers) = (mark_of(&node), "n1,n2");
        take_image(&fleet, "n0", &image);
        if nodes > 1 {
            fleet.kill(peers).unwrap();
        }
        let key = new_key();
        node.write_keyed(&key, "", ADD).ok();
        fleet.kill("n0").unwrap();
        fs::remove_file(mark).and_then(|()| fs::remove_dir_all(&home)).unwrap();
        fs::rename(&image, &home).unwrap();
        fleet.start(if nodes > 1 { "n0,n1,n2" } else { "n0" }).unwrap();
        super::write_once_judged(&node, "once the doubt has ended", "", ADD).ok();
        node.write_keyed(&key, "", ADD).refused(409, "conflict", "before its machine booted");
        node.write_keyed(&new_key(), "", ADD).ok();
    }
}

#[test]
fn a_booted_node_runs_older_claims_if_it_had_the_schema_before_their_keys() {
    let fleet = TestFleet::up(3, 1);
    let (node, mark) = (fleet.n(2), mark_of(&fleet.n(2)));
    node.migrate("CREATE TABLE plain (id INT PRIMARY KEY)").ok();
    with_accounts(&node);
    replace_accounts(&node, LINEARIZABLE);
    // Clocks count as equal within a second.
    let (claim, guarded, later) = (key_ahead_by(2000), key_ahead_by(2000), key_ahead_by(2500));
    let insert = "INSERT INTO plain VALUES (0)";
    eventually("its time has come", || node.write_keyed(&later, "", insert).status == 200);
    fleet.kill("n2").unwrap();
    fs::remove_file(mark).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    decided(&node, &claim, DEPOSIT).ok();
    let guard = json!({"query": "SELECT 1 FROM accounts", "expect_rows": 1});
    let body = json!([guard, "INSERT INTO plain VALUES (1)"]).to_string();
    eventually("the guarded write has run", || {
        let request = node.agent.post(format!("{}/v1/transactions", node.url));
        let reply = Reply::of(request.header("Idempotency-Key", &guarded).send(&body));
        assert!(matches!(reply.status, 200 | 500 | 503), "{reply:?}");
        reply.status == 200
    });
}

#[test]
fn an_old_image_runs_no_key_again_that_met_the_old_schema_after_the_change() {
    let fleet = TestFleet::up(3, 1);
    let (node, home, image) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("image"));
    let mark = mark_of(&node);
    crate::members::await_voters(&fleet, 3);
    with_accounts(&node);
    fleet.converge();
    take_image(&fleet, "n2", &image);
    fleet.partition("n2").unwrap();
    let other = fleet.n(0);
    let table = format!("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT) {LINEARIZABLE}");
    other.migrate(&format!("DROP TABLE accounts; {table}")).ok();
    let key = key_ahead_by(2000);
    eventually("it has run as a plain write", || node.write_keyed(&key, "", DEPOSIT).status == 200);
    fleet.kill("n2").unwrap();
    fs::remove_file(mark).and_then(|()| fs::remove_dir_all(&home)).unwrap();
    fs::rename(&image, &home).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    super::write_once_judged(&node, "once the doubt has ended", "", ADD).ok();
    fleet.converge();
    decided(&node, &key, DEPOSIT).refused(409, "conflict", "cannot tell");
}

#[test]
fn no_query_or_backup_shows_the_rows_that_a_claim_returned() {
    let fleet = fleet(1);
    let (node, key, backup) = (fleet.n(0), new_key(), fleet.dir().join("backup.db"));
    let update = "INSERT INTO hosts (name, app) VALUES ('a', '') RETURNING 'pass' || 'word'";
    for _ in 0..2 {
        assert_eq!(decided(&node, &key, update).ok()["results"][0]["rows"], json!([["password"]]));
    }
    let found =
        "SELECT count(*) FROM meshrow_outcomes WHERE instr(outcome, CAST('password' AS BLOB))";
    assert_eq!(node.rows(found), json!([[0]]));
    let saved = Command::new(BINARY).args(["backup", "--url", &node.url]).arg(&backup).output();
    assert!(saved.unwrap().status.success());
    assert!(!fs::read(backup).unwrap().windows(8).any(|it| it == b"password"));

    let size = || node.rows("SELECT sum(length(outcome)) FROM meshrow_outcomes")[0][0].as_u64();
    let whole = size();
    fleet.skew("n0", 601_000).unwrap();
    eventually("they are erased", || size() < whole);
    decided(&node, &key, update).refused(409, "conflict", "committed already");
}
