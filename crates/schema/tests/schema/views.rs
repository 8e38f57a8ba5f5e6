//! A view keeps its meaning through every later change, or the change is refused.

use fastrand::Rng;
use meshrow_schema::{apply, diff, plan_unjudged, with_postgres_names};

use crate::Node;

const TABLES: &str = "CREATE TABLE a (id INT PRIMARY KEY, x INT, note TEXT);
    CREATE TABLE b (id INT PRIMARY KEY, x INT); CREATE TABLE c (k INT PRIMARY KEY, y INT)";
const ROWS: &str = "INSERT INTO a VALUES (1, 1, 'n'), (2, 2, 'm'), (3, 1, 'o');
    INSERT INTO b VALUES (1, 1), (2, 3), (4, 2); INSERT INTO c VALUES (1, 2), (5, 1)";
const ADD_NOTE: &str = "ALTER TABLE b ADD note TEXT";
const CORRELATED: &str = "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE note = 'n')";
const NESTED: &str = "SELECT a.id, b.x, y FROM a JOIN (b JOIN c ON k = b.id) ON b.x = a.id";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Maker {
    Sqlite,
    Postgres,
    EarlierRelease,
}

const MAKERS: [Maker; 3] = [Maker::Sqlite, Maker::Postgres, Maker::EarlierRelease];

fn create(node: &Node, maker: Maker, name: &str, query: &str) {
    let mut sql = format!("CREATE VIEW {name} AS {query}");
    if maker == Maker::EarlierRelease {
        return drop(apply(&node.conn, &plan_unjudged(&node.catalog(), &[sql]).unwrap()).unwrap());
    } else if maker == Maker::Postgres {
        sql = with_postgres_names(&node.catalog(), &sql).expect(query);
    }
    node.migrate(&sql).expect(query);
}

fn with_view(maker: Maker, query: &str) -> Node {
    let node = Node::with(TABLES);
    node.run(ROWS);
    create(&node, maker, "v", query);
    node
}

/// A wider table can change SQLite's plan, and with it the order of rows.
fn sorted(node: &Node, query: &str) -> Vec<String> {
    let mut rows = node.rows(query);
    rows.sort();
    rows
}

fn names(node: &Node) -> String {
    node.rows("SELECT name FROM pragma_table_info('v')").join(" ")
}

#[test]
fn a_later_name_leaves_a_views_rows_as_they_are_whoever_made_it() {
    for (query, change) in [
        (CORRELATED, ADD_NOTE),
        (CORRELATED, "ALTER TABLE b RENAME x TO note"),
        ("SELECT\"note\"FROM a, b", ADD_NOTE),
        ("SELECT upper(note), count(*) FROM a, b GROUP BY 1", ADD_NOTE),
        ("SELECT note FROM b, (SELECT note FROM a)", ADD_NOTE),
        ("SELECT value FROM b, json_each('[7]')", "ALTER TABLE b ADD value"),
        ("SELECT id, note FROM a NATURAL JOIN b", ADD_NOTE),
        ("SELECT note, y FROM a NATURAL LEFT JOIN c", "ALTER TABLE c ADD x"),
        ("SELECT count(*) FROM b AS one NATURAL JOIN b AS other", ADD_NOTE),
        ("SELECT x AS note, count(*) FROM b GROUP BY note", ADD_NOTE),
        ("SELECT x + 1 AS note FROM b WHERE note > 2 ORDER BY -note", ADD_NOTE),
        ("SELECT rank() OVER (ORDER BY note) FROM a, b", ADD_NOTE),
        ("SELECT note FROM a, b UNION SELECT y FROM c ORDER BY y DESC", ADD_NOTE),
        (NESTED, "ALTER TABLE a DROP note"),
        (NESTED, "ALTER TABLE b RENAME x TO z"),
        (NESTED, "ALTER TABLE b RENAME TO d"),
    ] {
        for maker in MAKERS {
            let node = with_view(maker, query);
            let rows = sorted(&node, query);
            assert_eq!(sorted(&node, "SELECT * FROM v"), rows, "{maker:?}: {query}");
            node.migrate(change).unwrap_or_else(|it| panic!("{maker:?}: {query}: {it}"));
            assert_eq!(
                sorted(&node, "SELECT * FROM v"),
                rows,
                "{maker:?}: {query}, after {change}"
            );
        }
    }
}

#[test]
fn a_change_that_would_capture_even_a_bound_name_is_refused() {
    for (query, change) in [
        ("SELECT id FROM a t WHERE EXISTS (SELECT 1 FROM b t WHERE note = 'n')", ADD_NOTE),
        ("SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE x = 3)", "ALTER TABLE b DROP x"),
        ("SELECT id FROM a t WHERE EXISTS (SELECT 1 FROM b t WHERE x = 3)", "ALTER TABLE b DROP x"),
        ("SELECT id AS x FROM b WHERE x = 2", "ALTER TABLE b DROP x"),
        ("SELECT note FROM a NATURAL JOIN b", "ALTER TABLE b DROP x"),
        ("SELECT id AS z FROM b ORDER BY x", "ALTER TABLE b RENAME x TO z"),
        ("WITH w AS (SELECT 9 AS id) SELECT id FROM b", "ALTER TABLE b RENAME TO w"),
        ("SELECT (SELECT a.x FROM b AS d) FROM a", "ALTER TABLE a RENAME TO d"),
    ] {
        for maker in MAKERS {
            let error = with_view(maker, query).migrate(change).expect_err(query).to_string();
            assert!(error.contains("view v"), "{maker:?}: {query}: {error}");
        }
    }
}

#[test]
fn a_view_that_comes_before_its_tables_is_bound_too() {
    let node = Node::with(&format!("CREATE VIEW v AS {CORRELATED}; {TABLES}"));
    assert!(node.catalog().views[0].sql.contains("a.note = 'n'"));
}

#[test]
fn in_sqlites_dialect_a_star_widens_and_names_are_sqlites() {
    let node = with_view(Maker::Sqlite, "SELECT *, max(y), note FROM c, (SELECT note FROM a)");
    node.migrate("ALTER TABLE c ADD z; ALTER TABLE c RENAME k TO key").unwrap();
    assert_eq!(names(&node), "key y z note max(y) note:1");
}

#[test]
fn a_view_that_another_reads_keeps_its_names_through_a_rename() {
    for inner in ["SELECT * FROM a", "SELECT id, note FROM a"] {
        let node = with_view(Maker::EarlierRelease, inner);
        create(&node, Maker::Postgres, "outer_view", "SELECT * FROM v");
        let notes = node.migrate("ALTER TABLE a RENAME note TO remark").unwrap().notes;
        assert!(notes[0].contains("the view v"), "{notes:?}");
        assert_eq!(node.rows("SELECT note FROM outer_view"), ["n", "m", "o"]);
    }
}

#[test]
fn a_file_matches_its_bound_views_in_any_order_of_columns() {
    let reordered = TABLES.replace("id INT PRIMARY KEY, x INT", "x INT, id INT PRIMARY KEY");
    for query in [CORRELATED, "SELECT *, max(note) FROM a NATURAL JOIN b"] {
        for maker in MAKERS {
            let live = with_view(maker, query).catalog();
            for tables in [TABLES, &reordered] {
                let steps = diff(&live, &format!("{tables}; CREATE VIEW v AS {query}")).unwrap();
                assert_eq!(steps.ddl(), [""; 0], "{maker:?}");
            }
        }
    }
}

#[test]
fn a_file_cannot_change_what_a_name_stands_for_in_a_view_that_it_leaves_alone() {
    let added = TABLES.replace("x INT)", "x INT, note TEXT)");
    for (query, tables) in [
        (CORRELATED, &added),
        (CORRELATED, &added.replace(", y INT", "")),
        ("SELECT id FROM a NATURAL JOIN b", &added),
        ("SELECT (SELECT max(x) FROM b) FROM a", &TABLES.replace(", x INT)", ")")),
    ] {
        for maker in MAKERS {
            let live = with_view(maker, query).catalog();
            let error = diff(&live, &format!("{tables}; CREATE VIEW v AS {query}"));
            assert!(error.expect_err(query).to_string().contains("would change its rows"));
        }
    }
}

#[test]
fn a_view_that_a_file_makes_again_keeps_postgresqls_names() {
    let query = "SELECT *, count(*) OVER () FROM b";
    let node = with_view(Maker::Postgres, query);
    let file = format!("{}; CREATE VIEW v AS {query}", TABLES.replace(", x INT)", ", z INT)"));
    node.migrate(&diff(&node.catalog(), &file).unwrap().ddl().join(";")).unwrap();
    assert_eq!(names(&node), "id z count");
    assert_eq!(diff(&node.catalog(), &file).unwrap().ddl(), [""; 0]);
}

/// Fills each `<kind>` of a form with a random form of that kind. Those that come first end it.
fn expand(form: &str, depth: u32, rng: &mut Rng) -> String {
    let Some((head, (kind, tail))) =
        form.split_once('<').and_then(|(a, b)| Some((a, b.split_once('>')?)))
    else {
        return form.to_owned();
    };
    let forms = match kind {
        "name" => "id|x|note|k|y|z",
        "table" => "a|b|c",
        "value" => {
            "<name>|<name>|<name>|<table>.<name>|<value> + 1|(SELECT max(<name>) FROM <from>)"
        }
        "result" => "<name>|<value>|<value> AS <name>|*|<table>.*",
        "source" => "<table>|<table>|<table> AS <table>|(<query>)|(<query>) AS d|(<from>)",
        "join" => "JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN",
        "from" => {
            "<source>|<source>|<source>, <source>|<from> NATURAL <join> <source>|\
             <from> <join> <source> USING (id)|<from> <join> <source> ON <value> = <value>"
        }
        "clause" => {
            "|WHERE <value> = 1|ORDER BY <value>|\
             WHERE EXISTS (SELECT * FROM <from> WHERE <value> = <value>)"
        }
        "query" => {
            "SELECT <result> FROM <from>|SELECT <result>, <result> FROM <from> <clause>|\
             SELECT <result> FROM <from> <clause>|WITH w AS (<query>) SELECT <result> FROM w, <source>|\
             SELECT <value> FROM <from> UNION SELECT <value> FROM <from>|\
             SELECT count(*) FROM <from> GROUP BY <value>"
        }
        _ => {
            "ADD <name> DEFAULT 2|ADD <name>|DROP <name>|RENAME <name> TO <name>|RENAME TO w|RENAME TO d"
        }
    };
    let forms: Vec<_> = forms.split('|').collect();
    let choices = if depth > 5 && forms[forms.len() - 1].contains('<') { 1 } else { forms.len() };
    let inner = expand(forms[rng.usize(..choices)], depth + 1, rng);
    format!("{head}{inner}{}", expand(tail, depth, rng))
}

#[test]
fn no_random_change_that_is_accepted_changes_a_random_views_rows() {
    let (mut rng, trial, mut accepted) =
        (Rng::with_seed(meshrow_seeds::seed(1)), Node::with(TABLES), 0);
    while accepted < 1_000 {
        let (query, maker) = (expand("<query>", 0, &mut rng), MAKERS[rng.usize(..3)]);
        let maker = if query.contains('*') { Maker::Postgres } else { maker };
        let view = format!("CREATE VIEW v AS {query}");
        if trial.conn.prepare(&query).is_err()
            || with_postgres_names(&trial.catalog(), &view).is_err()
        {
            continue;
        }
        let node = with_view(maker, &query);
        let steps = diff(&node.catalog(), &format!("{TABLES}; {view}")).expect(&query).ddl();
        assert_eq!(steps, [""; 0], "{maker:?}: {query}");
        let rows = sorted(&node, "SELECT * FROM v");
        assert!(maker == Maker::Postgres || rows == sorted(&node, &query), "{query}");
        for change in [(); 6].map(|()| expand("ALTER TABLE <table> <change>", 0, &mut rng)) {
            accepted += u32::from(node.migrate(&change).is_ok());
            assert_eq!(
                sorted(&node, "SELECT * FROM v"),
                rows,
                "{maker:?}: {query}, after {change}"
            );
        }
    }
}
