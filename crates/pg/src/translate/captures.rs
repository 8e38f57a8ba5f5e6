//! Notes where SQLite would take a name in a new view for something else. It ignores case, and lets
//! conditions see the aliases of results.

use super::Translator;
use super::sources::{Column, Scope};
use super::term::Term;

impl Translator<'_> {
    fn captured(&mut self, name: &str) {
        self.differs(|| {
            format!("the name {name}, beside an alias like it or one with other capitals,")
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
        if self.scopes[depth..].iter().map(alike).sum::<usize>() > 1
            || table.is_none() && audit.aliases.iter().any(is_alias)
        {
            self.captured(name);
        }
    }

    /// A bare name after `ORDER BY` or `GROUP BY` stands for `term`.
    pub(super) fn audit_key(&mut self, name: &str, term: &Term, results: &[Column]) {
        let first = results.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        if first.is_some_and(|it| it.name != name && it.term.sql != term.sql) {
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
