//! Gives a new view the columns that PostgreSQL would. SQLite keeps the case of a name that
//! has no quotes.

use std::collections::HashSet;

use meshrow_schema::lexer::{Kind, render, starts_with, tokenize};

use super::dialect::Rewrite;
use super::wildcards::{column_names, expand_wildcards};
use crate::schema::Schema;
use crate::translate::query_of;

/// `sql` is DDL in SQLite's syntax.
pub(super) fn settle_columns(sql: &str, schema: &Schema) -> String {
    let tokens = tokenize(sql);
    let mut rewrite = Rewrite::new(sql, &tokens);
    let names: HashSet<_> = {
        let query = query_of(&tokens);
        let head = &tokens[..tokens.len() - query.len()];
        let results = column_names(&render(query), schema).unwrap_or_default();
        if !results.is_empty() {
            expand_wildcards(&mut rewrite, head.len(), schema);
        }
        let listed = head.iter().skip_while(|it| !it.is("(")).filter(|it| !it.is("AS"));
        let aliases = query.iter().filter(|it| results.iter().any(|name| name == it.text));
        listed.chain(aliases).map(|it| it.offset).collect()
    };
    for (at, token) in tokens.iter().enumerate() {
        let has_capital = token.text.contains(|it: char| it.is_ascii_uppercase());
        let is_qualifier = starts_with(&tokens[at + 1..], &["."]);
        if token.kind == Kind::Word && has_capital && !is_qualifier && names.contains(&token.offset)
        {
            rewrite.replace(at..at + 1, token.text.to_ascii_lowercase());
        }
    }
    rewrite.render()
}
