//! Programs that run as another user than the node.

#[allow(dead_code, reason = "the example's `main` is not called here")]
#[path = "../../../../../examples/file_reader.rs"]
mod example;

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use self::example::FileReader;
use super::Program;
use super::wipes::{VALUE, is_error, wipe, with_value};
use crate::harness::{BINARY, eventually};
use crate::process::{Process, meshrow};

const NOBODY: u32 = 65534;
/// Another user in that one's group.
const PROXY: u32 = 65533;

/// Where a node runs as [`NOBODY`].
struct Home {
    temp: TempDir,
    dir: PathBuf,
}

impl Home {
    fn new() -> Self {
        let temp = tempfile::tempdir().unwrap();
        fs::set_permissions(temp.path(), Permissions::from_mode(0o777)).unwrap();
        // Through another process, since a file that any child of this one has open for writing cannot run.
        super::volume::run(Command::new("install").arg(BINARY).arg(temp.path().join("meshrow")));
        Self { dir: temp.path().join("node"), temp }
    }

    fn start_with(&self, value: &str) -> Process {
        with_value(self.start(), value)
    }

    fn start(&self) -> Process {
        let mut command = Command::new(self.temp.path().join("meshrow"));
        command.args(meshrow("node", &self.dir, &[]).get_args()).uid(NOBODY).gid(NOBODY);
        Process::of(command)
    }

    fn open_as_proxy(&self) -> Program {
        Program::open_with(Command::new("sqlite3").uid(PROXY).gid(NOBODY), &self.dir, "ro")
    }
}

#[test]
#[ignore = "needs root, to run the node as another user"]
fn a_program_of_the_nodes_group_reads_after_a_clean_stop_and_stays_current() {
    // The second is what Kubernetes's `fsGroup` gives.
    for (mode, has_wal) in [(0o750, true), (0o750, false), (0o2770, true), (0o2770, false)] {
        let home = Home::new();
        assert!(home.start_with("old").terminate().success());
        fs::set_permissions(&home.dir, Permissions::from_mode(mode)).unwrap();
        if !has_wal {
            let mut last = Program::open(&home.dir);
            last.ask(VALUE);
            last.close();
        }
        let mut proxy = home.open_as_proxy();
        assert_eq!(proxy.ask(VALUE), "old");
        assert!(home.start_with("unseen").terminate().success());
        assert_eq!(proxy.ask(VALUE), "unseen");
        let _node = home.start_with("new");
        assert_eq!(proxy.ask(VALUE), "new");
    }
}

/// Such a program makes them beside the file of an earlier release.
#[test]
#[ignore = "needs root, to run the node as another user"]
fn the_node_replaces_an_empty_wal_and_an_index_that_belong_to_another_user() {
    let home = Home::new();
    assert!(home.start_with("old").terminate().success());
    for path in ["data.db-wal", "data.db-shm"].map(|name| home.dir.join(name)) {
        fs::write(&path, "").and_then(|()| chown(&path, Some(PROXY), None)).unwrap();
    }
    let _node = home.start_with("new");
    assert_eq!(home.open_as_proxy().ask(VALUE), "new");
}

#[test]
#[ignore = "needs root, to run the node as another user"]
fn the_example_reader_follows_wipes_moves_and_repairs_that_the_node_cannot_tell_it_of() {
    let home = Home::new();
    let (dir, file) = (&home.dir, &home.dir.join("data.db"));
    let mut reader = FileReader::new(file);
    let mut read = || reader.read(|it| it.query_row(VALUE, [], |row| row.get::<_, String>(0)));
    // Closing the file in this process would drop the reader's locks.
    let shell =
        |script| super::volume::run(Command::new("sh").args(["-c", script]).current_dir(dir));
    let mishaps: [(_, &dyn Fn()); 6] = [
        ("restarted", &|| ()),
        ("wiped", &|| wipe(dir)),
        ("moved", &|| fs::rename(dir, dir.with_extension("old")).unwrap()),
        ("lost its index", &|| shell("rm data.db-shm")),
        ("damaged", &|| shell("printf damage | dd of=data.db bs=1 seek=4000 conv=notrunc")),
        ("last", &|| ()),
    ];
    assert!(read().is_err());
    for (value, mishap) in mishaps {
        let mut node = home.start_with(value);
        assert_eq!(read().as_deref(), Ok(value));
        assert!(node.terminate().success());
        mishap();
    }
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

/// The node cannot see which files that program has open.
#[test]
#[ignore = "needs root, to run the node as another user"]
fn another_users_read_through_a_hard_link_stays_whole_when_the_node_starts() {
    let (home, other) = (Home::new(), tempfile::tempdir().unwrap());
    home.start_with("old").terminate();
    fs::hard_link(home.dir.join("data.db"), other.path().join("data.db")).unwrap();
    let mut program = Program::open_in_mode(other.path(), "ro");
    program.ask("BEGIN; SELECT count(*) FROM sqlite_schema");
    let node = home.start();
    eventually("it waits", || node.http.get("/v1/health").body.contains("hard link"));
    assert_eq!(program.ask(&format!("{VALUE}; COMMIT")), "old", "the read is torn");
    let _node = with_value(node, "new");
    assert!(is_error(&program.ask(VALUE)));
}

/// Leaves a read open on the stopped node's file, which the program has mounted alone in `place`.
fn begin_read_through_mount(dir: &Path, place: &Path) -> Program {
    let script = r#"touch "$1" && mount --bind "$0" "$1" && shift && exec sqlite3 "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", script]);
    command.args([dir, place].map(|it| it.join("data.db")));
    let mut program = Program::open_with(&mut command, place, "ro");
    program.ask("BEGIN; SELECT count(*) FROM sqlite_schema");
    program
}

/// A node that sees no other process.
fn start_in_container(dir: &Path) -> Process {
    let mut command = Command::new("unshare");
    command.args(["--pid", "--kill-child", "--mount-proc", BINARY]);
    command.args(meshrow("node", dir, &[]).get_args());
    Process::of(command)
}

fn await_wait_for_read(node: &Process) {
    eventually("it waits", || {
        let health = node.http.get("/v1/health");
        assert_ne!(health.status, 200, "the read can be torn");
        health.body.contains("mounted by itself")
    });
}

#[test]
#[ignore = "needs root, to run the node as another user"]
fn another_users_read_through_a_mount_of_the_file_stays_whole_when_the_node_starts() {
    let (home, other) = (Home::new(), tempfile::tempdir().unwrap());
    home.start_with("old").terminate();
    let mut program = begin_read_through_mount(&home.dir, other.path());
    let node = home.start();
    await_wait_for_read(&node);
    assert_eq!(program.ask(&format!("{VALUE}; COMMIT")), "old", "the read is torn");
    let _node = with_value(node, "new");
    assert!(is_error(&program.ask(VALUE)));
}

/// Nothing tells that program's lock from an idle connection's.
#[test]
#[ignore = "needs root, to run the node in a container"]
#[should_panic(expected = "the read can be torn")]
fn known_issue_that_a_node_in_a_container_waits_for_no_read_through_a_mount_of_its_file() {
    let (temp, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    super::wipes::start_with(temp.path(), "old").terminate();
    let _program = begin_read_through_mount(temp.path(), other.path());
    await_wait_for_read(&start_in_container(temp.path()));
}

/// Whether the program finds that its file has moved, and then what it reads.
fn answer_to_another_user_after_a_wipe() -> String {
    let home = Home::new();
    let (dir, start) = (&home.dir, |value| home.start_with(value));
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
#[ignore = "needs root, to run the node as another user"]
fn another_users_idle_connection_delays_no_node_whose_file_has_a_hard_link() {
    let home = Home::new();
    let mut node = home.start_with("old");
    let mut program = Program::open_in_mode(&home.dir, "ro");
    assert_eq!(program.ask(VALUE), "old");
    fs::hard_link(home.dir.join("data.db"), home.temp.path().join("link.db")).unwrap();
    node.terminate();
    let _node = home.start_with("new");
    assert_eq!(program.ask(VALUE), "new");
}

/// The kernel lists no lock of a process that is outside the node's container.
#[test]
#[ignore = "needs root, to run the node in a container"]
#[should_panic(expected = "it waits for an idle connection")]
fn known_issue_that_another_containers_idle_connection_delays_a_node_whose_file_has_a_hard_link() {
    let temp = tempfile::tempdir().unwrap();
    let dir = &temp.path().join("node");
    let mut node = super::wipes::start_with(dir, "old");
    let mut program = Program::open_in_mode(dir, "ro");
    assert_eq!(program.ask(VALUE), "old");
    fs::hard_link(dir.join("data.db"), temp.path().join("link.db")).unwrap();
    node.terminate();
    let node = start_in_container(dir);
    eventually("it serves", || {
        let health = node.http.get("/v1/health");
        assert!(!health.body.contains("hard link"), "it waits for an idle connection");
        health.status == 200
    });
}
