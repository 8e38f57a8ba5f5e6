//! The parts of stored DDL that SQLite's pragmas do not give.

use crate::lexer::{render, tokenize};
use crate::syntax::{IndexSyntax, TableSyntax, clauses, has_words};

pub struct TableText {
    /// Of its columns.
    pub definitions: Vec<String>,
    /// The expressions of those that are generated.
    pub generations: Vec<String>,
    pub is_strict: bool,
    pub has_rowid: bool,
}

impl TableText {
    pub fn of(sql: &str) -> Option<Self> {
        let tokens = tokenize(sql);
        let TableSyntax { columns, options, .. } = TableSyntax::parse(&tokens)?;
        Some(Self {
            definitions: columns.iter().map(|it| render(it)).collect(),
            generations: columns.iter().flat_map(|it| clauses(it, "AS")).map(render).collect(),
            is_strict: has_words(options, &["STRICT"]),
            has_rowid: !has_words(options, &["WITHOUT"]),
        })
    }
}

#[derive(Default)]
pub struct IndexText {
    /// Without `ASC` and `DESC`.
    pub terms: Vec<String>,
    pub condition: Option<String>,
}

impl IndexText {
    pub fn of(sql: &str) -> Option<Self> {
        let tokens = tokenize(sql);
        let IndexSyntax { terms, condition, .. } = IndexSyntax::of(&tokens).ok()?;
        let condition = (!condition.is_empty()).then(|| render(condition));
        Some(Self { terms: terms.into_iter().map(render).collect(), condition })
    }
}
