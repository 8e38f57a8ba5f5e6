//! The real -0.0 in a column of integers.

use meshrow_schema::Guarding;
use rusqlite::config::DbConfig;

use crate::node::{Node, fleet, rows};

const T: &str = "CREATE TABLE t (k INT PRIMARY KEY, n INT, r REAL, u); CREATE INDEX by_n ON t (n)";

/// Stores these rows unconverted, as release 0.5.0 could.
fn store_as_they_are(node: &mut Node, values: &str) {
    let declare = |old: &str, new: &str| {
        format!(
            "PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(sql, '{old}', '{new}') WHERE name = 't';
             PRAGMA writable_schema = RESET;"
        )
    };
    let (typed, untyped) = ("n INT, r REAL", "n BLOB, r BLOB");
    let insert = format!("INSERT INTO t VALUES {values};");
    let sql = declare(typed, untyped) + &insert + &declare(untyped, typed);
    node.db.connection().set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false).unwrap();
    node.batch(|db| {
        db.tidy_schema(Guarding::Format4).unwrap();
        db.connection().execute_batch(&sql).unwrap();
    });
}

#[test]
fn format_6_converts_the_zeros_that_earlier_releases_left() {
    let [mut a] = fleet(T);
    store_as_they_are(&mut a, "(1, -0.0, -0.0, -0.0), (2, 0.5, 0.5, 1)");
    a.batch(|db| db.tidy_schema(Guarding::Format5)).unwrap();
    assert_eq!(a.rows("t"), ["1 -0.0 -0.0 -0.0", "2 0.5 0.5 1"]);
    a.batch(|db| db.tidy_schema(Guarding::Format6)).unwrap();
    a.reopen();
    assert_eq!(a.rows("t"), ["1 0 -0.0 -0.0", "2 0.5 0.5 1"]);
    let indexed = rows(a.db.connection(), "(SELECT n FROM t INDEXED BY by_n WHERE n >= 0)");
    assert_eq!(indexed, ["0", "0.5"]);
}
