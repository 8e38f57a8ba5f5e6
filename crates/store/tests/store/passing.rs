//! Writes that pass a slow one, judged against plain SQLite running them in series.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{FleetId, MemberId};
use meshrow_core::{author::Author, control::MemberInfo};
use meshrow_model::{Params, Statement};
use meshrow_store::{
    Caller, Database, Error, Limits, Line, Local, OldRows, Passing, Pin, Request, Script, Seen,
    SlowWrite, Statements, Step, Workspace,
};
use rusqlite::Connection;

use crate::node::{Node, Txn, fleet, rows, seeds};

const DDL: &str =
    "CREATE TABLE t (k INTEGER PRIMARY KEY, a, b, g AS (a + 1)); CREATE INDEX by_a ON t (a);
    CREATE TABLE u (x TEXT COLLATE NOCASE, k INTEGER, a CHECK (a < 40), PRIMARY KEY (x, k));
    CREATE VIEW v AS SELECT * FROM t; CREATE VIEW joined AS SELECT x FROM t NATURAL JOIN u";
const FILL: [&str; 4] = [
    "DELETE FROM t",
    "DELETE FROM u",
    "INSERT INTO t VALUES (0, 1, 2), (1, 3, 0), (2, 2, 5), (3, 0, 1), (4, 5, 4), (5, 4, 3)",
    "INSERT INTO u VALUES ('p', 1, 3), ('P', 2, 2), ('q', 2, 0), ('Q', 6, 5)",
];
/// Each `#` becomes a small number.
const STATEMENTS: &[&str] = &[
    "UPDATE t SET a = a + # WHERE k = #",
    "UPDATE t SET a = # WHERE k = #",
    "UPDATE t SET b = # WHERE k = #",
    "UPDATE t SET a = a * 2 + #",
    "UPDATE t SET b = #; -- all",
    "UPDATE OR IGNORE main.t AS it SET b = it.a + # WHERE a > # OR k = #",
    "UPDATE t SET b = g WHERE t.k IN (#, #, #)",
    "UPDATE t SET k = # WHERE k = #",
    "UPDATE OR REPLACE t SET k = # WHERE k = #",
    "UPDATE t SET b = (SELECT sum(a) FROM t) WHERE k = #",
    "UPDATE t SET b = (SELECT max(a) FROM v)",
    "UPDATE t SET b = (SELECT count(*) FROM u WHERE u.k = t.k)",
    "UPDATE t SET b = u.a FROM u WHERE u.k = t.k AND x = 'p'",
    "UPDATE t SET b = changes() WHERE k = #",
    "UPDATE u SET a = a * 3 + #",
    "UPDATE u SET a = a + # WHERE x = 'Q'",
    "DELETE FROM t WHERE k = #",
    "DELETE FROM t WHERE a < #",
    "DELETE FROM t WHERE a = (SELECT min(a) FROM 't')",
    "WITH c (n) AS (SELECT k FROM u) DELETE FROM t WHERE k IN c",
    "DELETE FROM u WHERE k = #",
    "DELETE FROM u",
    "INSERT INTO t VALUES (#, #, #)",
    "INSERT INTO t VALUES (8 + #, #, #)",
    "INSERT OR IGNORE INTO t VALUES (#, #, #), (#, #, #)",
    "REPLACE INTO t VALUES (#, #, #)",
    "INSERT INTO t VALUES (#, #, #) ON CONFLICT DO UPDATE SET a = a + excluded.a",
    "INSERT INTO t VALUES (#, #, #) ON CONFLICT DO UPDATE SET b = excluded.b",
    "INSERT INTO t VALUES (#, #, #) ON CONFLICT DO UPDATE SET b = excluded.b WHERE a > #",
    "INSERT INTO t SELECT max(k) + 1, #, # FROM t HAVING count(*) > 0",
    "INSERT INTO u VALUES ('P', #, #) ON CONFLICT DO NOTHING",
    "INSERT INTO u VALUES ('q', #, #)",
    "REPLACE INTO u SELECT 'r', k, b FROM t",
    "REPLACE INTO u SELECT 's', 0, count(*) FROM t",
    "REPLACE INTO u SELECT 's', 1, count(*) FROM joined",
    "SELECT sum(a) FROM t",
    "SELECT count(*) FROM u JOIN t USING (a)",
];

/// Each statement's count of changed rows, or its one value. Nothing if the transaction failed.
type Answer = Option<Vec<Option<i64>>>;

struct Origin {
    node: Node,
    /// It gets the transactions only as effects.
    twin: Node,
    author: Author,
    fleet_state: FleetState,
    /// The old values of the last slow write.
    before: Option<bytes::Bytes>,
    /// How much of those it keeps.
    before_bytes: usize,
}

impl Origin {
    fn new() -> Self {
        let [node, twin] = fleet(DDL);
        let (author, mut fleet_state) = (Author::new(node.origin), FleetState::default());
        let (name, region, http) = Default::default();
        let info = MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http };
        fleet_state.apply(&author.clone().found(1, FleetId(1), MemberId(1), info));
        Self { node, twin, author, fleet_state, before: None, before_bytes: 1 << 20 }
    }

    fn migrate(&mut self, ddl: &str) {
        [&mut self.node, &mut self.twin].into_iter().for_each(|it| it.migrate(ddl));
    }

    /// Commits either, and gives nothing if it must wait.
    fn commit(&mut self, write: Result<Local, &Request>) -> Option<Answer> {
        let stamp = self.author.next_stamp(&self.fleet_state, 0).unwrap();
        let outcome = self.node.batch(|db| match write {
            Ok(local) => db.adopt_local(local, stamp),
            Err(request) => db.run_request(request, stamp, &Limits::default()),
        });
        let Local { rows, results, .. } = match outcome {
            Err(Error::Blocked) => return None,
            Err(Error::Client(_)) => return Some(None),
            local => local.unwrap(),
        };
        self.fleet_state.apply(&self.author.rows(&self.fleet_state, stamp, &[], rows.clone()));
        self.twin.apply(&[&Txn { stamp, rows, deps: Vec::new() }]);
        let number = |result: meshrow_model::StatementResult| match result.rows {
            Some(rows) if let meshrow_model::Value::Integer(number) = rows[0][0] => Some(number),
            Some(_) => None,
            None => Some(result.rows_affected as i64),
        };
        Some(Some(results.into_iter().map(number).collect()))
    }

    fn write(&mut self, sql: &[impl AsRef<str>]) -> Option<Answer> {
        self.commit(Err(&request(sql)))
    }

    /// The twin takes a write, and this node gets that as a peer's.
    fn hear(&mut self, sql: &[impl AsRef<str>]) {
        let stamp = self.author.next_stamp(&self.fleet_state, 0).unwrap();
        self.fleet_state.apply(&self.author.rows(
            &self.fleet_state,
            stamp,
            &[],
            Default::default(),
        ));
        let ran = self.twin.batch(|db| db.run_request(&request(sql), stamp, &Limits::default()));
        self.node.apply(&[&Txn { stamp, rows: ran.unwrap().rows, deps: Vec::new() }]);
    }

    /// Calls `meanwhile` whenever the slow write has opened a view, and once more before its commit.
    fn write_slowly(&mut self, request: &Request, meanwhile: impl FnMut(&mut Self)) -> Answer {
        let (passing, path) = (Arc::<Passing>::default(), &self.node.path());
        self.node.db.heed(passing.clone());
        let (before_bytes, run_time) = (self.before_bytes, Duration::from_secs(3600));
        let limits = Limits { before_bytes, run_time, ..Limits::default() };
        let shared = RefCell::new((self, meanwhile));
        let open = || {
            let (origin, meanwhile) = &mut *shared.borrow_mut();
            let mut workspace = Workspace::open(path)?;
            workspace.stand_by()?;
            assert!(origin.node.db.show(&mut workspace, &origin.fleet_state)?);
            meanwhile(origin);
            Ok(workspace)
        };
        let cancel = &Arc::default();
        let local =
            SlowWrite { request, limits, cancel, passing: &passing, path, open: &open }.run();
        let (origin, mut meanwhile) = shared.into_inner();
        meanwhile(origin);
        passing.end();
        origin.before = local.as_ref().ok()?.before.clone();
        origin.commit(Ok(local.ok()?)).unwrap()
    }

    fn tables(&self) -> Vec<String> {
        assert_eq!(tables(self.node.db.connection()), tables(self.twin.db.connection()));
        tables(self.node.db.connection())
    }
}

fn request(sql: &[impl AsRef<str>]) -> Request {
    Request::Statements(Vec::from_iter(sql.iter().map(|it| it.as_ref().into())).into())
}

fn tables(conn: &Connection) -> Vec<String> {
    [rows(conn, "t ORDER BY k"), rows(conn, "u ORDER BY x, k")].concat()
}

/// The tables, if plain SQLite gives these answers in this order.
fn in_series(history: &[(Vec<String>, Answer)]) -> Option<Vec<String>> {
    let conn = Connection::open_in_memory().unwrap();
    conn.execute_batch(&DDL.replace("));", ")) WITHOUT ROWID;")).unwrap();
    conn.execute_batch(&FILL.join(";")).unwrap();
    let number = |sql: &String| match sql.starts_with("SELECT") {
        true => conn.query_row(sql, [], |row| row.get(0)).ok(),
        false => conn.execute_batch(sql).ok().map(|()| Some(conn.changes() as i64)),
    };
    let agrees = |(sql, answer): &(Vec<String>, Answer)| {
        conn.execute_batch("BEGIN").unwrap();
        let found: Answer = sql.iter().map(number).collect();
        conn.execute_batch(if found.is_some() { "COMMIT" } else { "ROLLBACK" }).unwrap();
        found == *answer
    };
    history.iter().all(agrees).then(|| tables(&conn))
}

fn draw(rng: &mut Rng) -> Vec<String> {
    let mut all = Vec::<String>::new();
    for _ in 0..rng.usize(1..=3).min(rng.usize(1..=3)) {
        let mut sql = rng.choice(STATEMENTS).unwrap().to_string();
        while sql.contains('#') {
            sql = sql.replacen('#', &rng.u8(..8).to_string(), 1);
        }
        all.extend(sql.contains("changes()").then(|| "UPDATE u SET a = 1 WHERE a > 2".into()));
        all.push(sql);
    }
    all
}

/// The same statement, but too slow for the writer on any machine.
fn slowed(sql: &str) -> String {
    let large = "length(zeroblob(2000000))";
    match sql.split_once("WHERE ").filter(|_| !sql.contains("VALUES")) {
        Some((start, rest)) => format!("{start}WHERE {large} AND {rest}"),
        None => sql
            .replacen(
                "SET b = ",
                &format!("SET b = 0 * {large} + "),
                usize::from(sql.starts_with("UP")),
            )
            .replacen("SET a = a *", &format!("SET a = 0 * {large} + a *"), 1)
            .replacen("t VALUES (", &format!("t VALUES (0 * {large} + "), 1),
    }
}

#[test]
fn a_slow_write_and_those_that_pass_it_give_the_answers_and_tables_of_their_order_of_commits() {
    fit_the_order_of_commits(draw);
}

#[test]
fn so_does_one_that_has_both_slow_and_quick_statements() {
    fit_the_order_of_commits(|rng| {
        let mut all = [draw(rng), draw(rng)].concat();
        let at = rng.usize(..all.len());
        all[at] = slowed(&all[at]);
        all
    });
}

fn fit_the_order_of_commits(draw_slow: fn(&mut Rng) -> Vec<String>) {
    let (mut origin, mut passed, mut waited) = (Origin::new(), 0, 0);
    for seed in seeds(0..1500) {
        let (mut rng, mut passers) = (Rng::with_seed(seed), Vec::new());
        origin.write(&FILL).unwrap().unwrap();
        let slow = draw_slow(&mut rng);
        let answer = origin.write_slowly(&request(&slow), |origin| {
            for sql in Vec::from_iter((0..rng.usize(..5)).map(|_| draw(&mut rng))) {
                let answer = origin.write(&sql);
                *(if answer.is_some() { &mut passed } else { &mut waited }) += 1;
                passers.extend(answer.filter(Option::is_some).map(|answer| (sql, answer)));
            }
        });
        let (found, slow) = (Some(origin.tables()), [(slow, answer)]);
        // A write that fails commits nothing, so it may have its place before any of its passers.
        let earliest = if slow[0].1.is_some() { passers.len() } else { 0 };
        let fits = |at| in_series(&[&passers[..at], &slow, &passers[at..]].concat()) == found;
        let is_serial = (earliest..=passers.len()).rev().any(fits);
        assert!(is_serial, "seed {seed}: {slow:?} after {passers:#?} left {found:?}");
    }
    assert!(passed > waited / 2 && waited > 0, "{passed}, {waited}");
}

#[test]
fn the_usual_small_writes_pass_the_usual_large_ones_even_on_the_same_rows() {
    let mut origin = Origin::new();
    for slow in [
        "UPDATE t SET b = 7",
        "UPDATE t SET a = a + 1",
        "DELETE FROM t WHERE a < 3",
        "DELETE FROM t",
        "UPDATE t SET b = (SELECT max(a) FROM u WHERE u.k = t.k)",
        "INSERT INTO t SELECT 100 + a, 0, 0 FROM u",
    ] {
        origin.write(&FILL).unwrap().unwrap();
        let mut small = vec![
            "UPDATE t SET a = a + 1 WHERE k = 2",
            "INSERT INTO t VALUES (9, 1, 1)",
            "DELETE FROM t WHERE k = 3",
            "INSERT INTO t VALUES (3, 1, 1) ON CONFLICT DO UPDATE SET a = excluded.a",
        ];
        let pass = |origin: &mut Origin| {
            small
                .drain(..)
                .for_each(|sql| assert!(origin.write(&[sql]).is_some(), "{slow}: {sql}"));
        };
        origin.write_slowly(&request(&[slow]), pass).unwrap();
        origin.tables();
        assert_eq!(origin.node.rows("t").is_empty(), slow == "DELETE FROM t");
    }
}

/// Each of `small` must pass the slow write's first run. Gives how many views that took.
fn pass_first_run(slow: &[String], small: &[&[&str]]) -> u32 {
    let (mut origin, mut views, mut history) = (Origin::new(), 0, Vec::new());
    origin.write(&FILL).unwrap().unwrap();
    let answer = origin.write_slowly(&request(slow), |origin| {
        for sql in small.iter().filter(|_| views == 0) {
            let answer = origin.write(sql).unwrap_or_else(|| panic!("{sql:?} waits for {slow:?}"));
            history.push((sql.iter().map(|it| it.to_string()).collect(), answer));
        }
        views += 1;
    });
    let (slow, found) = ([(slow.to_vec(), answer)], Some(origin.tables()));
    assert!(slow[0].1.is_some());
    assert_eq!(in_series(&[&history[..], &slow].concat()), found, "{slow:?}");
    views - 1
}

#[test]
fn writes_pass_a_slow_one_whose_quick_statements_use_the_same_rows() {
    let (note, count) = (
        "INSERT INTO u SELECT 'log', max(k) + 1, count(*) FROM u",
        "INSERT INTO t VALUES (4, 0, 0) ON CONFLICT DO UPDATE SET b = b + 1",
    );
    for slow in ["DELETE FROM t WHERE a < 0", "DELETE FROM t WHERE a < 3", "UPDATE t SET a = a * 2"]
    {
        let slow = [note.into(), slowed(slow), count.into(), "SELECT sum(a + b) FROM t".into()];
        assert_eq!(pass_first_run(&slow, &[&[note, count], &[count]]), 2);
    }
}

/// Its effects are sorted, both in its first run and in a round. Rows then come before earlier statements' rows.
#[test]
fn a_large_write_that_is_passed_keeps_each_of_its_neighbouring_inserts() {
    let raise = "UPDATE w SET n = n + 1 WHERE length(zeroblob(2000000))";
    let count = "INSERT INTO t VALUES (4, 0, 0) ON CONFLICT DO UPDATE SET b = b + 1";
    let slow = "INSERT INTO u VALUES ('z', 0 * length(zeroblob(2000000)), 0)";
    let quick = "INSERT INTO u SELECT 'a', b, 0 FROM t WHERE k = 4";
    for small in [&[count][..], &[count, "UPDATE w SET n = n + 1"]] {
        let (mut origin, mut views) = (Origin::new(), 0);
        origin.migrate("CREATE TABLE w (k INTEGER PRIMARY KEY, n)");
        let fill = "WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 5000)
            INSERT INTO w SELECT i, 0 FROM n";
        origin.write(&[&FILL[..], &[fill]].concat()).unwrap().unwrap();
        let pass = |origin: &mut Origin| {
            views += 1;
            assert!(views > 2 || origin.write(small).is_some());
        };
        origin.write_slowly(&request(&[raise, slow, quick, count]), pass).unwrap();
        assert_eq!(origin.node.rows("u WHERE x IN ('a', 'z')"), ["'a' 6 0", "'z' 0 0"]);
        origin.tables();
    }
}

/// A reader would see them first, and then a slow write that had not seen them.
#[test]
fn writes_wait_for_a_slow_one_that_scans_what_they_change() {
    let mut origin = Origin::new();
    let small: [&[&str]; 4] = [
        &["UPDATE t SET a = a + 1 WHERE k = 4"],
        &["INSERT INTO t VALUES (9, 0, 1)"],
        &["DELETE FROM t WHERE k = 5"],
        &["INSERT INTO t VALUES (1, 0, 1) ON CONFLICT DO UPDATE SET a = excluded.a"],
    ];
    for slow in [
        &["DELETE FROM t WHERE k IN (SELECT k FROM t ORDER BY a LIMIT 2)"][..],
        &["UPDATE t SET a = (SELECT sum(a) FROM t) WHERE a < 2"],
        &["UPDATE t SET b = u.a + t.a FROM u WHERE u.k = t.k AND x = 'q'"],
        &["UPDATE t SET k = k + 100 WHERE a < 2"],
        &["DELETE FROM u WHERE k NOT IN (SELECT a FROM t)"],
        &["INSERT INTO u SELECT 'copy', k, a FROM t"],
        &["UPDATE t SET b = a + (SELECT count(*) FROM meshrow_members)"],
        &["DELETE FROM t WHERE a < 2", "INSERT INTO t SELECT 20 + k, a, b FROM t"],
    ] {
        let slow = Vec::from_iter(
            slow.iter().map(|it| slowed(it).replace("20 + k", "k + length(zeroblob(2000000))")),
        );
        origin.write(&FILL).unwrap().unwrap();
        let wait = |origin: &mut Origin| {
            small.iter().for_each(|sql| assert_eq!(origin.write(sql), None, "{slow:?}: {sql:?}"));
        };
        origin.write_slowly(&request(&slow), wait).unwrap();
    }
}

/// It leaves no effect by which to tell that it has read that key.
#[test]
fn writes_wait_for_a_slow_one_that_has_rolled_back_an_insert_into_their_table() {
    let mut origin = Origin::new();
    origin.write(&FILL).unwrap().unwrap();
    let line = |sql: &str| {
        let (made_for, caller, input, copies, memo) = Default::default();
        let (statement, pin) = (sql.into(), Pin::at(SystemTime::now()));
        Arc::new(Line { statement, made_for, caller, pin, input, copies, memo })
    };
    let duplicate = "INSERT INTO t VALUES (3, 0, 0)";
    let error = origin.node.run(9, &[duplicate.into()], Limits::default()).unwrap_err();
    let failed = Step::Line(line(duplicate), Seen::of_failure(&error).unwrap());
    let (steps, new) = (vec![Step::Mark, failed, Step::Undo].into(), vec![line("DELETE FROM u")]);
    let wait = |it: &mut Origin| assert_eq!(it.write(&["DELETE FROM t WHERE k = 3"]), None);
    origin
        .write_slowly(&Request::Script(Script { steps, new, ..Script::default() }), wait)
        .unwrap();
}

#[test]
fn writes_pass_a_slow_one_that_reads_json_whatever_their_keys() {
    for sql in ["UPDATE t SET b = json_array(a)", "DELETE FROM t WHERE json_array(a) ->> 0 = 1"] {
        let small: [&[&str]; 1] = [&["INSERT INTO t VALUES ('text', 1, 1), (x'1331', 1, 1)"]];
        assert_eq!(pass_first_run(&[slowed(sql)], &small), 2);
    }
}

/// Its index keeps the client's statement from the row on which its condition fails, but not a round's.
#[test]
fn an_error_in_a_round_is_not_taken_for_the_clients() {
    let slow = "UPDATE t SET b = 0 WHERE json(b) IS NOT NULL AND a = 3";
    assert_eq!(pass_first_run(&[slow.into()], &[&["INSERT INTO t VALUES (9, 9, '[')"]]), 3);
}

/// Each round would replay the slow insert, which has by then got the new column.
#[test]
fn a_slow_write_with_quick_statements_outlasts_a_new_column() {
    let (mut origin, mut views) = (Origin::new(), 0);
    origin.write(&FILL).unwrap().unwrap();
    let count = "INSERT INTO t (k, b) VALUES (4, 0) ON CONFLICT DO UPDATE SET b = b + 1";
    let meanwhile = |origin: &mut Origin| {
        views += 1;
        if views == 1 {
            origin.migrate("ALTER TABLE t ADD c DEFAULT 5");
        }
        assert!(views > 2 || origin.write(&[count]).is_some());
    };
    let slow = "INSERT INTO t (k) VALUES (9 + 0 * length(zeroblob(2000000)))";
    origin.write_slowly(&request(&[slow, count]), meanwhile).unwrap();
    assert_eq!(origin.node.rows("t WHERE k IN (4, 9)"), ["4 5 7 6 5", "9 NULL NULL NULL 5"]);
}

/// A round has the shadow take back its first run's rows, whose values would land in the wrong columns.
#[test]
fn a_shadow_takes_back_no_row_from_a_table_that_has_been_altered_since() {
    let [mut node] = fleet("CREATE TABLE w (k INTEGER PRIMARY KEY, a, b)");
    node.write(1, &["INSERT INTO w VALUES (1, 'a', 'b')"]);
    let mut shadow =
        Database::shadow(node.still().unwrap().finish().unwrap(), node.dir.path()).unwrap();
    let table = node.db.catalog().table("w").unwrap().id;
    shadow.begin().unwrap();
    shadow.restore(node.db.original(table, vec![1.into()]).unwrap()).unwrap();
    node.migrate("ALTER TABLE w DROP a; ALTER TABLE w ADD c DEFAULT 'c'");
    let restored = shadow.restore(node.db.original(table, vec![1.into()]).unwrap());
    assert!(
        matches!(&restored, Err(Error::Unappliable(why)) if why.contains("altered")),
        "{restored:?}"
    );
}

#[test]
fn a_slow_write_that_starts_again_holds_up_only_its_own_rows_and_at_last_the_columns_of_its_undo() {
    for keeps_old in [false, true] {
        let (mut origin, mut passed) = (Origin::new(), Vec::new());
        origin.before_bytes *= usize::from(keeps_old);
        origin.write(&FILL).unwrap().unwrap();
        let upsert =
            |k| [format!("INSERT INTO t VALUES ({k}, 0, 0) ON CONFLICT DO UPDATE SET a = a + 1")];
        let meanwhile = |it: &mut Origin| {
            let keys = [3, 4, 10 + passed.len()];
            passed.push(keys.map(|k| it.write(&upsert(k)).is_some()));
        };
        origin.write_slowly(&request(&upsert(3)), meanwhile).unwrap();
        // At the very end any old values are fixed, so no write may change a column that it writes.
        assert_eq!(passed, [[true; 3], [false, true, true], [false, !keeps_old, true]]);
        let other = if keeps_old { "4 7 4 8" } else { "4 8 4 9" };
        assert_eq!(origin.node.rows("t WHERE k IN (3, 4)"), ["3 2 1 3", other]);
    }
}

#[test]
fn a_slow_write_that_is_passed_sees_all_of_a_peers_transaction_or_none() {
    let transfer = ["UPDATE t SET a = a - 10 WHERE k = 1", "UPDATE t SET a = a + 10 WHERE k = 2"];
    let across = ["UPDATE u SET a = a - 10 WHERE k = 1", "UPDATE t SET a = a + 10 WHERE k = 2"];
    let negate = "INSERT INTO u VALUES ('p', 1, 0) ON CONFLICT DO UPDATE SET a = -a";
    for (slow, peer, holds) in [
        (&["UPDATE t SET b = a"][..], transfer, "sum(b) = 15"),
        (&["UPDATE t SET b = 0 * a + (SELECT a FROM u WHERE k = 1)"], across, "min(b) = max(b)"),
        (&["UPDATE t SET b = a", negate], across, "sum(b) - (SELECT a FROM u WHERE k = 1) = 18"),
    ] {
        for peers_view in 1..=2 {
            let (mut origin, mut views) = (Origin::new(), 0);
            origin.write(&FILL).unwrap().unwrap();
            let meanwhile = |origin: &mut Origin| {
                views += 1;
                if views == peers_view {
                    origin.hear(&peer);
                }
                let has_passed = origin.write(&["UPDATE t SET a = a WHERE k = 2"]).is_some();
                // No write passes once a peer has changed what it scans. Otherwise writes to what it reads wait
                // only from its last round on.
                let is_behind = slow[0].contains("FROM u") && views >= peers_view;
                assert!(if is_behind { !has_passed } else { has_passed || views > 2 });
                let unread = "UPDATE u SET a = a WHERE k = 6";
                assert!(
                    slow[0].contains("FROM u")
                        || slow.len() > 1
                        || origin.write(&[unread]).is_some()
                );
            };
            origin.write_slowly(&request(slow), meanwhile).unwrap();
            let found = origin.write(&[format!("SELECT {holds} FROM t")]).unwrap();
            assert_eq!(found, Some(vec![Some(1)]), "{slow:?} left {:?}", origin.tables());
        }
    }
}

/// The peer's write comes first, then the small one, and then the slow one, which must see both.
fn after_a_peers_write(slow: &str, peer: &str, small: &str) -> (bool, Vec<String>) {
    let (mut origin, mut passed) = (Origin::new(), None);
    origin.write(&FILL).unwrap().unwrap();
    let meanwhile = |origin: &mut Origin| {
        passed.get_or_insert_with(|| {
            if peer.contains(" TABLE ") {
                origin.migrate(peer)
            } else {
                origin.hear(&[peer])
            }
            origin.write(&[small]).is_some()
        });
    };
    origin.write_slowly(&request(&[slow]), meanwhile).unwrap();
    origin.tables();
    (passed.unwrap(), origin.node.rows("t WHERE k IN (3, 7)"))
}

#[test]
fn a_passer_brings_in_the_rows_that_peers_have_written() {
    let (mark, elsewhere) = ("UPDATE t SET b = 100 WHERE k = 7", "UPDATE u SET a = 1");
    let (insert, keep) = ("INSERT INTO t VALUES (7, 5, 5)", "UPDATE t SET a = 9 WHERE k = 3");
    for (slow, peer, small, rows) in [
        ("INSERT OR IGNORE INTO t VALUES (7, 0, 0)", insert, mark, &["3 0 1 1", "7 5 100 6"][..]),
        ("DELETE FROM t WHERE a < 3", keep, "UPDATE t SET b = 8 WHERE a = 9", &["3 9 8 10"]),
        ("DELETE FROM t WHERE a < 3", keep, elsewhere, &["3 9 1 10"]),
        ("UPDATE t SET a = a + 1", keep, "SELECT a FROM t WHERE k = 3", &["3 10 1 11"]),
    ] {
        let (passed, found) = after_a_peers_write(slow, peer, small);
        assert_eq!(found, rows, "{slow} after {small}");
        assert!(passed, "{small} waits for {slow}");
    }
}

#[test]
fn a_write_waits_only_if_it_rests_on_a_peers_change_to_what_the_slow_one_has_scanned() {
    let slow = "INSERT INTO u SELECT 'copy', k, a FROM t";
    for (peer, passes) in [("UPDATE t SET a = 9", false), ("UPDATE t SET b = 9", true)] {
        assert_eq!(after_a_peers_write(slow, peer, "UPDATE t SET b = 1").0, passes, "{peer}");
    }
}

#[test]
fn writes_pass_after_any_amount_of_peers_rows_that_the_slow_write_does_not_read() {
    for (column, passes) in [("b", true), ("a", false)] {
        let (mut origin, mut passed) = (Origin::new(), None);
        origin.write(&FILL).unwrap().unwrap();
        let meanwhile = |origin: &mut Origin| {
            let peer = [format!("UPDATE t SET {column} = randomblob(900000) WHERE k = 1")];
            passed.get_or_insert_with(|| {
                (0..40).for_each(|_| origin.hear(&peer));
                origin.write(&["UPDATE u SET a = 1"]).is_some()
            });
        };
        origin.write_slowly(&request(&["DELETE FROM t WHERE a = 0"]), meanwhile).unwrap();
        assert_eq!(passed, Some(passes));
    }
}

#[test]
fn a_passer_brings_in_a_peers_schema_change() {
    let slow = "INSERT INTO t SELECT 7, * FROM (SELECT a, b FROM t WHERE k = 3)";
    let found =
        after_a_peers_write(slow, "CREATE TABLE w (k PRIMARY KEY)", "INSERT INTO w VALUES (1)");
    assert_eq!(found, (true, vec!["3 0 1 1".into(), "7 0 1 1".into()]));

    let (mut origin, mut views) = (Origin::new(), 0);
    origin.migrate("CREATE TABLE orders (k PRIMARY KEY); CREATE TABLE archive (k PRIMARY KEY)");
    origin.write(&["INSERT INTO orders VALUES (1)"]).unwrap().unwrap();
    let meanwhile = |origin: &mut Origin| {
        views += 1;
        if views == 1 {
            origin.migrate("ALTER TABLE orders ADD note; ALTER TABLE archive ADD note");
            origin.write(&["UPDATE orders SET note = 'paid'"]).unwrap().unwrap();
        }
    };
    let slow = ["INSERT INTO archive SELECT * FROM orders", "DELETE FROM orders"];
    origin.write_slowly(&request(&slow), meanwhile).unwrap();
    assert_eq!(origin.node.rows("archive"), ["1 'paid'"]);
}

/// Merged, it replaces the values that the slow write has judged the row by.
#[test]
fn a_peers_insert_of_a_row_that_is_there_counts_as_a_change_to_all_its_columns() {
    let (mut origin, mut passed) = (Origin::new(), None);
    origin.write(&FILL).unwrap().unwrap();
    let [mut peer] = fleet(DDL);
    let insert = peer.write(u64::from(u32::MAX), &["INSERT INTO t VALUES (3, 9, 9)"]);
    let meanwhile = |origin: &mut Origin| {
        origin.node.apply(&[&insert]);
        passed.get_or_insert_with(|| origin.write(&["SELECT a FROM t WHERE k = 3"]).is_some());
    };
    let slow = "INSERT INTO t VALUES (3, 0, 0) ON CONFLICT DO UPDATE SET b = 0 WHERE a > 5";
    origin.write_slowly(&request(&[slow]), meanwhile).unwrap();
    assert_eq!(passed, Some(false));
}

/// Each statement of a round has room for a few thousand keys, and computes the subquery again.
#[test]
fn a_round_that_would_cost_far_more_than_the_first_run_gives_way_to_a_new_run() {
    let (mut origin, mut views) = (Origin::new(), 0);
    let series =
        |last| format!("WITH s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT {last})");
    origin.write(&[format!("{} INSERT INTO t SELECT i, 0, 0 FROM s", series(90_000))]).unwrap();
    let meanwhile = |origin: &mut Origin| {
        views += 1;
        assert!(views > 1 || origin.write(&["UPDATE t SET a = 1"]).is_some());
    };
    let slow =
        format!("UPDATE t SET b = 1 WHERE a > ({} SELECT min(i) - 1 FROM s)", series(1_000_000));
    assert_eq!(origin.write_slowly(&request(&[slow]), meanwhile), Some(vec![Some(90_000)]));
    // The first run, the round that is given up, the second run, and the commit.
    assert_eq!(views, 4);
}

#[test]
fn the_old_values_of_a_slow_write_are_those_that_its_passers_left() {
    let update = ["UPDATE t SET b = 40 WHERE k = 2", "UPDATE t SET b = 41 WHERE k = 2"];
    let renew = [update[0], "DELETE FROM t WHERE k = 2", "INSERT INTO t VALUES (2, 2, 41)"];
    for (slow, small) in [
        ("UPDATE t SET b = 7", &update[..]),
        ("UPDATE t SET b = 7", &renew),
        ("DELETE FROM t WHERE a < 9", &update),
        ("UPDATE t SET b = (SELECT max(a) FROM t)", &update),
        ("REPLACE INTO t VALUES (2, 7, 7)", &update),
    ] {
        let (mut origin, mut small) = (Origin::new(), small.to_vec());
        origin.write(&FILL).unwrap().unwrap();
        let pass = |it: &mut Origin| small.drain(..).for_each(|sql| _ = it.write(&[sql]).unwrap());
        origin.write_slowly(&request(&[slow]), pass).unwrap();
        let rows = OldRows::new(origin.before.as_ref().unwrap()).map(|row| row.unwrap().cells);
        let mut cells = rows.filter(|cells| cells[0].1.to_value() == 2.into()).flatten();
        assert_eq!(cells.find(|cell| cell.0 == 2).unwrap().1.to_value(), 41.into(), "{slow}");
    }
}

/// A peer's insert that knew of the passer's delete would otherwise outlive the slow one.
#[test]
fn a_delete_that_is_done_again_knows_of_its_passers_deletes() {
    let (mut origin, mut passers_delete) = (Origin::new(), None);
    origin.write(&FILL).unwrap().unwrap();
    let table = origin.node.db.catalog().table("t").unwrap().id;
    let life = |origin: &mut Origin| origin.twin.db.inspect(table, &[3.into()]).unwrap().1.life;
    let renew = |origin: &mut Origin| {
        passers_delete.get_or_insert_with(|| {
            origin.write(&["DELETE FROM t WHERE k = 3", "INSERT INTO t VALUES (3, 1, 1)"]).unwrap();
            life(origin).deleted
        });
    };
    origin.write_slowly(&request(&["DELETE FROM t"]), renew).unwrap();
    assert!(Some(life(&mut origin).era) > passers_delete);
}

#[test]
fn a_slow_write_ends_however_often_its_rows_are_written() {
    let mut origin = Origin::new();
    for slow in [
        "UPDATE t SET a = a + 1",
        "INSERT INTO t VALUES (3, 0, 0) ON CONFLICT DO UPDATE SET a = a + 1",
    ] {
        origin.write(&FILL).unwrap().unwrap();
        let (mut views, mut passed) = (0, 0);
        let bump = |origin: &mut Origin| {
            passed += i64::from(origin.write(&["UPDATE t SET a = a + 1"]).is_some());
            views += 1;
            assert!(views < 10);
        };
        origin.write_slowly(&request(&[slow]), bump).unwrap();
        let found = origin.write(&["SELECT a FROM t WHERE k = 3"]).unwrap().unwrap();
        assert!(passed > 0 && found == [Some(passed + 1)]);
    }
}

#[test]
fn rows_that_are_done_again_keep_the_parameters_and_the_time_and_may_have_any_key() {
    let sql = "UPDATE t SET b = :n || strftime('%f', 'now') WHERE a < :n";
    let named = Params::Named([("n".into(), 9.into())].into());
    for params in [Params::Positional(vec![9.into()]), named] {
        let mut origin = Origin::new();
        origin.write(&FILL).unwrap().unwrap();
        let mut inserts = Some([
            "INSERT INTO t VALUES (0.1, 1, 1), (x'00', 1, 1), (CAST(x'ff00' AS TEXT), 1, 1), ('', 1, 1)",
            "WITH RECURSIVE n (i) AS (SELECT 10 UNION SELECT i + 1 FROM n LIMIT 5990) INSERT INTO t SELECT i, 1, 1 FROM n",
        ]);
        let request = Request::Statements(vec![Statement::with_params(sql, params)].into());
        let insert =
            |origin: &mut Origin| _ = inserts.take().map(|it| origin.write(&it).unwrap().unwrap());
        assert_eq!(origin.write_slowly(&request, insert), Some(vec![Some(6000)]));
        assert_eq!(origin.write(&["SELECT count(DISTINCT b) FROM t"]), Some(Some(vec![Some(1)])));
    }
}

#[test]
fn an_expected_count_must_still_hold_after_the_writes_that_passed() {
    for (passer, is_missed) in [
        ("DELETE FROM t WHERE k = 1", true),
        ("INSERT INTO t VALUES (9, 1, 1)", true),
        ("UPDATE t SET a = 7 WHERE k = 1", false),
    ] {
        let (mut origin, mut passer) = (Origin::new(), Some([passer]));
        origin.write(&FILL).unwrap().unwrap();
        let update = Statement::from("UPDATE t SET b = 99 WHERE a < 9").expecting(6);
        let pass = |it: &mut Origin| _ = passer.take().map(|sql| it.write(&sql).unwrap().unwrap());
        let answer = origin.write_slowly(&Request::Statements(vec![update].into()), pass);
        assert_eq!(answer, (!is_missed).then(|| vec![Some(6)]));
        let changed = origin.write(&["SELECT count(*) FROM t WHERE b = 99"]);
        assert_eq!(changed, Some(Some(vec![Some(if is_missed { 0 } else { 6 })])));
    }
}

#[test]
fn a_lease_ends_beside_any_slow_write() {
    // With whether a client's write may pass afterwards, and the rows that the slow write changes.
    for (slow, peers, may_pass, changed) in [
        ("INSERT INTO t SELECT 9, sum(a), 0 FROM u", true, false, 1),
        ("INSERT INTO t SELECT 9, sum(a), 0 FROM u, (SELECT count(*) FROM leased)", true, false, 1),
        ("INSERT INTO t SELECT 9, sum(a), 0 FROM u, (SELECT 1 FROM sqlite_schema)", true, false, 1),
        ("INSERT INTO t SELECT 9, count(*), 0 FROM leased", false, false, 1),
        ("UPDATE leased SET n = (SELECT sum(n) FROM leased)", false, false, 2),
        ("DELETE FROM leased WHERE n <= (SELECT max(n) FROM leased)", false, false, 2),
        ("INSERT INTO t SELECT 9, sum(a), 0 FROM u", false, true, 1),
    ] {
        let mut origin = Origin::new();
        origin.migrate(
            "CREATE TABLE leased (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE, n)",
        );
        origin.write(&FILL).unwrap().unwrap();
        let tend = |origin: &mut Origin, sql: [&str; 2]| {
            let schema = meshrow_store::Schema::new((**origin.node.db.catalog()).clone());
            let statements = Statements::new(sql.map(Into::into).into(), schema, Caller::janitor());
            origin.commit(Err(&Request::Statements(statements.unwrap())))
        };
        let insert = "INSERT INTO leased VALUES ('a', 1), ('b', 2)";
        tend(&mut origin, ["INSERT INTO meshrow_leases VALUES ('a', '', 1)", insert]).unwrap();
        let mut outcome = None;
        let meanwhile = |origin: &mut Origin| {
            if peers {
                origin.hear(&["UPDATE u SET a = a + 1"]);
            }
            let end = ["DELETE FROM leased WHERE lease = 'a'", "DELETE FROM meshrow_leases"];
            outcome.get_or_insert_with(|| tend(origin, end));
            let passed = origin.write(&["UPDATE t SET a = a + 1 WHERE k = 1"]);
            assert_eq!(passed.is_some(), may_pass, "{slow}");
        };
        let answer = origin.write_slowly(&request(&[slow]), meanwhile);
        assert_eq!(
            (outcome, answer),
            (Some(Some(Some(vec![Some(1); 2]))), Some(vec![Some(changed)])),
            "{slow}"
        );
        for node in [&origin.node, &origin.twin] {
            let ended = rows(node.db.connection(), "leased WHERE lease = 'a'");
            assert!(ended.is_empty(), "{slow}: {ended:?}");
        }
    }
}

#[test]
fn known_issue_a_slow_write_goes_by_a_lease_that_readers_have_seen_end() {
    let mut origin = Origin::new();
    origin.migrate(
        "CREATE TABLE leased (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)",
    );
    let tend = |origin: &mut Origin, sql: [&str; 2]| {
        let schema = meshrow_store::Schema::new((**origin.node.db.catalog()).clone());
        let statements = Statements::new(sql.map(Into::into).into(), schema, Caller::janitor());
        origin.commit(Err(&Request::Statements(statements.unwrap()))).unwrap()
    };
    tend(
        &mut origin,
        ["INSERT INTO meshrow_leases VALUES ('a', '', 1)", "INSERT INTO leased VALUES ('a')"],
    )
    .unwrap();
    let meanwhile = |origin: &mut Origin| {
        if !origin.node.rows("leased").is_empty() {
            tend(origin, ["DELETE FROM leased", "DELETE FROM meshrow_leases"]).unwrap();
        }
        assert!(origin.node.rows("leased").is_empty() && origin.node.rows("t").is_empty());
    };
    origin.write_slowly(&request(&["INSERT INTO t SELECT 9, count(*), 0 FROM leased"]), meanwhile);
    assert_eq!(rows(origin.node.db.connection(), "t WHERE a = 1").len(), 1);
}
