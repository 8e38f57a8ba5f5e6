//! Times the editor and SQL at the same sorted changes, on files in memory, and checks that they agree.
//!
//!     cargo run --release -p meshrow-pages --example rates -- narrow
//!
//! Neither side has a log or checksums, so this is the cost of the B-trees alone.

use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use fastrand::Rng;
use meshrow_pages::ValueRef::{self, Integer, Text};
use meshrow_pages::{Cursor, Editor, Indexes, Memory, Outcome, Sorting, Table, build_index};
use rusqlite::{Connection, params_from_iter};

#[derive(Parser)]
struct Args {
    shape: Shape,
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 2048)]
    page_size: u32,
    #[arg(long, default_value_t = fastrand::u64(..))]
    seed: u64,
    /// Take each key down its tree by itself.
    #[arg(long)]
    cold: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Shape {
    /// Rows of about 100 bytes, with one index.
    Narrow,
    /// Rows of 0.5 to 1 KB, with four.
    Wide,
    /// Narrow rows with a generated column, a partial index and an expression index.
    Computed,
}

const STATEMENTS: [&str; 4] = [
    "REPLACE INTO t (k, seen, state, owner, note) VALUES (?, ?, ?, ?, ?)",
    "UPDATE t SET seen = ?2 WHERE k = ?1",
    "UPDATE t SET seen = ?2, state = ?3 WHERE k = ?1",
    "DELETE FROM t WHERE k = ?",
];
/// How many cells each statement takes, and their shares of the changes.
const CELLS: [usize; 4] = [4, 1, 2, 0];
const MIX: [usize; 10] = [0, 1, 1, 1, 1, 1, 1, 1, 2, 3];

fn schema(shape: Shape) -> String {
    let (columns, indexes): (_, &[_]) = match shape {
        Shape::Narrow => ("", &["(state, owner)"]),
        Shape::Wide => ("", &["(state, owner)", "(owner)", "(seen)", "(state DESC)"]),
        Shape::Computed => {
            (", twice AS (2 * state) STORED", &["(owner + state)", "(owner) WHERE state > 50"])
        }
    };
    let indexes =
        indexes.iter().enumerate().map(|(at, it)| format!("CREATE INDEX i{at} ON t {it};"));
    format!(
        "CREATE TABLE t (k TEXT PRIMARY KEY, seen INT, state INT, owner INT, note TEXT {columns})
         WITHOUT ROWID; {}",
        String::from_iter(indexes)
    )
}

struct Change {
    key: String,
    statement: usize,
    cells: [ValueRef<'static>; 4],
}

impl Change {
    fn new(rng: &mut Rng, shape: Shape, row: u64, statement: usize) -> Self {
        let note = &[b'n'; 1000][..rng.usize(if shape == Shape::Wide { 460..960 } else { 40..90 })];
        let [seen, state, owner] = [1 << 50, 100, 100_000].map(|end| Integer(rng.i64(0..end)));
        let key = format!("svc-{:016x}", Rng::with_seed(row).u64(..));
        Self { key, statement, cells: [seen, state, owner, Text(note)] }
    }

    fn key(&self) -> [ValueRef<'_>; 1] {
        [Text(self.key.as_bytes())]
    }

    fn cells(&self) -> impl Iterator<Item = ValueRef<'_>> {
        self.cells[..CELLS[self.statement]].iter().copied()
    }
}

fn sorted(changes: impl Iterator<Item = Change>) -> Vec<Change> {
    let mut changes = Vec::from_iter(changes);
    changes.sort_by(|a, b| a.key.cmp(&b.key));
    // So that the keys lie in order in memory too.
    changes.iter().map(|it| Change { key: it.key.clone(), ..*it }).collect()
}

fn timed(work: impl FnOnce()) -> Duration {
    let started = Instant::now();
    work();
    started.elapsed()
}

fn through_sql(conn: &Connection, changes: &[Change]) {
    let mut statements = STATEMENTS.map(|sql| conn.prepare_cached(sql).unwrap());
    conn.execute_batch("BEGIN").unwrap();
    for change in changes {
        let values = params_from_iter(change.key().into_iter().chain(change.cells()));
        statements[change.statement].execute(values).unwrap();
    }
    conn.execute_batch("COMMIT").unwrap();
}

struct Direct {
    editor: Editor,
    pages: Memory,
    table: Table,
    warms: bool,
}

impl Direct {
    fn apply(&mut self, changes: &[Change]) {
        let Self { editor, pages, table, .. } = self;
        for window in changes.chunks(32) {
            if self.warms {
                editor.warm(pages, window.iter().map(|change| (&*table, change.key())));
            }
            for change in window {
                let cells = (1..).zip(change.cells());
                let outcome = match change.statement {
                    0 => editor.upsert(pages, &*table, change.key(), cells),
                    3 => editor.delete(pages, &*table, change.key()),
                    _ => editor.update(pages, &*table, change.key(), cells),
                };
                assert_ne!(outcome.unwrap(), Outcome::Declined);
            }
        }
        editor.flush(pages).unwrap();
    }
}

fn report(what: &str, rows: usize, times: [Duration; 2]) {
    let [direct, sql] = times.map(|time| time.as_secs_f64() * 1e6 / rows as f64);
    println!("{what:14} {direct:5.2} µs a row, and {sql:5.2} through SQL");
}

fn main() {
    let Args { shape, rows, page_size, seed, cold } = Args::parse();
    let (rng, dir) = (&mut Rng::with_seed(seed), tempfile::tempdir().unwrap());
    let path = dir.path().join("direct.db");
    let [conn, file] = [Connection::open_in_memory(), Connection::open(&path)].map(Result::unwrap);
    let ddl =
        format!("PRAGMA page_size = {page_size}; PRAGMA journal_mode = OFF; {}", schema(shape));
    [&conn, &file].iter().try_for_each(|it| it.execute_batch(&ddl)).unwrap();
    let pages = Memory::new(std::fs::read(&path).unwrap()).unwrap();
    let table = Table::load(&file, "t").unwrap();
    let mut direct = Direct { editor: Editor::default(), pages, table, warms: !cold };
    direct.editor.set_indexes(Indexes::Later);

    let all = sorted((0..rows).map(|row| Change::new(rng, shape, row, 0)));
    report("load", all.len(), [timed(|| direct.apply(&all)), timed(|| through_sql(&conn, &all))]);
    for batch in [12, 300, 20_000] {
        let mut times = [Duration::ZERO; 2];
        for _ in 0..300_000 / batch {
            let changes = sorted((0..batch).map(|_| {
                // A tenth of the rows get over half of the changes.
                let (row, statement) = (rng.f64().powi(4) * rows as f64, MIX[rng.usize(..10)]);
                Change::new(rng, shape, row as u64, statement)
            }));
            times[0] += timed(|| direct.apply(&changes));
            times[1] += timed(|| through_sql(&conn, &changes));
        }
        report(&format!("{batch} at a time"), 300_000, times);
    }

    let Direct { pages, table, .. } = &mut direct;
    let (mut cursor, mut select) =
        (Cursor::new(table.tree()), conn.prepare("SELECT 1 FROM t WHERE k = ?").unwrap());
    let seek = || all.iter().for_each(|it| _ = cursor.seek(pages, &it.key()).unwrap());
    report(
        "seek in order",
        all.len(),
        [timed(seek), timed(|| all.iter().for_each(|it| _ = select.exists([&it.key]).unwrap()))],
    );
    let sorting = Sorting { memory: 48 << 20, dir: dir.path().into() };
    let build = || assert_eq!(build_index(pages, table, "i0", sorting).unwrap(), Outcome::Done);
    report("index", all.len(), [timed(build), timed(|| conn.execute_batch("REINDEX i0").unwrap())]);

    std::fs::write(&path, pages.bytes()).unwrap();
    let summary = |conn: &Connection| -> (String, u32) {
        let select = "SELECT count(*) || ' ' || sum(seen % 1009 * (state + owner + length(note))),
                      (SELECT page_count FROM pragma_page_count) FROM t";
        conn.query_row(select, [], |row| row.try_into()).unwrap()
    };
    let [ours, theirs] = [&Connection::open(&path).unwrap(), &conn].map(summary);
    assert_eq!(ours.0, theirs.0);
    println!("{} pages, and {} through SQL", ours.1, theirs.1);
}
