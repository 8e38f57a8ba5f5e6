//! Times, UUIDs, booleans, keys and JSON in statements and in DDL.

use meshrow_model::{Params, Statement, Value};
use meshrow_schema::{Normaliser, diff, plan_unjudged};
use rusqlite::types::Value as Cell;

use crate::Node;

pub const ID: &str = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";

/// A node that converts its statements.
pub struct Typed {
    pub node: Node,
    normaliser: Normaliser,
}

/// The names of a result's columns, and its rows.
pub type Outcome = Result<(Vec<String>, Vec<Vec<Cell>>), String>;

impl Typed {
    pub fn with(ddl: &str) -> Self {
        Self::of(Node::with(ddl))
    }

    /// With a schema that is older than the rules.
    pub fn unjudged(ddl: &str) -> Self {
        let node = Node::with("");
        meshrow_schema::apply(&node.conn, &plan_unjudged(&node.catalog(), &[ddl]).unwrap())
            .unwrap();
        Self::of(node)
    }

    fn of(mut node: Node) -> Self {
        meshrow_values::install(&mut node.conn, |_, _| Ok(()), || (u64::MAX, "")).unwrap();
        Self { normaliser: Normaliser::new(&node.catalog()), node }
    }

    pub fn run(&self, mut statement: Statement) -> Outcome {
        let convert = || self.normaliser.convert(&statement, || Ok::<_, ()>(())).unwrap();
        let (first, remembered) = (convert().into_owned(), convert().into_owned());
        if self.normaliser.concerns(&statement) {
            self.normaliser.apply(&mut statement);
        }
        assert_eq!([&first, &remembered], [&statement; 2]);
        self.run_as_it_is(&statement)
    }

    pub fn run_as_it_is(&self, statement: &Statement) -> Outcome {
        let cell = |value: &Value| match value.clone() {
            Value::Null => Cell::Null,
            Value::Integer(it) => it.into(),
            Value::Real(it) => it.into(),
            Value::Text(it) => it.into(),
            Value::Blob(it) => it.into(),
        };
        let cells: Vec<_> = match &statement.params {
            Params::Positional(values) => values.iter().map(cell).collect(),
            Params::Named(values) => values.values().map(cell).collect(),
        };
        let run = || {
            let mut prepared = self.node.conn.prepare(&statement.sql)?;
            let width = prepared.column_count();
            let names = prepared.column_names().map(str::to_owned).collect();
            let row = |row: &rusqlite::Row| (0..width).map(|at| row.get(at)).collect();
            let rows = prepared.query_map(rusqlite::params_from_iter(cells), row)?;
            Ok((names, rows.collect::<Result<_, _>>()?))
        };
        run().map_err(|error: rusqlite::Error| error.to_string())
    }

    fn try_with(&self, sql: &str, values: &[Value]) -> Outcome {
        self.run(Statement::new(sql, values.to_vec()))
    }

    #[track_caller]
    pub fn first(&self, sql: &str, values: &[Value]) -> Vec<Cell> {
        let (_, rows) = self.try_with(sql, values).unwrap_or_else(|error| panic!("{sql}: {error}"));
        rows.into_iter().next().unwrap_or_default()
    }

    #[track_caller]
    pub fn refuses(&self, sql: &str, values: &[Value], words: &str) {
        let error = self.try_with(sql, values).expect_err(sql);
        assert!(error.contains(words), "{sql}: {error}");
    }
}

fn certs() -> Typed {
    let typed = Typed::with(
        "CREATE TABLE certs (id UUID PRIMARY KEY, n INTEGER, note TEXT, pinned BOOLEAN, due DATE,
            seen TIMESTAMPTZ, is_new BOOLEAN AS (n = 0));
         CREATE TABLE ids (id INTEGER PRIMARY KEY, doc JSONB, text TEXT)",
    );
    let row = "INSERT INTO certs (id, n, seen) VALUES (?, 0, '2027-01-05T20:00:00Z')";
    typed.first(row, &[ID.to_uppercase().into()]);
    typed
}

fn text(text: &str) -> [Cell; 1] {
    [Cell::Text(text.into())]
}

#[test]
fn text_that_goes_to_a_text_column_stays_as_it_is() {
    let (typed, sum, at) = (certs(), "D41D8CD98F00B204E9800998ECF8427E", "2027-01-05T09:00+09");
    for (value, given) in [
        ("coalesce(?, id)", sum),
        ("coalesce(pinned, ?)", "no"),
        ("coalesce(due, ?)", at),
        ("(WITH p(x) AS (SELECT ?) SELECT x FROM p WHERE x < seen)", at),
        ("CASE WHEN seen > ?1 THEN ?1 END", at),
    ] {
        let sql = format!("UPDATE certs SET n = 1, note = {value} RETURNING note");
        assert_eq!(typed.first(&sql, &[given.into()]), text(given), "{sql}");
    }
    assert_eq!(typed.first("SELECT n FROM certs WHERE note IN (id, ?)", &[at.into()]), [1.into()]);
    typed.refuses("UPDATE certs SET note = min(seen, ?)", &[at.into()], "2027-01-05 00:00:00");
    typed.refuses("SELECT coalesce(pinned, 'no') FROM certs GROUP BY 1", &[], "CAST");
}

#[test]
fn the_later_of_two_times_is_kept() {
    let typed = certs();
    for sql in [
        "UPDATE certs SET seen = max(seen, ?) RETURNING seen",
        "INSERT INTO certs (id, seen) SELECT id, ?1 FROM certs WHERE true
         ON CONFLICT DO UPDATE SET seen = max(seen, ?1, excluded.seen) RETURNING seen",
    ] {
        assert_eq!(typed.first(sql, &["2027-01-05T09:00:00Z".into()]), text("2027-01-05 20:00:00"));
    }
    typed.refuses("UPDATE certs SET seen = max(seen, ?)", &[1_799_143_200.into()], "timestamp");
}

#[test]
fn a_date_meets_a_time_as_its_midnight_and_other_columns_are_read_as_times() {
    let typed = certs();
    typed.first("UPDATE certs SET due = ?1, seen = ?1, note = ?1", &["2027-01-05T00:00Z".into()]);
    for condition in [
        "due = seen",
        "due >= seen",
        "due = datetime(seen)",
        "seen = date(seen)",
        "seen >= (SELECT note FROM certs)",
        "due < strftime('%FT10:00:00Z', seen)",
        "is_new = 'yes'",
    ] {
        assert_eq!(
            typed.first(&format!("SELECT {condition} FROM certs"), &[]),
            [1.into()],
            "{condition}"
        );
    }
    typed.refuses("SELECT due > unixepoch() FROM certs", &[], "type date");
}

#[test]
fn a_key_is_never_rounded() {
    let typed = certs();
    let (long, real) = ("9007199254740993.0", Value::Real(9_007_199_254_740_993.0));
    typed.first("INSERT INTO ids VALUES (9007199254740992, NULL, ?)", &[long.into()]);
    for (sql, values) in [
        ("REPLACE INTO ids (id) VALUES (?)", vec![long.into()]),
        ("REPLACE INTO ids (id) VALUES (1), (?)", vec![real.clone()]),
        ("REPLACE INTO ids (id) VALUES (9.007199254740993e15)", vec![]),
        ("REPLACE INTO ids (id) VALUES (' -9007199254740993e0')", vec![]),
        ("REPLACE INTO ids (id) VALUES (9007199254740992 + 1.0)", vec![]),
        ("REPLACE INTO ids (id) SELECT text FROM ids", vec![]),
        ("REPLACE INTO ids (id) SELECT * FROM (SELECT text FROM ids)", vec![]),
        ("UPDATE ids SET id = id + 3.0", vec![]),
        (
            "INSERT INTO ids (id) VALUES (9007199254740992) ON CONFLICT DO UPDATE SET id = text",
            vec![],
        ),
    ] {
        typed.refuses(sql, &values, "2^53");
    }
    let named = Params::Named([("id".into(), real)].into());
    assert!(
        typed
            .run(Statement {
                params: named,
                ..Statement::new("REPLACE INTO ids (id) VALUES (:id)", [])
            })
            .is_err()
    );
    let exact = "INSERT INTO ids (id) VALUES (?), (2.0), (9007199254740992 + 3)";
    typed.first(exact, &["9007199254740993".into()]);
    assert_eq!(typed.first("SELECT count(*) FROM ids", &[]), [4.into()]);
}

#[test]
fn a_blob_for_a_json_column_is_kept_if_it_is_a_document_and_otherwise_refused() {
    let typed = certs();
    let [Cell::Blob(binary)] = &typed.first(r#"SELECT jsonb('{"port": 81}')"#, &[])[..] else {
        panic!()
    };
    for value in ["?", "coalesce(?, '{}')"] {
        let sql = format!("REPLACE INTO ids (id, doc) VALUES (1, {value}) RETURNING doc");
        for blob in [&binary[..], br#"{"port": 81}"#] {
            assert_eq!(typed.first(&sql, &[blob.into()]), [blob.to_vec().into()]);
        }
        for list in [&[80_u8, 81][..], &[19, 49], &[], &[12], &[11], &[91, 93], &[43, 19, 49]] {
            typed.refuses(&sql, &[list.into()], "CAST(? AS BLOB)");
        }
    }
}

#[test]
fn a_statement_that_cannot_be_read_gets_sqlites_error_or_is_refused() {
    let typed = certs();
    typed.refuses("SELECT FROM certs", &[], "near \"FROM\": syntax error");
    typed.refuses("SELECT seen FROM certs WHERE (seen >", &[], "incomplete input");
    let nested = format!("SELECT {}seen{} FROM certs", "(".repeat(100_000), ")".repeat(100_000));
    assert!(typed.try_with(&nested, &[]).is_err());
    let unknown = "DELETE FROM certs WHERE (id, 1) IN (SELECT * FROM json_each('[]'), pragma_compile_options)";
    typed.refuses(unknown, &[], "by name");
}

const SESSIONS: &str =
    "CREATE TABLE s (id UUID PRIMARY KEY, at TIMESTAMPTZ, day DATE, active BOOLEAN";

#[test]
fn constants_in_ddl_are_converted_and_the_file_still_matches() {
    let file = format!(
        "CREATE VIEW early AS SELECT count(*), at < '2027-01-05T09:00:00Z' FROM s WHERE active = 't';
         {SESSIONS}, live AS (active = 'true'), late TIMESTAMPTZ CHECK (late > '2027-01-05T09:00Z'));
         CREATE INDEX live ON s (at) WHERE active = 'true';
         CREATE VIEW days AS SELECT day <= at, day = datetime(day), at > date(at) FROM s"
    );
    let node = Node::with(&file);
    node.migrate(&format!("ALTER TABLE s ADD own AS (id = '{}')", ID.to_uppercase())).unwrap();
    node.run(&format!(
        "INSERT INTO s VALUES ('{ID}', '2027-01-05 20:00:00', '2027-01-05', 1, '2027-01-05 10:00:00')"
    ));
    assert_eq!(
        node.rows("SELECT *, live, own FROM early, days, (SELECT live, own FROM s)"),
        ["1|0|1|1|1|1|1|1|1"]
    );
    assert_eq!(node.rows(r#"SELECT "at < '2027-01-05T09:00:00Z'" FROM early"#), ["0"]);
    assert_eq!(node.rows("SELECT count(*) FROM s INDEXED BY live WHERE active = 1"), ["1"]);
    node.migrate("ALTER TABLE s DROP own").unwrap();
    let shown = node.catalog().to_string();
    for file in [&file, &shown] {
        assert_eq!(diff(&node.catalog(), file).unwrap().steps, []);
        assert_eq!(diff(&Node::with(&shown).catalog(), file).unwrap().steps, []);
    }
}

#[test]
fn ddl_that_only_a_node_could_convert_is_refused_and_old_views_stay() {
    let node = Node::with(&format!("{SESSIONS}, note TEXT)"));
    for (condition, way) in [
        ("at < strftime('%FT%TZ', at)", "datetime(…)"),
        ("at < note", "datetime(…)"),
        ("at > 1799143200", "datetime(…)"),
        ("id = upper(note)", "lower(…)"),
    ] {
        let error =
            node.migrate(&format!("CREATE VIEW v AS SELECT {condition} FROM s")).unwrap_err();
        assert!(error.to_string().contains(way), "{condition}: {error}");
    }
    node.migrate("CREATE VIEW v AS SELECT at < datetime(note), id = lower(note), id = note FROM s")
        .unwrap();

    let old = "CREATE VIEW old AS SELECT id FROM s WHERE active = 'true';
        CREATE VIEW older AS SELECT id FROM s WHERE at < note";
    meshrow_schema::apply(&node.conn, &plan_unjudged(&node.catalog(), &[old]).unwrap()).unwrap();
    assert_eq!(node.migrate("ALTER TABLE s ADD more").unwrap().statements().count(), 1);
    let shown = node.catalog().to_string();
    assert_eq!(diff(&node.catalog(), &shown.replace("'true'", "1")).unwrap().steps.len(), 2);

    // Their own text leaves them as they are. One that is written anew is converted.
    assert_eq!(diff(&node.catalog(), &shown).unwrap().steps, []);
    let shown = shown.replace("'true'", "'yes'");
    let steps = diff(&node.catalog(), &shown).unwrap().ddl();
    assert_eq!(steps.len(), 2);
    node.migrate(&steps.join(";")).unwrap();
    node.run(&format!("INSERT INTO s (id, active) VALUES ('{ID}', 1)"));
    assert_eq!(node.rows("SELECT * FROM old"), [ID]);
    assert_eq!(diff(&node.catalog(), &shown).unwrap().steps, []);
}

#[test]
fn a_view_follows_a_table_that_is_replaced_under_it() {
    let node = Node::with(
        "CREATE TABLE t (id PRIMARY KEY, live TEXT); CREATE VIEW v AS SELECT id FROM t WHERE live = 'yes'",
    );
    node.migrate("DROP TABLE t; CREATE TABLE t (id PRIMARY KEY, live BOOLEAN)").unwrap();
    node.run("INSERT INTO t VALUES (7, 1)");
    assert_eq!(node.rows("SELECT * FROM v"), ["7"]);
}

#[test]
fn a_default_does_not_count_among_the_functions_of_what_reads_its_column() {
    let node = Node::with("");
    let refusal =
        node.migrate("CREATE TABLE t (id UUID PRIMARY KEY DEFAULT (random()))").unwrap_err();
    let suggested = refusal.to_string().split_once("Use DEFAULT ").unwrap().1.to_owned();
    node.migrate(&format!(
        "CREATE TABLE t (id UUID PRIMARY KEY DEFAULT {suggested}, n, day DATE DEFAULT CURRENT_DATE,
            at TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP, naive TIMESTAMP DEFAULT CURRENT_TIMESTAMP,
            tag TEXT DEFAULT (lower(hex(randomblob(16)))) CHECK (length(tag) = 32),
            doc TEXT DEFAULT (json_object()) CHECK (json_valid(doc)))"
    ))
    .unwrap();
    node.migrate(
        "CREATE INDEX a ON t (substr(at, 1, 10)); CREATE INDEX b ON t (n) WHERE at NOT NULL;
         ALTER TABLE t ADD year AS (substr(day, 1, 4))",
    )
    .unwrap();
    node.run("INSERT INTO t (n) VALUES (1)");
    assert_eq!(node.rows("SELECT day = date(at), doc FROM t"), ["1|{}"]);
    for check in ["at < CURRENT_TIMESTAMP", "at > \"random\" ()"] {
        let ddl = format!(
            "CREATE TABLE u (at TEXT PRIMARY KEY DEFAULT CURRENT_TIMESTAMP CHECK ({check}))"
        );
        assert!(node.migrate(&ddl).unwrap_err().to_string().contains("in a CHECK"), "{check}");
    }
}

#[test]
fn a_users_check_is_kept_whatever_its_name() {
    let file = "CREATE TABLE t (id PRIMARY KEY, day DATE CONSTRAINT valid_date CHECK (day >= '2020-01-01'))";
    let node = Node::with(file);
    for day in ["1999-01-01", "2027-01-05 10:00:00"] {
        assert!(node.conn.execute("INSERT INTO t VALUES (1, ?)", [day]).is_err(), "{day}");
    }
    assert_eq!(diff(&node.catalog(), file).unwrap().steps, []);
    assert!(diff(&node.catalog(), &file.replace("2020", "2021")).is_err());
    node.migrate("ALTER TABLE t RENAME day TO due").unwrap();
    assert_eq!(node.catalog().tables[0].regular_columns().len(), 1);

    let old = meshrow_schema::Catalog::from_stored(&[file]).unwrap();
    assert!(old.tables[0].regular_columns().is_empty());
}

#[test]
fn a_file_differs_by_a_json_test_that_planning_would_not_add() {
    let guard = "CASE WHEN json_valid(meta) THEN meta END";
    let table = "CREATE TABLE t (id PRIMARY KEY, region, meta";
    for (plain, tested) in [
        (
            "); CREATE VIEW v AS SELECT meta ->> 'a' FROM t".to_owned(),
            format!("); CREATE VIEW v AS SELECT {guard} ->> 'a' FROM t"),
        ),
        (
            "); CREATE INDEX i ON t (region)".into(),
            "); CREATE INDEX i ON t (region) WHERE json_valid(meta)".into(),
        ),
        ("); CREATE INDEX i ON t (meta)".into(), format!("); CREATE INDEX i ON t ({guard})")),
        (", g AS (meta))".into(), format!(", g AS ({guard}))")),
    ] {
        for (from, to) in [(&plain, &tested), (&tested, &plain)] {
            let live = Node::with(&format!("{table}{from}")).catalog();
            assert_eq!(
                diff(&live, &format!("{table}{to}")).unwrap().steps.len(),
                2,
                "{from} to {to}"
            );
        }
    }
}

/// Each would take minutes or gigabytes if every column that it stands for were followed.
#[test]
fn a_statement_that_multiplies_its_columns_is_refused() {
    let (typed, long) = (certs(), "x".repeat(1 << 20));
    let many = |item: &str, count| vec![item; count].join(", ");
    let wide = format!("WITH w AS (SELECT {} FROM certs)", many("seen", 300));
    for sql in [
        format!("SELECT {} FROM (SELECT seen AS {long} FROM certs)", many("*", 1_000)),
        format!("{wide} SELECT {}", many("EXISTS (SELECT * FROM w)", 50_000)),
        format!("SELECT {} FROM certs {}", many("1", 100_000), "UNION SELECT 1 ".repeat(50_000)),
    ] {
        let mut statement = Statement::new(sql.clone(), []);
        typed.normaliser.apply(&mut statement);
        assert!(statement.sql == sql || statement.sql.contains("Split it"));
        assert!(typed.run_as_it_is(&statement).is_err());
    }
}

#[test]
fn a_time_keeps_its_hours_when_it_is_stored_through_max_beside_a_date() {
    let typed =
        Typed::with("CREATE TABLE c (k INT PRIMARY KEY, day DATE, at TIMESTAMPTZ, next DATE)");
    typed.node.run("INSERT INTO c (k, day) VALUES (1, '2027-01-01')");
    for (write, expected) in [
        ("UPDATE c SET at = max(?, day) RETURNING at", "2027-03-05 09:30:00"),
        ("UPDATE c SET at = min(?, day) RETURNING at", "2027-01-01 00:00:00"),
        (
            "UPDATE c SET at = coalesce(NULL, (SELECT max(day, ?))) RETURNING at",
            "2027-03-05 09:30:00",
        ),
        ("INSERT INTO c (k, at) SELECT 2, max(?, day) FROM c RETURNING at", "2027-03-05 09:30:00"),
        ("UPDATE c SET next = max(?, day) WHERE k = 1 RETURNING next", "2027-03-05"),
    ] {
        let (_, rows) = typed.try_with(write, &["2027-03-05T18:30:00+09:00".into()]).unwrap();
        assert_eq!(rows, [[Cell::Text(expected.into())]], "{write}");
    }
}

#[test]
fn a_keys_default_must_call_functions_that_exist() {
    let node = Node::with("CREATE TABLE t (id TEXT PRIMARY KEY DEFAULT (hex(randomblob(16))))");
    for key in ["UUID PRIMARY KEY DEFAULT (gen_random_uuid())", "TEXT PRIMARY KEY DEFAULT (typo())"]
    {
        let refusal = node.migrate(&format!("CREATE TABLE u (id {key}, n INT)")).unwrap_err();
        assert!(refusal.to_string().contains("unknown function"), "{key}: {refusal}");
    }
}
