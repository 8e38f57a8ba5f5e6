//! Emulates the lock that a read takes on its tables and views.
//!
//! In PostgreSQL nobody can replace those before the reader's transaction ends, so a client can
//! safely inspect a table and then empty or drop it. Here that second step fails if the name now
//! belongs to another table.

use std::collections::HashMap;
use std::sync::Arc;

use meshrow_schema::lexer::tokenize;
use meshrow_schema::{Catalog, Column, Table, View};
use meshrow_store::SCHEMA_CHANGED;

use crate::error::{Result, fail};
use crate::prepared::Prepared;

/// The tables and views that a client has had rows from, by their names in lower case. Each has the
/// schema of its first read.
#[derive(Default)]
pub(super) struct Sources(HashMap<String, Arc<Catalog>>);

impl Sources {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, read: &Prepared) {
        for name in read.reads.iter().chain(&read.views) {
            let catalog = || read.made_for.catalog().clone();
            self.0.entry(name.to_ascii_lowercase()).or_insert_with(catalog);
        }
    }

    /// `now` is the committed schema on which the write runs.
    pub fn check_write(&self, write: &Prepared, now: &Catalog) -> Result<()> {
        self.check(write.reads.iter().chain(&write.views), now)
    }

    /// The same for a statement of DDL, which may name a table through its index.
    pub fn check_ddl(&self, sql: &str, now: &Catalog) -> Result<()> {
        let (tables, views) = now.named_in(&tokenize(sql));
        let target = meshrow_schema::target_of(sql).unwrap_or_default();
        let index = now.indexes.iter().find(|it| it.name.eq_ignore_ascii_case(&target));
        let names = tables.iter().map(|it| &it.name).chain(views.iter().map(|it| &it.name));
        self.check(names.chain(index.map(|it| &it.table)), now)
    }

    /// Refuses DDL that names a column which has come or gone since a `*` may have shown its table's.
    /// Where reads are checked, any such column counts.
    pub fn check_columns(&self, sql: &str, now: &Catalog, is_checked: bool) -> Result<()> {
        let tokens = tokenize(sql);
        let counts = |column: &Column| {
            is_checked || tokens.iter().any(|it| it.unquoted().eq_ignore_ascii_case(&column.name))
        };
        let has_others = |new: &Table| {
            let then = self.0.get(&new.name.to_ascii_lowercase());
            then.and_then(|it| it.table(&new.name)).is_some_and(|old| {
                let names = |it: &Table| {
                    Vec::from_iter(
                        it.columns.iter().filter(|it| counts(it)).map(|it| it.name.clone()),
                    )
                };
                names(old) != names(new)
            })
        };
        if now.named_in(&tokens).0.into_iter().any(has_others) {
            fail!(SERIALIZATION, "{SCHEMA_CHANGED}");
        }
        Ok(())
    }

    fn check<'n>(&self, mut names: impl Iterator<Item = &'n String>, now: &Catalog) -> Result<()> {
        let has_passed = |name: &String| {
            let then = self.0.get(&name.to_ascii_lowercase());
            then.is_some_and(|then| then.version != now.version && is_replaced(name, then, now))
        };
        if !self.is_empty() && names.any(has_passed) {
            fail!(SERIALIZATION, "{SCHEMA_CHANGED}");
        }
        Ok(())
    }
}

/// Whether the name, or that of one of its table's columns, now stands for something else.
fn is_replaced(name: &str, then: &Catalog, now: &Catalog) -> bool {
    let is_named = |view: &&View| view.name.eq_ignore_ascii_case(name);
    let is_same = |(old, new): (&Table, &Table)| {
        let keeps_name =
            |column: &Column| new.column(&column.name).is_none_or(|it| it.id == column.id);
        old.id == new.id && old.columns.iter().all(keeps_name)
    };
    match (now.table(name), now.views.iter().find(is_named)) {
        (Some(new), _) => !then.table(name).map(|old| (old, new)).is_some_and(is_same),
        (None, Some(new)) => then.views.iter().find(is_named) != Some(new),
        (None, None) => false,
    }
}
