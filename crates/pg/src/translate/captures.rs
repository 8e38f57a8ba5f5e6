//! Notes where SQLite would take a name in a new view for something else. It ignores case, lets
//! conditions see the aliases of results, and does not call `count(*)` by the name `count`.

use sqlparser::ast::{Expr, UnaryOperator};

use super::expressions::{bare, written_number};
use super::scope::{Column, Scope};
use super::term::Term;
use super::{Result, Translator, folded};

impl Translator<'_> {
    fn captured(&mut self, name: &str) {
        self.differs(|| {
            format!("the name {name}, beside a result of that name or one with other capitals,")
        });
    }

    /// A column has been found in the scope at this `depth`.
    pub(super) fn audit_column(&mut self, table: Option<&String>, name: &str, depth: usize) {
        let Some(audit) = &self.audit else { return };
        let count = |columns: &[Column]| {
            columns.iter().filter(|it| it.name.eq_ignore_ascii_case(name)).count()
        };
        let alike = |scope: &Scope| match table {
            None => count(&scope.columns),
            Some(table) => {
                let tables = scope.tables.iter().filter(|it| it.name.eq_ignore_ascii_case(table));
                tables.map(|it| count(&it.columns)).sum()
            }
        };
        let is_alias =
            |(own, alias): &(usize, String)| *own > depth && alias.eq_ignore_ascii_case(name);
        let is_unnamed = |it: &Column| it.is_unnamed && it.is_called(name);
        let outermost = if self.scopes[depth].columns.iter().any(is_unnamed) { 0 } else { depth };
        if self.scopes[outermost..].iter().map(alike).sum::<usize>() > 1
            || table.is_none() && audit.aliases.iter().any(is_alias)
        {
            self.captured(name);
        }
    }

    /// An item of `ORDER BY` or `GROUP BY` stands for `term`.
    pub(super) fn audit_key(&mut self, key: &Expr, term: &Term, results: &[Column]) -> Result<()> {
        let mut unsigned = bare(key);
        while let Expr::UnaryOp { op: UnaryOperator::Plus | UnaryOperator::Minus, expr } = unsigned
        {
            unsigned = bare(expr);
        }
        if let Expr::Identifier(name) = bare(key) {
            self.audit_named_key(&folded(name)?, term, results);
        } else if written_number(key).is_none() && written_number(unsigned).is_some() {
            // To SQLite it is still the place of a result.
            self.differs(|| format!("sorting or grouping by {key}"));
        }
        Ok(())
    }

    fn audit_named_key(&mut self, name: &str, term: &Term, results: &[Column]) {
        let first = results.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        let is_rival = |it: &Column| it.name.eq_ignore_ascii_case(name) && it.term.sql != term.sql;
        let mut others = self.scopes.iter().flat_map(|it| &it.columns).chain(results);
        if first.is_some_and(|it| match it.term.sql == term.sql {
            true => it.is_unnamed && others.any(is_rival),
            false => it.name != name,
        }) {
            self.captured(name);
        }
    }

    /// These are joined by `NATURAL` or `USING`.
    pub(super) fn audit_shared(&mut self, left: &Scope, right: &Scope) {
        let spelling = |it: &Column| crate::names::fold(&it.name, !it.is_bare);
        let is_alike = |one: &&Column| {
            right
                .columns
                .iter()
                .any(|it| it.name.eq_ignore_ascii_case(&one.name) && spelling(it) != spelling(one))
        };
        if let Some(column) = self.audit.as_ref().and_then(|_| left.columns.iter().find(is_alike)) {
            self.captured(&column.name);
        }
    }
}
