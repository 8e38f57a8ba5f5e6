//! The rules for tables whose rows the fleet deletes by itself: leased ones, and those that expire.
//!
//! A delete beats a concurrent write. So the lease or the deadline must be in the key, and then only
//! keys that nobody will need again are deleted.

use meshrow_values::Type;

use super::Draft;
use crate::error::refuse;
use crate::leases::{LEASES, LIVE_LEASES, OBJECTS, PRESENCE};
use crate::lexer::{render, tokenize};
use crate::syntax::{IndexSyntax, TableSyntax, Tokens, has_words};
use crate::{Affinity, Column, Error, Table, inspect, options, quote};

impl Draft {
    /// Takes the place of a statement that creates one of the objects of leases, as a dump's does.
    /// Says whether this was one.
    pub(super) fn create_for_leases(
        &mut self,
        name: &str,
        tokens: Tokens,
        is_exempt: bool,
    ) -> Result<bool, Error> {
        let Some((_, own)) = OBJECTS.iter().find(|it| it.0.eq_ignore_ascii_case(name)) else {
            return Ok(false);
        };
        let own = tokenize(own);
        let names = |tokens: Tokens| {
            let columns = TableSyntax::parse(tokens).filter(|_| own[1].is("TABLE"));
            let columns = columns.map(|it| it.columns).unwrap_or_default();
            Vec::from_iter(columns.iter().map(|it| it[0].unquoted().to_ascii_lowercase()))
        };
        if tokens[1].is(own[1].text) && names(tokens) == names(&own) {
            return self.add_lease_objects().map(|()| true);
        }
        // An earlier release allowed the name.
        if is_exempt { Ok(false) } else { check_free(name).map(|()| false) }
    }

    /// Creates those that are missing.
    fn add_lease_objects(&mut self) -> Result<(), Error> {
        for (name, sql) in OBJECTS {
            inspect::refresh_statements(&self.conn, &mut self.catalog)?;
            match self.catalog.table(name) {
                Some(table) if !table.is_for_leases() => {
                    refuse!("leases need the name {name}, which a table has. Rename that first")
                }
                _ if self.catalog.has_name(name) => {}
                _ if name == LIVE_LEASES => self.create_view(sql.into(), name.into())?,
                _ => self.run(sql.into(), None, sql.contains("TABLE").then(|| name.into()))?,
            }
        }
        Ok(())
    }

    /// For a table that has just been created.
    pub(super) fn provide_for_leases(&mut self, table: &str) -> Result<(), Error> {
        if self.table(table)?.lease_column().is_some() { self.add_lease_objects() } else { Ok(()) }
    }

    /// Gives new tables the indexes that their sweeps need, and refuses a change that takes away
    /// what older ones need.
    pub(super) fn finish_mortal_tables(&mut self) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let mut indexes = Vec::new();
        for table in &self.catalog.tables {
            let (lease, deadline) = (table.lease_column(), table.deadline_column());
            let is_new = table.id > self.old.last_table_id;
            if lease.is_some() {
                self.check_lease_objects(table, is_new)?;
            }
            for column in lease.into_iter().chain(deadline) {
                // A file's tables are only described. Their changes are judged in another draft.
                if self.binds {
                    check_options(table)?;
                }
                match self.is_indexed(table, column) {
                    true => {}
                    false if is_new => indexes.push((table.name.clone(), column.name.clone())),
                    false => refuse!(
                        "{} needs an index that begins with {}, to find the rows that have ended",
                        table.name,
                        column.name
                    ),
                }
            }
        }
        for (table, column) in indexes {
            let mut name = format!("{table}_by_{column}");
            while self.catalog.has_name(&name) {
                name.push('_');
            }
            let [name, table, column] = [name, table, column].map(|it| quote(&it));
            self.run(format!("CREATE INDEX {name} ON {table} ({column})"), None, None)?;
            inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        }
        Ok(())
    }

    fn check_lease_objects(&self, leased: &Table, is_new: bool) -> Result<(), Error> {
        let id = |catalog: &crate::Catalog, name| catalog.table(name).map(|it| it.id);
        let is_kept = |name| is_new || id(&self.old, name) == id(&self.catalog, name);
        let has_all = OBJECTS.iter().all(|it| self.catalog.has_name(it.0));
        if !has_all || !self.catalog.has_leases() || !is_kept(LEASES) || !is_kept(PRESENCE) {
            refuse!(
                "{LEASES}, its index, {PRESENCE} and {LIVE_LEASES} cannot change while {} has leases",
                leased.name
            );
        }
        Ok(())
    }

    fn is_indexed(&self, table: &Table, column: &Column) -> bool {
        let begins_with_it = |sql: &str| {
            IndexSyntax::of(&tokenize(sql)).is_ok_and(|index| {
                matches!(index.terms[0], [only] if only.unquoted().eq_ignore_ascii_case(&column.name))
                    && index.condition.is_empty()
            })
        };
        let mut own = self.catalog.indexes.iter().filter(|it| it.table == table.name);
        table.key[0].column == column.id || own.any(|it| begins_with_it(&it.sql))
    }
}

/// Refuses a name that leases need.
pub(super) fn check_free(name: &str) -> Result<(), Error> {
    if OBJECTS.iter().any(|it| it.0.eq_ignore_ascii_case(name)) {
        refuse!("the name {name} is reserved for leases. Choose another");
    }
    Ok(())
}

pub(super) fn check_options(table: &Table) -> Result<(), Error> {
    options::check_stored(table)?;
    if let Some(lease @ Column { name, .. }) = table.lease_column() {
        if table.affinity(lease) != Affinity::Text || has_collation(table, lease) {
            refuse!("a lease's id is plain text, so declare {name} as TEXT, with no collation");
        }
        if !table.is_key(lease.id) {
            refuse!(
                "the lease must be in the primary key, or the end of an old lease could delete a \
                 row that a new one has taken over. Write {}",
                key_with(table, lease)
            );
        }
    }
    if let Some(deadline @ Column { name, .. }) = table.deadline_column() {
        let is_time = |(it, kind): &(&Column, _)| {
            it.id == deadline.id && matches!(kind, Type::Timestamp | Type::Timestamptz)
        };
        if !table.regular_columns().iter().any(is_time) || has_collation(table, deadline) {
            refuse!("the deadline {name} must be a TIMESTAMPTZ, with no collation or expression");
        }
        // The leader runs a sweep after any renewal that it has taken.
        if !table.is_key(deadline.id) && !table.is_linearizable() {
            refuse!(
                "the deadline must be in the primary key, or one node could delete a row while \
                 another renews it. Write {}. To renew a row, update {name} or insert a later one",
                key_with(table, deadline)
            );
        }
    }
    Ok(())
}

fn has_collation(table: &Table, column: &Column) -> bool {
    let tokens = tokenize(&table.sql);
    let definition = TableSyntax::parse(&tokens).and_then(|it| it.column(&column.name));
    definition.is_some_and(|it| has_words(it, &["COLLATE"]))
        || table.key.iter().any(|it| it.column == column.id && it.collation != "BINARY")
}

fn key_with(table: &Table, last: &Column) -> String {
    let plain =
        |name: &str| matches!(tokenize(name)[..], [it] if render(&[it]) == name && it.is_name());
    let names = table.key_columns().chain([last]).map(|it| &it.name);
    let names = names.map(|name| if plain(name) { name.clone() } else { quote(name) });
    format!("PRIMARY KEY ({})", Vec::from_iter(names).join(", "))
}
