//! Refuses DDL that PostgreSQL would accept, but whose expressions mean something else to SQLite.
//!
//! SQLite reads a stored expression on every node, so it must mean the same there. Those of a plain
//! index are let through, since they change no answer.

use std::collections::{HashMap, HashSet};

use meshrow_node::block_in_place;
use meshrow_schema::lexer::{Kind, Token, closing, items, render, starts_with, tokenize};
use meshrow_schema::{Catalog, TypeName, View, syntax_error, target_of, with_postgres_names};
use meshrow_store::budget;

use super::dialect::plain;
use super::lexer::starts_operand;
use super::tables::translated;
use super::words::{check_words, starts_escaped};
use crate::error::{Error, Result, state};
use crate::names;
use crate::prepared::Request;
use crate::translate::{
    Definitions, check_syntax, difference_in_query, needs_translation, query_of,
};
use crate::types::Type;

/// Functions that both dialects have, and that differ in their answers.
const FUNCTIONS: &[&str] = &[
    "CAST",
    "concat",
    "date",
    "json_each",
    "lower",
    "random",
    "round",
    "substr",
    "substring",
    "upper",
];
const OPERATORS: &[&str] = &["LIKE", "->", "->>"];
const ARITHMETIC: &[&str] = &["+", "-", "*", "/", "%"];
/// What may stand between a column and the constants that it is compared with.
const LINKS: &[&str] =
    &["=", "<>", "!=", "<", "<=", ">", ">=", "NOT", "IN", "BETWEEN", "AND", "(", ","];

/// The statement as the node takes it, which may be as several.
pub(crate) fn checked_ddl(request: Request) -> Result<String> {
    let several = super::several::split(request.tokens)?;
    if several.is_empty() {
        return checked_statement(request);
    }
    let statements = several.iter().map(|tokens| checked_statement(Request { tokens, ..request }));
    Ok(statements.collect::<Result<Vec<_>>>()?.join("; "))
}

fn checked_statement(request: Request) -> Result<String> {
    let Request { source, tokens, schema, .. } = request;
    let outcome = translated(request).and_then(|sql| match () {
        () if starts_with(tokens, &["CREATE", "VIEW"]) => checked_view(request, &sql),
        () if creates_index(tokens) => check_words(tokens).map(|()| sql),
        () => Ok(sql),
    });
    outcome.or_else(|error| match plain(source, tokens) {
        // What it names may be older than these rules.
        sql if does_nothing(&sql, &schema.catalog) && !comes_first(&error, request) => Ok(sql),
        sql if syntax_error(&sql).is_none() => Err(error.naming_other_dialect()),
        _ => Err(error),
    })
}

fn creates_index(tokens: &[Token]) -> bool {
    starts_with(tokens, &["CREATE", "INDEX"]) || starts_with(tokens, &["CREATE", "UNIQUE", "INDEX"])
}

/// Whether PostgreSQL finds this mistake before it heeds `IF NOT EXISTS`.
fn comes_first(error: &Error, Request { source, tokens, .. }: Request) -> bool {
    error.is_mistake() && (creates_index(tokens) || check_syntax(source, tokens).is_err())
}

pub(crate) fn does_nothing(sql: &str, catalog: &Catalog) -> bool {
    let all = tokenize(sql);
    let tokens = &all[usize::from(starts_with(&all, &["CREATE", "UNIQUE"]))..];
    let exists = |name| names::relation_called(catalog, &names::of_token(name)).is_some();
    tokens.get(5).is_some_and(exists)
        && starts_with(&tokens[2..], &["IF", "NOT", "EXISTS"])
        && !starts_with(&tokens[6..], &["."])
}

/// Refuses a `CREATE VIEW` whose query the dialects read differently.
pub(crate) fn check_query(request: Request) -> Result<()> {
    check_words(request.tokens)?;
    let by_types = difference_by_types(request)?;
    let difference = difference_by_words(request, request.tokens).or(by_types);
    difference.map_or(Ok(()), |what| Err(read_otherwise(&what)))
}

/// The same for a check on a table that exists, or for the value of a column that is `declared` so.
pub(crate) fn check_stored(
    request: Request,
    table: &str,
    expression: &[Token],
    declared: Option<&str>,
) -> Result<()> {
    let Request { source, tokens, schema, reading, .. } = request;
    check_words(tokens)?;
    let stored =
        schema.catalog.table(table).ok_or_else(|| names::no_table(&schema.catalog, table))?;
    let definitions = Definitions::of_empty(stored, source, schema, reading);
    check_expression(request, expression, definitions.difference(expression, declared)?)
}

fn checked_view(request: Request, sql: &str) -> Result<String> {
    check_query(request)?;
    let is_marked = needs_mark(request).map_err(|it| read_otherwise(&it))?;
    let catalog = &request.schema.catalog;
    let bind = || {
        budget::compiling(sql.len() + catalog.text_bytes(), || with_postgres_names(catalog, sql))
    };
    let sql = block_in_place(|| budget::confine(bind))?
        .map_err(|error| Error::new(state::NOT_SUPPORTED, error.to_string()))?;
    check_distinct_names(&sql, request)?;
    Ok(if is_marked { View::marked(&sql) } else { sql })
}

/// SQLite would number the second of two such columns of a view.
fn check_distinct_names(view: &str, request: Request) -> Result<()> {
    let tokens = tokenize(view);
    let query = query_of(&tokens);
    if tokens[..tokens.len() - query.len()].iter().any(|it| it.is("(")) {
        return Ok(());
    }
    // Planning says what is wrong with a query that does not compile.
    let (described, mut seen) =
        (request.schema.describe(&render(query)).unwrap_or_default(), HashSet::new());
    match described.columns.iter().find(|(name, _)| !seen.insert(name.to_ascii_lowercase())) {
        Some((name, _)) => Err(Error::new(
            "42701",
            format!("the view has two columns named {name}. Give one an alias"),
        )),
        None => Ok(()),
    }
}

/// Refuses a check, a generated value or a part of a unique index that SQLite would read otherwise.
/// `by_types` is what the translator has found in it.
pub(super) fn check_expression(
    request: Request,
    expression: &[Token],
    by_types: Option<String>,
) -> Result<()> {
    let difference = difference_by_words(request, expression).or(by_types);
    let difference = difference.or_else(|| unguarded_division(request, expression));
    difference.map_or(Ok(()), |what| Err(read_otherwise(&what)))
}

fn read_otherwise(what: &str) -> Error {
    let message = format!(
        "{what} is not supported in a view, check, generated column or unique index, which SQLite \
         would read in its own way"
    );
    Error::new(state::NOT_SUPPORTED, message)
}

fn difference_by_words(request: Request, expression: &[Token]) -> Option<String> {
    let typed = typed_columns(request.tokens, &request.schema.catalog);
    let kind_of = |name: &Token| match name.is_any(&["CURRENT_DATE", "CURRENT_TIMESTAMP"]) {
        true => Some(Type::Timestamptz),
        false if name.is_name() => typed.get(&name.unquoted().to_ascii_lowercase()).copied(),
        false => None,
    };
    (0..expression.len()).find_map(|at| difference(expression, at, &kind_of))
}

/// In a table's expressions, SQLite gives NULL for a division by zero, and PostgreSQL an error.
/// A divisor passes if it is a constant or a `nullif`, or if the table tests it for zero.
fn unguarded_division(request: Request, expression: &[Token]) -> Option<String> {
    let Request { source, tokens, schema, .. } = request;
    let altered = tokens[0].is("ALTER").then(|| target_of(&plain(source, tokens))).flatten();
    let stored = altered.and_then(|name| schema.catalog.table(&name));
    let stored = stored.map(|table| tokenize(&table.sql)).unwrap_or_default();
    let is_test = |rest: &[Token]| {
        let [sign, limit, ..] = rest else { return false };
        limit.text.parse::<f64>().is_ok_and(|limit| match limit == 0.0 {
            true => sign.is_any(&["=", "<>", "!=", ">", "<", "<="]),
            false => sign.is_any(&[">", ">=", "BETWEEN"]),
        })
    };
    let is_tested = |divisor: &[Token], table: &[Token]| {
        table.windows(divisor.len() + 2).any(|words| {
            let mut pairs = words.iter().zip(divisor);
            is_test(&words[divisor.len()..])
                && pairs.all(|(a, b)| a.unquoted().eq_ignore_ascii_case(&b.unquoted()))
        })
    };
    let is_safe = |rest: &[Token]| {
        let rest = &rest[usize::from(starts_with(rest, &["-"]))..];
        let open = rest.iter().take(2).position(|it| it.is("("));
        let divisor = match open.and_then(|open| closing(rest, open)) {
            Some(close) if open == Some(0) => &rest[1..close],
            Some(close) => &rest[..=close],
            None => &rest[..rest.len().min(1)],
        };
        let is_constant = |it: &Token| !it.is_name() && it.text.parse() != Ok(0.0);
        divisor.iter().all(is_constant)
            || starts_with(divisor, &["nullif", "("])
            || is_tested(divisor, tokens)
            || is_tested(divisor, &stored)
    };
    let is_unguarded =
        |at: usize| expression[at].is_any(&["/", "%"]) && !is_safe(&expression[at + 1..]);
    let what = "dividing by what may be zero, without nullif(divisor, 0),";
    (0..expression.len()).any(is_unguarded).then(|| what.to_owned())
}

/// Whether it makes a view that [`needs_translation`].
fn needs_mark(request: Request) -> Result<bool, String> {
    let Request { source, tokens, schema, .. } = request;
    let query = if starts_with(tokens, &["CREATE", "VIEW"]) { query_of(tokens) } else { &[] };
    let is_operator = |pair: &[Token]| {
        (pair[1].is_any(ARITHMETIC) || pair[1].is_any(&["<<", ">>"]))
            && !starts_operand(Some(&pair[0]))
            && !pair[0].is(".")
    };
    let computes = query.windows(2).any(is_operator)
        || schema.catalog.named_in(query).1.into_iter().any(View::is_marked);
    if query.is_empty() { Ok(false) } else { needs_translation(source, query, schema, computes) }
}

/// What only the translator can find in a view, since it depends on types or on its structure.
fn difference_by_types(request: Request) -> Result<Option<String>> {
    let Request { source, tokens, schema, reading, .. } = request;
    let query = query_of(tokens);
    // The schema's name is not stored.
    let defined = with_names(query);
    let is_hidden = |words: &[Token]| {
        words[0].is_any(&["public", "\"public\""])
            && words[1].is(".")
            && defined.contains(&words[2].unquoted().to_ascii_lowercase())
    };
    if query.windows(3).any(is_hidden) {
        return Ok(Some("public before a name that a WITH query also has".to_owned()));
    }
    difference_in_query(source, query, schema, reading)
}

/// The names that the query's `WITH` clauses define, in lower case.
fn with_names(query: &[Token]) -> HashSet<String> {
    let defines = |at: usize| {
        let has_columns = starts_with(&query[at + 1..], &["("]);
        let end = if has_columns { closing(query, at + 1) } else { Some(at) };
        let rest = end.map_or(&[][..], |end| &query[end + 1..]);
        query[at - 1].is_any(&["WITH", "RECURSIVE", ","])
            && matches!(rest, [word, body, ..] if word.is("AS") && body.is_any(&["(", "NOT", "MATERIALIZED"]))
    };
    (1..query.len())
        .filter(|&at| defines(at))
        .map(|at| query[at].unquoted().to_ascii_lowercase())
        .collect()
}

/// The times, UUIDs and booleans of the tables that the statement names or defines.
fn typed_columns(tokens: &[Token], catalog: &Catalog) -> HashMap<String, Type> {
    let (tables, _) = catalog.named_in(tokens);
    let stored = tables.into_iter().flat_map(|table| &table.columns);
    let stored = stored.map(|it| (it.name.clone(), TypeName::parse(&it.declared_type).name));
    let defined = tokens.windows(3).filter(|it| it[0].is_any(&["(", ",", "ADD", "COLUMN"]));
    let defined = defined.map(|it| (it[1].unquoted(), it[2].text.to_ascii_lowercase()));
    let typed = |(name, declared): (String, String)| {
        Some((name.to_ascii_lowercase(), Type::called(&declared).filter(|it| it.has_one_form())?))
    };
    stored.chain(defined).filter_map(typed).collect()
}

/// Names what starts at this token, if the dialects differ on it.
fn difference(
    tokens: &[Token],
    at: usize,
    kind_of: &impl Fn(&Token) -> Option<Type>,
) -> Option<String> {
    let (before, token, rest) = (&tokens[..at], &tokens[at], &tokens[at + 1..]);
    let next_is = |words: &[&str]| rest.first().is_some_and(|next| next.is_any(words));
    let is_constant = || before.last().is_some_and(|it| it.kind == Kind::String);
    if token.is_any(OPERATORS) || token.is_any(FUNCTIONS) && next_is(&["("]) {
        return Some(token.text.to_owned());
    }
    if starts_escaped(&tokens[at..], &['\'', '"']) {
        return Some("U&".into());
    }
    if token.is("::") && !(is_constant() && next_is(&["text", "varchar", "character"])) {
        return Some("a cast".into());
    }
    // SQLite binds `||` more tightly than arithmetic, and PostgreSQL less.
    let is_sum = |sign: Option<&Token>| sign.is_some_and(|it| it.is_any(ARITHMETIC));
    if token.is("ORDER") {
        let mut depth = 0;
        let list = rest.iter().take_while(|it| {
            depth += i32::from(it.is("(")) - i32::from(it.is(")"));
            depth >= 0 && !it.is_any(&["LIMIT", "ORDER"])
        });
        let is_clear = |item: &&[Token]| item.iter().any(|it| it.is("NULLS"));
        let is_clear = items(&rest[..list.count()]).iter().all(is_clear);
        return (!is_clear).then(|| "ORDER BY without NULLS FIRST or NULLS LAST".into());
    }
    let kind = kind_of(token)?;
    let start = at - if before.last().is_some_and(|it| it.is(".")) { 2.min(at) } else { 0 };
    if kind.is_time() && (next_is(&["+", "-"]) || is_sum(tokens[..start].last())) {
        return Some("arithmetic on a time".into());
    }
    let is_constant = |it: &&Token| it.kind == Kind::String;
    let is_linked = |it: &&Token| it.is_any(LINKS) || is_constant(it);
    let after = rest.iter().take_while(is_linked).filter(|_| !next_is(&[",", "AND"]));
    let earlier =
        tokens[..start].iter().nth_back(1).filter(|_| tokens[start - 1].is_any(&LINKS[..7]));
    let mut constants = after.chain(earlier).filter(is_constant);
    let irregular = constants.find(|it| !meshrow_values::is_regular(&it.unquoted(), kind))?;
    Some(format!("{:.60}, which is not the stored form of a {},", irregular.text, kind.name()))
}
