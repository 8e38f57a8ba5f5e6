//! Takes the values of saved replies out of pages that leave the node, since their rows may have
//! been deleted meanwhile.

use std::path::Path;
use std::sync::Arc;

use meshrow_model::StatementResult;
use meshrow_store::{Blanked, Database, PageSnapshot};
use rusqlite::Connection;

use super::{Key, Note};
use crate::Error;

/// For a joiner, which has no use for another node's keys.
pub fn without_replies(pages: Arc<PageSnapshot>, scratch: &Path) -> Result<Blanked, Error> {
    edited(pages, scratch, super::forget_all)
}

/// For a backup. The keys stay, since it may be restored beside the log that continues it.
pub fn without_rows(pages: Arc<PageSnapshot>, scratch: &Path) -> Result<Blanked, Error> {
    edited(pages, scratch, |conn| {
        cut_rows(conn, "_meshrow_replies", "note")?;
        cut_rows(conn, "_meshrow_large_replies", "cut")
    })
}

fn edited(
    pages: Arc<PageSnapshot>,
    scratch: &Path,
    edit: impl FnOnce(&Connection) -> Result<(), Error>,
) -> Result<Blanked, Error> {
    let mut shadow = Database::shadow(pages, scratch)?;
    shadow.connection().pragma_update(None, "secure_delete", true)?;
    shadow.begin()?;
    edit(shadow.connection())?;
    shadow.commit()?;
    Ok(shadow.into_blanked()?)
}

fn cut_rows(conn: &Connection, table: &str, column: &str) -> Result<(), Error> {
    let mut cut = Vec::new();
    let mut select = conn.prepare(&format!("SELECT rowid, {column} FROM {table}"))?;
    for row in select.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))? {
        let (rowid, bytes) = row?;
        // The key of a write that came back from a peer has no reply.
        let Ok((note, rest)) = postcard::take_from_bytes::<Note<Key>>(&bytes) else { continue };
        if !note.results.is_empty() && !has_only_counts(&note.results) {
            let note = postcard::to_stdvec(&Note { results: String::new(), ..note })?;
            cut.push(([&note, rest].concat(), rowid));
        }
    }
    let mut update = conn.prepare(&format!("UPDATE {table} SET {column} = ? WHERE rowid = ?"))?;
    Ok(cut.into_iter().try_for_each(|row| update.execute(row).map(drop))?)
}

/// A column's name is the text of its expression, which may quote a value too.
fn has_only_counts(results: &str) -> bool {
    serde_json::from_str::<Vec<StatementResult>>(results)
        .is_ok_and(|all| all.iter().all(|it| it.columns.is_empty() && it.rows.is_none()))
}
