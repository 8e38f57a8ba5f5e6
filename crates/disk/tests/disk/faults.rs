use std::fs;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use meshrow_core::engine::{Action, Event};
use meshrow_core::ids::TxnId;
use meshrow_core::txn::Txn;
use meshrow_disk::{Notice, Options};
use meshrow_model::Code;
use tempfile::tempdir;

use crate::host::{Host, PATIENCE, block_on, copy, crash_into, take_image, wait_until};

/// Checks that the engine heard of nothing between now and the failure.
fn expect_failure(host: &Host) -> String {
    match host.notices.recv_timeout(PATIENCE).unwrap() {
        Notice::Failed(reason) => reason,
        other => panic!("unexpected {other:?}"),
    }
}

#[test]
fn a_full_disk_refuses_writes_keeps_reads_and_recovers_by_itself() {
    let (dir, options) = (tempdir().unwrap(), Options::default());
    let mut host = Host::found(dir.path(), options.clone());
    host.write("INSERT INTO t VALUES (1, 1)").unwrap();
    host.notices.try_iter().count();
    let (old_run, old_origin, member) =
        (host.opened.run.clone(), host.opened.origin, host.opened.member);

    options.log.faults.fill_disk(true);
    let refusal = host.write("INSERT INTO t VALUES (2, 2)").unwrap_err();
    assert!(refusal.code == Code::NotReady && refusal.error.contains("nothing was written"));
    // It stays down while the disk is full, and does not start origin after origin.
    (0..3).for_each(|_| assert!(expect_failure(&host).contains("storage")));
    assert_eq!(host.write("INSERT INTO t VALUES (3, 3)").unwrap_err().code, Code::NotReady);
    assert_eq!(host.rows(), 1);

    options.log.faults.fill_disk(false);
    host.resume();
    assert!(host.opened.member == member && host.opened.origin != old_origin);
    let version = host.opened.fleet_state.version(old_origin) + 1;
    let late = Txn::of_rows(TxnId { origin: old_origin, version }, 1 << 60, vec![], "".into());
    old_run.perform(Action::Apply(late.clone()));
    host.write("INSERT INTO t VALUES (4, 4)").unwrap();
    assert_eq!(host.number("SELECT sum(k) FROM t"), 5);
    assert!(!host.disk.holds(late.stamp()), "the old engine was obeyed");
}

#[test]
fn a_failed_sync_is_never_acknowledged_and_is_unknown_if_it_cannot_be_undone() {
    for (failing_syncs, code) in [(1, Code::NotReady), (2, Code::UnknownOutcome)] {
        let (dir, options) = (tempdir().unwrap(), Options::default());
        let mut host = Host::found(dir.path(), options.clone());
        options.log.faults.fail_syncs(failing_syncs);
        let insert = "INSERT INTO t VALUES (1, 1)";
        assert_eq!(host.write_keyed("k", insert).unwrap_err().code, code);
        expect_failure(&host);
        host.resume();
        host.write_keyed("k", insert).unwrap();
        assert_eq!(host.rows(), 1);
    }
}

#[test]
fn a_power_cut_that_takes_the_wal_and_tears_the_log_loses_no_acknowledged_write() {
    let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
    drop(Host::found(dir.path(), Options::default()));
    let host = Host::start(dir.path(), Options::default());
    let synced_wal = fs::metadata(dir.path().join("data.db-wal")).unwrap().len();
    let mut token = Default::default();
    for n in 0..50 {
        token = host.write(&format!("INSERT INTO t (k, v) VALUES ({n}, {n})")).unwrap().token;
        if n == 25 {
            host.change_schema("ALTER TABLE t ADD COLUMN w DEFAULT 7");
        }
    }
    take_image(dir.path(), image.path());
    let (member, digest) = (host.opened.member, host.readers().digest().unwrap());
    let identity = dir.path().join("identity.kept");
    fs::hard_link(dir.path().join("identity"), &identity).unwrap();
    drop(host);

    let wal = fs::read(image.path().join("data.db-wal")).unwrap();
    let segment = image.path().join("log/0000000000000000.log");
    let mut log = fs::read(&segment).unwrap();
    let end = log.iter().rposition(|byte| *byte != 0).unwrap() + 20;
    log[end..end + 300].fill(9);
    fs::write(segment, log).unwrap();
    for kept in [synced_wal as usize, wal.len() / 2, wal.len() - 1, wal.len()] {
        fs::write(image.path().join("data.db-wal"), &wal[..kept]).unwrap();
        crash_into(image.path(), dir.path());
        fs::remove_file(dir.path().join("identity")).unwrap();
        fs::hard_link(&identity, dir.path().join("identity")).unwrap();

        let host = Host::open(dir.path(), Options::default());
        assert_eq!((host.opened.member, &host.opened.warning), (member, &None));
        assert_eq!(host.readers().digest().unwrap(), digest);
        assert!(host.disk.holds(token));
    }
}

#[test]
fn a_vote_is_saved_for_its_member_alone_and_an_unsaved_one_fails_the_disk() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let host = Host::found(dir.path(), Options::default());
    host.act(Action::SaveVote(Default::default()));
    host.expect(|event| matches!(event, Event::VoteSaved).then_some(()));
    drop(host);
    copy(dir.path(), other.path());
    assert!(Host::open(other.path(), Options::default()).opened.vote.is_none());

    let host = Host::open(dir.path(), Options::default());
    assert!(host.opened.vote.is_some());
    fs::create_dir(dir.path().join("vote.tmp")).unwrap();
    host.act(Action::SaveVote(Default::default()));
    expect_failure(&host);
}

#[test]
fn a_writer_that_does_not_finish_its_work_is_reported_until_it_does() {
    let dir = tempdir().unwrap();
    let (pass, held) = mpsc::channel::<()>();
    let gate = Arc::new(Mutex::new(None));
    let for_clock = gate.clone();
    // The writer reads the clock for each write, so a clock that blocks holds it up.
    let clock = Arc::new(move || {
        let held: Option<mpsc::Receiver<()>> = for_clock.lock().unwrap().take();
        held.map(|held| held.recv());
        1
    });
    let stuck_after = Duration::from_millis(200);
    let host = Host::found(dir.path(), Options { clock, stuck_after, ..Options::default() });
    *gate.lock().unwrap() = Some(held);
    let write = host.disk.write(vec!["INSERT INTO t VALUES (1, 1)".into()], None);
    wait_until("it is reported", || {
        host.disk.stats().stuck.is_some_and(|it| it.contains("writer"))
    });
    drop(pass);
    block_on(write).unwrap();
    wait_until("the report ends", || host.disk.stats().stuck.is_none());
}
