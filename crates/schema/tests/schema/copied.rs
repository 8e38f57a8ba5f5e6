//! A write that the node rewrites stores what plain SQLite stores for the text as it was written.

use fastrand::Rng;
use meshrow_model::{Statement, Value};

use crate::converted::Typed;

const SEEDS: u64 = 6_000;
const SOURCE: &str = "
    CREATE TABLE s (n INTEGER PRIMARY KEY, ref TEXT, tag TEXT COLLATE NOCASE, load REAL, big INTEGER, any);
    CREATE VIEW v AS SELECT * FROM s";
const ROWS: &str = "INSERT INTO s VALUES (1, '5', 'a', 0.5, 1799452800123456789, '5'),
    (2, '70', 'A', 2.0, 443, 70), (3, '100', 'B', NULL, 2, 2.0), (4, '70', 'b', 70.0, NULL, 'a'),
    (5, '05', 'C', 1.5, 70, NULL)";

/// `k` gets the test for keys, and `at` its default. Either changes the statement.
const TARGETS: &[&str] = &[
    "k INTEGER PRIMARY KEY, v, at TEXT",
    "k INTEGER PRIMARY KEY, v TEXT, at TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP",
    "k TEXT PRIMARY KEY, v, at TIMESTAMPTZ NOT NULL DEFAULT CURRENT_TIMESTAMP",
    "k INTEGER PRIMARY KEY, v INTEGER, at TIMESTAMP NOT NULL DEFAULT (datetime('now', (random() % 9999) || ' hours'))",
];

/// A capital in brackets is one of these rules. The first form of each leads to no longer one.
const GRAMMAR: &[(char, &[&str])] = &[
    (
        'K',
        &[
            "ref",
            "tag",
            "n",
            "any",
            "+tag",
            "CAST(ref AS INTEGER)",
            "CAST(n AS TEXT)",
            "(tag)",
            "ref COLLATE RTRIM",
            "coalesce(tag, 1)",
            "(SELECT i.ref FROM s i WHERE i.n = s.n)",
        ],
    ),
    (
        'V',
        &[
            "load",
            "big",
            "ref",
            "any",
            "tag",
            "443",
            "'7'",
            "CAST(n AS REAL)",
            "json_object('n', n)",
            "(SELECT big FROM s WHERE n = 1 UNION ALL SELECT load FROM s WHERE 0)",
            "(SELECT big FROM s WHERE n = 1 EXCEPT SELECT load FROM s)",
            "(SELECT big FROM s INTERSECT SELECT load FROM s)",
        ],
    ),
    ('C', &["70", "'70'", "'50'", "'a'", "'b'", "5", "?1"]),
    (
        'Q',
        &[
            "1",
            "n > 1",
            "id = [C]",
            "id > [C]",
            "[C] >= id",
            "id IN ([C], [C])",
            "id BETWEEN [C] AND [C]",
            "EXISTS (SELECT 1 WHERE id < [C])",
        ],
    ),
    (
        'A',
        &[
            "SELECT [K], [V] FROM s WHERE 1",
            "SELECT [K] AS id, [V] FROM s WHERE [Q]",
            "SELECT [K] id, [V] FROM v s JOIN (SELECT 1) ON [Q] WHERE 1",
            "SELECT DISTINCT [K], 1 FROM s WHERE 1",
            "SELECT [K], count(*) FROM s GROUP BY [N]",
            "SELECT [K] AS id, max(n) FROM s GROUP BY id HAVING [Q]",
            "SELECT * FROM (SELECT [K], [V] FROM s) WHERE 1",
            "SELECT DISTINCT a, b FROM (SELECT [K] AS a, [V] AS b FROM s) WHERE 1",
            "SELECT *, 1 FROM (SELECT [K] FROM s) WHERE 1",
            "SELECT * FROM ([A] UNION ALL [A]) WHERE 1",
            "VALUES ([C], CAST(1 AS REAL)), (9, 1799452800123456789) UNION ALL [A]",
        ],
    ),
    ('N', &["1", "(1)", "+1", "0x1", "1 COLLATE NOCASE"]),
    ('O', &["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"]),
    (
        'R',
        &[
            "[A]",
            "[A]",
            "[A] [O] [A]",
            "[A] [O] [A] [O] [A]",
            "[A] [O] [A] [O] [A] LIMIT 1",
            "[A] UNION ALL [A] ORDER BY 1 DESC, 2 LIMIT 3",
            "WITH w AS ([A]) SELECT * FROM w [O] [A]",
            "SELECT [K], n FROM s WHERE 1 ORDER BY [N], n LIMIT 2",
            "SELECT [K], [V] FROM s WHERE 1 ORDER BY 1, n",
            "SELECT tag, n FROM s WHERE 1 ORDER BY tag DESC, n LIMIT 2",
            "SELECT [K] AS id, n FROM s WHERE 1 ORDER BY (id) DESC, n LIMIT 3",
        ],
    ),
    (
        'W',
        &[
            "REPLACE INTO t (k, v) [R]",
            "INSERT OR IGNORE INTO t (k, v) [R]",
            "INSERT INTO t (k, v) [R] ON CONFLICT DO UPDATE SET v = t.v || excluded.v",
            "REPLACE INTO t (k, v, at) SELECT [K], [V], NULL FROM s UNION ALL SELECT [K] AS id, [V], NULL FROM s WHERE [Q]",
            "REPLACE INTO t (k, v, at) SELECT [K], [V], NULL FROM s UNION SELECT [K], [V], NULL FROM s",
            "UPDATE OR REPLACE t SET (k, v) = ([A])",
            "UPDATE OR REPLACE t SET (k, v) = ([A] [O] [A])",
            "UPDATE OR REPLACE t SET (k, v) = ([A] [O] [A] ORDER BY 1 DESC, 2)",
        ],
    ),
    (
        'J',
        &[
            "json_object('t', tag)",
            "tag",
            "CAST(tag AS TEXT)",
            "CAST(big AS TEXT)",
            "CAST([J] AS TEXT)",
            "+[J]",
            "coalesce([J], [J])",
            "iif(n > 1, [J], NULL)",
            "json_array(n) -> '$'",
            "json_extract(json_array(ref), '$')",
            "(SELECT [J])",
        ],
    ),
    (
        'S',
        &[
            "SELECT n, [J] FROM s WHERE 1",
            "VALUES (1, json_array(1)), (2, json_array(2))",
            "SELECT n, [J] AS id FROM s WHERE [Q]",
            "SELECT DISTINCT 1, [J] FROM s WHERE 1",
            "SELECT min(n), [J] AS id FROM s GROUP BY [G]",
            "SELECT min(n), json_group_array([J]) FROM s GROUP BY tag",
            "SELECT min(n), max([J]) FROM s GROUP BY tag",
            "SELECT n, [J] FROM s ORDER BY 2, 1 LIMIT 2",
            "SELECT n, y FROM (SELECT n, [J] AS y FROM s) WHERE 1",
            "SELECT 1, value FROM json_each(json_array('a', 'A', 70)) WHERE 1",
            "SELECT n, value AS y FROM s, json_each(json_array('5', 70)) WHERE y = ref",
            "[S] [O] [S]",
            "[S] [O] SELECT 1, tag FROM s WHERE 1",
        ],
    ),
    ('G', &["tag", "id", "2", "[J]", "id || ''"]),
    (
        'X',
        &[
            "excluded.v",
            "CAST([X] AS TEXT)",
            "coalesce([X], 1)",
            "nullif([X], 'a')",
            "([X] || '')",
            "(SELECT [X])",
        ],
    ),
    (
        'E',
        &[
            "json_array(h, [X])",
            "(SELECT json_array(h, y) FROM (SELECT [X] AS y))",
            "json_object('old', h, 'new', [X])",
            "h || (SELECT json_group_array([X]) FROM s)",
            "h || (SELECT json_group_object(ref, [X]) FROM s)",
        ],
    ),
    ('U', &["INSERT INTO t (k, v) [S] ON CONFLICT DO UPDATE SET h = [E]"]),
];

fn expand(rng: &mut Rng, rule: char, depth: usize) -> String {
    let forms = GRAMMAR.iter().find(|it| it.0 == rule).unwrap().1;
    let mut rest = forms[if depth == 0 { 0 } else { rng.usize(..forms.len()) }];
    let mut sql = String::new();
    while let Some((before, after)) = rest.split_once('[') {
        sql += before;
        sql += &expand(rng, after.as_bytes()[0].into(), depth.saturating_sub(1));
        rest = &after[2..];
    }
    sql + rest
}

/// Runs writes of this rule on each target, as they are and as a node does, and compares what `read` then gives.
/// A node may refuse one with any of these words. Gives how many it ran.
fn compare(rule: char, targets: &[&str], read: &str, refusals: &[&str]) -> u64 {
    let filled = |columns| {
        let typed = Typed::with(&format!("{SOURCE}; CREATE TABLE t ({columns})"));
        typed.node.run(&format!("{ROWS}; INSERT INTO t (k, v) VALUES (70, 'old'), (1, 'old')"));
        typed
    };
    let (all, mut compared) = (Vec::from_iter(targets.iter().map(filled)), 0);
    let _clock = meshrow_values::clock::stop(None);
    for seed in meshrow_seeds::seeds(0..SEEDS) {
        let mut rng = Rng::with_seed(seed);
        let (at, sql) = (rng.usize(..all.len()), expand(&mut rng, rule, 5));
        let given = sql.contains('?').then(|| rng.choice([Value::from("50"), 70.into()]).unwrap());
        let (typed, statement) = (&all[at], Statement::new(&sql, Vec::from_iter(given)));
        let [wanted, got] = [false, true].map(|converts| {
            typed.node.run("BEGIN");
            let outcome = if converts {
                typed
                    .node
                    .run("CREATE TEMP TRIGGER captures AFTER INSERT ON t BEGIN SELECT 1; END");
                typed.run(statement.clone())
            } else {
                typed.run_as_it_is(&statement)
            };
            let rows = typed.node.rows(read);
            typed.node.run("ROLLBACK");
            outcome.map(|_| rows)
        });
        if got.as_ref().is_err_and(|error| refusals.iter().any(|it| error.contains(it))) {
            continue;
        }
        compared += u64::from(wanted.is_ok());
        let is_same = got.as_ref().ok() == wanted.as_ref().ok();
        assert!(is_same, "seed {seed}: {statement:?} on {}: {got:?}, not {wanted:?}", targets[at]);
    }
    compared
}

#[test]
fn a_query_gives_a_write_the_rows_and_values_that_it_gives_in_sqlite() {
    let compared = compare('W', TARGETS, "SELECT quote(k), quote(v), at IS NULL FROM t", &[]);
    assert!(compared > SEEDS * 3 / 4, "{compared}");
}

#[test]
fn an_upsert_that_builds_json_stores_what_sqlite_stores_or_is_refused() {
    let targets =
        ["k INTEGER PRIMARY KEY, v TEXT, h DEFAULT ''", "k TEXT PRIMARY KEY, v, h DEFAULT ''"];
    let compared = compare(
        'U',
        &targets,
        "SELECT quote(k), quote(v), h FROM t",
        &["json(excluded.c)", "value must be converted"],
    );
    assert!(compared > SEEDS * 3 / 4, "{compared}");
}

fn times() -> Typed {
    let typed = Typed::with(
        "CREATE TABLE s (n INTEGER PRIMARY KEY, ref TEXT, note TEXT, word TEXT);
         CREATE TABLE t (k TEXT PRIMARY KEY, at TIMESTAMPTZ, day DATE, flag BOOLEAN, id UUID)",
    );
    typed.node.run(
        "INSERT INTO s VALUES (1, '5', '2027-01-05T09:00:00Z', 'true'), (2, '70', '2027-01-07T00:00+09', 'no');
         INSERT INTO t VALUES ('a', '2027-01-05 09:00:00', '2027-01-04', 0, NULL)",
    );
    typed
}

#[track_caller]
fn assert_gives(typed: &Typed, sql: &str, plain: &str) {
    let wanted = typed.run_as_it_is(&plain.into()).unwrap().1;
    assert_eq!(typed.run(sql.into()).map(|it| it.1), Ok(wanted), "{sql}");
}

#[test]
fn what_a_query_gives_a_typed_column_is_converted_after_the_query_has_used_it() {
    let typed = times();
    for write in [
        "REPLACE INTO t (k, at, flag) SELECT 'b', note, word FROM s WHERE n = 2",
        "REPLACE INTO t (k, at, flag) SELECT * FROM (SELECT 'b', note, word FROM s WHERE n = 2)",
        "REPLACE INTO t (k, at, flag) SELECT 'b', note AS a, word AS w FROM s WHERE a LIKE '%+09' AND w = 'no'",
        "REPLACE INTO t (k, at, flag) SELECT 'b', '2027-01-07T00:00+09' AS a, 'no' WHERE a LIKE '%+09'",
        "UPDATE t SET (at, flag) = (SELECT note AS a, word FROM s WHERE a LIKE '%+09') WHERE k = 'a'",
    ] {
        assert_gives(
            &typed,
            &format!("{write} RETURNING at, flag"),
            "SELECT '2027-01-06 15:00:00', 0",
        );
    }
}

#[test]
fn a_subquery_that_is_compared_keeps_its_own_use_of_its_result() {
    let typed = times();
    for test in [
        "at >= (SELECT note AS a FROM s WHERE a LIKE '%Z')",
        "at IN (SELECT note || '' AS a FROM s WHERE a LIKE '%Z')",
        "flag IN (SELECT CAST(n - 1 AS TEXT) AS a FROM s WHERE a = 0)",
        "flag = (SELECT CAST(n - 1 AS TEXT) AS a FROM s WHERE a = 0)",
    ] {
        assert_gives(&typed, &format!("SELECT {test} FROM t"), "SELECT 1");
    }
    let row = "SELECT (flag, 1) IN (SELECT CAST(n - 1 AS TEXT) AS a, 1 FROM s WHERE a = 0) FROM t";
    typed.refuses(row, &[], "alias");
}

#[test]
fn a_date_that_is_merged_with_timestamps_is_still_a_date_to_its_own_query() {
    let typed = times();
    for test in [
        "length(d) = 10",
        "d LIKE '%-04'",
        "substr(d, 1, 7) = '2027-01'",
        "strftime('%w', d) = '1'",
    ] {
        let query = format!("SELECT day AS d FROM t WHERE {test} UNION SELECT at FROM t");
        assert_gives(&typed, &query, "VALUES ('2027-01-04 00:00:00'), ('2027-01-05 09:00:00')");
    }
}

#[test]
fn sorting_dates_among_timestamps_leaves_them_dates() {
    let typed = times();
    for query in [
        "SELECT at FROM t UNION ALL SELECT day FROM t ORDER BY 1",
        "SELECT e FROM (SELECT at AS e FROM t UNION ALL SELECT day FROM t) ORDER BY e DESC",
        "SELECT coalesce(day, at) AS e FROM t ORDER BY e",
    ] {
        assert_gives(&typed, query, query);
    }
}
