//! Private views of the file, and the turns that send statements there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use meshrow_core::fleet_state::FleetState;
use meshrow_model::{Code, Value};
use meshrow_store::{Error, Feed, Limits, Line, Local, Pin, Rehearsal, Rehearsals};
use meshrow_store::{Request, Workspace};

use crate::node::{Txn, client_error, fleet, statements};

const DDL: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY, v, pad); CREATE INDEX by_v ON t (v)";

fn numbers(count: u64) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}

fn run(workspace: &mut Workspace, sql: &str) -> Local {
    let request = Request::Statements(statements(&[sql]).into());
    workspace.run(&request, &Limits::default(), &Arc::default()).unwrap()
}

fn first(local: Local) -> Vec<Value> {
    local.results[0].rows.as_ref().unwrap()[0].clone()
}

fn far() -> Instant {
    Instant::now() + Duration::from_secs(3600)
}

fn rehearse(rehearsal: &mut Rehearsal, sql: &str) -> Result<String, Error> {
    let line = Line {
        statement: sql.into(),
        made_for: None,
        caller: Default::default(),
        pin: Pin::at(SystemTime::now()),
        input: None,
        copies: false,
        memo: Default::default(),
    };
    let rows = rehearsal.run(&line, far(), &Arc::default())?.0.rows.unwrap_or_default();
    Ok(rows.iter().flatten().map(Value::to_string).collect::<Vec<_>>().join(" "))
}

/// The commits are large enough to fill several blocks of the log's index, and to be checkpointed.
#[test]
fn a_workspace_keeps_one_commit_while_the_file_moves_on_and_leaves_the_file_alone() {
    const CHECK: &str = "SELECT count(*), min(v), max(v), sum(length(pad)) FROM t NOT INDEXED";
    let [mut node] = fleet(DDL);
    node.write(1, &[&format!("{} INSERT INTO t SELECT i, 1, zeroblob(400) FROM n", numbers(9000))]);
    let (path, done) = (node.path(), AtomicBool::new(false));
    let look = || {
        let (mut seen, mut rng) = (0, fastrand::Rng::with_seed(0));
        while !done.load(Relaxed) || seen == 0 {
            let mut workspace = Workspace::open(&path).unwrap();
            let before = first(run(&mut workspace, CHECK));
            assert_eq!((&before[0], &before[1]), (&9000.into(), &before[2]));
            assert_eq!(run(&mut workspace, "UPDATE t SET v = -v").row_count, 9000);
            run(&mut workspace, "UPDATE t SET v = -v");
            assert_eq!(first(run(&mut workspace, CHECK)), before);
            run(&mut workspace, "DELETE FROM t WHERE k % 2");
            seen += 1;
            std::thread::sleep(Duration::from_millis(rng.u64(..100)));
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(look);
        for time in 2..40 {
            node.write(time, &[&format!("UPDATE t SET v = {time}, pad = randomblob(400)")]);
            if time % 7 == 0 {
                node.db.make_durable().unwrap();
            }
        }
        done.store(true, Relaxed);
    });
    assert_eq!(node.rows("(SELECT count(*), min(v), max(v) FROM t)"), ["9000 39 39"]);
}

#[test]
fn a_workspace_sees_the_latest_of_many_versions_of_a_page_in_a_long_log() {
    let [mut node] = fleet(DDL);
    node.write(1, &[&format!("{} INSERT INTO t SELECT i, 0, zeroblob(400) FROM n", numbers(500))]);
    let mut oldest = Workspace::open(&node.path()).unwrap();
    for time in 2..4000 {
        node.write(time, &[&format!("UPDATE t SET v = v + 1 WHERE k = {}", 1 + time * 37 % 500)]);
        if time % 97 == 0 {
            let mut workspace = Workspace::open(&node.path()).unwrap();
            for source in ["t NOT INDEXED", "t INDEXED BY by_v"] {
                let sum = first(run(&mut workspace, &format!("SELECT sum(v) FROM {source}")));
                assert_eq!(sum, [Value::Integer(time as i64 - 1)]);
            }
        }
    }
    assert_eq!(first(run(&mut oldest, "SELECT sum(v) FROM t")), [0.into()]);
}

#[test]
fn work_from_a_workspace_merges_with_what_peers_did_meanwhile_alike_everywhere() {
    let [mut a, mut b] = fleet(DDL);
    let rows = b.write(1, &["INSERT INTO t VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)"]);
    a.apply(&[&rows]);
    let mut workspace = Workspace::open(&a.path()).unwrap();
    let local = run(&mut workspace, "UPDATE t SET v = v * 10");
    let meanwhile = b.write(2, &["DELETE FROM t WHERE k = 1", "UPDATE t SET v = 0, pad = 7"]);
    a.apply(&[&meanwhile]);
    let stamp = a.stamp(3);
    let Local { rows, deps, .. } = a.batch(|db| db.adopt_local(local, stamp)).unwrap();
    assert_eq!(deps.iter().map(|dep| dep.origin).collect::<Vec<_>>(), [b.origin]);
    b.apply(&[&Txn { stamp, rows, deps }]);
    assert_eq!(a.rows("t"), ["2 20 7", "3 30 7"]);
    assert_eq!(b.rows("t"), a.rows("t"));
}

#[test]
fn a_tombstone_that_a_workspace_has_not_seen_outlasts_pruning_or_else_its_inserts_are_refused() {
    for is_replaced in [false, true] {
        let [mut a, mut b] = fleet(DDL);
        let mut workspace = Workspace::open(&a.path()).unwrap();
        workspace.stand_by().unwrap();
        assert!(a.db.show(&mut workspace, &FleetState::default()).unwrap());
        let sql = statements(&["INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)"]);
        let request = Request::Statements(sql.into());
        let local = workspace.run_once(&request, &Limits::default(), &Arc::default()).unwrap();
        a.apply(&[
            &b.write(1, &["INSERT INTO t VALUES (1, 0, 0)"]),
            &b.write(2, &["DELETE FROM t"]),
        ]);
        a.prune(2);
        if is_replaced {
            b.prune(2);
            a.db.replace_with(&b.db).unwrap();
        }
        let stamp = a.stamp(3);
        let outcome = a.batch(|db| db.adopt_local(local, stamp));
        if is_replaced {
            assert_eq!(client_error(outcome.unwrap_err()).code, Code::Conflict);
        } else {
            assert_eq!((a.rows("t"), a.db.take_lost_inserts()), (vec!["2 2 2".to_owned()], 1));
            a.prune(3);
            assert_eq!(a.db.tombstones(), 0);
        }
    }
}

#[test]
fn statements_that_think_long_or_could_outlast_a_turn_in_one_call_give_it_up_without_a_trace() {
    let [mut node] = fleet(DDL);
    let limits = |turn| Limits { turn: Some(turn), ..Limits::default() };
    let (brief, long) = (Duration::from_millis(20), Duration::from_secs(3600));
    for (value, turn) in [
        (format!("({} SELECT max(i) FROM n)", numbers(i64::MAX as u64)), brief),
        ("hex(zeroblob(100000)) LIKE '%' || hex(zeroblob(20000)) || 'x'".into(), long),
        ("length(printf('%.*c', 2000000, 'x'))".into(), long),
    ] {
        let sql =
            statements(&["INSERT INTO t (k) VALUES (1)", &format!("UPDATE t SET v = {value}")]);
        let stamp = node.stamp(1);
        let outcome = node.batch(|db| db.run_local(&sql, stamp, &limits(turn)));
        assert!(matches!(outcome, Err(Error::Slow)), "{value}: {outcome:?}");
        assert!(node.rows("t").is_empty());
    }
}

#[test]
fn a_rehearsal_follows_others_commits_until_one_meets_its_own_rows() {
    let [mut node, mut peer] = fleet(DDL);
    let feed = Feed::default();
    node.db.report_to(feed.clone());
    node.write(10, &["INSERT INTO t (k, v) VALUES (1, 'a'), (2, 'b'), (3, 'c')"]);
    let rehearsals = Rehearsals::new(&node.path(), feed, Limits::default());
    let all = |it: &mut Rehearsal| rehearse(it, "SELECT k || v FROM t NOT INDEXED").unwrap();
    let mut mine = rehearsals.begin(None, &[], far(), &Arc::default()).unwrap();
    rehearse(&mut mine, "UPDATE t SET v = 'mine' WHERE k = 1").unwrap();
    let failed = rehearse(&mut mine, "INSERT OR FAIL INTO t (k, v) VALUES (9, 'x'), (1, 'x')");
    assert_eq!(client_error(failed.unwrap_err()).code, Code::Constraint);

    node.write(11, &["DELETE FROM t WHERE k = 2", "INSERT INTO t (k, v) VALUES (4, 'd')"]);
    node.apply(&[&peer.write(1, &["INSERT INTO t (k, v) VALUES (3, 'loses')"])]);
    assert_eq!(all(&mut mine), "1mine 2b 3c");
    let mut mine = mine.follow().unwrap().unwrap();
    assert_eq!(all(&mut mine), "1mine 3c 4d");

    node.write(12, &["UPDATE t SET pad = 1 WHERE k = 1"]);
    assert!(mine.follow().unwrap().is_none());
    assert_eq!(all(&mut rehearsals.begin(None, &[], far(), &Arc::default()).unwrap()), "1a 3c 4d");
    node.migrate("ALTER TABLE t ADD w DEFAULT 5");
    let mut later = rehearsals.begin(None, &[], far(), &Arc::default()).unwrap();
    assert_eq!(rehearse(&mut later, "UPDATE t SET w = w + 1 RETURNING w").unwrap(), "6 6 6");
}

/// A shadow that restores a missing row notes it as dead, with no delete for the next insert to name.
#[test]
fn a_row_that_was_restored_as_missing_can_be_inserted_and_deleted_while_versions_spill() {
    let [mut peer, mut node] = fleet("CREATE TABLE t (k INTEGER PRIMARY KEY)");
    node.db.set_recent_versions_limit(0);
    let (missing, other) = (
        peer.db.original(1, vec![1.into()]).unwrap(),
        peer.write(1, &["INSERT INTO t VALUES (2)"]),
    );
    node.batch(|db| db.restore(missing).and_then(|()| db.apply_rows(other.stamp, &other.rows)))
        .unwrap();
    node.apply(&[&peer.write(2, &["INSERT INTO t VALUES (1)"])]);
    node.apply(&[&peer.write(3, &["DELETE FROM t WHERE k = 1"])]);
    assert_eq!(node.rows("t"), ["2"]);
}

/// A value that repeats the previous row's takes one byte, and sorting parts such neighbours.
#[test]
fn sorting_takes_no_write_past_the_limit_on_its_size() {
    let [mut node] = fleet(DDL);
    node.write(1, &["INSERT INTO t VALUES (-1, 0, 0)"]);
    let rows = "SELECT i % 5000 * 2 + (i > 5000), 1, printf('%200d', i > 5000) FROM n";
    let sql = format!("{} INSERT INTO t {rows}", numbers(10_000));
    let request = Request::Statements(statements(&[&sql]).into());
    let bytes_within = |bytes| {
        let (workspace, limits) =
            (Workspace::open(&node.path()).unwrap(), Limits { bytes, ..Limits::default() });
        workspace.run_once(&request, &limits, &Arc::default()).unwrap().rows.len()
    };
    assert!(bytes_within(8 << 20) > 1 << 20, "it grows where it may");
    assert!(bytes_within(1 << 20) <= 1 << 20);
}
