use meshrow_schema::diff;

use crate::Node;

const FILE: &str = "
CREATE TABLE services (
    id   TEXT NOT NULL PRIMARY KEY, -- 'svc-' and hex digits
    app  TEXT NOT NULL,
    meta TEXT
);
CREATE INDEX by_app ON services (app);
CREATE VIEW apps AS SELECT DISTINCT app FROM services;
";

/// Applies the plan, checks that nothing is left to do, and gives it with `!` before losses.
fn converge(node: &Node, file: &str) -> Vec<String> {
    let plan = diff(&node.catalog(), file).unwrap();
    node.migrate(&plan.ddl().join(";")).unwrap();
    assert_eq!(diff(&node.catalog(), file).unwrap().steps, []);
    let shown = node.catalog().to_string();
    assert_eq!(diff(&node.catalog(), &shown).unwrap().steps, [], "{shown}");
    assert_eq!(diff(&Node::with(&shown).catalog(), file).unwrap().steps, [], "{shown}");
    let line =
        |it: &meshrow_schema::DiffStep| ["", "!"][usize::from(it.destructive)].to_owned() + &it.sql;
    plan.steps.iter().map(line).collect()
}

#[test]
fn the_same_file_twice_gives_an_empty_plan() {
    assert_eq!(converge(&Node::with(""), FILE).len(), 3);
}

#[test]
fn how_a_file_is_saved_makes_no_difference() {
    let clean = converge(&Node::with(""), FILE);
    let saved =
        format!("\u{feff}/* top */{}", FILE.trim_end_matches([';', '\n']).replace('\n', "\r\n"));
    assert_eq!(converge(&Node::with(""), &saved), clean);
    assert_eq!(converge(&Node::with(""), &FILE.replace(' ', "\u{a0}")), clean);
    assert_eq!(converge(&Node::with(""), &FILE.replace('\n', "\r")), clean);
    assert_eq!(converge(&Node::with(""), &(FILE.replace('\n', "\r") + "\n")), clean);
    let dumped = format!("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;{FILE}COMMIT;");
    assert_eq!(converge(&Node::with(""), &dumped), clean);
}

#[test]
fn case_quoting_and_column_order_make_no_difference() {
    let file = r#"create table if not exists "Services" (meta text, [app] text not null, id text,
        primary key (id)); create index "by_app" on services(`app`);
        create view apps as select distinct APP from "services""#;
    assert_eq!(converge(&Node::with(FILE), file), [""; 0]);
}

#[test]
fn a_default_that_is_spelt_as_a_name_is_compared_as_the_text_that_it_is() {
    let file = |default: &str| format!("CREATE TABLE t (id PRIMARY KEY, c DEFAULT {default})");
    let is_same = |live, wanted| {
        let plan = diff(&Node::with(&file(live)).catalog(), &file(wanted));
        plan.is_ok_and(|plan| plan.steps.is_empty())
    };
    for (live, wanted) in [("\"A\"", "\"a\""), ("A", "a"), ("\"true\"", "true"), ("[1]", "1")] {
        assert!(!is_same(live, wanted), "{live} and {wanted}");
    }
    for (live, wanted) in [("\"A\"", "'A'"), ("A", "[A]"), ("current_date", "CURRENT_DATE")] {
        assert!(is_same(live, wanted), "{live} and {wanted}");
    }
}

#[test]
fn additions_keep_the_rows() {
    let node = Node::with(FILE);
    node.run("INSERT INTO services VALUES ('a', 'web', 'not json')");
    let file = FILE
        .replace("app  TEXT", "port INT NOT NULL DEFAULT 80, v AS (meta->>'v'), app TEXT")
        .replace("services (app)", "services (app, json_extract(meta, '$.x')) WHERE port > 1 OR v");
    let plan = converge(&node, &file);
    assert_eq!(plan.len(), 4, "{plan:?}");
    assert!(plan.iter().all(|step| !step.starts_with('!')));
    assert_eq!(node.rows("SELECT id, port, v FROM services"), ["a|80|NULL"]);
}

#[test]
fn steps_that_lose_values_are_flagged() {
    let node = Node::with(&format!("{FILE} CREATE TABLE old (id PRIMARY KEY)"));
    assert_eq!(
        converge(&node, "CREATE TABLE services (id TEXT PRIMARY KEY, meta TEXT)"),
        [
            r#"DROP VIEW "apps""#,
            r#"DROP INDEX "by_app""#,
            r#"!DROP TABLE "old""#,
            r#"!ALTER TABLE "services" DROP COLUMN "app""#
        ]
    );
}

#[test]
fn a_generated_column_is_redefined_with_all_that_reads_it() {
    let file = "CREATE TABLE t (id PRIMARY KEY, a, g AS (a + 1), h AS (g * 2));
        CREATE INDEX i ON t (h); CREATE VIEW v AS SELECT h FROM t";
    let node = Node::with(file);
    node.run("INSERT INTO t VALUES (1, 10)");
    let plan = converge(&node, &file.replace("a + 1", "a + 2"));
    assert!(plan.iter().all(|step| !step.starts_with('!')));
    assert_eq!(node.rows("SELECT * FROM v"), ["24"]);
}

#[test]
fn losing_a_generated_column_or_its_constraint_is_flagged() {
    let file = |column| format!("CREATE TABLE t (id PRIMARY KEY, a{column})");
    for (old, new) in [
        (", g AS (a + 1) NOT NULL", ", g AS (a + 1)"),
        (", g AS (a + 1) CHECK (g > 0)", ", g AS (a + 1)"),
        (", g AS (a + 1) CONSTRAINT own CHECK (g > 0)", ", g AS (a + 2)"),
        (", g AS (a + 1), h AS (g) NOT NULL", ", g AS (a + 2), h AS (g)"),
        (", g AS (a + 1)", ""),
    ] {
        let plan = converge(&Node::with(&file(old)), &file(new));
        assert_eq!(plan.iter().filter(|step| step.starts_with('!')).count(), 1, "{old}: {plan:?}");
    }
}

#[test]
fn a_changed_column_or_key_is_refused_with_advice() {
    let live = Node::with(FILE).catalog();
    for (from, to, advice) in [
        ("meta TEXT", "meta BLOB", "Add a new column"),
        ("meta TEXT", "meta TEXT NOT NULL DEFAULT 'x'", "Add a new column"),
        ("meta TEXT", "meta TEXT COLLATE NOCASE", "Add a new column"),
        ("meta TEXT", "meta TEXT CHECK (meta <> '')", "Add a new column"),
        ("meta TEXT", "meta TEXT, extra NOT NULL", "DEFAULT"),
        ("PRIMARY KEY,", "PRIMARY KEY DESC,", "Create a new table"),
        ("\n);", "\n) STRICT;", "Create a new table"),
    ] {
        let error = diff(&live, &FILE.replace(from, to)).unwrap_err().to_string();
        assert!(error.contains(advice), "{to}: {error}");
    }
}

/// An outer view compares a column of an inner one with a constant, and is declared first.
fn nested_views(kind: &str, constant: &str, column: &str) -> String {
    format!(
        "CREATE TABLE t (id PRIMARY KEY, plain TEXT, typed {kind});
         CREATE VIEW top AS SELECT id FROM middle WHERE v = '{constant}';
         CREATE VIEW middle AS SELECT * FROM bottom;
         CREATE VIEW bottom AS SELECT id, {column} AS v FROM t"
    )
}

const SPELLINGS: [(&str, &str, &str); 2] =
    [("TIMESTAMP", "2027-01-01T05:00:00", "'2027-01-01 05:00:00'"), ("BOOLEAN", "true", "1")];

#[test]
fn a_view_follows_the_types_of_an_inner_view_that_a_file_replaces() {
    for (kind, constant, stored) in SPELLINGS {
        let node = Node::with(&nested_views(kind, constant, "plain"));
        let row = format!("INSERT INTO t VALUES (7, '{constant}', {stored})");
        node.conn.execute(&row, []).unwrap();
        for column in ["typed", "plain", "typed"] {
            converge(&node, &nested_views(kind, constant, column));
            assert_eq!(node.rows("SELECT id FROM top"), ["7"], "{kind} {column}");
        }
    }
}

#[test]
fn ddl_that_replaces_an_inner_view_converts_the_outer_one_or_is_refused() {
    for (kind, constant, stored) in SPELLINGS {
        let node = Node::with(&nested_views(kind, constant, "plain"));
        let row = format!("INSERT INTO t VALUES (7, '{constant}', {stored})");
        node.conn.execute(&row, []).unwrap();
        let bottom = |column| {
            format!("DROP VIEW bottom; CREATE VIEW bottom AS SELECT id, {column} AS v FROM t;")
        };
        let top = format!(
            "DROP VIEW top;
             CREATE VIEW IF NOT EXISTS top AS SELECT id FROM middle WHERE v = '{constant}';"
        );
        for ddl in [bottom("typed"), top.clone() + &bottom("typed")] {
            node.migrate(&ddl).unwrap();
            assert_eq!(node.rows("SELECT id FROM top"), ["7"], "{ddl}");
        }
        for ddl in [bottom("plain"), top.clone() + &bottom("plain")] {
            let error = node.migrate(&ddl).unwrap_err().to_string();
            assert!(error.contains("view top") && error.contains("create it again"), "{error}");
        }
        node.migrate(&(bottom("plain") + &top)).unwrap();
        assert_eq!(node.rows("SELECT id FROM top"), ["7"]);
    }
}

#[test]
fn a_view_never_keeps_a_constant_that_was_cut_to_fit_another_type_of_time() {
    for (from, to, constant, stored) in [
        ("DATE", "TIMESTAMP", "2027-01-01T05:00:00", "2027-01-01 05:00:00"),
        ("TIMESTAMP", "TIMESTAMPTZ", "2027-01-01T05:00:00+02:00", "2027-01-01 03:00:00"),
    ] {
        let bottom = |column| format!("CREATE VIEW bottom AS SELECT id, {column} AS v FROM t");
        let file = |column| {
            format!(
                "CREATE TABLE t (id PRIMARY KEY, old {from}, new {to});
                 CREATE VIEW top AS SELECT id FROM bottom WHERE v = '{constant}'; {}",
                bottom(column)
            )
        };
        let node = Node::with(&file("old"));
        node.conn.execute("INSERT INTO t VALUES (7, NULL, ?)", [stored]).unwrap();
        let error = node.migrate(&format!("DROP VIEW bottom; {}", bottom("new"))).unwrap_err();
        assert!(error.to_string().contains("create it again"), "{error}");
        converge(&node, &file("new"));
        assert_eq!(node.rows("SELECT id FROM top"), ["7"], "{from}");
    }
}
