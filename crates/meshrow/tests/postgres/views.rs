//! A view that is made on this port keeps its meaning through later schema changes.

use std::time::Duration;

use meshrow_schema::Catalog;

use crate::differential::wire::{Client, Postgres};
use crate::{Cluster, catch_up, send, state, text};

const TABLES: &str = "
    CREATE TABLE a (id int PRIMARY KEY, x int, note text); CREATE TABLE b (id int PRIMARY KEY, x int);
    INSERT INTO a VALUES (1, 1, 'n'), (2, 2, 'm'); INSERT INTO b VALUES (1, 1)";
const ADD_NOTE: &str = "ALTER TABLE b ADD note text";
const ADD_BOTH: &str = "ALTER TABLE a ADD z int DEFAULT 1; ALTER TABLE b ADD z int DEFAULT 2";
const RENAME: &str = "ALTER TABLE a RENAME note TO remark";
const DROP_X: &str = "ALTER TABLE b DROP COLUMN x";
const CORRELATED: &str = "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE note = 'n')";

/// A view's query, and a change that leaves its rows as they are.
const KEPT: &[(&str, &str)] = &[
    ("SELECT * FROM (SELECT * FROM b EXCEPT SELECT * FROM b WHERE x > 5) d", ADD_BOTH),
    ("SELECT id FROM a WHERE (id, x) IN (SELECT * FROM b)", ADD_BOTH),
    ("SELECT *, x IS DISTINCT FROM 1 AS changed FROM a", ADD_BOTH),
    ("SELECT * FROM (SELECT * FROM b JOIN (SELECT id, note FROM a) n USING (id)) d", ADD_BOTH),
    (
        "SELECT count(*) AS n FROM (SELECT * FROM a JOIN b USING (id, x) EXCEPT SELECT 1, 1, 'n') d",
        "ALTER TABLE b ADD z int",
    ),
    ("WITH b AS (SELECT * FROM a) SELECT * FROM b", ADD_BOTH),
    ("SELECT * FROM b, (SELECT note FROM a) AS n", ADD_NOTE),
    ("SELECT * FROM b AS c LEFT JOIN notes ON c.id = notes.n", ADD_NOTE),
    ("SELECT * FROM notes", RENAME),
    ("WITH w AS (SELECT * FROM a) SELECT * FROM w", RENAME),
    ("SELECT d.* FROM (SELECT a.* FROM a) d", RENAME),
    ("SELECT note FROM a WHERE EXISTS (SELECT * FROM b WHERE b.id = a.id)", ADD_NOTE),
    ("SELECT id, note FROM a NATURAL JOIN b", "ALTER TABLE b ADD other int"),
    ("SELECT x * 2 AS twice FROM b NATURAL JOIN (SELECT note FROM a) n", RENAME),
    (CORRELATED, RENAME),
    (CORRELATED, DROP_X),
    ("SELECT * FROM b FULL JOIN (SELECT id, note FROM a) n USING (id)", ADD_NOTE),
    ("SELECT * FROM a JOIN b USING (id, x)", ADD_NOTE),
    ("SELECT id FROM a WHERE EXISTS (SELECT * FROM b EXCEPT SELECT 1, 2)", ADD_NOTE),
    ("SELECT * FROM ((SELECT note FROM a) n JOIN b ON x = 1)", ADD_NOTE),
    ("SELECT a.id FROM a JOIN (b JOIN notes ON n = b.id) ON b.x = a.id", RENAME),
    (CORRELATED, ADD_NOTE),
    (CORRELATED, "ALTER TABLE b RENAME COLUMN x TO note"),
    ("SELECT id, note FROM a NATURAL JOIN b", ADD_NOTE),
    ("SELECT x AS note, count(*) AS n FROM b GROUP BY note", ADD_NOTE),
];
/// With these SQLite would read the view in another way.
const REFUSED: &[(&str, &str)] = &[
    ("SELECT id FROM a t WHERE EXISTS (SELECT 1 FROM b t WHERE note = 'n')", ADD_NOTE),
    ("SELECT id, note FROM a NATURAL JOIN b", "ALTER TABLE b RENAME x TO y"),
];

/// The change's SQLSTATE, if it fails.
fn change(client: &mut Client, query: &str, change: &str) -> Option<String> {
    let views =
        format!("CREATE VIEW notes AS SELECT id AS n, note FROM a; CREATE VIEW v AS {query}");
    client
        .simple(&format!("BEGIN; {TABLES}; {views}; COMMIT"))
        .unwrap_or_else(|it| panic!("{query}: {it:?}"));
    let before = client.simple("SELECT * FROM v").unwrap().rows;
    let state = client.simple(change).err().map(|failure| failure.state);
    assert_eq!(client.simple("SELECT * FROM v").unwrap().rows, before, "{query}, after {change}");
    client.simple("DROP VIEW v; DROP VIEW notes; DROP TABLE a; DROP TABLE b").unwrap();
    state
}

#[test]
fn a_later_column_or_name_leaves_a_views_rows_as_they_are() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    for (query, ddl) in KEPT {
        let in_sqlites = format!("SET meshrow.dialect = sqlite; {ddl}; RESET meshrow.dialect");
        for ddl in [ddl, &*in_sqlites] {
            assert_eq!(change(&mut client, query, ddl), None, "{query}, then {ddl}");
        }
    }
}

#[test]
fn a_name_that_would_change_a_views_rows_is_refused() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    for (query, ddl) in REFUSED {
        assert_eq!(
            change(&mut client, query, ddl).as_deref(),
            Some("0A000"),
            "{query}, then {ddl}"
        );
    }
}

#[test]
fn a_column_that_a_view_reads_is_not_dropped_though_its_name_would_find_another() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    for (query, state) in [
        ("SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE x = 2)", "0A000"),
        ("SELECT id FROM a t WHERE EXISTS (SELECT 1 FROM b t WHERE x = 2)", "0A000"),
        ("SELECT id, note FROM a NATURAL JOIN b", "0A000"),
    ] {
        assert_eq!(change(&mut client, query, DROP_X).as_deref(), Some(state), "{query}");
    }
}

#[test]
fn a_with_query_does_not_take_the_place_of_a_table_that_has_its_schema() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    client.simple(TABLES).unwrap();
    let view = "CREATE VIEW v AS WITH b AS (SELECT id FROM public.a) SELECT id FROM public.b";
    assert_eq!(client.simple(view).err().map(|failure| failure.state).as_deref(), Some("0A000"));
    client.simple(&view.replace("public.b", "b")).unwrap();
    let twice = "CREATE VIEW w AS WITH c AS (SELECT id, x AS a FROM public.b) SELECT c.id, a AS n FROM c CROSS JOIN public.a";
    client.simple(twice).unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_keeps_the_rows_of_all_those_views() {
    let server = Postgres::start();
    let mut client = server.connect();
    for (query, ddl) in KEPT.iter().chain(REFUSED) {
        assert_eq!(change(&mut client, query, ddl), None, "{query}, then {ddl}");
    }
}

#[tokio::test]
async fn a_node_that_is_behind_makes_a_view_by_the_agreed_schema() {
    let cluster = Cluster::empty(3, &[]);
    let (ahead, behind) = (cluster.connect("n0").await, cluster.connect("n2").await);
    send(&ahead, "SET statement_timeout = '120s'; CREATE TABLE t (k int PRIMARY KEY)").await;
    catch_up(&behind, &ahead).await;
    for (change, view, read, expected) in [
        (
            "ALTER TABLE t ADD n int; INSERT INTO t VALUES (1, 3)",
            "CREATE VIEW v AS SELECT * FROM t",
            "SELECT * FROM v",
            "1|3",
        ),
        (
            "CREATE TABLE u (k int PRIMARY KEY); INSERT INTO u VALUES (3)",
            "DROP VIEW v; CREATE VIEW v AS SELECT k * 0.1 = 0.3 AS hit FROM u",
            "SELECT hit FROM v",
            "t",
        ),
    ] {
        cluster.fleet.partition("n2").unwrap();
        send(&ahead, change).await;
        let heal = async {
            // If the statement has yet to arrive by then, the test only shows less.
            tokio::time::sleep(Duration::from_millis(300)).await;
            cluster.fleet.heal().unwrap();
        };
        tokio::join!(send(&behind, view), heal);
        // The row is a later write than the schema change, and may still be on its way.
        catch_up(&behind, &ahead).await;
        assert_eq!(text(&behind, read).await, expected, "{view}");
    }
}

#[tokio::test]
async fn a_file_with_the_same_wildcard_keeps_a_view_and_its_meaning() {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    let http = meshrow_client::Client::new(&cluster.fleet.node("n0").unwrap().http).unwrap();
    let file = "CREATE TABLE t (k int PRIMARY KEY, day date); CREATE TABLE u (id int PRIMARY KEY, at date);
        CREATE VIEW v AS SELECT *, k * 0.1 = 0.3 AS hit FROM (SELECT * FROM t) d, u WHERE at > '2027-01-01';
        CREATE VIEW w AS SELECT x.* FROM t x, t y";
    send(&client, file).await;
    let live = Catalog::from_stored(&http.schema().await.unwrap().statements).unwrap();
    let steps = |file: &str| meshrow_schema::diff(&live, file).unwrap().ddl();
    assert_eq!(steps(file), [""; 0]);
    assert_eq!(steps(&file.replace("x.*", "y.*")).len(), 2);
    let wider = steps(&file.replace("at date", "at date, z int"));
    assert!(wider.iter().any(|sql| sql.starts_with("CREATE VIEW v /* postgres */")), "{wider:?}");
}

#[tokio::test]
async fn names_and_types_that_sqlite_would_take_otherwise_are_right_or_refused() {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    send(&client, TABLES).await;
    let others =
        "CREATE TABLE c (id int PRIMARY KEY, count int, max int, zero float8 DEFAULT -0.0);
        INSERT INTO c VALUES (1, 9, 9); CREATE VIEW sizes AS SELECT count(*) AS n FROM b";
    send(&client, others).await;
    assert_eq!(text(&client, "SELECT sum(n) / 2 = 0.5 FROM sizes").await, "t");
    assert_eq!(text(&client, "INSERT INTO c VALUES (2) RETURNING zero").await, "0");
    let views = [
        "SELECT id FROM c WHERE EXISTS (SELECT 1 FROM (SELECT count(*) FROM a) z WHERE count = 9)",
        "SELECT id FROM c WHERE EXISTS (WITH z AS (SELECT max(x) FROM a) SELECT 1 FROM z WHERE max = 9)",
        "SELECT (SELECT max(x) FROM a GROUP BY id ORDER BY max DESC NULLS LAST LIMIT 1) AS m FROM c",
        "SELECT id, note FROM a ORDER BY +2 NULLS LAST, 1 NULLS LAST LIMIT 1",
    ];
    let views = views.map(|query| format!("CREATE VIEW v AS {query}"));
    for sql in views.iter().map(String::as_str).chain([
        "SELECT (SELECT count(*) FROM a, (SELECT 1) o RIGHT JOIN generate_series(1, id) g ON true) FROM c",
        "CREATE TABLE pg_class (id int PRIMARY KEY)",
    ]) {
        let error = client.batch_execute(sql).await.expect_err(sql);
        assert_eq!(error.code().unwrap().code(), "0A000", "{sql}");
    }
}

#[tokio::test]
async fn a_view_that_locks_rows_is_refused() {
    let (_cluster, client) = Cluster::start(1).await;
    for dialect in ["postgres", "sqlite"] {
        client.batch_execute(&format!("SET meshrow.dialect = {dialect}")).await.unwrap();
        for query in [
            "SELECT id FROM accounts FOR UPDATE",
            "SELECT id FROM (SELECT id FROM accounts FOR SHARE) AS a",
        ] {
            let outcome = client.batch_execute(&format!("CREATE VIEW v AS {query}")).await;
            assert_eq!(state(outcome), "0A000", "{query}");
        }
    }
}
