//! Statements that PostgreSQL rejects though they have an answer, and similar ones that it takes.

use crate::differential::wire::Postgres;
use crate::exact::{Cases, SCHEMA, check, start};

const SPELLINGS: Cases = &[
    ("SELECT 2^-1", "42883"),
    ("SELECT 2^+1", "42883"),
    ("SELECT 2^ -1, 2^(-1)", "0.5|0.5"),
    ("SELECT 1::\"INT4\"", "42704"),
    ("SELECT 1::\"int4\", 1::INT4", "1|1"),
];

const CONSTANTS: Cases = &[
    ("SELECT 1 / 0 WHERE false", "22012"),
    ("SELECT id FROM t WHERE id = 9 AND f > 1 / (2 - 2)", "22012"),
    ("SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM t", "22012"),
    ("SELECT id FROM t WHERE CASE WHEN id = 9 THEN 1 / 0 END = 1", "22012"),
    ("SELECT coalesce(id, mod(1, 0)) FROM t", "22012"),
    ("SELECT 2147483647 + 1 FROM t LIMIT 0", "22003"),
    ("SELECT 40000::smallint WHERE false", "22003"),
    ("UPDATE t SET f = id + 1 / 0 WHERE id = 9", "22012"),
    ("INSERT INTO t (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET f = 1 / 0", "22012"),
    ("SELECT CASE WHEN 1 = 1 THEN 1 ELSE 1 / 0 END, coalesce(2, 1 / 0)", "1|2"),
    ("SELECT CASE WHEN 0 > 0 THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT CASE 1 WHEN 2 THEN 1 / 0 ELSE id END FROM t", "1"),
    ("CREATE VIEW w AS SELECT id FROM t; SELECT 1 / 0 FROM w WHERE id = 9", "22012"),
    ("SELECT count(*) FROM t WHERE 1 = 0 AND 1 / 0 = id", "0"),
    ("SELECT CASE WHEN 0 = 0 THEN id ELSE id + 1 / 0 END FROM t", "1"),
    ("SELECT id FROM t WHERE 0 = 0 OR id > 1 / 0", "1"),
    ("SELECT coalesce(2, id, 1 / 0), 1 / (sum(1) OVER () - 2) FROM t", "2|-1"),
    ("SELECT CASE WHEN 0 = 1 THEN id ELSE id + 1 / 0 END FROM t WHERE id = 9", "22012"),
    ("SELECT 1 FROM pg_class WHERE false AND oid = 'absent'::regclass", "42P01"),
    ("SELECT (SELECT 1 / 0) WHERE false", "22012"),
    ("SELECT split_part('a', ',', 0) WHERE false", "22023"),
    ("SELECT ('x' || 'y')::int FROM t LIMIT 0", "22P02"),
    ("CREATE TABLE s (k int PRIMARY KEY, n smallint); UPDATE s SET n = 40000", "22003"),
    ("UPDATE t SET v = 'far too long' WHERE id = 9", "22001"),
    ("INSERT INTO t (id, v) SELECT 2, 'far too long' WHERE false", "22001"),
];

/// PostgreSQL's planner leaves out the failing constant, or just does not.
const PLANNED: Cases = &[
    ("UPDATE t SET v = ARRAY['far too long'] WHERE id = 9", ""),
    ("SELECT CASE WHEN id = 9 THEN 'x'::text::date END IS NULL FROM t", "t"),
    ("SELECT CASE WHEN id = NULL THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT CASE WHEN id > 0 AND false THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT id FROM t WHERE id > 0 OR 1 = 1 OR 1 / 0 = 1", "1"),
    ("SELECT 0 = 0 OR 1 / 0 > 1, NOT (0 <> 0 AND 1 / 0 > 1), (NULL OR 1 + 1 = 3) IS NULL", "t|t|t"),
    ("SELECT CASE WHEN a = 1 THEN 1 ELSE 1 / 0 END FROM (SELECT 1 AS a) q", "1"),
    ("CREATE VIEW w AS SELECT 1 AS a; SELECT CASE WHEN a = 1 THEN 1 ELSE 1 / 0 END FROM w", "1"),
    ("CREATE VIEW w AS SELECT 1 AS a; SELECT coalesce(a, 1 / 0) FROM w", "1"),
    ("CREATE VIEW w AS SELECT 1 AS a; SELECT a FROM w WHERE a = 1 OR 1 / 0 = 1", "1"),
    ("SELECT EXISTS (SELECT 1 / 0 FROM t), EXISTS (SELECT 1 / 0 FROM t LIMIT 1)", "t|t"),
    ("SELECT a FROM (SELECT * FROM (SELECT id AS a, 1 / 0 AS b FROM t) r) q", "1"),
    ("WITH unused AS (SELECT 1 / 0) SELECT 60 * 60", "3600"),
    ("WITH p AS (SELECT 0 AS d) SELECT CASE WHEN d = 0 THEN 0 ELSE 10 / 0 END FROM p", "0"),
];

/// PostgreSQL computes the failing constant, and the node cannot be sure of that.
const DOUBTFUL: Cases = &[
    ("SELECT CASE WHEN id = 9 THEN 1 / a END FROM t, (SELECT 1 - 1 AS a) q", "22012"),
    ("SELECT * FROM (SELECT 1 / 0) q WHERE false", "22012"),
    ("SELECT EXISTS (SELECT FROM t WHERE id = 9 AND f = 1 / 0)", "22012"),
    ("SELECT EXISTS (SELECT 1 / 0 FROM t WHERE id = 9 OFFSET 1)", "22012"),
    ("SELECT CASE WHEN id > 0 AND true THEN 1 / 0 ELSE id END FROM t WHERE id = 9", "22012"),
    ("SELECT CASE WHEN a = 1 THEN 1 ELSE 1 / 0 END FROM (SELECT 1 AS a LIMIT 1) q", "22012"),
    ("SELECT a FROM (SELECT DISTINCT id AS a, 1 / 0 FROM t WHERE id = 9) q", "22012"),
    ("WITH u AS (SELECT id, 1 / 0 FROM t WHERE id = 9) SELECT 1 FROM u, u again", "22012"),
    ("WITH u AS MATERIALIZED (SELECT id, 1 / 0 FROM t WHERE id = 9) SELECT id FROM u", "22012"),
];

const INDEXES: Cases = &[
    ("CREATE INDEX i ON t ((1 / nullif(id, 0)), (1 / nullif(f, 0))); UPDATE t SET f = 0", ""),
    ("CREATE INDEX i ON t ((id::text), (id / 10), (f * 2)) WHERE id % 2 = 0 AND f > 0.5", ""),
    ("CREATE INDEX i ON t (id) WHERE id * id > 0; INSERT INTO t (id) VALUES (4000000000)", "22003"),
    ("CREATE INDEX i ON t ((id * id)); INSERT INTO t (id) VALUES (2) RETURNING id", "2"),
    ("CREATE INDEX i ON g ((c * c)); UPDATE g SET c = 50000", "22003"),
    ("CREATE INDEX i ON g ((c * c)) WHERE c < 100; UPDATE g SET c = 50000 RETURNING c", "50000"),
    (
        "CREATE INDEX i ON g ((c * c)); INSERT INTO g VALUES (1, 1, 50000) ON CONFLICT DO NOTHING",
        "",
    ),
];

/// Each has PostgreSQL's outcome. The node refuses it.
const REFUSED: Cases = &[
    ("SELECT ARRAY[(ARRAY[v])[1]] = ARRAY[word] FROM t", "42883"),
    ("SELECT '{a}'::varchar[] = '{a}'::text[]", "42883"),
    ("SELECT ARRAY[v] @> ARRAY['abc '] FROM t", "42883"),
    ("SELECT array_agg(v) IN (array_agg(word), NULL) FROM t", "42883"),
    ("CREATE TABLE l (k int PRIMARY KEY, a varchar[], b text[]); SELECT a && b FROM l", "42883"),
    ("SELECT date '2027-01-05' + 2147483647 WHERE false", "22008"),
    ("CREATE INDEX i ON t ((10 / id)); INSERT INTO t (id) VALUES (0)", "22012"),
    ("CREATE INDEX i ON t ((word::int))", "22P02"),
    ("CREATE INDEX i ON t (substr(word, 1, -1))", "22011"),
];

const ARRAYS: Cases = &[
    (
        "SELECT ARRAY[a[1]] = a, ARRAY(SELECT unnest(a)) = a FROM (SELECT ARRAY[v] AS a FROM t) q",
        "t|t",
    ),
    ("SELECT array_agg(e) = ARRAY['abc ']::varchar[] FROM t, unnest(ARRAY[v]) e", "t"),
    ("SELECT (ARRAY[v])[1] = c, (ARRAY[word])[1] = c FROM t", "t|f"),
    ("SELECT ARRAY[v] = '{\"abc \"}', ARRAY[v]::text[] = ARRAY[word] FROM t", "t|t"),
    (
        "SELECT ARRAY[v] || v @> ARRAY['abc ']::varchar[], array_remove(ARRAY[v], 'x') = ARRAY[v] FROM t",
        "t|t",
    ),
];

pub const GENERATED: &str = "CREATE TABLE g (
    k int PRIMARY KEY, n int, c int CHECK (c + 1 > 0), m int GENERATED ALWAYS AS (n * 2) STORED);
    INSERT INTO g VALUES (1, 1)";

pub const LEFT_OUT: Cases = &[
    ("INSERT INTO g VALUES (1, 2000000000) ON CONFLICT DO NOTHING", "22003"),
    ("INSERT INTO g VALUES (1, 1, 2147483647) ON CONFLICT (k) DO NOTHING", "22003"),
    ("INSERT INTO g VALUES (1, 2000000000) ON CONFLICT (k) DO UPDATE SET n = 2", "22003"),
    (
        "INSERT INTO g VALUES (1, 2000000000) ON CONFLICT (k) DO UPDATE SET n = 2 WHERE false",
        "22003",
    ),
    ("INSERT INTO g VALUES (1, 5), (2, 6), (2, 7) ON CONFLICT DO NOTHING RETURNING k, m", "2|12"),
    ("INSERT INTO g VALUES (1, 5) ON CONFLICT DO NOTHING; SELECT m FROM g", "2"),
    ("INSERT INTO g VALUES (1, 5) ON CONFLICT (k) DO UPDATE SET n = excluded.m RETURNING m", "20"),
    (
        "INSERT INTO g VALUES (1, 5) ON CONFLICT (k) DO UPDATE SET n = 0 WHERE g.c > 0; SELECT m FROM g",
        "2",
    ),
];

const CONSTANT_COLUMNS: Cases = &[
    ("SELECT 1 / a FROM (SELECT 0 AS a) q WHERE false", "22012"),
    ("WITH q AS (SELECT 0 AS a) SELECT 1 / a FROM q, t WHERE id = 9", "22012"),
    ("UPDATE t SET f = a + 1 FROM (SELECT 2147483647 AS a) q WHERE id = 9", "22003"),
    (
        "SELECT CASE WHEN a = 0 THEN 0 ELSE 1 / a END, id / nullif(a, 0) IS NULL FROM t, (SELECT 0 AS a) q",
        "0|t",
    ),
    ("SELECT id FROM t, (SELECT 0 AS a) q WHERE a = 0 OR 1 / a > 0", "1"),
    (
        "SELECT CASE a WHEN 0 THEN 0 ELSE 1 / a END, coalesce(a, 1 / a) FROM (SELECT 0 AS a) q",
        "0|0",
    ),
    ("SELECT CASE WHEN a IN (0, 1) THEN 0 ELSE 1 / a END FROM (SELECT 0 AS a) q", "0"),
    ("SELECT CASE WHEN s <> '' THEN s::int ELSE 0 END FROM (SELECT '' AS s) q", "0"),
    ("SELECT id FROM t, (SELECT '' AS s) q WHERE s = '' OR id = s::int", "1"),
    ("SELECT id FROM t, (SELECT '' AS s) q WHERE s = '' OR now() > s::date", "1"),
    ("SELECT count(*) FROM (SELECT 1 / a AS b FROM (SELECT 0 AS a) q) r", "1"),
    (
        "WITH RECURSIVE r (a) AS (SELECT 0 UNION ALL SELECT a + 1 FROM r WHERE a < 1) SELECT 1 / a FROM r WHERE a > 0",
        "1",
    ),
    ("SELECT 1 / a FROM (SELECT 0 AS a LIMIT 1) q WHERE false", ""),
    ("SELECT 1 / a FROM (SELECT 0 AS a UNION SELECT 1) q WHERE a > 0", "1"),
    ("SELECT 1 / a IS NULL FROM t LEFT JOIN (SELECT 1 - 1 AS a) q ON id = 9", "t"),
    ("WITH q AS (SELECT 0 AS a) SELECT 1 / q.a FROM q, q r WHERE false", ""),
    ("WITH q AS MATERIALIZED (SELECT 0 AS a) SELECT 1 / a FROM q WHERE false", ""),
];

const NEW_INDEXES: Cases = &[
    ("UPDATE g SET c = 50000; CREATE INDEX i ON g ((c * c))", "22003"),
    ("CREATE INDEX i ON public.g (k) WHERE n + 2147483647 > 0", "22003"),
    ("CREATE INDEX i ON g ((n + 2147483647)) WHERE n < 0; SELECT k FROM g", "1"),
    ("CREATE INDEX i ON g (n); CREATE INDEX IF NOT EXISTS i ON g ((n + 2147483647))", ""),
    ("CREATE TABLE s (k int PRIMARY KEY); CREATE INDEX i ON s ((k + 1)); SELECT k FROM s", ""),
];

const INDEXED_CALLS: Cases = &[
    ("CREATE INDEX i ON g (substr('abc', 1, c)); UPDATE g SET c = 0; SELECT c FROM g", "0"),
    ("CREATE INDEX i ON g (substr('abc', 1, n)); UPDATE g SET n = -1", "22011"),
    ("UPDATE g SET n = -1; CREATE INDEX i ON g (substr('abc', 1, n))", "22011"),
    ("CREATE INDEX i ON t (substr(word, 1, 2)); UPDATE t SET word = '' RETURNING id", "1"),
];

const EXCLUDED: &str = "CREATE TABLE excluded (
    k int PRIMARY KEY, n int, m int GENERATED ALWAYS AS (n * 2) STORED);
    INSERT INTO excluded VALUES (1, 1)";

const NAMED_EXCLUDED: Cases = &[
    ("INSERT INTO excluded VALUES (1, 2000000000) ON CONFLICT DO NOTHING", "22003"),
    ("INSERT INTO excluded VALUES (2, 2000000000) ON CONFLICT DO NOTHING", "22003"),
    (
        "INSERT INTO excluded VALUES (1, 5), (2, 6) ON CONFLICT (k) DO NOTHING RETURNING k, m",
        "2|12",
    ),
];

const SPACED: &str = "CREATE TABLE spaced (
    k int PRIMARY KEY, a text, b varchar(3) GENERATED ALWAYS AS (a) STORED);
    INSERT INTO spaced VALUES (1, 'a')";

const UNSEEN: Cases = &[
    ("INSERT INTO spaced VALUES (1, 'abc  ') ON CONFLICT DO NOTHING; SELECT b FROM spaced", "a"),
    ("INSERT INTO spaced VALUES (1, 'abcd') ON CONFLICT DO NOTHING", "22001"),
];

const LOCKED: Cases = &[
    ("SELECT id FROM t LEFT JOIN p ON n > id WHERE b > 0 FOR UPDATE", "1"),
    (
        "SELECT id FROM t LEFT JOIN p ON n > id WHERE id = 1 AND (p.a = 'x' OR n IS NOT NULL) FOR SHARE OF p",
        "1",
    ),
    ("SELECT id FROM t LEFT JOIN p ON n > id WHERE b > 0 OR id = 1 FOR UPDATE", "0A000"),
    ("SELECT id FROM t LEFT JOIN p ON n > id WHERE b IS NULL FOR UPDATE", "0A000"),
    ("SELECT id FROM t FULL JOIN p ON n = id WHERE b > 0 FOR UPDATE", "0A000"),
];

const VIEWS_AND_VALUES: Cases = &[
    ("CREATE VIEW w AS SELECT 0 AS a; SELECT 1 / a FROM w WHERE false", "22012"),
    ("CREATE VIEW w AS SELECT id, 0 AS a FROM t; SELECT 1 / a FROM w WHERE id = 9", "22012"),
    ("CREATE VIEW w AS SELECT 'x' AS a; SELECT a::int FROM w WHERE false", "22P02"),
    (
        "CREATE VIEW w AS SELECT 0 AS a; CREATE VIEW x AS SELECT * FROM w; SELECT 1 / a FROM x, t WHERE id = 9",
        "22012",
    ),
    ("CREATE VIEW w (a) AS SELECT 0; UPDATE t SET f = 1 / a FROM w WHERE id = 9", "22012"),
    ("CREATE VIEW w AS SELECT 0 AS a; SELECT CASE a WHEN 0 THEN 0 ELSE 1 / a END FROM w", "0"),
    ("CREATE VIEW w AS SELECT 0 AS a LIMIT 1; SELECT 1 / a FROM w WHERE false", ""),
    ("CREATE VIEW w AS SELECT 0 AS a; SELECT 1 / a IS NULL FROM t LEFT JOIN w ON id = 9", "t"),
    ("SELECT 1 / a FROM (VALUES (0)) q (a) WHERE false", "22012"),
    ("SELECT b + 1 FROM (VALUES (0, 2147483647)) q (a, b), t WHERE id = 9", "22003"),
    ("WITH q (a) AS (VALUES (0)) SELECT 1 / a FROM q WHERE false", "22012"),
    ("SELECT 1 / a FROM ((VALUES (0))) q (a) WHERE false", "22012"),
    ("SELECT 1 / a FROM ((SELECT 0 AS a)) q WHERE false", "22012"),
    ("SELECT 1 / b FROM (VALUES (0, 1)) q (a, b) WHERE a = 0 OR 1 / a > 0", "1"),
    ("CREATE VIEW w (a) AS VALUES (0); SELECT 1 / a FROM w WHERE false", ""),
    ("SELECT 1 / a FROM (VALUES (0), (0)) q (a) WHERE false", ""),
    ("SELECT 1 / a FROM (VALUES (0) LIMIT 1) q (a) WHERE false", ""),
    ("SELECT 1 / a IS NULL FROM t LEFT JOIN (VALUES (0)) q (a) ON id = 9", "t"),
];

/// Two ways to write one query. PostgreSQL 15 fails the first, whose condition its planner moves
/// into the subquery, and answers the second.
const MOVED: &str =
    "SELECT count(*) FROM (SELECT DISTINCT id, 0 AS a FROM t WHERE id = 9) q WHERE 1 / a > 0";
const UNMOVED: &str = "SELECT count(*) FROM (SELECT DISTINCT id, 0 AS a FROM t WHERE id = 9 OFFSET 0) q WHERE 1 / a > 0";

const MOVED_TO_GROUPS: &str =
    "SELECT count(*) FROM (SELECT id, 0 AS a FROM t WHERE id = 9 GROUP BY id) q WHERE 1 / a > 0";
const MOVED_TO_UNION: &str = "SELECT count(*) FROM (SELECT id AS a FROM t WHERE id = 9
    UNION SELECT 0::bigint FROM t WHERE id = 9) q WHERE 1 / a > 0";

const BESIDE_MOVED: Cases = &[
    ("SELECT 1 / a FROM (SELECT DISTINCT id, 0 AS a FROM t WHERE id = 9) q", ""),
    ("SELECT id FROM (SELECT DISTINCT id, 0 AS a FROM t) q WHERE a = 0 OR 1 / a > 0", "1"),
    (
        "SELECT n FROM (SELECT count(*) AS n, 1 AS a FROM t WHERE id = 9) q WHERE a / (n - 1) < 0",
        "0",
    ),
];

#[test]
fn known_issue_that_a_failing_condition_which_postgresql_moves_into_a_union_is_answered() {
    check(&mut start().1, &[(MOVED_TO_UNION, "0")]);
}

#[test]
fn greatest_compares_a_views_times_among_text_as_times() {
    let (_cluster, mut client) = start();
    for sql in [
        "CREATE TABLE beats (host text PRIMARY KEY, at timestamptz)",
        "INSERT INTO beats VALUES ('live', '2027-01-05T12:00Z')",
        "SET meshrow.dialect = sqlite",
        "CREATE VIEW seen AS SELECT ifnull(at, 'never') AS at FROM beats",
        "RESET meshrow.dialect",
    ] {
        client.simple(sql).unwrap();
    }
    const EARLY: &str =
        "SELECT count(*) FROM seen WHERE greatest(at, '2027-01-05T06:00Z') < '2027-01-05T08:00Z'";
    check(&mut client, &[(EARLY, "0")]);
}

#[test]
fn bytes_have_one_owner_in_a_generated_column_and_beside_an_expression() {
    let (_cluster, mut client) = start();
    for sql in [
        "SET meshrow.dialect = sqlite",
        "CREATE TABLE made (owner TEXT PRIMARY KEY, raw BLOB, hash BLOB AS (raw) STORED UNIQUE)
         WITH (consistency = 'linearizable');
         CREATE TABLE zoned (owner TEXT PRIMARY KEY, hash BLOB, zone TEXT)
         WITH (consistency = 'linearizable');
         CREATE UNIQUE INDEX one ON zoned (hash, lower(zone))",
        "INSERT INTO made (owner, raw) VALUES ('ann', x'616263'), ('bob', NULL)",
        "INSERT INTO zoned VALUES ('ann', x'616263', 'eu'), ('bob', 'abc', 'us')",
    ] {
        client.simple(sql).unwrap();
    }
    for sql in [
        "UPDATE made SET raw = 'abc' WHERE owner = 'bob'",
        "INSERT INTO zoned VALUES ('dan', 'abc', 'EU')",
        "UPDATE zoned SET zone = 'EU' WHERE owner = 'bob'",
    ] {
        let error = format!("{:?}", client.simple(sql).err());
        assert!(error.contains("23505"), "{sql}: {error}");
    }
}

#[test]
fn a_unique_blob_column_takes_text_but_not_beside_the_same_bytes() {
    let (_cluster, mut client) = start();
    for sql in [
        "SET meshrow.dialect = sqlite",
        "CREATE TABLE keys (owner BLOB PRIMARY KEY, hash BLOB UNIQUE, zone INT, tag BLOB, live INT)
         WITH (consistency = 'linearizable');
         CREATE UNIQUE INDEX tags ON keys (zone, tag) WHERE live",
        "INSERT INTO keys VALUES ('bob', 'abc', 1, 'a', 1), (x'63', x'64', 2, x'61', 1)",
        "INSERT INTO keys VALUES ('dan', NULL, 1, x'61', 0)",
        "UPDATE keys SET hash = CAST(hash AS BLOB) WHERE owner = 'bob'",
        "UPDATE keys SET hash = 'abc' WHERE owner = 'bob'",
    ] {
        client.simple(sql).unwrap();
    }
    for sql in [
        "INSERT INTO keys (owner) VALUES ('c')",
        "INSERT INTO keys (owner, hash) VALUES ('ann', 'd')",
        "INSERT INTO keys (owner, hash) VALUES ('ann', 'e'), ('eve', x'65')",
        "UPDATE keys SET zone = 2 WHERE owner = 'bob'",
        "UPDATE keys SET live = 1 WHERE owner = 'dan'",
    ] {
        let error = format!("{:?}", client.simple(sql).err());
        assert!(error.contains("23505"), "{sql}: {error}");
    }
    client.simple("RESET meshrow.dialect").unwrap();
    client.simple("INSERT INTO keys (owner, hash) VALUES ('ann', 'abc')").unwrap_err();
    check(&mut client, &[("SELECT count(*) FROM keys", "3")]);
}

#[test]
fn no_bytes_of_a_unique_bytea_column_have_two_owners() {
    let (_cluster, mut client) = start();
    for sql in [
        "CREATE TABLE keys (owner bytea PRIMARY KEY, hash bytea UNIQUE, note bytea)
         WITH (consistency = 'linearizable')",
        "INSERT INTO keys VALUES ('ann', 'abc')",
        "SET meshrow.dialect = sqlite",
        "INSERT INTO keys VALUES (x'01', NULL, 'text'), (x'02', CAST('123' AS BLOB), NULL)",
        // A backup of 0.6.0 may have such a row.
        "INSERT INTO keys VALUES ('text', '456', NULL)",
    ] {
        client.simple(sql).unwrap();
    }
    for sql in [
        "INSERT INTO keys VALUES (x'03', 'abc', NULL)",
        "INSERT OR IGNORE INTO keys VALUES (x'03', '123', NULL)",
        "INSERT INTO keys VALUES ('ann', NULL, NULL)",
        "INSERT INTO keys VALUES (x'03', CAST('456' AS BLOB), NULL)",
        "UPDATE keys SET hash = 'abc' WHERE owner = x'01'",
    ] {
        let error = format!("{:?}", client.simple(sql).err());
        assert!(error.contains("23505"), "{sql}: {error}");
    }
    client.simple("RESET meshrow.dialect").unwrap();
    check(&mut client, &[("SELECT count(*), count(hash) FROM keys", "4|3")]);
}

#[test]
fn bad_arithmetic_on_a_subquerys_constant_column_fails_though_no_row_needs_it() {
    check(&mut start().1, CONSTANT_COLUMNS);
}

#[test]
fn bad_arithmetic_on_a_constant_column_of_a_view_or_of_values_fails_though_no_row_needs_it() {
    let (_cluster, mut client) = start();
    check(&mut client, VIEWS_AND_VALUES);
    let own = "SET meshrow.dialect = sqlite; CREATE VIEW own AS SELECT 1 / 0 AS a, 2 AS b";
    client.simple(&format!("{own}; RESET meshrow.dialect")).unwrap();
    check(&mut client, &[("SELECT a IS NULL, 4 / b FROM own", "t|2")]);
}

#[test]
fn a_failing_condition_that_postgresql_may_move_into_a_subquery_is_refused() {
    let (_cluster, mut client) = start();
    check(&mut client, &[(MOVED, "0A000"), (MOVED_TO_GROUPS, "0A000"), (UNMOVED, "0")]);
    check(&mut client, BESIDE_MOVED);
}

#[test]
fn a_new_index_fails_if_a_stored_row_overflows() {
    let (_cluster, mut client) = start();
    client.simple(GENERATED).unwrap();
    check(&mut client, NEW_INDEXES);
    let alone = client.simple("CREATE INDEX i ON g ((n + 2147483647))");
    assert_eq!(alone.unwrap_err().state, "22003");
    client.simple("CREATE INDEX i ON g ((n + 1))").unwrap();
    client.simple("SET default_transaction_isolation = serializable").unwrap();
    client.simple("CREATE INDEX CONCURRENTLY j ON g ((n + 2))").unwrap();
    client.simple("BEGIN; SELECT * FROM g; CREATE INDEX k ON g ((n + 3)); COMMIT").unwrap();
}

#[test]
fn an_index_on_a_call_keeps_out_a_row_for_which_that_fails() {
    let (_cluster, mut client) = start();
    client.simple(GENERATED).unwrap();
    check(&mut client, INDEXED_CALLS);
}

#[test]
fn a_left_out_row_is_computed_though_its_table_is_named_excluded() {
    let (_cluster, mut client) = start();
    client.simple(EXCLUDED).unwrap();
    check(&mut client, NAMED_EXCLUDED);
    client.simple("INSERT INTO excluded VALUES (1, 2), (2, 3) ON CONFLICT DO NOTHING").unwrap();
    check(&mut client, &[("SELECT sum(m) FROM excluded", "8")]);
}

#[test]
fn a_left_out_row_may_have_a_generated_value_that_sqlite_would_not_trim() {
    let (_cluster, mut client) = start();
    client.simple(SPACED).unwrap();
    check(&mut client, UNSEEN);
}

#[test]
fn an_outer_join_can_be_locked_if_its_filter_needs_both_rows() {
    check(&mut start().1, LOCKED);
}

#[test]
fn known_issue_that_an_index_or_a_lock_which_postgresql_takes_is_refused() {
    let cases: Cases = &[
        (
            "CREATE TABLE d (k int PRIMARY KEY, doc jsonb); CREATE INDEX i ON d (((doc->>'n')::int))",
            "0A000",
        ),
        ("CREATE INDEX i ON t ((10 / id))", "0A000"),
        ("SELECT id FROM t LEFT JOIN p ON n > id WHERE n IN (1, 2) FOR UPDATE", "0A000"),
    ];
    check(&mut start().1, cases);
}

#[test]
fn an_operator_or_a_type_that_postgresql_lacks_is_rejected() {
    check(&mut start().1, SPELLINGS);
}

#[test]
fn bad_arithmetic_on_constants_fails_though_no_row_needs_it() {
    check(&mut start().1, CONSTANTS);
}

#[test]
fn what_may_fail_in_postgresql_and_would_not_here_is_refused() {
    let (_cluster, mut client) = start();
    for (sql, _) in DOUBTFUL.iter().chain(REFUSED) {
        assert_eq!(client.simple(&format!("BEGIN; {sql}")).expect_err(sql).state, "0A000", "{sql}");
        client.simple("ROLLBACK").unwrap();
    }
    check(&mut client, ARRAYS);
}

#[test]
fn a_row_that_a_conflict_leaves_out_is_computed_all_the_same() {
    let (_cluster, mut client) = start();
    client.simple(GENERATED).unwrap();
    check(&mut client, LEFT_OUT);
}

#[test]
fn a_failing_constant_that_postgresql_leaves_out_fails_nothing() {
    check(&mut start().1, PLANNED);
}

#[test]
fn an_index_on_arithmetic_is_taken_and_keeps_out_a_row_that_overflows() {
    let (_cluster, mut client) = start();
    client.simple(GENERATED).unwrap();
    check(&mut client, INDEXES);
    // One that only SQLite's dialect can make keeps its meaning there.
    let own = "SET meshrow.dialect = sqlite; CREATE INDEX i ON g (10 / c, CAST(c AS INTEGER) * c)";
    client.simple(&format!("{own}; RESET meshrow.dialect")).unwrap();
    check(&mut client, &[("INSERT INTO g VALUES (2, 1, 0), (3, 1, 50000)", "")]);
}

#[tokio::test]
async fn a_null_parameter_spares_the_arithmetic_in_its_branch_of_a_case() {
    let (_cluster, client) = crate::Cluster::start(1).await;
    client.batch_execute(SCHEMA).await.unwrap();
    for branch in ["WHEN id = $1", "WHEN NOT (id + $1 > 0)", "id + $1 WHEN id"] {
        let sql = format!("SELECT CASE {branch} THEN 1 / 0 ELSE id END FROM t");
        let row = client.query_one(&sql, &[&None::<i64>]).await.expect(&sql);
        assert_eq!(row.get::<_, i64>(0), 1, "{sql}");
    }
    let sql = "SELECT CASE WHEN id = $1 THEN 1 / 0 ELSE id END FROM t";
    for id in [1_i64, 9] {
        assert_eq!(crate::state(client.query(sql, &[&id]).await.map(drop)), "22012");
    }
    let sql = "SELECT CASE WHEN $1 THEN 1 / 0 END FROM t WHERE id = 9";
    assert!(client.query(sql, &[&false]).await.unwrap().is_empty());
    assert_eq!(crate::state(client.query(sql, &[&true]).await.map(drop)), "22012");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_expected_rejections_are_those_of_postgresql() {
    let server = Postgres::start();
    let mut client = server.connect();
    client.simple(SCHEMA).unwrap();
    client.simple(&[GENERATED, EXCLUDED, SPACED].join(";")).unwrap();
    [SPELLINGS, CONSTANTS, PLANNED, DOUBTFUL, INDEXES, REFUSED, ARRAYS, LEFT_OUT]
        .into_iter()
        .chain([
            CONSTANT_COLUMNS,
            NEW_INDEXES,
            INDEXED_CALLS,
            NAMED_EXCLUDED,
            UNSEEN,
            LOCKED,
            VIEWS_AND_VALUES,
        ])
        .for_each(|cases| check(&mut client, cases));
    check(&mut client, &[(MOVED, "22012"), (MOVED_TO_GROUPS, "22012"), (UNMOVED, "0")]);
    check(&mut client, &[(MOVED_TO_UNION, "22012")]);
    check(&mut client, BESIDE_MOVED);
}

#[test]
#[should_panic(expected = "a row that is left out failed the query")]
fn known_issue_that_text_is_made_a_time_before_a_later_join_leaves_its_row_out() {
    let (_cluster, mut client) = start();
    let times = "CREATE TABLE e (at timestamp PRIMARY KEY); INSERT INTO e VALUES ('2027-01-05')";
    client.simple(times).unwrap();
    let query = "SELECT 1 FROM e CROSS JOIN t CROSS JOIN p WHERE at > word AND n = id";
    client.simple(&crate::in_sqlite(query)).expect("a row that is left out failed the query");
}
