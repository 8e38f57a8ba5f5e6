//! The SQL of leases and sweeps, for one version of the schema.

use std::sync::Arc;
use std::time::SystemTime;

use meshrow_api::{ApiError, Statement, Value, WriteReply};
use meshrow_core::ids::MemberId;
use meshrow_core::lease::{LeaseId, Presence};
use meshrow_schema::leases::{LEASES, PRESENCE};
use meshrow_schema::{Catalog, Column, Table, quote};
use meshrow_store::{Caller, Collected, Line, Pin, Script, Step};
use tokio::sync::Notify;

use crate::{Node, ReadOptions, WriteOptions};

/// The most rows of one table in one of the janitor's transactions. Small writes wait behind it.
pub(super) const BATCH: u64 = 1000;

pub(super) struct Tables {
    /// That of the decree which made the schema.
    pub number: u64,
    version: u64,
    pub has_leases: bool,
    /// `meshrow_leases` itself.
    pub leases: Swept,
    pub leased: Vec<Swept>,
    pub expiring: Vec<Swept>,
}

/// A transaction's place among the node's writes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Turn {
    Usual,
    /// Before all clients' writes. It is for what readers see of leases, if no client can ask for that at will.
    First,
}

/// A table, and the column by which its rows end.
pub(super) struct Swept {
    pub id: u32,
    pub name: String,
    pub is_linearizable: bool,
    /// These four are SQL.
    table: String,
    column: String,
    key: String,
    /// With the collations that tell its rows apart, which need not be the columns' own.
    exact_key: String,
}

impl Tables {
    fn of(number: u64, catalog: &Catalog) -> Self {
        let with = |column: fn(&Table) -> Option<&Column>| {
            Vec::from_iter(catalog.tables.iter().filter_map(|it| Some(Swept::of(it, column(it)?))))
        };
        let [name, table, column, key, exact_key] =
            [LEASES, LEASES, "id", "id", "id"].map(String::from);
        Self {
            number,
            version: catalog.version,
            has_leases: catalog.has_leases(),
            leases: Swept { id: 0, name, is_linearizable: false, table, column, key, exact_key },
            leased: with(Table::lease_column),
            expiring: with(Table::deadline_column),
        }
    }

    /// Each table that names leases. That of the leases themselves is first, since it hides the rest.
    pub fn with_leases(&self) -> impl Iterator<Item = &Swept> {
        [&self.leases].into_iter().chain(&self.leased)
    }
}

impl Swept {
    fn of(table: &Table, column: &Column) -> Self {
        let key = table.key_columns().zip(&table.key);
        let key = key.map(|(it, part)| format!("{} COLLATE {}", quote(&it.name), part.collation));
        let (name, is_linearizable) = (table.name.clone(), table.is_linearizable());
        Self {
            id: table.id,
            table: quote(&name),
            name,
            is_linearizable,
            column: quote(&column.name),
            key: Vec::from_iter(table.key_columns().map(|it| quote(&it.name))).join(", "),
            exact_key: Vec::from_iter(key).join(", "),
        }
    }

    /// Deletes at `most` so many of the rows whose column passes the `test`, least first.
    fn delete(&self, test: &str, params: impl IntoIterator<Item = Value>, most: u64) -> Statement {
        let Self { table, column, key, exact_key, .. } = self;
        let some = format!(
            "SELECT {key} FROM {table} WHERE {column} {test} ORDER BY {column} LIMIT {most}"
        );
        // Without the outer query, or with the collations on the left, SQLite would scan the table for
        // the keys. Without the `+`, it might go through all the rows that pass.
        let sql = format!(
            "DELETE FROM {table} WHERE ({key}) IN (SELECT {exact_key} FROM ({some})) AND +{column} {test}"
        );
        Statement::new(sql, params)
    }

    /// Deletes rows of these leases.
    pub fn end(&self, ids: &[LeaseId], most: u64) -> Statement {
        let marks = Vec::from_iter((1..=ids.len()).map(|at| format!("?{at}"))).join(",");
        self.delete(&format!("IN ({marks})"), ids.iter().map(|id| id.to_string().into()), most)
    }

    /// Deletes rows of any of this member's leases.
    pub fn clear(&self, member: MemberId, most: u64) -> Statement {
        self.delete("BETWEEN ?1 AND ?2", bounds(member), most)
    }

    /// Deletes the oldest of the rows whose deadline is this time or earlier.
    pub fn expire(&self, passed: Value, most: u64) -> Statement {
        self.delete("<= ?1", [passed], most)
    }

    /// Gives the earliest deadline, the same in seconds, and its row's key.
    pub fn oldest(&self) -> Statement {
        let Self { table, column, key, .. } = self;
        let rows = format!("FROM {table} WHERE {column} NOT NULL ORDER BY {column} LIMIT 1");
        Statement::new(format!("SELECT {column}, unixepoch({column}), {key} {rows}"), [])
    }

    /// Gives one lease of every member that has a row here, skipping from one to the next.
    pub fn holders(&self) -> Statement {
        let Self { table, column, .. } = self;
        let least = format!("SELECT min(t.{column}) FROM main.{table} t");
        let next = format!("{least} WHERE t.{column} > substr(found.id, 1, 16) || '~'");
        let all = format!("{least} UNION ALL SELECT ({next}) FROM found WHERE id NOT NULL");
        let sql = format!("WITH RECURSIVE found (id) AS ({all}) SELECT id FROM found LIMIT 100000");
        Statement::new(sql, [])
    }

    /// Counts a lease's rows, up to `most`.
    pub fn count_of(&self, id: LeaseId, most: u64) -> Statement {
        let Self { table, column, .. } = self;
        let sql =
            format!("SELECT count(*) FROM (SELECT 1 FROM {table} WHERE {column} = ? LIMIT ?)");
        Statement::new(sql, [id.to_string().into(), Value::Integer(most.try_into().unwrap_or(-1))])
    }

    /// Gives this member's leases that have rows here, and are gone. A slow write can leave such rows.
    pub fn orphans(&self, member: MemberId) -> Statement {
        let Self { table, column, .. } = self;
        let sql = format!(
            "SELECT DISTINCT t.{column} FROM {table} t WHERE t.{column} BETWEEN ? AND ?
             AND NOT EXISTS (SELECT 1 FROM {LEASES} l WHERE l.id = t.{column})"
        );
        Statement::new(sql, bounds(member))
    }
}

fn bounds(member: MemberId) -> [Value; 2] {
    LeaseId::bounds(member).map(Value::from)
}

pub(super) fn grant(id: LeaseId, ttl: u64) -> Statement {
    let values = [id.to_string().into(), id.holder.to_string().into(), Value::Integer(ttl as i64)];
    Statement::new(format!("INSERT INTO {LEASES} VALUES (?, ?, ?)"), values)
}

pub(super) fn leases_of(member: MemberId) -> Statement {
    Statement::new(format!("SELECT id, ttl FROM {LEASES} WHERE id BETWEEN ? AND ?"), bounds(member))
}

pub(super) fn presences() -> Statement {
    Statement::new(format!("SELECT member, nonce FROM {PRESENCE}"), [])
}

pub(super) fn presence_of(member: MemberId) -> Statement {
    Statement::new(
        format!("SELECT 1 FROM {PRESENCE} WHERE member = ?"),
        [member.to_string().into()],
    )
}

/// Deletes all of a member's presence rows.
pub(super) fn absent(member: MemberId) -> Statement {
    Statement::new(format!("DELETE FROM {PRESENCE} WHERE member = ?"), [member.to_string().into()])
}

/// Gives a member a new presence row, if it has none.
pub(super) fn present(member: MemberId) -> Statement {
    let sql = format!(
        "INSERT INTO {PRESENCE} SELECT ?1, ?2 WHERE NOT EXISTS (SELECT 1 FROM {PRESENCE} WHERE member = ?1)"
    );
    Statement::new(sql, values(Presence { member, nonce: fastrand::u64(..) }))
}

pub(super) fn hide(row: Presence) -> Statement {
    Statement::new(format!("DELETE FROM {PRESENCE} WHERE member = ? AND nonce = ?"), values(row))
}

fn values(Presence { member, nonce }: Presence) -> [Value; 2] {
    [member.to_string().into(), format!("{nonce:016x}").into()]
}

pub(super) fn presence_in(row: &[Value]) -> Option<Presence> {
    let nonce = u64::from_str_radix(row[1].as_str()?, 16).ok()?;
    Some(Presence { member: row[0].as_str()?.parse().ok()?, nonce })
}

pub(super) fn lease_in(row: &[Value]) -> Option<LeaseId> {
    row[0].as_str()?.parse().ok()
}

impl Node {
    pub(super) async fn swept_tables(&self) -> Result<Arc<Tables>, ApiError> {
        let number = self.schema_edition();
        if let Some(known) = self.0.leases.tables.lock().clone().filter(|it| it.number == number) {
            return Ok(known);
        }
        let schema = self.schema().await?;
        let tables =
            Arc::new(crate::node::unblock(move || Ok(Tables::of(number, schema.catalog()))).await?);
        *self.0.leases.tables.lock() = Some(tables.clone());
        Ok(tables)
    }

    pub(super) async fn look_up(&self, query: Statement) -> Result<Vec<Vec<Value>>, ApiError> {
        let sink = |_| Collected::with_limit(usize::MAX);
        let options = ReadOptions { caller: Caller::janitor(), ..ReadOptions::default() };
        Ok(self.query(query, None, &options, sink).await?.rows)
    }

    /// Runs the node's own transaction. On another schema a name may mean a table whose rows do not
    /// end, so it is then a conflict.
    pub(super) async fn tend(
        &self,
        (tables, turn): (&Tables, Turn),
        statements: Vec<Statement>,
    ) -> Result<WriteReply, ApiError> {
        let caller = if turn == Turn::First { Caller::urgent_janitor() } else { Caller::janitor() };
        let pin = Pin::at(SystemTime::now());
        let line = |statement| {
            let (made_for, input, memo) = Default::default();
            let caller = caller.clone();
            Arc::new(Line { statement, made_for, caller, pin, input, copies: false, memo })
        };
        let script = Script {
            steps: Arc::new(vec![Step::on_version(tables.version, &caller)]),
            new: statements.into_iter().map(line).collect(),
            ..Script::default()
        };
        let options = WriteOptions { caller, strict: Some(false), ..WriteOptions::default() };
        self.commit(script, &options, &Notify::new()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_statement_reads_a_whole_table() {
        let ddl = "CREATE TABLE t (a TEXT, b INT, c, e TIMESTAMPTZ,
                l TEXT REFERENCES meshrow_leases ON DELETE CASCADE, PRIMARY KEY (a DESC, l, b, e))
            WITH (ttl_expiration_expression = 'e');
            CREATE TABLE u (e TIMESTAMP, a, PRIMARY KEY (e, a)) WITH (ttl_expiration_expression = 'e');
            CREATE TABLE v (a TEXT COLLATE NOCASE, e TIMESTAMP, PRIMARY KEY (a COLLATE BINARY, e))
            WITH (ttl_expiration_expression = 'e')";
        let (catalog, member) = (Catalog::from_ddl(&[ddl]).unwrap(), MemberId(1));
        let (tables, conn) =
            (Tables::of(0, &catalog), rusqlite::Connection::open_in_memory().unwrap());
        catalog.statements().for_each(|sql| conn.execute_batch(sql).unwrap());
        let id = LeaseId { holder: member, nonce: 1 };
        let of_leases = |it: &Swept| {
            [it.end(&[id], 9), it.end(&[id, id], 9), it.clear(member, 9), it.holders()]
        };
        let mut all = Vec::from_iter(tables.with_leases().flat_map(of_leases));
        all.extend(tables.expiring.iter().flat_map(|it| [it.oldest(), it.expire(Value::Null, 9)]));
        all.extend([
            tables.leased[0].orphans(member),
            tables.leased[0].count_of(id, 9),
            leases_of(member),
        ]);
        for Statement { sql, .. } in all {
            let mut plan = conn.prepare(&format!("EXPLAIN QUERY PLAN {sql}")).unwrap();
            let steps = plan.raw_query().mapped(|row| row.get::<_, String>(3));
            for step in steps.map(Result::unwrap) {
                let scanned = step.strip_prefix("SCAN ").and_then(|it| it.split(' ').next());
                let stops_at_once = sql.ends_with("LIMIT 1");
                let is_table = scanned.is_some_and(|it| catalog.table(it).is_some());
                assert!(
                    (!is_table || stops_at_once) && !step.contains("ORDER BY"),
                    "{sql}: {step}"
                );
            }
        }
    }
}
