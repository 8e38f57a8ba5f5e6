//! The tables, and the statements that are drawn for them.

use std::ops::Range;

use fastrand::Rng;
use meshrow_model::{Statement, Value};

/// Only peers' racing writes name `note`, and only schema changes name a `spare`.
pub const DDL: &str = "
    CREATE TABLE items (k INTEGER PRIMARY KEY, spare1 DEFAULT 1, spare2 DEFAULT 2, a, spare3 DEFAULT 3, b, note, g AS (a + 1)) WITHOUT ROWID;
    CREATE INDEX by_a ON items (a);
    CREATE TABLE tags (x TEXT COLLATE NOCASE, k INTEGER, a CHECK (a < 40), PRIMARY KEY (x, k)) WITHOUT ROWID;
    CREATE TABLE audit (k INTEGER PRIMARY KEY, what) WITHOUT ROWID;
    CREATE TABLE counters (name TEXT PRIMARY KEY, n INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE checks (host TEXT PRIMARY KEY, last TEXT, history TEXT DEFAULT '[]') WITHOUT ROWID;
    CREATE TABLE nodes (name TEXT PRIMARY KEY, ref TEXT, load REAL, boot INTEGER) WITHOUT ROWID;
    CREATE TABLE facts (name TEXT PRIMARY KEY, value TEXT, at TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP) WITHOUT ROWID;
    CREATE TABLE jobs (k INTEGER PRIMARY KEY, state, extra0) WITHOUT ROWID;
    CREATE TABLE done (k INTEGER PRIMARY KEY, state, extra0) WITHOUT ROWID;
    CREATE VIEW tagged AS SELECT k, x FROM (SELECT k FROM items) JOIN tags USING (k)";

/// They give all that the tables hold, but for the time.
pub const CONTENTS: [&str; 9] = [
    "SELECT * FROM items ORDER BY k",
    "SELECT * FROM tags ORDER BY x, k",
    "SELECT * FROM audit ORDER BY k",
    "SELECT * FROM counters ORDER BY name",
    "SELECT * FROM checks ORDER BY host",
    "SELECT * FROM nodes ORDER BY name",
    "SELECT name, value, at NOT NULL FROM facts ORDER BY name",
    "SELECT * FROM jobs ORDER BY k",
    "SELECT * FROM done ORDER BY k",
];

/// It may run again, when the others have emptied the tables.
pub const FILL: [&str; 5] = [
    "WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT i + 1 FROM n LIMIT 10)
     INSERT OR IGNORE INTO items (k, a, b) SELECT i, i * 7 % 10, i % 3 FROM n",
    "REPLACE INTO tags VALUES ('p', 1, 3), ('P', 2, 2), ('q', 2, 0), ('Q', 6, 5)",
    "INSERT OR IGNORE INTO checks (host, last) VALUES ('h0', '{\"status\":1}'), ('h1', '{}')",
    "REPLACE INTO nodes VALUES ('a', '5', 0.5, 1799452800123456789), ('b', '70', 2.0, 443), ('c', '100', 1.5, 7)",
    "INSERT OR IGNORE INTO jobs (k, state) VALUES (0, 1), (2, 3), (3, 8), (5, 2), (6, 6), (8, 0)",
];

/// So large a value makes a statement too slow for the writer on any machine.
pub const SLOW: &str = "length(zeroblob(2000000))";

const COUNT: &str = "INSERT INTO counters VALUES ('all', 1) ON CONFLICT DO UPDATE SET n = n + 1";

/// Each `#` becomes a digit, `$` a longer number, and `?` has a digit as its parameter. A `~` may make what
/// follows slow. The statements of one group meet the same rows.
const GROUPS: &[&[&str]] = &[
    &[
        "UPDATE items SET a = ~a + # WHERE k = #",
        "UPDATE items SET a = a + ? WHERE k = ?",
        "UPDATE items SET b = ? WHERE k = ?",
        "UPDATE items SET a = (~a * 2 + #) % 50",
        "UPDATE items SET a = ~a + 1 WHERE k > ? -- why",
        "DELETE FROM items WHERE ~a % 5 = #",
    ],
    &[
        "UPDATE items SET a = ~a + 1 WHERE k < #",
        "UPDATE items SET b = ~#",
        "UPDATE OR IGNORE main.items AS it SET b = ~it.g WHERE a > # OR k = #",
        "UPDATE items SET b = printf('%.300c', 'x') WHERE ~a > #",
        "UPDATE items SET b = ~(SELECT count(*) FROM tags WHERE tags.k = items.k)",
        "UPDATE items SET a = ~a - (SELECT min(a) FROM items)",
        "UPDATE items SET b = tags.a FROM tags WHERE tags.k = items.k AND x = 'p'",
        "UPDATE items SET b = # WHERE k = # RETURNING g",
        "DELETE FROM items WHERE k = ?",
        "DELETE FROM items WHERE ~a < #",
        "DELETE FROM items WHERE ~k > # AND k NOT IN (SELECT k FROM tags)",
        "INSERT INTO items (k, a, b) VALUES (~1#, #, #)",
        "INSERT OR IGNORE INTO items (k, a) VALUES (~#, #), (#, #), (#, #)",
        "REPLACE INTO items (k, a, b) VALUES (?, ?, ?)",
        "REPLACE INTO items (k, a) SELECT ~9 - k, # FROM items WHERE k < #",
        "INSERT INTO items (k, a) VALUES (?, ?) ON CONFLICT DO UPDATE SET a = a + excluded.a",
        "INSERT INTO items (k, b) VALUES (~#, #) ON CONFLICT DO UPDATE SET b = excluded.b WHERE a > #",
        "SELECT ~total(a), count(b) FROM items",
    ],
    &[
        "UPDATE tags SET a = ~a * 2 + #",
        "UPDATE tags SET a = ~a + 1 WHERE x = 'Q'",
        "UPDATE tags SET x = upper(x) WHERE ~k = #",
        "UPDATE OR REPLACE tags SET k = ~# WHERE x = 'p' AND k = #",
        "DELETE FROM tags WHERE ~k = #",
        "INSERT INTO tags VALUES ('P', ~#, #) ON CONFLICT DO NOTHING",
        "INSERT INTO tags VALUES ('q', ?, ?)",
        "REPLACE INTO tags SELECT 'r', k, ~# FROM items WHERE a > #",
        "SELECT ~count(*) FROM tagged",
        "UPDATE counters SET n = ~n + (SELECT count(*) FROM tags) WHERE name = 'all'",
    ],
    &[
        "INSERT INTO audit SELECT ~$, total(a) FROM items",
        "INSERT INTO audit VALUES (~$, 'first'), ($, 'second')",
        "INSERT INTO audit SELECT 1000 + $ / 100 + coalesce(max(n), 0), 'counted' FROM counters",
        "INSERT INTO audit SELECT $ + coalesce(max(n), 0), max(n) FROM counters",
    ],
    &[
        "REPLACE INTO audit SELECT CAST(ref AS INTEGER) AS id, name FROM nodes WHERE id > '#0'",
        "REPLACE INTO audit SELECT ref AS id, # FROM nodes WHERE id = 70",
        "REPLACE INTO audit SELECT ref + 0 AS id, name COLLATE NOCASE AS n FROM nodes WHERE n = 'A'",
        "REPLACE INTO audit SELECT ref, load FROM nodes UNION SELECT ref || #, boot FROM nodes",
        "REPLACE INTO audit SELECT x AS id, count(*) FROM (SELECT '1e1' COLLATE NOCASE AS x UNION ALL SELECT '1E1') GROUP BY 1",
        "DELETE FROM audit WHERE ~k % 10 < #",
        "REPLACE INTO facts (name, value) SELECT name, load FROM nodes UNION ALL SELECT name || #, boot FROM nodes",
        "INSERT INTO facts (name, value) SELECT '$', load FROM nodes WHERE name = 'a' UNION SELECT '$', 44#",
        "INSERT INTO facts (name, value) SELECT '$', 9007199254740993 EXCEPT SELECT name, load FROM nodes",
        "INSERT INTO facts (name, value) VALUES ('$', CAST(# AS REAL)), ('$', #)",
        "UPDATE nodes SET boot = ~boot + ? WHERE load < #",
    ],
    &[
        "INSERT INTO checks VALUES ('h' || (? % 2), json_object('status', ?), '[]') ON CONFLICT (host)
         DO UPDATE SET last = excluded.last, history = json_insert(history, '$[#]', excluded.last)",
        "INSERT INTO checks VALUES ('h1', json_array(?), '[]')
         ON CONFLICT DO UPDATE SET history = json_array(excluded.last)",
        "UPDATE checks SET last = json_object('seen', ~coalesce(last ->> 'status', #))",
        "UPDATE checks SET last = json_object('status', ?) WHERE host = 'h0'",
        "DELETE FROM checks WHERE ~(last ->> 'status') = #",
    ],
];

/// The tables of these get new columns, and `@` becomes the newest.
const JOBS: &[&str] = &[
    "REPLACE INTO done SELECT * FROM jobs WHERE ~k < #",
    "REPLACE INTO done SELECT * FROM jobs WHERE ~k > #",
    "DELETE FROM jobs WHERE ~state < #",
    "UPDATE jobs SET state = ~state + 1 WHERE state < #",
    "UPDATE jobs SET state = # WHERE k < #",
    "UPDATE jobs SET @ = $ WHERE state > #",
    "UPDATE jobs SET @ = $ WHERE k < #",
    "INSERT OR IGNORE INTO jobs (k, state) VALUES (~#, #), (#, #), (#, #), (#, #)",
    "INSERT INTO jobs (k, state) VALUES (~#, #)",
];

/// Draws the transactions of one episode.
pub struct Drawer {
    /// Most statements are of this group, so that they meet.
    favourite: &'static [&'static str],
    /// Whether most transactions end by counting themselves.
    counts: bool,
    /// The number of the newest column of `jobs`.
    pub extra: u32,
}

impl Drawer {
    pub fn new(rng: &mut Rng) -> Self {
        Self { favourite: rng.choice(GROUPS).unwrap(), counts: rng.u8(..3) > 0, extra: 0 }
    }

    /// Goes on to the next episode. A crowded one is often about `jobs`.
    pub fn renew(&mut self, rng: &mut Rng, is_crowded: bool) {
        *self = Self { extra: self.extra, ..Self::new(rng) };
        if is_crowded {
            self.favourite = if rng.bool() { JOBS } else { self.favourite };
            self.counts &= rng.bool();
        }
    }

    /// A transaction with a count of statements in this range, of which one in `slow_one_in` is slow.
    pub fn transaction(
        &self,
        rng: &mut Rng,
        counts: Range<usize>,
        slow_one_in: u8,
    ) -> Vec<Statement> {
        let mut all = Vec::new();
        for _ in 0..rng.usize(counts) {
            let group = if rng.u8(..5) == 0 { rng.choice(GROUPS).unwrap() } else { self.favourite };
            let (form, is_slow) = (rng.choice(group).unwrap(), rng.u8(..slow_one_in) == 0);
            all.push(statement(rng, &form.replace('@', &format!("extra{}", self.extra)), is_slow));
        }
        // A job often does its heavy work first.
        if rng.bool() {
            all.sort_by_key(|it| !it.sql.contains(SLOW));
        }
        all.extend((self.counts && rng.u8(..5) > 0).then(|| COUNT.into()));
        all
    }
}

pub fn statement(rng: &mut Rng, form: &str, is_slow: bool) -> Statement {
    let (mut sql, mut params) = (String::new(), Vec::new());
    for (at, letter) in form.char_indices() {
        let is_in_path = form[at..].starts_with("$[") || form[..at].ends_with("$[");
        match letter {
            '#' if !is_in_path => sql += &rng.u8(..10).to_string(),
            '$' if !is_in_path => sql += &rng.u32(1000..100_000).to_string(),
            '~' if is_slow => sql += &format!("0 * {SLOW} + "),
            '~' => {}
            _ => sql.push(letter),
        }
        params.extend((letter == '?').then(|| Value::Integer(rng.i64(0..10))));
    }
    Statement::new(sql, params)
}
