//! Plans views, and keeps their meaning through changes to their tables.
//!
//! SQLite resolves a view's names at each use. A new name can then hide an outer query's column or an
//! alias, or become part of a `NATURAL JOIN`. A dropped name does the reverse. So views are
//! [bound](crate::views), and a change is refused if SQLite would still read one in another way.

use std::collections::{BTreeSet, HashSet};

use super::Draft;
use crate::error::refuse;
use crate::lexer::{self, Token, has_prefix, tokenize};
use crate::normalise::bind::{Binder, Binding};
use crate::normalise::ddl;
use crate::scratch::{Program, Scratch};
use crate::views::{REFERENCES, bound};
use crate::{Catalog, Error, View, inspect, is_reserved, quote, rules};

/// What an `ALTER TABLE` does to names.
pub(super) enum Alteration {
    Add(String),
    Drop(String),
    /// Without a column, the table is renamed.
    Rename {
        column: Option<String>,
        to: String,
    },
}

impl Draft {
    pub(super) fn create_view(&mut self, sql: String, name: String) -> Result<(), Error> {
        // What cannot be converted or bound yet is left for the end, when all its tables exist.
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let (sql, typed) = match ddl::view(&self.catalog, &sql) {
            Ok(converted) => {
                let sql = self.bound(&converted, REFERENCES);
                let typed = ddl::typed_constants(&self.catalog, &sql);
                (sql, typed)
            }
            Err(_) => (sql, BTreeSet::new()),
        };
        self.new_views.insert(name, typed);
        self.run_judged(self.with_view_marked(sql), None, None)
    }

    /// Views are judged last, so that a change may create them before their tables.
    pub(super) fn finish_views(&mut self) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        for view in self.catalog.views.clone() {
            let is_new = self.new_views.contains_key(&view.name);
            check_view(&self.conn, &self.catalog, &view, is_new)
                .and_then(|()| self.convert_view(&view))
                .map_err(|error| error.blame(None, &format!("view {}", view.name)))?;
        }
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let new = self.catalog.views.iter().filter(|it| self.new_views.contains_key(&it.name));
        self.bind(new.cloned().collect(), REFERENCES).map(drop)
    }

    /// Makes a view again if this change made or replaced what it reads. One that is older than
    /// these rules stays as it is.
    fn convert_view(&mut self, view: &View) -> Result<(), Error> {
        let fits =
            |catalog, view: &View| ddl::view(catalog, &view.sql).is_ok_and(|it| it == view.sql);
        let tokens = tokenize(&view.sql);
        let old = self.old.views.iter().find(|it| it.name == view.name);
        let was_typed = match (self.new_views.get(&view.name), old) {
            (Some(typed), _) => typed.clone(),
            (None, Some(old))
                if self.old.named_in(&tokens) != self.catalog.named_in(&tokens)
                    && fits(&self.old, old) =>
            {
                ddl::typed_constants(&self.old, &old.sql)
            }
            _ => return Ok(()),
        };
        // What its author wrote there is gone.
        if !was_typed.is_empty()
            && !was_typed.is_subset(&ddl::typed_constants(&self.catalog, &view.sql))
        {
            refuse!(
                "it holds a constant in the stored form of a time, a UUID or a boolean, and this \
                 change takes that type from the column beside it. Drop the view first, and create \
                 it again at the end of the same change"
            );
        }
        let mut converted = ddl::view(&self.catalog, &view.sql)?;
        if self.new_views.contains_key(&view.name) {
            converted = self.with_view_marked(converted);
        }
        if converted == view.sql {
            return Ok(());
        }
        self.run(format!("DROP VIEW {}", quote(&view.name)), None, None)?;
        self.run_judged(converted, None, None)
    }

    /// Runs `alter`, which does this to `table` by the statement `sql`.
    pub(super) fn keeping_views(
        &mut self,
        (table, alteration): (&str, &Alteration),
        sql: &str,
        alter: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        // Those of earlier releases are not bound yet.
        self.bind(self.readers_of([table]), REFERENCES)?;
        let readers = self.readers_of([table]);
        match alteration {
            Alteration::Add(column) => {
                self.check_unused(&readers, table, column)?;
                alter(self)
            }
            Alteration::Drop(column) => {
                self.without_nested_joins(None, alter)?;
                self.check_unused(&readers, table, column)
            }
            Alteration::Rename { column, to } => {
                let before = self.programs(&readers);
                let rename = Binding::Rename { table, column: column.as_deref(), to };
                self.without_nested_joins(Some(rename), |draft| {
                    draft.keep_names_in_use(table, sql).and_then(|()| alter(draft))
                })?;
                check_same(&readers, &before, &self.programs(&readers))
            }
        }
    }

    /// The views that name one of these tables or views, also through others.
    fn readers_of<'n>(&self, names: impl IntoIterator<Item = &'n str>) -> Vec<View> {
        let mut named: HashSet<_> = names.into_iter().map(str::to_ascii_lowercase).collect();
        loop {
            let is_named = |it: Token| named.contains(&it.unquoted().to_ascii_lowercase());
            let readers =
                self.catalog.views.iter().filter(|it| lexer::tokens(&it.sql).any(is_named));
            let (readers, known): (Vec<_>, _) = (readers.cloned().collect(), named.len());
            named.extend(readers.iter().map(|view| view.name.to_ascii_lowercase()));
            if named.len() == known {
                return readers;
            }
        }
    }

    fn programs(&self, views: &[View]) -> Vec<Option<Program>> {
        views.iter().map(|view| self.conn.program(&quote(&view.name)).ok()).collect()
    }

    /// Looks at the schema as `sql` would leave it. Nothing if that fails.
    fn after<T>(&self, sql: &str, look: impl FnOnce() -> T) -> Result<Option<T>, Error> {
        let undone_on_drop = self.conn.unchecked_transaction()?;
        Ok(undone_on_drop.execute(sql, []).ok().map(|_| look()))
    }

    /// Refuses if it matters to one of `views` whether the table has this column, which it lacks now.
    fn check_unused(&self, views: &[View], table: &str, column: &str) -> Result<(), Error> {
        // One that could not be bound may have this table on both sides, and so match any name.
        let is_natural = |view: &&View| {
            names(view, "NATURAL")
                && Binder::new(&self.catalog, &view.sql).bind(&view.sql, Binding::Joins).is_some()
        };
        if let Some(view) = views.iter().find(is_natural) {
            return Err(would_change(view));
        }
        if !views.iter().any(|view| names(view, column)) {
            return Ok(());
        }
        let with = |column| {
            let sql = format!("ALTER TABLE {} ADD {}", quote(table), quote(column));
            self.after(&sql, || self.programs(views)).map(Option::unwrap_or_default)
        };
        // A `*` takes in a column of any name, so both sides must have one.
        check_same(views, &with("_meshrow_added")?, &with(column)?)
    }

    /// A view's column follows a rename, and SQLite does not tell the views that read it. If the
    /// rename `sql` fails for that, the views that others read keep their columns' names.
    fn keep_names_in_use(&mut self, table: &str, sql: &str) -> Result<(), Error> {
        let mut read = self.readers_of([table]);
        read.retain(|view| self.catalog.views.iter().any(|it| it != view && names(it, &view.name)));
        if read.is_empty() || self.after(sql, || ())?.is_some() {
            return Ok(());
        }
        for view in self.bind(read, &[Binding::Stars, Binding::ColumnNames])? {
            self.change.notes.push(format!(
                "another view reads the view {view}, so that keeps the columns and names that it has now"
            ));
        }
        Ok(())
    }

    /// SQLite refuses to rename or drop anything while a view has a join in parentheses. So those
    /// views, and the views that read them, are dropped for the time of `alter`.
    fn without_nested_joins(
        &mut self,
        rename: Option<Binding>,
        alter: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let binder = |view: &View| Binder::new(&self.catalog, &view.sql);
        let is_nested =
            |view: &&View| view.sql.contains('(') && binder(view).has_nested_join(&view.sql);
        let lifted =
            self.readers_of(self.catalog.views.iter().filter(is_nested).map(|it| &*it.name));
        if lifted.is_empty() {
            return alter(self);
        }
        let renamed = |view: &View| {
            let sql = rename.and_then(|it| binder(view).bind(&view.sql, it));
            View { name: view.name.clone(), sql: sql.unwrap_or_else(|| view.sql.clone()) }
        };
        let lifted: Vec<_> = lifted.iter().map(renamed).collect();
        for view in &lifted {
            self.run(format!("DROP VIEW {}", quote(&view.name)), None, None)?;
        }
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        alter(self)?;
        lifted.into_iter().try_for_each(|view| self.run(view.sql, None, None))
    }

    fn bound(&self, view: &str, bindings: &[Binding]) -> String {
        bound(&self.conn, &self.catalog, view, if self.binds { bindings } else { &[] })
    }

    /// Makes those of `views` again that lack these bindings, and gives their names.
    fn bind(&mut self, views: Vec<View>, bindings: &[Binding]) -> Result<Vec<String>, Error> {
        let mut changed = Vec::new();
        for view in views {
            let sql = self.bound(&view.sql, bindings);
            if sql != view.sql {
                self.run(format!("DROP VIEW {}", quote(&view.name)), None, None)?;
                self.run(sql, None, None)?;
                changed.push(view.name);
            }
        }
        if !changed.is_empty() {
            inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        }
        Ok(changed)
    }
}

fn names(view: &View, name: &str) -> bool {
    lexer::tokens(&view.sql).any(|it| it.unquoted().eq_ignore_ascii_case(name))
}

/// A view that does not compile is left for [`check_view`].
fn check_same(
    views: &[View],
    one: &[Option<Program>],
    other: &[Option<Program>],
) -> Result<(), Error> {
    let differs =
        |(a, b): (&Option<Program>, &Option<Program>)| a.is_some() && b.is_some() && a != b;
    one.iter().zip(other).position(differs).map_or(Ok(()), |at| Err(would_change(&views[at])))
}

fn would_change(view: &View) -> Error {
    Error::refused(format!(
        "this would change the rows of the view {}, in which a name would stand for something else. \
         Drop that view first, and create it again afterwards",
        view.name
    ))
}

fn check_view(conn: &Scratch, catalog: &Catalog, view: &View, is_new: bool) -> Result<(), Error> {
    const PRIVATE: &str = "a view can read only your own tables and views";
    let uses = match conn.uses(&format!("SELECT * FROM {}", quote(&view.name))) {
        Ok(uses) => uses,
        Err(error) if error.to_string().to_ascii_lowercase().contains(crate::RESERVED_PREFIX) => {
            refuse!("{PRIVATE}, and names that start with _meshrow_ are reserved")
        }
        Err(Error::Sqlite(error)) => refuse!(
            "it would not work after this change ({}). Correct it or drop it in the same change",
            crate::error::sqlite_message(&error)
        ),
        Err(other) => return Err(other),
    };
    if is_new {
        for view in catalog.named_in(&tokenize(&view.sql)).1 {
            lexer::calls(&tokenize(&view.sql))
                .filter(|name| uses.functions.contains(name))
                .try_for_each(|name| rules::check_function(&name))?;
        }
    }
    let is_local = |table: &&String| {
        is_reserved(table)
            || ["sqlite_", "pragma_"].iter().any(|prefix| has_prefix(table, prefix))
            || table.eq_ignore_ascii_case("dbstat")
    };
    match uses.tables.iter().find(is_local) {
        Some(table) => refuse!("{PRIVATE}, and {table} differs from node to node"),
        None => Ok(()),
    }
}
