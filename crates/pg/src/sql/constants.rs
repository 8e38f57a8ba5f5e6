//! Takes the constants out of a simple query, so that those which differ only there share one
//! translation and one compiled statement.

use std::borrow::Cow;

use meshrow_schema::lexer::{Kind, Token};

use crate::types::Type;

/// A constant after one of these is an operand, and nothing else.
const OPERATORS: &[&str] = &["=", "<>", "!=", "<", "<=", ">", ">=", "+", "-", "BETWEEN", "AND"];
/// Constants before these give columns their names.
const OPENERS: &[&str] = &["WHERE", "SET", "VALUES"];
/// From these on, a number may stand for a column.
const ENDERS: &[&str] = &["ORDER", "LIMIT", "OFFSET", "RETURNING", "UNION", "EXCEPT", "INTERSECT"];
/// With these, the meaning depends on which expressions are the same, or on more than a value.
const OBSTACLES: &[&str] = &["GROUP", "DISTINCT", "OVER", "WITH", "EXPLAIN"];

/// A statement with parameters in place of constants.
pub(crate) struct Lifted<'a> {
    pub text: String,
    /// The OID of each constant's type, or 0 for a string.
    pub types: Vec<u32>,
    pub values: Vec<Cow<'a, str>>,
}

/// Nothing, if the statement has parameters of its own.
pub(crate) fn lift_constants<'a>(source: &'a str, tokens: &[Token<'a>]) -> Option<Lifted<'a>> {
    let (first, last) = (tokens.first()?.offset, tokens.last()?.end());
    let text = String::with_capacity(last - first);
    let mut lifted = Lifted { text, types: Vec::new(), values: Vec::new() };
    let (mut copied, mut depth, mut is_open, mut is_closed) = (first, 0, false, false);
    // In a `CASE`, the translator must know that a value is not NULL.
    let mut cases = 0;
    for (at, token) in tokens.iter().enumerate().skip(1) {
        match token.kind {
            Kind::Parameter => return None,
            Kind::Word | Kind::Symbol => {
                if token.is_any(OBSTACLES) {
                    (lifted.text, lifted.types) = (source[first..last].to_owned(), Vec::new());
                    lifted.values.clear();
                    return tokens.iter().all(|it| it.kind != Kind::Parameter).then_some(lifted);
                }
                depth += i32::from(token.is("(")) - i32::from(token.is(")"));
                cases += i32::from(token.is("CASE")) - i32::from(cases > 0 && token.is("END"));
                is_open |= depth == 0 && token.is_any(OPENERS) && !tokens[0].is("VALUES");
                is_closed |= is_open && (token.is_any(ENDERS) || token.is("SELECT"));
            }
            Kind::String | Kind::Number if is_open && !is_closed && cases == 0 => {
                let (previous, next) = (&tokens[at - 1], tokens.get(at + 1));
                let is_item = previous.is_any(&["(", ","]) && tokens[0].is("INSERT") && depth == 1;
                let ends = next.is_none_or(|it| it.is_any(&[")", ","]) || it.kind == Kind::Word);
                let Some((oid, value)) = constant(token).filter(|_| ends) else { continue };
                // The translator must see arithmetic on constants, which may fail.
                let is_sum = previous.is_any(&["+", "-"])
                    && tokens[..at - 1].last().is_some_and(|it| it.kind == Kind::Number);
                if is_item || previous.is_any(OPERATORS) && !is_sum {
                    lifted.values.push(value);
                    lifted.types.push(oid);
                    lifted.text += &source[copied..token.offset];
                    lifted.text += " $";
                    lifted.text += &lifted.values.len().to_string();
                    lifted.text.push(' ');
                    copied = token.end();
                }
            }
            _ => {}
        }
    }
    lifted.text += &source[copied..last];
    Some(lifted)
}

fn constant<'a>(token: &Token<'a>) -> Option<(u32, Cow<'a, str>)> {
    if token.kind == Kind::String {
        let inside = token.text[1..].strip_suffix('\'')?;
        let is_closed = inside.matches('\'').count().is_multiple_of(2);
        let text = if inside.contains('\'') { token.unquoted().into() } else { inside.into() };
        return is_closed.then_some((0, text));
    }
    let kind = match token.text.parse::<i64>() {
        Ok(..=0x7fff_ffff) => Type::Int4,
        // With a sign before it, this one is an `int4`.
        Ok(0x8000_0000) => return None,
        Ok(_) => Type::Int8,
        Err(_) if token.text.contains('.') && token.text.parse::<f64>().is_ok() => Type::Numeric,
        Err(_) => return None,
    };
    Some((kind.oid(), token.text.into()))
}

#[cfg(test)]
mod tests {
    use meshrow_schema::lexer::tokenize;

    use super::*;

    #[test]
    fn only_constants_that_are_plain_operands_are_lifted() {
        let lift =
            |sql| lift_constants(sql, &tokenize(sql)).map(|it| (it.text, it.values.join("|")));
        let sql = "SELECT a = 1 FROM t WHERE a = 2 AND b = 3 * 4 AND c ='x''y'ORDER BY a = 5, 1";
        let lifted =
            "SELECT a = 1 FROM t WHERE a =  $1  AND b = 3 * 4 AND c = $2 ORDER BY a = 5, 1";
        assert_eq!(lift(sql), Some((lifted.into(), "2|x'y".into())));
        for sql in ["SELECT 1 WHERE a = 'open''", "SELECT a FROM t WHERE a = 1 GROUP BY a"] {
            assert_eq!(lift(sql), Some((sql.into(), String::new())));
        }
        assert_eq!(lift("SELECT 1 WHERE a = 1 AND b = $1"), None);
    }
}
