//! Rows on which an agreed index or generated column raises an error. Today's rules refuse these
//! schemas, but a fleet may have them from before.

use meshrow_store::{Limits, Readers, digest};

use crate::node::{Node, fleet, statements};
use crate::sandbox::query;

const T: &str = "CREATE TABLE t (id INT PRIMARY KEY, meta TEXT, flag INT, m BLOB);
                 CREATE TABLE other (id PRIMARY KEY)";
const PARTIAL: &str = "CREATE INDEX i ON t (meta ->> 'a') WHERE flag";
const BY_INDEX: &str = "SELECT id FROM t INDEXED BY i WHERE flag AND meta ->> 'a' = 1";

fn assert_alike(a: &Node, b: &Node) {
    assert_eq!(digest(a.db.connection()).unwrap(), digest(b.db.connection()).unwrap());
    assert_eq!(a.db.catalog(), b.db.catalog());
}

fn warning(node: &Node) -> String {
    node.db.uncomputable().join("\n")
}

/// Two nodes that have merged two valid updates into a row that the index raises on.
fn poisoned() -> [Node; 2] {
    let [mut a, mut b] = fleet(T);
    a.migrate_unjudged(&format!("{PARTIAL}; CREATE INDEX sound ON t (lower(meta))"));
    b.migrate_unjudged(&format!("{PARTIAL}; CREATE INDEX sound ON t (lower(meta))"));
    let rows = r#"INSERT INTO t (id, meta, flag) VALUES (1, '{"a": 1}', 1), (2, '{}', 0)"#;
    b.apply(&[&a.write(1, &[rows])]);
    let one =
        a.write(2, &["UPDATE t SET meta = 'oops' WHERE id = 2", "INSERT INTO other VALUES (1)"]);
    let two = b.write(3, &["UPDATE t SET flag = 1 WHERE id = 2"]);
    a.apply(&[&two]);
    b.apply(&[&one]);
    [a, b]
}

#[test]
fn the_row_is_stored_and_only_its_index_gives_way_until_the_row_is_corrected() {
    let [mut a, mut b] = poisoned();
    assert_alike(&a, &b);
    assert_eq!([b.rows("t WHERE id = 2"), b.rows("other")].concat(), ["2 'oops' 1 NULL", "1"]);
    assert_eq!(b.rows("pragma_integrity_check"), ["'ok'"]);
    let readers = Readers::open(&a.path());
    query(&readers, BY_INDEX).unwrap_err();
    b.reopen();
    b.batch(|_| ());
    for node in [&a, &b] {
        assert_eq!(node.db.uncomputable().len(), 1);
        let named = "index i is not in use, since it cannot be computed for the row of t with the \
                     key 2 (malformed JSON)";
        assert!(warning(node).starts_with(named), "{}", warning(node));
    }

    a.apply(&[&b.write(4, &["UPDATE t SET meta = '{\"a\": 1}' WHERE id = 2"])]);
    assert_alike(&a, &b);
    assert_eq!((warning(&a), warning(&b)), Default::default());
    assert_eq!(query(&readers, BY_INDEX).unwrap().rows.len(), 2);
    let again = statements(&["UPDATE t SET meta = 'oops'"]);
    assert!(a.run(5, &again, Limits::default()).unwrap_err().error.contains("malformed JSON"));
}

#[test]
fn a_suspended_index_follows_renames_and_can_be_dropped() {
    let [mut a, _] = poisoned();
    a.migrate("ALTER TABLE t RENAME meta TO doc; ALTER TABLE t RENAME TO u");
    assert_eq!(a.db.catalog().indexes[0].sql, "CREATE INDEX i ON \"u\" (doc ->> 'a') WHERE flag");
    assert!(warning(&a).contains("row of u"));
    a.migrate("DROP INDEX i");
    assert_eq!((warning(&a), a.rows("u").len()), (String::new(), 2));
}

#[test]
fn an_agreed_index_that_cannot_be_built_blocks_no_later_change() {
    let [mut a, mut b] = fleet(T);
    let blob = a.write(1, &["INSERT INTO t (id, m) VALUES (1, x'7c1761495c782f2f')"]);
    for node in [&mut a, &mut b] {
        node.migrate_unjudged("CREATE INDEX i ON t (m -> 'a' ->> 'b') WHERE json_valid(m, 6)");
        node.migrate("ALTER TABLE t ADD later");
    }
    b.apply(&[&blob]);
    assert_alike(&a, &b);
    assert!(warning(&a).contains("index i") && warning(&a) == warning(&b));
}

#[test]
fn an_index_comes_back_also_if_only_an_index_could_raise_its_error() {
    let [mut a] = fleet(T);
    a.write(1, &["INSERT INTO t (id, meta) VALUES (1, '2027-01-01'), (2, 'now')"]);
    a.migrate_unjudged("CREATE INDEX i ON t (date(meta))");
    assert!(warning(&a).contains("key 2 (non-deterministic use of date()"), "{}", warning(&a));
    a.write(2, &["DELETE FROM t WHERE id = 2"]);
    assert_eq!((warning(&a), a.rows("t INDEXED BY i").len()), (String::new(), 1));
}

#[test]
fn a_generated_column_fails_only_in_its_row() {
    let [mut a, mut b] = fleet("CREATE TABLE other (id PRIMARY KEY)");
    for node in [&mut a, &mut b] {
        node.migrate_unjudged(
            "CREATE TABLE g (id INT PRIMARY KEY, x INT, y INT, v INT AS (abs(x | y)),
                             s INT AS (abs(x | y)) STORED, fine INT AS (x + 0) STORED) STRICT;
             CREATE INDEX by_v ON g (v); CREATE INDEX by_s ON g (s)"
                .replace("x | y", "(x + y) << 62")
                .as_str(),
        );
    }
    b.apply(&[&a.write(1, &["INSERT INTO g VALUES (1, 0, 0), (2, 0, 0)"])]);
    let one = a.write(2, &["UPDATE g SET x = 1 WHERE id = 2"]);
    let two = b.write(3, &["UPDATE g SET y = 1 WHERE id = 2"]);
    a.apply(&[&two]);
    a.migrate("ALTER TABLE g ADD later INT");
    b.migrate("ALTER TABLE g ADD later INT");
    b.apply(&[&one]);
    assert_alike(&a, &b);
    assert_eq!(a.rows("(SELECT id, s, fine FROM g ORDER BY id)"), ["1 0 0", "2 NULL 1"]);
    let readers = Readers::open(&a.path());
    query(&readers, "SELECT v FROM g WHERE id = 1").unwrap();
    assert!(query(&readers, "SELECT v FROM g").unwrap_err().error.contains("overflow"));
    assert!(warning(&a).contains("generated column v and s") && warning(&a) == warning(&b));

    b.apply(&[&a.write(4, &["UPDATE g SET y = -1 WHERE id = 2"])]);
    assert_alike(&a, &b);
    assert_eq!((warning(&a), warning(&b)), Default::default());
    assert_eq!(b.rows("pragma_integrity_check"), ["'ok'"]);
}

#[test]
fn a_batch_that_is_rolled_back_takes_a_suspension_back() {
    let [mut a, mut b] = fleet(T);
    let row = a.write(1, &["INSERT INTO t (id, meta, flag) VALUES (1, 'oops', 1)"]);
    b.migrate_unjudged(PARTIAL);
    let before = digest(b.db.connection()).unwrap();
    b.db.begin().unwrap();
    b.db.apply_rows(row.stamp, &row.rows).unwrap();
    b.db.rollback().unwrap();
    assert_eq!(digest(b.db.connection()).unwrap(), before);
    let own = b.write(2, &[r#"INSERT INTO t (id, meta, flag) VALUES (2, '{"a": 1}', 1)"#]);
    assert_eq!((own.effects().len(), b.rows(&format!("({BY_INDEX})"))), (1, vec!["2".into()]));
    b.apply(&[&row]);
    assert_eq!(b.rows("t").len(), 2);
}

#[test]
fn the_search_goes_on_from_the_corrected_row_and_then_round_to_earlier_ones() {
    let [mut a, mut b] = poisoned();
    b.apply(&[&a.write(4, &["INSERT INTO t (id, meta, flag) VALUES (0, '{}', 0), (3, '{}', 0)"])]);
    a.write(5, &["UPDATE t SET meta = 'oops' WHERE id IN (0, 3)"]);
    a.apply(&[&b.write(6, &["UPDATE t SET flag = 1 WHERE id IN (0, 3)"])]);
    for (time, id) in [(7, 2), (8, 3), (9, 0)] {
        assert!(warning(&a).contains(&format!("the key {id} ")), "{}", warning(&a));
        a.write(time, &[&format!("DELETE FROM t WHERE id = {id}")]);
    }
    assert_eq!(warning(&a), "");
}
