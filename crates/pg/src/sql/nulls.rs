//! Gives NULL its place in PostgreSQL's order, in a statement that is otherwise read as SQLite's.

use std::collections::HashSet;

use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, items, outermost, starts_with};

use super::dialect::Rewrite;
use super::lexer::starts_operand;

/// What may follow the terms of an `ORDER BY`.
const ENDERS: &[&str] = &["LIMIT", "FOR", "ON", "RETURNING", "ROWS", "RANGE", "GROUPS"];
/// With one of these, a name may give NULL though its column holds none.
const NULL_MAKERS: &[&str] = &["LEFT", "RIGHT", "FULL", "UNION", "WITH"];

/// Adds `NULLS LAST` or `NULLS FIRST` to each term of an `ORDER BY` that says neither.
pub(super) fn sort_last(rewrite: &mut Rewrite, catalog: &Catalog) {
    let (tokens, mut required) = (rewrite.tokens, None);
    for start in (2..tokens.len()).filter(|at| starts_with(&tokens[at - 2..], &["ORDER", "BY"])) {
        let required = required.get_or_insert_with(|| never_null(tokens, catalog));
        let mut end = start;
        for term in items(terms(&tokens[start..])) {
            end += term.len() + 1;
            let value = match term {
                [] => continue,
                [.., word, _] if word.is("NULLS") => continue,
                [value @ .., direction] if direction.is_any(&["ASC", "DESC"]) => value,
                _ => term,
            };
            // SQLite would not use an index for a later term that has the clause.
            let is_required = |name: &Token| required.contains(&name.unquoted().to_lowercase());
            match value {
                [name] if is_required(name) => {}
                [_, dot, name] if dot.is(".") && is_required(name) => {}
                _ if term[term.len() - 1].is("DESC") => rewrite.append(end - 2, " NULLS FIRST "),
                _ => rewrite.append(end - 2, " NULLS LAST "),
            }
        }
    }
}

/// The list at the start of `rest`.
fn terms<'t, 'a>(rest: &'t [Token<'a>]) -> &'t [Token<'a>] {
    let mut depth = 0;
    let inside = rest.iter().take_while(|token| {
        depth += i32::from(token.is("(")) - i32::from(token.is(")"));
        depth >= 0 && !(depth == 0 && token.is("ORDER"))
    });
    let rest = &rest[..inside.count()];
    let is_name =
        |at: usize| at == 0 || starts_operand(Some(&rest[at - 1])) || rest[at - 1].is(".");
    let end = outermost(rest).find(|(at, token)| token.is_any(ENDERS) && !is_name(*at));
    &rest[..end.map_or(rest.len(), |(at, _)| at)]
}

/// The names, in lower case, that in this statement can only be columns that hold no NULL.
fn never_null(tokens: &[Token], catalog: &Catalog) -> HashSet<String> {
    let (tables, views) = catalog.named_in(tokens);
    // An aggregate of no rows gives NULL for the columns beside it, which a subquery could pass on.
    let has_subquery = |it: &[Token]| it[0].is_any(&["FROM", "JOIN", ","]) && it[1].is("(");
    if !views.is_empty()
        || tokens.iter().any(|token| token.is_any(NULL_MAKERS))
        || tokens.windows(2).any(has_subquery)
    {
        return HashSet::new();
    }
    let (mut required, mut others) = (HashSet::new(), HashSet::new());
    for table in tables {
        for column in &table.columns {
            let is_key = table.key.iter().any(|part| part.column == column.id);
            let names = if column.not_null || is_key { &mut required } else { &mut others };
            names.insert(column.name.to_lowercase());
        }
    }
    let is_alias = |pair: &&[Token]| {
        let may_name = pair[1].is_name() || pair[1].kind == Kind::String;
        pair[0].is("AS") || !starts_operand(Some(&pair[0])) && !pair[0].is(".") && may_name
    };
    others.extend(tokens.windows(2).filter(is_alias).map(|it| it[1].unquoted().to_lowercase()));
    &required - &others
}
