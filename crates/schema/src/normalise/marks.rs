//! Keeps an upsert's fresh JSON from becoming a string.
//!
//! SQLite marks what a JSON function gives, so that the next one embeds it and does not quote it. The
//! mark reaches `excluded.c` unless the rows pass through a temporary table. On a node all but a single
//! row of `VALUES` do, because of the triggers that capture them.

use std::ops::Range;

use meshrow_values::UNMARKED;

use super::flow::{Id, Nature, Role};
use super::queries::Output;
use super::reader::Reader;
use super::relations::Target;
use super::rewrite::Edit;
use crate::lexer::outermost;

/// What follows `json` or `jsonb` in the names of the functions that heed the mark.
const EMBEDDING: &[&str] =
    &["_array", "_array_insert", "_insert", "_object", "_quote", "_replace", "_set"];
/// What follows `json` in the names of the others whose result always has it.
const MARKING: &[&str] = &["", "_group_array", "_group_object", "_patch", "_remove"];

/// `name` is in lower case.
pub(super) fn embeds(name: &str) -> bool {
    let rest = name.strip_prefix("jsonb").or_else(|| name.strip_prefix("json"));
    rest.is_some_and(|rest| EMBEDDING.contains(&rest))
}

#[derive(Clone, Copy, PartialEq)]
enum Marked {
    Never,
    Sometimes,
    Always,
}

/// The rows of an `INSERT` that a node reads into a temporary table.
pub(super) struct Staged {
    results: Vec<Id>,
    /// Whether SQLite would do so too depends on its plan.
    is_in_doubt: bool,
}

impl Reader<'_> {
    /// For the query that has just been read. Nothing if any SQLite treats its rows as a node does.
    pub fn staged(&self, outputs: &[Output], table: &str) -> Option<Staged> {
        let text = &self.tokens[self.shape.site.clone()];
        let is_one_row = text[0].is("VALUES") && self.shape.lists.len() == 1;
        if is_one_row || self.named.iter().any(|it| it.name == table) {
            return None;
        }
        let is_in_doubt = self.shape.merges
            || outermost(text).any(|(_, it)| it.is("ORDER"))
            || text.iter().any(|it| it.is("OVER"))
            || self.named.iter().any(|it| !self.relations.targets.contains_key(&it.name));
        Some(Staged { results: outputs.iter().map(|it| it.value).collect(), is_in_doubt })
    }

    /// Gives the mark back where `excluded.c` is among the `embedded` values, if all rows had it.
    /// Otherwise a row that had it fails the statement.
    pub fn keep_marks(&mut self, staged: &Staged, given: &[Option<&Target>], embedded: &[Id]) {
        let mut uses = vec![Vec::new(); given.len()];
        for id in embedded.iter().flat_map(|&id| self.passed_on(id)) {
            let site = self.flow.values[id].place();
            if let [table, _, column] = &self.tokens[site.clone()]
                && self.flow.values[id].role == Role::Name
                && table.unquoted().eq_ignore_ascii_case("excluded")
            {
                let is_it = |it: &Target| it.name.eq_ignore_ascii_case(&column.unquoted());
                let at = given.iter().position(|it| it.is_some_and(is_it));
                at.inspect(|&at| uses[at].push(site));
            }
        }
        for (&result, uses) in staged.results.iter().zip(uses).filter(|it| !it.1.is_empty()) {
            let mut sources = self.passed_on(result);
            sources.retain(|&id| self.flow.nature(id) != Nature::Null);
            if !staged.is_in_doubt && sources.iter().all(|&id| self.marked(id) == Marked::Always) {
                uses.into_iter().for_each(|site| self.call_on(site, "json"));
                continue;
            }
            sources.retain(|&id| self.marked(id) != Marked::Never);
            sources.into_iter().for_each(|id| self.call_on(self.flow.values[id].place(), UNMARKED));
        }
    }

    fn call_on(&mut self, site: Range<usize>, function: &str) {
        let edit = Edit { before: format!(" {function}("), instead: None, after: ")".into() };
        self.additions.push((site, edit));
    }

    /// The values whose mark this one would have. None leaves a subquery.
    fn passed_on(&self, id: Id) -> Vec<Id> {
        let (mut found, mut pending) = (Vec::new(), vec![id]);
        while let Some(id) = pending.pop() {
            match self.flow.values[id].role {
                Role::Choice | Role::Tested if !self.is_subquery(id) => {
                    pending.extend(self.flow.parts(id));
                }
                _ => found.push(id),
            }
        }
        found
    }

    fn marked(&self, id: Id) -> Marked {
        let value = &self.flow.values[id];
        let text = &self.tokens[value.place()];
        if value.role == Role::Name {
            let is_listed = value.nature == Nature::Given && !value.has_parts() && !text.is_empty();
            return if is_listed { Marked::Sometimes } else { Marked::Never };
        }
        let words: Vec<_> = outermost(text).map(|(_, it)| it).collect();
        let (Role::Whole, Nature::Computed, [first, rest @ ..]) =
            (value.role, value.nature, &words[..])
        else {
            return Marked::Never;
        };
        if let Some(last) = words.iter().rfind(|it| it.is_any(&["||", "->", "->>"])) {
            return if last.is("->") { Marked::Always } else { Marked::Never };
        }
        let name = first.unquoted().to_ascii_lowercase();
        match name.strip_prefix("json") {
            Some(end) if EMBEDDING.contains(&end) || MARKING.contains(&end) => Marked::Always,
            Some("_extract") => Marked::Sometimes,
            _ if first.is("CAST") && rest.is_empty() => Marked::Sometimes,
            _ => Marked::Never,
        }
    }
}
