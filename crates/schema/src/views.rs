//! Binds a view's names when it is created, so that no later column or table takes their place.

use crate::error::refuse;
use crate::lexer::tokenize;
use crate::normalise::bind::{Binder, Binding, NO_CONDITION};
use crate::normalise::ddl;
use crate::scratch::Scratch;
use crate::syntax::canonical;
use crate::{Catalog, Error, View, oldest};

/// What every view gets. Its `*` and the names of its results stay as SQLite treats them. An
/// alias's expression may be copied into a subquery, so columns come twice.
pub(crate) const REFERENCES: &[Binding] =
    &[Binding::Joins, Binding::Columns, Binding::Aliases, Binding::Columns];

/// The view with those of the `bindings` under which SQLite compiles it just as before. A name that
/// stays loose does no harm, since planning refuses a change that would capture it.
pub(crate) fn bound(conn: &Scratch, catalog: &Catalog, view: &str, bindings: &[Binding]) -> String {
    let binder = Binder::new(catalog, view);
    bindings.iter().fold(view.to_owned(), |view, &binding| {
        let new =
            binder.bind(&view, binding).filter(|it| oldest::check_depth(&tokenize(it)).is_ok());
        new.filter(|new| are_alike(conn, &view, new)).unwrap_or(view)
    })
}

/// Whether two forms of one view mean the same.
pub(crate) fn are_alike(conn: &Scratch, old: &str, new: &str) -> bool {
    // A join with no shared column gets this for PostgreSQL's grammar. It costs SQLite an instruction.
    let plain = |view: &str| view.replace(&format!(" {NO_CONDITION}"), "");
    conn.reads_alike(old, new) || conn.reads_alike(&plain(old), &plain(new))
}

/// A `CREATE VIEW` statement with the names that it would have in PostgreSQL: those of its results,
/// those that its `*` stands for, and those that its `WITH` queries hide.
pub fn with_postgres_names(catalog: &Catalog, view: &str) -> Result<String, Error> {
    let read = read_by(catalog, view);
    as_in_postgres(&Scratch::new(&read)?, &read, view)
}

/// The part of the catalog that a view needs.
fn read_by(catalog: &Catalog, view: &str) -> Catalog {
    let (tables, views) = catalog.named_in(&tokenize(view));
    let (tables, views) = (tables.into_iter().cloned(), views.into_iter().cloned());
    Catalog { tables: tables.collect(), views: views.collect(), ..Catalog::default() }
}

impl View {
    /// Whether creating it would convert more than its clocks, and so could change the rows that this
    /// text gives. That holds for some views of 0.2.0, and of other programs' files.
    pub fn is_unconverted(&self, catalog: &Catalog) -> bool {
        let forms = ddl::view(catalog, &self.sql)
            .ok()
            .zip(ddl::view_with_portable_clocks(catalog, &self.sql));
        forms.is_some_and(|(all, clocks)| {
            canonical(&tokenize(&all)) != canonical(&tokenize(&clocks))
        })
    }

    /// Whether SQLite reads one of its `WITH` queries where PostgreSQL would read a table or a view.
    pub fn hides_a_table(&self, catalog: &Catalog) -> Result<bool, Error> {
        let has_with = tokenize(&self.sql).iter().any(|it| it.is("WITH"));
        let rename = || Binder::new(catalog, &self.sql).bind(&self.sql, Binding::PostgresScopes);
        let Some(renamed) = has_with.then(rename).flatten() else { return Ok(false) };
        let conn = Scratch::new(&read_by(catalog, &self.sql))?;
        Ok(conn.reads_alike(&renamed, &renamed) && !conn.reads_alike(&self.sql, &renamed))
    }
}

pub(crate) fn as_in_postgres(
    conn: &Scratch,
    catalog: &Catalog,
    view: &str,
) -> Result<String, Error> {
    oldest::check_depth(&tokenize(view))?;
    let binder = Binder::new(catalog, view);
    let view = [Binding::PostgresNames, Binding::PostgresScopes]
        .into_iter()
        .fold(view.to_owned(), |view, binding| binder.bind(&view, binding).unwrap_or(view));
    match binder.bind(&view, Binding::Stars) {
        Some(listed) if conn.reads_alike(&view, &listed) => Ok(listed),
        Some(_) if conn.reads_alike(&view, &view) => {
            refuse!("this * is not supported in a view. List its columns by name")
        }
        // Planning says what is wrong with a view that does not compile.
        _ => Ok(view),
    }
}
