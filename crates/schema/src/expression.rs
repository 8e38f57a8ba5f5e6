//! Whether an expression can raise an error on some row.
//!
//! A node cannot refuse a peer's row, so an expression in the schema must accept every row that a
//! merge can produce. Either the origin has evaluated it on the very same values, or it must be
//! total. JSON lookups become total once their document is known to be valid.

use std::collections::BTreeSet;

use crate::error::refuse;
use crate::lexer::{Kind, Token, closing, items, render, starts_with};
use crate::syntax::Tokens;
use crate::{Error, Table};

/// Functions that return a value, of about their arguments' size, for all arguments.
const TOTAL: &[&str] = &[
    "char",
    "coalesce",
    "concat",
    "concat_ws",
    "hex",
    "if",
    "ifnull",
    "iif",
    "instr",
    "json_valid",
    "length",
    "likelihood",
    "likely",
    "lower",
    "ltrim",
    "max",
    "min",
    "nullif",
    "octet_length",
    "round",
    "rtrim",
    "sign",
    "substr",
    "substring",
    "trim",
    "typeof",
    "unhex",
    "unicode",
    "unlikely",
    "upper",
];
/// Functions that are total for some constant arguments, which [`documents`] checks.
const CONDITIONAL: &[&str] = &["->", "->>", "glob", "like", "replace"];
/// Functions whose time is the product of their arguments' lengths.
const SEARCHES: &[&str] = &["instr", "ltrim", "rtrim", "trim", "unhex"];
/// Functions of a document and paths.
const LOOKUPS: &[&str] = &["json_array_length", "json_extract", "json_type", "jsonb_extract"];
/// Far below the length at which SQLite calls a pattern too complex.
const MAX_PATTERN_BYTES: usize = 1000;

/// The column references in `expression` that must hold valid JSON for it to be total, or the
/// reason why that would not be enough.
pub(crate) fn documents<'t>(
    table: &Table,
    expression: Tokens<'t>,
    functions: &BTreeSet<String>,
) -> Result<Vec<Token<'t>>, Error> {
    let known = |name: &&String| [TOTAL, CONDITIONAL, LOOKUPS].concat().contains(&name.as_str());
    if let Some(name) = functions.iter().find(|name| !known(name)) {
        refuse!("{name}() can raise an error on some values");
    }
    let mut documents = Vec::new();
    for (at, token) in expression.iter().enumerate() {
        let called = token.is_name().then(|| token.unquoted().to_ascii_lowercase());
        let arguments = starts_with(&expression[at + 1..], &["("])
            .then(|| closing(expression, at + 1))
            .flatten()
            .map(|close| items(&expression[at + 2..close]));
        let document = match (called.as_deref(), arguments) {
            (Some(name), Some(arguments)) if LOOKUPS.contains(&name) => lookup(name, &arguments)?,
            (Some("replace"), Some(arguments)) => check_replace(&arguments).map(|()| None)?,
            (Some(name), Some(arguments)) if SEARCHES.contains(&name) => {
                check_search(name, &arguments).map(|()| None)?
            }
            (Some("like" | "glob"), Some(_)) => refuse!("a pattern must be a plain string"),
            _ if token.is_any(&["LIKE", "GLOB"]) => {
                check_pattern(&expression[at + 1..]).map(|()| None)?
            }
            _ if token.is_any(&["->", "->>"]) => arrow(&expression[..at], &expression[at + 1..])?,
            _ => None,
        };
        if let Some(document) = document {
            if !document.is_name() || table.column(&document.unquoted()).is_none() {
                refuse!(
                    "a JSON lookup in {} can raise an error, as it is no column",
                    document.text
                );
            }
            documents.push(document);
        }
    }
    Ok(documents)
}

/// Whether the token at `at` is a name that a JSON lookup reads as its document.
pub(crate) fn is_document(tokens: Tokens, at: usize) -> bool {
    let next_is = |words: &[&str]| tokens.get(at + 1).is_some_and(|it| it.is_any(words));
    let is_argument = matches!(&tokens[..at], [.., function, open]
        if open.is("(") && LOOKUPS.contains(&&*function.unquoted().to_ascii_lowercase()));
    tokens[at].is_name() && (next_is(&["->", "->>"]) || is_argument && next_is(&[",", ")"]))
}

/// The test that the column written as `reference` holds JSON text. No test can vouch for binary
/// JSON: SQLite finds some blobs valid, and then fails on a lookup in them.
pub(crate) fn validity_test(reference: &str) -> String {
    format!("json_valid({reference})")
}

/// The column and the length of the [`validity_test`] that starts `tokens`. Stored schemas may have
/// it with the flags 10.
pub(crate) fn leading_validity_test(tokens: Tokens) -> Option<(String, usize)> {
    let [_, _, column, rest @ ..] = tokens else { return None };
    let ending = [&[")"][..], &[",", "10", ")"]].into_iter().find(|it| starts_with(rest, it))?;
    (starts_with(tokens, &["json_valid", "("]) && column.is_name())
        .then(|| (column.unquoted(), 3 + ending.len()))
}

/// A stand-in for a column that is NULL unless it holds JSON text.
pub(crate) fn guard(reference: &str) -> String {
    format!("CASE WHEN {} THEN {reference} END", validity_test(reference))
}

/// The column reference and the length of the [`guard`] that starts `tokens`.
pub(crate) fn leading_guard<'t>(tokens: Tokens<'t>) -> Option<(Token<'t>, usize)> {
    let (name, test) = leading_validity_test(tokens.get(2..)?)?;
    let [then, column, end, ..] = &tokens[2 + test..] else { return None };
    let matches = starts_with(tokens, &["CASE", "WHEN"]) && then.is("THEN") && end.is("END");
    (matches && column.is_name() && column.unquoted().eq_ignore_ascii_case(&name))
        .then_some((*column, test + 5))
}

fn lookup<'t>(name: &str, arguments: &[Tokens<'t>]) -> Result<Option<Token<'t>>, Error> {
    let constant =
        |path: &Tokens| matches!(path, [it] if it.kind == Kind::String && is_path(&it.unquoted()));
    if !arguments[1..].iter().all(constant) {
        refuse!(
            "{name}() can raise an error unless its path is a valid constant, such as '$.a[0]'"
        );
    }
    match arguments[0] {
        [column] => Ok(Some(*column)),
        other if leading_guard(other).is_some_and(|(_, length)| length == other.len()) => Ok(None),
        _ => refuse!("{name}() can raise an error unless its first argument is a plain column"),
    }
}

fn arrow<'t>(before: Tokens<'t>, after: Tokens<'t>) -> Result<Option<Token<'t>>, Error> {
    let constant = after.first().is_some_and(|path| match (path.kind, path.unquoted()) {
        (Kind::Number, index) => is_index(&index),
        (Kind::String, path) if path.starts_with('$') => is_path(&path),
        (Kind::String, label) => !label.is_empty() && !label.contains(['"', '\\', '[']),
        _ => false,
    });
    if !constant {
        refuse!("-> and ->> can raise an error unless the path is a valid constant");
    }
    // The result of `->` is always valid JSON, and that arrow has been checked in its turn.
    if matches!(before, [.., previous, _] if previous.is("->")) {
        return Ok(None);
    }
    let guarded = (before.len().saturating_sub(11)..before.len()).find(|&start| {
        leading_guard(&before[start..]).is_some_and(|(_, length)| start + length == before.len())
    });
    let start = guarded.unwrap_or(before.len().saturating_sub(1));
    // These bind at least as tightly as the arrow, so its operand is more than the column.
    let previous = before[..start].iter().rfind(|sign| !sign.is_any(&["-", "+", "~"]));
    if previous.is_some_and(|it| it.is_any(&["||", "->", "->>", ".", "COLLATE"])) {
        refuse!("-> and ->> can raise an error unless their left side is a plain column");
    }
    Ok(before.last().copied().filter(|_| guarded.is_none()))
}

fn check_search(name: &str, arguments: &[Tokens]) -> Result<(), Error> {
    let is_constant = |argument: &Tokens| {
        let is_literal = |it: &Token| !it.is_name() || it.is("char");
        argument.iter().all(is_literal) && render(argument).len() <= MAX_PATTERN_BYTES
    };
    if arguments.len() > 1 && !arguments.iter().any(is_constant) {
        refuse!("{name}() can run for hours unless one of its arguments is a short constant");
    }
    Ok(())
}

fn check_replace(arguments: &[Tokens]) -> Result<(), Error> {
    match arguments {
        [_, [old], [new]]
            if old.kind == Kind::String
                && new.kind == Kind::String
                && new.text.len() <= old.text.len() =>
        {
            Ok(())
        }
        _ => refuse!("replace() can raise an error unless it swaps a constant for one no longer"),
    }
}

fn check_pattern(after: Tokens) -> Result<(), Error> {
    let ends = |rest: Tokens| {
        let followers = [")", ",", "AND", "OR", "THEN", "WHEN", "ELSE", "END"];
        rest.first().is_none_or(|next| next.is_any(&followers))
    };
    let plain = |it: &Token| it.kind == Kind::String && it.text.len() <= MAX_PATTERN_BYTES;
    let total = match after {
        [pattern, escape, with, rest @ ..] if escape.is("ESCAPE") => {
            plain(pattern) && plain(with) && with.unquoted().chars().count() == 1 && ends(rest)
        }
        [pattern, rest @ ..] => plain(pattern) && ends(rest),
        [] => false,
    };
    if !total {
        refuse!("LIKE and GLOB can raise an error unless the pattern is a short constant");
    }
    Ok(())
}

fn is_index(text: &str) -> bool {
    (1..=9).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// SQLite finds a bad path only on a document that leads it as far as the mistake.
fn is_path(path: &str) -> bool {
    let Some(mut rest) = path.strip_prefix('$') else { return false };
    while !rest.is_empty() {
        let next = if let Some(quoted) = rest.strip_prefix(".\"") {
            quoted.split_once('"').filter(|(label, _)| !label.contains('\\')).map(|(_, it)| it)
        } else if let Some(label) = rest.strip_prefix('.') {
            let end = label.find(['.', '[']).unwrap_or(label.len());
            (end > 0).then(|| &label[end..])
        } else {
            let index = rest.strip_prefix('[').and_then(|inner| inner.split_once(']'));
            index.filter(|(it, _)| is_index(it.strip_prefix("#-").unwrap_or(it))).map(|(_, it)| it)
        };
        let Some(next) = next else { return false };
        rest = next;
    }
    true
}
