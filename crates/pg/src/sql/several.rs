//! Splits DDL that makes several changes into statements that make one each.

use meshrow_schema::lexer::{Token, items, starts_with};

use crate::error::{Error, Result};
use crate::names;

/// One list of tokens for each change of an `ALTER TABLE`, or for each object of a `DROP`. Empty if
/// the statement has only one.
pub(super) fn split<'t>(tokens: &[Token<'t>]) -> Result<Vec<Vec<Token<'t>>>> {
    let is_alter = starts_with(tokens, &["ALTER", "TABLE"]);
    let mut start = 2;
    for words in [&["CONCURRENTLY"][..], &["IF", "EXISTS"], &["ONLY"]] {
        start += words.len() * usize::from(starts_with(from(tokens, start), words));
    }
    if is_alter {
        start += if starts_with(from(tokens, start + 1), &["."]) { 3 } else { 1 };
    }
    let mut changes = items(from(tokens, start));
    if changes.len() == 1 || !is_alter && !tokens[0].is("DROP") {
        return Ok(Vec::new());
    }
    let refusal = match is_alter {
        true => (!are_independent(&changes)).then_some(
            "ALTER TABLE with several changes, if one renames, or names what another adds or drops,",
        ),
        false => (!are_plain_names(&changes)).then_some("this form of DROP"),
    };
    changes.sort_by_key(|change| !is_drop(change));
    match refusal {
        Some(what) => Err(Error::unsupported(what)),
        None => Ok(changes.iter().map(|change| [&tokens[..start], change].concat()).collect()),
    }
}

fn from<'t, 'a>(tokens: &'t [Token<'a>], start: usize) -> &'t [Token<'a>] {
    &tokens[start.min(tokens.len())..]
}

/// PostgreSQL makes these changes of an `ALTER TABLE` before the others.
fn is_drop(change: &[Token]) -> bool {
    let verb = match () {
        () if starts_with(change, &["ALTER", "COLUMN"]) => 3,
        () if starts_with(change, &["ALTER"]) => 2,
        () => 0,
    };
    starts_with(from(change, verb), &["DROP"])
}

/// Only the last may have `CASCADE` after it.
fn are_plain_names(objects: &[&[Token]]) -> bool {
    objects.iter().rev().skip(1).all(|it| it.len() == 1 || it.len() == 3)
}

/// Each is read against the table as it was, and PostgreSQL runs them in an order of its own.
fn are_independent(changes: &[&[Token]]) -> bool {
    let is_independent = |(at, change): (usize, &&[Token])| {
        let Some((verb, rest)) = change.split_first() else { return false };
        let is_noise = |it: &&Token| it.is_any(&["COLUMN", "IF", "NOT", "EXISTS"]);
        let name = rest.iter().find(|it| !is_noise(it)).filter(|it| !it.is("CONSTRAINT"));
        let Some(name) = name.filter(|_| verb.is_any(&["ADD", "DROP"])).map(names::of_token) else {
            return !verb.is("RENAME");
        };
        let others = changes.iter().enumerate().filter(|it| it.0 != at).flat_map(|it| *it.1);
        !others.filter(|it| it.is_name()).any(|it| it.unquoted().eq_ignore_ascii_case(&name))
    };
    changes.len() <= 200 && changes.iter().enumerate().all(is_independent)
}
