//! What a reply and its token promise, and what a stop or a retirement must not take back.

use meshrow_core::token::Token;
use meshrow_fleet::Cut;
use serde_json::json;

use crate::harness::{Http, ITEMS, Reply, TestFleet, eventually, numbers};
use crate::process::Process;

const DELETE: &str = "DELETE FROM items WHERE id = 1";

/// Writes on n0, with so much beside it that nobody pushes it. n2 has to fetch it from n1, and
/// meanwhile gets n1's own small writes at once.
fn write_slowly_to_n2(fleet: &TestFleet, sql: &str) -> String {
    fleet.cut(Cut { from: vec!["n0".into()], to: vec!["n2".into()], one_way: false }).unwrap();
    let ballast =
        format!("{} REPLACE INTO items SELECT 100 + i, randomblob(1000000) FROM n", numbers(20));
    fleet.n(0).post("/v1/transactions", json!([sql, ballast])).token()
}

/// Five nodes that all had rows 1 and 2. Only n1 holds the delete of row 1, which the lost n0 made.
fn with_a_delete_on_one_node() -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let rows = fleet.n(0).write("INSERT INTO items VALUES (1, 0), (2, 0)").token();
    fleet.all().iter().for_each(|node| _ = node.rows_after(&rows, "SELECT 1"));
    fleet.partition("n0,n1").unwrap();
    let error = fleet.n(0).write_with("strict=true&timeout=0.3", DELETE);
    let error = error.refused(504, "unconfirmed", "committed here");
    fleet.n(1).rows_after(error["token"].as_str().unwrap(), "SELECT 1");
    fleet.kill("n0").unwrap();
    fleet
}

fn migrate_keyed(node: &Http, key: &str, ddl: &[&str]) -> Reply {
    let request = node.agent.post(format!("{}/v1/migrations?timeout=60", node.url));
    Reply::of(request.header("Idempotency-Key", key).send(json!(ddl).to_string()))
}

#[test]
fn a_strict_write_that_changes_nothing_waits_for_copies_of_what_it_found() {
    let fleet = with_a_delete_on_one_node();
    let holder = fleet.n(1);
    let token = holder.write(DELETE).token();
    let early = fleet.n(2).query(&format!("after={token}&timeout=0.3"), "SELECT 1");
    early.refused(504, "token_timeout", "did not reach");
    holder.write_with("strict=true&timeout=0.5", DELETE).refused(504, "unconfirmed", "0 of the 2");

    fleet.heal().unwrap();
    holder.write_with("strict=true&timeout=90", DELETE).ok();
    fleet.kill("n1").unwrap();
    assert!((2..5).filter(|index| fleet.n(*index).count() == 1).count() >= 2);
    assert_eq!(fleet.n(2).rows_after(&token, "SELECT id FROM items"), json!([[2]]));
}

#[test]
fn a_write_that_changes_some_rows_also_covers_those_that_it_found_gone() {
    let fleet = TestFleet::up(3, 1);
    let rows = fleet.n(0).write("INSERT INTO items VALUES (1, 0), (2, 0)").token();
    fleet.n(2).rows_after(&rows, "SELECT 1");
    let first = write_slowly_to_n2(&fleet, DELETE);
    // This is the form of version 0.1.0's tokens.
    fleet.n(1).rows_after(first.split('.').next().unwrap(), "SELECT 1");
    let rest = fleet.n(1).write("DELETE FROM items WHERE id IN (1, 2)");
    assert_eq!(rest.ok()["results"][0]["rows_affected"], 1);
    let left = fleet.n(2).rows_after(&rest.token(), "SELECT id FROM items WHERE id IN (1, 2)");
    assert_eq!(left, json!([]));
}

#[test]
fn a_token_outlives_a_node_that_was_cut_off_when_it_gave_it() {
    let fleet = TestFleet::up(3, 1);
    fleet.partition("n2").unwrap();
    let row = fleet.n(0).write("INSERT INTO items VALUES (1, 0)").token();
    fleet.n(1).rows_after(&row, "SELECT 1");
    fleet.partition("n1").unwrap();
    let status = fleet.n(1).status();
    // Its reports, which no peer gets, must not count towards the token.
    let reported = |node: &Http| node.members().into_iter().find(|it| it["name"] == status["name"]);
    let before = reported(&fleet.n(1)).unwrap()["last_report"].clone();
    eventually("n1 has reported", || reported(&fleet.n(1)).unwrap()["last_report"] != before);
    let token = fleet.n(1).write("INSERT OR IGNORE INTO items VALUES (1, 1)").token();
    fleet.kill("n1").unwrap();
    fleet.n(2).query(&format!("after={token}&timeout=0.2"), "SELECT 1").refused(
        504,
        "token_timeout",
        "did not reach",
    );
    fleet.heal().unwrap();
    let reply = fleet.n(2).query(&format!("after={token}&timeout=30"), "SELECT * FROM items");
    assert_eq!(reply.rows(), json!([[1, 0]]));
}

#[test]
fn a_write_made_after_a_token_is_never_seen_before_that_tokens_write() {
    let fleet = TestFleet::up(3, 1);
    let orphans = "SELECT id FROM items WHERE id IN (-1, -2) AND -id NOT IN (SELECT id FROM items)";
    for (id, names_a_write) in [(1, true), (2, false)] {
        let mut token = write_slowly_to_n2(&fleet, &format!("INSERT INTO items VALUES ({id}, 0)"));
        if !names_a_write {
            token = fleet.n(0).write("DELETE FROM items WHERE id = 0").token();
        }
        let insert = format!("INSERT INTO items VALUES (-{id}, 0)");
        let child = fleet.n(1).write_with(&format!("after={token}&timeout=90"), &insert).token();
        assert_eq!(fleet.n(2).rows_after(&child, orphans), json!([]));
    }
}

/// A fleet on free ports, with one node for each list of arguments. It also gives the arguments
/// with which a node joins.
pub fn processes(dir: &std::path::Path, args: &[&[&str]]) -> (Vec<Process>, Vec<String>) {
    let secret = dir.join("secret");
    std::fs::write(&secret, "0123456789abcdef0123456789abcdef01234567").unwrap();
    let mut shared = vec![format!("--secret-file={}", secret.display())];
    let mut nodes: Vec<Process> = Vec::new();
    for (index, own) in args.iter().enumerate() {
        let (name, home) = (format!("--name=p{index}"), dir.join(format!("p{index}")));
        let args: Vec<_> =
            shared.iter().chain([&name]).map(String::as_str).chain(own.to_vec()).collect();
        if index == 0 {
            assert!(crate::process::meshrow("init", &home, &args).status().unwrap().success());
        }
        nodes.push(Process::start(&home, &args));
        nodes[index].http.await_health();
        if index == 0 {
            shared.push(format!("--seed={}", nodes[0].peer));
        }
    }
    let token = nodes[0].http.migrate(ITEMS).token();
    for node in &nodes {
        node.http.rows_after(&token, "SELECT 1");
        eventually("every node knows every member", || node.http.members().len() == args.len());
    }
    (nodes, shared)
}

#[test]
fn a_member_that_moves_to_another_address_is_still_one_copy() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, shared) = processes(dir.path(), &[&[], &[], &[]]);
    drop(nodes.pop());
    let (writer, mover) = (nodes[0].http.clone(), nodes.pop().unwrap());
    let insert = "INSERT INTO items VALUES (1, 0)";
    let waiting = std::thread::spawn(move || writer.write_with("strict=true&timeout=8", insert));
    eventually("p1 has the write", || mover.http.count() == 1);
    // Its confirmation has left by the time that a write made after it has.
    let later = mover.http.write("INSERT INTO items VALUES (2, 0)").token();
    nodes[0].http.rows_after(&later, "SELECT 1");
    drop(mover);
    let args: Vec<_> = shared.iter().map(String::as_str).chain(["--name=p1"]).collect();
    let moved = Process::start(&dir.path().join("p1"), &args);
    moved.http.await_health();
    waiting.join().unwrap().refused(504, "unconfirmed", "1 of the 2");
}

#[test]
fn a_node_with_no_region_is_not_another_region() {
    let dir = tempfile::tempdir().unwrap();
    let here: &[&str] = &["--region=here"];
    let (mut nodes, _) = processes(dir.path(), &[here, here, &[], &["--region=there"]]);
    let write = |node: &Process, timeout| {
        let params = format!("other_region=true&timeout={timeout}");
        node.http.write_with(&params, "INSERT INTO items VALUES (random(), 0)")
    };
    write(&nodes[0], 90).ok();
    write(&nodes[2], 90).refused(409, "conflict", "`--region`");
    drop(nodes.pop());
    write(&nodes[0], 1).refused(504, "unconfirmed", "committed here");
}

#[test]
fn a_clean_stop_hands_over_its_writes_or_says_that_it_could_not() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, _) = processes(dir.path(), &[&[], &[], &[]]);
    // This is too large to be pushed, so peers have to come and fetch it.
    let large = format!("{} INSERT INTO items SELECT i, randomblob(2000) FROM n", numbers(20_000));
    nodes[2].http.write(&large).ok();
    assert!(nodes[2].terminate().success());
    assert!(nodes[..2].iter().any(|node| node.http.count() == 20_000));

    drop(nodes.remove(0));
    nodes[0].http.write("INSERT INTO items VALUES (0, 0)").ok();
    assert_eq!(nodes[0].terminate().code(), Some(1));
    assert!(nodes[0].log.take().unwrap().join().unwrap().contains("no peer confirmed"));
}

#[test]
fn the_last_node_to_stop_knows_that_the_others_had_its_writes() {
    for is_strict in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let (mut nodes, _) = processes(dir.path(), &[&[], &[], &[]]);
        let (mut last, params) = (nodes.pop().unwrap(), format!("strict={is_strict}&timeout=90"));
        let token = last.http.write_with(&params, "INSERT INTO items VALUES (1, 0)").token();
        // Those that confirmed a strict write are killed, and so say nothing more.
        for mut node in nodes.into_iter().filter(|_| !is_strict) {
            node.http.rows_after(&token, "SELECT 1");
            assert!(node.terminate().success());
        }
        assert_eq!(last.terminate().code(), Some(3), "strict: {is_strict}");
    }
}

#[test]
fn a_running_member_is_retired_only_with_force() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).post("/v1/members/n2/retire", "").refused(409, "conflict", "n2 is running");
    assert_eq!(fleet.n(0).members().len(), 3);
    fleet.n(0).post("/v1/members/n2/retire?force=true", "").ok();
}

#[test]
fn the_last_holder_of_a_strict_write_is_retired_only_with_force() {
    let fleet = TestFleet::up(7, 1);
    let voters = || fleet.n(0).members().iter().filter(|it| it["voter"] == true).count();
    eventually("all seven vote", || voters() == 7);
    fleet.partition("n4,n5,n6").unwrap();
    let token =
        fleet.n(6).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").token();
    let (asked, token) = (fleet.all(), token.as_str());
    let is_up = |node: &Http| node.members().iter().filter(|it| it["alive"] == true).count() > 4;
    eventually("the three are missed", || !asked[..3].iter().any(is_up));
    // All at once and on different nodes, so that none of those knows of the other two.
    let retire =
        |index: usize| asked[index].post(&format!("/v1/members/n{}/retire", 4 + index), "");
    let mut replies = std::thread::scope(|scope| {
        [0, 1, 2].map(|index| scope.spawn(move || retire(index))).map(|it| it.join().unwrap())
    });
    replies.sort_by_key(|reply| reply.status);
    assert_eq!((replies[0].status, replies[1].status), (200, 200), "{replies:?}");
    replies[2].refused(409, "conflict", "strict write");
    fleet.heal().unwrap();
    assert_eq!(fleet.n(0).rows_after(token, "SELECT id FROM items"), json!([[1]]));
}

#[test]
fn a_schema_reply_speaks_for_the_agreed_schema() {
    let fleet = TestFleet::up(3, 1);
    eventually("all vote", || fleet.n(2).members().iter().all(|it| it["voter"] == true));
    fleet.partition("n2").unwrap();
    let created = fleet.n(0).migrate("CREATE TABLE x (id INTEGER PRIMARY KEY)").token();
    let (stale, path) = (fleet.n(2), "/v1/migrations?timeout=1");
    for ddl in ["DROP TABLE IF EXISTS x", "DROP TABLE x"] {
        stale.post(path, json!([ddl])).refused(503, "no_majority", "nothing changed");
    }
    stale.get("/v1/schema?agreed=true&timeout=1").refused(503, "no_majority", "nothing changed");
    let old = stale.get("/v1/schema").ok()["version"].clone();

    fleet.heal().unwrap();
    let conditional = format!("/v1/migrations?timeout=60&if_version={old}");
    stale.post(&conditional, json!(["DROP TABLE items"])).refused(409, "conflict", "version");
    let dropped = stale.migrate("DROP TABLE IF EXISTS x").token();
    let tables = "SELECT name FROM sqlite_schema WHERE name IN ('items', 'x')";
    assert_eq!(fleet.n(0).rows_after(&format!("{created},{dropped}"), tables), json!([["items"]]));
}

#[test]
fn a_migration_with_a_key_runs_once_on_whichever_node_it_is_retried() {
    let fleet = TestFleet::up(3, 1);
    let (rebuild, idle) = (["DROP TABLE items", ITEMS], ["DROP TABLE IF EXISTS x"]);
    let first = migrate_keyed(&fleet.n(0), "rebuild", &rebuild).token();
    migrate_keyed(&fleet.n(0), "idle", &idle).ok();
    fleet.n(0).migrate("CREATE TABLE x (id INTEGER PRIMARY KEY)").ok();
    fleet.n(0).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    fleet.kill("n0").unwrap();
    fleet.start("n0").unwrap();
    for node in fleet.all() {
        node.await_health();
        assert_eq!(migrate_keyed(&node, "rebuild", &rebuild).token(), first);
        migrate_keyed(&node, "idle", &idle).ok();
        assert_eq!((node.count(), node.rows("SELECT count(*) FROM x")), (1, json!([[0]])));
        migrate_keyed(&node, "rebuild", &idle).refused(409, "conflict", "different statements");
    }
}

#[test]
fn a_repeated_migration_that_overtakes_its_decree_does_not_wait_for_a_slow_write() {
    let fleet = TestFleet::up(3, 1);
    let (node, ddl) = (fleet.n(1), ["CREATE TABLE more (id INTEGER PRIMARY KEY)"]);
    let endless =
        format!("{} INSERT INTO items SELECT max(i), 0 FROM n", crate::harness::numbers(1 << 60));
    fleet.partition("n1").unwrap();
    let first = migrate_keyed(&fleet.n(0), "once", &ddl).token();
    let repeat = std::thread::scope(|scope| {
        let slow = scope.spawn(|| node.write(&endless));
        let is_held = || node.post("/v1/migrations?timeout=0.2", json!(["DROP TABLE items"]));
        eventually("schema changes wait for the write", || is_held().status == 408);
        let repeat = scope.spawn(|| migrate_keyed(&node, "once", &ddl));
        let log = || std::fs::read_to_string(fleet.node("n1").unwrap().log).unwrap();
        eventually("it has the repeat", || log().contains("CREATE TABLE more"));
        fleet.heal().unwrap();
        let repeat = repeat.join().unwrap();
        fleet.kill("n1").unwrap();
        assert_eq!(slow.join().unwrap().status, 0, "the write must still have been running");
        repeat
    });
    assert_eq!(repeat.token(), first);
}

#[test]
fn every_reply_has_a_token_that_covers_the_one_that_was_passed() {
    let fleet = TestFleet::up(3, 1);
    let (node, behind) = (fleet.n(1), fleet.n(2));
    let (insert, create) =
        ("INSERT INTO items VALUES (1, 0)", "CREATE TABLE more (id INT PRIMARY KEY)");
    let migrate = |key: Option<&str>, params: &str, ddl: &str| {
        let request = node.agent.post(format!("{}/v1/migrations?timeout=60&{params}", node.url));
        let request = key.into_iter().fold(request, |it, key| it.header("Idempotency-Key", key));
        Reply::of(request.send(json!([ddl]).to_string()))
    };
    migrate(Some("schema"), "", create).ok();
    behind.rows_after(&node.write_keyed("rows", "", insert).token(), "SELECT 1");
    fleet.partition("n2").unwrap();
    let unseen = fleet.n(0).write("INSERT INTO items VALUES (2, 0)").token();

    let after = &format!("after={unseen}");
    let replies = [
        node.write_keyed("rows", after, insert),
        migrate(Some("schema"), after, create),
        migrate(None, after, "CREATE TABLE IF NOT EXISTS more (id INT PRIMARY KEY)"),
        node.write_with(after, "DELETE FROM items WHERE id = 0"),
    ];
    for token in replies.iter().map(Reply::token) {
        let reply = behind.query(&format!("after={token}&timeout=0.2"), "SELECT 1");
        reply.refused(504, "token_timeout", "did not reach");
    }
    fleet.heal().unwrap();
    for token in replies.iter().map(Reply::token) {
        assert_eq!(behind.rows_after(&token, "SELECT count(*) FROM items"), json!([[2]]));
    }
}

#[test]
fn an_inserts_token_covers_what_the_write_before_it_had_read() {
    let fleet = TestFleet::up(3, 1);
    let written = write_slowly_to_n2(&fleet, "INSERT INTO items VALUES (1, 0)");
    fleet.n(1).rows_after(&written, "SELECT 1");
    let read = fleet.n(1).write("INSERT INTO items SELECT -1, count(*) FROM items WHERE id = 1");
    let after = format!("after={}", read.token());
    let last = fleet.n(1).write_with(&after, "INSERT INTO items VALUES (-2, 0)").token();
    assert!(last.parse::<Token>().unwrap().found.is_some(), "{last} names only the insert");
    assert_eq!(fleet.n(2).rows_after(&last, "SELECT id FROM items WHERE id = 1"), json!([[1]]));
}

#[test]
fn a_strict_undo_has_its_copies_however_often_it_is_asked_for() {
    let fleet = TestFleet::up_with(3, 1, &["--strict"]);
    let node = fleet.n(0);
    let undo = |token: &str| node.post(&format!("/v1/undo/{token}"), "");
    node.write_with("timeout=90", "INSERT INTO items VALUES (1, 0), (2, 0)").ok();
    let mistake = node.write_with("timeout=90", DELETE).token();
    let mended = node.write_with("timeout=90", "UPDATE items SET value = 1").token();
    fleet.kill("n2").unwrap();
    node.write_with("strict=false", "UPDATE items SET value = 0").ok();
    for token in [&mistake, &mistake, &mended] {
        undo(&format!("{token}?force=true")).refused(504, "unconfirmed", "committed here");
    }
    fleet.start("n2").unwrap();
    eventually("the undo is confirmed", || undo(&mistake).status == 200);
    assert_eq!((fleet.n(1).count(), fleet.n(2).count()), (2, 2));
}

#[test]
fn a_strict_node_waits_for_copies_of_an_undo_that_another_node_makes() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, _) = processes(dir.path(), &[&[], &["--strict"], &[]]);
    nodes[0].http.write("INSERT INTO items VALUES (1, 0)").ok();
    let mistake = nodes[0].http.write_with("strict=true&timeout=90", DELETE).token();
    drop(nodes.pop());
    let reply = nodes[1].http.post(&format!("/v1/undo/{mistake}?force"), "");
    reply.refused(504, "unconfirmed", "committed here");
}

#[test]
fn a_strict_replay_keeps_its_list_until_the_writes_have_their_copies() {
    let fleet = TestFleet::up_with(3, 1, &["--strict"]);
    fleet.partition("n2").unwrap();
    let node = fleet.n(2);
    node.write_with("strict=false", "INSERT INTO items VALUES (1, 0)").ok();
    crate::stranded::strand(&fleet, 1);
    let replay = || node.post("/v1/stranded/replay", "");
    // Every member must answer first. The replay then waits at this lock, and keeps out a listing.
    let list =
        rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db")).unwrap();
    list.execute_batch("BEGIN IMMEDIATE").unwrap();
    std::thread::scope(|scope| {
        let first = scope.spawn(replay);
        let impatient = ureq::Agent::config_builder().proxy(None);
        let impatient: ureq::Agent =
            impatient.timeout_global(Some(std::time::Duration::from_secs(1))).build().into();
        eventually("the replay waits", || {
            impatient.get(format!("{}/v1/stranded", node.url)).call().is_err()
        });
        fleet.kill("n1").unwrap();
        drop(list);
        first.join().unwrap().refused(504, "unconfirmed", "committed here");
    });
    assert_ne!(replay().status, 200);
    assert_eq!((&node.status()["stranded"], node.count()), (&1.into(), 1));
    fleet.start("n1").unwrap();
    eventually("the replay is confirmed", || replay().status == 200);
    assert_eq!((fleet.n(0).count(), fleet.n(1).count()), (1, 1));
    assert_eq!(node.status()["stranded"], 0);
}

#[test]
fn a_repeat_that_passes_the_same_token_gets_the_first_reply() {
    let fleet = TestFleet::up(2, 1);
    let after = format!("after={}", fleet.n(0).write("INSERT INTO items VALUES (1, 0)").token());
    let send = || fleet.n(1).write_keyed("key", &after, "INSERT INTO items VALUES (2, 0)").token();
    let first = send();
    fleet.n(1).rows_after(&fleet.n(0).write(DELETE).token(), "SELECT 1");
    assert_eq!(send(), first);
}
