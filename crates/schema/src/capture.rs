//! Finds a view whose meaning a column's new name would change.
//!
//! SQLite keeps a view as text, and resolves its names at each use. A new name can then hide an outer
//! query's column or an alias, or become part of a `NATURAL JOIN`.

use crate::lexer::tokenize;
use crate::scratch::Scratch;
use crate::syntax::Cursor;
use crate::{Catalog, Error, View, quote};

/// Stands for an added column under a name that no view has.
const UNUSED_NAME: &str = "_meshrow_added";

/// The first such view, if `ddl` adds or renames a column. Any error in `ddl` is left to the planner.
pub fn view_changed_by<'c>(catalog: &'c Catalog, ddl: &str) -> Result<Option<&'c View>, Error> {
    let Some((table, old, new)) = named_column(ddl) else { return Ok(None) };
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
    let programs_with = |name: &str| {
        let action = match &old {
            Some(old) => format!("RENAME {} TO {}", quote(old), quote(name)),
            None => format!("ADD {}", quote(name)),
        };
        let undone_on_drop = conn.unchecked_transaction().ok()?;
        undone_on_drop.execute(&format!("ALTER TABLE {} {action}", quote(&table)), []).ok()?;
        Some(views.iter().map(|view| conn.program(&view.name).ok()).collect::<Vec<_>>())
    };
    // A `*` takes in an added column under any name, so both programs must have it.
    let both = programs_with(old.as_deref().unwrap_or(UNUSED_NAME)).zip(programs_with(&new));
    let mut pairs = both.iter().flat_map(|(before, after)| before.iter().zip(after));
    let at = pairs.position(|pair| matches!(pair, (Some(before), Some(after)) if before != after));
    Ok(at.map(|at| views[at]))
}

/// The table, the column's old name if it has one, and its new name.
fn named_column(ddl: &str) -> Option<(String, Option<String>, String)> {
    let tokens = tokenize(ddl);
    let mut cursor = Cursor { rest: &tokens };
    let table = cursor.eat(&["ALTER", "TABLE"]).then(|| cursor.name().ok())??;
    let is_added = cursor.eat(&["ADD"]);
    if !is_added && (cursor.eat(&["RENAME", "TO"]) || !cursor.eat(&["RENAME"])) {
        return None;
    }
    cursor.eat(&["COLUMN"]);
    let name = cursor.name().ok()?;
    match is_added {
        true => Some((table, None, name)),
        false => Some((table, Some(name), cursor.eat(&["TO"]).then(|| cursor.name().ok())??)),
    }
}
