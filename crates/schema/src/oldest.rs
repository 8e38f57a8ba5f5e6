//! Keeps the file readable by other programs, whose SQLite may be older than the node's.
//!
//! SQLite parses the whole schema when it opens a file, and one statement that it does not
//! understand makes every table unreadable.

use crate::Error;
use crate::error::refuse;
use crate::lexer::{Kind, Token, closing, items, starts_with};
use crate::syntax::{Tokens, has_words};

/// The oldest SQLite that can read `data.db`, whatever its schema. Debian 12 has it.
pub const OLDEST_SQLITE: &str = "3.40";

const MAX_ARGUMENTS: usize = 127;
/// Its parser holds 100 symbols. The rest is for the statement's head, and the term being read.
const MAX_SYMBOLS: usize = 82;

/// Functions that it lacks. It opens the file, and fails only where it would have to call one.
const NEWER_FUNCTIONS: &[(&str, &str)] = &[
    ("concat", "3.44"),
    ("concat_ws", "3.44"),
    ("if", "3.48"),
    ("json_error_position", "3.42"),
    ("json_pretty", "3.46"),
    ("octet_length", "3.43"),
    ("string_agg", "3.44"),
    ("timediff", "3.43"),
    ("unhex", "3.41"),
    ("unistr", "3.50"),
];
/// Words before a parenthesis that opens no function's arguments.
const NOT_CALLS: &[&str] = &[
    "ALL",
    "AND",
    "AS",
    "BETWEEN",
    "BY",
    "CASE",
    "DISTINCT",
    "ELSE",
    "ESCAPE",
    "EXISTS",
    "FROM",
    "HAVING",
    "IN",
    "IS",
    "JOIN",
    "KEY",
    "LIMIT",
    "MATERIALIZED",
    "NOT",
    "OFFSET",
    "ON",
    "OR",
    "OVER",
    "SELECT",
    "THEN",
    "USING",
    "VALUES",
    "WHEN",
    "WHERE",
];
/// Words that only newer versions take for a function's name.
const RESERVED: &[&str] = &["CROSS", "FULL", "INNER", "LEFT", "NATURAL", "OUTER", "RAISE", "RIGHT"];
/// Binary operators, from those that bind least. `NOT` ranks between the second and the third.
const OPERATORS: &[&[&str]] = &[
    &["OR"],
    &["AND"],
    &["=", "==", "<>", "!=", "IS", "IN", "LIKE", "GLOB", "MATCH", "REGEXP", "BETWEEN"],
    &["<", "<=", ">", ">="],
    &["ESCAPE"],
    &["&", "|", "<<", ">>"],
    &["+", "-"],
    &["*", "/", "%"],
    &["||", "->", "->>"],
];
/// How many symbols the parser holds for a query, or a window, while it reads each clause.
const CLAUSES: &[(&[&str], usize)] = &[
    (&["SELECT", "FROM", "JOIN", "VALUES", "WHERE", "WITH"], 5),
    (&["GROUP", "HAVING", "PARTITION"], 9),
    (&["ON", "WINDOW"], 12),
    (&["ORDER", "LIMIT"], 13),
];

/// Refuses a statement that the oldest SQLite cannot parse, and gives notes on the functions that
/// it lacks. The node's own SQLite must have accepted the statement.
pub(crate) fn check(statement: Tokens) -> Result<Vec<String>, Error> {
    check_depth(statement)?;
    judge(statement).map_err(unreadable)
}

/// The part of [`check`] that takes any tokens. It is quick, and bounds the work of other checks.
pub(crate) fn check_depth(statement: Tokens) -> Result<(), Error> {
    match is_too_deep(statement) {
        true => Err(unreadable("cannot parse such deep nesting. Use views or generated columns")),
        false => Ok(()),
    }
}

fn unreadable(reason: impl std::fmt::Display) -> Error {
    Error::refused(format!(
        "programs with SQLite {OLDEST_SQLITE} could no longer read any table in data.db, since it \
         {reason}"
    ))
}

fn judge(statement: Tokens) -> Result<Vec<String>, Error> {
    if let Some(it) = statement.iter().find(|it| it.kind == Kind::Number && it.text.contains('_')) {
        refuse!("cannot parse {}. Write {}", it.text, it.text.replace('_', ""));
    }
    // A view's functions are looked up only when it is read.
    let is_view = starts_with(statement, &["CREATE", "VIEW"]);
    // The list of a table's, an index's or a view's columns follows a name too.
    let list = statement.iter().position(|it| it.is_any(&["(", "AS", "ADD"])).unwrap_or(0);
    let mut notes = Vec::new();
    for (at, pair) in statement.windows(2).enumerate().skip(list) {
        if !pair[0].is_name() || pair[0].is_any(NOT_CALLS) || !pair[1].is("(") {
            continue;
        }
        let inside = &statement[at + 2..closing(statement, at + 1).unwrap_or(at + 2)];
        if inside.first().is_some_and(|it| it.is_any(&["SELECT", "VALUES", "WITH"])) {
            continue;
        }
        let (name, count) = (pair[0].unquoted().to_ascii_lowercase(), items(inside).len());
        if pair[0].is_any(RESERVED) {
            refuse!("cannot parse {name}(), and there is no such function");
        }
        if has_words(inside, &["ORDER", "BY"]) {
            refuse!("cannot parse ORDER BY inside {name}(). Order the rows in a subquery");
        }
        match (name.as_str(), count) {
            _ if count > MAX_ARGUMENTS => {
                refuse!("gives {name}() {MAX_ARGUMENTS} arguments at most")
            }
            ("json_valid", 2) | ("iif", 2 | 4..) if is_view => notes.push(note(&name, "3.49")),
            ("json_valid", 2) => refuse!("knows json_valid() with only one argument"),
            ("iif", 2 | 4..) => refuse!("knows iif() with only three arguments. Use CASE"),
            _ if name.starts_with("jsonb") => notes.push(note(&name, "3.45")),
            _ => {
                let newer = NEWER_FUNCTIONS.iter().find(|(function, _)| *function == name);
                notes.extend(newer.map(|(_, version)| note(&name, version)));
            }
        }
    }
    Ok(notes)
}

fn note(function: &str, version: &str) -> String {
    format!("a program that reads data.db needs SQLite {version} to compute {function}()")
}

/// What the parser holds for one pair of parentheses, or one `CASE`.
#[derive(Default)]
struct Level {
    /// For the levels around it, and its own opening.
    outer: usize,
    /// For an earlier `WITH` or part of a compound query.
    earlier: usize,
    clause: usize,
    /// For the items before a comma.
    list: usize,
    /// Operators that wait for their right side, each as its rank and its symbols.
    operators: Vec<(usize, usize)>,
    /// The next `AND` belongs to a `BETWEEN`.
    betweens: usize,
    is_case: bool,
}

impl Level {
    fn symbols(&self) -> usize {
        let operators: usize = self.operators.iter().map(|it| it.1).sum();
        self.outer + self.earlier + self.clause + self.list + operators
    }

    fn take(&mut self, token: &Token, previous: &Token) {
        let rank = |it: &Token| OPERATORS.iter().position(|rank| it.is_any(rank));
        let is_operand = |it: &Token| match it.kind {
            Kind::Symbol => it.is(")"),
            _ => rank(it).is_none() && !it.is_any(NOT_CALLS),
        };
        if token.is("NOT") {
            self.operators.push((1, 1));
        } else if token.is_any(&["+", "-", "~"]) && !is_operand(previous) {
            self.operators.push((OPERATORS.len(), 1));
        } else if token.is("AND") && self.betweens > 0 || token.is("ESCAPE") {
            self.betweens -= usize::from(token.is("AND"));
            self.operators.push((2, 2));
        } else if token.is("FROM") && previous.is("DISTINCT") {
            self.operators.push((2, 2));
        } else if let Some(rank) = rank(token) {
            // Only `AND` and `OR` are sure to end a `NOT`, and nothing ends a `BETWEEN` early.
            while self.betweens == 0 && self.operators.pop_if(|it| it.0 >= rank).is_some() {}
            self.operators.push((rank, 2));
            self.betweens += usize::from(token.is("BETWEEN"));
        } else if token.is_any(&[",", "WHEN", "THEN", "ELSE"]) {
            // The clause's own count covers a query's lists.
            self.list = if token.is(",") && self.clause == 0 { 2 } else { 0 };
            self.operators.clear();
        } else if token.is_any(&["UNION", "EXCEPT", "INTERSECT"]) {
            self.earlier = 5;
        } else if let Some((_, symbols)) = CLAUSES.iter().find(|it| token.is_any(it.0)) {
            self.earlier = self.earlier.max(if token.is("WITH") { 3 } else { 0 });
            (self.clause, self.list) = (*symbols, 0);
            self.operators.clear();
        }
    }
}

/// Follows the oldest parser's stack, and errs on the high side.
fn is_too_deep(statement: Tokens) -> bool {
    let mut levels = vec![Level::default()];
    for pair in statement.windows(2) {
        let (previous, token) = (&pair[0], &pair[1]);
        let is_outermost = levels.len() == 1;
        let Some(level) = levels.last_mut() else { break };
        if token.is_any(&["(", "CASE"]) {
            let opening = match () {
                () if token.is("CASE") => 6,
                () if previous.is_any(&["FILTER", "OVER"]) => 8,
                () if previous.is("EXISTS") => 2,
                () if previous.is_name() && !previous.is_any(NOT_CALLS) => 3,
                () => 1,
            };
            let outer = level.symbols() + opening;
            levels.push(Level { outer, is_case: token.is("CASE"), ..Level::default() });
        } else if token.is(")") && !is_outermost {
            while levels.len() > 1 && levels.pop().is_some_and(|level| level.is_case) {}
        } else if token.is("END") && level.is_case {
            levels.pop();
        } else {
            level.take(token, previous);
        }
        if levels.last().is_some_and(|level| level.symbols() > MAX_SYMBOLS) {
            return true;
        }
    }
    false
}
