use std::fs;
use std::path::Path;

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FORMAT;
use meshrow_core::ids::MemberId;
use meshrow_disk::{Directory, Disk, Error, Options};
use tempfile::{TempDir, tempdir};

use crate::host::{Host, copy, member_info, wait_until};

/// A stopped directory with two rows, a backup of it with one, and its member.
fn directory_and_backup() -> (TempDir, TempDir, MemberId) {
    let (dir, backup) = (tempdir().unwrap(), tempdir().unwrap());
    Host::found(dir.path(), Options::default()).write("INSERT INTO t VALUES (1, 1)").unwrap();
    copy(dir.path(), backup.path());
    let host = Host::start(dir.path(), Options::default());
    host.write("INSERT INTO t VALUES (2, 2)").unwrap();
    (dir, backup, host.opened.member)
}

/// Opens a directory that must have become a new member, and gives its rows if it kept its state.
fn rows_as_new_member(dir: &Path, old: MemberId) -> Option<i64> {
    let host = Host::open(dir, Options::default());
    assert!(host.opened.member != old && host.opened.new_member && host.opened.warning.is_some());
    assert!(host.write("DELETE FROM t").is_err());
    let rows = (!host.opened.fleet_state.is_empty()).then(|| host.rows());
    assert_eq!(rows.is_none(), dir.join("set-aside/0001/data.db").exists());
    let member = host.opened.member;
    drop(host);
    assert_eq!(Host::open(dir, Options::default()).opened.member, member);
    assert!(!Directory::lock(dir).unwrap().is_empty().unwrap());
    rows
}

#[test]
fn a_restarted_or_renamed_directory_is_the_same_member_with_a_new_origin() {
    let (dir, elsewhere, member) = directory_and_backup();
    let first = Host::open(dir.path(), Options::default()).opened.origin;
    let moved = elsewhere.path().join("moved");
    fs::rename(dir.path(), &moved).unwrap();
    let host = Host::open(&moved, Options::default());
    assert_eq!((host.opened.member, host.opened.new_member, host.rows()), (member, false, 2));
    assert_ne!(host.opened.origin, first);
}

#[test]
fn a_copy_is_a_new_member() {
    let (_, backup, member) = directory_and_backup();
    assert_eq!(rows_as_new_member(backup.path(), member), Some(1));
}

#[test]
fn a_backup_poured_into_the_same_files_is_a_new_member() {
    let (dir, backup, member) = directory_and_backup();
    copy(backup.path(), dir.path());
    assert_eq!(rows_as_new_member(dir.path(), member), Some(1));
}

#[test]
fn a_backup_of_a_running_node_is_told_from_it_a_few_seconds_later() {
    let (dir, backup) = (tempdir().unwrap(), tempdir().unwrap());
    let host = Host::found(dir.path(), Options::default());
    let (identity, member) = (dir.path().join("identity"), host.opened.member);
    let written = fs::read(&identity).unwrap();
    host.write("INSERT INTO t VALUES (1, 1)").unwrap();
    wait_until("the file is written anew", || fs::read(&identity).unwrap() != written);
    // The link keeps the file as the running node had it, through the stop.
    let kept = backup.path().join("identity");
    fs::hard_link(&identity, &kept).unwrap();
    drop(host);
    fs::rename(&kept, &identity).unwrap();
    fs::write(&identity, written).unwrap();
    assert_eq!(rows_as_new_member(dir.path(), member), Some(1));
}

#[test]
fn a_sqlite_file_that_the_log_rebuilds_leaves_the_member_as_it_is() {
    for old in [true, false] {
        let (dir, backup, member) = directory_and_backup();
        let db = dir.path().join("data.db");
        fs::remove_file(&db).unwrap();
        if old {
            copy(&backup.path().join("data.db"), &db);
        }
        let host = Host::open(dir.path(), Options::default());
        assert_eq!((host.opened.member, host.opened.new_member, host.rows()), (member, false, 2));
    }
}

#[test]
fn older_tables_with_their_older_log_are_caught() {
    let (dir, backup, member) = directory_and_backup();
    fs::remove_dir_all(dir.path().join("log")).unwrap();
    for fragment in ["data.db", "log"] {
        copy(&backup.path().join(fragment), &dir.path().join(fragment));
    }
    assert_eq!(rows_as_new_member(dir.path(), member), Some(1));
}

#[test]
fn no_flipped_bit_in_the_identity_file_gives_another_members_id_or_stops_the_node() {
    let (dir, _, member) = directory_and_backup();
    let path = dir.path().join("identity");
    let sound = fs::read(&path).unwrap();
    let flip = |at: usize| {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        fs::write(&path, bytes).unwrap();
    };
    for at in 0..sound.len() {
        flip(at);
        Directory::lock(dir.path()).unwrap();
    }
    flip(String::from_utf8_lossy(&sound).find("member").unwrap() + 9);
    assert_eq!(Host::open(dir.path(), Options::default()).opened.member, member);
    fs::write(dir.path().join("identity.spare"), "").unwrap();
    flip(String::from_utf8_lossy(&sound).find("member").unwrap() + 9);
    assert_eq!(rows_as_new_member(dir.path(), member), Some(2));
}

#[test]
fn a_log_or_identity_that_is_old_or_missing_is_caught() {
    for (fragment, old, rows) in [
        ("log", true, Some(2)),
        ("log", false, Some(2)),
        ("identity", true, Some(2)),
        ("identity", false, Some(2)),
    ] {
        let (dir, backup, member) = directory_and_backup();
        let path = dir.path().join(fragment);
        match old {
            true => copy(&backup.path().join(fragment), &path),
            false => fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap(),
        }
        assert_eq!(rows_as_new_member(dir.path(), member), rows, "{fragment}, old: {old}");
    }
}

#[test]
fn a_sqlite_file_from_another_directory_or_of_garbage_is_set_aside() {
    let (dir, _, member) = directory_and_backup();
    cut_the_log(dir.path());
    copy(&directory_and_backup().0.path().join("data.db"), &dir.path().join("data.db"));
    assert_eq!(rows_as_new_member(dir.path(), member), None);

    let (dir, _, member) = directory_and_backup();
    cut_the_log(dir.path());
    fs::write(dir.path().join("data.db"), [7; 9000]).unwrap();
    assert_eq!(rows_as_new_member(dir.path(), member), None);
}

/// Empties the table, and leaves a log that no longer reaches back to the fleet's start.
fn cut_the_log(dir: &Path) {
    let mut options = Options { log_bytes: Some(1), ..Options::default() };
    options.log.segment_bytes = 1;
    let host = Host::start(dir, options);
    host.write("DELETE FROM t").unwrap();
    wait_until("the log is cut", || !dir.join("log/0000000000000000.log").exists());
}

#[test]
fn a_sqlite_file_older_than_the_whole_log_is_kept_as_a_copy_would_be() {
    let (dir, backup, member) = directory_and_backup();
    cut_the_log(dir.path());
    copy(&backup.path().join("data.db"), &dir.path().join("data.db"));
    assert_eq!(rows_as_new_member(dir.path(), member), Some(1));
    assert!(dir.path().join("set-aside/0001/log").exists());
}

#[test]
fn a_directory_is_founded_once_and_used_by_one_process() {
    let dir = tempdir().unwrap();
    drop(Host::open(dir.path(), Options::default()));
    let locked = Directory::lock(dir.path()).unwrap();
    assert!(matches!(Directory::lock(dir.path()), Err(Error::Locked(_))));
    locked.found(member_info("a"), 1).unwrap();
    assert!(matches!(locked.found(member_info("a"), 1), Err(Error::NotEmpty(_))));
}

#[test]
fn a_newer_directory_or_someone_elses_database_is_refused_untouched() {
    let dir = tempdir().unwrap();
    let db = dir.path().join("data.db");
    rusqlite::Connection::open(&db).unwrap().execute_batch("CREATE TABLE mine (a)").unwrap();
    let before = fs::read(&db).unwrap();
    let started = Disk::start(Directory::lock(dir.path()).unwrap(), Options::default(), drop);
    assert!(matches!(started, Err(Error::Foreign(_))));
    assert!(fs::read(&db).unwrap() == before);

    const NEWER: u32 = FORMAT + 1;
    fs::write(dir.path().join("identity"), format!(r#"{{"format": {NEWER}}}"#)).unwrap();
    assert!(matches!(Directory::lock(dir.path()), Err(Error::NewerFormat(NEWER))));
}

#[test]
fn a_directory_takes_its_fleets_new_format_before_the_next_write() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let number = host.disk.with_fleet_state(|it| it.decree_number() + 1);
    host.author(Control::Decree { number, decree: Decree::Format(FORMAT + 1) });
    host.write("INSERT INTO t VALUES (1, 1)").unwrap();
    let identity = fs::read_to_string(dir.path().join("identity")).unwrap();
    assert!(identity.starts_with(&format!(r#"{{"format":{},"#, FORMAT + 1)), "{identity}");
}

#[test]
fn a_new_fleet_can_be_founded_from_a_copy_or_from_a_running_nodes_sqlite_file() {
    let (dir, copied, _) = directory_and_backup();
    let (lone, empty) = (tempdir().unwrap(), tempdir().unwrap());
    let host = Host::start(dir.path(), Options::default());
    host.write("DELETE FROM t WHERE k = 1").unwrap();
    let backup = lone.path().join("data.db");
    host.readers().with(|conn| Ok(conn.backup("main", &backup, None::<fn(_)>)?)).unwrap();
    // Started by mistake, it finds that the log is missing and sets the file aside.
    drop(Host::open(lone.path(), Options::default()));

    for (dir, key) in [(copied, 1), (lone, 2)] {
        Directory::lock(dir.path()).unwrap().found_from_existing(member_info("b"), 1).unwrap();
        let founder = Host::start(dir.path(), Options::default());
        assert_ne!(founder.opened.fleet_state.fleet(), host.opened.fleet_state.fleet());
        founder.write("UPDATE t SET v = 9").unwrap();
        founder.change_schema("ALTER TABLE t ADD COLUMN w");
        assert_eq!(founder.number("SELECT sum(k * v) FROM t WHERE w IS NULL"), 9 * key);
        assert_eq!((founder.disk.stats().tombstones, &founder.opened.warning), (0, &None));
    }
    let refusal = Directory::lock(empty.path()).unwrap().found_from_existing(member_info("b"), 1);
    assert!(matches!(refusal, Err(Error::NoData(_))));
}

#[test]
fn an_empty_node_that_stopped_as_its_first_snapshot_was_committed_keeps_it() {
    let ((donor, ..), dir) = (directory_and_backup(), tempdir().unwrap());
    let member = Host::open(dir.path(), Options::default()).opened.member;
    fs::copy(donor.path().join("data.db"), dir.path().join("data.db")).unwrap();
    for _ in 0..2 {
        let host = Host::open(dir.path(), Options::default());
        assert_eq!((host.opened.member, &host.opened.warning, host.rows()), (member, &None, 2));
    }
}
