//! Two files with one random table. One takes random changes through the editor and the other through
//! SQL, and they must stay alike. The fuzz target `pages` runs this too.

pub mod change;
pub mod dice;
mod schema;
pub mod store;

use std::fs;
use std::path::{Path, PathBuf};

use meshrow_pages::{
    Builder, Cursor, Editor, Entry, Error, Found, Indexes, Kind, Outcome, Pages, PagesMut, Result,
    Sorting, Table, Tree, ValueRef, build_index, clear_tree, record,
};
use rusqlite::Connection;
use tempfile::TempDir;

use self::change::{Change, Op, Shape, query, texts};
use self::dice::{Dice, Value};
use self::schema::Schema;
use self::store::Store;

pub struct Twins<'a> {
    dice: Dice<'a>,
    schema: Schema,
    by_sql: Connection,
    dir: TempDir,
    editor: Editor,
    /// Each round has fewer changes.
    most_changes: usize,
    /// How many changes the editor has made, and how many it has left to SQL that SQL could make.
    pub made: usize,
    pub declined: usize,
}

pub fn connect(path: &Path) -> Connection {
    let conn = Connection::open(path).unwrap();
    conn.execute_batch(
        "PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA locking_mode = EXCLUSIVE",
    )
    .unwrap();
    conn
}

/// Each entry's rowid and record.
fn entries(pages: &mut impl Pages, tree: &Tree) -> Result<Vec<(i64, Vec<u8>)>> {
    let (mut cursor, mut all) = (Cursor::new(tree), Vec::new());
    cursor.first(pages)?;
    while let Some(entry) = cursor.entry(pages)? {
        all.push((entry.rowid, entry.record.to_vec()));
        cursor.next(pages)?;
    }
    Ok(all)
}

impl<'a> Twins<'a> {
    pub fn new(seed: u64, script: &'a [u8], most_changes: usize) -> Self {
        let (mut dice, dir) = (Dice::new(seed, script), tempfile::tempdir().unwrap());
        let page_size = dice.pick(&[512, 512, 512, 512, 1024, 2048, 2048, 4096, 65536]);
        let by_sql = connect(&dir.path().join("sql.db"));
        by_sql.set_prepared_statement_cache_capacity(200);
        let mut schemas = std::iter::repeat_with(|| Schema::new(&mut dice));
        let (schema, ddl) = schemas.find(|(_, ddl)| by_sql.execute_batch(ddl).is_ok()).unwrap();
        let editor = Editor::default();
        let twins = Self { dice, schema, by_sql, dir, editor, most_changes, made: 0, declined: 0 };
        connect(&twins.path())
            .execute_batch(&format!("PRAGMA page_size = {page_size}; {ddl}"))
            .unwrap();
        twins
    }

    /// Of the editor's file.
    pub fn path(&self) -> PathBuf {
        self.dir.path().join("direct.db")
    }

    /// A copy of the other, which no connection has locked.
    pub fn copy_of_sql_file(&self) -> PathBuf {
        let [file, copy] = ["sql.db", "copy.db"].map(|name| self.dir.path().join(name));
        fs::copy(file, &copy).map(|_| copy).unwrap()
    }

    fn index_names(&self) -> Vec<String> {
        texts::<1>(&self.by_sql, "SELECT name FROM sqlite_schema WHERE type = 'index'")
            .into_flattened()
    }

    fn sorting(&mut self) -> Sorting {
        Sorting { memory: self.dice.pick(&[5000, 1 << 20]), dir: self.dir.path().into() }
    }

    /// Changes the schema and then rows, and compares the files.
    pub fn round(&mut self) {
        let conn = connect(&self.path());
        for _ in 0..self.dice.below(4) {
            let ddl = self.schema.change(&mut self.dice);
            assert_eq!(change_schema(&conn, &ddl), change_schema(&self.by_sql, &ddl));
        }
        let (table, shape) = (Table::load(&conn, "t"), Shape::of(&conn));
        let table = match table {
            Err(why) if why.to_string().contains("no plain key") => return,
            table => table.unwrap(),
        };
        for change in self.changes(&shape, self.most_changes / 10).iter().filter(|it| it.has_key())
        {
            assert_eq!(change.run(&conn, &shape).ok(), change.run(&self.by_sql, &shape).ok());
        }
        drop(conn);

        let mut store = Store::open(&self.path());
        let (changes, indexes) = (self.changes(&shape, self.most_changes), self.set_indexes());
        self.run_out_of_room(store.clone(), &table, &changes);
        for window in changes.chunks(1 + self.dice.below(40)) {
            let keys = window.iter().map(|it| (&table, it.key.iter().map(Value::borrowed)));
            self.editor.warm(&store, keys);
            window.iter().for_each(|change| self.change_both(&mut store, &table, &shape, change));
        }
        self.editor.flush(&mut store).unwrap();
        if self.dice.one_in(6) {
            rebuild(&mut store, table.tree());
        }
        for name in self.index_names() {
            if indexes == Indexes::Never || self.dice.one_in(6) {
                self.build_index(&mut store, &table, &name);
            }
            self.check_seeks(&mut store, table.index(&name).unwrap());
        }
        self.check_seeks(&mut store, table.tree());
        fs::write(self.path(), store.memory.bytes()).unwrap();
        self.compare(&mut store, &table, &shape);
    }

    fn set_indexes(&mut self) -> Indexes {
        use Indexes::{Later, Never, Now};
        let indexes = self.dice.pick(&[Now, Now, Now, Later, Later, Later, Never]);
        self.editor.set_indexes(indexes);
        indexes
    }

    fn changes(&mut self, shape: &Shape, most: usize) -> Vec<Change> {
        use Op::{Delete, Update, Upsert};
        let (dice, mut keys) = (&mut self.dice, query(&self.by_sql, &shape.select_keys(), &[]));
        let mixes: [&[Op]; 6] = [
            &[Upsert],
            &[Upsert],
            &[Upsert, Update],
            &[Upsert, Update, Delete],
            &[Update],
            &[Delete],
        ];
        let mix = dice.pick(&mixes[..if keys.is_empty() { 4 } else { 6 }]);
        let len = dice.pick(&[1, 20, 100, 150, 600, 3000]) + dice.below(6);
        let change = |dice: &mut Dice<'_>, keys: &mut _| {
            let op = dice.pick(mix);
            Change::new(dice, shape, op, keys, len)
        };
        (0..dice.below(most)).map(|_| change(dice, &mut keys)).collect()
    }

    /// The same editor must then do right on the pages as they were.
    fn run_out_of_room(&mut self, mut store: Store, table: &Table, changes: &[Change]) {
        store.most_writes = self.dice.below(100);
        let edit = |change: &Change| change.edit(&mut self.editor, &mut store, table).map(drop);
        match changes.iter().rev().try_for_each(edit).and_then(|()| self.editor.flush(&mut store)) {
            Err(Error::Io(_)) => assert_eq!(store.writes, store.most_writes + 1),
            outcome => assert!(outcome.is_ok() && store.writes <= store.most_writes, "{outcome:?}"),
        }
        self.editor.discard();
    }

    fn change_both(&mut self, store: &mut Store, table: &Table, shape: &Shape, change: &Change) {
        let (writes, pending) = (store.writes, self.editor.pending_bytes());
        let outcome = change.edit(&mut self.editor, store, table).unwrap();
        assert!(
            outcome == Outcome::Done
                || (writes, pending) == (store.writes, self.editor.pending_bytes())
        );
        if outcome == Outcome::Declined {
            self.by_sql.execute_batch("BEGIN").unwrap();
            self.declined += usize::from(change.run(&self.by_sql, shape) == Ok(true));
            return self.by_sql.execute_batch("ROLLBACK").unwrap();
        }
        self.made += usize::from(outcome == Outcome::Done);
        assert_eq!(change.run(&self.by_sql, shape), Ok(outcome == Outcome::Done), "{change:?}");
        let found = match self.editor.get(store, table, change.key.iter().map(Value::borrowed)) {
            Ok(Found::Row(row)) => vec![Vec::from_iter(row.values().map(Value::of))],
            other => other.map(|_| Vec::new()).unwrap(),
        };
        let select = format!("{} {}", shape.select_rows(), shape.by_key());
        assert_eq!(found, query(&self.by_sql, &select, &change.key), "{change:?}");
    }

    fn build_index(&mut self, store: &mut Store, table: &Table, name: &str) {
        let writes = store.writes;
        if build_index(store, table, name, self.sorting()).unwrap() == Outcome::Declined {
            assert_eq!(store.writes, writes);
            fs::write(self.path(), store.memory.bytes()).unwrap();
            connect(&self.path()).execute_batch(&format!("REINDEX {name}")).unwrap();
            *store = Store::open(&self.path());
        }
    }

    /// Seeks keys, parts of keys and keys that are missing, and compares with a search of a list.
    fn check_seeks(&mut self, store: &mut Store, tree: &Tree) {
        let (all, mut cursor) = (entries(store, tree).unwrap(), Cursor::new(tree));
        let mut at = 0;
        for _ in 0..all.len().min(30) {
            let stride = self.dice.pick(&[3, all.len()]);
            at = (at + self.dice.below(stride)) % all.len();
            let (mut key, other) =
                (Vec::from_iter(record::values(&all[at].1)), self.dice.value("", 9));
            key.truncate(1 + self.dice.below(4));
            if self.dice.one_in(3) && !matches!(other.borrowed(), ValueRef::Real(it) if it.is_nan())
            {
                *key.last_mut().unwrap() = other.borrowed();
            }
            let (mut encoded, rowid) =
                (Vec::new(), all[at].0.saturating_add(self.dice.below(2) as i64));
            record::encode(key.iter().copied(), &mut encoded);
            let order = |entry: &(i64, Vec<u8>)| match tree.kind() {
                Kind::Rowid => entry.0.cmp(&rowid),
                Kind::Index => tree.compare(&entry.1, &encoded),
            };
            let key = if tree.kind() == Kind::Rowid { vec![ValueRef::Integer(rowid)] } else { key };
            let expected = all.get(all.partition_point(|entry| order(entry).is_lt()));
            assert_eq!(
                cursor.seek(store, &key).unwrap(),
                expected.is_some_and(|it| order(it).is_eq())
            );
            let expected = expected.map(|(rowid, record)| Entry { rowid: *rowid, record });
            assert_eq!(cursor.entry(store).unwrap(), expected);
        }
    }

    fn compare(&self, store: &mut Store, table: &Table, shape: &Shape) {
        let conn = connect(&self.path());
        assert_eq!(texts(&conn, "PRAGMA integrity_check"), [["ok"]]);
        let sorted = |mut rows: Vec<Vec<Value>>| (rows.sort(), rows).1;
        let stored = "SELECT group_concat(name) FROM pragma_table_xinfo('t') WHERE hidden != 2";
        let select = format!("SELECT {} FROM t", texts::<1>(&conn, stored)[0][0]);
        let [found, expected] = [&conn, &self.by_sql].map(|it| sorted(query(it, &select, &[])));
        assert!(found == expected);

        let row = |(rowid, record): &(i64, Vec<u8>)| {
            table.row(Entry { rowid: *rowid, record }).unwrap().values().map(Value::of).collect()
        };
        let scanned = entries(store, table.tree()).unwrap().iter().map(row).collect();
        assert!(sorted(scanned) == sorted(query(&conn, &shape.select_rows(), &[])));
    }

    /// Works on a damaged copy of the file, which may give errors, but must not panic or hang.
    pub fn damage(&mut self) {
        let conn = connect(&self.path());
        let (Ok(table), shape) = (Table::load(&conn, "t"), Shape::of(&conn)) else { return };
        let mut store = Store::open(&self.path());
        let (size, dice) = (store.page_size(), &mut self.dice);
        let len = store.memory.bytes().len() / size;
        for _ in 0..=dice.below(len.min(50)) {
            let (page, within) =
                (store.write(1 + dice.below(len) as u32).unwrap(), dice.pick(&[12, 40, size]));
            let (at, near) = (dice.below(within), dice.below(len + 1) as u8);
            page[at] = dice.pick(&[0, 1, 0x80, 0xff, near, page[at] ^ 1, page[at] ^ 8]);
        }
        self.set_indexes();
        let mut outcomes = Vec::new();
        for change in self.changes(&shape, self.most_changes) {
            self.editor.warm(&store, [(&table, change.key.iter().map(Value::borrowed))]);
            outcomes.push(change.edit(&mut self.editor, &mut store, &table).map(drop));
        }
        outcomes.push(self.editor.flush(&mut store));
        outcomes.push(entries(&mut store, table.tree()).map(drop));
        for name in self.index_names() {
            outcomes.push(build_index(&mut store, &table, &name, self.sorting()).map(drop));
        }
        outcomes.push(clear_tree(&mut store, table.tree().root));
        for outcome in outcomes {
            assert!(matches!(outcome, Ok(()) | Err(Error::Damaged { .. })), "{outcome:?}");
        }
    }
}

impl Drop for Twins<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let ddl = texts::<1>(&self.by_sql, "SELECT sql FROM sqlite_schema WHERE sql NOT NULL");
            eprintln!("{}", ddl.into_flattened().join(";\n"));
        }
    }
}

/// Says whether it could. A new virtual column may raise an error on rows that are there already.
fn change_schema(conn: &Connection, ddl: &str) -> bool {
    let read = |()| conn.prepare("SELECT * FROM t")?.query_map([], |_| Ok(()))?.collect();
    let outcome: rusqlite::Result<()> = conn.execute_batch(&format!("BEGIN; {ddl}")).and_then(read);
    conn.execute_batch(if outcome.is_ok() { "COMMIT" } else { "ROLLBACK" }).unwrap();
    outcome.is_ok()
}

fn rebuild(store: &mut Store, tree: &Tree) {
    let all = entries(store, tree).unwrap();
    clear_tree(store, tree.root).unwrap();
    let mut builder = Builder::new(store, tree).unwrap();
    for (rowid, record) in &all {
        builder.push(store, Entry { rowid: *rowid, record }).unwrap();
    }
    builder.finish(store).unwrap();
}
