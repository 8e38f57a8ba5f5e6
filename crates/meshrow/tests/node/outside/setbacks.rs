//! Faults after which the file is older than what the node has shown or acknowledged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::json;
use tempfile::tempdir;

use super::Program;
use super::volume::{Volume, run, write_back};
use crate::damage::write_until_the_log_is_cut;
use crate::harness::{BINARY, ITEMS, eventually, numbers};
use crate::process::Process;

fn start(dir: &Path) -> Process {
    let node = Process::start(dir, &[]);
    node.http.await_health();
    node.http.migrate(&ITEMS.replace("TABLE", "TABLE IF NOT EXISTS")).ok();
    node
}

/// Overwrites bytes that are this far from the last copy of `mark`.
pub fn spoil(path: &Path, mark: &[u8], offset: usize, bytes: &[u8]) {
    let at = fs::read(path).unwrap().windows(mark.len()).rposition(|it| it == mark).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, (at + offset) as u64).unwrap();
}

#[test]
fn an_open_connection_gets_errors_and_no_older_state_while_a_damaged_wal_is_repaired() {
    const WAL_MAGIC: &[u8] = b"\x37\x7f\x06\x82\x00\x2d\xe2\x18";
    for mark in [b"the flipped value", WAL_MAGIC] {
        let (dir, sql) = (tempdir().unwrap(), "SELECT group_concat(id) FROM items");
        let mut node = start(dir.path());
        node.http.write("INSERT INTO items VALUES (1, 'revoked'), (2, 0)").ok();
        node.terminate();
        let node = start(dir.path());
        node.http.write("UPDATE items SET value = 'the flipped value' WHERE id = 2").ok();
        node.http.write("DELETE FROM items WHERE id = 1").ok();
        let mut program = Program::open_in_mode(dir.path(), "ro");
        assert_eq!(program.ask(sql), "2");
        drop(node);
        spoil(&dir.path().join("data.db-wal"), mark, 1, b"?");

        // The first step of a start, so that the test need not race the replay.
        meshrow_store::Database::open(&dir.path().join("data.db")).unwrap().close().unwrap();
        let answer = program.ask(sql);
        assert!(answer.contains("not a database"), "{answer}");
        let _node = start(dir.path());
        eventually("it reads again", || program.ask(sql) == "2");
    }
}

#[test]
fn a_subscription_ends_and_shows_no_older_state_while_a_damaged_wal_is_repaired() {
    let dir = tempdir().unwrap();
    let node = start(dir.path());
    let http = &node.http;
    http.migrate("CREATE TABLE other (id INTEGER PRIMARY KEY, value)").ok();
    http.write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(3000))).ok();
    // On a slow machine the writes take more frames, and no checkpoint may take this one from the WAL.
    let mut reader = Program::open_in_mode(dir.path(), "ro");
    assert_eq!(reader.ask("BEGIN; SELECT count(*) FROM other"), "0");
    http.write("INSERT INTO other VALUES (1, 'the flipped value')").ok();
    for _ in 0..40 {
        http.post("/v1/transactions", json!(vec!["UPDATE items SET value = value + 1"; 15])).ok();
    }
    // Each reads the clock, so it runs again every second, and they take turns.
    let follow = |n| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        let sql = format!("SELECT max(value), {n} FROM items WHERE unixepoch() > 0");
        crate::live::open(http, "/v1/subscriptions", Some(&sql)).1
    };
    let streams: Vec<_> = (0..3).map(follow).collect();
    spoil(&dir.path().join("data.db-wal"), b"the flipped value", 1, b"?");
    reader.close();
    assert_ne!(http.query("", "SELECT * FROM other").status, 200);
    for events in streams {
        let events: Vec<_> = events.collect();
        assert!(events.iter().all(|event| event.get("change").is_none()), "{events:?}");
        // Not only once the directory is open again.
        let error = events.last().unwrap()["error"].as_str().unwrap();
        assert!(error.contains("checksum") || error.contains("directory again"), "{error}");
    }
    http.await_health();
    assert_eq!(follow(0).nth(1).unwrap()["row"][1], json!([600, 0]));
}

/// Leaves a change to many pages in the WAL, a log that cannot rebuild the file, and a program that
/// syncs nothing.
fn kill_beside_a_reader(dir: &Path) -> Program {
    let mut node = start(dir);
    write_until_the_log_is_cut(&node.http, dir);
    node.http
        .write(&format!("{} INSERT INTO items SELECT i, zeroblob(300) FROM n", numbers(5000)))
        .ok();
    node.terminate();
    let (node, mut program) = (start(dir), Program::open(dir));
    assert_eq!(program.ask("PRAGMA synchronous = OFF; SELECT count(*) FROM items"), "5001");
    node.http.write("UPDATE items SET value = printf('%300d', 1)").ok();
    drop(node);
    program
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_fleet_of_one_outlives_a_kill_an_unsynced_checkpoint_by_a_reader_and_a_power_cut() {
    let temp = tempdir().unwrap();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    let mut program = kill_beside_a_reader(dir);
    eventually("it checkpoints", || program.ask("PRAGMA wal_checkpoint").starts_with("0|"));
    program.close();
    write_back(&dir.join("data.db"), 0.5, &mut fastrand::Rng::with_seed(1));
    File::open(dir).unwrap().sync_all().unwrap();
    volume.cut_power();
    volume.remount();

    let node = start(dir);
    assert_eq!(node.http.rows("SELECT sum(value + 0) FROM items"), json!([[5001]]));
    assert!(!dir.join("set-aside").exists());
}

#[test]
fn a_fleet_of_one_outlives_a_kill_a_reader_that_truncates_the_wal_with_no_sync_and_a_power_cut() {
    let temp = tempdir().unwrap();
    let (dir, file) = (temp.path(), temp.path().join("data.db"));
    let (mut program, synced) = (kill_beside_a_reader(dir), fs::read(&file).unwrap());
    eventually("it checkpoints", || program.ask("PRAGMA wal_checkpoint(TRUNCATE)") == "0|0|0");
    program.close();
    // A power cut loses every other block that the checkpoint wrote.
    let file = File::options().write(true).open(file).unwrap();
    for (at, block) in (0..).step_by(4096).zip(synced.chunks(4096)).step_by(2) {
        file.write_all_at(block, at).unwrap();
    }

    let node = Process::start(dir, &[]);
    eventually("it answers", || {
        let health = node.http.get("/v1/health");
        assert!(!health.body.contains("were damaged"), "the file is ruined");
        health.status == 200
    });
    assert_eq!(node.http.rows("SELECT sum(value + 0) FROM items"), json!([[5001]]));
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_last_batch_that_is_damaged_after_a_power_cut_is_not_dropped_in_silence() {
    let temp = tempdir().unwrap();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    start(dir).terminate();
    let node = start(dir);
    let value = format!("the value{}", ".".repeat(20_000));
    node.http.write(&format!("INSERT INTO items VALUES (1, '{value}')")).ok();
    volume.cut_power();
    drop(node);
    volume.remount();
    let segment = dir.join("log/0000000000000000.log");
    let at = fs::read(&segment).unwrap().windows(9).position(|it| it == b"the value").unwrap();
    File::options().write(true).open(segment).unwrap().write_all_at(&[0; 8192], at as u64).unwrap();

    // On a slow machine the node has had time to note the write elsewhere.
    let node = Process::start(dir, &[]);
    eventually("it has the row, or says that it may not", || {
        let (status, health) = (node.http.get("/v1/status").body, node.http.get("/v1/health"));
        status.contains("may be lost even if they were acknowledged")
            || health.body.contains("damaged")
            || health.status == 200 && node.http.count() == 1
    });
}

#[test]
fn an_empty_disk_is_hidden_from_other_programs_until_its_node_answers() {
    let (first, dir, secret) =
        (tempdir().unwrap(), tempdir().unwrap(), "--secret=0123456789abcdef");
    assert!(crate::process::meshrow("init", first.path(), &[secret]).status().unwrap().success());
    let seed = Process::start(first.path(), &[secret]);
    seed.http.await_health();
    seed.http.migrate(ITEMS).ok();
    let signal = |signal| rustix::process::kill_process(seed.pid(), signal).unwrap();
    signal(rustix::process::Signal::STOP);
    let node = Process::start(dir.path(), &[secret, "--seed", &seed.peer]);
    eventually("it has opened its directory", || dir.path().join("identity").exists());
    let (mut program, sql) = (Program::open(dir.path()), "SELECT count(*) FROM items");
    let answer = program.ask(sql);
    assert!(answer.contains("not a database"), "{answer}");
    signal(rustix::process::Signal::CONT);
    node.http.await_health();
    eventually("it reads", || program.ask(sql) == "0");
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_directory_that_was_copied_without_a_sync_is_whole_after_a_start_and_a_power_cut() {
    let (temp, original) = (tempdir().unwrap(), tempdir().unwrap());
    let mut node = start(original.path());
    for id in 0..4 {
        node.http.write(&format!("INSERT INTO items VALUES ({id}, randomblob(9000000))")).ok();
    }
    node.terminate();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    run(Command::new("cp").arg("-a").args([original.path(), dir]));
    let copied = fs::read(dir.join("identity")).unwrap();
    let node = Process::start(dir, &[]);
    eventually("it has opened the copy", || fs::read(dir.join("identity")).unwrap() != copied);
    let files = || {
        let log = fs::read_dir(dir.join("log")).unwrap().map(|it| it.unwrap().path());
        let mut paths: Vec<_> = log.filter(|it| it.extension() == Some("log".as_ref())).collect();
        paths.sort();
        // The newest segment is still being written.
        *paths.last_mut().unwrap() = dir.join("key");
        paths.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>()
    };
    let before = files();
    assert!(before.len() > 1);
    volume.cut_power();
    drop(node);
    volume.remount();
    assert!(files() == before, "the power cut took part of the copy");
}

#[test]
#[ignore = "needs strace"]
fn a_sync_that_fails_during_a_backup_leaves_the_file_sound() {
    let temp = tempdir().unwrap();
    let (dir, trace) = (&temp.path().join("node"), temp.path().join("trace"));
    let mut node = start(dir);
    write_until_the_log_is_cut(&node.http, dir);
    node.terminate();
    let mut node = start(dir);
    let back_up = || {
        let mut command = Command::new(BINARY);
        command.args(["backup", "--overwrite", "--url", &node.http.url]);
        command.arg(temp.path().join("saved.db")).status().unwrap().success()
    };
    assert!(back_up());
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO:when=1", "-p"]);
    strace.arg(node.child.id().to_string()).arg("-P").arg(dir.join("data.db-patches/1"));
    let mut strace = strace.arg("-o").arg(&trace).stderr(Stdio::null()).spawn().unwrap();
    eventually("a sync has failed", || {
        back_up();
        fs::read_to_string(&trace).is_ok_and(|it| it.contains("INJECTED"))
    });
    let tracer = rustix::process::Pid::from_child(&strace);
    rustix::process::kill_process(tracer, rustix::process::Signal::TERM).unwrap();
    strace.wait().unwrap();

    let rows = format!("{} REPLACE INTO items SELECT i, randomblob(500) FROM n", numbers(20_000));
    eventually("it takes writes", || node.http.write(&rows).status == 200);
    node.terminate();
    let node = Process::start(dir, &[]);
    eventually("it answers", || {
        let health = node.http.get("/v1/health");
        assert!(!health.body.contains("were damaged"), "{}", health.body);
        health.status == 200
    });
    assert_eq!(node.http.count(), 20_001);
}
