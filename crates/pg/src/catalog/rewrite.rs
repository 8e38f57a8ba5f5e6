//! Puts the PostgreSQL syntax of catalog queries in SQLite's words.

use std::ops::Range;

use meshrow_schema::lexer::{Kind, Token, closing, outermost, quote, starts_with};

use super::{TABLES, result_type};
use crate::error::{Error, Result};
use crate::sql::{Rewrite, operand_start, result_list, type_name, without_alias};
use crate::types::{Type, by_affinity, parse_bool};

/// Functions that PostgreSQL calls without parentheses.
pub(super) const NILADIC: &[&str] =
    &["current_user", "session_user", "current_schema", "current_catalog"];

/// Catalogs of what Meshrow never has. Queries on them use syntax that SQLite lacks, and find nothing.
const NEVER_ANY: &[&str] = &[
    "pg_event_trigger",
    "pg_extension",
    "pg_foreign_table",
    "pg_inherits",
    "pg_matviews",
    "pg_policy",
    "pg_proc",
    "pg_publication",
    "pg_rewrite",
    "pg_sequence",
    "pg_statistic_ext",
    "pg_trigger",
];

pub(crate) fn translate(source: &str, tokens: &[Token]) -> String {
    if finds_nothing(tokens) {
        return format!(
            "SELECT {} WHERE 0",
            vec!["NULL"; result_list(tokens).len().max(1)].join(", ")
        );
    }
    let mut rewrite = Rewrite::new(source, tokens);
    rewrite.common(&mut cast);
    let mut at = 0;
    while at < tokens.len() {
        at += edit(&mut rewrite, at).unwrap_or(1);
    }
    show_as_text(&mut rewrite);
    for item in result_list(tokens) {
        let call = unqualified(item);
        let is_call = match call {
            [name] => name.is_any(NILADIC),
            [name, open, ..] => {
                name.is_name() && open.is("(") && closing(call, 1) == Some(call.len() - 1)
            }
            [] => false,
        };
        // PostgreSQL names the column of a call after the function.
        if is_call && !call[0].is_any(&["CAST", "DISTINCT", "NOT"]) {
            let last = tokens.partition_point(|it| it.offset < call[call.len() - 1].offset);
            rewrite.append(last, &format!(" AS {}", quote(&call[0].unquoted().to_lowercase())));
        }
    }
    rewrite.render()
}

/// SQLite has a `format` too, and shares only `%s` and `%%` with PostgreSQL's.
pub(crate) fn check_format(tokens: &[Token]) -> Result<()> {
    let is_shared = |it: &Token| {
        it.kind == Kind::String && !it.text.replace("%%", "").replace("%s", "").contains('%')
    };
    match tokens.windows(3).any(|it| starts_with(it, &["format", "("]) && !is_shared(&it[2])) {
        true => Err(Error::unsupported("format with anything but a constant that has only %s")),
        false => Ok(()),
    }
}

/// Whether these end with one of the catalog's columns or functions that give a boolean.
fn ends_with_boolean(tokens: &[Token]) -> bool {
    let Some(last) = tokens.last() else { return false };
    if last.is_name() {
        return TABLES.contains(&format!(" {} BOOL", last.unquoted().to_ascii_lowercase()));
    }
    let operand = &tokens[operand_start(tokens, tokens.len() - 1)..];
    unqualified(operand).first().and_then(result_type) == Some(Type::Bool)
}

/// The value of a string such as `'t'`, if it follows a boolean and `=` or `<>`.
fn compared_truth(before: &[Token], string: &Token) -> Option<bool> {
    let (sign, operand) = before.split_last()?;
    let is_compared = string.kind == Kind::String && sign.is_any(&["=", "<>", "!="]);
    is_compared.then(|| parse_bool(&string.unquoted()))?.filter(|_| ends_with_boolean(operand))
}

fn unqualified<'t>(tokens: &'t [Token<'t>]) -> &'t [Token<'t>] {
    if starts_with(tokens, &["pg_catalog", "."]) { &tokens[2..] } else { tokens }
}

/// Each column or call that is cast to text.
fn cast_to_text(tokens: &[Token]) -> Vec<Range<usize>> {
    let operand = |at: usize| {
        let (name, _) =
            tokens[at].is_any(&["::", "AS"]).then(|| type_name(&tokens[at + 1..]))??;
        let start =
            (by_affinity(&name) == Some(Type::Text)).then(|| operand_start(tokens, at - 1))?;
        let is_cast =
            tokens[at].is("::") || starts_with(&tokens[start.saturating_sub(2)..], &["CAST", "("]);
        is_cast.then_some(start..at)
    };
    (1..tokens.len()).filter_map(operand).collect()
}

/// A boolean is a number here, and a `regclass` an OID. Each has another text, and a `regclass` is
/// shown as that in a result too.
fn show_as_text(rewrite: &mut Rewrite) {
    let tokens = rewrite.tokens;
    let casts = cast_to_text(tokens);
    for operand in casts.iter().filter(|it| ends_with_boolean(&tokens[(*it).clone()])) {
        rewrite.call("pg_bool_text", operand.clone());
    }
    let results = result_list(tokens).into_iter().map(without_alias).map(|item| match item {
        [open, select, value @ .., _] if open.is("(") && select.is("SELECT") => value,
        _ => item,
    });
    for shown in results.chain(casts.into_iter().map(|it| &tokens[it])).map(unqualified) {
        if starts_with(shown, &["to_regclass", "("]) && closing(shown, 1) == Some(shown.len() - 1) {
            let at = tokens.partition_point(|it| it.offset < shown[0].offset);
            rewrite.replace(at..at + 1, "pg_regclass_name");
        }
    }
}

/// Whether the query's rows all come from a catalog that is always empty.
fn finds_nothing(tokens: &[Token]) -> bool {
    let Some((from, _)) = outermost(tokens).find(|(_, token)| token.is("FROM")) else {
        return false;
    };
    let is_source = |(at, token): (usize, &Token)| {
        let before = tokens[..from + at].iter().rfind(|it| !it.is_any(&[".", "pg_catalog"]));
        token.is_any(NEVER_ANY) && before.is_some_and(|it| it.is_any(&["FROM", ","]))
    };
    !tokens[..from].iter().any(|token| token.is("count"))
        && outermost(&tokens[from..]).any(is_source)
}

fn cast(name: &str) -> (String, String) {
    let (before, after) = match (name, by_affinity(name)) {
        ("regclass", _) => ("pg_regclass(", ")"),
        ("oid", _) | (_, Some(Type::Int8)) => ("CAST(", " AS INTEGER)"),
        (_, Some(Type::Text)) => ("CAST(", " AS TEXT)"),
        _ => ("(", ")"),
    };
    (before.to_owned(), after.to_owned())
}

/// Rewrites what starts at `at`, and gives the number of tokens dealt with.
fn edit(rewrite: &mut Rewrite, at: usize) -> Option<usize> {
    let (tokens, rest) = (rewrite.tokens, &rewrite.tokens[at..]);
    let is = |words: &[&str]| starts_with(rest, words);
    let group = |open: usize| Some(closing(rest, open)? + 1);
    let is_schema =
        ["pg_catalog", "information_schema"].contains(&&*rest[0].unquoted().to_lowercase());
    let (length, text) = match rest {
        // The cast has been dealt with, type name and all.
        _ if is(&["::", "pg_catalog", "."]) => return Some(3),
        [name, dot, ..] if is_schema && name.is_name() && dot.is(".") => (2, String::new()),
        _ if is(&["COLLATE", "pg_catalog", "."]) => (4, String::new()),
        [collate, name, ..] if collate.is("COLLATE") && name.is_any(&["\"default\"", "\"C\""]) => {
            (2, String::new())
        }
        _ if is(&["OPERATOR", "(", "pg_catalog", "."]) => {
            let operator: String = rest[4..group(1)? - 1].iter().map(|it| it.text).collect();
            (group(1)?, operator.replace("!~", " NOT ~").replace('~', " REGEXP "))
        }
        [string, after @ ..]
            if let Some(truth) = compared_truth(&tokens[..at], string)
                && !starts_with(after, &["::"]) =>
        {
            (1, format!(" {} ", u8::from(truth)))
        }
        _ if is(&["!", "~"]) => (2, " NOT REGEXP ".to_owned()),
        _ if is(&["~"]) => (1, " REGEXP ".to_owned()),
        _ if is(&["ILIKE"]) => (1, "MATCH".to_owned()),
        _ if is(&["ARRAY", "("]) => (group(1)?, "NULL".to_owned()),
        _ if is(&["=", "ANY", "(", "ARRAY", "["]) => {
            let end = Some(at + group(2)? - 2).filter(|&end| tokens[end].text == "]")?;
            rewrite.replace(end..end + 1, "");
            (5, " IN (".to_owned())
        }
        // In SQLite's dialect, the brackets and all between them are one token.
        [_, _, _, _, list, ..] if is(&["=", "ANY", "(", "ARRAY"]) && list.text.starts_with('[') => {
            (group(2)?, format!(" IN ({})", list.unquoted()))
        }
        _ if is(&["=", "ANY", "("]) => {
            let close = at + group(2)? - 1;
            rewrite.replace(close..close + 1, ")))");
            (3, " IN (SELECT value FROM json_each(pg_elements(".to_owned())
        }
        [name, ..] if name.is_any(NILADIC) && !starts_with(&rest[1..], &["("]) => {
            let is_alias = tokens[..at].last().is_some_and(|it| it.is("AS"));
            (1, format!("{}{}", name.text, if is_alias { "" } else { "()" }))
        }
        _ => return None,
    };
    let length = length.min(rest.len());
    rewrite.replace(at..at + length, text);
    Some(length)
}
