//! Every table is in the schema `public`. A session whose `search_path` lacks that means other
//! tables by bare names, and must not reach these.

use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, items, starts_with};

use super::{Command, tokenize};
use crate::error::{Error, Result};
use crate::settings::Dialect;

/// Whether this value of the setting has `public`.
pub(crate) fn has_public(path: &str) -> bool {
    let is_public = |it: &Token| it.is("public") || it.text == "\"public\"";
    let tokens = tokenize(path, Dialect::Postgres);
    items(&tokens).into_iter().any(|item| matches!(item, [name] if is_public(name)))
}

pub(crate) fn not_on_path(name: &str) -> Error {
    let message =
        format!("no such table: {name}, since search_path lacks public: write public.{name}");
    Error::new("42P01", message)
}

/// For a statement that is not translated, in a session that lacks `public`.
pub(crate) fn check_qualified(command: &Command, tokens: &[Token], schema: &Catalog) -> Result<()> {
    let mut rest = tokens;
    if !matches!(
        command,
        Command::Read { .. } | Command::Write(_) | Command::Ddl(_) | Command::Copy(_)
    ) {
        return Ok(());
    }
    if matches!(command, Command::Ddl(_) | Command::Copy(_)) {
        // An index is made in the schema of its table.
        let is_index = tokens[0].is("CREATE") && tokens.iter().take(3).any(|it| it.is("INDEX"));
        let skipped =
            ["CREATE", "ALTER", "DROP", "COPY", "TABLE", "VIEW", "INDEX", "IF", "NOT", "EXISTS"];
        let start = match is_index {
            true => tokens.iter().position(|it| it.is("ON")).map(|at| at + 1),
            false => tokens.iter().position(|it| !it.is_any(&skipped)),
        };
        rest = &tokens[start.unwrap_or(tokens.len())..];
        match rest.first().filter(|it| !it.is("(") && !starts_with(&rest[1..], &["."])) {
            Some(_) if tokens[0].is("CREATE") && !is_index => {
                return Err(Error::new("3F000", "no schema has been selected to create in"));
            }
            Some(name) => return Err(not_on_path(name.text)),
            None if !starts_with(tokens, &["CREATE", "VIEW"]) => return Ok(()),
            None => {}
        }
    }
    let is_table = |name: &&Token| {
        let name = name.unquoted();
        schema.table(&name).is_some()
            || schema.views.iter().any(|it| it.name.eq_ignore_ascii_case(&name))
    };
    bare_sources(rest).find(is_table).map_or(Ok(()), |name| Err(not_on_path(name.text)))
}

/// The words without a schema that stand where SQLite expects a table.
fn bare_sources<'a, 't>(tokens: &'a [Token<'t>]) -> impl Iterator<Item = &'a Token<'t>> {
    const OTHER_CLAUSES: &[&str] =
        &["SELECT", "VALUES", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "SET", "RETURNING"];
    // Whether a list of tables is open, here and outside each parenthesis.
    let (mut is_in_from, mut outer, mut expects_table) = (false, Vec::new(), false);
    tokens.iter().enumerate().filter_map(move |(at, token)| {
        let is_source = expects_table && !starts_with(&tokens[at + 1..], &["."]);
        match () {
            () if token.is("(") => outer.push(std::mem::replace(&mut is_in_from, expects_table)),
            () if token.is(")") => is_in_from = outer.pop().unwrap_or_default(),
            () if token.is("FROM") => is_in_from = true,
            () if token.is_any(OTHER_CLAUSES) => is_in_from = false,
            () => {}
        }
        expects_table = token.is_any(&["FROM", "JOIN", "INTO", "UPDATE"])
            || token.is("IN") && !starts_with(&tokens[at + 1..], &["("])
            || is_in_from && token.is_any(&[",", "("])
            || at >= 2 && starts_with(&tokens[at - 2..], &["UPDATE", "OR"]);
        (is_source && (token.is_name() || token.kind == Kind::String)).then_some(token)
    })
}
