//! A table's `CHECK` constraints, under the names that PostgreSQL would give them.

use std::collections::HashSet;
use std::ops::Range;

use crate::lexer::{Kind, closing, outermost, render, starts_with, tokenize};
use crate::syntax::{TableSyntax, Tokens};
use crate::{Column, Table, forms};

/// A `CHECK` that a table's author wrote.
pub struct Check<'t> {
    pub name: String,
    pub expression: String,
    /// Those that it reads.
    pub columns: Vec<&'t Column>,
    /// The column in whose definition it stands, if any.
    pub(crate) owner: Option<&'t Column>,
    /// Its bytes in the table's statement, with its name.
    pub(crate) span: Range<usize>,
}

/// The bytes of these tokens of a definition, and of any `CONSTRAINT name` before them.
pub(crate) fn span(definition: Tokens, first: usize, last: usize) -> Range<usize> {
    let named = first.checked_sub(2).filter(|&at| definition[at].is("CONSTRAINT"));
    definition[named.unwrap_or(first)].offset..definition[last].end()
}

impl Table {
    /// One that its author did not name is named after the table and its column. A change that would
    /// alter that name writes it into the definition.
    pub fn named_checks(&self) -> Vec<Check<'_>> {
        let (tokens, mut checks) = (tokenize(&self.sql), Vec::new());
        let definitions = TableSyntax::parse(&tokens).map(|it| Vec::from_iter(it.definitions()));
        for (place, definition) in
            definitions.into_iter().flatten().map(forms::as_written).enumerate()
        {
            for (at, word) in outermost(definition).filter(|(_, it)| it.is("CHECK")) {
                let Some(close) = closing(definition, at + 1) else { continue };
                let (inside, span) = (&definition[at + 2..close], span(definition, at, close));
                let name = match definition[..at].last().filter(|_| span.start < word.offset) {
                    Some(name) if name.kind == Kind::Word => name.text.to_ascii_lowercase(),
                    name => name.map(|it| it.unquoted()).unwrap_or_default(),
                };
                let (columns, owner) = (self.columns_in(inside), self.columns.get(place));
                checks.push(Check { name, expression: render(inside), columns, owner, span });
            }
        }
        let mut taken: HashSet<_> = checks.iter().map(|it| it.name.clone()).collect();
        for check in checks.iter_mut().filter(|it| it.name.is_empty()) {
            let stem = match check.columns[..] {
                [only] => format!("{}_{}_check", self.name, only.name),
                _ => format!("{}_check", self.name),
            };
            let mut free =
                (0..).map(|at| if at == 0 { stem.clone() } else { format!("{stem}{at}") });
            check.name = free.find(|it| taken.insert(it.clone())).unwrap_or_default();
        }
        checks
    }

    fn columns_in(&self, expression: Tokens) -> Vec<&Column> {
        let mut named = Vec::new();
        for (at, token) in expression.iter().enumerate() {
            if token.is_name() && !starts_with(&expression[at + 1..], &["("]) {
                named.extend(self.column(&token.unquoted()).filter(|it| !named.contains(it)));
            }
        }
        named
    }
}
