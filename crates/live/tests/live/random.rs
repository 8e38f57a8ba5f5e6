//! Random queries and writes, over tables whose keys, types and collations differ.

use fastrand::Rng;
use meshrow_api::{Statement, Value};

pub const SCHEMA: &str = "
    CREATE TABLE a (id INTEGER PRIMARY KEY, b_id INTEGER, tag TEXT COLLATE NOCASE, n);
    CREATE INDEX a_by_b ON a (b_id);
    CREATE TABLE b (id INTEGER PRIMARY KEY, tag TEXT, n INTEGER, b_id INTEGER AS (n % 3));
    CREATE TABLE c (b_id INTEGER, tag TEXT COLLATE NOCASE, n REAL, id TEXT, PRIMARY KEY (b_id, tag));
    CREATE TABLE d (id PRIMARY KEY, b_id TEXT, tag TEXT COLLATE RTRIM, n);
    CREATE VIEW v AS SELECT a.id, a.b_id, b.tag, b.n FROM a JOIN b USING (id)";

pub const TABLES: &[&str] = &["a", "b", "c", "d"];
pub const COLUMNS: &[&str] = &["id", "id", "b_id", "b_id", "tag", "n"];

pub struct Random(pub Rng);

impl Random {
    pub fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices[self.0.usize(..choices.len())]
    }

    fn value(&mut self, column: &str) -> Value {
        match (column, self.0.u8(..12)) {
            (_, 0) => Value::Null,
            (_, 1) => self.0.i64(..).rem_euclid(4).to_string().into(),
            (_, 2) => (self.0.u8(..4) as f64).into(),
            ("tag", _) => self.pick(&["x", "X", "x ", "y", "1"]).into(),
            _ => self.0.i64(0..4).into(),
        }
    }

    pub fn literal(&mut self, column: &str) -> String {
        match self.value(column) {
            Value::Text(text) => format!("'{text}'"),
            other => other.to_string(),
        }
    }

    pub fn write(&mut self) -> Statement {
        let (table, column) = (self.pick(TABLES), self.pick(COLUMNS));
        let filter = format!("{column} = {}", self.literal(column));
        let sql = match self.0.u8(..8) {
            0 => format!("DELETE FROM {table} WHERE {filter}"),
            1..=3 => {
                let set = self.pick(COLUMNS);
                format!(
                    "UPDATE OR REPLACE {table} SET {set} = {} WHERE {filter}",
                    self.literal(set)
                )
            }
            _ => {
                let columns = &["id", "tag", "n", "b_id"][..if table == "b" { 3 } else { 4 }];
                let values: Vec<_> = columns.iter().map(|column| self.literal(column)).collect();
                format!(
                    "REPLACE INTO {table} ({}) VALUES ({})",
                    columns.join(", "),
                    values.join(", ")
                )
            }
        };
        sql.into()
    }

    pub fn query(&mut self) -> Statement {
        let mut params = Vec::new();
        let sources = self.0.usize(1..=3);
        let from = self.from(sources, &mut params);
        let terms: Vec<_> =
            (0..self.0.usize(..3)).map(|_| self.term(sources, &mut params)).collect();
        let filter =
            if terms.is_empty() { "".into() } else { format!("WHERE {}", terms.join(" AND ")) };
        let (x, y) = (self.column(sources), self.column(sources));
        let sql = match self.0.u8(..16) {
            0 => format!("SELECT count(*), total({x}) {from} {filter}"),
            1 => format!(
                "SELECT quote({x}), count({y}) {from} {filter} GROUP BY 1 HAVING count(*) < 4"
            ),
            2 => format!("SELECT DISTINCT quote({x}) {from} {filter}"),
            3 => format!("SELECT quote({x}), quote({y}) {from} {filter} ORDER BY 1, 2 LIMIT 3"),
            4 => format!("SELECT {x}, count(*) OVER (PARTITION BY {y}) {from} {filter}"),
            5 => {
                format!("SELECT {x} {from} {filter} UNION ALL SELECT n FROM {}", self.pick(TABLES))
            }
            6 => format!("WITH w AS (SELECT {x} AS x {from} {filter}) SELECT * FROM w; -- done"),
            7 => format!("SELECT {x} IS DISTINCT FROM {y} {from} {filter} ORDER BY {y} DESC;"),
            8..=10 => format!("SELECT {x}, {y} {from} {filter}"),
            _ => format!("SELECT * {from} {filter}"),
        };
        Statement::new(sql, params)
    }

    fn column(&mut self, sources: usize) -> String {
        format!("t{}.{}", self.0.usize(..sources), self.pick(COLUMNS))
    }

    fn from(&mut self, sources: usize, params: &mut Vec<Value>) -> String {
        let first = if self.0.u8(..12) == 0 { "v" } else { self.pick(TABLES) };
        let mut from = format!("FROM {first} t0");
        for own in 1..sources {
            let join = match self.0.u8(..12) {
                0 if own == 1 => self.pick(&["RIGHT JOIN", "FULL JOIN"]),
                0..=5 => "LEFT JOIN",
                _ => self.pick(&["JOIN", "INNER JOIN", ","]),
            };
            from += &format!(" {join} {} AS t{own}", self.pick(TABLES));
            let (column, other) = (self.pick(COLUMNS), self.column(own));
            from += &match self.0.u8(..8) {
                // SQLite finds `*` ambiguous after a third table.
                0 if sources == 2 => format!(" USING ({column})"),
                1 => format!(" ON {other} = t{own}.{column} AND {}", self.term(own + 1, params)),
                2 => format!(" ON {}", self.term(own + 1, params)),
                3..=5 => format!(" ON t{own}.{column} = t{}.{column}", self.0.usize(..own)),
                _ => format!(" ON t{own}.{column} = {other}"),
            };
        }
        from
    }

    fn term(&mut self, sources: usize, params: &mut Vec<Value>) -> String {
        let (x, y) = (self.column(sources), self.column(sources));
        let name = &x[3..];
        let (p, q) = (self.literal(name), self.literal(name));
        match self.0.u8(..24) {
            0 => format!("{x} IS NULL"),
            1 => format!("{x} > {p}"),
            2 => format!("{x} = {p} OR {y} = {q}"),
            3 => format!("({x} = {p} AND {y} = {q})"),
            4 => format!("{y} BETWEEN 0 AND {x} = {p}"),
            5 => format!("CASE WHEN 1 AND {x} = {p} AND 1 THEN 0 ELSE 1 END"),
            6 => format!("NOT {x} = {p}"),
            7 => format!("{x} = {p} COLLATE NOCASE"),
            8 => format!("{x} IN (SELECT b_id FROM {})", self.pick(TABLES)),
            9 => format!("NOT EXISTS (SELECT 1 FROM {} s WHERE s.id = {x})", self.pick(TABLES)),
            10 | 11 => format!("{x} IN ({p}, {q})"),
            12 | 13 => format!("{x} = {y}"),
            14 => format!("{p} == {x}"),
            15..=18 => {
                params.push(self.value(name));
                format!("{x} = ?")
            }
            _ => format!("{x} = {p}"),
        }
    }
}
