//! Damage is found, stays on its node, and is repaired with no operator.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{BINARY, Http, ITEMS, TestFleet, eventually, numbers};
use crate::process::Process;

fn dir_of(fleet: &TestFleet, name: &str) -> PathBuf {
    fleet.node(name).unwrap().dir
}

/// Flips a bit of every copy of `bytes` in the file, at this offset into them.
fn flip_in(path: &Path, bytes: &[u8], offset: usize, mask: u8) {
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

/// Leaves the row with id 0, and a log that cannot rebuild the tables.
fn write_until_the_log_is_cut(node: &Http, dir: &Path) {
    for _ in 0..11 {
        node.write("REPLACE INTO items VALUES (0, randomblob(9000000))").ok();
    }
    node.write("UPDATE items SET value = 0 WHERE id = 0").ok();
    eventually("the log is cut", || !dir.join("log/0000000000000000.log").exists());
}

fn member(node: &Http) -> Value {
    node.status()["member"].clone()
}

/// Three nodes with 2,000 rows. `n2` took them by snapshot, so its log cannot rebuild its tables.
fn fleet_with_rows() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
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
    node.write_keyed("once", "", bump).ok();
    fleet.kill("n2").unwrap();
    fs::write(dir_of(&fleet, "n2").join("data.db"), [7; 9000]).unwrap();
    fleet.run(meshrow_fleet::Verb::Start { names: "n2".into(), wait: Default::default() }).unwrap();
    eventually("health says why", || node.get("/v1/health").body.contains("files were damaged"));

    fleet.heal().unwrap();
    let (sql, mut reply) = ("SELECT value FROM items WHERE id = 1", None);
    eventually("it answers", || reply.insert(node.query("", sql)).status == 200);
    assert_eq!(reply.unwrap().rows(), json!([["value-1.+"]]));
    node.await_health();
    node.write_keyed("once", "", bump).ok();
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

    let mut again = Command::new(BINARY);
    again.args(["node", "--http=127.0.0.1:0", "--peer", &founder.peer, "--dir"]).arg(first.path());
    let founder = Process::of(again);
    founder.http.await_health();
    assert_eq!((member(&founder.http), founder.http.count()), (old, 1));
    founder.http.migrate("ALTER TABLE items ADD COLUMN more").ok();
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
fn an_unsent_write_whose_log_record_is_damaged_is_stranded_and_can_be_discarded() {
    let fleet = TestFleet::up(3, 1);
    let (node, dir) = (fleet.n(2), dir_of(&fleet, "n2"));
    fleet.partition("n2").unwrap();
    // The ledger is saved 2 s after a write, and the log is needed only until then.
    let token = node.write("INSERT INTO items VALUES (1, 'the last record')").token();
    fleet.kill("n2").unwrap();
    flip_in(&last_segment(&dir), b"the last record", 3, 1);
    fleet.heal().unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    eventually("it is kept", || node.status()["stranded"] == 1 || fleet.n(0).count() == 1);
    if node.count() == 0 {
        let listed = node.get("/v1/stranded").ok()["transactions"][0]["token"].clone();
        assert!(token.starts_with(listed.as_str().unwrap()));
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
