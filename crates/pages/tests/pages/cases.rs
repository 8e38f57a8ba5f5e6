//! Cases that chance would not reach, and what an edit may cost.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use meshrow_pages::ValueRef::{Blob, Integer, Text};
use meshrow_pages::{
    Builder, Editor, Entry, Error, LOCK_BYTE, Outcome, Pages, PagesMut, Result, Table,
};
use tempfile::TempDir;

use crate::random::integrity_by_program;
use crate::twins::connect;
use crate::twins::store::Store;

struct Case {
    store: Store,
    table: Table,
    editor: Editor,
    path: PathBuf,
    _dir: TempDir,
}

fn case(sql: &str) -> Case {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("t.db");
    let conn = connect(&path);
    conn.execute_batch(sql).unwrap();
    let (store, table) = (Store::open(&path), Table::load(&conn, "t").unwrap());
    Case { store, table, editor: Editor::default(), path, _dir: dir }
}

impl Case {
    fn number(&self, select: &str) -> i64 {
        fs::write(&self.path, self.store.memory.bytes()).unwrap();
        assert_eq!(integrity_by_program(&self.path), "ok");
        connect(&self.path).query_row(select, [], |row| row.get(0)).unwrap()
    }
}

#[test]
fn a_table_for_which_sqlite_does_more_has_no_plan() {
    for (sql, why) in [
        ("CREATE TABLE t (k PRIMARY KEY, a UNIQUE)", "is unique"),
        ("CREATE TABLE t (k UNIQUE, a UNIQUE)", "is unique"),
        ("CREATE TABLE t (a); CREATE UNIQUE INDEX i ON t (a)", "is unique"),
        ("CREATE TABLE t (k INTEGER PRIMARY KEY AUTOINCREMENT)", "AUTOINCREMENT"),
        ("CREATE TABLE t (a); CREATE TRIGGER g INSERT ON t BEGIN SELECT 1; END", "trigger"),
        ("CREATE TABLE t (a); CREATE INDEX i ON t (a) WHERE rowid > 1", "rowid"),
        ("CREATE TABLE t (k PRIMARY KEY COLLATE own)", "collation own"),
        ("PRAGMA auto_vacuum = FULL; CREATE TABLE t (a)", "pointer maps"),
        ("PRAGMA encoding = 'UTF-16'; CREATE TABLE t (a)", "UTF-16"),
        ("CREATE VIEW t AS SELECT 1", "no such table"),
    ] {
        let conn = rusqlite::Connection::open_in_memory().unwrap();
        conn.create_collation("own", |a, b| b.cmp(a)).unwrap();
        conn.execute_batch(sql).unwrap();
        assert!(Table::load(&conn, "t").is_err_and(|it| it.to_string().contains(why)), "{sql}");
    }
}

#[test]
fn an_update_writes_neither_the_overflow_pages_nor_the_indexes_that_it_leaves_alone() {
    let Case { store, table, editor, .. } = &mut case(
        "CREATE TABLE t (k PRIMARY KEY, n, a, long) WITHOUT ROWID; CREATE INDEX i ON t (a);
         INSERT INTO t VALUES (1, 2, 3, randomblob(21100))",
    );
    for (writes, number) in [(0, 2), (1, 3), (2, 1 << 40)] {
        let cells = [(1, Integer(number)), (2, Integer(3))];
        assert_eq!(editor.update(store, &*table, [Integer(1)], cells).unwrap(), Outcome::Done);
        assert_eq!(store.writes, writes);
    }
}

#[test]
fn an_index_may_name_its_table_and_quote_its_columns() {
    let mut case = case(
        r#"CREATE TABLE t (k PRIMARY KEY, "a ""b" TEXT COLLATE [nocase] CHECK ("a ""b" != k));
           CREATE INDEX i ON t (lower([a "b]) DESC) WHERE main.t."a ""b" = 'x.y' AND k > -.5"#,
    );
    let outcome =
        case.editor.upsert(&mut case.store, &case.table, [Integer(1)], [(1, Text(b"X.Y"))]);
    assert_eq!(outcome.unwrap(), Outcome::Done);
    assert_eq!(case.number("SELECT count(*) FROM t"), 1);
}

#[test]
fn times_and_uuids_go_straight_into_their_numeric_columns() {
    let Case { store, table, editor, .. } =
        &mut case("CREATE TABLE t (k UUID PRIMARY KEY, at TIMESTAMP)");
    let (key, at) =
        (Text(b"12345678-1234-1234-1234-123456789012"), Text(b"2027-01-05 00:00:00.25"));
    assert_eq!(editor.upsert(store, &*table, [key], [(1, at)]).unwrap(), Outcome::Done);
    assert_eq!(
        editor.update(store, &*table, [key], [(1, Text(b"2027"))]).unwrap(),
        Outcome::Declined
    );
}

#[test]
fn rows_take_no_more_pages_than_through_sql_whether_their_keys_ascend_or_not() {
    for (options, factor) in [("", 1), ("", 7919), ("WITHOUT ROWID", 1), ("WITHOUT ROWID", 7919)] {
        let ddl = format!("CREATE TABLE t (k INTEGER PRIMARY KEY, a) {options}");
        let (mut direct, by_sql) = (
            case(&ddl),
            case(&format!(
                "{ddl}; WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000)
             INSERT INTO t SELECT i * i * {factor} % 1000000007, zeroblob(100) FROM n"
            )),
        );
        for at in 1..=30_000 {
            let (key, cells) =
                ([Integer(at * at * factor % 1_000_000_007)], [(1, Blob(&[0; 100]))]);
            let outcome = direct.editor.upsert(&mut direct.store, &direct.table, key, cells);
            assert_eq!(outcome.unwrap(), Outcome::Done);
        }
        let [ours, theirs] = [direct, by_sql].map(|it| it.number("PRAGMA page_count"));
        assert!(ours * 100 <= theirs * 102, "{ours} and {theirs} for {options} {factor}");
    }
}

#[test]
fn encoded_rows_build_a_table_only_in_order_and_only_if_it_is_empty() {
    let mut case =
        case("CREATE TABLE t (k PRIMARY KEY, a DEFAULT 5, b AS (k * a) STORED) WITHOUT ROWID");
    let (store, table) = (&mut case.store, &case.table);
    let mut builder = Builder::new(store, table.tree()).unwrap();
    for key in 1..=2000 {
        let mut record = Vec::new();
        assert_eq!(table.encode([Integer(key)], [], &mut record), Outcome::Done);
        let entry = Entry { rowid: 0, record: &record };
        builder.push(store, entry).unwrap();
        assert!(matches!(builder.push(store, entry), Err(Error::Misuse(_))));
    }
    builder.finish(store).unwrap();
    assert!(matches!(Builder::new(store, table.tree()), Err(Error::Misuse(_))));
    assert_eq!(case.number("SELECT sum(b) FROM t"), 5 * 1000 * 2001);
}

/// Holds only the pages that were touched.
struct Sparse(File, BTreeMap<u32, Vec<u8>>);

const LARGE_PAGE: usize = 65536;

impl Pages for Sparse {
    fn page_size(&self) -> usize {
        LARGE_PAGE
    }

    fn read(&mut self, page: u32) -> Result<&[u8]> {
        Ok(self.write(page)?)
    }
}

impl PagesMut for Sparse {
    fn write(&mut self, page: u32) -> Result<&mut [u8]> {
        Ok(self.1.entry(page).or_insert_with(|| {
            let mut bytes = vec![0; LARGE_PAGE];
            self.0.read_at(&mut bytes, u64::from(page - 1) * LARGE_PAGE as u64).unwrap();
            bytes
        }))
    }

    fn fresh(&mut self, page: u32) -> Result<&mut [u8]> {
        self.write(page)
    }
}

#[test]
fn a_file_grows_past_the_lock_byte_without_using_its_page() {
    let Case { table, editor, path, .. } =
        &mut case("PRAGMA page_size = 65536; CREATE TABLE t (a)");
    let mut pages =
        Sparse(File::options().read(true).write(true).open(&path).unwrap(), BTreeMap::new());
    let lock_page = (LOCK_BYTE / LARGE_PAGE) as u32 + 1;
    pages.write(1).unwrap()[28..32].copy_from_slice(&(lock_page - 3).to_be_bytes());
    let blob = Vec::from_iter((0..6 * LARGE_PAGE).map(|at| (at % 251) as u8));
    assert_eq!(
        editor.upsert(&mut pages, &*table, [Integer(1)], [(0, Blob(&blob))]).unwrap(),
        Outcome::Done
    );
    assert_eq!(
        [-1, 0, 1].map(|it| pages.1.contains_key(&lock_page.wrapping_add_signed(it))),
        [true, false, true]
    );
    for (page, bytes) in &pages.1 {
        pages.0.write_all_at(bytes, u64::from(page - 1) * LARGE_PAGE as u64).unwrap();
    }
    assert!(connect(path).query_row("SELECT a FROM t", [], |row| row.get(0)) == Ok(blob));
}

#[test]
fn a_row_grows_and_shrinks_through_every_length_and_by_whole_pages() {
    for options in ["", "WITHOUT ROWID"] {
        let mut case = case(&format!(
            "PRAGMA page_size = 512; CREATE TABLE t (k INTEGER PRIMARY KEY, a) {options}"
        ));
        for len in (0..1100).flat_map(|len| [len, len + 508]) {
            let cells = [(1, Blob(&[7; 2000][..len]))];
            let outcome = case.editor.upsert(&mut case.store, &case.table, [Integer(1)], cells);
            assert_eq!(outcome.unwrap(), Outcome::Done);
            fs::write(&case.path, case.store.memory.bytes()).unwrap();
            let select = "SELECT a, integrity_check FROM t, pragma_integrity_check";
            let found = connect(&case.path).query_row(select, [], |row| row.try_into());
            assert_eq!(found, Ok((vec![7u8; len], "ok".to_owned())));
        }
    }
}
