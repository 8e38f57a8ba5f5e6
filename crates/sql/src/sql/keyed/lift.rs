//! Lets statements that spell their values out share a plan.

use meshrow_model::{Params, Statement, Value};
use meshrow_schema::lexer::{Kind, tokens};

/// A longer one seldom comes again with as many values.
const MAX_SQL_BYTES: usize = 4 << 10;

/// The statement with a parameter for each literal, if SQLite would surely read those as this does.
pub(super) fn lift(sql: &str) -> Option<Statement> {
    (sql.len() <= MAX_SQL_BYTES && !sql.contains('\0')).then_some(())?;
    let (mut text, mut values, mut copied) = (String::with_capacity(sql.len()), Vec::new(), 0);
    let mut is_result = false;
    for token in tokens(sql) {
        // A result's text is its name.
        is_result |= token.is("RETURNING");
        if is_result && token.kind != Kind::Parameter {
            continue;
        }
        let is_closed = || token.text.bytes().filter(|byte| *byte == b'\'').count() % 2 == 0;
        values.push(match token.kind {
            Kind::Number => Value::Integer(token.text.parse().ok()?),
            Kind::String if is_closed() => Value::Text(token.unquoted()),
            Kind::String | Kind::Blob | Kind::Parameter => return None,
            _ => continue,
        });
        text.extend([&sql[copied..token.offset], "?"]);
        copied = token.end();
    }
    Some(Statement::with_params(text + &sql[copied..], Params::Positional(values)))
}
