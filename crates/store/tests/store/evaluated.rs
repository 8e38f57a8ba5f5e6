//! Transactions that were evaluated on an earlier commit must do just what a serial run of them does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;

use fastrand::Rng;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::decode;
use meshrow_model::{Statement, Value};
use meshrow_store::{
    Database, Ended, Evaluation, Evaluators, Limits, Local, OldRows, Request, Result, Script,
};

use crate::keyed::{Plain, line, schema, statement};
use crate::node::{Node, client_error, fleet, rows, seeds};

/// Nearly all that is tried on these tables goes by key.
const TAME: &str = "
    CREATE TABLE t (j INT, k INT, a INT, b INT, PRIMARY KEY (j, k), CHECK (a <> 2 OR b <> 2));
    CREATE TABLE u (j, k, a INT, b INT, PRIMARY KEY (j, k));
    CREATE INDEX u_index ON u (a)";
const SHAPES: &[&str] = &[
    "REPLACE INTO T (j, k, a, b) VALUES (?, ?, ?, ?)",
    "INSERT OR IGNORE INTO T (j, k, a, b) VALUES (?, ?, ?, ?)",
    "INSERT INTO T (j, k, a) VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET a = excluded.a",
    "UPDATE T SET a = ? WHERE j = ? AND k = ?",
    "UPDATE T SET b = ? WHERE j = ? AND k = ?",
    "UPDATE T SET b = ? WHERE j = ?",
    "UPDATE T SET a = a + 1 - ? WHERE j = ? AND k = ?",
    "UPDATE T SET a = ? WHERE j = ? AND k = ? AND b = ?",
    "UPDATE T SET a = ? WHERE j = ? AND k = ? RETURNING a, b, k",
    "UPDATE T SET b = abs(a - ?) % 3 WHERE j = ? AND k = ?",
    "UPDATE t SET a = (SELECT a FROM u WHERE j = ?1 AND k = 0), b = (SELECT b FROM u WHERE j = ?1 AND k = 0) WHERE j = 0 AND k = 0",
    "DELETE FROM T WHERE j = ? AND k = ? RETURNING *",
    "DELETE FROM T WHERE j = ? AND k = ?",
    "DELETE FROM T WHERE j = ?",
];

fn tame(rng: &mut Rng) -> Statement {
    let sql = rng.choice(SHAPES).unwrap().replace(" T ", [" t ", " u "][rng.usize(..2)]);
    let count = if sql.contains("?1") { 1 } else { sql.matches('?').count() };
    // In `u`, a real is another spelling of a key.
    let mut value = |_| match (rng.u8(..40), rng.i64(0..3)) {
        (0, number) => Value::Real(number as f64),
        (_, number) => Value::Integer(number),
    };
    let statement = Statement::new(sql, Vec::from_iter((0..count).map(&mut value)));
    if rng.u8(..10) == 0 { statement.expecting(1) } else { statement }
}

/// The results, the effects in any order, and each cell's first old value.
type Summary = (Vec<String>, Vec<String>, BTreeMap<String, String>, Vec<HlcTimestamp>);

fn summary(outcome: Result<Local>) -> Result<Summary, String> {
    let local = outcome.map_err(|error| client_error(error).error)?;
    let results =
        local.results.iter().map(|it| format!("{:?}", (it.rows_affected, &it.columns, &it.rows)));
    let mut effects =
        Vec::from_iter(decode(&local.rows).unwrap().iter().map(|it| format!("{it:?}")));
    effects.sort();
    let mut before = BTreeMap::new();
    for old in OldRows::new(&local.before.unwrap()).map(Result::unwrap) {
        for (column, value) in &old.cells {
            let cell = format!("{:?}", (old.table, &old.cells[..2], column));
            before.entry(cell).or_insert(format!("{value:?}"));
        }
    }
    Ok((results.collect(), effects, before, local.deps))
}

/// What the writer does with a write.
fn take(
    db: &mut Database,
    request: &Request,
    evaluation: Option<Evaluation>,
    stamp: HlcTimestamp,
    may_wait: bool,
) -> Result<Local> {
    db.run_evaluated((request, evaluation), stamp, &Limits::default(), may_wait)
}

/// A node that takes evaluations, a twin that runs all through SQL in the same order, and plain SQLite.
struct World {
    /// They are dropped first, since the file would wait for them as it closes.
    unshown: VecDeque<Ended>,
    node: Node,
    twin: Node,
    plain: Plain,
    evaluators: Evaluators,
    time: u64,
}

impl World {
    fn new(ddl: &str) -> Self {
        let [mut node, mut twin] = fleet("CREATE TABLE other (k INT PRIMARY KEY)");
        [&mut node, &mut twin].into_iter().for_each(|it| it.migrate_unjudged(ddl));
        let (plain, evaluators) = (Plain::like(&twin), Evaluators::default());
        node.db.set_direct(true);
        twin.db.set_direct(false);
        node.db.lend_to(evaluators.clone());
        let mut world = Self { node, twin, plain, evaluators, unshown: VecDeque::new(), time: 0 };
        world.begin();
        world
    }

    fn begin(&mut self) {
        self.node.db.begin().and(self.twin.db.begin()).unwrap();
        self.plain.0.execute_batch("BEGIN").unwrap();
    }

    fn end(&mut self, keeps: bool) {
        if keeps {
            self.unshown.push_back(self.node.db.end().unwrap());
            self.twin.db.commit().unwrap();
        } else {
            self.node.db.rollback().and(self.twin.db.rollback()).unwrap();
        }
        self.plain.0.execute_batch(if keeps { "COMMIT" } else { "ROLLBACK" }).unwrap();
        for table in ["t", "u"] {
            assert_eq!(self.node.rows(table), rows(&self.plain.0, table), "{table}");
        }
    }

    fn show_until(&mut self, left: usize) {
        let count = self.unshown.len().saturating_sub(left);
        self.unshown.drain(..count).for_each(|it| it.show().unwrap());
    }

    /// Runs them on the twin, and on plain SQLite if the twin takes them.
    fn expect(&mut self, given: &[Statement], stamp: HlcTimestamp) -> Result<Local> {
        let request = Request::Statements(given.to_vec().into());
        let local = self.twin.db.run_request(&request, stamp, &Limits::default())?;
        let results = local
            .results
            .iter()
            .map(|it| format!("{:?}", (it.rows_affected, &it.columns, &it.rows)));
        assert_eq!(self.plain.run(given), Vec::from_iter(results), "{given:?}");
        Ok(local)
    }

    fn stamp(&mut self, origin: u64) -> HlcTimestamp {
        self.time += 1;
        HlcTimestamp { time: self.time, origin: OriginId(origin) }
    }

    fn write(&mut self, given: Vec<Statement>, evaluation: Option<Evaluation>, may_wait: bool) {
        let stamp = self.stamp(1);
        let expected = summary(self.expect(&given, stamp));
        let request = Request::Statements(given.clone().into());
        let found = summary(take(&mut self.node.db, &request, evaluation, stamp, may_wait));
        assert_eq!(found, expected, "{given:?}");
    }

    fn write_on_peer(&mut self, given: &[Statement]) {
        let stamp = self.stamp(2);
        if let Ok(local) = self.expect(given, stamp) {
            self.node.db.apply_rows(stamp, &local.rows).unwrap();
        }
    }

    fn change_schema(&mut self, ddl: &str) {
        let change =
            meshrow_schema::plan_unjudged(self.twin.db.catalog(), &[ddl]).unwrap().encode();
        assert!(
            self.node.db.apply_schema(&change).unwrap()
                && self.twin.db.apply_schema(&change).unwrap()
        );
        self.plain.0.execute_batch(ddl).unwrap();
    }

    /// Gives the node other pages, with a write that no batch of its own has had.
    fn replace_file(&mut self, given: &[Statement]) {
        self.end(true);
        self.show_until(0);
        let stamp = self.stamp(2);
        self.twin.db.begin().unwrap();
        _ = self.expect(given, stamp);
        self.twin.db.commit().unwrap();
        self.node.db.replace_with(&self.twin.db).unwrap();
        self.begin();
    }
}

#[test]
fn evaluations_give_what_plain_sqlite_does_in_the_order_in_which_they_are_taken() {
    let (mut evaluated, mut taken) = (0, 0);
    for seed in seeds(0..16) {
        let (mut rng, is_tame) = (Rng::with_seed(seed), seed % 4 > 0);
        let mut world = World::new(&if is_tame { TAME.into() } else { schema(&mut rng) });
        let mut waiting = Vec::new();
        for _ in 0..2500 {
            let draw =
                |rng: &mut Rng| if is_tame || rng.bool() { tame(rng) } else { statement(rng) };
            let given = Vec::from_iter((0..rng.usize(1..3)).map(|_| draw(&mut rng)));
            match rng.u32(..1000) {
                0..380 if waiting.len() < 4 => {
                    let request = Request::Statements(given.clone().into());
                    let evaluation = world.evaluators.evaluate(&request, &Limits::default());
                    evaluated += u64::from(evaluation.is_some());
                    waiting.push((given, evaluation));
                }
                0..760 if !waiting.is_empty() => {
                    let (given, evaluation) = waiting.swap_remove(rng.usize(..waiting.len()));
                    world.write(given, evaluation, rng.u8(..8) > 0);
                }
                760..810 => world.write_on_peer(&given),
                810..980 => {
                    world.end(rng.u8(..10) > 0);
                    world.show_until(rng.usize(..4) / 3);
                    world.begin();
                }
                980..990 => {
                    // The whole batch is done again without it.
                    let (stamp, db) = (world.stamp(1), &mut world.node.db);
                    let request = Request::Statements(given.clone().into());
                    let evaluation = world.evaluators.evaluate(&request, &Limits::default());
                    let work = |db: &mut Database| {
                        take(db, &request, evaluation, stamp, true)?;
                        db.put_meta("page", &stamp.time.to_le_bytes())
                    };
                    assert!(!matches!(db.within_room(1 << 30, |_| u64::MAX, work), Ok(Some(_))));
                }
                990..994 => world.replace_file(&given),
                994..997 => {
                    let has_column =
                        world.twin.db.catalog().table("t").unwrap().column("c").is_some();
                    world.change_schema(match has_column {
                        true => "ALTER TABLE t DROP COLUMN c",
                        false => "ALTER TABLE t ADD COLUMN c INT DEFAULT 5",
                    });
                }
                _ => {}
            }
        }
        world.end(true);
        world.show_until(0);
        taken += world.node.db.count_evaluated();
    }
    assert!(
        taken > evaluated / 4 && taken < evaluated * 9 / 10 && taken > 1000,
        "{taken} of {evaluated}"
    );
}

/// In a long batch most evaluations fail, and each second run meets rows that wait, or have come or gone.
#[test]
fn second_runs_see_the_rows_that_wait_and_leave_the_versions_that_sql_does() {
    let mut waited = 0;
    for seed in seeds(0..12) {
        let (mut rng, is_tame) = (Rng::with_seed(seed), seed % 4 > 0);
        let mut world = World::new(&if is_tame { TAME.into() } else { schema(&mut rng) });
        world.node.db.set_lanes([0, 1, 7][seed as usize % 3]);
        for _ in 0..40 {
            // Few shapes make long chains of changes to one cell.
            let shapes =
                Vec::from_iter((0..rng.usize(1..40)).map(|_| match is_tame || rng.bool() {
                    true => tame(&mut rng),
                    false => statement(&mut rng),
                }));
            for _ in 0..rng.usize(1..150) {
                let draw = |_| shapes[rng.usize(..shapes.len())].clone();
                let given = Vec::from_iter((0..1 + seed % 5 % 3).map(draw));
                let request = Request::Statements(given.clone().into());
                let evaluation = world.evaluators.evaluate(&request, &Limits::default());
                let (held, had) = (world.node.db.count_evaluated(), world.node.db.has_waiting());
                match rng.u8(..40) {
                    0 => world.write_on_peer(&given),
                    1..4 => world.write(given, None, true),
                    _ => world.write(given, evaluation, true),
                }
                let db = &world.node.db;
                waited += u64::from(had && db.has_waiting() && db.count_evaluated() == held);
            }
            world.end(true);
            world.show_until(rng.usize(..2));
            world.begin();
            for table in world.twin.db.catalog().clone().tables.iter().filter(|_| is_tame) {
                for key in (0..9).filter(|_| table.name != "other") {
                    let key = [key / 3, key % 3].map(meshrow_core::rows::Value::Integer);
                    let [found, expected] = [&mut world.node, &mut world.twin]
                        .map(|it| it.db.inspect(table.id, &key).unwrap());
                    assert_eq!(found, expected, "{} {key:?}", table.name);
                }
            }
        }
        world.end(true);
        world.show_until(0);
    }
    assert!(waited > 1000, "{waited}");
}

/// A node that has learnt to run these by key, and lends them.
fn lender(ddl: &str, statements: &[Statement]) -> (Node, Evaluators) {
    let ([mut node], evaluators) = (fleet(ddl), Evaluators::default());
    node.db.set_direct(true);
    node.db.lend_to(evaluators.clone());
    let (request, stamp) = (Request::Statements(statements.to_vec().into()), node.stamp(1));
    node.batch(|db| db.run_request(&request, stamp, &Limits::default())).unwrap();
    node.batch(|_| {});
    (node, evaluators)
}

#[test]
fn a_hot_row_that_is_overwritten_unread_needs_no_second_run_but_a_counter_does() {
    let [insert, set, raise] = [
        "INSERT OR IGNORE INTO t VALUES (?, 0, 0)",
        "UPDATE t SET a = ? WHERE k = 1",
        "UPDATE t SET b = b + ? WHERE k = 1",
    ];
    let of = |sql: &str, value: i64| vec![Statement::new(sql, [value.into()])];
    let (mut node, evaluators) = lender(
        "CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT)",
        &[of(insert, 1), of(set, 0), of(raise, 0)].concat(),
    );
    let requests = [of(set, 1), of(raise, 1), of(set, 2), of(raise, 1), of(set, 3)]
        .map(|it| Request::Statements(it.into()));
    let evaluations = requests.each_ref().map(|it| evaluators.evaluate(it, &Limits::default()));
    node.db.begin().unwrap();
    for ((request, evaluation), time) in requests.iter().zip(evaluations).zip(2..) {
        let stamp = node.stamp(time);
        take(&mut node.db, request, evaluation, stamp, true).unwrap();
    }
    node.db.commit().unwrap();
    let row = node.db.connection().query_row("SELECT a, b FROM t", [], |row| row.try_into());
    assert_eq!((row, node.db.count_evaluated()), (Ok((3, 2)), 4));
}

#[test]
fn a_write_that_must_first_merge_the_waiting_rows_counts_that_time_apart() {
    let insert = |k: i64| vec![Statement::new("INSERT INTO t VALUES (?, 0)", [k.into()])];
    let (mut node, evaluators) = lender("CREATE TABLE t (k INT PRIMARY KEY, a INT)", &insert(0));
    let scan = || vec!["UPDATE t SET a = a + 1".into()];
    node.db.begin().unwrap();
    let inherits =
        [(insert(1), 2), (insert(2), 3), (scan(), 4), (scan(), 5)].map(|(given, time)| {
            let (request, stamp) = (Request::Statements(given.into()), node.stamp(time));
            let evaluation = evaluators.evaluate(&request, &Limits::default());
            take(&mut node.db, &request, evaluation, stamp, true).unwrap();
            !node.db.take_inherited_time().is_zero()
        });
    node.db.commit().unwrap();
    assert_eq!(inherits, [false, false, true, false]);
}

#[test]
fn only_a_scripts_fixed_time_is_read_before_the_writers_turn() {
    let ddl = "CREATE TABLE t (j INT, k INT, a, b, PRIMARY KEY (j, k))";
    for (value, reads_clock) in
        [("upper('a')", false), ("strftime('%f')", true), ("CURRENT_TIMESTAMP", true)]
    {
        let statement =
            Statement::new(format!("REPLACE INTO t VALUES (?, 0, 0, {value})"), [1.into()]);
        let (mut node, evaluators) = lender(ddl, std::slice::from_ref(&statement));
        let request = Request::Statements(vec![statement.clone()].into());
        assert_eq!(
            evaluators.evaluate(&request, &Limits::default()).is_none(),
            reads_clock,
            "{value}"
        );
        let mut line = Arc::into_inner(line(&mut Rng::with_seed(1))).unwrap();
        line.statement = statement;
        let request = Request::Script(Script { new: vec![Arc::new(line)], ..Script::default() });
        let [early, late] = [2, 3].map(|time| {
            let evaluation =
                (time == 2).then(|| evaluators.evaluate(&request, &Limits::default()).unwrap());
            let stamp = node.stamp(time);
            node.batch(|db| take(db, &request, evaluation, stamp, true)).unwrap();
            node.rows("t")
        });
        assert_eq!((early, node.db.count_evaluated()), (late, 1), "{value}");
    }
}

#[test]
fn no_evaluation_outlasts_a_shadows_pages_or_another_spelling_of_its_key() {
    let read = Statement::new("UPDATE t SET a = ? WHERE k = 1 RETURNING k, b", [0.into()]);
    for (has_shadow, sql) in [(true, "UPDATE t SET b = 7"), (false, "UPDATE t SET k = 1.0")] {
        let fill = "INSERT INTO t SELECT 1, 0, 0".into();
        let (mut node, evaluators) =
            lender("CREATE TABLE t (k PRIMARY KEY, a, b)", std::slice::from_ref(&read));
        node.run(2, &[fill], Limits::default()).unwrap();
        let request = Request::Statements(vec![read.clone()].into());
        let run = |node: &mut Node, evaluation, time| {
            let stamp = node.stamp(time);
            summary(node.batch(|db| take(db, &request, evaluation, stamp, true))).unwrap().0
        };
        let evaluate = || Some(evaluators.evaluate(&request, &Limits::default()).unwrap());
        let first = run(&mut node, evaluate(), 3);
        let (evaluation, stamp) = (evaluate(), node.stamp(4));
        if has_shadow {
            let pages = node.still().unwrap().finish().unwrap();
            let mut shadow = Database::shadow(pages, node.dir.path()).unwrap();
            shadow
                .begin()
                .and_then(|()| shadow.run_local(&[sql.into()], stamp, &Limits::default()))
                .unwrap();
            shadow.commit().and_then(|()| node.db.replace_with(&shadow)).unwrap();
        } else {
            node.write(4, &[sql]);
        }
        let found = run(&mut node, evaluation, 5);
        assert!(found != first && found == run(&mut node, None, 6), "{sql}: {found:?}");
    }
}

/// Long keys make a deep tree. Nothing runs between an evaluation and its turn, so each must hold.
#[test]
fn evaluations_find_their_rows_while_inner_pages_split_and_join() {
    let of = |sql: &str, k: u32| Statement::new(sql, [format!("{k:04}{}", "x".repeat(200)).into()]);
    let [insert, delete] = ["INSERT INTO t VALUES (?, 0)", "DELETE FROM t WHERE k = ?"];
    let ddl = "CREATE TABLE t (k TEXT PRIMARY KEY, a INT)";
    let (mut node, evaluators) = lender(ddl, &[of(insert, 0), of(delete, 0)]);
    let (mut rng, mut has, mut time) = (Rng::with_seed(1), [false; 2000], 1);
    for round in 0..600 {
        let (start, fills) = (rng.u32(..1950), rng.u32(..600) > round);
        let keys = (start..start + rng.u32(1..50)).chain([rng.u32(..2000)]);
        let mut given = Vec::new();
        for k in keys {
            if std::mem::replace(&mut has[k as usize], fills) != fills {
                given.push(of(if fills { insert } else { delete }, k));
            }
        }
        if given.is_empty() {
            continue;
        }
        let request = Request::Statements(given.into());
        let evaluation = Some(evaluators.evaluate(&request, &Limits::default()).unwrap());
        time += 1;
        let stamp = node.stamp(time);
        let local = node.batch(|db| take(db, &request, evaluation, stamp, true)).unwrap();
        assert!(local.results.iter().all(|it| it.rows_affected == 1), "round {round}");
    }
    assert_eq!(node.db.count_evaluated(), time - 1);
    assert_eq!(node.rows("t").len(), has.iter().filter(|it| **it).count());
}

/// Checkpoints and new commits overtake the threads' reads. Each transfer keeps the sum.
#[test]
fn threads_that_evaluate_beside_the_writer_lose_no_update() {
    const ADD: &str = "UPDATE t SET a = a + ?, b = ? WHERE k = ?";
    let add = |amount: i64, k: i64| {
        Statement::new(ADD, [amount.into(), "x".repeat(500).into(), k.into()])
    };
    let fill = "WITH n(k) AS (VALUES (0) UNION ALL SELECT k + 1 FROM n LIMIT 300) INSERT INTO t SELECT k, 0, '' FROM n";
    let (mut node, evaluators) =
        lender("CREATE TABLE t (k INT PRIMARY KEY, a INT, b TEXT)", &[fill.into(), add(0, 0)]);
    let (is_over, mut expected, mut time) = (AtomicBool::new(false), [0; 300], 1);
    std::thread::scope(|scope| {
        let (send, writes) = mpsc::sync_channel(8);
        for seed in 0..3 {
            let (send, evaluators, is_over, mut rng) =
                (send.clone(), &evaluators, &is_over, Rng::with_seed(seed));
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    let keys = [rng.i64(0..300), rng.i64(0..30)];
                    let request =
                        Request::Statements(vec![add(-1, keys[0]), add(1, keys[1])].into());
                    let evaluation = evaluators.evaluate(&request, &Limits::default());
                    _ = send.send((keys, request, evaluation));
                }
            });
        }
        for round in 0..400 {
            node.db.begin().unwrap();
            for ([from, to], request, evaluation) in writes.iter().take(10) {
                time += 1;
                let stamp = node.stamp(time);
                take(&mut node.db, &request, evaluation, stamp, true).unwrap();
                expected[from as usize] -= 1;
                expected[to as usize] += 1;
            }
            node.db.commit().unwrap();
            if round % 20 == 0 {
                node.db.cut_wal().unwrap();
            }
        }
        is_over.store(true, Relaxed);
    });
    let mut select = node.db.connection().prepare("SELECT a FROM t ORDER BY k").unwrap();
    let found = Vec::from_iter(select.query_map([], |row| row.get::<_, i64>(0)).unwrap().flatten());
    assert_eq!(found, expected);
    assert!(node.db.count_evaluated() > 0);
}
