//! The parts of stored DDL that SQLite's pragmas do not give.

use crate::lexer::{Token, outermost, render, tokenize};
use crate::syntax::{IndexSyntax, TableSyntax, clauses, has_words};

pub struct TableText {
    pub columns: Vec<ColumnText>,
    pub is_strict: bool,
    pub has_rowid: bool,
}

impl TableText {
    pub fn of(sql: &str) -> Option<Self> {
        let tokens = tokenize(sql);
        let TableSyntax { columns, options, .. } = TableSyntax::parse(&tokens)?;
        Some(Self {
            columns: columns.into_iter().map(ColumnText::of).collect(),
            is_strict: has_words(options, &["STRICT"]),
            has_rowid: !has_words(options, &["WITHOUT"]),
        })
    }
}

pub struct ColumnText {
    pub collation: Option<String>,
    /// Its expression, if it is generated.
    pub generation: Option<String>,
}

impl ColumnText {
    fn of(definition: &[Token<'_>]) -> Self {
        let collate = outermost(definition).filter(|(_, token)| token.is("COLLATE")).last();
        Self {
            collation: collate.and_then(|(at, _)| definition.get(at + 1)).map(Token::unquoted),
            generation: clauses(definition, "AS").pop().map(render),
        }
    }
}

#[derive(Default)]
pub struct IndexText {
    /// Without `ASC` and `DESC`.
    pub terms: Vec<String>,
    /// Without the table's name before any column's.
    pub condition: Option<String>,
}

impl IndexText {
    pub fn of(sql: &str) -> Option<Self> {
        let tokens = tokenize(sql);
        let IndexSyntax { terms, condition, .. } = IndexSyntax::of(&tokens).ok()?;
        let qualifies = |at: usize| condition[at..].iter().take(2).any(|token| token.is("."));
        let words = (0..condition.len()).filter(|at| !qualifies(*at)).map(|at| condition[at].text);
        let condition = Some(Vec::from_iter(words).join(" ")).filter(|it| !it.is_empty());
        Some(Self { terms: terms.into_iter().map(render).collect(), condition })
    }
}
