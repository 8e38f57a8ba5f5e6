//! Parses `ORDER BY`, `LIMIT` and window definitions.

use std::ops::Range;

use super::flow::Role;
use super::queries::{BYTE_WORK, Output};
use super::reader::{Read, Reader, Unread};
use crate::lexer::{Kind, Token, items, outermost, starts_with};
use crate::syntax::{Tokens, canonical};

impl Reader<'_> {
    pub fn order_and_limit(&mut self, outputs: &[Output], arms: &[Vec<Output>]) -> Read {
        if self.eat(&["ORDER", "BY"]) {
            let start = self.at;
            self.sort_terms(outputs, true)?;
            self.note_repeats(start..self.at, arms)?;
            if !arms.is_empty() {
                self.forget_mentions(start);
            }
        }
        ["LIMIT", "OFFSET", ","].iter().try_for_each(|word| self.clause(word))
    }

    /// SQLite matches the terms of a compound's `ORDER BY` with the expressions of its `arms`.
    fn note_repeats(&mut self, terms: Range<usize>, arms: &[Vec<Output>]) -> Read {
        let (tokens, mut start) = (self.tokens, terms.start);
        for term in items(&tokens[terms]).into_iter().filter(|_| !arms.is_empty()) {
            let is_after = |it: &Token| it.is_any(&["COLLATE", "ASC", "DESC", "NULLS"]);
            let length = outermost(term).find(|it| is_after(it.1)).map_or(term.len(), |it| it.0);
            let results = || arms.iter().flat_map(|arm| arm.iter().zip(1..));
            self.spend(results().map(|(it, _)| BYTE_WORK * (it.site.len() + 1)).sum())?;
            let find = |form: fn(Tokens) -> Vec<String>| {
                let term = form(&term[..length]);
                results().find(|(it, _)| form(&tokens[it.site.clone()]) == term)
            };
            // A lone word is first a result's name, which no conversion changes.
            let found = find(canonical).or_else(|| find(unqualified)).filter(|_| length > 1);
            self.repeats.extend(found.map(|(it, at)| (start..start + length, it.site.clone(), at)));
            start += term.len() + 1;
        }
        Ok(())
    }

    /// A term may be the number of one of `outputs`, or with `by_name` the name of one.
    pub fn sort_terms(&mut self, outputs: &[Output], by_name: bool) -> Read {
        let term = |it: &mut Self| {
            it.spend(outputs.len())?;
            let (start, own) = (it.at, it.expression()?);
            // Parentheses, a `+` and a collation are no part of a value's site.
            let site = it.flow.values[own].place();
            let first = it.tokens[if site.len() == 1 { site.start } else { start }];
            let is_single =
                it.at == start + 1 || it.at == start + 3 && it.tokens[start + 1].is("COLLATE");
            let is_named = |output: &&Output| {
                output
                    .name
                    .as_ref()
                    .is_some_and(|name| name.eq_ignore_ascii_case(&first.unquoted()))
            };
            let output = match first.kind {
                Kind::Number => number(first.text).and_then(|at| outputs.get(at.checked_sub(1)?)),
                Kind::Word | Kind::Quoted if by_name => outputs.iter().find(is_named),
                _ => None,
            };
            if let Some(output) = output.filter(|_| site.len() == 1) {
                it.flow.values[output.value].is_reused = true;
                it.flow.collate(output.value);
            }
            // A term that is only an alias does not depend on its result's affinity.
            if site.len() == 1 && it.flow.values[own].role == Role::Name {
                let result = it.flow.parts(own).find(|&id| it.flow.values[id].alias_uses > 0);
                if let Some(id) = result.filter(|&id| outputs.iter().any(|it| it.value == id)) {
                    it.flow.values[id].alias_uses -= 1;
                    it.flow.collate(id);
                }
            }
            let output = output.filter(|_| is_single);
            if by_name
                && is_single
                && it.trace.is_some()
                && it.scope().aliases.iter().any(|it| it.is(&first.unquoted()))
            {
                it.forget_mentions(start);
            }
            match output {
                Some(output) if by_name => it.flow.order_by_result(output.value),
                _ => it.flow.sort_by(output.map_or(own, |it| it.value), output.is_some()),
            }
            it.eat_any(&["ASC", "DESC"]);
            let _ = it.eat(&["NULLS"]) && it.eat_any(&["FIRST", "LAST"]);
            Ok(())
        };
        self.list(term).map(drop)
    }

    /// The definition of a window, in its parentheses.
    pub fn window(&mut self) -> Read {
        self.expect("(")?;
        while !self.eat(&[")"]) {
            if self.eat(&["PARTITION", "BY"]) || self.eat(&["ORDER", "BY"]) {
                self.sort_terms(&[], false)?;
            } else if self.peek(0).is(";") {
                return Err(Unread);
            } else {
                self.skip();
            }
        }
        Ok(())
    }
}

fn number(literal: &str) -> Option<usize> {
    let digits = literal.to_ascii_lowercase().replace('_', "");
    digits.strip_prefix("0x").map_or(digits.parse(), |hex| usize::from_str_radix(hex, 16)).ok()
}

/// The words of an expression, without its columns' tables.
fn unqualified(tokens: Tokens) -> Vec<String> {
    let is_kept =
        |&(at, it): &(usize, &Token)| !it.is(".") && !starts_with(&tokens[at + 1..], &["."]);
    canonical(&tokens.iter().enumerate().filter(is_kept).map(|it| *it.1).collect::<Vec<_>>())
}
