//! The schema on which a transaction tries its statements, before its DDL is agreed.
//!
//! Indexes decide in which order a statement meets rows. A transaction's statements run again after
//! more DDL and at the commit, and must give the same results. So they need the same indexes.

use super::Draft;
use crate::change::Step;
use crate::lexer::{starts_with, tokenize, tokens};
use crate::{Catalog, Change, Error, Index, inspect, quote, target_of};

/// A draft's indexes, and the number of its steps, when its transaction first wrote.
pub(super) struct Kept {
    steps: usize,
    indexes: Vec<Index>,
}

impl Step {
    fn is_of_index(&self, verb: &str) -> bool {
        starts_with(&tokenize(&self.sql), &[verb, "INDEX"])
    }

    fn leaves_indexes(&self) -> bool {
        !self.is_of_index("CREATE") && !self.is_of_index("DROP")
    }
}

impl Change {
    /// Whether both lead to the same tables and views.
    pub fn differs_only_in_indexes(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|it| it.steps.iter().filter(|step| step.leaves_indexes()));
        self.base == other.base && self.steps != other.steps && own.eq(others)
    }
}

impl Draft {
    /// From now on, previews keep the indexes that they have on each table that is not altered.
    pub fn keep_indexes(&mut self) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let indexes = self.catalog.indexes.clone();
        self.kept = Some(Kept { steps: self.change.steps.len(), indexes });
        Ok(())
    }

    /// The catalog so far, and a change to try statements under. That change builds no index where
    /// it need not, so it must not be agreed on: [`plan`](crate::plan()) gives that one, and checks
    /// the views.
    pub fn preview(&mut self) -> Result<(Change, Catalog), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let mut change = self.change.clone();
        let late = self.kept.as_ref().map(|it| it.needed(&change.steps.split_off(it.steps)));
        if !change.steps.iter().any(|step| step.is_of_index("DROP")) {
            change.steps.retain(|step| !step.is_of_index("CREATE"));
        }
        change.steps.extend(late.into_iter().flatten());
        Ok((change, self.catalog.clone()))
    }

    /// In place of that change, for a statement that names an index which it leaves out.
    pub fn with_all_indexes(&self) -> Change {
        self.change.clone()
    }
}

impl Kept {
    /// These later steps, with no new index, and dropping only those that are in another step's way.
    fn needed(&self, late: &[Step]) -> Vec<Step> {
        let others = late.iter().filter(|step| step.leaves_indexes());
        let words = others.flat_map(|it| tokens(&it.sql)).map(|it| it.unquoted());
        let words: Vec<_> = words.collect();
        let is_in_the_way = |index: &Index| {
            let mut altered = late.iter().filter_map(|it| it.before.as_ref());
            altered.any(|it| it.eq_ignore_ascii_case(&index.table))
                || words.iter().any(|it| it.eq_ignore_ascii_case(&index.name))
        };
        let needed = |step: &Step| {
            if !step.is_of_index("DROP") {
                return step.leaves_indexes().then(|| step.clone());
            }
            let name = target_of(&step.sql)?;
            let index = self.indexes.iter().find(|it| it.name.eq_ignore_ascii_case(&name))?;
            let sql = format!("DROP INDEX IF EXISTS {}", quote(&name));
            is_in_the_way(index).then(|| Step { sql, ..step.clone() })
        };
        late.iter().filter_map(needed).collect()
    }
}
