//! Splits a query string where PostgreSQL would. Its strings, comments and brackets are not SQLite's.

use meshrow_schema::lexer::{Kind, Token, first_token};

use crate::settings::Dialect;

/// Words after which a value or a table must come.
pub(super) const BEFORE_OPERAND: &[&str] = &[
    "ALL",
    "AND",
    "BETWEEN",
    "BY",
    "CASE",
    "DEFAULT",
    "DISTINCT",
    "ELSE",
    "ESCAPE",
    "FROM",
    "GLOB",
    "HAVING",
    "IN",
    "IS",
    "JOIN",
    "LIKE",
    "LIMIT",
    "NOT",
    "OFFSET",
    "ON",
    "OR",
    "RETURNING",
    "SELECT",
    "THEN",
    "WHEN",
    "WHERE",
];

/// Whether what follows `previous` starts a value, and does not go on with one.
pub(crate) fn starts_operand(previous: Option<&Token>) -> bool {
    previous.is_some_and(|it| match it.kind {
        Kind::Symbol => !it.is_any(&[")", "]", ".", "::"]) && !it.text.starts_with('$'),
        _ => it.is_any(BEFORE_OPERAND),
    })
}

/// A string in dollar quotes is given as a symbol.
pub(crate) fn tokenize(sql: &str, dialect: Dialect) -> Vec<Token<'_>> {
    let (mut tokens, mut offset) = (Vec::<Token>::new(), 0);
    while offset < sql.len() {
        let rest = &sql[offset..];
        let own =
            (dialect == Dialect::Postgres).then(|| first_postgres_token(rest, offset, &tokens));
        let (kind, length) = own.flatten().unwrap_or_else(|| first_token(rest));
        tokens.extend(kind.map(|kind| Token { kind, text: &rest[..length], offset }));
        offset += length;
    }
    tokens
}

/// The token that starts `rest`, where the dialects differ on it.
fn first_postgres_token(
    rest: &str,
    offset: usize,
    before: &[Token],
) -> Option<(Option<Kind>, usize)> {
    let previous = before.last();
    let takes_brackets = |it: &Token| {
        it.is("ARRAY") || it.end() == offset && (it.is_name() || it.is_any(&[")", "]"]))
    };
    match rest.as_bytes() {
        [b'-', b'-', ..] => Some((None, rest.find(['\n', '\r'])?)),
        [b'/', b'*', ..] => Some((None, nested_comment(rest.as_bytes()))),
        [b'\'', ..] if previous.is_some_and(|it| it.is("E") && it.end() == offset) => {
            Some((Some(Kind::String), escaped_string(rest.as_bytes())))
        }
        [b'[', next, ..] if *next != b']' && previous.is_some_and(takes_brackets) => {
            Some((Some(Kind::Symbol), 1))
        }
        [b'@', ..] if previous.is_some_and(|it| it.is("<") && it.end() == offset) => {
            Some((Some(Kind::Symbol), 1))
        }
        [b'$', next, ..] if !next.is_ascii_digit() => {
            let is_letter = |it: &u8| it.is_ascii_alphanumeric() || matches!(it, b'_' | 0x80..);
            let length = 1 + rest.bytes().skip(1).take_while(is_letter).count();
            let tag = rest.get(..=length).filter(|tag| tag.ends_with('$'))?;
            let end = rest[tag.len()..].find(tag).map_or(rest.len(), |at| at + 2 * tag.len());
            Some((Some(Kind::Symbol), end))
        }
        _ => None,
    }
}

fn nested_comment(rest: &[u8]) -> usize {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 && at < rest.len() {
        (at, depth) = match &rest[at..] {
            [b'/', b'*', ..] => (at + 2, depth + 1),
            [b'*', b'/', ..] => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    at
}

fn escaped_string(rest: &[u8]) -> usize {
    let mut at = 1;
    while at < rest.len() {
        match &rest[at..] {
            [b'\\', _, ..] | [b'\'', b'\'', ..] => at += 2,
            [b'\'', ..] => return at + 1,
            _ => at += 1,
        }
    }
    rest.len()
}
