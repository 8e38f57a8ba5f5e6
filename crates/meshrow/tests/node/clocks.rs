//! A transaction's time, and wrong clocks on nodes that are cut off.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use serde_json::json;

use crate::harness::{Http, TestFleet, eventually, numbers};
use crate::joining::{await_warning, mark_of};

const HOUR_MS: i64 = 3_600_000;
const VALUE: &str = "SELECT value FROM items WHERE id = 1";

/// How many seconds a new stamp of this node is ahead of the real time.
fn lead(node: &Http) -> i64 {
    let token = node.write("INSERT OR REPLACE INTO items VALUES (0, 0)").token();
    let micros = i64::from_str_radix(token.split(['-', '.']).nth(1).unwrap(), 16).unwrap();
    micros / 1_000_000 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

/// A fleet that holds row 1, after n3 has written once while cut off with its clock ahead.
fn after_a_boot_ahead(ahead_ms: i64, while_wrong: impl FnOnce(&Http)) -> TestFleet {
    let fleet = TestFleet::up(4, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'first')").ok();
    fleet.converge();
    fleet.partition("n3").unwrap();
    fleet.kill("n3").unwrap();
    fleet.skew("n3", ahead_ms).unwrap();
    fleet.start("n3").unwrap();
    eventually("n3 writes", || fleet.n(3).write("REPLACE INTO items VALUES (3, 3)").status == 200);
    while_wrong(&fleet.n(3));
    fleet.skew("n3", 0).unwrap();
    fleet.heal().unwrap();
    fleet.converge();
    fleet
}

/// Checks that the later of two concurrent edits wins, that lag is measured, and that tombstones
/// go.
fn assert_time_is_kept(fleet: &TestFleet) {
    let seconds_of_lag = || {
        let metrics = fleet.n(0).get("/metrics").body;
        let sum = metrics.lines().find_map(|line| line.strip_prefix("meshrow_lag_seconds_sum "));
        sum.unwrap().parse::<f64>().unwrap()
    };
    sleep(Duration::from_secs(2));
    fleet.partition("n1").unwrap();
    sleep(Duration::from_millis(500));
    let before = seconds_of_lag();
    let edit = |_| fleet.n(1).write("UPDATE items SET value = 'older' WHERE id = 1").token();
    let older: Vec<_> = (0..50).map(edit).collect();
    sleep(Duration::from_secs(3));
    fleet.n(2).write("UPDATE items SET value = 'newer' WHERE id = 1").ok();
    fleet.heal().unwrap();
    fleet.converge();
    // The tables are identical even before the edits that lost have arrived.
    assert_eq!(fleet.n(0).rows_after(&older[49], VALUE), json!([["newer"]]));
    let mean = (seconds_of_lag() - before) / 50.0;
    assert!((2.5..600.0).contains(&mean), "writes that waited 3 s had a lag of {mean} s");

    let token = fleet.n(0).write("DELETE FROM items").token();
    fleet.n(1).rows_after(&token, VALUE);
    eventually("the markers go", || fleet.n(1).status()["markers"] == 0);
}

#[test]
fn a_cut_off_node_that_boots_a_year_ahead_warns_and_leaves_stamps_alone() {
    let fleet = after_a_boot_ahead(365 * 24 * HOUR_MS, |node| {
        await_warning(node, "365 days ahead of the last time");
        assert!(lead(node) <= 1);
    });
    assert!(lead(&fleet.n(0)).abs() < 60);
    assert_time_is_kept(&fleet);
}

#[test]
fn stamps_that_a_cut_off_node_took_an_hour_ahead_still_order_edits_and_measure_lag() {
    let fleet = after_a_boot_ahead(HOUR_MS, |_| ());
    fleet.all().iter().for_each(|node| await_warning(node, "stamps are"));
    assert_time_is_kept(&fleet);
}

/// Boots the last node of three, which is cut off and has this clock.
fn boot_cut_off(fleet: &TestFleet, ahead_ms: i64) {
    let mark = mark_of(&fleet.n(2));
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).unwrap();
    std::fs::remove_file(mark).unwrap();
    fleet.skew("n2", ahead_ms).and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).await_health();
}

#[test]
fn history_outlasts_a_cut_off_node_that_boots_days_ahead() {
    for (hours, is_believed) in [(30, true), (30 * 24, false)] {
        let fleet = TestFleet::up_with(3, 1, &["--trust-disk"]);
        let node = fleet.n(0);
        node.write("INSERT INTO items VALUES (1, 'first')").ok();
        let delete = node.write("DELETE FROM items").token();
        fleet.converge();
        boot_cut_off(&fleet, hours * HOUR_MS);
        let write = || fleet.n(2).write("REPLACE INTO items VALUES (2, 2)");
        assert_eq!(write().status == 200, is_believed);
        fleet.skew("n2", 0).and_then(|_| fleet.heal()).unwrap();
        eventually("it writes", || write().status == 200);
        node.rows_after(&write().token(), VALUE);
        assert_eq!(lead(&node) > 24 * 3600, is_believed);
        for path in ["/v1/history", "/v1/history?since=1h"] {
            assert!(node.get(path).body.contains(&delete), "{path} lacks the delete");
        }
        eventually("it is undone", || node.post(&format!("/v1/undo/{delete}"), "").status == 200);
        assert_eq!(node.rows(VALUE), json!([["first"]]));
    }
}

#[test]
fn a_boot_with_an_unbelievable_clock_refuses_writes_unless_the_operator_trusts_it() {
    for is_trusted in [false, true] {
        let trust = format!("--trust-clock={is_trusted}");
        let fleet = TestFleet::up_with(3, 1, &["--trust-disk", &trust]);
        fleet.n(0).write("INSERT INTO items VALUES (1, 'first')").ok();
        fleet.converge();
        boot_cut_off(&fleet, 72 * HOUR_MS);
        let node = fleet.n(2);
        assert_eq!(node.rows(VALUE), json!([["first"]]));
        if is_trusted {
            assert!(lead(&node) > 71 * 3600 && sql_lead(&node) > 71 * 3600);
            continue;
        }
        await_warning(&node, "refuses writes");
        node.write("DELETE FROM items").refused(503, "not_ready", "--trust-clock");
        node.query("", "SELECT unixepoch()").refused(503, "not_ready", "--trust-clock");
        fleet.heal().unwrap();
        eventually("it writes", || node.write("DELETE FROM items").status == 200);
        assert!(lead(&node).abs() < 60 && sql_lead(&node).abs() < 60);
    }
}

/// How many seconds the time that this node gives to SQL is ahead of the real time.
fn sql_lead(node: &Http) -> i64 {
    let time = node.rows("SELECT unixepoch()")[0][0].as_i64().unwrap();
    time - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

#[test]
fn sql_goes_by_the_fleets_time_and_is_refused_after_a_leap_that_no_peer_confirms() {
    let fleet = TestFleet::up(3, 1);
    let (node, pg) = (fleet.n(2), fleet.node("n2").unwrap().pg);
    let in_postgres = |sql| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (session, link) = tokio_postgres::connect(&pg, tokio_postgres::NoTls).await?;
            tokio::spawn(link);
            session.batch_execute(sql).await
        })
    };
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP)")
        .ok();
    // Only n2 has the machine's clock, so that is two hours slow.
    fleet.skew("n0,n1", 2 * HOUR_MS).unwrap();
    eventually("n2 goes by its peers", || {
        node.query("", "SELECT unixepoch()").status == 200 && sql_lead(&node) > 7000
    });
    let writes = [
        "INSERT INTO t (k) VALUES (1)",
        "INSERT INTO t VALUES (2, datetime('now'))",
        &format!("{} INSERT INTO t SELECT i + 9, CURRENT_TIMESTAMP FROM n", numbers(200_000)),
    ];
    writes.iter().for_each(|sql| _ = node.write(sql).ok());
    let in_session = [
        "INSERT INTO t VALUES (3, now())",
        "INSERT INTO t VALUES (4, now() - interval '1 second')",
    ];
    in_session.into_iter().for_each(|sql| in_postgres(sql).unwrap());
    let is_recent = "SELECT count(*) FROM t WHERE abs(unixepoch(at) - unixepoch()) < 600";
    assert_eq!(node.rows(is_recent), json!([[200_004]]));

    node.write("DELETE FROM t").ok();
    fleet.partition("n2").and_then(|_| fleet.skew("n2", 5 * HOUR_MS)).unwrap();
    await_warning(&node, "refuses SQL that reads the time");
    writes.iter().for_each(|sql| _ = node.write(sql).refused(503, "not_ready", "its clock"));
    node.post("/v1/subscriptions", json!("SELECT date('now')")).refused(
        503,
        "not_ready",
        "its clock",
    );
    for sql in in_session {
        let outcome = format!("{:?}", in_postgres(sql));
        assert!(outcome.contains("its clock"), "{sql}: {outcome}");
    }
    node.write("INSERT INTO t VALUES (1, '2027-01-01')").ok();
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    node.query("", "SELECT unixepoch()").refused(503, "not_ready", "its clock");
    fleet.heal().unwrap();
    eventually("it knows the time", || node.query("", "SELECT unixepoch()").status == 200);
    assert!((7000..7400).contains(&sql_lead(&node)));
}

#[test]
fn history_outlasts_a_leap_of_the_clock_while_its_node_is_down() {
    for (nodes, name) in [(1, "n0"), (3, "n2")] {
        let fleet = TestFleet::up(nodes, 1);
        let (node, dir) = (fleet.all().pop().unwrap(), fleet.node(name).unwrap().dir);
        node.write("INSERT INTO items VALUES (1, 'first')").ok();
        let delete = node.write("DELETE FROM items").token();
        fleet.stop(name).unwrap();
        // A skew does not reach the files' times.
        for file in dir.join("history").read_dir().unwrap() {
            let file = std::fs::File::open(file.unwrap().path()).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_hours(30)).unwrap();
        }
        fleet.skew(name, 30 * HOUR_MS).and_then(|_| fleet.start(name)).unwrap();
        node.await_health();
        // A node looks for what has expired as it stops.
        fleet.stop(name).unwrap();
        fleet.skew(name, 0).and_then(|_| fleet.start(name)).unwrap();
        node.await_health();
        assert!(node.get("/v1/history").body.contains(&delete), "its history is gone");
        eventually("it is undone", || node.post(&format!("/v1/undo/{delete}"), "").status == 200);
        assert_eq!(node.rows(VALUE), json!([["first"]]));
    }
}

#[test]
fn a_lone_node_ages_its_history_by_the_time_that_it_runs_and_not_by_its_clock() {
    const LIMIT: Duration = Duration::from_secs(8);
    let fleet = TestFleet::up_with(1, 1, &["--history-seconds=8"]);
    let path = fleet.node("n0").unwrap().dir.join("history/0000000000000001.history");
    let began = Instant::now();
    fleet.n(0).write("INSERT INTO items VALUES (1, 'first')").ok();
    fleet.stop("n0").unwrap();
    let file = std::fs::File::open(&path).unwrap();
    file.set_modified(SystemTime::now() - Duration::from_hours(30)).unwrap();
    fleet.skew("n0", 30 * HOUR_MS).unwrap();
    // No run is as long as the limit, so their times must add up.
    eventually("the file is removed", || {
        fleet.start("n0").unwrap();
        sleep(LIMIT / 4);
        fleet.stop("n0").unwrap();
        !path.exists()
    });
    assert!(began.elapsed() > LIMIT, "it went after {:?}", began.elapsed());
}

#[test]
fn an_age_is_counted_by_the_time_of_day_while_stamps_lead() {
    let fleet = TestFleet::up_with(3, 1, &["--trust-disk"]);
    let (node, mark) = (fleet.n(0), mark_of(&fleet.n(2)));
    let first = node.write("INSERT INTO items VALUES (0, 0)").token();
    fleet.converge();
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).unwrap();
    std::fs::remove_file(mark).unwrap();
    fleet.skew("n2", 2 * HOUR_MS).and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).await_health();
    let token = fleet.n(2).write("INSERT INTO items VALUES (2, 2)").token();
    fleet.skew("n2", 0).and_then(|_| fleet.heal()).unwrap();
    node.rows_after(&token, VALUE);
    let write = node.write("INSERT INTO items VALUES (1, 1)").token();
    std::thread::sleep(Duration::from_secs(3));
    assert!(!node.get("/v1/history?since=1s").body.contains(&write), "it lists an older write");
    let began = Instant::now();
    let last = node.write("INSERT INTO items VALUES (3, 3)").token();
    let lists = |index, bound| {
        let age = began.elapsed().as_millis() + 500;
        let listed = fleet.n(index).get(&format!("/v1/history?{bound}={age}ms")).body;
        [&first, &write, &last].map(|token| listed.contains(token))
    };
    let parts_them = |index| {
        lists(index, "since") == [false, false, true]
            && lists(index, "until") == [true, true, false]
    };
    eventually("an age parts the writes", || parts_them(0) && parts_them(1));
    fleet.stop("n0").and_then(|_| fleet.start("n0")).unwrap();
    node.await_health();
    eventually("it does so after a restart", || parts_them(0) && parts_them(1));
}

#[test]
fn a_cut_off_node_keeps_its_right_clock_when_all_clocks_are_stepped() {
    let fleet = TestFleet::up(4, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'first')").ok();
    fleet.converge();
    sleep(Duration::from_secs(2));
    fleet.partition("n3").unwrap();
    fleet.skew("n0,n1,n2,n3", HOUR_MS).unwrap();
    sleep(Duration::from_secs(5));
    eventually("n0 goes by the new time", || lead(&fleet.n(0)) > 3000);
    fleet.n(0).write("UPDATE items SET value = 'older' WHERE id = 1").ok();
    sleep(Duration::from_secs(1));
    fleet.n(3).write("UPDATE items SET value = 'newer' WHERE id = 1").ok();
    fleet.heal().unwrap();
    fleet.converge();
    assert_eq!(fleet.n(0).rows(VALUE), json!([["newer"]]));
}

#[test]
fn a_wrong_clock_is_named_by_its_node_and_by_its_peers() {
    let fleet = TestFleet::up(3, 1);
    fleet.skew("n1", -HOUR_MS / 6).unwrap();
    await_warning(&fleet.n(1), "clock is 10 min behind its peers'");
    await_warning(&fleet.n(0), "the clock of n1 is 10 min behind");
    fleet.skew("n1", 0).unwrap();
    for node in fleet.all() {
        eventually("the warnings end", || !node.status()["warnings"].to_string().contains("clock"));
    }
}

/// A statement runs by key from its second use on.
#[test]
fn a_transaction_that_runs_by_key_has_one_time() {
    let fleet = TestFleet::up(1, 1);
    let (node, now) = (fleet.n(0), "pg_clock(6, 'now')");
    let insert = format!("INSERT INTO items VALUES (?, {now})");
    for id in 1..=20 {
        node.post("/v1/transactions", json!([[insert, [id]], [insert, [-id]]])).ok();
    }
    assert_eq!(node.rows("SELECT count(DISTINCT value) FROM items"), json!([[20]]));
}
