//! Splits a query with `count`, `sum`, `total`, `avg`, `min`, `max` or `DISTINCT` in two. A plain
//! query gives the input rows, and a second statement turns a group's aggregates into a result row.

use std::collections::HashSet;

use meshrow_core::rows::Value;
use meshrow_schema::lexer::{Token, closing, outermost, render, render_with, tokenize};

use super::parse::{Parsed, aggregate_calls};
use super::select::{Item, Rows, Select, Shape, Tokens, enclosed, is_same, reference};
use crate::aggregate::Function;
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
    /// The expressions whose values the totals compare with each other.
    compared: Vec<String>,
    /// A `min` or `max` may give what a JSON function gave it.
    may_choose_json: bool,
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
        let terms: Vec<_> = groups.iter().map(|term| (*term).to_owned()).collect();
        let mut splitter = Splitter {
            select,
            aggregates,
            compared: terms.clone(),
            terms,
            functions: Vec::new(),
            may_choose_json: false,
            params: params.len(),
        };
        let items = select.items.iter().map(|item| {
            match groups.iter().position(|term| is_same(select, term, &item.expression)) {
                // It loses its alias, through which `HAVING` would expect a column's affinity.
                Some(at) => Some(format!("?{}", params.len() + at + 1)),
                None => {
                    let tokens = tokenize(&item.expression);
                    // So does one that is worked out from the group's columns.
                    let alias = item.alias.clone().filter(|_| !splitter.is_of_group(&tokens));
                    Some(Item { expression: splitter.split(&tokens)?, alias }.sql())
                }
            }
        });
        let mut output = format!("SELECT {}", items.collect::<Option<Vec<_>>>()?.join(", "));
        if !select.having.is_empty() {
            output += &format!(" WHERE {}", splitter.split(&tokenize(&select.having))?);
        }
        view.conn.prepare(&output).ok()?;
        // A parameter lacks the mark by which JSON functions tell JSON from text.
        if splitter.may_choose_json && handles_json(&tokenize(&output)) {
            return None;
        }

        let Splitter { terms, functions, compared, .. } = splitter;
        let (with, joins) = (&parsed.with, select.joins());
        for term in compared {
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
    fn split(&mut self, tokens: Tokens<'_>) -> Option<String> {
        let (mut sql, mut done) = (String::new(), 0);
        // An argument's collation would carry over to what its total is compared with.
        if tokens.iter().any(|token| token.is_any(&["SELECT", "COLLATE"])) {
            return None;
        }
        let calls = aggregate_calls(tokens, self.aggregates);
        if let Some(inner) = enclosed(tokens) {
            return Some(format!("({})", self.split(inner)?));
        } else if let Some(at) = connective(tokens) {
            let (left, right) = (self.split(&tokens[..at])?, self.split(&tokens[at + 1..])?);
            return Some(format!("{left} {} {right}", tokens[at].text));
        } else if let Some(term) = self.of_group(tokens).filter(|_| calls.is_empty()) {
            // It has one value in a group, and only beside its table do its columns have affinities.
            self.compared.push(term.clone());
            return Some(self.add(Function::Max, term));
        }
        for call in calls {
            sql += &self.between(tokens.get(done..call.start)?)?;
            let argument = match &tokens[call.start + 2..call.end - 1] {
                [] => "1".into(),
                [star] if star.is("*") => "1".into(),
                [word, ..] if word.is_any(&["DISTINCT", "ALL"]) => return None,
                argument => render(argument),
            };
            let function = Function::named(&tokens[call.start].unquoted())?;
            if matches!(function, Function::Min | Function::Max) {
                self.compared.push(argument.clone());
                self.may_choose_json |= handles_json(&tokens[call.clone()])
                    || self.select.sources.iter().any(|it| !matches!(it.rows, Rows::Table(..)));
            }
            done = call.end;
            let mut term = argument;
            if let [filter, open, ..] = &tokens[done..]
                && filter.is("FILTER")
                && open.is("(")
            {
                let end = closing(tokens, done + 1)?;
                term = format!("CASE WHEN {} THEN {term} END", render(&tokens[done + 3..end]));
                done = end + 1;
            }
            sql += &self.add(function, term);
        }
        Some(sql + &self.between(&tokens[done..])?)
    }

    /// Gives the parameter that stands for the total.
    fn add(&mut self, function: Function, argument: String) -> String {
        self.functions.push(function);
        self.terms.push(argument);
        format!(" ?{} ", self.params + self.terms.len())
    }

    /// Whether an item has no aggregate, and reads only what the rows are grouped by.
    fn is_of_group(&self, item: Tokens<'_>) -> bool {
        let columns = self.select.columns_in(item);
        !columns.is_empty()
            && columns.iter().all(|column| self.select.is_grouped_by(column))
            && aggregate_calls(item, self.aggregates).is_empty()
    }

    /// The expression for the input, if it reads what the rows are grouped by and nothing else.
    fn of_group(&self, tokens: Tokens<'_>) -> Option<String> {
        let select = self.select;
        let spelt_out = |token: &Token| {
            let (_, name) = reference(&[*token]).filter(|it| select.find(it).is_none())?;
            let is_named = |alias: &String| alias.eq_ignore_ascii_case(&name);
            let item = select.items.iter().find(|it| it.alias.as_ref().is_some_and(is_named))?;
            let expression = &item.expression;
            (select.is_grouped_by(expression) || self.is_of_group(&tokenize(expression)))
                .then(|| format!("({expression})"))
        };
        let columns = select.columns_in(tokens);
        let reads = !columns.is_empty() || tokens.iter().any(|token| spelt_out(token).is_some());
        (reads && columns.iter().all(|column| select.is_grouped_by(column)))
            .then(|| render_with(tokens, spelt_out))
    }

    /// In the output, a column's name would fail or mean an alias.
    fn between(&self, tokens: Tokens<'_>) -> Option<String> {
        self.select.columns_in(tokens).is_empty().then(|| render(tokens))
    }
}

fn handles_json(tokens: Tokens<'_>) -> bool {
    tokens.iter().any(|token| {
        token.is_any(&["->", "->>"]) || token.unquoted().to_ascii_lowercase().starts_with("json")
    })
}

/// The first `AND` or `OR` that joins two terms of the expression. After a column named `end` it may
/// be one inside a `CASE`, but half of a `CASE` compiles in no statement.
fn connective(tokens: Tokens<'_>) -> Option<usize> {
    let (mut betweens, mut cases) = (0, 0_usize);
    let mut words = outermost(tokens).filter(|(_, token)| {
        cases = (cases + usize::from(token.is("CASE"))).saturating_sub(token.is("END").into());
        cases == 0
    });
    let found = words.find(|(_, token)| {
        betweens += i32::from(token.is("BETWEEN")) - i32::from(token.is("AND"));
        betweens < 0 || betweens == 0 && token.is("OR")
    });
    Some(found?.0)
}
