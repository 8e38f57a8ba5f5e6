//! The little PostgreSQL syntax that drivers add by themselves to statements in SQLite's dialect and to DDL.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use meshrow_schema::lexer::{Kind, Token, closing, outermost, starts_with};

use super::lexer::BEFORE_OPERAND;
use super::locking_clauses;
use crate::translate::string_value;
use crate::types::{Type, by_affinity, parse_bool};

/// `$1` becomes `?1`, `x::type` a `CAST`, `E'…'` a plain string, and the schema `public` goes.
pub(crate) fn plain(source: &str, tokens: &[Token]) -> String {
    Rewrite::plain(source, tokens).render()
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
pub(crate) fn parameter_number(token: &Token) -> Option<usize> {
    let digits = token.text.strip_prefix(['$', '?']).filter(|_| token.kind == Kind::Parameter)?;
    digits.parse::<u16>().ok().filter(|&number| number > 0).map(usize::from)
}

/// The name of the type that starts `tokens`, as after `::`, and how many tokens it has.
pub(crate) fn type_name(tokens: &[Token]) -> Option<(String, usize)> {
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
            Some(name) if open == "(" && name.is_name() && !name.is_any(BEFORE_OPERAND) => {
                start -= 1
            }
            _ => return start,
        }
    }
    while start >= 2 && tokens[start - 1].is(".") {
        start -= 2;
    }
    start
}

/// What goes before and after an operand to cast it.
fn sqlite_cast(name: &str, is_stored_array: bool) -> (String, String) {
    let target = match by_affinity(name) {
        // SQLite ignores the brackets. They give a view's column its type.
        _ if is_stored_array && ["text", "varchar", "character"].contains(&name) => "TEXT[]",
        _ if ["numeric", "decimal"].contains(&name) => "NUMERIC",
        Some(Type::Int8 | Type::Bool) => "INTEGER",
        Some(Type::Float8) => "REAL",
        Some(Type::Bytes) => "BLOB",
        _ => "TEXT",
    };
    ("CAST(".to_owned(), format!(" AS {target})"))
}

/// Edits to a statement, token by token. White space stays as it was, and comments go.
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

    /// With the edits of [`plain`].
    pub fn plain(source: &'t str, tokens: &'t [Token<'t>]) -> Self {
        let mut rewrite = Self::new(source, tokens);
        rewrite.common();
        rewrite
    }

    /// Takes back the start of any cast whose operand begins at this token.
    pub fn remove_openers(&mut self, at: usize) {
        self.openers.remove(&at);
    }

    /// Puts `text` in place of the tokens in `range`.
    pub fn replace(&mut self, range: Range<usize>, text: impl Into<String>) {
        for at in range.clone().skip(1) {
            self.openers.remove(&at);
            self.replaced.insert(at, String::new());
        }
        self.replaced.insert(range.start, text.into());
    }

    /// Puts `text` after a token, or after what has replaced it.
    pub fn append(&mut self, at: usize, text: &str) {
        *self.replaced.entry(at).or_insert_with(|| self.tokens[at].text.to_owned()) += text;
    }

    fn common(&mut self) {
        let tokens = self.tokens;
        locking_clauses(tokens).for_each(|clause| self.replace(clause, " "));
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
                let is_stored_array =
                    tokens[at + length].text == "[]" && starts_with(tokens, &["CREATE", "VIEW"]);
                let (before, after) = sqlite_cast(&name, is_stored_array);
                if let Some(literal) = typed_literal(&tokens[at - 1], &name) {
                    self.replace(at - 1..at, literal);
                }
                self.openers.entry(start).or_default().push(format!(" {before}"));
                self.replace(at..at + 1 + length, after);
                last_cast = Some((at + 1 + length, start));
            } else if let Some(text) = next
                .filter(|it| token.is("E") && it.offset == token.end() && it.kind == Kind::String)
            {
                self.replace_string(at..at + 2, &self.source[token.offset..text.end()]);
            } else if token.kind == Kind::Symbol && token.text.starts_with('$') {
                self.replace_string(at..at + 1, token.text);
            } else if next.is_some_and(|it| it.is(".")) && self.is_public(at) {
                self.replace(at..at + 2, " ");
            }
        }
    }

    /// One that cannot be read becomes something that SQLite refuses.
    fn replace_string(&mut self, range: Range<usize>, literal: &str) {
        let plain = string_value(literal).map(|text| format!(" '{}'", text.replace('\'', "''")));
        self.replace(range, plain.unwrap_or_else(|| " \\ ".to_owned()));
    }

    /// Whether this names the schema, and not a table or an alias called `public`.
    fn is_public(&self, at: usize) -> bool {
        let openers = ["FROM", "JOIN", "INTO", "UPDATE", "TABLE", "VIEW", "INDEX", "EXISTS"];
        let is_table = self.tokens[..at].last().is_some_and(|it| it.is_any(&openers))
            || self.tokens.get(at + 3).is_some_and(|it| it.is_any(&[".", "("]));
        self.tokens[at].is_any(&["public", "\"public\""]) && is_table
    }

    /// White space, comments, or other changes of a statement that makes several.
    fn gap(&self, before: &Token, after: &Token) -> &str {
        &self.source[before.end()..after.offset]
    }

    pub fn render(&self) -> String {
        let (Some(first), Some(last)) = (self.tokens.first(), self.tokens.last()) else {
            return String::new();
        };
        let whole = &self.source[first.offset..last.end()];
        let is_unbroken =
            || self.tokens.windows(2).all(|it| self.gap(&it[0], &it[1]).trim_ascii().is_empty());
        if self.replaced.is_empty() && is_unbroken() {
            return whole.to_owned();
        }
        let (mut sql, mut copied) = (String::new(), first.offset);
        for (at, token) in self.tokens.iter().enumerate() {
            // The dialects do not agree on where a comment ends.
            let gap = &self.source[copied..token.offset];
            sql += if gap.trim_ascii().is_empty() { gap } else { " " };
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
    match by_affinity(name)? {
        Type::Bool => parse_bool(&text).map(|truth| u8::from(truth).to_string()),
        Type::Bytes => {
            let hex = text.strip_prefix("\\x").or_else(|| text.strip_prefix("\\\\x"))?;
            hex.bytes().all(|digit| digit.is_ascii_hexdigit()).then(|| format!("x'{hex}'"))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use meshrow_schema::lexer::tokenize;

    use super::*;

    #[test]
    fn what_drivers_add_is_translated_and_the_rest_is_left_alone() {
        for (given, expected) in [
            ("SELECT '$1::x', /* $2 */ $2, $1", "SELECT '$1::x', ?2, ?1"),
            ("a+t.b::int::text", "a+ CAST( CAST(t.b AS INTEGER) AS TEXT)"),
            ("NOT(1)::float8, f(x)::varchar(9)", "NOT CAST((1) AS REAL),  CAST(f(x) AS TEXT)"),
            (r"'\x00'::bytea, 't'::bool", " CAST(x'00' AS BLOB),  CAST(1 AS INTEGER)"),
            (r"E'a\\b\n'", " 'a\\b\n'"),
            ("public.id FROM public.t public", "public.id FROM  t public"),
        ] {
            assert_eq!(plain(given, &tokenize(given)), expected);
        }
    }
}
