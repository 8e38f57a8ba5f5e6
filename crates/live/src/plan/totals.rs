//! Takes a query with `count`, `sum`, `total`, `avg`, `min`, `max` or `DISTINCT` apart: into a plain
//! query for the rows that it sums up, and a statement that makes a result row from a group's totals.

use std::collections::HashSet;

use meshrow_core::rows::Value;
use meshrow_schema::lexer::{Kind, Token, closing, render, tokenize};

use super::parse::{Parsed, aggregate_calls};
use super::select::{Item, Select, Shape, reference};
use crate::totals::Function;
use crate::view::View;

/// Each of SQLite's and Meshrow's collations but `BINARY` finds two of these equal.
const SAMPLES: [&str; 7] = ["a", "A", "a ", "1.0", "1.00", "1 day", "24:00:00"];

pub struct Totals {
    /// Gives the values that a row is grouped by, and then each function's argument.
    pub input: String,
    pub group_terms: usize,
    pub functions: Vec<Function>,
    /// Gives a group's row, if it has one. The same values in the same order, with totals for
    /// arguments, follow the query's own parameters.
    pub output: String,
}

struct Splitter<'s> {
    select: &'s Select<'s>,
    aggregates: &'s HashSet<String>,
    /// The input's columns.
    terms: Vec<String>,
    functions: Vec<Function>,
    params: usize,
}

impl Totals {
    pub fn plan(
        parsed: &Parsed,
        params: &[Value],
        view: &View,
        aggregates: &HashSet<String>,
    ) -> Option<Self> {
        let [select] = &parsed.body.arms[..] else { return None };
        let groups = match (select.shape, select.distinct) {
            (Shape::Grouped | Shape::Total, false) => select.group_terms(),
            (Shape::Plain, true) => select.items.iter().map(|item| &*item.expression).collect(),
            _ => return None,
        };
        let terms = groups.iter().map(|term| (*term).to_owned()).collect();
        let mut splitter =
            Splitter { select, aggregates, terms, functions: vec![], params: params.len() };
        let items = select.items.iter().map(|item| {
            match groups.iter().position(|term| is_same(select, term, &item.expression)) {
                // It loses its alias, through which `HAVING` would expect a column's affinity.
                Some(at) => Some(format!("?{}", params.len() + at + 1)),
                None => Some(
                    Item { expression: splitter.split(&item.expression)?, ..item.clone() }.sql(),
                ),
            }
        });
        let mut output = format!("SELECT {}", items.collect::<Option<Vec<_>>>()?.join(", "));
        if !select.having.is_empty() {
            output += &format!(" WHERE {}", splitter.split(&select.having)?);
        }
        view.conn.prepare(&output).ok()?;

        let Splitter { terms, functions, .. } = splitter;
        let (with, joins) = (&parsed.with, select.joins());
        let is_compared = |at: usize| {
            at.checked_sub(groups.len())
                .is_none_or(|at| matches!(functions[at], Function::Min | Function::Max))
        };
        for (_, term) in terms.iter().enumerate().filter(|(at, _)| is_compared(*at)) {
            let samples: String =
                SAMPLES.iter().map(|it| format!(" UNION SELECT '{it}'")).collect();
            let sql = format!("{with} SELECT {term}{joins} WHERE 0{samples}");
            view.rows(&sql, params, usize::MAX).ok().filter(|rows| rows.len() == SAMPLES.len())?;
        }
        let input =
            format!("{with} SELECT {}{joins} WHERE {}", terms.join(", "), select.condition());
        Some(Self { input, group_terms: groups.len(), functions, output })
    }
}

impl Splitter<'_> {
    /// The expression with a parameter for each aggregate, unless it reads anything else.
    fn split(&mut self, expression: &str) -> Option<String> {
        let (tokens, mut sql, mut done) = (tokenize(expression), String::new(), 0);
        // An argument's collation would carry over to what its total is compared with.
        if tokens.iter().any(|token| token.is_any(&["SELECT", "COLLATE"])) {
            return None;
        }
        for call in aggregate_calls(&tokens, self.aggregates) {
            sql += &self.between(tokens.get(done..call.start)?)?;
            let argument = match &tokens[call.start + 2..call.end - 1] {
                [] => "1".into(),
                [star] if star.is("*") => "1".into(),
                [word, ..] if word.is_any(&["DISTINCT", "ALL"]) => return None,
                argument => render(argument),
            };
            self.functions.push(Function::named(&tokens[call.start].unquoted())?);
            done = call.end;
            let mut term = argument;
            if let [filter, open, ..] = &tokens[done..]
                && filter.is("FILTER")
                && open.is("(")
            {
                let end = closing(&tokens, done + 1)?;
                // `CASE` would hide the argument's collation.
                self.functions.last().filter(|it| !matches!(it, Function::Min | Function::Max))?;
                term = format!("CASE WHEN {} THEN {term} END", render(&tokens[done + 3..end]));
                done = end + 1;
            }
            self.terms.push(term);
            sql += &format!(" ?{} ", self.params + self.terms.len());
        }
        Some(sql + &self.between(&tokens[done..])?)
    }

    /// In the output, a column's name would fail or mean an alias.
    fn between(&self, tokens: &[Token]) -> Option<String> {
        let is_column = |at: usize| {
            let is_called = tokens.get(at + 1).is_some_and(|next| next.is("("));
            !is_called
                && reference(&tokens[at..=at]).is_some_and(|it| self.select.find(&it).is_some())
        };
        (!(0..tokens.len()).any(is_column)).then(|| render(tokens))
    }
}

fn is_same(select: &Select, one: &str, other: &str) -> bool {
    let (one, other) = (tokenize(one), tokenize(other));
    let column = |tokens: &[Token]| select.find(&reference(tokens)?);
    let same = |(a, b): (&Token, &Token)| {
        a.text == b.text || a.kind == Kind::Word && a.text.eq_ignore_ascii_case(b.text)
    };
    column(&one).is_some_and(|found| Some(found) == column(&other))
        || one.len() == other.len() && one.iter().zip(&other).all(same)
}
