//! A slow statement of an open transaction runs again only if it could then do something else.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use meshrow_store::budget::cpu_time;
use meshrow_store::{Feed, Limits, Line, Pin, Rehearsals, Request, Script, Step, Workspace};

use crate::node::{Node, fleet};

const DDL: &str = "
    CREATE TABLE a (k INTEGER PRIMARY KEY, v); CREATE TABLE b (k INTEGER PRIMARY KEY, v);
    CREATE TABLE c (k TEXT COLLATE NOCASE PRIMARY KEY, v, twice AS (v * 2));
    CREATE VIEW of_b AS SELECT v FROM b";
const ZERO: &str = "(WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000) \
    SELECT count(*) - 1000000 FROM n)";

fn line(sql: &str, pin: Pin) -> Arc<Line> {
    let (made_for, caller, input, copies, memo) = Default::default();
    let statement = sql.replace("ZERO", ZERO).as_str().into();
    Arc::new(Line { statement, made_for, caller, pin, input, copies, memo })
}

/// Takes each step in a rehearsal, or as another client's if it begins with `!`. The commit must then do what it
/// would without memos. Says whether it was spared the slow statement.
fn is_spared(script: &str) -> bool {
    let [mut node]: [Node; 1] = fleet(DDL);
    let (feed, limits, cancel) = (Feed::default(), Limits::default(), Arc::default());
    node.db.report_to(feed.clone());
    node.write(1, &["INSERT INTO a VALUES (1, 1), (2, 2)", "INSERT INTO b VALUES (1, 1)"]);
    node.write(2, &["INSERT INTO c VALUES ('x', 1)"]);
    let (rehearsals, far) =
        (Rehearsals::new(&node.path(), feed, limits), Instant::now() + Duration::from_secs(3600));
    let mut rehearsal = rehearsals.begin(None, &[], far, &cancel).unwrap();
    let [mut steps, mut plain] = [Vec::new(), Vec::new()];
    for (time, sql) in (3..).zip(script.split("; ")) {
        match sql.strip_prefix('!') {
            Some(ddl) if ddl.starts_with("ALTER") => node.migrate(ddl),
            Some(sql) => drop(node.write(time, &[sql])),
            None => {
                let pin = Pin::at(SystemTime::now());
                let kept = line(sql, pin);
                rehearsal = rehearsal.follow().unwrap().unwrap();
                let (_, seen) = rehearsal.run(&kept, far, &cancel).unwrap();
                steps.push(Step::Line(kept, seen));
                plain.push(Step::Line(line(sql, pin), seen));
            }
        }
    }
    let [(outcome, cost), (expected, whole)] = [steps, plain].map(|steps| {
        let reads = ["SELECT changes()", "SELECT * FROM a", "SELECT * FROM b", "SELECT * FROM c"];
        let new = reads.map(|sql| line(sql, Pin::at(SystemTime::now()))).into();
        let request = Request::Script(Script { steps: Arc::new(steps), new, ..Script::default() });
        let (mut workspace, began) = (Workspace::open(&node.path()).unwrap(), cpu_time());
        let local = workspace.run(&request, &limits, &cancel).unwrap();
        let results = Vec::from_iter(local.results.into_iter().map(|it| it.rows));
        ((results, local.rows, local.before), cpu_time() - began)
    });
    assert_eq!(outcome, expected, "{script}");
    cost < whole / 4
}

#[test]
fn a_slow_statement_runs_once_while_nothing_that_bears_on_it_changes() {
    for script in [
        "UPDATE a SET v = random() + ZERO; !UPDATE b SET v = 9",
        "UPDATE a SET k = k + 10 + ZERO",
        "INSERT INTO a VALUES (3, 3); DELETE FROM a WHERE k > 1 + ZERO",
        "UPDATE b SET v = v + 1; INSERT INTO a SELECT 7, 7 WHERE ZERO; !UPDATE b SET v = 9",
        "REPLACE INTO c VALUES ('X', ZERO), ('y', 2)",
        "INSERT INTO a VALUES (1, ZERO), (5, 5) ON CONFLICT DO UPDATE SET v = v + 1",
        "UPDATE a SET v = 0; SELECT ZERO FROM b",
    ] {
        assert!(is_spared(script), "{script}");
    }
}

#[test]
fn a_slow_statement_runs_again_if_it_may_meet_anything_else() {
    for script in [
        "UPDATE a SET v = v + 1 + ZERO; !UPDATE a SET v = 9",
        "UPDATE a SET v = ZERO + (SELECT v FROM of_b); !UPDATE b SET v = 9",
        "UPDATE c SET v = ZERO + (SELECT count(*) FROM a JOIN b USING (k)); !DELETE FROM b",
        "UPDATE a SET v = (SELECT v FROM b); UPDATE a SET v = v + ZERO; !UPDATE b SET v = 9",
        "UPDATE a SET v = (SELECT v FROM b); !UPDATE b SET v = 9; UPDATE a SET v = v + ZERO",
        "INSERT INTO a (k, v) VALUES (3, ZERO); !ALTER TABLE a ADD w DEFAULT 4",
        "UPDATE a SET v = ZERO + (SELECT count(*) FROM meshrow_members)",
    ] {
        assert!(!is_spared(script), "{script}");
    }
}
