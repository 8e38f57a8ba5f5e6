//! Computes again what an earlier release's SQLite got wrong in indexes and stored columns.
//!
//! Before format 6 any file may come from such a release, or have been run by one again. So each is
//! looked at as it opens. That takes one scan of each table that computes anything, and almost never
//! a write.

use meshrow_schema::computed::{self, blames_row};
use meshrow_schema::{Generated, Index, Table, all_of, quote};
use rusqlite::{notice_changed_answers, params_from_iter};

use super::Database;
use crate::{Result, file};

/// One query has at most this many expressions, which is far below SQLite's limit.
const AT_ONCE: usize = 100;

impl Database {
    pub(super) fn recompute_old_answers(&mut self) -> Result<()> {
        if self.has_reached_format_6()? {
            return Ok(());
        }
        let all = computed::indexes(&self.conn, false)?;
        for table in &self.catalog.clone().tables {
            let indexes = Vec::from_iter(all.iter().filter(|it| it.table == table.name).cloned());
            if self.may_hold_old_answers(table, &indexes)? {
                self.begin()?;
                self.direct.begin_sql()?;
                // A row cannot be written while an index files it elsewhere.
                for index in &indexes {
                    let rebuild = || computed::rebuild(&self.conn, &index.name);
                    file::with_room_to_sort(&self.conn, rebuild)??;
                }
                self.conn.execute_batch("PRAGMA ignore_check_constraints = ON")?;
                let rewritten = self.rewrite_stored_columns(table);
                self.conn.execute_batch("PRAGMA ignore_check_constraints = OFF")?;
                rewritten?;
                self.commit()?;
            }
        }
        Ok(())
    }

    fn may_hold_old_answers(&self, table: &Table, indexes: &[Index]) -> Result<bool> {
        for some in table.computations(indexes)?.chunks(AT_ONCE) {
            let counts = Vec::from_iter(some.iter().map(|it| format!("count({it})"))).join(", ");
            let scan = format!("SELECT {counts} FROM main.{} NOT INDEXED", quote(&table.name));
            match notice_changed_answers(|| self.conn.query_row(&scan, [], |_| Ok(()))) {
                (Ok(()), false) => {}
                (Err(error), _) if !blames_row(&error) => return Err(error.into()),
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Goes row by row, so that one whose columns cannot be computed holds up no other.
    fn rewrite_stored_columns(&self, table: &Table) -> Result<()> {
        let stored = table.columns.iter().filter(|it| it.generated == Some(Generated::Stored));
        let same = Vec::from_iter(stored.filter_map(|it| {
            Some(format!("{} IS ({})", quote(&it.name), table.generation(&it.name)?))
        }));
        if same.is_empty() {
            return Ok(());
        }
        let (name, keys) =
            (quote(&table.name), Vec::from_iter(table.key_columns().map(|it| quote(&it.name))));
        let equal = keys
            .iter()
            .zip(&table.key)
            .map(|(it, part)| format!("{it} = ? COLLATE {}", part.collation));
        let (equal, same, first) = (all_of(&Vec::from_iter(equal)), all_of(&same), &keys[0]);
        // It assigns the key, so every index follows.
        let update =
            format!("UPDATE main.{name} SET {first} = {first} WHERE {equal} AND NOT ({same})");
        let mut update = self.conn.prepare(&update)?;
        let mut list = self
            .conn
            .prepare(&format!("SELECT {} FROM main.{name} NOT INDEXED", keys.join(", ")))?;
        let mut rows = list.query([])?;
        while let Some(row) = rows.next()? {
            let key = (0..keys.len()).map(|at| row.get_ref(at));
            match update.execute(params_from_iter(key.collect::<Result<Vec<_>, _>>()?)) {
                Err(error) if !blames_row(&error) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }
}
