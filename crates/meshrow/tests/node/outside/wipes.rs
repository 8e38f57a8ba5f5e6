//! A program that keeps the file open while the node's directory is wiped.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::tempdir;

use super::Program;
use crate::harness::{ITEMS, eventually};
use crate::process::{Process, meshrow};

pub const VALUE: &str = "SELECT value FROM items";

pub fn with_value(node: Process, value: &str) -> Process {
    node.http.await_health();
    node.http.migrate(&ITEMS.replace("TABLE", "TABLE IF NOT EXISTS")).ok();
    node.http.write(&format!("REPLACE INTO items VALUES (1, '{value}')")).ok();
    node
}

pub fn start_with(dir: &Path, value: &str) -> Process {
    with_value(Process::start(dir, &[]), value)
}

pub fn is_error(answer: &str) -> bool {
    ["unable to open", "not a database", "disk I/O error"].iter().any(|it| answer.contains(it))
}

pub fn wipe(dir: &Path) {
    // A running node may add a file meanwhile.
    eventually("it is gone", || fs::remove_dir_all(dir).is_ok());
}

#[test]
fn after_a_wipe_old_connections_fail_before_the_new_node_shows_anything() {
    for is_killed in [false, true] {
        let temp = tempdir().unwrap();
        let dir = &temp.path().join("node");
        let mut node = start_with(dir, "old");
        let mut programs = ["rw", "ro", "rw"].map(|mode| Program::open_in_mode(dir, mode));
        // The last has opened the file, and has yet to read it.
        assert_eq!(programs[2].ask(".filectrl has_moved\nSELECT 1"), "0\n1");
        programs[..2].iter_mut().for_each(|program| assert_eq!(program.ask(VALUE), "old"));
        assert!(is_killed || node.terminate().success());
        drop(node);
        wipe(dir);

        let mut node = start_with(dir, "new");
        for is_running in [true, false] {
            assert!(is_running || node.terminate().success());
            for program in &mut programs {
                let answer = program.ask(VALUE);
                assert!(is_error(&answer), "{answer}");
            }
        }
        programs.into_iter().for_each(Program::close);
        assert_eq!(Program::open(dir).ask(VALUE), "new");
    }
}

#[test]
fn a_connection_fails_if_only_the_file_is_removed_or_replaced() {
    for is_replaced in [false, true] {
        let temp = tempdir().unwrap();
        let (dir, file) = (temp.path(), temp.path().join("data.db"));
        let (mut node, mut program) = (start_with(dir, "old"), Program::open(dir));
        assert_eq!(program.ask(VALUE), "old");
        assert!(node.terminate().success());
        fs::copy(&file, dir.join("copy")).and_then(|_| fs::remove_file(&file)).unwrap();
        if is_replaced {
            fs::rename(dir.join("copy"), &file).unwrap();
        }
        let _node = start_with(dir, "new");
        let answer = program.ask(VALUE);
        assert!(is_error(&answer), "{answer}");
        assert_eq!(Program::open(dir).ask(VALUE), "new");
    }
}

#[test]
fn a_node_whose_directory_is_wiped_under_it_disconnects_programs_and_takes_no_writes() {
    let temp = tempdir().unwrap();
    let dir = &temp.path().join("node");
    let (node, mut program) = (start_with(dir, "old"), Program::open(dir));
    assert_eq!(program.ask(VALUE), "old");
    wipe(dir);
    eventually("the program gets an error", || is_error(&program.ask(VALUE)));
    eventually("health says why", || {
        node.http.get("/v1/health").body.contains("directory was removed")
    });
    node.http.write("DELETE FROM items").refused(503, "not_ready", "removed");
}

#[test]
fn a_node_whose_file_is_removed_under_it_builds_it_again() {
    let temp = tempdir().unwrap();
    let (node, mut program) = (start_with(temp.path(), "old"), Program::open(temp.path()));
    assert_eq!(program.ask(VALUE), "old");
    fs::remove_file(temp.path().join("data.db")).unwrap();
    eventually("the program gets an error", || is_error(&program.ask(VALUE)));
    eventually("it takes writes", || {
        node.http.write("UPDATE items SET value = 'new'").status == 200
    });
    assert_eq!(Program::open(temp.path()).ask(VALUE), "new");
}

#[test]
fn a_hard_link_of_a_wiped_file_stays_as_it_was() {
    let temp = tempdir().unwrap();
    let (dir, backup) = (&temp.path().join("node"), temp.path().join("backup.db"));
    let (mut node, mut program) = (start_with(dir, "old"), Program::open(dir));
    assert_eq!(program.ask(VALUE), "old");
    assert!(node.terminate().success());
    fs::hard_link(dir.join("data.db"), &backup).unwrap();
    let before = fs::read(&backup).unwrap();
    wipe(dir);
    let _node = start_with(dir, "new");
    let answer = program.ask(VALUE);
    assert!(is_error(&answer), "{answer}");
    program.close();
    assert!(fs::read(&backup).unwrap() == before);
}

#[test]
fn another_programs_database_that_once_had_the_same_path_is_left_alone() {
    let temp = tempdir().unwrap();
    let dir = &temp.path().join("node");
    fs::create_dir(dir).unwrap();
    let mut program = Program::open_in_mode(dir, "rwc");
    program.ask("PRAGMA journal_mode = WAL; CREATE TABLE items AS SELECT 'its own' AS value");
    wipe(dir);
    let _node = start_with(dir, "new");
    assert_eq!(program.ask(VALUE), "its own");
}

#[test]
#[ignore = "needs root, to give the node mounts of its own"]
fn a_file_with_the_same_path_in_another_container_is_left_alone() {
    let temp = tempdir().unwrap();
    let dir = &temp.path().join("node");
    let (node, mut program) = (start_with(dir, "old"), Program::open(dir));
    assert_eq!(program.ask(VALUE), "old");
    drop(node);
    wipe(dir);
    let (node, mut command) = (meshrow("node", dir, &[]), Command::new("unshare"));
    command.args(["--mount", "sh", "-c", r#"mount -t tmpfs tmpfs "$0" && exec "$@""#]);
    command.arg(temp.path()).arg(node.get_program()).args(node.get_args());
    let _other = with_value(Process::of(command), "other");
    assert_eq!(program.ask(VALUE), "old");
    let _node = start_with(dir, "new");
    assert!(is_error(&program.ask(VALUE)));
}

#[test]
fn a_new_file_is_hidden_from_its_first_moment() {
    let dir = tempdir().unwrap();
    // The first step of a start, so that the test need not race the rest.
    let _db = meshrow_store::Database::open(&dir.path().join("data.db")).unwrap();
    let answer = Program::open(dir.path()).ask("SELECT count(*) FROM sqlite_schema");
    assert!(answer.contains("not a database"), "{answer}");
}
