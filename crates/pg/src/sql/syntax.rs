//! What can be refused before a statement's turn comes, whatever the schema is then.

use meshrow_schema::lexer::Token;
use meshrow_schema::{Catalog, syntax_error};

use super::{Command, check_verb, plain};
use crate::error::{Result, fail, state};
use crate::{catalog, translate};

/// Each level makes another pass over its tokens. The first is for any statement, and the second
/// for a query of the catalog.
const MAX_DEPTHS: (i64, i64) = (2_500, 100);
const MAX_CATALOG_TOKENS: usize = 250_000;

/// Refuses what would take long to prepare, since nothing can cancel that.
pub(crate) fn check_size(command: &Command, tokens: &[Token]) -> Result<()> {
    let is_catalog = matches!(command, Command::Catalog);
    if is_catalog && tokens.len() > MAX_CATALOG_TOKENS {
        fail!(
            TOO_LARGE,
            "a query of the catalog is limited to {MAX_CATALOG_TOKENS} words and signs"
        );
    }
    let (most, mut depth) = (if is_catalog { MAX_DEPTHS.1 } else { MAX_DEPTHS.0 }, 0);
    for token in tokens {
        depth = (depth + i64::from(token.text == "(") - i64::from(token.text == ")")).max(0);
        if depth > most {
            fail!(TOO_LARGE, "the statement is nested too deeply");
        }
    }
    Ok(())
}

/// PostgreSQL parses a whole query string first, so nothing commits before a syntax error in it.
pub(crate) fn check_ahead(source: &str, statements: &[&[Token]], schema: &Catalog) -> Result<()> {
    let later = statements.iter().skip_while(|it| !it[0].is_any(&["COMMIT", "END"])).skip(1);
    for tokens in later {
        let command = match Command::parse(tokens, schema) {
            Ok(
                it
                @ (Command::Read { .. } | Command::Write(_) | Command::Ddl(_) | Command::Catalog),
            ) => it,
            Err(error) if error.state == state::SYNTAX => return Err(error),
            _ => continue,
        };
        check_size(&command, tokens)?;
        let Err(refusal) = translate::check_syntax(source, tokens) else { continue };
        let rewrite = if command == Command::Catalog { catalog::translate } else { plain };
        if syntax_error(&rewrite(source, tokens)).is_some() {
            let is_ddl = matches!(command, Command::Ddl(_));
            return Err(check_verb(&tokens[0]).err().filter(|_| !is_ddl).unwrap_or(refusal));
        }
    }
    Ok(())
}
