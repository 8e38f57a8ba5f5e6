//! Indexes of large tables, which a schema change creates empty and a shadow builds later.
//!
//! Such an index is [suspended](meshrow_schema::computed), and has a mark in `_meshrow_meta`.

use meshrow_schema::lexer::tokenize;
use meshrow_schema::{Catalog, Change, Index, computed};
use rusqlite::Connection;

use crate::{Result, file};

/// With an index's name, the key of its mark.
const UNBUILT: &str = "unbuilt/";

pub(crate) fn is_marked(conn: &Connection, index: &str) -> Result<bool> {
    Ok(file::read_meta(conn, &format!("{UNBUILT}{index}"))?.is_some())
}

pub(crate) fn list(conn: &Connection) -> Result<Vec<Index>> {
    let marked = |index: Index| is_marked(conn, &index.name).map(|is| is.then_some(index));
    computed::indexes(conn, true)?.into_iter().map(marked).filter_map(Result::transpose).collect()
}

pub fn names(conn: &Connection) -> Result<Vec<String>> {
    Ok(list(conn)?.into_iter().map(|index| index.name).collect())
}

pub fn mark_only(conn: &Connection, indexes: &[String]) -> Result<()> {
    conn.execute("DELETE FROM _meshrow_meta WHERE key GLOB ? || '*'", [UNBUILT])?;
    let mark = |index| conn.execute(file::PUT_META, (format!("{UNBUILT}{index}"), b"")).map(drop);
    Ok(indexes.iter().try_for_each(mark)?)
}

/// Like [`meshrow_schema::apply`], but it leaves new indexes of large tables unbuilt.
pub fn apply(conn: &Connection, change: &Change) -> Result<Catalog> {
    let mut unbuilt = names(conn)?;
    let apply = || meshrow_schema::apply_lazily(conn, change, Some(&mut unbuilt));
    let catalog = file::with_room_to_sort(conn, apply)??;
    mark_only(conn, &unbuilt).map(|()| catalog)
}

/// The same, but it builds those of the tables that these statements name.
pub fn apply_for<'a>(
    conn: &Connection,
    change: &Change,
    statements: impl Iterator<Item = &'a str>,
) -> Result<Catalog> {
    let (older, catalog) = (names(conn)?, apply(conn, change)?);
    let mut new = Vec::from_iter(list(conn)?.into_iter().filter(|it| !older.contains(&it.name)));
    for sql in statements.take(if new.is_empty() { 0 } else { usize::MAX }) {
        let (tables, _) = catalog.named_in(&tokenize(sql));
        let is_named =
            |it: &mut Index| catalog.table(&it.table).is_some_and(|it| tables.contains(&it));
        new.extract_if(.., is_named).try_for_each(|it| computed::rebuild(conn, &it.name))?;
    }
    Ok(catalog)
}
