//! Disks that are full, unreadable or damaged.

mod shortages;
mod slow_syncs;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;

use crate::harness::{ITEMS, StopOnDrop, TestFleet, eventually, numbers};
use crate::process::{Process, meshrow};

const ROWS: u64 = 20_000;

fn fill() -> String {
    format!("{} INSERT INTO items SELECT i, randomblob(200) FROM n", numbers(ROWS))
}

/// Leaves a directory whose node had [`ROWS`] rows when it got `signal`.
fn run_until(dir: &Path, signal: Signal) {
    let mut node = Process::start(dir, &[]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    node.http.write(&fill()).ok();
    kill_process(node.pid(), signal).unwrap();
    node.child.wait().unwrap();
}

/// Not one byte can be written to any file.
fn start_on_a_full_disk(dir: &Path) -> Process {
    let (node, mut shell) = (meshrow("node", dir, &[]), Command::new("sh"));
    shell.args(["-c", r#"ulimit -S -f 0 && exec "$@""#, "sh"]);
    shell.arg(node.get_program()).args(node.get_args());
    Process::of(shell)
}

#[test]
fn a_node_that_starts_on_a_full_disk_answers_reads_and_takes_writes_once_there_is_room() {
    for signal in [Signal::KILL, Signal::TERM] {
        let dir = tempfile::tempdir().unwrap();
        run_until(dir.path(), signal);
        let node = start_on_a_full_disk(dir.path());
        let http = &node.http;
        eventually("it answers", || http.query("", "SELECT 1").status == 200);
        assert_eq!((http.count(), &http.status()["state"]), (ROWS, &json!("read_only")));
        assert_eq!(http.rows("SELECT self, alive FROM meshrow_members"), json!([[1, null]]));
        http.write("INSERT INTO items VALUES (0, 0)").refused(503, "not_ready", "does not take");

        prlimit(Some(node.pid()), Resource::Fsize, Rlimit { current: None, maximum: None })
            .unwrap();
        http.await_health();
        http.write("INSERT INTO items VALUES (0, 0)").ok();
        assert_eq!(http.count(), ROWS + 1);
    }
}

#[test]
fn a_node_that_was_killed_before_a_commit_answers_on_a_full_disk_unless_that_was_of_rows() {
    for has_rows in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        run_until(dir.path(), Signal::TERM);
        let files = ["data.db", "data.db-wal", "data.db-shm"].map(|it| dir.path().join(it));
        let before = files.clone().map(|file| fs::read(file).ok());
        let node = Process::start(dir.path(), &[]);
        node.http.await_health();
        if has_rows {
            node.http.write("DELETE FROM items").ok();
        }
        drop(node);
        // Only the log has what that run did.
        for patch in fs::read_dir(dir.path().join("data.db-patches")).unwrap() {
            fs::remove_file(patch.unwrap().path()).unwrap();
        }
        for (file, bytes) in files.iter().zip(before) {
            _ = bytes.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes));
        }
        let node = start_on_a_full_disk(dir.path());
        eventually("it says why", || node.http.get("/v1/health").body.contains("does not take"));
        if has_rows {
            node.http.query("", "SELECT 1").refused(503, "not_ready", "data.db lacks");
        } else {
            eventually("it answers", || node.http.query("", "SELECT 1").status == 200);
            assert_eq!(node.http.count(), ROWS);
        }
    }
}

#[test]
fn a_member_with_peers_that_starts_on_a_full_disk_answers_nothing() {
    let fleet = TestFleet::up(2, 1);
    let token = fleet.n(0).write("INSERT INTO items VALUES (1, 'revoked')").token();
    fleet.n(1).rows_after(&token, "SELECT 1");
    fleet.stop("n1").unwrap();
    fleet.n(0).write("DELETE FROM items").ok();
    let dir = fleet.node("n1").unwrap().dir;
    fs::copy(fleet.dir().join("secret"), dir.join("secret")).unwrap();
    let node = start_on_a_full_disk(&dir);
    eventually("it says why", || node.http.get("/v1/health").body.contains("does not take"));
    node.http.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
}

#[test]
fn a_copied_directory_on_a_full_disk_answers_nothing() {
    let dir = tempfile::tempdir().unwrap();
    run_until(dir.path(), Signal::TERM);
    let (file, copy) = (dir.path().join("identity"), dir.path().join("copy"));
    fs::copy(&file, &copy).and_then(|_| fs::rename(&copy, &file)).unwrap();
    let node = start_on_a_full_disk(dir.path());
    eventually("it says why", || node.http.get("/v1/health").body.contains("copied"));
    node.http.query("", "SELECT 1").refused(503, "not_ready", "copied");
}

#[test]
fn a_large_sort_overflows_into_the_data_directory() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &[]);
    node.http.await_health();
    // The files have no names, so they show only while they are open.
    let (open_files, tmp) = (format!("/proc/{}/fd", node.child.id()), dir.path().join("tmp"));
    let is_in_tmp = |fd: fs::DirEntry| fd.path().read_link().is_ok_and(|to| to.starts_with(&tmp));
    let http = node.http.clone();
    let sort =
        format!("{} SELECT i FROM n ORDER BY -i LIMIT -1 OFFSET 9999999", numbers(10_000_000));
    std::thread::spawn(move || http.query("", &sort));
    eventually("its file is there", || fs::read_dir(&open_files).unwrap().flatten().any(is_in_tmp));
}

#[test]
fn a_page_that_recovery_cannot_read_ends_the_node_with_the_files_name() {
    let dir = tempfile::tempdir().unwrap();
    run_until(dir.path(), Signal::TERM);
    // The hole takes no room, and keeps recovery reading until the file is cut short under it.
    let file = File::options().write(true).open(dir.path().join("data.db")).unwrap();
    file.set_len(32 << 30).unwrap();
    let mut node = Process::start(dir.path(), &[]);
    eventually("it reads the file", || {
        let threads = fs::read_dir(format!("/proc/{}/task", node.child.id())).unwrap().flatten();
        threads.flat_map(|it| fs::read(it.path().join("comm"))).any(|name| name == b"scan\n")
    });
    file.set_len(1 << 20).unwrap();
    eventually("it ends", || node.child.try_wait().unwrap().is_some());
    assert_eq!(node.child.wait().unwrap().code(), Some(74));
    let log = node.log.take().unwrap().join().unwrap();
    assert!(log.contains("data.db at byte") && log.contains("move the data directory"), "{log}");
}

#[test]
fn a_node_that_cannot_read_a_page_names_the_file_and_repairs_itself() {
    let fleet = TestFleet::up(2, 1);
    let (node, sql) = (fleet.n(1), "SELECT total(length(value)) FROM items");
    let whole = node.rows_after(&fleet.n(0).write(&fill()).token(), sql);
    fleet.stop("n1").and_then(|_| fleet.start("n1")).unwrap();
    node.await_health();
    let (before, place) = (node.status(), fleet.node("n1").unwrap());
    // A mapped page past the file's end faults just as one on a bad sector does.
    let file = File::options().write(true).open(place.dir.join("data.db")).unwrap();
    file.set_len(1 << 20).unwrap();
    assert_ne!(node.query("", sql).status, 200);
    eventually("it answers again", || node.query("", sql).status == 200);
    assert_eq!(node.rows(sql), whole);
    assert!(["pid", "member"].iter().all(|key| node.status()[key] == before[key]));
    let log = fs::read_to_string(place.log).unwrap();
    assert!(log.contains("cannot read") && log.contains("data.db at byte"), "{log}");
}

#[test]
fn while_a_damaged_file_is_set_aside_a_read_gets_its_answer_or_not_ready() {
    let fleet = TestFleet::up(2, 1);
    let node = fleet.n(1);
    node.rows_after(&fleet.n(0).write(&fill()).token(), "SELECT 1");
    let path = Path::new(node.status()["db_path"].as_str().unwrap()).to_owned();
    fleet.stop("n1").and_then(|_| fleet.start("n1")).unwrap();
    node.await_health();

    let stop = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        // More readers than there are idle connections, so that new ones keep being opened.
        for _ in 0..24 {
            scope.spawn(|| {
                let slow =
                    format!("{} SELECT id FROM items, n WHERE id = 1 AND i = 1", numbers(9999));
                while !stop.load(Relaxed) {
                    let reply = node.query("", &slow);
                    match reply.status {
                        200 => assert_eq!(reply.rows(), json!([[1]])),
                        _ => _ = reply.refused(503, "not_ready", ""),
                    }
                }
            });
        }
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[7; 1 << 18], 2 << 20).unwrap();
        assert_ne!(node.write("UPDATE items SET value = 0").status, 200);
        eventually("it is set aside", || path.with_file_name("set-aside").exists());
        node.await_health();
    });
    assert_eq!(node.count(), ROWS);
}
