//! Damage is found, stays on its node, and is repaired with no operator.

mod mapped;
mod rescue;
mod salvage;
mod scrub;
mod unnoticed;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use serde_json::{Value, json};

use crate::harness::{BINARY, Http, ITEMS, StopOnDrop, TestFleet, converges, eventually, numbers};
use crate::process::{Process, meshrow};

fn dir_of(fleet: &TestFleet, name: &str) -> PathBuf {
    fleet.node(name).unwrap().dir
}

/// Flips a bit of every copy of `bytes` in the file, at this offset into them.
pub fn flip_in(path: &Path, bytes: &[u8], offset: usize, mask: u8) {
    let (contents, file) =
        (fs::read(path).unwrap(), File::options().write(true).open(path).unwrap());
    let places = contents.windows(bytes.len()).enumerate().filter(|(_, found)| *found == bytes);
    let flip = |at| file.write_all_at(&[bytes[offset] ^ mask], (at + offset) as u64).unwrap();
    assert!(places.map(|(at, _)| flip(at)).count() > 0, "{} lacks the bytes", path.display());
}

fn last_segment(dir: &Path) -> PathBuf {
    let paths = dir.join("log").read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "log")).max().unwrap()
}

/// Removes what would make up for the end of the log, and what an earlier release's file lacks.
pub fn lose_fleet_state_tail(dir: &Path) {
    let mut db = meshrow_store::Database::open(&dir.join("data.db")).unwrap();
    db.begin().unwrap();
    db.execute("DELETE FROM _meshrow_meta WHERE key GLOB 'tail/*'", Vec::new()).unwrap();
    db.commit().and_then(|()| db.close()).unwrap();
}

/// Leaves the row with id 0, and a log that cannot rebuild the tables.
pub fn write_until_the_log_is_cut(node: &Http, dir: &Path) {
    for _ in 0..11 {
        node.write("REPLACE INTO items VALUES (0, randomblob(9000000))").ok();
    }
    node.write("UPDATE items SET value = 0 WHERE id = 0").ok();
    eventually("the log is cut", || !dir.join("log/0000000000000000.log").exists());
}

/// The same on the first node. The second gets those writes in its log, which is therefore cut too.
pub fn write_until_both_logs_are_cut(fleet: &TestFleet, nodes: [usize; 2]) {
    let [node, peer] = nodes.map(|index| fleet.n(index));
    // One at a time, since a peer that lacks more than a log keeps rightly takes a snapshot.
    for value in [&["0"][..], &["randomblob(9000000)"; 11], &["0"]].concat() {
        let token = node.write(&format!("REPLACE INTO items VALUES (0, {value})")).token();
        peer.rows_after(&token, "SELECT 1");
    }
    for dir in nodes.map(|index| fleet.node(&format!("n{index}")).unwrap().dir) {
        eventually("both logs are cut", || !dir.join("log/0000000000000000.log").exists());
    }
}

fn member(node: &Http) -> Value {
    node.status()["member"].clone()
}

/// Three nodes with 2,000 rows. `n2` took them by snapshot, so its log cannot rebuild its tables.
fn fleet_with_rows() -> TestFleet {
    let fleet = TestFleet::up(3, 1).without_images();
    let rows = format!("{} INSERT INTO items SELECT i, 'value-' || i || '.' FROM n", numbers(2000));
    fleet.n(0).write(&rows).ok();
    // A snapshot brings the last 4 MiB of log along.
    fleet.n(0).write("UPDATE items SET value = randomblob(5000000) WHERE id = 2000").ok();
    fleet.n(0).write("DELETE FROM items WHERE id = 2000").ok();
    eventually("the fleet has pruned", || fleet.all().iter().all(|it| it.status()["markers"] == 0));
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    assert_eq!(fleet.n(2).status()["counters"]["snapshots_installed"], 1);
    eventually("the old member is retired", || fleet.n(0).members().len() == 3);
    fleet
}

#[test]
fn unsent_writes_outlive_a_ruined_file_and_are_there_in_the_first_answer() {
    let fleet = fleet_with_rows();
    let (node, old) = (fleet.n(2), member(&fleet.n(2)));
    fleet.partition("n2").unwrap();
    let bump = "UPDATE items SET value = value || '+' WHERE id = 1";
    // Its disk has been replaced, so it takes no bare key.
    let key = meshrow_client::new_key();
    let first = node.write_keyed(&key, "", bump).token();
    fleet.kill("n2").unwrap();
    fs::write(dir_of(&fleet, "n2").join("data.db"), [7; 9000]).unwrap();
    fleet.run(meshrow_fleet::Verb::Start { names: "n2".into(), wait: Default::default() }).unwrap();
    eventually("health says why", || node.get("/v1/health").body.contains("files were damaged"));

    fleet.heal().unwrap();
    let (sql, mut reply) = ("SELECT value FROM items WHERE id = 1", None);
    converges("it answers", || reply.insert(node.query("", sql)).status == 200);
    assert_eq!(reply.unwrap().rows(), json!([["value-1.+"]]));
    node.await_health();
    assert_eq!(node.write_keyed(&key, "", bump).token(), first);
    fleet.converge();
    assert_eq!(fleet.n(0).rows(sql), json!([["value-1.+"]]));
    assert_eq!(member(&node), old);
    assert_eq!(node.status()["stranded"], 0);
}

#[test]
fn the_only_voter_rebuilds_from_its_one_peer_though_it_has_no_seeds() {
    let (first, second) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut founder = Process::start(first.path(), &[]);
    founder.http.await_health();
    founder.http.migrate(ITEMS).ok();
    write_until_the_log_is_cut(&founder.http, first.path());
    let secret = format!("--secret-file={}", first.path().join("secret").display());
    let peer = Process::start(second.path(), &[&secret, &format!("--seed={}", founder.peer)]);
    peer.http.await_health();
    let old = member(&founder.http);
    founder.terminate();
    fs::write(first.path().join("data.db"), [7; 9000]).unwrap();

    let founder = Process::start(first.path(), &["--peer", &founder.peer]);
    founder.http.await_health();
    assert_eq!((member(&founder.http), founder.http.count()), (old, 1));
    founder.http.migrate("ALTER TABLE items ADD COLUMN more").ok();
}

#[test]
fn the_first_voter_of_a_pair_needs_no_operator_when_the_end_of_its_log_is_damaged() {
    let fleet = TestFleet::up(2, 1);
    let (node, old) = (fleet.n(0), member(&fleet.n(0)));
    let token = node.write("INSERT INTO items VALUES (1, 'the last record')").token();
    fleet.n(1).rows_after(&token, "SELECT 1");
    fleet.kill("n0").unwrap();
    flip_in(&last_segment(&dir_of(&fleet, "n0")), b"the last record", 3, 1);
    lose_fleet_state_tail(&dir_of(&fleet, "n0"));
    fleet.start("n0").unwrap();
    node.await_health();
    assert_eq!(node.rows("SELECT value FROM items"), json!([["the last record"]]));
    assert_eq!(member(&node), old);
}

#[test]
fn a_ruined_file_is_rebuilt_with_no_peer_from_a_log_that_has_everything() {
    let fleet = TestFleet::up(1, 1);
    let (node, old) = (fleet.n(0), member(&fleet.n(0)));
    node.write("INSERT INTO items VALUES (1, 1), (2, 2)").ok();
    fleet.stop("n0").unwrap();
    fs::write(dir_of(&fleet, "n0").join("data.db"), [7; 9000]).unwrap();
    fleet.start("n0").unwrap();
    node.await_health();
    assert_eq!((node.count(), member(&node), &node.status()["warnings"]), (2, old, &json!([])));
}

#[test]
fn a_flipped_bit_in_the_last_log_record_costs_a_stopped_node_nothing() {
    let fleet = TestFleet::up(3, 1);
    let (node, old, dir) = (fleet.n(2), member(&fleet.n(2)), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, 'the last record')").ok();
    fleet.stop("n2").unwrap();
    flip_in(&last_segment(&dir), b"the last record", 3, 1);
    fleet.start("n2").unwrap();
    node.await_health();
    assert_eq!((member(&node), dir.join("set-aside").exists()), (old, false));
    fleet.heal().unwrap();
    fleet.converge();
    assert_eq!(fleet.n(0).rows("SELECT value FROM items"), json!([["the last record"]]));
}

#[test]
fn a_killed_node_whose_log_has_lost_its_end_keeps_its_file_and_spreads_its_unsent_writes() {
    let fleet = fleet_with_rows();
    let (node, old, dir) = (fleet.n(2), member(&fleet.n(2)), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (-1, 'the first unsent')").ok();
    node.write("DELETE FROM items WHERE id > 0").ok();
    fleet.kill("n2").unwrap();
    let log = fs::read(last_segment(&dir)).unwrap();
    let at = log.windows(16).position(|it| it == b"the first unsent").unwrap();
    File::options().write(true).open(last_segment(&dir)).unwrap().set_len(at as u64).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    let rows = json!([[-1, "the first unsent"]]);
    assert_eq!((node.rows("SELECT * FROM items"), member(&node)), (rows.clone(), old));
    assert!(!dir.join("set-aside").exists());
    fleet.heal().unwrap();
    fleet.converge();
    assert_eq!(fleet.n(0).rows("SELECT * FROM items"), rows);
}

#[test]
fn unsent_writes_in_the_tables_outlive_a_power_cut_that_damages_their_log_records() {
    let fleet = TestFleet::up(3, 1);
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, 'the damaged record')").ok();
    node.write("INSERT INTO items VALUES (2, 'the next')").ok();
    fleet.kill("n2").unwrap();
    flip_in(&last_segment(&dir), b"the damaged record", 3, 1);
    // No file that is never synced may be counted on.
    ["ledger-tail", "log/synced"].iter().for_each(|it| drop(fs::remove_file(dir.join(it))));
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    assert_eq!((node.count(), &node.status()["stranded"]), (2, &json!(0)));
    fleet.converge();
}

#[test]
fn an_unsent_write_whose_log_record_is_damaged_is_stranded_and_can_be_discarded() {
    let fleet = TestFleet::up(3, 1);
    let retirement = format!("/v1/members/{}/retire", member(&fleet.n(2)).as_str().unwrap());
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    // The fleet state is saved 2 s after a write, and the log is needed only until then.
    let token = node.write("INSERT INTO items VALUES (1, 'the last record')").token();
    fleet.kill("n2").unwrap();
    flip_in(&last_segment(&dir), b"the last record", 3, 1);
    lose_fleet_state_tail(&dir);
    fleet.heal().unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    eventually("it is kept", || node.status()["stranded"] == 1 || fleet.n(0).count() == 1);
    if node.count() == 0 {
        let listed = node.get("/v1/stranded").ok()["transactions"][0]["token"].clone();
        assert!(token.starts_with(listed.as_str().unwrap()));
        eventually("its old member is retired", || node.post(&retirement, "").status == 200);
        assert_eq!(node.post("/v1/stranded/discard", "").ok()["transactions"], 1);
        assert_eq!((node.count(), &node.status()["stranded"]), (0, &json!(0)));
    }
    fleet.converge();
}

#[test]
fn a_node_goes_on_when_its_scratch_folder_is_removed() {
    let fleet = TestFleet::up(2, 1);
    for name in ["n0", "n1"] {
        fs::remove_dir_all(dir_of(&fleet, name).join("tmp")).unwrap();
    }
    let large = format!("{} INSERT INTO items SELECT i, randomblob(9000) FROM n", numbers(1000));
    fleet.n(1).rows_after(&fleet.n(0).write(&large).token(), "SELECT 1");
    fs::remove_dir_all(dir_of(&fleet, "n0").join("tmp")).ok();
    fleet.n(0).write("DELETE FROM items WHERE id > 1").ok();
    assert_eq!(
        fleet.n(0).agent.get(format!("{}/v1/backup", fleet.n(0).url)).call().unwrap().status(),
        200
    );
    fleet.converge();
}

fn standings(nodes: &[Http]) -> Vec<(Value, Value)> {
    nodes.iter().map(|node| (member(node), node.status()["stranded"].clone())).collect()
}

#[test]
fn a_flipped_origin_id_in_a_stopped_nodes_fleet_state_evicts_nobody() {
    let fleet = fleet_with_rows();
    let (before, origin) = (standings(&fleet.all()), fleet.n(0).status()["origin"].clone());
    let origin = u64::from_str_radix(origin.as_str().unwrap(), 16).unwrap();
    fleet.stop("n2").unwrap();
    flip_in(&dir_of(&fleet, "n2").join("data.db"), &origin.to_le_bytes(), 2, 1);
    fleet.start("n2").unwrap();
    fleet.n(2).await_health();
    fleet.n(0).write_with("strict=true&timeout=60", "INSERT INTO items VALUES (0, 0)").ok();
    fleet.converge();
    assert_eq!(standings(&fleet.all()), before);
}

#[test]
fn a_flipped_key_column_in_the_catalog_deletes_no_other_row() {
    let fleet = fleet_with_rows();
    fleet.n(0).write("UPDATE items SET value = 1 WHERE id = 3").ok();
    fleet.converge();
    fleet.stop("n2").unwrap();
    let key = br#""key":[{"column":0"#;
    flip_in(&dir_of(&fleet, "n2").join("data.db"), key, key.len() - 1, 1);
    fleet.start("n2").unwrap();
    fleet.n(2).await_health();
    let token = fleet.n(2).write("DELETE FROM items WHERE id = 3").token();
    for node in fleet.all() {
        assert_eq!(node.rows_after(&token, "SELECT id FROM items WHERE id < 4"), json!([[1], [2]]));
    }
}

/// Stops and starts the node, so that its rows are in `data.db` and not in its WAL.
fn restart(fleet: &TestFleet, index: usize) {
    let name = format!("n{index}");
    fleet.stop(&name).and_then(|_| fleet.start(&name)).unwrap();
    fleet.n(index).await_health();
}

fn stock_read(fleet: &TestFleet, name: &str, sql: &str) -> Option<String> {
    let conn = rusqlite::Connection::open(dir_of(fleet, name).join("data.db")).ok()?;
    conn.query_row(sql, [], |row| row.get(0)).ok()
}

#[test]
fn a_donor_sends_no_flipped_value_and_makes_no_backup_of_one() {
    let fleet = fleet_with_rows();
    fleet.converge();
    restart(&fleet, 2);
    let (donor, value) = (fleet.n(2), "SELECT value FROM items WHERE id = 1234");
    let path = dir_of(&fleet, "n2").join("data.db");
    flip_in(&path, b"value-1234.", 0, 1);
    let secret = format!("--secret-file={}", fleet.dir().join("secret").display());
    let (seed, dir) =
        (format!("--seed={}", fleet.node("n2").unwrap().peer), tempfile::tempdir().unwrap());
    let joiner = Process::start(dir.path(), &[&secret, &seed]);
    if let Ok(mut reply) = donor.agent.get(format!("{}/v1/backup", donor.url)).call()
        && reply.status() == 200
    {
        // The scrub came first, and the node has repaired itself.
        let backup = reply.body_mut().read_to_vec().unwrap();
        assert!(backup.windows(11).any(|bytes| bytes == b"value-1234."));
    }
    joiner.http.await_health();
    assert_eq!(joiner.http.rows(value), json!([["value-1234."]]));
    eventually("the donor has repaired itself", || {
        let reply = donor.query("", value);
        reply.status == 200 && reply.rows() == json!([["value-1234."]])
    });
    fleet.converge();
}

#[test]
fn the_scrub_finds_a_flipped_value_that_only_other_programs_read() {
    // With no peer there is no audit, which would read it too.
    let fleet = TestFleet::up(1, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'a sound value')").ok();
    restart(&fleet, 0);
    flip_in(&dir_of(&fleet, "n0").join("data.db"), b"a sound value", 0, 2);
    let read = || stock_read(&fleet, "n0", "SELECT value FROM items");
    eventually("it is put right", || read().as_deref() == Some("a sound value"));
    fleet.n(0).await_health();
}

#[test]
fn a_large_file_is_checked_after_the_start_and_nobody_is_shown_its_flipped_value() {
    const VALUE: &str = "SELECT value FROM items WHERE id = 0";
    let fleet = TestFleet::up(2, 1).without_images();
    let (node, dir) = (fleet.n(1), dir_of(&fleet, "n1"));
    node.write("INSERT INTO items VALUES (0, 'a sound value')").ok();
    for id in 1..=15 {
        node.write(&format!("INSERT INTO items VALUES ({id}, zeroblob(9000000))")).ok();
    }
    fleet.converge();
    let checks = || {
        let log = fs::read_to_string(fleet.node("n1").unwrap().log).unwrap();
        log.matches("checked every page").count()
    };
    restart(&fleet, 1);
    eventually("it checks the rest", || checks() == 1);
    fleet.kill("n1").and_then(|_| fleet.start("n1")).unwrap();
    eventually("other programs are let in", || stock_read(&fleet, "n1", VALUE).is_some());
    eventually("it has checked the rest", || checks() == 2);

    fleet.kill("n1").unwrap();
    flip_in(&dir.join("data.db"), b"a sound value", 0, 2);
    fleet.start("n1").unwrap();
    eventually("it is put right", || {
        let shown = stock_read(&fleet, "n1", VALUE);
        shown.inspect(|it| assert_eq!(it, "a sound value")).is_some()
    });
    node.await_health();
    assert_eq!(node.rows(VALUE), json!([["a sound value"]]));
}

#[test]
fn verify_finds_a_wrong_index_and_the_node_builds_it_again() {
    let fleet = TestFleet::up(2, 1);
    fleet.n(0).migrate("CREATE INDEX by_value ON items (value + 1)").ok();
    fleet.n(0).write("INSERT INTO items VALUES (1, 10), (2, 20)").ok();
    fleet.converge();
    let redefine = |from, to| {
        let update = format!("UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}')");
        format!("PRAGMA writable_schema = ON; {update}; PRAGMA writable_schema = RESET;")
    };
    let (away, back) = (redefine("+ 1", "+ 2"), redefine("+ 2", "+ 1"));
    fleet.tamper("n1", &format!("{away} REINDEX by_value; {back}"));
    let verify = fleet.n(0).get("/v1/verify").ok();
    let log = || fs::read_to_string(fleet.node("n1").unwrap().log).unwrap();
    // The scrub may have come first.
    assert!(verify["identical"] == false || log().contains("index by_value"), "{verify}");
    eventually("it says what it did", || log().contains("the indexes were built again"));
    fleet.converge();
    assert_eq!(fleet.n(1).rows("SELECT id FROM items WHERE value + 1 = 21"), json!([[2]]));
    assert!(!dir_of(&fleet, "n1").join("set-aside").exists());
}

fn run(mut command: Command) -> Result<(), String> {
    let output = command.output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

pub fn back_up(node: &Http, file: &Path) {
    let mut command = Command::new(BINARY);
    command.args(["backup", "--url", &node.url]).arg(file);
    run(command).unwrap();
}

#[test]
fn restore_refuses_a_backup_with_a_flipped_bit_or_without_its_checksum() {
    let (fleet, dir) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    fleet.n(0).write("INSERT INTO items VALUES (1, 'a sound value')").ok();
    let file = dir.path().join("saved.db");
    back_up(&fleet.n(0), &file);
    let (sound, mut rng) = (fs::read(&file).unwrap(), fastrand::Rng::with_seed(1));
    let conn = rusqlite::Connection::open(&file).unwrap();
    assert_eq!(conn.query_row("SELECT count(*) FROM items", [], |row| row.get(0)), Ok(1));
    drop(conn);
    assert!(fs::read(&file).unwrap() == sound, "reading it changes nothing");

    let restore = || run(meshrow("restore", &dir.path().join("node"), &[file.to_str().unwrap()]));
    flip_in(&file, b"a sound value", 0, 2);
    assert!(restore().unwrap_err().contains("does not match its checksum"));
    for at in [20, 63, 68, sound.len() - 20, sound.len() - 1, rng.usize(..sound.len())] {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << rng.u8(..8);
        fs::write(&file, bytes).unwrap();
        assert!(restore().unwrap_err().contains("does not match its checksum"), "at {at}");
    }
    fs::write(&file, &sound[..sound.len() - 32]).unwrap();
    assert!(restore().unwrap_err().contains("has no checksum"));
    fs::write(&file, sound).unwrap();
    restore().unwrap();
}

#[test]
fn a_fleet_of_one_comes_back_from_a_backup_and_its_log_with_every_write() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, file) = (&temp.path().join("node"), temp.path().join("saved.db"));
    let mut node = Process::start(dir, &[]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    write_until_the_log_is_cut(&node.http, dir);
    back_up(&node.http, &file);
    node.http.write("INSERT INTO items VALUES (1, 'after the backup')").ok();
    node.terminate();
    flip_in(&dir.join("data.db"), b"after the backup", 0, 1);

    node = Process::start(dir, &[]);
    eventually("health says why", || node.http.get("/v1/health").body.contains("were damaged"));
    node.http.query("", "SELECT 1").refused(503, "not_ready", "were damaged");
    node.terminate();
    assert!(
        run(meshrow("init", dir, &["--from-existing"])).unwrap_err().contains("meshrow restore")
    );
    run(meshrow("restore", dir, &[file.to_str().unwrap(), "--new-fleet"])).unwrap();
    node = Process::start(dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT * FROM items"), json!([[0, 0], [1, "after the backup"]]));
    assert_eq!(node.http.status()["stranded"], 0);
}

#[test]
fn a_flipped_value_in_a_stranded_write_is_not_replayed() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, 'a stranded value')").ok();
    eventually("it is retired", || {
        fleet.n(0).post("/v1/members/n2/retire?force=true", "").status == 200
    });
    fleet.n(0).write("INSERT INTO items VALUES (2, 0)").ok();
    fleet.n(0).write("DELETE FROM items").ok();
    eventually("the fleet has pruned", || fleet.n(0).status()["markers"] == 0);
    fleet.heal().unwrap();
    eventually("it is stranded", || node.status()["stranded"] == 1);
    node.await_health();
    flip_in(&dir_of(&fleet, "n2").join("stranded.db"), b"a stranded value", 2, 1);
    node.post("/v1/stranded/replay", "").refused(500, "internal", "stranded.db is damaged");
    assert_eq!(node.count(), 0);
}

#[test]
fn a_flipped_value_in_a_snapshot_that_is_merged_reaches_no_table() {
    const ROUTE: &[u8] = b"backend=10.0.0.1";
    let fleet = TestFleet::up(2, 1);
    let (node, donor, scratch) = (fleet.n(0), fleet.n(1), dir_of(&fleet, "n0").join("tmp"));
    donor.rows_after(
        &node.migrate("CREATE TABLE bulk (id INTEGER PRIMARY KEY, v)").token(),
        "SELECT 1",
    );
    // A donor that missed a seal would send only its changes, so none may be left to pass.
    node.write("INSERT INTO items VALUES (0, 0)").ok();
    donor.rows_after(&node.write("DELETE FROM items").token(), "SELECT 1");
    [&node, &donor].into_iter().for_each(crate::catch_up::await_seal);
    fleet.partition("n1").unwrap();
    let fill =
        |rows| format!("{} REPLACE INTO bulk SELECT i, randomblob(300) FROM n", numbers(rows));
    (0..15).for_each(|_| drop(donor.write(&fill(15_000)).ok()));
    let token = donor.write("INSERT INTO items VALUES (1, 'backend=10.0.0.1')").token();
    // With far fewer transactions than its donor, the node gets pages, and merges its own into them.
    (0..200).for_each(|_| drop(donor.write(&fill(1)).ok()));
    node.write(&fill(300)).ok();
    fleet.kill("n0").unwrap();
    let link = |mbit| meshrow_fleet::LinkSettings { link_mbit: Some(mbit), ..Default::default() };
    fleet.set_links(link(10.0)).and_then(|_| fleet.heal()).unwrap();
    fleet.run(meshrow_fleet::Verb::Start { names: "n0".into(), wait: Default::default() }).unwrap();
    let has_route = |path: &PathBuf| {
        fs::read(path).is_ok_and(|it| it.windows(ROUTE.len()).any(|it| it == ROUTE))
    };
    eventually("the route is staged", || {
        let staged = scratch.read_dir().unwrap().map(|entry| entry.unwrap().path()).find(has_route);
        staged.inspect(|path| flip_in(path, ROUTE, ROUTE.len() - 1, 2)).is_some()
    });
    fleet.set_links(link(1000.0)).unwrap();
    node.await_health();
    assert_eq!(node.rows_after(&token, "SELECT value FROM items"), json!([["backend=10.0.0.1"]]));
}

#[test]
fn a_file_that_shrinks_and_grows_again_under_reads_is_not_called_damaged() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), &AtomicBool::new(false));
    let node = Process::start(dir.path(), &[]);
    node.http.await_health();
    let http = &node.http;
    http.migrate(ITEMS).ok();
    http.migrate("CREATE TABLE old (id INTEGER PRIMARY KEY, value)").ok();
    let append = "INSERT INTO items SELECT coalesce(max(id), 0) + 1, randomblob(400) FROM items";
    let read = format!("{} SELECT count(*) FROM n, (SELECT max(id) FROM items)", numbers(300_000));
    let repeat = |work: &dyn Fn()| {
        while !stop.load(Relaxed) {
            work();
        }
    };
    thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        scope
            .spawn(|| repeat(&|| drop(http.post("/v1/transactions", json!(vec![append; 8])).ok())));
        (0..2).for_each(|_| drop(scope.spawn(|| repeat(&|| drop(http.rows(&read))))));
        for _ in 0..8 {
            let fill =
                format!("{} INSERT INTO old SELECT i, randomblob(300) FROM n", numbers(10_000));
            http.write(&fill).ok();
            http.post("/v1/transactions", json!(["DELETE FROM old", "DELETE FROM items"])).ok();
            http.post("/v1/compact", "").ok();
        }
    });
}
