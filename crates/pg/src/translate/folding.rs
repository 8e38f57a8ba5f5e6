//! Finds the expressions on constants, which PostgreSQL computes as it plans a statement.
//!
//! An error there fails the statement, even if no row needs the value. PostgreSQL skips what a constant
//! condition rules out, and so does this. It skips more, such as a subquery's unused results. Where it
//! might, a constant that fails gets a refusal in place of its own error.

use super::{MAX_COLUMNS, Result, Stop, Translator, unsupported};
use crate::error::state;
use crate::schema::Schema;

#[derive(Default)]
pub(super) struct Folding {
    constants: Vec<Constant>,
    /// What must hold for the expression that is being read to be needed. `None` depends on the rows.
    guards: Vec<Option<String>>,
    /// How many of the queries around it may have results that are not used.
    pub optional: usize,
    /// Planning may make a constant of a guard, through a NULL, a parameter or a subquery's column.
    pub may_decide: bool,
    /// How many times and arrays have become text. PostgreSQL leaves that until a row needs it.
    pub printings: usize,
}

struct Constant {
    /// In SQLite's dialect, with the guards that are constants.
    sql: String,
    is_optional: bool,
    is_guarded: bool,
}

/// How many constants, and how many values that are none, had been met at some point.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    constants: usize,
    variables: usize,
    printings: usize,
}

impl Folding {
    /// Forgets those that the statement is sure to compute as it runs.
    pub fn forget_needed_since(&mut self, mark: Mark) {
        let later = self.constants.split_off(mark.constants);
        self.constants.extend(later.into_iter().filter(|it| it.is_optional || it.is_guarded));
    }

    pub fn check(&self, schema: &Schema) -> Result<()> {
        let is_sure = |it: &&Constant| !(it.is_optional || it.is_guarded && self.may_decide);
        let failure = |all: Vec<&Constant>| {
            all.chunks(MAX_COLUMNS).find_map(|some| {
                let list = Vec::from_iter(some.iter().map(|it| &*it.sql)).join(", ");
                let failure = schema.compute(&format!("SELECT {list}")).err();
                failure.filter(|it| it.state.starts_with("22") || it.state == state::NOT_SUPPORTED)
            })
        };
        let (sure, others) = self.constants.iter().partition(is_sure);
        failure(sure).map_or(Ok(()), |error| Err(Stop::Refused(error)))?;
        failure(others).map_or(Ok(()), |error| {
            unsupported(format_args!("a constant that fails ({}) in this place", error.message))
        })
    }
}

impl Translator<'_> {
    pub(super) fn mark(&self) -> Mark {
        let counts = self.counts;
        let variables = counts.variables + counts.queries + counts.random_values;
        Mark {
            constants: self.folding.constants.len(),
            variables,
            printings: self.folding.printings,
        }
    }

    /// `sql` is the translation of what has been read since `mark`.
    pub(super) fn note_constant(&mut self, mark: Mark, sql: &str) {
        self.folding.may_decide |= sql == "NULL";
        // Only the translation's own functions fail.
        if !self.is_constant_since(mark) || !sql.contains("pg_") {
            return;
        }
        let Folding { constants, guards, optional, printings, .. } = &mut self.folding;
        let known = Vec::from_iter(guards.iter().flatten().map(String::as_str)).join(" AND ");
        let sql = match known.is_empty() {
            true => sql.to_owned(),
            false => format!("iif({known}, {sql}, NULL)"),
        };
        constants.truncate(mark.constants);
        let is_guarded = guards.contains(&None);
        constants.push(Constant {
            sql,
            is_optional: *optional > 0 || *printings > mark.printings,
            is_guarded,
        });
    }

    /// Runs `work`, whose [guards](Self::guard) end with it.
    pub(super) fn guarded<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let count = self.folding.guards.len();
        let result = work(self);
        self.folding.guards.truncate(count);
        result
    }

    /// Whether all that has been read since `mark` is constant.
    pub(super) fn is_constant_since(&self, mark: Mark) -> bool {
        self.mark().variables == mark.variables
    }

    /// What is read from now on is needed only if `sql` passes `test`, such as `IS NULL`.
    pub(super) fn guard(&mut self, is_constant: bool, sql: &str, test: &str) {
        self.folding.may_decide |= is_constant;
        self.folding.guards.push(is_constant.then(|| format!("({sql}) {test}")));
    }

    /// Runs `work` on a query whose results PostgreSQL may leave out.
    pub(super) fn optional<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.folding.optional += 1;
        let result = work(self);
        self.folding.optional -= 1;
        self.folding.may_decide = true;
        result
    }
}
