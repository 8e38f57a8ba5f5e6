//! The rules for [linearizable tables](crate::linearizable).

use super::{Draft, Exempt};
use crate::error::refuse;
use crate::lexer::{render, tokenize};
use crate::linearizable::{OUTCOMES, OUTCOMES_INDEX, OUTCOMES_TABLE, apart, is_same_table};
use crate::syntax::{Cursor, IndexSyntax, Tokens};
use crate::{Catalog, Error, inspect, options, rules};

impl Draft {
    /// Takes the place of a `CREATE` statement that needs other treatment, and says whether this was one.
    pub(super) fn create_for_linearizable(
        &mut self,
        name: &str,
        tokens: Tokens,
        exempt: Exempt,
    ) -> Result<bool, Error> {
        if name.eq_ignore_ascii_case(OUTCOMES) && is_same_table(&render(tokens), OUTCOMES_TABLE) {
            // A dump has it.
            return self.add_outcomes().map(|()| true);
        } else if name.eq_ignore_ascii_case(OUTCOMES_INDEX.0) && self.has_outcomes() {
            return Ok(true);
        }
        let is_linearizable = tokens[1].is("TABLE") && options::says_linearizable(tokens);
        let Some(statements) =
            is_linearizable.then(|| apart(tokens, name, &self.catalog)).flatten()
        else {
            return Ok(false);
        };
        statements.iter().try_for_each(|sql| self.statement(sql, &tokenize(sql), exempt))?;
        Ok(true)
    }

    /// `cursor` is after `CREATE UNIQUE INDEX`.
    pub(super) fn create_unique(
        &mut self,
        tokens: Tokens,
        mut cursor: Cursor,
        exempt: Exempt,
    ) -> Result<(), Error> {
        let if_absent = cursor.eat(&["IF", "NOT", "EXISTS"]);
        let name = cursor.name()?;
        rules::check_name(&name)?;
        self.conn.prepare(&render(tokens))?;
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let table = self.table(&IndexSyntax::of(tokens)?.table)?;
        if !table.is_linearizable() {
            refuse!("{}", rules::NO_UNIQUE);
        } else if if_absent && self.catalog.has_name(&name) {
            return Ok(());
        } else if table.id <= self.old.last_table_id {
            refuse!(
                "UNIQUE can be declared only in the change that creates {}, since a duplicate may \
                 be on its way. Create a new table, and copy the rows",
                table.name
            );
        }
        match exempt(&name) || exempt(&table.name) {
            true => self.run(render(tokens), None, None),
            false => self.create_index(tokens, &name),
        }
    }

    fn has_outcomes(&self) -> bool {
        self.catalog.table(OUTCOMES).is_some_and(|it| is_same_table(&it.sql, OUTCOMES_TABLE))
    }

    fn add_outcomes(&mut self) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        if !self.catalog.has_name(OUTCOMES) {
            self.run(OUTCOMES_TABLE.into(), None, Some(OUTCOMES.into()))?;
        } else if !self.has_outcomes() {
            refuse!(
                "linearizable tables need {OUTCOMES} for their idempotency keys, as Meshrow makes it"
            );
        }
        match self.catalog.has_name(OUTCOMES_INDEX.0) {
            true => Ok(()),
            false => self.run(OUTCOMES_INDEX.1.into(), None, None),
        }
    }

    /// Without its option a table would keep unique indexes that nothing enforces. Without the outcomes, its keyed
    /// writes would run again.
    fn check_linearizable_tables(&self) -> Result<(), Error> {
        let outcomes = |catalog: &Catalog| catalog.table(OUTCOMES).map(|it| it.id);
        let mut old = self.old.tables.iter().filter(|it| it.is_linearizable());
        for table in old.clone().filter_map(|it| self.catalog.table_by_id(it.id)) {
            if !table.is_linearizable() {
                refuse!(
                    "{} must stay linearizable. Create a new table, and copy the rows",
                    table.name
                );
            }
        }
        if old.any(|it| it.name == OUTCOMES) && outcomes(&self.old) != outcomes(&self.catalog) {
            refuse!("{OUTCOMES} has the idempotency keys of writes that have run, and must stay");
        }
        Ok(())
    }

    /// The table of outcomes comes with the first linearizable table, and then stays.
    pub(super) fn finish_linearizable_tables(&mut self) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        self.check_linearizable_tables()?;
        let mut others = self.catalog.tables.iter().filter(|it| it.name != OUTCOMES);
        if others.any(|it| it.is_linearizable()) {
            self.add_outcomes()?;
        }
        inspect::refresh_statements(&self.conn, &mut self.catalog)
    }
}
