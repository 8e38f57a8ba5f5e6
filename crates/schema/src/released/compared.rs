//! Finds the values that a statement compares with a column of one stored form.

use std::collections::{HashMap, HashSet};

use meshrow_values::Type;

use super::{Found, LENIENT, Search, is_given, is_plain_constant, lower};
use crate::lexer::{Kind, Token, starts_with};
use crate::syntax::Tokens;

/// The function for a bound on a time. It refuses what would sort apart from all times, as a number does.
const BOUND: &str = "pg_time_bound";
const EQUALITIES: &[&str] = &["=", "==", "<>", "!=", "IS"];
const ORDERINGS: &[&str] = &["<", "<=", ">", ">=", "BETWEEN"];
const OPERATORS: &[&str] = &["||", "->", "->>", "+", "-", "*", "/", "%"];
/// Functions that give one of their arguments.
const CHOICES: &[&str] = &["coalesce", "ifnull", "nullif", "min", "max"];
/// Words that may come just before the left side of a comparison.
const OPENERS: &[&str] = &[
    "(",
    ",",
    "ALL",
    "AND",
    "BY",
    "CASE",
    "DISTINCT",
    "ELSE",
    "HAVING",
    "NOT",
    "ON",
    "OR",
    "RETURNING",
    "SELECT",
    "THEN",
    "WHEN",
    "WHERE",
];
/// How many parentheses, choices and subqueries around a value are looked through.
const DEPTH: usize = 8;

/// Reads the shapes of expressions, in time that does not depend on what their parentheses hold.
pub(super) struct Shapes<'t> {
    /// For each token that is a parenthesis, how many tokens away its partner is. Otherwise 0.
    spans: Vec<u32>,
    tokens: Tokens<'t>,
}

impl<'t> Shapes<'t> {
    pub fn new(tokens: Tokens<'t>) -> Self {
        let (mut spans, mut open) = (vec![0; tokens.len()], Vec::new());
        for (at, token) in tokens.iter().enumerate() {
            if token.is("(") {
                open.push(at);
            } else if let Some(start) = open.pop_if(|_| token.is(")")) {
                spans[at] = (at - start) as u32;
                spans[start] = spans[at];
            }
        }
        Self { spans, tokens }
    }

    /// The length of the group in parentheses that starts `tokens`.
    fn group(&self, tokens: Tokens) -> Option<usize> {
        let open = tokens.first().filter(|it| it.is("("))?;
        let span = self.spans[self.tokens.partition_point(|it| it.offset < open.offset)] as usize;
        (1..tokens.len()).contains(&span).then_some(span + 1)
    }

    /// The value or the sum that starts `tokens`.
    fn operand(&self, tokens: Tokens<'t>) -> Option<Tokens<'t>> {
        let is = |at: usize, words: &[&str]| tokens.get(at).is_some_and(|it| it.is_any(words));
        let mut end = 0;
        loop {
            end += usize::from(is(end, &["+", "-"]));
            let first = tokens.get(end).filter(|it| !it.is_any(&["CASE", "NOT", "EXISTS"]))?;
            if first.kind == Kind::Symbol {
                end += self.group(&tokens[end..])?;
            } else {
                end += 1;
                while is(end, &["."]) && end + 1 < tokens.len() {
                    end += 2;
                }
                end += self.group(&tokens[end..]).unwrap_or(0);
            }
            match tokens.get(end) {
                Some(next) if next.is_any(OPERATORS) => end += 1,
                Some(next) if next.is_any(&["FILTER", "OVER"]) => return None,
                Some(next) if next.kind == Kind::Symbol && !next.is_any(&[")", ",", ";"]) => {
                    return None;
                }
                _ => return Some(&tokens[..end]),
            }
        }
    }

    /// The value that ends before the token at `end`, unless it is part of a larger one.
    fn operand_before(&self, end: usize) -> Option<Tokens<'t>> {
        let (tokens, mut start) = (self.tokens, end.checked_sub(1)?);
        if tokens[start].is(")") {
            start -= Some(self.spans[start] as usize).filter(|&span| span > 0)?;
            start -= usize::from(!tokens[..start].last()?.is_any(OPENERS));
        }
        while start >= 2 && tokens[start - 1].is(".") {
            start -= 2;
        }
        let is_whole = tokens[..start].last()?.is_any(OPENERS)
            && (tokens[start].kind != Kind::Symbol || tokens[start].is("("));
        is_whole.then(|| &tokens[start..end])
    }

    /// The items in a pair of parentheses, or the results of a subquery. One that is not understood
    /// is empty.
    pub fn row(&self, group: Tokens<'t>) -> Vec<Tokens<'t>> {
        if self.group(group) != Some(group.len()) {
            return Vec::new();
        }
        let inside = &group[1..group.len() - 1];
        let is_query = starts_with(inside, &["SELECT"]);
        let is_lead = |it: &&Token| it.is_any(&["SELECT", "DISTINCT", "ALL", "VALUES"]);
        let list = &inside[inside.iter().take_while(is_lead).count()..];
        let (mut items, mut start, mut at) = (Vec::new(), 0, 0);
        while !starts_with(list, &["WITH"]) {
            let ends = list.get(at).is_none_or(|it| it.is_any(&["FROM", "WHERE", "UNION"]));
            if ends || list[at].is(",") {
                let item = &list[start..at];
                let is_alias = |rest: Tokens| is_query && matches!(rest, [it, _] if it.is("AS"));
                let is_whole = |it: &Tokens| it.len() == item.len() || is_alias(&item[it.len()..]);
                items.push(self.operand(item).filter(is_whole).unwrap_or_default());
                start = at + 1;
            }
            if ends {
                break;
            }
            at += self.group(&list[at..]).unwrap_or(1);
        }
        items
    }

    /// The values of which this expression gives one, none of which is itself such a choice.
    fn choices(&self, value: Tokens<'t>, depth: usize) -> Vec<Tokens<'t>> {
        let is_choice = value.first().is_some_and(|it| it.is_any(CHOICES));
        match self.row(&value[usize::from(is_choice)..]) {
            items if items.is_empty() || depth == 0 => vec![value],
            items => items.into_iter().flat_map(|it| self.choices(it, depth - 1)).collect(),
        }
    }

    /// The left side of the comparison whose operator is at `at`, and all that it is compared with.
    fn comparison(&self, at: usize) -> Option<(Tokens<'t>, Vec<Tokens<'t>>)> {
        let (operator, mut rest) = (&self.tokens[at], &self.tokens[at + 1..]);
        let negated = usize::from(self.tokens[..at].last()?.is("NOT"));
        let left = self.operand_before(at - negated)?;
        if operator.is("IS") {
            for words in [&["NOT"][..], &["DISTINCT", "FROM"]] {
                rest = &rest[if starts_with(rest, words) { words.len() } else { 0 }..];
            }
        }
        let right = self.operand(rest)?;
        let others = match () {
            () if operator.is("BETWEEN") => {
                let upper = rest.get(right.len() + 1..).filter(|_| rest[right.len()].is("AND"));
                [right].into_iter().chain(upper.and_then(|it| self.operand(it))).collect()
            }
            () if operator.is("IN") && !starts_with(right, &["(", "SELECT"]) => self.row(right),
            () => vec![right],
        };
        Some((left, others))
    }
}

impl<'t> Search<'t> {
    /// `stored` has the values of assignments, which look like comparisons.
    pub(super) fn compared(&self, stored: &[Found]) -> Vec<Found<'t>> {
        let assigned: HashSet<_> = stored.iter().map(|(value, ..)| value[0].offset).collect();
        let (shapes, mut found, mut known) = (&self.shapes, Vec::new(), HashMap::new());
        let mut kind_of = |value: Tokens| {
            let key = match value {
                [name] if name.is_name() => (None, lower(name)),
                [table, dot, name] if dot.is(".") => (Some(lower(table)), lower(name)),
                _ => return None,
            };
            *known.entry(key).or_insert_with_key(|(table, name)| self.named(table, name))
        };
        // A column is left as it is, for the sake of its index. The members of a list have none.
        let has_list = self.tokens.iter().any(|token| token.is("json_each"))
            && self.tables.iter().all(|table| table.column("value").is_none());
        let needs_form = |value: Tokens, kind: Type| match value {
            [] => false,
            [only] if is_given(only) || only.kind == Kind::Number => true,
            [name] | [_, _, name] if value.len() == 1 || value[1].is(".") => {
                has_list && name.is("value")
            }
            // A computed time keeps its hours beside a date, as it does in PostgreSQL.
            _ => !matches!(kind, Type::Date | Type::Bool),
        };
        for (at, pair) in self.tokens.windows(2).enumerate() {
            let is_ordering = pair[0].is_any(ORDERINGS);
            let compares = is_ordering || pair[0].is_any(EQUALITIES) || pair[0].is("IN");
            let sides = (compares && !assigned.contains(&pair[1].offset)).then_some(at);
            let Some((left, others)) = sides.and_then(|at| shapes.comparison(at)) else { continue };
            let row = Some(shapes.row(left)).filter(|row| row.len() > 1);
            let width = row.as_ref().map_or(1, Vec::len);
            // A constant among several choices is a stand-in, as in `coalesce(at, 0)`.
            let choices = |value| {
                let all = shapes.choices(value, DEPTH);
                let is_stand_in = |it: Tokens| all.len() > 1 && it.iter().all(is_plain_constant);
                all.iter().map(|&it| (it, is_ordering && !is_stand_in(it))).collect::<Vec<_>>()
            };
            let mut columns: Vec<_> = row.unwrap_or(vec![left]).into_iter().map(choices).collect();
            for other in others {
                let items = if width > 1 { shapes.row(other) } else { vec![other] };
                columns.iter_mut().zip(items).for_each(|(all, it)| all.extend(choices(it)));
            }
            for values in columns {
                let Some(kind) = values.iter().filter_map(|it| kind_of(it.0)).max() else {
                    continue;
                };
                for (value, is_bound) in values.into_iter().filter(|it| needs_form(it.0, kind)) {
                    let function = if is_bound && kind.is_time() { BOUND } else { LENIENT };
                    found.push((value, kind, function));
                }
            }
        }
        found
    }
}
