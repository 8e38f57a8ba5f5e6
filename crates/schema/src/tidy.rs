//! Mends what earlier releases left in a file's `sqlite_schema`, and [guards](crate::guards) what is new there.
//!
//! Nodes do this at different points of their histories, and must end with the same schema. So it gives
//! the same result before and after any schema change, and doing it twice changes nothing. What it
//! writes is part of the fleet's format, from 4 on.

use std::collections::HashMap;

use rusqlite::Connection;

use crate::computed::{edit_schema, set_stored_sql};
use crate::lexer::tokenize;
use crate::syntax::{TableSyntax, Tokens};
use crate::{Catalog, Error, Guarding, defaults, guards, inspect};

/// Whether a fleet has switched this on is for the caller to know. Gives the new catalog, if that changed.
pub fn tidy(
    conn: &Connection,
    catalog: &Catalog,
    format: Guarding,
) -> Result<Option<Catalog>, Error> {
    sort(conn)?;
    let (mut known, mut tidied) = (HashMap::new(), None);
    for (at, table) in catalog.tables.iter().enumerate() {
        let mut defaults = Vec::new();
        for column in &table.columns {
            let key = (&column.default, table.affinity(column));
            let plain = known.entry(key).or_insert_with(|| defaults::plain(table, column));
            let is_due =
                |it: &String| format >= Guarding::Format6 || !it.ends_with(defaults::INFINITY);
            defaults.extend(plain.clone().filter(is_due).map(|plain| (&column.name, plain)));
        }
        if defaults.is_empty() {
            continue;
        }
        let (tokens, mut sql) = (tokenize(&table.sql), table.sql.clone());
        let syntax = TableSyntax::of(&tokens)?;
        for (name, plain) in defaults.iter().rev() {
            if let Some(old) = syntax.column(name).and_then(default_of) {
                // A word may follow a parenthesis at once.
                let gap = if sql[old.end..].starts_with([' ', ',', ')']) { "" } else { " " };
                sql.replace_range(old, &format!(" {plain}{gap}"));
            }
        }
        set_stored_sql(conn, &table.name, &sql)?;
        let new: &mut Catalog = tidied.get_or_insert_with(|| catalog.clone());
        new.tables[at] = inspect::read_table(conn, &table.name, table.id, Some(table))?;
    }
    tidied.iter().try_for_each(|it| it.store(conn))?;
    guards::raise(conn, tidied.as_ref().unwrap_or(catalog), format)?;
    Ok(tidied)
}

/// The bytes from the word `DEFAULT` to the end of the value that holds.
fn default_of(definition: Tokens) -> Option<std::ops::Range<usize>> {
    let (word, last) = crate::plan::columns::defaults(definition).last()?;
    Some(definition[word].end()..definition[last].end())
}

/// Lists the node's own objects first, then tables, indexes and views, each in the order of their
/// creation. An earlier release's compaction forgot all but that order.
pub(crate) fn sort(conn: &Connection) -> Result<(), Error> {
    let mut misplaced = conn.prepare(
        r"SELECT * FROM (
              SELECT id, row_number() OVER (ORDER BY own NULLS LAST, type <> 'table', type, id) AS place
              FROM (SELECT rowid AS id, type, iif(tbl_name LIKE '\_meshrow\_%' ESCAPE '\', tbl_name) AS own
                    FROM main.sqlite_schema))
          WHERE id <> place",
    )?;
    let moves: Vec<(i64, i64)> =
        misplaced.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    if moves.is_empty() {
        return Ok(());
    }
    // No connection need read the schema again.
    edit_schema(conn, || {
        let mut put = conn.prepare("UPDATE main.sqlite_schema SET rowid = -?2 WHERE rowid = ?1")?;
        moves.into_iter().try_for_each(|pair| put.execute(pair).map(drop))?;
        conn.execute_batch("UPDATE main.sqlite_schema SET rowid = -rowid WHERE rowid < 0")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_the_second_release_compacted_lists_its_schema_as_its_peers_do() {
        let [table, index, later] =
            ["CREATE TABLE t (v)", "CREATE INDEX i ON t (v)", "CREATE TABLE later (v)"];
        // That release's compaction made every table before any index.
        for order in [[table, index, later], [table, later, index]] {
            let conn = Connection::open_in_memory().unwrap();
            conn.execute_batch(&order.join(";")).unwrap();
            tidy(&conn, &Catalog::default(), Guarding::Format5).unwrap();
            let names = conn.query_row("SELECT group_concat(name) FROM sqlite_schema", [], |row| {
                row.get::<_, String>(0)
            });
            assert_eq!(names.unwrap(), "t,later,i");
        }
    }
}
