//! Restoring a backup, where that meets damage.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::harness::{BINARY, ITEMS, eventually};
use crate::process::{Process, meshrow};

/// A stopped fleet of one in `temp`, and a backup that lacks its last row.
fn directory_and_backup(temp: &Path) -> (PathBuf, String) {
    let (dir, backup) = (temp.join("node"), temp.join("saved.db").display().to_string());
    let mut node = Process::start(&dir, &[]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    node.http.write("INSERT INTO items VALUES (1, 'a sound value'), (2, 'another')").ok();
    let mut back_up = std::process::Command::new(BINARY);
    assert!(back_up.args(["backup", "--url", &node.http.url, &backup]).status().unwrap().success());
    node.http.write("INSERT INTO items VALUES (3, 'after the backup')").ok();
    assert!(node.terminate().success());
    (dir, backup)
}

#[test]
fn a_restored_file_is_guarded_before_the_node_first_starts() {
    let temp = tempfile::tempdir().unwrap();
    let ((_, backup), dir) = (directory_and_backup(temp.path()), temp.path().join("restored"));
    assert!(meshrow("restore", &dir, &[&backup]).status().unwrap().success());
    let file = dir.join("data.db");
    let write = rusqlite::Connection::open(&file).unwrap().execute("DELETE FROM items", []);
    assert!(write.unwrap_err().to_string().contains("readonly"));

    let mut bytes = fs::read(&file).unwrap();
    let at = bytes.windows(7).position(|it| it == b"a sound").unwrap();
    bytes[at] ^= 2;
    fs::write(&file, bytes).unwrap();
    let node = Process::start(&dir, &["--secret=0123456789abcdef"]);
    eventually("health says why", || node.http.get("/v1/health").body.contains("were damaged"));
}

#[test]
fn a_file_whose_rows_are_out_of_order_gives_way_to_the_backup_that_init_asks_for() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, backup) = directory_and_backup(temp.path());
    meshrow_store::unseal(&dir.join("data.db")).unwrap();
    let reverse = "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'KEY', 'KEY DESC') WHERE name = 'items'";
    rusqlite::Connection::open(dir.join("data.db")).unwrap().execute_batch(reverse).unwrap();

    assert!(meshrow("restore", &dir, &[&backup, "--new-fleet"]).status().unwrap().success());
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT id FROM items"), json!([[1], [2], [3]]));
}
