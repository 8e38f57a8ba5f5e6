//! Each way in which another program once did harm, or was misled.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;
use tempfile::tempdir;

use super::Program;
use super::volume::{Volume, keep_cached, run, unmount};
use crate::harness::{ITEMS, StopOnDrop, TestFleet, eventually, numbers};
use crate::process::{Process, meshrow};

const STATE: &str = "SELECT count(*), count(DISTINCT id), total(value) FROM items";

fn start(dir: &Path) -> Process {
    let node = Process::start(dir, &[]);
    node.http.await_health();
    node
}

/// A node with 50,000 rows and free pages, all of which were synced before this run.
fn filled(dir: &Path) -> Process {
    let mut node = start(dir);
    node.http.migrate("CREATE TABLE items (id INTEGER PRIMARY KEY, value, pad)").ok();
    let rows = "SELECT i, 0, randomblob(100) FROM n";
    node.http.write(&format!("{} INSERT INTO items {rows}", numbers(60_000))).ok();
    node.http.write("DELETE FROM items WHERE id > 50000").ok();
    assert!(node.terminate().success());
    start(dir)
}

/// Makes small updates and inserts through several checkpoints, and gives the [`STATE`] after them.
fn churn(node: &Process) -> &'static str {
    for i in 1..=250 {
        let update =
            format!("UPDATE items SET value = value + 1 WHERE id % 500 = {i} AND id <= 50000");
        let insert = format!("INSERT INTO items VALUES (-{i}, 0, randomblob(3000))");
        node.http.post("/v1/transactions", json!([update, insert])).ok();
    }
    "50250|50250|25000.0"
}

#[track_caller]
fn assert_whole(dir: &Path, node: &Process, state: &str) {
    assert!(!dir.join("set-aside").exists());
    assert_eq!(node.http.members().len(), 1);
    let mut program = Program::open(dir);
    assert_eq!(program.ask(STATE), state);
    assert_eq!(program.ask("PRAGMA integrity_check"), "ok");
    node.http.write("UPDATE items SET pad = 1 WHERE id = 1").ok();
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn after_a_power_cut_a_program_gets_an_error_and_then_the_last_state() {
    let temp = tempdir().unwrap();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    let node = filled(dir);
    let state = churn(&node);
    // The log is on the disk, and the file's pages are not.
    fs::File::open(dir.join("data.db-wal")).unwrap().sync_all().unwrap();
    churn_once_more(&node);
    volume.cut_power();
    drop(node);
    volume.remount();

    let mut programs = ["rw", "ro"].map(|mode| Program::open_in_mode(dir, mode));
    for program in &mut programs {
        let answer = program.ask(STATE);
        assert!(answer.contains("disk I/O error"), "{answer}");
    }
    let ([closing, mut staying], mut node) = (programs, Process::start(dir, &[]));
    closing.close();
    eventually("it is let in", || {
        let answer =
            staying.ask(&format!("{STATE} WHERE (SELECT pad FROM items WHERE id = 2) = 2"));
        assert!(answer == state || answer.contains("disk I/O error"), "{answer}");
        answer == state
    });
    node.http.await_health();
    assert_whole(dir, &node, state);
    assert!(node.terminate().success());
    assert!(node.log.take().unwrap().join().unwrap().contains("mended"));
}

fn churn_once_more(node: &Process) {
    node.http.write("UPDATE items SET pad = 2 WHERE id = 2").ok();
}

#[test]
fn after_a_kill_a_connection_may_checkpoint_and_close_and_a_new_one_gets_an_error() {
    let modes = ["PASSIVE", "RESTART", "TRUNCATE"].map(|it| format!("PRAGMA wal_checkpoint({it})"));
    for (sql, closes) in modes.iter().map(|sql| (&**sql, false)).chain([("PRAGMA optimize", true)])
    {
        let dir = &tempdir().unwrap();
        let (node, mut earlier) = (filled(dir.path()), Program::open(dir.path()));
        let state = churn(&node);
        assert_eq!(earlier.ask(STATE), state);
        drop(node);
        let answer = Program::open(dir.path()).ask(sql);
        assert!(answer.contains("disk I/O error"), "{answer}");

        let answer = earlier.ask(sql);
        assert!(closes || answer.starts_with("0|"), "{answer}");
        assert_eq!(earlier.ask(STATE), state);
        let mut earlier = Some(earlier);
        earlier.take_if(|_| closes).into_iter().for_each(Program::close);
        let node = start(dir.path());
        assert_whole(dir.path(), &node, state);
        if let Some(mut earlier) = earlier {
            assert_eq!(earlier.ask("SELECT pad FROM items WHERE id = 1"), "1");
        }
    }
}

#[test]
fn a_checkpoint_or_a_write_beside_a_running_node_is_refused_at_once() {
    let dir = tempdir().unwrap();
    let (node, mut program) = (start(dir.path()), Program::open(dir.path()));
    node.http.migrate(ITEMS).ok();
    // If it were to wait for a lock, the test would never end.
    program.ask("PRAGMA busy_timeout = 2000000000");
    for (id, mode) in (1..).zip(["PASSIVE", "FULL", "RESTART", "TRUNCATE"]) {
        node.http.write(&format!("INSERT INTO items VALUES ({id}, 0)")).ok();
        assert_eq!(program.ask(&format!("PRAGMA wal_checkpoint({mode})")), "1|-1|-1");
    }
    for sql in ["BEGIN IMMEDIATE", "DELETE FROM items", "ANALYZE", "VACUUM"] {
        program.ask(sql);
        node.http.write("UPDATE items SET value = value + 1").ok();
    }
    assert_eq!(program.ask("ROLLBACK"), "");
    assert_eq!(program.ask(STATE), "4|4|16.0");
}

#[test]
fn the_warning_of_a_held_read_ends_with_the_read_though_nothing_more_is_written() {
    let dir = tempdir().unwrap();
    let (node, mut program) = (start(dir.path()), Program::open(dir.path()));
    node.http.migrate(ITEMS).ok();
    program.ask("BEGIN; SELECT count(*) FROM items");
    (0..25).for_each(|_| {
        drop(node.http.write("REPLACE INTO items VALUES (1, randomblob(1000000))").ok())
    });
    let warns = || node.http.status()["warnings"].to_string().contains("has been open");
    eventually("it warns", || {
        node.http.write("REPLACE INTO items VALUES (2, 0)").status == 200 && warns()
    });
    program.close();
    eventually("the warning ends", || !warns());
}

#[test]
fn a_program_may_create_and_analyse_the_file_before_the_node_first_starts() {
    for sql in ["SELECT 1 FROM sqlite_schema", "ANALYZE", "PRAGMA journal_mode = WAL; ANALYZE"] {
        let dir = tempdir().unwrap();
        let mut program = Program::open_in_mode(dir.path(), "rwc");
        program.ask(sql);
        let node = start(dir.path());
        node.http.migrate(ITEMS).ok();
        let state = "SELECT page_size, (SELECT count(*) FROM items) FROM pragma_page_size";
        assert_eq!(Program::open(dir.path()).ask(state), "2048|0", "{sql}");
        // A file with other pages could take no snapshot, and so had to be replaced.
        let answer = program.ask(state);
        assert_eq!(answer == "2048|0", sql.starts_with("SELECT"), "{sql}: {answer}");
    }
}

/// With statistics SQLite chooses the other index, and so another first row.
fn with_two_indexes(dir: &Path) -> (Process, &'static str) {
    let node = start(dir);
    let indexes = "CREATE INDEX by_b ON t (b); CREATE INDEX by_a ON t (a)";
    node.http.migrate(&format!("CREATE TABLE t (k INTEGER PRIMARY KEY, a, b); {indexes}")).ok();
    node.http.write(&format!("{} INSERT INTO t SELECT i, i % 2, -i FROM n", numbers(5000))).ok();
    (node, "SELECT k FROM t WHERE a = 0 AND b > -100 AND b < 0 LIMIT 1")
}

#[test]
fn no_program_can_change_the_plans_of_a_stopped_node() {
    let dir = tempdir().unwrap();
    let (mut node, query) = with_two_indexes(dir.path());
    let first = node.http.rows(query);
    assert!(node.terminate().success());
    let mut program = Program::open(dir.path());
    assert_eq!(program.ask(query), first[0][0].to_string());
    program.ask("PRAGMA optimize");
    for sql in ["ANALYZE", "DELETE FROM t", "VACUUM", "PRAGMA journal_mode = DELETE"] {
        let answer = program.ask(sql);
        assert!(answer.contains("readonly"), "{sql}: {answer}");
    }
    program.close();
    assert_eq!(start(dir.path()).http.rows(query), first);
}

#[test]
fn statistics_in_a_file_that_had_no_imprint_are_dropped() {
    let dir = tempdir().unwrap();
    let (mut node, query) = with_two_indexes(dir.path());
    let first = node.http.rows(query);
    assert!(node.terminate().success());
    meshrow_store::remove_imprint(&dir.path().join("data.db")).unwrap();
    assert_ne!(
        Program::open(dir.path()).ask(&format!("ANALYZE; {query}")),
        first[0][0].to_string()
    );
    let node = start(dir.path());
    assert_eq!(node.http.rows(query), first);
    assert_eq!(Program::open(dir.path()).ask(query), first[0][0].to_string());
    // The writer plans alike.
    node.http.write(&format!("UPDATE t SET b = 7 WHERE k = ({query})")).ok();
    assert_eq!(node.http.rows("SELECT k FROM t WHERE b = 7"), first);
}

#[test]
fn the_manuals_way_to_copy_the_file_ends_under_writes_and_can_found_a_fleet() {
    let (dir, copy, stop) = (tempdir().unwrap(), tempdir().unwrap(), AtomicBool::new(false));
    let node = filled(dir.path());
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                node.http.write("UPDATE items SET value = value + id - 2 WHERE id IN (1, 3)").ok();
            }
        });
        let sql = format!("VACUUM INTO '{}/data.db'", copy.path().display());
        assert_eq!(Program::open_in_mode(dir.path(), "ro").ask(&sql), "");
    });
    let answer =
        Program::open(copy.path()).ask(&format!("DELETE FROM items WHERE id = 9; {STATE}"));
    assert_eq!(answer, "49999|49999|0.0");
    run(&mut meshrow("init", copy.path(), &["--from-existing"]));
    assert_whole(copy.path(), &start(copy.path()), "49999|49999|0.0");
}

/// A known issue of SQLite 3.40, which is the machine's own on Debian 12.
#[test]
#[should_panic(expected = "values were supplied")]
fn known_issue_that_an_old_sqlite_cannot_vacuum_a_table_with_a_check_and_a_generated_column() {
    let (dir, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let node = start(dir.path());
    let table = "CREATE TABLE t (id PRIMARY KEY, up BOOLEAN, next AS (id + 1))";
    node.http.post("/v1/migrations", serde_json::json!([table])).ok();
    let sql = format!("VACUUM INTO '{}/data.db'", copy.path().display());
    assert_eq!(Program::open(dir.path()).ask(&sql), "");
}

/// SQLite 3.40 cannot do this to a file that it may only read.
#[test]
fn a_backup_gives_a_writable_copy_of_a_table_with_a_check_and_a_generated_column() {
    let (dir, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let node = start(dir.path());
    let table = "CREATE TABLE t (id PRIMARY KEY, up BOOLEAN, next AS (id + 1))";
    node.http.post("/v1/migrations", serde_json::json!([table])).ok();
    node.http.write("INSERT INTO t VALUES (1, 1)").ok();
    let mut backup = std::process::Command::new(crate::harness::BINARY);
    run(backup.arg("backup").arg(copy.path().join("data.db")).args(["--url", &node.http.url]));
    let plain = tempdir().unwrap();
    let sql = format!("VACUUM INTO '{}/data.db'", plain.path().display());
    assert_eq!(Program::open(copy.path()).ask(&sql), "");
    assert_eq!(Program::open(plain.path()).ask("UPDATE t SET id = 2; SELECT next FROM t"), "3");
}

/// SQLite's `.backup` starts again after each commit that it sees, and in a read it sees none.
#[test]
fn sqlites_own_backup_ends_under_writes_inside_a_read_and_is_whole() {
    let (dir, copy, stop) = (tempdir().unwrap(), tempdir().unwrap(), AtomicBool::new(false));
    let node = filled(dir.path());
    let write =
        || node.http.write("UPDATE items SET value = value + id - 25000 WHERE id IN (1, 49999)");
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                write().ok();
            }
        });
        let mut program = Program::open_in_mode(dir.path(), "ro");
        let before = program.ask("BEGIN; SELECT value FROM items WHERE id = 1");
        write().ok();
        let backup = format!(".backup '{}/data.db'\nCOMMIT", copy.path().display());
        assert_eq!(program.ask(&backup), "");
        assert_eq!(Program::open(copy.path()).ask("SELECT value FROM items WHERE id = 1"), before);
    });
    run(&mut meshrow("init", copy.path(), &["--from-existing"]));
    assert_whole(copy.path(), &start(copy.path()), "50000|50000|0.0");
}

#[test]
fn a_connection_fails_once_its_file_is_set_aside_and_the_inode_shows_a_wipe() {
    let fleet = TestFleet::up(3, 1);
    let (dir, peer) = (&fleet.node("n2").unwrap().dir, fleet.n(0));
    let write = |id| {
        let token = peer.write(&format!("INSERT INTO items VALUES ({id}, 0)")).token();
        eventually("it has it", || {
            fleet.n(2).query(&format!("after={token}"), STATE).status == 200
        });
    };
    write(1);
    let mut program = Program::open(dir);
    assert_eq!(program.ask(STATE), "1|1|0.0");
    fleet.stop("n2").unwrap();
    let file = fs::File::options().write(true).open(dir.join("data.db")).unwrap();
    file.write_all_at(b"damage", 4000).unwrap();
    drop(file);
    fleet.start("n2").unwrap();
    write(2);
    let answer = program.ask(STATE);
    assert!(answer.contains("unable to open"), "{answer}");
    program.close();

    let inode = || dir.join("data.db").metadata().unwrap().ino();
    let (opened, mut program) = (inode(), Program::open(dir));
    assert_eq!(program.ask(STATE), "2|2|0.0");
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    assert_eq!(inode(), opened);
    fleet.wipe("n2").unwrap();
    write(3);
    assert_ne!(inode(), opened);
    // Closing the old file must not touch the new one's log.
    program.close();
    assert_eq!(Program::open(dir).ask(STATE), "3|3|0.0");
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_sync_that_fails_at_a_stop_is_reported_and_not_forgotten() {
    outlives_a_failed_sync(keep_cached);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn pages_that_a_sync_could_not_write_are_mended_once_the_kernel_has_dropped_them() {
    for from in [0, 20 << 20] {
        outlives_a_failed_sync(|file| {
            rustix::fs::fadvise(file, from, None, rustix::fs::Advice::DontNeed).unwrap();
        });
    }
}

#[test]
#[ignore = "needs root, to mount a disk"]
#[should_panic(expected = "it cannot start")]
fn known_issue_that_a_node_cannot_start_if_the_disk_never_took_the_end_of_its_wal() {
    // The kernel may happen to write the WAL back before the pool is full.
    (0..3).for_each(|_| starts_without_what_the_disk_never_took());
}

fn starts_without_what_the_disk_never_took() {
    let pool = tempdir().unwrap();
    super::volume::keep_mounts_private();
    run(Command::new("mount").args(["-t", "tmpfs", "-osize=1100m", "none"]).arg(pool.path()));
    let volume = Volume::new(pool.path());
    // Only files' new blocks then lack room in the pool, and not the file system's own.
    run(Command::new("fallocate").arg("-l1G").arg(pool.path().join("image")));
    run(Command::new("fstrim").arg(&volume.path));
    let dir = &volume.path.join("node");
    let mut node = start(dir);
    node.http.migrate("CREATE TABLE items (id INTEGER PRIMARY KEY, value, pad)").ok();
    for id in 1..=40 {
        node.http.write(&format!("INSERT INTO items VALUES ({id}, 1, randomblob(9000))")).ok();
        if id == 10 {
            run(Command::new("sync").arg("-f").arg(dir));
        }
    }
    let filler = fs::File::create(pool.path().join("filler")).unwrap();
    let fill =
        |at, len| rustix::fs::fallocate(&filler, rustix::fs::FallocateFlags::empty(), at, len);
    for step in [16 << 20, 4 << 10] {
        while fill(filler.metadata().unwrap().len(), step).is_ok() {}
    }
    assert!(!node.terminate().success());
    let each_file = |command: &[&str]| {
        run(Command::new("find").arg(dir).args(["-type", "f", "-exec"]).args(command).arg(";"));
    };
    each_file(&["sync", "{}"]);
    filler.set_len(0).unwrap();
    each_file(&["dd", "if={}", "iflag=nocache", "count=0"]);

    let (mut node, mut exit) = (Process::start(dir, &[]), None);
    eventually("it starts or ends", || {
        exit = node.child.try_wait().unwrap();
        exit.is_some() || ureq::get(format!("{}/v1/health", node.http.url)).call().is_ok()
    });
    drop(node);
    volume.remount();
    assert_whole(dir, &start(dir), "40|40|40.0");
    drop(volume);
    unmount(pool.path());
    assert_eq!(exit, None, "it cannot start until the disk is mounted again");
}

/// `settle_cache` decides what the kernel keeps of the pages that the disk did not take.
fn outlives_a_failed_sync<T>(settle_cache: impl Fn(&fs::File) -> T) {
    let pool = tempdir().unwrap();
    super::volume::keep_mounts_private();
    // It holds the whole volume, so only the sync that the test chooses can fail.
    run(Command::new("mount").args(["-t", "tmpfs", "-osize=1100m", "none"]).arg(pool.path()));
    let volume = Volume::new(pool.path());
    let dir = &volume.path.join("node");
    let mut node = filled(dir);
    let state = churn(&node);
    let grow = "INSERT INTO more SELECT i, randomblob(1000) FROM n";
    node.http.migrate("CREATE TABLE more (id INTEGER PRIMARY KEY, value)").ok();
    // Reads keep the WAL from starting over, or the node would begin to sync the file before its stop.
    let [mut early, mut late] = [(); 2].map(|()| Program::open(dir));
    early.ask("BEGIN; SELECT count(*) FROM more");
    node.http.write(&format!("{} {grow}", numbers(20_000))).ok();
    assert_eq!(late.ask("BEGIN; SELECT count(*) FROM more"), "20000");
    // The kernel writes a file back by itself once it has been dirty for 30 s.
    run(Command::new("sync").arg(dir.join("data.db")));
    drop(early);
    let file_len = || dir.join("data.db").metadata().unwrap().len();
    eventually("a checkpoint makes the file grow", || {
        churn_once_more(&node);
        node.http.write("UPDATE items SET pad = 3 WHERE id = 2").ok();
        file_len() > 25 << 20
    });
    // The log can then still be synced, and only the file's new pages find no room.
    let others =
        ["-ignore_readdir_race", "-type", "f", "!", "-name", "data.db", "-exec", "sync", "{}", ";"];
    run(Command::new("find").arg(dir).args(others));
    let resize = |bytes: u64| {
        run(Command::new("mount").arg(format!("-oremount,size={bytes}")).arg(pool.path()));
    };
    let space = rustix::fs::statvfs(pool.path()).unwrap();
    resize((space.f_blocks - space.f_bavail) * space.f_frsize + (2 << 20));
    assert!(!node.terminate().success());
    assert!(node.log.take().unwrap().join().unwrap().contains("could not be synced"));
    drop(late);

    resize(space.f_blocks * space.f_frsize);
    let cache = settle_cache(&fs::File::open(dir.join("data.db")).unwrap());
    assert!(start(dir).terminate().success());
    drop(cache);
    volume.remount();
    let node = start(dir);
    assert_whole(dir, &node, state);
    assert_eq!(node.http.rows("SELECT total(length(value)) FROM more"), json!([[2e7]]));
    drop((node, volume));
    unmount(pool.path());
}
