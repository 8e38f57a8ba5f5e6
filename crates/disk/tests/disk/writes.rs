use meshrow_core::control::Control;
use meshrow_core::engine::{Action, Event, Found, Want};
use meshrow_core::ids::{HlcTimestamp, TxnId};
use meshrow_core::txn::Txn;
use meshrow_disk::Options;
use meshrow_model::Code;
use tempfile::tempdir;

use crate::host::{Host, block_on, copy, member_info, wait_until};

/// What the host's log serves of all its origins, past the first `after` versions of each.
fn serve(host: &Host, after: u64) -> Found {
    let wants = host.disk.with_fleet_state(|fleet_state| {
        let origins = fleet_state.origins().iter();
        origins.map(|(&origin, held)| Want { origin, after, until: held.version }).collect()
    });
    host.act(Action::Serve { request: 1, wants, budget_bytes: 1 << 30 });
    host.expect(|event| if let Event::Served { found, .. } = event { Some(found) } else { None })
}

pub fn everything(host: &Host) -> Vec<Txn> {
    let Found::Txns { txns, remaining_bytes: 0, .. } = serve(host, 0) else { panic!("gone") };
    txns
}

#[test]
fn concurrent_writes_share_batches_and_a_refused_one_spoils_no_other() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let sql = |n: i32| format!("INSERT OR ROLLBACK INTO t VALUES ({}, {n})", n - n % 10 / 9);
    let pending: Vec<_> = (0..500).map(|n| host.disk.write(vec![sql(n).into()], None)).collect();
    let outcomes: Vec<_> = pending.into_iter().map(block_on).collect();
    for (n, outcome) in outcomes.iter().enumerate() {
        match outcome {
            Ok(written) => assert!(n % 10 != 9 && host.disk.holds(written.token)),
            Err(error) => assert_eq!((n % 10, error.code), (9, Code::Constraint)),
        }
    }
    assert_eq!(host.number("SELECT count(*) FROM t WHERE k = v"), 450);
    assert!(host.notices.try_iter().count() < 450);
}

#[test]
fn a_write_that_changes_nothing_makes_no_transaction() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let first = host.write("INSERT INTO t VALUES (1, 1)").unwrap();
    let second = host.write("DELETE FROM t WHERE k = 2").unwrap();
    assert_eq!((second.txn, second.token), (None, first.token));
}

#[test]
fn a_peer_gets_the_same_tables_from_the_log_and_wakes_those_who_wait_for_a_token() {
    let (a_dir, b_dir) = (tempdir().unwrap(), tempdir().unwrap());
    let a = Host::found(a_dir.path(), Options::default());
    let b = Host::open(b_dir.path(), Options::default());
    assert_eq!(b.write("SELECT 1").unwrap_err().code, Code::NotReady);
    a.author(Control::Join { member: b.opened.member, member_info: member_info("b") });
    a.write("INSERT INTO t VALUES (1, randomblob(3000000)), (2, 2)").unwrap();
    let token = a.write("UPDATE t SET v = 'two' WHERE k = 2").unwrap().token;

    let txns = everything(&a);
    // Those that come too early are skipped, and so are repeats.
    for txn in txns.iter().rev().chain(&txns).chain(&txns) {
        b.act(Action::Apply(txn.clone()));
    }
    block_on(b.disk.wait_for(token));
    assert_eq!(b.readers().digest().unwrap(), a.readers().digest().unwrap());
    assert!(everything(&b) == txns);
    b.start_origin();
    b.write("DELETE FROM t").unwrap();
}

#[test]
fn a_transaction_that_cannot_be_applied_is_named_and_holds_up_no_other_origin() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let founder = everything(&host)[0].id().origin;
    let bad = Txn::of_rows(TxnId { origin: founder, version: 2 }, 5, vec![], vec![255; 9].into());
    host.act(Action::Apply(bad.clone()));
    wait_until("it is named", || host.disk.stats().stuck.is_some());
    host.write("INSERT INTO t VALUES (1, 1)").unwrap();
    assert!(host.disk.stats().stuck.unwrap().contains(&bad.stamp().to_string()));
    assert!(!host.disk.holds(HlcTimestamp { time: 5, origin: founder }));
    assert!(!everything(&host).contains(&bad));
}

#[test]
fn a_repeated_key_gives_the_first_reply_even_after_the_sqlite_file_lost_it() {
    let (dir, old) = (tempdir().unwrap(), tempdir().unwrap());
    drop(Host::found(dir.path(), Options::default()));
    copy(dir.path(), old.path());
    let host = Host::start(dir.path(), Options::default());
    let add = "INSERT INTO t VALUES (1, 1) ON CONFLICT DO UPDATE SET v = v + 1 RETURNING v, x'00'";
    let first = host.write_keyed("k", add).unwrap();
    let nothing = host.write_keyed("idle", "DELETE FROM t WHERE k = 2").unwrap();
    host.write("INSERT INTO t VALUES (2, 0)").unwrap();
    assert!(!first.repeated && host.write_keyed("k", add).unwrap().repeated);
    drop(host);
    copy(&old.path().join("data.db"), &dir.path().join("data.db"));

    let host = Host::open(dir.path(), Options::default());
    let again = host.write_keyed("k", add).unwrap();
    assert_eq!((again.results, again.token, again.txn), (first.results, first.token, first.txn));
    let again = host.write_keyed("idle", "DELETE FROM t WHERE k = 2").unwrap();
    assert_eq!(again.token, nothing.token);
    assert_eq!((host.rows(), host.number("SELECT v FROM t WHERE k = 1")), (2, 1));

    let misuse = host.write_keyed("k", "DELETE FROM t").unwrap_err();
    assert!(misuse.code == Code::Conflict && misuse.error.contains("\"k\""), "{misuse}");
    assert_eq!(host.write_keyed(&"k".repeat(256), add).unwrap_err().code, Code::BadRequest);
}

#[test]
fn the_log_is_cut_to_its_bound_and_what_was_cut_is_gone() {
    let dir = tempdir().unwrap();
    let mut options = Options { log_bytes: Some(100_000), ..Options::default() };
    options.log.segment_bytes = 20_000;
    let host = Host::found(dir.path(), options.clone());
    for n in 0..100 {
        host.write(&format!("INSERT INTO t VALUES ({n}, randomblob(5000))")).unwrap();
    }
    wait_until("the log is cut", || (100_000..160_000).contains(&host.disk.stats().log_bytes));
    assert!(matches!(serve(&host, 0), Found::Gone));
    assert!(matches!(serve(&host, 92), Found::Txns { txns, .. } if txns.len() == 10));
    let member = host.opened.member;
    drop(host);
    let host = Host::open(dir.path(), options);
    assert_eq!((host.rows(), host.opened.member), (100, member));
}

#[test]
fn a_write_that_has_run_is_acknowledged_without_waiting_for_a_peer_s_long_transaction() {
    let (a_dir, b_dir) = (tempdir().unwrap(), tempdir().unwrap());
    let a = Host::found(a_dir.path(), Options::default());
    let b = Host::open(b_dir.path(), Options::default());
    a.author(Control::Join { member: b.opened.member, member_info: member_info("b") });
    b.opened.run.apply(everything(&a));
    b.start_origin();
    let long = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n WHERE k < 20000) \
                INSERT OR REPLACE INTO t SELECT k, random() FROM n";
    let token = (0..20).map(|_| a.write(long).unwrap().token).max().unwrap();
    b.opened.run.apply(everything(&a));
    let mut writes = 0;
    while !b.disk.holds(token) {
        writes += 1;
        b.write(&format!("INSERT INTO t VALUES (-{writes}, 0)")).unwrap();
    }
    // Within a commit, no long transaction follows a client's.
    let mut is_last = false;
    while !is_last {
        let txns = b.expect(|it| if let Event::Committed(txns) = it { Some(txns) } else { None });
        let mut from_write = txns.iter().skip_while(|txn| txn.id().origin != b.opened.origin);
        assert!(from_write.all(|txn| txn.rows().len() < 1000));
        is_last = txns.iter().any(|txn| txn.stamp() == token);
    }
}

#[test]
fn transactions_applied_together_leave_no_trace_of_one_that_is_early_or_cannot_be_applied() {
    let (a_dir, b_dir) = (tempdir().unwrap(), tempdir().unwrap());
    let a = Host::found(a_dir.path(), Options::default());
    let b = Host::open(b_dir.path(), Options::default());
    let insert = |n| a.write(&format!("INSERT INTO t VALUES ({n}, zeroblob(1000))")).unwrap().token;
    let tokens: Vec<_> = (0..60).map(insert).collect();
    let mut txns = everything(&a);
    let rows = txns.split_off(txns.len() - 60);
    b.opened.run.apply(txns.into_iter().chain(rows[..20].to_vec()).chain(rows[21..40].to_vec()));
    block_on(b.disk.wait_for(tokens[19]));
    assert_eq!(b.rows(), 20);

    let bad = Txn::of_rows(rows[40].id(), tokens[40].time, vec![], vec![255; 9].into());
    b.opened.run.apply(rows[20..40].iter().chain([&bad]).chain(&rows[41..]).cloned());
    block_on(b.disk.wait_for(tokens[39]));
    wait_until("it is named", || b.disk.stats().stuck.is_some());
    assert_eq!((b.rows(), b.disk.stats().rows_applied), (40, 40));
}

#[test]
fn a_disk_that_was_rolled_back_learns_its_keys_with_the_writes_that_it_had_lost() {
    let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
    let host = Host::found(dir.path(), Options::default());
    host.write("INSERT INTO t VALUES (0, 0)").unwrap();
    drop(host);
    copy(dir.path(), image.path());
    // An image of a disk has the same inodes, by which a directory knows that it is no copy.
    let (identity, inode) = (dir.path().join("identity"), dir.path().join("inode"));
    std::fs::hard_link(&identity, &inode).unwrap();
    let host = Host::start(dir.path(), Options::default());
    // Enough to be merged together, and one that is large.
    let writes: Vec<_> = ([1000; 40].into_iter().chain([600_000]).enumerate())
        .map(|(at, bytes)| {
            (format!("key {at}"), format!("INSERT INTO t VALUES ({at} + 1, zeroblob({bytes}))"))
        })
        .collect();
    let write = |(key, sql): &(String, String)| host.write_keyed(key, sql).unwrap().token;
    let (last, lost) = (writes.iter().map(write).max().unwrap(), everything(&host));
    drop(host);
    for segment in dir.path().join("log").read_dir().unwrap() {
        std::fs::remove_file(segment.unwrap().path()).unwrap();
    }
    std::fs::rename(inode, identity).unwrap();
    copy(image.path(), dir.path());

    let host = Host::open(dir.path(), Options::default());
    host.opened.run.apply(lost);
    block_on(host.disk.wait_for(last));
    host.start_origin();
    for (key, sql) in &writes {
        let refusal = host.write_keyed(key, sql).unwrap_err();
        assert!(refusal.code == Code::Conflict && refusal.error.contains("committed already"));
    }
    host.write_keyed("new", "DELETE FROM t WHERE k = 0").unwrap();
    assert_eq!(host.rows(), 41);
}
