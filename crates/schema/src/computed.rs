//! Handles indexes and generated columns that raise an error on some row.
//!
//! The rules for DDL should prevent that, but a fleet's schema may be older than the rules, and no
//! node may reject a peer's row. So the row is stored anyway:
//!
//! - An index is *suspended*. It stays in the schema, but gets a condition that no row meets, so it
//!   is empty and no query uses it. The [`Catalog`](crate::Catalog) does not show that condition.
//! - A generated column is skipped while that one row is written. A virtual one then raises its
//!   error when it is read in that row, and a stored one is NULL there.

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use rusqlite::{Connection, ErrorCode};

use crate::change::Step;
use crate::lexer::{Kind, Token, render, starts_with, tokenize};
use crate::syntax::{IndexSyntax, TableSyntax};
use crate::weight::is_large;
use crate::{Column, Error, Generated, Index, Table, quote};

/// As a condition, this text is false.
pub(crate) const SUSPENDED: &str = "'_meshrow_suspended'";

/// Whether SQLite objects to a row, as opposed to failing by itself or for want of memory.
pub fn blames_row(error: &rusqlite::Error) -> bool {
    use ErrorCode::{ConstraintViolation, TooBig, TypeMismatch, Unknown};
    matches!(error.sqlite_error_code(), Some(Unknown | TooBig | ConstraintViolation | TypeMismatch))
}

/// Runs a step of a change, whatever rows its table holds. See [`apply_lazily`](crate::apply_lazily).
pub(crate) fn run_step(
    conn: &Connection,
    step: &Step,
    unbuilt: Option<&mut Vec<String>>,
) -> Result<(), Error> {
    if let Some(table) = step.before.as_ref().filter(|_| step.redefines()) {
        return set_stored_sql(conn, table, &step.sql);
    }
    // Its table is new, and so empty.
    if let Some(plain) = crate::linearizable::stored(&step.sql) {
        return Ok(conn.execute_batch(&plain)?);
    }
    let (tokens, widened) = (tokenize(&step.sql), step.table_if("ADD"));
    let is_index = starts_with(&tokens, &["CREATE", "INDEX"]);
    if let Some(unbuilt) = unbuilt {
        let indexed = tokens.iter().skip_while(|it| !it.is("ON")).nth(1).filter(|_| is_index);
        let find = "SELECT name FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE";
        let find =
            |it: &Token| conn.query_row(find, [it.unquoted()], |row| row.get::<_, String>(0));
        match (indexed.map(find).transpose()?, widened) {
            (Some(table), _) if is_large(conn, &table)? => {
                return create_suspended(conn, &table, step).map(|name| unbuilt.push(name));
            }
            (_, Some(table)) if is_large(conn, table)? => return add_column(conn, table, step),
            _ => {}
        }
    }
    match (conn.execute_batch(&step.sql), widened) {
        (Err(error), _) if blames_row(&error) && is_index => {
            Ok(conn.execute_batch(&suspended(&step.sql)?)?)
        }
        (Err(error), Some(table)) if blames_row(&error) => add_column(conn, table, step),
        (outcome, _) => Ok(outcome?),
    }
}

fn run_on_empty(conn: &Connection, table: &str, step: &Step) -> Result<Connection, Error> {
    let empty = Connection::open_in_memory()?;
    empty.execute_batch(&stored_sql(conn, table)?)?;
    empty.execute_batch(&step.sql)?;
    Ok(empty)
}

/// Adding a column changes only the table's text. SQLite may first check it by reading every row.
fn add_column(conn: &Connection, table: &str, step: &Step) -> Result<(), Error> {
    set_stored_sql(conn, table, &stored_sql(&run_on_empty(conn, table, step)?, table)?)
}

/// Gives the index's name. SQLite would read every row even for a condition that none can meet, so the
/// index is made for another table and then changed.
fn create_suspended(conn: &Connection, table: &str, step: &Step) -> Result<String, Error> {
    let made = indexes(&run_on_empty(conn, table, step)?, false)?.pop();
    let Index { name, sql, .. } = made.ok_or(rusqlite::Error::QueryReturnedNoRows)?;
    conn.execute_batch(&format!(
        "CREATE INDEX main.{} ON _meshrow_schema (format) WHERE 0",
        quote(&name)
    ))?;
    let update = "UPDATE main.sqlite_schema SET tbl_name = ? WHERE name = ?";
    edit_schema(conn, || conn.execute(update, [table, &name]).map(drop))?;
    set_stored_sql(conn, &name, &suspended(&sql)?).map(|()| name)
}

/// What an index's condition is wrapped in, or what stands for one if it has none.
fn wrapping(has_condition: bool) -> String {
    match has_condition {
        true => format!("CASE WHEN {SUSPENDED} THEN "),
        false => format!(" WHERE {SUSPENDED}"),
    }
}

fn suspended(index: &str) -> Result<String, Error> {
    let tokens = tokenize(index);
    Ok(match IndexSyntax::of(&tokens)?.condition.first() {
        Some(first) => {
            let (head, condition) = index.split_at(first.offset);
            // The space is for a condition that follows its keyword at once, as in `WHERE"a"`.
            format!("{head} {}{condition} END", wrapping(true))
        }
        None => format!("{index}{}", wrapping(false)),
    })
}

/// The statement that declared a suspended index. It gives nothing for any other.
pub fn resumed(index: &str) -> Option<String> {
    let is_marked = |token: &Token| token.text == SUSPENDED;
    index.contains(SUSPENDED).then(|| tokenize(index).into_iter().find(is_marked))??;
    if let Some(plain) = index.strip_suffix(&wrapping(false)) {
        return Some(plain.to_owned());
    }
    let (head, condition) = index.split_once(&format!(" {}", wrapping(true)))?;
    Some(format!("{head}{}", condition.strip_suffix(" END")?))
}

pub(crate) fn stored_sql(conn: &Connection, name: &str) -> rusqlite::Result<String> {
    let select = "SELECT sql FROM main.sqlite_schema WHERE name = ?1 COLLATE NOCASE";
    conn.query_row(select, [name], |row| row.get(0))
}

/// Changes an object's statement in place. Creating an index again would change its order in the
/// schema, by which the planner breaks ties.
pub(crate) fn set_stored_sql(conn: &Connection, name: &str, sql: &str) -> Result<(), Error> {
    set_stored_sql_of(conn, &[(name, sql)])
}

/// The same for several names, each with its statement.
pub(crate) fn set_stored_sql_of(conn: &Connection, texts: &[(&str, &str)]) -> Result<(), Error> {
    let version: i32 = conn.pragma_query_value(None, "schema_version", |row| row.get(0))?;
    edit_schema(conn, || {
        let update = "UPDATE main.sqlite_schema SET sql = ?2 WHERE name = ?1 COLLATE NOCASE";
        texts.iter().try_for_each(|&pair| conn.execute(update, pair).map(drop))?;
        conn.execute_batch("PRAGMA writable_schema = RESET")?;
        conn.pragma_update(None, "schema_version", version.wrapping_add(1))
    })
}

/// Lets `edit` write to `sqlite_schema`.
pub(crate) fn edit_schema(
    conn: &Connection,
    edit: impl FnOnce() -> rusqlite::Result<()>,
) -> Result<(), Error> {
    let was_defensive = conn.db_config(SQLITE_DBCONFIG_DEFENSIVE)?;
    conn.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, false)?;
    let edited = conn.execute_batch("PRAGMA writable_schema = ON").and_then(|()| edit());
    let closed = conn.execute_batch("PRAGMA writable_schema = OFF");
    conn.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, was_defensive)?;
    Ok(edited.and(closed)?)
}

/// The indexes that are in force in `conn`, or those that are suspended, each as it was declared.
pub fn indexes(conn: &Connection, are_suspended: bool) -> Result<Vec<Index>, Error> {
    let all = "SELECT name, tbl_name, sql FROM main.sqlite_schema
               WHERE type = 'index' AND sql NOT NULL ORDER BY rowid";
    let (mut all, mut found) = (conn.prepare_cached(all)?, Vec::new());
    for index in all.query_map([], |row| row.try_into())? {
        let (name, table, sql): (String, String, String) = index?;
        let declared = resumed(&sql);
        if declared.is_some() == are_suspended {
            found.push(Index { name, table, sql: declared.unwrap_or(sql) });
        }
    }
    Ok(found)
}

/// Empties an index, and keeps it so.
pub fn suspend(conn: &Connection, index: &Index) -> Result<(), Error> {
    let sql = suspended(&index.sql)?;
    if stored_sql(conn, &index.name)? == sql {
        return Ok(());
    }
    set_stored_sql(conn, &index.name, &sql)?;
    Ok(conn.execute_batch(&format!("REINDEX main.{}", quote(&index.name)))?)
}

/// Gives a suspended index its declared statement again, and names its table. It must be built at once.
pub fn resume(conn: &Connection, name: &str) -> Result<String, Error> {
    resumed(&stored_sql(conn, name)?).iter().try_for_each(|sql| set_stored_sql(conn, name, sql))?;
    let select = "SELECT tbl_name FROM main.sqlite_schema WHERE name = ?1 COLLATE NOCASE";
    Ok(conn.query_row(select, [name], |row| row.get(0))?)
}

/// Builds an index from its table's rows, or suspends it if one of them makes it raise.
pub fn rebuild(conn: &Connection, name: &str) -> Result<(), Error> {
    let table = resume(conn, name)?;
    match conn.execute_batch(&format!("REINDEX main.{}", quote(name))) {
        Err(error) if blames_row(&error) => {
            suspend(conn, &Index { name: name.to_owned(), table, sql: stored_sql(conn, name)? })
        }
        outcome => Ok(outcome?),
    }
}

/// Runs `write` while the table does not compute these generated columns.
pub fn without_columns<T>(
    conn: &Connection,
    table: &Table,
    columns: &[&Column],
    write: impl FnOnce() -> T,
) -> Result<T, Error> {
    if columns.is_empty() {
        return Ok(write());
    }
    let whole = stored_sql(conn, &table.name)?;
    set_stored_sql(conn, &table.name, &table.sql_without(columns)?)?;
    let written = write();
    set_stored_sql(conn, &table.name, &whole).map(|()| written)
}

impl Table {
    /// The table's statement, with these generated columns always NULL.
    pub fn sql_without(&self, columns: &[&Column]) -> Result<String, Error> {
        let tokens = tokenize(&self.sql);
        let syntax = TableSyntax::of(&tokens)?;
        let definition = |(column, written): (&Column, _)| {
            if !columns.contains(&column) {
                return render(written);
            }
            let stored = if column.generated == Some(Generated::Stored) { "STORED" } else { "" };
            format!("{} ANY AS (NULL) {stored}", quote(&column.name))
        };
        let definitions = self.columns.iter().zip(syntax.columns).map(definition);
        let constraints = syntax.constraints.iter().map(|it| render(it));
        let list = definitions.chain(constraints).collect::<Vec<_>>().join(", ");
        Ok(format!("{} ({list}) {}", render(syntax.head), render(syntax.options)))
    }

    /// Expressions which together do all the computing behind the table's stored columns, and behind
    /// these indexes of it.
    pub fn computations(&self, indexes: &[Index]) -> Result<Vec<String>, Error> {
        let stored = self.columns.iter().filter(|it| it.generated == Some(Generated::Stored));
        let generations = stored.filter_map(|it| self.generation(&it.name));
        let mut all = Vec::from_iter(generations.map(|it| format!("CAST(({it}) AS NUMERIC)")));
        let is_given =
            |it: &Token| self.column(&it.unquoted()).is_some_and(|it| it.generated.is_none());
        for index in indexes {
            let tokens = tokenize(&index.sql);
            let IndexSyntax { terms, condition, .. } = IndexSyntax::of(&tokens)?;
            let terms = terms.into_iter().filter(|it| !matches!(it, [name] if is_given(name)));
            let terms = terms.map(|it| match it {
                [name] if name.kind == Kind::String => quote(&name.unquoted()),
                _ => render(it),
            });
            match condition {
                [] => all.extend(terms),
                _ => all.extend(
                    terms
                        .chain(["1".into()])
                        .map(|it| format!("CASE WHEN {} THEN {it} END", render(condition))),
                ),
            }
        }
        Ok(all)
    }

    /// The columns that `sql` may read, also through those that are generated.
    pub fn columns_behind(&self, sql: &str) -> Vec<&Column> {
        let mut pending = possible_names(sql);
        let mut found = Vec::new();
        while let Some(name) = pending.pop() {
            let Some(column) = self.column(&name).filter(|it| !found.contains(it)) else {
                continue;
            };
            found.push(column);
            let expression = self.generation(&name).unwrap_or_default();
            pending.extend(possible_names(&expression));
        }
        found
    }
}

/// A string can name a column after a dot or in an index's list, but never by itself in an expression.
fn possible_names(sql: &str) -> Vec<String> {
    let tokens = tokenize(sql);
    let strings_count = tokens.iter().any(|it| it.is_any(&["CREATE", "."]));
    let names = tokens.iter().filter(|it| strings_count || it.kind != Kind::String);
    names.map(Token::unquoted).collect()
}
