//! Recognizes a view whose `*` the PostgreSQL port wrote out, in a file that still has the `*`.

use crate::lexer::{Kind, Token, starts_with, tokenize};
use crate::scratch::Scratch;
use crate::syntax::{Tokens, canonical};
use crate::{View, quote};

/// Whether `file` has a `*`, and `live` differs from it only by such lists as can stand for one.
pub(crate) fn may_be_written_out(live: &str, file: &str) -> bool {
    let (live, file) = (tokenize(live), tokenize(file));
    let is_wildcard =
        |pair: &[Token]| pair[1].is("*") && (starts_result(&pair[0]) || pair[0].is("."));
    file.windows(2).any(is_wildcard) && folded(&live) == folded(&file)
}

/// Whether `live` would show the same columns as the view of its name in `conn`.
pub(crate) fn shows_the_same(conn: &Scratch, live: &View) -> bool {
    let name = quote(&live.name);
    let look = || {
        let query = conn.prepare(&format!("SELECT * FROM {name}"))?;
        let names: Vec<_> = query.column_names().map(|it| it.to_ascii_lowercase()).collect();
        conn.program(&live.name).map(|program| (names, program))
    };
    let compare = || -> rusqlite::Result<bool> {
        let (wanted, undone_on_drop) = (look()?, conn.unchecked_transaction()?);
        undone_on_drop.execute(&format!("DROP VIEW {name}"), [])?;
        undone_on_drop.execute(&live.sql, [])?;
        Ok(look()? == wanted)
    };
    compare().unwrap_or(false)
}

fn starts_result(previous: &Token) -> bool {
    previous.is_any(&["SELECT", "DISTINCT", "ALL", ","])
}

/// The words, with one `*` for each run of results like `*`, `t.*` and `t."c" AS "c"`.
fn folded(tokens: Tokens) -> Vec<String> {
    let (mut words, mut at) = (Vec::<String>::new(), 1);
    while at < tokens.len() {
        let rest = &tokens[at..];
        let qualifier = if starts_with(&rest[1..], &["."]) { 2 } else { 0 };
        let length = match &rest[qualifier..] {
            _ if !starts_result(&tokens[at - 1]) => None,
            [star, ..] if star.is("*") => Some(qualifier + 1),
            [column, word, alias, ..] if column.kind == Kind::Quoted && word.is("AS") => {
                (column.text == alias.text).then_some(qualifier + 3)
            }
            _ => None,
        };
        match (length, &words[..]) {
            (Some(_), [.., star, comma]) if star == "*" && comma == "," => drop(words.pop()),
            (Some(_), _) => words.push("*".into()),
            (None, _) => words.extend(canonical(&rest[..1])),
        }
        at += length.unwrap_or(1);
    }
    words
}
