//! A write does no work for tables that it does not touch, and is captured all the same.

use meshrow_model::{Code, Statement};
use meshrow_store::{Limits, Request, Workspace};

use crate::node::{Node, fleet, statements};

const TABLES: u64 = 300;

fn node() -> Node {
    let table = |at| format!("CREATE TABLE t{at} (k INTEGER PRIMARY KEY, v NOT NULL);");
    let [node] = fleet(&(0..TABLES).map(table).collect::<String>());
    node
}

fn triggers(node: &Node) -> u32 {
    let count = "SELECT count(*) FROM temp.sqlite_schema WHERE type = 'trigger'";
    node.db.connection().query_row(count, [], |row| row.get(0)).unwrap()
}

#[test]
fn only_the_tables_that_clients_write_get_triggers() {
    let mut node = node();
    assert_eq!(triggers(&node), 0);
    assert_eq!(node.write(1, &["INSERT INTO t7 SELECT 1, count(*) FROM t8"]).effects().len(), 1);
    assert_eq!(triggers(&node), 3);
    node.migrate("CREATE TABLE other (k INTEGER PRIMARY KEY); ALTER TABLE t7 RENAME TO moved");
    // Without triggers, SQLite would do each of these without looking at a row.
    let copied = node.write(2, &["INSERT INTO t9 SELECT * FROM moved", "DELETE FROM moved"]);
    assert_eq!((copied.effects().len(), triggers(&node)), (2, 6));
}

#[test]
fn a_statement_is_captured_after_a_rollback_has_taken_its_tables_first_triggers() {
    let (mut node, limits) = (node(), Limits::default());
    let good = |at| format!("INSERT INTO t{at} SELECT 1, 1 WHERE true");
    let bad = |at, how| format!("INSERT OR {how} INTO t{at} SELECT 2, NULL WHERE true");
    let mut workspace = Workspace::open(&node.path()).unwrap();
    for (at, how) in ["ABORT", "ROLLBACK"].into_iter().enumerate() {
        let mut run = |sql: &[&str]| {
            let request = Request::Statements(statements(sql).into());
            workspace.run(&request, &limits, &Default::default()).map(|it| it.row_count).ok()
        };
        assert_eq!([run(&[&good(at), &bad(at, how)]), run(&[&good(at)])], [None, Some(1)]);

        // In one batch, and then in two.
        let stamps = [1, 2].map(|time| node.stamp(10 * at as u64 + time));
        let (failing, sound) = (statements(&[&good(at), &bad(at, how)]), statements(&[&good(at)]));
        let rows = node.batch(|db| {
            assert!(db.run_local(&failing, stamps[0], &limits).is_err());
            db.run_local(&sound, stamps[1], &limits).unwrap().row_count
        });
        assert_eq!(rows, 1);
        let (time, at) = (10 * at as u64 + 3, at + 2);
        let refusal = node.run(time, &statements(&[&good(at), &bad(at, how)]), limits);
        assert_eq!(refusal.unwrap_err().code, Code::Constraint);
        assert_eq!(node.write(time + 1, &[&good(at)]).effects().len(), 1);
    }
    let (stamp, sound) = (node.stamp(100), statements(&[&good(9)]));
    node.db.begin().unwrap();
    node.db.run_local(&sound, stamp, &limits).unwrap();
    node.db.rollback().unwrap();
    assert_eq!(node.write(101, &[&good(9)]).effects().len(), 1);
}

#[test]
fn statements_by_key_stay_learnt_however_many_tables_they_name() {
    let mut node = node();
    let mut write_to_all = |round: u64| {
        let (before, stamp) = (node.db.count_run_by_key(), node.stamp(0));
        node.batch(|db| {
            for at in 0..TABLES {
                let sql = format!("INSERT INTO t{at} VALUES (?, 0)");
                let insert = vec![Statement::new(sql, [round.cast_signed().into()])];
                let stamp = meshrow_core::ids::HlcTimestamp { time: round * TABLES + at, ..stamp };
                db.run_request(&Request::Statements(insert.into()), stamp, &Limits::default())
                    .unwrap();
            }
        });
        node.db.count_run_by_key() - before
    };
    assert_eq!([write_to_all(1), write_to_all(2)], [0, TABLES]);
}

#[test]
fn among_many_tables_a_transaction_by_key_needs_no_first_run_in_sqlite() {
    let mut node = node();
    for at in 0..TABLES {
        node.write(at + 1, &[&format!("INSERT INTO t{at} SELECT 1, 0 WHERE true")]);
    }
    // It has every plan forgotten, and gives the first table another root.
    node.migrate("DROP TABLE t0; CREATE TABLE u (k INTEGER PRIMARY KEY); CREATE TABLE t0 (k INTEGER PRIMARY KEY, v)");
    let inserts = (0..30).map(|at| format!("INSERT INTO t{at} VALUES (2, {at})").into());
    let (request, stamp) = (Request::Statements(Vec::from_iter(inserts).into()), node.stamp(1000));
    let local = node.batch(|db| db.run_request(&request, stamp, &Limits::default())).unwrap();
    assert_eq!((local.row_count, node.db.count_run_by_key()), (30, 1));
    assert_eq!(
        [node.rows("t0"), node.rows("u"), node.rows("t29")].concat(),
        ["2 0", "1 0", "2 29"]
    );
}

#[test]
fn tables_that_lose_their_triggers_to_others_get_them_back() {
    let mut node = node();
    for time in 0..2 * TABLES {
        let insert = format!("INSERT INTO t{} SELECT {time}, 0 WHERE true", time % TABLES);
        assert_eq!(node.write(time + 1, &[&insert]).effects().len(), 1);
    }
    assert!(u64::from(triggers(&node)) < 3 * TABLES);
}

#[test]
fn a_table_that_a_rollback_takes_away_leaves_no_triggers_to_the_next_with_its_id() {
    let [mut node, mut peer] = fleet("CREATE TABLE t (k INTEGER PRIMARY KEY)");
    let (theirs, stamp) = (peer.write(1, &["INSERT INTO t VALUES (1)"]), node.stamp(2));
    let change = meshrow_schema::plan(node.db.catalog(), &["CREATE TABLE w (k PRIMARY KEY, a)"]);
    node.db.begin().unwrap();
    assert!(node.db.apply_schema(&change.unwrap().encode()).unwrap());
    let insert = statements(&["INSERT INTO w VALUES (1, 1)"]);
    node.db.run_local(&insert, stamp, &Limits::default()).unwrap();
    // A peer's row ends SQLite's own transaction, so the batch's rollback leaves the triggers.
    node.db.apply_rows(theirs.stamp, &theirs.rows).unwrap();
    node.db.rollback().unwrap();
    assert_eq!(triggers(&node), 0);
    [&mut node, &mut peer]
        .into_iter()
        .for_each(|it| it.migrate("CREATE TABLE w (k PRIMARY KEY, b, c)"));
    peer.apply(&[&node.write(3, &["INSERT INTO w VALUES (1, 2, 3)"])]);
    assert_eq!(peer.rows("w"), ["1 2 3"]);
}
