//! Calls the parser, within limits of memory and of stack.

use meshrow_schema::lexer::{Kind, Token, closing, items, outermost, starts_with};
use sqlparser::ast::{Expr, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token as Word, Tokenizer};

use super::{Result, Stop, aggregates, rejected, too_large, unsupported};
use crate::error::{Error, state};
use crate::sql::{Rewrite, locking_clauses, spell_for_parser, starts_operand};

/// The memory that parsing and translating take for each token.
const TOKEN_BYTES: usize = 400;
const MAX_TOKENS: usize = 250_000;
const MAX_NESTING: usize = 100;
/// A chain such as `a + b + c` is a tree as deep as it is long.
const MAX_CHAIN: usize = 10_000;
const STACK_FOR_LINK: usize = 512;
const LEAST_STACK: usize = 256 << 10;
/// An `INSERT` with more tokens is parsed a row at a time.
const LONG_INSERT: usize = 1000;

type Tokens<'t> = &'t [Token<'t>];

/// Runs `work` on the parsed statement, and on the rows that were left out of it.
pub(super) fn with_statement<'t, T>(
    source: &str,
    tokens: Tokens<'t>,
    work: impl FnOnce(&Statement, Vec<Tokens<'t>>) -> Result<T>,
) -> Result<T> {
    let chain = longest_chain(tokens)?;
    let (text, rows) = match later_rows(tokens) {
        Some((head, rows, tail)) => (text_of(source, head)? + " " + &text_of(source, tail)?, rows),
        None => (text_of(source, tokens)?, Vec::new()),
    };
    let parsed = tokens.len() - rows.iter().map(|row| row.len() + 3).sum::<usize>();
    let room = meshrow_store::budget::reserve(parsed * TOKEN_BYTES + 4 * text.len());
    let _room = room.map_err(|error| Stop::Refused(error.into()))?;
    with_stack(chain, || work(&parse(&text, Parser::parse_statement)?, rows))
}

/// Parses a statement, and no more.
pub(crate) fn check_syntax(source: &str, tokens: Tokens) -> crate::error::Result<()> {
    with_statement(source, tokens, |_, _| Ok(())).map_err(Error::from)
}

/// Runs `work` on one parsed expression.
pub(super) fn with_expression<T>(
    source: &str,
    tokens: Tokens,
    work: impl FnOnce(&Expr) -> Result<T>,
) -> Result<T> {
    let (chain, text) = (longest_chain(tokens)?, text_of(source, tokens)?);
    with_stack(chain, || work(&parse(&text, Parser::parse_expr)?))
}

/// Parsing and translating grow the stack as they go. Dropping the tree does not.
fn with_stack<T>(chain: usize, work: impl FnOnce() -> T) -> T {
    let stack = LEAST_STACK + chain * STACK_FOR_LINK;
    stacker::maybe_grow(stack, 2 * stack, work)
}

/// One of the rows that [`with_statement`] left out.
pub(super) fn row(source: &str, tokens: Tokens) -> Result<Vec<Expr>> {
    parse(&text_of(source, tokens)?, |parser| parser.parse_comma_separated(Parser::parse_expr))
}

/// What a string in any of PostgreSQL's notations stands for.
pub(crate) fn string_value(literal: &str) -> Option<String> {
    match Tokenizer::new(&PostgreSqlDialect {}, literal).tokenize().ok()?.pop()? {
        Word::EscapedStringLiteral(text) | Word::SingleQuotedString(text) => Some(text),
        Word::DollarQuotedString(quoted) => Some(quoted.value),
        _ => None,
    }
}

fn text_of(source: &str, tokens: Tokens) -> Result<String> {
    if tokens.len() > MAX_TOKENS {
        return too_large(format!(
            "a statement is limited to {MAX_TOKENS} words and signs, besides the rows of an \
             INSERT: pass a long list as an array, with = ANY($1)"
        ));
    }
    let mut rewrite = Rewrite::new(source, tokens);
    if locking_clauses(tokens).any(|clause| merges_rows(&tokens[..clause.start])) {
        return unsupported(
            "FOR UPDATE or FOR SHARE beside an aggregate, a window, DISTINCT or UNION",
        );
    }
    spell_for_parser(&mut rewrite);
    // The parser would take this operator for a column's alias.
    for at in (1..tokens.len()).filter(|&at| tokens[at].is("ISNULL")) {
        if !tokens[at - 1].is_any(&["AS", "."]) {
            rewrite.replace(at..at + 1, "IS NULL");
        }
    }
    // To the parser `ROW` is a function, and a row is just its parentheses.
    for at in (0..tokens.len()).filter(|&at| starts_with(&tokens[at..], &["ROW", "("])) {
        let parts = closing(tokens, at + 1).map_or(0, |close| items(&tokens[at + 2..close]).len());
        if parts > 1 && starts_operand(tokens[..at].last()) {
            rewrite.replace(at..at + 1, " ");
        }
    }
    // SQLite has no query without results.
    for at in (0..tokens.len())
        .filter(|&at| starts_with(&tokens[at..], &["EXISTS", "(", "SELECT", "FROM"]))
    {
        rewrite.append(at + 2, " 1");
    }
    for at in glued_signs(tokens)? {
        rewrite.append(at - 1, " ");
    }
    // The parser would take `ON` or `FOR` for the last result's alias.
    let conflict =
        outermost(tokens).find(|(at, _)| starts_with(&tokens[*at..], &["ON", "CONFLICT"]));
    for at in locking_clauses(tokens).map(|it| it.start).chain(conflict.map(|it| it.0)) {
        if ends_with_results(&tokens[..at]) {
            rewrite.append(at - 1, " WHERE true ");
        }
    }
    Ok(rewrite.render())
}

/// Each `+` and `-` that the parser would take for the end of an operator, as in `n>-1`. PostgreSQL
/// does so only if the operator has a character that standard SQL's lack.
fn glued_signs(tokens: Tokens) -> Result<Vec<usize>> {
    let (mut signs, mut end) = (Vec::new(), 0);
    let has_only = |token: &Token, all: &str| token.text.chars().all(|it| all.contains(it));
    let is_glued = |a: &Token, b: &Token| {
        a.end() == b.offset && [a, b].iter().all(|it| has_only(it, "+-*/<>=~!@#%^&|?"))
    };
    for operator in tokens.chunk_by(is_glued) {
        end += operator.len();
        if operator.iter().all(|it| has_only(it, "+-*/<>=")) {
            let count = operator[1..].iter().rev().take_while(|it| it.is_any(&["+", "-"])).count();
            signs.extend(end - count..end);
        } else if operator.len() > 1 && operator[operator.len() - 1].is_any(&["+", "-"]) {
            let name = String::from_iter(operator.iter().map(|it| it.text));
            if !["#-", "?-", "-|-"].contains(&&*name) {
                return rejected("42883", format!("operator does not exist: {name}"));
            }
        }
    }
    Ok(signs)
}

/// Whether the last clause of these is a query's list of results.
fn ends_with_results(tokens: Tokens) -> bool {
    const CLAUSES: &[&str] = &[
        "SELECT",
        "VALUES",
        "FROM",
        "WHERE",
        "GROUP",
        "HAVING",
        "ORDER",
        "LIMIT",
        "OFFSET",
        "FETCH",
        "FOR",
        "UNION",
        "INTERSECT",
        "EXCEPT",
    ];
    let mut depth = 0;
    let starts_clause = |&at: &usize| {
        depth += i32::from(tokens[at].is(")")) - i32::from(tokens[at].is("("));
        let is_name = tokens[..at].last().is_some_and(|it| it.is_any(&["DISTINCT", "AS", "."]));
        depth < 0 || depth == 0 && tokens[at].is_any(CLAUSES) && !is_name
    };
    (0..tokens.len()).rev().find(starts_clause).is_some_and(|at| tokens[at].is("SELECT"))
}

/// Whether the query that these end with gives rows that stand for no single stored row.
fn merges_rows(tokens: Tokens) -> bool {
    // For each open parenthesis: whether it holds a query, and whether that merges rows so far.
    let mut levels = vec![(true, false)];
    for (at, token) in tokens.iter().enumerate() {
        let next_is = |words: &[&str]| tokens.get(at + 1).is_some_and(|it| it.is_any(words));
        let is_name = tokens[..at].last().is_some_and(|it| it.is_any(&[".", "AS"]));
        let is_call = next_is(&["("]) && aggregates::is_listed(&token.text.to_ascii_lowercase());
        // Its first arm may have been in parentheses of its own.
        if let Some((is_query, _)) = levels.last_mut() {
            *is_query |= !is_name && token.is_any(&["UNION", "INTERSECT", "EXCEPT"]);
        }
        if token.is("(") {
            levels.push((next_is(&["SELECT", "WITH", "VALUES"]), false));
        } else if token.is(")") {
            levels.pop();
        } else if let Some((_, merges)) = levels.iter_mut().rfind(|(is_query, _)| *is_query) {
            *merges |= !is_name
                && (is_call && starts_operand(tokens[..at].last())
                    || token.is_any(&["GROUP", "HAVING", "UNION", "INTERSECT", "EXCEPT"])
                    || token.is("SELECT") && next_is(&["DISTINCT"]));
        }
    }
    levels.last().is_some_and(|(_, merges)| *merges)
}

fn parse<T>(
    text: &str,
    read: impl FnOnce(&mut Parser<'static>) -> std::result::Result<T, ParserError>,
) -> Result<T> {
    let parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(4 * MAX_NESTING);
    let parsed = parser.try_with_sql(text).and_then(|mut parser| {
        let parsed = read(&mut parser)?;
        parser.expect_token(&Word::EOF).map(|_| parsed)
    });
    parsed.or_else(|error| {
        let (state, cause) = match error {
            ParserError::RecursionLimitExceeded => {
                return too_large("the statement is nested too deeply");
            }
            ParserError::TokenizerError(cause) | ParserError::ParserError(cause) => {
                let ends_early = cause.ends_with("found: EOF") || cause.starts_with("Unterminated");
                (if ends_early { state::SYNTAX } else { state::NOT_SUPPORTED }, cause)
            }
        };
        let message = format!("syntax error, or syntax that is not supported: {cause}");
        Err(Stop::Refused(Error::new(state, message)))
    })
}

/// At least the depth of the statement's tree.
fn longest_chain(tokens: Tokens) -> Result<usize> {
    /// For one pair of parentheses: links in this item of its list, the deepest group or item so far,
    /// and links that commas do not end.
    #[derive(Default)]
    struct Level(usize, usize, usize, usize);
    let depth = |Level(links, inner, earlier, lasting)| earlier.max(links + inner) + lasting;
    let (mut level, mut outer) = (Level::default(), Vec::new());
    for token in tokens {
        match token.text {
            "(" | "[" if outer.len() >= MAX_NESTING => {
                return too_large(format!("parentheses are limited to a depth of {MAX_NESTING}"));
            }
            "(" | "[" => outer.push(std::mem::take(&mut level)),
            ")" | "]" => {
                let inner = depth(std::mem::replace(&mut level, outer.pop().unwrap_or_default()));
                level.1 = level.1.max(inner + 1);
            }
            "," => level = Level(0, 0, level.2.max(level.0 + level.1), level.3),
            _ if token.is_any(&["UNION", "INTERSECT", "EXCEPT", "MINUS"]) => level.3 += 10,
            _ => level.0 += usize::from(!matches!(token.kind, Kind::Number | Kind::String)),
        }
    }
    match outer.into_iter().map(depth).sum::<usize>() + depth(level) {
        chain @ ..=MAX_CHAIN => Ok(chain),
        _ => too_large(format!("an expression is limited to {MAX_CHAIN} names and operators")),
    }
}

/// For a long `INSERT … VALUES`: all through its first row, the insides of the others, and the rest.
fn later_rows(tokens: Tokens) -> Option<(Tokens, Vec<Tokens>, Tokens)> {
    if tokens.len() < LONG_INSERT || !tokens[0].is("INSERT") {
        return None;
    }
    let (at, word) = outermost(tokens).find(|(_, it)| it.is_any(&["VALUES", "SELECT", "WITH"]))?;
    let close = |open: usize| closing(tokens, open).filter(|_| tokens[open].is("("));
    let first = close(at + 1).filter(|_| word.is("VALUES"))?;
    let (mut end, mut rows) = (first, Vec::new());
    while tokens.get(end + 1).is_some_and(|next| next.is(",")) {
        let open = end + 2;
        end = close(open)?;
        rows.push(&tokens[open + 1..end]);
    }
    let tail = &tokens[end + 1..];
    let ends = tail.first().is_none_or(|next| next.is_any(&["ON", "RETURNING"]));
    ends.then_some((&tokens[..=first], rows, tail))
}
