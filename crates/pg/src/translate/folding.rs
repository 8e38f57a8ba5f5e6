//! Finds the expressions on constants, which PostgreSQL computes as it plans a statement.
//!
//! An error there fails the statement, even if no row needs the value. PostgreSQL skips what a constant
//! condition rules out, and so does this. It skips more, such as a subquery's unused results. Where it
//! might, [`planning`](super::planning) looks closer. A doubt that remains gets a refusal.

use super::{MAX_COLUMNS, Result, Stop, Translator};
use crate::error::{Error, state};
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
    /// How many times and arrays have become text, or come from it. PostgreSQL leaves that until a
    /// row needs it, or until it estimates a condition.
    pub printings: usize,
    /// How many of the variables planning has made constants of.
    pub settled: usize,
    /// How many results of queries have been constants.
    pub constant_results: usize,
    /// One is a column of a subquery, so planning may find constants that this translation does not.
    pub has_constant_column: bool,
}

#[derive(Clone)]
pub(super) struct Constant {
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

    pub fn take_since(&mut self, mark: Mark) -> Vec<Constant> {
        self.constants.split_off(mark.constants)
    }

    /// Takes what was found in a view that SQLite runs as it is written. If that computes on
    /// constants, it is in SQLite's dialect, where PostgreSQL's errors do not apply.
    pub fn note_view(&mut self, view: &Folding) {
        let has_constant_column = view.constant_results > 0 || view.has_constant_column;
        self.has_constant_column |= has_constant_column && view.constants.is_empty();
    }

    /// Takes those of `other`, which PostgreSQL may or may not compute.
    pub fn add_doubts(&mut self, other: Self) {
        let doubtful = |it| Constant { is_optional: true, ..it };
        self.constants.extend(other.constants.into_iter().map(doubtful));
        self.settled += other.settled;
    }

    /// Keeps it with the guards that hold here.
    pub fn note(&mut self, mut constant: Constant) {
        let known = Vec::from_iter(self.guards.iter().flatten().map(String::as_str)).join(" AND ");
        if !known.is_empty() {
            constant.sql = format!("iif({known}, {}, NULL)", constant.sql);
        }
        constant.is_guarded |= self.guards.contains(&None);
        constant.is_optional |= self.optional > 0;
        self.constants.push(constant);
    }

    /// Fails if PostgreSQL is sure to. Gives a refusal if it may.
    pub fn check(&self, schema: &Schema) -> Result<Option<Error>> {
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
        Ok(failure(others).map(|Error { message, .. }| {
            Error::unsupported(format_args!("a constant that fails ({message}) in this place"))
        }))
    }
}

impl Translator<'_> {
    pub(super) fn mark(&self) -> Mark {
        let counts = self.counts;
        let variables =
            counts.variables + counts.queries + counts.random_values - self.folding.settled;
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
        let is_optional = self.folding.printings > mark.printings;
        if self.planning.as_ref().is_some_and(|it| is_optional || it.moves_conditions)
            && !self.is_filter
        {
            return;
        }
        // Planning may have put a value in the place of the earlier ones.
        if self.planning.is_none() {
            self.folding.constants.truncate(mark.constants);
        }
        self.folding.note(Constant { sql: sql.to_owned(), is_optional, is_guarded: false });
    }

    /// What has been read since `mark` has turned out to be a constant.
    pub(super) fn settle_since(&mut self, mark: Mark) {
        self.folding.settled += self.mark().variables - mark.variables;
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
