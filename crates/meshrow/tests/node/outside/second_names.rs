//! Programs that reach `data.db` without the files beside it. A hard link stands for a mount of the file alone.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tempfile::{TempDir, tempdir};

use super::Program;
use super::wipes::{VALUE, is_error, start_with};
use crate::harness::{StopOnDrop, eventually, numbers};
use crate::process::Process;

fn link_alone(dir: &Path) -> TempDir {
    let elsewhere = tempdir().unwrap();
    fs::hard_link(dir.join("data.db"), elsewhere.path().join("data.db")).unwrap();
    elsewhere
}

#[track_caller]
fn assert_refused(program: &mut Program) {
    let answer = program.ask(VALUE);
    assert!(is_error(&answer) || answer.contains("malformed"), "{answer}");
}

#[test]
fn the_file_alone_can_be_read_only_after_a_clean_stop() {
    let dir = tempdir().unwrap();
    let mut node = start_with(dir.path(), "first");
    let alone = link_alone(dir.path());
    assert_refused(&mut Program::open(alone.path()));
    assert!(node.terminate().success());
    let mut program = Program::open_in_mode(alone.path(), "ro");
    assert_eq!(program.ask(VALUE), "first");

    let mut node = Some(start_with(dir.path(), "second"));
    for _ in ["running", "killed"] {
        assert_refused(&mut program);
        assert_refused(&mut Program::open(alone.path()));
        node.take();
    }
    assert!(start_with(dir.path(), "third").terminate().success());
    assert_eq!(program.ask(VALUE), "third");
}

#[test]
fn through_checkpoints_the_file_alone_is_never_read_and_with_its_wal_always() {
    let (dir, stop) = (tempdir().unwrap(), &AtomicBool::new(false));
    let node = start_with(dir.path(), "kept");
    node.http.migrate("CREATE TABLE busy (id INTEGER PRIMARY KEY, round, pad)").ok();
    let rows = format!("{} INSERT INTO busy SELECT i, 0, zeroblob(400) FROM n", numbers(4000));
    node.http.write(&rows).ok();
    let alone = link_alone(dir.path());
    let repeat = |work: &mut dyn FnMut()| {
        while !stop.load(Relaxed) {
            work();
        }
    };
    let is_whole = |program: &mut Program| {
        assert_eq!(program.ask(".timeout 60000\nSELECT count(DISTINCT round) FROM busy"), "1");
    };
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        let [mut inside, mut outside] = [&dir, &alone].map(|it| Program::open(it.path()));
        scope.spawn(move || repeat(&mut || is_whole(&mut inside)));
        scope.spawn(move || repeat(&mut || assert_refused(&mut outside)));
        scope.spawn(|| repeat(&mut || is_whole(&mut Program::open_in_mode(dir.path(), "ro"))));
        for round in 1..=150 {
            node.http.write("UPDATE busy SET round = round + 1").ok();
            if round % 50 == 0 {
                node.http.post("/v1/compact", "").ok();
            }
        }
    });
}

#[test]
fn a_read_that_began_beside_a_stopped_node_stays_whole_after_its_start() {
    for has_wal in [true, false] {
        let dir = tempdir().unwrap();
        assert!(start_with(dir.path(), "old").terminate().success());
        if !has_wal {
            // The last connection to close deletes it.
            let mut last = Program::open(dir.path());
            last.ask(VALUE);
            last.close();
        }
        let mut program = Program::open_in_mode(dir.path(), "ro");
        program.ask("BEGIN; SELECT count(*) FROM sqlite_schema");
        let node = Process::start(dir.path(), &[]);
        if has_wal {
            node.http.await_health();
            for _ in 0..10 {
                node.http.write("UPDATE items SET value = hex(randomblob(2000000))").ok();
            }
        } else {
            eventually("it waits", || node.http.get("/v1/health").body.contains("must close it"));
        }
        assert_eq!(program.ask(&format!("{VALUE}; COMMIT")), "old");
        node.http.await_health();
        node.http.write("UPDATE items SET value = 'new'").ok();
        assert_eq!(program.ask(VALUE), "new");
    }
}
