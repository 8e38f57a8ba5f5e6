//! Estimates whether a schema change will be slow, given the rows in the database.

use rusqlite::{Connection, OptionalExtension};

use crate::change::Step;
use crate::lexer::{starts_with, tokenize};
use crate::{Change, Error, target_of};

/// Indexing or rewriting a table of this many pages takes about 20 ms.
const LARGE_PAGES: u32 = 1000;

pub(crate) fn is_large(conn: &Connection, tree: &str) -> rusqlite::Result<bool> {
    conn.prepare("SELECT 1 FROM temp.dbstat('main') WHERE name = ? LIMIT 1 OFFSET ?")?
        .exists((tree, LARGE_PAGES))
}

impl Step {
    /// The table of the index that it drops, if it does.
    pub(crate) fn unindexed_table(&self, conn: &Connection) -> rusqlite::Result<Option<String>> {
        if !starts_with(&tokenize(&self.sql), &["DROP", "INDEX"]) {
            return Ok(None);
        }
        let select = "SELECT tbl_name FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE";
        conn.query_row(select, [target_of(&self.sql)], |row| row.get(0)).optional()
    }

    /// The table that it alters or drops, if it does so with this word.
    pub(crate) fn table_if(&self, word: &str) -> Option<&str> {
        let has_word = || tokenize(&self.sql).iter().take(6).any(|token| token.is(word));
        self.before.as_deref().filter(|_| has_word())
    }
}

impl Change {
    /// Whether it drops a large table, or a column or an index of one.
    pub fn is_heavy(&self, conn: &Connection) -> Result<bool, Error> {
        let mut renamed = Vec::new();
        for step in &self.steps {
            let Some(table) = step.unindexed_table(conn)?.or(step.before.clone()) else { continue };
            if renamed.contains(&table) || is_large(conn, &table)? {
                if step.before.is_none() || step.table_if("DROP").is_some() {
                    return Ok(true);
                }
                renamed.extend(step.after.clone());
            }
        }
        Ok(false)
    }
}
