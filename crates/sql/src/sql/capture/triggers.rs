//! The temporary triggers that report changed rows.
//!
//! Making one takes time in the number that exist, and so does compiling any write. So on each
//! connection a table gets its triggers only when a client's statement first writes to it, and may
//! lose them to newer ones.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_core::rows::{Op, TableId};
use meshrow_schema::{RESERVED_PREFIX, quote};
use rusqlite::Connection;

use super::{EVENTS, FUNCTION};
use crate::Result;
use crate::rows::layout::Layout;

/// A function takes fewer arguments than a table has columns, so a wide row takes several calls.
const VALUES_PER_CALL: usize = 120;
/// The tables that keep theirs. With more in use, few statements stay compiled anyway.
const MAX_TABLES: usize = 256;

/// Those of one connection.
pub struct Triggers {
    /// Starts their names. Random, because SQLite reports a client's common table expression just as
    /// it reports a trigger of that name.
    pub prefix: String,
    /// By name, in lower case.
    layouts: HashMap<String, Arc<Layout>>,
    /// The tables whose triggers no rollback can remove.
    settled: HashSet<TableId>,
    /// The DDL of those that were asked for since the last [`settle`](Self::settle).
    tentative: HashMap<TableId, Arc<[String]>>,
    /// The tables that have been settled and may still have triggers, oldest first.
    order: VecDeque<TableId>,
}

impl Triggers {
    pub(crate) fn new() -> Self {
        let prefix = format!("{RESERVED_PREFIX}{:016x}", fastrand::u64(..));
        let (layouts, settled, tentative, order) = Default::default();
        Self { prefix, layouts, settled, tentative, order }
    }

    /// Takes the tables of a new schema. Those that it has altered must have been detached.
    pub fn adopt(&mut self, layouts: &[Arc<Layout>]) {
        self.layouts =
            layouts.iter().map(|it| (it.name.to_ascii_lowercase(), it.clone())).collect();
        self.forget();
    }

    pub fn table(&self, name: &str) -> Option<&Arc<Layout>> {
        self.layouts.get(&name.to_ascii_lowercase())
    }

    /// What to run before a statement that writes to this table, unless it surely has its triggers.
    pub fn needed_by(&mut self, layout: &Layout) -> Option<Arc<[String]>> {
        let captures = (0..EVENTS.len()).map(|event| trigger(layout, event, &self.prefix));
        // With a guard SQLite checks types before `NOT NULL`. No outcome may depend on earlier statements.
        let ddl =
            || captures.chain(layout.is_strict.then(|| guard(layout, &self.prefix))).collect();
        (!self.settled.contains(&layout.id))
            .then(|| self.tentative.entry(layout.id).or_insert_with(ddl).clone())
    }

    /// Whether another table's would take the place of older ones.
    pub fn are_full(&self) -> bool {
        self.order.len() >= MAX_TABLES
    }

    /// Between transactions, makes again the triggers that a rollback has removed. Such a rollback has
    /// SQLite read its whole schema again, so a table must not suffer that at each failing statement.
    pub fn settle(&mut self, conn: &Connection) -> Result<()> {
        if !self.tentative.is_empty() && conn.is_autocommit() {
            for (id, ddl) in std::mem::take(&mut self.tentative) {
                ddl.iter().try_for_each(|sql| conn.execute_batch(sql))?;
                self.settled.insert(id);
                self.order.retain(|other| *other != id);
                self.order.push_back(id);
            }
            while self.order.len() > MAX_TABLES
                && let Some(id) = self.order.pop_front()
            {
                self.settled.remove(&id);
                for kind in EVENTS.iter().map(|event| event.1).chain(["GUARD"]) {
                    drop_trigger(conn, &format!("{}_{id}_{kind}", self.prefix))?;
                }
            }
        }
        Ok(())
    }

    /// The DDL of the trigger that runs a table's [guard](Layout::guard) before each insert. Unless it is
    /// `STRICT`, a table gets that only once a client needs it, since it slows peers' inserts too.
    ///
    /// Updates must have no such trigger. For it, SQLite would compute generated columns with NULL
    /// in place of the columns that it does not read, and that can make a peer's update fail.
    pub fn guard(&self, table: &str) -> Option<String> {
        self.table(table).map(|layout| guard(layout, &self.prefix))
    }

    /// Removes all triggers.
    pub fn detach(&mut self, conn: &Connection) -> Result<()> {
        self.remove(conn, |_| true)
    }

    /// Removes these tables' triggers, which would stand in the way of a schema change.
    pub fn detach_from<'a>(
        &mut self,
        conn: &Connection,
        tables: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        let tables: HashSet<_> = tables.map(str::to_ascii_lowercase).collect();
        self.remove(conn, |table| tables.contains(&table.to_ascii_lowercase()))
    }

    fn remove(&mut self, conn: &Connection, is_wanted: impl Fn(&str) -> bool) -> Result<()> {
        self.forget();
        let mut list =
            conn.prepare("SELECT name, tbl_name FROM temp.sqlite_schema WHERE type = 'trigger'")?;
        let all: Vec<(String, String)> =
            list.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
        for (name, _) in all.into_iter().filter(|(_, table)| is_wanted(table)) {
            drop_trigger(conn, &name)?;
        }
        Ok(())
    }

    /// Each table's next statement then makes sure of its triggers.
    fn forget(&mut self) {
        self.settled.clear();
        self.tentative.clear();
    }
}

fn drop_trigger(conn: &Connection, name: &str) -> Result<()> {
    Ok(conn.execute_batch(&format!("DROP TRIGGER IF EXISTS temp.{}", quote(name)))?)
}

fn guard(layout: &Layout, prefix: &str) -> String {
    let (id, table, body) = (layout.id, quote(&layout.name), &layout.guard);
    format!(
        "CREATE TEMP TRIGGER IF NOT EXISTS {prefix}_{id}_GUARD BEFORE INSERT
         ON main.{table} BEGIN {body} END"
    )
}

/// Passes the new row's columns, if there is one, and then the old row's, if there is one.
fn trigger(layout: &Layout, event: usize, prefix: &str) -> String {
    let ((op, verb), id) = (EVENTS[event], layout.id);
    let new = layout.columns.iter().filter(|_| op != Op::Delete);
    let old = layout.columns.iter().filter(|_| op != Op::Insert);
    let values: Vec<_> = (new.map(|column| format!("NEW.{}", quote(&column.name))))
        .chain(old.map(|column| format!("OLD.{}", quote(&column.name))))
        .collect();
    let call =
        |values: &[String]| format!("SELECT {FUNCTION}({id}, {event}, {});", values.join(","));
    let calls: String = values.chunks(VALUES_PER_CALL).map(call).collect();
    let table = quote(&layout.name);
    format!(
        "CREATE TEMP TRIGGER IF NOT EXISTS {prefix}_{id}_{verb} AFTER {verb} ON main.{table}
         BEGIN {calls} END"
    )
}
