//! The outline of DDL: enough to find names, definitions and expressions. SQLite checks the rest.

use crate::Error;
use crate::error::refuse;
use crate::lexer::{Kind, Token, closing, items, outermost, render, starts_with, tokenize};

pub(crate) type Tokens<'t> = &'t [Token<'t>];

/// Consumes a statement from its start.
pub(crate) struct Cursor<'t> {
    pub rest: Tokens<'t>,
}

impl Cursor<'_> {
    /// Consumes `words` if they come next.
    pub fn eat(&mut self, words: &[&str]) -> bool {
        let found = starts_with(self.rest, words);
        if found {
            self.rest = &self.rest[words.len()..];
        }
        found
    }

    /// Consumes a name, which may be qualified with `main`.
    pub fn name(&mut self) -> Result<String, Error> {
        let Some((first, rest)) = self.rest.split_first() else {
            refuse!("the statement ends where a name should be");
        };
        if !first.is_name() && first.kind != Kind::String {
            refuse!("near \"{}\": syntax error, a name should be here", first.text);
        }
        self.rest = rest;
        if !self.eat(&["."]) {
            return Ok(first.unquoted());
        }
        if !first.unquoted().eq_ignore_ascii_case("main") {
            refuse!("only the main database replicates. Remove \"{}.\"", first.text);
        }
        if self.rest.get(1).is_some_and(|next| next.is(".")) {
            refuse!("near \".\": syntax error");
        }
        self.name()
    }
}

/// The name of the table, index or view that a statement alters or drops.
pub fn target_of(sql: &str) -> Option<String> {
    let tokens = tokenize(sql);
    let mut cursor = Cursor { rest: tokens.get(2..)? };
    cursor.eat(&["IF", "EXISTS"]);
    cursor.name().ok().filter(|_| tokens[0].is_any(&["ALTER", "DROP"]))
}

/// A `CREATE TABLE` statement in parts.
pub(crate) struct TableSyntax<'t> {
    /// Up to the opening parenthesis.
    pub head: Tokens<'t>,
    pub columns: Vec<Tokens<'t>>,
    pub constraints: Vec<Tokens<'t>>,
    /// `STRICT` and `WITHOUT ROWID`.
    pub options: Tokens<'t>,
}

impl<'t> TableSyntax<'t> {
    pub fn parse(tokens: Tokens<'t>) -> Option<Self> {
        let open = tokens.iter().position(|token| token.is("("))?;
        let close = closing(tokens, open)?;
        let (constraints, columns) =
            items(&tokens[open + 1..close]).into_iter().partition(|item| {
                let openers = ["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"];
                item.first().is_none_or(|first| first.is_any(&openers))
            });
        Some(Self { head: &tokens[..open], columns, constraints, options: &tokens[close + 1..] })
    }

    /// The outline of a statement that SQLite has accepted.
    pub fn of(tokens: Tokens<'t>) -> Result<Self, Error> {
        Self::parse(tokens).ok_or_else(|| Error::Format("a table has no column list".into()))
    }

    /// Column definitions, then table constraints.
    pub fn definitions(&self) -> impl Iterator<Item = Tokens<'t>> + '_ {
        self.columns.iter().chain(&self.constraints).copied()
    }

    /// The definition of the column called `name`.
    pub fn column(&self, name: &str) -> Option<Tokens<'t>> {
        self.columns.iter().copied().find(|it| it[0].unquoted().eq_ignore_ascii_case(name))
    }
}

/// The indexed terms and the condition of a `CREATE INDEX` statement.
pub(crate) struct IndexSyntax<'t> {
    /// Through the closing parenthesis.
    pub head: Tokens<'t>,
    pub table: String,
    /// Without `ASC` and `DESC`.
    pub terms: Vec<Tokens<'t>>,
    /// Empty unless the index is partial.
    pub condition: Tokens<'t>,
}

impl<'t> IndexSyntax<'t> {
    /// The outline of a statement that SQLite has accepted.
    pub fn of(tokens: Tokens<'t>) -> Result<Self, Error> {
        let open = tokens.iter().position(|token| token.is("(")).filter(|&open| open > 0);
        let Some((open, close)) = open.and_then(|open| Some((open, closing(tokens, open)?))) else {
            return Err(Error::Format("an index has no column list".into()));
        };
        let without_order = |term: Tokens<'t>| match term {
            [rest @ .., last] if !rest.is_empty() && last.is_any(&["ASC", "DESC"]) => rest,
            _ => term,
        };
        Ok(Self {
            head: &tokens[..=close],
            table: tokens[open - 1].unquoted(),
            terms: items(&tokens[open + 1..close]).into_iter().map(without_order).collect(),
            condition: tokens.get(close + 2..).unwrap_or_default(),
        })
    }
}

/// What is inside the parentheses after each `keyword` of a definition, such as `CHECK` or `AS`.
pub(crate) fn clauses<'t>(definition: Tokens<'t>, keyword: &str) -> Vec<Tokens<'t>> {
    outermost(definition)
        .filter(|&(at, _)| starts_with(&definition[at..], &[keyword, "("]))
        .filter_map(|(at, _)| Some(&definition[at + 2..closing(definition, at + 1)?]))
        .collect()
}

/// Whether a definition has these keywords in a row, outside parentheses.
pub(crate) fn has_words(definition: Tokens, words: &[&str]) -> bool {
    outermost(definition).any(|(at, _)| starts_with(&definition[at..], words))
}

/// Tokens without their case or their quoting. Strings stay as they are.
pub(crate) fn canonical(tokens: Tokens) -> Vec<String> {
    let word = |token: &Token| match token.kind {
        Kind::String => token.text.to_owned(),
        _ => token.unquoted().to_ascii_lowercase(),
    };
    tokens.iter().map(word).collect()
}

/// Whether a `CREATE TABLE` statement says `STRICT`.
pub(crate) fn is_strict(sql: &str) -> bool {
    tokenize(sql).iter().rev().take_while(|token| !token.is(")")).any(|token| token.is("STRICT"))
}

/// A `CREATE TABLE` statement with one definition a line.
pub(crate) fn lay_out_table(sql: &str) -> String {
    let tokens = tokenize(sql);
    let Some(table) = TableSyntax::parse(&tokens) else { return sql.to_owned() };
    let lines: Vec<_> = table.definitions().map(|it| format!("    {}", render(it))).collect();
    format!("{} (\n{}\n) {}", render(table.head), lines.join(",\n"), render(table.options))
}
