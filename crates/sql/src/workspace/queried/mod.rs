//! Runs a slow write's statements as queries, which give their effects and change no page.
//!
//! A shadow then merges the effects in the order of their keys, so the rows go through the B-trees once. No later
//! statement would see such a change, so only the last to touch a table can go this way. At the least doubt,
//! and at every error, the whole transaction runs again as it was written.

mod query;

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_core::rows::{EffectReader, Op, TableId};
use meshrow_model::Code;
use meshrow_schema::{Catalog, quote};
use rusqlite::Connection;

pub(crate) use self::query::Query;
use crate::rows::table::Table;
use crate::sql::keyed::Rules;
use crate::workspace::passing::{Access, key_hashes};
use crate::{Error, Result};

/// For each of a transaction's statements that run, its query if it has one.
#[derive(Clone, Default)]
pub struct Queries(Rc<[Option<Rc<Query>>]>);

/// Finds the queries of a transaction's statements, in order.
pub(crate) struct Planner<'a> {
    catalog: &'a Catalog,
    rules: HashMap<TableId, Option<Rc<RefCell<Rules>>>>,
    /// A load repeats a few texts.
    known: HashMap<String, Option<Rc<Query>>>,
    statements: Vec<(Arc<Access>, Option<Rc<Query>>)>,
}

impl<'a> Planner<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        let (rules, known, statements) = Default::default();
        Self { catalog, rules, known, statements }
    }

    /// SQLite must have compiled the statement.
    pub fn add(&mut self, sql: &str, access: &Arc<Access>) {
        let query = match self.known.get(sql) {
            Some(query) => query.clone(),
            None => self.plan(sql, access).map(Rc::new),
        };
        if self.known.len() < 64 && !self.known.contains_key(sql) {
            self.known.insert(sql.into(), query.clone());
        }
        self.statements.push((access.clone(), query));
    }

    /// Adds a statement that is to have no query.
    pub fn skip(&mut self, access: &Arc<Access>) {
        self.statements.push((access.clone(), None));
    }

    fn plan(&mut self, sql: &str, access: &Access) -> Option<Query> {
        let table = self.catalog.table_by_id(access.target?.table)?;
        let rules = match self.rules.entry(table.id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(Rules::of(self.catalog, table).map(|it| Rc::new(it.into())))
            }
        };
        Query::of(sql, table, rules.clone()?, access.is_row_wise())
    }

    /// Keeps the queries whose changes no later statement would see. Inserts into one table may follow each
    /// other, if nothing else writes to it.
    pub fn finish(mut self) -> Queries {
        if self.statements.iter().any(|(access, _)| access.reads_changes) {
            return Queries::default();
        }
        let [mut seen, mut inserted, mut written]: [HashSet<TableId>; 3] = Default::default();
        for (access, query) in self.statements.iter_mut().rev() {
            if let Some(table) = access.target.map(|it| it.table) {
                query.take_if(|it| {
                    seen.contains(&table) || it.op != Op::Insert && inserted.contains(&table)
                });
                if query.as_ref().is_some_and(|it| it.op == Op::Insert) {
                    inserted.insert(table);
                } else {
                    seen.insert(table);
                    written.insert(table);
                }
            }
            seen.extend(access.scans.iter().map(|(table, _)| *table));
        }
        let stands = |it: &Rc<Query>| it.op != Op::Insert || !written.contains(&it.layout.id);
        Queries(self.statements.into_iter().map(|(_, query)| query.filter(stands)).collect())
    }
}

impl Queries {
    pub fn of(&self, statement: usize) -> Option<Rc<Query>> {
        self.0.get(statement)?.clone()
    }

    pub fn count(&self) -> usize {
        self.0.iter().flatten().count()
    }

    /// Whether a run with these queries that ended so says nothing of the transaction itself.
    pub fn are_in_doubt(&self, error: &Error) -> bool {
        self.count() > 0
            && match error {
                Error::Client(error) => {
                    matches!(
                        error.code,
                        Code::Constraint | Code::BadSql | Code::BadRequest | Code::Conflict
                    )
                }
                error => matches!(error, Error::Slow),
            }
    }

    /// Fails with [`Error::Slow`] unless each row that they have inserted is new, as `conn` sees the tables.
    /// The caller may know that all the keys `are_distinct`.
    pub fn check_inserts(&self, conn: &Connection, rows: &[u8], are_distinct: bool) -> Result<()> {
        let inserts = self.0.iter().flatten().filter(|it| it.op == Op::Insert);
        let layouts: HashMap<_, _> = inserts.map(|it| (it.layout.id, it.layout.clone())).collect();
        let (layouts, mut filled) = (Vec::from_iter(layouts.into_values()), HashMap::default());
        if !are_distinct && !key_hashes(rows, &layouts)?.is_sorted_by(|a, b| a < b) {
            return Err(Error::Slow);
        }
        for layout in layouts {
            if conn.prepare(&format!("SELECT 1 FROM main.{}", quote(&layout.name)))?.exists([])? {
                filled.insert(layout.id, Table::new(layout));
            }
        }
        let mut effects = EffectReader::new(if filled.is_empty() { &[] } else { rows });
        while let Some(effect) = effects.read()? {
            if filled.get_mut(&effect.table).map_or(Ok(false), |it| it.has(conn, &effect.key))? {
                return Err(Error::Slow);
            }
        }
        Ok(())
    }
}
