//! DDL under which some row could not be stored, and schemas from before such DDL was refused.

use meshrow_schema::{Catalog, apply, diff, is_blank, plan, plan_unjudged};

use crate::Node;

fn assert_refused(node: &Node, ddl: &str, words: &str) {
    let error = plan(&node.catalog(), &[ddl]).expect_err(ddl).to_string();
    assert!(error.contains(words), "{ddl}: {error}");
}

#[test]
fn a_check_that_goes_with_another_column_vouches_for_nothing() {
    let node = Node::with(
        "CREATE TABLE t (id INT PRIMARY KEY, meta TEXT, flag INT, note CHECK (json_valid(meta)))",
    );
    node.migrate("CREATE INDEX i ON t (meta ->> 'a') WHERE flag").unwrap();
    node.migrate("ALTER TABLE t ADD a AS (meta ->> 'a'); ALTER TABLE t DROP COLUMN note").unwrap();
    node.run("INSERT INTO t VALUES (1, 'oops', 1)");
    assert_eq!(node.rows("SELECT * FROM t"), ["1|oops|1|NULL"]);
}

#[test]
fn a_lookup_never_reaches_binary_json_that_no_origin_has_tried() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY, m BLOB, j JSONB)");
    node.run("INSERT INTO t VALUES (1, x'7c1761495c782f2f', x'7c1761495c782f2f')");
    assert_refused(&node, "CREATE INDEX i ON t (m -> 'a' ->> 'b')", "binary JSON in m");
    node.migrate("CREATE INDEX i ON t (j -> 'a' ->> 'b')").unwrap();
}

#[test]
fn an_expression_that_could_take_a_node_too_long_is_refused() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY, a, b)");
    let hex = format!("CREATE INDEX i ON t ({}a{})", "hex(".repeat(11), ")".repeat(11));
    assert_refused(&node, &hex, "times as long");
    assert_refused(&node, "CREATE INDEX i ON t (instr(a, b))", "hours");
    for (operator, length, words) in [("||", 11, "times as long"), ("+", 60, "tokens")] {
        let chain = (1..length).rev().map(|n| format!(", g{n} AS (g{0} {operator} g{0})", n - 1));
        let chain: String = chain.collect();
        let ddl = format!("CREATE TABLE x (id PRIMARY KEY, a, b, g0 AS (a + b){chain})");
        assert_refused(&node, &ddl, words);
    }
    node.migrate("CREATE INDEX i ON t (hex(a) || '-' || hex(b), instr(a, '@'), trim(a))").unwrap();
}

#[test]
fn an_added_default_must_survive_an_update_of_its_row() {
    // This is a real in the rows that exist, and an integer once a row is written again.
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY)");
    assert_refused(&node, "ALTER TABLE t ADD a INT DEFAULT '-9223372036854775809'", "forms");
}

#[test]
fn a_key_must_keep_its_values_and_be_of_a_sensible_width() {
    let node = Node::with("");
    for kind in ["STRING", "ULID", "JSON", "POINT", "ANY"] {
        assert_refused(&node, &format!("CREATE TABLE x (id {kind} PRIMARY KEY)"), "as TEXT");
    }
    for kind in ["", "BIGINT", "BIGSERIAL", "VARCHAR(9)", "DATETIME", "BYTEA", "DOUBLE PRECISION"] {
        plan(&node.catalog(), &[format!("CREATE TABLE x (id {kind} PRIMARY KEY)")]).expect(kind);
    }
    let key = (0..1000).map(|n| format!("k{n}")).collect::<Vec<_>>().join(", ");
    assert_refused(&node, &format!("CREATE TABLE x ({key}, PRIMARY KEY ({key}))"), "100 columns");
}

#[test]
fn a_default_or_a_view_cannot_give_a_nodes_own_number() {
    let node = Node::with("CREATE TABLE changes (id PRIMARY KEY)");
    let default = "CREATE TABLE x (id PRIMARY KEY DEFAULT (1 + last_insert_rowid()))";
    assert_refused(&node, default, "last_insert_rowid()");
    assert_refused(&node, "CREATE VIEW v AS SELECT total_changes()", "total_changes()");
}

#[test]
fn a_schema_from_before_the_rules_can_be_shown_compared_and_changed() {
    let file = "CREATE TABLE t (id STRING PRIMARY KEY, m BLOB, n DEFAULT 10_000, g AS (m ->> 'a'));
        CREATE INDEX i ON t (m -> 'a' ->> 'b');
        CREATE VIEW v AS SELECT group_concat(n ORDER BY n), last_insert_rowid() FROM t;";
    let stored = file
        .replace("(m ->> 'a')", "(CASE WHEN json_valid(m, 10) THEN m END ->> 'a')")
        .replace("'b')", "'b') WHERE json_valid(m, 10)");
    let node = Node::with("");
    apply(&node.conn, &plan_unjudged(&node.catalog(), &[stored]).unwrap()).unwrap();
    let live = Catalog::from_stored(&node.catalog().statements().collect::<Vec<_>>()).unwrap();
    for file in [file, &live.to_string()] {
        assert_eq!(diff(&live, file).unwrap().steps, []);
    }
    let plan = diff(&live, &file.replace("m BLOB", "m BLOB, extra")).unwrap();
    assert_eq!(node.migrate(&plan.ddl().join(";")).unwrap().statements().count(), 1);
    let changed = diff(&live, &file.replace("BY n", "BY id")).unwrap_err().to_string();
    assert!(changed.contains("ORDER BY inside"), "{changed}");
}

#[test]
fn a_file_cannot_empty_a_generated_column_by_making_it_ordinary() {
    let live = Node::with("CREATE TABLE t (id PRIMARY KEY, a, g AS (a + 1))").catalog();
    let error = diff(&live, "CREATE TABLE t (id PRIMARY KEY, a, g)").unwrap_err().to_string();
    assert!(error.contains("cannot become an ordinary one"), "{error}");
}

#[test]
fn a_file_cannot_ask_an_existing_table_for_what_no_table_can_have() {
    let live = Node::with("CREATE TABLE t (id PRIMARY KEY, a)").catalog();
    for clause in ["UNIQUE", "REFERENCES t", ", UNIQUE (a, id)", "NULL ON CONFLICT IGNORE"] {
        diff(&live, &format!("CREATE TABLE t (id PRIMARY KEY, a {clause})")).expect_err(clause);
    }
}

#[test]
fn only_a_file_without_ddl_is_blank() {
    assert!(is_blank("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCOMMIT;\n"));
    assert!(!is_blank("-- saved with CR\rCREATE TABLE t (id PRIMARY KEY);\r"));
}
