//! Makes `$2` take the second value. To SQLite it is a name, numbered by where it first appears.

use meshrow_model::{ApiError, Code, Params, Statement};
use meshrow_schema::lexer::{Kind, Token, tokens};

const MIXED: &str = "the statement mixes numbered parameters with others: \
    give each one a number, as in $1 and $2, or none";

/// The digits of `?1`, `$1`, `:1` or `@1`.
fn digits<'a>(parameter: &Token<'a>) -> Option<&'a str> {
    let rest = &parameter.text[1..];
    Some(rest).filter(|it| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit()))
}

/// The statement with `?N` for each numbered parameter, if SQLite would otherwise bind it wrongly.
pub(crate) fn renumbered(statement: &Statement) -> Result<Option<Statement>, ApiError> {
    let Statement { sql, params, .. } = statement;
    let is_named = matches!(params, Params::Named(_));
    // Values by name are found by each parameter's text, but `?1` has none if it follows a name.
    let ([a, b, c], bytes) = (if is_named { [b'?'; 3] } else { *b"$:@" }, sql.as_bytes());
    let starts_number = |at: usize| bytes.get(at + 1).is_some_and(u8::is_ascii_digit);
    if params.is_empty() || !memchr::memchr3_iter(a, b, c, bytes).any(starts_number) {
        return Ok(None);
    }
    let parameters = || tokens(sql).filter(|it| it.kind == Kind::Parameter);
    if !parameters().any(|it| [a, b, c].contains(&it.text.as_bytes()[0]) && digits(&it).is_some()) {
        return Ok(None);
    }
    // In SQLite's order it keeps its text, which may name a column of the result.
    let (mut text, mut copied, mut highest, mut is_in_order) = (String::new(), 0, 0, true);
    for parameter in parameters() {
        let number = digits(&parameter).filter(|_| !is_named || parameter.text.starts_with('?'));
        let number = number.ok_or_else(|| ApiError::new(Code::BadRequest, MIXED))?;
        text.extend([&sql[copied..parameter.offset], "?", number]);
        copied = parameter.end();
        let place = number.parse().unwrap_or(usize::MAX);
        is_in_order &=
            parameter.text.starts_with('$') && !number.starts_with('0') && place <= highest + 1;
        highest = highest.max(place.min(usize::MAX - 1));
    }
    Ok((!is_in_order).then(|| Statement::with_params(text + &sql[copied..], params.clone())))
}
