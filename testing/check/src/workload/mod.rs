//! The SQL, built so that one query reveals exactly which transactions a node holds.
//!
//! A *stream* is one client's run of transactions on one node, one at a time. It ends at the first
//! transaction whose outcome is in doubt or whose origin is new, so all but its last are certainly one
//! origin's, in order. Every transaction writes these tables, in this order:
//!
//! | Table | Write | Shows |
//! |---|---|---|
//! | `opened` | Inserts (stream, id) | Which transactions a node holds |
//! | `contest` | Edits one of a few keys that all nodes fight over | The conflict rule |
//! | `once` | Inserts its id, updates any row and deletes the oldest | That a deleted row stays away |
//! | `large` | Rarely: replaces the table by thousands of rows | Wholeness across chunks |
//! | `closed` | Inserts (stream, id, id) | That the transaction is there to its end |
//!
//! One statement cannot write two tables, so a lone one puts both of its rows in `opened`: the last under
//! stream `-1 - stream`, which reads count as `closed`.
//!
//! Each schema change adds a column to `changes`, so that table's columns are the node's order of changes.
//! Some also insert their id into `migrated`, in the same transaction.

mod steps;
mod sweeps;
mod undos;

use std::hash::{DefaultHasher, Hash, Hasher};

use serde::Deserialize;
use serde_json::{Value, json};

pub use steps::Step;

use crate::{
    history::{ContestRow, Edit, Failure, Id, LARGE_PROBES, NEWEST, Route, Schema, Written},
    http::malformed,
};

/// The insert-once table stays near this size.
const ONCE_ROWS: u32 = 24;
/// Counting this far takes longer than a client may hold its node's writer.
const SLOW_COUNT: u32 = 300_000;
pub const TABLES: [&str; 7] = ["opened", "closed", "contest", "once", "large", "swept", "undone"];

pub struct Workload {
    /// Starts the name of everything that the run creates.
    pub prefix: String,
    pub large_rows: u32,
}

/// A write's id, and the token in its reply.
pub type Token = (Id, String);

pub struct Plan {
    pub stream: usize,
    pub id: Id,
    /// Made just before the first try, as the manual asks. A plan can wait long for that.
    pub idempotency_key: std::sync::OnceLock<String>,
    pub key: u32,
    pub edit: Edit,
    pub large: bool,
    pub slow: bool,
    pub route: Route,
    pub after: Option<Token>,
}

impl Plan {
    /// Whether the PostgreSQL wire gets it in PostgreSQL's dialect, which has no `REPLACE`.
    pub fn is_translated(&self) -> bool {
        !self.id.is_multiple_of(4) && !matches!(self.edit, Edit::Replace)
    }
}

/// The answer to [`Workload::probe`].
#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Probe {
    pub opened: Vec<Vec<Id>>,
    pub closed: Vec<Vec<Id>>,
    pub count: usize,
    pub contest: Vec<ContestRow>,
    pub once: Vec<Id>,
    pub large: Vec<(Id, u32)>,
    changes: Vec<Id>,
    definitions: String,
    migrated: Vec<Id>,
}

impl Probe {
    pub fn parse(text: &str) -> Result<Probe, Failure> {
        serde_json::from_str(text).map_err(malformed)
    }

    pub fn schema(&self) -> Schema {
        let (changes, rows) = (self.changes.clone(), self.migrated.clone());
        Schema { changes, hash: hash(&self.definitions), rows }
    }
}

/// A statement of a transaction in PostgreSQL's words.
fn in_postgres(sql: &str) -> String {
    match sql.strip_prefix("INSERT OR IGNORE ") {
        Some(rest) => format!("INSERT {rest} ON CONFLICT DO NOTHING"),
        None => sql
            .replace("ifnull(", "coalesce(")
            .replace("ON CONFLICT DO", "ON CONFLICT (k) DO")
            .replace(
                "randomblob(64)",
                "left(concat(gen_random_uuid(), gen_random_uuid()), 64)::bytea",
            ),
    }
}

pub fn hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Workload {
    pub fn schema(&self) -> Vec<String> {
        let tables = [
            "opened (stream INTEGER, id INTEGER, PRIMARY KEY (stream, id))",
            "closed (stream INTEGER, id INTEGER, echo INTEGER, PRIMARY KEY (stream, id))",
            "contest (k INTEGER PRIMARY KEY, a INTEGER, b INTEGER)",
            "once (id INTEGER PRIMARY KEY, stream INTEGER, touched INTEGER)",
            "large (id INTEGER, i INTEGER, filler BLOB, PRIMARY KEY (id, i))",
            "swept (k INTEGER PRIMARY KEY, word TEXT, sweep INTEGER, n INTEGER)",
            "undone (batch INTEGER, k INTEGER, word TEXT, note INTEGER, PRIMARY KEY (batch, k))",
            "changes (k INTEGER PRIMARY KEY)",
            "migrated (id INTEGER PRIMARY KEY)",
        ];
        tables.map(|table| format!("CREATE TABLE IF NOT EXISTS {}{table}", self.prefix)).into()
    }

    pub fn transaction(&self, plan: &Plan) -> Value {
        let (p, Plan { stream, id, key, .. }) = (&self.prefix, plan);
        let mut statements = vec![
            json!([format!("INSERT INTO {p}opened VALUES (?, ?)"), [stream, id]]),
            json!([
                format!("SELECT ifnull(a, 0), ifnull(b, 0) FROM {p}contest WHERE k = ?"),
                [key]
            ]),
            json!(format!(
                "DELETE FROM {p}once WHERE id IN \
                 (SELECT id FROM {p}once ORDER BY id DESC LIMIT 3 OFFSET {ONCE_ROWS}) RETURNING id"
            )),
            json!([
                format!(
                    "UPDATE {p}once SET touched = ?1 WHERE id = \
                     (SELECT id FROM {p}once ORDER BY id LIMIT 1 OFFSET ?1 % {ONCE_ROWS})"
                ),
                [id]
            ]),
            json!([format!("INSERT INTO {p}once (id, stream) VALUES (?, ?)"), [id, stream]]),
        ];
        if plan.slow {
            // Between the read and the edit, so that peers' edits of the row arrive meanwhile. It is a
            // write of no rows, because a read would let others overtake a query string.
            statements.push(json!(format!(
                "INSERT INTO {p}changes (k) SELECT 1 WHERE 0 > (WITH RECURSIVE s(i) AS \
                 (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < {SLOW_COUNT}) SELECT max(i) FROM s)"
            )));
        }
        statements.extend(self.edit(plan));
        if plan.large {
            statements.push(json!(format!("DELETE FROM {p}large")));
            statements.push(json!(format!(
                "WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < {}) \
                 INSERT INTO {p}large SELECT {id}, i, randomblob(64) FROM s",
                self.large_rows
            )));
        }
        // Names no columns, because schema changes keep renaming the last.
        statements
            .push(json!([format!("INSERT INTO {p}closed VALUES (?1, ?2, ?2)"), [stream, id]]));
        Value::Array(statements)
    }

    /// The same for the PostgreSQL wire: values in place, and the read marked to be checked at the commit.
    pub fn statements(&self, plan: &Plan) -> Vec<String> {
        let inline = |statement: &Value| {
            let mut sql =
                statement.as_str().or(statement[0].as_str()).unwrap_or_default().to_owned();
            for (number, value) in (1..).zip(statement[1].as_array().into_iter().flatten()) {
                let (numbered, value) = (format!("?{number}"), value.to_string());
                sql = match sql.contains(&numbered) {
                    true => sql.replace(&numbered, &value),
                    false => sql.replacen('?', &value, 1),
                };
            }
            let sql = if plan.is_translated() { in_postgres(&sql) } else { sql };
            if sql.starts_with("SELECT") { sql + " FOR UPDATE" } else { sql }
        };
        self.transaction(plan).as_array().into_iter().flatten().map(inline).collect()
    }

    pub fn lone_statement(&self, plan: &Plan) -> (String, [i64; 3]) {
        let (stream, id) = (plan.stream as i64, i64::from(plan.id));
        let sql = format!("INSERT INTO {}opened VALUES ($1, $3), ($2, $3)", self.prefix);
        (sql, [stream, -1 - stream, id])
    }

    fn edit(&self, plan: &Plan) -> Vec<Value> {
        let table = format!("{}contest", self.prefix);
        let bound = |sql: String| json!([sql, [plan.key, plan.id]]);
        let into = format!("INTO {table} (k, a, b) VALUES (?1, ?2, ?2)");
        let set = |cells: &str| bound(format!("UPDATE {table} SET {cells} WHERE k = ?1"));
        let delete = json!([format!("DELETE FROM {table} WHERE k = ?"), [plan.key]]);
        match plan.edit {
            Edit::InsertIfAbsent => vec![bound(format!("INSERT OR IGNORE {into}"))],
            Edit::SetA => vec![set("a = ?2")],
            Edit::SetB => vec![set("b = ?2")],
            Edit::SetBoth => vec![set("a = ?2, b = ?2")],
            Edit::UpsertA => vec![bound(format!("INSERT {into} ON CONFLICT DO UPDATE SET a = ?2"))],
            Edit::Replace => vec![bound(format!("INSERT OR REPLACE {into}"))],
            Edit::Delete => vec![delete],
            Edit::DeleteAndInsert => vec![delete, bound(format!("INSERT {into}"))],
            Edit::Nothing => Vec::new(),
        }
    }

    /// Understands the reply to [`transaction`](Self::transaction).
    pub fn written(reply: &Value) -> Result<Written, Failure> {
        let rows = |statement: usize| match &reply["results"][statement]["rows"] {
            Value::Null => Ok(Vec::new()),
            rows => Vec::<Vec<Id>>::deserialize(rows).map_err(malformed),
        };
        Ok(Written {
            token: reply["token"].as_str().ok_or_else(|| malformed("no token"))?.into(),
            found: rows(1)?.first().map(|row| (row[0], row[1])),
            deleted: rows(2)?.concat(),
        })
    }

    /// One statement, and so one snapshot, whose single cell is a [`Probe`].
    pub fn probe(&self, (first, last): (u32, u32), counted: usize) -> String {
        let p = &self.prefix;
        let newest = |ids: String| {
            format!(
                "json((SELECT json_group_array(json((SELECT json_group_array(id) FROM \
                 ({ids} ORDER BY id DESC LIMIT {NEWEST})))) FROM s))"
            )
        };
        let opened = newest(format!("SELECT id FROM {p}opened WHERE stream = s.n"));
        let closed = newest(format!(
            "SELECT id FROM {p}closed WHERE stream = s.n UNION ALL \
             SELECT id FROM {p}opened WHERE stream = -1 - s.n"
        ));
        let top = u64::from(self.large_rows.saturating_sub(1));
        let steps = u64::from(LARGE_PROBES) - 1;
        let probes: Vec<_> = (0..=steps).map(|step| (top * step / steps).to_string()).collect();
        let probes = probes.join(", ");
        format!(
            "WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s \
               WHERE n < (SELECT max(stream) FROM {p}opened) OR n < (SELECT max(stream) FROM {p}closed) \
               OR n < (SELECT -1 - min(stream) FROM {p}opened)), \
             l(n) AS (SELECT min(id) FROM {p}large UNION ALL \
               SELECT (SELECT min(id) FROM {p}large WHERE id > n) FROM l WHERE n IS NOT NULL) \
             SELECT json_object('opened', {opened}, 'closed', {closed}, \
             'count', (SELECT count(*) FROM {p}opened WHERE stream = {counted}), \
             'contest', json((SELECT json_group_array(json_array(k, ifnull(a, 0), ifnull(b, 0))) FROM {p}contest \
               WHERE k BETWEEN {first} AND {last})), \
             'once', json((SELECT json_group_array(id) FROM {p}once)), \
             'large', json((SELECT json_group_array(json_array(n, \
               (SELECT count(*) FROM {p}large WHERE id = n AND i IN ({probes})))) FROM l WHERE n IS NOT NULL)), \
             'changes', json((SELECT json_group_array(substr(name, 2) + 0) \
               FROM pragma_table_info('{p}changes') WHERE cid > 0)), \
             'migrated', json((SELECT json_group_array(id) FROM {p}migrated)), \
             'definitions', (SELECT group_concat(sql, ';' ORDER BY name) FROM sqlite_schema \
               WHERE name GLOB '{p}*'))"
        )
    }

    /// A transaction that deletes a row which never exists, and then runs a query.
    pub fn changing_nothing(&self, query: &str) -> Value {
        json!([format!("DELETE FROM {}contest WHERE k = -1", self.prefix), query])
    }

    /// Joins a row from the middle of each recent transaction to its last.
    pub fn live_query(&self) -> String {
        let p = &self.prefix;
        format!(
            "SELECT o.id, c.id AS closed FROM {p}once o \
             LEFT JOIN {p}closed c ON c.stream = o.stream AND c.id = o.id"
        )
    }

    /// The names that [`migration`](Self::migration) may act on, as JSON pairs of a kind and a name.
    pub fn objects(&self) -> String {
        let p = &self.prefix;
        format!(
            "SELECT json_group_array(json_array(kind, name)) FROM (\
             SELECT 'echo' AS kind, name FROM pragma_table_info('{p}closed') WHERE cid = 2 UNION ALL \
             SELECT 'column', name FROM pragma_table_info('{p}contest') WHERE cid > 2 UNION ALL \
             SELECT type, name FROM sqlite_schema WHERE name GLOB '{p}x*')"
        )
    }

    /// A change that signs `changes`, and alters something that is being written to.
    pub fn migration(
        &self,
        id: Id,
        objects: &[(String, String)],
        rng: &mut fastrand::Rng,
    ) -> Vec<String> {
        let p = &self.prefix;
        let kind = ["echo", "column", "index", "view", "table"][rng.usize(..5)];
        let existing = objects.iter().find(|object| object.0 == kind).map(|object| &object.1);
        let change = match (kind, existing) {
            ("echo", Some(name)) => {
                format!("ALTER TABLE {p}closed RENAME COLUMN {name} TO echo{id}")
            }
            ("column", Some(name)) => format!("ALTER TABLE {p}contest DROP COLUMN {name}"),
            ("table", Some(name)) if rng.bool() => format!("ALTER TABLE {name} RENAME TO {p}x{id}"),
            (kind, Some(name)) => format!("DROP {kind} {name}"),
            ("index", None) => format!("CREATE INDEX {p}x{id} ON {p}contest (b)"),
            ("view", None) => format!("CREATE VIEW {p}x{id} AS SELECT id FROM {p}once"),
            ("table", None) => format!("CREATE TABLE {p}x{id} (k TEXT PRIMARY KEY)"),
            (_, None) => format!("ALTER TABLE {p}contest ADD COLUMN x{id} INTEGER DEFAULT {id}"),
        };
        vec![self.signature(id), change]
    }

    pub fn migrated_row(&self, id: Id) -> String {
        format!("INSERT INTO {}migrated VALUES ({id})", self.prefix)
    }

    pub fn signature(&self, id: Id) -> String {
        format!("ALTER TABLE {}changes ADD COLUMN c{id} TEXT", self.prefix)
    }
}
