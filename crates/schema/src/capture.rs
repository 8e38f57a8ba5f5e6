//! Finds a view whose meaning a column's name would change as it comes or goes.
//!
//! SQLite keeps a view as text, and resolves its names at each use. A new name can then hide an outer
//! query's column or an alias, or become part of a `NATURAL JOIN`. A dropped name does the reverse.

use crate::lexer::tokenize;
use crate::scratch::Scratch;
use crate::syntax::Cursor;
use crate::{Catalog, Error, View, quote};

/// Stands for an added column under a name that no view has.
const UNUSED_NAME: &str = "_meshrow_added";

/// The first such view, if `ddl` adds, drops or renames a column. Errors are left to the planner.
pub fn view_changed_by<'c>(catalog: &'c Catalog, ddl: &str) -> Result<Option<&'c View>, Error> {
    let Some((table, action, name)) = named_column(ddl) else { return Ok(None) };
    let reads_table = |view: &&View| {
        catalog
            .named_in(&tokenize(&view.sql))
            .0
            .iter()
            .any(|it| it.name.eq_ignore_ascii_case(&table))
    };
    let views: Vec<_> = catalog.views.iter().filter(reads_table).collect();
    if views.is_empty() {
        return Ok(None);
    }
    let conn = Scratch::new(catalog)?;
    let alter = |words: String| conn.execute(&format!("ALTER TABLE {} {words}", quote(&table)), []);
    // A view reads a dropped column if adding that name again makes a difference to it.
    if matches!(action, Action::Drop) && alter(format!("DROP {}", quote(&name))).is_err() {
        return Ok(None);
    }
    let old = if let Action::RenameFrom(old) = &action { Some(old.as_str()) } else { None };
    let programs_with = |name: &str| {
        let words = match old {
            Some(old) => format!("RENAME {} TO {}", quote(old), quote(name)),
            None => format!("ADD {}", quote(name)),
        };
        let _undone_on_drop = conn.unchecked_transaction().ok()?;
        alter(words).ok()?;
        Some(views.iter().map(|view| conn.program(&view.name).ok()).collect::<Vec<_>>())
    };
    // A `*` takes in an added column under any name, so both programs must have it.
    let both = programs_with(old.unwrap_or(UNUSED_NAME)).zip(programs_with(&name));
    let mut pairs = both.iter().flat_map(|(before, after)| before.iter().zip(after));
    let at = pairs.position(|pair| matches!(pair, (Some(before), Some(after)) if before != after));
    Ok(at.map(|at| views[at]))
}

/// What a statement does to the column whose name it brings or takes away.
enum Action {
    Add,
    Drop,
    RenameFrom(String),
}

/// The table, the action and that name.
fn named_column(ddl: &str) -> Option<(String, Action, String)> {
    let tokens = tokenize(ddl);
    let mut cursor = Cursor { rest: &tokens };
    let table = cursor.eat(&["ALTER", "TABLE"]).then(|| cursor.name().ok())??;
    if cursor.eat(&["RENAME", "TO"]) {
        return None;
    }
    let verb = ["ADD", "DROP", "RENAME"].into_iter().find(|verb| cursor.eat(&[verb]))?;
    cursor.eat(&["COLUMN"]);
    let name = cursor.name().ok()?;
    Some(match verb {
        "ADD" => (table, Action::Add, name),
        "DROP" => (table, Action::Drop, name),
        _ => (table, Action::RenameFrom(name), cursor.eat(&["TO"]).then(|| cursor.name().ok())??),
    })
}
