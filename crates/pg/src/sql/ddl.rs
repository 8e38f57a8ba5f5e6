//! Refuses DDL that PostgreSQL would accept, but whose expressions mean something else to SQLite.
//!
//! SQLite reads a stored expression on every node, so it must mean the same there. Those of an index
//! are let through, since they change no answer.

use std::collections::{HashMap, HashSet};

use meshrow_schema::lexer::{Kind, Token, closing, items, outermost, starts_with, tokenize};
use meshrow_schema::{Catalog, TypeName, View};

use super::columns::settle_columns;
use super::dialect::{is_in_cast, plain, type_name};
use super::lexer::starts_operand;
use super::route::{is_sqlites, starts_escaped};
use super::wildcards::with_names;
use crate::error::{Result, fail};
use crate::prepared::Request;
use crate::translate::{Definitions, difference_in_query, is_opaque, needs_translation, query_of};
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
pub(super) const CONSTRAINTS: &[&str] = &["CONSTRAINT", "PRIMARY", "CHECK", "UNIQUE", "FOREIGN"];
/// Words of a table's definition that PostgreSQL would reject.
const SQLITES_WORDS: &[&str] = &["BLOB", "DATETIME", "ROWID", "STRICT", "VIRTUAL"];
const BEFORE_NAME: &[&str] =
    &[".", "ADD", "AS", "COLUMN", "CONSTRAINT", "EXISTS", "RENAME", "TABLE", "TO"];
/// What may stand between a column and the constants that it is compared with.
const LINKS: &[&str] =
    &["=", "<>", "!=", "<", "<=", ">", ">=", "NOT", "IN", "BETWEEN", "AND", "(", ","];

/// The statement as the node takes it.
pub(crate) fn checked_ddl(request: Request) -> Result<String> {
    let (tokens, catalog) = (request.tokens, &request.schema.catalog);
    let sql = plain(request.source, tokens);
    let constraints = not_null_constraints(tokens);
    let is_foreign = |at| is_sqlites(tokens, at) && !constraints.contains(&tokens[at].offset);
    if (1..tokens.len()).any(|at| is_sqlites_word(tokens, at) || is_foreign(at)) {
        return Ok(sql);
    }
    // It does nothing, and what it names may be older than these rules.
    if let [_, _, words @ ..] = tokens
        && starts_with(words, &["IF", "NOT", "EXISTS"])
        && definitions(tokens).is_some_and(|(table, _)| catalog.table(&table).is_some())
    {
        return Ok(settle_columns(&sql, request.schema));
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
    let difference = difference.or_else(|| unguarded_division(tokens, catalog));
    match difference.map_or_else(|| needs_mark(request), Err) {
        Ok(true) => Ok(View::marked(&settle_columns(&sql, request.schema))),
        Ok(false) => Ok(settle_columns(&sql, request.schema)),
        Err(what) => fail!(
            NOT_SUPPORTED,
            "{what} is not supported in a view, key, check, default or generated column, which \
             SQLite would read in its own way. To store it with SQLite's meaning, first SET \
             meshrow.dialect = sqlite"
        ),
    }
}

/// The table that a statement creates or adds to, and the columns and constraints that it defines.
pub(super) fn definitions<'t>(tokens: &'t [Token<'t>]) -> Option<(String, Vec<&'t [Token<'t>]>)> {
    let (at, items) = if starts_with(tokens, &["CREATE", "TABLE"]) {
        let open = tokens.iter().position(|it| it.is("("))?;
        (open, items(&tokens[open + 1..closing(tokens, open)?]))
    } else if starts_with(tokens, &["ALTER", "TABLE"]) {
        let (at, _) = outermost(tokens).find(|(_, it)| it.is("ADD"))?;
        let item = &tokens[at + 1..];
        (at, vec![&item[usize::from(starts_with(item, &["COLUMN"]))..]])
    } else {
        return None;
    };
    Some((tokens[at - 1].unquoted(), items))
}

/// The offset of each `NOT` that starts a constraint, and so is not SQLite's operator `NOT NULL`.
/// One that follows the name has no type before it, which PostgreSQL would reject.
fn not_null_constraints(tokens: &[Token]) -> HashSet<usize> {
    let items = definitions(tokens).into_iter().flat_map(|(_, items)| items);
    let words = items.flat_map(|item| outermost(item).filter(|(at, it)| *at > 1 && it.is("NOT")));
    words.map(|(_, word)| word.offset).collect()
}

/// In a table's expressions, SQLite gives NULL for a division by zero, and PostgreSQL an error.
/// A divisor passes if it is a constant or a `nullif`, or if the table tests it for zero.
fn unguarded_division(tokens: &[Token], catalog: &Catalog) -> Option<String> {
    let stored = catalog.table(&definitions(tokens)?.0).filter(|_| tokens[0].is("ALTER"));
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
    let is_unguarded = |words: &&[Token]| {
        (0..words.len()).any(|at| words[at].is_any(&["/", "%"]) && !is_safe(&words[at + 1..]))
    };
    let what = "dividing by what may be zero, without nullif(divisor, 0),";
    expressions(tokens).iter().any(is_unguarded).then(|| what.to_owned())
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
    let previous = &tokens[at - 1];
    let is_cast = || previous.is("::") || previous.is("AS") && is_in_cast(&tokens[..at]);
    // A view has no options and declares no types, but an alias can follow almost anything in it.
    let is_name = starts_with(tokens, &["CREATE", "VIEW"])
        || starts_operand(Some(previous))
        || previous.is_any(BEFORE_NAME);
    tokens[at].is_any(SQLITES_WORDS) && (!is_name || is_cast())
}

/// What only the translator can find, since it depends on types or on the statement's structure.
fn difference_by_types(request: Request) -> Option<String> {
    let Request { source, tokens, schema, reading, .. } = request;
    let after =
        |words: &[&str]| outermost(tokens).find(|(_, it)| it.is_any(words)).map(|it| it.0 + 1);
    if starts_with(tokens, &["CREATE", "VIEW"]) {
        let query = Some(&tokens[after(&["AS"])?..]).filter(|query| !query.is_empty())?;
        // The schema's name is not stored.
        let defined = with_names(query);
        let is_hidden = |words: &[Token]| {
            words[0].is_any(&["public", "\"public\""])
                && words[1].is(".")
                && defined.contains(&words[2].unquoted().to_ascii_lowercase())
        };
        if query.windows(3).any(is_hidden) {
            return Some("public before a name that a WITH query also has".to_owned());
        }
        return difference_in_query(source, query, schema, reading);
    }
    let (table, items) = definitions(tokens)?;
    let column = |item: &[Token]| {
        let (name, rest) = item.split_first().filter(|(name, _)| !name.is_any(CONSTRAINTS))?;
        let words = type_name(rest).map_or(&[][..], |(_, length)| &rest[..length]);
        Some((name.unquoted(), words.iter().map(|it| it.text).collect::<Vec<_>>().join(" ")))
    };
    let stored = schema.catalog.table(&table).filter(|_| tokens[0].is("ALTER"));
    let stored = stored.iter().flat_map(|table| &table.columns);
    let stored = stored.map(|it| (it.name.clone(), it.declared_type.clone()));
    let columns = stored.chain(items.iter().filter_map(|item| column(item))).collect();
    let definitions = Definitions { table, columns, source, schema, reading };
    let key = items.iter().find(|item| item.iter().any(|it| it.is("PRIMARY")));
    let key = key.map_or(&[][..], |item| match item[0].is_any(CONSTRAINTS) {
        true => &item[item.iter().position(|it| it.is("(")).unwrap_or(0)..],
        false => &item[..1],
    });
    items.iter().find_map(|item| {
        // SQLite would make a column of that name.
        if starts_with(item, &["LIKE"]) {
            return Some("LIKE".to_owned());
        }
        let (name, declared) = column(item).unzip();
        let is_key =
            name.is_some_and(|name| key.iter().any(|it| it.unquoted().eq_ignore_ascii_case(&name)));
        // SQLite would take two spellings of one value for two keys.
        if let Some(declared) = declared.as_ref().filter(|it| is_key && is_opaque(it)) {
            return Some(format!("a key of type {declared}, which is compared as TEXT is,"));
        }
        // Where NULL is not allowed, an insert that leaves the column out is refused.
        let is_serial =
            declared.as_ref().is_some_and(|it| it.to_ascii_lowercase().contains("serial"));
        let is_required = item.windows(2).any(|it| starts_with(it, &["NOT", "NULL"]));
        if is_serial && !is_required && !is_key {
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
