//! Finds the places in a client's statement where SQLite would misread it without an error.

use std::collections::HashMap;

use meshrow_model::{Code, ValueRef};
use meshrow_schema::lexer::{Kind, Token, tokens};

use crate::{Error, Result};

/// Functions that give one of their arguments as it is.
const PASSING: &[&str] = &["coalesce", "if", "ifnull", "iif", "nullif"];
/// What may come before a parenthesis that only groups.
const OPENERS: &[&str] = &["(", ",", "ELSE", "THEN"];

/// The table of an `INSERT OR IGNORE`.
pub(crate) fn ignoring_insert(sql: &str) -> Option<String> {
    let mut tokens = tokens(sql).skip_while(|token| token.is(";"));
    let mut verb = tokens.next()?;
    if verb.is("WITH") {
        verb = tokens.find(|token| token.is("INSERT"))?;
    }
    let mut next_is = |word: &&str| tokens.next().is_some_and(|token| token.is(word));
    if !verb.is("INSERT") || !["OR", "IGNORE", "INTO"].iter().all(&mut next_is) {
        return None;
    }
    let name = tokens.next()?;
    Some(if tokens.next()?.is(".") { tokens.next()? } else { name }.unquoted())
}

/// The parameters, counted from 0, that are handed to a JSON function or operator as they are, or may
/// reach one as a column of a subquery.
pub(crate) fn json_parameters(sql: &str) -> Vec<usize> {
    let (mut found, mut numbers) = (Vec::new(), Numbers::default());
    // For each open parenthesis, whether a JSON function gets the values inside.
    let mut reads_json = vec![false];
    let (mut columns, mut is_query, mut has_json) = (Vec::new(), vec![false], false);
    let mut is_argument = false;
    let (mut tokens, mut previous) = (tokens(sql).peekable(), None::<Token>);
    while let Some(token) = tokens.next() {
        let inside = reads_json.last() == Some(&true);
        let follows = |words| previous.is_some_and(|it| it.is_any(words));
        has_json |= token.is_any(&["->", "->>", "json_each", "json_tree"]);
        if token.is("(") {
            has_json |= previous.is_some_and(is_json_function);
            is_query.push(is_query.last() == Some(&true) && follows(&["VALUES", ","]));
            let passes = follows(PASSING) || follows(OPENERS);
            reads_json.push(previous.is_some_and(is_json_function) || inside && passes);
        } else if token.is(")") {
            reads_json.pop();
            is_query.pop();
        } else if token.is_any(&["SELECT", "VALUES"]) {
            is_query.pop();
            is_query.push(!is_query.is_empty());
            reads_json.pop();
            reads_json.push(false);
        } else if token.kind == Kind::Parameter {
            let number = numbers.of(token.text);
            let next = tokens.peek();
            let precedes = |words: &[&str]| next.is_some_and(|it| it.is_any(words));
            let whole = follows(OPENERS) && precedes(&[")", ",", "ELSE", "END", "WHEN"]);
            if inside && whole || precedes(&["->", "->>"]) || is_argument {
                found.push(number);
            } else if is_query.last() == Some(&true) && follows(&["(", ",", "SELECT"]) {
                columns.push(number);
            }
        }
        // The argument of `json_each` can also be given as a condition on its column `json`.
        is_argument = has_json && token.is_any(&["=", "=="]) && follows(&["json"]);
        previous = Some(token);
    }
    found.extend(columns.into_iter().filter(|_| has_json));
    found
}

/// Over HTTP the array `[19, 49]` is a blob, and those two bytes are SQLite's binary JSON for 1.
pub(crate) fn check_json(json_parameters: &[usize], values: &[ValueRef<'_>]) -> Result<()> {
    let is_blob = |at: &&usize| matches!(values.get(**at), Some(ValueRef::Blob(_)));
    let Some(at) = json_parameters.iter().find(is_blob) else { return Ok(()) };
    let message = format!(
        "parameter {} is a blob, as is any array of numbers from 0 to 255, and the statement reads \
         it as JSON. Pass JSON as a string, such as \"[19, 49]\". For SQLite's binary JSON, write \
         CAST(? AS BLOB)",
        at + 1
    );
    Err(Error::client(Code::BadRequest, message))
}

fn is_json_function(name: Token) -> bool {
    const SUFFIXES: &[&str] = &[
        "",
        "_array",
        "_array_insert",
        "_array_length",
        "_each",
        "_error_position",
        "_extract",
        "_group_array",
        "_group_object",
        "_insert",
        "_object",
        "_patch",
        "_pretty",
        "_quote",
        "_remove",
        "_replace",
        "_set",
        "_tree",
        "_type",
        "_valid",
    ];
    if !name.is_name() {
        return false;
    }
    let name = name.unquoted().to_ascii_lowercase();
    let suffix = name.strip_prefix("jsonb").or_else(|| name.strip_prefix("json"));
    suffix.is_some_and(|suffix| SUFFIXES.contains(&suffix))
}

/// Numbers parameters as SQLite does, but from 0.
#[derive(Default)]
struct Numbers<'a> {
    named: HashMap<&'a str, usize>,
    count: usize,
}

impl<'a> Numbers<'a> {
    fn of(&mut self, parameter: &'a str) -> usize {
        let number = match parameter.strip_prefix('?') {
            Some(digits) => digits.parse().map_or(self.count, |it: usize| it.saturating_sub(1)),
            None => *self.named.entry(parameter).or_insert(self.count),
        };
        self.count = self.count.max(number + 1);
        number
    }
}
