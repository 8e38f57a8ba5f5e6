//! Restoring a backup, where that meets damage.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::json;

use crate::harness::{BINARY, ITEMS, TestFleet, eventually};
use crate::process::{Process, meshrow};

/// A stopped fleet of one in `temp`, and a backup that lacks its last row.
fn directory_and_backup(temp: &Path) -> (PathBuf, String) {
    let (dir, backup) = (temp.join("node"), temp.join("saved.db").display().to_string());
    let mut node = Process::start(&dir, &[]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    node.http.write("INSERT INTO items VALUES (1, 'a sound value'), (2, 'another')").ok();
    let mut back_up = Command::new(BINARY);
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
    for sql in ["DELETE FROM items", "SELECT * FROM items"] {
        let outcome = rusqlite::Connection::open(&file).unwrap().execute_batch(sql);
        assert!(outcome.unwrap_err().to_string().contains("not a database"));
    }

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
    meshrow_store::remove_imprint(&dir.join("data.db")).unwrap();
    let reverse = "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'KEY', 'KEY DESC') WHERE name = 'items'";
    rusqlite::Connection::open(dir.join("data.db")).unwrap().execute_batch(reverse).unwrap();

    assert!(meshrow("restore", &dir, &[&backup, "--new-fleet"]).status().unwrap().success());
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT id FROM items"), json!([[1], [2], [3]]));
}

fn succeeds(verb: &str, dir: &Path, args: &[&str]) -> bool {
    meshrow(verb, dir, args).status().unwrap().success()
}

#[test]
fn a_restored_file_has_the_mode_of_any_other_nodes() {
    let temp = tempfile::tempdir().unwrap();
    let ((first, backup), dir) = (directory_and_backup(temp.path()), temp.path().join("restored"));
    fs::set_permissions(&backup, fs::Permissions::from_mode(0o400)).unwrap();
    assert!(succeeds("restore", &dir, &[&backup]));
    let mode = |dir: &Path| dir.join("data.db").metadata().unwrap().permissions().mode();
    assert_eq!(mode(&dir), mode(&first));
}

#[test]
fn only_the_nodes_own_leftovers_are_removed_from_its_scratch_folder() {
    let temp = tempfile::tempdir().unwrap();
    let ((_, backup), dir) = (directory_and_backup(temp.path()), temp.path().join("volume"));
    let (moved, leftover) = (dir.join("tmp/monday.db"), dir.join("tmp/0123456789abcdef.db-wal"));
    fs::create_dir_all(dir.join("tmp")).unwrap();
    fs::rename(backup, &moved).and_then(|()| fs::write(&leftover, "")).unwrap();
    assert!(succeeds("restore", &dir, &[moved.to_str().unwrap(), "--new-fleet"]));
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    assert_eq!((node.http.count(), moved.exists(), leftover.exists()), (2, true, false));
}

#[test]
fn another_programs_directory_is_refused_with_all_its_files() {
    let temp = tempfile::tempdir().unwrap();
    let ((_, backup), dir) = (directory_and_backup(temp.path()), temp.path().join("theirs"));
    fs::create_dir_all(dir.join("tmp/uploads")).unwrap();
    let theirs = [dir.join("tmp/uploads/a"), dir.join("lock")];
    theirs.iter().for_each(|path| fs::write(path, "theirs").unwrap());
    rusqlite::Connection::open(dir.join("data.db")).unwrap().execute_batch(ITEMS).unwrap();
    assert!(!succeeds("node", &dir, &[]) && !succeeds("restore", &dir, &[&backup]));
    assert!(theirs.iter().all(|path| fs::read(path).is_ok_and(|it| it == b"theirs")));
    assert!(!dir.join("set-aside").exists());
}

#[test]
fn a_restore_keeps_a_sound_file_that_has_pruned_writes_which_the_backup_lacks() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, backup) = directory_and_backup(temp.path());
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    node.http.write("DELETE FROM items WHERE id = 1").ok();
    eventually("the node has pruned", || node.http.status()["markers"] == 0);
    node.http.write("INSERT INTO items VALUES (4, 0)").ok();
    drop(node);
    ["log", "log.spare"].iter().for_each(|it| fs::remove_dir_all(dir.join(it)).unwrap());
    crate::damage::lose_fleet_state_tail(&dir);
    let node = Process::start(&dir, &[]);
    eventually("health says why", || node.http.get("/v1/health").body.contains("were damaged"));
    drop(node);

    assert!(succeeds("restore", &dir, &[&backup, "--new-fleet"]));
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    assert!(node.http.status()["warnings"].to_string().contains("set-aside"));
    let kept = fs::read(dir.join("set-aside/0001/data.db")).unwrap();
    assert!(kept.windows(16).any(|it| it == b"after the backup"));
}

#[test]
fn a_backup_and_the_log_replace_a_file_that_was_emptied_or_removed() {
    let losses: [fn(PathBuf) -> std::io::Result<()>; 2] = [|it| fs::write(it, ""), fs::remove_file];
    for lose in losses {
        let temp = tempfile::tempdir().unwrap();
        let (dir, backup) = directory_and_backup(temp.path());
        lose(dir.join("data.db")).unwrap();
        assert!(
            !succeeds("restore", &dir, &["no-such-backup.db"]) && !dir.join("set-aside").exists()
        );
        assert!(succeeds("restore", &dir, &[&backup, "--new-fleet"]));
        let node = Process::start(&dir, &[]);
        node.http.await_health();
        assert_eq!(node.http.rows("SELECT id FROM items"), json!([[1], [2], [3]]));
    }
}

/// The same, with its log in `temp/fast-disk`, and a start since then.
fn with_linked_log(temp: &Path) -> (PathBuf, String, Process) {
    let (dir, backup) = directory_and_backup(temp);
    fs::rename(dir.join("log"), temp.join("fast-disk")).unwrap();
    std::os::unix::fs::symlink("../fast-disk", dir.join("log")).unwrap();
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    (dir, backup, node)
}

#[track_caller]
fn is_refused(verb: &str, dir: &Path, args: &[&str], words: &str) {
    let output = meshrow(verb, dir, args).stderr(Stdio::piped()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(words), "{said}");
}

#[test]
fn a_copy_that_leads_to_the_same_log_is_refused_but_a_moved_directory_is_not() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, _, mut node) = with_linked_log(temp.path());
    let (copy, moved) = (temp.path().join("copy"), temp.path().join("moved"));
    assert!(node.terminate().success());
    assert!(Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
    is_refused("init", &copy, &["--from-existing"], "cp -aL");
    is_refused("node", &copy, &[], "cp -aL");

    fs::rename(&dir, &moved).unwrap();
    let node = Process::start(&moved, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT id FROM items"), json!([[1], [2], [3]]));
    // Another container cannot see the directory that has the log.
    fs::write(moved.join("log/owner"), "/out/of/sight").unwrap();
    is_refused("init", &copy, &["--from-existing"], "a running node");
}

#[test]
fn a_restore_into_a_new_directory_does_not_replay_the_log_that_the_old_one_left() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, backup, mut node) = with_linked_log(temp.path());
    assert!(node.terminate().success());
    fs::rename(&dir, temp.path().join("old")).and_then(|()| fs::create_dir(&dir)).unwrap();
    std::os::unix::fs::symlink("../fast-disk", dir.join("log")).unwrap();
    is_refused("restore", &dir, &[&backup, "--new-fleet"], "move that log's files away");

    fs::rename(temp.path().join("fast-disk"), temp.path().join("old-log")).unwrap();
    fs::create_dir(temp.path().join("fast-disk")).unwrap();
    assert!(succeeds("restore", &dir, &[&backup, "--new-fleet"]));
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT id FROM items"), json!([[1], [2]]));
}

#[test]
fn a_killed_nodes_file_is_imported_whole_through_a_link_and_refused_as_a_bare_copy() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, _) = directory_and_backup(temp.path());
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    node.http.write("UPDATE items SET value = 'latest'").ok();
    let (link, copy) = (temp.path().join("link.db"), temp.path().join("copy.db"));
    std::os::unix::fs::symlink(dir.join("data.db"), &link).unwrap();
    let target = Process::start(&temp.path().join("target"), &[]);
    target.http.await_health();
    let imports = |file: &Path| {
        let mut import = Command::new(BINARY);
        import.args(["import", "--url", &target.http.url]).arg(file).status().unwrap().success()
    };
    let is_imported_whole = || {
        assert!(imports(&link));
        assert_eq!(target.http.rows("SELECT DISTINCT value FROM items"), json!([["latest"]]));
        target.http.migrate("DROP TABLE items").ok();
    };
    is_imported_whole();
    drop(node);
    is_imported_whole();
    fs::copy(&link, &copy).unwrap();
    assert!(!imports(&copy));
}

#[test]
fn a_node_whose_log_is_behind_a_link_rebuilds_with_its_unsent_writes() {
    let fleet = TestFleet::up(3, 1);
    let dir = fleet.node("n2").unwrap().dir;
    fleet.stop("n2").unwrap();
    fs::rename(dir.join("log"), dir.with_file_name("fast-disk")).unwrap();
    std::os::unix::fs::symlink("../fast-disk", dir.join("log")).unwrap();
    fleet.start("n2").unwrap();
    crate::damage::write_until_the_log_is_cut(&fleet.n(2), &dir);
    fleet.converge();
    fleet.partition("n2").unwrap();
    fleet.n(2).write("INSERT INTO items VALUES (1, 'unsent')").ok();
    fleet.kill("n2").unwrap();
    fs::write(dir.join("data.db"), [0xff; 8192]).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).await_health();
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 1"), json!([["unsent"]]));
    assert!(dir.join("log").is_symlink());
}

#[test]
fn the_advice_after_a_restore_that_stopped_while_copying_keeps_its_flag() {
    let temp = tempfile::tempdir().unwrap();
    fs::write(temp.path().join("restoring"), "\"copying\"").unwrap();
    let node = meshrow("node", temp.path(), &[]);
    let log = Command::new("timeout").args(["60", BINARY]).args(node.get_args()).output();
    let log = String::from_utf8(log.unwrap().stderr).unwrap();
    assert!(log.contains("the same command") && log.contains("--new-fleet"), "{log}");
}
