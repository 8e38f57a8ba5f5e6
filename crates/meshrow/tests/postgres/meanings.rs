//! Statements that once got another answer than PostgreSQL's. The ignored test checks the expected
//! answers against a real server.

use std::net::IpAddr;

use tokio_postgres::types::Type;

use crate::differential::wire::{Client, Postgres};
use crate::{Cluster, in_sqlite, state, text};

const SCHEMA: &str = r#"
    CREATE TABLE beats (host text, n bigint, at timestamptz, id uuid, PRIMARY KEY (host, n));
    INSERT INTO beats VALUES ('live', 1, '2027-01-05 12:00Z', '95988287-2436-4587-8564-51e415501559'),
                             ('dead', 1, '2027-01-05 07:00Z', NULL);
    CREATE VIEW seen AS SELECT host, max(at) AS latest, count(id) > 0 AS known FROM beats GROUP BY host;
    CREATE VIEW again (name, t) AS SELECT host, coalesce(latest, latest) FROM seen;
    CREATE VIEW ids AS SELECT host, CASE WHEN n = 1 THEN id END AS id, sign(n) AS s FROM beats;
    CREATE TABLE jobs (id bigint PRIMARY KEY, shard bigint, tag text);
    INSERT INTO jobs WITH RECURSIVE c (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < 199)
        SELECT i, i % 10, NULL FROM c;
    CREATE TABLE t (id bigint PRIMARY KEY, d date, ts timestamp, f double precision, j jsonb, raw bytea, ok boolean)"#;
const SHARDS: &str = "SELECT count(DISTINCT shard), count(*) FROM jobs";

/// Each runs in a transaction that is rolled back. It gives its rows, or its SQLSTATE.
fn cases() -> Vec<(String, &'static str)> {
    let pick = "(SELECT floor(random() * 10)::int AS shard)";
    let away = |sql: &str| format!("SET search_path TO staging; {sql}");
    vec![
        ("SELECT host FROM seen WHERE latest < '2027-01-05T08:00:00.000Z'".into(), "dead"),
        ("SELECT name FROM again WHERE t < '2027-01-05 17:00+09'".into(), "dead"),
        ("SELECT host FROM seen WHERE NOT known AND host NOT LIKE 'D%'".into(), "dead"),
        ("SELECT latest, known FROM seen WHERE host = 'live'".into(), "2027-01-05 12:00:00+00|t"),
        ("SELECT host FROM ids WHERE id = '9598828724364587856451E415501559'".into(), "live"),
        (
            format!(
                "WITH p AS {pick} DELETE FROM jobs USING p WHERE jobs.shard = p.shard; {SHARDS}"
            ),
            "9|180",
        ),
        (format!("DELETE FROM jobs USING {pick} p WHERE jobs.shard = p.shard; {SHARDS}"), "9|180"),
        (
            format!(
                "WITH p AS {pick} DELETE FROM jobs WHERE EXISTS (SELECT 1 FROM p WHERE p.shard = jobs.shard); {SHARDS}"
            ),
            "9|180",
        ),
        (
            "WITH b AS (SELECT gen_random_uuid() AS id), c AS (SELECT id FROM b)
             UPDATE jobs SET tag = (SELECT c.id || '/' || jobs.shard FROM c);
             SELECT count(DISTINCT tag) FROM jobs"
                .into(),
            "10",
        ),
        (
            "DELETE FROM beats b USING jobs x RIGHT JOIN beats y ON x.id = -1
             WHERE b.host = y.host AND y.id IS NULL RETURNING b.host"
                .into(),
            "dead",
        ),
        (away("DELETE FROM jobs"), "42P01"),
        (away("SELECT * FROM public.jobs, seen"), "42P01"),
        (away("DROP TABLE jobs"), "42P01"),
        (away("COPY jobs TO STDOUT"), "42P01"),
        (away("CREATE INDEX i ON jobs (tag)"), "42P01"),
        (away("CREATE VIEW public.v AS SELECT * FROM jobs"), "42P01"),
        (away("CREATE VIEW public.v AS SELECT 1 FROM (SELECT 1) x, (jobs CROSS JOIN public.t)"), "42P01"),
        (away("CREATE VIEW public.v AS SELECT 1 FROM public.t WHERE EXISTS (SELECT 1 FROM public.seen, jobs)"), "42P01"),
        (
            away(
                "CREATE TABLE public.tag (id bigint PRIMARY KEY);
                 CREATE VIEW public.v AS SELECT id, tag FROM public.jobs WHERE length(tag) > 0 GROUP BY id, tag",
            ),
            "",
        ),
        (away("CREATE TABLE more (id bigint PRIMARY KEY)"), "3F000"),
        (away("CREATE INDEX i ON public.jobs (tag); COPY public.t TO STDOUT"), ""),
        (away("WITH beats AS (SELECT jobs.id FROM public.jobs) SELECT count(*) FROM beats"), "200"),
        (away("SELECT known FROM public.seen WHERE host = 'dead'"), "f"),
        ("SET search_path = 'staging, public'; DELETE FROM jobs".into(), "42P01"),
        (format!("SET search_path = \"$user\", staging, PUBLIC; {SHARDS}"), "10|200"),
    ]
}

fn check_cases(client: &mut Client) {
    client.simple(SCHEMA).unwrap();
    for (sql, expected) in cases() {
        let got = match client.simple(&format!("BEGIN; {sql}")) {
            Ok(answer) => {
                let line = |row: Vec<Option<String>>| {
                    row.into_iter().flatten().collect::<Vec<_>>().join("|")
                };
                answer.rows.into_iter().map(line).collect::<Vec<_>>().join(",")
            }
            Err(failure) => failure.state,
        };
        assert_eq!(got, expected, "{sql}");
        client.simple("ROLLBACK").unwrap();
    }
}

async fn start() -> (Cluster, tokio_postgres::Client) {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    client.batch_execute(SCHEMA).await.unwrap();
    (cluster, client)
}

#[test]
fn views_random_queries_and_search_paths_get_the_answer_of_postgresql() {
    let cluster = Cluster::empty(1, &[]);
    check_cases(&mut cluster.raw("n0"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_expected_answers_are_those_of_postgresql() {
    let server = Postgres::start();
    let mut client = server.connect();
    check_cases(&mut client);
    for ddl in DIFFERENT.iter().chain(ALIKE) {
        client
            .simple(&format!("BEGIN; {ddl}; ROLLBACK"))
            .unwrap_or_else(|it| panic!("{ddl}: {it:?}"));
    }
}

#[tokio::test]
async fn search_path_and_computed_times_count_in_sqlites_dialect_too() {
    let (_cluster, client) = start().await;
    let view =
        "CREATE VIEW odd AS SELECT hex(host), ifnull(at, at) AS t FROM beats WHERE host GLOB '*e*'";
    client.batch_execute(&in_sqlite(view)).await.unwrap();
    assert_eq!(text(&client, "SELECT count(*) FROM odd WHERE t < '2027-01-05T08:00Z'").await, "1");
    client.batch_execute("SET search_path = ''; SET meshrow.dialect = sqlite").await.unwrap();
    for sql in [
        "DELETE FROM jobs WHERE ifnull(tag, 1)",
        "UPDATE OR IGNORE jobs SET tag = 'a'",
        "REPLACE INTO 'jobs' (id) VALUES (1)",
        "SELECT hex(1) WHERE (1, 1, 1) IN jobs",
        "SELECT hex(1) FROM public.t x JOIN public.t y ON x.id IN (1, 2), ((jobs))",
    ] {
        assert_eq!(state(client.batch_execute(sql).await), "42P01", "{sql}");
    }
    assert_eq!(text(&client, "SELECT total(jobs.id) > 0 FROM public.jobs").await, "1");
}

#[tokio::test]
async fn a_computed_time_has_its_type_in_a_view_that_only_sqlite_can_read() {
    let (_cluster, client) = start().await;
    for (at, query) in [
        "SELECT host, max(at) AS t, max(id) AS u FROM beats NATURAL JOIN seen GROUP BY host",
        "SELECT host, max(at) OVER w AS t, max(id) OVER w AS u FROM beats WINDOW w AS (PARTITION BY host)",
        "SELECT `host`, max(at) AS t, min(id) AS u FROM beats WHERE n IS NOT 5 GROUP BY 1 LIMIT 0, 9",
        "SELECT host, iif(n, at, NULL) AS t, nth_value(id, 1) OVER (PARTITION BY host) AS u FROM beats",
    ]
    .iter()
    .enumerate()
    {
        let view = format!("SET meshrow.dialect = sqlite; CREATE VIEW v{at} AS {query}; RESET ALL");
        client.batch_execute(&view).await.unwrap();
        let stale = format!("SELECT host, t FROM v{at} WHERE t < '2027-01-05T08:00Z'");
        assert_eq!(text(&client, &stale).await, "dead|2027-01-05 07:00:00+00", "{query}");
        let by_id = format!("SELECT host FROM v{at} WHERE u = '9598828724364587856451E415501559'");
        assert_eq!(text(&client, &by_id).await, "live", "{query}");
    }
}

#[tokio::test]
async fn times_among_other_text_in_a_view_compare_as_times() {
    let (_cluster, client) = start().await;
    let view = "SET meshrow.dialect = sqlite;
        CREATE VIEW v AS SELECT host, ifnull(max(at), 'never') AS t FROM beats GROUP BY host
            UNION ALL SELECT 'new', 'never'; RESET ALL";
    client.batch_execute(view).await.unwrap();
    for (condition, hosts) in [
        ("t < '2027-01-05T08:00Z'", "dead"),
        ("'2027-01-05T06:00Z' > t", ""),
        ("t BETWEEN '2027-01-05T06:00Z' AND '2027-01-05T08:00Z'", "dead"),
        ("t IN ('2027-01-05T08:00+01', 'never')", "dead,new"),
        ("t = 'never'", "new"),
        ("(host, t) IN (('dead', '2027-01-05T07:00Z'), ('new', 'never'))", "dead,new"),
        ("'2027-01-05T07:00Z' IN (t, nullif(t, 'never'))", "dead"),
        ("CASE host WHEN 'new' THEN 'x' ELSE t END < '2027-01-05T08:00Z'", "dead"),
        ("CASE WHEN host <> 'new' THEN t ELSE 'x' END < '2027-01-05T08:00Z'", "dead"),
        (
            "coalesce(NULL, nullif(t, 'never'), '2027-01-05T07:30Z') < '2027-01-05T08:00Z'",
            "dead,new",
        ),
        ("greatest(t, '2027-01-05T06:00Z') = t AND t < '2027-01-05T08:00Z'", "dead"),
        ("least('2027-01-05T08:00Z', t) = t", "dead"),
        ("greatest('2027-01-05T06:00Z', t) < '2027-01-05T08:00Z'", "dead"),
        ("coalesce(t, host) = 'never'", "new"),
    ] {
        for source in [
            "v",
            "(SELECT host, max(t) AS t FROM v GROUP BY host) q",
            "(SELECT 'x' AS host, 'x' AS t UNION SELECT * FROM v) q",
            "(SELECT * FROM v UNION SELECT * FROM v) q",
        ] {
            let sql = format!("SELECT host FROM {source} WHERE {condition} ORDER BY host");
            assert_eq!(text(&client, &sql).await, hosts, "{sql}");
        }
    }
    for (sign, value) in [("<", "2027-01-05T08:00Z"), ("=", "never")] {
        let found = client.query(&format!("SELECT 1 FROM v WHERE t {sign} $1"), &[&value]).await;
        assert_eq!(found.unwrap().len(), 1, "{value}");
    }
}

#[tokio::test]
async fn a_constant_that_joins_a_views_times_sorts_and_matches_as_one() {
    let (_cluster, client) = start().await;
    let view = "SET meshrow.dialect = sqlite;
        CREATE VIEW v AS SELECT host, ifnull(max(at), 'never') AS t FROM beats GROUP BY host
            UNION ALL SELECT 'new', 'never'; RESET ALL";
    client.batch_execute(view).await.unwrap();
    let by_case = "CASE WHEN host = 'new' THEN '2027-01-05T06:00Z' ELSE t END";
    let by_coalesce = "coalesce(nullif(t, 'never'), '2027-01-05T06:00Z')";
    for seen in [by_case, by_coalesce] {
        let sorted = format!("SELECT host FROM v ORDER BY {seen}");
        assert_eq!(text(&client, &sorted).await, "new,dead,live", "{seen}");
        let older = format!("SELECT host FROM v WHERE {seen} < (SELECT max({seen}) FROM v)");
        assert_eq!(text(&client, &format!("{older} ORDER BY 1")).await, "dead,new", "{seen}");
    }
    for (set, hosts) in [
        ("SELECT * FROM v EXCEPT SELECT 'dead', '2027-01-05T07:00Z'", "live,new"),
        ("SELECT 'dead' AS host, '2027-01-05T07:00Z' INTERSECT SELECT * FROM v", "dead"),
        ("SELECT * FROM v UNION SELECT 'dead', '2027-01-05T08:00+01'", "dead,live,new"),
        ("SELECT * FROM v INTERSECT SELECT 'new', 'never'", "new"),
    ] {
        let sql = format!("SELECT host FROM ({set}) q ORDER BY 1");
        assert_eq!(text(&client, &sql).await, hosts, "{set}");
    }
    let sql = "SELECT * FROM v INTERSECT SELECT 'dead', $1";
    assert_eq!(client.query(sql, &[&"2027-01-05T07:00Z"]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn known_issue_a_time_in_a_list_of_values_is_text_beside_a_views_times() {
    let (_cluster, client) = start().await;
    let view = "SET meshrow.dialect = sqlite;
        CREATE VIEW v AS SELECT host, ifnull(max(at), 'never') AS t FROM beats GROUP BY host; RESET ALL";
    client.batch_execute(view).await.unwrap();
    let sql = "SELECT host FROM (SELECT * FROM v EXCEPT VALUES ('dead', '2027-01-05T07:00Z')) q ORDER BY 1";
    assert_eq!(text(&client, sql).await, "dead,live");
}

#[tokio::test]
async fn a_views_times_are_not_compared_once_they_are_mixed_with_a_text_column() {
    let (_cluster, client) = start().await;
    let view = "SET meshrow.dialect = sqlite;
        CREATE VIEW v AS SELECT host, ifnull(max(at), 'never') AS t FROM beats GROUP BY host; RESET ALL";
    client.batch_execute(view).await.unwrap();
    for rest in [
        "v WHERE coalesce(t, host) < '2027-01-05T08:00Z'",
        "v WHERE CASE WHEN host <> 'new' THEN host ELSE t END = '2027-01-05T07:00Z'",
        "v WHERE greatest(host, t) = 'x'",
        "v WHERE '2027-01-05T07:00Z' IN (host, t)",
        "(SELECT host FROM beats UNION SELECT t FROM v) q WHERE host < '2027-01-05T08:00Z'",
    ] {
        let error = client.batch_execute(&format!("SELECT 1 FROM {rest}")).await.expect_err(rest);
        assert!(format!("{error:?}").contains("mix of plain text"), "{rest}: {error:?}");
    }
    for (condition, hosts) in [
        ("coalesce(t, host)::timestamptz < '2027-01-05T08:00Z'", "dead"),
        ("coalesce(t, host)::text < '2027-01-05'", ""),
    ] {
        assert_eq!(text(&client, &format!("SELECT host FROM v WHERE {condition}")).await, hosts);
    }
}

#[tokio::test]
async fn a_views_columns_keep_their_types_where_sqlite_orders_a_joins_columns_otherwise() {
    let (_cluster, client) = start().await;
    let view = "SET meshrow.dialect = sqlite;
        CREATE VIEW v AS SELECT * FROM (SELECT max(at) AS t, host FROM beats GROUP BY host) a
            JOIN (SELECT 'dead' AS host) b USING (host); RESET ALL";
    client.batch_execute(view).await.unwrap();
    let found = text(&client, "SELECT * FROM v WHERE host = 'dead'").await;
    assert_eq!(found, "2027-01-05 07:00:00+00|dead");
}

/// Without an index each takes billions of steps, and runs into the node's time limit.
#[tokio::test]
async fn delete_using_finds_its_rows_by_an_index() {
    let (_cluster, client) = start().await;
    let fill = "CREATE TABLE gone (id bigint PRIMARY KEY, ref bigint);
        WITH RECURSIVE c (i) AS (SELECT 1000 UNION ALL SELECT i + 1 FROM c WHERE i < 80999)
        INSERT INTO gone SELECT i, i + 80000 FROM c";
    client.batch_execute(fill).await.unwrap();
    let fill = "INSERT INTO jobs SELECT id + 10 FROM gone; INSERT INTO beats SELECT 'h', id + 10 FROM gone";
    client.batch_execute(fill).await.unwrap();
    for sql in [
        "DELETE FROM jobs USING gone WHERE jobs.id = gone.ref",
        "DELETE FROM beats USING gone WHERE host = 'h' AND n = ref",
    ] {
        assert_eq!(client.execute(sql, &[]).await.unwrap(), 10);
    }
}

#[tokio::test]
async fn an_array_parameter_is_stored_in_the_notation_of_postgresql() {
    let (cluster, client) = start().await;
    client
        .batch_execute("CREATE TABLE a (id bigint PRIMARY KEY, v text[], w integer[])")
        .await
        .unwrap();
    let insert = "INSERT INTO a SELECT 1, $1, $2";
    let insert = client.prepare_typed(insert, &[Type::TEXT_ARRAY, Type::INT4_ARRAY]).await.unwrap();
    let tags = vec![Some("a"), Some("b \"c\""), None, Some("null")];
    client.execute(&insert, &[&tags, &Vec::<i32>::new()]).await.unwrap();
    let (mut raw, grid) = (cluster.raw("n0"), [(1007, "{{1,2},{3,4}}".to_owned())]);
    raw.extended("INSERT INTO a VALUES (2, NULL, $1)", &grid, false).unwrap();
    let stored = r#"{a,"b \"c\"",NULL,"null"}|{},NULL|{{1,2},{3,4}}"#;
    assert_eq!(text(&client, "SELECT v, w FROM a ORDER BY id").await, stored);

    let ids = [(1007, "{2}".to_owned())];
    let optional = raw.extended("SELECT id FROM a WHERE $1 IS NULL OR id = ANY($1)", &ids, false);
    assert_eq!(optional.unwrap().rows, [[Some("2".to_owned())]]);
    let both = raw.extended("UPDATE a SET w = $1 WHERE id = ANY($1)", &ids, false);
    assert_eq!(both.unwrap_err().state, "0A000");
}

#[tokio::test]
async fn addresses_and_arrays_are_sent_and_taken_in_their_binary_formats() {
    let (_cluster, client) = start().await;
    client.batch_execute("CREATE TABLE a (k int PRIMARY KEY, ip inet, tags text[])").await.unwrap();
    for (key, ip) in (0..).zip(["10.0.0.1", "2001:db8::17:1:2"]) {
        let (ip, tags): (IpAddr, _) = (ip.parse().unwrap(), vec![Some("a,b"), None]);
        let insert = "INSERT INTO a VALUES ($1, $2, $3) RETURNING *";
        let row = client.query_one(insert, &[&key, &ip, &tags]).await.unwrap();
        assert_eq!((row.get::<_, i32>(0), row.get(1), row.get(2)), (key, ip, tags));
    }
}

#[tokio::test]
async fn a_name_with_unicode_escapes_is_not_taken_for_an_operation() {
    let (_cluster, client) = start().await;
    let select = |value| format!("SELECT {value} FROM (SELECT 3 AS u, 6 AS s) q");
    assert_eq!(state(client.batch_execute(&select(r#"U&"s""#)).await), "0A000");
    assert_eq!(text(&client, &select(r#"u & "s""#)).await, "2");
}

#[tokio::test]
async fn a_bytea_parameter_is_not_taken_for_json() {
    let (_cluster, client) = start().await;
    let sql = "INSERT INTO t (id, ok) SELECT id, $1::bytea < raw FROM t WHERE j ->> 'a' = 'b'";
    assert_eq!(client.execute(sql, &[&vec![1_u8, 2]]).await.unwrap(), 0);
}

/// PostgreSQL accepts each, and SQLite would give other values.
const DIFFERENT: &[&str] = &[
    "CREATE VIEW v AS SELECT id FROM t WHERE ts > d",
    "CREATE VIEW v AS SELECT d FROM t GROUP BY d HAVING count(*) > '1'",
    "CREATE VIEW v AS SELECT id FROM t UNION SELECT id FROM t INTERSECT SELECT id FROM t",
    "CREATE VIEW v AS SELECT coalesce(f, 1) / 2 AS half FROM t",
    "CREATE VIEW v AS SELECT sum(id) / count(*) AS mean FROM t",
    "CREATE VIEW v AS SELECT id FROM t WHERE j = '{}'",
    r"CREATE VIEW v AS SELECT id FROM t WHERE raw = '\x01'",
    "CREATE VIEW v AS SELECT x.id FROM t x, t y RIGHT JOIN t z ON z.id = y.id",
    "CREATE VIEW v AS SELECT x.id FROM t x, t y JOIN t z USING (id)",
    "CREATE VIEW v AS SELECT raw || raw AS twice FROM t",
    "CREATE VIEW v AS SELECT ok = id BETWEEN 1 AND 2 AS odd FROM t",
    "CREATE VIEW v AS SELECT 'is ' || ok AS words FROM t",
    "CREATE VIEW v AS SELECT host FROM seen WHERE latest > '2027-01-05T08:00Z'",
    "CREATE VIEW v AS SELECT format('%s %L', host, host) FROM beats",
    "CREATE TABLE c (id bigint PRIMARY KEY, n serial)",
    "CREATE TABLE c (id bigint PRIMARY KEY, who text DEFAULT current_user)",
    "CREATE TABLE c (id bigint PRIMARY KEY, f float8, g bigint GENERATED ALWAYS AS (f * 2) STORED)",
    "CREATE TABLE c (id bigint PRIMARY KEY, j jsonb, CONSTRAINT filled CHECK (j <> '{}'))",
    "CREATE VIEW v AS SELECT x / 2 AS half FROM (SELECT coalesce(f, 1) AS x FROM t) q",
    "CREATE VIEW v AS SELECT (SELECT f FROM t UNION SELECT 1) / 2 AS half",
    "CREATE VIEW v AS SELECT 'v' || 1.50 AS label",
    "CREATE VIEW v AS SELECT 'mean ' || avg(id) AS label FROM t",
    "CREATE VIEW v AS SELECT 'n' || t.id - 10 AS label FROM t",
    "CREATE VIEW v AS SELECT 2 * abs(id) || 'n' AS label FROM t",
    "CREATE VIEW v AS SELECT 'v' || 1e3 AS label",
    "CREATE VIEW v AS SELECT 1e3 < '42' AS less",
    "CREATE VIEW v AS SELECT id FROM t WHERE +id > '0'",
    "CREATE VIEW v AS SELECT id FROM t WHERE id + 0 IN ('1', '2')",
    "CREATE VIEW v AS SELECT id FROM t WHERE '1' IN (id)",
    "CREATE VIEW v AS SELECT id FROM t WHERE f < 'Infinity'",
    "CREATE VIEW v AS SELECT nullif(id, '0') FROM t",
    "CREATE VIEW v AS SELECT n FROM (SELECT count(*) AS n FROM t) q WHERE n > '0'",
    "CREATE VIEW v AS SELECT rank() OVER w FROM t WINDOW w AS (ORDER BY f)",
    "CREATE VIEW v AS SELECT rank() OVER w FROM t WINDOW w AS (PARTITION BY ts > d)",
    "CREATE VIEW v AS SELECT x.id FROM t x, t y NATURAL JOIN jobs",
    "CREATE VIEW v AS SELECT * FROM beats NATURAL JOIN (SELECT id AS n FROM jobs) q",
    "CREATE VIEW v AS SELECT * FROM beats JOIN (SELECT id AS n FROM jobs) q USING (n)",
    // These are words of SQLite's, but here they are names.
    "CREATE TABLE c (code text PRIMARY KEY CHECK (code LIKE 'A%'), datetime timestamp, blob bytea)",
    "CREATE TABLE c (strict boolean, virtual boolean CHECK (NOT virtual OR c.strict), k text PRIMARY KEY CHECK (k LIKE 'A%'))",
    "ALTER TABLE t ADD COLUMN blob bytea CHECK (blob <> '')",
    "CREATE VIEW v AS SELECT sum(id) / 2 AS half, max(ts) AS datetime FROM t",
];
const ALIKE: &[&str] = &[
    "CREATE VIEW v AS SELECT id / 2 AS a, f / 2 AS b, id / 2.0 AS c, 'n' || id AS e FROM t WHERE ok AND d > '2027-01-05'",
    "CREATE VIEW v AS SELECT avg(id) AS a, 100.0 * sum(id) / count(*) AS b, coalesce(sum(f), 0) AS c FROM t",
    "CREATE VIEW v AS SELECT id, lag(id, 2) OVER (ORDER BY id NULLS LAST), ln(f) FROM t WHERE ts < CURRENT_TIMESTAMP",
    "CREATE VIEW v AS SELECT id FROM t INTERSECT SELECT id FROM jobs UNION SELECT n FROM beats",
    "CREATE TABLE c (id integer PRIMARY KEY, n integer NOT NULL DEFAULT '5' CHECK (n BETWEEN 0 AND 9),
        f double precision DEFAULT 1 CHECK (f > 0.5), s varchar(5) DEFAULT 'a' CHECK (length(s) < 3 AND s IN ('a', 'b')),
        ok boolean DEFAULT 'false', at timestamptz DEFAULT CURRENT_TIMESTAMP, d date DEFAULT CURRENT_DATE,
        j jsonb DEFAULT '{}', tags text[] DEFAULT '{}', g bigint GENERATED ALWAYS AS (n * 2) STORED)",
    "ALTER TABLE t ADD more bigint DEFAULT -1",
    "CREATE TABLE c (n integer PRIMARY KEY CHECK (n > '0' AND '9' >= n), f float8 CHECK (f BETWEEN '-1.5' AND '2'))",
    "CREATE VIEW v AS SELECT id FROM t WHERE t.id IN ('1', 2) OR id IN ('3') OR '4' = id",
    "CREATE VIEW v AS SELECT count(*) OVER w AS a, rank() OVER (w ORDER BY id NULLS LAST) AS b FROM jobs WINDOW w AS (PARTITION BY shard)",
    "CREATE VIEW v AS SELECT * FROM t NATURAL LEFT JOIN jobs",
    "CREATE VIEW v AS SELECT n, at FROM beats NATURAL JOIN (SELECT id AS n FROM jobs) q",
    "CREATE VIEW v AS SELECT 'n' || (t.id - 10) || 'n' AS label FROM t",
    "CREATE VIEW v AS SELECT 'total ' || sum(id) AS label FROM t",
    "CREATE VIEW v AS SELECT coalesce(sum(f), 0) AS total, sum(f) / count(*) AS mean, max(f / 2) AS half FROM t",
];

#[tokio::test]
async fn ddl_is_refused_only_where_sqlite_would_read_it_otherwise() {
    let (_cluster, client) = start().await;
    for ddl in DIFFERENT {
        let error = client.batch_execute(ddl).await.expect_err(ddl);
        let error = error.as_db_error().unwrap();
        let names_way_out = error.message().contains("SET meshrow.dialect = sqlite");
        assert!(error.code().code() == "0A000" && names_way_out, "{ddl}: {error}");
    }
    let like = "k TEXT PRIMARY KEY CHECK (k LIKE 'a')";
    let only_sqlites = [
        format!("CREATE TABLE c ({like}, blob BLOB)"),
        format!("CREATE TABLE c ({like}, at DATETIME)"),
        format!("CREATE TABLE c ({like}, g TEXT AS (k) VIRTUAL)"),
        format!("CREATE TABLE c ({like}) STRICT"),
        "CREATE VIEW v AS SELECT CAST(tag AS BLOB) AS b FROM jobs WHERE tag LIKE 'a'".to_owned(),
    ];
    for ddl in &only_sqlites {
        let error = client.batch_execute(ddl).await.expect_err(ddl);
        assert!(error.as_db_error().unwrap().message().contains("dialect = sqlite"), "{ddl}");
    }
    let only_sqlites = only_sqlites.map(|ddl| in_sqlite(&ddl));
    for ddl in ALIKE.iter().copied().chain(only_sqlites.iter().map(String::as_str)) {
        let outcome = client.batch_execute(&format!("BEGIN; {ddl}; ROLLBACK")).await;
        outcome.unwrap_or_else(|error| panic!("{ddl}: {error:?}"));
    }
}
