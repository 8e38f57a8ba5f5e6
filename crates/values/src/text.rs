//! The text functions in which PostgreSQL differs from SQLite.

use crate::error::{BAD_ARGUMENT, BAD_LENGTH};
use crate::{Error, Result};

/// The pattern with which SQLite's `GLOB`, which heeds case, does the work of PostgreSQL's `LIKE`.
pub fn like_to_glob(pattern: &str, escape: &str) -> Result<String> {
    if escape.chars().count() > 1 {
        return Err(Error::new(BAD_ARGUMENT, "an ESCAPE must be one character, or none"));
    }
    let (mut glob, mut chars) = (String::new(), pattern.chars());
    let dangling = || Error::unsupported("a LIKE pattern that ends with its escape character");
    while let Some(next) = chars.next() {
        let escaped = escape.starts_with(next);
        match if escaped { chars.next().ok_or_else(dangling)? } else { next } {
            '%' if !escaped => glob.push('*'),
            '_' if !escaped => glob.push('?'),
            special @ ('*' | '?' | '[') => glob.extend(['[', special, ']']),
            plain => glob.push(plain),
        }
    }
    Ok(glob)
}

/// One character always gives one, as in PostgreSQL with the locale `C.UTF-8`.
pub(crate) fn lower(text: &str) -> String {
    text.chars().map(|it| it.to_lowercase().next().unwrap_or(it)).collect()
}

pub(crate) fn upper(text: &str) -> String {
    let upper = |it: char| match it.to_uppercase() {
        mut one if one.len() == 1 => one.next().unwrap_or(it),
        _ => it,
    };
    text.chars().map(upper).collect()
}

/// Positions count from 1, and those before it hold nothing.
pub(crate) fn substring(text: &str, start: i64, length: i64) -> Result<String> {
    if length < 0 {
        return Err(Error::new(BAD_LENGTH, "negative substring length not allowed"));
    }
    let taken = start.saturating_add(length).saturating_sub(start.max(1)).max(0);
    Ok(text.chars().skip(start.max(1) as usize - 1).take(taken as usize).collect())
}

/// How many characters `left` and `right` keep. A negative count is how many they leave out.
pub(crate) fn kept(text: &str, count: i64) -> usize {
    let length = text.chars().count() as i64;
    if count < 0 { length + count } else { count }.clamp(0, length) as usize
}

pub(crate) fn split_part<'a>(text: &'a str, delimiter: &str, place: i64) -> Result<&'a str> {
    let at = match place {
        0 => return Err(Error::new(BAD_ARGUMENT, "field position must not be zero")),
        _ if delimiter.is_empty() => return Ok(if place.unsigned_abs() == 1 { text } else { "" }),
        1.. => place - 1,
        _ => text.split(delimiter).count() as i64 + place,
    };
    Ok(usize::try_from(at).ok().and_then(|at| text.split(delimiter).nth(at)).unwrap_or_default())
}

/// `text` without the spaces at its end that a `char(length)` would not store.
pub fn without_padding(text: &str, length: i64) -> &str {
    let end = text.char_indices().nth(length as usize).map_or(text.len(), |(at, _)| at);
    &text[..end.max(text.trim_end_matches(' ').len())]
}

/// What a `varchar(length)` holds of `whole`, or a `char(length)` if `is_padded`.
pub(crate) fn fit(whole: &str, length: i64, is_padded: bool) -> Result<&str> {
    let end = whole.char_indices().nth(length as usize).map_or(whole.len(), |(at, _)| at);
    let (kept, rest) = whole.split_at(end);
    if rest.contains(|it| it != ' ') {
        let kind = if is_padded { "character" } else { "character varying" };
        return Err(Error::new(
            crate::error::TOO_LONG,
            format!("value too long for type {kind}({length})"),
        ));
    }
    if is_padded && kept.trim_end_matches(' ').chars().count() < length as usize {
        return Err(Error::unsupported(format_args!(
            "padding a shorter value for a CHAR({length}), where a VARCHAR needs none,"
        )));
    }
    Ok(kept)
}
