//! `pg_cancel_backend` is the one function here that does something, so it matters for which rows it is called.

use meshrow_schema::lexer::{Token, closing, tokenize};

use super::functions_called;
use crate::error::{Error, Result};

/// Refuses a translated query that might call it for rows that a `LIMIT` then drops. SQLite computes a row's columns
/// before it sorts, also across a subquery in `FROM`, and PostgreSQL does so afterwards.
///
/// It also refuses a call in a subquery whose columns may go unused, since SQLite then skips it.
pub(super) fn check(sql: &str) -> Result<()> {
    let (number, ..) = functions_called("pg_cancel_backend").next().expect("it is listed");
    if !sql.contains(&format!("pg_catalog_call({number},")) {
        return Ok(());
    }
    let (tokens, number) = (tokenize(sql), number.to_string());
    let is_call = |it: &[Token]| it[0].is("pg_catalog_call") && it[2].text == number;
    let may_skip_call = |open: usize| {
        tokens[open - 1].is_any(&["FROM", "JOIN", ",", "(", "AS", "MATERIALIZED", "EXISTS"])
            && tokens.get(open + 1).is_some_and(|it| it.is_any(&["SELECT", "WITH"]))
            && closing(&tokens, open).is_some_and(|end| tokens[open..end].windows(3).any(is_call))
    };
    if (1..tokens.len()).any(|open| tokens[open].is("(") && may_skip_call(open)) {
        return Err(Error::unsupported("pg_cancel_backend in a subquery or a WITH clause"));
    }
    // An argument of the call, or a value that rows are compared with, is complete before it is used.
    let is_value = |open: usize, limit: usize| {
        let Some(close) = closing(&tokens, open).filter(|close| limit < *close) else {
            return false;
        };
        let is_operand = tokens[open - 1].is_any(&["IN", "="]) || is_call(&tokens[open - 1..]);
        is_operand && !tokens[open..close].windows(3).any(is_call)
    };
    let is_harmless = |limit| (1..limit).any(|open| tokens[open].is("(") && is_value(open, limit));
    match (0..tokens.len()).filter(|at| tokens[*at].is("LIMIT")).all(is_harmless) {
        true => Ok(()),
        false => Err(Error::unsupported(
            "pg_cancel_backend beside a LIMIT, except as in WHERE pid IN (SELECT … LIMIT 1),",
        )),
    }
}
