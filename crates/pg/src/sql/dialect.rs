//! The little PostgreSQL syntax that drivers add by themselves, put in SQLite's words.

use std::collections::{BTreeMap, HashMap};

use meshrow_api::Value;
use meshrow_schema::lexer::{Kind, Token, closing, outermost, starts_with};

use crate::types::{Type, parse_bool};

/// Words after which a parenthesis opens a group, and not a function's arguments.
const OPERATORS: &[&str] = &[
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

/// `$1` becomes `?1`, `x::type` a `CAST`, `E'…'` a plain string, and the schema `public` goes.
pub(crate) fn translate(source: &str, tokens: &[Token]) -> String {
    let mut rewrite = Rewrite::new(source, tokens);
    rewrite.common(sqlite_cast);
    rewrite.render()
}

/// A `SELECT` with parameters for the constants in `WHERE a = 1 AND b = 'x'`, and their values.
/// Point reads then share one compiled statement. Nothing, if there are no such constants.
pub(crate) fn lift_constants(source: &str, tokens: &[Token]) -> Option<(String, Vec<Value>)> {
    let is_special = |token: &Token| token.kind == Kind::Parameter || token.is("::");
    if !tokens[0].is("SELECT") || tokens.iter().any(is_special) {
        return None;
    }
    let enders = ["GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT"];
    let condition = clause(tokens, "WHERE", &enders)?;
    let first =
        tokens.partition_point(|token| Some(token.offset) < condition.first().map(|it| it.offset));
    let (mut rewrite, mut values) = (Rewrite::new(source, tokens), Vec::new());
    for (at, token) in outermost(condition).skip(2) {
        let ends_term = condition.get(at + 1).is_none_or(|next| next.is("AND"));
        let value = match token.kind {
            _ if !ends_term || !condition[at - 1].is("=") => continue,
            Kind::String if token.text.matches('\'').count() == 2 => Some(token.unquoted().into()),
            Kind::Number => token.text.parse::<i64>().ok().map(Value::from),
            _ => None,
        };
        if let Some(value) = value {
            rewrite.replace(first + at..first + at + 1, " ? ");
            values.push(value);
        }
    }
    rewrite.common(sqlite_cast);
    (!values.is_empty()).then(|| (rewrite.render(), values))
}

/// A `SELECT` without its `FOR UPDATE` or `FOR SHARE` clause.
pub(crate) fn without_locking<'t, 'a>(tokens: &'t [Token<'a>]) -> &'t [Token<'a>] {
    let locks =
        |pair: &[Token]| pair[0].is("FOR") && pair[1].is_any(&["UPDATE", "SHARE", "NO", "KEY"]);
    let clause = tokens.windows(2).rposition(locks);
    let at_end = clause.filter(|&at| !tokens[at..].iter().any(|token| token.is(")")));
    &tokens[..at_end.unwrap_or(tokens.len())]
}

/// What follows `keyword`, up to the first of `enders`, all outside parentheses.
pub(super) fn clause<'t, 'a>(
    tokens: &'t [Token<'a>],
    keyword: &str,
    enders: &[&str],
) -> Option<&'t [Token<'a>]> {
    let (at, _) = outermost(tokens).find(|(_, token)| token.is(keyword))?;
    let rest = &tokens[at + 1..];
    let end = outermost(rest).find(|(_, token)| token.is_any(enders));
    Some(&rest[..end.map_or(rest.len(), |(at, _)| at)])
}

/// The number of `$1` or `?1`, from 1.
pub(super) fn parameter_number(token: &Token) -> Option<usize> {
    let digits = token.text.strip_prefix(['$', '?']).filter(|_| token.kind == Kind::Parameter)?;
    digits.parse::<u16>().ok().filter(|&number| number > 0).map(usize::from)
}

/// The name of the type that starts `tokens`, as after `::`, and how many tokens it has.
pub(super) fn type_name(tokens: &[Token]) -> Option<(String, usize)> {
    let start = if starts_with(tokens, &["pg_catalog", "."]) { 2 } else { 0 };
    let name = tokens.get(start).filter(|token| token.is_name())?.unquoted().to_ascii_lowercase();
    let mut end = start + 1;
    while let Some(token) = tokens.get(end) {
        end = match token {
            _ if token.is_any(&["precision", "varying"]) || token.text == "[]" => end + 1,
            _ if token.is_any(&["with", "without"]) => (end + 3).min(tokens.len()),
            _ if token.is("(") => closing(tokens, end)? + 1,
            _ => break,
        };
    }
    Some((name, end))
}

/// Where the column, literal, call or group that ends at `end` starts.
pub(super) fn operand_start(tokens: &[Token], end: usize) -> usize {
    let mut start = end;
    if tokens[end].is_any(&[")", "END"]) {
        let (open, close) = if tokens[end].is(")") { ("(", ")") } else { ("CASE", "END") };
        let mut depth = 0;
        let opens = |&at: &usize| {
            depth += i32::from(tokens[at].is(close)) - i32::from(tokens[at].is(open));
            depth == 0
        };
        start = (0..=end).rev().find(opens).unwrap_or(end);
        match tokens[..start].last() {
            Some(name) if open == "(" && name.is_name() && !name.is_any(OPERATORS) => start -= 1,
            _ => return start,
        }
    }
    while start >= 2 && tokens[start - 1].is(".") {
        start -= 2;
    }
    start
}

/// What goes before and after an operand to cast it.
fn sqlite_cast(name: &str) -> (String, String) {
    let target = match Type::named(name) {
        _ if ["numeric", "decimal"].contains(&name) => "NUMERIC",
        Some(Type::Int | Type::Bool) => "INTEGER",
        Some(Type::Float) => "REAL",
        Some(Type::Bytes) => "BLOB",
        Some(Type::Text | Type::Json) | None => "TEXT",
    };
    ("CAST(".to_owned(), format!(" AS {target})"))
}

/// Edits to a statement, token by token. White space and comments stay as they were.
pub(crate) struct Rewrite<'t> {
    source: &'t str,
    pub tokens: &'t [Token<'t>],
    replaced: BTreeMap<usize, String>,
    /// What goes before a token, innermost first.
    openers: HashMap<usize, Vec<String>>,
}

impl<'t> Rewrite<'t> {
    pub fn new(source: &'t str, tokens: &'t [Token<'t>]) -> Self {
        Self { source, tokens, replaced: BTreeMap::new(), openers: HashMap::new() }
    }

    /// Puts `text` in place of the tokens in `range`.
    pub fn replace(&mut self, range: std::ops::Range<usize>, text: impl Into<String>) {
        for at in range.clone().skip(1) {
            self.openers.remove(&at);
            self.replaced.insert(at, String::new());
        }
        self.replaced.insert(range.start, text.into());
    }

    /// The edits that every statement gets. `cast` gives what surrounds an operand for a type.
    pub fn common(&mut self, cast: fn(&str) -> (String, String)) {
        let tokens = self.tokens;
        // For `x::a::b`: where the last cast ended, and where its operand started.
        let mut last_cast = None;
        for (at, token) in tokens.iter().enumerate() {
            let next = tokens.get(at + 1);
            if token.text.starts_with('$') && parameter_number(token).is_some() {
                self.replace(at..at + 1, format!("?{}", &token.text[1..]));
            } else if token.is("::") && at > 0 {
                let Some((name, length)) = type_name(&tokens[at + 1..]) else { continue };
                let start = match last_cast {
                    Some((end, start)) if end == at => start,
                    _ => operand_start(tokens, at - 1),
                };
                let (before, after) = cast(&name);
                if let Some(literal) = typed_literal(&tokens[at - 1], &name) {
                    self.replace(at - 1..at, literal);
                }
                self.openers.entry(start).or_default().push(format!(" {before}"));
                self.replace(at..at + 1 + length, after);
                last_cast = Some((at + 1 + length, start));
            } else if let Some(text) = next.filter(|it| token.is("E") && it.offset == token.end()) {
                if text.kind == Kind::String {
                    self.replace(at..at + 2, unescape(text.text));
                }
            } else if next.is_some_and(|it| it.is(".")) && self.is_public(at) {
                self.replace(at..at + 2, " ");
            }
        }
    }

    /// Whether this names the schema, and not a table or an alias called `public`.
    fn is_public(&self, at: usize) -> bool {
        let openers = ["FROM", "JOIN", "INTO", "UPDATE", "TABLE", "VIEW", "INDEX", "EXISTS"];
        let is_table = self.tokens[..at].last().is_some_and(|it| it.is_any(&openers))
            || self.tokens.get(at + 3).is_some_and(|it| it.is_any(&[".", "("]));
        self.tokens[at].is_any(&["public", "\"public\""]) && is_table
    }

    pub fn render(&self) -> String {
        let (Some(first), Some(last)) = (self.tokens.first(), self.tokens.last()) else {
            return String::new();
        };
        if self.replaced.is_empty() {
            return self.source[first.offset..last.end()].to_owned();
        }
        let (mut sql, mut copied) = (String::new(), first.offset);
        for (at, token) in self.tokens.iter().enumerate() {
            sql += &self.source[copied..token.offset];
            sql.extend(self.openers.get(&at).into_iter().flatten().rev().map(String::as_str));
            sql += self.replaced.get(&at).map_or(token.text, String::as_str);
            copied = token.end();
        }
        sql
    }
}

/// SQLite would cast `'true'` to 0, and `'\x00'` to four bytes.
fn typed_literal(literal: &Token, name: &str) -> Option<String> {
    let text = (literal.kind == Kind::String).then(|| literal.unquoted())?;
    match Type::named(name)? {
        Type::Bool => parse_bool(&text).map(|truth| u8::from(truth).to_string()),
        Type::Bytes => {
            let hex = text.strip_prefix("\\x").or_else(|| text.strip_prefix("\\\\x"))?;
            hex.bytes().all(|digit| digit.is_ascii_hexdigit()).then(|| format!("x'{hex}'"))
        }
        _ => None,
    }
}

/// Resolves the escapes that drivers write. Any other leaves the `E`, which SQLite refuses.
pub(super) fn unescape(literal: &str) -> String {
    let (mut plain, mut chars) = (String::new(), literal.chars());
    while let Some(next) = chars.next() {
        plain.push(match (next, if next == '\\' { chars.next() } else { None }) {
            ('\\', Some('\\')) => '\\',
            ('\\', Some('n')) => '\n',
            ('\\', Some('r')) => '\r',
            ('\\', Some('t')) => '\t',
            ('\\', _) => return format!("E E{literal}"),
            (other, _) => other,
        });
    }
    plain
}

#[cfg(test)]
mod tests {
    use meshrow_schema::lexer::tokenize;

    use super::*;

    #[test]
    fn only_constants_that_end_a_term_of_the_condition_are_lifted() {
        let lift = |sql| lift_constants(sql, &tokenize(sql));
        let sql = "SELECT a = 1 FROM t WHERE a = 2 AND b = 3 + 4 AND c ='x'ORDER BY a = 5";
        let lifted = "SELECT a = 1 FROM t WHERE a =  ?  AND b = 3 + 4 AND c = ? ORDER BY a = 5";
        assert_eq!(lift(sql), Some((lifted.into(), vec![2.into(), "x".into()])));
        for sql in ["SELECT 1 WHERE a = 'open", "SELECT 1 WHERE a = 1.0", "SELECT 1 WHERE"] {
            assert_eq!(lift(sql), None);
        }
    }

    #[test]
    fn what_drivers_add_is_translated_and_the_rest_is_left_alone() {
        for (given, expected) in [
            ("SELECT '$1::x', /* $2 */ $2, $1", "SELECT '$1::x', /* $2 */ ?2, ?1"),
            ("a+t.b::int::text", "a+ CAST( CAST(t.b AS INTEGER) AS TEXT)"),
            ("NOT(1)::float8, f(x)::varchar(9)", "NOT CAST((1) AS REAL),  CAST(f(x) AS TEXT)"),
            (r"'\x00'::bytea, 't'::bool", " CAST(x'00' AS BLOB),  CAST(1 AS INTEGER)"),
            (r"E'a\\b\n'", "'a\\b\n'"),
            ("public.id FROM public.t public", "public.id FROM  t public"),
        ] {
            assert_eq!(translate(given, &tokenize(given)), expected);
        }
    }
}
