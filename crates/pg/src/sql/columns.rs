//! Gives a new table or view the columns that PostgreSQL would. SQLite keeps the case of a name that
//! has no quotes, and expands a view's `*` anew each time, so that it takes in later columns.

use std::collections::HashSet;

use meshrow_schema::lexer::{Kind, Token, outermost, render, starts_with, tokenize};
use meshrow_schema::quote;

use super::ddl::{CONSTRAINTS, definitions};
use super::dialect::{Rewrite, clause};
use crate::schema::Schema;
use crate::translate::query_of;

const AFTER_FROM: &[&str] =
    &["WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "UNION", "INTERSECT", "EXCEPT"];

/// `sql` is DDL in SQLite's syntax.
pub(super) fn settle_columns(sql: &str, schema: &Schema) -> String {
    let tokens = tokenize(sql);
    let mut rewrite = Rewrite::new(sql, &tokens);
    let names: HashSet<_> = if starts_with(&tokens, &["CREATE", "VIEW"]) {
        let query = query_of(&tokens);
        let head = &tokens[..tokens.len() - query.len()];
        expand_wildcards(&mut rewrite, head.len(), schema);
        let results = column_names(&render(query), schema).unwrap_or_default();
        let listed = head.iter().skip_while(|it| !it.is("(")).filter(|it| !it.is("AS"));
        let aliases = query.iter().filter(|it| results.iter().any(|name| name == it.text));
        listed.chain(aliases).map(|it| it.offset).collect()
    } else if let Some((_, items)) = definitions(&tokens) {
        let firsts = items.into_iter().filter_map(<[_]>::first);
        firsts.filter(|it| !it.is_any(CONSTRAINTS)).map(|it| it.offset).collect()
    } else {
        match &tokens[..] {
            [verb, .., old, to, new] if verb.is("ALTER") && to.is("TO") && !old.is("RENAME") => {
                [new.offset].into()
            }
            _ => HashSet::new(),
        }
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

/// Writes out each `*` among the results of the query that begins at the token `start`.
fn expand_wildcards(rewrite: &mut Rewrite, start: usize, schema: &Schema) -> Option<()> {
    let query = &rewrite.tokens[start..];
    let with = render(&query[..outermost(query).find(|(_, it)| it.is("SELECT"))?.0]);
    let is_wildcard = |&(at, token): &(usize, &Token)| {
        let follows = |it: &Token| it.is_any(&["SELECT", "DISTINCT", "ALL", ",", "."]);
        token.is("*") && query[..at].last().is_some_and(follows)
    };
    let expand = |(at, _): (usize, _)| {
        let first = if query[at - 1].is(".") { at.checked_sub(2)? } else { at };
        let (table, from) = (render(&query[first..at]), clause(&query[at..], "FROM", AFTER_FROM)?);
        let names = column_names(&format!("{with} SELECT {table}* FROM {}", render(from)), schema)?;
        // Two tables' columns of one name cannot be told apart by it.
        let distinct: HashSet<_> = names.iter().map(|it| it.to_ascii_lowercase()).collect();
        // Without `AS`, SQLite would keep the quotes in the name of a full join's shared column.
        let list: Vec<_> = names.iter().map(|it| format!("{table}{0} AS {0}", quote(it))).collect();
        (distinct.len() == list.len()).then(|| (start + first..start + at + 1, list.join(", ")))
    };
    let lists: Option<Vec<_>> = outermost(query).filter(is_wildcard).map(expand).collect();
    lists?.into_iter().for_each(|(range, list)| rewrite.replace(range, format!(" {list} ")));
    Some(())
}

/// Nothing if the query is wrong, which the planner of the change will say in its own words.
fn column_names(query: &str, schema: &Schema) -> Option<Vec<String>> {
    Some(schema.describe(query).ok()?.columns.into_iter().map(|(name, _)| name).collect())
}
