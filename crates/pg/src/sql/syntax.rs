//! Finds the errors that do not depend on the schema, and so can be reported before any statement
//! runs.

use meshrow_schema::lexer::Token;
use meshrow_schema::{Catalog, syntax_error};

use super::{Command, check_verb, plain};
use crate::error::{Result, fail, state};
use crate::translate;

/// Each level makes another pass over its tokens.
const MAX_DEPTH: i64 = 2_500;

/// Refuses what would take long to prepare, since nothing can cancel that.
pub(crate) fn check_size(tokens: &[Token]) -> Result<()> {
    let mut depth = 0;
    for token in tokens {
        depth = (depth + i64::from(token.text == "(") - i64::from(token.text == ")")).max(0);
        if depth > MAX_DEPTH {
            fail!(TOO_LARGE, "the statement is nested too deeply");
        }
    }
    Ok(())
}

/// PostgreSQL parses a whole query string first, so nothing commits before a syntax error in it.
pub(crate) fn check_ahead(source: &str, statements: &[&[Token]], schema: &Catalog) -> Result<()> {
    // Before a commit, only what is quick to find and is certain: a first word that is no verb.
    let has_no_verb = |tokens: &&&[Token]| {
        check_verb(&tokens[0]).is_err_and(|error| error.state == state::SYNTAX)
            && matches!(Command::parse(tokens, schema), Ok(Command::Read { .. }))
    };
    let later = statements.iter().skip_while(|it| !it[0].is_any(&["COMMIT", "END"])).skip(1);
    for tokens in statements.iter().filter(has_no_verb).chain(later) {
        let command = match Command::parse(tokens, schema) {
            Ok(
                it
                @ (Command::Read { .. } | Command::Write(_) | Command::Ddl(_) | Command::Catalog),
            ) => it,
            Err(error) if error.state == state::SYNTAX => return Err(error),
            _ => continue,
        };
        check_size(tokens)?;
        let Err(refusal) = translate::check_syntax(source, tokens) else { continue };
        if syntax_error(&plain(source, tokens)).is_some() {
            let is_ddl = matches!(command, Command::Ddl(_));
            return Err(check_verb(&tokens[0]).err().filter(|_| !is_ddl).unwrap_or(refusal));
        }
    }
    Ok(())
}
