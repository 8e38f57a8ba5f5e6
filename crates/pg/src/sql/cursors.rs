//! Reads `DECLARE`, `FETCH`, `MOVE` and `CLOSE`.

use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, starts_with};

use super::Command;
use crate::error::{Error, Result, fail};
use crate::names;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum CursorCommand {
    Declare {
        name: String,
        /// It outlasts its transaction's commit.
        is_held: bool,
        query: Box<Command>,
        /// The place of the query's first token.
        start: usize,
    },
    /// Without `sends` it is `MOVE`.
    Fetch { name: String, count: u64, sends: bool },
    /// Without a name, all cursors.
    Close(Option<String>),
}

impl CursorCommand {
    /// `tokens` start with one of the four verbs.
    pub fn parse(tokens: &[Token], schema: &Catalog) -> Result<Self> {
        match tokens {
            [verb, all] if verb.is("CLOSE") && all.is("ALL") => Ok(Self::Close(None)),
            [verb, name] if verb.is("CLOSE") => Ok(Self::Close(Some(cursor_name(name)?))),
            [verb, name, ..] if verb.is("DECLARE") => declaration(name, tokens, schema),
            [verb, words @ .., name] if !verb.is("CLOSE") => Ok(Self::Fetch {
                name: cursor_name(name)?,
                count: count(words)?,
                sends: verb.is("FETCH"),
            }),
            _ => fail!(SYNTAX, "syntax error: {} needs one cursor's name", tokens[0].text),
        }
    }
}

fn cursor_name(token: &Token) -> Result<String> {
    let name = names::of_token(token);
    if !token.is_name() || name.is_empty() || token.kind == Kind::Word && names::is_reserved(&name)
    {
        fail!(SYNTAX, "syntax error at or near \"{:.80}\"", token.text);
    }
    Ok(name)
}

fn only_forwards() -> Error {
    Error::unsupported("a cursor that is binary, or that does anything but go forwards,")
}

fn declaration(name: &Token, tokens: &[Token], schema: &Catalog) -> Result<CursorCommand> {
    let mut rest = &tokens[2..];
    let mut eat =
        |words: &[&str]| starts_with(rest, words) && rest.split_off(..words.len()).is_some();
    while eat(&["NO", "SCROLL"]) || eat(&["INSENSITIVE"]) || eat(&["ASENSITIVE"]) {}
    if eat(&["SCROLL"]) || eat(&["BINARY"]) {
        return Err(only_forwards());
    }
    let is_held = eat(&["CURSOR", "WITH", "HOLD", "FOR"]);
    if !(is_held || eat(&["CURSOR", "WITHOUT", "HOLD", "FOR"]) || eat(&["CURSOR", "FOR"]))
        || !rest.first().is_some_and(|it| it.is_any(&["SELECT", "WITH", "VALUES", "("]))
    {
        fail!(SYNTAX, "syntax error: write DECLARE name CURSOR [WITH HOLD] FOR SELECT …");
    }
    let query = match Command::parse(rest, schema)? {
        Command::Read { locking: true } if is_held => {
            return Err(Error::unsupported("a cursor WITH HOLD that locks rows"));
        }
        query @ (Command::Read { .. } | Command::Catalog) => Box::new(query),
        _ => return Err(Error::unsupported("a cursor for this statement")),
    };
    let start = tokens.len() - rest.len();
    Ok(CursorCommand::Declare { name: cursor_name(name)?, is_held, query, start })
}

/// How many rows the words before a cursor's name ask for.
fn count(mut words: &[Token]) -> Result<u64> {
    if words.last().is_some_and(|it| it.is_any(&["FROM", "IN"])) {
        words.split_off_last();
    }
    match &words[usize::from(starts_with(words, &["FORWARD"]))..] {
        [] => Ok(1),
        [word] if word.is("NEXT") && words.len() == 1 => Ok(1),
        [word] if word.is("ALL") => Ok(u64::MAX),
        [number] if let Ok(count @ 1..) = number.text.parse::<i32>() => Ok(count as u64),
        _ => Err(only_forwards()),
    }
}
