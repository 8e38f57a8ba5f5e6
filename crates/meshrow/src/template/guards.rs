//! MiniJinja has no hook in `~` or in a slice. So [their checks](super::textless) are written into a template's source.

use minijinja::Error;
use minijinja::machinery::ast::{BinOpKind, Expr};
use minijinja::machinery::{Span, Token, parse_expr, tokenize};
use minijinja::syntax::SyntaxConfig;

/// The name of a filter for the operands of `~`, and of a method for what is sliced.
pub const GUARD: &str = "meshrow_guard";
/// The name of a filter that makes 0 of a NULL, and leaves all else as it is.
pub const OR_ZERO: &str = "meshrow_or_zero";

/// The source with guards. No line is added, so errors name the right one.
pub fn add(source: &str, syntax: &SyntaxConfig) -> Result<String, Error> {
    let tokens = tokenize(source, false, syntax.clone()).collect::<Result<Vec<_>, _>>()?;
    let (filter, method) = (format!("|{GUARD} "), format!(".{GUARD}()"));
    let or_zero = format!("|{OR_ZERO} ");
    let (mut additions, mut open) = (Vec::new(), Vec::new());
    for (at, (token, span)) in tokens.iter().enumerate() {
        let rest = &tokens[at + 1..];
        match (token, rest) {
            (Token::Tilde, _) => {
                let ends = [span.start_offset, end_of_operand(source, span, rest)];
                additions.extend(ends.map(|it| (it, &*filter)));
            }
            (Token::BracketOpen, _) => open.push(Some(span.start_offset)),
            (Token::ParenOpen | Token::BraceOpen, _) => open.push(None),
            (Token::BracketClose | Token::ParenClose | Token::BraceClose, _) => drop(open.pop()),
            (Token::Colon, _) => {
                additions.extend(open.last_mut().and_then(Option::take).map(|it| (it, &*method)))
            }
            // A number that is only compared reaches no file, so a NULL may count as 0.
            (Token::Pipe, [(Token::Ident("int" | "float"), _), (next, _), ..])
                if is_comparison(next) =>
            {
                additions.push((span.start_offset, &*or_zero))
            }
            _ => {}
        }
    }
    additions.sort();
    let mut guarded = source.to_owned();
    additions.iter().rev().for_each(|(at, text)| guarded.insert_str(*at as usize, text));
    Ok(guarded)
}

/// A line without its guards, to show in an error.
pub fn remove(line: &str) -> String {
    let guards = [format!("|{GUARD} "), format!(".{GUARD}()"), format!("|{OR_ZERO} ")];
    guards.iter().fold(line.to_owned(), |line, it| line.replace(it, ""))
}

fn is_comparison(token: &Token) -> bool {
    matches!(token, Token::Eq | Token::Ne | Token::Lt | Token::Lte | Token::Gt | Token::Gte)
}

/// The operand is the longest run of the `rest` that MiniJinja's parser takes for one.
fn end_of_operand(source: &str, tilde: &Span, rest: &[(Token, Span)]) -> u32 {
    let mut end = tilde.end_offset;
    let in_tag = rest.iter().take_while(|it| !matches!(it.0, Token::VariableEnd | Token::BlockEnd));
    for (_, span) in in_tag {
        let run = &source[tilde.start_offset as usize..span.end_offset as usize];
        match parse_expr(&format!("x {run}")) {
            Ok(Expr::BinOp(it))
                if matches!((&it.op, &it.left), (BinOpKind::Concat, Expr::Var(_))) =>
            {
                end = span.end_offset
            }
            Ok(_) => break,
            Err(_) => {}
        }
    }
    end
}
