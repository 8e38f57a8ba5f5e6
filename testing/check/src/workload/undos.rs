//! The table `undone`. Each undo has a batch of rows to itself, which no other client writes.

use super::Workload;
use crate::history::{Id, UNDONE_ROWS};

/// The mistake deletes the rows before this one, and updates the rest.
const FIRST_UPDATED: u32 = UNDONE_ROWS / 2;

impl Workload {
    pub fn fill_undone(&self, batch: Id) -> Vec<String> {
        vec![format!(
            "WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < {UNDONE_ROWS}) \
             INSERT INTO {}undone SELECT {batch}, i, 'word ' || i, 0 FROM s",
            self.prefix
        )]
    }

    /// Deletes, updates and inserts.
    pub fn mistake(&self, batch: Id) -> Vec<String> {
        let p = &self.prefix;
        vec![
            format!("DELETE FROM {p}undone WHERE batch = {batch} AND k < {FIRST_UPDATED}"),
            format!("UPDATE {p}undone SET word = 'wrong' WHERE batch = {batch}"),
            format!("INSERT INTO {p}undone VALUES ({batch}, -1, 'wrong', 0)"),
        ]
    }

    /// Writes a cell that the mistake wrote, and in the next row one that it did not.
    pub fn edit_after_mistake(&self, batch: Id) -> Vec<String> {
        let edit = |set, k| {
            format!("UPDATE {}undone SET {set} WHERE batch = {batch} AND k = {k}", self.prefix)
        };
        vec![edit("word = 'edited'", FIRST_UPDATED), edit("note = 1", FIRST_UPDATED + 1)]
    }

    /// Its one cell has the counts of an [`Undone`](crate::history::Undone).
    pub fn count_undone(&self, batch: Id) -> String {
        format!(
            "SELECT json_array(count(*), count(*) FILTER (WHERE note = (k = {FIRST_UPDATED} + 1) \
             AND word = iif(k = {FIRST_UPDATED}, 'edited', 'word ' || k))) \
             FROM {}undone WHERE batch = {batch}",
            self.prefix
        )
    }
}
