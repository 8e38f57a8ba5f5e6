//! Large work, and what may pass it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_core::control::Control;
use meshrow_core::engine::{Action, Event};
use meshrow_core::ids::{MemberId, OriginId, TxnId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::{Notice, Options};
use meshrow_model::Statement;
use meshrow_store::{Database, Limits};
use tempfile::tempdir;

use crate::host::{Host, block_on, crash_into, member_info, take_image, wait_until};

const ROWS: i64 = 100_000;

/// The next transaction of an origin, which sets `v` in these rows.
pub fn next(host: &Host, (origin, skip): (OriginId, u64), op: Op, keys: &[i64], v: &str) -> Txn {
    let (held, clock) = host.disk.with_fleet_state(|it| (it.version(origin), it.clock()));
    let effect = |key: &i64| Effect {
        knew: Knew::Nothing { pruned: 0 },
        ..Effect::new(1, op, vec![Value::Integer(*key)], vec![(1, format!("{v}{key}").into())])
    };
    let id = TxnId { origin, version: held + 1 + skip };
    Txn::of_rows(id, clock + 1 + skip, Vec::new(), encode(keys.iter().map(effect)).into())
}

fn commit_order(host: &Host, txns: &[Txn]) -> Vec<TxnId> {
    host.notices.try_iter().count();
    host.opened.run.apply(txns.to_vec());
    let mut order = Vec::new();
    host.expect(|event| {
        if let Event::Committed(done) = event {
            order.extend(done.iter().map(Txn::id));
        }
        (order.len() == txns.len()).then_some(())
    });
    order
}

#[test]
fn small_transactions_pass_a_large_one_unless_they_follow_it_and_a_crash_loses_none() {
    let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
    // Origins of earlier runs stand in for peers.
    let a = Host::found(dir.path(), Options::default()).opened.origin;
    let b = Host::start(dir.path(), Options::default()).opened.origin;
    let host = Host::start(dir.path(), Options::default());
    let all: Vec<_> = (0..ROWS).collect();
    let txns = [
        next(&host, (b, 0), Op::Insert, &[-1], "first"),
        next(&host, (a, 0), Op::Insert, &all, "large"),
        next(&host, (a, 1), Op::Update, &[7], "follows"),
        next(&host, (b, 1), Op::Insert, &[-2], "passes"),
    ];
    assert_eq!(commit_order(&host, &txns), [0, 3, 1, 2].map(|at| txns[at].id()));
    host.write("UPDATE t SET v = 'own' WHERE k = 8").unwrap();

    let check = |host: &Host| {
        assert_eq!(host.rows(), ROWS + 2);
        assert_eq!(host.number("SELECT count(*) FROM t WHERE v = 'large' || k"), ROWS - 2);
        assert_eq!(host.number("SELECT sum(k) FROM t WHERE v IN ('follows7', 'own')"), 15);
    };
    check(&host);
    take_image(dir.path(), image.path());
    drop(host);
    crash_into(image.path(), dir.path());
    check(&Host::open(dir.path(), Options::default()));
}

#[test]
fn small_transactions_pass_the_backlog_that_has_built_up_behind_a_large_one() {
    let dir = tempdir().unwrap();
    let a = Host::found(dir.path(), Options::default()).opened.origin;
    let b = Host::start(dir.path(), Options::default()).opened.origin;
    let host = Host::start(dir.path(), Options::default());
    let mut txns = vec![next(&host, (a, 0), Op::Insert, &Vec::from_iter(0..3 * ROWS), "large")];
    let keys = |first| Vec::from_iter((0..100).map(|at| first + at * 2999));
    txns.extend(
        (1..2000).map(|skip| next(&host, (a, skip), Op::Update, &keys(skip as i64), "late")),
    );
    host.opened.run.apply(txns.clone());
    let holds = |txn: &Txn| host.disk.with_fleet_state(|it| it.contains(txn.id()));
    host.expect(|event| matches!(event, Event::Committed(_)).then_some(()));
    let small = next(&host, (b, 0), Op::Insert, &[-1], "passes");
    host.opened.run.apply([small.clone()]);
    let is_last_ahead = host.expect(|event| {
        let Event::Committed(done) = event else { return None };
        done.into_iter()
            .find(|it| [small.id(), txns[1999].id()].contains(&it.id()))
            .map(|it| it != small)
    });
    wait_until("all is applied", || holds(&txns[1999]));
    assert!(!is_last_ahead && host.rows() == 3 * ROWS + 1);
}

/// A node with a large `t`, and the origin of an earlier run, which stands in for a peer.
fn filled(dir: &std::path::Path) -> (Host, OriginId) {
    let peer = Host::found(dir, Options::default()).opened.origin;
    let host = Host::start(dir, Options::default());
    commit_order(
        &host,
        &[next(
            &host,
            (peer, 0),
            Op::Insert,
            &Vec::from_iter(0..ROWS),
            "an older and longer value ",
        )],
    );
    (host, peer)
}

/// What SQLite plans by, once the file has been found sound.
fn checked_schema(host: &Host) -> String {
    let list = "SELECT group_concat(concat_ws(' ', rowid, name, tbl_name, sql)) FROM sqlite_schema";
    let conn = meshrow_store::open_to_read(host.disk.db_path()).unwrap();
    conn.execute_batch("BEGIN").unwrap();
    meshrow_store::check_structure(&conn).unwrap();
    conn.query_row(list, [], |row| row.get(0)).unwrap()
}

#[test]
fn rows_go_on_applying_while_an_index_builds_and_the_schema_ends_as_on_an_empty_node() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let ((host, peer), empty) = (filled(dir.path()), Host::found(other.path(), Options::default()));
    let mut keys = 0..;
    for ddl in [
        "create index if not exists \"by v\" on T (v DESC)",
        "ALTER TABLE t ADD COLUMN w INTEGER NOT NULL DEFAULT 1 CHECK (w > 0)",
        "CREATE INDEX part ON t (upper(v), w) WHERE k % 2 = 0; ALTER TABLE t RENAME w TO x",
    ] {
        [&empty, &host].into_iter().for_each(|it| it.change_schema(ddl));
        while !host.disk.stats().unbuilt.is_empty() {
            let key = keys.next().unwrap();
            commit_order(&host, &[next(&host, (peer, 0), Op::Update, &[key], "peer")]);
            host.write(&format!("DELETE FROM t WHERE k = {}", ROWS - 1 - key)).unwrap();
        }
        assert_eq!(checked_schema(&host), checked_schema(&empty));
    }
    let passed = host.number("SELECT count(*) FROM t INDEXED BY \"by v\" WHERE v >= 'peer'");
    assert!(passed == keys.start && passed > 0 && host.disk.stats().rearranged == 2);
}

#[test]
fn a_node_that_stops_during_a_build_begins_it_again() {
    let dir = tempdir().unwrap();
    filled(dir.path()).0.change_schema("CREATE INDEX i ON t (v)");
    let host = Host::start(dir.path(), Options::default());
    wait_until("it is built", || host.disk.stats().unbuilt.is_empty());
    assert_eq!(
        host.number("SELECT k FROM t INDEXED BY i WHERE v = 'an older and longer value 7'"),
        7
    );
}

#[test]
fn writes_pass_a_change_that_drops_many_rows_and_an_index_that_replaces_another_comes_whole() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let ((host, peer), empty) = (filled(dir.path()), Host::found(other.path(), Options::default()));
    let first = "ALTER TABLE t ADD w; ALTER TABLE t ADD x DEFAULT 3; CREATE INDEX i ON t (v)";
    [&empty, &host].into_iter().for_each(|it| it.change_schema(first));
    let changes =
        ["DROP INDEX i; CREATE INDEX i ON t (v, x)", "ALTER TABLE t DROP w", "DROP TABLE t"];
    for (key, ddl) in (0..).zip(changes) {
        assert_eq!(host.number("SELECT count(*) FROM t WHERE v = 'passes' || k AND x = 3"), key);
        let (decree, small) =
            (host.decree(ddl), next(&host, (peer, 0), Op::Update, &[key], "passes"));
        // Or the change could be over before this thread has sent the write.
        let origin = host.opened.origin;
        let version = host.disk.with_fleet_state(|it| it.version(origin)) + 1;
        host.act(Action::KeepBack(vec![TxnId { origin, version }]));
        host.act(Action::Author(decree));
        host.opened.run.apply([small]);
        host.act(Action::KeepBack(Vec::new()));
        let mut order = Vec::new();
        host.expect(|event| {
            if let Event::Committed(done) = event {
                order.extend(done.iter().map(|txn| txn.control().is_some()));
            }
            (order.len() == 2).then_some(())
        });
        empty.change_schema(ddl);
        assert_eq!((order, checked_schema(&host)), (vec![false, true], checked_schema(&empty)));
    }
}

/// Runs `large`, and `small` again and again until that has ended. Gives how often it ran.
fn beside(large: impl FnOnce() + Send, mut small: impl FnMut(i64)) -> i64 {
    std::thread::scope(|scope| {
        let large = scope.spawn(large);
        (0..).take_while(|_| !large.is_finished()).map(&mut small).count() as i64
    })
}

/// A quick machine could finish the statement alone on the writer, but never with so long a value.
pub fn slowly(sql: &str) -> Vec<Statement> {
    vec!["SELECT length(hex(zeroblob(1000000)))".into(), sql.into()]
}

#[test]
fn own_large_writes_lose_no_update_to_their_passers_and_leave_what_a_peer_gets() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let host = Host::found(dir.path(), Options::default());
    let (disk, mut rng) = (host.disk.clone(), fastrand::Rng::with_seed(1));
    let large = |sql: &str| drop(block_on(disk.write(slowly(sql), Some(sql.into()))).unwrap());
    large(&format!(
        "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n) INSERT INTO t SELECT i, 0 FROM n LIMIT {ROWS}"
    ));
    let raise = "UPDATE t SET v = v + 1000";
    let raised = beside(
        || large(raise),
        |number| {
            let sql = format!("UPDATE t SET v = v + 1 WHERE k = {}", number * 7919 % ROWS);
            host.write_keyed(&number.to_string(), &sql).unwrap();
        },
    );
    large(raise);
    assert!(host.write_keyed("1", "UPDATE t SET v = v + 1 WHERE k = 7919").unwrap().repeated);
    assert_eq!(host.number("SELECT sum(v) FROM t"), 1000 * ROWS + raised);
    // Each key is deleted and inserted again several times, so what the large delete knew differs by key.
    beside(
        || large("DELETE FROM t WHERE k % 2 = 0"),
        |_| {
            let key = rng.i64(0..50) * 1001;
            let either = [
                format!("DELETE FROM t WHERE k = {key}"),
                format!("REPLACE INTO t VALUES ({key}, 1)"),
            ];
            host.write(&either[rng.usize(..2)]).unwrap();
        },
    );
    assert_eq!(
        (
            host.disk.stats().prepared,
            host.number("SELECT count(*) FROM t WHERE k % 2 = 0 AND v > 1")
        ),
        (3, 0)
    );
    checked_schema(&host);

    drop(Host::found(other.path(), Options::default()));
    let mut peer = Database::open(&other.path().join("data.db")).unwrap();
    peer.begin().unwrap();
    for notice in host.notices.try_iter() {
        let Notice::Event(Event::Committed(txns)) = notice else { continue };
        txns.iter().for_each(|txn| _ = peer.apply_rows(txn.stamp(), txn.rows()).unwrap());
    }
    peer.commit().unwrap();
    drop(host);
    let mut own = Database::open(&dir.path().join("data.db")).unwrap();
    for key in (0..ROWS).map(|key| [Value::Integer(key)]) {
        assert_eq!(own.inspect(1, &key).unwrap(), peer.inspect(1, &key).unwrap(), "{key:?}");
    }
}

#[test]
fn small_writes_pass_a_barricade_that_waits_for_a_slow_write() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let endless =
        "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i FROM s) SELECT max(i) FROM s";
    let slow = host.disk.write(slowly(endless), None);
    host.write("INSERT INTO t (k) VALUES (-1)").unwrap();
    std::thread::scope(|scope| {
        let barricade = scope.spawn(|| host.disk.barricade().unwrap());
        for key in 0..50 {
            host.write(&format!("INSERT INTO t (k) VALUES ({key})")).unwrap();
        }
        assert!(!barricade.is_finished());
        drop(slow);
    });
}

#[test]
fn a_large_write_keeps_its_shadow_while_its_node_publishes_decrees_and_builds_indexes() {
    let dir = tempdir().unwrap();
    let (host, _) = filled(dir.path());
    let (disk, before) = (host.disk.clone(), host.disk.stats().prepared);
    let large = || drop(block_on(disk.write(slowly("UPDATE t SET v = 'large'"), None)).unwrap());
    let passed = beside(large, |number| {
        if number < 8 {
            host.change_schema(&format!("CREATE INDEX i{number} ON t (v, k + {number})"));
        }
        host.write(&format!("UPDATE t SET v = 'large' WHERE k = {}", number % ROWS)).unwrap();
    });
    wait_until("they are built", || host.disk.stats().unbuilt.is_empty());
    assert_eq!(host.disk.stats().prepared, before + 1, "{passed} writes passed");
    assert_eq!(host.number("SELECT count(*) FROM t INDEXED BY i0 WHERE v = 'large'"), ROWS);
    checked_schema(&host);
}

#[test]
fn shadows_that_overlap_undo_neither_each_others_rows_nor_their_indexes() {
    let dir = tempdir().unwrap();
    let (host, peer) = filled(dir.path());
    let (all, is_over) = (Vec::from_iter(0..ROWS), AtomicBool::new(false));
    let (run, disk) = (host.opened.run.clone(), host.disk.clone());

    // The peer's shadow begins while the second index is being built, and ends long after it. An index
    // that a shadow undoes is built again, so only the count of builds shows that.
    let slow = |name, depth| {
        format!("CREATE INDEX {name} ON t (length({}v{}))", "hex(".repeat(depth), ")".repeat(depth))
    };
    host.change_schema(&slow("first", 6));
    wait_until("it is built", || host.disk.stats().unbuilt.is_empty());
    let (before, large) =
        (host.disk.stats(), next(&host, (peer, 0), Op::Update, &all, &"v".repeat(30)));
    host.change_schema(&slow("second", 4));
    commit_peers(&host, large);
    wait_until("it is built", || host.disk.stats().unbuilt.is_empty());
    let after = host.disk.stats();
    assert_eq!((after.prepared, after.rearranged), (before.prepared + 1, before.rearranged + 1));
    host.change_schema("DROP INDEX first; DROP INDEX second");

    host.change_schema("ALTER TABLE t ADD n DEFAULT 0");
    std::thread::scope(|scope| {
        let raises = scope.spawn(|| {
            let raise = |_| {
                block_on(disk.write(vec!["UPDATE t SET n = n + 1 WHERE k % 4 = 0".into()], None))
                    .unwrap();
                run.compact().unwrap();
            };
            (0..20).take_while(|_| !is_over.load(Relaxed)).map(raise).count() as i64
        });
        for round in 0..3 {
            host.change_schema(&format!("CREATE INDEX i{round} ON t (v, n)"));
            let value = format!("the longer value of round {round}, in row ");
            commit_peers(&host, next(&host, (peer, 0), Op::Update, &all, &value));
            wait_until("it is built", || host.disk.stats().unbuilt.is_empty());
            for index in 0..=round {
                let count =
                    format!("SELECT count(*) FROM t INDEXED BY i{index} WHERE v = '{value}' || k");
                assert_eq!(host.number(&count), ROWS);
            }
        }
        is_over.store(true, Relaxed);
        assert_eq!(raises.join().unwrap() * ROWS / 4, host.number("SELECT sum(n) FROM t"));
    });
    checked_schema(&host);
}

#[test]
fn a_slow_writes_wait_for_a_compaction_does_not_count_towards_its_time_limit() {
    let (dir, run_time) = (tempdir().unwrap(), Duration::from_secs(15));
    let peer = Host::found(dir.path(), Options::default()).opened.origin;
    let limits = Limits { run_time, ..Limits::default() };
    let host = Host::start(dir.path(), Options { limits, ..Options::default() });
    // The compaction waits for this one's shadow.
    let large = next(&host, (peer, 0), Op::Insert, &Vec::from_iter(0..100), &"v".repeat(30_000));
    host.act(Action::KeepBack(vec![large.id()]));
    host.opened.run.apply([large]);
    host.expect(|event| matches!(event, Event::Prepared(_)).then_some(()));
    let (run, disk) = (&host.opened.run, &host.disk);
    let written = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(run_time * 6 / 5);
            run.perform(Action::KeepBack(Vec::new()));
        });
        let insert = |key| slowly(&format!("INSERT INTO t VALUES (-1 - {key}, 0)"));
        beside(
            || _ = run.compact().unwrap(),
            |key| drop(block_on(disk.write(insert(key), None)).unwrap()),
        )
    });
    assert_eq!(host.rows(), 100 + written);
}

fn commit_peers(host: &Host, txn: Txn) {
    host.opened.run.apply([txn.clone()]);
    wait_until("it is applied", || host.disk.with_fleet_state(|it| it.contains(txn.id())));
}

#[test]
fn the_wal_starts_over_between_large_writes_that_always_overlap() {
    check_wal_beside_a_peer(slowly);
}

/// A quick machine finishes these on the writer.
#[test]
fn the_wal_starts_over_between_long_commits_that_always_overlap() {
    check_wal_beside_a_peer(|sql| vec![sql.into()]);
}

fn check_wal_beside_a_peer(statements: fn(&str) -> Vec<Statement>) {
    let dir = tempdir().unwrap();
    let (host, peer) = filled(dir.path());
    host.change_schema("ALTER TABLE t ADD pad");
    let (disk, wal) = (host.disk.clone(), dir.path().join("data.db-wal"));
    let write = || {
        let sql = "UPDATE t SET pad = randomblob(300) WHERE k < 10000";
        (0..10).for_each(|_| drop(block_on(disk.write(statements(sql), None)).unwrap()));
    };
    let both = || std::thread::scope(|scope| drop([scope.spawn(write), scope.spawn(write)]));
    let (keys, mut longest) = (Vec::from_iter(ROWS - 10_000..ROWS), 0);
    beside(both, |round| {
        commit_peers(&host, next(&host, (peer, 0), Op::Update, &keys, &format!("{round:300}")));
        longest = wal.metadata().unwrap().len().max(longest);
    });
    assert!(
        host.disk.stats().prepared > 0 && longest < 64 << 20,
        "it grew to {} MiB",
        longest >> 20
    );
}

#[test]
fn a_peers_transaction_of_many_rows_is_large_however_few_its_bytes() {
    let dir = tempdir().unwrap();
    let other = Host::found(dir.path(), Options::default()).opened.origin;
    let third = Host::start(dir.path(), Options::default()).opened.origin;
    let host = Host::start(dir.path(), Options::default());
    let many = next(&host, (other, 0), Op::Insert, &Vec::from_iter(0..20_000), "");
    assert!(many.rows().len() < meshrow_core::writer::LARGE_BYTES / 2);
    commit_order(&host, &[next(&host, (third, 0), Op::Insert, &[-1], ""), many]);
    assert_eq!(host.disk.stats().prepared, 1);
}

#[test]
fn a_heavy_change_that_was_begun_before_its_vote_keeps_the_writes_since() {
    let (dir, other) = (tempdir().unwrap(), tempdir().unwrap());
    let ((host, peer), empty) = (filled(dir.path()), Host::found(other.path(), Options::default()));
    let (first, ddl) = ("CREATE INDEX i ON t (k)", "DROP INDEX i; CREATE INDEX i ON t (v)");
    [&empty, &host].into_iter().for_each(|it| it.change_schema(first));
    wait_until("it is built", || host.disk.stats().unbuilt.is_empty());
    let catalog = host.readers().schema().unwrap();
    let change = meshrow_schema::plan(catalog.catalog(), &[ddl.to_owned()]).unwrap();
    let _shadow = host.disk.begin_early(&change).unwrap();
    host.write("UPDATE t SET v = 'passes' WHERE k = 1").unwrap();
    commit_order(&host, &[next(&host, (peer, 0), Op::Update, &[2], "passes")]);
    [&empty, &host].into_iter().for_each(|it| it.change_schema(ddl));
    assert_eq!(host.number("SELECT sum(k) FROM t INDEXED BY i WHERE v >= 'passes'"), 3);
    assert_eq!((host.disk.stats().begun_early, checked_schema(&host)), (1, checked_schema(&empty)));
}

#[test]
fn large_transactions_do_not_each_wait_for_a_read_that_another_program_holds() {
    let dir = tempdir().unwrap();
    let peer = Host::found(dir.path(), Options::default()).opened.origin;
    let other = Host::start(dir.path(), Options::default()).opened.origin;
    let host = Host::start(dir.path(), Options::default());
    let outside = meshrow_store::open_to_read(host.disk.db_path()).unwrap();
    outside.execute_batch("BEGIN; SELECT count(*) FROM t").unwrap();
    for key in 1..=50 {
        host.write(&format!("INSERT INTO t VALUES (-{key}, zeroblob(550000))")).unwrap();
    }
    let is_quick = |round: i64| {
        let keys = Vec::from_iter(round * 8000..(round + 1) * 8000);
        let small = next(&host, (other, 0), Op::Insert, &[-100 - round], "");
        let (large, began) = (next(&host, (peer, 0), Op::Insert, &keys, ""), Instant::now());
        let shadows = host.disk.stats().prepared;
        commit_order(&host, &[small, large]);
        began.elapsed() < Duration::from_secs(2) && host.disk.stats().prepared > shadows
    };
    // The wait alone takes that long, so only one that is spared it can be quick.
    assert_eq!((0..30).filter(|round| is_quick(*round)).take(5).count(), 5);
}

/// So a peer begins only once the origin has finished, and takes as long again.
#[test]
#[should_panic(expected = "peers get no preview")]
fn known_issue_that_peers_cannot_begin_early_on_a_transaction_that_inserts_deleted_rows_again() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    host.author(Control::Join { member: MemberId(7), member_info: member_info("b") });
    let insert = |first: i64| {
        slowly(&format!(
            "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n)
             INSERT INTO t SELECT i, hex(randomblob(200)) FROM n LIMIT 12000"
        ))
    };
    let write = |statements| block_on(host.disk.write(statements, None)).unwrap().token.time;
    let previewed_at = || {
        host.expect(|event| match event {
            Event::Preview(txn) if txn.id().is_preview() => Some(txn.stamp().time),
            _ => None,
        })
    };
    write(insert(0));
    previewed_at();
    let replaced_at = write([vec!["DELETE FROM t".into()], insert(0)].concat());
    // This one's preview ends the wait.
    write(insert(ROWS));
    assert!(previewed_at() <= replaced_at, "peers get no preview");
}

/// Until a checkpoint has copied them, each read searches all of those frames.
#[test]
#[should_panic(expected = "the whole index went through the WAL")]
fn known_issue_that_a_new_index_makes_the_wal_as_long_as_itself() {
    let dir = tempdir().unwrap();
    drop(filled(dir.path()));
    let host = Host::start(dir.path(), Options::default());
    let used = "SELECT (page_count - freelist_count) * page_size
                FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
    let wal = || dir.path().join("data.db-wal").metadata().unwrap().len() as i64;
    let (before, wal_before) = (host.number(used), wal());
    host.change_schema("CREATE INDEX i ON t (v)");
    wait_until("it is built", || host.disk.stats().rearranged == 1);
    let index = host.number(used) - before;
    assert!(wal_before < index / 2);
    assert!(wal() < index, "the whole index went through the WAL");
}
