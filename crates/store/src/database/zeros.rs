//! Converts the real -0.0, which earlier releases left in columns of integers, to 0.
//!
//! SQLite does so whenever it writes the row, and the page editor does not, so nodes would drift apart.

use meshrow_schema::computed::blames_row;
use meshrow_schema::{Affinity, Generated, Table, quote};

use super::Database;
use crate::Result;

const DONE: &str = "zeros";

impl Database {
    pub(super) fn has_reached_format_6(&self) -> Result<bool> {
        Ok(self.meta(DONE)?.is_some())
    }

    /// Does so once for each file, in the open batch. Says whether any row changed.
    pub(super) fn convert_negative_zeros(&mut self) -> Result<bool> {
        if self.has_reached_format_6()? {
            return Ok(false);
        }
        let mut changed = 0;
        for sql in self.catalog.tables.iter().filter_map(rewriting) {
            changed += match self.conn.execute(&sql, []) {
                Err(error) if blames_row(&error) => 0,
                outcome => outcome?,
            };
        }
        self.conn.execute(crate::file::PUT_META, (DONE, b""))?;
        Ok(changed > 0)
    }
}

/// A statement that writes each such row again. It assigns the key, so every index follows.
fn rewriting(table: &Table) -> Option<String> {
    let stored = table.columns.iter().filter(|it| it.generated != Some(Generated::Virtual));
    let names =
        stored.filter(|it| table.affinity(it) == Affinity::Numeric).map(|it| quote(&it.name));
    let tests =
        Vec::from_iter(names.map(|it| format!("WHEN {it} = 0 AND typeof({it}) = 'real' THEN 1")));
    let (name, key) = (quote(&table.name), quote(&table.key_columns().next()?.name));
    let tests = Some(tests.join(" ")).filter(|it| !it.is_empty())?;
    Some(format!("UPDATE OR IGNORE main.{name} SET {key} = {key} WHERE CASE {tests} END"))
}
