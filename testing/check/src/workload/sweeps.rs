//! The table `swept`. It is filled in one transaction, and no statement deletes a row or changes a `word`.

use super::Workload;
use crate::history::Id;

impl Workload {
    /// It changes nothing on a node that has the rows.
    pub fn fill_swept(&self) -> String {
        format!(
            "WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < {}) \
             INSERT OR IGNORE INTO {}swept (k, word, sweep, n) SELECT i, 'word ' || i, 0, 0 FROM s",
            self.large_rows, self.prefix
        )
    }

    /// It reads `n`, so it must do each row again that a small update has changed meanwhile.
    pub fn sweep(&self, id: Id) -> String {
        format!("UPDATE {}swept SET sweep = {id}, n = n + 1", self.prefix)
    }

    pub fn bump_swept(&self, key: u32) -> String {
        format!("UPDATE {}swept SET n = n + 1 WHERE k = {key}", self.prefix)
    }

    /// Adds a column, and drops the one that an earlier change added.
    pub fn alter_swept(&self, id: Id, dropped: Option<Id>) -> Vec<String> {
        let table = format!("ALTER TABLE {}swept", self.prefix);
        let drop = dropped.map(|it| format!("{table} DROP COLUMN y{it}"));
        drop.into_iter().chain([format!("{table} ADD COLUMN y{id} INTEGER DEFAULT {id}")]).collect()
    }

    /// Its one cell has the counts of a [`Swept`](crate::history::Swept).
    pub fn count_swept(&self) -> String {
        format!(
            "SELECT json_array(count(*), count(*) FILTER (WHERE word = 'word ' || k), \
             count(DISTINCT sweep)) FROM {}swept",
            self.prefix
        )
    }
}
