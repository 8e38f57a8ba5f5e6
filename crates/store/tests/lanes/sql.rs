//! The tables, and random statements on them. Keys and values are long, so that a few hundred rows make deep trees.

use fastrand::Rng;

pub const SCHEMA: &str = "
    CREATE TABLE deep (k TEXT PRIMARY KEY, i INTEGER, a CHECK (a IS NOT 'no'), b NUMBER, pad TEXT,
                       head AS (upper(substr(pad, 1, 9))) STORED);
    CREATE INDEX deep_by_a ON deep (a);
    CREATE INDEX deep_by_pad ON deep (pad COLLATE NOCASE, head) WHERE i % 3 > 0;
    CREATE TABLE pairs (j INTEGER, k TEXT COLLATE NOCASE, i INTEGER, a, b NUMBER, pad TEXT,
                        PRIMARY KEY (j DESC, k));
    CREATE INDEX pairs_by_size ON pairs (length(pad) % 7, a DESC);
    CREATE TABLE contested (k TEXT PRIMARY KEY, i INTEGER, a, b NUMBER, pad TEXT);
    CREATE INDEX contested_by_b ON contested (b)";

/// One node writes the first two, so plain SQLite can follow it. Several write the last.
pub const TABLES: [&str; 3] = ["deep", "pairs", "contested"];

/// They are made in order.
pub const MIGRATIONS: [&str; 4] = [
    "ALTER TABLE deep DROP COLUMN b; ALTER TABLE deep ADD COLUMN b NUMBER DEFAULT 7",
    "CREATE INDEX deep_by_b ON deep (b, i); DROP INDEX pairs_by_size",
    "ALTER TABLE pairs RENAME a TO was_a; ALTER TABLE pairs ADD COLUMN a DEFAULT 'new'",
    "ALTER TABLE contested DROP COLUMN a; ALTER TABLE contested ADD COLUMN a",
];

/// It takes the whole batch with it, which is then done again.
pub const FAILING: &str = "INSERT OR ROLLBACK INTO deep (k, a) VALUES ('', 'no')";

/// How one history's rows look.
pub struct Shape {
    /// The key of row `i`.
    key: &'static str,
    rows: u32,
}

impl Shape {
    pub fn new(rng: &mut Rng) -> Self {
        let keys = [
            "printf('k%04d', i)",
            "printf('k%04d%.*c', i, 1 + i % 5 * 90, 'x')",
            "printf('k%04d%.*c', i * 37 % 1000, 330, 'x')",
            // These differ only in their overflow pages.
            "printf('%.*c%04d', 520, 'k', i)",
        ];
        Self { key: keys[rng.usize(..keys.len())], rows: [40, 150, 300][rng.usize(..3)] }
    }

    pub fn fill(&self, rng: &mut Rng, table: &str) -> String {
        self.insert(rng, table, (0, self.rows, 3))
    }

    fn insert(&self, rng: &mut Rng, table: &str, (first, end, step): (u32, u32, u32)) -> String {
        let (a, b, pad) = (value(rng), value(rng), pad(rng));
        let (columns, key) = match table {
            "pairs" => {
                ("j, k", format!("i / 50, {}({})", ["lower", "upper"][rng.usize(..2)], self.key))
            }
            _ => ("k", self.key.into()),
        };
        let (how, then) = match rng.u8(..3) {
            0 => ("OR REPLACE", ""),
            1 => ("OR IGNORE", ""),
            _ => ("", "ON CONFLICT DO UPDATE SET a = excluded.a"),
        };
        format!(
            "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + {step} FROM n WHERE i + {step} < {end})
             INSERT {how} INTO {table} ({columns}, i, a, b, pad) SELECT {key}, i, {a}, {b}, {pad} FROM n WHERE true {then}"
        )
    }

    /// Most change up to ten rows, and some a few subtrees' worth.
    pub fn statement(&self, rng: &mut Rng, table: &str) -> String {
        let count = if rng.u8(..8) == 0 { rng.u32(1..self.rows) } else { rng.u32(1..=10) };
        let first = if rng.bool() { rng.u32(..10) } else { rng.u32(..self.rows) };
        let (end, update) = (first + count, format!("UPDATE {table} SET"));
        let rows = format!("WHERE i >= {first} AND i < {end}");
        match rng.u8(..10) {
            0..3 => self.insert(rng, table, (first, end, 1)),
            3..5 => format!("DELETE FROM {table} {rows}"),
            5 => format!("{update} a = {} {rows}", value(rng)),
            6 => format!("{update} b = {} {rows}", value(rng)),
            7 if table == "pairs" => format!("{update} k = upper(k) {rows}"),
            7 => format!("{update} pad = upper(pad) {rows}"),
            _ => format!("{update} a = {}, pad = {} {rows}", value(rng), pad(rng)),
        }
    }
}

/// The editor leaves `'1e'` in a numeric column to SQL.
fn value(rng: &mut Rng) -> String {
    let number = rng.u16(..);
    match rng.u8(..6) {
        0 => "NULL".into(),
        1 => format!("iif(i % 4, {number}, '1e')"),
        2 => format!("{number}.5"),
        _ => format!("(i * 7 + {number}) % 50"),
    }
}

fn pad(rng: &mut Rng) -> String {
    let most = [1, 60, 400, 400, 3000][rng.usize(..5)];
    format!("printf('p%d%.*c', i * {} % 97, 1 + i * 131 % {most}, 'p')", rng.u8(..))
}
