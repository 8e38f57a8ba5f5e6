//! `format` and regular expressions, which only queries of the catalog have.

use regex_lite::{Regex, RegexBuilder};

use crate::error::{Error, Result, fail};
use crate::names::quote_if_needed;

/// A pattern's text, and what it compiles to. Matching takes that times the length of the value.
const MAX_PATTERN_BYTES: (usize, usize) = (4 << 10, 256 << 10);

pub(super) fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', r"\\"))
}

pub(super) fn format<'v>(
    form: &str,
    mut values: impl Iterator<Item = Option<&'v str>>,
) -> Result<String> {
    let (mut text, mut chars) = (String::new(), form.chars());
    while let Some(next) = chars.next() {
        let letter = if next == '%' { chars.next() } else { Some('%') };
        match (letter, letter.filter(|&it| it != '%').and_then(|_| values.next())) {
            (Some('%'), _) => text.push(next),
            (Some('s'), Some(value)) => text += value.unwrap_or_default(),
            (Some('L'), Some(value)) => text += &value.map_or("NULL".to_owned(), quote_literal),
            (Some('I'), Some(Some(name))) => text += &quote_if_needed(name),
            (Some('s' | 'I' | 'L'), _) => {
                fail!(BAD_SETTING, "format() lacks a value, or has NULL for a name")
            }
            _ => return Err(Error::unsupported("format with anything but %s, %I, %L and %%")),
        }
        if text.len() > super::MAX_VALUE_BYTES as usize {
            fail!(TOO_LARGE, "a value is too large for a query of PostgreSQL's catalog");
        }
    }
    Ok(text)
}

/// Refuses the syntax on which PostgreSQL and the library may differ. The library knows the classes
/// and cases of ASCII only.
pub(super) fn pattern(pattern: &str, ignores_case: bool) -> Result<Regex> {
    // It is parsed whole before any limit of the compiler's applies.
    if pattern.len() > MAX_PATTERN_BYTES.0 {
        fail!(TOO_LARGE, "a pattern is too large for a query of PostgreSQL's catalog");
    }
    let (mut chars, mut is_shared) = (pattern.chars(), !ignores_case || pattern.is_ascii());
    while chars.any(|it| it == '\\') {
        is_shared &= chars
            .next()
            .is_some_and(|it| it == 'd' || it.is_ascii_punctuation() && !"<>".contains(it));
    }
    is_shared &=
        !["(?", "[:", "[[.", "[=", "**"].iter().any(|it| pattern.replace("(?:", "(").contains(it));
    let mut builder = RegexBuilder::new(pattern);
    builder
        .size_limit(MAX_PATTERN_BYTES.1)
        .dot_matches_new_line(true)
        .case_insensitive(ignores_case);
    let compiled = is_shared.then(|| builder.build().ok()).flatten();
    compiled
        .ok_or_else(|| Error::unsupported(format_args!("the regular expression '{pattern:.80}'")))
}
