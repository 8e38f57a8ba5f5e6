//! A program that keeps the file open while the node's directory is wiped.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rusqlite::{Connection, OpenFlags};
use tempfile::tempdir;

use super::Program;
use crate::harness::{BINARY, ITEMS, TestFleet, eventually};
use crate::process::{Process, meshrow};

pub const VALUE: &str = "SELECT value FROM items";

fn with_value(node: Process, value: &str) -> Process {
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

fn wipe(dir: &Path) {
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
#[ignore = "needs root, to run the node as another user"]
fn another_users_program_notices_a_wipe_as_the_manual_says() {
    let answer = answer_to_another_user_after_a_wipe();
    assert!(answer.starts_with("1\n"), "{answer}");
}

/// No process of the node's user can reach such a connection once the node has stopped.
#[test]
#[ignore = "needs root, to run the node as another user"]
#[should_panic = "it still reads"]
fn known_issue_that_another_users_program_reads_a_file_that_was_wiped_while_the_node_was_down() {
    assert!(is_error(&answer_to_another_user_after_a_wipe()), "it still reads the deleted file");
}

/// Whether the program finds that its file has moved, and then what it reads.
fn answer_to_another_user_after_a_wipe() -> String {
    const NOBODY: u32 = 65534;
    let temp = tempdir().unwrap();
    fs::set_permissions(temp.path(), fs::Permissions::from_mode(0o777)).unwrap();
    let (dir, binary) = (&temp.path().join("node"), temp.path().join("meshrow"));
    // Through another process, since a file that any child of this one has open for writing cannot run.
    super::volume::run(Command::new("install").arg(BINARY).arg(&binary));
    let start = |value| {
        let mut command = Command::new(&binary);
        command.args(meshrow("node", dir, &[]).get_args()).uid(NOBODY).gid(NOBODY);
        with_value(Process::of(command), value)
    };
    let inode = || dir.join("data.db").metadata().unwrap().ino();
    let node = start("old");
    let (opened, mut program) = (inode(), Program::open_in_mode(dir, "ro"));
    let mut look = || (program.ask(&format!(".filectrl has_moved\n{VALUE}")), inode() != opened);
    assert_eq!(look(), ("0\nold".into(), false));
    drop(node);
    let node = start("restarted");
    assert_eq!(look(), ("0\nrestarted".into(), false));
    drop(node);
    wipe(dir);
    let _node = start("new");
    let (answer, has_other_inode) = look();
    assert!(has_other_inode, "{answer}");
    assert_eq!(Program::open_in_mode(dir, "ro").ask(VALUE), "new");
    answer
}

#[test]
#[should_panic = "it read a database with no tables"]
fn known_issue_that_a_joining_nodes_file_is_readable_for_a_moment() {
    let fleet = TestFleet::up(3, 1);
    let path = fleet.node("n2").unwrap().dir.join("data.db");
    let tables = || -> rusqlite::Result<u32> {
        let file = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        file.busy_timeout(Duration::ZERO)?;
        file.query_row("SELECT count(*) FROM sqlite_schema WHERE name = 'items'", [], |it| {
            it.get(0)
        })
    };
    // The moment lasts for some milliseconds, so one try may miss it.
    for _ in 0..30 {
        let has_no_table = std::thread::scope(|scope| {
            let wipe = scope.spawn(|| fleet.wipe("n2").unwrap());
            std::iter::from_fn(|| (!wipe.is_finished()).then(tables)).any(|it| it == Ok(0))
        });
        assert!(!has_no_table, "it read a database with no tables");
    }
}
