//! Types for parameters, from their places in the statement.

use meshrow_schema::lexer::{Kind, Token, closing, starts_with};

use super::{ARITHMETIC, COMPARISONS, TRANSPARENT, Typer, declared_type};
use crate::sql::dialect::{clause, operand_start, parameter_number, type_name};
use crate::types::{Type, by_affinity};

/// An open parenthesis, and how many commas have come since.
struct List {
    open: usize,
    position: usize,
}

impl Typer<'_> {
    /// Types each parameter by the first of its places that says something.
    pub fn parameters(&mut self) -> &[Option<Type>] {
        let (inserted, values) = self.inserted_types();
        let (mut lists, mut highest) = (Vec::<List>::new(), 0);
        for (at, token) in self.tokens.iter().enumerate() {
            match (token.text, lists.last_mut()) {
                ("(", _) => lists.push(List { open: at, position: 0 }),
                (")", _) => drop(lists.pop()),
                (",", Some(list)) => list.position += 1,
                _ if token.kind == Kind::Parameter => {
                    let number = parameter_number(token).unwrap_or(highest + 1);
                    highest = highest.max(number);
                    if self.parameters.get(number - 1) != Some(&None) {
                        continue;
                    }
                    let alone = self.tokens[at - 1].is_any(&["(", ","])
                        && self.tokens.get(at + 1).is_some_and(|it| it.is_any(&[")", ","]));
                    self.parameters[number - 1] = match &lists[..] {
                        [row] if alone && values.contains(&at) => {
                            inserted.get(row.position).copied().flatten()
                        }
                        [.., list] if alone => self.in_list(list),
                        _ => self.beside(at, at),
                    };
                }
                _ => {}
            }
        }
        &self.parameters
    }

    /// The types of the columns that an `INSERT` fills, and where its `VALUES` are.
    fn inserted_types(&self) -> (Vec<Option<Type>>, std::ops::Range<usize>) {
        let table = self.description.written.as_deref().and_then(|it| self.catalog.table(it));
        let target = clause(self.tokens, "INTO", &["VALUES", "SELECT"]);
        let values = clause(self.tokens, "VALUES", &["ON", "RETURNING"]);
        let (Some(table), Some(target), Some([first, ..])) = (table, target, values) else {
            return Default::default();
        };
        let types = match target.iter().position(|token| token.is("(")) {
            Some(open) => {
                let names = target[open..].iter().filter(|token| token.kind != Kind::Symbol);
                names.map(|name| declared_type(table, &name.unquoted())).collect()
            }
            None => {
                let stored = table.columns.iter().filter(|column| column.generated.is_none());
                stored.map(|column| by_affinity(&column.declared_type)).collect()
            }
        };
        let start = self.tokens.partition_point(|token| token.offset < first.offset);
        (types, start..start + values.map_or(0, <[_]>::len))
    }

    /// The type for an item of a list: after `IN`, or of a function's arguments.
    fn in_list(&self, list: &List) -> Option<Type> {
        let before = self.tokens[..list.open].last()?;
        if before.is("IN") {
            return self.ending_before(list.open - 1);
        }
        if before.is_any(&["substr", "substring", "round"]) && list.position > 0
            || before.is_any(&["zeroblob", "randomblob", "char", "ntile"])
        {
            return Some(Type::Int8);
        }
        let is_transparent = TRANSPARENT.split(' ').any(|name| before.is(name));
        let close = closing(self.tokens, list.open).filter(|_| is_transparent)?;
        let call = &self.tokens[list.open - 1..=close];
        self.of(call, 0).or_else(|| self.beside(list.open - 1, close))
    }

    /// The type that the neighbours of the tokens from `first` to `last` call for.
    fn beside(&self, first: usize, last: usize) -> Option<Type> {
        let (before, after) = (&self.tokens[..first], &self.tokens[last + 1..]);
        let (previous, next) = (before.last()?, after.first());
        let next_is = |words: &[&str]| next.is_some_and(|it| it.is_any(words));
        let casts = before.len() >= 2 && starts_with(&before[before.len() - 2..], &["CAST", "("]);
        if next_is(&["::"]) || casts && next_is(&["AS"]) {
            return by_affinity(&type_name(&after[1..])?.0);
        }
        if previous.is_any(&["LIMIT", "OFFSET"]) {
            return Some(Type::Int8);
        }
        if previous.is_any(&["LIKE", "GLOB", "||"]) || next_is(&["LIKE", "GLOB", "||"]) {
            return Some(Type::Text);
        }
        let between = (previous.is("AND") && first >= 2)
            .then(|| operand_start(self.tokens, first - 2).checked_sub(1))
            .flatten()
            .filter(|&at| self.tokens[at].is("BETWEEN"));
        let operator = match between {
            None if previous.is("NOT") && first >= 2 => Some(first - 2),
            None => Some(first - 1),
            found => found,
        };
        let binds = |token: &Token| token.is_any(COMPARISONS) || token.is_any(ARITHMETIC);
        let left = operator.filter(|&at| binds(&self.tokens[at]));
        let right = || {
            let rest = after.get(1..).filter(|_| next.is_some_and(binds))?;
            let dotted = if rest.get(1).is_some_and(|it| it.is(".")) { 2 } else { 0 };
            let open = (0..2).find(|&at| rest.get(at).is_some_and(|it| it.is("(")));
            self.of(rest.get(..=open.map_or(Some(dotted), |at| closing(rest, at))?)?, 0)
        };
        left.and_then(|at| self.ending_before(at)).or_else(right)
    }

    /// The type of the operand to the left of the operator at `at`.
    fn ending_before(&self, at: usize) -> Option<Type> {
        let end = self.tokens[..at].iter().rposition(|token| !token.is("NOT"))?;
        let start = operand_start(self.tokens, end);
        match self.tokens[..start].last() {
            Some(previous) if previous.is("::") => by_affinity(self.tokens[end].text),
            Some(previous) if previous.is_any(&["->>", "->", "||", "COLLATE"]) => None,
            _ => self.of(&self.tokens[start..=end], 0),
        }
    }
}
