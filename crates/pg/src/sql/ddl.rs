//! Refuses DDL that PostgreSQL would accept, but whose expressions mean something else to SQLite.
//!
//! SQLite reads a stored expression on every node, so it must mean the same there. Those of an index
//! are let through, since they change no answer.

use std::collections::HashMap;

use meshrow_schema::lexer::{Kind, Token, closing, items, outermost, starts_with};
use meshrow_schema::{Catalog, TypeName, View};

use super::dialect::{plain, type_name};
use super::lexer::starts_operand;
use super::route::{is_sqlites, starts_escaped};
use crate::error::{Result, fail};
use crate::prepared::Request;
use crate::translate::{Definitions, difference_in_query, needs_translation, query_of};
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
/// Defaults that PostgreSQL computes, and that SQLite takes for strings.
const PSEUDO_CONSTANTS: &[&str] = &[
    "current_catalog",
    "current_role",
    "current_schema",
    "current_user",
    "localtime",
    "localtimestamp",
    "session_user",
    "user",
];
/// Words that start a table's constraint, and not a column.
const CONSTRAINTS: &[&str] = &["CONSTRAINT", "PRIMARY", "CHECK", "UNIQUE", "FOREIGN"];
/// Words of a table's definition that PostgreSQL would reject.
const SQLITES_WORDS: &[&str] = &["BLOB", "DATETIME", "ROWID", "STRICT", "VIRTUAL"];
const BEFORE_NAME: &[&str] = &[".", "ADD", "AS", "COLUMN", "CONSTRAINT", "EXISTS", "TABLE", "VIEW"];
/// What may stand between a column and the constants that it is compared with.
const LINKS: &[&str] =
    &["=", "<>", "!=", "<", "<=", ">", ">=", "NOT", "IN", "BETWEEN", "AND", "(", ","];

/// The statement as the node takes it.
pub(crate) fn checked_ddl(request: Request) -> Result<String> {
    let (tokens, catalog) = (request.tokens, &request.schema.catalog);
    let sql = plain(request.source, tokens);
    if (1..tokens.len()).any(|at| is_sqlites_word(tokens, at) || is_sqlites(tokens, at)) {
        return Ok(sql);
    }
    let typed = typed_columns(tokens, catalog);
    let kind_of = |name: &Token| match name.is_any(&["CURRENT_DATE", "CURRENT_TIMESTAMP"]) {
        true => Some(Type::Timestamptz),
        false if name.is_name() => typed.get(&name.unquoted().to_ascii_lowercase()).copied(),
        false => None,
    };
    let by_words = expressions(tokens).into_iter().find_map(|expression| {
        (0..expression.len()).find_map(|at| difference(expression, at, &kind_of))
    });
    let difference = by_words.or_else(|| difference_by_types(request));
    match difference.map_or_else(|| needs_mark(request), Err) {
        Ok(true) => Ok(View::marked(&sql)),
        Ok(false) => Ok(sql),
        Err(what) => fail!(
            NOT_SUPPORTED,
            "{what} is not supported in a view, check, default or generated column, which \
             SQLite would read in its own way. To store it with SQLite's meaning, first SET \
             meshrow.dialect = sqlite"
        ),
    }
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

/// Whether one of [`SQLITES_WORDS`] stands here as a type or an option, and not as a name.
fn is_sqlites_word(tokens: &[Token], at: usize) -> bool {
    let (previous, word) = (&tokens[at - 1], &tokens[at]);
    let ends_cast = previous.is("AS") && starts_with(&tokens[at + 1..], &[")"]);
    let is_name = starts_operand(Some(previous)) || previous.is_any(BEFORE_NAME) && !ends_cast;
    word.is_any(SQLITES_WORDS) && !is_name
}

/// What only the translator can find, since it depends on types or on the statement's structure.
fn difference_by_types(request: Request) -> Option<String> {
    let Request { source, tokens, schema, reading, .. } = request;
    let after =
        |words: &[&str]| outermost(tokens).find(|(_, it)| it.is_any(words)).map(|it| it.0 + 1);
    if starts_with(tokens, &["CREATE", "VIEW"]) {
        let query = Some(&tokens[after(&["AS"])?..]).filter(|query| !query.is_empty())?;
        return difference_in_query(source, query, schema, reading);
    }
    let (start, items) = if starts_with(tokens, &["CREATE", "TABLE"]) {
        let open = tokens.iter().position(|it| it.is("("))?;
        (open + 1, items(&tokens[open + 1..closing(tokens, open)?]))
    } else {
        let start = after(&["ADD"]).filter(|_| starts_with(tokens, &["ALTER", "TABLE"]))?;
        let item = &tokens[start..];
        (start, vec![&item[usize::from(starts_with(item, &["COLUMN"]))..]])
    };
    let column = |item: &[Token]| {
        let (name, rest) = item.split_first().filter(|(name, _)| !name.is_any(CONSTRAINTS))?;
        let words = type_name(rest).map_or(&[][..], |(_, length)| &rest[..length]);
        Some((name.unquoted(), words.iter().map(|it| it.text).collect::<Vec<_>>().join(" ")))
    };
    let table = tokens[start - 2].unquoted();
    let stored = schema.catalog.table(&table).filter(|_| tokens[0].is("ALTER"));
    let stored = stored.iter().flat_map(|table| &table.columns);
    let stored = stored.map(|it| (it.name.clone(), it.declared_type.clone()));
    let columns = stored.chain(items.iter().filter_map(|item| column(item))).collect();
    let definitions = Definitions { table, columns, source, schema, reading };
    let keys = items.iter().filter(|item| item.iter().any(|it| it.is("PRIMARY")));
    let is_key = |name: &str| {
        keys.clone().copied().flatten().any(|it| it.unquoted().eq_ignore_ascii_case(name))
    };
    items.iter().find_map(|item| {
        let (name, declared) = column(item).unzip();
        // Where NULL is not allowed, an insert that leaves the column out is refused.
        let is_serial =
            declared.as_ref().is_some_and(|it| it.to_ascii_lowercase().contains("serial"));
        let is_required = item.windows(2).any(|it| starts_with(it, &["NOT", "NULL"]));
        if is_serial && !is_required && !name.is_some_and(|name| is_key(&name)) {
            return Some("the default of a SERIAL column".to_owned());
        }
        difference_in_item(item, declared.as_deref(), &definitions)
    })
}

/// `item` is a column with its `declared` type, or a table's constraint.
fn difference_in_item(
    item: &[Token],
    declared: Option<&str>,
    table: &Definitions,
) -> Option<String> {
    outermost(item).find_map(|(at, word)| {
        let rest = &item[at + 1..];
        let first = rest.first().filter(|_| word.is_any(&["CHECK", "DEFAULT", "AS"]))?;
        let length = match () {
            () if first.is("(") => closing(rest, 0)? + 1,
            () if first.is_any(PSEUDO_CONSTANTS) => return Some(first.text.to_owned()),
            () => 1 + usize::from(first.is_any(&["+", "-"]) && rest.len() > 1),
        };
        let is_virtual = word.is("AS") && !starts_with(&rest[length..], &["STORED"]);
        let declared = declared.filter(|_| !word.is("CHECK"));
        (!is_virtual).then(|| table.difference(&rest[..length], declared))?
    })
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

/// A view's query, or a table's checks, computed defaults and stored generated columns.
fn expressions<'t>(tokens: &'t [Token<'t>]) -> Vec<&'t [Token<'t>]> {
    if starts_with(tokens, &["CREATE", "VIEW"]) {
        return vec![tokens];
    }
    let (mut found, mut at) = (Vec::new(), 2);
    while at < tokens.len() {
        let is_opened = tokens[at].is("(")
            && (tokens[at - 1].is_any(&["CHECK", "DEFAULT"]) || tokens[at - 2].is("ALWAYS"));
        if is_opened {
            let Some(close) = closing(tokens, at) else { break };
            if !tokens[at - 1].is("AS") || starts_with(&tokens[close + 1..], &["STORED"]) {
                found.push(&tokens[at..=close]);
            }
            at = close;
        }
        at += 1;
    }
    found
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
